//! The kernels of one GPU stream. A copy that it makes counts as one.

use ripplecast_trace::Nanos;

use crate::otf2::definitions::Region;
use crate::otf2::records::{Record, Records};

/// One stream, read as far as its rank has come.
pub(super) struct Kernels<'a> {
    records: Records<'a>,
    regions: &'a [Region],
    /// The start and end of the next kernel.
    pub next: Option<[Nanos; 2]>,
    pub is_next_a_copy: bool,
    /// The same for the last two that were taken, the latest last.
    taken: [[Nanos; 2]; 2],
    /// The length of all that were taken.
    pub busy_ns: i64,
    pub is_damaged: bool,
}

impl<'a> Kernels<'a> {
    pub fn new(records: Records<'a>, regions: &'a [Region]) -> Self {
        let taken = [[Nanos(i64::MIN); 2]; 2];
        let mut kernels = Self {
            records,
            regions,
            next: None,
            is_next_a_copy: false,
            taken,
            busy_ns: 0,
            is_damaged: false,
        };
        kernels.next = kernels.read();
        kernels
    }

    pub fn take(&mut self) {
        if let Some([start, end]) = self.next {
            self.busy_ns = self.busy_ns.saturating_add(end.0.saturating_sub(start.0).max(0));
            (self.taken, self.next) = ([self.taken[1], [start, end]], self.read());
        }
    }

    pub fn skip(&mut self) {
        self.next = self.read();
    }

    /// When the last kernel that was taken ends.
    pub fn free_at(&self) -> Nanos {
        self.taken[1][1]
    }

    /// For how long it had been busy at a time after the start of every kernel that was taken.
    pub fn busy_at(&self, time: Nanos) -> i64 {
        let [start, end] = self.taken[1];
        self.busy_ns - end.0.saturating_sub(time.max(start).0).max(0)
    }

    /// When the last kernel that was over by such a time ended, and for how long it had been busy then.
    pub fn done_by(&self, time: Nanos) -> (Nanos, i64) {
        match self.taken {
            [_, [_, end]] if end <= time => (end, self.busy_ns),
            [[_, end], [start, _]] => (end, self.busy_at(start)),
        }
    }

    /// A tracer's own regions, such as those that fill a stream's gaps, are no kernels.
    fn read(&mut self) -> Option<[Nanos; 2]> {
        let (mut depth, mut start) = (0u32, Nanos::ZERO);
        self.is_next_a_copy = false;
        loop {
            let record = self.records.next().inspect_err(|_| self.is_damaged = true).ok()??;
            match (record, depth) {
                (Record::Enter(region) | Record::Leave(region), _)
                    if self.regions[region as usize].is_artificial => {}
                (Record::Enter(_), 0) => {
                    (depth, start, self.is_next_a_copy) = (1, self.records.time, false)
                }
                (Record::RemoteAccess, 0) => {
                    (start, self.is_next_a_copy) = (self.records.time, true)
                }
                (Record::RemoteAccessDone, 0) if self.is_next_a_copy => {
                    return Some([start, self.records.time]);
                }
                (Record::Enter(_), _) => depth = depth.saturating_add(1),
                (Record::Leave(_), 1) => return Some([start, self.records.time]),
                (Record::Leave(_), _) => depth = depth.saturating_sub(1),
                _ => {}
            }
        }
    }
}
