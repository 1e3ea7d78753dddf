//! Indexing the packs from before this start, and trying again what could not be read.
//!
//! What a disk fails to give now it may give later. So a pack that was not understood to its last
//! byte is read again by each scrub, and stays until its owner is deleted. Every call here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::format::scan;
use super::index::{Place, State};
use super::log::Log;
use crate::record::Entry;

/// How much of a pack from before this start has been indexed.
pub(super) enum Reading {
    Failed,
    /// The records at these offsets. The rest is torn or damaged, or only looked so.
    Partial(BTreeSet<u64>),
    /// All of a file of this size.
    Whole(u64),
}

impl Log {
    /// Whether a pack may hold records that the index does not even name.
    pub fn is_blind(&self) -> bool {
        self.readings.lock().values().any(|reading| matches!(reading, Reading::Failed))
    }

    /// Takes in a pack that this process did not write. It fails only for another release's format.
    pub(super) fn adopt(&self, pack: u32) -> io::Result<()> {
        self.readings.lock().insert(pack, Reading::Failed);
        self.index.write().packs.entry(pack).or_default();
        self.recover(pack).or_else(|error| {
            tracing::warn!(file = self.name(pack), %error, "a pack cannot be read");
            if error.kind() == io::ErrorKind::InvalidData { Err(error) } else { Ok(()) }
        })
    }

    /// Indexes what is in a pack and has not been seen yet.
    pub(super) fn recover(&self, pack: u32) -> io::Result<()> {
        let tail = self.tail.lock();
        if tail.freed || !self.readings.lock().contains_key(&pack) {
            return Ok(());
        }
        let file = self.folder.disk.open(&self.name(pack))?;
        let size_bytes = file.size_bytes()?;
        let (mut seen, seen_below) = match &self.readings.lock()[&pack] {
            Reading::Whole(known_bytes) if size_bytes <= *known_bytes => return Ok(()),
            Reading::Whole(known_bytes) => (BTreeSet::new(), *known_bytes),
            Reading::Partial(seen) => (seen.clone(), 0),
            Reading::Failed => Default::default(),
        };
        let contents = scan(&*file, size_bytes.min(u32::MAX.into()))?;
        let confirmed = contents.records.len() - contents.unconfirmed;
        let (mut found, mut has_gap) = (Vec::new(), contents.has_gap || size_bytes == 0);
        for (position, (Entry { id, bytes, voteless }, offset)) in
            contents.records.into_iter().enumerate()
        {
            let is_new = offset >= seen_below && !seen.contains(&offset);
            // Its fsync may have failed, after which the page cache shows bytes that the disk
            // lacks, and a further fsync succeeds without writing them.
            let is_synced = position < confirmed;
            if is_new && !is_synced && !id.names(&file.read_at(offset, bytes as usize)?) {
                has_gap = true;
                continue;
            }
            seen.insert(offset);
            let (offset, state) = (offset as u32, State::Readable);
            let place = Place { pack, offset, bytes, voteless, is_synced, state };
            found.extend(is_new.then_some((id, place)));
        }
        let mut index = self.index.write();
        for (id, place) in found {
            let is_better = |old: Place| old.is_sound() && (old.pack > pack || !place.is_synced);
            if !index.get(id).is_some_and(is_better) {
                index.insert(id, place);
            }
        }
        index.packs.entry(pack).or_default().size_bytes = size_bytes;
        let reading = if has_gap { Reading::Partial(seen) } else { Reading::Whole(size_bytes) };
        self.readings.lock().insert(pack, reading);
        Ok(())
    }

    /// Whether the index knows of all that a pack holds.
    pub(super) fn is_understood(&self, pack: u32) -> bool {
        matches!(self.readings.lock().get(&pack), None | Some(Reading::Whole(_)))
    }

    pub fn needs_retry(&self) -> bool {
        self.is_blind() || self.index.read().pending_records() > 0
    }

    /// Reads again what could not be read, and writes again what may not have reached the disk.
    /// It leaves a pack at the first error, and the rest of that pack to the scrub.
    pub fn retry(&self) -> io::Result<()> {
        let mut pending = BTreeMap::<u32, Vec<_>>::new();
        for (pack, reading) in &*self.readings.lock() {
            pending.extend(matches!(reading, Reading::Failed).then(|| (*pack, Vec::new())));
        }
        for (id, place) in self.index.read().pending() {
            pending.entry(place.pack).or_default().push((id, place));
        }
        let retry = |(pack, records): (u32, Vec<_>)| {
            if !self.is_understood(pack) && records.is_empty() {
                return self.recover(pack);
            }
            let (synced, unsynced): (Vec<_>, _) =
                records.into_iter().partition(|(_, place): &(_, Place)| place.is_synced);
            synced.iter().try_for_each(|(id, _)| self.read(&[*id]).map(drop))?;
            let bytes = unsynced.iter().map(|(_, place)| u64::from(place.bytes)).sum();
            if self.has_room_for(bytes)? { self.rewrite(unsynced) } else { Ok(()) }
        };
        pending.into_iter().map(retry).fold(Ok(()), Result::and)
    }
}
