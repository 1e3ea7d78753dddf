//! The readings of two clocks at moments that belong together, and where their difference steps.

use std::collections::BTreeMap;
use std::ops::Range;

use super::evidence::Evidence;

/// A level is the median of so many readings, or at an end of the trace of at least the second many.
const LEVEL_READINGS: (usize, usize) = (5, 3);
/// A smaller step may be one of a transfer's time.
pub(super) const LEAST_STEP_NS: i64 = 200_000;
/// A step is so many times the scatter on either side of it.
pub(super) const CLEAR: i64 = 8;
/// A clock's rate does not change by more than one part in so many.
const RATE_PARTS: i64 = 2_000;

#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// On each of the two clocks.
    pub local_ns: [i64; 2],
    /// The second less the first, without their steady drift.
    apart_ns: i64,
    /// Of a meeting, its shortest call.
    pub call_ns: i64,
    /// Of a message that was waited for, the longest that any network takes for it.
    pub waited_for_ns: Option<i64>,
}

/// The messages from one rank to another, or the exits of two ranks from their meetings.
pub(super) struct Tie {
    pub ranks: [u32; 2],
    pub is_of_meetings: bool,
    /// In the order of the first clock.
    pub readings: Vec<Reading>,
}

/// How the difference of two clocks changes across some readings.
pub(super) struct Shift<'a> {
    pub ns: i64,
    pub scatter_ns: i64,
    /// The readings before and after.
    pub sides: [&'a [Reading]; 2],
}

impl Shift<'_> {
    /// If a message was waited for at each of its levels, the longest that any network takes for one.
    pub fn slowest_ns(&self) -> Option<i64> {
        let [before, after] = self.sides.map(|side| {
            let (level_ns, near_ns) =
                (level(side, |it| it.apart_ns).0, (self.ns / CLEAR).unsigned_abs());
            let at_level = side.iter().filter(|it| it.apart_ns.abs_diff(level_ns) <= near_ns);
            at_level.filter_map(|it| it.waited_for_ns).max()
        });
        Some(before?.max(after?))
    }
}

/// Their median, and the width of their middle half.
pub(super) fn level(readings: &[Reading], of: fn(&Reading) -> i64) -> (i64, i64) {
    let mut all = [i64::MAX; LEVEL_READINGS.0];
    all.iter_mut().zip(readings).for_each(|(ns, reading)| *ns = of(reading));
    all.sort_unstable();
    let count = readings.len();
    (all[count / 2], all[count - 1 - count / 4].saturating_sub(all[count / 4]))
}

impl Tie {
    pub fn all(evidence: &Evidence) -> Vec<Self> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let mut add = |key, local_ns: [i64; 2], call_ns, waited_for_ns| {
            let apart_ns = local_ns[1] - local_ns[0];
            all.entry(key).or_default().push(Reading {
                local_ns,
                apart_ns,
                call_ns,
                waited_for_ns,
            });
        };
        for it in &evidence.messages {
            let (key, local_ns) = (([it.from, it.to], false), [it.sent_ns, it.received_ns]);
            add(key, local_ns, 0, it.has_waited().then(|| it.slowest_ns()));
        }
        for members in &evidence.meetings {
            let call_ns = members.iter().map(|it| it.end_ns - it.start_ns).min().unwrap_or(0);
            let first = &members[0];
            for it in &members[1..] {
                if !first.has_request && !it.has_request {
                    add(([first.rank, it.rank], true), [first.end_ns, it.end_ns], call_ns, None);
                    continue;
                }
                // A request may have been complete long before it was closed, so this is only a message each way.
                for (from, to) in [(first, it), (it, first)] {
                    add(([from.rank, to.rank], false), [from.posted_ns, to.end_ns], 0, None);
                }
            }
        }
        let tie = |((ranks, is_of_meetings), mut readings): (_, Vec<Reading>)| {
            readings.sort_by_key(|it| it.local_ns);
            take_out_drift(&mut readings);
            Self { ranks, is_of_meetings, readings }
        };
        all.into_iter().map(tie).collect()
    }

    /// Those from after one time to before another, on the clock of one side.
    pub fn between(&self, side: usize, [from_ns, to_ns]: [i64; 2]) -> Range<usize> {
        let first = self.readings.partition_point(|it| it.local_ns[side] <= from_ns);
        first..first + self.readings[first..].partition_point(|it| it.local_ns[side] < to_ns)
    }

    pub fn shift(&self, across: Range<usize>) -> Option<Shift<'_>> {
        let (before, after) = (&self.readings[..across.start], &self.readings[across.end..]);
        let (most, least) = LEVEL_READINGS;
        let sides = [&before[before.len().saturating_sub(most)..], &after[..most.min(after.len())]];
        sides.iter().all(|side| side.len() >= least).then(|| {
            let [before, after] = sides.map(|side| level(side, |it| it.apart_ns));
            Shift { ns: after.0.saturating_sub(before.0), scatter_ns: before.1.max(after.1), sides }
        })
    }

    /// Where the difference goes from one level to another, between two readings.
    pub fn steps(&self) -> impl Iterator<Item = Shift<'_>> {
        (1..self.readings.len()).filter_map(|at| {
            let (last, next) = (&self.readings[at - 1], &self.readings[at]);
            let least_ns = LEAST_STEP_NS.max((next.local_ns[0] - last.local_ns[0]) / RATE_PARTS);
            let here_ns = next.apart_ns.saturating_sub(last.apart_ns);
            (here_ns.saturating_abs() > least_ns / 2).then_some(())?;
            self.shift(at..at).filter(|shift| {
                let size_ns = shift.ns.saturating_abs();
                size_ns > least_ns
                    && size_ns / CLEAR > shift.scatter_ns
                    && here_ns.saturating_mul(shift.ns.signum()) > size_ns / 2
            })
        })
    }
}

fn take_out_drift(readings: &mut [Reading]) {
    let lag = (readings.len() / 8).clamp(1, 16);
    let rate = |(from, to): (&Reading, &Reading)| {
        let run_ns = to.local_ns[0] - from.local_ns[0];
        to.apart_ns.saturating_sub(from.apart_ns) as f64 / run_ns.max(1) as f64
    };
    let mut rates = Vec::from_iter(readings.iter().zip(readings.iter().skip(lag)).map(rate));
    rates.sort_unstable_by(f64::total_cmp);
    let (most, first_ns) = (1. / RATE_PARTS as f64, readings[0].local_ns[0]);
    let rate = rates.get(rates.len() / 2).map_or(0., |rate| rate.clamp(-most, most));
    for it in readings {
        it.apart_ns -= ((it.local_ns[0] - first_ns) as f64 * rate) as i64;
    }
}
