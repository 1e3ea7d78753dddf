//! A cluster builds the very graph that one process builds, whatever it loses on the way.

use std::sync::Arc;

use ripplecast_api::upload::Uploader;
use ripplecast_api::{Client, ClientConfig, ErrorKind, TraceId, TraceState};
use ripplecast_control::{Caller, Command, JobId, Trace};
use ripplecast_graph::{MemoryGraph, build_in_memory};
use ripplecast_server::{Config, Server, build};
use ripplecast_sim::Read;
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::{ChunkSink, MemoryTrace, RankId, TraceBuilder};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::task::block_in_place;

use crate::common::{cluster, start};

pub fn upload(server: &Server, trace: &MemoryTrace) {
    let config = ClientConfig::new(server.url(), Some(server.admin_token()));
    block_in_place(|| {
        let uploader = Uploader::new(Client::new(&config).unwrap(), "t");
        uploader.begin(&trace.header()).unwrap();
        for chunk in (0..trace.header().ranks).flat_map(|rank| trace.chunks(RankId(rank))) {
            uploader.chunk(chunk).unwrap();
        }
        trace.declarations().into_iter().for_each(|rank| uploader.declare(rank).unwrap());
        uploader.finish().unwrap();
    });
}

pub async fn trace_id(server: &Server) -> TraceId {
    server.control.read().await.unwrap().trace_named("t").unwrap().id
}

pub async fn ended(server: &Server) -> Arc<Trace> {
    let has_ended =
        |trace: &&Arc<Trace>| matches!(trace.state, TraceState::Ready | TraceState::Failed);
    server.control.until(|catalogue| catalogue.trace_named("t").filter(has_ended).cloned()).await
}

pub async fn assert_serves(server: &Arc<Server>, expected: &MemoryGraph) {
    let trace = ended(server).await;
    let graph = build::graph(server, trace.id).await.unwrap();
    assert!(*graph.plan == expected.plan);
    assert_eq!(build::summary(&trace).unwrap().health.messages, expected.report.messages);
    for (window, tiles) in (0..).zip(&expected.tiles) {
        let read =
            Read { window: WindowId(window), shards: 0..tiles.len() as u32, part: Part::Ends };
        let fetched = graph.fetch(server, &read).await.unwrap();
        assert!(fetched == *tiles, "window {window} differs");
    }
}

/// Large enough for every server to take part. It has no cut, and a stall keeps messages waiting.
pub fn split() -> MemoryTrace {
    Spec::new(Pattern::Split, 256, 4, 9).with_stall(5, 2, 300_000_000).in_memory()
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_tiles_come_from_a_copy_or_are_rebuilt_to_the_same_bytes() {
    let (folder, trace) = (tempfile::tempdir().unwrap(), split());
    let (servers, expected) = (cluster(folder.path(), 4).await, build_in_memory(&trace).unwrap());
    upload(&servers[0], &trace);
    assert_serves(&servers[1], &expected).await;
    let graph = build::graph(&servers[0], trace_id(&servers[0]).await).await.unwrap();
    let cells = &graph.placement.rows[0].cells;
    assert!(cells.len() == 4 && cells.iter().all(|cell| cell.holders.len() == 2));

    servers[3].stop().await;
    assert_serves(&servers[0], &expected).await;
    servers.iter().for_each(|server| server.store.cache().free(Owner::Trace(graph.trace.0)));
    tokio::join!(assert_serves(&servers[1], &expected), assert_serves(&servers[2], &expected));
    futures::future::join_all(servers[..3].iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_dies_in_mid_build_costs_only_time() {
    let trace = split();
    let expected = build_in_memory(&trace).unwrap();
    for (leader_dies, stage) in [(false, "numbering"), (false, "matching"), (true, "numbering")] {
        let folder = tempfile::tempdir().unwrap();
        let mut servers = cluster(folder.path(), 4).await;
        let watcher = servers[0].clone();
        watcher.control.until(|catalogue| (catalogue.voters.len() >= 3).then_some(())).await;
        upload(&watcher, &trace);
        let job = JobId::Build(trace_id(&watcher).await);
        let catalogue = watcher.control.read().await.unwrap();
        let leader = catalogue.jobs.get(&job).and_then(|job| job.leader).expect("it is building");
        let doing = || async { watcher.progress(job).await.expect("it is still building").doing };
        while !doing().await.starts_with(stage) && !doing().await.starts_with("matching") {}
        let victim =
            servers.iter().position(|server| (server.id == leader) == leader_dies).unwrap();
        servers.remove(victim).stop().await;
        assert_serves(&servers[0], &expected).await;
        futures::future::join_all(servers.iter().map(|server| server.stop())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_needs_proxies_builds_the_same_graph() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let trace = Spec::new(Pattern::Ocean, 4096, 2, 9).in_memory();
    let (servers, expected) = (cluster(folder.path(), 75).await, build_in_memory(&trace).unwrap());
    upload(&servers[0], &trace);
    assert_serves(&servers[1], &expected).await;
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_fails_the_trace_with_its_cause() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(Config::embedded(folder.path())).await;
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).recv(1, 10).send(1, 20);
    trace.rank(1).recv(0, 10).send(0, 20);
    upload(&server, &trace.finish());
    let error = build::graph(&server, ended(&server).await.id).await.unwrap_err();
    assert!(error.kind == ErrorKind::Invalid && error.cause.contains("cycle"), "{error}");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tiles_whose_holders_soon_return_are_not_rebuilt() {
    let (folder, trace) = (tempfile::tempdir().unwrap(), split());
    let servers = cluster(folder.path(), 5).await;
    upload(&servers[0], &trace);
    let id = ended(&servers[0]).await.id;
    servers[0].control.until(|c| (c.jobs.is_empty() && c.voters.len() == 5).then_some(())).await;
    let graph = build::graph(&servers[0], id).await.unwrap();
    let cell = graph.placement.rows[0].cells[0].clone();
    let read = Read { window: WindowId(0), shards: cell.shards, part: Part::Detail };
    let (holders, others): (Vec<_>, Vec<_>) =
        servers.into_iter().partition(|server| cell.holders.contains(&server.id));
    let asker = others[0].clone();
    build::graph(&asker, id).await.unwrap();
    futures::future::join_all(holders.iter().map(|server| server.stop())).await;
    asker.control.until(|c| holders.iter().all(|it| !c.is_alive(it.id)).then_some(())).await;

    let come_back = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        futures::future::join_all(holders.iter().map(|it| start(it.config.clone()))).await
    };
    let (tiles, back) = tokio::join!(graph.fetch(&asker, &read), come_back);
    assert_eq!(tiles.unwrap(), graph.local(&back[0], &read).unwrap());
    assert!(others.iter().all(|server| graph.local(server, &read).is_none()));
    futures::future::join_all(others.iter().chain(&back).map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_that_failed_for_lost_chunks_is_tried_again_once_they_are_back() {
    let folder = tempfile::tempdir().unwrap();
    let trace = Spec::new(Pattern::Ocean, 16, 2, 9).in_memory();
    let (packs, aside) = (folder.path().join("store/packs"), folder.path().join("aside"));
    let server = start(Config::embedded(folder.path())).await;
    upload(&server, &trace);
    let built = ended(&server).await;
    server.stop().await;
    std::fs::rename(&packs, &aside).unwrap();
    let server = start(Config::embedded(folder.path())).await;
    let (build_attempts, needs) = (built.build_attempts, Default::default());
    let rebuild = Command::Rebuild { trace: built.id, build_attempts, needs };
    server.control.propose(rebuild).await.unwrap();
    let error = ended(&server).await.error.clone().unwrap().to_string();
    assert!(
        error.contains("cannot read trace-1-") && error.contains("delete the trace"),
        "{error}"
    );
    server.stop().await;

    std::fs::remove_dir_all(&packs).unwrap();
    std::fs::rename(&aside, &packs).unwrap();
    let server = start(Config::embedded(folder.path())).await;
    upload(&server, &trace);
    assert_serves(&server, &build_in_memory(&trace).unwrap()).await;
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_is_kept_for_a_rebuild_only_while_tiles_are_lost() {
    let (folder, trace) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 16, 2, 9));
    let server = start(Config::embedded(folder.path())).await;
    upload(&server, &trace.in_memory());
    ended(&server).await;
    server.control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
    let graph = build::graph(&server, trace_id(&server).await).await.unwrap();
    let windows = 0..graph.plan.windows.len() as u32;
    assert_eq!(graph.rebuild_bytes(&server, &windows).await, 0);
    server.store.cache().free(Owner::Trace(graph.trace.0));
    assert!(graph.rebuild_bytes(&server, &windows).await > 0);
    assert_serves(&server, &build_in_memory(&trace.in_memory()).unwrap()).await;
    assert_eq!(graph.rebuild_bytes(&server, &windows).await, 0);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tiles_of_a_deleted_trace_are_not_found() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(Config::embedded(folder.path())).await;
    upload(&server, &Spec::new(Pattern::Ocean, 16, 2, 9).in_memory());
    let trace = ended(&server).await.id;
    let graph = build::graph(&server, trace).await.unwrap();
    server.control.propose(Command::DeleteTrace { by: Caller::admin(), trace }).await.unwrap();
    let read = Read { window: WindowId(0), shards: 0..1, part: Part::Detail };
    while graph.local(&server, &read).is_some() {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!(graph.fetch(&server, &read).await.unwrap_err().kind, ErrorKind::NotFound);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slices_that_were_made_for_lost_tiles_go_once_they_are_idle() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(Config::embedded(folder.path())).await;
    upload(&server, &Spec::new(Pattern::Ocean, 16, 2, 9).in_memory());
    ended(&server).await;
    server.control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
    let graph = build::graph(&server, trace_id(&server).await).await.unwrap();
    server.store.cache().free(Owner::Trace(graph.trace.0));
    let read = Read { window: WindowId(0), shards: 0..1, part: Part::Detail };
    let tiles = graph.fetch(&server, &read).await.unwrap();
    let first_bin = format!(".{}.cache", u32::from_be_bytes(*b"slc\0"));
    let has_slices = || {
        let mut files = std::fs::read_dir(folder.path().join("store/cache")).unwrap();
        files.any(|file| file.unwrap().path().to_string_lossy().ends_with(&first_bin))
    };
    for _ in 0..2 {
        assert!(has_slices());
        build::free_idle_slices(&server).await;
    }
    assert!(!has_slices());
    assert!(graph.local(&server, &read) == Some(tiles));
    server.stop().await;
}
