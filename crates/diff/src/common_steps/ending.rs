//! What ends both runs, such as a restart file. It lies in steps of other numbers, and counts once in each.
//!
//! A history that grows with the run has the rows of a restart file whose pace has changed, so an ending that is
//! longer in the longer run keeps both readings.

use std::collections::BTreeSet;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use super::classes::{Class, Classes};
use super::excess::Excesses;
use super::{LONGER, Reading, SHORTER};
use crate::factors::factor;
use crate::stats::median;
use crate::thresholds::LISTED_PART_SHARE;
use crate::{NEW, OLD};

/// What ends a run may lie in any of so many last steps.
const LAST_STEPS: usize = 3;
/// An ending that grows may outrun the number of steps by this share.
const GROWTH_SHARE: f64 = 0.1;

/// One of the last steps of both runs.
struct LastStep {
    steps: [usize; 2],
    /// What the shorter run has there beyond a step of that number.
    shorter_ns: f64,
    /// The longer run's steps that are like the shorter run's without that.
    like: Vec<usize>,
}

pub struct Ending<'a> {
    last: Vec<LastStep>,
    regions: BTreeSet<&'a str>,
    excesses: &'a [Excesses<'a>; 2],
}

/// An ending that is longer in the longer run.
#[derive(Clone, Debug)]
pub struct Growth {
    regions: String,
    /// In OLD and in NEW.
    ns: [f64; 2],
    /// Whether its lengths are more like growth. The findings then go by that reading.
    seems_to_grow: bool,
    /// What each run's mean step has besides in the other reading.
    otherwise_ns: [f64; 2],
}

impl<'a> Ending<'a> {
    /// Its steps then stand in for no others.
    pub fn find(classes: &mut Classes, excesses: &'a [Excesses<'a>; 2]) -> Self {
        let counts = classes.steps_ns.map(<[i64]>::len);
        let mut ending = Self { last: Vec::new(), regions: BTreeSet::new(), excesses };
        let least_ns = least_ns(classes);
        for from_end in (1..=LAST_STEPS.min(counts[SHORTER] - 1)).rev() {
            let steps @ [own, other] = counts.map(|count| count - from_end);
            // In runs of nearly one length, the longer run may be ending in that step too.
            let is_ending = ending.last.iter().any(|last| last.steps[LONGER] == own);
            let usual = &classes.all[classes.usual];
            let has_own = |class: &&Class| class.steps.contains(&own) && !is_ending;
            let class = classes.all.iter().find(has_own).unwrap_or(usual);
            let like = Vec::from_iter(class.steps.iter().copied().filter(|&at| at != own));
            let change_ns = |steps: &[usize]| {
                let of_step = |&at| classes.length_ns(SHORTER, at) - classes.length_ns(LONGER, at);
                median(steps.iter().map(of_step))
            };
            let longer_ns = classes.length_ns(LONGER, other);
            let expected_ns = match &like[..] {
                _ if is_ending => classes.shorter_ns(&usual.steps),
                // The longer run only does again what it did in that step.
                [] if classes.holds(class, longer_ns) => continue,
                [] => classes.length_ns(LONGER, own) + change_ns(&usual.steps),
                _ => classes.length_ns(LONGER, own) + change_ns(&like),
            };
            let shorter_ns = classes.length_ns(SHORTER, own) - expected_ns;
            let in_both = excesses[SHORTER].of(own).filter(|&(place, ns)| {
                let before_ns = if is_ending { 0. } else { excesses[LONGER].at(own, place) };
                (ns - before_ns).min(excesses[LONGER].at(other, place)) > least_ns
            });
            let regions = in_both.map(|((region, _), _)| region).collect_vec();
            if shorter_ns.min(longer_ns - classes.usual_ns()) > least_ns && !regions.is_empty() {
                ending.regions.extend(regions);
                ending.last.push(LastStep { steps, shorter_ns, like });
            }
        }
        classes.leave_out(&ending.last.iter().flat_map(|last| last.steps).collect_vec());
        ending
    }

    /// If a step of the longer run has some of the ending: the class of what else it has.
    pub fn class_beneath(&self, step: usize, classes: &Classes) -> Option<usize> {
        let last = self.last.iter().find(|last| last.steps[LONGER] == step)?;
        let left_ns = |class: &Class| classes.length_ns(LONGER, step) - class.mean_ns;
        let lies_beneath = |&(at, class): &(usize, &Class)| {
            let has_place = self.excesses[LONGER].largest(class.steps[0]).is_none_or(|place| {
                2. * self.excesses[LONGER].at(step, place)
                    > self.excesses[LONGER].at(class.steps[0], place)
            });
            at == classes.usual
                || has_place && class.steps != [0] && left_ns(class) > classes.tolerance_ns
        };
        let beneath = classes.all.iter().enumerate().filter(lies_beneath);
        Some(beneath.min_by_key(|(_, class)| (left_ns(class) - last.shorter_ns).abs() as i64)?.0)
    }

    /// If it seems to grow, the shorter run's weights give that run the ending of the longer one's length.
    pub fn growth(&self, classes: &Classes, weights: &mut [f64], shorter: usize) -> Option<Growth> {
        let (mut ns, mut of_median_ns) = ([0.; 2], [0.; 2]);
        let median_ns = |run: usize, step| self.excesses[run].median_ns(step, &self.regions);
        for &LastStep { steps, shorter_ns, ref like } in &self.last {
            let beneath = &classes.all[self.class_beneath(steps[LONGER], classes)?];
            ns[SHORTER] += shorter_ns;
            ns[LONGER] += classes.length_ns(LONGER, steps[LONGER]) - beneath.mean_ns;
            for (run, like) in [(SHORTER, like), (LONGER, &beneath.steps)] {
                let usual_ns = median(like.iter().map(|&at| median_ns(run, at)));
                of_median_ns[run] += median_ns(run, steps[run]) - usual_ns;
            }
        }
        // A slow node lengthens the ending of one run, and says nothing of its growth.
        let is_of_most = [SHORTER, LONGER].into_iter().all(|run| 2. * of_median_ns[run] > ns[run]);
        let growth = factor(if is_of_most { of_median_ns } else { ns });
        if ns[SHORTER] * libm::expm1(growth) <= least_ns(classes) {
            return None;
        }
        let counts = classes.steps_ns.map(|steps| steps.len() as f64);
        let more_ns = ns[SHORTER] * libm::expm1(growth.min(factor(counts)));
        let seems_to_grow =
            (factor(counts) / 2.0..=factor(counts) + GROWTH_SHARE).contains(&growth);
        for last in self.last.iter().filter(|_| seems_to_grow) {
            let usual = &classes.all[classes.usual].steps;
            let like = if last.like.is_empty() { usual } else { &last.like };
            weights[last.steps[SHORTER]] += more_ns / ns[SHORTER];
            like.iter().for_each(|&at| weights[at] -= more_ns / ns[SHORTER] / like.len() as f64);
        }
        let mut otherwise_ns = [0.; 2];
        otherwise_ns[shorter] = if seems_to_grow { -more_ns } else { more_ns } / counts[LONGER];
        ns.rotate_left(shorter);
        Some(Growth { regions: self.regions.iter().join(" and "), ns, seems_to_grow, otherwise_ns })
    }
}

fn least_ns(classes: &Classes) -> f64 {
    let shorter_ns = classes.steps_ns[SHORTER].iter().sum::<i64>();
    classes.tolerance_ns.max(LISTED_PART_SHARE * shorter_ns as f64)
}

impl Growth {
    pub fn reading(&self) -> Reading {
        let [premise, opposite] =
            if self.seems_to_grow { ["grows", "does not"] } else { ["does not grow", "does"] };
        Reading {
            premise: format!("the time in {} {premise} with the number of steps", self.regions),
            opposite: format!("it {opposite}"),
            otherwise_ns: self.otherwise_ns,
        }
    }

    pub fn note(&self) -> String {
        let [old, new] = [OLD, NEW].map(|side| time(Nanos(self.ns[side] as i64)));
        let [first, second] = match self.seems_to_grow {
            true => [", as it is taken to here", ""],
            false => ["", ", as it is taken to have here"],
        };
        format!(
            "In the last steps, {} took {new} against {old}. Either it grows with the number of \
             steps{first}, or its pace has changed{second}.",
            self.regions
        )
    }
}
