//! Real servers, each in a simulated process on a machine of its own, and what can befall them.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use ripplecast_api::Client;
use ripplecast_faults::{History, LIMIT};
use ripplecast_net::{Dialer, Lane, Release, Stream};
use ripplecast_server::{Config, Ended, Folder, Server};
use ripplecast_store::disk::SimDisk;

use crate::disk::{Disks, Pace, timed};
use crate::kernel::Process;
use crate::network::{self, Links, Socket};
use crate::{client, log};

/// Clients and newcomers know of so many servers.
pub const CONTACTS: usize = 5;

pub struct Machine {
    pub disks: Disks,
    /// The machines in its `--join`.
    pub joins: Range<usize>,
    /// What its server passes for, from its next start on.
    pub release: Release,
    pub pace: Pace,
    process: Option<Running>,
}

impl Machine {
    /// Differs for each start of its server.
    pub fn boot(&self) -> Option<u64> {
        Some(self.process.as_ref()?.server.get()?.control.boot())
    }
}

struct Running {
    process: Process,
    server: Arc<OnceLock<Arc<Server>>>,
    ended: Arc<OnceLock<Ended>>,
}

pub struct Cluster {
    pub machines: Vec<Machine>,
    pub client: Client,
    /// For servers that start from now on.
    pub settings: Settings,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Settings {
    pub servers: usize,
    pub threads: usize,
    /// Lowered, a few servers form several teams.
    pub team_size: Option<usize>,
    /// Lowered, several servers build a small trace.
    pub server_events: Option<u64>,
    /// Lowered, a small trace's slices take no proxy in a large cluster.
    pub pair_events: Option<u64>,
    /// Lowered, a small trace's build leaves its copies for later.
    pub large_build_events: Option<u64>,
    /// Lowered, a small trace has windows for many servers.
    pub window_rank_calls: Option<u64>,
    /// Lowered, a small trace is built forward.
    pub lead_in_ns: Option<i64>,
    /// Whether servers list their packs on a disk of its own, as in a real folder.
    pub has_rolls: bool,
    /// Whether each index is unloaded as soon as it can be.
    pub unloads: bool,
    /// Machines are dealt to so many zones in turn.
    pub zones: usize,
}

struct Port(usize);

impl Dialer for Port {
    fn dial(&self, address: &str, lane: Lane) -> BoxFuture<'static, std::io::Result<Stream>> {
        let connect = Socket::connect(self.0, network::machine_at(address), Some(lane));
        Box::pin(async { Ok(Box::new(connect.await?) as Stream) })
    }
}

impl Cluster {
    pub fn start(settings: Settings) -> Self {
        let config = client::config(0..settings.servers.min(CONTACTS));
        let client = Client::new(&config).expect("the addresses are valid");
        let mut cluster = Self { machines: Vec::new(), client, settings };
        cluster.grow(settings.servers);
        let founded = std::iter::repeat_with(|| {
            std::thread::sleep(Duration::from_millis(50));
            cluster.client.init()
        });
        founded.take(100).find(Result::is_ok).expect("empty servers found a cluster").ok();
        cluster
    }

    pub fn all(&self) -> Range<usize> {
        0..self.machines.len()
    }

    pub fn grow(&mut self, count: usize) {
        (0..count).for_each(|_| _ = self.add(Disks::empty(), self.contacts()));
    }

    pub fn contacts(&self) -> Range<usize> {
        0..self.settings.servers.min(CONTACTS)
    }

    /// Does for the servers that have taken a new identity what `serve` does.
    pub fn restart_renewed(&mut self) {
        for index in self.all() {
            if self.ended(index) == Some(&Ended::Renewed) {
                self.kill(index);
                self.revive(index);
            }
        }
    }

    /// Starts a server on a new machine that has these disks.
    pub fn add(&mut self, disks: Disks, joins: Range<usize>) -> usize {
        let (index, pace) = (self.machines.len(), Pace::default());
        let machine = Machine { disks, joins, release: Release::this(), pace, process: None };
        self.machines.push(machine);
        self.revive(index);
        index
    }

    /// Starts the server unless it runs.
    pub fn revive(&mut self, index: usize) {
        let Settings { threads, team_size, server_events, window_rank_calls, has_rolls, .. } =
            self.settings;
        let machine = &mut self.machines[index];
        if machine.process.is_some() {
            return;
        }
        let contacts = machine.joins.clone().filter(|&other| other != index);
        let defaults =
            Config::new(format!("/nonexistent/ripplecast-{index}"), network::address(index));
        let config = Config {
            join: contacts.map(network::address).collect(),
            machine: Some(format!("m{index}")),
            zone: index.checked_rem(self.settings.zones).map(|zone| format!("z{zone}")),
            threads,
            memory_bytes: 4 << 30,
            team_size: team_size.unwrap_or(defaults.team_size),
            server_events: server_events.unwrap_or(defaults.server_events),
            window_rank_calls,
            pair_events: self.settings.pair_events.unwrap_or(defaults.pair_events),
            large_build_events: (self.settings.large_build_events)
                .unwrap_or(defaults.large_build_events),
            lead_in_ns: self.settings.lead_in_ns,
            unloads_eagerly: self.settings.unloads || defaults.unloads_eagerly,
            delay: Duration::ZERO,
            release: machine.release,
            ..defaults
        };
        let roll = has_rolls.then(|| {
            timed(machine.disks.roll.get_or_insert_with(|| SimDisk::new(0)), &machine.pace)
        });
        let folder =
            Folder::on_disks(&config.data, machine.disks.timed(&machine.pace)).with_roll(roll);
        let (server, ended) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
        let (started, how) = (server.clone(), ended.clone());
        let process = Process::spawn(move || {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_time().build().expect("it needs nothing of the system");
            runtime.block_on(async {
                how.set(match Server::start_on(config, folder, Port(index)) {
                    Ok(server) => serve(index, started.get_or_init(|| server)).await,
                    Err(error) => Ended::Failed(error),
                })
                .ok();
                network::close_all(index);
                Process::current().kill();
                std::future::pending::<()>().await;
            });
        });
        log::name(process, index);
        machine.process = Some(Running { process, server, ended });
    }

    /// As `serve` does when it is asked to stop.
    pub fn stop(&mut self, index: usize) {
        if let Some(server) = self.server(index) {
            let ((left, has_left), own) = (std::sync::mpsc::channel(), server.clone());
            server.spawn(async move {
                own.leave().await;
                left.send(()).ok();
            });
            has_left.recv().expect("the server runs");
        }
        self.kill(index);
    }

    /// What was written stays, synced or not.
    pub fn kill(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if let Some(running) = machine.process.take() {
            running.process.kill();
            std::mem::forget(running);
        }
        network::close_all(index);
        machine.disks = machine.disks.map(SimDisk::restart);
    }

    /// The machine falls silent until [`Self::heal`], and loses what it had not synced.
    pub fn cut_power(&mut self, index: usize) {
        network::change_links(|links| _ = links.off.insert(index));
        self.kill(index);
        self.machines[index].disks = self.machines[index].disks.map(SimDisk::power_loss);
    }

    pub fn pause(&self, index: usize) {
        self.machines[index].process.as_ref().inspect(|running| running.process.pause());
    }

    pub fn slow_disk(&self, index: usize) {
        self.machines[index].pace.is_slow.store(true, Relaxed);
    }

    /// Undoes every fault but a server's death.
    pub fn heal(&self) {
        network::change_links(|links| *links = Links::default());
        for machine in &self.machines {
            machine.pace.is_slow.store(false, Relaxed);
            machine.pace.is_frozen.store(false, Relaxed);
            machine.disks.set_full(false);
            machine.disks.control.set_capacity(1 << 40);
            machine.process.as_ref().inspect(|running| running.process.resume());
        }
    }

    /// How the server ended, if it did so by itself.
    pub fn ended(&self, index: usize) -> Option<&Ended> {
        self.machines[index].process.as_ref()?.ended.get()
    }

    /// For aiming faults. Only clients' calls are judged.
    pub fn server(&self, index: usize) -> Option<&Arc<Server>> {
        self.machines[index].process.as_ref()?.server.get()
    }

    pub fn raft_leader(&self) -> Option<usize> {
        let term = |index| {
            let server = self.server(index)?;
            let (_, term) = server.control.leader().filter(|lead| lead.0 == server.id)?;
            Some((term, index))
        };
        self.all().filter_map(term).max().map(|(_, index)| index)
    }

    pub fn job_leaders(&self) -> Vec<usize> {
        let leads = |server: &Arc<Server>| {
            server.control.catalogue().jobs.values().any(|job| job.leader == Some(server.id))
        };
        self.all().filter(|&index| self.server(index).is_some_and(leads)).collect()
    }

    /// Waits until all servers are up, with three copies of everything.
    pub fn expect_whole(&self, history: &History) -> bool {
        let client = self.client.with_patience(Duration::ZERO);
        history.expect("every server is up and every copy made", LIMIT, || {
            std::thread::sleep(Duration::from_millis(200 + self.machines.len() as u64));
            client.get("/v1/cluster", &()).is_ok_and(|status: ripplecast_api::ClusterStatus| {
                status.under_replicated == 0
                    && status.servers.len() == self.machines.len()
                    && status.servers.iter().all(|server| server.alive && !server.draining)
            })
        })
    }
}

async fn serve(index: usize, server: &Arc<Server>) -> Ended {
    let (net, take_client) = (server.net.clone(), server.client_handler());
    network::listen(index, move |socket, lane| match lane {
        None => take_client(Box::new(socket), true),
        Some(lane) => {
            let own = net.clone();
            // Connections end in errors by design here.
            net.spawn(lane, async move { _ = own.serve(Box::new(socket), lane).await });
        }
    });
    server.ended().await
}
