//! Lower ceilings for legs that are short against the period of even detours.
//!
//! Two such legs in a row both meet a detour only if the second rank's begins soon after the first's, and the
//! second then adds only what sticks out. That depends on their phases alone. So a short leg that was charged
//! a whole detour passes on as its [mark](super::marks) its rank's offset in the period, and the next is charged only that much.

use ripplecast_tile::program::Mask;

use super::ceilings::{Log, Track};
use super::kernel::{Leg, widen};
use super::marks::{Marker, UNMARKED};
use crate::noise::Cycle;
use crate::vector::Vector;

/// A period holds so many short legs.
const LEGS: i64 = 16;

#[derive(Clone, Copy, Debug)]
pub(super) struct Pairs {
    period_ns: i64,
    detour_ns: i64,
    /// A leg that takes less than this meets at most one detour.
    pub short_ns: i64,
}

impl Pairs {
    pub fn of(cycle: &Cycle) -> Self {
        let (detour_ns, period_ns) = (cycle.lengths_ns[0], cycle.period_ns);
        assert!(detour_ns + period_ns / LEGS < period_ns, "detours take at most 90% of the time");
        Self { period_ns, detour_ns, short_ns: period_ns / LEGS }
    }

    #[inline(always)]
    pub fn marker<V: Vector>(self) -> impl Marker<V> {
        Pairing { pairs: self, start: V::splat(0), margin_ns: V::splat(0) }
    }

    /// For a short leg at an offset, after one with a mark. `apart_ns` is at least the work and the edge
    /// that lie between their detours. Also gives how much more work would raise the charge to a whole detour.
    #[inline(always)]
    pub fn charge_ns<V: Vector>(&self, mark: V, offset: V, apart_ns: V) -> [V; 2] {
        let (zero, detour, lag) = (V::splat(0), V::splat(self.detour_ns), mark - offset);
        let lag = lag.with_where_less(lag + V::splat(self.period_ns), lag, zero);
        let lag = detour.with_where_less(lag, mark, V::splat(UNMARKED));
        let margin = lag - detour - apart_ns;
        let never = V::splat(self.short_ns);
        [
            lag.min(detour).with_where_less(zero, zero, margin),
            never.with_where_less(margin, zero, margin),
        ]
    }
}

struct Pairing<V> {
    pairs: Pairs,
    /// The leg's, with all that it is charged while its work stays within the margin.
    start: V,
    margin_ns: V,
}

impl<V: Vector> Marker<V> for Pairing<V> {
    #[inline(always)]
    fn begin(&mut self, (log, track): (&mut Log, &Track), [clock, marks]: [V; 2], _: Mask) {
        let [charge_ns, margin_ns] =
            self.pairs.charge_ns(marks, widen(&track.offsets), V::splat(log.marked_ns));
        (self.start, self.margin_ns) = (clock + charge_ns, margin_ns);
    }

    #[inline(always)]
    fn edge(
        &mut self,
        (log, track): (&mut Log, &Track),
        [cause, marks, cost_ns]: [V; 3],
        mask: Mask,
    ) {
        let apart_ns = V::splat(log.marked_ns) + cost_ns;
        let [charge_ns, margin_ns] = self.pairs.charge_ns(marks, widen(&track.offsets), apart_ns);
        self.start = self.start.with(self.start.max(cause + cost_ns + charge_ns), mask);
        self.margin_ns = self.margin_ns.with(self.margin_ns.min(margin_ns), mask);
    }

    #[inline(always)]
    fn post(&mut self, (log, track): (&mut Log, &Track), leg: &Leg<V>) -> [V; 2] {
        let short = leg.work_ns.less(V::splat(self.pairs.short_ns), leg.charged);
        let paired = self.start + leg.work_ns;
        let lower = paired.less(leg.clock, leg.work_ns.less(self.margin_ns, short));
        if let longer @ 1.. = V::splat(log.marked_ns).less(leg.work_ns, short & !lower) {
            log.marked_ns = leg.work_ns.greatest(longer);
        }
        [
            leg.clock.with(paired, lower),
            V::splat(UNMARKED).with(widen(&track.offsets), short & !lower),
        ]
    }
}
