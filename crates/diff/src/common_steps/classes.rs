//! Sorts the longer run's common steps by their lengths, and finds the class of each further step.

use std::collections::BTreeSet;
use std::f64::consts::SQRT_2;

use itertools::Itertools;

use super::ending::Ending;
use super::excess::Excesses;
use super::{LONGER, SHORTER};
use crate::stats::{median, spread};
use crate::thresholds::{ERRORS, LISTED_SHARE};

/// Long steps of one class differ by up to this share of what makes them long.
const GAP_SHARE: f64 = 0.1;
/// A step may still be of a class if neither is so many times as far from the usual step.
const ALIKE_RATIO: f64 = 2.;

pub struct Class {
    /// Ascending by length.
    pub steps: Vec<usize>,
    pub mean_ns: f64,
}

pub struct Classes<'a> {
    pub steps_ns: [&'a [i64]; 2],
    /// Ascending by length.
    pub all: Vec<Class>,
    /// The one with most steps.
    pub usual: usize,
    /// Lengths differ by up to this much by chance.
    pub tolerance_ns: f64,
}

impl<'a> Classes<'a> {
    pub fn new(steps_ns @ [shorter, longer]: [&'a [i64]; 2]) -> Self {
        let common = &longer[..shorter.len()];
        let differences = shorter.iter().zip(common).map(|(own, other)| (own - other) as f64);
        let middle_ns = median(differences.clone());
        // A difference that sets in at some step is no chance, and neither is one that comes in every other step.
        let of_neighbours =
            differences.clone().tuple_windows().map(|(ns, next_ns)| (next_ns - ns) / SQRT_2);
        let chance_ns = spread(differences.map(|ns| ns - middle_ns)).min(spread(of_neighbours));
        let tolerance_ns =
            (2. * chance_ns).max(LISTED_SHARE * median(common.iter().map(|&ns| ns as f64)));
        let sorted = (0..common.len()).sorted_by_key(|&at| common[at]).collect_vec();
        let is_near = |&low: &usize, &high: &usize| {
            let excess_ns = (common[low] - common[sorted[0]]) as f64;
            (common[high] - common[low]) as f64 <= tolerance_ns.max(GAP_SHARE * excess_ns)
        };
        let all = sorted.chunk_by(is_near).map(|steps| Class { steps: steps.into(), mean_ns: 0. });
        let mut classes = Self { steps_ns, all: all.collect(), usual: 0, tolerance_ns };
        classes.leave_out(&[]);
        classes
    }

    /// Lets some common steps stand in for no other.
    pub fn leave_out(&mut self, steps: &[usize]) {
        for class in &mut self.all {
            class.steps.retain(|at| !steps.contains(at));
            let sum_ns = class.steps.iter().map(|&at| self.steps_ns[LONGER][at]).sum::<i64>();
            class.mean_ns = sum_ns as f64 / class.steps.len() as f64;
        }
        self.all.retain(|class| !class.steps.is_empty());
        let sizes = self.all.iter().map(|class| std::cmp::Reverse(class.steps.len()));
        self.usual = sizes.position_min().expect("the first step is never left out");
    }

    pub fn length_ns(&self, run: usize, step: usize) -> f64 {
        self.steps_ns[run][step] as f64
    }

    pub fn usual_ns(&self) -> f64 {
        self.all[self.usual].mean_ns
    }

    /// The median length of some steps in the shorter run.
    pub fn shorter_ns(&self, steps: &[usize]) -> f64 {
        median(steps.iter().map(|&at| self.length_ns(SHORTER, at)))
    }

    pub fn holds(&self, class: &Class, ns: f64) -> bool {
        let ends = [class.steps[0], class.steps[class.steps.len() - 1]];
        let [low_ns, high_ns] = ends.map(|at| self.length_ns(LONGER, at));
        let margin_ns = self.tolerance_ns.max(GAP_SHARE * (class.mean_ns - self.usual_ns()));
        (low_ns - margin_ns..=high_ns + margin_ns).contains(&ns)
    }

    /// By how much the further steps may differ from their stand-ins by chance, in all.
    pub fn rest_chance_ns(&self) -> f64 {
        let [common, all] = self.steps_ns.map(|steps| steps.len() as f64);
        let steps = self.all[self.usual].steps.iter().sorted();
        let changes = steps.map(|&at| self.length_ns(LONGER, at)).tuple_windows();
        let variance = changes.map(|(ns, next_ns)| (next_ns - ns).powi(2) / 2.).sum::<f64>()
            / self.all[self.usual].steps.len() as f64;
        ERRORS * (variance * (all - common) * all / common).sqrt()
    }

    /// The most further steps that a class of long steps can have, if it comes no more often than in the common steps.
    fn most_further(&self, class: &Class) -> f64 {
        // Where most common steps are those of a slow start, a shorter class is the run's usual one.
        if class.mean_ns <= self.usual_ns() {
            return f64::INFINITY;
        }
        let [common, all] = self.steps_ns.map(|steps| steps.len() as f64);
        let gaps = class.steps.iter().sorted().tuple_windows().map(|(at, next)| next - at);
        let least_period = common / (class.steps.len() + 1) as f64;
        ((all - common) / least_period.max(gaps.min().unwrap_or(0) as f64)).ceil()
    }

    /// How many of the longer run's steps each step of either run stands for.
    pub fn weights(&self, excesses: &Excesses, ending: &Ending, goes_on: bool) -> [Vec<f64>; 2] {
        let [common, all] = self.steps_ns.map(<[i64]>::len);
        let usual_ns = self.shorter_ns(&self.all[self.usual].steps);
        let is_ordinary_in_shorter =
            Vec::from_iter(self.all.iter().enumerate().map(|(at, class)| {
                at == self.usual
                    || (self.shorter_ns(&class.steps) - usual_ns).abs() <= self.tolerance_ns
            }));
        // A step that waits for another group is long for no reason of its own, and its largest excess is chance.
        let place_of = |step: usize| {
            let longer_ns = self.length_ns(LONGER, step) - self.usual_ns();
            excesses.largest(step).filter(|&place| excesses.at(step, place) > GAP_SHARE * longer_ns)
        };
        let places = Vec::from_iter(
            self.all
                .iter()
                .map(|class| BTreeSet::from_iter(class.steps.iter().map(|&at| place_of(at)))),
        );
        let class_of = |step: usize| {
            let (ns, place) = (self.length_ns(LONGER, step), place_of(step));
            if self.holds(&self.all[self.usual], ns) {
                return self.usual;
            }
            let is_like = |(at, class): &(usize, &Class)| {
                let ratio = (ns - self.usual_ns()) / (class.mean_ns - self.usual_ns());
                let is_alike = (1. / ALIKE_RATIO..ALIKE_RATIO).contains(&ratio);
                match is_ordinary_in_shorter[*at] {
                    true => self.holds(class, ns) || is_alike && places[*at].contains(&place),
                    // What only a first step has does not come again.
                    false => is_alike && places[*at].contains(&place) && class.steps != [0],
                }
            };
            let distance_ns = |(_, class): &(usize, &Class)| (ns - class.mean_ns).abs() as i64;
            let like = self.all.iter().enumerate().filter(is_like).min_by_key(distance_ns);
            like.map_or(self.usual, |(at, _)| at)
        };
        let most_further = Vec::from_iter(self.all.iter().map(|class| self.most_further(class)));
        let mut weights = [vec![1.; common], vec![1.; all]];
        let mut counts = [(); 2].map(|()| vec![0.; self.all.len()]);
        for (step, weight) in weights[LONGER].iter_mut().enumerate().skip(common) {
            let ends_run = ending.class_beneath(step, self);
            let mut class = ends_run.unwrap_or_else(|| class_of(step));
            // Nothing shows that the shorter run would have had it more often, so the surplus is told apart.
            let is_surplus = counts[SHORTER][class] >= most_further[class];
            if is_surplus && ends_run.is_none() && !is_ordinary_in_shorter[class] {
                class = self.usual;
            }
            counts[SHORTER][class] += 1.;
            // A difference that began in the common steps counts as it was recorded, for as long as it goes on.
            let differs = goes_on || class != self.usual && is_ordinary_in_shorter[class];
            if ends_run.is_none() && !differs {
                *weight = 0.;
                counts[LONGER][class] += 1.;
            }
        }
        let ordinary = (0..self.all.len()).filter(|&at| is_ordinary_in_shorter[at]);
        let of_ordinary = ordinary.clone().map(|at| counts[SHORTER][at]).sum::<f64>()
            / ordinary.map(|at| self.all[at].steps.len()).sum::<usize>() as f64;
        for (at, class) in self.all.iter().enumerate() {
            let [shorter, longer] = counts.each_ref().map(|all| all[at] / class.steps.len() as f64);
            for &step in &class.steps {
                weights[SHORTER][step] +=
                    if is_ordinary_in_shorter[at] { of_ordinary } else { shorter };
                weights[LONGER][step] += longer;
            }
        }
        weights
    }
}
