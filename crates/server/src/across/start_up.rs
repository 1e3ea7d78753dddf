//! Compares two recordings' start-ups for a `diff`.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_api::queries::StartUpDiff;
use ripplecast_api::{ApiError, RunId};
use ripplecast_blame::{StartUp, Summary};
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use super::questions::{FIRST_WINDOWS, ask};
use crate::Server;
use crate::query::{Opened, Question, Work};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadStartUp;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StartUpRead {
    start_up: Option<StartUp>,
}

impl Question for ReadStartUp {
    const NAME: &'static str = "query.start-up";
    type Answer = StartUpRead;

    fn windows(&self, _: &Arc<Summary>) -> Option<Range<u32>> {
        FIRST_WINDOWS
    }

    async fn answer(self, opened: Opened) -> Result<StartUpRead, ApiError> {
        let work = Work::Path { events: 0 };
        opened
            .ask(&self, work, |opened, run| Ok(StartUpRead { start_up: run?.start_up(opened)? }))
            .await
    }
}

/// None unless both have their events, and steps. `old_ns` is the length of the first.
pub(super) async fn diff(
    server: &Arc<Server>,
    runs: [Option<RunId>; 2],
    old_ns: Nanos,
) -> Result<Option<StartUpDiff>, ApiError> {
    let [Some(old), Some(new)] = runs else { return Ok(None) };
    let (old, new) =
        tokio::try_join!(ask(server, old, ReadStartUp), ask(server, new, ReadStartUp))?;
    Ok(old.start_up.zip(new.start_up).map(|sides| StartUp::diff(sides.into(), old_ns)))
}
