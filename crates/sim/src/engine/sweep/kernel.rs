//! Runs a window's columns for the clocks alone. This is all that servers may have to do one after the other.
//!
//! Waits end as [`causes`](crate::engine::causes) says and work as [`noise`] does, as in the engine.

use std::hint::cold_path;

use ripplecast_tile::program::{LANES, Mask};

use super::lengths::{Strided, by_width};
use super::route::{Edge, FIRST_PLACE, Work};
use crate::engine::causes::after_edge;
use crate::noise::{self, Detours, Pattern};
use crate::span::latest_ns;
use crate::vector::{Lanes, Vector, Word, prefetch};

#[derive(Clone, Copy, Debug)]
pub(super) struct Bundle<W> {
    pub clock: Lanes<W>,
    /// Work that ends by then meets no detour, and fits the lanes.
    pub quiet_ns: Lanes<W>,
}

/// The latest of a window's values. Its size is a power of two, and its first row follows it again.
pub(super) struct Ring<'a, W> {
    values: &'a mut [W],
    last: u32,
}

impl<'a, W: Word> Ring<'a, W> {
    /// The memory of one that reaches so far back.
    pub fn rows(reach: u32) -> usize {
        (reach as usize + 2 * LANES).next_power_of_two() / LANES + 1
    }

    #[inline(always)]
    pub fn new(reach: u32, values: &'a mut [W]) -> Self {
        Self { values, last: ((Self::rows(reach) - 1) * LANES - 1) as u32 }
    }

    /// Takes the values that a window begins with, from one of their rows on.
    #[inline(always)]
    pub fn enter(&mut self, first: usize, values: &[W]) {
        for (row, at) in values.as_chunks().0.iter().zip(first..) {
            self.post(FIRST_PLACE + (at * LANES) as u32, Lanes(*row));
        }
    }

    /// The same, in a form in which no place needs a check of its own.
    #[inline(always)]
    fn checked(&mut self) -> Ring<'_, W> {
        Ring { values: &mut self.values[..self.last as usize + 1 + LANES], last: self.last }
    }

    #[inline(always)]
    fn at(&mut self, place: u32) -> &mut [W; LANES] {
        let at = (place & self.last) as usize;
        self.values[at..at + LANES].as_mut_array().expect("it is a row")
    }

    #[inline(always)]
    pub fn get(&self, place: u32) -> W {
        self.values[(place & self.last) as usize]
    }

    /// The place is the first of a row.
    #[inline(always)]
    pub fn post(&mut self, place: u32, row: Lanes<W>) {
        *self.at(place) = row.0;
        if place & self.last == 0 {
            cold_path();
            self.values[self.last as usize + 1..][..LANES].copy_from_slice(&row.0);
        }
    }

    #[inline(always)]
    pub fn causes<V: Vector<Word = W>>(&mut self, edge: &Edge, places: &[Lanes<i32>]) -> V {
        let Edge { mask, second, starts, .. } = *edge;
        if starts[1] < Edge::ANY {
            let first = V::load(&Lanes(*self.at(starts[0])), mask);
            first.with(V::load(&Lanes(*self.at(starts[1])), mask), second)
        } else if starts[1] == Edge::ONE {
            V::splat(self.get(starts[0]).into())
        } else {
            prefetch(places, starts[0] as usize + 8, 64);
            let places = V::Narrow::load(&places[starts[0] as usize], mask);
            V::look_up(self.values, places & V::Narrow::splat(self.last.into()), mask)
        }
    }
}

/// Memory with a row to spare, from where rows lie within cache lines.
pub(super) fn aligned<W>(memory: &mut [W]) -> &mut [W] {
    let skipped = memory.as_ptr().align_offset(align_of::<Lanes<W>>()).min(LANES);
    &mut memory[skipped..]
}

/// A column, or a part of one.
#[derive(Clone, Copy)]
pub(super) enum Operations<'a> {
    Edges(&'a [Edge], Strided<'a>),
    Join(&'a [Edge]),
    Works(&'a [Work], Strided<'a>),
}

impl Operations<'_> {
    /// Asks for as much memory as they have, about so many operations further on.
    #[inline(always)]
    pub fn prefetch(&self, ahead: usize) {
        match *self {
            Self::Edges(edges, costs) => {
                prefetch(edges, ahead, size_of_val(edges));
                costs.prefetch(edges.len(), ahead);
            }
            Self::Works(works, lengths) => {
                prefetch(works, ahead, size_of_val(works));
                lengths.prefetch(works.len(), ahead);
            }
            Self::Join(_) => {}
        }
    }
}

/// The patterns, each bundle's detours by source, and the lanes' zero on the segment's clock.
pub(super) type Noise<'a, W> = (&'a [Pattern], &'a mut [Detours<W>], i64);
type Values<'a, 'r, W> = (&'a mut [Bundle<W>], &'a mut Ring<'r, W>);

/// `None` if a time outgrows the lanes.
#[inline(always)]
pub(super) fn run<V: Vector>(
    operations: Operations<'_>,
    places: &[Lanes<i32>],
    (bundles, ring): Values<'_, '_, V::Word>,
    noise: &mut Noise<'_, V::Word>,
) -> Option<()> {
    let ring = &mut ring.checked();
    match operations {
        Operations::Edges(edges, costs) => by_width!(costs.width, WIDTH => {
            wait::<V, WIDTH>((edges, costs), places, (bundles, ring))
        }),
        Operations::Join(edges) => {
            let mut latest = V::splat(V::Word::MIN);
            for edge in edges {
                latest = latest.with(latest.max(ring.causes(edge, places)), edge.mask);
            }
            ring.post(edges[0].bundle, Lanes::splat(latest.greatest(Mask::MAX)));
        }
        Operations::Works(works, lengths) => {
            let late = by_width!(lengths.width, WIDTH => {
                work_quietly::<V, WIDTH>((works, lengths), (bundles, ring))
            });
            if late != 0 {
                let values = (bundles, &mut ring.checked());
                return V::apart(
                    #[inline(always)]
                    move || interrupt::<V>((works, lengths), late, values, noise),
                );
            }
        }
    }
    Some(())
}

#[inline(always)]
fn wait<V: Vector, const WIDTH: usize>(
    (edges, costs): (&[Edge], Strided<'_>),
    places: &[Lanes<i32>],
    (bundles, ring): Values<'_, '_, V::Word>,
) {
    for (at, edge) in edges.iter().enumerate() {
        let clock = &mut bundles[edge.bundle as usize].clock;
        let (start, cause) = (V::load(clock, Mask::MAX), ring.causes(edge, places));
        let ready = after_edge(start, cause, costs.get::<V, WIDTH>(at));
        *clock = start.with(ready, edge.mask).lanes();
    }
}

/// Does works as if there were no noise. Gives a bit for each that may meet some, the last's lowest.
#[inline(always)]
fn work_quietly<V: Vector, const WIDTH: usize>(
    (works, lengths): (&[Work], Strided<'_>),
    (bundles, ring): Values<'_, '_, V::Word>,
) -> u64 {
    let mut late = 0;
    for (at, &Work { bundle, place, mask, .. }) in works.iter().enumerate() {
        let Bundle { clock, quiet_ns } = &mut bundles[bundle as usize];
        let start = V::load(clock, Mask::MAX);
        let end = start.with(start + lengths.get::<V, WIDTH>(at), mask);
        late = 2 * late + u64::from(V::load(quiet_ns, Mask::MAX).less(end, mask) != 0);
        *clock = end.lanes();
        if place != 0 {
            ring.post(place, end.lanes());
        }
    }
    late
}

/// Adds their detours to the works that are `late`, unless that outgrows the lanes.
#[inline(always)]
fn interrupt<V: Vector>(
    (works, lengths): (&[Work], Strided<'_>),
    mut late: u64,
    (bundles, ring): Values<'_, '_, V::Word>,
    (patterns, detours, zero_ns): &mut Noise<'_, V::Word>,
) -> Option<()> {
    let place_of = |bits: u64| works.len() - 1 - bits.trailing_zeros() as usize;
    // A bundle's detours have long left the cache, so all are asked for at once.
    let mut unasked = late;
    while unasked != 0 {
        let first = works[place_of(unasked)].bundle as usize * patterns.len();
        prefetch(detours, first, size_of::<Detours<V::Word>>());
        unasked &= unasked - 1;
    }
    while late != 0 {
        let at = place_of(late);
        late &= late - 1;
        let Work { bundle, place, mask, waited, noise: active } = works[at];
        let Bundle { clock, quiet_ns } = &mut bundles[bundle as usize];
        let own = &mut detours[bundle as usize * patterns.len()..][..patterns.len()];
        let mut end = V::load(clock, Mask::MAX);
        let start = end - by_width!(lengths.width, WIDTH => lengths.get::<V, WIDTH>(at)).only(mask);
        if let busy @ 1.. = start.less(end, mask) | waited {
            end = noise::finish((patterns, &mut *own, *zero_ns), active, [start, end], busy);
        }
        if V::Word::BITS < 64 && V::splat(latest_ns::<V::Word>()).less(end, mask) != 0 {
            return None;
        }
        (*clock, *quiet_ns) = (end.lanes(), noise::quiet_ns::<V>(own, Mask::MAX).lanes());
        if place != 0 {
            ring.post(place, end.lanes());
        }
    }
    Some(())
}
