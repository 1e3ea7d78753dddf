//! *Scouts*: sweeps from made-up starts, which a slab runs while it waits for its true one.
//!
//! A rank that waits out a detour goes on at its end, whenever it came. So where noise sets a job's pace, sweeps from
//! nearby starts soon reach a cut at the very same time, and under repeating noise all starts lie within one period.
//! A sweep that reaches a cut when a scout did, but for whole periods, takes as long from there. So does a later scout.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::clocks::{Memory, sizes};
use super::unpack::Course;
use crate::noise::Pattern;
use crate::vector::{Vector, Vectorised};

const MOST_SCOUTS: u32 = 256;
/// It gives up if so many have gone, and none has met another.
const TRIAL_SCOUTS: u32 = 24;

#[derive(Debug, Default)]
pub(super) struct Scouts {
    period_ns: i64,
    /// From the first that follows a cut to the last that ends at one.
    windows: Range<usize>,
    /// For a window that follows a cut, and that cut's time within the period: how long the rest of them take.
    trails_ns: FxHashMap<(usize, i64), i64>,
    sent: u32,
    have_met: bool,
    /// How many more windows they may sweep.
    windows_left: usize,
}

impl Scouts {
    /// They may take as long as so many sweeps of the slab.
    pub fn new(course: &Course, patterns: &[Pattern], sweeps: usize) -> Option<Self> {
        let first = course.windows.iter().position(|own| own.follows_cut)?;
        let windows = first..course.windows.iter().rposition(|own| own.ends_at_cut)? + 1;
        course.windows.get(first + 1..windows.end)?.iter().find(|own| own.follows_cut)?;
        let (period_ns, windows_left) =
            (Pattern::only_cycle(patterns)?.period_ns, sweeps * windows.len());
        Some(Self { period_ns, windows, windows_left, ..Self::default() })
    }

    pub fn are_wanted(&self) -> bool {
        self.windows_left > 0 && self.sent < if self.have_met { MOST_SCOUTS } else { TRIAL_SCOUTS }
    }

    /// Takes the time of the cut before a window. If a scout has had it, gives the last cut's window and time.
    pub fn follow(&self, window: usize, time_ns: i64) -> Option<(usize, i64)> {
        let rest_ns = self.trails_ns.get(&(window, time_ns.checked_rem(self.period_ns)?))?;
        Some((self.windows.end, time_ns + rest_ns))
    }
}

/// Sends scouts, each between two earlier ones, until no more are wanted or it `is_over`.
pub(super) struct Scouting<'a> {
    pub scouts: &'a mut Scouts,
    pub course: &'a Course,
    pub patterns: &'a [Pattern],
    pub is_over: &'a dyn Fn() -> bool,
}

impl Vectorised for Scouting<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(mut self) {
        let (mut narrow, mut wide) = Default::default();
        while self.course.is_narrow && self.send::<V::Narrow>(&mut narrow).is_some() {}
        while self.send::<V>(&mut wide).is_some() {}
    }
}

impl Scouting<'_> {
    /// `None` if it is over, or a time outgrows the lanes.
    #[inline(always)]
    fn send<V: Vector>(&mut self, memory: &mut Memory<V::Word>) -> Option<()> {
        let Self { ref mut scouts, course, patterns, is_over } = *self;
        (scouts.are_wanted() && !is_over()).then_some(())?;
        let mut time_ns = Pattern::only_cycle(patterns)?.offset_ns(scouts.sent.reverse_bits());
        memory.begin(sizes(course), &course.detours);
        memory.start_at::<V>(time_ns, course.windows[scouts.windows.start].route.entering);
        let mut passed = Vec::new();
        for at in scouts.windows.clone() {
            let window = &course.windows[at];
            if window.follows_cut {
                if let Some((_, end_ns)) = scouts.follow(at, time_ns) {
                    (time_ns, scouts.have_met) = (end_ns, true);
                    break;
                }
                passed.push((at, time_ns));
            }
            (!is_over()).then_some(())?;
            scouts.windows_left = scouts.windows_left.saturating_sub(1);
            memory.sweep_window::<V>((window, &course.lanes), patterns)?;
            time_ns = if window.ends_at_cut { memory.cut_ns() } else { time_ns };
        }
        let trail = passed.into_iter().map(|(at, ns)| ((at, ns % scouts.period_ns), time_ns - ns));
        scouts.trails_ns.extend(trail);
        scouts.sent += 1;
        Some(())
    }
}
