//! Drives a `layout`. Its search replays the first recording without publishing runs, but for the split that it chooses.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use ripplecast_api::queries::{Layout, LayoutRequest, Reply, Talk};
use ripplecast_api::{ApiError, RunId, RunRequest, Scenario};
use ripplecast_control::Trace;
use ripplecast_diff::{LayoutSearch, Recording};

use super::diff::{Chosen, side, side_bytes};
use super::questions::{Price, ReadTalk, ask};
use crate::auth::{Auth, Caller};
use crate::http::{Answer, describe, ended};
use crate::memory::{self, Holder};
use crate::{Server, run};

const MOST_RECORDINGS: usize = 32;

/// The best split of ranks among a coupled job's components, from recordings with other splits.
///
/// It waits for some replays of the first recording.
#[utoipa::path(
    post, path = "/v1/layout", tag = "runs", request_body = LayoutRequest,
    responses((status = OK, description = "The split, with the run that predicts it", body = Reply<Layout>))
)]
pub(super) async fn layout(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Json(LayoutRequest { traces, ranks, split }): Json<LayoutRequest>,
) -> Answer<Reply<Layout>> {
    caller.may_read()?;
    if traces.len() > MOST_RECORDINGS {
        return Err(ApiError::invalid(format!("the limit is {MOST_RECORDINGS} recordings")).into());
    }
    let (mut recordings, mut first) = (Vec::new(), None);
    for name in &traces {
        let chosen = Chosen::find(&server, &caller, name).await?;
        let bytes = memory::guess_bytes(&server, side_bytes(&server, &caller, &chosen).await?);
        let _holding = memory::hold(&server, Holder::Client, "this layout", bytes).await?;
        let own = side(&server, &caller, &chosen).await?;
        first.get_or_insert((own.run, own.source.clone(), chosen.trace));
        let talk = match own.run {
            Some(run) => ask(&server, run, ReadTalk).await?,
            None => Talk::default(),
        };
        let recording =
            server.compute(move || Recording::new(own.source.trace, &own.summary, talk)).await;
        recordings.push(recording.map_err(ApiError::invalid)?);
    }
    let search = server.compute(move || LayoutSearch::new(recordings, ranks, split)).await;
    let (mut search, (recorded, source, trace)) =
        (search.map_err(ApiError::invalid)?, first.expect("it has a recording"));
    let recorded = recorded.ok_or_else(|| {
        ApiError::conflict(format!(
            "the events of {} have expired, and the first trace is replayed",
            source.trace
        ))
        .cure("name one that has its events first")
    })?;
    while let Some(replays) = search.replays() {
        let gains_ns = match replays.is_empty() {
            true => Vec::new(),
            false => ask(&server, recorded, Price::of(&replays)).await?.gains_ns,
        };
        search = server
            .compute(move || {
                search.add(&gains_ns);
                search
            })
            .await;
    }
    let run = publish(&server, &caller, &trace, search.chosen()).await?;
    let info = describe::run(&server, &server.control.catalogue(), run).await?;
    let Some(summary) = info.summary else {
        return Err(info
            .error
            .unwrap_or_else(|| ApiError::conflict(format!("{run} was cancelled")))
            .into());
    };
    let body = search.answer(summary.range.map(|range| range.total_ns));
    Ok(Json(Reply { run, trace: source.trace, partial: source.partial, body }))
}

async fn publish(
    server: &Arc<Server>,
    caller: &Caller,
    trace: &Trace,
    scenario: Scenario,
) -> Result<RunId, ApiError> {
    let request = RunRequest { trace: trace.name.clone(), scenario, ..RunRequest::default() };
    let run = run::submit(server, caller.clone(), trace, request).await?;
    ended(server, run).await?;
    Ok(run)
}
