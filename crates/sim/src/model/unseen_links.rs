//! The low end of a what-if that makes some nodes' links quicker, for the time of theirs that no edge of theirs has.
//!
//! Such time lies in calls' residuals: in the waits of a tree's inner ranks, and in what work left of a transfer. And
//! where the links are sick, the fit may have spread their latency over all other edges. Nothing says which calls those
//! are, so at this end all of them gain. journal/bugs/repaired-link-gains-nothing.md has the scores.

use std::sync::Arc;

use ripplecast_tile::Network;

use super::Rule;
use crate::scenario::changes::{Change, CommKind, Times};

/// No sound link has so much latency to lose.
const SICK_NS: i64 = 20_000;
/// A call may outlast its edges by one part in so many of their cost, and still have that time in its residual.
const RESIDUAL_PARTS: f64 = 8.;

/// Takes the nodes' network, and what the scenario makes of it.
pub(super) fn rules(recorded: &Network, changed: &Network) -> impl Iterator<Item = Rule> + use<> {
    let (before, after) = (recorded.off_node, changed.off_node);
    let kept =
        |after: i64, before: i64| if after < before { after as f64 / before as f64 } else { 1. };
    let of_latency = kept(after.latency_ns, before.latency_ns);
    let least = of_latency.min(kept(after.per_byte_fs, before.per_byte_fs));
    let residuals = ((1. - RESIDUAL_PARTS * (1. - least)).max(0.), Some(CommKind::Residual));
    // A latency that falls to nothing was more than the trace shows.
    let is_sick = before.latency_ns - after.latency_ns >= SICK_NS || after.latency_ns == 0;
    let all = [residuals].into_iter().chain(is_sick.then_some((of_latency, None)));
    all.filter(|&(factor, _)| factor < 1.).map(|(factor, kind)| Rule {
        selection: Arc::default(),
        change: Change::SlowComm { factor, kind },
        times: Times::Doubted,
        has_compute: false,
        trims_across_windows: false,
        balance: Arc::default(),
    })
}
