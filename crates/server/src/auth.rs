//! Finds out who sent an HTTP request. What they may do is for [`Caller`] to say.
//!
//! No request gets a caller from a server that has not caught up. A change is checked against its
//! token once more where it commits.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Uri};
use futures::future::{FutureExt, OptionFuture};
use ripplecast_api::{ApiError, SERVERS_HEADER, TraceId};
use ripplecast_control::TokenHash;
pub use ripplecast_control::{Caller, Role};

use crate::Server;
use crate::http::{Failure, arrival};

/// Extracts the caller of a request, or refuses it. It knows of every revocation before the request.
pub struct Auth(pub Caller);

/// The same by this server's own copy of the catalogue, for calls that check it later by themselves.
pub struct LocalAuth(pub Caller);

/// Marks the requests that a server with no secret gets from its own user.
#[derive(Clone, Copy)]
pub(crate) struct OwnUser;

impl FromRequestParts<Arc<Server>> for Auth {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Result<Self, Failure> {
        let as_of = async {
            let changes = !parts.method.is_safe();
            OptionFuture::from(changes.then(|| arrival::version(server, &parts.headers))).await
        };
        let caller = async {
            let caller = authenticate(server, parts).await?;
            let Some(hash) = caller.token else { return Ok(caller) };
            server.control.read().await?.caller(hash)
        };
        let (as_of, caller) = tokio::try_join!(biased; as_of.map(Option::transpose), caller)?;
        Ok(Self(Caller { as_of, ..caller }))
    }
}

impl FromRequestParts<Arc<Server>> for LocalAuth {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Result<Self, Failure> {
        Ok(Self(authenticate(server, parts).await?))
    }
}

async fn authenticate(server: &Server, parts: &Parts) -> Result<Caller, ApiError> {
    let is_open = server.access.is_open();
    if is_open && !is_local(&parts.headers) {
        return Err(ApiError::forbidden("a server with no secret answers only as localhost")
            .cure("use its own address, or start it with --access"));
    }
    if !server.control.is_ready() {
        return Err(ApiError::unavailable("this server has not caught up with its cluster yet"));
    }
    if may_be_wiped(server, parts) {
        let cause = "this server is alone in an empty cluster, and its client knows of several";
        return Err(ApiError::unavailable(cause).cure("start the others, or let it reach them"));
    }
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer = header
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let is_own_user = parts.extensions.get::<OwnUser>().is_some();
    let Some(hash) = bearer.map(|(_, token)| hash_token(token.trim())) else {
        return match (is_own_user, is_open) {
            (true, _) => Ok(Caller::admin()),
            (_, true) => {
                Err(Caller::unknown("only the server's own user may call without a token"))
            }
            _ => Err(Caller::unknown("no token was given")),
        };
    };
    // Hashes are compared, so the time taken says nothing about a token. With no secret, anyone
    // can work out the first token.
    if hash == hash_token(&server.admin_token()) && (is_own_user || !is_open) {
        return Ok(Caller::admin());
    }
    match server.control.catalogue().caller(hash) {
        Ok(caller) => Ok(caller),
        // It may have been made a moment ago, through another server.
        Err(_) => server.control.read().await?.caller(hash),
    }
}

/// A first server that lost its disk while it was cut off founds a cluster, as at its first start.
/// Only a client that knows of other servers can tell. It may still ask for a stale status.
fn may_be_wiped(server: &Server, parts: &Parts) -> bool {
    let catalogue = server.control.catalogue();
    catalogue.members.len() == 1
        && catalogue.last_ids().0 == TraceId(0)
        && parts.headers.get(SERVERS_HEADER).is_some_and(|count| count != "1")
        && parts.uri.query() != Some("stale=true")
}

/// False if a page from elsewhere has made a browser send this.
fn is_local(headers: &HeaderMap) -> bool {
    let names_loopback = |value: &HeaderValue| {
        let uri = Uri::try_from(value.as_bytes()).unwrap_or_default();
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    [HOST, ORIGIN].iter().filter_map(|name| headers.get(name)).all(names_loopback)
}

pub(crate) fn hash_token(token: &str) -> TokenHash {
    blake3::derive_key("ripplecast token", token.as_bytes())
}
