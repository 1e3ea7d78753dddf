//! Clusters in which a server stands by for another release.

use std::time::Duration;

use ripplecast_api::upload::Uploader;
use ripplecast_api::{CLUSTER_HEADER, Client, ClientConfig, ErrorKind, VERSION_HEADER};
use ripplecast_control::Catalogue;
use ripplecast_net::Release;
use ripplecast_server::{Config, Server, access};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{ChunkSink, Nanos, RankId, RankReport, RankWriter, TraceHeader};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::block_in_place;

use crate::common::{member, start};

/// The status of a reply, and the version and the cluster that it names.
async fn stamps(server: &Server, call: &str) -> [Option<String>; 3] {
    let mut stream = server.net.tunnel(server.id, false).await.unwrap();
    let token = server.admin_token();
    // A body of unknown length is passed on once, with no retries to wait for.
    let head = format!("Authorization: Bearer {token}\r\nTransfer-Encoding: chunked");
    let request = format!("{call} HTTP/1.1\r\nConnection: close\r\n{head}\r\n\r\n0\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    let header = |name: &str| {
        let name = format!("{name}: ");
        let mut values = reply.lines().filter_map(|line| line.strip_prefix(&name));
        values.next().filter(|_| values.next().is_none()).map(String::from)
    };
    [reply.split(' ').nth(1).map(String::from), header(VERSION_HEADER), header(CLUSTER_HEADER)]
}

/// A client takes the version of a refusal unless that names another cluster, so it needs both.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reply_names_its_version_and_cluster_whether_or_not_its_call_could_be_passed_on() {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("access");
    access::set_up(&keys, &[]).unwrap();
    let secure = |release, config| Config { access: Some(keys.clone()), release, ..config };
    let old = start(secure(Release::this(), member(folder.path(), 0, None))).await;
    let new = start(secure(Release::this().later(1), member(folder.path(), 1, Some(&old)))).await;
    assert!(new.stands_by());
    let (least, cluster) = (new.control.catalogue().version, new.control.cluster().unwrap());

    let passed_on = stamps(&new, "GET /v1/traces/none").await;
    old.stop().await;
    let refused = stamps(&new, "GET /v1/traces/none").await;
    for ([status, version, named], expected) in [(passed_on, "404"), (refused, "503")] {
        assert_eq!(status.as_deref(), Some(expected));
        assert!(version.expect(expected).parse::<u64>().unwrap() >= least);
        assert_eq!(named, Some(cluster.to_string()), "{expected}");
    }
    new.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_stands_by_has_the_gauges_of_running_jobs() {
    let folder = tempfile::tempdir().unwrap();
    let old = start(member(folder.path(), 0, None)).await;
    let release = Release::this().later(1);
    let new = start(Config { release, ..member(folder.path(), 1, Some(&old)) }).await;
    assert!(new.stands_by());
    block_in_place(|| {
        let [to_old, to_new] =
            [&old, &new].map(|it| Client::new(&ClientConfig::new(it.url(), None)).unwrap());
        let (uploader, mut writer) = (Uploader::new(to_old, "t"), RankWriter::new(RankId(0), "n"));
        uploader.begin(&TraceHeader { ranks: 1, ..TraceHeader::default() }).unwrap();
        writer.report(RankReport::new(Nanos(1)));
        writer.flush(&uploader).unwrap();
        uploader.flush().unwrap();
        let metrics = |query: &str| {
            String::from_utf8(to_new.get_bytes(&format!("/metrics{query}"), &()).unwrap()).unwrap()
        };
        let has_job = |text: &String| text.contains("\nripplecast_job_state{trace=\"t\"");
        let text = (0..100).map(|_| metrics("")).find(has_job).expect("the job's gauges");
        let count = |line| text.matches(line).count();
        assert_eq!(
            ["# TYPE ripplecast_job_state ", "\nripplecast_traces ", "# EOF"].map(count),
            [1; 3]
        );
        assert!(!has_job(&metrics("?jobs=own")));
    });
    futures::future::join(old.stop(), new.stop()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn traces_and_their_copies_expire_though_the_leader_stands_by() {
    let folder = tempfile::tempdir().unwrap();
    let mut servers = crate::common::cluster(folder.path(), 2).await;
    let release = Release::this().later(1);
    servers.push(start(Config { release, ..member(folder.path(), 2, Some(&servers[0])) }).await);
    crate::build::upload(&servers[0], &Spec::new(Pattern::Ocean, 16, 8, 1).in_memory());
    let (new, client) = (&servers[2], crate::collect::client(&servers));
    block_in_place(|| {
        let copy = json!({ "name": "copy", "steps": ripplecast_trace::StepChoice::Pattern });
        client.post::<Value>("/v1/traces/t/restep", &copy).unwrap();
        ["t", "copy"].iter().for_each(|name| drop(client.wait_for_trace(name, |_| ()).unwrap()));
    });
    // The lead goes to the voter that started last.
    while new.control.leader().is_none_or(|(leader, _)| leader != new.id) {
        futures::future::join_all(servers[..2].iter().map(|it| it.control.step_down())).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(new.stands_by());
    block_in_place(|| client.post::<Value>("/v1/retention", &json!({ "events": "1ms" }))).unwrap();
    let expired =
        new.control.until(|all| all.traces.values().all(|it| !it.has_events()).then_some(()));
    tokio::time::timeout(Duration::from_secs(120), expired).await.expect("both expire");
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_release_keeps_the_work_and_its_say_on_topologies_while_its_servers_may_be_booting() {
    let folder = tempfile::tempdir().unwrap();
    let config = |index, join: Option<&Server>| Config {
        machine: Some(format!("machine-{}", if index < 3 { 0 } else { index })),
        release: Release::this().later(u8::from(index >= 3)),
        ..member(folder.path(), index, join)
    };
    let mut servers = vec![start(config(0, None)).await];
    for index in 1..5 {
        servers.push(start(config(index, Some(&servers[0]))).await);
    }
    let (old, new) = servers.split_at(3);
    let votes = |all: &Catalogue| new.iter().all(|it| all.voters.contains(&it.id));
    new[0].control.until(|all| (votes(all) && all.voters.len() == 3).then_some(())).await;
    futures::future::join_all(old.iter().map(|server| server.stop())).await;
    let up = |all: &Catalogue| old.iter().filter(|it| all.is_alive(it.id)).count();
    new[0].control.until(|all| (up(all) <= 1).then_some(())).await;
    block_in_place(|| {
        let client = crate::collect::client(&new[..1]);
        let mut request =
            json!({ "name": "t", "header": { "ranks": 1, "source": "", "partial": false } });
        client.post::<Value>("/v1/uploads", &request).unwrap();
        request["topology"] = "SwitchName=s Nodes = n".into();
        let unread = client.with_patience(Duration::ZERO).post::<Value>("/v1/uploads", &request);
        assert_eq!(unread.unwrap_err().kind, ErrorKind::Unavailable);
    });
    assert_eq!(new[0].control.catalogue().working_release, Release::this());
    futures::future::join_all(new.iter().map(|server| server.stop())).await;
}
