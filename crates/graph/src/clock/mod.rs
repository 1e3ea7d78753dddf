//! Maps one rank's clock onto the job's.
//!
//! Comparisons that the tracer recorded come first, and an estimated offset and drift go on top.

mod estimate;
mod evidence;
mod nodes;

use ripplecast_trace::ClockSample;
use serde::{Deserialize, Serialize};

pub(crate) use self::evidence::Evidence;
pub(crate) use self::nodes::estimate;

const MAX_SAMPLES: usize = 64;
/// Drift is in units of two to the minus this.
const DRIFT_BITS: u32 = 48;

/// An offset that changes at a steady rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Line {
    pub pivot_ns: i64,
    pub offset_ns: i64,
    pub drift: i64,
}

impl Line {
    #[inline]
    fn offset_at(&self, time_ns: i64) -> i64 {
        let since_ns = i128::from(time_ns) - i128::from(self.pivot_ns);
        self.offset_ns.saturating_add(((since_ns * i128::from(self.drift)) >> DRIFT_BITS) as i64)
    }

    #[inline]
    fn apply(&self, time_ns: i64) -> i64 {
        time_ns.saturating_add(self.offset_at(time_ns))
    }

    fn between(from: &ClockSample, to: &ClockSample) -> Self {
        let rise = (i128::from(to.offset.0) - i128::from(from.offset.0)) << DRIFT_BITS;
        let run = i128::from(to.local.0) - i128::from(from.local.0);
        let drift = (rise / run.max(1)).clamp(-1 << DRIFT_BITS, 1 << DRIFT_BITS) as i64;
        Self { pivot_ns: from.local.0, offset_ns: from.offset.0, drift }
    }

    pub fn is_zero(&self) -> bool {
        self.offset_ns == 0 && self.drift == 0
    }

    pub fn drift_ppm(&self) -> f64 {
        self.drift as f64 * 1e6 / (1u64 << DRIFT_BITS) as f64
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock {
    /// Ascending by local time.
    pub samples: Vec<ClockSample>,
    pub estimated: Line,
}

impl Clock {
    pub fn is_exact(&self) -> bool {
        self.estimated.is_zero() && self.samples.iter().all(|sample| sample.offset.0 == 0)
    }

    /// Converts ascending times. Past the first and last sample, it goes on at the mean drift.
    pub fn reader(&self) -> impl FnMut(i64) -> i64 {
        let (mut line, mut until_ns) = (Line::default(), i64::MIN);
        move |time_ns| {
            if time_ns >= until_ns {
                let next = self.samples.partition_point(|sample| sample.local.0 <= time_ns);
                until_ns = self.samples.get(next).map_or(i64::MAX, |sample| sample.local.0);
                line = match self.samples.as_slice() {
                    [] => Line::default(),
                    all if next == 0 || next == all.len() => {
                        let (first, last) = (&all[0], &all[all.len() - 1]);
                        let end = if next == 0 { first } else { last };
                        Line { drift: Line::between(first, last).drift, ..Line::between(end, end) }
                    }
                    all => Line::between(&all[next - 1], &all[next]),
                };
            }
            self.estimated.apply(line.apply(time_ns))
        }
    }
}

/// Sorts a rank's samples and keeps a bounded number, the first and last among them.
pub(crate) fn thin(samples: &mut Vec<ClockSample>) {
    samples.sort_by_key(|sample| sample.local);
    samples.dedup_by_key(|sample| sample.local);
    if samples.len() > MAX_SAMPLES {
        let last = samples.len() - 1;
        *samples = (0..MAX_SAMPLES).map(|kept| samples[kept * last / (MAX_SAMPLES - 1)]).collect();
    }
}
