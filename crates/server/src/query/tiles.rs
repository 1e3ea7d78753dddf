//! Reads a question's tiles: its server's own on the thread that wants them, and many of the others'
//! at once, so that their round trips overlap.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_sim::loss::LossTable;
use ripplecast_sim::{Checkpoint, Read, SimError, Source, Unmended};
use ripplecast_tile::WindowId;
use tokio::runtime::Handle;

use crate::Server;
use crate::build::Graph;
use crate::run::{source_failure, stopping};

const FETCHES_AT_ONCE: usize = 24;
/// After so many reads in a row that each took this long, the disk gets the rest all at once. One
/// alone may only have lost its core.
const SLOW_READS: u32 = 3;
const SLOW_READ: Duration = Duration::from_millis(20);

const LOGGED_READ: Duration = Duration::from_millis(50);

pub(super) struct Overlapped {
    pub source: Arc<dyn Source>,
    pub server: Arc<Server>,
    pub graph: Arc<Graph>,
    pub runtime: Handle,
}

impl Source for Overlapped {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.graph.local(&self.server, read).map_or_else(|| self.source.read(read), Ok)
    }

    fn read_many(&self, reads: &[Read]) -> Result<Vec<Vec<Bytes>>, SimError> {
        let mut slow_reads = 0;
        let here = |read| {
            if slow_reads == SLOW_READS {
                return (read, None);
            }
            let (begun, tiles) = (Instant::now(), self.graph.local(&self.server, read));
            slow_reads = if begun.elapsed() < SLOW_READ { 0 } else { slow_reads + 1 };
            (read, tiles)
        };
        let begun = Instant::now();
        let local = Vec::from_iter(reads.iter().map(here));
        let (from_disk, remote) =
            (begun.elapsed(), local.iter().filter(|own| own.1.is_none()).count());
        let fetches = stream::iter(local).map(|(read, tiles)| async move {
            match tiles {
                Some(tiles) => Ok(tiles),
                None => self.graph.fetch(&self.server, read).await,
            }
        });
        let tiles = stopping::wait(&self.runtime, fetches.buffered(FETCHES_AT_ONCE).try_collect());
        if begun.elapsed() > LOGGED_READ {
            tracing::debug!(target: "table", reads = reads.len(), remote, ?from_disk, took = ?begun.elapsed(), "slow tiles");
        }
        tiles.map_err(source_failure)
    }

    fn table_of(&self, work: &Unmended) -> Result<Option<Arc<LossTable>>, SimError> {
        self.source.table_of(work)
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.source.checkpoint(window)
    }
}
