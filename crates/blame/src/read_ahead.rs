//! Fetches programs in blocks for a reader that goes through some windows one shard at a time.
//!
//! Such a reader would otherwise wait out a round trip for every tile. A block has several shards
//! only once the reader has gone from one shard to the next, so a few shards read nothing in vain.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_sim::{Checkpoint, Read, SimError, Source};
use ripplecast_tile::{GraphPlan, Part, WindowId};
use rustc_hash::FxHashMap;

/// A block has at most so many windows, and so many events of one shard, which one thread reads.
/// An epoch of the loss table should fit, or each of its tiles is fetched by itself.
const MOST_WINDOWS: u64 = 160;
const SHARD_EVENTS: u64 = 4_000_000;
const BLOCK_EVENTS: u64 = 8_000_000;

pub(crate) struct ReadAhead {
    source: Arc<dyn Source>,
    windows: Range<u32>,
    block_windows: u32,
    block_shards: usize,
    fetched: Mutex<Fetched>,
}

struct Fetched {
    /// By shard.
    is_begun: Vec<bool>,
    /// By window and shard, until they are read.
    tiles: FxHashMap<(u32, u32), Bytes>,
}

impl ReadAhead {
    pub fn new(source: Arc<dyn Source>, plan: &GraphPlan, windows: Range<u32>) -> Self {
        let events: u64 = windows.clone().map(|at| plan.windows[at as usize].events).sum();
        let (count, shard_events) = (windows.len() as u64, events / plan.shards.len() as u64 + 1);
        let block_windows = (SHARD_EVENTS * count / shard_events).clamp(1, MOST_WINDOWS);
        let block_shards = if block_windows < count { 1 } else { BLOCK_EVENTS / shard_events };
        let (is_begun, tiles) = (vec![false; plan.shards.len()], FxHashMap::default());
        Self {
            source,
            windows,
            block_windows: block_windows as u32,
            block_shards: block_shards.max(1) as usize,
            fetched: Mutex::new(Fetched { is_begun, tiles }),
        }
    }

    fn program(&self, window: u32, shard: u32) -> Result<Bytes, SimError> {
        let (mut fetched, at) = (self.fetched.lock(), shard as usize);
        if let Some(tile) = fetched.tiles.remove(&(window, shard)) {
            return Ok(tile);
        }
        let is_in_turn = at >= 2 && fetched.is_begun[at - 2..=at] == [true, true, false];
        let later = fetched.is_begun[at + 1..].iter().take(self.block_shards - 1);
        let end = at + 1 + later.take_while(|&&is_begun| is_in_turn && !is_begun).count();
        fetched.is_begun[at..end].fill(true);
        drop(fetched);

        let windows = window..self.windows.end.min(window + self.block_windows);
        let read =
            |own| Read { window: WindowId(own), shards: shard..end as u32, part: Part::Program };
        let block = self.source.read_many(&Vec::from_iter(windows.clone().map(read)))?;
        let tiles = &mut self.fetched.lock().tiles;
        for (window, own) in windows.zip(block) {
            tiles.extend((shard..).map(|shard| (window, shard)).zip(own));
        }
        tiles.remove(&(window, shard)).ok_or(SimError::Inconsistent("no such tile"))
    }
}

impl Source for ReadAhead {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        let is_one_program = read.part == Part::Program && read.shards.len() == 1;
        match is_one_program && self.windows.contains(&read.window.0) {
            true => Ok(vec![self.program(read.window.0, read.shards.start)?]),
            false => self.source.read(read),
        }
    }

    fn read_many(&self, reads: &[Read]) -> Result<Vec<Vec<Bytes>>, SimError> {
        self.source.read_many(reads)
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.source.checkpoint(window)
    }
}
