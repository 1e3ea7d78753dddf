//! The imaginary machine that programs run on: what calls, messages and compute blocks cost.
//!
//! Transfers move without help from the ranks, and do not compete for the network. The clock counts
//! whole nanoseconds, so phases take turns at rounding a transfer up, and its mean is exact.

use ripplecast_trace::RankId;

use crate::Perturbation;
use crate::jitter::Detours;

/// Larger messages wait for their receive to be posted.
pub const EAGER_LIMIT_BYTES: u64 = 65_535;

const CALL_NS: i64 = 250;
const ON_NODE: Wire = Wire { latency_ns: 400, ns_per_byte: 0.05 };
const OFF_NODE: Wire = Wire { latency_ns: 1_500, ns_per_byte: 0.1 };

#[derive(Clone, Copy, Debug)]
struct Wire {
    latency_ns: i64,
    ns_per_byte: f64,
}

/// The way of one message.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub latency_ns: i64,
    pub transfer_ns: i64,
    exact_transfer_ns: f64,
}

/// The costs within one phase.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub call_ns: i64,
    pub on_node: Route,
    pub off_node: Route,
    /// What the calls' own noise is multiplied by, in 256ths.
    pub noise_256ths: i64,
    /// What is added to a transfer's time before it is rounded down.
    dither_ns: f64,
}

#[derive(Clone, Debug)]
pub struct Machine {
    pub ranks_per_node: u32,
    off_node: Wire,
    halo_factor: f64,
    slow_ranks: Vec<(RankId, f64)>,
    detours: Option<Detours>,
}

impl Machine {
    pub fn new(ranks_per_node: u32, changes: &Perturbation) -> Self {
        Self {
            ranks_per_node,
            off_node: Wire {
                latency_ns: OFF_NODE.latency_ns + changes.extra_latency.0,
                ns_per_byte: OFF_NODE.ns_per_byte / changes.bandwidth_factor,
            },
            halo_factor: changes.halo_factor,
            slow_ranks: changes.slow_ranks.clone(),
            detours: changes.jitter.as_ref().map(Detours::new),
        }
    }

    /// `turn` should grow by one from each step's phase to the same phase of the next.
    pub fn costs(&self, bytes: u64, is_halo: bool, is_noisy: bool, turn: u32) -> Costs {
        // Multiples of the golden ratio fill the unit interval evenly.
        let dither_ns = f64::from(turn.wrapping_mul(0x9e37_79b9)) / 2f64.powi(32);
        let factor = if is_halo { self.halo_factor } else { 1.0 };
        let scaled = |ns: f64| (ns * factor).round() as i64;
        let route = |wire: Wire| {
            let exact_transfer_ns = wire.ns_per_byte * bytes as f64 * factor;
            let transfer_ns = (exact_transfer_ns + dither_ns) as i64;
            Route { latency_ns: scaled(wire.latency_ns as f64), transfer_ns, exact_transfer_ns }
        };
        Costs {
            call_ns: scaled(CALL_NS as f64),
            on_node: route(ON_NODE),
            off_node: route(self.off_node),
            noise_256ths: if is_noisy { scaled(256.0) } else { 0 },
            dither_ns,
        }
    }

    /// Recursive doubling among `members` consecutive ranks: within nodes, then between them.
    pub fn allreduce_ns(&self, costs: &Costs, members: u32) -> i64 {
        let rounds = |count: u32| f64::from(count.next_power_of_two().ilog2());
        let round_ns =
            |route: Route| (2 * costs.call_ns + route.latency_ns) as f64 + route.exact_transfer_ns;
        let on_node_ns = rounds(members.min(self.ranks_per_node)) * round_ns(costs.on_node);
        let off_node_ns = rounds(members.div_ceil(self.ranks_per_node)) * round_ns(costs.off_node);
        (on_node_ns + off_node_ns + costs.dither_ns) as i64
    }

    /// When `rank`, starting at `now_ns`, has had `work_ns` of its processor.
    #[inline]
    pub fn work(&self, rank: u32, now_ns: i64, work_ns: i64) -> i64 {
        match &self.detours {
            None => now_ns + work_ns,
            Some(detours) => detours.work(rank, now_ns, work_ns),
        }
    }

    /// How many times as long as planned the rank's compute blocks take, if it is a slow one.
    #[inline]
    pub fn slowness(&self, rank: u32) -> Option<f64> {
        self.slow_ranks.iter().find(|(slow, _)| slow.0 == rank).map(|&(_, factor)| factor)
    }
}
