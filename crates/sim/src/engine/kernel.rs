//! Executes a program's instructions. This is where a run spends its time, and the only place that
//! works out when a wait ends:
//!
//! ```text
//! ready = max(start, cause + cost for each edge)      then each piece of work moves the clock on
//! ```
//!
//! It checks nothing about order. Whoever calls it must know that the slots that it reads are filled.

use std::hint::cold_path;

use ripplecast_tile::packed::Pack;
use ripplecast_tile::program::{Code, Instruction, LANES, Mask, lanes_of};
use ripplecast_tile::{Wiring, WorkKind};

use super::accounts::{Accounts, ByKind, Causes, Ledger};
use super::slots::Slots;
use super::tile_run::{Bundle, Cursor, Prices, State, TileRun};
use crate::digest::weighted;
use crate::effects::{HALF, ONE, scale};
use crate::model::Rules;
use crate::noise::{self, Detours, NEVER_NS};
use crate::vector::{Single, Vector, Vectorised, prefetch};

/// How many edges ahead the slots that they read are asked for.
const EDGES_AHEAD: usize = 4 * LANES + LANES / 2;

/// Runs the instructions from a cursor up to `until`, which is where a row or a join begins.
pub(super) struct Execute<'a> {
    pub run: &'a mut TileRun,
    pub rules: &'a Rules,
    pub ledger: &'a mut Ledger,
    pub cursor: &'a mut Cursor,
    pub until: u32,
}

/// The same for one lane of one row.
pub(super) struct ExecuteLane<'a>(pub Execute<'a>, pub Mask);

/// A [`Cursor`] as what is left of each list. If `PART`, it shows only what one lane does.
#[derive(Clone, Copy)]
struct Tape<'a, const PART: bool> {
    instructions: &'a [Instruction],
    times: &'a [u8],
    edge_slot: &'a [u32],
    edge_link: &'a [u32],
    post: usize,
    /// That lane, and all the lanes of the last instruction.
    lane: Mask,
    lanes: Mask,
}

impl<'a, const PART: bool> Tape<'a, PART> {
    #[inline(always)]
    fn new(wiring: &'a Wiring, times: &'a [u8], at: &Cursor, until: u32, lane: Mask) -> Self {
        Self {
            instructions: &wiring.instructions[at.instruction as usize..until as usize],
            times: &times[at.times as usize..],
            edge_slot: &wiring.edge_slot[at.edge as usize..],
            edge_link: &wiring.edge_link[at.edge as usize..],
            post: at.post as usize,
            lane,
            lanes: 0,
        }
    }

    #[inline(always)]
    fn next_if(&mut self, wanted: impl Fn(Code) -> bool) -> Option<Instruction> {
        while PART
            && let Some(other) = self.instructions.first().filter(|it| it.mask & self.lane == 0)
        {
            if other.code.has_pack() {
                Pack::take(&mut self.times, other.mask.count_ones());
            }
            self.skip_lanes(other.code, other.mask);
            self.instructions = &self.instructions[1..];
        }
        let (&next, rest) =
            self.instructions.split_first().filter(|(next, _)| wanted(next.code))?;
        self.instructions = rest;
        if PART {
            self.lanes = next.mask;
            self.skip_lanes(next.code, next.mask & (self.lane - 1));
            return Some(Instruction { mask: self.lane, ..next });
        }
        Some(next)
    }

    /// Passes the edges or posts of the last instruction.
    #[inline(always)]
    fn pass(&mut self, code: Code, mask: Mask) {
        self.skip_lanes(code, if PART { self.lanes & !(self.lane - 1) } else { mask });
    }

    #[inline(always)]
    fn skip_lanes(&mut self, code: Code, mask: Mask) {
        match code {
            Code::Edge => self.skip_edges(mask.count_ones() as usize),
            Code::Post => self.post += mask.count_ones() as usize,
            _ => {}
        }
    }

    #[inline(always)]
    fn unpack<V: Vector>(&mut self, mask: Mask) -> V {
        if PART {
            let pack = Pack::take(&mut self.times, self.lanes.count_ones());
            return V::splat(pack.get((self.lanes & (self.lane - 1)).count_ones()));
        }
        V::unpack(Pack::take(&mut self.times, mask.count_ones()), mask)
    }

    #[inline(always)]
    fn skip_edges(&mut self, count: usize) {
        (self.edge_slot, self.edge_link) = (&self.edge_slot[count..], &self.edge_link[count..]);
    }
}

impl Vectorised for Execute<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        self.any_rows::<V, false>(0);
    }
}

impl Vectorised for ExecuteLane<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        self.0.any_rows::<Single, true>(self.1);
    }
}

impl Execute<'_> {
    #[inline(always)]
    fn any_rows<V: Vector, const PART: bool>(self, lane: Mask) {
        let State { prices, ready_log, .. } = &self.run.state;
        match prices.scales
            || prices.effects.varies
            || prices.leaves_edges_out
            || ready_log.is_some()
            || self.ledger.probe.is_some()
        {
            true => self.rows::<V, false, PART>(lane),
            false => self.rows::<V, true, PART>(lane),
        }
    }

    /// It is `PLAIN` if times are as the program has them and nothing is logged.
    #[inline(always)]
    fn rows<V: Vector, const PLAIN: bool, const PART: bool>(self, lane: Mask) {
        let Self { run: TileRun { program, state, .. }, rules, ledger, cursor, until } = self;
        let State { bundles, detours, slots, prices, accounts, ready_log } = state;
        let (wiring, times) = (&*program.wiring, &program.times[..]);
        let mut tape = Tape::<PART>::new(wiring, times, cursor, until, lane);
        let sources = if detours.is_empty() { 0 } else { rules.patterns.len() };
        let mut kernel =
            Kernel::<PLAIN> { wiring, rules, ledger, slots, prices, accounts, ready_log };
        while let Some(Instruction { code, mask, operand, .. }) = tape.next_if(|_| true) {
            if code == Code::Join {
                let inputs = &wiring.join_slot[cursor.input as usize..][..operand as usize];
                kernel.slots.join::<V>(cursor.join, inputs);
                (cursor.input, cursor.join) = (cursor.input + operand, cursor.join + 1);
                continue;
            }
            assert!(code == Code::Row, "wiring is checked");
            let index = operand as usize;
            if !PART {
                prefetch(bundles, index + 1, Bundle::HOT_BYTES);
                prefetch(detours, (index + 1) * sources, size_of::<Detours>() * 2 / 3);
            }
            prefetch(tape.times, 128, 192);
            prefetch(tape.instructions, 16, 128);
            let row = Row {
                index,
                mask,
                bundle: &mut bundles[index],
                detours: &mut detours[index * sources..][..sources],
            };
            if !PART && mask.is_power_of_two() {
                V::apart(
                    #[inline(always)]
                    || kernel.row::<Single, PART>(&mut tape, row),
                );
            } else {
                kernel.row::<V, PART>(&mut tape, row);
            }
        }
        cursor.instruction = until;
        cursor.times = (times.len() - tape.times.len()) as u32;
        cursor.edge = (wiring.edge_slot.len() - tape.edge_slot.len()) as u32;
        cursor.post = tape.post as u32;
    }
}

/// When the wait of one lane of the row from the cursor to `until` will end, and the work
/// that the program shows from then until its next post or wait. It changes nothing.
#[inline(always)]
pub(super) fn ready_ns(
    run: &TileRun,
    (cursor, until, lane): (&Cursor, u32, Mask),
    by_kind: &mut ByKind,
) -> [i64; 2] {
    let (wiring, State { bundles, slots, prices, .. }) = (&*run.program.wiring, &run.state);
    let mut tape = Tape::<true>::new(wiring, &run.program.times, cursor, until, lane);
    let [row, wait] = [(); 2].map(|()| tape.next_if(|_| true).expect("a row has its wait"));
    let bundle = &bundles[row.operand as usize];
    let start = Single::load(&bundle.clock, row.mask);
    tape.unpack::<Single>(row.mask);
    let causes =
        causes::<Single, false, true>((&mut tape, slots, prices), (bundle, wait), start, by_kind);
    let mut work_ns = 0;
    while let Some(next) = tape.next_if(|code| matches!(code, Code::Work | Code::Enter)) {
        work_ns += tape.unpack::<Single>(lane).0 * i64::from(next.code == Code::Work);
    }
    [causes.ready.0, work_ns]
}

struct Kernel<'a, const PLAIN: bool> {
    wiring: &'a Wiring,
    rules: &'a Rules,
    ledger: &'a mut Ledger,
    slots: &'a mut Slots,
    prices: &'a mut Prices,
    accounts: &'a mut Accounts,
    ready_log: &'a mut Option<Vec<Vec<i64>>>,
}

/// Some lanes of the bundle at an index.
struct Row<'a> {
    index: usize,
    mask: Mask,
    bundle: &'a mut Bundle,
    detours: &'a mut [Detours],
}

impl<const PLAIN: bool> Kernel<'_, PLAIN> {
    #[inline(always)]
    fn row<V: Vector, const PART: bool>(&mut self, outer: &mut Tape<'_, PART>, mut row: Row<'_>) {
        // A copy of its own stays in registers.
        let mut tape = *outer;
        let (mut clock, mut has_waited) = (V::load(&row.bundle.clock, row.mask), 0);
        if let Some(wait) = tape.next_if(|code| matches!(code, Code::Wait | Code::Cut)) {
            (clock, has_waited) = (self.wait(&mut tape, &mut row, wait, clock), wait.mask);
        }
        let mut quiet_ns = noise::quiet_ns::<V>(row.detours, row.mask);
        let mut busy_ns = V::load(&row.bundle.busy_ns, row.mask);
        loop {
            if let Some(work) = tape.next_if(|code| code == Code::Work) {
                let mut work_ns = tape.unpack::<V>(work.mask);
                if !PLAIN && self.prices.scales {
                    work_ns = self.scaled(row.bundle, work, work_ns);
                }
                let mut end = clock + work_ns;
                if quiet_ns.less(end, work.mask) != 0 {
                    cold_path();
                    // Work of no length takes no time, but a wait cannot end inside a detour.
                    let mask = V::splat(0).less(work_ns, work.mask) | has_waited & work.mask;
                    let (work, span) = (Instruction { mask, ..work }, [clock, end]);
                    [end, quiet_ns] = V::apart(
                        #[inline(always)]
                        || self.interrupted(&mut row, work, span),
                    );
                }
                if self.wiring.classes[work.operand as usize].kind == WorkKind::Compute {
                    busy_ns = match self.ledger.probe.as_ref().filter(|_| !PLAIN) {
                        Some(probe) => busy_ns.with(
                            busy_ns + (end - clock),
                            probe.counted::<V>(&row.bundle.phase, work.mask),
                        ),
                        None => busy_ns + (end - clock),
                    };
                }
                (clock, has_waited) = (end, 0);
            } else if let Some(Instruction { mask, operand, .. }) =
                tape.next_if(|code| code == Code::Post)
            {
                let origin = V::load(&row.bundle.rank, mask) + V::splat(operand.into());
                clock.compress(&mut self.slots.times[tape.post..], mask);
                origin.compress(&mut self.slots.origins[tape.post..], mask);
                tape.pass(Code::Post, mask);
            } else if let Some(Instruction { mask, .. }) = tape.next_if(|code| code == Code::Enter)
            {
                cold_path();
                let entered = [tape.unpack::<V>(mask), clock];
                V::apart(
                    #[inline(always)]
                    || self.enter(&mut row, mask, entered),
                );
            } else {
                break;
            }
        }
        clock.store_all(&mut row.bundle.clock, row.mask);
        busy_ns.store_all(&mut row.bundle.busy_ns, row.mask);
        *outer = tape;
    }

    #[inline(always)]
    fn scaled<V: Vector>(&self, bundle: &mut Bundle, work: Instruction, mut ns: V) -> V {
        let mut left = work.mask;
        while left != 0 {
            let (same, effect) = self.prices.effect::<V>(bundle, work.operand, left);
            if effect.work != ONE {
                let fraction = V::load(&bundle.fraction, same);
                let (scaled_ns, rest) = scale(ns, effect.work, fraction);
                fraction.with(rest, same).store_all(&mut bundle.fraction, same);
                ns = ns.with(scaled_ns, same);
            }
            left &= !same;
        }
        ns
    }

    /// When work that would last from one time to another really ends, and when the next detour starts.
    #[inline(always)]
    fn interrupted<V: Vector>(
        &self,
        row: &mut Row<'_>,
        work: Instruction,
        [start, mut end]: [V; 2],
    ) -> [V; 2] {
        let mut left = work.mask;
        while left != 0 {
            let (same, effect) = self.prices.effect::<V>(row.bundle, work.operand, left);
            end = noise::finish(
                (&self.rules.patterns, row.detours),
                effect.noise,
                [start, end],
                same,
            );
            left &= !same;
        }
        [end, noise::quiet_ns(row.detours, row.mask)]
    }

    #[inline(always)]
    fn wait<V: Vector, const PART: bool>(
        &mut self,
        tape: &mut Tape<'_, PART>,
        row: &mut Row<'_>,
        wait: Instruction,
        start: V,
    ) -> V {
        let (bundle, mask) = (&mut *row.bundle, wait.mask);
        let event = V::load(&bundle.event, mask) + tape.unpack(mask);
        event.store_all(&mut bundle.event, mask);
        let by_kind = &mut self.ledger.by_kind;
        let causes = causes::<V, PLAIN, PART>(
            (tape, self.slots, self.prices),
            (bundle, wait),
            start,
            by_kind,
        );
        // Outside the mask, `ready` is `start`.
        let term = weighted(V::load(&bundle.rank, mask), event, causes.ready - start);
        (V::load(&self.accounts.wait_digest, mask) + term)
            .store_all(&mut self.accounts.wait_digest, mask);
        let mut late = start.less(causes.latest, mask);
        if !PLAIN
            && let Some(probe) = &self.ledger.probe
            && self.accounts.counts_waiting
        {
            probe.see_waits(self.accounts.window, &bundle.rank, [start, causes.latest], late);
            late &= probe.counted::<V>(&bundle.phase, mask);
        }
        if late != 0 && self.accounts.counts_waiting {
            let region = self.wiring.classes[wait.operand as usize].region;
            self.ledger.book_wait(bundle, (region, &self.slots.origins), start, &causes, late);
        }
        if !PLAIN {
            V::load(&bundle.fraction, mask)
                .with(V::splat(HALF), mask)
                .store_all(&mut bundle.fraction, mask);
            if let Some(log) = self.ready_log.as_mut().filter(|_| wait.code == Code::Wait) {
                let ready = causes.ready;
                lanes_of(mask).for_each(|lane| log[row.index * LANES + lane].push(ready.get(lane)));
            }
        }
        causes.ready
    }

    #[inline(always)]
    fn enter<V: Vector>(&mut self, row: &mut Row<'_>, mask: Mask, [phases, clock]: [V; 2]) {
        self.accounts.enter(self.ledger, (row.index, row.bundle), phases, clock, mask);
        if !PLAIN && self.prices.effects.varies {
            self.prices.choose_profiles(self.rules, &self.wiring.classes, row.bundle, mask);
        }
    }
}

/// Reads the edges of a wait. If they are of several kinds, `by_kind` gets the latest of each.
#[inline(always)]
fn causes<V: Vector, const PLAIN: bool, const PART: bool>(
    (tape, slots, prices): (&mut Tape<'_, PART>, &Slots, &Prices),
    (bundle, wait): (&Bundle, Instruction),
    start: V,
    by_kind: &mut ByKind,
) -> Causes<V> {
    if wait.code == Code::Cut {
        let slot = tape.edge_slot[0];
        tape.skip_edges(1);
        let latest = V::splat(slots.times[slot as usize]);
        let (ready, kinds) = (start.with(start.max(latest), wait.mask), 1 << wait.kind as u8);
        return Causes { ready, latest, slot: V::splat(slot.into()), kinds };
    }
    let mut all = Causes { ready: start, latest: start, slot: V::splat(0), kinds: 0 };
    while let Some(edge) = tape.next_if(|code| code == Code::Edge) {
        let mut mask = edge.mask;
        let slot = V::expand(tape.edge_slot, mask);
        let mut time = V::gather(&slots.times, tape.edge_slot, mask);
        let link_ns = V::gather(&prices.link_ns, tape.edge_link, mask);
        if !PART {
            slots.prefetch(tape.edge_slot.get(EDGES_AHEAD));
            prefetch(tape.edge_slot, 3 * EDGES_AHEAD, 64);
            prefetch(tape.edge_link, 2 * EDGES_AHEAD, 64);
        }
        tape.pass(Code::Edge, mask);
        let mut cost_ns = (link_ns - tape.unpack(mask)).max(V::splat(0));
        let mut left = if !PLAIN && prices.scales { mask } else { 0 };
        while left != 0 {
            let (same, effect) = prices.effect::<V>(bundle, wait.operand, left);
            let factor = effect.edge[edge.operand as usize % 2];
            if factor != ONE {
                cost_ns = cost_ns.with(scale(cost_ns, factor, V::splat(HALF)).0, same);
            }
            left &= !same;
        }
        if !PLAIN && prices.leaves_edges_out {
            mask &= !link_ns.less(V::splat(0), mask);
        }
        if mask != Mask::MAX {
            time = V::splat(-NEVER_NS).with(time, mask);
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
        all.slot = all.slot.with_where_less(slot, all.latest, time);
        all.latest = all.latest.with_where_less(time, all.latest, time);
        all.kinds |= kind;
    }
    all
}
