//! How a server finds its cluster and the leader, and how a cluster reclaims a wiped server.
//!
//! A server with an empty disk never founds a cluster while another claims it. If it was cut off
//! and has founded one, it gives that up when claimed, and so does any server that has joined it,
//! unless that cluster holds data by then. In that case its founder answers no calls, unless
//! its servers are in the emptied folders of most of the claimant's voters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::ready;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use ripplecast_common::TraceState;
use ripplecast_net::{Lane, NetError, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::control::Node;
use crate::identity::{Contact, Identity};
use crate::raft::{History, Standing, Vote};
use crate::twins::Card;
use crate::{Founding, Settings};

/// How long a server that seems to be alone listens for a cluster that knows better.
pub(crate) const CLAIM_WAIT: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(2);
/// How many contacts one round asks.
const FAN_OUT: usize = 5;
const MAX_BACKOFF: u64 = 8;
/// The place that a server notes for a voter which has its own place, and yet has answered it.
/// Containers on one host can look that much alike, and neither is the other's successor.
pub(crate) const TWIN: u32 = 0;

/// A leader that was elected. It may have been replaced since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lead {
    pub term: u64,
    pub contact: Contact,
}

pub(crate) struct Known {
    pub identity: Identity,
    /// Servers that called, or were named, before this one had caught up.
    pub callers: BTreeMap<ServerId, Contact>,
    /// Where others say that voters are now. Each is believed only once it has answered there.
    pub hints: BTreeMap<ServerId, Contact>,
    /// A cluster that this server should belong to, and does not yet.
    pub offer: Option<ServerId>,
    /// The start of each server that was last let in.
    pub admitted: BTreeMap<ServerId, u64>,
    /// The starts whose logs an only voter has compared with its own, and whether that has ended.
    pub compared: BTreeMap<ServerId, (u64, bool)>,
    /// When a cluster last claimed this server, which cannot give its own up.
    pub last_claimed: Option<Instant>,
    /// When another cluster last called for a server of its own, and from which address.
    pub last_mistaken: Option<(Instant, String)>,
}

#[derive(Serialize, Deserialize)]
struct Greeting {
    cluster: Option<ServerId>,
    from: Card,
    /// Whether a majority of the caller's cluster has let it in since it started.
    has_joined: bool,
    /// The voters that the caller last knew.
    voters: Vec<Contact>,
    /// The place of the member that the caller expects at this address.
    place: u32,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Plain,
    /// Asks for the standing, once this fence has been adopted.
    Standing(Option<Vote>),
    /// The member that is expected has left the list.
    Departed,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct View {
    pub contact: Contact,
    cluster: Option<ServerId>,
    leader: Option<Lead>,
    voters: Vec<Contact>,
    version: u64,
    /// The voters in its catalogue, wiped ones included. Empty until it has caught up with ours.
    seats: BTreeSet<ServerId>,
    pub standing: Option<Standing>,
    pub history: Option<History>,
    /// The addresses at which it has just met another history.
    pub parted_from: Vec<String>,
    pub is_damaged: bool,
    /// With a standing, the members that are in the place of one of its voters.
    pub successors: Vec<Contact>,
}

impl View {
    /// Whether this tells all that `voter` still knows, wherever it was heard.
    pub fn answers_for(&self, voter: &Contact) -> bool {
        if self.contact.id == voter.id {
            return self.standing.is_some();
        }
        // What a wiped voter knew is gone, so there is nothing to wait for. But if its successor
        // has seen it replaced, there are newer voters to ask.
        let is_twin = self.voters.iter().any(|it| it.id == voter.id && it.place == TWIN);
        let is_seated = self.seats.is_empty() || self.seats.contains(&voter.id);
        self.contact.place == voter.place && !is_twin && is_seated
    }
}

impl Request for Greeting {
    const NAME: &'static str = "control.greet";
    const LANE: Lane = Lane::Control;
    /// An error if the two logs must not meet.
    type Reply = Result<View, NetError>;
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, greeting: Greeting| async move {
        let (cluster, catalogue) = (node.cluster(), node.replica.get());
        let same = cluster.is_some() && cluster == greeting.cluster;
        let from = greeting.from.contact.clone();
        if same {
            // It may have been on its way since before its sender moved.
            let start = node.check_start(&greeting.from, node.replica.is_current()).await;
            if start == Err(NetError::Outdated) {
                return Err(NetError::Outdated);
            }
            node.check_history(&from, greeting.from.log.as_ref())?;
            if start.is_ok() {
                node.net.set_address(from.id, &from.address);
                node.note_successor(&from);
            }
            if let Purpose::Standing(Some(fence)) = greeting.purpose {
                node.adopt(fence).await;
            }
        } else if let Some(claimant) = greeting.cluster.filter(|&it| it != node.contact.id)
            && greeting.place != TWIN
        {
            // A server that has been told where it belongs owes nothing to a cluster that gave it up.
            let Settings { founding, join, .. } = &node.settings;
            let is_free = join.is_empty() && *founding != Founding::Now;
            let is_claimed = greeting.place == node.contact.place
                && (is_free || greeting.purpose != Purpose::Departed);
            // The others follow their founder, and what is left of its cluster cannot claim them back.
            let decides = cluster == Some(node.contact.id) || catalogue.is_on_one_machine();
            // A cluster that was begun on purpose is not given up for what may be a dead one's leftover.
            let is_leftover = node.has_superseded(&greeting.voters);
            let holds_out = *founding == Founding::Now
                && (is_leftover || !greeting.has_joined)
                && !catalogue.is_on_one_machine();
            if is_claimed
                && (cluster.is_none() || decides && !holds_out && node.is_cluster_unused())
            {
                node.offer(claimant, from);
            } else if cluster.is_some() && !is_leftover {
                let (mut known, now) = (node.known.lock(), Instant::now());
                known.last_mistaken = Some((now, from.address));
                if is_claimed && cluster == Some(node.contact.id) && node.replica.is_current() {
                    known.last_claimed = Some(now);
                }
            }
        }
        let wants_standing = matches!(greeting.purpose, Purpose::Standing(_));
        let standing = if same && wants_standing { Some(node.log.standing().await) } else { None };
        // Until it has joined, it may recall a leader of a lost history, whose term no real one reaches.
        let leader = node.leader.borrow().clone();
        let leader = leader.filter(|_| node.replica.is_current() || node.leads());
        let leader = leader.map(|lead| Lead { contact: node.latest(lead.contact), ..lead });
        let voters = node.known.lock().identity.voters.clone();
        let voters = voters.into_iter().map(|voter| node.latest(voter)).collect();
        let version = if same { catalogue.version } else { 0 };
        let seats = if same && node.replica.is_current() {
            catalogue.voters.clone()
        } else {
            BTreeSet::new()
        };
        let successors = standing.as_ref().map_or(Vec::new(), |standing| {
            let voters = || standing.membership.nodes().map(|(_, voter)| voter);
            let members = catalogue.members.values().map(|member| node.latest(member.contact()));
            members
                .filter(|it| voters().any(|was| was.place == it.place && was.id != it.id))
                .collect()
        });
        Ok(View {
            contact: node.contact.clone(),
            cluster,
            leader,
            voters,
            version,
            seats,
            standing,
            history: node.history().filter(|_| same),
            parted_from: node.parted_from(),
            is_damaged: node.is_damaged(),
            successors,
        })
    });
}

impl Node {
    pub fn cluster(&self) -> Option<ServerId> {
        self.known.lock().identity.cluster
    }

    /// Whether nothing would be lost if this server's cluster were given up.
    fn is_cluster_unused(&self) -> bool {
        let catalogue = self.replica.get();
        let is_open = |trace: &Arc<crate::Trace>| trace.state == TraceState::Uploading;
        let holds_nothing = match catalogue.is_on_one_machine() {
            true => catalogue.traces.values().all(is_open),
            false => catalogue.traces.is_empty() && catalogue.tokens.is_empty(),
        };
        let is_whole = self.replica.is_current() || catalogue.is_on_one_machine();
        catalogue.members.contains_key(&self.contact.id) && is_whole && holds_nothing
    }

    fn may_follow_founder(&self) -> bool {
        self.is_cluster_unused() || self.replica.version() == 0 && !self.was_member
    }

    /// Leaves an unused cluster for that of a server which this one was told to join.
    pub fn give_way_to(&self, view: &View) {
        // Of two first servers that name each other, only one goes.
        let counts = |&theirs: &ServerId| view.voters.len() > 1 || Some(theirs) < self.cluster();
        if let Some(theirs) = view.cluster.filter(counts).filter(|&it| Some(it) != self.cluster())
            && self.is_cluster_unused()
        {
            self.offer(theirs, view.contact.clone());
        }
    }

    fn offer(&self, cluster: ServerId, from: Contact) {
        let mut known = self.known.lock();
        if *known.offer.get_or_insert(cluster) == cluster {
            known.callers.insert(from.id, from);
            self.offered.notify_one();
        }
    }

    /// Notes a server that may be a wiped voter, since nobody would look for it at a new address.
    fn note_successor(&self, contact: &Contact) {
        let mut known = self.known.lock();
        let was = |voter: &Contact| voter.place == contact.place && voter.id != contact.id;
        if !self.replica.is_current() && known.identity.voters.iter().any(was) {
            known.callers.insert(contact.id, contact.clone());
        }
    }

    /// Notes an address at second hand, which never replaces one that is known.
    pub fn hear_of(&self, contact: &Contact) {
        if self.net.address(contact.id).is_none() {
            self.net.set_address(contact.id, &contact.address);
        }
    }

    pub fn hear_of_leader(&self, lead: Lead) {
        let trusted = self.leader_amid_partings();
        let (is_trusted, lead) = (trusted.is_some(), trusted.unwrap_or(lead));
        self.hear_of(&lead.contact);
        self.note_term(lead.term, &lead.contact);
        self.leader.send_if_modified(|known| {
            let rank = |lead: &Lead| (lead.term, lead.contact.id);
            let order = Some(rank(&lead)).cmp(&known.as_ref().map(rank));
            let newer = order.is_gt() || is_trusted && order.is_ne();
            if newer {
                tracing::debug!(leader = %lead.contact.id, term = lead.term, "heard of a new leader");
                *self.ousted.lock() = known.replace(lead).map(|old| old.contact.id);
            }
            newer
        });
    }

    pub fn latest(&self, contact: Contact) -> Contact {
        Contact { address: self.net.address(contact.id).unwrap_or(contact.address), ..contact }
    }

    /// Everyone who may know where the leader is.
    pub fn contacts(&self) -> Vec<Contact> {
        let known = self.known.lock();
        // A voter's own last address may have gone to another.
        let own = known.identity.voters.iter().filter(|it| it.id == self.contact.id);
        let left = own.map(|it| &it.address).filter(|&it| *it != self.contact.address);
        let joins = self.settings.join.iter().chain(left);
        let joins = joins.map(|to| Contact { address: to.clone(), ..Contact::default() });
        let named = known.identity.voters.iter().chain(known.callers.values()).cloned();
        let mut contacts: Vec<_> = named.map(|contact| self.latest(contact)).collect();
        contacts.extend(known.hints.values().cloned());
        contacts.retain(|contact| contact.id != self.contact.id);
        for join in joins {
            if contacts.iter().all(|contact| contact.address != join.address) {
                contacts.push(join);
            }
        }
        contacts
    }

    /// Asks whoever is at a contact's address what it knows, and takes note.
    pub async fn greet(&self, to: &Contact, wants_standing: bool) -> Option<View> {
        self.greet_with(to, if wants_standing { Purpose::Standing(None) } else { Purpose::Plain })
            .await
    }

    pub async fn greet_with(&self, to: &Contact, purpose: Purpose) -> Option<View> {
        let voters = self.known.lock().identity.voters.clone();
        let greeting = Greeting {
            cluster: self.cluster(),
            from: self.own_card(),
            has_joined: self.replica.is_current(),
            voters,
            place: to.place,
            purpose,
        };
        self.known.lock().hints.retain(|_, hint| hint != to);
        let view = match self.net.call_address(&to.address, &greeting, TIMEOUT).await.flatten() {
            Ok(view) => view,
            Err(error) => {
                if let NetError::Parted { is_claimed } = error {
                    self.note_parting(&to.address, is_claimed);
                }
                if matches!(error, NetError::Denied(_)) {
                    tracing::error!(%error, "cannot join");
                }
                if !self.replica.is_current() {
                    self.note_refusal(&error);
                }
                *self.last_trouble.lock() = Some(error);
                return None;
            }
        };
        self.note_successor(&view.contact);
        match (greeting.cluster, view.cluster) {
            (None, Some(theirs)) if self.cluster().is_none() => {
                self.offer(theirs, view.contact.clone())
            }
            // The founder of this server's cluster has given it up.
            (Some(ours), Some(theirs))
                if ours != theirs && view.contact.id == ours && self.may_follow_founder() =>
            {
                self.offer(theirs, view.contact.clone())
            }
            (Some(ours), Some(theirs)) if ours == theirs && self.cluster() == Some(ours) => {
                self.check_history(&view.contact, view.history.as_ref()).ok()?;
                self.net.set_address(view.contact.id, &view.contact.address);
                // A voter that restarts must hear from a wiped one's successor, which has no catalogue.
                let is_news = view.version > self.replica.version() || self.replica.version() == 0;
                let strangers = view.voters.iter().filter(|_| is_news);
                self.known.lock().callers.extend(strangers.map(|voter| (voter.id, voter.clone())));
                let named = view.voters.iter().chain(view.leader.iter().map(|lead| &lead.contact));
                let moved =
                    named.filter(|it| self.net.address(it.id).as_ref() != Some(&it.address));
                self.known.lock().hints.extend(moved.map(|it| (it.id, it.clone())));
                // A restored cluster's leaders may never reach the term of one that a later log names.
                let is_hearsay =
                    |it: &History| view.seats.is_empty() && self.may_be_later(view.contact.id, it);
                if !view.history.as_ref().is_some_and(is_hearsay) {
                    view.leader.clone().into_iter().for_each(|lead| self.hear_of_leader(lead));
                }
            }
            _ => {}
        }
        Some(view)
    }

    /// The views, with standings, of these servers and of all the voters that they know of in turn.
    pub fn survey(&self, first: Vec<Contact>) -> impl Stream<Item = View> {
        let state = (first, BTreeSet::new(), FuturesUnordered::new());
        futures::stream::unfold(state, move |(mut named, mut asked, mut calls)| async move {
            for contact in named.drain(..).flat_map(|it| [self.latest(it.clone()), it]) {
                if contact.id != self.contact.id && asked.insert(contact.address.clone()) {
                    calls.push(async move { self.greet(&contact, true).await });
                }
            }
            loop {
                let Some(view) = calls.next().await? else { continue };
                let Some(standing) = &view.standing else { continue };
                named.extend(standing.membership.nodes().map(|(_, voter)| voter.clone()));
                named.extend(
                    view.voters.iter().chain(view.leader.iter().map(|it| &it.contact)).cloned(),
                );
                return Some((view, (named, asked, calls)));
            }
        })
    }

    /// Whether more than half of `count` voters answer, of which these can be asked.
    pub async fn majority_answers(
        &self,
        voters: impl Iterator<Item = Contact>,
        count: usize,
    ) -> bool {
        let answers = async |voter: Contact| {
            let id = voter.id;
            id == self.contact.id
                || self.greet(&voter, false).await.is_some_and(|view| view.contact.id == id)
        };
        let calls: FuturesUnordered<_> = voters.map(|it| answers(self.latest(it))).collect();
        let majority = count / 2 + 1;
        calls.filter(|&answered| ready(answered)).take(majority).count().await == majority
    }

    /// Whenever someone has lost touch with the leader, asks around.
    pub async fn ask_around(self: Arc<Self>) {
        let mut backoff = 1;
        loop {
            let idle = Instant::now();
            self.lost_touch.notified().await;
            backoff = if idle.elapsed() > TIMEOUT { 1 } else { (2 * backoff).min(MAX_BACKOFF) };
            let mut contacts = self.contacts();
            while contacts.len() > FAN_OUT {
                contacts.swap_remove(self.dice.below(contacts.len() as u64) as usize);
            }
            for contact in contacts {
                let node = self.clone();
                self.net
                    .spawn(Lane::Control, async move { drop(node.greet(&contact, false).await) });
            }
            // A thousand servers must not bury the voters while those elect a leader.
            let members = self.replica.get().members.len() as u64;
            let pause_ms = if self.cluster().is_some() { 50 + members * backoff } else { 20 };
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        }
    }
}
