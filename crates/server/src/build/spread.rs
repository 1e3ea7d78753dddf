//! Lets servers that joined after a trace was built take part in its runs.
//!
//! The stored placement never changes, and stays the source of tiles. Once a run finds that the cluster has
//! outgrown it, one of its holders works out a wider one, and has each server copy the parts that most runs
//! read. Runs plan by the wider one from when all have. It is kept only in that holder's memory: its
//! successor works out the same one, and finds the copies there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Catalogue;
use ripplecast_net::{Request, claim};
use ripplecast_schedule::Urgency;
use ripplecast_sim::Read;
use ripplecast_tile::WindowId;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::peers::{self, PATIENT};
use super::placement::SERVER_CUTS;
use super::{Graph, Placement, SERVER_EVENTS, blocking};
use crate::Server;

/// A placement is outgrown once a trace could use this many times its servers.
const GROWTH: f64 = 1.25;
/// A run does without the wider placement rather than wait longer.
const ASK_TIMEOUT: Duration = Duration::from_millis(200);
/// The copies then take about a quarter of what a disk has free, at most.
const FREE_BYTES_AN_EVENT: u64 = 16;
const COPYING_SERVERS: usize = 256;
/// It leaves out the servers that failed and tries again so often, and then rests.
const TRIES: usize = 3;
const REST: Duration = Duration::from_secs(60);

/// A trace, and its graph's generation.
type Built = (TraceId, u32);

#[derive(Default)]
struct Spread {
    ready: Option<Placement>,
    is_busy: bool,
}

#[derive(Default)]
struct Spreads(Mutex<BTreeMap<Built, Spread>>);

#[derive(Serialize, Deserialize)]
struct GetPlacement(Built);

impl Request for GetPlacement {
    const NAME: &'static str = "build.get_placement";
    type Reply = Option<Placement>;
}

#[derive(Serialize, Deserialize)]
struct CopyWindows(TraceId, Vec<Range<u32>>);

impl Request for CopyWindows {
    const NAME: &'static str = "build.copy_windows";
    const CANCELLABLE: bool = true;
    type Reply = Result<(), ApiError>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, GetPlacement(built)| async move { widest(&server, built).await });
    server.handle(|server, _, CopyWindows(trace, windows)| async move {
        super::graph(&server, trace).await?.copy_windows(&server, windows).await
    });
}

fn built(catalogue: &Catalogue, trace: TraceId) -> Option<Built> {
    Some((trace, catalogue.trace(trace).ok()?.generation()))
}

/// The widest that is ready. It begins a wider one if that is due.
async fn widest(server: &Arc<Server>, key: Built) -> Option<Placement> {
    let (graph, catalogue) = (super::graph(server, key.0).await.ok()?, server.control.catalogue());
    built(&catalogue, key.0).filter(|&own| own == key)?;
    let spreads = server.state::<Spreads>();
    let mut all = spreads.0.lock();
    all.retain(|&own, _| built(&catalogue, own.0) == Some(own));
    let Spread { ready, is_busy } = all.entry(key).or_default();
    if graph.has_outgrown(&catalogue, ready.as_ref().unwrap_or(&graph.placement))
        && !std::mem::replace(is_busy, true)
    {
        let (own, spreads) = (server.clone(), spreads.clone());
        server.spawn(async move {
            let (wider, failed) = graph.spread(&own).await.unzip();
            if wider.is_some() {
                spreads.0.lock().entry(key).or_default().ready = wider;
            }
            if failed != Some(0) {
                tokio::time::sleep(REST).await;
            }
            spreads.0.lock().entry(key).or_default().is_busy = false;
        });
    }
    ready.clone()
}

impl Graph {
    /// One with more servers than its own, if they have the programs and inputs of their rows.
    pub(crate) async fn wider_placement(&self, server: &Server) -> Option<Placement> {
        let catalogue = server.control.catalogue();
        // Most of a centre's jobs are built on few servers, and nobody ever runs a what-if on them.
        (claim::current().urgency() == Urgency::Asked).then_some(())?;
        self.has_outgrown(&catalogue, &self.placement).then_some(())?;
        let (request, line) = (
            GetPlacement(built(&catalogue, self.trace)?),
            peers::usable_workers(server, self.trace.0),
        );
        let holders = self.placement.first_holders();
        let keeper = line.iter().find(|id| holders.contains(id)).or(line.first())?;
        server.net.call(*keeper, &request, ASK_TIMEOUT).await.ok()?
    }

    /// The windows that follow a cut.
    fn starts(&self) -> Vec<u32> {
        let all = (1..self.plan.windows.len() as u32).zip(&self.plan.windows);
        all.filter(|(_, before)| before.cut).map(|(window, _)| window).collect()
    }

    /// How many servers could each have whole windows.
    fn most_servers(&self) -> usize {
        (self.starts().len() / SERVER_CUTS).min((self.plan.events() / SERVER_EVENTS) as usize)
    }

    fn has_outgrown(&self, catalogue: &Catalogue, placement: &Placement) -> bool {
        let used =
            placement.first_holders().into_iter().filter(|&id| catalogue.is_at_work(id)).count();
        let is_more = |servers: usize| servers as f64 >= GROWTH * used.max(1) as f64;
        is_more(catalogue.bulk_workers().count()) && is_more(self.most_servers())
    }

    /// Gives a placement whose servers all have their copies, and how many others could not get theirs.
    async fn spread(&self, server: &Arc<Server>) -> Option<(Placement, usize)> {
        let mut failed = BTreeSet::new();
        for _ in 0..TRIES {
            let (wider, mut shares) =
                (self.widened(&server.control.catalogue(), &failed)?, BTreeMap::<_, Vec<_>>::new());
            for row in &wider.rows {
                row.whole_holders()
                    .into_iter()
                    .for_each(|id| shares.entry(id).or_default().push(row.windows.clone()));
            }
            let (trace, servers) = (self.trace, shares.len());
            let copy = |(id, windows)| async move {
                let reply = peers::reach(server, id, &CopyWindows(trace, windows), PATIENT).await;
                (!matches!(reply, Ok(Ok(())))).then_some(id)
            };
            let outcomes: Vec<_> =
                stream::iter(shares).map(copy).buffer_unordered(COPYING_SERVERS).collect().await;
            if outcomes.iter().all(Option::is_none) {
                tracing::info!(%trace, servers, "a trace was spread over more servers");
                return Some((wider, failed.len()));
            }
            failed.extend(outcomes.into_iter().flatten());
        }
        None
    }

    /// The present holders keep their order and lie evenly among the others, so that they copy little.
    fn widened(&self, catalogue: &Catalogue, failed: &BTreeSet<ServerId>) -> Option<Placement> {
        let firsts = self
            .placement
            .rows
            .iter()
            .rev()
            .flat_map(|row| row.servers().map(|id| (id, row.windows.start)));
        let firsts = BTreeMap::from_iter(firsts);
        let able = catalogue.bulk_workers().filter(|member| !failed.contains(&member.id));
        let (mut old, mut new): (Vec<_>, Vec<_>) =
            able.partition(|member| firsts.contains_key(&member.id));
        old.sort_by_key(|member| firsts[&member.id]);
        new.sort_by_key(|member| peers::draw(member.id, self.trace.0));
        new.truncate(self.most_servers().saturating_sub(old.len()));
        let mut all = Vec::new();
        for members in [&old, &new] {
            let place = |at: usize| (at as f64 + 0.5) / members.len() as f64;
            all.extend(
                members.iter().enumerate().map(|(at, own)| (place(at), (own.id, &*own.domain))),
            );
        }
        all.sort_by(|a, b| a.0.total_cmp(&b.0));
        let servers = Vec::from_iter(all.into_iter().map(|own| own.1));
        let (windows, shards) = (self.plan.windows.len() as u32, 0..self.plan.shards.len() as u32);
        Placement::of_whole_windows((windows, &self.starts()), shards, &servers, servers.len())
            .filter(|_| !new.is_empty())
    }

    async fn copy_windows(
        &self,
        server: &Arc<Server>,
        windows: Vec<Range<u32>>,
    ) -> Result<(), ApiError> {
        let windows = windows.into_iter().flatten().map(WindowId);
        let events: u64 = windows.clone().map(|at| self.plan.windows[at.index()].events).sum();
        let own = server.clone();
        if blocking(move || own.store.cache().free_bytes()).await < FREE_BYTES_AN_EVENT * events {
            return Err(ApiError::unavailable(format!(
                "server {} has little disk free",
                server.id
            )));
        }
        for window in windows {
            for cell in &self.placement.row(window).cells {
                if !self.shelf(window).is_here(server, &cell.shards, self.spare_part(window)) {
                    let sources = self.placement.sources(&server.control.catalogue(), window, cell);
                    let read =
                        Read { window, shards: cell.shards.clone(), part: self.spare_part(window) };
                    self.copy(server, read, &sources, false).await?;
                }
            }
        }
        Ok(())
    }
}
