//! Step times in a bounded number of columns. A column keeps its longest step, so no stall is lost.

use std::ops::Range;

use ripplecast_api::Spread;
use ripplecast_api::queries::{GroupSteps, Interval, StepTime};
use ripplecast_trace::{Nanos, Step};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub(super) const DEFAULT_COLUMNS: u32 = 500;
pub(super) const MAX_COLUMNS: u32 = 4_000;

#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StepChartQuery {
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    /// The step group. Left out, the main one.
    pub group: Option<u32>,
    /// The most columns to give: 500 unless given, and at most 4,000.
    pub columns: Option<u32>,
}

/// One or more consecutive steps.
#[derive(Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(super) struct StepColumn {
    first: Step,
    last: Step,
    min_ns: Nanos,
    mean_ns: Nanos,
    max_ns: Nanos,
    /// The longest unusual step, if there is one, and else the longest.
    worst: Step,
    worst_ns: Nanos,
    /// How many took unusually long.
    unusual: u32,
}

/// For each column, the lowest and highest mean step over the seeds of one sweep value.
#[derive(Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(super) struct StepBand {
    /// Null without a sweep.
    value: Option<String>,
    low_ns: Vec<Nanos>,
    high_ns: Vec<Nanos>,
}

#[derive(Debug, Serialize, ToSchema)]
pub(super) struct StepChart {
    /// Of the run's first seed and first sweep value.
    pub columns: Vec<StepColumn>,
    /// One for each sweep value. A run with neither seeds nor a sweep has none. One of a release before
    /// 0.6 has them only for the main step group.
    pub bands: Vec<StepBand>,
    /// For another step group than the main one, what a run's `spread` is for that.
    pub spread: Vec<Spread>,
    pub groups: Vec<GroupSteps>,
    /// Why no step is marked, as in the list of steps.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unmarked: Option<String>,
}

/// Splits steps evenly. No part is empty.
fn parts(steps: usize, most: u32) -> impl Iterator<Item = Range<usize>> {
    let count = steps.min(most as usize);
    (0..count).map(move |at| at * steps / count..(at + 1) * steps / count)
}

fn mean(durations: impl ExactSizeIterator<Item = Nanos>) -> Nanos {
    let count = durations.len() as i64;
    Nanos(durations.sum::<Nanos>().0 / count)
}

pub(super) fn columns(steps: &[StepTime], most: u32) -> Vec<StepColumn> {
    let column = |steps: &[StepTime]| {
        let durations = || steps.iter().map(|step| step.duration_ns);
        let worst = steps.iter().max_by_key(|step| (step.unusual, step.duration_ns))?;
        Some(StepColumn {
            first: steps.first()?.step,
            last: steps.last()?.step,
            min_ns: durations().min()?,
            mean_ns: mean(durations()),
            max_ns: durations().max()?,
            worst: worst.step,
            worst_ns: worst.duration_ns,
            unusual: steps.iter().filter(|step| step.unusual).count() as u32,
        })
    };
    parts(steps.len(), most).filter_map(|part| column(&steps[part])).collect()
}

/// `seeds` holds the charted steps' durations under each seed.
pub(super) fn band(value: Option<String>, seeds: &[&[Nanos]], most: u32) -> StepBand {
    let extremes = |part: Range<usize>| {
        let means = || seeds.iter().map(|steps| mean(steps[part.clone()].iter().copied()));
        means().min().zip(means().max())
    };
    let steps = seeds.first().map_or(0, |steps| steps.len());
    let (low_ns, high_ns) = parts(steps, most).filter_map(extremes).unzip();
    StepBand { value, low_ns, high_ns }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_in_an_hour_survives_any_number_of_columns() {
        let step = |number| StepTime {
            step: Step(number),
            start_ns: Nanos::ZERO,
            duration_ns: Nanos(match number {
                8_112 => 720,
                8_113 => 900,
                _ => 420,
            }),
            unusual: number == 8_112,
        };
        let steps: Vec<_> = (0..8_500).map(step).collect();
        for most in [1, 7, DEFAULT_COLUMNS, MAX_COLUMNS] {
            let chart = columns(&steps, most);
            assert_eq!(chart.len(), most as usize);
            assert_eq!((chart[0].first, chart[chart.len() - 1].last), (Step(0), Step(8_499)));
            assert!(chart.windows(2).all(|pair| pair[0].last.0 + 1 == pair[1].first.0));
            let marked = chart.iter().filter(|column| column.unusual > 0);
            let marked: Vec<_> = marked.map(|column| (column.worst, column.worst_ns)).collect();
            assert_eq!(marked, [(Step(8_112), Nanos(720))]);
        }
        assert_eq!(columns(&[], DEFAULT_COLUMNS), []);
    }

    #[test]
    fn a_band_spans_the_seeds_means() {
        let seeds = [[10, 30, 5, 5].map(Nanos), [20, 40, 1, 3].map(Nanos)];
        let StepBand { low_ns, high_ns, .. } = band(None, &[&seeds[0], &seeds[1]], 2);
        assert_eq!((low_ns, high_ns), (vec![Nanos(20), Nanos(2)], vec![Nanos(30), Nanos(5)]));
    }
}
