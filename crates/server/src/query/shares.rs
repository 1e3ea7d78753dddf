//! Divides a question's task into shares, each for the servers that hold its windows.
//!
//! Shares follow from the task and the tiles' placement alone. So whoever needs one asks for the same
//! one, and it is computed once.

use std::ops::Range;

use ripplecast_blame::{PART_EVENTS, Task};
use ripplecast_schedule::WorkerGroup;
use ripplecast_tile::WindowId;
use ripplecast_trace::ServerId;

use crate::build::Graph;

/// A holder's parts make so many shares, so that its second can take some over.
const SHARES_A_HOLDER: u64 = 4;
const LARGE_SHARES_A_HOLDER: u64 = 2;
/// A share that is lost costs no more than this to do again.
const MOST_SHARE_EVENTS: u64 = 160_000_000;
/// One server deals with so many holders by itself. More are divided into teams.
const MOST_HOLDERS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Share {
    /// Indices of the task's parts.
    pub parts: Range<usize>,
    pub events: u64,
    /// Who should do it, best first.
    pub servers: Vec<ServerId>,
}

fn middle(windows: &Range<u32>) -> WindowId {
    WindowId(windows.start.midpoint(windows.end.max(windows.start + 1) - 1))
}

/// Those with all of a row's shards come first. Those with some take turns through its windows.
pub(super) fn holders(graph: &Graph, windows: &Range<u32>) -> Vec<ServerId> {
    let row = graph.placement.row(middle(windows));
    let turn =
        (middle(windows).0 - row.windows.start) as usize * row.cells.len() / row.windows.len();
    let mut holders = row.whole_holders();
    let others = Vec::from_iter(row.cells[turn].holders.iter().filter(|it| !holders.contains(it)));
    holders.extend(others);
    holders.truncate(2);
    holders
}

/// A second holder with only some shards would fetch the others' tiles, which takes longer than the share.
/// A task that reads no tiles finds what its earlier passes left only on the first, and huge shares have all its rows.
fn readers(graph: &Graph, task: &Task, windows: &Range<u32>) -> Vec<ServerId> {
    let (mut holders, row) = (holders(graph, windows), graph.placement.row(middle(windows)));
    let may_move = task.reads_tiles() && !task.has_huge_shares();
    holders.truncate(if may_move { row.whole_holders().len().max(1) } else { 1 });
    holders
}

pub(super) fn of_holders(graph: &Graph, task: &Task) -> Vec<Share> {
    let part = |(at, windows): (usize, &Range<u32>)| Share {
        parts: at..at + 1,
        events: windows.clone().map(|own| graph.plan.windows[own as usize].events).sum(),
        servers: readers(graph, task, windows),
    };
    let parts = Vec::from_iter(task.parts().iter().enumerate().map(part));
    let count = if task.has_large_outcomes() { LARGE_SHARES_A_HOLDER } else { SHARES_A_HOLDER };
    let (count, mut shares) = (if task.has_huge_shares() { 1 } else { count }, Vec::<Share>::new());
    for held in parts.chunk_by(have_one_holder) {
        let size = held.iter().map(|own| own.events).sum::<u64>().div_ceil(count);
        let (size, first) = (size.clamp(PART_EVENTS.start, MOST_SHARE_EVENTS), shares.len());
        for part in held {
            match shares[first..].last_mut() {
                // Each of a holder's rows has its copy on another server.
                Some(last)
                    if last.events + part.events / 2 < size && last.servers == part.servers =>
                {
                    last.extend(part)
                }
                _ => shares.push(part.clone()),
            }
        }
    }
    shares
}

fn have_one_holder(a: &Share, b: &Share) -> bool {
    a.servers[0] == b.servers[0]
}

impl Share {
    fn extend(&mut self, next: &Self) {
        (self.parts.end, self.events) = (next.parts.end, self.events + next.events);
    }
}

/// Joins many holders' shares into about as many teams as each has holders. Its first holder leads a
/// team, or else its last.
pub(super) fn of_teams(shares: &[Share]) -> Option<Vec<Share>> {
    let held = Vec::from_iter(shares.chunk_by(have_one_holder));
    let team = |members: &[&[Share]]| {
        let mut team = members[0][0].clone();
        members.iter().copied().flatten().skip(1).for_each(|own| team.extend(own));
        let last = members[members.len() - 1][0].servers[0];
        if last != team.servers[0] {
            team.servers = vec![team.servers[0], last];
        }
        team
    };
    (held.len() > MOST_HOLDERS).then(|| held.chunks(held.len().isqrt()).map(team).collect())
}

/// One for each server that is `fit`, as the scheduler takes them, with shares for windows. The
/// shares must be sorted by their first server.
pub(super) fn groups(shares: &[&Share], is_fit: impl Fn(ServerId) -> bool) -> Vec<WorkerGroup> {
    let mut groups = std::collections::BTreeMap::new();
    for (at, share) in (0..).zip(shares) {
        for (place, &server) in share.servers.iter().enumerate() {
            let new =
                || WorkerGroup { servers: vec![server], home: 0..0, copies: vec![], slots: 1 };
            let group = groups.entry(server).or_insert_with(new);
            match place {
                0 if group.home.is_empty() => group.home = at..at + 1,
                0 => group.home.end = at + 1,
                _ => group.copies.push(at..at + 1),
            }
        }
    }
    groups.into_values().filter(|own| is_fit(own.servers[0])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn teams_cover_every_part_once_and_nobody_deals_with_many_servers() {
        let share = |at: usize| Share {
            parts: 3 * at..3 * at + 3,
            events: 5,
            servers: [at / 4, at / 4 + 500].map(|own| ServerId(own as u64)).into(),
        };
        let shares = Vec::from_iter((0..4_000).map(share));
        assert_eq!(of_teams(&shares[..4 * MOST_HOLDERS]), None);
        let teams = of_teams(&shares).unwrap();
        assert!(teams.iter().flat_map(|own| own.parts.clone()).eq(0..12_000));
        assert_eq!(teams.iter().map(|own| own.events).sum::<u64>(), 20_000);
        assert!(teams.len() <= 33 && teams.iter().all(|own| own.parts.len() <= 33 * 12));
    }
}
