//! Compares runs of other lengths over the steps that both have.
//!
//! Each further step of the longer run is stood in for, in both runs, by the earlier steps that are like it. So
//! a first step, an output and an ordinary step weigh as they do in the longer run, and no period is needed.
//! What the further steps took beyond their stand-ins is the [`Rest`], which is reported apart.

mod classes;
mod ending;
mod excess;
mod onset;
mod rest;
mod weigh;

use self::classes::Classes;
use self::ending::Ending;
pub(crate) use self::ending::Growth;
use self::excess::Excesses;
pub(crate) use self::rest::Rest;
use crate::summary::TraceSummary;
use crate::{NEW, OLD};

/// Places in pairs that go by length.
const SHORTER: usize = 0;
const LONGER: usize = 1;

/// What the runs' other lengths leave open.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lengths {
    pub growth: Option<Growth>,
    pub rest: Option<Rest>,
}

/// Weighs both runs' sums.
pub(crate) fn align(runs: &mut [TraceSummary; 2]) -> Lengths {
    if runs[OLD].steps_ns.len() == runs[NEW].steps_ns.len() {
        return Lengths::default();
    }
    let longer = usize::from(runs[NEW].steps_ns.len() > runs[OLD].steps_ns.len());
    let [old, new] = runs;
    let mut by_length = if longer == NEW { [old, new] } else { [new, old] };
    let both = by_length.each_ref().map(|run| &**run);
    let mut classes = Classes::new(both.map(|run| &run.steps_ns[..]));
    let excesses = both.map(|run| Excesses::new(run, classes.tolerance_ns));
    let ending = Ending::find(&mut classes, &excesses);
    let mut weights = classes.weights(&excesses[LONGER], &ending, onset::goes_on(both));
    let growth = ending.growth(&classes, &mut weights[SHORTER], 1 - longer);
    let (common_steps, chance_ns) = (both[SHORTER].steps_ns.len(), classes.rest_chance_ns());
    weigh::both(&mut by_length, weights);
    Lengths { growth, rest: Some(Rest::of(by_length[LONGER], longer, common_steps, chance_ns)) }
}
