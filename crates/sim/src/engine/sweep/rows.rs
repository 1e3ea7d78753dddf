//! Turns the instructions of a stage into the sweep's operations.
//!
//! It prices them as the kernel does, with the same tape and prices. Neighbouring pieces of work
//! that the same noise interrupts become one, which ends at the same time.

use ripplecast_tile::edges::Sources;
use ripplecast_tile::program::{Code, Instruction, LANES, Mask};
use ripplecast_trace::RankId;

use super::ops::{Op, Window};
use super::origins::{Poster, Posters};
use super::rounding::Piece;
use crate::effects::HALF;
use crate::engine::causes::{cost_ns, entries, in_runs};
use crate::engine::levels::Staged;
use crate::engine::memory::{Bundle, Memory, Width};
use crate::engine::prices::Prices;
use crate::engine::tape::{Cursor, Tape};
use crate::engine::tile_run::TileRun;
use crate::model::Rules;
use crate::span::WORK_NS;
use crate::vector::{Lanes, Vector, Vectorised, prefetch};

/// The window that is being written.
pub(super) struct Writer<'a> {
    pub window: Window,
    /// How many the slab has before it.
    pub number: usize,
    pub posters: &'a mut Posters,
    pub pieces: &'a mut Vec<Piece>,
    /// The place of the next post.
    pub head: u32,
    /// The bundle that the operations have turned to.
    pub bundle: Option<u32>,
}

/// Work that has yet to be written, since more may follow.
#[derive(Clone, Copy)]
struct Pending<V: Vector> {
    ns: V,
    mask: Mask,
    waited: Mask,
    noise: u32,
    /// The lanes whose fraction is not known, and the fractions that the work leaves.
    unrounded: Mask,
    left: V::Narrow,
}

impl<V: Vector> Pending<V> {
    #[inline(always)]
    fn none() -> Self {
        let (ns, left) = (V::splat(0), V::Narrow::splat(0));
        Self { ns, mask: 0, waited: 0, noise: 0, unrounded: 0, left }
    }
}

#[inline(always)]
fn lane_numbers<N: Vector>() -> N {
    N::load(&Lanes::of(|lane| lane as i64), Mask::MAX)
}

impl Writer<'_> {
    #[inline(always)]
    pub fn reaches(&mut self, place: u32) {
        self.window.reach = self.window.reach.max(self.head.saturating_sub(place));
    }

    #[inline(always)]
    fn flush<V: Vector>(&mut self, work: &mut Pending<V>, posts: bool) {
        let Pending { ns, mask, waited, noise, unrounded, left } = *work;
        if mask == 0 {
            if posts {
                self.window.ops.push(Op::Post);
            }
            return;
        }
        let (width, base) = if unrounded == 0 {
            self.window.push_lengths(ns, mask, 1 << 30)
        } else {
            let (window, exact) = (self.number, self.window.exact.len());
            let bundle = self.bundle.expect("work is in a row") as usize;
            self.pieces.push(Piece { window, exact, bundle, lanes: unrounded, left: left.lanes() });
            (self.window.push_exact(ns, mask), 0)
        };
        self.window.ops.push(Op::Work { width, posts, mask, waited, base, noise });
        *work = Pending::none();
    }

    /// Gives the place of the first lane of a post that has just been written.
    #[inline(always)]
    fn posted(&mut self, poster: Poster) -> u32 {
        self.posters.rows.push(poster);
        self.head += LANES as u32;
        self.head - LANES as u32
    }

    #[inline(always)]
    fn edges<N: Vector<Word = i32>>(&mut self, places: N, mask: Mask, (width, base): (u8, u32)) {
        let (starts, base) = (places - lane_numbers(), base as u16);
        let (lanes, lane) = (starts.lanes(), mask.trailing_zeros() as usize);
        let first = lanes.get(lane);
        let second = mask & !starts.equal(N::splat(first), mask);
        let other = if second == 0 { first } else { lanes.get(second.trailing_zeros() as usize) };
        let op = if starts.equal(N::splat(other), second) == second {
            self.reaches(first.min(other) as u32);
            Op::Runs { width, mask, base, second, starts: [first as u32, other as u32] }
        } else if places.equal(N::splat(first + lane as i64), mask) == mask {
            let place = (first + lane as i64) as u32;
            self.reaches(place);
            Op::One { width, mask, base, place }
        } else {
            self.reaches((N::splat(0) - places).greatest(mask).wrapping_neg() as u32);
            self.window.places.push(places.lanes());
            Op::Any { width, mask, base }
        };
        self.window.ops.push(op);
    }

    /// Gives the place of the latest of some slots.
    #[inline(always)]
    fn join<N: Vector<Word = i32, Narrow = N>>(&mut self, inputs: &[u32], places: &[i32]) -> u32 {
        let first = self.posters.inputs.len() as u32;
        self.window.ops.push(Op::Join);
        self.bundle = None;
        for slots in inputs.chunks(LANES) {
            let mask = Mask::MAX >> (LANES - slots.len());
            let slots = N::load(&Lanes::of_first(slots, |&slot| slot.into()), mask);
            let own = N::look_up(places, slots, mask);
            self.posters.inputs.push((own.lanes().0, mask));
            self.edges(own, mask, (0, 0));
        }
        self.window.ops.push(Op::PostLatest);
        self.posted(Poster::Join(first, self.posters.inputs.len() as u32))
    }
}

/// Writes the next stage of a tile.
pub(super) struct Stage<'a, 'w> {
    pub writer: &'a mut Writer<'w>,
    pub rules: &'a Rules,
    pub tile: &'a mut Staged,
    /// For each of the tile's slots, its place among the window's values, and a row more.
    pub places: &'a mut [i32],
    pub first_bundle: u32,
    /// For each of its bundles, the lanes that are still in a leg whose fraction is not known.
    pub unrounded: &'a mut [Mask],
}

impl Vectorised for Stage<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) {
        let Self { writer, rules, tile, places, first_bundle, unrounded } = self;
        let until = tile.wiring().stages[tile.stage].instructions;
        let Staged { run: TileRun { program, memory, state, .. }, cursor, .. } = tile;
        let tape = Tape::new(program, cursor, until, 0);
        let (wiring, prices) = (&*program.wiring, &mut state.prices);
        let rows = Rows { writer, rules, wiring, prices, places, first_bundle, unrounded };
        let tape = match memory {
            Width::Narrow(memory) => rows.write::<V::Narrow>(tape, memory, cursor),
            Width::Wide(memory) => rows.write::<V>(tape, memory, cursor),
        };
        tape.save(program, cursor, until);
    }
}

struct Rows<'a, 'w> {
    writer: &'a mut Writer<'w>,
    rules: &'a Rules,
    wiring: &'a ripplecast_tile::Wiring,
    prices: &'a mut Prices,
    places: &'a mut [i32],
    first_bundle: u32,
    unrounded: &'a mut [Mask],
}

impl Rows<'_, '_> {
    #[inline(always)]
    fn write<'t, V: Vector>(
        mut self,
        mut tape: Tape<'t, false>,
        Memory { bundles, slots, link_ns, .. }: &mut Memory<V::Word>,
        cursor: &mut Cursor,
    ) -> Tape<'t, false> {
        let (mut work, mut index, mut has_waited) = (Pending::<V>::none(), 0, false);
        // Rows mostly read what those of the stage before posted, and in the same order.
        let mut read = std::mem::replace(&mut cursor.stage_post, cursor.post) as usize;
        tape.prefetch(0, 256);
        prefetch(self.places, read, 256);
        read += 4 * LANES;
        let posts_end = self.wiring.first_inlet_slot() as usize;
        while let Some(instruction @ Instruction { code, mask, operand, .. }) = tape.next() {
            let follows_edge = std::mem::take(&mut has_waited);
            match code {
                Code::Row => {
                    self.writer.flush(&mut work, false);
                    index = operand as usize;
                    // The other tiles' stages have pushed this one out of the cache.
                    tape.prefetch(256, 128);
                    prefetch(self.places, tape.post as usize + 4 * LANES, 128);
                    prefetch(self.places, read, 128);
                    read = (read + 2 * LANES).min(tape.post as usize);
                    let bundle = self.first_bundle + operand;
                    if self.writer.bundle.replace(bundle) != Some(bundle) {
                        self.writer.window.ops.push(Op::Row { bundle });
                    }
                }
                Code::Wait | Code::Cut => {
                    tape.even_times::<V::Narrow>(mask);
                    has_waited = self.wait::<V>(&mut tape, (&bundles[index], link_ns), instruction);
                    if self.prices.scales {
                        V::Narrow::splat(HALF).store(&mut bundles[index].fraction, mask);
                        self.unrounded[index] &= !mask;
                    }
                }
                Code::Work => {
                    let (ns, bundle) = (tape.times::<V>(mask), (index, &mut bundles[index]));
                    self.work(&mut work, bundle, (instruction, follows_edge), ns);
                }
                Code::Post => {
                    self.writer.flush(&mut work, true);
                    let (_, region) = slots.naming.split(operand.into());
                    let poster = Poster::Bundle(self.first_bundle + index as u32, region);
                    let own = V::Narrow::splat(self.writer.posted(poster).into()) + lane_numbers();
                    let first = (tape.posts(mask) as usize).min(posts_end);
                    own.compress(&mut self.places[first..posts_end], mask);
                }
                Code::Enter => {
                    let bundle = &mut bundles[index];
                    tape.times::<V::Narrow>(mask).store(&mut bundle.phase, mask);
                    if self.prices.effects.varies {
                        let setting = (self.rules, &self.wiring.classes[..], slots.naming);
                        self.prices.choose_profiles(setting, bundle, mask);
                    }
                }
                Code::Join => {
                    self.writer.flush(&mut work, false);
                    let inputs = &self.wiring.join_slot[cursor.input as usize..];
                    let inputs = &inputs[..operand as usize];
                    let place = self.writer.join::<V::Narrow>(inputs, self.places);
                    self.places[cursor.join as usize] = place as i32;
                    (cursor.input, cursor.join) = (cursor.input + operand, cursor.join + 1);
                }
                Code::Edge => _ = tape.skip(instruction),
            }
        }
        self.writer.flush(&mut work, false);
        tape
    }

    /// Returns whether it has edges.
    #[inline(always)]
    fn wait<V: Vector>(
        &mut self,
        tape: &mut Tape<'_, false>,
        (bundle, link_ns): (&Bundle<V::Word>, &[V::Word]),
        wait: Instruction,
    ) -> bool {
        let places = &*self.places;
        let one = |slot: u32| places[(slot as usize).min(places.len() - 1)].into();
        if wait.code == Code::Cut {
            let slot = tape.edges(wait.mask).0.of_lane(1, 0);
            self.writer.edges(V::Narrow::splat(one(slot)), wait.mask, (0, 0));
            return false;
        }
        let has_edges = tape.code() == Code::Edge;
        while tape.code() == Code::Edge {
            let edge = tape.take();
            let (mask, (sources, links)) = (edge.mask, tape.edges(edge.mask));
            let causes: V::Narrow = match sources {
                Sources::One(slot) => V::Narrow::splat(one(slot)),
                Sources::Runs(runs) => in_runs(places, runs, mask),
                Sources::Any(pack) => entries(places, pack, mask),
            };
            let link_ns = entries::<V>(link_ns, links, mask);
            let ns = cost_ns::<V, false, false>(tape, self.prices, (bundle, wait, edge), link_ns);
            let costs = self.writer.window.push_lengths(ns, mask, u16::MAX.into());
            self.writer.edges(causes, mask, costs);
        }
        has_edges
    }

    #[inline(always)]
    fn work<V: Vector>(
        &mut self,
        pending: &mut Pending<V>,
        (index, bundle): (usize, &mut Bundle<V::Word>),
        (work, has_waited): (Instruction, bool),
        mut ns: V,
    ) {
        let mut unrounded = 0;
        if self.prices.scales {
            (ns, unrounded) = (self.prices.scaled(bundle, work, ns), self.unrounded[index]);
        }
        let mut left = work.mask;
        while left != 0 {
            let (same, effect) = self.prices.effect::<V::Narrow, _>(bundle, work.operand, left);
            let own_ns = ns.only(same);
            let is_long = V::splat(WORK_NS - 1).is_ever_less(pending.ns + own_ns);
            if effect.noise != pending.noise || is_long {
                self.writer.flush(pending, false);
            }
            pending.ns = pending.ns + own_ns;
            (pending.mask, pending.noise) = (pending.mask | same, effect.noise);
            pending.waited |= if has_waited { same } else { 0 };
            if unrounded & same != 0 {
                pending.unrounded |= unrounded & same;
                pending.left = pending.left.with(V::Narrow::load(&bundle.fraction, same), same);
            }
            left &= !same;
        }
    }
}

/// A shard's ranks, by bundle.
pub(super) fn bundled(ranks: &[RankId]) -> impl Iterator<Item = [RankId; LANES]> {
    let lanes = |own: &[RankId]| std::array::from_fn(|lane| own[lane.min(own.len() - 1)]);
    ranks.chunks(LANES).map(lanes)
}
