//! Keeps the indexes within their share of memory.
//!
//! An owner that nobody has used for a while, and whose copies are all sound, keeps only its
//! [tally](super::tally). Its next use reads its packs' directories again, as a start would. If they then
//! give less than they had, the server is blind to the owner, again as after a start.
//! If those in use are still too large, they are [spilled](super::places). Every call here blocks.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;

use super::tally::{self, OwnerTally};
use super::{EXTENSION, Log, Packs, roll};
use crate::Owner;
use crate::cache::reserve_bytes;
use crate::record::mix;

/// Upkeep looks at each loaded index twice a second.
const MOST_LOADED: usize = 2048;
/// A large index stays for one more sweep for each so many bytes. Loading then takes about 1% of the time.
const BYTES_PER_SWEEP: u64 = 2 << 20;
/// An index that has been idle for so many times the usual is unloaded before any is spilled.
const RESTING_FACTOR: u64 = 5;

/// Each owner is in one of the two maps.
#[derive(Default)]
pub(super) struct Owners {
    pub loaded: BTreeMap<Owner, Arc<Log>>,
    pub unloaded: BTreeMap<Owner, Arc<OwnerTally>>,
    pub unloaded_totals: Totals,
    /// The size of the indexes and tallies about which the saved tallies are out of date.
    unsaved_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub records: u64,
    pub stored_bytes: u64,
    pub memory_bytes: u64,
}

impl Totals {
    fn count(&mut self, tally: &OwnerTally, sign: i64) {
        let add = |sum: &mut u64, more: u64| *sum = sum.wrapping_add_signed(sign * more as i64);
        add(&mut self.records, tally.groups.iter().map(|it| u64::from(it.records)).sum());
        add(&mut self.stored_bytes, tally.packs.iter().map(|it| it.size_bytes).sum());
        add(&mut self.memory_bytes, tally.memory_bytes());
    }
}

impl Owners {
    fn put_tally(&mut self, owner: Owner, tally: Arc<OwnerTally>) {
        self.unloaded_totals.count(&tally, 1);
        assert!(self.unloaded.insert(owner, tally).is_none(), "an owner has one tally");
    }

    fn take_tally(&mut self, owner: Owner) -> Option<Arc<OwnerTally>> {
        self.unloaded.remove(&owner).inspect(|tally| self.unloaded_totals.count(tally, -1))
    }
}

fn spill(log: &Log) {
    let may_spill = log.index.read().may_spill();
    if may_spill && let Err(error) = log.spill() {
        tracing::warn!(owner = %log.owner, %error, "an index stays in memory, beyond its share");
    }
}

impl Packs {
    /// Takes in what is on the disk and on the roll. It reads only the packs that no saved tally describes.
    pub(super) fn take_stock(&self) -> io::Result<()> {
        let (disk, names) = (&*self.folder.disk, self.folder.disk.list()?);
        let has_saved = tally::are_among(&names);
        let mut files =
            Vec::from_iter(names.into_iter().filter_map(|it| Owner::of_file(&it, EXTENSION)));
        files.extend(
            self.folder.roll.list()?.iter().filter_map(|it| Owner::of_file(it, roll::EXTENSION)),
        );
        files.sort_unstable();
        files.dedup();
        let mut saved = if has_saved { tally::load(disk) } else { BTreeMap::new() };
        // No new pack may get the name of one that a saved tally describes.
        let described = saved.values().flat_map(|tally| &tally.packs).map(|pack| pack.number);
        let last = files.iter().map(|file| file.1).chain(described).max();
        self.folder.next_pack.store(last.map_or(0, |last| last + 1), Relaxed);
        *self.folder.known.lock() = files.iter().copied().collect();
        self.owners.write().unsaved_bytes = has_saved.into();
        let mut loaded_bytes = 0;
        for own in files.chunk_by(|a, b| a.0 == b.0) {
            let (owner, packs) = (own[0].0, Vec::from_iter(own.iter().map(|file| file.1)));
            if let Some(tally) = saved.remove(&owner).filter(|it| it.describes(disk, owner, &packs))
            {
                self.owners.write().put_tally(owner, tally);
                continue;
            }
            let log = self.log_or_new(owner);
            packs.iter().try_for_each(|&pack| self.adopt(&log, pack))?;
            // What fails here is tried again by the sweep.
            log.retry().ok();
            loaded_bytes += log.index.read().memory_bytes();
            drop(log);
            if loaded_bytes > self.index_bytes || self.owners.read().loaded.len() > MOST_LOADED {
                loaded_bytes -= self.unload(owner);
            }
        }
        Ok(())
    }

    /// One long job's index can be larger than the room for all.
    fn adopt(&self, log: &Log, pack: u32) -> io::Result<()> {
        log.adopt(pack)?;
        if log.index.read().memory_bytes() > self.index_bytes {
            spill(log);
        }
        Ok(())
    }

    /// Held while an owner's packs are read or freed.
    fn turn(&self, owner: Owner) -> MutexGuard<'_, ()> {
        self.turns[mix(owner.id()) as usize % self.turns.len()].lock()
    }

    pub(super) fn load(&self, owner: Owner) {
        let _turn = self.turn(owner);
        let Some(tally) = self.owners.read().unloaded.get(&owner).cloned() else { return };
        let mut log = self.new_log(owner);
        let expected = tally.packs.iter().map(|pack| (pack.number, pack.written_records as usize));
        log.forgotten.lock().extend(expected);
        // A pack that fails is tried again by the sweep.
        tally.packs.iter().for_each(|pack| _ = self.adopt(&log, pack.number));
        // The others have been handed over.
        let is_held = |number| tally.groups.binary_search_by_key(&number, |it| it.number).is_ok();
        log.index.write().keep_groups(is_held);
        log.index.write().recall_matches(&tally.groups);
        self.folder.has_gone_blind.fetch_or(log.is_blind(), Relaxed);
        log.loaded_from = Some(tally);
        let mut owners = self.owners.write();
        owners.take_tally(owner);
        owners.loaded.insert(owner, Arc::new(log));
        self.folder.changes.note(owner);
    }

    /// Unloads an owner's index, unless it is in use or needs upkeep. Gives the memory that this frees.
    pub fn unload(&self, owner: Owner) -> u64 {
        let Some(log) = self.loaded(owner).filter(|log| log.is_at_rest()) else { return 0 };
        log.match_all_manifests();
        let mut owners = self.owners.write();
        // Only the map and this call have it, and nobody else can get it now.
        if Arc::strong_count(&log) > 2
            || !log.is_at_rest()
            || !owners.loaded.get(&owner).is_some_and(|it| Arc::ptr_eq(it, &log))
        {
            return 0;
        }
        let index = log.index.read();
        let tally = index.tally(matches!(owner, Owner::Trace(_)));
        if tally.groups.iter().any(|group| !group.is_matched) {
            return 0;
        }
        let is_known = |old: &Arc<OwnerTally>| {
            let numbers = |it: &OwnerTally| Vec::from_iter(it.packs.iter().map(|it| it.number));
            old.groups == tally.groups && numbers(old) == numbers(&tally)
        };
        if !log.loaded_from.as_ref().is_some_and(is_known) {
            owners.unsaved_bytes += index.memory_bytes();
        }
        owners.loaded.remove(&owner);
        if !tally.packs.is_empty() {
            owners.put_tally(owner, Arc::new(tally));
        }
        index.memory_bytes()
    }

    /// Unloads the indexes that were used longest ago, until the rest fit. It is called by each sweep.
    pub fn trim(&self) {
        let is_lost = self.folder.swap.has_failed.load(Relaxed);
        assert!(!is_lost, "part of an index is lost; a new start reads it from the packs");
        let now = self.sweeps.fetch_add(1, Relaxed);
        // A running job is idle between two saves, and would be loaded again for each.
        let mut total_bytes = self.unload_idle(now, RESTING_FACTOR * self.idle_sweeps);
        if total_bytes > self.index_bytes {
            self.logs().iter().for_each(|(_, log)| spill(log));
            total_bytes = self.unload_idle(now, self.idle_sweeps);
        }
        self.loaded_bytes.store(total_bytes, Relaxed);
        if let Err(error) = self.save_tallies() {
            tracing::debug!(%error, "the tallies could not be saved, so the next start reads more");
        }
    }

    /// Gives the memory of the indexes that stay.
    fn unload_idle(&self, now: u64, idle_sweeps: u64) -> u64 {
        let usage = |(owner, log): (Owner, Arc<Log>)| {
            (log.last_use.load(Relaxed), owner, log.index.read().memory_bytes())
        };
        let mut all = Vec::from_iter(self.logs().into_iter().map(usage));
        let (mut count, mut total_bytes) = (all.len(), all.iter().map(|it| it.2).sum::<u64>());
        // A pass over many owners loads a gigabyte a second.
        let is_flooded = total_bytes > 2 * self.index_bytes || count > 2 * MOST_LOADED;
        let idle_sweeps = if is_flooded { idle_sweeps.min(1) } else { idle_sweeps };
        all.retain(|&(last_use, _, bytes)| last_use + idle_sweeps + bytes / BYTES_PER_SWEEP <= now);
        all.sort_unstable();
        for (_, owner, bytes) in all {
            if (count > MOST_LOADED || total_bytes > self.index_bytes) && self.unload(owner) > 0 {
                (count, total_bytes) = (count - 1, total_bytes - bytes);
            }
        }
        total_bytes
    }

    fn save_tallies(&self) -> io::Result<()> {
        let memory_bytes = {
            let mut owners = self.owners.write();
            // Saving then costs less than it spares a start.
            if owners.unsaved_bytes <= owners.unloaded_totals.memory_bytes {
                return Ok(());
            }
            owners.unsaved_bytes = 0;
            owners.unloaded_totals.memory_bytes
        };
        let space = self.folder.disk.space()?;
        let mut tallies = Vec::new();
        // A disk that is short of room keeps none.
        if space.free_bytes > memory_bytes + 2 * reserve_bytes(space) {
            tallies.extend(self.owners.read().unloaded.iter().map(|it| (*it.0, it.1.clone())));
        }
        tally::save(&*self.folder.disk, &tallies)
    }

    /// Removes all that `owner` has here.
    pub fn free(&self, owner: Owner) -> io::Result<()> {
        let _turn = self.turn(owner);
        let mut owners = self.owners.write();
        let mut log = owners.loaded.remove(&owner);
        if let Some(tally) = owners.take_tally(owner) {
            let packs = tally.packs.iter().map(|pack| (pack.number, Default::default()));
            let unread = Log { loaded_from: Some(tally.clone()), ..self.new_log(owner) };
            unread.index.write().packs.extend(packs);
            log = Some(Arc::new(unread));
        }
        let Some(log) = log else { return Ok(()) };
        owners.unsaved_bytes += log.loaded_from.as_ref().map_or(0, |tally| tally.memory_bytes());
        drop(owners);
        self.folder.changes.note(owner);
        log.free()
    }
}
