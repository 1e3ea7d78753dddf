//! Which ranks, steps and regions of a trace a clause is about. Selecting nothing is an error.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use ripplecast_scenario::{has_blank_value, read_values};
use ripplecast_tile::{GraphPlan, Phase, RegionId, ShardId, Window};
use ripplecast_trace::words::near_names;
use ripplecast_trace::{RankId, Step};
use serde::Serialize;

use super::reader::Reader;
use super::{ScenarioError, refuse, units};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Selector {
    ranks: Option<Vec<RangeInclusive<u32>>>,
    nodes: Option<String>,
    steps: Option<Vec<RangeInclusive<u32>>>,
    region: Option<String>,
    /// A whole path, or a list of them, without the regions inside.
    only: Option<String>,
}

/// A selector applied to a trace. `None` selects all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Selection {
    ranks: Option<Vec<bool>>,
    /// Those that hold any of the ranks.
    shards: Option<Vec<bool>>,
    /// Ascending, and apart.
    phases: Option<Vec<RangeInclusive<Phase>>>,
    regions: Option<Vec<bool>>,
}

impl Selector {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ScenarioError> {
        Ok(Self {
            ranks: reader.maybe("rank", units::ranges)?,
            nodes: reader.maybe("node", |text| Ok(text.to_owned()))?,
            steps: reader.maybe("step", units::ranges)?,
            region: reader.maybe("region", |text| Ok(text.trim_matches('/').to_owned()))?,
            only: reader.maybe("only", |text| Ok(text.to_owned()))?,
        })
    }

    /// For a clause that takes no other selector.
    pub(super) fn read_nodes(reader: &mut Reader<'_>) -> Result<Option<Self>, ScenarioError> {
        reader.maybe("node", |text| Ok(Self { nodes: Some(text.to_owned()), ..Self::default() }))
    }

    /// Whether its `only` is a list of paths.
    pub fn lists_paths(&self, plan: &GraphPlan) -> bool {
        let is_path = |text: &str| {
            plan.regions.iter().any(|region| region.path == text || region.path.trim() == text)
        };
        self.only.as_ref().is_some_and(|text| !is_path(text) && read_values(text).len() > 1)
    }

    pub fn select(&self, plan: &GraphPlan) -> Result<Selection, ScenarioError> {
        let mut ranks = self.ranks.as_ref().map(|ranges| select_ranks(ranges, plan)).transpose()?;
        if let Some(text) = &self.nodes {
            let nodes = select_nodes(text, plan)?;
            let both = plan.rank_node.iter().enumerate().map(|(rank, &node)| {
                nodes[node as usize] && ranks.as_ref().is_none_or(|ranks| ranks[rank])
            });
            let both: Vec<bool> = both.collect();
            if !both.contains(&true) {
                return refuse(format!("none of those ranks is on node {text}"));
            }
            ranks = Some(both);
        }
        let phases = |ranges: &Vec<_>| {
            let each = ranges.iter().map(|steps| select_phases(steps, plan));
            each.collect::<Result<Vec<_>, _>>().map(|each| disjoint(each.concat()))
        };
        let holding = |ranks: &Vec<bool>| {
            plan.shards.iter().map(|shard| shard.ranks.iter().any(|r| ranks[r.index()])).collect()
        };
        let regions = match (&self.region, &self.only) {
            (Some(_), Some(_)) => return refuse("give region or only, not both"),
            (Some(name), None) => Some(select_regions(name, plan)?),
            (None, path) => path.as_ref().map(|path| select_path(path, plan)).transpose()?,
        };
        Ok(Selection {
            shards: ranks.as_ref().map(holding),
            ranks,
            phases: self.steps.as_ref().map(phases).transpose()?,
            regions,
        })
    }
}

impl Selection {
    pub fn size_bytes(&self) -> usize {
        let flags = [&self.ranks, &self.shards, &self.regions].into_iter().flatten();
        let phases =
            self.phases.as_ref().map_or(0, Vec::capacity) * size_of::<RangeInclusive<Phase>>();
        size_of::<Self>() + flags.map(Vec::len).sum::<usize>() + phases
    }

    pub fn has_rank(&self, rank: RankId) -> bool {
        self.ranks.as_ref().is_none_or(|ranks| ranks[rank.index()])
    }

    pub fn shares_ranks(&self, other: &Self) -> bool {
        share(&self.ranks, &other.ranks)
    }

    /// Whether any work could be in both.
    pub fn meets(&self, other: &Self) -> bool {
        let phases = self.phases.as_ref().zip(other.phases.as_ref());
        self.shares_ranks(other)
            && share(&self.regions, &other.regions)
            && phases.is_none_or(|(own, other)| own.iter().any(|own| overlaps(other, own)))
    }

    /// Whether it has all that the other has.
    pub fn covers(&self, other: &Self) -> bool {
        let covers = |own: &Option<Vec<bool>>, other: &Option<Vec<bool>>| {
            let mut own = own.iter().flatten().enumerate();
            own.all(|(at, &has)| has || other.as_ref().is_some_and(|other| !other[at]))
        };
        let has_all = |phases: &RangeInclusive<Phase>| {
            (phases.start().0..=phases.end().0).all(|at| self.has_any_phase(Phase(at), Phase(at)))
        };
        covers(&self.ranks, &other.ranks)
            && covers(&self.regions, &other.regions)
            && (self.phases.is_none()
                || other.phases.as_ref().is_some_and(|other| other.iter().all(has_all)))
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.shards.as_ref().is_none_or(|shards| shards[shard.index()])
    }

    /// Whether it selects by rank, by step and by region.
    pub fn limits(&self) -> [bool; 3] {
        [self.ranks.is_some(), self.phases.is_some(), self.regions.is_some()]
    }

    /// Whether no rank comes back to a selected step once it has left them.
    pub fn has_unbroken_steps(&self, plan: &GraphPlan) -> bool {
        let goes_on = |pair: &[RangeInclusive<Phase>]| {
            let (last, next) = (*pair[0].end(), *pair[1].start());
            last.0 + 1 == next.0 || plan.group_at(last) != plan.group_at(next)
        };
        self.phases.as_ref().is_none_or(|ranges| ranges.windows(2).all(goes_on))
    }

    pub fn add_later_steps(&mut self, plan: &GraphPlan) {
        let onwards = |own: RangeInclusive<Phase>| {
            *own.start()..=plan.groups[plan.group_at(*own.end())].shut_down()
        };
        self.phases =
            self.phases.take().map(|all| disjoint(all.into_iter().map(onwards).collect()));
    }

    pub fn has_any_phase(&self, first: Phase, last: Phase) -> bool {
        self.phases.as_ref().is_none_or(|ranges| overlaps(ranges, &(first..=last)))
    }

    /// From the first window that has reached a selected step to the last that has not left them all behind.
    pub fn windows(&self, plan: &GraphPlan) -> Range<u32> {
        let group = |phase: Phase| &plan.groups[plan.group_at(phase)];
        let has_begun = |window: &Window| {
            (window.phases.iter().map(|own| *own.end()))
                .any(|last| self.has_any_phase(group(last).start_up, last))
        };
        let goes_on = |window: &Window| {
            (window.phases.iter().map(|own| *own.start()))
                .any(|first| self.has_any_phase(first, group(first).shut_down()))
        };
        let (first, last) =
            (plan.windows.iter().position(has_begun), plan.windows.iter().rposition(goes_on));
        first.zip(last).map_or(0..0, |(first, last)| first as u32..last as u32 + 1)
    }

    /// Whether it names regions, and this is one of them.
    pub fn names_region(&self, region: RegionId) -> bool {
        self.regions.is_some() && self.has_region(region)
    }

    pub fn has_region(&self, region: RegionId) -> bool {
        self.regions.as_ref().is_none_or(|regions| regions.get(region.index()) == Some(&true))
    }
}

fn share(own: &Option<Vec<bool>>, other: &Option<Vec<bool>>) -> bool {
    let both = own.as_ref().zip(other.as_ref());
    both.is_none_or(|(own, other)| own.iter().zip(other).any(|(own, other)| own & other))
}

/// The same phases in ranges that are ascending and apart.
pub(crate) fn disjoint(mut ranges: Vec<RangeInclusive<Phase>>) -> Vec<RangeInclusive<Phase>> {
    ranges.sort_by_key(|own| *own.start());
    ranges.dedup_by(|next, own| {
        let meets = next.start() <= own.end();
        if meets {
            *own = *own.start()..=*own.end().max(next.end());
        }
        meets
    });
    ranges
}

/// Whether any of some [`disjoint`] ranges has one of `phases`.
pub(crate) fn overlaps(ranges: &[RangeInclusive<Phase>], phases: &RangeInclusive<Phase>) -> bool {
    let next = ranges.partition_point(|own| own.end() < phases.start());
    ranges.get(next).is_some_and(|own| own.start() <= phases.end())
}

fn select_ranks(
    ranges: &[RangeInclusive<u32>],
    plan: &GraphPlan,
) -> Result<Vec<bool>, ScenarioError> {
    let mut ranks = vec![false; plan.rank_node.len()];
    let last = plan.ranks().saturating_sub(1);
    for range in ranges {
        if *range.start() > last {
            return refuse(format!("the trace has no rank {}; it has 0..{last}", range.start()));
        }
        ranks[*range.start() as usize..=last.min(*range.end()) as usize].fill(true);
    }
    Ok(ranks)
}

fn select_nodes(text: &str, plan: &GraphPlan) -> Result<Vec<bool>, ScenarioError> {
    let mut nodes = vec![false; plan.nodes.len()];
    for name in text.split(',').map(str::trim) {
        // A host's name may be all digits, and then counts where no node has that number.
        let mut numbers = units::ranges(name).unwrap_or_default();
        numbers.retain(|range| plan.nodes.iter().any(|node| range.contains(&node.id.0)));
        // Padded, it is that host, whichever node has its number.
        if name.starts_with('0') && plan.nodes.iter().any(|node| node.host == name) {
            numbers.clear();
        }
        let mut found = false;
        for (selected, node) in nodes.iter_mut().zip(&plan.nodes) {
            let matches = match numbers.first() {
                Some(range) => range.contains(&node.id.0),
                None => node.host == name || ripplecast_trace::host::split(&node.host).0 == name,
            };
            *selected |= matches;
            found |= matches;
        }
        if let (false, [first, .., last] | [first @ last]) = (found, plan.nodes.as_slice()) {
            let hosts = plan.nodes.iter().map(|node| node.host.as_str());
            return refuse(format!(
                "the trace has no node {name:?}; it has {}..{}, and the nearest host names are {}",
                first.id,
                last.id,
                near_names(name, hosts)
            ));
        }
    }
    Ok(nodes)
}

fn select_phases(
    steps: &RangeInclusive<u32>,
    plan: &GraphPlan,
) -> Result<Vec<RangeInclusive<Phase>>, ScenarioError> {
    let phases = plan.phases_of(Step(*steps.start()), Step(*steps.end()));
    match plan.main_group().steps.as_slice() {
        _ if !phases.is_empty() => Ok(phases),
        [] => refuse("the trace has no steps"),
        [first, .., last] | [first @ last] => {
            refuse(format!("the trace has no step {}; it has {first}..{last}", steps.start()))
        }
    }
}

/// A text that is no path may be a list of them.
fn select_path(path: &str, plan: &GraphPlan) -> Result<Vec<bool>, ScenarioError> {
    let exact = || plan.regions.iter().map(|region| region.path.as_str());
    let is_exact = exact().any(|own| own == path);
    let paths = || exact().map(|own| if is_exact { own } else { own.trim() });
    match Vec::from_iter(paths().map(|own| own == path)) {
        regions if regions.contains(&true) => Ok(regions),
        _ => {
            if has_blank_value(path) && path.contains(',') {
                return refuse(format!(
                    "the list {path:?} has a comma too many; write \"\" for time in no region"
                ));
            }
            let (listed, known) = (read_values(path), BTreeSet::from_iter(exact()));
            let listed = BTreeSet::from_iter(listed.iter().map(String::as_str));
            match listed.difference(&known).next() {
                None => Ok(exact().map(|own| listed.contains(own)).collect()),
                Some(&unknown) => {
                    let path = if listed.is_disjoint(&known) { path } else { unknown };
                    let near = near_names(path, paths());
                    refuse(format!("no region has the whole path {path:?}; the nearest are {near}"))
                }
            }
        }
    }
}

fn select_regions(name: &str, plan: &GraphPlan) -> Result<Vec<bool>, ScenarioError> {
    let wanted = format!("/{name}/");
    let within = |path: &String| format!("/{path}/").contains(&wanted);
    let regions: Vec<bool> = plan.regions.iter().map(|region| within(&region.path)).collect();
    if regions.contains(&true) {
        return Ok(regions);
    }
    let names = plan.regions.iter().flat_map(|region| region.path.split('/'));
    match near_names(name, names).as_str() {
        "none" => refuse(format!("the trace has no region {name:?}, nor any other")),
        near => refuse(format!("the trace has no region {name:?}; the nearest are {near}")),
    }
}
