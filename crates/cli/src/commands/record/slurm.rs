//! `slurm`: records every job of a centre from a task prolog, and imports what those leave behind.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use ripplecast_agent::spool::{self, SendOptions, Spool, slurm};
use ripplecast_agent::{LIBRARY, variable};
use ripplecast_api::{Client, Provenance, TraceInfo, TraceList, TraceState};

use super::{import_spool, launch};
use crate::output::{self, Output, note};
use crate::session::Session;
use crate::{embedded, files};

/// Set to `off`, it keeps a job from being recorded.
const SWITCH: &str = "RIPPLECAST_RECORD";

/// Record every job under Slurm
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast slurm prolog --spools /scratch/ripplecast     # the line in Slurm's TaskProlog
  ripplecast slurm collect --spools /scratch/ripplecast    # after jobs that were killed")]
pub struct Slurm {
    /// A folder that all hosts share, and in which each user may make one [default: in RIPPLECAST_HOME]
    #[arg(long, global = true, value_name = "DIR")]
    spools: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Print the lines with which a TaskProlog has each MPI launch of a job record itself
    ///
    /// The traces are named slurm-JOB.STEP, and go to RIPPLECAST_URL. It always exits with 0, and
    /// prints nothing for a job that has RIPPLECAST_RECORD=off or is recorded already.
    #[command(after_help = "Example:\n  ripplecast slurm prolog --spools /scratch/ripplecast")]
    Prolog {
        /// The most that one launch keeps on disk, but at least 256 KiB a rank
        #[arg(long, value_name = "SIZE", default_value = "16GiB")]
        spool_limit: ByteSize,
    },
    /// Import and remove your spools that jobs have left, because they were killed or could not upload
    #[command(after_help = "Example:\n  ripplecast slurm collect --spools /scratch/ripplecast")]
    Collect {
        /// Leave a job that did not end in order, and has written within this time. It may still run
        #[arg(long, value_name = "TIME", default_value = "10m", value_parser = humantime::parse_duration)]
        idle: Duration,
    },
}

impl Slurm {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        match self.command {
            Command::Prolog { spool_limit } => {
                // Slurm would end a task whose prolog fails.
                let lines = self.prolog(spool_limit.as_u64()).unwrap_or_else(|error| {
                    let is_first = std::env::var("SLURM_PROCID").map_or(true, |task| task == "0");
                    let cause = output::harmless(&format!("{error:#}"));
                    if is_first {
                        format!("print ripplecast: this job is not recorded: {cause}\n")
                    } else {
                        String::new()
                    }
                });
                drop(output::print(lines.as_bytes()));
                Ok(())
            }
            Command::Collect { idle } => collect(&self.root()?, idle, output),
        }
    }

    /// This user's own folder.
    fn root(&self) -> anyhow::Result<PathBuf> {
        Ok(match &self.spools {
            Some(all) => {
                std::path::absolute(all)?.join(rustix::process::geteuid().as_raw().to_string())
            }
            None => embedded::home()?.join("spool"),
        })
    }

    fn prolog(&self, limit_bytes: u64) -> anyhow::Result<String> {
        let is_off = std::env::var(SWITCH).is_ok_and(|value| value == "off");
        if is_off || std::env::var_os(variable::SPOOL).is_some() {
            return Ok(String::new());
        }
        let root = self.root()?;
        files::create_private_dir(&root)?;
        let found = root.symlink_metadata()?;
        ensure!(
            found.uid() == rustix::process::geteuid().as_raw()
                && root.metadata()?.mode() & 0o022 == 0,
            "others can write in {}, and every job would load a library from there",
            root.display()
        );
        // Jobs that began before an upgrade keep their own library.
        let folder = root.join(format!("library-{:.16}", blake3::hash(LIBRARY).to_hex()));
        files::create_private_dir(&folder)?;
        if !folder.join(launch::LIBRARY_FILE).exists() {
            launch::write_library(&folder)?;
        }
        let mut variables = launch::loading_from(&folder)?;
        variables.push((variable::SPOOL_ROOT, root.into()));
        variables.push((variable::SPOOL_LIMIT, limit_bytes.to_string().into()));
        variables.extend(
            launch::CLUSTER_VARIABLES
                .into_iter()
                .filter_map(|name| Some((name, std::env::var_os(name)?))),
        );
        let line = |(name, value): &(&str, std::ffi::OsString)| {
            let value = value.to_str().filter(|value| !value.contains('\n'));
            Ok(format!(
                "export {name}={}\n",
                value.with_context(|| format!("{name} is not one line of text"))?
            ))
        };
        variables.iter().map(line).collect()
    }
}

fn collect(root: &Path, idle: Duration, output: Output) -> anyhow::Result<()> {
    let spools = match slurm::spools(root) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        found => found.with_context(|| format!("{} cannot be read", root.display()))?,
    };
    let (session, mut traces, mut failures) = (Session::open()?, Vec::new(), 0);
    for spool in spools {
        let was_idle = is_idle(&spool, idle);
        for folder in spool::recordings(&spool).unwrap_or_default() {
            match import(&session.client, &spool, &folder, idle) {
                Ok(Some(trace)) => {
                    slurm::remove(&spool, &folder);
                    traces.push(trace);
                }
                Ok(None) => {
                    note(format!("{} is left, since its job may still run.", folder.display()))
                }
                Err(error) => {
                    note(format!("warning: {} is kept: {error:#}", folder.display()));
                    failures += 1;
                }
            }
        }
        if was_idle && spool::recordings(&spool).is_ok_and(|left| left.is_empty()) {
            let _ = std::fs::remove_dir_all(&spool);
        }
    }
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

fn is_idle(folder: &Path, idle: Duration) -> bool {
    let is_old = |entry: std::fs::DirEntry| {
        entry
            .metadata()
            .and_then(|it| it.modified())
            .is_ok_and(|at| at.elapsed().is_ok_and(|age| age >= idle))
    };
    std::fs::read_dir(folder).is_ok_and(|entries| entries.flatten().all(is_old))
}

/// None if its job may still be running.
fn import(
    client: &Client,
    spool: &Path,
    folder: &Path,
    idle: Duration,
) -> anyhow::Result<Option<TraceInfo>> {
    let recording = Spool::open(folder)?;
    let (header, partial) = (recording.header(), !recording.is_whole());
    if recording.is_being_written() || partial && !is_idle(folder, idle) {
        return Ok(None);
    }
    let name = || slurm::trace_name(spool, folder, header);
    match client.trace(&name()) {
        Ok(other) if other.source != header.source => slurm::give_up_name(folder)?,
        Ok(own)
            if own.state == TraceState::Ready
                && own.summary.as_ref().is_some_and(|it| it.partial.is_none()) =>
        {
            return Ok(Some(own));
        }
        _ => {}
    }
    let options = SendOptions { partial, ..SendOptions::default() };
    import_spool(client, folder, &name(), options, None, &Provenance::default()).map(Some)
}
