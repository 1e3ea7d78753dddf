//! Finds the published run of a scenario without applying that to its trace, which may edit the whole graph.

use ripplecast_api::{ApiError, RunId, RunState, TraceId};
use ripplecast_control::Catalogue;
use ripplecast_sim::{Scenario, Variants};
use ripplecast_tile::End;

use super::{Spec, failure};

/// The run that [`submit`](super::submit) would give for a scenario alone, if that is published.
pub(crate) fn published(
    catalogue: &Catalogue,
    trace: TraceId,
    scenario: &Scenario,
) -> Result<Option<RunId>, ApiError> {
    let identity = scenario.identity().map_err(failure)?;
    let identity = crate::topology::add_to_identity(catalogue, trace, scenario, identity);
    // Only the graph tells which ends the range has.
    let [one, other] = End::ALL;
    for ends in [vec![], vec![one], vec![other], vec![one, other]] {
        let identity = Spec { ends, ..Spec::default() }.identity(&identity)?;
        let found = catalogue.runs.with_identity(trace, &identity).find(|run| {
            run.state == RunState::Published && Spec::of(run).is_ok_and(|spec| !spec.omits_range)
        });
        if let Some(run) = found {
            return Ok(Some(run.id));
        }
    }
    Ok(None)
}
