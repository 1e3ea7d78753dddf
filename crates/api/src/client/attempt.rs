//! One try of one call on one server.
//!
//! A paused server accepts connections and then says nothing, just as one does that is working on a
//! long answer. So a call has no deadline of its own. It runs on a thread, and while it is quiet the
//! server must keep answering `/healthz`, or the call is abandoned. Long before that, a server that
//! does not soon say that it is fit has a second one asked beside it. A busy server is still fit.
//! That also holds in the middle of a download, where the first server loses nothing by it if it goes on.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_schedule::Budget;
use ureq::Agent;
use ureq::http::{HeaderMap, HeaderValue, Method, Request, StatusCode, header};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

use super::addressee::Addressee;
use super::ending::Ending;
use super::race::{Differs, Entrant, FIRST, Prefix, Race};
use crate::{ApiError, CLUSTER_HEADER, ClientConfig, END_HEADER, ErrorKind, VERSION_HEADER};

const QUIET_BEFORE_PROBE: Duration = Duration::from_millis(1500);
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(2500);
/// A probe waits behind a body of this size on a slow link, so its time is measured, up to a limit.
const LARGE_BODY_BYTES: usize = 256 << 10;
const SLOWEST_PROBE: Duration = Duration::from_secs(20);
/// A long poll has ended by then.
const QUIET_BEFORE_BACKUP: Duration = Duration::from_millis(550);
const FITNESS_TIMEOUT: Duration = Duration::from_millis(400);
/// How many servers are asked in turn whether they are fit to be the second. A lost zone takes several.
pub(super) const BACKUP_CANDIDATES: usize = 4;
const BACKUP_BURST: u32 = 8;
/// Where probes are rationed, so many in a row ask whether a server is fit, and then one for ten calls.
const FITNESS_BURST: u32 = 2;
/// There the pause between those that ask whether it lives doubles, up to this.
const LONGEST_QUIET: Duration = Duration::from_secs(12);
/// Ends the thread of an abandoned call, and a call whose own connection alone has died.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(300);
const PIECE_BYTES: usize = 64 << 10;
const MAX_ERROR_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(super) struct Call {
    pub method: Method,
    pub path: String,
    pub content_type: &'static str,
    pub body: Bytes,
    /// Every server gives the same bytes for it.
    pub is_download: bool,
    /// When a cluster is slow, all of its agents' calls are late, and their probes would make it slower.
    pub rations_probes: bool,
}

pub(super) enum Failure {
    /// No whole answer came. The call may or may not have taken effect.
    Silent {
        reason: String,
        nobody_there: bool,
    },
    Error(ApiError),
}

impl From<Differs> for Failure {
    fn from(Differs: Differs) -> Self {
        let cause = "the download broke off, and the file has changed since it began";
        Self::Error(ApiError::conflict(cause).cure("ask for it again"))
    }
}

/// A second server that may be asked while the first is still at work.
pub(super) struct Backup<'a> {
    /// It is the first of these that is fit, or else the first. There is at least one.
    pub candidates: Vec<&'a str>,
    pub chosen: usize,
    /// Whether it is asked only if it is fit. Otherwise the client's own link may be jammed, and would get worse.
    pub must_be_fit: bool,
    /// Set if the outcome is that server's.
    pub has_won: bool,
}

impl Backup<'_> {
    fn server(&self) -> &str {
        self.candidates[self.chosen]
    }
}

enum Piece {
    Bytes(Vec<u8>),
    End(Result<(), Failure>),
}

/// What the threads of one try tell it.
enum News {
    Reply(Entrant, Piece),
    /// The candidate that should be asked as well, if any.
    Backup(Option<usize>),
    Alive(Entrant, bool),
}

#[derive(Clone, Debug)]
pub(super) struct Transport {
    pub agent: Agent,
    authorization: Option<HeaderValue>,
    pub addressee: Arc<Addressee>,
    /// The catalogue's, in the latest reply. By it the cluster knows a try that was abandoned.
    version: Arc<AtomicU64>,
    backups: Arc<Mutex<Budget>>,
    fitness_probes: Arc<Mutex<Budget>>,
    /// How long the last probe that was answered beside a large body took.
    loaded_round_trip: Arc<Mutex<Duration>>,
}

impl Transport {
    pub fn new(config: &ClientConfig, servers: &[String]) -> Result<Self, ApiError> {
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
        let mut provider = rustls::crypto::ring::default_provider();
        // A server picks P-384 if it is offered, which costs milliseconds for each connection.
        provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
        provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(&roots))
            .unversioned_rustls_crypto_provider(Arc::new(provider))
            .build();
        let agent = Agent::config_builder()
            .tls_config(tls)
            // A site's web proxy cannot reach its compute nodes, and must not see the token.
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            // An upload goes to one server of each copyset.
            .max_idle_connections(400)
            .max_idle_connections_per_host(16)
            .timeout_connect(Some(Duration::from_secs(10)))
            .timeout_per_read(Some(SOCKET_TIMEOUT))
            .timeout_per_write(Some(SOCKET_TIMEOUT))
            .build();
        let agent = (config.agent)(agent, config.token.as_deref());
        let authorization = config.token.as_deref().map(bearer).transpose()?;
        let backups = Arc::new(Mutex::new(Budget::new(BACKUP_BURST)));
        Ok(Self {
            agent,
            authorization,
            addressee: Arc::new(Addressee::new(servers)),
            version: Arc::default(),
            backups,
            fitness_probes: Arc::new(Mutex::new(Budget::new(FITNESS_BURST))),
            loaded_round_trip: Arc::default(),
        })
    }

    /// Hands the body of a successful reply to `take`, piece by piece, but for what was `taken` before.
    pub fn attempt(
        &self,
        server: &str,
        mut backup: Option<&mut Backup<'_>>,
        call: &Call,
        taken: &mut Prefix,
        take: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), Failure> {
        self.backups.lock().handle_request();
        self.fitness_probes.lock().handle_request();
        match self.send(server, backup.as_deref_mut(), call, taken, take) {
            // The refusal has brought this client up to date.
            Err(Failure::Error(error)) if error == ApiError::overtaken() => match backup {
                Some(second) if second.has_won => {
                    self.send(second.server(), None, call, taken, take)
                }
                backup => self.send(server, backup, call, taken, take),
            },
            outcome => outcome,
        }
    }

    fn send(
        &self,
        server: &str,
        mut backup: Option<&mut Backup<'_>>,
        call: &Call,
        taken: &mut Prefix,
        take: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), Failure> {
        let (sender, news) = sync_channel(8);
        // Both servers get the same version, so that the slower one's change counts as late.
        let version = self.version.load(Relaxed);
        let mut race = Race::new(taken);
        self.start(server, call, (version, &mut race), &sender)?;
        // When each probe is next due. None while it is out, or has no more use.
        let after = |quiet| Some(Instant::now() + quiet);
        let mut ask_alive = after(QUIET_BEFORE_PROBE);
        let mut ask_fit = backup.as_ref().and(after(QUIET_BEFORE_BACKUP));
        let (mut is_probed, mut quiet) = (false, QUIET_BEFORE_PROBE);
        loop {
            let leader = race.leader().unwrap_or(FIRST);
            backup.iter_mut().for_each(|backup| backup.has_won = leader != FIRST);
            let won = backup.as_ref().filter(|it| it.has_won);
            let server = won.map_or(server, |it| it.candidates[it.chosen]);
            if ask_alive.take_if(|due| *due <= Instant::now()).is_some() {
                is_probed = true;
                let mut timeout = PROBE_TIMEOUT;
                if call.body.len() >= LARGE_BODY_BYTES {
                    timeout = timeout.max(2 * *self.loaded_round_trip.lock());
                    self.measure_round_trip(server)?;
                }
                let url = format!("{server}/healthz");
                self.probe(&sender, move |get| News::Alive(leader, get(&url, timeout).is_some()))?;
            }
            let may_back_up = race.leader().is_none_or(|it| it == FIRST && call.is_download)
                && !race.is_contested();
            if ask_fit.take_if(|due| *due <= Instant::now()).is_some()
                && may_back_up
                && (!call.rations_probes || self.fitness_probes.lock().poll_backup())
            {
                let second = backup.as_mut().expect("fitness is asked only with a backup");
                second.must_be_fit |= race.leader().is_some();
                self.probe_fitness(server, second, call, &sender)?;
            }
            let due = ask_alive.into_iter().chain(ask_fit).min();
            let wait = due.map_or(SOCKET_TIMEOUT, |due| due - Instant::now().min(due));
            match news.recv_timeout(wait) {
                Ok(News::Reply(from, Piece::Bytes(bytes))) => {
                    let new = race.advance(from, &bytes)?;
                    if new.is_empty() {
                        continue;
                    }
                    take(new).map_err(|error| {
                        let cause = format!("the reply cannot be written: {error}");
                        Failure::Error(ApiError::internal(cause))
                    })?;
                    (is_probed, ask_alive) = (false, after(QUIET_BEFORE_PROBE));
                    ask_fit = backup.as_ref().and(after(QUIET_BEFORE_BACKUP));
                }
                Ok(News::Reply(from, Piece::End(outcome))) => {
                    let is_final = match &outcome {
                        Ok(()) if race.is_behind(from) => return Err(Differs.into()),
                        Ok(()) => true,
                        Err(_) if race.leader().is_some() => false,
                        Err(Failure::Error(it)) => {
                            !it.is_transient() || *it == ApiError::overtaken()
                        }
                        Err(Failure::Silent { .. }) => false,
                    };
                    if race.leave(from) && (is_final || from == leader && !race.replace_leader()) {
                        backup.iter_mut().for_each(|backup| backup.has_won = from != FIRST);
                        return outcome;
                    }
                }
                Ok(News::Backup(None)) => ask_fit = after(QUIET_BEFORE_BACKUP),
                Ok(News::Backup(Some(chosen)))
                    if may_back_up && ask_fit.is_none() && self.backups.lock().poll_backup() =>
                {
                    let second = backup.as_mut().expect("fitness is asked only with a backup");
                    second.chosen = chosen;
                    self.start(second.server(), call, (version, &mut race), &sender)?;
                }
                Ok(News::Alive(of, is_alive)) if is_probed => {
                    if !is_alive && of == leader && !race.replace_leader() {
                        let reason = "it has stopped responding".into();
                        return Err(Failure::Silent { reason, nobody_there: false });
                    }
                    if call.rations_probes {
                        quiet = LONGEST_QUIET.min(2 * quiet);
                    }
                    ask_alive = after(quiet);
                }
                Ok(_) | Err(_) => {}
            }
        }
    }

    /// Sends the call from a thread of its own.
    fn start(
        &self,
        server: &str,
        call: &Call,
        (version, race): (u64, &mut Race<'_>),
        news: &SyncSender<News>,
    ) -> Result<(), Failure> {
        let mut request = Request::builder()
            .method(call.method.clone())
            .uri(format!("{server}{}", call.path))
            .header(header::CONTENT_TYPE, call.content_type)
            .header(END_HEADER, super::request_key())
            .header(VERSION_HEADER, version);
        if let Some(authorization) = &self.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        let request = request.body(()).map_err(|error| Failure::Error(ApiError::invalid(error)))?;
        let (transport, call) = (self.clone(), call.clone());
        let (news, server) = (news.clone(), server.to_owned());
        let (entrant, wanted) = race.enter();
        spawn(move || {
            // Nobody listens any more if the call was abandoned.
            let tell =
                |piece| wanted.strong_count() > 0 && news.send(News::Reply(entrant, piece)).is_ok();
            let send = |cluster: &mut _| transport.exchange(request.clone(), &call, tell, cluster);
            let (begun, mut cluster) = (Instant::now(), None);
            let outcome = match (send(&mut cluster), cluster) {
                (Err(Failure::Error(error)), Some(own)) if error == crate::maybe_elsewhere() => {
                    let settled = transport.addressee.settle_on(
                        &transport.agent,
                        (&server, own),
                        begun.elapsed(),
                    );
                    settled.map_err(Failure::Error).and_then(|()| send(&mut None))
                }
                (outcome, _) => outcome,
            };
            tell(Piece::End(outcome));
        })
    }

    /// `cluster` gets the one that the reply names.
    fn exchange(
        &self,
        mut request: Request<()>,
        call: &Call,
        pieces: impl Fn(Piece) -> bool,
        cluster: &mut Option<HeaderValue>,
    ) -> Result<(), Failure> {
        if let Some((name, value)) = self.addressee.header() {
            request.headers_mut().insert(name, value);
        }
        let sent = request.headers().clone();
        let reply = match *request.method() {
            Method::POST => self.agent.run(request.map(|()| &call.body[..])),
            _ => self.agent.run(request),
        };
        let (head, body) = reply.map_err(silent)?.into_parts();
        *cluster = head.headers.get(CLUSTER_HEADER).cloned();
        let reached =
            head.headers.get(VERSION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        let note_version = || reached.into_iter().for_each(|it| self.version.store(it, Relaxed));
        let mut body = body.into_reader();
        if !head.status.is_success() {
            let mut text = Vec::new();
            body.take(MAX_ERROR_BYTES)
                .read_to_end(&mut text)
                .map_err(|error| silent(error.into()))?;
            let error: ApiError =
                serde_json::from_slice(&text).map_err(|_| foreign(head.status))?;
            // Another cluster's version would misdate this client's calls.
            let may_be_elsewhere = error == crate::maybe_elsewhere()
                || error.kind == ErrorKind::Unauthenticated
                || self.addressee.is_another(cluster.as_ref());
            if !may_be_elsewhere {
                note_version();
            }
            return Err(Failure::Error(error));
        }
        if call.is_download && is_foreign_page(&head.headers) {
            return Err(foreign(head.status));
        }
        note_version();
        self.addressee.note(&head.headers);
        let mut buffer = vec![0; PIECE_BYTES];
        let mut ending = Ending::new(&sent, &head.headers, call.is_download);
        loop {
            let length = body.read(&mut buffer).map_err(|error| silent(error.into()))?;
            if length == 0 {
                pieces(Piece::Bytes(ending.finish().map_err(|error| silent(error.into()))?));
                return Ok(());
            }
            if !pieces(Piece::Bytes(ending.pass(&buffer[..length]))) {
                return Ok(());
            }
        }
    }

    /// An answer that comes too late for one try gives the next more time.
    fn measure_round_trip(&self, server: &str) -> Result<(), Failure> {
        let (request, took) =
            (self.agent.get(format!("{server}/healthz")), self.loaded_round_trip.clone());
        spawn(move || {
            let since = Instant::now();
            if request.config().timeout_global(Some(SLOWEST_PROBE)).build().call().is_ok() {
                *took.lock() = since.elapsed();
            }
        })
    }

    fn probe_fitness(
        &self,
        server: &str,
        second: &Backup,
        call: &Call,
        news: &SyncSender<News>,
    ) -> Result<(), Failure> {
        let (url, unfit) = (|it: &str| format!("{it}/fitz"), (!second.must_be_fit).then_some(0));
        let asked = if call.rations_probes { 1 } else { BACKUP_CANDIDATES };
        let mut others = Vec::from_iter(second.candidates.iter().take(asked).map(|it| url(it)));
        // An only candidate is then taken whatever it says.
        if others.len() == 1 && unfit.is_some() {
            others.clear();
        }
        let first = url(server);
        self.probe(news, move |get| {
            let is_fit = |url: &String| get(url, FITNESS_TIMEOUT).is_some_and(|it| it == b"true");
            News::Backup(if is_fit(&first) {
                None
            } else {
                others.iter().position(is_fit).or(unfit)
            })
        })
    }

    /// `ask` runs on a thread of its own, and gets the body of a URL's reply, if one comes in time.
    fn probe(
        &self,
        news: &SyncSender<News>,
        ask: impl FnOnce(&dyn Fn(&str, Duration) -> Option<Vec<u8>>) -> News + Send + 'static,
    ) -> Result<(), Failure> {
        let (agent, news) = (self.agent.clone(), news.clone());
        let get = move |url: &str, timeout| {
            let reply = agent.get(url).config().timeout_global(Some(timeout)).build().call();
            reply.and_then(|mut it| it.body_mut().read_to_vec()).ok()
        };
        spawn(move || _ = news.send(ask(&get)))
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> Result<(), Failure> {
    let thread = std::thread::Builder::new().name("ripplecast-http".into()).spawn(work);
    thread.map(drop).map_err(|error| silent(error.into()))
}

fn bearer(token: &str) -> Result<HeaderValue, ApiError> {
    let mut value = HeaderValue::try_from(format!("Bearer {}", token.trim())).map_err(|_| {
        ApiError::invalid("the token holds characters that no token has")
            .cure("check RIPPLECAST_TOKEN")
    })?;
    value.set_sensitive(true);
    Ok(value)
}

/// Such as a proxy's sign-in page, which must not be saved for the file.
fn is_foreign_page(reply: &HeaderMap) -> bool {
    reply.get(header::CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"))
        && !reply.contains_key(END_HEADER)
        && !reply.contains_key(header::CONTENT_DISPOSITION)
}

/// A reply that no Ripplecast server made. A proxy in front of one may do better later.
fn foreign(status: StatusCode) -> Failure {
    let cure = match status.as_u16() {
        504 => "have the proxy speak HTTP/1.1 to the servers, and wait longer for them",
        408 | 429 | 502 | 503 => "check that RIPPLECAST_URL names a Ripplecast server",
        _ => {
            let reason = format!("its reply, {status}, is not Ripplecast's");
            return Failure::Silent { reason, nobody_there: true };
        }
    };
    Failure::Error(ApiError::unavailable(format!("the server answered {status}")).cure(cure))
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
