//! One partition that simulates every tile of its shards, with several segments in flight.
//!
//! Segments have their own clocks, so one that waits for a peer does not hold up the rest, and one
//! frame serves them all. Every partition opens them in the same order, so the oldest can always
//! finish. A new one is opened only when the others can do nothing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::program::Cut;
use ripplecast_tile::{Arrival, Decoder, Part, ShardId, WindowId};
use ripplecast_trace::Nanos;

use super::accounts::{Booked, Ledger};
use super::alone::Log;
use super::baseline::Baseline;
use super::levels::{Levels, Staged};
use super::memory::{Spares, Workspace};
use super::slots::Batch;
use super::state::{STALE, ShardState, Wave};
use super::tile_run::{Setting, TileRun};
use super::timestamps::Timestamps;
use super::{Checkpoint, Frame, Keeps, Output, Partition, Poll, SimError, Task, Traffic};

use crate::{Model, Tally};

/// Instructions between two looks at the network: about a millisecond's work.
const BUDGET: i64 = 100_000;
/// The same when there is no other segment, so that peers have nothing to do but wait for frames.
const URGENT_BUDGET: i64 = 4_000;

/// What the streams of one partition share.
pub(super) struct Context {
    pub model: Arc<Model>,
    pub task: Arc<Task>,
    pub shards: Range<u32>,
    pub decoder: Decoder,
    /// By place: a shard's number, counted from the partition's first.
    pub detail: Vec<Log>,
    pub ledger: Ledger,
    pub spares: Spares,
    /// By variant.
    pub tallies: Vec<Tally>,
    baseline: Baseline,
    /// By partition.
    pub outgoing: BTreeMap<u32, Frame>,
}

impl Context {
    pub fn place(&self, shard: ShardId) -> Option<usize> {
        self.shards.contains(&shard.0).then(|| (shard.0 - self.shards.start) as usize)
    }

    pub fn shard(&self, place: usize) -> ShardId {
        ShardId(self.shards.start + place as u32)
    }

    pub fn frame_for(&mut self, shard: ShardId) -> &mut Frame {
        self.outgoing.entry(self.task.owner(shard)).or_default()
    }

    /// Books what a tile has done since the last of its first `cuts` cuts.
    pub fn book(&mut self, setting: Setting<'_>, turn: Turn, (run, cuts): (&mut TileRun, usize)) {
        let booked = run.settle(setting.model, &mut self.ledger);
        if self.task.keeps == Keeps::Baseline {
            self.baseline.add_section(setting, cuts, &booked);
        }
        self.add(turn, &booked);
        if let Some(log) = self.detail.get_mut((setting.shard.0 - self.shards.start) as usize) {
            log.close(setting, run);
            log.phases = booked.phases;
        }
    }

    /// Opens a tile in the way that `open` does, and logs it if detail is wanted.
    pub fn open(
        &mut self,
        (place, bytes, state): (usize, &Bytes, ShardState),
        open: impl FnOnce(&mut Self, ShardState) -> Result<TileRun, SimError>,
    ) -> Result<TileRun, SimError> {
        let Some(log) = self.detail.get_mut(place) else { return open(self, state) };
        *log = Log::new(bytes.clone(), &state);
        let mut run = open(self, state)?;
        Log::watch(&mut run);
        Ok(run)
    }

    fn add(&mut self, turn: Turn, booked: &Booked) {
        self.tallies[turn.variant as usize].add_part(turn.window, booked.digest, &booked.phases);
    }

    /// Runs the stage in which a tile's ranks wait for a cut.
    pub fn pass_cut(
        &mut self,
        setting: Setting<'_>,
        tile: &mut Staged,
        (index, cut): (usize, Cut),
    ) -> Range<usize> {
        let turn = Turn { window: setting.window, variant: 0 };
        self.book(setting, turn, (&mut tile.run, index));
        let entries = super::baseline::Entries::of(setting, tile, cut);
        let sends = tile.step(setting, &mut self.ledger);
        let booked = tile.run.settle(setting.model, &mut self.ledger);
        self.baseline.add_cut(setting, index, entries, (&tile.run, &booked));
        self.add(turn, &booked);
        sends
    }
}

/// One window in one variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    pub window: WindowId,
    pub variant: u32,
}

impl Turn {
    pub fn setting(self, model: &Model, shard: ShardId) -> Setting<'_> {
        let rules = &model.variants[self.variant as usize];
        Setting { model, rules, window: self.window, shard, counts_waiting: self.variant == 0 }
    }

    pub fn batch(self, from: ShardId, to: ShardId, values: Vec<(u32, Arrival)>) -> Batch {
        Batch { window: self.window, variant: self.variant, from, to, values }
    }
}

/// How a shard begins a window: as a segment begins, or from a state.
#[derive(Clone, Debug)]
pub(super) struct Start(Option<ShardState>);

impl Start {
    pub fn state(self, Setting { model, shard, window, .. }: Setting<'_>) -> ShardState {
        self.0.unwrap_or_else(|| ShardState::fresh(model.plan(), shard, window, Nanos::ZERO))
    }
}

/// Decides what is safe within one [`Turn`] of a partition.
pub(super) trait Scheduler: Send {
    fn receive(&mut self, context: &mut Context, batch: Batch) -> Result<(), SimError>;
    /// Does what is safe, up to about `budget` instructions, and takes them off it. Returns whether
    /// it did anything.
    fn work(&mut self, context: &mut Context, budget: &mut i64) -> Result<bool, SimError>;
    /// Each shard's state, once every tile is finished.
    fn end(&mut self) -> Option<Vec<ShardState>>;

    fn receive_promises(&mut self, _: &Context, _: &Batch) -> Result<(), SimError> {
        Err(SimError::Inconsistent("a promise went astray"))
    }

    /// Adds the promises that have improved to the frames for those partitions that `wanted` picks.
    fn promise(&mut self, _: &mut Context, _wanted: &dyn Fn(&Context, u32) -> bool) {}
}

/// The partition's shards in one variant of one segment, a window at a time.
struct Stream {
    turn: Turn,
    end: u32,
    starts: Vec<Start>,
    /// Instead of those, if it goes on from where a difference ended.
    wave: Option<Wave>,
    open: Option<Box<dyn Scheduler>>,
}

pub(super) struct Dense {
    context: Context,
    index: u32,
    /// In the order of their turns.
    streams: Vec<Stream>,
    /// Windows of the segments that have not been opened.
    unopened: Range<u32>,
    /// The windows that some variant has yet to open.
    tiles: BTreeMap<WindowId, Vec<Bytes>>,
    /// What has come for turns that are not open yet.
    early: BTreeMap<Turn, Frame>,
    checkpoints: VecDeque<(WindowId, Checkpoint)>,
    /// By variant, then by place.
    ends: Vec<Vec<ShardState>>,
    traffic: Traffic,
    /// Whether the last call did all that was safe.
    drained: bool,
}

impl Dense {
    pub fn new(
        model: Arc<Model>,
        task: Arc<Task>,
        index: u32,
        start: Option<&Checkpoint>,
    ) -> Result<Self, SimError> {
        let (shards, variants) = (task.shards(index), model.variants());
        let detailed = if task.keeps == Keeps::Detail { shards.len() } else { 0 };
        let mut partition = Self {
            index,
            streams: Vec::new(),
            unopened: if shards.is_empty() { 0..0 } else { task.windows.clone() },
            tiles: BTreeMap::new(),
            early: BTreeMap::new(),
            checkpoints: VecDeque::new(),
            ends: vec![Vec::new(); variants],
            traffic: Traffic::default(),
            drained: false,
            context: Context {
                decoder: Decoder::default(),
                detail: vec![Log::default(); detailed],
                ledger: Ledger::probed(
                    model.plan(),
                    model.probe.clone(),
                    !matches!(task.keeps, Keeps::Tallies | Keeps::Detail | Keeps::Marks),
                ),
                spares: Spares::default(),
                tallies: vec![Tally::default(); variants],
                baseline: Baseline::default(),
                outgoing: BTreeMap::new(),
                model,
                task,
                shards,
            },
        };
        partition.open_segment(start)?;
        Ok(partition)
    }

    fn open_segment(&mut self, from: Option<&Checkpoint>) -> Result<bool, SimError> {
        let Context { model, task, shards, .. } = &self.context;
        let is_full = self.streams.len() + model.variants() > task.in_flight as usize;
        if self.unopened.is_empty() || is_full && !self.streams.is_empty() {
            return Ok(false);
        }
        let window = WindowId(self.unopened.start);
        let segment = model.segment_of(window);
        self.unopened.start = segment.end.min(self.unopened.end);
        for variant in 0..model.variants() {
            let wave = match from.filter(|_| segment.start != window.0) {
                Some(Checkpoint::Waves(all)) => Some(all.get(variant).ok_or(STALE)?.clone()),
                _ => None,
            };
            let start = |shard| match from {
                _ if segment.start == window.0 || wave.is_some() => Ok(Start(None)),
                Some(from) => Ok(Start(Some(from.restore(
                    model.plan(),
                    (window, ShardId(shard)),
                    variant,
                )?))),
                None => Err(SimError::Inconsistent("a task within a segment has no checkpoint")),
            };
            let starts = shards.clone().map(start).collect::<Result<_, _>>()?;
            let turn = Turn { window, variant: variant as u32 };
            self.streams.push(Stream { turn, end: self.unopened.start, starts, wave, open: None });
        }
        Ok(true)
    }

    /// The state after its last window, once it is done, unless the segment ends there.
    pub fn take_end(&mut self) -> Option<Checkpoint> {
        let Context { model, task, shards, .. } = &self.context;
        let ends = std::mem::take(&mut self.ends);
        let goes_on = ends.first().is_some_and(|own| !own.is_empty());
        goes_on.then(|| checkpoint((model, shards.clone()), WindowId(task.windows.end), ends))
    }

    fn end(mut self) -> (Output, Ledger) {
        let (end, Self { context, traffic, .. }) = (self.take_end(), self);
        let Context { tallies, ledger, baseline, detail, .. } = context;
        (Output { tallies, traffic, end, baseline, detail, ..Output::default() }, ledger)
    }

    fn open_window(&mut self, at: usize) -> Result<(), SimError> {
        let (stream, context) = (&mut self.streams[at], &mut self.context);
        let (turn, mut starts) = (stream.turn, std::mem::take(&mut stream.starts));
        let tiles = &self.tiles[&turn.window];
        if let Some(wave) = stream.wave.take() {
            for ((shard, tile), start) in context.shards.clone().zip(tiles).zip(&mut starts) {
                start.0 = Some(wave.state(ShardId(shard), (&mut context.decoder, tile))?);
            }
        }
        let open = stream.open.insert(match context.task.goes_by_timestamp(&context.model) {
            true => Box::new(Timestamps::new(context, turn, tiles, starts)?),
            false => Box::new(Levels::new(turn, tiles, starts)),
        });
        let Frame { data, promises } = self.early.remove(&turn).unwrap_or_default();
        data.into_iter().try_for_each(|batch| open.receive(context, batch))?;
        promises.iter().try_for_each(|batch| open.receive_promises(context, batch))?;
        if !self.streams.iter().any(|stream| stream.has_yet_to_open(turn.window)) {
            self.tiles.remove(&turn.window);
        }
        Ok(())
    }

    fn close_window(&mut self, at: usize, states: Vec<ShardState>) {
        let (mut stream, context) = (self.streams.remove(at), &mut self.context);
        context.ledger.fold_heat(stream.turn.window);
        let next = WindowId(stream.turn.window.0 + 1);
        if context.model.segment_of(stream.turn.window).end == next.0 {
            return;
        }
        if stream.turn.variant == 0
            && !matches!(context.task.keeps, Keeps::Detail | Keeps::Marks)
            && Task::is_checkpoint(&context.model, next)
        {
            self.checkpoints.push_back((
                next,
                checkpoint((&context.model, context.shards.clone()), next, vec![states.clone()]),
            ));
        }
        if next.0 == stream.end {
            self.ends[stream.turn.variant as usize] = states;
            return;
        }
        (stream.turn.window, stream.open) = (next, None);
        stream.starts = states.into_iter().map(|state| Start(Some(state))).collect();
        self.streams.insert(self.streams.partition_point(|other| other.turn < stream.turn), stream);
    }

    /// The scheduler of a batch's turn, or else the frame in which to keep the batch until it opens.
    /// `None` if that turn is over.
    fn receiver(&mut self, batch: &Batch) -> Option<Result<usize, &mut Frame>> {
        let turn = Turn { window: batch.window, variant: batch.variant };
        if let Some(at) = self.streams.iter().position(|own| own.turn == turn && own.open.is_some())
        {
            return Some(Ok(at));
        }
        let mut same = self.streams.iter().filter(|stream| stream.turn.variant == turn.variant);
        (self.unopened.contains(&turn.window.0)
            || same.any(|stream| stream.has_yet_to_open(turn.window)))
        .then(|| Err(self.early.entry(turn).or_default()))
    }
}

impl Stream {
    fn has_yet_to_open(&self, window: WindowId) -> bool {
        (self.turn.window.0 + u32::from(self.open.is_some())..self.end).contains(&window.0)
    }

    fn scheduler(&mut self) -> &mut dyn Scheduler {
        self.open.as_deref_mut().expect("its window is open")
    }
}

/// `states` are by variant, then by place.
pub(super) fn checkpoint(
    (model, shards): (&Model, Range<u32>),
    window: WindowId,
    states: Vec<Vec<ShardState>>,
) -> Checkpoint {
    if model.fresh_start(window) == window {
        return Checkpoint::after_cut(states.into_iter().map(|all| {
            let time = all[0].carried[0].time;
            (time, shards.clone().map(ShardId).zip(all.into_iter().map(|own| own.draws)))
        }));
    }
    let mut states: Vec<_> = states.into_iter().map(Vec::into_iter).collect();
    let of_shard = |shard| (ShardId(shard), states.iter_mut().filter_map(Iterator::next).collect());
    Checkpoint::Shards(shards.map(of_shard).collect())
}

impl Partition for Dense {
    fn handle_tiles(&mut self, tiles: Vec<Bytes>) -> Result<(), SimError> {
        let waiting = self.streams.iter().find(|stream| stream.open.is_none());
        let waiting = waiting.filter(|_| tiles.len() == self.context.shards.len());
        let stream = waiting.ok_or(SimError::Inconsistent("tiles came that were not asked for"))?;
        let window = stream.turn.window;
        self.tiles.insert(window, self.context.model.own_tiles(window, tiles)?);
        Ok(())
    }

    fn handle_frame(&mut self, frame: Frame) -> Result<(), SimError> {
        for batch in frame.data {
            match self.receiver(&batch).ok_or(SimError::Inconsistent("a value came too late"))? {
                Ok(at) => self.streams[at].scheduler().receive(&mut self.context, batch)?,
                Err(early) => early.data.push(batch),
            }
        }
        for batch in frame.promises {
            match self.receiver(&batch) {
                Some(Ok(at)) => {
                    self.streams[at].scheduler().receive_promises(&self.context, &batch)?
                }
                Some(Err(early)) => early.promises.push(batch),
                None => {}
            }
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<Poll, SimError> {
        let is_urgent = self.streams.len() == 1
            && self.unopened.is_empty()
            && self.context.task.partitions() > 1;
        let (mut budget, mut worked) = (if is_urgent { URGENT_BUDGET } else { BUDGET }, false);
        for at in 0..self.streams.len() {
            let window = self.streams[at].turn.window;
            if self.streams[at].open.is_none() {
                if worked {
                    break;
                } else if !self.tiles.contains_key(&window) {
                    let Context { model, task, .. } = &self.context;
                    let mut reads = task.reads(model, window, self.index);
                    if self.streams[at].wave.is_some() {
                        reads.iter_mut().for_each(|read| read.part = read.part.max(Part::Inputs));
                    }
                    return Ok(Poll::Needs(reads));
                }
                self.open_window(at)?;
                worked = true;
            }
            let scheduler = self.streams[at].scheduler();
            worked |= scheduler.work(&mut self.context, &mut budget)?;
            self.drained = budget > 0;
            if let Some(states) = scheduler.end() {
                self.close_window(at, states);
                return Ok(Poll::Worked);
            }
        }
        Ok(if worked || self.open_segment(None)? {
            Poll::Worked
        } else if self.streams.is_empty() {
            Poll::Done
        } else {
            Poll::Idle
        })
    }

    fn poll_frames(&mut self, nulls: bool) -> Vec<(u32, Frame)> {
        // The last data before a pause takes the promises along, which saves a null.
        if nulls || self.drained && !self.context.outgoing.is_empty() {
            let wanted = |context: &Context, to| nulls || context.outgoing.contains_key(&to);
            let open = self.streams.iter_mut().filter_map(|stream| stream.open.as_mut());
            open.for_each(|scheduler| scheduler.promise(&mut self.context, &wanted));
        }
        let frames: Vec<_> = std::mem::take(&mut self.context.outgoing).into_iter().collect();
        for (_, Frame { data, .. }) in &frames {
            let data_messages = data.iter().map(|batch| batch.values.len() as u64).sum();
            self.traffic +=
                Traffic { data_messages, null_messages: u64::from(data.is_empty()), frames: 1 };
        }
        frames
    }

    fn poll_checkpoint(&mut self) -> Option<(WindowId, Checkpoint)> {
        self.checkpoints.pop_front()
    }

    fn swap_workspace(&mut self, other: &mut Workspace) {
        std::mem::swap(&mut self.context.decoder, &mut other.decoder);
        std::mem::swap(&mut self.context.spares, &mut other.spares);
    }

    fn finish(self: Box<Self>) -> Output {
        let (output, ledger) = self.end();
        Output { totals: ledger.into_totals(), ..output }
    }

    fn finish_without_totals(self: Box<Self>) -> Output {
        self.end().0
    }
}
