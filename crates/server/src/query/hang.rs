//! Puts a hang at the head of a diagnosis, from the reports in the last chunks of a killed job or a snapshot.

use ripplecast_api::queries::{Diagnosis, Finding, FindingKind, Hang};
use ripplecast_blame::BlameError;
use ripplecast_hang::{Life, Pause, Verdict};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::words::time;

use super::opened::Opened;
use crate::build;
use crate::run::{source_failure, stopping};
use crate::watch::reports;

/// It blocks while it reads.
pub(super) fn lead(opened: &Opened, mut diagnosis: Diagnosis) -> Result<Diagnosis, BlameError> {
    let is_whole = build::summary(&opened.trace).is_none_or(|summary| summary.partial.is_none());
    if is_whole || diagnosis.steps.is_some() || !opened.trace.header.is_recording() {
        return Ok(diagnosis);
    }
    let reports = reports::latest(&opened.server, &opened.trace);
    let reports = stopping::wait(&opened.runtime, reports).map_err(source_failure)?;
    let life = if opened.trace.snapshot.is_some() { Life::of(&reports) } else { Life::Ended };
    let mut verdict = ripplecast_hang::judge(&reports, life);
    // A job that runs will most likely go on from there, as it did before.
    verdict.pause.take_if(|pause| pause.is_usual && life == Life::Running);
    if let Some(ending) = ending(&verdict) {
        diagnosis.answer = format!("{ending} Before that: {}", diagnosis.answer);
    }
    let Verdict { hang, notes, .. } = verdict;
    diagnosis.notes.splice(..0, notes);
    if let Some(hang) = &hang {
        put_first(hang, &opened.summary.plan, &mut diagnosis.findings);
    }
    Ok(Diagnosis { hang, ..diagnosis })
}

/// What was amiss at a job's last reports, if anything was.
pub(crate) fn ending(
    Verdict { hang, pause, is_partial, died_first, .. }: &Verdict,
) -> Option<String> {
    let who = if *is_partial { "Part of the job" } else { "The job" };
    let hung = hang.as_ref().map(|hang| {
        let what = if hang.is_deadlock { "was deadlocked" } else { "hung" };
        format!("{who} {what} for its last {}.", time(hang.for_ns))
    });
    let paused = pause.as_ref().map(|Pause { waits, is_usual }| {
        let before = if *is_usual { ", as it had before" } else { "" };
        format!("{who} paused at its last report{before}. {}.", waits.text)
    });
    hung.or(died_first.clone()).or(paused)
}

pub(crate) fn put_first(hang: &Hang, plan: &GraphPlan, findings: &mut Vec<Finding>) {
    finding(hang, plan).insert_into(findings, 0);
}

fn finding(hang: &Hang, plan: &GraphPlan) -> Finding {
    let first = &hang.places[0];
    let mut finding = Finding::of_ranks(FindingKind::Hang, hang.ranks.clone(), |rank| {
        (plan.node_of(rank).id, plan.node_of(rank).host.clone())
    });
    finding.set_region(first.region_path.clone());
    finding.set_steps(Vec::from_iter(first.step.map(|step| [step.0; 2])));
    let group = plan.rank_group[first.rank.index()].into();
    Finding {
        text: hang.text.clone(),
        call_path: first.call_path.clone(),
        cause: first.cause,
        group,
        ..finding
    }
}

#[test]
fn a_job_that_is_killed_in_a_stay_as_long_as_an_earlier_one_is_said_to_have_paused() {
    use ripplecast_trace::{Nanos, OffCpu, RankReport};

    let [lasted, longest] = [18, 15].map(|seconds| Nanos(seconds * 1_000_000_000));
    let (longest_here, off_cpu) = (Some(longest), Some(OffCpu::Sleeping));
    let last = RankReport { lasted, longest, longest_here, off_cpu, ..RankReport::new(lasted) };
    let verdict = ripplecast_hang::judge(&[Some(last)], Life::Ended);
    let pause = verdict.pause.as_ref().filter(|pause| pause.is_usual).unwrap();
    assert!(ending(&verdict).unwrap().contains(&pause.waits.text));
}
