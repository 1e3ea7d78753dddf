//! Finds out who sent an HTTP request. What they may do is for [`Caller`] to say.
//!
//! Only the admin's look at the server itself gets a caller from a server that has not caught up, or that cannot tell whether it
//! belongs to another cluster. A change is checked against its token once more where it commits.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::extract::FromRequestParts;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Uri};
use futures::future::{FutureExt, OptionFuture};
use ripplecast_api::{ApiError, hash_token};
use ripplecast_control::Founding;
pub use ripplecast_control::{Caller, Role};

use crate::Server;
use crate::http::{Failure, addressee, arrival};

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

async fn authenticate(server: &Server, parts: &Parts) -> Result<Caller, ApiError> {
    let is_open = server.access.is_open();
    if is_open && !is_local(&parts.headers) {
        return Err(ApiError::forbidden("a server with no secret answers only as localhost")
            .cure("use its own address, or start it with --access"));
    }
    // Clusters with no secret are all their user's own, and share this machine's ports in turn.
    let own_address = if is_open { Ok(()) } else { server.control.check_own_address() };
    let readiness = server.control.check_ready().and(own_address);
    if !is_look(&parts.uri) {
        readiness.clone()?;
    }
    addressee::check(server, &parts.headers)?;
    server.check_restored(parts.uri.path()).await?;
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer = header
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let is_own_user = parts.extensions.get::<OwnUser>().is_some();
    let hash = bearer.map(|(_, token)| hash_token(token));
    if hash.is_none() && !is_own_user {
        return Err(Caller::unknown(match is_open {
            true => "only the server's own user may call without a token",
            false => "no token was given",
        }));
    }
    // Hashes are compared, so the time taken says nothing about a token. With no secret, anyone
    // can work out the first token.
    let is_first = |hash| hash == hash_token(&server.admin_token()) && (is_own_user || !is_open);
    let hash = hash.filter(|&hash| !is_first(hash));
    if readiness.is_ok()
        && server.may_be_wiped()
        && (hash.is_some() || !server.is_subject_of(&parts.uri))
    {
        return Err(ApiError::alone());
    }
    let Some(hash) = hash else { return Ok(Caller::admin()) };
    readiness?;
    match server.control.catalogue().caller(hash) {
        Ok(caller) => Ok(caller),
        // It may have been made a moment ago, through another server.
        Err(_) => server.control.read().await?.caller(hash),
    }
}

/// Never stored, so that no restart and no copy of a disk can repeat the operator's word.
#[derive(Default)]
struct DeclaredNew(AtomicBool);

impl Server {
    /// Whether it may have founded its cluster only because it lost its disk while it was cut off.
    pub(crate) fn may_be_wiped(&self) -> bool {
        self.config.founding != Founding::Alone
            && self.control.catalogue().may_be_a_double()
            && !self.state::<DeclaredNew>().0.load(Relaxed)
    }

    /// Takes the operator's word that this server never belonged to another cluster.
    pub fn declare_new(&self) {
        self.state::<DeclaredNew>().0.store(true, Relaxed);
    }

    /// Whether a call is only about this server, and says nothing for the cluster.
    fn is_subject_of(&self, uri: &Uri) -> bool {
        is_look(uri) || uri.path() == format!("/v1/servers/{}/init", self.id)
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
