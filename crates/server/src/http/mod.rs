//! The HTTP interface: one route for each command, and the OpenAPI description of them all.
//!
//! Every route is idempotent and any server answers it, from a catalogue at least as new as the
//! request. Every failure is an [`ApiError`] in JSON.

pub(crate) mod addressee;
pub(crate) mod arrival;
mod cluster;
mod cut_off;
pub(crate) mod describe;
mod description;
mod ending;
mod failure;
pub(crate) mod forward;
mod founding;
mod lists;
mod metrics;
mod questions;
pub(crate) mod reply;
mod retention;
mod runs;
mod tokens;
mod tolerance;
mod traces;
mod unknown;
mod unread;
mod what_if;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Router, middleware};
use ripplecast_api::{ApiError, Deleted, Wait};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;

pub use self::failure::Failure;
pub(crate) use self::questions::{accept_questions, compared, detailed_run, named_run};
pub(crate) use self::runs::ended;
use crate::Server;

const MAX_WAIT_MS: u64 = 60_000;

pub type Routes = OpenApiRouter<Arc<Server>>;
pub type Answer<T> = Result<axum::Json<T>, Failure>;

fn routes() -> Routes {
    Routes::with_openapi(description::Description::openapi())
        .merge(cluster::routes())
        .merge(crate::across::routes())
        .merge(crate::activity::routes())
        .merge(crate::advice::routes())
        .merge(crate::backup::routes())
        .merge(founding::routes())
        .merge(crate::collect::routes())
        .merge(crate::watch::routes())
        .merge(crate::web::routes())
        .merge(metrics::routes())
        .merge(questions::routes())
        .merge(retention::routes())
        .merge(runs::routes())
        .merge(tokens::routes())
        .merge(lists::routes())
        .merge(traces::routes())
        .merge(what_if::routes())
        .merge(tolerance::routes())
}

pub fn router(server: Arc<Server>) -> Router {
    static DESCRIPTION: LazyLock<String> =
        LazyLock::new(|| description::text(routes().into_openapi()));
    let description = async || ([(CONTENT_TYPE, "application/json")], DESCRIPTION.as_str());
    let (calls, api) = routes().split_for_parts();
    calls
        .route_layer(middleware::from_fn_with_state(Arc::new(api.paths), unknown::refuse))
        .route("/openapi.json", get(description))
        .merge(crate::web::pages())
        .layer(middleware::from_fn_with_state(server.clone(), cut_off::refuse))
        .layer(middleware::from_fn(failure::word_failures))
        .layer(middleware::from_fn_with_state(server.clone(), reply::count))
        .layer(middleware::from_fn_with_state(server.clone(), forward::to_working_release))
        .layer(middleware::from_fn_with_state(server.clone(), addressee::stamp))
        .layer(middleware::from_fn_with_state(server.clone(), arrival::stamp))
        .layer(middleware::from_fn(ending::mark))
        .layer(middleware::from_fn(unread::discard))
        .with_state(server)
}

/// Confirms a deletion. An embedded server frees the space first, since it is about to end.
pub(crate) async fn deleted(server: &Server, name: String) -> axum::Json<Deleted> {
    if server.config.embedded {
        server.store.sweep().await;
    }
    axum::Json(Deleted { deleted: name })
}

/// Holds a reply back until `done`, for as long as the client allows and this server stays.
pub(crate) async fn hold(
    server: &Server,
    wait: Wait,
    done: impl Future<Output = Result<(), ApiError>>,
) -> Result<(), ApiError> {
    let Some(wait_ms) = wait.wait_ms else { return Ok(()) };
    let limit = Duration::from_millis(wait_ms.min(MAX_WAIT_MS));
    // Running out of time is no failure: the reply then shows the progress.
    tokio::select! {
        biased;
        ended = tokio::time::timeout(limit, done) => ended.unwrap_or(Ok(())),
        () = server.clients.last_moment() => Ok(()),
    }
}
