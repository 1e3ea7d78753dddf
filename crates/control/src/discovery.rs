//! How a server finds its cluster and the leader.
//!
//! A greeting goes to an address, and whoever is there says who it is. Only peers learn from each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use ripplecast_net::{Lane, NetError, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::Control;
use crate::gate::Card;
use crate::identity::{ClusterId, Contact, FolderOrigin, Identity};
use crate::node::Node;
use crate::raft::{History, Standing, Vote};
use crate::startup::Obstacle;

const TIMEOUT: Duration = Duration::from_secs(2);
/// How long a server looks for a leader before it says that it has none. It outlasts an election.
const MAJORITY_WAIT: Duration = Duration::from_secs(3);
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
    /// The catalogue's version once this start had joined.
    pub joined_at: Option<u64>,
    /// Whether it began to vote while no voter was at work, so that all logs may have been rolled back.
    pub is_cold: bool,
    /// Servers that called, or were named, before this one had caught up.
    pub callers: BTreeMap<ServerId, Contact>,
    /// Where others say that voters are now. Each is believed only once it has answered there.
    pub hints: BTreeMap<ServerId, Contact>,
    /// The addresses of servers that called from a voter's place or with its id, and are not it.
    pub stand_ins: BTreeSet<String>,
    /// The addresses of its cluster's servers that have called before it had joined.
    pub visitors: BTreeSet<String>,
    /// The address of the last peer without a vote that has called. No catalogue may list it.
    pub bystander: Option<String>,
    /// While it looks for a cluster: the last server whose own had no majority, and when.
    pub without_majority: Option<(String, Instant)>,
    /// Why this server has not joined, as far as it knows.
    pub obstacle: Option<Obstacle>,
}

impl Known {
    pub fn new(identity: Identity) -> Self {
        let (callers, hints, stand_ins, visitors) = Default::default();
        let (joined_at, is_cold, bystander, without_majority, obstacle) = Default::default();
        Self {
            identity,
            joined_at,
            is_cold,
            callers,
            hints,
            stand_ins,
            visitors,
            bystander,
            without_majority,
            obstacle,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Greeting {
    from: Card,
    history: Option<History>,
    /// The places of the member that the caller expects at this address, and of its voters.
    places: Vec<u32>,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Plain,
    /// Asks for the standing, once this fence has been adopted.
    Standing(Option<Vote>),
    /// Asks whether its cluster works.
    Majority,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct View {
    pub card: Card,
    pub history: Option<History>,
    /// Whether the two logs are of two histories.
    pub has_parted: bool,
    pub leader: Option<Lead>,
    pub voters: Vec<Contact>,
    pub version: u64,
    /// The voters in its catalogue, wiped ones included. Empty until it has caught up with ours.
    pub seats: BTreeSet<ServerId>,
    /// For a peer that asks.
    pub standing: Option<Standing>,
    pub is_damaged: bool,
    /// With a standing, the addresses of servers that are in the place of one of its voters.
    pub stand_ins: Vec<String>,
    /// If it was asked, whether a leader has just confirmed that it has a majority.
    pub has_majority: bool,
}

impl Request for Greeting {
    const NAME: &'static str = "control.greet";
    const LANE: Lane = Lane::Control;
    const IS_INTRODUCTION: bool = true;
    /// An error for a start that must end.
    type Reply = Result<View, NetError>;
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, greeting| async move { node.answer(greeting).await });
}

impl Node {
    pub fn cluster(&self) -> Option<ClusterId> {
        self.known.lock().identity.cluster
    }

    async fn answer(self: &Arc<Self>, greeting: Greeting) -> Result<View, NetError> {
        let Greeting { from, history, places, purpose } = greeting;
        if self.settings.is_alone {
            return Err(NetError::Alone(self.contact.address.clone()));
        }
        if purpose == Purpose::Majority {
            self.joins.wait().await;
        }
        let own = self.own_card();
        let is_peer = from.is_peer_of(&own);
        let has_parted = is_peer && history.is_some_and(|it| self.log.has_parted_from(&it));
        let is_peer = is_peer && !has_parted;
        if is_peer {
            self.check_start(&from).await?;
            let mut known = self.known.lock();
            if known.identity.voters.iter().all(|voter| voter.id != from.contact.id) {
                known.bystander = Some(from.contact.address.clone());
            }
        } else if own.folder_origin == FolderOrigin::Empty && places.contains(&self.contact.place) {
            // A cluster is looking for the member whose disk this server has lost.
            self.known.lock().callers.insert(from.contact.id, from.contact.clone());
        }
        self.note_stand_in(&from.contact, is_peer);
        // A renamed folder may be a trial, which has nothing to do with its original.
        let is_renamed = |it: &Card| it.folder_origin == FolderOrigin::Renamed;
        if own.cluster.is_some()
            && own.cluster == from.cluster
            && is_renamed(&own) == is_renamed(&from)
            && own.joined_at.is_none()
        {
            self.known.lock().visitors.insert(from.contact.address.clone());
        }
        let mut standing = None;
        if let (true, Purpose::Standing(fence)) = (is_peer, purpose) {
            standing = Some(match fence {
                // A fence must outlast a power loss.
                Some(fence) => {
                    self.adopt(fence).await;
                    self.log.standing().await
                }
                None => self.log.testimony().await,
            });
        }
        let has_majority = purpose == Purpose::Majority && self.has_majority().await;
        let (catalogue, is_current) = (self.replica.get(), self.replica.is_current());
        let leader = self.leader.borrow().clone();
        let leader = leader.map(|lead| Lead { contact: self.latest(lead.contact), ..lead });
        // A new server in a trial would follow them to the original, and the copies would follow it.
        let voters =
            if is_renamed(&own) { Vec::new() } else { self.known.lock().identity.voters.clone() };
        let mut stand_ins = Vec::new();
        if let Some(Standing { membership, .. }) = &standing {
            let succeeds = |it: &Contact| {
                membership.nodes().any(|(_, was)| was.place == it.place && was.id != it.id)
            };
            let members = catalogue.members.values().map(|member| self.latest(member.contact()));
            stand_ins.extend(members.filter(succeeds).map(|it| it.address));
            stand_ins.extend(self.known.lock().stand_ins.iter().cloned());
        }
        Ok(View {
            card: self.own_card(),
            history: self.log.history(),
            has_parted,
            leader,
            voters: voters.into_iter().map(|voter| self.latest(voter)).collect(),
            version: catalogue.version,
            seats: if is_peer && is_current { catalogue.voters.clone() } else { BTreeSet::new() },
            standing,
            is_damaged: self.is_damaged(),
            stand_ins,
            has_majority,
        })
    }

    /// Whether a leader of this server's cluster has a majority, after this call began.
    pub async fn has_majority(self: &Arc<Self>) -> bool {
        let control = Control(self.clone());
        let may_have =
            self.own_card().folder_origin != FolderOrigin::Empty && !control.needs_recovery();
        let read = control.read();
        may_have && matches!(timeout(MAJORITY_WAIT, read).await, Ok(Ok(_)))
    }

    /// Notes a server that may stand for a lost voter, since nobody would look for it at a new address.
    fn note_stand_in(&self, contact: &Contact, is_peer: bool) {
        let mut known = self.known.lock();
        let stands_for = |voter: &Contact| match voter.id == contact.id {
            true => !is_peer,
            false => voter.place == contact.place,
        };
        if known.joined_at.is_none() && known.identity.voters.iter().any(stands_for) {
            known.stand_ins.insert(contact.address.clone());
        }
    }

    /// Notes an address at second hand, which never replaces one that is known.
    pub fn hear_of(&self, contact: &Contact) {
        if self.net.address(contact.id).is_none() {
            self.net.set_address(contact.id, &contact.address);
        }
    }

    pub fn hear_of_leader(&self, lead: Lead) {
        self.hear_of(&lead.contact);
        self.leader.send_if_modified(|known| {
            let rank = |lead: &Lead| (lead.term, lead.contact.id);
            let is_newer = Some(rank(&lead)) > known.as_ref().map(rank);
            if is_newer {
                tracing::debug!(leader = %lead.contact.id, term = lead.term, "heard of a new leader");
                *self.ousted.lock() = known.replace(lead).map(|old| old.contact.id);
            }
            is_newer
        });
    }

    pub fn latest(&self, contact: Contact) -> Contact {
        Contact { address: self.net.address(contact.id).unwrap_or(contact.address), ..contact }
    }

    /// Everyone who may know where the leader is.
    pub fn contacts(&self) -> Vec<Contact> {
        let known = self.known.lock();
        // A copy that is tried under another name must not find its way to the original.
        if known.identity.folder_origin(&self.settings.profile.home) == FolderOrigin::Renamed {
            return self.settings.join.iter().map(Contact::at).collect();
        }
        // A voter's own last address may have gone to another.
        let own = known.identity.voters.iter().filter(|it| it.id == self.contact.id);
        let left = own.map(|it| &it.address).filter(|&it| *it != self.contact.address);
        let named = known.identity.voters.iter().chain(known.callers.values()).cloned();
        let mut contacts: Vec<_> = named.map(|contact| self.latest(contact)).collect();
        contacts.extend(known.hints.values().cloned());
        contacts.retain(|contact| contact.id != self.contact.id);
        for address in self.settings.join.iter().chain(left).chain(&known.stand_ins) {
            if contacts.iter().all(|contact| contact.address != *address) {
                contacts.push(Contact::at(address));
            }
        }
        contacts
    }

    /// Some of the [contacts](Self::contacts), at random.
    pub fn some_contacts(&self) -> Vec<Contact> {
        let mut contacts = self.contacts();
        while contacts.len() > FAN_OUT {
            contacts.swap_remove(self.dice.below(contacts.len() as u64) as usize);
        }
        contacts
    }

    /// As [`Self::greet`], for those who ask again and again. A busy server would otherwise get more
    /// greetings the longer it takes over each.
    pub async fn greet_unless_awaited(&self, to: &Contact, purpose: Purpose) -> Option<View> {
        let _awaited = {
            let (mut all, own) = (self.greeted.lock(), Arc::new((to.address.clone(), purpose)));
            all.retain(|other| Arc::strong_count(other) > 1);
            if all.contains(&own) {
                return None;
            }
            all.push(own.clone());
            own
        };
        self.greet(to, purpose).await
    }

    /// Asks whoever is at a contact's address what it knows, and takes note.
    pub async fn greet(&self, to: &Contact, purpose: Purpose) -> Option<View> {
        let (from, history) = (self.own_card(), self.log.history());
        let mut places = vec![to.place];
        if from.folder_origin != FolderOrigin::Renamed {
            places.extend(self.known.lock().identity.voters.iter().map(|voter| voter.place));
        }
        let greeting = Greeting { from, history, places, purpose };
        self.known.lock().hints.retain(|_, hint| hint != to);
        let limit = if purpose == Purpose::Majority { TIMEOUT + MAJORITY_WAIT } else { TIMEOUT };
        let mut view = match self.net.call_address(&to.address, &greeting, limit).await.flatten() {
            Ok(view) => view,
            Err(error) => {
                if matches!(error, NetError::Denied(_) | NetError::Mismatch(_)) {
                    tracing::error!(%error, "cannot join");
                }
                self.note_refusal(&error);
                *self.last_trouble.lock() = Some(error);
                return None;
            }
        };
        let own = self.own_card();
        let is_peer = view.card.is_peer_of(&own) && own.cluster == greeting.from.cluster;
        view.has_parted |=
            is_peer && view.history.as_ref().is_some_and(|it| self.log.has_parted_from(it));
        let is_peer = is_peer && !view.has_parted && self.check_start(&view.card).await.is_ok();
        self.note_stand_in(&view.card.contact, is_peer);
        if is_peer {
            self.learn_from(&view);
            return Some(view);
        }
        view.standing = None;
        let address = view.card.contact.address.clone();
        if view.has_parted {
            *self.last_trouble.lock() = Some(NetError::Parted(address));
        } else if own.folder_origin == FolderOrigin::Empty {
            // A voter that restarts must hear from a wiped one's successor.
            self.known.lock().callers.extend(view.voters.iter().map(|it| (it.id, it.clone())));
        } else if view.card.cluster.is_some_and(|theirs| Some(theirs) != own.cluster) {
            *self.last_trouble.lock() = Some(NetError::OtherCluster(address));
        }
        Some(view)
    }

    fn learn_from(&self, view: &View) {
        let is_news = view.version > self.replica.version() || self.replica.version() == 0;
        let strangers = view.voters.iter().filter(|_| is_news);
        self.known.lock().callers.extend(strangers.map(|voter| (voter.id, voter.clone())));
        let named = view.voters.iter().chain(view.leader.iter().map(|lead| &lead.contact));
        let moved = named.filter(|it| self.net.address(it.id).as_ref() != Some(&it.address));
        self.known.lock().hints.extend(moved.map(|it| (it.id, it.clone())));
        view.leader.clone().into_iter().for_each(|lead| self.hear_of_leader(lead));
    }

    /// Whether more than half of `count` voters answer, of which these can be asked.
    pub async fn majority_answers(
        &self,
        voters: impl Iterator<Item = Contact>,
        count: usize,
    ) -> bool {
        let own = self.own_card();
        let answers = async |voter: Contact| {
            let is_it = |view: View| {
                view.card.contact.id == voter.id && view.card.is_peer_of(&own) && !view.has_parted
            };
            voter.id == self.contact.id
                || self.greet(&voter, Purpose::Plain).await.is_some_and(is_it)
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
            for contact in self.some_contacts() {
                let node = self.clone();
                let greet =
                    async move { drop(node.greet_unless_awaited(&contact, Purpose::Plain).await) };
                self.net.spawn(Lane::Control, greet);
            }
            // A thousand servers must not bury the voters while those elect a leader.
            let members = self.replica.get().members.len() as u64;
            tokio::time::sleep(Duration::from_millis(50 + members * backoff)).await;
        }
    }
}

impl Contact {
    /// Whoever is at this address.
    pub fn at(address: impl Into<String>) -> Self {
        Self { address: address.into(), ..Self::default() }
    }
}
