//! Putting a question to every server, through relays if there are many.
//!
//! The asker then calls about √N servers, and each of those √N more. Every reply is made after the
//! question was put, and a server that its relay cannot reach counts as silent.

use std::time::Duration;

use futures::future::join_all;
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use crate::read::ask_in_turn;
use crate::{Store, StoreError};

/// Up to this many servers are called directly.
pub(crate) const MAX_DIRECT: usize = 48;
/// How many relays are tried for one share, each this long after the last.
const RELAYS: usize = 3;
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// What a relay gets beyond the time of those that it asks.
const RELAY_SLACK: Duration = Duration::from_secs(1);

/// A request that may go through relays.
pub(crate) trait Spread: Request + Clone {
    const RELAYED: &'static str;
}

type Replies<R> = Vec<(ServerId, Result<<R as Request>::Reply, StoreError>)>;

#[derive(Serialize, Deserialize)]
struct Relay<R> {
    requests: Vec<(ServerId, R)>,
    timeout: Duration,
}

impl<R: Spread> Request for Relay<R> {
    const NAME: &'static str = R::RELAYED;
    const CANCELLABLE: bool = R::CANCELLABLE;
    type Reply = Replies<R>;
}

impl Store {
    pub(crate) fn serve_relay<R: Spread>(&self) {
        self.handle(|store, Relay::<R> { requests, timeout }| async move {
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
        let relays = shares.map(|share| Relay { requests: share.to_vec(), timeout });
        let replies = join_all(relays.map(|relay| self.ask_through_relay(relay))).await;
        replies.into_iter().flatten().collect()
    }

    async fn ask_through_relay<R: Spread>(&self, relay: Relay<R>) -> Replies<R> {
        let mut relays: Vec<_> = relay.requests.iter().map(|(id, _)| *id).collect();
        self.0.net.sort_by_health(&mut relays);
        relays.truncate(RELAYS);
        let (mut replies, timeout) = (None, relay.timeout + RELAY_SLACK);
        let take = |reply: Result<Replies<R>, StoreError>| {
            replies = reply.ok();
            replies.is_some()
        };
        ask_in_turn(relays, HEDGE_DELAY, |server| self.call(server, &relay, timeout), take).await;
        match replies {
            Some(replies) => replies,
            None => self.ask_directly(&relay.requests, relay.timeout).await,
        }
    }

    async fn ask_directly<R: Request>(
        &self,
        requests: &[(ServerId, R)],
        timeout: Duration,
    ) -> Replies<R> {
        let calls = requests.iter().map(|(server, request)| async move {
            (*server, self.call(*server, request, timeout).await)
        });
        join_all(calls).await
    }
}
