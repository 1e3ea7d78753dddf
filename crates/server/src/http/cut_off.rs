//! Ends the calls to a server that finds itself cut off, so that their clients can turn to another.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;

use super::Failure;
use crate::Server;

/// Calls that begin so may need no majority, and have their own limits.
const EXEMPT: [&str; 3] = ["/v1/cluster", "/v1/owner", "/v1/server"];

pub(super) async fn refuse(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let path = request.uri().path();
    let needs_majority = path.starts_with("/v1/") && !EXEMPT.iter().any(|it| path.starts_with(it));
    let length = request.headers().get(CONTENT_LENGTH).and_then(|it| it.to_str().ok());
    let is_bulk = length.and_then(|it| it.parse().ok()) > Some(ripplecast_api::BULK_BYTES)
        && server.control.catalogue().is_large_enough_for_copysets();
    tokio::select! {
        biased;
        reply = next.run(request) => Ok(reply),
        error = server.control.unheard(), if needs_majority && !is_bulk => Err(error.into()),
        // Sending these elsewhere would only add to the load of a cluster whose voters are busy.
        error = server.control.isolated(), if needs_majority && is_bulk => Err(error.into()),
    }
}
