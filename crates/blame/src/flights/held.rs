//! The second pass: how long calls were blocked after all their flights should have come.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase, RegionId, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::bounds::{Limit, Limits};
use super::closing::Closing;
use super::{Flights, Slower};
use crate::Summary;

/// What one rank lost in one region.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Cell {
    ns: i64,
    most_ns: i64,
    since_ns: i64,
    spent_ns: i64,
    /// What its worst call lost, and the other end of that call's last flight.
    worst: (i64, Option<RankId>),
}

impl Cell {
    fn add(&mut self, other: Self) {
        self.ns += other.ns;
        self.most_ns += other.most_ns;
        self.since_ns += other.since_ns;
        self.spent_ns += other.spent_ns;
        self.worst = self.worst.max(other.worst);
    }
}

type Key = (Phase, RegionId, RankId);

/// Notes a call if it was held.
pub(super) fn add(cells: &mut Vec<(Key, Cell)>, call: &Closing, limits: &Limits) {
    if call.blocked_until_ns <= call.ready_ns {
        return;
    }
    let (mut due, mut sure_ns, mut own_due_ns) = ((i64::MIN, None), i64::MIN, i64::MIN);
    for flight in call.flights {
        let Some(&Limit { own_ns, any_ns, doubt_ns }) = limits.of(&flight.path) else { return };
        let [by_own_ns, by_any_ns] = [own_ns, any_ns].map(|[flight_ns, stay_ns]| {
            (flight.latest_ns + flight_ns).max(call.ready_ns + stay_ns)
        });
        due = due.max((by_any_ns, flight.path.peer));
        sure_ns = sure_ns.max(by_any_ns + doubt_ns);
        own_due_ns = own_due_ns.max(by_own_ns + doubt_ns);
        if due.0 >= call.blocked_until_ns {
            return;
        }
    }
    let [most_ns, ns, since_ns] =
        [due.0, sure_ns, own_due_ns].map(|due_ns| (call.blocked_until_ns - due_ns).max(0));
    let (path, spent_ns) = (call.flights[0].path, call.end_ns - call.ready_ns);
    let cell = Cell { ns, most_ns, since_ns, spent_ns, worst: (most_ns, due.1) };
    let key = (call.phase, path.class.region, path.rank);
    match cells.last_mut().filter(|last| last.0 == key) {
        Some((_, last)) => last.add(cell),
        None => cells.push((key, cell)),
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
    pub(super) fn of_window(
        summary: &Summary,
        window: WindowId,
        shards: &mut [Vec<(Key, Cell)>],
    ) -> Self {
        let mut held = Self::default();
        let phases = summary.plan.windows[window.index()].phases.iter();
        for phase in phases.flat_map(|phases| phases.start().0..=phases.end().0).map(Phase) {
            let windows = summary.windows_of(&(phase..=phase));
            held.open.insert(phase, Open { windows: [1, windows.len() as u32], ..Open::default() });
        }
        for ((phase, region, rank), cell) in shards.iter_mut().flat_map(|cells| cells.drain(..)) {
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
                most_ns: cell.most_ns,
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
        Flights { rank_ns, slower: self.slower }
    }
}
