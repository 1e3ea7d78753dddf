//! Sweeps a slab as its start comes in, a [strip](super::strips) at a time, and so ends the first strips
//! long before the last. The next slab can then begin on those, on another core.
//!
//! Each operation has a *phase*: the last strip that it depends on, through any clock or value or the
//! memory of one. Phases run in order, and within each the route's order holds. No work is repeated.

use std::ops::Range;

use ripplecast_tile::program::LANES;

use super::boundary::lanes;
use super::clocks::Memory;
use super::kernel::{self, Operations, Ring};
use super::lengths::Layout;
use super::route::{Column, FIRST_PLACE, Route};
use super::unpack::{Course, Window};
use crate::engine::state::ShardState;
use crate::noise::Pattern;
use crate::span::{self, EDGE_NS};
use crate::vector::{Vector, Vectorised, Word};
use crate::{Model, stop};

/// A wavefront is slower than a plain sweep, and of no use with a longer lag than this.
const MOST_LAG: f64 = 0.75;
/// Windows share the memory for their values if the lag is still under this.
const GOOD_LAG: f64 = 0.55;
/// The memory of the span that is so far ahead is asked for.
const AHEAD_SPANS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    /// Puts rows of the values that a window begins with in their places.
    Enter,
    Edges,
    Join,
    Works,
    /// Collects rows of those that it hands on.
    Carry,
}

/// Neighbouring operations of one column and phase.
#[derive(Clone, Copy, Debug)]
struct Span {
    kind: Kind,
    window: u32,
    first: u32,
    count: u32,
    lengths: Layout,
}

#[derive(Debug)]
struct Order {
    phases: Vec<Vec<Span>>,
    /// By shard, the phase that ends it.
    ends: Vec<u8>,
    /// By window: the first row of its values, and of those that it begins with. The latter has two more.
    values: Vec<usize>,
    carried: Vec<usize>,
    /// The share of the work that is done before the next slab, if it is alike, can go on without a pause.
    lag: f64,
}

/// Finds the phases.
struct Phases<'a> {
    order: &'a mut Order,
    /// By bundle; by row of values, of its post and of the last to use it; and by carried row.
    clocks: Vec<u8>,
    posted: Vec<u8>,
    used: Vec<u8>,
    carried: Vec<u8>,
    /// The operation before, and its phase, if the next is in the same column.
    open: Option<(Span, u8)>,
}

impl Phases<'_> {
    #[inline(always)]
    fn add(&mut self, column: Span, at: usize, phase: u8) {
        match &mut self.open {
            Some((span, own)) if *own == phase => span.count += 1,
            _ => {
                self.close();
                let (first, lengths) = (column.first + at as u32, column.lengths.from(at));
                self.open = Some((Span { first, count: 1, lengths, ..column }, phase));
            }
        }
    }

    fn close(&mut self) {
        if let Some((span, phase)) = self.open.take() {
            self.order.phases[usize::from(phase)].push(span);
        }
    }

    /// The phase of an operation that reads some rows, and cannot come before `phase`.
    #[inline(always)]
    fn read(&mut self, mut phase: u8, rows: impl Fn(&mut dyn FnMut(usize))) -> u8 {
        rows(&mut |row| phase = phase.max(self.posted.get(row).copied().unwrap_or(0)));
        rows(&mut |row| self.used.get_mut(row).into_iter().for_each(|it| *it = phase.max(*it)));
        phase
    }

    #[inline(always)]
    fn post(&mut self, phase: u8, row: usize) -> u8 {
        let phase = phase.max(self.used[row]);
        (self.posted[row], self.used[row]) = (phase, phase);
        phase
    }

    fn window(&mut self, at: usize, Window { route, lengths, .. }: &Window) {
        let (base, [entering, leaving]) =
            (self.order.values[at], [at, at + 1].map(|at| self.order.carried[at]));
        let row_of = |place: u32| base + place as usize / LANES;
        let mut column = Span {
            kind: Kind::Enter,
            window: at as u32,
            first: 0,
            count: 0,
            lengths: Layout::default(),
        };
        for row in 0..leaving - entering {
            let phase = self.post(self.carried[entering + row], row_of(FIRST_PLACE) + row);
            self.add(column, row, phase);
        }
        let (mut edges, mut works, mut next) = (0, 0, 0);
        for &own in &route.columns {
            self.close();
            match own {
                Column::Edges(count) => {
                    let (lengths, first) = (lengths.column(&mut next, count), edges);
                    (column, edges) =
                        (Span { kind: Kind::Edges, first, lengths, ..column }, first + count);
                    for (at, edge) in route.edges[first as usize..edges as usize].iter().enumerate()
                    {
                        let phase = self.read(self.clocks[edge.bundle as usize], |each| {
                            edge.each_row(&route.places, |row| each(base + row))
                        });
                        self.clocks[edge.bundle as usize] = phase;
                        self.add(column, at, phase);
                    }
                }
                Column::Waits(_) => unreachable!("noise that is drawn from waits is swept in full"),
                Column::Join(count) => {
                    let own = &route.edges[edges as usize..][..count as usize];
                    let row = row_of(own[0].bundle);
                    let phase = self.read(self.used[row], |each| {
                        own.iter().for_each(|it| it.each_row(&route.places, |row| each(base + row)))
                    });
                    let span = Span { kind: Kind::Join, first: edges, count, ..column };
                    (self.open, edges) = (Some((span, self.post(phase, row))), edges + count);
                }
                Column::Works(count) => {
                    let (lengths, first) = (lengths.column(&mut next, count), works);
                    (column, works) =
                        (Span { kind: Kind::Works, first, lengths, ..column }, first + count);
                    for (at, work) in route.works[first as usize..works as usize].iter().enumerate()
                    {
                        let mut phase = self.clocks[work.bundle as usize];
                        if work.place != 0 {
                            phase = self.post(phase, row_of(work.place));
                            self.clocks[work.bundle as usize] = phase;
                        }
                        self.add(column, at, phase);
                    }
                }
            }
        }
        self.close();
        for (row, places) in route.carry.chunks(LANES).enumerate() {
            let phase = self.read(0, |each| places.iter().for_each(|&place| each(row_of(place))));
            self.carried[leaving + row] = phase;
            self.add(Span { kind: Kind::Carry, first: 0, ..column }, row, phase);
        }
        self.close();
    }
}

impl Order {
    /// `None` if the last strip holds up the first within half of the slab.
    fn new(
        Course { windows, boundary, .. }: &Course,
        strips: &[Vec<usize>],
        shares: bool,
    ) -> Option<Self> {
        let (mut values, mut carried, mut rows) =
            (vec![0], vec![0, boundary.entered.len() / LANES], 0);
        for (at, Window { route, .. }) in windows.iter().enumerate() {
            rows = rows.max(values[at] + route.values as usize / LANES);
            values.push(if shares { 0 } else { rows });
            carried.push(carried[at + 1] + route.carry.len() / LANES);
        }
        let (phases, all_carried) = (vec![Vec::new(); strips.len()], carried[windows.len() + 1]);
        let mut order = Self { phases, ends: Vec::new(), values, carried, lag: 0. };
        let mut own = Phases {
            order: &mut order,
            clocks: vec![0; boundary.bundles.last().map_or(0, |own| own.end)],
            posted: vec![0; rows],
            used: vec![0; rows],
            carried: vec![0; all_carried],
            open: None,
        };
        let shards = || (0..).zip(strips).flat_map(|(at, own)| own.iter().map(move |&it| (at, it)));
        for (strip, shard) in shards() {
            own.clocks[boundary.bundles[shard].clone()].fill(strip);
            own.carried[boundary.entering[shard].clone()].fill(strip);
        }
        let last = strips.iter().rposition(|own| !own.is_empty()).unwrap_or(0);
        for (at, window) in windows.iter().enumerate() {
            // The last strip goes on as if others lay beyond it. Otherwise all that it holds up would
            // be one phase, which the first of those shards would have to wait for.
            let bundles = |strip: &[usize]| {
                Vec::from_iter(strip.iter().flat_map(|&it| boundary.bundles[it].clone()))
            };
            let spread =
                bundles(&strips[0]).into_iter().map(|it| own.clocks[it]).max().unwrap_or(0);
            if usize::from(spread) >= last.max(1) && 2 * at < windows.len() {
                return None;
            }
            let least = (last + usize::from(spread.saturating_sub(1))).min(strips.len() - 1) as u8;
            bundles(&strips[last])
                .into_iter()
                .for_each(|it| own.clocks[it] = own.clocks[it].max(least));
            own.window(at, window);
            stop::check();
        }
        let Phases { clocks, carried, .. } = own;
        let carried = &carried[order.carried[windows.len()]..];
        let end = |(bundles, rows): (&Range<usize>, &Range<usize>)| {
            *clocks[bundles.clone()].iter().chain(&carried[rows.clone()]).max().unwrap_or(&0)
        };
        order.ends = boundary.bundles.iter().zip(&boundary.leaving).map(end).collect();
        let mut done = vec![0.];
        for (at, spans) in order.phases.iter().enumerate() {
            done.push(done[at] + spans.iter().map(|span| f64::from(span.count)).sum::<f64>());
        }
        let lags = shards()
            .map(|(at, shard)| done[usize::from(order.ends[shard]) + 1] - done[usize::from(at)]);
        order.lag = lags.fold(0., f64::max) / done[strips.len()].max(1.);
        Some(order)
    }
}

#[derive(Debug)]
enum Width {
    Narrow(Memory<i32>),
    Wide(Memory<i64>),
}

#[derive(Debug)]
pub(super) struct Wavefront {
    order: Order,
    memory: Width,
}

impl Wavefront {
    /// `None` if the last strips hold up too much, as behind any collective of many ranks.
    pub fn new(course: &Course, strips: &[Vec<usize>]) -> Option<Self> {
        let shared = Order::new(course, strips, true);
        let lag = shared.as_ref().map_or(1., |own| own.lag);
        let apart = (lag > GOOD_LAG).then(|| Order::new(course, strips, false)).flatten();
        let order =
            apart.filter(|own| own.lag < 0.9 * lag).or(shared).filter(|own| own.lag <= MOST_LAG)?;
        // Its zero cannot follow the times, and noise may make them several times as long.
        let memory = match course.is_narrow && course.recorded_ns < EDGE_NS {
            true => Width::Narrow(order.memory(course)),
            false => Width::Wide(order.memory(course)),
        };
        Some(Self { order, memory })
    }

    pub fn lag(&self) -> f64 {
        self.order.lag
    }

    pub fn bytes(&self) -> u64 {
        let spans: usize = self.order.phases.iter().map(|own| size_of_val(&**own)).sum();
        let memory = match &self.memory {
            Width::Narrow(own) => size_of_val(&*own.ring) + size_of_val(&*own.carried),
            Width::Wide(own) => size_of_val(&*own.ring) + size_of_val(&*own.carried),
        };
        (spans + memory) as u64
    }

    /// No shard ends in a later one.
    pub fn phases(&self) -> usize {
        self.order.ends.iter().max().map_or(0, |&last| usize::from(last) + 1)
    }

    /// The phase that ends a shard.
    pub fn end_of(&self, shard: usize) -> usize {
        self.order.ends[shard].into()
    }

    /// Runs the phase of the last of `strips`. The course has their starts, and the others have run.
    pub fn run(
        &mut self,
        (model, patterns): (&Model, &[Pattern]),
        course: &Course,
        strips: &[Vec<usize>],
    ) {
        let (mut next, Self { order, memory }) = (strips.len() - 1, self);
        while let Some(strip) = strips.get(next) {
            let phase = Phase { order, course, patterns, number: next, strip, memory };
            next = match model.instructions.run(phase) {
                Some(()) => next + 1,
                None => {
                    *memory = Width::Wide(order.memory(course));
                    0
                }
            };
        }
    }

    /// The phase that ends the shard has run.
    pub fn take_end(&self, course: &mut Course, shard: usize) -> ShardState {
        let first = self.order.carried[course.windows.len()] * LANES;
        match &self.memory {
            Width::Narrow(memory) => memory.take_end(course, shard, (first, &[])),
            Width::Wide(memory) => memory.take_end(course, shard, (first, &[])),
        }
    }
}

impl Order {
    fn memory<W: Word>(&self, course: &Course) -> Memory<W> {
        let rows =
            |(first, window): (&usize, &Window)| first + Ring::<W>::rows(window.route.values);
        let rows = self.values.iter().zip(&course.windows).map(rows).max().unwrap_or(0);
        let mut memory = Memory::default();
        memory.begin((rows, course.lanes.len()), &course.detours);
        memory.carried.resize(self.carried[self.carried.len() - 1] * LANES, W::cut(1));
        memory
    }
}

struct Phase<'a> {
    order: &'a Order,
    course: &'a Course,
    patterns: &'a [Pattern],
    number: usize,
    strip: &'a [usize],
    memory: &'a mut Width,
}

impl Vectorised for Phase<'_> {
    /// `None` if a time outgrows the lanes.
    type Output = Option<()>;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Option<()> {
        let Self { order, course, patterns, number, strip, memory } = self;
        let own = ((order, number, strip), course, patterns);
        match memory {
            Width::Narrow(memory) => run::<V::Narrow>(own, memory),
            Width::Wide(memory) => run::<V>(own, memory),
        }
    }
}

type Setting<'a> = ((&'a Order, usize, &'a [usize]), &'a Course, &'a [Pattern]);

#[inline(always)]
fn run<V: Vector>(
    ((order, number, strip), course, patterns): Setting<'_>,
    memory: &mut Memory<V::Word>,
) -> Option<()> {
    let starts = &course.boundary.starts;
    if number == 0 {
        // Other strips may be behind this one, or ahead.
        memory.zero_ns = starts[strip[0]].bounds_ns().0 + EDGE_NS;
        memory.move_zero::<V>(0);
    }
    for &shard in strip {
        let (first_ns, last_ns) = starts[shard].bounds_ns();
        let holds = |ns: i64| span::holds::<V::Word>(ns.wrapping_sub(memory.zero_ns));
        (holds(first_ns) && holds(last_ns)).then_some(())?;
        memory.take_start(&course.boundary, shard);
    }
    let (Memory { bundles, detours, ring, carried, zero_ns }, spans) =
        (memory, &order.phases[number]);
    let (values, mut noise) = (kernel::aligned(ring), (patterns, &mut detours[..], *zero_ns));
    for (at, span) in spans.iter().enumerate() {
        if let Some(later) = spans.get(at + AHEAD_SPANS) {
            later.operations(course).inspect(|own| own.prefetch(0));
        }
        let (window, rows) =
            (span.window as usize, span.first as usize..(span.first + span.count) as usize);
        let route: &Route = &course.windows[window].route;
        let ring = &mut Ring::new(route.values, &mut values[order.values[window] * LANES..]);
        if let Some(own) = span.operations(course) {
            kernel::run::<V>(own, &route.places, (bundles, ring), &mut noise)?;
        } else if span.kind == Kind::Enter {
            let own = &carried[order.carried[window] * LANES..][lanes(&rows)];
            ring.enter(rows.start, own);
        } else {
            let own = &mut carried[order.carried[window + 1] * LANES..][lanes(&rows)];
            own.iter_mut().zip(&route.carry[lanes(&rows)]).for_each(|(to, &it)| *to = ring.get(it));
        }
    }
    stop::check();
    Some(())
}

impl Span {
    #[inline(always)]
    fn operations<'a>(&self, course: &'a Course) -> Option<Operations<'a>> {
        let Window { route, lengths, .. } = &course.windows[self.window as usize];
        let own = self.first as usize..(self.first + self.count) as usize;
        match self.kind {
            Kind::Edges => Some(Operations::Edges(&route.edges[own], lengths.at(self.lengths))),
            Kind::Join => Some(Operations::Join(&route.edges[own])),
            Kind::Works => Some(Operations::Works(&route.works[own], lengths.at(self.lengths))),
            Kind::Enter | Kind::Carry => None,
        }
    }
}
