//! Starts servers for the tests.

use std::path::Path;
use std::sync::Arc;

use ripplecast_server::{Config, Founding, Server};

pub async fn start(config: Config) -> Arc<Server> {
    let server = Server::start(config).await.unwrap();
    server.ready().await;
    server
}

/// The settings of server `index`, which poses as its own machine.
pub fn member(folder: &Path, index: usize, join: Option<&Server>) -> Config {
    Config {
        join: join.map(|server| server.address.clone()).into_iter().collect(),
        founding: Founding::Now,
        machine: Some(format!("machine-{index}")),
        threads: 2,
        ..Config::new(folder.join(index.to_string()), "127.0.0.1:0")
    }
}

pub async fn cluster(folder: &Path, size: usize) -> Vec<Arc<Server>> {
    let first = start(member(folder, 0, None)).await;
    let others = (1..size).map(|index| start(member(folder, index, Some(&first))));
    let others = futures::future::join_all(others).await;
    [vec![first], others].concat()
}
