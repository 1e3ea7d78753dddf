//! A coupled job's components, and the same ones in its other recordings.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::counted;
use ripplecast_wire::Talk;

use super::faults::{Delay, SlowNodes, delays, most_delayed};
use super::ranks::{MOST_COMPONENTS, Ranks, SHARED, Sets, share_in};
use super::times::{Times, in_steps_of};
use crate::summary::{Kind, Role, Steps, TraceSummary};

/// Steps that were found are of another loop if they have so many times the pieces of work.
const UNLIKE_PIECES: f64 = 3.;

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
    pieces: f64,
    has_several_nodes: bool,
    times: Times,
    /// With the times of the other ranks.
    pub slow: Option<(SlowNodes, Times)>,
    /// Whether its slow nodes are taken for a fault, and not for a heavy part of its work.
    is_mended: bool,
}

/// What `layout` needs of one recording.
#[derive(Clone, Debug)]
pub struct Recording {
    pub(super) trace: String,
    pub(super) total_ns: i64,
    /// The part of that which is start-up and shut-down.
    pub(super) outside_ns: i64,
    pub(super) components: Vec<Component>,
    /// If some of those have ranks that keep to themselves: all so divided, and whether they surely are models.
    finer: Option<(Vec<Component>, bool)>,
    pub(super) steps: Steps,
    pub(super) delays: Vec<Delay>,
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
    pub fn new(trace: String, summary: &TraceSummary, talk: &Talk) -> Result<Self, String> {
        let ranks = Ranks::new(summary);
        let sets = ranks.by_regions().ok_or_else(|| {
            format!(
                "{trace} has over {MOST_COMPONENTS} sets of ranks that compute in other regions"
            )
        })?;
        let components = |sets: &Sets| sets.iter().map(|set| Component::new(&ranks, set)).collect();
        let (finer, is_sure) = ranks.by_talk(&sets, talk);
        Ok(Self {
            trace,
            total_ns: summary.total_ns,
            outside_ns: (summary.total_ns - summary.steps_ns.iter().sum::<i64>()).max(0),
            components: components(&sets),
            finer: (finer.len() > sets.len()).then(|| (components(&finer), is_sure)),
            steps: summary.steps,
            delays: delays(&ranks),
            most_delayed: most_delayed(&ranks),
        })
    }

    pub(super) fn split(&self) -> Vec<u32> {
        self.components.iter().map(|it| it.ranks.len() as u32).collect()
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

    /// Gives all recordings the components of the first, in its order.
    pub(super) fn agree(all: &mut [Self]) -> Result<(), String> {
        let count = |own: &Self| own.finer.as_ref().map_or(&own.components, |it| &it.0).len();
        let is_sure = all.iter().any(|own| own.finer.as_ref().is_some_and(|finer| finer.1));
        let are_unlike = !all.iter().map(|own| own.components.len()).all_equal();
        if (is_sure || are_unlike) && all.iter().map(count).all_equal() {
            for own in all.iter_mut() {
                own.finer.take().into_iter().for_each(|finer| own.components = finer.0);
            }
        }
        let (first, others) = all.split_first_mut().expect("there are recordings");
        others.iter_mut().try_for_each(|other| other.align(first))?;
        // A heavy part of the work would be there in every recording.
        for at in 0..first.components.len() {
            let is_even = |own: &Component| own.has_several_nodes && own.slow.is_none();
            let is_mended = all.iter().any(|own| is_even(&own.components[at]));
            all.iter_mut().for_each(|own| own.components[at].is_mended = is_mended);
        }
        Ok(())
    }

    /// Puts its components in the order of the `first` recording's, and makes its length that of as many steps.
    fn align(&mut self, first: &Self) -> Result<(), String> {
        let unlike = format!(
            "{} has {}, and {} has {}; give recordings of one job, made with the same tracer. If they \
             are, mark each model's work with a region of its own",
            first.trace,
            first.in_words(),
            self.trace,
            self.in_words()
        );
        let mut left = std::mem::take(&mut self.components);
        let alike = Vec::from_iter(first.components.iter().map(|wanted| {
            let likeness = left.iter().map(|own| own.likeness(wanted)).enumerate();
            // Members of an ensemble are all alike, and go by their order.
            let best = likeness.rev().max_by_key(|it| (it.1 * 10.).round() as u32);
            best.filter(|it| it.1 >= SHARED).map(|it| left.remove(it.0))
        }));
        // On one rank a model skips calls, and the recorder names work after the next call.
        let unpaired = alike.iter().filter(|own| own.is_none()).count();
        if left.len() != unpaired || unpaired == alike.len() {
            return Err(unlike);
        }
        let mut left = left.into_iter();
        self.components = alike.into_iter().filter_map(|own| own.or_else(|| left.next())).collect();
        let both = || self.components.iter().zip(&first.components);
        let is_unlike = |(own, wanted): (&Component, &Component)| {
            let ratio = wanted.steps_ns.len() as f64 / own.steps_ns.len() as f64;
            let pieces = (ratio * own.pieces + 1.) / (wanted.pieces + 1.);
            own.steps_ns.is_empty() != wanted.steps_ns.is_empty()
                || [self.steps, first.steps].contains(&Steps::Found)
                    && !own.steps_ns.is_empty()
                    && pieces.max(1. / pieces) >= UNLIKE_PIECES
        };
        if both().any(is_unlike) {
            return Err(format!(
                "the steps of {} and {} are of different loops; give both the same with `ripplecast restep TRACE \
                 --name NAME` and --step-count or --step-region",
                first.trace, self.trace
            ));
        }
        if let Some((own, wanted)) = both().find(|pair| !pair.0.steps_ns.is_empty()) {
            let own_ns: f64 = in_steps_of(&wanted.steps_ns, &own.steps_ns).iter().flatten().sum();
            self.total_ns = first.total_ns + (own_ns - wanted.steps_ns.iter().sum::<f64>()) as i64;
        }
        Ok(())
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
            slow,
            is_mended: false,
        }
    }

    /// Its slow nodes, if they are taken out.
    pub fn mended(&self) -> Option<&SlowNodes> {
        self.slow.as_ref().filter(|_| self.is_mended).map(|slow| &slow.0)
    }

    pub fn times(&self) -> &Times {
        self.slow.as_ref().filter(|_| self.is_mended).map_or(&self.times, |slow| &slow.1)
    }

    /// Its mean rank's compute in a region.
    pub fn mean_ns(&self, path: &str) -> f64 {
        self.profile.get(path).map_or(0., |ns| ns / self.ranks.len() as f64)
    }

    fn likeness(&self, other: &Self) -> f64 {
        let share = |own: &Self, other: &Self| {
            let times = own.profile.iter().map(|(region, &ns)| (region, ns));
            share_in(times, |region| other.profile.contains_key(*region))
        };
        share(self, other).min(share(other, self))
    }
}
