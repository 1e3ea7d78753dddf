//! Sweeps one variant of a slab, from each shard's state before it to that after it.
//!
//! After a cut all ranks have one clock, so the time to the next depends on nothing but the detours in
//! between. It is found beforehand for none, and the sweep passes over each such *section* that no
//! rank's next detour falls in. It goes in lanes of 32 bits while times [fit](crate::span).

use ripplecast_tile::Arrival;
use ripplecast_tile::program::{LANES, Mask};
use ripplecast_trace::Nanos;

use super::boundary::{Boundary, lanes};
use super::delays::Follower;
use super::draws::{self, Origins};
use super::kernel::{self, Bundle, Noise, Operations, Ring};
use super::route::{BATCH_ROWS, Column, Mark};
use super::skeleton::skim;
use super::unpack::{Course, Window};
use crate::engine::state::ShardState;
use crate::noise::{self, Detours, Pattern};
use crate::span::{self, FIRST_NS};
use crate::vector::{Lanes, Vector, Vectorised, Word};
use crate::{Model, stop};

/// The zero of narrow lanes stays until their earliest time has moved on this far.
const SLACK_NS: i64 = span::EDGE_NS / 2;
const AHEAD_OPERATIONS: usize = 96;

/// Does all that needs no start.
pub(super) fn prepare(model: &Model, course: &mut Course) {
    let is_pruned = course.skeletons.iter().skip(1).flatten().count() + 1 == course.cuts();
    if is_pruned && matches!(course.skeletons[..], [Some(_), ..]) {
        return;
    }
    if course.cuts() > 1 && !is_pruned {
        let rehearsal = Sweep { patterns: &[], course, is_rehearsal: true };
        course.quiet_cuts_ns = model.instructions.run(rehearsal).cuts_ns;
    }
    if course.is_narrow {
        course.memory.begin(sizes(course), &course.detours);
    }
}

/// Each shard's state after the slab. The course has those before it.
pub(super) fn sweep(model: &Model, patterns: &[Pattern], course: &mut Course) -> Vec<ShardState> {
    let swept = model.instructions.run(Sweep { patterns, course, is_rehearsal: false });
    course.passed += swept.passed;
    course.followed += swept.followed;
    swept.ends
}

/// The rows of its largest ring, and its bundles.
pub(super) fn sizes(course: &Course) -> (usize, usize) {
    let rows = course.windows.iter().map(|window| Ring::<i32>::rows(window.route.reach));
    (rows.max().unwrap_or(0), course.lanes.len())
}

/// What a sweep changes. Times count from a zero that follows the earliest of them.
#[derive(Debug, Default)]
pub(super) struct Memory<W> {
    pub bundles: Vec<Bundle<W>>,
    pub detours: Vec<Detours<W>>,
    pub ring: Vec<W>,
    pub carried: Vec<W>,
    pub zero_ns: i64,
}

impl<W: Word> Memory<W> {
    pub fn begin(&mut self, (rows, bundles): (usize, usize), detours: &[Detours]) {
        // Memory that is only zeroed would not be there yet.
        self.ring.resize((rows + 1) * LANES, W::cut(1));
        self.bundles.resize(bundles, Bundle { clock: Lanes::splat(0), quiet_ns: Lanes::splat(0) });
        self.detours.clear();
        self.detours.extend(detours.iter().map(|own| own.moved(0)));
    }

    pub fn take_start(&mut self, boundary: &Boundary, shard: usize) {
        let in_lanes = |time: &Nanos| time.0.wrapping_sub(self.zero_ns);
        let bundles = self.bundles[boundary.bundles[shard].clone()].iter_mut();
        for (bundle, clocks) in bundles.zip(boundary.starts[shard].clocks.chunks(LANES)) {
            bundle.clock = Lanes::of_first(clocks, in_lanes);
        }
        let own = lanes(&boundary.entering[shard]);
        let values = self.carried[own.clone()].iter_mut().zip(&boundary.entered[own]);
        values.for_each(|(to, value)| *to = W::cut(in_lanes(&value.time)));
    }

    /// The values that are handed on lie from the `first` of the carried ones on.
    pub fn take_end(
        &self,
        course: &Course,
        shard: usize,
        (first, joins): (usize, &[Arrival]),
    ) -> ShardState {
        let (boundary, on_clock) =
            (&course.boundary, |ns: W| Nanos(self.zero_ns.wrapping_add(ns.into())));
        let bundles = &self.bundles[boundary.bundles[shard].clone()];
        let known = [&boundary.entered[..], joins];
        let value = |at| course.origins.arrival(at, on_clock(self.carried[first + at]), known);
        let values = Vec::from_iter(lanes(&boundary.leaving[shard]).map(value));
        course.take_end(shard, bundles.iter().flat_map(|own| own.clock.0.map(on_clock)), &values)
    }

    /// The ranks' clocks and then the carried values, on the segment's clock.
    #[inline(always)]
    fn list_times(&self, lanes: &[Mask], all_ns: &mut Vec<i64>) {
        let zero_ns = self.zero_ns;
        all_ns.clear();
        all_ns.reserve(self.bundles.len() * LANES + self.carried.len());
        for (bundle, lanes) in self.bundles.iter().zip(lanes) {
            all_ns.extend_from_slice(&bundle.clock.map::<i64>(|ns| zero_ns.wrapping_add(ns)).0);
            all_ns.truncate(all_ns.len() - lanes.count_zeros() as usize);
        }
        all_ns.extend(self.carried.iter().map(|&ns| zero_ns.wrapping_add(ns.into())));
    }

    /// The reverse. `None` if they do not fit the lanes.
    #[inline(always)]
    fn set_times<V: Vector<Word = W>>(&mut self, lanes: &[Mask], mut all_ns: &[i64]) -> Option<()> {
        let (mut first_ns, mut last_ns) = (i64::MAX, i64::MIN);
        for &ns in all_ns {
            (first_ns, last_ns) = (first_ns.min(ns), last_ns.max(ns));
        }
        let zero_ns = first_ns - FIRST_NS;
        span::holds::<W>(last_ns - zero_ns).then_some(())?;
        self.move_zero::<V>(zero_ns - self.zero_ns);
        for (bundle, lanes) in self.bundles.iter_mut().zip(lanes) {
            let own_ns =
                all_ns.split_off(..lanes.count_ones() as usize).expect("each rank has one");
            bundle.clock = Lanes::of_first(own_ns, |ns| ns - zero_ns);
        }
        self.carried.clear();
        self.carried.extend(all_ns.iter().map(|ns| W::cut(ns - zero_ns)));
        Some(())
    }

    /// Moves the zero under the detours. The times are for the caller to move.
    #[inline(always)]
    pub fn move_zero<V: Vector<Word = W>>(&mut self, by_ns: i64) {
        let sources = self.detours.len() / self.bundles.len();
        for (at, bundle) in self.bundles.iter_mut().enumerate() {
            let own = &mut self.detours[at * sources..][..sources];
            own.iter_mut().filter(|_| by_ns != 0).for_each(|own| *own = own.moved(-by_ns));
            bundle.quiet_ns = noise::quiet_ns::<V>(own, Mask::MAX).lanes();
        }
        self.zero_ns += by_ns;
    }

    /// Between two windows, makes room for the next in narrow lanes.
    #[inline(always)]
    fn follow<V: Vector<Word = W>>(&mut self, lanes: &[Mask]) {
        let mut least = V::splat(W::MAX);
        for (bundle, &lanes) in self.bundles.iter().zip(lanes) {
            least = least.with(least.min(V::load(&bundle.clock, Mask::MAX)), lanes);
        }
        let least = least.lanes().0;
        let least_ns = least.iter().chain(&self.carried).fold(least[0], |all, &own| all.min(own));
        let by_ns = least_ns.into() - FIRST_NS;
        if by_ns > SLACK_NS {
            for Bundle { clock, .. } in &mut self.bundles {
                *clock = (V::load(clock, Mask::MAX) - V::splat(by_ns)).lanes();
            }
            self.carried.iter_mut().for_each(|own| *own = W::cut((*own).into() - by_ns));
            self.move_zero::<V>(by_ns);
        }
    }

    /// No rank's next detour starts before this, on the segment's clock.
    #[inline(always)]
    fn quiet_ns<V: Vector<Word = W>>(&self) -> i64 {
        let mut least = V::splat(W::MAX);
        for bundle in &self.bundles {
            least = least.min(V::load(&bundle.quiet_ns, Mask::MAX));
        }
        let least = least.lanes().0;
        self.zero_ns.saturating_add(least.into_iter().fold(least[0], Ord::min).into())
    }

    /// Puts every rank at a time on the segment's clock.
    #[inline(always)]
    fn meet<V: Vector<Word = W>>(&mut self, time_ns: i64) {
        let by_ns = time_ns - self.zero_ns - FIRST_NS;
        if W::BITS < 64 && by_ns > SLACK_NS {
            self.move_zero::<V>(by_ns);
        }
        let clock = Lanes::splat(time_ns - self.zero_ns);
        self.bundles.iter_mut().for_each(|bundle| bundle.clock = clock);
    }
}

struct Sweep<'a> {
    patterns: &'a [Pattern],
    course: &'a mut Course,
    /// Whether it goes with no noise, and from the first cut at time zero.
    is_rehearsal: bool,
}

#[derive(Default)]
struct Swept {
    ends: Vec<ShardState>,
    /// Of the cuts that it did not pass over, on the segment's clock.
    cuts_ns: Vec<i64>,
    passed: usize,
    followed: usize,
}

impl Vectorised for Sweep<'_> {
    type Output = Swept;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(mut self) -> Swept {
        let mut narrow = std::mem::take(&mut self.course.memory);
        let starts = self.course.boundary.starts.iter().filter(|_| !self.is_rehearsal);
        let bounds = starts.map(ShardState::bounds_ns);
        let bounds = bounds.reduce(|all, own| (all.0.min(own.0), all.1.max(own.1)));
        let (first_ns, last_ns) = bounds.unwrap_or_default();
        let (zero_ns, mut swept) = (first_ns.wrapping_sub(FIRST_NS), None);
        if self.course.is_narrow && span::holds::<i32>(last_ns.wrapping_sub(zero_ns)) {
            if self.is_rehearsal {
                narrow.begin(sizes(self.course), &[]);
            } else if narrow.bundles.is_empty() {
                narrow.begin(sizes(self.course), &self.course.detours);
            }
            swept = self.all::<V::Narrow>(&mut narrow, zero_ns);
        }
        if swept.is_none() {
            let mut wide = Memory::default();
            wide.begin(
                sizes(self.course),
                if self.is_rehearsal { &[] } else { &self.course.detours },
            );
            swept = self.all::<V>(&mut wide, zero_ns);
        }
        self.course.memory = narrow;
        swept.expect("any time fits 64 bits")
    }
}

impl Sweep<'_> {
    /// `None` if a time outgrows the lanes.
    #[inline(always)]
    fn all<V: Vector>(&mut self, memory: &mut Memory<V::Word>, zero_ns: i64) -> Option<Swept> {
        let (course, mut swept, mut noted) = (&mut *self.course, Swept::default(), Vec::new());
        let shards = 0..if self.is_rehearsal { 0 } else { course.states.len() };
        memory.zero_ns = zero_ns;
        memory.move_zero::<V>(0);
        memory.carried.resize(course.boundary.entered.len(), V::Word::default());
        let origins = &course.origins_of_draws[..];
        for shard in shards.clone() {
            memory.take_start(&course.boundary, shard);
            if !origins.is_empty() {
                memory.take_draws::<V>(course, self.patterns, shard);
            }
        }
        // The next cut, counted through all windows, and its time if it is to go on from there.
        let (mut next, mut leap, mut first) = (0, self.is_rehearsal.then_some(0), 0);
        if let Some((cut, time_ns)) = course.skimmed {
            (next, leap) = (cut, Some(time_ns));
        }
        let follower = Follower::new(&course.delays, self.patterns, &course.detours);
        let (mut followed_until, mut times_ns) = (0, Vec::new());
        for (at, window @ Window { route, cuts, is_noted, .. }) in course.windows.iter().enumerate()
        {
            stop::check();
            // Where it has just left the graph, it would only fail again.
            let may_follow = leap.is_none() && (at == 0 || at > followed_until);
            if may_follow && course.delays.has_gate(at) {
                memory.list_times(&course.lanes, &mut times_ns);
                if let Some(end) = follower.follow(at, &mut times_ns) {
                    memory.set_times::<V>(&course.lanes, &times_ns)?;
                    followed_until = end;
                }
            }
            if at < followed_until {
                (first, next) = (first + cuts.len(), next + cuts.len());
                (swept.followed, swept.passed) = (swept.followed + 1, swept.passed + cuts.len());
                continue;
            }
            let to_note = if *is_noted { &route.noted[..] } else { &[] };
            if leap.is_none() && V::Word::BITS < 64 {
                memory.follow::<V>(&course.lanes);
            }
            while leap.is_none() || next < first + cuts.len() {
                if let Some(time_ns) = leap {
                    memory.meet::<V>(time_ns);
                }
                let Memory { bundles, detours, ring, carried, zero_ns } = &mut *memory;
                let (mut ring, mut from) =
                    (Ring::new(route.reach, kernel::aligned(ring)), Default::default());
                if let Some(time_ns) = leap.take() {
                    let (cut, row) = (&route.cuts[next - first], Lanes::splat(time_ns - *zero_ns));
                    cut.places
                        .iter()
                        .for_each(|place| ring.post(place - place % LANES as u32, row));
                    swept.cuts_ns.push(time_ns);
                    (from, next) = ((cut.mark, cuts[next - first]), next + 1);
                } else {
                    ring.enter(0, carried);
                }
                let cut = route.cuts[..cuts.len()].get(next - first);
                let until = cut.map_or(route.columns.len(), |cut| cut.mark.columns);
                let (own, noise) = (&mut ring, (self.patterns, &mut detours[..], *zero_ns));
                V::apart(
                    #[inline(always)]
                    || section::<V>((window, origins), (from, until), (bundles, own), noise),
                )?;
                let time = |place: &u32| zero_ns.wrapping_add(ring.get(*place).into());
                let Some(cut) = cut else {
                    noted.extend(to_note.iter().map(time).map(Nanos));
                    carried.clear();
                    carried.extend(route.carry.iter().map(|&place| ring.get(place)));
                    break;
                };
                let (reached, mut time_ns) = (next, time(&cut.places[0]));
                if let Some([now_ns, later @ ..]) = course.quiet_cuts_ns.get(next..) {
                    let quiet_ns = memory.quiet_ns::<V>().saturating_sub(time_ns);
                    next += later.iter().take_while(|&ns| ns - now_ns <= quiet_ns).count();
                    time_ns += course.quiet_cuts_ns[next] - now_ns;
                }
                let later = course.skeletons.get_mut(next + 1..).unwrap_or_default();
                let (count, time_ns) = skim(later, self.patterns, time_ns);
                (next, leap) = (next + count, Some(time_ns));
                swept.passed += next - reached;
            }
            if leap.is_some() {
                // Nothing that is handed on comes from before a cut.
                noted.resize(noted.len() + to_note.len(), Nanos::ZERO);
            }
            first += cuts.len();
        }
        let joins = course.origins.joins(&course.boundary.entered, &noted);
        for shard in shards {
            let mut end = memory.take_end(course, shard, (0, &joins));
            if !origins.is_empty() {
                end.draws = memory.draws(course, self.patterns, shard);
            }
            swept.ends.push(end);
        }
        Some(swept)
    }
}

/// Runs a window's columns from a mark, with the place of its lengths, up to another's.
#[inline(always)]
fn section<V: Vector>(
    (Window { route, lengths, .. }, origins): (&Window, &[Origins]),
    ((mark, mut next), until): ((Mark, usize), usize),
    (bundles, ring): (&mut [Bundle<V::Word>], &mut Ring<'_, V::Word>),
    mut noise: Noise<'_, V::Word>,
) -> Option<()> {
    const WHOLE: &str = "a column has its operations";
    let (mut edges, mut works) = (&route.edges[mark.edges..], &route.works[mark.works..]);
    let (mut waits, mut open, mut starts) = (&route.waits[..], None, Vec::new());
    starts.reserve(if waits.is_empty() { 0 } else { BATCH_ROWS });
    for &column in &route.columns[mark.columns..until] {
        let mut edges = |count| edges.split_off(..count as usize).expect(WHOLE);
        let mut lengths = |count| lengths.at(lengths.column(&mut next, count));
        let own = match column {
            Column::Waits(count) => {
                let own = waits.split_off(..count as usize).expect(WHOLE);
                starts.clear();
                for wait in own {
                    starts.push(bundles[wait.bundle as usize].clock);
                }
                open = Some((own, lengths(count)));
                continue;
            }
            Column::Edges(count) => Operations::Edges(edges(count), lengths(count)),
            Column::Join(count) => Operations::Join(edges(count)),
            Column::Works(count) => {
                Operations::Works(works.split_off(..count as usize).expect(WHOLE), lengths(count))
            }
        };
        own.prefetch(AHEAD_OPERATIONS);
        kernel::run::<V>(own, &route.places, (bundles, ring), &mut noise)?;
        if let Some((waits, events)) = open.take() {
            let (bundles, noise) = ((&mut *bundles, origins), (noise.0, &mut *noise.1));
            V::apart(
                #[inline(always)]
                || draws::end_waits::<V>((waits, events, &starts), bundles, noise),
            );
        }
    }
    Some(())
}
