//! Server processes on this machine, each posing as a machine, with relays between them.
//!
//! Clients reach servers directly, so they also talk to those that are cut off from their peers.

use std::fs::{self, File};
use std::mem::swap;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ripplecast_api::{Client, ClientConfig, ClusterStatus};
use rustix::process::{Pid, Signal, kill_process};

use crate::disk;
use crate::history::History;
use crate::proxy::Network;

pub struct Server {
    pub data: PathBuf,
    pub log: PathBuf,
    machine: String,
    pub listen: SocketAddr,
    pub advertised: String,
    /// What it runs since its upgrade.
    new_binary: Option<PathBuf>,
    process: Option<Child>,
}

impl Server {
    /// While this file exists, a server with `slow_disk.c` preloaded has a slow disk.
    pub fn slow_disk_flag(&self) -> PathBuf {
        self.log.with_extension("slow")
    }
}

pub struct Cluster {
    binary: PathBuf,
    preload: Option<PathBuf>,
    pub own_disks: bool,
    pub servers: Vec<Server>,
    pub network: Network,
    pub client: Client,
}

impl Cluster {
    pub fn start(binary: &Path, dir: &Path, count: usize, own_disks: bool) -> anyhow::Result<Self> {
        Self::preloading(binary, dir, count, own_disks, None)
    }

    pub fn preloading(
        binary: &Path,
        dir: &Path,
        count: usize,
        own_disks: bool,
        preload: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        // On an address of its own, no stranger takes the port of a server that is down.
        let ip = IpAddr::from([127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)]);
        let (network, mut servers, mut ports) = (Network::new()?, Vec::new(), Vec::new());
        for index in 0..count {
            ports.push(TcpListener::bind((ip, 0))?);
            let listen = ports[index].local_addr()?;
            let (data, log) = (dir.join(format!("s{index}")), dir.join(format!("s{index}.log")));
            fs::create_dir_all(&data)?;
            if own_disks {
                disk::mount_own(&data)?;
            }
            let advertised = network.relay(ip, index, listen)?.to_string();
            servers.push(Server {
                data,
                log,
                machine: format!("m{index}"),
                listen,
                advertised,
                new_binary: None,
                process: None,
            });
        }
        drop(ports);
        // Another trial's child holds our sockets too, from its fork to its exec.
        while servers.iter().any(|server| TcpStream::connect(server.listen).is_ok()) {
            std::thread::sleep(Duration::from_millis(10));
        }
        let urls: Vec<_> = servers.iter().map(|server| server.listen.to_string()).collect();
        let client = Client::new(&ClientConfig::new(urls.join(","), None))?;
        let mut cluster =
            Self { binary: binary.to_owned(), preload, own_disks, servers, network, client };
        (0..count).try_for_each(|index| cluster.revive(index))?;
        let begun = Instant::now();
        while let Err(error) = cluster.client.init() {
            ensure!(error.is_transient() && begun.elapsed() < crate::LIMIT, "no cluster: {error}");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(cluster)
    }

    pub(crate) fn spawn(&mut self, index: usize, extra: &[String]) -> anyhow::Result<()> {
        let server = &mut self.servers[index];
        let mut command = Command::new(server.new_binary.as_ref().unwrap_or(&self.binary));
        if server.new_binary.as_ref() == Some(&self.binary) {
            command.env("RIPPLECAST_TEST_RELEASES_LATER", "1");
        }
        command.arg("serve").arg("--data").arg(&server.data).args(extra);
        command.args(["--listen", &server.listen.to_string(), "--advertise", &server.advertised]);
        command.args(["--machine", &server.machine, "--threads", "2", "--memory", "1GiB"]);
        command.args([
            "--log-format",
            "text",
            "--end-with-parent",
            &std::process::id().to_string(),
        ]);
        // In our group, a paused server would get SIGHUP when the shell that started us ends.
        command.process_group(0);
        command.env("TOKIO_WORKER_THREADS", "2").stdin(Stdio::null()).stdout(Stdio::null());
        if let Some(library) = &self.preload {
            command.env("LD_PRELOAD", library).env("SLOW_DISK_FLAG", server.slow_disk_flag());
        }
        command.stderr(File::options().create(true).append(true).open(&server.log)?);
        let process = command.spawn().with_context(|| format!("cannot run {:?}", self.binary))?;
        server.process = Some(process);
        Ok(())
    }

    /// Starts the server unless it runs.
    pub fn revive(&mut self, index: usize) -> anyhow::Result<()> {
        if self.servers[index].process.is_some() {
            return Ok(());
        }
        let others = self.servers.iter().enumerate().filter(|&(other, _)| other != index);
        let others: Vec<_> = others.map(|(_, server)| server.advertised.as_str()).collect();
        self.spawn(index, &["--join".into(), others.join(",")])
    }

    pub fn signal(&self, index: usize, signal: Signal) {
        if let Some(process) = &self.servers[index].process {
            kill_process(Pid::from_child(process), signal).expect("a child can be signalled");
        }
    }

    pub fn kill(&mut self, index: usize) {
        self.signal(index, Signal::KILL);
        if let Some(mut process) = self.servers[index].process.take() {
            process.wait().expect("a child can be waited for");
        }
    }

    /// Asks a server to stop, and starts it with this binary. The one that it had passes for the next release.
    pub fn upgrade(&mut self, index: usize, binary: &Path) -> anyhow::Result<()> {
        self.signal(index, Signal::TERM);
        let ended = self.servers[index].process.take().context("it does not run")?.wait()?;
        ensure!(ended.success(), "server {index} ended with {ended}");
        self.servers[index].new_binary = Some(binary.to_owned());
        self.revive(index)
    }

    /// Kills all servers, and moves each to the address before its own, as a new allocation may.
    pub fn reallocate(&mut self) {
        let all = 0..self.servers.len();
        all.clone().for_each(|index| self.signal(index, Signal::KILL));
        all.clone().for_each(|index| self.kill(index));
        for index in all.clone().skip(1) {
            let [a, b] = self.servers.get_disjoint_mut([index - 1, index]).expect("they differ");
            swap(&mut a.data, &mut b.data);
            swap(&mut a.log, &mut b.log);
            swap(&mut a.machine, &mut b.machine);
        }
        self.network.links.send_modify(|links| {
            links.servers.values_mut().for_each(|index| *index = (*index + all.end - 1) % all.end)
        });
    }

    /// A client of one server, which makes each call once.
    pub fn client_of(&self, index: usize) -> Client {
        let client = self.client.at([self.servers[index].listen.to_string()]);
        client.expect("this address was accepted before").with_patience(Duration::ZERO)
    }

    /// How the server ended, if it has done so by itself since this was last asked.
    pub fn ended(&mut self, index: usize) -> Option<ExitStatus> {
        let status = self.servers[index].process.as_mut()?.try_wait().ok()??;
        self.servers[index].process = None;
        Some(status)
    }

    /// Also tells the relays who is who.
    pub fn status(&self) -> Option<ClusterStatus> {
        let client = self.client.with_patience(Duration::ZERO);
        let status: ClusterStatus = client.get("/v1/cluster", &()).ok()?;
        let index = |address| self.servers.iter().position(|it| &it.advertised == address);
        // One that is down may be listed at an address that another has taken.
        let known = status
            .servers
            .iter()
            .filter(|it| it.alive)
            .filter_map(|it| Some((it.id, index(&it.address)?)));
        self.network.links.send_modify(|links| links.servers.extend(known));
        Some(status)
    }

    /// Whether all servers are up, with three copies of everything.
    pub fn is_whole(&self) -> bool {
        self.status().is_some_and(|status| {
            status.under_replicated == 0
                && status.servers.len() == self.servers.len()
                && status.servers.iter().all(|server| server.alive && !server.draining)
        })
    }

    pub fn expect_whole(&self, history: &History, limit: Duration) -> bool {
        history.expect("every server is up and every copy made", limit, || self.is_whole())
    }

    pub fn raft_leader(&self) -> Option<usize> {
        let leader = self.status()?.leader?;
        self.network.links.borrow().servers.get(&leader).copied()
    }

    pub fn leads_a_job(&self, index: usize) -> bool {
        let mut metrics = Vec::new();
        let read = self.client_of(index).download("/metrics", &(), &mut metrics);
        let metrics = String::from_utf8_lossy(&metrics);
        let led = metrics.lines().find_map(|line| line.strip_prefix("ripplecast_jobs_led "));
        read.is_ok() && led.is_some_and(|count| count != "0")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for index in 0..self.servers.len() {
            self.kill(index);
            if self.own_disks {
                disk::unmount(&self.servers[index].data);
            }
        }
    }
}
