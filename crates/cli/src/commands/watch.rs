//! `watch`: follows a running job.

use std::time::Duration;

use clap::Args;
use ripplecast_api::queries::FindingKind;
use ripplecast_api::watch::{JobState, JobStatus, Standstill, WatchQuery};
use ripplecast_api::{ApiError, ErrorKind, TraceId, segment};
use ripplecast_trace::Step;

use super::alerts::{AlertFlags, Alerts};
use super::diagnose::{list_findings, say_exclude};
use super::faults::Shown;
use crate::output::units::time;
use crate::output::{Output, Text, note, progress};
use crate::session::Session;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long the first look waits for findings that are current.
const FIRST_WAIT_MS: u64 = 20_000;

/// Follow a running job: its step and trend, what it loses now, and whether it is stuck
///
/// It prints each change until the job has ended, and exits with 0 in any state. With --json it
/// prints one object a line. The findings are those of `diagnose` for its latest steps.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast watch ocean
  ripplecast watch ocean --on stuck --exec 'jq -r .answer | mail -s stuck $USER'
  ripplecast watch ocean --once --json | jq -e '.state == \"stuck\"' && scancel $JOB")]
pub struct Watch {
    /// The trace that the job is uploading
    trace: String,
    /// Look once, and exit
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    alerts: AlertFlags,
}

impl Watch {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let session = Session::open_live()?;
        let path = format!("/v1/traces/{}/watch", segment(&self.trace));
        let id = std::cell::OnceCell::new();
        let look = |wait_ms, after_step: Option<Step>| {
            let get = |after_step| session.client.get(&path, &WatchQuery { wait_ms, after_step });
            let status: JobStatus = match get(after_step) {
                // A server of 0.6.0 knows no such parameter.
                Err(error) if error.kind == ErrorKind::Invalid && after_step.is_some() => get(None),
                status => status,
            }?;
            // A server of 0.5.0 gives none, and may be upgraded meanwhile.
            match status.id == TraceId::default() || *id.get_or_init(|| status.id) == status.id {
                true => Ok(status),
                false => {
                    Err(ApiError::not_found(format!("the trace {:?} has been deleted", self.trace)))
                }
            }
        };
        let first_look = || loop {
            let status = look(Some(FIRST_WAIT_MS), None)?;
            // An embedded server ends with this command, so a later look would get no further.
            let stays = self.once && session.is_embedded() && status.state != JobState::Stuck;
            if !(stays && status.is_preparing) {
                return Ok::<_, ApiError>(status);
            }
        };
        let mut status =
            progress::while_busy(&format!("watch {}: catching up", self.trace), first_look)?;
        output.show(&status, describe)?;
        let (mut shown, mut alerts) = (Shown::default(), Alerts::new(self.alerts));
        alerts.take(&status, any_but_hang(&shown.add(&status)));
        while !self.once && (status.state != JobState::Ended || status.is_preparing) {
            std::thread::sleep(LOOK_EVERY);
            let next = match look(None, status.step) {
                Err(error) if error.kind == ErrorKind::NotFound => {
                    note(format!("The trace {} has been deleted.", self.trace));
                    return Ok(());
                }
                Err(error) if error.is_transient() => {
                    note(format!("warning: still trying, but {error}"));
                    continue;
                }
                next => next?,
            };
            // Another server has just taken over.
            let is_blank = next.trend.is_none() && next.findings.is_empty();
            if next.is_preparing && is_blank && next.state == status.state {
                status.is_preparing = true;
                continue;
            }
            let new_faults = shown.add(&next);
            alerts.take(&next, any_but_hang(&new_faults));
            if !new_faults.is_empty() || outline(&next) != outline(&status) {
                output.show(&next, |text, next| {
                    text.line("");
                    describe(text, next);
                })?;
            } else if headway(&next) != headway(&status) || output.json && next.run != status.run {
                output.show(&next, brief)?;
            }
            status = next;
        }
        Ok(())
    }
}

/// What is worth more than a line when it changes.
fn outline(status: &JobStatus) -> impl PartialEq + use<> {
    let is_final = status.snapshot.as_ref() == Some(&status.trace);
    let has_faults = status.findings.iter().any(|finding| finding.kind.is_fault());
    (
        status.state,
        status.trend.is_some(),
        is_final,
        status.pause.is_some(),
        status.notes.len(),
        status.unjudged.clone(),
        has_faults,
    )
}

/// A hang is told by the job's state.
fn any_but_hang(faults: &[FindingKind]) -> bool {
    faults.iter().any(|&kind| kind != FindingKind::Hang)
}

/// One of the whole job.
fn standstill(status: &JobStatus) -> Option<&Standstill> {
    status.stuck.as_ref().or(status.pause.as_ref().filter(|pause| !pause.is_partial))
}

fn headway(status: &JobStatus) -> impl PartialEq + use<> {
    (status.step, standstill(status).map(|it| it.waits.for_ns))
}

fn describe(text: &mut Text, status: &JobStatus) {
    text.line(&status.answer);
    if let Some(years) = status.simulated_years_per_day {
        text.line(format!("Those steps make {}.", crate::output::units::years_a_day(years)));
    }
    if let Some(stuck) = &status.stuck {
        text.gap();
        text.hang(&stuck.waits);
    }
    let is_told = status.stuck.is_some()
        && status.findings.first().is_some_and(|it| it.kind == FindingKind::Hang);
    if status.stuck.is_some() && status.findings.len() > usize::from(is_told) {
        text.line("In the steps before that:");
    }
    list_findings(text, (1..).zip(&status.findings).skip(is_told.into()), status.judged_ns);
    say_exclude(text, &status.exclude);
    status.notes.iter().for_each(|note| text.paragraph(note));
    match (&status.snapshot, status.run) {
        (Some(own), Some(run)) if *own == status.trace => text.source(run, own, None),
        (Some(snapshot), _) => {
            text.paragraph(&format!("From {snapshot}, {} old.", time(status.age_ns)))
        }
        (None, _) if status.trend.is_some() => {
            let without = |[first, last]: [Step; 2]| format!(" without steps {first}..{last}");
            let (without, age) =
                (status.omitted.map(without).unwrap_or_default(), time(status.age_ns));
            text.paragraph(&format!("From the job{without}, {age} ago."));
        }
        (None, _) => {}
    }
}

fn brief(text: &mut Text, status: &JobStatus) {
    match (standstill(status), status.latest_steps().filter(|_| status.silent_ns.is_none())) {
        (Some(standstill), _) => {
            text.line(format!("No progress for {}.", time(standstill.waits.for_ns)))
        }
        (None, Some((latest, _))) => text.line(format!(
            "{} {}: {} a {}, {:.1}% lost, {} ago.",
            if status.counts_rounds { "Round" } else { "Step" },
            status.step.unwrap_or(latest.last_step),
            time(latest.mean_step_ns),
            if status.counts_rounds { "round" } else { "step" },
            100. * status.lost_ns.0 as f64 / status.judged_ns.0.max(1) as f64,
            time(status.age_ns)
        )),
        (None, None) => text.line(&status.answer),
    }
}
