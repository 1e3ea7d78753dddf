//! Collecting traces: it ties the store to the catalogue, and serves uploads.
//!
//! The catalogue changes when a trace is created, closed and sealed. Chunks and declarations go to
//! the store alone.

mod routes;
mod save;
mod seal;
mod turns;
mod warrant;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::{Caller, Catalogue, Command, Trace};
use ripplecast_memo::Bounded;
use ripplecast_net::Net;
use ripplecast_store::{BlobRef, Health, Owner, Reserved, Seal, SealedTrace, Settings, Store};

pub(crate) use self::routes::parse_hash;
pub use self::routes::routes;
pub(crate) use self::seal::{build_needs, seal};
pub(crate) use self::warrant::REVOCATION_WAIT;
use crate::memory::{self, User};
use crate::{Config, Folder, Server};

/// The parts of `--memory` for the loaded indexes of packs, and for the tallies of all others.
const INDEX_PART: u64 = 8;
const TALLY_PART: u64 = 3;
/// That for the uploads under way, and again for their copies from others. One full batch always fits.
const UPLOAD_PART: u64 = 8;
const LEAST_UPLOAD_BYTES: u64 = 48 << 20;
const DRAIN_PERIOD: Duration = Duration::from_secs(1);

/// The trace that was opened last, since one is usually opened many times in a row. Snapshots list
/// few chunks, and are built side by side, so there is room for so many of them.
type LastOpened = Bounded<BlobRef, SealedTrace, OPEN_SNAPSHOTS>;
const OPEN_SNAPSHOTS: usize = 64;

/// Indexes the data folder's packs, which blocks.
pub(crate) fn open_store(config: &Config, folder: &Folder, net: Net) -> std::io::Result<Store> {
    let mut settings = Settings { single_copy: config.embedded, ..Settings::default() };
    settings.threads = config.threads.max(1);
    settings.index_bytes = settings.index_bytes.min(config.memory_bytes / INDEX_PART);
    let upload_bytes = (config.memory_bytes / UPLOAD_PART).max(LEAST_UPLOAD_BYTES);
    settings.admitted_bytes = upload_bytes.min(settings.admitted_bytes.into()) as u32;
    if config.unloads_eagerly {
        (settings.index_bytes, settings.idle_sweeps) = (0, 0);
    }
    let watch = Arc::new(crate::stuck::Watch::default());
    let cache = watch.over(folder.cache.clone());
    net.fall_silent_while(move || watch.is_stuck());
    Store::open_with_roll(
        folder.packs.clone(),
        cache,
        folder.roll.clone(),
        folder.spare.clone(),
        net,
        settings,
    )
}

pub(crate) fn register(server: &Arc<Server>) {
    let catalogue = server.control.watch();
    server.store.free_when(move |owner| catalogue.borrow().may_free(owner));
    let catalogue = server.control.watch();
    server.store.evict_when(move |owner| {
 matches!(owner, Owner::Trace(id) if has_no_tiles_in_use(&catalogue.borrow(), TraceId(id)))
});
    let catalogue = server.control.watch();
    server.store.foreign_when(move |owner| !catalogue.borrow().has_issued(owner));
    let control = server.control.clone();
    server.store.keep_spare_room(move || {
        control.catalogue().traces.uploading().map(|trace| Owner::Trace(trace.id.0)).collect()
    });
    let weak = Arc::downgrade(server);
    server.store.reserve_with(move |bytes| {
        let server = weak.clone();
        Box::pin(async move {
            let Some(server) = server.upgrade() else { return Box::new(()) as Reserved };
            Box::new(memory::reserve(&server, User::Other, bytes).await)
        })
    });
    warrant::register(server);
    server.control.govern(&server.store);
    server.spawn(retire_when_drained(server.clone()));
    server.spawn(crate::backup::audit_after_damage(server.clone()));
    server.spawn(seal::seal_whole_traces(server.clone()));
}

/// Snapshots keep most of their tiles under their job's trace.
fn has_no_tiles_in_use(catalogue: &Catalogue, id: TraceId) -> bool {
    catalogue.trace_is_deleted_or_expired(id)
        && !catalogue.snapshots_of(id).any(|it| it.has_events())
}

/// What sealing fixed, or an error if the trace is still being uploaded.
pub fn seal_of(trace: &Trace) -> Result<Seal, ApiError> {
    trace.check_has_events()?;
    trace.sealed().ok_or_else(|| trace.not_ready())
}

/// What may be only on servers that are down.
#[derive(Default)]
pub(crate) struct Unreachable {
    /// Of sealed traces.
    pub chunks: u64,
    /// Nothing says how many chunks these have.
    pub open_traces: u64,
}

pub(crate) fn unreachable(catalogue: &Catalogue, health: &Health) -> Unreachable {
    let Some(reachable) = &health.reachable_chunks else { return Unreachable::default() };
    let sealed = catalogue.sealed_chunks();
    let open_traces = catalogue.traces.uploading().filter(|trace| trace.is_open()).count() as u64;
    let missing =
        |(owner, chunks): (_, u64)| chunks.saturating_sub(*reachable.get(&owner).unwrap_or(&0));
    Unreachable { chunks: sealed.into_iter().map(missing).sum(), open_traces }
}

/// How many chunks each open trace has at least.
pub(crate) fn uploads(
    catalogue: &Catalogue,
    by: &Caller,
    health: &Health,
) -> BTreeMap<String, u64> {
    let counted = |trace: &Arc<Trace>| {
        let chunks = health.stock.as_ref()?.chunks.get(&Owner::Trace(trace.id.0))?;
        Some((trace.name.clone(), *chunks))
    };
    catalogue.uploads_for(by).filter_map(counted).collect()
}

impl Server {
    /// Refuses new data if the cluster has no second machine for it, not even one that is down.
    pub(crate) fn check_has_peer(&self, catalogue: &Catalogue) -> Result<(), ApiError> {
        if !catalogue.is_on_one_machine() || self.config.embedded {
            return Ok(());
        }
        Err(ApiError::conflict("saving data needs servers on 2 machines, and this cluster has 1")
            .cure(ApiError::SECOND_MACHINE))
    }

    /// Refuses a new trace or run once what this server stores takes too much of its memory.
    pub(crate) fn check_may_store_more(&self) -> Result<(), ApiError> {
        let (usage, limit) =
            (self.store.standing_memory_bytes(), self.config.memory_bytes / TALLY_PART);
        if usage <= limit {
            return Ok(());
        }
        let resource = "bytes of memory for listing what one server stores".into();
        Err(ApiError::full(ripplecast_api::Refusal {
            resource,
            usage,
            limit,
            request: 1,
            retry_after_ms: None,
        })
        .cure("delete old runs or traces, add servers, or give them more --memory"))
    }

    /// A reader for a sealed trace's chunks.
    pub async fn open_trace(&self, trace: &Trace) -> Result<SealedTrace, ApiError> {
        let (seal, last) = (seal_of(trace)?, self.state::<LastOpened>());
        if let Some(opened) = last.peek(&seal.root).filter(|opened| *opened.seal() == seal) {
            return Ok(opened);
        }
        let opened = self.store.open_trace_from(&seal, &self.read_hot(seal.root).await?)?;
        let weight = if trace.is_temporary() { 1 } else { OPEN_SNAPSHOTS / 2 + 1 };
        last.insert(&seal.root, opened.clone(), weight);
        Ok(opened)
    }
}

async fn retire_when_drained(server: Arc<Server>) {
    let draining =
        |c: &Arc<Catalogue>| c.members.get(&server.id)?.draining.then_some(c.members_version);
    loop {
        server.store.reach(server.control.until(draining).await).await;
        if server.store.is_drained()
            && let Err(error) = server.control.propose(Command::Retire { server: server.id }).await
        {
            tracing::debug!(%error, "this server is drained, but cannot leave yet");
        }
        tokio::time::sleep(DRAIN_PERIOD).await;
    }
}
