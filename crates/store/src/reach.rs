//! Noticing that a server is gone, or that this one is cut off from a chunk's holders, so that nobody waits in vain.
//!
//! Writes and reads wait long for a holder, since a slow link must not fail them. A holder that is
//! only slow still answers on the fast lane. Giving up acknowledges nothing, so it is always safe.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_schedule::{Health, Limits};
use ripplecast_trace::{RankId, ServerId};

use crate::record::Group;
use crate::{GROUP_RANKS, Owner, Store, StoreError};

const QUIET_BEFORE_PING: Duration = Duration::from_millis(1500);
const SECOND_CHANCE: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_millis(2500);

impl Store {
    /// Resolves once another server answers no pings.
    pub(crate) async fn silence(&self, server: ServerId) {
        let is_silent =
            |health: &Health, _| health.is_silent(server, Limits { leniency: 1 }).then_some(());
        self.0.net.watch(&[server], is_silent).await;
    }

    /// The same, but one that was silent earlier gets a moment to show that it is back.
    pub(crate) async fn fresh_silence(&self, server: ServerId) {
        tokio::join!(self.silence(server), tokio::time::sleep(SECOND_CHANCE));
        self.silence(server).await;
    }

    /// Resolves once another server is marked down, or if it is so already, answers no ping.
    pub(crate) async fn fall(&self, server: ServerId) {
        if server == self.id() || self.layout().epoch == 0 {
            return std::future::pending().await;
        }
        if !self.is_live(server) {
            return self.fresh_silence(server).await;
        }
        while let layout = self.layout()
            && layout.is_live(server)
        {
            self.reach(layout.epoch + 1).await;
        }
    }

    /// Does a client's `work` on these ranks, but gives it up once too few of their holders answer.
    pub async fn unless_cut_off<T, E: From<StoreError>>(
        &self,
        owner: Owner,
        ranks: impl IntoIterator<Item = RankId>,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let groups: BTreeSet<_> = ranks.into_iter().map(|rank| rank.0 / GROUP_RANKS).collect();
        let cut_off = async {
            loop {
                tokio::time::sleep(QUIET_BEFORE_PING).await;
                if !self.reaches_holders(owner, &groups).await {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = cut_off => {
                let cause = format!("server {} cannot reach the data's holders", self.id());
                Err(StoreError::Unavailable(cause).into())
            }
        }
    }

    /// Whether a quorum of each group's holders answers, or all of them where there are fewer.
    async fn reaches_holders(&self, owner: Owner, groups: &BTreeSet<u32>) -> bool {
        let layout = self.layout();
        let holders: Vec<_> =
            groups.iter().map(|&number| layout.holders(Group { owner, number })).collect();
        let mut silent: BTreeSet<_> = holders.iter().flatten().copied().collect();
        silent.remove(&self.id());
        let ping = |&server| async move { (server, self.0.net.ping(server, PING_TIMEOUT).await) };
        let mut replies: FuturesUnordered<_> = silent.iter().map(ping).collect();
        while let Some((server, has_answered)) = replies.next().await {
            if has_answered {
                silent.remove(&server);
            }
        }
        holders.iter().all(|holders| {
            let answering = holders.iter().filter(|holder| !silent.contains(holder)).count();
            answering >= self.quorum().min(holders.len())
        })
    }
}
