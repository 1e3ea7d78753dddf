//! Where the network was slower, by bounds on each message's flight.
//!
//! A call also lengthens when less work hides its transfer, or when a poll oversleeps. So its length proves nothing
//! about the network. But a message took *at most* from its send to the end of the call that completed it, and
//! *at least* from its latest cause to the end of a call that it blocked. A flight is slower only if its lower bound
//! exceeds the upper bounds of like messages: those on the same path at other times, or those on like paths.
//!
//! One pass finds each path's [`bounds`], and a second sums the time that calls were [`held`] beyond them.
//! Between the two, each shard's paths are with one of their [`owners`].
//! journal/flights.md has the measurements.

mod bounds;
mod ceiling;
mod closing;
mod gathering;
mod held;
mod kept;
mod owners;
mod packing;
mod passes;
mod paths;
mod what_ifs;

use std::ops::RangeInclusive;

use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

pub use self::bounds::{Bounds, LinkBounds};
pub use self::closing::{Class, FlightKind, Path};
pub(crate) use self::held::{Held, Limits};
pub(crate) use self::kept::FlightCache;
pub use self::owners::ListName;
pub(crate) use self::owners::{Listed, Owning};
pub(crate) use self::passes::{owning_bytes, pass_bytes};
use crate::{Result, Run};

/// Goes up whenever the same run would give other [`Flights`], or those get another layout.
pub const FLIGHTS_VERSION: u32 = 2;

/// Where a call is known to do without a partner, the build gives no shorter wait for it an edge.
pub(crate) const UNLINKED_WAIT_NS: i64 = 500_000;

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
    /// The most that any rank lost beyond the quickest like flights. That includes their scatter, the error of estimated
    /// clocks and short waits that have no edge. `ns` is without those, and so may be 0.
    pub most_ns: i64,
    /// The most that any rank spent in long calls that have no edges.
    pub unlinked_ns: i64,
    /// The most that any rank has of those two, without the calls that may only have waited briefly in a tree.
    pub unrelayed_ns: i64,
    /// The part of `ns` which its paths did without at other times. Only like paths show the rest.
    pub since_ns: i64,
    /// That rank's time in its held calls after their last causes, and the part of that beyond the quickest like flights.
    pub spent_ns: i64,
    pub excess_ns: i64,
    /// Whether those are collectives whose other members may have had more data, which its own rows do not show.
    pub may_be_larger: bool,
}

impl Slower {
    /// The time in calls that the flights do not clear.
    pub fn open_ns(&self) -> i64 {
        self.most_ns + self.unlinked_ns
    }
}

/// All that a run proves about slower flights.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flights {
    /// By rank: how long they held up its calls.
    pub rank_ns: Vec<i64>,
    /// Ascending by phase and region.
    pub slower: Vec<Slower>,
    /// If it has only some phases. It then has no sums by rank.
    only: Option<Vec<RangeInclusive<Phase>>>,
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

    /// The same for what they [may have lost](Slower::most_ns).
    pub fn most_ns(&self, phases: RangeInclusive<Phase>) -> i64 {
        self.in_phases(phases).iter().map(|slower| slower.most_ns).sum()
    }

    /// Whether the calls of some phases cannot have lost so much to the network. They then only waited for a transfer
    /// that work usually hides, or overslept. Unless the median rank lost it too, it may also be the waits of a tree's
    /// inner ranks, which the build links only from some length on.
    pub(crate) fn clear(
        &self,
        phases: RangeInclusive<Phase>,
        lost_ns: i64,
        is_of_most: bool,
    ) -> bool {
        let has = |own: &RangeInclusive<Phase>| {
            own.contains(phases.start()) && own.contains(phases.end())
        };
        let sum_ns =
            |of: fn(&Slower) -> i64| self.in_phases(phases.clone()).iter().map(of).sum::<i64>();
        let (open_ns, unrelayed_ns) = (sum_ns(Slower::open_ns), sum_ns(|it| it.unrelayed_ns));
        let is_of_trees = !explains(unrelayed_ns, lost_ns)
            || 2 * (open_ns - unrelayed_ns) >= lost_ns && !self.prove(phases.clone(), lost_ns);
        self.only.as_ref().is_none_or(|only| only.iter().any(has))
            && (!explains(open_ns, lost_ns) || is_of_trees && !is_of_most)
    }

    /// Whether slower flights are proven to be most of a loss in calls.
    pub(crate) fn prove(&self, phases: RangeInclusive<Phase>, lost_ns: i64) -> bool {
        2 * self.lost_ns(phases) >= lost_ns
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.rank_ns) + size_of_val(&*self.slower)
    }
}

/// Whether flights that lost at most some time can be behind a loss in calls. That counts one transfer on several ranks
/// and in two columns, so they need only a part of it.
pub(crate) fn explains(most_ns: i64, lost_ns: i64) -> bool {
    4 * most_ns >= lost_ns
}

impl Run {
    /// How much of a step's length beyond the usual one went to flights by both measures, if that is at least some time.
    pub(crate) fn lengthened_ns(&self, step: usize, least_ns: i64) -> Result<Option<i64>> {
        let (lengths, group) = (&self.summary.lengths, self.summary.group());
        let is_enough = |ns| ns >= least_ns;
        let Some(usual) = lengths.usual_step else { return Ok(is_enough(0).then_some(0)) };
        let excess_ns = lengths.excess_ns(step);
        if !is_enough(excess_ns) || !self.flights_may_lose(group.phase_at(step), is_enough)? {
            return Ok(None);
        }
        let flights = self.flights()?;
        let [now_ns, usual_ns] =
            [step, usual].map(|at| group.phase_at(at)).map(|at| flights.most_ns(at..=at));
        Ok(Some((now_ns - usual_ns).min(excess_ns)).filter(|&ns| is_enough(ns)))
    }

    /// Whether slower flights are proven to be most of what a phase lost.
    pub(crate) fn flights_prove(&self, phase: Phase, lost_ns: i64) -> Result<bool> {
        Ok(self.flights_may_lose(phase, |ns| 2 * ns >= lost_ns)?
            && self.flights()?.prove(phase..=phase, lost_ns))
    }
}
