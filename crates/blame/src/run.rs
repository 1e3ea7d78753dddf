//! A published run that can be re-simulated, and the caches that spare it from doing so twice.
//!
//! A cache only saves time. No answer depends on what is in it.

use std::any::Any;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_memo::Memo;
use ripplecast_sim::loss::{CellCache, GrowingJob, LossTable};
use ripplecast_sim::{
    DETAIL_BYTES_PER_EVENT, Replayer, Rerun, SimError, Totals, Unmended, Walk, Walked, Workspaces,
};
use ripplecast_tile::{GraphPlan, Phase, ShardId, Tile, WindowId};
use rustc_hash::FxHashMap;

use crate::bounds::Bounds;
use crate::flights::{FlightCache, Flights};
use crate::mend_tables::MendTables;
use crate::path::{Leg, Piece};
use crate::sheets::Sheet;
use crate::view::View;
use crate::{BlameError, Chunks, Cluster, Mend, Removal, Result, Summary};

const SHEET_BYTES_PER_ENTRY: usize = 36;
/// A path may well pass through all of so few shards.
const FEW_SHARDS: usize = 64;
/// Expanding so many shards for each thread ahead of a path takes less time than expanding those that it meets.
const PREFETCHED_SHARES: usize = 2;
/// What the paths that one question follows side by side may take together.
const SIDE_BY_SIDE_BYTES: u64 = 128 << 20;
const PATH_SHARDS: usize = 16;
pub(crate) const LOG_BYTES_PER_EVENT: u64 = 6;

const PLACES_BYTES: usize = 64 << 20;
/// Keeps the parts few, since all are weighed again for each view.
const LEAST_PART_BYTES: usize = 64 << 10;

/// About what a window of so many events takes while a path is followed through it.
pub fn path_bytes(plan: &GraphPlan, window_events: u64, threads: usize) -> u64 {
    let shards = plan.shards.len();
    // Many threads expand all shards of a window that has few.
    let expanded = if shards <= FEW_SHARDS.max(4 * threads) { shards } else { PATH_SHARDS };
    let bytes = LOG_BYTES_PER_EVENT + DETAIL_BYTES_PER_EVENT * expanded as u64 / shards as u64;
    window_events * bytes.min(DETAIL_BYTES_PER_EVENT)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Part {
    /// With what was taken out of it.
    View(Vec<Removal>),
    Sheet(ShardId),
    /// Those that other servers have found on some legs.
    Pieces(Vec<Leg>),
    /// What each phase of the whole run lost.
    Lost,
    /// Those of a step group.
    Bounds(usize),
    /// The same by the [sketch](Run::sketch).
    SketchedBounds(usize),
}

type Kept = Arc<dyn Any + Send + Sync>;

/// Many what-ifs share their recording's table, and so one decoded copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
pub(crate) enum TableOf {
    Trace((u64, usize)),
    /// The part of that which mends need.
    Mends((u64, usize)),
    /// The same for other work, by [its key](Tables::key_of).
    Unmended(u64),
    Run(u64),
    /// The same with the sums that it lacks.
    Summed(u64),
    Sketch(u64),
    /// Of a run that has no server to name its trace. The run's own table may be made from this one.
    RecordingOf(u64),
}

/// Recently used windows and tiles, of any number of runs.
pub struct Cache {
    /// By run and window. Views and sheets share their room, since a question needs mostly one kind.
    parts: Memo<(u64, WindowId, Part), Kept>,

    pub(crate) losses: Memo<TableOf, Arc<LossTable>>,
    pub(crate) flights: FlightCache,
    /// Of the tables that are being made.
    pub cells: CellCache,
}

impl Cache {
    /// Cells have room of their own, beside the limit.
    pub fn new(limit_bytes: usize, cell_bytes: usize) -> Self {
        Self {
            parts: Memo::new(limit_bytes / 4 * 3),
            losses: Memo::new(limit_bytes / 4),
            flights: FlightCache::default(),
            cells: CellCache::new(cell_bytes),
        }
    }

    /// Whether it has the table of the trace with [this key](Tables::trace_key), or gets it from `load`.
    pub async fn load_recorded_table(
        &self,
        trace: (u64, usize),
        load: impl Future<Output = Option<LossTable>>,
    ) -> bool {
        let sized = async {
            let table = load.await.ok_or(())?;
            let bytes = table.bytes();
            Ok::<_, ()>((Arc::new(table), bytes))
        };
        self.losses.load(&TableOf::Trace(trace), sized).await.is_ok()
    }

    /// Drops all but what the runs with these keys have left.
    pub fn retain(&self, keys: &[u64]) {
        self.parts.retain(|(key, ..)| keys.contains(key));
        self.cells.retain(|key| keys.contains(&key));
        let is_kept = |of: &TableOf| match of {
            TableOf::Trace(_) | TableOf::Mends(_) | TableOf::Unmended(_) => !keys.is_empty(),
            TableOf::Run(key)
            | TableOf::Summed(key)
            | TableOf::Sketch(key)
            | TableOf::RecordingOf(key) => keys.contains(key),
        };
        self.losses.retain(is_kept);
        self.flights.retain(is_kept);
    }
}

/// Where loss tables are kept between questions: the recording's, and the run's own. Calls may block.
pub trait Tables: Send + Sync {
    /// The trace's number, and how often its graph was built anew.
    fn trace_key(&self) -> (u64, usize);
    fn growing_job(&self) -> Option<GrowingJob>;
    fn load(&self, of_recording: bool) -> Option<LossTable>;
    fn save(&self, of_recording: bool, table: Arc<LossTable>);
    /// A run's flights are kept beside its table.
    fn load_flights(&self, of_recording: bool) -> Option<Flights>;
    fn save_flights(&self, of_recording: bool, flights: Arc<Flights>);
    /// Tells where the table of some work is kept, unless that is the recording.
    fn key_of(&self, work: &Unmended) -> u64;
    /// At least what [mends need](LossTable::for_mends).
    fn load_for_mends(&self, work: &Unmended) -> Option<LossTable>;
    /// Once it returns, other servers can load it.
    fn save_for_mends(&self, work: &Unmended, table: Arc<LossTable>);
}

/// Its methods block, and simulate on rayon's current pool.
pub struct Run {
    pub summary: Arc<Summary>,
    pub(crate) replayer: Replayer,
    pub(crate) cache: Arc<Cache>,
    /// Tells this run's entries in the cache from those of others.
    pub(crate) key: u64,
    /// The state before recently passed windows, so that going backwards is not quadratic.
    places: Memo<WindowId, Walk>,
    pub(crate) workspaces: Workspaces,
    /// Its loss table, once a question has asked for it.
    losses: OnceLock<Arc<LossTable>>,
    /// In a question about some steps, their flights.
    pub(crate) step_flights: Option<Arc<Flights>>,
    /// By phase, the size of its largest incident in calls.
    pub(crate) in_calls_ns: Mutex<FxHashMap<Phase, Option<i64>>>,
    /// By its first window and the fingerprint of some cuts there, what they take off a segment.
    pub(crate) segment_gains_ns: Mutex<FxHashMap<crate::mended::Trial, i64>>,
    abandoned: Arc<AtomicBool>,
    pub(crate) cluster: Option<Arc<dyn Cluster>>,
    pub(crate) chunks: Option<Arc<dyn Chunks>>,
    pub(crate) tables: Option<Arc<dyn Tables>>,
    pub(crate) mend_tables: Option<Arc<MendTables>>,
    /// If it stands for that, and is good only for making its table.
    pub(crate) work: Option<Unmended>,
}

impl Run {
    pub fn new(summary: Arc<Summary>, replayer: Replayer, cache: Arc<Cache>, key: u64) -> Self {
        let (places, abandoned) = (Memo::new(PLACES_BYTES), Arc::default());
        Self {
            summary,
            replayer,
            cache,
            key,
            places,
            workspaces: Workspaces::default(),
            losses: OnceLock::new(),
            step_flights: None,
            in_calls_ns: Mutex::default(),
            segment_gains_ns: Mutex::default(),
            abandoned,
            cluster: None,
            chunks: None,
            tables: None,
            mend_tables: None,
            work: None,
        }
    }

    /// A run with a cache of its own.
    pub fn alone(replayer: Replayer) -> Self {
        let summary = Summary::new(replayer.plan().clone(), replayer.outline().clone());
        Self::new(Arc::new(summary), replayer, Arc::new(Cache::new(512 << 20, 256 << 20)), 0)
    }

    pub fn replayer(&self) -> &Replayer {
        &self.replayer
    }

    /// The same run, by the steps of the group at an index into the plan's.
    pub fn of_group(&self, index: usize) -> Self {
        let (summary, replayer) = (self.summary.of_group(index).clone(), self.replayer.clone());
        self.with(summary, replayer)
    }

    /// Whether the trace ends before the job did, and has several groups, with steps or without.
    pub(crate) fn ends_amid_groups(&self) -> bool {
        self.summary.plan.groups.len() > 1 && self.is_cut_off()
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.chunks.as_ref().is_some_and(|trace| trace.is_cut_off())
    }

    /// The same run with a cache of its own, for a sweep that would empty the shared one.
    pub(crate) fn apart(&self, cache_bytes: u64) -> Self {
        let cache = Arc::new(Cache::new(cache_bytes as usize, 0));
        Self { cache, ..self.copy() }
    }

    pub(crate) fn copy(&self) -> Self {
        self.with(self.summary.clone(), self.replayer.clone())
    }

    /// What stands for the work that a `--mend` is measured on, under a key of its own.
    pub(crate) fn of_work(&self, work: &Unmended, key: u64) -> Result<Self> {
        let run = self.with(self.summary.clone(), self.replayer.of_work(work)?);
        Ok(Self { key, work: Some(work.clone()), ..run })
    }

    fn with(&self, summary: Arc<Summary>, replayer: Replayer) -> Self {
        let run = Self::new(summary, replayer, self.cache.clone(), self.key);
        let run = Self {
            chunks: self.chunks.clone(),
            tables: self.tables.clone(),
            mend_tables: self.mend_tables.clone(),
            step_flights: self.step_flights.clone(),
            ..run
        };
        run.until(self.abandoned.clone()).on(self.cluster.clone())
    }

    /// Leaves work on much of the run to a cluster, if there is one.
    #[must_use]
    pub fn on(self, cluster: Option<Arc<dyn Cluster>>) -> Self {
        Self { cluster, ..self }
    }

    /// Lets answers say why a rank was not running while it computed.
    #[must_use]
    pub fn of_trace(self, chunks: Arc<dyn Chunks>) -> Self {
        Self { chunks: Some(chunks), ..self }
    }

    /// Makes work stop at the next window once the flag is set.
    #[must_use]
    pub fn until(self, abandoned: Arc<AtomicBool>) -> Self {
        Self { abandoned, ..self }
    }

    /// `make` gives it with its size in bytes. No entry is locked meanwhile, since its thread might take
    /// up other work that waits for that entry.
    fn kept<T: Send + Sync + 'static>(
        &self,
        window: WindowId,
        part: Part,
        make: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        if let Some(known) = self.known(window, part.clone()) {
            return Ok(known);
        }
        let (made, bytes) = make()?;
        let made = Arc::new(made);
        self.cache.parts.insert(
            &(self.key, window, part),
            made.clone(),
            bytes.max(LEAST_PART_BYTES),
        );
        Ok(made)
    }

    fn known<T: Send + Sync + 'static>(&self, window: WindowId, part: Part) -> Option<Arc<T>> {
        let kept = self.cache.parts.peek(&(self.key, window, part))?;
        Some(kept.downcast().expect("a part has one type"))
    }

    pub(crate) fn known_view(&self, window: u32) -> Option<Arc<View>> {
        self.known(WindowId(window), Part::View(Vec::new()))
    }

    /// How many paths one question may follow side by side.
    pub(crate) fn paths_at_once(&self) -> usize {
        let (plan, threads) = (&self.summary.plan, rayon::current_num_threads());
        let weight = plan.windows.iter().map(|window| window.weight()).max().unwrap_or(0);
        ((SIDE_BY_SIDE_BYTES / (2 * path_bytes(plan, weight, threads)).max(1)) as usize).max(1)
    }

    pub(crate) fn view(&self, window: WindowId) -> Result<Arc<View>> {
        self.view_without(window, &[], || self.walk(window))
    }

    /// A window in a run where some work is shorter. `walk` gives that run just before it.
    pub(crate) fn view_without(
        &self,
        window: WindowId,
        removed: &[Removal],
        walk: impl FnOnce() -> Result<Walk>,
    ) -> Result<Arc<View>> {
        // A view grows as its shards are looked at.
        self.cache.parts.reweigh(|kept| Some(kept.downcast_ref::<View>()?.bytes()));
        self.kept(window, Part::View(removed.to_vec()), || {
            let mut walk = walk()?;
            let view = self.step_in_detail(&mut walk)?;
            if removed.is_empty() {
                self.remember(&walk);
            }
            let bytes = view.bytes();
            Ok((view, bytes))
        })
    }

    /// How many events of windows may be made ready for [`Self::view`] at once.
    pub(crate) fn prefetch_events(&self) -> u64 {
        self.cache.parts.limit() as u64 / DETAIL_BYTES_PER_EVENT / 2
    }

    /// Makes windows ready for [`Self::view`], side by side.
    pub(crate) fn prefetch(&self, windows: &[Range<u32>]) -> Result<()> {
        let most_shards = (PREFETCHED_SHARES * (rayon::current_num_threads() - 1)).min(FEW_SHARDS);
        let pieces = windows.iter().flat_map(|own| self.replayer.pieces(own.clone(), 0));
        Vec::from_iter(pieces).into_par_iter().with_max_len(1).try_for_each(|piece| {
            for window in piece.filter(|&window| self.known_view(window).is_none()) {
                let view = self.view(WindowId(window))?;
                if self.summary.plan.shards.len() <= most_shards {
                    view.detail.shards().map(drop)?;
                }
            }
            Ok(())
        })
    }

    /// Keeps the views of those of some windows that must be simulated to reach the one after them. A path that goes back
    /// through them would otherwise simulate each a second time.
    pub(crate) fn keep_on_the_way(&self, windows: Range<u32>) -> Result<()> {
        if windows.is_empty() || self.known_view(windows.end).is_some() {
            return Ok(());
        }
        let last =
            self.replayer.pieces(windows.start..windows.end + 1, 0).pop().unwrap_or_default();
        let room = self.cache.parts.limit() as u64 / LOG_BYTES_PER_EVENT / 2;
        let mut kept = self.summary.last_windows(last.start..windows.end, room);
        kept.try_for_each(|window| self.view(WindowId(window)).map(drop))
    }

    /// Simulates windows again without their detail, and hands over their totals in parts.
    pub(crate) fn rerun(&self, reruns: &[Rerun], take: impl Fn(Totals) + Sync) -> Result<()> {
        self.replayer.rerun(reruns, |totals| self.go_on().map(|()| take(totals)))
    }

    pub(crate) fn keep_pieces(
        &self,
        legs: &[Leg],
        follow: impl FnOnce() -> Result<Vec<Piece>>,
    ) -> Result<Vec<Piece>> {
        let sized =
            || follow().map(|all| (size_of_val(&*all), all)).map(|(bytes, all)| (all, bytes));
        Ok(Arc::unwrap_or_clone(self.kept(WindowId(0), Part::Pieces(legs.to_vec()), sized)?))
    }

    pub(crate) fn known_sheet(&self, window: WindowId, shard: ShardId) -> Option<Arc<Sheet>> {
        self.known(window, Part::Sheet(shard))
    }

    pub(crate) fn keep_sheet(
        &self,
        (window, shard): (WindowId, ShardId),
        tile: impl FnOnce() -> Result<Tile>,
    ) -> Result<Arc<Sheet>> {
        self.kept(window, Part::Sheet(shard), || {
            let tile = tile()?;
            let bytes = (tile.entries() + tile.tracks.len()) * SHEET_BYTES_PER_ENTRY
                + size_of_val(&*tile.carry);
            Ok((Sheet { priced: self.replayer.priced((window, shard), &tile)?, tile }, bytes))
        })
    }

    /// One that was made earlier may lack its sums all the same.
    pub(crate) fn own_table(&self, with_sums: bool) -> Result<Arc<LossTable>> {
        if let Some(table) = self.losses.get() {
            return Ok(table.clone());
        }
        let table =
            self.table(self.replayer.model().has_recorded_table(), || self.make_losses(with_sums))?;
        Ok(self.losses.get_or_init(|| table).clone())
    }

    /// The whole of a table that is stored without its sums. Only this server keeps it.
    pub(crate) fn summed_table(
        &self,
        make: impl FnOnce() -> Result<LossTable>,
    ) -> Result<Arc<LossTable>> {
        self.cache.losses.get(&TableOf::Summed(self.key), || {
            let table = make()?;
            let bytes = table.bytes();
            Ok((Arc::new(table), bytes))
        })
    }

    pub(crate) fn table_key(&self, of_recording: bool) -> TableOf {
        match (of_recording, &self.tables) {
            (true, Some(tables)) => TableOf::Trace(tables.trace_key()),
            (true, None) => TableOf::RecordingOf(self.key),
            (false, _) => TableOf::Run(self.key),
        }
    }

    /// Its own table or the recording's, which is made only if nobody has it.
    pub(crate) fn table(
        &self,
        of_recording: bool,
        make: impl FnOnce() -> Result<LossTable>,
    ) -> Result<Arc<LossTable>> {
        let (tables, mut is_new) = (self.tables.as_ref(), false);
        let table = self.cache.losses.get(&self.table_key(of_recording), || {
            let stored = tables.and_then(|tables| tables.load(of_recording));
            is_new = stored.is_none();
            let table = stored.map_or_else(make, Ok)?;
            let bytes = table.bytes();
            Ok::<_, BlameError>((Arc::new(table), bytes))
        })?;
        if is_new {
            self.cache.cells.retain(|key| key != self.key);
            tables.inspect(|tables| tables.save(of_recording, table.clone()));
        }
        Ok(table)
    }

    /// Those of the run's own table.
    pub(crate) fn bounds(&self, table: &LossTable) -> Result<Bounds> {
        let make = || Ok((Bounds::new(&self.summary, table), size_of::<Bounds>()));
        Ok(*self.kept(WindowId(0), Part::Bounds(self.summary.group_index), make)?)
    }

    pub(crate) fn bounds_of_sketch(&self, sketch: &LossTable) -> Result<Bounds> {
        let make = || Ok((Bounds::new(&self.summary, sketch), size_of::<Bounds>()));
        Ok(*self.kept(WindowId(0), Part::SketchedBounds(self.summary.group_index), make)?)
    }

    /// By phase: how much shorter it is in a replay without the table's delays and slowdowns.
    pub(crate) fn lost_by_phase(&self) -> Result<Arc<Vec<i64>>> {
        self.kept(WindowId(0), Part::Lost, || {
            let replay = self.mended(&[Mend::delays(), Mend::slowdowns()], None)?;
            let mut lost_ns = vec![0; self.summary.plan.phases()];
            for phase in self.summary.plan.all_phases() {
                lost_ns[phase.index()] = replay.lost_ns(self, phase);
            }
            let bytes = size_of_val(&*lost_ns);
            Ok((lost_ns, bytes))
        })
    }

    /// The run just before `window`, going on without some work.
    pub(crate) fn walk_without(&self, window: WindowId, removed: &[Removal]) -> Result<Walk> {
        if removed.is_empty() {
            return self.walk(window);
        }
        let mends = Removal::scenario(removed);
        if mends.mend.is_empty() {
            return Ok(self.walk(window)?.under(&self.replayer.scenario().then(&mends))?);
        }
        assert!(
            mends.shorten.is_empty(),
            "a `--mend` after other changes needs a table of its own"
        );
        let cuts = self.entries()?.cuts(&self.summary.plan, &mends).map_err(SimError::from)?;
        Ok(self.walk(window)?.cut(&Arc::new(cuts)))
    }

    /// The run as it was, just before `window`.
    pub(crate) fn walk(&self, window: WindowId) -> Result<Walk> {
        let known = |at: u32| match self.places.peek(&WindowId(at)) {
            Some(walk) => Some(Walk::clone(&walk)),
            None => Some(self.known_view(at.checked_sub(1)?)?.after().in_replayer(&self.replayer)),
        };
        if let Some(walk) = known(window.0) {
            return Ok(walk);
        }
        let mut walk = self.replayer.walk_near(window)?;
        if let Some(nearer) = (walk.next_window().0..window.0).rev().find_map(known) {
            walk = nearer;
        }
        self.remember(&walk);
        while walk.next_window() < window {
            self.step(&mut walk, false)?;
            self.remember(&walk);
        }
        Ok(walk)
    }

    /// One window of the run as it was, without detail.
    pub(crate) fn pass(&self, window: WindowId) -> Result<Walked> {
        if let Some(view) = self.known_view(window.0) {
            return Ok(view.walked());
        }
        let mut walk = self.walk(window)?;
        let walked = self.step(&mut walk, false)?;
        self.remember(&walk);
        Ok(walked)
    }

    pub(crate) fn step(&self, walk: &mut Walk, detail: bool) -> Result<Walked> {
        self.go_on()?;
        Ok(walk
            .step_in(&self.workspaces, detail)?
            .ok_or(SimError::Inconsistent("no such window"))?)
    }

    pub(crate) fn step_in_detail(&self, walk: &mut Walk) -> Result<View> {
        let walked = self.step(walk, true)?;
        Ok(View::new(self.summary.clone(), walked, walk.clone()))
    }

    fn remember(&self, walk: &Walk) {
        self.places.insert(&walk.next_window(), walk.clone(), walk.bytes());
    }

    pub(crate) fn go_on(&self) -> Result<()> {
        if self.abandoned.load(Ordering::Relaxed) { Err(BlameError::Abandoned) } else { Ok(()) }
    }
}
