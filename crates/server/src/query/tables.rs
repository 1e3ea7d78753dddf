//! Gives questions their run's stored loss table, and has the recording's made as soon as it is published.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use ripplecast_api::{ApiError, RunId, RunState};
use ripplecast_blame::flights::Flights;
use ripplecast_blame::{PART_EVENTS, Summary, Tables};
use ripplecast_control::Catalogue;
use ripplecast_sim::loss::{Changes, GrowingJob, LossTable};
use ripplecast_sim::{Model, Unmended};
use ripplecast_store::Owner;
use serde::{Deserialize, Serialize};

use super::desk::Work;
use super::opened::Opened;
use super::questions::Question;
use crate::run::{Keepers, failure, stopping};
use crate::{Server, lull};

/// The table of a trace with more events takes longer to make than to pass between servers.
pub(super) const LARGE_TABLE_EVENTS: u64 = 500_000_000;

impl Opened {
    pub(super) fn keepers(&self, of_recording: bool) -> Keepers {
        let graph = &self.run.graph;
        match of_recording {
            true => {
                let recorded = graph.derived.as_ref().map_or(graph, |own| own.recorded());
                Keepers::new(&self.server, recorded, Owner::Trace(self.trace.id.0))
            }
            false => Keepers::new(&self.server, graph, Owner::Run(self.run.key)),
        }
    }

    /// Leaves a large recording's table to the one server that is asked for it as the recording is published, and
    /// waits for it. Several would each gather all passes. It holds nothing meanwhile, and a failure only costs time.
    pub(super) async fn await_recorded_table(&self) {
        let plan = &self.summary.plan;
        let is_large = plan.events() > LARGE_TABLE_EVENTS || Changes::is_large_reshaping(plan);
        let is_large = is_large && self.detail.is_ok();
        let Some(recorded) = self.trace.recorded_run.filter(|_| is_large) else { return };
        let load = || {
            self.desk
                .cache
                .load_recorded_table(self.trace_key(), async { self.keepers(true).load().await })
        };
        if !load().await && make_recorded_table(&self.server, recorded).await.is_ok() {
            load().await;
        }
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

    fn load_flights(&self, of_recording: bool) -> Option<Flights> {
        stopping::wait(&self.runtime, self.keepers(of_recording).load_flights())
    }

    fn save_flights(&self, of_recording: bool, flights: Arc<Flights>) {
        let keepers = self.keepers(of_recording);
        self.server.spawn(async move { keepers.save_flights(flights).await });
    }

    fn key_of(&self, work: &Unmended) -> u64 {
        work.key(self.mender.id())
    }

    fn load_for_mends(&self, work: &Unmended) -> Option<LossTable> {
        let keepers = Keepers::of_work(&self.server, &self.run.graph, self.mender, work);
        stopping::wait(&self.runtime, keepers.load_for_mends())
    }

    fn save_for_mends(&self, work: &Unmended, table: Arc<LossTable>) {
        tracing::debug!(target: "table", run = %self.run.id, "made for a mend");
        super::cells::forget(&self.server, &self.run.graph, self.key_of(work));
        let keepers = Keepers::of_work(&self.server, &self.run.graph, self.mender, work);
        stopping::wait(&self.runtime, keepers.save_for_mends(table));
    }
}

/// Has the cluster make and keep the tables that the mends of a run need, before its tasks begin. If this fails,
/// each of its servers makes them alone.
pub(crate) async fn make_tables_for_mends(
    server: &Arc<Server>,
    recorded: RunId,
    owner: Owner,
    passes: &[Arc<Model>],
) {
    let wanted = Vec::from_iter(passes.iter().flat_map(|model| model.lacking_tables()));
    let plan = passes[0].plan();
    if wanted.is_empty() || plan.events() < PART_EVENTS.end || plan.reshaping.is_some() {
        return;
    }
    let make = async {
        let mut opened = Opened::new(server, recorded).await?;
        if opened.keepers(true).load_for_mends().await.is_none() {
            make_recorded_table(server, recorded).await?;
        }
        if wanted.iter().all(Unmended::is_recording) {
            return Ok(());
        }
        opened.mender = owner;
        let ticket = opened.admit(Work::Sweep { events: opened.summary.plan.events() }).await?;
        let (made, _leaving) = Arc::new(opened).start(ticket, move |opened, run| {
            let source = run.map_err(opened.failure())?.replayer().source();
            wanted.iter().try_for_each(|work| source.table_of(work).map(drop)).map_err(failure)
        });
        made.await
    };
    if let Err(error) = Box::pin(make).await {
        tracing::info!(%error, "each server makes the tables for a run's mends");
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
        opened
            .ask(&self, work, |_, run| {
                run?.losses()?;
                Ok(Made {})
            })
            .await
    }
}

/// Asks that the recording's cells be where its what-ifs' tables need them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SpreadCells;

impl Question for SpreadCells {
    const NAME: &'static str = "query.spread-cells";
    const MAY_HEDGE: bool = false;
    type Answer = Made;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        MakeTable.windows(summary)
    }

    async fn answer(self, opened: Opened) -> Result<Made, ApiError> {
        let work = Work::Sweep { events: opened.summary.plan.events() };
        let spread = opened.ask(&self, work, |Opened { server, run: published, .. }, run| {
            run?.spread_recorded_cells()?;
            super::cells::forget(server, &published.graph, published.key);
            Ok(Made {})
        });
        spread.await
    }
}

#[derive(Clone, Serialize)]
pub(super) struct Made {}

fn make_recorded_table(
    server: &Arc<Server>,
    recorded: RunId,
) -> BoxFuture<'_, Result<(), ApiError>> {
    Box::pin(async move { super::answer(server, recorded, MakeTable).await.map(drop) })
}

/// Makes the table of a recording's run once that is published, and then its trace's summary.
/// If this fails, the first question does.
pub(crate) fn make_table_of(server: &Arc<Server>, run: RunId) {
    let own = server.clone();
    server.spawn(async move {
        let state = |catalogue: &Arc<Catalogue>| catalogue.runs.get(&run).map(|run| run.state);
        let has_ended = |catalogue: &Arc<Catalogue>| state(catalogue).is_none_or(RunState::is_final).then(|| state(catalogue));
        if own.control.until(has_ended).await == Some(RunState::Published) {
            let make = async {
                make_recorded_table(&own, run).await?;
                let graph = crate::run::open(&own, run).await?.graph.clone();
                if graph.earlier.is_some() && super::cells::homes(&graph).are_far_apart {
                    lull::in_lulls(&own, || super::answer(&own, run, SpreadCells)).await?;
                }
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
