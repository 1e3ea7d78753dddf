//! A cluster of server processes on this machine, each posing as a machine of its own.
//!
//! `up` brings the processes into line with the cluster's folder, whatever has become of them. The
//! folder lists all servers, so it can speak for the operator: it founds a cluster if all are empty,
//! and recovers one whose folders were copied or moved. Only the operator gives up folders that are gone.

mod layout;
mod process;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ripplecast_api::{Client, ClientConfig, Founded};
use ripplecast_server::MAX_VOTERS;
use rustix::process::Signal;
use serde::Serialize;

use self::layout::Layout;
use self::process::Process;
use crate::files;
use crate::output::note;
use crate::output::progress::Meter;

/// How many servers a client or a joining server is told of.
const CONTACTS: usize = 5;
/// More empty servers than this, all starting at once, only get in each other's way.
const MAX_STARTING: usize = 64;
const MAX_STARTS: u32 = 4;
/// How long `up` goes on while no further server becomes ready.
const PATIENCE: Duration = Duration::from_secs(90);
/// The same for servers that were running already. They may have been paused on purpose.
const RUNNING_PATIENCE: Duration = Duration::from_secs(5);
/// A server that is ready has said so by then.
const PROBE_TIME: Duration = Duration::from_millis(30);
const STOP_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize)]
pub struct LocalCluster {
    pub url: String,
    pub token: String,
    /// How many servers this call started.
    pub started: usize,
    pub servers: Vec<LocalServer>,
}

#[derive(Debug, Serialize)]
pub struct LocalServer {
    pub pid: i32,
    pub data: PathBuf,
    pub url: String,
    pub log: PathBuf,
    pub ready: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct UpOptions {
    /// Left out, as many as there were.
    pub servers: Option<usize>,
    /// For each server.
    pub threads: Option<usize>,
    /// Whether the servers end with this process, however it ends.
    pub temporary: bool,
}

pub fn up(dir: &Path, options: UpOptions) -> anyhow::Result<LocalCluster> {
    crate::host::raise_file_limit();
    files::create_private_dir(dir)?;
    let _lock = Layout::lock(dir)?;
    let mut layout = Layout::open(dir, options)?;
    let mut processes = Process::all(&layout);
    for (index, process) in processes.iter_mut().enumerate() {
        // First, since a port may be the original's, which a copy of the folder must not join.
        if process.pid()?.is_none() {
            layout.replace_taken_port(index)?;
        }
    }
    let config = ClientConfig::new(layout.url(0), Some(layout.token()?));
    let client = Client::new(&config)?.with_patience(Duration::ZERO);
    let meter = Meter::new();
    let (mut ready, mut last_news) = (0, Instant::now());
    while ready < processes.len() {
        std::thread::sleep(Duration::from_millis(5));
        start_missing(&mut layout, &mut processes, options.temporary)?;
        for (index, process) in processes.iter_mut().enumerate() {
            process.probe(&client, &layout.url(index))?;
        }
        let before = std::mem::replace(&mut ready, processes.iter().filter(|it| it.ready).count());
        let is_stuck = ready == 0 && last_news.elapsed() > PROBE_TIME;
        if ready > before || is_stuck && found_if_needed(&client, &layout, &mut processes)? {
            last_news = Instant::now();
        }
        meter.set("starting servers", ready as u64, processes.len() as u64);
        let late = || processes.iter().enumerate().filter(|(_, process)| !process.ready);
        match late().find(|(_, process)| process.starts > 0) {
            Some((index, process)) if last_news.elapsed() > PATIENCE => {
                let waiting =
                    client.server_state(&layout.url(index)).ok().and_then(|it| it.waiting);
                let cause = waiting.map_or_else(|| process.last_words(), |it| it.to_string());
                bail!("server {index} has not become ready: {cause}")
            }
            None if ready > 0 && last_news.elapsed() > RUNNING_PATIENCE => {
                late().for_each(|(index, _)| {
                    note(format!("warning: server {index} runs but is not ready"))
                });
                break;
            }
            None if last_news.elapsed() > PATIENCE => {
                bail!("the servers run but none is ready; resume them, or use `cluster down` first")
            }
            _ => {}
        }
    }
    let mut servers = Vec::new();
    for (index, process) in processes.iter_mut().enumerate() {
        let (data, url, log) = (layout.data(index), layout.url(index), layout.log(index));
        let pid = process
            .pid()?
            .with_context(|| format!("server {index} has ended: {}", process.last_words()))?;
        servers.push(LocalServer { pid, data, url, log, ready: process.ready });
    }
    let started = processes.iter().filter(|process| process.starts > 0).count();
    Ok(LocalCluster { url: cluster_url(&layout), token: layout.token()?, started, servers })
}

/// Starts the servers that are not running and whose turn has come.
fn start_missing(
    layout: &mut Layout,
    processes: &mut [Process],
    temporary: bool,
) -> anyhow::Result<()> {
    let mut starting = processes.iter().filter(|process| process.is_starting()).count();
    for (index, process) in processes.iter_mut().enumerate() {
        // Any old member may be needed for a quorum, so none of them waits.
        let its_turn = starting < MAX_STARTING || process.starts > 0 || layout.has_data(index);
        if !its_turn || process.pid()?.is_some() {
            continue;
        }
        if process.starts == MAX_STARTS {
            bail!("server {index} does not start: {}", process.last_words());
        }
        if process.starts > 0 {
            std::thread::sleep(Duration::from_millis(100));
            layout.replace_taken_port(index)?;
        }
        process.start(layout.serve_command(index, temporary)?)?;
        starting += 1;
    }
    Ok(())
}

/// Founds or recovers the cluster if its servers wait for that, and says whether it has.
fn found_if_needed(
    client: &Client,
    layout: &Layout,
    processes: &mut [Process],
) -> anyhow::Result<bool> {
    let (mut urls, mut states) = (Vec::new(), Vec::new());
    for (index, process) in processes.iter_mut().enumerate() {
        // One that has not had its turn is empty.
        if process.starts == 0 && process.pid()?.is_none() {
            continue;
        }
        urls.push(layout.url(index));
        match client.server_state(&layout.url(index)) {
            Ok(state) if state.waiting.is_some() => states.push(state),
            _ => return Ok(false),
        }
    }
    let servers = client.at(urls)?;
    let is_ready = |url: &String| client.server_state(url).is_ok_and(|it| it.waiting.is_none());
    let goes_on = || soon(|| servers.servers().iter().any(is_ready));
    let (had, needs_recovery) =
        (layout.len() - layout.added, states.iter().any(|it| it.needs_recovery));
    let empty = states.iter().take(had).filter(|it| it.cluster.is_none()).count();
    let may_lack_changes = needs_recovery && 2 * empty > had.min(MAX_VOTERS);
    let founded = if states.iter().all(|it| it.cluster.is_none()) {
        servers.init()
    } else if may_lack_changes || !needs_recovery && states.iter().any(|it| it.has_lost_voters) {
        ensure!(
            goes_on(),
            "{empty} of the {had} servers' folders are empty, so the rest may lack confirmed changes; \
             put them back after `cluster down`, or run `ripplecast cluster recover {} --access {}` \
             to go on without them",
            cluster_url(layout),
            layout.access().display()
        );
        return Ok(false);
    } else if needs_recovery {
        // If nothing was copied, there is no original that its tokens could be meant for.
        let is_copy = states.iter().any(|it| it.copy);
        let recovered = servers.recover(!is_copy);
        // The others may have been electing a leader, whom a server on a moved folder then joins.
        if recovered.is_err() && goes_on() {
            return Ok(false);
        }
        if is_copy && recovered.is_ok() {
            note("note: these folders are copies, so they go on as a new cluster with new tokens");
        }
        recovered.inspect(warn_of_ended_expiry)
    } else {
        return Ok(false);
    };
    match founded {
        Err(error) if error.is_transient() => Ok(false),
        founded => Ok(founded.map(|_| true)?),
    }
}

pub fn warn_of_ended_expiry(founded: &Founded) {
    if founded.expiry_ended {
        note(
            "warning: nothing expires now, since the latest pins may be lost; once they are checked, \
             set `ripplecast retention` again",
        );
    }
}

fn soon(holds: impl Fn() -> bool) -> bool {
    let begun = Instant::now();
    while !holds() {
        if begun.elapsed() > 2 * RUNNING_PATIENCE {
            return false;
        }
        std::thread::sleep(PROBE_TIME);
    }
    true
}

fn cluster_url(layout: &Layout) -> String {
    (0..layout.len().min(CONTACTS)).map(|index| layout.url(index)).collect::<Vec<_>>().join(",")
}

/// Stops the servers and keeps their data. Returns how many were running.
pub fn down(dir: &Path) -> anyhow::Result<usize> {
    let layout = Layout::existing(dir)?;
    let _lock = Layout::lock(dir)?;
    let mut processes = Process::all(&layout);
    let mut signal_all = |signal: Signal| -> anyhow::Result<usize> {
        processes
            .iter_mut()
            .try_fold(0, |running, process| Ok(running + usize::from(process.signal(signal)?)))
    };
    let running = signal_all(Signal::TERM)?;
    let asked = Instant::now();
    // A paused server has to go on before it can end.
    while signal_all(if asked.elapsed() < STOP_PATIENCE { Signal::CONT } else { Signal::KILL })? > 0
    {
        if asked.elapsed() > 3 * STOP_PATIENCE {
            bail!("some servers in {} do not end even when killed", dir.display());
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(running)
}

/// What a client needs to reach the cluster in `dir`.
pub fn client_config(dir: &Path) -> anyhow::Result<ClientConfig> {
    let layout = Layout::existing(dir)?;
    Ok(ClientConfig::new(cluster_url(&layout), Some(layout.token()?)))
}
