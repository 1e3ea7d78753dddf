//! Making tiles again, and going on with too few servers or too little disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ripplecast_api::{ErrorKind, RunRequest, RunState};
use ripplecast_control::{Caller, Command, JobId, Submission};
use ripplecast_graph::{MemoryGraph, build_in_memory};
use ripplecast_server::{Config, Server, build, run};
use ripplecast_sim::Read;
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::MemoryTrace;

use crate::build::{assert_serves, ended, split, trace_id, upload};
use crate::common::{cluster, member, start, take_cache_away};

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let look = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), look).await.expect(what);
}

async fn idle(server: &Server) {
    ended(server).await;
    server.control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
}

async fn stop(servers: &[Arc<Server>]) {
    join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuilt_tiles_return_to_all_their_holders() {
    let (folder, trace) = (tempfile::tempdir().unwrap(), split());
    let servers = cluster(folder.path(), 4).await;
    upload(&servers[0], &trace);
    idle(&servers[0]).await;
    let graph = build::graph(&servers[0], trace_id(&servers[0]).await).await.unwrap();
    let mut held = Vec::new();
    for cell in &graph.placement.rows[0].cells {
        let read = Read { window: WindowId(0), shards: cell.shards.clone(), part: Part::Detail };
        for holder in servers.iter().filter(|server| cell.holders.contains(&server.id)) {
            held.push((holder, read.clone(), graph.local(holder, &read).unwrap()));
        }
    }
    assert_eq!(held.len(), 8);
    servers.iter().for_each(|server| server.store.cache().free(Owner::Trace(graph.trace.0)));
    graph.fetch(&servers[0], &held[0].1).await.unwrap();
    for (holder, read, tiles) in held {
        eventually("a holder has its tiles", async || graph.local(holder, &read).is_some()).await;
        assert!(graph.local(holder, &read) == Some(tiles));
    }
    stop(&servers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stand_in_copies_a_lost_holders_tiles_before_anyone_asks() {
    let (folder, trace) = (tempfile::tempdir().unwrap(), split());
    let mut servers = cluster(folder.path(), 4).await;
    upload(&servers[0], &trace);
    idle(&servers[0]).await;
    let graph = build::graph(&servers[0], trace_id(&servers[0]).await).await.unwrap();
    let (row, lost) = (&graph.placement.rows[0], graph.placement.rows[0].cells[0].holders[0]);
    let reads = row.windows.clone().map(|window| Read {
        window: WindowId(window),
        shards: row.cells[0].shards.clone(),
        part: Part::Detail,
    });
    let lost = servers.remove(servers.iter().position(|server| server.id == lost).unwrap());
    let expected = Vec::from_iter(reads.map(|read| (graph.local(&lost, &read).unwrap(), read)));
    lost.stop().await;
    let copies = |(tiles, read): &(Vec<_>, Read)| {
        servers.iter().filter(|it| graph.local(it, read).as_ref() == Some(tiles)).count()
    };
    assert!(expected.iter().all(|own| copies(own) == 1));
    for server in &servers {
        server.control.until(|catalogue| (!catalogue.is_alive(lost.id)).then_some(())).await;
        graph.replenish(server).await.unwrap();
    }
    assert!(expected.iter().all(|own| copies(own) == 2));
    stop(&servers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_tiles_come_back_whole_after_disks_that_took_no_writes() {
    let (folder, trace) =
        (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 16, 2, 9).in_memory());
    let (servers, expected) = (cluster(folder.path(), 2).await, build_in_memory(&trace).unwrap());
    upload(&servers[0], &trace);
    idle(&servers[0]).await;
    let caches = Vec::from_iter(servers.iter().map(|it| it.config.data.join("store/cache")));
    let owner = Owner::Trace(trace_id(&servers[0]).await.0);
    servers.iter().for_each(|server| server.store.cache().free(owner));
    // Filling a disk takes the right to mount. To a build, any write that fails is the same.
    servers.iter().for_each(|server| take_cache_away(server));
    let graph = build::graph(&servers[0], trace_id(&servers[0]).await).await.unwrap();
    let read =
        Read { window: WindowId(0), shards: 0..expected.tiles[0].len() as u32, part: Part::Detail };
    assert!(graph.fetch(&servers[0], &read).await.unwrap() == expected.tiles[0]);
    caches.iter().for_each(|cache| std::fs::create_dir(cache).unwrap());
    assert_serves(&servers[0], &expected).await;
    stop(&servers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_tiles_that_fit_neither_disk_nor_memory_are_refused_with_the_cause() {
    let folder = tempfile::tempdir().unwrap();
    let config =
        |index, join| Config { memory_bytes: 40 << 20, ..member(folder.path(), index, join) };
    let first = start(config(0, None)).await;
    let servers = [first.clone(), start(config(1, Some(&first))).await];
    upload(&first, &Spec::new(Pattern::Ocean, 32, 2000, 9).in_memory());
    idle(&first).await;
    let graph = build::graph(&first, trace_id(&first).await).await.unwrap();
    for server in &servers {
        server.store.cache().free(Owner::Trace(graph.trace.0));
        take_cache_away(server);
    }
    let read = Read { window: WindowId(0), shards: 0..1, part: Part::Detail };
    let error = graph.fetch(&first, &read).await.map(drop).unwrap_err();
    assert!(error.kind == ErrorKind::Full && !error.is_transient(), "{error}");
    assert!(error.cause.contains("disk space"), "{error}");
    stop(&servers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_dies_after_slices_were_freed_costs_only_time() {
    let trace = Spec::new(Pattern::Ocean, 128, 1800, 9).in_memory();
    let expected = build_in_memory(&trace).unwrap();
    // The build may end before the server has stopped, which shows nothing.
    for _ in 0..5 {
        if kill_after_slices_were_freed(&trace, &expected).await {
            return;
        }
    }
    panic!("no slices were freed while the build was going");
}

/// Whether the build was still going.
async fn kill_after_slices_were_freed(trace: &MemoryTrace, expected: &MemoryGraph) -> bool {
    let (folder, mut servers) = (tempfile::tempdir().unwrap(), Vec::<Arc<Server>>::new());
    for index in 0..3 {
        // With one thread, its stretch is long enough to use up its first slices early.
        let config = member(folder.path(), index, servers.first().map(|first| &**first));
        // Only a build that copies its tiles at once frees slices as it goes.
        servers.push(start(Config { threads: 1, large_build_events: u64::MAX, ..config }).await);
    }
    servers[0].control.until(|catalogue| (catalogue.voters.len() == 3).then_some(())).await;
    upload(&servers[0], trace);
    let job = JobId::Build(trace_id(&servers[0]).await);
    let leader = servers[0].control.read().await.unwrap().jobs[&job].leader.unwrap();
    let victim = servers.remove(servers.iter().position(|it| it.id != leader).unwrap());
    let (cache, mut seen) = (victim.config.data.join("store/cache"), BTreeSet::new());
    eventually("slices are freed", async || {
        seen.extend(std::fs::read_dir(&cache).unwrap().map(|file| file.unwrap().path()));
        seen.iter().any(|file| !file.exists())
    })
    .await;
    victim.stop().await;
    let was_going = servers[0].progress(job).await.is_some_and(|it| it.done < it.total);
    assert_serves(&servers[0], expected).await;
    stop(&servers).await;
    was_going
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_server_refuses_new_runs_and_holds_queued_ones_until_it_has_a_peer() {
    let folder = tempfile::tempdir().unwrap();
    let config = member(folder.path(), 0, None);
    let embedded = start(Config::embedded(&config.data)).await;
    upload(&embedded, &Spec::new(Pattern::Ocean, 16, 2, 9).in_memory());
    idle(&embedded).await;
    embedded.stop().await;

    let (server, by) = (crate::common::recover(config).await, Caller::admin());
    let trace = ended(&server).await;
    let submit = |fresh| {
        run::submit(&server, by.clone(), &trace, RunRequest { fresh, ..RunRequest::default() })
    };
    assert_eq!(submit(false).await.ok(), trace.recorded_run);
    let refusal = submit(true).await.unwrap_err();
    assert!(
        refusal.kind == ErrorKind::Conflict && refusal.cause.contains("2 machines"),
        "{refusal}"
    );

    // As one that was queued before the other machines left.
    let plan = build::graph(&server, trace.id).await.unwrap().plan.clone();
    let submission = Submission { fresh: true, ..run::as_recorded(&plan) };
    let command = Command::Submit { by: by.clone(), trace: trace.id, submission };
    let run = server.control.propose(command).await.unwrap().run();
    let doing = async || server.progress(JobId::Run(run)).await.unwrap().doing;
    eventually("the run waits", async || doing().await.contains("waiting for servers on 2")).await;
    let peer = start(member(folder.path(), 1, Some(&server))).await;
    idle(&server).await;
    assert_eq!(server.control.catalogue().run(run).unwrap().state, RunState::Published);
    stop(&[server.clone(), peer]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_tiles_are_made_again_by_the_one_server_of_many_that_has_the_memory() {
    let folder = tempfile::tempdir().unwrap();
    let first = start(member(folder.path(), 0, None)).await;
    let small =
        |index| Config { memory_bytes: 2 << 20, ..member(folder.path(), index, Some(&first)) };
    let servers =
        [vec![first.clone()], join_all((1..12).map(|it| start(small(it)))).await].concat();
    upload(&first, &Spec::new(Pattern::Ocean, 32, 2000, 9).in_memory());
    idle(&first).await;
    let graph = build::graph(&first, trace_id(&first).await).await.unwrap();
    for window in (0..graph.plan.windows.len() as u32).map(WindowId) {
        let read = Read { window, shards: 0..1, part: Part::Detail };
        let before = graph.fetch(&first, &read).await.unwrap();
        servers.iter().for_each(|server| server.store.cache().free(Owner::Trace(graph.trace.0)));
        assert!(graph.fetch(&servers[1], &read).await.unwrap() == before);
    }
    stop(&servers).await;
}
