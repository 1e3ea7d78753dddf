//! The calls of a restore. Each names its backup by the hash of the manifest, and may be repeated.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::backup::{FinishRestore, RestoreState};
use ripplecast_api::{ApiError, ErrorKind};
use ripplecast_control::{Caller, Catalogue, Command, Restore, RestoreStep};
use ripplecast_store::backup::Bundle;
use ripplecast_trace::ChunkHash;
use utoipa_axum::routes;

use super::{OWNERS_AT_ONCE, Paging, decode, encode, parse_owner};
use crate::Server;
use crate::auth::Auth;
use crate::collect::parse_hash;
use crate::http::{Answer, Failure, Routes};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(restore_state, begin_restore))
        .routes(routes!(restored_page))
        .routes(routes!(restore_bundle))
        .routes(routes!(restore_archive))
        .routes(routes!(restore_piece))
        .routes(routes!(finish_restore))
}

impl Server {
    /// While a restore is under way, refuses every call but those about it and about the servers.
    pub(crate) async fn check_restored(&self, path: &str) -> Result<(), ApiError> {
        let allowed = ["/v1/restores/", "/v1/cluster", "/v1/servers/", "/metrics"];
        if !self.control.catalogue().is_restoring() || allowed.iter().any(|it| path.starts_with(it))
        {
            return Ok(());
        }
        // It may just have been completed through another server.
        self.control.read().await?.check_restored().map_err(|error| match self.config.embedded {
            // Nothing goes on in a home while its command waits.
            true => ApiError { kind: ErrorKind::Conflict, ..error },
            false => error,
        })
    }
}

fn state(catalogue: &Catalogue, backup: ChunkHash) -> Result<RestoreState, ApiError> {
    Ok(match catalogue.restore_of(backup)? {
        Restore::None => RestoreState::NotBegun,
        Restore::Begun { .. } => RestoreState::Begun,
        Restore::Complete { .. } => RestoreState::Complete,
    })
}

async fn take_step(
    server: &Server,
    by: Caller,
    backup: &str,
    step: RestoreStep,
) -> Answer<RestoreState> {
    let backup = parse_hash(backup)?;
    server.control.propose(Command::Restore { by, backup, step }).await?;
    Ok(Json(state(&server.control.catalogue(), backup)?))
}

/// Records bypass the rules of an upload, so they are taken only while there can be none.
async fn check_begun(server: &Server, by: &Caller, backup: &str) -> Result<(), ApiError> {
    by.may_administer()?;
    let catalogue = server.control.read().await?;
    if state(&catalogue, parse_hash(backup)?)? != RestoreState::Begun {
        return Err(ApiError::conflict("the restore of this backup is not under way"));
    }
    server.store.reach(catalogue.members_version).await;
    Ok(())
}

/// For `cluster init --from` alone: how far this backup is restored. 409 if it cannot be restored here.
#[utoipa::path(get, path = "/v1/restores/{backup}", tag = "backups",
    params(("backup" = String, Path)), responses((status = 200, body = RestoreState)))]
async fn restore_state(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(backup): Path<String>,
) -> Answer<RestoreState> {
    by.may_administer()?;
    let catalogue = server.control.read().await?;
    let state = state(&catalogue, parse_hash(&backup)?)?;
    if state != RestoreState::Complete {
        server.check_has_peer(&catalogue)?;
    }
    Ok(Json(state))
}

/// For `cluster init --from` alone: begins a restore. Calls on traces and runs get 503 until it is complete.
#[utoipa::path(post, path = "/v1/restores/{backup}", tag = "backups",
    params(("backup" = String, Path)), responses((status = 200, body = RestoreState)))]
async fn begin_restore(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(backup): Path<String>,
) -> Answer<RestoreState> {
    take_step(&server, by, &backup, RestoreStep::Begin).await
}

/// For `cluster init --from` alone: the records of one page that need not be sent again.
#[utoipa::path(get, path = "/v1/restores/{backup}/owners/{owner}/pages/{page}", tag = "backups",
    params(("backup" = String, Path), ("owner" = String, Path), ("page" = u32, Path), Paging),
    responses((status = 200, body = [u8], content_type = "application/octet-stream")))]
async fn restored_page(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path((backup, owner, page)): Path<(String, String, u32)>,
    Query(paging): Query<Paging>,
) -> Result<Bytes, Failure> {
    check_begun(&server, &by, &backup).await?;
    let part = server.store.saved_of_page(parse_owner(&owner)?, (page, paging.groups())).await?;
    Ok(paging.reply(part))
}

/// For `cluster init --from` alone: saves records, each checked against its hash.
#[utoipa::path(post, path = "/v1/restores/{backup}/owners/{owner}", tag = "backups",
    params(("backup" = String, Path), ("owner" = String, Path)),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses((status = 200, body = RestoreState)))]
async fn restore_bundle(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path((backup, owner)): Path<(String, String)>,
    body: Bytes,
) -> Answer<RestoreState> {
    check_begun(&server, &by, &backup).await?;
    server.store.restore_bundle(parse_owner(&owner)?, decode(&body)?).await?;
    Ok(Json(RestoreState::Begun))
}

/// For `cluster init --from` alone: saves many small owners. It gives the size of each that was not saved yet.
#[utoipa::path(post, path = "/v1/restores/{backup}/archive", tag = "backups",
    params(("backup" = String, Path)),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses((status = 200, body = [u8], content_type = "application/octet-stream")))]
async fn restore_archive(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(backup): Path<String>,
    body: Bytes,
) -> Result<Bytes, Failure> {
    check_begun(&server, &by, &backup).await?;
    let store = &server.store;
    let save = |(owner, bundle): (String, Bundle)| async move {
        let size_bytes = bundle.bytes.len() as u64;
        let was_needed = store.restore_unless_saved(parse_owner(&owner)?, bundle).await?;
        Ok::<_, ApiError>(Vec::from_iter(was_needed.then_some(size_bytes)))
    };
    let saves = stream::iter(decode::<Vec<_>>(&body)?).map(save).buffer_unordered(OWNERS_AT_ONCE);
    Ok(encode(&saves.try_concat().await?))
}

/// For `cluster init --from` alone: takes up to 1 MiB of the backup's catalogue.
#[utoipa::path(post, path = "/v1/restores/{backup}/catalogue/{number}", tag = "backups",
    params(("backup" = String, Path), ("number" = u32, Path)),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses((status = 200, body = RestoreState)))]
async fn restore_piece(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path((backup, number)): Path<(String, u32)>,
    bytes: Bytes,
) -> Answer<RestoreState> {
    take_step(&server, by, &backup, RestoreStep::AddPiece { number, bytes }).await
}

/// For `cluster init --from` alone: adds the backup's traces and runs, and opens the cluster.
#[utoipa::path(post, path = "/v1/restores/{backup}/finish", tag = "backups",
    params(("backup" = String, Path)), request_body = FinishRestore,
    responses((status = 200, body = RestoreState)))]
async fn finish_restore(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(backup): Path<String>,
    Json(FinishRestore { catalogue, deleted }): Json<FinishRestore>,
) -> Answer<RestoreState> {
    let step = RestoreStep::Finish {
        catalogue: parse_hash(&catalogue)?,
        deleted: deleted.iter().map(|name| parse_owner(name)).collect::<Result<_, _>>()?,
        roll: fastrand::u64(..),
    };
    take_step(&server, by, &backup, step).await
}
