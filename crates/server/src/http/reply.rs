//! Sends a large reply in pieces, so that its memory counts until it has gone, and no client keeps that for good.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream;
use ripplecast_api::ApiError;
use tokio::sync::mpsc::{self, error::SendTimeoutError};
use tokio::time::Instant;

use crate::Server;
use crate::memory::{self, Holding};
use crate::query::{CLIENT_PATIENCE, CROWDED_PATIENCE, PIECE_BYTES};

/// How long a client may read nothing while others wait. Unlike an export, a reply cannot be resumed.
const AWAITED_PATIENCE: std::time::Duration = std::time::Duration::from_secs(8);

pub(crate) fn json(server: &Arc<Server>, json: Bytes, holding: Holding) -> Response {
    let (about, length) = ([(CONTENT_TYPE, "application/json")], json.len());
    if holding.is_empty() || length <= PIECE_BYTES {
        return (about, json).into_response();
    }
    let (sender, pieces) = mpsc::channel(1);
    server.spawn(send(server.clone(), holding.tie_to(json), sender));
    let pieces = stream::try_unfold((pieces, length), |(mut pieces, left_bytes)| async move {
        if left_bytes == 0 {
            return Ok::<_, ApiError>(None);
        }
        let piece = pieces.recv().await;
        let piece = piece.ok_or_else(|| ApiError::unavailable("the client stopped reading"))?;
        let left_bytes = left_bytes - piece.len();
        Ok(Some((piece, (pieces, left_bytes))))
    });
    (about, [(CONTENT_LENGTH, length)], Body::from_stream(pieces)).into_response()
}

async fn send(server: Arc<Server>, all: Bytes, sender: mpsc::Sender<Bytes>) {
    // A slice in the connection's buffer would keep the whole.
    for part in all.chunks(PIECE_BYTES) {
        let (mut piece, since) = (Bytes::copy_from_slice(part), Instant::now());
        while let Err(error) = sender.send_timeout(piece, CROWDED_PATIENCE).await {
            let SendTimeoutError::Timeout(unsent) = error else { return };
            let is_awaited = memory::is_awaited_by_client(&server);
            if since.elapsed() > if is_awaited { AWAITED_PATIENCE } else { CLIENT_PATIENCE } {
                return;
            }
            piece = unsent;
        }
    }
}
