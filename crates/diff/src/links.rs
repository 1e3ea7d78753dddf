//! Finds the nodes whose links changed.
//!
//! A slow link shows in the calls at both of its ends. So the culprit is the node that the ranks with
//! longer calls have in common: they are on it, or wait for messages from it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::NEW;
use crate::factors::Factors;
use crate::stats::{median, quantile};
use crate::summary::{Kind, TraceSummary};
use crate::thresholds::{LEAST_SHARE, LISTED_PART_SHARE, MAIN_SHARE};

/// A rank's calls changed if it has this share of the largest change.
const AFFECTED_SHARE: f64 = 0.2;
/// Calls that are long in fewer steps may only have been interrupted.
const FEWEST_DELAYS: f64 = 8.;
/// More nodes than one in so many, or than a large switch has, are the network as a whole.
pub(crate) const NODE_PARTS: usize = 4;
const MOST_NODES: usize = 64;
/// Other links changed by at most one part in so many of what the culprit's did.
const WITNESS_PARTS: f64 = 3.;

/// For each rank, those whose messages or receives it waits for.
pub type Partners = Vec<Vec<u32>>;

/// The ranks whose calls take longer in one run, beyond what all share, each with that time in a step.
#[derive(Debug, Default)]
pub(crate) struct Affected(BTreeMap<u32, f64>);

#[derive(Debug)]
pub(crate) struct Links {
    pub slower: usize,
    pub affected: BTreeSet<u32>,
    /// The other ranks that wait for messages between nodes, on links of none of the culprits.
    witnesses: BTreeSet<u32>,
    /// All those of the nodes.
    pub ranks: BTreeSet<u32>,
}

impl Affected {
    pub fn new(run: &TraceSummary, slower: usize, all: &[Factors]) -> Self {
        let mut longer_ns = BTreeMap::<u32, f64>::new();
        let sign = if slower == NEW { 1. } else { -1. };
        for factors in all.iter().filter(|it| matches!(it.key.1, Kind::Calls | Kind::Transfers)) {
            for pair in &factors.pairs {
                let Some(rank) = pair.ranks[slower] else { continue };
                let time = pair.times[slower];
                let is_lasting = time.delay_ns >= FEWEST_DELAYS.sqrt() * time.delay_error_ns;
                let delay_ns = if is_lasting { pair.delay_ns() } else { 0. };
                *longer_ns.entry(rank).or_default() +=
                    sign * (pair.ns(pair.shared + pair.own) + delay_ns);
            }
        }
        let shared_ns = quantile(longer_ns.values().copied(), 0.25).max(0.);
        longer_ns.values_mut().for_each(|ns| *ns -= shared_ns);
        let most_ns = longer_ns.values().copied().fold(0., f64::max);
        longer_ns.retain(|_, ns| *ns >= AFFECTED_SHARE * most_ns);
        let nodes = longer_ns.keys().map(|&rank| run.node_of(rank)).unique().count();
        let is_local = nodes < run.nodes.len() && most_ns > LISTED_PART_SHARE * run.mean_step_ns();
        if is_local { Self(longer_ns) } else { Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// None unless a few nodes account for most of it.
    pub fn links(&self, run: &TraceSummary, slower: usize, partners: &Partners) -> Option<Links> {
        let mut reach = BTreeMap::<u32, BTreeSet<u32>>::new();
        let other_nodes = |rank: u32| {
            let nodes =
                partners.get(rank as usize).into_iter().flatten().map(|&it| run.node_of(it));
            nodes.filter(move |&node| node != run.node_of(rank))
        };
        for &rank in self.0.keys() {
            for node in other_nodes(rank) {
                reach.entry(node).or_default().insert(rank);
                reach.entry(run.node_of(rank)).or_default().insert(rank);
            }
        }
        let (mut nodes, mut affected) = (BTreeSet::new(), BTreeSet::new());
        let all_ns = self.0.values().sum::<f64>();
        let mut first_ns = None;
        while nodes.len() < (run.nodes.len() / NODE_PARTS).clamp(1, MOST_NODES) {
            let more = reach.iter().map(|(&node, ranks)| {
                let ns = ranks.difference(&affected).map(|rank| self.0[rank]).sum::<f64>();
                (ns as i64, Reverse(node))
            });
            let (ns, Reverse(node)) = more.max()?;
            if ns as f64 <= AFFECTED_SHARE * *first_ns.get_or_insert(ns) as f64 {
                break;
            }
            // A single link has two ends, and nothing tells which is at fault.
            let rival_ns = |ranks: &BTreeSet<u32>| {
                let common = ranks.intersection(&reach[&node]).filter(|&it| !affected.contains(it));
                common.map(|rank| self.0[rank]).sum::<f64>()
            };
            if reach.iter().any(|(&other, ranks)| other != node && rival_ns(ranks) as i64 >= ns) {
                return None;
            }
            nodes.insert(node);
            affected.extend(&reach[&node]);
        }
        let ranks = (0..run.ranks.len() as u32).filter(|&rank| nodes.contains(&run.node_of(rank)));
        let is_most = affected.iter().map(|rank| self.0[rank]).sum::<f64>() >= MAIN_SHARE * all_ns;
        let is_witness = |&rank: &u32| {
            other_nodes(rank).next().is_some()
                && other_nodes(rank).chain([run.node_of(rank)]).all(|node| !nodes.contains(&node))
        };
        let witnesses = (0..run.ranks.len() as u32).filter(is_witness).collect();
        is_most.then(|| Links { slower, ranks: ranks.collect(), affected, witnesses })
    }
}

impl Links {
    /// Whether a region's calls changed on its ranks, and far less on others that use the network. Those of a
    /// collective change on all, and so do all calls if the whole network is slower.
    pub fn explain(&self, runs: &[TraceSummary; 2], region: &str) -> bool {
        let series = runs.each_ref().map(|run| {
            [Kind::Calls, Kind::Transfers].map(|kind| run.series(&(region.to_owned(), kind)))
        });
        let factor = |&rank: &u32| {
            let [slower, faster] = [self.slower, 1 - self.slower].map(|side| {
                let times = series[side].iter().filter_map(|&series| series?.of(rank));
                times.map(|it| it.steady_ns + it.delay_ns).sum::<i64>() as f64
                    / runs[side].step_count()
            });
            (slower > 0. && faster > 0.).then(|| libm::log(slower / faster))
        };
        let [own, others] = [&self.affected, &self.witnesses]
            .map(|all| all.iter().filter_map(factor).collect_vec());
        !others.is_empty() && quantile(own, 0.75) > WITNESS_PARTS * median(others).max(LEAST_SHARE)
    }

    pub fn has(&self, ranks: [Option<u32>; 2]) -> bool {
        ranks[self.slower].is_some_and(|rank| self.affected.contains(&rank))
    }
}
