//! Gives a trace the topology that a request brings along.

use std::convert::Infallible;
use std::sync::Arc;

use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::{Caller, Command, Trace};
use ripplecast_memo::Bounded;
use ripplecast_trace::{ChunkHash, Topology};

use crate::Server;
use crate::memory::{self, User};

const FIRST_PROTOCOL: u8 = 7;
const KEPT_BYTES: usize = 8 << 20;

/// A topology, or why its text is none. An earlier release may have taken such a text.
pub(crate) type Parsed = Result<Arc<Topology>, String>;
/// By the hash of their text.
type Kept = Bounded<ChunkHash, Parsed, KEPT_BYTES>;

/// Refuses what only a cluster without servers of 0.6.0 can do.
pub(crate) async fn check_protocol(server: &Server, deed: &str) -> Result<(), ApiError> {
    if server.control.catalogue().protocol < FIRST_PROTOCOL
        && server.control.read().await?.protocol < FIRST_PROTOCOL
    {
        let refusal = ApiError::conflict(format!("a server of 0.6.0 cannot {deed}"));
        return Err(refusal.cure("upgrade all servers first"));
    }
    Ok(())
}

/// With its weight among those that are kept.
fn parse(text: &str) -> Result<(Parsed, usize), Infallible> {
    let parsed = Topology::read(text);
    let bytes = parsed.as_ref().map_or(text.len(), Topology::memory_bytes);
    Ok((parsed.map(Arc::new), bytes.max(1024)))
}

async fn parse_once(server: &Arc<Server>, text: Arc<str>) -> Parsed {
    let hash = ChunkHash::of(text.as_bytes());
    let parse = async {
        let bytes = memory::guess_bytes(server, Topology::MAX_READING_BYTES);
        let room = memory::reserve_now(server, User::Other, bytes);
        server.compute(move || (parse(&text), room).0).await
    };
    let Ok(parsed) = server.state::<Kept>().load(&hash, parse).await;
    parsed
}

/// That of a trace, if it has one. It is for work that has been admitted, and has a thread.
pub(crate) fn of(server: &Server, trace: &Trace) -> Option<Parsed> {
    let text = server.control.catalogue().topology_of(trace)?;
    let Ok(parsed) = server.state::<Kept>().get(&ChunkHash::of(text.as_bytes()), || parse(&text));
    Some(parsed)
}

/// The same for a task.
pub(crate) async fn load(server: &Arc<Server>, trace: &Trace) -> Option<Parsed> {
    let text = server.control.catalogue().topology_of(trace)?;
    Some(parse_once(server, text).await)
}

/// Refuses it before the request makes anything.
pub(crate) async fn check(server: &Arc<Server>, text: Option<&String>) -> Result<(), ApiError> {
    let Some(text) = text else { return Ok(()) };
    check_protocol(server, "keep a topology").await?;
    parse_once(server, text.as_str().into()).await.map(drop).map_err(ApiError::invalid)
}

pub(crate) async fn set(
    server: &Server,
    by: &Caller,
    trace: TraceId,
    text: Option<String>,
) -> Result<(), ApiError> {
    let catalogue = server.control.catalogue();
    let known = catalogue.trace(trace).ok().and_then(|own| catalogue.topology_of(own));
    if let Some(text) = text.filter(|text| known.as_deref() != Some(text)) {
        server.control.propose(Command::SetTopology { by: by.clone(), trace, text }).await?;
    }
    Ok(())
}
