//! Decides whether an upload is acknowledged.
//!
//! This server's catalogue may be old: it may be cut off, or have just woken. So an upload counts as
//! one to an open trace only if the leader confirms, *after* it is stored, that the trace is still
//! open and that the servers which stored it count as up. Whoever closes the trace or covers one of
//! those servers later then finds it.
//!
//! The leader also confirms it *before*, so no disk gets a chunk that was first sent after the seal.
//! A repeat of one beyond its rank's declared count is known only by being on the disks.

use std::sync::Arc;

use ripplecast_api::{ApiError, TraceState};
use ripplecast_control::{Catalogue, Haste, Trace};
use ripplecast_store::{Admission, Owner, StoreError, Upload};

use crate::Server;

/// The leader's catalogue, for an upload to this trace.
pub(super) async fn read(server: &Server, trace: &Trace) -> Result<Arc<Catalogue>, ApiError> {
    let is_routine = server.control.catalogue().has_crew(trace.id);
    server.control.read_with(if is_routine { Haste::Routine } else { Haste::Prompt }).await
}

/// `confirmed` is the leader's catalogue, if that has been read since the whole upload arrived.
pub(super) async fn save(
    server: &Server,
    trace: &Trace,
    confirmed: Option<Arc<Catalogue>>,
    upload: Upload,
    admission: Admission,
) -> Result<(), ApiError> {
    let store = &server.store;
    let catalogue = match confirmed {
        None if trace.state == TraceState::Uploading => Some(read(server, trace).await?),
        confirmed => confirmed,
    };
    let trace = match &catalogue {
        Some(catalogue) => catalogue.trace(trace.id)?,
        None => trace,
    };
    if trace.state != TraceState::Uploading {
        return Ok(store.upload_again(&server.open_trace(trace).await?, upload, admission).await?);
    }
    store.reach(server.control.catalogue().members_version).await;
    let stored = store.upload(
        Owner::Trace(trace.id.0),
        trace.header.ranks,
        upload.clone(),
        admission.clone(),
    );
    let keepers = match stored.await {
        Err(error) if !matches!(error, StoreError::Conflict { .. } | StoreError::Away(_)) => {
            return Err(error.into());
        }
        keepers => keepers,
    };
    let catalogue = read(server, trace).await?;
    let trace = catalogue.trace(trace.id)?;
    if trace.state != TraceState::Uploading {
        return Ok(store.upload_again(&server.open_trace(trace).await?, upload, admission).await?);
    }
    if trace.closed {
        return Err(ApiError::unavailable(format!("the trace {:?} is being sealed", trace.name)));
    }
    match keepers?.into_iter().find(|&keeper| !catalogue.is_alive(keeper)) {
        Some(keeper) => Err(ApiError::unavailable(format!("server {keeper} has gone down"))),
        None => Ok(()),
    }
}
