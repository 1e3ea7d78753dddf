//! Transfers that take as long as before, and of which work hides more or less.
//!
//! A rank's time counts every transfer, hidden or not, so such runs have equal sums. But their sums overfill the
//! steps by what is hidden. Where that differs, both runs are replayed without a region's transfers, after all else
//! has been taken back. The difference of the two gains is the price.

use itertools::Itertools;
use ripplecast_wire::{DiffCause, DiffFinding, FindingKind};

use crate::answer::nanos;
use crate::change::Change;
use crate::cut::{self, Cut};
use crate::plan::Price;
use crate::stats::toward_zero;
use crate::summary::{Kind, Role, Series, TraceSummary};
use crate::thresholds::LISTED_SHARE;
use crate::{NEW, OLD, Plan, SIDES, words};

/// So many regions are tried: those with the longest transfers.
const MOST_REGIONS: usize = 4;

/// How much of the mean rank's transfers in a step lies beside its work.
fn hidden_ns(run: &TraceSummary) -> Option<f64> {
    let times = run.series.iter().flat_map(|series| &series.ranks);
    let in_steps = times.filter(|time| run.ranks[time.rank as usize].role == Role::Stepping);
    let spent_ns = in_steps.map(|time| {
        (time.steady_ns + time.delay_ns + time.aside.steady_ns + time.aside.delay_ns) as f64
    });
    let unwaited_ns = run.waiting.as_ref()?.unwaited_ns?;
    Some((spent_ns.sum::<f64>() - unwaited_ns) / run.rank_steps())
}

/// The most that any rank's take in a step.
fn transfers_ns(run: &TraceSummary, series: &Series) -> f64 {
    series.ranks.iter().map(|time| time.steady_ns).max().unwrap_or(0) as f64 / run.step_count()
}

/// Those that may have lost or gained overlap. `others` are all other changes.
pub fn changes(runs: &[TraceSummary; 2], others: &[Change], has_events: [bool; 2]) -> Vec<Change> {
    let least_ns = LISTED_SHARE * runs[OLD].mean_step_ns().min(runs[NEW].mean_step_ns());
    let [Some(old_ns), Some(new_ns)] = runs.each_ref().map(hidden_ns) else { return Vec::new() };
    let can_be_replayed = has_events == [true; 2];
    // Other changes hide and uncover transfers too, and only a replay tells how much.
    let is_alone = || others.iter().all(|change| change.size_ns() < least_ns);
    if (old_ns - new_ns).abs() < least_ns / 2. || !can_be_replayed && !is_alone() {
        return Vec::new();
    }
    let of_transfers = runs[OLD].series.iter().filter(|series| series.kind == Kind::Transfers);
    let each = of_transfers.filter_map(|series| {
        let key = (series.region.clone(), series.kind);
        let both = [series, runs[NEW].series(&key)?];
        let size_ns = transfers_ns(&runs[OLD], both[OLD]).min(transfers_ns(&runs[NEW], both[NEW]));
        let mut change = Change::new(DiffCause::Overlap.into(), &key, &[]);
        if can_be_replayed {
            let all = |series: &Series| series.ranks.iter().map(|time| (time.rank, 1.)).collect();
            change.cuts = both.map(|series| Cut::of_shares(&key, all(series)));
        }
        change.sizes_ns.insert(key, size_ns);
        (size_ns >= least_ns).then_some(change)
    });
    let largest = each.sorted_by(|a, b| b.size_ns().total_cmp(&a.size_ns())).take(MOST_REGIONS);
    if can_be_replayed {
        return largest.collect();
    }
    let all = largest.reduce(|mut all, change| {
        all.absorb(change);
        all
    });
    Vec::from_iter(all.map(|all| Change { unreplayed_ns: old_ns - new_ns, ..all }))
}

/// Replays give both runs the same work only roughly, and what differs shifts ranks against each other. So beside
/// other causes, overlap counts only where it changes most of what the transfers add. It never counts for more than
/// those causes leave of the step's change.
pub fn keep_clear(plan: &Plan, prices: &mut [Price], change_ns: f64) {
    let (own, others): (Vec<_>, Vec<_>) = prices
        .iter_mut()
        .zip(&plan.changes)
        .partition(|(_, change)| change.label.cause == DiffCause::Overlap);
    let others_ns = others.iter().map(|(price, _)| price.step_ns);
    let (mut left_ns, doubt_ns) =
        (change_ns - others_ns.clone().sum::<f64>(), others_ns.map(f64::abs).sum::<f64>());
    for (price, _) in own {
        let [old_ns, new_ns] = price.of_runs_ns;
        let is_clear = price.step_ns.abs() > doubt_ns.min(old_ns.min(new_ns))
            && price.step_ns.abs() < 2. * left_ns * price.step_ns.signum();
        price.step_ns = if is_clear { toward_zero(price.step_ns, left_ns) } else { 0. };
        left_ns -= price.step_ns;
    }
}

/// Its times are what the transfers add to a step of each run.
pub fn finding(plan: &Plan, change: &Change, price: Price) -> DiffFinding {
    let slower = usize::from(price.step_ns > 0.);
    let mut added_ns = price.of_runs_ns;
    if price.unreplayed_ns != 0. {
        added_ns[slower] = change.size_ns().max(price.step_ns.abs());
        added_ns[1 - slower] = added_ns[slower] - price.step_ns.abs();
    }
    let [old_scenario, scenario] =
        SIDES.map(|side| cut::mends(&plan.runs[side], &change.cuts[side]).words());
    let mut finding = DiffFinding {
        kind: FindingKind::Communication,
        old_spent_ns: nanos(added_ns[OLD]),
        new_spent_ns: nanos(added_ns[NEW]),
        spent_change_ns: nanos(added_ns[NEW] - added_ns[OLD]),
        replayed: price.unreplayed_ns == 0.,
        scenario,
        old_scenario,
        ..plan.placed((DiffCause::Overlap, price.step_ns), change.region(), Vec::new())
    };
    finding.text = words::finding(plan, change, &finding);
    finding
}
