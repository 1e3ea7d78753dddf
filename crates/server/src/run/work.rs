//! A part of a pass, as its leader or the head of a team is given it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::{Model, Shape};
use ripplecast_tile::WindowId;
use serde::{Deserialize, Serialize};

use super::record::Stretch;
use super::state::State;

/// What tasks are for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Goal {
    #[default]
    Results,
    /// See [`super::timetables`].
    Timetables,
    /// See [`super::rounds`].
    Trials,
    /// The same by sweeps, where a server has the room.
    SweptTrials,
}

impl Goal {
    pub fn is_trials(self) -> bool {
        matches!(self, Self::Trials | Self::SweptTrials)
    }
}

/// The windows that lie in none of some ascending parts of them.
pub(super) fn gaps(
    parts: impl Iterator<Item = Range<u32>> + Clone,
    all: &Range<u32>,
) -> impl Iterator<Item = Range<u32>> {
    let starts = [all.start].into_iter().chain(parts.clone().map(|own| own.end));
    let bounds = starts.zip(parts.map(|own| own.start).chain([all.end]));
    bounds.map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
}

/// Some windows of one pass. A task can begin at the first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Work {
    pub pass: u32,
    pub windows: Range<u32>,
    pub done: Vec<Stretch>,
    /// The stretches of the run as recorded, if simulating only what differs from them may pay.
    pub recorded: Vec<Stretch>,
    pub goal: Goal,
    /// By window, the states that have been found ahead of the tasks.
    pub starts: BTreeMap<u32, State>,
    /// By window, those at which a trial stops.
    pub shapes: BTreeMap<u32, Shape>,
    /// The windows before which a trial's end has been lost once. It is then stored, and not only cached.
    pub lost: BTreeSet<u32>,
}

impl Work {
    /// Whether a task can begin at a window without waiting for those before it.
    pub fn can_begin(&self, model: &Model, window: u32) -> bool {
        match self.goal {
            Goal::Timetables => model.fresh_start(WindowId(window)).0 == window,
            Goal::Results | Goal::Trials | Goal::SweptTrials => {
                model.segment_of(WindowId(window)).start == window
                    || self.starts.contains_key(&window)
            }
        }
    }

    pub fn within(&self, windows: &Range<u32>) -> Self {
        let own = |all: &[Stretch]| {
            let meets =
                |it: &&Stretch| it.windows.start < windows.end && windows.start < it.windows.end;
            all.iter().filter(meets).cloned().collect()
        };
        Self {
            windows: windows.clone(),
            done: own(&self.done),
            recorded: own(&self.recorded),
            starts: self
                .starts
                .range(windows.start..=windows.end)
                .map(|(&at, own)| (at, own.clone()))
                .collect(),
            shapes: self.shapes_in(windows).collect(),
            lost: self.lost.clone(),
            ..*self
        }
    }

    /// Those after any of some windows.
    pub fn shapes_in(&self, windows: &Range<u32>) -> impl Iterator<Item = (u32, Shape)> {
        self.shapes.range(windows.start + 1..windows.end + 1).map(|(&at, &own)| (at, own))
    }

    /// By window, the states that the stretches which are done have left.
    pub fn ends(&self) -> BTreeMap<u32, State> {
        self.done.iter().filter_map(|own| Some((own.windows.end, own.end.clone()?))).collect()
    }

    pub fn is_done(&self) -> bool {
        let Range { start, end } = self.windows;
        let inside = |own: &Stretch| (own.windows.start.max(start)..own.windows.end.min(end)).len();
        self.done.iter().map(inside).sum::<usize>() == self.windows.len()
    }
}
