//! The leader's probes, which decide who is up.
//!
//! A server is marked down only if two probes fail with a majority confirming the leader between
//! them, so a leader that is itself paused or cut off blames nobody. While many machines miss
//! probes, verdicts wait. A wrong one costs time and never an answer, and makes the next verdict on
//! that server slower.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use ripplecast_net::{Lane, NetError, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};

use super::suspicion::Suspicion;
use super::{commit, confirm};
use crate::discovery::{Lead, Purpose};
use crate::identity::ClusterId;
use crate::node::Node;
use crate::raft::{Echo, Raft, Stall};
use crate::{Catalogue, Command, Control, Member};

/// Voters and leaders of jobs are probed this often, and in a small cluster everyone.
const TICK: Duration = Duration::from_millis(200);
/// The same while calls wait for the leader. Suspects are still probed at once.
const BUSY_TICK: Duration = Duration::from_millis(900);
/// Bounds the leader's idle load, whatever the cluster's size.
const PROBES_PER_TICK: u64 = 50;
const FIRST_TIMEOUT: Duration = Duration::from_millis(1500);
const SECOND_TIMEOUT: Duration = Duration::from_millis(600);
/// The same two for a server that leads a job, which stands still until the verdict, or that a peer
/// has waited for in vain.
const URGENT_TIMEOUTS: [Duration; 2] = [Duration::from_millis(350), Duration::from_millis(300)];
/// A server that answers again within this time was only slow, or the network was.
const FALSE_ALARM: Duration = Duration::from_secs(3);
/// An ousted leader that still answers slowly stays down this long, so that the jobs which it held up
/// end without it.
const OUSTED_REST: Duration = Duration::from_secs(2);
const MAX_SLACK_S: u64 = 8;
const SLACK_LASTS: Duration = Duration::from_secs(30);
/// Longer probes would keep a connection that has gone stale.
const LONGEST_PROBE: Duration = Duration::from_secs(5);
/// The last server of the working release gets this long to come back, as from a power loss.
const BOOT_TIME: Duration = Duration::from_secs(300);
/// A server that is covered leaves the list after this long, if others make up for it.
const FORGET_AFTER: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
struct Probe {
    cluster: Option<ClusterId>,
    lead: Lead,
    version: u64,
}

impl Request for Probe {
    const NAME: &'static str = "control.probe";
    const LANE: Lane = Lane::Control;
    /// Which start of the server answers.
    type Reply = Result<u64, Unfit>;
}

#[derive(Serialize, Deserialize)]
enum Unfit {
    InAnotherCluster,
    CannotCall,
    FailedDisk,
    /// It is up, but cannot write its log.
    StalledLog {
        boot: u64,
        stall: Stall,
    },
}

/// The first protocol with [`Unfit::StalledLog`].
const STALLING_PROTOCOL: u8 = 6;

/// The servers that could not write their logs when they last answered.
pub(super) type Stalled = Mutex<BTreeMap<ServerId, Stall>>;

/// Which of a server's own calls have last failed. Until one works, it calls its prober back.
#[derive(Default)]
pub(crate) struct Unanswered {
    pub follow: bool,
    pub leader: Option<ServerId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Suspect(pub ServerId);

impl Request for Suspect {
    const NAME: &'static str = "control.suspect";
    const LANE: Lane = Lane::Control;
    type Reply = ();
}

pub(super) fn register(node: &Arc<Node>) {
    node.handle(|node, Probe { cluster, lead, version }| async move {
        if cluster != node.cluster() {
            return Err(Unfit::InAnotherCluster);
        }
        let leader = lead.contact.id;
        if node.net.address(leader).is_some_and(|known| known != lead.contact.address) {
            // It may have moved in a history of which this server has not heard.
            node.known.lock().hints.insert(leader, lead.contact.clone());
        }
        node.hear_of_leader(lead);
        node.net.until_working().await;
        let control = Control(node.clone());
        let is_in_doubt = {
            let unanswered = node.unanswered.lock();
            unanswered.follow || unanswered.leader == Some(leader)
        };
        if is_in_doubt && control.is_ready() {
            node.net.call(leader, &Echo, LONGEST_PROBE).await.map_err(|_| Unfit::CannotCall)?;
            *node.unanswered.lock() = Unanswered::default();
        }
        if control.is_ready() && node.replica.version() < version {
            // The voter that it follows may be paused. If this fails, the next probe tries again.
            node.net.spawn(Lane::Control, async move { drop(control.reach(version).await) });
        }
        if node.has_failed_disk.load(Relaxed) {
            return Err(Unfit::FailedDisk);
        }
        let boot = node.settings.profile.boot;
        if let Some(stall) = node.log.stall()
            && node.replica.get().protocol >= STALLING_PROTOCOL
        {
            return Err(Unfit::StalledLog { boot, stall });
        }
        Ok(boot)
    });
    node.handle(|node, Suspect(server)| async move {
        let mut suspects = node.suspects.lock();
        if !suspects.contains(&server) {
            suspects.push(server);
            node.suspected.notify_one();
        }
    });
}

/// What the leader remembers of one server between probes.
#[derive(Default)]
struct History {
    down_since: Option<Instant>,
    /// Since when it has failed, and still counts as up.
    spared_since: Option<Instant>,
    was_ousted: bool,
    has_answered: bool,
    slack_s: u64,
    last_false_alarm: Option<Instant>,
}

pub(super) async fn run(node: &Node, raft: &Raft, lead: &Lead, stalled: &Stalled) {
    // None while a probe is out.
    let mut histories: BTreeMap<ServerId, Option<History>> = BTreeMap::new();
    let prober = &Prober {
        node,
        raft,
        lead,
        stalled,
        suspicion: Mutex::default(),
        accused: Mutex::default(),
        verdicts: Default::default(),
    };
    let mut probes = FuturesUnordered::new();
    let (mut ticker, mut ticks, mut last_round) = (interval(TICK), 0, Instant::now());
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let ticked = tokio::select! {
            biased;
            Some((id, history)) = probes.next() => {
                histories.insert(id, Some(history));
                continue;
            }
            _ = ticker.tick() => true,
            () = node.suspected.notified() => false,
        };
        let catalogue = node.replica.get();
        let mut due = std::mem::take(&mut *node.suspects.lock());
        prober.accused.lock().extend(due.iter().filter(|&&id| catalogue.is_alive(id)));
        if ticked && (!node.line.is_long() || last_round.elapsed() > BUSY_TICK) {
            last_round = Instant::now();
            let turns = (catalogue.members.len() as u64).div_ceil(PROBES_PER_TICK).max(1);
            due.extend(catalogue.members.keys().filter(|id| id.0 % turns == ticks % turns));
            due.extend(
                catalogue
                    .jobs_going()
                    .filter_map(|job| job.leader)
                    .chain(catalogue.voters.iter().copied()),
            );
            histories.retain(|id, history| history.is_none() || catalogue.members.contains_key(id));
            ticks += 1;
        }
        for member in due.iter().filter_map(|id| catalogue.members.get(id)).cloned() {
            let slot = histories.entry(member.id).or_insert_with(|| Some(History::default()));
            let Some(mut history) = slot.take() else { continue };
            probes.push(async move {
                prober.check(&member, &mut history).await;
                (member.id, history)
            });
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reply {
    Answered,
    /// Its machine says that the server is not there.
    Gone,
    Silent,
}

struct Prober<'a> {
    node: &'a Node,
    raft: &'a Raft,
    lead: &'a Lead,
    stalled: &'a Stalled,
    suspicion: Mutex<Suspicion>,
    /// Those that peers have complained of since they were last judged.
    accused: Mutex<BTreeSet<ServerId>>,
    verdicts: tokio::sync::Mutex<()>,
}

impl Prober<'_> {
    async fn probe(&self, member: &Member, timeout: Duration) -> Reply {
        let (cluster, version) = (self.node.cluster(), self.node.replica.version());
        let probe = Probe { cluster, lead: self.lead.clone(), version };
        // A leader may probe before it has joined, and taken the catalogue's addresses.
        self.node.hear_of(&member.contact());
        let asked = Instant::now();
        match self.node.net.call(member.id, &probe, timeout).await {
            Ok(Ok(boot)) if boot == member.boot => {
                self.stalled.lock().remove(&member.id);
                Reply::Answered
            }
            Ok(Err(Unfit::StalledLog { boot, stall })) if boot == member.boot => {
                self.stalled.lock().insert(member.id, stall);
                Reply::Answered
            }
            Ok(Err(Unfit::InAnotherCluster)) | Err(NetError::Replaced(_)) => {
                let contact = self.node.replica.get().contact_to_greet(member);
                self.node.greet(&contact, Purpose::Plain).await;
                Reply::Gone
            }
            Ok(Ok(_) | Err(Unfit::FailedDisk | Unfit::StalledLog { .. }))
            | Err(NetError::Refused(_) | NetError::Parted(_) | NetError::Mismatch(_)) => {
                Reply::Gone
            }
            Ok(Err(Unfit::CannotCall)) | Err(_) => {
                if member.alive {
                    self.suspicion.lock().note_miss(member, asked..Instant::now());
                }
                Reply::Silent
            }
        }
    }

    fn leads_a_job(&self, member: &Member) -> bool {
        self.node.replica.get().jobs_going().any(|job| job.leader == Some(member.id))
    }

    /// Whether a server that counts as up should be marked down.
    async fn has_failed(&self, member: &Member, is_ousted: bool, slack: Duration) -> bool {
        let begun = Instant::now();
        let mut timeout = if is_ousted { TICK } else { FIRST_TIMEOUT + slack };
        loop {
            let asked = Instant::now();
            if self.probe(member, timeout).await == Reply::Answered
                || !confirm(self.node, self.raft).await
            {
                return false;
            }
            match self.probe(member, SECOND_TIMEOUT + slack).await {
                Reply::Silent => {}
                reply => return reply == Reply::Gone,
            }
            let delay = self.suspicion.lock().delay(Instant::now());
            let left = (FIRST_TIMEOUT + delay).saturating_sub(begun.elapsed());
            let machines = || self.node.replica.get().machines_up();
            let is_urgent = self.leads_a_job(member)
                && self.suspicion.lock().is_minor(Instant::now(), machines());
            if delay.is_zero() || left.is_zero() || is_urgent {
                return true;
            }
            timeout = left.min(LONGEST_PROBE);
            sleep_until(asked + SECOND_TIMEOUT).await;
        }
    }

    /// Resolves, while another probe is out, if a server that others wait for is silent, and few others
    /// are. Unless it `has_answered` or votes, its connection may still be opening.
    async fn holds_others_up(
        &self,
        member: &Member,
        is_ousted: bool,
        slack: Duration,
        has_answered: bool,
    ) {
        let [first, second] = URGENT_TIMEOUTS;
        let (first, second) =
            if is_ousted { (Duration::ZERO, TICK) } else { (first + slack, second) };
        sleep(first).await;
        let leads_a_job = || self.leads_a_job(member);
        let is_accused = || self.accused.lock().contains(&member.id);
        while !(is_ousted || leads_a_job() || is_accused()) {
            sleep(TICK / 4).await;
        }
        let catalogue = self.node.replica.get();
        let is_connected = has_answered || is_ousted || catalogue.voters.contains(&member.id);
        let machines = if has_answered && leads_a_job() { catalogue.machines_up() } else { 0 };
        let is_lost = is_connected
            && confirm(self.node, self.raft).await
            && self.probe(member, second + slack).await == Reply::Silent
            && self.suspicion.lock().is_minor(Instant::now(), machines);
        if !is_lost {
            std::future::pending().await
        }
    }

    async fn check(&self, member: &Member, history: &mut History) {
        let (server, boot) = (member.id, member.boot);
        if history.last_false_alarm.is_some_and(|at| at.elapsed() > SLACK_LASTS) {
            (history.slack_s, history.last_false_alarm) = (0, None);
        }
        let slack = Duration::from_secs(history.slack_s);
        let rests =
            history.was_ousted && history.down_since.is_some_and(|it| it.elapsed() < OUSTED_REST);
        let patience = if rests { TICK / 2 } else { LONGEST_PROBE };
        // Amid an upgrade verdicts take turns, so that a release's last server is seen to be that.
        let _turn;
        let command = if member.alive {
            history.down_since = None;
            // The last leader's silence has already lasted through an election.
            let is_ousted = self.node.ousted.lock().take_if(|it| *it == server).is_some();
            let has_failed = tokio::select! {
                biased;
                has_failed = self.has_failed(member, is_ousted, slack) => has_failed,
                () = self.holds_others_up(member, is_ousted, slack, history.has_answered) => true,
            };
            history.has_answered = !has_failed;
            self.accused.lock().remove(&server);
            if !has_failed {
                history.spared_since = None;
                return;
            }
            let is_mixed =
                |it: &Catalogue| it.members.values().any(|it| it.release != member.release);
            let turn = is_mixed(&self.node.replica.get()).then(|| self.verdicts.lock());
            _turn = OptionFuture::from(turn).await;
            if self.node.replica.get().is_last_of_its_release(server)
                && history.spared_since.get_or_insert_with(Instant::now).elapsed() < BOOT_TIME
            {
                return;
            }
            tracing::warn!(%server, address = member.address, "a server is down");
            (history.down_since, history.was_ousted) = (Some(Instant::now()), is_ousted);
            Command::SetAlive { server, boot, alive: false }
        } else if self.probe(member, patience).await == Reply::Answered {
            if history.down_since.take().is_some_and(|since| since.elapsed() < FALSE_ALARM) {
                history.slack_s = (history.slack_s + 1).min(MAX_SLACK_S);
                history.last_false_alarm = Some(Instant::now());
            }
            tracing::info!(%server, address = member.address, "a server is up again");
            Command::SetAlive { server, boot, alive: true }
        } else {
            let down_for = history.down_since.get_or_insert_with(Instant::now).elapsed();
            let is_spare = || {
                // One that is draining counts, since it keeps its copies for as long as this is listed.
                let catalogue = self.node.replica.get();
                let up = catalogue.members.values().filter(|it| it.alive).map(|it| &it.domain);
                BTreeSet::from_iter(up).len() >= ripplecast_store::COPIES
                    && !catalogue.may_be_awaited_for_memory(member)
            };
            if down_for < FORGET_AFTER || !member.covered || !is_spare() {
                return;
            }
            Command::Forget { server }
        };
        commit(self.node, self.raft, self.node.dice.roll(), command).await;
    }
}
