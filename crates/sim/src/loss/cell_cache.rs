//! Keeps cells from the pass that reads them until the passes that judge them are over.
//!
//! A running job's slices stay, so that its next snapshot reads only the new ones.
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
use super::passes::Reading;
use crate::{Read, SimError};

/// Stands for one run's cells in some columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellsKey {
    pub run: u64,
    pub(super) job: Option<u64>,
    pub(super) reading: [u8; 16],
}

impl CellsKey {
    /// Those of a growing job belong to none of its runs.
    fn of_slices(self) -> Self {
        Self { run: if self.job.is_some() { u64::MAX } else { self.run }, ..self }
    }
}

struct OfSlice {
    key: SliceKey,
    first_shard: u32,
    /// The one that it was read for.
    run: u64,
    /// A chunk for each shard.
    cells: PackedCells,
    /// If a later snapshot can use it.
    reading: Option<Reading>,
}

impl OfSlice {
    fn bytes(&self) -> usize {
        let medians = self.reading.iter().flat_map(|reading| reading.medians.values());
        self.cells.bytes() + medians.map(|series| size_of_val(&series[..])).sum::<usize>()
    }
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
    /// By their places.
    slices: FxHashMap<(usize, u32), Arc<OfSlice>>,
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

    fn slice(&self, key: CellsKey, slice: &SliceKey) -> Option<Arc<OfSlice>> {
        let known = self.with(key.of_slices(), |own| own.slices.get(&slice.place).cloned());
        known.filter(|known| {
            known.key == *slice && (known.run == key.run || known.reading.is_some())
        })
    }

    pub(super) fn reading(&self, key: CellsKey, slice: &SliceKey) -> Option<Reading> {
        self.slice(key, slice)?.reading.clone()
    }

    /// A strip's cells in a slice, as far as that has its shards.
    pub fn get(&self, key: CellsKey, slice: &SliceKey, strip: &Strip) -> Option<PackedCells> {
        let Some(whole) = self.slice(key, slice) else {
            return self.with(key, |own| own.strips.get(strip)?.cells.get(slice).cloned());
        };
        let of_shard = |shard: u32| {
            let chunks = vec![
                whole.cells.chunks.get(shard.checked_sub(whole.first_shard)? as usize)?.clone(),
            ];
            Some(PackedCells { chunks }.only(strip.bundles_in(shard)).chunks)
        };
        Some(PackedCells { chunks: strip.shards().filter_map(of_shard).flatten().collect() })
    }

    pub(super) fn keep_slice(
        &self,
        key: CellsKey,
        slice: &Slice,
        (cells, reading): (PackedCells, Option<Reading>),
    ) {
        let new = OfSlice {
            key: slice.key,
            run: key.run,
            first_shard: slice.shards.start,
            cells,
            reading,
        };
        self.add(key.of_slices(), new.bytes(), |own| {
            own.bytes -=
                own.slices.insert(slice.key.place, new.into()).map_or(0, |old| old.bytes());
        });
    }

    pub(super) fn keep_part(&self, key: CellsKey, place: (&Slice, &Strip), cells: &PackedCells) {
        self.add(key, cells.bytes(), |own| {
            let strip = own.strips.entry(place.1.clone()).or_default();
            strip.bytes += cells.bytes();
            strip.cells.insert(place.0.key, cells.clone());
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
