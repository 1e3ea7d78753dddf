//! Finds what `--remove-stall` takes out, here or on a server that has the memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use ripplecast_api::queries::{Verdict, WhyQuery};
use ripplecast_api::{ApiError, RunId, StallAt};
use ripplecast_blame::Removal;
use ripplecast_net::Request;
use ripplecast_sim::{Origins, Scenario};
use ripplecast_trace::{RankId, Step};
use serde::{Deserialize, Serialize};

use crate::{Server, memory, query};

pub(crate) async fn origins(
    server: &Arc<Server>,
    recorded: RunId,
    stalls: Vec<StallAt>,
) -> Result<Origins, ApiError> {
    // One origin may lie behind several stalls, and must be taken out only once.
    let mut by_place = BTreeMap::new();
    for stall in stalls {
        for removal in removals(server, recorded, stall).await? {
            let most = by_place.entry(removal.place()).or_insert_with(|| removal.clone());
            *most = removal.max(most.clone());
        }
    }
    let Scenario { shorten, mend, .. } = Removal::scenario(&Vec::from_iter(by_place.into_values()));
    Ok(Origins { shorten, mend })
}

async fn removals(
    server: &Arc<Server>,
    recorded: RunId,
    StallAt { step, rank, group }: StallAt,
) -> Result<Vec<Removal>, ApiError> {
    let asked =
        Removals { recorded, version: server.control.catalogue().version, step, rank, group };
    memory::or_elsewhere(server, &asked, asked.find(server).await).await
}

/// Asks for the changes that take a stall's origin and its companions out of the recording.
#[derive(Serialize, Deserialize)]
struct Removals {
    recorded: RunId,
    /// Of a catalogue in which that is published.
    version: u64,
    step: Step,
    rank: Option<RankId>,
    group: Option<u32>,
}

impl Request for Removals {
    const NAME: &'static str = "query.removals";
    const CANCELLABLE: bool = true;
    type Reply = Result<Vec<Removal>, ApiError>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, asked: Removals| async move {
        server.control.reach(asked.version).await?;
        asked.find(&server).await
    });
}

impl Removals {
    async fn find(&self, server: &Arc<Server>) -> Result<Vec<Removal>, ApiError> {
        let Self { recorded, step, rank, group, .. } = *self;
        let question = WhyQuery { step, rank, group, limit: Some(1), ..WhyQuery::default() };
        let why = query::ask(server, recorded, question).await?.body;
        match why.verdict {
            _ if !why.removal.is_empty() => Ok(why.removal),
            Verdict::Origin | Verdict::Undecided if why.doubt.is_none() => Err(ApiError::invalid(
                format!("too many ranks stalled in step {step} to remove them all"),
            )
            .cure("try --slow-comm or --slow-compute with that step and a negative share")),
            _ => Err(ApiError::invalid(format!("step {step} has no single origin to remove"))
                .cure("`ripplecast stalls` lists the stalls that have one")),
        }
    }
}
