//! Refuses, for every call, the parameters and bodies that its description does not have.
//!
//! One that was ignored would give the answer to another question, or delete what it meant to spare.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use ripplecast_api::ApiError;
use ripplecast_trace::words::shorten;
use serde_json::{Map, Value};
use utoipa::openapi::path::{HttpMethod, Operation, ParameterIn, Paths};

use super::Failure;
use super::failure::SEE_DESCRIPTION;

/// Room for `{}` or `null`, which clients send where a call has no body.
const MAX_EMPTY_BYTES: usize = 256;

pub(super) async fn refuse(
    State(paths): State<Arc<Paths>>,
    path: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let method = match *request.method() {
        Method::GET | Method::HEAD => HttpMethod::Get,
        Method::POST => HttpMethod::Post,
        Method::PUT => HttpMethod::Put,
        Method::DELETE => HttpMethod::Delete,
        _ => return Ok(next.run(request).await),
    };
    let Some(operation) = paths.get_path_operation(path.as_str(), method) else {
        return Ok(next.run(request).await);
    };
    let call = format!("{} {}", request.method(), path.as_str());
    let known = parameters(operation);
    if let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(&name.as_str())) {
        let error =
            ApiError::invalid(format!("{call} has an unknown parameter {:?}", shorten(name)));
        return Err(Failure(match known.is_empty() {
            true => error.cure(format!("it takes none; {SEE_DESCRIPTION}")),
            false => error.cure(format!("it takes {}", known.join(", "))),
        }));
    }
    if operation.request_body.is_none() && !is_empty(std::mem::take(request.body_mut())).await {
        return Err(ApiError::invalid(format!("{call} takes no body"))
            .cure(SEE_DESCRIPTION)
            .into());
    }
    Ok(next.run(request).await)
}

fn parameters(operation: &Operation) -> Vec<&str> {
    let all = operation.parameters.iter().flatten();
    all.filter(|it| it.parameter_in == ParameterIn::Query).map(|it| it.name.as_str()).collect()
}

async fn is_empty(body: Body) -> bool {
    to_bytes(body, MAX_EMPTY_BYTES).await.is_ok_and(|bytes| {
        let fields = serde_json::from_slice::<Option<Map<String, Value>>>(&bytes);
        bytes.trim_ascii().is_empty() || fields.is_ok_and(|it| it.is_none_or(|it| it.is_empty()))
    })
}
