//! Starts Raft: from a first snapshot as a cluster is founded, and otherwise once [`Startup`] allows.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use ripplecast_common::ApiError;
use ripplecast_store::disk::offload;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::log::Edit;
use super::machine::{Machine, first_snapshot};
use super::network::Link;
use super::{Log, Membership, Raft, Standing, Vote};
use crate::Catalogue;
use crate::discovery::{Lead, Purpose};
use crate::identity::{Contact, FolderOrigin};
use crate::node::Node;
use crate::pins::Sources;
use crate::startup::{Obstacle, Startup, Step};

const RETRY: Duration = Duration::from_millis(100);
/// How long further answers are waited for once there are enough.
const STRAGGLER_WAIT: Duration = Duration::from_millis(200);
/// How long a leader gets to commit this server's join, which makes a fence needless.
const JOIN_WAIT: Duration = Duration::from_millis(400);
/// How many servers without a vote are asked what they know, and for how long.
const WITNESSES: usize = 16;
const WITNESS_WAIT: Duration = Duration::from_millis(500);
const FAILING_WRITE: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(2);

type Failure = Box<dyn std::error::Error + Send + Sync>;

fn stopped(error: Failure) -> ApiError {
    ApiError::internal(format!("Raft has stopped: {error}")).cure("restart this server")
}

/// Starts Raft on an empty log, with the first snapshot of a new cluster.
pub(crate) async fn found(node: &Arc<Node>, first: &Catalogue) -> Result<(), ApiError> {
    assert!(node.log.is_empty(), "a founder's earlier log has been set aside");
    assert!(first.voters.contains(&node.contact.id));
    let (vote, snapshot) = first_snapshot(first);
    let raft = launch(node).await.map_err(stopped)?;
    raft.install_full_snapshot(vote, snapshot).await.map_err(|error| stopped(error.into()))?;
    node.log.flushed().await;
    Ok(())
}

/// Has this founder stand at once, so that a new cluster does not wait for a leader that it never had.
pub(crate) async fn stand_first(node: &Node) {
    let (Some(raft), Some(vote)) = (node.raft(), node.log.vote()) else { return };
    if vote.leader_id.node_id == ServerId::default() {
        let request = TransferLeaderRequest::new(vote, node.contact.id, None);
        raft.handle_transfer_leader(request).await.ok();
    }
}

/// Runs this server's part in Raft, if and when it has one. Returns only if that fails for good.
///
/// A server that `is_new` to its cluster has nothing that it could have forgotten.
pub(crate) async fn run(node: &Arc<Node>, is_new: bool) -> ApiError {
    let (own, me) = (node.log.standing().await, node.contact.id);
    let listed = node.known.lock().identity.voters.iter().any(|voter| voter.id == me);
    let votes = listed || node.log.damaged || own.membership.voter_ids().any(|id| id == me);
    // Only `recover` finds any other source than its own log.
    let configs = Vec::from_iter((node.settings.is_alone && !is_new).then(|| [me].into()));
    *node.floor_sources.lock() = Sources { configs, ..Sources::default() };
    if !votes {
        node.raft_wanted.notified().await;
    }
    let newest = match is_new || node.settings.is_alone {
        true => {
            node.known.lock().is_cold = !is_new && !node.settings.is_home;
            Membership::default()
        }
        false => recover(node, &own).await,
    };
    let Err(error) = operate(node, newest).await;
    stopped(error)
}

impl Node {
    /// Whether its log has lost records, which recovery has not made up for yet.
    pub fn is_damaged(&self) -> bool {
        self.log.damaged && self.raft().is_none()
    }

    /// Whether Raft runs, with all that the other voters had as it started.
    pub fn has_whole_log(&self) -> bool {
        self.raft().is_some() && self.floor.lock().is_none()
    }

    /// The log as its file has it, which lacks whatever a failing disk has not taken.
    pub async fn durable_log(&self) -> Log {
        if self.has_failing_log() { self.read_log().await } else { self.log.clone() }
    }

    /// A disk that cannot be read leaves only the log in memory.
    async fn read_log(&self) -> Log {
        let disk = self.disk.clone();
        let read = timeout(READ_TIMEOUT, offload(&self.disk, move || Log::open(&*disk)));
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

/// Takes over the others' vote and floor. Gives the newest voters that it has heard of.
async fn recover(node: &Arc<Node>, own: &Standing) -> Membership {
    let (mut fence, mut join_due, mut witness) = (None, None, None);
    let (best, startup) = loop {
        let has_joined = node.replica.is_current();
        let startup = ask_peers(node, own, fence).await;
        node.known.lock().is_cold = !startup.has_heard_working_voter();
        match startup.step(has_joined) {
            // With a shorter log it can elect only a voter that has looked.
            Step::Start(best) if best.last > own.last || startup.has_heard_working_voter() => {
                break (best, startup);
            }
            Step::Start(best) => {
                // The voters are asked once more, since one of them may have committed that meanwhile.
                node.known.lock().obstacle = witness.clone().map(Obstacle::RolledBack);
                if witness.is_none() {
                    let Some(found) = find_later_catalogue(node).await else {
                        break (best, startup);
                    };
                    witness = Some(found);
                }
                sleep(RETRY).await;
            }
            Step::Fence(vote) => {
                let due = *join_due.get_or_insert_with(|| Instant::now() + JOIN_WAIT);
                while !node.replica.is_current() && Instant::now() < due {
                    sleep(RETRY / 10).await;
                }
                if !node.replica.is_current() {
                    node.adopt(*fence.insert(vote)).await;
                    node.log.flushed().await;
                }
            }
            Step::Wait(obstacle) => {
                node.known.lock().obstacle = Some(obstacle);
                sleep(RETRY).await;
            }
        }
    };
    node.known.lock().obstacle = None;
    if let Some(vote) = best.vote.filter(|&vote| Some(vote) >= node.log.vote()) {
        node.log.edit(Edit::Vote(vote));
    }
    node.log.flushed().await;
    *node.floor.lock() = best.last;
    *node.floor_sources.lock() = Sources { found: Some(Instant::now()), ..startup.sources() };
    best.membership
}

/// The address of a server without a vote whose catalogue, which it has only in memory, is ahead of this log.
async fn find_later_catalogue(node: &Node) -> Option<String> {
    let logged = super::logged_catalogue(&node.log).await.ok()?;
    let mut others =
        Vec::from_iter(logged.members.values().filter(|it| !logged.voters.contains(&it.id)));
    others.sort_by_key(|member| !member.alive);
    // Those that joined later are in no log, but they keep calling.
    let visitors =
        Vec::from_iter(node.known.lock().visitors.iter().take(WITNESSES).map(Contact::at));
    let ask = async |contact: Contact| {
        let view = timeout(WITNESS_WAIT, node.greet(&contact, Purpose::Plain)).await.ok()??;
        let is_ahead = view.card.is_peer_of(&node.own_card()) && view.version > logged.version;
        (is_ahead && !logged.voters.contains(&view.card.contact.id)).then_some(contact.address)
    };
    let contacts = Vec::from_iter(
        others
            .iter()
            .take(WITNESSES)
            .map(|it| node.latest(logged.contact_to_greet(it)))
            .chain(visitors),
    );
    futures::future::join_all(contacts.into_iter().map(ask)).await.into_iter().flatten().next()
}

/// Asks every voter that it knows or hears of, until enough have answered or none is left.
pub(super) async fn ask_peers(node: &Arc<Node>, own: &Standing, fence: Option<Vote>) -> Startup {
    let (card, me) = (node.own_card(), node.contact.id);
    let cluster = card.cluster.expect("only a member runs Raft");
    let is_suspect = card.folder_origin == FolderOrigin::Copied || node.is_damaged();
    let mut startup = Startup::new((me, cluster), own.clone(), is_suspect, fence);
    let mut bystanders = Vec::new();
    if own.membership.voter_ids().count() == 2 {
        // If the other voter is lost, any third server will do.
        bystanders.extend(node.known.lock().visitors.iter().take(WITNESSES).map(Contact::at));
        bystanders.extend(node.known.lock().bystander.iter().map(Contact::at));
        let catalogue = node.replica.get();
        let members = catalogue.members.values().take(WITNESSES);
        bystanders.extend(members.map(|it| node.latest(catalogue.contact_to_greet(it))));
    }
    let (mut asked, mut calls, mut deadline) = (BTreeSet::new(), FuturesUnordered::new(), None);
    loop {
        let voters = startup.voters().map(|voter| node.latest(voter.clone()));
        let contacts = voters.chain(node.contacts()).chain(bystanders.iter().cloned());
        for contact in contacts.chain(startup.stand_ins().map(Contact::at)) {
            if contact.id != me && asked.insert(contact.address.clone()) {
                calls.push(async move { node.greet(&contact, Purpose::Standing(fence)).await });
            }
        }
        deadline = match startup.step(true) {
            Step::Wait(_) => None,
            _ => deadline.or(Some(Instant::now() + STRAGGLER_WAIT)),
        };
        let next = match deadline {
            Some(deadline) => timeout_at(deadline, calls.next()).await.ok().flatten(),
            None => calls.next().await,
        };
        let Some(view) = next else { return startup };
        view.into_iter().for_each(|view| startup.hear(view));
    }
}

async fn launch(node: &Arc<Node>) -> Result<Raft, Failure> {
    let me = node.contact.id;
    let machine = Machine::new(node.log.clone(), Some(node.replica.clone())).await?;
    let link = Link { node: Arc::downgrade(node), target: me, heartbeats: false };
    let config = Arc::new(super::config(node.settings.snapshot_every).validate()?);
    let _starting = node.raft_starting.lock().await;
    let raft = Raft::new(me, config, link, node.log.clone(), machine).await?;
    node.raft.send_replace(Some(raft.clone()));
    Ok(raft)
}

async fn operate(node: &Arc<Node>, newest: Membership) -> Result<Infallible, Failure> {
    let (me, is_founder) = (node.contact.id, node.raft().is_some());
    let raft = match node.raft() {
        Some(raft) => raft,
        None => launch(node).await?,
    };
    let catch_up = async {
        let mut own = node.log.standing().await;
        while own.last < *node.floor.lock() {
            // The voters of a log's early part are not the ones to ask.
            if own.membership.log_id() < newest.log_id() {
                own.membership = newest.clone();
            }
            // The floor may be an unconfirmed entry whose only holder has since been wiped.
            if let Step::Start(best) = ask_peers(node, &own, None).await.step(true) {
                let mut floor = node.floor.lock();
                *floor = best.last.min(*floor);
            }
            sleep(RETRY).await;
            own = node.log.standing().await;
        }
        *node.floor.lock() = None;
        // Nobody else can be elected. Such a log is trusted only on an operator's word.
        if own.membership.voter_ids().eq([me]) && (node.settings.is_alone || is_founder) {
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
    tokio::select! {
        biased;
        end = report_leader => end,
        end = catch_up => end,
        () = super::vacancy::watch(node) => unreachable!("it runs for ever"),
    }
}
