//! Puts a hang at the head of a diagnosis, from the reports in the last chunks of a killed job.

use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::ApiError;
use ripplecast_api::queries::{Diagnosis, Finding, FindingKind, Hang};
use ripplecast_blame::BlameError;
use ripplecast_hang::Verdict;
use ripplecast_store::SealedTrace;
use ripplecast_tile::GraphPlan;
use ripplecast_trace::words::time;
use ripplecast_trace::{ChunkBody, RankId, RankReport};

use super::opened::Opened;
use crate::build;
use crate::run::{source_failure, stopping};

/// A rank that has filled so many chunks since its last report was not standing still.
const LAST_CHUNKS: usize = 3;
const RANKS_AT_ONCE: usize = 64;

async fn last_report(trace: &SealedTrace, rank: RankId) -> Result<Option<RankReport>, ApiError> {
    let chunks = trace.rank(rank).await?.chunks.len() as u32;
    for number in (0..chunks).rev().take(LAST_CHUNKS) {
        for chunk in trace.read(rank, number..number + 1).await? {
            let body = ChunkBody::decode(&chunk.bytes).map_err(ApiError::internal)?;
            if let Some(report) = body.notes.report {
                return Ok(Some(*report));
            }
        }
    }
    Ok(None)
}

async fn last_reports(opened: &Opened) -> Result<Vec<Option<RankReport>>, ApiError> {
    let trace = opened.server.open_trace(&opened.trace).await?;
    let ranks = stream::iter((0..opened.trace.header.ranks).map(RankId));
    ranks.map(|rank| last_report(&trace, rank)).buffered(RANKS_AT_ONCE).try_collect().await
}

/// It blocks while it reads.
pub(super) fn lead(opened: &Opened, mut diagnosis: Diagnosis) -> Result<Diagnosis, BlameError> {
    let is_whole = build::summary(&opened.trace).is_none_or(|summary| summary.partial.is_none());
    if is_whole || diagnosis.steps.is_some() || !opened.trace.header.is_recording() {
        return Ok(diagnosis);
    }
    let reports = stopping::wait(&opened.runtime, last_reports(opened)).map_err(source_failure)?;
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
        for Finding { behind, text, .. } in &mut diagnosis.findings {
            let Some(at) = behind else { continue };
            *at += 1;
            *text = text.replace(&format!("finding {at} "), &format!("finding {} ", *at + 1));
        }
        diagnosis.findings.insert(0, finding(hang, &opened.summary.plan));
    }
    Ok(Diagnosis { hang, ..diagnosis })
}

fn finding(hang: &Hang, plan: &GraphPlan) -> Finding {
    let first = &hang.places[0];
    let mut finding = Finding::of_ranks(FindingKind::Hang, hang.ranks.clone(), |rank| {
        (plan.node_of(rank).id, plan.node_of(rank).host.clone())
    });
    finding.set_region(first.region_path.clone());
    finding.set_steps(Vec::from_iter(first.step.map(|step| [step.0; 2])));
    let group = plan.rank_group[first.rank.index()].into();
    Finding { text: hang.text.clone(), cause: first.cause, group, ..finding }
}
