//! The lists of traces and of runs, whole or a page at a time.
//!
//! A call with no `limit` gets all of a list, from one catalogue. A long one is sent as it is made.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::future::join_all;
use futures::{StreamExt, stream};
use ripplecast_api::{ApiError, Label, Page, RunId, RunList, TraceId, TraceList};
use ripplecast_control::{Catalogue, RunHead, Trace};
use ripplecast_trace::words::shorten;
use serde::{Deserialize, Serialize};
use utoipa_axum::routes;

use super::failure::Failure;
use super::reply::Buffered;
use super::{Routes, describe};
use crate::Server;
use crate::auth::Auth;

/// A list up to this long is sent in one piece.
const ENTRIES_AT_ONCE: usize = 256;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(list_traces)).routes(routes!(list_runs))
}

/// The id before which a page ends.
fn end_of(Page { limit, before }: &Page) -> Result<u64, ApiError> {
    if *limit == Some(0) {
        return Err(ApiError::invalid("a page has at least 1 entry").cure("raise `limit`"));
    }
    let Some(before) = before else { return Ok(u64::MAX) };
    before.parse().map_err(|_| {
        ApiError::invalid(format!("before {:?} is no place in a list", shorten(before)))
            .cure("give the `earlier` of the last reply")
    })
}

/// The ids of a page, oldest first, and what leads to the page before.
fn cut(newest_first: impl Iterator<Item = u64>, limit: Option<u32>) -> (Vec<u64>, Option<String>) {
    let mut rest = newest_first.fuse();
    let mut ids = Vec::from_iter(rest.by_ref().take(limit.map_or(usize::MAX, |it| it as usize)));
    ids.reverse();
    let earlier = rest.next().and(ids.first()).map(u64::to_string);
    (ids, earlier)
}

/// An object with the entries under `field`, and with `earlier`.
async fn reply<T: Serialize, F: Future<Output = Vec<T>> + Send + 'static>(
    field: &str,
    (ids, earlier): (Vec<u64>, Option<String>),
    describe: impl Fn(Vec<u64>) -> F + Send + 'static,
) -> Response {
    let batches = Vec::from_iter(ids.chunks(ENTRIES_AT_ONCE).map(<[u64]>::to_vec));
    let entries = stream::iter(batches).then(describe).enumerate().then(|(number, entries)| {
        let list = serde_json::to_string(&entries).expect("entries serialise");
        let text = [if number == 0 { "" } else { "," }, &list[1..list.len() - 1]].concat();
        async move {
            tokio::task::yield_now().await;
            text
        }
    });
    let [start, end] =
        [format!("{{\"{field}\":["), format!("],\"earlier\":{}}}", serde_json::json!(earlier))];
    let (first, rest) = entries.boxed().into_future().await;
    let first = start + &first.unwrap_or_default();
    let about = [(CONTENT_TYPE, "application/json")];
    if ids.len() <= ENTRIES_AT_ONCE {
        return (about, first + &end).into_response();
    }
    let buffered = Extension(Buffered { bytes: (size_of_val(&ids[..]) + first.len()) as u64 });
    let pieces = stream::iter([first]).chain(rest).chain(stream::iter([end]));
    (about, buffered, Body::from_stream(pieces.map(Ok::<_, ApiError>))).into_response()
}

/// Lists the traces, oldest first.
#[utoipa::path(
    get, path = "/v1/traces", tag = "traces",
    params(Page, ("label" = Option<Vec<String>>, Query,
        description = "KEY=VALUE. Lists only the traces that have all these labels"),
        ("state" = Option<String>, Query, description = "With `uploading`, lists only the open traces")),
    responses((status = OK, description = "The traces", body = TraceList))
)]
async fn list_traces(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(page): Query<Page>,
    Query(parameters): Query<Vec<(String, String)>>,
) -> Result<Response, Failure> {
    caller.may_read()?;
    let labels = parameters.iter().filter(|it| it.0 == "label").map(|it| it.1.parse());
    let (labels, end) = (labels.collect::<Result<Vec<Label>, _>>()?, TraceId(end_of(&page)?));
    let only_open = match parameters.iter().find(|it| it.0 == "state") {
        Some((_, state)) if state != "uploading" => {
            return Err(ApiError::invalid("the only state to list by is `uploading`").into());
        }
        state => state.is_some(),
    };
    let catalogue = server.control.read().await?;
    let found = search(&catalogue, move |catalogue| {
        let is_listed = |trace: &&Arc<Trace>| {
            !trace.is_temporary()
                && (trace.is_open() || !only_open)
                && labels.iter().all(|it| it.is_among(&trace.provenance.labels))
        };
        cut(
            catalogue.traces_before(&caller, end).rev().filter(is_listed).map(|it| it.id.0),
            page.limit,
        )
    });
    let found = found.await?;
    let describe = move |ids: Vec<u64>| {
        let (server, catalogue) = (server.clone(), catalogue.clone());
        async move {
            let each = |id| describe::trace(&server, &catalogue, &catalogue.traces[&TraceId(id)]);
            join_all(ids.into_iter().map(each)).await
        }
    };
    Ok(reply("traces", found, describe).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RunsQuery {
    trace: Option<String>,
    #[serde(default)]
    unfinished: bool,
    limit: Option<u32>,
    before: Option<String>,
}

/// Lists the runs, oldest first.
#[utoipa::path(
    get, path = "/v1/runs", tag = "runs",
    params(("trace" = Option<String>, Query,
        description = "Lists only the runs of the trace with this name"),
        ("unfinished" = Option<bool>, Query,
        description = "Lists only those that are queued or going"), Page),
    responses((status = OK, description = "The runs", body = RunList))
)]
async fn list_runs(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(RunsQuery { trace, unfinished, limit, before }): Query<RunsQuery>,
) -> Result<Response, Failure> {
    caller.may_read()?;
    let end = RunId(end_of(&Page { limit, before })?);
    let catalogue = server.control.read().await?;
    let trace =
        trace.map(|name| catalogue.find_trace(&caller, &name).map(|it| it.id)).transpose()?;
    let found = search(&catalogue, move |catalogue| {
        let is_listed = |run: &&RunHead| match (trace, &catalogue.traces[&run.trace]) {
            (Some(trace), _) => trace == run.trace,
            (None, own) => !own.is_temporary() || own.recorded_run != Some(run.id),
        };
        let ids = match trace {
            _ if unfinished => {
                catalogue.unfinished_runs_for(&caller).iter().map(|it| it.id).collect()
            }
            Some(trace) => catalogue.runs.of_trace(trace),
            None => {
                let all = catalogue.runs_before(&caller, end).rev();
                return cut(all.filter(is_listed).map(|it| it.id.0), limit);
            }
        };
        let runs =
            ids.into_iter().rev().filter(|&id| id < end).filter_map(|id| catalogue.runs.head(id));
        cut(runs.filter(is_listed).map(|it| it.id.0), limit)
    });
    let found = found.await?;
    let describe = move |ids: Vec<u64>| {
        let (server, catalogue) = (server.clone(), catalogue.clone());
        async move {
            let runs = catalogue.runs.get_all(&Vec::from_iter(ids.into_iter().map(RunId)));
            describe::runs(&server, &catalogue, &runs).await
        }
    };
    Ok(reply("runs", found, describe).await)
}

/// A page may lie behind very many entries that are not the caller's, or lack a label.
async fn search<T: Send + 'static>(
    catalogue: &Arc<Catalogue>,
    find: impl FnOnce(&Catalogue) -> T + Send + 'static,
) -> Result<T, ApiError> {
    let catalogue = catalogue.clone();
    tokio::task::spawn_blocking(move || find(&catalogue)).await.map_err(ApiError::internal)
}
