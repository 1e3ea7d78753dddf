//! How a rank's events say that its GPU was busy.
//!
//! The launch of a kernel opens a request, and the call that ends it says for how long the device was busy since.
//! Both are sends to nobody, in calls of no length, which every release can read.

use crate::{Part, PartKind, RankId};

const BUSY_TAG: i32 = 0x6770_7500;
const WAIT_TAG: i32 = BUSY_TAG + 1;
/// A time is rounded up to so many bits, so that calls share their shapes.
const BITS: u32 = 9;

/// What a device did since the launch that a call ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct DeviceWork {
    pub busy_ns: u64,
    /// Whether the call ends the rank's wait for the device. Otherwise it begins that.
    pub ends_wait: bool,
}

impl DeviceWork {
    /// What a launch posts.
    pub const LAUNCH: Part = Part::new(PartKind::Send);

    pub fn part(self) -> Part {
        let unit = 1 << self.busy_ns.checked_ilog2().unwrap_or(0).saturating_sub(BITS);
        let tag = if self.ends_wait { WAIT_TAG } else { BUSY_TAG };
        Part { tag, bytes: self.busy_ns.div_ceil(unit).saturating_mul(unit), ..Self::LAUNCH }
    }

    pub fn of(part: &Part) -> Option<Self> {
        let is_to_nobody = part.kind == PartKind::Send && part.peer == RankId::NONE;
        (is_to_nobody && matches!(part.tag, BUSY_TAG | WAIT_TAG))
            .then_some(Self { busy_ns: part.bytes, ends_wait: part.tag == WAIT_TAG })
    }
}
