//! Finds out who sent an HTTP request. What they may do is for [`Caller`] to say.
//!
//! A server that has not caught up lets in only its operator: to look at it, or to found a cluster.
//! A change is checked against its token once more where it commits.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Uri};
use futures::future::{FutureExt, OptionFuture};
use ripplecast_api::{ApiError, hash_token};
pub use ripplecast_control::{Caller, Role};
use ripplecast_net::claim;
use ripplecast_schedule::Claim;

use crate::Server;
use crate::http::{Failure, addressee, arrival};

/// Extracts the caller of a request, or refuses it. It knows of every revocation before the request.
pub struct Auth(pub Caller);

/// The same by this server's own copy of the catalogue, for calls that check it later by themselves.
pub struct LocalAuth(pub Caller);

/// Stands for the admin's first token of any cluster with this secret, or without one for the
/// server's own user. It needs no catalogue.
pub(crate) struct Operator;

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
            let catalogue = tokio::select! {
                biased;
                catalogue = server.control.read() => catalogue?,
                // Any other call is refused as a whole.
                error = server.control.unheard(), if is_look(&parts.uri) => return Err(error),
            };
            catalogue.caller(hash, server.control.time().earliest)
        };
        let (as_of, caller) = tokio::try_join!(biased; as_of.map(Option::transpose), caller)?;
        let is_undated = !arrival::is_dated(&parts.headers);
        Ok(Self(Caller { as_of, is_undated, ..caller }))
    }
}

impl FromRequestParts<Arc<Server>> for LocalAuth {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Result<Self, Failure> {
        Ok(Self(authenticate(server, parts).await?))
    }
}

impl FromRequestParts<Arc<Server>> for Operator {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Result<Self, Failure> {
        let is_own_user = parts.extensions.get::<OwnUser>().is_some();
        let token = bearer(server, parts)?;
        if is_own_user || token.is_some_and(|token| server.access.is_an_admin_token(token)) {
            return Ok(Self);
        }
        let cure = "give --access with the servers' access folder, or set RIPPLECAST_TOKEN to its admin.token";
        Err(ApiError::forbidden("this takes the admin's first token").cure(cure).into())
    }
}

/// The token of a request. None for the server's own user, if that gives none.
fn bearer<'a>(server: &Server, parts: &'a Parts) -> Result<Option<&'a str>, ApiError> {
    let is_open = server.access.is_open();
    if is_open && !is_local(&parts.headers) {
        return Err(ApiError::forbidden("a server with no secret answers only as localhost")
            .cure("use its own address, or start it with --access"));
    }
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer = header
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    if bearer.is_none() && parts.extensions.get::<OwnUser>().is_none() {
        return Err(Caller::unknown(match is_open {
            true => "only the server's own user may call without a token",
            false => "no token was given",
        }));
    }
    Ok(bearer.map(|(_, token)| token))
}

/// From here on, the call's work counts as its user's.
async fn authenticate(server: &Server, parts: &Parts) -> Result<Caller, ApiError> {
    identify(server, parts).await.inspect(|caller| claim::set(Claim::of(&caller.user)))
}

async fn identify(server: &Server, parts: &Parts) -> Result<Caller, ApiError> {
    let (token, readiness) = (bearer(server, parts), server.control.check_ready());
    if !is_look(&parts.uri) {
        readiness.clone()?;
    }
    addressee::check(server, &parts.headers)?;
    server.check_restored(parts.uri.path()).await?;
    let Some(token) = token? else { return Ok(Caller::admin()) };
    let (hash, is_admins) = (hash_token(token), server.access.is_an_admin_token(token));
    // Hashes are compared, so the time taken says nothing about a token. With no secret, anyone
    // can work out the first token.
    let is_trusted = is_admins || parts.extensions.get::<OwnUser>().is_some();
    let salt = server.control.catalogue().token_salt();
    let is_own = || server.access.admin_tokens(salt).any(|own| hash == hash_token(&own));
    if is_trusted && is_own() || is_admins && readiness.is_err() {
        return Ok(Caller::admin());
    }
    readiness?;
    if is_admins {
        return Err(Caller::unknown("this is the admin's token of another cluster").cure(
            format!("if you mean this one, `ripplecast access first-token {salt:x} --dir ACCESS` prints its own"),
        ));
    }
    match server.control.catalogue().caller(hash, server.control.time().earliest) {
        Ok(caller) => Ok(caller),
        // It may have been made a moment ago, through another server.
        Err(_) => server.control.read().await?.caller(hash, server.control.time().earliest),
    }
}

/// Whether a call only asks what this server knows, however old that is.
fn is_look(uri: &Uri) -> bool {
    matches!((uri.path(), uri.query()), ("/metrics", _) | ("/v1/cluster", Some("stale=true")))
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
