//! Runs some windows with the worst detours that any start could bring, which gives a *ceiling* for each
//! of their times, and keeps their tiles for the way back.
//!
//! Noise only makes things later. So where it is all that a scenario changes, a shard that no higher
//! ceiling than the recorded time reaches is as recorded, whatever the start, and may stay asleep.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use ripplecast_tile::program::{LANES, Mask, Prefix};
use ripplecast_tile::{Inputs, ShardId, WindowId};
use ripplecast_trace::Nanos;

use super::dials::DialLog;
use super::kernel::{Bound, is_narrow};
use super::marks::{Marks, UNMARKED};
use crate::engine::SimError;
use crate::engine::accounts::Ledger;
use crate::engine::awake::recorded_tile;
use crate::engine::dense::Turn;
use crate::engine::levels::Staged;
use crate::engine::memory::{Spares, Width, Workspace, either};
use crate::engine::slots::{InletSlots, STRAY};
use crate::engine::state::ShardState;
use crate::engine::tape::Cursor;
use crate::engine::tile_run::{Setting, TileRun};
use crate::model::Rules;
use crate::noise::{Charges, Cycle};
use crate::span::WORK_NS;
use crate::vector::{Lanes, Portable, Single, Vector, Word};
use crate::{Model, stop};

pub(super) const NONE: u32 = u32::MAX;
/// If all ranks have the same detours, ceilings count the time that is free of them. Work of no length
/// may still have to wait for some.
const SHARED: Charges = Charges { first_ns: 1, each_ns: 0, every_ns: WORK_NS - 1 };

/// A row or a join, as it was run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    pub tile: u32,
    pub cursor: Cursor,
    pub until: u32,
    /// Its bundle's row before it.
    pub before: u32,
    pub bundle: u32,
    pub mask: Mask,
    /// Where its lanes begin in the log's other lists.
    pub starts: u32,
    pub prices: u32,
}

/// In an order that satisfies every edge.
#[derive(Debug, Default)]
pub(super) struct Log {
    pub steps: Vec<Step>,
    /// How each lane began a row: its ceiling and mark, and unless its tile is plain, its fraction and profile.
    pub starts_ns: Vec<i64>,
    pub marks: Vec<i32>,
    pub prices: Vec<[i32; 2]>,
    pub dials: DialLog,
    /// The ceiling of the last cut.
    pub section_start_ns: i64,
    /// The longest leg since the last cut that has a [mark](super::pairs).
    pub marked_ns: i64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Post {
    pub first: u32,
    pub step: u32,
    pub mask: Mask,
}

/// What is kept of a bundle.
#[derive(Clone, Debug)]
#[repr(C)]
pub(super) struct Track {
    pub last_step: u32,
    /// The lanes that have detours.
    pub noisy: Mask,
    pub phases: Lanes<i32>,
    /// For its [`Marks`].
    pub offsets: Lanes<i32>,
    pub marks: Lanes<i32>,
}

#[derive(Debug)]
pub(super) struct Tile {
    pub shard: ShardId,
    pub staged: Staged,
    /// Those of its window, which are in the order of their shards.
    pub peers: Range<usize>,
    pub tracks: Vec<Track>,
    pub marks: Marks,
    pub posts: Vec<Post>,
    /// The step of each.
    pub joins: Vec<u32>,
    inlets: InletSlots,
    /// The slots that have come with dials since its last stage.
    news: Vec<Range<u32>>,
    /// If some shards sleep.
    pub recorded: Option<Recorded>,
}

#[derive(Debug)]
pub(super) struct Recorded {
    pub slots: Width,
    inputs: Inputs,
    /// For each inlet, how many of its first values have been taken from those.
    taken: Vec<u32>,
}

/// What lies between two cuts.
#[derive(Debug, Default)]
pub(super) struct Section {
    /// The first cut among the ceilings, and on the recorded clock.
    pub start_ns: i64,
    pub recorded_start_ns: i64,
    /// It takes at least so long.
    pub least_ns: i64,
    /// As in the [`Log`].
    pub marked_ns: i64,
    /// The tile and the slot of each shard's last entry into the second.
    pub ends: Vec<(u32, u32)>,
}

/// How the windows of an interval are run.
#[derive(Clone, Copy)]
pub(super) struct Terms<'a> {
    pub model: &'a Model,
    pub turn: Turn,
    pub cycle: &'a Cycle,
    /// If all ranks have the same detours.
    pub shared_phase: Option<u32>,
    /// Ascending.
    pub awake: &'a [ShardId],
    pub is_wide: bool,
}

impl Terms<'_> {
    pub fn rules(&self) -> &Rules {
        &self.model.variants[self.turn.variant as usize]
    }

    fn has_sleepers(&self) -> bool {
        self.awake.len() < self.model.plan().shards.len()
    }
}

#[derive(Debug, Default)]
pub(super) struct Ceilings {
    /// By window, then by shard.
    pub tiles: Vec<Tile>,
    pub log: Log,
    pub sections: Vec<Section>,
    /// The shards that a higher ceiling than the recorded time was sent to.
    pub reached: BTreeSet<ShardId>,
    /// Those of all its windows.
    pub levels: usize,
    open: Section,
}

impl Ceilings {
    pub fn clear(&mut self, spares: &mut Spares, dial_bytes: usize) {
        self.tiles.drain(..).rev().for_each(|tile| spares.keep(tile.staged.run.memory));
        self.log.steps.clear();
        self.log.starts_ns.clear();
        self.log.prices.clear();
        self.log.marks.clear();
        self.log.dials.clear(dial_bytes);
        (self.log.marked_ns, self.log.section_start_ns) = (0, 0);
        self.sections.clear();
        self.reached.clear();
        self.levels = 0;
    }

    /// Runs the next window, given the tiles that are awake. Gives whether its times fit the lanes.
    pub fn add(
        &mut self,
        terms: Terms<'_>,
        stored: &[Bytes],
        workspace: &mut Workspace,
    ) -> Result<bool, SimError> {
        let Terms { model, turn: Turn { window, .. }, cycle, shared_phase, awake, .. } = terms;
        let (plan, peers) = (model.plan(), self.tiles.len()..self.tiles.len() + awake.len());
        if peers.start == 0 {
            self.open =
                Section { recorded_start_ns: plan.window_start(window).0, ..Section::default() };
        }
        let (charges, mut stages) =
            (shared_phase.map_or_else(|| cycle.charges(), |_| SHARED), Vec::new());
        for ((&shard, bytes), at) in awake.iter().zip(stored).zip(peers.clone()) {
            let mut tile = self.open(terms, (shard, bytes, peers.clone()), workspace)?;
            if terms.is_wide || !is_narrow(charges) {
                tile.staged.run.memory.widen();
            }
            stages.extend(tile.staged.wiring().stages.iter().map(|stage| (stage.level, at)));
            self.tiles.push(tile);
        }
        stages.sort_unstable();
        self.levels += stages.chunk_by(|a, b| a.0 == b.0).count();
        let cuts = self.tiles[peers.start].staged.wiring().cuts.clone();
        if self.tiles[peers.clone()].iter().any(|own| own.staged.wiring().cuts.len() != cuts.len())
            || cuts.is_empty() && plan.windows[window.index()].cut
        {
            return Err(SimError::Inconsistent("the tiles of a window disagree on its cuts"));
        }
        let window_ns = (plan.windows[window.index()].end - plan.window_start(window)).0;
        if shared_phase.is_none() && !terms.has_sleepers() {
            let marks = Marks::of(cycle, window_ns / cuts.len().max(1) as i64);
            self.tiles[peers.clone()].iter_mut().for_each(|own| own.mark(marks, cycle));
        }
        let mut passed = 0;
        for (level, at) in stages {
            stop::check();
            if cuts.get(passed).is_some_and(|cut| cut.wait_level <= level) {
                self.pass_cut(peers.clone(), passed);
                passed += 1;
            }
            let tile = &mut self.tiles[at];
            tile.hear_sleepers(awake, self.open.offset())?;
            // Other shards' dials lie far from its own.
            while let Some(slots) = tile.news.pop() {
                slots.for_each(|slot| self.log.dials.prefetch(tile.mark_of(slot), 1));
            }
            let sends = tile.staged.pass();
            let until = tile.staged.wiring().stages[tile.staged.stage - 1].instructions;
            let (rules, log) = (terms.rules(), &mut self.log);
            let stage = Bound { tile: (at as u32, tile), until, rules, charges, log };
            if !model.instructions.run(stage) {
                return Ok(false);
            }
            let gathers = cuts.get(passed).is_some_and(|cut| cut.gather_level <= level);
            for send in sends {
                let send = self.tiles[at].staged.send(send);
                if !gathers {
                    self.send(awake, at, send)?;
                }
            }
        }
        let check = |own: &Tile| own.staged.run.check_end(&own.staged.cursor);
        self.tiles[peers].iter().try_for_each(check).map(|()| true)
    }

    fn open(
        &mut self,
        terms: Terms<'_>,
        (shard, bytes, peers): (ShardId, &Bytes, Range<usize>),
        Workspace { decoder, spares, .. }: &mut Workspace,
    ) -> Result<Tile, SimError> {
        let (plan, setting) = (terms.model.plan(), terms.turn.setting(terms.model, shard));
        let setting = Setting { counts_waiting: false, ..setting };
        let mut before = self.tiles.len().checked_sub(peers.len()).map(|at| &mut self.tiles[at]);
        let state = match &mut before {
            Some(before) => {
                let window = WindowId(setting.window.0 - 1);
                before.staged.run.end(Setting { window, ..setting })
            }
            None => ShardState::fresh(plan, shard, setting.window, Nanos::ZERO),
        };
        let run = TileRun::decode(setting, (decoder, bytes), (state, spares))?;
        let ranks = plan.shards[shard.index()].ranks.chunks(LANES).enumerate();
        let (has_noise, source) = (
            setting.rules.rules[0].selection.has_shard(shard),
            (0, setting.rules.source_key(0, Nanos::ZERO)),
        );
        let tracks = ranks.map(|(at, ranks)| {
            let keys =
                has_noise.then(|| setting.rules.noise_keys::<Portable<i32>>((plan, ranks), source));
            let (phases, noisy) = keys.unwrap_or_default();
            let last_step = before.as_ref().map_or(NONE, |own| own.tracks[at].last_step);
            Track {
                last_step,
                noisy,
                phases,
                offsets: Lanes::splat(0),
                marks: Lanes::splat(UNMARKED),
            }
        });
        let (tracks, mut recorded) = (tracks.collect(), None);
        if terms.has_sleepers() {
            let (program, inputs) = decoder.inputs(shard, bytes)?;
            let (taken, rules) = (vec![0; program.inlets.len()], &Rules::none(plan));
            let setting = Setting { rules, ..setting };
            let Staged { mut run, mut cursor, .. } = recorded_tile(setting, program, &inputs)?;
            let until = run.program.wiring.instructions.len() as u32;
            run.execute(setting, &mut Ledger::probed(plan, None, false), &mut cursor, until);
            recorded = Some(Recorded { slots: run.memory, inputs, taken });
        }
        let wiring = &run.program.wiring;
        let inlets = InletSlots::new(&run.program.inlets, wiring.first_inlet_slot());
        let (posts, joins) = (Vec::with_capacity(wiring.posts as usize / (LANES / 2)), Vec::new());
        Ok(Tile {
            shard,
            staged: Staged::new(run),
            peers,
            tracks,
            marks: Marks::None,
            posts,
            joins,
            inlets,
            news: Vec::new(),
            recorded,
        })
    }

    fn send(
        &mut self,
        awake: &[ShardId],
        from: usize,
        (to, first, slots): (ShardId, u32, Range<usize>),
    ) -> Result<(), SimError> {
        let Tile { staged, recorded, peers, .. } = &self.tiles[from];
        if let Some(recorded) = recorded {
            let differs = |&slot: &u32| {
                staged.run.memory.time(slot) != recorded.slots.time(slot) + self.open.offset()
            };
            if staged.wiring().outlet_slot[slots.clone()].iter().any(differs) {
                self.reached.insert(to);
            }
        }
        let Ok(to) = awake.binary_search(&to).map(|at| peers.start + at) else { return Ok(()) };
        let [from, to] = self.tiles.get_disjoint_mut([from, to]).or(Err(STRAY))?;
        let inlet = to.inlets.find(from.shard)?.1;
        if first as usize + slots.len() > inlet.len() {
            return Err(STRAY);
        }
        let slots = &from.staged.wiring().outlet_slot[slots];
        to.staged.run.memory.copy(inlet.start + first, &from.staged.run.memory, slots);
        let news = inlet.start + first..inlet.start + first + slots.len() as u32;
        to.news.extend(matches!(to.marks, Marks::Dials(_)).then_some(news));
        Ok(())
    }

    fn pass_cut(&mut self, peers: Range<usize>, index: usize) {
        let (mut ended, first) = (std::mem::take(&mut self.open), &self.tiles[peers.start]);
        if let Some(recorded) = &first.recorded {
            let slot = first.staged.wiring().cuts[index].last;
            self.open.recorded_start_ns = recorded.slots.time(slot).0;
            ended.least_ns = self.open.recorded_start_ns - ended.recorded_start_ns;
        }
        let mut end = Nanos(ended.start_ns + ended.least_ns);
        for (at, Tile { staged, .. }) in peers.clone().zip(&self.tiles[peers.clone()]) {
            let slot = staged.wiring().cuts[index].own_last;
            ended.ends.push((at as u32, slot));
            end = end.max(staged.run.memory.time(slot));
        }
        for Tile { staged, .. } in &mut self.tiles[peers] {
            let slot = staged.wiring().cuts[index].last;
            staged.run.memory.set_time(slot, end);
            unmark(&mut staged.run.memory, slot..slot + 1);
        }
        (self.open.start_ns, ended.marked_ns) = (end.0, std::mem::take(&mut self.log.marked_ns));
        self.log.section_start_ns = end.0;
        self.sections.push(ended);
    }
}

fn unmark(memory: &mut Width, slots: Range<u32>) {
    let slots = slots.start as usize..slots.end as usize;
    either!(memory, own => own.slots.origins[slots].fill(Word::cut(UNMARKED)));
}

impl Section {
    /// From the recorded clock to that of the ceilings.
    pub fn offset(&self) -> Nanos {
        Nanos(self.start_ns - self.recorded_start_ns)
    }
}

impl Tile {
    #[inline(always)]
    pub fn mark_of(&self, slot: u32) -> i32 {
        either!(&self.staged.run.memory, own => Single(own.slots.origins[slot as usize]).get(0))
            as i32
    }

    fn mark(&mut self, marks: Marks, cycle: &Cycle) {
        let carried = self.staged.wiring().carried;
        unmark(&mut self.staged.run.memory, 0..carried);
        for track in &mut self.tracks {
            track.offsets = track.phases.map(|phase| marks.offset(cycle, phase as u32));
        }
        self.marks = marks;
    }

    /// Takes from the recording what its next stage needs of shards that are asleep.
    fn hear_sleepers(&mut self, awake: &[ShardId], offset: Nanos) -> Result<(), SimError> {
        let Some(Recorded { inputs, taken, .. }) = &mut self.recorded else { return Ok(()) };
        let (TileRun { program, memory, .. }, stage) = (&mut self.staged.run, self.staged.stage);
        let wiring = &*program.wiring;
        let first = stage.checked_sub(1).map_or(0, |before| wiring.stages[before].needs);
        for &Prefix { channel, values } in
            &wiring.needs[first as usize..wiring.stages[stage].needs as usize]
        {
            let from = program.inlets[channel as usize].from;
            if awake.binary_search(&from).is_err() {
                let first = self.inlets.find(from)?.1.start;
                for slot in
                    first + std::mem::replace(&mut taken[channel as usize], values)..first + values
                {
                    memory
                        .set_time(slot, inputs.slots[(slot - wiring.posts) as usize].time + offset);
                }
            }
        }
        Ok(())
    }
}
