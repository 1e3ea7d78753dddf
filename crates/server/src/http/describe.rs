//! The catalogue's entries as clients see them. Each reply is read from one copy of the catalogue.

use std::sync::Arc;

use futures::future::join_all;
use ripplecast_api::{
    ApiError, Comparison, Progress, RunId, RunInfo, RunState, RunSummary, SnapshotInfo, Spread,
    TraceInfo, TraceState, VariantSummary,
};
use ripplecast_control::{Caller, Catalogue, JobId, Run, Trace};
use ripplecast_sim::Variants;

use crate::run::{Spec, summary as run_summary};
use crate::{Server, build, upgrade};

/// Each selector is checked when a run is submitted, but whether they meet shows only in its result.
const NOTHING_CHANGED: &str = "No event changed. Check that the selectors of each flag match \
    something together, such as a region that those ranks enter and that has that kind of work.";

const STEPS_SHORTER_ALONE: &str = "The steps take less time, but the run does not. Steps are timed \
    from when the last rank leaves start-up, so what the others do while one is late there is in no \
    step. Go by the total, or select the steps alone, as with `step=1..`.";

/// With several step groups, a run's summary does not show whether start-up or another group held the total.
const GROUP_SHORTER_ALONE: &str = "The steps of group 0 take less time, but the run does not. It \
    ends with its last step group, and no step holds start-up or shut-down. Go by the total, and \
    see each group's steps with `compare --group N`.";

/// The run with this id, or the as-recorded run of the trace with this name.
pub(crate) fn find_run(catalogue: &Catalogue, by: &Caller, name: &str) -> Result<RunId, ApiError> {
    if let Ok(name) = name.parse() {
        return Ok(catalogue.run_for(by, catalogue.run_id(name)?)?.id);
    }
    let trace = catalogue.find_trace(by, name)?;
    upgrade::recorded_run(catalogue, trace).ok_or_else(|| match upgrade::failure(trace) {
        Some(error) => {
            ApiError { cause: format!("{name} cannot be run: {}", error.cause), ..error }
        }
        None => trace.not_ready(),
    })
}

pub(super) async fn trace(server: &Server, catalogue: &Catalogue, trace: &Trace) -> TraceInfo {
    let progress = match catalogue.pending_job(trace) {
        // Clients take a ready trace with no progress for one that can be queried.
        Some(job) => Some(server.progress(job).await.unwrap_or_default()),
        None => None,
    };
    let recorded = trace
        .recorded_run
        .filter(|_| !catalogue.answers(trace))
        .and_then(|run| catalogue.runs.get(&run));
    // Like any trace of an earlier release, it is built again when it is needed.
    let is_stranded = upgrade::is_stranded(trace);
    TraceInfo {
        trace: trace.name.clone(),
        id: trace.public_id(),
        state: match trace.state {
            _ if is_stranded => TraceState::Ready,
            TraceState::Uploading if !trace.is_open() => TraceState::Building,
            state => state,
        },
        owner: trace.owner.clone(),
        groups: trace.groups.names().to_vec(),
        source: trace.header.source.clone(),
        recorded_at: trace.recorded_at(),
        labels: trace.provenance.labels.clone(),
        ranks: trace.header.ranks,
        stored_bytes: trace.stored_bytes,
        pinned: trace.pinned,
        expires_at: catalogue.events_expire_at(trace),
        run: upgrade::recorded_run(catalogue, trace),
        progress,
        error: upgrade::failure(trace).filter(|_| !is_stranded).or_else(|| recorded?.error.clone()),
        snapshot: trace.snapshot.as_ref().map(|snapshot| SnapshotInfo {
            of: snapshot.of.clone(),
            taken_unix_ms: trace.created_unix_ms,
            temporary: snapshot.temporary,
        }),
        summary: build::summary(trace),
    }
}

pub(crate) async fn run(
    server: &Server,
    catalogue: &Catalogue,
    id: RunId,
) -> Result<RunInfo, ApiError> {
    Ok(runs(server, catalogue, &[catalogue.run(id)?]).await.remove(0))
}

/// Whether the mean step falls by over 1%, and the total does not fall.
fn shortens_steps_alone(before: &RunSummary, after: &VariantSummary) -> bool {
    let mean_ns = before.step_times.mean_ns.0;
    after.step_times.mean_ns.0 < mean_ns - mean_ns / 100 && after.total_ns >= before.total_ns
}

pub(super) async fn runs(
    server: &Server,
    catalogue: &Catalogue,
    runs: &[Arc<Run>],
) -> Vec<RunInfo> {
    let describe = async |run: &Arc<Run>| {
        let (job, trace) = (JobId::Run(run.id), &catalogue.traces[&run.trace]);
        let waiting = server.waiting(catalogue, job);
        let progress = match &waiting {
            Some(waiting) => {
                Some(Progress { doing: catalogue.explain_wait(waiting), done: 0, total: 0 })
            }
            None if run.state == RunState::Running => server.progress(job).await,
            None => None,
        };
        let mut summary = run_summary(run);
        let recorded = trace
            .graph_of(run)
            .1
            .and_then(|id| Some((id, run_summary(&*catalogue.runs.get(&id)?)?)));
        let both = recorded.as_ref().zip(summary.as_ref());
        let against_recording =
            both.map(|((base, before), after)| Comparison::new(*base, before, after));
        let spread = both.map_or_else(Vec::new, |((_, before), after)| Spread::of(after, before));
        let Spec { scenario, protocol, .. } = Spec::of(run).unwrap_or_default();
        if let (Some((_, before)), Some(after)) = (&recorded, &mut summary)
            && after.digest == before.digest
            && after.variants.iter().all(|variant| variant.digest == before.digest)
            && after.range.is_none_or(|range| range.total_ns[0] == range.total_ns[1])
            && !scenario.is_as_recorded()
        {
            after.notes.push(NOTHING_CHANGED.to_owned());
        }
        if let (Some((_, before)), Some(after)) = (&recorded, &mut summary)
            && after.variants.iter().any(|variant| shortens_steps_alone(before, variant))
        {
            let has_groups = after.has_other_groups();
            let note = if has_groups { GROUP_SHORTER_ALONE } else { STEPS_SHORTER_ALONE };
            after.notes.push(note.to_owned());
        }
        RunInfo {
            run: run.id,
            permanent_id: Some(catalogue.permanent_id(run.id)),
            trace: trace.name.clone(),
            partial: build::summary(trace).and_then(|summary| summary.partial),
            state: run.state,
            owner: run.owner.clone(),
            scenario: scenario.for_reply(),
            protocol,
            attempt: run.attempt,
            queue_position: waiting.map(|waiting| waiting.position),
            progress,
            error: run.error.clone(),
            simulated_years_per_day: (trace.step_length().zip(summary.as_ref()))
                .and_then(|(length, summary)| length.years_per_day(summary.step_times.mean_ns)),
            summary,
            against_recording,
            spread,
        }
    };
    let mut described = Vec::new();
    for run in runs {
        described.push(describe(run));
    }
    join_all(described).await
}
