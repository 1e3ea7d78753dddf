//! Who is compared with whom: ranks that have the same steps, compute in the same regions and make about as
//! many collective calls. How long they take has no say, so no fault can part a rank from its peers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::census::{Census, Profile};
use super::stats::median;
use super::thresholds::{FEWEST, LEAST_NS, SAME_WORK};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerGroup {
    /// Ascending.
    pub ranks: Vec<RankId>,
    /// The step group in whose phases their slowdowns are booked. Any others are in groups that have the same steps.
    pub group: usize,
    /// Whether they are compared step by step. If not, it is piece by piece over the whole run.
    pub has_steps: bool,
    /// The rank that deals out their tasks, if they are a task farm's workers.
    pub master: Option<RankId>,
    /// The median peer's work in the median step.
    pub step_ns: i64,
    /// A rank that loses less in a step, or without steps in a piece, has no delay there.
    pub least_ns: i64,
}

impl PeerGroup {
    pub(super) fn without_ranks(&self) -> Self {
        Self { ranks: Vec::new(), ..*self }
    }

    /// The share by which their median may move if each of them scatters by so much.
    pub(super) fn scatter_of_median(&self, scatter: f64) -> f64 {
        if self.ranks.len() < FEWEST { 0. } else { 2. * scatter / (self.ranks.len() as f64).sqrt() }
    }
}

/// Some peers that are in another step group than the one in which their slowdowns are booked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OtherGroup {
    pub peers: u32,
    phases: RangeInclusive<Phase>,
    /// The first phase of that one.
    booked_from: Phase,
}

impl OtherGroup {
    pub fn all(plan: &GraphPlan, groups: &[PeerGroup]) -> Vec<Self> {
        let mut all = Vec::new();
        for (index, peers) in (0..).zip(groups).filter(|(_, peers)| peers.has_steps) {
            let own = peers.ranks.iter().map(|rank| usize::from(plan.rank_group[rank.index()]));
            all.extend(own.filter(|&group| group != peers.group).unique().map(|group| Self {
                peers: index,
                phases: plan.groups[group].phases(),
                booked_from: plan.groups[peers.group].start_up,
            }));
        }
        all
    }

    /// Where a phase is booked, if it is one of theirs.
    pub fn booked(&self, phase: Phase) -> Option<Phase> {
        let row = || phase.0 - self.phases.start().0;
        self.phases.contains(&phase).then(|| Phase(self.booked_from.0 + row()))
    }
}

/// Ranks that do alike work, with the profile of the first kind that joined.
struct Role<'a> {
    peers: PeerGroup,
    profile: &'a Profile,
}

/// The share of one rank's compute, by pieces and by time, that lies in regions where another computes.
fn shared(profile: &Profile, other: &Profile) -> f64 {
    // A stall must not count, so a region goes by its ordinary pieces.
    let weights = profile.compute().map(|(column, pieces)| {
        (other.columns.contains_key(column), pieces.ordinary_ns()[1] * pieces.amount.pieces as f64)
    });
    let (both, all) = weights.fold((0., 0.), |(both, all), (is_shared, ns)| {
        (if is_shared { both + ns } else { both }, all + ns)
    });
    if all > 0. { both / all } else { 1. }
}

/// Whether most of its compute lies in a region that has a name, and so tells what its work is.
fn has_names(plan: &GraphPlan, profile: &Profile) -> bool {
    let main = profile.compute().max_by_key(|(_, pieces)| pieces.amount.ns);
    main.is_some_and(|(column, _)| !plan.regions[column.region.index()].path.is_empty())
}

fn makes_collectives_of(profile: &Profile, other: &Profile) -> bool {
    (profile.collectives + 1) as f64 >= SAME_WORK * other.collectives as f64
}

fn do_same_work(profile: &Profile, other: &Profile) -> bool {
    shared(profile, other).min(shared(other, profile)) >= SAME_WORK
        && makes_collectives_of(profile, other)
        && makes_collectives_of(other, profile)
}

/// The last rank that has the most messages, with the sums over all ranks.
#[derive(Default)]
pub(super) struct Hub {
    pub rank: RankId,
    own_messages: u64,
    ranks: usize,
    messages: u64,
    busy_ns: i128,
}

impl Hub {
    pub fn new(busy_ns: i128) -> Self {
        Self { busy_ns, ..Self::default() }
    }

    fn of(Census(all): &Census) -> Self {
        let mut hub = Self::new(all.values().map(|it| i128::from(it.compute_ns())).sum());
        all.iter().for_each(|(&rank, profile)| hub.add(rank, profile.messages));
        hub
    }

    pub fn add(&mut self, rank: RankId, messages: u64) {
        (self.own_messages, self.rank) = (self.own_messages, self.rank).max((messages, rank));
        self.ranks += 1;
        self.messages += messages;
    }

    /// Whether it takes part in nearly all others' messages.
    pub fn has_all_messages(&self) -> bool {
        let (own, others) = (self.own_messages, self.messages - self.own_messages);
        self.ranks >= FEWEST && own.min(others) as f64 > SAME_WORK * own.max(others) as f64
    }

    /// It is a master if it also computes little.
    pub fn master(&self, census: &Census) -> Option<RankId> {
        let profile = census.0.get(&self.rank).filter(|_| self.has_all_messages())?;
        let own_ns = i128::from(profile.compute_ns());
        let others_ns = self.busy_ns - own_ns;
        // Among four ranks, one that computes like the others may be the hub of their messages too.
        let repeated = profile.compute().filter(|(_, it)| it.amount.pieces >= FEWEST as u64);
        let ordinary_ns = repeated.map(|(_, it)| it.ordinary_ns()[1] * it.amount.pieces as f64);
        let computes_little =
            2 * own_ns < others_ns && 4. * ordinary_ns.sum::<f64>() < others_ns as f64;
        computes_little.then_some(self.rank)
    }
}

/// Ascending ranks, by their step group, their number of collective calls, and their regions of compute.
#[derive(Default)]
pub(super) struct Kinds(BTreeMap<(usize, u64, Vec<RegionId>), Vec<RankId>>);

impl Kinds {
    pub fn add(
        &mut self,
        plan: &GraphPlan,
        rank: RankId,
        (collectives, regions): (u64, &[RegionId]),
    ) {
        let kind = (plan.rank_group[rank.index()].into(), collectives, regions.to_vec());
        self.0.entry(kind).or_default().push(rank);
    }

    /// The rank whose profile stands for each.
    pub fn firsts(&self) -> impl Iterator<Item = RankId> {
        self.0.values().map(|ranks| ranks[0])
    }

    /// Whether each is a group of peers, whatever its profile.
    pub fn are_peers(&self, plan: &GraphPlan) -> bool {
        let mut by_steps = self.0.keys().counts_by(|kind| &plan.groups[kind.0].steps).into_values();
        self.0.keys().map(|kind| kind.0).all_unique()
            && by_steps.all(|kinds| kinds < FEWEST)
            && self.0.values().all(|ranks| ranks.len() >= FEWEST)
    }
}

/// A master's workers, if they did unlike numbers of tasks. Ranks in lockstep all do the same.
fn workers(census: &Census, master: RankId) -> Option<Vec<RankId>> {
    let workers =
        census.0.iter().filter(|(rank, profile)| **rank != master && profile.messages > 0);
    // A rank with other work, such as an output server or another model, has other numbers in any case.
    let mut by_work = BTreeMap::<_, Vec<u64>>::new();
    for (_, profile) in workers.clone() {
        let (region, count) = profile.tasks();
        by_work.entry((region, profile.collectives)).or_default().push(count);
    }
    let tasks = by_work.into_values().max_by_key(Vec::len)?.into_iter();
    let usual = median(tasks.clone().map(|count| count as f64)) as u64;
    let is_farm = usual >= FEWEST as u64 && tasks.clone().any(|count| count != usual);
    is_farm.then(|| workers.map(|(rank, _)| *rank).collect())
}

/// Sorts all ranks into groups of peers. `whole` is the census of the whole run, if there may be a farm. That of
/// the first epoch must then have all ranks, and otherwise the first of each kind unless those are peers.
pub(super) fn sort(
    plan: &GraphPlan,
    mut kinds: Kinds,
    first: &Census,
    whole: Option<&Census>,
) -> Vec<PeerGroup> {
    let master = whole.and_then(|whole| Hub::of(whole).master(whole));
    let farm = master.and_then(|master| Some((master, workers(whole?, master)?)));
    let new = |group: usize, ranks: Vec<RankId>| PeerGroup {
        ranks,
        group,
        has_steps: farm.is_none() && plan.groups[group].steps.len() >= FEWEST,
        least_ns: LEAST_NS,
        ..PeerGroup::default()
    };
    let group_of = |rank: RankId| usize::from(plan.rank_group[rank.index()]);
    if let Some((_, workers)) = &farm {
        kinds = Kinds::default();
        for (&rank, profile) in first.0.iter().filter(|it| workers.binary_search(it.0).is_err()) {
            let regions = profile.compute().map(|(column, _)| column.region).collect_vec();
            kinds.add(plan, rank, (profile.collectives, &regions));
        }
    }
    let (mut roles, unknown) = (Vec::<Role>::new(), Profile::default());
    for ranks in kinds.0.into_values().sorted_by_key(|ranks| (Reverse(ranks.len()), ranks[0])) {
        let (group, profile) = (group_of(ranks[0]), first.0.get(&ranks[0]).unwrap_or(&unknown));
        let is_alike =
            |role: &&mut Role| role.peers.group == group && do_same_work(profile, role.profile);
        match roles.iter_mut().find(is_alike) {
            Some(role) => role.peers.ranks.extend(ranks),
            None => roles.push(Role { peers: new(group, ranks), profile }),
        }
    }
    let mut all = join_small(plan, join_members(plan, roles));
    if let Some((master, ranks)) = &farm {
        all.push(PeerGroup { master: Some(*master), ..new(group_of(ranks[0]), ranks.clone()) });
    }
    all.iter_mut().for_each(|peers| peers.ranks.sort_unstable());
    all.sort_by_key(|peers| peers.ranks[0]);
    all
}

/// An ensemble's members have the same steps and work, in step groups of their own. They are each other's
/// peers unless one has half of the ranks, since that one's pace would be the median for all.
fn join_members<'a>(plan: &GraphPlan, roles: Vec<Role<'a>>) -> Vec<Role<'a>> {
    let mut ensembles = Vec::<Vec<Role>>::new();
    for role in roles {
        let is_alike = |members: &&mut Vec<Role>| {
            let [first, own] = [members[0].peers.group, role.peers.group];
            first != own
                && plan.groups[first].steps == plan.groups[own].steps
                && do_same_work(role.profile, members[0].profile)
        };
        match ensembles.iter_mut().find(is_alike) {
            Some(members) => members.push(role),
            None => ensembles.push(vec![role]),
        }
    }
    let join = |mut members: Vec<Role<'a>>| {
        let ranks = members.iter().map(|role| role.peers.ranks.len()).sum::<usize>();
        if members.iter().all(|role| 2 * role.peers.ranks.len() < ranks) {
            let others = members.split_off(1);
            members[0].peers.ranks.extend(others.into_iter().flat_map(|role| role.peers.ranks));
        }
        members
    };
    ensembles.into_iter().flat_map(join).collect()
}

/// Ranks that are too few to have a median join those whose work they do, whatever else they do. They
/// may have fallen out of time with them, as long as they have the same steps.
fn join_small(plan: &GraphPlan, mut roles: Vec<Role<'_>>) -> Vec<PeerGroup> {
    roles.sort_by_key(|role| Reverse(role.peers.ranks.len()));
    let mut joined = Vec::<Role>::new();
    for role in roles {
        let takes = |other: &&mut Role| {
            role.peers.ranks.len() < FEWEST
                && plan.groups[role.peers.group].steps == plan.groups[other.peers.group].steps
                && shared(other.profile, role.profile) >= SAME_WORK
                && (makes_collectives_of(role.profile, other.profile)
                    || shared(role.profile, other.profile) >= SAME_WORK
                        && has_names(plan, role.profile))
        };
        match joined.iter_mut().find(takes) {
            Some(other) => other.peers.ranks.extend(role.peers.ranks),
            None => joined.push(role),
        }
    }
    joined.into_iter().map(|role| role.peers).collect()
}
