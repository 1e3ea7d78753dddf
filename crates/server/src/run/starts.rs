//! Simulates a pass, after finding the starts of its tasks if its segments are too few for the cluster.

use std::time::Instant;

use ripplecast_api::ApiError;
use ripplecast_sim::Model;

use super::leader::Leader;
use super::work::Work;
use super::{pass, rehearsals, teams, timetables};

/// Does all that is left of a pass.
pub(super) async fn simulate(
    leader: &Leader<'_>,
    model: &Model,
    mut work: Work,
) -> Result<(), ApiError> {
    let (run, pass, began) = (leader.terms.run, work.pass, Instant::now());
    if work.is_done() {
        return Ok(());
    } else if let Some(all) = timetables::make(leader, model, &work).await? {
        let made = began.elapsed();
        let gaps = timetables::find_starts(leader, model, &mut work, all).await?;
        tracing::debug!(%run, pass, starts = work.starts.len(), gaps, took = ?began.elapsed() - made, "starts were found");
    } else if !rehearsals::slabs(leader, model, &work)?.is_empty() {
        pass::follow_difference(leader, model, &mut work).await?;
        let slabs = rehearsals::slabs(leader, model, &work)?;
        if rehearsals::may_settle(leader, &slabs).await {
            let rounds = rehearsals::find_starts(leader, model, &mut work, &slabs).await?;
            tracing::debug!(%run, pass, starts = work.starts.len(), ?rounds, took = ?began.elapsed(), "starts were found");
        }
    }
    let began = Instant::now();
    teams::simulate(leader, model, work).await?;
    tracing::debug!(%run, pass, took = ?began.elapsed(), "a pass was simulated");
    Ok(())
}
