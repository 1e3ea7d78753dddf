//! Runs a stage of a tile with the worst detours that any start could bring, and logs its steps.
//!
//! A path enters a rank's work only at a wait. So detours are charged for a whole leg, and not for
//! each piece of it.

use ripplecast_tile::program::{Code, Instruction, LANES, Mask, lanes_of};
use ripplecast_tile::{Program, Wiring};

use super::ceilings::{Log, NONE, Post, Step, Tile, Track};
use super::marks::{Marker, Marks, UNMARKED};
use crate::effects::HALF;
use crate::engine::causes::{after_edge, at_sources, cost_ns, entries};
use crate::engine::kernel::ROW_SLOTS;
use crate::engine::levels::Staged;
use crate::engine::memory::{Bundle, Memory, Width};
use crate::engine::prices::Prices;
use crate::engine::slots::Slots;
use crate::engine::tape::{Cursor, Tape};
use crate::engine::tile_run::TileRun;
use crate::model::Rules;
use crate::noise::Charges;
use crate::span::{EDGE_NS, WORK_NS, latest_ns};
use crate::vector::{Lanes, Vector, Vectorised, Word, prefetch};

/// Work that is charged more often than this is divided instead, lane by lane.
const STEPPED_CHARGES: usize = 4;
const AHEAD_ROWS: usize = 5;

/// Whether a piece of work and its stepped charges cannot wrap lanes of 32 bits.
pub(super) fn is_narrow(Charges { first_ns, each_ns, every_ns }: Charges) -> bool {
    first_ns + STEPPED_CHARGES as i64 * each_ns < EDGE_NS && every_ns < WORK_NS
}

/// Runs the instructions up to `until`. Gives whether all times fit the lanes.
pub(super) struct Bound<'a> {
    pub tile: (u32, &'a mut Tile),
    pub until: u32,
    pub rules: &'a Rules,
    pub charges: Charges,
    pub log: &'a mut Log,
}

impl Vectorised for Bound<'_> {
    type Output = bool;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> bool {
        let Self { tile: (tile, own), until, rules, charges, log } = self;
        let marks = own.marks;
        let Tile { staged: Staged { run, cursor, .. }, tracks, posts, joins, .. } = own;
        let TileRun { program, memory, state, .. } = run;
        let (prices, wiring) = (&mut state.prices, &*program.wiring);
        let (is_plain, has_dials) = (prices.effects.is_plain(), matches!(marks, Marks::Dials(_)));
        #[rustfmt::skip]
        let kernel =
            Kernel { tile, wiring, rules, charges, log, tracks, posts, joins, prices, is_plain, has_dials };
        match memory {
            Width::Narrow(memory) => {
                kernel.run::<V::Narrow>(marks, memory, (program, cursor, until))
            }
            Width::Wide(memory) => kernel.run::<V>(marks, memory, (program, cursor, until)),
        }
    }
}

type Stage<'a> = (&'a Program, &'a mut Cursor, u32);

struct Kernel<'a> {
    tile: u32,
    wiring: &'a Wiring,
    rules: &'a Rules,
    charges: Charges,
    log: &'a mut Log,
    tracks: &'a mut [Track],
    posts: &'a mut Vec<Post>,
    joins: &'a mut Vec<u32>,
    prices: &'a mut Prices,
    is_plain: bool,
    has_dials: bool,
}

/// A row's ranks since their wait.
#[derive(Clone, Copy)]
pub(super) struct Leg<V> {
    pub start: V,
    pub clock: V,
    /// Without charges.
    pub work_ns: V,
    /// The latest that the clock has been. No one step adds enough to wrap a time that fits.
    latest: V,
    /// The lanes that are in noisy work, and when each of them is next charged.
    pub charged: Mask,
    pub due: V,
    /// The lanes that have had other work.
    pub quiet: Mask,
}

impl<V: Vector> Leg<V> {
    /// Before a piece of work, which detours interrupt in the `noisy` ones of its lanes.
    #[inline(always)]
    fn turn(&mut self, charges: &Charges, mask: Mask, noisy: Mask) {
        self.settle(charges);
        let first = noisy & !self.charged;
        self.clock = self.clock + V::splat(charges.first_ns).only(first);
        self.due = self.due.with(self.clock + V::splat(charges.every_ns), first);
        self.charged = self.charged & !mask | noisy;
    }

    /// Adds the charges that are due.
    #[inline(always)]
    fn settle(&mut self, &Charges { each_ns, every_ns, .. }: &Charges) {
        let mut due = self.charged & !self.clock.less(self.due, self.charged);
        for _ in 0..STEPPED_CHARGES {
            if due == 0 {
                return;
            }
            self.clock = self.clock + V::splat(each_ns).only(due);
            self.due = self.due + V::splat(each_ns + every_ns).only(due);
            self.latest = self.latest.max(self.clock);
            due &= !self.clock.less(self.due, due);
        }
        let (mut clock, mut next) = (self.clock.lanes(), self.due.lanes());
        for lane in lanes_of(due) {
            let count = 1 + (clock.get(lane) - next.get(lane)) / every_ns;
            let end_ns = clock.get(lane) + count * each_ns;
            clock.0[lane] = Word::cut(end_ns.min(V::Word::MAX));
            next.0[lane] = Word::cut(next.get(lane) + count * (each_ns + every_ns));
        }
        (self.clock, self.due) = (V::load(&clock, Mask::MAX), V::load(&next, Mask::MAX));
        self.latest = self.latest.max(self.clock);
    }
}

#[inline(always)]
pub(super) fn widen<V: Vector>(lanes: &Lanes<i32>) -> V {
    V::of_narrow(V::Narrow::load(lanes, Mask::MAX))
}

#[inline(always)]
fn append<T: Copy>(all: &mut Vec<T>, lanes: [T; LANES], mask: Mask) {
    match mask {
        Mask::MAX => all.extend_from_slice(&lanes),
        _ => all.extend(lanes_of(mask).map(|lane| lanes[lane])),
    }
}

impl Kernel<'_> {
    #[inline(always)]
    fn run<V: Vector>(self, marks: Marks, memory: &mut Memory<V::Word>, stage: Stage<'_>) -> bool {
        let zero_ns = memory.slots.zero_ns - self.log.section_start_ns;
        match marks {
            Marks::None => V::apart(
                #[inline(always)]
                || self.steps::<V, _>((), memory, stage),
            ),
            Marks::Pairs(own) => V::apart(
                #[inline(always)]
                || self.steps::<V, _>(own.marker(), memory, stage),
            ),
            Marks::Dials(own) => V::apart(
                #[inline(always)]
                || self.steps::<V, _>(own.marker(zero_ns), memory, stage),
            ),
        }
    }

    #[inline(always)]
    fn steps<V: Vector, M: Marker<V>>(
        mut self,
        mut marker: M,
        Memory { bundles, slots, link_ns, .. }: &mut Memory<V::Word>,
        (program, cursor, until): Stage<'_>,
    ) -> bool {
        let (mut tape, mut latest) = (Tape::new(program, cursor, until, 0), V::splat(V::Word::MIN));
        // The other tiles have pushed this one out of the cache. Rows mostly read what those of the stage
        // before posted, and in about the same order.
        let mut read = std::mem::replace(&mut cursor.stage_post, cursor.post);
        for index in 0..AHEAD_ROWS {
            self.prefetch((bundles, index), (slots, &mut read));
        }
        while let Some(Instruction { code, mask, operand, .. }) = tape.next() {
            let number = self.log.steps.len() as u32;
            let (starts, prices) = (self.log.starts_ns.len() as u32, self.log.prices.len() as u32);
            let mut step = Step {
                tile: self.tile,
                cursor: *cursor,
                until,
                before: NONE,
                bundle: operand,
                mask,
                starts,
                prices,
            };
            if code == Code::Join {
                let inputs = &self.wiring.join_slot[cursor.input as usize..][..operand as usize];
                slots.join(cursor.join, inputs);
                slots.origins[cursor.join as usize] = Word::cut(UNMARKED);
                (cursor.input, cursor.join) = (cursor.input + operand, cursor.join + 1);
                self.joins.push(number);
            } else {
                let index = operand as usize;
                self.prefetch((bundles, index + AHEAD_ROWS), (slots, &mut read));
                tape.prefetch(512, 256);
                let bundle = &mut bundles[index];
                let starts_ns = bundle.clock.map::<i64>(|ns| ns.wrapping_add(slots.zero_ns));
                append(&mut self.log.starts_ns, starts_ns.0, mask);
                if !self.is_plain {
                    let own = |lane: usize| [bundle.fraction.0[lane], bundle.profile.0[lane]];
                    append(&mut self.log.prices, std::array::from_fn(own), mask);
                }
                step.before = std::mem::replace(&mut self.tracks[index].last_step, number);
                let own = (index, mask, &mut *bundle);
                let leg = self.wait::<V, M>(&mut tape, own, (slots, link_ns), &mut marker);
                let mut leg = self.leg(&mut tape, (index, &mut *bundle), (slots, leg), &mut marker);
                leg.settle(&self.charges);
                let track = &mut self.tracks[index];
                let [end, marks] = marker.post((self.log, track), &leg);
                (bundle.clock, latest) = (end.lanes(), latest.max(leg.latest));
                append(&mut self.log.marks, track.marks.0, mask);
                marks.to_narrow().store(&mut track.marks, mask);
            }
            tape.save(program, cursor, until);
            self.log.steps.push(Step { until: cursor.instruction, ..step });
        }
        !V::splat(latest_ns::<V::Word>()).is_ever_less(latest)
    }

    #[inline(always)]
    fn prefetch<W: Word>(
        &self,
        (bundles, index): (&[Bundle<W>], usize),
        (slots, read): (&Slots<W>, &mut u32),
    ) {
        prefetch(bundles, index, size_of::<Lanes<W>>());
        prefetch(self.tracks, index + AHEAD_ROWS, size_of::<Track>());
        if let Some(track) = self.tracks.get(index) {
            self.log.dials.prefetch(track.marks.0[0], if self.has_dials { LANES } else { 0 });
        }
        slots.prefetch(std::mem::replace(read, *read + ROW_SLOTS), ROW_SLOTS);
    }

    #[inline(always)]
    fn wait<V: Vector, M: Marker<V>>(
        &mut self,
        tape: &mut Tape<'_, false>,
        (index, mask, bundle): (usize, Mask, &mut Bundle<V::Word>),
        (slots, link_ns): (&Slots<V::Word>, &[V::Word]),
        marker: &mut M,
    ) -> Leg<V> {
        let (mut clock, track) = (V::load(&bundle.clock, Mask::MAX), &self.tracks[index]);
        marker.begin((self.log, track), [clock, widen(&track.marks)], mask);
        if matches!(tape.code(), Code::Wait | Code::Cut) {
            let wait = tape.take();
            tape.even_times::<V::Narrow>(wait.mask);
            if wait.code == Code::Cut {
                let cut = at_sources(&slots.times, tape.edges(wait.mask).0, wait.mask);
                clock = clock.with(clock.max(cut), wait.mask);
                marker.begin((self.log, track), [clock, V::splat(UNMARKED)], 0);
            }
            while tape.code() == Code::Edge {
                let edge = tape.take();
                let (sources, links) = tape.edges(edge.mask);
                let cause = at_sources::<V>(&slots.times, sources, edge.mask);
                let link_ns = entries::<V>(link_ns, links, edge.mask);
                let ns =
                    cost_ns::<V, false, false>(tape, self.prices, (bundle, wait, edge), link_ns);
                clock = clock.with(after_edge(clock, cause, ns), edge.mask);
                if M::HAS_MARKS {
                    let marks = at_sources(&slots.origins, sources, edge.mask);
                    marker.edge((self.log, track), [cause, marks, ns], edge.mask);
                }
            }
            if self.prices.scales {
                V::Narrow::splat(HALF).store(&mut bundle.fraction, wait.mask);
            }
        }
        Leg {
            start: clock,
            clock,
            work_ns: V::splat(0),
            latest: clock,
            charged: 0,
            due: clock,
            quiet: 0,
        }
    }

    #[inline(always)]
    fn leg<V: Vector, M: Marker<V>>(
        &mut self,
        outer: &mut Tape<'_, false>,
        (index, bundle): (usize, &mut Bundle<V::Word>),
        (slots, mut leg): (&mut Slots<V::Word>, Leg<V>),
        marker: &mut M,
    ) -> Leg<V> {
        let (mut tape, track, charges) = (*outer, &self.tracks[index], self.charges);
        let (posts, is_plain) = (self.wiring.first_inlet_slot() as usize, self.is_plain);
        loop {
            let code = tape.code();
            if code == Code::Work {
                let work = tape.take();
                let (mut ns, mut noisy) = (tape.times::<V>(work.mask), work.mask & track.noisy);
                if !is_plain {
                    noisy = self.prices.noisy::<V::Narrow, _>(bundle, work.operand, noisy);
                    leg.quiet |= work.mask & !noisy;
                    ns = if self.prices.scales { self.prices.scaled(bundle, work, ns) } else { ns };
                }
                if leg.charged & work.mask != noisy {
                    leg.turn(&charges, work.mask, noisy);
                }
                (leg.clock, leg.work_ns) = (leg.clock + ns, leg.work_ns + ns);
                leg.latest = leg.latest.max(leg.clock);
            } else if code == Code::Post {
                let mask = tape.take().mask;
                leg.settle(&charges);
                let (first, [times, marks]) =
                    (tape.posts(mask), marker.post((self.log, track), &leg));
                self.posts.push(Post { first, step: track.last_step, mask });
                let own = (first as usize).min(posts)..posts;
                times.compress(&mut slots.times[own.clone()], mask);
                if M::HAS_MARKS {
                    marks.compress(&mut slots.origins[own], mask);
                }
            } else if code == Code::Enter {
                std::hint::cold_path();
                let (mask, setting) =
                    (tape.take().mask, (self.rules, &self.wiring.classes[..], slots.naming));
                tape.times::<V::Narrow>(mask).store(&mut bundle.phase, mask);
                if self.prices.effects.varies {
                    self.prices.choose_profiles(setting, bundle, mask);
                }
            } else {
                *outer = tape;
                return leg;
            }
        }
    }
}
