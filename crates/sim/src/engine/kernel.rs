//! Executes a program's instructions. This is where a run spends its time, and the only place that
//! works out when a wait ends:
//!
//! ```text
//! ready = max(start, cause + cost for each edge)      then each piece of work moves the clock on
//! ```
//!
//! It checks nothing about order. Whoever calls it must know that the slots that it reads are filled.

use std::hint::cold_path;

use ripplecast_tile::Wiring;
use ripplecast_tile::packed::Short;
use ripplecast_tile::program::{Code, Instruction, LANES, Mask, lanes_of};

use super::accounts::{Accounts, Ledger, Waiting};
use super::memory::{Bundle, ByKind, Memory, Width, either};
use super::prices::Prices;
use super::slots::Slots;
use super::tape::{Cursor, Tape};
use super::tile_run::{State, TileRun};
use crate::digest::weight;
use crate::effects::{HALF, ONE};
use crate::model::Rules;
use crate::noise::{self, Detours};
use crate::span::latest_ns;
use crate::vector::{Lanes, Portable, Single, Vector, Vectorised, Word, prefetch};

/// Runs the instructions from a cursor up to `until`, which is where a row or a join begins. If
/// `PART`, they are one row, and only its `lane` runs.
pub(super) struct Execute<'a, const PART: bool> {
    pub run: &'a mut TileRun,
    pub rules: &'a Rules,
    pub ledger: &'a mut Ledger,
    pub cursor: &'a mut Cursor,
    pub until: u32,
    pub lane: Mask,
}

/// A piece of work that ends too late for narrow lanes. Its row has done all that comes before.
struct Overflow {
    row: (usize, Mask),
    work: Instruction,
    work_ns: Lanes,
    has_waited: Mask,
}

impl<const PART: bool> Vectorised for Execute<'_, PART> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) {
        if PART { self.either::<Single, Single>() } else { self.either::<V, Portable<i64>>() }
    }
}

impl<const PART: bool> Execute<'_, PART> {
    /// `R` takes the rest of a row that overflows.
    #[inline(always)]
    fn either<V: Vector<Word = i64>, R: Vector<Word = i64>>(self) {
        let Self {
            run: TileRun { program, memory, state, .. },
            rules,
            ledger,
            cursor,
            until,
            lane,
        } = self;
        let (mut tape, wiring) =
            (Tape::<PART>::new(program, cursor, until, lane), &*program.wiring);
        let mut overflow = None;
        if let Width::Narrow(memory) = memory {
            let (kernel, rows) = Kernel::new((wiring, rules, ledger), state, memory, &mut overflow);
            tape = V::apart(
                #[inline(always)]
                || kernel.rows::<V::Narrow, PART>(tape, rows, cursor),
            );
        }
        if overflow.is_some() {
            memory.widen();
        }
        if let Width::Wide(memory) = memory {
            let rest = overflow.take();
            let (mut kernel, rows) =
                Kernel::new((wiring, rules, ledger), state, memory, &mut overflow);
            if let Some(rest) = rest {
                tape = kernel.resume::<R, PART>(tape, (rows.0, rows.1), &rest);
            }
            tape = V::apart(
                #[inline(always)]
                || kernel.rows::<V, PART>(tape, rows, cursor),
            );
        }
        tape.save(program, cursor, until);
    }
}

/// When the wait of one lane of the row from the cursor to `until` will end, and the work
/// that the program shows from then until its next post or wait. It moves no clock.
#[inline(always)]
pub(super) fn ready_ns(run: &mut TileRun, (cursor, until, lane): (&Cursor, u32, Mask)) -> [i64; 2] {
    let mut tape = Tape::<true>::new(&run.program, cursor, until, lane);
    let [row, wait] = [(); 2].map(|()| tape.next_if(|_| true).expect("a row has its wait"));
    tape.times::<Single>(lane);
    let ready_ns = either!(&mut run.memory, Memory { bundles, slots, link_ns, by_kind, .. } => {
        let (bundle, tables) = (&bundles[row.operand as usize], (&*slots, &link_ns[..]));
        let start = Single::load(&bundle.clock, lane);
        let causes = causes(&mut tape, (tables, &run.state.prices), (bundle, wait), start, by_kind);
        slots.zero_ns.wrapping_add(causes.ready.get(0))
    });
    let mut work_ns = 0;
    while let Some(next) = tape.next_if(|code| matches!(code, Code::Work | Code::Enter)) {
        work_ns += tape.times::<Single>(lane).0 * i64::from(next.code == Code::Work);
    }
    [ready_ns, work_ns]
}

struct Kernel<'a, W> {
    wiring: &'a Wiring,
    rules: &'a Rules,
    ledger: &'a mut Ledger,
    slots: &'a mut Slots<W>,
    link_ns: &'a [W],
    by_kind: &'a mut ByKind<W>,
    prices: &'a mut Prices,
    accounts: &'a mut Accounts,
    ready_log: &'a mut Option<Vec<Vec<i64>>>,
    overflow: &'a mut Option<Overflow>,
    /// Where the slots of posts end, and how many sources of noise each bundle has.
    posts: usize,
    sources: usize,
}

type Rows<'a, W> = (&'a mut [Bundle<W>], &'a mut [Detours<W>]);

/// Some lanes of the bundle at an index.
struct Row<'a, W> {
    index: usize,
    mask: Mask,
    bundle: &'a mut Bundle<W>,
    detours: &'a mut [Detours<W>],
}

/// A row after its wait, in registers.
struct Leg<V> {
    clock: V,
    /// Work that ends by then meets no detour.
    quiet_ns: V,
    /// The lanes that have done no work since their wait.
    has_waited: Mask,
}

impl<'a, W: Word> Kernel<'a, W> {
    #[inline(always)]
    fn new(
        (wiring, rules, ledger): (&'a Wiring, &'a Rules, &'a mut Ledger),
        State { prices, accounts, ready_log }: &'a mut State,
        Memory { bundles, detours, slots, link_ns, by_kind }: &'a mut Memory<W>,
        overflow: &'a mut Option<Overflow>,
    ) -> (Self, Rows<'a, W>) {
        let sources = if detours.is_empty() { 0 } else { rules.patterns.len() };
        let posts = wiring.first_inlet_slot() as usize;
        #[rustfmt::skip]
        let kernel = Self {
            wiring, rules, ledger, slots, link_ns, by_kind, prices, accounts, ready_log, overflow,
            posts, sources,
        };
        (kernel, (bundles, detours))
    }

    #[inline(always)]
    fn row_at<'b>(
        &self,
        (bundles, detours): Rows<'b, W>,
        (index, mask): (usize, Mask),
    ) -> Row<'b, W> {
        let detours = &mut detours[index * self.sources..][..self.sources];
        Row { index, mask, bundle: &mut bundles[index], detours }
    }

    /// It stops early only at an overflow.
    #[inline(always)]
    fn rows<'t, V: Vector<Word = W>, const PART: bool>(
        mut self,
        mut tape: Tape<'t, PART>,
        (bundles, detours): Rows<'_, W>,
        cursor: &mut Cursor,
    ) -> Tape<'t, PART> {
        while let Some(Instruction { code, mask, operand, .. }) = tape.next_if(|_| true) {
            if code == Code::Join {
                let inputs = &self.wiring.join_slot[cursor.input as usize..][..operand as usize];
                self.slots.join(cursor.join, inputs);
                (cursor.input, cursor.join) = (cursor.input + operand, cursor.join + 1);
                continue;
            }
            debug_assert!(code == Code::Row, "wiring is checked");
            if !PART {
                prefetch(bundles, operand as usize + 2, Bundle::<W>::HOT_BYTES);
                prefetch(tape.times, 256, 128);
            }
            let mut row = self.row_at((bundles, detours), (operand as usize, mask));
            let is_done;
            if !PART && mask.is_power_of_two() {
                let (kernel, mut own) = (&mut self, tape);
                (is_done, tape) = V::apart(
                    #[inline(always)]
                    move || (kernel.row::<Single<W>, PART>(&mut own, &mut row), own),
                );
            } else {
                is_done = self.row::<V, PART>(&mut tape, &mut row);
            }
            if !is_done {
                break;
            }
        }
        tape
    }

    #[cold]
    #[inline(never)]
    fn resume<'t, V: Vector<Word = W>, const PART: bool>(
        &mut self,
        mut tape: Tape<'t, PART>,
        rows: Rows<'_, W>,
        &Overflow { row, work, work_ns, has_waited }: &Overflow,
    ) -> Tape<'t, PART> {
        let row = &mut self.row_at(rows, row);
        row.detours.iter_mut().for_each(Detours::forget_places);
        let clock = V::load(&row.bundle.clock, row.mask);
        let mut leg = Leg { clock, quiet_ns: noise::quiet_ns(row.detours, row.mask), has_waited };
        self.work(row, &mut leg, work, V::load(&work_ns.map(|ns| ns), work.mask));
        self.leg(&mut tape, row, leg);
        tape
    }

    /// Returns whether it got to its end, as the next three do.
    #[inline(always)]
    fn row<V: Vector<Word = W>, const PART: bool>(
        &mut self,
        tape: &mut Tape<'_, PART>,
        row: &mut Row<'_, W>,
    ) -> bool {
        let (mut clock, mut has_waited) = (V::load(&row.bundle.clock, row.mask), 0);
        if let Some(wait) = tape.next_if(|code| matches!(code, Code::Wait | Code::Cut)) {
            (clock, has_waited) = (self.wait(tape, row, wait, clock), wait.mask);
        }
        let quiet_ns = noise::quiet_ns(row.detours, row.mask);
        self.leg(tape, row, Leg { clock, quiet_ns, has_waited })
    }

    #[inline(always)]
    fn leg<V: Vector<Word = W>, const PART: bool>(
        &mut self,
        tape: &mut Tape<'_, PART>,
        row: &mut Row<'_, W>,
        mut leg: Leg<V>,
    ) -> bool {
        loop {
            if let Some(work) = tape.next_if(|code| code == Code::Work) {
                let mut work_ns = tape.times::<V>(work.mask);
                if self.prices.scales {
                    work_ns = self.scaled(row.bundle, work, work_ns);
                }
                if !self.work(row, &mut leg, work, work_ns) {
                    return false;
                }
            } else if let Some(Instruction { mask, operand, .. }) =
                tape.next_if(|code| code == Code::Post)
            {
                let own = tape.posts(mask) as usize..self.posts;
                let origin = V::load(&row.bundle.origin, mask) + V::splat(operand.into());
                leg.clock.compress(&mut self.slots.times[own.clone()], mask);
                origin.compress(&mut self.slots.origins[own], mask);
            } else if let Some(Instruction { mask, .. }) = tape.next_if(|code| code == Code::Enter)
            {
                cold_path();
                leg.clock.store_all(&mut row.bundle.clock, row.mask);
                let (phases, own) = (tape.times::<V::Narrow>(mask), (row.index, &mut *row.bundle));
                V::apart(
                    #[inline(always)]
                    || self.enter::<V>(own, mask, phases),
                );
            } else {
                leg.clock.store_all(&mut row.bundle.clock, row.mask);
                return true;
            }
        }
    }

    #[inline(always)]
    fn work<V: Vector<Word = W>>(
        &mut self,
        row: &mut Row<'_, W>,
        leg: &mut Leg<V>,
        work: Instruction,
        work_ns: V,
    ) -> bool {
        let (start, mut end) = (leg.clock, leg.clock + work_ns);
        if leg.quiet_ns.less(end, work.mask) != 0 {
            cold_path();
            // Work of no length takes no time, but a wait cannot end inside a detour.
            let mut left = V::splat(0).less(work_ns, work.mask) | leg.has_waited & work.mask;
            while left != 0 {
                let (same, effect) =
                    self.prices.effect::<V::Narrow, W>(row.bundle, work.operand, left);
                let sources = (&self.rules.patterns[..], &mut *row.detours, self.slots.zero_ns);
                let (active, span) = (effect.noise, [start, end]);
                end = V::apart(
                    #[inline(always)]
                    move || noise::finish(sources, active, span, same),
                );
                left &= !same;
            }
            leg.quiet_ns = noise::quiet_ns(row.detours, row.mask);
            if W::BITS < 64 && V::splat(latest_ns::<W>()).less(end, work.mask) != 0 {
                start.store_all(&mut row.bundle.clock, row.mask);
                let (row, work_ns) = ((row.index, row.mask), work_ns.lanes().map(|ns| ns));
                let work_ns = Portable::load(&work_ns, work.mask).only(work.mask).lanes();
                *self.overflow = Some(Overflow { row, work, work_ns, has_waited: leg.has_waited });
                return false;
            }
        }
        if work.operand < self.prices.computes {
            row.bundle.busy_ns.add(end - start, row.mask);
        }
        (leg.clock, leg.has_waited) = (end, leg.has_waited & !work.mask);
        true
    }

    #[inline(always)]
    fn scaled<V: Vector<Word = W>>(
        &self,
        bundle: &mut Bundle<W>,
        work: Instruction,
        mut ns: V,
    ) -> V {
        let mut left = work.mask;
        while left != 0 {
            let (same, effect) = self.prices.effect::<V::Narrow, W>(bundle, work.operand, left);
            if effect.work != ONE {
                // A length of zero leaves both as they are.
                let own_ns = if same == work.mask { ns } else { ns.only(same) };
                let fraction = V::Narrow::load(&bundle.fraction, same);
                let (scaled_ns, rest) = own_ns.mul_fixed(effect.work, fraction);
                rest.store_all(&mut bundle.fraction, same);
                ns = ns - own_ns + scaled_ns;
            }
            left &= !same;
        }
        ns
    }

    #[inline(always)]
    fn wait<V: Vector<Word = W>, const PART: bool>(
        &mut self,
        tape: &mut Tape<'_, PART>,
        row: &mut Row<'_, W>,
        wait: Instruction,
        start: V,
    ) -> V {
        let (bundle, mask) = (&mut *row.bundle, wait.mask);
        let event = V::Narrow::load(&bundle.event, mask) + tape.times(mask);
        event.store_all(&mut bundle.event, mask);
        let tables = ((&*self.slots, self.link_ns), &*self.prices);
        let Causes { ready, latest, slot, pack, kinds } =
            causes(tape, tables, (bundle, wait), start, self.by_kind);
        (ready - start).add_weighted(weight(event), &mut self.accounts.wait_digest);
        let (mut late, mut length) = (start.less(latest, mask), latest - start);
        if let Some(probe) = &self.ledger.probe {
            cold_path();
            let (naming, zero_ns) = (self.slots.naming, self.slots.zero_ns);
            let [from, to] = [start.lanes(), latest.lanes()];
            for lane in lanes_of(late) {
                let (rank, phase) = (naming.split(bundle.origin.get(lane)).0, bundle.phase.0[lane]);
                let span = zero_ns + from.get(lane)..zero_ns + to.get(lane);
                probe.see_wait(self.accounts.window, rank, span);
                late &= !(Mask::from(!probe.counts(ripplecast_tile::Phase(phase as u32))) << lane);
            }
            length = length.only(late);
        }
        if late != 0 && self.accounts.counts_waiting {
            let origin = match pack {
                Some((first, in_a_row)) => {
                    (adjacent(&self.slots.origins, first, in_a_row, mask), !in_a_row)
                }
                None => (V::look_up(&self.slots.origins, slot, late), false),
            };
            let region = self.wiring.classes[wait.operand as usize].region;
            let waiting = Waiting { start, length, late, kinds, origin };
            self.ledger.book_wait((bundle, self.by_kind), region, waiting);
        }
        if self.prices.scales {
            V::Narrow::splat(HALF).store(&mut bundle.fraction, mask);
        }
        if let Some(log) = self.ready_log.as_mut().filter(|_| wait.code == Code::Wait) {
            cold_path();
            let (ready, zero_ns) = (ready.lanes(), self.slots.zero_ns);
            lanes_of(mask)
                .for_each(|lane| log[row.index * LANES + lane].push(zero_ns + ready.get(lane)));
        }
        ready
    }

    #[inline(always)]
    fn enter<V: Vector<Word = W>>(
        &mut self,
        (index, bundle): (usize, &mut Bundle<W>),
        mask: Mask,
        phases: V::Narrow,
    ) {
        let leaving = mask & bundle.in_span;
        self.accounts.book_spans::<V>(self.ledger, (index, bundle), leaving);
        V::load(&bundle.clock, mask).store(&mut bundle.booked, mask);
        phases.store(&mut bundle.phase, mask);
        bundle.in_span |= mask;
        if self.prices.effects.varies {
            let setting = (self.rules, &self.wiring.classes[..], self.slots.naming);
            self.prices.choose_profiles(setting, bundle, mask);
        }
    }
}

/// What the edges of a wait come to. Outside its mask, both times are its start.
struct Causes<V: Vector> {
    ready: V,
    /// The latest start of a cause, or else of the wait itself, and that cause's slot.
    latest: V,
    slot: V::Narrow,
    /// If all that it waits for is one slot or one row of them: the first, and whether it is a row.
    pack: Option<(u32, bool)>,
    /// A bit for each kind of wait among the edges.
    kinds: u8,
}

/// One entry of a table in all lanes, or a row of entries from that one on.
#[inline(always)]
fn adjacent<V: Vector>(table: &[V::Word], first: u32, in_a_row: bool, mask: Mask) -> V {
    let from = table.get(first as usize..).unwrap_or_default();
    match from.first_chunk::<LANES>() {
        Some(&row) if in_a_row => V::load(&Lanes(row), mask),
        Some(&[only, ..]) => V::splat(only.into()),
        None => V::splat(0),
    }
}

/// The entries of a table at the values of a pack, and those values.
#[inline(always)]
fn entries<V: Vector>(
    table: &[V::Word],
    (pack, in_a_row): (Short<'_>, bool),
    mask: Mask,
) -> (V, V::Narrow) {
    if pack.width == 0 {
        let steps = V::Narrow::load(&Lanes::of(|lane| lane as i64), mask);
        let steps = steps & V::Narrow::splat(-i64::from(in_a_row));
        return (
            adjacent(table, pack.base, in_a_row, mask),
            V::Narrow::splat(pack.base.into()) + steps,
        );
    }
    let indices = V::Narrow::unpack(pack, mask);
    (V::look_up_near(table, (pack, indices), mask), indices)
}

/// Reads the edges of a wait. If they are of several kinds, `by_kind` gets the latest of each.
#[inline(always)]
fn causes<V: Vector, const PART: bool>(
    tape: &mut Tape<'_, PART>,
    ((slots, link_ns), prices): ((&Slots<V::Word>, &[V::Word]), &Prices),
    (bundle, wait): (&Bundle<V::Word>, Instruction),
    start: V,
    by_kind: &mut ByKind<V::Word>,
) -> Causes<V> {
    let slot = V::Narrow::splat(0);
    let mut all = Causes { ready: start, latest: start, slot, pack: None, kinds: 0 };
    if wait.code == Code::Cut {
        let slot = tape.edges.slots(wait.mask).0.base;
        let last = adjacent(&slots.times, slot, false, wait.mask);
        let (ready, kinds) = (start.with(start.max(last), wait.mask), 1 << wait.kind as u8);
        return Causes { ready, latest: ready, pack: Some((slot, false)), kinds, ..all };
    }
    while let Some(edge) = tape.next_if(|code| code == Code::Edge) {
        let (mut mask, (pack, links)) = (edge.mask, tape.edges(edge.mask));
        let (mut time, slot) = entries::<V>(&slots.times, pack, mask);
        let (link_ns, _) = entries::<V>(link_ns, (links, false), mask);
        let mut cost_ns = (link_ns - tape.times(mask)).max(V::splat(0));
        let mut left = if prices.scales { mask } else { 0 };
        while left != 0 {
            let (same, effect) = prices.effect::<V::Narrow, _>(bundle, wait.operand, left);
            let factor = effect.edge[edge.operand as usize % 2];
            if factor != ONE {
                let (scaled_ns, _) = cost_ns.mul_fixed(factor, V::Narrow::splat(HALF));
                cost_ns = if same == mask { scaled_ns } else { cost_ns.with(scaled_ns, same) };
            }
            left &= !same;
        }
        if prices.leaves_edges_out {
            mask &= !link_ns.less(V::splat(0), mask);
        }
        if mask != Mask::MAX {
            time = V::splat(V::Word::MIN).with(time, mask);
        }
        all.ready = all.ready.max(time + cost_ns);
        let kind = 1 << edge.kind as u8;
        if all.kinds & !kind != 0 {
            if all.kinds.is_power_of_two() {
                all.latest.store_all(&mut by_kind[all.kinds.ilog2() as usize], wait.mask);
            }
            let own = &mut by_kind[edge.kind as usize];
            let latest = if all.kinds & kind == 0 { start } else { V::load(own, wait.mask) };
            latest.max(time).store_all(own, wait.mask);
        }
        all.slot = all.latest.choose_where_less(time, [all.slot, slot]);
        all.latest = all.latest.max(time);
        all.pack = (all.kinds == 0 && pack.0.width == 0).then_some((pack.0.base, pack.1));
        all.kinds |= kind;
    }
    all
}
