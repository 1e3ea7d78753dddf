//! Simulates only the tiles that differ from the recording.
//!
//! A cut passes a delay to all ranks alike, so between two cuts a shard is either *asleep*, and as
//! recorded but for one offset, or *awake*. It wakes when a rule selects it or a value that differs
//! reaches it. It then runs twice, as recorded and as changed, and the difference is booked.
//!
//! Safety: stages run in the order of their levels over all awake shards. So when one runs, every
//! stage that could still change its inlets has run, and silence means "nothing differs up to here".
//! Nothing is undone. If too many shards wake, it gives up with [`SimError::TooWide`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_tile::program::Cut;
use ripplecast_tile::{Arrival, Decoder, GraphPlan, Inputs, Phase, Program, RegionId, ShardId};
use ripplecast_tile::{Part, WaitKind, WindowId};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use super::accounts::{Booked, Ledger};
use super::baseline::{Baseline, CutTops, Entries, Section};
use super::dense::Turn;
use super::levels::Staged;
use super::memory::Spares;
use super::slots::{InletSlots, STRAY};
use super::state::{ShardState, after_cut};
use super::tile_run::{Setting, TileRun};
use super::{Checkpoint, Frame, Output, Partition, Poll, Read, SimError};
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

/// One partition with every shard, for whole segments. `recorded` has the first tally and the
/// baseline of the run as recorded. It gives up if over one in `rarity` of the tiles so far have woken.
pub fn difference(
    model: &Arc<Model>,
    windows: Range<u32>,
    recorded: (Tally, Baseline),
    rarity: u32,
) -> Result<Box<dyn Partition>, SimError> {
    if !model.has_only_rules() || model.segment_of(WindowId(windows.start)).start != windows.start {
        return Err(SimError::TooWide);
    }
    let plan = model.plan();
    Ok(Box::new(Difference {
        turn: Turn { window: WindowId(windows.start), variant: 0 },
        windows,
        waves: (0..model.variants()).map(|_| Wave::default()).collect(),
        as_recorded: Rules::none(plan),
        ledgers: [Ledger::new(plan), Ledger::new(plan)],
        model: model.clone(),
        recorded,
        rarity: rarity.into(),
        section: None,
        after: Nanos::ZERO,
        tiles: BTreeMap::new(),
        decoder: Decoder::default(),
        sleepers: BTreeMap::new(),
        awake: BTreeMap::new(),
        queue: BinaryHeap::new(),
        spares: Spares::default(),
        shifts: Vec::new(),
        counts: [0; 2],
    }))
}

/// A tile as the recording entered it, moved by `offset_ns`, with every inlet filled.
pub(super) fn recorded_tile(
    setting: Setting<'_>,
    program: Program,
    (inputs, offset_ns): (&Inputs, i64),
    spares: &mut Spares,
) -> Result<Staged, SimError> {
    let state = recorded_state(&program, inputs, Nanos(offset_ns));
    Ok(with_inlets(TileRun::new(setting, program, (state, spares))?, inputs, Nanos(offset_ns)))
}

fn moved(value: Arrival, offset: Nanos) -> Arrival {
    Arrival { time: value.time + offset, ..value }
}

fn recorded_state(program: &Program, inputs: &Inputs, offset: Nanos) -> ShardState {
    let carried = &inputs.slots[..program.wiring.carried as usize];
    ShardState {
        clocks: inputs.began.iter().map(|&time| time + offset).collect(),
        carried: carried.iter().map(|&value| moved(value, offset)).collect(),
        ..ShardState::default()
    }
}

fn with_inlets(mut run: TileRun, inputs: &Inputs, offset: Nanos) -> Staged {
    let wiring = &run.program.wiring;
    for (slot, &value) in
        (wiring.first_inlet_slot()..).zip(&inputs.slots[wiring.carried as usize..])
    {
        run.memory.set(slot, moved(value, offset));
    }
    Staged::new(run)
}

/// A shard that is awake in the present section.
struct Awake {
    /// It has run to the section's end.
    recorded: Staged,
    changed: Staged,
    inlets: InletSlots,
    cut: Option<Cut>,
}

impl Awake {
    /// The level of the changed tile's next stage, unless that belongs to the cut.
    fn level(&self) -> Option<u32> {
        self.changed.level().filter(|&level| self.cut.is_none_or(|cut| level < cut.gather_level))
    }
}

/// One variant's way through the windows.
#[derive(Default)]
struct Wave {
    /// From the recorded clock to the segment's, for a shard that is asleep.
    offset: Nanos,
    /// The shards that ended the window before in another state than was recorded.
    states: BTreeMap<ShardId, ShardState>,
    tally: Tally,
}

struct Difference {
    model: Arc<Model>,
    as_recorded: Rules,
    recorded: (Tally, Baseline),
    turn: Turn,
    windows: Range<u32>,
    /// The present section, once it has begun, and the recorded time of the cut before it.
    section: Option<usize>,
    after: Nanos,
    waves: Vec<Wave>,
    /// Those of the window that have been read.
    tiles: BTreeMap<ShardId, Arc<(Bytes, Program, Inputs)>>,
    decoder: Decoder,
    /// Shards to wake, with the values that have come for them.
    sleepers: BTreeMap<ShardId, Vec<(ShardId, u32, Arrival)>>,
    awake: BTreeMap<ShardId, Awake>,
    queue: BinaryHeap<Reverse<(u32, ShardId)>>,
    /// Of the awake tiles, as recorded and as changed.
    ledgers: [Ledger; 2],
    spares: Spares,
    shifts: Vec<Shift>,
    /// Sections of single tiles: those that woke, and all.
    counts: [u64; 2],
    rarity: u64,
}

impl Difference {
    fn wave(&mut self) -> &mut Wave {
        &mut self.waves[self.turn.variant as usize]
    }

    fn sections(&self) -> Result<&[Section], SimError> {
        self.recorded.1.windows.get(&self.turn.window).map(Vec::as_slice).ok_or(MISFIT)
    }

    fn begin_turn(&mut self, model: &Model) -> Result<(), SimError> {
        let (Turn { window, variant }, (recorded, _)) = (self.turn, &self.recorded);
        let wave = &mut self.waves[variant as usize];
        if model.segment_of(window).start == window.0 {
            wave.offset = Nanos::ZERO - model.plan().window_start(window);
            wave.states.clear();
        }
        let waiting = |(&(_, phase), own): (&(WindowId, Phase), &PhaseOutline)| {
            let waits = if variant == 0 { own.waits } else { Default::default() };
            (phase, PhaseOutline { waits, ..PhaseOutline::default() })
        };
        let phases = recorded.phases.range((window, Phase(0))..=(window, Phase(u32::MAX)));
        let digest = recorded.windows.get(&window).ok_or(MISFIT)?.digest;
        wave.tally.add_part(window, digest, &Vec::from_iter(phases.map(waiting)));
        self.sleepers.extend(wave.states.keys().map(|&shard| (shard, Vec::new())));
        self.begin_section(model, 0);
        Ok(())
    }

    fn begin_section(&mut self, model: &Model, section: usize) {
        let (plan, rules) = (model.plan(), &model.variants[self.turn.variant as usize].rules);
        self.section = Some(section);
        // Nothing follows the cut that ends a window.
        let is_last = self.sections().is_ok_and(|all| all.len() == section + 1);
        if section > 0 && is_last && plan.windows[self.turn.window.index()].cut {
            return;
        }
        for rule in rules.iter().filter(|rule| rule.reaches(plan, self.turn.window)) {
            let selected = (0..plan.shards.len() as u32)
                .map(ShardId)
                .filter(|&shard| rule.selection.has_shard(shard));
            self.sleepers.extend(selected.map(|shard| (shard, Vec::new())));
        }
        self.counts[1] += plan.shards.len() as u64;
    }

    fn unread(&self) -> impl Iterator<Item = ShardId> {
        self.sleepers.keys().copied().filter(|shard| !self.tiles.contains_key(shard))
    }

    fn wake(
        &mut self,
        model: &Model,
        section: usize,
        shard: ShardId,
    ) -> Result<Option<Awake>, SimError> {
        let tile = self.tiles[&shard].clone();
        let ((bytes, program, inputs), offset) = (&*tile, self.wave().offset);
        let (stages, cuts) = (&program.wiring.stages, &program.wiring.cuts);
        let before =
            section.checked_sub(1).map(|before| cuts.get(before).ok_or(MISFIT)).transpose()?;
        let first =
            before.map_or(0, |cut| stages.partition_point(|stage| stage.level <= cut.wait_level));
        if first == stages.len() {
            return Ok(None);
        }
        let state = self
            .wave()
            .states
            .remove(&shard)
            .unwrap_or_else(|| recorded_state(program, inputs, offset));
        let setting = self.turn.setting(model, shard);
        let as_recorded = Setting { rules: &self.as_recorded, ..setting };
        let mut recorded =
            recorded_tile(as_recorded, program.clone(), (inputs, offset.0), &mut self.spares)?;
        let decoder = &mut self.decoder;
        let mut changed = with_inlets(
            TileRun::decode(setting, (decoder, bytes), (state, &mut self.spares))?,
            inputs,
            offset,
        );
        if let Some(cut) = before {
            for (tile, rules) in [(&mut recorded, as_recorded.rules), (&mut changed, setting.rules)]
            {
                begin_after(tile, rules, (first, cut), self.after + offset);
            }
        }
        let cut = cuts.get(section).copied();
        while recorded.level().is_some_and(|level| cut.is_none_or(|cut| level < cut.wait_level)) {
            recorded.step(as_recorded, &mut self.ledgers[0]);
        }
        self.counts[0] += 1;
        let inlets = InletSlots::new(&program.inlets, program.wiring.first_inlet_slot());
        Ok(Some(Awake { recorded, changed, inlets, cut }))
    }

    fn deliver(
        &mut self,
        to: ShardId,
        (from, place, value): (ShardId, u32, Arrival),
    ) -> Result<(), SimError> {
        match self.awake.get_mut(&to) {
            None => self.sleepers.entry(to).or_default().push((from, place, value)),
            Some(awake) => {
                let slot = awake.inlets.find(from)?.1.nth(place as usize).ok_or(STRAY)?;
                awake.changed.run.memory.set(slot, value);
            }
        }
        Ok(())
    }

    fn run_stage(&mut self, model: &Model, shard: ShardId) -> Result<(), SimError> {
        let (own, mut differing) = (self.awake.get_mut(&shard).ok_or(MISFIT)?, Vec::new());
        for send in own.changed.step(self.turn.setting(model, shard), &mut self.ledgers[1]) {
            let (to, first, slots) = own.changed.send(send);
            for (place, &slot) in (first..).zip(&own.changed.wiring().outlet_slot[slots]) {
                let [was, is] = [&own.recorded, &own.changed].map(|tile| tile.run.memory.get(slot));
                differing.extend((was != is).then_some((to, (shard, place, is))));
            }
        }
        self.queue.extend(own.level().map(|level| Reverse((level, shard))));
        differing.into_iter().try_for_each(|(to, value)| self.deliver(to, value))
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
        let window = self.turn.window;
        self.wave().tally.add_part(window, digest, phases);
    }

    fn end_section(&mut self, model: &Model, index: usize) -> Result<(), SimError> {
        let (section, mut awake) =
            (self.sections()?.get(index).ok_or(MISFIT)?.clone(), std::mem::take(&mut self.awake));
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
        mut awake: BTreeMap<ShardId, Awake>,
    ) -> Result<(), SimError> {
        let (offset, window) = (self.wave().offset, self.turn.window);
        let (&[(phase, region, kind)], is_awake) =
            (&tops.calls[..], |shard| awake.contains_key(&shard))
        else {
            return Err(SimError::TooWide);
        };
        let entries = |(&shard, own): (&ShardId, &Awake)| {
            let cut = own.cut.filter(|cut| own.changed.level() == Some(cut.wait_level));
            Ok(Entries::of(self.turn.setting(model, shard), &own.changed, cut.ok_or(MISFIT)?))
        };
        let entries: Vec<_> = awake.iter().map(entries).collect::<Result<_, SimError>>()?;
        let (first, last) =
            (entries.iter().map(|own| own.first).max(), entries.iter().map(|own| own.last).max());
        let first = tops
            .first
            .greatest((&is_awake, first), |Reverse((time, rank))| Reverse((time + offset, rank)))?;
        let last = tops.last.greatest((&is_awake, last), |last| moved(last, offset))?;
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
        let runs = awake.into_values().flat_map(|own| [own.recorded.run, own.changed.run]);
        runs.for_each(|run| self.spares.keep(run.memory));
        (self.after, self.wave().offset) = (was_last.time, offset + by);
        Ok(())
    }

    fn end_turn(&mut self, model: &Model, awake: BTreeMap<ShardId, Awake>) -> Result<(), SimError> {
        for (shard, Awake { mut recorded, mut changed, .. }) in awake {
            changed.run.check_end(&changed.cursor)?;
            let setting = self.turn.setting(model, shard);
            let (was, is) = (recorded.run.end(setting), changed.run.end(setting));
            if (&was.clocks, &was.fractions, &was.carried)
                != (&is.clocks, &is.fractions, &is.carried)
            {
                self.wave().states.insert(shard, is);
            }
        }
        self.section = None;
        self.turn.variant = (self.turn.variant + 1) % self.waves.len() as u32;
        if self.turn.variant == 0 {
            self.turn.window.0 += 1;
            self.tiles.clear();
        }
        Ok(())
    }
}

/// Puts a tile at its first stage after a cut that was over at `time`.
fn begin_after(tile: &mut Staged, rules: &Rules, (stage, cut): (usize, &Cut), time: Nanos) {
    while tile.stage < stage {
        tile.pass().for_each(|send| _ = tile.send(send));
    }
    let until = tile.wiring().stages[stage - 1].instructions;
    tile.run.skip(rules, &mut tile.cursor, until, true);
    tile.run.memory.set(cut.last, after_cut(time));
    tile.run.restart_at(cut.last);
}

impl Partition for Difference {
    fn handle_tiles(&mut self, tiles: Vec<Bytes>) -> Result<(), SimError> {
        for (shard, bytes) in Vec::from_iter(self.unread()).into_iter().zip(tiles) {
            let (program, inputs) = self.decoder.inputs(shard, &bytes)?;
            self.tiles.insert(shard, Arc::new((bytes, program, inputs)));
        }
        Ok(())
    }

    fn handle_frame(&mut self, _: Frame) -> Result<(), SimError> {
        Err(SimError::Inconsistent("a frame went astray"))
    }

    fn advance(&mut self) -> Result<Poll, SimError> {
        let (model, window) = (self.model.clone(), self.turn.window);
        if window.0 == self.windows.end {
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
            if (self.counts[0] + self.sleepers.len() as u64) * self.rarity > self.counts[1] {
                return Err(SimError::TooWide);
            } else if self.unread().next().is_some() {
                return Ok(Poll::Needs(self.unread().map(read).collect()));
            }
            for (shard, values) in std::mem::take(&mut self.sleepers) {
                let Some(awake) = self.wake(&model, section, shard)? else { continue };
                self.queue.extend(awake.level().map(|level| Reverse((level, shard))));
                self.awake.insert(shard, awake);
                values.into_iter().try_for_each(|value| self.deliver(shard, value))?;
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
        None
    }

    fn finish(self: Box<Self>) -> Output {
        let events: u64 =
            self.windows.clone().map(|at| self.model.plan().windows[at as usize].events).sum();
        let [woken, all] = self.counts.map(u128::from);
        let spared_events = (u128::from(events) * (all - woken) / all.max(1)) as u64;
        let [was, is] = self.ledgers.map(Ledger::into_totals);
        let tallies = self.waves.into_iter().map(|wave| wave.tally).collect();
        Output {
            tallies,
            totals: Totals::sum([is, was.negated()]),
            shifts: self.shifts,
            spared_events,
            ..Output::default()
        }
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
