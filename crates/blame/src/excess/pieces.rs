//! The expectation for a rank that has too few steps to compare, as in a task farm or on a server.
//!
//! Its witnesses are the same as with steps, piece by piece: the longest piece that its peers have in
//! a region, times its own usual share, or else the longest that is common in its own history.

use std::collections::BTreeMap;

use ripplecast_sim::{Activity, Shortening};
use ripplecast_tile::RegionId;

use super::epoch::{Cell, Epoch, Track};
use super::peers::Role;
use super::{Excess, Load, Overrun, Slowdown};
use crate::stats::{deviations, quantile};
use crate::thresholds::{FEWEST, LEAST_NS, LONG_PIECE, SLOW_SHARE, SPIKE, USUAL_PARTS};

pub(super) fn by_region(cells: &[Cell]) -> BTreeMap<RegionId, Vec<f32>> {
    let mut regions = BTreeMap::<_, Vec<f32>>::new();
    cells.iter().for_each(|cell| regions.entry(cell.region).or_default().push(cell.ns));
    regions
}

/// Adds what lies above the expectation. A rank that is slow throughout has a `pace` over 1.
pub(super) fn examine(
    epoch: &Epoch,
    track: &Track,
    role: &Role,
    pace: f32,
    found: &mut Excess,
) -> Load {
    let (mut load, mut main) = (Load::new(track, 0), (0., RegionId(0)));
    // For each region that it often computes in: its usual piece, and that as a share of its peers'.
    let mut pieces = BTreeMap::new();
    for activity in [Activity::Compute, Activity::Calls] {
        let mut bars = BTreeMap::new();
        for (region, mut lengths) in by_region(track.of(activity)) {
            let (count, level) = (
                lengths.len(),
                role.levels.get(&(0, region)).filter(|_| activity == Activity::Compute),
            );
            let (middle_ns, [below_ns, _]) = deviations(&mut lengths);
            // A few of its pieces may have overrun.
            let others = count.saturating_sub(1 + (count / USUAL_PARTS).clamp(1, 4));
            let common_ns = quantile(
                &mut lengths,
                (others as f32 + 0.5) / count.max(2).saturating_sub(1) as f32,
            );
            let share = level.filter(|_| count >= FEWEST).map(|level| middle_ns / level.ns);
            let longest_ns = match level {
                Some(level) => level.longest_ns * share.unwrap_or(1.).max(1.),
                None if count < FEWEST => continue,
                None if activity == Activity::Calls => common_ns * SPIKE / LONG_PIECE,
                None => common_ns,
            };
            let usual_ns = if count >= FEWEST && LONG_PIECE * 2. * middle_ns > longest_ns {
                middle_ns
            } else {
                longest_ns
            };
            let is_even = activity == Activity::Compute && count >= USUAL_PARTS;
            let reach_ns = if is_even {
                (longest_ns - middle_ns).max(below_ns).max(SLOW_SHARE * middle_ns)
            } else {
                f32::MAX
            };
            bars.insert(
                region,
                ((LONG_PIECE * longest_ns).min(longest_ns + 2. * reach_ns), usual_ns),
            );
            pieces.extend(share.map(|share| (region, (middle_ns, share))));
            if activity == Activity::Compute
                && (count >= FEWEST, middle_ns * count as f32) > (load.repeats >= FEWEST, main.0)
            {
                main = (middle_ns * count as f32, region);
                (load.share, load.repeats) = (share.unwrap_or(0.), count);
                load.error = 1.25 * below_ns / middle_ns / (count as f32).sqrt();
            }
        }
        let long = track.of(activity).iter().filter_map(|cell| {
            bars.get(&cell.region).filter(|bar| cell.ns > bar.0).map(|&bar| (cell, bar))
        });
        // Slight overruns count if they add up to what would make the rank slow beside its peers.
        let all_ns: f32 = long.clone().map(|(cell, (_, usual_ns))| cell.ns - usual_ns).sum();
        let recur =
            activity == Activity::Compute && load.share > 0. && all_ns > SLOW_SHARE * main.0;
        for (cell, (over_ns, usual_ns)) in long {
            if cell.ns - usual_ns > if recur { LEAST_NS } else { epoch.least_ns } {
                let over_ns = over_ns.midpoint(cell.ns);
                let by = Shortening::Trim { over_ns, to_ns: usual_ns };
                found.overruns.push(Overrun::new(
                    epoch,
                    (track.rank, activity),
                    cell,
                    by,
                    cell.ns - usual_ns,
                ));
            }
        }
    }
    load.usual_ns = main.0;
    if pace > 1. {
        let lost_ns = |cell: &Cell| match pieces.get(&cell.region) {
            _ if cell.region == main.1 => main.0 / load.repeats.max(1) as f32 * (1. - 1. / pace),
            Some(&(ns, share)) => ns * (1. - 1. / share.clamp(1., pace)),
            None => 0.,
        };
        let sum_ns = |is_wanted: &dyn Fn(&&Cell) -> bool| {
            let cells = track.of(Activity::Compute).iter().filter(is_wanted);
            cells.map(|cell| f64::from(lost_ns(cell))).sum::<f64>() as f32
        };
        let (first, last) = (*epoch.phases.start(), *epoch.phases.end());
        let has_steps = last.0 - first.0 > 1;
        found.slowdowns.push(Slowdown {
            rank: track.rank,
            owner: Some(track.rank),
            phases: track.phases.clone(),
            activity: Activity::Compute,
            region: None,
            main_region: main.1,
            repeats: load.repeats as u32,
            pieces: 1,
            pace,
            overall_pace: pace,
            excess_ns: sum_ns(&|_| true),
            outside_steps_ns: sum_ns(&|cell| has_steps && [first, last].contains(&cell.phase)),
            is_throughout: true,
            is_ordinary: false,
        });
    }
    load
}
