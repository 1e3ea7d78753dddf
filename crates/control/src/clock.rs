//! The cluster's time of day, which no one machine's clock decides.
//!
//! Voters read each other's clocks and take the middle one. The other servers ask the leader. Of an
//! even number of clocks two are in the middle, and either may be the true one. So what is new is dated
//! by the later, and what is old expires by the earlier.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use ripplecast_common::{ApiError, Timestamp};
use ripplecast_net::{Lane, NetError, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Member;
use crate::control::until;
use crate::node::{LEADER_TIMEOUT, Node};

const PERIOD: Duration = Duration::from_secs(1);
/// So the leader is asked about twenty times a second, in a cluster of any size.
const PERIOD_PER_MEMBER: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_millis(100);
const WORTH_A_WARNING_MS: u64 = 60_000;

/// Reads one machine's time of day.
#[derive(Clone)]
pub struct Clock(pub Arc<dyn Fn() -> Timestamp + Send + Sync>);

impl Default for Clock {
    fn default() -> Self {
        Self(Arc::new(Timestamp::now))
    }
}

impl fmt::Debug for Clock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0().fmt(f)
    }
}

/// Bounds of the true time, which hold whatever one clock shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Time {
    /// Only what ends by then has expired.
    pub earliest: Timestamp,
    /// A lifetime counts from then.
    pub latest: Timestamp,
    /// False while only one of several voters' clocks is known.
    pub is_witnessed: bool,
}

impl Time {
    /// The end of a `lifetime` that must be neither cut short nor drawn out.
    pub fn end_of(self, lifetime: Duration) -> Result<Timestamp, ApiError> {
        let Self { earliest, latest, .. } = self;
        if latest <= earliest.after(PERIOD + lifetime / 100) {
            return Ok(latest.after(lifetime));
        }
        let cause = format!("the voters' clocks disagree on whether it is {earliest} or {latest}");
        Err(ApiError::conflict(cause).cure("set them right, and try again"))
    }
}

#[derive(Serialize, Deserialize)]
struct AskTime;

impl Request for AskTime {
    const NAME: &'static str = "control.time";
    const LANE: Lane = Lane::Control;
    /// Its own clock, and the cluster's time if it has heard enough others.
    type Reply = (Timestamp, Option<Time>);
}

/// What a peer has answered.
#[derive(Clone, Copy)]
struct Reading {
    /// None from a release that does not tell the time.
    reply: Option<<AskTime as Request>::Reply>,
    asked: Instant,
    answered: Instant,
}

impl Reading {
    /// What a clock that showed `then` shows now. Within the round trip's doubt, it agrees with `own`.
    fn advance(&self, then: Timestamp, own: Timestamp) -> Timestamp {
        let least = then.after(self.answered.elapsed());
        own.clamp(least, least.after(self.answered - self.asked + Duration::from_millis(2)))
    }
}

/// The latest reading of each source.
#[derive(Clone, Default)]
pub(crate) struct Readings(BTreeMap<ServerId, Reading>);

/// Whom a server asks for the time.
enum Sources {
    /// Itself among them.
    Voters(BTreeSet<ServerId>),
    Leader(Option<ServerId>),
}

pub(crate) fn register(node: &Arc<Node>) {
    node.handle(|node, AskTime| async move {
        (node.settings.clock.0(), node.knows_time().then(|| node.time()))
    });
}

impl Node {
    fn time_sources(&self) -> Sources {
        let voters = self.raft().map(|raft| {
            let metrics = raft.server_metrics();
            let now = metrics.borrow_watched();
            // A server that has lost its vote may never get that entry of the log.
            let votes =
                now.state.is_leader() || self.replica.get().voters.contains(&self.contact.id);
            let vacancy = *self.vacancy.lock();
            let speaker = |id| vacancy.filter(|it| it.lost == id).map_or(id, |it| it.third);
            let voters = now.membership_config.voter_ids().map(speaker);
            votes.then(|| voters.chain([self.contact.id]).collect())
        });
        let leader = || Sources::Leader(self.leader.borrow().as_ref().map(|it| it.contact.id));
        voters.flatten().map_or_else(leader, Sources::Voters)
    }

    fn knows_time(&self) -> bool {
        let (sources, readings) = (self.time_sources(), self.readings.borrow());
        match sources {
            Sources::Voters(voters) => {
                2 * (1 + voters.iter().filter(|id| readings.0.contains_key(id)).count())
                    > voters.len()
            }
            Sources::Leader(_) => {
                readings.0.values().any(|it| it.reply.is_none_or(|it| it.1.is_some()))
            }
        }
    }

    pub fn time(&self) -> Time {
        let (sources, own) = (self.time_sources(), self.settings.clock.0());
        let readings = self.readings.borrow();
        let told = readings.0.values().filter_map(|it| Some((it, it.reply?.1?)));
        let told = told.max_by_key(|(reading, _)| reading.answered);
        if let (Sources::Leader(_), Some((reading, time))) = (&sources, told) {
            let [earliest, latest] =
                [time.earliest, time.latest].map(|it| reading.advance(it, own));
            return Time { earliest, latest, ..time };
        }
        let others = readings.0.values().filter_map(|it| Some(it.advance(it.reply?.0, own)));
        let mut clocks = Vec::from_iter(others.chain([own]));
        clocks.sort_unstable();
        let count = clocks.len();
        let is_witnessed = count > 1 || matches!(sources, Sources::Voters(all) if all.len() == 1);
        Time { earliest: clocks[(count - 1) / 2], latest: clocks[count / 2], is_witnessed }
    }

    /// Resolves once most voters' clocks have been read, here or by the leader.
    pub async fn until_time_is_known(&self) {
        if !self.knows_time() {
            self.time_wanted.notify_one();
            until(self.readings.subscribe(), |_| self.knows_time().then_some(())).await;
        }
    }

    async fn read_clock(&self, source: ServerId) {
        let (asked, is_older) = (Instant::now(), |it: &Arc<Member>| it.release.protocol < 6);
        let reply = match self.net.call(source, &AskTime, LEADER_TIMEOUT).await {
            Ok(reply) => Some(reply),
            Err(NetError::NotReady)
                if self.replica.get().members.get(&source).is_some_and(is_older) =>
            {
                None
            }
            Err(_) => return,
        };
        let reading = Reading { reply, asked, answered: Instant::now() };
        let sources = self.time_sources();
        self.readings.send_modify(|Readings(all)| {
            match sources {
                Sources::Voters(voters) => all.retain(|id, _| voters.contains(id)),
                Sources::Leader(_) if reply.is_none_or(|it| it.1.is_some()) => all.clear(),
                Sources::Leader(_) => {}
            }
            all.insert(source, reading);
        });
    }

    pub async fn keep_time(&self) {
        let (mut calls, mut awaited) = (FuturesUnordered::new(), BTreeSet::from([self.contact.id]));
        let mut was_off = false;
        loop {
            let (sources, period) = match self.time_sources() {
                Sources::Voters(voters) => (voters, PERIOD),
                Sources::Leader(leader) => {
                    let members = self.replica.get().members.len() as u32;
                    (leader.into_iter().collect(), PERIOD.max(PERIOD_PER_MEMBER * members))
                }
            };
            for source in sources.into_iter().filter(|&it| awaited.insert(it)) {
                calls.push(async move { (self.read_clock(source).await, source).1 });
            }
            let mut pause = std::pin::pin!(sleep(if self.knows_time() { period } else { RETRY }));
            loop {
                tokio::select! {
                    biased;
                    Some(source) = calls.next() => { awaited.remove(&source); }
                    () = &mut pause => break,
                    () = self.time_wanted.notified() => break,
                }
            }
            // The sources may have changed so that the readings at hand are enough.
            self.readings.send_modify(|_| ());
            let (own, Time { earliest, latest, .. }) = (self.settings.clock.0(), self.time());
            let is_off = [earliest, latest]
                .iter()
                .any(|it| it.unix_ms().abs_diff(own.unix_ms()) > WORTH_A_WARNING_MS);
            if !std::mem::replace(&mut was_off, is_off) && is_off {
                tracing::warn!(%own, %earliest, %latest, "this machine's clock differs from the voters'");
            }
        }
    }
}
