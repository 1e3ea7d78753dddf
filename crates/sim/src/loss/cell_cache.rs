//! Keeps cells from the pass that reads them until the passes that judge them are over.
//!
//! It only saves time. Cells that nobody has are read from the tiles again.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::layout::{Slice, SliceKey, Strip};
use super::levels::EpochLevels;
use super::packing::PackedCells;
use crate::{Read, SimError};

/// Stands for one run's cells in some columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellsKey {
    pub run: u64,
    pub(super) reading: u64,
}

pub type ReadAhead<'a> = Box<dyn Fn(&Read) -> Result<Vec<Bytes>, SimError> + Sync + 'a>;

/// What the parts of a pass can get from other servers. Calls may block.
pub trait Elsewhere: Sync {
    /// For one who reads the programs of some windows shard by shard.
    fn tiles(&self, windows: Range<u32>) -> ReadAhead<'_>;
    /// For each slice, what [`CellCache::get`] gives on a server that has read it.
    fn cells(&self, key: CellsKey, slices: &[&Slice], strip: &Strip) -> Vec<Option<PackedCells>>;
}

#[derive(Default)]
struct Making {
    key: CellsKey,
    bytes: usize,
    /// Each with its first shard, and a chunk for each shard.
    slices: FxHashMap<SliceKey, (u32, Arc<PackedCells>)>,
    strips: FxHashMap<Strip, OfStrip>,
}

#[derive(Default)]
struct OfStrip {
    bytes: usize,
    /// Its part of the slices that are not here.
    cells: FxHashMap<SliceKey, PackedCells>,
    /// By bundle.
    levels: Option<Arc<Vec<EpochLevels>>>,
}

/// When it is full, the cells of the table that was worked on longest ago go first. It drops none of a
/// table's cells for others of the same, since each pass goes through all of them.
pub struct CellCache {
    limit_bytes: usize,
    /// The latest comes last.
    makings: Mutex<VecDeque<Making>>,
}

impl CellCache {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, makings: Mutex::default() }
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Making>> {
        self.makings.lock().expect("no holder panics")
    }

    pub fn retain(&self, is_wanted: impl Fn(u64) -> bool) {
        self.lock().retain(|making| is_wanted(making.key.run));
    }

    fn with<T>(&self, key: CellsKey, take: impl FnOnce(&mut Making) -> Option<T>) -> Option<T> {
        take(self.lock().iter_mut().find(|making| making.key == key)?)
    }

    /// Lets `add` add so many bytes, if there is room for them.
    fn add(&self, key: CellsKey, bytes: usize, add: impl FnOnce(&mut Making)) {
        let mut all = self.lock();
        let own = all.iter().position(|making| making.key == key).and_then(|at| all.remove(at));
        let mut own = own.unwrap_or_else(|| Making { key, ..Making::default() });
        if let Some(room) = self.limit_bytes.checked_sub(own.bytes + bytes) {
            while all.iter().map(|other| other.bytes).sum::<usize>() > room {
                all.pop_front();
            }
            own.bytes += bytes;
            add(&mut own);
        }
        all.extend(Some(own).filter(|own| own.bytes > 0));
    }

    /// A strip's cells in a slice, as far as that has its shards.
    pub fn get(&self, key: CellsKey, slice: &SliceKey, strip: &Strip) -> Option<PackedCells> {
        let Some((first, whole)) = self.with(key, |own| own.slices.get(slice).cloned()) else {
            return self.with(key, |own| own.strips.get(strip)?.cells.get(slice).cloned());
        };
        let of_shard = |shard: u32| {
            let chunks = vec![whole.chunks.get(shard.checked_sub(first)? as usize)?.clone()];
            Some(PackedCells { chunks }.only(strip.bundles_in(shard)).chunks)
        };
        Some(PackedCells { chunks: strip.shards().filter_map(of_shard).flatten().collect() })
    }

    pub(super) fn keep_slice(&self, key: CellsKey, slice: &Slice, cells: PackedCells) {
        self.add(key, cells.bytes(), |own| {
            let known = own.slices.insert(slice.key.clone(), (slice.shards.start, cells.into()));
            own.bytes -= known.map_or(0, |(_, cells)| cells.bytes());
        });
    }

    pub(super) fn keep_part(&self, key: CellsKey, place: (&Slice, &Strip), cells: &PackedCells) {
        self.add(key, cells.bytes(), |own| {
            let strip = own.strips.entry(place.1.clone()).or_default();
            strip.bytes += cells.bytes();
            strip.cells.insert(place.0.key.clone(), cells.clone());
        });
    }

    pub(super) fn keep_levels(&self, key: CellsKey, strip: &Strip, levels: Vec<EpochLevels>) {
        let bytes = levels.iter().map(EpochLevels::bytes).sum();
        self.add(key, bytes, |own| {
            let strip = own.strips.entry(strip.clone()).or_default();
            (strip.bytes, strip.levels) = (strip.bytes + bytes, Some(levels.into()));
        });
    }

    pub(super) fn levels(&self, key: CellsKey, strip: &Strip) -> Option<Arc<Vec<EpochLevels>>> {
        self.with(key, |own| own.strips.get(strip)?.levels.clone())
    }

    pub(super) fn forget_strip(&self, key: CellsKey, strip: &Strip) {
        self.with(key, |own| own.strips.remove(strip).inspect(|gone| own.bytes -= gone.bytes));
    }
}
