//! Sends a large catalogue in pieces, all cut from one encoded copy.
//!
//! However many servers fetch it, their source holds that one copy, and a heartbeat waits behind
//! one piece for each. A fetch goes on when the call that needed it has given up.
//!
//! A source feeds only a few at once, and refers the rest to those that it has fed. So when hundreds
//! start together, the sources multiply, and the leader sends only a few copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::control::until;
use crate::identity::{ClusterId, Contact};
use crate::node::Node;
use crate::records;
use crate::replica::Delta;

pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// Work on more than this would hold up heartbeats.
pub(crate) const LARGE_BYTES: u64 = 1 << 20;
/// About three times what reading a snapshot takes.
const OWN_LOG_PER_MIB: Duration = Duration::from_millis(40);
const PAUSE: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(10);
/// A source sends so many copies at once, or as many as have so many bytes together.
const COPIES_AT_ONCE: usize = 3;
const BYTES_AT_ONCE: usize = 64 << 20;
/// A server that has asked for no piece for this long holds no place.
const STALLED: Duration = Duration::from_secs(2);
const BUSY_PAUSE: Duration = Duration::from_millis(500);
/// Referrals are from different times, so they may lead in a circle.
const MOST_REFERRALS: usize = 8;

/// Encodes or decodes a catalogue of about this size: on a thread of its own, if it is large.
pub(crate) async fn aside<T: Send + 'static>(
    size_bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if size_bytes <= LARGE_BYTES { work() } else { ripplecast_store::disk::unblock(work).await }
}

/// The copy that is being fetched from this server.
pub(crate) struct Offered {
    version: u64,
    bytes: Bytes,
    last_use: Instant,
    /// When each last asked for a piece.
    fetchers: BTreeMap<ServerId, Instant>,
    fed: Vec<Contact>,
}

impl Offered {
    fn answer(&mut self, asker: Contact, offset: usize, roll: u64) -> Fetched {
        let size = self.bytes.len();
        self.last_use = Instant::now();
        self.fetchers.retain(|id, asked| *id != asker.id && asked.elapsed() < STALLED);
        if offset == 0 && self.fetchers.len() >= COPIES_AT_ONCE.max(BYTES_AT_ONCE / size) {
            return Fetched::Busy(self.fed.get(roll as usize % self.fed.len().max(1)).cloned());
        }
        let end = size.min(offset.saturating_add(PIECE_BYTES));
        if end < size {
            self.fetchers.insert(asker.id, Instant::now());
        } else {
            self.fed.push(asker);
        }
        Fetched::Piece {
            version: self.version,
            size,
            piece: Payload(self.bytes.slice(offset.min(end)..end)),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Fetch {
    cluster: Option<ClusterId>,
    asker: Contact,
    /// The version of its own copy.
    have: u64,
    /// None for the first piece, of any recent version.
    version: Option<u64>,
    offset: usize,
}

#[derive(Serialize, Deserialize)]
enum Fetched {
    Piece {
        version: u64,
        size: usize,
        piece: Payload,
    },
    /// With a server that may have a copy to give.
    Busy(Option<Contact>),
}

impl Request for Fetch {
    const NAME: &'static str = "control.fetch";
    const LANE: Lane = Lane::Control;
    type Reply = Option<Fetched>;
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, Fetch { cluster, asker, have, version, offset }| async move {
        if cluster != node.cluster() {
            return None;
        }
        if node.replica.version() <= have {
            return Some(Fetched::Busy(None));
        }
        let mut offered = node.offered_copy.lock().await;
        let is_recent = |it: &Offered| node.replica.changes_since(it.version).is_some();
        if version.is_none() && !offered.as_ref().is_some_and(is_recent) {
            if offered.take().is_none() {
                node.net.spawn(Lane::Control, withdraw_when_unused(node.clone()));
            }
            let catalogue = node.replica.get();
            let (version, size_bytes) = (catalogue.version, catalogue.memory_bytes());
            let bytes = aside(size_bytes, move || records::encode_large(&catalogue, size_bytes))
                .await
                .into();
            let (fetchers, fed) = Default::default();
            *offered = Some(Offered { version, bytes, last_use: Instant::now(), fetchers, fed });
        }
        let copy =
            offered.as_mut().filter(|it| version.is_none_or(|wanted| wanted == it.version))?;
        Some(copy.answer(asker, offset, node.dice.roll()))
    });
}

async fn withdraw_when_unused(node: Arc<Node>) {
    loop {
        sleep(TIMEOUT).await;
        if node.offered_copy.lock().await.take_if(|it| it.last_use.elapsed() >= TIMEOUT).is_some() {
            return;
        }
    }
}

impl Node {
    /// Takes what `source` has sent for a copy at version `had`. Says false if that was not all, and
    /// it must be asked again.
    pub async fn catch_up(self: &Arc<Self>, source: ServerId, had: u64, delta: Delta) -> bool {
        let version = match delta {
            Delta::Large(version) => version,
            Delta::Version(version) => return self.replica.version() >= version,
            delta => {
                self.replica.absorb(delta);
                return true;
            }
        };
        if self.replica.version() < version {
            let turn = self.fetching.clone().lock_owned().await;
            let node = self.clone();
            // To a copy that has moved on since it asked, the source may only have a few changes to add.
            if self.replica.version() <= had && *turn + PAUSE < Instant::now() {
                self.net.spawn(Lane::Control, async move {
                    let mut turn = turn;
                    node.fetch(source, version).await;
                    *turn = Instant::now();
                });
            } else {
                drop(turn);
                sleep(PAUSE).await;
            }
            drop(self.fetching.lock().await);
        }
        self.replica.version() >= version
    }

    async fn fetch(&self, first_source: ServerId, wanted: u64) -> Option<()> {
        let (cluster, asker, have) = (self.cluster(), self.contact.clone(), self.replica.version());
        let mut request = Fetch { cluster, asker, have, version: None, offset: 0 };
        let (mut whole, mut source, mut referrals) = (Vec::new(), first_source, 0);
        // A voter may get there from its own log, and should not hold a second copy meanwhile.
        let own_mib = (self.log.snapshot_bytes() >> 20) as u32;
        if own_mib > 0 {
            let caught_up = until(self.replica.catalogue.subscribe(), |it| {
                (it.version >= wanted).then_some(())
            });
            timeout(OWN_LOG_PER_MIB * own_mib, caught_up).await.ok();
        }
        while self.replica.version() < wanted {
            let (version, size, piece) =
                match self.net.call(source, &request, TIMEOUT).await.ok()?? {
                    Fetched::Piece { version, size, piece } => (version, size, piece),
                    Fetched::Busy(Some(other)) if referrals < MOST_REFERRALS => {
                        self.hear_of(&other);
                        (source, referrals) = (other.id, referrals + 1);
                        continue;
                    }
                    Fetched::Busy(_) => {
                        (source, referrals) = (first_source, 0);
                        sleep(BUSY_PAUSE).await;
                        continue;
                    }
                };
            whole.reserve_exact(size.saturating_sub(whole.len()));
            whole.extend_from_slice(&piece.0);
            (request.version, request.offset) = (Some(version), whole.len());
            if whole.len() >= size {
                let catalogue = aside(size as u64, move || records::decode(&whole)).await.ok()?;
                let is_ours = self.cluster() == request.cluster;
                return is_ours.then(|| self.replica.absorb(Delta::Whole(catalogue)));
            }
        }
        None
    }
}
