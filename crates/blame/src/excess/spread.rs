//! Books a loss that is spread over many regions of one step as one entry, as when a core is throttled.
//!
//! No one region holds enough of it to count.

use ripplecast_sim::{Activity, Shortening};
use ripplecast_trace::RankId;

use super::Overrun;
use super::epoch::{Cell, Epoch};

/// Among up to so many regions, those that are too slight to count cannot hold most of a loss.
const FEW_REGIONS: usize = 32;

/// Mends the `entries` of one rank's compute in a row. Less than `bar_ns` over its expectation
/// is scatter. Each of its cells comes with what was expected of it.
pub(super) fn gather<'a>(
    (epoch, rank): (&Epoch, RankId),
    (cells, bar_ns): (impl Iterator<Item = (&'a Cell, f32)> + Clone, f32),
    entries: &mut Vec<Overrun>,
) {
    let row_ns: f32 = cells.clone().map(|(cell, ns)| cell.ns - ns).sum();
    let rest_ns = |all: &[Overrun]| row_ns - all.iter().map(|own| own.excess_ns).sum::<f32>();
    if cells.clone().count() <= FEW_REGIONS || rest_ns(entries) <= bar_ns.max(row_ns / 8.) {
        return;
    }
    entries.retain(|own| own.excess_ns > row_ns / 8.);
    let excess_ns = rest_ns(entries);
    let all_ns: f32 = cells.clone().map(|own| own.0.ns).sum();
    let others = cells.filter(|(cell, _)| entries.iter().all(|own| own.region != cell.region));
    let pieces = others.clone().map(|own| own.0.pieces).sum();
    let most = others.max_by(|a, b| (a.0.ns - a.1).total_cmp(&(b.0.ns - b.1)));
    if let Some((cell, _)) = most.filter(|_| excess_ns > epoch.least_ns) {
        // It scales what is left of the other entries' regions too.
        let by = Shortening::Scale(1. - excess_ns / (all_ns - (row_ns - excess_ns)));
        let own = Overrun::new(epoch, (rank, Activity::Compute), cell, by, excess_ns);
        entries.push(Overrun { is_spread: true, pieces, ..own });
    }
}
