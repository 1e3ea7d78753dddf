//! The commands. Each parses its flags, makes calls to a server, and words the reply.

mod access;
mod advise;
mod alerts;
mod backup;
mod catalogue;
mod cluster;
mod compare;
mod demo;
mod diagnose;
pub mod diff;
mod export;
mod faults;
pub mod founding;
mod labels;
mod layout;
mod nodes;
mod pace;
mod profile;
mod rebuild;
pub mod record;
mod report;
mod restep;
mod retention;
mod run;
mod scenario;
mod serve;
mod snapshot;
mod steps;
mod ui;
mod upload;
mod waits;
mod watch;
mod why;

use clap::{CommandFactory, Parser, Subcommand};

use crate::output::{self, Output};

/// Finds where a stall in an MPI job began, and predicts what jitter or a slower network would do
#[derive(Debug, Parser)]
#[command(name = "ripplecast", version, max_term_width = 100)]
#[command(after_help = "Examples:
  ripplecast demo
  ripplecast import scorep-run/ --name ocean --step-region forward_step_
  ripplecast diagnose ocean
  ripplecast why ocean --step 8112
  ripplecast run ocean --jitter node=417,share=2%

Environment:
  RIPPLECAST_URL    A cluster's servers, with commas between them. Unset, a server runs embedded
  RIPPLECAST_TOKEN  The token for that cluster
  RIPPLECAST_CA     The cluster's ca.pem, for https
  RIPPLECAST_HOME   The embedded server's folder [default: ripplecast in the user's data folder]")]
pub struct Arguments {
    /// Print one JSON object, with times in integer nanoseconds
    #[arg(long, global = true, display_order = 900)]
    pub json: bool,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    Demo(demo::Demo),
    Import(upload::Import),
    Record(record::Record),
    Slurm(record::Slurm),
    /// What the recorder's library starts beside each rank
    #[command(hide = true)]
    RecordAgent,
    /// What `record` starts to upload to the embedded server while its job runs
    #[command(hide = true)]
    RecordFeed,
    /// What `record` and `slurm prolog` start to set a spool up
    #[command(hide = true)]
    RecordPrepare,
    Generate(upload::Generate),
    Watch(watch::Watch),
    Snapshot(snapshot::Snapshot),
    Restep(restep::Restep),
    Run(Box<run::Run>),
    Diagnose(diagnose::Diagnose),
    Advise(advise::Advise),
    Layout(layout::Layout),
    Steps(steps::Steps),
    Stalls(why::Stalls),
    Why(why::Why),
    Waits(waits::Waits),
    Profile(profile::Profile),
    Diff(diff::Diff),
    Nodes(nodes::Nodes),
    Compare(compare::Compare),
    Tolerance(compare::Tolerance),
    Export(export::Export),
    Report(report::Report),
    Ui(ui::Ui),
    Traces(catalogue::Traces),
    Runs(catalogue::Runs),
    Rebuild(rebuild::Rebuild),
    Wait(run::Wait),
    Cancel(catalogue::Cancel),
    Delete(catalogue::Delete),
    Pin(retention::Pin),
    Unpin(retention::Unpin),
    Retention(retention::Retention),
    Serve(serve::Serve),
    Cluster(cluster::Cluster),
    Backup(backup::Backup),
    Access(access::Access),
    /// Print a script that completes commands and flags in a shell
    #[command(after_help = "Example:\n  source <(ripplecast completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

impl Command {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        if !matches!(self, Self::Serve(_)) {
            serve::start_log("error,openraft=off", false);
        }
        match self {
            Self::Demo(command) => command.execute(output),
            Self::Import(command) => command.execute(output),
            Self::Record(command) => command.execute(output),
            Self::Slurm(command) => command.execute(output),
            Self::RecordAgent => ripplecast_agent::run(),
            Self::RecordFeed => crate::recordings::keep_feeding(),
            Self::RecordPrepare => record::prepare::serve(),
            Self::Generate(command) => command.execute(output),
            Self::Watch(command) => command.execute(output),
            Self::Snapshot(command) => command.execute(output),
            Self::Restep(command) => command.execute(output),
            Self::Run(command) => command.execute(output),
            Self::Diagnose(command) => command.execute(output),
            Self::Steps(command) => command.execute(output),
            Self::Stalls(command) => command.execute(output),
            Self::Why(command) => command.execute(output),
            Self::Waits(command) => command.execute(output),
            Self::Profile(command) => command.execute(output),
            Self::Diff(command) => command.execute(output),
            Self::Nodes(command) => command.execute(output),
            Self::Compare(command) => command.execute(output),
            Self::Advise(command) => command.execute(output),
            Self::Layout(command) => command.execute(output),
            Self::Tolerance(command) => command.execute(output),
            Self::Export(command) => command.execute(output),
            Self::Report(command) => command.execute(output),
            Self::Ui(command) => command.execute(output),
            Self::Traces(command) => command.execute(output),
            Self::Runs(command) => command.execute(output),
            Self::Rebuild(command) => command.execute(output),
            Self::Wait(command) => command.execute(output),
            Self::Cancel(command) => command.execute(output),
            Self::Delete(command) => command.execute(output),
            Self::Pin(command) => command.execute(output),
            Self::Unpin(command) => command.execute(output),
            Self::Retention(command) => command.execute(output),
            Self::Serve(command) => command.execute(output),
            Self::Access(command) => command.execute(output),
            Self::Cluster(command) => command.execute(output),
            Self::Backup(command) => command.execute(output),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(
                    shell,
                    &mut Arguments::command(),
                    "ripplecast",
                    &mut script,
                );
                output::print(&script)
            }
        }
    }
}
