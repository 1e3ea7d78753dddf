//! The fault harness's command line. It exits with 1 if a promise was broken.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Parser, Subcommand};
use ripplecast_api::ClientConfig;
use ripplecast_faults::{Delays, Directed, Size, Trial, judge};

/// Records what clients see while servers fail, and checks it against the promises
#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// The `ripplecast` that servers run [default: the one beside this program]
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
}

#[derive(Args)]
struct Common {
    /// A new folder for histories and logs
    #[arg(long)]
    dir: PathBuf,
    /// How long the load lasts
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value = "medium")]
    size: Size,
    #[arg(long, default_value_t = fastrand::u64(..1_000_000), hide_default_value = true)]
    seed: u64,
}

#[derive(Subcommand)]
enum Command {
    /// Start clusters on this machine, and inject faults under load
    Inject {
        #[command(flatten)]
        common: Common,
        /// How many run side by side. They take turns at having 5, 3, 6 and 4 servers
        #[arg(long, default_value_t = 1)]
        clusters: u64,
        /// Gives each cluster this many servers. Copysets begin at 24, and relays at 65
        #[arg(long)]
        servers: Option<usize>,
        /// Go on until all clusters together have had this many
        #[arg(long, default_value_t = 0)]
        faults: u64,
        /// Mount a file system for each server, and fill it too. Run under `unshare -rm`
        #[arg(long)]
        full_disks: bool,
    },
    /// Start a cluster on this machine, and upgrade its servers one by one under load
    Upgrade {
        #[command(flatten)]
        common: Common,
        /// The next release's `ripplecast`
        #[arg(long)]
        to: PathBuf,
        #[arg(long, default_value_t = 5)]
        servers: usize,
    },
    /// Load the cluster at RIPPLECAST_URL while you inject faults. Undo them before the time is up
    Watch(Common),
    /// Line up one fault that random ones seldom reach
    Direct {
        which: Directed,
        /// A new folder for servers' data and logs
        #[arg(long)]
        dir: PathBuf,
    },
    /// Measure the time that runs and questions lose to one fault, on five servers
    Delays(Delays),
    /// Check the histories in a folder again
    Check {
        #[arg(long)]
        dir: PathBuf,
        /// The next release's `ripplecast`, if they are of an upgrade
        #[arg(long)]
        to: Option<PathBuf>,
    },
}

impl Common {
    fn trial(&self, number: u64) -> Trial {
        let (dir, seed) = (self.dir.join(format!("trial-{number}")), self.seed + number);
        eprintln!("{}: seed {seed}", dir.display());
        Trial { dir, size: self.size, length: Duration::from_secs(self.seconds), seed }
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let cli = Cli::parse();
    let binary = cli.binary.unwrap_or(std::env::current_exe()?.with_file_name("ripplecast"));
    anyhow::ensure!(
        binary.is_file(),
        "{} is missing; build it, or give --binary",
        binary.display()
    );
    let (dir, next) = match cli.command {
        Command::Inject { common, clusters, servers, faults, full_disks } => {
            let inject = |number: u64| {
                let servers = servers.unwrap_or([5, 3, 6, 4][number as usize % 4]);
                let share = faults.div_ceil(clusters);
                common.trial(number).inject(&binary, servers, share as usize, full_disks)
            };
            std::thread::scope(|scope| {
                let trials: Vec<_> =
                    (0..clusters).map(|it| scope.spawn(move || inject(it))).collect();
                trials.into_iter().try_for_each(|trial| trial.join().expect("a trial has a bug"))
            })?;
            (common.dir, None)
        }
        Command::Upgrade { common, to, servers } => {
            common.trial(0).upgrade([&binary, &to], servers)?;
            (common.dir, Some(to))
        }
        Command::Watch(common) => {
            let config = ClientConfig::from_env().context("RIPPLECAST_URL is not set")?;
            common.trial(0).watch(&config)?;
            (common.dir, None)
        }
        Command::Direct { which, dir } => {
            return which.run(&binary, &dir).map(|()| ExitCode::SUCCESS);
        }
        Command::Delays(delays) => return delays.measure(&binary).map(|()| ExitCode::SUCCESS),
        Command::Check { dir, to } => (dir, to),
    };
    let trials = (0..).map(|number| dir.join(format!("trial-{number}")));
    let trials: Vec<_> = trials.take_while(|trial| trial.exists()).collect();
    anyhow::ensure!(!trials.is_empty(), "{} holds no trial", dir.display());
    eprintln!("asking a cluster without faults the same");
    let verdict = judge(&binary, next.as_deref(), &trials, &dir.join("reference"))?;
    println!("{verdict}");
    Ok(ExitCode::from(u8::from(!verdict.violations.is_empty())))
}
