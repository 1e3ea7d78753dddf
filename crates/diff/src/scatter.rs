//! Compute that varies more from step to step makes ranks wait for each other, though no mean has changed.
//!
//! No replay can take it back without every cell of the trace. But once the replays have given each rank the
//! same mean work in both runs, it is what still differs. So it gets what they leave, up to what it can cost.

use ripplecast_trace::words::time;
use ripplecast_wire::{DiffCause, DiffFinding, FindingKind};

use crate::answer::nanos;
use crate::factors::Factors;
use crate::stats::median;
use crate::summary::{Kind, TraceSummary};
use crate::thresholds::{LISTED_SHARE, MAIN_SHARE};
use crate::{NEW, OLD, SIDES};

/// A standard deviation has changed if it is so many times the other.
const LEAST_RATIO: f64 = 1.5;

#[derive(Debug)]
pub struct Scatter {
    region: String,
    /// In each run, the mean rank's standard deviation from its peers in a step.
    deviations_ns: [f64; 2],
    /// What the change costs a step if all ranks wait for the slowest after each piece.
    most_ns: f64,
}

impl Scatter {
    pub fn of(factors: &Factors) -> Option<Self> {
        let ranks = factors.pairs.len() as f64;
        let [old_ns, new_ns] = SIDES.map(|side| {
            factors.pairs.iter().map(|pair| pair.times[side].deviation_ns).sum::<f64>() / ranks
        });
        let pieces = median(factors.pairs.iter().map(|pair| pair.times[NEW].pieces));
        let most_ns = (new_ns - old_ns) * (2. * libm::log(ranks) * pieces).sqrt();
        (factors.key.1 == Kind::Compute && old_ns.max(new_ns) > LEAST_RATIO * old_ns.min(new_ns))
            .then(|| Self {
                region: factors.key.0.clone(),
                deviations_ns: [old_ns, new_ns],
                most_ns,
            })
    }
}

/// Takes what the replays leave of the change of the step.
pub fn finding(all: &[Scatter], runs: &[TraceSummary; 2], left_ns: f64) -> Option<DiffFinding> {
    let alike = Vec::from_iter(all.iter().filter(|it| (it.most_ns > 0.) == (left_ns > 0.)));
    let most_ns = alike.iter().map(|it| it.most_ns.abs()).sum::<f64>();
    let step_ns = left_ns.clamp(-most_ns, most_ns);
    if step_ns.abs() <= LISTED_SHARE * runs[OLD].mean_step_ns().min(runs[NEW].mean_step_ns()) {
        return None;
    }
    let main = alike.iter().find(|it| it.most_ns.abs() >= MAIN_SHARE * most_ns);
    let region_path = main.map(|it| it.region.clone()).filter(|path| !path.is_empty());
    let region = region_path.as_ref().and_then(|path| path.rsplit('/').next()).map(str::to_owned);
    let [old_spent_ns, new_spent_ns] = SIDES
        .map(|side| nanos(alike.iter().map(|it| it.deviations_ns[side]).fold(0., libm::hypot)));
    let text = format!(
        "compute{} varied {} from step to step: by {} against {}",
        region.as_ref().map_or(String::new(), |name| format!(" in {name}")),
        if step_ns > 0. { "more" } else { "less" },
        time(new_spent_ns),
        time(old_spent_ns)
    );
    Some(DiffFinding {
        cause: DiffCause::Scatter,
        kind: FindingKind::Imbalance,
        text,
        ranks: Vec::new(),
        nodes: Vec::new(),
        hosts: Vec::new(),
        region,
        region_path,
        gain_ns: nanos(step_ns * runs[NEW].step_count()),
        step_ns: nanos(step_ns),
        old_spent_ns,
        new_spent_ns,
        replayed: false,
        scenario: Vec::new(),
        old_scenario: Vec::new(),
    })
}
