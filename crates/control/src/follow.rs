//! Keeps this server's copy of the catalogue fresh, by asking another for news and waiting for it.
//!
//! In a small cluster everyone follows the voters. In a large one only the job leaders and some
//! *relays* do, and the rest follow the relays. So a commit costs no server more than a few tens of
//! messages. Word of a new leader takes the same way, and none of it passes through the leader.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_net::memory::Dice;
use ripplecast_net::{Lane, Request, hedge};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Catalogue;
use crate::catalogue::JOB_LEADERS;
use crate::control::until;
use crate::discovery::Lead;
use crate::identity::ClusterId;
use crate::node::Node;
use crate::replica::Delta;

/// How long a source waits for there to be news.
const WAIT: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_MEMBERS_WITHOUT_RELAYS: usize = 64;
const MEMBERS_PER_RELAY: usize = 32;
/// A server has this many relays, and turns to the voters when each has failed it.
const OWN_RELAYS: usize = 2;
/// In a burst, fewer and larger replies cost a relay less.
const PAUSE: Duration = Duration::from_millis(10);
/// A change that has not come round after this long is asked for elsewhere, and so on.
const SOURCE_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Follow {
    cluster: Option<ClusterId>,
    have: u64,
    term: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct News {
    delta: Delta,
    lead: Option<Lead>,
}

impl Follow {
    fn of(node: &Node) -> Self {
        let term = node.leader.borrow().as_ref().map(|lead| lead.term);
        Self { cluster: node.cluster(), have: node.replica.version(), term }
    }
}

impl Request for Follow {
    const NAME: &'static str = "control.follow";
    const LANE: Lane = Lane::Control;
    /// None from a server that has left that cluster for another.
    type Reply = Option<News>;
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, Follow { cluster, have, term }| async move {
        let change =
            until(node.replica.catalogue.subscribe(), |c| (c.version > have).then_some(()));
        let is_newer = |lead: &Option<Lead>| (lead.as_ref().map(|it| it.term) > term).then_some(());
        let election = until(node.leader.subscribe(), is_newer);
        let news = async {
            tokio::select! { biased; () = change => {}, () = election => {} }
        };
        timeout(WAIT, news).await.ok();
        let (delta, lead) = (node.replica.since(have), node.leader.borrow().clone());
        (node.cluster() == cluster).then_some(News { delta, lead })
    });
}

pub(crate) async fn run(node: &Arc<Node>) {
    let me = node.contact.id;
    let (mut turn, mut failures) = (node.dice.roll() as usize / 2, 0);
    loop {
        let pick = |catalogue: &Arc<Catalogue>| {
            let is_relayed = failures < OWN_RELAYS && !leads_jobs(catalogue, me);
            let relays = if is_relayed { own_relays(catalogue, me) } else { Vec::new() };
            let is_relayed = !relays.is_empty();
            let sources = if is_relayed { relays } else { voters(node, catalogue) };
            Some((*sources.get(turn % sources.len().max(1))?, is_relayed))
        };
        let (source, is_relayed) = until(node.replica.catalogue.subscribe(), pick).await;
        let request = Follow::of(node);
        let news = node.net.call(source, &request, TIMEOUT).await;
        node.unanswered.lock().follow = news.is_err();
        if let Ok(Some(News { delta, lead })) = news {
            failures = 0;
            lead.into_iter().for_each(|lead| node.hear_of_leader(lead));
            node.catch_up(source, request.have, delta).await;
            // A source with no news may be cut off from the leader.
            if node.replica.version() == request.have {
                turn += 1;
                continue;
            }
            *node.touch.advanced.lock() = Some(Instant::now());
            if is_relayed {
                sleep(PAUSE).await;
            }
        } else {
            (turn, failures) = (turn + 1, failures + 1);
            if !is_relayed {
                node.lost_touch.notify_one();
                let members = node.replica.get().members.len() as u64;
                sleep(Duration::from_millis(20 + members / 4)).await;
            }
        }
    }
}

/// Returns once the local copy has a version that is committed. The leader is the last to be asked for it.
pub(crate) async fn reach(node: &Arc<Node>, version: u64) {
    let ask = |source| async move {
        let request = Follow::of(node);
        if let Ok(Some(News { delta, .. })) = node.net.call(source, &request, TIMEOUT).await
            && node.cluster() == request.cluster
        {
            node.catch_up(source, request.have, delta).await;
        }
    };
    let ask_around = async {
        loop {
            sleep(SOURCE_PATIENCE).await;
            let (_turn, catalogue) = (node.reaching.lock().await, node.replica.get());
            let (mut sources, mut voters) =
                (own_relays(&catalogue, node.contact.id), voters(node, &catalogue));
            let first = node.dice.roll() as usize % voters.len().max(1);
            voters.rotate_left(first);
            sources.extend(voters);
            sources.extend(node.leader.borrow().as_ref().map(|lead| lead.contact.id));
            hedge(sources, ask, |_| sleep(SOURCE_PATIENCE), |_, ()| None::<()>).await;
        }
    };
    let reached =
        until(node.replica.catalogue.subscribe(), |it| (it.version >= version).then_some(()));
    tokio::select! { biased; () = reached => {}, () = ask_around => {} }
}

pub(crate) fn has_relays(catalogue: &Catalogue) -> bool {
    catalogue.members.len() > MAX_MEMBERS_WITHOUT_RELAYS
}

fn leads_jobs(catalogue: &Catalogue, me: ServerId) -> bool {
    has_relays(catalogue) && catalogue.seniors(JOB_LEADERS).contains(&me)
}

/// A server's relays. None for a voter or a relay.
pub(crate) fn own_relays(catalogue: &Catalogue, me: ServerId) -> Vec<ServerId> {
    if !has_relays(catalogue) || catalogue.voters.contains(&me) {
        return Vec::new();
    }
    let count = catalogue.members.len().div_ceil(MEMBERS_PER_RELAY);
    let mut relays = catalogue.seniors(JOB_LEADERS + count);
    relays.drain(..JOB_LEADERS.min(relays.len()));
    if relays.contains(&me) {
        return Vec::new();
    }
    // By rendezvous, so that few servers change relays when members come and go.
    relays.sort_by_cached_key(|relay| Dice::new(me.0 ^ relay.0.rotate_left(32)).roll());
    relays.truncate(OWN_RELAYS);
    relays
}

/// The other voters: those that are up if any is, and in a large cluster not the leader.
fn voters(node: &Node, catalogue: &Catalogue) -> Vec<ServerId> {
    let mut voters = Vec::from_iter(catalogue.voters.iter().copied());
    voters.retain(|&id| id != node.contact.id);
    let leader = node.leader.borrow().as_ref().map(|lead| lead.contact.id);
    let is_large = has_relays(catalogue);
    // The last leader counts as up for a while after the election.
    let avoided = if is_large { [leader, *node.ousted.lock()] } else { [None; 2] };
    let is_good = |&id: &ServerId| catalogue.is_alive(id) && !avoided.contains(&Some(id));
    if voters.iter().any(is_good) {
        voters.retain(is_good);
    }
    voters
}
