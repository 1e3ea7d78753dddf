//! Refuses sources of noise that together may leave some work no time to run in.

use std::collections::BTreeSet;

use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;

use super::Pattern;
use crate::model::{Model, Rule};
use crate::scenario::{ScenarioError, refuse};

const LEAST_FREE: f64 = 0.0099;

/// The share of the time that the sources with these bits leave free at the worst of their phases.
/// Cycles may miss each other for ever, and random detours fall evenly on what is left.
fn least_free(patterns: &[&Pattern], sources: u32) -> f64 {
    let (mut by_cycles, mut by_chance) = (1f64, 1.);
    for (_, pattern) in (0..).zip(patterns).filter(|(source, _)| sources >> source & 1 == 1) {
        match pattern {
            Pattern::Cycle(_) => by_cycles -= pattern.share(),
            Pattern::Random { .. } => by_chance *= 1. - pattern.share(),
        }
    }
    by_cycles.max(0.) * by_chance
}

impl Model {
    /// For a new run. One that has been published ended, so it opens whatever its noise.
    pub fn check_noise(&self) -> Result<(), ScenarioError> {
        self.variants.iter().try_for_each(|own| check_mix(self.plan(), &own.rules))
    }
}

/// Only sources that select the same work add up.
fn check_mix(plan: &GraphPlan, rules: &[Rule]) -> Result<(), ScenarioError> {
    let patterns = &Vec::from_iter(rules.iter().map_while(Rule::pattern));
    let is_crowded = |sources: &u32| least_free(patterns, *sources) < LEAST_FREE;
    let mut crowded = Vec::from_iter(Some(u32::MAX).filter(is_crowded));
    let mut narrow = |count: usize, selects: &dyn Fn(&Rule, u32) -> bool| {
        if !crowded.is_empty() {
            let rules = &rules[..patterns.len()];
            let of =
                |at| rules.iter().rfold(0, |all, rule| all << 1 | u32::from(selects(rule, at)));
            let kinds = BTreeSet::from_iter((0..count as u32).map(of));
            let met = kinds.iter().flat_map(|kind| crowded.iter().map(move |all| all & kind));
            crowded = BTreeSet::from_iter(met.filter(is_crowded)).into_iter().collect();
        }
    };
    narrow(plan.ranks() as usize, &|rule, at| rule.selection.has_rank(RankId(at)));
    narrow(plan.phases(), &|rule, at| rule.selection.has_any_phase(Phase(at), Phase(at)));
    narrow(plan.regions.len(), &|rule, at| rule.selection.has_region(RegionId(at)));
    if crowded.is_empty() {
        return Ok(());
    }
    refuse(
        "together, the --jitter flags can take over 99% of a rank's time, so its work might never \
         end; lower their shares, or give them different ranks",
    )
}
