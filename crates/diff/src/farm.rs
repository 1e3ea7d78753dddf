//! A farm's workers take over each other's tasks, so they end within one task of each other.
//!
//! A replay keeps who did which task. So what some workers lose is taken off all of them alike, and who
//! happened to get the last task is no change.

use crate::factors::{Pair, PerStep, factor};
use crate::stats::toward_zero;
use crate::{OLD, SIDES};

/// Sets the workers' factors for their shares of the tasks.
pub fn share_out(pairs: &mut [Pair]) {
    let workers = || pairs.iter().filter(|pair| pair.is_in_both());
    let sum = |of: &dyn Fn(&Pair) -> f64| workers().map(of).sum::<f64>();
    let most = |of: &dyn Fn(&Pair) -> f64| workers().map(of).fold(0., f64::max);
    let busy_ns = |pair: &Pair| pair.times.map(PerStep::all_ns);
    let longest_ns = SIDES.map(|side| most(&|pair| busy_ns(pair)[side]));
    let task_ns = SIDES.map(|side| most(&|it| it.times[side].steady_ns / it.times[side].pieces));
    let tasks = |pair: &Pair| pair.times[OLD].pieces;
    let lost_throughput = factor([sum(&|pair| tasks(pair) * libm::exp(-pair.own)), sum(&tasks)])
        + sum(&Pair::delay_ns) / sum(&|pair| pair.times[OLD].steady_ns).max(1.);
    let rounding = SIDES.map(|side| task_ns[side] / longest_ns[side]).iter().sum::<f64>();
    let all = factor(longest_ns);
    for pair in pairs.iter_mut().filter(|pair| pair.is_in_both()) {
        let busy = factor(busy_ns(pair));
        if (busy - all).abs() <= rounding {
            let beyond = all - pair.count - pair.shared - lost_throughput;
            // The last tasks may double what a change takes of the farm's throughput.
            let of_last_tasks = toward_zero(beyond.clamp(-rounding, rounding), lost_throughput);
            (pair.dealt, pair.ends_with_others) =
                (lost_throughput + of_last_tasks - pair.own, true);
        } else if !pair.stands_out {
            pair.own += std::mem::take(&mut pair.dealt);
        }
    }
}
