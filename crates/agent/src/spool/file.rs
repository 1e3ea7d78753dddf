//! One rank's spool file: a version line, then frames, each with its length and checksum.
//!
//! Frames are only ever appended, so a file that was cut off anywhere is good up to its last whole
//! frame. Its agent holds a lock on it for as long as it may write.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ripplecast_trace::{
    Chunk, ChunkSink, MAX_CHUNK_BYTES, Notes, RankDeclaration, RankId, SinkError, TraceHeader,
};
use serde::{Deserialize, Serialize};

use crate::events::Store;
use crate::process::warn;

/// With the dash, no flipped bit makes it an earlier version's.
const MAGIC: &[u8] = b"ripplecast-spool 4\n";
/// These have the same frames. Version 3 keeps no names, version 2 drops nothing and has no chunk with a
/// report, and version 1 no fallback either.
const EARLIER_MAGICS: [&[u8]; 3] =
    [b"ripplecast spool 1\n", b"ripplecast spool 2\n", b"ripplecast-spool 3\n"];
const LONGEST_FRAME_BYTES: usize = MAX_CHUNK_BYTES + 64;
const SECTOR_BYTES: usize = 512;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Frame {
    Header(TraceHeader),
    Chunk(Chunk),
    Declaration(RankDeclaration),
    /// Releases before 0.4 left this in place of the chunks and the declaration, once a cluster had
    /// acknowledged them.
    Uploaded,
    /// Stands in for a chunk that is reserved, if the file ends without that one.
    Fallback(Chunk),
    /// Follows the header, in place of the frames before this byte of the file as it was written. A
    /// trace has acknowledged their chunks.
    Dropped {
        until: u64,
        fallbacks: Vec<Chunk>,
    },
    /// Comes just before `Dropped`, with what later chunks need of those that are gone.
    Names(Notes),
}

impl Frame {
    fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a frame serialises");
        let (length, checksum) = (body.len() as u32, crc32c::crc32c(&body));
        [&length.to_le_bytes()[..], &checksum.to_le_bytes(), &body].concat()
    }

    fn decode(body: &[u8], checksum: u32) -> Option<Self> {
        postcard::from_bytes(body).ok().filter(|_| crc32c::crc32c(body) == checksum)
    }
}

/// The length and the checksum in the 8 bytes before a frame.
fn numbers_of(prefix: &[u8]) -> [u32; 2] {
    [0, 1].map(|at| u32::from_le_bytes(prefix.as_chunks().0[at]))
}

pub(crate) fn path_of(spool: &Path, rank: RankId) -> PathBuf {
    spool.join(format!("rank-{rank}.spool"))
}

pub(crate) fn rank_of(file_name: &str) -> Option<RankId> {
    file_name.strip_prefix("rank-")?.strip_suffix(".spool")?.parse().ok().map(RankId)
}

/// Not every file system can, and those that cannot keep a new name safe themselves.
fn sync_folder(file: &Path) {
    let _ = file.parent().map(|folder| File::open(folder)?.sync_all());
}

/// How far a file has come, in bytes as it was written.
#[derive(Default)]
pub(crate) struct Extent {
    written: AtomicU64,
    acknowledged: AtomicU64,
    dropped: AtomicU64,
}

impl Extent {
    pub fn acknowledge(&self, until: u64) {
        self.acknowledged.store(until, Relaxed);
    }

    pub fn has_dropped(&self) -> bool {
        self.dropped.load(Relaxed) > 0
    }

    pub fn unsent_bytes(&self) -> u64 {
        self.written.load(Relaxed).saturating_sub(self.acknowledged.load(Relaxed))
    }
}

/// The writing end.
pub struct RankFile {
    pub(crate) path: PathBuf,
    pub(crate) header: TraceHeader,
    pub(crate) extent: Arc<Extent>,
    pub(crate) limit_bytes: u64,
    pub(super) is_locked: bool,
    open: Mutex<Open>,
}

struct Open {
    file: File,
    bytes: u64,
    /// Of the chunks that are still reserved.
    fallbacks: Vec<Chunk>,
    names: Notes,
}

impl RankFile {
    pub fn create(spool: &Path, rank: RankId, header: &TraceHeader) -> io::Result<Self> {
        let path = path_of(spool, rank);
        fs::create_dir_all(spool)?;
        let mut file = File::create_new(&path)?;
        // Some cluster file systems have no locks. Then nobody can wait for this agent.
        let is_locked = file.try_lock().is_ok();
        let start = [MAGIC, &Frame::Header(header.clone()).encode()].concat();
        file.write_all(&start).inspect_err(|_| drop(fs::remove_file(&path)))?;
        let bytes = start.len() as u64;
        let extent = Arc::new(Extent { written: bytes.into(), ..Extent::default() });
        let open = Mutex::new(Open { file, bytes, fallbacks: Vec::new(), names: Notes::default() });
        Ok(Self { path, header: header.clone(), extent, limit_bytes: u64::MAX, is_locked, open })
    }

    fn lock(&self) -> MutexGuard<'_, Open> {
        self.open.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn append(&self, frame: &Frame) -> Result<(), SinkError> {
        let failed = |error| SinkError(format!("cannot write {}: {error}", self.path.display()));
        let (mut open, encoded) = (self.lock(), frame.encode());
        let (more, unsent) = (encoded.len() as u64, self.extent.unsent_bytes());
        // The copy of what is not acknowledged has to fit beside the file.
        if open.bytes + more > self.limit_bytes / 2
            && unsent <= open.bytes / 2
            && open.bytes + unsent <= self.limit_bytes
        {
            self.keep_last(&mut open, unsent).map_err(failed)?;
        }
        if open.bytes + more > self.limit_bytes {
            return Err(SinkError(format!(
                "{} has reached its limit of {} bytes, and the cluster has not acknowledged enough of it",
                self.path.display(),
                self.limit_bytes
            )));
        }
        open.file.write_all(&encoded).map_err(failed)?;
        open.bytes += more;
        self.extent.written.fetch_add(more, Relaxed);
        match frame {
            Frame::Fallback(chunk) => open.fallbacks.push(chunk.clone()),
            Frame::Chunk(chunk) => open.fallbacks.retain(|it| it.number != chunk.number),
            _ => {}
        }
        Ok(())
    }

    /// Replaces the file with one that has only its last `bytes`.
    fn keep_last(&self, open: &mut Open, bytes: u64) -> io::Result<()> {
        let (draft, mut old) = (self.path.with_extension("new"), File::open(&self.path)?);
        let (until, fallbacks) =
            (self.extent.written.load(Relaxed) - bytes, open.fallbacks.clone());
        let mut name_bytes = 0;
        open.names.regions.retain(|path| {
            name_bytes += path.len() as u64 + 1;
            name_bytes <= self.limit_bytes.min(MAX_CHUNK_BYTES as u64) / 8
        });
        let frames = [
            Frame::Header(self.header.clone()),
            Frame::Names(open.names.clone()),
            Frame::Dropped { until, fallbacks },
        ];
        let mut file = File::create(&draft)?;
        let _ = file.try_lock();
        file.write_all(&[MAGIC, &frames.map(|frame| frame.encode()).concat()].concat())?;
        old.seek(SeekFrom::Start(open.bytes - bytes))?;
        io::copy(&mut old, &mut file)?;
        file.sync_data()?;
        fs::rename(draft, &self.path)?;
        self.extent.dropped.store(until, Relaxed);
        (open.bytes, open.file) = (file.stream_position()?, file);
        Ok(())
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.lock().file.sync_data()?;
        sync_folder(&self.path);
        Ok(())
    }

    /// Returns a way to have the file synced soon, on a thread that can wait for the disk.
    pub(crate) fn sync_behind(&self) -> io::Result<impl Fn() + use<>> {
        let (path, (wake, woken)) = (self.path.clone(), sync_channel(1));
        std::thread::Builder::new().spawn(move || {
            let synced = woken.iter().try_for_each(|()| match File::open(&path) {
                // It has been removed, since all of it is acknowledged.
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                file => file?.sync_data().map(|()| sync_folder(&path)),
            });
            if let Err(error) = synced {
                warn(&format!("{} may not survive its host: {error}", path.display()));
            }
        })?;
        Ok(move || _ = wake.try_send(()))
    }
}

impl Store for RankFile {
    fn fallback(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.append(&Frame::Fallback(chunk))
    }
}

impl ChunkSink for RankFile {
    fn begin(&self, _: &TraceHeader) -> Result<(), SinkError> {
        Ok(())
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.append(&Frame::Chunk(chunk))
    }

    fn note(&self, notes: &Notes) {
        let names = &mut self.lock().names;
        names.inherit(notes);
        names.clock = Vec::from_iter(notes.clock.last().or(names.clock.last()).copied());
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        self.append(&Frame::Declaration(declaration))
    }
}

/// The reading end, which may follow a file that is still growing.
pub(crate) struct Frames {
    pub file: File,
    /// Where the next frame starts, or 0 before the version line has been seen.
    pub position: u64,
}

impl Frames {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, position: 0 })
    }

    /// How many of the bytes that were written it no longer has. If any, it is then just after them.
    pub fn dropped_bytes(&mut self) -> io::Result<u64> {
        self.position = 0;
        self.next_frame()?;
        loop {
            match self.next_frame()? {
                Some(Frame::Names(_)) => {}
                Some(Frame::Dropped { until, .. }) => return Ok(until),
                _ => return Ok(0),
            }
        }
    }

    /// Goes to a byte of the file as it was written, or if that has been dropped to the first that is
    /// left. Gives what that lies beyond `position`.
    pub fn seek(&mut self, byte: u64) -> io::Result<u64> {
        let dropped = self.dropped_bytes()?;
        let (start, byte) = (if dropped > 0 { self.position } else { 0 }, byte.max(dropped));
        self.position = start + (byte - dropped);
        Ok(byte.wrapping_sub(self.position))
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = vec![0; length];
        match self.file.read_exact_at(&mut bytes, self.position + offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            result => result.map(|()| Some(bytes)),
        }
    }

    /// The file's last bytes, if they are a frame after which a rank has no other.
    pub fn ending(&mut self) -> io::Result<Option<Frame>> {
        const LONGEST_ENDING: u64 = 64;
        let length = self.file.metadata()?.len();
        for start in length.saturating_sub(LONGEST_ENDING).max(1)..length {
            self.position = start;
            match self.next_frame() {
                Ok(ending @ Some(Frame::Declaration(_) | Frame::Uploaded)) => return Ok(ending),
                Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// For when no further frame can be read: whether the rest is only the torn end that a kill or a
    /// power loss leaves: a frame that is cut short, or that has zeros for sectors which were never
    /// written. If a sound frame follows, the file is damaged.
    pub fn is_at_torn_end(&self) -> io::Result<bool> {
        let length = self.file.metadata()?.len().saturating_sub(self.position) as usize;
        if length > 2 * MAX_CHUNK_BYTES {
            return Ok(false);
        }
        let rest = self.read(0, length)?.unwrap_or_default();
        let frame_at = |start: usize| {
            let (prefix, after) = rest[start..].split_at_checked(8)?;
            let [length, checksum] = numbers_of(prefix);
            Frame::decode(after.get(..length as usize)?, checksum)
        };
        let Some((prefix, body)) = rest.split_at_checked(8) else { return Ok(true) };
        let [length, checksum] = numbers_of(prefix);
        let is_cut_short = (body.len() + 1..=LONGEST_FRAME_BYTES).contains(&(length as usize))
            || self.position == 0 && rest.len() < MAGIC.len();
        let to_next_sector = SECTOR_BYTES - self.position as usize % SECTOR_BYTES;
        let (first, later) = rest.split_at(to_next_sector.min(rest.len()));
        let mut sectors = later.chunks(SECTOR_BYTES).chain([first]);
        Ok((is_cut_short || sectors.any(|sector| sector.iter().all(|&byte| byte == 0)))
            && Frame::decode(body, checksum).is_none()
            && (0..rest.len()).find_map(frame_at).is_none())
    }

    /// None where the file ends, also within a frame.
    pub fn next_frame(&mut self) -> io::Result<Option<Frame>> {
        let bad = |cause: String| io::Error::new(ErrorKind::InvalidData, cause);
        if self.position == 0 {
            match self.read(0, MAGIC.len())? {
                Some(magic) if magic == MAGIC || EARLIER_MAGICS.contains(&&magic[..]) => {
                    self.position = MAGIC.len() as u64
                }
                Some(_) => return Err(bad("it is not a spool file of this release".to_owned())),
                None => return Ok(None),
            }
        }
        let damaged = || bad(format!("it is damaged at byte {}", self.position));
        let Some(prefix) = self.read(0, 8)? else { return Ok(None) };
        let [length, checksum] = numbers_of(&prefix);
        if length as usize > LONGEST_FRAME_BYTES {
            return Err(damaged());
        }
        let Some(body) = self.read(8, length as usize)? else { return Ok(None) };
        let frame = Frame::decode(&body, checksum).ok_or_else(damaged)?;
        self.position += 8 + u64::from(length);
        Ok(Some(frame))
    }
}
