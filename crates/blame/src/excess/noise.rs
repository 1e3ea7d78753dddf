//! The noise floor: how much the work of a role's ranks varies when nothing is wrong.
//!
//! Each figure is that of the middle rank, and is taken about the levels of that rank's spells. So
//! neither a fault on under half of the ranks, nor one that lasts, raises the floor that it must pass.

use rayon::prelude::*;
use ripplecast_sim::Activity;
use ripplecast_tile::RegionId;
use rustc_hash::FxHashMap;

use super::epoch::{Epoch, Track};
use super::peers::Role;
use super::series::Series;
use super::spells::{flutter, spells, wander};
use crate::stats::{deviations, median, quantile, spread};
use crate::thresholds::*;

/// So many ranks of a role show it.
const NOISE_RANKS: usize = 15;

/// Standard deviations, as shares of what is expected.
#[derive(Debug, Default)]
pub(crate) struct Noise {
    /// Of a row: as its neighbours show it, and as the longest rows do.
    pub flutter: f32,
    pub scatter: f32,
    /// Of the level of a rank's spells.
    pub wander: f32,
    /// Of one region's compute in a row, where enough rows show it.
    pub regions: FxHashMap<RegionId, f32>,
    /// What they are shares of in calls: the middle rank's mean and longest piece in each region.
    pub calls_ns: FxHashMap<RegionId, [f32; 2]>,
}

/// The standard deviation that the values above the middle show. The tail of an even scatter among
/// few ranks is longer than its shoulder says.
fn upper(paces: &mut [f32]) -> f32 {
    let (middle, [_, above]) = deviations(paces);
    above.max((quantile(paces, 0.95) - middle) / 1.645) / middle.max(f32::MIN_POSITIVE)
}

impl Noise {
    pub(super) fn of(epoch: &Epoch, members: &[&Track], role: &Role, activity: Activity) -> Self {
        let sample = Vec::from_iter(spread(members, NOISE_RANKS));
        let each = sample.par_iter().map(|track| {
            let series = Series::new(epoch, track, role, activity);
            (series.paces(), series)
        });
        let mut all: Vec<_> = each.collect();
        all.retain(|own| own.0.len() >= FEWEST);
        // A lone rank's faults, and a slow network, would pass for scatter above the middle.
        let is_plain = activity == Activity::Compute && all.len() > 1;
        // Among few ranks each is often the middle one itself, and then shows no scatter.
        let few = if is_plain { 1. + 0.5 / (members.len() - 1) as f32 } else { 1. };
        let flutter = median(all.iter().map(|own| flutter(&own.0)));
        let (mut uppers, mut wanders, mut pooled) = (Vec::new(), Vec::new(), Vec::new());
        let mut regions = FxHashMap::<RegionId, Vec<[f32; 2]>>::default();
        let mut calls = FxHashMap::<RegionId, Vec<[f32; 2]>>::default();
        for (mut paces, series) in all {
            series.usual_calls().for_each(|(region, ns)| calls.entry(region).or_default().push(ns));
            let spells = spells(&paces, few * flutter);
            for own in &spells {
                let level = own.level.max(f32::MIN_POSITIVE);
                paces[own.steps.clone()].iter_mut().for_each(|pace| *pace /= level);
            }
            wanders.extend(wander(&spells));
            uppers.push(upper(&mut paces));
            pooled.extend(paces);
            for (region, mut paces) in series.region_paces(&spells) {
                if is_plain && paces.len() >= USUAL_PARTS * FEWEST {
                    let flutter = super::spells::flutter(&paces);
                    regions.entry(region).or_default().push([upper(&mut paces), flutter]);
                }
            }
        }
        let (below, above) = (deviations(&mut pooled).1[0], median(uppers));
        let doubt = 1. + FEW_ROWS / pooled.len().max(FEWEST) as f32;
        let middle = |all: Vec<[f32; 2]>| [0, 1].map(|at| median(all.iter().map(|own| own[at])));
        // One of very few may be the middle one in nearly all rows, so the others must show it.
        let of_region = |all: Vec<[f32; 2]>| {
            let flutters = all.iter().map(|own| own[1]).filter(|_| members.len() <= FEWEST);
            few * flutters.fold(median(all.iter().map(|own| own[0])), f32::max)
        };
        Self {
            calls_ns: calls.into_iter().map(|(region, all)| (region, middle(all))).collect(),
            flutter: few * flutter,
            scatter: few * if is_plain { doubt * below.max(above) } else { below },
            wander: if is_plain { quantile(&mut wanders, 1. / 3.) } else { 0. },
            regions: regions.into_iter().map(|(region, own)| (region, of_region(own))).collect(),
        }
    }

    /// The least share by which work is slow for a stretch, or throughout.
    pub fn least_share(&self, activity: Activity) -> f32 {
        match activity {
            Activity::Calls => SLOW_CALLS_SHARE,
            _ => (DEVIATIONS * self.wander).clamp(SLOW_SHARE, SLOW_GAP),
        }
    }
}
