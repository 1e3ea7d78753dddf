//! Executes a program's instructions. This is where a run spends its time: each row waits for its
//! [causes](super::causes), and then each piece of work moves its clock on.
//!
//! It checks nothing about order. Whoever calls it must know that the slots that it reads are filled.

use std::hint::cold_path;

use ripplecast_tile::program::{Code, Instruction, LANES, Mask, lanes_of};
use ripplecast_tile::{Phase, Wiring, WorkKind};
use ripplecast_trace::RankId;

use super::accounts::{Accounts, Ledger, Waiting};
use super::causes::{Causes, bindings, causes};
use super::memory::{Bundle, ByKind, Memory, Width};
use super::passages::{Noted, Passages, Waits};
use super::prices::Prices;
use super::slots::Slots;
use super::tape::{Cursor, Tape};
use super::tile_run::{State, TileRun};
use crate::Wait;
use crate::digest::weight;
use crate::effects::HALF;
use crate::model::Rules;
use crate::noise::{self, Detours};
use crate::span::latest_ns;
use crate::vector::{Lanes, Portable, Single, Vector, Vectorised, Word, prefetch};

/// How many slots a row is taken to read and to post, for asking for their memory.
pub(super) const ROW_SLOTS: u32 = 4 * LANES as u32;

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
    has_waited: bool,
}

impl<const PART: bool> Vectorised for Execute<'_, PART> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) {
        match PART {
            true => self.either::<Single, Single>(),
            false => self.either::<V, Portable<i64>>(),
        }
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
            let (kernel, bundles) =
                Kernel::new((wiring, rules, ledger, until), state, memory, &mut overflow);
            tape = kernel.rows_apart::<V::Narrow, PART>(tape, bundles, cursor);
        }
        if overflow.is_some() {
            memory.widen();
        }
        if let Width::Wide(memory) = memory {
            let rest = overflow.take();
            let (mut kernel, bundles) =
                Kernel::new((wiring, rules, ledger, until), state, memory, &mut overflow);
            if let Some(rest) = rest {
                tape = kernel.resume::<R, PART>(tape, bundles, &rest);
            }
            tape = kernel.rows_apart::<V, PART>(tape, bundles, cursor);
        }
        tape.save(program, cursor, until);
    }
}

struct Kernel<'a, W> {
    wiring: &'a Wiring,
    rules: &'a Rules,
    ledger: &'a mut Ledger,
    detours: &'a mut [Detours<W>],
    before_work: &'a mut Vec<Detours<W>>,
    slots: &'a mut Slots<W>,
    link_ns: &'a [W],
    by_kind: &'a mut ByKind<W>,
    prices: &'a mut Prices,
    accounts: &'a mut Accounts,
    passages: &'a mut Option<Passages>,
    overflow: &'a mut Option<Overflow>,
    /// Where the slots of posts end, and how many sources of noise each bundle has.
    posts: usize,
    sources: usize,
    /// How many of the classes count as busy: those of compute, if there are totals.
    computes: u32,
    until: u32,
    /// Whether every piece of work is [`Self::interrupted`], so that a probe gets the unlinked calls.
    logs_unlinked: bool,
    /// Whether the tile has noise, and that is drawn from waits.
    redraws: bool,
}

/// Some lanes of the bundle at an index.
struct Row<'a, W> {
    index: usize,
    mask: Mask,
    bundle: &'a mut Bundle<W>,
}

impl<'a, W: Word> Kernel<'a, W> {
    #[inline(always)]
    fn new(
        (wiring, rules, ledger, until): (&'a Wiring, &'a Rules, &'a mut Ledger, u32),
        State { prices, accounts, passages, posts_end }: &'a mut State,
        Memory { bundles, detours, before_work, slots, link_ns, by_kind }: &'a mut Memory<W>,
        overflow: &'a mut Option<Overflow>,
    ) -> (Self, &'a mut [Bundle<W>]) {
        let sources = if detours.is_empty() { 0 } else { rules.patterns.len() };
        let posts = *posts_end as usize;
        let computes =
            if ledger.has_totals && accounts.counts_waiting { prices.computes } else { 0 };
        let logs_unlinked = ledger.probe.as_ref().is_some_and(|probe| probe.with_unlinked)
            && accounts.counts_waiting
            && wiring.classes.iter().any(|class| class.kind == WorkKind::OtherCall);
        if logs_unlinked {
            bundles.iter_mut().for_each(|own| own.quiet_ns = Lanes::splat(-latest_ns::<W>()));
        }
        let redraws = sources > 0 && rules.draws_from_waits();
        #[rustfmt::skip]
        let kernel = Self {
            wiring, rules, ledger, slots, link_ns, by_kind, prices, accounts, passages, overflow,
            detours, before_work, posts, sources, computes, until, logs_unlinked, redraws,
        };
        (kernel, bundles)
    }

    /// One lane of one row is not worth a call.
    #[inline(always)]
    fn rows_apart<'t, V: Vector<Word = W>, const PART: bool>(
        self,
        tape: Tape<'t, PART>,
        bundles: &mut [Bundle<W>],
        cursor: &mut Cursor,
    ) -> Tape<'t, PART> {
        if PART {
            return self.rows::<V, PART>(tape, bundles, cursor);
        }
        V::apart(
            #[inline(always)]
            || self.rows::<V, PART>(tape, bundles, cursor),
        )
    }

    /// It stops early only at an overflow.
    #[inline(always)]
    fn rows<'t, V: Vector<Word = W>, const PART: bool>(
        mut self,
        mut tape: Tape<'t, PART>,
        bundles: &mut [Bundle<W>],
        cursor: &mut Cursor,
    ) -> Tape<'t, PART> {
        // Rows mostly read what those of the stage before posted, and in the same order.
        let mut read = std::mem::replace(&mut cursor.stage_post, cursor.post);
        // A tile that waits for no other runs in one go, and so stays in the cache.
        let is_cold = !PART && !self.wiring.inlets.is_empty();
        let has_totals = self.ledger.has_totals;
        if is_cold {
            tape.prefetch(0, 256);
            (0..2).for_each(|index| Bundle::prefetch(bundles, index, has_totals));
            self.slots.prefetch(read, 4 * ROW_SLOTS);
            read += 4 * ROW_SLOTS;
        }
        while let Some(Instruction { code, mask, operand, .. }) = tape.next() {
            if code == Code::Join {
                let inputs = &self.wiring.join_slot[cursor.input as usize..][..operand as usize];
                self.slots.join(cursor.join, inputs);
                (cursor.input, cursor.join) = (cursor.input + operand, cursor.join + 1);
                continue;
            }
            debug_assert!(code == Code::Row, "wiring is checked");
            if is_cold {
                Bundle::prefetch(bundles, operand as usize + 2, has_totals);
                prefetch(self.detours, (operand as usize + 2) * self.sources, 128);
                tape.prefetch(256, 128);
                self.slots.prefetch(tape.post + 2 * ROW_SLOTS, ROW_SLOTS);
                prefetch(&self.slots.times, read as usize, ROW_SLOTS as usize * size_of::<W>());
                if has_totals {
                    prefetch(
                        &self.slots.origins,
                        read as usize,
                        ROW_SLOTS as usize * size_of::<W>(),
                    );
                }
                read = (read + ROW_SLOTS).min(cursor.post);
            }
            let mut row =
                Row { index: operand as usize, mask, bundle: &mut bundles[operand as usize] };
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
        bundles: &mut [Bundle<W>],
        &Overflow { row: (index, mask), work, work_ns, has_waited }: &Overflow,
    ) -> Tape<'t, PART> {
        let row = &mut Row { index, mask, bundle: &mut bundles[index] };
        if !self.redraws {
            let own = &mut self.detours[index * self.sources..][..self.sources];
            own.iter_mut().for_each(Detours::forget_places);
        }
        self.interrupted(row, (work, has_waited), V::load(&work_ns.map(|ns| ns), work.mask));
        self.leg(&mut tape, row, V::load(&row.bundle.clock, row.mask));
        tape
    }

    /// Returns whether it got to its end.
    #[inline(always)]
    fn row<V: Vector<Word = W>, const PART: bool>(
        &mut self,
        tape: &mut Tape<'_, PART>,
        row: &mut Row<'_, W>,
    ) -> bool {
        let mut clock = V::load(&row.bundle.clock, row.mask);
        if matches!(tape.code(), Code::Wait | Code::Cut) {
            let wait = tape.take();
            clock = self.wait(tape, row, wait, clock);
        }
        self.leg(tape, row, clock)
    }

    #[inline(always)]
    fn leg<V: Vector<Word = W>, const PART: bool>(
        &mut self,
        tape: &mut Tape<'_, PART>,
        row: &mut Row<'_, W>,
        mut clock: V,
    ) -> bool {
        loop {
            let hit = match self.prices.scales {
                true => self.quietly::<V, PART, true>(tape, row, clock),
                false => self.quietly::<V, PART, false>(tape, row, clock),
            };
            if let Some((work, work_ns)) = hit {
                // All lanes of a wait go on with the same piece of work.
                let before = self.until as usize - tape.instructions.len() - 2;
                let has_waited = self.wiring.instructions[before].code == Code::Edge;
                let (kernel, row) = (&mut *self, &mut *row);
                if !V::apart(
                    #[inline(always)]
                    move || kernel.interrupted(row, (work, has_waited), work_ns),
                ) {
                    return false;
                }
            } else if tape.code() == Code::Enter {
                cold_path();
                let mask = tape.take().mask;
                let (phases, own) = (tape.times::<V::Narrow>(mask), (row.index, &mut *row.bundle));
                V::apart(
                    #[inline(always)]
                    || self.enter::<V>(own, mask, phases),
                );
            } else {
                return true;
            }
            clock = V::load(&row.bundle.clock, row.mask);
        }
    }

    /// Works and posts as far as it can, and leaves the clock in the bundle. If it stops at a piece
    /// of work that may meet a detour, it gives that. It calls nothing, and so stays in registers.
    #[inline(always)]
    fn quietly<V: Vector<Word = W>, const PART: bool, const SCALES: bool>(
        &mut self,
        outer: &mut Tape<'_, PART>,
        Row { bundle, mask, .. }: &mut Row<'_, W>,
        mut clock: V,
    ) -> Option<(Instruction, V)> {
        let (mut tape, bundle, prices, mask) = (*outer, &mut **bundle, &*self.prices, *mask);
        let (quiet_ns, computes) = (V::load(&bundle.quiet_ns, mask), self.computes);
        let Slots { times, origins, .. } = &mut *self.slots;
        let (times, origins) = (&mut times[..self.posts], &mut origins[..self.posts]);
        let hit = loop {
            let code = tape.code();
            if code == Code::Work {
                let work = tape.take();
                let mut work_ns = tape.times::<V>(work.mask);
                if SCALES {
                    work_ns = prices.scaled(bundle, work, work_ns);
                }
                if quiet_ns.is_ever_less(clock + work_ns) {
                    break Some((work, work_ns));
                }
                if work.operand < computes {
                    bundle.busy_ns.add(work_ns, mask);
                }
                clock = clock + work_ns;
            } else if code == Code::Post {
                let Instruction { mask, operand, .. } = tape.take();
                let first = (tape.posts(mask) as usize).min(times.len());
                let origin = V::load(&bundle.origin, mask) + V::splat(operand.into());
                clock.compress(&mut times[first..], mask);
                origin.compress(&mut origins[first..], mask);
            } else {
                break None;
            }
        };
        clock.store_all(&mut bundle.clock, mask);
        *outer = tape;
        hit
    }

    /// Does a piece of work with its detours, unless that overflows.
    #[inline(always)]
    fn interrupted<V: Vector<Word = W>>(
        &mut self,
        row: &mut Row<'_, W>,
        (work, has_waited): (Instruction, bool),
        work_ns: V,
    ) -> bool {
        let start = V::load(&row.bundle.clock, row.mask);
        let mut end = start + work_ns;
        let detours = &mut self.detours[row.index * self.sources..][..self.sources];
        if W::BITS < 64 && self.redraws {
            self.before_work.clear();
            for own in &*detours {
                self.before_work.push(*own);
            }
        }
        // Work of no length takes no time, but a wait cannot end inside a detour.
        let mut left = if has_waited { work.mask } else { V::splat(0).less(work_ns, work.mask) };
        while left != 0 {
            let (same, effect) = self.prices.effect::<V::Narrow, W>(row.bundle, work.operand, left);
            let sources = (&self.rules.patterns[..], &mut *detours, self.slots.zero_ns);
            end = noise::finish(sources, effect.noise, [start, end], same);
            left &= !same;
        }
        if W::BITS < 64 && V::splat(latest_ns::<W>()).less(end, work.mask) != 0 {
            cold_path();
            if self.redraws {
                detours.copy_from_slice(self.before_work);
            }
            let work_ns = Portable::load(&work_ns.lanes().map(|ns| ns), 0).only(work.mask).lanes();
            *self.overflow =
                Some(Overflow { row: (row.index, row.mask), work, work_ns, has_waited });
            return false;
        }
        if work.operand < self.computes {
            row.bundle.busy_ns.add(end - start, row.mask);
        }
        end.store_all(&mut row.bundle.clock, row.mask);
        if self.logs_unlinked {
            cold_path();
            self.log_unlinked(row.bundle, work, [start.lanes(), end.lanes()]);
        } else {
            noise::quiet_ns::<V>(detours, row.mask).store_all(&mut row.bundle.quiet_ns, row.mask);
        }
        true
    }

    #[inline(never)]
    fn log_unlinked(&self, bundle: &Bundle<W>, work: Instruction, [start, end]: [Lanes<W>; 2]) {
        let class = self.wiring.classes[work.operand as usize];
        let on_wait = self.ledger.probe.as_ref().and_then(|probe| probe.on_wait.as_ref());
        let Some(on_wait) = on_wait.filter(|_| class.kind == WorkKind::OtherCall) else { return };
        for lane in lanes_of(work.mask).filter(|&lane| end.get(lane) > start.get(lane)) {
            on_wait(&[Wait {
                rank: self.slots.naming.split(bundle.origin.get(lane)).0,
                phase: Phase(bundle.phase.0[lane] as u32),
                window: self.accounts.window,
                start_ns: self.slots.zero_ns + start.get(lane),
                until_ns: self.slots.zero_ns + end.get(lane),
                cause: RankId::NONE,
                cause_region: class.region,
                is_unlinked: true,
            }]);
        }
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
        let event = V::Narrow::load(&bundle.event, mask) + tape.even_times(mask);
        event.store_all(&mut bundle.event, mask);
        let edges = *tape;
        let tables = ([&self.slots.times, self.link_ns, &self.slots.origins], &*self.prices);
        let Causes { ready, latest, slot, kinds } = match self.prices.changes_edges() {
            true => causes::<V, PART, false>(tape, tables, (bundle, wait), start, self.by_kind),
            false => causes::<V, PART, true>(tape, tables, (bundle, wait), start, self.by_kind),
        };
        if let Some(log) = self.passages.as_mut().filter(|log| !PART && log.takes(wait.code)) {
            cold_path();
            let (own, index, zero_ns) = (&*bundle, row.index, self.slots.zero_ns);
            V::apart(
                #[inline(always)]
                move || {
                    let bindings = match log.noted {
                        Noted::Times => [0; LANES],
                        _ => bindings::<V, PART>(edges, tables, (own, wait), start).lanes().0,
                    };
                    let start_ns = start.lanes().map::<i64>(|ns| ns.wrapping_add(zero_ns)).0;
                    let ready_ns = ready.lanes().map::<i64>(|ns| ns.wrapping_add(zero_ns)).0;
                    let (phases, events) = (own.phase.0, own.event.0);
                    let waits = Waits { mask, start_ns, ready_ns, phases, bindings, events };
                    log.add(index, wait.code, waits);
                },
            );
        }
        (ready - start).add_weighted(weight(event), &mut self.accounts.wait_digest);
        let mut late = start.less(latest, mask);
        if let Some(probe) = self.ledger.probe.as_ref().filter(|_| self.accounts.counts_waiting) {
            cold_path();
            if let Some(on_wait) = probe.on_wait.as_ref().filter(|_| late != 0) {
                let (naming, zero_ns) = (self.slots.naming, self.slots.zero_ns);
                let origins = V::look_up(&self.slots.origins, slot, late).lanes();
                let [from, to] = [start.lanes(), latest.lanes()];
                let mut waits = [Wait::default(); LANES];
                for (lane, wait) in lanes_of(late).zip(&mut waits) {
                    let (cause, cause_region) = naming.split(origins.get(lane));
                    *wait = Wait {
                        rank: naming.split(bundle.origin.get(lane)).0,
                        phase: Phase(bundle.phase.0[lane] as u32),
                        window: self.accounts.window,
                        start_ns: zero_ns + from.get(lane),
                        until_ns: zero_ns + to.get(lane),
                        cause,
                        cause_region,
                        is_unlinked: false,
                    };
                }
                on_wait(&waits[..late.count_ones() as usize]);
            }
            late = if probe.counts_any() { late } else { 0 };
        }
        if late != 0 && self.accounts.counts_waiting {
            let waiting = Waiting { start, latest, late, kinds, slot };
            let tile = (&*self.by_kind, &self.slots.origins[..], &self.wiring.classes[..]);
            self.accounts.book_wait(self.ledger, (bundle, wait.operand), tile, waiting);
        }
        if self.redraws {
            let detours = &mut self.detours[row.index * self.sources..][..self.sources];
            for (source, own) in self.rules.sources().zip(&mut *detours) {
                match wait.code {
                    Code::Cut => own.enter_cut(source, start, mask),
                    _ => own.end_wait(source, event, [start, ready], mask),
                }
            }
            if !self.logs_unlinked {
                noise::quiet_ns::<V>(detours, mask).store_all(&mut bundle.quiet_ns, mask);
            }
        }
        if self.prices.scales {
            V::Narrow::splat(HALF).store(&mut bundle.fraction, mask);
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
        if self.redraws {
            let detours = &mut self.detours[index * self.sources..][..self.sources];
            let now = V::load(&bundle.clock, mask);
            self.rules.enter_phases((detours, self.slots.zero_ns), &bundle.phase, now, mask);
            if !self.logs_unlinked {
                noise::quiet_ns::<V>(detours, mask).store_all(&mut bundle.quiet_ns, mask);
            }
        }
        if self.prices.effects.varies {
            let setting = (self.rules, &self.wiring.classes[..], self.slots.naming);
            self.prices.choose_profiles(setting, bundle, mask);
        }
    }
}
