//! One variant of one tile while it is simulated: all that the kernel reads and writes.

use bytes::Bytes;
use ripplecast_tile::packed::PADDING;
use ripplecast_tile::program::{Code, LANES, lanes_of};
use ripplecast_tile::{Decoder, Detail, Phase, Program, ShardId, WindowId};
use ripplecast_trace::{Nanos, with_newer_instructions};

use super::SimError;
use super::accounts::{Accounts, Booked, Ledger};
use super::kernel::Execute;
use super::memory::{Bundle, Memory, Spares, Width, either};
use super::passages::Passages;
use super::prices::Prices;
use super::slots::Origins;
use super::state::{ShardState, after_cut};
use super::tape::{Cursor, Tape};
use crate::digest::salt;
use crate::effects::HALF;
use crate::model::Rules;
use crate::noise::{Draw, Pattern, quiet_ns};
use crate::priced::Pricing;
use crate::scenario::limits;
use crate::span::{EDGE_NS, FIRST_NS, LATEST_NS, WORK_NS};
use crate::vector::{Lanes, Vector, Vectorised, unpack};
use crate::{Costs, Model};

/// Which tile it is, and under what.
#[derive(Clone, Copy)]
pub(crate) struct Setting<'a> {
    pub model: &'a Model,
    pub rules: &'a Rules,
    pub window: WindowId,
    pub shard: ShardId,
    pub counts_waiting: bool,
}

#[derive(Debug)]
pub(super) struct State {
    pub prices: Prices,
    pub accounts: Accounts,
    /// If the tile runs [alone](super::alone), or is logged for that.
    pub passages: Option<Passages>,
    /// A post may write anything to the slots after its own, up to this one.
    pub posts_end: u32,
}

#[derive(Debug)]
pub(super) struct TileRun {
    pub program: Program,
    pub memory: Width,
    pub state: State,
    /// Before the first instruction.
    pub start: Cursor,
    /// The fractions that the tracks leave with, if the program's times are already scaled.
    fractions: Option<Vec<i64>>,
}

/// A tile's single events under a variant.
#[derive(Debug)]
pub(crate) struct Events {
    pub detail: Detail,
    pub pricing: Pricing,
    /// Those that the tracks leave with.
    fractions: Vec<i64>,
}

impl Events {
    pub fn new(setting: Setting<'_>, detail: Detail, state: &ShardState) -> Result<Self, SimError> {
        let Setting { model, rules, shard, .. } = setting;
        check_fit(setting, &detail.program, state)?;
        if detail.tile.spans.iter().any(|span| span.phase.index() >= model.plan().phases()) {
            return Err(MISFIT);
        }
        let mut fractions = state.all_fractions();
        let pricing =
            Pricing::new(model, rules, (setting.window, shard), &detail.tile, &mut fractions);
        let events = model.plan().windows[setting.window.index()].events;
        limits::check_window(0, events, pricing.dearest_call_ns)?;
        Ok(Self { detail, pricing, fractions })
    }
}

const MISFIT: SimError = SimError::Inconsistent("a tile does not fit its graph");

fn check_fit(setting: Setting<'_>, program: &Program, state: &ShardState) -> Result<(), SimError> {
    let (plan, wiring) = (setting.model.plan(), &*program.wiring);
    let ranks = plan.shards[setting.shard.index()].ranks.len();
    let fits = [wiring.tracks as usize, state.clocks.len()] == [ranks; 2]
        && wiring.carried as usize == state.carried.len()
        && (wiring.carry.len() == 1 || !plan.windows[setting.window.index()].cut)
        && wiring.classes.iter().all(|class| class.region.index() < plan.regions.len())
        && program.outlets.iter().all(|outlet| outlet.to.index() < plan.shards.len());
    if fits { Ok(()) } else { Err(MISFIT) }
}

/// An irregular job has thousands of links in each tile.
fn dearest_of(link_ns: &[i64]) -> i64 {
    with_newer_instructions(
        #[inline(always)]
        || link_ns.iter().fold(0, |most, ns| most.max(ns.saturating_abs())),
    )
}

impl TileRun {
    /// Takes a tile's program, or the whole tile if the variant changes single events in it.
    pub fn decode(
        setting: Setting<'_>,
        (decoder, bytes): (&mut Decoder, &Bytes),
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        Self::of_tile(setting, (decoder.program(setting.shard, bytes)?, bytes), (state, spares))
    }

    /// The same, given its recorded program.
    pub fn of_tile(
        setting: Setting<'_>,
        (program, bytes): (Program, &Bytes),
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        let Setting { model, rules, window, shard, .. } = setting;
        if model.costs() == Costs::Anchored && !rules.changes_an_event(model.plan(), window, shard)
        {
            return Self::new(setting, program, (state, spares));
        }
        let events = Events::new(setting, program.with_detail(bytes)?, &state)?;
        Self::priced(
            setting,
            events.detail.retimed(&events.pricing.lengths),
            &events,
            (state, spares),
        )
    }

    /// With a program whose times are those of `events`.
    pub fn priced(
        setting: Setting<'_>,
        program: Program,
        events: &Events,
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        Self::open(setting, program, Some(events.fractions.clone()), (state, spares))
    }

    /// With a program whose times are as recorded, under anchored costs.
    pub fn new(
        setting: Setting<'_>,
        program: Program,
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        Self::open(setting, program, None, (state, spares))
    }

    fn open(
        setting: Setting<'_>,
        program: Program,
        fractions: Option<Vec<i64>>,
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        check_fit(setting, &program, &state)?;
        let Setting { model, rules, window, shard, counts_waiting } = setting;
        let program = if fractions.is_none() {
            rules.shorten(model.plan(), (window, shard), program)
        } else {
            program
        };
        let (plan, wiring, preamble) = (model.plan(), &*program.wiring, program.preamble());
        let recorded_ns = dearest_of(&preamble.link_cost_ns);
        let prices = Prices::new(setting, wiring, preamble.link_cost_ns, fractions.is_some())?;
        // Extras are scaled as the tile runs, even if its times have been already.
        let scaled = if prices.scales { 1 } else { prices.effects.most };
        let parts = 1 + if prices.extras.is_some() { scaled } else { 0 };
        let dearest_ns = recorded_ns.max(dearest_of(&prices.link_ns)).saturating_mul(parts);
        let (first_ns, last_ns) = state.bounds_ns();
        if !model.has_only_rules() {
            let edge_ns = dearest_ns as f64 * limits::slowest(rules.rules.iter());
            limits::check_window(last_ns, plan.windows[window.index()].events, edge_ns)?;
        }
        let length_ns = (plan.windows[window.index()].end - plan.window_start(window)).0;
        let is_narrow = last_ns.saturating_sub(first_ns).max(length_ns) <= LATEST_NS - FIRST_NS
            && prices.most_ns(preamble.longest_ns) < WORK_NS
            && prices.most_ns(dearest_ns) < EDGE_NS
            && rules.patterns.iter().all(Pattern::is_narrow)
            && Origins::of(plan).are_narrow();

        let (mut memory, zero_ns) = (spares.take(is_narrow), first_ns.wrapping_sub(FIRST_NS));
        either!(&mut memory, own => own.begin((wiring.slots(), zero_ns, Origins::of(plan)), &prices.link_ns));
        memory.set_all(0, &state.carried);
        let prepare = Prepare { setting, state: &state, times: preamble.rest, memory: &mut memory };
        let start = Cursor {
            times: (program.times.len() - model.instructions.run(prepare).len()) as u32,
            post: wiring.carried,
            join: wiring.first_join_slot(),
            ..Cursor::default()
        };
        let accounts = Accounts::new(window, shard, zero_ns, counts_waiting);
        let state = State {
            prices,
            accounts,
            passages: None,
            posts_end: program.wiring.first_inlet_slot(),
        };
        Ok(Self { program, memory, state, start, fractions })
    }

    pub fn execute(
        &mut self,
        Setting { model, rules, .. }: Setting<'_>,
        ledger: &mut Ledger,
        cursor: &mut Cursor,
        until: u32,
    ) {
        model.instructions.run(Execute::<false> {
            run: self,
            rules,
            ledger,
            cursor,
            until,
            lane: 0,
        });
    }

    /// Moves a cursor on without running anything. Ranks learn only their phases and event numbers.
    pub fn skip(&mut self, rules: &Rules, cursor: &mut Cursor, until: u32) {
        let (mut tape, mut index) = (Tape::<false>::new(&self.program, cursor, until, 0), 0);
        while let Some(instruction) = tape.next() {
            let (mask, pack) = (instruction.mask, tape.skip(instruction));
            let values =
                lanes_of(mask).zip(0..).filter_map(|(lane, at)| Some((lane, pack?.get(at) as i32)));
            match instruction.code {
                Code::Row => index = instruction.operand as usize,
                Code::Join => {
                    (cursor.input, cursor.join) =
                        (cursor.input + instruction.operand, cursor.join + 1)
                }
                Code::Wait | Code::Cut => {
                    let event = either!(&mut self.memory, own => &mut own.bundles[index].event.0);
                    values.for_each(|(lane, more)| event[lane] = event[lane].wrapping_add(more));
                }
                Code::Enter => {
                    either!(&mut self.memory, Memory { bundles, detours, slots, .. } => {
                        let own = &mut bundles[index];
                        values.for_each(|(lane, phase)| own.phase.0[lane] = phase);
                        own.in_span |= mask;
                        // Only phases that no source selects are skipped.
                        if let Some(all) = detours.chunks_mut(rules.patterns.len().max(1)).nth(index) {
                            rules.sources().zip(all).for_each(|(_, it)| it.leave_phases(mask));
                        }
                        let setting = (rules, &self.program.wiring.classes[..], slots.naming);
                        self.state.prices.choose_profiles(setting, own, mask);
                    })
                }
                _ => {}
            }
        }
        tape.save(&self.program, cursor, until);
    }

    /// Puts every rank at the time in a slot, with nothing to book.
    pub fn restart_at(&mut self, slot: u32) {
        either!(&mut self.memory, Memory { bundles, slots, .. } => {
            let clock = Lanes([slots.times[slot as usize]; LANES]);
            bundles.iter_mut().for_each(|bundle| (bundle.clock, bundle.booked) = (clock, clock));
        });
    }

    /// Books every span as far as its rank has come, and hands over all that has been booked.
    pub fn settle(&mut self, model: &Model, ledger: &mut Ledger) -> Booked {
        model.instructions.run(Settle { run: self, ledger })
    }

    #[inline(always)]
    pub fn clock(&self, track: usize) -> Nanos {
        Nanos(either!(&self.memory, own => {
            own.slots.zero_ns.wrapping_add(own.bundles[track / LANES].clock.get(track))
        }))
    }

    /// A track's phase, and the low 32 bits of the number of the event that waited last.
    pub fn place(&self, track: usize) -> (Phase, u32) {
        either!(&self.memory, own => {
            let Bundle { phase, event, salt, .. } = &own.bundles[track / LANES];
            (Phase(phase.get(track) as u32), (event.get(track) - salt.get(track)) as u32)
        })
    }

    /// Whether a cursor is at the end of times and edges that were those of the instructions.
    pub fn check_end(&self, cursor: &Cursor) -> Result<(), SimError> {
        let rest = Tape::<false>::new(&self.program, cursor, cursor.instruction, 0);
        let is_whole = rest.times == PADDING && rest.edges.is_at_end();
        if is_whole { Ok(()) } else { Err(SimError::Inconsistent("a tile's times are damaged")) }
    }

    /// What its noise takes into the next window. If this one ends at a `cut`, that may be given.
    pub fn draws(&self, rules: &Rules, cut: Option<Nanos>) -> Vec<Draw> {
        let mut all = Vec::new();
        either!(&self.memory, Memory { bundles, detours, slots, .. } => {
            let mut detours = detours.iter().enumerate();
            for Bundle { clock, event, .. } in bundles {
                let clock = cut.map_or(*clock, |at| Lanes::splat(at.0.wrapping_sub(slots.zero_ns)));
                for (source, (index, own)) in rules.sources().zip(&mut detours) {
                    own.save((source, index), (&clock, event), &mut all);
                }
            }
        });
        all
    }

    /// The shard's state for its next window. It is empty if the segment ends here.
    pub fn end(&mut self, Setting { model, rules, window, .. }: Setting<'_>) -> ShardState {
        if model.segment_of(window).end == window.0 + 1 {
            return ShardState::default();
        }
        let mut state = either!(&self.memory, Memory { bundles, detours, slots, .. } => {
            let mut state = ShardState::default();
            state.clocks.reserve_exact(bundles.len() * LANES);
            for Bundle { clock, fraction, .. } in bundles {
                let clocks = clock.map::<i64>(|ns| ns.wrapping_add(slots.zero_ns));
                state.clocks.extend(clocks.0.map(Nanos));
                if self.state.prices.scales {
                    state.fractions.extend(fraction.0.map(|own| i64::from(own as u32)));
                }
            }
            if !rules.draws_from_waits() {
                state.detours.extend(detours.iter().map(|own| own.moved(slots.zero_ns)));
            }
            state
        });
        state.draws = self.draws(rules, None);
        let ShardState { clocks, fractions, carried, .. } = &mut state;
        let tracks = self.program.wiring.tracks as usize;
        clocks.truncate(tracks);
        fractions.truncate(tracks);
        if let Some(priced) = self.fractions.take() {
            *fractions = priced;
        }
        *carried = self.memory.get_all(&self.program.wiring.carry);
        let is_cut = model.plan().windows[window.index()].cut;
        if is_cut {
            carried[0] = after_cut(carried[0].time);
        }
        if is_cut || fractions.iter().all(|&fraction| fraction == HALF) {
            fractions.clear();
        }
        state
    }
}

/// Sets a tile's bundles and detours up, and gives the times that follow their first events.
struct Prepare<'a, 't> {
    setting: Setting<'a>,
    state: &'a ShardState,
    times: &'t [u8],
    /// With nothing booked.
    memory: &'a mut Width,
}

impl<'t> Vectorised for Prepare<'_, 't> {
    type Output = &'t [u8];

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> &'t [u8] {
        let Self { setting, state, times, memory } = self;
        match memory {
            Width::Narrow(memory) => prepare::<V::Narrow>(setting, state, times, memory),
            Width::Wide(memory) => prepare::<V>(setting, state, times, memory),
        }
    }
}

#[inline(always)]
fn prepare<'t, V: Vector>(
    Setting { model, rules, window, shard, .. }: Setting<'_>,
    state: &ShardState,
    mut times: &'t [u8],
    Memory { bundles, detours, slots, .. }: &mut Memory<V::Word>,
) -> &'t [u8] {
    let (plan, zero_ns) = (&**model.plan(), slots.zero_ns);
    let ranks = &plan.shards[shard.index()].ranks;
    bundles.resize_with(ranks.len().div_ceil(LANES), Bundle::default);
    for (bundle, first) in bundles.iter_mut().zip((0..).step_by(LANES)) {
        let (own, mask) = (&ranks[first..], !0 >> LANES.saturating_sub(ranks.len() - first));
        let numbers = V::Narrow::load(&Lanes::of_first(own, |rank| rank.0.into()), mask);
        bundle.in_span = 0;
        bundle.clock =
            Lanes::of_first(&state.clocks[first..], |clock| clock.0.wrapping_sub(zero_ns));
        bundle.origin = (V::of_narrow(numbers) << slots.naming.region_bits).lanes();
        bundle.event = (salt(numbers) + unpack(&mut times, mask)).lanes();
        (bundle.salt, bundle.booked) = (salt(numbers).lanes(), bundle.clock);
        bundle.fraction = match state.fractions.get(first..) {
            Some(own @ [_, ..]) => Lanes::of_first(own, |&fraction| fraction),
            _ => Lanes::splat(HALF),
        };
    }
    detours.clear();
    detours.extend(state.detours.iter().map(|own| own.moved(zero_ns.wrapping_neg())));
    if detours.is_empty() {
        let clocks = (&state.draws[..], &state.clocks[..], zero_ns);
        rules.begin_detours::<V::Narrow, _>((model, window, shard), clocks, detours);
    }
    let sources = detours.len() / bundles.len().max(1);
    for (index, bundle) in bundles.iter_mut().enumerate() {
        bundle.quiet_ns = quiet_ns::<V>(&detours[index * sources..][..sources], !0).lanes();
    }
    times
}

struct Settle<'a> {
    run: &'a mut TileRun,
    ledger: &'a mut Ledger,
}

impl Vectorised for Settle<'_> {
    type Output = Booked;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Booked {
        let Self { run: TileRun { memory, state: State { accounts, .. }, .. }, ledger } = self;
        match memory {
            Width::Narrow(memory) => accounts.settle::<V::Narrow>(ledger, &mut memory.bundles),
            Width::Wide(memory) => accounts.settle::<V>(ledger, &mut memory.bundles),
        }
    }
}
