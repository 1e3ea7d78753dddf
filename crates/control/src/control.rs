//! What the rest of a server sees of the control plane.
//!
//! A proposal is applied at most once, and the local catalogue includes it when it returns.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_common::ApiError;
use ripplecast_net::memory::Dice;
use ripplecast_net::{Coalescer, Lane, Net, NetError, Pacer};
use ripplecast_schedule::Ration;
use ripplecast_store::disk::Disk;
use ripplecast_trace::ServerId;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::clock::{self, Clock, Time};
use crate::discovery::{self, Known, Lead};
use crate::identity::{ClusterId, FolderOrigin, Identity};
use crate::leader::{self, Suspect};
use crate::node::{Node, PROMPT};
use crate::raft::{self, Log};
use crate::replica::Replica;
use crate::startup::Obstacle;
use crate::transfer::{self};
use crate::{Catalogue, Command, Fence, Kernel, Outcome, Profile, follow, life, reads};

/// Longer than a server without a majority takes to say so again.
const ANSWER_HOLDS: Duration = Duration::from_secs(10);
const NEWCOMERS_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub profile: Profile,
    /// None if the operator has named the machine.
    pub kernel: Option<Kernel>,
    pub zone: Option<String>,
    /// Where the file system of its folder is mounted.
    pub mount: String,
    /// Addresses of servers of the cluster.
    pub join: Vec<String>,
    /// It takes no peers, so it founds a cluster on an empty folder, and trusts its disk.
    pub is_alone: bool,
    /// Every command starts it, so its runs are numbered on from one start to the next.
    pub is_home: bool,
    /// For such a cluster.
    pub salter: crate::Salter,
    /// Whether its folder held packs as it started.
    pub has_packs: bool,
    /// Whether nothing says whose those are: they are from 0.5.0, and the identity is lost.
    pub has_unsigned_packs: bool,
    /// The highest id of a run among them.
    pub last_stored_run: u64,
    /// Random bits, for the id of a cluster that this start is told to found.
    pub entropy: u128,
    /// How many entries of the log lie between snapshots.
    pub snapshot_every: u64,
    pub clock: Clock,
    pub witness: Option<raft::WitnessFile>,
}

/// Why a server should stop.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ended {
    /// It was drained, and nothing depends on it any more.
    Retired,
    /// Its folder has another identity now, with which it is to be started again at once.
    Renewed,
    Failed(ApiError),
}

/// One server's handle on the control plane. Cheap to clone.
#[derive(Clone)]
pub struct Control(pub(crate) Arc<Node>);

impl Control {
    /// Starts looking for the cluster. `net` and the profile must carry the identity's id.
    pub fn start(
        net: Net,
        disk: Arc<dyn Disk>,
        mut identity: Identity,
        settings: Settings,
    ) -> io::Result<Self> {
        if settings.is_alone {
            // A home may be used from any host that mounts it.
            identity.name.clone_from(&settings.profile.home);
        }
        let (log, is_witnessed) = Log::open(&*disk)?.with_witness(settings.witness.clone());
        let node = Arc::new(Node {
            contact: settings.profile.contact(),
            dice: Dice::new(settings.profile.boot),
            readings: watch::Sender::default(),
            time_wanted: Notify::new(),
            log,
            replica: Arc::new(Replica::new(net.clone())),
            known: Mutex::new(Known::new(identity)),
            saving: Arc::default(),
            leader: watch::Sender::default(),
            ousted: Mutex::default(),
            raft: watch::Sender::default(),
            raft_starting: Default::default(),
            has_failed_disk: false.into(),
            losses: Mutex::default(),
            unreached_leader: Mutex::default(),
            leader_crowded: Mutex::default(),
            standstill: Mutex::default(),
            unanswered: Mutex::default(),
            offered_copy: Default::default(),
            fetching: Arc::new(Instant::now().into()),
            floor: Mutex::default(),
            floor_sources: Mutex::default(),
            vouches: is_witnessed.into(),
            vacancy: Mutex::default(),
            last_courted: Mutex::new(Instant::now()),
            last_trouble: Mutex::default(),
            suspects: Mutex::default(),
            suspected: Notify::new(),
            line: Default::default(),
            confirmations: Coalescer::default(),
            rounds: Mutex::new(Ration::new(reads::BURST)),
            newcomers: Semaphore::new(NEWCOMERS_AT_ONCE),
            touch: Default::default(),
            reads: Default::default(),
            reaching: Default::default(),
            confirmed: Mutex::default(),
            greeted: Mutex::default(),
            joins: Pacer::default(),
            raft_wanted: Notify::new(),
            lost_touch: Notify::new(),
            ready: watch::Sender::default(),
            ended: watch::Sender::default(),
            settings,
            net,
            disk,
        });
        // The log has each voter's address as it was when that got its vote.
        node.contacts()
            .iter()
            .filter(|it| it.id != ServerId::default())
            .for_each(|it| node.hear_of(it));
        node.net.set_gate(node.clone());
        clock::register(&node);
        transfer::register(&node);
        raft::register(&node);
        discovery::register(&node);
        leader::register(&node);
        follow::register(&node);
        reads::register(&node);
        crate::pins::register(&node);
        life::start(&node);
        let control = Self(node);
        control.0.net.spawn_vital(Lane::Control, control.clone().report_silences());
        control.keep_in_touch();
        Ok(control)
    }

    /// If this server leads, it has another voter take over, which spares everyone an election.
    pub async fn step_down(&self) {
        self.step_down_for(Vec::from_iter(self.catalogue().keepers().cloned())).await;
    }

    /// The same, for a voter of the working release, if there is one.
    pub async fn step_down_for_a_worker(&self) {
        self.step_down_for(Vec::from_iter(self.catalogue().workers().cloned())).await;
    }

    async fn step_down_for(&self, heirs: Vec<Arc<crate::Member>>) {
        let (me, catalogue) = (self.id(), self.catalogue());
        let leads = |lead: &Option<Lead>| lead.as_ref().is_some_and(|lead| lead.contact.id == me);
        let others = heirs.iter().filter(|it| it.id != me && catalogue.voters.contains(&it.id));
        // The one that restarted last is the least likely to be stopped next.
        let heir = others.max_by_key(|it| it.starts).filter(|_| leads(&self.0.leader.borrow()));
        if let Some((raft, heir)) = self.0.raft().zip(heir) {
            let hand_over = async {
                raft.trigger().transfer_leader(heir.id).await.ok();
                until(self.0.leader.subscribe(), |lead| (!leads(lead)).then_some(())).await;
            };
            timeout(PROMPT, hand_over).await.ok();
        }
    }

    /// Closes the network and ends Raft. Nothing is saved here that a crash would lose.
    pub async fn stop(&self) {
        self.0.net.close();
        if let Some(raft) = self.0.raft.send_replace(None) {
            // It may be waiting for a write that will now never happen.
            self.0.log.close();
            raft.shutdown().await.ok();
        }
    }

    pub fn id(&self) -> ServerId {
        self.0.contact.id
    }

    /// Whether this server has joined and caught up.
    pub fn is_ready(&self) -> bool {
        *self.0.ready.borrow()
    }

    /// None until it has been founded with one, or has found one.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.0.cluster()
    }

    /// Differs for each start of the server.
    pub fn boot(&self) -> u64 {
        self.0.settings.profile.boot
    }

    pub fn folder_origin(&self) -> FolderOrigin {
        self.0.own_card().folder_origin
    }

    /// Whether its folder is a copy that has not caught up, under any name.
    pub fn is_in_a_copy(&self) -> bool {
        self.0.known.lock().identity.is_copy
    }

    /// Whether no voter's return would let it go on, because of what the folders are.
    pub fn needs_recovery(&self) -> bool {
        let obstacle = self.0.known.lock().obstacle.clone();
        self.folder_origin() == FolderOrigin::Renamed
            || matches!(
                obstacle,
                Some(Obstacle::Copies | Obstacle::OnlyVoter | Obstacle::RolledBack(_))
            ) && !self.is_ready()
    }

    /// Whether other servers answer in the place of so many voters that the rest are no majority.
    pub fn has_lost_voters(&self) -> bool {
        self.0.known.lock().obstacle == Some(Obstacle::Lost) && !self.is_ready()
    }

    /// Refuses calls while this server has not caught up, and says what it waits for.
    pub fn check_ready(&self) -> Result<(), ApiError> {
        if self.is_ready() {
            return Ok(());
        }
        self.0.net.mismatch().map_or(Ok(()), Err)?;
        let (folder_origin, trouble) = (self.folder_origin(), self.last_trouble());
        let known = self.0.known.lock();
        let address = &self.0.contact.address;
        Err(match (folder_origin, &known.obstacle, trouble) {
            (FolderOrigin::Empty, ..) => match &known.without_majority {
                Some((other, heard)) if heard.elapsed() < ANSWER_HOLDS => {
                    Obstacle::NoMajorityAt(other.clone()).explain(address)
                }
                _ => ApiError::unfounded(),
            },
            (FolderOrigin::Renamed, _, Some(NetError::OtherCluster(other))) => {
                Obstacle::Rival(other).explain(address)
            }
            (FolderOrigin::Renamed, ..) => {
                let (id, was) = (known.identity.id, &known.identity.name);
                let cause =
                    format!("this folder was moved or copied from server {id}, named {was}");
                ApiError::unavailable(cause).cure(format!(
                    "give --join with its cluster, to add it as a new server, or --name {was} if it \
                     is that one; if all folders have moved, run `ripplecast cluster recover`"
                ))
            }
            (_, Some(obstacle), _) => obstacle.explain(address),
            (.., Some(NetError::Parted(other) | NetError::OtherCluster(other))) => {
                Obstacle::Rival(other).explain(address)
            }
            _ => ApiError::unavailable("this server has not caught up with its cluster yet")
                .cure(self.0.no_majority().cure.unwrap_or_default()),
        })
    }

    /// The local copy. Until that is current, and while the log cannot be written, it is all that
    /// the log holds instead, confirmed or not.
    pub async fn last_known(&self) -> Arc<Catalogue> {
        match self.0.replica.is_current() && !self.0.has_failing_log() {
            true => self.catalogue(),
            false => raft::logged_catalogue(&self.0.durable_log().await).await.unwrap_or_default(),
        }
    }

    /// The term and the index of the last entry on this server's disk. The newest has the highest.
    pub async fn log_end(&self) -> (u64, u64) {
        self.0.durable_log_end().await
    }

    pub async fn ready(&self) {
        self.0.ready.subscribe().wait_for(|&ready| ready).await.ok();
    }

    /// The latest failure to reach a peer while looking for the cluster.
    pub fn last_trouble(&self) -> Option<NetError> {
        self.0.last_trouble.lock().clone()
    }

    pub async fn ended(&self) -> Ended {
        tokio::select! {
            biased;
            ended = until(self.0.ended.subscribe(), Clone::clone) => ended,
            () = self.0.net.crippled() => Ended::Failed(
                ApiError::internal("a task that this server cannot do without has panicked")
                    .cure("see its log, and start it again"),
            ),
        }
    }

    /// The last leader that this server has heard of, and its term.
    pub fn leader(&self) -> Option<(ServerId, u64)> {
        self.0.leader.borrow().as_ref().map(|lead| (lead.contact.id, lead.term))
    }

    /// The cluster's time of day. Whatever expires goes by this, and never by one machine's clock.
    pub fn time(&self) -> Time {
        self.0.time()
    }

    /// The local copy, which may lag.
    pub fn catalogue(&self) -> Arc<Catalogue> {
        self.0.replica.get()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Catalogue>> {
        self.0.replica.catalogue.subscribe()
    }

    /// Resolves once this server finds that it cannot reach a majority. It first looks after 3 s.
    pub async fn cut_off(&self) -> ApiError {
        loop {
            sleep(Duration::from_secs(3)).await;
            if let Err(error) = self.read().await {
                return error;
            }
        }
    }

    /// A copy at this version or later, for a version that some server has seen.
    pub async fn reach(&self, version: u64) -> Result<Arc<Catalogue>, ApiError> {
        let reached =
            |catalogue: &Arc<Catalogue>| (catalogue.version >= version).then(|| catalogue.clone());
        // It is usually on its way, and a thousand servers asking the leader would be slower.
        match timeout(Duration::from_millis(100), self.until(reached)).await {
            Ok(catalogue) => Ok(catalogue),
            Err(_) => self.read().await,
        }
    }

    /// Commits a command. After a transient error it may still be committed.
    pub async fn propose(&self, command: Command) -> Result<Outcome, ApiError> {
        /// What is refused at this size is refused before it enters every voter's log.
        const LARGE_BYTES: usize = 4 << 10;
        let (command, is_a_clients) = command.tied_to_call();
        if !is_a_clients {
            return self.0.ask_leader(Some(command)).await;
        }
        if crate::records::encode(&command).len() > LARGE_BYTES {
            self.read().await?.try_out(command.clone())?;
        }
        self.propose_in_turn(command).await
    }

    /// Waits until `look` finds something in the local copy.
    pub async fn until<T>(&self, look: impl FnMut(&Arc<Catalogue>) -> Option<T>) -> T {
        until(self.watch(), look).await
    }

    /// Resolves with the first of these servers that is down, gone, or restarts after this call.
    pub fn lost(&self, servers: &[ServerId]) -> impl Future<Output = ServerId> + Send + use<> {
        let starts = |catalogue: &Catalogue, id| {
            catalogue.members.get(&id).filter(|m| m.alive).map(|m| m.starts)
        };
        let now = self.catalogue();
        let before: Vec<_> = servers.iter().map(|&id| (id, starts(&now, id))).collect();
        until(self.watch(), move |catalogue| {
            let changed = |&&(id, then): &&(ServerId, Option<u64>)| {
                then.is_none() || starts(catalogue, id) != then
            };
            before.iter().find(changed).map(|&(id, _)| id)
        })
    }

    /// Resolves once an attempt is over, for whatever reason.
    pub async fn superseded(&self, fence: Fence) {
        self.until(|catalogue| catalogue.is_superseded(fence).then_some(())).await;
    }

    /// Passes on what this server's pings find, so that others need not each find it for themselves.
    async fn report_silences(self) {
        loop {
            let silent = self.0.net.next_silent().await;
            if self.catalogue().is_alive(silent) {
                self.suspect(silent);
            }
        }
    }

    /// Asks the leader to probe a server now, because a call to it failed.
    pub fn suspect(&self, server: ServerId) {
        let Some((leader, _)) = self.leader() else { return };
        let net = self.0.net.clone();
        self.0.net.spawn(Lane::Control, async move {
            // The leader probes every server soon anyway.
            net.call(leader, &Suspect(server), Duration::from_secs(2)).await.ok();
        });
    }
}

/// Waits until `look` finds something in a watched value, which it sees outside the lock.
pub(crate) async fn until<V: Clone, T>(
    mut watched: watch::Receiver<V>,
    mut look: impl FnMut(&V) -> Option<T>,
) -> T {
    loop {
        let value = watched.borrow_and_update().clone();
        if let Some(found) = look(&value) {
            return found;
        }
        drop(value);
        if watched.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
    }
}
