//! One try of one call on one server.
//!
//! A paused server accepts connections and then says nothing, just as one does that is working on a
//! long answer. So a call has no deadline of its own. It runs on a thread, and while it is quiet the
//! server must keep answering `/healthz`, or the call is abandoned.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use bytes::Bytes;
use ureq::Agent;
use ureq::http::{HeaderValue, Method, Request, header};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

use crate::{ApiError, ClientConfig, ErrorKind, SERVERS_HEADER, VERSION_HEADER};

const QUIET_BEFORE_PROBE: Duration = Duration::from_millis(1500);
const PROBE_TIMEOUT: Duration = Duration::from_millis(2500);
/// Ends the thread of an abandoned call, and a call whose own connection alone has died.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(300);
const PIECE_BYTES: usize = 64 << 10;
const MAX_ERROR_BYTES: u64 = 1 << 20;

pub(super) struct Call {
    pub method: Method,
    pub path: String,
    pub content_type: &'static str,
    pub body: Bytes,
}

pub(super) enum Failure {
    /// No whole answer came. The call may or may not have taken effect.
    Silent {
        reason: String,
        nobody_there: bool,
    },
    Error(ApiError),
}

enum Piece {
    Bytes(Vec<u8>),
    End(Result<(), Failure>),
}

#[derive(Clone, Debug)]
pub(super) struct Transport {
    agent: Agent,
    authorization: Option<HeaderValue>,
    /// The catalogue's, in the latest reply. By it the cluster knows a try that was abandoned.
    version: Arc<AtomicU64>,
    servers: usize,
}

impl Transport {
    pub fn new(config: &ClientConfig) -> Result<Self, ApiError> {
        let mut roots = Vec::new();
        if let Some(path) = &config.ca_file {
            let unreadable = |error: &dyn std::error::Error| {
                ApiError::invalid(format!("{} holds no certificate: {error}", path.display()))
                    .cure("set RIPPLECAST_CA to the path of the cluster's ca.pem")
            };
            let pem = std::fs::read(path).map_err(|error| unreadable(&error))?;
            for item in parse_pem(&pem) {
                if let PemItem::Certificate(root) = item.map_err(|error| unreadable(&error))? {
                    roots.push(root);
                }
            }
            if roots.is_empty() {
                return Err(unreadable(&io::Error::other("it is no PEM file of certificates")));
            }
        }
        #[allow(deprecated, reason = "ring builds with nothing but a C compiler")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(&roots))
            .unversioned_rustls_crypto_provider(provider)
            .build();
        let agent = Agent::config_builder()
            .tls_config(tls)
            // A site's web proxy cannot reach its compute nodes, and must not see the token.
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .max_idle_connections(64)
            .max_idle_connections_per_host(16)
            .timeout_connect(Some(Duration::from_secs(10)))
            .timeout_per_read(Some(SOCKET_TIMEOUT))
            .timeout_per_write(Some(SOCKET_TIMEOUT))
            .build()
            .new_agent();
        let authorization = config.token.as_deref().map(bearer).transpose()?;
        let servers = config.url.split(',').count();
        Ok(Self { agent, authorization, version: Arc::default(), servers })
    }

    /// Hands the body of a successful reply to `take`, piece by piece.
    pub fn attempt(
        &self,
        server: &str,
        call: &Call,
        take: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), Failure> {
        match self.send(server, call, take) {
            // The refusal has brought this client up to date.
            Err(Failure::Error(error)) if error == ApiError::overtaken() => {
                self.send(server, call, take)
            }
            outcome => outcome,
        }
    }

    fn send(
        &self,
        server: &str,
        call: &Call,
        take: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), Failure> {
        let mut request = Request::builder()
            .method(call.method.clone())
            .uri(format!("{server}{}", call.path))
            .header(header::CONTENT_TYPE, call.content_type)
            .header(SERVERS_HEADER, self.servers)
            .header(VERSION_HEADER, self.version.load(Relaxed));
        if let Some(authorization) = &self.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        let request = request.body(()).map_err(|error| Failure::Error(ApiError::invalid(error)))?;
        let (agent, body, version) = (self.agent.clone(), call.body.clone(), self.version.clone());
        let (sender, pieces) = sync_channel(8);
        std::thread::Builder::new()
            .name("ripplecast-http".into())
            .spawn(move || {
                let outcome = exchange(&agent, request, &body, &sender, &version);
                // Nobody listens any more if the call was abandoned.
                let _ = sender.send(Piece::End(outcome));
            })
            .map_err(|error| silent(error.into()))?;
        let mut responsive = true;
        loop {
            // The reply may have come while the probe was failing.
            let quiet = if responsive { QUIET_BEFORE_PROBE } else { Duration::ZERO };
            match pieces.recv_timeout(quiet) {
                Ok(Piece::Bytes(bytes)) => {
                    responsive = true;
                    take(&bytes).map_err(|error| {
                        let cause = format!("the reply cannot be written: {error}");
                        Failure::Error(ApiError::internal(cause))
                    })?;
                }
                Ok(Piece::End(outcome)) => return outcome,
                Err(RecvTimeoutError::Timeout) if responsive => responsive = self.probe(server),
                Err(_) => {
                    let reason = "it has stopped responding".into();
                    return Err(Failure::Silent { reason, nobody_there: false });
                }
            }
        }
    }

    fn probe(&self, server: &str) -> bool {
        let request = self.agent.get(format!("{server}/healthz"));
        let reply = request.config().timeout_global(Some(PROBE_TIMEOUT)).build().call();
        reply.and_then(|mut reply| reply.body_mut().read_to_vec()).is_ok()
    }
}

fn bearer(token: &str) -> Result<HeaderValue, ApiError> {
    let mut value = HeaderValue::try_from(format!("Bearer {}", token.trim())).map_err(|_| {
        ApiError::invalid("the token holds characters that no token has")
            .cure("check RIPPLECAST_TOKEN")
    })?;
    value.set_sensitive(true);
    Ok(value)
}

fn exchange(
    agent: &Agent,
    request: Request<()>,
    body: &[u8],
    pieces: &SyncSender<Piece>,
    version: &AtomicU64,
) -> Result<(), Failure> {
    let reply = match *request.method() {
        Method::POST => agent.run(request.map(|()| body)),
        _ => agent.run(request),
    };
    let (head, body) = reply.map_err(silent)?.into_parts();
    let reached = head.headers.get(VERSION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    reached.into_iter().for_each(|reached| version.store(reached, Relaxed));
    let mut body = body.into_reader();
    if !head.status.is_success() {
        let mut text = Vec::new();
        body.take(MAX_ERROR_BYTES).read_to_end(&mut text).map_err(|error| silent(error.into()))?;
        return Err(Failure::Error(serde_json::from_slice(&text).unwrap_or_else(|_| {
            let gateway = matches!(head.status.as_u16(), 502..=504);
            let kind = if gateway { ErrorKind::Unavailable } else { ErrorKind::Internal };
            ApiError::new(kind, format!("the server answered {}", head.status))
                .cure("check that RIPPLECAST_URL names a Ripplecast server")
        })));
    }
    let mut buffer = vec![0; PIECE_BYTES];
    loop {
        let length = body.read(&mut buffer).map_err(|error| silent(error.into()))?;
        if length == 0 || pieces.send(Piece::Bytes(buffer[..length].to_vec())).is_err() {
            return Ok(());
        }
    }
}

fn silent(error: ureq::Error) -> Failure {
    let (reason, nobody_there) = match &error {
        ureq::Error::Io(error) => {
            let bad_certificate = error.get_ref().is_some_and(|inner| inner.is::<rustls::Error>());
            (error.to_string(), bad_certificate || error.kind() == io::ErrorKind::ConnectionRefused)
        }
        ureq::Error::HostNotFound | ureq::Error::Rustls(_) | ureq::Error::Protocol(_) => {
            (error.to_string(), true)
        }
        _ => (error.to_string(), false),
    };
    Failure::Silent { reason, nobody_there }
}
