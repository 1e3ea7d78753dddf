//! The slabs that a server keeps unpacked from one trial to the next, while nothing else needs their memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_sim::{KeptSlab, Pruning};
use serde::{Deserialize, Serialize};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::Server;
use crate::build::Graph;
use crate::memory::{self, Reservation};
use crate::run::kept;
use crate::run::messages::Assignment;

/// What a slab takes for each event and variant: in a loop, and at most.
pub(super) const EVENT_BYTES: Range<u64> = 2..7;
/// For what does not grow with its windows.
const RANK_BYTES: u64 = 400;

/// How a trial's slab is swept.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::run) struct Sweeping {
    /// Whether it is dropped once it has had a start.
    pub is_once: bool,
    /// The cores that wait for each sweep, if the run does. It is then pruned.
    pub waiting_cores: Option<u32>,
}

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

/// Those of one attempt, by pass and windows.
#[derive(Default)]
pub(in crate::run) struct Shelf(Mutex<BTreeMap<(u32, u32, u32), Arc<Unpacked>>>);

impl Shelf {
    /// The place for a slab, unless the server has no room to spare. Its trial then takes the engine.
    pub fn get(
        self: &Arc<Self>,
        (server, graph): (&Arc<Server>, &Arc<Graph>),
        Assignment { pass, task, start, sweeping, .. }: &Assignment,
        variants: usize,
    ) -> Option<Arc<Unpacked>> {
        let (Sweeping { is_once, waiting_cores }, windows) = ((*sweeping)?, &task.windows);
        let (key, mut all) = ((*pass, windows.start, windows.end), self.0.lock());
        let is_last = is_once && start.is_some();
        if let Some(known) = if is_last { all.remove(&key) } else { all.get(&key).cloned() } {
            return Some(known);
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
        // A slab that is unpacked only when its start has come would gain nothing by pruning.
        let pruning = waiting_cores.filter(|_| !is_last).map(Pruning::Cores);
        let scratch = (kept::scratch(server, graph), kept::limit_bytes(server));
        let slab = Arc::new(KeptSlab::new(scratch, most, pruning));
        let new = Arc::new(Unpacked { slab, held: held.into(), _watch: dropped.drop_guard() });
        all.extend((!is_last).then(|| (key, new.clone())));
        Some(new)
    }

    /// The pass has no more trials.
    pub fn clear(&self, pass: u32) {
        self.0.lock().retain(|key, _| key.0 != pass);
    }
}
