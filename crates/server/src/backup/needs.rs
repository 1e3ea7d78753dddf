//! The blobs that traces and runs need. A page's mark, its listing and `--check` all go by these.

use std::collections::BTreeMap;

use ripplecast_api::backup::Holding;
use ripplecast_api::{ApiError, RunId, RunState, TraceId};
use ripplecast_control::{Catalogue, Trace};
use ripplecast_store::Owner;
use ripplecast_store::backup::{Expected, Need};

use super::{parse_owner, plan};
use crate::{Server, build, collect, run, topology};

/// The traces that keep `owner` from being freed. No other can rely on anything under it.
pub(super) fn keepers(catalogue: &Catalogue, owner: Owner) -> impl Iterator<Item = &Trace> {
    let keeps = move |trace: &&Trace| {
        trace.has_events() && trace.stored_under().iter().any(|id| Owner::Trace(id.0) == owner)
    };
    let traces = catalogue.traces.with_offspring(TraceId(owner.id())).map(|trace| &**trace);
    traces.filter(|trace| !trace.is_temporary()).filter(keeps)
}

/// The blobs from which each one that matters under `owner` is reached. Some lie under others.
pub(super) fn under(catalogue: &Catalogue, owner: Owner) -> Vec<Result<Need, ApiError>> {
    match owner {
        Owner::Trace(_) => {
            keepers(catalogue, owner).flat_map(|it| of(catalogue, Owner::Trace(it.id.0))).collect()
        }
        Owner::Run(_) | Owner::Summary(_) => of(catalogue, owner),
    }
}

/// The blobs that the catalogue names for one trace, run or summary.
pub(super) fn of(catalogue: &Catalogue, owner: Owner) -> Vec<Result<Need, ApiError>> {
    let of_run = |id| run::need(catalogue, &*catalogue.runs.get(&id)?);
    match (owner, catalogue.traces.get(&TraceId(owner.id()))) {
        (Owner::Run(_), _) => Vec::from_iter(of_run(RunId(owner.number()))),
        (Owner::Trace(_), Some(trace)) if trace.has_events() => {
            let seal = collect::seal_of(trace).map(|seal| Ok(seal.root.into()));
            let runs = trace.recordings().filter_map(of_run);
            seal.into_iter().chain(build::needs(trace)).chain(runs).collect()
        }
        (Owner::Summary(_), Some(trace)) => {
            trace.summary.iter().map(|it| Ok(it.blob.into())).collect()
        }
        _ => Vec::new(),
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
    let mut expected = Expected::default();
    let needs = if page == 0 { under(catalogue, owner) } else { Vec::new() };
    for need in needs {
        let Need { blob, refers_to } = need?;
        expected.blobs.push(blob);
        if let Some(refers_to) = refers_to {
            let bytes = match server.store.get(&blob).await {
                // A snapshot may be deleted at any time, and the job's owner then stays.
                Err(_)
                    if blob.owner != owner && server.control.read().await?.may_free(blob.owner) =>
                {
                    continue;
                }
                read => read?,
            };
            expected.blobs.extend(server.compute(move || refers_to(&bytes)).await?);
        }
    }
    for trace in plan::readers(catalogue, owner).into_values() {
        if trace.seal.is_empty() {
            expected.is_open = true;
        } else {
            expected.sealed.push(server.open_trace(trace).await?);
        }
    }
    Ok(expected)
}

/// What a backup must have, if its restore is to lack nothing.
pub struct BackupContents {
    pub holdings: Vec<Holding>,
    /// Each with what users know its trace or run by.
    pub needs: Vec<(String, Need)>,
    /// By the name of a trace that has no topology in it, the runs that rest on one.
    pub runs_without_topology: BTreeMap<String, Vec<RunId>>,
    /// Whether any that traces had may have been left out.
    pub lacks_topologies: bool,
}

impl BackupContents {
    /// From its catalogue, and the owners that were deleted while it was taken.
    pub fn of(catalogue: &[u8], deleted: &[String]) -> Result<Self, ApiError> {
        let deleted = deleted.iter().map(|it| parse_owner(it)).collect::<Result<Vec<_>, _>>()?;
        let lacks_topologies = Catalogue::backup_lacks_topologies(catalogue);
        let catalogue = Catalogue::of_backup(catalogue, &deleted)?;
        let (holdings, mut needs) = (plan::holdings(&catalogue), Vec::new());
        for Holding { owner, name, .. } in &holdings {
            for need in of(&catalogue, parse_owner(owner)?) {
                needs.push((name.clone(), need?));
            }
        }
        let mut runs_without_topology = BTreeMap::<_, Vec<_>>::new();
        for run in catalogue.runs.values().filter(|run| run.submission.spec.contains("switch")) {
            let trace = &catalogue.traces[&run.trace];
            if (run.state == RunState::Published || !run.state.is_final())
                && run::Spec::of(&run).is_ok_and(|spec| topology::is_needed_by(&spec.scenario))
                && catalogue.topology_of(trace).is_none()
            {
                runs_without_topology.entry(trace.name.clone()).or_default().push(run.id);
            }
        }
        Ok(Self { holdings, needs, runs_without_topology, lacks_topologies })
    }
}
