//! Which what-ifs share the recording's flights, and what they make of them.
//!
//! Other compute only uncovers or hides transfers, whose lengths a replay takes from the model. Jitter and `--network`
//! are no part of the job, as in the loss table. And calls that are slower on all ranks and in all steps make no flight
//! slower than its like, though any that was costs more.

use std::sync::Arc;

use ripplecast_sim::{Costs, Scenario};
use ripplecast_tile::RegionId;

use super::{Flights, Slower};
use crate::Run;

impl Slower {
    /// What is proven grows by the least of two factors, and what may have been lost by the most.
    fn scaled(mut self, factors: [f64; 2]) -> Self {
        let Self {
            sum_ns,
            ns,
            since_ns,
            spent_ns,
            excess_ns,
            most_ns,
            unlinked_ns,
            unrelayed_ns,
            ..
        } = &mut self;
        let (proven, open) =
            ([sum_ns, ns, since_ns, spent_ns, excess_ns], [most_ns, unlinked_ns, unrelayed_ns]);
        proven.into_iter().for_each(|ns| *ns = (*ns as f64 * factors[0]) as i64);
        open.into_iter().for_each(|ns| *ns = (*ns as f64 * factors[1]) as i64);
        self
    }
}

impl Run {
    pub(super) fn has_recorded_flights(&self) -> bool {
        let Scenario { mend, shorten, trim, remove_stall, costs, .. } = self.replayer.scenario();
        [mend, shorten, trim, remove_stall].iter().all(|clauses| clauses.is_empty())
            && *costs != Some(Costs::Model)
            && self.summary.plan.reshaping.is_none()
            && self.replayer.model().slows_calls_alike()
    }

    /// By region, the least and the most by which it scales the calls whose flights were measured.
    fn call_factors(&self) -> Option<Vec<[f64; 2]>> {
        let regions = (0..self.summary.plan.regions.len() as u32).map(RegionId);
        (self.has_recorded_flights() && !self.replayer.scenario().slow_comm.is_empty())
            .then(|| regions.map(|region| self.replayer.model().call_factors(region)).collect())
    }

    /// Takes those that were measured.
    pub(super) fn scaled(&self, flights: Arc<Flights>) -> Arc<Flights> {
        let Some(factors) = self.call_factors() else { return flights };
        let least = factors.iter().map(|own| own[0]).fold(f64::MAX, f64::min);
        Arc::new(Flights {
            rank_ns: flights.rank_ns.iter().map(|&ns| (ns as f64 * least) as i64).collect(),
            slower: flights.slower.iter().map(|it| it.scaled(factors[it.region.index()])).collect(),
            only: flights.only.clone(),
        })
    }

    pub(super) fn scaled_ceiling_ns(&self, ns: i64) -> i64 {
        let most = self.call_factors().into_iter().flatten().map(|own| own[1]).reduce(f64::max);
        most.map_or(ns, |most| (ns as f64 * most).ceil() as i64)
    }
}
