//! A server's life: wait for a cluster, join it, and keep the catalogue's copy fresh.
//!
//! The server is ready only once the leader has committed its join and sent all before it. It never
//! founds a cluster that has peers, and drops no log. An operator's [order](crate::founding) does that.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ripplecast_common::{ApiError, ErrorKind};
use ripplecast_net::Lane;
use ripplecast_schedule::Backoff;
use ripplecast_store::disk::{is_full, offload};
use tokio::time::{Instant, sleep, timeout};

use crate::control::until;
use crate::discovery::{Purpose, TWIN, View};
use crate::founding::{self, Orders, Sequel};
use crate::identity::{Contact, FolderOrigin, Identity};
use crate::node::Node;
use crate::startup::Obstacle;
use crate::{Catalogue, Command, Ended, Entrant, LaterRelease, follow, leader, raft, scrub};

const DISK_REPORT_PERIOD: Duration = Duration::from_secs(10);
/// How long a server that joins waits for the Raft log to be on as many machines as it can be.
const VOTER_WAIT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_secs(1);

pub(crate) fn start(node: &Arc<Node>) {
    let write = node.log.clone().write_to(node.disk.clone(), node.settings.is_alone);
    node.net.spawn_vital(Lane::Control, write);
    node.net.spawn_vital(Lane::Control, node.clone().ask_around());
    node.net.spawn_vital(Lane::Control, scrub::run(node.clone()));
    let (living, orders) = (node.clone(), founding::register(node));
    node.net.spawn_vital(Lane::Control, async move {
        let ended = tokio::select! {
            biased;
            ended = live(&living, orders) => ended.unwrap_or_else(Ended::Failed),
            // Any other server leaves the work to its peers until its disk is better.
            error = living.log.unwritable(), if living.settings.is_alone => Ended::Failed(error),
            error = LaterRelease::has_entered(&living), if living.settings.is_alone => Ended::Failed(error),
        };
        living.ended.send_replace(Some(ended));
    });
}

async fn live(node: &Arc<Node>, mut orders: Orders) -> Result<Ended, ApiError> {
    if node.settings.is_alone {
        let is_new = founding::found_alone_if_empty(node).await?;
        return serve(node, is_new).await;
    }
    let mut is_new = false;
    loop {
        let hold = tokio::select! {
            biased;
            hold = orders.next_hold() => hold,
            ended = serve(node, is_new) => return ended,
        };
        node.halt().await;
        match orders.obey(node, hold).await? {
            Sequel::Resume => is_new = false,
            Sequel::Founded => is_new = true,
            Sequel::Restart => return Ok(Ended::Renewed),
        }
    }
}

async fn serve(node: &Arc<Node>, mut is_new: bool) -> Result<Ended, ApiError> {
    let name = &node.settings.profile.home;
    match node.own_card().folder_origin {
        FolderOrigin::Own | FolderOrigin::Copied => {}
        FolderOrigin::Empty => {
            let View { card, voters, .. } = find_cluster(node).await;
            node.note_unsigned_packs(card.cluster).await?;
            let identity = node.known.lock().identity.clone();
            node.enter(Identity { cluster: card.cluster, voters, ..identity }, "join").await?;
            is_new = true;
        }
        FolderOrigin::Renamed => {
            let View { card, voters, .. } = find_cluster(node).await;
            tracing::warn!(name, "this folder was another server's, and joins as a new one");
            let new = Identity::empty(name, node.dice.roll());
            node.enter(Identity { cluster: card.cluster, voters, ..new }, "join").await?;
            return Ok(Ended::Renewed);
        }
    }
    tokio::select! {
        biased;
        error = raft::run(node, is_new) => Err(error),
        () = leader::lead_when_elected(node) => unreachable!("it runs for ever"),
        () = node.keep_time() => unreachable!("it runs for ever"),
        () = take_part(node) => Ok(Ended::Retired),
    }
}

/// Waits until a server of a cluster that works answers: of the folder's own, if it has one.
async fn find_cluster(node: &Node) -> View {
    let mut backoff = Backoff::from_millis(20, 500);
    let ask = async |contact: Contact| node.greet_unless_awaited(&contact, Purpose::Majority).await;
    let mut calls = FuturesUnordered::new();
    loop {
        // A silent contact must not hold up the next round.
        calls.extend(node.some_contacts().into_iter().map(ask));
        let first_that_works = async {
            while let Some(view) = calls.next().await {
                let is_own =
                    |view: &View| node.cluster().is_none_or(|it| view.card.cluster == Some(it));
                let Some(view) = view.filter(is_own) else { continue };
                if view.has_majority {
                    return view;
                } else if view.card.cluster.is_some() {
                    node.known.lock().without_majority =
                        Some((view.card.contact.address, Instant::now()));
                }
            }
            std::future::pending().await
        };
        if let Ok(view) = timeout(backoff.next_pause(), first_that_works).await {
            return view;
        }
    }
}

impl Node {
    /// Ends this server's part in its cluster, until it has joined again.
    async fn halt(&self) {
        self.ready.send_replace(false);
        self.replica.mark_stale();
        *self.vacancy.lock() = None;
        self.known.lock().joined_at = None;
        if let Some(raft) = self.raft.send_replace(None) {
            raft.shutdown().await.ok();
        }
    }

    /// Sets any earlier log aside under the name of the `occasion`, and durably takes this identity.
    pub async fn enter(&self, identity: Identity, occasion: &str) -> Result<(), ApiError> {
        assert!(identity.has_cluster() && self.raft().is_none());
        let cannot = |error: io::Error| {
            let kind = if is_full(&error) { ErrorKind::Full } else { ErrorKind::Internal };
            ApiError::new(kind, format!("cannot write to the data folder: {error}"))
        };
        if !self.log.is_empty() || self.log.damaged {
            self.log.flushed().await;
            // The latest has the highest number, whatever the clock showed before.
            let last = self.last_log_aside(occasion).await.map_err(cannot)?;
            let number = self.unix_ms().max(last.map_or(0, |(number, _)| number + 1));
            let aside = format!("{}.until-{occasion}-{number}", raft::LOG_FILE);
            tracing::warn!(file = aside, "setting this server's log aside");
            let log = self.log.clone();
            self.write(move |disk| log.set_aside(disk, &aside)).await.map_err(cannot)?;
        }
        self.log.clear().await;
        while let Err(error) = self.save(identity.clone()).await {
            if !is_full(&error) || self.settings.is_alone {
                return Err(cannot(error));
            }
            tracing::error!(%error, "waiting for room, to join the cluster");
            sleep(RETRY).await;
        }
        self.net.forget_peers();
        identity.voters.iter().for_each(|voter| self.hear_of(voter));
        *self.known.lock() = crate::discovery::Known::new(identity);
        (*self.floor.lock(), *self.ousted.lock(), *self.confirmed.lock()) = (None, None, None);
        *self.last_trouble.lock() = None;
        self.leader.send_replace(None);
        Ok(())
    }

    async fn save(&self, identity: Identity) -> io::Result<()> {
        self.write(move |disk| identity.save(disk)).await
    }

    /// Changes the identity, and then writes it. What the file lacks after a failure is written next time.
    pub async fn update_identity(&self, change: impl FnOnce(&mut Identity)) -> io::Result<()> {
        let identity = {
            let identity = &mut self.known.lock().identity;
            change(identity);
            identity.clone()
        };
        self.save(identity).await
    }

    /// A server with peers has them to write the log.
    async fn keep_room_for_log(&self) {
        if self.settings.is_alone {
            self.log.keep_room(&self.disk).await;
        }
    }

    async fn free_disk_bytes(&self) -> u64 {
        let disk = self.disk.clone();
        offload(&self.disk, move || disk.space().map_or(0, |space| space.free_bytes)).await
    }

    pub async fn entrant(&self) -> Entrant {
        let crate::Settings { profile, kernel, zone, mount, .. } = self.settings.clone();
        let (free_disk_bytes, release) = (self.free_disk_bytes().await, self.net.release());
        Entrant { profile, kernel, zone, mount, free_disk_bytes, release }
    }
}

async fn join(node: &Arc<Node>) {
    let command = Box::new(Command::Enter(node.entrant().await));
    let now = || Command::AsOf { version: node.replica.version(), command: command.clone() };
    while let Err(error) = node.ask_leader_as(Some(now()), Some(node.own_card())).await {
        if !error.is_transient() {
            node.known.lock().obstacle = Some(Obstacle::Refused(error));
            sleep(RETRY).await;
        }
    }
    let mut known = node.known.lock();
    (known.joined_at, known.obstacle) = (Some(node.replica.version()), None);
    known.stand_ins.clear();
    known.visitors.clear();
}

/// Returns once this server has been retired.
async fn take_part(node: &Arc<Node>) {
    let (me, boot) = (node.contact.id, node.settings.profile.boot);
    // From here on, an earlier copy of the file cannot pass for it. A failure is left for later.
    let renew = timeout(RETRY, node.update_identity(|_| ()));
    let (renewed, ()) = tokio::join!(biased; renew, join(node));
    node.replica.mark_current();
    let settled = async {
        until_able_to_vote(node).await;
        node.settle_pins().await;
    };
    let settled = settled.shared();
    let stay = async {
        // Only now, since an earlier release would not look there, and could use the folder until this join.
        node.keep_room_for_log().await;
        if node.settings.is_alone && node.own_card().folder_origin == FolderOrigin::Copied {
            // The original may have gone on, and given out the next numbers.
            skip_runs(node).await;
            node.update_identity(|it| it.is_copy = false).await.ok();
        }
        let run = ripplecast_store::Owner::Run(node.settings.last_stored_run);
        if !node.settings.is_alone && node.replica.get().has_lost_run(run) {
            tracing::warn!(
                run = run.number(),
                "this server holds a run that the catalogue has lost"
            );
            skip_runs(node).await;
        }
        let watch = || node.replica.catalogue.subscribe();
        timeout(VOTER_WAIT, until(watch(), |c| (c.missing_voters() == 0).then_some(()))).await.ok();
        // Once it is ready, an operator may stop the next server, without which it could not begin to vote.
        let recovered = futures::future::join(settled.clone(), end_suspicion(node));
        timeout(VOTER_WAIT, recovered).await.ok();
        node.until_time_is_known().await;
        node.ready.send_replace(true);
        tracing::info!(server = %me, address = node.contact.address, "ready");
        end_suspicion(node).await;
        loop {
            // It may have been forgotten while cut off, or a join of its last start came late.
            let missing = |c: &Arc<Catalogue>| c.members.get(&me).is_none_or(|m| m.boot != boot);
            if until(watch(), |c| missing(c).then(|| c.retired.get(&me) == Some(&boot))).await {
                return;
            }
            sleep(Duration::from_millis(100)).await;
            join(node).await;
        }
    };
    let remember = remember_voters(node, matches!(renewed, Ok(Ok(()))));
    tokio::select! {
        biased;
        () = stay => {}
        _ = futures::future::join4(follow::run(node), remember, report_disk(node), settled.clone()) => {}
    }
}

async fn skip_runs(node: &Arc<Node>) {
    let skip = Command::SkipRunsAtRandom { roll: node.dice.roll() };
    let retention = node.replica.get().retention.clone();
    while node.ask_leader(Some(skip.clone())).await.is_err() {}
    if node.replica.get().retention != retention {
        tracing::warn!(
            "the latest pins may be lost, so nothing expires until `ripplecast retention` is set again"
        );
    }
}

/// Or until it has no vote.
async fn until_able_to_vote(node: &Node) {
    while node.replica.get().voters.contains(&node.contact.id) && !node.has_whole_log() {
        sleep(Duration::from_millis(20)).await;
    }
}

/// A copy becomes the server's own folder once it has caught up, or has no vote.
async fn end_suspicion(node: &Node) {
    if node.own_card().folder_origin != FolderOrigin::Copied {
        return;
    }
    until_able_to_vote(node).await;
    while node.update_identity(|it| it.is_copy = false).await.is_err() {
        sleep(RETRY).await;
    }
}

/// Keeps the voters' addresses on disk, so that a restart needs no address to join.
async fn remember_voters(node: &Node, mut is_saved: bool) {
    let Contact { id: me, place, .. } = node.contact;
    let may_be_twin = |voter: &Contact| voter.place == place && voter.id != me;
    is_saved &= !node.known.lock().identity.voters.iter().any(may_be_twin);
    loop {
        let changed = |catalogue: &Arc<Catalogue>| {
            let members = catalogue.voters.iter().filter_map(|id| catalogue.members.get(id));
            let mut voters: Vec<_> = members.map(|member| member.contact()).collect();
            let noted = &node.known.lock().identity.voters;
            for twin in noted.iter().filter(|voter| voter.place == TWIN) {
                voters.iter_mut().filter(|it| it.id == twin.id).for_each(|it| it.place = TWIN);
            }
            // A server without peers gets another port at each start.
            let is_news = *noted != voters && (noted.is_empty() || !node.settings.is_alone);
            ((!is_saved || is_news) && !voters.is_empty()).then_some(voters)
        };
        let mut voters = until(node.replica.catalogue.subscribe(), changed).await;
        for voter in voters.iter_mut().filter(|it| may_be_twin(it)) {
            let view = node.greet(voter, Purpose::Plain).await;
            if view.is_some_and(|view| view.card.contact.id == voter.id) {
                voter.place = TWIN;
            }
        }
        let saved = node.update_identity(|it| it.voters = voters).await;
        is_saved = saved.is_ok();
        match saved {
            Ok(()) => node.known.lock().callers.clear(),
            // It finds its only voter without that, and whatever does need room says so.
            Err(error) if node.settings.is_alone && is_full(&error) => sleep(RETRY).await,
            Err(error) => {
                tracing::error!(%error, "cannot save the voters' addresses");
                sleep(RETRY).await;
            }
        }
    }
}

async fn report_disk(node: &Arc<Node>) {
    let server = node.contact.id;
    loop {
        sleep(DISK_REPORT_PERIOD).await;
        node.keep_room_for_log().await;
        let free_disk_bytes = node.free_disk_bytes().await;
        let listed = node.replica.get().members.get(&server).map(|member| member.free_disk_bytes);
        if listed.is_some_and(|listed| listed.abs_diff(free_disk_bytes) > listed / 4) {
            // If it fails, the next period tries again.
            node.ask_leader(Some(Command::SetFreeDisk { server, free_disk_bytes })).await.ok();
        }
    }
}
