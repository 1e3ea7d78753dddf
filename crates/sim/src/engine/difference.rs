//! Simulates only the tiles that differ from the recording.
//!
//! A cut passes a delay to all ranks alike, so between two cuts a shard is either *asleep*, and as
//! recorded but for one offset, or *awake*. It wakes when a rule selects it or a value that differs
//! reaches it. It then runs twice, as recorded and as changed, and the difference is booked.
//!
//! Safety: stages run in the order of their levels over all awake shards. So when one runs, every
//! stage that could still change its inlets has run, and silence means "nothing differs up to here".
//! Nothing is undone. If it goes over its [`Budget`], it gives up with [`SimError::TooWide`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::{Arrival, Decoder, GraphPlan, Phase, RegionId, ShardId};
use ripplecast_tile::{Part, WaitKind, WindowId};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use super::accounts::{Booked, Ledger};
use super::awake::{Awake, Delivery, Stored, stages_of};
use super::baseline::{Baseline, CutTops, Entries, Section};
use super::budget::Budget;
use super::dense::Turn;
use super::memory::{Spares, Workspace};
use super::state::{ShardState, Wave};
use super::tile_run::Setting;
use super::{Checkpoint, Frame, Output, Partition, Poll, Read, SimError, Task};
use crate::model::Rules;
use crate::{Digest, LongestWait, Model, PhaseOutline, Tally, Totals};

const MISFIT: SimError = SimError::Inconsistent("the recorded run does not fit the graph");

/// Every rank waited this much longer in a phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shift {
    pub phase: Phase,
    pub kind: WaitKind,
    pub by: Nanos,
}

/// One partition with every shard. Within a segment it can `start` only after a cut, or where another ended.
/// `recorded` has the first tally and the baseline of the run as recorded. It gives up if over one
/// in `rarity` of the tiles wake, and sooner where no cut holds the wave back.
pub fn difference(
    model: &Arc<Model>,
    (windows, start): (Range<u32>, Option<&Checkpoint>),
    recorded: (Tally, Baseline),
    rarity: u32,
) -> Result<Box<dyn Partition>, SimError> {
    Ok(Box::new(Difference::new(model, (windows, start), recorded, rarity)?))
}

/// After a cut it is the very one that a dense partition gives.
fn checkpoint(model: &Model, window: WindowId, waves: Vec<Wave>) -> Checkpoint {
    if model.fresh_start(window) != window {
        return Checkpoint::Waves(waves);
    }
    Checkpoint::after_cut(waves.into_iter().map(|Wave { offset, states }| {
        let draws = states.into_iter().map(|(shard, own)| (shard, own.draws));
        (model.plan().window_start(window) + offset, draws)
    }))
}

type Woken = BTreeMap<ShardId, Box<Awake>>;

pub(super) struct Difference {
    model: Arc<Model>,
    as_recorded: Rules,
    recorded: (Tally, Baseline),
    turn: Turn,
    end: WindowId,
    events: u64,
    /// Those of the window, and the shards that the variant's rules select in it.
    sections: Arc<[Section]>,
    selected: Vec<ShardId>,
    /// The present section, once it has begun, and the recorded time of the cut before it.
    section: Option<usize>,
    after: Nanos,
    /// By variant.
    waves: Vec<Wave>,
    tallies: Vec<Tally>,
    /// Those of the window that have been read.
    tiles: BTreeMap<ShardId, Stored>,
    decoder: Decoder,
    /// Shards to wake, with the values that have come for them.
    sleepers: BTreeMap<ShardId, Vec<Delivery>>,
    /// Those that have woken in this section, and those that did so only earlier in the turn.
    awake: Woken,
    resting: Woken,
    queue: BinaryHeap<Reverse<(u32, ShardId)>>,
    /// Of the awake tiles, as recorded and as changed.
    ledgers: [Ledger; 2],
    spares: Spares,
    shifts: Vec<Shift>,
    budget: Budget,
    checkpoint: Option<(WindowId, Checkpoint)>,
}

impl Difference {
    pub fn new(
        model: &Arc<Model>,
        (windows, start): (Range<u32>, Option<&Checkpoint>),
        recorded: (Tally, Baseline),
        rarity: u32,
    ) -> Result<Self, SimError> {
        let (plan, window, variants) = (model.plan(), WindowId(windows.start), model.variants());
        let first = model.segment_of(window).start;
        let waves = match start.and_then(|own| own.waves(plan, window)) {
            _ if !model.has_only_rules() => return Err(SimError::TooWide),
            Some(waves) if waves.len() == variants => waves,
            // The segment begins here, or was taken from the recording so far: nothing differs yet.
            _ if !model.touches(first..window.0) => {
                let offset = Nanos::ZERO - plan.window_start(WindowId(first));
                vec![Wave { offset, ..Wave::default() }; variants]
            }
            _ => return Err(SimError::TooWide),
        };
        let events = windows.clone().map(|at| plan.windows[at as usize].events).sum();
        Ok(Self {
            model: model.clone(),
            as_recorded: Rules::none(plan),
            recorded,
            turn: Turn { window, variant: 0 },
            end: WindowId(windows.end),
            events,
            sections: Arc::default(),
            selected: Vec::new(),
            section: None,
            after: Nanos::ZERO,
            waves,
            tallies: vec![Tally::default(); variants],
            tiles: BTreeMap::new(),
            decoder: Decoder::default(),
            sleepers: BTreeMap::new(),
            awake: BTreeMap::new(),
            resting: BTreeMap::new(),
            queue: BinaryHeap::new(),
            ledgers: [Ledger::new(plan), Ledger::new(plan)],
            spares: Spares::default(),
            shifts: Vec::new(),
            budget: Budget::new(rarity, events * variants as u64),
            checkpoint: None,
        })
    }

    /// It is done before this window, until it is given a later one.
    pub fn pause_at(&mut self, window: WindowId) {
        self.end = window;
    }

    /// That after the window that it has just finished, unless the segment ends there.
    pub fn state(&self) -> Option<Checkpoint> {
        self.goes_on().then(|| checkpoint(&self.model, self.turn.window, self.waves.clone()))
    }

    fn wave(&mut self) -> &mut Wave {
        &mut self.waves[self.turn.variant as usize]
    }

    fn begin_turn(&mut self, model: &Model) -> Result<(), SimError> {
        let (Turn { window, variant }, (recorded, baseline)) = (self.turn, &mut self.recorded);
        let (plan, wave) = (model.plan(), &mut self.waves[variant as usize]);
        if model.segment_of(window).start == window.0 {
            *wave = Wave { offset: Nanos::ZERO - plan.window_start(window), ..Wave::default() };
        }
        if variant == 0 {
            self.sections = baseline.windows.remove(&window).ok_or(MISFIT)?.into();
        }
        let waiting = |(&(_, phase), own): (&(WindowId, Phase), &PhaseOutline)| {
            let waits = if variant == 0 { own.waits } else { Default::default() };
            (phase, PhaseOutline { waits, ..PhaseOutline::default() })
        };
        let phases = recorded.phases.range((window, Phase(0))..=(window, Phase(u32::MAX)));
        let digest = recorded.windows.get(&window).ok_or(MISFIT)?.digest;
        let phases = Vec::from_iter(phases.map(waiting));
        self.sleepers.extend(wave.states.keys().map(|&shard| (shard, Vec::new())));
        self.add(digest, &phases);
        let rules = model.variants[variant as usize].rules.iter();
        let rules = Vec::from_iter(rules.filter(|rule| rule.reaches(plan, window)));
        let is_selected = |&shard: &ShardId| rules.iter().any(|it| it.selection.has_shard(shard));
        self.selected = (0..plan.shards.len() as u32).map(ShardId).filter(is_selected).collect();
        self.begin_section(model, 0);
        Ok(())
    }

    fn begin_section(&mut self, model: &Model, section: usize) {
        let (plan, all) = (model.plan(), self.sections.len());
        let window = &plan.windows[self.turn.window.index()];
        self.section = Some(section);
        self.sleepers.extend(self.selected.iter().map(|&shard| (shard, Vec::new())));
        // Nothing follows the cut that ends a window.
        let busy = all.saturating_sub(window.cut.into()).max(1);
        let events = if section < busy { (window.events / busy as u64).max(1) } else { 0 };
        self.budget.begin_section(events, plan.shards.len(), section + 1 < all || window.cut);
    }

    fn unread(&self) -> impl Iterator<Item = ShardId> {
        self.sleepers.keys().copied().filter(|shard| !self.tiles.contains_key(shard))
    }

    /// Runs a shard's section as recorded, and lists its first stage as changed.
    fn wake(
        &mut self,
        model: &Model,
        section: usize,
        (shard, values): (ShardId, Vec<Delivery>),
    ) -> Result<(), SimError> {
        let (stored, wave) = (&self.tiles[&shard], &mut self.waves[self.turn.variant as usize]);
        if stored.program.wiring.cuts.len() + 1 != self.sections.len() {
            // An end of a range may have other cuts within a window than the run as recorded.
            return Err(if model.edges.is_some() { SimError::TooWide } else { MISFIT });
        } else if stages_of(&stored.program, section).is_empty() {
            return Ok(());
        }
        let setting = self.turn.setting(model, shard);
        let settings = [Setting { rules: &self.as_recorded, ..setting }, setting];
        let mut own = match self.resting.remove(&shard) {
            Some(own) => own,
            None => {
                let (state, tools) =
                    (wave.states.remove(&shard), (&mut self.decoder, &mut self.spares));
                Box::new(Awake::open(settings, (stored, wave.offset), state, tools)?)
            }
        };
        own.enter(settings, (stored, wave.offset), (section, self.after))?;
        let end = own.cut.map(|cut| cut.wait_level);
        while own.recorded.level().is_some_and(|level| end.is_none_or(|end| level < end)) {
            own.recorded.step(settings[0], &mut self.ledgers[0]);
        }
        values.into_iter().try_for_each(|value| own.receive(value))?;
        self.queue.extend(own.level().map(|level| Reverse((level, shard))));
        self.awake.insert(shard, own);
        Ok(())
    }

    fn run_stage(&mut self, model: &Model, shard: ShardId) -> Result<(), SimError> {
        let (own, mut differing) = (self.awake.get_mut(&shard).ok_or(MISFIT)?, Vec::new());
        for send in own.changed.step(self.turn.setting(model, shard), &mut self.ledgers[1]) {
            let (to, first, slots) = own.changed.send(send);
            for (place, &slot) in (first..).zip(&own.changed.wiring().outlet_slot[slots]) {
                let is = own.changed.run.memory.get(slot);
                if is != own.recorded.run.memory.get(slot) {
                    differing.push((to, (shard, place, is)));
                }
            }
        }
        self.queue.extend(own.level().map(|level| Reverse((level, shard))));
        for (to, value) in differing {
            match self.awake.get_mut(&to) {
                Some(own) => own.receive(value)?,
                None => self.sleepers.entry(to).or_default().push(value),
            }
        }
        Ok(())
    }

    /// Books what an awake shard has done more than was recorded, and gives what it has done.
    fn settle(&mut self, model: &Model, own: &mut Awake) -> (Booked, Nanos) {
        let was = own.recorded.run.settle(model, &mut self.ledgers[0]);
        let is = own.changed.run.settle(model, &mut self.ledgers[1]);
        let (mut digest, mut waited) = (is.digest, Nanos::ZERO);
        digest.add_times(was.digest, -1);
        let more = |(&(phase, is), (_, was)): (&(Phase, PhaseOutline), &(Phase, PhaseOutline))| {
            let waits = is.waits - was.waits;
            waited += waits.total();
            (phase, PhaseOutline { waits, ..PhaseOutline::default() })
        };
        let phases: Vec<_> = is.phases.iter().zip(&was.phases).map(more).collect();
        self.add(digest, &phases);
        (is, waited)
    }

    fn add(&mut self, digest: Digest, phases: &[(Phase, PhaseOutline)]) {
        self.tallies[self.turn.variant as usize].add_part(self.turn.window, digest, phases);
    }

    fn end_section(&mut self, model: &Model, index: usize) -> Result<(), SimError> {
        let (sections, mut awake) = (self.sections.clone(), std::mem::take(&mut self.awake));
        let section = sections.get(index).ok_or(MISFIT)?;
        let mut changed = BTreeMap::<Phase, PhaseOutline>::new();
        for (&shard, own) in &mut awake {
            while own
                .cut
                .is_some_and(|cut| own.changed.level().is_some_and(|level| level < cut.wait_level))
            {
                own.changed.step(self.turn.setting(model, shard), &mut self.ledgers[1]);
            }
            for (phase, outline) in self.settle(model, own).0.phases {
                changed.entry(phase).or_default().merge(&outline);
            }
        }
        let (offset, window) = (self.wave().offset, self.turn.window);
        let is_awake = |shard| awake.contains_key(&shard);
        for (&phase, tops) in &section.phases {
            let own = changed.get(&phase);
            let end =
                tops.ends.greatest((&is_awake, own.map(|own| own.end)), |end| end + offset)?;
            let mut outline =
                PhaseOutline { end: end.unwrap_or_default(), ..PhaseOutline::default() };
            let own = own.map(|own| own.longest).filter(|wait| wait.length > Nanos::ZERO);
            let own = own.map(|wait| (wait.length, Reverse(wait.rank), wait.cause));
            if self.turn.variant == 0
                && let Some((length, Reverse(rank), cause)) =
                    tops.longest.greatest((&is_awake, own), |wait| wait)?
            {
                outline.longest = LongestWait { length, rank, cause, window };
            }
            self.add(Digest::default(), &[(phase, outline)]);
        }
        match &section.cut {
            Some(cut) => {
                self.pass_cut(model, cut, awake)?;
                self.begin_section(model, index + 1);
            }
            None => self.end_turn(model, awake)?,
        }
        Ok(())
    }

    fn pass_cut(
        &mut self,
        model: &Model,
        tops: &CutTops,
        mut awake: Woken,
    ) -> Result<(), SimError> {
        let (offset, window) = (self.wave().offset, self.turn.window);
        let (&[(phase, region, kind)], is_awake) =
            (&tops.calls[..], |shard| awake.contains_key(&shard))
        else {
            return Err(SimError::TooWide);
        };
        let entries = |shard: ShardId, own: &Awake| {
            let cut = own.cut.filter(|cut| own.changed.level() == Some(cut.wait_level));
            Ok(Entries::of(self.turn.setting(model, shard), &own.changed, cut.ok_or(MISFIT)?))
        };
        let entries = awake.iter().map(|(&shard, own)| entries(shard, own));
        let entries: Vec<_> = entries.collect::<Result<_, SimError>>()?;
        let (first, last) =
            (entries.iter().map(|own| own.first).max(), entries.iter().map(|own| own.last).max());
        let first = tops
            .first
            .greatest((&is_awake, first), |Reverse((time, rank))| Reverse((time + offset, rank)))?;
        let last = tops.last.greatest((&is_awake, last), |last| last.later(offset))?;
        let was_last = tops.last.greatest((&|_| false, None), |last| last)?;
        let (Some(Reverse(first)), Some(last), Some(was_last)) = (first, last, was_last) else {
            return Err(MISFIT);
        };

        // Both runs of a shard wait for one later time, so that they differ only by their entries.
        let (by, later) =
            (last.time - (was_last.time + offset), last.time.max(was_last.time + offset));
        let mut waited = tops.waited + Nanos(by.0 * i64::from(model.plan().ranks()));
        for (&shard, own) in &mut awake {
            let (setting, slot) = (self.turn.setting(model, shard), own.cut.ok_or(MISFIT)?.last);
            let settings = [Setting { rules: &self.as_recorded, ..setting }, setting];
            for ((tile, setting), ledger) in [&mut own.recorded, &mut own.changed]
                .into_iter()
                .zip(settings)
                .zip(&mut self.ledgers)
            {
                tile.run.memory.set(
                    slot,
                    Arrival { time: later, rank: RankId::NONE, region: RegionId(u32::MAX) },
                );
                tile.step(setting, ledger);
            }
            waited += self.settle(model, own).1;
        }
        let (mut digest, mut outline) =
            (Digest::default(), PhaseOutline { end: last.time, ..PhaseOutline::default() });
        digest.add_times(tops.weights, by.0);
        if self.turn.variant == 0 {
            outline.waits[kind] = Nanos(by.0 * i64::from(model.plan().ranks()));
            if first.0 < last.time {
                outline.longest = LongestWait {
                    length: last.time - first.0,
                    rank: first.1,
                    cause: last.rank,
                    window,
                };
            }
            self.ledgers[0].add_caused(was_last.rank, was_last.region, tops.waited.0);
            self.ledgers[1].add_caused(last.rank, last.region, waited.0);
            self.ledgers[1].regions.get_mut(region.index()).ok_or(MISFIT)?.waits += outline.waits;
            match self.shifts.last_mut() {
                Some(shift) if (shift.phase, shift.kind) == (phase, kind) => shift.by += by,
                _ => self.shifts.push(Shift { phase, kind, by }),
            }
        }
        self.add(digest, &[(phase, outline)]);
        self.resting.extend(awake);
        self.budget.pass_cut();
        (self.after, self.wave().offset) = (was_last.time, offset + by);
        Ok(())
    }

    fn end_turn(&mut self, model: &Model, awake: Woken) -> Result<(), SimError> {
        for (shard, mut own) in awake {
            own.changed.run.check_end(&own.changed.cursor)?;
            let setting = self.turn.setting(model, shard);
            let (was, is) = (own.recorded.run.end(setting), own.changed.run.end(setting));
            if (&was.clocks, &was.fractions, &was.carried, &was.draws)
                != (&is.clocks, &is.fractions, &is.carried, &is.draws)
            {
                self.wave().states.insert(shard, is);
            }
            own.close(&mut self.spares);
        }
        let (plan, next) = (model.plan(), WindowId(self.turn.window.0 + 1));
        let rules = &model.variants[self.turn.variant as usize];
        let cut = plan.windows[self.turn.window.index()].cut && rules.draws_from_waits();
        let cut = cut.then(|| plan.window_start(next) + self.wave().offset);
        for (shard, own) in std::mem::take(&mut self.resting) {
            if let Some(time) = cut
                && let draws = own.changed.run.draws(rules, cut)
                && !draws.is_empty()
            {
                let state = ShardState { draws, ..ShardState::fresh(plan, shard, next, time) };
                self.wave().states.insert(shard, state);
            }
            own.close(&mut self.spares);
        }
        self.section = None;
        self.turn.variant = (self.turn.variant + 1) % self.waves.len() as u32;
        if self.turn.variant == 0 {
            self.turn.window.0 += 1;
            self.tiles.clear();
            let next = self.turn.window;
            if self.goes_on() && Task::is_checkpoint(model, next) {
                self.checkpoint = Some((next, checkpoint(model, next, self.waves[..1].to_vec())));
            }
        }
        Ok(())
    }

    fn end(self) -> (Output, [Ledger; 2]) {
        let end = self.state();
        let Self { tallies, shifts, budget, events, ledgers, .. } = self;
        (
            Output {
                tallies,
                end,
                shifts,
                spared_events: budget.spared(events),
                ..Output::default()
            },
            ledgers,
        )
    }

    /// Whether the segment of the window that it has just finished has more.
    fn goes_on(&self) -> bool {
        let next = self.turn.window.0;
        next > 0 && self.model.segment_of(WindowId(next - 1)).end != next
    }
}

impl Partition for Difference {
    fn handle_tiles(&mut self, tiles: Vec<Bytes>) -> Result<(), SimError> {
        let tiles = self.model.own_tiles(self.turn.window, tiles)?;
        for (shard, bytes) in Vec::from_iter(self.unread()).into_iter().zip(tiles) {
            let (program, inputs) = self.decoder.inputs(shard, &bytes)?;
            self.tiles.insert(shard, Stored { bytes, program, inputs });
        }
        Ok(())
    }

    fn handle_frame(&mut self, _: Frame) -> Result<(), SimError> {
        Err(SimError::Inconsistent("a frame went astray"))
    }

    fn advance(&mut self) -> Result<Poll, SimError> {
        let (model, window) = (self.model.clone(), self.turn.window);
        if window == self.end {
            return Ok(Poll::Done);
        } else if self.section.is_none() {
            self.begin_turn(&model)?;
        }
        while let Some(section) = self.section {
            let read = |shard: ShardId| Read {
                window,
                shards: shard.0..shard.0 + 1,
                part: model.part(window, shard).max(Part::Inputs),
            };
            if !self.budget.allows(self.sleepers.len()) {
                return Err(SimError::TooWide);
            } else if self.unread().next().is_some() {
                return Ok(Poll::Needs(self.unread().map(read).collect()));
            }
            self.budget.wake(self.sleepers.len());
            for sleeper in std::mem::take(&mut self.sleepers) {
                self.wake(&model, section, sleeper)?;
            }
            match self.queue.pop() {
                Some(Reverse((_, shard))) => self.run_stage(&model, shard)?,
                None => self.end_section(&model, section)?,
            }
        }
        Ok(Poll::Worked)
    }

    fn poll_frames(&mut self, _: bool) -> Vec<(u32, Frame)> {
        Vec::new()
    }

    fn poll_checkpoint(&mut self) -> Option<(WindowId, Checkpoint)> {
        self.checkpoint.take()
    }

    fn swap_workspace(&mut self, other: &mut Workspace) {
        std::mem::swap(&mut self.decoder, &mut other.decoder);
        std::mem::swap(&mut self.spares, &mut other.spares);
    }

    fn finish(self: Box<Self>) -> Output {
        let (output, ledgers) = self.end();
        let [was, is] = ledgers.map(Ledger::into_totals);
        Output { totals: Totals::sum([is, was.negated()]), ..output }
    }

    fn finish_without_totals(self: Box<Self>) -> Output {
        self.end().0
    }
}

impl Shift {
    /// What some shifts add to the totals of ranks and nodes.
    pub fn totals(shifts: &[Self], plan: &GraphPlan) -> Totals {
        let (mut totals, mut each) = (Totals::default(), crate::RankTotals::default());
        let mut node_ranks = vec![0; plan.nodes.len()];
        plan.rank_node.iter().for_each(|&node| node_ranks[node as usize] += 1);
        for &Self { phase, kind, by } in shifts.iter().filter(|shift| shift.by != Nanos::ZERO) {
            each.waits[kind] += by;
            let nodes = (0..).zip(&node_ranks).map(|(node, ranks)| (node, Nanos(by.0 * ranks)));
            totals.heat.entry(phase).or_default().extend(nodes);
        }
        totals.ranks.extend((0..plan.ranks()).map(|rank| (RankId(rank), each)));
        totals
    }
}
