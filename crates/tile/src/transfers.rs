//! What a trace shows of its transfers besides the one fit to all links: the nodes whose links are
//! slower, and how far the time per byte is open where no call waited for it.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{Algorithm, End, Link, LinkKind, LogGps, Network};

/// No network is taken to be slower than 10 ns a byte, which is 0.8 Gbit/s, unless the trace shows it.
pub const SLOWEST_PER_BYTE_FS: i64 = 10_000_000;

/// Nor is one taken to have more latency than 1 ms.
pub const SLOWEST_LATENCY_NS: i64 = 1_000_000;

/// How an edge between nodes differs from the fit to all links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnCost {
    /// What its slow node adds to L and to G.
    pub latency_ns: u32,
    pub per_byte_fs: u32,
    /// Time in the edge that may be latency, time for bytes, or neither. Only a range's ends use it.
    pub open_ns: u32,
}

impl OwnCost {
    pub fn applied_to(self, fitted: &Network) -> Network {
        let off_node = LogGps {
            latency_ns: fitted.off_node.latency_ns + i64::from(self.latency_ns),
            per_byte_fs: fitted.off_node.per_byte_fs + i64::from(self.per_byte_fs),
            ..fitted.off_node
        };
        Network { off_node, ..*fitted }
    }
}

/// A node whose messages all took longer than the fit gives them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowNode {
    /// An index into the plan's nodes.
    pub node: u32,
    pub cost: OwnCost,
    /// Whether messages of several sizes tell its latency from its bandwidth.
    pub has_both_costs: bool,
    /// Whether work hid most of its flights. Its calls may then only have been slow to copy, so it has
    /// the fitted costs but at the ends of a range.
    pub is_hidden: bool,
}

/// What the flights between nodes that calls waited for really took. The fit follows only the quicker ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scatter {
    /// The path with the mean of them all, if that is clearly slower than the fit.
    pub mean: Option<LogGps>,
    /// That with the mean of the slowest quarter.
    pub slow: LogGps,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfers {
    /// On a node and between nodes, by [`End`]: the G of a transfer that no call waited for, if that
    /// may differ from the fit.
    pub hidden_per_byte_fs: [[Option<i64>; 2]; 2],
    /// The most that L between nodes may be, if no call shows it.
    pub hidden_latency_ns: Option<i64>,
    /// On a node and between nodes, the least and the most that the eager limit may be.
    pub eager_bytes: [[u64; 2]; 2],
    pub scatter: Scatter,
    /// Ascending.
    pub slow_nodes: Vec<SlowNode>,
}

/// Which transfers the job's library moves only while their ranks are in MPI.
///
/// Each has a value for the high end and one for the likeliest replay. At the low end none does, since a late post may do the work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attendance {
    /// On a node and between nodes: the least size from which a message that has a handshake needs its receiver, if any does.
    pub message_bytes: [[Option<u64>; 2]; 2],
    /// Whether a collective's later rounds need its members.
    pub collectives: [bool; 2],
}

/// All that prices a graph's edges. It stands for its fitted network.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkCosts {
    pub network: Network,
    pub transfers: Transfers,
}

impl Deref for LinkCosts {
    type Target = Network;

    #[inline]
    fn deref(&self) -> &Network {
        &self.network
    }
}

impl LinkCosts {
    /// What a link would cost more at one end of a range, if no call waited for it.
    pub fn hidden_change_ns(&self, end: End, link: &Link) -> i64 {
        let [on_node, off_node] = [false, true].map(|off_node| {
            let path = self.path(off_node);
            let hidden = self.transfers.hidden_per_byte_fs[usize::from(off_node)][end as usize];
            LogGps { per_byte_fs: hidden.unwrap_or(path.per_byte_fs), ..*path }
        });
        let change_ns =
            |off_node| Network { on_node, off_node, ..self.network }.change_ns(&self.network, link);
        // The same flights bound L and G, so only one of them can be at its most.
        let latency_ns = self.transfers.hidden_latency_ns.filter(|_| end == End::High);
        let by_latency =
            latency_ns.map(|latency_ns| LogGps { latency_ns, per_byte_fs: 0, ..off_node });
        by_latency.map(change_ns).into_iter().fold(change_ns(off_node), i64::max)
    }

    pub fn slow_node(&self, node: u32) -> Option<SlowNode> {
        let all = &self.transfers.slow_nodes;
        Some(all[all.binary_search_by_key(&node, |slow| slow.node).ok()?])
    }

    /// That of a link between two nodes, which goes at the pace of the slower.
    pub fn own_cost(&self, nodes: [u32; 2], link: &Link) -> OwnCost {
        let slow = nodes.into_iter().filter_map(|node| {
            let slow = self.slow_node(node).filter(|slow| !slow.is_hidden)?;
            Some((slow.cost.applied_to(self).cost_ns(link) - self.cost_ns(link), slow))
        });
        slow.max_by_key(|&(more_ns, slow)| (more_ns, slow.node)).map_or_else(
            OwnCost::default,
            |(more_ns, slow)| OwnCost {
                open_ns: if slow.has_both_costs { 0 } else { saturated(more_ns) },
                ..slow.cost
            },
        )
    }
}

impl Link {
    /// The same with more time of which the trace does not tell the kind.
    pub fn with_open_ns(self, more_ns: i64) -> Self {
        // It is rounded up to a few values, so that calls share their links.
        let unit_ns = 1 << more_ns.max(1).ilog2().saturating_sub(3);
        let open_ns = i64::from(self.own.open_ns) + (more_ns + unit_ns - 1) / unit_ns * unit_ns;
        Self { own: OwnCost { open_ns: saturated(open_ns), ..self.own }, ..self }
    }

    /// A link and a network on which its open time is neither latency nor time for bytes. Then the networks on
    /// which it is latency, and on which as much as can be is for bytes. A message may cross as in a
    /// handshake, and a collective in each of its rounds.
    pub fn open_readings(&self, recorded: &Network) -> (Self, [Network; 3]) {
        const TRIED: [u32; 2] = [1000, 1_000_000];
        let kind = if self.is_collective() { self.kind } else { LinkKind::Message };
        let plain = Self::new(kind, self.off_node, self.bytes.max(1));
        let off_node = LogGps { eager_bytes: 0, skips_handshake: false, ..recorded.off_node };
        let algorithms = recorded
            .algorithms
            .map(|own| if own == Algorithm::Chain { own } else { Algorithm::Flat });
        let recorded = &Network { off_node, algorithms, ..*recorded };
        let of = |latency_ns, per_byte_fs| {
            OwnCost { latency_ns, per_byte_fs, open_ns: 0 }.applied_to(recorded)
        };
        let filling = |tried: u32, network: Network| {
            let gained_ns = network.change_ns(recorded, &plain);
            (i64::from(self.own.open_ns) * i64::from(tried)).checked_div(gained_ns).unwrap_or(0)
        };
        let most_fs = SLOWEST_PER_BYTE_FS.max(self.own.per_byte_fs.into());
        let as_latency = of(saturated(filling(TRIED[0], of(TRIED[0], 0))), 0);
        let as_bytes = of(0, saturated(filling(TRIED[1], of(0, TRIED[1])).min(most_fs)));
        (plain, [*recorded, as_latency, as_bytes])
    }
}

fn saturated(value: i64) -> u32 {
    value.clamp(0, u32::MAX.into()) as u32
}
