//! Where one owner's records lie on this server. It is [loaded](super::loading) from its packs, and lives in memory unless it is [spilled](super::places).
//!
//! Only a *sound* record counts as a copy: it has been fsynced, and its last read was good. Any
//! other stays listed, and keeps its pack on the disk, until there is a sound one in its stead.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ripplecast_trace::RankId;

use super::places::{Page, Places, Selected, Spill, Take, in_pack};
use super::tally::{GroupTally, OwnerTally, PackTally, blob_mark};
use super::{Changes, Folder};
use crate::Owner;
use crate::record::{BLOB_GROUPS, Digest, Entry, Id, Key};

/// About what an index takes of memory, going by the sizes of its maps' nodes.
const OWNER_BYTES: u64 = 2048;
const GROUP_BYTES: u64 = 768;
const RECORD_BYTES: u64 = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub pack: u32,
    pub offset: u32,
    pub bytes: u32,
    pub voteless: bool,
    pub is_synced: bool,
    pub state: State,
}

/// How a record's last read went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Readable,
    Unreadable,
    /// The bytes did not have its hash.
    Garbled,
}

impl Place {
    pub fn is_sound(self) -> bool {
        self.is_synced && self.state == State::Readable
    }

    pub fn entry(self, id: Id) -> Entry {
        Entry { id, bytes: self.bytes, voteless: self.voteless }
    }

    /// Whether trying again is likely to make it sound.
    fn is_pending(self) -> bool {
        !self.is_sound() && self.state != State::Garbled
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PackUse {
    pub size_bytes: u64,
    /// The bytes of all records ever written to the pack.
    pub written_bytes: u64,
    pub written_records: u32,
    /// Of the sound records.
    pub live_bytes: u64,
    pub live_records: u64,
    pub unsound_records: u64,
}

struct GroupIndex {
    places: Places,
    /// Of the sound records.
    digest: Digest,
    pending_records: u64,
    readable_chunks: u64,
    /// How many of those its manifests list, until the next change.
    listed_chunks: Option<u64>,
}

impl GroupIndex {
    fn new(spill: Arc<Spill>) -> Self {
        let (digest, pending_records, readable_chunks, listed_chunks) = Default::default();
        Self { places: Places::new(spill), digest, pending_records, readable_chunks, listed_chunks }
    }

    fn tally(&self, number: u32) -> GroupTally {
        let manifests = self.places.range(Id::variants(Key::Manifest { group: number }));
        let are_readable =
            Vec::from_iter(manifests.map(|(_, place)| place.state == State::Readable));
        let has_manifest = are_readable.contains(&true);
        let first = *Id::variants(Key::Declaration { rank: RankId(0) }).start();
        let next = self.places.in_memory(Some(first)).next();
        GroupTally {
            number,
            has_declaration: next.is_some_and(|(id, _)| matches!(id.key, Key::Declaration { .. })),
            records: self.digest.records as u32,
            sum: self.digest.sum,
            chunks: self.listed_chunks.unwrap_or(self.readable_chunks) as u32,
            is_matched: self.listed_chunks.is_some()
                || !has_manifest
                || are_readable.contains(&false),
            has_manifest,
            is_pending: self.pending_records > 0,
        }
    }
}

pub struct Index {
    groups: BTreeMap<u32, GroupIndex>,
    pub packs: BTreeMap<u32, PackUse>,
    /// The records and pages that are in memory, and how many the last spill left.
    slots: u64,
    spilled_to: u64,
    pub(super) spill: Arc<Spill>,
    pending_records: u64,
    owner: Owner,
    changes: Changes,
    /// Whether `changes` has been told since the tallies were last taken.
    is_noted: AtomicBool,
}

impl Index {
    pub(super) fn new(owner: Owner, folder: &Folder) -> Self {
        let (groups, packs, slots, spilled_to, pending_records, is_noted) = Default::default();
        let (spill, changes) = (Spill::new(folder.swap.clone()), folder.changes.clone());
        Self { groups, packs, slots, spilled_to, spill, pending_records, owner, changes, is_noted }
    }

    fn note_change(&mut self) {
        if !std::mem::replace(self.is_noted.get_mut(), true) {
            self.changes.note(self.owner);
        }
    }

    /// Has the next change noted again.
    pub(super) fn watch(&self) {
        self.is_noted.store(false, Relaxed);
    }

    pub fn memory_bytes(&self) -> u64 {
        OWNER_BYTES + self.groups.len() as u64 * GROUP_BYTES + self.slots * RECORD_BYTES
    }

    /// Whether it has grown enough since the last spill to be worth another look.
    pub(super) fn may_spill(&self) -> bool {
        self.slots > self.spilled_to + self.spilled_to / 8
    }

    pub(super) fn note_spill(&mut self) {
        self.spilled_to = self.slots;
    }

    pub(super) fn full_pages(&self, group: u32) -> Vec<Page> {
        self.groups.get(&group).map(|group| group.places.full_pages()).unwrap_or_default()
    }

    /// Lets go of a group's pages, which the file has from this number on.
    pub(super) fn replace_pages(&mut self, group: u32, pages: &[Page], first: u32) {
        self.change_places(group, |places| {
            pages.iter().zip(first..).for_each(|(page, number)| places.replace(page, number));
        });
    }

    /// None if it has no such group.
    fn change_places<T>(&mut self, group: u32, change: impl FnOnce(&mut Places) -> T) -> Option<T> {
        let places = &mut self.groups.get_mut(&group)?.places;
        let (before, outcome) = (places.slots(), change(places));
        self.slots = self.slots + places.slots() as u64 - before as u64;
        Some(outcome)
    }

    pub fn tallies(&self) -> Vec<GroupTally> {
        self.groups.iter().map(|(&number, group)| group.tally(number)).collect()
    }

    pub(super) fn tally(&self, with_blobs: bool) -> OwnerTally {
        let numbers = 0..if with_blobs { BLOB_GROUPS.into() } else { 0 };
        let blobs = numbers.flat_map(|number| self.places(number, Some(Key::Blob)));
        let pack = |(&number, &PackUse { written_records, size_bytes, .. })| PackTally {
            number,
            written_records,
            size_bytes,
        };
        OwnerTally {
            groups: self.tallies().into(),
            packs: self.packs.iter().map(pack).collect(),
            blobs: blobs.map(|(entry, _)| blob_mark(entry.id.hash)).collect(),
        }
    }

    pub(super) fn keep_groups(&mut self, is_kept: impl Fn(u32) -> bool) {
        let others = self.groups.iter().filter(|(number, _)| !is_kept(**number));
        let ids = Vec::from_iter(
            others.flat_map(|(_, group)| group.places.range(Id::ALL).map(|it| it.0)),
        );
        ids.into_iter().for_each(|id| self.remove(id));
    }

    /// Spares the groups that are still as in these tallies another reading of their manifests.
    pub(super) fn recall_matches(&mut self, tallies: &[GroupTally]) {
        for tally in tallies.iter().filter(|tally| tally.is_matched) {
            if let Some(group) =
                self.groups.get_mut(&tally.number).filter(|it| it.digest == tally.digest())
            {
                group.listed_chunks = Some(tally.chunks.into());
            }
        }
    }

    pub fn get(&self, id: Id) -> Option<Place> {
        self.groups.get(&id.group())?.places.get(id)
    }

    /// Adds a record, or points it at a newer copy.
    pub fn insert(&mut self, id: Id, place: Place) {
        let pack = self.packs.entry(place.pack).or_default();
        pack.written_bytes += u64::from(place.bytes);
        pack.written_records += 1;
        self.update(id, place);
    }

    /// Changes what is known of a copy.
    pub fn update(&mut self, id: Id, place: Place) {
        self.groups.entry(id.group()).or_insert_with(|| GroupIndex::new(self.spill.clone()));
        if let Some(earlier) = self.change_places(id.group(), |it| it.insert(id, place)).flatten() {
            self.count(id, earlier, -1);
        }
        self.count(id, place, 1);
    }

    pub fn remove(&mut self, id: Id) {
        let Some(place) = self.change_places(id.group(), |it| it.remove(id)).flatten() else {
            return;
        };
        let is_last = self.groups[&id.group()].places.slots() == 0;
        self.count(id, place, -1);
        if is_last {
            self.groups.remove(&id.group());
        }
    }

    fn count(&mut self, id: Id, place: Place, sign: i64) {
        self.note_change();
        let pack = self.packs.get_mut(&place.pack).expect("a record's pack is listed");
        let group = self.groups.get_mut(&id.group()).expect("a record's group is listed");
        let add = |total: &mut u64, amount: i64| *total = total.wrapping_add_signed(sign * amount);
        add(&mut group.pending_records, place.is_pending().into());
        add(&mut self.pending_records, place.is_pending().into());
        group.listed_chunks = None;
        let is_chunk = matches!(id.key, Key::Chunk { .. });
        add(&mut group.readable_chunks, (is_chunk && place.state == State::Readable).into());
        if !place.is_sound() {
            return add(&mut pack.unsound_records, 1);
        }
        add(&mut pack.live_bytes, place.bytes.into());
        add(&mut pack.live_records, 1);
        add(&mut group.digest.records, 1);
        let term = (id.fingerprint() as u64).wrapping_mul(sign as u64);
        group.digest.sum = group.digest.sum.wrapping_add(term);
    }

    /// The groups whose manifests have not been read since they last changed.
    pub fn unmatched(&self) -> Vec<u32> {
        let changed = self.groups.iter().filter(|(_, group)| group.listed_chunks.is_none());
        changed
            .filter(|(number, group)| !group.tally(**number).is_matched)
            .map(|it| *it.0)
            .collect()
    }

    /// A group's manifests, if all can be read: any of them may be the one that a seal names.
    pub fn manifests(&self, group: u32) -> Vec<Id> {
        let places = self.places(group, Some(Key::Manifest { group }));
        let ids = places.map(|(entry, place)| (place.state == State::Readable).then_some(entry.id));
        ids.collect::<Option<_>>().unwrap_or_default()
    }

    /// Changes with any change to which of a group's chunks can be read.
    pub fn stamp(&self, group: u32) -> Option<(Digest, u64)> {
        self.groups.get(&group).map(|group| (group.digest, group.readable_chunks))
    }

    /// Takes note of how many of a group's readable chunks its manifests list. If that is unknown, all count.
    pub fn note_listed(&mut self, group: u32, listed: Option<u64>) {
        self.note_change();
        if let Some(group) = self.groups.get_mut(&group) {
            group.listed_chunks = listed.or(Some(group.readable_chunks));
        }
    }

    /// A group's records in order: all of them, or the variants of one key.
    pub fn places(&self, group: u32, only: Option<Key>) -> impl Iterator<Item = (Entry, Place)> {
        let ids = only.map_or(Id::ALL, Id::variants);
        let group = self.groups.get(&group).into_iter();
        let places = group.flat_map(move |group| group.places.range(ids.clone()));
        places.map(|(id, place)| (place.entry(id), place))
    }

    pub fn select(&self, group: u32, ids: RangeInclusive<Id>, take: Take) -> Option<Selected> {
        Some(self.groups.get(&group)?.places.select(ids, take))
    }

    /// Whether any of it may be on the disk.
    pub fn has_spilled(&self) -> bool {
        self.spill.is_used()
    }

    /// Whether looking this id up would read the disk.
    pub fn is_spilled(&self, id: Id) -> bool {
        self.has_spilled()
            && self.groups.get(&id.group()).is_some_and(|group| group.places.is_spilled(id.key))
    }

    /// Whether it has this record, or another variant of it that is spilled. It reads no disk.
    pub fn may_name(&self, id: Id) -> bool {
        self.is_spilled(id) || self.get(id).is_some()
    }

    /// Whether any of a group's chunks or declarations has two variants. Those are never spilled.
    pub fn has_rivals(&self, group: u32) -> bool {
        let places = self.groups.get(&group).into_iter().flat_map(|it| it.places.in_memory(None));
        let (mut keys, mut last) = (places.map(|(id, _)| id.key), None);
        keys.any(|key| last.replace(key) == Some(key) && key.conflict().is_some())
    }

    pub fn group_tally(&self, number: u32) -> GroupTally {
        self.groups.get(&number).map(|group| group.tally(number)).unwrap_or_default()
    }

    /// How many records wait to be read or written again.
    pub fn pending_records(&self) -> u64 {
        self.pending_records
    }

    pub fn has_unsound_chunk(&self) -> bool {
        let mut all = self.groups.values().flat_map(|group| group.places.in_memory(None));
        self.packs.values().any(|pack| pack.unsound_records > 0)
            && all.any(|(id, place)| id.key.conflict().is_some() && !place.is_sound())
    }

    pub fn pending_in(&self, group: u32) -> u64 {
        self.groups.get(&group).map_or(0, |group| group.pending_records)
    }

    pub fn pending(&self) -> impl Iterator<Item = (Id, Place)> {
        let groups = self.groups.values().filter(|group| group.pending_records > 0);
        let all = groups.flat_map(|group| group.places.in_memory(None));
        all.filter(|(_, place)| place.is_pending())
    }

    pub fn groups(&self) -> Vec<u32> {
        self.groups.keys().copied().collect()
    }

    /// Marks the readable records that reach beyond a pack's `end` as unreadable, and gives them.
    pub fn note_end(&mut self, pack: u32, end: u64) -> Vec<Id> {
        let mut cut = in_pack(pack, self.around_pack(pack));
        cut.retain(|(_, it)| {
            it.state == State::Readable && u64::from(it.offset) + u64::from(it.bytes) > end
        });
        cut.iter().for_each(|&(id, it)| self.update(id, Place { state: State::Unreadable, ..it }));
        cut.into_iter().map(|it| it.0).collect()
    }

    pub fn around_pack(&self, pack: u32) -> Vec<Selected> {
        self.groups.values().map(|group| group.places.around_pack(pack)).collect()
    }
}
