//! Finds the published run of a scenario without applying that to its trace, which may edit the whole graph.

use std::sync::Arc;

use ripplecast_api::{ApiError, RunState, TraceId};
use ripplecast_control::{Catalogue, Run};
use ripplecast_tile::End;

use super::{Gives, Spec, is_former};

/// The published run that stands in for a spec, given its scenario's identity.
pub(super) fn published(
    catalogue: &Catalogue,
    trace: TraceId,
    (spec, identity): (&Spec, &str),
    gives: Gives,
) -> Result<Option<Arc<Run>>, ApiError> {
    let (partitions, protocol) = (spec.partitions, spec.protocol);
    let stands_in = |run: &Arc<Run>| {
        run.state == RunState::Published
            && !is_former(catalogue, run)
            && (gives == Gives::Figures || Spec::of(run).is_ok_and(|spec| !spec.omits_range))
    };
    // Only the graph tells which ends the range has.
    let [one, other] = End::ALL;
    let all = [vec![], vec![one], vec![other], vec![one, other]];
    for ends in all.into_iter().filter(|ends| gives == Gives::Range || ends.is_empty()) {
        let identity = Spec { ends, partitions, protocol, ..Spec::default() }.identity(identity)?;
        if let Some(run) = catalogue.runs.with_identity(trace, &identity).find(stands_in) {
            return Ok(Some(run));
        }
    }
    Ok(None)
}
