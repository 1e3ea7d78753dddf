//! Tiles with the run's scenario applied, which take no simulation.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use ripplecast_sim::{Priced, Read, SimError};
use ripplecast_tile::{Decoder, Part, RegionId, ShardId, Tile, WindowId};

use crate::{Result, Run};

/// So many tiles are fetched side by side.
const READS_AT_ONCE: usize = 32;

#[derive(Debug)]
pub(crate) struct Sheet {
    pub tile: Tile,
    pub priced: Priced,
}

impl Run {
    pub(crate) fn sheet(&self, window: WindowId, shard: ShardId) -> Result<Arc<Sheet>> {
        self.keep_sheet((window, shard), || match self.expanded_tile(window, shard) {
            Some(tile) => Ok(tile),
            None => self.decode(&self.read_tiles(&[window], shard, Part::Detail)?[0]),
        })
    }

    /// A sheet past the cache, for a sweep that would empty it.
    pub(crate) fn read_sheet(&self, window: WindowId, shard: ShardId) -> Result<Sheet> {
        self.go_on()?;
        let tile = self.replayer.tile(window, shard)?;
        Ok(Sheet { priced: self.replayer.priced((window, shard), &tile)?, tile })
    }

    /// Hands over a shard's sheets in some windows, in order. It may leave out those that have no region that is wanted.
    pub(crate) fn each_sheet(
        &self,
        (windows, shard): (Range<u32>, ShardId),
        is_wanted: impl Fn(RegionId) -> bool,
        mut take: impl FnMut(WindowId, &Sheet),
    ) -> Result<()> {
        let mut decoder = Decoder::default();
        for batch in &windows.map(WindowId).chunks(READS_AT_ONCE) {
            let batch = Vec::from_iter(batch);
            let is_known = |&window: &WindowId| {
                self.known_sheet(window, shard).is_some()
                    || self
                        .known_view(window.0)
                        .is_some_and(|it| it.detail.expanded(shard).is_some())
            };
            let (known, mut unread): (Vec<_>, Vec<_>) = batch.iter().copied().partition(is_known);
            if unread.len() > 1 {
                let programs = self.read_tiles(&unread, shard, Part::Program)?;
                for (window, tile) in std::mem::take(&mut unread).into_iter().zip(programs) {
                    let program = decoder.program(shard, &tile).map_err(SimError::from)?;
                    let has_any = program.wiring.classes.iter().any(|it| is_wanted(it.region));
                    unread.extend(has_any.then_some(window));
                }
            }
            let tiles = self.read_tiles(&unread, shard, Part::Detail)?;
            for window in batch {
                if let Ok(at) = unread.binary_search(&window) {
                    take(window, &*self.keep_sheet((window, shard), || self.decode(&tiles[at]))?);
                } else if known.contains(&window) {
                    take(window, &*self.sheet(window, shard)?);
                }
            }
        }
        Ok(())
    }

    /// For one who will probably want the tile's times too, if its window has been simulated.
    pub(crate) fn with_tile<T>(
        &self,
        window: WindowId,
        shard: ShardId,
        take: impl FnOnce(&Tile) -> T,
    ) -> Result<T> {
        Ok(match self.known_view(window.0) {
            Some(view) => take(&view.detail.shard(shard)?.tile),
            None => take(&self.sheet(window, shard)?.tile),
        })
    }

    fn expanded_tile(&self, window: WindowId, shard: ShardId) -> Option<Tile> {
        Some(self.known_view(window.0)?.detail.expanded(shard)?.tile.clone())
    }

    fn read_tiles(&self, windows: &[WindowId], shard: ShardId, part: Part) -> Result<Vec<Bytes>> {
        self.go_on()?;
        let read = |&window: &WindowId| Read { window, shards: shard.0..shard.0 + 1, part };
        let tiles = self.replayer.source().read_many(&Vec::from_iter(windows.iter().map(read)))?;
        let only =
            |mut own: Vec<Bytes>| own.pop().ok_or(SimError::Inconsistent("no such tile").into());
        tiles.into_iter().map(only).collect()
    }

    fn decode(&self, tile: &Bytes) -> Result<Tile> {
        Ok(self.workspaces.decode(tile)?)
    }
}
