//! A job's part of a topology, and which of its paths go through a switch.
//!
//! A message goes up to a lowest switch that both its hosts lie below, and down again. As in Slurm, a leaf has
//! level 0, and any other switch one more than its highest child. Switches with the same children and hosts are
//! *twins*, and are looked at once. Hosts on the same leaves are one *rack*.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use super::{SwitchId, Topology, lists};
use crate::host;

/// The most switches that all racks may have above them together, twins counting once, and the most links up to those.
const MAX_ABOVE: usize = 1 << 22;
const MAX_LINKS_ABOVE: usize = 1 << 27;

/// Stands for a switch and its twins. Those of lower levels come first.
type TwinsId = u16;
/// None, where two hosts have no switch in common.
pub(super) type Level = Option<u16>;

pub struct Fabric<'a> {
    pub(super) topology: &'a Topology,
    pub(super) hosts: &'a [&'a str],
    /// By switch, the hosts on it. Of those with one name, the first stands for all.
    pub(super) hosts_on: Vec<Vec<u32>>,
    /// By switch. Those with none of the job's hosts below them have none.
    pub(super) parents: Vec<Vec<SwitchId>>,
    twins: Vec<Option<TwinsId>>,
    pub(super) paths: Arc<Paths>,
}

/// Where the paths between hosts turn.
#[derive(Debug)]
pub(super) struct Paths {
    /// For each host, the first with its name.
    pub first_of: Vec<u32>,
    rack_of: Vec<u32>,
    /// For each rack, the switches above it, ascending.
    above: Vec<Vec<TwinsId>>,
    /// By twins.
    levels: Vec<u16>,
}

/// Where a switch lies, as seen from each rack.
#[derive(Debug)]
pub(super) struct Position {
    is_above: Vec<bool>,
    /// The level at which a path from the switch to the rack turns.
    turn: Vec<Level>,
}

/// Which paths go through one switch.
#[derive(Debug)]
pub struct Crossing {
    /// For each host that was asked about and lies below it, the branch that it is on. Of several, that is the largest.
    pub branches: Vec<Option<u32>>,
    /// Whether another switch serves some of the same hosts beside it, so that a path may avoid it.
    pub has_twin: bool,
    paths: Arc<Paths>,
    position: Position,
}

impl Crossing {
    /// Whether a shortest path between two of the hosts goes through the switch.
    pub fn is_between(&self, one: u32, other: u32) -> bool {
        self.paths.pass(&self.position, [one as usize, other as usize])
    }
}

/// How high the paths between hosts go.
#[derive(Debug)]
pub struct Levels(Arc<Paths>);

impl Levels {
    /// That of the lowest switch above both. It is the greatest of all if none is.
    pub fn between(&self, one: u32, other: u32) -> u16 {
        let [one, other] =
            [one, other].map(|host| &self.0.above[self.0.rack_of[host as usize] as usize]);
        self.0.lowest_common(one, other).unwrap_or(u16::MAX)
    }
}

impl Paths {
    fn lowest_common(&self, one: &[TwinsId], other: &[TwinsId]) -> Level {
        let common = one.iter().find(|twins| other.binary_search(twins).is_ok());
        common.map(|&twins| self.levels[usize::from(twins)])
    }

    pub fn is_below(&self, switch: &Position, host: usize) -> bool {
        switch.is_above[self.rack_of[host] as usize]
    }

    /// Where no switch joins two hosts, their path leaves each through all that is above it.
    pub fn pass(&self, switch: &Position, ends: [usize; 2]) -> bool {
        let [one, other] = ends.map(|host| self.rack_of[host] as usize);
        let is_on_the_way = |from: usize, to: usize| {
            switch.is_above[from]
                && switch.turn[to] == self.lowest_common(&self.above[from], &self.above[to])
        };
        self.first_of[ends[0]] != self.first_of[ends[1]]
            && (is_on_the_way(one, other) || is_on_the_way(other, one))
    }
}

/// All that can be reached from `start`, with those, ascending.
pub(super) fn reach<'a>(start: &[u16], mut next: impl FnMut(usize) -> &'a [u16]) -> Vec<u16> {
    let (mut seen, mut open) =
        (rustc_hash::FxHashSet::from_iter(start.iter().copied()), start.to_vec());
    while let Some(id) = open.pop() {
        open.extend(next(id.into()).iter().filter(|&&other| seen.insert(other)));
    }
    let mut all = Vec::from_iter(seen);
    all.sort_unstable();
    all
}

fn sorted(ids: impl Iterator<Item = u16>) -> Vec<u16> {
    Vec::from_iter(BTreeSet::from_iter(ids))
}

impl Topology {
    /// The part that joins these hosts. It is an error if the topology lacks one of them.
    pub fn fabric<'a>(&'a self, hosts: &'a [&'a str]) -> Result<Fabric<'a>, String> {
        let mut named = HashMap::new();
        let first = |(at, name): (u32, &&'a str)| *named.entry(host::split(name).0).or_insert(at);
        let first_of = Vec::from_iter((0..).zip(hosts).map(first));
        let hosts_on = Vec::from_iter(self.switches.iter().map(|switch| {
            let mut own = Vec::new();
            lists::for_each(&switch.hosts, |name| own.extend(named.get(host::split(name).0)));
            own.sort_unstable();
            own.dedup();
            own.shrink_to_fit();
            own
        }));

        let count = self.switches.len();
        let (mut level_of, mut parents) = (vec![None::<u16>; count], vec![Vec::new(); count]);
        let children = |id: SwitchId| {
            self.switches[usize::from(id)].children.iter().map(|&it| usize::from(it))
        };
        for &id in &self.upwards {
            let mut level = (!hosts_on[usize::from(id)].is_empty()).then_some(0);
            for child in children(id).filter(|&child| level_of[child].is_some()) {
                level = level.max(level_of[child].map(|below| below + 1));
                parents[child].push(id);
            }
            level_of[usize::from(id)] = level;
        }

        let mut part =
            Vec::from_iter((0..).zip(level_of).filter_map(|(id, level)| Some((level?, id))));
        part.sort_unstable();
        let (mut twins, mut known) = (vec![None; count], HashMap::new());
        let (mut levels, mut twins_parents) = (Vec::new(), Vec::<Vec<TwinsId>>::new());
        let mut leaves_of = vec![Vec::new(); hosts.len()];
        for (level, id) in part {
            let below =
                (&hosts_on[usize::from(id)], sorted(children(id).filter_map(|it| twins[it])));
            let own = known.entry(below).or_insert_with_key(|(hosts, children)| {
                let new = levels.len() as TwinsId;
                levels.push(level);
                twins_parents.push(Vec::new());
                children.iter().for_each(|&child| twins_parents[usize::from(child)].push(new));
                hosts.iter().for_each(|&host| leaves_of[host as usize].push(new));
                new
            });
            twins[usize::from(id)] = Some(*own);
        }
        drop(known);

        let (mut racks, mut rack_of, mut above) = (HashMap::new(), Vec::new(), Vec::new());
        let (mut switches_above, mut links_above) = (0, 0);
        for (host, &first) in hosts.iter().zip(&first_of) {
            let leaves = &leaves_of[first as usize];
            if leaves.is_empty() {
                return Err(format!("the topology does not have the job's host {host:?}"));
            }
            rack_of.push(*racks.entry(leaves).or_insert_with(|| {
                let own = reach(leaves, |id| {
                    links_above += twins_parents[id].len();
                    &twins_parents[id]
                });
                switches_above += own.len();
                above.push(own);
                above.len() as u32 - 1
            }));
            if switches_above > MAX_ABOVE || links_above > MAX_LINKS_ABOVE {
                return Err(format!(
                    "the topology has over {MAX_ABOVE} switches or {MAX_LINKS_ABOVE} links above the job's leaves, \
                     summed over those; list the spines that serve the same leaves as one switch"
                ));
            }
        }
        let paths = Arc::new(Paths { first_of, rack_of, above, levels });
        Ok(Fabric { topology: self, hosts, hosts_on, parents, twins, paths })
    }
}

impl Fabric<'_> {
    pub fn levels(&self) -> Levels {
        Levels(self.paths.clone())
    }

    fn switches_above(&self, start: &[SwitchId]) -> Vec<SwitchId> {
        reach(start, |id| &self.parents[id])
    }

    /// A switch and all above it. Two for which this is equal lie on the same paths.
    pub(super) fn ascent(&self, switch: SwitchId) -> Vec<TwinsId> {
        sorted(
            self.switches_above(&[switch]).into_iter().filter_map(|id| self.twins[usize::from(id)]),
        )
    }

    pub(super) fn position(&self, ascent: &[TwinsId]) -> Position {
        let racks = self.paths.above.iter();
        let has_it =
            |above: &Vec<_>| ascent.first().is_some_and(|own| above.binary_search(own).is_ok());
        Position {
            is_above: racks.clone().map(has_it).collect(),
            turn: racks.map(|above| self.paths.lowest_common(above, ascent)).collect(),
        }
    }

    pub(super) fn crossing(&self, switch: SwitchId) -> Crossing {
        let (paths, switches) = (self.paths.clone(), &self.topology.switches);
        let position = self.position(&self.ascent(switch));

        let children = switches[usize::from(switch)].children.iter();
        let children = sorted(children.filter_map(|&child| self.twins[usize::from(child)]));
        let children_above = |rack: usize| {
            paths.above[rack].iter().filter_map(|twins| children.binary_search(twins).ok())
        };
        let (mut rack_sizes, mut sizes) = (vec![0; paths.above.len()], vec![0; children.len()]);
        paths.rack_of.iter().for_each(|&rack| rack_sizes[rack as usize] += 1);
        for (rack, size) in rack_sizes.iter().enumerate() {
            children_above(rack).for_each(|child| sizes[child] += size);
        }
        let largest =
            |rack| children_above(rack).min_by_key(|&child| std::cmp::Reverse(sizes[child]));
        let branch_of = Vec::from_iter((0..paths.above.len()).map(largest));
        let branch = |host: usize| match branch_of[paths.rack_of[host] as usize] {
            Some(child) => Some(child as u32),
            None => paths
                .is_below(&position, host)
                .then(|| children.len() as u32 + paths.first_of[host]),
        };
        let branches = (0..self.hosts.len()).map(branch).collect();

        let serves_its_hosts = |&id: &SwitchId| {
            self.hosts_on[usize::from(id)]
                .iter()
                .any(|&host| paths.is_below(&position, host as usize))
        };
        let leaves = Vec::from_iter((0..switches.len() as SwitchId).filter(serves_its_hosts));
        let in_line =
            [self.switches_above(&[switch]), reach(&[switch], |id| &switches[id].children)];
        let is_beside = |id: &SwitchId| in_line.iter().all(|line| line.binary_search(id).is_err());
        let has_twin = self.switches_above(&leaves).iter().any(is_beside);
        Crossing { branches, has_twin, paths, position }
    }
}
