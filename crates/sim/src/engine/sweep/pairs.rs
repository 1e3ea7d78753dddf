//! Lower ceilings for a section that is short against the period of even detours on all ranks.
//!
//! Two legs in a row both meet a detour only if the second rank's begins soon after the first's, and the
//! second then adds only what sticks out. That depends on their phases alone. So a leg that was charged
//! a whole detour passes on a *mark*, its rank's offset in the period, and the next is charged only that much.

use ripplecast_tile::program::Mask;

use crate::vector::{Lanes, Vector};

/// The mark of any other leg, and of a join or a cut.
pub(super) const UNMARKED: i64 = -1;

#[derive(Clone, Copy)]
pub(super) struct Pairs<'a> {
    /// By bundle.
    pub offsets_ns: &'a [Lanes],
    pub period_ns: i64,
    pub detour_ns: i64,
    /// The section's length without noise. With a detour it is less than the period.
    pub quiet_ns: i64,
}

impl Pairs<'_> {
    #[inline(always)]
    pub fn offsets<V: Vector>(&self, bundle: u32) -> V {
        V::load(&self.offsets_ns[bundle as usize].map(|ns| ns), Mask::MAX)
    }

    /// For a leg at an offset, after one with a mark.
    #[inline(always)]
    pub fn charge_ns<V: Vector>(&self, mark: V, offset: V) -> V {
        let (zero, detour, lag) = (V::splat(0), V::splat(self.detour_ns), mark - offset);
        let lag = lag.with_where_less(lag + V::splat(self.period_ns), lag, zero);
        let reach = V::splat(self.detour_ns + self.quiet_ns);
        zero.with_where_less(lag.min(detour), lag, reach).with_where_less(detour, mark, zero)
    }
}
