//! What the ranks' threads did in a part of the run, from the totals that were saved nearest to its ends.

use std::ops::Range;

use ripplecast_trace::inside::{MainThread, ThreadTotals, ThreadUse};

use super::Recording;
use crate::{Result, Run};

fn since(earlier: &ThreadTotals, later: &ThreadTotals) -> ThreadTotals {
    // Threads keep their order, and one is listed once it has run. So the later list has all of the earlier.
    let mut known = earlier.each.iter().peekable();
    let each = later.each.iter().map(|own| {
        let before = known.next_if(|it| it.cpu_ms <= own.cpu_ms && it.queued_ms <= own.queued_ms);
        let (cpu_ms, queued_ms) = before.map_or((0, 0), |it| (it.cpu_ms, it.queued_ms));
        let (cpu_ms, queued_ms) = (own.cpu_ms - cpu_ms, own.queued_ms - queued_ms);
        ThreadUse { cores: own.cores.clone(), cpu_ms, queued_ms }
    });
    let sampled = later.sampled.map(|own| {
        let more =
            |of: fn(MainThread) -> u32| of(own).saturating_sub(earlier.sampled.map_or(0, of));
        MainThread {
            working_ms: more(|it| it.working_ms),
            spinning_ms: more(|it| it.spinning_ms),
            in_mpi_ms: more(|it| it.in_mpi_ms),
            joining_ms: more(|it| it.joining_ms),
            blocked_ms: more(|it| it.blocked_ms),
        }
    });
    ThreadTotals {
        over_ms: later.over_ms.saturating_sub(earlier.over_ms),
        each: each.collect(),
        allocation: later.allocation,
        idle_ms: later.idle_ms.saturating_sub(earlier.idle_ms),
        sampled,
    }
}

/// Of the totals around both ends of `span_ms`, takes the two between which the time is most like it.
fn nearest(span_ms: Range<u32>, around: [[Option<ThreadTotals>; 2]; 2]) -> Option<ThreadTotals> {
    let [[before, after], ends] = around;
    let starts = [before.or_else(|| Some(ThreadTotals::default())), after];
    let pairs = itertools::iproduct!(starts.iter().flatten(), ends.iter().flatten());
    let within_ms = |(first, last): (&ThreadTotals, &ThreadTotals)| {
        last.over_ms.min(span_ms.end).saturating_sub(first.over_ms.max(span_ms.start))
    };
    let likeness = |pair: (&ThreadTotals, &ThreadTotals)| {
        let either_ms = pair.1.over_ms.max(span_ms.end) - pair.0.over_ms.min(span_ms.start);
        (u64::from(within_ms(pair)) << 20) / u64::from(either_ms.max(1))
    };
    let best = pairs.filter(|it| it.0.over_ms < it.1.over_ms).max_by_key(|&it| likeness(it))?;
    Some(since(best.0, best.1))
}

impl Run {
    /// For each part between two of some ascending times, by rank.
    pub(super) fn stretches(
        &self,
        recording: &dyn Recording,
        times_ns: &[i64],
    ) -> Result<Vec<Vec<Option<ThreadTotals>>>> {
        let starts = &self.summary.plan.rank_start;
        let bound = |&time_ns: &i64| {
            let of = |start_ns: i64| ((time_ns - start_ns).max(0) / 1_000_000) as u32;
            let over_ms = Vec::from_iter(starts.iter().map(|start| of(start.0)));
            let around = match time_ns {
                0 => vec![[None, None]; starts.len()],
                _ if time_ns >= self.summary.outline.total().0 => {
                    recording.threads()?.into_iter().map(|last| [last, None]).collect()
                }
                _ => recording.threads_around(&over_ms)?,
            };
            Ok(Vec::from_iter(over_ms.into_iter().zip(around)))
        };
        let bounds = times_ns.iter().map(bound).collect::<Result<Vec<_>>>()?;
        let between = |(first, last): (&(u32, [_; 2]), &(u32, [_; 2]))| {
            nearest(first.0..last.0, [first.1.clone(), last.1.clone()])
        };
        Ok(bounds
            .windows(2)
            .map(|ends| ends[0].iter().zip(&ends[1]).map(between).collect())
            .collect())
    }
}

#[test]
fn a_part_goes_by_the_saves_nearest_to_its_ends() {
    let saved = |over_ms, cpus_ms: &[u32]| {
        let each = cpus_ms.iter().map(|&cpu_ms| ThreadUse { cpu_ms, ..ThreadUse::default() });
        Some(ThreadTotals { over_ms, each: each.collect(), ..ThreadTotals::default() })
    };
    let start = [saved(1000, &[500, 500]), saved(2000, &[1100, 900])];
    let end = [saved(3000, &[2100, 900]), saved(4000, &[3100, 5, 900])];
    assert_eq!(nearest(1800..3750, [start, end]), saved(2000, &[2000, 5, 0]));
}
