//! Where one group's records lie: an ordered map, whose older chunks can be *spilled* to a file.
//!
//! A running job adds a chunk for each rank every few seconds, so its index is always in use and always grows.
//! A *page* of a rank's consecutive chunks, each sound and in one variant, then leaves one marker in memory.
//! Any change to a page brings it back first. The file has no name, and is as much memory as swap is.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use ripplecast_trace::{ChunkHash, RankId};

use super::index::{Place, State};
use crate::cache::reserve_bytes;
use crate::disk::{Disk, DiskFile};
use crate::record::{Id, Key};

pub const PAGE_CHUNKS: u32 = 128;
const ENTRY_BYTES: usize = 29;
const PAGE_BYTES: usize = PAGE_CHUNKS as usize * ENTRY_BYTES + 4;
/// Each of so many readers at once finds its page still decoded.
const RECENT_PAGES: usize = 16;
/// A file has this name only while it is made.
const NAME: &str = "index.spill";

/// In order.
pub(super) type Page = Arc<[(Id, Place)]>;

#[derive(Clone, Copy)]
enum Slot {
    Here(Place),
    /// Its number in the file, and the first and last pack that it names.
    Page {
        number: u32,
        packs: [u32; 2],
    },
}

/// The key of the page that a chunk would be in. It follows all of that page's ids.
fn marker(key: Key) -> Option<Id> {
    let Key::Chunk { rank, number } = key else { return None };
    Some(*Id::variants(Key::Chunk { rank, number: number | (PAGE_CHUNKS - 1) }).end())
}

fn first_chunk(marker: Id) -> (RankId, u32) {
    let Key::Chunk { rank, number } = marker.key else { unreachable!("pages hold only chunks") };
    (rank, number + 1 - PAGE_CHUNKS)
}

/// Where a server's indexes are spilled to.
pub(super) struct Swap {
    disk: Arc<dyn Disk>,
    /// Held while a file has its name.
    making: Mutex<()>,
    /// An index that cannot be read back must not be relied on, so the server has to start again.
    pub has_failed: AtomicBool,
}

impl Swap {
    pub fn new(disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self { disk, making: Mutex::default(), has_failed: false.into() })
    }

    fn new_file(&self) -> io::Result<Box<dyn DiskFile>> {
        let _turn = self.making.lock();
        // A crash may have left one.
        self.disk.remove(NAME).ok();
        let file = self.disk.create(NAME)?;
        self.disk.remove(NAME).map(|()| file)
    }
}

/// One index's pages.
pub(super) struct Spill {
    swap: Arc<Swap>,
    file: OnceLock<Box<dyn DiskFile>>,
    /// How many pages the file has. Held while some are added.
    pages: Mutex<u32>,
    recent: Mutex<VecDeque<(u32, Page)>>,
}

fn checksum(marker: Id, entries: &[u8]) -> u32 {
    crc32c::crc32c_append(marker.fingerprint() as u32, entries)
}

impl Spill {
    pub fn new(swap: Arc<Swap>) -> Arc<Self> {
        let (file, pages, recent) = Default::default();
        Arc::new(Self { swap, file, pages, recent })
    }

    /// Adds pages to the file, and gives the number of the first. It blocks.
    pub fn write(&self, pages: &[Page]) -> io::Result<u32> {
        let mut bytes = Vec::with_capacity(pages.len() * PAGE_BYTES);
        for page in pages {
            let start = bytes.len();
            for (id, place) in &**page {
                bytes.put_slice(&id.hash.0);
                [place.pack, place.offset, place.bytes]
                    .into_iter()
                    .for_each(|it| bytes.put_u32_le(it));
                bytes.put_u8(place.voteless.into());
            }
            let marker = marker(page[0].0.key).expect("pages hold only chunks");
            bytes.put_u32_le(checksum(marker, &bytes[start..]));
        }
        let (mut count, space) = (self.pages.lock(), self.swap.disk.space()?);
        if space.free_bytes < bytes.len() as u64 + reserve_bytes(space) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.file.get().is_none() {
            self.file.set(self.swap.new_file()?).ok();
        }
        let (file, first) = (self.file.get().expect("it was just made"), *count);
        // An earlier write may have failed halfway.
        file.truncate(u64::from(first) * PAGE_BYTES as u64)?;
        file.append(&[&bytes])?;
        // A write that fails later would show only when the page is read.
        file.sync()?;
        *count += pages.len() as u32;
        Ok(first)
    }

    pub fn is_used(&self) -> bool {
        self.file.get().is_some()
    }

    fn expand(
        &self,
        (&id, &slot): (&Id, &Slot),
    ) -> impl DoubleEndedIterator<Item = (Id, Place)> + use<> {
        let page = match slot {
            Slot::Here(_) => None,
            Slot::Page { number, .. } => Some(self.read(id, number)),
        };
        let spilled = page.into_iter().flat_map(|page| (0..page.len()).map(move |at| page[at]));
        slot.place().map(|place| (id, place)).into_iter().chain(spilled)
    }

    /// # Panics
    /// If the disk does not give it back. An error would have to pass for "no such chunk".
    fn read(&self, marker: Id, number: u32) -> Page {
        if let Some((_, page)) = self.recent.lock().iter().find(|it| it.0 == number) {
            return page.clone();
        }
        let file = self.file.get().expect("a page was written to it");
        let is_whole = |bytes: &Vec<u8>| {
            let (entries, mut sum) = bytes.split_at(PAGE_BYTES - 4);
            checksum(marker, entries) == sum.get_u32_le()
        };
        let read = file.read_at(u64::from(number) * PAGE_BYTES as u64, PAGE_BYTES);
        let Some(bytes) = read.ok().filter(is_whole) else {
            self.swap.has_failed.store(true, Relaxed);
            panic!("the disk does not give back the index that was written to it");
        };
        let (rank, first) = first_chunk(marker);
        let entry = |(mut fields, number): (&[u8], u32)| {
            let hash = ChunkHash(fields.get_u128_le().to_le_bytes());
            let [pack, offset, bytes] = [(); 3].map(|()| fields.get_u32_le());
            let (voteless, is_synced, state) = (fields.get_u8() != 0, true, State::Readable);
            let place = Place { pack, offset, bytes, voteless, is_synced, state };
            (Id { key: Key::Chunk { rank, number }, hash }, place)
        };
        let page =
            Page::from_iter(bytes.chunks_exact(ENTRY_BYTES).zip(first..=u32::MAX).map(entry));
        let mut recent = self.recent.lock();
        recent.truncate(RECENT_PAGES - 1);
        recent.push_front((number, page.clone()));
        page
    }
}

/// Which of a range's records are wanted.
#[derive(Clone, Copy)]
pub enum Take {
    All,
    First(usize),
    /// They come in descending order.
    Last(usize),
}

/// Slots copied out of an index, so that its lock is free while their pages are read.
pub struct Selected {
    slots: Vec<(Id, Slot)>,
    ids: RangeInclusive<Id>,
    take: Take,
    spill: Arc<Spill>,
}

impl Selected {
    /// It blocks.
    pub fn read(self) -> Vec<(Id, Place)> {
        let all = self.slots.iter().flat_map(|(id, slot)| self.spill.expand((id, slot)));
        self.take.of(all.filter(|(id, _)| self.ids.contains(id)))
    }
}

/// Those of the selected records that are in a pack. It blocks.
pub fn in_pack(pack: u32, selected: Vec<Selected>) -> Vec<(Id, Place)> {
    selected.into_iter().flat_map(Selected::read).filter(|it| it.1.pack == pack).collect()
}

impl Take {
    fn of<T>(self, all: impl DoubleEndedIterator<Item = T>) -> Vec<T> {
        match self {
            Self::All => all.collect(),
            Self::First(count) => all.take(count).collect(),
            Self::Last(count) => all.rev().take(count).collect(),
        }
    }
}

pub(super) struct Places {
    slots: BTreeMap<Id, Slot>,
    spill: Arc<Spill>,
}

impl Places {
    pub fn new(spill: Arc<Spill>) -> Self {
        Self { slots: BTreeMap::new(), spill }
    }

    /// How many entries are in memory.
    pub fn slots(&self) -> usize {
        self.slots.len()
    }

    fn page_of(&self, key: Key) -> Option<(Id, Page)> {
        let marker = marker(key)?;
        let Slot::Page { number, .. } = *self.slots.get(&marker)? else { return None };
        Some((marker, self.spill.read(marker, number)))
    }

    pub fn is_spilled(&self, key: Key) -> bool {
        matches!(marker(key).and_then(|it| self.slots.get(&it)), Some(Slot::Page { .. }))
    }

    pub fn get(&self, id: Id) -> Option<Place> {
        if let Some(&Slot::Here(place)) = self.slots.get(&id) {
            return Some(place);
        }
        let (_, page) = self.page_of(id.key)?;
        page.binary_search_by_key(&id, |it| it.0).ok().map(|at| page[at].1)
    }

    fn bring_back(&mut self, key: Key) {
        if let Some((marker, page)) = self.page_of(key) {
            self.slots.remove(&marker);
            self.slots.extend(page.iter().map(|&(id, place)| (id, Slot::Here(place))));
        }
    }

    pub fn insert(&mut self, id: Id, place: Place) -> Option<Place> {
        self.bring_back(id.key);
        self.slots.insert(id, Slot::Here(place)).and_then(Slot::place)
    }

    pub fn remove(&mut self, id: Id) -> Option<Place> {
        self.bring_back(id.key);
        self.slots.remove(&id).and_then(Slot::place)
    }

    fn slots_of(&self, ids: RangeInclusive<Id>) -> impl DoubleEndedIterator<Item = (&Id, &Slot)> {
        let last_page = marker(ids.end().key).filter(|marker| marker > ids.end());
        let last_page = last_page.and_then(|marker| self.slots.get_key_value(&marker));
        self.slots.range(ids).chain(last_page)
    }

    pub fn range(&self, ids: RangeInclusive<Id>) -> impl DoubleEndedIterator<Item = (Id, Place)> {
        let slots = self.slots_of(ids.clone());
        slots.flat_map(|slot| self.spill.expand(slot)).filter(move |(id, _)| ids.contains(id))
    }

    pub fn select(&self, ids: RangeInclusive<Id>, take: Take) -> Selected {
        // The page at an end of the range may have nothing in it.
        let enough = match take {
            Take::All => Take::All,
            Take::First(count) => Take::First(count.saturating_add(1)),
            Take::Last(count) => Take::Last(count.saturating_add(1)),
        };
        let mut slots = enough.of(self.slots_of(ids.clone()).map(|(&id, &slot)| (id, slot)));
        if matches!(take, Take::Last(_)) {
            slots.reverse();
        }
        Selected { slots, ids, take, spill: self.spill.clone() }
    }

    /// Those from an id on that are not spilled, as all are that are unsound or no chunks.
    pub fn in_memory(&self, from: Option<Id>) -> impl Iterator<Item = (Id, Place)> + Clone {
        let slots = from.map_or(self.slots.range(..), |from| self.slots.range(from..));
        slots.filter_map(|(&id, slot)| Some((id, slot.place()?)))
    }

    /// All that are in a pack, and some others.
    pub fn around_pack(&self, pack: u32) -> Selected {
        let may_be_in = |(_, slot): &(Id, Slot)| match *slot {
            Slot::Here(place) => place.pack == pack,
            Slot::Page { packs: [first, last], .. } => (first..=last).contains(&pack),
        };
        let slots = self.slots.iter().map(|(&id, &slot)| (id, slot)).filter(may_be_in).collect();
        Selected { slots, ids: Id::ALL, take: Take::All, spill: self.spill.clone() }
    }

    /// The pages that could be spilled. A rank's latest chunks are asked for all the time, and stay.
    pub fn full_pages(&self) -> Vec<Page> {
        let places = Vec::from_iter(self.in_memory(None));
        let pages =
            Vec::from_iter(places.chunk_by(|one, next| marker(one.0.key) == marker(next.0.key)));
        let is_full = |pair: &&[&[(Id, Place)]]| {
            let ([page, next], Some(own)) = ([pair[0], pair[1]], marker(pair[0][0].0.key)) else {
                return false;
            };
            let (rank, first) = first_chunk(own);
            let keys =
                (first..=first + (PAGE_CHUNKS - 1)).map(|number| Key::Chunk { rank, number });
            page.iter().map(|it| it.0.key).eq(keys)
                && page.iter().all(|it| it.1.is_sound())
                && matches!(next[0].0.key, Key::Chunk { rank: other, .. } if other == rank)
        };
        pages.windows(2).filter(is_full).map(|pair| pair[0].into()).collect()
    }

    /// Leaves a marker for a page that is in the file under this number, unless it has changed since.
    pub fn replace(&mut self, page: &Page, number: u32) {
        let first = *Id::variants(page[0].0.key).start();
        let marker = marker(first.key).expect("pages hold only chunks");
        let present = self.slots.range(first..=marker).map(|(&id, slot)| (id, slot.place()));
        if present.eq(page.iter().map(|&(id, place)| (id, Some(place)))) {
            page.iter().for_each(|(id, _)| _ = self.slots.remove(id));
            let packs = page.iter().map(|it| it.1.pack);
            let packs = [packs.clone().min(), packs.max()].map(Option::unwrap_or_default);
            self.slots.insert(marker, Slot::Page { number, packs });
        }
    }
}

impl Slot {
    fn place(self) -> Option<Place> {
        match self {
            Self::Here(place) => Some(place),
            Self::Page { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Outage, SimDisk};

    fn id(rank: u32, number: u32, variant: u8) -> Id {
        let hash = ChunkHash::of(&[&number.to_le_bytes()[..], &[variant]].concat());
        Id { key: Key::Chunk { rank: RankId(rank), number }, hash }
    }

    fn place(offset: u32, state: State) -> Place {
        Place {
            pack: offset / 300,
            offset,
            bytes: 7,
            voteless: offset % 2 == 1,
            is_synced: true,
            state,
        }
    }

    fn spill(places: &mut Places, meanwhile: impl FnOnce(&mut Places)) {
        let pages = places.full_pages();
        let first = places.spill.write(&pages).unwrap();
        meanwhile(places);
        pages.iter().zip(first..).for_each(|(page, number)| places.replace(page, number));
    }

    #[test]
    fn a_spilled_map_answers_as_one_in_memory_through_any_changes() {
        for seed in 0..20 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut places = Places::new(Spill::new(Swap::new(Arc::new(SimDisk::new(seed)))));
            let (mut truth, mut chunks) = (BTreeMap::new(), 0);
            for _ in 0..12 {
                for number in chunks..chunks + 100 {
                    for (id, place) in
                        [0, 1].map(|rank| (id(rank, number, 0), place(number, State::Readable)))
                    {
                        assert_eq!(places.insert(id, place), truth.insert(id, place));
                    }
                }
                chunks += 100;
                let mut any = || id(rng.u32(..2), rng.u32(..chunks + 5), rng.u8(..4) / 3);
                let [changed, removed, asked, from, to] = [(); 5].map(|()| any());
                let state = [State::Readable, State::Garbled][rng.usize(..2)];
                spill(&mut places, |places| {
                    let new = place(5000, state);
                    assert_eq!(places.insert(changed, new), truth.insert(changed, new));
                    assert_eq!(places.remove(removed), truth.remove(&removed));
                });
                let own = |(id, place): (&Id, &Place)| (*id, *place);
                assert_eq!(places.get(asked), truth.get(&asked).copied());
                assert!(places.range(Id::ALL).eq(truth.iter().map(own)));
                let in_pack = in_pack(1, vec![places.around_pack(1)]).into_iter();
                assert!(in_pack.eq(truth.iter().map(own).filter(|it| it.1.pack == 1)));
                for ids in [from.min(to)..=from.max(to), Id::variants(asked.key)] {
                    assert!(places.range(ids.clone()).eq(truth.range(ids.clone()).map(own)));
                    for take in [Take::All, Take::First(3), Take::Last(1), Take::Last(200)] {
                        let selected = places.select(ids.clone(), take).read();
                        assert_eq!(selected, take.of(truth.range(ids.clone()).map(own)));
                    }
                    assert!(places.range(ids.clone()).rev().eq(truth.range(ids).rev().map(own)));
                }
            }
            assert!(places.slots() < truth.len(), "seed {seed} spilled nothing");
        }
    }

    #[test]
    fn new_chunks_need_no_disk_and_a_page_that_is_lost_is_never_taken_for_absent() {
        let disk = SimDisk::new(0);
        let swap = Swap::new(Arc::new(disk.clone()));
        let mut places = Places::new(Spill::new(swap.clone()));
        (0..10_000)
            .for_each(|number| _ = places.insert(id(0, number, 0), place(0, State::Readable)));
        spill(&mut places, |_| {});
        assert_eq!(places.slots(), 10_000 / 128 + 10_000 % 128);
        assert_eq!(disk.list().unwrap(), [""; 0]);

        disk.set_outage(Some(Outage::Zeros));
        let (new, any) = (id(0, 10_000, 0), id(0, 0, 0)..=id(0, u32::MAX, 0));
        assert_eq!(places.insert(new, place(0, State::Readable)), None);
        assert_eq!(places.range(any).next_back().map(|it| it.0), Some(new));
        let old = std::panic::AssertUnwindSafe(|| places.get(id(0, 5, 0)));
        assert!(std::panic::catch_unwind(old).is_err() && swap.has_failed.load(Relaxed));
    }
}
