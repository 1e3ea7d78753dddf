//! Sends a large catalogue in pieces, all cut from one encoded copy.
//!
//! However many servers fetch it, their source holds that one copy, and a heartbeat waits behind
//! one piece for each. A fetch goes on when the call that needed it has given up.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::control::until;
use crate::identity::ClusterId;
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
}

#[derive(Serialize, Deserialize)]
struct Fetch {
    cluster: Option<ClusterId>,
    /// None for the first piece, of any recent version.
    version: Option<u64>,
    offset: usize,
}

impl Request for Fetch {
    const NAME: &'static str = "control.fetch";
    const LANE: Lane = Lane::Control;
    /// The version, its size in bytes, and the piece.
    type Reply = Option<(u64, usize, Payload)>;
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, Fetch { cluster, version, offset }| async move {
        if cluster != node.cluster() {
            return None;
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
            *offered = Some(Offered { version, bytes, last_use: Instant::now() });
        }
        let copy =
            offered.as_mut().filter(|it| version.is_none_or(|wanted| wanted == it.version))?;
        copy.last_use = Instant::now();
        let end = copy.bytes.len().min(offset.saturating_add(PIECE_BYTES));
        Some((copy.version, copy.bytes.len(), Payload(copy.bytes.slice(offset.min(end)..end))))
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
        let Delta::Large(version) = delta else {
            self.replica.absorb(delta);
            return true;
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

    async fn fetch(&self, source: ServerId, wanted: u64) -> Option<()> {
        let mut request = Fetch { cluster: self.cluster(), version: None, offset: 0 };
        let mut whole = Vec::new();
        // A voter may get there from its own log, and should not hold a second copy meanwhile.
        let own_mib = (self.log.snapshot_bytes() >> 20) as u32;
        if own_mib > 0 {
            let caught_up = until(self.replica.catalogue.subscribe(), |it| {
                (it.version >= wanted).then_some(())
            });
            timeout(OWN_LOG_PER_MIB * own_mib, caught_up).await.ok();
        }
        while self.replica.version() < wanted {
            let (version, size, piece) = self.net.call(source, &request, TIMEOUT).await.ok()??;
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
