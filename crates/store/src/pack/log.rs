//! One owner's records on this server: appending with a shared fsync, and checked reads.
//!
//! Every call here blocks. A pack is never appended to after an error or a restart, so damage
//! from a crash is confined to its last frame.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use super::format::frame_head;
use super::index::{Index, Place, State};
use super::recovery::Reading;
use super::tally::OwnerTally;
use super::{EXTENSION, Folder, Queue, Write, check_tokens};
use crate::cache::reserve_bytes;
use crate::disk::DiskFile;
use crate::record::{Entry, Id, Key, Record};
use crate::{Owner, RankManifest, manifest};

const PACK_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(super) struct Tail {
    /// The pack that takes the next frame, and its size.
    pub open: Option<(u32, u64)>,
    /// The same for the next frame in spare room.
    pub spare: Option<(u32, u64)>,
    pub freed: bool,
}

pub struct Log {
    pub(super) owner: Owner,
    pub(super) folder: Arc<Folder>,
    pub index: RwLock<Index>,
    /// Held from a commit's decisions to their entry in the index.
    pub(super) tail: Mutex<Tail>,
    pub(super) queue: Mutex<Queue>,
    /// The packs that this process did not write.
    pub(super) readings: Mutex<BTreeMap<u32, Reading>>,
    /// The packs that have lost frames, and would look short at the next start.
    pub(super) shrunk: Mutex<BTreeSet<u32>>,
    /// Held while manifests are read, so that a disk that hangs keeps only one thread.
    pub(super) matching: Mutex<()>,
    /// The sweep in which it was last asked for.
    pub(super) last_use: AtomicU64,
    /// What stood for it while it was unloaded.
    pub(super) loaded_from: Option<Arc<OwnerTally>>,
    /// The packs that have not given back all that they had then, each with how many records that was.
    pub(super) forgotten: Mutex<BTreeMap<u32, usize>>,
}

impl Log {
    pub(super) fn new(owner: Owner, folder: Arc<Folder>, sweep: u64) -> Self {
        let (tail, queue, readings, shrunk, matching, loaded_from, forgotten) = Default::default();
        let (index, last_use) = (Index::new(owner, &folder).into(), sweep.into());
        Self {
            owner,
            folder,
            index,
            tail,
            queue,
            readings,
            shrunk,
            matching,
            last_use,
            loaded_from,
            forgotten,
        }
    }

    /// Whether the index may fail to name a record that this process has stored.
    pub fn has_forgotten(&self) -> bool {
        !self.forgotten.lock().is_empty()
    }

    pub(super) fn name(&self, pack: u32) -> String {
        self.owner.file_name(pack, EXTENSION)
    }

    /// The bytes of each record that is here and whole. It fails if the disk may have one that it
    /// does not give.
    pub fn read(&self, ids: &[Id]) -> io::Result<Vec<Option<Bytes>>> {
        let (mut open, hidden) = (None, self.hidden_pack());
        let read = |&id| match (self.read_one(id, &mut open)?, hidden) {
            (None, Some(pack)) => Err(io::Error::other(format!("cannot read {}", self.name(pack)))),
            (found, _) => Ok(found),
        };
        ids.iter().map(read).collect()
    }

    /// Tells the index which of each group's chunks are part of its trace.
    pub fn match_all_manifests(&self) {
        let Some(_turn) = self.matching.try_lock() else { return };
        let unmatched = self.index.read().unmatched();
        unmatched.into_iter().for_each(|group| self.match_manifests(group));
    }

    fn match_manifests(&self, group: u32) {
        let state = |index: &Index| (index.manifests(group), index.stamp(group));
        let before = state(&self.index.read());
        let decode = |bytes: Option<Bytes>| match manifest::decode_prefix(bytes.as_ref()?) {
            Some(_) => Some(Vec::new()),
            None => manifest::decode::<RankManifest>(&bytes?).ok(),
        };
        let ranks: Option<Vec<_>> =
            self.read(&before.0).ok().and_then(|it| it.into_iter().map(decode).collect());
        let count = |all: Vec<Vec<RankManifest>>| {
            let is_listed = |Id { key, hash }| {
                let Key::Chunk { rank, number } = key else { return false };
                let own = all.iter().flatten().filter(|it| it.rank == rank);
                own.filter_map(|it| it.chunks.get(number as usize)).any(|it| it.hash == hash)
            };
            self.walk(group).filter(|it| it.1.state == State::Readable && is_listed(it.0)).count()
        };
        let listed = ranks.map(|all| count(all) as u64);
        let mut index = self.index.write();
        if state(&index) == before {
            index.note_listed(group, listed);
        }
    }

    /// Notes in the index how the read went.
    pub(super) fn read_one(
        &self,
        id: Id,
        open: &mut Option<(u32, Box<dyn DiskFile>)>,
    ) -> io::Result<Option<Bytes>> {
        loop {
            let Some(place) = self.place(id) else { return Ok(None) };
            let file = match open.take() {
                Some((pack, file)) if pack == place.pack => Ok(file),
                _ => self.folder.disk.open(&self.name(place.pack)),
            };
            let read = file.and_then(|file| {
                open.insert((place.pack, file)).1.read_at(place.offset.into(), place.bytes as usize)
            });
            // Where the file is gone or ends early, so are the records after that.
            let end = match read.as_ref().map_err(io::Error::kind) {
                Err(io::ErrorKind::NotFound) => Some(0),
                Err(io::ErrorKind::UnexpectedEof) => {
                    open.as_ref().and_then(|it| it.1.size_bytes().ok())
                }
                _ => None,
            };
            let (state, outcome) = match read {
                Ok(bytes) if id.names(&bytes) => (State::Readable, Ok(Some(bytes.into()))),
                // A device or a mount that has lost touch with its blocks gives these, for a while.
                Ok(bytes) if place.is_synced && bytes.iter().all(|byte| *byte == 0) => {
                    let cause = format!("cannot read {}: it gives zeros", self.name(place.pack));
                    (State::Unreadable, Err(io::Error::other(cause)))
                }
                Ok(_) => (State::Garbled, Ok(None)),
                Err(error) => {
                    self.folder.note_read_error(&error);
                    let cause = format!("cannot read {}: {error}", self.name(place.pack));
                    (State::Unreadable, Err(io::Error::new(error.kind(), cause)))
                }
            };
            if (state, place.state) == (State::Readable, State::Readable) {
                return outcome;
            }
            let mut index = self.index.write();
            // If the record has just been moved, the next turn finds it.
            if index.get(id) == Some(place) {
                index.update(id, Place { state, ..place });
                if place.state == State::Readable {
                    let (file, key) = (self.name(place.pack), id.key);
                    tracing::warn!(file, ?key, ?state, "a copy is damaged, at least for now");
                    let mut damaged = end.map_or(Vec::new(), |end| index.note_end(place.pack, end));
                    damaged.push(id);
                    self.folder.damaged_records.fetch_add(damaged.len() as u64, Relaxed);
                    self.folder
                        .newly_damaged
                        .lock()
                        .extend(damaged.iter().map(|&id| (self.owner, id)));
                    drop(index);
                    self.folder.mark_damaged(&file);
                }
                return outcome;
            }
        }
    }

    /// Stores several callers' records under one fsync, but for those that are here already.
    /// Those that it takes out of `writes` are refused, and have been told so.
    pub(super) fn commit(&self, writes: &mut Vec<Write>) -> io::Result<()> {
        let mut tail = self.tail.lock();
        check_tokens(writes);
        loop {
            let (mut taken, mut open) = (BTreeSet::new(), None);
            // Reading the old copy keeps a damaged one from standing in for this one.
            let mut is_stored = |id| self.read_one(id, &mut open).is_ok() && self.has(id);
            let mut records = Vec::from_iter(writes.iter().flat_map(|it| &it.records).cloned());
            records.retain(|record| taken.insert(record.id) && !is_stored(record.id));
            if self.append_if(&mut tail, &records, || check_tokens(writes))? {
                break;
            }
        }
        // The sweep tries again.
        self.strike_shrunk().ok();
        Ok(())
    }

    /// Stores those of the records that are not here, with no new block or file.
    pub(super) fn commit_to_spare(&self, mut records: Vec<Record>) -> io::Result<()> {
        let (mut tail, mut taken) = (self.tail.lock(), BTreeSet::new());
        self.check_is_kept(&tail)?;
        records.retain(|record| taken.insert(record.id) && !self.has(record.id));
        if records.is_empty() {
            return Ok(());
        }
        let disk = self.folder.spare.as_ref().ok_or(io::ErrorKind::StorageFull)?;
        let new = || (self.folder.next_pack.fetch_add(1, Relaxed), 0);
        let (pack, start) = *tail.spare.get_or_insert_with(new);
        self.folder.known.lock().insert((self.owner, pack));
        let entries: Vec<_> = records.iter().map(Record::entry).collect();
        let mut frame = frame_head(start, &entries);
        let offset = start + frame.len() as u64;
        records.iter().for_each(|record| frame.extend(record.bytes()));
        frame.extend(frame_head(start + frame.len() as u64, &[]));
        disk.append(&self.name(pack), &frame)?;
        self.index_frame(pack, offset, entries);
        tail.spare = Some((pack, start + frame.len() as u64));
        Ok(())
    }

    pub(super) fn is_in_spare_room(&self, pack: u32) -> bool {
        self.folder.spare.as_ref().is_some_and(|it| it.is_in_use() && it.holds(&self.name(pack)))
    }

    fn check_is_kept(&self, tail: &Tail) -> io::Result<()> {
        match tail.freed {
            true => Err(io::Error::other(format!("{} has been freed", self.owner))),
            false => Ok(()),
        }
    }

    /// Indexes durable records that begin at `offset`, and gives their end.
    fn index_frame(&self, pack: u32, mut offset: u64, entries: Vec<Entry>) -> u64 {
        let mut index = self.index.write();
        for Entry { id, bytes, voteless } in entries {
            let (is_synced, state) = (true, State::Readable);
            index.insert(
                id,
                Place { pack, offset: offset as u32, bytes, voteless, is_synced, state },
            );
            offset += u64::from(bytes);
        }
        index.packs.entry(pack).or_default().size_bytes = offset;
        offset
    }

    /// Writes one frame, makes it durable, and only then indexes it.
    pub(super) fn append(&self, tail: &mut Tail, records: &[Record]) -> io::Result<()> {
        self.append_if(tail, records, || true).map(drop)
    }

    /// The same, but it cuts the frame off and gives false unless that `is_wanted` once it is durable.
    fn append_if(
        &self,
        tail: &mut Tail,
        records: &[Record],
        is_wanted: impl FnOnce() -> bool,
    ) -> io::Result<bool> {
        self.check_is_kept(tail)?;
        if records.is_empty() {
            return Ok(true);
        }
        let disk = &self.folder.disk;
        let (pack, start, file) = match tail.open.take() {
            Some((pack, size_bytes)) => (pack, size_bytes, disk.open(&self.name(pack))?),
            None => {
                let pack = self.folder.next_pack.fetch_add(1, Relaxed);
                self.folder.known.lock().insert((self.owner, pack));
                let forget = |_: &_| _ = self.folder.known.lock().remove(&(self.owner, pack));
                let file = disk.create(&self.name(pack)).inspect_err(forget)?;
                self.index.write().packs.entry(pack).or_default();
                (pack, 0, file)
            }
        };
        if file.size_bytes()? != start {
            return Err(io::Error::other(format!("{} was changed from outside", self.name(pack))));
        }
        let entries: Vec<_> = records.iter().map(Record::entry).collect();
        let head = frame_head(start, &entries);
        let mut parts = vec![&head[..]];
        parts.extend(records.iter().map(|record| &record.bytes()[..]));
        let sync_name = || match start {
            0 => disk.sync_names().and_then(|()| self.folder.roll.enter(self.owner, pack)),
            _ => Ok(()),
        };
        if let Err(error) =
            file.append(&parts).and_then(|()| file.sync()).and_then(|()| sync_name())
        {
            // Nothing of it was confirmed. If it stays, the next start sees that.
            file.truncate(start).ok();
            return Err(error);
        }
        if !is_wanted() {
            return file.truncate(start).and_then(|()| file.sync()).map(|()| false);
        }

        let offset = self.index_frame(pack, start + head.len() as u64, entries);
        self.folder.roll.add(self.owner, pack, records.len());
        let marker = frame_head(offset, &[]);
        // It must fit in the room that a full disk has left, or it could never be compacted.
        let limit_bytes = || disk.space().map_or(0, |it| reserve_bytes(it) / 2).min(PACK_BYTES);
        if file.append(&[&marker]).is_ok() && offset < limit_bytes() {
            tail.open = Some((pack, offset + marker.len() as u64));
        }
        Ok(true)
    }
}
