//! Lets a question fetch many tiles at once, so that their round trips overlap.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_sim::{Checkpoint, Read, SimError, Source};
use ripplecast_tile::WindowId;
use tokio::runtime::Handle;

use crate::Server;
use crate::build::Graph;
use crate::run::{source_failure, stopping};

const FETCHES_AT_ONCE: usize = 16;

pub(super) struct Overlapped {
    pub source: Arc<dyn Source>,
    pub server: Arc<Server>,
    pub graph: Arc<Graph>,
    pub runtime: Handle,
}

impl Source for Overlapped {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.source.read(read)
    }

    fn read_many(&self, reads: &[Read]) -> Result<Vec<Vec<Bytes>>, SimError> {
        let fetches = stream::iter(reads).map(|read| self.graph.fetch(&self.server, read));
        stopping::wait(&self.runtime, fetches.buffered(FETCHES_AT_ONCE).try_collect())
            .map_err(source_failure)
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.source.checkpoint(window)
    }
}
