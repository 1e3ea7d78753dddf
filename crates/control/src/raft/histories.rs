//! Logs that have parted from their cluster's: by a take-over, or as an old copy of an only voter.
//!
//! Raft cannot mend those, since both sides may have committed entries. So each take-over begins a
//! *reign*, a span of terms of its own, and a log of an earlier reign is dropped as a whole.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use openraft::entry::RaftEntry;
use openraft::vote::RaftLeaderId;
use ripplecast_common::ApiError;
use ripplecast_net::NetError;
use tokio::time::{Instant, sleep, timeout};

use super::log::Edit;
use super::recovery::is_enough;
use super::{Entry, LogId, Proposal, Standing, Vote, logged_catalogue};
use crate::control::Node;
use crate::discovery::{CLAIM_WAIT, View};
use crate::identity::Contact;
use crate::twins::{Card, KNOCK_TIMEOUT};
use crate::{Change, Command, Member};

const REIGN_TERMS: u64 = 1 << 32;
/// How long a take-over gives a bare majority to show that it works.
const STUCK_WAIT: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(100);
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn reign(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.leader_id.term / REIGN_TERMS)
}

/// Makes this server the only voter, on an operator's word that the others are gone for good.
///
/// Says false if the cluster turns out to have a majority that works, whoever its voters are by now.
pub(super) async fn take_over(node: &Node, own: &Standing) -> Result<bool, ApiError> {
    let (me, begun) = (node.contact.id, Instant::now());
    let Some(last) = own.last else { return Ok(false) };
    let mut known = Vec::from_iter(own.membership.nodes().map(|(_, voter)| voter.clone()));
    known.extend(logged_catalogue(&node.log).await.members.values().map(|it| it.contact()));
    let views = loop {
        let views: Vec<View> =
            node.survey([node.contacts(), known.clone()].concat()).collect().await;
        let standings = views.iter().filter_map(|view| view.standing.as_ref()).chain([own]);
        let newest = standings.map(|it| &it.membership).max_by_key(|it| *it.log_id());
        let answered = BTreeSet::from_iter(views.iter().map(|view| view.contact.id).chain([me]));
        let newest = newest.unwrap_or(&own.membership);
        let configs = newest.membership().get_joint_config();
        let is_majority =
            configs.iter().all(|it| 2 * it.intersection(&answered).count() > it.len());
        // A voter that has restarted may need to hear from more than a majority.
        if is_majority && (is_enough(node, newest, &views) || node.replica.is_current()) {
            tracing::warn!("not taking over, since a majority of the voters answers");
            return Ok(false);
        }
        // The others may be starting too.
        if begun.elapsed() > if is_majority { STUCK_WAIT } else { CLAIM_WAIT } {
            break views;
        }
        sleep(RETRY).await;
    };
    let is_newer = |view: &&View| view.standing.as_ref().is_some_and(|it| it.last > own.last);
    if let Some(View { contact, .. }) = views.iter().find(is_newer) {
        let cause =
            format!("the server at {} has a newer catalogue than this one", contact.address);
        return Err(ApiError::conflict(cause).cure("give --take-over to that one instead"));
    }

    // By the clock, so that of two take-overs which know nothing of each other the later counts.
    let unix_ms = node.unix_ms();
    let reign = (reign(own.vote) + 1).max(unix_ms / 1000);
    let vote = Vote::new(reign * REIGN_TERMS, me);
    let id = |after| LogId::new(vote.leader_id.to_committed(), last.index + after);
    let proposal = |id, command| Proposal {
        id,
        change: Change { unix_ms, command }.encode(node.tag(reign)).into(),
    };
    let first = proposal(node.dice.roll(), Command::TakeOver { reign });
    // With the id that a start in a copy gives it, so that this one skips once.
    let skip =
        proposal(node.settings.profile.boot, Command::SkipRunsAtRandom { roll: node.dice.roll() });
    let nodes = BTreeMap::from([(me, node.contact.clone())]);
    node.log.edit(Edit::Vote(vote));
    node.log.edit(Edit::Append(Entry::new_normal(id(1), first)));
    node.log.edit(Edit::Append(Entry::new_normal(id(2), skip)));
    node.log.edit(Edit::Append(Entry::new_membership(id(3), nodes.into())));
    tracing::warn!("taking over as the only voter");
    Ok(true)
}

/// What an only voter's `--join` says about peers that may have come after its disk was copied.
#[derive(Clone, Copy)]
pub(super) enum Joins {
    NoPeers,
    /// It names only servers that this one has outlived. Later ones may have their addresses.
    Outlived,
    Unexplained,
}

impl Joins {
    pub async fn of(node: &Node, own: &Standing) -> Self {
        let (me, join) = (node.contact.id, BTreeSet::from_iter(&node.settings.join));
        if join.is_empty() || !own.membership.voter_ids().eq([me]) {
            return Self::NoPeers;
        }
        let catalogue = logged_catalogue(&node.log).await;
        let machine = catalogue.members.get(&me).map(|member| &member.machine);
        let (mut known, others): (Vec<_>, Vec<_>) =
            catalogue.members.values().partition(|member| Some(&member.machine) == machine);
        let unknown = |known: &[&Arc<Member>]| {
            join.iter().filter(|&&to| known.iter().all(|member| member.address != *to)).count()
        };
        if node.is_moving() {
            return Self::Unexplained;
        } else if unknown(&known) == 0 {
            return Self::NoPeers;
        }
        known.extend(catalogue.departed());
        known.extend(others.into_iter().filter(|_| reign(own.vote) > 0));
        // The catalogue keeps no addresses of drained servers.
        if unknown(&known) <= catalogue.retired.len() { Self::Outlived } else { Self::Unexplained }
    }

    /// Whether one of them must answer first. Only a refusal shows that no peer runs at an address.
    pub async fn must_answer(self, node: &Node) -> bool {
        let is_ruled_out = async |address: &String| {
            let knock = timeout(KNOCK_TIMEOUT, node.net.knock(node.contact.id, address));
            *address == node.contact.address || matches!(knock.await, Ok(Err(NetError::Refused(_))))
        };
        match self {
            Self::NoPeers => false,
            Self::Outlived => {
                join_all(node.settings.join.iter().map(is_ruled_out)).await.contains(&false)
            }
            Self::Unexplained => true,
        }
    }
}

impl Node {
    /// Says whether a term of a peer's is of this server's reign. A later one outdates its log.
    pub fn note_term(&self, term: u64, from: &Contact) -> bool {
        let (theirs, ours) = (term / REIGN_TERMS, reign(self.log.vote()));
        if theirs > ours && self.log.last_log_id().is_some() {
            // Recovery sees to it before Raft runs.
            if self.raft().is_some() {
                self.give_up_log(from.clone());
            }
            return false;
        }
        theirs >= ours
    }

    fn give_up_log(&self, witness: Contact) {
        self.known.lock().callers.insert(witness.id, witness);
        self.outdated.notify_one();
    }

    /// A log that is still being sent may end in a time when this server was.
    pub fn is_only_voter(&self) -> bool {
        let floor = *self.floor.lock();
        self.log.only_voter().is_some_and(|voter| voter.id == self.contact.id)
            && self.log.last_log_id() >= floor
    }

    /// An only voter has nobody to ask whether its disk dates from before others came. So it lets a
    /// member that it does not expect in only once it has compared logs with that one's voters.
    pub async fn check_own_log(&self, card: &Card) -> Result<(), NetError> {
        let (id, boot) = (card.contact.id, card.boot);
        if card.member_of.is_none() || card.member_of != self.cluster() || !self.is_only_voter() {
            return Ok(());
        }
        if self.replica.get().members.get(&id).is_some_and(|member| member.boot == boot) {
            return Ok(());
        }
        {
            let mut known = self.known.lock();
            match known.compared.get(&id) {
                Some(&(compared, true)) if compared == boot => return Ok(()),
                // Its own gate may be calling back.
                Some(&(compared, false)) if compared == boot => return Err(NetError::NotReady),
                _ => known.compared.insert(id, (boot, false)),
            };
        }
        let newer = timeout(COMPARISON_TIMEOUT, self.find_newer_voters(card.contact.clone())).await;
        match newer {
            Ok(Some(witness)) if self.is_only_voter() => {
                self.known.lock().compared.remove(&id);
                self.give_up_log(witness);
                Err(NetError::NotReady)
            }
            _ => {
                self.known.lock().compared.insert(id, (boot, true));
                Ok(())
            }
        }
    }

    /// Whether Raft may take a message from this peer. An only voter expects none.
    pub(super) async fn expects(&self, from: &Contact) -> bool {
        if !self.is_only_voter() {
            return true;
        }
        if let Some(witness) = self.find_newer_voters(from.clone()).await
            && self.is_only_voter()
        {
            self.give_up_log(witness);
        }
        false
    }

    /// A server whose log has a later set of voters than this one's.
    async fn find_newer_voters(&self, first: Contact) -> Option<Contact> {
        let mut views = pin!(self.survey(vec![first]));
        while let Some(view) = views.next().await {
            let own = self.log.standing().await;
            if view.standing?.membership.log_id() > own.membership.log_id() {
                return Some(view.contact);
            }
        }
        None
    }
}
