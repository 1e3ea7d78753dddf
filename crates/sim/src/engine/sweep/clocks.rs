//! Sweeps one variant of a slab. This is all that a run's servers must do one after the other.
//!
//! Waits end as [`causes`](crate::engine::causes) says and work as [`noise`] does, as in the kernel.
//! It goes in lanes of 32 bits if the slab's times [fit](crate::span), and otherwise of 64.

use std::hint::cold_path;

use ripplecast_tile::program::{LANES, Mask};
use ripplecast_trace::Nanos;

use super::ops::{FIRST_PLACE, Op, Window};
use super::rounding;
use super::unpack::Course;
use crate::effects::HALF;
use crate::engine::SimError;
use crate::engine::causes::after_edge;
use crate::engine::state::{STALE, ShardState};
use crate::model::Rules;
use crate::noise::{self, Detours, Pattern};
use crate::span::{self, FIRST_NS, latest_ns};
use crate::vector::{Lanes, Vector, Vectorised, Word, prefetch};
use crate::{Model, stop};

/// How far ahead of an operation the memory of each list is asked for.
const AHEAD_BYTES: usize = 2048;

/// Each shard's state after the slab, from that before it.
pub(super) fn sweep(
    model: &Model,
    rules: &Rules,
    course: &mut Course,
    starts: &[ShardState],
) -> Result<Vec<ShardState>, SimError> {
    let fits = |((start, end), &entering): ((&ShardState, &ShardState), &usize)| {
        (start.clocks.len(), start.carried.len()) == (end.clocks.len(), entering)
    };
    if !starts.iter().zip(&course.states).zip(&course.entering).all(fits) {
        return Err(STALE);
    }
    let mut began = Vec::new();
    if !course.pieces.is_empty() || course.unrounded.iter().any(|&lanes| lanes != 0) {
        for ShardState { clocks, fractions, .. } in starts {
            let of = |track: usize| fractions.get(track).copied().unwrap_or(HALF);
            let bundle = |first: usize| std::array::from_fn(|lane| of(first + lane));
            began.extend((0..clocks.len()).step_by(LANES).map(bundle));
        }
        rounding::correct(&std::mem::take(&mut course.pieces), &mut course.windows, &began);
    }
    let Swept { clocks, noted, carried } =
        model.instructions.run(Sweep { patterns: &rules.patterns, course, starts });
    let entered = Vec::from_iter(starts.iter().flat_map(|start| &start.carried).copied());
    let arrivals = course.origins.arrivals(&entered, [&noted, &carried]);
    let (mut ends, mut arrivals, mut first) = (std::mem::take(&mut course.states), &*arrivals, 0);
    for ShardState { clocks: own, fractions, carried, detours, .. } in &mut ends {
        let tracks = own.len();
        own.copy_from_slice(&clocks[first * LANES..][..tracks]);
        let values = arrivals.split_off(..carried.len()).ok_or(STALE)?;
        carried.copy_from_slice(values);
        detours.clear();
        let unrounded = &course.unrounded[first..][..tracks.div_ceil(LANES)];
        if unrounded.iter().any(|&lanes| lanes != 0) {
            fractions.resize(tracks, HALF);
            for (track, fraction) in fractions.iter_mut().enumerate() {
                let (bundle, lane) = (track / LANES, track % LANES);
                if unrounded[bundle] >> lane & 1 == 1 {
                    *fraction = rounding::fraction(*fraction, began[first + bundle][lane]);
                }
            }
            if fractions.iter().all(|&fraction| fraction == HALF) {
                fractions.clear();
            }
        }
        first += unrounded.len();
    }
    Ok(ends)
}

#[derive(Clone, Copy)]
struct Sweep<'a> {
    patterns: &'a [Pattern],
    course: &'a Course,
    starts: &'a [ShardState],
}

/// Times on the segment's clock.
struct Swept {
    /// For each lane of each bundle.
    clocks: Vec<Nanos>,
    noted: Vec<Nanos>,
    carried: Vec<Nanos>,
}

impl Vectorised for Sweep<'_> {
    type Output = Swept;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Swept {
        let bounds = self.starts.iter().map(ShardState::bounds_ns);
        let (first_ns, last_ns) =
            bounds.fold((i64::MAX, i64::MIN), |all, own| (all.0.min(own.0), all.1.max(own.1)));
        let zero_ns = first_ns.wrapping_sub(FIRST_NS);
        let is_narrow = self.course.is_narrow && span::holds::<i32>(last_ns.wrapping_sub(zero_ns));
        let narrow = if is_narrow { self.all::<V::Narrow>(zero_ns) } else { None };
        match narrow {
            Some(swept) => swept,
            None => self.all::<V>(zero_ns).expect("any time fits 64 bits"),
        }
    }
}

#[derive(Clone, Copy)]
struct Bundle<W> {
    clock: Lanes<W>,
    /// Work that ends by then meets no detour, and fits the lanes.
    quiet_ns: Lanes<W>,
}

struct Clocks<'a, W> {
    patterns: &'a [Pattern],
    /// With one more, for joins.
    bundles: Vec<Bundle<W>>,
    detours: Vec<Detours<W>>,
    zero_ns: i64,
}

/// The latest of a window's values. Its size is a power of two, and its first row follows it again.
struct Ring<'a, W> {
    values: &'a mut [W],
    last: usize,
}

impl<W: Word> Ring<'_, W> {
    #[inline(always)]
    fn row(&self, place: u32) -> Lanes<W> {
        Lanes(*self.values[place as usize & self.last..].first_chunk().expect("a row follows"))
    }

    #[inline(always)]
    fn get(&self, place: u32) -> W {
        self.values[place as usize & self.last]
    }

    #[inline(always)]
    fn post(&mut self, head: &mut usize, row: Lanes<W>) {
        let at = *head & self.last;
        self.values[at..at + LANES].copy_from_slice(&row.0);
        if at == 0 {
            cold_path();
            self.values[self.last + 1..][..LANES].copy_from_slice(&row.0);
        }
        *head += LANES;
    }
}

impl Sweep<'_> {
    /// `None` if a time outgrows the lanes.
    #[inline(always)]
    fn all<V: Vector>(&self, zero_ns: i64) -> Option<Swept> {
        let (Self { patterns, course, starts }, sources) = (*self, self.patterns.len());
        let in_lanes = |time: &Nanos| time.0.wrapping_sub(zero_ns);
        let on_clock = |ns: V::Word| Nanos(zero_ns.wrapping_add(ns.into()));
        let detours = Vec::from_iter(course.detours.iter().map(|own| own.moved(0)));
        let mut bundles = Vec::with_capacity(course.unrounded.len() + 1);
        for clocks in starts.iter().flat_map(|start| start.clocks.chunks(LANES)) {
            let own = &detours[bundles.len() * sources..][..sources];
            let quiet_ns = noise::quiet_ns::<V>(own, Mask::MAX).lanes();
            bundles.push(Bundle { clock: Lanes::of_first(clocks, in_lanes), quiet_ns });
        }
        bundles.push(Bundle { clock: Lanes::splat(0), quiet_ns: Lanes::splat(0) });
        let mut clocks = Clocks { patterns, bundles, detours, zero_ns };
        let entered = starts.iter().flat_map(|start| &start.carried);
        let mut carried = Vec::from_iter(entered.map(|own| V::Word::cut(in_lanes(&own.time))));
        let size = |window: &Window| (window.reach as usize + 2 * LANES).next_power_of_two();
        let largest = course.windows.iter().map(size).max().unwrap_or(0);
        let (mut memory, mut noted) = (vec![V::Word::default(); largest + 2 * LANES], Vec::new());
        let skipped = memory.as_ptr().align_offset(align_of::<Lanes<V::Word>>()).min(LANES);
        for window in &course.windows {
            let values = &mut memory[skipped..][..size(window) + LANES];
            let (mut ring, mut head) =
                (Ring { values, last: size(window) - 1 }, FIRST_PLACE as usize);
            for row in carried.chunks(LANES) {
                ring.post(&mut head, Lanes::of_first(row, |&ns| ns.into()));
            }
            let (own, values) = (&mut clocks, Ring { values: &mut *ring.values, last: ring.last });
            V::apart(
                #[inline(always)]
                move || own.window::<V>(window, values, head),
            )?;
            carried.clear();
            carried.extend(window.carry.iter().map(|&place| ring.get(place)));
            noted.extend(window.noted.iter().map(|&place| on_clock(ring.get(place))));
            stop::check();
        }
        Some(Swept {
            clocks: clocks.bundles.iter().flat_map(|own| own.clock.0.map(on_clock)).collect(),
            noted,
            carried: carried.into_iter().map(on_clock).collect(),
        })
    }
}

impl<W: Word> Clocks<'_, W> {
    #[inline(always)]
    fn window<V: Vector<Word = W>>(
        &mut self,
        window: &Window,
        mut ring: Ring<'_, W>,
        mut head: usize,
    ) -> Option<()> {
        let Self { patterns, ref mut bundles, ref mut detours, zero_ns } = *self;
        let (bundles, never) = (&mut bundles[..], V::splat(W::MIN));
        let (mut lengths, mut places, none) =
            (window.lengths(), &window.places[..], bundles.len() - 1);
        let (mut at, mut clock, mut quiet_ns) = (none, never, never);
        for op in &window.ops {
            match *op {
                Op::Row { bundle } => {
                    prefetch(std::slice::from_ref(op), AHEAD_BYTES / size_of::<Op>(), 128);
                    prefetch(lengths.bits, AHEAD_BYTES, 128);
                    bundles[at].clock = clock.lanes();
                    at = bundle as usize;
                    clock = V::load(&bundles[at].clock, Mask::MAX);
                    quiet_ns = V::load(&bundles[at].quiet_ns, Mask::MAX);
                }
                Op::Join => {
                    bundles[at].clock = clock.lanes();
                    (at, clock) = (none, never);
                }
                Op::Runs { width, mask, base, second, starts } => {
                    let first = V::load(&ring.row(starts[0]), mask);
                    let time = first.with(V::load(&ring.row(starts[1]), mask), second);
                    let cost_ns = lengths.take(width, base.into(), mask);
                    clock = after_edge(clock, never.with(time, mask), cost_ns);
                }
                Op::One { width, mask, base, place } => {
                    let time = V::splat(ring.get(place).into());
                    let cost_ns = lengths.take(width, base.into(), mask);
                    clock = after_edge(clock, never.with(time, mask), cost_ns);
                }
                Op::Any { width, mask, base } => {
                    prefetch(places, AHEAD_BYTES / size_of::<Lanes<i32>>(), 64);
                    let own = V::Narrow::load(places.split_off_first()?, mask);
                    let own = own & V::Narrow::splat(ring.last as i64);
                    let time = V::look_up(ring.values, own, mask);
                    let cost_ns = lengths.take(width, base.into(), mask);
                    clock = after_edge(clock, never.with(time, mask), cost_ns);
                }
                Op::Work { width, posts, mask, waited, base, noise } => {
                    let start = clock;
                    clock = clock + lengths.take(width, base, mask);
                    if quiet_ns.less(clock, mask) != 0 {
                        cold_path();
                        let own = &mut detours[at * patterns.len()..][..patterns.len()];
                        let busy = start.less(clock, mask) | waited;
                        [clock, quiet_ns] = V::apart(
                            #[inline(always)]
                            move || {
                                interrupted((patterns, own, zero_ns), noise, [start, clock], busy)
                            },
                        );
                        bundles[at].quiet_ns = quiet_ns.lanes();
                        if W::BITS < 64 && V::splat(latest_ns::<W>()).less(clock, mask) != 0 {
                            return None;
                        }
                    }
                    if posts {
                        ring.post(&mut head, clock.lanes());
                    }
                }
                Op::Post => ring.post(&mut head, clock.lanes()),
                Op::PostLatest => ring.post(&mut head, Lanes::splat(clock.greatest(Mask::MAX))),
            }
        }
        bundles[at].clock = clock.lanes();
        Some(())
    }
}

/// When some work ends with its detours, and until when the lanes then have none.
#[inline(always)]
fn interrupted<V: Vector>(
    (patterns, detours, zero_ns): (&[Pattern], &mut [Detours<V::Word>], i64),
    active: u32,
    work: [V; 2],
    mask: Mask,
) -> [V; 2] {
    let sources = (patterns, &mut *detours, zero_ns);
    let end = if mask == 0 { work[1] } else { noise::finish(sources, active, work, mask) };
    [end, noise::quiet_ns(detours, Mask::MAX)]
}
