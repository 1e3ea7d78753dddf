//! A server with one built trace, for the tests that look inside it.

use std::sync::Arc;

use ripplecast_api::upload::Uploader;
use ripplecast_api::{Client, ClientConfig, TraceState};
use ripplecast_control::{Catalogue, Trace};
use ripplecast_trace::{ChunkSink, MemoryTrace, RankId};

use crate::{Config, Server};

fn upload(server: &Server, trace: &MemoryTrace) {
    let config = ClientConfig::new(server.url(), Some(server.admin_token()));
    let uploader = Uploader::new(Client::new(&config).unwrap(), "t");
    uploader.begin(&trace.header()).unwrap();
    for chunk in (0..trace.header().ranks).flat_map(|rank| trace.chunks(RankId(rank))) {
        uploader.chunk(chunk).unwrap();
    }
    trace.declarations().into_iter().for_each(|rank| uploader.declare(rank).unwrap());
    uploader.finish().unwrap();
}

pub(crate) async fn server_with(
    folder: &std::path::Path,
    spec: &ripplecast_synth::Spec,
) -> (Arc<Server>, Arc<Trace>) {
    let config = Config::new(folder, "127.0.0.1:0");
    let config = Config { embedded: true, alone: true, threads: 4, ..config };
    let server = Server::start(config).await.unwrap();
    server.ready().await;
    let trace = spec.in_memory();
    tokio::task::block_in_place(|| upload(&server, &trace));
    let ready = |all: &Arc<Catalogue>| {
        all.find_trace(&crate::auth::Caller::admin(), "t")
            .ok()
            .filter(|it| it.state == TraceState::Ready)
            .cloned()
    };
    let trace = server.control.until(ready).await;
    (server, trace)
}
