//! The conservative engine. Ranks are partitioned, a partition does only what is safe, and nothing
//! is ever rolled back.
//!
//! The `kernel` executes a tile's program, and three schedulers decide what it may execute next.
//! A `dense` partition runs every tile, by stored `levels` or by `timestamps`. A `difference` runs
//! only the tiles that a change reaches, and takes the rest from the `baseline`.

mod accounts;
mod alone;
mod awake;
mod baseline;
mod budget;
mod causes;
mod dense;
mod difference;
mod extras;
mod kernel;
mod levels;
mod memory;
mod packed_state;
mod passages;
mod prices;
mod slots;
mod state;
mod sweep;
mod tape;
mod tile_run;
mod timestamps;
mod timetable;
mod trial;

use std::ops::{AddAssign, Range};
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{Part, ShardId, TileError, WindowId};
use serde::{Deserialize, Serialize};

pub use alone::{Alone, Log, Unreached};
pub use baseline::Baseline;
pub use budget::RARITY;
pub(crate) use causes::{at_sources, entries};
pub use difference::{Shift, difference};
pub use memory::Workspace;
pub use passages::{Noted, Passage, PassageRow, Passages};
use slots::Batch;
pub use state::Checkpoint;
pub use sweep::{Pruning, Scratch, Slab, Unpacker};
pub(crate) use tile_run::{Events, Setting};
pub use timetable::{OPEN_WINDOWS, Timetable, timetables};
pub(crate) use trial::stops;
pub use trial::{KeptSlab, Mark, Means, Shape, trial};

use crate::{Costs, Model, ScenarioError, Tally, Totals};

/// A query goes back at most this many windows to find a checkpoint.
const CHECKPOINT_WINDOWS: u32 = 8;

#[derive(Clone, Debug, thiserror::Error)]
pub enum SimError {
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error(transparent)]
    Tile(#[from] TileError),
    #[error("the simulation cannot go on: {0}")]
    Inconsistent(&'static str),
    /// Tiles cannot be had just now.
    #[error("{0}")]
    Unavailable(String),
    /// Nor later. It holds the source's own error.
    #[error("{0}")]
    Failed(Arc<dyn std::error::Error + Send + Sync>),
    /// It is cheaper to simulate every tile.
    #[error("the change reaches too many ranks to follow it alone")]
    TooWide,
}

/// The rule for what is safe. Both give the same timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protocol {
    /// A wait ends in timestamp order, once every incoming channel's clock has passed it.
    Ordered,
    /// A wait ends as soon as its causes are known.
    #[default]
    Ahead,
}

impl Protocol {
    /// How many variants one pass can take.
    pub fn variants(self) -> usize {
        if self == Self::Ahead { crate::MAX_VARIANTS } else { 1 }
    }
}

/// What a task keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keeps {
    /// Those alone, which takes the least time.
    Tallies,
    /// Also totals.
    #[default]
    Summaries,
    /// Also what a [`difference`] needs. Only for the run as recorded, under [`Protocol::Ahead`].
    Baseline,
    /// Tallies, and what every entry's times follow from. Only for a task of one window.
    Detail,
    /// Nothing but its [`timetables`].
    Timetables,
    /// Nothing but the marks and the end of a [`trial`].
    Marks,
}

/// Some tiles of one window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub window: WindowId,
    pub shards: Range<u32>,
    /// The last that is needed.
    pub part: Part,
}

/// Consecutive windows, and how the partitions that simulate them share the shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub windows: Range<u32>,
    /// Partition `p` has the shards `bounds[p]..bounds[p + 1]`.
    pub bounds: Vec<u32>,
    pub protocol: Protocol,
    /// How many windows a partition may have open at once, counting each variant.
    pub in_flight: u32,
    pub keeps: Keeps,
}

impl Task {
    pub fn new(model: &Model, windows: Range<u32>, partitions: u32) -> Self {
        let bounds = split_shards(
            model,
            0..model.plan().shards.len() as u32,
            &vec![1; partitions.max(1) as usize],
        );
        Self { windows, bounds, protocol: Protocol::Ahead, in_flight: 8, keeps: Keeps::Summaries }
    }

    pub fn partitions(&self) -> u32 {
        self.bounds.len() as u32 - 1
    }

    pub fn shards(&self, partition: u32) -> Range<u32> {
        self.bounds[partition as usize]..self.bounds[partition as usize + 1]
    }

    /// Whether a run keeps the state at the start of this window.
    pub fn is_checkpoint(model: &Model, window: WindowId) -> bool {
        let into = window.0 - model.fresh_start(window).0;
        let has_draws = model.draws_from_waits() && model.segment_of(window).start < window.0;
        (into > 0 || has_draws) && into.is_multiple_of(CHECKPOINT_WINDOWS)
    }

    pub fn goes_by_timestamp(&self, model: &Model) -> bool {
        self.protocol == Protocol::Ordered || model.books_nics()
    }

    /// What a partition reads of a window, in the order of its shards.
    pub fn reads(&self, model: &Model, window: WindowId, partition: u32) -> Vec<Read> {
        let least = if model.costs() == Costs::Model { Part::Detail } else { Part::Program };
        let mut reads = Vec::<Read>::new();
        for shard in self.shards(partition) {
            let part = model.part(window, ShardId(shard)).max(least);
            match reads.last_mut() {
                Some(last) if last.part == part => last.shards.end += 1,
                _ => reads.push(Read { window, shards: shard..shard + 1, part }),
            }
        }
        reads
    }

    fn owner(&self, shard: ShardId) -> u32 {
        self.bounds.partition_point(|&bound| bound <= shard.0) as u32 - 1
    }
}

/// Bounds that give each partition events in proportion to its weight. With model costs a node
/// stays whole, since its ranks share a NIC. A partition is empty only if there are too few shards.
pub fn split_shards(model: &Model, shards: Range<u32>, weights: &[u64]) -> Vec<u32> {
    let mut events = 0u128;
    let mut places = vec![(shards.start, 0)];
    for shard in shards.clone() {
        events += u128::from(model.plan().shards[shard as usize].events.max(1));
        if shard + 1 == shards.end || model.may_split_after(ShardId(shard)) {
            places.push((shard + 1, events));
        }
    }
    let whole: u128 = weights.iter().map(|&weight| u128::from(weight)).sum();
    let (mut bounds, mut share, mut place) = (vec![shards.start], 0, 0);
    for (done, &weight) in (1..).zip(weights) {
        share += u128::from(weight);
        let wanted = events * share / whole.max(1);
        let over = places.partition_point(|&(_, events)| events < wanted).min(places.len() - 1);
        let nearest =
            over - usize::from(over > 0 && places[over - 1].1 + places[over].1 > 2 * wanted);
        let latest = (places.len() - 1).saturating_sub(weights.len() - done);
        place = nearest.min(latest).max(place + 1).min(places.len() - 1);
        bounds.push(places[place].0);
    }
    bounds
}

/// All that one partition has for another, from all its segments. With no data it is a lone null.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Frame {
    data: Vec<Batch>,
    promises: Vec<Batch>,
}

/// What partitions sent each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub data_messages: u64,
    pub null_messages: u64,
    pub frames: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.data_messages += other.data_messages;
        self.null_messages += other.null_messages;
        self.frames += other.frames;
    }
}

/// What some partitions of a task found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Output {
    /// One for each variant.
    pub tallies: Vec<Tally>,
    /// Of the first variant. A [`difference`] gives what they have more than the recording's, apart
    /// from its `shifts`.
    pub totals: Totals,
    pub shifts: Vec<Shift>,
    /// About how many of the task's events a [`difference`] did not have to simulate.
    pub spared_events: u64,
    pub baseline: Baseline,
    pub traffic: Traffic,
    /// The state after the last window, unless its segment ends there.
    pub end: Option<Checkpoint>,
    /// All that [`timetables`] gives.
    pub timetables: Vec<Timetable>,
    /// Those of a [`trial`].
    pub marks: Vec<Mark>,
    /// By shard, on the segment's clock.
    #[serde(skip)]
    pub detail: Vec<Log>,
}

impl Output {
    /// Merges the outputs of consecutive partitions, given in order.
    pub fn merge(mut outputs: Vec<Self>) -> Self {
        if outputs.len() == 1 {
            return outputs.swap_remove(0);
        }
        let mut all = Self::default();
        let mut totals = Vec::new();
        for output in outputs {
            all.tallies.resize(all.tallies.len().max(output.tallies.len()), Tally::default());
            all.tallies.iter_mut().zip(&output.tallies).for_each(|(own, other)| own.merge(other));
            all.traffic += output.traffic;
            all.detail.extend(output.detail);
            totals.push(output.totals);
            all.shifts.extend(output.shifts);
            all.spared_events += output.spared_events;
            all.baseline.merge(output.baseline);
            match (&mut all.end, output.end) {
                (Some(own), Some(end)) => own.merge(end),
                (own, end) => *own = own.take().or(end),
            }
        }
        Self { totals: Totals::sum(totals), ..all }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Poll {
    /// It got somewhere. Send its frames, and call again.
    Worked,
    /// It needs these tiles before anything else.
    Needs(Vec<Read>),
    /// Nothing is safe until a frame comes.
    Idle,
    Done,
}

/// One partition of a task. Frames between two partitions may be late, but none may be lost.
pub trait Partition: Send {
    /// The encoded tiles that it has just asked for, in order.
    fn handle_tiles(&mut self, tiles: Vec<Bytes>) -> Result<(), SimError>;
    fn handle_frame(&mut self, frame: Frame) -> Result<(), SimError>;
    /// Works for a few milliseconds at most, unless one tile takes longer.
    fn advance(&mut self) -> Result<Poll, SimError>;
    /// Frames by the partition that they are for. Promises go alone only if `nulls` is set, which
    /// it must be at some point while the partition is idle.
    fn poll_frames(&mut self, nulls: bool) -> Vec<(u32, Frame)>;
    /// The first variant's state at the start of a window for which [`Task::is_checkpoint`] holds.
    fn poll_checkpoint(&mut self) -> Option<(WindowId, Checkpoint)>;
    /// Trades its workspace for another: before its first step, and again once it is done.
    fn swap_workspace(&mut self, other: &mut Workspace);
    fn finish(self: Box<Self>) -> Output;
    /// The same with empty totals, which saves a pass over all ranks.
    fn finish_without_totals(self: Box<Self>) -> Output;
}

/// Makes one partition of a task. `start` is needed unless the task begins a segment.
pub fn partition(
    model: &Arc<Model>,
    task: &Arc<Task>,
    index: u32,
    start: Option<&Checkpoint>,
) -> Result<Box<dyn Partition>, SimError> {
    Ok(Box::new(dense::Dense::new(model.clone(), task.clone(), index, start)?))
}
