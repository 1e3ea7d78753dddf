//! Says in this release's words what a scenario meant to the release that took it.

use ripplecast_api::{ApiError, Scenario};
use ripplecast_control::{Run, Trace};
use ripplecast_sim::Costs;

use crate::run::{self, Spec};

/// From this model on, mends come before all other changes unless they say otherwise.
const MENDS_COME_FIRST: u32 = 3;

pub(crate) fn of_published(run: &Run) -> Result<Scenario, ApiError> {
    let scenario = Spec::of(run)?.scenario;
    Ok(match run::model_version(run) {
        Some(..MENDS_COME_FIRST) => with_mends_last(scenario),
        _ => scenario,
    })
}

/// Of a run that was submitted before the trace's latest rebuild. Graphs had the model's version.
pub(crate) fn was_worded_for_an_early_release(trace: &Trace) -> bool {
    let version = trace.former.last().and_then(|former| former.graph.first());
    version.is_some_and(|&version| u32::from(version) < MENDS_COME_FIRST)
}

/// It keeps its words where the order makes no difference.
pub(crate) fn with_mends_last(mut scenario: Scenario) -> Scenario {
    let Scenario { slow_comm, slow_compute, delay, balance, network, costs, sweep, .. } = &scenario;
    let changes_lengths = *costs == Some(Costs::Model)
        || sweep.is_some()
        || [slow_comm, slow_compute, delay, balance, network].iter().any(|list| !list.is_empty());
    for clause in scenario.shorten.iter_mut().chain(&mut scenario.trim).filter(|_| changes_lengths)
    {
        clause.0.insert("times".to_owned(), "predicted".to_owned());
    }
    scenario
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mends_of_the_first_two_releases_come_after_the_other_changes() {
        let now = |flags: &[(&str, &str)]| {
            let mut scenario = Scenario::default();
            flags.iter().for_each(|(flag, text)| scenario.add_flag(flag, text).unwrap());
            with_mends_last(scenario).to_string()
        };
        let trim = ("trim", "to=2ms");
        assert_eq!(now(&[trim]), "--trim to=2ms");
        assert_eq!(
            now(&[trim, ("slow-compute", "by=50%")]),
            "--slow-compute by=50% --trim times=predicted,to=2ms"
        );
        assert!(now(&[trim, ("sweep", "delay.for=1ms,2ms")]).contains("times=predicted"));
    }
}
