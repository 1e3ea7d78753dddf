//! Words what a follower knows as a job's status.

use ripplecast_api::queries::Finding;
use ripplecast_api::watch::{JobState, JobStatus, Standstill, StepSpan};
use ripplecast_api::{ApiError, TraceState};
use ripplecast_control::Trace;
use ripplecast_excerpt::{Early, Member};
use ripplecast_hang::{Pause, Verdict};
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, Step, StepChoice};

use super::account::Account;
use super::analysis::{Analysis, Source, Stage, created};
use super::follow::time_of_day;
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
    pub account: Account,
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
        if let Ok(Some(analysis)) = outcome {
            self.take_analysis(analysis);
        }
    }

    pub fn take_analysis(&mut self, analysis: Analysis) {
        if let Some(trend) = analysis.trend.as_ref().filter(|_| analysis.stage == Stage::Running) {
            let found = (&analysis.progress, &analysis.diagnosis.findings[..]);
            self.account.add(trend, found, time_of_day());
        }
        self.analysis = Some(analysis);
        self.drop_early();
    }

    pub fn has_heard(&self, now: Nanos) -> bool {
        self.pulse.as_ref().is_some_and(|pulse| !pulse.is_stale(now))
    }

    /// A server that cannot read the reports leaves the answer to another, and does not call the job silent.
    pub fn check_hearing(&self, now: Nanos) -> Result<(), ApiError> {
        if self.pulse.is_none() || self.has_heard(now) {
            return Ok(());
        }
        let cause = self.listening_error.as_ref().map_or("that takes too long", |it| &it.cause);
        Err(ApiError::unavailable(format!("the job's latest reports cannot be read: {cause}")))
    }

    /// The members whose last judged step lay far back when it was judged, with how far.
    fn behind(&self) -> impl Iterator<Item = (&Member, Nanos)> {
        let known = self.analysis.as_ref().zip(self.pulse.as_ref());
        let known = known.and_then(|(it, pulse)| Some((it, it.reached? - pulse.sighting.epoch)));
        known.into_iter().flat_map(|(analysis, now)| {
            let members = analysis.progress.members.iter();
            members.filter(move |it| it.is_behind(now)).map(move |it| (it, now - it.ended))
        })
    }

    /// Whether all that is known of its steps is about a loop which has long had no round.
    pub fn has_left_its_loop(&self, status: &JobStatus) -> bool {
        let members = self.analysis.as_ref().map_or(0, |it| it.progress.members.len());
        status.counts_rounds && members > 0 && self.behind().count() == members
    }

    /// Adds the faults that a watcher has missed since the step it was `shown`. Gives a sentence for each.
    fn add_missed(&self, status: &mut JobStatus, shown: Step) -> Vec<String> {
        let missed = self.account.missed(shown, &status.findings);
        let sentences = missed.iter().map(|it| format!("Earlier, {}.", it.text)).collect();
        status.findings.extend(missed);
        sentences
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

    /// `shown` is the last step that the watcher has had.
    pub fn status(&self, job: &Trace, shown: Option<Step>, now: Nanos) -> JobStatus {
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
        if let Some(analysis @ Analysis { source, plan, trend, diagnosis, .. }) =
            self.current(stage)
        {
            match source {
                Source::Run { trace, run } => {
                    (status.snapshot, status.run) = (Some(trace.clone()), Some(*run));
                }
                Source::Excerpt { omitted, periodic } => {
                    status.notes.extend((!periodic.is_empty()).then(|| set_aside(periodic)));
                    status.omitted = omitted.as_ref().map(|it| [it.start, Step(it.end.0 - 1)]);
                }
            }
            (status.step, status.pace) = (self.last_step(), analysis.pace());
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
        let mut missed = Vec::new();
        if let Some(last) = status.step.filter(|_| stage == Stage::Running) {
            missed.extend(shown.into_iter().flat_map(|shown| self.add_missed(&mut status, shown)));
            status.unjudged = self.account.unjudged(shown, last, now);
            status.notes.extend(status.unjudged.iter().map(|[first, last]| {
                format!("Steps {first}..{last} lay between two looks, and were not judged. A snapshot has them.")
            }));
        }
        if state == JobState::Running && status.pause.as_ref().is_none_or(|it| it.is_partial) {
            let note = unjudged_since(self.behind(), status.counts_rounds);
            status.notes.extend(note);
        }
        let steps = status.latest_steps().filter(|_| !status.counts_rounds);
        status.simulated_years_per_day = (job.step_length().zip(steps))
            .and_then(|(length, (latest, _))| length.years_per_day(latest.mean_step_ns));
        // A job's script may go on after the launch, and start another.
        let is_launch = job.header.is_recording();
        let subject = if is_launch { "The recorded MPI launch" } else { "The job" };
        let answer = self.answer(&status, verdict, (subject, stage), &early);
        status.answer = [vec![answer], missed].concat().join(" ");
        status.notes.extend((!early.is_empty()).then(|| EARLY.into()));
        status.notes.extend(self.notes(&status, is_open, ended_whole));
        status.notes.extend(self.note_on_load(now).filter(|_| stage == Stage::Running));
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
        let past =
            status.latest_steps().map(trend).into_iter().chain([analysis.diagnosis.answer.clone()]);
        let past = past.chain(analysis.alike_until.map(|last| {
            format!("The steps since, up to {last}, took as long, and so did each rank's compute.")
        }));
        Vec::from_iter([state].into_iter().chain(before).chain(past)).join(" ")
    }

    fn notes(&self, status: &JobStatus, is_open: bool, ended_whole: Option<bool>) -> Vec<String> {
        let mut notes = Vec::new();
        if ended_whole == Some(false) {
            // A snapshot needs a step that all ranks have finished.
            let snapshot =
                status.step.map(|_| format!(", or run `ripplecast snapshot {}`", status.trace));
            notes.push(format!(
                "Some ranks did not reach MPI_Finalize, so the trace stays open. To keep it, import \
                 its spool with --partial{}.",
                snapshot.unwrap_or_default()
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

    fn note_on_load(&self, now: Nanos) -> Option<String> {
        let held_up = self.held_up.map(|since| now - since).filter(|&lasted| lasted >= HELD_UP);
        held_up.map(|lasted| {
            format!(
                "The cluster is busy, so the next look at the job's steps has waited for {}. A hang \
                 would be seen all the same.",
                time(lasted)
            )
        })
    }
}

fn set_aside(steps: &[Step]) -> String {
    format!(
        "The same ranks have been slow before at a fixed period, so their delay in {} {} is not judged. \
         `diagnose` on a snapshot tells whether that is the job's own work or a fault.",
        if steps.len() == 1 { "step" } else { "steps" },
        Vec::from_iter(steps.iter().map(Step::to_string)).join(", ")
    )
}

/// Of the member that is furthest `behind`.
fn unjudged_since<'a>(
    behind: impl Iterator<Item = (&'a Member, Nanos)>,
    counts_rounds: bool,
) -> Option<String> {
    let behind = Vec::from_iter(behind);
    let &(Member { ranks, last, .. }, lag) = behind.iter().max_by_key(|it| it.1)?;
    let others = match behind.len() - 1 {
        0 => String::new(),
        others => format!(" Nor is the latest work of {others} more of the job's members."),
    };
    let (step, why) = match counts_rounds {
        true => ("round", " The job may have left that loop."),
        false => ("step", ""),
    };
    Some(format!(
        "The last {step} that was judged on {ranks} is {last}, which ended {} earlier. What has run \
         there since is not judged, and is not in the step time.{why}{others}",
        time(lag)
    ))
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

fn trend((latest, before): (StepSpan, Option<StepSpan>)) -> String {
    let mean_step_ns = latest.mean_step_ns;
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
            progress: Default::default(),
            alike_until: None,
            diagnosis,
        };
        known.take(Ok(Some(running)), stage);
        assert_eq!(known.status(job, None, now).lost_ns, Nanos(7));
        let last = RankReport { doing, next_by: None, ..RankReport::new(now) };
        let sighting = super::pulse::Sighting::of(&[Some(last)]);
        known.pulse.insert(Pulse::new(now)).take(sighting, now..now);
        let status = known.status(job, None, now);
        assert!(status.state == JobState::Ended && status.is_preparing);
        assert_eq!(status.lost_ns, Nanos::ZERO);
        known.take(Err(ApiError::invalid("it is refused")), known.stage(true));
        let status = known.status(job, None, now);
        assert_eq!((status.is_preparing, status.lost_ns), (false, Nanos::ZERO));
    }
}

#[test]
fn early_findings_come_first_once_each_until_an_analysis_has_their_steps() {
    use ripplecast_api::queries::{Diagnosis, FindingKind};
    use ripplecast_api::watch::Trend;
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
            progress: Default::default(),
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
