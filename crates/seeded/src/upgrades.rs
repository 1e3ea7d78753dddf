//! One seed of a rolling upgrade, while the fault harness's clients work and record.
//!
//! The new release is this code under the next number and protocol, so a server refuses every call of
//! a build, run or question that crosses between the two. One more client asks a random server once,
//! with no retry. Odd seeds also bring a fault for each server's turn, and that client then rests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use parking_lot::Mutex;
use ripplecast_api::{Client, ClientConfig};
use ripplecast_faults::{Call, History, LIMIT, Load, Reply, Size, User};
use ripplecast_net::Release;
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Settings};
use crate::fault::{Aim, Fault, Fault::*};
use crate::{client, network};

const FAULTS: [Fault; 6] = [Kill, PowerLoss, Pause, Isolate, Reset, SlowLink];

/// Says what it measured.
pub fn run(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let mut user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    user.send("first", &Spec::new(Pattern::Ocean, 64, 4, 1), true);
    cluster.client.wait_for_trace("first", |_| {})?;
    let config = client::config(cluster.contacts());
    // Another user than the load's, which fills its own places in the queue on purpose.
    let token: Value = cluster.client.post("/v1/tokens", &json!({"user": "probe"}))?;
    let token = token["token"].as_str().map(String::from);
    let probe = Client::new(&ClientConfig { token, patience: Duration::ZERO, ..config.clone() })?;
    let load = Load::start(&config, history.clone(), Size::Tiny, rng.u64(..))?;

    let has_faults = seed % 2 == 1;
    let (up, stop) = (Mutex::new(Vec::from_iter(cluster.all())), AtomicBool::new(has_faults));
    let (dice, mut order) = (rng.fork(), Vec::from_iter(cluster.all()));
    rng.shuffle(&mut order);
    // The first is tried, and taken back.
    let trial = [(order[0], 1), (order[0], 0)];
    let (calls, longest) = std::thread::scope(|scope| {
        let asking = scope.spawn(|| keep_asking(&probe, &up, &stop, dice));
        let mut steps = trial.into_iter().chain(order.iter().map(|&index| (index, 1)));
        let is_whole = steps.all(|(index, releases)| {
            sleep(Duration::from_millis(rng.u64(..2000)));
            up.lock().retain(|&other| other != index);
            // As for a load balancer, which stops sending before the server is told to stop.
            sleep(Duration::from_millis(20));
            let fault = has_faults.then(|| FAULTS[rng.usize(..FAULTS.len())]);
            replace(&mut cluster, history, (index, releases), fault, &mut rng);
            let is_whole = cluster.expect_whole(history) && is_ready(&probe, index);
            up.lock().push(index);
            is_whole
        });
        stop.store(true, Relaxed);
        ensure!(is_whole, "the cluster did not become whole");
        asking.join().expect("a client has a bug")
    })?;
    load.finish(LIMIT);
    let status = cluster.client.status()?;
    ensure!(status.release == Release::this().later(1).to_string(), "{} works", status.release);

    replace(&mut cluster, history, (order[0], 0), None, &mut rng);
    ensure!(!is_ready(&probe, order[0]), "an upgraded cluster took a server of the old release");
    Ok(format!(
        "{} servers, {calls} calls with no retry, the longest submit {longest:.1?}",
        settings.servers
    ))
}

fn is_ready(client: &Client, index: usize) -> bool {
    let ask = |client: Client| client.get::<bool>("/readyz", &[("wait_ms", 10_000)]);
    client.at([network::address(index)]).and_then(ask).is_ok()
}

fn replace(
    cluster: &mut Cluster,
    history: &History,
    (index, releases): (usize, u8),
    fault: Option<Fault>,
    rng: &mut Rng,
) {
    tracing::warn!(machine = index, releases, "replacing the binary");
    let number = history.begin(Call::Fault { kind: "Upgrade".into(), servers: vec![index] });
    cluster.stop(index);
    cluster.machines[index].release = Release::this().later(releases);
    sleep(Duration::from_millis(rng.u64(..1000)));
    cluster.revive(index);
    if let Some(fault) = fault {
        sleep(Duration::from_millis(rng.u64(..200)));
        let hit = Aim::ALL[rng.usize(..Aim::ALL.len())].choose(cluster, rng);
        fault.inject(cluster, hit, rng);
        sleep(Duration::from_millis(rng.u64(..5000)));
        cluster.heal();
        cluster.revive(hit);
    }
    history.end(number, Reply::Done);
}

/// Gives the number of calls, and the longest that needed no computing.
fn keep_asking(
    client: &Client,
    up: &Mutex<Vec<usize>>,
    stop: &AtomicBool,
    mut rng: Rng,
) -> anyhow::Result<(usize, Duration)> {
    let (mut first, mut calls, mut longest) = ([None, None], 0, Duration::ZERO);
    while !stop.load(Relaxed) {
        let index = *rng.choice(&*up.lock()).expect("one is away at a time");
        let (client, begun) = (client.at([network::address(index)])?, Instant::now());
        let what_if = json!({"trace": "first", "scenario": {"jitter": "share=1%"}});
        let reply = match calls % 2 {
            0 => client.get::<Value>("/v1/runs/first/waits", &()),
            _ => client.post("/v1/runs", &what_if).map(|mut run: Value| run["run"].take()),
        };
        let reply = reply.with_context(|| format!("a call to m{index} failed"))?;
        ensure!(*first[calls % 2].get_or_insert(reply.clone()) == reply, "an answer changed");
        (calls, longest) = (calls + 1, longest.max(begun.elapsed() * (calls % 2) as u32));
        sleep(Duration::from_millis(rng.u64(..100)));
    }
    Ok((calls, longest))
}
