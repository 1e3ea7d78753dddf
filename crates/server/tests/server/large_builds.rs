//! A large build leaves its copies and the ends of its ranges for later, and gives the same tiles.

use std::sync::Arc;

use futures::future::join_all;
use ripplecast_graph::{MemoryGraph, build_in_memory};
use ripplecast_server::{Config, Server, build};
use ripplecast_sim::Read;
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::{Part, WindowId};

use crate::build::{assert_serves, ended, upload};
use crate::common::{member, start};

struct Site {
    _folder: tempfile::TempDir,
    servers: Vec<Arc<Server>>,
    graph: Arc<build::Graph>,
    expected: MemoryGraph,
}

async fn built() -> Site {
    let folder = tempfile::tempdir().unwrap();
    let config = |index, first: Option<&Server>| Config {
        server_events: 1000,
        large_build_events: 0,
        ..member(folder.path(), index, first)
    };
    let mut servers = vec![start(config(0, None)).await];
    for index in 1..4 {
        servers.push(start(config(index, Some(&servers[0]))).await);
    }
    let trace = Spec::new(Pattern::Particles, 256, 30, 9).in_memory();
    upload(&servers[0], &trace);
    let built = ended(&servers[0]).await;
    servers[0].control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
    let graph = build::graph(&servers[0], built.id).await.unwrap();
    assert!(graph.plan.windows.iter().any(|window| window.last_part() == Part::Ends));
    Site { _folder: folder, servers, graph, expected: build_in_memory(&trace).unwrap() }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_server_can_read_the_ends_though_the_first_holder_has_lost_all() {
    let Site { _folder, servers, graph, expected } = built().await;
    let first = graph.placement.rows[0].whole_holders()[0];
    let holder = servers.iter().find(|server| server.id == first).unwrap();
    holder.store.cache().free(Owner::Trace(graph.trace.0));
    for server in &servers {
        assert_serves(server, &expected).await;
    }
    join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_holders_get_all_parts_in_a_lull() {
    let Site { _folder, servers, graph, expected } = built().await;
    for outcome in join_all(servers.iter().map(|server| graph.replenish(server))).await {
        outcome.unwrap();
    }
    for (window, tiles) in (0..).map(WindowId).zip(&expected.tiles) {
        for cell in &graph.placement.row(window).cells {
            let read = Read { window, shards: cell.shards.clone(), part: Part::Ends };
            let own = &tiles[cell.shards.start as usize..cell.shards.end as usize];
            for holder in servers.iter().filter(|server| cell.holders.contains(&server.id)) {
                assert!(graph.local(holder, &read).as_deref() == Some(own), "window {}", window.0);
            }
        }
    }
    join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_trace_whose_surveys_are_collected_in_two_rounds_has_the_same_graph() {
    let folder = tempfile::tempdir().unwrap();
    let config = |index, first: Option<&Server>| Config {
        server_events: 1000,
        ..member(folder.path(), index, first)
    };
    let mut servers = vec![start(config(0, None)).await];
    for index in 1..3 {
        servers.push(start(config(index, Some(&servers[0]))).await);
    }
    let trace = Spec::new(Pattern::Ocean, 8192, 2, 9).in_memory();
    upload(&servers[0], &trace);
    assert_serves(&servers[0], &build_in_memory(&trace).unwrap()).await;
    join_all(servers.iter().map(|server| server.stop())).await;
}
