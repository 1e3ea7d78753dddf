//! Sorts a recording's ranks into components: by where they compute, and then by who talks to whom.

use std::collections::BTreeMap;

use itertools::Itertools;
use petgraph::unionfind::UnionFind;
use ripplecast_wire::Talk;

use crate::summary::{Kind, TraceSummary};

/// More are no coupled models, but ranks that each do something else.
pub(super) const MOST_COMPONENTS: usize = 16;
/// Ranks are of one component if so much of the time of one lies in regions that the other has too.
pub(super) const SHARED: f64 = 0.5;
const UNLIKE_TIMES: f64 = 1.1;

/// The share of some time that lies in regions for which `has` holds. Of no time, it is all.
pub(super) fn share_in<R>(times: impl Iterator<Item = (R, f64)>, has: impl Fn(&R) -> bool) -> f64 {
    let (shared_ns, all_ns) = times.fold((0., 0.), |(shared, all), (region, ns)| {
        (shared + if has(&region) { ns } else { 0. }, all + ns)
    });
    if all_ns > 0. { shared_ns / all_ns } else { 1. }
}

/// Sets of ranks, each ascending, in the order of their first.
pub(super) type Sets = Vec<Vec<u32>>;

/// What one recording shows of whether some teams are models.
#[derive(Clone, Copy, Debug)]
pub(super) struct Signs {
    /// Each computes in a region of its own.
    pub have_regions: bool,
    /// They are just its nodes.
    pub are_nodes: bool,
    /// Each rank of one computes longer than any of another.
    pub differ_in_time: bool,
    /// A communicator has just their ranks, and the job has others.
    pub are_enclosed: bool,
    /// From one to another.
    pub have_messages: bool,
}

pub(super) struct Ranks<'a> {
    pub summary: &'a TraceSummary,
    /// For each rank, the index of each of its series and its steady time in that.
    times: Vec<Vec<(usize, f64)>>,
}

impl<'a> Ranks<'a> {
    pub fn new(summary: &'a TraceSummary) -> Self {
        let mut times = vec![Vec::new(); summary.ranks.len()];
        for (at, series) in summary.series.iter().enumerate() {
            for time in series.ranks.iter().filter(|time| time.pieces > 0) {
                times[time.rank as usize].push((at, time.steady_ns as f64));
            }
        }
        Self { summary, times }
    }

    pub fn times(&self, rank: u32) -> impl Iterator<Item = (usize, f64)> + Clone {
        self.times[rank as usize].iter().copied()
    }

    pub fn of_kind(&self, rank: u32, kind: Kind) -> impl Iterator<Item = (usize, f64)> + Clone {
        self.times(rank).filter(move |&(series, _)| self.summary.series[series].kind == kind)
    }

    pub fn total_ns(&self, rank: u32, kind: Kind) -> f64 {
        self.of_kind(rank, kind).map(|(_, ns)| ns).sum()
    }

    pub fn group(&self, rank: u32) -> usize {
        self.summary.groups.of_ranks.get(rank as usize).map_or(0, |&group| group as usize)
    }

    /// The ranks that step together, and compute mostly in the same regions. None if there are too many such sets.
    pub fn by_regions(&self) -> Option<Sets> {
        let (mut sets, mut sums) = (Sets::new(), Vec::<BTreeMap<usize, f64>>::new());
        for rank in 0..self.times.len() as u32 {
            let own = Vec::from_iter(self.of_kind(rank, Kind::Compute));
            let likeness = |sum: &BTreeMap<usize, f64>| {
                let has = |series: &usize| own.binary_search_by_key(series, |it| it.0).is_ok();
                let of_sum = share_in(sum.iter().map(|(&series, &ns)| (series, ns)), has);
                let of_own = share_in(own.iter().copied(), |series| sum.contains_key(series));
                // A first rank may have a duty besides, such as output.
                if own.is_empty() == sum.is_empty() { of_sum.max(of_own) } else { 0. }
            };
            let alike = sums.iter().map(likeness).enumerate().filter(|&(at, likeness)| {
                self.group(sets[at][0]) == self.group(rank) && likeness >= SHARED
            });
            let at = alike.max_by(|a, b| a.1.total_cmp(&b.1)).map_or(sets.len(), |best| best.0);
            if at == MOST_COMPONENTS {
                return None;
            } else if at == sets.len() {
                sets.push(Vec::new());
                sums.push(BTreeMap::new());
            }
            own.iter().for_each(|&(series, ns)| *sums[at].entry(series).or_default() += ns);
            sets[at].push(rank);
        }
        Some(sets)
    }

    /// Divides a set into the ranks that keep to themselves, if there are several such teams.
    pub fn teams(&self, set: &[u32], talk: &Talk) -> Option<(Sets, Signs)> {
        let (teams, have_regions) = self.by_talk(set, talk)?;
        if !(2..=MOST_COMPONENTS).contains(&teams.len()) {
            return None;
        }
        let team_of = |rank: &u32| teams.iter().position(|team| team.binary_search(rank).is_ok());
        let is_between =
            |[a, b]: &[u32; 2]| team_of(a).zip(team_of(b)).is_some_and(|(a, b)| a != b);
        let spans_ns = teams.iter().map(|team| {
            let each = team.iter().map(|&rank| self.total_ns(rank, Kind::Compute));
            each.minmax().into_option().expect("a team has ranks")
        });
        let nodes =
            |team: &[u32]| team.iter().map(|&rank| self.summary.node_of(rank)).counts().len();
        let are_nodes = teams.len() == nodes(set) && teams.iter().all(|team| nodes(team) == 1);
        let signs = Signs {
            are_nodes: are_nodes && !have_regions,
            have_regions,
            differ_in_time: (spans_ns.array_combinations())
                .any(|[a, b]| a.0 > UNLIKE_TIMES * b.1 || b.0 > UNLIKE_TIMES * a.1),
            are_enclosed: set.len() < self.times.len()
                && talk.communicators.iter().any(|members| members == set),
            have_messages: talk.messages.iter().flatten().any(is_between),
        };
        Some((teams, signs))
    }

    /// The teams of one set, and whether each computes in a region of its own.
    fn by_talk(&self, set: &[u32], talk: &Talk) -> Option<(Sets, bool)> {
        let place = |rank: &u32| set.binary_search(rank).ok();
        let (mut linked, mut is_member) = (UnionFind::new(set.len()), vec![false; set.len()]);
        for members in &talk.communicators {
            let own = Vec::from_iter(members.iter().filter_map(place));
            // One that reaches beyond the set couples it to others.
            if own.len() == members.len() && own.len() < set.len() {
                for &at in &own {
                    linked.union(own[0], at);
                    is_member[at] = true;
                }
            }
        }
        let teams_of = |linked: &UnionFind<usize>| {
            let each = set.iter().enumerate().map(|(at, &rank)| (linked.find(at), rank));
            Sets::from_iter(each.into_group_map().into_values().sorted())
        };
        let others = Vec::from_iter(is_member.iter().positions(|is_member| !is_member));
        let has_communicators = others.len() < set.len();
        if has_communicators {
            others.iter().for_each(|&at| _ = linked.union(others[0], at));
            let teams = teams_of(&linked);
            if self.have_own_regions(&teams) {
                return Some((teams, true));
            } else if others.len() > 1 {
                return None;
            }
        }
        // Messages couple models only if their region has none within a team. Otherwise they are of one mesh.
        let by_communicators = linked.clone();
        for pairs in &talk.messages {
            let pairs = pairs.iter().filter_map(|[a, b]| place(a).zip(place(b)));
            if !has_communicators || pairs.clone().any(|(a, b)| by_communicators.equiv(a, b)) {
                pairs.for_each(|(a, b)| _ = linked.union(a, b));
            }
        }
        let teams = teams_of(&linked);
        let lone = teams.iter().filter(|team| team.len() == 1).count();
        (has_communicators || lone == 0).then_some((teams, false))
    }

    fn have_own_regions(&self, teams: &Sets) -> bool {
        let mut owners = BTreeMap::new();
        for (at, team) in teams.iter().enumerate() {
            for (series, _) in team.iter().flat_map(|&rank| self.of_kind(rank, Kind::Compute)) {
                let owner = owners.entry(series).or_insert(Some(at));
                *owner = owner.filter(|&owner| owner == at);
            }
        }
        owners.into_values().flatten().unique().count() == teams.len()
    }
}
