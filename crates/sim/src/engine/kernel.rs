//! Executes a program's instructions. This is where a run spends its time, and the only place that
//! works out when a wait ends:
//!
//! ```text
//! ready = max(start, cause + cost for each edge)      then each piece of work moves the clock on
//! ```
//!
//! It checks nothing about order. Whoever calls it must know that the slots that it reads are filled.

use ripplecast_tile::packed::Pack;
use ripplecast_tile::program::{Code, Instruction, LANES, Mask, lanes_of};
use ripplecast_tile::{Phase, WaitKind, Wiring, WorkKind};

use super::accounts::{Causes, Ledger};
use super::tile_run::{Cursor, TileRun};
use crate::digest::weight;
use crate::effects::{HALF, ONE, scale};
use crate::model::Rules;
use crate::noise;
use crate::vector::{Lanes, Single, Vector, Vectorised};

/// Runs the instructions from a cursor up to `until`, which is where a row or a join begins.
pub(super) struct Execute<'a> {
    pub run: &'a mut TileRun,
    pub rules: &'a Rules,
    pub ledger: &'a mut Ledger,
    pub cursor: &'a mut Cursor,
    pub until: u32,
}

/// A [`Cursor`] as what is left of each list.
struct Tape<'a> {
    instructions: &'a [Instruction],
    times: &'a [u8],
    edge_slot: &'a [u32],
    edge_link: &'a [u32],
    post: usize,
}

impl<'a> Tape<'a> {
    #[inline(always)]
    fn new(wiring: &'a Wiring, times: &'a [u8], at: &Cursor, until: u32) -> Self {
        Self {
            instructions: &wiring.instructions[at.instruction as usize..until as usize],
            times: &times[at.times as usize..],
            edge_slot: &wiring.edge_slot[at.edge as usize..],
            edge_link: &wiring.edge_link[at.edge as usize..],
            post: at.post as usize,
        }
    }

    #[inline(always)]
    fn next_if(&mut self, wanted: impl Fn(Code) -> bool) -> Option<Instruction> {
        let (&next, rest) =
            self.instructions.split_first().filter(|(next, _)| wanted(next.code))?;
        self.instructions = rest;
        Some(next)
    }

    #[inline(always)]
    fn unpack<V: Vector>(&mut self, mask: Mask) -> V {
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
        let Self { run, rules, ledger, cursor, until } = self;
        let TileRun { program, state, .. } = run;
        let (wiring, times) = (&*program.wiring, &program.times[..]);
        let mut tape = Tape::new(wiring, times, cursor, until);
        let mut kernel = Kernel { wiring, rules, ledger, state };
        while let Some(Instruction { code, mask, operand, .. }) = tape.next_if(|_| true) {
            if code == Code::Join {
                let inputs = &wiring.join_slot[cursor.input as usize..][..operand as usize];
                kernel.state.slots.join::<V>(cursor.join, inputs);
                (cursor.input, cursor.join) = (cursor.input + operand, cursor.join + 1);
            } else if mask.is_power_of_two() {
                kernel.row::<Single>(&mut tape, operand as usize, mask);
            } else {
                kernel.row::<V>(&mut tape, operand as usize, mask);
            }
        }
        cursor.instruction = until;
        cursor.times = (times.len() - tape.times.len()) as u32;
        cursor.edge = (wiring.edge_slot.len() - tape.edge_slot.len()) as u32;
        cursor.post = tape.post as u32;
    }
}

/// When the wait of a row with one track, at the cursor, will end. It changes nothing.
pub(super) fn ready_ns(run: &TileRun, cursor: &Cursor) -> i64 {
    let wiring = &*run.program.wiring;
    let mut tape = Tape::new(wiring, &run.program.times, cursor, wiring.instructions.len() as u32);
    let [row, wait] = [(); 2].map(|()| tape.next_if(|_| true).expect("a row has its wait"));
    let clock = Single::load(&run.state.bundles[row.operand as usize].clock, row.mask);
    tape.unpack::<Single>(row.mask);
    run.state
        .causes(
            &mut tape,
            row.operand as usize,
            wait,
            clock,
            &mut [Lanes::default(); WaitKind::COUNT],
        )
        .ready
        .0
}

struct Kernel<'a> {
    wiring: &'a Wiring,
    rules: &'a Rules,
    ledger: &'a mut Ledger,
    state: &'a mut super::tile_run::State,
}

impl Kernel<'_> {
    #[inline(always)]
    fn row<V: Vector>(&mut self, tape: &mut Tape<'_>, bundle: usize, row: Mask) {
        let sources = self.rules.patterns.len();
        let noisy = if self.state.detours.is_empty() {
            0..0
        } else {
            bundle * sources..(bundle + 1) * sources
        };
        let mut clock = V::load(&self.state.bundles[bundle].clock, row);
        let mut quiet_ns = noise::quiet_ns::<V>(&self.state.detours[noisy.clone()], row);
        let (mut busy_ns, mut has_waited) = (V::splat(0), 0);
        while let Some(instruction) = tape.next_if(|code| !matches!(code, Code::Row | Code::Join)) {
            let Instruction { code, mask, operand, .. } = instruction;
            match code {
                Code::Work => {
                    let mut work_ns = tape.unpack::<V>(mask);
                    if self.state.scales {
                        work_ns = self.scaled(bundle, instruction, work_ns);
                    }
                    let mut end = clock + work_ns;
                    if quiet_ns.less(end, mask) != 0 {
                        // Work of no length takes no time, but a wait cannot end inside a detour.
                        let mut left = V::splat(0).less(work_ns, mask) | has_waited & mask;
                        while left != 0 {
                            let (same, profile) = self.state.profile::<V>(bundle, left);
                            let active = self.state.effects.of(profile, operand).noise;
                            let detours = &mut self.state.detours[noisy.clone()];
                            let sources = (self.rules.patterns.as_slice(), detours);
                            end = noise::finish(sources, active, [clock, end], same);
                            left &= !same;
                        }
                        quiet_ns = noise::quiet_ns(&self.state.detours[noisy.clone()], row);
                    }
                    if self.wiring.classes[operand as usize].kind == WorkKind::Compute {
                        busy_ns = busy_ns + (end - clock);
                    }
                    (clock, has_waited) = (end, 0);
                }
                Code::Post => {
                    let origin =
                        V::load(&self.state.bundles[bundle].rank, mask) + V::splat(operand.into());
                    clock.compress(&mut self.state.slots.times[tape.post..], mask);
                    origin.compress(&mut self.state.slots.origins[tape.post..], mask);
                    tape.post += mask.count_ones() as usize;
                }
                Code::Wait | Code::Cut => {
                    clock = self.wait(tape, bundle, instruction, clock);
                    has_waited = mask;
                }
                Code::Enter => {
                    let phases = tape.unpack::<V>(mask);
                    self.enter(bundle, mask, phases, clock);
                }
                Code::Edge | Code::Row | Code::Join => unreachable!("wiring is checked"),
            }
        }
        clock.store(&mut self.state.bundles[bundle].clock, row);
        if self.state.accounts.counts_waiting {
            self.state.bundles[bundle].busy_ns.add(busy_ns, row);
        }
    }

    #[inline(always)]
    fn scaled<V: Vector>(&mut self, bundle: usize, work: Instruction, mut ns: V) -> V {
        let mut left = work.mask;
        while left != 0 {
            let (same, profile) = self.state.profile::<V>(bundle, left);
            let factor = self.state.effects.of(profile, work.operand).work;
            if factor != ONE {
                let fraction = &mut self.state.bundles[bundle].fraction;
                let (scaled_ns, rest) = scale(ns, factor, V::load(fraction, same));
                rest.store(fraction, same);
                ns = ns.with(scaled_ns, same);
            }
            left &= !same;
        }
        ns
    }

    #[inline(always)]
    fn wait<V: Vector>(
        &mut self,
        tape: &mut Tape<'_>,
        bundle: usize,
        wait: Instruction,
        start: V,
    ) -> V {
        let (state, mask) = (&mut *self.state, wait.mask);
        let event = V::load(&state.bundles[bundle].event, mask) + tape.unpack(mask);
        let mut by_kind = std::mem::take(&mut self.ledger.by_kind).expect("it is put back");
        let causes = state.causes(tape, bundle, wait, start, &mut by_kind);
        let own = &mut state.bundles[bundle];
        event.store(&mut own.event, mask);
        let weight = weight(V::load(&own.rank, mask), event);
        state.accounts.wait_digest.add(weight * (causes.ready - start), mask);
        if state.scales {
            V::splat(HALF).store(&mut own.fraction, mask);
        }
        let late = start.less(causes.latest, mask);
        if late != 0 && state.accounts.counts_waiting {
            let region = self.wiring.classes[wait.operand as usize].region;
            let origin = causes.slot.look_up(&state.slots.origins, late);
            self.ledger.book_wait(own, region, (start, origin), (&causes, &by_kind), late);
        }
        self.ledger.by_kind = Some(by_kind);
        if let Some(log) = state.ready_log.as_mut().filter(|_| wait.code == Code::Wait) {
            lanes_of(mask).for_each(|lane| log[bundle * LANES + lane].push(causes.ready.get(lane)));
        }
        start.with(causes.ready, mask)
    }

    #[inline(always)]
    fn enter<V: Vector>(&mut self, bundle: usize, mask: Mask, phases: V, clock: V) {
        let state = &mut *self.state;
        state.accounts.enter(
            self.ledger,
            (bundle, &mut state.bundles[bundle]),
            phases,
            clock,
            mask,
        );
        if state.effects.varies {
            state.choose_profiles(self.rules, &self.wiring.classes, bundle, mask, |lane| {
                Phase(phases.get(lane) as u32)
            });
        }
    }
}

impl super::tile_run::State {
    /// The profile of the first of some lanes, and all of them that share it.
    #[inline(always)]
    fn profile<V: Vector>(&self, bundle: usize, mask: Mask) -> (Mask, usize) {
        if !self.effects.varies {
            return (mask, 0);
        }
        let profiles = &self.bundles[bundle].profile;
        let first = profiles.0[mask.trailing_zeros() as usize % LANES];
        (V::load(profiles, mask).equal(V::splat(first), mask), first as usize)
    }

    /// Reads the edges of a wait. If they are of several kinds, `by_kind` gets the latest of each.
    #[inline(always)]
    fn causes<V: Vector>(
        &self,
        tape: &mut Tape<'_>,
        bundle: usize,
        wait: Instruction,
        start: V,
        by_kind: &mut [Lanes; WaitKind::COUNT],
    ) -> Causes<V> {
        if wait.code == Code::Cut {
            let slot = tape.edge_slot[0];
            tape.skip_edges(1);
            let latest = V::splat(self.slots.times[slot as usize]);
            let (ready, kinds) = (start.max(latest), 1 << wait.kind as u8);
            return Causes { ready, latest, slot: V::splat(slot.into()), kinds };
        }
        let mut all = Causes { ready: start, latest: start, slot: V::splat(0), kinds: 0 };
        while let Some(edge) = tape.next_if(|code| code == Code::Edge) {
            let mut mask = edge.mask;
            let slot = V::expand(tape.edge_slot, mask);
            let link_ns = V::expand(tape.edge_link, mask).look_up(&self.link_ns, mask);
            tape.skip_edges(mask.count_ones() as usize);
            let time = slot.look_up(&self.slots.times, mask);
            let mut cost_ns = (link_ns - tape.unpack(mask)).max(V::splat(0));
            if self.scales {
                let mut left = mask;
                while left != 0 {
                    let (same, profile) = self.profile::<V>(bundle, left);
                    let factor =
                        self.effects.of(profile, wait.operand).edge[edge.operand as usize % 2];
                    if factor != ONE {
                        cost_ns = cost_ns.with(scale(cost_ns, factor, V::splat(HALF)).0, same);
                    }
                    left &= !same;
                }
            }
            if self.leaves_edges_out {
                mask &= !link_ns.less(V::splat(0), mask);
            }
            all.ready = all.ready.with(all.ready.max(time + cost_ns), mask);
            let kind = 1 << edge.kind as u8;
            if all.kinds & !kind != 0 {
                if all.kinds.is_power_of_two() {
                    by_kind.iter_mut().for_each(|latest| start.store(latest, wait.mask));
                    all.latest.store(&mut by_kind[all.kinds.ilog2() as usize], wait.mask);
                }
                let latest = &mut by_kind[edge.kind as usize];
                V::load(latest, mask).max(time).store(latest, mask);
            }
            let later = all.latest.less(time, mask);
            (all.latest, all.slot) = (all.latest.with(time, later), all.slot.with(slot, later));
            all.kinds |= kind;
        }
        all
    }
}
