//! The scheduler in which each rank goes its own way, for `--protocol ordered` and for model costs.
//!
//! Under `ordered`, a wait leaves the queue only when every rank here has gone as far as it can, and
//! no value still to come from another partition can put an earlier one into the queue. That is the
//! Chandy-Misra-Bryant algorithm. Otherwise a wait ends as soon as its causes are known.

mod agenda;
mod channels;
mod foresight;
mod lookahead;
mod nic;
mod queue;
mod tile;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ripplecast_tile::program::{LANES, lanes_of};
use ripplecast_tile::{Arrival, ShardId, Wiring};
use ripplecast_trace::with_newer_instructions;

use self::agenda::{Agenda, Item};
use self::channels::Channels;
use self::nic::Nics;
use self::queue::{Event, Queue};
use self::tile::{Listener, Stop, Tracked, lane_of};
use super::dense::{Context, Scheduler, Start, Turn};
use super::slots::{Batch, STRAY};
use super::state::ShardState;
use super::tile_run::{Events, TileRun};
use super::{Protocol, SimError};
use crate::noise::NEVER_NS;
use crate::{Costs, Model};

/// Working out every promise takes about ten steps a rank, so it waits for this many rows a rank.
const THOROUGH_ROWS: u64 = 2;
/// A row costs about as much as this many instructions of a whole bundle.
const ROW_COST: i64 = 16;

pub(super) struct Timestamps {
    turn: Turn,
    /// By place.
    tiles: Vec<Tracked>,
    nics: Nics,
    agenda: Agenda,
    /// By place and row, oldest first: those that may have lanes which wait for the others.
    gathering: VecDeque<(u32, u32)>,
    /// `None` unless waits end in timestamp order.
    queue: Option<Queue>,
    /// `None` without a queue, or if this partition has every shard.
    channels: Option<Channels>,
    /// Values for other partitions, by the shards that they go from and to.
    outgoing: BTreeMap<(ShardId, ShardId), Vec<(u32, Arrival)>>,
    /// Tracks that are not done, and inlet values that have not come.
    unfinished: u64,
    ranks: u64,
    /// Rows run since every promise was last worked out.
    unpromised_rows: u64,
    ends: Option<Vec<ShardState>>,
}

impl Timestamps {
    pub fn new(
        context: &mut Context,
        turn: Turn,
        tiles: &[Bytes],
        starts: Vec<Start>,
    ) -> Result<Self, SimError> {
        let (model, ordered) = (context.model.clone(), context.task.protocol == Protocol::Ordered);
        let (mut nics, mut open) = (Nics::default(), Vec::with_capacity(tiles.len()));
        for (place, (bytes, start)) in tiles.iter().zip(starts).enumerate() {
            let setting = turn.setting(&model, context.shard(place));
            let run =
                context.open((place, bytes, start.state(setting)), |context, mut state| {
                    let (decoder, spares) = (&mut context.decoder, &mut context.spares);
                    if !model.books_nics() {
                        return TileRun::decode(setting, (decoder, bytes), (state, spares));
                    }
                    let events =
                        Events::new(setting, decoder.detail(setting.shard, bytes)?, &state)?;
                    let (calendars, recorded) =
                        (std::mem::take(&mut state.nics), decoder.inputs(setting.shard, bytes)?);
                    nics.add_tile(
                        setting,
                        place as u32,
                        (&events, calendars),
                        recorded,
                        &mut context.ledger,
                    )?;
                    let program = events.detail.retimed(&events.pricing.lengths);
                    TileRun::priced(setting, program, &events, (state, spares))
                })?;
            open.push(Tracked::new(setting, run)?);
        }
        nics.order(&mut open);
        let (mut agenda, mut ranks) = (Agenda::new(open.len()), 0);
        for (place, tile) in (0..).zip(&open) {
            let Wiring { tracks, carried, .. } = *tile.wiring();
            (0..tracks).for_each(|track| agenda.push(place, Item::Woken(track)));
            (0..carried).for_each(|slot| agenda.push(place, Item::Filled(slot)));
            ranks += u64::from(tracks);
        }
        let inlets = open
            .iter()
            .map(|tile| u64::from(tile.run.start.join - tile.wiring().first_inlet_slot()));
        let is_alone = tiles.len() == model.plan().shards.len();
        Ok(Self {
            turn,
            channels: (ordered && !is_alone).then(|| Channels::new(context, &open)).transpose()?,
            unfinished: ranks + inlets.sum::<u64>(),
            ranks,
            tiles: open,
            nics,
            agenda,
            gathering: VecDeque::new(),
            queue: ordered.then(Queue::default),
            outgoing: BTreeMap::new(),
            unpromised_rows: 0,
            ends: None,
        })
    }

    /// Sees whether a track can go on, and returns how many lanes that let run.
    #[inline(always)]
    fn look_at(
        &mut self,
        (model, context): (&Model, &mut Context),
        (place, track): (u32, u32),
    ) -> u32 {
        let tile = &mut self.tiles[place as usize];
        let ordered =
            self.queue.is_some().then(|| (model.instructions, self.agenda.next_woken(place)));
        let Some(stop) = tile.stop(track, ordered) else {
            return self.gather((model, context), (place, track));
        };
        match (stop, &mut self.queue) {
            (Stop::Done, _) => self.unfinished -= 1,
            (Stop::Ends(time_ns, work_ns), Some(queue)) => {
                // A NIC takes its sends in their recorded order, so one may be known only late.
                assert!(time_ns >= queue.now_ns || model.costs() == Costs::Model, "time went back");
                let (time_ns, effect_ns) = (time_ns.max(queue.now_ns), time_ns + work_ns);
                queue.push(Event { time_ns, effect_ns, track: (place, track) });
            }
            _ => {}
        }
        if let (Some(channels), Some(queue)) = (&mut self.channels, &self.queue) {
            channels.note_stop(
                (place, track),
                tile.run.clock(track as usize).0.max(queue.now_ns),
                stop,
            );
        }
        0
    }

    /// Takes a track that may run its next row. It waits for the row's other lanes, until nothing
    /// else can be done, since a whole row costs little more than one lane.
    #[inline(always)]
    fn gather(&mut self, with: (&Model, &mut Context), (place, track): (u32, u32)) -> u32 {
        let tile = &mut self.tiles[place as usize];
        let index = tile.tracks[track as usize].row;
        let row = &mut tile.rows[index as usize];
        let is_first = row.gathered == 0;
        row.gathered |= lane_of(track);
        if row.gathered == row.mask || row.is_split {
            return self.run_gathered(with, (place, index));
        }
        self.gathering.extend(is_first.then_some((place, index)));
        0
    }

    #[inline(always)]
    fn run_gathered(
        &mut self,
        (model, context): (&Model, &mut Context),
        (place, row): (u32, u32),
    ) -> u32 {
        let setting = self.turn.setting(model, context.shard(place as usize));
        let tile = &mut self.tiles[place as usize];
        let first_track = tile.rows[row as usize].bundle * LANES as u32;
        let lanes = tile.run_gathered((setting, &mut context.ledger), row, |tile, slot| {
            if !self.nics.take(tile, slot) && tile.is_heard(slot) {
                self.agenda.push(place, Item::Filled(slot));
            }
        });
        for lane in lanes_of(lanes) {
            self.agenda.push(place, Item::Woken(first_track + lane as u32));
        }
        self.nics.serve(&mut self.tiles, &mut self.agenda);
        self.unpromised_rows += u64::from(lanes.count_ones());
        lanes.count_ones()
    }

    #[inline(always)]
    fn tell_listeners(
        &mut self,
        context: &Context,
        (place, slot): (u32, u32),
    ) -> Result<(), SimError> {
        while let Some(listener) = self.tiles[place as usize].next_listener(slot) {
            match listener {
                Listener::Track(track) => self.agenda.push(place, Item::Woken(track)),
                Listener::Join(Some(slot)) => self.agenda.push(place, Item::Filled(slot)),
                Listener::Join(None) => {}
                Listener::Outlet(to, at) => {
                    let value = self.tiles[place as usize].run.memory.get(slot);
                    match (context.shard(place as usize), context.place(to)) {
                        (from, Some(to)) => self.deliver((from, to), at, value)?,
                        (from, None) => {
                            self.outgoing.entry((from, to)).or_default().push((at, value))
                        }
                    }
                }
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn deliver(
        &mut self,
        (from, place): (ShardId, usize),
        at: u32,
        value: Arrival,
    ) -> Result<(), SimError> {
        let slot = self.tiles[place].inlets.find(from)?.1.nth(at as usize).ok_or(STRAY)?;
        self.agenda.push(place as u32, Item::Came(slot, value));
        Ok(())
    }

    /// Returns how many lanes it let run.
    #[inline(always)]
    fn handle(
        &mut self,
        (model, context): (&Model, &mut Context),
        (place, item): (u32, Item),
    ) -> Result<u32, SimError> {
        let slot = match item {
            Item::Woken(track) => return Ok(self.look_at((model, context), (place, track))),
            Item::Filled(slot) => slot,
            Item::Came(slot, value) => {
                let memory = &mut self.tiles[place as usize].run.memory;
                if memory.is_filled(slot) {
                    return Err(STRAY);
                }
                memory.set(slot, value);
                self.unfinished -= 1;
                slot
            }
        };
        self.tell_listeners(context, (place, slot)).map(|()| 0)
    }

    /// A track whose wait the queue has let end.
    #[inline(always)]
    fn release(&mut self) -> Option<(u32, u32)> {
        let (graph, channels) = ((&self.tiles[..], &self.nics), &mut self.channels);
        let is_safe = |ns| channels.as_mut().is_none_or(|clocks| clocks.have_reached(graph, ns));
        self.queue.as_mut()?.pop(is_safe)
    }

    /// Returns whether it did anything.
    #[inline(always)]
    fn run_tracks(
        &mut self,
        model: &Model,
        context: &mut Context,
        budget: &mut i64,
    ) -> Result<bool, SimError> {
        let mut worked = false;
        while *budget > 0 {
            let is_releasing = self.queue.as_ref().is_some_and(Queue::has_legs_to_run);
            let lanes = if let Some(item) = self.agenda.pop() {
                self.handle((model, context), item)?
            } else if !is_releasing && let Some(row) = self.gathering.pop_front() {
                self.run_gathered((model, context), row)
            } else if let Some(track) = self.release() {
                self.gather((model, context), track)
            } else {
                break;
            };
            *budget -= ROW_COST * i64::from(lanes);
            self.channels.iter_mut().for_each(Channels::note_change);
            worked = true;
        }
        Ok(worked)
    }

    fn finish(&mut self, model: &Model, context: &mut Context) -> Result<(), SimError> {
        let mut ends = Vec::with_capacity(self.tiles.len());
        for (place, mut tile) in self.tiles.drain(..).enumerate() {
            let setting = self.turn.setting(model, context.shard(place));
            context.book(setting, self.turn, (&mut tile.run, 0));
            ends.push(tile.run.end(setting));
            context.spares.keep(tile.run.memory);
        }
        context.tallies[self.turn.variant as usize].unqueued_sends += self.nics.unqueued_sends();
        std::mem::take(&mut self.nics).keep(&mut ends);
        (self.ends, self.channels) = (Some(ends), None);
        Ok(())
    }
}

impl Scheduler for Timestamps {
    fn receive(&mut self, context: &mut Context, batch: Batch) -> Result<(), SimError> {
        let place = context.place(batch.to).ok_or(SimError::Inconsistent("a frame went astray"))?;
        batch
            .values
            .into_iter()
            .try_for_each(|(at, value)| self.deliver((batch.from, place), at, value))
    }

    fn receive_promises(&mut self, context: &Context, batch: &Batch) -> Result<(), SimError> {
        match (&mut self.channels, context.place(batch.to)) {
            (Some(channels), Some(place)) => channels.receive(&self.tiles, place, batch),
            _ => Err(SimError::Inconsistent("a promise went astray")),
        }
    }

    /// Most times it looks only at those that may hold up the earliest event of all.
    fn promise(&mut self, context: &mut Context, wanted: &dyn Fn(&Context, u32) -> bool) {
        let Some(queue) = self.queue.as_ref().filter(|queue| !queue.has_legs_to_run()) else {
            return;
        };
        let mut horizon_ns = queue.next_ns();
        if self.unpromised_rows >= THOROUGH_ROWS * self.ranks {
            (horizon_ns, self.unpromised_rows) = (NEVER_NS, 0);
        }
        let is_idle = self.agenda.is_empty() && self.gathering.is_empty();
        if let Some(channels) = self.channels.as_mut().filter(|_| is_idle) {
            channels.promise(context, (&self.tiles, &self.nics), (self.turn, horizon_ns), wanted);
        }
    }

    fn work(&mut self, context: &mut Context, budget: &mut i64) -> Result<bool, SimError> {
        let model = context.model.clone();
        let worked = with_newer_instructions(
            #[inline(always)]
            || self.run_tracks(&model, context, budget),
        )?;
        for ((from, to), values) in std::mem::take(&mut self.outgoing) {
            context.frame_for(to).data.push(self.turn.batch(from, to, values));
        }
        if self.unfinished == 0 && self.agenda.is_empty() {
            self.finish(&model, context)?;
        }
        Ok(worked)
    }

    fn end(&mut self) -> Option<Vec<ShardState>> {
        self.ends.take()
    }
}
