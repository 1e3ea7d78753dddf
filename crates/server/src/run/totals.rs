//! The totals of a published run's stretches, as parts that add up to them.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use ripplecast_api::ApiError;
use ripplecast_sim::{Shift, Totals};
use ripplecast_store::BlobRef;

use super::record::{self, Sums};
use super::{PublishedRun, failure};
use crate::Server;
use crate::upgrade::v1;

type Part<'a> = BoxFuture<'a, Result<Totals, ApiError>>;

impl PublishedRun {
    /// `stretches` are ascending indices.
    pub fn totals<'a>(
        self: &'a Arc<Self>,
        server: &'a Arc<Server>,
        stretches: &[usize],
    ) -> Vec<Part<'a>> {
        let stored = |blob: BlobRef| {
            async move { record::load_any::<v1::Totals, _>(server, &blob).await }.boxed()
        };
        let (mut parts, mut relative) = (Vec::new(), Vec::<Range<u32>>::new());
        for stretch in stretches.iter().map(|&at| &self.stretches[at]) {
            match stretch.totals {
                Sums::Own(blob) => parts.push(stored(blob)),
                Sums::Relative(difference) => {
                    parts.extend(difference.map(|blob| self.difference(server, blob).boxed()));
                    match relative.last_mut().filter(|last| last.end == stretch.windows.start) {
                        Some(last) => last.end = stretch.windows.end,
                        None => relative.push(stretch.windows.clone()),
                    }
                }
            }
        }
        for mut left in relative {
            let is_within = |own: &Range<u32>| left.start <= own.start && own.end <= left.end;
            for (windows, blob) in
                Vec::from_iter(self.recorded.iter().filter(|(own, _)| is_within(own)))
            {
                parts.extend(self.as_recorded(server, left.start..windows.start));
                parts.push(stored(*blob));
                left.start = windows.end;
            }
            parts.extend(self.as_recorded(server, left));
        }
        parts
    }

    async fn difference(&self, server: &Server, blob: BlobRef) -> Result<Totals, ApiError> {
        let (totals, shifts): (Totals, Vec<Shift>) = record::load(server, &blob).await?;
        let plan = self.graph.plan.clone();
        Ok(server.compute(move || Totals::sum([Shift::totals(&shifts, &plan), totals])).await)
    }

    /// Simulates some windows of the run as recorded again.
    fn as_recorded<'a>(
        self: &'a Arc<Self>,
        server: &'a Arc<Server>,
        windows: Range<u32>,
    ) -> Option<Part<'a>> {
        let is_needed = !windows.is_empty();
        let replay = async move {
            self.replayer(server)?;
            let recorded = server.control.catalogue().trace(self.graph.trace)?.recorded_run;
            let recorded =
                recorded.ok_or_else(|| ApiError::unavailable("the trace is being built again"))?;
            let replayer = super::open(server, recorded).await?.replayer(server)?;
            let totals = tokio::task::spawn_blocking(move || replayer.totals(windows)).await;
            totals.map_err(ApiError::internal)?.map_err(failure)
        };
        is_needed.then(|| replay.boxed())
    }
}
