//! Works out what a model's `--mend` clauses cut, from the loss table of all that comes before them.

use std::collections::BTreeSet;
use std::sync::Arc;

use ripplecast_tile::{GraphPlan, RegionId};
use serde::{Deserialize, Serialize};

use crate::loss::{Column, LossTable, Mend, TimeKind};
use crate::model::{Rule, Rules};
use crate::reshape::Reshape;
use crate::scenario::changes::{Change, REMOVING_ROUND, Times};
use crate::{Costs, Model, ReadTiles, Scenario, SimError, Source, WorkSource};

/// The work that one round of `--mend` is measured on: the trace with every change that comes before it.
/// The default is the recording.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmended {
    /// As JSON, which is its only encoding.
    scenario: String,
}

impl Unmended {
    pub fn is_recording(&self) -> bool {
        self.scenario.is_empty()
    }

    /// Tells it from other work, and from the same with another owner.
    pub fn key(&self, owner: u64) -> u64 {
        let hash = blake3::hash(&postcard::to_stdvec(&(self, owner)).expect("it is plain data"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    pub(crate) fn model(&self, plan: &Arc<GraphPlan>) -> Result<(Scenario, Model), SimError> {
        let scenario = match self.is_recording() {
            true => Scenario::default(),
            false => serde_json::from_str(&self.scenario)
                .map_err(|_| SimError::Inconsistent("a task's scenario is damaged"))?,
        };
        let model = Model::of_variant(plan.clone(), &scenario, None)?;
        Ok((scenario, model))
    }
}

fn round_of(rule: &Rule) -> Option<u32> {
    if let Change::Mend(scope) = &rule.change { Some(scope.round) } else { None }
}

fn comes_before_mends(rule: &Rule) -> bool {
    rule.changes_lengths() && rule.times != Times::Doubted
}

/// The rounds that some rules have.
pub(crate) fn rounds(rules: &[Rule]) -> BTreeSet<u32> {
    rules.iter().filter_map(round_of).collect()
}

/// For [`Rules::mended`].
pub(crate) fn scenario_to_keep(scenario: &Scenario, rules: &[Rule]) -> Option<Arc<Scenario>> {
    let is_changed = Reshape::of(scenario).is_some()
        || scenario.costs == Some(Costs::Model)
        || rules.iter().any(comes_before_mends);
    let (jitter, noise_clock, seed, seeds) = Default::default();
    (rounds(rules).len() > usize::from(!is_changed))
        .then(|| Arc::new(Scenario { jitter, noise_clock, seed, seeds, ..scenario.clone() }))
}

impl Model {
    /// Whether a variant's work, before any `--mend`, is the recording's.
    fn has_recorded_work(&self, rules: &Rules) -> bool {
        self.costs() == Costs::Anchored
            && self.plan().reshaping.is_none()
            && !rules.rules.iter().any(comes_before_mends)
    }

    /// Whether the first variant's loss table is the recording's.
    pub fn has_recorded_table(&self) -> bool {
        self.has_recorded_work(&self.variants[0]) && self.variants[0].cuts.is_empty()
    }

    /// Whether the first variant slows no calls but on all ranks and in all steps.
    pub fn slows_calls_alike(&self) -> bool {
        let rules = self.variants[0].rules.iter();
        let mut of_calls = rules.filter(|rule| matches!(rule.change, Change::SlowComm { .. }));
        of_calls.all(|rule| matches!(rule.selection.limits(), [false, false, _]))
    }

    /// The least and the most by which it then scales the calls and transfers in a region.
    pub fn call_factors(&self, region: RegionId) -> [f64; 2] {
        let rules = self.variants[0].rules.iter().filter(|rule| rule.selection.has_region(region));
        rules.fold([1.; 2], |all, rule| match rule.change {
            Change::SlowComm { factor, kind: None } => all.map(|own| own * factor),
            Change::SlowComm { .. } => [0, 1].map(|at| all[at] * rule.factors()[at]),
            _ => all,
        })
    }

    /// The columns that some rules change, if those are all of calls.
    pub(crate) fn calls_changed_by(&self, rules: &Rules) -> Option<Vec<Column>> {
        let mut columns = BTreeSet::new();
        for rule in rules.rules.iter().filter(|rule| rule.changes_lengths()) {
            let kinds = match rule.change {
                Change::SlowComm { .. } => &[TimeKind::Calls, TimeKind::Transfers][..],
                Change::SlowIo { .. } => &[TimeKind::Files],
                _ => return None,
            };
            let regions = (0..self.plan().regions.len() as u32).map(RegionId);
            for region in regions.filter(|&region| rule.selection.has_region(region)) {
                columns.extend(kinds.iter().map(|&kind| Column { region, kind }));
            }
        }
        let is_all = self.costs() == Costs::Anchored && rules.cuts.is_empty();
        (is_all && !columns.is_empty()).then(|| columns.into_iter().collect())
    }

    /// Each round that is not measured yet, with its place among its variant's.
    fn unmeasured_rounds(&self) -> impl Iterator<Item = (&Rules, usize)> {
        let all =
            self.variants.iter().flat_map(|rules| (0..rules.cuts.len()).map(move |at| (rules, at)));
        all.filter(|&(rules, at)| rules.cuts[at].get().is_none())
    }

    pub fn are_mends_measured(&self) -> bool {
        self.unmeasured_rounds().next().is_none()
    }

    /// The work of each round that is not measured yet, first to last.
    pub fn lacking_tables(&self) -> impl Iterator<Item = Unmended> {
        self.unmeasured_rounds().map(|(rules, place)| self.unmended(rules, place))
    }

    fn unmended(&self, rules: &Rules, place: usize) -> Unmended {
        let round = rounds(&rules.rules).into_iter().nth(place).expect("it has such a round");
        let kept = || &**rules.mended.as_ref().expect("a change comes first");
        let scenario = if round == REMOVING_ROUND {
            let edits = rules.rules.iter().any(|rule| rule.times == Times::Removal && rule.edits());
            if !edits && self.plan().reshaping.is_none() {
                return Unmended::default();
            }
            // What has come out of single events must not come out again.
            let shorten = kept().origins.iter().flat_map(|own| own.shorten.clone()).collect();
            Scenario { shorten, ..kept().reshaping() }
        } else if place == 0 && self.has_recorded_work(rules) {
            return Unmended::default();
        } else {
            let mut scenario = kept().clone();
            scenario.mend.retain(|clause| clause.round() < round);
            scenario
        };
        let scenario = serde_json::to_string(&scenario).expect("a scenario is plain data");
        Unmended { scenario }
    }

    /// Measures each round of `--mend` whose table `table_of` gives, first to last.
    pub fn take_tables<E>(
        &self,
        table_of: impl Fn(&Unmended) -> Result<Option<Arc<LossTable>>, E>,
    ) -> Result<(), E> {
        for (rules, place) in self.unmeasured_rounds() {
            if let Some(table) = table_of(&self.unmended(rules, place))? {
                self.set_cuts(rules, place, &table);
            }
        }
        Ok(())
    }

    /// Of the round at a place among the variant's.
    fn set_cuts(&self, rules: &Rules, place: usize, table: &LossTable) {
        let (plan, round) = (&**self.plan(), rounds(&rules.rules).into_iter().nth(place));
        let mends = rules.rules.iter().filter_map(|rule| match &rule.change {
            Change::Mend(scope) if Some(scope.round) == round => {
                Some(Mend { plan, selection: &rule.selection, scope })
            }
            _ => None,
        });
        _ = rules.cuts[place].set(Arc::new(table.cuts_of(plan, &Vec::from_iter(mends))));
    }

    pub(crate) fn measure_mends_from(&self, source: &dyn Source) -> Result<(), SimError> {
        self.take_tables(|work| source.table_of(work))?;
        self.measure_mends(&|read| source.read(read))
    }

    /// Reads the whole trace for the table of each round that is not measured yet, on rayon's current pool.
    pub fn measure_mends(&self, read: ReadTiles<'_>) -> Result<(), SimError> {
        for (rules, place) in self.unmeasured_rounds() {
            let work = self.unmended(rules, place);
            let table_of = |model: &Self, rules: &Rules| {
                LossTable::read(&WorkSource { model, rules, read, by_events: false })
            };
            let table = Arc::new(if place < rules.removing_cuts() {
                let (_, recording) = work.model(self.plan())?;
                table_of(&recording, &recording.variants[0])?
            } else {
                table_of(self, &Rules { cuts: rules.cuts[..place].to_vec(), ..rules.clone() })?
            });
            self.take_tables(|other| Ok::<_, SimError>((*other == work).then(|| table.clone())))?;
        }
        Ok(())
    }
}
