//! Keeps cells from the pass that reads them until the passes that judge them are over.
//!
//! A running job's bands stay, so that its next snapshot reads only the new ones.
//!
//! It only saves time. Cells that nobody has are read from the tiles again.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::growing::Lasting;
use super::layout::{Band, BandKey, Cohort};
use super::levels::EpochLevels;
use super::packing::PackedCells;
use crate::{Read, SimError};

/// Stands for one run's cells in some columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellsKey {
    pub run: u64,
    pub(super) job: Option<u64>,
    pub(super) reading: [u8; 16],
}

const NO_RUN: u64 = u64::MAX;

impl CellsKey {
    pub(super) fn lasting(reading: [u8; 16]) -> Self {
        Self { run: NO_RUN, job: None, reading }
    }

    /// That of the same cells' differences from the recording's.
    pub(super) fn of_differences(self) -> Self {
        Self { reading: self.reading.map(|byte| !byte), ..self }
    }

    /// Those of a growing job belong to none of its runs.
    fn of_bands(self) -> Self {
        Self { run: if self.job.is_some() { NO_RUN } else { self.run }, ..self }
    }
}

struct OfBand {
    key: BandKey,
    first_shard: u32,
    /// The one that it was read for.
    run: u64,
    /// A chunk for each shard.
    cells: PackedCells,
    /// Whether a later snapshot can use it.
    is_lasting: bool,
}

pub type ReadAhead<'a> = Box<dyn Fn(&Read) -> Result<Vec<Bytes>, SimError> + Sync + 'a>;

/// What the parts of a pass can get from other servers. Calls may block.
pub trait Elsewhere: Sync {
    /// For one who reads the programs of some windows shard by shard.
    fn tiles(&self, windows: Range<u32>) -> ReadAhead<'_>;
    /// For each band, what [`CellCache::get`] gives on a server that has read it.
    fn cells(&self, key: CellsKey, bands: &[&Band], cohort: &Cohort) -> Vec<Option<PackedCells>>;
    /// May put a cohort's cells on this server's disk, where they outlast the cache.
    fn save(&self, _name: [u8; 16], _cells: CohortCells) {}
    fn load(&self, _name: [u8; 16]) -> CohortCells {
        Vec::new()
    }
}

/// A cohort's part of some bands.
pub type CohortCells = Vec<(BandKey, PackedCells)>;

#[derive(Default)]
struct Making {
    key: CellsKey,
    bytes: usize,
    /// By their places.
    bands: FxHashMap<(usize, u32), Arc<OfBand>>,
    cohorts: FxHashMap<Cohort, OfCohort>,
}

#[derive(Default)]
struct OfCohort {
    bytes: usize,
    /// Its part of the bands that are not here.
    cells: FxHashMap<BandKey, PackedCells>,
    /// By bundle.
    levels: Option<Arc<Vec<EpochLevels>>>,
}

/// When it is full, the cells of the table that was worked on longest ago go first. It drops none of a
/// table's cells for others of the same, since each pass goes through all of them.
pub struct CellCache {
    limit_bytes: usize,
    /// The latest comes last.
    makings: Mutex<VecDeque<Making>>,
    /// It has a quarter as much room, beside the limit.
    pub(super) lasting: Lasting,
}

impl CellCache {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, makings: Mutex::default(), lasting: Lasting::new(limit_bytes / 4) }
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Making>> {
        self.makings.lock().expect("no holder panics")
    }

    pub fn retain(&self, is_wanted: impl Fn(u64) -> bool) {
        self.lock().retain(|making| is_wanted(making.key.run));
        if !is_wanted(NO_RUN) {
            self.lasting.clear();
        }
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

    fn band(&self, key: CellsKey, band: &BandKey) -> Option<Arc<OfBand>> {
        let known = self.with(key.of_bands(), |own| own.bands.get(&band.place).cloned());
        known.filter(|known| known.key == *band && (known.run == key.run || known.is_lasting))
    }

    /// A cohort's cells in a band, as far as that has its shards.
    pub fn get(&self, key: CellsKey, band: &BandKey, cohort: &Cohort) -> Option<PackedCells> {
        let Some(whole) = self.band(key, band) else {
            return self.with(key, |own| own.cohorts.get(cohort)?.cells.get(band).cloned());
        };
        let of_shard = |shard: u32| {
            let chunks = vec![
                whole.cells.chunks.get(shard.checked_sub(whole.first_shard)? as usize)?.clone(),
            ];
            Some(PackedCells { chunks }.only(cohort.bundles_in(shard)).chunks)
        };
        Some(PackedCells { chunks: cohort.shards().filter_map(of_shard).flatten().collect() })
    }

    pub(super) fn keep_band(
        &self,
        key: CellsKey,
        band: &Band,
        (cells, is_lasting): (PackedCells, bool),
    ) {
        let new = OfBand {
            key: band.key,
            run: key.run,
            first_shard: band.shards.start,
            cells,
            is_lasting,
        };
        // A growing job's earlier cells are seldom wanted again, so they make way for its new ones.
        let is_full = |own: &Making| own.bytes + new.cells.bytes() > self.limit_bytes;
        self.with(key.of_bands(), |own| {
            key.job.filter(|_| is_full(own))?;
            own.bands.retain(|_, old| old.run == key.run);
            own.bytes = own.bands.values().map(|kept| kept.cells.bytes()).sum();
            Some(())
        });
        self.add(key.of_bands(), new.cells.bytes(), |own| {
            own.bytes -=
                own.bands.insert(band.key.place, new.into()).map_or(0, |old| old.cells.bytes());
        });
    }

    pub(super) fn keep_part(&self, key: CellsKey, place: (&BandKey, &Cohort), cells: &PackedCells) {
        self.add(key, cells.bytes(), |own| {
            let cohort = own.cohorts.entry(place.1.clone()).or_default();
            cohort.bytes += cells.bytes();
            cohort.cells.insert(*place.0, cells.clone());
        });
    }

    pub(super) fn parts(&self, key: CellsKey, cohort: &Cohort) -> Option<CohortCells> {
        self.with(key, |own| Some(own.cohorts.get(cohort)?.cells.clone().into_iter().collect()))
    }

    pub(super) fn has_parts(&self, key: CellsKey, cohort: &Cohort) -> bool {
        self.with(key, |own| own.cohorts.get(cohort).map(drop)).is_some()
    }

    pub(super) fn keep_levels(&self, key: CellsKey, cohort: &Cohort, levels: Vec<EpochLevels>) {
        let bytes = levels.iter().map(EpochLevels::bytes).sum();
        self.add(key, bytes, |own| {
            let cohort = own.cohorts.entry(cohort.clone()).or_default();
            (cohort.bytes, cohort.levels) = (cohort.bytes + bytes, Some(levels.into()));
        });
    }

    pub(super) fn levels(&self, key: CellsKey, cohort: &Cohort) -> Option<Arc<Vec<EpochLevels>>> {
        self.with(key, |own| own.cohorts.get(cohort)?.levels.clone())
    }

    pub(super) fn forget_cohort(&self, key: CellsKey, cohort: &Cohort) {
        self.with(key, |own| own.cohorts.remove(cohort).inspect(|gone| own.bytes -= gone.bytes));
    }
}
