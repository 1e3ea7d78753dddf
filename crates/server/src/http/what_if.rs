//! Submitting scenarios. One that removes a stall first asks where that began.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ripplecast_api::{ApiError, RunInfo, RunRequest, Wait};
use ripplecast_trace::words::shorten;
use utoipa_axum::routes;

use super::describe::find_run;
use super::runs::follow;
use super::{Answer, Routes};
use crate::auth::Auth;
use crate::{Server, run, upgrade};

const MAX_REMOVED_STALLS: usize = 100;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(submit_run))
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
    let catalogue = upgrade::catalogue_for(&server, &caller, &request.trace).await?;
    let trace = catalogue.find_trace(&caller, &request.trace)?;
    trace.check_has_events()?;
    add_flags(&mut request)?;
    let stalls = std::mem::take(&mut request.remove_stalls);
    if stalls.len() > MAX_REMOVED_STALLS {
        return Err(ApiError::invalid(format!(
            "a run removes at most {MAX_REMOVED_STALLS} stalls"
        ))
        .into());
    }
    let mut removed = BTreeSet::new();
    for stall in stalls {
        for removal in
            run::removals(&server, find_run(&catalogue, &caller, &request.trace)?, stall).await?
        {
            // One origin may lie behind several stalls, and must be taken out only once.
            if removed.insert(removal.place()) {
                removal.add_to(&mut request.scenario);
            }
        }
    }
    follow(&server, run::submit(&server, caller, trace, request).await?, wait).await
}

fn add_flags(request: &mut RunRequest) -> Result<(), ApiError> {
    for pair in std::mem::take(&mut request.flags).chunks(2) {
        let (Some(flag), Some(text)) = (pair[0].strip_prefix("--"), pair.get(1)) else {
            let cause = format!("{:?} is no flag with its text", shorten(&pair[0]));
            return Err(ApiError::invalid(cause).cure(r#"write them as ["--jitter", "share=2%"]"#));
        };
        request
            .scenario
            .add_flag(flag, text)
            .map_err(|error| ApiError::invalid(error.to_string()))?;
    }
    Ok(())
}
