//! Tells a collective that brings a rank nothing from a table that gives sizes at senders only.
//!
//! In such a table, the ranks that only receive have `bytes` 0 in every broadcast, scatter or reduce.

use ripplecast_trace::{Collective, Part, PartKind, RankId};

/// For each of those three kinds, whether any sender, and any receiver, has a size above 0.
#[derive(Clone, Copy, Default)]
pub(super) struct Sizes {
    senders: u8,
    receivers: u8,
}

fn bit(part: &Part) -> u8 {
    match part.kind {
        PartKind::Collective(Collective::Bcast) => 1,
        PartKind::Collective(Collective::Scatter) => 2,
        PartKind::Collective(Collective::Reduce) => 4,
        _ => 0,
    }
}

impl Sizes {
    pub fn note(&mut self, rank: RankId, part: &Part) {
        let receives =
            (part.peer == rank) == (part.kind == PartKind::Collective(Collective::Reduce));
        let side = if receives { &mut self.receivers } else { &mut self.senders };
        *side |= if part.bytes > 0 { bit(part) } else { 0 };
    }

    pub fn with(self, other: Self) -> Self {
        Self { senders: self.senders | other.senders, receivers: self.receivers | other.receivers }
    }

    /// Makes a size of 0 an unknown one, if the whole table has only senders' sizes for its kind.
    pub fn settle(self, part: &mut Part) {
        if part.is_empty() && bit(part) & self.senders & !self.receivers != 0 {
            part.tag = 0;
        }
    }
}
