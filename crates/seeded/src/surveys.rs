//! One seed of a changed graph whose survey goes through teams, while one server dies or is paused.
//!
//! A survey's keeper and heads follow from its scenario, so hitting each server in turn hits all of them.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::{Client, RunRequest, Scenario};
use ripplecast_faults::{History, User};
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Settings};
use crate::fault::Fault;

const CHANGES: [(&str, &str); 4] = [
    ("overlap", "region=halo,share=50%"),
    ("drop", "call=allreduce,keep=3"),
    ("merge", "region=halo,every=4"),
    ("place", "per-node=16"),
];
const FAULTS: [Fault; 2] = [Fault::Kill, Fault::Pause];
/// The run must end within this time, for which the fault lasts.
const LONGEST_FAULT: Duration = Duration::from_secs(60);

pub fn settings(servers: Option<usize>) -> Settings {
    let (team_size, server_events) = (Some(2), Some(1000));
    let servers = servers.unwrap_or(6);
    Settings { servers, threads: 1, team_size, server_events, ..Settings::default() }
}

/// Says what it measured.
pub fn run(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let (flag, value) = CHANGES[seed as usize % CHANGES.len()];
    let fault = FAULTS[seed as usize / CHANGES.len() % FAULTS.len()];
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let client = cluster.client.clone();
    let mut user = User::new(&client, history.clone(), rng.fork(), Arc::default());
    user.send("t", &Spec::new(Pattern::Ocean, 64, 600, rng.u64(..)), true);
    client.wait_for_trace("t", |_| {})?;
    // Late copies are made in a lull.
    sleep(Duration::from_secs(10));
    let mut scenario = Scenario::default();
    scenario.add_flag(flag, value)?;
    let request = RunRequest { trace: "t".into(), scenario, fresh: true, ..RunRequest::default() };

    forget_surveys(&mut cluster, history)?;
    let calm = predict(&client, &request)?;
    let mut most_lost = Duration::ZERO;
    for hit in cluster.all() {
        forget_surveys(&mut cluster, history)?;
        let (begun, own) = (Instant::now(), (client.clone(), request.clone()));
        let working = std::thread::spawn(move || predict(&own.0, &own.1));
        sleep(calm.surveyed.mul_f64(0.2 + 0.4 * rng.f64()));
        let onset = begun.elapsed();
        fault.inject(&mut cluster, hit, &mut rng);
        while !working.is_finished() {
            ensure!(begun.elapsed() < LONGEST_FAULT, "--{flag} waits for m{hit} after {fault:?}");
            sleep(Duration::from_millis(50));
        }
        let own = working.join().expect("a client has a bug")?;
        ensure!(own.surveyed > onset, "{fault:?} of m{hit} came after the survey");
        ensure!(own.variants == calm.variants, "{fault:?} of m{hit} changed --{flag}");
        most_lost = most_lost.max(own.ended.saturating_sub(calm.ended));
        cluster.heal();
    }
    let [surveyed, lost] = [calm.surveyed, most_lost].map(|time| time.as_secs_f64());
    Ok(format!("{fault:?} in a survey of {surveyed:.2} s cost --{flag} at most {lost:.2} s"))
}

/// Servers keep them in memory, and on their disks beside the loss table.
fn forget_surveys(cluster: &mut Cluster, history: &History) -> anyhow::Result<()> {
    for server in cluster.all().filter_map(|index| cluster.server(index)) {
        for trace in server.control.catalogue().traces.keys() {
            server.store.cache().free_kind(Owner::Trace(trace.0), u32::from_be_bytes(*b"loss"));
        }
    }
    cluster.all().for_each(|index| cluster.kill(index));
    cluster.all().for_each(|index| cluster.revive(index));
    ensure!(cluster.expect_whole(history), "the cluster did not start again");
    // The client connects again before the survey is timed.
    Ok(cluster.client.trace("t").map(drop)?)
}

struct Prediction {
    /// A run is accepted once its survey is done.
    surveyed: Duration,
    ended: Duration,
    /// With their digests and ranges.
    variants: Value,
}

fn predict(client: &Client, request: &RunRequest) -> anyhow::Result<Prediction> {
    let begun = Instant::now();
    let (run, surveyed) = (client.submit(request)?, begun.elapsed());
    let summary = client.wait_for_run(run, |_| {})?.summary;
    let variants = json!(summary.context("a published run has a summary")?.variants);
    Ok(Prediction { surveyed, ended: begun.elapsed(), variants })
}
