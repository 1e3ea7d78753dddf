//! Fetches from many servers what an earlier pass has left on each.
//!
//! Every server needs something from every other, but a first message between two is dear. So many holders form a
//! square of teams. A server asks the one that has its own place in each team, which asks its team. That sends the bytes
//! twice, so it asks those directly to which it has a connection already, as it has to most after a build.
//!
//! Nothing here fails, since what does not come is made again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{route, shares};
use crate::Server;
use crate::build::Graph;

/// Up to so many holders ask each other directly.
pub(super) const MOST_PEERS: usize = 32;
pub(super) const READER_TIMEOUT: Duration = Duration::from_secs(10);
/// Pings would open a second connection to every peer, so they begin only once its reply is late.
const PING_DELAY: Duration = Duration::from_secs(1);

/// Things of one kind, which servers keep in memory.
pub(super) trait Kept: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// That of the call.
    const NAME: &'static str;
    type Name: Copy + Serialize + DeserializeOwned + Send + Sync + 'static;

    fn here(&self, server: &Server, name: &Self::Name) -> Option<Vec<Bytes>>;
}

/// Asks for some of them, each from the server that has it.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Get<K: Kept> {
    kind: K,
    wanted: Vec<(K::Name, ServerId)>,
}

/// The chunks of each.
type Chunks = Vec<Option<Vec<Payload>>>;

impl<K: Kept> Request for Get<K> {
    const NAME: &'static str = K::NAME;
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Chunks;
}

pub(super) fn serve<K: Kept>(server: &Arc<Server>) {
    server.handle(|server, _, request: Get<K>| async move { request.ask_keepers(&server).await });
}

pub(super) async fn call<R: Request>(
    server: &Server,
    to: ServerId,
    request: &R,
    timeout: Duration,
) -> Option<R::Reply> {
    let silence = async {
        if route::is_fit(server, to) {
            sleep(PING_DELAY).await;
            route::silence(server, to).await;
        }
    };
    tokio::select! {
        biased;
        () = silence => None,
        reply = server.net.call(to, request, timeout) => reply.ok(),
    }
}

impl<K: Kept> Get<K> {
    /// Divides it among the servers that `through` gives for its keepers, and joins what `ask` gets from each.
    async fn divide<F: Future<Output = Chunks>>(
        &self,
        through: impl Fn(ServerId) -> ServerId,
        ask: impl Fn(ServerId, Self) -> F,
    ) -> Chunks {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (at, &(_, keeper)) in self.wanted.iter().enumerate() {
            places.entry(through(keeper)).or_default().push(at);
        }
        let calls = Vec::from_iter(places.iter().map(|(&to, own)| {
            let wanted = own.iter().map(|&at| self.wanted[at]).collect();
            ask(to, Self { kind: self.kind.clone(), wanted })
        }));
        let (replies, mut all) = (join_all(calls).await, vec![None; self.wanted.len()]);
        for (own, reply) in places.into_values().zip(replies) {
            own.into_iter().zip(reply).for_each(|(at, chunks)| all[at] = chunks);
        }
        all
    }

    fn here(&self, server: &Server) -> Chunks {
        let each = self.wanted.iter().map(|(name, _)| self.kind.here(server, name));
        each.map(|own| Some(own?.into_iter().map(Payload).collect())).collect()
    }

    async fn ask_keepers(&self, server: &Server) -> Chunks {
        let ask = |keeper, own: Self| async move {
            match keeper == server.id {
                true => own.here(server),
                false => call(server, keeper, &own, READER_TIMEOUT).await.unwrap_or_default(),
            }
        };
        self.divide(|keeper| keeper, ask).await
    }
}

/// Each with its first window, in their order.
pub(super) fn holders_since(graph: &Graph) -> impl Iterator<Item = (ServerId, u32)> {
    let (rows, mut seen) = (graph.placement.rows.iter(), BTreeSet::new());
    let each = rows.map(|row| (shares::holders(graph, &row.windows)[0], row.windows.start));
    each.filter(move |&(id, _)| seen.insert(id))
}

pub(super) fn holders(graph: &Graph) -> Vec<ServerId> {
    holders_since(graph).map(|(id, _)| id).collect()
}

/// Their sizes differ by at most one.
pub(super) fn teams(holders: &[ServerId]) -> Vec<&[ServerId]> {
    let all = holders.len();
    let count = if all > MOST_PEERS { all.isqrt() } else { all };
    (0..count).map(|at| &holders[all * at / count..all * (at + 1) / count]).collect()
}

/// For each holder, the one through which a server asks it.
fn relays(holders: &[ServerId], own: ServerId) -> BTreeMap<ServerId, ServerId> {
    let teams = teams(holders);
    let mut places = teams.iter().map(|team| team.iter().position(|&id| id == own)).enumerate();
    let (own_team, place) =
        places.find_map(|(team, place)| Some((team, place?))).unwrap_or_default();
    let relay = |team: &[ServerId]| *team.get(place).unwrap_or(&team[own_team % team.len()]);
    teams.iter().flat_map(|team| team.iter().map(|&id| (id, relay(team)))).collect()
}

/// The chunks of each that is wanted.
pub(super) async fn fetch<K: Kept>(
    (server, graph): (&Server, &Graph),
    kind: K,
    wanted: Vec<(K::Name, ServerId)>,
) -> Vec<Option<Vec<Bytes>>> {
    let (begun, relays) = (Instant::now(), relays(&holders(graph), server.id));
    let ask = |relay, own: Get<K>| async move {
        let has_others = relay != server.id && own.wanted.iter().any(|it| it.1 != relay);
        if has_others && let Some(chunks) = call(server, relay, &own, 2 * READER_TIMEOUT).await {
            return chunks;
        }
        own.ask_keepers(server).await
    };
    let is_near = |keeper| keeper == server.id || server.net.is_connected(keeper, Lane::Bulk);
    let through = |keeper| *relays.get(&keeper).filter(|_| !is_near(keeper)).unwrap_or(&keeper);
    let all = Get { kind, wanted }.divide(through, ask).await;
    let bytes = all.iter().flatten().flatten().map(|chunk| chunk.0.len()).sum::<usize>();
    let (wanted, lacking) = (all.len(), all.iter().filter(|own| own.is_none()).count());
    tracing::debug!(target: "table", call = K::NAME, wanted, lacking, bytes, took = ?begun.elapsed(), "fetched");
    all.into_iter().map(|own| Some(own?.into_iter().map(|it| it.0).collect())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_has_few_peers_and_relays_about_as_much_as_any() {
        for (count, most_peers) in [(20, 20), (290, 54), (295, 54), (995, 96)] {
            let all = Vec::from_iter((0..count).map(ServerId));
            let mut work = BTreeMap::<_, (BTreeSet<_>, u64)>::new();
            for &own in &all {
                for (reader, relay) in relays(&all, own) {
                    let (peers, relayed) = work.entry(relay).or_default();
                    peers.extend([own, reader]);
                    *relayed += 1;
                }
            }
            assert!(
                work.values().all(|it| it.0.len() <= most_peers && it.1 <= count * 5 / 4),
                "{count}"
            );
        }
    }
}
