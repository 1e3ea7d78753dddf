//! The recording's loss table is made unasked, kept on several servers, and made again if it is lost.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::queries::WhyQuery;
use ripplecast_server::run::Keepers;
use ripplecast_server::{Server, build, query};
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::Step;

use crate::build::{ended, upload};
use crate::common::cluster;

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
    let table = kept().await;

    // Any one server may lose it, and gets it back when it next needs it.
    for server in &servers {
        lose(server);
        assert!(Keepers::new(server, &graph, owner).load().await == Some(table.clone()));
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
