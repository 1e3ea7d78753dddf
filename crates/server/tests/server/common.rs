//! Starts servers for the tests.

use std::path::Path;
use std::sync::Arc;

use ripplecast_api::{Client, ClientConfig};
use ripplecast_server::{Config, Server};

/// An empty server that has no other to join founds a cluster, as its operator would have it.
pub async fn start(config: Config) -> Arc<Server> {
    let server = Server::start(config).await.unwrap();
    if !server.config.alone && server.config.join.is_empty() && server.control.cluster().is_none() {
        server.clone().init(Vec::new()).await.unwrap();
    }
    server.ready().await;
    server
}

/// The settings of server `index`, which poses as its own machine.
pub fn member(folder: &Path, index: usize, join: Option<&Server>) -> Config {
    Config {
        join: join.map(|server| server.address.clone()).into_iter().collect(),
        machine: Some(format!("machine-{index}")),
        threads: 2,
        ..Config::new(folder.join(index.to_string()), "127.0.0.1:0")
    }
}

/// Has a server go on by itself, from the folder of a cluster that has no majority.
pub async fn recover(config: Config) -> Arc<Server> {
    let server = Server::start(config).await.unwrap();
    let client = Client::new(&ClientConfig::new(server.url(), None)).unwrap();
    tokio::task::block_in_place(|| client.recover(false)).unwrap();
    server.ready().await;
    server
}

pub async fn cluster(folder: &Path, size: usize) -> Vec<Arc<Server>> {
    let first = start(member(folder, 0, None)).await;
    let others = (1..size).map(|index| start(member(folder, index, Some(&first))));
    let others = futures::future::join_all(others).await;
    [vec![first], others].concat()
}

/// In one step, since the server may be writing a loss table there.
pub fn take_cache_away(server: &Server) {
    let cache = server.config.data.join("store/cache");
    std::fs::rename(&cache, cache.with_extension("aside")).unwrap();
}
