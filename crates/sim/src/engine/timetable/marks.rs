//! A ceiling charges each leg its worst detours, though no one start may bring them all. A *mark* goes
//! with each ceiling, and tells more of which can come together. The origins of slots hold the marks.

use ripplecast_tile::program::Mask;

use super::ceilings::{Log, Track};
use super::dials::Dials;
use super::kernel::Leg;
use super::pairs::Pairs;
use crate::noise::Cycle;
use crate::span::WORK_NS;
use crate::vector::Vector;

/// That of a join, a cut, or anything else that nothing more is known of.
pub(super) const UNMARKED: i64 = 1 << 30;
/// If a period holds so many sections, their legs are too short for dials.
const SHORT_SECTIONS: i64 = 4;

/// What the marks of a window are.
#[derive(Clone, Copy, Debug)]
pub(super) enum Marks {
    None,
    Pairs(Pairs),
    Dials(Dials),
}

impl Marks {
    /// For sections of about this length.
    pub fn of(cycle: &Cycle, section_ns: i64) -> Self {
        if cycle.lengths_ns.len() > 1 {
            Self::None
        } else if section_ns <= cycle.period_ns / SHORT_SECTIONS && cycle.period_ns < WORK_NS {
            Self::Pairs(Pairs::of(cycle))
        } else {
            Self::Dials(Dials::of(cycle))
        }
    }

    /// What they need to know of the rank with a phase.
    pub fn offset(&self, cycle: &Cycle, phase: u32) -> i64 {
        match self {
            Self::None | Self::Pairs(_) => cycle.offset_ns(phase),
            Self::Dials(dials) => dials.detour_tick(cycle, phase),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Mark {
    None,
    Offset(i32),
    Dial(i32),
}

impl Mark {
    pub fn of(marks: &Marks, mark: i32) -> Self {
        match marks {
            Marks::None => Self::None,
            Marks::Pairs(_) => Self::Offset(mark),
            Marks::Dials(_) => Self::Dial(mark),
        }
    }
}

/// Works out the marks of one row after another.
pub(super) trait Marker<V: Vector> {
    const HAS_MARKS: bool = true;
    /// With the ranks' own ceilings and marks.
    fn begin(&mut self, _: (&mut Log, &Track), _: [V; 2], _: Mask) {}
    /// With the causes' ceilings and marks, and the costs.
    fn edge(&mut self, _: (&mut Log, &Track), _: [V; 3], _: Mask) {}
    /// The leg's ceilings so far, and their marks. No charge is due.
    fn post(&mut self, _: (&mut Log, &Track), leg: &Leg<V>) -> [V; 2];
}

impl<V: Vector> Marker<V> for () {
    const HAS_MARKS: bool = false;

    #[inline(always)]
    fn post(&mut self, _: (&mut Log, &Track), leg: &Leg<V>) -> [V; 2] {
        [leg.clock, V::splat(UNMARKED)]
    }
}
