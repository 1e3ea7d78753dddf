//! Gives questions their run's stored loss table, and has the recording's made as soon as it is published.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_api::{ApiError, RunId, RunState};
use ripplecast_blame::{Summary, Tables};
use ripplecast_control::Catalogue;
use ripplecast_sim::loss::{GrowingJob, LossTable};
use ripplecast_store::Owner;
use serde::{Deserialize, Serialize};

use super::desk::Work;
use super::opened::Opened;
use super::questions::Question;
use crate::Server;
use crate::run::{Keepers, stopping};

impl Opened {
    pub(super) fn keepers(&self, of_recording: bool) -> Keepers {
        let owner =
            if of_recording { Owner::Trace(self.trace.id.0) } else { Owner::Run(self.run.key) };
        Keepers::new(&self.server, &self.run.graph, owner)
    }
}

impl Tables for Opened {
    fn trace_key(&self) -> (u64, usize) {
        (self.trace.id.0, self.trace.former.len())
    }

    fn growing_job(&self) -> Option<GrowingJob> {
        let (graph, (job, lasting_windows)) = (&self.run.graph, self.run.graph.shared_windows()?);
        let hashes = (0..graph.plan.windows.len() as u32).map(|at| graph.hash_of(at..at + 1));
        let has_snapshots = job != graph.trace || graph.earlier.is_some();
        has_snapshots.then(|| GrowingJob { id: job.0, hashes: hashes.collect(), lasting_windows })
    }

    fn load(&self, of_recording: bool) -> Option<LossTable> {
        let begun = tokio::time::Instant::now();
        let table = stopping::wait(&self.runtime, self.keepers(of_recording).load());
        let (is_kept, took) = (table.is_some(), begun.elapsed());
        tracing::debug!(target: "table", run = %self.run.id, of_recording, is_kept, ?took, "sought");
        table
    }

    fn save(&self, of_recording: bool, table: Arc<LossTable>) {
        tracing::debug!(target: "table", run = %self.run.id, of_recording, "made");
        super::cells::forget(&self.server, &self.run.graph, self.run.key);
        let keepers = self.keepers(of_recording);
        if of_recording {
            return stopping::wait(&self.runtime, keepers.save(table));
        }
        // A user waits for the question that made a what-if's table.
        self.server.spawn(async move { keepers.save(table).await });
    }

    fn load_for_mends(&self) -> Option<LossTable> {
        stopping::wait(&self.runtime, self.keepers(true).load_for_mends())
    }
}

/// Asks for nothing but that the run's table be there.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MakeTable;

impl Question for MakeTable {
    const NAME: &'static str = "query.make-table";
    const MAY_HEDGE: bool = false;
    type Answer = Made;

    /// Their holder keeps the table, and is also the server that `diagnose` goes to.
    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        Some(0..1)
    }

    async fn answer(self, opened: Opened) -> Result<Made, ApiError> {
        let work = Work::Sweep { events: opened.summary.plan.events() };
        opened.ask(&self, work, |_, run| run?.losses().map(|_| Made {})).await
    }
}

#[derive(Clone, Serialize)]
pub(super) struct Made {}

/// Makes the table of a recording's run once that is published, and then its trace's summary.
/// If this fails, the first question does.
pub(crate) fn make_table_of(server: &Arc<Server>, run: RunId) {
    let own = server.clone();
    server.spawn(async move {
        let state = |catalogue: &Arc<Catalogue>| catalogue.runs.get(&run).map(|run| run.state);
        let has_ended = |catalogue: &Arc<Catalogue>| state(catalogue).is_none_or(RunState::is_final).then(|| state(catalogue));
        if own.control.until(has_ended).await == Some(RunState::Published) {
            let make = async {
                super::answer(&own, run, MakeTable).await?;
                crate::across::summary::follow_recording(&own, run).await
            };
            tokio::select! {
                made = make => {
                    made.inspect_err(|error| tracing::info!(%run, %error, "the loss table or the summary is left to the first question")).ok();
                }
                () = own.control.until(|catalogue| state(catalogue).is_none().then_some(())) => {}
            }
        }
    });
}
