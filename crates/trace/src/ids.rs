//! The identifiers and the unit of time that every crate shares, each a type of its own.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most ranks that a trace may have.
pub const MAX_RANKS: u32 = 1 << 21;

macro_rules! number_type {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema)]
        #[repr(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number_type!(
    /// A process of the traced job, by its rank in the world communicator.
    RankId(u32)
);
number_type!(
    /// A host of the traced job, numbered from 0.
    NodeId(u32)
);
number_type!(
    /// One life of one Ripplecast server. A server that loses its disk gets a new one.
    ServerId(u64)
);
impl From<u64> for ServerId {
    fn from(id: u64) -> Self {
        Self(id)
    }
}
number_type!(
    /// A step of the traced job, by the number that its users know it by.
    Step(u32)
);
number_type!(
    /// A communicator. All its members use the same number, and no other communicator does.
    CommId(u64)
);
number_type!(
    /// The hash of a region's path, so that ranks agree on it without talking to each other.
    RegionKey(u64)
);
number_type!(
    /// A time or a duration in nanoseconds.
    Nanos(i64)
);

impl RankId {
    /// The peer of a part that has none, or of a receive whose match is not yet known.
    pub const NONE: Self = Self(u32::MAX);

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl NodeId {
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Step {
    /// Start-up before a rank's first step, and shut-down after its last.
    pub const NONE: Self = Self(u32::MAX);
}

impl CommId {
    pub const WORLD: Self = Self(0);
}

impl RegionKey {
    /// Outside every region: the empty path.
    pub const NONE: Self = Self(0);

    /// The key of a path such as `step/dynamics/halo`.
    pub fn of(path: &str) -> Self {
        if path.is_empty() {
            return Self::NONE;
        }
        let hash = blake3::hash(path.as_bytes());
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

impl Nanos {
    pub const ZERO: Self = Self(0);
}

impl Add for Nanos {
    type Output = Self;
    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl AddAssign for Nanos {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl Sub for Nanos {
    type Output = Self;
    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl std::iter::Sum for Nanos {
    fn sum<I: Iterator<Item = Self>>(iter: I) -> Self {
        Self(iter.map(|nanos| nanos.0).sum())
    }
}
