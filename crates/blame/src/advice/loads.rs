//! The uneven load that stays with its ranks, which is all that a fixed decomposition can share.

use std::collections::BTreeMap;

use ripplecast_sim::loss::{PeerGroup, Stage, TimeKind};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::{Result, Run};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SteadyLoads {
    /// For each set of peers with steps, under its first rank: by region, the busiest rank's compute less the mean rank's.
    peers: Vec<(RankId, Vec<(u32, i64)>)>,
}

impl SteadyLoads {
    /// About the most that fixed weights gain among some peers, in the regions with some `paths`, or else in all.
    pub(super) fn excess_ns(
        &self,
        plan: &GraphPlan,
        first: RankId,
        paths: &[String],
    ) -> Option<Nanos> {
        let is_named =
            |region: u32| paths.is_empty() || paths.contains(&plan.regions[region as usize].path);
        let (_, regions) = self.peers.iter().find(|peers| peers.0 == first)?;
        Some(Nanos(regions.iter().filter(|own| is_named(own.0)).map(|own| own.1).sum()))
    }
}

impl Run {
    pub fn steady_loads(&self) -> Result<SteadyLoads> {
        let (plan, table) = (&*self.summary.plan, self.losses()?);
        let of_peers = |peers: &PeerGroup| {
            let mut regions = BTreeMap::<_, [i64; 2]>::new();
            for &rank in &peers.ranks {
                let mut own =
                    BTreeMap::from_iter(table.compute_of(rank).map(|own| (own.0, own.2.amount.ns)));
                let passing = table.delays_of(rank).iter().filter(|delay| {
                    delay.column.kind == TimeKind::Compute
                        && delay.steps() == 1
                        && Stage::of(plan, delay.phase) == Stage::Steps
                });
                passing.for_each(|delay| {
                    *own.entry(delay.column.region).or_default() -= delay.excess_ns
                });
                for (region, ns) in own {
                    let [most_ns, all_ns] = regions.entry(region).or_default();
                    (*most_ns, *all_ns) = (ns.max(*most_ns), *all_ns + ns);
                }
            }
            let each = regions.into_iter().map(|(region, [most_ns, all_ns])| {
                (region.index() as u32, most_ns - all_ns / peers.ranks.len() as i64)
            });
            (peers.ranks[0], each.collect())
        };
        let all = table.peers.iter().filter(|peers| peers.has_steps && peers.ranks.len() > 1);
        Ok(SteadyLoads { peers: all.map(of_peers).collect() })
    }
}
