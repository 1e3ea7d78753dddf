//! Builds a trace that fits in memory, with the same tasks that a cluster runs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, LinkCosts, ShardId, Tile, WindowId};
use ripplecast_trace::{ChunkHash, MemoryTrace, RankHasher, RankId, StepChoice};
use rustc_hash::FxHashMap;

use crate::{
    Accepted, BLOCK_WINDOWS, BuildError, Chunks, Groups, Input, Recipe, Report, Stretch,
    StretchReport,
};
use crate::{CheckpointId, Progress};
use crate::{Partners, StretchSpec, Survey, SurveySpec, Tuning, WindowTiles, Workers};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemoryGraph {
    pub plan: GraphPlan,
    /// Encoded, by window and then by shard.
    pub tiles: Vec<Vec<Bytes>>,
    pub report: Report,
}

#[derive(Clone, Copy, Debug)]
pub struct Effort {
    /// How many windows needed only their times.
    pub repeated: u32,
    /// How many stretches were built again, after a wrong guess.
    pub retried: usize,
    /// How many windows of warm-ups needed no matching.
    pub skimmed: u32,
    pub slice_bytes: u64,
    /// How many windows had an earlier snapshot's tiles.
    pub reused: u32,
    pub chunks_read: u64,
}

/// Builds a job's snapshots and then its whole trace, each going on from the last.
#[derive(Default)]
pub struct MemoryJob {
    builds: u64,
    earlier: Option<(Arc<Progress>, Vec<Vec<Bytes>>)>,
    checkpoints: Mutex<FxHashMap<(CheckpointId, RankId), Bytes>>,
}

impl MemoryJob {
    pub fn build(
        &mut self,
        trace: &MemoryTrace,
        tuning: Tuning,
    ) -> Result<(MemoryGraph, Effort), BuildError> {
        let is_snapshot = trace.declarations().len() < trace.header().ranks as usize;
        build_on(self, trace, Input { tuning, is_snapshot, ..Input::default() })
    }

    pub fn lose_checkpoints(&mut self, is_lost: impl Fn(RankId) -> bool) {
        self.checkpoints.get_mut().retain(|&(_, rank), _| !is_lost(rank));
    }
}

impl MemoryGraph {
    pub fn tile(&self, window: WindowId, shard: ShardId) -> Tile {
        Tile::decode(&self.tiles[window.index()][shard.index()]).expect("a built tile decodes")
    }
}

pub fn build_in_memory(trace: &MemoryTrace) -> Result<MemoryGraph, BuildError> {
    build_in_memory_with(trace, Tuning::default())
}

pub fn build_in_memory_with(
    trace: &MemoryTrace,
    tuning: Tuning,
) -> Result<MemoryGraph, BuildError> {
    Ok(build(trace, Input { tuning, ..Input::default() })?.0)
}

/// Also says how the work went.
pub fn build_with_effort(
    trace: &MemoryTrace,
    tuning: Tuning,
) -> Result<(MemoryGraph, Effort), BuildError> {
    build(trace, Input { tuning, ..Input::default() })
}

/// Up to the last step that the undeclared ranks have finished.
pub fn build_snapshot(trace: &MemoryTrace, tuning: Tuning) -> Result<MemoryGraph, BuildError> {
    Ok(build(trace, Input { tuning, is_snapshot: true, ..Input::default() })?.0)
}

/// The same with the steps that were chosen for the job, if any were.
pub fn build_snapshot_with_steps(
    trace: &MemoryTrace,
    steps: Option<StepChoice>,
) -> Result<MemoryGraph, BuildError> {
    Ok(build(trace, Input { steps, is_snapshot: true, ..Input::default() })?.0)
}

/// With other steps than those that the trace marks.
pub fn build_with_steps(trace: &MemoryTrace, steps: StepChoice) -> Result<MemoryGraph, BuildError> {
    build_as(trace, Some(steps), Accepted::Nothing)
}

/// As an upgrade builds it, if anything was `accepted`.
pub fn build_as(
    trace: &MemoryTrace,
    steps: Option<StepChoice>,
    accepted: Accepted,
) -> Result<MemoryGraph, BuildError> {
    Ok(build(trace, Input { steps, accepted, ..Input::default() })?.0)
}

/// As an upgrade from before 0.5 builds it.
pub fn build_as_old(trace: &MemoryTrace) -> Result<MemoryGraph, BuildError> {
    Ok(build(
        trace,
        Input { accepted: Accepted::Whole, is_of_old_release: true, ..Input::default() },
    )?
    .0)
}

fn build(trace: &MemoryTrace, wishes: Input) -> Result<(MemoryGraph, Effort), BuildError> {
    build_on(&mut MemoryJob::default(), trace, wishes)
}

/// Takes from `wishes` what the trace does not say.
fn build_on(
    job: &mut MemoryJob,
    trace: &MemoryTrace,
    wishes: Input,
) -> Result<(MemoryGraph, Effort), BuildError> {
    job.builds += 1;
    let (earlier, earlier_tiles) = job.earlier.clone().unzip();
    let (header, declarations) = (trace.header(), trace.declarations());
    let ranks = (0..header.ranks).map(RankId);
    let is_undeclared =
        |rank: &RankId| declarations.binary_search_by_key(rank, |d| d.rank).is_err();
    let undeclared = ranks.clone().filter(is_undeclared).collect();
    let chunks_of = |rank| trace.chunks(rank).into_iter().map(|chunk| chunk.bytes).collect();
    let chunks: Vec<Vec<Bytes>> = ranks.map(chunks_of).collect();
    let declared = declarations.iter().map(|declaration| declaration.events).sum();
    let bytes = chunks.iter().flatten().map(|chunk| chunk.len() as u64).sum();
    let events = Input::events_of(declared, bytes, declarations.len() == chunks.len());
    let mut workers = Threads {
        chunks,
        tuning: wishes.tuning,
        slices: Vec::new(),
        tiles: Vec::new(),
        retried: 0,
        skimmed: 0,
        job,
        chunks_read: AtomicU64::new(0),
    };
    let input = Input { header, events, undeclared, earlier, id: job.builds, ..wishes };
    let built = futures::executor::block_on(crate::build(&mut workers, &input))?;
    let slice_bytes = workers.slices.iter().flatten().map(|block| block.len() as u64).sum();
    let (reused, chunks_read) =
        (built.recipe.new_windows().start, workers.chunks_read.into_inner());
    let effort = Effort {
        repeated: built.repeated,
        retried: workers.retried,
        skimmed: workers.skimmed,
        slice_bytes,
        reused,
        chunks_read,
    };
    let mut tiles = earlier_tiles.unwrap_or_default();
    tiles.truncate(reused as usize);
    tiles.resize(built.seams.len(), Vec::new());
    for made in
        workers.tiles.into_iter().filter(|made| made.seam == built.seams[made.window as usize])
    {
        tiles[made.window as usize] = made.tiles;
    }
    if let Some(progress) = built.progress {
        job.earlier = Some((progress, tiles.clone()));
    }
    Ok((MemoryGraph { plan: built.plan, tiles, report: built.report }, effort))
}

struct Threads<'a> {
    job: &'a MemoryJob,
    chunks_read: AtomicU64,
    /// By rank.
    chunks: Vec<Vec<Bytes>>,
    tuning: Tuning,
    /// By group and then by block.
    slices: Vec<Vec<Bytes>>,
    tiles: Vec<WindowTiles>,
    retried: usize,
    skimmed: u32,
}

impl Chunks for Threads<'_> {
    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>, BuildError> {
        self.chunks_read.fetch_add(1, Relaxed);
        Ok(self.chunks[rank.index()].get(number as usize).cloned())
    }

    fn prefix(&self, rank: RankId, most: u32) -> Result<(u32, ChunkHash), BuildError> {
        let (chunks, mut hasher) =
            (self.chunks[rank.index()].iter().take(most as usize), RankHasher::default());
        chunks.clone().for_each(|chunk| hasher.push(ChunkHash::of(chunk)));
        Ok((chunks.len() as u32, hasher.hash()))
    }

    fn checkpoint(&self, id: CheckpointId, rank: RankId) -> Option<Bytes> {
        self.job.checkpoints.lock().get(&(id, rank)).cloned()
    }

    fn keep_checkpoint(&self, id: CheckpointId, rank: RankId, bytes: &[u8]) {
        self.job.checkpoints.lock().insert((id, rank), Bytes::copy_from_slice(bytes));
    }
}

/// Runs tasks in parallel. If several fail, the error is that of the first.
fn run<T: Send>(
    count: usize,
    task: impl Fn(usize) -> Result<T, BuildError> + Sync + Send,
) -> Result<Vec<T>, BuildError> {
    (0..count).into_par_iter().map(task).collect::<Vec<_>>().into_iter().collect()
}

impl Threads<'_> {
    fn slice_from(&mut self, recipe: &Recipe, first: u32) -> Result<Partners, BuildError> {
        let sliced = run(recipe.groups().count() as usize, |group| {
            let mut slices = vec![Bytes::new(); first as usize];
            let partners = crate::slice(recipe, (group as u32, first), self, |_, slice| {
                slices.push(Bytes::copy_from_slice(slice));
                Ok(())
            })?;
            Ok((slices, partners))
        })?;
        let found: Vec<_>;
        (self.slices, found) = sliced.into_iter().unzip();
        let mut partners = Partners::default();
        found.into_iter().for_each(|found| partners.merge(found));
        Ok(partners)
    }
}

impl Workers for Threads<'_> {
    async fn read_first_rank<T>(
        &mut self,
        work: impl FnOnce(&dyn Chunks) -> Result<T, BuildError> + Send,
    ) -> Result<T, BuildError> {
        work(self)
    }

    async fn survey(&mut self, spec: &SurveySpec) -> Result<Survey, BuildError> {
        let groups = Groups::of(self.chunks.len() as u32);
        let of_group = |group| crate::survey(spec, groups.ranks(group as u32), self);
        let mut all = Survey::default();
        run(groups.count() as usize, of_group)?.into_iter().for_each(|survey| all.merge(survey));
        Ok(all)
    }

    async fn slice(
        &mut self,
        recipe: &Arc<Recipe>,
    ) -> Result<(Vec<Range<u32>>, Partners), BuildError> {
        self.tiles.clear();
        let partners = self.slice_from(recipe, recipe.first_new_block())?;
        let Range { start, end: windows } = recipe.new_windows();
        let even = (windows - start).div_ceil(recipe.stretches_at_once(
            rayon::current_num_threads() as u32,
            u64::MAX,
            1,
        ));
        let length = self.tuning.stretch_windows.unwrap_or(even);
        let firsts = (start..windows).step_by(length as usize);
        Ok((firsts.map(|first| first..windows.min(first + length)).collect(), partners))
    }

    async fn stretch(
        &mut self,
        recipe: &Arc<Recipe>,
        network: &LinkCosts,
        specs: Vec<StretchSpec>,
    ) -> Result<Vec<StretchReport>, BuildError> {
        let lacks = |spec: &StretchSpec| {
            self.slices[0][(spec.warm_up_from / BLOCK_WINDOWS) as usize].is_empty()
        };
        if specs.iter().any(lacks) {
            self.slice_from(recipe, 0)?;
        }
        self.retried += specs.iter().filter(|spec| !spec.is_first_try()).count();
        let done = run(specs.len(), |index| {
            let (mut stretch, mut tiles) = (
                Stretch::new(
                    recipe.clone(),
                    network.clone(),
                    self.tuning.making,
                    specs[index].clone(),
                ),
                vec![],
            );
            while let Some(window) = stretch.next_window() {
                let slices: Vec<_> = self
                    .slices
                    .iter()
                    .map(|group| group[(window / BLOCK_WINDOWS) as usize].clone())
                    .collect();
                tiles.extend(stretch.advance(&slices)?);
            }
            Ok((stretch.finish(), tiles))
        })?;
        let (reports, tiles): (Vec<_>, Vec<_>) = done.into_iter().unzip();
        self.skimmed += reports.iter().map(|report| report.skimmed).sum::<u32>();
        self.tiles.extend(tiles.into_iter().flatten());
        Ok(reports)
    }

    async fn compute<T: Send + 'static>(&mut self, work: impl FnOnce() -> T + Send + 'static) -> T {
        work()
    }
}
