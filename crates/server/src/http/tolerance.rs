//! Latency tolerance: a search whose tries are ordinary runs.
//!
//! It keeps no state. A repeated search submits the same runs, and so finds them published.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use ripplecast_api::queries::Reply;
use ripplecast_api::{ApiError, LatencyPoint, RunRequest, Tolerance, ToleranceRequest};
use ripplecast_control::Trace;
use ripplecast_sim::LatencySearch;
use ripplecast_trace::Nanos;
use utoipa_axum::routes;

use super::describe::{self, find_run};
use super::runs::ended;
use super::{Answer, Routes};
use crate::auth::{Auth, Caller};
use crate::{Server, build, query, run, upgrade};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(tolerance))
}

/// Finds how much more latency between nodes a job takes before its mean step slows by a share.
///
/// It waits for a few runs, each with another latency.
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
    let catalogue = upgrade::catalogue_for(&server, &caller, &trace).await?;
    let entry = catalogue.find_trace(&caller, &trace)?;
    if build::summary(entry).is_some_and(|summary| summary.nodes < 2) {
        let cause = format!("{trace} ran on one node, so none of its messages crossed the network");
        return Err(ApiError::invalid(cause)
            .cure("try `run --sweep slow-comm.by=10%,50%,100%`")
            .into());
    }
    // Slowdowns are relative to the recording, which may not be published yet.
    let recorded = find_run(&catalogue, &caller, &trace)?;
    ended(&server, recorded).await?;
    let mut reply = query::latency_search(&server, recorded, slowdown_percent / 100.).await?;
    let (search, mut points): (&mut LatencySearch, _) = (&mut reply.body, Vec::new());
    while let Some(latency_ns) = search.next_ns() {
        let point = try_latency(&server, &caller, entry, latency_ns).await?;
        search.add(latency_ns, point.mean_step.change_percent.unwrap_or(0.) / slowdown_percent);
        reply.run = point.run;
        points.push(point);
    }
    points.sort_by_key(|point| point.added_latency_ns);
    let (low_ns, high_ns) = search.bounds_ns();
    let (tolerated_latency_ns, limit_ns) =
        (high_ns.map(|_| Nanos(low_ns)), Nanos(high_ns.unwrap_or(low_ns)));
    let files_may_hide_more = search.files_may_hide_more;
    let body =
        Tolerance { slowdown_percent, tolerated_latency_ns, limit_ns, points, files_may_hide_more };
    Ok(Json(Reply { run: reply.run, trace, partial: reply.partial, body }))
}

async fn try_latency(
    server: &Arc<Server>,
    caller: &Caller,
    trace: &Trace,
    latency_ns: i64,
) -> Result<LatencyPoint, ApiError> {
    let scenario = LatencySearch::scenario(latency_ns);
    let request = RunRequest { trace: trace.name.clone(), scenario, ..RunRequest::default() };
    let id = run::submit_for(server, caller.clone(), trace, request, run::Gives::Figures).await?;
    ended(server, id).await?;
    let run = describe::run(server, &server.control.catalogue(), id).await?;
    let Some(recorded) = run.against_recording else {
        return Err(run.error.unwrap_or_else(|| ApiError::conflict(format!("{id} was cancelled"))));
    };
    Ok(LatencyPoint { added_latency_ns: Nanos(latency_ns), mean_step: recorded.mean_step, run: id })
}
