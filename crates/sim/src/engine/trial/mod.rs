//! A trial run: some windows are simulated from a start that may be a guess.
//!
//! A start that is later for all ranks alike gives an end that is as much later, if that offset is a multiple of
//! [any noise's periods](Model::periods_ns). So a trial that reaches a state of an earlier one, but for such an offset, can
//! stop there: it would go on as that one did, with the same tallies and the same end.

mod swept;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

pub use self::swept::KeptSlab;
use self::swept::Swept;
use super::dense::Dense;
use super::difference::Difference;
use super::{Baseline, Checkpoint, Frame, Keeps, Output, Partition, Poll, RARITY, SimError};
use super::{Task, Workspace};
use crate::{Model, Probe, Tally};

/// The BLAKE3 hash of a whole state. It is the same for states that differ only by such an offset in each variant.
pub type Shape = [u8; 32];

/// The state that a trial had before a window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub window: u32,
    pub shape: Shape,
    /// Its offset in each variant.
    pub times: Vec<Nanos>,
}

impl Mark {
    /// Also gives the state back.
    pub fn of(model: &Model, window: u32, mut state: Checkpoint) -> (Self, Checkpoint) {
        let earliest = state.earliest(model.plan(), WindowId(window));
        let times = state.take_times();
        let clocks = (0..).zip(times.iter().zip(earliest));
        let clocks =
            clocks.map(|(variant, (&time, earliest))| model.clock(variant, time, earliest));
        let bytes = postcard::to_extend(&(&state, Vec::from_iter(clocks)), Vec::new());
        let hash = blake3::hash(&bytes.expect("a vector takes any state"));
        let (shape, state) = (*hash.as_bytes(), state.later(&times));
        (Self { window, shape, times }, state)
    }

    /// That of a segment's start or end, which have no state.
    pub fn between_segments(window: u32) -> Self {
        Self { window, shape: Shape::default(), times: Vec::new() }
    }
}

/// How a trial is simulated. All give the same states.
pub enum Means {
    Engine,
    /// Only what differs from the recorded run, of which it takes the first tally and the baseline.
    Difference(Tally, Baseline),
    /// If the model [suits](super::Unpacker::suits) that. The engine takes a slab that cannot be kept.
    Sweep(Arc<KeptSlab>),
}

/// One partition with every shard, within one segment. It leaves [`Mark`]s, and stops at the first whose window and shape
/// are `known`. It `keeps` those alone, or else tallies and checkpoints too, which a sweep cannot.
///
/// Without the start that it needs, it only unpacks its slab, and leaves no mark.
pub fn trial(
    model: &Arc<Model>,
    (windows, start): (Range<u32>, Option<&Checkpoint>),
    (means, keeps): (Means, Keeps),
    known: Vec<(u32, Shape)>,
) -> Result<Box<dyn Partition>, SimError> {
    let stops = stops(model, &windows, known.iter().map(|own| own.0));
    let model = match keeps {
        Keeps::Marks => Arc::new(Model::clone(model).probed(Some(Probe::blind()))),
        _ => model.clone(),
    };
    let has_start =
        start.is_some() || model.segment_of(WindowId(windows.start)).start == windows.start;
    let stage = match means {
        Means::Engine | Means::Difference(..) if !has_start => Stage::Over,
        Means::Engine => dense((&model, keeps), windows.start..stops[0], start)?,
        Means::Difference(tally, baseline) => {
            let mut own = Difference::new(&model, (windows, start), (tally, baseline), RARITY)?;
            own.pause_at(WindowId(stops[0]));
            Stage::Difference(Box::new(own))
        }
        Means::Sweep(kept) => {
            assert_eq!(keeps, Keeps::Marks, "a sweep has no tallies");
            Stage::Swept(Box::new(Swept::new(&model, (windows, start), kept)))
        }
    };
    let (output, workspace) = Default::default();
    Ok(Box::new(Trial { model, keeps, has_start, stage, stops, known, workspace, output }))
}

/// Where it leaves marks: where an earlier trial has, or else ever further apart, since most runs forget their start
/// soon, and at a cut if one is near.
pub(crate) fn stops(
    model: &Model,
    windows: &Range<u32>,
    known: impl Iterator<Item = u32>,
) -> VecDeque<u32> {
    let mut all = VecDeque::from_iter(known.filter(|&own| own < windows.end));
    let mut length = all.back().map_or(1, |last| 2 * (last - windows.start));
    while length < windows.len() as u32 {
        let (least, cut) =
            (windows.start + length, model.fresh_end(WindowId(windows.start + length - 1)).0);
        let stop = if cut <= least + length { cut } else { least };
        all.extend((stop < windows.end).then_some(stop));
        length = 2 * (stop - windows.start);
    }
    all.push_back(windows.end);
    all
}

fn dense(
    (model, keeps): (&Arc<Model>, Keeps),
    windows: Range<u32>,
    start: Option<&Checkpoint>,
) -> Result<Stage, SimError> {
    let task = Task { keeps, in_flight: 1, ..Task::new(model, windows, 1) };
    Ok(Stage::Dense(Box::new(Dense::new(model.clone(), Arc::new(task), 0, start)?)))
}

enum Stage {
    /// Up to the next stop.
    Dense(Box<Dense>),
    Difference(Box<Difference>),
    /// It stops only at its end.
    Swept(Box<Swept>),
    Over,
}

struct Trial {
    model: Arc<Model>,
    keeps: Keeps,
    has_start: bool,
    stage: Stage,
    /// Those that are left.
    stops: VecDeque<u32>,
    known: Vec<(u32, Shape)>,
    /// While no stage has it.
    workspace: Workspace,
    output: Output,
}

impl Stage {
    fn partition(&mut self) -> Option<&mut dyn Partition> {
        match self {
            Self::Dense(own) => Some(&mut **own),
            Self::Difference(own) => Some(&mut **own),
            Self::Swept(_) | Self::Over => None,
        }
    }
}

impl Trial {
    fn go_on(&mut self, mut next: Stage) {
        for stage in [&mut self.stage, &mut next].into_iter().filter_map(Stage::partition) {
            stage.swap_workspace(&mut self.workspace);
        }
        let Output { tallies, spared_events, .. } = match std::mem::replace(&mut self.stage, next) {
            Stage::Dense(own) => own.finish_without_totals(),
            Stage::Difference(own) => own.finish_without_totals(),
            Stage::Swept(_) | Stage::Over => return,
        };
        self.output.spared_events = spared_events;
        if self.keeps != Keeps::Marks {
            self.output.tallies.resize(tallies.len(), Tally::default());
            self.output.tallies.iter_mut().zip(&tallies).for_each(|(all, own)| all.merge(own));
        }
    }

    fn pass_stop(&mut self) -> Result<(), SimError> {
        let state = match &mut self.stage {
            Stage::Dense(own) => own.take_end(),
            Stage::Difference(own) => own.state(),
            Stage::Swept(own) => {
                self.stops = [own.windows.end].into();
                Some(own.end()?)
            }
            Stage::Over => None,
        };
        let window = self.stops.pop_front().expect("it stops at its end");
        let Some(state) = state else {
            self.output.marks.push(Mark::between_segments(window));
            self.go_on(Stage::Over);
            return (self.stops.is_empty().then_some(()))
                .ok_or(SimError::Inconsistent("a trial goes beyond its segment"));
        };
        let (mark, state) = Mark::of(&self.model, window, state);
        let is_known = self.known.contains(&(window, mark.shape));
        self.output.marks.push(mark);
        match (self.stops.front().filter(|_| !is_known), &mut self.stage) {
            (None, _) => {
                self.output.end = Some(state);
                self.go_on(Stage::Over);
            }
            (Some(&next), Stage::Difference(own)) => own.pause_at(WindowId(next)),
            (Some(&next), _) => {
                self.go_on(dense((&self.model, self.keeps), window..next, Some(&state))?)
            }
        }
        Ok(())
    }
}

impl Partition for Trial {
    fn handle_tiles(&mut self, tiles: Vec<Bytes>) -> Result<(), SimError> {
        if let Stage::Swept(own) = &mut self.stage {
            return own.handle_tiles(tiles);
        }
        let stage = self.stage.partition();
        stage
            .ok_or(SimError::Inconsistent("tiles came that were not asked for"))?
            .handle_tiles(tiles)
    }

    fn handle_frame(&mut self, _: Frame) -> Result<(), SimError> {
        Err(SimError::Inconsistent("a frame went astray"))
    }

    fn advance(&mut self) -> Result<Poll, SimError> {
        let poll = match &mut self.stage {
            Stage::Dense(own) => own.advance()?,
            Stage::Difference(own) => own.advance()?,
            Stage::Swept(own) => match own.advance() {
                None | Some(Poll::Done) if !self.has_start => {
                    self.go_on(Stage::Over);
                    Poll::Worked
                }
                Some(poll) => poll,
                None => {
                    let windows = own.windows.start..self.stops[0];
                    let engine = dense((&self.model, self.keeps), windows, own.start.as_ref())?;
                    self.go_on(engine);
                    Poll::Worked
                }
            },
            Stage::Over => return Ok(Poll::Done),
        };
        if poll != Poll::Done {
            return Ok(poll);
        }
        self.pass_stop().map(|()| Poll::Worked)
    }

    fn poll_frames(&mut self, _: bool) -> Vec<(u32, Frame)> {
        Vec::new()
    }

    fn poll_checkpoint(&mut self) -> Option<(WindowId, Checkpoint)> {
        self.stage.partition()?.poll_checkpoint()
    }

    fn swap_workspace(&mut self, other: &mut Workspace) {
        match self.stage.partition() {
            Some(own) => own.swap_workspace(other),
            None => std::mem::swap(&mut self.workspace, other),
        }
    }

    fn finish(self: Box<Self>) -> Output {
        self.output
    }

    fn finish_without_totals(self: Box<Self>) -> Output {
        self.finish()
    }
}
