//! Watching a running job.
//!
//! Any server takes the call and forwards it to the job's *owner*, a holder of its first ranks, so all watchers of a job share
//! one [follower](follow), and many jobs spread over the cluster. A follower starts with the first
//! call and ends soon after the last. It holds nothing that the chunks and the catalogue do not
//! give again, so after a failure the next holder simply starts one.

mod account;
mod ahead;
mod analysis;
mod crew;
mod disk;
mod examiners;
mod follow;
pub(crate) mod gauges;
mod holders;
mod looks;
mod planner;
mod pulse;
pub(crate) mod reports;
mod saves;
mod status;
mod steps;
mod tasks;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use ripplecast_api::watch::{JobStatus, WatchQuery};
use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Haste;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_trace::Step;
use serde::{Deserialize, Serialize};
use utoipa_axum::routes;

pub(crate) use self::follow::Followers;
use crate::Server;
use crate::auth::LocalAuth;
use crate::calls::NO_TIMEOUT;
use crate::http::{Failure, Routes};
use crate::query::route::{ask_in_turn, silence};

const MAX_WAIT_MS: u64 = 60_000;

/// Asks for a [`JobStatus`] in JSON.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Look {
    trace: TraceId,
    /// Of a catalogue that has the trace.
    version: u64,
    wait_ms: u64,
    after_step: Option<Step>,
}

impl Request for Look {
    const NAME: &'static str = "watch.look";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

pub(crate) fn register(server: &Arc<Server>) {
    reports::register(server);
    tasks::register(server);
    examiners::register(server);
    gauges::register(server);
    // A home shares its cores with the job, or with others on a login node.
    if !server.config.embedded {
        server.spawn(ahead::keep_building(server.clone()));
    }
    server.handle(|server, _, request: Look| async move { look(&server, request).await });
}

pub(crate) fn routes() -> Routes {
    Routes::new().routes(routes!(watch))
}

/// Says how a job is doing: its step and trend, what it loses now, and whether it is stuck.
///
/// Its steps are analysed for as long as it is called at least once a minute. With `wait_ms`, it first
/// waits until `is_preparing` is false or the job is stuck.
#[utoipa::path(
    get, path = "/v1/traces/{name}/watch", tag = "traces",
    params(("name" = String, Path), WatchQuery),
    responses((status = OK, description = "The job's status", body = JobStatus))
)]
async fn watch(
    State(server): State<Arc<Server>>,
    LocalAuth(caller): LocalAuth,
    Path(name): Path<String>,
    Query(WatchQuery { wait_ms, after_step }): Query<WatchQuery>,
) -> Result<Response, Failure> {
    // Every watcher asks each second. One slow read serves for both its token and its job.
    let catalogue = server.control.read_with(Haste::Routine).await?;
    let caller = match caller.token {
        Some(token) => catalogue.caller(token, server.control.time().earliest)?,
        None => caller,
    };
    caller.may_read()?;
    let trace = catalogue.find_trace(&caller, &name)?;
    trace.check_has_events()?;
    if let Some(snapshot) = &trace.snapshot {
        let refusal = ApiError::invalid(format!("{name:?} is a snapshot, which never changes"));
        return Err(refusal.cure(format!("watch its job, {}", snapshot.of)).into());
    }
    let wait_ms = wait_ms.unwrap_or(0).min(MAX_WAIT_MS);
    let request = Look { trace: trace.id, version: catalogue.version, wait_ms, after_step };
    let owners = crew::owners(&server, trace);
    let ask = async |id| match id == server.id {
        true => look(&server, request).await,
        false => server.net.call(id, &request, NO_TIMEOUT).await?,
    };
    let (is_silent, is_slow) = (|id| silence(&server, id), |_| std::future::pending());
    let Payload(json) = ask_in_turn((&owners, 0), server.id, &ask, is_silent, is_slow).await?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}

async fn look(server: &Arc<Server>, request: Look) -> Result<Payload, ApiError> {
    let Look { trace, version, wait_ms, after_step } = request;
    server.control.reach(version).await?;
    let status = follow::status(server, trace, Duration::from_millis(wait_ms), after_step).await?;
    Ok(Payload(serde_json::to_vec(&status).map_err(ApiError::internal)?.into()))
}
