//! Runs the changes that a recording suggests, and ranks them.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use ripplecast_api::queries::DiagnosisQuery;
use ripplecast_api::{
    Advice, ApiError, ErrorKind, GainRange, RunId, RunInfo, RunRequest, Scenario, TriedChange,
};
use ripplecast_blame::{Proposal, Proposals, SteadyLoads, Summary};
use ripplecast_control::{Command, JobId, Trace};
use ripplecast_tile::Phase;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::{counted, time};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use super::Stage;
use crate::across::{FIRST_WINDOWS, ask};
use crate::auth::Caller;
use crate::http::{describe, ended};
use crate::query::{Opened, Question, Work};
use crate::{Server, run};

/// More would crowd out the user's other runs, and the edited windows of each other.
const RUNS_AT_ONCE: usize = 4;
const NAMED_FLAG_BYTES: usize = 200;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SurveyCalls;

impl Question for SurveyCalls {
    const NAME: &'static str = "query.survey-calls";
    type Answer = Proposals;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        Some(summary.surveyed_windows())
    }

    async fn answer(self, opened: Opened) -> Result<Proposals, ApiError> {
        let events = opened.summary.events_in(opened.summary.surveyed_windows());
        let survey = |opened: Opened| {
            opened.ask(&self, Work::Detail { events }, move |_, run| run?.call_proposals())
        };
        opened.stored(&self, survey).await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SurveyLoads {
    stalled: Vec<Phase>,
}

impl Question for SurveyLoads {
    const NAME: &'static str = "query.survey-loads";
    const MAY_HEDGE: bool = false;
    type Answer = SteadyLoads;

    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        FIRST_WINDOWS
    }

    async fn answer(self, opened: Opened) -> Result<SteadyLoads, ApiError> {
        let work = Work::Sweep { events: opened.summary.plan.events() };
        let stalled = self.stalled.clone();
        let survey =
            |opened: Opened| opened.ask(&self, work, move |_, run| run?.steady_loads(&stalled));
        opened.stored(&self, survey).await
    }
}

pub(super) struct Search {
    pub server: Arc<Server>,
    pub caller: Caller,
    pub trace: Arc<Trace>,
    pub recorded: RunId,
    pub stage: watch::Sender<Stage>,
}

/// A change with its gain.
type Outcome = Result<TriedChange, Untried>;

#[derive(Default)]
struct Untried {
    /// A sentence on why.
    note: String,
    /// Where the trace allows the change, and the servers lack the memory or the disk space.
    shortage: Option<ApiError>,
}

impl Search {
    pub async fn advice(&self) -> Result<Advice, ApiError> {
        let Self { server, recorded, .. } = self;
        // Choosing from the calls and from the findings count as one piece of work each.
        self.count(0, 2);
        ended(server, *recorded).await?;
        let summary = Opened::new(server, *recorded).await?.summary.clone();
        let (least_gain_ns, turns) = (summary.paying_ns(), Semaphore::new(RUNS_AT_ONCE));
        let try_all = async |Proposals { all, notes }| {
            self.count(1, all.len() as u64);
            let each = all.into_iter().map(|own| self.outcome(own, &turns));
            Ok::<_, ApiError>((try_join_all(Vec::from_iter(each)).await?, notes))
        };
        let of_calls = async { try_all(ask(server, *recorded, SurveyCalls).await?).await };
        let of_findings = async {
            let diagnosis = ask(server, *recorded, DiagnosisQuery::default()).await?;
            let loads = match summary.needs_loads(&diagnosis) {
                true => {
                    let stalled = summary.stalled_phases(&diagnosis);
                    ask(server, *recorded, SurveyLoads { stalled }).await?
                }
                false => SteadyLoads::default(),
            };
            Ok((try_all(summary.finding_proposals(&diagnosis, &loads)).await?, diagnosis.total_ns))
        };
        let (calls, (findings, total_ns)) = tokio::try_join!(of_calls, of_findings)?;
        let (mut tried, mut notes) = (Vec::new(), [findings.1, calls.1].concat());
        let mut shortages = Vec::new();
        for outcome in calls.0.into_iter().chain(findings.0) {
            match outcome {
                Ok(change) => tried.push(change),
                Err(Untried { note, shortage }) => {
                    notes.push(note);
                    shortages.extend(shortage);
                }
            }
        }
        if tried.is_empty() && !shortages.is_empty() {
            return Err(shortages.swap_remove(0));
        }
        tried.sort_by_key(|change| Reverse(change.gain_ns));
        let not_paying = tried.split_off(tried.partition_point(|own| own.gain_ns >= least_gain_ns));
        let mut answer = verdict(&tried, not_paying.len(), total_ns);
        if !shortages.is_empty() {
            let left_out = counted(shortages.len() as u64, "other change");
            answer += &format!(" The servers lack the room to try {left_out}, which may pay.");
        }
        Ok(Advice {
            progress: None,
            answer,
            total_ns,
            least_gain_ns,
            advice: tried,
            not_paying,
            notes,
        })
    }

    fn count(&self, done: u64, more: u64) {
        self.stage.send_if_modified(|stage| {
            if let Stage::Going(progress) = stage {
                (progress.done, progress.total) = (progress.done + done, progress.total + more);
                let doing = if progress.done == 0 { "choosing" } else { "replaying" };
                progress.doing = format!("{doing} changes");
            }
            false
        });
    }

    async fn outcome(&self, proposal: Proposal, turns: &Semaphore) -> Result<Outcome, ApiError> {
        let _turn = turns.acquire().await.map_err(ApiError::internal)?;
        let mut outcome = Err(Untried::default());
        for scenario in &proposal.scenarios {
            match self.run(scenario.clone()).await {
                Ok(run) => {
                    outcome = Ok(priced(&proposal, scenario, run)?);
                    break;
                }
                Err(error) if matches!(error.kind, ErrorKind::Invalid | ErrorKind::TooLarge) => {
                    outcome =
                        Err(Untried { note: untried(scenario, &error.cause), shortage: None });
                }
                Err(error) if error.kind == ErrorKind::Full && !error.is_transient() => {
                    let note = untried(scenario, &error.to_string());
                    outcome = Err(Untried { note, shortage: Some(error) });
                    break;
                }
                // Any other failure may pass, and advice must not depend on that.
                Err(error) => return Err(error),
            }
        }
        self.count(1, 0);
        Ok(outcome)
    }

    async fn run(&self, scenario: Scenario) -> Result<RunInfo, ApiError> {
        let Self { server, caller, trace, .. } = self;
        let (by, key) = (caller.clone(), format!("advise-{:032x}", fastrand::u128(..)));
        let request = RunRequest { trace: trace.name.clone(), scenario, ..RunRequest::default() };
        let id = match run::published(server, trace.id, &request.scenario).await? {
            Some(id) => id,
            None => {
                let request = RunRequest { key: Some(key.clone()), ..request };
                run::submit(server, by.clone(), trace, request).await?
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = ended(server, id) => outcome,
            error = server.lack_of_room(JobId::Run(id)) => Err(error),
        };
        if let Err(error) = outcome {
            // It would wait for room that nobody wants it to have. One that was asked for too goes on.
            server.control.propose(Command::WithdrawRun { by, run: id, key }).await.ok();
            return Err(error);
        }
        let run = describe::run(server, &server.control.catalogue(), id).await?;
        run.error.clone().map_or(Ok(run), Err)
    }
}

fn untried(scenario: &Scenario, cause: &str) -> String {
    let flags = scenario.words().join(" ");
    format!("`{}` cannot be tried: {cause}.", &flags[..flags.floor_char_boundary(NAMED_FLAG_BYTES)])
}

fn priced(
    proposal: &Proposal,
    scenario: &Scenario,
    RunInfo { run, summary, against_recording, .. }: RunInfo,
) -> Result<TriedChange, ApiError> {
    let Some((summary, against)) = summary.zip(against_recording) else {
        return Err(ApiError::conflict(format!("{run} was cancelled")));
    };
    let recorded_ns = against.total.base_ns;
    let others = |[low, high]: [Nanos; 2]| [recorded_ns - high, recorded_ns - low];
    let gain_ns = recorded_ns - summary.total_ns;
    let proposal = proposal.gaining(gain_ns);
    let ends =
        summary.range.map(|range| others(range.total_ns)).into_iter().chain(proposal.gain_range_ns);
    let [low, high] =
        ends.flatten().fold([gain_ns; 2], |[low, high], ns| [low.min(ns), high.max(ns)]);
    Ok(TriedChange {
        kind: proposal.kind,
        change: proposal.change.replace("export RUN", &format!("export {run}")),
        assumes: proposal.assumes.clone(),
        call_paths: proposal.call_paths.clone(),
        scenario: scenario.words(),
        run,
        gain_ns,
        mean_step: against.mean_step,
        range: (low < high)
            .then(|| GainRange { gain_ns: [low, high], total_ns: others([low, high]) }),
        may_not_pay: low.0 <= gain_ns.0 / 10,
    })
}

fn verdict(advice: &[TriedChange], not_paying: usize, total_ns: Nanos) -> String {
    let tried = counted((advice.len() + not_paying) as u64, "change");
    let Some(best) = advice.first() else {
        return match not_paying {
            0 => "The trace suggests no change that could gain 1% of the steps' time.".to_owned(),
            _ => format!("Of {tried} tried, none is likely to gain 1% of the steps' time."),
        };
    };
    let (gain, total) = (time(best.gain_ns), time(total_ns));
    let doubt = if best.may_not_pay { ", though it may gain next to nothing" } else { "" };
    match advice.len() {
        1 => format!("Of {tried} tried, one pays. It takes {gain} off the run's {total}{doubt}."),
        count => format!(
            "Of {tried} tried, {count} pay. The best takes {gain} off the run's {total}{doubt}. \
             Each gain is of one change alone, and they do not add up."
        ),
    }
}
