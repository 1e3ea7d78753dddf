//! Which ranks ran a region in a step, in a few bytes however many they are.

use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

/// The fewest evenly spaced ranks that hold them all. So it is exact for one rank, a block, or every n-th.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Runners {
    pub first: u32,
    /// One past the last, or 0 if there are none.
    pub end: u32,
    /// It is 0 for one rank.
    pub stride: u32,
}

impl Runners {
    pub fn of(ranks: impl Iterator<Item = RankId>) -> Self {
        let one = |RankId(first)| Self { first, end: first + 1, stride: 0 };
        ranks.map(one).fold(Self::default(), Self::and)
    }

    #[inline(always)]
    pub fn and(self, other: Self) -> Self {
        fn gcd(a: u32, b: u32) -> u32 {
            if a == 1 || b == 0 { a } else { gcd(b, a % b) }
        }
        if self.end == 0 || other.end == 0 {
            return if self.end == 0 { other } else { self };
        }
        Self {
            first: self.first.min(other.first),
            end: self.end.max(other.end),
            stride: gcd(gcd(self.stride, other.stride), self.first.abs_diff(other.first)),
        }
    }

    pub fn may_have(self, RankId(rank): RankId) -> bool {
        (self.first..self.end).contains(&rank) && (rank - self.first).is_multiple_of(self.stride)
    }
}
