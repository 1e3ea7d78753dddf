//! A cluster of real stores on simulated disks and a simulated network.
//!
//! The membership stands in for the catalogue: it has one history, which each server hears late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_net::memory::{Dice, MemoryNetwork};
use ripplecast_net::{Lane, Net};
use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_store::{
    Era, Lapse, Member, Membership, Moment, Owner, Relabelling, Settings, Standing, Store,
    StoreError, Upload,
};
use ripplecast_trace::ServerId;
use tokio::time::sleep;

pub struct Slot {
    pub machine: u64,
    pub disk: SimDisk,
    roll: Option<SimDisk>,
    pub running: Option<(Net, Store)>,
    pub standing: Standing,
    /// None until its latest change has been announced.
    changed: Option<Moment>,
    relabelled: Option<Relabelling>,
}

/// The latest epoch, and what has been noted in which.
type Lapses = (u64, BTreeMap<(Lapse, ServerId), u64>);

pub struct World {
    pub dice: Dice,
    pub network: MemoryNetwork,
    pub slots: Mutex<BTreeMap<u64, Slot>>,
    pub deleted: Arc<Mutex<BTreeSet<Owner>>>,
    pub max_lag_ms: Mutex<u64>,
    has_rolls: bool,
    settings: Settings,
    eras: Mutex<Arc<[Era]>>,
    counters: Mutex<(u64, u64)>,
    /// Traces with higher ids have met no change of membership.
    last_trace: Mutex<u64>,
    last_removal: Mutex<Option<Moment>>,
    lapses: Arc<Mutex<Lapses>>,
    lost_machines: Mutex<BTreeMap<String, Moment>>,
    pub has_unmarked_repeats: Mutex<bool>,
}

pub fn simulate<T>(work: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    // Tokio wakes a channel's waiters in a random order, which only this fixes.
    #[cfg(tokio_unstable)]
    runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(&[]));
    runtime.enable_time().start_paused(true).build().unwrap().block_on(work)
}

pub async fn pause_ms(ms: u64) {
    sleep(Duration::from_millis(ms)).await;
}

impl World {
    /// Starts one server on each of `machines`.
    pub async fn start(seed: u64, machines: &[u64]) -> Arc<Self> {
        Self::start_with(seed, machines, false).await
    }

    /// With `has_rolls`, each lists its packs on a second disk, which no fault touches.
    pub async fn start_with(seed: u64, machines: &[u64], has_rolls: bool) -> Arc<Self> {
        Self::start_as(seed, machines, has_rolls, Settings::default()).await
    }

    /// They have rolls, and unload each index as soon as they can.
    pub async fn start_unloading(seed: u64, machines: &[u64]) -> Arc<Self> {
        Self::start_as(
            seed,
            machines,
            true,
            Settings { index_bytes: 0, idle_sweeps: 0, ..Settings::default() },
        )
        .await
    }

    /// They have rolls, and room for the index of about a thousand chunks.
    pub async fn start_spilling(seed: u64, machines: &[u64]) -> Arc<Self> {
        let settings = Settings { index_bytes: 110_000, ..Settings::default() };
        Self::start_as(seed, machines, true, settings).await
    }

    async fn start_as(
        seed: u64,
        machines: &[u64],
        has_rolls: bool,
        settings: Settings,
    ) -> Arc<Self> {
        let world = Arc::new(Self {
            dice: Dice::new(seed),
            network: MemoryNetwork::new(!seed),
            slots: Mutex::default(),
            deleted: Arc::default(),
            max_lag_ms: Mutex::new(0),
            has_rolls,
            settings,
            eras: Mutex::default(),
            counters: Mutex::default(),
            last_trace: Mutex::default(),
            lapses: Arc::default(),
            lost_machines: Mutex::default(),
            has_unmarked_repeats: Mutex::default(),
            last_removal: Mutex::new(Some(Moment::default())),
        });
        machines.iter().for_each(|&machine| _ = world.join(machine));
        pause_ms(10).await;
        *world.last_trace.lock() = u64::MAX;
        world
    }

    /// Adds a server with an empty disk.
    pub fn join(&self, machine: u64) -> u64 {
        let id = {
            let (last_id, _) = &mut *self.counters.lock();
            *last_id += 1;
            *last_id
        };
        let (disk, roll) =
            (SimDisk::new(self.dice.roll()), self.has_rolls.then(|| SimDisk::new(0)));
        let (running, changed, relabelled) = (None, None, None);
        let slot =
            Slot { machine, disk, roll, running, standing: Standing::Up, changed, relabelled };
        self.slots.lock().insert(id, slot);
        self.boot(id);
        id
    }

    /// Starts a server's process, unless it is running.
    pub fn boot(&self, id: u64) {
        let mut slots = self.slots.lock();
        let Some(slot) = slots.get_mut(&id).filter(|slot| slot.running.is_none()) else { return };
        slot.disk = slot.disk.restart();
        let net = self.network.attach(ServerId(id), &id.to_string());
        (1..64).for_each(|peer: u64| net.set_address(ServerId(peer), &peer.to_string()));
        let settings = Settings { admitted_bytes: 64 << 10, ..self.settings.clone() };
        let (disk, cache) = (Arc::new(slot.disk.clone()), Arc::new(SimDisk::new(0)));
        let roll = slot.roll.clone().map(|roll| Arc::new(roll) as _);
        let store =
            Store::open_with_roll(disk.clone(), cache, roll, Some(disk), net.clone(), settings)
                .unwrap();
        let deleted = self.deleted.clone();
        store.free_when(move |owner| deleted.lock().contains(&owner));
        let lapses = self.lapses.clone();
        store.note_lapses_with(move |note| {
            let (epoch, noted) = &mut *lapses.lock();
            noted.insert((note.lapse, note.server), *epoch);
            Box::pin(std::future::ready(Ok(Moment { epoch: *epoch, last_trace: u64::MAX })))
        });
        let lapses = self.lapses.clone();
        store.confirm_epoch_with(move || Box::pin(std::future::ready(Ok(lapses.lock().0))));
        net.open();
        (slot.running, slot.changed) = (Some((net, store)), None);
        if slot.standing == Standing::Down {
            slot.standing = Standing::Up;
        }
        drop(slots);
        self.announce();
    }

    /// Ends a server's process. `after` makes of its disk what the next one finds.
    pub fn crash(&self, id: u64, after: impl FnOnce(&SimDisk) -> SimDisk) {
        self.network.detach(&id.to_string());
        if let Some(slot) = self.slots.lock().get_mut(&id) {
            slot.running = None;
            let next = slot.disk.restart();
            slot.disk = after(&next);
        }
    }

    /// Restarts a server under another machine's name.
    pub fn relabel(&self, id: u64, machine: u64) {
        self.crash(id, SimDisk::clone);
        let when = Moment { epoch: self.counters.lock().1 + 1, last_trace: u64::MAX };
        let relabelled = Some(Relabelling { when, is_counted: false });
        self.slots
            .lock()
            .entry(id)
            .and_modify(|it| (it.machine, it.relabelled) = (machine, relabelled));
        self.boot(id);
    }

    /// Does what the catalogue does after a complete count.
    pub fn count_relabelled(&self) {
        let mut slots = self.slots.lock();
        slots.values_mut().flat_map(|it| &mut it.relabelled).for_each(|it| it.is_counted = true);
        drop(slots);
        self.announce();
    }

    pub fn forget_roll(&self, id: u64) {
        self.slots.lock().entry(id).and_modify(|slot| slot.roll = Some(SimDisk::new(0)));
    }

    pub fn remove(&self, id: u64) {
        self.crash(id, SimDisk::clone);
        if let Some(slot) =
            self.slots.lock().remove(&id).filter(|it| it.standing != Standing::Draining)
        {
            let now = Moment { epoch: 0, last_trace: u64::MAX };
            self.lost_machines.lock().insert(slot.machine.to_string(), now);
        }
        *self.last_removal.lock() = None;
        self.announce();
    }

    pub fn set_standing(&self, id: u64, standing: Standing) {
        self.slots
            .lock()
            .entry(id)
            .and_modify(|slot| (slot.standing, slot.changed) = (standing, None));
        self.announce();
    }

    /// Puts all owners but the first trace and the first run on these copysets.
    pub fn use_copysets(&self, sets: &[[u64; 3]]) {
        let sets = sets.iter().map(|set| set.map(ServerId)).collect();
        *self.eras.lock() = [Era { sets, ..Era::default() }].into();
        self.announce();
    }

    /// Has a running server count, and withdraws earlier epochs' notes as the catalogue would.
    pub async fn withdraw_thin(&self) {
        let health = self.call(|store| async move { Ok(store.health().await) }).await;
        let mut lapses = self.lapses.lock();
        let (epoch, noted) = &mut *lapses;
        if health.is_ok_and(|it| it.is_threefold && it.epoch == *epoch) {
            noted.retain(|(lapse, _), since| *lapse != Lapse::Thin || since == epoch);
            drop(lapses);
            self.announce();
        }
    }

    fn announce(&self) {
        let epoch = {
            let (_, epoch) = &mut *self.counters.lock();
            *epoch += 1;
            *epoch
        };
        let (mut slots, now) =
            (self.slots.lock(), Moment { epoch, last_trace: *self.last_trace.lock() });
        self.lapses.lock().0 = epoch;
        let last = |lapse, id| match self.lapses.lock().1.contains_key(&(lapse, ServerId(id))) {
            true => now,
            false => Moment::default(),
        };
        let member = |(&id, slot): (&u64, &mut Slot)| Member {
            id: ServerId(id),
            machine: slot.machine.to_string(),
            standing: slot.standing,
            changed: *slot.changed.get_or_insert(now),
            struck: last(Lapse::Struck, id),
            thin: last(Lapse::Thin, id),
            may_be_old: true,
            relabelled: slot.relabelled,
        };
        let membership = Arc::new(Membership {
            epoch,
            members: slots.iter_mut().map(member).collect(),
            eras: self.eras.lock().clone(),
            blocks_after: None,
            last_removal: *self.last_removal.lock().get_or_insert(now),
            lost_machines: self.lost_machines.lock().clone(),
            has_unmarked_repeats: *self.has_unmarked_repeats.lock(),
        });
        for (net, store) in slots.values().filter_map(|slot| slot.running.clone()) {
            let (membership, lag_ms) =
                (membership.clone(), self.dice.below(*self.max_lag_ms.lock() + 1));
            net.spawn(Lane::Fast, async move {
                pause_ms(lag_ms).await;
                store.set_members(&membership);
            });
        }
    }

    pub fn ids(&self, wanted: impl Fn(&Slot) -> bool) -> Vec<u64> {
        self.slots.lock().iter().filter(|(_, slot)| wanted(slot)).map(|(id, _)| *id).collect()
    }

    pub fn pick<T: Clone>(&self, items: &[T]) -> Option<T> {
        items.get(self.dice.below(items.len().max(1) as u64) as usize).cloned()
    }

    pub fn disk(&self, id: u64) -> SimDisk {
        self.slots.lock()[&id].disk.clone()
    }

    pub fn store(&self, id: u64) -> Store {
        self.slots.lock()[&id].running.clone().unwrap().1
    }

    pub fn stores(&self) -> Vec<Store> {
        self.slots.lock().values().filter_map(|slot| Some(slot.running.clone()?.1)).collect()
    }

    /// Runs a client's call inside a random server, so that it dies with it.
    pub async fn call<T: Send + 'static, F>(
        &self,
        call: impl FnOnce(Store) -> F,
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let gone = || StoreError::Unavailable("the server is gone".into());
        let running: Vec<_> =
            self.slots.lock().values().filter_map(|s| s.running.clone()).collect();
        let (net, store) = self.pick(&running).ok_or_else(gone)?;
        let ((reply, outcome), work) = (tokio::sync::oneshot::channel(), call(store));
        net.spawn(Lane::Fast, async move { _ = reply.send(work.await) });
        outcome.await.map_err(|_| gone())?
    }

    pub async fn upload(&self, owner: Owner, ranks: u32, upload: Upload) -> Result<(), StoreError> {
        self.call(|store| async move {
            let admission = store.admit(8 << 10).await?;
            let touched: Vec<_> = upload.chunks.iter().map(|chunk| chunk.rank).collect();
            store
                .unless_cut_off(owner, touched, store.upload(owner, ranks, upload, admission))
                .await
                .map(drop)
        })
        .await
    }

    /// Waits until the count of missing copies is zero, for at most the promised two minutes.
    pub async fn repaired(&self) {
        let wait = async {
            let health = || self.call(|store| async move { Ok(store.health().await) });
            while health().await.unwrap().under_replicated > 0 {
                pause_ms(300).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), wait).await.expect("repair finishes");
        // As in the catalogue, this begins an epoch.
        if !std::mem::take(&mut *self.lost_machines.lock()).is_empty() {
            self.announce();
        }
    }

    /// What each machine's disks would hold if its power failed now. It asks no store.
    pub fn survivors(&self) -> Survivors {
        let mut machines = BTreeMap::<u64, Vec<u8>>::new();
        for slot in self.slots.lock().values() {
            let disk = slot.disk.snapshot().power_loss();
            for name in disk.list().unwrap() {
                let file = disk.open(&name).unwrap();
                let bytes = file.read_at(0, file.size_bytes().unwrap() as usize).unwrap();
                machines.entry(slot.machine).or_default().extend(bytes);
            }
        }
        Survivors(machines.into_values().collect())
    }
}

/// Each server is on a machine of its own, and has just restarted.
pub fn membership(epoch: u64, standings: impl IntoIterator<Item = (u64, Standing)>) -> Membership {
    let changed = Moment { epoch, last_trace: u64::MAX };
    let member = |(id, standing)| Member {
        id: ServerId(id),
        machine: format!("{id}"),
        standing,
        changed,
        struck: changed,
        thin: changed,
        may_be_old: true,
        relabelled: None,
    };
    Membership {
        epoch,
        members: standings.into_iter().map(member).collect(),
        ..Membership::default()
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.slots.get_mut().keys().for_each(|id| self.network.detach(&id.to_string()));
    }
}

pub struct Survivors(Vec<Vec<u8>>);

impl Survivors {
    pub fn machines_with(&self, bytes: &[u8]) -> usize {
        let finder = memchr::memmem::Finder::new(bytes);
        self.0.iter().filter(|disk| finder.find(disk).is_some()).count()
    }
}
