//! Starts Raft on a disk that may be an old copy.
//!
//! A server cannot tell an old disk from its latest, so after every restart it first asks enough
//! other voters that one of them must hold whatever it had confirmed. It takes over their highest
//! vote, and their longest log becomes its *floor*: it votes for no candidate below that, itself
//! included.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::entry::RaftEntry;
use openraft::vote::RaftLeaderId;
use ripplecast_common::ApiError;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, sleep, timeout_at};

use super::log::Edit;
use super::machine::Machine;
use super::network::Link;
use super::{Entry, LogId, Raft, Standing, Vote};
use crate::Founding;
use crate::control::Node;
use crate::discovery::{CLAIM_WAIT, Lead, View};
use crate::identity::Contact;

const RETRY: Duration = Duration::from_millis(100);
/// How long further answers are waited for once there are enough.
const STRAGGLER_WAIT: Duration = Duration::from_millis(200);

/// Runs this server's part in Raft, if and when it has one. Returns only if that fails for good.
pub(crate) async fn run(node: &Arc<Node>, new_disk: bool) -> ApiError {
    let own = node.log.standing().await;
    let me = node.contact.id;
    // A founder that stopped before its first entry was safe starts again.
    let founds = {
        let identity = &node.known.lock().identity;
        identity.cluster == Some(me)
            && identity.voters.is_empty()
            && own.last.is_none()
            && !node.log.damaged
    };
    let listed = node.known.lock().identity.voters.iter().any(|voter| voter.id == me);
    if !founds && !listed && !node.log.damaged && !own.membership.voter_ids().any(|id| id == me) {
        node.raft_wanted.notified().await;
    }
    if node.settings.take_over && !new_disk && !majority_answers(node, &own).await {
        take_over(node, &own);
    } else if !new_disk && let Err(error) = recover(node, &own, founds).await {
        return error;
    }
    let founds = founds && node.floor.lock().is_none();
    let Err(error) = operate(node, founds).await;
    ApiError::internal(format!("Raft has stopped: {error}")).cure("restart this server")
}

async fn recover(node: &Arc<Node>, own: &Standing, founds: bool) -> Result<(), ApiError> {
    let me = node.contact.id;
    let alone = |standing: &Standing| standing.membership.voter_ids().all(|id| id == me);
    if alone(own) && node.settings.founding != Founding::Alone {
        // The disk may date from before the others came. If so, they are calling.
        tokio::time::timeout(CLAIM_WAIT, node.raft_wanted.notified()).await.ok();
    }
    let mut rounds = 0_u32;
    let best = loop {
        if let Some(best) = ask_peers(node, own).await {
            let others = node.known.lock().identity.voters.iter().any(|voter| voter.id != me);
            let lost = node.log.damaged || (best.last.is_none() && !founds);
            if !lost || !alone(&best) {
                break best;
            }
            if !others {
                return Err(ApiError::internal("the only copy of the catalogue is damaged")
                    .cure("restore the data folder from a backup"));
            }
        }
        rounds += 1;
        if rounds % 50 == 10 {
            tracing::warn!(
                "waiting for the other voters, to check that this disk is not an old copy"
            );
        }
        sleep(RETRY).await;
    };
    if alone(own) && !alone(&best) {
        // With that log it would elect itself without asking anyone.
        node.log.edit(Edit::Clear);
    }
    if let Some(vote) = best.vote {
        node.log.edit(Edit::Vote(vote));
    }
    node.log.flushed().await;
    *node.floor.lock() = best.last;
    Ok(())
}

/// The highest vote, log and membership among this server and enough of its peers.
async fn ask_peers(node: &Arc<Node>, own: &Standing) -> Option<Standing> {
    let me = node.contact.id;
    let mut best = own.clone();
    let (mut asked, mut views) = (BTreeSet::new(), Vec::new());
    let mut logs: BTreeMap<ServerId, Option<LogId>> = BTreeMap::new();
    let mut calls = FuturesUnordered::new();
    let mut deadline = None;
    loop {
        let voters = best.membership.nodes().map(|(_, contact)| contact.clone());
        let successors = views.iter().flat_map(|view: &View| view.successors.clone());
        for contact in voters.chain(node.contacts()).map(|it| node.latest(it)).chain(successors) {
            if contact.id != me && asked.insert((contact.id, contact.address.clone())) {
                calls.push(async move { node.greet(&contact, true).await });
            }
        }
        if is_enough(&best, me, &views) {
            deadline.get_or_insert_with(|| Instant::now() + STRAGGLER_WAIT);
        } else {
            deadline = None;
        }
        let next = match deadline {
            Some(deadline) => timeout_at(deadline, calls.next()).await.ok().flatten(),
            None => Some(calls.next().await?),
        };
        let Some(view) = next else { break };
        views.extend(view);
        let Some(View { contact, standing: Some(standing), .. }) = views.last() else { continue };
        logs.insert(contact.id, standing.last);
        if standing.vote > best.vote {
            best.vote = standing.vote;
        }
        if standing.membership.log_id() > best.membership.log_id() {
            best.membership = standing.membership.clone();
        }
    }
    // Only a voter can be elected, so only a voter's log can be a floor.
    best.last = best.membership.voter_ids().filter_map(|id| *logs.get(&id)?).chain(own.last).max();
    Some(best)
}

/// Whether every majority of the voters has, beside `me`, a member that answered.
fn is_enough(standing: &Standing, me: ServerId, views: &[View]) -> bool {
    // This server may now be at another voter's address, and so have asked itself.
    let others = standing.membership.nodes().filter(|(id, _)| **id != me);
    let answered: BTreeSet<_> = others
        .filter(|(_, voter)| views.iter().any(|view| view.answers_for(voter)))
        .map(|(id, _)| *id)
        .collect();
    standing.membership.membership().get_joint_config().iter().all(|voters| {
        let others = voters.iter().filter(|&&id| id != me).count();
        voters.intersection(&answered).count() >= voters.len().div_ceil(2).min(others)
    })
}

async fn majority_answers(node: &Node, own: &Standing) -> bool {
    let voters: Vec<_> = own.membership.nodes().map(|(_, voter)| voter.clone()).collect();
    let count = voters.len();
    node.majority_answers(voters.into_iter(), count).await
}

/// Makes this server the only voter, on an operator's word that the others are gone for good.
fn take_over(node: &Node, own: &Standing) {
    let Some(last) = own.last else { return };
    // Far above any term that the lost voters can have reached.
    let term = own.vote.map_or(0, |vote| vote.leader_id.term) + 1_000_000;
    let vote = Vote::new(term, node.contact.id);
    let nodes = BTreeMap::from([(node.contact.id, node.contact.clone())]);
    let id = LogId::new(vote.leader_id.to_committed(), last.index + 1);
    node.log.edit(Edit::Vote(vote));
    node.log.edit(Edit::Append(Entry::new_membership(id, nodes.into())));
    tracing::warn!("taking over as the only voter");
}

async fn operate(
    node: &Arc<Node>,
    founds: bool,
) -> Result<std::convert::Infallible, Box<dyn std::error::Error + Send + Sync>> {
    let me = node.contact.id;
    let machine = Machine::new(node.log.clone(), node.replica.clone())?;
    let link = Link { node: Arc::downgrade(node), target: me, heartbeats: false };
    let config = Arc::new(super::config(node.settings.snapshot_every).validate()?);
    let raft = Raft::new(me, config, link, node.log.clone(), machine).await?;
    node.raft.send_replace(Some(raft.clone()));
    if founds {
        raft.initialize(BTreeMap::<_, Contact>::from([(me, node.contact.clone())])).await?;
    }
    let catch_up = async {
        let mut own = node.log.standing().await;
        while own.last < *node.floor.lock() {
            // The floor may be an unconfirmed entry whose only holder has since been wiped.
            if let Some(best) = ask_peers(node, &own).await {
                let mut floor = node.floor.lock();
                *floor = best.last.min(*floor);
            }
            sleep(RETRY).await;
            own = node.log.standing().await;
        }
        *node.floor.lock() = None;
        if !founds && own.membership.voter_ids().eq([me]) {
            raft.trigger().elect(false).await?;
        }
        Err(super::elections::stand_when_leaderless(node, &raft).await.into())
    };
    let report_leader = async {
        let mut metrics = raft.server_metrics();
        loop {
            let (vote, membership) = {
                let now = metrics.borrow_watched();
                (now.vote, now.membership_config.clone())
            };
            let leader = membership.membership().get_node(&vote.leader_id.node_id);
            if let Some(contact) = leader.filter(|_| vote.committed) {
                node.hear_of_leader(Lead { term: vote.leader_id.term, contact: contact.clone() });
            }
            if metrics.changed().await.is_err() {
                let cause = raft.metrics().borrow_watched().running_state.clone().err();
                return Err(cause.unwrap_or(openraft::errors::Fatal::Panicked).into());
            }
        }
    };
    tokio::select! { biased; end = report_leader => end, end = catch_up => end }
}
