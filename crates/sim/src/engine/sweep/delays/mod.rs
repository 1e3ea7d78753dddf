//! A slab's *delay graph*, which stands in for its sweep where few ranks have noise and collectives are frequent.
//!
//! Times are compared with a *reference*: a sweep with no noise, from a made-up start. All that follows
//! a collective, and that no noise has reached since, is as late as that collective. So a few *nodes* have all
//! the delays: one for a join, for a piece of noisy work, and for a wait that noise reaches. Where
//! those waits are too many, they are [contracted](contract).
//!
//! Where other delays meet, the graph assumes that the wait ends as in the reference, and keeps a *guard*: the
//! slack by which it does. Nothing is guessed. A sweep enters the graph only where every time of its state
//! has its node's delay, and keeps only the *hauls* of windows whose guards hold. It sweeps the rest in full.

mod contract;
mod finder;

use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask};

pub(super) use self::finder::find;
use crate::noise::{self, Detours, Pattern};
use crate::vector::Single;

/// How a node's delay follows from those of earlier ones.
#[derive(Clone, Copy, Debug)]
enum Node {
    /// That of the reference's start.
    First,
    /// That of the `winner`, unless the `loser`'s uses up its slack.
    Later(Race),
    /// Work of a lane, counted through all bundles, with a bit for each source that interrupts it.
    Noisy { after: u32, lane: u32, sources: u32, reference_ns: [i64; 2] },
}

/// Two ways to one time, as they came out in the reference.
#[derive(Clone, Copy, Debug)]
struct Race {
    winner: u32,
    loser: u32,
    slack_ns: i64,
}

/// The reference between two windows. Its times are the ranks' clocks, and then the carried values.
#[derive(Debug, Default)]
struct Gate {
    times_ns: Vec<i64>,
    /// So many of the next times belong to a node.
    nodes: Vec<(u32, u32)>,
}

/// Windows that are followed together, or not at all.
#[derive(Debug)]
struct Haul {
    windows: Range<usize>,
    /// That before it. The next comes after it.
    gate: usize,
    nodes: Range<usize>,
    guards: Vec<Race>,
}

#[derive(Debug, Default)]
pub(super) struct DelayGraph {
    nodes: Vec<Node>,
    gates: Vec<Gate>,
    /// Ascending.
    hauls: Vec<Haul>,
}

impl Gate {
    fn runs(&self) -> impl Iterator<Item = (&[i64], usize)> {
        let run = |rest: &mut _, &(count, node): &(u32, u32)| {
            Some((<[i64]>::split_off(rest, ..count as usize)?, node as usize))
        };
        self.nodes.iter().scan(&self.times_ns[..], run)
    }
}

impl DelayGraph {
    pub fn bytes(&self) -> usize {
        let gates =
            self.gates.iter().map(|it| size_of_val(&*it.times_ns) + size_of_val(&*it.nodes));
        let guards = self.hauls.iter().map(|own| size_of_val(&*own.guards));
        size_of_val(&*self.nodes) + gates.chain(guards).sum::<usize>()
    }

    pub fn has_gate(&self, window: usize) -> bool {
        self.hauls.binary_search_by_key(&window, |own| own.windows.start).is_ok()
    }
}

/// One sweep's way through a graph.
pub(super) struct Follower<'a> {
    graph: &'a DelayGraph,
    patterns: &'a [Pattern],
    /// By bundle, then by source.
    detours: &'a [Detours],
}

impl<'a> Follower<'a> {
    pub fn new(graph: &'a DelayGraph, patterns: &'a [Pattern], detours: &'a [Detours]) -> Self {
        Self { graph, patterns, detours }
    }

    /// Takes the times before a window, in a [`Gate`]'s order, as far as the graph holds. Gives the
    /// window that they then lie before, unless it has left them as they were.
    pub fn follow(&self, first: usize, times_ns: &mut Vec<i64>) -> Option<usize> {
        let DelayGraph { nodes, gates, hauls } = self.graph;
        let hauls = &hauls[hauls.binary_search_by_key(&first, |own| own.windows.start).ok()?..];
        let mut delays_ns = Vec::with_capacity(nodes.len());
        delays_ns.resize(hauls[0].nodes.start, UNKNOWN);
        enter(&gates[hauls[0].gate], times_ns, &mut delays_ns)?;
        let (mut detours, mut next) = (self.detours.to_vec(), first);
        let holds = |haul: &&Haul| {
            if std::mem::replace(&mut next, haul.windows.end) != haul.windows.start {
                return false;
            }
            for node in &nodes[haul.nodes.clone()] {
                delays_ns.push(self.delay_ns(node, &delays_ns, &mut detours));
            }
            haul.guards.iter().all(|own| own.delay_ns(&delays_ns) == delays_ns[own.winner as usize])
        };
        let last = hauls.iter().take_while(holds).last()?;
        times_ns.clear();
        for (reference_ns, node) in gates[last.gate + 1].runs() {
            let delay_ns = delays_ns[node];
            times_ns.extend(reference_ns.iter().map(|ns| ns + delay_ns));
        }
        Some(last.windows.end)
    }

    /// From a cut before all of a slab's windows to the one after them, if the graph holds throughout.
    pub fn skim(&self, start_ns: i64, windows: usize) -> Option<i64> {
        let mut times_ns = vec![start_ns; self.graph.gates.first()?.times_ns.len()];
        (self.follow(0, &mut times_ns)? == windows).then(|| times_ns.pop())?
    }

    #[inline(always)]
    fn delay_ns(&self, node: &Node, delays_ns: &[i64], detours: &mut [Detours]) -> i64 {
        match *node {
            Node::First => unreachable!("it comes before every haul"),
            Node::Later(race) => race.delay_ns(delays_ns),
            Node::Noisy { after, lane, sources, reference_ns } => {
                let (delay_ns, count) = (delays_ns[after as usize], self.patterns.len());
                let own = &mut detours[lane as usize / LANES * count..][..count];
                let bit: Mask = 1 << (lane as usize % LANES);
                let work = reference_ns.map(|ns| Single(ns + delay_ns));
                if work[1].0 <= noise::quiet_ns::<Single>(own, bit).0 {
                    return delay_ns;
                }
                noise::finish((self.patterns, own, 0), sources, work, bit).0 - reference_ns[1]
            }
        }
    }
}

impl Race {
    #[inline(always)]
    fn delay_ns(&self, delays_ns: &[i64]) -> i64 {
        delays_ns[self.winner as usize].max(delays_ns[self.loser as usize] - self.slack_ns)
    }
}

const UNKNOWN: i64 = i64::MIN;

/// Finds the delays of a gate's nodes. `None` if two times of one node differ in theirs.
fn enter(gate: &Gate, mut times_ns: &[i64], delays_ns: &mut [i64]) -> Option<()> {
    assert_eq!(gate.times_ns.len(), times_ns.len(), "a gate has every time of a state");
    for (reference_ns, node) in gate.runs() {
        let own_ns = times_ns.split_off(..reference_ns.len())?;
        let delay_ns = own_ns[0] - reference_ns[0];
        let is_even = own_ns.iter().zip(reference_ns).all(|(own, other)| own - other == delay_ns);
        let known_ns = std::mem::replace(&mut delays_ns[node], delay_ns);
        (is_even && [UNKNOWN, delay_ns].contains(&known_ns)).then_some(())?;
    }
    Some(())
}
