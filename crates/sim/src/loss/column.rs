//! What the table's cells are sorted by, and what they hold.

use std::iter::Sum;
use std::ops::{AddAssign, Sub};

use ripplecast_tile::{RegionId, WorkKind};
use serde::{Deserialize, Serialize};

use super::thresholds::{LEAST_CALLS_RISE, LEAST_CALLS_SHARE, LEAST_SHARE};

/// Where a rank's time goes, apart from waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TimeKind {
    Compute,
    /// Short compute between two polls. A rank that waits has more of it, so it goes by the piece.
    Polling,
    /// The residuals of MPI calls.
    Calls,
    /// For each call, the cost of its dearest edge. The fit decides how much of a transfer lies there.
    Transfers,
    Files,
    OffCpu,
    Tracer,
}

impl TimeKind {
    pub const ALL: [Self; 7] = [
        Self::Compute,
        Self::Polling,
        Self::Calls,
        Self::Transfers,
        Self::Files,
        Self::OffCpu,
        Self::Tracer,
    ];

    /// Only its neighbours tell whether compute is polling.
    #[inline(always)]
    pub fn of(kind: WorkKind) -> Self {
        match kind {
            WorkKind::Compute => Self::Compute,
            WorkKind::File => Self::Files,
            WorkKind::OffCpu => Self::OffCpu,
            WorkKind::Tracer => Self::Tracer,
            _ => Self::Calls,
        }
    }

    /// As `--mend time=` spells it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Compute => "compute",
            Self::Polling => "polling",
            Self::Calls => "calls",
            Self::Transfers => "transfers",
            Self::Files => "files",
            Self::OffCpu => "off-cpu",
            Self::Tracer => "tracer",
        }
    }

    pub fn is_compute(self) -> bool {
        matches!(self, Self::Compute | Self::Polling)
    }

    pub fn is_call(self) -> bool {
        matches!(self, Self::Calls | Self::Transfers)
    }

    /// Whether the rank was not running its program. The reference for such time is none at all.
    pub fn is_away(self) -> bool {
        matches!(self, Self::OffCpu | Self::Tracer)
    }

    /// The least share above a reference that counts.
    pub(super) fn least_share(self) -> f64 {
        if self == Self::Compute { LEAST_SHARE } else { LEAST_CALLS_SHARE }
    }

    /// The same for the median rank against the usual step, which does not depend on who comes first.
    pub(super) fn least_rise(self) -> f64 {
        if self.is_call() { LEAST_CALLS_RISE } else { self.least_share() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Column {
    pub region: RegionId,
    pub kind: TimeKind,
}

/// Some time, and the number of pieces that it came in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub ns: i64,
    pub pieces: u64,
}

impl Amount {
    pub fn piece_ns(self) -> f64 {
        self.ns as f64 / self.pieces.max(1) as f64
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        self.ns += other.ns;
        self.pieces += other.pieces;
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { ns: self.ns - other.ns, pieces: self.pieces - other.pieces }
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::default(), |mut all, amount| {
            all += amount;
            all
        })
    }
}
