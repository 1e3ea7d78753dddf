//! Submitting scenarios, and the two that take a question first: removing a stall, and tolerance.
//!
//! Neither keeps any state. A repeated search submits the same runs, and so finds them published.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ripplecast_api::queries::{Reply, Verdict, WhyQuery};
use ripplecast_api::{
    ApiError, Change, LatencyPoint, RunId, RunInfo, RunRequest, StallAt, Tolerance,
    ToleranceRequest, Wait,
};
use ripplecast_blame::Removal;
use ripplecast_control::Trace;
use ripplecast_sim::Sweep;
use ripplecast_trace::Nanos;
use utoipa_axum::routes;

use super::describe::{self, find_run};
use super::runs::{ended, follow};
use super::{Answer, Routes};
use crate::auth::{Auth, Caller};
use crate::{Server, build, query, run, upgrade};

const MAX_REMOVED_STALLS: usize = 100;
/// One sweep's worth of added latencies, from 10 ns to 100 ms.
const FIRST_LATENCIES_NS: [i64; 8] =
    [10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
/// The search ends once it knows the latency to one part in this many.
const PRECISION: i64 = 50;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(submit_run)).routes(routes!(tolerance))
}

/// Queues a run, or finds an identical one. With `wait_ms`, it then waits until the run has ended.
#[utoipa::path(
    post, path = "/v1/runs", tag = "runs",
    params(Wait), request_body = RunRequest,
    responses((status = OK, description = "The run", body = RunInfo))
)]
async fn submit_run(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(wait): Query<Wait>,
    Json(mut request): Json<RunRequest>,
) -> Answer<RunInfo> {
    caller.may_read()?;
    let catalogue = upgrade::catalogue_for(&server, &request.trace).await?;
    let trace = describe::find_trace(&catalogue, &request.trace)?;
    let stalls = std::mem::take(&mut request.remove_stalls);
    if stalls.len() > MAX_REMOVED_STALLS {
        return Err(ApiError::invalid(format!(
            "a run removes at most {MAX_REMOVED_STALLS} stalls"
        ))
        .into());
    }
    let mut removed = BTreeSet::new();
    for stall in stalls {
        for removal in removal(&server, find_run(&catalogue, &request.trace)?, stall).await? {
            // One origin may lie behind several stalls, and must be taken out only once.
            if removed.insert(removal.place()) {
                removal.add_to(&mut request.scenario);
            }
        }
    }
    follow(&server, run::submit(&server, caller, trace, request).await?, wait).await
}

/// The changes that take a stall's origin and its companions out of the recording.
async fn removal(
    server: &Arc<Server>,
    recorded: RunId,
    stall: StallAt,
) -> Result<Vec<Removal>, ApiError> {
    let question = WhyQuery {
        step: stall.step,
        rank: stall.rank,
        group: stall.group,
        offset: None,
        limit: Some(1),
    };
    let why = query::why(server, recorded, question).await?.body;
    match why.verdict {
        _ if !why.removal.is_empty() => Ok(why.removal),
        Verdict::Origin | Verdict::Undecided => Err(ApiError::invalid(format!(
            "too many ranks stalled in step {} to remove them all",
            stall.step
        ))
        .cure("try --slow-comm or --slow-compute with that step and a negative share")),
        _ => Err(ApiError::invalid(format!("step {} has no single origin to remove", stall.step))
            .cure("`ripplecast stalls` lists the stalls that have one")),
    }
}

/// Finds how much more latency between nodes a job takes before its mean step slows by a share.
///
/// It waits for a few runs, each a sweep of the latency.
#[utoipa::path(
    post, path = "/v1/tolerance", tag = "runs",
    request_body = ToleranceRequest,
    responses((status = OK, description = "The latency, and the last run", body = Reply<Tolerance>))
)]
async fn tolerance(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Json(ToleranceRequest { trace, slowdown_percent }): Json<ToleranceRequest>,
) -> Answer<Reply<Tolerance>> {
    caller.may_read()?;
    let slowdown_percent = slowdown_percent.unwrap_or(1.);
    if slowdown_percent <= 0. {
        return Err(ApiError::invalid("the slowdown must be more than 0%").into());
    }
    let catalogue = upgrade::catalogue_for(&server, &trace).await?;
    let entry = describe::find_trace(&catalogue, &trace)?;
    if build::summary(entry).is_some_and(|summary| summary.nodes < 2) {
        let cause = format!("{trace} ran on one node, so none of its messages crossed the network");
        return Err(ApiError::invalid(cause)
            .cure("try `run --sweep slow-comm.by=10%,50%,100%`")
            .into());
    }
    // Slowdowns are relative to the recording, which may not be published yet.
    ended(&server, find_run(&catalogue, &trace)?).await?;
    let mut points = Vec::new();
    let mut latencies_ns = FIRST_LATENCIES_NS.to_vec();
    loop {
        let run = sweep(&server, &caller, entry, &latencies_ns, &mut points).await?;
        points.sort_by_key(|point| point.added_latency_ns);
        let too_slow =
            |point: &LatencyPoint| point.mean_step.change_percent > Some(slowdown_percent);
        let (tolerated, limit) = match points.iter().position(too_slow) {
            Some(0) => (Some(0), points[0].added_latency_ns.0),
            Some(first) => {
                (Some(points[first - 1].added_latency_ns.0), points[first].added_latency_ns.0)
            }
            None => (None, FIRST_LATENCIES_NS[7]),
        };
        latencies_ns = tolerated.map_or_else(Vec::new, |low| between(low, limit));
        if latencies_ns.is_empty() {
            let (tolerated_latency_ns, limit_ns) = (tolerated.map(Nanos), Nanos(limit));
            let body = Tolerance { slowdown_percent, tolerated_latency_ns, limit_ns, points };
            return Ok(Json(Reply { run: run.run, trace, partial: run.partial, body }));
        }
    }
}

/// The next latencies to try, strictly between two. None if those are close enough.
fn between(low_ns: i64, high_ns: i64) -> Vec<i64> {
    let width_ns = high_ns - low_ns;
    if width_ns * PRECISION <= low_ns {
        return Vec::new();
    }
    let pieces = width_ns.min(9);
    (1..pieces).map(|piece| low_ns + width_ns * piece / pieces).collect()
}

async fn sweep(
    server: &Arc<Server>,
    caller: &Caller,
    trace: &Trace,
    latencies_ns: &[i64],
    points: &mut Vec<LatencyPoint>,
) -> Result<RunInfo, ApiError> {
    let mut request = RunRequest { trace: trace.name.clone(), ..RunRequest::default() };
    let values = latencies_ns.iter().map(|ns| format!("+{ns}ns")).collect();
    request.scenario.sweep = Some(Sweep { setting: "network.latency".into(), values });
    let id = run::submit(server, caller.clone(), trace, request).await?;
    ended(server, id).await?;
    let run = describe::run(server, &server.control.catalogue(), id).await?;
    let (Some(summary), Some(recorded)) = (&run.summary, &run.against_recording) else {
        return Err(run.error.unwrap_or_else(|| ApiError::conflict(format!("{id} was cancelled"))));
    };
    points.extend(latencies_ns.iter().zip(&summary.variants).map(|(&ns, variant)| LatencyPoint {
        added_latency_ns: Nanos(ns),
        mean_step: Change::new(recorded.mean_step.base_ns, variant.step_times.mean_ns),
        run: id,
    }));
    Ok(run)
}
