//! Puts a hang at the head of a diagnosis, from the reports in the last chunks of a killed job.

use ripplecast_api::queries::{Diagnosis, Finding, FindingKind, Hang};
use ripplecast_blame::BlameError;
use ripplecast_hang::Verdict;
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
    let Verdict { hang, died_first, notes } = ripplecast_hang::judge(&reports);
    diagnosis.notes.splice(..0, notes);
    if let Some(died) = died_first {
        diagnosis.answer = format!("{died} Before that: {}", diagnosis.answer);
    }
    if let Some(hang) = &hang {
        let (what, lasted) =
            (if hang.is_deadlock { "was deadlocked" } else { "hung" }, time(hang.for_ns));
        diagnosis.answer =
            format!("The job {what} for its last {lasted}. Before that: {}", diagnosis.answer);
        put_first(hang, &opened.summary.plan, &mut diagnosis.findings);
    }
    Ok(Diagnosis { hang, ..diagnosis })
}

pub(crate) fn put_first(hang: &Hang, plan: &GraphPlan, findings: &mut Vec<Finding>) {
    for Finding { behind, text, .. } in findings.iter_mut() {
        let Some(at) = behind else { continue };
        *at += 1;
        *text = text.replace(&format!("finding {at} "), &format!("finding {} ", *at + 1));
    }
    findings.insert(0, finding(hang, plan));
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
