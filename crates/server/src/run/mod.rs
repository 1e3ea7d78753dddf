//! Runs: from a submitted scenario to a published timeline, and back to its detail.
//!
//! The `planner` forms worker groups, and a `pass` drives the scheduler that gives them **tasks**:
//! ranges of windows. On a large cluster, the heads of `teams` each drive one. A group's head has
//! every `member` simulate its partitions of the ranks, and reports a **stretch**. Doing a task twice
//! gives the same result. Only the leader's fenced commit publishes anything. Where segments are few
//! and long, `timetables` or `rounds` of trials find the tasks' starts ahead of them.

mod ahead;
mod attempt;
mod calibration;
mod earlier;
mod gather;
mod kept;
mod known;
mod leader;
mod manners;
mod measure;
mod member;
mod messages;
mod needs;
mod notes;
mod partition;
mod pass;
mod planner;
mod published;
mod record;
mod removals;
mod renew;
mod results;
mod resume;
mod rounds;
mod spec;
mod speeds;
mod starts;
mod state;
pub(crate) mod stopping;
mod sums;
mod tables;
mod tallies;
mod teams;
mod timetables;
mod totals;
mod work;

use std::sync::Arc;

use ripplecast_api::ApiError;
use ripplecast_control::{JobId, JobKind};
use ripplecast_sim::SimError;

pub(crate) use kept::{drop_kept, tiles as kept_tiles};
pub(crate) use manners::PRIORITY;
pub(crate) use needs::need;
pub use published::{PublishedRun, open};
pub(crate) use published::{is_former, open_with};
#[cfg(all(test, debug_assertions))]
pub(crate) use record::shapes;
pub use record::{Stretch, summary};
pub(crate) use record::{has_comparable_digest, has_stored_totals, is_outdated, model_version};
pub(crate) use removals::origins;
pub(crate) use spec::published;
pub use spec::{Gives, Spec, as_recorded, submit, submit_for};
pub use tables::Keepers;

use crate::Server;

pub(crate) fn register(server: &Arc<Server>) {
    calibration::register(server);
    member::register(server);
    published::register(server);
    gather::register(server);
    removals::register(server);
    state::register(server);
    sums::register(server);
    tables::register(server);
    teams::register(server);
    server.lead(JobKind::Run, |server, attempt| async move {
        renew::renew(&server, &attempt).await?;
        let (job, finished) = (attempt.job.id, attempt::lead(server.clone(), attempt).await?);
        let catalogue = server.control.catalogue();
        if let JobId::Run(run) = job
            && let trace = catalogue.trace(catalogue.run(run)?.trace)?
            && trace.recorded_run == Some(run)
            && !trace.is_temporary()
        {
            crate::query::make_table_of(&server, run);
        }
        Ok(finished)
    });
}

/// Why tiles or totals could not be had, as the engine passes it on.
pub fn source_failure(error: ApiError) -> SimError {
    if error.may_pass_elsewhere() {
        SimError::Unavailable(error.cause)
    } else {
        SimError::Failed(Arc::new(error))
    }
}

/// The engine's error as users see it.
pub fn failure(error: impl Into<SimError>) -> ApiError {
    match error.into() {
        SimError::Scenario(cause) => ApiError::invalid(cause),
        SimError::Unavailable(cause) => ApiError::unavailable(cause),
        SimError::Failed(cause) => {
            cause.downcast_ref().cloned().unwrap_or_else(|| ApiError::internal(cause))
        }
        other => ApiError::internal(other),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sources_final_error_passes_through_the_engine_whole() {
        for error in
            [ApiError::not_found("it was deleted"), ApiError::conflict("lost").cure("mend")]
        {
            assert_eq!(failure(source_failure(error.clone())), error);
        }
    }
}
