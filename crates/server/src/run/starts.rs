//! Simulates a pass, after finding the starts of its tasks if its segments are too few for the cluster.

use std::time::Instant;

use ripplecast_api::ApiError;
use ripplecast_sim::Model;

use super::leader::Leader;
use super::record::Stretch;
use super::rounds::Rounds;
use super::work::Work;
use super::{teams, timetables};

/// After so many times that starts were lost and found again, the run is left to another attempt.
const MOST_LOSSES: usize = 8;

/// Does all that is left of a pass.
pub(super) async fn simulate(
    leader: &Leader<'_>,
    model: &Model,
    work: Work,
) -> Result<(), ApiError> {
    let pass = work.pass;
    simulate_with_starts(leader, model, work).await?;
    leader.shared.lock().chains.remove(&pass);
    Ok(())
}

async fn simulate_with_starts(
    leader: &Leader<'_>,
    model: &Model,
    mut work: Work,
) -> Result<(), ApiError> {
    let (run, pass, mut began) = (leader.terms.run, work.pass, Instant::now());
    if work.is_done() {
        return Ok(());
    } else if let Some(all) = timetables::make(leader, model, &work).await? {
        let made = began.elapsed();
        let gaps = timetables::find_starts(leader, model, &mut work, all).await?;
        tracing::debug!(%run, pass, starts = work.starts.len(), gaps, took = ?began.elapsed() - made, "starts were found");
    }
    let mut rounds = Rounds::plan(leader, model, &mut work).await?;
    for _ in 0..MOST_LOSSES {
        if let Some(rounds) = &mut rounds {
            rounds.simulate(&mut work).await?;
            tracing::debug!(%run, pass, starts = work.starts.len(), took = ?began.elapsed(), "starts were found");
            if work.is_done() {
                return Ok(());
            }
        }
        began = Instant::now();
        teams::simulate(leader, model, work.clone()).await?;
        tracing::debug!(%run, pass, took = ?began.elapsed(), "a pass was simulated");
        let lost = leader.shared.lock().results.take_lost(pass);
        if lost.is_empty() {
            return Ok(());
        }
        tracing::warn!(%run, pass, ?lost, "the starts of some tasks were lost");
        let is_own = |own: &&Stretch| own.pass == pass;
        work.done = leader.shared.lock().results.stretches().filter(is_own).cloned().collect();
        rounds.iter_mut().for_each(|own| own.handle_losses(pass, lost.iter().map(|it| it.start)));
    }
    Err(ApiError::unavailable("servers keep losing the states that the run's tasks begin from"))
}
