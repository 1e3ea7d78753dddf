//! How a rank's events say that its GPU was busy.
//!
//! The launch of a kernel opens a request, and the call that ends it says for how long the device was busy since.
//! Both are sends to nobody, in calls of no length, which every release can read.

use crate::{Part, PartKind, RankId};

const FIRST_TAG: i32 = 0x6770_7500;
/// In the order of their tags.
const TIES: [DeviceTie; 4] =
    [DeviceTie::Begins, DeviceTie::Ends, DeviceTie::Likely, DeviceTie::Possible];
/// A time is rounded up to so many bits, so that calls share their shapes.
const BITS: u32 = 9;

/// What a device did since the launch that a call ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct DeviceWork {
    pub busy_ns: u64,
    pub tie: DeviceTie,
}

/// What a call has to do with a wait for that work. The firmer ties are the greater.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum DeviceTie {
    /// It begins a wait that is probably for other work. Only the high end of a range has its edge.
    Possible,
    /// It begins a wait that may be for other work. The low end lacks its edge.
    Likely,
    Begins,
    Ends,
}

impl DeviceWork {
    /// What a launch posts.
    pub const LAUNCH: Part = Part::new(PartKind::Send);

    pub fn part(self) -> Part {
        let unit = 1 << self.busy_ns.checked_ilog2().unwrap_or(0).saturating_sub(BITS);
        let tag = FIRST_TAG + TIES.iter().take_while(|&&tie| tie != self.tie).count() as i32;
        Part { tag, bytes: self.busy_ns.div_ceil(unit).saturating_mul(unit), ..Self::LAUNCH }
    }

    pub fn of(part: &Part) -> Option<Self> {
        let is_to_nobody = part.kind == PartKind::Send && part.peer == RankId::NONE;
        let tie = *TIES.get(usize::try_from(part.tag.checked_sub(FIRST_TAG)?).ok()?)?;
        is_to_nobody.then_some(Self { busy_ns: part.bytes, tie })
    }
}
