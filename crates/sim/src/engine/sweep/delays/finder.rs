//! Finds a [`DelayGraph`] by sweeping its reference, with a *tag* beside each time that names its node.

use itertools::Itertools;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use rustc_hash::FxHashMap;

use super::contract::contract;
use super::{DelayGraph, Gate, Haul, Node, Race};
use crate::engine::sweep::kernel::Ring;
use crate::engine::sweep::lengths::by_width;
use crate::engine::sweep::prune::Pruning;
use crate::engine::sweep::route::{Column, Edge, Work};
use crate::engine::sweep::unpack::{Course, Window};
use crate::vector::{Lanes, Narrow, Vector, Vectorised};
use crate::{Model, stop};

/// The flags of a tag, which lie under its node's number. Many ranks are likely to share a *wide* node.
const WIDE: i64 = 1;
/// The value is a join's own.
const JOINED: i64 = 2;
const FLAG_BITS: u32 = 2;
/// A sweep's start seldom fits the first gates, so hauls have one window each until they have so many.
const HAUL_WINDOWS: usize = 8;
/// A window may add so many times its haul's allowance of nodes before they are contracted.
const UNCONTRACTED: usize = 16;
/// They take 64 MiB.
const MOST_NODES: usize = 1 << 21;

/// It is empty if it would take more nodes than `pruning` allows.
pub(in crate::engine::sweep) fn find(
    model: &Model,
    course: &Course,
    pruning: Pruning,
) -> DelayGraph {
    let sources = course.detours.len() / course.lanes.len().max(1);
    let noisy =
        course.detours.iter().enumerate().map(|(at, own)| own.noisy() & course.lanes[at / sources]);
    let finder = Finder {
        course,
        pruning,
        sources,
        noisy: noisy.collect(),
        clocks: vec![(Lanes::splat(0), Lanes::splat(WIDE)); course.lanes.len()],
        graph: DelayGraph { nodes: vec![Node::First], ..DelayGraph::default() },
        guards: FxHashMap::default(),
        noisy_nodes: 0,
        inputs: Vec::new(),
    };
    model.instructions.run(finder).unwrap_or_default()
}

struct Finder<'a> {
    course: &'a Course,
    pruning: Pruning,
    sources: usize,
    /// By bundle, then by source.
    noisy: Vec<Mask>,
    /// By bundle, with their tags.
    clocks: Vec<(Lanes, Lanes<i32>)>,
    graph: DelayGraph,
    /// For the open haul: by winner and loser, the least slack.
    guards: FxHashMap<(u32, u32), i64>,
    /// How many of its nodes are work.
    noisy_nodes: usize,
    /// Those of a join: tags, each with its latest time so far.
    inputs: Vec<(i64, i64)>,
}

type Rings<'a, 'r> = (&'a mut Ring<'r, i64>, &'a mut Ring<'r, i32>);

fn node_of(tag: i64) -> u32 {
    (tag >> FLAG_BITS) as u32
}

/// Takes the lanes that have the first one's tag off a mask.
#[inline(always)]
fn take_alike<N: Narrow>(tags: N, mask: &mut Mask) -> (i64, Mask) {
    let tag = tags.get(mask.trailing_zeros() as usize);
    let alike = tags.equal(N::splat(tag), *mask);
    *mask &= !alike;
    (tag, alike)
}

impl Vectorised for Finder<'_> {
    type Output = Option<DelayGraph>;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(mut self) -> Self::Output {
        let Course { windows, pieces, boundary, .. } = self.course;
        // Lengths that may yet change, and times that are to be noted, need a full sweep.
        let mut is_hauled = Vec::from_iter(windows.iter().map(|own| !own.is_noted));
        pieces.iter().flatten().for_each(|own| is_hauled[own.window] = false);
        let rows = windows.iter().map(|own| Ring::<i64>::rows(own.route.reach)).max()?;
        let (mut all_times, mut all_tags) = (vec![0; rows * LANES], vec![0; rows * LANES]);
        let entering = boundary.entered.len();
        let (mut carried, mut carried_tags) = (vec![0; entering], vec![WIDE as i32; entering]);
        let last = is_hauled.iter().rposition(|&own| own)?;
        self.graph.gates.push(self.gate(&carried, &carried_tags));
        // The open haul's first window and node, and its operations.
        let (mut first, mut first_node, mut operations) = (0, self.graph.nodes.len(), 0);
        for (at, window @ Window { route, .. }) in windows[..=last].iter().enumerate() {
            stop::check();
            let mut times = Ring::new(route.reach, &mut all_times);
            let mut tags = Ring::new(route.reach, &mut all_tags);
            times.enter(0, &carried);
            tags.enter(0, &carried_tags);
            operations += route.edges.len() + route.works.len();
            let most_nodes = self.pruning.most_nodes(operations).min(MOST_NODES);
            let limits = [self.graph.nodes.len() + UNCONTRACTED * most_nodes, most_nodes];
            self.window::<V>(window, (&mut times, &mut tags), limits.map(|it| it.min(MOST_NODES)))?;
            carried = route.carry.iter().map(|&place| times.get(place)).collect();
            carried_tags = route.carry.iter().map(|&place| tags.get(place)).collect();
            let is_large = self.graph.nodes.len() - first_node > most_nodes;
            if is_large {
                let Some(read) = self.few_nodes(&carried_tags) else { continue };
                self.contract::<V::Narrow>(first_node, read, &mut carried_tags)?;
                (self.graph.nodes.len() - first_node <= most_nodes).then_some(())?;
            }
            let next = at + 1;
            let is_due = next < HAUL_WINDOWS || next % HAUL_WINDOWS == 0;
            if is_large || is_due || is_hauled.get(next) != Some(&is_hauled[at]) {
                let guard = |((winner, loser), slack_ns)| Race { winner, loser, slack_ns };
                let haul = Haul {
                    windows: first..next,
                    gate: self.graph.gates.len() - 1,
                    nodes: first_node..self.graph.nodes.len(),
                    guards: self.guards.drain().map(guard).collect(),
                };
                self.graph
                    .hauls
                    .extend(is_hauled[first..next].iter().all(|&own| own).then_some(haul));
                self.graph.gates.push(self.gate(&carried, &carried_tags));
                (first, first_node, operations, self.noisy_nodes) =
                    (next, self.graph.nodes.len(), 0, 0);
            }
        }
        self.graph.nodes.truncate(first_node);
        self.graph.nodes.shrink_to_fit();
        Some(self.graph)
    }
}

impl Finder<'_> {
    /// Those that the next window begins with, if they are as few as after a collective.
    fn few_nodes(&self, carried_tags: &[i32]) -> Option<Vec<u32>> {
        let mut nodes = Vec::new();
        for &tag in self.clocks.iter().flat_map(|own| &own.1.0).chain(carried_tags).dedup() {
            if !nodes.contains(&node_of(tag.into())) {
                (nodes.len() < LANES).then(|| nodes.push(node_of(tag.into())))?;
            }
        }
        Some(nodes)
    }

    #[inline(always)]
    fn contract<N: Narrow>(
        &mut self,
        first: usize,
        mut read: Vec<u32>,
        carried_tags: &mut [i32],
    ) -> Option<()> {
        let guards = self.merge_guards();
        read.extend(guards.iter().flat_map(|own| [own.winner, own.loser]));
        let numbers = contract::<N>(&mut self.graph.nodes, first, read)?;
        for Race { winner, loser, slack_ns } in guards {
            self.guard((numbers[winner as usize], numbers[loser as usize]), slack_ns);
        }
        for tag in self.clocks.iter_mut().flat_map(|own| &mut own.1.0).chain(carried_tags) {
            *tag = (numbers[node_of((*tag).into()) as usize] << FLAG_BITS) as i32
                | *tag & (WIDE | JOINED) as i32;
        }
        Some(())
    }

    /// Takes the guards, as one for each winner.
    fn merge_guards(&mut self) -> Vec<Race> {
        let mut all =
            Vec::from_iter(self.guards.drain().map(|((winner, loser), ns)| (winner, ns, loser)));
        all.sort_unstable();
        let merged = all.chunk_by(|a, b| a.0 == b.0).map(|own| {
            let (winner, slack_ns, nearest) = own[0];
            let loser = own[1..].iter().fold(nearest, |winner, &(_, own_ns, loser)| {
                node_of(self.add(Node::Later(Race { winner, loser, slack_ns: own_ns - slack_ns })))
            });
            Race { winner, loser, slack_ns }
        });
        merged.collect()
    }

    fn guard(&mut self, pair: (u32, u32), slack_ns: i64) {
        let least_ns = self.guards.entry(pair).or_insert(slack_ns);
        *least_ns = slack_ns.min(*least_ns);
    }

    fn gate(&self, carried: &[i64], carried_tags: &[i32]) -> Gate {
        let mut gate = Gate::default();
        gate.times_ns.reserve_exact(self.clocks.len() * LANES + carried.len());
        let clocks = self.clocks.iter().zip(&self.course.lanes).map(|((times, tags), lanes)| {
            let count = lanes.count_ones() as usize;
            (&times.0[..count], &tags.0[..count])
        });
        for (times_ns, tags) in clocks.chain([(carried, carried_tags)]) {
            gate.times_ns.extend(times_ns);
            for node in tags.iter().map(|&tag| node_of(tag.into())) {
                match gate.nodes.last_mut() {
                    Some((count, last)) if *last == node => *count += 1,
                    _ => gate.nodes.push((1, node)),
                }
            }
        }
        gate
    }

    /// Gives its tag, with no flags.
    fn add(&mut self, node: Node) -> i64 {
        self.graph.nodes.push(node);
        (self.graph.nodes.len() as i64 - 1) << FLAG_BITS
    }

    #[inline(always)]
    fn window<V: Vector<Word = i64>>(
        &mut self,
        Window { route, lengths, .. }: &Window,
        (times, tags): Rings<'_, '_>,
        [most_nodes, most_noisy]: [usize; 2],
    ) -> Option<()> {
        const WHOLE: &str = "a column has its operations";
        let (mut edges, mut works, mut next) = (&route.edges[..], &route.works[..], 0);
        for &column in &route.columns {
            match column {
                Column::Edges(count) => {
                    let costs = lengths.at(lengths.column(&mut next, count));
                    for (at, edge) in
                        edges.split_off(..count as usize).expect(WHOLE).iter().enumerate()
                    {
                        let cost_ns = by_width!(costs.width, WIDTH => costs.get::<V, WIDTH>(at));
                        let arrival = times.causes::<V>(edge, &route.places) + cost_ns;
                        self.wait(edge, arrival, tags.causes(edge, &route.places));
                    }
                }
                Column::Waits(_) => unreachable!("noise that is drawn from waits is swept in full"),
                Column::Join(count) => {
                    let own = edges.split_off(..count as usize).expect(WHOLE);
                    for edge in own {
                        let (causes, mut left) =
                            (times.causes::<V>(edge, &route.places), edge.mask);
                        let own_tags = tags.causes::<V::Narrow>(edge, &route.places);
                        while left != 0 {
                            let (tag, alike) = take_alike(own_tags, &mut left);
                            self.add_input(tag, causes.greatest(alike));
                        }
                    }
                    let (tag, time_ns) = self.join();
                    times.post(own[0].bundle, Lanes::splat(time_ns));
                    tags.post(own[0].bundle, Lanes::splat(tag | WIDE | JOINED));
                }
                Column::Works(count) => {
                    let own = lengths.at(lengths.column(&mut next, count));
                    for (at, work) in
                        works.split_off(..count as usize).expect(WHOLE).iter().enumerate()
                    {
                        self.work(work, by_width!(own.width, WIDTH => own.get::<V, WIDTH>(at)));
                        if work.place != 0 {
                            let (clock, own_tags) = &self.clocks[work.bundle as usize];
                            times.post(work.place, *clock);
                            tags.post(work.place, *own_tags);
                        }
                    }
                }
            }
            (self.graph.nodes.len() <= most_nodes && self.noisy_nodes <= most_noisy)
                .then_some(())?;
        }
        Some(())
    }

    #[inline(always)]
    fn wait<V: Vector<Word = i64>>(&mut self, edge: &Edge, arrival: V, causes: V::Narrow) {
        let (clock, tags) = &mut self.clocks[edge.bundle as usize];
        let (start, own) = (V::load(clock, Mask::MAX), V::Narrow::load(tags, Mask::MAX));
        let (waits, unjoined) =
            (edge.mask & !arrival.less(start, edge.mask), V::Narrow::splat(!JOINED));
        let (winners, losers) = (own.with(causes, waits), causes.with(own, waits));
        (*clock, *tags) = (start.with(arrival, waits).lanes(), (winners & unjoined).lanes());
        let raced = edge.mask & !own.equal(causes & unjoined, edge.mask);
        if raced == 0 {
            return;
        }
        let is_assumed =
            (winners & V::Narrow::splat(JOINED)) + (winners & losers & V::Narrow::splat(WIDE));
        let (mut assumed, behind_ns) =
            (V::Narrow::splat(0).less(is_assumed, raced), start.min(arrival) - start.max(arrival));
        let lanes = (winners.lanes(), losers.lanes(), behind_ns.lanes());
        for lane in lanes_of(raced & !assumed) {
            let (winner, loser) = (node_of(lanes.0.get(lane)), node_of(lanes.1.get(lane)));
            let tag = self.add(Node::Later(Race { winner, loser, slack_ns: -lanes.2.get(lane) }));
            self.clocks[edge.bundle as usize].1.0[lane] = tag as i32;
        }
        while assumed != 0 {
            let (won, mut lanes) = take_alike(winners, &mut assumed);
            while lanes != 0 {
                let (lost, alike) = take_alike(losers, &mut lanes);
                self.guard((node_of(won), node_of(lost)), -behind_ns.greatest(alike));
            }
        }
    }

    #[inline(always)]
    fn add_input(&mut self, tag: i64, time_ns: i64) {
        match self.inputs.last_mut() {
            Some((last, latest_ns)) if *last == tag => *latest_ns = time_ns.max(*latest_ns),
            _ => self.inputs.push((tag, time_ns)),
        }
    }

    /// Gives the tag and the time of the latest of the inputs, and clears them.
    fn join(&mut self) -> (i64, i64) {
        let mut inputs = std::mem::take(&mut self.inputs);
        inputs.sort_unstable_by_key(|&(tag, time_ns)| (node_of(tag), -time_ns));
        inputs.dedup_by_key(|own| node_of(own.0));
        let (first, latest_ns) = *inputs.iter().max_by_key(|own| own.1).expect("a join has inputs");
        let tag =
            inputs.drain(..).filter(|own| own.0 != first).fold(first, |won, (lost, time_ns)| {
                let (winner, loser) = (node_of(won), node_of(lost));
                self.add(Node::Later(Race { winner, loser, slack_ns: latest_ns - time_ns }))
            });
        self.inputs = inputs;
        (tag, latest_ns)
    }

    #[inline(always)]
    fn work<V: Vector<Word = i64>>(&mut self, work: &Work, ns: V) {
        let Work { bundle, mask, waited, noise: sources, .. } = *work;
        let clock = &mut self.clocks[bundle as usize].0;
        let start = V::load(clock, Mask::MAX);
        let end = start.with(start + ns, mask);
        *clock = end.lanes();
        let own = self.noisy[bundle as usize * self.sources..][..self.sources].iter().enumerate();
        let noisy = own.filter(|(at, _)| sources >> at & 1 == 1).fold(0, |all, (_, own)| all | own);
        for at in lanes_of(noisy & (start.less(end, mask) | waited)) {
            let after = node_of(self.clocks[bundle as usize].1.get(at));
            let (lane, reference_ns) =
                (bundle * LANES as u32 + at as u32, [start.get(at), end.get(at)]);
            self.noisy_nodes += 1;
            let tag = self.add(Node::Noisy { after, lane, sources, reference_ns });
            self.clocks[bundle as usize].1.0[at] = tag as i32;
        }
    }
}
