//! One seed of a run in partitions whose servers are all killed, again and again, before it can end.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Instant;

use anyhow::{bail, ensure};
use fastrand::Rng;
use ripplecast_api::{Protocol, RunRequest, Scenario};
use ripplecast_faults::{History, User};
use ripplecast_synth::{Pattern, Ring, Spec};

use crate::cluster::{Cluster, Settings};

const MOST_KILLS: u32 = 8;

/// Says what it measured.
pub fn run(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let client = cluster.client.clone();
    let mut user = User::new(&client, history.clone(), rng.fork(), Arc::default());
    let ring = Pattern::Ring(Ring { rendezvous: false, both_ways: true });
    user.send("t", &Spec::new(ring, 64, 1500, 5), true);
    client.wait_for_trace("t", |_| {})?;
    let mut scenario = Scenario::default();
    scenario.add_flag("jitter", "share=2%")?;
    let request = RunRequest {
        trace: "t".into(),
        scenario,
        partitions: Some(4),
        protocol: (seed % 2 == 1).then_some(Protocol::Ordered),
        fresh: true,
        ..RunRequest::default()
    };
    crate::kernel::set_slowdown(300);
    let begun = Instant::now();
    let expected = client.wait_for_run(client.submit(&request)?, |_| {})?.summary;
    let usual = begun.elapsed();

    let name = client.submit(&request)?.run.to_string();
    for kills in 0..=MOST_KILLS {
        sleep(usual / 2);
        if let Some(summary) = client.run(&name)?.summary {
            let is_same = expected.is_some_and(|it| it.digest == summary.digest);
            ensure!(is_same, "the kills changed the run");
            return Ok(format!("a run of {:.2} s ended after {kills} kills", usual.as_secs_f64()));
        }
        cluster.all().for_each(|index| cluster.kill(index));
        cluster.all().for_each(|index| cluster.revive(index));
        ensure!(cluster.expect_whole(history), "the cluster did not start again");
    }
    bail!("a run of {:.2} s did not end between {MOST_KILLS} kills", usual.as_secs_f64())
}
