//! Replaces a leader that most voters find slow or cannot call, since every call waits for it.
//!
//! Its followers decide, because whatever it did itself would cross its slow link. They must reach each
//! other promptly, so a cluster that is slow all over keeps its leader. The election is an ordinary
//! one that does not wait for the lease, on which no read relies.
//!
//! A leader that is slow from its own work says so, and is spared: its heir would get the same work.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{LogId, Raft, Vote};
use crate::node::Node;

/// A leader is slow if its control lane takes longer over a round trip.
const SLOW_TRIP: Duration = Duration::from_millis(150);
/// Or if a write of its log takes longer than this, and its followers' take under [`SLOW_TRIP`].
const SLOW_WRITE: Duration = Duration::from_millis(300);
const CHECK_EVERY: Duration = Duration::from_millis(40);
/// What a voter gets beyond that, to say so.
const PROMPT_TRIP: Duration = Duration::from_millis(50);
/// A voter that has found its leader slow takes no entry from it for this long. One that came between
/// the poll and the ballot could put the heir's log behind, and leave no leader until the lease ends.
const STANDSTILL: Duration = Duration::from_millis(100);
/// A leader that takes no calls can still make its own, so its heartbeats say nothing of that.
const CALL_EVERY: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const POLLS: usize = 2;
const REST: Duration = Duration::from_secs(10);
/// In a larger cluster the voters carry no bulk data that could clog a slow link, and a leader is
/// busier than its followers with no fault at all.
const MAX_MEMBERS: usize = 63;
/// So it is for this long after a server has joined, and any other leader would be too.
const GROWTH_LASTS: Duration = Duration::from_secs(1);
/// A leader's word that calls crowd it holds for this long, and it repeats that four times as often.
const CROWD_LASTS: Duration = Duration::from_secs(4);
const LATE_WAKE: Duration = Duration::from_millis(40);

#[derive(Serialize, Deserialize)]
pub(crate) struct Echo;

impl Request for Echo {
    const NAME: &'static str = "raft.echo";
    const LANE: Lane = Lane::Control;
    /// How long its last write took.
    type Reply = Duration;
}

/// Tells a voter that calls wait for the leader's core.
#[derive(Serialize, Deserialize)]
struct Crowded;

impl Request for Crowded {
    const NAME: &'static str = "raft.crowded";
    const LANE: Lane = Lane::Control;
    type Reply = ();
}

/// Asks a voter whether it finds this leader slow.
#[derive(Serialize, Deserialize)]
struct Poll(Vote);

impl Request for Poll {
    const NAME: &'static str = "raft.poll";
    const LANE: Lane = Lane::Control;
    /// If so, where its log ends.
    type Reply = Option<Option<LogId>>;
}

/// Asks a voter whether its last call to this leader failed.
#[derive(Serialize, Deserialize)]
struct Unreached(Vote);

impl Request for Unreached {
    const NAME: &'static str = "raft.unreached";
    const LANE: Lane = Lane::Control;
    /// If so, where its log ends.
    type Reply = Option<Option<LogId>>;
}

/// Asks a voter to stand against this leader now.
#[derive(Serialize, Deserialize)]
struct Stand(Vote);

impl Request for Stand {
    const NAME: &'static str = "raft.stand";
    const LANE: Lane = Lane::Control;
    type Reply = ();
}

pub(super) fn register(node: &Arc<Node>) {
    node.handle(|node, Echo| async move { node.log.write_time() });
    node.handle(|node, Crowded| async move { *node.leader_crowded.lock() = Some(Instant::now()) });
    node.handle(|node, Poll(vote)| async move {
        // A trial write on a disk that is known to be slow would only hold up Raft's own.
        if node.log.write_time() > SLOW_TRIP {
            return None;
        }
        let metrics = node.raft()?.server_metrics();
        let echo = node.net.call(vote.leader_id.node_id, &Echo, SLOW_TRIP);
        let (echo, written) =
            tokio::join!(biased; echo, timeout(SLOW_TRIP, node.log.rewrite_vote()));
        let is_slow = echo.map_or(!is_leader_crowded(&node), |write_time| write_time > SLOW_WRITE);
        (is_slow && written.is_ok() && metrics.borrow_watched().vote == vote).then(|| {
            *node.standstill.lock() = Some((vote, Instant::now() + STANDSTILL));
            node.log.last_log_id()
        })
    });
    node.handle(|node, Unreached(vote)| async move {
        (*node.unreached_leader.lock() == Some(vote)).then(|| node.log.last_log_id())
    });
    node.handle(|node, Stand(vote)| async move {
        let Some(raft) = node.raft() else { return };
        let request = TransferLeaderRequest::new(vote, node.contact.id, None);
        raft.handle_transfer_leader(request).await.ok();
    });
}

pub(super) async fn wait_out_standstill(node: &Node, leader: Vote) {
    let standstill = || node.standstill.lock().filter(|it| it.0 == leader && it.1 > Instant::now());
    while let Some((_, end)) = standstill() {
        sleep_until(end).await;
    }
}

fn is_leader_crowded(node: &Node) -> bool {
    node.leader_crowded.lock().is_some_and(|it| it.elapsed() < CROWD_LASTS)
}

/// Commits can fill the leader's thread while no call waits in its line.
async fn thread_is_late() {
    loop {
        let due = Instant::now() + LATE_WAKE;
        sleep_until(due).await;
        if due.elapsed() > LATE_WAKE {
            return;
        }
    }
}

/// For the leader to run.
pub(crate) async fn tell_when_crowded(node: &Node) {
    loop {
        tokio::select! { biased; () = node.line.crowded() => {}, () = thread_is_late() => {} }
        let catalogue = node.replica.get();
        let voters = catalogue.voters.iter().filter(|_| catalogue.members.len() <= MAX_MEMBERS);
        let calls = voters.map(|&voter| node.net.call(voter, &Crowded, CROWD_LASTS / 4));
        tokio::join!(biased; join_all(calls), sleep(CROWD_LASTS / 4));
    }
}

/// Polls the followers whenever a heartbeat is late, or on the leader when a write is.
pub(super) async fn oust_when_slow(node: &Node, raft: &Raft) {
    let (mut members, mut last_growth) = (node.replica.get().members.len(), None);
    loop {
        sleep(CHECK_EVERY).await;
        let vote = raft.server_metrics().borrow_watched().vote;
        let (catalogue, leader) = (node.replica.get(), vote.leader_id.node_id);
        let is_late = match leader == node.contact.id {
            true => node.log.write_time() > SLOW_WRITE,
            false => node.last_courted.lock().elapsed() > SLOW_TRIP && !is_leader_crowded(node),
        };
        let may_oust = vote.committed && catalogue.voters.contains(&node.contact.id);
        if std::mem::replace(&mut members, catalogue.members.len()) < members {
            last_growth = Some(Instant::now());
        }
        let is_growing = last_growth.is_some_and(|at| at.elapsed() < GROWTH_LASTS);
        if !is_late || !may_oust || is_growing || catalogue.members.len() > MAX_MEMBERS {
            continue;
        }
        let mut heir = None;
        for _ in 0..POLLS {
            heir = poll(node, leader, &Poll(vote), SLOW_TRIP + PROMPT_TRIP).await;
            if heir.is_none() {
                break;
            }
        }
        if let Some(heir) = heir {
            tracing::warn!(%leader, %heir, "most voters find the leader slow, so another stands");
            node.net.call(heir, &Stand(vote), SLOW_TRIP).await.ok();
        }
        sleep(if heir.is_some() { REST } else { SLOW_TRIP }).await;
    }
}

/// Calls the leader all the time, and polls the followers when that has failed twice.
pub(super) async fn oust_when_unreached(node: &Node, raft: &Raft) {
    let mut failed = None;
    loop {
        sleep(CALL_EVERY).await;
        let vote = raft.server_metrics().borrow_watched().vote;
        let leader = vote.leader_id.node_id;
        let follows = vote.committed && node.replica.get().voters.contains(&node.contact.id);
        let has_failed = follows && node.net.call(leader, &Echo, CALL_TIMEOUT).await.is_err();
        let before = std::mem::replace(&mut failed, has_failed.then_some(vote));
        *node.unreached_leader.lock() = failed;
        if has_failed
            && before == failed
            && let Some(heir) = poll(node, leader, &Unreached(vote), CALL_TIMEOUT).await
        {
            tracing::warn!(%leader, %heir, "most voters cannot call the leader, so another stands");
            node.net.call(heir, &Stand(vote), CALL_TIMEOUT).await.ok();
        }
    }
}

/// If a majority agrees, the one of them whose log is longest. All who poll choose the same.
async fn poll(
    node: &Node,
    leader: ServerId,
    question: &impl Request<Reply = Option<Option<LogId>>>,
    time_limit: Duration,
) -> Option<ServerId> {
    let voters = node.replica.get().voters.clone();
    let ask = |&voter: &ServerId| async move {
        Some((node.net.call(voter, question, time_limit).await.ok()??, voter))
    };
    let answers = join_all(voters.iter().filter(|&&voter| voter != leader).map(ask)).await;
    let agreed = Vec::from_iter(answers.into_iter().flatten());
    agreed.iter().max().filter(|_| 2 * agreed.len() > voters.len()).map(|&(_, voter)| voter)
}
