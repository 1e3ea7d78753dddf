//! Finds the recordings of a `diff --baseline`, and measures the new one against each.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::{ApiError, Label};
use ripplecast_control::Trace;
use ripplecast_diff::{Comparison, Slowdown};

use super::diff::{side, side_bytes, trace_name};
use super::nodes::{latest_traces, sort_into_jobs, summarise};
use crate::Server;
use crate::auth::Caller;
use crate::memory::{self, Holder};

const READ_AT_ONCE: usize = 4;
/// How many traces a note names.
const NAMED: usize = 3;

/// One trace for each job that has the label, but for the job of `new`. Copies would understate the scatter.
async fn jobs_with(
    server: &Arc<Server>,
    by: &Caller,
    label: &Label,
    new: &str,
) -> Result<(Arc<Trace>, Vec<Arc<Trace>>), ApiError> {
    let catalogue = server.control.read().await?;
    let new = catalogue.find_trace(by, new)?.clone();
    let mut traces = latest_traces(&catalogue, by);
    drop(catalogue);
    traces.retain(|trace| {
        label.is_among(&trace.provenance.labels) && trace.chunks_of != new.chunks_of
    });
    traces.push(new.clone());
    let reads = traces
        .into_iter()
        .map(async |trace| summarise(server, by, &trace).await.map(|summary| (trace, summary)));
    let all: Vec<_> =
        stream::iter(Vec::from_iter(reads)).buffered(READ_AT_ONCE).try_collect().await?;
    let traces = Vec::from_iter(all.iter().map(|(trace, _)| trace.clone()));
    let jobs = sort_into_jobs(server, all.into()).await?;
    let mut seen = std::collections::BTreeSet::from([jobs.job_of(traces.len() - 1)]);
    let firsts = traces.into_iter().enumerate().filter(|(at, _)| seen.insert(jobs.job_of(*at)));
    Ok((new, firsts.map(|(_, trace)| trace).collect()))
}

/// Gives the slowdown, and a note on the recordings that could not be compared.
pub(super) async fn measure(
    server: &Arc<Server>,
    by: &Caller,
    label: &Label,
    new: &str,
) -> Result<(Slowdown, Option<String>), ApiError> {
    let (new, earlier) = jobs_with(server, by, label, &trace_name(server, by, new).await?).await?;
    // NEW's summary, a copy of it, and one of a job as wide.
    let bytes = memory::guess_bytes(server, 3 * side_bytes(server, by, &new.name).await?);
    let _holding = memory::hold(server, Holder::Client, "this diff", bytes).await?;
    let own = side(server, by, &new.name).await?.summary;
    let (mut samples, mut unlike) = (Vec::new(), Vec::new());
    for trace in earlier {
        let mut steps = None;
        if trace.header.ranks == new.header.ranks {
            let summaries = [side(server, by, &trace.name).await?.summary, own.clone()];
            let name = trace.name.clone();
            steps =
                server.compute(move || Some(Comparison::new(summaries).ok()?.sample(name))).await;
        }
        match steps {
            Some(sample) => samples.push(sample),
            None => unlike.push(trace.name.clone()),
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
    Ok((Slowdown::new(samples), note))
}
