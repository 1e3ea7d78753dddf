//! Noise that is [drawn from waits](crate::noise::Source), in a sweep.
//!
//! A batch whose ranks have such noise begins with a column of its waits, whose lengths are the numbers of their events.

use ripplecast_tile::program::{LANES, Mask};

use super::clocks::Memory;
use super::kernel::Bundle;
use super::lengths::{Strided, by_width};
use super::route::Wait;
use super::unpack::Course;
use crate::noise::{self, Detours, Draw, Pattern};
use crate::vector::{Lanes, Vector, Word, prefetch};

/// What the draws of a bundle begin from.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Origins {
    pub salt: Lanes<i32>,
    /// The event that waited last in the slab, plus that.
    pub last_event: Lanes<i32>,
    /// The lanes that enter any phase in the slab, and the first that each does.
    pub entered: Mask,
    pub first_phase: Lanes<i32>,
}

/// Some waits began at `starts`, and their bundles' clocks now show when they ended.
#[inline(always)]
pub(super) fn end_waits<V: Vector>(
    (waits, events, starts): (&[Wait], Strided<'_>, &[Lanes<V::Word>]),
    (bundles, origins): (&mut [Bundle<V::Word>], &[Origins]),
    (patterns, detours): (&[Pattern], &mut [Detours<V::Word>]),
) {
    for (at, (&Wait { bundle, mask, is_cut }, start)) in waits.iter().zip(starts).enumerate() {
        let (first, start) = (bundle as usize * patterns.len(), V::load(start, mask));
        prefetch(detours, first + 4 * patterns.len(), size_of::<Detours<V::Word>>());
        prefetch(origins, bundle as usize + 4, size_of::<Lanes<i32>>());
        let (Bundle { clock, quiet_ns }, own) =
            (&mut bundles[bundle as usize], &mut detours[first..][..patterns.len()]);
        let event = by_width!(events.width, WIDTH => events.get::<V::Narrow, WIDTH>(at));
        let event = event + V::Narrow::load(&origins[bundle as usize].salt, mask);
        for (source, own) in patterns.iter().map_while(Pattern::of_waits).zip(&mut *own) {
            match is_cut {
                true => own.enter_cut(source, start, mask),
                false => own.end_wait(source, event, [start, V::load(clock, mask)], mask),
            }
        }
        *quiet_ns = noise::quiet_ns::<V>(own, Mask::MAX).lanes();
    }
}

impl<W: Word> Memory<W> {
    /// Takes up a shard's draws, once it has that shard's clocks.
    #[inline(always)]
    pub fn take_draws<V: Vector<Word = W>>(
        &mut self,
        course: &Course,
        patterns: &[Pattern],
        shard: usize,
    ) {
        let (own, sources) = (course.boundary.bundles[shard].clone(), patterns.len());
        let (start, detours) = (
            &course.boundary.starts[shard],
            &mut self.detours[own.start * sources..own.end * sources],
        );
        Detours::restore_all(detours, sources, (&start.draws, &start.clocks, self.zero_ns));
        for (at, detours) in own.zip(detours.chunks_mut(sources)) {
            let (Bundle { clock, quiet_ns }, origins) =
                (&mut self.bundles[at], &course.origins_of_draws[at]);
            let (phases, now) = (V::Narrow::load(&origins.first_phase, 0), V::load(clock, 0));
            for (source, own) in patterns.iter().map_while(Pattern::of_waits).zip(&mut *detours) {
                own.enter_phases((source, self.zero_ns), phases, now, origins.entered);
            }
            *quiet_ns = noise::quiet_ns::<V>(detours, Mask::MAX).lanes();
        }
    }

    /// Those that a shard leaves the slab with.
    pub fn draws(&self, course: &Course, patterns: &[Pattern], shard: usize) -> Vec<Draw> {
        let own = course.boundary.bundles[shard].clone();
        let mut all = Vec::with_capacity(if course.ends_at_cut() { 0 } else { own.len() * LANES });
        let mut detours = self.detours[own.start * patterns.len()..].iter().enumerate();
        for at in own {
            let lanes = (&self.bundles[at].clock, &course.origins_of_draws[at].last_event);
            for (source, (index, own)) in
                patterns.iter().map_while(Pattern::of_waits).zip(&mut detours)
            {
                own.save((source, index), lanes, &mut all);
            }
        }
        all
    }
}
