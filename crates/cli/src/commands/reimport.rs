//! Lets an import be given again after an upgrade, though the same events are now encoded otherwise.
//!
//! A chunk that an earlier release stored stands in for a new one with the same contents.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use ripplecast_api::{ApiError, Client, ErrorKind, TraceInfo};
use ripplecast_server::build::is_of_earlier_release;
use ripplecast_trace::{
    Chunk, ChunkBody, ChunkHash, ChunkSink, RankDeclaration, RankHasher, RankId, SinkError,
    TraceHeader,
};

pub struct Reimport<'a> {
    sink: &'a dyn ChunkSink,
    client: &'a Client,
    trace: TraceInfo,
    /// Whether every chunk of the input passes through here.
    is_whole: bool,
    hashers: Mutex<BTreeMap<RankId, RankHasher>>,
}

impl<'a> Reimport<'a> {
    /// `None` unless an earlier release made the trace of this name.
    pub fn of(
        client: &'a Client,
        name: &str,
        is_whole: bool,
        sink: &'a dyn ChunkSink,
    ) -> Result<Option<Self>, ApiError> {
        let trace = if_readable(client.trace(name))?.filter(|it| is_of_earlier_release(it.id));
        Ok(trace.map(|trace| Self { sink, client, trace, is_whole, hashers: Mutex::default() }))
    }

    fn stored(&self, &Chunk { rank, number, .. }: &Chunk) -> Result<Option<Vec<u8>>, ApiError> {
        let (path, mut bytes) =
            (format!("/v1/uploads/{}/chunks/{rank}/{number}", self.trace.id), Vec::new());
        Ok(if_readable(self.client.download(&path, &(), &mut bytes))?.map(|_| bytes))
    }
}

/// A token that may only upload leaves the comparison to the server.
fn if_readable<T>(reply: Result<T, ApiError>) -> Result<Option<T>, ApiError> {
    match reply {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Forbidden) => Ok(None),
        reply => reply.map(Some),
    }
}

impl ChunkSink for Reimport<'_> {
    /// Release 0.1.0 kept no fingerprint of the input. The chunks tell as well, if all are compared.
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError> {
        let format = header.source.split(", fingerprint ").next();
        let is_same = self.is_whole && format == Some(&self.trace.source);
        let source = if is_same { &self.trace.source } else { &header.source }.clone();
        self.sink.begin(&TraceHeader { source, ..header.clone() })
    }

    fn chunk(&self, mut chunk: Chunk) -> Result<(), SinkError> {
        let stored = self.stored(&chunk).map_err(|error| SinkError(error.to_string()))?;
        if let Some(stored) = stored.filter(|stored| *stored != chunk.bytes) {
            if ChunkBody::decode(&stored).ok() != ChunkBody::decode(&chunk.bytes).ok() {
                return Err(SinkError(format!(
                    "rank {} differs from what an earlier release imported as {:?}, which may have \
                     read the same input otherwise; pick another name",
                    chunk.rank, self.trace.trace
                )));
            }
            chunk.bytes = stored.into();
        }
        self.hashers.lock().entry(chunk.rank).or_default().push(ChunkHash::of(&chunk.bytes));
        self.sink.chunk(chunk)
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        let hash = self.hashers.lock().remove(&declaration.rank).unwrap_or_default().hash();
        self.sink.declare(RankDeclaration { hash, ..declaration })
    }
}
