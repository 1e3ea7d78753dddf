//! One server's store: what its parts share, and how it starts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_net::{Coalescer, FairQueue, Lane, Net, Request};
use ripplecast_schedule::Backoff;
use ripplecast_trace::{RankId, ServerId};
use tokio::sync::{Notify, Semaphore, watch};

use crate::census::Census;
use crate::claims::Claims;
use crate::disk::{Disk, offload};
use crate::failing::Failures;
use crate::health::{Doubt, Findings};
use crate::lapse::Lapses;
use crate::layout::{Attendance, Layout, Membership};
use crate::pack::Packs;
use crate::record::{GROUP_RANKS, Group};
use crate::seal::Progress;
use crate::spare::{Spare, SpareDisk};
use crate::sweep::Leases;
use crate::write::Gate;
use crate::{Cache, Health, Moment, Owner, Seals, StoreError};

/// How long a server may take over a question that needs no fsync.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long it may take over a transfer.
pub(crate) const BULK_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct Settings {
    /// Acknowledge after one copy, as the embedded server must. A cluster needs two machines.
    pub single_copy: bool,
    /// The bytes of uploads that a server takes at once, and again of copies sent to it.
    pub admitted_bytes: u32,
    /// The memory for the indexes of packs. Those in use may take more, for each rank's latest chunks.
    pub index_bytes: u64,
    /// For how many sweeps, two to a second, an index counts as in use.
    pub idle_sweeps: u64,
    /// How many cores uploads and seals may keep busy.
    pub threads: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            single_copy: false,
            admitted_bytes: 192 << 20,
            index_bytes: 512 << 20,
            idle_sweeps: 4,
            threads: 1,
        }
    }
}

/// One server's use of its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub records: u64,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// Damaged copies found since the server started.
    pub damaged_records: u64,
}

/// Cheap to clone. Its background work ends when its [`Net`] closes.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub net: Net,
    pub settings: Settings,
    pub disk: Arc<dyn Disk>,
    pub packs: Packs,
    pub cache: Cache,
    pub layout: watch::Sender<Arc<Layout>>,
    /// Wakes tasks in the order in which they came. A `watch` draws lots, so a seed would not repeat.
    layout_changed: Notify,
    pub is_deleted: OnceLock<Box<dyn Fn(Owner) -> bool + Send + Sync>>,
    is_unlisted: OnceLock<Box<dyn Fn(Owner) -> bool + Send + Sync>>,
    is_foreign: OnceLock<Box<dyn Fn(Owner) -> bool + Send + Sync>>,
    /// This server's note in the first membership, which covers the packs of all earlier starts.
    thin_at_start: OnceLock<Option<Moment>>,
    is_importing: OnceLock<Box<dyn Fn(Owner) -> bool + Send + Sync>>,
    pub is_adopted: AtomicBool,
    pub sealed: OnceLock<Box<dyn Seals>>,
    pub token_check: OnceLock<Arc<crate::warrant::Check>>,
    pub epoch_check: OnceLock<Box<crate::inventory::EpochCheck>>,
    pub reserve: OnceLock<Box<crate::pieces::Reserve>>,
    pub census: tokio::sync::Mutex<Census>,
    /// Bytes of uploads from clients.
    pub uploads: FairQueue,
    /// Bytes of those that are being saved.
    pub saves: FairQueue,
    pub seal_queue: FairQueue,
    /// Bytes of copies from other servers.
    pub arrivals: Arc<Semaphore>,
    pub gates: Mutex<BTreeMap<ServerId, Arc<Gate>>>,
    /// Disk space for writes that have been let in and are not yet done.
    pub promised_bytes: AtomicU64,
    pub repair_wanted: Notify,
    /// The last epoch in which a round of repair got all that was here onto its holders.
    pub repaired_epoch: AtomicU64,
    /// Shared out by group, so that two servers that offer the same records send them once.
    pub pull_locks: [tokio::sync::Mutex<()>; 16],
    /// Bytes of repair on their way here, or being rested from.
    pub repairs: Arc<Semaphore>,
    /// One permit for each read that may be asking the whole cluster.
    pub wide_searches: Semaphore,
    pub claims: Mutex<Claims>,
    pub lapses: Lapses,
    pub failures: Mutex<Failures>,
    pub doubt: Mutex<Doubt>,
    pub counts: Coalescer<Health>,
    pub surveys: Coalescer<Findings>,
    pub seals: Mutex<BTreeMap<Owner, Arc<Progress>>>,
    pub leases: Mutex<Leases>,
    pub spare: Option<Arc<Spare>>,
}

impl Store {
    /// Indexes the packs on `disk`, which blocks, and starts to answer on `net`.
    pub fn open(
        disk: Arc<dyn Disk>,
        cache_disk: Arc<dyn Disk>,
        net: Net,
        settings: Settings,
    ) -> io::Result<Self> {
        Self::open_with_roll(disk, cache_disk, None, None, net, settings)
    }

    /// The same with a disk that lists the packs, so that one which is missing is known to be, and one
    /// for [spare room](Self::keep_spare_room).
    pub fn open_with_roll(
        disk: Arc<dyn Disk>,
        cache_disk: Arc<dyn Disk>,
        roll_disk: Option<Arc<dyn Disk>>,
        spare_disk: Option<Arc<dyn Disk>>,
        net: Net,
        settings: Settings,
    ) -> io::Result<Self> {
        let spare = spare_disk.map(|home| Arc::new(SpareDisk::open(disk.clone(), home)));
        let disk = spare.clone().map_or(disk, |it| it as _);
        let store = Self(Arc::new(Shared {
            packs: Packs::open(
                [disk.clone(), cache_disk.clone()],
                roll_disk,
                spare.clone(),
                &settings,
            )?,
            cache: Cache::open(cache_disk)?,
            layout: watch::Sender::default(),
            layout_changed: Notify::new(),
            is_deleted: OnceLock::new(),
            is_unlisted: OnceLock::new(),
            is_foreign: OnceLock::new(),
            thin_at_start: OnceLock::new(),
            is_importing: OnceLock::new(),
            is_adopted: false.into(),
            sealed: OnceLock::new(),
            token_check: OnceLock::new(),
            epoch_check: OnceLock::new(),
            reserve: OnceLock::new(),
            census: Default::default(),
            uploads: crate::write::fair_budget(settings.admitted_bytes),
            saves: FairQueue::new(settings.threads as u64 * crate::write::SAVING_BYTES),
            seal_queue: crate::seal_batch::queue(settings.threads),
            arrivals: Arc::new(Semaphore::new(settings.admitted_bytes as usize)),
            gates: Mutex::default(),
            promised_bytes: 0.into(),
            repair_wanted: Notify::new(),
            repaired_epoch: 0.into(),
            pull_locks: Default::default(),
            repairs: Arc::new(Semaphore::new(crate::pull::IN_FLIGHT_BYTES)),
            wide_searches: Semaphore::new(crate::read::WIDE_SEARCHES),
            claims: Mutex::default(),
            lapses: Lapses::default(),
            failures: Mutex::default(),
            doubt: Mutex::new(Doubt::new()),
            counts: Coalescer::default(),
            surveys: Coalescer::default(),
            seals: Mutex::default(),
            leases: Mutex::default(),
            spare: spare.map(Spare::new).map(Arc::new),
            net,
            settings,
            disk,
        }));
        store.serve_writes();
        store.serve_claims();
        store.serve_looks();
        store.serve_adoptions();
        store.serve_reads();
        store.serve_inventory();
        store.serve_contents();
        store.serve_seals();
        store.serve_census();
        store.serve_stock();
        store.serve_sizes();
        store.serve_prefix_counts();
        store.serve_repair();
        store.serve_pulls();
        store.serve_health();
        store.serve_holds();
        store.serve_lost_packs();
        let net = &store.0.net;
        net.spawn_vital(Lane::Bulk, store.clone().repair_forever());
        net.spawn_vital(Lane::Bulk, store.clone().settle_forever());
        net.spawn_vital(Lane::Bulk, store.clone().sweep_forever());
        net.spawn_vital(Lane::Bulk, store.clone().renew_holds_forever());
        net.spawn_vital(Lane::Bulk, store.clone().scrub_forever());
        net.spawn_vital(Lane::Bulk, store.clone().watch_folder_forever());
        Ok(store)
    }

    /// Takes the membership, unless it has a later one.
    pub fn set_members(&self, membership: &Membership) {
        self.0.layout.send_if_modified(|layout| {
            let newer = membership.epoch > layout.epoch;
            if newer {
                let own = membership.members.iter().find(|it| it.id == self.id());
                self.0.thin_at_start.get_or_init(|| own.map(|it| it.thin));
                *layout = Arc::new(Layout::new(membership, layout));
            }
            newer
        });
        self.0.layout_changed.notify_waiters();
    }

    pub(crate) fn was_thin_at_start(&self, owner: Owner) -> bool {
        self.0.thin_at_start.get().copied().flatten().is_none_or(|note| note.concerns(owner))
            // Those packs may be from after the start.
            || self.has_forgotten(owner)
    }

    /// Whether this server may have lost even the name of a record that it stored since its start.
    pub(crate) fn has_forgotten(&self, owner: Owner) -> bool {
        self.0.packs.log(owner).is_some_and(|log| log.has_forgotten())
    }

    /// Says, once, how to tell that an owner is gone for good. Its data is then freed.
    pub fn free_when(&self, is_deleted: impl Fn(Owner) -> bool + Send + Sync + 'static) {
        self.0.is_deleted.get_or_init(|| Box::new(is_deleted));
    }

    /// Says, once, which owners are gone although others still read their packs. Their cache is freed.
    pub fn evict_when(&self, is_unlisted: impl Fn(Owner) -> bool + Send + Sync + 'static) {
        self.0.is_unlisted.get_or_init(|| Box::new(is_unlisted));
    }

    pub(crate) fn is_unlisted(&self, owner: Owner) -> bool {
        self.is_deleted(owner) || self.0.is_unlisted.get().is_some_and(|it| it(owner))
    }

    /// Says, once, which owners the catalogue has never known. Their packs are not missed.
    pub fn foreign_when(&self, is_foreign: impl Fn(Owner) -> bool + Send + Sync + 'static) {
        self.0.is_foreign.get_or_init(|| Box::new(is_foreign));
    }

    pub(crate) fn is_foreign(&self, owner: Owner) -> bool {
        self.0.is_foreign.get().is_some_and(|is_foreign| is_foreign(owner))
    }

    /// Says which owners may yet be refused, so that copies of their data evict nothing.
    pub fn importing_when(&self, is_importing: impl Fn(Owner) -> bool + Send + Sync + 'static) {
        self.0.is_importing.get_or_init(|| Box::new(is_importing));
    }

    pub(crate) fn is_importing(&self, owner: Owner) -> bool {
        self.0.is_importing.get().is_some_and(|is_importing| is_importing(owner))
    }

    /// Says, once, what has been sealed, so that a count misses what is lost.
    pub fn hold_against(&self, seals: impl Seals + 'static) {
        self.0.sealed.get_or_init(|| Box::new(seals));
    }

    /// Has an owner's index in memory, so that looking into it next does not block.
    pub(crate) async fn load(&self, owner: Owner) {
        if self.0.packs.must_load(owner) {
            let store = self.clone();
            self.offload(move || drop(store.0.packs.log(owner))).await;
        }
    }

    /// Looks into an owner's index, on a thread that may block if part of that is on the disk.
    pub(crate) async fn consult<T: Send + 'static>(
        &self,
        owner: Owner,
        look: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        self.load(owner).await;
        if !self.0.packs.loaded(owner).is_some_and(|log| log.index.read().has_spilled()) {
            return look(self);
        }
        let store = self.clone();
        self.offload(move || look(&store)).await
    }

    /// A number that changes when something of `owner` is written on this server.
    pub fn written_records(&self, owner: Owner) -> u64 {
        self.0.packs.written_records(owner)
    }

    /// The memory of the indexes that the last sweep left loaded.
    pub fn loaded_memory_bytes(&self) -> u64 {
        self.0.packs.loaded_bytes.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// The memory that what is stored here takes, even while nothing uses it.
    pub fn standing_memory_bytes(&self) -> u64 {
        self.0.packs.unloaded_totals().memory_bytes + self.0.cache.standing_memory_bytes()
    }

    /// Waits until it has been told of the membership at this epoch, or of a later one.
    pub async fn reach(&self, epoch: u64) {
        while let changed = self.0.layout_changed.notified()
            && self.layout().epoch < epoch
        {
            changed.await;
        }
    }

    /// The servers that should hold a rank's chunks.
    pub fn holders(&self, owner: Owner, rank: RankId) -> Vec<ServerId> {
        self.layout().holders(Group { owner, number: rank.0 / GROUP_RANKS })
    }

    /// The same for each of an open trace's `ranks`, with how long each server has held it.
    pub fn attendances(
        &self,
        owner: Owner,
        ranks: impl Iterator<Item = RankId>,
    ) -> Vec<Vec<(Attendance, ServerId)>> {
        let layout = self.layout();
        let groups = ranks.map(|rank| Group { owner, number: rank.0 / GROUP_RANKS });
        groups.map(layout.attendances()).collect()
    }

    /// The servers that should hold any of a trace's chunks, in the order of its ranks.
    pub fn crew(&self, owner: Owner, ranks: u32) -> Vec<ServerId> {
        let (layout, mut seen) = (self.layout(), BTreeSet::new());
        let groups = (0..ranks.div_ceil(GROUP_RANKS)).map(|number| Group { owner, number });
        groups.flat_map(|group| layout.holders(group)).filter(|&it| seen.insert(it)).collect()
    }

    /// So many neighbouring ranks have the same copyset.
    pub fn block_ranks(&self, owner: Owner) -> u32 {
        GROUP_RANKS * self.layout().block(owner).groups()
    }

    /// Blocks whose numbers differ by a multiple of this have the same holders. Zero if none need to.
    pub fn copysets(&self, owner: Owner) -> u32 {
        self.layout().copysets(owner) as u32
    }

    pub fn is_live(&self, server: ServerId) -> bool {
        self.layout().is_live(server)
    }

    /// Whether a server is down, but so lately that nothing of its should be made again yet.
    pub fn is_awaited(&self, server: ServerId) -> bool {
        self.layout().awaited().contains(&server)
    }

    pub fn cache(&self) -> &Cache {
        &self.0.cache
    }

    pub fn usage(&self) -> Usage {
        let space = self.0.disk.space().unwrap_or_default();
        let totals = self.0.packs.totals();
        Usage {
            records: totals.records,
            stored_bytes: totals.stored_bytes,
            free_bytes: space.free_bytes,
            total_bytes: space.total_bytes,
            damaged_records: self.0.packs.damaged_records(),
        }
    }

    /// How much of a disk like this server's the cache must leave free.
    pub fn reserve_bytes(&self) -> u64 {
        crate::cache::reserve_bytes(self.0.disk.space().unwrap_or_default())
    }

    pub(crate) fn id(&self) -> ServerId {
        self.0.net.id()
    }

    pub(crate) fn layout(&self) -> Arc<Layout> {
        self.0.layout.borrow().clone()
    }

    pub(crate) fn is_deleted(&self, owner: Owner) -> bool {
        self.0.is_deleted.get().is_some_and(|is_deleted| is_deleted(owner))
    }

    /// How many machines must have fsynced a record before it is acknowledged.
    pub(crate) fn quorum(&self) -> usize {
        if self.0.settings.single_copy { 1 } else { 2 }
    }

    pub(crate) async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        offload(&self.0.disk, work).await
    }

    pub(crate) fn handle<R: Request, F>(
        &self,
        handler: impl Fn(Self, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let store = self.clone();
        self.0.net.handle(move |_, request| handler(store.clone(), request));
    }

    /// It ends early if the server is known to be gone.
    pub(crate) async fn call<R: Request>(
        &self,
        to: ServerId,
        request: &R,
        time_limit: Duration,
    ) -> Result<R::Reply, StoreError> {
        let reply = tokio::select! {
            biased;
            reply = self.0.net.call(to, request, time_limit) => reply,
            () = self.fall(to) => Err(ripplecast_net::NetError::Down(to)),
        };
        reply.map_err(|error| {
            StoreError::Unavailable(format!("server {to} cannot be reached ({error})"))
        })
    }
}

/// Repeats `attempt` through faults that pass, long enough for a dead server to be written off.
pub(crate) async fn persist<T, F>(mut attempt: impl FnMut() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let deadline = tokio::time::Instant::now() + Duration::from_secs(20);
    let mut backoff = Backoff::from_millis(10, 500);
    loop {
        match attempt().await {
            Err(error) if error.is_transient() && tokio::time::Instant::now() < deadline => {}
            outcome => return outcome,
        }
        tokio::time::sleep(backoff.next_pause()).await;
    }
}
