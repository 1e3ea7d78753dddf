//! `slurm`: records every job of a centre from a task prolog.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use ripplecast_agent::{LIBRARY, variable};

use super::collect::collect;
use super::local::{self, Copies};
use super::patience::Patience;
use super::prepare::{Prepared, Task};
use super::{installed, launch, unrecorded};
use crate::output::{self, Output};
use crate::{embedded, files};

/// Set to `off`, it keeps a job from being recorded. With `shared`, tasks load no host's own copy of the library.
const SWITCH: &str = "RIPPLECAST_RECORD";

/// Record every job under Slurm
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  /usr/local/bin/ripplecast slurm prolog --spools /scratch/ripplecast || true  # in the TaskProlog
  ripplecast slurm install                               # as root, on every host
  ripplecast slurm collect --spools /scratch/ripplecast  # after jobs that were killed")]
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
    /// leaves out a job that has RIPPLECAST_RECORD=off or is recorded already. Slurm runs the script
    /// with the job's PATH, and ends the task if it fails. So give the full path, and `|| true` for a
    /// host that lacks the program.
    #[command(after_help = "Example:
  /usr/local/bin/ripplecast slurm prolog --spools /scratch/ripplecast || true")]
    Prolog {
        /// The most that one launch keeps on disk, but at least 256 KiB a rank
        #[arg(long, value_name = "SIZE", default_value = "16GiB")]
        spool_limit: ByteSize,
    },
    /// Put the recorder's library beside this program, where no job can remove it
    ///
    /// Run it as root on every host, and again after an upgrade. Without it, the prolog keeps copies in
    /// /var/tmp and /dev/shm, and a job that clears or hides both is not recorded.
    #[command(after_help = "Example:\n  ripplecast slurm install")]
    Install,
    /// Import and remove your spools that jobs have left, because they were killed or could not upload
    ///
    /// Each goes to the cluster that its job uploaded to, unless RIPPLECAST_URL names another. It is
    /// removed only once a sealed trace has confirmed all of it. It also names the jobs that recorded nothing.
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
                    let cause = output::harmless(&format!("{error:#}"));
                    let warning = format!("print ripplecast: this job is not recorded: {cause}\n");
                    String::from_iter(
                        is_first_task().then_some(warning).into_iter().chain(unloading()),
                    )
                });
                drop(output::print(lines.as_bytes()));
                Ok(())
            }
            Command::Install => {
                let library = installed::install()?.display().to_string();
                output.show(&serde_json::json!({ "library": library }), |text, _| {
                    text.line(format!("The prolog now gives this host's jobs {library}."));
                })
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
        if std::env::var_os(variable::SPOOL).is_some() {
            return Ok(String::new());
        }
        let job = std::env::var_os("SLURM_JOB_ID").unwrap_or_default();
        if is_off {
            // A launcher may give this host's ranks the job script's LD_PRELOAD all the same.
            if let Some(root) = std::env::var_os(variable::SPOOL_ROOT) {
                let _ = Prepared::new::<Copies>(
                    root.as_ref(),
                    &Task::Root,
                    &mut Patience::of_job(&job),
                );
            }
            return Ok(unloading().unwrap_or_default());
        }
        let (root, mut patience) = (self.root()?, Patience::of_job(&job));
        let shared = library_folder(&root).join(launch::LIBRARY_FILE);
        let (_, Copies { folder, spare }) = Prepared::new(&root, &Task::Root, &mut patience)?;
        let mut variables = launch::loading_from(folder.as_ref(), spare)?;
        variables.extend(patience.variable());
        variables.push((variable::HELD_JOB, job));
        variables
            .extend(unrecorded::file_in(&root).map(|file| (variable::UNRECORDED, file.into())));
        variables.push((variable::SHARED_LIBRARY, shared.into()));
        variables.push((variable::SPOOL_ROOT, root.into()));
        variables.push((variable::SPOOL_LIMIT, limit_bytes.to_string().into()));
        // Under other names, so that the job's own commands keep their cluster.
        let cluster = variable::CLUSTER.map(|name| std::env::var_os(name).unwrap_or_default());
        variables.extend(variable::PROLOGS_CLUSTER.into_iter().zip(cluster));
        let line = |(name, value): &(&str, OsString)| {
            let value = value.to_str().filter(|value| !value.contains('\n'));
            Ok(format!(
                "export {name}={}\n",
                value.with_context(|| format!("{name} is not one line of text"))?
            ))
        };
        variables.iter().map(line).collect()
    }
}

/// The line that keeps a step from loading the library that its job script was given.
fn unloading() -> Option<String> {
    std::env::var_os(variable::SPOOL_ROOT)?;
    let others = launch::users_preloads().join(std::ffi::OsStr::new(":")).into_string().ok()?;
    match others.is_empty() {
        true => Some("unset LD_PRELOAD\n".into()),
        false => (!others.contains('\n')).then(|| format!("export LD_PRELOAD={others}\n")),
    }
}

fn is_first_task() -> bool {
    std::env::var("SLURM_PROCID").map_or(true, |task| task == "0")
}

pub(super) fn library_name() -> String {
    format!("library-{:.16}", blake3::hash(LIBRARY).to_hex())
}

/// Jobs that began before an upgrade keep their own library.
fn library_folder(root: &Path) -> PathBuf {
    root.join(library_name())
}

/// Whether nobody else can have put a file into a user's root.
pub(super) fn is_private(root: &Path) -> std::io::Result<bool> {
    Ok(root.symlink_metadata()?.uid() == rustix::process::geteuid().as_raw()
        && root.metadata()?.mode() & 0o022 == 0)
}

pub(super) fn prepare_root(root: &Path) -> anyhow::Result<Copies> {
    files::create_private_dir(root)?;
    ensure!(
        is_private(root)?,
        "others can write in {}, and every job would load a library from there",
        root.display()
    );
    let folder = library_folder(root);
    launch::provide_library(&folder, LIBRARY)?;
    let is_shared = std::env::var(SWITCH).is_ok_and(|value| value == "shared");
    if is_first_task() {
        // A job is recorded without it.
        let _ = unrecorded::expect_agents(root);
    }
    let installed = || Some(Copies { folder: installed::folder()?.into(), spare: None });
    let own =
        (!is_shared).then(|| installed().or_else(|| local::copy_library(&folder).ok())).flatten();
    Ok(own.unwrap_or(Copies { folder: folder.into(), spare: None }))
}
