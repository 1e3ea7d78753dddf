//! Tells from the lengths of collectives how often they cross the network.
//!
//! A trace does not record an algorithm. But the time from the last entry to the last exit holds
//! each of its rounds, so once messages have given the price of a round, they can be counted.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_tile::{Algorithm, Evidence, Group, Network, Parameter};
use ripplecast_trace::Collective;

use super::line::Point;
use super::{checked, relative_error};
use crate::Survey;
use crate::read::{Role, SPARSE, collective_channel, key};
use crate::recipe::Communicator;
use crate::survey::{Sample, synchronises};

/// An algorithm explains a time if it is within this share of it.
pub(super) const TOLERANCE: f64 = 0.2;

/// The collectives of one kind, group and size that span nodes.
pub(super) struct Class {
    group: Group,
    bytes: u64,
    lengths_ns: Vec<f64>,
    /// Their lower quartile.
    usual_ns: f64,
}

/// Those with a sampled length.
pub(super) fn classes(survey: &Survey, rank_node: &[u32], comms: &[Communicator]) -> Vec<Class> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    let mut add = |Group { kind, members, nodes }, bytes: u64, ns: i64| {
        let own = all.entry((kind, members, nodes, bytes.checked_ilog2())).or_default();
        own.extend((nodes > 1 && ns > 0).then_some((ns, bytes)));
    };
    for halves in survey.samples.chunk_by(|a, b| a.key == b.key) {
        if let Some((group, bytes, ns)) = length(halves, rank_node) {
            add(group, bytes, ns);
        }
    }
    // In a large job, few collectives are sampled whole.
    for comm in comms {
        for meeting in survey.meetings.get(&comm.id).into_iter().flatten() {
            let key = key(collective_channel(comm.id), meeting.number);
            let is_sampled = survey.samples.binary_search_by_key(&key, |half| half.key).is_ok();
            if !is_sampled && meeting.first_exit_ns >= meeting.last_entry_ns {
                let group = Group { kind: meeting.kind, members: comm.members, nodes: comm.nodes };
                add(group, meeting.bytes, meeting.last_exit_ns - meeting.last_entry_ns);
            }
        }
    }
    let class = |((kind, members, nodes, _), mut own): (_, Vec<(i64, u64)>)| {
        own.sort_unstable();
        let (usual_ns, bytes) = own[own.len() / 4];
        let lengths_ns = own.iter().map(|&(ns, _)| ns as f64).collect();
        Class {
            group: Group { kind, members, nodes },
            bytes,
            lengths_ns,
            usual_ns: usual_ns as f64,
        }
    };
    all.into_iter().filter(|(_, own)| !own.is_empty()).map(class).collect()
}

/// One collective's group and largest share, and its length if that shows all its rounds.
fn length(halves: &[Sample], rank_node: &[u32]) -> Option<(Group, u64, i64)> {
    let Role::Collective(kind) = halves[0].role else { return None };
    let last = halves.iter().max_by_key(|half| half.posted_ns)?;
    let bytes = halves.iter().map(|half| half.bytes).max()?;
    let starts_all =
        !matches!(kind, Collective::Bcast | Collective::Scatter) || last.peer == last.rank;
    // One with data may write a file.
    let only_meets = kind != Collective::Sync || bytes == 0;
    (starts_all && only_meets && halves[0].peer != SPARSE).then_some(())?;
    let waiting = halves.iter().filter(|half| half.start_ns <= last.posted_ns);
    let end_ns = waiting.map(|half| half.end_ns).max()?;
    let nodes: BTreeSet<_> = halves.iter().map(|half| rank_node[half.rank as usize]).collect();
    let group = Group { kind, members: halves.len() as u32, nodes: nodes.len() as u32 };
    Some((group, bytes, end_ns - last.posted_ns))
}

impl Class {
    fn model_ns(&self, network: &Network, algorithm: Algorithm) -> f64 {
        let rounds = network.rounds(algorithm, self.group, self.bytes);
        (network.rounds_ns(rounds) + network.off_node.overhead_ns) as f64
    }

    /// What these say about L and G between nodes, under an algorithm.
    pub fn points(&self, network: &Network, algorithm: Algorithm) -> impl Iterator<Item = Point> {
        self.usual(network, algorithm).into_iter().flat_map(|(usual, other_ns)| {
            let point = move |ns: &f64| Point { flight_ns: (ns - other_ns).max(0.), ..usual };
            self.lengths_ns.iter().map(point)
        })
    }

    /// The same for their usual length, and the time in it that is neither L nor G. `None` for a
    /// kind whose length depends on who came last.
    pub fn usual(&self, network: &Network, algorithm: Algorithm) -> Option<(Point, f64)> {
        let rounds = network.rounds(algorithm, self.group, self.bytes);
        let mut bare = *network;
        (bare.off_node.latency_ns, bare.off_node.per_byte_fs) = (0, 0);
        let (other_ns, crossings) = (bare.rounds_ns(rounds) as f64, rounds[1].count.into());
        let bytes = u64::try_from(rounds[1].bytes + 1).unwrap_or(u64::MAX);
        let point = Point { crossings, bytes, flight_ns: (self.usual_ns - other_ns).max(0.) };
        (synchronises(self.group.kind) || self.group.kind == Collective::Scan)
            .then_some((point, other_ns))
    }
}

/// How far an algorithm is from each sampled collective of a kind.
fn errors(network: &Network, classes: &[Class], kind: Collective, by: Algorithm) -> Vec<f64> {
    let of = |class: &Class| {
        let error = relative_error(class.model_ns(network, by), class.usual_ns);
        std::iter::repeat_n(error, class.lengths_ns.len())
    };
    classes.iter().filter(|class| class.group.kind == kind).flat_map(of).collect()
}

/// The algorithms that explain a kind, the best first.
fn fitting(network: &Network, classes: &[Class], kind: Collective) -> Vec<Algorithm> {
    let rated = |&algorithm: &Algorithm| {
        let errors = errors(network, classes, kind, algorithm);
        let mean = errors.iter().sum::<f64>() / errors.len() as f64;
        (mean <= TOLERANCE).then_some((mean, algorithm))
    };
    let mut all: Vec<_> = Algorithm::candidates(kind).iter().filter_map(rated).collect();
    all.sort_by(|a, b| a.0.total_cmp(&b.0));
    all.into_iter().map(|(_, algorithm)| algorithm).collect()
}

/// The algorithms that a kind may have, given those that explain it.
fn possible(kind: Collective, fitting: &[Algorithm]) -> Vec<Algorithm> {
    let all = if fitting.is_empty() { Algorithm::candidates(kind) } else { fitting };
    // A chain is the library's choice for large data, and then a latency is little of its time.
    let is_likely = |it: &&Algorithm| **it != Algorithm::Chain || fitting.first() == Some(it);
    all.iter().filter(is_likely).copied().collect()
}

/// Copies of a network, in which each kind of collective has each of its possible algorithms.
pub(super) fn alternatives(network: &Network, classes: &[Class], groups: &[Group]) -> Vec<Network> {
    let kinds: BTreeSet<_> = groups.iter().map(|group| group.kind).collect();
    let of_kind = |kind| (kind, possible(kind, &fitting(network, classes, kind)));
    let kinds: Vec<_> = kinds.into_iter().map(of_kind).collect();
    let nth = |at: usize| {
        let mut network = *network;
        kinds
            .iter()
            .for_each(|(kind, all)| network.algorithms[*kind as usize] = all[at % all.len()]);
        network
    };
    (0..kinds.iter().map(|(_, all)| all.len()).max().unwrap_or(1)).map(nth).collect()
}

/// Sets the algorithm of each kind of collective that spans nodes, and gives the evidence.
///
/// Unless messages told L, the collectives cannot be counted in it, and one algorithm is `assumed`.
pub(super) fn choose(
    network: &mut Network,
    classes: &[Class],
    groups: &[Group],
    assumed: Option<Algorithm>,
) -> Vec<Evidence> {
    let mut largest = BTreeMap::new();
    let mut groups = groups.to_vec();
    groups.sort_unstable_by_key(|group| (group.members, group.nodes));
    largest.extend(groups.into_iter().map(|group| (group.kind, group)));
    let of_kind = |kind| classes.iter().filter(move |class| class.group.kind == kind);
    let fitting = |kind| if assumed.is_none() { fitting(network, classes, kind) } else { vec![] };
    let found: Vec<_> = largest.values().map(|&group| (group, fitting(group.kind))).collect();
    // A library that heeds nodes in one collective, or ignores them, is taken to do so in all.
    let only = |own, other| found.iter().any(|(_, it)| it.contains(&own) && !it.contains(&other));
    let is_flat =
        only(Algorithm::Flat, Algorithm::ByNode) && !only(Algorithm::ByNode, Algorithm::Flat);
    let habit = assumed.unwrap_or(if is_flat { Algorithm::Flat } else { Algorithm::ByNode });
    let mut algorithms = network.algorithms;
    let evidence = found.iter().map(|(group, fitting)| {
        let (kind, algorithm) = (group.kind, fitting.first().copied().unwrap_or(habit));
        algorithms[kind as usize] = algorithm;
        let class = of_kind(kind).max_by_key(|class| class.group.members);
        let bytes = class.map_or(0, |class| class.bytes);
        let count = |algorithm| u64::from(network.rounds(algorithm, *group, bytes)[1].count);
        let counts: BTreeSet<_> = possible(kind, fitting).into_iter().map(count).collect();
        let doubt = counts.first().zip(counts.last()).map(|(&least, &most)| [least, most]);
        let doubt = doubt.filter(|[least, most]| 9 * most > 10 * least);
        let (value, fitted, collective) = (count(algorithm), doubt.is_none(), Some(kind));
        let checked = checked(true, Parameter::Rounds, errors(network, classes, kind, algorithm));
        Evidence { value, fitted, collective, doubt, ..checked }
    });
    let evidence = evidence.collect();
    network.algorithms = algorithms;
    evidence
}
