//! Collecting traces: it ties the store to the catalogue, and serves uploads.
//!
//! The catalogue sees a trace twice, when it is created and when it is sealed. Chunks and
//! declarations go to the store alone.

mod routes;
mod seal;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_api::{ApiError, RunId, TraceId};
use ripplecast_control::{Catalogue, Command, Trace};
use ripplecast_net::Net;
use ripplecast_store::disk::RealDisk;
use ripplecast_store::{Member, Owner, Seal, SealedTrace, Settings, Standing, Store};

pub use self::routes::routes;
pub(crate) use self::seal::build_needs;
use crate::{Config, Server};

const DRAIN_PERIOD: Duration = Duration::from_secs(1);

/// The trace that was opened last, since one is usually opened many times in a row.
#[derive(Default)]
struct LastOpened(Mutex<Option<SealedTrace>>);

/// Indexes the data folder's packs, which blocks.
pub(crate) fn open_store(config: &Config, net: Net) -> std::io::Result<Store> {
    let disk = |name| RealDisk::open(config.data.join("store").join(name)).map(Arc::new);
    let settings = Settings { single_copy: config.embedded, ..Settings::default() };
    Store::open(disk("packs")?, disk("cache")?, net, settings)
}

pub(crate) fn register(server: &Arc<Server>) {
    let catalogue = server.control.watch();
    server.store.free_when(move |owner| match owner {
        Owner::Trace(id) => catalogue.borrow().trace_is_deleted(TraceId(id)),
        Owner::Run(id) => catalogue.borrow().run_is_deleted(RunId(id)),
    });
    server.spawn(follow_members(server.clone()));
    server.spawn(retire_when_drained(server.clone()));
    server.spawn(seal::seal_whole_traces(server.clone()));
}

/// What sealing fixed, or an error if the trace is still being uploaded.
pub fn seal_of(trace: &Trace) -> Result<Seal, ApiError> {
    postcard::from_bytes(&trace.seal).map_err(|_| {
        ApiError::conflict(format!("the trace {:?} is not sealed", trace.name))
            .cure("finish its upload")
    })
}

impl Server {
    /// A reader for a sealed trace's chunks.
    pub async fn open_trace(&self, trace: &Trace) -> Result<SealedTrace, ApiError> {
        let (seal, last) = (seal_of(trace)?, self.state::<LastOpened>());
        if let Some(opened) = last.0.lock().as_ref().filter(|opened| *opened.seal() == seal) {
            return Ok(opened.clone());
        }
        let opened = self.store.open_trace(&seal).await?;
        Ok(last.0.lock().insert(opened).clone())
    }
}

fn members(catalogue: &Catalogue) -> Vec<Member> {
    let members = catalogue.members.values().map(|member| {
        let standing = match (member.alive, member.draining) {
            (false, _) => Standing::Down,
            (true, true) => Standing::Draining,
            (true, false) => Standing::Up,
        };
        Member { id: member.id, machine: member.machine.clone(), standing }
    });
    members.collect()
}

async fn follow_members(server: Arc<Server>) {
    // Until then, the catalogue may be one from an old disk.
    server.ready().await;
    let mut epoch = 0;
    loop {
        let changed = |c: &Arc<Catalogue>| (c.members_version > epoch).then(|| c.clone());
        let catalogue = server.control.until(changed).await;
        epoch = catalogue.members_version;
        server.store.set_members(epoch, &members(&catalogue));
    }
}

async fn retire_when_drained(server: Arc<Server>) {
    let draining = |c: &Arc<Catalogue>| c.members.get(&server.id)?.draining.then_some(());
    let mut was_drained = false;
    loop {
        server.control.until(draining).await;
        // Twice in a row, since a write that was let in just before the drain may yet land.
        let is_drained = server.store.is_drained();
        if was_drained
            && is_drained
            && let Err(error) = server.control.propose(Command::Retire { server: server.id }).await
        {
            tracing::debug!(%error, "this server is drained, but cannot leave yet");
        }
        was_drained = is_drained;
        tokio::time::sleep(DRAIN_PERIOD).await;
    }
}
