//! `serve`: one server, until it is stopped or drained.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, ValueEnum, value_parser};
use ripplecast_api::ApiError;
use ripplecast_server::{Config, Ended, Server};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::host::Host;
use crate::output::Output;

const FIRST_COMPLAINT: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// Run one server of a cluster
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast serve --data /var/lib/ripplecast --alone
  ripplecast serve --data /scratch/rc --listen 0.0.0.0:7420 --access ~/access --join hpc-a:7420,hpc-b:7420

A server on an empty folder waits until it finds its cluster, or `ripplecast cluster init` founds one.")]
pub struct Serve {
    /// The server's own folder, on a local disk
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// HOST:PORT for clients and peers. Anything but loopback needs --access
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7420")]
    listen: String,
    /// A few servers of the cluster. Every host can get the same list
    #[arg(long, value_name = "ADDR", value_delimiter = ',')]
    join: Vec<String>,
    /// Run without peers: it needs no `cluster init`, and keeps one copy of everything
    #[arg(long, conflicts_with = "join")]
    alone: bool,
    /// Who this server is. A folder that is started under another name is a new server [default:
    /// HOST:PATH of its folder]
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// Servers with the same name are taken to fail together [default: the host name, and one name
    /// for all containers on a host]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// Its rack or room. A cluster with three zones or more survives the loss of any one
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    zone: Option<String>,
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
    #[arg(long, hide = true)]
    new_cluster: bool,
    #[arg(long, hide = true)]
    take_over: bool,
    /// The port that it got before it started itself again
    #[arg(long, value_name = "PORT", hide = true, overrides_with = "same_port")]
    same_port: Option<u16>,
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
        self.refuse_old_flags()?;
        let terminal = std::io::stderr().is_terminal();
        start_log(
            "info,openraft=off",
            self.log_format.map_or(!terminal, |it| it == LogFormat::Json),
        );
        let defaults = match (self.listen.strip_suffix(":0"), self.same_port) {
            (Some(host), Some(port)) => Config::new(self.data, format!("{host}:{port}")),
            _ => Config::new(self.data, self.listen),
        };
        let memory_bytes = self.memory.map_or(defaults.memory_bytes, |size| size.as_u64());
        let host = Host::start(Config {
            join: self.join,
            machine: self.machine,
            zone: self.zone,
            access: self.access,
            advertise: self.advertise,
            threads: self.threads.map_or(defaults.threads, usize::from),
            memory_bytes,
            name: self.name,
            alone: self.alone,
            embedded: self.alone,
            ..defaults
        })?;
        let outcome = host.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            tokio::select! {
                () = announce(&host.server, output) => {}
                ended = host.server.ended() => match ended {
                    Ended::Retired => tracing::info!("drained, and no longer needed"),
                    Ended::Renewed => return Ok(true),
                    Ended::Failed(error) => return Err(error.into()),
                },
                _ = terminate.recv() => {
tracing::info!("asked to stop");
host.server.leave().await;
}
                _ = tokio::signal::ctrl_c() => tracing::info!("interrupted"),
                () = orphaned(self.end_with_parent) => tracing::info!("the parent has ended"),
            }
            anyhow::Ok(false)
        });
        let port = host.server.address.rsplit(':').next().unwrap_or_default().to_owned();
        host.stop();
        if outcome? {
            tracing::info!("starting again, with its new identity");
            let mut again = this_command()?;
            again.args(port.parse::<u16>().map(|port| format!("--same-port={port}")));
            return Err(anyhow::Error::from(again.exec()).context("the server cannot start again"));
        }
        Ok(())
    }

    fn refuse_old_flags(&self) -> Result<(), ApiError> {
        let (flag, cure) = match self {
            Self { new_cluster: true, .. } => (
                "--new-cluster",
                "start the servers without it and run `ripplecast cluster init ADDRESSES` once, or \
                 give --alone for a server with no peers",
            ),
            Self { take_over: true, .. } => (
                "--take-over",
                "start the surviving servers without it, and run `ripplecast cluster recover`",
            ),
            _ => return Ok(()),
        };
        Err(ApiError::invalid(format!("`serve` no longer takes {flag}")).cure(cure))
    }
}

fn this_command() -> std::io::Result<std::process::Command> {
    let mut command = std::process::Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1));
    Ok(command)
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
    let mut pause = FIRST_COMPLAINT;
    while tokio::time::timeout(pause, server.ready()).await.is_err() {
        if let Err(ApiError { cause, cure, .. }) = server.control.check_ready() {
            let trouble = server.control.last_trouble().map(|it| it.to_string());
            tracing::warn!(cause, cure, trouble, "waiting");
        }
        pause = COMPLAIN_EVERY;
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
