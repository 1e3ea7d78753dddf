//! Reads a question's tiles: its server's own on the thread that wants them, and many of the others'
//! at once, so that their round trips overlap. A question simulates a window several times, so the programs of
//! one that came from another server are kept.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_memo::Memo;
use ripplecast_sim::loss::LossTable;
use ripplecast_sim::{Checkpoint, Read, SimError, Source, Unmended};
use ripplecast_tile::{Part, WindowId};
use tokio::runtime::Handle;

use super::desk::Desk;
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
    pub desk: Arc<Desk>,
    pub graph: Arc<Graph>,
    /// Its key.
    pub run: u64,
    pub runtime: Handle,
}

/// Every shard's program, by the run's key and the window.
pub(super) type Fetched = Memo<(u64, WindowId), Arc<[Bytes]>>;

impl Overlapped {
    fn here(&self, read: &Read) -> Option<Vec<Bytes>> {
        let fetched = self.desk.fetched.peek(&(self.run, read.window));
        match fetched.filter(|_| read.part == Part::Program) {
            Some(all) => Some(all[read.shards.start as usize..read.shards.end as usize].to_vec()),
            None => self.graph.local(&self.server, read),
        }
    }
}

impl Source for Overlapped {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        if let Some(tiles) = self.here(read) {
            return Ok(tiles);
        }
        let tiles = self.source.read(read)?;
        if read.part == Part::Program && tiles.len() == self.graph.plan.shards.len() {
            let bytes = tiles.iter().map(Bytes::len).sum();
            self.desk.fetched.insert(&(self.run, read.window), tiles[..].into(), bytes);
        }
        Ok(tiles)
    }

    fn read_many(&self, reads: &[Read]) -> Result<Vec<Vec<Bytes>>, SimError> {
        let mut slow_reads = 0;
        let here = |read| {
            if slow_reads == SLOW_READS {
                return (read, None);
            }
            let (begun, tiles) = (Instant::now(), self.here(read));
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
