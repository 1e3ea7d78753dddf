//! Keeps servers apart whose logs are of two histories, since Raft would overwrite one with the other.
//!
//! They take none of each other's calls, and each keeps its log. A side goes on only if the other
//! can have no majority. Its leader then ends those of its voters that are on the other side.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ripplecast_common::ApiError;
use ripplecast_net::NetError;
use ripplecast_trace::ServerId;
use tokio::time::Instant;

use super::lineage::{Lineage, Stretch};
use super::{History, Standing};
use crate::Ended;
use crate::control::Node;
use crate::discovery::{Lead, View};
use crate::identity::Contact;

/// Servers that have no leader call each other far more often.
const HEARD_LASTS: Duration = Duration::from_secs(5);
/// How long a majority's answer counts against another history.
const CLAIM_LASTS: Duration = Duration::from_secs(2);
const CURE: &str = "to keep the others' history, empty this folder or restore it from an untouched \
                    backup; to keep this one's, stop the others and start it with --take-over";

/// What a peer last said of its log.
pub(super) struct Heard {
    at: Instant,
    address: String,
    pub history: History,
}

#[derive(Default)]
pub(crate) struct Partings {
    /// Only kept until this server has joined.
    heard: BTreeMap<ServerId, Heard>,
    /// When another history was last met at each address. Only one of the two may see it.
    met: BTreeMap<String, Instant>,
    /// What the two had committed as each peer was first refused. Later commits may hide the parting.
    proofs: BTreeMap<ServerId, [Option<Stretch>; 2]>,
    /// Those that had been met when this server last found that it leads a majority, and when.
    outlasted: Option<(Vec<String>, Instant)>,
}

impl Partings {
    fn proofs(&self) -> Vec<Stretch> {
        self.proofs.values().flatten().flatten().copied().collect()
    }

    pub(super) fn heard(&self) -> impl Iterator<Item = (&ServerId, &Heard)> + Clone {
        self.heard.iter().filter(|(_, it)| it.at.elapsed() < HEARD_LASTS)
    }

    fn met(&self) -> impl Iterator<Item = &String> {
        self.met.iter().filter(|(_, at)| at.elapsed() < HEARD_LASTS).map(|(address, _)| address)
    }
}

fn cause(address: &str) -> String {
    format!(
        "this folder and the server at {address} have two histories of the catalogue, as after a \
         backup was tried or only some folders were restored"
    )
}

/// Whether the first history has more right to this server than the server's own.
fn claims(first: &History, server: &Contact, own: &History) -> bool {
    // Having joined shows nothing: its peers may have been restored since.
    first.outlasts.contains(&server.address) && first.voters.contains(&server.id)
        || own.is_from_before_peers(first)
}

impl Node {
    /// What peers are told of this server's log. None without one.
    pub fn history(&self) -> Option<History> {
        self.history_with(Lineage::excerpt)
    }

    fn history_with(&self, part: impl FnOnce(&Lineage) -> Lineage) -> Option<History> {
        let (has_joined, mut history) = (self.replica.is_current(), self.log.history(part)?);
        history.has_joined = has_joined;
        history.has_joined_as_voter = has_joined && history.voters.contains(&self.contact.id);
        let is_alone = history.voters.iter().eq([&self.contact.id]);
        history.is_unproven = is_alone && self.is_moving() && !self.settings.take_over;
        if let Some((addresses, at)) = &self.partings.lock().outlasted
            && at.elapsed() < CLAIM_LASTS
        {
            history.outlasts.clone_from(addresses);
        }
        Some(history)
    }

    /// While other histories are about, a voter believes only its own log on who leads. Its cluster
    /// may never reach the term of a leader that it has heard of from those.
    pub fn leader_amid_partings(&self) -> Option<Lead> {
        self.partings.lock().met().next()?;
        let Standing { vote, membership, .. } = self.log.standing_in_memory();
        let leader = vote.filter(|it| it.committed && self.raft().is_some())?.leader_id;
        membership.voter_ids().find(|&id| id == self.contact.id)?;
        let contact = membership.membership().get_node(&leader.node_id)?.clone();
        Some(Lead { term: leader.term, contact })
    }

    /// While other histories are about, a leader keeps checking that the majority is on its side.
    pub async fn outlast_other_histories(&self) {
        self.leader_amid_partings().into_iter().for_each(|lead| self.hear_of_leader(lead));
        let (met, begun) = (self.parted_from(), Instant::now());
        if !met.is_empty() && self.leads_a_majority().await {
            self.partings.lock().outlasted = Some((met, begun));
        }
    }

    /// Refuses a server of this cluster whose log must not meet this one's.
    pub fn check_history(&self, from: &Contact, theirs: Option<&History>) -> Result<(), NetError> {
        let Some(theirs) = theirs.filter(|_| from.id != self.contact.id) else { return Ok(()) };
        let Some(own) = self.whole_history() else { return Ok(()) };
        if !own.has_joined {
            let (at, address, history) = (Instant::now(), from.address.clone(), theirs.clone());
            self.partings.lock().heard.insert(from.id, Heard { at, address, history });
        }
        let proofs = self.partings.lock().proofs();
        if own.has_parted_from(theirs, &proofs) {
            self.partings.lock().proofs.entry(from.id).or_insert([own.committed, theirs.committed]);
            self.note_parting(&from.address, claims(theirs, &self.contact, &own));
            return Err(NetError::Parted { is_claimed: claims(&own, from, theirs) });
        }
        if self.came_after_backup(from.id, theirs) { Err(NetError::NotReady) } else { Ok(()) }
    }

    /// Whether Raft may take a peer's message. One that is many leaders ahead must judge that itself.
    pub(super) async fn shares_history(&self, from: &Contact, theirs: Option<&History>) -> bool {
        let is_unsure = |theirs| self.history().is_some_and(|own| own.is_unsure_of(theirs));
        self.check_history(from, theirs).is_ok()
            && (!theirs.is_some_and(is_unsure)
                || self.greet(from, false).await.is_some_and(|view| view.contact.id == from.id))
    }

    fn whole_history(&self) -> Option<History> {
        self.history_with(Clone::clone)
    }

    pub(super) fn has_parted_from(&self, theirs: &History) -> bool {
        let proofs = self.partings.lock().proofs();
        self.whole_history().is_some_and(|own| own.has_parted_from(theirs, &proofs))
    }

    pub fn note_parting(&self, address: &str, is_claimed: bool) {
        let before = self.partings.lock().met.insert(address.to_owned(), Instant::now());
        if before.is_none_or(|at| at.elapsed() > HEARD_LASTS) {
            tracing::error!(address, "that server has another history of the catalogue");
        }
        if is_claimed {
            let error = ApiError::conflict(cause(address)).cure(CURE);
            self.ended.send_replace(Some(Ended::Failed(error)));
        }
    }

    pub fn parted_from(&self) -> Vec<String> {
        self.partings.lock().met().cloned().collect()
    }

    /// Since this server started. Silence does not show that the other history has ended.
    pub(super) fn has_met_other_history(&self) -> bool {
        !self.partings.lock().met.is_empty()
    }

    /// Why this server cannot join, if another history is in the way.
    pub fn parting(&self) -> Option<ApiError> {
        let is_held = self.history().is_some_and(|own| own.is_unproven);
        let partings = self.partings.lock();
        let address = partings.met().next().or(partings.met.keys().next().filter(|_| is_held));
        address.map(|it| ApiError::unavailable(cause(it)).cure(CURE))
    }

    /// The servers whose history has most of its voters on this server's side, by these answers. What
    /// they knew of this server's history is gone, as if they had been wiped.
    pub(super) fn outvoted_by(&self, views: &[View]) -> Vec<ServerId> {
        let Some(own) = self.whole_history() else { return Vec::new() };
        let is_outvoted = |Heard { address, history: other, .. }: &Heard| {
            let is_ours = |view: &&View| {
                let has_parted = view.parted_from.contains(address);
                view.history.as_ref().is_some_and(|it| it.sides_with(&own, other, has_parted))
            };
            let ours = views.iter().filter(is_ours).map(|view| view.contact.id);
            let ours = BTreeSet::from_iter(ours.chain([self.contact.id]));
            2 * other.voters.intersection(&ours).count() > other.voters.len()
        };
        let partings = self.partings.lock();
        let parted = partings.heard().filter(|(_, it)| partings.met().any(|at| *at == it.address));
        parted.filter(|(_, it)| is_outvoted(it)).map(|(&id, _)| id).collect()
    }
}
