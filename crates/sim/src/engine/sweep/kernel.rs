//! Executes a window's operations. This is all that a relay's servers do one after the other.
//!
//! Waits end as [`causes`](crate::engine::causes) says and work as [`noise`] does, as in the engine.

use std::hint::cold_path;

use ripplecast_tile::program::{LANES, Mask};

use super::ops::{FIRST_PLACE, Lengths, Op, Window};
use crate::engine::causes::after_edge;
use crate::noise::{self, Detours, Pattern};
use crate::span::latest_ns;
use crate::vector::{Lanes, Vector, Word, prefetch};

/// How far ahead of an operation the memory of each list is asked for.
const AHEAD_BYTES: usize = 2048;

#[derive(Clone, Copy)]
pub(super) struct Bundle<W> {
    pub clock: Lanes<W>,
    /// Work that ends by then meets no detour, and fits the lanes.
    pub quiet_ns: Lanes<W>,
}

/// The latest of a window's values. Its size is a power of two, and its first row follows it again.
pub(super) struct Ring<'a, W> {
    values: &'a mut [W],
    last: u32,
    /// The place of the next post.
    head: u32,
}

impl<'a, W: Word> Ring<'a, W> {
    /// The memory that a window's takes.
    pub fn words(window: &Window) -> usize {
        (window.reach as usize + 2 * LANES).next_power_of_two() + LANES
    }

    pub fn new(window: &Window, memory: &'a mut [W]) -> Self {
        let values = &mut memory[..Self::words(window)];
        Self { last: (values.len() - LANES - 1) as u32, values, head: FIRST_PLACE }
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

    #[inline(always)]
    pub fn post(&mut self, row: Lanes<W>) {
        *self.at(self.head) = row.0;
        if self.head & self.last == 0 {
            cold_path();
            *self.values.last_chunk_mut().expect("it has rows") = row.0;
        }
        self.head += LANES as u32;
    }
}

/// The patterns, each bundle's detours by source, and the lanes' zero on the segment's clock.
type Noise<'a, W> = (&'a [Pattern], &'a mut [Detours<W>], i64);

struct Kernel<'a, 'm, 'r, V: Vector> {
    ops: &'a [Op],
    lengths: Lengths<'a>,
    places: &'a [Lanes<i32>],
    ring: Ring<'r, V::Word>,
    /// With one more, for joins.
    bundles: &'m mut [Bundle<V::Word>],
    /// The bundle that it has turned to, whose lanes these are.
    at: usize,
    clock: V,
    quiet_ns: V,
}

/// `None` if a time outgrows the lanes.
#[inline(always)]
pub(super) fn run<'r, V: Vector>(
    window: &Window,
    (bundles, ring): (&mut [Bundle<V::Word>], Ring<'r, V::Word>),
    mut noise: Noise<'_, V::Word>,
) -> Option<Ring<'r, V::Word>> {
    let (ops, lengths, places) = (&window.ops[..], window.lengths(), &window.places[..]);
    let (at, clock, quiet_ns) = (bundles.len() - 1, V::splat(0), V::splat(0));
    let mut kernel = Kernel { ops, lengths, places, ring, bundles, at, clock, quiet_ns };
    loop {
        // This loop calls nothing, and so stays in registers.
        let outer = &mut kernel;
        V::apart(
            #[inline(always)]
            move || {
                let ring = Ring { values: &mut *outer.ring.values, ..outer.ring };
                let Kernel { ops, lengths, places, at, clock, quiet_ns, .. } = *outer;
                let bundles = &mut *outer.bundles;
                let mut own = Kernel { ops, lengths, places, ring, bundles, at, clock, quiet_ns };
                while own.step::<false>(&mut (&[], &mut [], 0)).is_some() {}
                (outer.ops, outer.lengths, outer.places) = (own.ops, own.lengths, own.places);
                (outer.ring.head, outer.at) = (own.ring.head, own.at);
                (outer.clock, outer.quiet_ns) = (own.clock, own.quiet_ns);
            },
        );
        if kernel.ops.is_empty() {
            kernel.bundles[kernel.at].clock = kernel.clock.lanes();
            return Some(kernel.ring);
        }
        kernel.step::<true>(&mut noise)?;
    }
}

impl<V: Vector> Kernel<'_, '_, '_, V> {
    /// Does the next operation. Unless it may do what is `RARE`, it stops before any that has exact
    /// lengths or may meet a detour.
    #[inline(always)]
    fn step<const RARE: bool>(&mut self, noise: &mut Noise<'_, V::Word>) -> Option<()> {
        let (op, rest) = self.ops.split_first()?;
        match *op {
            Op::Row { bundle } => {
                prefetch(rest, AHEAD_BYTES / size_of::<Op>(), 192);
                prefetch(self.lengths.bits, AHEAD_BYTES, 128);
                self.bundles[self.at].clock = self.clock.lanes();
                self.at = bundle as usize;
                self.clock = V::load(&self.bundles[self.at].clock, Mask::MAX);
                self.quiet_ns = V::load(&self.bundles[self.at].quiet_ns, Mask::MAX);
            }
            Op::Join => {
                self.bundles[self.at].clock = self.clock.lanes();
                (self.at, self.clock) = (self.bundles.len() - 1, V::splat(V::Word::MIN));
            }
            Op::Runs { width, mask, base, second, starts } => {
                let cost_ns = self.lengths.take::<V, RARE>((width, base.into()), mask)?;
                let first = V::load(&Lanes(*self.ring.at(starts[0])), mask);
                let time = first.with(V::load(&Lanes(*self.ring.at(starts[1])), mask), second);
                self.wait(time, cost_ns, mask);
            }
            Op::One { width, mask, base, place } => {
                let cost_ns = self.lengths.take::<V, RARE>((width, base.into()), mask)?;
                self.wait(V::splat(self.ring.get(place).into()), cost_ns, mask);
            }
            Op::Any { width, mask, base } => {
                let cost_ns = self.lengths.take::<V, RARE>((width, base.into()), mask)?;
                prefetch(self.places, AHEAD_BYTES / size_of::<Lanes<i32>>(), 64);
                let places = V::Narrow::load(self.places.split_off_first()?, mask);
                let places = places & V::Narrow::splat(self.ring.last.into());
                self.wait(V::look_up(self.ring.values, places, mask), cost_ns, mask);
            }
            Op::Work { width, posts, mask, waited, base, noise: active } => {
                let mut lengths = self.lengths;
                let mut end = self.clock + lengths.take::<V, RARE>((width, base), mask)?;
                if self.quiet_ns.less(end, mask) != 0 {
                    let busy =
                        if RARE { self.clock.less(end, mask) | waited } else { return None };
                    end = self.interrupted((noise, active), end, busy)?;
                }
                (self.clock, self.lengths) = (end, lengths);
                if posts {
                    self.ring.post(end.lanes());
                }
            }
            Op::Post => self.ring.post(self.clock.lanes()),
            Op::PostLatest => self.ring.post(Lanes::splat(self.clock.greatest(Mask::MAX))),
        }
        self.ops = rest;
        Some(())
    }

    #[inline(always)]
    fn wait(&mut self, cause: V, cost_ns: V, mask: Mask) {
        self.clock = self.clock.with(after_edge(self.clock, cause, cost_ns), mask);
    }

    /// When some lanes' work ends with its detours, unless that outgrows the lanes.
    #[inline(always)]
    fn interrupted(
        &mut self,
        ((patterns, detours, zero_ns), active): (&mut Noise<'_, V::Word>, u32),
        mut end: V,
        mask: Mask,
    ) -> Option<V> {
        let own = &mut detours[self.at * patterns.len()..][..patterns.len()];
        if mask != 0 {
            end = noise::finish((patterns, &mut *own, *zero_ns), active, [self.clock, end], mask);
        }
        self.quiet_ns = noise::quiet_ns(own, Mask::MAX);
        self.bundles[self.at].quiet_ns = self.quiet_ns.lanes();
        let fits = V::Word::BITS == 64 || V::splat(latest_ns::<V::Word>()).less(end, mask) == 0;
        fits.then_some(end)
    }
}
