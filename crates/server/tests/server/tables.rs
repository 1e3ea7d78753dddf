//! The recording's loss table is made unasked, kept on several servers, and made again if it is lost.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::queries::{StallsQuery, WhyQuery};
use ripplecast_blame::Run;
use ripplecast_graph::{Tuning, build_in_memory_with};
use ripplecast_server::run::Keepers;
use ripplecast_server::{Server, build, query};
use ripplecast_sim::{MemoryGraph, Model, Protocol, Scenario};
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_trace::{Nanos, RankId, Step};

use crate::build::{ended, upload};
use crate::common::cluster;
use crate::teams::{published, submit};

const KIND: u32 = u32::from_be_bytes(*b"loss");

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_kept_on_several_servers_and_made_again_if_all_lose_it() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 3).await;
    upload(&servers[0], &Spec::new(Pattern::Ocean, 64, 30, 9).in_memory());
    let trace = ended(&servers[0]).await;
    let (owner, graph) =
        (Owner::Trace(trace.id.0), build::graph(&servers[0], trace.id).await.unwrap());
    let keepers = Keepers::new(&servers[0], &graph, owner);
    let lose = |server: &Arc<Server>| server.store.cache().free_kind(owner, KIND);
    let kept = async || loop {
        match keepers.load().await {
            Some(table) => break table,
            None => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    };
    while !keepers.all_have_it().await {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let table = kept().await;

    // Any one server may lose it, and gets it back when it next needs it.
    for server in &servers {
        lose(server);
        assert!(Keepers::new(server, &graph, owner).load().await == Some(table.clone()));
        while !keepers.all_have_it().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
    servers.iter().for_each(lose);
    assert!(keepers.load().await.is_none());
    // A server that has not opened the table yet makes it again.
    let run = servers[0].control.catalogue().trace(trace.id).unwrap().recorded_run.unwrap();
    for server in &servers {
        server.control.reach(servers[0].control.catalogue().version).await.unwrap();
        query::ask(server, run, WhyQuery { step: Step(7), ..WhyQuery::default() }).await.unwrap();
    }
    assert!(kept().await == table);
    for server in servers {
        server.stop().await;
    }
}

/// Its steps are large enough for a run's leader to make its mends' tables, and for holders to explain stalls.
#[tokio::test(flavor = "multi_thread")]
async fn servers_share_the_tables_of_a_runs_mends_and_answer_as_one_process_does() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 3).await;
    let (asker, mut spec) = (&servers[0], Spec::new(Pattern::Ocean, 4_096, 14, 9));
    for (rank, step) in [(7, 2), (1_500, 6), (4_000, 12)] {
        spec.stalls.push(Stall {
            rank: RankId(rank),
            step: Step(step),
            length: Nanos(300_000_000),
        });
    }
    let trace = spec.in_memory();
    upload(asker, &trace);
    let graph = build::graph(asker, ended(asker).await.id).await.unwrap();
    let flags =
        r#"{"balance": ["step=8..10"], "mend": ["of=delays,rank=1500", "by=5%,rank=9,round=2"]}"#;
    let scenario: Scenario = serde_json::from_str(flags).unwrap();
    let run = submit(asker, &scenario, None).await;
    let digest = published(asker, run).await.digest;

    let owner = asker.control.catalogue().run_owner(run);
    let wanted =
        Vec::from_iter(Model::new(graph.plan.clone(), &scenario).unwrap().lacking_tables());
    assert_eq!(wanted.len(), 2);
    for work in &wanted {
        assert!(Keepers::of_work(asker, &graph, owner, work).load_for_mends().await.is_some());
    }
    let stalls = query::ask(asker, run, StallsQuery::default()).await.unwrap().body;
    for server in servers {
        server.stop().await;
    }

    let built = build_in_memory_with(&trace, Tuning::default()).unwrap();
    let alone =
        MemoryGraph::encoded(built.plan, built.tiles).run(&scenario, 1, Protocol::Ahead).unwrap();
    assert_eq!(digest, alone.outlines[0].digest().to_string());
    assert!(stalls.stalls.len() >= 2);
    assert!(stalls == Run::alone(alone.replayer).stalls(&StallsQuery::default()).unwrap());
}
