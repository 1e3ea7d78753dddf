//! The first server loses its disk, and starts while it is cut off, with no `--join` or only itself in it.

use std::time::Duration;

use anyhow::{Context, ensure};
use ripplecast_api::{ApiError, Client, ClientConfig};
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
    // These are for a server without a cluster.
    let founding = ["/v1/server", "/v1/cluster/init", "/v1/cluster/recover"];
    let needs_cluster = |path: &str| path.starts_with("/v1/") && !founding.contains(&path);
    for (path, methods) in paths.iter().filter(|(path, _)| needs_cluster(path)) {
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
    let join = ["--join".into(), cluster.servers[0].advertised.clone()];
    wipe(cluster, &ana, &join)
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
    wait("it listens", || wiped.get::<bool>("/healthz", &()).ok())?;
    // Longer than any release has waited before it founded a cluster.
    std::thread::sleep(Duration::from_secs(3));

    for client in [&wiped, &ana.with_patience(Duration::ZERO)] {
        let outcomes = call_all(client)?;
        ensure!(outcomes.len() > 25, "only {} calls were made", outcomes.len());
        for (call, outcome) in outcomes {
            let is_refused = outcome == Err(ApiError::unfounded());
            ensure!(is_refused, "a wiped server answered {call} with {outcome:?}");
        }
    }
    ensure!(!wiped.get::<bool>("/fitz", &())?, "a wiped server calls itself fit");
    let status = wiped.status()?;
    ensure!(
        status.problems[0] == ApiError::unfounded().to_string(),
        "its status hides it: {status:?}"
    );

    cluster.network.links.send_modify(|it| it.cut.clear());
    wait("all servers are up", || cluster.is_whole().then_some(()))?;
    ensure!(ana.with_patience(LIMIT).trace("kept").is_ok(), "it is not back in its cluster");
    Ok(())
}
