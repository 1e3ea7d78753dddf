//! `serve`: one server, until it is stopped or drained.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, ValueEnum, value_parser};
use ripplecast_server::{Config, Ended, Founding, Server};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::host::Host;
use crate::output::Output;

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// With less memory than this, the allocator's spare pages can outweigh the work.
const TIGHT_BYTES: u64 = 2560 << 20;

/// Run one server of a cluster
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast serve --data /var/lib/ripplecast --listen 127.0.0.1:7420
  ripplecast serve --data /scratch/rc --listen 0.0.0.0:7420 --access ~/access --join hpc-a:7420")]
pub struct Serve {
    /// The server's own folder, on a local disk
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// HOST:PORT for clients and peers. Anything but loopback needs --access
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7420")]
    listen: String,
    /// Servers of the cluster to join. Without any, an empty server founds a cluster
    #[arg(long, value_name = "ADDR", value_delimiter = ',')]
    join: Vec<String>,
    /// Servers with the same name are taken to fail together [default: the host name, and one name
    /// for all containers on a host]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// The folder made by `ripplecast access setup`
    #[arg(long, value_name = "DIR")]
    access: Option<PathBuf>,
    /// Where peers reach this server, if not at --listen
    #[arg(long, value_name = "ADDR")]
    advertise: Option<String>,
    /// Simulation threads [default: all cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Memory that jobs may reserve, such as 16GiB [default: three quarters of the machine's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Skip the 2 s in which an empty server listens for a cluster that it was wiped from
    #[arg(long, conflicts_with = "join")]
    new_cluster: bool,
    /// Become the only voter. Safe only if the other voters are gone for good
    #[arg(long)]
    take_over: bool,
    /// The form of the log on stderr [default: text on a terminal, json elsewhere]
    #[arg(long, value_name = "FORMAT")]
    log_format: Option<LogFormat>,
    /// Stop when this is no longer the parent process
    #[arg(long, value_name = "PID", hide = true)]
    end_with_parent: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Serve {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let terminal = std::io::stderr().is_terminal();
        start_log(
            "info,openraft=off",
            self.log_format.map_or(!terminal, |it| it == LogFormat::Json),
        );
        let defaults = Config::new(self.data, self.listen);
        let memory_bytes = self.memory.map_or(defaults.memory_bytes, |size| size.as_u64());
        if memory_bytes < TIGHT_BYTES {
            restart_with_thrifty_allocator();
        }
        let host = Host::start(Config {
            join: self.join,
            machine: self.machine,
            access: self.access,
            advertise: self.advertise,
            threads: self.threads.map_or(defaults.threads, usize::from),
            memory_bytes,
            founding: if self.new_cluster { Founding::Now } else { defaults.founding },
            take_over: self.take_over,
            ..defaults
        })?;
        let outcome = host.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            tokio::select! {
                () = announce(&host.server, output) => {}
                ended = host.server.ended() => match ended {
                    Ended::Retired => tracing::info!("drained, and no longer needed"),
                    Ended::Failed(error) => return Err(error.into()),
                },
                _ = terminate.recv() => tracing::info!("asked to stop"),
                _ = tokio::signal::ctrl_c() => tracing::info!("interrupted"),
                () = orphaned(self.end_with_parent) => tracing::info!("the parent has ended"),
            }
            Ok(())
        });
        host.stop();
        outcome
    }
}

/// Replaces this process with one whose allocator gives freed memory back in 30 ms, and takes no
/// huge pages. It reads those settings only as a process starts. Returns if the user has chosen any.
fn restart_with_thrifty_allocator() {
    let settings = [("MIMALLOC_PURGE_DELAY", "30"), ("MIMALLOC_ALLOW_THP", "0")];
    if settings.iter().all(|(name, _)| std::env::var_os(name).is_none())
        && let Ok(program) = std::env::current_exe()
    {
        let arguments = std::env::args_os().skip(1);
        let error = std::process::Command::new(program).args(arguments).envs(settings).exec();
        tracing::warn!(%error, "the allocator keeps its usual settings");
    }
}

/// Logs to stderr, at the levels in `RIPPLECAST_LOG` or else at `levels`.
pub fn start_log(levels: &str, json: bool) {
    let filter = EnvFilter::try_from_env("RIPPLECAST_LOG").unwrap_or_else(|_| levels.into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let log = log.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false);
    if json { log.json().flatten_event(true).init() } else { log.init() }
}

/// Says where the server can be reached once it is ready, and until then why it is not. Never ends.
async fn announce(server: &Server, output: Output) {
    tracing::info!(server = %server.id, address = server.address, "listening");
    while tokio::time::timeout(COMPLAIN_EVERY, server.ready()).await.is_err() {
        match server.control.last_trouble() {
            Some(trouble) => tracing::warn!(%trouble, "still looking for the cluster"),
            None => tracing::warn!("still waiting for a majority of the cluster's voters"),
        }
    }
    let (id, url) = (server.id, server.url());
    // A server goes on serving when nobody reads its stdout.
    let _ = output.show(&json!({ "server": id, "url": url }), |text, _| {
        text.line(format!("Server {id} is ready at {url}"));
    });
    std::future::pending().await
}

async fn orphaned(parent: Option<u32>) {
    let Some(parent) = parent else { return std::future::pending().await };
    while std::os::unix::process::parent_id() == parent {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
