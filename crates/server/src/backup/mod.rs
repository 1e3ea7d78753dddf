//! The servers' side of backups and restores. Both run in the client, so no server holds a bucket's keys.
//!
//! Lists of records and the plan travel as postcard, since a large trace has a hundred million.

mod audit;
mod needs;
mod plan;
mod restore;

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use ripplecast_api::ApiError;
use ripplecast_api::backup::another_cluster;
use ripplecast_api::upload::MAX_BATCH_BYTES;
use ripplecast_store::Owner;
use ripplecast_store::backup::{Groups, Item, Part, SMALL_OWNER_BYTES, SMALL_OWNERS};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use utoipa_axum::routes;

pub(crate) use self::audit::{audit_after_damage, lost_results};
pub use self::needs::BackupContents;
use crate::Server;
use crate::auth::Auth;
use crate::http::{Failure, Routes, reply};

const OWNERS_AT_ONCE: usize = 16;

pub(crate) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(plan_backup))
        .routes(routes!(list_page))
        .routes(routes!(read_bundle))
        .routes(routes!(read_small_owners))
        .merge(restore::routes())
        .layer(DefaultBodyLimit::max(MAX_BATCH_BYTES))
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plans and items serialise").into()
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    postcard::from_bytes(body).map_err(|error| {
        ApiError::invalid(format!("the body is no list of records: {error}"))
            .cure("use the `ripplecast` command of this server's release")
    })
}

fn parse_owner(name: &str) -> Result<Owner, ApiError> {
    let owner = name.split_once('-').and_then(|(kind, id)| Owner::of_kind(kind, id.parse().ok()?));
    owner.ok_or_else(|| ApiError::invalid("an owner is a kind and an id, as the plan gives it"))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Lineage {
    /// The `history` of the backup that this one is to follow. Another cluster's gives 409.
    after: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Paging {
    /// Lists only a part of the page, from this group on. The reply then ends with where the next begins.
    from: Option<u32>,
}

impl Paging {
    fn groups(&self) -> Groups {
        self.from.map_or(Groups::All, Groups::From)
    }

    fn reply(&self, Part { items, next, memory: _memory }: Part) -> Bytes {
        if self.from.is_some() { encode(&(items, next)) } else { encode(&items) }
    }
}

/// For `backup` alone: the catalogue as of now, and the owners of the data that it refers to.
#[utoipa::path(get, path = "/v1/backup", tag = "backups", params(Lineage),
    responses((status = 200, body = [u8], content_type = "application/octet-stream")))]
async fn plan_backup(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Query(Lineage { after }): Query<Lineage>,
) -> Result<Bytes, Failure> {
    by.may_administer()?;
    let catalogue = server.control.read().await?;
    catalogue.check_restored()?;
    let earlier = after.iter().flat_map(|it| it.split_terminator(',')).map(parse_owner);
    if !earlier.collect::<Result<Vec<_>, _>>()?.into_iter().all(|id| catalogue.has_issued(id)) {
        return Err(another_cluster().into());
    }
    let cluster = server.control.cluster().map(|it| it.to_string());
    let cluster = cluster.ok_or_else(|| ApiError::unavailable("this server is in no cluster"))?;
    Ok(server.compute(move || encode(&plan::plan(&catalogue, cluster))).await)
}

/// For `backup` alone: all records of one page of an owner that were acknowledged before this call.
#[utoipa::path(get, path = "/v1/backup/{owner}/pages/{page}", tag = "backups",
    params(("owner" = String, Path), ("page" = u32, Path), Paging),
    responses((status = 200, body = [u8], content_type = "application/octet-stream")))]
async fn list_page(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path((owner, page)): Path<(String, u32)>,
    Query(paging): Query<Paging>,
) -> Result<Bytes, Failure> {
    by.may_administer()?;
    let (owner, catalogue) = (parse_owner(&owner)?, server.control.read().await?);
    server.store.reach(catalogue.members_version).await;
    let expected = needs::expected(&server, &catalogue, owner, page).await?;
    let part = server.store.list_page(owner, (page, paging.groups()), &expected).await?;
    Ok(paging.reply(part))
}

/// For `backup` alone: the bytes of listed records, one after another.
#[utoipa::path(post, path = "/v1/backup/{owner}/read", tag = "backups",
    params(("owner" = String, Path)),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses((status = 200, body = [u8], content_type = "application/octet-stream")))]
async fn read_bundle(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(owner): Path<String>,
    body: Bytes,
) -> Result<Response, Failure> {
    by.may_administer()?;
    let (owner, items) = (parse_owner(&owner)?, decode::<Vec<Item>>(&body)?);
    if Item::batches(&items).len() > 1 {
        return Err(ApiError::invalid("that is more than one transfer may read").into());
    }
    let holding = reply::hold(&server, Item::size_bytes(&items)).await?;
    let _admission = server.store.admit(2 * Item::size_bytes(&items)).await?;
    Ok(reply::held(server.store.read_bundle(owner, &items).await?, holding))
}

/// For `backup` alone: those of up to 128 owners that are small, each with all its records.
#[utoipa::path(post, path = "/v1/backup/archive", tag = "backups",
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses((status = 200, body = [u8], content_type = "application/octet-stream")))]
async fn read_small_owners(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    body: Bytes,
) -> Result<Response, Failure> {
    by.may_administer()?;
    let names = decode::<Vec<String>>(&body)?;
    if names.len() > SMALL_OWNERS {
        return Err(ApiError::invalid("that is more than one transfer may read").into());
    }
    let owners = names.iter().map(|name| parse_owner(name)).collect::<Result<Vec<_>, _>>()?;
    let (server, catalogue) = (&server, &server.control.read().await?);
    server.store.reach(catalogue.members_version).await;
    // The listing of its page says why one is left out.
    let expect = |owner| async move {
        Some((owner, needs::expected(server, catalogue, owner, 0).await.ok()?))
    };
    let owners: Vec<_> = stream::iter(owners).map(expect).buffered(OWNERS_AT_ONCE).collect().await;
    let owners = Vec::from_iter(owners.into_iter().flatten());
    // The records, and as much for their names.
    let holding = reply::hold(server, 2 * SMALL_OWNER_BYTES * owners.len() as u64).await?;
    let bundles = server.store.read_small(&owners).await?;
    let named = owners
        .iter()
        .zip(bundles)
        .filter_map(|(it, bundle)| Some((it.0.name_in_backups(), bundle?)));
    Ok(reply::held(encode(&Vec::from_iter(named)), holding))
}
