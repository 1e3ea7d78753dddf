//! Output that comes at one period in both runs, but on other steps, as in a continued run.
//!
//! Steps that are paired by their places then hold other numbers of it, though the runs differ only in where they
//! were cut. So both runs are weighed to have each periodic output at the rate that the longer one recorded.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::excess::{Excesses, Place};
use super::{LONGER, SHORTER};
use crate::stats::median;
use crate::summary::TraceSummary;
use crate::thresholds::LISTED_SHARE;

/// Outputs of one region are of one kind unless one is so many times as long as the next.
const KIND_RATIO: f64 = 1.5;
/// Beside an output that is so many times as long, an excess is only scatter.
const SCATTER_RATIO: f64 = 32.;
/// Outputs that share steps change each other's weights, so they are weighed in turn so many times.
const ROUNDS: usize = 32;

/// For each step, the kind of output that it has in one place, if any.
type Beats = Vec<Option<usize>>;

/// The shortest period of some beats, if an output comes again after it.
fn period(beats: &[Option<usize>]) -> Option<usize> {
    let mut borders = vec![0; beats.len()];
    for at in 1..beats.len() {
        let mut border = borders[at - 1];
        while border > 0 && beats[at] != beats[border] {
            border = borders[border - 1];
        }
        borders[at] = border + usize::from(beats[at] == beats[border]);
    }
    let border = *borders.last()?;
    Some(beats.len() - border)
        .filter(|&period| period > 1 && beats[..border].iter().any(Option::is_some))
}

/// What one place has, in beats that one period explains in both runs.
struct Output {
    region: String,
    beats: [Beats; 2],
    kinds: usize,
    /// Whether it falls on other steps.
    is_shifted: bool,
    /// Whether each run shows the period by itself.
    is_sure: bool,
}

impl Output {
    /// Takes the excess of each step of the shorter run and of the longer one, and how much more than usual the
    /// lengths of their common steps differ.
    fn find(
        region: &str,
        (excesses_ns, changes_ns): (&[Vec<f64>; 2], &[f64]),
        least_ns: f64,
    ) -> Option<Self> {
        let most_ns = excesses_ns.iter().flatten().copied().fold(0., f64::max);
        let counts = |ns: &f64| *ns > least_ns.max(most_ns / SCATTER_RATIO);
        let lengths_ns = excesses_ns.each_ref().map(|all| {
            Vec::from_iter(all.iter().copied().filter(counts).sorted_by(f64::total_cmp))
        });
        let known =
            if lengths_ns[SHORTER].len() > lengths_ns[LONGER].len() { SHORTER } else { LONGER };
        let kinds = lengths_ns[known].chunk_by(|ns, next_ns| *next_ns < KIND_RATIO * ns);
        let kinds_ns = Vec::from_iter(kinds.map(|all| all[all.len() / 2]));
        let kind = |ns: &f64| {
            let ratios = kinds_ns.iter().map(|kind_ns| (kind_ns / ns).max(ns / kind_ns));
            counts(ns).then(|| ratios.position_min_by(f64::total_cmp))?
        };
        let beats = excesses_ns.each_ref().map(|all| Beats::from_iter(all.iter().map(kind)));
        let (period, other) = (period(&beats[known])?, &beats[1 - known]);
        let fits = |&offset: &usize| {
            other
                .iter()
                .zip(beats[known][..period].iter().cycle().skip(offset))
                .all(|(a, b)| a == b)
        };
        let offset = (0..period).find(fits)?;
        // A summary may have some of a rank's output in its level, and so lack a beat that the step's length shows.
        let shows = |(at, change_ns): (usize, &f64)| {
            let own_ns = excesses_ns[SHORTER][at] - excesses_ns[LONGER][at];
            beats[SHORTER][at] != beats[LONGER][at] && 2. * change_ns.abs() > own_ns.abs()
        };
        (offset == 0 || changes_ns.iter().enumerate().any(shows)).then_some(())?;
        let is_sure = other.iter().skip(period).any(Option::is_some);
        let (region, kinds) = (region.to_owned(), kinds_ns.len());
        Some(Self { region, beats, kinds, is_shifted: offset > 0, is_sure })
    }

    fn count(&self, run: usize, kind: usize) -> f64 {
        self.beats[run].iter().filter(|&&beat| beat == Some(kind)).count() as f64
    }
}

pub struct Outputs {
    all: Vec<Output>,
    /// By run and step: whether it is long for another reason, such as a first read, and so keeps its weight.
    is_fixed: [Vec<bool>; 2],
}

impl Outputs {
    /// `None` unless some fall on other steps.
    pub fn find(runs: [&TraceSummary; 2]) -> Option<Self> {
        let steps_ns = runs.map(|run| Vec::from_iter(run.steps_ns.iter().map(|&ns| ns as f64)));
        let least_ns = LISTED_SHARE * median(steps_ns[LONGER].iter().copied());
        let mut places = BTreeMap::<(Place, usize), [Vec<f64>; 2]>::new();
        for (at, run) in runs.into_iter().enumerate() {
            let excesses = Excesses::above_light_steps(run, least_ns);
            for step in 0..run.steps_ns.len() {
                for (place, parts_ns) in excesses.parts(step) {
                    for (part, ns) in parts_ns.into_iter().enumerate().filter(|part| part.1 > 0.) {
                        let none = || runs.map(|run| vec![0.; run.steps_ns.len()]);
                        places.entry((place, part)).or_insert_with(none)[at][step] = ns;
                    }
                }
            }
        }
        let pairs = steps_ns[SHORTER].iter().zip(&steps_ns[LONGER]);
        let mut changes_ns = Vec::from_iter(pairs.map(|(own_ns, other_ns)| own_ns - other_ns));
        let usual_ns = median(changes_ns.iter().copied());
        changes_ns.iter_mut().for_each(|ns| *ns -= usual_ns);
        let (mut all, mut rests_ns) = (Vec::new(), steps_ns);
        for (((region, _), _), excesses_ns) in &places {
            let Some(output) = Output::find(region, (excesses_ns, &changes_ns), least_ns) else {
                continue;
            };
            let steps = rests_ns.iter_mut().flatten().zip(excesses_ns.iter().flatten());
            steps.for_each(|(rest_ns, ns)| *rest_ns -= ns);
            all.push(output);
        }
        let is_fixed = rests_ns.map(|all_ns| {
            let usual_ns = median(all_ns.iter().copied());
            all_ns.iter().map(|&ns| ns > KIND_RATIO * usual_ns).collect()
        });
        all.iter().any(|output| output.is_shifted).then_some(Self { all, is_fixed })
    }

    fn regions(&self, has: impl Fn(&Output) -> bool) -> Vec<&str> {
        let shifted = self.all.iter().filter(|output| output.is_shifted && has(output));
        shifted.map(|output| &*output.region).dedup().collect()
    }

    /// Of the shifted outputs that both runs have.
    pub fn evened_regions(&self) -> Vec<&str> {
        self.regions(|output| output.beats.iter().all(|beats| beats.iter().any(Option::is_some)))
    }

    /// Of those among them that one run has too seldom to show a period.
    pub fn unsure_regions(&self) -> Vec<&str> {
        self.regions(|output| {
            !output.is_sure && output.beats.iter().all(|beats| beats.iter().any(Option::is_some))
        })
    }

    /// Of those that one run may have ended without reaching.
    pub fn unreached_regions(&self) -> Vec<&str> {
        self.regions(|output| {
            (0..output.kinds)
                .any(|kind| output.count(SHORTER, kind) * output.count(LONGER, kind) == 0.)
        })
    }

    /// Takes how many of the longer run's steps each step stands for. An output that only one run has keeps its
    /// weight, unless it is to be left out.
    pub fn weigh(&self, mut weights: [Vec<f64>; 2], leaves_out_unreached: bool) -> [Vec<f64>; 2] {
        let mut wanted = Vec::new();
        for output in &self.all {
            for kind in 0..output.kinds {
                match [SHORTER, LONGER].map(|run| output.count(run, kind)) {
                    [0., _] | [_, 0.] if leaves_out_unreached => wanted.push((output, kind, 0.)),
                    [0., _] | [_, 0.] => {}
                    [_, count] => wanted.push((output, kind, count)),
                }
            }
        }
        for (run, weights) in weights.iter_mut().enumerate() {
            let all = weights.iter().sum::<f64>();
            // The longer run may have an output only in its further steps.
            for &(output, kind, _) in wanted.iter().filter(|_| run == LONGER) {
                let steps = output.beats[run].iter().positions(|&beat| beat == Some(kind));
                steps.for_each(|step| weights[step] = 1.);
            }
            for &(output, kind, count) in wanted.iter().cycle().take(ROUNDS * wanted.len()) {
                let has = |step: usize| output.beats[run][step] == Some(kind);
                self.scale((run, weights), has, count);
                let own = (0..weights.len()).filter(|&step| has(step)).map(|step| weights[step]);
                let left = all - own.sum::<f64>();
                self.scale((run, weights), |step| !has(step), left);
            }
        }
        weights
    }

    /// Gives some steps so much weight in all. The fixed ones change only if there are no others.
    fn scale(&self, (run, weights): (usize, &mut [f64]), has: impl Fn(usize) -> bool, wanted: f64) {
        let steps = (0..weights.len()).filter(|&step| has(step) && weights[step] > 0.);
        let (mut fixed, mut free): (Vec<_>, Vec<_>) =
            steps.partition(|&step| self.is_fixed[run][step]);
        if free.is_empty() {
            std::mem::swap(&mut fixed, &mut free);
        }
        let sum = |steps: &[usize]| steps.iter().map(|&step| weights[step]).sum::<f64>();
        let factor = ((wanted - sum(&fixed)) / sum(&free)).max(0.);
        free.into_iter().for_each(|step| weights[step] *= factor);
    }
}

#[test]
fn a_period_needs_an_output_that_comes_again() {
    let of = |text: &str| {
        period(&Beats::from_iter(
            text.chars().map(|beat| beat.to_digit(10).map(|kind| kind as usize)),
        ))
    };
    assert_eq!(
        ["..0....0.", "0.1.0.1", "..0....", "0..0.0", "000"].map(of),
        [Some(5), Some(4), None, Some(5), None]
    );
}
