//! Channel clocks and null messages: how far one partition can safely go in one window.
//!
//! A promise is made for each value that a channel still owes: "no earlier than this". It is the
//! sending rank's own earliest time plus the work that the trace shows before the send. A
//! channel's clock is the least promise among the values that somebody is waiting for. Promises
//! follow the graph, which has no cycle, so they cannot feed on themselves: a blocked ring of
//! partitions jumps to the next real event, however far off, even over edges that cost nothing.
//!
//! Bounds only rise, so an old one is still true. One that lies past this partition's earliest
//! event cannot hold up the earliest event of all, and need not be worked out again.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ripplecast_tile::{Arrival, ShardId};
use ripplecast_trace::Nanos;

use super::lookahead::Lookahead;
use super::nic::Nics;
use super::tile::{Stop, Tracked};
use crate::engine::SimError;
use crate::engine::dense::{Context, Turn};
use crate::engine::slots::{Batch, STRAY};

/// All that bounds follow from.
pub(super) type Graph<'a> = (&'a [Tracked], &'a Nics);

/// A lower bound on a time, and the last pass that worked it out.
#[derive(Clone, Copy, Debug, Default)]
struct Bound {
    ns: i64,
    pass: u32,
}

/// A value that is owed to another partition.
#[derive(Clone, Copy, Debug)]
struct Debt {
    place: u32,
    slot: u32,
    promised_ns: i64,
}

/// What is known about the future of one tile.
#[derive(Debug, Default)]
struct Outlook {
    lookahead: Lookahead,
    /// For each inlet slot, the place and slot that it copies, if that is in this partition.
    sources: Vec<Option<(u32, u32)>>,
    /// For each slot, whether it can be filled by a frame, with no event here.
    foreign: Vec<bool>,
    slots: Vec<Bound>,
    /// When each track's present wait ends.
    tracks: Vec<Bound>,
    /// The foreign slot that each track was last parked on.
    parked: Vec<Option<u32>>,
    /// For each outlet to another partition.
    debts: Vec<(ShardId, Vec<Debt>)>,
}

#[derive(Clone, Copy, Debug)]
enum Node {
    Slot(u32, u32),
    Track(u32, u32),
}

#[derive(Debug, Default)]
pub(super) struct Channels {
    /// By place.
    outlooks: Vec<Outlook>,
    /// Tracks that may be parked on a foreign slot, each after a bound on the end of its wait.
    /// The least of these is the channels' clock.
    parked: BinaryHeap<Reverse<(i64, u32, u32)>>,
    pass: u32,
    /// The present pass takes any bound after this as it stands.
    horizon_ns: i64,
    /// Whether nothing has happened since the present pass began.
    is_current: bool,
    stack: Vec<Node>,
}

impl Channels {
    /// Takes the tiles of a window before any has run.
    pub fn new(context: &Context, tiles: &[Tracked]) -> Result<Self, SimError> {
        let outlook = |tile: &Tracked| Outlook {
            lookahead: Lookahead::new(tile),
            sources: vec![None; (tile.run.start.join - tile.wiring().first_inlet_slot()) as usize],
            foreign: vec![false; tile.wiring().slots() as usize],
            slots: vec![Bound::default(); tile.wiring().slots() as usize],
            tracks: vec![Bound::default(); tile.tracks.len()],
            parked: vec![None; tile.tracks.len()],
            debts: Vec::new(),
        };
        let mut channels =
            Self { outlooks: tiles.iter().map(outlook).collect(), ..Self::default() };
        for (place, tile) in (0..).zip(tiles) {
            let mut slots = tile.wiring().outlet_slot.iter().copied();
            for outlet in &tile.run.program.outlets {
                let own = (0..outlet.values).zip(slots.by_ref());
                let Some(to) = context.place(outlet.to) else {
                    let debts = own.map(|(place, slot)| Debt { place, slot, promised_ns: 0 });
                    channels.outlooks[place as usize].debts.push((outlet.to, debts.collect()));
                    continue;
                };
                let (_, inlet) = tiles[to].inlets.find(context.shard(place as usize))?;
                for (inlet_slot, (_, slot)) in inlet.zip(own) {
                    let index = inlet_slot - tiles[to].wiring().first_inlet_slot();
                    channels.outlooks[to].sources[index as usize] = Some((place, slot));
                }
            }
        }
        while channels.spread_foreign(tiles) {}
        Ok(channels)
    }

    /// Marks the slots that follow from foreign ones by one more step. Returns whether any did.
    fn spread_foreign(&mut self, tiles: &[Tracked]) -> bool {
        let mut spread = false;
        for (place, tile) in tiles.iter().enumerate() {
            let first_inlet = tile.wiring().first_inlet_slot();
            for slot in first_inlet..tile.wiring().slots() {
                let own = &self.outlooks[place];
                let foreign = match own.sources.get((slot - first_inlet) as usize) {
                    _ if own.foreign[slot as usize] => continue,
                    Some(None) => true,
                    Some(&Some((from, slot))) => {
                        self.outlooks[from as usize].foreign[slot as usize]
                    }
                    None => inputs(tile, slot).iter().any(|&input| own.foreign[input as usize]),
                };
                self.outlooks[place].foreign[slot as usize] = foreign;
                spread |= foreign;
            }
        }
        spread
    }

    pub fn receive(
        &mut self,
        tiles: &[Tracked],
        place: usize,
        batch: &Batch,
    ) -> Result<(), SimError> {
        let (_, inlet) = tiles[place].inlets.find(batch.from)?;
        for (at, promise) in &batch.values {
            let slot = inlet.clone().nth(*at as usize).ok_or(STRAY)?;
            let bound = &mut self.outlooks[place].slots[slot as usize];
            bound.ns = bound.ns.max(promise.time.0);
        }
        self.is_current = false;
        Ok(())
    }

    /// Notes where a track has stopped, whose wait ends no earlier than `earliest_ns`.
    #[inline]
    pub fn note_stop(&mut self, (place, track): (u32, u32), earliest_ns: i64, stop: Stop) {
        let outlook = &mut self.outlooks[place as usize];
        match stop {
            Stop::Ends(time_ns, _) => outlook.tracks[track as usize].ns = time_ns.max(earliest_ns),
            Stop::Parked(slot) if outlook.foreign[slot as usize] => {
                if outlook.parked[track as usize].replace(slot).is_none() {
                    let time_ns = earliest_ns.max(outlook.slots[slot as usize].ns);
                    self.parked.push(Reverse((time_ns, place, track)));
                }
            }
            Stop::Parked(_) | Stop::Done => {}
        }
    }

    /// Notes that slots may have been filled.
    pub fn note_change(&mut self) {
        self.is_current = false;
    }

    fn begin_pass(&mut self, horizon_ns: i64) {
        if !std::mem::replace(&mut self.is_current, true) || horizon_ns > self.horizon_ns {
            self.pass += 1;
            self.horizon_ns = horizon_ns;
        }
    }

    /// Whether no frame still to come can end a wait before `time_ns`.
    #[inline]
    pub fn have_reached(&mut self, graph: Graph<'_>, time_ns: i64) -> bool {
        while let Some(&Reverse((known_ns, place, track))) = self.parked.peek()
            && known_ns < time_ns
        {
            self.parked.pop();
            let slot = &mut self.outlooks[place as usize].parked[track as usize];
            *slot = slot.filter(|&slot| !graph.0[place as usize].run.memory.is_filled(slot));
            if slot.is_some() {
                self.begin_pass(time_ns);
                let ns = self.bound(graph, Node::Track(place, track)).max(known_ns);
                self.parked.push(Reverse((ns, place, track)));
                if ns < time_ns {
                    return false;
                }
            }
        }
        true
    }

    /// Adds the promises that have improved to the frames for those partitions that `wanted` picks.
    pub fn promise(
        &mut self,
        context: &mut Context,
        graph: Graph<'_>,
        (turn, horizon_ns): (Turn, i64),
        wanted: &dyn Fn(&Context, u32) -> bool,
    ) {
        self.begin_pass(horizon_ns);
        for (place, tile) in graph.0.iter().enumerate() {
            let mut outlets = std::mem::take(&mut self.outlooks[place].debts);
            for (to, debts) in &mut outlets {
                if !wanted(context, context.task.owner(*to)) {
                    continue;
                }
                let mut promises = Vec::new();
                debts.retain(|debt| !tile.run.memory.is_filled(debt.slot));
                for debt in debts {
                    let ns = self.bound(graph, Node::Slot(place as u32, debt.slot));
                    if ns > debt.promised_ns {
                        debt.promised_ns = ns;
                        promises
                            .push((debt.place, Arrival { time: Nanos(ns), ..Arrival::default() }));
                    }
                }
                if !promises.is_empty() {
                    let batch = turn.batch(context.shard(place), *to, promises);
                    context.frame_for(*to).promises.push(batch);
                }
            }
            self.outlooks[place].debts = outlets;
        }
    }

    /// The earliest that a slot's value, or the end of a track's present wait, can be.
    /// Chains of waits can be as long as there are ranks, so it keeps its own stack.
    fn bound(&mut self, graph: Graph<'_>, root: Node) -> i64 {
        let mut stack = std::mem::take(&mut self.stack);
        let mut ns = self.known(graph, root, &mut stack);
        while let Some(&node) = stack.last() {
            let depth = stack.len();
            ns = self.derive(graph, node, &mut stack);
            if stack.len() == depth {
                stack.pop();
                let pass = self.pass;
                let bound = self.memo(node);
                ns = ns.max(bound.ns);
                *bound = Bound { ns, pass };
            }
        }
        self.stack = stack;
        ns
    }

    fn memo(&mut self, node: Node) -> &mut Bound {
        match node {
            Node::Slot(place, slot) => &mut self.outlooks[place as usize].slots[slot as usize],
            Node::Track(place, track) => &mut self.outlooks[place as usize].tracks[track as usize],
        }
    }

    /// A node's bound so far. If this pass has yet to work it out, the node goes on the stack.
    #[inline]
    fn known(&mut self, (tiles, _): Graph<'_>, node: Node, stack: &mut Vec<Node>) -> i64 {
        if let Node::Slot(place, slot) = node
            && tiles[place as usize].run.memory.is_filled(slot)
        {
            return tiles[place as usize].run.memory.get(slot).time.0;
        }
        let bound = *self.memo(node);
        if bound.pass != self.pass && bound.ns <= self.horizon_ns {
            stack.push(node);
        }
        bound.ns
    }

    /// The lookahead: a call starts no sooner than its track's present wait ends, plus the work between.
    fn start_bound(
        &mut self,
        graph: Graph<'_>,
        (place, slot): (u32, u32),
        stack: &mut Vec<Node>,
    ) -> i64 {
        let lookahead = &self.outlooks[place as usize].lookahead;
        let (track, work_ns) = lookahead.until(&graph.0[place as usize], slot);
        self.known(graph, Node::Track(place, track), stack) + work_ns
    }

    fn derive(&mut self, graph: Graph<'_>, node: Node, stack: &mut Vec<Node>) -> i64 {
        let (Node::Slot(place, _) | Node::Track(place, _)) = node;
        let tile = &graph.0[place as usize];
        match node {
            Node::Slot(_, slot) if slot < tile.wiring().first_inlet_slot() => {
                let Some((start_ns, blocker)) = graph.1.blocker(tile, slot) else {
                    return self.start_bound(graph, (place, slot), stack);
                };
                let start_ns =
                    start_ns.unwrap_or_else(|| self.start_bound(graph, (place, slot), stack));
                start_ns.max(self.start_bound(graph, blocker, stack))
            }
            Node::Slot(_, slot) => {
                let inlet = (slot - tile.wiring().first_inlet_slot()) as usize;
                match self.outlooks[place as usize].sources.get(inlet) {
                    Some(None) => 0,
                    Some(&Some((from, slot))) => self.known(graph, Node::Slot(from, slot), stack),
                    None => (inputs(tile, slot).iter())
                        .map(|&input| self.known(graph, Node::Slot(place, input), stack))
                        .fold(0, i64::max),
                }
            }
            Node::Track(_, track) => tile
                .edges(track)
                .map(|(slot, edge)| {
                    self.known(graph, Node::Slot(place, slot), stack)
                        + self.outlooks[place as usize].lookahead.cost_ns[edge]
                })
                .fold(tile.run.clock(track as usize).0, i64::max),
        }
    }
}

fn inputs(tile: &Tracked, join_slot: u32) -> &[u32] {
    let (inputs, _) = &tile.joins[(join_slot - tile.run.start.join) as usize];
    &tile.wiring().join_slot[inputs.start as usize..inputs.end as usize]
}
