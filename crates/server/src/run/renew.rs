//! Makes a run that waited through an upgrade what the same request would be now.

use std::sync::Arc;

use ripplecast_api::ApiError;
use ripplecast_control::{Attempt, Command, JobId};

use super::spec::{identity_of, submission_for};
use super::{Gives, Spec};
use crate::{Server, upgrade};

pub(super) async fn renew(server: &Arc<Server>, attempt: &Attempt) -> Result<(), ApiError> {
    let JobId::Run(id) = attempt.job.id else { unreachable!("only runs are led here") };
    let catalogue = server.control.catalogue();
    let run = &*catalogue.run(id)?;
    let trace = catalogue.trace(run.trace)?;
    // A graph's as-recorded run is queued as the graph is published.
    if trace.recorded_run.is_none_or(|recorded| recorded <= id) {
        return Ok(());
    }
    let mut spec = Spec::of(run)?;
    let is_early = upgrade::scenario::was_worded_for_an_early_release(trace);
    if is_early {
        spec.scenario = upgrade::scenario::with_mends_last(spec.scenario);
    }
    let gives = if spec.omits_range { Gives::Figures } else { Gives::Range };
    let identity = identity_of(server, trace.id, &spec).await?;
    let spec = submission_for(server, trace, (spec, identity), gives).await?.spec;
    if spec != run.submission.spec {
        server.control.propose(Command::Restate { fence: attempt.fence, spec }).await?;
    }
    Ok(())
}
