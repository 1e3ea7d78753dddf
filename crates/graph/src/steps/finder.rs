//! Counts one rank's marks in bounded memory.
//!
//! Periods are measured in the rank's own work, not in elapsed time, so that waiting for a stall
//! elsewhere does not make them look uneven.

use std::collections::hash_map::Entry;

use ripplecast_trace::{ChunkBody, Nanos, Op, RegionKey, Unmodelled, with_newer_instructions};
use rustc_hash::FxHashMap;

use super::marks::{KIND_COUNT, Marks, Sign, run_of};
use super::period::{self, RankPattern};

const MAX_MARKS: usize = 1 << 14;
/// So many calls are counted at a time, kind after kind.
const RUN_CALLS: usize = 128;
/// A call with no partner that takes this long is start-up, such as `MPI_Init`.
const START_UP: Nanos = Nanos(1_000_000);
/// A longer pause between two calls is one event, such as a stall or reading input, and not activity.
const PAUSE: Nanos = Nanos(1_000_000);

/// Two periods are alike if the lesser holds this share of the other's work.
const ALIKE: f32 = 0.75;

/// Half the digits are plenty, and cost half as much.
#[inline(always)]
fn root(ns: f64) -> f64 {
    (ns as f32).sqrt().into()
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
    /// The index of the mark of its kind that last came next. It is a guess, which saves a look-up.
    next: u32,
    pub count: u32,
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
struct Debut {
    op: Op,
    region: RegionKey,
    place: Place,
    earliest_event: u64,
}

/// An index into one of the finder's lists. Most marks of an irregular job come only once.
#[derive(Clone, Copy, Debug)]
enum Known {
    Debut(u32),
    Recurrences(u32),
}

impl Recurrences {
    fn new(mark: u64, kind: usize, &Debut { op, region, place, earliest_event }: &Debut) -> Self {
        let (run, is_call, first, last) = (run_of(kind), kind == 0, place, place);
        let (gaps, roots, squares, longest_ns, carried_ns) = Default::default();
        Self {
            mark,
            next: 0,
            op,
            region,
            run,
            is_call,
            count: 1,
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

    #[inline(always)]
    fn add(&mut self, place: &Place) {
        let gap = (place.call - self.last.call).try_into().unwrap_or(u32::MAX);
        let (fewest, most) = if self.count > 2 { self.gaps } else { (gap, gap) };
        self.gaps = (fewest.min(gap), most.max(gap));
        self.alike_calls += u64::from(gap.min(std::mem::replace(&mut self.last_gap, gap)));
        let period_ns = place.work_ns - self.last.work_ns;
        let (now, before) =
            (period_ns as f32, std::mem::replace(&mut self.last_ns, period_ns as f32));
        self.alike_periods +=
            u32::from(self.count > 1 && ALIKE * now.max(before) <= now.min(before));
        self.count = self.count.saturating_add(1);
        self.roots += root(period_ns);
        self.squares += period_ns * period_ns;
        self.longest_ns = if period_ns > self.longest_ns { period_ns } else { self.longest_ns };
        self.last = *place;
    }
}

/// A call whose marks are yet to be counted.
#[derive(Clone, Copy, Debug)]
struct Pending {
    call: Debut,
    marks: [u64; KIND_COUNT],
    /// The work since the call before.
    carried_ns: f64,
}

/// Takes one rank's events in order.
#[derive(Debug, Default)]
pub(crate) struct Finder {
    marks: Marks,
    known: FxHashMap<u64, Known>,
    debuts: Vec<Debut>,
    /// Marks that have come again, and all that are single calls.
    seen: Vec<Recurrences>,
    /// Marks whose hashes have so many leading zeros are never forgotten.
    halvings: u32,
    events: u64,
    after_start_up: u64,
    end: Option<Nanos>,
    work_ns: f64,
    /// That of the latest call.
    place: Option<Place>,
    /// For each kind, the index into `seen` of the latest call's mark; and the work done before it.
    latest: [Option<u32>; KIND_COUNT],
    latest_work_ns: f64,
    pending: Vec<Pending>,
}

impl Finder {
    pub fn read(&mut self, body: &ChunkBody) {
        with_newer_instructions(
            #[inline(always)]
            || self.read_events(body),
        );
        self.count_pending();
    }

    #[inline(always)]
    fn read_events(&mut self, body: &ChunkBody) {
        let (signs, Some(&first)) = (Sign::all(body), body.start.first()) else { return };
        let (mut work_ns, mut before) = (self.work_ns, self.end.unwrap_or(first));
        let Place { end: mut call_end, mut active_ns, .. } = self.place.unwrap_or_default();
        let events = body.shape.iter().zip(body.start.iter().zip(&body.end));
        for (event, (&shape, (&start, &end))) in (self.events..).zip(events) {
            let sign @ &Sign { op, region, .. } = &signs[shape as usize];
            work_ns += (start - std::mem::replace(&mut before, end)).0 as f64;
            if matches!(op, Op::Other | Op::Unmodelled(Unmodelled::Other)) && end - start > START_UP
            {
                self.after_start_up = event + 1;
            }
            let until_start_ns = work_ns;
            work_ns += ((end - start).0 * i64::from(sign.is_work)) as f64;
            if !self.marks.push(sign) {
                continue;
            }
            let carried_ns =
                until_start_ns - std::mem::replace(&mut self.latest_work_ns, until_start_ns);
            let most_known = self.known.len() + KIND_COUNT * self.pending.len();
            if self.pending.len() == RUN_CALLS || most_known >= MAX_MARKS {
                self.make_room(carried_ns);
            }
            let (call, pause) = (self.marks.calls(), end - std::mem::replace(&mut call_end, end));
            active_ns += if call > 1 { pause.min(PAUSE).0 as f64 } else { 0.0 };
            let place = Place { event, call, end, work_ns, active_ns };
            let call = Debut { op, region, place, earliest_event: self.after_start_up };
            self.pending.push(Pending { call, marks: self.marks.all_latest(), carried_ns });
        }
        (self.work_ns, self.end) = (work_ns, Some(before));
        self.events += body.len() as u64;
    }

    /// Comes before a call that follows so much work.
    #[inline(never)]
    fn make_room(&mut self, carried_ns: f64) {
        self.count_pending();
        if self.known.len() >= MAX_MARKS {
            if let Some(call) = self.latest[0] {
                self.seen[call as usize].carried_ns += carried_ns;
            }
            self.forget();
        }
    }

    fn count_pending(&mut self) {
        let mut pending = std::mem::take(&mut self.pending);
        with_newer_instructions(
            #[inline(always)]
            || {
                for kind in 0..KIND_COUNT {
                    self.count_kind(kind, &pending);
                }
            },
        );
        self.place = pending.last().map(|last| last.call.place).or(self.place);
        pending.clear();
        self.pending = pending;
    }

    #[inline(always)]
    fn count_kind(&mut self, kind: usize, calls: &[Pending]) {
        let mut latest = self.latest[kind];
        for Pending { call, marks, carried_ns } in calls {
            if let Some(at) = latest {
                let before = &mut self.seen[at as usize];
                if kind == 0 {
                    before.carried_ns += carried_ns;
                }
                let guess = before.next;
                if let Some(seen) = self.seen.get_mut(guess as usize)
                    && seen.mark == marks[kind]
                {
                    seen.add(&call.place);
                    latest = Some(guess);
                    continue;
                }
            }
            let found = self.look_up(marks[kind], kind, call);
            if let Some((before, at)) = std::mem::replace(&mut latest, found).zip(found) {
                self.seen[before as usize].next = at;
            }
        }
        self.latest[kind] = latest;
    }

    /// Counts one mark, and gives its index into `seen` if it has one.
    fn look_up(&mut self, mark: u64, kind: usize, call: &Debut) -> Option<u32> {
        let next = self.seen.len() as u32;
        match self.known.entry(mark) {
            Entry::Occupied(mut known) => match *known.get() {
                Known::Recurrences(at) => {
                    self.seen[at as usize].add(&call.place);
                    return Some(at);
                }
                Known::Debut(at) => {
                    let mut again = Recurrences::new(mark, kind, &self.debuts[at as usize]);
                    again.add(&call.place);
                    self.seen.push(again);
                    known.insert(Known::Recurrences(next));
                }
            },
            Entry::Vacant(place) if kind == 0 => {
                self.seen.push(Recurrences::new(mark, kind, call));
                place.insert(Known::Recurrences(next));
            }
            Entry::Vacant(place) => {
                place.insert(Known::Debut(self.debuts.len() as u32));
                self.debuts.push(*call);
                return None;
            }
        }
        Some(next)
    }

    /// Drops half of the marks. It keeps single calls, a sample by hash, and then those that span the
    /// most events. The sample stays the same, so a mark in it is counted however long its period.
    fn forget(&mut self) {
        let debuts = std::mem::replace(&mut self.debuts, Vec::with_capacity(MAX_MARKS));
        let seen = std::mem::replace(&mut self.seen, Vec::with_capacity(MAX_MARKS));
        self.latest = Default::default();
        let sampled = loop {
            let sampled = u64::MAX >> self.halvings;
            if self.known.keys().filter(|&&mark| mark < sampled).count() <= MAX_MARKS / 4 {
                break sampled;
            }
            self.halvings += 1;
        };
        let worth = |(mark, known)| match known {
            Known::Debut(at) => ((false, mark < sampled), 0, debuts[at as usize].place.event, mark),
            Known::Recurrences(at) => {
                let Recurrences { is_call, first, last, .. } = &seen[at as usize];
                ((*is_call, mark < sampled), last.event - first.event, last.event, mark)
            }
        };
        let mut all: Vec<_> = self.known.drain().map(|it| (worth(it), it.1)).collect();
        all.select_nth_unstable_by_key(MAX_MARKS / 2, |&(worth, _)| worth);
        for &((.., mark), known) in &all[MAX_MARKS / 2..] {
            let known = match known {
                Known::Debut(at) => {
                    self.debuts.push(debuts[at as usize]);
                    Known::Debut(self.debuts.len() as u32 - 1)
                }
                Known::Recurrences(at) => {
                    self.seen.push(seen[at as usize]);
                    Known::Recurrences(self.seen.len() as u32 - 1)
                }
            };
            self.known.insert(mark, known);
        }
    }

    /// A period that makes the `wanted` number of steps is kept, however it rates.
    pub(super) fn finish(self, wanted: Option<u32>) -> RankPattern {
        let mut seen: Vec<_> = self.seen.into_iter().filter(|seen| seen.count > 1).collect();
        seen.sort_by_cached_key(|seen| seen.mark);
        period::pattern(
            &seen,
            Place { work_ns: self.work_ns, ..self.place.unwrap_or_default() },
            wanted,
            self.halvings,
        )
    }
}
