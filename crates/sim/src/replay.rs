//! Brings back windows of a published run, as they were or with time taken out of some events.
//!
//! A window that comes back as it was is checked against the run's digest for it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{GraphPlan, Part, Phase, ShardId, Tile, WindowId};
use ripplecast_trace::Nanos;

use crate::balance::Threads;
use crate::local::{Workspaces, run_task_in};
use crate::loss::{Cuts, LossTable};
use crate::{
    Checkpoint, Keeps, Model, Outline, PhaseOutline, Priced, Read, Scenario, SimError, Task,
    Totals, Unmended, Variants, WindowDetail, WindowOutline, run_task,
};

/// Fewer events than this are not worth a thread.
const PARTITION_EVENTS: u64 = 200_000;
const OTHER_DIGEST: SimError = SimError::Inconsistent("a window came back with another digest");

/// Where a run's tiles and checkpoints are kept. Calls may block.
pub trait Source: Send + Sync {
    /// One encoded tile for each shard.
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError>;
    /// The same for several reads, which need not wait for each other.
    fn read_many(&self, reads: &[Read]) -> Result<Vec<Vec<Bytes>>, SimError> {
        reads.iter().map(|read| self.read(read)).collect()
    }
    /// The state at the start of a window, if it was kept and can still be had.
    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint>;
    /// What [mends need](LossTable::for_mends) of some work's table. Without it, a `--mend` reads the whole trace.
    fn table_of(&self, _work: &Unmended) -> Result<Option<Arc<LossTable>>, SimError> {
        Ok(None)
    }
}

/// One published run. Its methods use rayon's current pool.
#[derive(Clone)]
pub struct Replayer {
    scenario: Scenario,
    model: Arc<Model>,
    outline: Arc<Outline>,
    pub(crate) source: Arc<dyn Source>,
}

impl Replayer {
    pub fn new(
        plan: Arc<GraphPlan>,
        scenario: &Scenario,
        outline: Arc<Outline>,
        source: Arc<dyn Source>,
    ) -> Result<Self, SimError> {
        Self::with_source(plan, scenario, outline, |_| source)
    }

    /// The same with a source that needs the run's model.
    pub fn with_source(
        plan: Arc<GraphPlan>,
        scenario: &Scenario,
        outline: Arc<Outline>,
        source: impl FnOnce(&Arc<Model>) -> Arc<dyn Source>,
    ) -> Result<Self, SimError> {
        let scenario = scenario.first_variant()?;
        let model = Arc::new(Model::new(plan, &scenario)?);
        Ok(Self { source: source(&model), model, scenario, outline })
    }

    /// The same run, read through another source that stands in front of its own.
    #[must_use]
    pub fn through(&self, wrap: impl FnOnce(Arc<dyn Source>) -> Arc<dyn Source>) -> Self {
        Self { source: wrap(self.source.clone()), ..self.clone() }
    }

    pub fn source(&self) -> &Arc<dyn Source> {
        &self.source
    }

    pub fn plan(&self) -> &Arc<GraphPlan> {
        self.model.plan()
    }

    /// The run's first variant.
    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    pub fn model(&self) -> &Arc<Model> {
        &self.model
    }

    pub fn outline(&self) -> &Arc<Outline> {
        &self.outline
    }

    /// Reads the work that a `--mend` is measured on. It cannot be simulated, since its outline is this run's.
    pub fn of_work(&self, work: &Unmended) -> Result<Self, SimError> {
        let (scenario, model) = work.model(self.plan())?;
        Ok(Self { scenario, model: Arc::new(model), ..self.clone() })
    }

    /// Works out what the run's `--mend` clauses cut, if that is not known yet.
    pub fn measure_mends(&self) -> Result<(), SimError> {
        self.model.measure_mends_from(&*self.source)
    }

    /// A tile's events under the run's scenario.
    pub fn priced(&self, place: (WindowId, ShardId), tile: &Tile) -> Result<Priced, SimError> {
        self.measure_mends()?;
        let windows = place.0.0..place.0.0 + 1;
        let model =
            self.model.balanced_by(Threads::Own, &windows, &|read| self.source.read(read))?;
        Ok(Priced::new(&model, place, tile))
    }

    pub fn tile(&self, window: WindowId, shard: ShardId) -> Result<Tile, SimError> {
        let tile = self
            .source
            .read(&Read { window, shards: shard.0..shard.0 + 1, part: Part::Detail })?
            .pop();
        Ok(Tile::decode(&tile.ok_or(SimError::Inconsistent("no such tile"))?)?)
    }

    /// The totals of some windows, under the run's model with any probe.
    pub(crate) fn totals(
        &self,
        model: &Arc<Model>,
        windows: Range<u32>,
        threads: usize,
    ) -> Result<Totals, SimError> {
        let walk = self.walk(WindowId(windows.start))?;
        let task = task(model, windows.clone(), threads);
        let (output, _) = run_task(model, task, walk.state.as_deref(), &*self.source)?;
        let digests = output.tallies[0].windows.values().map(|own| own.digest);
        let published = &self.outline.windows[windows.start as usize..windows.end as usize];
        digests
            .eq(published.iter().map(|own| own.digest))
            .then_some(output.totals)
            .ok_or(OTHER_DIGEST)
    }

    /// A walk through the run as it was, from `window` on.
    pub fn walk(&self, window: WindowId) -> Result<Walk, SimError> {
        let mut walk = self.walk_near(window)?;
        while walk.next < window.0 {
            walk.step(false)?;
        }
        Ok(walk)
    }

    /// The same from the latest place, at or before `window`, that needs no simulation to reach.
    pub fn walk_near(&self, window: WindowId) -> Result<Walk, SimError> {
        if window.index() >= self.outline.windows.len() {
            return Err(SimError::Inconsistent("no such window"));
        }
        let (fresh, first) = (self.model.fresh_start(window), self.model.segment_of(window).start);
        let base = self.outline.window_start(WindowId(first));
        // The recording's state before any window is in that window's tiles.
        let is_touched = self.model.touches(first..window.0);
        let is_recorded = fresh < window && !is_touched;
        let has_draws = is_touched && self.model.draws_from_waits();
        let fresh = if has_draws { WindowId(first) } else { fresh };
        let mut earlier = (fresh.0 + 1..=window.0).rev();
        let recorded = is_recorded
            .then(|| (window.0, Checkpoint::recorded(self.model.recorded_start(window), 1)));
        let kept = recorded
            .or_else(|| earlier.find_map(|at| Some((at, self.source.checkpoint(WindowId(at))?))));
        let after_cut =
            || (fresh.0, Checkpoint::AfterCut(vec![self.outline.window_start(fresh) - base]));
        let (next, state) = kept.unwrap_or_else(after_cut);
        Ok(Walk {
            run: self.clone(),
            changed: None,
            next,
            state: Some(Arc::new(state)),
            base,
            end: self.outline.window_start(WindowId(next)),
        })
    }
}

/// With as many partitions as pay, up to one for each thread.
pub(crate) fn task(model: &Model, windows: Range<u32>, threads: usize) -> Task {
    let events = windows.clone().map(|window| model.plan().windows[window as usize].events);
    let partitions = (events.max().unwrap_or(0) / PARTITION_EVENTS).clamp(1, threads.max(1) as u64);
    Task { in_flight: 1, ..Task::new(model, windows, partitions as u32) }
}

/// One window of a [`Walk`], on the run's clock.
#[derive(Debug)]
pub struct Walked {
    pub window: WindowId,
    pub outline: WindowOutline,
    /// The window's part of each phase. A phase ends at the latest `end` among its parts.
    pub phases: Vec<(Phase, PhaseOutline)>,
    pub detail: Option<WindowDetail>,
}

/// A place between two windows. Cloning it is cheap.
#[derive(Clone)]
pub struct Walk {
    run: Replayer,
    changed: Option<Arc<Model>>,
    next: u32,
    state: Option<Arc<Checkpoint>>,
    /// When the current segment started.
    base: Nanos,
    /// Of the window before.
    end: Nanos,
}

impl Walk {
    /// About what it keeps in memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.state.as_deref().map_or(0, Checkpoint::bytes)
    }

    /// The same place in another replayer of the same run.
    #[must_use]
    pub fn in_replayer(&self, run: &Replayer) -> Self {
        Self { run: run.clone(), ..self.clone() }
    }

    /// The same place in a run that goes on under another scenario, which has the same jitter.
    pub fn under(&self, scenario: &Scenario) -> Result<Self, SimError> {
        let model = Model::new(self.run.plan().clone(), scenario)?;
        let changed = Some(Arc::new(model.restarting_as(&self.run.model)));
        Ok(Self { changed, ..self.clone() })
    }

    /// The same place in a run that goes on with cuts after all its changes.
    #[must_use]
    pub fn cut(&self, cuts: &Arc<Cuts>) -> Self {
        let model = Model::clone(self.changed.as_ref().unwrap_or(&self.run.model));
        Self { changed: Some(Arc::new(model.cut(cuts))), ..self.clone() }
    }

    pub(crate) fn state(self) -> Option<Arc<Checkpoint>> {
        self.state
    }

    pub fn next_window(&self) -> WindowId {
        WindowId(self.next)
    }

    /// Simulates the next window, if there is one.
    pub fn step(&mut self, detail: bool) -> Result<Option<Walked>, SimError> {
        self.step_in(&Workspaces::default(), detail)
    }

    /// The same for one who takes many steps.
    pub fn step_in(
        &mut self,
        workspaces: &Workspaces,
        detail: bool,
    ) -> Result<Option<Walked>, SimError> {
        let (window, base) = (WindowId(self.next), self.base);
        let model = self.changed.as_ref().unwrap_or(&self.run.model);
        if window.index() >= model.plan().windows.len() {
            return Ok(None);
        }
        // The detail needs it later.
        self.run.measure_mends()?;
        model.measure_mends_from(&*self.run.source)?;
        let model =
            &model.balanced_in(&(window.0..window.0 + 1), &|it| self.run.source.read(it))?;
        let keeps = if detail { Keeps::Detail } else { Keeps::Tallies };
        let task =
            Task { keeps, ..task(model, window.0..window.0 + 1, rayon::current_num_threads()) };
        let (mut output, _) =
            run_task_in(workspaces, (model, task), self.state.as_deref(), &*self.run.source)?;

        let tally = output.tallies.swap_remove(0);
        let own = tally.windows[&window];
        let outline = WindowOutline { end: self.end.max(base + own.end), ..own };
        if self.changed.is_none() && outline != self.run.outline.windows[window.index()] {
            return Err(OTHER_DIGEST);
        }
        let detail = detail.then(|| {
            WindowDetail::new(
                (model.clone(), self.run.source.clone(), workspaces.structures.clone()),
                (window, base),
                output.detail.into(),
            )
        });
        let phases = (tally.phases.into_iter())
            .map(|((_, phase), part)| (phase, PhaseOutline { end: base + part.end, ..part }))
            .collect();
        (self.next, self.end) = (self.next + 1, outline.end);
        self.state = output.end.map(Arc::new);
        if self.state.is_none() {
            self.base = outline.end;
        }
        Ok(Some(Walked { window, outline, phases, detail }))
    }
}
