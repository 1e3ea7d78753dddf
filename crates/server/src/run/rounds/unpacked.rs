//! The slabs that a server keeps unpacked from one round to the next, while nothing else needs their memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_sim::KeptSlab;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::Server;
use crate::build::Graph;
use crate::memory::{self, Reservation};
use crate::run::kept;

/// What a slab takes for each event and variant: in a loop, and at most.
const EVENT_BYTES: Range<u64> = 2..7;
/// For what does not grow with its windows.
const RANK_BYTES: u64 = 400;

pub(in crate::run) struct Unpacked {
    pub slab: Arc<KeptSlab>,
    held: Mutex<Reservation>,
    _watch: DropGuard,
}

impl Unpacked {
    /// Gives back the memory that it has turned out not to need.
    pub fn settle(&self) {
        self.slab.bytes().inspect(|&bytes| self.held.lock().shrink_to(bytes));
    }
}

/// Those of one attempt, by pass and first window.
#[derive(Default)]
pub(in crate::run) struct Shelf(Mutex<BTreeMap<(u32, u32), Arc<Unpacked>>>);

impl Shelf {
    /// The place for a slab, unless the server has no room to spare. Its trial then takes the engine.
    pub fn get(
        self: &Arc<Self>,
        (server, graph): (&Arc<Server>, &Arc<Graph>),
        (pass, variants): (u32, usize),
        windows: &Range<u32>,
    ) -> Option<Arc<Unpacked>> {
        let (key, mut all) = ((pass, windows.start), self.0.lock());
        if let Some(known) = all.get(&key) {
            return Some(known.clone());
        }
        let events: u64 = windows.clone().map(|at| graph.plan.windows[at as usize].events).sum();
        let bytes = |each: u64| {
            (each * events + RANK_BYTES * u64::from(graph.plan.ranks())) * variants as u64
        };
        let room = memory::free_bytes(server) / 2;
        let most =
            Some(bytes(EVENT_BYTES.end).min(room)).filter(|_| bytes(EVENT_BYTES.start) <= room)?;
        let (held, dropped) = (memory::reserve_if_free(server, most)?, CancellationToken::new());
        let (shelf, own, watch) = (Arc::downgrade(self), server.clone(), dropped.clone());
        server.spawn(async move {
            if watch.run_until_cancelled(memory::shortage(&own)).await.is_some() {
                shelf.upgrade().inspect(|shelf| drop(shelf.0.lock().remove(&key)));
            }
        });
        let slab = Arc::new(KeptSlab::new(kept::scratch(server, graph), most));
        let new = Unpacked { slab, held: held.into(), _watch: dropped.drop_guard() };
        Some(all.entry(key).or_insert(new.into()).clone())
    }

    /// The pass has no more rounds.
    pub fn clear(&self, pass: u32) {
        self.0.lock().retain(|key, _| key.0 != pass);
    }
}
