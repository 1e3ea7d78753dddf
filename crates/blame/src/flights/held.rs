//! The second pass: how long calls were blocked after all their flights should have come.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use rayon::slice::ParallelSliceMut;
use ripplecast_sim::lanes_where;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, Phase, RegionId, Shard, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::bounds::Limit;
use super::closing::{Closing, Path, Reader, Sum, Times};
use super::owners::KeptLimits;
use super::paths::{Classes, Paths, Row};
use super::{Flights, Slower, UNLINKED_WAIT_NS};
use crate::Summary;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Limits {
    /// With the windows that have a long call without flights, ascending.
    Of(Arc<KeptLimits>, Arc<[u32]>),
    /// No flight need take any time, so all that a call lasts after its causes is [open](Slower::open_ns). Nothing else is told.
    Lowest,
}

impl Limits {
    /// Whether even a rank that has none may have been held in a window.
    pub(super) fn concern_all(&self, window: WindowId) -> bool {
        !matches!(self, Self::Of(_, unlinked) if unlinked.binary_search(&window.0).is_err())
    }
}

/// What one rank lost in one region.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cell {
    ns: i64,
    most_ns: i64,
    unlinked_ns: i64,
    relaying_ns: i64,
    excess_ns: i64,
    since_ns: i64,
    spent_ns: i64,
    /// What its worst call lost, and the other end of that call's last flight.
    worst: (i64, Option<RankId>),
    may_be_larger: bool,
}

impl Cell {
    fn add(&mut self, other: Self) {
        self.ns += other.ns;
        self.most_ns += other.most_ns;
        self.unlinked_ns += other.unlinked_ns;
        self.relaying_ns += other.relaying_ns;
        self.excess_ns += other.excess_ns;
        self.since_ns += other.since_ns;
        self.spent_ns += other.spent_ns;
        self.may_be_larger |= other.may_be_larger;
        self.worst = self.worst.max(other.worst);
    }
}

type Key = (Phase, RegionId, RankId);

/// The limits of the paths in a row.
struct LimitsRow {
    /// Of a path that has none, they are so high that it holds no call.
    quickest_ns: [Times; 2],
    /// Each one's place among its rank's.
    places: [u32; LANES],
}

impl Default for LimitsRow {
    fn default() -> Self {
        Self { quickest_ns: [[i64::MAX / 2; LANES]; 2], places: [0; LANES] }
    }
}

/// The held calls of one shard.
pub(super) struct Holding<'a> {
    ranks: &'a [RankId],
    /// By track. It is empty if they are the lowest.
    limits: Vec<&'a [(Path, Limit)]>,
    paths: Paths<LimitsRow>,
    /// Of a call: each flight by its place, with a row that has its paths in some lanes.
    found: Vec<(usize, usize, Mask)>,
    cells: Vec<(Key, Cell)>,
    /// By track, the place of its last cell, if that is still there.
    lasts: Vec<usize>,
}

impl<'a> Holding<'a> {
    /// Takes the shard's limits, unless all are the lowest.
    pub fn new(shard: &'a Shard, limits: Option<&'a [(Path, Limit)]>) -> Self {
        let (ranks, (paths, found, cells)) = (&shard.ranks[..], Default::default());
        let of_rank = |&rank: &RankId| {
            let later = &limits?[limits?.partition_point(|(path, _)| path.rank < rank)..];
            Some(&later[..later.partition_point(|(path, _)| path.rank == rank)])
        };
        let limits = ranks.iter().map_while(of_rank).collect();
        Self { ranks, limits, paths, found, cells, lasts: vec![0; ranks.len()] }
    }

    pub fn has_limits(&self) -> bool {
        self.limits.iter().any(|limits| !limits.is_empty())
    }

    /// Notes the call in one lane, which has outlasted the quickest limits of all its flights.
    #[inline(never)]
    fn note(&mut self, (call, classes): (&Closing, &Classes), lane: usize) {
        let track = call.bundle * LANES + lane;
        let (ready_ns, until_ns) = (call.ready_ns[lane], call.blocked_until_ns[lane]);
        let (mut soonest, mut sure_ns, mut own_sure_ns) = ((i64::MIN, None), i64::MIN, i64::MIN);
        let mut first = None;
        for &(flight, row, _) in self.found.iter().filter(|found| found.2 >> lane & 1 == 1) {
            let (row, latest_ns) = (&self.paths.rows[row], call.flights[flight].latest_ns[lane]);
            let (_, limit) = self.limits[track][row.state.places[lane] as usize];
            let Limit { quickest_ns, own_ns, any_ns, doubt_ns } = limit;
            let due_ns =
                |[flight_ns, stay_ns]: [i64; 2]| (latest_ns + flight_ns).max(ready_ns + stay_ns);
            let path = row.path((self.ranks, classes), lane);
            soonest = soonest.max((due_ns(quickest_ns), path.peer));
            sure_ns = sure_ns.max(due_ns(any_ns) + doubt_ns);
            own_sure_ns = own_sure_ns.max(due_ns(own_ns) + doubt_ns);
            first = first.or(Some(path.class));
        }
        // A call without flights proves nothing, and clears nothing.
        let dues_ns =
            first.map_or([ready_ns, until_ns, until_ns], |_| [soonest.0, sure_ns, own_sure_ns]);
        let [most_ns, ns, since_ns] = dues_ns.map(|due_ns| (until_ns - due_ns).max(0));
        let [excess_ns, spent_ns] =
            if ns > 0 { [most_ns, call.end_ns[lane] - ready_ns] } else { [0; 2] };
        let may_have_waited =
            call.may_relay >> lane & 1 == 1 && ns == 0 && most_ns <= UNLINKED_WAIT_NS;
        let relaying_ns = if may_have_waited { most_ns } else { 0 };
        let [most_ns, unlinked_ns] = if first.is_none() { [0, most_ns] } else { [most_ns, 0] };
        let (worst, may_be_larger) =
            ((ns, soonest.1), ns > 0 && first.is_some_and(|it| it.may_grow_unseen()));
        #[rustfmt::skip]
        let cell = Cell {
            ns, most_ns, unlinked_ns, relaying_ns, excess_ns, since_ns, spent_ns, worst, may_be_larger,
        };
        self.book(call, lane, cell);
    }

    /// The same under the lowest limits, which need no paths.
    #[inline(never)]
    fn note_open(&mut self, call: &Closing, lane: usize) {
        let ns = call.blocked_until_ns[lane] - call.ready_ns[lane];
        let [most_ns, unlinked_ns] = if call.unlinked >> lane & 1 == 1 { [0, ns] } else { [ns, 0] };
        self.book(call, lane, Cell { most_ns, unlinked_ns, ..Cell::default() });
    }

    #[inline(always)]
    fn book(&mut self, call: &Closing, lane: usize, cell: Cell) {
        let track = call.bundle * LANES + lane;
        let key = (Phase(call.phases[lane] as u32), call.region, self.ranks[track]);
        match self.cells.get_mut(self.lasts[track]).filter(|last| last.0 == key) {
            Some((_, last)) => last.add(cell),
            None => {
                self.lasts[track] = self.cells.len();
                self.cells.push((key, cell));
            }
        }
    }
}

impl Sum for Holding<'_> {
    /// A call was not held unless it outlasted the limits of all its flights.
    #[inline(always)]
    fn add(&mut self, call: &Closing, classes: &Classes) {
        let Closing { ready_ns, blocked_until_ns: until_ns, .. } = call;
        let mut held = call.mask & lanes_where(|lane| until_ns[lane] > ready_ns[lane]);
        if self.limits.is_empty() {
            return lanes_of(held).for_each(|lane| self.note_open(call, lane));
        }
        let begin = |row: &mut Row<LimitsRow>, lane: usize| {
            let (path, all) =
                (row.path((self.ranks, classes), lane), self.limits[call.bundle * LANES + lane]);
            if let Ok(place) = all.binary_search_by(|own| own.0.cmp(&path)) {
                let Limit { quickest_ns, .. } = all[place].1;
                let LimitsRow { quickest_ns: [flight_ns, stay_ns], places } = &mut row.state;
                ([flight_ns[lane], stay_ns[lane]], places[lane]) = (quickest_ns, place as u32);
            }
        };
        self.found.clear();
        for (place, flight) in call.flights.iter().enumerate() {
            let mut left = if flight.mask & held != 0 { flight.mask } else { 0 };
            while left != 0 {
                let (at, mask) = self.paths.next((call, flight), &mut left, begin);
                let [flight_ns, stay_ns] = &self.paths.rows[at].state.quickest_ns;
                let is_due = |lane: usize| {
                    (until_ns[lane].wrapping_sub(flight.latest_ns[lane]) <= flight_ns[lane])
                        | (until_ns[lane].wrapping_sub(ready_ns[lane]) <= stay_ns[lane])
                };
                held &= !(mask & lanes_where(is_due));
                self.found.push((place, at, mask));
            }
        }
        lanes_of(held).for_each(|lane| self.note((call, classes), lane));
    }
}

/// Leaves one value for each key, ascending. Runs that ascend already are only merged.
fn sum_by_key<K: Copy + Ord + Send, V: Copy + Send>(
    all: &mut Vec<(K, V)>,
    add: impl Fn(&mut V, V),
) {
    all.par_sort_by_key(|own| own.0);
    all.dedup_by(|next, kept| (next.0 == kept.0).then(|| add(&mut kept.1, next.1)).is_some());
}

/// A phase that has further windows.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Open {
    /// How many of its windows have been seen, and how many it has.
    windows: [u32; 2],
    cells: Vec<((RegionId, RankId), Cell)>,
}

/// The sums of some consecutive windows. Only the phases that cross their ends have a cell for each rank.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Held {
    open: BTreeMap<Phase, Open>,
    slower: Vec<Slower>,
    /// Ascending, as each phase's cells are.
    rank_ns: Vec<(RankId, i64)>,
}

impl Held {
    /// Takes the cells of each shard.
    pub(super) fn of_window(
        summary: &Summary,
        window: WindowId,
        shards: &mut [Reader<Holding>],
    ) -> Self {
        let mut held = Self::default();
        let phases = summary.plan.windows[window.index()].phases.iter();
        for phase in phases.flat_map(|phases| phases.start().0..=phases.end().0).map(Phase) {
            let windows = summary.windows_of(&(phase..=phase));
            held.open.insert(phase, Open { windows: [1, windows.len() as u32], ..Open::default() });
        }
        for ((phase, region, rank), cell) in shards.iter_mut().flat_map(|it| it.sum.cells.drain(..))
        {
            held.open.entry(phase).or_default().cells.push(((region, rank), cell));
        }
        held.open.values_mut().for_each(|open| sum_by_key(&mut open.cells, Cell::add));
        held
    }

    /// Takes in that of other windows.
    pub fn merge(&mut self, other: Self) {
        self.slower.extend(other.slower);
        self.add_to_ranks(other.rank_ns);
        for (phase, more) in other.open {
            let open = match self.open.entry(phase) {
                Entry::Vacant(place) => place.insert(more),
                Entry::Occupied(known) => {
                    let open = known.into_mut();
                    open.windows[0] += more.windows[0];
                    open.cells.extend(more.cells);
                    sum_by_key(&mut open.cells, Cell::add);
                    open
                }
            };
            if open.windows[0] == open.windows[1] {
                self.close(phase);
            }
        }
    }

    fn add_to_ranks(&mut self, more: impl IntoIterator<Item = (RankId, i64)>) {
        let known = self.rank_ns.len();
        self.rank_ns.extend(more.into_iter().filter(|&(_, ns)| ns > 0));
        if self.rank_ns.len() > known {
            sum_by_key(&mut self.rank_ns, |sum_ns, ns| *sum_ns += ns);
        }
    }

    fn close(&mut self, phase: Phase) {
        let all = self.open.remove(&phase).expect("the phase is open").cells;
        self.add_to_ranks(all.iter().map(|&((_, rank), cell)| (rank, cell.ns)));
        for cells in all.chunk_by(|last, next| last.0.0 == next.0.0) {
            let worst =
                cells.iter().max_by_key(|((_, rank), it)| (it.ns, it.most_ns, Reverse(*rank)));
            let &((region, rank), cell) = worst.expect("a chunk has a cell");
            self.slower.push(Slower {
                phase,
                region,
                ranks: cells.len() as u32,
                sum_ns: cells.iter().map(|(_, cell)| cell.ns).sum(),
                rank,
                peer: cell.worst.1,
                ns: cell.ns,
                most_ns: cells.iter().map(|(_, cell)| cell.most_ns).fold(0, i64::max),
                unlinked_ns: cells.iter().map(|(_, cell)| cell.unlinked_ns).fold(0, i64::max),
                unrelayed_ns: cells
                    .iter()
                    .map(|(_, it)| it.most_ns + it.unlinked_ns - it.relaying_ns)
                    .fold(0, i64::max),
                excess_ns: cell.excess_ns,
                may_be_larger: cell.may_be_larger,
                since_ns: cell.since_ns,
                spent_ns: cell.spent_ns,
            });
        }
    }

    pub(super) fn finish(mut self, plan: &GraphPlan) -> Flights {
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|phase| self.close(phase));
        self.slower.sort_unstable_by_key(|slower| (slower.phase, slower.region));
        let mut rank_ns = vec![0; plan.ranks() as usize];
        self.rank_ns.into_iter().for_each(|(rank, ns)| rank_ns[rank.index()] = ns);
        Flights { rank_ns, slower: self.slower, only: None }
    }
}
