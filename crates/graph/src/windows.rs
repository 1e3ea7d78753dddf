//! Chooses where windows end: at a likely cut when one is near, else in a lull, and else at any time.
//!
//! No window ends at a time inside a collective at which another window ends. Noise starts afresh
//! at some cuts, so those are *fixed* by the trace alone, and every size of window ends at them.

use serde::{Deserialize, Serialize};

use crate::Accepted;
use crate::read::Role;
use crate::survey::{Lull, Meeting, Sample, Survey};

pub(crate) const RANK_CALLS: u64 = 76;
/// Bounds the memory that building one window takes. A half takes about twice as much as a call.
const MAX_WINDOW_WEIGHT: u64 = 9_000_000;
/// Only that limit, or a job of about 30,000 ranks, gives windows of so many calls.
const LIMITED_CALLS: u64 = 1 << 21;
/// Measured, with a block of slices and templates: for each unit of a window's weight, and for each rank.
const WEIGHT_BYTES: u64 = 84;
pub(crate) const RANK_BYTES: u64 = 1024;
const POSTED_BYTES: u64 = 450;
/// The part of that which a stretch cannot do without.
const OPEN_BYTES: u64 = 300;
const MOST_CARRIED_BYTES: u64 = 96 << 20;
const TILE_CALLS: u64 = 4096;
const MIN_WINDOWS: u64 = 16;
const MAX_WARM_UP_WINDOWS: usize = 24;
/// The last so many windows before a trace's end may end elsewhere once it has grown.
pub(crate) const UNSETTLED: u32 = 2;
const MEETINGS_AHEAD: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boundary {
    /// For a meeting, its last entry.
    pub time_ns: i64,
    /// The number of the world collective whose entry ends the window on each rank.
    pub meeting: Option<u32>,
    /// Whether the survey saw nothing open across it. Only building the window can prove a cut.
    pub quiet: bool,
    pub fixed: bool,
}

/// How many calls a window should have, if about `open` halves can be open at once. A window takes
/// time for each of those that it carries, so it has at least as many calls.
pub(crate) fn window_calls(ranks: u32, calls: u64, halves: u64, open: u64) -> u64 {
    let most = MAX_WINDOW_WEIGHT * 100 / (100 + 200 * halves / calls.max(1));
    let ranks = u64::from(ranks);
    let least = (ranks * RANK_CALLS).max(open).min(most.max(ranks * 8));
    (calls / MIN_WINDOWS).min(ranks.min(64) * TILE_CALLS).max(least)
}

/// The memory that building a window of so many calls takes.
pub(crate) fn window_bytes(ranks: u32, window_calls: u64, calls: u64, halves: u64) -> u64 {
    let weight = window_calls.min(calls) * (100 + 200 * halves / calls.max(1)) / 100;
    weight * WEIGHT_BYTES + u64::from(ranks) * RANK_BYTES
}

/// What a stretch takes besides, if so many receives may be posted ahead of their messages. Since they
/// may as well be matched at once, it is never enough to have a server of 256 MiB refuse a small trace.
pub(crate) fn carried_bytes(posted: u64) -> u64 {
    (posted * POSTED_BYTES).min(MOST_CARRIED_BYTES)
}

/// What it may take beyond that, so that no more stretches run at once than would fit at worst.
pub(crate) fn most_beyond_bytes(posted: u64) -> u64 {
    posted * POSTED_BYTES - carried_bytes(posted)
}

/// What it does take beyond that, once so many of them are seen to be open.
pub(crate) fn beyond_bytes(open: u64) -> u64 {
    (open * OPEN_BYTES).saturating_sub(MOST_CARRIED_BYTES)
}

/// About how many calls lie between two fixed cuts. Changing this changes the model.
pub(crate) fn fixed_calls(ranks: u32, calls: u64) -> u64 {
    let ranks = u64::from(ranks);
    (calls / 16).min(ranks.min(64) << 12).max(ranks << 6).max(1)
}

/// The first quiet meeting after each multiple of [`fixed_calls`], unless ranks enter it so early
/// that its window would be too large.
fn fixed_cuts<'a>(
    survey: &Survey,
    (mark_calls, apart): (u64, u64),
    meetings: &[&'a Meeting],
) -> Vec<&'a Meeting> {
    let calls: u64 = survey.ranks.iter().map(|rank| rank.calls).sum();
    let calls_until =
        |ns| survey.marks.partition_point(|&mark_ns| mark_ns < ns) as u64 * mark_calls;
    let is_usable = |meeting: &&Meeting| {
        meeting.balance == 0
            // Both ends by marks: over many ranks, their count strays from the true one by windows.
            && calls_until(meeting.last_entry_ns)
                <= calls_until(meeting.first_entry_ns) + apart.min(1 << 22)
            && (apart..calls.saturating_sub(apart / 4)).contains(&meeting.calls_before)
    };
    let mut fixed: Vec<_> = meetings.iter().copied().filter(is_usable).collect();
    fixed.dedup_by_key(|meeting| meeting.calls_before / apart);
    fixed
}

/// How many calls a window should have, and how many it may have if it then ends at a fixed cut.
#[derive(Clone, Copy)]
pub(crate) struct WindowCalls {
    target: u64,
    reach: u64,
}

impl WindowCalls {
    /// Where memory limits windows, a step would often become a full one and a rest. No template serves either,
    /// so they reach further. But what an earlier release has `accepted` must still fit its servers.
    pub fn new(target: u64, accepted: Accepted) -> Self {
        let is_limited = target >= LIMITED_CALLS && accepted == Accepted::Nothing;
        Self { target, reach: if is_limited { target * 3 / 2 } else { target * 5 / 4 } }
    }
}

/// Where windows end.
pub(crate) struct Division {
    pub meeting_comm: u64,
    /// For every window but the last.
    pub boundaries: Vec<Boundary>,
    /// What to reckon with for a window's memory.
    pub large_calls: u64,
}

pub(crate) fn divide(
    survey: &Survey,
    mark_calls: u64,
    WindowCalls { target, reach }: WindowCalls,
    fixed_calls: u64,
) -> Division {
    let is_quiet = |meeting: &Meeting| meeting.balance == 0;
    let world = (survey.meetings.iter())
        .max_by_key(|(_, meetings)| meetings.iter().filter(|meeting| is_quiet(meeting)).count());
    let (comm, meetings) = world.map_or((0, &[][..]), |(&comm, list)| (comm, list));
    let holds =
        |meeting: &&Meeting| meeting.binds || meeting.first_exit_ns >= meeting.last_entry_ns;
    let mut meetings: &[&Meeting] = &meetings.iter().filter(holds).collect::<Vec<_>>();
    let calls: u64 = survey.ranks.iter().map(|rank| rank.calls).sum();
    let marks = &survey.marks;

    let mut boundaries = Vec::<Boundary>::new();
    let mut large_calls = target;
    let (mut done, mut last_time_ns, mut free_ns) = (0, i64::MIN, i64::MIN);
    let mut fixed = fixed_cuts(survey, (mark_calls, fixed_calls), meetings).into_iter().peekable();
    while calls.saturating_sub(done) > target + target / 4 || fixed.peek().is_some() {
        let passed = |m: &&Meeting| m.calls_before <= done || m.first_entry_ns <= last_time_ns;
        meetings = &meetings[meetings.partition_point(passed)..];
        let near =
            meetings.iter().take_while(|meeting| meeting.calls_before <= done + target * 5 / 4);
        // A real cut is worth a short window. Any other meeting only keeps the carry small.
        let worthwhile = |m: &&&Meeting| is_quiet(m) || m.calls_before >= done + target / 2;
        let best = (near.filter(worthwhile)).min_by_key(|meeting| {
            (!is_quiet(meeting), meeting.calls_before.abs_diff(done + target))
        });
        let first_free = marks.partition_point(|&mark_ns| mark_ns <= free_ns);
        let mut mark = (((done + target) / mark_calls) as usize).max(first_free);
        // Ending inside a quiet meeting would forfeit its cut, so end a little earlier instead. If
        // its first entry comes too early for that, a longer window is the lesser evil.
        let mut beyond = None;
        if let Some(next) = meetings.iter().take(MEETINGS_AHEAD).find(|meeting| is_quiet(meeting)) {
            let before = marks.partition_point(|&mark_ns| mark_ns < next.first_entry_ns);
            if before > first_free && before as u64 * mark_calls > done + target / 4 {
                mark = mark.min(before - 1);
            } else if next.calls_before <= done + 2 * target {
                beyond = Some(next);
            }
        }
        let mut chosen = best.or(beyond).copied();
        if let Some(&due) = fixed.peek() {
            let before = marks.partition_point(|&mark_ns| mark_ns < due.first_entry_ns);
            mark = mark.min(before.saturating_sub(1));
            let calls = due.calls_before.saturating_sub(done);
            if calls <= reach || chosen.is_none() && before <= first_free {
                chosen = Some(due);
            }
            if (target * 5 / 4 + 1..=reach).contains(&calls) {
                large_calls = large_calls.max(calls);
            }
        }
        if let Some(meeting) = chosen {
            let (time_ns, quiet) = (meeting.last_entry_ns, is_quiet(meeting));
            let fixed = fixed.next_if(|due| due.number == meeting.number).is_some();
            boundaries.push(Boundary { time_ns, meeting: Some(meeting.number), quiet, fixed });
            (done, free_ns) = (meeting.calls_before, meeting.last_exit_ns);
            continue;
        }
        let free = &survey.lulls[survey.lulls.partition_point(|lull| lull.start_ns <= free_ns)..];
        let next_cut = meetings.iter().take(MEETINGS_AHEAD).find(|meeting| is_quiet(meeting));
        let until_ns = next_cut.into_iter().chain(fixed.peek()).map(|it| it.first_entry_ns).min();
        let fits = |lull: &&Lull| {
            lull.calls_before <= done + target * 5 / 4
                && until_ns.is_none_or(|until_ns| lull.start_ns < until_ns)
        };
        let lull = (free.iter().take_while(fits))
            .filter(|lull| lull.calls_before >= done + target * 2 / 3)
            .min_by_key(|lull| lull.calls_before.abs_diff(done + target));
        let at_mark = marks.get(mark).map(|&time_ns| (time_ns, mark as u64 * mark_calls));
        let end = lull.map(|lull| (lull.start_ns, lull.calls_before)).or(at_mark);
        let Some((time_ns, calls_before)) = end else { break };
        boundaries.push(Boundary { time_ns, meeting: None, quiet: false, fixed: false });
        (done, last_time_ns, free_ns) = (calls_before, time_ns, time_ns);
    }
    Division { meeting_comm: comm, boundaries, large_calls }
}

/// One more than the windows that nearly any sampled message or collective stays open across.
pub(crate) fn warm_up_windows(samples: &[Sample], boundaries: &[Boundary]) -> u32 {
    let window = |time_ns: i64| boundaries.partition_point(|boundary| boundary.time_ns < time_ns);
    let crossed = |same: &[Sample]| {
        // A receive that is posted early is no trouble, since slices repeat it.
        let posted_ns =
            same.iter().filter(|half| half.role != Role::Recv).map(|half| half.posted_ns).min()?;
        let closed_ns = same.iter().map(|half| half.end_ns).max()?;
        Some(window(closed_ns).saturating_sub(window(posted_ns)))
    };
    let mut crossed: Vec<_> = samples.chunk_by(|a, b| a.key == b.key).filter_map(crossed).collect();
    crossed.sort_unstable();
    let usual = crossed.get(crossed.len() * 999 / 1000).copied().unwrap_or(0);
    (usual + 1).clamp(2, MAX_WARM_UP_WINDOWS) as u32
}

#[cfg(test)]
mod tests {
    use ripplecast_trace::Collective;

    use super::*;
    use crate::survey::RankSurvey;

    #[test]
    fn a_cut_is_fixed_unless_ranks_enter_it_early_however_far_the_marks_stray() {
        // 64 marks between fixed cuts, one a nanosecond, but 200 of them late.
        let survey = Survey {
            ranks: vec![RankSurvey { calls: 1 << 20, ..RankSurvey::default() }],
            marks: (200..1224).collect(),
            ..Survey::default()
        };
        let meeting = |number: u32, early_ns: i64| {
            let ns = i64::from(number) * 64;
            Meeting {
                number,
                kind: Collective::Barrier,
                bytes: 0,
                first_entry_ns: ns - early_ns,
                last_entry_ns: ns,
                first_exit_ns: ns,
                last_exit_ns: ns,
                binds: true,
                balance: 0,
                calls_before: u64::from(number) * fixed_calls(1, 1 << 20),
            }
        };
        let meetings = [&meeting(5, 2), &meeting(6, 60), &meeting(8, 70), &meeting(9, 2)];
        let fixed = fixed_cuts(&survey, (64, fixed_calls(1, 1 << 20)), &meetings);
        assert_eq!(Vec::from_iter(fixed.iter().map(|it| it.number)), [5, 6, 9]);
    }

    #[test]
    fn a_wide_jobs_steps_stay_whole_unless_an_earlier_release_has_divided_them() {
        const TARGET: u64 = 3 << 20;
        let (step_calls, mark_calls) = (TARGET * 7 / 5, TARGET / 64);
        let meeting = |number: u32| {
            let calls_before = u64::from(number) * step_calls;
            let ns = (calls_before / mark_calls) as i64;
            Meeting {
                number,
                kind: Collective::Barrier,
                bytes: 0,
                first_entry_ns: ns,
                last_entry_ns: ns,
                first_exit_ns: ns,
                last_exit_ns: ns,
                binds: true,
                balance: 0,
                calls_before,
            }
        };
        let survey = Survey {
            ranks: vec![RankSurvey {
                calls: 10 * step_calls + TARGET / 2,
                ..RankSurvey::default()
            }],
            marks: (0..1000).collect(),
            meetings: [(0, (1..=10).map(meeting).collect())].into(),
            ..Survey::default()
        };
        let divided = |accepted| {
            let own = divide(&survey, mark_calls, WindowCalls::new(TARGET, accepted), TARGET);
            let fixed = own.boundaries.iter().filter(|boundary| boundary.fixed).count();
            (own.boundaries.len(), fixed, own.large_calls)
        };
        assert_eq!(divided(Accepted::Nothing), (10, 10, step_calls));
        assert_eq!(divided(Accepted::Whole), (20, 10, TARGET));
    }
}
