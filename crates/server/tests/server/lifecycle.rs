//! Starting, stopping and wiping servers.

use std::time::Duration;

use ripplecast_api::{
    ApiError, Client, ClientConfig, ErrorKind, Founded, FoundingRequest, RunRequest, TraceId,
};
use ripplecast_control::{Caller, Command, Submission};
use ripplecast_server::{Config, Server, run};
use ripplecast_synth::{Pattern, Spec};
use tokio::task::block_in_place;

use crate::build::{ended, upload};
use crate::collect::{client, eventually};
use crate::common::{cluster, member, start};

async fn create(server: &Server, name: &str) -> TraceId {
    let header = Default::default();
    let command = Command::CreateTrace { by: Caller::admin(), name: name.into(), header };
    server.control.propose(command).await.unwrap().trace()
}

async fn names(server: &Server) -> Vec<String> {
    server.control.read().await.unwrap().traces.values().map(|trace| trace.name.clone()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_embedded_server_keeps_its_catalogue_and_its_folder_to_itself() {
    let folder = tempfile::tempdir().unwrap();
    for round in 0..3 {
        let server = start(Config::embedded(folder.path())).await;
        assert_eq!(names(&server).await.len(), round);
        create(&server, &format!("t{round}")).await;
        let second = Server::start(Config::embedded(folder.path())).await;
        assert_eq!(second.err().unwrap().kind, ErrorKind::Conflict);
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_founder_with_its_first_settings_rejoins() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 3).await;
    create(&servers[2], "kept").await;
    servers[0].stop().await;
    std::fs::remove_dir_all(&servers[0].config.data).unwrap();

    let listen = servers[0].address.clone();
    let again = Server::start(Config { listen, ..member(folder.path(), 0, None) }).await.unwrap();
    again.ready().await;
    assert_ne!(again.id, servers[0].id);
    again
        .control
        .until(|catalogue| {
            (catalogue.voters.len() == 3 && catalogue.voters.contains(&again.id)).then_some(())
        })
        .await;
    assert_eq!(names(&again).await, ["kept"]);
    for server in [&again, &servers[1], &servers[2]] {
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_founder_that_nobody_reaches_sends_clients_on_to_the_others() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 2).await;
    create(&servers[1], "kept").await;
    let wiped = Server::start(member(folder.path(), 2, None)).await.unwrap();
    let client = |url: String| Client::new(&ClientConfig::new(url, None)).unwrap();
    let count = |client: Client| block_in_place(|| client.traces().map(|it| it.traces.len()));
    assert_eq!(count(client(format!("{},{}", wiped.url(), servers[1].url()))), Ok(1));
    assert_eq!(
        count(client(wiped.url()).with_patience(Duration::ZERO)),
        Err(ApiError::unfounded())
    );
    for server in [&wiped, &servers[0], &servers[1]] {
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_word_that_a_cluster_is_new_does_not_outlast_its_disk() {
    let folder = tempfile::tempdir().unwrap();
    let first = Server::start(member(folder.path(), 0, None)).await.unwrap();
    let client = |server: &Server| {
        Client::new(&ClientConfig::new(server.url(), None)).unwrap().with_patience(Duration::ZERO)
    };
    let count = |server| block_in_place(|| client(server).traces().map(|it| it.traces.len()));
    assert_eq!(count(&first), Err(ApiError::unfounded()));
    let start = block_in_place(|| client(&first).server_state(&first.url())).unwrap().start;
    let request = FoundingRequest { start, ..FoundingRequest::default() };
    let init =
        |server| block_in_place(|| client(server).post::<Founded>("/v1/cluster/init", &request));
    assert_eq!(init(&first).unwrap(), init(&first).unwrap(), "a retry gets the same reply");
    first.ready().await;
    assert_eq!(count(&first), Ok(0));

    first.stop().await;
    std::fs::remove_dir_all(&first.config.data).unwrap();
    let again = Server::start(first.config.clone()).await.unwrap();
    assert_eq!(init(&again).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(count(&again), Err(ApiError::unfounded()));
    again.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_servers_of_a_wiped_machine_answer_nothing_until_their_cluster_calls() {
    let folder = tempfile::tempdir().unwrap();
    let mut old = cluster(folder.path(), 3).await;
    let machine = old[0].config.machine.clone();
    old.push(start(Config { machine, ..member(folder.path(), 3, Some(&old[0])) }).await);
    create(&old[2], "kept").await;
    for server in &old {
        server.stop().await;
    }
    let again =
        |index: usize| Config { listen: old[index].address.clone(), ..old[index].config.clone() };
    let traces = |server: &Server, patience| {
        let client = Client::new(&ClientConfig::new(server.url(), None)).unwrap();
        block_in_place(|| client.with_patience(patience).traces())
    };
    let mut servers = Vec::new();
    for index in [0, 3] {
        std::fs::remove_dir_all(&old[index].config.data).unwrap();
        servers.push(Server::start(again(index)).await.unwrap());
    }
    for server in &servers {
        assert_eq!(traces(server, Duration::ZERO).unwrap_err(), ApiError::unfounded());
    }

    servers.extend(futures::future::join_all([1, 2].map(|index| start(again(index)))).await);
    for server in &servers {
        server.ready().await;
        assert_eq!(traces(server, Duration::from_secs(60)).unwrap().traces.len(), 1);
    }
    for server in &servers {
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_submit_that_is_repeated_after_an_upgrade_finds_its_run() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(Config::embedded(folder.path())).await;
    upload(&server, &Spec::new(Pattern::Ocean, 4, 2, 0).in_memory());
    let (trace, key) = (ended(&server).await, Some("k".to_owned()));
    let (spec, identity) = (r#"{"scenario": {}}"#.into(), "of an earlier model".into());
    let submission = Submission { spec, identity, key: key.clone(), ..Submission::default() };
    let command =
        Command::Submit { by: Caller::admin(), trace: trace.id, submission: submission.clone() };
    let first = server.control.propose(command).await.unwrap().run();

    let repeat = |partitions| {
        let request = RunRequest { key: key.clone(), partitions, ..RunRequest::default() };
        run::submit(&server, Caller::admin(), &trace, request)
    };
    assert_eq!(repeat(None).await, Ok(first));
    assert_eq!(repeat(Some(2)).await.unwrap_err().kind, ErrorKind::Conflict);

    // The same for a key that the first run stood in for.
    let key = Some("second".to_owned());
    let submission = Submission { key: key.clone(), ..submission };
    let command = Command::Submit { by: Caller::admin(), trace: trace.id, submission };
    assert_eq!(server.control.propose(command).await.unwrap().run(), first);
    let request = RunRequest { key, ..RunRequest::default() };
    assert_eq!(run::submit(&server, Caller::admin(), &trace, request).await, Ok(first));

    // And for a removed stall, of which release 0.5 stored only the origin.
    let (key, origin) =
        (Some("stall".to_owned()), r#"{"shorten": [{"rank": "1", "event": "2", "by": "1ns"}]}"#);
    let (spec, identity) = (format!(r#"{{"scenario": {origin}}}"#), "of a stall".into());
    let submission = Submission { spec, identity, key: key.clone(), ..Submission::default() };
    let command = Command::Submit { by: Caller::admin(), trace: trace.id, submission };
    let stored = server.control.propose(command).await.unwrap().run();
    let scenario = format!(r#"{{"remove_stall": "step=1", "origins": {origin}}}"#);
    let request = RunRequest {
        key,
        scenario: serde_json::from_str(&scenario).unwrap(),
        ..RunRequest::default()
    };
    assert_eq!(run::submit(&server, Caller::admin(), &trace, request).await, Ok(stored));
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_names_a_cure_for_a_seat_that_nobody_can_take_and_for_a_lost_majority() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 3).await;
    let status = || block_in_place(|| client(&servers[..1]).status()).unwrap();
    let says = |words: &str| status().problems.iter().any(|it| it.contains(words));
    let (by, server) = (Caller::admin(), servers[2].id);
    eventually("all vote", async || servers[0].control.catalogue().voters.len() == 3).await;
    servers[2].stop().await;
    let cure = format!("to go on with fewer, run `ripplecast cluster forget {server}`");
    eventually("the cure", async || says(&cure)).await;
    servers[0].control.propose(Command::DeclareLost { by, server }).await.unwrap();
    eventually("health", async || status().healthy).await;
    servers[1].stop().await;
    assert!(says("cluster recover"));
    servers[0].stop().await;
}
