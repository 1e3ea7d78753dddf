//! Drives the stages of a `diff`, on both runs at once.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ripplecast_api::queries::{Diff, DiffQuery, GateVerdict, Network};
use ripplecast_api::{ApiError, Label, RunId};
use ripplecast_control::{Catalogue, Trace};
use ripplecast_diff::{Comparison, Replays, SlowerParts, Source, TraceSummary};
use ripplecast_trace::{StepChoice, Topology};
use tokio::try_join;

use super::baseline;
use super::questions::{Price, ReadNetwork, Summarise, ask};
use super::summary::BYTES_PER_STORED_BYTE;
use crate::auth::{Auth, Caller};
use crate::http::Answer;
use crate::http::describe::find_run;
use crate::memory::{self, Holder, QUESTION_WAIT, User};
use crate::query::Opened;
use crate::{Server, build, upgrade};

/// What a diff holds for one region's times in one step or on one rank, from fetching them to its answer.
const BYTES_PER_CELL: u64 = 128;

/// One of the two traces.
pub(super) struct Side {
    /// None if its events have expired.
    pub run: Option<RunId>,
    pub source: Source,
    pub summary: TraceSummary,
    topology: Option<Arc<Topology>>,
}

/// The trace's name, given that or the id of its recording.
async fn trace_name(server: &Server, by: &Caller, name: &str) -> Result<String, ApiError> {
    let Ok(run) = name.parse() else { return Ok(name.to_owned()) };
    let catalogue = server.control.read().await?;
    let id = catalogue.run_id(run)?;
    let trace = catalogue.trace(catalogue.run_for(by, id)?.trace)?;
    if trace.recorded_run == Some(id) {
        return Ok(trace.name.clone());
    }
    Err(ApiError::invalid(format!("{id} is not the recording of {}", trace.name))
        .cure("give the names of two traces, or use `ripplecast compare` for two runs of one"))
}

/// A trace as it was when its name was looked up. The name may stand for another one by now.
#[derive(Clone)]
pub(super) struct Chosen {
    catalogue: Arc<Catalogue>,
    pub trace: Arc<Trace>,
}

impl Chosen {
    pub async fn find(server: &Server, by: &Caller, name: &str) -> Result<Self, ApiError> {
        let name = trace_name(server, by, name).await?;
        let catalogue = upgrade::catalogue_for(server, by, &name).await?;
        Ok(Self { trace: catalogue.find_trace(by, &name)?.clone(), catalogue })
    }
}

/// A generous estimate of the memory that a side takes. It reads no summary.
pub(super) async fn side_bytes(
    server: &Arc<Server>,
    by: &Caller,
    Chosen { catalogue, trace }: &Chosen,
) -> Result<u64, ApiError> {
    let size = build::summary(trace).unwrap_or_default();
    let lines = u64::from(size.steps) + u64::from(trace.header.ranks);
    if let Some(kept) = trace.summary.as_ref().filter(|_| !trace.has_events()) {
        return Ok(lines * BYTES_PER_CELL + kept.blob.bytes * BYTES_PER_STORED_BYTE);
    }
    let opened = Opened::new(server, find_run(catalogue, by, &trace.name)?).await?;
    Ok((lines * opened.summary.plan.regions.len() as u64).min(2 * size.events) * BYTES_PER_CELL)
}

pub(super) async fn side(
    server: &Arc<Server>,
    by: &Caller,
    Chosen { catalogue, trace }: &Chosen,
) -> Result<Side, ApiError> {
    let name = trace.name.clone();
    let partial = build::summary(trace).and_then(|it| it.partial);
    let (run, bytes) = match trace.summary.as_ref().filter(|_| !trace.has_events()) {
        Some(kept) => (None, server.store.get(&kept.blob).await?),
        None => {
            let run = find_run(catalogue, by, &trace.name)?;
            (Some(run), ask(server, run, Summarise).await?.bytes()?)
        }
    };
    let summary = server.compute(move || TraceSummary::decode(&bytes)).await;
    let mut summary = summary.map_err(|error| ApiError::conflict(format!("{name}: {error}")))?;
    if trace.steps.as_ref().is_some_and(|choice| *choice != StepChoice::Pattern) {
        summary.trust_steps();
    }
    let step_length = trace.step_length();
    let source = Source { trace: name, run: run.map(|run| run.to_string()), partial, step_length };
    let topology = crate::topology::load(server, trace).await.and_then(Result::ok);
    Ok(Side { run, source, summary, topology })
}

/// Why one recording's steps are slower than another's.
#[utoipa::path(
    get, path = "/v1/diff", tag = "questions", params(DiffQuery),
    responses((status = OK, description = "The change of the step, by its causes", body = Diff))
)]
pub(crate) async fn diff(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(query): Query<DiffQuery>,
) -> Answer<Diff> {
    caller.may_read()?;
    loop {
        let before = server.control.catalogue();
        let error = match answer(&server, &caller, &query).await {
            Ok(diff) => return Ok(Json(diff)),
            Err(error) => error,
        };
        // Events that expire under a diff leave a summary, which the next try reads.
        let now = server.control.read().await?;
        let had_events = |id| before.trace(id).is_ok_and(|trace| trace.has_events());
        if !now.traces.values().any(|trace| !trace.has_events() && had_events(trace.id)) {
            return Err(error.into());
        }
    }
}

async fn answer(
    server: &Arc<Server>,
    caller: &Caller,
    query: &DiffQuery,
) -> Result<Diff, ApiError> {
    let &DiffQuery { ref old, ref baseline, ref new, max_slowdown_percent } = query;
    if max_slowdown_percent.is_some_and(|percent| !(0.0..f64::INFINITY).contains(&percent)) {
        return Err(ApiError::invalid("max_slowdown_percent must be 0 or more, such as 3"));
    }
    let find = |name| Chosen::find(server, caller, name);
    let diff = match (old, baseline) {
        (Some(old), None) => {
            let both = try_join!(find(old), find(new))?;
            compare(server.clone(), caller.clone(), both.into(), max_slowdown_percent).await?
        }
        (None, Some(label)) => {
            let new = find(new).await?;
            against_baseline((server, caller), (&label.parse()?, new), max_slowdown_percent).await?
        }
        _ => return Err(ApiError::invalid("give either `old` or `baseline`")),
    };
    if max_slowdown_percent.is_some() && diff.verdict.is_none() {
        let said =
            format!("only one reading is over the limit. {}", diff.answer.trim_end_matches('.'));
        let cure =
            "compare runs with as many steps that still have their events, or leave the limit out";
        return Err(ApiError::invalid(said).cure(cure));
    }
    Ok(diff)
}

async fn against_baseline(
    (server, caller): (&Arc<Server>, &Caller),
    (label, new): (&Label, Chosen),
    max_slowdown_percent: Option<f64>,
) -> Result<Diff, ApiError> {
    let (measured, mut diff) = loop {
        let measured = baseline::measure(server, caller, label, &new).await?;
        let most_percent = max_slowdown_percent.filter(|_| !measured.slowdown.shows_scatter());
        let both = [measured.typical.clone(), new.clone()];
        let diff = compare(server.clone(), caller.clone(), both, most_percent).await;
        if let Some(diff) = baseline::unless_deleted(server, &measured.typical.trace, diff).await? {
            break (measured, diff);
        }
    };
    let (slowdown, label) = (measured.slowdown, label.to_string());
    let lead = slowdown.words(&label, &diff.new.trace, max_slowdown_percent);
    diff.answer = format!("{lead} {}", diff.answer);
    diff.verdict = max_slowdown_percent.and_then(|most| slowdown.verdict(most)).or(diff.verdict);
    diff.over_limit = diff.verdict.map(|verdict| verdict == GateVerdict::Slower);
    diff.baseline = Some(slowdown.told(&label));
    diff.notes.splice(..0, measured.note);
    Ok(diff)
}

async fn compare(
    server: Arc<Server>,
    caller: Caller,
    [old, new]: [Chosen; 2],
    max_slowdown_percent: Option<f64>,
) -> Result<Diff, ApiError> {
    let bytes = try_join!(side_bytes(&server, &caller, &old), side_bytes(&server, &caller, &new))?;
    let bytes = memory::guess_bytes(&server, bytes.0 + bytes.1);
    let _holding = memory::hold(&server, Holder::Client, "this diff", bytes).await?;
    let (old, new) = try_join!(side(&server, &caller, &old), side(&server, &caller, &new))?;
    let (runs, sources) = ([old.run, new.run], [old.source, new.source]);
    // Both ran on one cluster, as a rule.
    let topologies = [old.topology.clone().or(new.topology.clone()), new.topology.or(old.topology)];
    let summaries = [old.summary, new.summary];
    let bytes = Comparison::bytes(&summaries);
    memory::check_fits(&server, "this diff", bytes)?;
    let memory = memory::reserve_within(&server, User::Other, bytes, QUESTION_WAIT).await?;
    let has_events = runs.map(|run| run.is_some());
    let compare = move || {
        let cablings = [0, 1].map(|side| summaries[side].cabling(topologies[side].clone()));
        Comparison::new(summaries).map(|it| (it.needs_networks(), it, cablings))
    };
    let (needs_networks, comparison, cablings) = server.compute(compare).await.map_err(|unlike| {
        let [old, new] = sources.each_ref().map(|source| &source.trace);
        ApiError::invalid(format!("{old} and {new} have no like steps: {unlike}")).cure(
            "give both the same loop with `ripplecast restep TRACE --name NAME` and --step-count or \
             --step-region, and compare those",
        )
    })?;
    let [old, new] = runs.map(|run| network(&server, run.filter(|_| needs_networks)));
    let networks = try_join!(old, new)?.into();
    let plan =
        move || (SlowerParts::new(&networks, &cablings), comparison.plan(networks, has_events));
    let (slower_parts, plan) = server.compute(plan).await;
    drop(memory);
    let [faster, slower] = plan.replays().map(|replays| gains_ns(&server, runs, replays));
    let gains_ns = try_join!(faster, slower)?.into();
    let mut diff =
        server.compute(move || plan.answer(&gains_ns, &sources, max_slowdown_percent)).await;
    slower_parts.name_in(&mut diff);
    diff.start_up = super::start_up::diff(&server, runs, diff.old.total_ns).await?;
    Ok(diff)
}

async fn network(server: &Arc<Server>, run: Option<RunId>) -> Result<Network, ApiError> {
    match run {
        Some(run) => ask(server, run, ReadNetwork).await,
        None => Ok(Network::default()),
    }
}

async fn gains_ns(
    server: &Arc<Server>,
    runs: [Option<RunId>; 2],
    Replays { run, scenarios }: &Replays,
) -> Result<Vec<i64>, ApiError> {
    match runs[*run].filter(|_| !scenarios.is_empty()) {
        Some(run) => Ok(ask(server, run, Price::of(scenarios)).await?.gains_ns),
        None => Ok(Vec::new()),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_diff_waits_for_its_memory() {
    use ripplecast_synth::{Pattern, Spec};

    let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 4, 400, 1));
    let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
    server.control.until(|all| all.answers(&all.traces[&trace.id]).then_some(())).await;
    let chosen = Chosen::find(&server, &Caller::admin(), "t").await.unwrap();
    let (own_bytes, mut all) =
        (2 * side_bytes(&server, &Caller::admin(), &chosen).await.unwrap(), Vec::new());
    for bytes in [own_bytes, server.config.memory_bytes / 8, server.config.memory_bytes / 5 * 3] {
        all.push(memory::hold(&server, Holder::Client, "", bytes).await.unwrap());
    }
    let query = DiffQuery { old: Some("t".into()), new: "t".into(), ..DiffQuery::default() };
    let call = tokio::spawn(diff(State(server.clone()), Auth(Caller::admin()), Query(query)));
    while !memory::is_awaited_by_client(&server) {
        assert!(!call.is_finished());
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    drop(all);
    assert!(call.await.unwrap().is_ok());
    server.stop().await;
}
