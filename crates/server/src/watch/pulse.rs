//! Whether a job's last reports are fresh enough to say how it is doing now.
//!
//! It reads no clock. Times are the server's time of day, unless they are said to be the job's.

use std::ops::Range;

use ripplecast_api::watch::JobState;
use ripplecast_hang::{Life, Verdict};
use ripplecast_trace::{Doing, Nanos, RankReport, Step};

const SECOND: i64 = 1_000_000_000;
/// Agents that have lost a server have found another by then.
const LEAST_SILENCE: Nanos = Nanos(40 * SECOND);
/// Somebody may kill a job that is called stuck, so that needs reports which are younger than this.
const FRESH_HANG: Nanos = Nanos(15 * SECOND);
/// A job whose clock is behind seems silent at first sight, but sends a report within this time.
const CONFIRM_SILENCE: Nanos = Nanos(9 * SECOND);
/// While a read of the reports takes longer than this, those before it grow old.
const LONGEST_READ: Nanos = Nanos(15 * SECOND);
const FAR: Nanos = Nanos(i64::MAX / 2);

/// What one set of reports says.
#[derive(Clone, Debug, Default)]
pub(super) struct Sighting {
    /// On the job's clock. None if there is no report.
    pub newest: Option<Nanos>,
    /// When its trace was opened, if nothing at all has arrived since.
    pub empty_since: Option<Nanos>,
    /// The time of day at which the job's clock read 0.
    pub epoch: Nanos,
    /// Of the ranks that go on, the earliest report's time on that clock, and the earliest step.
    pub oldest: Option<Nanos>,
    pub slowest: Option<Step>,
    pub verdict: Verdict,
    /// If the process of every rank has ended, whether all reached `MPI_Finalize`.
    pub ended_whole: Option<bool>,
}

impl Sighting {
    pub fn of(reports: &[Option<RankReport>]) -> Self {
        let (life, all) = (Life::of(reports), || reports.iter().flatten());
        let running = || all().filter(|report| report.next_by.is_some());
        Self {
            newest: all().map(time_of).max(),
            empty_since: None,
            epoch: all().next().map_or(Nanos::ZERO, |it| it.epoch.clamp(Nanos::ZERO - FAR, FAR)),
            oldest: running().map(time_of).min(),
            slowest: running().map(|report| report.step).min(),
            verdict: ripplecast_hang::judge(reports, life),
            ended_whole: (life == Life::Ended)
                .then(|| all().all(|it| it.doing == Doing::Finalized)),
        }
    }

    /// Whether the latest save of some ranks had arrived, and that of others had not.
    pub fn is_amid_save(&self) -> bool {
        let apart = self.newest.zip(self.oldest).map(|(newest, oldest)| (newest - oldest).0);
        apart.is_some_and(|ns| (RankReport::EVERY.0 / 2..3 * RankReport::EVERY.0 / 2).contains(&ns))
    }
}

/// Reports are clients' data, so this keeps their times where no sum overflows.
pub(super) fn time_of(report: &RankReport) -> Nanos {
    Nanos(report.at.0.saturating_add(report.epoch.0)).clamp(Nanos::ZERO, FAR)
}

#[derive(Clone, Debug)]
pub(super) struct Pulse {
    pub sighting: Sighting,
    /// When the first read began, and when the last one did and ended.
    began: Nanos,
    read: Range<Nanos>,
    /// The last read that did not find the newest report, unless the first one found it.
    changed: Option<Nanos>,
    /// The most by which the server's clock can be ahead of the job's.
    offset: Nanos,
}

impl Pulse {
    /// A job's clock is the time of day, unless a report is seen to come from the future.
    pub fn new(now: Nanos) -> Self {
        let sighting = Sighting::default();
        Self { sighting, began: now, read: now..now, changed: None, offset: Nanos::ZERO }
    }

    /// The reports were read at some time within `read`.
    pub fn take(&mut self, sighting: Sighting, read: Range<Nanos>) {
        if self.sighting.newest.is_some() && sighting.newest > self.sighting.newest {
            self.changed = Some(self.read.start);
        }
        self.offset = sighting.newest.map_or(self.offset, |at| self.offset.min(read.end - at));
        (self.sighting, self.read) = (sighting, read);
    }

    /// When the reports were last read.
    pub fn read_at(&self) -> Nanos {
        self.read.end
    }

    /// How long ago the job's clock read `at`.
    pub fn since(&self, at: Nanos, now: Nanos) -> Nanos {
        now - self.offset - at
    }

    /// The age of the newest report, or else of a trace that is still empty.
    pub fn silence(&self, now: Nanos) -> Nanos {
        let seen = if now - self.read.end > LONGEST_READ { now } else { self.read.start };
        let apparent = self.sighting.newest.or(self.sighting.empty_since);
        let apparent = apparent.map_or(Nanos::ZERO, |at| self.since(at, seen));
        // Once a new report has been seen to come, the job's own clock is not needed.
        self.changed.map_or(apparent, |at| apparent.min(seen - at))
    }

    /// Whether this server has failed to read for too long to say how the job is doing.
    pub fn is_stale(&self, now: Nanos) -> bool {
        now - self.read.end > LONGEST_READ
            && matches!(self.state(self.read.end), JobState::Running | JobState::Stuck)
    }

    /// Whether it is too early to tell a silent job from one whose clock is behind.
    pub fn is_undecided(&self) -> bool {
        self.state(self.read.end) == JobState::Silent
            && self.read.start - self.began < CONFIRM_SILENCE
    }

    pub fn shows_hang(&self) -> bool {
        self.sighting.verdict.hang.is_some()
    }

    pub fn state(&self, now: Nanos) -> JobState {
        match (self.silence(now), self.shows_hang()) {
            _ if self.sighting.ended_whole.is_some() => JobState::Ended,
            (silence, true) if silence < FRESH_HANG => JobState::Stuck,
            (silence, false) if silence < LEAST_SILENCE => JobState::Running,
            _ => JobState::Silent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: i64) -> Nanos {
        Nanos(seconds * SECOND)
    }

    /// One rank that sleeps, and whose longest stay at its place has been 20 s.
    fn sighting(at_s: i64, lasted_s: i64) -> Sighting {
        Sighting::of(&[Some(RankReport {
            next_by: Some(at(at_s) + RankReport::EVERY),
            lasted: at(lasted_s),
            longest_here: Some(at(20)),
            longest: at(20),
            off_cpu: Some(ripplecast_trace::OffCpu::Sleeping),
            ..RankReport::new(at(at_s))
        })])
    }

    fn pulse(looks: &[(i64, Sighting)]) -> Pulse {
        let mut pulse = Pulse::new(at(looks[0].0));
        looks.iter().for_each(|(now, seen)| pulse.take(seen.clone(), at(*now)..at(*now)));
        pulse
    }

    #[test]
    fn a_stay_is_a_usual_pause_until_it_is_far_longer_than_before() {
        let usual = pulse(&[(1000, sighting(1000, 25))]);
        assert_eq!(usual.state(at(1000)), JobState::Running);
        assert!(usual.sighting.verdict.pause.unwrap().is_usual);
        let stuck = pulse(&[(1000, sighting(1000, 41))]);
        assert_eq!(stuck.state(at(1000)), JobState::Stuck);
        let hang = stuck.sighting.verdict.hang.unwrap();
        assert_eq!((hang.for_ns, hang.ranks.len()), (at(41), 1));
    }

    /// The job stands still for a while. Uploads fail, reads fail, and the follower starts anew.
    #[test]
    fn no_fault_of_uploads_or_servers_makes_a_job_stuck_or_keeps_it_so() {
        let mut seen = [0; 2];
        for seed in 0..500 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut spell = |longest| {
                let start = rng.i64(1010..1200);
                start..start + rng.i64(0..longest)
            };
            let [stands, refused, unread, restart] = [200, 150, 60, 1].map(&mut spell);
            let (mut pulse, mut newest) = (Pulse::new(at(1000)), 1000);
            for now in (1000..1500).step_by(5) {
                newest = if refused.contains(&now) { newest } else { now };
                if (now..now + 5).contains(&restart.start) {
                    pulse = Pulse::new(at(now));
                }
                let lasted = |time| if stands.contains(&time) { time - stands.start } else { 0 };
                if !unread.contains(&now) {
                    pulse.take(sighting(newest, lasted(newest)), at(now)..at(now));
                }
                let (state, has_hung) = (pulse.state(at(now)), |time| lasted(time) >= 40);
                if newest == now && !unread.contains(&now) {
                    let expected = if has_hung(now) { JobState::Stuck } else { JobState::Running };
                    assert_eq!(state, expected, "seed {seed} at {now}");
                }
                assert!(state != JobState::Stuck || (now - 15..=now).any(has_hung), "seed {seed}");
                seen[0] += u32::from(state == JobState::Stuck);
                seen[1] += u32::from(state == JobState::Silent);
            }
        }
        assert!(seen.iter().all(|&count| count > 1000), "{seen:?}");
    }

    #[test]
    fn a_failure_to_read_is_no_silence_and_a_job_that_never_sent_anything_is_silent() {
        let running = pulse(&[(1000, sighting(1000, 0))]);
        assert_eq!([1010, 1050].map(|now| running.is_stale(at(now))), [false, true]);
        assert!(!pulse(&[(1000, sighting(900, 0))]).is_stale(at(1050)));
        let empty = Sighting { empty_since: Some(at(1000)), ..Sighting::default() };
        let states = [1030, 1045].map(|now| pulse(&[(now, empty.clone())]).state(at(now)));
        assert_eq!(states, [JobState::Running, JobState::Silent]);
    }

    #[test]
    fn a_job_whose_clock_is_behind_is_not_taken_for_silent() {
        let first = (1000, sighting(700, 0));
        assert!(pulse(std::slice::from_ref(&first)).is_undecided());
        let moving = pulse(&[first.clone(), (1010, sighting(710, 0))]);
        assert_eq!(moving.state(at(1010)), JobState::Running);
        let silent = pulse(&[first, (1010, sighting(700, 0))]);
        assert_eq!((silent.state(at(1010)), silent.silence(at(1010))), (JobState::Silent, at(310)));
    }
}
