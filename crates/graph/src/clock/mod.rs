//! Maps one rank's clock onto the job's.
//!
//! Comparisons that the tracer recorded come first, and an estimated offset and drift go on top.

mod closer;
mod dial;
mod doubt;
mod estimate;
mod evidence;
mod joint;
mod jumps;
mod least_change;
mod least_squares;
mod listing;
mod nodes;
mod possible;
mod repair;
mod slack;
mod tension;
mod ties;

use ripplecast_trace::{ClockSample, Nanos};
use serde::{Deserialize, Serialize};

pub(crate) use self::doubt::{breaks_causality, is_in_doubt, needs_repair};
pub(crate) use self::evidence::Evidence;
pub(crate) use self::jumps::Jump;
pub(crate) use self::listing::Listed;
pub(crate) use self::repair::Repair;

const MAX_SAMPLES: usize = 64;
/// The drift before the first sample is that of so many, so that later ones do not change it.
const FIRST_SAMPLES: usize = 5;
/// Drift is in units of two to the minus this.
const DRIFT_BITS: u32 = 48;
/// About 2,000 ppm. Real oscillators are within 100.
const MAX_DRIFT: i64 = 1 << (DRIFT_BITS - 9);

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

    /// As [`Self::apply`], for ascending times. Over a short span, one wide product serves them all.
    #[inline(always)]
    fn apply_all(&self, times: &mut [Nanos]) {
        let (Some(&Nanos(first_ns)), Some(&Nanos(last_ns))) = (times.first(), times.last()) else {
            return;
        };
        let (drift, offset_ns) = (i128::from(self.drift), self.offset_at(first_ns));
        let is_short = ((i128::from(last_ns) - i128::from(first_ns)) * drift).abs() < 1 << 62
            && [first_ns, last_ns, offset_ns].iter().all(|ns| ns.unsigned_abs() < 1 << 61);
        if !is_short {
            return times.iter_mut().for_each(|time| time.0 = self.apply(time.0));
        }
        let rise = (i128::from(first_ns) - i128::from(self.pivot_ns)) * drift;
        let fraction = rise as i64 & ((1 << DRIFT_BITS) - 1);
        for time in times {
            time.0 += offset_ns + ((fraction + (time.0 - first_ns) * self.drift) >> DRIFT_BITS);
        }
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
    /// Whether the drift before its first sample is that of all, as in releases before 0.5.
    pub is_as_released: bool,
    /// Ascending by local time.
    pub samples: Vec<ClockSample>,
    pub estimated: Line,
}

impl Clock {
    fn along(line: Line) -> Self {
        Self { samples: Vec::new(), estimated: line, ..Self::default() }
    }

    fn through(mut samples: Vec<ClockSample>) -> Self {
        samples.sort_by_key(|sample| sample.local);
        samples.dedup_by_key(|sample| sample.local);
        Self { samples, ..Self::default() }
    }

    /// Puts an estimate on top of recorded comparisons. It was made from times that those had converted.
    pub fn add_estimate(&mut self, estimate: &Self) {
        assert!(self.estimated.is_zero(), "a clock is estimated once");
        if estimate.samples.is_empty() {
            return self.estimated = estimate.estimated;
        }
        let knots = estimate.samples.iter().map(|sample| self.local_at(sample.local.0));
        let sample = |local_ns: i64| {
            let offset_ns = estimate.converted(self.converted(local_ns)).saturating_sub(local_ns);
            ClockSample { local: Nanos(local_ns), offset: Nanos(offset_ns) }
        };
        let recorded = self.samples.iter().map(|sample| sample.local.0);
        *self = Self::through(recorded.chain(knots).map(sample).collect());
    }

    /// Of an estimate, which has either samples or a line: its mean offset and drift.
    pub fn trend(&self) -> Line {
        let ends = self.samples.first().zip(self.samples.last());
        ends.map_or(self.estimated, |(first, last)| Line::between(first, last))
    }

    /// Likewise, the part that drifts most.
    pub fn steepest(&self) -> Line {
        let parts = self.samples.windows(2).map(|two| Line::between(&two[0], &two[1]));
        parts.max_by_key(|line| line.drift.unsigned_abs()).unwrap_or(self.estimated)
    }

    /// What it shows at about that time on the job's clock.
    fn local_at(&self, job_ns: i64) -> i64 {
        // Each turn divides the error by at least 512, at any drift that is believed.
        let closer = |ns: i64, _| ns.saturating_add(job_ns.saturating_sub(self.converted(ns)));
        let local_ns = (0..8).fold(job_ns, closer);
        if self.converted(local_ns).abs_diff(job_ns) <= 2 {
            return local_ns;
        }
        // Where a jump is taken out, the offset changes too fast for that.
        let next = self.samples.partition_point(|it| self.converted(it.local.0) <= job_ns);
        match self.samples.get(next.saturating_sub(1)..=next) {
            Some([from, to]) => {
                let [from_ns, to_ns] = [from, to].map(|it| i128::from(self.converted(it.local.0)));
                let run_ns = i128::from(to.local.0 - from.local.0);
                from.local.0
                    + ((i128::from(job_ns) - from_ns) * run_ns / (to_ns - from_ns).max(1)) as i64
            }
            _ => local_ns,
        }
    }

    pub fn is_exact(&self) -> bool {
        self.estimated.is_zero() && self.samples.iter().all(|sample| sample.offset.0 == 0)
    }

    /// Both convert alike up to this time of the job's.
    pub fn agrees_until_ns(&self, other: &Self) -> i64 {
        let common = self.samples.iter().zip(&other.samples).take_while(|(a, b)| a == b).count();
        match common {
            _ if self == other => i64::MAX,
            FIRST_SAMPLES.. if self.estimated == other.estimated => {
                self.converted(self.samples[common - 1].local.0)
            }
            _ => i64::MIN,
        }
    }

    /// Up to when further samples are unlikely to change it. The reference host has only one.
    pub fn settled_ns(&self) -> i64 {
        match &self.samples[..] {
            [.., kept, _] => self.converted(kept.local.0),
            _ => i64::MAX,
        }
    }

    pub fn converted(&self, local_ns: i64) -> i64 {
        let mut time = [Nanos(local_ns)];
        self.convert(&mut time);
        time[0].0
    }

    /// Converts ascending times. Past the first and last sample, it goes on at the mean drift.
    #[inline(always)]
    pub fn convert(&self, mut times: &mut [Nanos]) {
        while let Some(&first) = times.first() {
            let next = self.samples.partition_point(|sample| sample.local <= first);
            let line = match self.samples.as_slice() {
                [] => Line::default(),
                all if next == 0 || next == all.len() => {
                    let count = if next == 0 && !self.is_as_released {
                        all.len().min(FIRST_SAMPLES)
                    } else {
                        all.len()
                    };
                    let (first, last) = (&all[0], &all[count - 1]);
                    let end = if next == 0 { first } else { last };
                    Line { drift: Line::between(first, last).drift, ..Line::between(end, end) }
                }
                all => Line::between(&all[next - 1], &all[next]),
            };
            let is_on_line =
                |time: &Nanos| self.samples.get(next).is_none_or(|it| *time < it.local);
            let own;
            (own, times) = times.split_at_mut(times.partition_point(is_on_line));
            for line in [line, self.estimated].iter().filter(|line| !line.is_zero()) {
                line.apply_all(own);
            }
        }
    }
}

/// Converts the times of a rank's events by its ascending `samples`. They stay in order, and after `earliest`.
pub fn to_job_clock(
    samples: &[ClockSample],
    earliest: Option<Nanos>,
    starts: &mut [Nanos],
    ends: &mut [Nanos],
) {
    let clock = Clock { samples: samples.to_vec(), ..Clock::default() };
    clock.convert(starts);
    clock.convert(ends);
    let mut last = earliest.unwrap_or(Nanos(i64::MIN));
    for time in starts.iter_mut().zip(ends).flat_map(<[_; 2]>::from) {
        last = last.max(*time);
        *time = last;
    }
}

/// Sorts a rank's samples and keeps a bounded number, the first and last among them.
pub(crate) fn thin(samples: &mut Vec<ClockSample>, is_as_released: bool) {
    ClockSample::sort(samples);
    if samples.len() > MAX_SAMPLES {
        let last = samples.len() - 1;
        if is_as_released {
            let evenly = |kept| samples[kept * last / (MAX_SAMPLES - 1)];
            return *samples = (0..MAX_SAMPLES).map(evenly).collect();
        }
        // Half as many again for each doubling, so that later samples never displace earlier ones.
        let is_kept = |&at: &usize| at.is_multiple_of((at / MAX_SAMPLES + 1).next_power_of_two());
        *samples = (0..last).filter(is_kept).chain([last]).map(|kept| samples[kept]).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::mix;

    #[test]
    fn an_estimate_goes_on_top_of_recorded_comparisons() {
        let through = |samples: [(i64, i64); 3]| {
            let sample =
                |(local, offset)| ClockSample { local: Nanos(local), offset: Nanos(offset) };
            Clock::through(samples.map(sample).into())
        };
        let recorded =
            through([(0, 5_000_000), (400_000_000, 5_030_000), (900_000_000, 4_990_000)]);
        let estimate = through([(5_000_000, -700), (600_000_000, 90_000), (904_990_000, 20_000)]);
        let mut both = recorded.clone();
        both.add_estimate(&estimate);
        for local_ns in (0..900_000_000).step_by(7_000_001) {
            let in_turn_ns = estimate.converted(recorded.converted(local_ns));
            assert!((both.converted(local_ns) - in_turn_ns).abs() <= 2, "{local_ns}");
        }
    }

    #[test]
    fn a_hosts_time_of_day_counts_only_until_its_clock_is_compared() {
        let sample = |local, offset| ClockSample { local, offset: Nanos(offset) };
        let mut samples = vec![sample(ClockSample::FALLBACK, 3_600_000_000_000)];
        for (comparison, expected_ns) in [
            (None, 3_600_000_000_000),
            (Some(sample(Nanos(1 << 31), 700)), 700),
            (Some(sample(Nanos(1 << 32), 900)), 500),
        ] {
            samples.extend(comparison);
            thin(&mut samples, false);
            assert_eq!(Clock::through(samples.clone()).converted(0), expected_ns);
        }
    }

    #[test]
    fn a_run_of_times_is_converted_as_each_would_be() {
        for seed in 0..2000 {
            let dice = |which: u64| mix(seed, which) as i64 >> (2 + mix(which, seed) % 60);
            let line = Line { pivot_ns: dice(0), offset_ns: dice(1), drift: dice(2) >> 13 };
            let mut times: Vec<_> = (4..12).map(|it| Nanos(dice(3) + dice(it) / 4096)).collect();
            times.sort_unstable();
            let expected: Vec<_> = times.iter().map(|time| Nanos(line.apply(time.0))).collect();
            line.apply_all(&mut times);
            assert_eq!(times, expected, "{line:?}");
        }
    }
}
