//! Lets an import be given again after an upgrade, though the same events are now encoded otherwise.
//!
//! A chunk that an earlier release stored stands in for a new one with the same contents. Where its
//! fingerprint of the input is missing or differs, the chunks tell whether the input is the same.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Context;
use parking_lot::Mutex;
use ripplecast_api::{ApiError, Client, ErrorKind, TraceInfo, TraceState, check_trace_name};
use ripplecast_server::build::is_of_earlier_release;
use ripplecast_trace::{
    Chunk, ChunkBody, ChunkHash, ChunkSink, RankDeclaration, RankHasher, RankId, SinkError,
    TraceHeader, TracePart,
};
use tempfile::NamedTempFile;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// Sends, unless the fingerprint or the reading is in doubt.
    First,
    /// Sends nothing.
    Compare,
    /// Sends under the stored fingerprint.
    Adopt,
}

struct Reimport<'a> {
    sink: &'a dyn ChunkSink,
    client: &'a Client,
    trace: &'a TraceInfo,
    pass: Pass,
    /// False for a part of an unfinished trace with a fingerprint, which its other parts rely on.
    may_adopt: bool,
    is_in_doubt: &'a AtomicBool,
    hashers: Mutex<BTreeMap<RankId, RankHasher>>,
}

/// Has `produce` write `part` of the trace of this name to `sink`. It may be asked more than once.
pub fn produce_for(
    (client, name): (&Client, &str),
    (sink, part): (&dyn ChunkSink, TracePart),
    mut produce: impl FnMut(&dyn ChunkSink, TracePart) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let Some(trace) = &earlier_trace(client, name)? else {
        return produce(sink, part);
    };
    let is_in_doubt = &AtomicBool::new(false);
    let may_adopt =
        part.is_whole() || trace.state != TraceState::Uploading || !has_fingerprint(&trace.source);
    let mut run = |pass, part| {
        let hashers = Mutex::default();
        produce(&Reimport { sink, client, trace, pass, may_adopt, is_in_doubt, hashers }, part)
    };
    match run(Pass::First, part) {
        // All ranks are compared first, so that another input adds none to an unfinished trace.
        Err(_) if is_in_doubt.load(Relaxed) => {
            run(Pass::Compare, TracePart::default()).and_then(|()| run(Pass::Adopt, part))
        }
        outcome => outcome,
    }
}

/// A copy of the input, if that is a pipe and [`produce_for`] may ask for it more than once.
pub fn copy_of_pipe(
    (client, name): (&Client, &str),
    path: &Path,
) -> anyhow::Result<Option<NamedTempFile>> {
    check_trace_name(name)?;
    let is_pipe = path.metadata().is_ok_and(|it| it.file_type().is_fifo());
    if !is_pipe || earlier_trace(client, name)?.is_none() {
        return Ok(None);
    }
    let copy = NamedTempFile::new().and_then(|mut copy| {
        std::io::copy(&mut File::open(path)?, &mut copy)?;
        Ok(Some(copy))
    });
    copy.with_context(|| {
        format!("cannot keep a copy of {}; give a file, or a TMPDIR with room", path.display())
    })
}

fn earlier_trace(client: &Client, name: &str) -> Result<Option<TraceInfo>, ApiError> {
    Ok(unless_absent(client.trace(name))?.filter(|it| is_of_earlier_release(it.id)))
}

/// What a token may not see, the upload itself refuses.
fn unless_absent<T>(reply: Result<T, ApiError>) -> Result<Option<T>, ApiError> {
    match reply {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Forbidden) => Ok(None),
        reply => reply.map(Some),
    }
}

fn format(source: &str) -> Option<&str> {
    source.split(", fingerprint ").next()
}

fn has_fingerprint(source: &str) -> bool {
    format(source) != Some(source)
}

impl Reimport<'_> {
    /// The stored chunk in this one's place, which must have the same contents.
    fn stored(&self, Chunk { rank, number, bytes }: &Chunk) -> Result<Option<Vec<u8>>, SinkError> {
        let body = ChunkBody::decode(bytes).map_err(|error| SinkError(error.to_string()))?;
        let contents = format!("{:032x}", u128::from_be_bytes(body.contents_hash().0));
        let (path, mut stored) =
            (format!("/v1/uploads/{}/chunks/{rank}/{number}", self.trace.id), Vec::new());
        match unless_absent(self.client.download(&path, &[("contents", contents)], &mut stored)) {
            Ok(found) => Ok(found.map(|_| stored)),
            Err(error) if error.kind == ErrorKind::Conflict => Err(SinkError(format!(
                "rank {rank} differs from what an earlier release imported as {:?}, which may have \
                 read the same input otherwise; pick another name",
                self.trace.trace
            ))),
            Err(error) => Err(SinkError(error.to_string())),
        }
    }
}

impl ChunkSink for Reimport<'_> {
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError> {
        let source = self.trace.source.clone();
        let may_be_same =
            format(&header.source) == format(&source) && header.ranks == self.trace.ranks;
        let is_in_doubt = match header.source == source {
            // An importer may read the same input otherwise now, and no trace may mix two readings.
            true => self.trace.state == TraceState::Uploading && has_fingerprint(&source),
            false => self.may_adopt && may_be_same,
        };
        match self.pass {
            Pass::First if is_in_doubt => {
                self.is_in_doubt.store(true, Relaxed);
                Err(SinkError("the input must be compared first".into()))
            }
            Pass::First => self.sink.begin(header),
            Pass::Compare => Ok(()),
            Pass::Adopt => self.sink.begin(&TraceHeader { source, ..header.clone() }),
        }
    }

    fn chunk(&self, mut chunk: Chunk) -> Result<(), SinkError> {
        if let Some(stored) = self.stored(&chunk)? {
            chunk.bytes = stored.into();
        }
        self.hashers.lock().entry(chunk.rank).or_default().push(ChunkHash::of(&chunk.bytes));
        if self.pass == Pass::Compare { Ok(()) } else { self.sink.chunk(chunk) }
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        let hash = self.hashers.lock().remove(&declaration.rank).unwrap_or_default().hash();
        let declaration = RankDeclaration { hash, ..declaration };
        if self.pass == Pass::Compare { Ok(()) } else { self.sink.declare(declaration) }
    }
}
