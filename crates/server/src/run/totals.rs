//! The totals of a published run's stretches, as parts that add up to them.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use ripplecast_api::ApiError;
use ripplecast_sim::{Shift, Totals, TotalsPlan};
use ripplecast_store::BlobRef;
use tokio::runtime::Handle;

use super::gather::gather;
use super::record::{self, Sums};
use super::{PublishedRun, stopping, sums};
use crate::Server;

/// How many sums and differences are fetched and decoded at once.
const LOADS_AHEAD: usize = 20;

impl PublishedRun {
    /// Hands over the parts for `stretches`, which are ascending indices. It blocks.
    pub fn totals(
        self: &Arc<Self>,
        server: &Arc<Server>,
        stretches: &[usize],
        with_heat: bool,
        take: &(dyn Fn(Totals) + Sync),
    ) -> Result<(), ApiError> {
        let mut stored = Vec::<BlobRef>::new();
        let mut loads = Vec::<BoxFuture<'_, Result<Totals, ApiError>>>::new();
        let (mut relative, mut replayed) = (Vec::<Range<u32>>::new(), Vec::new());
        let mut unstored = Vec::new();
        for stretch in stretches.iter().map(|&at| &self.stretches[at]) {
            match stretch.totals {
                Sums::Simulated | Sums::AsRecorded => unstored.push(stretch.clone()),
                Sums::Own(blob) => stored.push(blob),
                Sums::Relative(difference) => {
                    loads.extend(difference.map(|blob| self.difference(server, blob).boxed()));
                    match relative.last_mut().filter(|last| last.end == stretch.windows.start) {
                        Some(last) => last.end = stretch.windows.end,
                        None => relative.push(stretch.windows.clone()),
                    }
                }
            }
        }
        for windows in relative {
            let plan = TotalsPlan::new(windows, self.recorded.iter().map(|own| own.0.clone()));
            stored.extend(plan.stored.into_iter().map(|at| self.recorded[at].1));
            replayed.extend(plan.replayed);
        }
        if !unstored.is_empty() {
            loads.push(gather(server, self, unstored, with_heat).boxed());
        }
        let shares = sums::shares(server, &stored, with_heat).into_iter();
        loads.extend(shares.map(|(share, adder)| share.by(server, adder).boxed()));
        let (runtime, mut loaded) =
            (Handle::current(), stream::iter(loads).buffer_unordered(LOADS_AHEAD));
        while let Some(totals) = stopping::wait(&runtime, loaded.next()) {
            take(totals?);
        }
        if !replayed.is_empty() {
            let recorded = stopping::wait(&runtime, self.recorded_run(server))?;
            take(recorded.simulated(server, replayed)?);
        }
        Ok(())
    }

    async fn difference(&self, server: &Server, blob: BlobRef) -> Result<Totals, ApiError> {
        let (totals, shifts): (Totals, Vec<Shift>) = record::load_any(server, &blob).await?;
        let plan = self.graph.plan.clone();
        Ok(server.compute(move || Totals::sum([Shift::totals(&shifts, &plan), totals])).await)
    }

    /// Fails as this run's own replayer would, if its graph has been replaced.
    pub(super) async fn recorded_run(
        self: &Arc<Self>,
        server: &Arc<Server>,
    ) -> Result<Arc<Self>, ApiError> {
        self.check_detail(server)?;
        let recorded = server.control.catalogue().trace(self.graph.trace)?.recorded_run;
        let recorded =
            recorded.ok_or_else(|| ApiError::unavailable("the trace is being built again"))?;
        super::open(server, recorded).await
    }
}
