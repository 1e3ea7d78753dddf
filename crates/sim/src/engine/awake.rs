//! A tile that a difference runs twice, side by side: as recorded, and as changed.
//!
//! Both runs stay open for the whole window. A tile that sleeps between two cuts skips that section,
//! so each instruction is passed once however often it wakes.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_tile::program::{Cut, Prefix};
use ripplecast_tile::{Arrival, Decoder, Inputs, Program, ShardId};
use ripplecast_trace::Nanos;

use super::SimError;
use super::levels::Staged;
use super::memory::Spares;
use super::slots::{InletSlots, STRAY};
use super::state::{ShardState, after_cut};
use super::tile_run::{Setting, TileRun};

/// The shard that a value comes from, its place in that shard's inlet, and the value.
pub(super) type Delivery = (ShardId, u32, Arrival);

/// A tile as it was read.
pub(super) struct Stored {
    pub bytes: Bytes,
    pub program: Program,
    pub inputs: Inputs,
}

pub(super) struct Awake {
    /// It runs first, to the section's end.
    pub recorded: Staged,
    pub changed: Staged,
    /// That which ends the section.
    pub cut: Option<Cut>,
    inlets: InletSlots,
    /// For each inlet, how many of its first values belong to the sections so far.
    passed: Vec<u32>,
}

impl Awake {
    /// The changed run begins as the recorded one does, unless it has a `state`.
    pub fn open(
        [as_recorded, setting]: [Setting<'_>; 2],
        (Stored { bytes, program, inputs }, offset): (&Stored, Nanos),
        state: Option<ShardState>,
        (decoder, spares): (&mut Decoder, &mut Spares),
    ) -> Result<Self, SimError> {
        let was = ShardState::recorded(program, inputs, offset);
        let is = state.unwrap_or_else(|| was.clone());
        Ok(Self {
            recorded: Staged::new(TileRun::new(as_recorded, program.clone(), (was, spares))?),
            changed: Staged::new(TileRun::decode(setting, (decoder, bytes), (is, spares))?),
            cut: None,
            inlets: InletSlots::new(&program.inlets, program.wiring.first_inlet_slot()),
            passed: vec![0; program.inlets.len()],
        })
    }

    /// Puts both runs at a section's first stage, with what the recording received in it, moved by
    /// `offset`. `after` is the recorded time of the cut before it.
    pub fn enter(
        &mut self,
        settings: [Setting<'_>; 2],
        (Stored { program, inputs, .. }, offset): (&Stored, Nanos),
        (section, after): (usize, Nanos),
    ) -> Result<(), SimError> {
        let (wiring, stages) = (&*program.wiring, stages_of(program, section));
        let needs_before =
            |stage: usize| stage.checked_sub(1).map_or(0, |at| wiring.stages[at].needs);
        let (done, own) = (needs_before(self.changed.stage), needs_before(stages.start));
        for (at, &Prefix { channel, values }) in
            (done..needs_before(stages.end)).zip(&wiring.needs[done as usize..])
        {
            let first = self.inlets.find(program.inlets[channel as usize].from)?.1.start;
            let passed = std::mem::replace(&mut self.passed[channel as usize], values);
            for slot in (first + passed..first + values).filter(|_| at >= own) {
                let value = inputs.slots[(slot - wiring.posts) as usize].later(offset);
                self.recorded.run.memory.set(slot, value);
                self.changed.run.memory.set(slot, value);
            }
        }
        if let Some(cut) = section.checked_sub(1).map(|before| wiring.cuts[before]) {
            for (tile, setting) in [&mut self.recorded, &mut self.changed].into_iter().zip(settings)
            {
                while tile.stage < stages.start {
                    tile.pass().for_each(|send| _ = tile.send(send));
                }
                let until = wiring.stages[stages.start - 1].instructions;
                tile.run.skip(setting.rules, &mut tile.cursor, until);
                tile.run.memory.set(cut.last, after_cut(after + offset));
                tile.run.restart_at(cut.last);
            }
        }
        self.cut = wiring.cuts.get(section).copied();
        Ok(())
    }

    pub fn receive(&mut self, (from, place, value): Delivery) -> Result<(), SimError> {
        let slot = self.inlets.find(from)?.1.nth(place as usize).ok_or(STRAY)?;
        self.changed.run.memory.set(slot, value);
        Ok(())
    }

    /// The level of the changed run's next stage, unless that belongs to the cut.
    pub fn level(&self) -> Option<u32> {
        self.changed.level().filter(|&level| self.cut.is_none_or(|cut| level < cut.gather_level))
    }

    /// Both runs must have been settled.
    pub fn close(self, spares: &mut Spares) {
        spares.keep(self.recorded.run.memory);
        spares.keep(self.changed.run.memory);
    }
}

/// Those of a section, with the wait for the cut that ends it.
pub(super) fn stages_of(program: &Program, section: usize) -> Range<usize> {
    let (stages, cuts) = (&program.wiring.stages, &program.wiring.cuts);
    let end = |section: usize| match cuts.get(section) {
        Some(cut) => stages.partition_point(|stage| stage.level <= cut.wait_level),
        None => stages.len(),
    };
    section.checked_sub(1).map_or(0, end)..end(section)
}

/// A whole tile as the recording entered it, with every inlet filled.
pub(super) fn recorded_tile(
    setting: Setting<'_>,
    program: Program,
    inputs: &Inputs,
) -> Result<Staged, SimError> {
    let (state, wiring) =
        (ShardState::recorded(&program, inputs, Nanos::ZERO), program.wiring.clone());
    let mut run = TileRun::new(setting, program, (state, &mut Spares::default()))?;
    let inlets = (wiring.first_inlet_slot()..).zip(&inputs.slots[wiring.carried as usize..]);
    inlets.for_each(|(slot, &value)| run.memory.set(slot, value));
    Ok(Staged::new(run))
}
