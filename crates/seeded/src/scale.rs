//! One seed of a large cluster: it more than triples, a tenth of it is cut off, or it loses machines in turn.
//!
//! Clients make runs meanwhile, of a trace that has tiles on every server.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::{Client, ErrorKind, RunInfo, RunRequest, Scenario, TraceState};
use ripplecast_faults::{History, LIMIT, User};
use ripplecast_server::build;
use ripplecast_sim::Read;
use ripplecast_synth::{Pattern, Ring, Spec};
use ripplecast_tile::{Part, WindowId};
use serde_json::Value;

use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::delays::{MOST_LOST, simulate};
use crate::fault::Fault;
use crate::{client, kernel, network};

/// With no noise, every step is a segment, so each server simulates what it holds.
const SLOWER_HALOS: &[(&str, &str)] = &[("slow-comm", "region=halo,by=20%")];
const MOST_PEERS: usize = 99;
/// A wide trace has few windows, and each would otherwise take most of a minute.
const WIDE_SLOWDOWN: u64 = 1;
const RUN_SLOWDOWN: u64 = 300;
/// At 10, a join costs the leader what it does on a real core, about 3 ms.
pub const VOTER_SLOWDOWN: u64 = 150;
/// By then a cluster has made the copies that it makes after a build.
const SETTLING: Duration = Duration::from_secs(15);
const OUTAGE: Duration = Duration::from_secs(20);
/// A tenth of the machines often has the Raft leader and the run's, and one waits for the other.
const MOST_LOST_TO_OUTAGE: Duration = MOST_LOST.saturating_mul(2);

const JITTER: &[(&str, &str)] = &[("jitter", "share=2%")];

pub fn settings(servers: Option<usize>) -> Settings {
    Settings {
        servers: servers.unwrap_or(70),
        threads: 1,
        server_events: Some(1000),
        window_rank_calls: Some(36),
        ..Settings::default()
    }
}

struct Site {
    cluster: Cluster,
    user: User,
    /// It asks one server, once.
    impatient: Client,
    most_peers: usize,
    said: String,
}

impl Site {
    fn start(settings: Settings, history: &Arc<History>, rng: &mut Rng) -> anyhow::Result<Self> {
        let cluster = Cluster::start(settings);
        ensure!(cluster.expect_whole(history), "the cluster did not start");
        let user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
        let impatient = Client::new(&client::config([1]))?.with_patience(Duration::ZERO);
        Ok(Self { cluster, user, impatient, most_peers: 0, said: String::new() })
    }

    /// Four steps for each server.
    fn long(&self) -> Spec {
        Spec::new(Pattern::Ocean, 64, 9 * self.cluster.all().len() as u32 / 2, 5)
    }

    /// A group of ranks for each server.
    fn wide(&self) -> Spec {
        let ring = Pattern::Ring(Ring { rendezvous: false, both_ways: true });
        Spec::new(ring, 16 * self.cluster.all().len() as u32, 60, 5)
    }

    /// Gives the time from the seal to the graph.
    fn build(&mut self, name: &str, spec: &Spec) -> Duration {
        self.user.send(name, spec, true);
        let (begun, server) = (Instant::now(), self.cluster.server(0).expect("it has started"));
        tracing::warn!(name, "sealed");
        network::take_traffic();
        let state = || server.control.catalogue().trace_named(name).map(|it| it.state);
        while !matches!(state(), Some(TraceState::Ready | TraceState::Failed)) {
            sleep(Duration::from_millis(1));
        }
        begun.elapsed()
    }

    fn import_long(&mut self, name: &str) -> anyhow::Result<()> {
        self.build(name, &self.long());
        self.cluster.client.wait_for_trace(name, |_| {})?;
        sleep(SETTLING);
        self.expect_two_copies(&*self.graph(name)?)
    }

    fn graph(&self, name: &str) -> anyhow::Result<Arc<build::Graph>> {
        let server = self.cluster.server(0).expect("it has started");
        let ((sender, graph), own) = (std::sync::mpsc::channel(), server.clone());
        let trace = server.control.catalogue().trace_named(name).expect("it was imported").id;
        server.spawn(async move { _ = sender.send(build::graph(&own, trace).await) });
        Ok(graph.recv()??)
    }

    fn expect_two_copies(&self, graph: &build::Graph) -> anyhow::Result<()> {
        let servers = Vec::from_iter(self.cluster.all().filter_map(|at| self.cluster.server(at)));
        for window in (0..graph.plan.windows.len() as u32).map(WindowId) {
            for cell in &graph.placement.row(window).cells {
                let read = Read { window, shards: cell.shards.clone(), part: Part::Detail };
                let holders = servers.iter().filter(|it| cell.holders.contains(&it.id));
                let copies = holders.filter_map(|holder| graph.local(holder, &read)).count();
                ensure!(copies == 2, "window {} has {copies} whole copies", window.0);
            }
        }
        Ok(())
    }

    /// Builds a wide trace and runs a long one. Gives that run's digests, and its time.
    fn work(&mut self, [wide, long]: [&str; 2]) -> anyhow::Result<(Value, Duration)> {
        kernel::set_slowdown(WIDE_SLOWDOWN);
        let took = self.build(wide, &self.wide());
        self.note_traffic(&format!("a build of {took:.2?}"));
        self.cluster.client.wait_for_trace(wide, |_| {})?;
        self.import_long(long)?;
        let (digests, usual) = self.usual_run(long)?;
        self.note_traffic(&format!("a run of {usual:.2?}"));
        Ok((digests, usual))
    }

    /// Builds a trace calmly and then with a fault, and gives the time that this has cost.
    fn build_through_fault(&mut self, spec: &Spec, mut rng: Rng) -> anyhow::Result<Duration> {
        use Fault::{CutPair, Destroy, Isolate, Pause, SlowDisk, SlowLink};
        kernel::set_slowdown(WIDE_SLOWDOWN);
        let (servers, usual) = (self.cluster.all().len(), self.build("calm", spec));
        let built = Instant::now();
        self.note_traffic(&format!("a build of {usual:.2?}"));
        ensure!(self.most_peers > servers * 3 / 4, "proxies were used: {}", self.said);
        let client = Client::new(&client::config(0..CONTACTS))?;
        client.wait_for_trace("calm", |_| {})?;
        let with_run = usual + built.elapsed();
        let (_, expected) = simulate(&client, "calm", JITTER)?;

        self.user.send("hit", spec, true);
        let begun = Instant::now();
        sleep(usual.mul_f64(0.4 + rng.f64() / 2.));
        let fault = [Destroy, Pause, Isolate, CutPair, SlowLink, SlowDisk][rng.usize(..6)];
        fault.inject(&mut self.cluster, rng.usize(CONTACTS..servers), &mut rng);
        client.wait_for_trace("hit", |_| {})?;
        let took = begun.elapsed();
        ensure!(simulate(&client, "hit", JITTER)?.1 == expected, "{fault:?} changed the graph");
        self.said += &format!("\n  with {fault:?}, {took:.2?} to the end of the first run");
        self.said += &format!(", for {with_run:.2?}");
        Ok(took.saturating_sub(with_run))
    }

    /// Of the servers without a vote, since the last look.
    fn note_traffic(&mut self, of: &str) {
        let mut all = network::take_traffic();
        let votes = |index| {
            self.cluster
                .server(index)
                .is_none_or(|it| it.control.catalogue().voters.contains(&it.id))
        };
        all.retain(|&index, _| !votes(index));
        let spread = |of: fn(&network::Traffic) -> usize| {
            let mut values = Vec::from_iter(all.values().map(of));
            values.sort_unstable();
            (values[values.len() / 2], values[values.len() - 1])
        };
        let (peers, segments, kb) =
            (spread(|it| it.peers.len()), spread(|it| it.segments), spread(|it| it.bytes / 1000));
        let busiest = all.iter().max_by_key(|(_, it)| it.peers.len()).map(|(index, _)| index);
        tracing::warn!(of, busiest, "counted the traffic");
        self.most_peers = self.most_peers.max(peers.1);
        self.said += &format!(
            "\n  {of}, median and most: peers {peers:?}, segments {segments:?}, kB {kb:?}"
        );
    }

    /// The digests of a run, and how long it takes once the caches are warm.
    fn usual_run(&self, trace: &str) -> anyhow::Result<(Value, Duration)> {
        kernel::set_slowdown(RUN_SLOWDOWN);
        let (_, digests) = simulate(&self.cluster.client, trace, SLOWER_HALOS)?;
        tracing::warn!(trace, "running");
        network::take_traffic();
        let begun = Instant::now();
        ensure!(
            simulate(&self.cluster.client, trace, SLOWER_HALOS)?.1 == digests,
            "a run's digest changed"
        );
        Ok((digests, begun.elapsed()))
    }
}

pub fn term(cluster: &Cluster) -> Option<u64> {
    let terms = cluster.all().filter_map(|it| cluster.server(it)?.control.leader());
    terms.map(|(_, term)| term).max()
}

/// Repeats a call until told to stop, and gives the longest that it took.
fn repeat(stop: &AtomicBool, call: impl Fn() -> anyhow::Result<()>) -> anyhow::Result<Duration> {
    let mut longest = Duration::ZERO;
    while !stop.load(Relaxed) {
        let begun = Instant::now();
        call()?;
        longest = longest.max(begun.elapsed());
        sleep(Duration::from_millis(100));
    }
    Ok(longest)
}

fn run_again(client: &Client, expected: &Value) -> anyhow::Result<()> {
    ensure!(simulate(client, "long", SLOWER_HALOS)?.1 == *expected, "a run's digest changed");
    Ok(())
}

/// There is no election, no call fails, no copy moves, and runs take at most twice as long.
pub fn growth(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let mut site = Site::start(settings, history, &mut rng)?;
    let (expected, usual) = site.work(["wide", "long"])?;
    let (before, old, stop) = (term(&site.cluster), site.cluster.all(), AtomicBool::new(false));
    let (client, impatient) = (site.cluster.client.clone(), site.impatient.clone());
    let (runs, statuses, took) = std::thread::scope(|scope| {
        let runs = scope.spawn(|| repeat(&stop, || run_again(&client, &expected)));
        let statuses = scope.spawn(|| repeat(&stop, || Ok(impatient.status().map(drop)?)));
        let begun = Instant::now();
        tracing::warn!("growing");
        site.cluster.grow(old.len() * 7 / 3);
        let took = site.cluster.expect_whole(history).then(|| begun.elapsed());
        sleep(2 * usual);
        stop.store(true, Relaxed);
        (
            runs.join().expect("a client has a bug"),
            statuses.join().expect("a client has a bug"),
            took,
        )
    });
    let (run, status) = (runs?, statuses?);
    site.said += &format!("\n  growth in {took:.1?}: slowest run {run:.2?}, status {status:.2?}");
    let moved: u64 =
        site.cluster.machines[old.end..].iter().map(|it| it.disks.packs.used_bytes()).sum();
    ensure!(took.is_some() && run <= 2 * usual, "{}", site.said);
    ensure!(term(&site.cluster) == before, "growth brought an election");
    ensure!(moved == 0, "growth moved {moved} bytes");

    site.work(["wider", "longer"])?;
    ensure!(site.most_peers <= MOST_PEERS, "too many peers: {}", site.said);
    Ok(site.said)
}

/// Every builder asks every slicer itself, and one machine has a lasting fault after the survey.
pub fn slices(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let mut site = Site::start(Settings { pair_events: Some(0), ..settings }, history, &mut rng)?;
    site.build_through_fault(&site.wide(), rng)?;
    Ok(site.said)
}

/// The same with the hour's many windows for each server, of which at first only its builder has the tiles.
pub fn large_build(
    settings: Settings,
    history: &Arc<History>,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let settings = Settings { pair_events: Some(0), large_build_events: Some(0), ..settings };
    let mut site =
        Site::start(Settings { window_rank_calls: Some(8), ..settings }, history, &mut rng)?;
    let lost = site.build_through_fault(&Spec { steps: 1000, ..site.wide() }, rng)?;
    ensure!(lost <= MOST_LOST, "{}", site.said);
    Ok(site.said)
}

/// Only here does a control thread's work take time, as on a real voter.
pub fn rush(settings: Settings, history: &Arc<History>) -> anyhow::Result<String> {
    kernel::set_control_slowdown(VOTER_SLOWDOWN);
    let mut cluster = Cluster::start(Settings { servers: CONTACTS, ..settings });
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    kernel::set_control_slowdown(0);
    let (client, stop) = (cluster.client.with_patience(Duration::ZERO), AtomicBool::new(false));
    let (before, begun) = (term(&cluster), Instant::now());
    let (is_whole, longest) = std::thread::scope(|scope| {
        let calls = scope.spawn(|| repeat(&stop, || Ok(client.traces().map(drop)?)));
        cluster.grow(settings.servers - CONTACTS);
        let is_ready = |index| cluster.server(index).is_some_and(|it| it.control.is_ready());
        let is_whole = history.expect("all are ready", LIMIT, || cluster.all().all(is_ready));
        stop.store(true, Relaxed);
        (is_whole, calls.join().expect("a client has a bug"))
    });
    let (took, elections) =
        (begun.elapsed(), term(&cluster).zip(before).map(|(now, then)| now - then));
    let said =
        format!("growth in {took:.1?} with {elections:?} elections; slowest call {longest:.2?}");
    ensure!(is_whole && elections == Some(0) && longest.is_ok_and(|it| it <= MOST_LOST), "{said}");
    Ok(said)
}

/// Runs go on while a random tenth of the machines is cut off.
pub fn outage(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let mut site = Site::start(settings, history, &mut rng)?;
    site.import_long("long")?;
    let (expected, usual) = site.usual_run("long")?;
    let hit = rng.choose_multiple(site.cluster.all(), settings.servers / 10);
    let client = Client::new(&client::config(0..CONTACTS))?;
    let stop = AtomicBool::new(false);
    let longest = std::thread::scope(|scope| {
        let runs = scope.spawn(|| repeat(&stop, || run_again(&client, &expected)));
        sleep(usual.mul_f64(rng.f64()));
        tracing::warn!(?hit, "injecting");
        network::change_links(|links| links.off.extend(&hit));
        sleep(OUTAGE);
        stop.store(true, Relaxed);
        site.cluster.heal();
        runs.join().expect("a client has a bug")
    })?;
    let lost = longest.saturating_sub(usual);
    let said = format!("a run of {usual:.2?} lost {lost:.2?} to {} machines", hit.len());
    ensure!(lost <= MOST_LOST_TO_OUTAGE, "{said}");
    Ok(said)
}

/// Three machines are cut off: in even seeds three voters, and in odd ones the keepers of a window's tiles.
/// Within 2 s a client is told what its run waits for, and after the cut it gets the same digest.
pub fn stoppage(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let mut site = Site::start(settings, history, &mut rng)?;
    site.import_long("long")?;
    let ((expected, _), cluster) = (site.usual_run("long")?, &site.cluster);
    let server = cluster.server(0).expect("it has started");
    let (catalogue, hits_voters) = (server.control.catalogue(), seed.is_multiple_of(2));
    let ids = match hits_voters {
        true => rng.choose_multiple(catalogue.voters.iter().copied(), 3),
        false => {
            let graph = site.graph("long")?;
            let cell = &rng.choice(&graph.placement.rows).expect("it has windows").cells[0];
            [cell.holders.clone(), graph.spares(server, cell)].concat()
        }
    };
    let is_hit = |&index: &usize| cluster.server(index).is_some_and(|it| ids.contains(&it.id));
    let (hit, rest): (Vec<_>, Vec<_>) = cluster.all().partition(is_hit);
    let client = Client::new(&client::config([rest[0]]))?;
    network::change_links(|links| links.off.extend(&hit));
    sleep(MOST_LOST_TO_OUTAGE);

    let (begun, mut scenario) = (Instant::now(), Scenario::default());
    SLOWER_HALOS.iter().try_for_each(|(flag, value)| scenario.add_flag(flag, value))?;
    let request =
        RunRequest { trace: "long".into(), scenario, fresh: true, ..RunRequest::default() };
    let submitted = client.with_patience(Duration::ZERO).post::<RunInfo>("/v1/runs", &request);
    let (said, run) = if hits_voters {
        let error = submitted.err().context("a run was taken without a majority")?;
        let is_told = error.kind == ErrorKind::Unavailable && error.cure.is_some();
        ensure!(is_told && begun.elapsed() <= MOST_LOST, "{error} after {:?}", begun.elapsed());
        (error.cause, None)
    } else {
        sleep(MOST_LOST.saturating_sub(begun.elapsed()));
        let run = client.run(&submitted?.run.to_string())?;
        let said = run.progress.as_ref().map_or("it has ended".into(), |it| it.doing.clone());
        let names_a_server = ids.iter().any(|id| said.contains(&id.to_string()));
        ensure!(run.state.is_final() || names_a_server, "the run only says: {said}");
        (said, Some(run))
    };
    cluster.heal();
    let run = client.wait_for_run(run.map_or_else(|| client.submit(&request), Ok)?, |_| {})?;
    let digests = run.summary.map(|summary| serde_json::json!(summary.variants));
    ensure!(digests == Some(expected), "a run's digest changed");
    Ok(said)
}

/// A machine is destroyed, and the others restart at once. Later a second is lost, and no run waits
/// for tiles that only those two had.
pub fn losses(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let mut site = Site::start(settings, history, &mut rng)?;
    site.import_long("long")?;
    let (expected, _) = site.usual_run("long")?;
    let cluster = &mut site.cluster;
    let [first, second] = rng.choose_multiple(cluster.all(), 2)[..] else { unreachable!() };
    Fault::Destroy.inject(cluster, first, &mut rng);
    sleep(Duration::from_secs(5));
    kernel::set_slowdown(crate::TIMED_SLOWDOWN);
    for index in cluster.all().filter(|&index| index != first) {
        cluster.kill(index);
        cluster.revive(index);
    }
    sleep(3 * SETTLING);
    let (_, usual) = site.usual_run("long")?;
    Fault::Destroy.inject(&mut site.cluster, second, &mut rng);
    let begun = Instant::now();
    run_again(&site.cluster.client, &expected)?;
    let lost = begun.elapsed().saturating_sub(usual);
    let said = format!("a run of {usual:.2?} lost {lost:.2?} to the second machine");
    ensure!(lost <= MOST_LOST, "{said}");
    Ok(said)
}
