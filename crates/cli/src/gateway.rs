//! Stands between a browser and the servers, for as long as `ripplecast ui` runs.
//!
//! The browser holds a key that dies with the command, and never the user's token. Its calls go
//! through the command line's own client, so they survive a server's death and need no certificate.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::uri::PathAndQuery;
use axum::http::{Uri, Version};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use futures::{StreamExt, stream};
use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_server::http::{Answer, Failure};
use serde_json::value::RawValue;
use tokio::sync::mpsc;

/// Long enough for an election. After it the page says what is wrong, and offers to try again.
const PATIENCE: Duration = Duration::from_secs(15);
const PIECES_AHEAD: usize = 16;

type Json = Box<RawValue>;

/// Passes on what the pages do: read, submit runs, cancel one, and take a snapshot.
pub fn router(client: &Client, key: &str) -> Router {
    Router::new()
        .route("/v1/{*call}", get(read))
        .route("/v1/cluster", get(look))
        .route("/v1/runs", get(read).post(submit))
        .route("/v1/advise", post(submit))
        .route("/v1/layout", post(submit))
        .route("/v1/runs/{run}/cancel", post(submit))
        .route("/v1/traces/{name}/snapshots", post(submit))
        .route("/v1/runs/{run}/export", get(download))
        .route("/v1/runs/{run}/report", get(download))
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

/// Pages ask this when other calls are late, so it tries each server only once.
async fn look(
    State(client): State<Arc<Client>>,
    uri: Uri,
    query: Query<Vec<(String, String)>>,
) -> Answer<Json> {
    read(State(Arc::new(client.with_patience(Duration::ZERO))), uri, query).await
}

/// Passes a file on as fast as it is read. A failure after its first byte breaks the connection.
async fn download(
    State(client): State<Arc<Client>>,
    uri: Uri,
    version: Version,
    Query(query): Query<Vec<(String, String)>>,
) -> Result<Response, Failure> {
    if version <= Version::HTTP_10 {
        let error = ApiError::invalid("over HTTP/1.0, a file that broke off here would look whole");
        return Err(error.cure("use HTTP/1.1, or call a server").into());
    }
    let (sender, mut pieces) = mpsc::channel(PIECES_AHEAD);
    tokio::task::spawn_blocking(move || {
        if let Err(error) = client.download(uri.path(), &query, &mut Pieces(&sender)) {
            drop(sender.blocking_send(Err(for_the_browser(error))));
        }
    });
    let first = pieces.recv().await.transpose()?;
    let all = stream::iter(first.map(Ok)).chain(stream::poll_fn(move |it| pieces.poll_recv(it)));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(all)).into_response())
}

struct Pieces<'a>(&'a mpsc::Sender<Result<Vec<u8>, ApiError>>);

impl io::Write for Pieces<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

async fn submit(
    State(client): State<Arc<Client>>,
    uri: Uri,
    axum::Json(body): axum::Json<Json>,
) -> Answer<Json> {
    pass_on(move || client.post(uri.path_and_query().map_or("", PathAndQuery::as_str), &body)).await
}

async fn pass_on(call: impl FnOnce() -> Result<Json, ApiError> + Send + 'static) -> Answer<Json> {
    let reply = tokio::task::spawn_blocking(call).await.map_err(ApiError::internal)?;
    Ok(axum::Json(reply.map_err(for_the_browser)?))
}

/// The token is the command's, so no sign-in in the browser can mend it.
fn for_the_browser(error: ApiError) -> ApiError {
    match error.kind {
        ErrorKind::Unauthenticated => ApiError::forbidden(error.cause)
            .cure("start `ripplecast ui` again with a token that works, and open its address"),
        _ => error,
    }
}
