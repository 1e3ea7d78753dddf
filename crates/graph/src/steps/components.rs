//! Finds a job's *components*: the sets of ranks that traffic inside the loop of steps links.
//!
//! Two components never wait for each other in their steps, so equal step numbers say nothing about them.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;
use ripplecast_trace::RegionKey;
use rustc_hash::FxHashMap;

use crate::Survey;

/// For each rank, a rank that stands for its component.
pub(super) fn components(survey: &Survey) -> Vec<u32> {
    let (mut linked, mut members) = (UnionFind::new(survey.ranks.len()), FxHashMap::default());
    for rank in &survey.ranks {
        for &peer in &rank.links.ranks {
            _ = linked.try_union(rank.rank, peer);
        }
        for &comm in &rank.links.comms {
            linked.union(*members.entry(comm).or_insert(rank.rank), rank.rank);
        }
    }
    linked.into_labeling()
}

/// The ranks that have steps, ascending, by component. Those that are alone in theirs are one part.
pub(super) fn stepping_parts(survey: &Survey) -> Vec<Vec<usize>> {
    let mut by_component = BTreeMap::<u32, Vec<usize>>::new();
    let mut sizes = vec![0u32; survey.ranks.len()];
    for (rank, component) in components(survey).into_iter().enumerate() {
        sizes[component as usize] += 1;
        if survey.ranks[rank].last_step.is_some() {
            by_component.entry(component).or_default().push(rank);
        }
    }
    let (mut parts, mut alone) = (Vec::new(), Vec::new());
    for (component, ranks) in by_component {
        if sizes[component as usize] == 1 { alone.extend(ranks) } else { parts.push(ranks) }
    }
    parts.extend((!alone.is_empty()).then_some(alone));
    parts.sort_unstable();
    parts
}

/// For each of the first `groups` step groups, a number that it shares with those that have ranks of its components.
pub(crate) fn of_groups(survey: &Survey, rank_group: &[u8], groups: usize) -> Vec<u8> {
    let (mut linked, mut first_groups) = (UnionFind::new(groups), FxHashMap::default());
    let places = components(survey).into_iter().zip(rank_group.iter().copied());
    for (component, group) in places.filter(|&(_, group)| usize::from(group) < groups) {
        linked.union(*first_groups.entry(component).or_insert(group), group);
    }
    linked.into_labeling()
}

/// Joins the parts that compute in the same regions, as the members of an ensemble do.
pub(super) fn by_program(survey: &Survey, parts: Vec<Vec<usize>>) -> Vec<Vec<usize>> {
    let mut programs = BTreeMap::<_, Vec<usize>>::new();
    for ranks in parts {
        programs.entry(regions(survey, ranks.iter().copied())).or_default().extend(ranks);
    }
    let mut parts = Vec::from_iter(programs.into_values());
    parts.iter_mut().for_each(|ranks| ranks.sort_unstable());
    parts.sort_unstable();
    parts
}

/// Those in which any of the ranks has compute blocks.
pub(super) fn regions(survey: &Survey, ranks: impl Iterator<Item = usize>) -> BTreeSet<RegionKey> {
    let kinds = BTreeSet::from_iter(ranks.map(|rank| survey.ranks[rank].blocks));
    kinds.iter().flat_map(|kind| &survey.blocks[kind].regions).copied().collect()
}
