//! Stands between a browser and the servers, for as long as `ripplecast ui` runs.
//!
//! The browser holds a key that dies with the command, and never the user's token. Its calls go
//! through the command line's own client, so they survive a server's death and need no certificate.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::Uri;
use axum::http::header::AUTHORIZATION;
use axum::http::uri::PathAndQuery;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_server::http::{Answer, Failure};
use serde_json::value::RawValue;

/// Long enough for an election. After it the page says what is wrong, and offers to try again.
const PATIENCE: Duration = Duration::from_secs(15);

type Json = Box<RawValue>;

/// Passes on what the pages do: read, submit a run and cancel one.
pub fn router(client: &Client, key: &str) -> Router {
    Router::new()
        .route("/v1/{*call}", get(read))
        .route("/v1/runs", get(read).post(submit))
        .route("/v1/runs/{run}/cancel", post(submit))
        .route("/v1/runs/{run}/export", get(refuse_export))
        .route_layer(middleware::from_fn_with_state(blake3::hash(key.as_bytes()), check_key))
        .merge(ripplecast_server::web::pages())
        .with_state(Arc::new(client.with_patience(PATIENCE)))
}

async fn check_key(State(key): State<blake3::Hash>, request: Request, next: Next) -> Response {
    let header = request.headers().get(AUTHORIZATION);
    let given = header.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    // Hashes compare in constant time.
    if given.map(blake3::hash) == Some(key) {
        return next.run(request).await;
    }
    let error = ApiError::new(ErrorKind::Forbidden, "this browser is not signed in");
    Failure(error.cure("open the whole address that `ripplecast ui` printed")).into_response()
}

async fn read(
    State(client): State<Arc<Client>>,
    uri: Uri,
    Query(query): Query<Vec<(String, String)>>,
) -> Answer<Json> {
    pass_on(move || client.get(uri.path(), &query)).await
}

async fn refuse_export() -> Failure {
    let error = ApiError::invalid("this port serves the pages of `ripplecast ui`, and no exports");
    Failure(error.cure("use `ripplecast export`, or call a server"))
}

async fn submit(
    State(client): State<Arc<Client>>,
    uri: Uri,
    axum::Json(body): axum::Json<Json>,
) -> Answer<Json> {
    pass_on(move || client.post(uri.path_and_query().map_or("", PathAndQuery::as_str), &body)).await
}

async fn pass_on(call: impl FnOnce() -> Result<Json, ApiError> + Send + 'static) -> Answer<Json> {
    Ok(axum::Json(tokio::task::spawn_blocking(call).await.map_err(ApiError::internal)??))
}
