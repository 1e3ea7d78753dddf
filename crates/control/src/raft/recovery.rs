//! Starts Raft on a disk that may be an old copy.
//!
//! A server cannot tell an old disk from its latest, so after every restart it first asks enough
//! other voters that one of them must hold whatever it had confirmed. It takes over their highest
//! vote, and their longest log becomes its *floor*: it votes for no candidate below that, itself
//! included. If a voter stays silent, the others must also have left it behind: see [`fence`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use ripplecast_common::ApiError;
use ripplecast_store::disk::offload;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::histories::{Joins, reign, take_over};
use super::log::Edit;
use super::machine::Machine;
use super::network::Link;
use super::{Log, LogId, Membership, Raft, Standing, Vote, fence};
use crate::Founding;
use crate::control::Node;
use crate::discovery::{CLAIM_WAIT, Lead, Purpose, View};
use crate::identity::Contact;

const RETRY: Duration = Duration::from_millis(100);
/// How long further answers are waited for once there are enough.
const STRAGGLER_WAIT: Duration = Duration::from_millis(200);
/// How long a leader gets to commit this server's join, which makes a fence needless.
const JOIN_WAIT: Duration = Duration::from_millis(400);
const FAILING_WRITE: Duration = Duration::from_secs(1);

/// Runs this server's part in Raft, if and when it has one. Returns only if that fails for good.
pub(crate) async fn run(node: &Arc<Node>, new_disk: bool, may_take_over: bool) -> ApiError {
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
    let has_peers = node.known.lock().identity.voters.iter().any(|voter| voter.id != me)
        || own.membership.voter_ids().any(|id| id != me);
    if has_peers && node.settings.founding == Founding::Alone {
        return ApiError::conflict("its data folder belongs to a cluster of several servers").cure(
            "start them with `ripplecast serve` and set RIPPLECAST_URL, or set RIPPLECAST_HOME to another folder",
        );
    }
    if !founds && !listed && !node.log.damaged && !own.membership.voter_ids().any(|id| id == me) {
        node.raft_wanted.notified().await;
    }
    let prepare = async {
        if new_disk || may_take_over && take_over(node, &own).await? {
            return Ok(Membership::default());
        }
        recover(node, &own, founds).await
    };
    let newest = match prepare.await {
        Ok(newest) => newest,
        Err(error) => return error,
    };
    let founds = founds && node.floor.lock().is_none();
    let Err(error) = operate(node, founds, newest).await;
    ApiError::internal(format!("Raft has stopped: {error}")).cure("restart this server")
}

impl Node {
    /// Whether its log has lost records, which recovery has not made up for yet.
    pub fn is_damaged(&self) -> bool {
        self.log.damaged && self.raft().is_none()
    }

    /// The log as its file has it, which lacks whatever a failing disk has not taken.
    pub async fn durable_log(&self) -> Log {
        if self.has_failing_log() { self.read_log().await } else { self.log.clone() }
    }

    /// A disk that cannot be read leaves only the log in memory.
    async fn read_log(&self) -> Log {
        let disk = self.disk.clone();
        let read = timeout(CLAIM_WAIT, offload(&self.disk, move || Log::open(&*disk)));
        read.await.ok().and_then(Result::ok).unwrap_or_else(|| self.log.clone())
    }

    /// The term and the index of an entry that is on the disk, and was the last as this was called.
    pub async fn durable_log_end(&self) -> (u64, u64) {
        let patience = FAILING_WRITE.saturating_sub(self.log.write_time());
        let last = match timeout(patience, self.log.standing()).await {
            Ok(standing) => standing.last,
            Err(_) => self.read_log().await.last_log_id(),
        };
        last.map_or((0, 0), |last| (last.leader_id.term, last.index))
    }

    pub fn has_failing_log(&self) -> bool {
        self.log.write_time() > FAILING_WRITE
    }
}

/// Gives the newest voters that it has heard of.
async fn recover(node: &Arc<Node>, own: &Standing, founds: bool) -> Result<Membership, ApiError> {
    let me = node.contact.id;
    let alone = |standing: &Standing| standing.membership.voter_ids().all(|id| id == me);
    if alone(own) && node.settings.founding != Founding::Alone {
        // The disk may date from before the others came. If so, they are calling.
        timeout(CLAIM_WAIT, node.raft_wanted.notified()).await.ok();
    }
    let (mut rounds, mut fence, mut join_due) = (0_u32, None, None);
    node.is_checking_disk.store(true, Relaxed);
    let joins = Joins::of(node, own).await;
    let best = loop {
        let doubts_joins = joins.must_answer(node).await;
        // Then a majority has committed an entry without this server, which is a fence too.
        let has_joined = node.replica.is_current();
        if let Some((best, all_answered)) = ask_peers(node, own, fence, doubts_joins).await {
            if !all_answered && !has_joined && fence.is_none() {
                let due = *join_due.get_or_insert_with(|| Instant::now() + JOIN_WAIT);
                while !node.replica.is_current() && Instant::now() < due {
                    sleep(RETRY / 10).await;
                }
                if !node.replica.is_current() {
                    node.adopt(*fence.insert(fence::above(best.vote))).await;
                    node.log.flushed().await;
                }
                continue;
            }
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
            node.parting().inspect(|error| tracing::error!(%error, "cannot join"));
            tracing::warn!(
                cure = doubts_joins.then_some("if the servers in --join are gone, leave it out"),
                "waiting for the other voters, to check that this disk is not an old copy"
            );
        }
        sleep(RETRY).await;
    };
    node.is_checking_disk.store(false, Relaxed);
    // With an only voter's log, it would elect itself without asking anyone.
    if alone(own) && !alone(&best) || reign(best.vote) > reign(own.vote) {
        let adopted = node.log.vote();
        node.log.edit(Edit::Clear);
        adopted.into_iter().for_each(|vote| node.log.edit(Edit::Vote(vote)));
    }
    if let Some(vote) = best.vote.filter(|&vote| Some(vote) >= node.log.vote()) {
        node.log.edit(Edit::Vote(vote));
    }
    node.log.flushed().await;
    *node.floor.lock() = best.last;
    Ok(best.membership)
}

/// The highest vote, log and membership among this server and enough of its peers, and whether
/// those were all of the voters. With a fence, only peers that have adopted it count.
async fn ask_peers(
    node: &Arc<Node>,
    own: &Standing,
    fence: Option<Vote>,
    doubts_joins: bool,
) -> Option<(Standing, bool)> {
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
                calls
                    .push(async move { node.greet_with(&contact, Purpose::Standing(fence)).await });
            }
        }
        // Whoever an only voter is told to join may be its peers of a later time.
        let awaits_joins = doubts_joins
            && views.len() < asked.len()
            && views.iter().all(|view| view.contact.id == me);
        // If it last followed another, it may have been sent only the start of the log.
        let awaits_rest = own.vote.is_some_and(|vote| vote.leader_id.node_id != me)
            && !logs.iter().any(|(id, last)| *id != me && *last >= own.last);
        // If a tried folder led, it would look like the survivor of a real take-over.
        let is_disputed = node.is_moving() && node.has_met_other_history();
        let is_in_doubt = (awaits_joins || awaits_rest || is_disputed)
            && !node.settings.take_over
            && best.membership.voter_ids().eq([me]);
        if is_enough(node, &best.membership, &views) && !is_in_doubt {
            deadline.get_or_insert_with(|| Instant::now() + STRAGGLER_WAIT);
        } else {
            deadline = None;
        }
        let next = match deadline {
            Some(deadline) => timeout_at(deadline, calls.next()).await.ok().flatten(),
            None => Some(calls.next().await?),
        };
        let Some(view) = next else { break };
        let is_behind = |view: &View| view.standing.as_ref().is_some_and(|it| it.vote < fence);
        // Without a log, this server sees no parting. With that one's vote it would outdate all others.
        let may_be_tried = |view: &View| {
            view.history.as_ref().is_some_and(|it| it.may_be_tried_take_over(reign(own.vote)))
        };
        views.extend(view.filter(|view| !is_behind(view) && !may_be_tried(view)));
        let Some(View { contact, standing: Some(standing), .. }) = views.last() else { continue };
        logs.insert(contact.id, standing.last);
        if standing.vote > best.vote {
            best.vote = standing.vote;
        }
        if standing.membership.log_id() > best.membership.log_id() {
            best.membership = standing.membership.clone();
        }
    }
    // That may only have shown since it answered.
    let is_later = |view: &View| {
        view.history.as_ref().is_some_and(|it| node.came_after_backup(view.contact.id, it))
    };
    if views.iter().any(is_later) {
        return None;
    }
    // A confirmed entry may have been on the damaged ones alone.
    let damaged = views.iter().filter(|view| view.is_damaged).map(|view| view.contact.id);
    let damaged = BTreeSet::from_iter(damaged.chain(node.is_damaged().then_some(me)));
    let configs = best.membership.membership().get_joint_config();
    if damaged.len() > 1
        && configs.iter().any(|it| 2 * it.intersection(&damaged).count() > it.len())
    {
        tracing::error!(
            "most voters' logs are damaged; restore a backup, or accept the loss with --take-over"
        );
        sleep(CLAIM_WAIT).await;
        return None;
    }
    // Only a voter can be elected, so only a voter's log can be a floor.
    best.last = best.membership.voter_ids().filter_map(|id| *logs.get(&id)?).chain(own.last).max();
    let has_answered = |(id, voter)| id == &me || views.iter().any(|view| view.answers_for(voter));
    let voters = BTreeSet::from_iter(best.membership.voter_ids());
    let all_answered = best.membership.nodes().filter(|it| voters.contains(it.0)).all(has_answered);
    Some((best, all_answered))
}

/// Whether every majority of the voters has, beside this server, a member that answered.
pub(super) fn is_enough(node: &Node, voters: &Membership, views: &[View]) -> bool {
    let me = node.contact.id;
    let outvoted = node.outvoted_by(views);
    // This server may now be at another voter's address, and so have asked itself.
    let others = voters.nodes().filter(|(id, _)| **id != me);
    let answered: BTreeSet<_> = others
        .filter(|(id, voter)| outvoted.contains(id) || views.iter().any(|it| it.answers_for(voter)))
        .map(|(id, _)| *id)
        .collect();
    voters.membership().get_joint_config().iter().all(|voters| {
        let others = voters.iter().filter(|&&id| id != me).count();
        voters.intersection(&answered).count() >= voters.len().div_ceil(2).min(others)
    })
}

async fn operate(
    node: &Arc<Node>,
    founds: bool,
    newest: Membership,
) -> Result<std::convert::Infallible, Box<dyn std::error::Error + Send + Sync>> {
    let me = node.contact.id;
    let machine = Machine::new(node.log.clone(), node.replica.clone())?;
    let link = Link { node: Arc::downgrade(node), target: me, heartbeats: false };
    let config = Arc::new(super::config(node.settings.snapshot_every).validate()?);
    let starting = node.raft_starting.lock().await;
    let raft = Raft::new(me, config, link, node.log.clone(), machine).await?;
    node.raft.send_replace(Some(raft.clone()));
    drop(starting);
    if founds {
        raft.initialize(BTreeMap::<_, Contact>::from([(me, node.contact.clone())])).await?;
    }
    let catch_up = async {
        let mut own = node.log.standing().await;
        while own.last < *node.floor.lock() {
            // The voters of a log's early part are not the ones to ask.
            if own.membership.log_id() < newest.log_id() {
                own.membership = newest.clone();
            }
            // The floor may be an unconfirmed entry whose only holder has since been wiped.
            if let Some((best, _)) = ask_peers(node, &own, None, false).await {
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
