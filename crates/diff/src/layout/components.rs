//! Finds a coupled job's components, and the same ones in its other recordings.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::words::counted;

use crate::summary::{Kind, Role, Steps, TraceSummary};

/// More are no coupled models, but ranks that each do something else.
const MOST_COMPONENTS: usize = 16;
/// Ranks are of one component if so much of the time of one lies in regions that the other has too.
const SHARED: f64 = 0.5;
/// Steps that were found are of another loop if they have so many times the pieces of work.
const UNLIKE_PIECES: f64 = 3.;

/// Time by region.
#[derive(Clone, Debug, Default)]
struct Profile(BTreeMap<String, f64>);

/// The share of some time that lies in regions for which `has` holds. Of no time, it is all.
fn share_in<R>(times: impl Iterator<Item = (R, f64)>, has: impl Fn(&R) -> bool) -> f64 {
    let (shared_ns, all_ns) = times.fold((0., 0.), |(shared, all), (region, ns)| {
        (shared + if has(&region) { ns } else { 0. }, all + ns)
    });
    if all_ns > 0. { shared_ns / all_ns } else { 1. }
}

impl Profile {
    fn likeness(&self, other: &Self) -> f64 {
        let share = |own: &Self, other: &Self| {
            share_in(own.0.iter().map(|(region, &ns)| (region, ns)), |it| other.0.contains_key(*it))
        };
        share(self, other).min(share(other, self))
    }
}

/// The ranks that run one model, in one recording.
#[derive(Clone, Debug)]
pub(super) struct Component {
    /// Ascending.
    pub ranks: Vec<u32>,
    profile: Profile,
    group: u32,
    /// The steps of its group, which may have none, and their whole length.
    pub steps: usize,
    pub steps_ns: f64,
    /// In all its steps: the compute of its busiest rank, and the mean rank's calls and transfers.
    pub compute_ns: f64,
    pub calls_ns: f64,
    /// The pieces of compute of its mean rank.
    pieces: f64,
}

/// What `layout` needs of one recording.
#[derive(Clone, Debug)]
pub struct Recording {
    pub(super) trace: String,
    pub(super) total_ns: i64,
    pub(super) components: Vec<Component>,
    steps_are_found: bool,
}

#[derive(Clone, Default)]
struct RankTimes {
    /// By its series' index.
    compute: Vec<(usize, f64)>,
    calls_ns: f64,
    pieces: u64,
}

impl Recording {
    /// Ranks are of one component if they step together, and compute mostly in the same regions.
    pub fn new(trace: String, summary: &TraceSummary) -> Result<Self, String> {
        let mut ranks = vec![RankTimes::default(); summary.ranks.len()];
        for (at, series) in summary.series.iter().enumerate() {
            for time in series.ranks.iter().filter(|it| it.pieces > 0) {
                let (own, ns) = (&mut ranks[time.rank as usize], time.steady_ns as f64);
                match series.kind {
                    Kind::Compute => {
                        own.compute.push((at, ns));
                        own.pieces += time.pieces;
                    }
                    Kind::Calls | Kind::Transfers => own.calls_ns += ns,
                    _ => {}
                }
            }
        }
        let (mut components, mut sums) =
            (Vec::<Component>::new(), Vec::<BTreeMap<usize, f64>>::new());
        for (rank, own) in (0..).zip(&ranks) {
            let group = summary.groups.of_ranks.get(rank as usize).copied().unwrap_or(0);
            let likeness = |sum: &BTreeMap<usize, f64>| {
                let has =
                    |series: &usize| own.compute.binary_search_by_key(series, |it| it.0).is_ok();
                let of_sum = share_in(sum.iter().map(|(&series, &ns)| (series, ns)), has);
                let of_own = share_in(own.compute.iter().copied(), |it| sum.contains_key(it));
                // A first rank may have a duty besides, such as output.
                if own.compute.is_empty() == sum.is_empty() { of_sum.max(of_own) } else { 0. }
            };
            let alike = sums.iter().map(likeness).enumerate();
            let alike =
                alike.filter(|&(at, likeness)| components[at].group == group && likeness >= SHARED);
            let at = alike.max_by(|a, b| a.1.total_cmp(&b.1)).map_or(components.len(), |it| it.0);
            if at == MOST_COMPONENTS {
                return Err(format!(
                    "{trace} has over {MOST_COMPONENTS} sets of ranks that compute in other regions"
                ));
            } else if at == components.len() {
                components.push(Component::new(summary, rank, group));
                sums.push(BTreeMap::new());
            }
            own.compute.iter().for_each(|&(series, ns)| *sums[at].entry(series).or_default() += ns);
            let component = &mut components[at];
            component.ranks.push(rank);
            component.compute_ns =
                component.compute_ns.max(own.compute.iter().map(|it| it.1).sum());
            component.calls_ns += own.calls_ns;
            component.pieces += own.pieces as f64;
        }
        for (own, sum) in components.iter_mut().zip(sums) {
            let count = own.ranks.len() as f64;
            (own.calls_ns, own.pieces) = (own.calls_ns / count, own.pieces / count);
            own.profile
                .0
                .extend(sum.into_iter().map(|(at, ns)| (summary.series[at].region.clone(), ns)));
        }
        Ok(Self {
            trace,
            total_ns: summary.total_ns,
            components,
            steps_are_found: summary.steps == Steps::Found,
        })
    }

    pub(super) fn split(&self) -> Vec<u32> {
        self.components.iter().map(|it| it.ranks.len() as u32).collect()
    }

    /// For each component: the outermost region that only it has, on the way to where it computes most.
    pub(super) fn names(&self) -> Vec<String> {
        let name = |(at, own): (usize, &Component)| {
            let others = self.components.iter().enumerate().filter(|it| it.0 != at);
            let paths = Vec::from_iter(others.flat_map(|it| it.1.profile.0.keys()));
            let is_own = |start: &&str| {
                let has = |path: &&String| {
                    path.strip_prefix(*start).is_some_and(|it| it.is_empty() || it.starts_with('/'))
                };
                !start.is_empty() && !paths.iter().any(has)
            };
            let mut regions = own.profile.0.iter().sorted_by(|a, b| b.1.total_cmp(a.1));
            let start = regions.find_map(|(path, _)| {
                let ends = path.match_indices('/').map(|it| it.0).chain([path.len()]);
                ends.map(|end| &path[..end]).find(is_own)
            });
            let name = start.and_then(|it| it.rsplit('/').next());
            name.map_or_else(|| format!("component {}", at + 1), str::to_owned)
        };
        self.components.iter().enumerate().map(name).collect()
    }

    /// Such as "ocean (8 ranks), air (16 ranks)".
    pub(super) fn in_words(&self) -> String {
        let each = self.names().into_iter().zip(self.split());
        each.map(|(name, ranks)| format!("{name} ({})", counted(ranks, "rank"))).join(", ")
    }

    /// Puts its components in the order of the `first` recording's, and makes its times those of as many steps.
    pub(super) fn align(&mut self, first: &Self) -> Result<(), String> {
        let unlike = format!(
            "{} has {}, and {} has {}; give recordings of one job, made with the same tracer",
            first.trace,
            first.in_words(),
            self.trace,
            self.in_words()
        );
        let mut left = std::mem::take(&mut self.components);
        for wanted in &first.components {
            let likeness = left.iter().map(|it| it.profile.likeness(&wanted.profile)).enumerate();
            // Members of an ensemble are all alike, and go by their order.
            let best = likeness
                .rev()
                .max_by_key(|it| (it.1 * 10.).round() as u32)
                .filter(|it| it.1 >= SHARED);
            self.components.push(left.remove(best.ok_or(&unlike)?.0));
        }
        if !left.is_empty() {
            return Err(unlike);
        }
        let both = || self.components.iter().zip(&first.components);
        let stepping = both().filter(|(own, wanted)| own.steps > 0 && wanted.steps > 0);
        let ratios = Vec::from_iter(
            stepping.clone().map(|(own, wanted)| wanted.steps as f64 / own.steps as f64),
        );
        let is_unlike = |((own, wanted), ratio): ((&Component, &Component), &f64)| {
            let pieces = (ratio * own.pieces + 1.) / (wanted.pieces + 1.);
            (self.steps_are_found || first.steps_are_found)
                && pieces.max(1. / pieces) >= UNLIKE_PIECES
        };
        let has_stepless = both().any(|(own, wanted)| (own.steps == 0) != (wanted.steps == 0));
        if has_stepless || stepping.zip(&ratios).any(is_unlike) {
            return Err(format!(
                "the steps of {} and {} are of different loops; give both the same with `ripplecast restep TRACE \
                 --name NAME` and --step-count or --step-region",
                first.trace, self.trace
            ));
        }
        // Ranks without steps serve those of the others.
        let of_job = ratios.first().copied().unwrap_or(1.);
        for (own, wanted) in self.components.iter_mut().zip(&first.components) {
            let ratio =
                if own.steps == 0 { of_job } else { wanted.steps as f64 / own.steps as f64 };
            [&mut own.compute_ns, &mut own.calls_ns, &mut own.steps_ns]
                .into_iter()
                .for_each(|ns| *ns *= ratio);
        }
        if let Some((own, wanted)) =
            self.components.iter().zip(&first.components).find(|it| it.0.steps > 0)
        {
            self.total_ns = first.total_ns + (own.steps_ns - wanted.steps_ns) as i64;
        }
        Ok(())
    }
}

impl Component {
    fn new(summary: &TraceSummary, first_rank: u32, group: u32) -> Self {
        let has_steps = summary.ranks[first_rank as usize].role == Role::Stepping;
        let steps_ns = summary.groups.steps_ns.get(group as usize).unwrap_or(&summary.steps_ns);
        let steps_ns = if has_steps { &steps_ns[..] } else { &[] };
        let (ranks, profile, compute_ns, calls_ns, pieces) = Default::default();
        let (steps, steps_ns) = (steps_ns.len(), steps_ns.iter().sum::<i64>() as f64);
        Self { ranks, profile, group, steps, steps_ns, compute_ns, calls_ns, pieces }
    }
}
