//! A part of a pass, as its leader or the head of a team is given it.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_sim::Model;
use ripplecast_tile::WindowId;
use serde::{Deserialize, Serialize};

use super::record::Stretch;
use super::state::State;

/// Some windows of one pass. A task can begin at the first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Work {
    pub pass: u32,
    pub windows: Range<u32>,
    pub done: Vec<Stretch>,
    /// The stretches of the run as recorded, if simulating only what differs from them may pay.
    pub recorded: Vec<Stretch>,
    /// Whether the windows are not to be simulated, but to get [timetables](super::timetables).
    pub is_for_timetables: bool,
    /// By window, the states that those have given.
    pub starts: BTreeMap<u32, State>,
}

impl Work {
    /// Whether a task can begin at a window without waiting for those before it.
    pub fn can_begin(&self, model: &Model, window: u32) -> bool {
        match self.is_for_timetables {
            true => model.fresh_start(WindowId(window)).0 == window,
            false => {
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
                .range(windows.clone())
                .map(|(&at, own)| (at, own.clone()))
                .collect(),
            ..*self
        }
    }

    pub fn is_done(&self) -> bool {
        let Range { start, end } = self.windows;
        let inside = |own: &Stretch| (own.windows.start.max(start)..own.windows.end.min(end)).len();
        self.done.iter().map(inside).sum::<usize>() == self.windows.len()
    }
}
