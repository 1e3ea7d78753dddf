//! Replays a changed graph for its survey, on one thread. That is all of a small graph, and a stretch of a large one.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{GraphPlan, WindowId};

use super::Survey;
use crate::local::run_alone;
use crate::{Checkpoint, Model, Read, ReadTiles, Scenario, SimError, Source, Task, partition};

/// It has up to so many events, or else so many windows.
const EVENTS: u64 = 50_000_000;
const WINDOWS: usize = 4;

struct Tiles<'a>(ReadTiles<'a>);

impl Source for Tiles<'_> {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.0(read)
    }

    fn checkpoint(&self, _window: WindowId) -> Option<Checkpoint> {
        None
    }
}

/// A stretch begins at the last cut before the middle.
pub(super) fn windows(recorded: &GraphPlan, survey: &Survey) -> Range<u32> {
    let earlier = if recorded.events() > EVENTS { survey.windows.len() / 2 } else { 0 };
    let first = survey.windows[..earlier].iter().rposition(|it| it.1.cut).map_or(0, |at| at + 1);
    let mut events = 0;
    let taken = recorded.windows[first..].iter().enumerate().take_while(|(at, window)| {
        events += window.events;
        *at < WINDOWS || events <= EVENTS
    });
    first as u32..(first + taken.count()) as u32
}

/// That of some windows which begin a segment.
pub(super) fn length_ns(
    plan: &Arc<GraphPlan>,
    windows: &Range<u32>,
    read: ReadTiles<'_>,
) -> Result<i64, SimError> {
    let model = Arc::new(Model::new(plan.clone(), &Scenario::default())?);
    let task = Arc::new(Task { in_flight: 1, ..Task::new(&model, windows.clone(), 1) });
    let output = run_alone(partition(&model, &task, 0, None)?, &Tiles(read))?;
    // Each segment has its own clock.
    let is_last = |window: &WindowId| {
        window.0 + 1 == windows.end || model.starts.binary_search(&(window.0 + 1)).is_ok()
    };
    Ok(output.tallies[0].windows.iter().filter(|it| is_last(it.0)).map(|it| it.1.end.0).sum())
}
