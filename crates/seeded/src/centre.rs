//! One seed of a centre: many watched jobs whose hosts upload as they run, and what that costs the leader.

use std::sync::{Arc, OnceLock};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::upload::Hosts;
use ripplecast_api::watch::JobStatus;
use ripplecast_api::{Client, TraceState};
use ripplecast_faults::History;
use ripplecast_synth::{JobClock, Pace, Pattern, Spec};
use ripplecast_trace::{ChunkSink, Nanos, SinkError};

use crate::client;
use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::fault::Fault;
use crate::scale::term;

const JOBS: u32 = 24;
/// About 25 s.
const STEPS: u32 = 60;
/// Few, so that small jobs have many hosts.
const RANKS_PER_HOST: u32 = 4;
const LOOK_EVERY: Duration = Duration::from_secs(1);
const FAULTS_AFTER: Duration = Duration::from_secs(12);
const SEALED_WITHIN: Duration = Duration::from_secs(10);
/// What the leader may send and answer in all, for each job. It takes 82,000 and 144, and without relays 109,000 and 192.
const LEADER_BYTES: u64 = 100_000;
const LEADER_CALLS: u64 = 185;

struct Clock<'a>(&'a Hosts, OnceLock<Instant>);

impl JobClock for Clock<'_> {
    fn epoch(&self, now: Nanos) -> Nanos {
        Nanos(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64) - now
    }

    fn wait_until(&self, elapsed: Nanos) {
        let elapsed = Duration::from_nanos(elapsed.0.max(0) as u64);
        sleep(elapsed.saturating_sub(self.1.get_or_init(Instant::now).elapsed()));
    }

    fn send(&self) -> Result<(), SinkError> {
        self.0.save().map_err(|error| SinkError(error.to_string()))
    }
}

/// Plays a job and watches it. Gives the time from its end to its seal, which has checked every chunk.
fn job(name: &str, spec: &Spec) -> anyhow::Result<Duration> {
    let connect = || Client::new(&client::config(0..CONTACTS));
    let (hosts, client) = (Hosts::new(name, 0..spec.ranks, RANKS_PER_HOST, connect)?, connect()?);
    hosts.begin(&spec.header())?;
    let ended = OnceLock::new();
    std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            while ended.get().is_none() {
                client.get::<JobStatus>(&format!("/v1/traces/{name}/watch"), &())?;
                sleep(LOOK_EVERY);
            }
            anyhow::Ok(())
        });
        let pace = Pace { last: Pace::WHOLE_JOB, clock: &Clock(&hosts, OnceLock::new()) };
        let played = ripplecast_synth::generate_paced(spec, Some(pace), &hosts, &|_| {});
        let ended = *ended.get_or_init(Instant::now);
        played?;
        hosts.end(&spec.header())?;
        while client.trace(name)?.state == TraceState::Uploading {
            ensure!(ended.elapsed() < SEALED_WITHIN, "{name} is not sealed");
            sleep(Duration::from_millis(100));
        }
        let took = ended.elapsed();
        watcher.join().expect("a client has a bug")?;
        client.wait_for_trace(name, |_| {})?;
        Ok(took)
    })
}

/// The bytes that a server has sent to others, and the calls that it has answered.
fn work(cluster: &Cluster, machine: usize) -> anyhow::Result<(u64, u64)> {
    let traffic = cluster.server(machine).context("the leader has ended")?.net.traffic();
    let calls = traffic.calls().values().map(|counts| counts.answered).sum();
    Ok((traffic.sent_bytes.load(std::sync::atomic::Ordering::Relaxed), calls))
}

/// No upload fails, and every job is sealed soon. Seed 0 has no fault, and bounds the leader's work.
/// In the others the leader is killed, and another server is paused.
pub fn run(
    servers: usize,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let mut cluster = Cluster::start(Settings { servers, threads: 1, ..Settings::default() });
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let leader = cluster.raft_leader().context("there is no leader")?;
    let (first_term, before) = (term(&cluster), work(&cluster, leader)?);
    let start = |number: u32| {
        let spec = Spec::new(Pattern::Ocean, 16 + 256 / (number + 1), STEPS, rng.u64(..));
        let delay = Duration::from_millis(rng.u64(..5000));
        spawn(move || {
            sleep(delay);
            job(&format!("job-{number}"), &spec)
        })
    };
    let jobs = Vec::from_iter((0..JOBS).map(start));
    if seed > 0 {
        sleep(FAULTS_AFTER);
        let other = (leader + rng.usize(1..servers)) % servers;
        Fault::Kill.inject(&mut cluster, leader, &mut rng);
        Fault::Pause.inject(&mut cluster, other, &mut rng);
    }
    let seals = jobs.into_iter().map(|job| job.join().expect("a client has a bug"));
    let slowest = seals.collect::<Result<Vec<_>, _>>()?.into_iter().max().unwrap_or_default();
    let said = format!("{JOBS} jobs were sealed within {slowest:.1?}");
    ensure!(slowest < SEALED_WITHIN, "{said}");
    if seed > 0 {
        return Ok(said);
    }
    ensure!(term(&cluster) == first_term, "the load brought an election");
    let after = work(&cluster, leader)?;
    let [bytes, calls] = [after.0 - before.0, after.1 - before.1].map(|it| it / u64::from(JOBS));
    let said =
        format!("{said}; for each, the leader sent {bytes} bytes and answered {calls} calls");
    ensure!(bytes <= LEADER_BYTES && calls <= LEADER_CALLS, "{said}");
    Ok(said)
}
