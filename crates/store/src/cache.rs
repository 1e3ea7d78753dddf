//! Data that can be recomputed, packed into one server's files without fsync.
//!
//! A `get` returns bytes that were `put` under that key, or nothing. A file is a list of batches.
//! Each has a head (version, count), an index (each entry's key, length and checksum), a checksum of
//! both, and then the values. So opening a file takes two reads a batch.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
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
    files: Mutex<Vec<u32>>,
    /// Read from `files` on first use, so that starting a server does not wait for it.
    entries: OnceLock<RwLock<FxHashMap<CacheKey, Entry>>>,
    /// Writers each take a tail of their own, since appends to one file would queue.
    idle_tails: Mutex<Vec<Tail>>,
    last_use: AtomicU64,
}

pub struct Cache {
    disk: Arc<dyn Disk>,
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
        let mut shelves = BTreeMap::<Label, Arc<Shelf>>::new();
        let mut next_file = 0;
        // An earlier release may have left no other room, not even for the catalogue.
        let is_full = disk.space().is_ok_and(|space| space.free_bytes < reserve_bytes(space));
        for (label, file) in disk.list()?.iter().filter_map(|name| parse_name(name)) {
            let name = file_name(label, file);
            if is_full && is_outdated(&*disk, &name) && disk.remove(&name).is_ok() {
                continue;
            }
            shelves.entry(label).or_default().files.lock().push(file);
            next_file = next_file.max(u64::from(file) + 1);
        }
        Ok(Self { disk, shelves: shelves.into(), next_file: next_file.into(), clock: 1.into() })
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
        let shelf = self.shelf(label);
        let shelf = shelf.unwrap_or_else(|| self.shelves.write().entry(label).or_default().clone());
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
                shelf.files.lock().push(file);
                (Tail { file, size_bytes: 0 }, self.disk.create(&file_name(label, file))?)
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

    pub fn owners(&self) -> Vec<Owner> {
        let mut owners: Vec<_> = self.shelves.read().keys().map(|(owner, _)| *owner).collect();
        owners.dedup();
        owners
    }

    /// Drops all entries of `owner`.
    pub fn free(&self, owner: Owner) {
        let labels: Vec<_> = self.shelves.read().keys().copied().collect();
        for (_, kind) in labels.into_iter().filter(|label| label.0 == owner) {
            self.free_kind(owner, kind);
        }
    }

    /// Drops the entries of `owner` whose keys have this kind, and frees their space.
    pub fn free_kind(&self, owner: Owner, kind: u32) {
        let label = (owner, kind);
        let Some(shelf) = self.shelves.write().remove(&label) else { return };
        for &file in shelf.files.lock().iter() {
            if let Err(error) = self.disk.remove(&file_name(label, file)) {
                tracing::warn!(%owner, file, %error, "a cache file could not be removed");
            }
        }
    }

    /// Evicts the shelves that were used longest ago until `bytes` are free, if that can free so many.
    pub fn make_room(&self, bytes: u64) -> io::Result<()> {
        loop {
            let (free_bytes, shelves) = (self.disk.space()?.free_bytes, self.shelves.read());
            let evictable: u64 = shelves.iter().map(|(it, own)| self.size_bytes(*it, own)).sum();
            let helps = (free_bytes + 1..=free_bytes + evictable).contains(&bytes);
            let oldest = shelves.iter().min_by_key(|(_, shelf)| shelf.last_use.load(Relaxed));
            let Some((&(owner, kind), _)) = oldest.filter(|_| helps) else { return Ok(()) };
            drop(shelves);
            tracing::info!(%owner, kind, "evicting cached data, to make room for a repair");
            self.free_kind(owner, kind);
        }
    }

    fn size_bytes(&self, label: Label, shelf: &Shelf) -> u64 {
        let size = |file: &u32| self.disk.open(&file_name(label, *file)).ok()?.size_bytes().ok();
        shelf.files.lock().iter().filter_map(size).sum()
    }

    fn shelf(&self, label: Label) -> Option<Arc<Shelf>> {
        let shelf = self.shelves.read().get(&label)?.clone();
        if shelf.last_use.load(Relaxed) != self.clock.load(Relaxed) {
            shelf.last_use.store(self.clock.fetch_add(1, Relaxed) + 1, Relaxed);
        }
        Some(shelf)
    }

    fn entries<'a>(
        &self,
        label: Label,
        shelf: &'a Shelf,
    ) -> &'a RwLock<FxHashMap<CacheKey, Entry>> {
        shelf.entries.get_or_init(|| {
            let mut entries = FxHashMap::default();
            for file in shelf.files.lock().clone() {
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
