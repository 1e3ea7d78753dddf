//! Tells a build's servers that it is over, so that they drop its slices, or keep them for [the rest](super::rest).
//!
//! One that does not hear it drops them within a minute.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::TraceId;
use ripplecast_graph::BuildError;
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::rest::Rest;
use super::slices::{self, BINS, Basis};
use super::teams;
use crate::Server;

const LEAST_WAIT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct Finish {
    pub basis: Basis,
    pub rest: Rest,
    /// The job, and the generations of its shared tiles that no trace needs any more.
    pub spent: (TraceId, Vec<u32>),
    pub servers: Vec<ServerId>,
}

impl Request for Finish {
    const NAME: &'static str = "build.finish";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<(), BuildError>;
}

pub(super) async fn finish(server: Arc<Server>, request: Finish) -> Result<(), BuildError> {
    let Finish { basis, rest, spent, servers } = request;
    let here = async || {
        match rest {
            Rest::Now => slices::free(&server, basis, (0..BINS).collect()),
            Rest::Later => slices::keep_for_the_rest(&server, basis.trace),
        }
        super::tiles::forget_generations(&server, spent.0, spent.1.clone()).await;
        Ok(())
    };
    let onward = |servers: &[ServerId]| Finish {
        basis,
        rest,
        spent: spent.clone(),
        servers: servers.to_vec(),
    };
    teams::ask_all(&server, (&servers, LEAST_WAIT), (here, onward), drop).await;
    Ok(())
}
