//! Answers questions about a published run.
//!
//! A question opens its run once and pins its data, so the answer comes from that run alone, even
//! if the run is deleted meanwhile. Answers never change, so they are kept and shared. A question goes
//! to a server that holds its steps ([`route`]), and its wide work to those that hold the rest ([`spread`]).
//! Each is defined once, in [`questions`]. The [`desk`] admits its work and keeps its answer.
//!
//! If a holder fails or is silent for 0.6 s, the second takes over. That one is also asked a question
//! other than `diagnose` that has taken 1.5 s. A question's replay is divided at cuts, and a long
//! segment among its holders.
//!
//! Of a server's memory, quick questions share an eighth, shares of others' questions a quarter, and wide
//! questions and exports a sixteenth each. Other users start beside work that fills its queue. A quick
//! question does not wait for memory that runs or builds hold, if a sixteenth of `--memory` beyond the
//! server's room is enough: caches go instead. An export that has waited for 20 s is refused.

mod cells;
mod changed;
mod chunks;
pub(crate) mod copies;
mod desk;
mod exchange;
mod export;
pub(crate) mod hang;
mod inside;
mod lengths;
mod opened;
mod pipe;
mod questions;
mod queue;
pub(crate) mod route;
mod shares;
mod spread;
mod stalls;
mod stored;
mod tables;
mod tiles;

use std::sync::Arc;

use ripplecast_api::queries::Reply;
use ripplecast_api::{ApiError, RunId};
use ripplecast_sim::LatencySearch;

pub(crate) use self::desk::{Work, drop_cache, was_asked_within};
pub use self::export::export;
pub use self::lengths::export_length;
pub use self::opened::Opened;
pub(crate) use self::pipe::{AHEAD_BYTES, CLIENT_PATIENCE, PIECE_BYTES};
pub use self::questions::Question;
pub(crate) use self::queue::Queue;
pub(crate) use self::route::accept;
pub use self::route::answer;
pub(crate) use self::stored::name_in_this_build;
pub(crate) use self::tables::{make_table_of, make_tables_for_mends};
use crate::Server;
use crate::memory::{self, Holder, Holding};

type Answered<T> = Result<Reply<T>, ApiError>;

pub(crate) fn register(server: &Arc<Server>) {
    spread::register(server);
    cells::register(server);
    copies::register(server);
    accept::<stalls::Explain>(server);
    accept::<tables::MakeTable>(server);
    accept::<tables::SpreadCells>(server);
}

/// Waits for the memory that a client's call needs for so many copies of an answer.
pub(crate) async fn hold_answers(
    server: &Arc<Server>,
    run: RunId,
    question: &impl Question,
    copies: u64,
) -> Result<Holding, ApiError> {
    let bytes = question.reply_bytes(&Opened::new(server, run).await?.summary);
    let holding = memory::hold(server, Holder::Client, "this answer", copies * bytes).await;
    holding.map_err(|error| memory::passing(server, error))
}

/// Answers a question on this server.
pub async fn ask<Q: Question>(
    server: &Arc<Server>,
    run: RunId,
    question: Q,
) -> Answered<Q::Answer> {
    Opened::new(server, run).await?.reply_to(question).await
}

/// The search for the latency that slows the `recorded` run by a share, with its first guess.
pub(crate) async fn latency_search(
    server: &Arc<Server>,
    recorded: RunId,
    slowdown: f64,
) -> Answered<LatencySearch> {
    let opened = Arc::new(Opened::new(server, recorded).await?);
    let ticket = opened.admit(Work::Sample).await?;
    let (search, _leaving) = opened.start(ticket, move |opened, run| {
        let search = LatencySearch::sampled(run.map_err(opened.failure())?.replayer(), slowdown);
        Ok(opened.reply(search.map_err(crate::run::failure)?))
    });
    search.await
}
