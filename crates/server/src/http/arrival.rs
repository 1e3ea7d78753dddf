//! Finds the version of the catalogue under which a change was asked for, so that a late one is refused.
//!
//! A client may name it, from an earlier reply. For any other, a call may have lain unread for as
//! long as this server was paused, so it gets a version from before that. A pause is a late tick, or
//! any for which the others took the server for down, however short. It may also have been
//! held up on its way, so it is refused if it could destroy something newer or revive what is gone.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use ripplecast_api::{ApiError, VERSION_HEADER};
use ripplecast_control::Catalogue;
use ripplecast_trace::ServerId;

use crate::Server;

const TICK: Duration = Duration::from_millis(100);
/// The command line leaves a silent server after 4 s.
const PAUSE: Duration = Duration::from_secs(1);
/// What came during a pause has been read after this many ticks. They are slow if the server is.
const BACKLOG_TICKS: u32 = 20;

/// The last tick. Unlike the monotonic clock, the wall clock also counts a machine's sleep.
#[derive(Default)]
struct Pauses(Mutex<Option<Tick>>);

#[derive(Clone, Copy)]
struct Tick {
    time: SystemTime,
    /// The catalogue's at that time, or before the pause while there is a backlog.
    version: u64,
    backlog_ticks: u32,
    /// This server's stay in the catalogue at that time.
    stay: Option<Stay>,
}

/// The number of a server's start, and since when it has been up. None while it counts as down.
type Stay = (u64, u64);

fn stay(catalogue: &Catalogue, id: ServerId) -> Option<Stay> {
    catalogue.members.get(&id).filter(|it| it.alive).map(|it| (it.starts, it.since_unix_ms))
}

impl Tick {
    /// Whether this start has been taken for down since.
    fn was_missed(&self, now: Option<Stay>) -> bool {
        self.stay.is_some_and(|then| now.is_none_or(|now| now.0 == then.0 && now.1 != then.1))
    }
}

fn is_long_ago(time: SystemTime) -> bool {
    time.elapsed().ok().is_none_or(|elapsed| elapsed > PAUSE)
}

pub(crate) fn register(server: &Arc<Server>) {
    let (pauses, control) = (server.state::<Pauses>(), server.control.clone());
    server.spawn(async move {
        loop {
            let (time, version, stay) = {
                let catalogue = control.catalogue();
                (SystemTime::now(), catalogue.version, stay(&catalogue, control.id()))
            };
            let last = *pauses.0.lock();
            *pauses.0.lock() = Some(match last {
                Some(last) if is_long_ago(last.time) || last.was_missed(stay) => {
                    Tick { time, backlog_ticks: BACKLOG_TICKS, stay, ..last }
                }
                Some(last @ Tick { backlog_ticks: 2.., .. }) => {
                    Tick { time, backlog_ticks: last.backlog_ticks - 1, stay, ..last }
                }
                _ => Tick { time, version, backlog_ticks: 0, stay },
            });
            tokio::time::sleep(TICK).await;
        }
    });
}

/// Call it before anything else that may wait.
pub(crate) async fn version(server: &Server, headers: &HeaderMap) -> Result<u64, ApiError> {
    if let Some(named) = headers.get(VERSION_HEADER) {
        let named = named.to_str().ok().and_then(|text| text.parse().ok());
        return named.ok_or_else(|| {
            ApiError::invalid(format!("{VERSION_HEADER} must hold a number"))
                .cure("copy it from an earlier reply, or leave it out")
        });
    }
    let (arrived, local) = (SystemTime::now(), server.control.catalogue().version);
    let tick = *server.state::<Pauses>().0.lock();
    if let Some(tick) = tick.filter(|it| it.backlog_ticks > 0 || is_long_ago(it.time)) {
        return Ok(tick.version);
    }
    // The local copy may lack what this client has just done through another server.
    let latest = server.control.read().await?;
    Ok(match tick.filter(|it| it.was_missed(stay(&latest, server.id))) {
        Some(tick) => tick.version,
        None if is_long_ago(arrived) => local,
        None => latest.version,
    })
}

/// Whether a call says when it was sent. No server can see a delay on the way of any other.
pub(crate) fn is_dated(headers: &HeaderMap) -> bool {
    headers.contains_key(VERSION_HEADER)
}

/// Gives every reply the version that this server has reached.
pub(super) async fn stamp(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = next.run(request).await;
    // A reply that was passed on has the version of the server that made it.
    let own = || server.control.catalogue().version.into();
    response.headers_mut().entry(VERSION_HEADER).or_insert_with(own);
    response
}
