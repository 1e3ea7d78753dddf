//! A coupled job's components in one recording.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::counted;
use ripplecast_wire::Talk;

use super::delays::{Spells, most_delayed};
use super::ranks::{MOST_COMPONENTS, Ranks, Signs, share_in};
use super::slow_nodes::{SlowNodes, Verdict};
use super::times::Times;
use crate::summary::{Kind, Role, Steps, TraceSummary};

/// The ranks that run one model, in one recording.
#[derive(Clone, Debug)]
pub(super) struct Component {
    /// Ascending.
    pub ranks: Vec<u32>,
    /// All its ranks' compute, by region.
    pub profile: BTreeMap<String, f64>,
    /// The lengths of its group's steps, which may be none, and the number of the first.
    pub steps_ns: Vec<f64>,
    pub first_step: Option<u32>,
    /// The pieces of compute of its mean rank.
    pub pieces: f64,
    pub has_several_nodes: bool,
    /// Each rank's, the longest first.
    pub compute_ns: Vec<f64>,
    times: Times,
    pub spells: Spells,
    /// With the times of the other ranks.
    pub slow: Option<(SlowNodes, Times)>,
    pub verdict: Verdict,
    pub teams: Option<Teams>,
}

/// The ranks of a component that keep to themselves.
#[derive(Clone, Debug)]
pub(super) struct Teams {
    pub all: Vec<Component>,
    pub signs: Signs,
}

/// What `layout` needs of one recording.
#[derive(Clone, Debug)]
pub struct Recording {
    pub(super) trace: String,
    pub(super) total_ns: i64,
    /// The part of that which is start-up and shut-down.
    pub(super) outside_ns: i64,
    pub(super) components: Vec<Component>,
    /// As it was recorded.
    pub(super) steps_ns: f64,
    pub(super) steps: Steps,
    pub(super) talk: Talk,
    pub(super) most_delayed: Option<(u32, Nanos)>,
}

/// The outermost region that none of the `others` lies in, on the way to where most of some time is spent.
pub(super) fn name_in<'a>(
    times: impl Iterator<Item = (&'a String, &'a f64)>,
    others: impl Iterator<Item = &'a String> + Clone,
) -> Option<String> {
    let is_own = |start: &&str| {
        let has = |path: &String| {
            path.strip_prefix(*start).is_some_and(|it| it.is_empty() || it.starts_with('/'))
        };
        !start.is_empty() && !others.clone().any(has)
    };
    let start = times.sorted_by(|a, b| b.1.total_cmp(a.1)).find_map(|(path, _)| {
        let ends = path.match_indices('/').map(|it| it.0).chain([path.len()]);
        ends.map(|end| &path[..end]).find(is_own)
    });
    start?.rsplit('/').next().map(str::to_owned)
}

impl Recording {
    /// `talk` is empty if the trace's events have expired.
    pub fn new(trace: String, summary: &TraceSummary, talk: Talk) -> Result<Self, String> {
        let ranks = Ranks::new(summary);
        let sets = ranks.by_regions().ok_or_else(|| {
            format!(
                "{trace} has over {MOST_COMPONENTS} sets of ranks that compute in other regions"
            )
        })?;
        let component = |set: &Vec<u32>| {
            let teams = ranks.teams(set, &talk).map(|(teams, signs)| Teams {
                all: teams.iter().map(|team| Component::new(&ranks, team)).collect(),
                signs,
            });
            Component { teams, ..Component::new(&ranks, set) }
        };
        let steps_ns = summary.steps_ns.iter().sum::<i64>();
        Ok(Self {
            trace,
            total_ns: summary.total_ns,
            outside_ns: (summary.total_ns - steps_ns).max(0),
            components: sets.iter().map(component).collect(),
            steps_ns: steps_ns as f64,
            steps: summary.steps,
            talk,
            most_delayed: most_delayed(&ranks),
        })
    }

    pub(super) fn split(&self) -> Vec<u32> {
        self.components.iter().map(|it| it.ranks.len() as u32).collect()
    }

    pub(super) fn component_of(&self, rank: u32) -> usize {
        let has = |own: &Component| own.ranks.binary_search(&rank).is_ok();
        self.components.iter().position(has).expect("every rank has a component")
    }

    pub(super) fn names(&self) -> Vec<String> {
        let name = |(at, own): (usize, &Component)| {
            let others = self.components.iter().enumerate().filter(move |other| other.0 != at);
            name_in(own.profile.iter(), others.flat_map(|other| other.1.profile.keys()))
                .unwrap_or_else(|| format!("component {}", at + 1))
        };
        self.components.iter().enumerate().map(name).collect()
    }

    /// Such as "ocean (8 ranks), air (16 ranks)".
    pub(super) fn in_words(&self) -> String {
        let each = self.names().into_iter().zip(self.split());
        each.map(|(name, ranks)| format!("{name} ({})", counted(ranks, "rank"))).join(", ")
    }
}

impl Component {
    fn new(ranks: &Ranks, members: &[u32]) -> Self {
        let (summary, first) = (ranks.summary, members[0]);
        let has_steps = summary.ranks[first as usize].role == Role::Stepping;
        let of_group = summary.groups.steps_ns.get(ranks.group(first)).unwrap_or(&summary.steps_ns);
        let steps_ns = if has_steps { &of_group[..] } else { &[] };
        let numbers =
            Some(summary.step_numbers_of(first)).filter(|all| all.len() == steps_ns.len());
        // Ranks without steps serve those of the others.
        let count = if has_steps { steps_ns.len() } else { summary.steps_ns.len() };
        let times = |members: &[u32]| Times::new(ranks, members, (numbers.unwrap_or(&[]), count));
        let (mut sums, mut pieces) = (BTreeMap::<usize, f64>::new(), 0);
        for &rank in members {
            for (series, ns) in ranks.of_kind(rank, Kind::Compute) {
                *sums.entry(series).or_default() += ns;
                pieces += summary.series[series].of(rank).map_or(0, |time| time.pieces);
            }
        }
        let slow = SlowNodes::among(ranks, members).map(|slow| {
            let sound = members.iter().filter(|rank| slow.ranks.binary_search(rank).is_err());
            let sound = times(&sound.copied().collect_vec());
            (slow, sound)
        });
        Self {
            ranks: members.to_vec(),
            profile: sums
                .into_iter()
                .map(|(at, ns)| (summary.series[at].region.clone(), ns))
                .collect(),
            steps_ns: steps_ns.iter().map(|&ns| ns as f64).collect(),
            first_step: steps_ns.first().map(|_| numbers.map_or(0, |all| all[0])),
            pieces: pieces as f64 / members.len() as f64,
            has_several_nodes: !members.iter().map(|&rank| summary.node_of(rank)).all_equal(),
            times: times(members),
            compute_ns: (members.iter().map(|&rank| ranks.total_ns(rank, Kind::Compute).max(1.)))
                .sorted_by(|a, b| b.total_cmp(a))
                .collect(),
            spells: Spells::new(ranks, members),
            slow,
            verdict: Verdict::Open,
            teams: None,
        }
    }

    /// Its slow nodes, if they are taken out.
    pub fn mended(&self) -> Option<&SlowNodes> {
        self.slow.as_ref().filter(|_| self.verdict == Verdict::Fault).map(|slow| &slow.0)
    }

    pub fn times(&self) -> &Times {
        self.slow
            .as_ref()
            .filter(|_| self.verdict == Verdict::Fault)
            .map_or(&self.times, |slow| &slow.1)
    }

    /// Its mean rank's compute in a region.
    pub fn mean_ns(&self, path: &str) -> f64 {
        self.profile.get(path).map_or(0., |ns| ns / self.ranks.len() as f64)
    }

    pub fn likeness(&self, other: &Self) -> f64 {
        let share = |own: &Self, other: &Self| {
            let times = own.profile.iter().map(|(region, &ns)| (region, ns));
            share_in(times, |region| other.profile.contains_key(*region))
        };
        share(self, other).min(share(other, self))
    }
}
