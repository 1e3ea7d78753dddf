//! Says in which regions a turn lost its time. To take that off the others would gain nothing before a halo or a sum.

use std::collections::BTreeMap;

use ripplecast_sim::loss::Load;
use ripplecast_tile::RegionId;

use super::cells::ratio;
use super::thresholds::ONE_REGION;

/// For each region, the time that a turn's ranks spent in it, and how much of that lies above their pace.
#[derive(Default)]
pub(super) struct Rises(BTreeMap<RegionId, [f64; 2]>);

/// By region, a rank's time and its median peer's.
fn sums_ns(loads: &[Load]) -> BTreeMap<RegionId, [f64; 2]> {
    let mut sums = BTreeMap::<_, [f64; 2]>::new();
    for load in loads {
        let [spent_ns, median_ns] = sums.entry(load.column.region).or_default();
        *spent_ns += load.spent.ns as f64;
        *median_ns += load.median.ns as f64;
    }
    sums
}

impl Rises {
    /// Takes one rank's loads. Its pace is the one that it kept `beside` the turn, or else its median peer's.
    pub fn add(&mut self, within: &[Load], beside: &[Load]) {
        let beside = sums_ns(beside);
        for (region, [spent_ns, median_ns]) in sums_ns(within) {
            let sound_ns = match beside.get(&region) {
                // Work that only this rank has is not in a turn.
                Some(&[_, 0.]) => spent_ns,
                Some(&[own_ns, theirs_ns]) => median_ns * ratio(own_ns, theirs_ns),
                None => median_ns,
            };
            let [all_ns, above_ns] = self.0.entry(region).or_default();
            *all_ns += spent_ns;
            *above_ns += spent_ns - sound_ns;
        }
    }

    /// The regions that have nearly all of the loss, with their share of the time. `None` if it is all over the steps.
    pub fn regions(&self) -> Option<(Vec<RegionId>, f64)> {
        let sum = |all: &BTreeMap<_, [f64; 2]>| {
            [0, 1].map(|at| all.values().map(|it| it[at]).sum::<f64>())
        };
        let ([all_ns, lost_ns], mut risen) = (sum(&self.0), self.0.clone());
        // Each is nearer to the rise of the whole steps than to none.
        risen.retain(|_, [spent_ns, above_ns]| 2. * *above_ns * all_ns > lost_ns * *spent_ns);
        let [own_ns, above_ns] = sum(&risen);
        let is_narrow = risen.len() == 1 && self.0.len() > 1 || own_ns < ONE_REGION * all_ns;
        (lost_ns > 0. && above_ns > ONE_REGION * lost_ns && is_narrow)
            .then(|| (risen.into_keys().collect(), own_ns / all_ns))
    }
}
