//! Brings back windows of a published run, as they were or with time taken out of some events.
//!
//! A window that comes back as it was is checked against the run's digest for it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, Part, Phase, ShardId, Tile, WindowId};
use ripplecast_trace::Nanos;

use crate::{
    Checkpoint, Keeps, Model, Outline, PhaseOutline, Read, Scenario, SimError, Task, Totals,
    WindowDetail, WindowOutline, run_task,
};

/// Fewer events than this are not worth a thread.
const PARTITION_EVENTS: u64 = 200_000;
/// So many windows take less memory than one in detail.
const TOTALS_PARTS: usize = 4;

/// Where a run's tiles and checkpoints are kept. Calls may block.
pub trait Source: Send + Sync {
    /// One encoded tile for each shard.
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError>;
    /// The state at the start of a window, if it was kept and can still be had.
    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint>;
}

/// One published run. Its methods use rayon's current pool.
#[derive(Clone)]
pub struct Replayer {
    scenario: Scenario,
    model: Arc<Model>,
    outline: Arc<Outline>,
    source: Arc<dyn Source>,
}

impl Replayer {
    pub fn new(
        plan: Arc<GraphPlan>,
        scenario: &Scenario,
        outline: Arc<Outline>,
        source: Arc<dyn Source>,
    ) -> Result<Self, SimError> {
        let scenario = scenario.variants()?.swap_remove(0).scenario;
        Ok(Self { model: Arc::new(Model::new(plan, &scenario)?), scenario, outline, source })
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

    pub fn tile(&self, window: WindowId, shard: ShardId) -> Result<Tile, SimError> {
        let tile = self
            .source
            .read(&Read { window, shards: shard.0..shard.0 + 1, part: Part::Detail })?
            .pop();
        Ok(Tile::decode(&tile.ok_or(SimError::Inconsistent("no such tile"))?)?)
    }

    pub fn detail(&self, window: WindowId) -> Result<WindowDetail, SimError> {
        let walked = self.walk(window)?.step(true)?;
        walked.and_then(|walked| walked.detail).ok_or(SimError::Inconsistent("no such window"))
    }

    /// The totals of some windows, by simulating them again, or else their negation.
    pub fn totals(&self, (windows, is_negated): (Range<u32>, bool)) -> Result<Totals, SimError> {
        // While one part reads its tiles, another has work for the pool.
        let parts = rayon::current_num_threads().min(TOTALS_PARTS);
        let bound = |part: usize| {
            let ideal = WindowId(windows.start + (windows.len() * part / parts) as u32);
            self.model.fresh_start(ideal).0.max(windows.start)
        };
        let mut bounds = Vec::from_iter((0..parts).map(bound).chain([windows.end]));
        bounds.dedup();
        let of_part = |part: &[u32]| {
            let (mut walk, mut sum) = (self.walk(WindowId(part[0]))?, Totals::default());
            while walk.next < part[1]
                && let Some(walked) = walk.step(false)?
            {
                sum = Totals::sum([sum, walked.totals]);
            }
            Ok(sum)
        };
        let sums: Result<Vec<_>, SimError> = bounds.par_windows(2).map(of_part).collect();
        let sum = Totals::sum(sums?);
        Ok(if is_negated { sum.negated() } else { sum })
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
        let mut earlier = (fresh.0 + 1..=window.0).rev();
        let kept = earlier.find_map(|at| Some((at, self.source.checkpoint(WindowId(at))?)));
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

/// One window of a [`Walk`], on the run's clock.
#[derive(Debug)]
pub struct Walked {
    pub window: WindowId,
    pub outline: WindowOutline,
    /// The window's part of each phase. A phase ends at the latest `end` among its parts.
    pub phases: Vec<(Phase, PhaseOutline)>,
    pub totals: Totals,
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

    /// The same place in a run that goes on under another scenario, which has the same jitter.
    pub fn under(&self, scenario: &Scenario) -> Result<Self, SimError> {
        let changed = Some(Arc::new(Model::new(self.run.plan().clone(), scenario)?));
        Ok(Self { changed, ..self.clone() })
    }

    pub fn next_window(&self) -> WindowId {
        WindowId(self.next)
    }

    /// Simulates the next window, if there is one.
    pub fn step(&mut self, detail: bool) -> Result<Option<Walked>, SimError> {
        let (window, base) = (WindowId(self.next), self.base);
        let model = self.changed.as_ref().unwrap_or(&self.run.model);
        let Some(planned) = model.plan().windows.get(window.index()) else { return Ok(None) };
        let threads = rayon::current_num_threads() as u64;
        let partitions = (planned.events / PARTITION_EVENTS).clamp(1, threads) as u32;
        let keeps = if detail { Keeps::Detail } else { Keeps::Summaries };
        let task = Task { keeps, ..Task::new(model, window.0..window.0 + 1, partitions) };
        let (mut output, _) = run_task(model, task, self.state.as_deref(), &*self.run.source)?;

        let tally = output.tallies.swap_remove(0);
        let own = tally.windows[&window];
        let outline = WindowOutline { end: self.end.max(base + own.end), ..own };
        if self.changed.is_none() && outline != self.run.outline.windows[window.index()] {
            return Err(SimError::Inconsistent("a window came back with another digest"));
        }
        let detail = detail.then(|| {
            let mut shards = output.detail;
            shards.par_iter_mut().for_each(|shard| shard.shift(base));
            let last_entry = planned.cut.then(|| shards[0].slots[shards[0].tile.carry[0] as usize]);
            WindowDetail { window, shards, last_entry }
        });
        let phases = (tally.phases.into_iter())
            .map(|((_, phase), part)| (phase, PhaseOutline { end: base + part.end, ..part }))
            .collect();
        (self.next, self.end) = (self.next + 1, outline.end);
        self.state = output.end.map(Arc::new);
        if self.state.is_none() {
            self.base = outline.end;
        }
        Ok(Some(Walked { window, outline, phases, totals: output.totals, detail }))
    }
}
