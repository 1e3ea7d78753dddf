//! Compacting and removing one owner's packs. Every call here blocks.
//!
//! A pack is removed only once each record in it is durable in another pack, or on all its holders.

use std::io;

use ripplecast_net::Payload;

use super::index::{Index, Place};
use super::log::Log;
use super::places::in_pack;
use crate::cache::reserve_bytes;
use crate::record::{Id, Record, batches};

/// A pack is rewritten once more than one byte in so many is no longer held.
const DEAD_SHARE: u64 = 3;
const DEAD_SHARE_WHEN_SHORT: u64 = 50;

impl Log {
    pub fn packs(&self) -> Vec<u32> {
        self.index.read().packs.keys().copied().collect()
    }

    /// Moves the index's older entries out of memory.
    pub(super) fn spill(&self) -> io::Result<()> {
        let (groups, file) = {
            let index = self.index.read();
            (index.groups(), index.spill.clone())
        };
        let spilled = groups.into_iter().try_for_each(|group| {
            let pages = self.index.read().full_pages(group);
            if !pages.is_empty() {
                let first = file.write(&pages)?;
                self.index.write().replace_pages(group, &pages, first);
            }
            Ok(())
        });
        self.index.write().note_spill();
        spilled
    }

    /// The packs that can go once their records have been moved, and of whose bytes more than
    /// one in `share` are no longer held. The cheapest comes first, with what it holds.
    fn sparse_packs(&self, share: u64) -> Vec<(u64, u32)> {
        let index = self.index.read();
        let sparse = index.packs.iter().filter(|(pack, usage)| {
            let dead_bytes = usage.written_bytes - usage.live_bytes;
            (usage.live_records == 0 || dead_bytes * share > usage.written_bytes)
                && usage.unsound_records == 0
                && self.is_understood(**pack)
        });
        let mut sparse: Vec<_> = sparse.map(|(pack, usage)| (usage.live_bytes, *pack)).collect();
        sparse.sort_unstable();
        sparse
    }

    pub fn may_compact(&self) -> bool {
        !self.sparse_packs(DEAD_SHARE_WHEN_SHORT).is_empty()
            || !self.shrunk.lock().is_empty()
            || !self.spare_packs().is_empty()
    }

    fn spare_packs(&self) -> Vec<u32> {
        self.packs().into_iter().filter(|&pack| self.is_in_spare_room(pack)).collect()
    }

    /// Whether all is sound and nothing is left to do, so that its packs alone would give this index again.
    pub(super) fn is_at_rest(&self) -> bool {
        let packs = self.index.read().packs.clone();
        packs.iter().all(|(&pack, usage)| usage.unsound_records == 0 && self.is_understood(pack))
            && self.sparse_packs(DEAD_SHARE).is_empty()
            && self.shrunk.lock().is_empty()
            && self.spare_packs().is_empty()
            && !self.has_forgotten()
    }

    /// Rewrites the sparse packs for which there is room.
    pub fn compact(&self) -> io::Result<()> {
        let space = self.folder.disk.space()?;
        let is_short = space.free_bytes < (space.total_bytes / 4).min(8 * reserve_bytes(space));
        // A pack that is taking its first frame looks empty until the commit ends.
        let packs = {
            let _no_commit = self.tail.lock();
            self.strike_shrunk()?;
            self.sparse_packs(if is_short { DEAD_SHARE_WHEN_SHORT } else { DEAD_SHARE })
        };
        let compact = |(live_bytes, pack)| {
            if self.has_room_for(live_bytes)? { self.evacuate(pack) } else { Ok(()) }
        };
        let has_room = space.free_bytes > reserve_bytes(space);
        let spare = self.spare_packs().into_iter().filter(|_| has_room).map(|it| self.evacuate(it));
        packs.into_iter().map(compact).chain(spare).fold(Ok(()), Result::and)
    }

    /// Whether so many bytes can be written again, and leave a little for the catalogue.
    pub(super) fn has_room_for(&self, bytes: u64) -> io::Result<bool> {
        let space = self.folder.disk.space()?;
        Ok(bytes == 0 || space.free_bytes > bytes + reserve_bytes(space) / 8)
    }

    pub(super) fn evacuate(&self, pack: u32) -> io::Result<()> {
        self.tail.lock().open.take_if(|(open, _)| *open == pack);
        self.tail.lock().spare.take_if(|(open, _)| *open == pack);
        let around = self.index.read().around_pack(pack);
        self.rewrite(in_pack(pack, around))?;
        self.recover(pack)?;
        let _no_commit = self.tail.lock();
        if !self.strike_if_spent(pack)? || !self.is_understood(pack) {
            return Ok(());
        }
        self.remove(pack)?;
        self.index.write().packs.remove(&pack);
        self.readings.lock().remove(&pack);
        self.folder.disk.sync_names()
    }

    /// Takes a pack off the roll if nothing in it is needed, and says so. No commit may be under way.
    fn strike_if_spent(&self, pack: u32) -> io::Result<bool> {
        let usage = self.index.read().packs.get(&pack).copied().unwrap_or_default();
        if usage.live_records + usage.unsound_records > 0 || self.is_hidden(pack) {
            return Ok(false);
        }
        self.folder.roll.strike(self.owner, pack)?;
        self.folder.roll.sync()?;
        self.shrunk.lock().remove(&pack);
        Ok(true)
    }

    pub(super) fn strike_shrunk(&self) -> io::Result<()> {
        let packs = self.shrunk.lock().clone();
        packs.into_iter().try_for_each(|pack| self.strike_if_spent(pack).map(drop))
    }

    /// Makes new copies of those of these records that can be read.
    pub(super) fn rewrite(&self, mut records: Vec<(Id, Place)>) -> io::Result<()> {
        records.sort_by_key(|(_, place)| place.offset);
        let mut open = None;
        for batch in batches(&records, |(_, place)| place.bytes as usize) {
            let found = batch.iter().filter_map(|&(id, place)| {
                let bytes = self.read_one(id, &mut open).ok()??;
                Some(Record { id, voteless: place.voteless, payload: Payload(bytes) })
            });
            let found: Vec<_> = found.collect();
            self.append(&mut self.tail.lock(), &found)?;
        }
        Ok(())
    }

    /// Removes every pack. Later writes fail.
    pub(super) fn free(&self) -> io::Result<()> {
        let mut tail = self.tail.lock();
        tail.freed = true;
        let empty = Index::new(self.owner, &self.folder);
        let index = std::mem::replace(&mut *self.index.write(), empty);
        let remove = |pack| {
            // One that stays behind is found again by the next scrub.
            self.folder.known.lock().remove(&(self.owner, pack));
            self.folder.roll.strike(self.owner, pack).and(self.remove(pack))
        };
        index.packs.into_keys().map(remove).fold(Ok(()), Result::and)
    }

    fn remove(&self, pack: u32) -> io::Result<()> {
        match self.folder.disk.remove(&self.name(pack)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}
