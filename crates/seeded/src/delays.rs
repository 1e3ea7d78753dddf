//! One seed of the time that one lasting fault costs: the same work, first without it and then with it.
//!
//! Consecutive seeds go through every kind of work, fault and aim. The fault comes at a random moment
//! of the work, and the client has been talking to the server that it hits in a third of them.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::{Client, RunId, RunRequest, Scenario};
use ripplecast_faults::{History, User};
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, json};

use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::fault::{Aim, Fault, Fault::*};
use crate::{client, kernel};

pub const MOST_LOST: Duration = Duration::from_secs(2);
/// The fault is undone after this long, even if the client still waits.
const LONGEST_FAULT: Duration = Duration::from_secs(60);
pub const FAULTS: [Fault; 9] =
    [Kill, Destroy, Pause, Isolate, Deafen, Mute, CutPair, SlowLink, SlowDisk];
const STALLED_STEP: u32 = 10;

/// A trace, and how slowly servers must work for its build and its run to last about a second.
#[derive(Clone, Copy)]
pub struct Size {
    ranks: u32,
    steps: u32,
    build_slowdown: u64,
    /// The engine allocates little.
    run_slowdown: u64,
}

/// Enough events for every server to take part in the build.
pub const SMALL: Size =
    Size { ranks: 256, steps: 80, build_slowdown: crate::TIMED_SLOWDOWN, run_slowdown: 300 };
/// A slow link takes many seconds for a server's share of it.
pub const LARGE: Size = Size { ranks: 16384, steps: 20, build_slowdown: 2, run_slowdown: 30 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Work {
    /// From the seal to the end of the trace's first run.
    Build,
    Run,
    /// `why` and then `waits`, of a run that has had no question.
    Question,
}

pub fn settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    Settings { servers: servers.unwrap_or(5), threads: rng.usize(1..=2), ..Settings::default() }
}

/// Says what it measured.
pub fn run(
    settings: Settings,
    (faults, size): (&[Fault], Size),
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let seed = seed as usize;
    let work = [Work::Build, Work::Run, Work::Question][seed % 3];
    let (fault, aim) = (faults[seed / 3 % faults.len()], Aim::ALL[seed / 3 / faults.len() % 3]);
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let contacts = 0..settings.servers.min(CONTACTS);
    let client = Client::new(&client::config(contacts.clone()))?;
    let mut user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    kernel::set_slowdown(size.build_slowdown);
    let spec = Spec::new(Pattern::Ocean, size.ranks, size.steps, 5).with_stall(
        7,
        STALLED_STEP,
        300_000_000,
    );
    let mut prepare =
        |name: &'static str| -> anyhow::Result<Box<dyn FnOnce() -> anyhow::Result<Value> + Send>> {
            let client = client.clone();
            if work == Work::Build || name == "calm" {
                user.send(name, &spec, true);
            }
            if work == Work::Build {
                return Ok(Box::new(move || {
                    Ok(json!(client.wait_for_trace(name, |_| {})?.summary))
                }));
            }
            client.wait_for_trace("calm", |_| {})?;
            // A first run warms the servers' caches.
            let (first, _) = jitter(&client, "1")?;
            Ok(match work {
                Work::Run => {
                    kernel::set_slowdown(size.run_slowdown);
                    Box::new(move || Ok(jitter(&client, "8")?.1))
                }
                _ => Box::new(move || ask(&client, first)),
            })
        };

    let calm = prepare("calm")?;
    let begun = Instant::now();
    let (expected, usual) = (calm()?, begun.elapsed());
    let hit_work = prepare("hit")?;
    let begun = Instant::now();
    let working = std::thread::spawn(move || (hit_work(), begun.elapsed()));
    sleep(usual.mul_f64(0.9 * rng.f64()));
    let hit = aim.choose(&cluster, &mut rng);
    if rng.u8(..3) == 0 && contacts.contains(&hit) {
        client.move_to((hit..contacts.end).chain(0..hit).map(crate::network::address))?;
    }
    let onset = begun.elapsed();
    fault.inject(&mut cluster, hit, &mut rng);
    while !working.is_finished() && begun.elapsed() < LONGEST_FAULT {
        sleep(Duration::from_millis(50));
    }
    cluster.heal();
    cluster.revive(hit);
    let (outcome, took) = working.join().expect("a client has a bug");
    ensure!(outcome? == expected, "{fault:?} changed the outcome of {work:?}");
    let lost = took.saturating_sub(usual);
    let [usual, onset, lost_s] = [usual, onset, lost].map(|time| time.as_secs_f64());
    let measured = format!(
        "{work:?} {fault:?} {aim:?} lost {lost_s:.2} s: m{hit} at {onset:.2} of {usual:.2} s"
    );
    ensure!(lost <= MOST_LOST, "{measured}");
    Ok(measured)
}

fn jitter(client: &Client, seeds: &str) -> anyhow::Result<(RunId, Value)> {
    simulate(client, "calm", &[("jitter", "share=2%"), ("seeds", seeds)])
}

/// Gives the run and its digests.
pub fn simulate(
    client: &Client,
    trace: &str,
    flags: &[(&str, &str)],
) -> anyhow::Result<(RunId, Value)> {
    let mut scenario = Scenario::default();
    flags.iter().try_for_each(|(flag, value)| scenario.add_flag(flag, value))?;
    let request =
        RunRequest { trace: trace.into(), scenario, fresh: true, ..RunRequest::default() };
    let run = client.wait_for_run(client.submit(&request)?, |_| {})?;
    Ok((run.run, json!(run.summary.context("a published run has a summary")?.variants)))
}

fn ask(client: &Client, run: RunId) -> anyhow::Result<Value> {
    let answer = |question| {
        let mut answer: Value = client.get(&format!("/v1/runs/{run}/{question}"), &())?;
        answer["run"].take();
        anyhow::Ok(answer)
    };
    Ok(json!([answer(format!("why?step={STALLED_STEP}"))?, answer("waits".into())?]))
}
