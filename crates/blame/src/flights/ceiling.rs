//! Spares a question the passes over the whole run, where a step's calls are too short to matter.
//!
//! No flight held a call for longer than that went on after its last cause. That needs no limits, and so only the step's
//! own windows. A ceiling decides whether flights are measured, and is never part of an answer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::Phase;

use super::{Limits, Slower};
use crate::{Result, Run};

/// Once ceilings would take more than one part in so many of a run's events, its flights are measured instead.
const CEILING_PARTS: u64 = 4;

/// The ceilings that are known of one run, and the events that were read for them.
#[derive(Clone, Default)]
pub(super) struct Ceilings {
    ns: BTreeMap<Phase, i64>,
    events: u64,
}

impl Run {
    /// The [open time](Slower::open_ns) of all a phase's flights is no more than this, and nor is what they prove.
    pub fn flight_ceiling_ns(&self, phase: Phase) -> Result<i64> {
        self.measured_ceiling_ns(phase).map(|ns| self.scaled_ceiling_ns(ns))
    }

    fn measured_ceiling_ns(&self, phase: Phase) -> Result<i64> {
        let (summary, known) = (&self.summary, self.known_ceilings());
        if let Some(&ns) = known.ns.get(&phase) {
            return Ok(ns);
        }
        let windows = self.windows_with(phase);
        if windows.is_empty() {
            return Ok(0);
        }
        let held = self.gather_held(Limits::Lowest, std::slice::from_ref(&windows))?;
        let (flights, mut all) = (held.finish(&summary.plan), Ceilings::clone(&known));
        let met = summary.plan.phases_in(windows.clone()).into_iter();
        let met = met.flat_map(|phases| phases.start().0..=phases.end().0).map(Phase);
        let is_whole = |&other: &Phase| {
            let own = self.windows_with(other);
            windows.start <= own.start && own.end <= windows.end
        };
        for whole in met.filter(is_whole).chain([phase]) {
            all.ns.insert(whole, flights.in_phase(whole).iter().map(Slower::open_ns).sum());
        }
        all.events += summary.events_in(windows);
        let (ns, bytes) = (all.ns[&phase], 2 * all.ns.len() * size_of::<(Phase, i64)>());
        self.cache.flights.ceilings.insert(&self.flights_key(), Arc::new(all), bytes);
        Ok(ns)
    }

    /// False only if a phase's flights cannot have lost a time that is enough. Any longer one must be enough too.
    pub(crate) fn flights_may_lose(
        &self,
        phase: Phase,
        is_enough: impl Fn(i64) -> bool,
    ) -> Result<bool> {
        let known = self.known_ceilings();
        if let Some(&ns) = known.ns.get(&phase) {
            return Ok(is_enough(self.scaled_ceiling_ns(ns)));
        }
        let events = known.events + self.summary.events_in(self.windows_with(phase));
        Ok(self.step_flights.is_some()
            || CEILING_PARTS * events > self.summary.plan.events()
            || self.known_flights().is_some()
            || is_enough(self.flight_ceiling_ns(phase)?))
    }

    fn known_ceilings(&self) -> Arc<Ceilings> {
        self.cache.flights.ceilings.peek(&self.flights_key()).unwrap_or_default()
    }

    fn windows_with(&self, phase: Phase) -> Range<u32> {
        self.summary.windows_of(&(phase..=phase))
    }
}
