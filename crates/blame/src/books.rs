//! A run's books: its table of excess, and what a replay with all work as expected gives back.
//!
//! Every question reads the same books, so no two answers can name different ranks for one loss.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_sim::{Activity, Amendment, Amendments, Shortening};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, RankId};

use crate::excess::{Excess, Heavier, Overrun, Slowdown};
pub(crate) use crate::mended::Replay;
use crate::rhythm::{least_ns, notable_ns};
use crate::stats::median;
use crate::thresholds::{ALIKE, HICCUPS};
use crate::{Result, Run};

#[derive(Debug)]
pub(crate) struct Books {
    pub excess: Excess,
    /// For each rank that has incidents: its worst overrun, and all that it lost.
    ranks_ns: BTreeMap<RankId, (f32, f32)>,
    /// The same for the middle rank, which is what this machine does to any.
    usual_ns: (f32, f32),
    without_incidents: Mutex<Option<Arc<Replay>>>,
    /// For each step or rank's wait that was checked: whether `why` sees only slow ranks in it.
    pub outweighed: Mutex<BTreeMap<(Phase, Option<RankId>), bool>>,
}

/// For each rank that has any of these entries: its worst overrun, and all that it lost.
fn losses_ns<'a>(
    overruns: impl Iterator<Item = &'a Overrun>,
    slowdowns: impl Iterator<Item = &'a Slowdown>,
) -> BTreeMap<RankId, (f32, f32)> {
    let mut ranks_ns = BTreeMap::<_, (f32, f32)>::new();
    // Work that moves is booked as overruns or as a stretch, as it happens to fall.
    let slowdowns = slowdowns
        .filter(|own| !own.is_throughout)
        .map(|own| (own.owner, if own.is_ordinary { own.a_step_ns() } else { 0. }, own.excess_ns));
    let overruns = overruns.filter(|own| own.owner == Some(own.rank));
    for (owner, longest_ns, ns) in
        overruns.map(|own| (own.owner, own.excess_ns, own.excess_ns)).chain(slowdowns)
    {
        if let Some(sums) = owner.map(|rank| ranks_ns.entry(rank).or_default()) {
            *sums = (sums.0.max(longest_ns), sums.1 + ns);
        }
    }
    ranks_ns
}

impl Books {
    fn new(run: &Run, excess: Excess) -> Self {
        let (overruns, slowdowns) = excess.faults();
        let ranks_ns = losses_ns(overruns, slowdowns);
        let middle = |all: &BTreeMap<RankId, (f32, f32)>, of: fn(&(f32, f32)) -> f32| {
            let clean = run.summary.plan.ranks() as usize - all.len();
            median(all.values().map(of).chain(std::iter::repeat_n(0., clean)))
        };
        // The program's own uneven load counts too, or the little that is left of it would stand out.
        let all_ns = losses_ns(excess.overruns.iter(), excess.slowdowns.iter());
        let own_ns = middle(&all_ns, |own| own.0) * ALIKE / HICCUPS;
        let usual_ns = (middle(&ranks_ns, |own| own.0).max(own_ns), middle(&all_ns, |own| own.1));
        let (without_incidents, outweighed) = Default::default();
        Self { excess, ranks_ns, usual_ns, without_incidents, outweighed }
    }

    /// Says that the table had no room for all its entries.
    pub fn note(&self) -> Option<String> {
        let most_ns = self.excess.left_out_ns as i64;
        (most_ns > 0).then(|| {
            format!(
                "The run has too many delays to keep each. Some of up to {} are left out, though never \
                 a step's largest.",
                time(Nanos(most_ns))
            )
        })
    }

    /// The least loss that makes an origin in a step of this usual length.
    pub fn notable_ns(&self, step_ns: i64) -> i64 {
        let hiccups_ns = (HICCUPS * self.usual_ns.0) as i64;
        hiccups_ns.clamp(least_ns(step_ns), notable_ns(step_ns))
    }

    /// Whether a rank loses so much more than others do that even its slight losses are its own.
    pub fn stands_out(&self, rank: RankId) -> bool {
        self.ranks_ns
            .get(&rank)
            .is_some_and(|&(longest_ns, ns)| ns >= HICCUPS * self.usual_ns.1.max(longest_ns))
    }

    pub fn heavier_in(&self, phase: Phase) -> impl Iterator<Item = &Heavier> {
        self.excess.heavier.iter().filter(move |own| own.phases.contains(&phase))
    }

    /// The overruns in the step, or the few short steps, that hold a phase. They ascend by rank.
    pub fn overruns_near(&self, phase: Phase) -> &[Overrun] {
        let all = &self.excess.overruns;
        let all = &all[..all.partition_point(|own| *own.row.start() <= phase)];
        &all[all.partition_point(|own| *own.row.end() < phase)..]
    }

    /// Those of them that may lie in the phase itself.
    pub fn overruns_in(&self, phase: Phase) -> impl Iterator<Item = &Overrun> {
        self.overruns_near(phase).iter().filter(move |own| own.phases.contains(&phase))
    }

    /// All work as expected.
    pub fn as_expected(&self, run: &Run) -> Vec<Amendment> {
        let (excess, (overruns, slowdowns)) = (&self.excess, self.excess.faults());
        let each = overruns
            .clone()
            .map(Overrun::amendment)
            .chain(slowdowns.clone().map(|own| own.amendment()));
        let mut all =
            Vec::from_iter(each.filter(|own| {
                own.activity != Activity::Compute || excess.farm_of(own.rank).is_none()
            }));
        if let Some(farm) = &excess.farm {
            let kept = farm.kept(overruns, slowdowns) as f32;
            all.extend(farm.workers.keys().map(|&rank| run.scaled(rank, None, kept)));
        }
        all
    }
}

impl Run {
    /// Keeps a share of a rank's compute all through the run.
    pub(crate) fn scaled(&self, rank: RankId, region: Option<RegionId>, kept: f32) -> Amendment {
        let (phases, by) = (self.summary.plan.group_of(rank).phases(), Shortening::Scale(kept));
        Amendment { rank, phases, region, activity: Activity::Compute, by }
    }

    pub(crate) fn books(&self) -> Result<Arc<Books>> {
        self.kept_books(|| Ok(Books::new(self, Excess::whole(self)?)))
    }

    /// The replay without the losses that some steps have and others do not.
    pub(crate) fn without_incidents(&self, books: &Books) -> Result<Arc<Replay>> {
        let mut kept = books.without_incidents.lock();
        if let Some(replay) = &*kept {
            return Ok(replay.clone());
        }
        let (overruns, slowdowns) = books.excess.faults();
        let all = overruns
            .map(Overrun::amendment)
            .chain(slowdowns.filter(|own| !own.is_throughout).map(|own| own.amendment()));
        let replay = self
            .replay(all.filter(|own| books.excess.farm_of(own.rank).is_none()).collect(), false)?;
        Ok(kept.insert(Arc::new(replay)).clone())
    }

    /// The whole run with amendments. Without its account, only the segments that they touch are simulated.
    pub(crate) fn replay(&self, amendments: Vec<Amendment>, with_account: bool) -> Result<Replay> {
        let plan = &self.summary.plan;
        let amendments = Arc::new(Amendments::new(plan, amendments));
        let segments = self.replayer.model().segments();
        let parts =
            segments.filter(|own| with_account || amendments.touch(plan, own.clone())).collect();
        let phases = with_account.then(|| self.summary.phases(None)).transpose()?;
        let (tally, account) = self.account_of((parts, &amendments), phases)?;
        Ok(Replay::new(self, &tally, account))
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_graph::{Tuning, build_in_memory_with};
    use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
    use ripplecast_trace::TraceBuilder;

    use super::*;

    /// Four ranks meet after each of 30,000 steps. Rank 1 is last in every fifth, and else rank 2.
    fn run() -> Run {
        let (mut trace, mut now_ns) = (TraceBuilder::new(4), 0);
        for step in 0..30_000 {
            let (last, late_ns) = if step % 5 == 0 { (1, 900_000) } else { (2, 200_000) };
            now_ns += 1_000_000 + late_ns + 50_000;
            for rank in 0..4 {
                let work_ns = 1_000_000 + if rank == last { late_ns } else { 0 };
                trace.rank(rank).step(step).compute(work_ns).allreduce(now_ns);
            }
        }
        let tuning = Tuning { window_events: Some(256), ..Tuning::default() };
        let built = build_in_memory_with(&trace.finish(), tuning).unwrap();
        let graph = MemoryGraph::encoded(built.plan, built.tiles);
        Run::alone(graph.run(&Scenario::default(), 1, Protocol::Ahead).unwrap().replayer)
    }

    #[test]
    fn the_account_of_many_segments_has_all_their_waiting() {
        let run = run();
        let account = run.replay(Vec::new(), true).unwrap().account;
        for (rank, waited_ns) in [(1, 6_000 * 3 * 900_000i64), (2, 24_000 * 3 * 200_000)] {
            assert_eq!(account.caused_ns[rank], waited_ns);
        }
    }

    #[test]
    fn transfers_are_amended_as_a_scenario_changes_them() {
        let (run, mut mend) = (run(), Scenario::default());
        mend.add_flag("slow-comm", "by=-50%,step=100..299").unwrap();
        let group = run.summary.group();
        let amendment = |rank| Amendment {
            rank: RankId(rank),
            phases: group.phase_at(100)..=group.phase_at(299),
            region: None,
            activity: Activity::Calls,
            by: Shortening::Transfers(0.5),
        };
        let amended = run.replay((0..4).map(amendment).collect(), false).unwrap();
        for gain_ns in [amended.gain_ns, run.gains_ns(&[mend]).unwrap()[0]] {
            assert!((gain_ns - 200 * 25_000).abs() <= 400, "{gain_ns}");
        }
    }
}
