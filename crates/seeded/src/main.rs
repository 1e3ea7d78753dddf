//! One seed runs a whole cluster: real servers and clients, on simulated disks and a simulated
//! network, with every thread in virtual time. The same binary repeats a seed exactly.
//!
//! ```text
//! promises, delays, scale  ->  cluster + fault  ->  network, disk, client  ->  kernel
//! ```
//!
//! Each seed has a process of its own. It exits with 1 if any failed.

mod calls;
mod centre;
mod client;
mod cluster;
mod delays;
mod disk;
mod expiry;
mod export;
mod fault;
mod histories;
mod kernel;
mod log;
mod network;
mod overload;
mod promises;
mod restarts;
mod scale;
mod snapshots;
mod surveys;
mod upgrades;
mod voters;
mod zones;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::{Parser, ValueEnum};
use fastrand::Rng;
use parking_lot::Mutex;
use ripplecast_faults::{History, Reference, Verdict};

use crate::cluster::{Cluster, Settings};

/// One cluster without faults gives the right answers for so many seeds.
const BATCH: usize = 256;
/// Servers work so much slower than real ones that faults find small jobs under way.
const SLOWDOWN: u64 = 100;
/// The same where lost time is measured, and so a build should last about a second.
const TIMED_SLOWDOWN: u64 = 20;

/// Runs whole clusters in virtual time, one for each seed
#[derive(Parser)]
struct Cli {
    check: Check,
    /// One seed, or a range such as 0..200
    #[arg(value_parser = seeds)]
    seeds: Range<u64>,
    /// [default: 3 to 66 by the seed for the promises, 5 for delays, export, restarts and losses, 6 for surveys, and otherwise 70]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=2000))]
    servers: Option<u16>,
    /// How many seeds run side by side [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// A new folder in which to keep what the clients recorded
    #[arg(long)]
    dir: Option<PathBuf>,
    /// What this process is to do for the one that started it
    #[arg(long, hide = true)]
    part: Option<Part>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Check {
    /// What clients see under load and faults keeps the promises
    Promises,
    /// The same through outages of disks, and drains and losses during slow writes
    Storage,
    /// The same where servers have rolls, and start while packs are away or lost
    Rolls,
    /// As `rolls`, and at times all disks read as zeros
    Zeros,
    /// As `zeros`, and each index is unloaded as soon as it can be
    Unloading,
    /// One lasting fault costs a build, a run or a question at most 2 s
    Delays,
    /// The same for a trace of sixteen times the size
    LargeDelays,
    /// So does a disk whose writes hang
    Frozen,
    /// So it does a call that goes to the very server that fails
    Calls,
    /// An export goes on elsewhere if its server fails
    Export,
    /// That costs at most 2 s also near its end. This is known to fail
    LateExport,
    /// A long export gets through a proxy that speaks HTTP/1.0
    Proxy,
    /// A run in partitions ends, although all servers are killed twice as often as it lasts
    Restarts,
    /// A changed graph's run is the same whichever server fails during its survey
    Surveys,
    /// A cluster more than triples under load, quietly, and a server has under 100 peers
    Growth,
    /// Many servers join five whose cores are slow, with no election and no pause over 2 s
    Rush,
    /// Such voters get twice the jobs that they can take, with no election and no failed job
    Overload,
    /// A voter's disk that hangs, slows or fills during a change of voters is at most one failed server
    Voters,
    /// Watched jobs upload as they run, also through faults, and cost the leader little
    Centre,
    /// Runs go on while a tenth of the machines is cut off
    Outage,
    /// A build whose slices take no proxy gives the same graph through a machine's fault
    Slices,
    /// So does a large build, whose slices come in long spans and whose tiles have one copy
    LargeBuild,
    /// If that tenth has most voters or all copies of some tiles, a run says so, and ends right afterwards
    Stoppage,
    /// A lost machine's tiles are copied again, also by servers that have restarted since
    Losses,
    /// Recoveries, restores, trials and cloned folders lose nothing else, and mix no two histories
    Histories,
    /// Under load, losing or cutting off a whole zone loses nothing and stops nothing
    Zones,
    /// Snapshots of a job that uploads through faults never change, and change nothing of its trace
    Snapshots,
    /// Under load, servers are upgraded one by one, and no call fails
    Upgrades,
    /// The same where each build goes on from the snapshot before it
    Forward,
    /// Expiry through faults frees the events, and keeps the summaries and all that is pinned
    Expiry,
}

impl Check {
    fn has_load(self) -> bool {
        matches!(
            self,
            Self::Promises
                | Self::Storage
                | Self::Rolls
                | Self::Zeros
                | Self::Zones
                | Self::Upgrades
                | Self::Unloading
        )
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    Seed,
    Verdict,
}

fn seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let cli = Cli::parse();
    if let (Some(part), Some(dir)) = (cli.part, &cli.dir) {
        let outcome = match part {
            Part::Seed => cli.one_seed(dir),
            Part::Verdict => cli.verdict(dir),
        };
        println!(
            "{}",
            outcome.as_ref().map_or_else(|error| format!("FAILED: {error:#}"), String::clone)
        );
        // The servers' threads never end.
        std::process::exit(outcome.is_err().into());
    }
    if !kernel::fix_addresses() {
        eprintln!("warning: addresses stay random here, so a seed may not repeat exactly");
    }
    let mut failures = 0;
    for first in cli.seeds.clone().step_by(BATCH) {
        let (batch, scratch) =
            (first..cli.seeds.end.min(first + BATCH as u64), tempfile::tempdir()?);
        let dir = cli.dir.as_deref().unwrap_or(scratch.path());
        failures += cli.run_batch(batch.clone(), dir)?;
        if cli.check.has_load() {
            failures += usize::from(!cli.run_part("verdict", batch, dir)?);
        }
    }
    println!("{} seeds, {failures} failures", cli.seeds.count());
    Ok(ExitCode::from(u8::from(failures > 0)))
}

/// Begins the simulation on this thread.
fn begin(seed: u64, slowdown: u64) {
    std::panic::set_hook(Box::new(|panic| {
        kernel::instantly(|| println!("FAILED: {panic}"));
        std::process::exit(1);
    }));
    kernel::begin(seed, slowdown);
    log::start();
    network::start();
    // It would otherwise belong to the first server that uses it, and die with that.
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().expect("it is the first");
}

impl Cli {
    /// Gives the number of seeds that failed.
    fn run_batch(&self, seeds: Range<u64>, dir: &Path) -> anyhow::Result<usize> {
        let jobs = self.jobs.unwrap_or(std::thread::available_parallelism()?.get());
        let (seeds, failures) = (Mutex::new(seeds), Mutex::new(0));
        let work = || {
            while let Some(seed) = { seeds.lock().next() } {
                let passed = self.run_part("seed", seed..seed + 1, dir)?;
                *failures.lock() += usize::from(!passed);
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let workers = Vec::from_iter((0..jobs).map(|_| scope.spawn(work)));
            workers.into_iter().try_for_each(|worker| worker.join().expect("it does not panic"))
        })?;
        Ok(failures.into_inner())
    }

    fn run_part(
        &self,
        part: &str,
        Range { start, end }: Range<u64>,
        dir: &Path,
    ) -> anyhow::Result<bool> {
        let mut command = Command::new(std::env::current_exe()?);
        let check = self.check.to_possible_value().expect("none is hidden");
        command
            .args([check.get_name(), &format!("{start}..{end}"), "--part", part, "--dir"])
            .arg(dir);
        command.args(self.servers.map(|count| format!("--servers={count}")));
        let output = command.stderr(Stdio::inherit()).output().context("cannot run a seed")?;
        let said = String::from_utf8_lossy(&output.stdout);
        let said = if said.is_empty() { format!("FAILED: {}", output.status).into() } else { said };
        let name = if part == "seed" { format!("seed {start}: ") } else { String::new() };
        println!("{name}{}", said.trim_end());
        Ok(output.status.success())
    }

    fn one_seed(&self, dir: &Path) -> anyhow::Result<String> {
        let (seed, servers) = (self.seeds.start, self.servers.map(usize::from));
        let mut rng = Rng::with_seed(seed);
        begin(rng.u64(..), if self.check.has_load() { SLOWDOWN } else { TIMED_SLOWDOWN });
        let history = Arc::new(History::create(&dir.join(seed.to_string()))?);
        let measured = match self.check {
            Check::Promises | Check::Storage | Check::Rolls | Check::Zeros | Check::Unloading => {
                let has_rolls =
                    matches!(self.check, Check::Rolls | Check::Zeros | Check::Unloading);
                let unloads = self.check == Check::Unloading;
                let settings =
                    Settings { has_rolls, unloads, ..promises::settings(&mut rng, servers) };
                let menu = match self.check {
                    Check::Storage => promises::STORAGE,
                    Check::Rolls => promises::ROLLS,
                    Check::Zeros | Check::Unloading => promises::ZEROS,
                    _ => promises::USUAL,
                };
                promises::run(settings, menu, &history, rng)?;
                format!("{} servers", settings.servers)
            }
            Check::Delays | Check::LargeDelays | Check::Frozen => {
                let faults = match self.check {
                    Check::Delays => (&delays::FAULTS[..], delays::SMALL),
                    Check::LargeDelays => (&delays::FAULTS[..], delays::LARGE),
                    _ => (&[fault::Fault::FrozenDisk][..], delays::SMALL),
                };
                delays::run(delays::settings(&mut rng, servers), faults, &history, seed, rng)?
            }
            Check::Calls => calls::run(delays::settings(&mut rng, servers), &history, seed, rng)?,
            Check::Proxy => {
                export::through_proxy(delays::settings(&mut rng, servers), &history, rng)?
            }
            Check::Export | Check::LateExport => {
                let onset = if self.check == Check::Export {
                    export::Onset::FirstBytes
                } else {
                    export::Onset::Late
                };
                export::run(delays::settings(&mut rng, servers), onset, &history, seed, rng)?
            }
            Check::Restarts => {
                restarts::run(delays::settings(&mut rng, servers), &history, seed, rng)?
            }
            Check::Surveys => surveys::run(surveys::settings(servers), &history, seed, rng)?,
            Check::Growth => scale::growth(scale::settings(servers), &history, rng)?,
            Check::Losses => scale::losses(scale::settings(servers.or(Some(5))), &history, rng)?,
            Check::Histories => {
                histories::run(histories::settings(&mut rng, servers), &history, rng)?
            }
            Check::Snapshots => {
                snapshots::run(snapshots::settings(&mut rng, servers), &history, rng)?
            }
            Check::Expiry => expiry::run(expiry::settings(&mut rng, servers), &history, rng)?,
            Check::Zones => zones::run(zones::settings(&mut rng, servers), &history, seed, rng)?,
            Check::Upgrades => {
                upgrades::run(promises::settings(&mut rng, servers), &history, seed, rng)?
            }
            Check::Forward => {
                snapshots::run(snapshots::forward_settings(&mut rng, servers), &history, rng)?
            }
            Check::Slices => scale::slices(scale::settings(servers), &history, rng)?,
            Check::LargeBuild => scale::large_build(scale::settings(servers), &history, rng)?,
            Check::Stoppage => {
                scale::stoppage(scale::settings(servers.or(Some(30))), &history, seed, rng)?
            }
            Check::Overload => overload::run(scale::settings(servers), &history, seed, rng)?,
            Check::Voters => voters::run(&history, seed, rng)?,
            Check::Centre => centre::run(servers.unwrap_or(70), &history, seed, rng)?,
            Check::Rush => scale::rush(scale::settings(servers), &history)?,
            Check::Outage => scale::outage(scale::settings(servers), &history, rng)?,
        };
        history.close();
        let ((schedule, turns), seconds) = (kernel::schedule(), kernel::now().as_secs_f64());
        let record = std::fs::read(history.dir.join("history.jsonl"))?;
        let hash = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, (schedule, record));
        Ok(format!("{measured}; {seconds:.1} s in {turns} turns, hash {hash:016x}"))
    }

    /// Holds the seeds' histories against a cluster without faults.
    fn verdict(&self, dir: &Path) -> anyhow::Result<String> {
        begin(0, 0);
        let read = |seed: u64| History::read(&dir.join(seed.to_string()));
        let histories = self.seeds.clone().map(read).collect::<Result<Vec<_>, _>>()?;
        let history =
            Arc::new(History::create(&dir.join(format!("reference-{}", self.seeds.start)))?);
        let cluster = Cluster::start(Settings { servers: 2, threads: 1, ..Settings::default() });
        ensure!(cluster.expect_whole(&history), "the cluster without faults did not start");
        let reference = Reference::ask(&cluster.client, &history, &histories)?;
        let mut verdict = Verdict::default();
        for (seed, entries) in self.seeds.clone().zip(&histories) {
            verdict.check(&format!("seed {seed}"), entries, &reference);
        }
        ensure!(verdict.violations.is_empty(), "\n{verdict}");
        Ok(verdict.to_string())
    }
}
