//! Keeps builds within each server's `--memory`.
//!
//! A window's size follows from the trace alone. So a server with too little memory takes no
//! windows, and a build that no server has room for is refused.

use std::sync::{Arc, OnceLock};

use ripplecast_control::{Catalogue, Member};
use ripplecast_graph::{BUILD_BYTES, BuildError, Input};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::leader::SERVER_EVENTS;
use crate::Server;
use crate::memory::room_bytes;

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

/// One permit for each MiB, shared by all builds and rebuilds on a server.
#[derive(Default)]
struct Pool(OnceLock<Arc<Semaphore>>);

/// Waits until this server has the memory free.
pub(super) async fn reserve(
    server: &Server,
    bytes: u64,
) -> Result<OwnedSemaphorePermit, BuildError> {
    check(server, bytes)?;
    // Beside the largest window there is room for small builds.
    let room_bytes = room_bytes(server.config.memory_bytes);
    let pool_mib = room_bytes.min(BUILD_BYTES * 3 / 2).max(room_bytes / 2).div_ceil(1 << 20);
    let new = || Arc::new(Semaphore::new(pool_mib as usize));
    let pool = server.state::<Pool>().0.get_or_init(new).clone();
    let mib = bytes.div_ceil(1 << 20).min(pool_mib);
    Ok(pool.acquire_many_owned(mib as u32).await.expect("it is never closed"))
}
