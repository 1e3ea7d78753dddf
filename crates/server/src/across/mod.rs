//! Answers across traces: `diff`, `layout` and `nodes`.
//!
//! The server that is asked puts them together. All work on a run is an ordinary [question](questions) to
//! it, so it goes to that run's holders, and outlives any of them.

mod baseline;
mod diff;
mod fingerprint;
mod layout;
mod nodes;
mod questions;
mod start_up;
pub(crate) mod summary;

use std::sync::Arc;

use utoipa_axum::routes;

pub(crate) use self::diff::diff;
pub(crate) use self::questions::{FIRST_WINDOWS, ask};
use crate::http::Routes;
use crate::{Server, query};

pub(crate) fn register(server: &Arc<Server>) {
    query::accept::<questions::Summarise>(server);
    query::accept::<fingerprint::TakeFingerprint>(server);
    query::accept::<questions::ReadNetwork>(server);
    query::accept::<questions::ReadTalk>(server);
    query::accept::<questions::Price>(server);
    query::accept::<start_up::ReadStartUp>(server);
}

pub(crate) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(diff::diff))
        .routes(routes!(layout::layout))
        .routes(routes!(nodes::nodes))
}
