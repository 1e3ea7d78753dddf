//! Whether a rank gets on, beside the call that it is in: its steps, and which thread does its work.

use std::fs::File;
use std::ops::Range;

use ripplecast_trace::{Nanos, RankReport, Stride};

use crate::watch;
use crate::wire::mark;

/// So many of the latest calls tell which thread does the work.
const LATEST_CALLS: i32 = 256;
/// Listeners and heartbeats seldom make collectives, so one counts as this many calls.
const COLLECTIVE: i32 = 16;
const TICK: Nanos = Nanos(10_000_000);

#[derive(Default)]
pub struct Headway {
    /// When the current step began, with its number if it was given one.
    step: Option<(Nanos, Option<u32>)>,
    longest_step: Nanos,
    /// Whether the main thread made the last mark of a step, if there has been one.
    main_marks: Option<bool>,
    /// By how many calls the main thread leads the others, and did so after its last.
    lead: i32,
    lead_after_main: i32,
    /// Whether it made the last collective.
    main_met_last: bool,
    stat: Option<File>,
    /// When the process's time on cores was last read, what it was, and whether it had been growing.
    used: Option<(Nanos, Nanos, bool)>,
    reported: Option<Nanos>,
    /// The last time for which the agent missed reports, as while the whole job is suspended.
    away: Range<Nanos>,
}

impl Headway {
    pub fn new(process: u32) -> Self {
        Self { stat: File::open(format!("/proc/{process}/stat")).ok(), ..Self::default() }
    }

    pub fn mark(&mut self, level: u32, at: Nanos, word: u64) {
        let number = (level == mark::STEP).then_some(word as u32);
        match (level, self.step) {
            (mark::STEPS_END, _) => (self.step, self.main_marks) = (None, None),
            (mark::STEP, Some((_, current))) if current == number => {}
            (mark::NEXT_STEP | mark::STEP, before) => {
                self.longest_step = self.longest_step.max(at - before.map_or(at, |it| it.0));
                (self.step, self.main_marks) = (Some((at, number)), Some(word & mark::BESIDE == 0));
            }
            _ => {}
        }
    }

    /// Takes a call of a rank on which several threads make some.
    pub fn call(&mut self, is_main: bool, is_collective: bool) {
        let weight = if is_collective { COLLECTIVE } else { 1 };
        self.lead += if is_main { weight } else { -weight };
        self.lead = self.lead.clamp(-LATEST_CALLS, LATEST_CALLS);
        self.main_met_last = if is_collective { is_main } else { self.main_met_last };
        self.lead_after_main = if is_main { self.lead } else { self.lead_after_main };
    }

    /// Whether the rank stands while its main thread does, whatever the others do. Without marks, a
    /// thread that `listens` for any rank's message must also be the one that makes the collectives.
    pub fn main_leads(&self, listens: bool) -> bool {
        self.main_marks.unwrap_or(self.lead_after_main > 0 && (self.main_met_last || !listens))
    }

    pub fn note_report(&mut self, now: Nanos) {
        let due = self.reported.replace(now).map_or(now, |last| last + RankReport::EVERY);
        if now - due > RankReport::EVERY {
            self.away = due..now;
        }
    }

    /// How much of the time from `since` the agent has seen.
    pub fn seen(&self, since: Nanos, now: Nanos) -> Nanos {
        let missed = (self.away.end - self.away.start.max(since)).max(Nanos::ZERO);
        (now - since - missed).max(Nanos::ZERO)
    }

    pub fn stride(&self, now: Nanos) -> Option<Stride> {
        let (began, _) = self.step.filter(|_| self.longest_step > Nanos::ZERO)?;
        Some(Stride { lasted: self.seen(began, now), longest: self.longest_step })
    }

    /// Whether the process is known to have kept half a core busy, some time after `since`.
    pub fn uses_a_core(&mut self, since: Nanos, now: Nanos) -> bool {
        if let Some((_, _, did)) = self.used.filter(|it| now - it.0 < RankReport::SETTLED) {
            return did;
        }
        let mut buffer = [0; 1024];
        let stat = watch::read(self.stat.as_ref(), &mut buffer);
        let ticks = [14, 15].map(|number| watch::field(stat, number).unwrap_or(0) as i64);
        let used = Nanos((ticks[0] + ticks[1]) * TICK.0);
        let does = (self.used)
            .is_some_and(|(at, before, _)| at >= since && 2 * (used - before).0 > (now - at).0);
        self.used = Some((now, used, does));
        does
    }
}
