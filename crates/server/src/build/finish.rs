//! Tells the servers that a build is over: they drop its slices, and may be handed its graph.
//!
//! Otherwise all would read the graph from its three holders as the first run begins.

use std::sync::Arc;

use futures::future::join_all;
use ripplecast_graph::BuildError;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_store::BlobRef;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::peers::PATIENT;
use super::slices::{self, BINS, Basis};
use super::teams::{self, Route};
use super::{Graph, blocking, decode, remembered};
use crate::Server;

#[derive(Serialize, Deserialize)]
pub(super) struct Finish {
    pub basis: Basis,
    /// Where it is stored, and its bytes.
    pub graph: Option<(BlobRef, Payload)>,
    pub servers: Vec<ServerId>,
}

impl Request for Finish {
    const NAME: &'static str = "build.finish";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<(), BuildError>;
}

pub(super) async fn finish(server: Arc<Server>, request: Finish) -> Result<(), BuildError> {
    let (server, Finish { basis, graph, servers }) = (&server, &request);
    let tell = |route: Route| async move {
        if route.targets == [server.id] {
            return finish_here(server, *basis, graph.clone()).await;
        }
        let onward = Finish { basis: *basis, graph: graph.clone(), servers: route.targets.clone() };
        route.ask(server, (&onward, PATIENT), None, |_| true).await.ok();
    };
    join_all(teams::routes(server, servers).into_iter().map(tell)).await;
    Ok(())
}

async fn finish_here(server: &Arc<Server>, basis: Basis, graph: Option<(BlobRef, Payload)>) {
    slices::free(server, basis, (0..BINS).collect());
    if let Some((blob, Payload(bytes))) = graph {
        let read = || blocking(move || decode::<Arc<Graph>>(&bytes));
        remembered(server, blob).get_or_try_init(read).await.ok();
    }
}
