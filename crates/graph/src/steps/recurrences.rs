//! What is known of one mark of a rank: how often it recurs, where, and how evenly.
//!
//! Periods are measured in the rank's own work, not in elapsed time, so that waiting for a stall
//! elsewhere does not make them look uneven.

use ripplecast_trace::{Nanos, Op, RegionKey};

use super::marks::run_of;

/// Two periods are alike if the lesser holds this share of the other's work.
const ALIKE: f32 = 0.75;

/// Half the digits are plenty, and cost half as much.
#[inline(always)]
fn root(ns: f64) -> f64 {
    (ns as f32).sqrt().into()
}

/// These two take one instruction each, since they do not look for a NaN.
#[inline(always)]
fn greater<T: PartialOrd>(a: T, b: T) -> T {
    if a > b { a } else { b }
}

#[inline(always)]
fn lesser<T: PartialOrd>(a: T, b: T) -> T {
    if a < b { a } else { b }
}

/// Whether one of many periods has most of their calls. Such a mark comes in two bursts, far apart.
pub(super) fn is_broken(count: u32, most_calls: u32, all_calls: u64) -> bool {
    count > 4 && 2 * u64::from(most_calls) > all_calls
}

/// A place on a rank.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Place {
    pub event: u64,
    /// The same, counted in calls.
    pub call: u64,
    pub end: Nanos,
    pub work_ns: f64,
    /// The time so far, with each pause cut short.
    pub active_ns: f64,
}

/// What is known of one mark. All that a recurrence changes lies in two lines of the cache.
#[derive(Clone, Copy, Debug)]
#[repr(C, align(64))]
pub(super) struct Recurrences {
    pub mark: u64,
    pub count: u32,
    /// The most time that has passed between two recurrences, other than the first two.
    pub slowest_ns: f32,
    pub last: Place,
    /// The fewest and the most calls between two recurrences, other than the first two.
    pub gaps: (u32, u32),
    /// The calls between the last two, and the sum of the lesser of every two such gaps in a row.
    last_gap: u32,
    alike_calls: u64,
    /// The work between the last two, and how many periods held about as much as the one before.
    last_ns: f32,
    alike_periods: u32,
    /// Over the work between recurrences: the sums of square roots and of squares, and the greatest.
    roots: f64,
    squares: f64,
    pub longest_ns: f64,
    /// For one call, the work that directly follows it.
    pub carried_ns: f64,
    /// The call that ends it.
    pub op: Op,
    pub region: RegionKey,
    /// How many calls it spans.
    pub run: u8,
    /// Whether the mark is one call, without its details.
    pub is_call: bool,
    pub first: Place,
    /// The end of start-up, as it was known at the first recurrence.
    pub earliest_event: u64,
}

impl Recurrences {
    pub fn work_ns(&self) -> f64 {
        self.last.work_ns - self.first.work_ns
    }

    /// Two measures that are 1 if all periods hold the same work. Square roots show periods that
    /// hold next to none, as when a mark comes twice a step; squares show rare ones that hold many
    /// times the usual, as when it comes in an inner loop.
    fn spread(&self, spare_ns: Option<f64>) -> (f64, f64) {
        let periods = f64::from(self.count - 1 - u32::from(spare_ns.is_some()));
        let spare_ns = spare_ns.unwrap_or(0.0);
        let (sum, roots) = (self.work_ns() - spare_ns, self.roots - root(spare_ns));
        let squares = self.squares - spare_ns * spare_ns;
        if sum < 1.0 || squares < 1.0 {
            return if spare_ns < 1.0 { (1.0, 1.0) } else { (0.0, 0.0) };
        }
        (roots * roots / (periods * sum), sum * sum / (periods * squares))
    }

    /// From 0 to 1. The longest period is left out if it can be: it may hold a stall.
    pub fn evenness(&self) -> f64 {
        let (roots, squares) = self.spread((self.count > 4).then_some(self.longest_ns));
        roots.min(0.5 + squares).min(1.0)
    }

    /// From 0 to 1: how nearly each period makes as many calls as the one before. A solver that
    /// converges ever faster stays near 1, and what recurs by chance gets about a half.
    pub fn steadiness(&self) -> f64 {
        let periods = f64::from(self.count - 1);
        let calls = (self.last.call - self.first.call) as f64 * (periods - 1.0) / periods;
        if self.count > 2 { (self.alike_calls as f64 / calls).min(1.0) } else { 1.0 }
    }

    /// From 0 to 1: the share of periods that hold about the same work as the one before. Stalls and
    /// output spoil few of them, and a slow drift none.
    pub fn likeness(&self) -> f64 {
        if self.count > 2 { f64::from(self.alike_periods) / f64::from(self.count - 2) } else { 1.0 }
    }

    /// How often it recurs, if recurrences with no work between them count as one.
    pub fn bursts(&self) -> f64 {
        match self.work_ns() - self.longest_ns < 1.0 {
            true => 1.0 + self.longest_ns.min(1.0),
            false => 2.0 + f64::from(self.count - 2) * self.spread(Some(self.longest_ns)).0,
        }
    }
}

/// The call with which some marks first came.
#[derive(Clone, Copy, Debug)]
pub(super) struct Debut {
    pub op: Op,
    pub region: RegionKey,
    pub place: Place,
    pub earliest_event: u64,
}

impl Recurrences {
    pub fn new(
        mark: u64,
        kind: usize,
        &Debut { op, region, place, earliest_event }: &Debut,
    ) -> Self {
        let (run, is_call, first, last) = (run_of(kind), kind == 0, place, place);
        let (gaps, roots, squares, longest_ns, carried_ns) = Default::default();
        Self {
            mark,
            op,
            region,
            run,
            is_call,
            count: 1,
            slowest_ns: 0.0,
            first,
            last,
            earliest_event,
            gaps,
            last_gap: 0,
            alike_calls: 0,
            last_ns: 0.0,
            alike_periods: 0,
            roots,
            squares,
            longest_ns,
            carried_ns,
        }
    }

    /// Takes the next recurrence, or does nothing for the latest one.
    #[inline(always)]
    pub fn add(&mut self, place: &Place) {
        if place.call == self.last.call {
            return;
        }
        let gap = (place.call - self.last.call).try_into().unwrap_or(u32::MAX);
        let elapsed_ns = (place.end - self.last.end).0 as f32;
        if self.count <= 2 {
            std::hint::cold_path();
            (self.gaps, self.slowest_ns) = ((gap, gap), elapsed_ns);
        }
        self.gaps = (self.gaps.0.min(gap), self.gaps.1.max(gap));
        self.slowest_ns = greater(elapsed_ns, self.slowest_ns);
        self.alike_calls += u64::from(gap.min(std::mem::replace(&mut self.last_gap, gap)));
        let period_ns = place.work_ns - self.last.work_ns;
        let (now, before) =
            (period_ns as f32, std::mem::replace(&mut self.last_ns, period_ns as f32));
        self.alike_periods +=
            u32::from((self.count > 1) & (ALIKE * greater(now, before) <= lesser(now, before)));
        self.count = self.count.saturating_add(1);
        self.roots += root(period_ns);
        self.squares += period_ns * period_ns;
        self.longest_ns = greater(period_ns, self.longest_ns);
        self.last = *place;
    }

    pub fn sums(&self) -> Sums {
        let Self { roots, squares, .. } = *self;
        let (periods, alike_periods) = (self.count.into(), self.alike_periods.into());
        let (calls, alike_calls) = (self.last.call as f64, self.alike_calls as f64);
        Sums {
            periods,
            calls,
            work_ns: self.last.work_ns,
            roots,
            squares,
            alike_calls,
            alike_periods,
        }
    }

    /// Takes so many more `periods`, which end at `last`, as if they scattered like the `usual` ones.
    /// It refuses if their mean is unlike those, in calls or in work.
    pub fn skim(&mut self, periods: u32, last: &Place, usual: &Sums) -> bool {
        let times = f64::from(periods) / usual.periods;
        let calls = (last.call - self.last.call) as f64 / (times * usual.calls);
        let work = (last.work_ns - self.last.work_ns + 1.0) / (times * usual.work_ns + 1.0);
        let alike = f64::from(ALIKE)..=f64::from(ALIKE).recip();
        if !(alike.contains(&calls) && alike.contains(&work)) {
            return false;
        }
        self.count = self.count.saturating_add(periods);
        self.roots += times * usual.roots * work.sqrt();
        self.squares += times * usual.squares * work * work;
        self.alike_calls += (times * usual.alike_calls * calls).round() as u64;
        self.alike_periods += (times * usual.alike_periods).round() as u32;
        self.last = *last;
        true
    }
}

/// What some periods in a row add to a mark's [`Recurrences`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Sums {
    periods: f64,
    calls: f64,
    work_ns: f64,
    roots: f64,
    squares: f64,
    alike_calls: f64,
    alike_periods: f64,
}

impl Sums {
    pub fn since(&self, before: &Self) -> Self {
        Self {
            periods: self.periods - before.periods,
            calls: self.calls - before.calls,
            work_ns: self.work_ns - before.work_ns,
            roots: self.roots - before.roots,
            squares: self.squares - before.squares,
            alike_calls: self.alike_calls - before.alike_calls,
            alike_periods: self.alike_periods - before.alike_periods,
        }
    }
}
