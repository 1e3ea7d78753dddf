//! The uneven load that stays with its ranks, which a fixed decomposition can share.

use std::collections::BTreeMap;

use ripplecast_sim::loss::{PeerGroup, Stage, TimeKind};
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::{Result, Run};

/// The busiest rank's compute less the mean rank's: without the delays of single steps, and then without stalls alone.
type Excess = [i64; 2];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SteadyLoads {
    /// For each set of peers with steps, under its first rank, by region.
    peers: Vec<(RankId, Vec<(u32, Excess)>)>,
}

impl SteadyLoads {
    /// About the least and the most that evening out their totals gains among some peers, in the regions with some `paths`, or else in all.
    pub(super) fn excess_ns(
        &self,
        plan: &GraphPlan,
        first: RankId,
        paths: &[String],
    ) -> Option<[Nanos; 2]> {
        let is_named =
            |region: u32| paths.is_empty() || paths.contains(&plan.regions[region as usize].path);
        let (_, regions) = self.peers.iter().find(|peers| peers.0 == first)?;
        let named = regions.iter().filter(|own| is_named(own.0));
        let [steady_ns, whole_ns] =
            [0, 1].map(|at| named.clone().map(|own| own.1[at]).sum::<i64>());
        Some([Nanos(steady_ns), Nanos(whole_ns.max(steady_ns))])
    }
}

impl Run {
    /// `stalled` is ascending.
    pub fn steady_loads(&self, stalled: &[Phase]) -> Result<SteadyLoads> {
        let (plan, table) = (&*self.summary.plan, self.losses()?);
        let of_peers = |peers: &PeerGroup| {
            let mut regions = BTreeMap::<_, [[i64; 2]; 2]>::new();
            for &rank in &peers.ranks {
                let each = table.compute_of(rank).map(|own| (own.0, [own.2.amount.ns; 2]));
                let mut own = BTreeMap::from_iter(each);
                let passing = table.delays_of(rank).iter().filter(|delay| {
                    delay.column.kind == TimeKind::Compute
                        && delay.steps() == 1
                        && Stage::of(plan, delay.phase) == Stage::Steps
                });
                for delay in passing {
                    let [steady_ns, whole_ns] = own.entry(delay.column.region).or_default();
                    *steady_ns -= delay.excess_ns;
                    *whole_ns -= stalled.binary_search(&delay.phase).map_or(0, |_| delay.excess_ns);
                }
                for (region, both) in own {
                    let sums = regions.entry(region).or_default();
                    for ([most_ns, all_ns], ns) in sums.iter_mut().zip(both) {
                        (*most_ns, *all_ns) = (ns.max(*most_ns), *all_ns + ns);
                    }
                }
            }
            let excess_ns =
                |[most_ns, all_ns]: [i64; 2]| most_ns - all_ns / peers.ranks.len() as i64;
            let each = regions
                .into_iter()
                .map(|(region, sums)| (region.index() as u32, sums.map(excess_ns)));
            (peers.ranks[0], each.collect())
        };
        let all = table.peers.iter().filter(|peers| peers.has_steps && peers.ranks.len() > 1);
        Ok(SteadyLoads { peers: all.map(of_peers).collect() })
    }
}
