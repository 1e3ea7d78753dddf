//! Scrubbing, compacting and removing one owner's packs. Every call here blocks.
//!
//! A pack is removed only after each good record in it is durable in another.

use std::io;

use ripplecast_net::Payload;

use super::format::scan;
use super::log::{Log, is_damage};
use crate::record::{Record, batches};
use crate::vote::Reliance;

impl Log {
    pub fn packs(&self) -> Vec<u32> {
        self.index.read().packs.keys().copied().collect()
    }

    /// Reads a pack as a restart would, and checks every record's hash.
    pub fn scrub(&self, pack: u32) -> io::Result<()> {
        let usage = || self.index.read().packs.get(&pack).copied().unwrap_or_default();
        let before = usage();
        let file = self.folder.disk.open(&self.name(pack));
        let listed = match file.and_then(|file| scan(&*file, before.size_bytes)) {
            Ok(contents) => contents.records,
            Err(error) if is_damage(&error) => Vec::new(),
            Err(error) => return Err(error),
        };
        let mut good_records = 0;
        for batch in batches(&listed, |(entry, _)| entry.bytes as usize) {
            let index = self.index.read();
            let live = batch.iter().filter(|(entry, offset)| {
                let place = index.get(entry.id);
                place.is_some_and(|place| place.pack == pack && u64::from(place.offset) == *offset)
            });
            let ids: Vec<_> = live.map(|(entry, _)| entry.id).collect();
            drop(index);
            good_records += self.read(&ids)?.iter().flatten().count() as u64;
        }
        // Records that only the index still knows would be gone after a restart.
        if good_records < before.live_records.min(usage().live_records) {
            tracing::warn!(file = self.name(pack), "a pack is damaged, and is being rewritten");
            self.evacuate(pack)?;
        }
        Ok(())
    }

    /// The packs that are mostly records no longer held.
    pub fn sparse_packs(&self) -> Vec<u32> {
        let index = self.index.read();
        let sparse = index.packs.iter().filter(|(_, usage)| {
            usage.live_records == 0 || usage.live_bytes * 3 < usage.written_bytes * 2
        });
        sparse.map(|(pack, _)| *pack).collect()
    }

    /// Rewrites the sparse packs.
    pub fn compact(&self) -> io::Result<()> {
        // A pack that is taking its first frame looks empty until the commit ends.
        let packs = {
            let _no_commit = self.tail.lock();
            self.sparse_packs()
        };
        packs.into_iter().try_for_each(|pack| self.evacuate(pack))
    }

    fn evacuate(&self, pack: u32) -> io::Result<()> {
        self.tail.lock().open.take_if(|(open, _)| *open == pack);
        let mut live = self.index.read().in_pack(pack);
        live.sort_by_key(|(_, place)| place.offset);
        for batch in batches(&live, |(_, place)| place.bytes as usize) {
            let ids: Vec<_> = batch.iter().map(|(id, _)| *id).collect();
            let found = batch.iter().zip(self.read(&ids)?).filter_map(|(&(id, place), bytes)| {
                Some(Record { id, voteless: place.voteless, payload: Payload(bytes?) })
            });
            self.append(&mut self.tail.lock(), &found.collect::<Vec<_>>(), |_| Reliance::Anyone)?;
        }
        self.remove(pack)?;
        self.index.write().packs.remove(&pack);
        self.folder.disk.sync_names()
    }

    /// Removes every pack. Later writes fail.
    pub(super) fn free(&self) -> io::Result<()> {
        let mut tail = self.tail.lock();
        tail.freed = true;
        let index = std::mem::take(&mut *self.index.write());
        index.packs.into_keys().try_for_each(|pack| self.remove(pack))
    }

    fn remove(&self, pack: u32) -> io::Result<()> {
        match self.folder.disk.remove(&self.name(pack)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}
