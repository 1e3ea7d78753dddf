//! Works out what a model's `--mend` clauses cut, from the loss table of all that comes before them.

use std::collections::BTreeSet;
use std::sync::Arc;

use ripplecast_tile::RegionId;

use crate::loss::{Column, LossTable, Mend, TimeKind};
use crate::model::{Rule, Rules};
use crate::scenario::changes::Change;
use crate::{Costs, Model, ReadTiles, SimError, WorkSource};

/// The rounds that some rules have.
pub(crate) fn rounds(rules: &[Rule]) -> BTreeSet<u32> {
    let round =
        |rule: &Rule| if let Change::Mend(scope) = &rule.change { Some(scope.round) } else { None };
    rules.iter().filter_map(round).collect()
}

impl Model {
    /// Whether a variant's work, before any `--mend`, is the recording's.
    fn has_recorded_work(&self, rules: &Rules) -> bool {
        self.costs() == Costs::Anchored && !rules.rules.iter().any(Rule::changes_lengths)
    }

    /// Whether the first variant's loss table is the recording's.
    pub fn has_recorded_table(&self) -> bool {
        self.has_recorded_work(&self.variants[0]) && self.variants[0].cuts.is_empty()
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
        let is_all = self.costs() == Costs::Anchored
            && rules.cuts.is_empty()
            && !rules.changes_network(self.plan());
        (is_all && !columns.is_empty()).then(|| columns.into_iter().collect())
    }

    fn lacking_recorded_table(&self) -> impl Iterator<Item = &Rules> {
        let lacks_cuts =
            |rules: &Rules| rules.cuts.first().is_some_and(|cuts| cuts.get().is_none());
        self.variants.iter().filter(move |rules| self.has_recorded_work(rules) && lacks_cuts(rules))
    }

    /// Whether measuring it would read the whole trace for the recording's table.
    pub fn needs_recorded_table(&self) -> bool {
        self.lacking_recorded_table().next().is_some()
    }

    /// Spares it that.
    pub fn take_recorded_table(&self, table: &LossTable) {
        self.lacking_recorded_table().for_each(|rules| self.set_cuts(rules, 0, table));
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

    /// Its balances must have been measured.
    pub(crate) fn measure_mends(&self, read: ReadTiles<'_>) -> Result<(), SimError> {
        for rules in &self.variants {
            for place in (0..rules.cuts.len()).filter(|&at| rules.cuts[at].get().is_none()) {
                let before = Rules { cuts: rules.cuts[..place].to_vec(), ..rules.clone() };
                let table = LossTable::read(&WorkSource {
                    model: self,
                    rules: &before,
                    read,
                    by_events: false,
                })?;
                if place == 0 && self.has_recorded_work(rules) {
                    self.take_recorded_table(&table);
                } else {
                    self.set_cuts(rules, place, &table);
                }
            }
        }
        Ok(())
    }
}
