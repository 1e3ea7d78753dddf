//! Refuses calls that may be meant for another cluster with the same secret.
//!
//! Clusters with no secret are all their user's own, and take no part in this.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use ripplecast_api::{ApiError, CLUSTER_HEADER, SERVERS_HEADER, maybe_elsewhere};

use crate::Server;

/// None while it answers for none.
fn cluster(server: &Server) -> Option<String> {
    let answers = !server.access.is_open() && server.control.is_ready();
    server.control.cluster().filter(|_| answers).map(|it| it.to_string())
}

pub(crate) fn check(server: &Server, headers: &HeaderMap) -> Result<(), ApiError> {
    let Some(own) = cluster(server) else { return Ok(()) };
    let text = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
    let catalogue = server.control.catalogue();
    let is_ours = |url: &str| catalogue.has_address(url.rsplit('/').next().unwrap_or(url));
    let is_meant = match text(CLUSTER_HEADER) {
        Some(named) => named == own,
        None => text(SERVERS_HEADER).is_none_or(|urls| urls.split(',').all(is_ours)),
    };
    if is_meant { Ok(()) } else { Err(maybe_elsewhere()) }
}

/// Gives every reply the cluster that this server answers for.
pub(super) async fn stamp(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = next.run(request).await;
    if let Some(cluster) = cluster(&server).and_then(|it| it.try_into().ok()) {
        response.headers_mut().insert(CLUSTER_HEADER, cluster);
    }
    response
}
