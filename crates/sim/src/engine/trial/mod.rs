//! A trial run: some windows are simulated only for the state after them, from a start that may be a guess.
//!
//! A start that is later for all ranks alike gives an end that is as much later, if that offset is a multiple of
//! [any noise's periods](Model::periods_ns). So a trial that reaches a state of an earlier one, but for such an offset, can
//! stop there: it would end as that one did.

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

/// A hash that is the same for states that differ only by such an offset in each variant.
pub type Shape = [u8; 16];

/// The state that a trial had before a window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub window: u32,
    pub shape: Shape,
    /// Its offset in each variant.
    pub times: Vec<Nanos>,
}

/// How a trial is simulated. All give the same states.
pub enum Means {
    Engine,
    /// Only what differs from the recorded run, of which it takes the first tally and the baseline.
    Difference(Tally, Baseline),
    /// If the model [suits](super::Unpacker::suits) that. The engine takes a slab that cannot be kept.
    Sweep(Arc<KeptSlab>),
}

/// One partition with every shard. It leaves [`Mark`]s, and stops at the first whose window and shape are
/// `known`. It then gives no end.
///
/// # Panics
/// If the model has no [periods](Model::periods_ns).
pub fn trial(
    model: &Arc<Model>,
    (windows, start): (Range<u32>, Option<&Checkpoint>),
    means: Means,
    known: Vec<(u32, Shape)>,
) -> Result<Box<dyn Partition>, SimError> {
    let (stops, periods_ns) =
        (stops(model, &windows), model.periods_ns().expect("offsets keep ends"));
    let model = Arc::new(Model::clone(model).probed(Some(Probe::blind())));
    let stage = match means {
        Means::Engine => dense(&model, windows.start..stops[0], start)?,
        Means::Difference(tally, baseline) => {
            let mut own = Difference::new(&model, (windows, start), (tally, baseline), RARITY)?;
            own.pause_at(WindowId(stops[0]));
            Stage::Difference(Box::new(own))
        }
        Means::Sweep(kept) => Stage::Swept(Box::new(Swept::new(&model, (windows, start), kept)?)),
    };
    let (output, workspace) = Default::default();
    Ok(Box::new(Trial { model, periods_ns, stage, stops, known, workspace, output }))
}

/// Where it leaves marks: ever further apart, since most runs forget their start soon, and at a cut if one is near.
fn stops(model: &Model, windows: &Range<u32>) -> VecDeque<u32> {
    let (mut all, mut length) = (VecDeque::new(), 1);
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
    model: &Arc<Model>,
    windows: Range<u32>,
    start: Option<&Checkpoint>,
) -> Result<Stage, SimError> {
    let task = Task { keeps: Keeps::Marks, in_flight: 1, ..Task::new(model, windows, 1) };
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
    periods_ns: Vec<Vec<i64>>,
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
        if let Stage::Difference(own) = std::mem::replace(&mut self.stage, next) {
            self.output.spared_events = own.finish_without_totals().spared_events;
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
        let (window, mut state) = (self.stops.pop_front().zip(state))
            .ok_or(SimError::Inconsistent("a trial goes beyond its segment"))?;
        let times = state.take_times();
        let phases = times.iter().zip(&self.periods_ns);
        let phases = phases.flat_map(|(time, all)| all.iter().map(|ns| time.0.rem_euclid(*ns)));
        let bytes = postcard::to_extend(&(&state, Vec::from_iter(phases)), Vec::new());
        let hash = blake3::hash(&bytes.expect("a vector takes any state"));
        let (shape, state) =
            (*hash.as_bytes().first_chunk().expect("it is longer"), state.later(&times));
        self.output.marks.push(Mark { window, shape, times });
        match (self.stops.front(), &mut self.stage) {
            _ if self.known.contains(&(window, shape)) => self.go_on(Stage::Over),
            (None, _) => {
                self.output.end = Some(state);
                self.go_on(Stage::Over);
            }
            (Some(&next), Stage::Difference(own)) => own.pause_at(WindowId(next)),
            (Some(&next), _) => self.go_on(dense(&self.model, window..next, Some(&state))?),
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
                Some(poll) => poll,
                None => {
                    let windows = own.windows.start..self.stops[0];
                    let engine = dense(&self.model, windows, own.start.as_ref())?;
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
        None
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
