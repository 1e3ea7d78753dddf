//! Data that can be recomputed, packed into one server's files without fsync.
//!
//! A `get` returns bytes that were `put` under that key, or nothing. A file is a list of batches.
//! Each has a head (version, count), an index (each entry's key, length and checksum), a checksum of
//! both, and then the values. So opening a file takes two reads a batch.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeFrom};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use crate::Owner;
use crate::disk::{Disk, DiskFile, Space};

const EXTENSION: &str = "cache";
const VERSION: u32 = 3;
const HEAD_BYTES: usize = 8;
const INDEX_ENTRY_BYTES: usize = 28;
const FILE_BYTES: u64 = 1 << 30;
const READ_BYTES: u64 = 1 << 18;
/// The memory that a file's name, an open shelf and an entry take.
const NAME_BYTES: u64 = 48;
const SHELF_BYTES: u64 = 512;
const ENTRY_BYTES: u64 = 80;
/// So many shelves stay open however large they are, and no more than so many however small.
const OPEN_SHELVES: [usize; 2] = [64, 4096];

/// `kind` keeps the users of one owner's cache apart; `a` and `b` are theirs to choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CacheKey {
    pub kind: u32,
    pub a: u64,
    pub b: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    offset: u64,
    file: u32,
    bytes: u32,
    checksum: u32,
}

impl Entry {
    fn end(&self) -> u64 {
        self.offset + u64::from(self.bytes)
    }
}

/// A file that one writer at a time appends to.
struct Tail {
    file: u32,
    size_bytes: u64,
}

/// An owner and a kind. Each has files of its own, so that it can be freed alone.
type Label = (Owner, u32);

/// The entries under one label.
#[derive(Default)]
struct Shelf {
    /// Read from its files on first use, so that starting a server does not wait for it.
    entries: OnceLock<RwLock<FxHashMap<CacheKey, Entry>>>,
    /// Writers each take a tail of their own, since appends to one file would queue.
    idle_tails: Mutex<Vec<Tail>>,
    last_use: AtomicU64,
}

pub struct Cache {
    disk: Arc<dyn Disk>,
    files: Mutex<BTreeSet<(Label, u32)>>,
    /// Those that were used last.
    shelves: RwLock<BTreeMap<Label, Arc<Shelf>>>,
    /// No number is used twice, so a freed shelf's readers and writers cannot meet its successor.
    next_file: AtomicU64,
    clock: AtomicU64,
}

/// The space that neither chunks nor the cache may take, kept for the catalogue and for results.
pub(crate) fn reserve_bytes(space: Space) -> u64 {
    (space.total_bytes / 20).min(256 << 20)
}

impl Cache {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut files = Vec::new();
        let mut next_file = 0;
        // An earlier release may have left no other room, not even for the catalogue.
        let is_full = disk.space().is_ok_and(|space| space.free_bytes < reserve_bytes(space));
        for (label, file) in disk.list()?.iter().filter_map(|name| parse_name(name)) {
            let name = file_name(label, file);
            if is_full && is_outdated(&*disk, &name) && disk.remove(&name).is_ok() {
                continue;
            }
            files.push((label, file));
            next_file = next_file.max(u64::from(file) + 1);
        }
        let (files, shelves) = (Mutex::new(files.into_iter().collect()), RwLock::default());
        Ok(Self { disk, files, shelves, next_file: next_file.into(), clock: 1.into() })
    }

    /// Stores `value` if the disk has room. It evicts nothing, so owners cannot push each other out.
    ///
    /// A key is meant for one value: after a restart, any value that it had may be the one found.
    pub fn put(&self, owner: Owner, key: CacheKey, value: &[u8]) -> io::Result<()> {
        self.put_many(owner, &[(key, value)])
    }

    /// The same for values whose keys have one kind. They lie together, and are read back together.
    pub fn put_many(&self, owner: Owner, values: &[(CacheKey, &[u8])]) -> io::Result<()> {
        let Some((key, _)) = values.first() else { return Ok(()) };
        let bytes: usize = values.iter().map(|(_, value)| value.len()).sum();
        let bytes = u32::try_from(bytes).map_err(|_| io::ErrorKind::FileTooLarge)?;
        let space = self.disk.space()?;
        if space.free_bytes < reserve_bytes(space) + u64::from(bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let label = (owner, key.kind);
        let shelf = self.shelf_or_new(label);
        let entries = self.entries(label, &shelf);
        let idle = shelf.idle_tails.lock().pop();
        // One that was removed or cut short meanwhile is given up.
        let reopened = idle.and_then(|tail| {
            let handle = self.disk.open(&file_name(label, tail.file)).ok()?;
            (handle.size_bytes().ok()? == tail.size_bytes).then_some((tail, handle))
        });
        let (tail, handle) = match reopened {
            Some(reopened) => reopened,
            None => {
                let file = self.next_file.fetch_add(1, Relaxed) as u32;
                let handle = self.disk.create(&file_name(label, file))?;
                let shelves = self.shelves.read();
                if !shelves.get(&label).is_some_and(|it| Arc::ptr_eq(it, &shelf)) {
                    // It has been freed meanwhile, and its successor must not find these values.
                    drop(shelves);
                    return self.disk.remove(&file_name(label, file));
                }
                self.files.lock().insert((label, file));
                (Tail { file, size_bytes: 0 }, handle)
            }
        };
        let mut size_bytes = tail.size_bytes + index_bytes(values.len()) as u64;
        let mut added = Vec::with_capacity(values.len());
        for &(key, value) in values {
            let (bytes, checksum) = (value.len() as u32, checksum(value));
            added.push((key, Entry { offset: size_bytes, file: tail.file, bytes, checksum }));
            size_bytes += u64::from(bytes);
        }
        let index = encode_index(&added);
        let parts = [&index[..]].into_iter().chain(values.iter().map(|&(_, value)| value));
        handle.append(&Vec::from_iter(parts))?;
        entries.write().extend(added);
        if size_bytes < FILE_BYTES {
            shelf.idle_tails.lock().push(Tail { size_bytes, ..tail });
        }
        Ok(())
    }

    pub fn get(&self, owner: Owner, key: CacheKey) -> Option<Bytes> {
        self.get_many(owner, &[key])?.pop()
    }

    /// The values of keys that have one kind, if it has them all.
    pub fn get_many(&self, owner: Owner, keys: &[CacheKey]) -> Option<Vec<Bytes>> {
        let Some(first) = keys.first() else { return Some(Vec::new()) };
        let label = (owner, first.kind);
        let shelf = self.shelf(label)?;
        let entries = self.entries(label, &shelf);
        let wanted: Vec<(&CacheKey, Entry)> = {
            let entries = entries.read();
            keys.iter().map(|key| Some((key, *entries.get(key)?))).collect::<Option<_>>()?
        };
        // Pieces stay small enough to be checked while they are still in the processor's cache.
        let follows = |(_, a): &(_, Entry), (_, b): &(_, Entry)| {
            (a.end()..=a.end() + index_bytes(1) as u64).contains(&b.offset)
                && a.offset / READ_BYTES == b.offset / READ_BYTES
        };
        let mut values = Vec::with_capacity(keys.len());
        for same_file in wanted.chunk_by(|(_, a), (_, b)| a.file == b.file) {
            let file = self.disk.open(&file_name(label, same_file[0].1.file)).ok();
            for together in same_file.chunk_by(follows) {
                let (start, end) = (together[0].1.offset, together[together.len() - 1].1.end());
                let read =
                    file.as_ref().and_then(|file| file.read_at(start, (end - start) as usize).ok());
                let read = read.map(Bytes::from);
                for (key, entry) in together {
                    let at = (entry.offset - start) as usize;
                    let value = read.as_ref().map(|read| read.slice(at..at + entry.bytes as usize));
                    let Some(value) = value.filter(|value| checksum(value) == entry.checksum)
                    else {
                        entries.write().remove(key);
                        return None;
                    };
                    values.push(value);
                }
            }
        }
        Some(values)
    }

    /// Whether there is an entry. A `get` may still find it damaged or evicted.
    pub fn contains(&self, owner: Owner, key: CacheKey) -> bool {
        let label = (owner, key.kind);
        self.shelf(label).is_some_and(|shelf| self.entries(label, &shelf).read().contains_key(&key))
    }

    /// Whether there is an entry that reads back whole, so that it need not be put again.
    pub fn has_whole(&self, owner: Owner, key: CacheKey) -> bool {
        self.get(owner, key).is_some()
    }

    /// Whether a third of the disk is free, so that copies which are only a precaution do no harm.
    pub fn has_room_to_spare(&self) -> bool {
        self.disk.space().is_ok_and(|space| space.free_bytes >= space.total_bytes / 3)
    }

    pub fn free_bytes(&self) -> u64 {
        self.disk.space().map_or(0, |space| space.free_bytes)
    }

    pub fn owners(&self) -> Vec<Owner> {
        self.first_owners(Owner::FIRST.., usize::MAX)
    }

    /// Those that have an entry of one of these kinds.
    pub fn owners_with(&self, kinds: Range<u32>) -> BTreeSet<Owner> {
        self.files
            .lock()
            .iter()
            .filter(|((_, kind), _)| kinds.contains(kind))
            .map(|it| it.0.0)
            .collect()
    }

    /// Those whose entries were among the last to be read or written.
    pub fn owners_in_use(&self) -> BTreeSet<Owner> {
        self.shelves.read().keys().map(|(owner, _)| *owner).collect()
    }

    pub(crate) fn first_owners(&self, range: RangeFrom<Owner>, count: usize) -> Vec<Owner> {
        let (files, mut last) = (self.files.lock(), None);
        let owners = files.range(((range.start, 0), 0)..).map(|((owner, _), _)| *owner);
        owners.filter(|&owner| last.replace(owner) != Some(owner)).take(count).collect()
    }

    pub fn has(&self, owner: Owner) -> bool {
        self.first_owners(owner.., 1) == [owner]
    }

    pub(crate) fn standing_memory_bytes(&self) -> u64 {
        self.files.lock().len() as u64 * NAME_BYTES
    }

    fn files_of(&self, label: Label) -> Vec<u32> {
        self.files.lock().range((label, 0)..=(label, u32::MAX)).map(|it| it.1).collect()
    }

    /// Drops all entries of `owner`.
    pub fn free(&self, owner: Owner) {
        let all = ((owner, 0), 0)..=((owner, u32::MAX), u32::MAX);
        let kinds = BTreeSet::from_iter(self.files.lock().range(all).map(|((_, kind), _)| *kind));
        kinds.into_iter().for_each(|kind| self.free_kind(owner, kind));
    }

    /// Drops the entries of `owner` whose keys have this kind, and frees their space.
    pub fn free_kind(&self, owner: Owner, kind: u32) {
        let label = (owner, kind);
        let mut shelves = self.shelves.write();
        shelves.remove(&label);
        let files =
            Vec::from_iter(self.files.lock().extract_if((label, 0)..=(label, u32::MAX), |_| true));
        drop(shelves);
        for (_, file) in files {
            if let Err(error) = self.disk.remove(&file_name(label, file)) {
                tracing::warn!(%owner, file, %error, "a cache file could not be removed");
            }
        }
    }

    /// Evicts the shelves that were used longest ago until `bytes` are free, if that can free so many.
    pub fn make_room(&self, bytes: u64) -> io::Result<()> {
        let mut labels = Vec::from_iter(self.files.lock().iter().map(|(label, _)| *label));
        labels.dedup();
        let last_use = |label: &Label| Some(self.shelves.read().get(label)?.last_use.load(Relaxed));
        labels.sort_by_cached_key(last_use);
        let mut free_bytes = self.disk.space()?.free_bytes;
        let is_enough = |label: &Label| {
            free_bytes += self.size_bytes(*label);
            free_bytes >= bytes
        };
        if !labels.iter().any(is_enough) {
            return Ok(());
        }
        for (owner, kind) in labels {
            if self.disk.space()?.free_bytes >= bytes {
                break;
            }
            tracing::info!(%owner, kind, "evicting cached data, to make room");
            self.free_kind(owner, kind);
        }
        Ok(())
    }

    /// Closes the shelves that were used longest ago, until the indexes of the rest fit in `memory_bytes`.
    pub(crate) fn trim(&self, memory_bytes: u64) {
        let usage = |(label, shelf): (&Label, &Arc<Shelf>)| {
            let entries = shelf.entries.get().map_or(0, |entries| entries.read().len() as u64);
            (shelf.last_use.load(Relaxed), *label, SHELF_BYTES + entries * ENTRY_BYTES)
        };
        let (mut all, mut total_bytes) = (Vec::from_iter(self.shelves.read().iter().map(usage)), 0);
        all.sort_unstable();
        for (count, (_, label, bytes)) in all.into_iter().rev().enumerate() {
            total_bytes += bytes;
            if count >= OPEN_SHELVES[usize::from(total_bytes <= memory_bytes)] {
                let mut shelves = self.shelves.write();
                if shelves.get(&label).is_some_and(|shelf| Arc::strong_count(shelf) == 1) {
                    shelves.remove(&label);
                }
            }
        }
    }

    fn size_bytes(&self, label: Label) -> u64 {
        let size = |file| self.disk.open(&file_name(label, file)).ok()?.size_bytes().ok();
        self.files_of(label).into_iter().filter_map(size).sum()
    }

    fn shelf(&self, label: Label) -> Option<Arc<Shelf>> {
        let is_known = self.shelves.read().contains_key(&label) || !self.files_of(label).is_empty();
        is_known.then(|| self.shelf_or_new(label))
    }

    fn shelf_or_new(&self, label: Label) -> Arc<Shelf> {
        let shelf = self.shelves.read().get(&label).cloned();
        let shelf = shelf.unwrap_or_else(|| self.shelves.write().entry(label).or_default().clone());
        if shelf.last_use.load(Relaxed) != self.clock.load(Relaxed) {
            shelf.last_use.store(self.clock.fetch_add(1, Relaxed) + 1, Relaxed);
        }
        shelf
    }

    fn entries<'a>(
        &self,
        label: Label,
        shelf: &'a Shelf,
    ) -> &'a RwLock<FxHashMap<CacheKey, Entry>> {
        shelf.entries.get_or_init(|| {
            let mut entries = FxHashMap::default();
            for file in self.files_of(label) {
                let Ok(handle) = self.disk.open(&file_name(label, file)) else {
                    continue;
                };
                let size_bytes = handle.size_bytes().unwrap_or(0);
                let mut offset = 0;
                while let Some(batch) = read_index(&*handle, file, offset..size_bytes) {
                    offset = batch.last().map_or(size_bytes, |(_, last)| last.end());
                    entries.extend(batch.into_iter().filter(|(_, own)| own.end() <= size_bytes));
                }
            }
            entries.into()
        })
    }
}

/// Whether a file is in an earlier release's format, and so will never be read.
fn is_outdated(disk: &dyn Disk, name: &str) -> bool {
    let head = disk.open(name).and_then(|file| file.read_at(0, size_of_val(&VERSION)));
    head.is_ok_and(|head| (1..VERSION).contains(&(&head[..]).get_u32_le()))
}

fn checksum(value: &[u8]) -> u32 {
    crc32c::crc32c(value)
}

fn file_name((owner, kind): Label, file: u32) -> String {
    owner.file_name(file, &format!("{kind}.{EXTENSION}"))
}

fn parse_name(name: &str) -> Option<(Label, u32)> {
    let (_, extension) = name.split_once('.')?;
    let kind = extension.strip_suffix(EXTENSION)?.strip_suffix('.')?.parse().ok()?;
    let (owner, file) = Owner::of_file(name, extension)?;
    Some(((owner, kind), file))
}

/// All that comes before a batch's values.
fn index_bytes(count: usize) -> usize {
    HEAD_BYTES + count * INDEX_ENTRY_BYTES + size_of::<u32>()
}

fn encode_index(batch: &[(CacheKey, Entry)]) -> Vec<u8> {
    let mut index = Vec::with_capacity(index_bytes(batch.len()));
    index.put_u32_le(VERSION);
    index.put_u32_le(batch.len() as u32);
    for (key, entry) in batch {
        index.put_u32_le(key.kind);
        index.put_u64_le(key.a);
        index.put_u64_le(key.b);
        index.put_u32_le(entry.bytes);
        index.put_u32_le(entry.checksum);
    }
    index.put_u32_le(checksum(&index));
    index
}

/// The entries of the batch with which the `rest` of a file starts, unless its index is damaged.
fn read_index(
    handle: &dyn DiskFile,
    file: u32,
    rest: Range<u64>,
) -> Option<Vec<(CacheKey, Entry)>> {
    let mut head = &handle.read_at(rest.start, HEAD_BYTES).ok()?[..];
    let (version, size) = (head.get_u32_le(), index_bytes(head.get_u32_le() as usize));
    let mut offset = rest.start + size as u64;
    if version != VERSION || offset > rest.end {
        return None;
    }
    let index = handle.read_at(rest.start, size).ok()?;
    let (index, expected) = index.split_last_chunk()?;
    let entry = |mut own: &[u8]| {
        let key = CacheKey { kind: own.get_u32_le(), a: own.get_u64_le(), b: own.get_u64_le() };
        let entry = Entry { offset, file, bytes: own.get_u32_le(), checksum: own.get_u32_le() };
        offset = entry.end();
        (key, entry)
    };
    let is_whole = checksum(index) == u32::from_le_bytes(*expected);
    is_whole.then(|| index[HEAD_BYTES..].chunks(INDEX_ENTRY_BYTES).map(entry).collect())
}
