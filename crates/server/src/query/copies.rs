//! Finds out which servers have their copies of a graph's tiles, if its build left those for later.
//!
//! A share or a task that goes to a holder without them fetches its tiles, which takes ten times as long as reading them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ripplecast_api::TraceId;
use ripplecast_memo::Bounded;
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::route;
use crate::Server;
use crate::build::{self, Graph};

/// A task waits so long for the replies. Later ones serve the next task.
const PATIENCE: Duration = Duration::from_millis(25);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A server that lacked its copies is not asked again for so long.
const ASKED_EVERY: Duration = Duration::from_secs(5);
const REMEMBERED: usize = 16_384;

/// Asks whether a server has all tiles of the cells that it holds.
#[derive(Serialize, Deserialize)]
struct HasCopies(TraceId);

impl Request for HasCopies {
    const NAME: &'static str = "query.has-copies";
    /// Its shares will need that connection.
    const LANE: Lane = Lane::Bulk;
    type Reply = bool;
}

#[derive(Clone, Copy)]
enum Known {
    HasThem,
    AskedAt(Instant),
}

/// By trace, how often it was built anew, and server.
type Replies = Bounded<(TraceId, u32, ServerId), Known, REMEMBERED>;

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, HasCopies(trace)| async move {
        let Ok(graph) = build::graph(&server, trace).await else { return false };
        tokio::task::spawn_blocking(move || graph.has_copies(&server)).await.unwrap_or(false)
    });
}

/// Those of some holders that are known to have their tiles.
pub(crate) async fn confirmed(
    server: &Arc<Server>,
    graph: &Graph,
    mut holders: BTreeSet<ServerId>,
) -> BTreeSet<ServerId> {
    if !graph.has_late_copies() {
        return holders;
    }
    let (trace, replies) = (graph.trace, server.state::<Replies>());
    let generation = server.control.catalogue().trace(trace).map_or(0, |it| it.generation());
    let known = |holder| replies.peek(&(trace, generation, holder));
    let is_due = |&holder: &ServerId| match known(holder) {
        Some(Known::HasThem) => false,
        Some(Known::AskedAt(then)) if then.elapsed() < ASKED_EVERY => false,
        _ => route::is_fit(server, holder),
    };
    let ask = |holder| {
        let (key, own, replies) = ((trace, generation, holder), server.clone(), replies.clone());
        let (done, is_done) = tokio::sync::oneshot::channel();
        replies.insert(&key, Known::AskedAt(Instant::now()), 1);
        server.spawn(async move {
            if own.net.call(holder, &HasCopies(trace), CALL_TIMEOUT).await.unwrap_or(false) {
                replies.insert(&key, Known::HasThem, 1);
            }
            done.send(()).ok();
        });
        is_done
    };
    let calls = Vec::from_iter(holders.iter().copied().filter(is_due).map(ask));
    timeout(PATIENCE, join_all(calls)).await.ok();
    holders.retain(|&holder| matches!(known(holder), Some(Known::HasThem)));
    holders
}
