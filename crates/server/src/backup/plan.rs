//! Which stored data a catalogue refers to.

use std::collections::BTreeMap;

use ripplecast_api::TraceId;
use ripplecast_api::backup::{BackupPlan, Holding};
use ripplecast_control::{Catalogue, Run, Trace};
use ripplecast_store::Owner;
use ripplecast_store::backup::pages;
use ripplecast_trace::ChunkHash;

use super::{encode, needs};

fn mark(bytes: &[u8]) -> Option<[u8; 16]> {
    (!bytes.is_empty()).then(|| ChunkHash::of(bytes).0)
}

/// By seal, the traces that have their chunks or their manifests under `owner`.
pub(super) fn readers(catalogue: &Catalogue, owner: Owner) -> BTreeMap<&[u8], &Trace> {
    let reads = |trace: &&Trace| {
        [trace.chunks_of, trace.listed_under()].iter().any(|id| Owner::Trace(id.0) == owner)
    };
    needs::keepers(catalogue, owner).filter(reads).map(|trace| (&*trace.seal, trace)).collect()
}

/// What is stored under `id`, which is the trace's own or that of its chunks or manifests.
fn trace_holding(catalogue: &Catalogue, trace: &Trace, id: TraceId) -> Holding {
    let seals = Vec::from_iter(readers(catalogue, Owner::Trace(id.0)).into_keys());
    let ranks = if seals.is_empty() { 0 } else { trace.header.ranks };
    let sealed = mark(&seals.concat()).filter(|_| seals.iter().all(|seal| !seal.is_empty()));
    // The first page has its blobs too, and any that matters is reached from these.
    let roots =
        needs::under(catalogue, Owner::Trace(id.0)).into_iter().map(|need| Some(need.ok()?.blob));
    let first =
        mark(&encode(&(Vec::from_iter(roots), sealed))).filter(|_| sealed.is_some() || ranks == 0);
    let marks = (0..pages(ranks)).map(|page| if page == 0 { first } else { sealed });
    Holding {
        owner: Owner::Trace(id.0).name_in_backups(),
        name: format!("the trace {:?}", trace.name),
        pages: marks.collect(),
        part_of: Some(Owner::Summary(id.0).name_in_backups()),
        is_listed: id == trace.id,
    }
}

fn run_holding(catalogue: &Catalogue, run: &Run) -> Holding {
    let is_recording = catalogue.traces[&run.trace].recordings().any(|id| id == run.id);
    Holding {
        owner: catalogue.run_owner(run.id).name_in_backups(),
        name: run.id.to_string(),
        // A run that is not published starts over after a restore.
        pages: Vec::from_iter(mark(&run.result).map(Some)),
        part_of: is_recording.then(|| Owner::Trace(run.trace.0).name_in_backups()),
        is_listed: true,
    }
}

fn summary_holding(trace: &Trace) -> Option<Holding> {
    let blob = trace.summary.as_ref()?.blob;
    Some(Holding {
        owner: blob.owner.name_in_backups(),
        name: format!("the summary of the trace {:?}", trace.name),
        pages: vec![Some(blob.hash.0)],
        part_of: None,
        is_listed: true,
    })
}

pub(super) fn holdings(catalogue: &Catalogue) -> Vec<Holding> {
    let mut traces = BTreeMap::new();
    for trace in catalogue.traces.values().filter(|trace| trace.has_events()) {
        traces.insert(trace.id, trace_holding(catalogue, trace, trace.id));
        for id in trace.stored_under() {
            traces.entry(id).or_insert_with(|| trace_holding(catalogue, trace, id));
        }
    }
    let runs = catalogue.runs.values().map(|run| run_holding(catalogue, &run));
    let summaries = catalogue.traces.values().filter_map(|trace| summary_holding(trace));
    traces.into_values().chain(runs).chain(summaries).collect()
}

pub(super) fn plan(catalogue: &Catalogue, cluster: String) -> BackupPlan {
    let catalogue = &catalogue.without_temporary_snapshots();
    BackupPlan {
        history: Vec::from_iter(catalogue.latest_ids().map(Owner::name_in_backups)).join(","),
        traces: catalogue.traces.len() as u64,
        published_runs: catalogue.runs.counts().published,
        holdings: holdings(catalogue),
        catalogue: catalogue.for_backup().into(),
        cluster,
        restored_from: catalogue.restored_from(),
    }
}
