//! Production servers on a faulty network and faulty disks, with a check on every copy they hold.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_common::{ApiError, RunState, Timestamp, TraceId};
use ripplecast_control::*;
use ripplecast_net::memory::{Dice, MemoryNetwork};
use ripplecast_net::{Lane, Net};
use ripplecast_store::Store;
use ripplecast_store::disk::{Disk, DiskFile, SimDisk, Space};
use tokio::time::{Instant, sleep, timeout};

pub const STEPS: u8 = 3;
const VOLUME: &str = "/data";

pub fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

static HOOK: std::sync::Once = std::sync::Once::new();
thread_local! {
    /// Tokio would hide the panic of a task that nobody waits for.
    static PANICKED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

pub fn on_virtual_clock<T>(seed: u64, test: impl Future<Output = T>) -> T {
    if let Ok(filter) = std::env::var("RUST_LOG") {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().try_init().ok();
    }
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // Tokio wakes a channel's waiters in a random order, which only this fixes.
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let _ = seed;
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICKED.set(true);
            report(panic);
        }));
    });
    let result = builder.enable_time().start_paused(true).build().unwrap().block_on(test);
    assert!(!PANICKED.take(), "a task panicked");
    result
}

struct Slow(SimDisk, Box<dyn Fn() -> u64 + Send + Sync>);

impl Disk for Slow {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn birth(&self, name: &str) -> io::Result<u64> {
        self.0.birth(name)
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.0.create(name)
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.0.open(name)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
    fn overwrite(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.overwrite(name, offset, bytes)
    }
    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
    fn simulated_delay(&self) -> Option<Duration> {
        Some(self.0.simulated_delay()? + ms(self.1()))
    }
}

struct Slot {
    machine: usize,
    disk: SimDisk,
    /// What outlives its process until the machine reboots. None if it keeps no witness.
    memory: Option<SimDisk>,
    running: Option<(Control, Net)>,
    folder: usize,
    mount: &'static str,
    /// The disk of its store, if servers have one.
    packs: Option<SimDisk>,
    store: Option<Store>,
}

pub struct World {
    pub network: MemoryNetwork,
    pub dice: Dice,
    /// Added to every write of every disk.
    pub disk_delay_ms: Arc<AtomicU64>,
    /// The same for some servers.
    pub slow_disks_ms: Arc<Mutex<BTreeMap<usize, u64>>>,
    /// The zones of the servers that start from now on.
    pub zones: Mutex<BTreeMap<usize, usize>>,
    /// Whether the server at the first address is given others to join, too.
    pub all_join: AtomicBool,
    /// Whether servers are started with `--alone`.
    pub alone: AtomicBool,
    /// By how much some servers' clocks are wrong.
    pub clock_errors_ms: Arc<Mutex<BTreeMap<usize, i64>>>,
    /// The memory of the servers that start from now on.
    pub memory_bytes: AtomicU64,
    begun: Instant,
    /// Addresses that some servers are given to join instead.
    joins: Mutex<BTreeMap<usize, Option<usize>>>,
    slots: Mutex<Vec<Slot>>,
    /// The first copy seen of each version, in each cluster.
    versions: Mutex<BTreeMap<(u64, ClusterId), Arc<Catalogue>>>,
    violations: Mutex<Vec<String>>,
    snapshot_every: u64,
}

pub fn address(index: usize) -> String {
    format!("server-{index}")
}

impl World {
    /// Starts a server on each of these machines, and waits for them.
    pub async fn new(seed: u64, machines: &[usize]) -> Arc<Self> {
        Self::build(seed, machines, false).await
    }

    /// So many servers, each with a store and on a machine of its own.
    pub async fn with_stores(seed: u64, servers: usize) -> Arc<Self> {
        Self::build(seed, &Vec::from_iter(0..servers), true).await
    }

    async fn build(seed: u64, machines: &[usize], stores: bool) -> Arc<Self> {
        let dice = Dice::new(seed);
        let slot = |(folder, &machine)| Slot {
            machine,
            disk: SimDisk::new(dice.roll()),
            memory: None,
            running: None,
            folder,
            mount: VOLUME,
            packs: stores.then(|| SimDisk::new(dice.roll())),
            store: None,
        };
        let world = Arc::new(Self {
            network: MemoryNetwork::new(dice.roll()),
            slots: Mutex::new(machines.iter().enumerate().map(slot).collect()),
            disk_delay_ms: Arc::default(),
            slow_disks_ms: Arc::default(),
            zones: Mutex::default(),
            all_join: false.into(),
            alone: false.into(),
            clock_errors_ms: Arc::default(),
            memory_bytes: (1 << 30).into(),
            begun: Instant::now(),
            joins: Mutex::default(),
            versions: Mutex::default(),
            violations: Mutex::default(),
            snapshot_every: [8, 40, 500][dice.below(3) as usize],
            dice,
        });
        world.network.set_max_delay_ms(2);
        world.start_all();
        world.init(0..world.size().min(64)).await.unwrap();
        world.settle().await;
        world
    }

    pub fn size(&self) -> usize {
        self.slots.lock().len()
    }

    pub fn clock(&self, index: usize) -> Clock {
        let (errors_ms, begun) = (self.clock_errors_ms.clone(), self.begun);
        Clock(Arc::new(move || {
            let error_ms = errors_ms.lock().get(&index).copied().unwrap_or(0);
            Timestamp::from_unix_ms((1_800_000_000_000 + error_ms) as u64).after(begun.elapsed())
        }))
    }

    pub fn any(&self) -> usize {
        self.dice.below(self.size() as u64) as usize
    }

    pub fn get(&self, index: usize) -> Option<Control> {
        self.slots.lock()[index].running.as_ref().map(|(control, _)| control.clone())
    }

    pub fn sent_bytes(&self, index: usize) -> u64 {
        self.slots.lock()[index].running.as_ref().unwrap().1.traffic().sent_bytes.load(Relaxed)
    }

    pub fn disk(&self, index: usize) -> SimDisk {
        self.slots.lock()[index].disk.clone()
    }

    pub fn packs(&self, index: usize) -> SimDisk {
        self.slots.lock()[index].packs.clone().unwrap()
    }

    pub fn index_of(&self, id: ripplecast_trace::ServerId) -> Option<usize> {
        (0..self.size()).find(|&index| self.get(index).is_some_and(|control| control.id() == id))
    }

    pub fn leader(&self) -> Option<usize> {
        let heard = (0..self.size()).filter_map(|index| self.get(index)?.leader());
        self.index_of(heard.max_by_key(|&(id, term)| (term, id))?.0)
    }

    /// The newest catalogue that any server has held.
    pub fn newest(&self) -> Arc<Catalogue> {
        self.versions.lock().values().next_back().cloned().unwrap_or_default()
    }

    pub fn violation(&self, what: String) {
        self.violations.lock().push(what);
    }

    /// For a test that has made one server fail on purpose.
    pub fn excuse_one_failure(&self) {
        let violations = std::mem::take(&mut *self.violations.lock());
        assert!(matches!(&violations[..], [only] if only.contains(" failed: ")), "{violations:?}");
    }

    pub fn check(&self) {
        let violations = self.violations.lock().clone();
        assert!(violations.is_empty(), "{}", violations[0]);
    }

    pub fn start_all(self: &Arc<Self>) {
        (0..self.size()).for_each(|index| self.start(index));
    }

    /// Starts a server with the command line that it first had, unless it is running.
    pub fn start(self: &Arc<Self>, index: usize) {
        let size = self.size();
        let mut slots = self.slots.lock();
        let slot = &mut slots[index];
        if slot.running.is_some() {
            return;
        }
        let name = format!("/data/{}", slot.folder);
        let identity = Identity::load(&slot.disk, &name, None, self.dice.roll()).unwrap();
        let memory_bytes = self.memory_bytes.load(Relaxed);
        let profile = Profile {
            id: identity.id,
            boot: self.dice.roll(),
            address: address(index),
            machine: format!("machine-{}", slot.machine),
            home: name,
            cores: 1,
            memory_bytes,
        };
        let settings = Settings {
            profile,
            join: if let Some(&other) = self.joins.lock().get(&index) {
                other.map(address).into_iter().collect()
            } else if index == 0 && !self.all_join.load(Relaxed) {
                Vec::new()
            } else {
                vec![address(0), address((index + 1) % size)]
            },
            is_alone: self.alone.load(Relaxed),
            mount: slot.mount.into(),
            zone: self.zones.lock().get(&index).map(|zone| format!("zone-{zone}")),
            entropy: self.dice.roll().into(),
            snapshot_every: self.snapshot_every,
            clock: self.clock(index),
            witness: slot.memory.clone().map(|memory| WitnessFile {
                memory: Arc::new(memory),
                name: "witness".into(),
                place: Vec::new(),
            }),
            ..Settings::default()
        };
        let net = self.network.attach(identity.id, &address(index));
        let (all, some) = (self.disk_delay_ms.clone(), self.slow_disks_ms.clone());
        let delay_ms = move || all.load(Relaxed) + some.lock().get(&index).unwrap_or(&0);
        let control = Control::start(
            net.clone(),
            Arc::new(Slow(slot.disk.clone(), Box::new(delay_ms))),
            identity,
            settings,
        )
        .unwrap();
        slot.store = slot.packs.as_mut().map(|packs| {
            *packs = packs.restart();
            let (packs, cache) = (Arc::new(packs.clone()), Arc::new(SimDisk::new(0)));
            let store = Store::open(packs, cache, net.clone(), Default::default()).unwrap();
            control.govern(&store);
            let (control, opening) = (control.clone(), net.clone());
            net.spawn(Lane::Fast, async move {
                control.ready().await;
                opening.open();
            });
            store
        });
        let world = self.clone();
        control.lead_jobs(move |attempt| work(attempt, world.dice.roll(), memory_bytes));
        net.spawn(Lane::Fast, self.clone().observe(index, control.clone()));
        slot.running = Some((control, net));
    }

    /// Kills a server, and gives it the disk that `then` makes of its own.
    pub fn kill(&self, index: usize, then: impl FnOnce(&SimDisk) -> SimDisk) {
        self.network.detach(&address(index));
        let slot = &mut self.slots.lock()[index];
        (slot.disk, slot.store) = (then(&slot.disk), None);
        if let Some((control, _)) = slot.running.take() {
            tokio::spawn(async move { control.stop().await });
        }
    }

    /// Gives a machine an empty memory, in which its server's next start keeps a witness.
    pub fn reboot(&self, index: usize) {
        self.slots.lock()[index].memory = Some(SimDisk::new(0));
    }

    /// Stops a server, and puts a copy of a backup in the place of its folder.
    pub fn restore(&self, index: usize, backup: &SimDisk) {
        self.kill(index, |_| backup.copy());
    }

    /// Has a server's next start find its folder on the file system that is mounted here.
    pub fn mount(&self, index: usize, mount: &'static str) {
        self.slots.lock()[index].mount = mount;
    }

    pub async fn init(
        &self,
        servers: impl IntoIterator<Item = usize>,
    ) -> Result<Founded, ApiError> {
        let (called, plan) = self.plan(servers);
        called.init(plan).await
    }

    pub async fn recover(
        &self,
        servers: impl IntoIterator<Item = usize>,
    ) -> Result<Founded, ApiError> {
        let (called, plan) = self.plan(servers);
        called.recover(plan).await
    }

    fn plan(&self, servers: impl IntoIterator<Item = usize>) -> (Control, Plan) {
        let servers = Vec::from_iter(servers);
        let addresses = servers.iter().copied().map(address).collect();
        (self.get(servers[0]).unwrap(), Plan { addresses, ..Plan::default() })
    }

    /// Stops a server, and empties both of its disks.
    pub fn wipe(&self, index: usize) {
        self.kill(index, |_| SimDisk::new(0));
        self.slots.lock()[index].packs = Some(SimDisk::new(0));
    }

    /// Gives each stopped server the address of the one that is `by` places before it.
    pub fn rotate_addresses(&self, by: usize) {
        self.slots.lock().rotate_left(by);
    }

    /// Adds a stopped server whose machine and folder have the same names as another's.
    pub fn add_twin_of(&self, index: usize) -> usize {
        let mut slots = self.slots.lock();
        let Slot { machine, folder, .. } = slots[index];
        let disk = SimDisk::new(self.dice.roll());
        slots.push(Slot {
            machine,
            folder,
            mount: VOLUME,
            disk,
            memory: None,
            running: None,
            packs: None,
            store: None,
        });
        slots.len() - 1
    }

    /// Adds a stopped server on a machine of its own, under a name of its own, with this disk.
    pub fn add_copy(&self, disk: SimDisk) -> usize {
        let mut slots = self.slots.lock();
        let (machine, folder) = (slots.len(), slots.len());
        slots.push(Slot {
            machine,
            folder,
            mount: VOLUME,
            disk,
            memory: None,
            running: None,
            packs: None,
            store: None,
        });
        slots.len() - 1
    }

    pub fn swap_addresses(&self, one: usize, other: usize) {
        self.slots.lock().swap(one, other);
    }

    pub fn join_at(&self, index: usize, other: Option<usize>) {
        self.joins.lock().insert(index, other);
    }

    /// Lets catalogues differ from those seen so far, as they may after most devices were rolled back.
    pub fn forget_history(&self) {
        self.versions.lock().clear();
        self.violations.lock().clear();
    }

    /// Starts more servers with stores, each on a machine of its own.
    pub fn grow(self: &Arc<Self>, size: usize) {
        for index in self.size()..size {
            let [disk, packs] = [(); 2].map(|()| SimDisk::new(self.dice.roll()));
            let (machine, folder, packs) = (index, index, Some(packs));
            self.slots.lock().push(Slot {
                machine,
                folder,
                mount: VOLUME,
                disk,
                memory: None,
                running: None,
                packs,
                store: None,
            });
        }
        self.start_all();
    }

    pub fn net(&self, index: usize) -> Net {
        self.slots.lock()[index].running.as_ref().expect("it runs").1.clone()
    }

    pub fn store(&self, index: usize) -> Option<Store> {
        self.slots.lock()[index].store.clone()
    }

    pub fn isolate(&self, index: usize) {
        for other in 0..self.size() {
            self.network.cut(&address(index), &address(other));
            self.network.cut(&address(other), &address(index));
        }
    }

    async fn observe(self: Arc<Self>, index: usize, control: Control) {
        let copies = control.until(|copy| {
            let key = (copy.version, control.cluster()?);
            let first = self.versions.lock().entry(key).or_insert(copy.clone()).clone();
            if first != *copy {
                self.violation(format!("two catalogues have version {}", copy.version));
            }
            for run in copy.runs.values().filter(|run| run.state == RunState::Published) {
                if run.result != result_of(run.attempt) {
                    self.violation(format!("a stale attempt published {}", run.id));
                }
            }
            None::<()>
        });
        tokio::select! {
            biased;
            () = copies => {}
            ended = control.ended() => match ended {
                // The simulated disk may fail under a server that is saving its first identity.
                Ended::Failed(error) if !error.cause.contains("simulated disk") => {
                    self.violation(format!("server {index} failed: {error}"));
                }
                Ended::Renewed => _ = tokio::spawn(self.start_again(index)),
                _ => {}
            }
        }
    }

    fn start_again(self: Arc<Self>, index: usize) -> futures::future::BoxFuture<'static, ()> {
        Box::pin(async move {
            self.kill(index, SimDisk::restart);
            self.start(index);
        })
    }

    /// Whether all that run are ready and alive, with every voter in place and no job left.
    pub async fn is_settled(&self) -> bool {
        let running: Vec<_> = (0..self.size()).filter_map(|index| self.get(index)).collect();
        if running.is_empty() || !running.iter().all(Control::is_ready) {
            return false;
        }
        let Ok(catalogue) = running[running.len() - 1].read().await else { return false };
        running
            .iter()
            .all(|control| catalogue.is_alive(control.id()) && control.catalogue() == catalogue)
            && catalogue.workers().count() == running.len()
            && catalogue.voters.iter().all(|voter| catalogue.members.contains_key(voter))
            && catalogue.missing_voters() == 0
            && catalogue.jobs.is_empty()
    }

    pub async fn settle(&self) {
        let settled = async {
            while !self.is_settled().await {
                self.check();
                sleep(ms(200)).await;
            }
        };
        if timeout(ms(120_000), settled).await.is_err() {
            let states = (0..self.size()).filter_map(|index| self.get(index)).map(|control| {
                (control.id(), control.check_ready(), control.leader(), control.catalogue().version)
            });
            let Catalogue { members, voters, jobs, .. } = &*self.newest();
            let members: Vec<_> = members.values().map(|m| (m.id, m.alive, m.draining)).collect();
            panic!(
                "no recovery: {:?}\n{members:?}\n{voters:?}\n{jobs:?}",
                states.collect::<Vec<_>>()
            );
        }
        self.check();
    }
}

fn result_of(attempt: u32) -> Bytes {
    attempt.to_le_bytes().to_vec().into()
}

/// A job that saves after each step, and whose result names the attempt that ended it.
async fn work(attempt: Attempt, seed: u64, memory_bytes: u64) -> Result<Finished, ApiError> {
    if attempt.job.needs.memory_bytes > memory_bytes {
        return Err(ApiError::unavailable("waiting for a server that has enough memory"));
    }
    let dice = Dice::new(seed);
    for step in attempt.job.saved.first().copied().unwrap_or(0)..STEPS {
        sleep(ms(dice.below(500))).await;
        if dice.below(20) == 0 {
            return Err(ApiError::unavailable("a worker was lost"));
        }
        attempt.save(vec![step + 1].into()).await?;
    }
    sleep(ms(500 + dice.below(2000))).await;
    Ok(Finished { result: result_of(attempt.fence.attempt), then: Some(Submission::default()) })
}

pub fn create(name: &str) -> Command {
    let header = Default::default();
    Command::CreateTrace { by: Caller::admin(), name: name.into(), header }
}

pub fn seal(trace: TraceId) -> Command {
    let (seal, stored_bytes, needs) = Default::default();
    Command::SealTrace { by: Caller::admin(), trace, seal, stored_bytes, needs }
}
