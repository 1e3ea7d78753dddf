//! Reads a pack as a restart would, and checks every record's hash. Every call here blocks.
//!
//! It goes in small pieces. A run waits for its slowest server, and among hundreds some are always scrubbing.

use std::io;

use super::format::scan;
use super::index::Place;
use super::log::Log;
use crate::record::Entry;

const PIECE_BYTES: usize = 1 << 20;

/// One pack's scrub, while it is under way.
pub struct Scrub {
    pack: u32,
    recovered: io::Result<()>,
    /// As it began.
    live_records: u64,
    has_shrunk: bool,
    /// With their offsets.
    unread: std::vec::IntoIter<(Entry, u64)>,
    good_records: u64,
}

impl Log {
    pub fn scrub(&self, pack: u32) -> io::Result<()> {
        let mut scrub = self.begin_scrub(pack);
        while self.scrub_piece(&mut scrub) {}
        self.end_scrub(scrub)
    }

    pub fn begin_scrub(&self, pack: u32) -> Scrub {
        let recovered = self.recover(pack);
        // In this order, since a commit is counted on the roll last.
        let counted = self.folder.roll.records(self.owner, pack).unwrap_or_default();
        let before = self.index.read().packs.get(&pack).copied().unwrap_or_default();
        let file = self.folder.disk.open(&self.name(pack)).inspect(|file| file.uncache());
        let listed = file.and_then(|file| scan(&*file, before.size_bytes)).unwrap_or_default();
        let has_shrunk = counted > Some(listed.records.len()) && !self.is_hidden(pack);
        self.shrunk.lock().extend(has_shrunk.then_some(pack));
        let (live_records, unread) = (before.live_records, listed.records.into_iter());
        Scrub { pack, recovered, live_records, has_shrunk, unread, good_records: 0 }
    }

    /// Says whether there is more to read.
    pub fn scrub_piece(&self, scrub: &mut Scrub) -> bool {
        let (mut read_bytes, mut open) = (0, None);
        while read_bytes < PIECE_BYTES
            && let Some((entry, offset)) = scrub.unread.next()
        {
            let is_here =
                |place: Place| place.pack == scrub.pack && u64::from(place.offset) == offset;
            if self.place(entry.id).is_some_and(is_here) {
                let read = self.read_one(entry.id, &mut open);
                scrub.good_records += u64::from(read.is_ok() && self.has(entry.id));
                read_bytes += entry.weight_bytes();
            }
        }
        scrub.unread.len() > 0
    }

    pub fn end_scrub(&self, scrub: Scrub) -> io::Result<()> {
        let Scrub { pack, recovered, live_records, has_shrunk, good_records, .. } = scrub;
        let still_live = self.index.read().packs.get(&pack).map_or(0, |usage| usage.live_records);
        // Records that only the index still knows would be gone after a restart.
        if has_shrunk || good_records < live_records.min(still_live) {
            tracing::warn!(file = self.name(pack), "a pack is damaged, and is being rewritten");
            self.evacuate(pack)?;
        }
        recovered
    }
}
