//! Words what a follower knows as a job's status.

use ripplecast_api::watch::{JobState, JobStatus, Trend};
use ripplecast_api::{ApiError, TraceState};
use ripplecast_control::Trace;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use super::analysis::Analysis;
use super::pulse::Pulse;
use crate::query::hang;

/// Answers that are older lag, and say so.
const CURRENT: Nanos = Nanos(20_000_000_000);

#[derive(Default)]
pub(super) struct Known {
    pub pulse: Option<Pulse>,
    pub listening_error: Option<ApiError>,
    pub analysis: Option<Analysis>,
    analysis_error: Option<ApiError>,
    /// Once an analysis has succeeded or failed for good, whether the trace was open for it.
    concluded_open: Option<bool>,
}

impl Known {
    pub fn take(&mut self, outcome: Result<Option<Analysis>, ApiError>, was_open: bool) {
        if !outcome.as_ref().is_err_and(ApiError::is_transient) {
            self.concluded_open = Some(was_open);
        }
        self.analysis_error = outcome.as_ref().err().cloned();
        self.analysis = outcome.ok().flatten().or(self.analysis.take());
    }

    fn age(&self, job: &Trace, now: Nanos) -> Nanos {
        let since_made = |trace: &Trace| now - Nanos(trace.created_unix_ms as i64 * 1_000_000);
        let age = match &self.analysis {
            None => since_made(job),
            Some(analysis) if analysis.trace.id == job.id => Nanos::ZERO,
            Some(Analysis { trace, reached, .. }) => {
                let lag = self.pulse.as_ref().zip(*reached).map(|(pulse, at)| pulse.since(at, now));
                since_made(trace).max(lag.unwrap_or_default())
            }
        };
        age.max(Nanos::ZERO)
    }

    pub fn status(&self, job: &Trace, now: Nanos) -> JobStatus {
        let (is_open, age_ns) = (job.state == TraceState::Uploading, self.age(job, now));
        let pulse = self.pulse.as_ref().filter(|_| is_open);
        let ended_whole = pulse.and_then(|pulse| pulse.sighting.ended_whole);
        let running = pulse.filter(|_| ended_whole.is_none());
        let stuck = running.and_then(Pulse::stuck);
        let is_current = is_open && self.analysis.is_some() && age_ns <= CURRENT;
        let mut status = JobStatus {
            id: job.public_id(),
            trace: job.name.clone(),
            state: match stuck {
                Some(_) => JobState::Stuck,
                None if is_open && ended_whole.is_none() => JobState::Running,
                None => JobState::Ended,
            },
            age_ns,
            is_preparing: !is_current && self.concluded_open != Some(is_open)
                || is_open && pulse.is_none_or(Pulse::is_undecided),
            pause: running.and_then(Pulse::pause).filter(|_| stuck.is_none()),
            stuck,
            ..JobStatus::default()
        };
        if let Some(Analysis { trace, run, summary, trend, diagnosis, .. }) = &self.analysis {
            (status.snapshot, status.run) = (Some(trace.name.clone()), Some(*run));
            status.step = trend.as_ref().map(|trend| trend.judged.last_step);
            (status.judged_ns, status.lost_ns) = (diagnosis.judged_ns, diagnosis.lost_ns);
            (status.trend, status.exclude) = (trend.clone(), diagnosis.exclude.clone());
            status.findings = diagnosis.findings.clone();
            if let Some(stuck) = &status.stuck
                && !stuck.waits.places.is_empty()
                && diagnosis.hang.is_none()
            {
                hang::put_first(&stuck.waits, &summary.plan, &mut status.findings);
            }
        }
        status.answer = self.answer(&status);
        status.notes = self.notes(&status, is_open, ended_whole);
        status
    }

    fn answer(&self, status: &JobStatus) -> String {
        let step = status.step.map_or(String::new(), |step| format!(" after step {step}"));
        let state = match (&status.stuck, &status.pause, status.step) {
            (Some(stuck), ..) => format!("The job is stuck. {}.", stuck.waits.text),
            (_, Some(pause), _) if pause.is_usual => {
                format!("The job pauses, as it has before. {}.", pause.waits.text)
            }
            (_, Some(pause), _) => format!("The job pauses. {}.", pause.waits.text),
            _ if status.state == JobState::Ended && status.age_ns == Nanos::ZERO => {
                format!("The job has ended{step}.")
            }
            _ if status.state == JobState::Ended => "The job has ended.".into(),
            (.., Some(step)) => format!("The job has finished step {step}."),
            (.., None) => "The job is running, and no step has been analysed yet.".into(),
        };
        let diagnosis = self.analysis.as_ref().map(|analysis| analysis.diagnosis.answer.clone());
        let past =
            status.trend.iter().map(trend).chain(diagnosis).filter(|_| status.stuck.is_none());
        Vec::from_iter([state].into_iter().chain(past)).join(" ")
    }

    fn notes(&self, status: &JobStatus, is_open: bool, ended_whole: Option<bool>) -> Vec<String> {
        let mut notes = Vec::new();
        if ended_whole == Some(false) {
            notes.push(format!(
                "Some ranks did not reach MPI_Finalize, so the trace stays open. To keep its steps, \
                 import its spool with --partial, or run `ripplecast snapshot {}`.",
                status.trace
            ));
        }
        if status.state == JobState::Running && status.snapshot.is_some() && status.age_ns > CURRENT
        {
            notes.push(format!("These findings lag {} behind the job.", time(status.age_ns)));
        }
        let what =
            if is_open { "There is no new snapshot" } else { "The whole job is not analysed" };
        notes.extend(self.analysis_error.iter().map(|error| format!("{what}: {}.", error.cause)));
        let unheard = self.listening_error.iter().filter(|_| is_open);
        notes
            .extend(unheard.map(|error| format!("A hang would not be seen now: {}.", error.cause)));
        notes
    }
}

fn trend(&Trend { judged, before, .. }: &Trend) -> String {
    let mean_step_ns = judged.mean_step_ns;
    let earlier = before.map(|span| span.mean_step_ns).filter(|&mean| mean > Nanos::ZERO);
    let change = match earlier.map(|mean| 100. * (mean_step_ns - mean).0 as f64 / mean.0 as f64) {
        None => String::new(),
        Some(percent) if percent.abs() < 0.5 => ", as those before did".into(),
        Some(percent) if percent > 0. => format!(", {percent:.0}% more than those before"),
        Some(percent) => format!(", {:.0}% less than those before", -percent),
    };
    let which = if before.is_some() { "latest " } else { "" };
    format!("Its {which}steps took {} on average{change}.", time(mean_step_ns))
}
