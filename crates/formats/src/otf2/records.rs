//! One location's event records, with their times on the common clock and their references
//! translated through the location's own mapping tables.

use std::rc::Rc;

use ripplecast_trace::Nanos;
use rustc_hash::FxHashMap;

use super::Archive;
use super::clock::Clock;
use super::definitions::{Definitions, Handle};
use super::file::{ChunkedFile, Damage, Fields};
use crate::ImportError;

/// A message's envelope. The peer is a rank of the communicator, which has the location's number.
#[derive(Clone, Copy, Debug)]
pub(super) struct Message {
    pub peer: u32,
    pub comm: u32,
    pub tag: i32,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct CollectiveRecord {
    pub op: u8,
    pub comm: u32,
    pub root: u32,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Whether the tracer knew both.
    pub is_sized: bool,
}

/// A record of communication. An `Option<u64>` is its request, if it is not blocking.
#[derive(Clone, Copy, Debug)]
pub(super) enum Mpi {
    Send(Message, Option<u64>),
    SendDone(u64),
    RecvPosted(u64),
    Recv(Message, Option<u64>),
    Cancelled(u64),
    CollectiveBegin,
    CollectivePosted(u64),
    Collective(CollectiveRecord, Option<u64>),
    /// A matching probe also has a handle, by which the next three name its message.
    Probe(Message, Option<u64>),
    HandleRecv {
        handle: u64,
        bytes: u64,
    },
    HandlePosted {
        handle: u64,
        request: u64,
    },
    HandleDone {
        request: u64,
        bytes: u64,
    },
}

impl Mpi {
    /// How many more requests are open after it.
    pub fn opens(self) -> i32 {
        use Mpi::*;
        match self {
            Send(_, Some(_)) | RecvPosted(_) | CollectivePosted(_) | HandlePosted { .. } => 1,
            SendDone(_)
            | Recv(_, Some(_))
            | Cancelled(_)
            | Collective(_, Some(_))
            | HandleDone { .. } => -1,
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Record {
    /// Holds an index into the definitions' regions.
    Enter(u32),
    Leave(u32),
    UndefinedRegion,
    Mpi(Mpi),
    Flush {
        stop: Nanos,
    },
    RecordingOn,
    RecordingOff,
    /// A collective call on a window or a file.
    Collective(Handle),
    /// A file operation was found to be unfinished, or has ended.
    FileProgress {
        is_done: bool,
    },
    /// One-sided, of MPI or of another model.
    RemoteAccess,
    RemoteAccessDone,
    /// Of a version of the format that is newer than this reader.
    Unknown,
    /// Counters, samples and threading: nothing that ties one rank to another.
    Other,
}

/// A location's numbers for global definitions. A number that has no entry is the global one.
#[derive(Default)]
struct Mappings {
    regions: FxHashMap<u32, u32>,
    comms: FxHashMap<u32, u32>,
    contexts: FxHashMap<u32, u32>,
    windows: FxHashMap<u32, u32>,
    files: FxHashMap<u32, u32>,
    /// The indices of the regions with the lowest local numbers, which saves two look-ups a record.
    low_regions: Vec<Option<u32>>,
}

impl Mappings {
    fn region(&self, local: u32, definitions: &Definitions) -> Option<u32> {
        definitions.region_index.get(&mapped(&self.regions, local)).copied()
    }

    fn add(&mut self, mut f: Fields<'_>) -> Result<(), Damage> {
        let table = match f.byte()? {
            3 => &mut self.regions,
            6 => &mut self.comms,
            8 => &mut self.windows,
            10 => &mut self.contexts,
            13 => &mut self.files,
            _ => return Ok(()),
        };
        let (count, sparse) = (f.id()?, f.byte()? == 1);
        for index in 0..count {
            table.insert(if sparse { f.id()? } else { index }, f.id()?);
        }
        Ok(())
    }
}

fn mapped(table: &FxHashMap<u32, u32>, local: u32) -> u32 {
    table.get(&local).copied().unwrap_or(local)
}

#[derive(Clone)]
pub(super) struct Records<'a> {
    definitions: &'a Definitions,
    mappings: Rc<Mappings>,
    clock: Clock,
    pub file: ChunkedFile,
    /// The time of the record last returned.
    pub time: Nanos,
    pub count: u64,
    /// Whether the location has its file of mapping tables and clock offsets.
    pub has_definitions: bool,
}

impl<'a> Records<'a> {
    pub fn open(archive: &'a Archive, location: u64) -> Result<Self, ImportError> {
        let Archive { anchor, definitions, .. } = archive;
        let (mut mappings, mut offsets) = (Mappings::default(), Vec::new());
        let path = archive.file(location, "def");
        let has_definitions = archive.file_bytes(location, "def")?.is_some();
        if has_definitions {
            let add = |kind, mut f: Fields<'_>| {
                match kind {
                    5 => mappings.add(f)?,
                    6 => offsets.push((f.fixed()?, f.number()? as i64)),
                    _ => {}
                }
                Ok(())
            };
            let file = ChunkedFile::new(path.clone(), anchor.definition_chunk_bytes);
            file.each_definition(add).map_err(|d| d.of(&path, "Copy the archive again"))?;
        }
        let low = 0..definitions.regions.len().min(1024) as u32;
        mappings.low_regions = low.map(|local| mappings.region(local, definitions)).collect();
        Ok(Self {
            definitions,
            mappings: Rc::new(mappings),
            clock: Clock::new(definitions.timer, offsets),
            file: ChunkedFile::new(archive.file(location, "evt"), anchor.event_chunk_bytes),
            time: Nanos::ZERO,
            count: 0,
            has_definitions,
        })
    }

    /// The global number of one of this location's communicators.
    pub fn comm(&self, local: u32) -> u32 {
        mapped(&self.mappings.comms, local)
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<Record>, Damage> {
        const TIME: u8 = 5;
        const ATTRIBUTES: u8 = 6;
        let Self { definitions, mappings, clock, file, time, .. } = self;
        let record = file.next(|mut kind, f| {
            // These two belong to the record after them, which is always in the same chunk.
            while let TIME | ATTRIBUTES = kind {
                match kind {
                    TIME => *time = clock.nanos(f.fixed()?)?,
                    _ => _ = f.body()?,
                }
                kind = f.byte()?;
            }
            decode(kind, f, definitions, mappings, clock)
        })?;
        self.count += u64::from(record.is_some());
        Ok(record)
    }
}

#[inline(always)]
fn decode(
    kind: u8,
    f: &mut Fields<'_>,
    definitions: &Definitions,
    mappings: &Mappings,
    clock: &Clock,
) -> Result<Record, Damage> {
    let region = |local: u32| match mappings.low_regions.get(local as usize) {
        Some(&index) => index,
        None => mappings.region(local, definitions),
    };
    let context = |local: u32| {
        let global = definitions.contexts.get(&mapped(&mappings.contexts, local))?;
        definitions.region_index.get(global).copied()
    };
    // The oldest records of one field state no length.
    match kind {
        ..10 => return Err(Damage::Invalid("a time has no record")),
        12 => return Ok(region(f.id()?).map_or(Record::UndefinedRegion, Record::Enter)),
        13 => return Ok(region(f.id()?).map_or(Record::UndefinedRegion, Record::Leave)),
        16 => return Ok(Record::Mpi(Mpi::SendDone(f.number()?))),
        17 => return Ok(Record::Mpi(Mpi::RecvPosted(f.number()?))),
        21 => return Ok(Record::Mpi(Mpi::Cancelled(f.number()?))),
        20 | 24 | 28..=30 => return f.number().map(|_| Record::Other),
        _ => {}
    }
    let f = &mut f.body()?;
    Ok(Record::Mpi(match kind {
        10 => return Ok(Record::Flush { stop: clock.clone().nanos(f.fixed()?)? }),
        11 => return Ok(if f.byte()? == 1 { Record::RecordingOn } else { Record::RecordingOff }),
        14 => Mpi::Send(message(f)?, None),
        15 => Mpi::Send(message(f)?, Some(f.number()?)),
        18 => Mpi::Recv(message(f)?, None),
        19 => Mpi::Recv(message(f)?, Some(f.number()?)),
        22 => Mpi::CollectiveBegin,
        23 => Mpi::Collective(collective(f)?, None),
        38 => {
            let (_op, _level, window) = (f.byte()?, f.id()?, f.id()?);
            return Ok(Record::Collective(Handle::Window(mapped(&mappings.windows, window))));
        }
        // Opening, closing, and the start of an operation. The call's name says if it is collective.
        69 | 70 | 75 => {
            return Ok(Record::Collective(Handle::File(mapped(&mappings.files, f.id()?))));
        }
        76 | 78 | 79 => return Ok(Record::FileProgress { is_done: kind != 76 }),
        46..=48 => return Ok(Record::RemoteAccess),
        49 | 50 => return Ok(Record::RemoteAccessDone),
        66 => return Ok(context(f.id()?).map_or(Record::UndefinedRegion, Record::Enter)),
        67 => return Ok(context(f.id()?).map_or(Record::UndefinedRegion, Record::Leave)),
        85 => Mpi::CollectivePosted(f.number()?),
        86 => Mpi::Collective(collective(f)?, Some(f.number()?)),
        89 => {
            let message = Message { peer: f.id()?, comm: f.id()?, tag: f.id()? as i32, bytes: 0 };
            Mpi::Probe(message, Some(f.number()?).filter(|&handle| handle != u64::MAX))
        }
        90 => Mpi::HandleRecv { handle: f.number()?, bytes: f.number()? },
        91 => Mpi::HandlePosted { handle: f.number()?, request: f.number()? },
        92 => Mpi::HandleDone { request: f.number()?, bytes: f.number()? },
        93.. => return Ok(Record::Unknown),
        _ => return Ok(Record::Other),
    }))
}

#[inline(always)]
fn message(f: &mut Fields<'_>) -> Result<Message, Damage> {
    Ok(Message { peer: f.id()?, comm: f.id()?, tag: f.id()? as i32, bytes: size(f)?.unwrap_or(0) })
}

fn collective(f: &mut Fields<'_>) -> Result<CollectiveRecord, Damage> {
    let (op, comm, root) = (f.byte()?, f.id()?, f.id()?);
    let sizes = [size(f)?, size(f)?];
    let [sent_bytes, received_bytes] = sizes.map(|bytes| bytes.unwrap_or(0));
    let is_sized = !sizes.contains(&None);
    Ok(CollectiveRecord { op, comm, root, sent_bytes, received_bytes, is_sized })
}

/// A number of bytes. Tracers write "undefined", or a negative count, when they do not know it.
#[inline(always)]
fn size(f: &mut Fields<'_>) -> Result<Option<u64>, Damage> {
    Ok(Some(f.number()?).filter(|&bytes| bytes < 1 << 48))
}
