//! One seed in which traces and what-ifs expire while servers fail.
//!
//! What is pinned must answer as before, from its chunks alone. What has expired must free its space, and
//! give `diff` and `nodes` the same figures, also once each disk in turn has been lost.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::ensure;
use fastrand::Rng;
use ripplecast_api::upload::Uploader;
use ripplecast_api::{Client, ErrorKind, RetentionInfo, RunInfo, TraceState};
use ripplecast_faults::{History, LIMIT};
use ripplecast_store::Owner;
use ripplecast_store::disk::Disk;
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{ChunkSink, RankId};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Machine, Settings};
use crate::fault::Fault;
use crate::snapshots::{self, answers, delete, restart_without_caches, through_fault};

const JOBS: [&str; 3] = ["first", "second", "pinned"];

pub fn settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    Settings { has_rolls: true, unloads: rng.bool(), ..snapshots::settings(rng, servers) }
}

fn import(client: &Client, name: &str, seed: u64) -> anyhow::Result<Value> {
    let trace = Spec::new(Pattern::Ocean, 36, 12, seed).with_stall(33, 5, 900_000_000).in_memory();
    let uploader = Uploader::new(client.clone(), name);
    uploader.begin(&trace.header())?;
    (0..36).flat_map(|rank| trace.chunks(RankId(rank))).try_for_each(|it| uploader.chunk(it))?;
    trace.declarations().into_iter().try_for_each(|last| uploader.declare(last))?;
    uploader.finish()?;
    answers(client, name)
}

fn across_jobs(client: &Client) -> anyhow::Result<Value> {
    let diff: Value = client.get("/v1/diff", &[("old", JOBS[0]), ("new", JOBS[1])])?;
    let nodes: Value = client.get("/v1/nodes", &())?;
    Ok(json!([diff["mean_step_change_ns"], nodes["jobs"], nodes["nodes"]]))
}

/// Says whether traces were held meanwhile.
fn await_expiry(
    client: &Client,
    policy: &Value,
    runs_left: usize,
    names: &[&str],
) -> anyhow::Result<bool> {
    let (deadline, mut was_held) = (Instant::now() + LIMIT, false);
    loop {
        let states = Result::<Vec<_>, _>::from_iter(names.iter().map(|name| client.trace(name)))?;
        let runs = client.runs(None)?.runs.len();
        ensure!(runs >= runs_left, "a run that must stay has expired");
        if states.iter().all(|it| it.state == TraceState::Expired) && runs == runs_left {
            return Ok(was_held);
        }
        // An admin lets expiry go on after a power loss.
        if client.get::<RetentionInfo>("/v1/retention", &())?.held.is_some() {
            client.post::<Value>("/v1/retention", policy)?;
            was_held = true;
        }
        ensure!(Instant::now() < deadline, "{names:?} or their runs do not expire");
        sleep(Duration::from_millis(200));
    }
}

pub fn run(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let (client, mut imported) = (&cluster.client.clone(), Vec::new());
    let post = |path: &str, body: Value| client.post::<Value>(path, &body).map(drop);
    for name in JOBS {
        let seed = rng.u64(..);
        imported
            .push(through_fault((&mut cluster, history, &mut rng), || import(client, name, seed))?);
    }
    // It keeps the chunks of a trace that expires.
    post(
        "/v1/traces/second/restep",
        json!({"name": "copy", "steps": ripplecast_trace::StepChoice::Pattern}),
    )?;
    let kept = [("pinned", imported.swap_remove(2)), ("copy", answers(client, "copy")?)];
    kept.iter().try_for_each(|(name, _)| post(&format!("/v1/traces/{name}/pin"), json!({})))?;
    let before = across_jobs(client)?;
    ensure!(before[0].is_i64() && before[1] == JOBS.len(), "there is nothing to compare: {before}");

    let is_pinned = |run: &RunInfo| kept.iter().any(|(name, _)| run.trace == *name);
    let pinned_runs = client.runs(None)?.runs.into_iter().filter(is_pinned).count();
    ensure!(pinned_runs > kept.len(), "no what-if is pinned");
    let mut policy = json!({});
    // The leader looks once a second, so a fault may come before, during or after its work.
    for (rule, runs_left, names) in
        [("what_ifs", pinned_runs + 2, &[][..]), ("events", pinned_runs, &JOBS[..2])]
    {
        policy[rule] = "1ms".into();
        post("/v1/retention", policy.clone())?;
        let before = cluster.machines.iter().map(Machine::boot).collect::<Vec<_>>();
        sleep(Duration::from_millis(rng.u64(..600)));
        let was_held = through_fault((&mut cluster, history, &mut rng), || {
            await_expiry(client, &policy, runs_left, names)
        })?;
        let has_restarted = cluster.machines.iter().zip(before).all(|(it, boot)| it.boot() != boot);
        ensure!(!was_held || has_restarted, "one machine's fault has held traces from expiry");
    }
    let refusal = client.get::<Value>("/v1/runs/first/diagnose", &());
    ensure!(refusal.is_err_and(|it| it.kind == ErrorKind::Conflict), "an expired trace answers");
    let events = Owner::Trace(client.trace(JOBS[0])?.id.0);
    let has_packs = |cluster: &Cluster, wanted: &dyn Fn(Owner) -> bool| {
        let names =
            cluster.machines.iter().flat_map(|it| it.disks.packs.list().expect("it is healed"));
        names.filter_map(|name| Owner::of_file(&name, "pack")).any(|(owner, _)| wanted(owner))
    };
    let is_freed = history
        .expect("expiry frees the space", LIMIT, || !has_packs(&cluster, &|it| it == events));
    ensure!(is_freed, "expired events are still stored");

    for index in cluster.all() {
        Fault::Wipe.inject(&mut cluster, index, &mut rng);
        cluster.revive(index);
        ensure!(
            cluster.expect_whole(history),
            "the cluster is not whole after losing disk {index}"
        );
    }
    restart_without_caches(&mut cluster, history)?;
    let after = across_jobs(client)?;
    ensure!(after == before, "the summaries give {after} for {before}");
    for (name, then) in &kept {
        ensure!(!then.is_null() && answers(client, name)? == *then, "{name} has changed");
    }
    JOBS.iter().chain(&["copy"]).try_for_each(|name| delete(client, name))?;
    let is_freed =
        history.expect("deleting frees the space", LIMIT, || !has_packs(&cluster, &|_| true));
    ensure!(is_freed, "something of a deleted trace is left");
    Ok(format!("{} servers", settings.servers))
}
