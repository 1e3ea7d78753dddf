//! One published run, held open for the length of a question.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use ripplecast_api::queries::Reply;
use ripplecast_api::{ApiError, RunId};
use ripplecast_blame::{BlameError, Stored, Summary};
use ripplecast_control::{Run, Trace};
use ripplecast_sim::{Replayer, Totals};
use ripplecast_store::{Owner, Pin};
use tokio::runtime::Handle;

use super::desk::Desk;
use super::questions::Question;
use super::tiles::Overlapped;
use crate::run::{self, PublishedRun};
use crate::{Server, build, upgrade};

const SUMMARY_BYTES_PER_ITEM: usize = 128;

pub struct Opened {
    pub server: Arc<Server>,
    pub(super) desk: Arc<Desk>,
    pub trace: Arc<Trace>,
    /// The run that was asked about. If that is an earlier release's, `run` may be its successor.
    asked: RunId,
    pub run: Arc<PublishedRun>,
    pub summary: Arc<Summary>,
    /// Whether the run gives detail, or else why not.
    pub detail: Result<(), ApiError>,
    pub runtime: Handle,
    /// The run with which the tables for its mends are kept.
    pub(super) mender: Owner,
    _pins: Vec<Pin>,
}

impl Opened {
    pub async fn new(server: &Arc<Server>, asked: RunId) -> Result<Self, ApiError> {
        Self::open(server, asked, true).await
    }

    /// Its future is so large that the copies in a few callers' frames would overflow a thread's stack.
    #[inline(never)]
    fn open(
        server: &Arc<Server>,
        asked: RunId,
        with_results: bool,
    ) -> BoxFuture<'_, Result<Self, ApiError>> {
        Box::pin(Self::open_unboxed(server, asked, with_results))
    }

    async fn open_unboxed(
        server: &Arc<Server>,
        asked: RunId,
        with_results: bool,
    ) -> Result<Self, ApiError> {
        let catalogue = server.control.catalogue();
        let id = upgrade::answering_run(server, &catalogue, asked).await?;
        let trace = catalogue.trace(catalogue.run(id)?.trace)?.clone();
        let owners = trace.stored_under().map(|trace| Owner::Trace(trace.0));
        let owners = owners.into_iter().chain([catalogue.run_owner(id)]);
        let pins = owners.map(|owner| server.store.pin(owner)).collect();
        let (run, desk) = (run::open_with(server, id, with_results).await?, Desk::of(server));
        let Ok(summary) = desk.summaries.get(&(run.key, with_results), || {
            let plan = &run.graph.plan;
            let items = plan.ranks() as usize + plan.phases() + plan.windows.len();
            let summary = Summary::new(plan.clone(), run.outline.clone());
            Ok::<_, Infallible>((Arc::new(summary), items * SUMMARY_BYTES_PER_ITEM))
        });
        let (server, detail, runtime) =
            (server.clone(), run.check_detail(server), Handle::current());
        let mender = Owner::Run(run.key);
        Ok(Self { server, desk, trace, asked, run, summary, detail, runtime, mender, _pins: pins })
    }

    /// It builds the run's model, so only work that has been admitted asks for it.
    pub(super) fn replayer(&self) -> Result<Replayer, ApiError> {
        let overlapped = |source| {
            let (server, graph) = (self.server.clone(), self.run.graph.clone());
            let (desk, run, runtime) = (self.desk.clone(), self.run.key, self.runtime.clone());
            Arc::new(Overlapped { source, server, desk, graph, run, runtime }) as _
        };
        Ok(self.run.replayer(&self.server)?.through(overlapped))
    }

    /// The same for a server that saw the run published in this `version` of the catalogue.
    pub async fn for_peer(server: &Arc<Server>, id: RunId, version: u64) -> Result<Self, ApiError> {
        Self::open_at(server, (id, version), true).await
    }

    /// The same for a part of the loss table, which reads the run's work and none of its results.
    pub(super) async fn for_table(
        server: &Arc<Server>,
        id: RunId,
        version: u64,
    ) -> Result<Self, ApiError> {
        Self::open_at(server, (id, version), false).await
    }

    async fn open_at(
        server: &Arc<Server>,
        (id, version): (RunId, u64),
        with_results: bool,
    ) -> Result<Self, ApiError> {
        let catalogue = server.control.catalogue();
        let is_settled = |run: &Run| run.state.is_final() && !run::is_former(&catalogue, run);
        if !catalogue.run(id).is_ok_and(|run| is_settled(&run)) {
            server.control.reach(version).await?;
        }
        let opened = Self::open(server, id, with_results).await?;
        opened.detail.clone()?;
        Ok(opened)
    }

    /// Turns to the step group that was asked for, or else to that of most of `ranks`.
    pub fn of_group(self, group: Option<u32>, ranks: Range<u32>) -> Result<Self, ApiError> {
        let summary = self.summary.select(group, ranks).map_err(self.failure())?;
        Ok(Self { summary, ..self })
    }

    /// Whether other servers hold any of its tiles.
    pub(super) fn is_spread(&self) -> bool {
        let cells = self.run.graph.placement.rows.iter().flat_map(|row| &row.cells);
        cells.flat_map(|cell| &cell.holders).any(|&holder| holder != self.server.id)
    }

    pub fn reply<T>(&self, body: T) -> Reply<T> {
        let partial = build::summary(&self.trace).and_then(|summary| summary.partial);
        Reply { run: self.asked, trace: self.trace.name.clone(), partial, body }
    }

    pub(super) async fn reply_to<Q: Question>(
        self,
        question: Q,
    ) -> Result<Reply<Q::Answer>, ApiError> {
        let Reply { run, trace, partial, body: () } = self.reply(());
        Ok(Reply { run, trace, partial, body: question.answer(self).await? })
    }

    /// Words a failure for the user.
    pub fn failure(&self) -> impl Fn(BlameError) -> ApiError {
        |error| match (error, &self.detail) {
            (BlameError::Invalid(cause), _) => ApiError::invalid(cause),
            (BlameError::Sim(error), _) => run::failure(error),
            (BlameError::NeedsDetail, Err(refusal)) => refusal.clone(),
            (error, _) => ApiError::unavailable(error),
        }
    }
}

impl Stored for Opened {
    fn stretches(&self) -> Vec<Range<u32>> {
        self.run.stretches.iter().map(|stretch| stretch.windows.clone()).collect()
    }

    fn totals(
        &self,
        stretches: &[usize],
        with_heat: bool,
        take: &(dyn Fn(Totals) + Sync),
    ) -> Result<(), BlameError> {
        self.run.totals(&self.server, stretches, with_heat, take).map_err(|error| {
            match self.detail.as_ref().err() == Some(&error) {
                true => BlameError::NeedsDetail,
                false => run::source_failure(error).into(),
            }
        })
    }
}
