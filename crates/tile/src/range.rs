//! The least and the most that a change of network can add to an anchored edge, given its trace.
//!
//! A replay never ends sooner for a dearer edge, so a replay at either end bounds the prediction of
//! every network that the trace allows.

use ripplecast_trace::Collective;
use serde::{Deserialize, Serialize};

use crate::{Group, Link, LinkKind, Network};

/// Each end moves out by one part in so many, for what even the true costs leave in residuals. Such
/// time follows the network too, so more is allowed for a change that is larger than predicted.
const MARGINS: [i64; 2] = [20, 8];
/// Where rivals differ by over one part in so many, the truth may be none of them. Each end then also
/// moves out by that part of the distance between them.
const DOUBT_MARGIN: i64 = 4;

/// One end of the range of a prediction: the fewest edges at the least costs, or the most at the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    Low,
    High,
}

/// A network that may have been the recorded one, and what a scenario makes of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rival {
    pub recorded: Network,
    pub changed: Network,
}

impl Rival {
    /// What an edge that was anchored at the `fitted` costs gains.
    fn change_ns(&self, fitted: &Network, link: &Link) -> i64 {
        let is_crowded = self.recorded.off_node.crowding_fs > 0;
        let link = &Link { queued_bytes: if is_crowded { link.queued_bytes } else { 0 }, ..*link };
        let change_ns = self.changed.change_ns(&self.recorded, link);
        // Two networks that explain a trace differ much only on a transfer that something hid. Its
        // edge then has other slack than it was anchored with, which matters once it changes.
        let (own_ns, fitted_ns) = (self.recorded.cost_ns(link), fitted.cost_ns(link));
        let is_hidden = !link.is_collective() && (own_ns - fitted_ns).abs() > fitted_ns / 4;
        let most_ns = if is_hidden { 2 * change_ns.abs() } else { 0 };
        let gain_ns = change_ns + (own_ns - fitted_ns).clamp(-most_ns, most_ns);
        if change_ns < 0 { gain_ns.min(0) } else { gain_ns }
    }

    /// What it gains if its data took another way than its link has the price of.
    fn other_change_ns(&self, link: &Link) -> Option<i64> {
        use Collective::{Alltoall, Bcast, Gather, Reduce, Scatter};
        let of = |kind| Some(self.changed.change_ns(&self.recorded, &Link { kind, ..*link }));
        match link.kind {
            // The price is that of a tree's longest path, and this member may be next to the root.
            LinkKind::Collective(Group { kind: Bcast | Scatter, .. }) => of(LinkKind::Message),
            // The root itself may be the last to come.
            LinkKind::Collective(Group { kind: Reduce | Gather, .. }) => Some(0),
            // Of two that swap blocks, the one that sends has less of the handshake to wait for.
            LinkKind::Collective(Group { kind: Alltoall, members: 2, .. }) => {
                of(LinkKind::Rendezvous)
            }
            // An eager message may not show before all of it has come.
            LinkKind::Probe if link.bytes <= self.recorded.off_node.eager_bytes => {
                of(LinkKind::Message)
            }
            _ => None,
        }
    }
}

impl End {
    pub const ALL: [Self; 2] = [Self::Low, Self::High];

    /// What an edge gains at this end, if `fitted` is one more rival.
    pub fn change_ns(self, fitted: &Rival, rivals: &[Rival], link: &Link) -> i64 {
        let own_ns = fitted.change_ns(&fitted.recorded, link);
        let all = rivals.iter().filter(|_| link.off_node);
        let all = all.map(|rival| rival.change_ns(&fitted.recorded, link));
        let widened = |(low_ns, high_ns): (i64, i64), ns| (low_ns.min(ns), high_ns.max(ns));
        let (low_ns, high_ns) = all.fold((own_ns, own_ns), widened);
        let is_in_doubt = high_ns - low_ns > own_ns.abs() / DOUBT_MARGIN;
        let doubt_ns = if is_in_doubt { (high_ns - low_ns) / DOUBT_MARGIN } else { 0 };
        let is_outer = |end_ns: i64| (end_ns > 0) == (self == Self::High);
        let margin_ns =
            |end_ns: i64| end_ns.abs() / MARGINS[usize::from(is_outer(end_ns))] + doubt_ns;
        let others = rivals.iter().chain([fitted]).filter(|_| link.off_node);
        let others = others.filter_map(|rival| rival.other_change_ns(link));
        let (low_ns, high_ns) = others.fold((low_ns, high_ns), widened);
        // A margin never makes a slower network gain time, nor a faster one lose it.
        match self {
            Self::Low => (low_ns - margin_ns(low_ns)).max(if low_ns < 0 { i64::MIN } else { 0 }),
            Self::High => {
                (high_ns + margin_ns(high_ns)).min(if high_ns > 0 { i64::MAX } else { 0 })
            }
        }
    }
}
