//! The default scheduler: runs each tile stage by stage, in the order that its build stored.
//!
//! Safety: a stage runs only when every inlet value that it reads has come. The graph proves that
//! nothing else can affect it, so it needs no promise about any other channel.
//!
//! A tile is opened only when those before it can do no more, so that a wave of work crosses the
//! partition while its data is still in the processor's cache.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_tile::program::Prefix;
use ripplecast_tile::{Arrival, ShardId, Wiring};

use super::accounts::Ledger;
use super::dense::{Context, Scheduler, Start, Turn};
use super::memory::Width;
use super::slots::{Batch, InletSlots, STRAY};
use super::state::ShardState;
use super::tape::Cursor;
use super::tile_run::{Setting, TileRun};
use super::{Keeps, SimError};
use crate::Model;
use crate::vector::prefetch;

/// A tile's way through its stages.
#[derive(Debug)]
pub(super) struct Staged {
    pub run: TileRun,
    pub cursor: Cursor,
    /// The next to run.
    pub stage: usize,
    /// For each outlet, the part of `outlet_slot` that has yet to be sent.
    unsent: Vec<Range<u32>>,
}

impl Staged {
    pub fn new(run: TileRun) -> Self {
        let mut end = 0;
        let outlets = run.program.outlets.iter().map(|outlet| {
            end += outlet.values;
            end - outlet.values..end
        });
        Self { unsent: outlets.collect(), cursor: run.start, stage: 0, run }
    }

    pub fn wiring(&self) -> &Wiring {
        &self.run.program.wiring
    }

    /// The level of the next stage, if there is one.
    pub fn level(&self) -> Option<u32> {
        self.wiring().stages.get(self.stage).map(|stage| stage.level)
    }

    /// Where a stage's part of the list of sends begins.
    fn sends_before(&self, stage: usize) -> usize {
        self.wiring().stages.get(stage.wrapping_sub(1)).map_or(0, |own| own.sends as usize)
    }

    /// Runs the next stage, and gives its part of the list of sends.
    pub fn step(&mut self, setting: Setting<'_>, ledger: &mut Ledger) -> Range<usize> {
        let sends = self.pass();
        self.catch_up(setting, ledger);
        sends
    }

    /// Runs all the stages that it has passed, as one.
    fn catch_up(&mut self, setting: Setting<'_>, ledger: &mut Ledger) {
        let until = self.wiring().stages[self.stage - 1].instructions;
        self.run.execute(setting, ledger, &mut self.cursor, until);
    }

    /// The same without running it.
    pub fn pass(&mut self) -> Range<usize> {
        self.pass_until(self.stage + 1)
    }

    fn pass_until(&mut self, stage: usize) -> Range<usize> {
        let first = std::mem::replace(&mut self.stage, stage);
        self.sends_before(first)..self.sends_before(stage)
    }

    /// Asks for what one of the list of sends will read of the wiring, and gives its shard.
    #[inline(always)]
    fn prefetch_send(&self, index: usize) -> ShardId {
        let wiring = self.wiring();
        let Prefix { channel, values } = wiring.sends[index];
        let (outlet, unsent) =
            (self.run.program.outlets[channel as usize], &self.unsent[channel as usize]);
        prefetch(&wiring.outlet_slot, unsent.start as usize, 64);
        prefetch(&wiring.outlet_slot, (unsent.end - outlet.values + values) as usize, 64);
        outlet.to
    }

    /// Takes one of the list of sends: the shard that it is for, the first value's place in that
    /// shard's inlet, and the values' part of `outlet_slot`.
    pub fn send(&mut self, index: usize) -> (ShardId, u32, Range<usize>) {
        let wiring = &self.run.program.wiring;
        let Prefix { channel, values } = wiring.sends[index];
        let (outlet, unsent) =
            (self.run.program.outlets[channel as usize], &mut self.unsent[channel as usize]);
        let (first, start) = (unsent.end - outlet.values, unsent.start);
        unsent.start = start.max(first + values);
        (outlet.to, start - first, start as usize..unsent.start as usize)
    }
}

struct Open {
    staged: Staged,
    inlets: InletSlots,
    /// For each inlet, how many of its first values have come.
    received: Vec<u32>,
    /// How many of the list of needs are known to be met, and the next of them.
    met: usize,
    awaited: Option<Prefix>,
    is_listed: bool,
    /// How many of its cuts it has passed.
    cuts: usize,
}

impl Open {
    /// The first stage that cannot run yet.
    fn reach(&mut self) -> usize {
        let Wiring { needs, stages, .. } = self.staged.wiring();
        let is_met = |need: &&Prefix| self.received[need.channel as usize] >= need.values;
        self.met += needs[self.met..].iter().take_while(is_met).count();
        self.awaited = needs.get(self.met).copied();
        if self.awaited.is_none() {
            return stages.len();
        }
        let ahead = stages[self.staged.stage..].iter();
        self.staged.stage + ahead.take_while(|stage| stage.needs as usize <= self.met).count()
    }

    #[inline]
    fn receive(
        &mut self,
        from: ShardId,
        values: impl Iterator<Item = (u32, Arrival)>,
    ) -> Result<(), SimError> {
        let ((inlet, own), slots) = (self.inlets.find(from)?, &mut self.staged.run.memory);
        for (place, value) in values {
            if place as usize >= own.len() || slots.is_filled(own.start + place) {
                return Err(STRAY);
            }
            slots.set(own.start + place, value);
        }
        let received = &mut self.received[inlet];
        *received += (own.start + *received..own.end)
            .take_while(|&slot| slots.is_filled(slot))
            .count() as u32;
        Ok(())
    }

    /// The same from a tile of this partition, whose values come in order from the `first` on.
    #[inline]
    fn copy(
        &mut self,
        from: ShardId,
        first: u32,
        (slots, own): (&Width, &[u32]),
    ) -> Result<(), SimError> {
        let (inlet, places) = self.inlets.find(from)?;
        if self.received[inlet] != first || first as usize + own.len() > places.len() {
            return Err(STRAY);
        }
        self.received[inlet] += own.len() as u32;
        self.staged.run.memory.copy(places.start + first, slots, own);
        Ok(())
    }

    /// Whether it has just become able to run.
    fn wakes(&mut self) -> bool {
        let is_met = |need: Prefix| self.received[need.channel as usize] >= need.values;
        let wakes =
            !self.is_listed && self.awaited.is_none_or(is_met) && self.reach() > self.staged.stage;
        self.is_listed |= wakes;
        wakes
    }
}

enum Place {
    /// With the values that have come for it.
    Unopened(Bytes, Vec<(ShardId, u32, Arrival)>),
    Open(Box<Open>),
    /// Also while it runs.
    Done,
}

pub(super) struct Levels {
    turn: Turn,
    places: Vec<Place>,
    starts: std::vec::IntoIter<Start>,
    opened: usize,
    /// The last is the next to run.
    runnable: Vec<usize>,
    ends: Vec<ShardState>,
    unfinished: usize,
}

impl Levels {
    pub fn new(turn: Turn, tiles: &[Bytes], starts: Vec<Start>) -> Self {
        Self {
            turn,
            places: tiles.iter().map(|bytes| Place::Unopened(bytes.clone(), Vec::new())).collect(),
            opened: 0,
            runnable: Vec::new(),
            ends: vec![ShardState::default(); starts.len()],
            unfinished: starts.len(),
            starts: starts.into_iter(),
        }
    }

    fn open_next(&mut self, model: &Model, context: &mut Context) -> Result<bool, SimError> {
        let (place, Some(start)) = (self.opened, self.starts.next()) else { return Ok(false) };
        let Place::Unopened(bytes, held) = std::mem::replace(&mut self.places[place], Place::Done)
        else {
            unreachable!("tiles are opened in order")
        };
        if let Some(Place::Unopened(next, _)) = self.places.get(place + 1) {
            prefetch(next, 0, 2048);
        }
        let shard = context.shard(place);
        let setting = self.turn.setting(model, shard);
        let run = context.open((place, &bytes, start.state(setting)), |context, state| {
            TileRun::decode(setting, (&mut context.decoder, &bytes), (state, &mut context.spares))
        })?;
        let mut staged = Staged::new(run);
        let wiring = &*staged.run.program.wiring;
        let inlets = InletSlots::new(&staged.run.program.inlets, wiring.first_inlet_slot());
        let received = vec![0; wiring.inlets.len()];
        staged.run.memory.empty(wiring.first_inlet_slot()..staged.cursor.join);
        let mut open = Box::new(Open {
            staged,
            inlets,
            received,
            met: 0,
            awaited: None,
            is_listed: true,
            cuts: 0,
        });
        for same in held.chunk_by(|a, b| a.0 == b.0) {
            open.receive(same[0].0, same.iter().map(|&(_, place, value)| (place, value)))?;
        }
        self.places[place] = Place::Open(open);
        self.runnable.push(place);
        self.opened += 1;
        Ok(true)
    }

    #[inline]
    fn deliver(
        &mut self,
        (from, place): (ShardId, usize),
        values: impl Iterator<Item = (u32, Arrival)>,
    ) -> Result<(), SimError> {
        match &mut self.places[place] {
            Place::Unopened(_, held) => held.extend(values.map(|(at, value)| (from, at, value))),
            Place::Open(open) => {
                open.receive(from, values)?;
                self.runnable.extend(open.wakes().then_some(place));
            }
            Place::Done => return Err(SimError::Inconsistent("a value came for a finished tile")),
        }
        Ok(())
    }

    /// Runs a tile as far as it can go. Returns how many instructions that was.
    fn run_tile(
        &mut self,
        model: &Model,
        context: &mut Context,
        place: usize,
    ) -> Result<u32, SimError> {
        let Place::Open(mut open) = std::mem::replace(&mut self.places[place], Place::Done) else {
            unreachable!("only tiles that can run are listed")
        };
        let from = context.shard(place);
        let (setting, first) = (self.turn.setting(model, from), open.staged.cursor.instruction);
        let reach = open.reach();
        while open.staged.stage < reach {
            let sends = match open.staged.wiring().cuts.get(open.cuts).copied() {
                // Only a baseline has anything to do between stages.
                _ if context.task.keeps != Keeps::Baseline => {
                    let sends = open.staged.pass_until(reach);
                    // Each send reads a little of another tile, which has left the cache.
                    for to in sends.clone().map(|send| open.staged.prefetch_send(send)) {
                        if let Some(Place::Open(other)) =
                            context.place(to).map(|at| &self.places[at])
                            && let Ok((inlet, _)) = other.inlets.find(from)
                        {
                            prefetch(&other.received, inlet, 4);
                        }
                    }
                    open.staged.catch_up(setting, &mut context.ledger);
                    sends
                }
                Some(cut) if Some(cut.wait_level) == open.staged.level() => {
                    open.cuts += 1;
                    context.pass_cut(setting, &mut open.staged, (open.cuts - 1, cut))
                }
                _ => open.staged.step(setting, &mut context.ledger),
            };
            for send in sends {
                let (to, first, own) = open.staged.send(send);
                let TileRun { program, memory, .. } = &open.staged.run;
                let own = &program.wiring.outlet_slot[own];
                let values = (first..).zip(own.iter().map(|&slot| memory.get(slot)));
                match context.place(to).map(|place| (place, &mut self.places[place])) {
                    Some((place, Place::Open(other))) => {
                        other.copy(from, first, (memory, own))?;
                        self.runnable.extend(other.wakes().then_some(place));
                    }
                    Some((place, _)) => self.deliver((from, place), values)?,
                    None => {
                        context.frame_for(to).data.push(self.turn.batch(from, to, values.collect()))
                    }
                }
            }
        }
        let done = open.staged.cursor.instruction - first;
        if open.staged.level().is_some() {
            open.is_listed = false;
            self.places[place] = Place::Open(open);
            return Ok(done);
        }
        let Open { staged: Staged { mut run, cursor, .. }, cuts, .. } = *open;
        run.check_end(&cursor)?;
        context.book(setting, self.turn, (&mut run, cuts));
        self.ends[place] = run.end(setting);
        self.unfinished -= 1;
        context.spares.keep(run.memory);
        Ok(done)
    }
}

impl Scheduler for Levels {
    fn receive(&mut self, context: &mut Context, batch: Batch) -> Result<(), SimError> {
        let place = context.place(batch.to).ok_or(SimError::Inconsistent("a frame went astray"))?;
        self.deliver((batch.from, place), batch.values.into_iter())
    }

    fn work(&mut self, context: &mut Context, budget: &mut i64) -> Result<bool, SimError> {
        let (model, mut worked) = (context.model.clone(), false);
        while *budget > 0 {
            if let Some(place) = self.runnable.pop() {
                *budget -= 1 + i64::from(self.run_tile(&model, context, place)?);
            } else if !self.open_next(&model, context)? {
                break;
            }
            worked = true;
        }
        Ok(worked)
    }

    fn end(&mut self) -> Option<Vec<ShardState>> {
        (self.unfinished == 0).then(|| std::mem::take(&mut self.ends))
    }
}
