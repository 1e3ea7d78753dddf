//! Compute that varies more from step to step makes ranks wait for each other, though no mean has changed.
//!
//! No replay can take it back without every cell of the trace. But once the replays have given each rank the
//! same mean work in both runs, it is what still differs. So it gets what they leave, up to what it can cost.

use itertools::Itertools;
use ripplecast_trace::RankId;
use ripplecast_wire::{DiffCause, DiffFinding};

use crate::answer::nanos;
use crate::factors::{Factors, Pair, PerStep};
use crate::stats::median;
use crate::summary::Kind;
use crate::thresholds::{LISTED_SHARE, MAIN_SHARE};
use crate::{NEW, OLD, Plan, SIDES, words};

/// A standard deviation has changed if it is so many times the other.
const LEAST_RATIO: f64 = 1.5;

#[derive(Debug)]
pub struct Scatter {
    region: String,
    /// Empty if it is that of all.
    ranks: Vec<u32>,
    /// In each run, the mean rank's standard deviation from its peers in a step.
    deviations_ns: [f64; 2],
    /// What the change costs a step if all ranks wait for the slowest after each piece.
    most_ns: f64,
}

impl Scatter {
    /// That of all ranks, or else of those that stand out.
    pub fn of(factors: &Factors) -> Option<Self> {
        let (region, Kind::Compute) = &factors.key else { return None };
        let all = Self::among(region, &factors.pairs.iter().collect_vec());
        let outliers = || factors.pairs.iter().filter(|pair| pair.stands_out).collect_vec();
        all.map(|all| Self { ranks: Vec::new(), ..all })
            .or_else(|| Self::among(region, &outliers()))
    }

    fn among(region: &str, pairs: &[&Pair]) -> Option<Self> {
        let count = pairs.len().max(1) as f64;
        let mean = |of: fn(&PerStep) -> f64| {
            SIDES.map(|side| pairs.iter().map(|pair| of(&pair.times[side])).sum::<f64>() / count)
        };
        let (deviations_ns, means_ns) = (mean(|it| it.deviation_ns), mean(|it| it.steady_ns));
        // A replay that cuts the work cuts its scatter too.
        let least_ns = means_ns[OLD].min(means_ns[NEW]);
        let [old_ns, new_ns] = SIDES.map(|it| deviations_ns[it] * least_ns / means_ns[it].max(1.));
        let pieces = median(pairs.iter().map(|pair| pair.times[NEW].pieces));
        let is_measured = (new_ns > old_ns) == (deviations_ns[NEW] > deviations_ns[OLD]);
        (is_measured && old_ns.max(new_ns) > LEAST_RATIO * old_ns.min(new_ns)).then(|| Self {
            region: region.to_owned(),
            ranks: pairs.iter().filter_map(|it| it.ranks[usize::from(new_ns > old_ns)]).collect(),
            deviations_ns,
            most_ns: (new_ns - old_ns) * (2. * libm::log(count) * pieces).sqrt(),
        })
    }
}

/// Takes what the replays leave of the change of the step.
pub fn finding(plan: &Plan, left_ns: f64) -> Option<DiffFinding> {
    let alike = plan.scatters.iter().filter(|it| (it.most_ns > 0.) == (left_ns > 0.)).collect_vec();
    let most_ns = alike.iter().map(|it| it.most_ns.abs()).sum::<f64>();
    let step_ns = left_ns.clamp(-most_ns, most_ns);
    if plan.runs.iter().all(|run| step_ns.abs() <= LISTED_SHARE * run.mean_step_ns()) {
        return None;
    }
    let region = alike.iter().find(|it| it.most_ns.abs() >= MAIN_SHARE * most_ns);
    let is_of_all = alike.iter().any(|it| it.ranks.is_empty());
    let ranks = alike.iter().flat_map(|it| &it.ranks).filter(|_| !is_of_all).sorted().dedup();
    let ranks = ranks.copied().map(RankId).collect();
    let mut finding =
        plan.placed((DiffCause::Scatter, step_ns), region.map(|it| &*it.region), ranks);
    [finding.old_spent_ns, finding.new_spent_ns] = SIDES
        .map(|side| nanos(alike.iter().map(|it| it.deviations_ns[side]).fold(0., libm::hypot)));
    finding.spent_change_ns = finding.new_spent_ns - finding.old_spent_ns;
    finding.text = words::scatter(plan, &finding);
    Some(finding)
}
