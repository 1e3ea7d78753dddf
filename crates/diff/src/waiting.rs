//! Calls that make ranks wait for each other, such as barriers, cost more than their own time.
//!
//! A replay can shorten such a call, but keeps its order. Once the replays have given both runs the same work,
//! the order is what still differs. So added calls get what the replays leave, up to the waiting that they brought.

use std::collections::BTreeMap;

use crate::change::Change;
use crate::factors::factor;
use crate::summary::{Kind, TraceSummary};
use crate::thresholds::LEAST_COUNT_SHARE;
use crate::{NEW, OLD};

/// By region: how much longer the mean rank waits in a step of NEW, if the run that waits longer there has more
/// calls that can wait.
#[derive(Debug, Default)]
pub struct AddedWaits(BTreeMap<String, f64>);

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
        Self(each.collect())
    }

    /// Each region's goes to the largest change of its calls that has the same direction.
    pub fn hand_to(self, changes: &mut [Change]) {
        for (region, ns) in self.0 {
            let is_of_calls = |change: &&mut Change| {
                let has_calls =
                    change.sizes_ns.keys().any(|key| key.1.is_call() && key.0 == region);
                let direction = change.ranks[usize::from(ns > 0.)].values().sum::<f64>();
                has_calls && !change.label.is_waiting && direction * ns > 0.
            };
            let own = changes.iter_mut().filter(is_of_calls);
            if let Some(change) = own.max_by(|a, b| a.size_ns().total_cmp(&b.size_ns())) {
                change.unreplayed_ns += ns;
            }
        }
    }
}
