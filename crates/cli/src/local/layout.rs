//! The folder of a local cluster: its servers' ports, data and logs, and its secret.
//!
//! A server keeps its port through restarts, so that the cluster's URL stays good.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use ripplecast_server::{Config, access};
use serde::{Deserialize, Serialize};

use super::{CONTACTS, UpOptions};
use crate::files;

const VERSION: u32 = 1;
const FILE: &str = "cluster.json";
const DEFAULT_SERVERS: usize = 3;
/// Below the ports that systems give to outgoing connections, which could take a dead server's.
const PORTS: Range<u16> = 12_000..32_000;
/// However many servers share this machine, each may reserve this much.
const MIN_MEMORY_BYTES: u64 = 1 << 30;

#[derive(Debug, Serialize, Deserialize)]
struct Stored {
    version: u32,
    ports: Vec<u16>,
    threads: Option<usize>,
}

pub(super) struct Layout {
    dir: PathBuf,
    stored: Stored,
    /// How many of its servers this command has added.
    pub added: usize,
}

impl Layout {
    /// Keeps other commands from starting or stopping servers in `dir`, until it is dropped.
    pub fn lock(dir: &Path) -> anyhow::Result<File> {
        let lock = files::open_lock(&dir.join("cluster.lock"))?;
        lock.lock()?;
        Ok(lock)
    }

    pub fn existing(dir: &Path) -> anyhow::Result<Self> {
        Self::read(dir)?.with_context(|| {
            format!("{} holds no cluster; give the --dir that `cluster up` had", dir.display())
        })
    }

    fn read(dir: &Path) -> anyhow::Result<Option<Self>> {
        let Some(stored) = files::read_json::<Stored>(&dir.join(FILE))? else { return Ok(None) };
        ensure!(stored.version == VERSION, "{} was made by another release", dir.display());
        ensure!(!stored.ports.is_empty(), "{} lists no server", dir.join(FILE).display());
        Ok(Some(Self { dir: dir.canonicalize()?, stored, added: 0 }))
    }

    /// Makes the cluster's files, or adds servers to them.
    pub fn open(dir: &Path, options: UpOptions) -> anyhow::Result<Self> {
        let stored = Stored { version: VERSION, ports: Vec::new(), threads: None };
        let mut layout =
            Self::read(dir)?.unwrap_or(Self { dir: dir.canonicalize()?, stored, added: 0 });
        let (had, threads) = (layout.len(), layout.stored.threads);
        let servers = options.servers.unwrap_or(if had == 0 { DEFAULT_SERVERS } else { had });
        ensure!(
            servers >= had,
            "the cluster in {} has {had} servers, whose data it needs; ask for {had} or more",
            dir.display()
        );
        layout.added = servers - had;
        while layout.len() < servers {
            layout.stored.ports.push(layout.unused_port()?);
        }
        layout.stored.threads = options.threads.or(layout.stored.threads);
        access::set_up(&layout.access(), &[])?;
        // A cluster that stays as it is starts on a full disk too.
        if (had, threads) != (layout.len(), layout.stored.threads) {
            layout.save()?;
        }
        Ok(layout)
    }

    fn save(&self) -> anyhow::Result<()> {
        files::write_json(&self.dir.join(FILE), &self.stored)
    }

    fn unused_port(&self) -> anyhow::Result<u16> {
        let draws = (0..10_000).filter_map(|_| getrandom::u32().ok());
        let mut ports = draws.map(|draw| PORTS.start + (draw % PORTS.len() as u32) as u16);
        let free = ports.find(|port| !self.stored.ports.contains(port) && is_free(*port));
        free.context("no port on 127.0.0.1 is free")
    }

    /// Gives a server that is not running another port, if some program has taken its own.
    pub fn replace_taken_port(&mut self, index: usize) -> anyhow::Result<()> {
        // A killed server may hold it for a moment.
        let stays_taken = |_| {
            let is_taken = !is_free(self.stored.ports[index]);
            std::thread::sleep(Duration::from_millis(20 * u64::from(is_taken)));
            is_taken
        };
        if (0..5).all(stays_taken) {
            self.stored.ports[index] = self.unused_port()?;
            self.save()?;
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.stored.ports.len()
    }

    fn address(&self, index: usize) -> String {
        format!("127.0.0.1:{}", self.stored.ports[index])
    }

    pub fn url(&self, index: usize) -> String {
        format!("http://{}", self.address(index))
    }

    pub fn data(&self, index: usize) -> PathBuf {
        self.dir.join(format!("server-{index}"))
    }

    pub fn log(&self, index: usize) -> PathBuf {
        self.data(index).with_extension("log")
    }

    pub fn pid_file(&self, index: usize) -> PathBuf {
        self.data(index).with_extension("pid")
    }

    pub fn has_data(&self, index: usize) -> bool {
        self.data(index).exists()
    }

    pub fn access(&self) -> PathBuf {
        self.dir.join("access")
    }

    pub fn token(&self) -> anyhow::Result<String> {
        files::read_token(&self.access())
    }

    pub fn serve_command(&self, index: usize, temporary: bool) -> anyhow::Result<Command> {
        let machine = Config::new("", "");
        let threads = self.stored.threads.unwrap_or(machine.threads.div_ceil(self.len()));
        let memory_bytes = (machine.memory_bytes / self.len() as u64).max(MIN_MEMORY_BYTES);
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("serve").arg("--data").arg(self.data(index)).arg("--access").arg(self.access());
        command.args(["--listen", &self.address(index), "--machine", &format!("local-{index}")]);
        command.args(["--threads", &threads.to_string(), "--memory", &memory_bytes.to_string()]);
        for member in (0..self.len()).filter(|&member| member != index).take(CONTACTS) {
            command.args(["--join", &self.address(member)]);
        }
        if temporary {
            command.args(["--end-with-parent", &std::process::id().to_string()]);
        } else {
            // A later Ctrl-C in this terminal is not meant for the cluster.
            command.process_group(0);
        }
        command.current_dir(&self.dir);
        Ok(command)
    }
}

fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}
