//! What the first pass finds: how quick each path's flights are known to have been, and so from when on one is slower.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_tile::GraphPlan;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::closing::{Class, Path};
use super::packing::Figures;
use crate::stats::median_ns;

/// Flights on one path differ by one part in so many, and by this time, for no reason that anybody could mend.
const SCATTER_PARTS: i64 = 10;
pub(super) const SCATTER_NS: i64 = 1_000;
/// Sound paths of one class differ by so many times, and by this, with their hops and sockets.
const UNLIKE_TIMES: i64 = 4;
const UNLIKE_NS: i64 = 20_000;
/// The build gives a wait for a third rank, or for a partner's next call, an edge only from this length on.
const UNSEEN_WAIT_NS: i64 = 50_000;

fn with_scatter(ns: i64) -> i64 {
    ns + ns / SCATTER_PARTS + SCATTER_NS
}

/// The lowest level that two times in a row keep. A single quick one may be luck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Level {
    pub first_ns: i64,
    pub last_ns: i64,
    /// [`NONE`] of a single time.
    pub lowest_ns: i64,
}

pub(super) const NONE: i64 = i64::MAX;
/// The longest times only spare the second pass some paths, so they travel rounded up to so many bits less.
const LONGEST_SHIFT: u32 = 8;

impl Level {
    #[inline(always)]
    fn append(&mut self, later: Self) {
        self.lowest_ns = self.last_ns.max(later.first_ns).min(self.lowest_ns).min(later.lowest_ns);
        self.last_ns = later.last_ns;
    }

    fn ns(&self) -> i64 {
        if self.lowest_ns == NONE { self.first_ns } else { self.lowest_ns }
    }

    /// The level, and how far each end lies below it. An end above it can be part of no lower pair.
    fn figures(&self) -> [i64; 3] {
        [self.ns(), (self.ns() - self.first_ns).max(0), (self.ns() - self.last_ns).max(0)]
    }

    fn of_figures([ns, first_ns, last_ns]: [i64; 3], is_single: bool) -> Self {
        let lowest_ns = if is_single { NONE } else { ns };
        Self { first_ns: ns - first_ns, last_ns: ns - last_ns, lowest_ns }
    }
}

/// What is known of one path's flights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub(super) flight: Level,
    pub(super) stay: Level,
    /// No call that was blocked for over [`SCATTER_NS`], and whose last flight was on this path, was blocked for longer
    /// after that had set out. And no call at all was blocked for longer after all its causes.
    pub(super) longest_ns: [i64; 2],
    /// The least of its lower bounds, or [`NONE`].
    pub(super) shortest_ns: i64,
    pub(super) may_wait_unseen: bool,
    /// The calls that were blocked and whose last flight to set out was on this path, and the sum of their lower bounds.
    /// Each bound is true of some flight of its call. These two do not leave their server.
    pub blocked: u32,
    pub at_least_ns: i64,
}

impl Bounds {
    /// Two flights in a row took at most so long.
    pub fn at_most_ns(&self) -> i64 {
        self.flight.ns()
    }

    /// Two calls in a row that completed them went on for at most so long after their causes. That is the library's
    /// overhead, with any transfer that it moves only inside the call.
    fn stay_ns(&self) -> i64 {
        self.stay.ns()
    }

    #[inline(always)]
    fn append(&mut self, later: &Self) {
        self.flight.append(later.flight);
        self.stay.append(later.stay);
        self.longest_ns = [0, 1].map(|at| self.longest_ns[at].max(later.longest_ns[at]));
        self.shortest_ns = self.shortest_ns.min(later.shortest_ns);
        self.may_wait_unseen |= later.may_wait_unseen;
        self.blocked = self.blocked.saturating_add(later.blocked);
        self.at_least_ns += later.at_least_ns;
    }
}

impl Figures for Bounds {
    const COUNT: usize = 10;

    #[inline]
    fn figure(&self, at: usize) -> i64 {
        let flags = [self.flight.lowest_ns == NONE, self.may_wait_unseen, self.shortest_ns == NONE];
        match at {
            0..3 => self.flight.figures()[at],
            3..6 => self.stay.figures()[at - 3],
            6 | 7 => -(-self.longest_ns[at - 6] >> LONGEST_SHIFT),
            8 if self.shortest_ns == NONE => 0,
            8 => self.shortest_ns - self.flight.ns(),
            _ => flags.into_iter().rfold(0, |all, flag| all << 1 | i64::from(flag)),
        }
    }

    #[inline]
    fn of(figure: impl Fn(usize) -> i64) -> Self {
        let [is_single, may_wait_unseen, never_blocked] = [1, 2, 4].map(|bit| figure(9) & bit != 0);
        Self {
            flight: Level::of_figures([0, 1, 2].map(&figure), is_single),
            stay: Level::of_figures([3, 4, 5].map(&figure), is_single),
            longest_ns: [6, 7].map(|at| figure(at) << LONGEST_SHIFT),
            shortest_ns: if never_blocked { NONE } else { figure(0) + figure(8) },
            may_wait_unseen,
            blocked: 0,
            at_least_ns: 0,
        }
    }
}

/// The bounds of all paths in some consecutive windows. Its size hardly depends on how many those are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkBounds {
    pub(super) paths: Vec<(Path, Bounds)>,
}

/// By class of messages, each path's two levels.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Levels(FxHashMap<Class, Vec<[i64; 2]>>);

/// The same for the median path.
pub(super) type Medians = BTreeMap<Class, [i64; 2]>;

impl Levels {
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(class, more)| self.0.entry(class).or_default().extend(more));
    }

    pub fn medians(self) -> Medians {
        let medians = |all: Vec<[i64; 2]>| [0, 1].map(|at| median_ns(all.iter().map(|it| it[at])));
        self.0.into_iter().map(|(class, all)| (class, medians(all))).collect()
    }
}

impl LinkBounds {
    /// Takes those of each shard.
    pub(super) fn of(shards: Vec<Self>) -> Self {
        let mut paths = Vec::from_iter(shards.into_iter().flat_map(|shard| shard.paths));
        paths.sort_by_key(|own| own.0.rank);
        Self { paths }
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = (&Path, &Bounds)> {
        self.paths.iter().map(|(path, bounds)| (path, bounds))
    }

    /// Takes in those of the windows that follow.
    pub(crate) fn merge(&mut self, later: Self) {
        if self.paths.is_empty() {
            self.paths = later.paths;
            return;
        }
        // A loop has the same paths all the time, so most are merged in their places.
        let (mut next, mut new) = (0, Vec::new());
        for (path, bounds) in later.paths {
            if self.paths.get(next).is_some_and(|known| known.0 != path) {
                next += self.paths[next..].iter().take_while(|known| known.0 < path).count();
            }
            match self.paths.get_mut(next).filter(|known| known.0 == path) {
                Some((_, known)) => {
                    known.append(&bounds);
                    next += 1;
                }
                None => new.push((path, bounds)),
            }
        }
        if !new.is_empty() {
            let known = std::mem::take(&mut self.paths).into_iter();
            self.paths = known.merge_by(new, |left, right| left.0 <= right.0).collect();
        }
    }

    pub(super) fn levels(&self) -> Levels {
        let mut all = Levels::default();
        for (path, bounds) in self.iter().filter(|(path, _)| path.peer.is_some()) {
            all.0.entry(path.class).or_default().push([bounds.at_most_ns(), bounds.stay_ns()]);
        }
        all
    }

    /// Those of the paths whose calls may have been held, ascending. A call that is held has outlasted its last flight
    /// too, so there are none unless some path shows that.
    pub(super) fn limits(&self, plan: &GraphPlan, medians_ns: &Medians) -> Vec<(Path, Limit)> {
        let mut is_any_held = false;
        let limit = |&(path, bounds): &(Path, Bounds)| {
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
            let [outlasts, stays] = [0, 1].map(|at| bounds.longest_ns[at] > quickest_ns[at]);
            is_any_held |= outlasts && stays;
            stays.then_some((path, Limit { quickest_ns, own_ns, any_ns, doubt_ns }))
        };
        let all = self.paths.iter().filter_map(limit).collect();
        if is_any_held { all } else { Vec::new() }
    }
}

/// The most that a flight takes, and that its call stays after its causes, unless it is slower.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limit {
    /// With no room for scatter. A flight within this was certainly no slower.
    pub quickest_ns: [i64; 2],
    /// By the path's own other flights.
    pub own_ns: [i64; 2],
    /// By those, or by like paths.
    pub any_ns: [i64; 2],
    /// So much more may be the error of estimated clocks, or a wait that has no edge.
    pub doubt_ns: i64,
}

impl Figures for Limit {
    const COUNT: usize = 7;

    fn figure(&self, at: usize) -> i64 {
        match at {
            0 | 1 => self.quickest_ns[at],
            2 | 3 => self.any_ns[at - 2] - self.quickest_ns[at - 2],
            4 | 5 => self.own_ns[at - 4] - self.any_ns[at - 4],
            _ => self.doubt_ns,
        }
    }

    fn of(figure: impl Fn(usize) -> i64) -> Self {
        let quickest_ns = [0, 1].map(&figure);
        let any_ns = [0, 1].map(|at| quickest_ns[at] + figure(2 + at));
        let own_ns = [0, 1].map(|at| any_ns[at] + figure(4 + at));
        Self { quickest_ns, own_ns, any_ns, doubt_ns: figure(6) }
    }
}
