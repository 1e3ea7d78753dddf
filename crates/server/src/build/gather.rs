//! Brings every group's slices of a few windows to the server that builds them.
//!
//! Many slicers are reached through [`teams`], unless each has enough to send to be worth a connection.
//! The groups of one that fails or is late are sliced again by stand-ins, and all who need a group
//! ask the same one. A slicer that only stuttered is usually back first, so it is asked again meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use ripplecast_api::TraceId;
use ripplecast_control::JobId;
use ripplecast_graph::{BuildError, Recipe};
use ripplecast_net::{Lane, Request, hedge};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use super::crowd::Crowd;
use super::late::Lateness;
use super::peers::{self, PATIENT, Tries};
use super::ranks::abandoned;
use super::slices::{Basis, GetSlices, Parcel};
use super::teams::{self, Route};
use crate::Server;
use crate::calls::PING_AFTER;

/// So many groups' slices are a few megabytes, which one request brings and one thread reads.
const GROUPS_AT_ONCE: usize = 256;
/// A slicer among very many is pinged only once a call has taken so long. Pings would open a second
/// connection to each, and the build's leader notices one that has stopped.
const DIRECT_PING_AFTER: Duration = Duration::from_secs(1);
const CONNECT_EVERY: Duration = Duration::from_millis(4);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const LEAST_TIMEOUT: Duration = Duration::from_millis(400);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const REPLACED_FOR: Duration = Duration::from_secs(120);

/// Where a recipe's slices were made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sliced {
    pub basis: Basis,
    /// By group.
    pub slicers: Arc<[ServerId]>,
    /// How long that took. Waiting for a slicer is cheaper than replacing it for a part of this.
    pub took: Duration,
}

/// Whether a build's slices go straight from each slicer to each builder, however many those are.
pub(super) fn goes_direct(server: &Server, recipe: &Recipe) -> bool {
    let events = recipe.window_events() * recipe.new_windows().len() as u64;
    is_worth_connecting(server, events / workers(server))
}

/// The same for a slicer of so many events.
pub(super) fn is_worth_connecting(server: &Server, own_events: u64) -> bool {
    let workers = workers(server);
    workers > teams::MAX_DIRECT as u64 && own_events / workers >= server.config.pair_events
}

fn workers(server: &Server) -> u64 {
    server.control.catalogue().bulk_workers().count().max(1) as u64
}

/// Only opens a connection.
#[derive(Serialize, Deserialize)]
pub(super) struct Connect;

impl Request for Connect {
    const NAME: &'static str = "build.connect";
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

/// Connects to one worker after another ahead of time, so that matching meets no rush of handshakes.
/// It leaves out the leader of a `spared` build, which is busy with its plan.
pub(super) async fn connect_ahead(server: Arc<Server>, spared: Option<JobId>) {
    let leader = spared.and_then(|job| server.control.catalogue().jobs.get(&job)?.leader);
    let workers = peers::usable_workers(&server, server.id.0).into_iter();
    for id in workers.filter(|&id| Some(id) != leader) {
        let net = server.net.clone();
        server.spawn(async move { _ = net.call(id, &Connect, CONNECT_TIMEOUT).await });
        tokio::time::sleep(CONNECT_EVERY).await;
    }
}

impl Sliced {
    pub fn by_slicer(&self) -> BTreeMap<ServerId, Vec<u32>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (group, &id) in (0..).zip(self.slicers.iter()) {
            groups.entry(id).or_default().push(group);
        }
        groups
    }

    /// Each once.
    pub fn slicers(&self) -> Vec<ServerId> {
        BTreeSet::from_iter(self.slicers.iter().copied()).into_iter().collect()
    }

    /// Each group's slices of some windows. With `turns`, no proxy is used, and each call takes one.
    pub async fn gather(
        &self,
        server: &Arc<Server>,
        windows: Range<u32>,
        turns: Option<&Semaphore>,
    ) -> Result<Vec<Bytes>, BuildError> {
        crate::priority::give_way().await;
        let least = Crowd::on(server).time_limit(LEAST_TIMEOUT);
        let (shares, time_limit) = (self.by_slicer(), (self.took / 4).max(least));
        let time_limit =
            time_limit * if shares.len() > teams::MAX_DIRECT { teams::PROXIED_TIMEOUT } else { 1 };
        let ping_after = if turns.is_some() { DIRECT_PING_AFTER } else { PING_AFTER };
        let request = Gather { basis: self.basis, windows, time_limit, ping_after, shares };
        let mut slices = vec![Bytes::new(); self.slicers.len()];
        for parcel in request.gather(server, turns).await? {
            parcel.unpack().for_each(|(group, slice)| slices[group as usize] = slice);
        }
        Ok(slices)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Gather {
    basis: Basis,
    windows: Range<u32>,
    /// No slicer is late sooner.
    time_limit: Duration,
    ping_after: Duration,
    /// Each slicer's groups.
    shares: BTreeMap<ServerId, Vec<u32>>,
}

impl Request for Gather {
    const NAME: &'static str = "build.gather";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Gathered;
}

type Gathered = Result<Vec<Parcel>, BuildError>;

pub(super) async fn gather_for_team(server: Arc<Server>, request: Gather) -> Gathered {
    request.gather(&server, None).await
}

/// Slicers whose groups their stand-ins have sliced too, and since when.
#[derive(Default)]
struct Replaced(Mutex<BTreeMap<(TraceId, ServerId), Instant>>);

impl Replaced {
    fn has(&self, slicer: (TraceId, ServerId)) -> bool {
        let mut all = self.0.lock();
        all.retain(|_, since| since.elapsed() < REPLACED_FOR);
        all.contains_key(&slicer)
    }
}

impl Gather {
    async fn gather(&self, server: &Arc<Server>, turns: Option<&Semaphore>) -> Gathered {
        let mut slicers = Vec::from_iter(self.shares.keys().copied());
        let routes = if turns.is_some() {
            // Each builder has an order of its own, so that no slicer is asked by all at once.
            slicers.sort_unstable_by_key(|&id| peers::draw(id, server.id.0));
            Vec::from_iter(slicers.iter().map(teams::direct))
        } else {
            teams::routes(server, &slicers)
        };
        let lateness = &Lateness::new(routes.len(), self.time_limit);
        let along = |route: Route| async move {
            let _turn = OptionFuture::from(turns.map(Semaphore::acquire)).await;
            let parcels = match route.targets[..] {
                [slicer] => self.ask_slicer(server, slicer, lateness).await,
                _ => self.ask_team(server, &route, lateness).await,
            };
            lateness.note_reply();
            parcels
        };
        FuturesUnordered::from_iter(routes.into_iter().map(along)).try_concat().await
    }

    async fn ask_team(&self, server: &Server, route: &Route, lateness: &Lateness) -> Gathered {
        let shares = route.targets.iter().map(|id| (*id, self.shares[id].clone())).collect();
        let request = Self { shares, windows: self.windows.clone(), ..*self };
        route.ask(server, (&request, PATIENT), Some(lateness), Result::is_ok).await
    }

    async fn ask_slicer(
        &self,
        server: &Arc<Server>,
        slicer: ServerId,
        lateness: &Lateness,
    ) -> Gathered {
        let (groups, replaced) = (self.shares[&slicer].clone(), server.state::<Replaced>());
        let wanted = GetSlices { basis: self.basis, windows: self.windows.clone(), groups };
        let key = (self.basis.trace, slicer);
        if replaced.has(key) || !peers::is_usable(server, slicer) {
            let stand_ins = ask_stand_ins(server, slicer, &wanted);
            return unless_back(server, slicer, &wanted, stand_ins).boxed().await;
        }
        let ask = |by_stand_ins| match by_stand_ins {
            false => ask_server(server, (slicer, self.ping_after), &wanted).boxed(),
            true => unless_back(server, slicer, &wanted, replace(server, slicer, wanted.clone()))
                .boxed(),
        };
        let mut failure = abandoned();
        let take = |_, reply| match reply {
            Err(BuildError::Refused { .. }) | Ok(_) => Some(reply),
            Err(error) => {
                failure = error;
                None
            }
        };
        let is_late = async |by_stand_ins| match by_stand_ins {
            false => {
                // The call may have waited for its turn.
                tokio::time::sleep(self.time_limit).await;
                lateness.may_hedge().await;
            }
            true => std::future::pending().await,
        };
        hedge([false, true], ask, &is_late, take).await.unwrap_or(Err(failure))
    }
}

/// The reply of the `stand_ins`, unless the slicer has failed a call and now answers before them.
async fn unless_back(
    server: &Server,
    slicer: ServerId,
    wanted: &GetSlices,
    stand_ins: impl Future<Output = Gathered>,
) -> Gathered {
    let ask_again = async {
        loop {
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
            if server.control.catalogue().is_at_work(slicer)
                && let Ok(parcels) = ask_server(server, (slicer, PING_AFTER), wanted).await
            {
                return parcels;
            }
        }
    };
    tokio::select! {
        biased;
        reply = stand_ins => reply,
        parcels = ask_again, if !peers::is_usable(server, slicer) => Ok(parcels),
    }
}

/// The stand-ins finish even if the slicer answers first, or a slow one would be waited for each time.
async fn replace(server: &Arc<Server>, slicer: ServerId, wanted: GetSlices) -> Gathered {
    let (trace, (sender, parcels), asker) =
        (wanted.basis.trace, oneshot::channel(), server.clone());
    tracing::info!(%trace, %slicer, "a server is late, so others slice its groups too");
    server.spawn(async move {
        let parcels = ask_stand_ins(&asker, slicer, &wanted).await;
        if parcels.is_ok() {
            asker.state::<Replaced>().0.lock().insert((trace, slicer), Instant::now());
        }
        sender.send(parcels).ok();
    });
    parcels.await.unwrap_or_else(|_| Err(abandoned()))
}

async fn ask_server(
    server: &Server,
    (id, ping_after): (ServerId, Duration),
    wanted: &GetSlices,
) -> Gathered {
    let ask = |groups: &[u32]| {
        let request =
            GetSlices { groups: groups.to_vec(), windows: wanted.windows.clone(), ..*wanted };
        async move { peers::reach_quietly(server, id, &request, (PATIENT, ping_after)).await? }
    };
    try_join_all(wanted.groups.chunks(GROUPS_AT_ONCE).map(ask)).await
}

/// Spreads a slicer's groups over the other servers. It is asked itself only when they have failed.
async fn ask_stand_ins(server: &Server, slicer: ServerId, wanted: &GetSlices) -> Gathered {
    let (mut parcels, mut left) = (Vec::new(), wanted.groups.clone());
    let (mut others, mut tries) = (peers::usable_workers(server, 0), Tries::default());
    let catalogue = server.control.catalogue();
    others.retain(|&id| id != slicer);
    while !left.is_empty() {
        let is_last = tries.are_spent(&catalogue, &others);
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for group in left.drain(..) {
            let place =
                |&id: &_| (!tries.is_roomier(&catalogue, id), peers::draw(id, group.into()));
            let first = others.iter().copied().min_by_key(place);
            shares.entry(first.filter(|_| !is_last).unwrap_or(slicer)).or_default().push(group);
        }
        let ask = |(id, groups)| async move {
            let request = GetSlices { groups, windows: wanted.windows.clone(), ..*wanted };
            (id, ask_server(server, (id, PING_AFTER), &request).await, request.groups)
        };
        for (id, reply, groups) in futures::future::join_all(shares.into_iter().map(ask)).await {
            match reply {
                Ok(found) => parcels.extend(found),
                Err(refusal @ BuildError::Refused { .. }) => return Err(refusal),
                Err(error) => {
                    others.retain(|&other| other != id);
                    left.extend(groups);
                    tries.note(&catalogue, id, error);
                }
            }
        }
        if is_last && !left.is_empty() {
            // A slicer that is down says nothing about whether the others could ever do it.
            let errors = &tries.errors;
            return Err(peers::verdict(&errors[..(errors.len() - 1).max(1)]));
        }
    }
    Ok(parcels)
}
