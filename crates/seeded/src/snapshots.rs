//! One seed of a job that uploads out of order, while snapshots are taken of it and servers fail.
//!
//! Each snapshot must answer as one of the same chunks that was taken in peace and with none before
//! it, then and after the job's trace is sealed or deleted. The sealed trace must answer as one that
//! came at once. Only a long job's snapshot may differ, in keeping an earlier one's found steps.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::upload::Uploader;
use ripplecast_api::{Client, ErrorKind, SnapshotRequest};
use ripplecast_faults::{History, LIMIT};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{Chunk, ChunkBody, ChunkSink, MemoryTrace, Nanos, RankId, StepChoice};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Settings};
use crate::delays::simulate;
use crate::fault::{Aim, Fault, Fault::*};

const ROUNDS: u32 = 4;
const SAVES: i64 = 40;
const FAULTS: [Fault; 12] = [
    Kill, Kill, PowerLoss, Blackout, Pause, Isolate, CutPair, Reset, SlowDisk, FlipCache,
    FlipPacks, Wipe,
];

pub fn settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    let server_events = Some(1000).filter(|_| rng.bool());
    let servers = servers.unwrap_or(rng.usize(3..=6));
    Settings { servers, threads: 1, server_events, ..Settings::default() }
}

/// The same for a longer job, whose builds go on from each other.
pub fn forward_settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    let (lead_in_ns, team_size) =
        (Some(rng.i64(30..250) * 1_000_000), Some(3).filter(|_| rng.bool()));
    Settings {
        lead_in_ns,
        team_size,
        window_rank_calls: Some(rng.u64(20..60)),
        ..settings(rng, servers)
    }
}

struct Job {
    trace: MemoryTrace,
    steps: Option<StepChoice>,
    /// In the order of their arrival, each with its round.
    chunks: Vec<(u32, Chunk)>,
}

impl Job {
    fn draw(rng: &mut Rng, is_long: bool) -> anyhow::Result<Self> {
        let patterns = [(Pattern::Ocean, 40), (Pattern::Coupled, 40), (Pattern::Hotspot, 24)];
        let long = [
            (Pattern::Ocean, 70),
            (Pattern::Coupled, 160),
            (Pattern::Hotspot, 160),
            (Pattern::Split, 60),
        ];
        let patterns = if is_long { &long[..] } else { &patterns };
        let (pattern, steps) = patterns[rng.usize(..patterns.len())];
        let whole = Spec::new(pattern, rng.u32(24..40), steps, rng.u64(..));
        let whole = if is_long {
            whole.with_stall(rng.u32(..24), rng.u32(2..steps), 150_000_000)
        } else {
            whole
        };
        let whole = whole.in_memory();
        let end_ns = |chunk: &Chunk| {
            anyhow::Ok(ChunkBody::decode(&chunk.bytes)?.end.last().map_or(0, |end| end.0))
        };
        let total_ns = end_ns(whole.chunks(RankId(0)).last().context("a rank has chunks")?)?;
        let (trace, mut chunks) = (whole.saved_every(Nanos(total_ns / SAVES)), Vec::new());
        for chunk in (0..trace.header().ranks).flat_map(|rank| trace.chunks(RankId(rank))) {
            let arrival_ns = end_ns(&chunk)? + rng.i64(0..total_ns / 10);
            chunks.push(((arrival_ns * i64::from(ROUNDS + 1) / total_ns) as u32, chunk));
        }
        rng.shuffle(&mut chunks);
        let steps = Some(StepChoice::Pattern).filter(|_| pattern == Pattern::Ocean && rng.bool());
        Ok(Self { trace, steps, chunks })
    }

    /// The last round ends the job.
    fn send(
        &self,
        client: &Client,
        name: &str,
        rounds: std::ops::RangeInclusive<u32>,
    ) -> anyhow::Result<()> {
        let uploader = Uploader::new(client.clone(), name).with_steps(self.steps.clone());
        uploader.begin(&self.trace.header())?;
        let due = self.chunks.iter().filter(|(round, _)| rounds.contains(round.min(&ROUNDS)));
        due.into_iter().try_for_each(|(_, chunk)| uploader.chunk(chunk.clone()))?;
        if !rounds.contains(&ROUNDS) {
            return Ok(uploader.flush()?);
        }
        self.trace.declarations().into_iter().try_for_each(|last| uploader.declare(last))?;
        Ok(uploader.finish()?)
    }
}

/// Null for a snapshot that came before any step was complete.
pub fn answers(client: &Client, trace: &str) -> anyhow::Result<Value> {
    let info = match client.wait_for_trace(trace, |_| {}) {
        Err(error) if error.kind == ErrorKind::Invalid => return Ok(Value::Null),
        info => info?,
    };
    let recording = client.run(trace)?;
    let recorded = recording.summary.context("a published run has a summary")?;
    let (run, digests) = simulate(client, trace, &[("jitter", "share=1%")])?;
    let step = info.summary.as_ref().and_then(|it| it.first_step).context("a trace has steps")?;
    let delay = format!("rank=5,step={step},for=30ms");
    let digests = [digests, simulate(client, trace, &[("delay", &delay)])?.1];
    let waits: Value = client.get(&format!("/v1/runs/{run}/waits"), &())?;
    let ask = |what| client.get::<Value>(&format!("/v1/runs/{}/{what}", recording.run), &());
    let (own_waits, diagnosis) = (ask("waits")?, ask("diagnose")?);
    let asked = [&waits["total"], &own_waits["total"], &diagnosis["findings"]];
    ensure!(!asked.contains(&&Value::Null), "an answer lacks its field");
    Ok(json!([info.summary, recorded.variants, digests, asked]))
}

/// Whether its run, and so its build, took most of an earlier snapshot's.
fn has_gone_on(client: &Client, trace: &str) -> bool {
    let summary = client.run(trace).ok().and_then(|run| run.summary);
    summary.is_some_and(|run| 4 * run.simulated_events < 3 * run.events)
}

fn take(client: &Client, trace: &str, temporary: bool) -> anyhow::Result<(String, Value)> {
    let request = SnapshotRequest { temporary, ..SnapshotRequest::default() };
    let name = client.snapshot(trace, request)?.trace;
    Ok((name.clone(), answers(client, &name)?))
}

pub fn delete(client: &Client, trace: &str) -> anyhow::Result<()> {
    let path =
        format!("/v1/traces/{}?id={}", ripplecast_api::segment(trace), client.trace(trace)?.id);
    Ok(client.delete::<Value>(&path).map(drop)?)
}

/// Does `work` while one fault comes and goes.
pub fn through_fault<T: Send>(
    (cluster, history, rng): (&mut Cluster, &History, &mut Rng),
    work: impl FnOnce() -> anyhow::Result<T> + Send,
) -> anyhow::Result<T> {
    std::thread::scope(|scope| {
        let (sender, outcome) = std::sync::mpsc::channel();
        scope.spawn(move || sender.send(work()).ok());
        let most_ms = [30, 150, 600][rng.usize(..3)];
        sleep(Duration::from_millis(rng.u64(..most_ms)));
        let hit = Aim::ALL[rng.usize(..Aim::ALL.len())].choose(cluster, rng);
        let fault = FAULTS[rng.usize(..FAULTS.len())];
        fault.inject(cluster, hit, rng);
        sleep(Duration::from_millis(rng.u64(..4000)));
        cluster.heal();
        cluster.all().for_each(|index| cluster.revive(index));
        ensure!(cluster.expect_whole(history), "the cluster is not whole after {fault:?}");
        outcome.recv()?.with_context(|| format!("through {fault:?}"))
    })
}

/// Every answer then comes from the chunks.
pub fn restart_without_caches(cluster: &mut Cluster, history: &History) -> anyhow::Result<()> {
    for index in cluster.all() {
        cluster.kill(index);
        cluster.machines[index].disks.cache = crate::disk::Disks::empty().cache;
    }
    cluster.all().for_each(|index| cluster.revive(index));
    ensure!(cluster.expect_whole(history), "the cluster did not start again");
    Ok(())
}

pub fn run(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let (client, job) =
        (&cluster.client.clone(), Job::draw(&mut rng, settings.lead_in_ns.is_some())?);
    let (mut kept, mut temporaries, mut gone_on) = (Vec::new(), Vec::new(), 0);
    for round in 0..ROUNDS {
        let temporary = rng.bool();
        let taken = through_fault((&mut cluster, history, &mut rng), || {
            job.send(client, "job", round..=round)?;
            take(client, "job", temporary)
        })?;
        let name = format!("calm-{round}");
        job.send(client, &name, 0..=round)?;
        let expected = take(client, &name, true)?.1;
        delete(client, &name)?;
        ensure!(round < 2 || !expected.is_null(), "round {round} has no complete step");
        gone_on += u32::from(has_gone_on(client, &taken.0));
        let may_keep_loop = job.steps.is_some() && settings.lead_in_ns.is_some();
        ensure!(
            taken.1 == expected || may_keep_loop && !taken.1.is_null(),
            "{} answers {} for {expected}",
            taken.0,
            taken.1
        );
        if temporary { &mut temporaries } else { &mut kept }.push(taken);
    }
    if rng.u8(..4) > 0 {
        let live = through_fault((&mut cluster, history, &mut rng), || {
            job.send(client, "job", ROUNDS..=ROUNDS)?;
            answers(client, "job")
        })?;
        gone_on += u32::from(has_gone_on(client, "job"));
        job.send(client, "whole", 0..=ROUNDS)?;
        ensure!(!live.is_null() && live == answers(client, "whole")?, "the sealed trace differs");
        delete(client, "whole")?;
        if rng.u8(..4) == 0 {
            sleep(Duration::from_secs(70));
            let stays = temporaries.iter().find(|(name, _)| client.trace(name).is_ok());
            ensure!(stays.is_none(), "a temporary snapshot outlives the job");
        }
    }
    through_fault((&mut cluster, history, &mut rng), || delete(client, "job"))?;
    restart_without_caches(&mut cluster, history)?;
    for (name, then) in &kept {
        ensure!(answers(client, name)? == *then, "{name} has changed");
        delete(client, name)?;
    }
    let is_freed = history.expect("deleting frees the space", LIMIT, || {
        let disks = cluster.machines.iter().map(|machine| &machine.disks);
        disks.map(|it| it.packs.used_bytes() + it.cache.used_bytes()).sum::<u64>() == 0
    });
    ensure!(is_freed, "something of a snapshot is left");
    Ok(format!(
        "{} servers, {} snapshots kept, {gone_on} builds went on",
        settings.servers,
        kept.len()
    ))
}
