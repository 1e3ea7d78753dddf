//! Makes copies of tiles before anyone needs them: second and spare ones after a build, and lost ones again.
//!
//! The placement never changes. A lost holder's **stand-in** follows from it and from who is up, so
//! every server finds the same one, and readers ask it after the holders.
//!
//! A tile's two holders are chosen to even out load, so there are many pairs, and a tenth of a large
//! cluster nearly always includes one. The rest of the first holder's copyset are therefore **spares**,
//! which keep the parts that most runs read. Such a run waits only if a whole copyset is away too.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::{Catalogue, Member, Trace};
use ripplecast_graph::BuildError;
use ripplecast_schedule::Backoff;
use ripplecast_sim::Read;
use ripplecast_store::{COPIES, Era, Owner};
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::ServerId;
use tokio::time::{sleep, timeout};

use super::holders::{Holders, IfAway};
use super::rest::Rest;
use super::tiles::{self, GetTiles, KeepTiles};
use super::{Cell, Graph, Placement, api_error, blocking, holders};
use crate::{Server, lull};

/// A server that restarts is back by then, with its tiles.
const LOST_AFTER: Duration = Duration::from_secs(20);
const NEWEST_TRACES: usize = 128;
const LOOK_EVERY: Duration = Duration::from_secs(2);
const RETRIES: Backoff = Backoff::from_millis(20_000, 600_000);
/// It rests this many times as long as each window took, and gives one up after so long.
const REST: u32 = 2;
const WINDOW_TIMEOUT: Duration = Duration::from_secs(120);
/// While users wait for anything, a copy that is not urgent first waits so long for a lull, and so much more
/// for each of its window's events. That leaves such copies a few percent of a core.
const BUSY_PAUSE: Duration = Duration::from_secs(1);
const BUSY_PAUSE_NS_AN_EVENT: u64 = 2_000;

/// A cell of which a server should have some parts.
struct Share {
    /// By window.
    reads: Vec<Read>,
    sources: Vec<ServerId>,
    is_urgent: bool,
    is_spare: bool,
    /// Whether runs read it here.
    is_main: bool,
}

impl Placement {
    /// A cell's holders, and then a stand-in for each that is down: the next of the first holders,
    /// from its row on, that is up on a machine with no copy.
    pub(super) fn sources(
        &self,
        catalogue: &Catalogue,
        window: WindowId,
        cell: &Cell,
    ) -> Vec<ServerId> {
        let machine = |id: ServerId| {
            catalogue.members.get(&id).filter(|member| member.alive).map(|member| &member.domain)
        };
        let mut sources = cell.holders.clone();
        let (before, after) =
            self.rows.split_at(self.rows.partition_point(|it| it.windows.end <= window.0));
        for _ in cell.holders.iter().filter(|&&id| machine(id).is_none()) {
            let is_apart = |&id: &ServerId| {
                machine(id).is_some_and(|own| sources.iter().all(|&it| machine(it) != Some(own)))
            };
            let next = after.iter().chain(before).flat_map(|row| row.servers()).find(is_apart);
            sources.extend(next);
        }
        sources
    }
}

impl Graph {
    /// The cell's spares: the other two of its first holder's copyset.
    pub fn spares(&self, server: &Server, cell: &Cell) -> Vec<ServerId> {
        let catalogue = server.control.catalogue();
        let era = Era::of(Owner::Trace(self.trace.0), &catalogue.eras);
        let sets = era.map_or(&[][..], |era| &catalogue.eras[era].sets);
        let Some(&first) = cell.holders.first().filter(|_| !sets.is_empty()) else {
            return Vec::new();
        };
        // The few that are in no set lean on one.
        let set = sets.iter().find(|set| set.contains(&first));
        let set = set.unwrap_or(&sets[(first.0 % sets.len() as u64) as usize]);
        let others = set.iter().copied().filter(|&id| id != first).take(COPIES - 1);
        others.filter(|id| !cell.holders.contains(id)).collect()
    }

    /// The last part of a window's tiles that a spare has. Runs read no other, unless they change single events.
    pub(super) fn spare_part(&self, window: WindowId) -> Part {
        match self.plan.windows[window.index()].last_part() {
            Part::Ends => Part::Ends,
            _ => Part::Inputs,
        }
    }

    /// Gets the tiles that this server should have and lacks. Only a lost holder's are built again.
    pub async fn replenish(self: &Arc<Self>, server: &Arc<Server>) -> Result<(), ApiError> {
        let shares = self.shares(server, &server.control.catalogue(), &BTreeMap::new());
        self.copy_built(server, &shares).await?;
        self.add_ends(server, &shares).await
    }

    /// What this server should have. It does not yet stand in for the `awaited`.
    fn shares(
        &self,
        server: &Server,
        catalogue: &Catalogue,
        awaited: &BTreeMap<ServerId, Instant>,
    ) -> Vec<Share> {
        let mut shares = Vec::new();
        for row in &self.placement.rows {
            for cell in &row.cells {
                let sources = self.placement.sources(catalogue, WindowId(row.windows.start), cell);
                let is_lost = |id| !catalogue.is_alive(id) && !awaited.contains_key(&id);
                let has_lost = cell.holders.iter().copied().any(is_lost);
                let keepers = if has_lost { &sources } else { &cell.holders };
                let is_keeper = keepers.contains(&server.id);
                if !is_keeper && !self.spares(server, cell).contains(&server.id) {
                    continue;
                }
                let read = |window: WindowId| {
                    let last = self.plan.windows[window.index()].last_part();
                    let part = if is_keeper { last } else { self.spare_part(window) };
                    Read { window, shards: cell.shards.clone(), part }
                };
                let reads = row.windows.clone().map(WindowId).map(read).collect();
                let is_main = row.main_holder() == Some(server.id);
                shares.push(Share {
                    reads,
                    sources,
                    is_urgent: is_keeper && has_lost,
                    is_spare: !is_keeper,
                    is_main,
                });
            }
        }
        shares.sort_by_key(|share| (!share.is_urgent, share.is_spare, !share.is_main));
        shares
    }

    /// Gets the parts that the build made.
    async fn copy_built(&self, server: &Arc<Server>, shares: &[Share]) -> Result<(), ApiError> {
        let mut outcome = Ok(());
        for share in shares {
            for read in &share.reads {
                let read =
                    Read { part: read.part.min(self.built_part(read.window)), ..read.clone() };
                if self.wants(server, &read, share).await
                    && let Err(error) =
                        self.copy(server, read, &share.sources, share.is_urgent).await
                {
                    outcome = Err(error);
                    break;
                }
            }
        }
        outcome
    }

    /// Gets the ends that the build left out. That is as much work as the build, so it gives way to every job.
    async fn add_ends(&self, server: &Arc<Server>, shares: &[Share]) -> Result<(), ApiError> {
        for (share, read) in shares.iter().flat_map(|share| repeat(share).zip(&share.reads)) {
            if read.part <= self.built_part(read.window) || !self.wants(server, read, share).await {
                continue;
            }
            let tiles = lull::in_lulls(server, || self.fetch(server, read)).await?;
            let own = KeepTiles::new(self.shelf(read.window), read.shards.start, tiles);
            tiles::keep(server.clone(), own).await.map_err(api_error)?;
        }
        Ok(())
    }

    /// Whether this server lacks some tiles, and is to get them. A copy that the build did not count
    /// on is left out if the disk is getting full.
    async fn wants(&self, server: &Arc<Server>, read: &Read, share: &Share) -> bool {
        let is_owed = share.is_urgent || self.rest == Rest::Later && !share.is_spare;
        let (shelf, own, Read { shards, part, .. }) =
            (self.shelf(read.window), server.clone(), read.clone());
        let has_room = move |server: &Server| is_owed || server.store.cache().has_room_to_spare();
        blocking(move || !shelf.is_here(&own, &shards, part) && has_room(&own)).await
    }

    /// A copy that is not urgent gives way to users' work.
    pub(super) async fn copy(
        &self,
        server: &Arc<Server>,
        read: Read,
        sources: &[ServerId],
        is_urgent: bool,
    ) -> Result<(), ApiError> {
        let (shelf, part) = (self.shelf(read.window), read.part);
        if !is_urgent && !lull::is_quiet(server) {
            let events = self.plan.windows[read.window.index()].events * read.shards.len() as u64
                / self.plan.shards.len() as u64;
            let pause = BUSY_PAUSE + Duration::from_nanos(events * BUSY_PAUSE_NS_AN_EVENT);
            timeout(pause, lull::lull(server)).await.ok();
        }
        let begun = Instant::now();
        let tiles = if is_urgent || part > self.built_part(read.window) {
            timeout(WINDOW_TIMEOUT, self.fetch(server, &read))
                .await
                .map_err(ApiError::unavailable)??
        } else {
            let request = GetTiles { shelf, shards: read.shards.clone(), part };
            let others = sources.iter().copied().filter(|&id| id != server.id).collect();
            let missing = async { Err(BuildError::Unavailable("no holder has them".into())) };
            let tiles =
                holders::ask_or(server, Holders::new(others, IfAway::Wait), &request, missing)
                    .await;
            tiles.map_err(api_error)?.into_iter().map(|tile| tile.0).collect()
        };
        let own = KeepTiles::new(shelf, read.shards.start, tiles);
        tiles::keep(server.clone(), own).await.map_err(api_error)?;
        sleep(begun.elapsed() * REST).await;
        Ok(())
    }
}

/// The traces that this server has tiles of and that have had their first run, with their generations.
/// Only the newest and those in use count. Any other's tiles are made again when they are needed.
fn held_traces(server: &Server, catalogue: &Catalogue) -> BTreeSet<(TraceId, u32)> {
    let cache = server.store.cache();
    let newest =
        catalogue.traces.values().rev().filter(|trace| !trace.is_temporary()).take(NEWEST_TRACES);
    let newest = newest.map(|trace| Owner::Trace(trace.id.0)).filter(|&owner| cache.has(owner));
    let traces = newest.chain(cache.owners_in_use()).filter_map(|owner| match owner {
        Owner::Trace(id) => catalogue.traces.get(&TraceId(id)),
        Owner::Run(_) | Owner::Summary(_) => None,
    });
    let is_ready = |it: &&Arc<Trace>| {
        it.has_events()
            && !it.graph.is_empty()
            && !super::is_outdated(it)
            && catalogue.pending_job(it).is_none()
    };
    traces.filter(is_ready).map(|trace| (trace.id, trace.generation())).collect()
}

/// The servers that are gone and have been up since `earlier`, which may not show them as up.
fn gone_between(earlier: &Catalogue, later: &Catalogue) -> Vec<ServerId> {
    let was_up = earlier.members.values().filter(|it| it.alive);
    let is_news = |it: &&Arc<Member>| {
        earlier.members.get(&it.id).is_none_or(|was| was.since_unix_ms != it.since_unix_ms)
    };
    let changed = later.members.values().filter(is_news);
    was_up.chain(changed).map(|it| it.id).filter(|&id| !later.is_alive(id)).collect()
}

/// Looks through each trace that this server has tiles of: soon after its build, and a while after
/// this server has started or another has been lost.
pub(super) async fn keep_replenishing(server: Arc<Server>) {
    server.ready().await;
    let mut known = server.control.catalogue();
    // Until when each server may still return. This one's own entry only brings on a look.
    let down = known.members.values().filter(|it| !it.alive).map(|it| it.id);
    let until = |id| (id, Instant::now() + LOST_AFTER);
    let mut awaited = BTreeMap::from_iter(down.chain([server.id]).map(until));
    // The traces that need no look.
    let (mut settled, mut backoff) = (held_traces(&server, &known), RETRIES);
    let ends_turn = Arc::new(tokio::sync::Mutex::new(()));
    loop {
        sleep(LOOK_EVERY).await;
        server.at_work().await;
        let catalogue = server.control.catalogue();
        if catalogue.members_version != known.members_version {
            awaited.extend(gone_between(&known, &catalogue).into_iter().map(until));
            backoff = RETRIES;
        }
        if awaited.extract_if(.., |_, until| *until <= Instant::now()).count() > 0 {
            settled.clear();
        }
        let held = held_traces(&server, &catalogue);
        // The newest are the most likely to be run.
        for &(trace, _) in held.iter().rev().filter(|it| !settled.contains(it)) {
            let replenish = async {
                let graph = super::graph(&server, trace).await?;
                let shares = graph.shares(&server, &catalogue, &awaited);
                graph.copy_built(&server, &shares).await?;
                // Lost copies of other traces must not wait for this.
                let (own, turn) = (server.clone(), ends_turn.clone());
                server.spawn(async move {
                    let _turn = turn.lock().await;
                    if let Err(error) = graph.add_ends(&own, &shares).await {
                        tracing::info!(%trace, %error, "some ends are left until a run needs them");
                    }
                });
                Ok::<_, ApiError>(())
            };
            if let Err(error) = replenish.await {
                tracing::info!(%trace, %error, "some copies of tiles were not made");
                if error.is_transient() && !awaited.contains_key(&server.id) {
                    awaited.insert(server.id, Instant::now() + backoff.next_pause());
                }
            }
        }
        (settled, known) = (held, catalogue);
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_control::Profile;

    use super::*;

    /// Each member has an id, whether it is up, and since when.
    fn catalogue(members: &[(u64, bool, u64)]) -> Catalogue {
        let mut catalogue = Catalogue::default();
        for &(id, alive, since_unix_ms) in members {
            let id = ServerId(id);
            let (starts, draining, free_disk_bytes, covered, replaced, kernel, machine) =
                Default::default();
            let profile = Profile { id, ..Profile::default() };
            let member = Member {
                profile,
                starts,
                alive,
                draining,
                since_unix_ms,
                free_disk_bytes,
                covered,
                replaced,
                kernel,
                zone: None,
                release: Default::default(),
                domain: String::clone(&machine),
                machine,
            };
            catalogue.members.insert(id, member.into());
        }
        catalogue
    }

    #[test]
    fn a_server_that_came_and_went_between_two_looks_is_awaited_too() {
        let earlier = catalogue(&[(1, true, 1), (2, true, 1), (3, false, 1), (4, false, 1)]);
        let later =
            catalogue(&[(1, true, 1), (2, false, 5), (3, false, 1), (4, false, 5), (5, false, 5)]);
        let gone = BTreeSet::from_iter(gone_between(&earlier, &later));
        assert_eq!(gone, [2, 4, 5].map(ServerId).into());
    }
}
