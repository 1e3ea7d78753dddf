//! `cluster up`, `status`, `drain`, `forget` and `down`.

use std::path::PathBuf;

use clap::{Args, Subcommand, value_parser};
use ripplecast_api::{Adoption, ClusterStatus};
use serde_json::json;

use super::backup;
use super::catalogue::run_table;
use super::founding::{self, Servers};
use crate::local::{self, UpOptions};
use crate::output::units::{self, count, counted};
use crate::output::{Output, Table, Text, note, sentence};
use crate::session::Session;

/// Past this many servers, `status` lists only those that matter unless asked for all.
const SERVERS_LISTED: usize = 32;

/// Found, inspect, recover or stop a cluster
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  eval \"$(ripplecast cluster up --servers 8 --dir /tmp/cluster)\"
  ripplecast cluster init hpc-a:7420,hpc-b:7420,hpc-c:7420 --access ~/access
  ripplecast cluster status
  ripplecast cluster down --dir /tmp/cluster")]
pub struct Cluster {
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, Subcommand)]
enum Action {
    /// Start servers on this machine, or restart those that are dead
    ///
    /// Each server poses as a machine of its own. The output is shell code that selects the cluster.
    Up {
        /// How many servers [default: as many as before, or 3]
        #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=2000))]
        servers: Option<u16>,
        /// The folder for the servers' data and logs
        #[arg(long)]
        dir: PathBuf,
        /// Simulation threads for each server [default: its share of the cores]
        #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
        threads: Option<u16>,
    },
    /// Found a cluster on running servers whose folders are empty
    ///
    /// Run it once. It waits a minute for the servers to start. Any others join with `serve --join`.
    Init {
        #[command(flatten)]
        servers: Servers,
        #[command(flatten)]
        source: backup::Source,
    },
    /// Found a new cluster on the survivors of a lost majority, or on restored folders
    ///
    /// It takes the newest catalogue among these servers and all that they know of. Changes that only
    /// others hold are lost. The new cluster has another id, so those can no longer reach it.
    /// It is refused if one of these does not answer and may hold such changes: then name only the survivors.
    /// With no servers, it lets a home go on whose catalogue is older than its data, and sets the newer data aside.
    Recover {
        #[command(flatten)]
        servers: Servers,
        /// Let the old cluster's tokens work in the new one. Safe only if the old one cannot return
        #[arg(long)]
        keep_tokens: bool,
    },
    /// Move servers that a recovery left out into this cluster, with their chunks
    Adopt {
        /// The servers, as HOST:PORT
        #[arg(required = true, value_name = "ADDRESSES", value_delimiter = ',')]
        servers: Vec<String>,
        /// Take them even from a cluster that works or has other traces. Its changes are then lost
        #[arg(long)]
        force: bool,
    },
    /// Show health, servers and the queue
    Status {
        /// Ask the local cluster in this folder instead of RIPPLECAST_URL
        #[arg(long)]
        dir: Option<PathBuf>,
        /// List every server of a large cluster
        #[arg(long)]
        all: bool,
    },
    /// Move a server's data and work to the others, and then remove it
    Drain {
        /// The server's id or address, as `cluster status` shows it
        server: String,
    },
    /// Give up servers that are down for good, with any data that only they held
    Forget {
        /// Their ids or addresses, as `cluster status` shows them
        #[arg(required = true, value_name = "SERVER")]
        servers: Vec<String>,
        /// Keep these servers, which are up, and give up only the packs that they cannot read
        #[arg(long)]
        lost_packs: bool,
    },
    /// Stop the servers of `cluster up`, keeping their data
    Down {
        /// The folder given to `cluster up`
        #[arg(long)]
        dir: PathBuf,
    },
}

impl Cluster {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        match self.action {
            Action::Up { servers, dir, threads } => {
                let (servers, threads) = (servers.map(usize::from), threads.map(usize::from));
                let cluster = local::up(&dir, UpOptions { servers, threads, temporary: false })?;
                if cluster.servers.len() == 1 {
                    note(
                        "warning: one server takes no uploads; add another, or unset RIPPLECAST_URL to use the embedded one",
                    );
                }
                output.show(&cluster, |text, cluster| {
                    let ready = cluster.servers.iter().filter(|server| server.ready).count();
                    let (ready, started) = (counted(ready as u64, "server"), cluster.started);
                    text.line(format!("# {ready} ready, {started} just started. To use them:"));
                    text.line(format!("export RIPPLECAST_URL={}", cluster.url));
                    text.line(format!("export RIPPLECAST_TOKEN={}", cluster.token));
                })
            }
            Action::Init { servers, source } => match &source.from {
                Some(url) => source.restore(url, &servers, output),
                None => output.show(&founding::init(&servers, None)?, founding::describe),
            },
            Action::Recover { servers, keep_tokens } => {
                founding::recover(&servers, keep_tokens, output)
            }
            Action::Adopt { servers, force } => {
                founding::adopt(&Session::open()?.client, &Adoption { servers, force }, output)
            }
            Action::Status { dir, all } => {
                let session = match dir {
                    Some(dir) => Session::remote(local::client_config(&dir)?)?,
                    None => Session::open()?,
                };
                output.show(&session.client.status()?, |text, status| describe(text, status, all))
            }
            Action::Drain { server } => {
                output.show(&Session::open()?.client.drain(&server)?, |text, server| {
                    text.line(format!("Draining server {} at {}.", server.id, server.address));
                    text.line(match server.alive {
                        true => "It stops by itself once its data is safe on the others.",
                        false => "It leaves the list once its data is safe on the others.",
                    });
                    text.line("`ripplecast cluster status` shows what it waits for.");
                })
            }
            Action::Forget { servers, lost_packs: true } => {
                let session = Session::open()?;
                let servers = servers.iter().map(|server| session.client.forget_lost_packs(server));
                let servers = servers.collect::<Result<Vec<_>, _>>()?;
                output.show(&json!({ "servers": servers }), |text, _| {
                    for server in &servers {
                        text.line(format!("Server {} no longer waits for any pack.", server.id));
                    }
                    text.line("Send again whatever an open trace now lacks.");
                })
            }
            Action::Forget { servers, lost_packs: false } => {
                let session = Session::open()?;
                let forgotten = servers.iter().map(|server| session.client.forget(server));
                let forgotten = forgotten.collect::<Result<Vec<_>, _>>()?;
                output.show(&json!({ "servers": forgotten }), |text, _| {
                    for server in &forgotten {
                        text.line(format!("Forgot server {} at {}.", server.id, server.address));
                    }
                    text.line("One that starts again joins with whatever its disk holds.");
                })
            }
            Action::Down { dir } => {
                let stopped = local::down(&dir)? as u64;
                output.show(&json!({ "stopped": stopped }), |text, _| {
                    let servers = counted(stopped, "server");
                    text.line(format!("Stopped {servers}. The data stays in {}.", dir.display()));
                })
            }
        }
    }
}

fn describe(text: &mut Text, status: &ClusterStatus, all: bool) {
    let alive = || status.servers.iter().filter(|server| server.alive && !server.silent);
    text.line(format!(
        "{}: {} of {} up, with {} and {} of memory.",
        if status.healthy { "Healthy" } else { "Not healthy" },
        count(alive().count() as u64),
        counted(status.servers.len() as u64, "server"),
        counted(alive().map(|server| u64::from(server.cores)).sum::<u64>(), "core"),
        units::bytes(alive().map(|server| server.memory_bytes).sum()),
    ));
    text.line(match status.copies {
        1 => "It keeps one copy of its data, which a lost disk takes with it.".into(),
        copies if status.zones > 0 => format!(
            "It keeps {copies} copies of its data, each in another of its {} zones.",
            status.zones
        ),
        copies => format!("It keeps {copies} copies of its data, on different machines."),
    });
    let unzoned = status.servers.iter().filter(|server| server.zone.is_none()).count();
    if status.zones == 0 && unzoned < status.servers.len() {
        text.line("It has fewer than three zones, so it may not survive the loss of one.");
    } else if status.zones > 0 && unzoned > 0 {
        let unzoned = counted(unzoned as u64, "server");
        text.line(format!(
            "It may not survive the loss of a zone until you give {unzoned} a --zone."
        ));
    }
    let stands_by = |server: &ripplecast_api::ServerInfo| server.release != status.release;
    if let others @ 1.. = alive().filter(|server| stands_by(server)).count() {
        let (release, others) = (&status.release, counted(others as u64, "server"));
        text.line(format!(
            "It is being upgraded: release {release} does the work, without {others} of another."
        ));
    }
    status.problems.iter().chain(&status.notices).for_each(|line| text.line(sentence(line)));
    let mut table =
        Table::new(&[">server", "address", "machine", "state", "role", ">cores", ">memory"]);
    let mut hidden = 0u64;
    for server in &status.servers {
        let ordinary = server.alive && !server.silent && !server.draining && !server.voter;
        if ordinary && !stands_by(server) && !all && status.servers.len() > SERVERS_LISTED {
            hidden += 1;
            continue;
        }
        let state = match (server.alive, server.draining) {
            _ if server.silent => "no answer",
            (false, _) if server.needed => "down, needed",
            (false, _) => "down",
            (true, true) => "draining",
            (true, false) if stands_by(server) => &format!("up, {}", server.release),
            (true, false) => "up",
        };
        let role = match server.voter {
            true if status.leader == Some(server.id) => "leader",
            true => "voter",
            false => "worker",
        };
        let memory = units::bytes(server.memory_bytes);
        let place = match &server.zone {
            Some(zone) => format!("{zone}/{}", server.machine),
            None => server.machine.clone(),
        };
        table.row(&[&server.id, &server.address, &place, &state, &role, &server.cores, &memory]);
    }
    text.table(&table);
    if hidden > 0 {
        text.line(format!("{} up as well; --all lists them.", counted(hidden, "worker")));
    }
    match status.queue.as_slice() {
        [] => text.line("No run is going or queued."),
        queue => text.table(&run_table(queue)),
    }
}
