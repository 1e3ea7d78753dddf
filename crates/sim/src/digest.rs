//! The digest of a timeline: two weighted sums, each modulo 2^64.
//!
//! One is over the time that each call took until its edges let it go on, and the other over the time
//! that each rank spent in each phase. Those fix every other time of the rank. The sums do not depend
//! on how ranks were split, and are linear in time, so a wait or a phase that spans two segments can
//! be added in two pieces by servers that know nothing of each other.

use std::fmt;
use std::ops::AddAssign;

use ripplecast_tile::Phase;
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use crate::vector::{Narrow, Single};

const GOLDEN: i64 = 0x9e37_79b9_7f4a_7c15_u64 as i64;
/// Its product with [`GOLDEN`] wraps to 1.
const GOLDEN_INVERSE: i64 = 0xf1de_83e1_9937_733d_u64 as i64;

/// The `counter`th word of the sequence that `key` names (SplitMix64's constants).
pub(crate) fn draw(key: i64, counter: i64) -> i64 {
    let word = key.wrapping_add((counter.wrapping_add(1)).wrapping_mul(GOLDEN)) as u64;
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    (word ^ (word >> 31)) as i64
}

/// What [`draw`] scrambled to give `word`.
fn undraw(word: u64) -> i64 {
    let word = (word ^ (word >> 31) ^ (word >> 62)).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let word = (word ^ (word >> 27) ^ (word >> 54)).wrapping_mul(0x96de_1b17_3f11_9089);
    (word ^ (word >> 30) ^ (word >> 60)) as i64
}

/// Scrambles each lane, so that no two words give the same.
#[inline(always)]
pub(crate) fn mix<N: Narrow>(word: N) -> N {
    let word = (word ^ (word >> 16)) * N::splat(0x7feb_352d);
    let word = (word ^ (word >> 15)) * N::splat(0x846c_a68b);
    word ^ (word >> 16)
}

/// A rank's events and phases are counted from this, for their weights.
#[inline(always)]
pub(crate) fn salt<N: Narrow>(rank: N) -> N {
    rank * N::splat(0x9e37_79b1)
}

/// The weight of a rank's event or phase, which is an odd hash of its number plus the rank's salt.
#[inline(always)]
pub(crate) fn weight<N: Narrow>(salted: N) -> N {
    let word = salted * N::splat(0x85eb_ca6b);
    let word = (word ^ (word >> 15)) * N::splat(0xc2b2_ae35);
    word ^ (word & N::splat(1)) ^ N::splat(1)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub(crate) waits: i64,
    pub(crate) phases: i64,
}

impl Digest {
    /// Reads one that was printed.
    pub fn from_hex(text: &str) -> Option<Self> {
        let both = u128::from_str_radix(text, 16).ok()?;
        let (first, second) = ((both >> 64) as u64, both as u64);
        let counted = undraw(second).wrapping_sub(first as i64);
        let phases = counted.wrapping_mul(GOLDEN_INVERSE).wrapping_sub(1);
        Some(Self { waits: undraw(first).wrapping_sub(counted), phases })
    }

    /// What is left of it without its graph, given the digest of that graph's as-recorded run.
    ///
    /// A call's term is its length less its residual. Graphs of one recording differ in the residuals,
    /// which cancel here unless the scenario changes them.
    pub fn beyond(self, recorded: Self) -> Self {
        Self { waits: self.waits.wrapping_sub(recorded.waits), ..self }
    }

    /// Adds `ns` of the time from the start of a rank's call until its edges let it go on.
    pub fn add_wait(&mut self, rank: RankId, event: u64, ns: i64) {
        self.add_times(Self { waits: Self::weight(rank, event as i64), phases: 0 }, ns);
    }

    /// Adds `ns` of a rank's time in a phase.
    pub fn add_phase(&mut self, rank: RankId, phase: Phase, ns: i64) {
        self.add_times(Self { waits: 0, phases: Self::weight(rank, phase.0.into()) }, ns);
    }

    fn weight(rank: RankId, number: i64) -> i64 {
        (weight(salt(Single(rank.0 as i32)) + Single(number as i32)).0 as u32).into()
    }

    pub(crate) fn add_times(&mut self, other: Self, times: i64) {
        self.waits = self.waits.wrapping_add(other.waits.wrapping_mul(times));
        self.phases = self.phases.wrapping_add(other.phases.wrapping_mul(times));
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.add_times(other, 1);
    }
}

/// 32 hexadecimal digits. A change to either sum shows in all of them, and nothing is lost.
impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first = draw(self.waits, self.phases);
        write!(f, "{first:016x}{:016x}", draw(first, self.phases))
    }
}
