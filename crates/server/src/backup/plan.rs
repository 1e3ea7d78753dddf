//! Which stored data a catalogue refers to.

use std::collections::BTreeMap;

use ripplecast_api::backup::{BackupPlan, Holding};
use ripplecast_api::{ApiError, RunId, TraceId};
use ripplecast_control::{Catalogue, Run, Trace};
use ripplecast_store::Owner;
use ripplecast_store::backup::{Expected, pages};
use ripplecast_trace::ChunkHash;

use super::{encode, owner_name};
use crate::{Server, build, run};

fn mark(bytes: &[u8]) -> Option<[u8; 16]> {
    (!bytes.is_empty()).then(|| ChunkHash::of(bytes).0)
}

/// By seal, the traces that have their chunks or their manifests under `owner`.
fn readers(catalogue: &Catalogue, owner: Owner) -> BTreeMap<&[u8], &Trace> {
    let reads = |trace: &&Trace| {
        trace.has_events()
            && [trace.chunks_of, trace.listed_under()].iter().any(|id| Owner::Trace(id.0) == owner)
    };
    let traces = catalogue.traces.with_offspring(TraceId(owner.id())).map(|trace| &**trace);
    traces
        .filter(|trace| !trace.is_temporary())
        .filter(reads)
        .map(|trace| (&*trace.seal, trace))
        .collect()
}

/// What is stored under `id`, which is the trace's own or that of its chunks or manifests.
fn trace_holding(catalogue: &Catalogue, trace: &Trace, id: TraceId) -> Holding {
    let seals = Vec::from_iter(readers(catalogue, Owner::Trace(id.0)).into_keys());
    let ranks = if seals.is_empty() { 0 } else { trace.header.ranks };
    let sealed = mark(&seals.concat()).filter(|_| seals.iter().all(|seal| !seal.is_empty()));
    // The first page has its blobs too, and any that matters is reached from these.
    let results =
        Vec::from_iter(trace.recordings().map(|id| Some(catalogue.runs.get(&id)?.result.clone())));
    let first = mark(&encode(&(trace, results, sealed))).filter(|_| sealed.is_some() || ranks == 0);
    let marks = (0..pages(ranks)).map(|page| if page == 0 { first } else { sealed });
    Holding {
        owner: owner_name(Owner::Trace(id.0)),
        name: format!("the trace {:?}", trace.name),
        pages: marks.collect(),
        part_of: Some(owner_name(Owner::Summary(id.0))),
        is_listed: id == trace.id,
    }
}

fn run_holding(catalogue: &Catalogue, run: &Run) -> Holding {
    let is_recording = catalogue.traces[&run.trace].recordings().any(|id| id == run.id);
    Holding {
        owner: owner_name(catalogue.run_owner(run.id)),
        name: run.id.to_string(),
        // A run that is not published starts over after a restore.
        pages: Vec::from_iter(mark(&run.result).map(Some)),
        part_of: is_recording.then(|| owner_name(Owner::Trace(run.trace.0))),
        is_listed: true,
    }
}

fn summary_holding(trace: &Trace) -> Option<Holding> {
    let blob = trace.summary.as_ref()?.blob;
    Some(Holding {
        owner: owner_name(blob.owner),
        name: format!("the summary of the trace {:?}", trace.name),
        pages: vec![Some(blob.hash.0)],
        part_of: None,
        is_listed: true,
    })
}

pub(super) fn plan(catalogue: &Catalogue) -> BackupPlan {
    let (catalogue, mut traces) = (&catalogue.without_temporary_snapshots(), BTreeMap::new());
    for trace in catalogue.traces.values().filter(|trace| trace.has_events()) {
        traces.insert(trace.id, trace_holding(catalogue, trace, trace.id));
        for id in trace.stored_under() {
            traces.entry(id).or_insert_with(|| trace_holding(catalogue, trace, id));
        }
    }
    let runs = catalogue.runs.values().map(|run| run_holding(catalogue, &run));
    let summaries = catalogue.traces.values().filter_map(|trace| summary_holding(trace));
    BackupPlan {
        history: Vec::from_iter(catalogue.latest_ids().map(owner_name)).join(","),
        traces: catalogue.traces.len() as u64,
        published_runs: catalogue.runs.counts().published,
        holdings: traces.into_values().chain(runs).chain(summaries).collect(),
        catalogue: catalogue.for_backup().into(),
    }
}

/// The records of `owner` that the catalogue names, so that a backup fails if they are lost.
pub(super) async fn expected(
    server: &Server,
    catalogue: &Catalogue,
    owner: Owner,
    page: u32,
) -> Result<Expected, ApiError> {
    if !catalogue.has_issued(owner) || catalogue.may_free(owner) {
        return Err(ApiError::not_found(format!("{owner} has been deleted")));
    }
    let (mut expected, mut runs) = (Expected::default(), Vec::new());
    match (owner, catalogue.traces.get(&TraceId(owner.id()))) {
        (Owner::Run(_), _) => runs.push(RunId(owner.number())),
        (Owner::Trace(_), Some(trace)) if page == 0 && trace.has_events() => {
            expected.blobs = build::blobs(server, trace).await?;
            runs.extend(trace.recordings());
        }
        (Owner::Trace(_), _) => {}
        (Owner::Summary(_), trace) => {
            expected.blobs.extend(trace.and_then(|trace| Some(trace.summary.as_ref()?.blob)));
        }
    }
    for run in
        runs.iter().filter_map(|id| catalogue.runs.get(id)).filter(|it| !it.result.is_empty())
    {
        expected.blobs.extend(run::blobs(server, &run).await?);
    }
    for trace in readers(catalogue, owner).into_values() {
        if trace.seal.is_empty() {
            expected.is_open = true;
        } else {
            expected.sealed.push(server.open_trace(trace).await?);
        }
    }
    Ok(expected)
}
