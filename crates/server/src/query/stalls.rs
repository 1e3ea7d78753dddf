//! `stalls`, whose large steps are each explained by the server that holds them.
//!
//! It takes three rounds of questions, so that no server holds memory while it waits for another's.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use ripplecast_api::ApiError;
use ripplecast_api::queries::{Stalls, StallsQuery, Why};
use ripplecast_blame::{PART_EVENTS, StallPlace, Summary};
use serde::{Deserialize, Serialize};

use super::desk::{MaybeRun, Work};
use super::opened::Opened;
use super::questions::{Question, only, windows_of};
use super::route;

const EXPLAINED_AT_ONCE: usize = 16;

/// Its holder also keeps what each step lost, which `stalls` and `steps` both need.
pub(super) fn longest_step(summary: &Arc<Summary>, group: Option<u32>) -> Option<Range<u32>> {
    summary.select(group, 0..0).ok()?.windows_of_longest()
}

impl Question for StallsQuery {
    const NAME: &'static str = "query.stalls";
    const READS_TABLE: bool = true;
    type Answer = Stalls;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        longest_step(summary, self.group).or_else(|| windows_of(summary, (None, 0..0), None))
    }

    async fn answer(self, opened: Opened) -> Result<Stalls, ApiError> {
        opened.of_group(self.group, 0..0)?.stored(&self, |opened| find_stalls(opened, self)).await
    }
}

async fn find_stalls(opened: Opened, query: StallsQuery) -> Result<Stalls, ApiError> {
    let known = explain_at_holders(&opened, query).await?;
    let answer = move |opened: &Opened, run: MaybeRun| {
        let mut stalls = match &opened.detail {
            Ok(()) => run?.stalls_knowing(&query, &known)?,
            Err(refusal) => opened.summary.stalls(&query, &format!("Not explained: {refusal}."))?,
        };
        stalls.notes.extend(opened.summary.group_note());
        Ok(stalls)
    };
    opened.ask(&query, Work::Path { events: 0 }, answer).await
}

/// Leaves out those that no holder explains, and all if their tiles are quicker to fetch.
async fn explain_at_holders(
    opened: &Opened,
    query: StallsQuery,
) -> Result<Vec<(StallPlace, Why)>, ApiError> {
    let (Opened { server, summary, .. }, run) = (opened, opened.run.id);
    let step_events = summary.plan.events() / summary.group().steps.len().max(1) as u64;
    if step_events < PART_EVENTS.start || opened.detail.is_err() || !opened.is_spread() {
        return Ok(Vec::new());
    }
    let Places { places } = super::ask(server, run, FindPlaces(query)).await?.body;
    let explain = |place| async move {
        let why = route::ask_anywhere(server, run, Explain { group: query.group, place }).await;
        Some((place, why.ok()?))
    };
    let each = stream::iter(places).map(explain).buffer_unordered(EXPLAINED_AT_ONCE);
    Ok(each.filter_map(std::future::ready).collect().await)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct FindPlaces(StallsQuery);

#[derive(Clone, Serialize)]
struct Places {
    places: Vec<StallPlace>,
}

impl Question for FindPlaces {
    const NAME: &'static str = "query.stall-places";
    const READS_TABLE: bool = true;
    type Answer = Places;

    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        None
    }

    async fn answer(self, opened: Opened) -> Result<Places, ApiError> {
        let find =
            move |_: &Opened, run: MaybeRun| Ok(Places { places: run?.stall_places(&self.0)? });
        opened.of_group(self.0.group, 0..0)?.ask(&self, Work::Path { events: 0 }, find).await
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Explain {
    group: Option<u32>,
    place: StallPlace,
}

impl Question for Explain {
    const NAME: &'static str = "query.explain-stall";
    const READS_TABLE: bool = true;
    type Answer = Why;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        windows_of(summary, (self.group, 0..0), only(self.place.0.0))
    }

    async fn answer(self, opened: Opened) -> Result<Why, ApiError> {
        let explain = move |_: &Opened, run: MaybeRun| run?.explain_stall(self.place);
        opened.of_group(self.group, 0..0)?.ask(&self, Work::Path { events: 0 }, explain).await
    }
}
