//! Gives a trace the topology that a request brings along, and reads it for questions and runs.

use std::convert::Infallible;
use std::sync::Arc;

use ripplecast_api::{ApiError, Scenario, TraceId};
use ripplecast_control::{Caller, Catalogue, Command, Trace};
use ripplecast_memo::Bounded;
use ripplecast_trace::{ChunkHash, Topology};

use crate::Server;
use crate::memory::{self, User};

const FIRST_PROTOCOL: u8 = 7;
/// The first with [`Command::WithTopology`].
const ONE_COMMAND_PROTOCOL: u8 = 8;
const KEPT_BYTES: usize = 8 << 20;
/// The setting of `--place` that says so.
const KNOWN_SWITCHES: [&str; 2] = ["switches", "known"];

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

/// Commits a command that makes or joins a trace, and gives that its topology.
pub(crate) async fn propose(
    server: &Server,
    by: &Caller,
    command: Command,
    text: Option<String>,
) -> Result<TraceId, ApiError> {
    let propose = async |command| server.control.propose(command).await;
    let Some(text) = text else { return Ok(propose(command).await?.trace()) };
    let both = Command::WithTopology { text: text.clone(), command: Box::new(command.clone()) };
    let catalogue = server.control.read().await?;
    if catalogue.protocol >= ONE_COMMAND_PROTOCOL {
        return Ok(propose(both).await?.trace());
    }
    // Servers of 0.7.0 only know them one by one, and refuse less.
    catalogue.try_out_call(both)?;
    let trace = propose(command).await?.trace();
    propose(Command::SetTopology { by: by.clone(), trace, text }).await.map(|_| trace)
}

/// Goes into the key of all that rests on a trace's topology.
pub(crate) fn hash(catalogue: &Catalogue, trace: &Trace) -> Option<ChunkHash> {
    catalogue.topology_of(trace).map(|text| ChunkHash::of(text.as_bytes()))
}

/// The scenario as it runs on a trace. A placement notes if it goes by a topology, since the trace may get one later.
pub(crate) fn noted(catalogue: &Catalogue, trace: TraceId, mut scenario: Scenario) -> Scenario {
    let is_known =
        catalogue.traces.get(&trace).is_some_and(|it| catalogue.topology_of(it).is_some());
    for clause in &mut scenario.place {
        match is_known {
            true => {
                _ = clause.0.entry(KNOWN_SWITCHES[0].into()).or_insert(KNOWN_SWITCHES[1].into())
            }
            false => clause.0.retain(|key, value| [&**key, &**value] != KNOWN_SWITCHES),
        }
    }
    scenario
}

/// Whether it has a placement that goes by the trace's topology, or names a switch and brings no topology of its own.
pub(crate) fn is_needed_by(scenario: &Scenario) -> bool {
    let sweeps_switches =
        scenario.sweep.as_ref().is_some_and(|sweep| sweep.setting.ends_with("switch"));
    scenario.place.iter().any(|clause| clause.0.contains_key(KNOWN_SWITCHES[0]))
        || scenario.network.iter().any(|clause| {
            (sweeps_switches || clause.0.contains_key("switch"))
                && !clause.0.contains_key("topology")
        })
}

/// A scenario's `identity`, with the trace's topology if it rests on that.
pub(crate) fn add_to_identity(
    catalogue: &Catalogue,
    trace: TraceId,
    scenario: &Scenario,
    identity: String,
) -> String {
    let trace = catalogue.traces.get(&trace).filter(|_| is_needed_by(scenario));
    match trace.and_then(|trace| hash(catalogue, trace)) {
        Some(hash) => format!("{identity} on {hash}"),
        None => identity,
    }
}
