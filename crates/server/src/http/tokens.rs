//! Making and revoking tokens. A repeated request leaves a spare token that nobody has seen.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use ripplecast_api::{
    ApiError, OwnerProof, Revoked, Token, TokenRequest, check_trace_name, hash_token,
    parse_lifetime,
};
use ripplecast_control::{Caller, Catalogue, Command, Grant, Role};
use utoipa_axum::routes;

use super::{Answer, Routes};
use crate::Server;
use crate::access::random_text;
use crate::auth::Auth;

const MAX_NAME_BYTES: usize = 64;
const MAX_GROUPS: usize = 16;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(make)).routes(routes!(revoke)).routes(routes!(prove_owner))
}

/// Shows a token's holder which user of this machine the server runs as, before the token is sent.
///
/// The command line asks a loopback port that another user listens on. TLS needs no such proof.
#[utoipa::path(
    get, path = "/v1/owner/{subject}", tag = "cluster", security(()),
    params(("subject" = String, Path, description = "A name that follows from the token")),
    responses((status = OK, description = "The server's user", body = OwnerProof))
)]
async fn prove_owner(
    State(server): State<Arc<Server>>,
    Path(subject): Path<String>,
) -> Answer<OwnerProof> {
    if server.access.tls.is_some() {
        return Err(ApiError::not_found("this server proves itself by its certificate").into());
    }
    let first = [server.admin_token(), server.access.admin_token(0)].map(|it| hash_token(&it));
    let find = |catalogue: &Catalogue| {
        let mut hashes = first.iter().chain(catalogue.tokens.keys());
        hashes.find(|hash| OwnerProof::subject(hash) == subject).copied()
    };
    let hash = match find(&server.control.catalogue()) {
        // It may have been made a moment ago, through another server.
        None => {
            server.control.check_ready()?;
            find(&*server.control.read().await?)
        }
        found => found,
    };
    let hash = hash.ok_or_else(|| Caller::unknown("the token is not known"))?;
    Ok(Json(OwnerProof::new(&hash, ripplecast_sockets::own_user())))
}

/// Makes a token. An admin may make any, and a user only upload tokens for themselves.
#[utoipa::path(
    post, path = "/v1/tokens", tag = "cluster", request_body = TokenRequest,
    responses((status = OK, description = "The new token", body = Token))
)]
async fn make(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Json(request): Json<TokenRequest>,
) -> Answer<Token> {
    let user = request.user.unwrap_or_else(|| by.user.clone());
    check_name("a user", &user)?;
    request.groups.iter().try_for_each(|group| check_name("a group", group))?;
    if request.groups.len() > MAX_GROUPS {
        return Err(ApiError::invalid(format!("a token has at most {MAX_GROUPS} groups")).into());
    }
    let (now, lifetime) = (server.control.time(), request.expires.as_deref().map(parse_lifetime));
    let expires_at = lifetime.transpose()?.map(|lifetime| now.end_of(lifetime)).transpose()?;
    let inherits_groups = request.upload.is_some() && request.groups.is_empty();
    let groups = match inherits_groups {
        true if user == by.user => by.groups.clone(),
        true => server.control.read().await?.groups_of(&user, now.earliest)?,
        false => request.groups.into_iter().collect(),
    };
    let role = match (request.admin, request.upload) {
        (true, Some(_)) => {
            return Err(ApiError::invalid("an upload token cannot be an admin's").into());
        }
        (true, None) => Role::Admin,
        (false, None) => Role::User,
        (false, Some(trace)) => check_trace_name(&trace).map(|()| Role::Upload { trace })?,
    };
    let is_upload = matches!(role, Role::Upload { .. });
    let is_own_upload = is_upload && user == by.user;
    let expires_at = expires_at.or(by.expires_at.filter(|_| is_upload));
    let made = Token {
        token: random_text(),
        user: user.clone(),
        groups: groups.names().to_vec(),
        expires_at,
    };
    let (hash, grant) = (hash_token(&made.token), Grant { user, role, groups, expires_at });
    if is_own_upload {
        by.check_outlasts(&grant)?;
    }
    server.control.propose(Command::IssueToken { by, hash, grant }).await?;
    Ok(Json(made))
}

pub(super) fn check_name(what: &str, name: &str) -> Result<(), ApiError> {
    let is_plain = name.starts_with(char::is_alphanumeric)
        && name.chars().all(|letter| letter.is_alphanumeric() || "-_.@".contains(letter));
    if is_plain && name.len() <= MAX_NAME_BYTES {
        return Ok(());
    }
    let cure = format!("use up to {MAX_NAME_BYTES} letters, digits and any of - _ . @");
    Err(ApiError::invalid(format!("that cannot name {what}")).cure(cure))
}

/// Revokes all of a user's tokens. Their traces and runs stay.
///
/// Send the header `Ripplecast-Version`, from an earlier reply. Without it the call may be refused.
/// For `admin` it then fails, since only a new secret ends the first token.
#[utoipa::path(
    delete, path = "/v1/tokens/{user}", tag = "cluster",
    params(("user" = String, Path, description = "The user's name")),
    responses((status = OK, description = "How many were revoked", body = Revoked))
)]
async fn revoke(
    State(server): State<Arc<Server>>,
    Auth(by): Auth,
    Path(user): Path<String>,
) -> Answer<Revoked> {
    by.may_administer()?;
    let catalogue = server.control.read().await?;
    let tokens = catalogue.tokens.values().filter(|grant| grant.user == user).count() as u64;
    // An undated call may be of any age, so it stands only as the user's first revocation.
    let is_dated = !by.is_undated;
    let by = Caller { as_of: if is_dated { by.as_of } else { Some(0) }, ..by };
    match server.control.propose(Command::RevokeTokens { by, user: user.clone() }).await {
        Err(error) if !is_dated && error == ApiError::overtaken() => {
            if tokens > 0 {
                let harm = "take tokens that were made after another revocation";
                return Err(ApiError::undated(harm, None).into());
            }
        }
        outcome => drop(outcome?),
    }
    tokio::time::sleep(crate::collect::REVOCATION_WAIT).await;
    if user == Caller::admin().user {
        let cause = format!(
            "the first token cannot be revoked, since it follows from the cluster's secret, and it \
             still works; the {tokens} others of {user} are revoked"
        );
        let cure = "stop every server, remove cluster.secret, run `ripplecast access setup` and start them";
        return Err(ApiError::conflict(cause).cure(cure).into());
    }
    Ok(Json(Revoked { user, tokens }))
}
