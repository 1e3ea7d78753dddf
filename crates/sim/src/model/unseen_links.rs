//! The low end of a what-if that makes links quicker, for the time of theirs that no edge of theirs has.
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

fn kept(after: i64, before: i64) -> f64 {
    if after < before { after as f64 / before as f64 } else { 1. }
}

/// For more bandwidth on all links. A residual may be what work or other calls left of a transfer.
pub(super) fn of_all(recorded: &Network, changed: &Network) -> Option<Rule> {
    of_residuals(kept(changed.off_node.per_byte_fs, recorded.off_node.per_byte_fs))
}

/// Takes some nodes' network, and what the scenario makes of it.
pub(super) fn of_nodes(
    recorded: &Network,
    changed: &Network,
) -> impl Iterator<Item = Rule> + use<> {
    let (before, after) = (recorded.off_node, changed.off_node);
    let of_latency = kept(after.latency_ns, before.latency_ns);
    let least = of_latency.min(kept(after.per_byte_fs, before.per_byte_fs));
    // A latency that falls to nothing was more than the trace shows.
    let is_sick = before.latency_ns - after.latency_ns >= SICK_NS || after.latency_ns == 0;
    [of_residuals(least), rule(of_latency, None).filter(|_| is_sick)].into_iter().flatten()
}

/// Takes the share of its cost that a link keeps.
fn of_residuals(kept: f64) -> Option<Rule> {
    rule((1. - RESIDUAL_PARTS * (1. - kept)).max(0.), Some(CommKind::Residual))
}

fn rule(factor: f64, kind: Option<CommKind>) -> Option<Rule> {
    (factor < 1.).then(|| Rule {
        selection: Arc::default(),
        change: Change::SlowComm { factor, kind },
        times: Times::Doubted,
        has_compute: false,
        trims_across_windows: false,
        balance: Arc::default(),
    })
}
