//! Raft's vote, entries and snapshot: all in memory, and each change appended to one file.
//!
//! Changes reach the file in the order made, so what is read back is always some earlier state.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::entry::RaftEntry;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::vote::RaftLeaderId;
use parking_lot::Mutex;
use ripplecast_common::{ApiError, ErrorKind};
use ripplecast_store::disk::{Disk, is_full, offload};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OwnedMutexGuard, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::in_place::InPlace;
use super::lineage::{Lineage, Stretch};
use super::witness::{Witness, WitnessFile};
use super::{Entry, History, LogId, Membership, SnapshotMeta, Types, Vote};
use crate::identity::Contact;
use crate::records::{self, Contents, RecordFile};
use crate::transfer::LARGE_BYTES;
use crate::{Catalogue, Change, LaterRelease};

pub(crate) const FILE: &str = "raft";
/// The next file, while a large snapshot is written into it.
const NEXT_FILE: &str = "raft.next";
/// A disk that takes longer than this over one write is taken to have failed.
pub(crate) const STALL: Duration = Duration::from_secs(5);
/// Until then it may only be slow.
const LASTING_STALL: Duration = Duration::from_secs(60);
/// Well within what a greeting may take.
const TESTIMONY_WAIT: Duration = Duration::from_secs(1);
/// A message to a follower has so many entries whatever their size, and beyond those only up to [`LARGE_BYTES`].
const LEAST_PAYLOAD_ENTRIES: usize = 64;
/// How long word of a commit waits for another write to take it along.
const COMMIT_NOTE_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Edit {
    Vote(Vote),
    Append(Entry),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    Snapshot(SnapshotMeta, Bytes),
    Clear,
    Committed(Stretch),
}

/// Why a write has not ended after [`STALL`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stall {
    Slow,
    /// The disk refuses it, as a full one does, or hangs.
    Lasting,
}

/// What a server knows of the log, as it tells a peer that is recovering.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    pub membership: Membership,
}

#[derive(Default)]
struct Image {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
    snapshot: Option<(SnapshotMeta, Bytes)>,
    /// See [`History::committed`].
    committed: Option<Stretch>,
    /// That of the snapshot and the entries, once it has been asked for.
    lineage: Option<Lineage>,
}

impl Image {
    fn apply(&mut self, edit: Edit) {
        match (&edit, &mut self.lineage) {
            (Edit::Append(entry), Some(lineage)) => lineage.extend(entry),
            (Edit::TruncateAfter(_) | Edit::Purge(_) | Edit::Snapshot(..), lineage) => {
                *lineage = None
            }
            _ => {}
        }
        match edit {
            Edit::Vote(vote) => self.vote = Some(vote),
            Edit::Append(entry) => drop(self.entries.insert(entry.index(), entry)),
            Edit::TruncateAfter(last) => {
                drop(self.entries.split_off(&last.map_or(0, |id| id.index + 1)))
            }
            Edit::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                // The file may have let go of more. See `as_edits`.
                self.purged = self.purged.max(Some(last));
            }
            Edit::Snapshot(meta, state) => {
                // One that was being built can finish after a newer one was installed.
                if self.snapshot.as_ref().is_none_or(|old| old.0.last_log_id <= meta.last_log_id) {
                    self.snapshot = Some((meta, state));
                }
            }
            Edit::Clear => *self = Self::default(),
            Edit::Committed(stretch) => self.committed = Some(stretch),
        }
    }

    fn lineage(&mut self) -> &Lineage {
        self.lineage.get_or_insert_with(|| {
            let (meta, snapshot) = self.snapshot.clone().unwrap_or_default();
            let mut lineage: Lineage = Catalogue::heading_of(&snapshot).unwrap_or_default();
            let later = self.entries.values().filter(|it| Some(it.log_id) > meta.last_log_id);
            later.for_each(|entry| lineage.extend(entry));
            lineage
        })
    }

    fn history(&mut self, part: impl FnOnce(&Lineage) -> Lineage) -> Option<History> {
        let last = self.standing().last?;
        Some(History { last, committed: self.committed, lineage: part(self.lineage()) })
    }

    fn standing(&self) -> Standing {
        let meta = self.snapshot.as_ref().map(|(meta, _)| meta.clone()).unwrap_or_default();
        let later = self.entries.values().rev().filter(|e| Some(e.log_id()) > meta.last_log_id);
        let mut memberships = later.filter_map(|entry| {
            Some(Membership::new(Some(entry.log_id()), entry.get_membership()?))
        });
        let membership = memberships.next().unwrap_or(meta.last_membership);
        Standing { vote: self.vote, last: self.last().max(meta.last_log_id), membership }
    }

    /// It leaves out the entries that the snapshot stands for, so that a new file is no larger than
    /// the old one. A full disk has room for no more.
    fn as_edits(&self) -> Vec<Edit> {
        let is_here = |id: &LogId| self.entries.get(&id.index).is_some_and(|it| it.log_id() == *id);
        let covered = self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id).filter(is_here);
        let entries = self.entries.range(covered.map_or(0, |id| id.index + 1)..);
        let snapshot = self.snapshot.clone().map(|(meta, state)| Edit::Snapshot(meta, state));
        let head = [self.vote.map(Edit::Vote), snapshot, covered.or(self.purged).map(Edit::Purge)];
        let entries = entries.map(|(_, it)| Edit::Append(it.clone()));
        head.into_iter()
            .flatten()
            .chain(entries)
            .chain(self.committed.map(Edit::Committed))
            .collect()
    }

    fn last(&self) -> Option<LogId> {
        self.entries.values().next_back().map(RaftEntry::log_id).or(self.purged)
    }
}

/// The space for the file, on this server's disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Room {
    pub free_bytes: u64,
    pub file_bytes: u64,
}

impl Room {
    pub fn measure(disk: &dyn Disk) -> Self {
        // An error that is not for lack of space shows when the log is written.
        let free_bytes = disk.space().map_or(u64::MAX, |space| space.free_bytes);
        Self { free_bytes, file_bytes: disk.open(FILE).and_then(|it| it.size_bytes()).unwrap_or(0) }
    }
}

#[derive(Default)]
struct State {
    image: Image,
    /// How many edits have been made, of which the last are `unwritten`.
    edits: u64,
    unwritten: Vec<Edit>,
    has_unwritten_commit: bool,
    callbacks: Vec<IOFlushed<Types>>,
    writing_since: Option<Instant>,
    last_write_time: Duration,
    /// Whether the last write that has ended was refused.
    has_failed: bool,
    /// As of the last write.
    room: Room,
    written: Standing,
    disk: Option<Arc<dyn Disk>>,
    /// A snapshot, and the next file, which holds only that.
    ahead: Option<(Bytes, RecordFile, OwnedMutexGuard<()>)>,
    /// Whether the file has been found damaged since the last snapshot began.
    is_flawed: bool,
    /// When it may last have given up entries for a leader's.
    overruled: Option<Instant>,
}

#[derive(Clone)]
pub(crate) struct Log {
    state: Arc<Mutex<State>>,
    /// Held from the making of the next file until it is renamed or given up.
    next_file: Arc<tokio::sync::Mutex<()>>,
    in_place: Arc<Mutex<InPlace>>,
    witness: Option<Arc<Mutex<Witness>>>,
    edited: Arc<Notify>,
    commit_noted: Arc<Notify>,
    durable_edits: watch::Sender<u64>,
    /// Why the last two writes failed.
    trouble: watch::Sender<Option<ApiError>>,
    closed: CancellationToken,
    /// Whether the file had lost something that was confirmed.
    pub damaged: bool,
}

impl Log {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let (in_place, record) = InPlace::open(disk)?;
        let log = match record {
            Some(record) => Self::of(&Contents { records: vec![record], damaged: false }),
            None => Self::open_file(disk, FILE),
        };
        Ok(Self { in_place: Arc::new(Mutex::new(in_place)), ..log? })
    }

    /// Also says whether the witness shows that this is the log which the server left.
    pub fn with_witness(self, file: Option<WitnessFile>) -> (Self, bool) {
        let witness = file.map(|file| Witness::open(file, self.history().as_ref(), self.damaged));
        let is_witnessed = witness.as_ref().is_some_and(Witness::is_kept);
        (Self { witness: witness.map(|it| Arc::new(Mutex::new(it))), ..self }, is_witnessed)
    }

    /// Lets the next start trust all that is in the log now, or will be.
    pub async fn keep_witness(&self) {
        if let Some(witness) = self.witness.clone() {
            self.offload(move || witness.lock().keep()).await;
        }
    }

    /// One that was set aside, to look at.
    pub fn open_file(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        Self::of(&records::read(disk, name)?.unwrap_or_default())
    }

    fn of(contents: &Contents) -> io::Result<Self> {
        let mut state = State::default();
        for record in &contents.records {
            // Its checksum is right, so it is as it was written.
            let edits: Vec<Edit> = records::decode(record).map_err(|_| LaterRelease)?;
            edits.into_iter().for_each(|edit| state.image.apply(edit));
        }
        state.written = state.image.standing();
        let (edited, commit_noted, durable_edits, trouble, closed) = Default::default();
        let log = Self {
            state: Arc::new(Mutex::new(state)),
            next_file: Arc::default(),
            in_place: Arc::default(),
            witness: None,
            edited,
            commit_noted,
            durable_edits,
            trouble,
            closed,
            damaged: contents.damaged,
        };
        // After a crash without power loss, what was just read may not be on the disk yet. A
        // damaged file stays as it is until recovery has found that the loss can be made good.
        if let Some(vote) = log.vote().filter(|_| !log.damaged) {
            log.edit(Edit::Vote(vote));
        }
        Ok(log)
    }

    /// Whether it has a snapshot or a change in a form that only a later release knows.
    pub fn is_from_later_release(&self) -> bool {
        let image = &self.state.lock().image;
        let is_later = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(proposal) => Change::is_from_later_release(&proposal.change),
            _ => false,
        };
        image.snapshot.as_ref().is_some_and(|(_, it)| Catalogue::is_from_later_release(it))
            || image.entries.values().any(is_later)
    }

    /// Takes room to be written [in place](super::in_place). If that fails, a full disk has only the reserve.
    pub async fn keep_room(&self, disk: &Arc<dyn Disk>) {
        let (in_place, target) = (self.in_place.clone(), disk.clone());
        let file_bytes = self.room().file_bytes;
        offload(disk, move || in_place.lock().grow(&*target, file_bytes)).await.ok();
    }

    /// Durably keeps all that has been written under another name, wherever that is now. The log must then be cleared.
    pub fn set_aside(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        let in_place = self.in_place.lock();
        if let Some(record) = in_place.record(disk)? {
            return RecordFile::replace(disk, name, &record).map(drop);
        }
        match disk.rename(FILE, name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            renamed => renamed.and_then(|()| disk.sync_names()),
        }
    }

    pub(super) fn edit(&self, edit: Edit) {
        let mut state = self.state.lock();
        state.image.apply(edit.clone());
        state.unwritten.push(edit);
        state.edits += 1;
        self.edited.notify_one();
    }

    pub async fn clear(&self) {
        if self.state.lock().edits > 0 || !self.is_empty() {
            self.edit(Edit::Clear);
            self.flushed().await;
        }
    }

    /// Waits until every edit so far is durable.
    pub async fn flushed(&self) {
        let edits = self.state.lock().edits;
        self.durable_edits.subscribe().wait_for(|&durable| durable >= edits).await.ok();
    }

    /// Fails Raft's waits for the disk, once nothing writes any more.
    pub fn close(&self) {
        self.closed.cancel();
    }

    /// Makes an edit and waits until it is durable.
    pub(super) async fn commit(&self, edit: Edit) -> io::Result<()> {
        self.edit(edit);
        let flushed = self.closed.run_until_cancelled(self.flushed()).await;
        flushed.ok_or_else(|| io::Error::other("the server is stopping"))
    }

    /// Runs `work` where the writes run, and so not on Raft's thread.
    pub(super) async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let disk = self.state.lock().disk.clone();
        let Some(disk) = disk else { return work() };
        offload(&disk, work).await
    }

    /// Writes a large snapshot that is about to be committed, so that no entry has to wait behind it.
    pub(super) async fn write_ahead(&self, meta: &SnapshotMeta, snapshot: &Bytes) {
        let disk = self.state.lock().disk.clone().filter(|_| snapshot.len() as u64 > LARGE_BYTES);
        let (Some(disk), Ok(turn)) = (disk, self.next_file.clone().try_lock_owned()) else {
            return;
        };
        // The record of that one edit ends with the snapshot's length and bytes, which need no copy.
        let mut start = records::encode(&vec![Edit::Snapshot(meta.clone(), Bytes::new())]);
        assert_eq!(start.pop(), Some(0));
        start.extend(records::encode(&snapshot.len()));
        let (target, rest) = (disk.clone(), snapshot.clone());
        let write = move || {
            let file = RecordFile::create(&*target, NEXT_FILE);
            let written = file.and_then(|mut it| it.append_joined(&start, &rest).map(|()| it));
            // The commit then writes it, and reports what fails.
            (written.inspect_err(|_| _ = target.remove(NEXT_FILE)), turn)
        };
        if let (Ok(file), turn) = offload(&disk, write).await {
            self.state.lock().ahead = Some((snapshot.clone(), file, turn));
        }
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.state.lock().image.snapshot.as_ref().map_or(0, |(_, bytes)| bytes.len() as u64)
    }

    pub(super) fn note_overruled(&self) {
        self.state.lock().overruled = Some(Instant::now());
    }

    /// Whether the leader of a `term` has all that this log has had for so long.
    pub fn has_only_grown_into(&self, term: u64, time: Duration) -> bool {
        self.last_log_id().is_some_and(|last| last.leader_id.term >= term)
            && self.state.lock().overruled.is_none_or(|it| it.elapsed() > time)
    }

    pub fn note_damage(&self) {
        self.state.lock().is_flawed = true;
    }

    pub(super) fn take_damage(&self) -> bool {
        std::mem::take(&mut self.state.lock().is_flawed)
    }

    /// Resolves if the disk keeps refusing writes.
    pub async fn unwritable(&self) -> ApiError {
        crate::control::until(self.trouble.subscribe(), Clone::clone).await
    }

    pub fn room(&self) -> Room {
        self.state.lock().room
    }

    pub fn is_stalled(&self) -> bool {
        self.stall().is_some()
    }

    pub fn stall(&self) -> Option<Stall> {
        let state = self.state.lock();
        let time = state.writing_since?.elapsed();
        let is_lasting = state.has_failed || time > LASTING_STALL;
        (time > STALL).then_some(if is_lasting { Stall::Lasting } else { Stall::Slow })
    }

    /// How long the last write took, or the present one if that is longer.
    pub(super) fn write_time(&self) -> Duration {
        let state = self.state.lock();
        state
            .last_write_time
            .max(state.writing_since.map_or(Duration::ZERO, |since| since.elapsed()))
    }

    /// A write that changes nothing, and shows how quick the disk is now.
    pub(super) async fn rewrite_vote(&self) {
        {
            let mut state = self.state.lock();
            let vote = state.image.vote.map(Edit::Vote);
            state.unwritten.extend(vote);
            state.edits += 1;
        }
        self.edited.notify_one();
        self.flushed().await;
    }

    pub(super) fn last_log_id(&self) -> Option<LogId> {
        self.standing_in_memory().last
    }

    /// The highest vote given or about to be given, durable or not.
    pub(super) fn vote(&self) -> Option<Vote> {
        self.state.lock().image.vote
    }

    pub(super) fn snapshot(&self) -> Option<(SnapshotMeta, Bytes)> {
        self.state.lock().image.snapshot.clone()
    }

    /// Durable by the time that it is returned.
    pub async fn standing(&self) -> Standing {
        let standing = self.standing_in_memory();
        self.flushed().await;
        standing
    }

    /// For a voter that has restarted, and asks what this one may have confirmed.
    ///
    /// No entry is confirmed or sent before it is durable. So a disk that does not answer speaks by its last write,
    /// as if the later entries were still on their way here. A vote that is not durable is only taken over in vain.
    pub async fn testimony(&self) -> Standing {
        let patience = TESTIMONY_WAIT.saturating_sub(self.write_time());
        timeout(patience, self.standing()).await.unwrap_or_else(|_| {
            let state = self.state.lock();
            Standing { vote: state.image.vote, ..state.written.clone() }
        })
    }

    /// The server that is the log's only voter, if there is one.
    pub fn only_voter(&self) -> Option<Contact> {
        let membership = self.standing_in_memory().membership;
        let mut nodes = membership.nodes().map(|(_, contact)| contact.clone());
        nodes.next().filter(|_| nodes.next().is_none() && !self.damaged)
    }

    pub(super) fn standing_in_memory(&self) -> Standing {
        self.state.lock().image.standing()
    }

    /// Takes note of entries that have been applied. Nothing waits for that to be written.
    pub(super) fn note_committed(&self, stretch: Stretch) {
        let mut state = self.state.lock();
        let Image { vote, committed, .. } = &mut state.image;
        // Entries that a later leader committed may be missing from logs that look newer.
        if vote.is_some_and(|vote| vote.leader_id.to_committed() == stretch.last.leader_id)
            && committed.is_none_or(|it| it.last < stretch.last)
        {
            *committed = Some(stretch);
            state.has_unwritten_commit = true;
            self.commit_noted.notify_one();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.last_log_id().is_none()
    }

    /// What peers are told of it. None if it is empty.
    pub fn history(&self) -> Option<History> {
        self.history_with(Lineage::excerpt)
    }

    pub fn has_parted_from(&self, other: &History) -> bool {
        self.history_with(Clone::clone).is_some_and(|own| own.has_parted_from(other))
    }

    fn history_with(&self, part: impl FnOnce(&Lineage) -> Lineage) -> Option<History> {
        self.state.lock().image.history(part)
    }

    /// Resolves once a commit has waited long enough to be written. An only voter's entries need none.
    async fn commit_is_overdue(&self) {
        loop {
            self.commit_noted.notified().await;
            sleep(COMMIT_NOTE_WAIT).await;
            if self.only_voter().is_none() && self.state.lock().has_unwritten_commit {
                return;
            }
        }
    }

    /// Writes edits out for ever, one sync for all that have gathered.
    ///
    /// Only a log that `is_alone` is written in place, since one with peers may have to be set aside.
    pub async fn write_to(self, disk: Arc<dyn Disk>, is_alone: bool) {
        self.state.lock().disk = Some(disk.clone());
        let mut file: Option<RecordFile> = None;
        let mut callbacks = Vec::new();
        loop {
            tokio::select! { biased; () = self.edited.notified() => {}, () = self.commit_is_overdue() => {} }
            let (edits, standing, witnessed, mut record, ahead) = {
                let mut state = self.state.lock();
                let mut batch = std::mem::take(&mut state.unwritten);
                if std::mem::take(&mut state.has_unwritten_commit) {
                    batch.extend(state.image.committed.map(Edit::Committed));
                }
                callbacks.append(&mut state.callbacks);
                if file.is_none()
                    || batch.iter().any(|edit| matches!(edit, Edit::Snapshot(..) | Edit::Clear))
                {
                    (file, batch) = (None, state.image.as_edits());
                }
                state.writing_since.get_or_insert_with(Instant::now);
                (
                    state.edits,
                    state.image.standing(),
                    self.witness.clone().map(|it| (it, state.image.history(Lineage::excerpt))),
                    batch,
                    state.ahead.take_if(|_| file.is_none()),
                )
            };
            let (open, target, measured) = (file.take(), disk.clone(), disk.clone());
            let (next_file, in_place) = (self.next_file.clone(), self.in_place.clone());
            let write = move || match open {
                Some(file) if record.is_empty() => Ok(Some(file)),
                Some(mut file) => file.append(&records::encode(&record)).map(|()| Some(file)),
                None => {
                    if let Some((snapshot, mut file, _turn)) = ahead {
                        let is_there = |it: &mut Edit| matches!(it, Edit::Snapshot(_, own) if own.as_ptr() == snapshot.as_ptr());
                        if record.extract_if(.., is_there).count() > 0 {
                            file.append(&records::encode(&record))?;
                            // Its loss would otherwise pass for a write that was never confirmed.
                            file.append(&records::encode(&Vec::<Edit>::new()))?;
                            let file = file.rename(&*target, NEXT_FILE, FILE)?;
                            return in_place.lock().vacate(&*target).map(|()| Some(file));
                        }
                    }
                    if let Ok(_turn) = next_file.try_lock()
                        && target.list()?.iter().any(|it| it == NEXT_FILE)
                    {
                        target.remove(NEXT_FILE)?;
                    }
                    let record = records::encode(&record);
                    match RecordFile::replace(&*target, FILE, &record) {
                        Ok(file) => in_place.lock().vacate(&*target).map(|()| Some(file)),
                        Err(error) if is_alone && is_full(&error) => {
                            in_place.lock().write(&*target, &record)?.then_some(None).ok_or(error)
                        }
                        Err(error) => Err(error),
                    }
                }
            };
            let state = self.state.clone();
            // The time is taken there, or a wait for this busy thread would pass for a slow disk.
            let write_and_note = move || {
                witnessed.iter().for_each(|(it, history)| it.lock().before_write(history.as_ref()));
                let (written, room) = (write()?, Room::measure(&*measured));
                witnessed.iter().for_each(|(it, _)| it.lock().after_write());
                let mut state = state.lock();
                (state.room, state.written, state.has_failed) = (room, standing, false);
                let since = state.writing_since.take();
                state.last_write_time = since.map_or(STALL, |since| since.elapsed()).min(STALL);
                io::Result::Ok(written)
            };
            match offload(&disk, write_and_note).await {
                Ok(written) => {
                    file = written;
                    self.durable_edits.send_replace(edits);
                    callbacks.drain(..).for_each(|callback| callback.io_completed(Ok(())));
                }
                Err(error) => {
                    // Nothing is confirmed meanwhile. A full disk may get room again.
                    tracing::error!(%error, "cannot write the Raft log");
                    if std::mem::replace(&mut self.state.lock().has_failed, true) {
                        let cause = format!("the catalogue cannot be written: {error}");
                        self.trouble.send_replace(Some(match is_full(&error) {
                            true => ApiError::new(ErrorKind::Full, cause)
                                .cure("make a little room on that disk"),
                            false => ApiError::internal(cause),
                        }));
                    }
                    sleep(Duration::from_secs(1)).await;
                    self.edited.notify_one();
                }
            }
        }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.state.lock().image.entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (state, mut bytes) = (self.state.lock(), 0);
        let fits = |&(count, entry): &(usize, &Entry)| {
            if let EntryPayload::Normal(proposal) = &entry.payload {
                bytes += proposal.change.len() as u64;
            }
            count < LEAST_PAYLOAD_ENTRIES || bytes <= LARGE_BYTES
        };
        let entries = state.image.entries.range(start..end).map(|(_, entry)| entry);
        Ok(entries.enumerate().take_while(fits).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = &self.state.lock().image;
        Ok(LogState { last_purged_log_id: image.purged, last_log_id: image.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// Openraft takes the last membership but one for committed, and fails an assertion if it then
    /// truncates from an earlier commit, as it does to install a snapshot over a conflicting tail.
    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        let entries = &self.state.lock().image.entries;
        let mut memberships = entries.values().rev().filter(|it| it.get_membership().is_some());
        Ok(memberships.nth(1).map(RaftEntry::log_id))
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.commit(Edit::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        entries.into_iter().for_each(|entry| self.edit(Edit::Append(entry)));
        self.state.lock().callbacks.push(callback);
        self.edited.notify_one();
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        if last < self.last_log_id() {
            self.note_overruled();
        }
        self.edit(Edit::TruncateAfter(last));
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.edit(Edit::Purge(last));
        Ok(())
    }
}
