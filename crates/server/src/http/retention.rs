//! Setting what expires and the users' quotas, and pinning traces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use bytesize::ByteSize;
use ripplecast_api::{
    ApiError, RetentionInfo, RetentionRequest, TraceInfo, UserUsage, parse_lifetime,
};
use ripplecast_control::{Catalogue, Command, RetentionRule};
use ripplecast_trace::Nanos;
use utoipa_axum::routes;

use super::{Answer, Routes, describe};
use crate::Server;
use crate::auth::{Auth, Caller};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(get_retention, set_retention)).routes(routes!(pin, unpin))
}

/// Shows what expires, and how much of their quota users have taken.
#[utoipa::path(
    get, path = "/v1/retention", tag = "cluster",
    responses((status = OK, description = "The limits", body = RetentionInfo))
)]
async fn get_retention(State(server): State<Arc<Server>>, Auth(by): Auth) -> Answer<RetentionInfo> {
    by.may_read()?;
    let catalogue = server.control.read().await?;
    Ok(Json(measured_info(&server, catalogue, by).await?))
}

/// Sets what expires, and quotas. They also hold for what is stored already.
///
/// Send the header `Ripplecast-Version`, from an earlier reply. Without it the call may be refused.
#[utoipa::path(
    post, path = "/v1/retention", tag = "cluster", request_body = RetentionRequest,
    responses((status = OK, description = "The new limits", body = RetentionInfo))
)]
async fn set_retention(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Json(RetentionRequest { events, what_ifs, quota, user }): Json<RetentionRequest>,
) -> Answer<RetentionInfo> {
    by.may_administer()?;
    user.iter().try_for_each(|user| super::tokens::check_name("a user", user))?;
    if user.is_some() && (quota.is_none() || events.is_some() || what_ifs.is_some()) {
        let refusal = ApiError::invalid("only a quota can be set for one user");
        return Err(refusal.cure("give the user and a quota, and nothing else").into());
    }
    let lifetime = |text: String| match text.as_str() {
        "never" => Ok(None),
        _ if server.config.is_private => Err(ApiError::conflict(
            "nothing expires in a home, since it has no server between commands",
        )
        .cure("use a cluster, or `ripplecast serve --alone`")),
        // Read as minutes where months were meant, it would expire every trace.
        text if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "m") => {
            Err(ApiError::invalid("`m` may be minutes or months")
                .cure("write min, or days as in 180d"))
        }
        text => parse_lifetime(text).map(Some),
    };
    let size = |text: String| match (text.as_str(), text.parse()) {
        ("none", _) => Ok(None),
        (_, Ok(ByteSize(bytes))) => Ok(Some(bytes)),
        _ => Err(ApiError::invalid("that is no quota").cure("give a size such as 2TB, or none")),
    };
    let rules = [
        events.map(lifetime).transpose()?.map(RetentionRule::Events),
        what_ifs.map(lifetime).transpose()?.map(RetentionRule::WhatIfs),
        quota.map(size).transpose()?.map(|bytes| RetentionRule::Quota { user, bytes }),
    ];
    let rules = rules.into_iter().flatten().collect();
    server.control.propose(Command::SetRetention { by: by.clone(), rules }).await?;
    let catalogue = server.control.catalogue();
    Ok(Json(measured_info(&server, catalogue, by).await?))
}

async fn measured_info(
    server: &Server,
    catalogue: Arc<Catalogue>,
    by: Caller,
) -> Result<RetentionInfo, ApiError> {
    let only = by.may_administer().is_err().then_some(by.user.as_str());
    let uncounted_bytes = crate::quota::uncounted_bytes(server, &catalogue, only).await?;
    let control = server.control.clone();
    let info = move || RetentionInfo {
        held: control.expiry_hold(&catalogue),
        ..info(&catalogue, &by, &uncounted_bytes)
    };
    Ok(server.compute(info).await)
}

fn info(
    catalogue: &Catalogue,
    by: &Caller,
    uncounted_bytes: &BTreeMap<String, u64>,
) -> RetentionInfo {
    let (retention, mut users) = (&catalogue.retention, BTreeSet::from([by.user.as_str()]));
    if by.may_administer().is_ok() {
        users.extend(catalogue.traces.owners());
        users.extend(retention.user_quota_bytes.keys().map(String::as_str));
    }
    let usage = |user: &str| UserUsage {
        user: user.to_owned(),
        used_bytes: catalogue.used_bytes(user) + uncounted_bytes.get(user).unwrap_or(&0),
        quota_bytes: retention.quota_bytes_of(user),
    };
    let nanos = |span: Duration| Nanos(span.as_nanos().try_into().unwrap_or(i64::MAX));
    RetentionInfo {
        events_ns: retention.events.map(nanos),
        what_ifs_ns: retention.what_ifs.map(nanos),
        quota_bytes: retention.quota_bytes,
        users: users.into_iter().map(usage).collect(),
        held: None,
    }
}

/// Keeps a trace's events and what-ifs from expiring.
#[utoipa::path(
    post, path = "/v1/traces/{name}/pin", tag = "traces", params(("name" = String, Path)),
    responses((status = OK, description = "The trace", body = TraceInfo))
)]
async fn pin(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<String>,
) -> Answer<TraceInfo> {
    set_pin(&server, by, &name, true).await
}

/// Lets a trace expire again. It needs the header `Ripplecast-Version`, from an earlier reply.
#[utoipa::path(
    delete, path = "/v1/traces/{name}/pin", tag = "traces", params(("name" = String, Path)),
    responses((status = OK, description = "The trace", body = TraceInfo))
)]
async fn unpin(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(name): Path<String>,
) -> Answer<TraceInfo> {
    set_pin(&server, by, &name, false).await
}

async fn set_pin(server: &Server, by: Caller, name: &str, pinned: bool) -> Answer<TraceInfo> {
    let trace = server.control.read().await?.find_trace(&by, name)?.id;
    server.control.propose(Command::PinTrace { by, trace, pinned }).await?;
    let catalogue = server.control.catalogue();
    Ok(Json(describe::trace(server, &catalogue, catalogue.trace(trace)?).await))
}
