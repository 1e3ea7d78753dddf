//! Keeps builds within each server's `--memory` and disk.
//!
//! A window's size follows from the trace alone. So a server with too little memory takes no
//! windows, and a build that no server has room for is refused.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use ripplecast_control::{Catalogue, Member};
use ripplecast_graph::{BUILD_BYTES, BuildError, Input, Recipe};
use ripplecast_net::{FairQueue, Permit};

use super::leader::SERVER_EVENTS;
use crate::Server;
use crate::memory::room_bytes;

/// What a disk keeps free of tiles, at most, as listed: that figure may be a quarter off.
const MOST_RESERVED_BYTES: u64 = (256 << 20) / 3 * 4;

/// What a build reserves in the queue. It leaves a quarter of the cluster's memory to others.
pub(crate) fn reserved_bytes(catalogue: &Catalogue, ranks: u32, events: u64) -> u64 {
    let servers: Vec<_> =
        catalogue.workers().take(events.div_ceil(SERVER_EVENTS) as usize).collect();
    let share = |member: &&Arc<Member>| {
        let (threads, room_bytes) = (member.cores, room_bytes(member.memory_bytes));
        let likely_bytes = Input::likely_bytes(ranks, events, (threads, room_bytes, servers.len()));
        likely_bytes.min(member.memory_bytes / 4 * 3)
    };
    servers.iter().map(share).sum()
}

pub(super) fn fits(member: &Member, request_bytes: u64) -> bool {
    request_bytes <= room_bytes(member.memory_bytes)
}

/// The workers that a build should use, if it takes `disk_bytes` in all: as many as can each hold an
/// equal share, or else those whose equal shares come to the most. They lie on two machines at least.
///
/// How much of a disk's free space is its reserve is not known here. So every other `attempt` takes
/// the fullest disk to have nothing else.
pub(super) fn with_disk(catalogue: &Catalogue, disk_bytes: u64, attempt: u32) -> Vec<Arc<Member>> {
    let mut free = Vec::from_iter(catalogue.bulk_workers().map(|it| it.free_disk_bytes));
    free.sort_unstable_by_key(|&bytes| Reverse(bytes));
    let fullest = free.last().filter(|_| attempt.is_multiple_of(2));
    let reserve_bytes = fullest.map_or(0, |&bytes| bytes.min(MOST_RESERVED_BYTES));
    // Each is a number of servers, and the free bytes of the fullest of them.
    let choices = (1u64..).zip(free).skip(1);
    let fits = |&(count, bytes): &(u64, u64)| bytes >= MOST_RESERVED_BYTES + disk_bytes / count;
    let most =
        choices.clone().max_by_key(|&(count, bytes)| count.saturating_mul(bytes - reserve_bytes));
    let least_bytes = choices.filter(fits).last().or(most).map_or(0, |(_, bytes)| bytes);
    let roomy = catalogue.bulk_workers().filter(|it| it.free_disk_bytes >= least_bytes);
    match BTreeSet::from_iter(roomy.clone().map(|it| &it.domain)).len() {
        0 | 1 => catalogue.bulk_workers().cloned().collect(),
        _ => roomy.cloned().collect(),
    }
}

/// Why the servers at hand cannot do the work. It is final only if no other member could either.
pub(super) fn shortage(server: &Server, request_bytes: u64) -> BuildError {
    let catalogue = server.control.catalogue();
    let members = catalogue.members.values().filter(|member| !member.draining);
    match members.map(|member| room_bytes(member.memory_bytes)).max() {
        Some(limit_bytes) if limit_bytes < request_bytes => {
            BuildError::Memory { request_bytes, limit_bytes }
        }
        _ => BuildError::Unavailable("waiting for a server that has enough memory".into()),
    }
}

pub(super) fn check(server: &Server, request_bytes: u64) -> Result<(), BuildError> {
    let fits = request_bytes <= room_bytes(server.config.memory_bytes);
    fits.then_some(()).ok_or_else(|| shortage(server, request_bytes))
}

/// What a stretch reserves here. If it may need more than the room, it takes all, and stops if it does.
pub(super) fn stretch_bytes(server: &Server, recipe: &Recipe) -> u64 {
    let room_bytes = room_bytes(server.config.memory_bytes);
    recipe.most_window_bytes().min(room_bytes).max(recipe.window_bytes())
}

/// One permit for each MiB, shared by all builds on a server.
#[derive(Default)]
struct Pool(OnceLock<FairQueue>);

/// Waits until this server has the memory free.
pub(super) async fn reserve(server: &Server, bytes: u64) -> Result<Permit, BuildError> {
    check(server, bytes)?;
    // Beside the largest window there is room for small builds.
    let room_bytes = room_bytes(server.config.memory_bytes);
    let pool_mib = room_bytes.min(BUILD_BYTES * 3 / 2).max(room_bytes / 2).div_ceil(1 << 20);
    let pool = server.state::<Pool>();
    Ok(pool.0.get_or_init(|| FairQueue::new(pool_mib)).acquire(bytes.div_ceil(1 << 20)).await)
}

#[cfg(test)]
mod tests {
    use ripplecast_control::{Change, Command, LEADER_BYTES_PER_RANK, Profile};
    use ripplecast_trace::ServerId;

    use super::*;

    #[test]
    fn the_queue_knows_what_the_leader_of_a_build_needs() {
        assert_eq!(Input::least_bytes(1000), 1000 * LEADER_BYTES_PER_RANK);
    }

    #[test]
    fn a_build_passes_over_full_disks_while_two_machines_have_room() {
        let used_in = |attempt, free_mib: &[u64], build_mib: u64| {
            let mut catalogue = Catalogue::default();
            for (id, mib) in (0..).zip(free_mib) {
                let (id, machine) = (ServerId(id), id.to_string());
                let profile =
                    Profile { id, address: machine.clone(), machine, ..Profile::default() };
                let command = Command::Join { profile, free_disk_bytes: mib << 20 };
                catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
            }
            Vec::from_iter(with_disk(&catalogue, build_mib << 20, attempt).iter().map(|it| it.id.0))
        };
        let used = |free_mib: &[u64], build_mib| used_in(1, free_mib, build_mib);
        assert_eq!(used_in(2, &[[10; 10].as_slice(), &[50; 2]].concat(), 30), [10, 11]);
        assert_eq!(used_in(2, &[50; 4], 30).len(), 4);
        assert_eq!(used(&[9, 190, 9, 200, 9], 20), [1, 3]);
        assert_eq!(used(&[9, 9, 200], 20), [0, 1, 2]);
        assert_eq!(used(&[1000, 90_000, 90_000], 20), [0, 1, 2]);
        assert_eq!(used(&[1000, 90_000, 90_000], 5000), [1, 2]);
        assert_eq!(used(&[[20; 62].as_slice(), &[100; 2]].concat(), 500).len(), 64);
    }
}
