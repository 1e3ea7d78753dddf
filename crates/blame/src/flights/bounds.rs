//! The first pass: how quick each path's flights are known to have been, and so from when on one is slower.

use itertools::{EitherOrBoth, Itertools};
use ripplecast_tile::{GraphPlan, Shard};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::closing::{Class, Closing, FlightKind, Path};
use crate::stats::median_ns;

/// Flights on one path differ by one part in so many, and by this time, for no reason that anybody could mend.
const SCATTER_PARTS: i64 = 10;
const SCATTER_NS: i64 = 1_000;
/// Sound paths of one class differ by so many times, and by this, with their hops and sockets.
const UNLIKE_TIMES: i64 = 4;
const UNLIKE_NS: i64 = 20_000;
/// The build gives a wait for a third rank, or for a partner's next call, an edge only from this length on.
pub(super) const UNSEEN_WAIT_NS: i64 = 50_000;

fn with_scatter(ns: i64) -> i64 {
    ns + ns / SCATTER_PARTS + SCATTER_NS
}

/// Whether a lower bound proves a flight slower than those of another run, which may differ by a quarter.
pub fn is_slower(at_least_ns: i64, at_most_ns: i64) -> bool {
    at_least_ns > at_most_ns + at_most_ns / 4 + SCATTER_NS
}

/// The lowest level that two times in a row keep. A single quick one may be luck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Level {
    first_ns: i64,
    last_ns: i64,
    lowest_ns: Option<i64>,
}

impl Level {
    fn of(ns: i64) -> Self {
        Self { first_ns: ns, last_ns: ns, lowest_ns: None }
    }

    #[inline]
    fn append(&mut self, later: Self) {
        let [own_ns, later_ns] = [self.lowest_ns, later.lowest_ns].map(|ns| ns.unwrap_or(i64::MAX));
        self.lowest_ns = Some(self.last_ns.max(later.first_ns).min(own_ns).min(later_ns));
        self.last_ns = later.last_ns;
    }

    fn ns(&self) -> i64 {
        self.lowest_ns.unwrap_or(self.first_ns)
    }
}

/// What is known of one path's flights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    flight: Level,
    stay: Level,
    /// The most that a call was blocked after a flight had set out, and after all its causes.
    longest_ns: [i64; 2],
    /// The least of its lower bounds.
    shortest_ns: i64,
    may_wait_unseen: bool,
    pub messages: u64,
    /// The calls that were blocked and whose last flight to set out was on this path, and the sum of their lower bounds.
    /// Each bound is true of some flight of its call.
    pub blocked: u64,
    pub at_least_ns: i64,
}

impl Bounds {
    /// Two flights in a row took at most so long.
    pub fn at_most_ns(&self) -> i64 {
        self.flight.ns()
    }

    /// Two calls in a row that completed them went on for at most so long after their causes. That is the library's
    /// overhead, with any transfer that it moves only inside the call.
    pub fn stay_ns(&self) -> i64 {
        self.stay.ns()
    }

    #[inline]
    fn append(&mut self, later: &Self) {
        self.flight.append(later.flight);
        self.stay.append(later.stay);
        self.longest_ns = [0, 1].map(|at| self.longest_ns[at].max(later.longest_ns[at]));
        self.shortest_ns = self.shortest_ns.min(later.shortest_ns);
        self.may_wait_unseen |= later.may_wait_unseen;
        self.messages += later.messages;
        self.blocked += later.blocked;
        self.at_least_ns += later.at_least_ns;
    }
}

/// The bounds of one shard's paths, by track.
pub(super) struct Gathering(Vec<FxHashMap<Path, Bounds>>);

impl Gathering {
    pub fn new(shard: &Shard) -> Self {
        Self(vec![FxHashMap::default(); shard.ranks.len()])
    }

    pub fn add(&mut self, call: &Closing) {
        let blocked_ns = call.blocked_until_ns - call.ready_ns;
        let last = call.flights.iter().position_max_by_key(|flight| flight.latest_ns);
        for (at, flight) in call.flights.iter().enumerate() {
            let at_least_ns = call.blocked_until_ns - flight.latest_ns;
            let is_counted = blocked_ns > SCATTER_NS && last == Some(at);
            let bounds = Bounds {
                flight: Level::of(call.end_ns - flight.earliest_ns),
                stay: Level::of((call.blocked_until_ns - call.ready_ns).max(0)),
                longest_ns: if blocked_ns > 0 { [at_least_ns, blocked_ns] } else { [0; 2] },
                shortest_ns: if blocked_ns > SCATTER_NS { at_least_ns } else { i64::MAX },
                may_wait_unseen: flight.may_wait_unseen,
                messages: 1,
                blocked: is_counted.into(),
                at_least_ns: if is_counted { at_least_ns } else { 0 },
            };
            let known = self.0[call.track].entry(flight.path);
            known.and_modify(|known| known.append(&bounds)).or_insert(bounds);
        }
    }
}

/// The bounds of all paths in some consecutive windows. Its size does not depend on how many those are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkBounds(Vec<(Path, Bounds)>);

impl LinkBounds {
    pub(super) fn of(shards: Vec<Gathering>) -> Self {
        let all = shards.into_iter().flat_map(|shard| shard.0).flatten();
        Self(all.sorted_unstable_by_key(|(path, _)| *path).collect())
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = (&Path, &Bounds)> {
        let linked = self.0.iter().filter(|(path, _)| path.class.kind != FlightKind::Unlinked);
        linked.map(|(path, bounds)| (path, bounds))
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Takes in those of the windows that follow.
    pub(crate) fn merge(&mut self, later: Self) {
        let earlier = std::mem::take(&mut self.0).into_iter();
        let paths = earlier.merge_join_by(later.0, |left, right| left.0.cmp(&right.0));
        let join = |both: EitherOrBoth<(Path, Bounds)>| {
            both.reduce(|(path, mut bounds), later| {
                bounds.append(&later.1);
                (path, bounds)
            })
        };
        self.0 = paths.map(join).collect();
    }

    /// By class of messages, the median path's two levels.
    fn medians_ns(&self) -> FxHashMap<Class, [i64; 2]> {
        let messages = self.iter().filter(|(path, _)| path.peer.is_some());
        let classes = messages.map(|(path, bounds)| (path.class, bounds)).into_group_map();
        let medians = |(class, all): (Class, Vec<&Bounds>)| {
            let levels = [Bounds::at_most_ns, Bounds::stay_ns];
            (class, levels.map(|level| median_ns(all.iter().map(|bounds| level(bounds)))))
        };
        classes.into_iter().map(medians).collect()
    }

    pub(super) fn limits(&self, plan: &GraphPlan) -> Limits {
        let medians_ns = self.medians_ns();
        let limit = |&(path, bounds): &(Path, Bounds)| {
            if path.class.kind == FlightKind::Unlinked {
                return Some((path, Limit::UNLINKED));
            }
            let levels_ns = [bounds.at_most_ns(), bounds.stay_ns()];
            let mut own_ns = levels_ns.map(with_scatter);
            // If no flight near its level blocked a call, that level is the length of the work that hid them.
            if bounds.shortest_ns > levels_ns[0] + SCATTER_NS {
                own_ns[0] = levels_ns[0] + SCATTER_NS;
            }
            let like_ns = medians_ns.get(&path.class).filter(|_| path.peer.is_some());
            let any_ns = like_ns.map_or(own_ns, |like_ns| {
                [0, 1].map(|at| own_ns[at].min(UNLIKE_TIMES * like_ns[at] + UNLIKE_NS))
            });
            let quickest_ns = [0, 1].map(|at| any_ns[at].min(levels_ns[at] + SCATTER_NS));
            let unseen_ns = if bounds.may_wait_unseen { UNSEEN_WAIT_NS } else { 0 };
            let doubt_ns = plan.clock_slack_ns + unseen_ns;
            let is_passed = (0..2).all(|at| bounds.longest_ns[at] > quickest_ns[at]);
            is_passed.then_some((path, Limit { quickest_ns, own_ns, any_ns, doubt_ns }))
        };
        Limits(Some(self.0.iter().filter_map(limit).collect()))
    }
}

/// The most that a flight takes, and that its call stays after its causes, unless it is slower.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Limit {
    /// With no room for scatter. A flight within this was certainly no slower.
    pub quickest_ns: [i64; 2],
    /// By the path's own other flights.
    pub own_ns: [i64; 2],
    /// By those, or by like paths.
    pub any_ns: [i64; 2],
    /// So much more may be the error of estimated clocks, or a wait that has no edge.
    pub doubt_ns: i64,
}

impl Limit {
    /// Such a call proves nothing, and clears nothing.
    const UNLINKED: Self =
        Self { quickest_ns: [0; 2], own_ns: [0; 2], any_ns: [0; 2], doubt_ns: i64::MAX / 2 };

    /// Below every path's: all that a call stays after its causes may have been lost.
    pub const LOWEST: Self = Self { quickest_ns: [i64::MIN / 2, 0], ..Self::UNLINKED };
}

/// Those of the paths on which a flight may have been slower, ascending. `None` gives all the [lowest](Limit::LOWEST).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Limits(Option<Vec<(Path, Limit)>>);

impl Limits {
    pub(super) fn none() -> Self {
        Self(None)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.as_ref().is_some_and(Vec::is_empty)
    }

    pub(super) fn of(&self, rank: RankId) -> Option<&[(Path, Limit)]> {
        let all = self.0.as_ref()?;
        let later = &all[all.partition_point(|(path, _)| path.rank < rank)..];
        Some(&later[..later.partition_point(|(path, _)| path.rank == rank)])
    }
}
