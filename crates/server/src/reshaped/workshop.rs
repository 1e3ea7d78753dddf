//! Gives the edits of changed graphs their memory, their turns and their threads.
//!
//! No edit begins without the ledger's leave. Runs, questions and surveys get that with their own memory, so their
//! edits never wait for it. Any other reader's wait until a deadline. Each edit goes on threads of its user's, as
//! far behind other work as a run's are.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_net::claim;
use ripplecast_schedule::Cost;
use ripplecast_sim::SimError;
use ripplecast_sim::reshape::{Cache, Handling, Workshop};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::Server;
use crate::build::Graph;
use crate::memory::{self, Edits, Need, QUESTION_WAIT, User};
use crate::pools::Pools;
use crate::run::{self, source_failure, stopping};

/// Edits that nobody has in use take at most this part of `--memory`.
const CACHE_PART: u64 = 4;
/// Small windows have few shards, so several are edited side by side, in up to this part of it.
const SIDE_BY_SIDE_PART: u64 = 16;
/// A survey keeps an edit while it makes the next. That takes about this part of what making it does.
const KEPT_PART: u64 = 4;

#[derive(Default)]
struct Shared {
    tools: OnceLock<(Arc<Cache>, Pools)>,
    /// By [`Graph::key`].
    benches: Mutex<BTreeMap<u64, Weak<Bench>>>,
}

/// Drops all edits but those that are in use.
pub(crate) fn drop_edits(server: &Server) {
    if let Some((cache, _)) = server.state::<Shared>().tools.get() {
        cache.shrink_to(memory::kept_edit_bytes(server) as usize);
    }
}

pub(crate) fn trim(server: &Server, free: fn()) {
    server.state::<Shared>().tools.get().inspect(|(_, pools)| pools.trim(free));
}

/// Its refusal is final only if no other member has the room.
pub(super) fn check_fits(server: &Server, bytes: u64) -> Result<(), ApiError> {
    let fits = memory::check_fits(server, "changing the trace's graph", bytes);
    fits.map_err(|refusal| memory::passing(server, refusal))
}

/// The workshop of one trace's changed graphs on one server.
pub(super) struct Bench {
    server: Weak<Server>,
    runtime: Handle,
    cache: Arc<Cache>,
    pools: Pools,
    threads: usize,
    graph: u64,
    events: u64,
    /// What all its edits take at once.
    bytes: u64,
    /// One for each KiB of that.
    turns: Semaphore,
}

impl Bench {
    pub fn of(server: &Arc<Server>, recorded: &Graph) -> Result<Arc<Self>, ApiError> {
        let (shared, graph) = (server.state::<Shared>(), recorded.key());
        let mut benches = shared.benches.lock();
        if let Some(bench) = benches.get(&graph).and_then(Weak::upgrade) {
            return Ok(bench);
        }
        let (memory_bytes, threads) = (server.config.memory_bytes, server.config.threads.max(1));
        let (cache, pools) = match shared.tools.get() {
            Some(tools) => tools.clone(),
            None => {
                let pools = Pools::with_priority("reshape", (threads, threads), run::PRIORITY);
                let cache = Arc::new(Cache::new((memory_bytes / CACHE_PART) as usize));
                let tools = (cache, pools.map_err(ApiError::unavailable)?);
                shared.tools.get_or_init(|| tools).clone()
            }
        };
        let one_bytes = Handling::Edit.most_bytes(&recorded.plan);
        let at_once = threads.min(recorded.plan.windows.len()) as u64;
        let bytes = (one_bytes * at_once).min(memory_bytes / SIDE_BY_SIDE_PART).max(one_bytes);
        let bench = Arc::new(Self {
            server: Arc::downgrade(server),
            runtime: Handle::current(),
            cache,
            pools,
            threads,
            graph,
            events: recorded.plan.events(),
            bytes,
            turns: Semaphore::new(kib(bytes) as usize),
        });
        benches.retain(|_, other| other.strong_count() > 0);
        benches.insert(graph, Arc::downgrade(&bench));
        Ok(bench)
    }

    pub fn cache(&self) -> Arc<Cache> {
        self.cache.clone()
    }

    /// For a reader that has so many bytes of edits in use.
    pub fn edits(&self, kept_bytes: u64) -> Edits {
        Edits { graph: self.graph, shared_bytes: self.bytes, kept_bytes }
    }

    /// It cannot do with less, so where this exceeds the room, it goes alone.
    pub fn for_survey(&self) -> Need {
        Need { bytes: 0, edits: Some(self.edits(self.bytes / KEPT_PART)) }
    }

    /// What work of so many bytes holds while it goes on.
    async fn admit(&self, bytes: u64) -> Result<impl Sized, ApiError> {
        let server = self.server.upgrade().ok_or_else(stopping::given_up)?;
        let mut held = None;
        if bytes > 0 {
            check_fits(&server, bytes)?;
            let need = Need { bytes: 0, edits: Some(self.edits(0)) };
            let memory = memory::reserve_within(&server, User::Other, need, QUESTION_WAIT).await?;
            // Those who have a turn wait only for threads, and those who have threads for nothing.
            let turn = self.turns.acquire_many(kib(bytes)).await.map_err(ApiError::internal)?;
            let kept_bytes = memory::kept_edit_bytes(&server);
            self.cache.set_limit(kept_bytes.max(server.config.memory_bytes / CACHE_PART) as usize);
            memory::make_room(&server, bytes);
            held = Some((turn, memory));
        }
        Ok(held)
    }
}

fn kib(bytes: u64) -> u32 {
    bytes.div_ceil(1 << 10).try_into().unwrap_or(u32::MAX)
}

impl Workshop for Bench {
    fn threads(&self) -> usize {
        self.threads
    }

    fn run(&self, bytes: u64, work: &mut (dyn FnMut() + Send)) -> Result<(), SimError> {
        let begin = async {
            let held = self.admit(bytes).await?;
            let claim = claim::current().sized(Cost::Build, self.events);
            let seat = claim::scope(claim, self.pools.seat()).await;
            Ok((held, seat.ok_or_else(stopping::given_up)?))
        };
        let (_held, seat) = stopping::wait(&self.runtime, begin).map_err(source_failure)?;
        seat.threads.run(bytes, work)
    }
}
