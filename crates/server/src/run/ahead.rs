//! Fetches several small windows at once for a server that simulates others' windows again.
//!
//! It stands in for a server that has failed or is slow, which may be the only one with some tiles.
//! One by one, each window would cost a round trip to it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use ripplecast_sim::loss::LossTable;
use ripplecast_sim::{Checkpoint, Read, SimError, Source, Unmended};
use ripplecast_tile::WindowId;
use tokio::runtime::Handle;

use super::{source_failure, stopping};
use crate::Server;
use crate::build::Graph;

/// How far it fetches beyond the window that is wanted. A large window outweighs its round trip.
const MOST_WINDOWS: usize = 7;
const MOST_EVENTS: u64 = 500_000;

pub(super) struct Ahead {
    pub source: Arc<dyn Source>,
    pub server: Arc<Server>,
    pub graph: Arc<Graph>,
    pub runtime: Handle,
    /// All that will be simulated.
    pub windows: Vec<Range<u32>>,
    /// Oldest first, until they are read.
    pub fetched: Mutex<VecDeque<(Read, Vec<Bytes>)>>,
}

impl Ahead {
    fn take(&self, read: &Read) -> Option<Vec<Bytes>> {
        let mut fetched = self.fetched.lock();
        let at = fetched.iter().position(|(own, _)| own == read)?;
        fetched.remove(at).map(|(_, tiles)| tiles)
    }

    /// The reads that will probably follow one.
    fn after(&self, read: &Read) -> Vec<Read> {
        let own = self.windows.iter().find(|own| own.contains(&read.window.0));
        let mut events = 0;
        let fits = |window: &WindowId| {
            events += self.graph.plan.windows[window.index()].events;
            events <= MOST_EVENTS
        };
        let later = (read.window.0 + 1..own.map_or(0, |own| own.end)).map(WindowId);
        let later = later.take(MOST_WINDOWS).take_while(fits);
        later.map(|window| Read { window, ..read.clone() }).collect()
    }
}

impl Source for Ahead {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        if let Some(tiles) = self.take(read).or_else(|| self.graph.local(&self.server, read)) {
            return Ok(tiles);
        }
        let (later, fetch) = (self.after(read), |read| self.graph.fetch(&self.server, read));
        let all = try_join_all(later.iter().chain([read]).map(fetch));
        let mut tiles = stopping::wait(&self.runtime, all).map_err(source_failure)?;
        let wanted = tiles.remove(later.len());
        let mut fetched = self.fetched.lock();
        fetched.extend(later.iter().cloned().zip(tiles));
        let unread = fetched.len().saturating_sub(MOST_WINDOWS * self.server.config.threads.max(1));
        fetched.drain(..unread);
        Ok(wanted)
    }

    fn table_of(&self, work: &Unmended) -> Result<Option<Arc<LossTable>>, SimError> {
        self.source.table_of(work)
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.source.checkpoint(window)
    }
}
