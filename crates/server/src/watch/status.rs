//! Words what a follower knows as a job's status.

use std::ops::Range;

use ripplecast_api::queries::Finding;
use ripplecast_api::watch::{JobState, JobStatus, Standstill, Trend};
use ripplecast_api::{ApiError, TraceState};
use ripplecast_control::Trace;
use ripplecast_excerpt::{Early, JUDGED};
use ripplecast_hang::{Pause, Verdict};
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, Step, StepChoice};

use super::analysis::{Analysis, Source, Stage, created};
use super::pulse::Pulse;
use crate::query::hang;

/// Answers that are older lag, and say so.
const CURRENT: Nanos = Nanos(20_000_000_000);
/// A shorter wait for room is not worth a word.
const HELD_UP: Nanos = Nanos(5_000_000_000);
const ONE_LAUNCH: &str = "A trace holds one launch. Either the job has ended with it, or its script \
                          goes on, and any later launch is not followed here.";
const EARLY: &str = "The latest steps are still being replayed. Their findings come from each rank's \
                     compute in each step, and their gains are estimates.";

#[derive(Default)]
pub(super) struct Known {
    pub pulse: Option<Pulse>,
    pub listening_error: Option<ApiError>,
    pub analysis: Option<Analysis>,
    /// What sums say of steps that no analysis has reached yet, ascending.
    pub early: Vec<Early>,
    analysis_error: Option<ApiError>,
    /// Once an analysis has succeeded or failed for good, how far the job was when that began.
    concluded: Option<Stage>,
    /// Since when the next analysis has waited for the cluster to have room.
    pub held_up: Option<Nanos>,
    /// The latest steps that no analysis has judged, and when the one after them ended.
    pub passed_over: Option<(Range<Step>, Nanos)>,
}

impl Known {
    pub fn stage(&self, is_open: bool) -> Stage {
        match self.pulse.as_ref().and_then(|pulse| pulse.sighting.ended_whole) {
            _ if !is_open => Stage::Sealed,
            Some(is_whole) => Stage::Ended { is_whole },
            None => Stage::Running,
        }
    }

    pub fn take(&mut self, outcome: Result<Option<Analysis>, ApiError>, stage: Stage) {
        if !outcome.as_ref().is_err_and(ApiError::is_transient) {
            self.concluded = Some(stage);
        }
        self.analysis_error = outcome.as_ref().err().cloned();
        self.analysis = outcome.ok().flatten().or(self.analysis.take());
        self.drop_early();
    }

    pub fn last_step(&self) -> Option<Step> {
        let analysis = self.analysis.as_ref()?;
        analysis.alike_until.or(analysis.trend.as_ref().map(|trend| trend.judged.last_step))
    }

    pub fn take_early(&mut self, early: Early) {
        let at = self.early.partition_point(|it| it.judged.end <= early.judged.end);
        self.early.insert(at, early);
        self.drop_early();
    }

    /// Those that an analysis has overtaken.
    fn drop_early(&mut self) {
        let trend = self.analysis.as_ref().and_then(|it| it.trend.as_ref());
        let last = trend.map(|trend| trend.judged.last_step.0);
        self.early.retain(|early| Some(early.judged.end.0.saturating_sub(1)) > last);
    }

    /// Puts their faults first, unless a later one or the analysis names the same ranks. Gives a sentence for each.
    fn add_early(&self, status: &mut JobStatus) -> Vec<String> {
        let (mut added, mut sentences) = (Vec::<Finding>::new(), Vec::new());
        for (early, finding) in
            self.early.iter().rev().flat_map(|it| it.findings.iter().map(move |own| (it, own)))
        {
            let mut known =
                added.iter().chain(status.findings.iter().filter(|it| it.kind.is_fault()));
            if known.all(|it| it.ranks != finding.ranks) {
                added.push(finding.clone());
                let (first, last) = (early.judged.start, early.judged.end.0 - 1);
                sentences.push(format!("In steps {first}..{last}, {}.", finding.text));
                if status.trend.is_none() {
                    status.judged_ns = status.judged_ns.max(early.judged_ns);
                }
            }
        }
        status.early_findings = added.len() as u32;
        added.into_iter().rev().for_each(|finding| finding.insert_into(&mut status.findings, 0));
        sentences
    }

    /// Once the job has ended, only one that began after that is about it.
    fn current(&self, stage: Stage) -> Option<&Analysis> {
        let has_all = |it: &Analysis| it.stage == Stage::Ended { is_whole: true };
        self.analysis.as_ref().filter(|it| it.stage == stage || has_all(it))
    }

    fn age(&self, job: &Trace, now: Nanos) -> Nanos {
        let age = match &self.analysis {
            None => now - created(job),
            Some(analysis) if analysis.stage == Stage::Sealed => Nanos::ZERO,
            Some(Analysis { begun, reached, .. }) => {
                let lag = self.pulse.as_ref().zip(*reached).map(|(pulse, at)| pulse.since(at, now));
                (now - *begun).max(lag.unwrap_or_default())
            }
        };
        age.max(Nanos::ZERO)
    }

    pub fn status(&self, job: &Trace, now: Nanos) -> JobStatus {
        let (is_open, age_ns) = (job.state == TraceState::Uploading, self.age(job, now));
        let pulse = self.pulse.as_ref().filter(|_| is_open);
        let ended_whole = pulse.and_then(|pulse| pulse.sighting.ended_whole);
        let unheard = if is_open { JobState::Silent } else { JobState::Ended };
        let (state, nothing) = (pulse.map_or(unheard, |it| it.state(now)), Verdict::default());
        let verdict = pulse.map_or(&nothing, |pulse| &pulse.sighting.verdict);
        let standstill =
            |waits, is_usual| Standstill { is_usual, is_partial: verdict.is_partial, waits };
        let stuck = verdict.hang.clone().filter(|_| state == JobState::Stuck);
        let pause = verdict.pause.clone().filter(|_| state == JobState::Running);
        let stage = self.stage(is_open);
        let is_current = stage == Stage::Running && self.analysis.is_some() && age_ns <= CURRENT;
        let mut status = JobStatus {
            id: job.public_id(),
            trace: job.name.clone(),
            state,
            age_ns,
            is_preparing: !is_current && self.concluded != Some(stage)
                || is_open && pulse.is_none_or(Pulse::is_undecided),
            pause: pause.map(|Pause { waits, is_usual }| standstill(waits, is_usual)),
            has_hung: verdict.hang.is_some(),
            stuck: stuck.map(|waits| standstill(waits, false)),
            silent_ns: (state == JobState::Silent)
                .then(|| pulse.map_or(Nanos::ZERO, |it| it.silence(now))),
            ..JobStatus::default()
        };
        if let Some(Analysis { source, plan, trend, diagnosis, .. }) = self.current(stage) {
            match source {
                Source::Run { trace, run } => {
                    (status.snapshot, status.run) = (Some(trace.clone()), Some(*run));
                }
                Source::Excerpt { omitted, periodic } => {
                    status.notes.extend(periodic.last().map(set_aside));
                    status.omitted = omitted.as_ref().map(|it| [it.start, Step(it.end.0 - 1)]);
                }
            }
            status.step = self.last_step();
            status.counts_rounds = status.snapshot.as_ref() != Some(&job.name)
                && plan.steps_are_found
                && !matches!(job.steps, Some(StepChoice::Region(_)));
            (status.judged_ns, status.lost_ns) = (diagnosis.judged_ns, diagnosis.lost_ns);
            (status.trend, status.exclude) = (trend.clone(), diagnosis.exclude.clone());
            status.findings = diagnosis.findings.clone();
            status.has_hung |= !is_open && diagnosis.hang.is_some();
            // A snapshot's own reports are older than the pulse's.
            if is_open && diagnosis.hang.is_some() {
                status.findings.clear();
            }
        }
        let early = if stage == Stage::Running { self.add_early(&mut status) } else { Vec::new() };
        if let Some((hang, analysis)) = verdict.hang.as_ref().zip(self.analysis.as_ref()) {
            hang::put_first(hang, &analysis.plan, &mut status.findings);
        }
        let steps = status.trend.as_ref().filter(|_| !status.counts_rounds);
        status.simulated_years_per_day = (job.step_length().zip(steps))
            .and_then(|(length, trend)| length.years_per_day(trend.judged.mean_step_ns));
        // A job's script may go on after the launch, and start another.
        let is_launch = job.header.is_recording();
        let subject = if is_launch { "The recorded MPI launch" } else { "The job" };
        status.answer = self.answer(&status, verdict, (subject, stage), &early);
        status.notes.extend((!early.is_empty()).then(|| EARLY.into()));
        status.notes.extend(self.notes(&status, is_open, ended_whole));
        status.notes.extend(self.notes_on_load(now).filter(|_| stage == Stage::Running));
        status.notes.extend((is_launch && state == JobState::Ended).then(|| ONE_LAUNCH.into()));
        status
    }

    /// `subject` is what has ended, if the state says so.
    fn answer(
        &self,
        status: &JobStatus,
        verdict: &Verdict,
        (subject, stage): (&str, Stage),
        early: &[String],
    ) -> String {
        let step = status.step.map_or(String::new(), |step| format!(" after step {step}"));
        let ending = hang::ending(verdict).map(|ending| match &verdict.hang {
            Some(hang) => format!(" {ending} {}.", hang.text),
            None => format!(" {ending}"),
        });
        let (is_amiss, ending) = (ending.is_some(), ending.unwrap_or_default());
        let state = match (status.state, status.stuck.as_ref().or(status.pause.as_ref())) {
            (state, Some(Standstill { is_usual, is_partial, waits })) => {
                let what = match (is_partial, is_usual) {
                    _ if state == JobState::Stuck => "The job is stuck",
                    (true, _) => "Part of the job pauses",
                    (_, true) => "The job pauses, as it has before",
                    (_, false) => "The job pauses",
                };
                format!("{what}. {}.", waits.text)
            }
            (JobState::Ended, _) if status.age_ns == Nanos::ZERO => {
                format!("{subject} has ended{step}.{ending}")
            }
            (JobState::Ended, _) => format!("{subject} has ended.{ending}"),
            (JobState::Silent, _) => silence(status.silent_ns.unwrap_or_default(), &ending),
            _ => match status.step {
                Some(step) if status.counts_rounds => format!(
                    "The job has finished round {step} of a loop. Its rounds count as steps here, \
                     and are either the job's own steps or a part of its start-up or of longer steps."
                ),
                Some(step) => format!("The job has finished step {step}."),
                None => "The job is running, and no step has been analysed yet.".into(),
            },
        };
        let early = if verdict.hang.is_none() { early } else { &[] };
        let state = [&[state], early].concat().join(" ");
        // Without judged steps, the diagnosis of a snapshot tells of its own last reports.
        let is_told = |it: &&Analysis| {
            verdict.hang.is_none() && (it.trend.is_some() || it.stage == Stage::Sealed)
        };
        let Some(analysis) = self.current(stage).filter(is_told) else { return state };
        let is_past = match status.state {
            JobState::Running => status.pause.as_ref().is_some_and(|it| !it.is_partial),
            state => is_amiss || state == JobState::Silent,
        };
        let before = (is_past || !early.is_empty()).then(|| "Before that:".into());
        let past = status.trend.iter().map(trend).chain([analysis.diagnosis.answer.clone()]);
        let past = past.chain(analysis.alike_until.map(|last| {
            format!("The steps since, up to {last}, took as long, and so did each rank's compute.")
        }));
        Vec::from_iter([state].into_iter().chain(before).chain(past)).join(" ")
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
        if status.state == JobState::Running && self.analysis.is_some() && status.age_ns > CURRENT {
            notes.push(format!("These findings lag {} behind the job.", time(status.age_ns)));
        }
        let what =
            if is_open { "There are no new findings" } else { "The whole job is not analysed" };
        notes.extend(self.analysis_error.iter().map(|error| format!("{what}: {}.", error.cause)));
        let unheard = self.listening_error.iter().filter(|_| is_open);
        notes
            .extend(unheard.map(|error| format!("A hang would not be seen now: {}.", error.cause)));
        notes
    }

    fn notes_on_load(&self, now: Nanos) -> impl Iterator<Item = String> {
        let held_up = self.held_up.map(|since| now - since).filter(|&lasted| lasted >= HELD_UP);
        let held_up = held_up.map(|lasted| {
            format!(
                "The cluster is busy, so the next look at the job's steps has waited for {}. A hang \
                 would be seen all the same.",
                time(lasted)
            )
        });
        let passed_over = self.passed_over.as_ref().filter(|(_, at)| now - *at < JUDGED);
        let passed_over = passed_over.map(|(steps, _)| {
            let (first, last) = (steps.start, steps.end.0 - 1);
            format!("Steps {first}..{last} lay between two looks, and were not judged. A snapshot has them.")
        });
        held_up.into_iter().chain(passed_over)
    }
}

fn set_aside(step: &Step) -> String {
    format!(
        "Step {step} was long, as others were before it at a fixed period, so it is not judged. \
         `diagnose` on a snapshot tells whether that is the job's own work or a fault."
    )
}

/// `ending` says what was amiss at the last reports.
fn silence(lasted: Nanos, ending: &str) -> String {
    if lasted == Nanos::ZERO {
        return "No report of the job has been read yet.".into();
    }
    let then = if ending.is_empty() { "" } else { " When it was last heard from:" };
    format!(
        "No rank has been heard from for {}, so it is not known whether the job runs. It may have \
         been killed or suspended with its agents. Or its uploads fail, as while the cluster is \
         down or its disks are full: see `ripplecast cluster status`.{then}{ending}",
        time(lasted)
    )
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

#[test]
fn the_findings_on_an_ended_job_are_not_ready_before_an_analysis_that_began_after_its_end() {
    use ripplecast_control::{Caller, Catalogue, Change, Command};
    use ripplecast_trace::{Doing, RankReport};

    let mut catalogue = Catalogue::default();
    let (by, name, header) = (Caller::admin(), "job".into(), Default::default());
    let command = Command::CreateTrace { by, name, header };
    catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
    let (job, now) = (catalogue.find_trace(&Caller::admin(), "job").unwrap(), Nanos::ZERO);
    for doing in [Doing::Finalized, Doing::OutsideMpi] {
        let mut known = Known::default();
        let (source, diagnosis) =
            (Source::Excerpt { omitted: None, periodic: Vec::new() }, Default::default());
        let (stage, plan, reached, trend) = (known.stage(true), Default::default(), None, None);
        let diagnosis = ripplecast_api::queries::Diagnosis { lost_ns: Nanos(7), ..diagnosis };
        let running = Analysis {
            source,
            stage,
            plan,
            begun: now,
            reached,
            trend,
            alike_until: None,
            diagnosis,
        };
        known.take(Ok(Some(running)), stage);
        assert_eq!(known.status(job, now).lost_ns, Nanos(7));
        let last = RankReport { doing, next_by: None, ..RankReport::new(now) };
        let sighting = super::pulse::Sighting::of(&[Some(last)]);
        known.pulse.insert(Pulse::new(now)).take(sighting, now..now);
        let status = known.status(job, now);
        assert!(status.state == JobState::Ended && status.is_preparing);
        assert_eq!(status.lost_ns, Nanos::ZERO);
        known.take(Err(ApiError::invalid("it is refused")), known.stage(true));
        let status = known.status(job, now);
        assert_eq!((status.is_preparing, status.lost_ns), (false, Nanos::ZERO));
    }
}

#[test]
fn early_findings_come_first_once_each_until_an_analysis_has_their_steps() {
    use ripplecast_api::queries::{Diagnosis, FindingKind};
    use ripplecast_api::watch::StepSpan;
    use ripplecast_trace::{NodeId, RankId};

    let slow =
        |rank| Finding::of_ranks(FindingKind::Slow, vec![RankId(rank)], |_| (NodeId(0), "".into()));
    let analysis = |last, findings| {
        let judged =
            StepSpan { first_step: Step(0), last_step: Step(last), mean_step_ns: Nanos(1) };
        Ok(Some(Analysis {
            source: Source::Excerpt { omitted: None, periodic: Vec::new() },
            stage: Stage::Running,
            plan: Default::default(),
            begun: Nanos::ZERO,
            reached: None,
            trend: Some(Trend { judged, before: None, history: Vec::new() }),
            alike_until: None,
            diagnosis: Diagnosis { findings, ..Diagnosis::default() },
        }))
    };
    let named = |known: &Known| {
        let findings = known.analysis.as_ref().unwrap().diagnosis.findings.clone();
        let mut status = JobStatus { findings, ..JobStatus::default() };
        known.add_early(&mut status);
        (Vec::from_iter(status.findings.iter().map(|it| it.ranks[0].0)), status.early_findings)
    };
    let mut known = Known::default();
    known.take(analysis(19, vec![slow(1)]), Stage::Running);
    for (end, ranks) in [(20, [4, 5]), (40, [2, 3]), (30, [1, 2])] {
        let (judged, findings) = (Step(end - 10)..Step(end), ranks.map(slow).into());
        known.take_early(Early { judged, findings, ..Early::default() });
    }
    assert_eq!(named(&known), (vec![2, 3, 1], 2));
    known.take(analysis(39, vec![slow(2)]), Stage::Running);
    assert_eq!(named(&known), (vec![2], 0));
}
