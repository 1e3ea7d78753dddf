//! Gives a trace the topology that a request brings along.

use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::{Caller, Command, Trace};
use ripplecast_trace::Topology;

use crate::Server;

const FIRST_PROTOCOL: u8 = 7;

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

/// That of a trace, if it has one.
pub(crate) fn of(server: &Server, trace: &Trace) -> Option<Topology> {
    Topology::read(&server.control.catalogue().topology_of(trace)?).ok()
}

/// Refuses it before the request makes anything.
pub(crate) async fn check(server: &Server, text: Option<&String>) -> Result<(), ApiError> {
    let Some(text) = text.cloned() else { return Ok(()) };
    check_protocol(server, "keep a topology").await?;
    server.compute(move || Topology::read(&text).map(drop)).await.map_err(ApiError::invalid)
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
