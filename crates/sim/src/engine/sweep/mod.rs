//! The sweep: from the state before some windows to the state after them, and nothing else.
//!
//! All that does not depend on the clocks is done beforehand, so that a *slab* of windows can be
//! unpacked while those before it are still being swept. It gives the very checkpoint that the engine
//! ends with, so the engine can then run all slabs side by side.

mod clocks;
mod kernel;
mod ops;
mod origins;
mod rounding;
mod rows;
mod unpack;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{Decoder, ShardId, WindowId};
use ripplecast_trace::Nanos;

use self::unpack::{Course, Unpacking};
use super::dense::{Turn, checkpoint};
use super::state::ShardState;
use super::{Checkpoint, Read, SimError, Task};
use crate::{Costs, Model};

/// Makes a slab, a window at a time.
pub struct Unpacker {
    model: Arc<Model>,
    windows: Range<u32>,
    decoder: Decoder,
    variants: Vec<Unpacking>,
}

/// Windows within one segment, ready to be swept.
pub struct Slab {
    model: Arc<Model>,
    windows: Range<u32>,
    variants: Vec<Course>,
}

/// Each shard's state at the start of a window, in one variant.
fn states(
    model: &Model,
    (window, variant): (WindowId, usize),
    start: Option<&Checkpoint>,
) -> Result<Vec<ShardState>, SimError> {
    let plan = model.plan();
    let state = |shard| match start {
        _ if model.segment_of(window).start == window.0 => {
            Ok(ShardState::fresh(plan, shard, window, Nanos::ZERO))
        }
        Some(start) => start.restore(plan, (window, shard), variant),
        None => Err(SimError::Inconsistent("a slab within a segment has no checkpoint")),
    };
    (0..plan.shards.len() as u32).map(ShardId).map(state).collect()
}

impl Unpacker {
    /// Under model costs a send's cost depends on the clocks, so nothing can be priced ahead.
    pub fn suits(model: &Model) -> bool {
        model.costs() == Costs::Anchored
    }

    /// If the `start` is known already, it [takes](Self::takes_more) any window.
    pub fn new(
        model: &Arc<Model>,
        first: WindowId,
        start: Option<&Checkpoint>,
    ) -> Result<Self, SimError> {
        assert!(Self::suits(model), "only anchored costs are swept");
        let is_known = start.is_some() || model.segment_of(first).start == first.0;
        let variant = |variant: usize| {
            let known = is_known.then(|| states(model, (first, variant), start)).transpose()?;
            Ok(Unpacking::new(model, Turn { window: first, variant: variant as u32 }, known))
        };
        let variants = (0..model.variants()).map(variant).collect::<Result<_, SimError>>()?;
        let (model, windows) = (model.clone(), first.0..first.0);
        Ok(Self { model, windows, decoder: Decoder::default(), variants })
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
            && self.variants.iter().all(|own| own.takes_more(&self.model))
    }

    /// Takes what [`Self::reads`] names for the next window.
    pub fn add(&mut self, tiles: &[Bytes]) -> Result<(), SimError> {
        if !self.takes_more() || tiles.len() != self.model.plan().shards.len() {
            return Err(SimError::Inconsistent("tiles came that were not asked for"));
        }
        for variant in &mut self.variants {
            variant.add(&self.model, &mut self.decoder, tiles)?;
        }
        self.windows.end += 1;
        Ok(())
    }

    /// What the slab takes in memory so far.
    pub fn bytes(&self) -> u64 {
        self.variants.iter().map(Unpacking::bytes).sum()
    }

    pub fn finish(self) -> Slab {
        let variants = self.variants.into_iter().map(Unpacking::finish).collect();
        Slab { model: self.model, windows: self.windows, variants }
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

    /// The state after its last window. `start` is needed unless it begins a segment.
    ///
    /// This uses its windows up, and leaves freeing their memory until the state is on its way.
    ///
    /// # Panics
    /// If it has no window.
    pub fn sweep(&mut self, start: Option<&Checkpoint>) -> Result<Checkpoint, SimError> {
        assert!(!self.windows.is_empty(), "a slab has windows");
        let (model, first) = (&*self.model, WindowId(self.windows.start));
        let sweep = |(variant, course): (usize, &mut Course)| {
            let starts = states(model, (first, variant), start)?;
            clocks::sweep(model, &model.variants[variant], course, &starts)
        };
        let ends = self.variants.iter_mut().enumerate().map(sweep).collect::<Result<_, _>>()?;
        let shards = 0..model.plan().shards.len() as u32;
        self.windows.start = self.windows.end;
        Ok(checkpoint((model, shards), WindowId(self.windows.end), ends))
    }
}
