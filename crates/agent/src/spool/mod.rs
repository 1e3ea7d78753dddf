//! A spool: the folder in which a job's agents leave one file for each rank.
//!
//! Sending one is repeatable: it gives the same chunks that the agents may have uploaded already.
//! A trace can be deleted after it has acknowledged them, so agents shorten a file only to keep its limit.

mod backlog;
mod claim;
mod file;
mod flag;
mod job;
pub mod provenance;
mod remains;
mod removal;
pub mod slurm;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ripplecast_trace::{ChunkSink, RankId, SinkError, TraceHeader, TracePart};

pub(crate) use self::backlog::Backlog;
use self::claim::Claim;
pub use self::file::RankFile;
pub(crate) use self::file::{Extent, Frame, Frames, path_of};
pub(crate) use self::flag::Flag;
pub(crate) use self::job::Arrival;
pub use self::job::{folders, recordings};
pub use self::remains::Remains;
pub(crate) use self::removal::remove_remains;
pub use self::removal::{clear, remove_empty};

/// How long the agent of a rank that has just been killed may take to finish.
const AGENT_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
pub enum SpoolError {
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, io::Error),
    #[error(
        "{0} cannot be read from byte {1} on, though it goes on; restore it, or keep a copy and use \
         its start, after `truncate -s {1}`"
    )]
    Damaged(PathBuf, u64),
    #[error("cannot remove the files in {0}: {1}")]
    Remove(PathBuf, io::Error),
    #[error("its trace has not confirmed that it holds all of it: {0}")]
    Unconfirmed(String),
    #[error("no rank has left a recording in {0}")]
    Empty(PathBuf),
    #[error("rank {0} is still being recorded; wait until its job has ended")]
    Running(RankId),
    #[error("{0} is from another job than the rest of its spool; remove it")]
    Foreign(PathBuf),
    #[error(
        "two MPI jobs of one size started at once in {0}, and their ranks cannot be told apart; \
         run each under a `record` of its own"
    )]
    Mixed(PathBuf),
    #[error(
        "rank {0} did not reach MPI_Finalize, or its recording stopped early; import the spool \
         with --partial to use the steps that are complete"
    )]
    CutOff(RankId),
    #[error(
        "some ranks of this part did not finish, so no part can seal the trace; when all parts \
         have been sent, import the spool with --partial and without --part"
    )]
    CutOffPart,
    #[error(transparent)]
    Sink(#[from] SinkError),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions {
    pub partial: bool,
    pub first_step: Option<u32>,
    pub part: TracePart,
}

#[derive(Debug)]
pub struct Spool {
    folder: PathBuf,
    ranks: BTreeSet<RankId>,
    header: TraceHeader,
}

/// None only if the system says that there is no such file. Any other failure stays one.
fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Whether the agent that claimed `folder` is seen to run.
pub fn is_claimed(folder: &Path) -> io::Result<bool> {
    Ok(Claim::is_held(folder)? == Some(true))
}

pub(crate) fn ranks_in(folder: &Path) -> io::Result<BTreeSet<RankId>> {
    let mut ranks = BTreeSet::new();
    for entry in if_present(fs::read_dir(folder))?.into_iter().flatten() {
        ranks.extend(entry?.file_name().to_str().and_then(file::rank_of));
    }
    Ok(ranks)
}

impl Spool {
    /// Whether `path` is a folder in which some rank has been recorded.
    pub fn is_at(path: &Path) -> bool {
        ranks_in(path).is_ok_and(|ranks| !ranks.is_empty())
    }

    pub fn open(folder: &Path) -> Result<Self, SpoolError> {
        let unreadable = |error| SpoolError::Read(folder.into(), error);
        let ranks = ranks_in(folder).map_err(unreadable)?;
        if Flag::MIXED.is_set(folder).map_err(unreadable)? {
            return Err(SpoolError::Mixed(folder.into()));
        }
        for &rank in &ranks {
            let path = file::path_of(folder, rank);
            match Frames::open(&path).and_then(|mut frames| frames.next_frame()) {
                Ok(Some(Frame::Header(header))) => {
                    if let Some(&beyond) = ranks.range(RankId(header.ranks)..).next() {
                        return Err(SpoolError::Foreign(file::path_of(folder, beyond)));
                    }
                    return Ok(Self { folder: folder.into(), ranks, header });
                }
                Ok(_) => {}
                Err(error) => return Err(SpoolError::Read(path, error)),
            }
        }
        Err(SpoolError::Empty(folder.into()))
    }

    /// Those of `ranks` that have reached their end.
    pub(crate) fn of_ended(
        folder: &Path,
        header: &TraceHeader,
        ranks: impl IntoIterator<Item = RankId>,
    ) -> Result<Self, SpoolError> {
        let all = Self {
            folder: folder.into(),
            ranks: ranks.into_iter().collect(),
            header: header.clone(),
        };
        Ok(Self { ranks: all.ended()?, ..all })
    }

    /// Its `source` ends in the recording's identity.
    pub fn header(&self) -> &TraceHeader {
        &self.header
    }

    /// Those that have a file.
    pub fn ranks(&self) -> &BTreeSet<RankId> {
        &self.ranks
    }

    /// Whether every rank is here and has reached its end.
    pub fn is_whole(&self) -> Result<bool, SpoolError> {
        Ok(!self.lacks_ranks() && self.ended()? == self.ranks)
    }

    pub fn lacks_ranks(&self) -> bool {
        self.ranks.len() < self.header.ranks as usize
    }

    /// Whether a sealed trace has confirmed some of its files, which may have gone since.
    pub fn is_partly_removed(&self) -> io::Result<bool> {
        Ok(Claim::read(&self.folder)?.is_some_and(|claim| claim.is_closed))
    }

    /// How many ranks a release before 0.4 has removed from the spool, once it had uploaded them.
    pub fn stubs(&self) -> Result<usize, SpoolError> {
        if self.identity().is_some() {
            return Ok(0);
        }
        Ok(self.ranks_where(|mut file| Ok(matches!(file.ending()?, Some(Frame::Uploaded))))?.len())
    }

    /// Whether it lacks chunks that its trace has acknowledged.
    pub fn has_dropped(&self) -> Result<bool, SpoolError> {
        Ok(!self.ranks_where(|mut file| Ok(file.dropped_bytes()? > 0))?.is_empty())
    }

    /// Whether an agent is at work in it. None if there are no locks to tell by.
    pub fn is_being_written(&self) -> Result<Option<bool>, SpoolError> {
        let unlocked = Flag::UNLOCKED.is_set(&self.folder);
        let mut is_known =
            !unlocked.map_err(|error| SpoolError::Read(self.folder.clone(), error))?;
        let held = self.ranks_where(|frames| {
            let lock = frames.file.try_lock_shared();
            is_known &= !matches!(lock, Err(TryLockError::Error(_)));
            Ok(matches!(lock, Err(TryLockError::WouldBlock)))
        })?;
        Ok(Some(!held.is_empty()).filter(|&is_held| is_held || is_known))
    }

    /// The size of each rank's file.
    pub fn sizes(&self) -> Result<Vec<u64>, SpoolError> {
        let mut sizes = Vec::new();
        // Opening a file makes a network file system look again.
        self.ranks_where(|frames| {
            sizes.push(frames.file.metadata()?.len());
            Ok(true)
        })?;
        Ok(sizes)
    }

    fn ended(&self) -> Result<BTreeSet<RankId>, SpoolError> {
        self.ranks_where(|mut file| Ok(file.ending()?.is_some()))
    }

    /// A damaged file does not count. Sending it says what is wrong with it.
    fn ranks_where(
        &self,
        mut holds: impl FnMut(Frames) -> io::Result<bool>,
    ) -> Result<BTreeSet<RankId>, SpoolError> {
        let mut ranks = BTreeSet::new();
        for &rank in &self.ranks {
            let path = file::path_of(&self.folder, rank);
            match if_present(Frames::open(&path).and_then(&mut holds)) {
                Ok(found) => ranks.extend((found == Some(true)).then_some(rank)),
                Err(error) if error.kind() == ErrorKind::InvalidData => {}
                Err(error) => return Err(SpoolError::Read(path, error)),
            }
        }
        Ok(ranks)
    }

    /// None if a release before 0.4 has recorded it.
    pub fn identity(&self) -> Option<&str> {
        self.header.launch()
    }

    /// Gives `sink` all of `part`, and `progress` the number of ranks done and to do. With
    /// `partial`, a rank that was cut off is sent without a declaration.
    pub fn send(
        &self,
        options: SendOptions,
        sink: &dyn ChunkSink,
        progress: &dyn Fn(u64, u64),
    ) -> Result<(), SpoolError> {
        let SendOptions { partial, first_step, part } = options;
        let (ranks, deadline) = (part.ranks(self.header.ranks), Instant::now() + AGENT_PATIENCE);
        let own = self.ranks.range(RankId(ranks.start)..RankId(ranks.end));
        // First, since beginning gives a running job's trace this command's steps and labels.
        own.clone().try_for_each(|&rank| self.open_when_free(rank, deadline).map(drop))?;
        sink.begin(&TraceHeader { partial, first_step, ..self.header.clone() })?;
        let mut finished = 0;
        for &rank in own {
            if self.send_frames(rank, self.open_when_free(rank, deadline)?, partial, sink)? {
                finished += 1;
            } else if !partial {
                return Err(SpoolError::CutOff(rank));
            }
            progress((rank.0 + 1 - ranks.start).into(), ranks.len() as u64);
        }
        // Only a client that has sent every rank may cut the trace.
        if partial && finished < ranks.len() && !part.is_whole() {
            return Err(SpoolError::CutOffPart);
        }
        Ok(())
    }

    /// Waits until no agent writes the rank's file.
    fn open_when_free(&self, rank: RankId, deadline: Instant) -> Result<Frames, SpoolError> {
        let path = file::path_of(&self.folder, rank);
        let unreadable = |error| SpoolError::Read(path.clone(), error);
        let frames = Frames::open(&path).map_err(unreadable)?;
        while matches!(frames.file.try_lock_shared(), Err(TryLockError::WouldBlock)) {
            if Instant::now() > deadline {
                return Err(SpoolError::Running(rank));
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(frames)
    }

    /// Returns whether the rank is whole.
    fn send_frames(
        &self,
        rank: RankId,
        mut frames: Frames,
        partial: bool,
        sink: &dyn ChunkSink,
    ) -> Result<bool, SpoolError> {
        let (path, mut fallbacks) = (file::path_of(&self.folder, rank), BTreeMap::new());
        frames.position = 0;
        loop {
            match frames.next_frame() {
                Ok(Some(Frame::Header(header))) if header == self.header => {}
                Ok(Some(Frame::Chunk(chunk))) if chunk.rank == rank => {
                    fallbacks.remove(&chunk.number);
                    sink.chunk(chunk)?;
                }
                Ok(Some(Frame::Fallback(chunk))) if chunk.rank == rank => {
                    fallbacks.insert(chunk.number, chunk);
                }
                Ok(Some(Frame::Declaration(end))) => {
                    return Ok(sink.declare(end).map(|()| true)?);
                }
                Ok(Some(Frame::Dropped { fallbacks: open, .. })) => {
                    fallbacks.extend(open.into_iter().map(|chunk| (chunk.number, chunk)));
                }
                Ok(Some(Frame::Names(_))) => {}
                Ok(Some(Frame::Uploaded)) => return Ok(true),
                Ok(Some(_)) => return Err(SpoolError::Foreign(path)),
                Ok(None) => break,
                Err(error) if partial && error.kind() == ErrorKind::InvalidData => break,
                Err(error) => return Err(SpoolError::Read(path, error)),
            }
        }
        if !frames.is_at_torn_end().map_err(|error| SpoolError::Read(path.clone(), error))? {
            return Err(SpoolError::Damaged(path, frames.position));
        }
        if partial {
            fallbacks.into_values().try_for_each(|chunk| sink.chunk(chunk))?;
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_trace::{Event, MemoryTrace, Nanos, Op, RankWriter, RegionKey, Step};

    use super::*;

    fn send(folder: &Path, partial: bool) -> Result<MemoryTrace, SpoolError> {
        let (spool, trace) = (Spool::open(folder)?, MemoryTrace::default());
        spool.send(SendOptions { partial, ..SendOptions::default() }, &trace, &|_, _| ())?;
        Ok(trace)
    }

    /// Three chunks of one event each.
    fn write(folder: &Path) -> PathBuf {
        let header = TraceHeader { ranks: 1, ..TraceHeader::default() };
        let file = RankFile::create(folder, RankId(0), &header).unwrap();
        let mut writer = RankWriter::new(RankId(0), "host");
        for at in 0..3 {
            let (region, start, end) = (RegionKey::NONE, Nanos(at), Nanos(at + 1));
            let event = Event { op: Op::Compute, region, parts: &[], step: Step(1), start, end };
            writer.push(event, &file).unwrap();
            writer.flush(&file).unwrap();
        }
        writer.finish(&file).unwrap();
        file.path
    }

    #[test]
    fn no_upload_begins_while_an_agent_is_at_work() {
        let folder = tempfile::tempdir().unwrap();
        let agent = fs::File::open(write(folder.path())).unwrap();
        agent.lock().unwrap();
        let (spool, trace) = (Spool::open(folder.path()).unwrap(), MemoryTrace::default());
        std::thread::scope(|scope| {
            scope.spawn(|| spool.send(SendOptions::default(), &trace, &|_, _| ()).unwrap());
            std::thread::sleep(Duration::from_millis(200));
            assert_eq!(trace.header().ranks, 0);
            drop(agent);
        });
        assert_eq!(trace.declarations().len(), 1);
    }

    #[test]
    fn a_file_cut_or_damaged_anywhere_is_refused_or_gives_its_whole_chunks() {
        let folder = tempfile::tempdir().unwrap();
        let path = write(folder.path());
        let good = fs::read(&path).unwrap();
        let chunks = send(folder.path(), false).unwrap().chunks(RankId(0));
        assert_eq!(chunks.len(), 3);
        let mut most_kept = 0;
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1 << (at % 8);
            for bytes in [&good[..at], &flipped] {
                fs::write(&path, bytes).unwrap();
                assert!(send(folder.path(), false).is_err(), "byte {at}");
                let Ok(trace) = send(folder.path(), true) else { continue };
                let kept = trace.chunks(RankId(0));
                assert_eq!(kept, chunks[..kept.len()]);
                assert_eq!(trace.declarations(), []);
                assert!(bytes.len() < good.len(), "damage at {at} cut it");
                most_kept = most_kept.max(kept.len());
            }
        }
        assert_eq!(most_kept, 3);
    }

    #[test]
    fn the_zeros_that_a_power_loss_leaves_are_a_torn_end() {
        let folder = tempfile::tempdir().unwrap();
        let path = write(folder.path());
        let (mut bytes, mut frames) = (fs::read(&path).unwrap(), Frames::open(&path).unwrap());
        (0..3).for_each(|_| _ = frames.next_frame().unwrap());
        bytes[frames.position as usize..].fill(0);
        fs::write(&path, bytes).unwrap();
        assert_eq!(send(folder.path(), true).unwrap().chunks(RankId(0)).len(), 2);
    }

    #[test]
    fn a_reserved_chunk_leaves_no_gap_if_its_agent_dies() {
        use crate::events::Store;
        let folder = tempfile::tempdir().unwrap();
        let header = TraceHeader { ranks: 1, ..TraceHeader::default() };
        let file = RankFile::create(folder.path(), RankId(0), &header).unwrap();
        let mut writer = RankWriter::new(RankId(0), "host");
        let [filled, open] = [0, 1].map(|at| writer.reserve(Step(1), Nanos(at), &file).unwrap());
        let parts = [ripplecast_trace::Part::complete(1)];
        let expected = [filled.chunk(&parts).unwrap(), open.chunk(&[]).unwrap()];
        for place in [&filled, &open] {
            file.fallback(place.chunk(&[]).unwrap()).unwrap();
        }
        writer.fill(filled, &parts, &file).unwrap();
        drop(file);
        assert_eq!(send(folder.path(), true).unwrap().chunks(RankId(0))[1..], expected);
    }

    #[test]
    fn a_file_keeps_its_limit_by_dropping_only_what_is_acknowledged() {
        let (folder, header) =
            (tempfile::tempdir().unwrap(), TraceHeader { ranks: 1, ..TraceHeader::default() });
        let mut file = RankFile::create(folder.path(), RankId(0), &header).unwrap();
        file.limit_bytes = 1000;
        let chunk =
            |number| ripplecast_trace::Chunk { rank: RankId(0), number, bytes: vec![7; 50].into() };
        let names = ripplecast_trace::Notes {
            host: Some("host".into()),
            regions: vec!["ice".into()],
            ..Default::default()
        };
        file.note(&names);
        let mut sent = 0;
        for number in 0..100 {
            file.chunk(chunk(number)).unwrap();
            let mut frames = Frames::open(&file.path).unwrap();
            let shift = frames.seek(sent).unwrap();
            let last = std::iter::from_fn(|| frames.next_frame().unwrap())
                .find(|it| !matches!(it, Frame::Header(_)));
            assert!(matches!(last, Some(Frame::Chunk(new)) if new.number == number));
            sent = frames.position + shift;
            file.extent.acknowledge(sent);
        }
        let taken = (100..).take_while(|&number| file.chunk(chunk(number)).is_ok()).count() as u32;
        assert!(taken > 8 && file.path.metadata().unwrap().len() <= 1000);
        let mut frames = Frames::open(&file.path).unwrap();
        let dropped = frames.dropped_bytes().unwrap();
        assert!(dropped > 0 && frames.seek(0).unwrap() + frames.position == dropped);
        drop(file);
        let left = send(folder.path(), true).unwrap().chunks(RankId(0));
        assert!(left.ends_with(&Vec::from_iter((100..100 + taken).map(chunk))));
        let mut remains = Spool::open(folder.path()).unwrap().remains(RankId(0)).unwrap();
        assert_eq!((&remains.names, remains.chunks), (&names, 100 + taken));
        assert_eq!([0, 100].map(|it| remains.chunk(it).unwrap()), [None, Some(chunk(100))]);
    }

    #[test]
    fn a_second_job_is_kept_out() {
        let folder = tempfile::tempdir().unwrap();
        write(folder.path());
        assert!(RankFile::create(folder.path(), RankId(0), &TraceHeader::default()).is_err());
        assert_eq!(send(folder.path(), false).unwrap().declarations()[0].events, 3);
    }
}
