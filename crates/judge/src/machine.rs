//! The machine that the executor runs a program on. It has no contention.

use fastrand::Rng;

use crate::Fault;
use crate::generate::pick;

#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub latency_ns: i64,
    pub byte_ns: f64,
    /// What a message takes longer, however often it crosses the link.
    pub once_ns: i64,
}

impl Link {
    pub(crate) fn bytes_ns(self, bytes: u64) -> i64 {
        (bytes as f64 * self.byte_ns) as i64 + self.once_ns
    }
}

#[derive(Clone, Debug)]
pub struct Machine {
    pub ranks_per_node: u32,
    /// Each rank's node, unless it is empty and they fill the nodes in order.
    pub placement: Vec<u32>,
    /// Each node's branch of a switch, and how much longer a message takes between two branches.
    pub slow_switch: Option<(Vec<u32>, i64)>,
    /// The least time that any call takes. Each takes up to a fifth more.
    pub call_ns: i64,
    pub on_node: Link,
    pub off_node: Link,
    /// The mean of what a message between nodes takes longer, by an exponential distribution.
    pub scatter_ns: i64,
    /// A node whose links have so much more latency.
    pub slow_node: Option<(u32, i64)>,
    /// How many times as long a byte takes on that node's links.
    pub slow_node_bytes: f64,
    /// Larger messages wait for their receive.
    pub eager_bytes: u64,
    /// Draws the scatter of calls and compute blocks.
    pub seed: u64,
}

impl Machine {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x6d61_6368);
        Self {
            ranks_per_node: pick(rng, &[1, 2, 4, 4, 8, 16]),
            placement: Vec::new(),
            slow_switch: None,
            call_ns: rng.i64(60..600),
            on_node: Link {
                latency_ns: rng.i64(150..600),
                byte_ns: pick(rng, &[0.05, 0.1, 0.2]),
                once_ns: 0,
            },
            off_node: Link {
                latency_ns: rng.i64(1000..8000),
                byte_ns: pick(rng, &[0.08, 0.1, 0.3, 0.8]),
                once_ns: 0,
            },
            scatter_ns: 0,
            slow_node: None,
            slow_node_bytes: 1.,
            eager_bytes: pick(rng, &[4096, 16_384, 65_535]),
            seed,
        }
    }

    pub(crate) fn node(&self, rank: u32) -> u32 {
        self.placement.get(rank as usize).copied().unwrap_or(rank / self.ranks_per_node)
    }

    /// The link between two ranks, for traffic that belongs to `step`.
    pub(crate) fn link(&self, ends: [u32; 2], step: Option<u32>, faults: &[Fault]) -> Link {
        if self.node(ends[0]) == self.node(ends[1]) {
            return self.on_node;
        }
        let slow = self.slow_node.filter(|slow| ends.iter().any(|&end| self.node(end) == slow.0));
        let latency_ns = self.off_node.latency_ns + slow.map_or(0, |slow| slow.1);
        let byte_ns = self.off_node.byte_ns * slow.map_or(1., |_| self.slow_node_bytes);
        let switch = self.slow_switch.as_ref().filter(|(branches, _)| {
            branches[self.node(ends[0]) as usize] != branches[self.node(ends[1]) as usize]
        });
        let once_ns = switch.map_or(0, |own| own.1);
        faults.iter().fold(Link { latency_ns, byte_ns, once_ns }, |link, fault| match fault {
            Fault::Network { extra_latency_ns, bandwidth_percent, steps }
                if steps.as_ref().is_none_or(|steps| step.is_some_and(|s| steps.contains(&s))) =>
            {
                Link {
                    latency_ns: link.latency_ns + extra_latency_ns,
                    byte_ns: link.byte_ns * 100.0 / f64::from(*bandwidth_percent),
                    ..link
                }
            }
            _ => link,
        })
    }
}
