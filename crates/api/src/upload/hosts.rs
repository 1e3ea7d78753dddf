//! Uploads a generated job as the agents on its hosts would, for benchmarks and simulations.
//!
//! Each host has an [`Uploader`] and connections of its own, and none waits for another.

use std::ops::Range;

use ripplecast_trace::{Chunk, ChunkSink, RankDeclaration, RankId, SinkError, TraceHeader};

use super::Uploader;
use crate::{ApiError, Client};

const STACK_BYTES: usize = 256 << 10;

pub struct Hosts {
    name: String,
    first_host: u32,
    ranks_per_host: u32,
    hosts: Vec<(Client, Uploader)>,
}

impl Hosts {
    pub fn new(
        name: &str,
        ranks: Range<u32>,
        ranks_per_host: u32,
        connect: impl Fn() -> Result<Client, ApiError>,
    ) -> Result<Self, ApiError> {
        let host = |_| connect().map(|client| (client.clone(), Uploader::of_agent(client, name)));
        let first_host = ranks.start / ranks_per_host;
        let hosts = (first_host..ranks.end.div_ceil(ranks_per_host)).map(host);
        let hosts = hosts.collect::<Result<_, _>>()?;
        Ok(Self { name: name.into(), first_host, ranks_per_host, hosts })
    }

    /// Has each host send what it has been given, and waits for none.
    pub fn save(&self) -> Result<(), ApiError> {
        self.hosts.iter().try_for_each(|(_, uploader)| uploader.send_open())
    }

    pub fn flush(&self) -> Result<(), ApiError> {
        self.save()?;
        self.hosts.iter().try_for_each(|(_, uploader)| uploader.flush())
    }

    /// All hosts at once send the rest, and ask for the seal as agents do before they remove their spools.
    pub fn end(&self, header: &TraceHeader) -> Result<(), SinkError> {
        self.on_each(|(client, uploader)| {
            uploader.flush().map_err(|error| SinkError(error.to_string()))?;
            let last = Uploader::of_agent(client.clone(), &self.name);
            last.begin(header)?;
            last.is_soon_sealed();
            Ok(())
        })
    }

    fn on_each(
        &self,
        work: impl Fn(&(Client, Uploader)) -> Result<(), SinkError> + Sync,
    ) -> Result<(), SinkError> {
        std::thread::scope(|scope| {
            let start = |host| {
                let work = &work;
                let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
                let started = thread.spawn_scoped(scope, move || work(host));
                started.map_err(|error| SinkError(format!("cannot start a thread: {error}")))
            };
            let threads = Vec::from_iter(self.hosts.iter().map(start));
            threads.into_iter().try_for_each(|thread| thread?.join().expect("no host panics"))
        })
    }

    fn of(&self, rank: RankId) -> &Uploader {
        &self.hosts[(rank.0 / self.ranks_per_host - self.first_host) as usize].1
    }
}

impl ChunkSink for Hosts {
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError> {
        if self.hosts.iter().all(|(_, uploader)| uploader.info().is_some()) {
            return Ok(());
        }
        self.on_each(|(_, uploader)| uploader.begin(header))
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.of(chunk.rank).chunk(chunk)
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        self.of(declaration.rank).declare(declaration)
    }
}
