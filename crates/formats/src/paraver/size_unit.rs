//! Looks for signs that Extrae wrote sizes in kB or MB, which neither of its files says.

use std::collections::BTreeMap;

use ripplecast_trace::words::{count, time};
use ripplecast_trace::{Collective, Nanos};

use super::collectives::Entry;
use crate::ImportError;
use crate::import::refuse;

const UNPROVEN: &str = "sizes taken for bytes; if EXTRAE_MPI_SIZE_UNIT was set, give --size-unit";
const IN_DOUBT: &str =
    "defect: reductions of no size, as if sizes were in kB or MB; give --size-unit";
/// Fewer transfers may all have been held up.
const FEWEST: u32 = 8;
/// No network's latency is so long.
const LONG_NS: i64 = 100_000;
/// No network's bandwidth lies here, in bytes a nanosecond, but most do if those are kB.
const SCALED_PACES: std::ops::Range<f64> = 0.0003..0.1;
/// Programs reduce a few numbers all the time, and seldom so few kB.
const FEW_NUMBERS: [u64; 4] = [4, 8, 16, 24];

#[derive(Default)]
pub(super) struct Signs {
    /// By the logarithm of the size: how many calls received that much, and the shortest with its size.
    transfers: BTreeMap<u32, (u32, (i64, u64))>,
    empty_reductions: u64,
    small_reductions: u64,
}

impl Signs {
    /// A call went on for `ns` after the last of its messages was sent.
    pub fn note_transfer(&mut self, size: u64, ns: i64) {
        if let Some(class) = size.checked_ilog2() {
            self.add_transfers(class, 1, (ns, size));
        }
    }

    fn add_transfers(&mut self, class: u32, count: u32, least: (i64, u64)) {
        let (calls, shortest) = self.transfers.entry(class).or_insert((0, least));
        (*calls, *shortest) = (calls.saturating_add(count), least.min(*shortest));
    }

    pub fn add(&mut self, other: Self) {
        for (class, (count, least)) in other.transfers {
            self.add_transfers(class, count, least);
        }
        self.empty_reductions += other.empty_reductions;
        self.small_reductions += other.small_reductions;
    }

    pub fn note_collective(&mut self, entry: &Entry) {
        if let (Collective::Allreduce, false, Some(size)) =
            (entry.kind, entry.varies, entry.sent.max(entry.received))
        {
            self.empty_reductions += u64::from(size == 0);
            self.small_reductions += u64::from(FEW_NUMBERS.contains(&size));
        }
    }

    /// Refuses sizes that are hardly bytes. Unless they clearly are, it gives an entry for the health report.
    pub fn check(&self) -> Result<Option<&'static str>, ImportError> {
        if self.small_reductions > self.empty_reductions {
            return Ok(None);
        }
        let has_empty = self.empty_reductions > 0;
        let largest = self.transfers.values().rfind(|(calls, _)| *calls >= FEWEST);
        if let Some(&(_, (ns @ LONG_NS.., size))) = largest {
            let pace = size as f64 / ns as f64;
            if SCALED_PACES.contains(&pace) || pace < SCALED_PACES.end && has_empty {
                refuse!(
                    "messages of size {} take {} at best. If the network is that slow, or the clocks \
                     differ by that, add --size-unit B. If EXTRAE_MPI_SIZE_UNIT was set, add \
                     --size-unit KB or MB",
                    count(size),
                    time(Nanos(ns))
                );
            }
        }
        Ok(Some(if has_empty { IN_DOUBT } else { UNPROVEN }))
    }
}
