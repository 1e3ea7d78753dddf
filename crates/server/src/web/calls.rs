//! Calls made for the pages. Their replies do not grow with the number of ranks or steps.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use ripplecast_api::queries::{Reply, StepsQuery, Waits, WaitsQuery};
use ripplecast_api::{ApiError, RunId, RunSummary, Spread, StepTimes};
use ripplecast_blame::Summary;
use ripplecast_sim::ClauseKind;
use ripplecast_trace::{Nanos, NodeId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::step_chart::{self, DEFAULT_COLUMNS, MAX_COLUMNS, StepChart, StepChartQuery};
use crate::auth::Auth;
use crate::http::{Answer, Failure, Routes, describe, named_run, reply};
use crate::memory::{self, Holder};
use crate::query::{Opened, Question};
use crate::{Server, build, query, run};

/// How many ranks, nodes and regions the top of a list has.
const TOP: usize = 12;
/// What a name takes in a list and its JSON, beside its text.
const NAME_BYTES: u64 = 64;
/// The durations of so many variants take as much memory as a list of the steps.
const VARIANTS_PER_LIST: u64 = 12;

pub(crate) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(step_chart))
        .routes(routes!(names))
        .routes(routes!(scenario_kinds))
        .routes(routes!(super::report::report))
}

/// Step times in columns, with the spread of seeds.
#[utoipa::path(
    get, path = "/v1/runs/{run}/step-chart", tag = "questions",
    params(("run" = String, Path, description = "A run's id, or a trace's name"), StepChartQuery),
    responses((status = OK, description = "The answer", body = Reply<StepChart>))
)]
async fn step_chart(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Path(name): Path<String>,
    Query(query): Query<StepChartQuery>,
) -> Answer<Reply<StepChart>> {
    let id = named_run(&server, &caller, &name).await?;
    crate::upgrade::try_for_successor(&server, &caller, id).await;
    Ok(Json(chart_of(&server, id, query).await?))
}

pub(super) async fn chart_of(
    server: &Arc<Server>,
    id: RunId,
    StepChartQuery { steps, group, columns }: StepChartQuery,
) -> Result<Reply<StepChart>, ApiError> {
    let most = columns.unwrap_or(DEFAULT_COLUMNS);
    if !(1..=MAX_COLUMNS).contains(&most) {
        return Err(ApiError::invalid(format!("columns must be from 1 to {MAX_COLUMNS}")));
    }
    let (question, published) =
        (StepsQuery { steps, ranks: None, group }, run::open(server, id).await?);
    let _holding = match published.summary.variants.len() as u64 {
        ..=1 => query::hold_answers(server, id, &question, 1).await?,
        variants => {
            let lists = 1 + u64::from(group > Some(0)) + variants / VARIANTS_PER_LIST;
            query::hold_answers(server, id, &StepsQuery::default(), lists).await?
        }
    };
    let Reply { run, trace, partial, body } = query::ask(server, id, question).await?;
    let durations = published.variant_steps(server, body.group as usize).await?;
    let spread = match body.group > 0 && !durations.is_empty() {
        true => group_spread(server, id, body.group, &durations).await?,
        false => Vec::new(),
    };
    let chart = move || {
        let first = body.steps.first().map(|first| first.step);
        let skipped = published.graph.plan.groups[body.group as usize]
            .steps
            .partition_point(|&step| Some(step) < first);
        let variants: Vec<_> = published.summary.variants.iter().zip(&durations).collect();
        let bands = variants.chunk_by(|one, next| one.0.value == next.0.value).map(|seeds| {
            let charted = seeds.iter().map(|(_, all)| &all[skipped..][..body.steps.len()]);
            step_chart::band(seeds[0].0.value.clone(), &charted.collect::<Vec<_>>(), most)
        });
        let (columns, bands) = (step_chart::columns(&body.steps, most), bands.collect());
        StepChart { columns, bands, spread, groups: body.groups, unmarked: body.unmarked }
    };
    Ok(Reply { run, trace, partial, body: server.compute(chart).await })
}

/// Takes each variant's step durations in the group.
async fn group_spread(
    server: &Arc<Server>,
    id: RunId,
    group: u32,
    durations: &[Vec<Nanos>],
) -> Result<Vec<Spread>, ApiError> {
    let run = describe::run(server, &server.control.catalogue(), id).await?;
    let (Some(mut after), Some(against)) = (run.summary, run.against_recording) else {
        return Ok(Vec::new());
    };
    for (variant, own) in after.variants.iter_mut().zip(durations) {
        variant.step_times = StepTimes::of(own.iter().copied());
    }
    let query = StepsQuery { group: Some(group), ..StepsQuery::default() };
    let recorded = query::ask(server, against.base, query).await?.body.steps;
    let before = RunSummary {
        step_times: StepTimes::of(recorded.iter().map(|step| step.duration_ns)),
        total_ns: against.total.base_ns,
        ..RunSummary::default()
    };
    Ok(Spread::of(&after, &before))
}

/// As `waits`, with only the largest entries.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TopWaits(pub WaitsQuery);

impl Question for TopWaits {
    const NAME: &'static str = "query.top-waits";
    type Answer = Waits;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        let summary = summary.select(self.0.group, 0..0).ok()?;
        Some(summary.windows_of(&summary.phases(self.0.steps).ok()?))
    }

    async fn answer(self, opened: Opened) -> Result<Waits, ApiError> {
        let mut waits = self.0.answer(opened).await?;
        keep_top(&mut waits.ranks, |rank| [rank.waiting.waiting_ns, rank.waiting.caused_ns]);
        keep_top(&mut waits.nodes, |node| [node.waiting.waiting_ns, node.waiting.caused_ns]);
        keep_top(&mut waits.regions, |region| [region.waiting_ns, region.caused_ns]);
        if let Some(path) = &mut waits.critical_path {
            path.ranks.truncate(TOP);
            path.regions.truncate(TOP);
        }
        Ok(waits)
    }
}

/// Keeps, in their order, the items that are among the largest by either measure.
fn keep_top<T, M: Ord + Copy>(items: &mut Vec<T>, measures: impl Fn(&T) -> [M; 2]) {
    let mut kept = vec![items.len() <= TOP; items.len()];
    if items.len() > TOP {
        let mut order: Vec<usize> = (0..items.len()).collect();
        for measure in [0, 1] {
            order.select_nth_unstable_by_key(TOP, |&at| {
                (Reverse(measures(&items[at])[measure]), at)
            });
            order[..TOP].iter().for_each(|&at| kept[at] = true);
        }
    }
    let mut kept = kept.into_iter();
    items.retain(|_| kept.next() == Some(true));
}

#[derive(Serialize, ToSchema)]
struct NamedNode {
    node: NodeId,
    host: String,
    /// Its lowest and highest rank. Others' ranks may lie between them.
    first_rank: u32,
    last_rank: u32,
}

#[derive(Serialize, ToSchema)]
struct Names {
    nodes: Vec<NamedNode>,
    /// Whole paths, such as `step/dynamics/halo`.
    regions: Vec<String>,
    /// The nodes that the run's ranks lie on, which a placement may have changed.
    placed_nodes: u32,
    /// The first of each run of ranks in one step group, with that group. Empty if the job has only one.
    step_groups: Vec<[u32; 2]>,
}

/// The nodes and regions that a scenario can select.
#[utoipa::path(
    get, path = "/v1/runs/{run}/names", tag = "questions",
    params(("run" = String, Path, description = "A run's id, or a trace's name")),
    responses((status = OK, description = "The answer", body = Reply<Names>))
)]
async fn names(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Path(name): Path<String>,
) -> Result<Response, Failure> {
    let id = named_run(&server, &caller, &name).await?;
    let placed_nodes = run::open(&server, id).await?.graph.plan.nodes.len() as u32;
    let catalogue = server.control.catalogue();
    let trace = catalogue.trace(catalogue.run(id)?.trace)?;
    let plan = build::graph(&server, trace.id).await?.plan.clone();
    let texts = plan.regions.iter().map(|it| &it.path).chain(plan.nodes.iter().map(|it| &it.host));
    let bytes = texts.map(|text| NAME_BYTES + 3 * text.len() as u64).sum();
    let holding = memory::hold(&server, Holder::Client, "this list of names", bytes).await?;
    let mut nodes: Vec<_> = (plan.nodes.iter().cloned())
        .map(|it| NamedNode { node: it.id, host: it.host, first_rank: u32::MAX, last_rank: 0 })
        .collect();
    for (rank, &node) in (0..).zip(&plan.rank_node) {
        let node = &mut nodes[node as usize];
        (node.first_rank, node.last_rank) = (node.first_rank.min(rank), rank);
    }
    let paths = plan.regions.iter().map(|region| region.path.clone());
    let regions = paths.filter(|path| !path.is_empty()).collect();
    let groups = (0..).zip(&plan.rank_group).filter(|_| plan.groups.len() > 1);
    let mut step_groups = Vec::from_iter(groups.map(|(rank, &group)| [rank, group.into()]));
    step_groups.dedup_by_key(|&mut [_, group]| group);
    let body = Names { nodes, regions, placed_nodes, step_groups };
    let partial = build::summary(trace).and_then(|summary| summary.partial);
    let json = serde_json::to_vec(&Reply { run: id, trace: trace.name.clone(), partial, body });
    Ok(reply::json(json.map_err(ApiError::internal)?.into(), holding))
}

#[derive(Serialize, ToSchema)]
struct ScenarioKinds {
    kinds: Vec<ClauseKind>,
}

/// The kinds of change that a scenario can hold, each with its settings.
#[utoipa::path(
    get, path = "/v1/scenario-kinds", tag = "runs",
    responses((status = OK, description = "The kinds", body = ScenarioKinds))
)]
async fn scenario_kinds(Auth(caller): Auth) -> Answer<ScenarioKinds> {
    caller.may_read()?;
    Ok(Json(ScenarioKinds { kinds: ClauseKind::all() }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_top_has_the_largest_by_each_measure() {
        let mut items: Vec<i32> = (0..100).collect();
        keep_top(&mut items, |&item| [item, -item]);
        assert_eq!(items, (0..12).chain(88..100).collect::<Vec<_>>());
    }
}
