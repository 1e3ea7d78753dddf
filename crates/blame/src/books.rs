//! A run's books: its table of excess, and what a replay with all work as expected gives back.
//!
//! Every question reads the same books, so no two answers can name different ranks for one loss.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_sim::{Activity, Amendment, Amendments, Shortening};
use ripplecast_tile::{Phase, RegionId, ShardId};
use ripplecast_trace::RankId;

use crate::account::Account;
use crate::excess::{Epoch, Excess, Heavier, Overrun};
use crate::path::Piece;
use crate::rhythm::{least_ns, notable_ns};
use crate::stats::{median, spread};
use crate::thresholds::HICCUPS;
use crate::waits::DETAIL_COST;
use crate::{Result, Run};

/// Up to so many events, a question about some steps reads the books of the whole run.
pub const WHOLE_EVENTS: u64 = 250_000_000;
/// Beyond that, it reads those of the peers' sample and of so many more shards, around its steps.
const FOCUS_SHARDS: usize = 12;
/// And a replay keeps the account of a sample, which has at least so many segments.
const SAMPLED_SEGMENTS: usize = 256;

/// The part of a run that some books cover: epochs by their numbers, and shards beside the peers'.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Scope {
    pub epochs: Option<Vec<usize>>,
    pub shards: Option<Vec<ShardId>>,
}

#[derive(Debug)]
pub(crate) struct Books {
    pub excess: Excess,
    /// Whether they are those of the whole run.
    pub is_whole: bool,
    /// For each rank that has incidents: its worst overrun, and all that it lost.
    ranks_ns: BTreeMap<RankId, (f32, f32)>,
    /// The same for the middle rank, which is what this machine does to any.
    usual_ns: (f32, f32),
    without_incidents: Mutex<Option<Arc<Replay>>>,
}

/// A replay with less work.
#[derive(Debug)]
pub(crate) struct Replay {
    /// By phase: how much earlier its group's last rank leaves it.
    pub earlier_ns: Vec<i64>,
    pub gain_ns: i64,
    /// Empty unless it was asked for.
    pub account: Account,
}

impl Books {
    fn new(run: &Run, excess: Excess, is_whole: bool) -> Self {
        let (mut ranks_ns, (overruns, slowdowns)) =
            (BTreeMap::<_, (f32, f32)>::new(), excess.faults());
        let slowdowns =
            slowdowns.filter(|own| !own.is_throughout).map(|own| (own.owner, 0., own.excess_ns));
        let overruns = overruns.filter(|own| own.owner == Some(own.rank));
        for (owner, longest_ns, ns) in
            overruns.map(|own| (own.owner, own.excess_ns, own.excess_ns)).chain(slowdowns)
        {
            if let Some(sums) = owner.map(|rank| ranks_ns.entry(rank).or_default()) {
                *sums = (sums.0.max(longest_ns), sums.1 + ns);
            }
        }
        let clean = run.summary.plan.ranks() as usize - ranks_ns.len();
        let middle = |of: fn(&(f32, f32)) -> f32| {
            median(ranks_ns.values().map(of).chain(std::iter::repeat_n(0., clean)))
        };
        let usual_ns = (middle(|own| own.0), middle(|own| own.1));
        Self { excess, is_whole, ranks_ns, usual_ns, without_incidents: Mutex::default() }
    }

    /// Books that only say in which regions these lie.
    pub fn of_overruns(run: &Run, overruns: Vec<Overrun>) -> Self {
        let mut excess = Excess::default();
        excess.overruns = overruns;
        Self::new(run, excess, false)
    }

    /// The least loss that makes an origin in a step of this usual length.
    pub fn notable_ns(&self, step_ns: i64) -> i64 {
        let hiccups_ns = if self.is_whole { (HICCUPS * self.usual_ns.0) as i64 } else { i64::MAX };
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

    /// The overruns in the step, or the few short steps, that hold a phase.
    pub fn overruns_in(&self, phase: Phase) -> &[Overrun] {
        let all = &self.excess.overruns;
        let all = &all[..all.partition_point(|own| *own.phases.start() <= phase)];
        &all[all.partition_point(|own| *own.phases.end() < phase)..]
    }

    /// The region of a rank's overrun that can have been a delay of this length.
    pub fn region_of(&self, rank: RankId, phase: Phase, ns: i64) -> Option<RegionId> {
        let all = self.overruns_in(phase);
        let own = all[all.partition_point(|own| own.rank < rank)..]
            .iter()
            .take_while(|own| own.rank == rank);
        let is_like =
            |own: &&Overrun| (own.excess_ns / 2.0..2. * own.excess_ns).contains(&(ns as f32));
        own.filter(is_like).max_by(|a, b| a.excess_ns.total_cmp(&b.excess_ns)).map(|own| own.region)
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

    pub(crate) fn books(&self, scope: &Scope) -> Result<Arc<Books>> {
        self.kept_books(scope, || {
            if *scope == Scope::default() {
                return Ok(Books::new(self, Excess::whole(self)?, true));
            }
            let mut epochs = Epoch::all(&self.summary);
            if let Some(wanted) = &scope.epochs {
                epochs = wanted.iter().map(|&at| epochs[at].clone()).collect();
            }
            let excess = Excess::read(self, &epochs, scope.shards.as_deref())?;
            Ok(Books::new(self, excess, false))
        })
    }

    /// Whether one question may read the books of the whole run.
    pub fn is_affordable(&self) -> bool {
        let (summary, model) = (&*self.summary, self.replayer.model());
        summary.events <= WHOLE_EVENTS
            && summary.events + DETAIL_COST * model.changed_events() <= WHOLE_EVENTS
    }

    /// The books around a step of the group, for at least the ranks that are longest on a path.
    pub(crate) fn books_for(&self, phase: Phase, path: &[Piece]) -> Result<Arc<Books>> {
        let mut longest = Vec::from_iter(path);
        longest.sort_by_key(|own| Reverse(own.length_ns()));
        longest.truncate(FOCUS_SHARDS);
        let phases = longest.iter().map(|own| (own.phase, own.place.window.0));
        let window = self.summary.windows_of(&(phase..=phase)).start;
        self.books_near(
            &Vec::from_iter(phases.chain([(phase, window)])),
            longest.iter().map(|own| own.rank()),
        )
    }

    /// Books that say which ranks are always slow: if not the run's, those around its middle step.
    pub(crate) fn books_at_large(&self) -> Result<Arc<Books>> {
        let phase = self.summary.group().phase_at(self.summary.group().steps.len() / 2);
        self.books_near(&[(phase, self.summary.windows_of(&(phase..=phase)).start)], [].into_iter())
    }

    /// `places` are phases, each with a window. The ranks that others wait for most often are added.
    pub(crate) fn books_near(
        &self,
        places: &[(Phase, u32)],
        ranks: impl Iterator<Item = RankId>,
    ) -> Result<Arc<Books>> {
        if self.is_affordable() {
            return self.books(&Scope::default());
        }
        let (summary, all) = (&*self.summary, Epoch::all(&self.summary));
        let holds = |own: &Epoch| {
            places.iter().any(|(phase, window)| {
                own.phases.contains(phase) && (own.has_rows() || own.windows.contains(window))
            })
        };
        let epochs = Vec::from_iter((0..all.len()).filter(|&at| holds(&all[at])));
        let mut waited_ns = BTreeMap::<ShardId, i64>::new();
        for phases in epochs.iter().map(|&at| &all[at].phases) {
            let each = summary.outline.phases[phases.start().index()..=phases.end().index()].iter();
            for wait in each
                .map(|own| own.longest)
                .filter(|own| own.length.0 > 0 && own.cause != RankId::NONE)
            {
                *waited_ns.entry(summary.place_of(wait.cause).0).or_default() += wait.length.0;
            }
        }
        let mut often = Vec::from_iter(waited_ns);
        often.sort_by_key(|own| Reverse(own.1));
        let often = often.into_iter().take(FOCUS_SHARDS / 2).map(|own| own.0);
        let shards = std::collections::BTreeSet::from_iter(
            often.chain(ranks.map(|rank| summary.place_of(rank).0)),
        );
        self.books(&Scope { epochs: Some(epochs), shards: Some(shards.into_iter().collect()) })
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
        let (plan, outline) = (&self.summary.plan, &self.summary.outline);
        let amendments = Arc::new(Amendments::new(plan, amendments));
        let segments = self.replayer.model().segments();
        let is_sampled =
            with_account && self.summary.events > WHOLE_EVENTS && segments.len() > SAMPLED_SEGMENTS;
        let is_whole = with_account && !is_sampled;
        let parts =
            segments.filter(|own| is_whole || amendments.touch(plan, own.clone())).collect();
        let phases = is_whole.then(|| self.summary.phases(None)).transpose()?;
        let (tally, account) = self.account_of((parts, &amendments), phases, None)?;
        let account =
            if is_sampled { self.sampled_account(&amendments, WHOLE_EVENTS)? } else { account };
        let ends = self.replayer.phase_ends(&tally);
        let gain = outline.total() - ends.iter().copied().max().unwrap_or_default();
        let earlier_ns =
            outline.phases.iter().zip(ends).map(|(own, end)| (own.end - end).0).collect();
        Ok(Replay { earlier_ns, gain_ns: gain.0, account })
    }

    /// An estimate of the whole run's account: that of its two ends, which are like no other
    /// segments, and a multiple of that of a sample of those between, with about `budget` events.
    fn sampled_account(&self, amendments: &Arc<Amendments>, budget: u64) -> Result<Account> {
        let (all, phases) =
            (Vec::from_iter(self.replayer.model().segments()), self.summary.phases(None)?);
        let account = |parts| {
            Ok::<_, crate::BlameError>(
                self.account_of((parts, amendments), Some(phases.clone()), None)?.1,
            )
        };
        let events = |parts: &[Range<u32>]| {
            parts.iter().map(|own| self.summary.events_in(own.clone())).sum::<u64>()
        };
        let between = &all[1..all.len() - 1];
        // Runs of segments, so that work which comes every few steps has its share.
        let runs = Vec::from_iter(between.chunks(SAMPLED_SEGMENTS / 8));
        let count = (runs.len() as u64 * budget / self.summary.events).max(8) as usize;
        let sample = Vec::from_iter(spread(&runs, count).flat_map(|own| own.iter().cloned()));
        let factor = events(between) as f64 / events(&sample).max(1) as f64;
        let mut sum = account(sample)?.times(factor);
        sum.merge(account(vec![all[0].clone(), all[all.len() - 1].clone()])?);
        Ok(sum)
    }
}

impl Replay {
    /// How much longer a phase took than it does in the replay.
    pub fn lost_ns(&self, run: &Run, phase: Phase) -> i64 {
        let is_first = run.summary.plan.groups[run.summary.plan.group_at(phase)].start_up == phase;
        self.earlier_ns[phase.index()]
            - if is_first { 0 } else { self.earlier_ns[phase.index() - 1] }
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
    fn a_sample_of_the_segments_gives_the_account_of_all() {
        let run = run();
        assert!(run.replayer.model().segments().len() > SAMPLED_SEGMENTS + 2);
        let sampled = run.sampled_account(&Arc::default(), 0).unwrap();
        assert_ne!(sampled, run.replay(Vec::new(), true).unwrap().account);
        for (rank, waited_ns) in [(1, 6_000 * 3 * 900_000i64), (2, 24_000 * 3 * 200_000)] {
            assert!((sampled.caused_ns[rank] - waited_ns).abs() < waited_ns / 20, "{sampled:?}");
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
