//! Following and deleting traces.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use ripplecast_api::{
    ApiError, Deleted, ErrorKind, RestepRequest, SnapshotRequest, TraceId, TraceInfo, TraceState,
    Wait,
};
use ripplecast_control::{Command, Deletable, Derivation, JobId, Opening};
use ripplecast_trace::StepLength;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::describe;
use super::{Answer, Routes, deleted, hold};
use crate::auth::Auth;
use crate::collect::{build_needs, seal_of};
use crate::{Server, upgrade};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(restep))
        .routes(routes!(take_snapshot))
        .routes(routes!(get_trace, delete_trace))
}

/// Shows a trace with its health report.
///
/// With `wait_ms`, it first waits until the as-recorded run has ended or the trace has failed.
#[utoipa::path(
    get, path = "/v1/traces/{name}", tag = "traces",
    params(("name" = String, Path), Wait),
    responses((status = OK, description = "The trace", body = TraceInfo))
)]
async fn get_trace(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Path(name): Path<String>,
    Query(wait): Query<Wait>,
) -> Answer<TraceInfo> {
    caller.may_follow(&name)?;
    let catalogue = server.control.read().await?;
    let id = catalogue.find_trace(&caller, &name)?.id;
    if wait.wait_ms.is_some() {
        upgrade::start(&server, catalogue.trace(id)?).await?;
    }
    let settled = server.settled(|catalogue| {
        let trace = catalogue.traces.get(&id)?;
        let upload = (trace.state == TraceState::Uploading).then_some(JobId::Build(id));
        upload.or(catalogue.pending_job(trace))
    });
    hold(&server, wait, settled).await?;
    let catalogue = server.control.catalogue();
    Ok(Json(describe::trace(&server, &catalogue, catalogue.trace(id)?).await))
}

/// Makes a new trace with this one's events and other steps, and queues its build.
///
/// The two share their chunks, and either may be deleted. Repeating the call changes nothing.
#[utoipa::path(
    post, path = "/v1/traces/{name}/restep", tag = "traces",
    params(("name" = String, Path)), request_body = RestepRequest,
    responses((status = OK, description = "The new trace", body = TraceInfo))
)]
async fn restep(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(source): Path<String>,
    Json(RestepRequest { name, steps, first_step, topology, step_length }): Json<RestepRequest>,
) -> Answer<TraceInfo> {
    by.may_read()?;
    ripplecast_api::check_trace_name(&name)?;
    let keeps_steps = steps.is_none();
    if keeps_steps && first_step.is_some() {
        let refusal = ApiError::invalid("steps that are kept keep their numbers");
        return Err(refusal.cure("give `steps`, or leave `first_step` out").into());
    }
    let steps = steps.unwrap_or(ripplecast_trace::StepChoice::Pattern);
    steps.check().map_err(ApiError::invalid)?;
    let catalogue = server.control.read().await?;
    let source = catalogue.find_trace(&by, &source)?;
    crate::topology::check(&server, topology.as_ref()).await?;
    let command =
        if name == source.name && keeps_steps && step_length.is_none() && topology.is_some() {
            // It only joins the trace, so that one with no topology gets its first.
            let opening = Opening {
                name,
                header: source.header.clone(),
                maker: source.maker,
                forgets_steps: false,
            };
            Command::OpenTrace { by: by.clone(), opening }
        } else {
            let needs = build_needs(&server, &seal_of(source)?);
            let derivation = Derivation { from: source.id, name, steps, first_step, needs };
            let step_length = step_length.map(|text| text.parse::<StepLength>()).transpose();
            let kept_length = source.step_length().filter(|_| keeps_steps);
            let step_length = step_length
                .map_err(ApiError::invalid)?
                .or(kept_length)
                .map(|length| length.to_string());
            if keeps_steps || step_length.is_some() || source.step_length().is_some() {
                crate::topology::check_protocol(&server, "keep steps or change their length")
                    .await?;
                Command::DeriveTimedTrace { by: by.clone(), derivation, step_length, keeps_steps }
            } else {
                Command::DeriveTrace { by: by.clone(), derivation }
            }
        };
    let topology = topology.or_else(|| catalogue.topology_of(source).as_deref().map(str::to_owned));
    let id = crate::topology::propose(&server, &by, command, topology).await?;
    let catalogue = server.control.catalogue();
    Ok(Json(describe::trace(&server, &catalogue, catalogue.trace(id)?).await))
}

/// Keeps the complete steps of an open trace as a new trace, and queues its build.
///
/// It has all that was acknowledged before the call, up to the last step that every rank has
/// finished. The two share their chunks, and either may be deleted.
#[utoipa::path(
    post, path = "/v1/traces/{name}/snapshots", tag = "traces",
    params(("name" = String, Path)), request_body = SnapshotRequest,
    responses((status = OK, description = "The snapshot", body = TraceInfo))
)]
async fn take_snapshot(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(source): Path<String>,
    Json(request): Json<SnapshotRequest>,
) -> Answer<TraceInfo> {
    by.may_read()?;
    let catalogue = server.control.read().await?;
    let source = catalogue.find_trace(&by, &source)?;
    let id = crate::snapshot::take(&server, by, source, request).await?;
    let catalogue = server.control.catalogue();
    Ok(Json(describe::trace(&server, &catalogue, catalogue.trace(id)?).await))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Which {
    /// The trace's id. With it, a repeated call succeeds, and spares a newer trace of that name.
    /// It is needed unless the call has the header `Ripplecast-Version`.
    id: Option<TraceId>,
}

/// Deletes a trace and all its runs.
#[utoipa::path(
    delete, path = "/v1/traces/{name}", tag = "traces",
    params(("name" = String, Path), Which),
    responses((status = OK, description = "The trace is gone", body = Deleted))
)]
async fn delete_trace(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<String>,
    Query(Which { id }): Query<Which>,
) -> Answer<Deleted> {
    by.may_read()?;
    let catalogue = server.control.read().await?;
    let id = id.map(|id| catalogue.full_id(id));
    if id.is_some_and(|id| catalogue.is_deleted_for(&by, Deletable::Trace(id))) {
        return Ok(Json(Deleted { deleted: name }));
    }
    let (trace, shown) = catalogue.find_trace(&by, &name).map(|it| (it.id, it.public_id()))?;
    if id.is_some_and(|id| id != trace) {
        return Err(ApiError::conflict(format!("the trace {name:?} has the id {shown}")).into());
    }
    if id.is_none() && by.is_undated {
        let cure = format!("add the trace's id, as in DELETE /v1/traces/{name}?id={shown}");
        return Err(ApiError::undated("delete a newer trace of that name", Some(cure)).into());
    }
    match server.control.propose(Command::DeleteTrace { by, trace }).await {
        Err(error) if error.kind != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(deleted(&server, name).await),
    }
}
