//! Gets recomputable data from its holders, or else has it made again.
//!
//! Making it again costs far more than any fetch. So a holder is asked even if it counts as down,
//! the making starts only when no holder is worth waiting for, and it is dropped when one answers.

use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_graph::BuildError;
use ripplecast_net::{Request, hedge};
use ripplecast_trace::ServerId;
use tokio::sync::watch;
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
/// How long one that has just gone down has to answer all the same, before a job yields.
const DOWN_HOLDER_WAIT: Duration = Duration::from_millis(500);

/// What to do while the only holders left have just gone down, and may soon be back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IfAway {
    Wait,
    /// Fail for lack of data, so that a job gives up its slot and its memory.
    Yield,
}

/// Whom to ask for some data.
pub(super) struct Holders {
    pub all: Vec<ServerId>,
    pub if_away: IfAway,
    /// Those whose copies were left for later. If one of them has none yet, the slices are probably
    /// still there. Making the data again is then quicker than a holder's return.
    pub late: Vec<ServerId>,
}

impl Holders {
    pub fn new(all: Vec<ServerId>, if_away: IfAway) -> Self {
        Self { all, if_away, late: Vec::new() }
    }
}

/// What one of `holders` replies to `request`, or else the outcome of `remake`.
pub(super) async fn ask_or<R, T>(
    server: &Server,
    Holders { all: mut holders, if_away, late }: Holders,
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
    let (begun, waiting) = (Instant::now(), watch::Sender::new(holders.clone()));
    let lacking = Mutex::new(vec![server.id]);
    let has_no_copy_yet = || lacking.lock().iter().any(|id| late.contains(id));
    let is_worth_waiting_for = |&holder: &ServerId| match server.store.is_live(holder) {
        true => begun.elapsed() < SILENT_HOLDER_WAIT,
        false => server.store.is_awaited(holder) && !has_no_copy_yet(),
    };
    let is_hopeless = || !waiting.borrow().iter().any(is_worth_waiting_for);
    let is_late = async |holder| {
        if !is_hopeless() {
            sleep(EARLY_HEDGE_DELAY).await;
            // Even if it then answers before the next, a slow disk must not be asked first each time.
            net.note_overtaken(holder);
            net.check_on(holder);
            if holders.last() != Some(&holder) && !net.health(|it, _| it.backups.poll_backup()) {
                sleep(HEDGE_DELAY - EARLY_HEDGE_DELAY).await;
            }
        }
    };
    let take = |holder, found: Option<T>| {
        if found.is_some() {
            let overtaken = waiting.borrow().clone().into_iter().take_while(|&it| it != holder);
            overtaken.for_each(|late| net.note_overtaken(late));
        }
        lacking.lock().push(holder);
        waiting.send_modify(|waiting| waiting.retain(|&other| other != holder));
        found
    };
    let made = async {
        let mut replies = waiting.subscribe();
        while !is_hopeless() {
            let awaited =
                Vec::from_iter(waiting.borrow().iter().copied().filter(is_worth_waiting_for));
            let yields = if_away == IfAway::Yield
                && awaited.iter().all(|&holder| !server.store.is_live(holder));
            if let Some(holder) =
                awaited.first().filter(|_| yields && begun.elapsed() >= DOWN_HOLDER_WAIT)
            {
                return Err(BuildError::Missing {
                    is_lost: false,
                    cause: format!(
                        "a part of the graph is only on servers that have just gone down, such as {holder}"
                    ),
                    cure: "it is made again if they stay away".into(),
                });
            }
            timeout(DOWN_HOLDER_WAIT, replies.changed()).await.ok();
        }
        remake.await
    };
    tokio::select! {
        biased;
        Some(found) = hedge(holders.clone(), |it| ask(server, it, request), &is_late, take) => Ok(found),
        made = made => made,
    }
}

/// Asks until the holder says whether it has the data.
async fn ask<R, T>(server: &Server, holder: ServerId, request: &R) -> Option<T>
where
    R: Request<Reply = Result<Option<T>, BuildError>>,
{
    loop {
        match server.net.call(holder, request, CALL_TIMEOUT).await {
            Ok(reply) => return reply.ok().flatten(),
            Err(_) => peers::shun(server, holder),
        }
        sleep(RETRY_PAUSE).await;
    }
}
