//! Prices one tile for the sweep, from its first instruction to its last.
//!
//! It does so as the kernel does, with the same tape and prices. Neighbouring pieces of work that the
//! same noise interrupts become one, which ends at the same time.

use ripplecast_tile::edges::{Runs, Sources};
use ripplecast_tile::program::{Code, Instruction, Mask};

use super::draws::Origins;
use super::lengths::Lengths;
use super::rounding::Unrounded;
use super::route::BATCH_ROWS;
use super::router::lane_numbers;
use crate::effects::HALF;
use crate::engine::causes::{cost_ns, entries};
use crate::engine::memory::{Bundle, Memory, Width};
use crate::engine::prices::Prices;
use crate::engine::tape::{Cursor, Tape};
use crate::engine::tile_run::TileRun;
use crate::model::Rules;
use crate::span::WORK_NS;
use crate::vector::{Lanes, Narrow, Vector, Vectorised, Word};

/// How a tile's legs are divided into [works](super::route::Work), and its rows into batches. Every
/// row has one, if only an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Piece {
    pub noise: u32,
    pub mask: Mask,
    pub waited: Mask,
    /// In a row's first: the lanes of its wait, if they draw noise from that.
    pub draws: Mask,
    pub posts: bool,
    pub begins_batch: bool,
    pub ends_row: bool,
}

impl Piece {
    #[inline(always)]
    pub fn does_anything(&self) -> bool {
        self.mask != 0 || self.posts
    }
}

/// A window's tiles, one after the other.
#[derive(Debug, Default)]
pub(super) struct Priced {
    pub lengths: Lengths,
    /// Where each stage's lengths begin, and where the last one's end.
    pub stages: Vec<usize>,
    pub pieces: Vec<Piece>,
    /// Each with its stage, and its place among these lengths.
    pub unrounded: Vec<(usize, Unrounded)>,
}

impl Priced {
    pub fn clear(&mut self) {
        self.lengths.used = 0;
        self.pieces.clear();
        self.stages.clear();
        self.stages.push(0);
    }
}

/// Adds a tile, and gives the cursor at its end.
pub(super) struct Price<'a> {
    pub priced: &'a mut Priced,
    pub rules: &'a Rules,
    pub run: &'a mut TileRun,
    pub first_bundle: usize,
    /// For each of its bundles, the lanes that are still in a leg whose fraction is not known.
    pub unrounded: &'a mut [Mask],
    /// For each of its bundles, if noise is drawn from waits.
    pub origins: &'a mut [Origins],
}

impl Vectorised for Price<'_> {
    type Output = Cursor;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Cursor {
        let Self { priced, rules, run, first_bundle, unrounded, origins } = self;
        let TileRun { program, memory, state, start, .. } = run;
        let prices = &mut state.prices;
        let mut noises =
            (0..program.wiring.classes.len() as u32).map(|at| prices.effects.of(0, at).noise);
        let plain_noise =
            (!prices.scales && !prices.effects.varies).then(|| noises.next()).flatten();
        let plain_noise = plain_noise.filter(|&first| noises.all(|own| own == first));
        let rows =
            Rows { priced, rules, program, prices, first_bundle, unrounded, origins, plain_noise };
        match memory {
            Width::Narrow(memory) => rows.price::<V::Narrow>(memory, *start),
            Width::Wide(memory) => rows.price::<V>(memory, *start),
        }
    }
}

/// The lengths of a column that is not complete yet.
#[derive(Default)]
struct Open<W> {
    lengths: Vec<Lanes<W>>,
    masks: Vec<Mask>,
    /// Their places are those among these.
    unrounded: Vec<Unrounded>,
}

impl<W: Word> Open<W> {
    #[inline(always)]
    fn push<V: Vector<Word = W>>(&mut self, ns: V, mask: Mask) {
        self.lengths.push(ns.only(mask).lanes());
        self.masks.push(mask);
    }

    /// Makes a column of its first few.
    #[inline(always)]
    fn close<V: Vector<Word = W>>(&mut self, count: usize, priced: &mut Priced) {
        let own = (&self.lengths[..count], &self.masks[..count]);
        let [first, stride] = priced.lengths.push::<V>(own, !self.unrounded.is_empty());
        while let Some(own) = self.unrounded.pop() {
            let own = Unrounded { place: first + own.place * stride, ..own };
            priced.unrounded.push((priced.stages.len() - 1, own));
        }
        if count == self.masks.len() {
            self.lengths.clear();
            self.masks.clear();
        } else {
            self.lengths.drain(..count);
            self.masks.drain(..count);
        }
    }
}

/// Rows of ascending bundles, none of which reads what another posts.
#[derive(Default)]
struct Batch<W> {
    /// The numbers of the events whose waits draw noise.
    events: Open<i32>,
    edges: Open<W>,
    works: Vec<Open<W>>,
    rows: usize,
    last_bundle: usize,
    /// The first of the slots that it posts.
    first_post: u32,
}

impl<W: Word> Batch<W> {
    /// All but its first `edges` are those of the next batch's first row.
    #[inline(always)]
    fn close<V: Vector<Word = W>>(&mut self, edges: usize, priced: &mut Priced) {
        if !self.events.masks.is_empty() {
            self.events.close::<V::Narrow>(self.events.masks.len(), priced);
        }
        if edges > 0 {
            self.edges.close::<V>(edges, priced);
        }
        for column in self.works.iter_mut().take_while(|column| !column.masks.is_empty()) {
            column.close::<V>(column.masks.len(), priced);
        }
        self.rows = 0;
    }
}

/// Adds up as much of the next work as fits a piece. It calls nothing, and so stays in registers.
#[inline(always)]
fn plain_work<V: Vector>(outer: &mut Tape<'_, false>, has_waited: bool, noise: u32) -> (V, Piece) {
    let (mut tape, mut ns, mut mask) = (*outer, V::splat(0), 0);
    let first = tape.instructions.first().filter(|_| has_waited && tape.code() == Code::Work);
    while tape.code() == Code::Work {
        let mut ahead = tape;
        let own = ahead.take().mask;
        let sum = ns + ahead.times(own);
        if V::splat(WORK_NS - 1).is_ever_less(sum) {
            break;
        }
        (tape, ns, mask) = (ahead, sum, mask | own);
    }
    *outer = tape;
    let (waited, noise) =
        (first.map_or(0, |own| own.mask) & mask, if mask == 0 { 0 } else { noise });
    (ns, Piece { mask, waited, noise, ..Piece::default() })
}

/// Whether any lane reads one of some slots.
#[inline(always)]
fn reads<N: Narrow>(sources: Sources<'_>, mask: Mask, [first, end]: [u32; 2]) -> bool {
    let slots = match sources {
        Sources::One(slot) => return (first..end).contains(&slot),
        Sources::Runs(Runs { starts, turn }) => {
            let (lanes, [low, high]) = (lane_numbers::<N>(), starts.map(i64::from));
            N::splat(high).with_where_less(N::splat(low), lanes, N::splat(turn.into())) + lanes
        }
        Sources::Any(pack) => N::unpack(pack, mask),
    };
    slots.less(N::splat(end.into()), mask) & !slots.less(N::splat(first.into()), mask) != 0
}

struct Rows<'a> {
    priced: &'a mut Priced,
    rules: &'a Rules,
    program: &'a ripplecast_tile::Program,
    prices: &'a mut Prices,
    first_bundle: usize,
    unrounded: &'a mut [Mask],
    origins: &'a mut [Origins],
    /// The noise of all work, if that is alike and none is scaled.
    plain_noise: Option<u32>,
}

/// Work that has yet to be written, since more may follow.
#[derive(Clone, Copy)]
struct Pending<V: Vector> {
    ns: V,
    piece: Piece,
    /// The lanes whose fraction is not known, and the fractions that the work leaves.
    unrounded: Mask,
    left: V::Narrow,
}

/// A row's pending work, its batch, and the place of its first piece.
type Leg<'a, V> = (&'a mut Pending<V>, &'a mut Batch<<V as Vector>::Word>, usize);

impl<V: Vector> Pending<V> {
    #[inline(always)]
    fn none() -> Self {
        Self { ns: V::splat(0), piece: Piece::default(), unrounded: 0, left: V::Narrow::splat(0) }
    }
}

impl Rows<'_> {
    #[inline(always)]
    fn price<V: Vector>(mut self, memory: &mut Memory<V::Word>, mut cursor: Cursor) -> Cursor {
        let (program, mut batch) = (self.program, Batch::default());
        for stage in &program.wiring.stages {
            let mut tape = Tape::new(program, &cursor, stage.instructions, 0);
            while let Some(next) = tape.next() {
                if next.code == Code::Row {
                    self.row::<V>(&mut tape, (memory, next.operand as usize), &mut batch);
                } else if next.code == Code::Join {
                    batch.close::<V>(batch.edges.masks.len(), self.priced);
                }
            }
            batch.close::<V>(batch.edges.masks.len(), self.priced);
            tape.save(program, &mut cursor, stage.instructions);
            self.priced.stages.push(self.priced.lengths.used);
        }
        for (own, bundle) in self.origins.iter_mut().zip(&memory.bundles) {
            (own.salt, own.last_event) = (bundle.salt, bundle.event);
        }
        cursor
    }

    #[inline(always)]
    fn row<V: Vector>(
        &mut self,
        tape: &mut Tape<'_, false>,
        (Memory { bundles, detours, slots, link_ns, .. }, index): (&mut Memory<V::Word>, usize),
        batch: &mut Batch<V::Word>,
    ) {
        tape.prefetch(512, 128);
        let (bundle, edges) = (&mut bundles[index], batch.edges.masks.len());
        let mut begins_batch = batch.rows % BATCH_ROWS == 0 || index <= batch.last_bundle;
        let (mut has_waited, mut draws) = (false, 0);
        if matches!(tape.code(), Code::Wait | Code::Cut) {
            let wait = tape.take();
            has_waited = tape.code() == Code::Edge;
            let events = tape.even_times::<V::Narrow>(wait.mask);
            if !self.origins.is_empty() && !detours.is_empty() {
                bundle.event.add(events, wait.mask);
                draws = wait.mask;
            }
            begins_batch |= self.wait::<V>(tape, (bundle, link_ns), wait, batch);
            if self.prices.scales {
                V::Narrow::splat(HALF).store(&mut bundle.fraction, wait.mask);
                self.unrounded[index] &= !wait.mask;
            }
        }
        if begins_batch {
            batch.close::<V>(edges, self.priced);
            batch.first_post = tape.post;
        }
        (batch.rows, batch.last_bundle) = (batch.rows + 1, index);
        if draws != 0 {
            let salt = V::Narrow::load(&bundle.salt, draws);
            batch.events.push(V::Narrow::load(&bundle.event, draws) - salt, draws);
        }
        let (first, mut work) = (self.priced.pieces.len(), Pending::<V>::none());
        loop {
            if let Some(noise) = self.plain_noise
                && work.piece.mask == 0
            {
                (work.ns, work.piece) = plain_work(tape, has_waited, noise);
                has_waited &= work.piece.mask == 0;
            }
            let code = tape.code();
            if code == Code::Work {
                let own = tape.take();
                let ns = tape.times::<V>(own.mask);
                self.work((&mut work, batch, first), (index, bundle), (own, has_waited), ns);
            } else if code == Code::Post {
                let mask = tape.take().mask;
                tape.posts(mask);
                work.piece.posts = true;
                self.flush((&mut work, batch, first), index);
            } else if code == Code::Enter {
                let mask = tape.take().mask;
                let phases = tape.times::<V::Narrow>(mask);
                phases.store(&mut bundle.phase, mask);
                if let Some(own) = self.origins.get_mut(index) {
                    phases.store(&mut own.first_phase, mask & !own.entered);
                    own.entered |= mask;
                }
                if self.prices.effects.varies {
                    let setting = (self.rules, &self.program.wiring.classes[..], slots.naming);
                    self.prices.choose_profiles(setting, bundle, mask);
                }
            } else {
                break;
            }
            has_waited = false;
        }
        if work.piece.mask != 0 || self.priced.pieces.len() == first {
            self.flush((&mut work, batch, first), index);
        }
        self.priced.pieces[first].begins_batch = begins_batch;
        self.priced.pieces[first].draws = draws;
        self.priced.pieces.last_mut().expect("a row has a piece").ends_row = true;
    }

    #[inline(always)]
    fn flush<V: Vector>(&mut self, (work, batch, first): Leg<'_, V>, index: usize) {
        let (Pending { ns, piece, unrounded: lanes, left }, at) =
            (*work, self.priced.pieces.len() - first);
        if piece.does_anything() {
            if batch.works.len() <= at {
                batch.works.push(Open::default());
            }
            let column = &mut batch.works[at];
            if lanes != 0 {
                let (bundle, place) = (self.first_bundle + index, column.masks.len());
                column.unrounded.push(Unrounded {
                    window: 0,
                    place,
                    bundle,
                    lanes,
                    left: left.lanes(),
                });
            }
            column.push(ns, piece.mask);
        }
        self.priced.pieces.push(piece);
        *work = Pending::none();
    }

    /// Returns whether it reads what the batch has posted.
    #[inline(always)]
    fn wait<V: Vector>(
        &mut self,
        tape: &mut Tape<'_, false>,
        (bundle, link_ns): (&Bundle<V::Word>, &[V::Word]),
        wait: Instruction,
        batch: &mut Batch<V::Word>,
    ) -> bool {
        let (posts, mut is_dependent) = ([batch.first_post, tape.post], false);
        if wait.code == Code::Cut {
            let slot = tape.edges(wait.mask).0.of_lane(1, 0);
            batch.edges.push(V::splat(0), wait.mask);
            return reads::<V::Narrow>(Sources::One(slot), wait.mask, posts);
        }
        while tape.code() == Code::Edge {
            let edge = tape.take();
            let (sources, links) = tape.edges(edge.mask);
            is_dependent |= reads::<V::Narrow>(sources, edge.mask, posts);
            let link_ns = entries::<V>(link_ns, links, edge.mask);
            let ns = cost_ns::<V, false, false>(tape, self.prices, (bundle, wait, edge), link_ns);
            batch.edges.push(ns, edge.mask);
        }
        is_dependent
    }

    #[inline(always)]
    fn work<V: Vector>(
        &mut self,
        (pending, batch, first): Leg<'_, V>,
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
            let (own_ns, noise) = (ns.only(same), effect.noise);
            if pending.piece.mask != 0
                && (noise != pending.piece.noise
                    || V::splat(WORK_NS - 1).is_ever_less(pending.ns + own_ns))
            {
                self.flush((pending, batch, first), index);
            }
            pending.ns = pending.ns + own_ns;
            (pending.piece.mask, pending.piece.noise) = (pending.piece.mask | same, noise);
            pending.piece.waited |= if has_waited { same } else { 0 };
            if unrounded & same != 0 {
                pending.unrounded |= unrounded & same;
                pending.left = pending.left.with(V::Narrow::load(&bundle.fraction, same), same);
            }
            left &= !same;
        }
    }
}
