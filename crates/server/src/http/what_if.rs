//! Submitting scenarios. One that removes a stall first asks where that began.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ripplecast_api::{ApiError, RunInfo, RunRequest, Scenario, StallAt, Wait};
use ripplecast_sim::Variants;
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
    request.scenario.check_not_blank().map_err(ApiError::invalid)?;
    request.scenario.read_stalls();
    request.scenario.remove_stall.extend(request.remove_stalls.drain(..).map(Into::into));
    request.scenario.origins = match stalls_of(&request.scenario)? {
        stalls if stalls.is_empty() => None,
        stalls => {
            let recorded = find_run(&catalogue, &caller, &request.trace)?;
            Some(run::origins(&server, recorded, stalls).await?)
        }
    };
    follow(&server, run::submit(&server, caller, trace, request).await?, wait).await
}

fn stalls_of(scenario: &Scenario) -> Result<Vec<StallAt>, ApiError> {
    if scenario.remove_stall.len() > MAX_REMOVED_STALLS {
        let cause = format!("a run removes at most {MAX_REMOVED_STALLS} stalls");
        return Err(ApiError::invalid(cause));
    } else if scenario.remove_stall.is_empty() && scenario.origins.is_some() {
        return Err(ApiError::invalid("the scenario has origins, and no stall that they are of")
            .cure("leave out origins, or give remove_stall"));
    }
    let read = |clause| {
        StallAt::try_from(clause)
            .map_err(|error| ApiError::invalid(format!("--remove-stall {clause}: {error}")))
    };
    scenario.remove_stall.iter().map(read).collect()
}

fn add_flags(request: &mut RunRequest) -> Result<(), ApiError> {
    let (words, mut flags) = (std::mem::take(&mut request.flags), Vec::new());
    for pair in words.chunks(2) {
        let (Some(flag), Some(text)) = (pair[0].strip_prefix("--"), pair.get(1)) else {
            let cause = format!("{:?} is no flag with its text", shorten(&pair[0]));
            return Err(ApiError::invalid(cause).cure(r#"write them as ["--jitter", "share=2%"]"#));
        };
        flags.push((flag, text.as_str()));
    }
    request.scenario.add_flags(flags).map_err(|error| ApiError::invalid(error.to_string()))
}
