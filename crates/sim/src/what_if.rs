//! How long a published run would take with further changes, without publishing another.
//!
//! Only the segments that those changes touch are simulated. The others keep their lengths.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use crate::replay::task;
use crate::{Keeps, Model, Replayer, Scenario, SimError, Task, run_task};

/// Fewer events do not pay for a task's start, and more would delay its being stopped.
const TASK_EVENTS: Range<u64> = 250_000..40_000_000;

impl Replayer {
    /// The segments that `changes` may lengthen or shorten when they join the run's scenario.
    pub fn touched(&self, changes: &Scenario) -> Result<Vec<Range<u32>>, SimError> {
        let model = |scenario: &Scenario| Model::new(self.plan().clone(), scenario);
        let (alone, model) = (model(changes)?, model(&self.scenario().then(changes))?);
        Ok(model.segments().filter(|own| alone.touches(own.clone())).collect())
    }

    /// The time that `changes`, which have no noise, take off some of the segments that they touch.
    /// It gives up at the first failure of `go_on`.
    pub fn gain_in<E: From<SimError> + Send>(
        &self,
        changes: &Scenario,
        touched: Vec<Range<u32>>,
        go_on: impl Fn() -> Result<(), E> + Sync,
    ) -> Result<Nanos, E> {
        let plan = self.plan();
        let model = Model::new(plan.clone(), &self.scenario().then(changes));
        let model = Arc::new(model.map_err(SimError::from)?);
        let phases = plan.phases_in(touched.iter().cloned().flatten());
        model.measure_in(Some(&phases), &|read| self.source.read(read))?;
        let events = |windows: &Range<u32>| -> u64 {
            windows.clone().map(|window| plan.windows[window as usize].events).sum()
        };
        let threads = rayon::current_num_threads();
        let all: u64 = touched.iter().map(events).sum();
        let size = (all / (2 * threads as u64)).clamp(TASK_EVENTS.start, TASK_EVENTS.end);
        let (mut tasks, mut last_events) = (Vec::<Range<u32>>::new(), 0);
        for segment in touched {
            match tasks.last_mut().filter(|last| last.end == segment.start && last_events < size) {
                Some(last) => last.end = segment.end,
                None => {
                    tasks.push(segment.clone());
                    last_events = 0;
                }
            }
            last_events += events(&segment);
        }
        let threads = threads / tasks.len().max(1);
        let gain = |windows: Range<u32>| {
            go_on()?;
            let task = Task { keeps: Keeps::Tallies, ..task(&model, windows.clone(), threads) };
            let (output, _) = run_task(&model, task, None, &*self.source)?;
            let (ends, outline) = (&output.tallies[0].windows, self.outline());
            let mut gain = outline.window_start(WindowId(windows.end))
                - outline.window_start(WindowId(windows.start));
            let mut next = windows.start;
            while next < windows.end {
                let segment = model.segment_of(WindowId(next));
                let own = ends.range(WindowId(segment.start)..WindowId(segment.end));
                gain = gain - own.map(|(_, window)| window.end).max().unwrap_or_default();
                next = segment.end;
            }
            Ok(gain)
        };
        tasks.into_par_iter().with_max_len(1).map(gain).try_reduce(Nanos::default, |a, b| Ok(a + b))
    }
}
