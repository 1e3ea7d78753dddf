//! Divides a build's stages into tasks, and says for which server each is meant.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use ripplecast_control::Member;
use ripplecast_trace::ServerId;
use rustc_hash::FxHashMap;

use super::pass::Seat;
use super::placement::{Placement, share};
use super::prefetch::SPAN_WINDOWS;
use super::teams;

/// A slot's groups are divided into about so many tasks, so that others can take the last ones.
const TASKS_PER_SLOT: usize = 4;
/// A seat with this many tasks gets larger ones.
const MANY_TASKS: u32 = 16;

/// Deals groups evenly, each to one of its `holders` if that has room, and else to one of the first
/// `count` servers. Gives the groups of each task. A stage that `is_brief` gets few tasks.
pub(super) fn groups(
    holders: impl ExactSizeIterator<Item = Vec<ServerId>>,
    (servers, count): (&[Arc<Member>], usize),
    is_brief: bool,
) -> (Vec<Vec<u32>>, Vec<Seat>) {
    let places = FxHashMap::from_iter((0..servers.len()).map(|at| (servers[at].id, at)));
    let cores: u64 = servers[..count].iter().map(|member| u64::from(member.cores)).sum();
    let total = holders.len() as u64;
    let load = |loads: &[u64], at: usize| {
        loads[at] * 1024 / (total * u64::from(servers[at].cores)).div_ceil(cores).max(1)
    };
    // Sending a group takes its holder as long as reading it, where dozens ask for one at once.
    let most_load = if count > teams::MAX_DIRECT { 2 * 1024 } else { 1024 };
    // By the server that a group is meant for, and the holder that may take it over.
    let mut dealt = BTreeMap::<(usize, Option<usize>), Vec<u32>>::new();
    let (mut loads, mut rest) = (vec![0; servers.len()], Vec::new());
    for (group, holders) in (0..).zip(holders) {
        let holders = Vec::from_iter(holders.iter().filter_map(|id| places.get(id).copied()));
        let with_room = holders.iter().copied().filter(|&at| load(&loads, at) < most_load);
        let Some(first) = with_room.min_by_key(|&at| load(&loads, at)) else {
            rest.push(group);
            continue;
        };
        let shared = |&at: &usize| dealt.get(&(first, Some(at))).map_or(0, Vec::len);
        let second = holders.into_iter().filter(|&at| at != first).min_by_key(shared);
        // Among many servers, each group would have another second holder, and so a task of its own.
        let second = second.filter(|_| !is_brief || servers.len() <= teams::MAX_DIRECT);
        dealt.entry((first, second)).or_default().push(group);
        loads[first] += 1;
    }
    for group in rest {
        let first = (0..count).min_by_key(|&at| load(&loads, at)).unwrap_or(0);
        dealt.entry((first, None)).or_default().push(group);
        loads[first] += 1;
    }

    // Twice the threads, so that one group's chunks are read while another is worked on.
    let seat = |member: &Arc<Member>| Seat {
        slots: 2 * member.cores as usize,
        ..Seat::new(member.id, 0..0)
    };
    let (mut tasks, mut seats) = (Vec::new(), Vec::from_iter(servers.iter().map(seat)));
    for ((first, second), groups) in dealt {
        let size = match (loads[first] as usize, seats[first].slots) {
            (groups, slots) if is_brief => groups.div_ceil(slots),
            (groups, slots) => (groups / (slots * TASKS_PER_SLOT)).max(1),
        };
        let start = tasks.len() as u32;
        tasks.extend(groups.chunks(size).map(<[_]>::to_vec));
        let (home, end) = (&mut seats[first].home, tasks.len() as u32);
        *home = if home.start == home.end { start..end } else { home.start..end };
        second.inspect(|&second| seats[second].copies.push(start..end));
    }
    seats.retain(|seat| !seat.home.is_empty());
    (tasks, seats)
}

/// Consecutive windows, and the server of the seat that is to build them.
pub(super) type Run = (Range<u32>, ServerId);

/// Gives each of some seats as many windows, and about `fewest` at least.
pub(super) fn evenly(windows: Range<u32>, seats: &[ServerId], fewest: usize) -> Vec<Run> {
    let count = seats.len().min(windows.len().div_ceil(fewest));
    let run = |index| {
        let Range { start, end } = share(windows.len() as u32, count, index);
        (windows.start + start..windows.start + end, seats[index * seats.len() / count])
    };
    (0..count).map(run).collect()
}

/// Gives each server's seats the windows that it is the first to hold whole. None unless each
/// has one range of them and a seat.
pub(super) fn as_held(placement: &Placement, seats: &[ServerId]) -> Option<Vec<Run>> {
    let (mut runs, mut seen) = (Vec::new(), BTreeSet::new());
    for rows in placement.rows.chunk_by(|a, b| a.main_holder() == b.main_holder()) {
        let holder = rows[0].main_holder().filter(|&holder| seen.insert(holder))?;
        let own = Vec::from_iter(seats.iter().copied().filter(|&seat| seat == holder));
        let windows = rows[0].windows.start..rows[rows.len() - 1].windows.end;
        runs.extend(evenly(windows, Some(&own).filter(|own| !own.is_empty())?, 2));
    }
    seats.iter().all(|seat| seen.contains(seat)).then_some(runs)
}

/// Gives the windows of each task, and the first window of each seat.
pub(super) fn windows(runs: &[Run]) -> (Vec<Range<u32>>, Vec<(u32, ServerId)>) {
    let total: usize = runs.iter().map(|(windows, _)| windows.len()).sum();
    let is_long = (total / runs.len()) as u32 >= MANY_TASKS * SPAN_WINDOWS;
    let size = if is_long { 2 * SPAN_WINDOWS } else { SPAN_WINDOWS };
    let mut tasks = Vec::new();
    for &(Range { start, end }, _) in runs {
        // A task of one window would be mostly warm-up, for whoever takes it over.
        let inner = (start + 2..end.saturating_sub(1)).filter(|window| window % size == 0);
        let bounds = Vec::from_iter([start].into_iter().chain(inner).chain([end]));
        tasks.extend(bounds.windows(2).map(|pair| pair[0]..pair[1]));
    }
    (tasks, runs.iter().map(|(windows, server)| (windows.start, *server)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_window_is_in_one_task_and_every_seat_begins_one() {
        for (total, seats) in [(1, 3), (5, 1), (17, 4), (8500, 300), (8500, 1000), (900, 2)] {
            let (tasks, firsts) =
                windows(&evenly(0..total, &Vec::from_iter((0..seats).map(ServerId)), 2));
            assert!(tasks.iter().cloned().flatten().eq(0..total));
            assert!(firsts.iter().all(|(first, _)| tasks.iter().any(|it| it.start == *first)));
            assert!(
                tasks.iter().all(|it| !it.is_empty() && it.len() as u32 <= 2 * SPAN_WINDOWS + 2)
            );
        }
    }
}
