//! The sweep: from the state before some windows to the state after them, and nothing else.
//!
//! All that does not depend on the clocks is done beforehand, so that a *slab* of windows can be
//! unpacked while those before it are still being swept. It gives the very checkpoint that the engine
//! ends with, so the engine can then run all slabs side by side. It takes and gives checkpoints in
//! parts, so the sweeps of neighbouring slabs can overlap.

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
mod scouts;
mod scratch;
mod skeleton;
mod strips;
mod unpack;
mod wavefront;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{ShardId, WindowId};
use ripplecast_trace::Nanos;

use self::delays::Follower;
pub use self::prune::Pruning;
use self::scouts::{Scouting, Scouts};
pub use self::scratch::Scratch;
use self::scratch::Tools;
use self::unpack::{Course, Unpacking};
use self::wavefront::Wavefront;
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
    /// The shards, in the order in which it needs their starts, and how many strips are done.
    strips: Vec<Vec<usize>>,
    done: usize,
    /// For each variant, unless there is one strip.
    wavefronts: Vec<Wavefront>,
    /// As much of it as has come.
    start: Option<Checkpoint>,
    has_skimmed: bool,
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

    /// If the `start` is known already, it [takes](Self::takes_more) any window.
    pub fn new(
        (model, scratch): (&Arc<Model>, Arc<Scratch>),
        first: WindowId,
        start: Option<&Checkpoint>,
    ) -> Result<Self, SimError> {
        assert!(Self::suits(model), "only anchored costs are swept");
        let is_known = start.is_some() || model.segment_of(first).start == first.0;
        let variant = |variant: usize| {
            let states =
                (0..model.plan().shards.len()).map(|at| state(model, (first, at, variant), start));
            let known = is_known.then(|| states.collect()).transpose()?;
            Ok(Unpacking::new(model, Turn { window: first, variant: variant as u32 }, known))
        };
        let variants = (0..model.variants()).map(variant).collect::<Result<_, SimError>>()?;
        let (model, windows) = (model.clone(), first.0..first.0);
        Ok(Self { tools: scratch.take_tools(&model), model, windows, scratch, variants })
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

    /// If others will wait for its sweep, it is `urgent`. It then works more now, so that the sweep
    /// goes in strips, is pruned to the paths that can be the longest, or follows only the delays.
    pub fn finish(self, urgent: Option<Pruning>) -> Slab {
        let Self { model, windows, scratch, mut tools, variants } = self;
        let urgent = urgent.filter(|_| !model.draws_from_waits());
        let mut variants = Vec::from_iter(variants.into_iter().map(Unpacking::finish));
        let (mut strips, mut wavefronts) = (Vec::new(), Vec::new());
        let is_local = |own: &Course| {
            !own.origins.has_joins() && own.windows.iter().all(|window| window.cuts.is_empty())
        };
        if urgent.is_some()
            && !windows.is_empty()
            && model.fresh_start(WindowId(windows.end)).0 != windows.end
            && is_local(&variants[0])
        {
            strips = strips::strips(&variants[0].windows[0].route, &variants[0].boundary.bundles);
            let all = variants.iter().map(|course| Wavefront::new(course, &strips));
            wavefronts = all.collect::<Option<_>>().unwrap_or_default();
        }
        strips.truncate(wavefronts.iter().map(Wavefront::phases).max().unwrap_or(0));
        if wavefronts.is_empty() {
            strips = vec![Vec::from_iter(0..model.plan().shards.len())];
            for (course, rules) in variants.iter_mut().zip(&model.variants) {
                if let Some(pruning) = urgent {
                    tools.pruner.prune((&model, rules), course, pruning);
                    if course.skeletons.iter().all(Option::is_none) {
                        course.delays = delays::find(&model, course, pruning);
                        if course.delays.is_empty() {
                            course.scouts =
                                Scouts::new(course, &rules.patterns, pruning.most_sweeps())
                                    .unwrap_or_default();
                        }
                    }
                }
                clocks::prepare(&model, course);
            }
        }
        scratch.keep_tools(tools);
        Slab {
            model,
            windows,
            variants,
            strips,
            done: 0,
            wavefronts,
            start: None,
            has_skimmed: false,
        }
    }
}

impl Slab {
    pub const PARTS: usize = strips::MOST_PHASES;

    pub fn windows(&self) -> Range<u32> {
        self.windows.clone()
    }

    /// What it takes in memory.
    pub fn bytes(&self) -> u64 {
        self.variants
            .iter()
            .map(Course::bytes)
            .chain(self.wavefronts.iter().map(Wavefront::bytes))
            .sum()
    }

    /// The share of its sweep that must be done before that of a slab like it can follow at full speed.
    pub fn lag(&self) -> f64 {
        self.wavefronts.iter().map(Wavefront::lag).reduce(f64::max).unwrap_or(1.)
    }

    pub fn wants_scouts(&self) -> bool {
        self.variants.iter().any(|own| own.scouts.are_wanted())
    }

    /// Uses the wait for its start to shorten its sweep, until that `is_over` or it can gain no more.
    pub fn scout(&mut self, is_over: &dyn Fn() -> bool) {
        for (course, rules) in self.variants.iter_mut().zip(&self.model.variants) {
            let (mut scouts, patterns) = (std::mem::take(&mut course.scouts), &rules.patterns);
            self.model.instructions.run(Scouting {
                scouts: &mut scouts,
                course,
                patterns,
                is_over,
            });
            course.scouts = scouts;
        }
    }

    /// Sweeps all of it from a start, as often as wanted. It must not be urgent.
    pub(super) fn sweep_from(&mut self, start: Option<Checkpoint>) -> Result<Checkpoint, SimError> {
        if std::mem::take(&mut self.done) > 0 {
            self.variants.iter_mut().for_each(|own| own.memory.bundles.clear());
        }
        self.start = start;
        self.poll_part()?.ok_or(SimError::Inconsistent("a slab lacks a part of its start"))
    }

    /// Takes its start, or that of some more shards. One that begins a segment needs none.
    pub fn handle_start(&mut self, part: Checkpoint) {
        Checkpoint::merge_into(&mut self.start, part);
    }

    /// Sweeps on until it has the end of some more shards, and gives that. It gives nothing if it needs
    /// more of its start, or [is over](Self::is_over). No more than [`Self::PARTS`] parts make its end.
    ///
    /// # Panics
    /// If it has no window.
    pub fn poll_part(&mut self) -> Result<Option<Checkpoint>, SimError> {
        assert!(!self.windows.is_empty(), "a slab has windows");
        if let Some(end) = self.skim() {
            return Ok(Some(end));
        }
        let Self { model, windows, variants, strips, done, wavefronts, start, .. } = self;
        let (first, shards) = (WindowId(windows.start), model.plan().shards.len());
        while let Some(strip) = strips.get(*done) {
            let has = |&shard: &usize| match &start {
                Some(Checkpoint::Shards(own)) => own.contains_key(&ShardId(shard as u32)),
                _ => start.is_some() || model.segment_of(first).start == first.0,
            };
            if !strip.iter().all(has) {
                break;
            }
            for (variant, course) in variants.iter_mut().enumerate() {
                for &shard in strip {
                    course.take_start(
                        shard,
                        state(model, (first, shard, variant), start.as_ref())?,
                    )?;
                }
            }
            *done += 1;
            let patterns = model.variants.iter().map(|rules| &rules.patterns[..]);
            if wavefronts.is_empty() {
                let ends = variants.iter_mut().zip(patterns);
                let ends =
                    ends.map(|(own, patterns)| clocks::sweep(model, patterns, own)).collect();
                return Ok(Some(checkpoint(
                    (model, 0..shards as u32),
                    WindowId(windows.end),
                    ends,
                )));
            }
            for ((wavefront, course), patterns) in
                wavefronts.iter_mut().zip(&*variants).zip(patterns)
            {
                wavefront.run((model, patterns), course, &strips[..*done]);
            }
            let ends_now =
                |&at: &usize| wavefronts.iter().map(|it| it.end_of(at)).max() == Some(*done - 1);
            let of_shard = |shard: usize| {
                let each = wavefronts.iter().zip(&mut *variants);
                (
                    ShardId(shard as u32),
                    each.map(|(own, course)| own.take_end(course, shard)).collect(),
                )
            };
            let part = BTreeMap::from_iter((0..shards).filter(ends_now).map(of_shard));
            if !part.is_empty() {
                return Ok(Some(Checkpoint::Shards(part)));
            }
        }
        Ok(None)
    }

    /// Follows the skeletons or the delays from a start after a cut. If they lead to its end, it gives all of that and is over.
    /// It looks at no rank, and so takes a small part of a sweep's time.
    pub fn skim(&mut self) -> Option<Checkpoint> {
        let Some(Checkpoint::AfterCut(starts)) = &self.start else { return None };
        if std::mem::replace(&mut self.has_skimmed, true) {
            return None;
        }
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
        is_whole.then(|| {
            self.done = self.strips.len();
            Checkpoint::AfterCut(ends)
        })
    }

    /// How many cuts it has reached without running the events before them, in all variants.
    pub fn cuts_passed_over(&self) -> usize {
        self.variants.iter().map(|own| own.passed).sum()
    }

    /// How many windows it has followed a delay graph or a scout through, in all variants.
    pub fn windows_followed(&self) -> usize {
        self.variants.iter().map(|own| own.followed).sum()
    }

    /// Leaves its memory to later slabs, unless they have `most_bytes` already.
    pub fn recycle(self, scratch: &Scratch, most_bytes: u64) {
        let windows = self.variants.into_iter().flat_map(|own| own.windows);
        scratch.keep_buffers(windows.map(|own| own.lengths.into_buffer()), most_bytes as usize);
    }

    /// Whether it has given all of its end.
    pub fn is_over(&self) -> bool {
        self.done == self.strips.len()
    }
}
