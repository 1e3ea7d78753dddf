//! A server inside this process, behind a blocking interface.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use ripplecast_server::{Config, Ended, Server};
use tokio::runtime::Runtime;

use crate::allocator;

/// Sockets need few threads. Simulation has a pool of its own.
const MAX_IO_THREADS: usize = 8;
/// An idle thread keeps the pages that it has allocated from, which add up to more than the work holds.
const IDLE_THREAD_LASTS: Duration = Duration::from_millis(100);

pub struct Host {
    pub server: Arc<Server>,
    runtime: Runtime,
}

impl Host {
    /// Returns once the server listens. It may still have to catch up.
    pub fn start(config: Config) -> anyhow::Result<Self> {
        raise_file_limit();
        allocator::fit_to(config.memory_bytes);
        let has_peers = !config.is_private;
        let (io_threads, started) = (config.threads.clamp(2, MAX_IO_THREADS), AtomicUsize::new(0));
        // The runtime starts its workers first.
        let name = move || match started.fetch_add(1, Relaxed) < io_threads {
            true => ripplecast_server::IO_THREAD.into(),
            false => "blocking".into(),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .on_thread_start(move || _ = has_peers.then(ripplecast_server::yield_to_control))
            .worker_threads(io_threads)
            .thread_name_fn(name)
            .thread_keep_alive(IDLE_THREAD_LASTS)
            .enable_all()
            .build()
            .context("the server's threads cannot start")?;
        let server =
            runtime.block_on(Server::start(Config { trim_heap: allocator::trim, ..config }))?;
        Ok(Self { server, runtime })
    }

    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        self.runtime.block_on(future)
    }

    /// Waits until the server has caught up.
    pub fn ready(&self) -> anyhow::Result<()> {
        self.block_on(async {
            tokio::select! {
                () = self.server.ready() => Ok(()),
                Ended::Failed(error) = self.server.ended() => Err(error.into()),
            }
        })
    }

    /// Stops serving. The threads end with the process.
    pub fn stop(self) {
        self.runtime.block_on(self.server.stop());
        // Work that is still going is safe to lose, but would panic if its timers went first.
        std::mem::forget(self.runtime);
    }
}

/// A server has sockets to many peers and clients, and the usual soft limit is only 1,024.
pub fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Nofile);
    // If that is refused, the old limit still serves a small cluster.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
