//! Where the network was slower, by bounds on each message's flight.
//!
//! A call also lengthens when less work hides its transfer, or when a poll oversleeps. So its length proves nothing
//! about the network. But a message took *at most* from its send to the end of the call that completed it, and
//! *at least* from its latest cause to the end of a call that it blocked. A flight is slower only if its lower bound
//! exceeds the upper bounds of like messages: those on the same path at other times, or those on like paths.
//!
//! One pass finds each path's [`bounds`], and a second sums the time that calls were [`held`] beyond them.
//! journal/flights.md has the measurements.

mod bounds;
mod closing;
mod held;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_sim::{Costs, Model, Scenario, SimError};
use ripplecast_tile::{Phase, RegionId, ShardId, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

pub(crate) use self::bounds::Limits;
pub use self::bounds::{Bounds, LinkBounds, is_slower};
use self::closing::Closing;
pub use self::closing::{Class, FlightKind, Path};
pub(crate) use self::held::Held;
use crate::tasks::MOST_AT_ONCE;
use crate::{Result, Run};

/// Goes up whenever the same run would give other [`Flights`], or those get another layout.
pub const FLIGHTS_VERSION: u32 = 1;

/// The time by which slower flights held up the calls of one region and phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slower {
    pub phase: Phase,
    pub region: RegionId,
    /// How many ranks may have been held, and for how long in all.
    pub ranks: u32,
    pub sum_ns: i64,
    /// The rank that was held longest, and the other end of its slowest flight. A collective has none.
    pub rank: RankId,
    pub peer: Option<RankId>,
    pub ns: i64,
    /// With the time that may also be the error of estimated clocks, or short waits that have no edge. All other
    /// times are without it, and so may be 0.
    pub most_ns: i64,
    /// The part of `ns` which its paths did without at other times. Only like paths show the rest.
    pub since_ns: i64,
    /// That rank's time in those calls, after their last causes.
    pub spent_ns: i64,
}

/// All that a run proves about slower flights.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flights {
    /// By rank: how long they held up its calls.
    pub rank_ns: Vec<i64>,
    /// Ascending by phase and region.
    pub slower: Vec<Slower>,
}

impl Flights {
    /// The rank that they held up longest.
    pub fn worst(&self) -> Option<(RankId, i64)> {
        let ranks = (0..self.rank_ns.len() as u32).map(RankId).zip(self.rank_ns.iter().copied());
        ranks.rev().filter(|(_, ns)| *ns > 0).max_by_key(|(_, ns)| *ns)
    }

    pub fn in_phases(&self, phases: RangeInclusive<Phase>) -> &[Slower] {
        let first = self.slower.partition_point(|slower| slower.phase < *phases.start());
        let later = &self.slower[first..];
        &later[..later.partition_point(|slower| slower.phase <= *phases.end())]
    }

    pub fn in_phase(&self, phase: Phase) -> &[Slower] {
        self.in_phases(phase..=phase)
    }

    /// The sum of what the worst rank of each phase and region lost.
    pub fn lost_ns(&self, phases: RangeInclusive<Phase>) -> i64 {
        self.in_phases(phases).iter().map(|slower| slower.ns).sum()
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.rank_ns) + size_of_val(&*self.slower)
    }
}

/// Whether a run's flights are the recording's. Other compute only uncovers or hides transfers, whose lengths a replay
/// takes from the model. Jitter and `--network` are no part of the job, as in the loss table.
fn has_recorded_flights(scenario: &Scenario) -> bool {
    let Scenario { slow_comm, mend, shorten, trim, remove_stall, costs, .. } = scenario;
    [slow_comm, mend, shorten, trim, remove_stall].iter().all(|clauses| clauses.is_empty())
        && *costs != Some(Costs::Model)
}

impl Run {
    /// They are measured once for a run, and once for a recording and all its what-ifs that change no call.
    pub fn flights(&self) -> Result<Arc<Flights>> {
        self.kept_flights(has_recorded_flights(self.replayer.scenario()), || {
            let limits = self.flight_bounds()?.limits(&self.summary.plan);
            let held = if limits.is_empty() { Held::default() } else { self.gather_held(limits)? };
            Ok(held.finish(&self.summary.plan))
        })
    }

    pub(crate) fn flight_bounds_here(&self, parts: &[Range<u32>]) -> Result<LinkBounds> {
        let of_parts = |parts| {
            let shards = &self.summary.plan.shards;
            let mut all = Vec::from_iter(shards.iter().map(bounds::Gathering::new));
            self.each_closing(parts, &mut all, |_| true, bounds::Gathering::add, |_, _| {})?;
            Ok(LinkBounds::of(all))
        };
        in_chunks(parts).map(of_parts).try_reduce(LinkBounds::default, |mut all, later| {
            all.merge(later);
            Ok(all)
        })
    }

    pub(crate) fn held_here(&self, parts: &[Range<u32>], limits: &Limits) -> Result<Held> {
        let shards = &self.summary.plan.shards;
        let is_wanted =
            Vec::from_iter(shards.iter().map(|it| it.ranks.iter().any(|&rank| limits.has(rank))));
        let of_parts = |parts| {
            let (mut held, mut cells) = (Held::default(), vec![Vec::new(); shards.len()]);
            self.each_closing(
                parts,
                &mut cells,
                |shard| is_wanted[shard.index()],
                |cells, call| held::add(cells, call, limits),
                |window, cells| held.merge(Held::of_window(&self.summary, window, cells)),
            )?;
            Ok(held)
        };
        in_chunks(parts).map(of_parts).try_reduce(Held::default, |mut all, later| {
            all.merge(later);
            Ok(all)
        })
    }

    /// Hands each call that completes any flights to its shard's sum, in its rank's order.
    fn each_closing<Sum: Send>(
        &self,
        parts: &[Range<u32>],
        sums: &mut [Sum],
        is_wanted: impl Fn(ShardId) -> bool + Sync,
        add: impl Fn(&mut Sum, &Closing) + Sync,
        mut after_window: impl FnMut(WindowId, &mut [Sum]),
    ) -> Result<()> {
        let (plan, scenario) = (&self.summary.plan, self.replayer.scenario());
        let is_recorded = has_recorded_flights(scenario);
        let has_noise = !is_recorded && !scenario.jitter.is_empty();
        let first = WindowId(parts[0].start);
        let recording = || Model::new(plan.clone(), &Scenario::default()).map_err(SimError::from);
        let mut walk = match is_recorded {
            true => self.replayer.recorded_walk(recording()?, first),
            false => self.replayer.walk(first)?,
        };
        for window in parts.iter().cloned().flatten().map(WindowId) {
            assert_eq!(walk.next_window(), window, "the parts are consecutive");
            let detail = self.step(&mut walk, true)?.detail.expect("the step was in detail");
            let wanted =
                Vec::from_iter((0..sums.len() as u32).filter(|&at| is_wanted(ShardId(at))));
            for run in wanted.chunk_by(|one, next| one + 1 == *next) {
                detail.expand(run[0]..run[run.len() - 1] + 1)?;
            }
            sums.par_iter_mut().enumerate().try_for_each(|(at, sum)| -> Result<()> {
                let shard = ShardId(at as u32);
                let Some(times) = detail.expanded(shard) else { return Ok(()) };
                let priced = has_noise.then(|| self.replayer.priced((window, shard), &times.tile));
                let (ranks, priced) = (&plan.shards[at].ranks, priced.transpose()?);
                closing::each((times, priced.as_ref()), (ranks, plan.ranks()), |call| {
                    add(sum, call)
                });
                Ok(())
            })?;
            after_window(window, sums);
        }
        Ok(())
    }
}

fn in_chunks(parts: &[Range<u32>]) -> impl ParallelIterator<Item = &[Range<u32>]> {
    parts.par_chunks(parts.len().div_ceil(MOST_AT_ONCE).max(1))
}
