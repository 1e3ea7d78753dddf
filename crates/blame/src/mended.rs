//! Writes `--mend` clauses, and replays a run with them.
//!
//! A replay goes through the clause's own text, so it gives exactly what `run` gives with that flag.

use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_sim::loss::{Cuts, Stage, TimeKind};
use ripplecast_sim::{Clause, Scenario, SimError, Tally};
use ripplecast_tile::{End, GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;

use crate::account::Account;
use crate::ranges::{joined, listed, runs};
use crate::tasks::Changes;
use crate::{Result, Run};

/// A segment's first window, what some cuts do there, and the end of a range whose edges it has.
pub(crate) type Trial = (u32, u64, Option<End>);

/// One `--mend` clause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mend(Clause);

impl Mend {
    fn with(mut self, key: &str, value: impl Into<String>) -> Self {
        self.0.0.insert(key.to_owned(), value.into());
        self
    }

    fn of(entries: &str) -> Self {
        Self(Clause::default()).with("of", entries)
    }

    pub fn all() -> Self {
        Self::of("all")
    }

    pub fn delays() -> Self {
        Self::of("delays")
    }

    pub fn levels() -> Self {
        Self::of("levels")
    }

    pub fn slowdowns() -> Self {
        Self::of("slowdowns")
    }

    /// Takes a share off compute, or off the kinds of time that are given, whatever the table holds.
    pub fn by(share: f64) -> Self {
        Self(Clause::default())
            .with("by", format!("{}%", (1e6 * share.clamp(0., 1.)).round() / 1e4))
    }

    /// They ascend. Whole nodes are written as nodes, if that is shorter.
    #[must_use]
    pub fn ranks(self, plan: &GraphPlan, ranks: &[RankId]) -> Self {
        if ranks.len() == plan.ranks() as usize {
            return self;
        }
        let nodes =
            ranks.iter().map(|rank| plan.rank_node[rank.index()]).sorted().dedup().collect_vec();
        let on_them =
            plan.rank_node.iter().filter(|node| nodes.binary_search(node).is_ok()).count();
        let by_rank = listed(runs(ranks.iter().map(|rank| rank.0)));
        let by_node = listed(runs(nodes.iter().map(|&node| plan.nodes[node as usize].id.0)));
        // A host whose name is a number could be taken for a node's.
        let is_plain = plan.nodes.iter().all(|node| node.host != "0" || node.id.0 == 0);
        match on_them == ranks.len() && by_node.len() < by_rank.len() && is_plain {
            true => self.with("node", by_node),
            false => self.with("rank", by_rank),
        }
    }

    /// Takes ascending ranges of phases that are steps. Other groups' steps of those numbers count too.
    #[must_use]
    pub fn steps(
        self,
        plan: &GraphPlan,
        phases: impl IntoIterator<Item = RangeInclusive<Phase>>,
    ) -> Self {
        let step = |phase: &Phase| plan.step_of(*phase).expect("it is a step").0;
        let steps = phases.into_iter().map(|phases| step(phases.start())..=step(phases.end()));
        self.with("step", listed(joined(steps.sorted_by_key(|steps| *steps.start()))))
    }

    /// One phase, whether or not it is a step.
    #[must_use]
    pub fn phase(self, plan: &GraphPlan, phase: Phase) -> Self {
        match Stage::of(plan, phase) {
            Stage::Steps => self.steps(plan, [phase..=phase]),
            stage => self.stage(stage),
        }
    }

    #[must_use]
    pub fn stage(self, stage: Stage) -> Self {
        self.with("in", stage.name())
    }

    /// Without the regions inside them.
    #[must_use]
    pub fn regions(self, plan: &GraphPlan, regions: &[RegionId]) -> Self {
        match &regions.iter().map(|region| plan.regions[region.index()].path.clone()).collect_vec()
            [..]
        {
            [only] => self.with("only", only),
            paths => self.with("only", Clause::list(paths)),
        }
    }

    #[must_use]
    pub fn kinds(self, kinds: &[TimeKind]) -> Self {
        self.with("time", kinds.iter().map(|kind| kind.name()).join(","))
    }

    /// Only the delays of steps in which their rank loses at least so much, and less than so much.
    #[must_use]
    pub fn losing(self, over_ns: Option<i64>, under_ns: Option<i64>) -> Self {
        let bounds = [("over", over_ns), ("under", under_ns)].into_iter();
        bounds.fold(self, |mend, (key, ns)| match ns {
            Some(ns) if ns % 1_000_000 == 0 => mend.with(key, format!("{}ms", ns / 1_000_000)),
            Some(ns) if ns % 1_000 == 0 => mend.with(key, format!("{}us", ns / 1_000)),
            Some(ns) => mend.with(key, format!("{ns}ns")),
            None => mend,
        })
    }

    /// To follow a run's own scenario, by [`Scenario::then`].
    pub fn scenario<'a>(mends: impl IntoIterator<Item = &'a Self>) -> Scenario {
        let mend = mends.into_iter().map(|mend| &mend.0).unique_by(|clause| &clause.0).cloned();
        Scenario { mend: mend.collect(), ..Scenario::default() }
    }
}

/// The whole run with some work shortened.
#[derive(Debug)]
pub struct Replay {
    /// By phase: how much earlier it ends.
    pub earlier_ns: Vec<i64>,
    pub gain_ns: i64,
    /// Empty unless it was asked for.
    pub account: Account,
}

impl Replay {
    pub(crate) fn new(run: &Run, tally: &Tally, account: Account) -> Self {
        let (outline, ends) = (&run.summary.outline, run.replayer.phase_ends(tally));
        let gain = outline.total() - ends.iter().copied().max().unwrap_or_default();
        let earlier_ns = outline.phases.iter().zip(ends).map(|(phase, end)| (phase.end - end).0);
        Self { earlier_ns: earlier_ns.collect(), gain_ns: gain.0, account }
    }

    /// How much longer a phase took than it does in the replay.
    pub fn lost_ns(&self, run: &Run, phase: Phase) -> i64 {
        let is_first = Stage::of(&run.summary.plan, phase) == Stage::StartUp;
        self.earlier_ns[phase.index()]
            - if is_first { 0 } else { self.earlier_ns[phase.index() - 1] }
    }
}

impl Run {
    /// What some clauses do to this run. [`ripplecast_sim::Walk::cut`] takes them.
    pub fn cuts(&self, mends: &[Mend]) -> Result<Arc<Cuts>> {
        let cuts = self.entries()?.cuts(&self.summary.plan, &Mend::scenario(mends));
        Ok(Arc::new(cuts.map_err(SimError::from)?))
    }

    /// With the account of some phases. Without one, only the segments that the mends touch are simulated.
    pub fn mended(&self, mends: &[Mend], phases: Option<RangeInclusive<Phase>>) -> Result<Replay> {
        let with_account = phases.is_some();
        let (cuts, segments) = (self.cuts(mends)?, self.replayer.model().segments().collect_vec());
        let each = segments.iter().zip(cuts.fingerprints(&self.summary.plan, &segments));
        let parts = each.clone().filter(|it| with_account || it.1.is_some()).map(|it| it.0.clone());
        let (tally, account) = self.replay_cut((parts.collect(), cuts), phases)?;
        self.segment_gains_ns.lock().extend(each.filter_map(|(segment, fingerprint)| {
            Some((
                (segment.start, fingerprint?, None),
                self.replayer.segment_gain(&tally, segment).0,
            ))
        }));
        Ok(Replay::new(self, &tally, account))
    }

    /// What some cuts take off each of some ranges of steps. Only the segments that hold those are simulated.
    pub(crate) fn gains_to_phases(
        &self,
        cuts: Arc<Cuts>,
        each: &[RangeInclusive<Phase>],
    ) -> Result<Vec<i64>> {
        let (plan, windows) = (&self.summary.plan, self.summary.windows_of_any(each));
        let segments = self
            .replayer
            .model()
            .segments()
            .filter(|it| it.start < windows.end && windows.start < it.end);
        let parts = segments.filter(|it| cuts.touch(plan, it.clone())).collect();
        let (tally, account) = self.replay_cut((parts, cuts), None)?;
        let Replay { earlier_ns, .. } = Replay::new(self, &tally, account);
        Ok(each
            .iter()
            .map(|it| earlier_ns[it.end().index()] - earlier_ns[it.start().index() - 1])
            .collect())
    }

    /// The time that each of some cuts takes off the run. A question replays a segment only once for all
    /// cuts that do the same there.
    pub(crate) fn gains_of_cuts(&self, each: Vec<Arc<Cuts>>) -> Result<Vec<i64>> {
        self.gains_of_cuts_at(each, None)
    }

    /// The same with the edges of one end of a range. Only the segments that have such are replayed for it.
    pub(crate) fn gains_of_cuts_at(
        &self,
        each: Vec<Arc<Cuts>>,
        end: Option<End>,
    ) -> Result<Vec<i64>> {
        let segments = self.replayer.model().segments().collect_vec();
        let fingerprints: Vec<_> =
            each.par_iter().map(|cuts| cuts.fingerprints(&self.summary.plan, &segments)).collect();
        let ends = Vec::from_iter(segments.iter().map(|segment| {
            let windows = &self.summary.plan.windows[segment.start as usize..segment.end as usize];
            end.filter(|&end| windows.iter().any(|window| window.has_end(end)))
        }));
        let key = |at: usize, place: usize| {
            Some((segments[at].start, fingerprints[place][at]?, ends[at]))
        };
        let known = self.segment_gains_ns.lock();
        let trials = segments.iter().enumerate().map(|(at, segment)| {
            let is_new =
                |place: &usize| key(at, *place).is_some_and(|key| !known.contains_key(&key));
            let places = (0..each.len()).filter(is_new).unique_by(|&place| key(at, place));
            (segment.clone(), places.collect_vec())
        });
        let trials = trials.filter(|(_, places)| !places.is_empty()).collect_vec();
        drop(known);
        let gains = if trials.is_empty() {
            Vec::new()
        } else {
            self.segment_gains(Changes::Cuts(each), trials, end)?
        };
        let mut known = self.segment_gains_ns.lock();
        known.extend(gains.into_iter().filter_map(|(window, place, gain)| {
            Some((key(segments.partition_point(|it| it.start < window), place)?, gain.0))
        }));
        let sum_ns =
            |place| (0..segments.len()).filter_map(|at| key(at, place)).map(|it| known[&it]).sum();
        Ok((0..fingerprints.len()).map(sum_ns).collect())
    }
}
