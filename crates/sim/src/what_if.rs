//! How long a published run would take with further changes, without publishing another.
//!
//! Only the segments that those changes touch are simulated. The others keep their lengths.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::{End, WindowId};
use ripplecast_trace::Nanos;

use crate::local::{Workspaces, run_task_in};
use crate::loss::Cuts;
use crate::replay::task;
use crate::{Costs, Keeps, MAX_VARIANTS, Model, Probe, Replayer, Scenario, SimError, Task};

/// Fewer events do not pay for a task's start, and more would delay its being stopped.
const TASK_EVENTS: Range<u64> = 250_000..40_000_000;

/// Some consecutive segments, and the places of the changes to try in them.
pub type Trials = (Range<u32>, Vec<usize>);

/// A segment's first window, the place of a change, and the time that it takes off that segment.
pub type SegmentGain = (u32, usize, Nanos);

impl Model {
    /// One that has those at some places as its variants.
    pub(crate) fn together(models: &[Self], places: &[usize]) -> Self {
        let mut model = models[places[0]].clone();
        model.variants.extend(places[1..].iter().map(|&at| models[at].variants[0].clone()));
        model
    }
}

impl Replayer {
    fn model_of(&self, scenario: &Scenario) -> Result<Model, SimError> {
        Ok(Model::new(self.plan().clone(), scenario)?)
    }

    /// Asks the source for the tables that another scenario's `--mend` clauses need.
    pub fn ask_for_tables(&self, scenario: &Scenario) -> Result<(), SimError> {
        match scenario.mend.is_empty() && scenario.origins.iter().all(|it| it.mend.is_empty()) {
            true => Ok(()),
            false => self.model_of(scenario)?.take_tables(|work| self.source.table_of(work)),
        }
    }

    /// The segments that any of some changes may lengthen or shorten when it joins the run's scenario, each with
    /// the places of those changes.
    pub fn touched(&self, each: &[Scenario]) -> Result<Vec<Trials>, SimError> {
        let alone = each.iter().map(|own| self.model_of(own)).collect::<Result<Vec<_>, _>>()?;
        let with_places = |segment: Range<u32>| {
            (
                segment.clone(),
                alone.iter().positions(|it| it.touches(segment.clone())).collect_vec(),
            )
        };
        Ok(self.model().segments().map(with_places).filter(|it| !it.1.is_empty()).collect())
    }

    /// The run's model with each of some changes, which have no noise.
    pub fn changed_models(&self, each: &[Scenario]) -> Result<Vec<Model>, SimError> {
        let prepare = |changes| {
            let model = self.model_of(&self.scenario().then(changes))?.restarting_as(self.model());
            model.measure_mends_from(&*self.source)?;
            Ok(model)
        };
        each.par_iter().map(prepare).collect()
    }

    /// The same for cuts that come after the run's own changes.
    pub fn cut_models(&self, each: &[Arc<Cuts>]) -> Result<Vec<Model>, SimError> {
        self.measure_mends()?;
        Ok(each.iter().map(|cuts| Model::clone(self.model()).cut(cuts)).collect())
    }

    /// The time that each of some such models takes off some segments. With an `end`, the run has that end's edges
    /// both before and after. They share each reading of a tile. It gives up at the first failure of `go_on`.
    pub fn gains_of<E: From<SimError> + Send>(
        &self,
        (models, end): (&[Model], Option<End>),
        segments: Vec<Trials>,
        go_on: impl Fn() -> Result<(), E> + Sync,
    ) -> Result<Vec<SegmentGain>, E> {
        if end.is_some() {
            self.measure_mends()?;
        }
        let (passes, workspaces) = (self.passes(segments), Workspaces::default());
        let threads = rayon::current_num_threads() / passes.len().max(1);
        let gains = |(windows, places): Trials| {
            go_on()?;
            let model = Model::together(models, &places);
            let run = |mut model: Model| {
                model.edges = end;
                let model = Arc::new(model.probed(Some(Probe::blind())));
                let task = Task { keeps: Keeps::Tallies, ..task(&model, windows.clone(), threads) };
                Ok::<_, SimError>(run_task_in(&workspaces, (&model, task), None, &*self.source)?.0)
            };
            // Every end gives back the recording, but not a what-if.
            let differs = end.is_some() && self.model().touches(windows.clone());
            let before = differs.then(|| run(Model::clone(self.model()))).transpose()?;
            let output = run(model)?;
            let (mut gains, mut next) = (Vec::new(), windows.start);
            while next < windows.end {
                let segment = models[places[0]].segment_of(WindowId(next));
                let gain = |tally| self.segment_gain(tally, &segment);
                let base = before.as_ref().map_or(Nanos::ZERO, |own| gain(&own.tallies[0]));
                let each = places.iter().zip(&output.tallies);
                gains.extend(each.map(|(&at, tally)| (next, at, gain(tally) - base)));
                next = segment.end;
            }
            Ok(gains)
        };
        Ok(passes
            .into_par_iter()
            .with_max_len(1)
            .map(gains)
            .collect::<Result<Vec<_>, E>>()?
            .concat())
    }

    /// Divides the work into enough passes for all threads: by segments, and then by changes.
    fn passes(&self, segments: Vec<Trials>) -> Vec<Trials> {
        let events = |windows: &Range<u32>| -> u64 {
            windows.clone().map(|window| self.plan().windows[window as usize].events).sum()
        };
        let threads = rayon::current_num_threads();
        let all: u64 = segments.iter().map(|own| events(&own.0)).sum();
        let size = (all / (2 * threads as u64)).clamp(TASK_EVENTS.start, TASK_EVENTS.end);
        let (mut passes, mut last_events) = (Vec::<Trials>::new(), 0);
        for (segment, places) in segments {
            let more = events(&segment);
            let goes_on = |last: &&mut Trials| {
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
