//! Lost tiles are made again although the cache is damaged, or takes nothing.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_server::{Config, Server, build};
use ripplecast_sim::Read;
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::{Part, WindowId};

use crate::build::{ended, trace_id, upload};
use crate::common::{member, start, take_cache_away};

async fn build(server: &Server, spec: Spec) {
    upload(server, &spec.in_memory());
    assert_eq!(ended(server).await.error, None);
    server.control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
}

async fn tiles(server: &Arc<Server>, window: u32) -> Vec<Bytes> {
    let graph = build::graph(server, trace_id(server).await).await.unwrap();
    let shards = 0..graph.plan.shards.len() as u32;
    let read = Read { window: WindowId(window), shards, part: Part::Detail };
    graph.fetch(server, &read).await.unwrap()
}

async fn drop_cache(server: &Server) {
    server.store.cache().free(Owner::Trace(trace_id(server).await.0));
}

fn zero_files(folder: &Path) {
    for file in folder.read_dir().unwrap().map(Result::unwrap) {
        let size_bytes = file.metadata().unwrap().len() as usize;
        if file.file_type().unwrap().is_file() {
            std::fs::write(file.path(), vec![0; size_bytes]).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn any_number_of_damaged_slices_are_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(Config::embedded(folder.path())).await;
    build(&server, Spec::new(Pattern::Ocean, 1024, 2, 9)).await;
    drop_cache(&server).await;
    let before = tiles(&server, 0).await;
    zero_files(&folder.path().join("store/cache"));
    assert!(tiles(&server, 0).await == before);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slices_that_fit_no_disk_and_no_one_servers_memory_are_held_by_all() {
    let folder = tempfile::tempdir().unwrap();
    let config = |index, first: Option<&Server>| Config {
        memory_bytes: 128 << 20,
        server_events: 1000,
        window_rank_calls: Some(200),
        ..member(folder.path(), index, first)
    };
    let mut servers = vec![start(config(0, None)).await];
    for index in 1..4 {
        servers.push(start(config(index, Some(&servers[0]))).await);
    }
    build(&servers[0], Spec::new(Pattern::Split, 256, 20, 9)).await;
    let graph = build::graph(&servers[0], trace_id(&servers[0]).await).await.unwrap();
    let last = graph.placement.rows.last().unwrap().windows.end - 1;
    let (windows, mut before) = ([last, 0, last / 2], Vec::new());
    for window in windows {
        before.push(tiles(&servers[0], window).await);
    }
    for (index, server) in servers.iter().enumerate() {
        let cache = folder.path().join(format!("{index}/store/cache"));
        drop_cache(server).await;
        take_cache_away(server);
        std::fs::write(&cache, "no file can be made under this").unwrap();
    }
    for (window, before) in windows.into_iter().zip(before) {
        assert!(tiles(&servers[0], window).await == before, "window {window} differs");
    }
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tiles_that_fit_neither_disk_nor_memory_are_refused_with_the_cure_until_there_is_room() {
    let folder = tempfile::tempdir().unwrap();
    let (memory_bytes, window_rank_calls) = (128 << 20, Some(200));
    let server = start(Config {
        memory_bytes,
        window_rank_calls,
        threads: 2,
        ..Config::embedded(folder.path())
    })
    .await;
    build(&server, Spec::new(Pattern::Split, 256, 20, 9)).await;
    let (before, cache) = (tiles(&server, 0).await, folder.path().join("store/cache"));
    let graph = build::graph(&server, trace_id(&server).await).await.unwrap();
    take_cache_away(&server);
    std::fs::write(&cache, "no file can be made under this").unwrap();
    drop_cache(&server).await;

    let read = Read { window: WindowId(0), shards: 0..1, part: Part::Detail };
    let refusal = graph.fetch(&server, &read).await.unwrap_err();
    assert!(
        refusal.waits_for_room() && refusal.to_string().contains("free some disk"),
        "{refusal}"
    );
    std::fs::remove_file(&cache).and_then(|()| std::fs::create_dir(&cache)).unwrap();
    assert!(tiles(&server, 0).await == before);
    server.stop().await;
}
