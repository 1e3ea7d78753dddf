//! One variant of one tile while it is simulated: all that the kernel reads and writes.

use bytes::Bytes;
use ripplecast_tile::packed::{PADDING, Pack};
use ripplecast_tile::program::{Class, Code, LANES, Mask, lanes_of};
use ripplecast_tile::{Decoder, Detail, Phase, Program, ShardId, WaitKind, WindowId};
use ripplecast_trace::{Nanos, RankId};

use super::SimError;
use super::accounts::{Accounts, Booked, Ledger};
use super::kernel::Execute;
use super::slots::Slots;
use super::state::{ShardState, after_cut};
use crate::effects::{Effect, Effects, HALF};
use crate::model::Rules;
use crate::noise::Detours;
use crate::priced::{LEFT_OUT, Pricing, link_price};
use crate::vector::{Lanes, Vector, Vectorised, prefetch, prefetch_list};
use crate::{Costs, Model};

/// Up to [`LANES`] ranks, with what every row needs first.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(super) struct Bundle {
    /// The lanes that have entered a phase.
    pub in_span: Mask,
    /// A bit for each of `waits` that may not be zero.
    pub kinds: u8,
    pub clock: Lanes,
    /// Each rank's number, times 2^32.
    pub rank: Lanes,
    /// The number of the event that waited last.
    pub event: Lanes,
    pub busy_ns: Lanes,
    /// The longest wait, and the waiting of each kind, since the span was last booked.
    pub longest_ns: Lanes,
    pub longest_origin: Lanes,
    pub waits: [Lanes; WaitKind::COUNT],
    pub fraction: Lanes,
    pub profile: Lanes,
    pub phase: Lanes,
    pub node: Lanes,
    /// The time up to which the span is booked.
    pub booked: Lanes,
}

impl Bundle {
    /// As far as the waiting for senders.
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, waits) + size_of::<Lanes>();
}

/// The memory of tiles that are finished, for those to come. The last is likely still in the cache.
#[derive(Debug, Default)]
pub(super) struct Spares(Vec<(Vec<Bundle>, Slots)>);

/// All of a bundle that its wait for a cut needs.
#[derive(Debug)]
pub(super) struct Parked([Lanes; 5], Mask);

impl Spares {
    /// Takes the memory of a settled tile that has only its last cut left to wait for.
    pub fn park(&mut self, run: &mut TileRun) -> Vec<Parked> {
        let (bundles, slots) =
            (std::mem::take(&mut run.state.bundles), std::mem::take(&mut run.state.slots));
        let park =
            |it: &Bundle| Parked([it.clock, it.rank, it.event, it.phase, it.node], it.in_span);
        let parked = bundles.iter().map(park).collect();
        self.0.push((bundles, slots));
        parked
    }

    pub fn unpark(&mut self, run: &mut TileRun, parked: Vec<Parked>) {
        let State { bundles, slots, .. } = &mut run.state;
        (*bundles, *slots) = self.0.pop().unwrap_or_default();
        slots.make_room(run.program.wiring.slots());
        bundles.resize_with(parked.len(), Bundle::default);
        for (it, Parked(lanes, in_span)) in bundles.iter_mut().zip(&parked) {
            [it.clock, it.rank, it.event, it.phase, it.node] = *lanes;
            (it.booked, it.in_span) = (it.clock, *in_span);
        }
    }

    /// It must have been settled, so that its bundles have nothing booked.
    pub fn keep(&mut self, run: TileRun) {
        self.0.push((run.state.bundles, run.state.slots));
    }
}

/// A place between two rows of a program: how much of each list is done, or the next slot to fill.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cursor {
    pub instruction: u32,
    pub times: u32,
    pub edge: u32,
    pub input: u32,
    pub post: u32,
    pub join: u32,
}

/// Which tile it is, and under what.
#[derive(Clone, Copy)]
pub(crate) struct Setting<'a> {
    pub model: &'a Model,
    pub rules: &'a Rules,
    pub window: WindowId,
    pub shard: ShardId,
    pub counts_waiting: bool,
}

/// What a variant makes of a program's times.
#[derive(Debug)]
pub(super) struct Prices {
    /// For each link, its dearest cost before any slow-down.
    pub link_ns: Vec<i64>,
    pub effects: Effects,
    /// Whether the times have yet to be scaled.
    pub scales: bool,
    /// Whether a negative `link_ns` means that its edges are left out.
    pub leaves_edges_out: bool,
}

#[derive(Debug)]
pub(super) struct State {
    pub bundles: Vec<Bundle>,
    /// By bundle, then by source. Empty if no rank here has noise.
    pub detours: Vec<Detours>,
    pub slots: Slots,
    pub prices: Prices,
    pub accounts: Accounts,
    /// If detail is wanted: for each track, when each of its waits ended.
    pub ready_log: Option<Vec<Vec<i64>>>,
}

#[derive(Debug)]
pub(super) struct TileRun {
    pub program: Program,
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
    pub(super) fn new(
        setting: Setting<'_>,
        detail: Detail,
        state: &ShardState,
    ) -> Result<Self, SimError> {
        let Setting { model, rules, shard, .. } = setting;
        check_fit(setting, &detail.program, state)?;
        if detail.tile.spans.iter().any(|span| span.phase.index() >= model.plan().phases()) {
            return Err(MISFIT);
        }
        let mut fractions = state.fractions.clone();
        fractions.resize(state.clocks.len(), HALF);
        let pricing = Pricing::new(model, rules, shard, &detail.tile, &mut fractions);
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

/// Asks for all at once what the scheduler would otherwise miss one list after another.
fn prefetch_program(Program { wiring, times, .. }: &Program) {
    prefetch(times, 0, 1024);
    prefetch_list(&wiring.classes);
    prefetch_list(&wiring.inlets);
    prefetch_list(&wiring.carry);
    prefetch_list(&wiring.cuts);
    prefetch_list(&wiring.stages);
    prefetch_list(&wiring.needs);
    prefetch_list(&wiring.sends);
    prefetch(&wiring.instructions, 0, 256);
    prefetch(&wiring.edge_slot, 0, 512);
    prefetch(&wiring.edge_link, 0, 512);
    prefetch_list(&wiring.join_slot);
    prefetch_list(&wiring.outlet_slot);
}

impl TileRun {
    /// Takes a tile's program, or the whole tile if the variant changes single events in it.
    pub fn decode(
        setting: Setting<'_>,
        (decoder, bytes): (&mut Decoder, &Bytes),
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        let Setting { model, rules, window, shard, .. } = setting;
        if !rules.changes_an_event(model.plan(), window, shard) {
            return Self::new(setting, decoder.program(shard, bytes)?, (state, spares));
        }
        let events = Events::new(setting, decoder.detail(shard, bytes)?, &state)?;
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
        let mut run = Self::unpriced(setting, program, (state, spares))?;
        run.fractions = Some(events.fractions.clone());
        run.state.prices.leaves_edges_out = setting.model.costs() == Costs::Model;
        for (link, ns) in run.program.wiring.links.iter().zip(&mut run.state.prices.link_ns) {
            *ns = link_price(setting.model, setting.rules, link).map_or(LEFT_OUT, |_| *ns);
        }
        Ok(run)
    }

    /// With a program whose times are as recorded, under anchored costs.
    pub fn new(
        setting: Setting<'_>,
        program: Program,
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        let mut run = Self::unpriced(setting, program, (state, spares))?;
        run.state.prices.scales = run.state.prices.effects.scales;
        let (changed, recorded) = (&setting.rules.network, &setting.model.plan().network);
        if changed != recorded {
            for (link, ns) in run.program.wiring.links.iter().zip(&mut run.state.prices.link_ns) {
                *ns = ns.wrapping_add(changed.change_ns(recorded, link));
            }
        }
        Ok(run)
    }

    fn unpriced(
        setting: Setting<'_>,
        program: Program,
        (state, spares): (ShardState, &mut Spares),
    ) -> Result<Self, SimError> {
        prefetch_program(&program);
        check_fit(setting, &program, &state)?;
        let Setting { model, rules, window, shard, counts_waiting } = setting;
        let (wiring, preamble) = (&*program.wiring, program.preamble());
        let (mut bundles, mut slots) = spares.0.pop().unwrap_or_default();
        let first_event = &preamble.first_event;
        let detours = model.instructions.run(Prepare {
            setting,
            state: &state,
            first_event,
            bundles: &mut bundles,
        });
        slots.make_room(wiring.slots());
        (0..).zip(&state.carried).for_each(|(slot, &value)| slots.set(slot, value));
        let start = Cursor {
            times: (program.times.len() - preamble.rest.len()) as u32,
            post: wiring.carried,
            join: wiring.first_join_slot(),
            ..Cursor::default()
        };
        let mut link_ns = preamble.link_cost_ns;
        // A table of exactly one vector is the fastest to look up.
        link_ns.resize(link_ns.len().max(LANES), 0);
        let effects = Effects::new(rules, shard, &wiring.classes);
        let state = State {
            bundles,
            detours: if state.detours.is_empty() { detours } else { state.detours },
            slots,
            prices: Prices { link_ns, effects, scales: false, leaves_edges_out: false },
            accounts: Accounts::new(window, shard, counts_waiting),
            ready_log: None,
        };
        Ok(Self { program, state, start, fractions: None })
    }

    pub fn execute(
        &mut self,
        setting: Setting<'_>,
        ledger: &mut Ledger,
        cursor: &mut Cursor,
        until: u32,
    ) {
        let rules = setting.rules;
        setting.model.instructions.run(Execute { run: self, rules, ledger, cursor, until });
    }

    /// Moves a cursor on without running anything. Ranks learn only their phases and event numbers.
    pub fn skip(&mut self, rules: &Rules, cursor: &mut Cursor, until: u32, learns: bool) {
        let (wiring, state) = (&*self.program.wiring, &mut self.state);
        let (mut times, mut bundle) = (&self.program.times[cursor.times as usize..], 0);
        for instruction in &wiring.instructions[cursor.instruction as usize..until as usize] {
            let (mask, count) = (instruction.mask, instruction.mask.count_ones());
            let pack = instruction.code.has_pack().then(|| Pack::take(&mut times, count));
            let values =
                lanes_of(mask).zip(0..).filter_map(|(lane, at)| Some((lane, pack?.get(at))));
            match instruction.code {
                Code::Row => bundle = instruction.operand as usize,
                Code::Post => cursor.post += count,
                Code::Edge => cursor.edge += count,
                Code::Join => {
                    (cursor.input, cursor.join) =
                        (cursor.input + instruction.operand, cursor.join + 1)
                }
                Code::Wait | Code::Cut => {
                    cursor.edge += u32::from(instruction.code == Code::Cut);
                    let event = &mut state.bundles[bundle].event.0;
                    values.take_while(|_| learns).for_each(|(lane, more)| event[lane] += more);
                }
                Code::Enter if learns => {
                    let own = &mut state.bundles[bundle];
                    values.for_each(|(lane, phase)| own.phase.0[lane] = phase);
                    own.in_span |= mask;
                    state.prices.choose_profiles(rules, &wiring.classes, own, mask);
                }
                Code::Enter | Code::Work => {}
            }
        }
        cursor.instruction = until;
        cursor.times = (self.program.times.len() - times.len()) as u32;
    }

    /// Books every span as far as its rank has come, and hands over all that has been booked.
    pub fn settle(&mut self, model: &Model, ledger: &mut Ledger) -> Booked {
        model.instructions.run(Settle { state: &mut self.state, ledger })
    }

    pub fn clock(&self, track: usize) -> Nanos {
        Nanos(self.state.bundles[track / LANES].clock.0[track % LANES])
    }

    /// Whether a cursor is at the end of times that were those of the instructions.
    pub fn check_end(&self, cursor: &Cursor) -> Result<(), SimError> {
        let is_whole = self.program.times[cursor.times as usize..] == PADDING;
        if is_whole { Ok(()) } else { Err(SimError::Inconsistent("a tile's times are damaged")) }
    }

    /// The shard's state for its next window.
    pub fn end(&mut self, setting: Setting<'_>) -> ShardState {
        let (state, tracks) = (&mut self.state, self.program.wiring.tracks as usize);
        let column = |of: fn(&Bundle) -> &Lanes| {
            let mut all = Vec::with_capacity(state.bundles.len() * LANES);
            state.bundles.iter().for_each(|bundle| all.extend(of(bundle).0));
            all.truncate(tracks);
            all
        };
        let clocks = column(|bundle| &bundle.clock).into_iter().map(Nanos).collect();
        let mut fractions = match self.fractions.take() {
            Some(fractions) => fractions,
            None if state.prices.scales => column(|bundle| &bundle.fraction),
            None => Vec::new(),
        };
        let mut carried: Vec<_> =
            self.program.wiring.carry.iter().map(|&slot| state.slots.get(slot)).collect();
        let is_cut = setting.model.plan().windows[setting.window.index()].cut;
        if is_cut {
            carried[0] = after_cut(carried[0].time);
        }
        if is_cut || fractions.iter().all(|&fraction| fraction == HALF) {
            fractions.clear();
        }
        ShardState {
            clocks,
            fractions,
            carried,
            nics: Vec::new(),
            detours: std::mem::take(&mut state.detours),
        }
    }
}

impl Prices {
    /// For some lanes that have just entered a phase.
    pub fn choose_profiles(
        &mut self,
        rules: &Rules,
        classes: &[Class],
        bundle: &mut Bundle,
        mask: Mask,
    ) {
        for lane in lanes_of(mask) {
            let (rank, phase) =
                (RankId((bundle.rank.0[lane] >> 32) as u32), Phase(bundle.phase.0[lane] as u32));
            bundle.profile.0[lane] = self.effects.profile(rules, rank, phase, classes) as i64;
        }
    }

    /// The effect on a class for the first of some lanes, after all of them that share it.
    #[inline(always)]
    pub fn effect<V: Vector>(&self, bundle: &Bundle, class: u32, mask: Mask) -> (Mask, &Effect) {
        if !self.effects.varies {
            return (mask, self.effects.of(0, class));
        }
        let first = bundle.profile.0[mask.trailing_zeros() as usize % LANES];
        (
            V::load(&bundle.profile, mask).equal(V::splat(first), mask),
            self.effects.of(first as usize, class),
        )
    }
}

/// Sets a tile's bundles up, and makes their detours unless the state has them.
struct Prepare<'a> {
    setting: Setting<'a>,
    state: &'a ShardState,
    first_event: &'a [i64],
    /// With nothing booked.
    bundles: &'a mut Vec<Bundle>,
}

impl Vectorised for Prepare<'_> {
    type Output = Vec<Detours>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Self::Output {
        #[inline(always)]
        fn fill<T>(lanes: &mut Lanes, values: &[T], of: impl Fn(&T) -> i64) {
            match values.first_chunk::<LANES>() {
                Some(all) => (0..LANES).for_each(|lane| lanes.0[lane] = of(&all[lane])),
                None => lanes.0.iter_mut().zip(values).for_each(|(lane, value)| *lane = of(value)),
            }
        }
        let Self {
            setting: Setting { model, rules, window, shard, .. },
            state,
            first_event,
            bundles,
        } = self;
        let (plan, sources) = (&**model.plan(), rules.patterns.len());
        let ranks = &plan.shards[shard.index()].ranks;
        bundles.resize_with(ranks.len().div_ceil(LANES), Bundle::default);
        for (bundle, first) in bundles.iter_mut().zip((0..).step_by(LANES)) {
            prefetch(std::slice::from_ref(bundle), 1, size_of::<Bundle>());
            bundle.in_span = 0;
            fill(&mut bundle.clock, &state.clocks[first..], |clock| clock.0);
            fill(&mut bundle.rank, &ranks[first..], |rank| i64::from(rank.0) << 32);
            fill(&mut bundle.node, &ranks[first..], |rank| plan.rank_node[rank.index()].into());
            fill(&mut bundle.event, &first_event[first..], |&event| event);
            (bundle.fraction, bundle.booked) = (Lanes::splat(HALF), bundle.clock);
            fill(&mut bundle.fraction, state.fractions.get(first..).unwrap_or_default(), |&own| {
                own
            });
        }
        let mut detours = Vec::new();
        if state.detours.is_empty()
            && rules.in_shard(shard).next().is_some_and(|(at, _)| at < sources)
        {
            let segment = model.recorded_start(window);
            detours.reserve_exact(bundles.len() * sources);
            for ranks in ranks.chunks(LANES) {
                for source in 0..sources {
                    detours.push(rules.detours::<V>((plan, ranks), source, segment));
                }
            }
        }
        detours
    }
}

struct Settle<'a> {
    state: &'a mut State,
    ledger: &'a mut Ledger,
}

impl Vectorised for Settle<'_> {
    type Output = Booked;

    #[inline(always)]
    fn run<V: Vector>(self) -> Booked {
        self.state.accounts.settle::<V>(self.ledger, &mut self.state.bundles)
    }
}
