//! Answers questions about a published run.
//!
//! A question opens its run once and pins its data, so the answer comes from that run alone, even
//! if the run is deleted meanwhile. Answers never change, so they are kept and shared. A question goes
//! to a server that holds its steps ([`route`]), and its wide work to those that hold the rest ([`spread`]).

mod chunks;
mod desk;
mod export;
mod lengths;
mod opened;
mod pipe;
mod queue;
mod route;
mod shares;
mod spread;
mod tiles;

use std::sync::Arc;

use ripplecast_api::queries::{
    Diagnosis, DiagnosisQuery, HeatMap, HeatMapQuery, Interval, Reply, Stalls, StallsQuery, Steps,
    StepsQuery, Timelines, TimelinesQuery, Waits, WaitsQuery, Why, WhyQuery,
};
use ripplecast_api::{ApiError, RunId};
use ripplecast_sim::LatencySearch;

pub(crate) use self::desk::drop_cache;
use self::desk::{Question, Work};
pub use self::export::export;
pub use self::lengths::export_length;
use self::opened::Opened;
pub use self::route::{Query, answer};
use crate::Server;

const WAITS_BYTES_PER_LINE: usize = 160;

type Answered<T> = Result<Reply<T>, ApiError>;

pub(crate) fn register(server: &Arc<Server>) {
    route::register(server);
    spread::register(server);
}

pub async fn steps(server: &Arc<Server>, run: RunId, query: StepsQuery) -> Answered<Steps> {
    let opened = Opened::new(server, run).await?;
    let ranks = opened.summary.ranks(query.ranks).map_err(opened.failure())?;
    let opened = opened.of_group(query.group, ranks.clone())?;
    let summary = &opened.summary;
    if summary.is_within(&ranks) && opened.replayer.is_ok() {
        let answer = move |_: &Opened, run: desk::MaybeRun| run?.steps(query.steps);
        return opened.ask(Question::Steps(query), Work::Path { events: 0 }, answer).await;
    } else if summary.is_within(&ranks) {
        return Ok(opened.reply(summary.steps(query.steps).map_err(opened.failure())?));
    }
    let phases = summary.phases(query.steps).map_err(opened.failure())?;
    let work = Work::Detail { events: summary.events_in(summary.windows_of(&phases)) };
    opened.ask(Question::Steps(query), work, move |_, run| run?.steps_of(query.steps, ranks)).await
}

pub async fn diagnose(server: &Arc<Server>, run: RunId, _: DiagnosisQuery) -> Answered<Diagnosis> {
    let opened = Opened::new(server, run).await?;
    let work = Work::Sweep { events: opened.summary.plan.events() };
    opened.ask(Question::Diagnosis, work, |_, run| run?.diagnose()).await
}

pub async fn stalls(server: &Arc<Server>, run: RunId, query: StallsQuery) -> Answered<Stalls> {
    let opened = Opened::new(server, run).await?.of_group(query.group, 0..0)?;
    let answer = move |opened: &Opened, run: desk::MaybeRun| match (run, &opened.replayer) {
        (_, Err(refusal)) => opened.summary.stalls(&query, &format!("Not explained: {refusal}.")),
        (run, _) => run?.stalls(&query),
    };
    let note = opened.summary.group_note();
    let mut reply = opened.ask(Question::Stalls(query), Work::Path { events: 0 }, answer).await?;
    reply.body.notes.extend(note);
    Ok(reply)
}

pub async fn why(server: &Arc<Server>, run: RunId, query: WhyQuery) -> Answered<Why> {
    let WhyQuery { step, rank, group, offset, limit } = query;
    let (opened, work) = (Opened::new(server, run).await?, Work::Path { events: 0 });
    let own = rank.map(|rank| opened.summary.ranks(Some(Interval { first: rank.0, last: rank.0 })));
    let own = own.transpose().map_err(opened.failure())?;
    let opened = opened.of_group(group, own.unwrap_or_default())?;
    let (index, note) = (opened.summary.group_index, opened.summary.group_note());
    let mut reply = opened
        .ask(Question::Why(index, step, rank), work, move |_, run| run?.why(step, rank))
        .await?;
    reply.body.group = index as u32;
    reply.body.notes.extend(note);
    Ok(Reply { body: reply.body.page(offset, limit), ..reply })
}

pub async fn waits(server: &Arc<Server>, run: RunId, query: WaitsQuery) -> Answered<Waits> {
    let opened = Opened::new(server, run).await?.of_group(query.group, 0..0)?;
    let events = opened.summary.waits_events(&query, &opened).map_err(opened.failure())?;
    let answer = move |opened: &Opened, run: desk::MaybeRun| {
        let mut waits = opened.summary.waits(&query, opened, run.ok())?;
        if let Some(note) = query.steps.and_then(|_| opened.summary.group_note()) {
            waits.notes.push(format!("{note} Only the ranks of these steps are counted."));
        }
        let refusal = opened.replayer.as_ref().err();
        waits.notes.extend(refusal.map(|refusal| format!("There is no critical path: {refusal}.")));
        let bytes =
            WAITS_BYTES_PER_LINE * (waits.ranks.len() + waits.nodes.len() + waits.regions.len());
        Ok((waits, bytes))
    };
    let work = if query.whole_path == Some(true) {
        Work::Detail { events }
    } else {
        Work::Path { events }
    };
    let opened = Arc::new(opened);
    Ok(opened.reply(opened.once(Question::Waits(query), work, answer).await?))
}

pub async fn heat_map(server: &Arc<Server>, run: RunId, query: HeatMapQuery) -> Answered<HeatMap> {
    let opened = Opened::new(server, run).await?.of_group(query.group, 0..0)?;
    let question = Question::HeatMap(query);
    if query.by_rank != Some(true) {
        let answer = move |opened: &Opened, run: desk::MaybeRun| {
            opened.summary.node_heat(&query, opened, run.ok())
        };
        return opened.ask(question, Work::Totals, answer).await;
    }
    let events = opened.summary.rank_heat_events(&query).map_err(opened.failure())?;
    opened.ask(question, Work::Path { events }, move |_, run| run?.rank_heat(&query)).await
}

pub async fn timelines(
    server: &Arc<Server>,
    run: RunId,
    query: TimelinesQuery,
) -> Answered<Timelines> {
    let opened = Opened::new(server, run).await?;
    let windows = opened.summary.windows_near(&(query.from_ns.0..query.to_ns.0));
    let work = Work::Detail { events: opened.summary.events_in(windows) };
    opened.ask(Question::Timelines(query.clone()), work, move |_, run| run?.timelines(&query)).await
}

/// The search for the latency that slows the `recorded` run by a share, with its first guess.
pub(crate) async fn latency_search(
    server: &Arc<Server>,
    recorded: RunId,
    slowdown: f64,
) -> Answered<LatencySearch> {
    let opened = Arc::new(Opened::new(server, recorded).await?);
    let ticket = opened.admit(Work::Sample).await?;
    let (search, _leaving) = opened.start(ticket, move |opened, _| {
        let search = LatencySearch::sampled(&opened.replayer.clone()?, slowdown);
        Ok(opened.reply(search.map_err(crate::run::failure)?))
    });
    search.await
}
