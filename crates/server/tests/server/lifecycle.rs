//! Starting, stopping and wiping servers.

use ripplecast_api::{Client, ClientConfig, ErrorKind, RunRequest, TraceId};
use ripplecast_control::{Caller, Command, Submission};
use ripplecast_server::{Config, Founding, Server, run};
use ripplecast_synth::{Pattern, Spec};

use crate::build::{ended, upload};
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
    let config =
        Config { listen, founding: Founding::UnlessClaimed, ..member(folder.path(), 0, None) };
    let again = start(config).await;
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
    let wiped = start(member(folder.path(), 2, None)).await;
    let traces = |url: String| {
        let client = Client::new(&ClientConfig::new(url, None)).unwrap();
        tokio::task::block_in_place(|| client.traces().unwrap().traces.len())
    };
    assert_eq!(traces(format!("{},{}", wiped.url(), servers[1].url())), 1);
    assert_eq!(traces(wiped.url()), 0);
    for server in [&wiped, &servers[0], &servers[1]] {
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
    let command = Command::Submit { by: Caller::admin(), trace: trace.id, submission };
    let first = server.control.propose(command).await.unwrap().run();

    let repeat = |partitions| {
        let request = RunRequest { key: key.clone(), partitions, ..RunRequest::default() };
        run::submit(&server, Caller::admin(), &trace, request)
    };
    assert_eq!(repeat(None).await, Ok(first));
    assert_eq!(repeat(Some(2)).await.unwrap_err().kind, ErrorKind::Conflict);
    server.stop().await;
}
