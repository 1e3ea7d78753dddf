//! This server's copies, in append-only pack files.
//!
//! Each owner has its own packs, so deleting it frees whole files, and a run's small write never
//! shares a commit with an upload. Writes that arrive during an fsync all share the next one.

mod aside;
mod format;
mod index;
mod loading;
mod log;
mod lookup;
mod marks;
mod places;
mod recovery;
mod roll;
mod scrub;
mod tally;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeFrom;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use ripplecast_trace::ChunkHash;
use tokio::sync::oneshot;

use self::index::{Index, State};
use self::loading::{Owners, Totals};
pub use self::log::Log;
pub use self::lookup::Stretch;
pub use self::places::PAGE_CHUNKS;
use self::places::Swap;
use self::roll::Roll;
pub use self::tally::GroupTally;
use self::tally::{OwnerTally, blob_mark};
use crate::disk::{Disk, offload};
use crate::record::{Group, Id, Key, Record};
use crate::spare::SpareDisk;
use crate::warrant::TokenCheck;
use crate::{Owner, Settings, StoreError};

const EXTENSION: &str = "pack";

/// The owners whose tallies may have changed since the census took them.
#[derive(Clone, Default)]
struct Changes(Arc<Mutex<BTreeSet<Owner>>>);

impl Changes {
    fn note(&self, owner: Owner) {
        self.0.lock().insert(owner);
    }
}

struct Folder {
    disk: Arc<dyn Disk>,
    roll: Roll,
    swap: Arc<Swap>,
    /// The same disk, if it has spare room.
    spare: Option<Arc<SpareDisk>>,
    next_pack: AtomicU32,
    /// Each pack that this process has written or found.
    known: Mutex<BTreeSet<(Owner, u32)>>,
    damaged_records: AtomicU64,
    has_read_failed: AtomicBool,
    newly_damaged: Mutex<Vec<(Owner, Id)>>,
    changes: Changes,
    /// Whether an index has been loaded from packs that no longer give all that they had.
    has_gone_blind: AtomicBool,
    keeps_marks: bool,
}

impl Folder {
    fn note_read_error(&self, error: &io::Error) {
        let is_of_file =
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
        self.has_read_failed.fetch_or(!is_of_file, Relaxed);
    }
}

/// One caller's records.
struct Write {
    records: Vec<Record>,
    check: Option<TokenCheck>,
    waiter: oneshot::Sender<Result<(), StoreError>>,
}

#[derive(Default)]
struct Queue {
    writes: Vec<Write>,
    committing: bool,
}

pub struct Packs {
    folder: Arc<Folder>,
    owners: RwLock<Owners>,
    turns: [Mutex<()>; 32],
    sweeps: AtomicU64,
    /// As of the last sweep.
    pub loaded_bytes: AtomicU64,
    index_bytes: u64,
    idle_sweeps: u64,
    has_recalled: Mutex<bool>,
}

impl Packs {
    /// Indexes what is on the disk. It reads the packs' directories, not their records.
    /// Indexes are spilled to the second disk.
    pub fn open(
        [disk, swap]: [Arc<dyn Disk>; 2],
        roll: Option<Arc<dyn Disk>>,
        spare: Option<Arc<SpareDisk>>,
        &Settings { index_bytes, idle_sweeps, single_copy, .. }: &Settings,
    ) -> io::Result<Self> {
        let (next_pack, known, damaged_records, newly_damaged, changes) = Default::default();
        let (roll, has_read_failed, has_gone_blind) = (Roll(roll), false.into(), false.into());
        let folder = Arc::new(Folder {
            disk,
            roll,
            swap: Swap::new(swap),
            spare,
            next_pack,
            known,
            damaged_records,
            has_read_failed,
            newly_damaged,
            changes,
            has_gone_blind,
            keeps_marks: single_copy,
        });
        let (owners, turns, sweeps, loaded_bytes, has_recalled) = Default::default();
        let packs = Self {
            folder,
            owners,
            turns,
            sweeps,
            loaded_bytes,
            index_bytes,
            idle_sweeps,
            has_recalled,
        };
        packs.take_stock()?;
        Ok(packs)
    }

    /// Indexes any pack that was missing at the start. It blocks.
    pub fn discover(&self) -> io::Result<()> {
        let mut files = self.files()?;
        files.retain(|file| self.folder.known.lock().insert(*file));
        files.sort_unstable();
        for (owner, pack) in files {
            self.folder.next_pack.fetch_max(pack + 1, Relaxed);
            self.log_or_new(owner).adopt(pack)?;
        }
        Ok(())
    }

    fn files(&self) -> io::Result<Vec<(Owner, u32)>> {
        let names = self.folder.disk.list()?.into_iter();
        Ok(names.filter_map(|name| Owner::of_file(&name, EXTENSION)).collect())
    }

    /// Takes note of the packs that are no longer in the folder, without waiting for their scrub. It blocks.
    pub fn miss_packs(&self) -> io::Result<()> {
        let mut gone = Vec::from_iter(self.folder.known.lock().iter().copied());
        let mut files = self.files()?;
        files.sort_unstable();
        gone.retain(|file| files.binary_search(file).is_err());
        for (owner, pack) in gone {
            let in_index =
                |index: &Index| index.packs.get(&pack).is_some_and(|it| it.live_records > 0);
            if self.peek(owner, in_index, |tally| tally.packs.iter().any(|it| it.number == pack))
                && let Some(log) = self.log(owner)
            {
                // It fails for a pack that is gone, which is then known.
                log.scrub(pack).ok();
            }
        }
        Ok(())
    }

    fn new_log(&self, owner: Owner) -> Log {
        Log::new(owner, self.folder.clone(), self.sweeps.load(Relaxed))
    }

    /// An owner's log if it is in memory, as is each that is not sound. This does not count as a use.
    pub fn loaded(&self, owner: Owner) -> Option<Arc<Log>> {
        self.owners.read().loaded.get(&owner).cloned()
    }

    /// An error if the owner has to be loaded first.
    fn try_log(&self, owner: Owner) -> Result<Option<Arc<Log>>, ()> {
        let owners = self.owners.read();
        let Some(log) = owners.loaded.get(&owner) else {
            return if owners.unloaded.contains_key(&owner) { Err(()) } else { Ok(None) };
        };
        log.last_use.store(self.sweeps.load(Relaxed), Relaxed);
        Ok(Some(log.clone()))
    }

    /// Whether [`Self::log`] would block. If not, that stays so for a while.
    pub fn must_load(&self, owner: Owner) -> bool {
        self.try_log(owner).is_err()
    }

    /// It blocks if the owner has to be loaded, and so does every call here that lists or writes records.
    pub fn log(&self, owner: Owner) -> Option<Arc<Log>> {
        loop {
            match self.try_log(owner) {
                Ok(log) => return log,
                Err(()) => self.load(owner),
            }
        }
    }

    fn log_or_new(&self, owner: Owner) -> Arc<Log> {
        loop {
            if let Some(log) = self.log(owner) {
                return log;
            }
            let mut owners = self.owners.write();
            if !owners.unloaded.contains_key(&owner) {
                return owners
                    .loaded
                    .entry(owner)
                    .or_insert_with(|| self.new_log(owner).into())
                    .clone();
            }
        }
    }

    /// Those that are loaded.
    pub fn logs(&self) -> Vec<(Owner, Arc<Log>)> {
        self.owners.read().loaded.iter().map(|(owner, log)| (*owner, log.clone())).collect()
    }

    pub fn has(&self, owner: Owner) -> bool {
        let owners = self.owners.read();
        owners.loaded.contains_key(&owner) || owners.unloaded.contains_key(&owner)
    }

    pub fn owners(&self) -> Vec<Owner> {
        self.first_owners(Owner::FIRST.., usize::MAX)
    }

    /// Ascending.
    pub fn first_owners(&self, range: RangeFrom<Owner>, count: usize) -> Vec<Owner> {
        let owners = self.owners.read();
        let mut all =
            Vec::from_iter(owners.loaded.range(range.clone()).map(|it| *it.0).take(count));
        all.extend(owners.unloaded.range(range).map(|it| *it.0).take(count));
        drop(owners);
        all.sort();
        all.truncate(count);
        all
    }

    /// Asks an owner's index or else its tally, and loads nothing.
    fn peek<T: Default>(
        &self,
        owner: Owner,
        of_index: impl FnOnce(&Index) -> T,
        of_tally: impl FnOnce(&OwnerTally) -> T,
    ) -> T {
        let owners = self.owners.read();
        let Some(log) = owners.loaded.get(&owner).cloned() else {
            return owners.unloaded.get(&owner).map(|tally| of_tally(tally)).unwrap_or_default();
        };
        drop(owners);
        of_index(&log.index.read())
    }

    pub fn tallies(&self, owner: Owner) -> Vec<GroupTally> {
        self.peek(owner, Index::tallies, |tally| tally.groups.to_vec())
    }

    /// The same for the census. Any later change has the owner in [`Self::take_changed`] again.
    pub fn take_tallies(&self, owner: Owner) -> Vec<GroupTally> {
        let take = |index: &Index| {
            index.watch();
            index.tallies()
        };
        self.peek(owner, take, |tally| tally.groups.to_vec())
    }

    pub fn written_records(&self, owner: Owner) -> u64 {
        self.peek(
            owner,
            |index| index.packs.values().map(|pack| u64::from(pack.written_records)).sum(),
            |tally| tally.packs.iter().map(|pack| u64::from(pack.written_records)).sum(),
        )
    }

    pub fn note_changed(&self, owner: Owner) {
        self.folder.changes.note(owner);
    }

    pub fn take_changed(&self) -> BTreeSet<Owner> {
        std::mem::take(&mut self.folder.changes.0.lock())
    }

    /// Whether a trace has this blob, and it could be read when last tried.
    pub fn has_blob(&self, owner: Owner, hash: ChunkHash) -> bool {
        let id = Id { key: Key::Blob, hash };
        let is_readable =
            |index: &Index| index.get(id).is_some_and(|it| it.state == State::Readable);
        self.peek(owner, is_readable, |tally| tally.blobs.contains(&blob_mark(hash)))
    }

    /// Of the owners that are not loaded.
    pub fn unloaded_totals(&self) -> Totals {
        self.owners.read().unloaded_totals
    }

    pub fn totals(&self) -> Totals {
        let owners = self.owners.read();
        let (mut totals, logs) =
            (owners.unloaded_totals, Vec::from_iter(owners.loaded.values().cloned()));
        drop(owners);
        for index in logs.iter().map(|log| log.index.read()) {
            totals.records += index.packs.values().map(|pack| pack.live_records).sum::<u64>();
            totals.stored_bytes += index.packs.values().map(|pack| pack.size_bytes).sum::<u64>();
        }
        totals
    }

    /// Whether a record is listed here, and has no sound copy.
    pub fn is_unsound(&self, owner: Owner, id: Id) -> bool {
        let is_unsound =
            |index: &Index| !index.is_spilled(id) && index.get(id).is_some_and(|it| !it.is_sound());
        self.loaded(owner).is_some_and(|log| is_unsound(&log.index.read()))
    }

    /// Whether any write has been let in and has not ended.
    pub fn is_writing(&self) -> bool {
        self.owners.read().loaded.values().any(|log| log.queue.lock().committing)
    }

    pub fn tally(&self, Group { owner, number }: Group) -> GroupTally {
        let of_tally = |OwnerTally { groups, .. }: &OwnerTally| {
            let found = groups.binary_search_by_key(&number, |group| group.number);
            found.map(|at| groups[at]).unwrap_or_default()
        };
        self.peek(owner, |index| index.group_tally(number), of_tally)
    }

    /// How many damaged copies have been found since the start.
    pub fn damaged_records(&self) -> u64 {
        self.folder.damaged_records.load(Relaxed)
    }

    /// Whether the disk has refused a read of a file that it has, since the last call.
    pub fn take_read_failure(&self) -> bool {
        self.folder.has_read_failed.swap(false, Relaxed)
    }

    /// Whether a pack has failed to give an index back, since the last call.
    pub fn take_blindness(&self) -> bool {
        self.folder.has_gone_blind.swap(false, Relaxed)
    }

    /// The records whose copies have been found damaged since the last call.
    pub fn take_damaged(&self) -> Vec<(Owner, Id)> {
        std::mem::take(&mut self.folder.newly_damaged.lock())
    }

    /// As [`Self::write`], but into spare room. It blocks.
    pub fn write_to_spare(&self, owner: Owner, records: Vec<Record>) -> io::Result<()> {
        self.log_or_new(owner).commit_to_spare(records)
    }

    /// Returns once the records are durable.
    pub(crate) async fn write(
        &self,
        owner: Owner,
        records: Vec<Record>,
        check: Option<TokenCheck>,
    ) -> Result<(), StoreError> {
        let (log, (waiter, outcome)) = (self.log_or_new(owner), oneshot::channel());
        {
            let mut queue = log.queue.lock();
            queue.writes.push(Write { records, check, waiter });
            if !std::mem::replace(&mut queue.committing, true) {
                tokio::spawn(commit_queue(log.clone()));
            }
        }
        outcome.await.map_err(|_| StoreError::Unavailable("the server is stopping".into()))?
    }
}

async fn commit_queue(log: Arc<Log>) {
    loop {
        let Queue { mut writes, .. } = {
            let mut queue = log.queue.lock();
            let committing = !queue.writes.is_empty();
            std::mem::replace(&mut *queue, Queue { committing, ..Queue::default() })
        };
        if writes.is_empty() {
            return;
        }
        let target = log.clone();
        let commit = move || (target.commit(&mut writes).map_err(StoreError::from), writes);
        let (outcome, writes) = offload(&log.folder.disk, commit).await;
        for write in writes {
            // The caller may have stopped waiting.
            write.waiter.send(outcome.clone()).ok();
        }
    }
}

/// Refuses and takes out the writes whose tokens do not pass, and says whether all did. It blocks.
fn check_tokens(writes: &mut Vec<Write>) -> bool {
    let (count, mut verdicts) = (writes.len(), BTreeMap::new());
    for write in std::mem::take(writes) {
        let check = write.check.as_ref();
        match check.map(|check| verdicts.entry(check.token()).or_insert_with(|| check.run())) {
            Some(Err(refusal)) => _ = write.waiter.send(Err(refusal.clone())),
            _ => writes.push(write),
        }
    }
    writes.len() == count
}
