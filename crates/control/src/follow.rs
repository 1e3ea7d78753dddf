//! Keeps this server's copy of the catalogue fresh, by asking another for news and waiting for it.
//!
//! In a small cluster everyone follows the voters. In a large one only the job leaders and some
//! *relays* do, and the rest follow the relays. So a commit costs no server more than a few tens of
//! messages. Word of a new leader takes the same way, and none of it passes through the leader.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_net::memory::Dice;
use ripplecast_net::{Lane, Request};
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
            let relays = if failures < OWN_RELAYS { relays(catalogue, me) } else { Vec::new() };
            let is_relayed = !relays.is_empty();
            let sources = if is_relayed { relays } else { voters(node, catalogue) };
            Some((*sources.get(turn % sources.len().max(1))?, is_relayed))
        };
        let (source, is_relayed) = until(node.replica.catalogue.subscribe(), pick).await;
        let term = node.leader.borrow().as_ref().map(|lead| lead.term);
        let request = Follow { cluster: node.cluster(), have: node.replica.version(), term };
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

/// The relays that a server follows. None if it follows the voters.
fn relays(catalogue: &Catalogue, me: ServerId) -> Vec<ServerId> {
    let members = catalogue.members.len();
    if members <= MAX_MEMBERS_WITHOUT_RELAYS || catalogue.voters.contains(&me) {
        return Vec::new();
    }
    let mut relays = catalogue.seniors(JOB_LEADERS + members.div_ceil(MEMBERS_PER_RELAY));
    if relays.contains(&me) {
        return Vec::new();
    }
    relays.drain(..JOB_LEADERS.min(relays.len()));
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
    let is_large = catalogue.members.len() > MAX_MEMBERS_WITHOUT_RELAYS;
    // The last leader counts as up for a while after the election.
    let avoided = if is_large { [leader, *node.ousted.lock()] } else { [None; 2] };
    let is_good = |&id: &ServerId| catalogue.is_alive(id) && !avoided.contains(&Some(id));
    if voters.iter().any(is_good) {
        voters.retain(is_good);
    }
    voters
}
