use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use ripplecast_api::{RunId, RunRequest};
use ripplecast_control::Trace;
use ripplecast_sim::reshape::Handling;
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::{Part, WindowId};

use super::survey::Surveys;
use super::*;
use crate::auth::Caller;
use crate::query::{Opened, Work};
use crate::testing::server_with;
use crate::{Config, run};

async fn overlap(server: &Arc<Server>, trace: &Trace, percent: u32) -> RunId {
    let mut request = RunRequest::default();
    request.scenario.add_flags([("overlap", format!("share={percent}%").as_str())]).unwrap();
    let id = run::submit(server, Caller::admin(), trace, request).await.unwrap();
    crate::http::ended(server, id).await.unwrap();
    id
}

#[test]
fn more_surveys_than_the_runtime_has_blocking_threads_all_end() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).max_blocking_threads(16).enable_all().build().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let has_ended = runtime.block_on(async {
        let (server, trace) = server_with(folder.path(), &Spec::new(Pattern::Ocean, 8, 4, 1)).await;
        let all = futures::future::join_all((1..=40).map(|own| overlap(&server, &trace, own)));
        tokio::time::timeout(Duration::from_secs(120), all).await?;
        server.stop().await;
        Ok::<_, tokio::time::error::Elapsed>(())
    });
    runtime.shutdown_background();
    has_ended.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_graph_is_surveyed_once_and_not_at_all_for_a_run_that_is_published() {
    let folder = tempfile::tempdir().unwrap();
    let (server, trace) = server_with(folder.path(), &Spec::new(Pattern::Ocean, 8, 4, 1)).await;
    // As after a restart. It says whether a survey was led since the last time.
    let forget = || {
        server.state::<Kept>().0.retain(|_| false);
        let has_led = server.state::<Surveys>().queue.was_used_within(Duration::MAX);
        server.states.lock().remove(&std::any::TypeId::of::<Surveys>());
        has_led
    };
    let id = overlap(&server, &trace, 50).await;
    assert!(forget());
    let spec = run::Spec::of(&server.control.catalogue().run(id).unwrap()).unwrap();
    let recorded = crate::build::graph(&server, trace.id).await.unwrap();
    let open = || Graphs::new(&server, recorded.clone(), &spec.scenario, &End::ALL);
    open().await.unwrap();
    assert!(!forget());

    server.store.cache().free_kind(Owner::Trace(trace.id.0), u32::from_be_bytes(*b"loss"));
    assert_eq!(overlap(&server, &trace, 50).await, id);
    assert!(!forget());
    open().await.unwrap();
    assert!(forget());
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_reserves_the_memory_for_edits_and_keeps_those_that_it_has_in_use() {
    let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 2048, 3, 1));
    let (server, trace) = server_with(folder.path(), &spec).await;
    server.control.until(|all| all.traces[&trace.id].summary.clone()).await;
    let opened = Opened::new(&server, overlap(&server, &trace, 50).await).await.unwrap();
    let derived = opened.run.graph.derived.clone().unwrap();
    let edits_for_a_shard = || {
        let edits = AtomicU32::new(0);
        let recorded = |read: &Read| {
            edits.fetch_add(u32::from(read.shards.len() > 1), Relaxed);
            Ok(derived.recorded.local(&server, read).unwrap())
        };
        let read = Read { window: WindowId(0), shards: 0..1, part: Part::Program };
        tokio::task::block_in_place(|| derived.reshaped.read(&read, &recorded)).unwrap();
        edits.into_inner()
    };
    let ticket = opened.admit(Work::Sample).await.unwrap();
    assert!(memory::held_bytes(&server) > Handling::Edit.most_bytes(&derived.recorded.plan));
    edits_for_a_shard();
    run::drop_kept(&server);
    assert_eq!(edits_for_a_shard(), 0);
    drop(ticket);
    while memory::kept_edit_bytes(&server) > 0 {
        tokio::task::yield_now().await;
    }
    run::drop_kept(&server);
    assert_eq!(edits_for_a_shard(), 1);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_that_barely_fits_reserves_no_more_than_the_room() {
    let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 2048, 6, 1));
    let merge = async |server: &Arc<Server>, trace: &Trace, clause: &str| {
        let mut request = RunRequest::default();
        request.scenario.add_flags([("merge", clause)]).unwrap();
        let id = run::submit_for(server, Caller::admin(), trace, request, run::Gives::Figures);
        id.await.unwrap()
    };
    let (roomy, trace) = server_with(folder.path(), &spec).await;
    let id = merge(&roomy, &trace, "region=halo,every=2").await;
    crate::http::ended(&roomy, id).await.unwrap();
    let least_bytes = roomy.control.catalogue().run(id).unwrap().submission.needs.memory_bytes;
    roomy.stop().await;
    drop(roomy);

    let room_bytes = least_bytes + least_bytes / 64;
    let config =
        Config { memory_bytes: 2 * room_bytes, ..Config::new(folder.path(), "127.0.0.1:0") };
    assert_eq!(memory::room_bytes(config.memory_bytes), room_bytes);
    let config = Config { embedded: true, alone: true, threads: 1, ..config };
    let server = &Server::start(config).await.unwrap();
    server.ready().await;
    let id = merge(server, &trace, "region=halo,every=3").await;
    let mut most_bytes = 0;
    let look = async {
        loop {
            most_bytes = memory::held_bytes(server).max(most_bytes);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        ended = crate::http::ended(server, id) => assert!(ended.is_ok()),
        () = look => {}
    }
    assert!(run::summary(&server.control.catalogue().run(id).unwrap()).is_some());
    // Its leader and its tallies come on top.
    assert!(most_bytes <= room_bytes + room_bytes / 8, "{most_bytes} of {room_bytes}");
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_for_its_figures_takes_no_range_from_a_later_one() {
    let folder = tempfile::tempdir().unwrap();
    let (server, trace) = server_with(folder.path(), &Spec::new(Pattern::Ocean, 16, 12, 1)).await;
    for (flag, clause) in [("drop", "call=allreduce"), ("overlap", "share=50%")] {
        let mut request = RunRequest::default();
        request.scenario.add_flags([(flag, clause)]).unwrap();
        let mut range = None;
        for gives in [run::Gives::Figures, run::Gives::Range] {
            let id = run::submit_for(&server, Caller::admin(), &trace, request.clone(), gives);
            let id = id.await.unwrap();
            crate::http::ended(&server, id).await.unwrap();
            range = run::summary(&server.control.catalogue().run(id).unwrap()).unwrap().range;
        }
        assert!(range.is_some(), "{flag}");
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_survey_waits_out_other_surveys_but_not_work_that_may_wait_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let (server, _) = server_with(folder.path(), &Spec::new(Pattern::Ocean, 8, 4, 1)).await;
    let (all, wait) =
        (Need::from(memory::room_bytes(server.config.memory_bytes)), Duration::from_millis(10));
    let first = survey::reserve(&server, all, Duration::from_secs(120)).await.unwrap();
    let mut second = Box::pin(survey::reserve(&server, all, wait));
    assert!(tokio::time::timeout(30 * wait, &mut second).await.is_err());
    let other = memory::reserve_now(&server, User::Task, all);
    drop(first);
    assert!(second.await.is_err_and(|refusal| refusal.is_transient()));
    drop(other);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_of_many_passes_keeps_all_edits_and_one_of_a_single_pass_needs_one() {
    let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 8192, 12, 1));
    let (server, trace) = server_with(folder.path(), &spec).await;
    server.control.until(|all| all.traces[&trace.id].summary.clone()).await;
    let id = overlap(&server, &trace, 50).await;
    let opened = Opened::new(&server, id).await.unwrap();
    let derived = opened.run.graph.derived.clone().unwrap();
    let edits_in_a_pass = || {
        let edits = AtomicU32::new(0);
        let recorded = |read: &Read| {
            edits.fetch_add(u32::from(read.shards.len() > 1), Relaxed);
            Ok(derived.recorded.local(&server, read).unwrap())
        };
        for window in 0..derived.recorded.plan.windows.len() as u32 {
            let read = Read { window: WindowId(window), shards: 0..1, part: Part::Program };
            tokio::task::block_in_place(|| derived.reshaped.read(&read, &recorded)).unwrap();
            run::drop_kept(&server);
        }
        edits.into_inner()
    };
    let ticket = opened.admit(Work::Path { events: 0 }).await.unwrap();
    edits_in_a_pass();
    assert_eq!(edits_in_a_pass(), 0);

    let one_edit_bytes =
        Handling::Edit.most_bytes(&derived.recorded.plan) + derived.reshaped.edit_bytes();
    drop((ticket, opened, derived));
    server.stop().await;
    drop(server);
    let memory_bytes = one_edit_bytes + one_edit_bytes.min(128 << 20);
    let config = Config { memory_bytes, ..Config::new(folder.path(), "127.0.0.1:0") };
    let server =
        Server::start(Config { embedded: true, alone: true, threads: 1, ..config }).await.unwrap();
    server.ready().await;
    crate::query::answer(&server, id, ripplecast_api::queries::StepsQuery::default())
        .await
        .unwrap();
    server.stop().await;
}
