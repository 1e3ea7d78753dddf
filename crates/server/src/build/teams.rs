//! Bounds the peers of a server that has to reach many, by going through one proxy for each team.
//!
//! Those servers are divided into teams. A server asks those who have its own place in
//! their teams, and they ask it, so its peers are one for each team and its own team.

use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use ripplecast_graph::BuildError;
use ripplecast_net::{Request, hedge};
use ripplecast_schedule::{Limits, Link};
use ripplecast_trace::ServerId;

use super::late::Lateness;
use super::peers;
use crate::Server;

/// In a cluster of up to this many servers, all are called directly.
pub(super) const MAX_DIRECT: usize = 64;
/// With 1,000 servers, a team has as many members as there are teams.
const MAX_TEAMS: usize = 32;
/// Through proxies, calls queue behind more of each other, and a proxy has few to compare.
pub(super) const PROXIED_TIMEOUT: u32 = 3;

/// The way to some servers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub targets: Vec<ServerId>,
    /// Those who can pass a call on, the usual one first. None if the one target is called directly.
    proxies: Vec<ServerId>,
}

impl Route {
    /// Sends a request for all the targets to one server after another that can pass it on, until
    /// a reply `is_final`. With a `lateness`, the next is also asked when one is late.
    pub async fn ask<R, T>(
        &self,
        server: &Server,
        (request, limits): (&R, Limits),
        lateness: Option<&Lateness>,
        is_final: impl Fn(&R::Reply) -> bool,
    ) -> Result<T, BuildError>
    where
        R: Request<Reply = Result<T, BuildError>>,
    {
        let (ways, mut failure) = (self.ways(server), None);
        let ask = |way| peers::reach(server, way, request, limits);
        let is_late = |_| async move {
            if OptionFuture::from(lateness.map(Lateness::may_hedge)).await.is_none() {
                std::future::pending().await
            }
        };
        let take = |way, reply: Result<R::Reply, BuildError>| match reply {
            Ok(reply) if is_final(&reply) => {
                (way != ways[0]).then(|| server.net.note_overtaken(ways[0]));
                Some(reply)
            }
            reply => {
                failure = Some(reply.flatten());
                None
            }
        };
        let reply = hedge(ways.iter().copied(), ask, is_late, take).await;
        reply.or(failure).expect("there is a way")
    }

    /// The proxies that are worth calling now, in order. The last resort is this server itself.
    fn ways(&self, server: &Server) -> Vec<ServerId> {
        if self.proxies.is_empty() {
            return self.targets.clone();
        }
        let mut proxies = self.proxies.clone();
        proxies.retain(|&id| peers::is_usable(server, id));
        let is_troubled =
            |&id: &ServerId| server.net.health(|it, now| it.link(now, id) != Link::Good);
        proxies.sort_by_key(is_troubled);
        proxies.truncate(2);
        proxies.push(server.id);
        proxies.dedup();
        proxies
    }
}

/// Routes from this server that together reach each of the `targets` once.
pub(super) fn routes(server: &Server, targets: &[ServerId]) -> Vec<Route> {
    // Any member may be among those who ask.
    let askers = server.control.catalogue().members.len();
    if askers <= MAX_DIRECT || targets.len() < 2 * team_size(askers) {
        return Vec::from_iter(targets.iter().map(direct));
    }
    let mut targets = targets.to_vec();
    targets.sort_unstable();
    through_teams(server.id, askers, &targets)
}

/// Has each of the `targets` do `here`, and hands over the replies. `onward` makes the request for
/// some of them. Those that fail, or are late beyond `least`, are left out.
pub(super) async fn ask_all<R, T, F>(
    server: &Server,
    (targets, least): (&[ServerId], Duration),
    (here, onward): (impl Fn() -> F, impl Fn(&[ServerId]) -> R),
    mut take: impl FnMut(T),
) where
    R: Request<Reply = Result<T, BuildError>>,
    F: Future<Output = R::Reply>,
{
    let routes = routes(server, targets);
    let factor = if routes.len() < targets.len() { PROXIED_TIMEOUT } else { 1 };
    let (lateness, here, onward) = (Lateness::new(routes.len(), least * factor), &here, &onward);
    let mut calls = FuturesUnordered::from_iter(routes.into_iter().map(|route| async move {
        if route.targets == [server.id] {
            return here().await;
        }
        // A reply may be given only once, so two proxies at a time would each get a part.
        route.ask(server, (&onward(&route.targets), peers::PATIENT), None, |_| true).await
    }));
    loop {
        tokio::select! {
            biased;
            reply = calls.next() => {
                let Some(reply) = reply else { return };
                lateness.note_reply();
                reply.into_iter().for_each(&mut take);
            }
            () = lateness.passed() => return,
        }
    }
}

/// A team has fewer than twice as many, so its proxy calls it directly.
fn team_size(askers: usize) -> usize {
    askers.div_ceil(MAX_TEAMS).min(MAX_TEAMS)
}

pub(super) fn direct(&target: &ServerId) -> Route {
    Route { targets: vec![target], proxies: Vec::new() }
}

/// Teams are dealt like cards, so that none is short of members and has to serve more.
fn through_teams(own: ServerId, askers: usize, targets: &[ServerId]) -> Vec<Route> {
    let count = targets.len() / team_size(askers);
    let found = targets.binary_search(&own).ok();
    let (own_team, place) =
        (found.map(|at| at % count), found.map_or(own.0 as usize, |at| at / count));
    let mut routes = Vec::new();
    for team in 0..count {
        let targets = Vec::from_iter(targets[team..].iter().step_by(count).copied());
        if own_team == Some(team) {
            routes.extend(targets.iter().map(direct));
        } else {
            let mut proxies = targets.clone();
            proxies.rotate_left(place % targets.len());
            routes.push(Route { targets, proxies });
        }
    }
    routes
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn every_server_reaches_all_others_with_under_seventy_peers() {
        for count in [65, 130, 300, 999] {
            let members = Vec::from_iter((1..=count).map(ServerId));
            // The first few vote, and do no work.
            let workers = &members[5..];
            let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
            let mut meet = |a, b| {
                peers.entry(a).or_default().insert(b);
                peers.entry(b).or_default().insert(a);
            };
            for &own in workers {
                let routes = through_teams(own, members.len(), workers);
                let mut reached = Vec::from_iter(routes.iter().flat_map(|it| it.targets.clone()));
                reached.sort_unstable();
                assert_eq!(reached, workers);
                for Route { targets, proxies } in routes {
                    let proxy = proxies.first().copied().unwrap_or(own);
                    meet(own, proxy);
                    targets.iter().for_each(|&target| meet(proxy, target));
                }
            }
            let most = peers.values().map(BTreeSet::len).max().unwrap();
            assert!(most < 70, "{most} peers among {count} servers");
        }
    }
}
