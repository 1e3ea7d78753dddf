//! Takes a recording's [`Fingerprint`], by which `nodes` knows the traces of one job.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use ripplecast_api::ApiError;
use ripplecast_blame::Summary;
use ripplecast_diff::{CallTimes, Fingerprint};
use ripplecast_trace::ChunkBody;
use serde::{Deserialize, Serialize};

use super::questions::FIRST_WINDOWS;
use crate::build;
use crate::query::{Opened, Question, Work};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TakeFingerprint;

impl Question for TakeFingerprint {
    const NAME: &'static str = "query.fingerprint";
    const MAY_HEDGE: bool = false;
    type Answer = Fingerprint;

    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        FIRST_WINDOWS
    }

    async fn answer(self, opened: Opened) -> Result<Fingerprint, ApiError> {
        let calls = call_times(&opened).await?;
        let work = Work::Sweep { events: opened.summary.plan.events() };
        let answer = opened.ask(&self, work, move |Opened { trace, summary, .. }, run| {
            let is_partial = build::summary(trace).is_some_and(|it| it.partial.is_some());
            let (Summary { plan, outline, .. }, table) = (&**summary, run?.losses()?);
            Ok(Fingerprint::new(&trace.header, is_partial, &calls, plan, outline, &table))
        });
        answer.await
    }
}

async fn call_times(opened: &Opened) -> Result<CallTimes, ApiError> {
    let mut chunks = pin!(opened.server.open_trace(&opened.trace).await?.stream(0..1));
    let mut calls = CallTimes::default();
    while let Some(chunk) = chunks.try_next().await? {
        let body = opened.server.compute(move || ChunkBody::decode(&chunk.bytes)).await;
        if !calls.add(&body.map_err(ApiError::internal)?) {
            break;
        }
    }
    Ok(calls)
}
