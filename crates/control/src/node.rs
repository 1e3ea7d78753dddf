//! The state that the control plane's tasks share, and how they reach the leader.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use ripplecast_common::ApiError;
use ripplecast_net::memory::Dice;
use ripplecast_net::{Coalescer, Net, NetError, Pacer, Request};
use ripplecast_schedule::{Backoff, Ration};
use ripplecast_store::disk::{Disk, offload};
use ripplecast_trace::ServerId;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::control::{Ended, Settings, until};
use crate::discovery::{self, Known, Lead};
use crate::gate::Card;
use crate::identity::Contact;
use crate::leader::{Answer, Ask, Unanswered};
use crate::raft::{Log, LogId, Raft, Vote};
use crate::replica::{Delta, Replica};
use crate::transfer::Offered;
use crate::{Catalogue, Command, Outcome};

/// How long a read or a proposal looks for a leader. It outlasts an election or two.
pub(crate) const LEADER_TIMEOUT: Duration = Duration::from_secs(8);
pub(crate) const PROMPT: Duration = Duration::from_millis(250);
/// A call to the leader that takes longer may not be getting there.
const OVERDUE: Duration = Duration::from_secs(1);

pub(crate) struct Node {
    pub settings: Settings,
    pub contact: Contact,
    pub net: Net,
    pub disk: Arc<dyn Disk>,
    pub dice: Dice,
    pub readings: watch::Sender<crate::clock::Readings>,
    pub time_wanted: Notify,
    pub log: Log,
    pub replica: Arc<Replica>,
    pub known: Mutex<Known>,
    /// Held over each write of a file other than the log.
    pub saving: Arc<tokio::sync::Mutex<()>>,
    pub leader: watch::Sender<Option<Lead>>,
    /// The leader before that one.
    pub ousted: Mutex<Option<ServerId>>,
    pub raft: watch::Sender<Option<Raft>>,
    /// Held while Raft starts, and by whoever would otherwise change its vote behind its back.
    pub raft_starting: tokio::sync::Mutex<()>,
    pub has_failed_disk: AtomicBool,
    /// As of this server's last count of the copies.
    pub losses: Mutex<crate::losses::Losses>,
    /// The vote of a leader that this voter's last call did not reach.
    pub unreached_leader: Mutex<Option<Vote>>,
    /// When a leader last said that calls wait for its core.
    pub leader_crowded: Mutex<Option<Instant>>,
    /// A leader that this voter has found slow, and until when its entries wait.
    pub standstill: Mutex<Option<(Vote, Instant)>>,
    pub unanswered: Mutex<Unanswered>,
    pub offered_copy: tokio::sync::Mutex<Option<Offered>>,
    /// Held over a fetch of the catalogue. When the last one ended.
    pub fetching: Arc<tokio::sync::Mutex<Instant>>,
    /// The shortest log that this server may vote for.
    pub floor: Mutex<Option<LogId>>,
    pub floor_sources: Mutex<crate::pins::Sources>,
    /// See [`crate::pins`].
    pub vouches: AtomicBool,
    pub vacancy: Mutex<Option<crate::startup::Vacancy>>,
    /// When a leader last called, or a candidate that this server may vote for.
    pub last_courted: Mutex<Instant>,
    pub last_trouble: Mutex<Option<NetError>>,
    /// Servers that the leader should probe out of turn.
    pub suspects: Mutex<Vec<ServerId>>,
    pub suspected: Notify,
    pub line: crate::leader::Line,
    pub confirmations: Coalescer<bool>,
    /// Of those.
    pub rounds: Mutex<Ration>,
    /// One permit for each server without a catalogue whose call the leader is working on.
    pub newcomers: Semaphore,
    pub touch: crate::touch::Touch,
    pub reads: [crate::reads::Reads; 2],
    /// Held while other servers are asked for a version that the leader has named.
    pub reaching: tokio::sync::Mutex<()>,
    /// The local copy has all that was committed before this.
    pub confirmed: Mutex<Option<Instant>>,
    /// The addresses whose answers to a repeated greeting are awaited, by those who hold a clone.
    pub greeted: Mutex<Vec<Arc<(String, discovery::Purpose)>>>,
    pub joins: Pacer,
    pub raft_wanted: Notify,
    pub lost_touch: Notify,
    pub ready: watch::Sender<bool>,
    pub ended: watch::Sender<Option<Ended>>,
}

impl Node {
    pub fn handle<R: Request, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let node = self.clone();
        self.net.handle(move |_, request| handler(node.clone(), request));
    }

    pub fn raft(&self) -> Option<Raft> {
        self.raft.borrow().clone()
    }

    pub fn unix_ms(&self) -> u64 {
        self.time().latest.unix_ms()
    }

    /// Writes to the disk. It goes on if this is dropped, and never meets or overtakes the next.
    pub async fn write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) -> T {
        let (disk, turn) = (self.disk.clone(), self.saving.clone().lock_owned().await);
        offload(&self.disk, move || (write(&*disk), turn).0).await
    }

    /// Has the leader commit a command, or with none confirm that it still leads, and catches up.
    pub async fn ask_leader(
        self: &Arc<Self>,
        command: Option<Command>,
    ) -> Result<Outcome, ApiError> {
        self.ask_leader_as(command, None).await
    }

    /// With a card, the leader first checks that this start displaces no other.
    pub async fn ask_leader_as(
        self: &Arc<Self>,
        command: Option<Command>,
        card: Option<Card>,
    ) -> Result<Outcome, ApiError> {
        self.ask(command, card, true).await
    }

    /// Has the leader commit a command, and send nothing but its outcome.
    pub async fn ask_leader_for_outcome(
        self: &Arc<Self>,
        command: Command,
    ) -> Result<Outcome, ApiError> {
        self.ask(Some(command), None, false).await
    }

    async fn ask(
        self: &Arc<Self>,
        command: Option<Command>,
        card: Option<Card>,
        catches_up: bool,
    ) -> Result<Outcome, ApiError> {
        let mut ask = Ask { id: self.dice.roll(), command, card, cluster: self.cluster(), have: 0 };
        let (mut leader, asked) = (self.leader.subscribe(), Instant::now());
        let tries = async {
            let mut backoff = Backoff::from_millis(2, 250);
            // No answer counts in another cluster, and all of this server's later reads wait for one that is under way.
            while self.cluster() == ask.cluster {
                let target = leader.borrow_and_update().as_ref().map(|lead| lead.contact.id);
                ask.have = if catches_up { self.replica.version() } else { u64::MAX };
                let pause = backoff.next_pause();
                let attempt = async {
                    let call = OptionFuture::from(target.map(|it| self.call_leader(it, &ask)));
                    match call.await.flatten() {
                        Some(Ok(answer)) => return target.map(|it| (it, answer)),
                        // Asking around for another leader would add to this one's work.
                        Some(Err(NetError::Overloaded)) => {}
                        _ => self.lost_touch.notify_one(),
                    }
                    sleep(pause).await;
                    None
                };
                let begun = Instant::now();
                let answer = tokio::select! {
                    biased;
                    answer = attempt => answer,
                    _ = leader.changed() => {
                        // What waited for the election should not then wait for the same server.
                        let is_slow = |&it: &_| it != self.contact.id && begun.elapsed() > PROMPT;
                        if let Some(slow) = target.filter(is_slow) {
                            self.net.health(|health, now| health.handle_failure(now, slow));
                        }
                        None
                    }
                };
                if let Some((_, (_, Delta::Large(version)))) = answer
                    && self.replica.version() > ask.have
                {
                    // The rest of the news is probably on its way.
                    let has_it = |copy: &Arc<Catalogue>| (copy.version >= version).then_some(());
                    timeout(OVERDUE, until(self.replica.catalogue.subscribe(), has_it)).await.ok();
                }
                if let Some((_, (_, Delta::Version(version)))) = answer {
                    crate::follow::reach(self, version).await;
                }
                if let Some((leader, (outcome, delta))) = answer
                    && self.cluster() == ask.cluster
                    && self.catch_up(leader, ask.have, delta).await
                {
                    self.note_answer(catches_up.then_some(asked));
                    return outcome;
                }
            }
            Err(self.no_majority())
        };
        timeout(LEADER_TIMEOUT, tries).await.unwrap_or_else(|_| Err(self.no_majority()))
    }

    /// The leader has answered. The local copy may now have all that was committed before some time.
    pub fn note_answer(&self, is_current_as_of: Option<Instant>) {
        let mut confirmed = self.confirmed.lock();
        *confirmed = confirmed.max(is_current_as_of);
        *self.touch.answered.lock() = Some(Instant::now());
    }

    async fn call_leader(&self, leader: ServerId, ask: &Ask) -> Option<Result<Answer, NetError>> {
        let mut call = std::pin::pin!(self.net.call(leader, ask, LEADER_TIMEOUT));
        let prompt = timeout(OVERDUE, &mut call).await;
        let is_late = prompt.is_err();
        let reply = match prompt {
            Ok(reply) => reply,
            Err(_) => {
                self.unanswered.lock().leader = Some(leader);
                call.await
            }
        };
        match reply {
            Ok(Some(_)) if !is_late => *self.touch.queued.lock() = None,
            Ok(Some(Err(NetError::Overloaded) | Ok((_, Delta::Large(_) | Delta::Version(_))))) => {
                *self.touch.queued.lock() = Some(Instant::now());
            }
            _ => {}
        }
        self.unanswered.lock().leader = reply.is_err().then_some(leader);
        Some(reply.transpose()?.flatten().inspect_err(|refusal| self.note_refusal(refusal)))
    }

    pub fn no_majority(&self) -> ApiError {
        if let Some(mismatch) = self.net.mismatch() {
            return mismatch.into();
        }
        if self.touch.has_sign_of_majority() {
            return ApiError::unavailable("the cluster's leader is too busy to answer in time, or this server cannot reach it")
                .cure("try again later; if that lasts, start fewer jobs at once, or give the voters more cores");
        }
        ApiError::unavailable("this server cannot reach a majority of the cluster's voters")
            .cure(crate::NO_MAJORITY_CURE)
    }
}
