//! Counts one rank's marks in bounded memory.
//!
//! Periods are measured in the rank's own work, not in elapsed time, so that waiting for a stall
//! elsewhere does not make them look uneven.

use ripplecast_trace::{ChunkBody, Event, Nanos, Op, RegionKey};
use rustc_hash::FxHashMap;

use super::marks::{KIND_COUNT, Marks, Sign, is_work, run_of};
use super::period::{self, RankPattern};

const MAX_MARKS: usize = 1 << 14;
/// A call with no partner that takes this long is start-up, such as `MPI_Init`.
const START_UP: Nanos = Nanos(1_000_000);
/// A longer pause between two calls is one event, such as a stall or reading input, and not activity.
const PAUSE: Nanos = Nanos(1_000_000);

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

/// What is known of one mark.
#[derive(Clone, Copy, Debug)]
pub(super) struct Recurrences {
    pub mark: u64,
    /// The call that ends it.
    pub op: Op,
    pub region: RegionKey,
    /// How many calls it spans.
    pub run: u8,
    /// Whether the mark is one call, without its details.
    pub is_call: bool,
    pub count: u32,
    pub first: Place,
    pub last: Place,
    /// The end of start-up, as it was known at the first recurrence.
    pub earliest_event: u64,
    /// The fewest and the most calls between two recurrences, other than the first two.
    pub gaps: (u32, u32),
    /// Over the work between recurrences: the sums of square roots and of squares, and the greatest.
    roots: f64,
    squares: f64,
    pub longest_ns: f64,
    /// For one call, the work that directly follows it.
    pub carried_ns: f64,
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
        let (sum, roots) = (self.work_ns() - spare_ns, self.roots - spare_ns.sqrt());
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

    /// How often it recurs, if recurrences with no work between them count as one.
    pub fn bursts(&self) -> f64 {
        match self.work_ns() - self.longest_ns < 1.0 {
            true => 1.0 + self.longest_ns.min(1.0),
            false => 2.0 + f64::from(self.count - 2) * self.spread(Some(self.longest_ns)).0,
        }
    }
}

/// Takes one rank's events in order.
#[derive(Debug, Default)]
pub(crate) struct Finder {
    marks: Marks,
    seen: FxHashMap<u64, Recurrences>,
    events: u64,
    after_start_up: u64,
    end: Option<Nanos>,
    work_ns: f64,
    /// That of the latest call.
    place: Option<Place>,
    /// The latest call's mark, and the work done before it.
    latest: Option<(u64, f64)>,
}

impl Finder {
    pub fn read(&mut self, body: &ChunkBody) {
        let signs = Sign::all(body);
        for (event, &shape) in body.events().zip(&body.shape) {
            self.push(&event, &signs[shape as usize]);
        }
    }

    #[inline]
    fn push(&mut self, event: &Event<'_>, sign: &Sign) {
        let index = self.events;
        self.events += 1;
        self.work_ns += (event.start - self.end.replace(event.end).unwrap_or(event.start)).0 as f64;
        if event.op == Op::Other && event.end - event.start > START_UP {
            self.after_start_up = self.events;
        }
        let own_ns = if is_work(event) { (event.end - event.start).0 as f64 } else { 0.0 };
        if self.marks.push(sign) {
            let marks: [u64; KIND_COUNT] = std::array::from_fn(|kind| self.marks.latest(kind));
            if let Some((call, since_ns)) = self.latest.replace((marks[0], self.work_ns))
                && let Some(seen) = self.seen.get_mut(&call)
            {
                seen.carried_ns += self.work_ns - since_ns;
            }
            if self.seen.len() >= MAX_MARKS {
                self.forget();
            }
            let (call, work_ns) = (self.marks.calls(), self.work_ns + own_ns);
            let active = |last: Place| last.active_ns + (event.end - last.end).min(PAUSE).0 as f64;
            let active_ns = self.place.map_or(0.0, active);
            let place = Place { event: index, call, end: event.end, work_ns, active_ns };
            self.place = Some(place);
            for (kind, mark) in marks.into_iter().enumerate() {
                self.count(mark, kind, event, place);
            }
        }
        self.work_ns += own_ns;
    }

    #[inline]
    fn count(&mut self, mark: u64, kind: usize, event: &Event<'_>, place: Place) {
        let seen = self.seen.entry(mark).or_insert_with(|| Recurrences {
            mark,
            op: event.op,
            region: event.region,
            run: run_of(kind),
            is_call: kind == 0,
            count: 0,
            first: place,
            last: place,
            earliest_event: self.after_start_up,
            gaps: (0, 0),
            roots: 0.0,
            squares: 0.0,
            longest_ns: 0.0,
            carried_ns: 0.0,
        });
        let gap = (place.call - seen.last.call).try_into().unwrap_or(u32::MAX);
        let (fewest, most) = if seen.count > 2 { seen.gaps } else { (gap, gap) };
        seen.gaps = (fewest.min(gap), most.max(gap));
        let period_ns = place.work_ns - seen.last.work_ns;
        seen.count = seen.count.saturating_add(1);
        seen.roots += period_ns.sqrt();
        seen.squares += period_ns * period_ns;
        seen.longest_ns = seen.longest_ns.max(period_ns);
        seen.last = place;
    }

    /// Drops half of the marks, keeping single calls and then those that span the most events.
    fn forget(&mut self) {
        let worth =
            |it: &Recurrences| (it.is_call, it.last.event - it.first.event, it.last.event, it.mark);
        let mut worths: Vec<_> = self.seen.values().map(worth).collect();
        let least = *worths.select_nth_unstable(MAX_MARKS / 2).1;
        self.seen.retain(|_, seen| worth(seen) >= least);
    }

    /// A period that makes the `wanted` number of steps is kept, however it rates.
    pub(super) fn finish(self, wanted: Option<u32>) -> RankPattern {
        let mut seen: Vec<_> = self.seen.into_values().filter(|seen| seen.count > 1).collect();
        seen.sort_unstable_by_key(|seen| seen.mark);
        period::pattern(
            &seen,
            Place { work_ns: self.work_ns, ..self.place.unwrap_or_default() },
            wanted,
        )
    }
}
