//! `slurm collect`: imports and removes the spools that a prolog's jobs have left.
//!
//! Importing an unfinished recording seals its trace, which loses the rest of a job that still runs.
//! So the job must be known to have ended, and no comparison of two hosts' clocks is enough for that.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, ensure};
use ripplecast_agent::spool::slurm::{self, Destination};
use ripplecast_agent::spool::{self, SendOptions, Spool, SpoolError};
use ripplecast_api::upload::Uploader;
use ripplecast_api::{
    Client, ClientConfig, ErrorKind, Provenance, TraceInfo, TraceList, TraceState,
};

use super::gap::Rest;
use super::{import_spool, unrecorded};
use crate::output::{self, Output, note};
use crate::session::Session;

/// A running agent saves at least twice in this time.
const WATCH: Duration = Duration::from_secs(12);

/// A recording whose job seems to have ended.
struct Candidate {
    spool: PathBuf,
    folder: PathBuf,
    /// If it did not end in order, its files' sizes and when they were read.
    unfinished: Option<(Vec<u64>, Instant)>,
}

struct Collector<'a> {
    root: &'a Path,
    idle: Duration,
    /// By URL. None stands for the cluster or home that any other command would use.
    sessions: BTreeMap<Option<String>, Session>,
}

pub fn collect(root: &Path, idle: Duration, output: Output) -> anyhow::Result<()> {
    let spools = slurm::spools(root).map_err(|error| SpoolError::Read(root.into(), error))?;
    unrecorded::report(root, idle).map_err(|error| SpoolError::Read(root.into(), error))?;
    let mut collector = Collector { root, idle, sessions: BTreeMap::new() };
    let (mut outcomes, mut idle_spools) = (Vec::new(), Vec::new());
    for spool in spools {
        match spool::recordings(&spool) {
            Ok(folders) => {
                outcomes.extend(folders.into_iter().map(|it| (collector.examine(&spool, &it), it)));
                let is_unused = |folder: &PathBuf| {
                    matches!(
                        (is_idle(folder, idle), spool::is_claimed(folder)),
                        (Ok(true), Ok(false))
                    )
                };
                if spool::folders(&spool).is_ok_and(|all| all.iter().all(is_unused)) {
                    idle_spools.push(spool);
                }
            }
            Err(error) => outcomes.push((Err(error.into()), spool)),
        }
    }
    let (mut traces, mut failures) = (Vec::new(), 0);
    for (candidate, folder) in outcomes {
        match candidate.and_then(|it| it.map_or(Ok(None), |it| collector.import(&it))) {
            Ok(Some(trace)) => traces.push(trace),
            Ok(None) => note(format!("{} is left, since its job may still run.", folder.display())),
            Err(error) => {
                note(format!("warning: {} is kept: {error:#}", folder.display()));
                failures += 1;
            }
        }
    }
    // What fails to go holds no rank, or has been reported.
    idle_spools.iter().for_each(|spool| drop(spool::remove_empty(spool)));
    ensure!(
        failures == 0,
        "{failures} of {} spools could not be imported",
        failures + traces.len()
    );
    output.show(&TraceList { traces, earlier: None }, |text, list| {
        text.line(format!(
            "Imported {}.",
            output::units::counted(list.traces.len() as u64, "spool")
        ));
        list.traces.iter().for_each(|trace| text.line(format!("  {}", trace.trace)));
    })
}

impl Collector<'_> {
    /// None if its job may still be running.
    fn examine(&self, spool: &Path, folder: &Path) -> anyhow::Result<Option<Candidate>> {
        let recording = Spool::open(folder)?;
        let is_over = recording.is_partly_removed()? || recording.is_whole()?;
        let is_written = recording.is_being_written()?;
        if is_written == Some(true) || !is_over && !is_idle(folder, self.idle)? {
            return Ok(None);
        }
        // A suspended job writes nothing either.
        if !is_over && (is_written.is_none() || has_local_locks(folder)?) {
            let unknown = || {
                "its file system has no shared locks, and `squeue` did not say whether its job has \
                 ended. If it has, import the spool with --partial, and remove it"
            };
            if is_in_queue(spool).with_context(unknown)? {
                return Ok(None);
            }
        }
        let unfinished = if is_over { None } else { Some((recording.sizes()?, Instant::now())) };
        Ok(Some(Candidate { spool: spool.into(), folder: folder.into(), unfinished }))
    }

    /// None if its job turns out to be running.
    fn import(&mut self, candidate: &Candidate) -> anyhow::Result<Option<TraceInfo>> {
        let Candidate { spool, folder, unfinished } = candidate;
        if let Some((sizes, seen)) = unfinished {
            std::thread::sleep(WATCH.min(self.idle).saturating_sub(seen.elapsed()));
            if Spool::open(folder)?.sizes()? != *sizes {
                return Ok(None);
            }
        }
        let (recording, destination) = (Spool::open(folder)?, Destination::read(folder)?);
        // Before 0.6, a spool named no cluster, and each rank removed its file when it ended.
        let needs_own_trace =
            recording.lacks_ranks() && (destination.is_none() || recording.is_partly_removed()?);
        let Destination { url, ca_file, steps } = destination.unwrap_or_default();
        let (client, header) = (self.client(url, ca_file)?, recording.header());
        let has_dropped = recording.has_dropped()?;
        if needs_own_trace || has_dropped {
            ensure!(
                slurm::has_trace(&client, (spool, folder), header)?,
                "the rest of this recording went to a trace that is not here. Set RIPPLECAST_URL to \
                 the job's cluster, or if that trace is gone, import the spool with --partial and remove it"
            );
        }
        let uploader_for = |name: &str| Uploader::new(client.clone(), name);
        let (name, uploader) = slurm::begin(&client, (spool, folder), header, uploader_for)?;
        uploader.error().map_or(Ok(()), Err)?;
        let mut trace = client.trace(&name)?;
        if trace.state != TraceState::Ready {
            let mut options =
                SendOptions { partial: !recording.is_whole()?, ..SendOptions::default() };
            if has_dropped && !options.partial {
                recording.send(options, &uploader, &|_, _| ())?;
                options.partial = match uploader.finish() {
                    Err(error) if error.kind != ErrorKind::Invalid => return Err(error.into()),
                    sealed => sealed.is_err(),
                };
            }
            // Only rank 0 writes the labels, and it may not have been recorded.
            let label =
                slurm::job_of(spool).map(|job| (Provenance::SLURM_JOB_ID.into(), job.to_string()));
            let job = Provenance { labels: label.into_iter().collect(), ..Provenance::default() };
            trace = import_spool(&client, folder, &name, options, steps, &job)?;
        } else if has_dropped {
            Rest { client: &client, folder, steps }.import_after(&name)?;
        }
        recording.remove_saved(&uploader).with_context(|| match has_dropped {
            true => {
                format!("{name} lacks a part of it, so remove it unless a later backup has that")
            }
            false => format!(
                "it may hold more than {name} does, so import it under another name or remove it"
            ),
        })?;
        Ok(Some(trace))
    }

    /// For the cluster that the job uploaded to, unless the user has named one.
    fn client(&mut self, url: Option<String>, ca_file: Option<PathBuf>) -> anyhow::Result<Client> {
        let cluster = url.filter(|_| ClientConfig::from_env().is_none());
        if !self.sessions.contains_key(&cluster) {
            let session = match cluster.clone() {
                None => Session::open()?,
                Some(url) => {
                    ensure!(
                        super::slurm::is_private(self.root)?,
                        "others can write in {}, so your token does not go to the cluster that it \
                         names; set RIPPLECAST_URL",
                        self.root.display()
                    );
                    let own = ClientConfig::from_env_with(url);
                    Session::remote(ClientConfig { ca_file: own.ca_file.or(ca_file), ..own })?
                }
            };
            self.sessions.insert(cluster.clone(), session);
        }
        Ok(self.sessions[&cluster].client.clone())
    }
}

fn is_idle(folder: &Path, idle: Duration) -> io::Result<bool> {
    for entry in fs::read_dir(folder)? {
        // A time in the future counts as now.
        if entry?.metadata()?.modified()?.elapsed().unwrap_or_default() < idle {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether Slurm still runs or suspends the job that made `spool`.
fn is_in_queue(spool: &Path) -> anyhow::Result<bool> {
    let job = slurm::job_of(spool).context("its name has no job's number")?.to_string();
    let user = rustix::process::geteuid().as_raw().to_string();
    let mut command = Command::new("squeue");
    command.args(["--noheader", "--all", "--format=%A", "--user", &user]);
    command.arg("--states=RUNNING,SUSPENDED,STOPPED,COMPLETING");
    // These would filter the list.
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"SQUEUE_") {
            command.env_remove(name);
        }
    }
    let listed = command.output()?;
    ensure!(listed.status.success(), "{}", String::from_utf8_lossy(&listed.stderr).trim());
    Ok(String::from_utf8_lossy(&listed.stdout).split_whitespace().any(|id| id == job))
}

/// Whether `folder` is mounted so that a lock shows only on the host that holds it.
fn has_local_locks(folder: &Path) -> io::Result<bool> {
    const OPTIONS: [&str; 4] = ["localflock", "nolock", "local_lock=all", "local_lock=flock"];
    if !cfg!(target_os = "linux") {
        return Ok(false);
    }
    let device = folder.metadata()?.dev() as _;
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mounts = fs::read("/proc/self/mountinfo")?;
    let mounts = String::from_utf8_lossy(&mounts);
    let own = mounts.lines().filter(|line| line.split(' ').nth(2) == Some(&device));
    Ok(own.flat_map(|line| line.split([' ', ','])).any(|word| OPTIONS.contains(&word)))
}
