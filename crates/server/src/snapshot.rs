//! Takes snapshots of open traces, and removes the temporary ones.
//!
//! A snapshot is sealed like any closed trace, but from its source's chunks. Its build then leaves
//! out the steps that some rank has not finished.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::upload::SealRequest;
use ripplecast_api::{ApiError, SnapshotRequest, TraceId, TraceState};
use ripplecast_control::{Caller, Catalogue, Command, Maker, SnapshotOrder, Trace};

use crate::{Server, collect};

const EXPIRY_PERIOD: Duration = Duration::from_secs(5);

pub(crate) fn register(server: &Arc<Server>) {
    server.spawn(keep_expiring(server.clone()));
}

/// Seals a snapshot of `source` and queues its build.
///
/// Those who ask for a temporary one share it: while one is being built, or if no chunk has come since.
pub async fn take(
    server: &Arc<Server>,
    by: Caller,
    source: &Trace,
    SnapshotRequest { name, temporary, key }: SnapshotRequest,
) -> Result<TraceId, ApiError> {
    by.may_read()?;
    name.as_deref().map_or(Ok(()), ripplecast_api::check_trace_name)?;
    if temporary && name.is_some() {
        return Err(ApiError::invalid("a temporary snapshot takes no name").cure("leave one out"));
    }
    let key = key.as_deref().map(Maker::of);
    let order = SnapshotOrder { source: source.id, name, temporary, key };
    let catalogue = server.control.catalogue();
    if temporary {
        if let Some(pending) = catalogue.snapshot_for(&by, &order) {
            return Ok(pending);
        }
        if let Some(latest) = catalogue.snapshots_of(source.id).rfind(|it| it.is_temporary())
            && let Ok(prefix) = server.open_trace(latest).await
            && !server.store.has_outgrown(&prefix).await?
        {
            return Ok(latest.id);
        }
    }
    let id = server.control.propose(Command::BeginSnapshot { by, order }).await?.trace();
    let snapshot = server.control.catalogue().trace(id)?.clone();
    if snapshot.state == TraceState::Uploading {
        collect::seal(server, Caller::admin(), &snapshot, SealRequest::default()).await?;
    }
    Ok(id)
}

/// The newest snapshot of a trace that answers questions.
pub fn latest_ready(catalogue: &Catalogue, source: TraceId) -> Option<&Arc<Trace>> {
    catalogue.snapshots_of(source).rfind(|snapshot| catalogue.answers(snapshot))
}

async fn keep_expiring(server: Arc<Server>) {
    server.ready().await;
    loop {
        let now = server.control.time();
        if server.control.leader().is_some_and(|(leader, _)| leader == server.id)
            && now.is_witnessed
            && !server.control.catalogue().expired_snapshots(now.earliest.unix_ms()).is_empty()
            && let Err(error) = server.control.propose(Command::ExpireSnapshots).await
        {
            tracing::debug!(%error, "temporary snapshots could not be removed yet");
        }
        tokio::time::sleep(EXPIRY_PERIOD).await;
    }
}
