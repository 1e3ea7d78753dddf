//! Indexing the packs from before this start, and trying again what could not be read.
//!
//! What a disk fails to give now it may give later. So a pack that was not understood to its last
//! byte is read again by each scrub, and stays until its owner is deleted. Every call here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::format::scan;
use super::index::{Place, State};
use super::log::Log;
use crate::disk::is_full;
use crate::record::{Entry, Id};

/// How much of a pack from before this start has been indexed.
pub(super) enum Reading {
    Failed,
    /// These records, with their offsets. The rest is torn or damaged, or only looked so.
    Partial(BTreeSet<(u64, Id)>),
    /// The same, and the roll shows that confirmed records are among the rest.
    Short(BTreeSet<(u64, Id)>),
    /// All of a file of this size.
    Whole(u64),
}

impl Reading {
    fn hides(&self) -> bool {
        matches!(self, Self::Failed | Self::Short(_))
    }
}

impl Log {
    /// Whether a pack may hold records that the index does not even name.
    pub fn is_blind(&self) -> bool {
        self.hidden_pack().is_some()
    }

    pub(super) fn hidden_pack(&self) -> Option<u32> {
        self.readings.lock().iter().find(|it| it.1.hides()).map(|it| *it.0)
    }

    /// Stops missing the packs that are gone or short, once all that they had is known to be safe.
    pub fn write_off(&self) -> io::Result<()> {
        let _no_commit = self.tail.lock();
        for pack in self.packs() {
            let is_gone = || {
                let opened = self.folder.disk.open(&self.name(pack));
                opened.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
            };
            let has_failed = matches!(self.readings.lock().get(&pack), Some(Reading::Failed));
            if has_failed && is_gone() {
                self.folder.roll.strike(self.owner, pack)?;
                self.readings.lock().remove(&pack);
                self.index.write().packs.remove(&pack);
                self.folder.known.lock().remove(&(self.owner, pack));
            } else if let Some(reading) = self.readings.lock().get_mut(&pack)
                && let Reading::Short(seen) = reading
            {
                *reading = Reading::Partial(std::mem::take(seen));
            }
            if matches!(self.readings.lock().get(&pack), Some(Reading::Partial(_))) {
                self.folder.roll.strike(self.owner, pack)?;
            }
        }
        self.folder.roll.sync()
    }

    /// The same on an operator's word, and also for packs that are there and cannot be read.
    pub fn give_up(&self) -> io::Result<()> {
        self.write_off()?;
        let mut readings = self.readings.lock();
        let failed = readings.values_mut().filter(|it| matches!(it, Reading::Failed));
        failed.for_each(|reading| *reading = Reading::Partial(BTreeSet::new()));
        drop(readings);
        self.write_off()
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
            Reading::Partial(seen) | Reading::Short(seen) => (seen.clone(), 0),
            Reading::Failed => Default::default(),
        };
        let contents = scan(&*file, size_bytes.min(u32::MAX.into()))?;
        let confirmed = contents.records.len() - contents.unconfirmed;
        let roll = &self.folder.roll;
        let counted = roll.records(self.owner, pack)?;
        // Then its last frame is not torn, and bytes that fail their hash are damage.
        let is_all_counted = counted == Some(contents.records.len());
        // Few packs are not whole, and only those need these as a set.
        let mut listed = Vec::new();
        let (mut found, mut has_gap) = (Vec::new(), contents.has_gap || size_bytes == 0);
        for (position, (Entry { id, bytes, voteless }, offset)) in
            contents.records.into_iter().enumerate()
        {
            let is_unseen = !seen.contains(&(offset, id));
            let is_new = offset >= seen_below && is_unseen;
            // Its fsync may have failed, after which the page cache shows bytes that the disk
            // lacks, and a further fsync succeeds without writing them.
            let is_synced = position < confirmed;
            let may_be_torn = !is_synced && !is_all_counted;
            if is_new && may_be_torn && !id.names(&file.read_at(offset, bytes as usize)?) {
                has_gap = true;
                continue;
            }
            listed.extend(is_unseen.then_some((offset, id)));
            let (offset, state) = (offset as u32, State::Readable);
            let place = Place { pack, offset, bytes, voteless, is_synced, state };
            found.extend(is_new.then_some((id, place)));
        }
        // The next start tries again to enter a pack of an earlier release.
        if counted.is_some() || !found.is_empty() && roll.enter(self.owner, pack).is_ok() {
            roll.add(self.owner, pack, confirmed.saturating_sub(counted.unwrap_or(0)));
        }
        let expected = counted.max(self.forgotten.lock().get(&pack).copied());
        // One that has been written off is off the roll.
        let is_written_off =
            counted.is_none() && matches!(self.readings.lock()[&pack], Reading::Partial(_));
        let lacks_records =
            seen_below == 0 && expected.is_some_and(|count| seen.len() + listed.len() < count);
        let is_short = lacks_records && !is_written_off;
        if is_short && !matches!(self.readings.lock()[&pack], Reading::Short(_)) {
            tracing::warn!(file = self.name(pack), "a pack lacks records that it has had");
        }
        let mut index = self.index.write();
        for (id, place) in found {
            let is_better = |old: Place| old.is_sound() && (old.pack > pack || !place.is_synced);
            if !index.get(id).is_some_and(is_better) {
                index.insert(id, place);
            }
        }
        index.packs.entry(pack).or_default().size_bytes = size_bytes;
        if !lacks_records {
            self.forgotten.lock().remove(&pack);
        }
        if has_gap || lacks_records {
            seen.extend(listed);
        }
        let reading = if is_short {
            Reading::Short(seen)
        } else if has_gap || lacks_records {
            Reading::Partial(seen)
        } else {
            Reading::Whole(size_bytes)
        };
        self.readings.lock().insert(pack, reading);
        Ok(())
    }

    /// Whether a pack may have confirmed records that the index does not name.
    pub(super) fn is_hidden(&self, pack: u32) -> bool {
        self.readings.lock().get(&pack).is_some_and(Reading::hides)
    }

    /// Whether the index knows of all that a pack holds.
    pub(super) fn is_understood(&self, pack: u32) -> bool {
        matches!(self.readings.lock().get(&pack), None | Some(Reading::Whole(_)))
    }

    pub fn needs_retry(&self) -> bool {
        self.is_blind() || self.index.read().pending_records() > 0
    }

    /// With no room to write them again, takes records as durable once the device itself gives them.
    fn confirm_in_place(&self, pack: u32, records: Vec<(Id, Place)>) -> io::Result<()> {
        let file = self.folder.disk.open(&self.name(pack))?;
        file.sync().and_then(|()| self.folder.disk.sync_names())?;
        file.uncache();
        for (id, place) in records {
            if self.read_one(id, &mut None)?.is_some() {
                let mut index = self.index.write();
                if index.get(id) == Some(place) {
                    index.update(id, Place { is_synced: true, ..place });
                }
            }
        }
        Ok(())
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
                return self.recover(pack).inspect_err(|error| self.folder.note_read_error(error));
            }
            let (synced, unsynced): (Vec<_>, _) =
                records.into_iter().partition(|(_, place): &(_, Place)| place.is_synced);
            synced.iter().try_for_each(|(id, _)| self.read(&[*id]).map(drop))?;
            let bytes = unsynced.iter().map(|(_, place)| u64::from(place.bytes)).sum();
            match self.has_room_for(bytes)?.then(|| self.rewrite(unsynced.clone())) {
                Some(written) if !written.as_ref().is_err_and(is_full) => written,
                _ => self.confirm_in_place(pack, unsynced),
            }
        };
        pending.into_iter().map(retry).fold(Ok(()), Result::and)
    }
}
