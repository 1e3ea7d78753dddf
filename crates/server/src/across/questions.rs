//! What `diff`, `layout` and a trace's summary ask of one recording.

use std::ops::Range;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use ripplecast_api::queries::{Network, Talk};
use ripplecast_api::{ApiError, Scenario};
use ripplecast_blame::Summary;
use ripplecast_diff::TraceSummary;
use serde::{Deserialize, Serialize};

pub(crate) use crate::query::route::ask_anywhere as ask;
use crate::query::{Opened, Question, Work};

/// Their holder has the loss table at hand.
pub(crate) const FIRST_WINDOWS: Option<Range<u32>> = Some(0..1);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Summarise;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Summarised {
    base64: Arc<str>,
}

impl Summarised {
    /// An encoded [`TraceSummary`].
    pub fn bytes(&self) -> Result<Bytes, ApiError> {
        BASE64_STANDARD.decode(&*self.base64).map(Bytes::from).map_err(ApiError::internal)
    }
}

impl Question for Summarise {
    const NAME: &'static str = "query.summarise";
    const MAY_HEDGE: bool = false;
    type Answer = Summarised;

    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        FIRST_WINDOWS
    }

    async fn answer(self, opened: Opened) -> Result<Summarised, ApiError> {
        let work = Work::Sweep { events: opened.summary.plan.events() };
        let answer = opened.ask(&self, work, |opened, run| {
            let Summary { plan, outline, .. } = &*opened.summary;
            let run = run?;
            let waits = run.waits_by_region(opened)?;
            let summary = TraceSummary::new(plan, outline, &*run.losses()?, &waits);
            Ok(Summarised { base64: BASE64_STANDARD.encode(summary.encode()).into() })
        });
        answer.await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadNetwork;

impl Question for ReadNetwork {
    const NAME: &'static str = "query.network";
    type Answer = Network;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        Some(0..summary.plan.windows.len() as u32)
    }

    async fn answer(self, opened: Opened) -> Result<Network, ApiError> {
        let answer = opened.ask(&self, Work::Detail { events: 0 }, move |_, run| run?.network());
        answer.await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadTalk;

impl Question for ReadTalk {
    const NAME: &'static str = "query.talk";
    type Answer = Talk;

    fn windows(&self, summary: &Arc<Summary>) -> Option<Range<u32>> {
        Some(summary.surveyed_windows())
    }

    async fn answer(self, opened: Opened) -> Result<Talk, ApiError> {
        let events = opened.summary.events_in(opened.summary.surveyed_windows());
        opened.ask(&self, Work::Detail { events }, move |_, run| run?.talk()).await
    }
}

/// Asks what each of some scenarios gains. They are in JSON, which is their only encoding.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Price(String);

impl Price {
    pub fn of(scenarios: &[Scenario]) -> Self {
        Self(serde_json::to_string(scenarios).expect("a scenario is plain data"))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Prices {
    pub gains_ns: Vec<i64>,
}

impl Question for Price {
    const NAME: &'static str = "query.price";
    const MAY_HEDGE: bool = false;
    type Answer = Prices;

    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        FIRST_WINDOWS
    }

    async fn answer(self, opened: Opened) -> Result<Prices, ApiError> {
        let each: Vec<Scenario> = serde_json::from_str(&self.0).map_err(ApiError::internal)?;
        let work = Work::Sweep { events: opened.summary.plan.events() };
        opened.ask(&self, work, move |_, run| Ok(Prices { gains_ns: run?.gains_of(&each)? })).await
    }
}
