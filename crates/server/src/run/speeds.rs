//! How fast each server has simulated in this run, so that a slow one can be given fewer shards.

use std::collections::BTreeMap;

use ripplecast_api::Effort;
use ripplecast_control::Member;
use ripplecast_tile::GraphPlan;
use ripplecast_trace::ServerId;

use super::messages::Assignment;

/// Less work than this says more about the scheduler than about the server.
const LEAST_SAMPLE_NS: i64 = 10_000_000;
/// The weight of the latest task against all those before.
const RECENT: f64 = 0.5;
/// A moved shard's tiles cross the network, so differences up to this factor are left alone.
const TOLERATED: f64 = 1.3;

/// Events a second in one partition.
#[derive(Default)]
pub(super) struct Speeds(BTreeMap<ServerId, f64>);

impl Speeds {
    /// Takes in what each server spent on an assignment with that many events.
    pub fn measure(
        &mut self,
        plan: &GraphPlan,
        assignment: &Assignment,
        events: u64,
        efforts: &[(ServerId, Effort)],
    ) {
        let in_shards = |shards: std::ops::Range<u32>| -> u64 {
            shards.map(|shard| plan.shards[shard as usize].events).sum()
        };
        let whole = in_shards(0..plan.shards.len() as u32).max(1);
        for (server, effort) in efforts.iter().filter(|(_, e)| e.work_ns.0 >= LEAST_SAMPLE_NS) {
            let own = (0..).zip(&assignment.servers).filter(|(_, at)| *at == server);
            let own: u64 =
                own.map(|(partition, _)| in_shards(assignment.task.shards(partition))).sum();
            let speed = events as f64 * own as f64 / whole as f64 / (effort.work_ns.0 as f64 / 1e9);
            let known = self.0.entry(*server).or_insert(speed);
            *known += RECENT * (speed - *known);
        }
    }

    /// What share of the shards each member of a group should have, and whether the shares are near
    /// enough to even to be taken as that.
    pub fn weights(&self, members: &[&Member]) -> (Vec<u64>, bool) {
        let speeds: Option<Vec<f64>> = members.iter().map(|m| self.0.get(&m.id).copied()).collect();
        let speeds = speeds.unwrap_or_else(|| vec![1e6; members.len()]);
        let weight =
            |(member, speed): (&&Member, f64)| (f64::from(member.cores) * speed) as u64 + 1;
        let weights: Vec<u64> = members.iter().zip(speeds).map(weight).collect();
        let mean = weights.iter().sum::<u64>() as f64 / weights.len() as f64;
        let even = weights.iter().all(|&weight| weight as f64 * TOLERATED >= mean);
        (weights, even)
    }
}
