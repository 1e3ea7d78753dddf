//! Finds the recordings of a `diff --baseline`, and measures the new one against each.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::{ApiError, Label};
use ripplecast_control::Trace;
use ripplecast_diff::{Comparison, Slowdown, TraceSummary};

use super::diff::{Chosen, side, side_bytes};
use super::nodes::{latest_traces, sort_into_jobs, summarise};
use crate::Server;
use crate::auth::Caller;
use crate::memory::{self, Holder};

const READ_AT_ONCE: usize = 4;
/// How many traces a note names.
const NAMED: usize = 3;

pub(super) struct Measured {
    pub slowdown: Slowdown,
    pub typical: Chosen,
    /// On the recordings that could not be compared.
    pub note: Option<String>,
}

/// None in place of a failure, if the trace that was read has been deleted meanwhile.
pub(super) async fn unless_deleted<T>(
    server: &Server,
    trace: &Trace,
    read: Result<T, ApiError>,
) -> Result<Option<T>, ApiError> {
    match read {
        Err(_) if server.control.read().await?.trace_is_deleted(trace.id) => Ok(None),
        read => read.map(Some),
    }
}

/// The traces of each job that has the label, but for the job of `new`. They may differ in their steps.
async fn jobs_with(
    server: &Arc<Server>,
    by: &Caller,
    label: &Label,
    new: &Arc<Trace>,
) -> Result<Vec<Vec<Arc<Trace>>>, ApiError> {
    let mut traces = latest_traces(&*server.control.read().await?, by);
    traces.retain(|trace| {
        label.is_among(&trace.provenance.labels) && trace.chunks_of != new.chunks_of
    });
    let reads = traces.into_iter().map(async |trace| {
        let summary = unless_deleted(server, &trace, summarise(server, by, &trace).await).await?;
        Ok::<_, ApiError>(summary.map(|summary| (trace, summary)))
    });
    let all: Vec<_> =
        stream::iter(Vec::from_iter(reads)).buffered(READ_AT_ONCE).try_collect().await?;
    let mut all = Vec::from_iter(all.into_iter().flatten());
    all.push((new.clone(), summarise(server, by, new).await?));
    let traces = Vec::from_iter(all.iter().map(|(trace, _)| trace.clone()));
    let jobs = sort_into_jobs(server, all.into()).await?;
    let (own, mut of_jobs) = (jobs.job_of(traces.len() - 1), BTreeMap::<_, Vec<_>>::new());
    for (at, trace) in traces.into_iter().enumerate().filter(|(at, _)| jobs.job_of(*at) != own) {
        of_jobs.entry(jobs.job_of(at)).or_default().push(trace);
    }
    let mut of_jobs = Vec::from_iter(of_jobs.into_values());
    of_jobs.sort_by_key(|traces| traces[0].id);
    Ok(of_jobs)
}

/// None if the trace has been deleted meanwhile.
async fn read(
    server: &Arc<Server>,
    by: &Caller,
    trace: &Trace,
) -> Result<Option<(Chosen, TraceSummary)>, ApiError> {
    let read = async {
        let old = Chosen::find(server, by, &trace.name).await?;
        let summary = side(server, by, &old).await?.summary;
        Ok((old, summary))
    };
    let read = unless_deleted(server, trace, read.await).await?;
    Ok(read.filter(|(old, _)| old.trace.id == trace.id))
}

/// A job counts once, by the trace whose steps are most like the new one's. Copies would understate the scatter.
pub(super) async fn measure(
    server: &Arc<Server>,
    by: &Caller,
    label: &Label,
    chosen: &Chosen,
) -> Result<Measured, ApiError> {
    let new = &chosen.trace;
    let earlier = jobs_with(server, by, label, new).await?;
    // NEW's summary, a copy of it, and one of a job as wide.
    let bytes = memory::guess_bytes(server, 3 * side_bytes(server, by, chosen).await?);
    let _holding = memory::hold(server, Holder::Client, "this diff", bytes).await?;
    let own = side(server, by, chosen).await?.summary;
    let (mut samples, mut sampled, mut unlike) = (Vec::new(), Vec::new(), Vec::new());
    for traces in earlier {
        let (mut each, mut unlike_name) = (Vec::new(), None);
        for trace in traces {
            let mut sample = None;
            if trace.header.ranks == new.header.ranks {
                let Some((old, summary)) = read(server, by, &trace).await? else { continue };
                let (summaries, name) = ([summary, own.clone()], trace.name.clone());
                let compare = move || {
                    let comparison = Comparison::new(summaries).ok()?;
                    Some((comparison.unlikeness(), comparison.sample(name), old))
                };
                sample = server.compute(compare).await;
            }
            unlike_name.get_or_insert(trace.name.clone());
            each.extend(sample);
        }
        match each.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((_, sample, old)) => {
                samples.push(sample);
                sampled.push(old);
            }
            None => unlike.extend(unlike_name),
        }
    }
    let more = unlike.len().checked_sub(NAMED + 1).map(|more| format!("and {} more", more + 1));
    let named = Vec::from_iter(unlike.iter().take(NAMED).cloned().chain(more)).join(", ");
    let note = (!unlike.is_empty()).then(|| {
        format!("Left out of the baseline, since they have other ranks or no like steps: {named}.")
    });
    if samples.is_empty() {
        let cause =
            format!("no other recording with the label {label} can be compared with {}", new.name);
        return Err(ApiError::invalid(match note {
            Some(_) => format!("{cause}: {named} have other ranks or no like steps"),
            None => cause,
        })
        .cure(format!("record the same job a few times with `--label {label}`")));
    }
    let slowdown = Slowdown::new(samples);
    let typical = sampled.into_iter().find(|old| old.trace.name == slowdown.typical());
    Ok(Measured { typical: typical.expect("it was sampled"), slowdown, note })
}
