//! Drives this server's one record of its peers' [`Health`], with pings on the fast lane.
//!
//! That lane carries a run's frames, so a ping meets the same delays as they do.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use ripplecast_schedule::{Health, Limits, PING_TICK, Ping};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Lane, Net, Request};

const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// It outlasts every timeout of a ping or a probe.
const LONGEST_HOLD: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(super) struct Echo;

impl Request for Echo {
    const NAME: &'static str = "net.ping";
    type Reply = ();
}

impl Net {
    /// Reads or changes the record. `use_it` also gets the time.
    pub fn health<T>(&self, use_it: impl FnOnce(&mut Health, Instant) -> T) -> T {
        use_it(&mut self.0.health.lock(), tokio::time::Instant::now().into_std())
    }

    /// Has this server answer no pings while it cannot work. Only the first call counts.
    pub fn fall_silent_while(&self, is_stuck: impl Fn() -> bool + Send + Sync + 'static) {
        self.0.is_stuck.get_or_init(|| Box::new(is_stuck));
    }

    /// Holds a sign of life back until this server can work, or its asker has long given up.
    pub async fn until_working(&self) {
        let given_up = tokio::time::Instant::now() + LONGEST_HOLD;
        while self.0.is_stuck.get().is_some_and(|is_stuck| is_stuck())
            && tokio::time::Instant::now() < given_up
        {
            self.health(|health, now| health.handle_slow_disk(now, self.id()));
            sleep(2 * PING_TICK).await;
        }
    }

    pub(super) fn answer_pings(&self) {
        let own = Arc::downgrade(&self.0);
        self.handle(move |_, Echo| {
            let own = own.upgrade().map(Self);
            async move {
                if let Some(own) = own {
                    own.until_working().await;
                }
            }
        });
    }

    /// Whether a peer answers in time.
    pub async fn ping(&self, peer: ServerId, timeout: Duration) -> bool {
        self.call(peer, &Echo, timeout).await.is_ok()
    }

    /// Has a peer pinged for a moment, or until it is well.
    pub fn check_on(&self, peer: ServerId) {
        if self.health(|health, now| health.handle_wait(now, peer)) {
            self.spawn(Lane::Fast, self.clone().keep_pinging(peer));
        }
    }

    /// Has these peers pinged until `look` finds something in the record. A wait that ends within
    /// one tick sends no ping.
    pub async fn watch<T>(
        &self,
        peers: &[ServerId],
        mut look: impl FnMut(&Health, Instant) -> Option<T>,
    ) -> T {
        loop {
            if let Some(found) = self.health(|health, now| look(health, now)) {
                // What is known stays fresh for as long as it is used.
                peers.iter().for_each(|&peer| self.check_on(peer));
                return found;
            }
            sleep(PING_TICK).await;
            peers.iter().for_each(|&peer| self.check_on(peer));
        }
    }

    /// Puts first those that are most likely to answer soon, and otherwise keeps the order.
    pub fn sort_by_health(&self, peers: &mut [ServerId]) {
        self.health(|health, now| peers.sort_by_key(|&peer| health.link(now, peer)));
    }

    /// Notes that a peer was asked first, and was late, or another answered before it.
    pub fn note_overtaken(&self, peer: ServerId) {
        self.health(|health, now| health.handle_overtaken(now, peer));
    }

    /// Resolves with a peer that falls silent after this call.
    pub async fn next_silent(&self) -> ServerId {
        let mut silent = self.0.silent.subscribe();
        silent.changed().await.expect("the network has the sender");
        *silent.borrow()
    }

    async fn keep_pinging(self, peer: ServerId) {
        let (mut out, mut was_silent) = (pin!(Fuse::terminated()), false);
        loop {
            let is_silent = self.health(|health, _| health.is_silent(peer, Limits { leniency: 0 }));
            if !std::mem::replace(&mut was_silent, is_silent) && is_silent {
                self.0.silent.send_replace(peer);
            }
            match self.health(|health, now| health.poll_ping(now, peer)) {
                Ping::Send => out.set(self.ping(peer, PING_TIMEOUT).fuse()),
                Ping::Wait => {}
                Ping::Stop => return,
            }
            tokio::select! {
                biased;
                is_answer = &mut out, if !out.is_terminated() => {
                    self.health(|health, now| health.handle_pong(now, peer, is_answer));
                }
                () = sleep(PING_TICK) => {}
            }
        }
    }
}
