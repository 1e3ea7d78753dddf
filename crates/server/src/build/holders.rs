//! Gets recomputable data from its holders, or else has it made again.
//!
//! Making it again costs far more than any fetch. So a holder is asked even if it counts as down,
//! the making starts only when no holder is worth waiting for, and it is dropped when one answers.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ripplecast_graph::BuildError;
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, sleep, timeout};

use super::peers;
use crate::Server;

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long one holder has before the next is asked too: within the budget for that, and beyond it.
const EARLY_HEDGE_DELAY: Duration = Duration::from_millis(150);
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a holder that counts as up is waited for. It outlasts the slowest verdict on it.
const SILENT_HOLDER_WAIT: Duration = Duration::from_secs(35);

/// What one of `holders` replies to `request`, or else the outcome of `remake`.
pub(super) async fn ask_or<R, T>(
    server: &Server,
    mut holders: Vec<ServerId>,
    request: &R,
    remake: impl Future<Output = Result<T, BuildError>>,
) -> Result<T, BuildError>
where
    R: Request<Reply = Result<Option<T>, BuildError>>,
{
    let net = &server.net;
    net.health(|health, _| health.backups.handle_request());
    net.sort_by_health(&mut holders);
    holders.sort_by_key(|&holder| !peers::is_usable(server, holder));
    let (begun, mut unasked) = (Instant::now(), holders.clone().into_iter());
    let is_worth_waiting_for = |&holder: &ServerId| match server.store.is_live(holder) {
        true => begun.elapsed() < SILENT_HOLDER_WAIT,
        false => server.store.is_awaited(holder),
    };
    let mut asked = FuturesUnordered::new();
    while holders.iter().any(is_worth_waiting_for) {
        asked.extend(unasked.next().map(|holder| ask(server, holder, request)));
        let mut reply = timeout(EARLY_HEDGE_DELAY, asked.next()).await;
        if reply.is_err() {
            holders[..holders.len() - unasked.len()].iter().for_each(|&late| net.check_on(late));
            if unasked.len() == 0 || !net.health(|health, _| health.backups.poll_backup()) {
                reply = timeout(HEDGE_DELAY - EARLY_HEDGE_DELAY, asked.next()).await;
            }
        }
        match reply {
            Ok(Some((holder, Some(found)))) => {
                holders
                    .iter()
                    .take_while(|&&it| it != holder)
                    .for_each(|&it| net.note_overtaken(it));
                return Ok(found);
            }
            Ok(Some((lacking, None))) => holders.retain(|&holder| holder != lacking),
            Ok(None) | Err(_) => {}
        }
    }
    asked.extend(unasked.map(|holder| ask(server, holder, request)));
    let mut late = asked.filter_map(|(_, found)| std::future::ready(found));
    tokio::select! {
        biased;
        Some(found) = late.next() => Ok(found),
        made = remake => made,
    }
}

/// Asks until the holder says whether it has the data.
async fn ask<R, T>(server: &Server, holder: ServerId, request: &R) -> (ServerId, Option<T>)
where
    R: Request<Reply = Result<Option<T>, BuildError>>,
{
    loop {
        match server.net.call(holder, request, CALL_TIMEOUT).await {
            Ok(reply) => return (holder, reply.ok().flatten()),
            Err(_) => peers::shun(server, holder),
        }
        sleep(RETRY_PAUSE).await;
    }
}
