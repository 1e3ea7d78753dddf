//! Runs that are led through teams give what one partition gives, whoever stops on the way.

use std::path::Path;
use std::sync::Arc;

use futures::future::join_all;
use ripplecast_api::queries::WaitsQuery;
use ripplecast_api::{RunId, RunRequest, RunSummary};
use ripplecast_control::{Caller, JobId};
use ripplecast_server::{Config, Server, build, query, run};
use ripplecast_sim::Scenario;
use ripplecast_synth::{Pattern, Spec};

use crate::build::{ended, upload};
use crate::common::{member, start};

pub async fn submit(server: &Arc<Server>, scenario: &Scenario, partitions: Option<u32>) -> RunId {
    let request =
        RunRequest { scenario: scenario.clone(), partitions, fresh: true, ..RunRequest::default() };
    run::submit(server, Caller::admin(), &*ended(server).await, request).await.unwrap()
}

pub async fn published(server: &Server, id: RunId) -> RunSummary {
    let has_ended = |it: &Arc<ripplecast_control::Catalogue>| {
        it.runs.get(&id).filter(|_| !it.jobs.contains_key(&JobId::Run(id)))
    };
    let run = server.control.until(has_ended).await;
    run::summary(&run).unwrap_or_else(|| panic!("{:?}", run.error))
}

async fn six_in_pairs(folder: &Path) -> Vec<Arc<Server>> {
    let mut servers = Vec::<Arc<Server>>::new();
    for index in 0..6 {
        let config = member(folder, index, servers.first().map(|first| &**first));
        servers.push(start(Config { threads: 1, team_size: 2, ..config }).await);
    }
    servers[0].control.until(|catalogue| (catalogue.voters.len() == 5).then_some(())).await;
    servers
}

#[tokio::test(flavor = "multi_thread")]
async fn teams_give_the_digest_and_totals_of_one_partition_even_if_one_of_them_stops() {
    let folder = tempfile::tempdir().unwrap();
    let servers = six_in_pairs(folder.path()).await;
    let asker = servers[0].clone();
    upload(&asker, &Spec::new(Pattern::Ocean, 64, 1500, 9).in_memory());
    let graph = build::graph(&asker, ended(&asker).await.id).await.unwrap();
    assert!(graph.placement.rows.len() >= 6);
    assert!(graph.placement.rows.iter().all(|row| row.cells.len() == 1));

    let scenario: Scenario = serde_json::from_str(r#"{"slow_comm": ["by=20%"]}"#).unwrap();
    let alone = submit(&asker, &scenario, Some(1)).await;
    let digest = published(&asker, alone).await.digest;
    let waits = async |run| query::ask(&asker, run, WaitsQuery::default()).await.unwrap().body;
    let expected = waits(alone).await;

    let spread = submit(&asker, &scenario, None).await;
    let summary = published(&asker, spread).await;
    assert_eq!((&summary.digest, summary.effort.frames), (&digest, 0));
    assert_eq!(summary.simulated_events, summary.events);
    assert!(summary.servers >= 3);
    assert!(waits(spread).await == expected);

    // Its survey goes through the teams' heads, before and after a team has stopped.
    let changed = async |share: &str| {
        let flags = format!(r#"{{"overlap": ["region=halo,share={share}"]}}"#);
        let run = submit(&asker, &serde_json::from_str(&flags).unwrap(), None).await;
        let RunSummary { digest, range, .. } = published(&asker, run).await;
        (digest, range.unwrap())
    };
    let overlapped = changed("50%").await;
    assert_ne!(overlapped.0, digest);

    let (earlier, hit) =
        (submit(&asker, &scenario, None).await, submit(&asker, &scenario, None).await);
    published(&asker, earlier).await;
    // Unless the asker is among them, these are a whole team.
    let first = graph.placement.rows.last().unwrap().cells[0].holders[0];
    let mut holders = graph.placement.rows.iter().rev().map(|row| row.cells[0].holders[0]);
    let team = [first, holders.find(|&id| id != first).unwrap()];
    let (gone, left): (Vec<_>, Vec<_>) =
        servers.into_iter().partition(|it| team.contains(&it.id) && it.id != asker.id);
    join_all(gone.iter().map(|server| server.stop())).await;
    left.iter().for_each(|server| {
        server.store.cache().free(server.control.catalogue().run_owner(earlier))
    });
    for run in [hit, submit(&asker, &scenario, None).await, earlier] {
        assert_eq!(published(&asker, run).await.digest, digest);
        assert!(waits(run).await == expected);
    }
    // Another spelling has a survey of its own.
    assert_eq!(changed("50.0%").await, overlapped);
    join_all(left.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn teams_make_the_trials_of_a_trace_without_cuts_even_if_a_server_stops() {
    let folder = tempfile::tempdir().unwrap();
    let mut servers = six_in_pairs(folder.path()).await;
    let asker = servers[0].clone();
    upload(&asker, &Spec::new(Pattern::Coupled, 1024, 240, 9).in_memory());
    let graph = build::graph(&asker, ended(&asker).await.id).await.unwrap();
    assert!(graph.placement.rows.iter().all(|row| row.cells.len() > 1));

    let scenarios = [r#"{"jitter": ["share=2%"]}"#, r#"{"jitter": ["share=2%,pattern=periodic"]}"#]
        .map(|text| serde_json::from_str::<Scenario>(text).unwrap());
    let run = async |scenario, partitions| {
        published(&asker, submit(&asker, scenario, partitions).await).await
    };
    let mut digests = Vec::new();
    for scenario in &scenarios {
        let (alone, spread) = (run(scenario, Some(1)).await, run(scenario, None).await);
        assert_eq!(spread.digest, alone.digest);
        assert!(spread.servers >= 3 && spread.data_messages == 0, "{spread:?}");
        digests.push(alone.digest);
    }
    let hit =
        [submit(&asker, &scenarios[0], None).await, submit(&asker, &scenarios[1], None).await];
    servers.pop().unwrap().stop().await;
    for (run, digest) in hit.into_iter().zip(digests) {
        assert_eq!(published(&asker, run).await.digest, digest);
    }
    join_all(servers.iter().map(|server| server.stop())).await;
}
