//! Lets the recording's run of a snapshot, or of its sealed trace, go on from the snapshot before.
//!
//! The stretches of the windows that later builds may share are stored under the job's own trace, so
//! that they outlive the snapshot whose run made them.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::ApiError;
use ripplecast_control::Attempt;
use ripplecast_sim::Model;
use ripplecast_store::Owner;
use ripplecast_tile::WindowId;

use super::leader::Leader;
use super::record::{self, Finished, Stretch, Sums};
use super::work::Work;
use super::{resume, teams};
use crate::Server;
use crate::build::Graph;

/// The earlier run only saves work, so it is not waited for if its holders are away.
const PATIENCE: Duration = Duration::from_secs(10);

/// Those of the earlier snapshot's that are this graph's too.
pub(super) async fn stretches(
    server: &Arc<Server>,
    graph: &Graph,
    model: &Model,
) -> Option<Vec<Finished>> {
    let ((snapshot, windows), (job, _)) = graph.earlier.zip(graph.shared_windows())?;
    let catalogue = server.control.catalogue();
    let run = catalogue.run(catalogue.traces.get(&snapshot)?.recorded_run?).ok()?;
    let load = async {
        let earlier = super::open(server, run.id).await.ok()?;
        let is_alike = !record::is_outdated(&run.result)
            && !earlier.is_former
            && earlier.graph.plan.regions.len() == graph.plan.regions.len();
        let is_shared = |it: &&Stretch| {
            is_alike && it.owner == Owner::Trace(job.0) && it.windows.end <= windows
        };
        let mut shared = Vec::from_iter(earlier.stretches.iter().take_while(is_shared).cloned());
        let lacks_end = |it: &mut Stretch| {
            it.end.is_none() && model.segment_of(WindowId(it.windows.end)).start != it.windows.end
        };
        while shared.pop_if(lacks_end).is_some() {}
        resume::with_tallies(server, &earlier, shared).await.ok()
    };
    tokio::time::timeout(PATIENCE, load).await.ok()?
}

/// Simulates what is left of a snapshot's shared windows.
pub(super) async fn simulate_shared(
    leader: &mut Leader<'_>,
    attempt: &Attempt,
    model: &Model,
) -> Result<(), ApiError> {
    let (graph, own) = (leader.graph, leader.terms.owner);
    let Some((job, shared)) = graph.shared_windows().filter(|&(job, _)| job != graph.trace) else {
        return Ok(());
    };
    let mut done = Vec::from_iter(leader.shared.lock().results.stretches().cloned());
    let (known, windows) = (done.len(), 0..graph.plan.windows.len() as u32);
    if done.iter().map(|stretch| stretch.windows.len()).sum::<usize>() >= shared as usize {
        return Ok(());
    }
    done.push(Stretch::unsimulated(shared..windows.end, own, Sums::Simulated));
    leader.terms.owner = Owner::Trace(job.0);
    let work = Work { windows, done, ..Work::default() };
    tokio::select! {
        outcome = teams::simulate(leader, model, work) => outcome?,
        error = resume::keep_saving(leader, (attempt, own), known) => return Err(error),
    }
    leader.terms.owner = own;
    Ok(())
}
