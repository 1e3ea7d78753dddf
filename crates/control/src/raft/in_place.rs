//! Room that a log without peers keeps for itself, to be written in place when its disk has no free byte.
//!
//! The reserve has to be given up before it is used, and another program may take it just then. This file
//! is never given up. Each write puts the whole log into two of its four quarters, and the next one into the
//! other two. While it holds a log, that stands for the usual file.

use std::io;

use ripplecast_store::disk::{Disk, is_full};

use crate::records;

const FILE: &str = "raft.in-place";
/// An empty file that says that the usual one is out of date, so that the loss of this one shows.
const MARK: &str = "raft.behind";
/// For the entries between two snapshots, and what the catalogue remembers of them.
const SLACK_BYTES: u64 = 384 << 10;
const STEP_BYTES: u64 = 128 << 10;
/// A torn write can spoil a whole block.
const BLOCK_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct InPlace {
    size_bytes: u64,
    /// The number of the next write.
    next: u32,
    may_hold_log: bool,
    is_marked: bool,
    /// Whether what was read at the start is known to be on the device.
    is_synced: bool,
    /// So that a size which the disk refuses is tried once.
    tried_bytes: u64,
}

fn is_marked(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|it| it == MARK))
}

impl InPlace {
    /// With the log's one record, if it is here.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, Option<Vec<u8>>)> {
        let (own, record) = Self::read(disk)?;
        let is_marked = is_marked(disk)?;
        if is_marked && record.is_none() {
            let cause = format!(
                "control/{FILE} is missing or damaged, and held the changes made while the disk \
                 was full (to go on without those, remove control/{MARK})"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        Ok((Self { is_marked, ..own }, record))
    }

    fn read(disk: &dyn Disk) -> io::Result<(Self, Option<Vec<u8>>)> {
        let file = match disk.open(FILE) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
            file => file?,
        };
        let mut own = Self { size_bytes: file.size_bytes()?, ..Self::default() };
        let mut latest = None;
        for offset in [0, 1].into_iter().flat_map(|number| own.offsets(number)) {
            latest = latest.max(records::read_one(&*file, offset, own.quarter_bytes())?);
        }
        let Some((number, record)) = latest else { return Ok((own, None)) };
        (own.next, own.may_hold_log) = (number + 1, true);
        Ok((own, Some(record)))
    }

    /// The log's one record, if it is here.
    pub fn record(&self, disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
        Ok(if self.may_hold_log { Self::read(disk)?.1 } else { None })
    }

    fn quarter_bytes(&self) -> u64 {
        self.size_bytes / 4 / BLOCK_BYTES * BLOCK_BYTES
    }

    fn offsets(&self, number: u32) -> [u64; 2] {
        [0, 2].map(|quarter| u64::from(quarter + number % 2) * self.quarter_bytes())
    }

    /// Durably makes this record the whole log. Says whether it fits.
    pub fn write(&mut self, disk: &dyn Disk, record: &[u8]) -> io::Result<bool> {
        let bytes = [&records::header_of(self.next, &[], record)?, record].concat();
        if bytes.len() as u64 > self.quarter_bytes() {
            return Ok(false);
        }
        self.may_hold_log = true;
        self.offsets(self.next).into_iter().try_for_each(|at| disk.overwrite(FILE, at, &bytes))?;
        self.next += 1;
        if !self.is_marked {
            match records::create_anew(disk, MARK).and_then(|_| disk.sync_names()) {
                // The log is safe without it.
                Err(error) if is_full(&error) => {}
                marked => self.is_marked = marked.map(|()| true)?,
            }
        }
        Ok(true)
    }

    /// Durably leaves the log to the usual file, which must have all that is here.
    pub fn vacate(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.may_hold_log {
            // It must never outlast the log that is here, even if the last process died as it removed it.
            self.is_marked = false;
            if is_marked(disk)? {
                disk.remove(MARK)?;
            }
            disk.sync_names()?;
            // The latest goes last, or a crash would bring back the one before it.
            for offset in [self.next, self.next + 1].into_iter().flat_map(|it| self.offsets(it)) {
                disk.overwrite(FILE, offset, &[0; records::HEADER_BYTES])?;
            }
        } else if !self.is_synced && self.size_bytes > 0 {
            // The last process may have died while it vacated.
            disk.overwrite(FILE, 0, &[])?;
        }
        (self.may_hold_log, self.is_synced) = (false, true);
        Ok(())
    }

    /// Makes it large enough for a log whose usual file has this size, unless the disk is nearly full.
    pub fn grow(&mut self, disk: &dyn Disk, file_bytes: u64) -> io::Result<()> {
        // That file has each record twice, and a large log grows by a part of itself between snapshots.
        let wanted_bytes = 4 * (file_bytes / 4 * 3 + SLACK_BYTES).next_multiple_of(STEP_BYTES);
        // Growing moves the quarters.
        if self.may_hold_log
            || wanted_bytes <= self.size_bytes.max(self.tried_bytes)
            || disk.space()?.free_bytes < 4 * wanted_bytes
        {
            return Ok(());
        }
        self.tried_bytes = wanted_bytes;
        let file = if self.size_bytes == 0 {
            records::create_anew(disk, FILE).and_then(|file| disk.sync_names().map(|()| file))?
        } else {
            disk.open(FILE)?
        };
        let zeros = vec![0; (wanted_bytes - self.size_bytes) as usize];
        // A sync of the file itself would have the reserve grow to its size.
        let grown = file.append(&[&zeros]).and_then(|()| disk.overwrite(FILE, 0, &[]));
        if grown.is_err() {
            file.truncate(self.size_bytes).ok();
        }
        // Without its size, nothing could be found again.
        self.size_bytes = file.size_bytes().unwrap_or(0);
        grown
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_store::disk::SimDisk;

    use super::*;

    fn with_room(seed: u64) -> (SimDisk, InPlace) {
        let (disk, mut room) = (SimDisk::new(seed), InPlace::default());
        room.grow(&disk, 0).unwrap();
        disk.set_capacity(0);
        (disk, room)
    }

    #[test]
    fn a_crash_at_any_point_brings_back_no_earlier_log() {
        for (writes, changes) in (1..=3).flat_map(|it| (1..=8).map(move |changes| (it, changes))) {
            let (disk, mut room) = with_room(0);
            (0..writes).for_each(|it| assert!(room.write(&disk, &[it; 9]).unwrap()));
            disk.fail_after(changes);
            let is_confirmed = room.write(&disk, &[writes; 5]).is_ok();
            let is_vacated = room.vacate(&disk).is_ok();
            match InPlace::open(&disk.power_loss()).unwrap().1 {
                Some(log) => assert!(log == [writes; 5] && !is_vacated, "{writes}, {changes}"),
                None => assert!(is_confirmed, "{writes}, {changes}"),
            }
        }
    }

    #[test]
    fn a_log_that_is_set_aside_has_what_was_written_in_place() {
        use crate::raft::{Edit, LOG_FILE, Log, Vote};

        let (disk, mut room) = with_room(0);
        let record = |term| records::encode(&vec![Edit::Vote(Vote::new(term, Default::default()))]);
        disk.set_capacity(1 << 30);
        records::RecordFile::replace(&disk, LOG_FILE, &record(1)).unwrap();
        assert!(room.write(&disk, &record(2)).unwrap());
        Log::open(&disk).unwrap().set_aside(&disk, "aside").unwrap();
        assert_eq!(
            records::read(&disk.power_loss(), "aside").unwrap().unwrap().records[0],
            record(2)
        );
    }

    #[test]
    fn its_loss_is_refused_only_while_it_holds_the_log() {
        for is_vacated in [false, true] {
            let (disk, mut room) = with_room(0);
            assert!(room.write(&disk, b"log").unwrap());
            let disk = disk.power_loss();
            if is_vacated {
                InPlace::open(&disk).unwrap().0.vacate(&disk).unwrap();
            }
            let disk = disk.power_loss();
            disk.remove(FILE).unwrap();
            assert_eq!(InPlace::open(&disk).is_ok(), is_vacated);
        }
    }

    #[test]
    fn a_torn_write_or_a_damaged_copy_loses_nothing_that_was_confirmed() {
        let (disk, mut room) = with_room(0);
        assert!(room.write(&disk, b"first").unwrap() && room.write(&disk, b"second").unwrap());
        let torn = [&records::header_of(2, &[], b"third").unwrap()[..], b"th"].concat();
        disk.overwrite(FILE, room.offsets(2)[0], &torn).unwrap();
        disk.overwrite(FILE, room.offsets(1)[0], b"?").unwrap();
        let (mut room, log) = InPlace::open(&disk).unwrap();
        assert_eq!(log.unwrap(), b"second");

        disk.set_capacity(1 << 30);
        room.grow(&disk, 1 << 20).unwrap();
        assert!(!room.write(&disk, &vec![0; 1 << 20]).unwrap());
        assert_eq!(InPlace::open(&disk).unwrap().1.unwrap(), b"second");
    }
}
