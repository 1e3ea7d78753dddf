//! The sweep: from the state before some windows to the state after them, and nothing else.
//!
//! All that does not depend on the clocks is done beforehand, so that a *slab* of windows can be
//! unpacked while those before it are still being swept. It gives the very checkpoint that the engine
//! ends with, so the engine can then run all slabs side by side.

mod boundary;
mod ceilings;
mod clocks;
mod delays;
mod draws;
mod kernel;
mod lengths;
mod origins;
mod pairs;
mod pricing;
mod prune;
mod rounding;
mod route;
mod router;
mod scratch;
mod skeleton;
mod unpack;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{ShardId, WindowId};
use ripplecast_trace::Nanos;

use self::delays::Follower;
pub use self::prune::Pruning;
pub use self::scratch::Scratch;
use self::scratch::Tools;
use self::unpack::{Course, Unpacking};
use super::dense::{Turn, checkpoint};
use super::state::ShardState;
use super::{Checkpoint, Read, SimError, Task};
use crate::model::{Rule, Rules};
use crate::{Costs, Model};

/// Makes a slab, a window at a time.
pub struct Unpacker {
    model: Arc<Model>,
    windows: Range<u32>,
    scratch: Arc<Scratch>,
    tools: Tools,
    variants: Vec<Unpacking>,
}

/// Windows within one segment, ready to be swept.
pub struct Slab {
    model: Arc<Model>,
    windows: Range<u32>,
    variants: Vec<Course>,
    is_used: bool,
}

/// A shard's state at the start of a window, in one variant.
fn state(
    model: &Model,
    (window, shard, variant): (WindowId, usize, usize),
    start: Option<&Checkpoint>,
) -> Result<ShardState, SimError> {
    let (plan, shard) = (model.plan(), ShardId(shard as u32));
    match start {
        _ if model.segment_of(window).start == window.0 => {
            Ok(ShardState::fresh(plan, shard, window, Nanos::ZERO))
        }
        Some(start) => start.restore(plan, (window, shard), variant),
        None => Err(SimError::Inconsistent("a slab within a segment has no checkpoint")),
    }
}

impl Unpacker {
    /// Under model costs a send's cost depends on the clocks, so nothing can be priced ahead. Nor can the
    /// links of some nodes, since a sweep's values have no origins. Noise that is drawn from waits must apply to all of a rank's work.
    pub fn suits(model: &Model) -> bool {
        let is_limited = |own: &Rule| matches!(own.selection.limits(), [_, true, _] | [.., true]);
        let suits = |own: &Rules| {
            own.node_links.is_none() && !own.rules[..own.sources().count()].iter().any(is_limited)
        };
        model.costs() == Costs::Anchored && model.variants.iter().all(suits)
    }

    pub fn new(model: &Arc<Model>, scratch: Arc<Scratch>, first: WindowId) -> Self {
        assert!(Self::suits(model), "only anchored costs are swept");
        let variant = |variant| Unpacking::new(model, Turn { window: first, variant });
        let variants = (0..model.variants() as u32).map(variant).collect();
        let (model, windows) = (model.clone(), first.0..first.0);
        Self { tools: scratch.take_tools(&model), model, windows, scratch, variants }
    }

    /// The tiles that it needs of a window.
    pub fn reads(model: &Model, window: WindowId) -> Vec<Read> {
        Task::new(model, window.0..window.0 + 1, 1).reads(model, window, 0)
    }

    /// Those that it has taken.
    pub fn windows(&self) -> Range<u32> {
        self.windows.clone()
    }

    /// Whether it can take the next window. A segment's last leaves no state, and so has no use.
    pub fn takes_more(&self) -> bool {
        self.windows.end + 1 < self.model.segment_of(WindowId(self.windows.start)).end
            && self.variants.iter().all(|own| own.takes_more(&self.model, &self.tools))
    }

    /// Takes what [`Self::reads`] names for the next window.
    pub fn add(&mut self, tiles: &[Bytes]) -> Result<(), SimError> {
        if !self.takes_more() || tiles.len() != self.model.plan().shards.len() {
            return Err(SimError::Inconsistent("tiles came that were not asked for"));
        }
        let tiles = self.model.own_tiles(WindowId(self.windows.end), tiles.to_vec())?;
        for variant in &mut self.variants {
            variant.add(&self.model, (&mut self.tools, &self.scratch), &tiles)?;
        }
        self.windows.end += 1;
        Ok(())
    }

    /// What the slab takes in memory so far.
    pub fn bytes(&self) -> u64 {
        self.variants.iter().map(Unpacking::bytes).sum()
    }

    /// With `pruning` it works more now, so that its first sweep keeps to the paths that can be the longest, or follows
    /// only the delays.
    ///
    /// # Panics
    /// If it has no window.
    pub fn finish(self, pruning: Option<Pruning>) -> Slab {
        let Self { model, windows, scratch, mut tools, variants } = self;
        assert!(!windows.is_empty(), "a slab has windows");
        let mut variants = Vec::from_iter(variants.into_iter().map(Unpacking::finish));
        for (course, rules) in variants.iter_mut().zip(&model.variants) {
            if let Some(pruning) = pruning.filter(|_| !model.draws_from_waits()) {
                tools.pruner.prune((&model, rules), course, pruning);
                if course.skeletons.iter().all(Option::is_none) {
                    course.delays = delays::find(&model, course, pruning);
                }
            }
            clocks::prepare(&model, course);
        }
        scratch.keep_tools(tools);
        Slab { model, windows, variants, is_used: false }
    }
}

impl Slab {
    pub fn windows(&self) -> Range<u32> {
        self.windows.clone()
    }

    /// What it takes in memory.
    pub fn bytes(&self) -> u64 {
        self.variants.iter().map(Course::bytes).sum()
    }

    /// Gives its end, as often as wanted. One that begins a segment needs no start.
    pub fn sweep(&mut self, start: Option<&Checkpoint>) -> Result<Checkpoint, SimError> {
        if std::mem::replace(&mut self.is_used, true) {
            for course in &mut self.variants {
                course.memory.bundles.clear();
                course.skimmed = None;
            }
        }
        if let Some(end) = start.and_then(|own| self.skim(own)) {
            return Ok(end);
        }
        let Self { model, windows, variants, .. } = self;
        let (first, shards) = (WindowId(windows.start), model.plan().shards.len());
        let mut ends = Vec::new();
        for (variant, (course, rules)) in variants.iter_mut().zip(&model.variants).enumerate() {
            for shard in 0..shards {
                course.take_start(shard, state(model, (first, shard, variant), start)?)?;
            }
            ends.push(clocks::sweep(model, &rules.patterns, course));
        }
        Ok(checkpoint((model, 0..shards as u32), WindowId(windows.end), ends))
    }

    /// Follows the skeletons or the delays from a start after a cut, and gives the end if they lead there.
    /// It looks at no rank, and so takes a small part of a sweep's time.
    fn skim(&mut self, start: &Checkpoint) -> Option<Checkpoint> {
        let Checkpoint::AfterCut(starts) = start else { return None };
        let (end, mut ends) = (WindowId(self.windows.end), Vec::new());
        let ends_at_cut = self.model.fresh_start(end) == end;
        for ((course, rules), start) in
            self.variants.iter_mut().zip(&self.model.variants).zip(starts)
        {
            let follower = Follower::new(&course.delays, &rules.patterns, &course.detours);
            if ends_at_cut && let Some(time_ns) = follower.skim(start.0, course.windows.len()) {
                (course.passed, course.followed) = (course.cuts(), course.windows.len());
                ends.push(Nanos(time_ns));
                continue;
            }
            let (count, time_ns) = skeleton::skim(&mut course.skeletons, &rules.patterns, start.0);
            (course.skimmed, course.passed) =
                (count.checked_sub(1).map(|cut| (cut, time_ns)), count);
            ends.extend((count > 0 && count == course.skeletons.len()).then_some(Nanos(time_ns)));
        }
        let is_whole = ends.len() == self.variants.len() && ends_at_cut;
        is_whole.then_some(Checkpoint::AfterCut(ends))
    }

    /// How many cuts it has reached without running the events before them, in all variants.
    pub fn cuts_passed_over(&self) -> usize {
        self.variants.iter().map(|own| own.passed).sum()
    }

    /// How many windows it has followed a delay graph through, in all variants.
    pub fn windows_followed(&self) -> usize {
        self.variants.iter().map(|own| own.followed).sum()
    }

    /// Leaves its memory to later slabs, unless they have `most_bytes` already.
    pub fn recycle(self, scratch: &Scratch, most_bytes: u64) {
        let windows = self.variants.into_iter().flat_map(|own| own.windows);
        scratch.keep_buffers(windows.map(|own| own.lengths.into_buffer()), most_bytes as usize);
    }
}
