//! When a read of a job would have its latest chunks. It reads no clock.
//!
//! Ranks that began together save together, every few seconds. A read just before
//! they do is that much out of date from the start, and costs as much as one just after.

use std::time::Duration;

use ripplecast_trace::RankReport;
use tokio::time::Instant;

const SAVE_EVERY: Duration = Duration::from_nanos(RankReport::EVERY.0 as u64);
/// A save is over once no chunk has come for so long.
const LULL: Duration = Duration::from_millis(450);

pub(super) struct Saves {
    records: u64,
    /// Of the latest save.
    began: Instant,
    last_chunk: Instant,
}

impl Saves {
    pub fn new(records: u64, now: Instant) -> Self {
        Self { records, began: now, last_chunk: now }
    }

    /// Takes how many of the job's records this server has. It must be told more often than a lull lasts.
    pub fn note(&mut self, records: u64, now: Instant) {
        if std::mem::replace(&mut self.records, records) != records {
            self.began = if now - self.last_chunk > 2 * LULL { now } else { self.began };
            self.last_chunk = now;
        }
    }

    /// Whether one is under way or soon due. Never if ranks save all the time, or not at all.
    pub fn is_worth_waiting(&self, now: Instant) -> bool {
        let (quiet, half) = (now - self.last_chunk, SAVE_EVERY / 2);
        self.last_chunk - self.began < half
            && (quiet < LULL || (half - LULL..SAVE_EVERY + LULL).contains(&quiet))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The quarters of the seconds from 10 to 15 at which it waits, if chunks come in some quarters.
    fn waits(has_chunks: impl Fn(u32) -> bool) -> Vec<u32> {
        let (start, mut records) = (Instant::now(), 0);
        let mut saves = Saves::new(records, start);
        let waits = |&quarter: &u32| {
            let now = start + quarter * Duration::from_millis(250);
            records += u64::from(has_chunks(quarter));
            saves.note(records, now);
            quarter >= 40 && saves.is_worth_waiting(now)
        };
        (0..60).filter(waits).collect()
    }

    #[test]
    fn a_snapshot_waits_only_for_ranks_that_save_together() {
        assert_eq!(waits(|quarter| quarter % 20 < 2), Vec::from_iter((40..43).chain(50..60)));
        assert_eq!([waits(|_| true), waits(|it| it % 3 == 0), waits(|it| it < 4)], [[0; 0]; 3]);
    }
}
