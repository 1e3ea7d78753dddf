//! How much longer the busiest rank of each role works than the mean, among all ranks of an epoch.

use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_tile::RegionId;
use rustc_hash::FxHashMap;

use super::epoch::{Epoch, Track};

/// Of some ranks' compute in one row.
#[derive(Clone, Copy, Default)]
struct Sums {
    most_ns: f32,
    ranks: u32,
    ns: f64,
}

impl Sums {
    fn add(&mut self, other: Self) {
        self.most_ns = self.most_ns.max(other.most_ns);
        (self.ranks, self.ns) = (self.ranks + other.ranks, self.ns + other.ns);
    }
}

/// By role, region and row. No region is all compute.
#[derive(Default)]
pub(super) struct Uneven(FxHashMap<(usize, Option<RegionId>, u32), Sums>);

impl Uneven {
    /// Each track comes with its role.
    pub fn of<'a>(epoch: &Epoch, tracks: impl Iterator<Item = (&'a Track, Option<usize>)>) -> Self {
        let (mut all, steps) = (Self::default(), epoch.step_rows());
        for (track, role) in tracks.filter_map(|(track, role)| Some((track, role?))) {
            for cells in track.rows(Activity::Compute).filter(|own| steps.contains(&own[0].row)) {
                let each = cells.iter().map(|own| (Some(own.region), own.ns));
                for (region, ns) in each.chain([(None, cells.iter().map(|own| own.ns).sum())]) {
                    let own = Sums { most_ns: ns, ranks: 1, ns: ns.into() };
                    all.0.entry((role, region, cells[0].row)).or_default().add(own);
                }
            }
        }
        all
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, own)| self.0.entry(key).or_default().add(own));
    }

    /// By region, summed over the roles and rows.
    pub fn sums_ns(self) -> impl Iterator<Item = (Option<RegionId>, i64)> {
        let mut all = BTreeMap::new();
        for ((_, region, _), own) in self.0 {
            *all.entry(region).or_default() +=
                (f64::from(own.most_ns) - own.ns / f64::from(own.ranks)) as i64;
        }
        all.into_iter()
    }
}
