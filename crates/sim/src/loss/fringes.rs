//! A band's *fringes*: those of its windows that lie on other servers.
//!
//! Their holders read them in a pass of their own, and the band's reader adds their cells to those of its other
//! windows. Cells take a small part of the room of their tiles. The sums are exact if no piece, transfer or
//! run of polls goes on from one holder's windows into the next's. Otherwise, or if a fringe is lost, the
//! band is read whole from its tiles.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, ShardId};

use super::cell_cache::CellsKey;
use super::cells::{Bundle, Cells, Hints};
use super::layout::{Band, BandKey, Cohort, Homes};
use super::packing::{PackedCells, Unpacking, pack};
use super::passes::{CellStore, Pass, Reading, hash};
use crate::SimError;
use crate::model::Rules;
use crate::work::WorkSource;

impl Band {
    /// Those that the holder of its middle window lacks, if cuts divide them from the rest. They ascend.
    fn fringes(&self, plan: &GraphPlan, bounds: &[u32]) -> Vec<Self> {
        let Range { start, end } = self.windows;
        let inner = &bounds
            [bounds.partition_point(|&at| at <= start)..bounds.partition_point(|&at| at < end)];
        if !inner.iter().all(|&at| plan.windows[at as usize - 1].cut) {
            return Vec::new();
        }
        let ends = [start].into_iter().chain(inner.iter().copied()).chain([end]);
        let held = ends.tuple_windows().map(|(first, end)| first..end);
        let others = held.filter(|own| !own.contains(&start.midpoint(end - 1)));
        others.map(|windows| Self { windows, ..self.clone() }).collect()
    }
}

/// Each with the key of its band. There are none unless they are worth a pass.
pub(super) fn of_bands(plan: &GraphPlan, homes: &Homes, bands: &[Band]) -> Vec<(BandKey, Band)> {
    let each = bands.iter().flat_map(|band| band.fringes(plan, &homes.bounds));
    let numbered = each.enumerate().map(|(at, fringe)| {
        (fringe.key, Band { key: BandKey { place: (at, 0), hash: None }, ..fringe })
    });
    let all = numbered.collect_vec();
    let windows = all.iter().flat_map(|own| own.1.windows.clone());
    let events: u64 = windows.map(|at| plan.windows[at as usize].events).sum();
    let readers = homes.servers.min(bands.len()) as u64;
    let are_worth_it = homes.are_far_apart && events >= 2 * homes.least_events * readers;
    if are_worth_it { all } else { Vec::new() }
}

/// The cells of one band's fringes.
pub(super) struct Fringes<'a> {
    /// The band without them.
    pub core: Band,
    whole: &'a Band,
    /// Each one's first window, and its cells in the run and in the recording. The latter may be left out.
    all: Vec<(u32, [PackedCells; 2])>,
}

impl Cells<'_> {
    /// Whether those of some of a band's windows are what they add to the band's.
    fn can_be_added(&self, windows: &Range<u32>, end: u32) -> bool {
        !self.is_widened && !self.hints.has_polls && (self.has_ended || windows.end == end)
    }
}

impl Pass {
    fn fringes_key(&self, store: CellStore<'_>, of_recording: bool) -> CellsKey {
        let key = self.cells_key(store);
        CellsKey { reading: hash(&(key.reading, "fringes", of_recording)), ..key }
    }

    /// Whether each of the cells that a fringe keeps are the recording's.
    fn kinds_of_cells(&self) -> &'static [bool] {
        if self.sends_differences { &[false, true] } else { &[false] }
    }

    /// Keeps its cells, if they can be added. Its band's windows end at `end`.
    pub(super) fn read_fringe(
        &self,
        source: &WorkSource<'_>,
        (fringe, end): (&Band, u32),
        store: CellStore<'_>,
    ) -> Result<Reading, SimError> {
        let recorded = Rules::none(source.plan());
        let of_shard = |shard| {
            source.with_kept_tiles(|source| {
                let of_kind = |&of_recording: &bool| {
                    let rules = if of_recording { &recorded } else { source.rules };
                    let source = WorkSource { rules, ..*source };
                    let cells = self.cells(&source, fringe, ShardId(shard))?;
                    let can_be_added = cells.can_be_added(&fringe.windows, end);
                    Ok(can_be_added.then(|| (pack(&cells.bundles), cells.hints)))
                };
                self.kinds_of_cells()
                    .iter()
                    .map(of_kind)
                    .collect::<Result<Option<Vec<_>>, SimError>>()
            })
        };
        let shards: Option<Vec<_>> =
            fringe.shards.clone().into_par_iter().map(of_shard).collect::<Result<_, _>>()?;
        let Some(shards) = shards else { return Ok(Reading::default()) };
        for (at, &of_recording) in self.kinds_of_cells().iter().enumerate() {
            let cells =
                PackedCells { chunks: shards.iter().map(|own| own[at].0.clone()).collect() };
            store.cache.keep_band(self.fringes_key(store, of_recording), fringe, (cells, false));
        }
        let mut hints = Hints::default();
        shards.into_iter().for_each(|mut own| hints.merge(own.swap_remove(0).1));
        let readers = Vec::from_iter(store.server.map(|server| (fringe.key, server)));
        Ok(Reading { hints, readers, ..Reading::default() })
    }

    /// `None` unless the band has fringes, and all can be had.
    pub(super) fn fetch_fringes<'a>(
        &self,
        whole: &'a Band,
        store: CellStore<'_>,
    ) -> Option<Fringes<'a>> {
        let own = self.fringes.iter().filter(|it| it.0 == whole.key).map(|it| &it.1).collect_vec();
        let (elsewhere, cohort) =
            (store.elsewhere.filter(|_| !own.is_empty())?, Cohort::of_shards(&whole.shards));
        let mut all =
            Vec::from_iter(own.iter().map(|it| (it.windows.start, <[PackedCells; 2]>::default())));
        for &of_recording in self.kinds_of_cells() {
            let mut fetched =
                elsewhere.cells(self.fringes_key(store, of_recording), &own, &cohort).into_iter();
            for (_, both) in &mut all {
                let cells = fetched.next()??;
                assert_eq!(cells.chunks.len(), whole.shards.len(), "each shard has one chunk");
                both[usize::from(of_recording)] = cells;
            }
        }
        let mut core = whole.clone();
        let middle = core.windows.start.midpoint(core.windows.end - 1);
        for Band { windows, .. } in own {
            match windows.start > middle {
                true => core.windows.end = core.windows.end.min(windows.start),
                false => core.windows.start = windows.end,
            }
        }
        Some(Fringes { core, whole, all })
    }
}

impl Fringes<'_> {
    /// A shard's cells in the whole band, given those in its core. `None` if they cannot be added.
    pub fn add_to<'a>(
        &self,
        mut core: Cells<'a>,
        shard: ShardId,
        of_recording: bool,
    ) -> Option<Cells<'a>> {
        core.can_be_added(&self.core.windows, self.whole.windows.end).then_some(())?;
        let (earlier, later) =
            self.all.split_at(self.all.partition_point(|it| it.0 < self.core.windows.start));
        for (first, both) in earlier.iter().rev().chain(later) {
            let chunk = &both[usize::from(of_recording)].chunks
                [(shard.0 - self.whole.shards.start) as usize];
            let fringe = PackedCells { chunks: vec![chunk.clone()] };
            for (sums, packed) in core.bundles.iter_mut().zip_eq(fringe.bundles()) {
                let mut bundle =
                    Bundle { ranks: sums.ranks, peers: Vec::new(), blocks: Vec::new() };
                Unpacking { packed, rows: &self.whole.rows, columns: None, bundle: &mut bundle }
                    .unpack();
                if *first < self.core.windows.start {
                    std::mem::swap(&mut sums.blocks, &mut bundle.blocks);
                }
                sums.append(bundle);
            }
        }
        Some(core)
    }
}
