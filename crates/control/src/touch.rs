//! How a server's calls share what it asks of the voters, so that those get no more from many calls than from a few.
//!
//! Tasks of their own do the asking. A question therefore outlasts the caller that wanted it, and
//! callers that give up and come back add nothing to what a slow leader has yet to answer.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use ripplecast_common::ApiError;
use ripplecast_net::Lane;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::node::{LEADER_TIMEOUT, PROMPT};
use crate::{Command, Control, Outcome, raft};

/// It outlasts a round trip between voters, which the lease bounds.
const HEARING_TIMEOUT: Duration = Duration::from_millis(1200);
const NEIGHBOURS: usize = 3;
/// How many of its clients' changes one server has with the leader.
const CHANGES_AT_ONCE: usize = 16;
/// In a large cluster it has fewer, so that all together have about so many.
const CLUSTER_CHANGES_AT_ONCE: usize = 1024;
/// The replies to so many bring what has been committed meanwhile. If all did, the leader's work would grow by the square.
const CATCHING_UP_AT_ONCE: usize = 2;

pub(crate) struct Touch {
    hearing_wanted: Notify,
    /// Marked each time that the voters have not been heard.
    unheard: watch::Sender<()>,
    turns: Arc<Semaphore>,
    /// When the leader last answered this server, and when another server last passed on a new change.
    pub answered: Mutex<Option<Instant>>,
    pub advanced: Mutex<Option<Instant>>,
    /// When a reply last showed that the leader has a long line. Its next may then take seconds too.
    pub queued: Mutex<Option<Instant>>,
}

fn is_recent(moment: &Mutex<Option<Instant>>) -> bool {
    moment.lock().is_some_and(|it| it.elapsed() < HEARING_TIMEOUT)
}

impl Touch {
    pub fn has_sign_of_majority(&self) -> bool {
        is_recent(&self.answered)
            || is_recent(&self.advanced)
            || self.queued.lock().is_some_and(|it| it.elapsed() < LEADER_TIMEOUT)
    }
}

impl Default for Touch {
    fn default() -> Self {
        let (hearing_wanted, unheard, answered, advanced, queued) = Default::default();
        let turns = Semaphore::new(CHANGES_AT_ONCE).into();
        Self { hearing_wanted, unheard, turns, answered, advanced, queued }
    }
}

/// The leader still has a change whose caller has left, so its turn lasts until a later read has ended.
struct Turn<'a>(&'a Control, Option<OwnedSemaphorePermit>);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some(turn) = self.1.take() {
            let control = self.0.clone();
            self.0.0.net.spawn(Lane::Control, async move { drop((control.read().await, turn)) });
        }
    }
}

impl Control {
    pub(crate) fn keep_in_touch(&self) {
        for haste in [crate::Haste::Prompt, crate::Haste::Routine] {
            self.0
                .net
                .spawn_vital(Lane::Control, crate::reads::read_when_wanted(self.0.clone(), haste));
        }
        self.0.net.spawn_vital(Lane::Control, self.clone().listen_when_wanted());
    }

    /// Commits a client's change once this server has few others under way.
    pub(crate) async fn propose_in_turn(&self, command: Command) -> Result<Outcome, ApiError> {
        let (turns, members) = (&self.0.touch.turns, self.catalogue().members.len());
        let weight = (members * CHANGES_AT_ONCE)
            .div_ceil(CLUSTER_CHANGES_AT_ONCE)
            .clamp(1, CHANGES_AT_ONCE / 4);
        let turn = timeout(LEADER_TIMEOUT, turns.clone().acquire_many_owned(weight as u32)).await;
        let turn = turn.map_err(|_| {
            ApiError::unavailable("more changes are waiting than the cluster's voters can commit")
                .cure("try again later")
        })?;
        let mut turn = Turn(self, turn.ok());
        let is_one_of_many =
            CHANGES_AT_ONCE - turns.available_permits() > CATCHING_UP_AT_ONCE * weight;
        let outcome = match is_one_of_many {
            true => self.0.ask_leader_for_outcome(command).await,
            false => self.0.ask_leader(Some(command)).await,
        };
        turn.1 = None;
        // A refusal too must be seen with the catalogue that caused it.
        if is_one_of_many && (outcome.is_ok() || is_recent(&self.0.touch.answered)) {
            self.read().await?;
        }
        outcome
    }

    /// Whether the local copy is known to have all that was committed longer ago than this.
    pub fn lags_less_than(&self, time: Duration) -> bool {
        self.0.confirmed.lock().is_some_and(|since| since.elapsed() < time)
    }

    /// Why the leader has not answered, if there are signs that it still has a majority.
    pub fn busy_leader(&self) -> Option<ApiError> {
        self.0.touch.has_sign_of_majority().then(|| self.0.no_majority())
    }

    /// Whether the leader answers at once.
    pub async fn is_in_touch(&self) -> bool {
        self.lags_less_than(PROMPT)
            || timeout(PROMPT, self.read()).await.is_ok_and(|read| read.is_ok())
    }

    /// Resolves within 2 s of a cut that leaves this server neither most voters nor a leader that answers calls.
    ///
    /// An echo needs no disk and no election, so voters that are only slow to commit still answer it.
    pub async fn unheard(&self) -> ApiError {
        sleep(PROMPT).await;
        self.until_unheard().await
    }

    /// The same, but only if most of a few other servers are out of reach too, which busy voters do not explain.
    pub async fn isolated(&self) -> ApiError {
        loop {
            sleep(PROMPT).await;
            if !self.hears_neighbours(PROMPT).await {
                let heard = async {
                    while !self.hears_neighbours(HEARING_TIMEOUT).await {
                        sleep(PROMPT).await;
                    }
                };
                tokio::select! { biased; () = heard => {}, error = self.until_unheard() => return error }
            }
        }
    }

    /// They are always the same, so that a large cluster gets few more connections.
    async fn hears_neighbours(&self, time_limit: Duration) -> bool {
        let up = Vec::from_iter(self.catalogue().keepers().map(|member| member.id));
        let (before, after) = up.split_at(up.partition_point(|&id| id <= self.id()));
        let next = after.iter().chain(before).filter(|&&id| id != self.id()).take(NEIGHBOURS);
        let pings = FuturesUnordered::from_iter(next.map(|&id| self.0.net.ping(id, time_limit)));
        let most = pings.len().div_ceil(2);
        pings.filter(|&heard| std::future::ready(heard)).take(most).count().await == most
    }

    async fn until_unheard(&self) -> ApiError {
        let mut unheard = self.0.touch.unheard.subscribe();
        self.0.touch.hearing_wanted.notify_one();
        unheard.changed().await.expect("the node has the sender");
        self.0.no_majority()
    }

    async fn listen_when_wanted(self) {
        let Touch { hearing_wanted, unheard, .. } = &self.0.touch;
        loop {
            if unheard.is_closed() {
                hearing_wanted.notified().await;
            } else if self.is_in_touch().await
                || self.hears_voters().await
                || self.was_just_answered()
            {
                sleep(PROMPT).await;
            } else {
                unheard.send_replace(());
            }
        }
    }

    /// An echo may wait behind an overloaded leader's work. If that answers meanwhile, ending all calls would only add to it.
    fn was_just_answered(&self) -> bool {
        is_recent(&self.0.touch.answered)
    }

    /// The leader's echo alone is not enough, since it may be cut off together with this server.
    async fn hears_voters(&self) -> bool {
        let voters = self.catalogue().voters.clone();
        let echo = |id| self.0.net.call(id, &raft::Echo, HEARING_TIMEOUT);
        let (mut echoes, mut heard) =
            (FuturesUnordered::from_iter(voters.iter().copied().map(echo)), 0);
        let deadline = Instant::now() + HEARING_TIMEOUT;
        while let Some(reply) = echoes.next().await {
            heard += usize::from(reply.is_ok());
            if 2 * heard > voters.len() {
                return true;
            }
        }
        // Voters that refuse the connection may be restarting, or have been replaced.
        timeout_at(deadline, self.read()).await.is_ok_and(|read| read.is_ok())
    }
}
