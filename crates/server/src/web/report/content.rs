//! The answers that a report shows, without the lists that grow with the number of ranks or steps.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ripplecast_api::queries::{
    Diagnosis, DiagnosisQuery, DiffQuery, HeatMapQuery, Interval, Stalls, StallsQuery,
    TimelinesQuery, Why,
};
use ripplecast_api::{Advice, ApiError, CompareQuery, ErrorKind, RunId, TraceSummary, Wait};
use ripplecast_sim::Variants;
use ripplecast_trace::Nanos;
use serde_json::{Value, json};

use super::Detail;
use crate::across::ask;
use crate::auth::{Auth, Caller};
use crate::http::{Failure, compared, describe, detailed_run};
use crate::web::calls::chart_of;
use crate::web::step_chart::StepChartQuery;
use crate::{Server, across, advice, build, upgrade};

const MOST_HOSTS: usize = 4;
const MOST_GROUPS: usize = 8;
const MOST_FLAG_BYTES: usize = 2_000;
const MOST_EXCLUDE_BYTES: usize = 100_000;
/// The hops nearest to the origin that are drawn on the wave, and those that get a timeline.
const WAVE_HOPS: usize = 200;
const TIMELINE_HOPS: usize = 20;
/// A wave over more events is drawn by node, from the run's totals.
const WAVE_EVENTS: u64 = 400_000_000;
const CONTEXT_STEPS: u32 = 6;

pub(super) struct Reporter {
    pub server: Arc<Server>,
    pub caller: Caller,
    pub has_advice: bool,
}

impl Reporter {
    async fn step_chart(&self, run: RunId, group: u32, detail: Detail) -> Result<Value, ApiError> {
        let query =
            StepChartQuery { steps: None, group: Some(group), columns: Some(detail.columns) };
        let mut chart = chart_of(&self.server, run, query).await?.body;
        chart.groups.truncate(MOST_GROUPS);
        Ok(json!(chart))
    }

    pub async fn of_diff(&self, old: &str, new: &str, detail: Detail) -> Result<Value, Failure> {
        let query = DiffQuery { old: Some(old.into()), new: new.into(), ..DiffQuery::default() };
        let Json(diff) =
            across::diff(State(self.server.clone()), Auth(self.caller.clone()), Query(query))
                .await?;
        let mut charts = Vec::new();
        for side in [&diff.old, &diff.new] {
            charts.push(match side.run.as_ref().and_then(|run| run.parse().ok()) {
                Some(run) => self.step_chart(run, side.group, detail).await?,
                None => Value::Null,
            });
        }
        Ok(json!({
            "title": format!("{} against {}", diff.new.trace, diff.old.trace),
            "version": env!("CARGO_PKG_VERSION"), "diff": brief(json!(diff)), "charts": charts,
        }))
    }

    pub async fn of_run(&self, name: &str, detail: Detail) -> Result<Value, ApiError> {
        let id = detailed_run(&self.server, &self.caller, name).await?;
        let Diagnosis { answer, judged_ns, findings, exclude, notes, mut hang, .. } =
            ask(&self.server, id, DiagnosisQuery::default()).await?;
        hang.iter_mut().for_each(|hang| hang.ranks.clear());
        let diagnosis = brief(json!({
            "answer": answer, "judged_ns": judged_ns, "findings": findings, "exclude": exclude,
            "notes": notes, "hang": hang,
        }));
        let catalogue = self.server.control.catalogue();
        let mut run = describe::run(&self.server, &catalogue, id).await?;
        let trace = catalogue.trace(catalogue.run(id)?.trace)?;
        let mut size = build::summary(trace).unwrap_or_default();
        size.nodes = crate::run::open(&self.server, id).await?.graph.plan.nodes.len() as u32;
        let warnings = size.health.findings.iter().filter(|it| it.affects_answers);
        let scenario = std::mem::take(&mut run.scenario);
        let mut data = json!({
            "title": format!("{} {id}", run.trace), "version": env!("CARGO_PKG_VERSION"),
            "run": run, "flags": (!scenario.is_as_recorded()).then(|| scenario.to_string()),
            "size": { "ranks": trace.header.ranks, "nodes": size.nodes, "steps": size.steps },
            "warnings": Vec::from_iter(warnings.map(|it| &it.text)), "diagnosis": diagnosis,
        });
        if self.has_advice && upgrade::recorded_run(&catalogue, trace) == Some(id) {
            data["advice"] = self.advice(run.trace.clone()).await?;
        }
        if size.steps > 0 {
            (data["steps"], data["wave"]) =
                tokio::try_join!(self.step_chart(id, 0, detail), self.wave(id, &size, detail))?;
        }
        if let Some(against) = run.against_recording.filter(|it| it.base != id && size.steps > 0) {
            data["recorded"] = self.step_chart(against.base, 0, detail).await?;
        }
        let groups = data.pointer_mut("/steps/groups").and_then(Value::as_array_mut);
        let groups = groups.filter(|all| all.len() > 1 && !scenario.is_as_recorded());
        for (group, figures) in (0..).zip(groups.into_iter().flatten()) {
            let query = StepChartQuery { steps: None, group: Some(group), columns: Some(1) };
            figures["spread"] = json!(chart_of(&self.server, id, query).await?.body.spread);
            let query = CompareQuery { base: None, group: Some(group) };
            figures["against"] = json!(
                compared(&self.server, &self.caller, &id.to_string(), query)
                    .await?
                    .0
                    .body
                    .comparison
            );
        }
        Ok(data)
    }

    /// A cluster that takes no runs still writes the rest of a report.
    async fn advice(&self, trace: String) -> Result<Value, ApiError> {
        let advice = match advice::advice(&self.server, &self.caller, trace, Wait::default()).await
        {
            Ok(reply) => reply.body,
            Err(error) if error.kind == ErrorKind::Unavailable => return Err(error),
            Err(error) => Advice {
                answer: format!("No change was tried: {}.", error.cause),
                ..Advice::default()
            },
        };
        let mut advice = json!(Advice { not_paying: Vec::new(), ..advice });
        for change in advice["advice"].as_array_mut().into_iter().flatten() {
            if change["scenario"].to_string().len() > MOST_FLAG_BYTES {
                change["scenario"] = Value::Null;
            }
        }
        Ok(advice)
    }

    /// The worst stall with its wave and its chain, or else the whole run's waiting by node.
    async fn wave(
        &self,
        run: RunId,
        size: &TraceSummary,
        detail: Detail,
    ) -> Result<Value, ApiError> {
        let whole = HeatMapQuery {
            rows: Some(detail.rows),
            columns: Some(detail.columns),
            ..Default::default()
        };
        let Stalls { stalls, .. } =
            ask(&self.server, run, StallsQuery { limit: Some(1), ..Default::default() }).await?;
        let Some(worst) = stalls.first() else {
            return Ok(json!({ "map": ask(&self.server, run, whole).await? }));
        };
        let mut why: Why = ask(&self.server, run, worst.why(None)).await?;
        let query = wave_query(&why, size, HeatMapQuery { group: worst.why_group, ..whole });
        let map = ask(&self.server, run, query).await?;
        let timelines = match chain_query(&why, detail) {
            Some(query) => Some(ask(&self.server, run, query).await?),
            None => None,
        };
        why.chain.drain(..why.chain.len().saturating_sub(WAVE_HOPS + 1));
        why.causes.iter_mut().for_each(|cause| cause.evidence.clear());
        why.causes.truncate(detail.rows as usize);
        for origin in why.origin.iter_mut().chain(&mut why.runners_up) {
            (origin.evidence, origin.scenario, origin.call_path) = Default::default();
        }
        Ok(json!({ "why": why, "map": map, "nodes": query.nodes, "timelines": timelines }))
    }
}

/// Takes the long lists out of a diagnosis or a diff.
fn brief(mut answer: Value) -> Value {
    let is_over = |value: &Value, bytes| value.to_string().len() > bytes;
    let mut lacks_commands =
        answer.get("exclude").is_some_and(|it| is_over(it, MOST_EXCLUDE_BYTES));
    if lacks_commands {
        answer["exclude"] = json!([]);
    }
    let findings = answer["findings"].as_array_mut().into_iter().flatten();
    for finding in findings.filter_map(Value::as_object_mut) {
        finding.insert("node_count".into(), json!(finding["nodes"].as_array().map(Vec::len)));
        for (name, field) in finding {
            if name.ends_with("scenario") {
                if is_over(field, MOST_FLAG_BYTES) {
                    (*field, lacks_commands) = (Value::Null, true);
                }
            } else if let Value::Array(items) = field {
                items.truncate(if name == "evidence" { 0 } else { MOST_HOSTS });
            }
        }
    }
    if let (true, Some(notes)) = (lacks_commands, answer["notes"].as_array_mut()) {
        notes.push("Some flags are too long for a report. The command's --json has them.".into());
    }
    answer
}

/// The span of some times, with room on each side.
fn around(times: impl Iterator<Item = Nanos> + Clone) -> Option<(Nanos, Nanos)> {
    let (low, high) = times.clone().min().zip(times.max())?;
    let room = Nanos((high - low).0 / 14 + 100);
    Some(((low - room).max(Nanos::ZERO), high + room))
}

fn wave_query(why: &Why, size: &TraceSummary, whole: HeatMapQuery) -> HeatMapQuery {
    let (origin, reach) = (why.origin.as_ref(), why.reach.as_ref());
    let first = origin.and_then(|it| it.step).unwrap_or(why.step).min(why.step).0;
    let last = reach.and_then(|it| it.last_hit_step).unwrap_or(why.step).max(why.step).0;
    let steps = |more| {
        Some(Interval { first: first.saturating_sub(more), last: last.saturating_add(more) })
    };
    // A wave that reached few nodes of many would be one thin line.
    let hit = reach.map(|it| it.nodes_hit + 1).filter(|hit| 8 * hit < size.nodes);
    let nodes = || why.chain.iter().map(|entry| entry.node.0);
    let near = hit.zip(nodes().min().zip(nodes().max())).map(|(hit, (low, high))| Interval {
        first: low.saturating_sub(hit),
        last: high.saturating_add(hit),
    });
    let whole = HeatMapQuery { nodes: near, ..whole };
    if size.events / u64::from(size.steps) > WAVE_EVENTS / (u64::from(last - first) + 3) {
        return HeatMapQuery { steps: steps(CONTEXT_STEPS), ..whole };
    }
    let spread = reach.map_or(Nanos::ZERO, |reach| reach.spread_ns);
    let victim = why.chain.first().map(|entry| entry.end_ns);
    let times =
        origin.iter().flat_map(|it| [it.start_ns, it.end_ns + spread].into_iter().chain(victim));
    let (from_ns, to_ns) = around(times).unzip();
    HeatMapQuery {
        steps: steps(1),
        by_rank: Some(true),
        own_steps: Some(true),
        from_ns,
        to_ns,
        ..whole
    }
}

fn chain_query(why: &Why, detail: Detail) -> Option<TimelinesQuery> {
    let entries = why.chain.iter().rev().take(TIMELINE_HOPS + 1);
    let times = entries
        .clone()
        .flat_map(|it| [it.start_ns, it.end_ns, it.released_ns.unwrap_or(it.end_ns)]);
    let (from_ns, to_ns) = around(times)?;
    let mut ranks = Vec::new();
    for rank in entries.map(|entry| entry.rank.to_string()) {
        if !ranks.contains(&rank) {
            ranks.push(rank);
        }
    }
    Some(TimelinesQuery { ranks: ranks.join(","), from_ns, to_ns, columns: Some(detail.columns) })
}
