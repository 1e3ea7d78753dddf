//! Sends a window's tiles to their holders.
//!
//! Every cell waits for one holder to have it, and only for a moment for the others. One that lags
//! gets a few windows in the background and goes without the rest, since it can fetch them later.
//! One whose link is bad gets none, unless all are so. It then gets them through a third server.
//! A builder's own copy counts only if its own link is good, or runs would have to fetch it from there.
//!
//! A large build is limited by what it sends. It gives each window to one holder, which is usually its
//! builder, and the others [fetch it later](super::replenish). The slices are kept meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use ripplecast_graph::{BuildError, WindowTiles};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_schedule::Link;
use ripplecast_tile::WindowId;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::peers::{self, PATIENT};
use super::slices::Basis;
use super::tiles::KeepTiles;
use super::{Cell, Placement, teams};
use crate::Server;

/// A holder lags if it takes this long, beyond 20 MB/s.
const GRACE: Duration = Duration::from_millis(120);
const GRACE_NS_PER_BYTE: u64 = 50;
/// Giving up on a window's only holder doubles what is sent, so that one has several times as long.
const ONLY_COPY_GRACES: u32 = 3;
const LAG_LASTS: Duration = Duration::from_secs(5);
/// What may be on its way to a holder that lags.
const MAX_BACKLOG_BYTES: u64 = 24 << 20;

#[derive(Clone, Copy, Default)]
struct Backlog {
    bytes: u64,
    lagged: Option<Instant>,
}

#[derive(Default)]
struct Backlogs(Mutex<BTreeMap<ServerId, Backlog>>);

impl Backlogs {
    fn of<T>(&self, holder: ServerId, use_it: impl FnOnce(&mut Backlog) -> T) -> T {
        use_it(self.0.lock().entry(holder).or_default())
    }

    fn lags(&self, holder: ServerId) -> bool {
        self.of(holder, |own| own.lagged.is_some_and(|at| at.elapsed() < LAG_LASTS))
    }
}

fn is_well(server: &Server, holder: ServerId) -> bool {
    server.net.health(|health, now| health.link(now, holder) < Link::Slow)
}

/// Gives a window to the first of the servers that hold all of it, since readers go there, and says which. If that one fails or
/// is slow, it gives it to all holders.
pub(super) async fn deliver_once(
    server: &Arc<Server>,
    basis: Basis,
    placement: &Placement,
    made: WindowTiles,
) -> Result<Option<ServerId>, BuildError> {
    let (holders, backlogs) =
        (placement.row(WindowId(made.window)).whole_holders(), server.state::<Backlogs>());
    let is_fit = |&holder: &ServerId| {
        peers::is_usable(server, holder) && is_well(server, holder) && !backlogs.lags(holder)
    };
    let keeper = holders.into_iter().find(is_fit);
    if let Some(keeper) = keeper {
        let shelf = basis.shelf(made.window, made.seam, made.hash);
        let parcel = KeepTiles::new(shelf, 0, made.tiles.clone());
        let due = Instant::now() + ONLY_COPY_GRACES * grace(parcel.bytes());
        if let Ok((_, Some(Ok(())))) = timeout_at(due, send(server, keeper, parcel, due)).await {
            return Ok(Some(keeper));
        }
    }
    deliver(server, basis, placement, made).await.map(|()| None)
}

/// A holder that is down goes without, since tiles can be made again, but a cell for which no holder
/// has room ends the build.
pub(super) async fn deliver(
    server: &Arc<Server>,
    basis: Basis,
    placement: &Placement,
    WindowTiles { window, seam, tiles, hash }: WindowTiles,
) -> Result<(), BuildError> {
    let (shelf, cells) = (basis.shelf(window, seam, hash), &placement.row(WindowId(window)).cells);
    let (backlogs, catalogue) = (server.state::<Backlogs>(), server.control.catalogue());
    let is_large = catalogue.members.len() > teams::MAX_DIRECT;
    let mut parcels = BTreeMap::<ServerId, Vec<_>>::new();
    // A large cluster's links are all busy.
    let mut own_copy_counts = is_large || catalogue.workers().nth(2).is_none();
    let mut is_link_tried = own_copy_counts;
    for Cell { shards, holders } in cells {
        let mut holders = holders.clone();
        holders.retain(|&holder| holder == server.id || catalogue.is_alive(holder));
        let live = holders.clone();
        let is_well = |&holder: &ServerId| is_well(server, holder);
        if holders.iter().any(is_well) {
            holders.retain(is_well);
        }
        if !holders.iter().all(|&holder| backlogs.lags(holder)) {
            let has_room = |holder| backlogs.of(holder, |own| own.bytes < MAX_BACKLOG_BYTES);
            holders.retain(|&holder| !backlogs.lags(holder) || has_room(holder));
        }
        if holders == [server.id] && live.len() > 1 {
            if !std::mem::replace(&mut is_link_tried, true) {
                own_copy_counts = has_good_link(server).await;
            }
            if !own_copy_counts {
                holders = live;
            }
        }
        for holder in holders {
            let own = shards.clone().map(|shard| (shard, Payload(tiles[shard as usize].clone())));
            parcels.entry(holder).or_default().extend(own);
        }
    }
    let bytes: u64 = parcels.values().flatten().map(|(_, tile)| tile.0.len() as u64).sum();
    let due = Instant::now() + grace(bytes);
    let mut awaited = Vec::from_iter(parcels.keys().copied().filter(|&it| !backlogs.lags(it)));
    let send = |(holder, tiles)| send(server, holder, KeepTiles { shelf, tiles }, due);
    let mut sent = FuturesUnordered::from_iter(parcels.into_iter().map(send));
    let mut replies = BTreeMap::new();
    let ping_at = if awaited.iter().any(|&it| it != server.id) { due } else { Instant::now() };
    let mut link_is_good = std::pin::pin!(async {
        sleep_until(ping_at).await;
        while !has_good_link(server).await {
            sleep(GRACE).await;
        }
    });
    loop {
        let has_kept = |holder| {
            matches!(replies.get(holder), Some(Ok(()))) && (own_copy_counts || *holder != server.id)
        };
        let is_kept = cells.iter().all(|cell| cell.holders.iter().any(has_kept));
        if is_kept && awaited.is_empty() {
            return Ok(());
        }
        tokio::select! {
            biased;
            reply = sent.next() => {
                let Some((holder, reply)) = reply else { break };
                awaited.retain(|&other| other != holder);
                replies.extend(reply.map(|reply| (holder, reply)));
            }
            () = &mut link_is_good, if !own_copy_counts => own_copy_counts = true,
            () = sleep_until(due), if is_kept => {
                for holder in awaited.drain(..) {
                    backlogs.of(holder, |own| own.lagged = Some(Instant::now()));
                }
            }
        }
    }
    let has_no_room = |holder| matches!(replies.get(holder), Some(Err(BuildError::Full(_))));
    let homeless = cells.iter().find(|cell| cell.holders.iter().all(has_no_room));
    homeless.map_or(Ok(()), |cell| replies[&cell.holders[0]].clone())
}

/// Whether any of a few others answers a ping at once.
async fn has_good_link(server: &Server) -> bool {
    let catalogue = server.control.catalogue();
    let others = catalogue.workers().map(|member| member.id).filter(|&id| id != server.id);
    let pings = FuturesUnordered::from_iter(others.take(3).map(|id| server.net.ping(id, GRACE)));
    pings.any(std::future::ready).await
}

fn grace(bytes: u64) -> Duration {
    GRACE + Duration::from_nanos(bytes * GRACE_NS_PER_BYTE)
}

/// The parcel goes on its way whether or not anybody waits for the reply.
fn send(
    server: &Arc<Server>,
    holder: ServerId,
    parcel: KeepTiles,
    due: Instant,
) -> impl Future<Output = (ServerId, Option<Result<(), BuildError>>)> + use<> {
    let ((sender, reply), own) = (oneshot::channel(), server.clone());
    let bytes = parcel.bytes();
    let backlogs = server.state::<Backlogs>();
    backlogs.of(holder, |backlog| backlog.bytes += bytes);
    server.spawn(async move {
        let reply = hand_over(&own, PassTiles { holder, parcel }).await;
        backlogs.of(holder, |backlog| {
            backlog.bytes -= bytes;
            backlog.lagged = Some(Instant::now()).filter(|&now| now > due).or(backlog.lagged);
        });
        sender.send(reply).ok();
    });
    async move { (holder, reply.await.ok()) }
}

#[derive(Serialize, Deserialize)]
pub(super) struct PassTiles {
    holder: ServerId,
    parcel: KeepTiles,
}

impl Request for PassTiles {
    const NAME: &'static str = "build.pass_tiles";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<(), BuildError>;
}

pub(super) async fn pass_on(server: Arc<Server>, request: PassTiles) -> Result<(), BuildError> {
    peers::call(&server, request.holder, &request.parcel, PATIENT).await
}

async fn hand_over(server: &Server, request: PassTiles) -> Result<(), BuildError> {
    let holder = request.holder;
    if peers::is_usable(server, holder)
        && let Ok(reply) = peers::reach(server, holder, &request.parcel, PATIENT).await
    {
        return reply;
    }
    let mut others = peers::usable_workers(server, holder.0).into_iter();
    match others.find(|&id| id != holder && id != server.id) {
        Some(third) => peers::call(server, third, &request, PATIENT).await,
        None => peers::call(server, holder, &request.parcel, PATIENT).await,
    }
}
