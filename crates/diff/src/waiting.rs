//! Calls that make ranks wait for each other, such as barriers, cost more than their own time.
//!
//! A replay can shorten such a call, but keeps its order. Once the replays have given both runs the same work,
//! the order is what still differs. So added calls get what the replays leave, up to the waiting that they brought.

use std::collections::BTreeMap;

use ripplecast_wire::DiffCause;

use crate::change::Change;
use crate::factors::factor;
use crate::summary::{Kind, TraceSummary};
use crate::thresholds::LEAST_COUNT_SHARE;
use crate::{NEW, OLD};

/// How much longer the mean rank waits in a step of NEW, in each region where the run that waits longer has more
/// calls that can wait.
#[derive(Debug, Default)]
pub struct AddedWaits {
    regions_ns: BTreeMap<String, f64>,
    /// The same in all regions. A barrier that empties a pipeline makes its ranks wait again while that fills.
    all_ns: f64,
}

/// The mean rank's calls in a step that wait for another rank.
fn waiting_calls(run: &TraceSummary, region: &str) -> f64 {
    let times = run.series(&(region.to_owned(), Kind::Transfers)).map_or(&[][..], |it| &it.ranks);
    times.iter().map(|time| time.weighed_pieces()).sum::<f64>() / run.rank_steps()
}

impl AddedWaits {
    pub fn new(runs: &[TraceSummary; 2]) -> Self {
        let [Some(old), Some(new)] = runs.each_ref().map(|run| run.waiting.as_ref()) else {
            return Self::default();
        };
        if runs[OLD].ranks.len() != runs[NEW].ranks.len() {
            return Self::default();
        }
        let regions = old.regions_ns.keys().chain(new.regions_ns.keys());
        let each = regions.filter_map(|region| {
            let [old_ns, new_ns] = [(old, OLD), (new, NEW)].map(|(waiting, side)| {
                waiting.regions_ns.get(region).map_or(0., |&ns| ns as f64) / runs[side].rank_steps()
            });
            let more = factor(runs.each_ref().map(|run| waiting_calls(run, region)));
            let has_more = more * (new_ns - old_ns).signum() > LEAST_COUNT_SHARE;
            has_more.then(|| (region.clone(), new_ns - old_ns))
        });
        let [old_ns, new_ns] = [(old, OLD), (new, NEW)].map(|(waiting, side)| {
            waiting.regions_ns.values().map(|&ns| ns as f64).sum::<f64>() / runs[side].rank_steps()
        });
        Self { regions_ns: each.collect(), all_ns: new_ns - old_ns }
    }

    /// Each region's goes to the largest change of its calls that has the same direction.
    pub fn hand_to(self, changes: &mut [Change]) {
        for (region, ns) in self.regions_ns {
            let is_of_calls = |change: &&mut Change| {
                let has_calls =
                    change.sizes_ns.keys().any(|key| key.1.is_call() && key.0 == region);
                let direction = change.ranks[usize::from(ns > 0.)].values().sum::<f64>();
                has_calls && !change.label.is_waiting && direction * ns > 0.
            };
            let own = changes.iter_mut().filter(is_of_calls);
            if let Some(change) = own.max_by(|a, b| a.size_ns().total_cmp(&b.size_ns())) {
                let is_wider = change.label.cause == DiffCause::Iterations && self.all_ns / ns > 1.;
                change.unreplayed_ns += if is_wider { self.all_ns } else { ns };
            }
        }
    }
}
