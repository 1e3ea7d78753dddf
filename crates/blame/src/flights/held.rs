//! The second pass: how long calls were blocked after all their flights should have come.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase, RegionId, Shard, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::bounds::{Limit, Limits};
use super::closing::{Closing, Path};
use super::{Flights, Slower, UNLINKED_WAIT_NS};
use crate::Summary;

/// What one rank lost in one region.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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

/// The held calls of one shard.
pub(super) struct Holding<'a> {
    /// By track.
    limits: Vec<Option<&'a [(Path, Limit)]>>,
    cells: Vec<(Key, Cell)>,
}

impl<'a> Holding<'a> {
    pub fn new(shard: &Shard, limits: &'a Limits) -> Self {
        Self {
            limits: shard.ranks.iter().map(|&rank| limits.of(rank)).collect(),
            cells: Vec::new(),
        }
    }

    pub fn has_limits(&self) -> bool {
        self.limits.iter().flatten().any(|limits| !limits.is_empty())
    }

    /// Notes a call if it may have been held. It was not, unless it outlasted the limits of all its flights.
    pub fn add(&mut self, call: &Closing) {
        let (limits, until_ns) = (self.limits[call.track], call.blocked_until_ns);
        let (mut soonest, mut sure_ns, mut own_sure_ns) = ((i64::MIN, None), i64::MIN, i64::MIN);
        if call.flights.is_empty() {
            // It proves nothing, and clears nothing.
            (soonest.0, sure_ns, own_sure_ns) = (call.ready_ns, until_ns, until_ns);
        }
        if until_ns <= call.ready_ns {
            return;
        }
        for flight in call.flights {
            let limit = limits.map_or(Ok(Limit::LOWEST), |all| {
                all.binary_search_by(|(path, _)| path.cmp(&flight.path)).map(|at| all[at].1)
            });
            let Ok(Limit { quickest_ns, own_ns, any_ns, doubt_ns }) = limit else { return };
            let due_ns = |[flight_ns, stay_ns]: [i64; 2]| {
                (flight.latest_ns + flight_ns).max(call.ready_ns + stay_ns)
            };
            soonest = soonest.max((due_ns(quickest_ns), flight.path.peer));
            sure_ns = sure_ns.max(due_ns(any_ns) + doubt_ns);
            own_sure_ns = own_sure_ns.max(due_ns(own_ns) + doubt_ns);
            if soonest.0 >= until_ns {
                return;
            }
        }
        let [most_ns, ns, since_ns] =
            [soonest.0, sure_ns, own_sure_ns].map(|due_ns| (until_ns - due_ns).max(0));
        let [excess_ns, spent_ns] =
            if ns > 0 { [most_ns, call.end_ns - call.ready_ns] } else { [0; 2] };
        let (first, worst) = (call.flights.first(), (ns, soonest.1));
        let may_have_waited = call.may_relay && ns == 0 && most_ns <= UNLINKED_WAIT_NS;
        let relaying_ns = if may_have_waited { most_ns } else { 0 };
        let [most_ns, unlinked_ns] = if first.is_none() { [0, most_ns] } else { [most_ns, 0] };
        let may_be_larger = ns > 0 && first.is_some_and(|it| it.path.class.may_grow_unseen());
        let cell = Cell {
            ns,
            most_ns,
            unlinked_ns,
            relaying_ns,
            excess_ns,
            since_ns,
            spent_ns,
            worst,
            may_be_larger,
        };
        let key = (call.phase, call.region, call.rank);
        match self.cells.last_mut().filter(|last| last.0 == key) {
            Some((_, last)) => last.add(cell),
            None => self.cells.push((key, cell)),
        }
    }
}

/// A phase that has further windows.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Open {
    /// How many of its windows have been seen, and how many it has.
    windows: [u32; 2],
    cells: BTreeMap<(RegionId, RankId), Cell>,
}

/// The sums of some consecutive windows. Only the phases that cross their ends have a cell for each rank.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Held {
    open: BTreeMap<Phase, Open>,
    slower: Vec<Slower>,
    rank_ns: BTreeMap<RankId, i64>,
}

impl Held {
    /// Takes the cells of each shard.
    pub(super) fn of_window(summary: &Summary, window: WindowId, shards: &mut [Holding]) -> Self {
        let mut held = Self::default();
        let phases = summary.plan.windows[window.index()].phases.iter();
        for phase in phases.flat_map(|phases| phases.start().0..=phases.end().0).map(Phase) {
            let windows = summary.windows_of(&(phase..=phase));
            held.open.insert(phase, Open { windows: [1, windows.len() as u32], ..Open::default() });
        }
        for ((phase, region, rank), cell) in shards.iter_mut().flat_map(|it| it.cells.drain(..)) {
            let cells = &mut held.open.entry(phase).or_default().cells;
            cells.entry((region, rank)).and_modify(|known| known.add(cell)).or_insert(cell);
        }
        held
    }

    /// Takes in that of other windows.
    pub fn merge(&mut self, other: Self) {
        self.slower.extend(other.slower);
        other
            .rank_ns
            .into_iter()
            .for_each(|(rank, ns)| *self.rank_ns.entry(rank).or_default() += ns);
        for (phase, more) in other.open {
            let open = match self.open.entry(phase) {
                Entry::Vacant(place) => place.insert(more),
                Entry::Occupied(known) => {
                    let open = known.into_mut();
                    open.windows[0] += more.windows[0];
                    for (key, cell) in more.cells {
                        open.cells.entry(key).and_modify(|known| known.add(cell)).or_insert(cell);
                    }
                    open
                }
            };
            if open.windows[0] == open.windows[1] {
                self.close(phase);
            }
        }
    }

    fn close(&mut self, phase: Phase) {
        let cells = self.open.remove(&phase).expect("the phase is open").cells;
        for (region, cells) in &cells.into_iter().chunk_by(|((region, _), _)| *region) {
            let cells = Vec::from_iter(cells.map(|((_, rank), cell)| (rank, cell)));
            for (rank, cell) in &cells {
                *self.rank_ns.entry(*rank).or_default() += cell.ns;
            }
            let worst =
                cells.iter().max_by_key(|(rank, cell)| (cell.ns, cell.most_ns, Reverse(*rank)));
            let &(rank, cell) = worst.expect("a chunk has a cell");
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
