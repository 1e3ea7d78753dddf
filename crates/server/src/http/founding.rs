//! The calls that make a cluster id, or move servers into one. Most work on a server that is not ready.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use ripplecast_api::{Adoption, ApiError, Founded, FoundingRequest, ServerState};
use ripplecast_control::{FolderOrigin, Plan};
use utoipa_axum::routes;

use super::{Answer, Routes};
use crate::Server;
use crate::auth::{Auth, Operator};
use crate::collect::parse_hash;
use crate::start::plain_address;

const MAX_SERVERS: usize = 4096;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(state))
        .routes(routes!(init))
        .routes(routes!(recover))
        .routes(routes!(adopt))
}

/// Shows what this one server is, and what it waits for.
#[utoipa::path(
    get, path = "/v1/server", tag = "cluster",
    responses((status = OK, description = "The server", body = ServerState))
)]
async fn state(State(server): State<Arc<Server>>, _: Operator) -> Json<ServerState> {
    let control = &server.control;
    Json(ServerState {
        server: server.id,
        name: server.name.clone(),
        cluster: control.cluster().map(|it| it.to_string()),
        start: server.start_mark(),
        copy: control.is_in_a_copy() && control.folder_origin() != FolderOrigin::Empty,
        needs_recovery: control.needs_recovery(),
        has_lost_voters: control.has_lost_voters(),
        waiting: control.check_ready().err(),
    })
}

/// Founds a cluster on this server and the others, whose folders must be empty.
#[utoipa::path(
    post, path = "/v1/cluster/init", tag = "cluster", request_body = FoundingRequest,
    responses((status = OK, description = "The new cluster", body = Founded))
)]
async fn init(
    State(server): State<Arc<Server>>,
    _: Operator,
    Json(request): Json<FoundingRequest>,
) -> Answer<Founded> {
    Ok(Json(server.found(request, false).await?))
}

/// Founds a new cluster on the survivors of one that has no majority, with the newest of their catalogues.
///
/// Changes that only other servers hold are lost. The new cluster has another id and other tokens.
#[utoipa::path(
    post, path = "/v1/cluster/recover", tag = "cluster", request_body = FoundingRequest,
    responses((status = OK, description = "The new cluster", body = Founded))
)]
async fn recover(
    State(server): State<Arc<Server>>,
    _: Operator,
    Json(request): Json<FoundingRequest>,
) -> Answer<Founded> {
    Ok(Json(server.found(request, true).await?))
}

/// Moves servers that a recovery left out into this cluster, with their chunks. They restart.
#[utoipa::path(
    post, path = "/v1/cluster/adopt", tag = "cluster", request_body = Adoption,
    responses((status = OK, description = "The request", body = Adoption))
)]
async fn adopt(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Json(adoption): Json<Adoption>,
) -> Answer<Adoption> {
    by.may_administer()?;
    let (addresses, is_forced) = (addresses(&adoption.servers)?, adoption.force);
    to_its_end(async move { server.control.adopt(&addresses, is_forced).await }).await?;
    Ok(Json(adoption))
}

fn addresses(servers: &[String]) -> Result<Vec<String>, ApiError> {
    if servers.len() > MAX_SERVERS {
        return Err(ApiError::invalid(format!("a call names at most {MAX_SERVERS} servers")));
    }
    servers.iter().map(|server| plain_address(server)).collect()
}

/// A client that leaves must not cut it short.
async fn to_its_end<T: Send + 'static>(
    work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
) -> Result<T, ApiError> {
    tokio::spawn(work).await.map_err(ApiError::internal)?
}

impl Server {
    fn start_mark(&self) -> String {
        format!("{:x}-{:x}", self.control.boot(), self.control.cluster().map_or(0, |it| it.0))
    }

    /// Founds a cluster on empty servers, for callers in this process.
    pub async fn init(self: Arc<Self>, servers: Vec<String>) -> Result<Founded, ApiError> {
        let request = FoundingRequest { start: self.start_mark(), servers, ..Default::default() };
        self.found(request, false).await
    }

    async fn found(
        self: Arc<Self>,
        request: FoundingRequest,
        recovers: bool,
    ) -> Result<Founded, ApiError> {
        let addresses = addresses(&request.servers)?;
        let restores =
            request.restore.as_deref().filter(|_| !recovers).map(parse_hash).transpose()?;
        to_its_end(async move {
            let mut last = self.last_founding.lock().await;
            // The reply may have been lost.
            if let Some((_, founded)) = last.as_ref().filter(|(asked, _)| *asked == request) {
                return Ok(founded.clone());
            }
            if request.start != self.start_mark() {
                let cause =
                    "this server has restarted or changed its cluster since the call was made";
                return Err(ApiError::conflict(cause).cure("make it again, if it is still wanted"));
            }
            let plan = Plan {
                addresses,
                salter: self.access.salter(recovers),
                keeps_tokens: recovers && request.keep_tokens,
                others_may_survive: request.others_may_survive,
                restores,
            };
            let new = match recovers {
                true => self.control.recover(plan).await?,
                false => self.control.init(plan).await?,
            };
            self.note_admin_token().await;
            let founded = Founded {
                cluster: new.cluster.to_string(),
                servers: new.servers,
                left_out: new.left_out,
                source: new.source,
                expiry_ended: new.has_ended_expiry,
                token: (!self.access.is_open()).then(|| self.admin_token()),
            };
            Ok(last.insert((request, founded)).1.clone())
        })
        .await
    }
}
