//! How long a published run would take with further changes, without publishing another.
//!
//! Only the segments that those changes touch are simulated. The others keep their lengths.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use crate::loss::Cuts;
use crate::replay::task;
use crate::{Costs, Keeps, MAX_VARIANTS, Model, Replayer, Scenario, SimError, Task, run_task};

/// Fewer events do not pay for a task's start, and more would delay its being stopped.
const TASK_EVENTS: Range<u64> = 250_000..40_000_000;

/// Some consecutive segments, and the places of the changes that touch any of them.
type Pass = (Range<u32>, Vec<usize>);

impl Replayer {
    fn model_of(&self, scenario: &Scenario) -> Result<Model, SimError> {
        Ok(Model::new(self.plan().clone(), scenario)?)
    }

    /// The segments that any of some changes may lengthen or shorten when it joins the run's scenario.
    pub fn touched(&self, each: &[Scenario]) -> Result<Vec<Range<u32>>, SimError> {
        let alone = each.iter().map(|own| self.model_of(own)).collect::<Result<Vec<_>, _>>()?;
        let is_touched = |segment: &Range<u32>| alone.iter().any(|it| it.touches(segment.clone()));
        Ok(self.model().segments().filter(is_touched).collect())
    }

    /// For each of some changes, which have no noise, the time that it alone takes off some segments.
    /// They share each reading of a tile. It gives up at the first failure of `go_on`.
    pub fn gains_in<E: From<SimError> + Send>(
        &self,
        each: &[Scenario],
        segments: Vec<Range<u32>>,
        go_on: impl Fn() -> Result<(), E> + Sync,
    ) -> Result<Vec<Nanos>, E> {
        let phases = self.plan().phases_in(segments.iter().cloned().flatten());
        let prepare = |changes| {
            let model = self.model_of(&self.scenario().then(changes))?.restarting_as(self.model());
            model.measure_in(Some(&phases), &|read| self.source.read(read))?;
            Ok((self.model_of(changes)?, model))
        };
        let (alone, models): (Vec<_>, Vec<_>) =
            each.par_iter().map(prepare).collect::<Result<_, SimError>>()?;
        self.gains_of(
            &models,
            self.passes(|at, own| alone[at].touches(own), models.len(), segments),
            go_on,
        )
    }

    /// The same for cuts that come after the run's own changes.
    pub fn gains_of_cuts<E: From<SimError> + Send>(
        &self,
        each: &[Arc<Cuts>],
        segments: Vec<Range<u32>>,
        go_on: impl Fn() -> Result<(), E> + Sync,
    ) -> Result<Vec<Nanos>, E> {
        self.measure(self.model())?;
        let models = Vec::from_iter(each.iter().map(|cuts| Model::clone(self.model()).cut(cuts)));
        let touches = |at: usize, segment| each[at].touch(self.plan(), segment);
        self.gains_of(&models, self.passes(touches, each.len(), segments), go_on)
    }

    fn gains_of<E: From<SimError> + Send>(
        &self,
        models: &[Model],
        passes: Vec<Pass>,
        go_on: impl Fn() -> Result<(), E> + Sync,
    ) -> Result<Vec<Nanos>, E> {
        let threads = rayon::current_num_threads() / passes.len().max(1);
        let gains = |(windows, places): Pass| {
            go_on()?;
            let mut model = models[places[0]].clone();
            model.variants.extend(places[1..].iter().map(|&at| models[at].variants[0].clone()));
            let model = Arc::new(model);
            let task = Task { keeps: Keeps::Tallies, ..task(&model, windows.clone(), threads) };
            let (output, _) = run_task(&model, task, None, &*self.source)?;
            let [began, ended] =
                [windows.start, windows.end].map(|at| self.outline().window_start(WindowId(at)));
            let mut gains = vec![Nanos::ZERO; models.len()];
            for (&at, tally) in places.iter().zip(&output.tallies) {
                let mut next = windows.start;
                gains[at] = ended - began;
                while next < windows.end {
                    let segment = model.segment_of(WindowId(next));
                    let own = tally.windows.range(WindowId(segment.start)..WindowId(segment.end));
                    gains[at] = gains[at] - own.map(|own| own.1.end).max().unwrap_or_default();
                    next = segment.end;
                }
            }
            Ok(gains)
        };
        let add = |a: Vec<Nanos>, b| Ok(a.into_iter().zip(b).map(|(a, b)| a + b).collect());
        let none = || vec![Nanos::ZERO; models.len()];
        passes.into_par_iter().with_max_len(1).map(gains).try_reduce(none, add)
    }

    /// Divides the work into enough passes for all threads: by segments, and then by changes.
    fn passes(
        &self,
        touches: impl Fn(usize, Range<u32>) -> bool,
        changes: usize,
        segments: Vec<Range<u32>>,
    ) -> Vec<Pass> {
        let events = |windows: &Range<u32>| -> u64 {
            windows.clone().map(|window| self.plan().windows[window as usize].events).sum()
        };
        let threads = rayon::current_num_threads();
        let all: u64 = segments.iter().map(events).sum();
        let size = (all / (2 * threads as u64)).clamp(TASK_EVENTS.start, TASK_EVENTS.end);
        let (mut passes, mut last_events) = (Vec::<Pass>::new(), 0);
        for segment in segments {
            let places = (0..changes).filter(|&at| touches(at, segment.clone()));
            let (places, more) = (Vec::from_iter(places), events(&segment));
            let goes_on = |last: &&mut Pass| {
                let most = if last.1 == places { size } else { TASK_EVENTS.start };
                last.0.end == segment.start && last_events < most
            };
            if let Some((windows, known)) = passes.last_mut().filter(goes_on) {
                known.extend(places);
                known.sort_unstable();
                known.dedup();
                (windows.end, last_events) = (segment.end, last_events + more);
            } else {
                passes.push((segment, places));
                last_events = more;
            }
        }
        // Under model costs a window takes too much memory to have many variants open.
        let most = if self.model().costs() == Costs::Anchored { MAX_VARIANTS } else { 1 };
        let count: usize = passes.iter().map(|own| own.1.len()).sum();
        let together = if threads > 1 { (count / (2 * threads)).clamp(1, most) } else { most };
        let each = passes.iter().flat_map(|(windows, places)| {
            places.chunks(together).map(|own| (windows.clone(), own.to_vec()))
        });
        each.collect()
    }
}
