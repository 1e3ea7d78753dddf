//! Where tiles are kept: a grid that matches how a run divides its work.
//!
//! A row is a range of windows between cuts. A cell is a range of its shards, for one server, with a
//! second copy on another machine. Where cuts abound a row has one cell, and a server has a few rows
//! side by side, each with its copy on another server of its team. Otherwise servers share a row,
//! and one of them has copies of all its cells, for a trial to read whole windows there. So the team
//! that is given a row has it both ways.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_control::Member;
use ripplecast_graph::Recipe;
use ripplecast_tile::WindowId;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::rest::Rest;

pub(crate) const CREW_SERVERS: usize = 4;
/// A crew has one server for this many ranks.
pub(crate) const SERVER_RANKS: usize = 2048;
/// With this many cuts for each server, whole windows can be shared out evenly enough.
pub(super) const SERVER_CUTS: usize = 4;
/// So many others can each take over a part of a server's work, if that has some windows.
const SERVER_ROWS: usize = 3;
pub(super) const ROW_WINDOWS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    pub shards: Range<u32>,
    /// The first is the one to run on. Any of them may have died since.
    pub holders: Vec<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub windows: Range<u32>,
    pub cells: Vec<Cell>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub rows: Vec<Row>,
}

/// The `index`th of `parts` even parts of `0..total`.
pub(super) fn share(total: u32, parts: usize, index: usize) -> Range<u32> {
    let bound = |index: usize| (u64::from(total) * index as u64 / parts as u64) as u32;
    bound(index)..bound(index + 1)
}

impl Placement {
    /// A team's head talks to all of it, and a run's leader to every head.
    pub(crate) const TEAM_SERVERS: usize = 24;

    /// Gives the tiles to the first `count` of `servers`, and their copies to any.
    pub(super) fn new(
        recipe: &Recipe,
        (servers, count): (&[Arc<Member>], usize),
        rest: Rest,
    ) -> Self {
        let windows = recipe.windows();
        let starts: Vec<_> = (1..windows).filter(|&window| recipe.likely_cut(window - 1)).collect();
        let machines = Vec::from_iter(servers.iter().map(|it| (it.id, &*it.domain)));
        let shards = 0..recipe.shard_bounds(1)[1];
        Self::of_whole_windows((windows, &starts), shards, &machines, count)
            .unwrap_or_else(|| Self::of_crews(recipe, &starts, (servers, count), rest))
    }

    /// None if the windows that follow cuts, `starts`, are too few or lie too unevenly.
    pub(super) fn of_whole_windows(
        (windows, starts): (u32, &[u32]),
        shards: Range<u32>,
        servers: &[(ServerId, &str)],
        count: usize,
    ) -> Option<Self> {
        if count < 2 || starts.len() < SERVER_CUTS * count {
            return None;
        }
        let each = (windows as usize / count / ROW_WINDOWS).clamp(1, SERVER_ROWS);
        let bound = |row: usize| {
            let ideal = share(windows, count * each, row).start;
            let next = starts.partition_point(|&start| start < ideal);
            let near = starts[next.saturating_sub(1)..].iter().take(2).chain([&0, &windows]);
            *near.min_by_key(|start| start.abs_diff(ideal)).expect("there are always two")
        };
        let (teams, mut rows) = (count.div_ceil(Self::TEAM_SERVERS), Vec::new());
        for team in (0..teams).map(|team| share(count as u32, teams, team)) {
            let team = team.start as usize..team.end as usize;
            for index in team.clone() {
                let own = bound(index * each)..bound((index + 1) * each);
                if own.is_empty() || own.len() * count > 2 * windows as usize {
                    return None;
                }
                let is_apart = |other: &&(ServerId, &str)| other.1 != servers[index].1;
                let ring = servers[index..team.end].iter().chain(&servers[team.start..index]);
                let mut others = Vec::from_iter(ring.filter(is_apart).take(each));
                others.extend(servers.iter().filter(is_apart).take(usize::from(others.is_empty())));
                for (at, row) in (index * each..(index + 1) * each).enumerate() {
                    let copy = others.get(at % others.len().max(1)).copied();
                    let holders =
                        [&servers[index]].into_iter().chain(copy).map(|it| it.0).collect();
                    let cells = vec![Cell { shards: shards.clone(), holders }];
                    rows.push(Row { windows: bound(row)..bound(row + 1), cells });
                }
            }
        }
        rows.retain(|row| !row.windows.is_empty());
        Some(Self { rows })
    }

    fn of_crews(
        recipe: &Recipe,
        starts: &[u32],
        (servers, count): (&[Arc<Member>], usize),
        rest: Rest,
    ) -> Self {
        let width = (recipe.plan().ranks() as usize / SERVER_RANKS).clamp(1, CREW_SERVERS);
        let (windows, crews) = (recipe.windows(), (count / width).max(1));
        let nearest = |crew| {
            let ideal = share(windows, crews, crew).start;
            starts.iter().copied().min_by_key(|start| start.abs_diff(ideal))
        };
        let mut bounds: Vec<_> = [0].into_iter().chain((1..crews).filter_map(nearest)).collect();
        bounds.push(windows);
        bounds.dedup();

        let is_apart = |a: usize, b: usize| servers[a].domain != servers[b].domain;
        let copy = |index: usize| {
            let others = (0..servers.len()).map(|step| index + count.div_ceil(2) + step);
            others.map(|other| other % servers.len()).find(|&other| is_apart(index, other))
        };
        let holders = |index: usize, whole: usize| {
            let apart = Some(whole).filter(|_| is_apart(index, whole)).or_else(|| copy(index));
            let near = Some(whole).filter(|_| whole != index && Some(whole) != apart);
            [Some(index), apart, near].into_iter().flatten().map(|at| servers[at].id).collect()
        };
        let (mut rows, mut next) = (Vec::new(), 0);
        for (rows_after, pair) in (0..bounds.len() - 1).rev().zip(bounds.windows(2)) {
            let fair = (count * pair[1] as usize + windows as usize / 2) / windows as usize;
            let crew = next..fair.clamp(next + 1, count - rows_after);
            next = crew.end;
            let cuts = recipe.shard_bounds(crew.len());
            for (at, member) in crew.clone().enumerate() {
                let own = share(pair[1] - pair[0], crew.len(), at);
                let cell = |(shards, index): (&[u32], usize)| Cell {
                    shards: shards[0]..shards[1],
                    holders: holders(index, member),
                };
                // A single shard would lie first on one server, which would have to fetch it from all builders.
                let is_single = cuts.len() == 2 && rest == Rest::Later;
                let firsts = if is_single { member..crew.end } else { crew.clone() };
                let cells = cuts.windows(2).zip(firsts).map(cell).collect();
                rows.push(Row { windows: pair[0] + own.start..pair[0] + own.end, cells });
            }
        }
        rows.retain(|row| !row.windows.is_empty());
        Self { rows }
    }

    /// # Panics
    /// If there is no such window.
    pub fn row(&self, window: WindowId) -> &Row {
        &self.rows[self.rows.partition_point(|row| row.windows.end <= window.0)]
    }

    /// The rows that hold any of `windows`.
    pub fn rows_in(&self, windows: &Range<u32>) -> &[Row] {
        let rows = &self.rows[self.rows.partition_point(|row| row.windows.end <= windows.start)..];
        &rows[..rows.partition_point(|row| row.windows.start < windows.end)]
    }

    /// Only those rows.
    pub(crate) fn around(&self, windows: &Range<u32>) -> Self {
        Self { rows: self.rows_in(windows).to_vec() }
    }

    /// The same rows, each as one cell with those that hold all of it. `None` if any has no such holder.
    pub(crate) fn of_whole_rows(&self) -> Option<Self> {
        let whole = |row: &Row| {
            let (shards, holders) = (0..row.cells.last()?.shards.end, row.whole_holders());
            let cells = (!holders.is_empty()).then(|| vec![Cell { shards, holders }])?;
            Some(Row { windows: row.windows.clone(), cells })
        };
        Some(Self { rows: self.rows.iter().map(whole).collect::<Option<_>>()? })
    }

    pub(super) fn first_holders(&self) -> BTreeSet<ServerId> {
        self.rows.iter().flat_map(Row::servers).collect()
    }

    /// The first holders in even teams of about `size`, each with the windows that it holds.
    pub(crate) fn teams(&self, size: usize) -> Vec<(Range<u32>, Vec<ServerId>)> {
        let homes = Vec::from_iter(self.rows.chunk_by(Row::has_same_servers));
        // One that has grown comes back to its servers, which are then in several teams.
        let servers = || homes.iter().flat_map(|rows| rows[0].servers());
        let needs_teams = BTreeSet::from_iter(servers()).len() > size;
        let count = if needs_teams { servers().count().div_ceil(size) } else { 1 }.min(homes.len());
        let team = |at| {
            let own = share(homes.len() as u32, count, at);
            let own = &homes[own.start as usize..own.end as usize];
            let last = own[own.len() - 1];
            let mut seen = BTreeSet::new();
            let servers = own
                .iter()
                .flat_map(|rows| rows[0].servers())
                .filter(|&id| seen.insert(id))
                .collect();
            (own[0][0].windows.start..last[last.len() - 1].windows.end, servers)
        };
        (0..count).map(team).collect()
    }
}

impl Row {
    /// Each cell's first holder.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.cells.iter().filter_map(|cell| cell.holders.first().copied())
    }

    /// Those that hold every cell.
    pub fn whole_holders(&self) -> Vec<ServerId> {
        let holds_all = |id: &ServerId| self.cells.iter().all(|cell| cell.holders.contains(id));
        self.cells[0].holders.iter().copied().filter(holds_all).collect()
    }

    /// The one of those that runs read whole windows from.
    pub(super) fn main_holder(&self) -> Option<ServerId> {
        self.whole_holders().first().copied()
    }

    pub fn has_same_servers(&self, other: &Self) -> bool {
        self.servers().eq(other.servers())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(windows: u32, starts: &[u32], count: usize) -> Option<Placement> {
        let names = Vec::from_iter((0..count).map(|at| (at / 2).to_string()));
        let servers = Vec::from_iter((0..).map(ServerId).zip(names.iter().map(|it| &**it)));
        Placement::of_whole_windows((windows, starts), 0..256, &servers, count)
    }

    #[test]
    fn servers_get_even_shares_with_copies_on_other_machines_of_their_team() {
        for (count, others) in [(16, 3), (300, 3), (1000, 2)] {
            let placement = placed(8500, &Vec::from_iter(1..8500), count).unwrap();
            let windows = placement.rows.iter().flat_map(|row| row.windows.clone());
            assert!(windows.eq(0..8500));
            let teams = placement.teams(Placement::TEAM_SERVERS);
            assert_eq!(teams.len(), count.div_ceil(Placement::TEAM_SERVERS));
            for (windows, team) in teams {
                for home in placement.rows_in(&windows).chunk_by(Row::has_same_servers) {
                    let held: usize = home.iter().map(|row| row.windows.len()).sum();
                    assert!(held.abs_diff(8500 / count) <= 1);
                    let own = home[0].cells[0].holders[0];
                    let copies =
                        BTreeSet::from_iter(home.iter().map(|row| row.cells[0].holders[1]));
                    assert_eq!(copies.len(), others);
                    assert!(copies.iter().all(|it| team.contains(it) && it.0 / 2 != own.0 / 2));
                }
            }
        }
    }

    #[test]
    fn servers_that_share_all_rows_are_in_teams_by_those_that_they_hold_whole() {
        let row = |whole: u32| {
            let cell = |shard: u32| {
                let mut holders = Vec::from([shard, whole].map(|it| ServerId(it.into())));
                holders.dedup();
                Cell { shards: shard..shard + 1, holders }
            };
            Row { windows: whole..whole + 1, cells: (0..4).map(cell).collect() }
        };
        let mut placement = Placement { rows: (0..6).map(row).collect() };
        assert_eq!(placement.teams(2).len(), 1);
        let team = |first: u32| {
            (first..first + 2, [first, first + 1].map(|it| ServerId(it.into())).into())
        };
        assert_eq!(placement.of_whole_rows().unwrap().teams(2), [0, 2, 4].map(team));
        placement.rows[5].cells[2].holders.pop();
        assert_eq!(placement.of_whole_rows(), None);
    }

    #[test]
    fn cuts_that_are_few_or_all_in_one_half_leave_the_ranks_to_be_split() {
        assert_eq!(placed(800, &[200, 400, 600], 8), None);
        assert_eq!(placed(800, &Vec::from_iter(1..400), 8), None);
    }
}
