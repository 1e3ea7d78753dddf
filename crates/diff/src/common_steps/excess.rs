//! What makes each step of a run long.

use std::collections::{BTreeMap, BTreeSet};

use crate::stats::quantile;
use crate::summary::{Kind, TraceSummary};

/// A region's path, and a kind of time.
pub type Place<'a> = (&'a str, Kind);

/// How much more than usual the median rank has in one place and step, and the most delayed rank beyond that.
#[derive(Clone, Copy, Default)]
struct Excess {
    median_ns: f64,
    delay_ns: f64,
}

/// By step.
pub struct Excesses<'a>(Vec<BTreeMap<Place<'a>, Excess>>);

impl<'a> Excesses<'a> {
    /// It leaves out what lies far within `tolerance_ns`.
    pub fn new(run: &'a TraceSummary, tolerance_ns: f64) -> Self {
        Self::above(run, 0.5, tolerance_ns)
    }

    /// The same, where an output in about every other step must not pass for the usual one.
    pub fn above_light_steps(run: &'a TraceSummary, tolerance_ns: f64) -> Self {
        Self::above(run, 0.125, tolerance_ns)
    }

    /// The usual step has this share of the others below it.
    fn above(run: &'a TraceSummary, share: f64, tolerance_ns: f64) -> Self {
        let mut steps = vec![BTreeMap::<Place, Excess>::new(); run.steps_ns.len()];
        for series in &run.series {
            let numbers = run.step_numbers_of_series(series);
            let usual_ns = match series.steps.len() as f64 > (1. - share) * numbers.len() as f64 {
                true => quantile(series.steps.iter().map(|step| step.ns as f64), share),
                false => 0.,
            };
            let mut delays_ns = BTreeMap::<usize, f64>::new();
            for delay in series.departures.iter().filter(|departure| departure.ns > 0) {
                let numbers = run.step_numbers_of(delay.rank);
                for at in delay.places(numbers).map(|at| run.step_at(at, numbers.len())) {
                    let most_ns = delays_ns.entry(at).or_default();
                    *most_ns = most_ns.max(delay.step_ns());
                }
            }
            let of_median = series.steps.iter().filter_map(|step| {
                let at = numbers.binary_search(&step.step).ok()?;
                Some((run.step_at(at, numbers.len()), step.ns as f64 - usual_ns))
            });
            let (place, counts) =
                ((&*series.region, series.kind), |it: &(_, f64)| 4. * it.1 > tolerance_ns);
            for (at, ns) in of_median.filter(counts) {
                steps[at].entry(place).or_default().median_ns += ns;
            }
            for (at, ns) in delays_ns.into_iter().filter(counts) {
                steps[at].entry(place).or_default().delay_ns = ns;
            }
        }
        Self(steps)
    }

    pub fn of(&self, step: usize) -> impl Iterator<Item = (Place<'a>, f64)> {
        self.0[step].iter().map(|(&place, excess)| (place, excess.median_ns + excess.delay_ns))
    }

    /// That of the median rank, and that of the most delayed rank beyond it.
    pub fn parts(&self, step: usize) -> impl Iterator<Item = (Place<'a>, [f64; 2])> {
        self.0[step].iter().map(|(&place, excess)| (place, [excess.median_ns, excess.delay_ns]))
    }

    pub fn at(&self, step: usize, place: Place<'a>) -> f64 {
        self.0[step].get(&place).map_or(0., |excess| excess.median_ns + excess.delay_ns)
    }

    /// That of the median rank in some regions.
    pub fn median_ns(&self, step: usize, regions: &BTreeSet<&str>) -> f64 {
        let own = self.0[step].iter().filter(|((region, _), _)| regions.contains(region));
        own.map(|(_, excess)| excess.median_ns).sum()
    }

    pub fn largest(&self, step: usize) -> Option<Place<'a>> {
        Some(self.of(step).max_by(|a, b| a.1.total_cmp(&b.1))?.0)
    }
}
