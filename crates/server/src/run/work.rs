//! A part of a pass, as its leader or the head of a team is given it.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_sim::Model;
use ripplecast_tile::WindowId;
use serde::{Deserialize, Serialize};

use super::record::Stretch;
use super::rounds::Slabs;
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
    /// The same with tallies, which the run takes once they are proven.
    KeptTrials,
    /// The same by sweeps, where a server has the room.
    SweptTrials,
}

impl Goal {
    pub fn is_trials(self) -> bool {
        matches!(self, Self::Trials | Self::KeptTrials | Self::SweptTrials)
    }
}

/// The windows that lie in none of some ascending parts of them.
pub(super) fn gaps<P: Iterator<Item = Range<u32>> + Clone>(
    parts: P,
    all: &Range<u32>,
) -> impl Iterator<Item = Range<u32>> + use<P> {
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
    /// If it is for trials.
    pub slabs: Slabs,
}

impl Work {
    /// Whether a task can begin at a window without waiting for those before it.
    pub fn can_begin(&self, model: &Model, window: u32) -> bool {
        match self.goal {
            Goal::Timetables => model.fresh_start(WindowId(window)).0 == window,
            Goal::Results => {
                model.segment_of(WindowId(window)).start == window
                    || self.starts.contains_key(&window)
            }
            Goal::Trials | Goal::KeptTrials | Goal::SweptTrials => {
                self.slabs.known.contains_key(&window) || self.slabs.guessed.contains(&window)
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
            slabs: self.slabs.within(windows),
            ..*self
        }
    }

    /// By window, the states that the stretches which are done have left.
    pub fn ends(&self) -> BTreeMap<u32, State> {
        self.done.iter().filter_map(|own| Some((own.windows.end, own.end.clone()?))).collect()
    }

    /// In order.
    pub fn done_windows(&self) -> Vec<Range<u32>> {
        let mut all = Vec::from_iter(self.done.iter().map(|own| own.windows.clone()));
        all.sort_unstable_by_key(|own| own.start);
        all
    }

    pub fn is_done(&self) -> bool {
        let Range { start, end } = self.windows;
        let inside = |own: &Stretch| (own.windows.start.max(start)..own.windows.end.min(end)).len();
        self.done.iter().map(inside).sum::<usize>() == self.windows.len()
    }
}
