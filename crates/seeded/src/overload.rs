//! One seed of a large cluster that is sent twice as many jobs as its voters can take.

use std::sync::Arc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::upload::Uploader;
use ripplecast_api::{ApiError, Client};
use ripplecast_faults::History;
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, json};

use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::scale::{VOTER_SLOWDOWN, term};
use crate::{client, kernel};

/// So many jobs at once keep the voters busy, and show how many a second they take.
const BURST: u32 = 40;
const JOBS: u32 = 400;

/// Imports a trace, and gives the digest of its first run.
fn job(machine: usize, name: &str) -> Result<Value, ApiError> {
    let client = Client::new(&client::config([machine]))?;
    let uploader = Uploader::new(client.clone(), name);
    ripplecast_synth::generate(&Spec::new(Pattern::Ocean, 4, 2, 1), &uploader, &|_| {})
        .map_err(|error| uploader.error().unwrap_or_else(|| ApiError::internal(error)))?;
    uploader.finish()?;
    client.wait_for_trace(name, |_| {})?;
    Ok(json!(client.run(name)?.summary.map(|it| it.digest)))
}

/// Starts a job on any server after each `gap`. Gives their digests, and the time until all had ended.
fn offer(
    cluster: &Cluster,
    jobs: u32,
    gap: Duration,
    rng: &mut Rng,
) -> Result<(Vec<Value>, Duration), ApiError> {
    let begun = Instant::now();
    let start = |_| {
        let (machine, name) = (rng.usize(cluster.all()), format!("job-{}", rng.u64(..)));
        sleep(gap);
        spawn(move || job(machine, &name))
    };
    let threads = Vec::from_iter((0..jobs).map(start));
    let digests = threads.into_iter().map(|it| it.join().expect("a client has a bug"));
    Ok((digests.collect::<Result<_, _>>()?, begun.elapsed()))
}

/// There is no election, and every job ends with the same digest. Each of eight seeds has slower voters than the last.
pub fn run(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    kernel::set_control_slowdown(VOTER_SLOWDOWN * (1 + seed % 8));
    let mut cluster = Cluster::start(Settings { servers: CONTACTS, ..settings });
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    kernel::set_control_slowdown(0);
    cluster.grow(settings.servers - CONTACTS);
    ensure!(cluster.expect_whole(history), "the cluster did not grow");
    let before = term(&cluster);
    let outcome = offer(&cluster, BURST, Duration::ZERO, &mut rng);
    ensure!(term(&cluster) == before, "the burst brought an election");
    let (first, burst) = outcome.context("in the burst")?;
    let gap = burst / BURST / 2;
    let outcome = offer(&cluster, JOBS, gap, &mut rng);
    ensure!(term(&cluster) == before, "the load brought an election");
    let ((digests, took), offered) = (outcome?, gap * JOBS);
    let said = format!("{JOBS} jobs came in {offered:.1?}, and took {took:.1?}");
    ensure!(digests.iter().all(|digest| *digest == first[0]), "a run's digest changed");
    ensure!(took > offered * 3 / 2, "that was no overload: {said}");
    Ok(said)
}
