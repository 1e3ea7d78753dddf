//! Linearizable reads of the catalogue, whose cost to the leader does not grow with the load.
//!
//! A server has one read under way for all its callers, and begins only so many a second. In a large
//! cluster it asks its [relay](crate::follow), which answers from a read of its own that began later.
//! So the leader hears only from the relays and the voters, and tells those nothing but a version.
//! Running jobs' uploads never pause, so they share slower reads of their own, and users' wait for none of those.
//! No clock decides whether a read is fresh.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use ripplecast_common::ApiError;
use ripplecast_net::{Lane, Request};
use ripplecast_schedule::{Budget, Ration};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::control::until;
use crate::identity::ClusterId;
use crate::node::{LEADER_TIMEOUT, Node};
use crate::replica::Delta;
use crate::{Catalogue, Control, follow};

/// The first protocol in which relays take reads, and the leader may reply with only a version.
const RELAYING_PROTOCOL: u8 = 7;
/// So many reads in a row begin at once, so that a command on a quiet server never waits.
pub(crate) const BURST: u32 = 8;
const UNRATIONED_MEMBERS: usize = 16;
/// Without relays, the leader then gets at most four thousand reads a second.
const PERIOD_PER_MEMBER: Duration = Duration::from_micros(250);
const RELAYED_PERIOD: Duration = Duration::from_millis(40);
const ROUTINE_PERIOD: Duration = Duration::from_millis(100);
/// After this long the leader is asked beside the relay. When all relays are late, few reads go so soon.
const RELAY_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_RELAY_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Haste {
    Prompt,
    /// Nobody waits for it, so many may share it.
    Routine,
}

/// Of one [`Haste`].
pub(crate) struct Reads {
    begun: AtomicU64,
    /// The number of the latest read that a caller waits for.
    wanted: watch::Sender<u64>,
    /// That of the latest which has ended, with its outcome.
    last: watch::Sender<(u64, Result<(), ApiError>)>,
}

impl Default for Reads {
    fn default() -> Self {
        let (begun, wanted) = Default::default();
        Self { begun, wanted, last: watch::Sender::new((0, Ok(()))) }
    }
}

#[derive(Serialize, Deserialize)]
struct Read {
    cluster: Option<ClusterId>,
    have: u64,
    haste: Haste,
}

impl Request for Read {
    const NAME: &'static str = "control.read";
    const LANE: Lane = Lane::Control;
    /// None from a server that is no relay of that cluster, or whose own read has failed.
    type Reply = Option<Delta>;
}

pub(crate) fn are_relayed(catalogue: &Catalogue) -> bool {
    catalogue.protocol >= RELAYING_PROTOCOL && follow::has_relays(catalogue)
}

/// The relays through which a server reads. None if it asks the leader.
fn relays(node: &Node) -> Vec<ServerId> {
    let catalogue = node.replica.get();
    if are_relayed(&catalogue) && node.replica.is_current() {
        follow::own_relays(&catalogue, node.contact.id)
    } else {
        Vec::new()
    }
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, Read { cluster, have, haste }| async move {
        // Two servers that each took the other for its relay would wait for each other.
        (node.cluster() == cluster && relays(&node).is_empty()).then_some(())?;
        Control(node.clone()).read_with(haste).await.ok()?;
        (node.cluster() == cluster).then(|| node.replica.since(have))
    });
}

impl Control {
    /// A copy with everything that was committed before this call.
    pub async fn read(&self) -> Result<Arc<Catalogue>, ApiError> {
        self.read_with(Haste::Prompt).await
    }

    pub async fn read_with(&self, haste: Haste) -> Result<Arc<Catalogue>, ApiError> {
        let Reads { begun, wanted, last } = &self.0.reads[haste as usize];
        let next = begun.load(SeqCst) + 1;
        wanted.send_if_modified(|wanted| std::mem::replace(wanted, next.max(*wanted)) < next);
        let ended = until(last.subscribe(), |(number, it)| (*number >= next).then(|| it.clone()));
        timeout(LEADER_TIMEOUT, ended).await.map_err(|_| self.0.no_majority())??;
        Ok(self.catalogue())
    }
}

/// A task of its own, so that a read outlasts a caller that gives up.
pub(crate) async fn read_when_wanted(node: Arc<Node>, haste: Haste) {
    let Reads { begun, wanted, last } = &node.reads[haste as usize];
    let mut ration = Ration::new(BURST);
    let mut reader = Reader { node: &node, haste, turn: 0, backups: Budget::new(BURST) };
    for number in 1.. {
        until(wanted.subscribe(), |&wanted| (wanted >= number).then_some(())).await;
        let pause = ration.take(Instant::now().into_std(), period(&node.replica.get(), haste));
        if !pause.is_zero() {
            sleep(pause).await;
        }
        begun.store(number, SeqCst);
        last.send_replace((number, reader.read().await)).1.ok();
    }
}

fn period(catalogue: &Catalogue, haste: Haste) -> Duration {
    match are_relayed(catalogue) {
        _ if haste == Haste::Routine => ROUTINE_PERIOD,
        true => RELAYED_PERIOD,
        false => {
            PERIOD_PER_MEMBER * catalogue.members.len().saturating_sub(UNRATIONED_MEMBERS) as u32
        }
    }
}

struct Reader<'a> {
    node: &'a Arc<Node>,
    haste: Haste,
    /// Which of its relays it asks. It moves on when one has not been the first to answer.
    turn: usize,
    backups: Budget,
}

impl Reader<'_> {
    async fn read(&mut self) -> Result<(), ApiError> {
        let (node, relays) = (self.node, relays(self.node));
        let direct = async { node.ask_leader(None).await.map(drop) };
        let Some(&relay) = relays.get(self.turn % relays.len().max(1)) else { return direct.await };
        self.backups.handle_request();
        let mut relayed = std::pin::pin!(read_through(node, relay, self.haste));
        let late = async {
            if self.haste == Haste::Routine {
                sleep(ROUTINE_PERIOD).await;
            }
            sleep(RELAY_PATIENCE).await;
            if !self.backups.poll_backup() {
                sleep(LONGEST_RELAY_PATIENCE - RELAY_PATIENCE).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            reply = &mut relayed => match reply {
                Some(()) => return Ok(()),
                None => direct.await,
            },
            () = late => tokio::select! {
                biased;
                Some(()) = relayed => return Ok(()),
                outcome = direct => outcome,
            },
        };
        self.turn += 1;
        outcome
    }
}

async fn read_through(node: &Arc<Node>, relay: ServerId, haste: Haste) -> Option<()> {
    let (request, asked) =
        (Read { cluster: node.cluster(), have: node.replica.version(), haste }, Instant::now());
    let delta = node.net.call(relay, &request, LEADER_TIMEOUT).await.ok()??;
    let is_current =
        node.cluster() == request.cluster && node.catch_up(relay, request.have, delta).await;
    is_current.then(|| node.note_answer(Some(asked)))
}
