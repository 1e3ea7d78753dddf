//! Carries a long answer to its client, no faster than the client reads.
//!
//! A client that stops reading keeps its place only while nobody waits for it. A failure after the
//! first byte can only break the connection, so it is kept and told to the retry.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_blame::Run;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, error::SendTimeoutError};

use super::desk::{Desk, Work};
use super::opened::Opened;
use crate::{Server, memory};

const PIECES_AHEAD: usize = 8;
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// What may still wait for the client when the work has ended, and given up its own memory.
pub(crate) const AHEAD_BYTES: u64 = (PIECES_AHEAD * PIECE_BYTES) as u64;
/// How long a client may read nothing while others wait, and how long at all.
const CROWDED_PATIENCE: Duration = Duration::from_secs(3);
pub(crate) const CLIENT_PATIENCE: Duration = Duration::from_secs(120);
const LONGEST_WAIT: Duration = Duration::from_secs(20);
const FAILURE_KEPT: Duration = Duration::from_secs(10);

/// The requests that have just failed in mid-stream.
#[derive(Default)]
struct Failures(Mutex<VecDeque<(String, Instant, ApiError)>>);

impl Failures {
    fn take(&self, request: &str) -> Option<ApiError> {
        let mut failures = self.0.lock();
        failures.retain(|(_, since, _)| since.elapsed() < FAILURE_KEPT);
        let at = failures.iter().position(|(failed, ..)| failed == request)?;
        failures.remove(at).map(|(.., error)| error)
    }
}

impl Opened {
    /// Streams what `write` writes. Equal `request`s give the same bytes.
    pub async fn stream<F>(
        self: Arc<Self>,
        request: String,
        memory_bytes: u64,
        write: F,
    ) -> Result<impl Stream<Item = Result<Bytes, ApiError>> + Send + use<F>, ApiError>
    where
        F: FnOnce(&Self, &Run, Box<dyn Write + Send>) -> Result<(), ApiError> + Send + 'static,
    {
        let failures = self.server.state::<Failures>();
        failures.take(&request).map_or(Ok(()), Err)?;
        let admitted = self.admit(Work::Stream { bytes: memory_bytes });
        let ticket = tokio::time::timeout(LONGEST_WAIT, admitted).await;
        let ticket = ticket.map_err(|_| self.desk.exports.busy())?;
        let ticket = ticket.map_err(|error| memory::passing(&self.server, error))?;

        let (sender, mut pieces) = mpsc::channel(PIECES_AHEAD);
        let pipe = Pipe {
            sender,
            runtime: self.runtime.clone(),
            server: self.server.clone(),
            has_left: Arc::default(),
        };
        let (has_left, server) = (pipe.has_left.clone(), self.server.clone());
        let (done, leaving) = self.start(ticket, move |opened, run| {
            write(opened, run.map_err(opened.failure())?, Box::new(pipe))
        });
        let Some(first) = next_piece(&server, &mut pieces).await? else {
            return done.await.map(|()| stream::empty().left_stream());
        };
        let end = async move {
            let _leaving = leaving;
            done.await.inspect_err(|error| {
                if (!error.is_transient() || error.lacks_data()) && has_left.get().is_none() {
                    failures.0.lock().push_back((request, Instant::now(), error.clone()));
                }
            })
        };
        let rest = stream::try_unfold((server, pieces, end), |(server, mut pieces, end)| async {
            match next_piece(&server, &mut pieces).await? {
                Some(piece) => Ok(Some((piece, (server, pieces, end)))),
                None => end.await.map(|()| None),
            }
        });
        Ok(stream::iter([Ok(first)]).chain(rest).right_stream())
    }
}

/// A server that is cut off gives up, since any other can go on at once.
async fn next_piece(
    server: &Server,
    pieces: &mut mpsc::Receiver<Bytes>,
) -> Result<Option<Bytes>, ApiError> {
    tokio::select! {
        biased;
        piece = pieces.recv() => Ok(piece),
        error = server.control.unheard() => Err(error),
        error = server.control.cut_off() => Err(error),
    }
}

struct Pipe {
    sender: mpsc::Sender<Bytes>,
    runtime: Handle,
    server: Arc<Server>,
    has_left: Arc<OnceLock<()>>,
}

/// Whether others wait for the place or the memory that a stream holds.
pub(super) fn is_crowded(server: &Arc<Server>) -> bool {
    Desk::of(server).exports.has_waiting() || memory::is_wanted(server)
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (since, length) = (Instant::now(), bytes.len().min(PIECE_BYTES));
        let piece = Bytes::copy_from_slice(&bytes[..length]);
        while self.has_left.get().is_none() {
            match self.runtime.block_on(self.sender.send_timeout(piece.clone(), CROWDED_PATIENCE)) {
                Ok(()) => return Ok(length),
                Err(SendTimeoutError::Timeout(_))
                    if since.elapsed() < CLIENT_PATIENCE && !is_crowded(&self.server) => {}
                Err(_) => _ = self.has_left.set(()),
            }
        }
        Err(io::Error::other("its client stopped reading"))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
