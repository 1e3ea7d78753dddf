//! Makes sure that no pin has been lost before anything expires.
//!
//! A disk that was rolled back looks like one that lost power. A voter *vouches* for its log if its
//! [witness](crate::raft::WitnessFile) agrees with that, or once it has settled the doubt of its start:
//! either voters whose logs it has caught up with vouch, one in every majority, or it has had the stored
//! traces held from expiry. Nothing expires until one voter in every majority vouches.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::control::until;
use crate::node::{LEADER_TIMEOUT, Node};
use crate::{Catalogue, Command, Control};

/// The first protocol with [`Vouches`] and [`Command::HoldExpiry`].
pub(crate) const HOLDING_PROTOCOL: u8 = 8;
/// How long a hold waits for voters whose word could make it needless. Nothing expires meanwhile.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(200);

/// Where a voter that has restarted took its floor from.
#[derive(Clone, Default)]
pub(crate) struct Sources {
    /// The voters, in each part of a joint configuration. None if this server was not among them.
    pub configs: Vec<BTreeSet<ServerId>>,
    /// The voters whose logs it is made of, and those of them that had joined.
    pub heard: BTreeSet<ServerId>,
    pub at_work: BTreeSet<ServerId>,
    /// When that was.
    pub found: Option<Instant>,
}

#[derive(Serialize, Deserialize)]
struct Vouches {
    /// For a voter whose log is not in the asker's floor: the leader's term, and that floor's age. It counts
    /// only if it has caught up with that leader, and has had to give up no entry for that.
    late: Option<(u64, Duration)>,
}

impl Request for Vouches {
    const NAME: &'static str = "control.vouches";
    const LANE: Lane = Lane::Control;
    type Reply = bool;
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, Vouches { late }| async move {
        node.vouches.load(Relaxed)
            && late.is_none_or(|(term, age)| node.log.has_only_grown_into(term, age))
    });
}

pub(crate) fn is_in_every_majority(some: &BTreeSet<ServerId>, voters: &BTreeSet<ServerId>) -> bool {
    2 * some.intersection(voters).count() >= voters.len()
}

impl Node {
    /// An earlier release cannot be asked, and vouches if it was at work.
    async fn does_vouch(&self, id: ServerId, sources: &Sources) -> bool {
        let release = self.replica.get().members.get(&id).map(|member| member.release);
        if release.is_none_or(|it| it.protocol < HOLDING_PROTOCOL) {
            return release.is_some() && sources.at_work.contains(&id);
        }
        let (is_heard, begun) = (sources.heard.contains(&id), Instant::now());
        loop {
            let term = self.leader.borrow().as_ref().map_or(u64::MAX, |lead| lead.term);
            let late = sources.found.filter(|_| !is_heard).map(|found| (term, found.elapsed()));
            match self.net.call(id, &Vouches { late }, LEADER_TIMEOUT).await {
                Ok(vouches) if vouches || is_heard => return vouches,
                _ if sources.found.is_none() || begun.elapsed() > PATIENCE => return false,
                _ => sleep(RETRY).await,
            }
        }
    }

    async fn do_enough_vouch(&self, sources: &Sources) -> bool {
        let are_enough =
            |some: &_| sources.configs.iter().all(|voters| is_in_every_majority(some, voters));
        let is_asked = |id: &ServerId| *id != self.contact.id || self.vouches.load(Relaxed);
        let mut hopes =
            BTreeSet::from_iter(sources.configs.iter().flatten().copied().filter(is_asked));
        let ask = async |id: ServerId| (id, self.does_vouch(id, sources).await);
        let mut answers = FuturesUnordered::from_iter(hopes.iter().copied().map(ask));
        let mut vouchers = BTreeSet::new();
        while are_enough(&hopes) && !are_enough(&vouchers) {
            match answers.next().await.expect("some hope is neither met nor lost") {
                (id, true) => vouchers.insert(id),
                (id, false) => hopes.remove(&id),
            };
        }
        are_enough(&vouchers)
    }

    /// Settles the doubt of this start. The server has joined, and its log has reached its floor.
    pub(crate) async fn settle_pins(self: &Arc<Self>) {
        let sources = self.floor_sources.lock().clone();
        let expires = |catalogue: &Catalogue| catalogue.retention.has_lifetime();
        if !self.vouches.load(Relaxed)
            && expires(&self.replica.get())
            && !self.do_enough_vouch(&sources).await
        {
            let can_hold = |it: &Arc<Catalogue>| match expires(it) {
                true => (it.protocol >= HOLDING_PROTOCOL).then_some(true),
                false => Some(false),
            };
            if until(self.replica.catalogue.subscribe(), can_hold).await {
                while self.ask_leader(Some(Command::HoldExpiry)).await.is_err() {
                    sleep(RETRY).await;
                }
                self.replica.get().expiry_hold().inspect(|hold| tracing::warn!("{hold}"));
            }
        }
        self.vouches.store(true, Relaxed);
        // Homes come and go, and would leave their files behind.
        if !self.settings.is_home || expires(&self.replica.get()) {
            self.log.keep_witness().await;
        }
    }
}

impl Control {
    /// Whether the catalogue has every pin and lifetime that was confirmed, or holds what those may have kept.
    pub async fn is_sure_of_pins(&self) -> bool {
        let voters = self.catalogue().voters.clone();
        let all = Sources {
            configs: vec![voters.clone()],
            heard: voters.clone(),
            at_work: voters,
            found: None,
        };
        self.0.vouches.load(Relaxed) && self.0.do_enough_vouch(&all).await
    }

    /// What is kept beyond its lifetime because a pin may be lost, and the cure.
    pub fn expiry_hold(&self, catalogue: &Catalogue) -> Option<String> {
        let waits = self.is_ready()
            && !self.0.vouches.load(Relaxed)
            && catalogue.protocol < HOLDING_PROTOCOL
            && catalogue.retention.has_lifetime();
        let waiting = "too many voters have restarted at once, and may have lost a pin, so this server \
            lets nothing expire; upgrade the other servers, or `ripplecast cluster forget` those that are gone";
        catalogue.expiry_hold().or(waits.then(|| waiting.into()))
    }
}
