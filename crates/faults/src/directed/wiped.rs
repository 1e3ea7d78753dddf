//! The first server loses its disk, and starts while it is cut off, with and without its first flag.

use std::time::Duration;

use anyhow::{Context, ensure};
use ripplecast_api::{ApiError, Client, ClientConfig, ErrorKind};
use serde_json::Value;

use super::late::holder_of_new_token;
use super::{Trace, wait};
use crate::cluster::Cluster;
use crate::trial::LIMIT;

/// Makes every call of the interface that needs a token, and gives each one's outcome.
fn call_all(client: &Client) -> anyhow::Result<Vec<(String, Result<Value, ApiError>)>> {
    let description: Value = client.get("/openapi.json", &())?;
    let paths = description["paths"].as_object().context("there are no paths")?;
    let mut outcomes = Vec::new();
    for (path, methods) in paths.iter().filter(|(path, _)| path.starts_with("/v1/")) {
        let parts = path.split('/').map(|part| match part {
            "{run}" => "run-1",
            "{user}" => "ana",
            _ if part.starts_with('{') => "1",
            _ => part,
        });
        let path = parts.collect::<Vec<_>>().join("/");
        for method in methods.as_object().into_iter().flat_map(|it| it.keys()) {
            let outcome = match method.as_str() {
                "get" => client.get(&path, &()),
                "delete" => client.delete(&path),
                _ => client.post(&path, &()),
            };
            outcomes.push((format!("{method} {path}"), outcome));
        }
    }
    Ok(outcomes)
}

pub(super) fn first_server(cluster: &mut Cluster) -> anyhow::Result<()> {
    Trace::create(cluster, "kept")?;
    let ana = holder_of_new_token(cluster, 0)?;
    wipe(cluster, &ana, &[])?;
    wipe(cluster, &ana, &["--new-cluster".into()])
}

fn wipe(cluster: &mut Cluster, ana: &Client, flags: &[String]) -> anyhow::Result<()> {
    let links = (1..cluster.servers.len()).flat_map(|other| [(0, other), (other, 0)]);
    cluster.network.links.send_modify(|it| it.cut.extend(links));
    cluster.kill(0);
    std::fs::remove_dir_all(&cluster.servers[0].data)?;
    cluster.spawn(0, flags)?;
    // This client knows of no other server.
    let config = ClientConfig::new(cluster.servers[0].listen.to_string(), None);
    let wiped = Client::new(&config)?.with_patience(Duration::ZERO);
    wait("it has founded a cluster", || wiped.get::<bool>("/readyz", &()).ok())?;

    for client in [&wiped, &ana.with_patience(Duration::ZERO)] {
        let outcomes = call_all(client)?;
        ensure!(outcomes.len() > 25, "only {} calls were made", outcomes.len());
        for (call, outcome) in outcomes {
            let cannot_tell = outcome.as_ref().is_err_and(|error| {
                error.kind == ErrorKind::Unavailable && error.cause.contains("cannot tell")
            });
            ensure!(cannot_tell, "a wiped server answered {call} with {outcome:?}");
        }
    }
    ensure!(!wiped.get::<bool>("/fitz", &())?, "a wiped server calls itself fit");
    let status = wiped.status()?;
    ensure!(status.problems[0].contains("cannot tell"), "its status hides it: {status:?}");

    cluster.network.links.send_modify(|it| it.cut.clear());
    wait("all servers are up", || cluster.is_whole().then_some(()))?;
    ensure!(ana.with_patience(LIMIT).trace("kept").is_ok(), "it is not back in its cluster");
    Ok(())
}
