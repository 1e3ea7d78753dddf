//! Takes many detours out of one rank's work at once, to exactly the time that single steps give.
//!
//! Fine random noise can be summed because, past a segment's first cells, it plays a *reel*: one long
//! draw of the process, whose running total is kept. Each block of cells starts at a place on the reel
//! that the rank's key picks, so sums over long work still scatter as they should.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use super::{CELL_STRIDE, Cells, STRIDE};
use crate::digest::mix;
use crate::vector::{Narrow, Single};

/// Each is the logarithm of a number of cells. The first ones of a segment are each rank's own draw.
pub(super) const OWN_BITS: u32 = 6;
const BLOCK_BITS: u32 = 13;
const REEL_BITS: u32 = 17;
const REEL_CELLS: usize = 1 << REEL_BITS;
const REELS_KEPT: usize = 16;

/// One rank's work, and its next detour, which starts before `end_ns` and `until_ns`.
pub(super) struct Lane {
    pub start_ns: i64,
    pub now_ns: i64,
    pub end_ns: i64,
    pub until_ns: i64,
}

/// Where on the reel a rank's cell lies.
#[inline(always)]
pub(super) fn place<N: Narrow>(key: N, cell: N) -> N {
    let block = mix(key ^ mix((cell >> BLOCK_BITS) + N::splat(STRIDE)));
    (block + cell) & N::splat(REEL_CELLS as i64 - 1)
}

/// The counter of the first draw at a place.
#[inline(always)]
pub(super) fn counter<N: Narrow>(place: N) -> N {
    mix(place * N::splat(CELL_STRIDE) + N::splat(STRIDE))
}

#[derive(Debug)]
pub(crate) struct Reel {
    /// The length of a detour, the mean gap, and the logarithm of a cell's length.
    shape: (i64, i64, u32),
    /// Made when work is first long enough to need them.
    totals: OnceLock<Totals>,
}

impl PartialEq for Reel {
    fn eq(&self, other: &Self) -> bool {
        self.shape == other.shape
    }
}

impl Eq for Reel {}

/// For the start of each cell, and the reel's end.
#[derive(Debug)]
struct Totals {
    /// The time taken by the detours that start earlier.
    busy_ns: Vec<i64>,
    /// How much longer the last of them lasts.
    overhang_ns: Vec<i32>,
}

impl Reel {
    pub(super) const SIZE_BYTES: usize = (REEL_CELLS + 1) * (size_of::<i64>() + size_of::<i32>());

    /// Every question makes a model of its own, so they share the latest reels.
    pub(super) fn shared(shape: (i64, i64, u32)) -> Arc<Self> {
        static KEPT: Mutex<VecDeque<Arc<Reel>>> = Mutex::new(VecDeque::new());
        let mut kept = KEPT.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(reel) = kept.iter().find(|reel| reel.shape == shape) {
            return reel.clone();
        }
        kept.truncate(REELS_KEPT - 1);
        kept.push_front(Arc::new(Self { shape, totals: OnceLock::new() }));
        kept[0].clone()
    }

    fn add_up(&self) -> Totals {
        let (detour_ns, mean_gap_ns, bits) = self.shape;
        let cells = Cells::new(mean_gap_ns, bits, 0);
        let mut totals = Totals { busy_ns: vec![0], overhang_ns: vec![0] };
        totals.busy_ns.reserve_exact(REEL_CELLS);
        totals.overhang_ns.reserve_exact(REEL_CELLS);
        let (mut busy_ns, mut over_ns) = (0, 0);
        for place in 0..REEL_CELLS {
            let mut counter = counter(Single(place as i32));
            let mut start_ns = cells.gap_ns::<Single>(counter).0;
            while start_ns < 1 << bits {
                busy_ns += start_ns + detour_ns - over_ns.max(start_ns);
                over_ns = start_ns + detour_ns;
                counter = counter + Single(STRIDE as i32);
                start_ns += cells.gap_ns::<Single>(counter).0;
            }
            over_ns = (over_ns - (1 << bits)).max(0);
            totals.busy_ns.push(busy_ns);
            totals.overhang_ns.push(over_ns as i32);
        }
        totals
    }

    /// From the start of `cell`, takes the whole cells that the work outlasts, as far as they follow
    /// each other on the reel.
    pub(super) fn leap(&self, lane: &mut Lane, key: i32, cell: u32) {
        if cell >> OWN_BITS == 0 {
            return;
        }
        let (Totals { busy_ns, overhang_ns }, bits) =
            (self.totals.get_or_init(|| self.add_up()), self.shape.2);
        let first = place(Single(key), Single(cell as i32)).0 as usize;
        // The totals hold only after the cell that comes before on the reel, or one that ends alike.
        if (lane.now_ns - lane.start_ns).max(0) != i64::from(overhang_ns[first]) {
            return;
        }
        let in_block = (1 << BLOCK_BITS) - cell as usize % (1 << BLOCK_BITS);
        let in_time = (lane.until_ns.saturating_sub(lane.start_ns) - 1) >> bits;
        let (mut least, mut most) = (0, in_block.min(REEL_CELLS - first).min(in_time as usize));
        let after = |count: usize| {
            let start_ns = lane.start_ns + ((count as i64) << bits);
            Lane {
                start_ns,
                now_ns: start_ns + i64::from(overhang_ns[first + count]),
                end_ns: lane.end_ns + busy_ns[first + count] - busy_ns[first],
                until_ns: lane.until_ns,
            }
        };
        while least < most {
            let count = (least + most).div_ceil(2);
            let Lane { now_ns, end_ns, .. } = after(count);
            if now_ns < end_ns { least = count } else { most = count - 1 }
        }
        if least > 0 {
            *lane = after(least);
        }
    }
}
