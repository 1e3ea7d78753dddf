//! All that one server knows of its peers' health, and of the links between them.
//!
//! It pings only peers that it is waiting for, and those in trouble until they are well again. So
//! an idle server sends nothing, and a busy peer that still answers is never in trouble. This is
//! advice on whom to ask first. Only the Raft leader declares a server down.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ripplecast_trace::ServerId;

use crate::Budget;

/// How often [`Health::poll_ping`] is to be called.
pub const PING_TICK: Duration = Duration::from_millis(50);
const PING_EVERY: Duration = Duration::from_millis(150);
const SILENT_AFTER: Duration = Duration::from_millis(600);
/// A link is slow once so many round trips in a row have each taken this long.
const SLOW_TRIPS: u32 = 3;
const SLOW_TRIP: Duration = Duration::from_millis(100);
/// How long pings go on after the last wait for a peer that is well, and for one that is not.
const INTEREST_LASTS: Duration = Duration::from_millis(300);
const CONCERN_LASTS: Duration = Duration::from_secs(20);
/// How long a failed call counts against a server, and a report of trouble.
const FAILURE_LASTS: Duration = Duration::from_secs(5);
const REPORT_LASTS: Duration = Duration::from_secs(5);
/// A disk is slow once so many reads in a row have each taken this long, beyond 20 MB/s.
const SLOW_READS: u32 = 4;
const SLOW_READ: Duration = Duration::from_millis(40);
const SLOW_READ_NS_PER_BYTE: u64 = 50;
const BACKUP_BURST: u32 = 64;

/// The way from this server to a peer, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    Good,
    /// Another server lately answered a read that this one had been asked first.
    Overtaken,
    Slow,
    Silent,
}

/// What a task puts up with from its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// With 0, it tolerates neither a slow link nor a slow disk. Each step doubles the silence.
    pub leniency: u32,
}

impl Limits {
    pub fn tolerates_slowness(self) -> bool {
        self.leniency > 0
    }

    pub fn silence(self) -> Duration {
        SILENT_AFTER * (1 << self.leniency.min(6))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ping {
    Send,
    Wait,
    /// No more polls are needed until [`Health::handle_wait`] says so.
    Stop,
}

struct Pings {
    wanted: Instant,
    polled: Instant,
    /// When the one that is out was sent.
    sent: Option<Instant>,
    due: Instant,
    /// For how long pings have gone unanswered, not counting this server's own pauses.
    silence: Duration,
    is_unanswered: bool,
    slow_trips: u32,
}

impl Pings {
    fn link(&self) -> Link {
        match self {
            _ if self.silence >= SILENT_AFTER => Link::Silent,
            _ if self.slow_trips >= SLOW_TRIPS => Link::Slow,
            _ => Link::Good,
        }
    }
}

/// Facts that each hold until some time.
pub(crate) struct Expiring<K>(BTreeMap<K, Instant>);

impl<K: Ord + Copy> Expiring<K> {
    fn note(&mut self, now: Instant, key: K, lasts: Duration) {
        self.0.retain(|_, until| *until > now);
        self.0.insert(key, now + lasts);
    }

    pub fn holds(&self, now: Instant, key: K) -> bool {
        self.0.get(&key).is_some_and(|&until| until > now)
    }

    pub fn all(&self, now: Instant) -> impl Iterator<Item = K> {
        self.0.iter().filter(move |(_, until)| **until > now).map(|(&key, _)| key)
    }
}

pub struct Health {
    pub(crate) own: ServerId,
    pings: BTreeMap<ServerId, Pings>,
    failed: Expiring<ServerId>,
    overtaken: Expiring<ServerId>,
    pub(crate) slow_disks: Expiring<ServerId>,
    /// How many in a row, and when the last one ended.
    slow_reads: Option<(u32, Instant)>,
    /// Who reported, and about whom.
    pub(crate) bad_pairs: Expiring<(ServerId, ServerId)>,
    /// Reported, and not heard from since.
    pub(crate) unheard: Expiring<ServerId>,
    /// For reads that ask a second holder early.
    pub backups: Budget,
}

impl Health {
    pub fn new(own: ServerId) -> Self {
        Self {
            own,
            pings: BTreeMap::new(),
            failed: Expiring(BTreeMap::new()),
            overtaken: Expiring(BTreeMap::new()),
            slow_disks: Expiring(BTreeMap::new()),
            slow_reads: None,
            bad_pairs: Expiring(BTreeMap::new()),
            unheard: Expiring(BTreeMap::new()),
            backups: Budget::new(BACKUP_BURST),
        }
    }

    /// Something is waiting for a peer. True if polls for that peer must now begin.
    pub fn handle_wait(&mut self, now: Instant, peer: ServerId) -> bool {
        if let Some(pings) = self.pings.get_mut(&peer) {
            pings.wanted = now;
            return false;
        }
        let (sent, silence, is_unanswered, slow_trips) = Default::default();
        let pings =
            Pings { wanted: now, polled: now, due: now, sent, silence, is_unanswered, slow_trips };
        peer != self.own && self.pings.insert(peer, pings).is_none()
    }

    pub fn poll_ping(&mut self, now: Instant, peer: ServerId) -> Ping {
        let Some(pings) = self.pings.get_mut(&peer) else { return Ping::Stop };
        let passed = now - std::mem::replace(&mut pings.polled, now);
        if pings.is_unanswered {
            pings.silence += passed.min(2 * PING_TICK);
        }
        let is_well = !pings.is_unanswered && pings.slow_trips == 0;
        if now - pings.wanted > if is_well { INTEREST_LASTS } else { CONCERN_LASTS } {
            self.pings.remove(&peer);
            return Ping::Stop;
        }
        if pings.sent.is_some() || now < pings.due {
            return Ping::Wait;
        }
        (pings.sent, pings.is_unanswered, pings.due) = (Some(now), true, now + PING_EVERY);
        Ping::Send
    }

    /// The ping that was out has been answered, or has failed.
    pub fn handle_pong(&mut self, now: Instant, peer: ServerId, is_answer: bool) {
        let Some(pings) = self.pings.get_mut(&peer) else { return };
        if let Some(sent) = pings.sent.take().filter(|_| is_answer) {
            pings.slow_trips = if now - sent > SLOW_TRIP { pings.slow_trips + 1 } else { 0 };
            (pings.silence, pings.is_unanswered) = (Duration::ZERO, false);
            if pings.slow_trips == 0 {
                self.unheard.0.remove(&peer);
            }
        } else {
            pings.silence = pings.silence.max(SILENT_AFTER);
        }
    }

    /// A call to a peer failed, or the peer cannot do what it was asked.
    pub fn handle_failure(&mut self, now: Instant, peer: ServerId) {
        self.failed.note(now, peer, FAILURE_LASTS);
    }

    pub fn handle_overtaken(&mut self, now: Instant, peer: ServerId) {
        self.overtaken.note(now, peer, REPORT_LASTS);
    }

    /// This server has read from its own disk.
    pub fn handle_read(&mut self, now: Instant, took: Duration, bytes: u64) {
        let is_slow = took > SLOW_READ + Duration::from_nanos(bytes * SLOW_READ_NS_PER_BYTE);
        self.slow_reads = match self.slow_reads {
            _ if !is_slow => None,
            // One pause of the server holds up all the reads that are under way.
            Some((count, last)) if now < last + took => Some((count, last)),
            earlier => Some((earlier.map_or(1, |(count, _)| count + 1), now)),
        };
        if self.slow_reads.is_some_and(|(count, _)| count >= SLOW_READS) {
            self.handle_slow_disk(now, self.own);
        }
    }

    pub fn handle_slow_disk(&mut self, now: Instant, server: ServerId) {
        self.slow_disks.note(now, server, REPORT_LASTS);
    }

    /// A server found its link to a peer silent, slow or broken. The fault may lie with either or
    /// with neither, so the caller should also [wait](Self::handle_wait) for that peer.
    pub fn handle_bad_pair(&mut self, now: Instant, reporter: ServerId, peer: ServerId) {
        if reporter == self.own {
            // Its own pings tell more, and tell when the link is well again.
            return;
        }
        self.bad_pairs.note(now, (reporter, peer), REPORT_LASTS);
        if peer != self.own {
            self.unheard.note(now, peer, REPORT_LASTS);
        }
    }

    pub fn has_failed(&self, now: Instant, peer: ServerId) -> bool {
        self.failed.holds(now, peer)
    }

    pub fn link(&self, now: Instant, peer: ServerId) -> Link {
        let link = self.pings.get(&peer).map_or(Link::Good, Pings::link);
        match link {
            _ if self.has_failed(now, peer) => Link::Silent,
            Link::Good if self.overtaken.holds(now, peer) => Link::Overtaken,
            link => link,
        }
    }

    pub fn has_slow_disk(&self, now: Instant) -> bool {
        self.slow_disks.holds(now, self.own)
    }

    pub fn is_silent(&self, peer: ServerId, limits: Limits) -> bool {
        self.pings.get(&peer).is_some_and(|pings| pings.silence >= limits.silence())
    }

    /// Whether a task should give up on a peer that it exchanges frames with.
    pub fn exceeds(&self, peer: ServerId, limits: Limits) -> bool {
        let is_slow = self.pings.get(&peer).is_some_and(|pings| pings.slow_trips >= SLOW_TRIPS);
        is_slow && !limits.tolerates_slowness() || self.is_silent(peer, limits)
    }

    /// Whether another server would probably serve a client better.
    pub fn is_impaired(&self, now: Instant) -> bool {
        let bad = self.pings.values().filter(|pings| pings.link() != Link::Good).count();
        self.has_slow_disk(now) || bad >= 2 && 2 * bad > self.pings.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ServerId = ServerId(1);

    #[test]
    fn a_server_that_was_paused_blames_neither_its_peer_nor_its_disk() {
        let (mut health, before) = (Health::new(ServerId(0)), Instant::now());
        assert!(health.handle_wait(before, PEER));
        assert_eq!(health.poll_ping(before, PEER), Ping::Send);
        let pause = Duration::from_secs(5);
        let mut now = before + pause;
        health.poll_ping(now, PEER);
        (0..8).for_each(|_| health.handle_read(now, pause, 0));
        assert_eq!((health.link(now, PEER), health.has_slow_disk(now)), (Link::Good, false));

        for _ in 0..12 {
            now += PING_TICK;
            health.poll_ping(now, PEER);
            health.handle_read(now, PING_TICK, 0);
        }
        assert_eq!((health.link(now, PEER), health.has_slow_disk(now)), (Link::Silent, true));
    }

    #[test]
    fn of_a_bad_pair_one_works_alone_and_whoever_is_in_two_is_left_out() {
        let (mut health, now) = (Health::new(ServerId(0)), Instant::now());
        let up = [0, 1, 2, 3, 4].map(ServerId);
        health.handle_bad_pair(now, up[2], PEER);
        assert_eq!(health.workers(now, &up).out, [PEER]);
        health.handle_wait(now, PEER);
        health.poll_ping(now, PEER);
        health.handle_pong(now, PEER, true);
        assert_eq!(health.workers(now, &up).alone, [PEER]);
        health.handle_bad_pair(now, up[2], up[3]);
        let workers = health.workers(now, &up);
        assert_eq!((workers.out, workers.together.len()), (vec![up[2]], 4));
        assert_eq!(health.workers(now + REPORT_LASTS, &up).together, up);
    }
}
