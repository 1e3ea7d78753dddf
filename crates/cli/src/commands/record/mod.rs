//! `record`: runs a job under the recorder, and imports the spool that it leaves.
//!
//! A spool is removed only once its trace is ready, and every failure says where it is.

mod collect;
mod exports;
mod gap;
mod installed;
mod kept;
mod launch;
mod local;
mod open_mpi;
#[allow(dead_code, reason = "the library uses another part")]
#[path = "../../../../recorder/src/options.rs"]
mod options;
pub mod patience;
/// The library has no tests of its own.
#[cfg(test)]
#[path = "../../../../recorder/src/preload.rs"]
mod preload;
pub mod prepare;
mod reach;
mod signals;
mod slurm;
mod unrecorded;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use ripplecast_agent::spool::{self, SendOptions, Spool, SpoolError};
use ripplecast_agent::variable;
use ripplecast_api::upload::Uploader;
use ripplecast_api::{
    ApiError, Client, ClientConfig, Deleted, ErrorKind, Provenance, TraceInfo, TraceList,
    check_trace_name, segment,
};
use ripplecast_trace::{ChunkSink, StepChoice};

use self::gap::Rest;
use self::kept::Kept;
use self::launch::quoted;
use self::local::JobsCopy;
use self::patience::Patience;
use self::prepare::{Failure, Prepared, Task};
pub use self::signals::JobFailed;
pub use self::slurm::Slurm;
use super::labels::LabelFlags;
use super::restep::StepFlags;
use super::upload::{follow, show_diagnosed, upload};
use crate::embedded;
use crate::output::{self, Output, note};
use crate::recordings::{Job, Listing};
use crate::session::Session;

/// How long a job's start waits for a cluster that does not answer.
const START_PATIENCE: Duration = Duration::from_secs(2);

/// How long the spool and the home have to answer once the job has ended.
const END_PATIENCE: Duration = Duration::from_secs(10);

/// Trace an unmodified MPI job, and report the trace's health
///
/// The trace is uploaded while the job runs, so `watch` can follow it. All of it also goes to the
/// spool, which `import` takes, with --partial if the job was killed.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast record --name ocean -- mpirun -n 12 ./model
  ripplecast record --name ocean --spool $SCRATCH/ocean -- srun ./model
  eval \"$(ripplecast record --name ocean --env)\"; srun ./model")]
pub struct Record {
    /// The name to give the trace
    #[arg(long)]
    name: String,
    #[command(flatten)]
    labels: LabelFlags,
    /// A new folder that all the job's hosts share. It is kept [default: one in RIPPLECAST_HOME]
    #[arg(long, value_name = "DIR")]
    spool: Option<PathBuf>,
    #[command(flatten)]
    steps: StepFlags,
    /// If the job is killed, keep its complete steps
    #[arg(long)]
    partial: bool,
    /// Only write the spool, to import it later
    #[arg(long, conflicts_with = "partial")]
    offline: bool,
    /// Run nothing, and print the variables under which a job records itself
    #[arg(long, conflicts_with_all = ["partial", "command"])]
    env: bool,
    /// The command that starts the job
    #[arg(trailing_var_arg = true, required_unless_present = "env")]
    command: Vec<OsString>,
}

impl Record {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let name = &self.name;
        check_trace_name(name)?;
        let provenance = self.labels.provenance(None)?;
        reach::check_command(&self.command)?;
        let live = !self.offline && ClientConfig::from_env().is_some();
        let spool = self.spool_path()?;
        launch::loading_from(&spool, None)?;
        let (is_lasting, steps) = (self.env, self.steps.choice());
        let task = Task::Spool { name: name.clone(), provenance, is_lasting, steps };
        let mut patience = Patience::at_start();
        let (prepared, copy) = match Prepared::new(&spool, &task, &mut patience) {
            Err(Failure::Silent(cause) | Failure::Unusable(cause)) if !self.env => {
                return self.run_unrecorded(&cause, output);
            }
            prepared => prepared?,
        };
        let mut copy = JobsCopy::hold(copy);
        let mut variables =
            launch::variables(&spool, copy.folder.as_deref(), live.then_some(name))?;
        let job = Job { name: name.clone(), spool: spool.clone(), steps: self.steps.choice() };
        let warn =
            |error: &anyhow::Error| note(format!("warning: it cannot be watched: {error:#}"));
        let list = || Listing::new(job, &mut patience).inspect_err(warn).ok();
        let listing = (!self.offline && !live && !self.env).then(list).flatten();
        if !self.offline && listing.as_ref().is_none_or(|it| it.entry.may_have_traces) {
            patience
                .spend(|left| check_unused(name, left))
                .inspect_err(|_| self.release(&spool))?;
        }
        variables.extend(patience.variable());
        // A choice for an earlier recording may still be in the environment.
        let chosen = self.chosen_steps();
        let is_replaced = chosen.is_some() || std::env::var_os(variable::SPOOL).is_some();
        for name in [variable::STEP_REGION, variable::STEP_COUNT] {
            let value = chosen.iter().find(|it| it.0 == name).map(|it| it.2.clone().into());
            let value = value.or_else(|| {
                std::env::var_os(name).filter(|_| is_replaced).map(|_| OsString::new())
            });
            variables.extend(value.map(|value| (name, value)));
        }
        if self.env {
            copy.folder = None;
            return output::print(launch::script(&variables).as_bytes());
        }
        let mut command = launch::command(&self.command, &variables);
        if output.json {
            command.stdout(std::io::stderr());
        }
        note(format!("Recording {name} through {}", spool.display()));
        let status = launch::run(command, Some(&spool)).inspect_err(|_| self.release(&spool))?;
        let concluded = self.conclude(&spool, listing, status, output);
        drop((prepared, copy));
        match concluded {
            concluded if status.success() => concluded,
            Err(error) => Err(error.context(JobFailed(status))),
            Ok(()) => {
                note(format!("The job itself failed ({status})."));
                JobFailed(status).exit()
            }
        }
    }

    fn run_unrecorded(&self, cause: &str, output: Output) -> anyhow::Result<()> {
        note(format!("warning: the job runs unrecorded: {cause}"));
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]);
        if output.json {
            command.stdout(std::io::stderr());
        }
        let status = launch::run(command, None)?;
        let error = anyhow!("no rank was recorded: {cause}");
        Err(if status.success() { error } else { error.context(JobFailed(status)) })
    }

    /// The variable, the flag's last word and the value that say what a step is.
    fn chosen_steps(&self) -> Option<(&'static str, &'static str, String)> {
        match self.steps.clone() {
            StepFlags { step_region: Some(region), .. } => {
                Some((variable::STEP_REGION, "region", region))
            }
            StepFlags { step_count, .. } => {
                step_count.map(|count| (variable::STEP_COUNT, "count", count.to_string()))
            }
        }
    }

    /// The same as a flag of `import`, after a space.
    fn steps_flag(&self) -> String {
        let flag =
            |(_, word, value): (_, _, String)| format!(" --step-{word} {}", quoted(value.as_ref()));
        self.chosen_steps().map(flag).unwrap_or_default()
    }

    /// Fails if a file system that the import needs hangs, which would hold the job's script for ever.
    fn probe(&self, spool: &Path, is_listed: bool) -> anyhow::Result<()> {
        let ask = |folder: &Path, is_for_writing, patience| {
            match Prepared::new::<()>(
                folder,
                &Task::Probe { is_for_writing },
                &mut Patience::of(patience),
            ) {
                Err(silent @ Failure::Silent(_)) => Err(silent),
                // This program may have been replaced during the job.
                _ => Ok(()),
            }
        };
        ask(spool, false, END_PATIENCE)?;
        if !self.offline && ClientConfig::from_env().is_none() {
            ask(
                &embedded::home()?,
                true,
                if is_listed { END_PATIENCE } else { 2 * patience::USUAL },
            )?;
        }
        Ok(())
    }

    /// Frees a spool for another job, and removes a default one unless it holds a rank.
    fn release(&self, spool: &Path) {
        let _ = std::fs::remove_file(spool.join(prepare::RESERVATION));
        if self.spool.is_none() {
            let _ = std::fs::remove_file(spool.join(launch::LIBRARY_FILE));
            let _ = spool::remove_empty(spool);
        }
    }

    fn remove_imported(&self, client: &Client, folder: &Path) -> Result<(), SpoolError> {
        let (spool, uploader) = (Spool::open(folder)?, Uploader::new(client.clone(), &self.name));
        uploader.begin(spool.header())?;
        spool.remove_saved(&uploader).map(drop)
    }

    /// Makes a trace of what the job has left, or says how to.
    fn conclude(
        &self,
        spool: &Path,
        listing: Option<Listing>,
        status: ExitStatus,
        output: Output,
    ) -> anyhow::Result<()> {
        let name = &self.name;
        if let Err(error) = self.probe(spool, listing.is_some()) {
            listing.into_iter().for_each(Listing::abandon);
            let later = format!("ripplecast import {} --name {name}", quoted(spool.as_ref()));
            note(format!(
                "The job ended ({status}), and its recording is kept: {later}{}",
                self.steps_flag()
            ));
            return Err(error);
        }
        let recordings =
            spool::recordings(spool).map_err(|error| SpoolError::Read(spool.into(), error))?;
        if recordings.is_empty() {
            self.release(spool);
            ensure!(status.success(), "no rank had been recorded by then");
            bail!(
                "no rank was recorded. The program must call MPI_Init from a shared Open MPI or \
                 MPICH library, on hosts that share {}. If it is built with -pg and loads MPI while it \
                 runs, add that library to LD_PRELOAD",
                spool.display()
            );
        }
        for folder in &recordings {
            if let Err(error @ SpoolError::Mixed(_)) = Spool::open(folder) {
                return Err(error.into());
            }
        }
        let kept = Kept { name, steps: self.steps_flag(), client: None };
        if self.offline {
            let later = kept.command(&recordings);
            let reply = serde_json::json!({ "trace": name, "spool": spool });
            return output.show(&reply, |text, _| text.line(format!("Import it with `{later}`.")));
        }
        let say_kept = |kept: Kept| {
            let later = kept.command(&recordings);
            note(format!("The job ended ({status}), and its recording is kept: {later}"));
        };
        let session = match Session::open() {
            Ok(session) => session,
            Err(error) => {
                say_kept(kept);
                return Err(error);
            }
        };
        // This is then dropped first. It waits for the feeder, which may be waiting for the session's server.
        let listing = listing;
        // The import below does whatever this leaves undone.
        let _ =
            listing.as_ref().map(|listing| listing.close(&session.client, recordings.len() == 1));
        let imported = match &recordings[..] {
            [only] => self.import(&session.client, only),
            all => Err(anyhow!("the command ran {} MPI jobs, and a trace holds one", all.len())),
        };
        let client = session.client.clone().with_patience(START_PATIENCE);
        if imported.is_err() && listing.is_some() {
            self.drop_refused(&client, &recordings[0]);
        }
        let trace = imported.inspect_err(|_| say_kept(Kept { client: Some(&client), ..kept }))?;
        if self.spool.is_none() {
            if let Err(error) = self.remove_imported(&session.client, &recordings[0]) {
                note(format!("warning: {} is kept: {error}", spool.display()));
            }
            self.release(spool);
        }
        show_diagnosed(&session, &trace, output)
    }

    /// Deletes the home's trace of a recording if it was refused, so that the spool can be imported in its place.
    ///
    /// A refused trace answers nothing. An unfinished one stays, since `watch` and `snapshot` work on it.
    fn drop_refused(&self, client: &Client, folder: &Path) {
        let (Ok(spool), Ok(trace)) = (Spool::open(folder), client.trace(&self.name)) else {
            return;
        };
        if trace.source == spool.header().source
            && trace.error.as_ref().is_some_and(|error| error.kind == ErrorKind::Invalid)
            && matches!(spool.has_dropped(), Ok(false))
        {
            let _ = client.delete::<Deleted>(&format!(
                "/v1/traces/{}?id={}",
                segment(&self.name),
                trace.id
            ));
        }
    }

    /// Sends the spool, unless its ranks' own uploads have made the whole trace.
    fn import(&self, client: &Client, folder: &Path) -> anyhow::Result<TraceInfo> {
        let spool = Spool::open(folder).context("the spool cannot be imported")?;
        let is_begun = match client.trace(&self.name) {
            Err(error) if error.kind != ErrorKind::NotFound => return Err(error.into()),
            found => found.is_ok(),
        };
        let uploader = Uploader::new(client.clone(), &self.name)
            .with_steps(self.steps.choice())
            .with_provenance(spool::provenance::read(folder)?);
        if is_begun && uploader.begin(spool.header()).is_ok() && uploader.finish_part()? {
            let trace = follow(client, &self.name, uploader.info().map(|info| info.id))?;
            let is_whole = trace.summary.as_ref().is_some_and(|summary| summary.partial.is_none());
            if is_whole && trace.source == spool.header().source {
                return Ok(trace);
            }
        }
        let options = SendOptions { partial: self.partial, ..SendOptions::default() };
        import_spool(
            client,
            folder,
            &self.name,
            options,
            self.steps.choice(),
            &Provenance::default(),
        )
    }

    fn spool_path(&self) -> anyhow::Result<PathBuf> {
        Ok(match &self.spool {
            Some(spool) => std::path::absolute(spool)?,
            None => {
                let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                // The linker splits its paths at colons.
                let name = self.name.replace(':', "_");
                let unique = format!("{name}-{seconds}-{}", std::process::id());
                embedded::home()?.join("spool").join(unique)
            }
        })
    }
}

/// A name that is taken is better found before an hour's job than after it.
fn check_unused(name: &str, patience: Duration) -> anyhow::Result<()> {
    let client = ClientConfig::from_env().map(|config| Client::new(&config)).transpose()?;
    let silent = if client.is_some() { "the cluster" } else { "RIPPLECAST_HOME" };
    let ((reply, replied), asked) = (std::sync::mpsc::channel(), name.to_owned());
    // A server that is paused takes the request and says nothing.
    std::thread::spawn(move || {
        drop(reply.send(client.map_or_else(|| is_in_home(&asked), |it| is_on_cluster(&it, &asked))))
    });
    let taken =
        replied.recv_timeout(patience).unwrap_or_else(|_| bail!("{silent} does not answer"));
    match taken {
        Ok(true) => bail!(
            "a trace is already named {name:?}; pick another, or run `ripplecast delete {name}`"
        ),
        Ok(false) => Ok(()),
        Err(error) => {
            note(format!("warning: the job will start all the same, but {error}"));
            Ok(())
        }
    }
}

fn is_on_cluster(client: &Client, name: &str) -> anyhow::Result<bool> {
    match client.with_patience(START_PATIENCE).trace(name) {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}

/// Asks in another process. This one would hold the home, and run a server, all through the job.
fn is_in_home(name: &str) -> anyhow::Result<bool> {
    let listed = Command::new(std::env::current_exe()?).args(["--json", "traces"]).output()?;
    ensure!(listed.status.success(), "{}", String::from_utf8_lossy(&listed.stderr).trim());
    let list: TraceList = serde_json::from_slice(&listed.stdout)?;
    Ok(list.traces.iter().any(|trace| trace.trace == name))
}

/// Sends a spool's first job, and waits for the as-recorded run.
pub fn import_spool(
    client: &Client,
    path: &Path,
    name: &str,
    options: SendOptions,
    steps: Option<StepChoice>,
    provenance: &Provenance,
) -> anyhow::Result<TraceInfo> {
    let spool = Spool::open(path).context("the spool cannot be imported")?;
    for later in spool::recordings(path)
        .map_err(|error| SpoolError::Read(path.into(), error))?
        .iter()
        .skip(1)
    {
        note(format!("{} holds another job, to be imported by itself.", later.display()));
    }
    let (has_dropped, may_cut) = (spool.has_dropped()?, options.partial && options.part.is_whole());
    let rest = Rest { client, folder: path, steps: steps.clone() };
    if has_dropped {
        let source = match client.trace(name) {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            trace => Some(trace?.source),
        };
        if may_cut && source.is_none() {
            return rest.import_alone(name);
        }
        ensure!(
            source.as_ref() == Some(&spool.header().source),
            "this spool has dropped the chunks that its trace acknowledged, so it can only complete that \
             trace. If that is lost, --partial with a new name gives the job's end"
        );
    }
    let stubs = spool.stubs()?;
    let elsewhere = || {
        format!(
            "an earlier release uploaded {stubs} of this recording's ranks and removed them from \
             the spool, so their only copy is the trace that the job was recorded to. Do not delete \
             that: import into it with no other flags, and use `ripplecast restep` for other steps"
        )
    };
    if stubs > 0 && (!options.partial || stubs == spool.header().ranks as usize) {
        let is_new = client.trace(name).is_err_and(|error| error.kind == ErrorKind::NotFound);
        ensure!(!is_new, elsewhere());
    }
    let provenance = spool::provenance::read(path)?.merged(provenance);
    let uploader =
        Uploader::new(client.clone(), name).with_steps(steps).with_provenance(provenance);
    let imported = upload(client, name, options.part, uploader, |sink, meter| {
        Ok(spool.send(options, sink, &|done, total| meter.set("sending ranks", done, total))?)
    });
    if has_dropped && may_cut {
        rest.import_after(name)?;
    }
    imported.map_err(|error| match error.downcast_ref::<ApiError>() {
        // Its own cure is another name, or to delete the trace.
        Some(refusal) if stubs > 0 && refusal.kind == ErrorKind::Conflict => {
            anyhow!("{}, and {}", refusal.cause, elsewhere())
        }
        Some(refusal) if has_dropped && !options.partial && refusal.kind == ErrorKind::Invalid => {
            error.context(
                "the spool has dropped chunks to keep its limit, and cannot send those again. \
                 --partial gives the steps before and after them",
            )
        }
        Some(refusal) if has_dropped && refusal.kind == ErrorKind::Invalid => error.context(
            "the spool has dropped its start, and what the cluster has of that is refused",
        ),
        _ => error,
    })
}
