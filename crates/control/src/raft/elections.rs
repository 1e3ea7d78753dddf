//! Decides when this server stands for election.
//!
//! Openraft's own timeouts are fixed. An election takes several writes in a row, so on disks that
//! need half a second for one, candidates would interrupt each other for ever. Here the timeout
//! grows with the disk's latency and with each term that has brought no leader.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use tokio::time::{Instant, sleep};

use super::{LEASE_MS, Raft, Types};
use crate::node::Node;

const CHECK_EVERY: Duration = Duration::from_millis(50);
const SPREAD_MS: u64 = 350;
const MAX_FAILED_TERMS: u64 = 10;

pub(super) async fn stand_when_leaderless(node: &Node, raft: &Raft) -> Fatal<Types> {
    tokio::select! {
        biased;
        fatal = stand_after_silence(node, raft) => fatal,
        () = super::ousting::oust_when_slow(node, raft) => unreachable!("it runs for ever"),
        () = super::ousting::oust_when_unreached(node, raft) => unreachable!("it runs for ever"),
    }
}

async fn stand_after_silence(node: &Node, raft: &Raft) -> Fatal<Types> {
    let (mut last_led_term, mut stood, mut luck) = (None, Instant::now(), node.dice.roll());
    loop {
        sleep(CHECK_EVERY).await;
        let (vote, leading) = {
            let metrics = raft.server_metrics();
            let now = metrics.borrow_watched();
            (now.vote, now.state.is_leader())
        };
        let term = vote.leader_id.term;
        if vote.committed || last_led_term.is_none() {
            last_led_term = Some(term);
        }
        if leading || node.log.is_stalled() {
            stood = Instant::now();
        }
        let failed_terms =
            term.saturating_sub(last_led_term.unwrap_or(term) + 1).min(MAX_FAILED_TERMS);
        let write_ms = node.log.write_time().as_millis() as u64;
        let spread_ms = SPREAD_MS * (1 + failed_terms) + 2 * write_ms;
        let time_limit = Duration::from_millis(LEASE_MS + 3 * write_ms + luck % spread_ms);
        if stood.max(*node.last_courted.lock()).elapsed() > time_limit {
            if let Err(fatal) = raft.trigger().elect(true).await {
                return fatal;
            }
            (stood, luck) = (Instant::now(), node.dice.roll());
        }
    }
}
