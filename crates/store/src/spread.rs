//! Putting a question to every server, through proxies if there are many.
//!
//! The asker then calls about √N servers, and each of those √N more. Every reply is made after the
//! question was put, and a server that its proxy cannot reach counts as silent.

use std::time::Duration;

use futures::future::join_all;
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use crate::read::ask_in_turn;
use crate::{Store, StoreError};

/// Up to this many servers are called directly.
pub(crate) const MAX_DIRECT: usize = 48;
/// How many proxies are tried for one share, each this long after the last.
const PROXIES: usize = 3;
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// What a proxy gets beyond the time of those that it asks.
const PROXY_SLACK: Duration = Duration::from_secs(1);

/// A request that may go through proxies.
pub(crate) trait Spread: Request + Clone {
    const PROXIED: &'static str;
    /// Whether a server that answers no ping is still given its time.
    const AWAITS_SILENT: bool = true;
}

type Replies<R> = Vec<(ServerId, Result<<R as Request>::Reply, StoreError>)>;

#[derive(Serialize, Deserialize)]
struct Proxied<R> {
    requests: Vec<(ServerId, R)>,
    timeout: Duration,
}

impl<R: Spread> Request for Proxied<R> {
    const NAME: &'static str = R::PROXIED;
    const CANCELLABLE: bool = R::CANCELLABLE;
    type Reply = Replies<R>;
}

impl Store {
    pub(crate) fn serve_proxy<R: Spread>(&self) {
        self.handle(|store, Proxied::<R> { requests, timeout }| async move {
            store.ask_directly(&requests, timeout).await
        });
    }

    pub(crate) async fn ask_all<R: Spread>(
        &self,
        servers: Vec<ServerId>,
        request: &R,
        timeout: Duration,
    ) -> Replies<R> {
        self.ask_each(servers.into_iter().map(|id| (id, request.clone())).collect(), timeout).await
    }

    pub(crate) async fn ask_each<R: Spread>(
        &self,
        requests: Vec<(ServerId, R)>,
        timeout: Duration,
    ) -> Replies<R> {
        if requests.len() <= MAX_DIRECT {
            return self.ask_directly(&requests, timeout).await;
        }
        let shares = requests.chunks(requests.len().isqrt());
        let proxies = shares.map(|share| Proxied { requests: share.to_vec(), timeout });
        let replies = join_all(proxies.map(|proxy| self.ask_through_proxy(proxy))).await;
        replies.into_iter().flatten().collect()
    }

    async fn ask_through_proxy<R: Spread>(&self, proxy: Proxied<R>) -> Replies<R> {
        let mut proxies: Vec<_> = proxy.requests.iter().map(|(id, _)| *id).collect();
        self.0.net.sort_by_health(&mut proxies);
        proxies.truncate(PROXIES);
        let (mut replies, timeout) = (None, proxy.timeout + PROXY_SLACK);
        let take = |reply: Result<Replies<R>, StoreError>| {
            replies = reply.ok();
            replies.is_some()
        };
        ask_in_turn(proxies, HEDGE_DELAY, |server| self.call(server, &proxy, timeout), take).await;
        match replies {
            Some(replies) => replies,
            None => self.ask_directly(&proxy.requests, proxy.timeout).await,
        }
    }

    async fn ask_directly<R: Spread>(
        &self,
        requests: &[(ServerId, R)],
        timeout: Duration,
    ) -> Replies<R> {
        let calls = requests.iter().map(|(server, request)| async move {
            let reply = tokio::select! {
                biased;
                reply = self.call(*server, request, timeout) => reply,
                () = self.fresh_silence(*server), if !R::AWAITS_SILENT => {
                    Err(StoreError::Unavailable(format!("server {server} does not answer")))
                }
            };
            (*server, reply)
        });
        join_all(calls).await
    }
}
