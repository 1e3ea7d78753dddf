//! Compares runs of other lengths over the steps that both have.
//!
//! Each further step of the longer run is stood in for, in both runs, by the earlier steps that are like it. So
//! a first step, an output and an ordinary step weigh as they do in the longer run, and no period is needed.
//! What the further steps took beyond their stand-ins is the [`Rest`], which is reported apart.
//! Only output that falls on other steps in the two runs is weighed by [its period](periodic).

mod classes;
mod ending;
mod excess;
mod onset;
mod periodic;
mod rest;
mod weigh;

use self::classes::Classes;
use self::ending::{Ending, Growth};
use self::excess::Excesses;
use self::periodic::Outputs;
pub(crate) use self::rest::Rest;
use crate::summary::TraceSummary;
use crate::thresholds::LISTED_SHARE;
use crate::{NEW, OLD};

/// Places in pairs that go by length.
const SHORTER: usize = 0;
const LONGER: usize = 1;

/// Something that the runs leave open, and on which their mean steps depend.
#[derive(Clone, Debug)]
pub(crate) struct Reading {
    /// What the comparison supposes, and the opposite of that.
    pub premise: String,
    pub opposite: String,
    /// What the mean steps of OLD and NEW have besides if the opposite holds.
    pub otherwise_ns: [f64; 2],
}

/// What follows from where the runs were cut.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lengths {
    pub readings: Vec<Reading>,
    pub notes: Vec<String>,
    pub rest: Option<Rest>,
}

impl Lengths {
    /// The readings that make a difference, each with the two mean steps if its opposite holds.
    pub fn other_readings(&self, taken_ns: [f64; 2]) -> impl Iterator<Item = (&Reading, [f64; 2])> {
        self.readings.iter().filter_map(move |reading| {
            let other_ns = [OLD, NEW].map(|side| taken_ns[side] + reading.otherwise_ns[side]);
            let [taken, other] =
                [taken_ns, other_ns].map(|[old_ns, new_ns]| new_ns / old_ns.max(1.));
            ((taken - other).abs() >= LISTED_SHARE).then_some((reading, other_ns))
        })
    }

    /// The two mean steps under every reading, which a gate must heed. What NEW lost or gained in steps that OLD
    /// lacks may be a change, or the program's.
    pub fn possible_steps_ns(&self, runs: &[TraceSummary; 2]) -> Vec<[f64; 2]> {
        let taken_ns = runs.each_ref().map(TraceSummary::mean_step_ns);
        let rest = self.rest.as_ref().filter(|rest| rest.side == NEW && rest.stands_out);
        let lost_ns = rest.map_or(0., |rest| rest.extra_ns / runs[NEW].step_count());
        let readings =
            [taken_ns].into_iter().chain(self.other_readings(taken_ns).map(|other| other.1));
        readings
            .flat_map(|[old_ns, new_ns]| [[old_ns, new_ns], [old_ns, new_ns + lost_ns]])
            .collect()
    }

    /// Takes the weights of steps that are paired by their places, and gives those with the outputs evened out.
    fn even_out(
        &mut self,
        outputs: &Outputs,
        (runs, longer): ([&TraceSummary; 2], usize),
        paired: [Vec<f64>; 2],
    ) -> [Vec<f64>; 2] {
        let evened = outputs.weigh(paired.clone(), false);
        let mut add =
            |regions: Vec<&str>, [premise, opposite]: [&str; 2], other: &[Vec<f64>; 2]| {
                let mut otherwise_ns = [SHORTER, LONGER].map(|run| {
                    weigh::mean_step_ns(runs[run], &other[run])
                        - weigh::mean_step_ns(runs[run], &evened[run])
                });
                otherwise_ns.rotate_left(1 - longer);
                self.readings.extend((!regions.is_empty()).then(|| Reading {
                    premise: format!("the time in {} {premise}", regions.join(" and ")),
                    opposite: opposite.to_owned(),
                    otherwise_ns,
                }));
            };
        let words =
            ["comes at one period in both runs, though on other steps", "its period has changed"];
        add(outputs.unsure_regions(), words, &paired);
        let words =
            ["would not have come in the run that lacks it", "that run only ended too soon for it"];
        add(outputs.unreached_regions(), words, &outputs.weigh(paired, true));
        let regions = outputs.evened_regions().join(" and ");
        self.notes.extend((!regions.is_empty()).then(|| {
            format!(
                "The long steps of {regions} fall on other steps in the two runs, as in a continued run. Both mean \
                 steps have them as often as the {} run recorded them.",
                ["old", "new"][longer]
            )
        }));
        evened
    }
}

/// Weighs both runs' sums.
pub(crate) fn align(runs: &mut [TraceSummary; 2]) -> Lengths {
    let longer = usize::from(runs[NEW].steps_ns.len() > runs[OLD].steps_ns.len());
    let [old, new] = runs;
    let mut by_length = if longer == NEW { [old, new] } else { [new, old] };
    let both = by_length.each_ref().map(|run| &**run);
    let [common_steps, all_steps] = both.map(|run| run.steps_ns.len());
    let (mut lengths, outputs) = (Lengths::default(), Outputs::find(both));
    let (mut weights, mut chance_ns) = ([vec![1.; common_steps], vec![1.; all_steps]], None);
    if common_steps < all_steps {
        let mut classes = Classes::new(both.map(|run| &run.steps_ns[..]));
        let excesses = both.map(|run| Excesses::new(run, classes.tolerance_ns));
        let ending = Ending::find(&mut classes, &excesses);
        weights = classes.weights(&excesses[LONGER], &ending, onset::goes_on(both));
        let growth = ending.growth(&classes, &mut weights[SHORTER], 1 - longer);
        lengths.notes.extend(growth.as_ref().map(Growth::note));
        lengths.readings.extend(growth.as_ref().map(Growth::reading));
        chance_ns = Some(classes.rest_chance_ns());
    } else if outputs.is_none() {
        return lengths;
    }
    if let Some(outputs) = &outputs {
        weights = lengths.even_out(outputs, (both, longer), weights);
    }
    weigh::both(
        &mut by_length,
        weights,
        &outputs.as_ref().map(Outputs::evened_regions).unwrap_or_default(),
    );
    lengths.rest = chance_ns.map(|ns| Rest::of(by_length[LONGER], longer, common_steps, ns));
    lengths
}
