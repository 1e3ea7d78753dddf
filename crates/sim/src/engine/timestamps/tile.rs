//! A tile whose tracks each go their own way, and who is waiting for each of its slots.
//!
//! A track runs its own lane of the stored program's rows. A slot is filled once. Until then it has
//! a list of listeners, which are numbered in three consecutive groups: tracks, places in outlets,
//! and inputs of joins.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::edges;
use ripplecast_tile::program::{Code, LANES, Mask, lanes_of};
use ripplecast_tile::{ShardId, Wiring};
use ripplecast_trace::with_newer_instructions;

use super::foresight::{Foresee, Foresight};
use crate::InstructionSet;
use crate::effects::{ONE, scale};
use crate::engine::SimError;
use crate::engine::accounts::Ledger;
use crate::engine::kernel::Execute;
use crate::engine::slots::InletSlots;
use crate::engine::tape::{Cursor, Tape};
use crate::engine::tile_run::{Setting, TileRun};

const NONE: u32 = u32::MAX;

/// Why a track cannot go on.
#[derive(Clone, Copy, Debug)]
pub(super) enum Stop {
    /// Its wait can end at a time, and at least this much work follows before a post or a wait.
    Ends(i64, i64),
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

/// Some first instructions of a wait, as where they end and where their edges do.
#[derive(Clone, Copy, Debug, Default)]
struct Edges {
    instruction: u32,
    edge: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Row {
    pub cursor: Cursor,
    pub until: u32,
    pub bundle: u32,
    pub mask: Mask,
    /// The lanes that may run it and have not, and whether any have run it without the rest.
    pub gathered: Mask,
    pub is_split: bool,
    /// The lanes that have run all that comes before it.
    come: Mask,
    waits: bool,
    posts_end: u32,
    edges: Edges,
    /// The first of its edges whose slot is not known to be filled.
    unfilled: u32,
    /// The next of its bundle.
    next: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Track {
    /// The next that it runs.
    pub row: u32,
    /// Those of that row which are not known to be filled.
    unknown: Edges,
}

pub(super) struct Tracked {
    pub run: TileRun,
    pub all_edges: Arc<edges::Edges>,
    pub rows: Vec<Row>,
    pub tracks: Vec<Track>,
    pub inlets: InletSlots,
    /// For each post that goes through a NIC, that NIC and the index of its send.
    pub sends: Vec<(u32, u32)>,
    /// For each join, its part of `join_slot` and how many of those are not filled.
    pub joins: Vec<(Range<u32>, u32)>,
    /// For each slot its first listener, and for each listener the next on its slot.
    heads: Vec<u32>,
    next: Vec<u32>,
    /// For each listener that is no track: its outlet and its place there, or its join.
    owners: Vec<(u32, u32)>,
    /// No time is scaled by less.
    least_factor: i64,
    /// A row whose lanes have all come to it, unless a slot has been filled since this was worked out.
    foreseen: (u32, Foresight),
}

#[inline(always)]
pub(super) fn lane_of(track: u32) -> Mask {
    1 << (track as usize % LANES)
}

/// How many lanes of a mask come before one.
#[inline(always)]
pub(super) fn place_in(mask: Mask, track: u32) -> u32 {
    (mask & (lane_of(track) - 1)).count_ones()
}

/// A program's rows, and each join's part of `join_slot`.
#[inline(always)]
fn rows_of(run: &TileRun) -> Result<(Vec<Row>, Vec<Range<u32>>), SimError> {
    let (program, mut cursor) = (&run.program, run.start);
    let (instructions, mut joins, mut edge) = (&program.wiring.instructions, Vec::new(), 0);
    let mut rows =
        Vec::with_capacity(instructions.iter().filter(|it| it.code == Code::Row).count());
    for unit in instructions.chunk_by(|_, it| !matches!(it.code, Code::Row | Code::Join)) {
        let (from, until) = (cursor, cursor.instruction + unit.len() as u32);
        let mut tape = Tape::<false>::new(program, &cursor, until, 0);
        while let Some(instruction) = tape.next() {
            tape.skip(instruction);
        }
        tape.save(program, &mut cursor, until);
        if unit[0].code == Code::Join {
            (cursor.input, cursor.join) = (cursor.input + unit[0].operand, cursor.join + 1);
            joins.push(from.input..cursor.input);
            continue;
        }
        let wait = unit[1..]
            .iter()
            .take_while(|it| matches!(it.code, Code::Wait | Code::Cut | Code::Edge));
        let (count, bundle, mask) = (wait.count() as u32, unit[0].operand, unit[0].mask);
        let unfilled = edge;
        edge += unit[1..=count as usize].iter().map(edges::count_of).sum::<usize>() as u32;
        let edges = Edges { instruction: from.instruction + 1 + count, edge };
        rows.push(Row {
            cursor: from,
            until,
            bundle,
            mask,
            gathered: 0,
            is_split: false,
            come: 0,
            waits: count > 0,
            posts_end: cursor.post,
            edges,
            unfilled,
            next: NONE,
        });
    }
    run.check_end(&cursor)?;
    Ok((rows, joins))
}

/// All of a shard's speed-ups together, and a little more against rounding.
fn least_factor(Setting { rules, shard, .. }: Setting<'_>) -> i64 {
    let factors = rules.in_shard(shard).map(|(_, rule)| rule.factors()[0]);
    ((factors.product::<f64>() * ONE as f64) as i64 - 1).max(0)
}

impl Tracked {
    pub fn new(setting: Setting<'_>, mut run: TileRun) -> Result<Self, SimError> {
        let all_edges = run.program.wiring.edges()?.clone();
        let (mut rows, joins) = with_newer_instructions(
            #[inline(always)]
            || rows_of(&run),
        )?;
        let wiring = run.program.wiring.clone();
        run.memory.empty(wiring.carried..wiring.slots());
        let mut firsts = vec![NONE; wiring.bundles()];
        for (index, row) in rows.iter_mut().enumerate().rev() {
            row.next = std::mem::replace(&mut firsts[row.bundle as usize], index as u32);
        }

        let outlets = (0..).zip(&wiring.outlets);
        let mut owners: Vec<_> =
            outlets.flat_map(|(index, &values)| (0..values).map(move |at| (index, at))).collect();
        for (join, inputs) in (0..).zip(&joins) {
            owners.extend(repeat_n((join, 0), inputs.len()));
        }
        let (mut heads, mut next) =
            (vec![NONE; wiring.slots() as usize], vec![NONE; wiring.tracks as usize]);
        for &slot in wiring.outlet_slot.iter().chain(&wiring.join_slot) {
            next.push(std::mem::replace(&mut heads[slot as usize], next.len() as u32));
        }
        let mut own = Self {
            inlets: InletSlots::new(&run.program.inlets, wiring.first_inlet_slot()),
            least_factor: if run.state.prices.scales { least_factor(setting) } else { ONE },
            run,
            all_edges,
            rows,
            tracks: vec![Track::default(); wiring.tracks as usize],
            sends: Vec::new(),
            joins: joins.into_iter().map(|inputs| (inputs.clone(), inputs.len() as u32)).collect(),
            heads,
            next,
            owners,
            foreseen: (NONE, Foresight::default()),
        };
        (0..wiring.tracks).for_each(|track| own.move_to(track, firsts[track as usize / LANES]));
        Ok(own)
    }

    pub fn wiring(&self) -> &Wiring {
        &self.run.program.wiring
    }

    /// The least that the scenario can make of a time in the program, or of a sum of them.
    #[inline(always)]
    pub fn least_ns(&self, ns: i64) -> i64 {
        scale(ns.max(0), self.least_factor, 0).0
    }

    /// Puts a track before its first row, from this one of its bundle on.
    #[inline(always)]
    fn move_to(&mut self, track: u32, mut row: u32) {
        let mut unknown = Edges::default();
        while let Some(own) = self.rows.get_mut(row as usize) {
            if own.mask & lane_of(track) != 0 {
                (unknown, own.come) = (own.edges, own.come | lane_of(track));
                break;
            }
            row = own.next;
        }
        self.tracks[track as usize] = Track { row, unknown };
    }

    /// Takes a track's last edge off some, and gives its slot and its index. It passes over those
    /// that model costs leave out.
    #[inline(always)]
    fn pop_edge(&self, track: u32, edges: &mut Edges) -> Option<(u32, usize)> {
        let (wiring, prices) = (self.wiring(), &self.run.state.prices);
        loop {
            let last = wiring.instructions[edges.instruction as usize - 1];
            let (count, place) = match last.code {
                Code::Edge => (last.mask.count_ones(), place_in(last.mask, track)),
                Code::Cut => (1, 0),
                _ => return None,
            };
            *edges = Edges { instruction: edges.instruction - 1, edge: edges.edge - count };
            let edge = (edges.edge + place) as usize;
            let may_be_left_out = prices.leaves_edges_out && last.code == Code::Edge;
            if last.mask & lane_of(track) != 0
                && !(may_be_left_out && prices.link_ns[self.all_edges.links[edge] as usize] < 0)
            {
                return Some((self.all_edges.slots[edge], edge));
            }
        }
    }

    /// The slot and the index of each edge of a track's next wait.
    pub fn edges(&self, track: u32) -> impl Iterator<Item = (u32, usize)> {
        let row = self.rows.get(self.tracks[track as usize].row as usize);
        let mut edges = row.map(|row| row.edges);
        std::iter::from_fn(move || self.pop_edge(track, edges.as_mut()?))
    }

    /// Why the track's next row cannot run now, if it cannot. If it is parked, it listens.
    /// If waits are `ordered`, it takes the instructions that work out when they end, and the track
    /// that it is likely to be asked about next.
    #[inline(always)]
    pub fn stop(
        &mut self,
        track: u32,
        ordered: Option<(InstructionSet, Option<u32>)>,
    ) -> Option<Stop> {
        let Track { row: index, mut unknown } = self.tracks[track as usize];
        let Some(row) = self.rows.get_mut(index as usize) else { return Some(Stop::Done) };
        // In timestamp order, the lanes of a row are seldom ready together.
        if ordered.is_none() {
            let slots = &self.all_edges.slots[row.unfilled as usize..row.edges.edge as usize];
            row.unfilled += self.run.memory.filled(slots) as u32;
        }
        let row = &self.rows[index as usize];
        // The last edge is likely to be the last one filled.
        while row.unfilled < row.edges.edge
            && let Some((slot, _)) = self.pop_edge(track, &mut unknown)
        {
            if !self.run.memory.is_filled(slot) {
                self.tracks[track as usize].unknown = unknown;
                self.next[track as usize] =
                    std::mem::replace(&mut self.heads[slot as usize], track);
                return Some(Stop::Parked(slot));
            }
        }
        let (instructions, next) = ordered.filter(|_| row.waits)?;
        let is_shared = next.is_some_and(|next| self.tracks[next as usize].row == index);
        let (run, cursor, until, lane) = (&mut self.run, &row.cursor, row.until, lane_of(track));
        if self.foreseen.0 != index && row.come == row.mask && is_shared {
            self.foreseen =
                (index, instructions.run(Foresee::<false> { run, cursor, until, lane }));
        }
        let [time_ns, work_ns] = match &self.foreseen {
            (own, [time_ns, work_ns]) if *own == index => {
                [time_ns.get(track as usize), work_ns.get(track as usize)]
            }
            _ => Foresee::<true> { run, cursor, until, lane }.alone(),
        };
        Some(Stop::Ends(time_ns, self.least_ns(work_ns)))
    }

    /// Runs a row's gathered lanes and gives them. It hands each slot that they posted to `posted`.
    #[inline(always)]
    pub fn run_gathered(
        &mut self,
        (setting, ledger): (Setting<'_>, &mut Ledger),
        row: u32,
        mut posted: impl FnMut(&mut Self, u32),
    ) -> Mask {
        let own = &mut self.rows[row as usize];
        let (lanes, Row { cursor: start, until, bundle, mask, edges, next, .. }) =
            (std::mem::take(&mut own.gathered), *own);
        own.is_split |= lanes != mask;
        self.foreseen.0 = NONE;
        // Rows run in any order, so later slots may be filled already.
        self.run.state.posts_end = own.posts_end;
        let tracks = || lanes_of(lanes).map(|lane| bundle * LANES as u32 + lane as u32);
        if lanes == mask {
            let mut cursor = start;
            self.run.execute(setting, ledger, &mut cursor, until);
            (start.post..cursor.post).for_each(|slot| posted(self, slot));
        }
        for track in tracks().filter(|_| lanes != mask) {
            let (run, rules, lane, mut post) =
                (&mut self.run, setting.rules, lane_of(track), start.post);
            let cursor = &mut { start };
            setting.model.instructions.run(Execute::<true> {
                run,
                rules,
                ledger,
                cursor,
                until,
                lane,
            });
            for at in edges.instruction..until {
                let own = self.wiring().instructions[at as usize];
                if own.code == Code::Post {
                    if own.mask & lane != 0 {
                        posted(self, post + place_in(own.mask, track));
                    }
                    post += own.mask.count_ones();
                }
            }
        }
        tracks().for_each(|track| self.move_to(track, next));
        lanes
    }

    /// Takes a slot that has just been filled, and tells whether it has listeners.
    #[inline(always)]
    pub fn is_heard(&mut self, slot: u32) -> bool {
        self.foreseen.0 = NONE;
        self.heads[slot as usize] != NONE
    }

    /// Takes a listener off a slot that has been filled.
    #[inline(always)]
    pub fn next_listener(&mut self, slot: u32) -> Option<Listener> {
        let listener = self.heads[slot as usize];
        self.foreseen.0 = NONE;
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
            let inputs =
                &self.run.program.wiring.join_slot[inputs.start as usize..inputs.end as usize];
            self.run.memory.join(slot, inputs);
            slot
        })))
    }
}
