//! Measures how much time one fault, left in place, costs runs and questions, or builds.
//!
//! Each round with a fault follows one without, since the machine may be busy with other work.
//! Every client but those of two askers begins at the server that is hit. Results are compared too.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use fastrand::Rng;
use parking_lot::Mutex;
use ripplecast_api::{Client, ClientConfig, RunId, RunRequest, Scenario};
use ripplecast_synth::Spec;
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::disk;
use crate::history::{History, hash};
use crate::load::User;
use crate::trial::LIMIT;

const SERVERS: usize = 5;
/// Questions go to new runs of these many small traces, so that they find nothing cached and need
/// every server's tiles.
const SMALL_TRACES: usize = 10;
const STALLED_STEP: u32 = 10;
const TRACE: &str = "simulated";
/// The fault comes this long after the first runs were submitted.
const ONSET: Duration = Duration::from_millis(700);
/// It is undone after this long, even if a client still waits.
const LONGEST_FAULT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    Paused,
    /// 100 ms each way, and 10 Mbit/s.
    SlowLink,
    /// Nothing that it sends arrives.
    OneWay,
    /// Between it and one other server.
    Pair,
    CutOff,
    /// 450 ms for a sync, and 50 ms for a read or a write.
    SlowDisk,
    /// Its disk is lost, and its address falls silent.
    Destroyed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Victim {
    /// Leads neither Raft nor a run.
    Worker,
    RunLeader,
    RaftLeader,
}

#[derive(Args)]
pub struct Delays {
    /// A new folder for servers' data and logs
    #[arg(long)]
    dir: PathBuf,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    victims: Vec<Victim>,
    #[arg(long, default_value_t = 16384)]
    ranks: u32,
    #[arg(long, default_value_t = 100)]
    steps: u32,
    /// Of each run. Choose it so that a run takes about 2 s
    #[arg(long, default_value_t = 8)]
    seeds: u32,
    /// Time builds of the large trace instead, with the fault so many milliseconds after the seal
    #[arg(long, value_name = "MS")]
    builds: Option<u64>,
}

/// What the clients share.
struct Bench<'a> {
    options: &'a Delays,
    history: Arc<History>,
    urls: Vec<String>,
    /// The first reply to each request. All runs are the same, so later ones must equal it.
    replies: Mutex<BTreeMap<String, String>>,
}

/// The longest times of a large run, a small run and a `why`, in seconds.
#[derive(Default)]
struct Slowest([f64; 3]);

impl Slowest {
    fn and(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at].max(other.0[at])))
    }
}

fn all_or<T: ValueEnum>(chosen: &[T]) -> &[T] {
    if chosen.is_empty() { T::value_variants() } else { chosen }
}

impl Delays {
    /// Prints a table.
    pub fn measure(&self, binary: &Path) -> anyhow::Result<()> {
        fs::create_dir_all(&self.dir)?;
        let shim = self.dir.join("slow_disk.so");
        fs::write(shim.with_extension("c"), include_str!("slow_disk.c"))?;
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-o"]).arg(&shim).arg(shim.with_extension("c")).arg("-ldl");
        ensure!(cc.status().context("cannot run cc")?.success(), "cannot compile {shim:?}");
        println!("The slowest of each in seconds, and in brackets without the fault.\n");
        let columns: &[_] =
            if self.builds.is_some() { &["Build"] } else { &["Large run", "Small run", "`why`"] };
        let rule = "---|".repeat(columns.len() + 2);
        println!("| Fault | Hits | {} |\n|{rule}", columns.join(" | "));
        let mut kept = None;
        for &fault in all_or(&self.faults) {
            for &victim in all_or(&self.victims) {
                let dir = self.dir.join(format!("{fault:?}-{victim:?}"));
                let (mut cluster, bench) =
                    kept.take().map_or_else(|| self.start(binary, &dir, &shim), Ok)?;
                let is_whole = cluster.expect_whole(&bench.history, LIMIT);
                ensure!(is_whole, "the cluster did not recover");
                let calm = bench.round(&mut cluster, None)?;
                let hit = bench.round(&mut cluster, Some((fault, victim)))?;
                let cell = |at: usize| format!("{:.1} ({:.1})", hit.0[at], calm.0[at]);
                let cells = Vec::from_iter((0..columns.len()).map(cell));
                println!("| {fault:?} | {victim:?} | {} |", cells.join(" | "));
                // Tiles have two copies, so a cluster that has lost one is not used again.
                if fault != Fault::Destroyed {
                    // What servers have learnt of this fault must not help with the next.
                    sleep(Duration::from_secs(6));
                    kept = Some((cluster, bench));
                }
            }
        }
        Ok(())
    }

    fn start(
        &self,
        binary: &Path,
        dir: &Path,
        shim: &Path,
    ) -> anyhow::Result<(Cluster, Bench<'_>)> {
        let history = Arc::new(History::create(dir)?);
        let cluster = Cluster::preloading(binary, dir, SERVERS, false, Some(shim.into()))?;
        ensure!(cluster.expect_whole(&history, LIMIT), "the cluster did not start");
        let mut user = User::new(&cluster.client, history.clone(), Rng::new(), Arc::default());
        let small = (0..SMALL_TRACES).map(|at| (format!("small-{at}"), 512, 2 * STALLED_STEP));
        for (name, ranks, steps) in small.chain([(TRACE.into(), self.ranks, self.steps)]) {
            let spec = Spec::new("ocean".parse().expect("it is a pattern"), ranks, steps, 5);
            user.send(&name, &spec.with_stall(7, STALLED_STEP, 300_000_000), true);
            cluster.client.wait_for_trace(&name, |_| {})?;
        }
        let urls = cluster.client.servers().to_vec();
        let bench = Bench { options: self, history, urls, replies: Mutex::default() };
        bench.make_large_runs(&cluster.client)?;
        Ok((cluster, bench))
    }
}

impl Bench<'_> {
    /// Two clients make large runs, while four ask `why` of small runs.
    fn round(
        &self,
        cluster: &mut Cluster,
        fault: Option<(Fault, Victim)>,
    ) -> anyhow::Result<Slowest> {
        if let Some(onset_ms) = self.options.builds {
            return self.build(cluster, fault, Duration::from_millis(onset_ms));
        }
        let clients = (0..10).map(|_| Client::new(&ClientConfig::new(self.urls.join(","), None)));
        let clients = clients.collect::<Result<Vec<_>, _>>()?;
        let (runners, askers) = clients.split_at(2);
        let is_over = &AtomicBool::new(false);
        scope(|scope| {
            let run = |client| move || self.make_large_runs(client);
            let runs: Vec<_> = runners.iter().map(|client| scope.spawn(run(client))).collect();
            let ask = |client| move || self.ask_until(client, is_over);
            let whys: Vec<_> = askers.chunks(2).map(|client| scope.spawn(ask(client))).collect();
            let wait = || {
                let begun = Instant::now();
                while begun.elapsed() < LONGEST_FAULT && !runs.iter().all(|it| it.is_finished()) {
                    sleep(Duration::from_millis(20));
                }
                is_over.store(true, Relaxed);
                while begun.elapsed() < LONGEST_FAULT && !whys.iter().all(|it| it.is_finished()) {
                    sleep(Duration::from_millis(20));
                }
            };
            sleep(ONSET);
            let hit = choose(cluster, fault.map_or(Victim::Worker, |(_, victim)| victim));
            for (client, offset) in clients.iter().zip([0, 0, 0, 0, 0, 0, 1, 1, 2, 2]) {
                client.move_to((0..SERVERS).map(|at| &self.urls[(hit + offset + at) % SERVERS]))?;
            }
            match fault {
                Some((fault, _)) => during(cluster, fault, hit, wait)?,
                None => wait(),
            }
            runs.into_iter().chain(whys).try_fold(Slowest::default(), |all, client| {
                Ok(all.and(client.join().expect("a client has a bug")?))
            })
        })
    }

    /// Times a build from its seal to its first run's end, as a server that is not hit sees it.
    fn build(
        &self,
        cluster: &mut Cluster,
        fault: Option<(Fault, Victim)>,
        onset: Duration,
    ) -> anyhow::Result<Slowest> {
        let (Delays { ranks, steps, .. }, name) = (self.options, format!("b{}", fastrand::u32(..)));
        let mut user = User::new(&cluster.client, self.history.clone(), Rng::new(), Arc::default());
        let spec = Spec::new("ocean".parse().expect("it is a pattern"), *ranks, *steps, 5);
        user.send(&name, &spec, true);
        let begun = Instant::now();
        sleep(onset);
        let hit = choose(cluster, fault.map_or(Victim::Worker, |(_, victim)| victim));
        let client = Client::new(&ClientConfig::new(self.urls[(hit + 2) % SERVERS].clone(), None))?;
        let (trace, took) = scope(|scope| {
            let built = scope.spawn(|| (client.wait_for_trace(&name, |_| {}), begun.elapsed()));
            let wait = || {
                while begun.elapsed() < 2 * LONGEST_FAULT && !built.is_finished() {
                    sleep(Duration::from_millis(20));
                }
            };
            fault.map_or(Ok(()), |(fault, _)| during(cluster, fault, hit, wait))?;
            anyhow::Ok(built.join().expect("a client has a bug"))
        })?;
        let variants = client.run(&name)?.summary.context("a built trace has a run")?.variants;
        self.compare("a build".into(), format!("{:?} {}", trace?.summary, variants[0].digest))?;
        client.delete::<ripplecast_api::Deleted>(&format!("/v1/traces/{name}"))?;
        Ok(Slowest([took.as_secs_f64(), 0., 0.]))
    }

    /// Gives the run, and the seconds that it took.
    fn run(&self, client: &Client, trace: &str, seeds: u32) -> anyhow::Result<(RunId, f64)> {
        let mut scenario = Scenario::default();
        scenario.add_flag("jitter", "share=2%")?;
        scenario.add_flag("seeds", &seeds.to_string())?;
        let request =
            RunRequest { trace: trace.into(), scenario, fresh: true, ..RunRequest::default() };
        let begun = Instant::now();
        let run = client.wait_for_run(client.submit(&request)?, |_| {})?;
        let variants = run.summary.context("a published run has a summary")?.variants;
        let digests = variants.into_iter().map(|variant| variant.digest).collect();
        self.compare(format!("a run of {trace}"), digests)?;
        Ok((run.run, begun.elapsed().as_secs_f64()))
    }

    /// Makes two at least, and goes on until one has begun after the fault, however quick they are.
    fn make_large_runs(&self, client: &Client) -> anyhow::Result<Slowest> {
        let (run, begun) = (|| self.run(client, TRACE, self.options.seeds), Instant::now());
        let mut slowest = run()?.1;
        loop {
            let is_last = begun.elapsed() > 2 * ONSET;
            slowest = slowest.max(run()?.1);
            if is_last {
                return Ok(Slowest([slowest, 0., 0.]));
            }
        }
    }

    /// Keeps making a small run and asking about it. Questions have a client of their own, which has
    /// to find the fault by itself.
    fn ask_until(&self, clients: &[Client], is_over: &AtomicBool) -> anyhow::Result<Slowest> {
        let mut slowest = Slowest::default();
        while !is_over.load(Relaxed) {
            let trace = format!("small-{}", fastrand::usize(..SMALL_TRACES));
            let ((run, took), begun) = (self.run(&clients[0], &trace, 1)?, Instant::now());
            let mut answer: serde_json::Value =
                clients[1].get(&format!("/v1/runs/{run}/why"), &[("step", STALLED_STEP)])?;
            slowest = slowest.and(Slowest([0., took, begun.elapsed().as_secs_f64()]));
            answer["run"].take();
            self.compare(format!("why of {trace}"), hash(answer.to_string().as_bytes()))?;
            sleep(Duration::from_millis(200));
        }
        Ok(slowest)
    }

    fn compare(&self, request: String, reply: String) -> anyhow::Result<()> {
        let is_same = *self.replies.lock().entry(request.clone()).or_insert(reply.clone()) == reply;
        ensure!(is_same, "{request} gave two different results");
        Ok(())
    }
}

fn choose(cluster: &Cluster, victim: Victim) -> usize {
    let raft = cluster.raft_leader();
    let fit = |&index: &usize| match (victim, raft == Some(index)) {
        (Victim::RaftLeader, leads) => (leads, false),
        (_, leads) => (cluster.leads_a_job(index) == (victim == Victim::RunLeader), !leads),
    };
    (0..SERVERS).max_by_key(fit).expect("there are servers")
}

/// Keeps a fault in place while `wait` lasts.
fn during(
    cluster: &mut Cluster,
    fault: Fault,
    hit: usize,
    wait: impl FnOnce(),
) -> anyhow::Result<()> {
    let others = (1..SERVERS).map(|step| (hit + step) % SERVERS);
    let both_ways = others.clone().flat_map(|other| [(hit, other), (other, hit)]);
    let cut = match fault {
        Fault::OneWay => others.map(|other| (hit, other)).collect(),
        Fault::Pair => both_ways.take(2).collect(),
        Fault::CutOff | Fault::Destroyed => both_ways.collect(),
        _ => Default::default(),
    };
    let (flag, mut silence) = (cluster.servers[hit].slow_disk_flag(), None);
    cluster.network.links.send_modify(|links| {
        (links.cut, links.slow) = (cut, (fault == Fault::SlowLink).then_some(hit));
    });
    match fault {
        Fault::Paused => cluster.signal(hit, Signal::STOP),
        Fault::SlowDisk => fs::write(&flag, "")?,
        Fault::Destroyed => {
            cluster.kill(hit);
            silence = Some(TcpListener::bind(cluster.servers[hit].listen)?);
            disk::wipe(&cluster.servers[hit].data)?;
        }
        _ => {}
    }
    wait();
    drop(silence);
    fs::remove_file(flag).ok();
    cluster.signal(hit, Signal::CONT);
    cluster.network.links.send_modify(|links| (links.cut, links.slow) = Default::default());
    cluster.revive(hit)
}
