//! One seed of a voter's disk that hangs, slows or fills at any point of a change of voters.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use parking_lot::Mutex;
use ripplecast_api::{Client, ClientConfig, ClusterStatus, Token, TokenRequest};
use ripplecast_faults::History;
use ripplecast_server::Ended;

use crate::cluster::{Cluster, Settings};
use crate::fault::Fault;
use crate::{client, network};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Drain,
    Restart,
    Join,
}

const CHANGES: [Change; 3] = [Change::Drain, Change::Restart, Change::Join];
const FAULTS: [Fault; 3] = [Fault::FrozenDisk, Fault::SlowDisk, Fault::FullLog];
/// Together they make more than the 64 changes for each slow sync that a follower once took.
const CLIENTS: usize = 6;
const CHANGE_EVERY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(5);
/// A change that is lost takes all later ones with it, up to the next leader.
const TRIED_EVERY: usize = 16;
/// Shorter than the minute after which a hung disk loses its seat in any case.
const GOES_ON_WITHIN: Duration = Duration::from_secs(30);

/// Makes tokens, since each is one change and can be tried afterwards.
fn keep_changing(client: &Client, made: &Mutex<Vec<(Instant, String)>>, is_over: &AtomicBool) {
    while !is_over.load(Relaxed) {
        let (begun, request) = (Instant::now(), TokenRequest::default());
        if let Ok(Token { token, .. }) = client.post("/v1/tokens", &request) {
            made.lock().push((begun, token));
        }
        sleep(CHANGE_EVERY);
    }
}

fn comes_within(time_limit: Duration, mut has_come: impl FnMut() -> bool) -> bool {
    let begun = Instant::now();
    while !has_come() && begun.elapsed() < time_limit {
        sleep(Duration::from_millis(100));
    }
    has_come()
}

struct Case {
    change: Change,
    fault: Fault,
    /// The machines that they befall.
    changed: usize,
    faulty: usize,
    /// How long after the first of the two the other comes.
    gap: Duration,
    is_fault_first: bool,
}

impl Case {
    fn play(&self, cluster: &mut Cluster, rng: &mut Rng) {
        if self.is_fault_first {
            self.fault.inject(cluster, self.faulty, rng);
            sleep(self.gap);
        }
        match self.change {
            Change::Drain => {
                let (client, address) = (cluster.client.clone(), network::address(self.changed));
                std::thread::spawn(move || while client.drain(&address).is_err() {});
            }
            Change::Restart => {
                cluster.kill(self.changed);
                cluster.revive(self.changed);
            }
            Change::Join => cluster.grow(1),
        }
        if !self.is_fault_first {
            sleep(self.gap);
            self.fault.inject(cluster, self.faulty, rng);
        }
    }

    fn has_ended(&self, cluster: &Cluster) -> bool {
        let is_ready = |index| cluster.server(index).is_some_and(|it| it.control.is_ready());
        match self.change {
            Change::Drain => cluster.ended(self.changed) == Some(&Ended::Retired),
            Change::Restart => is_ready(self.changed),
            Change::Join => is_ready(cluster.all().end - 1),
        }
    }
}

/// A disk that does not take writes is one failed server, and a slow one is none. So changes go on and the change of
/// voters ends, unless that would leave a failed server of two. No change that was confirmed is lost.
pub fn run(history: &Arc<History>, seed: u64, mut rng: Rng) -> anyhow::Result<String> {
    let (change, fault) = (CHANGES[seed as usize % 3], FAULTS[seed as usize / 3 % 3]);
    let servers = [3, 4, 3, 5, 3, 6][seed as usize / 9 % 6];
    let mut cluster = Cluster::start(Settings { servers, threads: 1, ..Settings::default() });
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let catalogue = cluster.server(0).context("a server has ended")?.control.catalogue();
    let votes =
        |&index: &usize| cluster.server(index).is_some_and(|it| catalogue.voters.contains(&it.id));
    let mut voters = Vec::from_iter(cluster.all().filter(votes));
    rng.shuffle(&mut voters);
    // A change of voters takes some milliseconds, and a hung disk is noticed after seconds.
    let is_fault_first = rng.bool();
    let gap = Duration::from_secs_f64(
        0.001 * if is_fault_first { 15_000_f64 } else { 2_000. }.powf(rng.f64()),
    );
    let case = Case { change, fault, changed: voters[0], faulty: voters[1], gap, is_fault_first };
    let order = if is_fault_first { "before" } else { "after" };
    let said = format!("{fault:?} {gap:.1?} {order} a {change:?} among {servers} servers");

    let (made, is_over) = (Mutex::default(), AtomicBool::new(false));
    let clients = (0..CLIENTS).map(|index| Client::new(&client::config([index % servers])));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let took = scope(|scope| {
        for client in &clients {
            scope.spawn(|| keep_changing(&client.with_patience(PATIENCE), &made, &is_over));
        }
        sleep(Duration::from_secs(1));
        case.play(&mut cluster, &mut rng);
        let begun = Instant::now();
        let is_done = |cluster: &Cluster, since| {
            case.has_ended(cluster) && made.lock().last().is_some_and(|(begun, _)| *begun > since)
        };
        let may_wait = servers == 3 && change == Change::Drain && fault != Fault::SlowDisk;
        let went_on = comes_within(GOES_ON_WITHIN / if may_wait { 3 } else { 1 }, || {
            is_done(&cluster, begun)
        });
        let (took, healed) = (begun.elapsed(), Instant::now());
        cluster.heal();
        let has_recovered = comes_within(GOES_ON_WITHIN, || is_done(&cluster, healed));
        is_over.store(true, Relaxed);
        ensure!(went_on || may_wait, "{said}: the cluster waits for that disk");
        ensure!(has_recovered, "{said}: the cluster still waits once the disk works");
        Ok(took)
    })?;

    let staying = Vec::from_iter(cluster.all().filter(|&index| cluster.ended(index).is_none()));
    ensure!(
        staying.len() + usize::from(change == Change::Drain) == cluster.all().len(),
        "{said}: a server has ended"
    );
    staying.iter().for_each(|&index| cluster.cut_power(index));
    cluster.heal();
    staying.iter().for_each(|&index| cluster.revive(index));
    let made = made.into_inner();
    for (_, token) in made.iter().rev().step_by(TRIED_EVERY) {
        let config = ClientConfig { token: Some(token.clone()), ..client::config(staying.clone()) };
        let status = Client::new(&config)?.get::<ClusterStatus>("/v1/cluster?stale=true", &());
        status.with_context(|| format!("{said}: a token that was made does not work"))?;
    }
    Ok(format!("{said}: {took:.1?}, and {} changes", made.len()))
}
