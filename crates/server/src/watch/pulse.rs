//! Whether a job moves, stands still, has ended or is silent, from its ranks' reports over time.
//!
//! It reads no clock. Times are the server's time of day, unless they are said to be the job's.

use std::ops::Range;

use ripplecast_api::queries::Hang;
use ripplecast_api::watch::Standstill;
use ripplecast_trace::words::time;
use ripplecast_trace::{Doing, Nanos, RankReport};

const SECOND: i64 = 1_000_000_000;
/// A shorter standstill is not worth a word, and none is called stuck before the second.
const LEAST_PAUSE: Nanos = Nanos(3 * SECOND);
const LEAST_STUCK: Nanos = Nanos(10 * SECOND);
/// At a place where the rank has not been before, such as where it reads its input.
const LEAST_STUCK_AT_NEW_PLACE: Nanos = Nanos(35 * SECOND);
/// Agents that have lost a server have found another by then.
const LEAST_SILENCE: Nanos = Nanos(40 * SECOND);
/// A job whose clock is behind seems silent at first sight, but sends a report within this time.
const CONFIRM_SILENCE: Nanos = Nanos(9 * SECOND);

/// What one set of reports says.
#[derive(Clone, Debug, Default)]
pub(super) struct Sighting {
    /// On the job's clock. None if there is no report.
    newest: Option<Nanos>,
    standstill: Option<Standstill>,
    /// If the process of every rank has ended, whether all reached `MPI_Finalize`.
    pub ended_whole: Option<bool>,
}

impl Sighting {
    pub fn of(reports: &[Option<RankReport>]) -> Self {
        let all = |holds: fn(&RankReport) -> bool| {
            !reports.is_empty() && reports.iter().all(|report| report.as_ref().is_some_and(holds))
        };
        let standstill = ripplecast_hang::standstill(reports);
        Self {
            newest: reports.iter().flatten().map(time_of).max(),
            standstill: standstill.map(|(waits, is_usual)| Standstill { is_usual, waits }),
            ended_whole: all(|report| report.next_by.is_none())
                .then(|| all(|report| report.doing == Doing::Finalized)),
        }
    }
}

/// Reports are clients' data, so this keeps their times where no sum overflows.
pub(super) fn time_of(report: &RankReport) -> Nanos {
    Nanos(report.at.0.saturating_add(report.epoch.0)).clamp(Nanos::ZERO, Nanos(i64::MAX / 2))
}

#[derive(Clone, Debug)]
pub(super) struct Pulse {
    pub sighting: Sighting,
    /// When the reports were first and last read, and when the newest was first seen.
    began: Nanos,
    seen: Nanos,
    changed: Nanos,
    /// When the cluster was last seen to be in trouble, so that it may have taken no uploads.
    outage: Option<Nanos>,
    /// The most by which the server's clock can be ahead of the job's.
    offset: Nanos,
}

impl Pulse {
    /// A job's clock is the time of day, unless a report is seen to come from the future.
    pub fn new(now: Nanos) -> Self {
        Self {
            sighting: Sighting::default(),
            began: now,
            seen: now,
            changed: now,
            outage: None,
            offset: Nanos::ZERO,
        }
    }

    /// The reports were read at some time within `read`.
    pub fn take(&mut self, sighting: Sighting, read: Range<Nanos>) {
        if sighting.newest != self.sighting.newest {
            self.changed = read.start;
        }
        self.offset = sighting.newest.map_or(self.offset, |at| self.offset.min(read.end - at));
        (self.sighting, self.seen) = (sighting, read.start);
    }

    pub fn note_outage(&mut self, now: Nanos) {
        self.outage = Some(now);
    }

    /// How long ago the job's clock read `at`.
    pub fn since(&self, at: Nanos, now: Nanos) -> Nanos {
        now - self.offset - at
    }

    fn apparent_silence(&self) -> Option<Nanos> {
        let newest = self.sighting.newest.filter(|_| self.sighting.ended_whole.is_none())?;
        Some(self.since(newest, self.seen)).filter(|&silence| silence >= LEAST_SILENCE)
    }

    /// Whether it is too early to tell a silent job from one whose clock is behind.
    pub fn is_undecided(&self) -> bool {
        self.apparent_silence().is_some() && self.seen - self.began < CONFIRM_SILENCE
    }

    fn silence(&self) -> Option<Nanos> {
        // Once a new report has been seen to come, the job's own clock is not needed.
        let least = if self.changed == self.began { CONFIRM_SILENCE } else { LEAST_SILENCE };
        let could_be_heard = self.outage.is_none_or(|at| self.seen - at >= LEAST_SILENCE);
        self.apparent_silence().filter(|_| could_be_heard && self.seen - self.changed >= least)
    }

    pub fn is_stuck(&self) -> bool {
        let is_hang = |Standstill { is_usual, waits }: &Standstill| {
            let is_new = !waits.is_deadlock && waits.places[0].longest_before_ns.is_none();
            !is_usual && waits.for_ns >= if is_new { LEAST_STUCK_AT_NEW_PLACE } else { LEAST_STUCK }
        };
        self.silence().is_some() || self.sighting.standstill.as_ref().is_some_and(is_hang)
    }

    pub fn stuck(&self) -> Option<Standstill> {
        let Some(for_ns) = self.silence() else { return self.pause().filter(|_| self.is_stuck()) };
        let silence = format!(
            "No rank has been heard from for {}: the job has been killed with its agents, or \
             cannot reach its spool or the cluster",
            time(for_ns)
        );
        let waits = match self.pause().filter(|pause| !pause.is_usual) {
            Some(Standstill { waits, .. }) => {
                Hang { text: format!("{silence}. At the last report: {}", waits.text), ..waits }
            }
            None => Hang { text: silence, for_ns, ..Hang::default() },
        };
        Some(Standstill { is_usual: false, waits })
    }

    /// Any standstill, also one that counts as stuck.
    pub fn pause(&self) -> Option<Standstill> {
        self.sighting.standstill.clone().filter(|pause| pause.waits.for_ns >= LEAST_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One rank, whose longest stay at its place has been 20 s.
    fn sighting(at_s: i64, lasted_s: i64) -> Sighting {
        let [at, lasted, longest] = [at_s, lasted_s, 20].map(|seconds| Nanos(seconds * SECOND));
        let (next_by, longest_here) = (Some(at + RankReport::EVERY), Some(longest));
        Sighting::of(&[Some(RankReport {
            next_by,
            lasted,
            longest_here,
            longest,
            ..RankReport::new(at)
        })])
    }

    fn pulse(looks: &[(i64, Sighting)]) -> Pulse {
        let mut pulse = Pulse::new(Nanos(looks[0].0 * SECOND));
        looks.iter().for_each(|(now_s, seen)| {
            pulse.take(seen.clone(), Nanos(now_s * SECOND)..Nanos(now_s * SECOND))
        });
        pulse
    }

    #[test]
    fn a_stay_is_a_usual_pause_until_it_is_far_longer_than_before() {
        let usual = pulse(&[(1000, sighting(1000, 25))]);
        assert_eq!((usual.stuck(), usual.pause().map(|pause| pause.is_usual)), (None, Some(true)));
        let stuck = pulse(&[(1000, sighting(1000, 41))]).stuck().unwrap();
        assert_eq!((stuck.waits.for_ns, stuck.waits.ranks.len()), (Nanos(41 * SECOND), 1));
    }

    #[test]
    fn a_job_is_not_stuck_for_its_silence_while_the_cluster_is_in_trouble() {
        let is_stuck_at = |now_s: i64| {
            let mut pulse = pulse(&[(995, sighting(995, 0)), (1000, sighting(1000, 0))]);
            pulse.note_outage(Nanos(1090 * SECOND));
            pulse.take(sighting(1000, 0), Nanos(now_s * SECOND)..Nanos(now_s * SECOND));
            pulse.stuck().is_some()
        };
        assert_eq!([1095, 1129, 1130].map(is_stuck_at), [false, false, true]);
    }

    #[test]
    fn a_job_whose_clock_is_behind_is_not_taken_for_silent() {
        let first = (1000, sighting(700, 0));
        assert!(pulse(std::slice::from_ref(&first)).is_undecided());
        assert_eq!(pulse(&[first.clone(), (1010, sighting(710, 0))]).stuck(), None);
        let silent = pulse(&[first, (1010, sighting(700, 0))]).stuck().unwrap();
        assert_eq!((silent.waits.for_ns, silent.waits.ranks.len()), (Nanos(310 * SECOND), 0));
    }
}
