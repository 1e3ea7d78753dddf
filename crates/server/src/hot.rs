//! Reads the blobs that every server wants at once, such as a graph, without swamping their holders.
//!
//! In a large cluster a server asks the first of its block of members, which reads each blob once and
//! keeps it for a moment. If that fails it asks the second, and then the holders.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ripplecast_api::ApiError;
use ripplecast_memo::Bounded;
use ripplecast_net::{Lane, MAX_FRAME_BYTES, Payload, Request};
use ripplecast_schedule::{Limits, Link};
use ripplecast_store::BlobRef;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use crate::Server;
use crate::calls::Until;

/// Up to so many servers all read from the holders.
const MAX_DIRECT: usize = 64;
const PROXIES: usize = 2;
const KEPT_BYTES: usize = 256 << 20;
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Read(BlobRef);

impl Request for Read {
    const NAME: &'static str = "hot.read";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

type Recent = Bounded<BlobRef, Bytes, KEPT_BYTES>;

pub(crate) fn register(server: &Arc<Server>) {
    server.handle_any_release(|server, Read(blob)| async move {
        read_once(&server, blob).await.map(Payload)
    });
}

async fn read_once(server: &Server, blob: BlobRef) -> Result<Bytes, ApiError> {
    let recent = server.state::<Recent>();
    let read = async {
        let (bytes, recent) = (server.store.get(&blob).await?, recent.clone());
        server.spawn(async move {
            tokio::time::sleep(KEPT_FOR).await;
            recent.retain(|kept| *kept != blob);
        });
        Ok((bytes, blob.bytes as usize))
    };
    recent.load(&blob, read).await
}

/// The first servers of this one's block. The three holders then serve as many as each of those does.
fn proxies(own: ServerId, workers: &[ServerId]) -> &[ServerId] {
    let size = (workers.len() / ripplecast_store::COPIES).isqrt();
    let at = workers.partition_point(|&id| id < own).min(workers.len() - 1);
    let block = &workers[at - at % size..];
    &block[..block.len().min(PROXIES)]
}

impl Server {
    pub(crate) async fn read_hot(&self, blob: BlobRef) -> Result<Bytes, ApiError> {
        let workers = Vec::from_iter(self.control.catalogue().bulk_workers().map(|it| it.id));
        if workers.len() <= MAX_DIRECT || blob.bytes > MAX_FRAME_BYTES as u64 / 2 {
            return Ok(self.store.get(&blob).await?);
        }
        for &proxy in proxies(self.id, &workers).iter().take_while(|&&id| id != self.id) {
            if self.net.health(|health, now| health.link(now, proxy)) < Link::Slow
                && let until = Until::SlowOrSilent(Limits { leniency: 0 })
                && let Ok(Ok(Payload(bytes))) = self.call(proxy, &Read(blob), until).await
            {
                return Ok(bytes);
            }
        }
        read_once(self, blob).await
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn no_server_and_no_holder_has_over_twenty_readers() {
        for count in [65, 295, 995] {
            let workers = Vec::from_iter((1..=count).map(ServerId));
            let mut readers = BTreeMap::<_, usize>::new();
            for own in (0..=count + 1).map(ServerId) {
                *readers.entry(proxies(own, &workers)[0]).or_default() += 1;
            }
            assert!(readers.len() <= 3 * 20 && readers.values().all(|&it| it <= 20), "{readers:?}");
        }
    }
}
