//! Following, cancelling and deleting runs.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use ripplecast_api::{ApiError, Deleted, RunId, RunInfo, RunName, Wait};
use ripplecast_control::{Command, Deletable, JobId};
use utoipa_axum::routes;

use super::describe;
use super::{Answer, Routes, deleted, hold, named_run};
use crate::Server;
use crate::auth::Auth;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(get_run, delete_run)).routes(routes!(cancel_run))
}

/// Shows a run. With `wait_ms`, it first waits until the run has ended.
#[utoipa::path(
    get, path = "/v1/runs/{run}", tag = "runs",
    params(("run" = String, Path, description = "A run's id, or a trace's name"), Wait),
    responses((status = OK, description = "The run", body = RunInfo))
)]
async fn get_run(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Path(name): Path<String>,
    Query(wait): Query<Wait>,
) -> Answer<RunInfo> {
    follow(&server, named_run(&server, &caller, &name).await?, wait).await
}

pub(crate) async fn ended(server: &Server, run: RunId) -> Result<(), ApiError> {
    let job = JobId::Run(run);
    server.settled(|catalogue| catalogue.jobs.contains_key(&job).then_some(job)).await
}

pub(super) async fn follow(server: &Server, run: RunId, wait: Wait) -> Answer<RunInfo> {
    hold(server, wait, ended(server, run)).await?;
    Ok(Json(describe::run(server, &server.control.catalogue(), run).await?))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Own {
    /// With it, the run stops only if the submit with this key made it, and no other was given it.
    key: Option<String>,
}

/// Stops a run that is queued or going.
#[utoipa::path(
    post, path = "/v1/runs/{run}/cancel", tag = "runs",
    params(("run" = String, Path, description = "A run's id"), Own),
    responses((status = OK, description = "The cancelled run", body = RunInfo))
)]
async fn cancel_run(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<RunName>,
    Query(Own { key }): Query<Own>,
) -> Answer<RunInfo> {
    by.may_read()?;
    let catalogue = server.control.read().await?;
    let run = catalogue.run_for(&by, catalogue.run_id(name)?)?.id;
    let command = match key {
        Some(key) => Command::WithdrawRun { by, run, key },
        None => Command::CancelRun { by, run },
    };
    server.control.propose(command).await?;
    follow(&server, run, Wait::default()).await
}

/// Deletes a run, and stops it if it is going.
#[utoipa::path(
    delete, path = "/v1/runs/{run}", tag = "runs",
    params(("run" = String, Path, description = "A run's id")),
    responses((status = OK, description = "The run is gone", body = Deleted))
)]
async fn delete_run(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<RunName>,
) -> Answer<Deleted> {
    by.may_read()?;
    let catalogue = server.control.read().await?;
    let run = catalogue.run_id(name)?;
    if !catalogue.is_deleted_for(&by, Deletable::Run(run)) {
        catalogue.run_for(&by, run)?;
    }
    match server.control.propose(Command::DeleteRun { by, run }).await {
        Err(error) if !server.control.catalogue().run_is_deleted(run) => Err(error.into()),
        _ => Ok(deleted(&server, run.to_string()).await),
    }
}
