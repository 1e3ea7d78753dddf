//! This server's copies, in append-only pack files.
//!
//! Each owner has its own packs, so deleting it frees whole files, and a run's small write never
//! shares a commit with an upload. Writes that arrive during an fsync all share the next one.

mod format;
mod index;
mod log;
mod recovery;
mod roll;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

pub use self::log::Log;
use self::roll::Roll;
use crate::disk::{Disk, offload};
use crate::record::{Digest, Entry, Group, Id, Key, Only, Record};
use crate::{Owner, StoreError};

const EXTENSION: &str = "pack";

struct Folder {
    disk: Arc<dyn Disk>,
    roll: Roll,
    next_pack: AtomicU32,
    /// Each pack that this process has written or found.
    known: Mutex<BTreeSet<(Owner, u32)>>,
    damaged_records: AtomicU64,
    has_read_failed: AtomicBool,
    newly_damaged: Mutex<Vec<(Owner, Id)>>,
}

impl Folder {
    fn note_read_error(&self, error: &io::Error) {
        let is_of_file =
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
        self.has_read_failed.fetch_or(!is_of_file, Relaxed);
    }
}

#[derive(Default)]
struct Queue {
    writes: Vec<Record>,
    waiters: Vec<oneshot::Sender<Result<(), StoreError>>>,
    committing: bool,
}

pub struct Packs {
    folder: Arc<Folder>,
    logs: RwLock<BTreeMap<Owner, Arc<Log>>>,
}

impl Packs {
    /// Indexes what is on the disk. It reads the packs' directories, not their records.
    pub fn open(disk: Arc<dyn Disk>, roll: Option<Arc<dyn Disk>>) -> io::Result<Self> {
        let (next_pack, known, damaged_records, newly_damaged) = Default::default();
        let (roll, has_read_failed) = (Roll(roll), false.into());
        let folder = Folder {
            disk,
            roll,
            next_pack,
            known,
            damaged_records,
            has_read_failed,
            newly_damaged,
        };
        let packs = Self { folder: Arc::new(folder), logs: RwLock::default() };
        packs.discover()?;
        packs.adopt(&packs.folder.roll.list()?, roll::EXTENSION)?;
        // What fails here is tried again by the sweep.
        packs.logs().into_iter().for_each(|(_, log)| _ = log.retry());
        Ok(packs)
    }

    /// Indexes the packs that have not been seen yet: all at the start, and later any that was
    /// missing then. It blocks.
    pub fn discover(&self) -> io::Result<()> {
        self.adopt(&self.folder.disk.list()?, EXTENSION)
    }

    fn adopt(&self, names: &[String], extension: &str) -> io::Result<()> {
        let mut files: Vec<_> =
            names.iter().filter_map(|name| Owner::of_file(name, extension)).collect();
        files.sort_unstable();
        files.retain(|file| self.folder.known.lock().insert(*file));
        for (owner, pack) in files {
            self.folder.next_pack.fetch_max(pack + 1, Relaxed);
            self.log_or_new(owner).adopt(pack)?;
        }
        Ok(())
    }

    pub fn log(&self, owner: Owner) -> Option<Arc<Log>> {
        self.logs.read().get(&owner).cloned()
    }

    fn log_or_new(&self, owner: Owner) -> Arc<Log> {
        self.log(owner).unwrap_or_else(|| {
            let new = || Arc::new(Log::new(owner, self.folder.clone()));
            self.logs.write().entry(owner).or_insert_with(new).clone()
        })
    }

    pub fn logs(&self) -> Vec<(Owner, Arc<Log>)> {
        self.logs.read().iter().map(|(owner, log)| (*owner, log.clone())).collect()
    }

    /// A group's records that can be read.
    pub fn entries(&self, group: Group, only: Option<Key>) -> Vec<Entry> {
        let log = self.log(group.owner);
        log.map(|log| log.index.read().entries(group.number, only, true)).unwrap_or_default()
    }

    /// A group's records, each with whether its copy is sound.
    pub fn list(&self, group: Group, only: &Only) -> Vec<(Entry, bool)> {
        let Some(log) = self.log(group.owner) else { return Vec::new() };
        let index = log.index.read();
        let listed = |(entry, place): (Entry, index::Place)| (entry, place.is_sound());
        match only {
            Only::Key(key) => index.places(group.number, *key).map(listed).collect(),
            Only::From(firsts) => {
                let own = |&(rank, number): &_| {
                    let declarations = index.places(group.number, Some(Key::Declaration { rank }));
                    index.chunks_from(rank, number).chain(declarations)
                };
                firsts.iter().flat_map(own).map(listed).collect()
            }
            Only::Last(count) => {
                let own = |rank| index.chunks_from(rank, 0).rev().take(*count as usize);
                crate::seal::members(group, u32::MAX).flat_map(own).map(listed).collect()
            }
        }
    }

    /// Whether any of a group's chunks has two variants here.
    pub fn has_rivals(&self, group: Group) -> bool {
        let (Some(log), mut last) = (self.log(group.owner), None) else { return false };
        let index = log.index.read();
        let mut keys = index.places(group.number, None).map(|(entry, _)| entry.id.key);
        keys.any(|key| last.replace(key) == Some(key) && key.conflict().is_some())
    }

    /// Whether a record is listed here, and has no sound copy.
    pub fn is_unsound(&self, owner: Owner, id: Id) -> bool {
        self.log(owner).and_then(|log| log.index.read().get(id)).is_some_and(|it| !it.is_sound())
    }

    /// Whether any write has been let in and has not ended.
    pub fn is_writing(&self) -> bool {
        self.logs.read().values().any(|log| log.queue.lock().committing)
    }

    pub fn chunks(&self, group: Group) -> (u64, bool) {
        self.log(group.owner).map_or((0, true), |log| log.index.read().chunks(group.number))
    }

    pub fn digest(&self, group: Group) -> Digest {
        self.log(group.owner).map(|log| log.index.read().digest(group.number)).unwrap_or_default()
    }

    /// Those of `entries` that have no sound copy here.
    pub fn lacking(&self, owner: Owner, mut entries: Vec<Entry>) -> Vec<Entry> {
        if let Some(log) = self.log(owner) {
            let index = log.index.read();
            entries.retain(|entry| !index.has(entry.id));
        }
        entries
    }

    /// How many damaged copies have been found since the start.
    pub fn damaged_records(&self) -> u64 {
        self.folder.damaged_records.load(Relaxed)
    }

    /// Whether the disk has refused a read of a file that it has, since the last call.
    pub fn take_read_failure(&self) -> bool {
        self.folder.has_read_failed.swap(false, Relaxed)
    }

    /// The records whose copies have been found damaged since the last call.
    pub fn take_damaged(&self) -> Vec<(Owner, Id)> {
        std::mem::take(&mut self.folder.newly_damaged.lock())
    }

    /// Returns once the records are durable.
    pub async fn write(&self, owner: Owner, records: Vec<Record>) -> Result<(), StoreError> {
        let (log, (waiter, outcome)) = (self.log_or_new(owner), oneshot::channel());
        {
            let mut queue = log.queue.lock();
            queue.writes.extend(records);
            queue.waiters.push(waiter);
            if !std::mem::replace(&mut queue.committing, true) {
                tokio::spawn(commit_queue(log.clone()));
            }
        }
        outcome.await.map_err(|_| StoreError::Unavailable("the server is stopping".into()))?
    }

    /// Removes all that `owner` has here. It blocks.
    pub fn free(&self, owner: Owner) -> io::Result<()> {
        let log = self.logs.write().remove(&owner);
        log.map_or(Ok(()), |log| log.free())
    }
}

async fn commit_queue(log: Arc<Log>) {
    loop {
        let Queue { writes, waiters, .. } = {
            let mut queue = log.queue.lock();
            let committing = !queue.waiters.is_empty();
            std::mem::replace(&mut *queue, Queue { committing, ..Queue::default() })
        };
        if waiters.is_empty() {
            return;
        }
        let target = log.clone();
        let outcome = offload(&log.folder.disk, move || target.commit(writes)).await;
        let outcome = outcome.map_err(StoreError::from);
        for waiter in waiters {
            // The caller may have stopped waiting.
            waiter.send(outcome.clone()).ok();
        }
    }
}
