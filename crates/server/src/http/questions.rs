//! Questions to a published run. Each finds its run once, so its answer comes from that run alone.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE, REFRESH, RETRY_AFTER};
use axum::http::{HeaderMap, HeaderValue, Version};
use axum::response::{IntoResponse, Response};
use ripplecast_api::queries::{
    Diagnosis, DiagnosisQuery, ExportFormat, ExportQuery, HeatMap, HeatMapQuery, Profile,
    ProfileQuery, Reply, Stalls, StallsQuery, Steps, StepsQuery, Timelines, TimelinesQuery, Waits,
    WaitsQuery, Why, WhyQuery,
};
use ripplecast_api::{
    ApiError, Change, CompareQuery, Compared, Comparison, END_HEADER, RunId, StepChange, StepTimes,
};
use utoipa_axum::routes;

use super::describe::{self, find_run};
use super::{Failure, Routes, reply};
use crate::auth::{Auth, Caller};
use crate::memory::Holding;
use crate::query::Question;
use crate::web::TopWaits;
use crate::{Server, query, upgrade};

pub(super) fn routes() -> Routes {
    question_routes().routes(routes!(compare)).routes(routes!(export))
}

pub(crate) async fn named_run(
    server: &Server,
    caller: &Caller,
    name: &str,
) -> Result<RunId, ApiError> {
    caller.may_read()?;
    find_run(&*upgrade::catalogue_for(server, caller, name).await?, caller, name)
}

/// The same for a question that needs more than the run's summaries.
pub(crate) async fn detailed_run(
    server: &Arc<Server>,
    caller: &Caller,
    name: &str,
) -> Result<RunId, ApiError> {
    let run = named_run(server, caller, name).await?;
    upgrade::make_successor(server, caller, run).await?;
    Ok(run)
}

async fn answer<Q: Question>(
    server: &Arc<Server>,
    (caller, name): (&Caller, &str),
    question: Q,
) -> Result<Response, Failure> {
    let run = match question.needs_detail() {
        true => detailed_run(server, caller, name).await?,
        false => named_run(server, caller, name).await?,
    };
    if Q::GAINS_BY_DETAIL && !question.needs_detail() {
        upgrade::try_for_successor(server, caller, run).await;
    }
    let holding = query::hold_answers(server, run, &question, 1).await?;
    Ok(reply::json(query::answer(server, run, question).await?, holding))
}

/// Gives each [`Question`] its address and its description. `as` names one that takes another's parameters.
macro_rules! questions {
    ($($(#[$doc:meta])* $name:ident, $path:literal: $query:ident $(as $question:ident)? -> $answer:ident;)*) => {
        $(
            $(#[$doc])*
            #[utoipa::path(
                get, path = $path, tag = "questions",
                params(("run" = String, Path, description = "A run's id, or a trace's name"), $query),
                responses((status = OK, description = "The answer", body = Reply<$answer>))
            )]
            async fn $name(
                State(server): State<Arc<Server>>,
                Auth(caller): Auth,
                Path(name): Path<String>,
                Query(query): Query<$query>,
            ) -> Result<Response, Failure> {
                $(let query = $question(query);)?
                answer(&server, (&caller, &name), query).await
            }
        )*

        fn question_routes() -> Routes {
            Routes::new()$(.routes(routes!($name)))*
        }

        /// Takes the questions that other servers forward.
        pub(crate) fn accept_questions(server: &Arc<Server>) {
            $(query::accept::<questions!(@first $($question)? $query)>(server);)*
        }
    };
    (@first $first:ident $($rest:ident)?) => { $first };
}

questions! {
    /// What made the run slow, and what mending each would gain.
    diagnose, "/v1/runs/{run}/diagnose": DiagnosisQuery -> Diagnosis;
    /// How long each step took.
    steps, "/v1/runs/{run}/steps": StepsQuery -> Steps;
    /// Unusual steps and waits, worst first.
    stalls, "/v1/runs/{run}/stalls": StallsQuery -> Stalls;
    /// The origin of a slow step or a long wait.
    why, "/v1/runs/{run}/why": WhyQuery -> Why;
    /// Who waited, and who made them.
    waits, "/v1/runs/{run}/waits": WaitsQuery -> Waits;
    /// As `waits`, but lists only the ranks, nodes and regions that waited most or caused most waiting.
    top_waits, "/v1/runs/{run}/top-waits": WaitsQuery as TopWaits -> Waits;
    /// A recording's functions, source lines and file I/O, by their time on the critical path.
    profile, "/v1/runs/{run}/profile": ProfileQuery -> Profile;
    /// Waiting by node or rank over time.
    heat_map, "/v1/runs/{run}/heat-map": HeatMapQuery -> HeatMap;
    /// What some ranks did over time.
    timelines, "/v1/runs/{run}/timelines": TimelinesQuery -> Timelines;
}

/// How a run differs from another of the same trace.
#[utoipa::path(
    get, path = "/v1/runs/{run}/compare", tag = "questions",
    params(("run" = String, Path, description = "A run's id, or a trace's name"), CompareQuery),
    responses((status = OK, description = "The difference", body = Reply<Compared>))
)]
async fn compare(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Path(name): Path<String>,
    Query(query): Query<CompareQuery>,
) -> Result<Response, Failure> {
    caller.may_read()?;
    let (compared, holding) = compared(&server, &caller, &name, query).await?;
    let json = server.compute(move || serde_json::to_vec(&compared)).await;
    Ok(reply::json(json.map_err(ApiError::internal)?.into(), holding))
}

pub(crate) async fn compared(
    server: &Arc<Server>,
    caller: &Caller,
    name: &str,
    CompareQuery { base, group }: CompareQuery,
) -> Result<(Reply<Compared>, Holding), ApiError> {
    if let Some(base) = &base {
        upgrade::catalogue_for(server, caller, base).await?;
    }
    let catalogue = upgrade::catalogue_for(server, caller, name).await?;
    let run = describe::run(server, &catalogue, find_run(&catalogue, caller, name)?).await?;
    let base = match (base, &run.against_recording) {
        (None, Some(recording)) => recording.base,
        (base, _) => find_run(&catalogue, caller, base.as_ref().unwrap_or(&run.trace))?,
    };
    let base = describe::run(server, &catalogue, base).await?;
    if base.trace != run.trace {
        let cause =
            format!("{} is a run of {}, and {} of {}", base.run, base.trace, run.run, run.trace);
        return Err(ApiError::invalid(cause).cure("compare two runs of one trace"));
    }
    let question = StepsQuery { group, ..StepsQuery::default() };
    let holding = query::hold_answers(server, run.run, &question, 2).await?;
    let steps = |run| query::ask(server, run, question);
    let (before_steps, after_steps) = tokio::try_join!(steps(base.run), steps(run.run))?;
    let (Some(mut before), Some(mut after)) = (base.summary, run.summary) else {
        return Err(ApiError::unavailable("a run was published during the comparison"));
    };
    upgrade::check_same_steps(server, &catalogue, [base.run, run.run]).await?;
    for (summary, steps) in [(&mut before, &before_steps), (&mut after, &after_steps)] {
        summary.step_times = StepTimes::of(steps.body.steps.iter().map(|step| step.duration_ns));
        summary.start_up_ns = summary.start_up_ns.filter(|_| group.is_none_or(|group| group == 0));
    }
    let pairs = before_steps.body.steps.iter().zip(&after_steps.body.steps);
    let steps = pairs.map(|(from, to)| StepChange {
        step: to.step,
        change: Change::new(from.duration_ns, to.duration_ns),
    });
    let only_after = after.notes.iter().filter(|note| !before.notes.contains(note));
    let mut notes: Vec<_> = before.notes.iter().chain(only_after).cloned().collect();
    if before.variants.len().max(after.variants.len()) > 1 {
        notes.push("Of a run with several seeds or values, the first timeline is compared.".into());
    }
    let body = Compared {
        scenario: run.scenario,
        base_scenario: base.scenario,
        identical: before.digest == after.digest,
        comparison: Comparison::new(base.run, &before, &after),
        steps: steps.collect(),
        notes,
    };
    Ok((Reply { run: run.run, trace: run.trace, partial: run.partial, body }, holding))
}

/// The timeline as a file. A failure after the first byte breaks the connection.
///
/// HTTP/1.0 shows a break only by the length, so for it the file is made twice, first to be counted.
/// That is left out for a call with `Ripplecast-End`: the reply repeats it, and ends with its value.
#[utoipa::path(
    get, path = "/v1/runs/{run}/export", tag = "questions",
    params(("run" = String, Path, description = "A run's id, or a trace's name"), ExportQuery),
    responses((status = OK, description = "The file", content(
        ("text/csv"), ("application/vnd.apache.parquet"), ("application/octet-stream"), ("text/plain")
    )))
)]
async fn export(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Path(name): Path<String>,
    Query(query): Query<ExportQuery>,
    version: Version,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let run = detailed_run(&server, &caller, &name).await?;
    let (content_type, extension) = match query.format {
        ExportFormat::Csv => ("text/csv; charset=utf-8", "csv"),
        ExportFormat::Parquet => ("application/vnd.apache.parquet", "parquet"),
        ExportFormat::Perfetto => ("application/octet-stream", "pftrace"),
        ExportFormat::Goal => ("text/plain; charset=utf-8", "goal"),
        ExportFormat::Hostfile => ("text/plain; charset=utf-8", "hosts"),
    };
    let mut length = None;
    if version <= Version::HTTP_10 && !headers.contains_key(END_HEADER) {
        let count = query::export_length(&server, run, query.clone());
        let Ok(bytes) = tokio::time::timeout(LONGEST_SILENCE, count).await else {
            return Ok(still_counting());
        };
        length = Some([(CONTENT_LENGTH, HeaderValue::from(bytes?))]);
    }
    let pieces = query::export(&server, run, query).await?;
    let file = format!("attachment; filename=\"{run}.{extension}\"");
    let about = [(CONTENT_TYPE, content_type), (CONTENT_DISPOSITION, &file)];
    let buffered = Extension(reply::Buffered { bytes: query::AHEAD_BYTES });
    Ok((about, length, buffered, Body::from_stream(pieces)).into_response())
}

/// Proxies commonly give up after 30 or 60 s.
const LONGEST_SILENCE: std::time::Duration = std::time::Duration::from_secs(20);

/// A browser asks again by itself, and so does `curl --retry`.
fn still_counting() -> Response {
    let error = ApiError::unavailable(
        "HTTP/1.0 needs the export's length first, and that is still being counted",
    )
    .cure(
        "ask again, since the count goes on; `proxy_http_version 1.1` in nginx makes it needless",
    );
    ([(REFRESH, "1"), (RETRY_AFTER, "1")], Failure(error)).into_response()
}
