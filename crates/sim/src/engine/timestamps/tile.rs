//! A tile whose tracks each go their own way, and who is waiting for each of its slots.
//!
//! A slot is filled once. Until then it has a list of listeners, which are numbered in three
//! consecutive groups: tracks, places in outlets, and inputs of joins.

use std::iter::repeat_n;
use std::ops::Range;

use ripplecast_tile::program::{Code, LANES};
use ripplecast_tile::{Detail, ShardId, Wiring};

use crate::ShardDetail;
use crate::detail::expand;
use crate::engine::SimError;
use crate::engine::accounts::Ledger;
use crate::engine::kernel::ready_ns;
use crate::engine::slots::{InletSlots, UNFILLED};
use crate::engine::state::ShardState;
use crate::engine::tile_run::{Cursor, Events, Setting, Spares, TileRun};
use crate::vector::Portable;

const NOBODY: u32 = u32::MAX;

/// Why a track cannot go on.
#[derive(Clone, Copy, Debug)]
pub(super) enum Stop {
    /// Its wait can end at this time.
    Ends(i64),
    /// It waits for this slot.
    Parked(u32),
    Done,
}

pub(super) enum Listener {
    Track(u32),
    /// With a place in that shard's inlet.
    Outlet(ShardId, u32),
    /// With the join's slot, if this was its last input.
    Join(Option<u32>),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Track {
    pub cursor: Cursor,
    end: u32,
    /// How many of the edges of its next wait are known to be filled.
    known: u32,
    /// Its next wait, as an index into [`Tracked::wait_work_ns`].
    pub wait: u32,
}

pub(super) struct Tracked {
    pub run: TileRun,
    pub tracks: Vec<Track>,
    pub inlets: InletSlots,
    /// For each post, its track and that track's work in the window before it. Then the same work
    /// for each wait.
    pub posts: Vec<(u32, i64)>,
    pub wait_work_ns: Vec<i64>,
    /// For each of the wiring's edges, its cost.
    pub cost_ns: Vec<i64>,
    /// For each post that goes through a NIC, the index of its send.
    pub sends: Vec<u32>,
    /// For each join, its part of `join_slot` and how many of those are not filled.
    pub joins: Vec<(Range<u32>, u32)>,
    pub join_slot: Vec<u32>,
    /// For each slot its first listener, and for each listener the next on its slot.
    heads: Vec<u32>,
    next: Vec<u32>,
    /// For each listener that is no track: its outlet and its place there, or its join.
    owners: Vec<(u32, u32)>,
    detail: Option<(Events, ShardState)>,
}

impl Tracked {
    pub fn new(
        setting: Setting<'_>,
        detail: Detail,
        state: ShardState,
    ) -> Result<(Self, Events), SimError> {
        let events = Events::new(setting, detail, &state)?;
        let (tile, lengths) = (&events.detail.tile, &events.pricing.lengths);
        let ends_at_cut = setting.model.plan().windows[setting.window.index()].cut;
        let mut run = TileRun::priced(
            setting,
            events.detail.by_track(lengths, ends_at_cut),
            &events,
            (state, &mut Spares::default()),
        )?;
        run.state.slots.times[tile.carried as usize..].fill(UNFILLED);

        let (mut tracks, mut posts, mut wait_work_ns) = (Vec::new(), Vec::new(), Vec::new());
        let (mut cursor, mut cost_ns, mut costs) = (run.start, Vec::new(), lengths.cost_ns.iter());
        for (track, (_, entries)) in (0..).zip(tile.track_spans()) {
            let rest = &run.program.wiring.instructions[cursor.instruction as usize..];
            let is_own = |bundle, mask| {
                bundle == track / LANES as u32 && mask == 1 << (track as usize % LANES)
            };
            let own =
                rest.iter().take_while(|it| it.code != Code::Row || is_own(it.operand, it.mask));
            let end = cursor.instruction + own.count() as u32;
            tracks.push(Track { cursor, end, known: 0, wait: wait_work_ns.len() as u32 });
            run.skip(setting.rules, &mut cursor, end, false);
            let mut work_ns = 0;
            for entry in entries.clone() {
                let action = tile.action_of(entry);
                work_ns += lengths.gap_ns[entry];
                posts.extend(action.posts.then_some((track, work_ns)));
                let is_cut = ends_at_cut && entry + 1 == entries.end;
                wait_work_ns.extend((action.edges > 0 || is_cut).then_some(work_ns));
                cost_ns
                    .extend(costs.by_ref().take(action.edges as usize).chain(is_cut.then_some(&0)));
                work_ns += lengths.residual_ns[entry];
            }
        }

        let outlets = (0..).zip(&tile.outlets);
        let mut owners: Vec<_> =
            outlets.flat_map(|(index, it)| (0..it.values).map(move |at| (index, at))).collect();
        let (mut joins, mut first) = (Vec::new(), 0);
        for (join, &inputs) in (0..).zip(&tile.join_inputs) {
            owners.extend(repeat_n((join, 0), inputs as usize));
            joins.push((first..first + inputs, inputs));
            first += inputs;
        }
        let (mut heads, mut next) =
            (vec![NOBODY; tile.slots() as usize], vec![NOBODY; tracks.len()]);
        for &slot in tile.outlet_slot.iter().chain(&tile.join_slot) {
            next.push(std::mem::replace(&mut heads[slot as usize], next.len() as u32));
        }
        let inlets = InletSlots::new(&tile.inlets, tile.first_inlet_slot());
        let (join_slot, sends, detail) = (tile.join_slot.clone(), Vec::new(), None);
        let own = Self {
            run,
            tracks,
            inlets,
            posts,
            wait_work_ns,
            cost_ns,
            sends,
            joins,
            join_slot,
            heads,
            next,
            owners,
            detail,
        };
        Ok((own, events))
    }

    pub fn in_detail(mut self, events: Events, began: ShardState) -> Self {
        self.run.state.ready_log = Some(vec![Vec::new(); self.tracks.len()]);
        Self { detail: Some((events, began)), ..self }
    }

    pub fn into_detail(self, setting: Setting<'_>) -> Result<Option<ShardDetail>, SimError> {
        let slots = (0..self.wiring().slots()).map(|slot| self.run.state.slots.get(slot));
        let slots = if self.detail.is_some() { slots.collect() } else { Vec::new() };
        let log = self.run.state.ready_log;
        self.detail.map(|(events, began)| expand(setting, events, began, (slots, log))).transpose()
    }

    pub fn wiring(&self) -> &Wiring {
        &self.run.program.wiring
    }

    /// The edges of a track's next wait, as indices. `None` if it does not stand at one.
    pub fn edges(&self, track: u32) -> Option<Range<usize>> {
        let Track { cursor, end, .. } = self.tracks[track as usize];
        let row = &self.wiring().instructions[cursor.instruction as usize..end as usize];
        let count = match row.get(1)?.code {
            Code::Wait => row[2..].iter().take_while(|it| it.code == Code::Edge).count(),
            Code::Cut => 1,
            _ => return None,
        };
        Some(cursor.edge as usize..cursor.edge as usize + count)
    }

    /// An edge's slot, unless model costs leave it out.
    pub fn slot_of(&self, track: u32, edge: usize) -> Option<u32> {
        let (wiring, row) = (self.wiring(), self.tracks[track as usize].cursor.instruction);
        let counts = wiring.instructions[row as usize + 1].code == Code::Cut
            || self.run.state.prices.link_ns[wiring.edge_link[edge] as usize] >= 0;
        counts.then(|| wiring.edge_slot[edge])
    }

    /// Why the track's next row cannot run now, if it cannot. If it is parked, it listens.
    pub fn stop(
        &mut self,
        track: u32,
        ledger: &mut Ledger,
        is_ordered: bool,
        is_released: bool,
    ) -> Option<Stop> {
        let Track { cursor, end, known, .. } = self.tracks[track as usize];
        if cursor.instruction == end {
            return Some(Stop::Done);
        } else if is_released {
            return None;
        }
        let edges = self.edges(track)?;
        // The last edge is likely to be the last one filled.
        for (known, edge) in (known..).zip(edges.rev().skip(known as usize)) {
            if let Some(slot) =
                self.slot_of(track, edge).filter(|&slot| !self.run.state.slots.is_filled(slot))
            {
                self.tracks[track as usize].known = known;
                self.next[track as usize] =
                    std::mem::replace(&mut self.heads[slot as usize], track);
                return Some(Stop::Parked(slot));
            }
        }
        is_ordered.then(|| Stop::Ends(ready_ns(&self.run, &cursor, &mut ledger.by_kind)))
    }

    /// Returns the slots that it posted.
    pub fn run_row(&mut self, setting: Setting<'_>, ledger: &mut Ledger, track: u32) -> Range<u32> {
        let own = &mut self.tracks[track as usize];
        let (first, first_post) = (own.cursor.instruction + 1, own.cursor.post);
        let row = &self.run.program.wiring.instructions[first as usize..own.end as usize];
        let until = first + row.iter().take_while(|it| it.code != Code::Row).count() as u32;
        (own.known, own.wait) = (0, own.wait + u32::from(row[0].code != Code::Enter));
        self.run.execute(setting, ledger, &mut own.cursor, until);
        first_post..own.cursor.post
    }

    /// Takes a listener off a slot that has been filled.
    pub fn next_listener(&mut self, slot: u32) -> Option<Listener> {
        let listener = self.heads[slot as usize];
        self.heads[slot as usize] = *self.next.get(listener as usize)?;
        let Some(index) = (listener as usize).checked_sub(self.tracks.len()) else {
            return Some(Listener::Track(listener));
        };
        let (owner, at) = self.owners[index];
        if index < self.wiring().outlet_slot.len() {
            return Some(Listener::Outlet(self.run.program.outlets[owner as usize].to, at));
        }
        let ((inputs, missing), slot) =
            (&mut self.joins[owner as usize], self.run.start.join + owner);
        *missing -= 1;
        Some(Listener::Join((*missing == 0).then(|| {
            let inputs = &self.join_slot[inputs.start as usize..inputs.end as usize];
            self.run.state.slots.join::<Portable>(slot, inputs);
            slot
        })))
    }
}
