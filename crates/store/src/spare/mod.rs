//! Room that is set aside while there is some, for the votes of [repeats](crate::repeat).
//!
//! One [file](disk) holds it, with a share for each record of an open trace.

mod disk;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ripplecast_net::Lane;
use tokio::time::sleep;

pub(crate) use self::disk::SpareDisk;
use crate::{Owner, Store};

/// Two votes for one id, each in a frame of its own.
const RECORD_BYTES: u64 = 320;
/// The file grows by this much, and has one such step beyond its shares.
const STEP_BYTES: u64 = 128 << 10;
const PERIOD: Duration = Duration::from_millis(500);

pub(crate) struct Spare {
    pub disk: Arc<SpareDisk>,
    is_kept: AtomicBool,
    /// Those of open traces at the last look, and all that have come since.
    records: AtomicU64,
}

impl Spare {
    pub fn new(disk: Arc<SpareDisk>) -> Self {
        Self { disk, is_kept: false.into(), records: 0.into() }
    }

    /// Sets aside the shares of records that are about to be written. It blocks.
    pub fn cover(&self, records: u64) {
        let records = self.records.fetch_add(records, Relaxed) + records;
        if self.is_kept.load(Relaxed) && self.disk.room_bytes() < records * RECORD_BYTES {
            // The next look tries again.
            self.disk.resize(room_bytes(records)).ok();
        }
    }
}

fn room_bytes(records: u64) -> u64 {
    (records * RECORD_BYTES).next_multiple_of(STEP_BYTES) + STEP_BYTES
}

impl Store {
    /// Says, once, which traces are open. No room is set aside before.
    pub fn keep_spare_room(&self, open_traces: impl Fn() -> Vec<Owner> + Send + 'static) {
        let (store, Some(spare)) = (self.clone(), self.0.spare.clone()) else { return };
        spare.is_kept.store(true, Relaxed);
        self.0.net.spawn(Lane::Bulk, async move {
            // Until then the catalogue may list no trace, and a full disk would not give the room back.
            store.reach(1).await;
            let packs = &store.0.packs;
            loop {
                sleep(PERIOD).await;
                let records = open_traces().into_iter().map(|it| packs.written_records(it)).sum();
                // With those that are still being written.
                let records = spare.records.swap(records, Relaxed).max(records);
                // A trace that was cut also votes, for what it has beyond a gap.
                let has_trace =
                    matches!(packs.first_owners(Owner::FIRST.., 1)[..], [Owner::Trace(_)]);
                let wanted_bytes = if has_trace || records > 0 { room_bytes(records) } else { 0 };
                if spare.disk.room_bytes() != wanted_bytes {
                    let disk = spare.disk.clone();
                    store.offload(move || disk.resize(wanted_bytes)).await.ok();
                }
            }
        });
    }
}
