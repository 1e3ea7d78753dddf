//! What one piece of work may take of a server's memory, and the refusal of any that needs more.
//!
//! Memory decides where and when work runs, and never what comes of it.

pub(crate) mod crashes;
mod elsewhere;
mod holdings;
mod ledger;
mod resident;

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, Refusal};

pub(crate) use self::elsewhere::{or_elsewhere, passing};
#[cfg(test)]
pub(crate) use self::holdings::is_awaited_by_client;
pub(crate) use self::holdings::{Holder, Holding, hold, tie};
pub(crate) use self::ledger::{
    Edits, Need, Reservation, User, free_bytes, has_spare, held_bytes, is_wanted, kept_edit_bytes,
    reserve, reserve_if_free, reserve_now, reserve_spare, shortage,
};
pub(crate) use self::resident::{give_back_when_idle, make_room};
use crate::Server;

/// What a server takes with no work: its threads, buffers and the allocator's spare pages.
const IDLE_BYTES: u64 = 128 << 20;
/// How long a question waits for other work's memory, before its client is sent elsewhere.
pub(crate) const QUESTION_WAIT: Duration = Duration::from_secs(10);
/// Quick questions do not, within this part of `--memory`. Caches go to make room for them.
pub(crate) const OVERDRAFT_PART: u64 = 16;
pub(crate) const RETRY_AFTER_MS: u64 = 1_000;

/// What is left for work on a server with this `--memory`.
pub(crate) fn room_bytes(memory_bytes: u64) -> u64 {
    memory_bytes - IDLE_BYTES.min(memory_bytes / 2)
}

pub(crate) fn refusal(what: &str, request_bytes: u64, room_bytes: u64) -> ApiError {
    let (request, room) = (request_bytes.div_ceil(1 << 20), room_bytes >> 20);
    let cause = format!(
        "{what} needs {request} MiB of memory on one server, which has room for {room} MiB"
    );
    let enough = (request_bytes + IDLE_BYTES).div_ceil(1 << 20);
    ApiError::short_of_memory(cause, request_bytes, room_bytes)
        .cure(format!("start servers with --memory {enough}MiB or more, and try again"))
}

/// Refuses `what` if this server could not do it even alone.
pub(crate) fn check_fits(server: &Server, what: &str, bytes: u64) -> Result<(), ApiError> {
    let room_bytes = room_bytes(server.config.memory_bytes);
    if bytes > room_bytes { Err(refusal(what, bytes, room_bytes)) } else { Ok(()) }
}

/// What to reserve for a generous estimate. That may make its work run alone, but never has it refused.
pub(crate) fn guess_bytes(server: &Server, estimate_bytes: u64) -> u64 {
    estimate_bytes.min(room_bytes(server.config.memory_bytes) / 2)
}

/// Whether so much more stays within the room and the overdraft.
pub(crate) fn may_overdraw(server: &Server, bytes: u64) -> bool {
    let memory_bytes = server.config.memory_bytes;
    held_bytes(server) + bytes <= room_bytes(memory_bytes) + memory_bytes / OVERDRAFT_PART
}

/// As [`reserve`], but it refuses with a time to retry once it has waited so long.
pub(crate) async fn reserve_within(
    server: &Arc<Server>,
    user: User,
    need: impl Into<Need>,
    wait: Duration,
) -> Result<Reservation, ApiError> {
    let need = need.into();
    tokio::time::timeout(wait, reserve(server, user, need)).await.map_err(|_| {
        ApiError::full(Refusal {
            resource: "bytes of this server's memory".into(),
            usage: held_bytes(server),
            limit: room_bytes(server.config.memory_bytes),
            request: need.all_bytes(),
            retry_after_ms: Some(RETRY_AFTER_MS),
        })
    })
}

/// The limit that a batch system or a container has set, if any.
pub(crate) fn group_limit_bytes() -> Option<u64> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let files =
        groups.lines().filter_map(|line| match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => Some(("/sys/fs/cgroup", group, "memory.max")),
            [_, "memory", group] => Some(("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes")),
            _ => None,
        });
    let limits = files.flat_map(|(root, group, file)| {
        std::path::Path::new(group).ancestors().filter_map(move |group| {
            let limit = std::fs::read_to_string(format!("{root}{}/{file}", group.display()));
            limit.ok()?.trim().parse().ok()
        })
    });
    limits.min()
}

/// The memory that this process holds now. Zero where the system does not say.
fn resident_bytes() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = pages.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok());
    pages.unwrap_or(0) * rustix::param::page_size() as u64
}
