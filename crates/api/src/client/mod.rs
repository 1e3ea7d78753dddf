//! A blocking client that keeps working while servers die, pause or are cut off.
//!
//! A call goes to the server that last answered, and then round the others, until one gives a final
//! answer or patience runs out. That is safe because every route is idempotent.

mod addressee;
mod attempt;
mod calls;
mod connector;
mod ending;
mod race;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use ripplecast_schedule::Backoff;
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::{Method, Uri};

use self::attempt::{BACKUP_CANDIDATES, Backup, Call, Failure, Transport};
use self::race::Prefix;
use crate::ApiError;

const JSON: &str = "application/json";
/// A refused connection is a firm answer, and so is a server with no cluster. Either is reported this soon.
const NO_CLUSTER_PATIENCE: Duration = Duration::from_secs(3);
/// Finding that a machine is gone takes seconds, so for this long afterwards it is tried last.
const SHUNNED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// One or more servers of a cluster, with commas between them.
    pub url: String,
    pub token: Option<String>,
    /// A PEM file with the cluster's certificate authority. `https` addresses need it.
    pub ca_file: Option<PathBuf>,
    /// How long a call goes on retrying after its first failure.
    pub patience: Duration,
    /// Makes what opens its connections, given the token. A simulation has its own network.
    pub agent: fn(ureq::config::Config, Option<&str>) -> ureq::Agent,
}

impl ClientConfig {
    pub fn new(url: impl Into<String>, token: Option<String>) -> Self {
        let (patience, agent) = (Duration::from_secs(60), connector::agent);
        Self { url: url.into(), token, ca_file: None, patience, agent }
    }

    /// From `RIPPLECAST_URL`, `RIPPLECAST_TOKEN` and `RIPPLECAST_CA`, if the first is set.
    pub fn from_env() -> Option<Self> {
        variable("RIPPLECAST_URL").map(Self::from_env_with)
    }

    /// The same for other addresses.
    pub fn from_env_with(url: String) -> Self {
        let config = Self::new(url, variable("RIPPLECAST_TOKEN"));
        Self { ca_file: variable("RIPPLECAST_CA").map(PathBuf::from), ..config }
    }
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.trim().is_empty())
}

/// A connection to a cluster. Clones share their sockets, and may be used from any thread.
#[derive(Clone, Debug)]
pub struct Client {
    transport: Transport,
    servers: Arc<Mutex<Arc<[String]>>>,
    /// Index of the server that answered last, or `usize::MAX` before any has.
    answered: Arc<AtomicUsize>,
    /// When each server last kept a call waiting in vain. Clients made by `at` share this too.
    silent: Arc<Mutex<BTreeMap<String, Instant>>>,
    /// Why no call can succeed any more.
    ended: Arc<OnceLock<ApiError>>,
    /// Its first servers hold the chunks that it uploads.
    pub(crate) is_for_holders: bool,
    /// Thousands of others have the same list, and call at the same moments.
    pub(crate) is_one_of_many: bool,
    patience: Duration,
}

impl Client {
    /// Checks the settings. Nothing is sent until the first call.
    pub fn new(config: &ClientConfig) -> Result<Self, ApiError> {
        let servers = config.url.split(',').map(base_url).collect::<Result<Arc<[_]>, _>>()?;
        if config.ca_file.is_none() && servers.iter().any(|url| url.starts_with("https:")) {
            return Err(ApiError::invalid("an https address needs the cluster's certificate")
                .cure("set RIPPLECAST_CA to the path of its ca.pem"));
        }
        Ok(Self {
            transport: Transport::new(config, &servers)?,
            servers: Arc::new(Mutex::new(servers)),
            answered: Arc::new(AtomicUsize::new(usize::MAX)),
            silent: Arc::default(),
            ended: Arc::default(),
            is_for_holders: false,
            is_one_of_many: false,
            patience: config.patience,
        })
    }

    /// The base URLs of the servers that calls go to.
    pub fn servers(&self) -> Arc<[String]> {
        self.servers.lock().clone()
    }

    /// A client with the same token and sockets that tries these servers in this order, apart from
    /// any that has just been silent.
    pub fn at(&self, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, ApiError> {
        let client = Self { servers: Arc::default(), answered: Arc::default(), ..self.clone() };
        client.move_to(urls)?;
        Ok(client)
    }

    /// Sends this client and its clones to other servers, also the calls that are under way.
    pub fn move_to(&self, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<(), ApiError> {
        let servers: Arc<[_]> =
            urls.into_iter().map(|url| base_url(url.as_ref())).collect::<Result<_, _>>()?;
        if servers.is_empty() {
            return Err(ApiError::invalid("a client needs at least one server"));
        }
        *self.servers.lock() = servers;
        self.answered.store(0, Ordering::Relaxed);
        Ok(())
    }

    /// Makes this client and its clones fail with `error` where they would have tried again.
    pub fn give_up(&self, error: ApiError) {
        self.ended.get_or_init(|| error);
    }

    /// A client whose calls retry for this long. With zero, each server is tried once.
    #[must_use]
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    pub(crate) fn one_of_many(self) -> Self {
        Self { is_one_of_many: true, ..self }
    }

    /// The place in its list of the server that answered last.
    pub(crate) fn last_answered(&self) -> usize {
        self.answered.load(Ordering::Relaxed)
    }

    /// `query` is a flat struct, a list of pairs, or `&()`.
    pub fn get<R: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<R, ApiError> {
        self.call(Method::GET, with_query(path, query)?, JSON, Bytes::new(), parse)
    }

    /// The same for a reply that is not JSON.
    pub fn get_bytes(&self, path: &str, query: &impl Serialize) -> Result<Vec<u8>, ApiError> {
        self.call(Method::GET, with_query(path, query)?, JSON, Bytes::new(), Ok)
    }

    pub fn post<R: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, ApiError> {
        let body = serde_json::to_vec(body).map_err(ApiError::internal)?;
        self.call(Method::POST, path.to_owned(), JSON, body.into(), parse)
    }

    /// Posts a binary body, and returns the reply's bytes.
    pub fn post_bytes(&self, path: &str, body: Bytes) -> Result<Vec<u8>, ApiError> {
        self.call(Method::POST, path.to_owned(), "application/octet-stream", body, Ok)
    }

    pub fn delete<R: DeserializeOwned>(&self, path: &str) -> Result<R, ApiError> {
        self.call(Method::DELETE, path.to_owned(), JSON, Bytes::new(), parse)
    }

    /// Streams a reply of any size into `output`, and returns its length.
    ///
    /// A retry skips the bytes already written, and fails if it finds others in their place.
    pub fn download(
        &self,
        path: &str,
        query: &impl Serialize,
        output: &mut dyn Write,
    ) -> Result<u64, ApiError> {
        let path = with_query(path, query)?;
        let call = Call {
            method: Method::GET,
            path,
            content_type: JSON,
            body: Bytes::new(),
            is_download: true,
            rations_probes: false,
        };
        let mut written = Prefix::default();
        loop {
            let (before, mut broke) = (written.bytes(), false);
            let outcome = self.retry(0, |server, backup| {
                let write = &mut |piece: &[u8]| output.write_all(piece);
                let outcome = self.transport.attempt(server, backup, &call, &mut written, write);
                // Progress renews the patience, and the same server is asked why it broke off.
                broke = written.bytes() > before && matches!(outcome, Err(Failure::Silent { .. }));
                if broke { Ok(()) } else { outcome }
            });
            if !broke {
                return outcome.map(|()| written.bytes());
            }
        }
    }

    fn call<R>(
        &self,
        method: Method,
        path: String,
        content_type: &'static str,
        body: Bytes,
        read: fn(Vec<u8>) -> Result<R, Failure>,
    ) -> Result<R, ApiError> {
        let rations_probes = self.is_one_of_many;
        let call = Call { method, path, content_type, body, is_download: false, rations_probes };
        // Two servers must not both found or recover a cluster.
        let may_overlap = (call.method == Method::GET || !call.path.starts_with("/v1/cluster"))
            && !(self.is_for_holders && call.body.len() as u64 > crate::BULK_BYTES);
        let is_change = call.method != Method::GET && call.path != "/v1/runs";
        // Everyone has the same list, so questions, watchers and agents begin anywhere in it.
        let is_question = call.method == Method::GET
            && call.path.strip_prefix("/v1/runs/").is_some_and(|rest| rest.contains('/'));
        let is_anywhere = is_question || call.path.ends_with("/watch") || self.is_one_of_many;
        let start = if is_anywhere { getrandom::u32().unwrap_or(0) as usize } else { 0 };
        self.retry(start, |server, mut backup| {
            backup.iter_mut().for_each(|backup| backup.must_be_fit = is_change);
            let (backup, mut reply) = (backup.filter(|_| may_overlap), Vec::new());
            let keep = &mut |piece: &[u8]| reply.write_all(piece);
            self.transport.attempt(server, backup, &call, &mut Prefix::default(), keep)?;
            read(reply)
        })
    }

    fn is_shunned(&self, server: &str) -> bool {
        self.silent.lock().get(server).is_some_and(|since| since.elapsed() < SHUNNED_FOR)
    }

    /// Until a server has answered, it begins so many places down the list.
    fn retry<R>(
        &self,
        start: usize,
        mut attempt: impl FnMut(&str, Option<&mut Backup<'_>>) -> Result<R, Failure>,
    ) -> Result<R, ApiError> {
        let mut first_failure = None;
        let mut backoff = Backoff::from_millis(20, 500);
        // What a server said explains more than another's silence.
        let mut said = None;
        loop {
            let answered = self.answered.load(Ordering::Relaxed);
            let mut nobody_listens = answered == usize::MAX;
            let servers = self.servers();
            let first = if answered < servers.len() { answered } else { start % servers.len() };
            let (mut silences, mut all_are_empty) = (Vec::new(), true);
            let (mut asked_pause, mut denied) = (Duration::MAX, None);
            let mut order: Vec<usize> = (first..servers.len()).chain(0..first).collect();
            order.sort_by_cached_key(|&index| self.is_shunned(&servers[index]));
            for (at, &first) in order.iter().enumerate() {
                let later = |steps: usize| order[(at + 1 + steps) % order.len()];
                let count = BACKUP_CANDIDATES.min(order.len() - 1);
                let candidates = Vec::from_iter((0..count).map(|steps| &*servers[later(steps)]));
                let mut backup =
                    Backup { candidates, chosen: 0, must_be_fit: false, has_won: false };
                let outcome = attempt(&servers[first], (count > 0).then_some(&mut backup));
                if backup.has_won {
                    self.silent.lock().insert(servers[first].clone(), Instant::now());
                }
                let index = if backup.has_won { later(backup.chosen) } else { first };
                let server = &servers[index];
                all_are_empty &= matches!(&outcome, Err(Failure::Error(error)) if *error == ApiError::unfounded());
                match outcome {
                    Err(Failure::Silent { reason, nobody_there }) => {
                        nobody_listens &= nobody_there;
                        if !nobody_there {
                            self.silent.lock().insert(server.clone(), Instant::now());
                        }
                        silences.push(format!("{server} ({reason})"));
                    }
                    Err(Failure::Error(error)) if error.is_transient() => {
                        nobody_listens = false;
                        let asked = Duration::from_millis(error.retry_after_ms().unwrap_or(0));
                        asked_pause = asked_pause.min(asked);
                        said = Some(error);
                    }
                    // After a recovery, the old cluster may still run at some of the addresses.
                    Err(Failure::Error(error))
                        if error.kind == crate::ErrorKind::Unauthenticated =>
                    {
                        denied = Some(error);
                    }
                    Err(Failure::Error(error)) => {
                        self.answered.store(index, Ordering::Relaxed);
                        return Err(error);
                    }
                    Ok(reply) => {
                        self.answered.store(index, Ordering::Relaxed);
                        return Ok(reply);
                    }
                }
                first_failure.get_or_insert_with(Instant::now);
            }
            self.ended.get().cloned().or(denied).map_or(Ok(()), Err)?;
            let no_cluster = nobody_listens || all_are_empty;
            let limit = if no_cluster { NO_CLUSTER_PATIENCE } else { Duration::MAX };
            let waited = first_failure.map_or(Duration::ZERO, |since| since.elapsed());
            let left = self.patience.min(limit).saturating_sub(waited);
            if left.is_zero() {
                return Err(said.unwrap_or_else(|| {
                    ApiError::unavailable(format!("no server answered: {}", silences.join(", ")))
                        .cure("check RIPPLECAST_URL, and that the cluster is up")
                }));
            }
            let pause = backoff.next_pause();
            let asked_pause = if asked_pause == Duration::MAX { pause } else { asked_pause };
            // Clients that were refused together must not come back together.
            let spread = 1. + f64::from(getrandom::u32().unwrap_or(0) % 500) / 1000.;
            std::thread::sleep(pause.max(asked_pause).min(left).mul_f64(spread));
        }
    }
}

/// A new key that makes a request safe to repeat.
pub fn request_key() -> String {
    let draw = || getrandom::u64().expect("the system gives random numbers");
    format!("{:016x}{:016x}", draw(), draw())
}

/// A user's text as one segment of a path.
pub fn segment(text: &str) -> String {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
    utf8_percent_encode(text, RESERVED).to_string()
}

fn base_url(text: &str) -> Result<String, ApiError> {
    let text = text.trim().trim_end_matches('/');
    let url = if text.contains("://") { text.to_owned() } else { format!("http://{text}") };
    // `Uri` takes any text for a port, and a call then goes to the scheme's own.
    let has_sound_port = |uri: &Uri| {
        let host = uri.host().filter(|host| !host.is_empty());
        host.is_some()
            && (uri.port_u16().is_some() || host == uri.authority().map(|it| it.as_str()))
    };
    match url.parse::<Uri>() {
        Ok(uri) if matches!(uri.scheme_str(), Some("http" | "https")) && has_sound_port(&uri) => {
            Ok(url)
        }
        _ => Err(ApiError::invalid(format!("{text:?} is no server's address")).cure(
            "write it as http://HOST:PORT with a port up to 65535, and commas between several",
        )),
    }
}

fn with_query(path: &str, query: &impl Serialize) -> Result<String, ApiError> {
    let query = serde_urlencoded::to_string(query).map_err(ApiError::internal)?;
    Ok(if query.is_empty() { path.to_owned() } else { format!("{path}?{query}") })
}

/// What is no JSON at all was cut short by a proxy, or is its own page.
fn parse<R: DeserializeOwned>(reply: Vec<u8>) -> Result<R, Failure> {
    serde_json::from_slice(&reply).map_err(|error| match error.is_data() {
        true => Failure::Error(
            ApiError::internal(format!("the server's reply cannot be read: {error}"))
                .cure("use the same release of ripplecast as the server"),
        ),
        false => Failure::Silent {
            reason: "its reply was cut short, or is not Ripplecast's".into(),
            nobody_there: !error.is_eof(),
        },
    })
}
