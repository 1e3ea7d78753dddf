//! Uploads what is new in spool files that are still growing.
//!
//! After any failure it goes on from the last frame that the same trace of the same cluster acknowledged.
//! Frames are synced before they are sent, so the cluster never holds a chunk that the spool could lose.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ripplecast_api::upload::Uploader;
use ripplecast_api::{ErrorKind, TraceId};
use ripplecast_trace::{ChunkSink, RankId, SinkError, TraceHeader};
use serde::{Deserialize, Serialize};

use crate::spool::{Flag, Frame, Frames, SpoolError, path_of};

/// A failure loses the progress of at most so many bytes.
const COMMIT_BYTES: u64 = 8 << 20;
/// How often an upload is begun anew, if only that shows a restore on servers of 0.5.0.
const RECONNECT_EVERY: Duration = Duration::from_secs(30);

/// How much of a rank's file a trace has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub rank: RankId,
    pub trace: Option<TraceId>,
    /// A checksum of the cluster's id. A restore keeps the trace's id, and not all of its chunks.
    pub cluster: Option<u32>,
    pub byte: u64,
}

impl Cursor {
    pub fn start(rank: RankId) -> Self {
        Self { rank, trace: None, cluster: None, byte: 0 }
    }
}

pub struct Tail {
    folder: PathBuf,
    header: TraceHeader,
    /// Whether ranks that have ended are declared, which seals the trace once all are.
    declares: bool,
    connect: Box<dyn Fn() -> io::Result<Uploader> + Send>,
    /// With when it was begun.
    uploader: Option<(Uploader, Instant)>,
    /// The ranks whose declarations it has sent, until somebody takes them.
    pub(super) declared: Vec<RankId>,
}

impl Tail {
    pub fn new(
        folder: PathBuf,
        header: TraceHeader,
        connect: impl Fn() -> io::Result<Uploader> + Send + 'static,
    ) -> Self {
        Self {
            folder,
            header,
            declares: true,
            connect: Box::new(connect),
            uploader: None,
            declared: Vec::new(),
        }
    }

    /// Leaves the trace open, also when the job has ended.
    #[must_use]
    pub fn without_declarations(self) -> Self {
        Self { declares: false, ..self }
    }

    /// Sends what these ranks' files hold now. Also after a failure, `cursors` show how far it got.
    pub fn send(&mut self, cursors: &mut [Cursor]) -> Result<(), SpoolError> {
        // One that has failed takes no more, so it is only put back after a success.
        let recent = self.uploader.take().filter(|(uploader, begun)| {
            !uploader.may_miss_restore() || begun.elapsed() < RECONNECT_EVERY
        });
        let (uploader, begun) = match recent {
            Some(recent) => recent,
            None => (self.connect()?, Instant::now()),
        };
        let outcome = self.send_through(&uploader, cursors);
        let is_gone = uploader.error().is_some_and(|error| error.kind == ErrorKind::NotFound);
        if is_gone || uploader.has_changed_cluster() {
            return self.send_through(&self.connect()?, cursors);
        }
        outcome.map(|()| self.uploader = Some((uploader, begun)))
    }

    fn connect(&self) -> Result<Uploader, SpoolError> {
        (self.connect)().map_err(|error| SpoolError::Read(self.folder.clone(), error))
    }

    fn send_through(
        &mut self,
        uploader: &Uploader,
        cursors: &mut [Cursor],
    ) -> Result<(), SpoolError> {
        if let Some(error) = uploader.error() {
            return Err(SinkError(error.to_string()).into());
        }
        if uploader.info().is_none() {
            uploader.begin(&self.header)?;
        }
        let trace = uploader.info().map(|info| info.id);
        let cluster = uploader.info().and_then(|info| info.cluster.as_ref());
        let cluster = cluster.map(|id| crc32c::crc32c(id.as_bytes()));
        for cursor in cursors.iter_mut().filter(|it| (it.trace, it.cluster) != (trace, cluster)) {
            *cursor = Cursor { trace, cluster, ..Cursor::start(cursor.rank) };
        }
        let (mut sent, mut open_bytes) = (cursors.to_vec(), 0);
        let mut commit = |sent: &[Cursor]| {
            uploader.flush().map_err(|error| SinkError(error.to_string()))?;
            // What came before these batches may be missing there.
            if uploader.has_changed_cluster() {
                return Err(SinkError("the cluster has been restored or recovered".into()));
            }
            cursors.copy_from_slice(sent);
            Ok(())
        };
        for index in 0..sent.len() {
            let Cursor { rank, byte, .. } = sent[index];
            let path = path_of(&self.folder, rank);
            let unreadable = |error| SpoolError::Read(path.clone(), error);
            let mut frames = Frames::open(&path).map_err(unreadable)?;
            let shift = frames.seek(byte).map_err(unreadable)?;
            let length = frames.file.metadata().map_err(unreadable)?.len();
            if frames.position < length {
                frames.file.sync_data().map_err(unreadable)?;
            }
            while let Some(frame) = frames.next_frame().map_err(unreadable)?
                && frames.position <= length
            {
                match frame {
                    Frame::Chunk(chunk) => {
                        open_bytes += chunk.bytes.len() as u64;
                        uploader.chunk(chunk)?;
                    }
                    Frame::Declaration(_) if !self.declares => break,
                    Frame::Declaration(end)
                        if !Flag::MIXED.is_set(&self.folder).map_err(unreadable)? =>
                    {
                        uploader.declare(end)?;
                        self.declared.push(rank);
                    }
                    _ => {}
                }
                sent[index].byte = frames.position.wrapping_add(shift);
                if open_bytes >= COMMIT_BYTES {
                    commit(&sent)?;
                    open_bytes = 0;
                }
            }
        }
        Ok(commit(&sent)?)
    }
}
