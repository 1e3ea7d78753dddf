//! Stops the catalogue from growing before the voters' disks can no longer hold it.
//!
//! A restart and a snapshot each write the log's file anew, beside the old one. The room for that,
//! and for the entries that delete things, must never go to new traces and runs.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use ripplecast_common::{ApiError, Refusal};
use ripplecast_store::disk::offload;
use tokio::time::Instant;

use crate::node::{Node, PROMPT};
use crate::raft::{Echo, Room, STALL};
use crate::{Command, Control, records};

/// For all entries that are never refused, until the next snapshot.
const MARGIN_BYTES: u64 = 512 << 10;
/// An entry is written twice, and a new file needs as much again.
const COPIES_OF_ENTRY: u64 = 4;

/// Over two periods of the servers' reports.
const REPORT_LAG: Duration = Duration::from_secs(25);
const RETRY_MS: u64 = 1000;

/// What has been let in so lately that the other voters' reports of their room may not show it.
#[derive(Default)]
pub(super) struct Recent(Mutex<(VecDeque<(Instant, u64)>, u64)>);

impl Control {
    /// The addresses of live servers without a vote, whose disks could not take this server's log.
    pub fn without_room_for_log(&self) -> Vec<String> {
        let (catalogue, needed_bytes) =
            (self.catalogue(), self.0.log.room().file_bytes + MARGIN_BYTES);
        let others = catalogue.keepers().filter(|it| !catalogue.voters.contains(&it.id));
        others.filter(|it| it.free_disk_bytes < needed_bytes).map(|it| it.address.clone()).collect()
    }

    /// The addresses of voters that count as up, and say that their logs are stalled.
    ///
    /// The catalogue cannot tell, since a verdict on them may need their own disks to commit.
    pub async fn stalled_voters(&self) -> Vec<String> {
        let catalogue = self.catalogue();
        let voters = catalogue.voters.iter().filter_map(|id| catalogue.members.get(id));
        let ask = voters.filter(|it| it.alive).map(|voter| async {
            let write_time = self.0.net.call(voter.id, &Echo, PROMPT).await.ok()?;
            (write_time > STALL).then(|| voter.address.clone())
        });
        join_all(ask).await.into_iter().flatten().collect()
    }
}

fn grows(command: &Command) -> bool {
    match command {
        Command::WithToken { command, .. }
        | Command::AsOf { command, .. }
        | Command::Undated { command, .. } => grows(command),
        Command::OpenTrace { .. }
        | Command::OpenRunningTrace { .. }
        | Command::CreateTrace { .. }
        | Command::DeriveTrace { .. }
        | Command::DeriveTimedTrace { .. }
        | Command::Submit { .. } => true,
        _ => false,
    }
}

pub(super) async fn check(node: &Node, recent: &Recent, command: &Command) -> Result<(), ApiError> {
    if !grows(command) {
        return Ok(());
    }
    let request = COPIES_OF_ENTRY * records::encode(command).len() as u64;
    let check = |Room { free_bytes, file_bytes }| {
        let catalogue = node.replica.get();
        let voters = catalogue.voters.iter().filter_map(|id| catalogue.members.get(id));
        let others = voters.filter(|voter| voter.alive && voter.id != node.contact.id);
        // A voter reports its room once that has changed by a quarter.
        let mut others: Vec<_> = others.map(|voter| voter.free_disk_bytes / 4 * 3).collect();
        others.sort_unstable_by(|one, other| other.cmp(one));
        // The fullest disk of the emptiest majority that has this server in it.
        let majority = others.into_iter().take(catalogue.voters.len() / 2);
        let theirs = majority.min().unwrap_or(u64::MAX);
        let (usage, limit) = (file_bytes + MARGIN_BYTES, free_bytes.min(theirs));
        let (entries, recent_bytes) = &mut *recent.0.lock();
        while let Some((_, bytes)) = entries.pop_front_if(|it| it.0.elapsed() > REPORT_LAG) {
            *recent_bytes -= bytes;
        }
        if usage + request <= free_bytes.min(theirs.saturating_sub(*recent_bytes)) {
            entries.push_back((Instant::now(), request / 2));
            *recent_bytes += request / 2;
            return Ok(());
        }
        let retry_after_ms = (usage + request <= limit).then_some(RETRY_MS);
        let usage = usage + if retry_after_ms.is_some() { *recent_bytes } else { 0 };
        let resource = "bytes of disk for the catalogue".into();
        Err(ApiError::full(Refusal { resource, usage, limit, request, retry_after_ms })
            .cure("delete traces or runs, or make room on the voters' disks"))
    };
    if check(node.log.room()).is_ok() {
        return Ok(());
    }
    // Room may have been made since the last write.
    let disk = node.disk.clone();
    check(offload(&node.disk, move || Room::measure(&*disk)).await)
}
