//! Lets a cluster go on when one of only two voters has lost its disk, and a third server is there.
//!
//! The third of three loses its vote while it is down. Every majority of the remaining pair includes both,
//! so either has all that the pair confirmed, and no leader can be elected or commit without it. A lost one's
//! seat may therefore agree to whatever all other voters beside it agree to. That only has to last
//! until the leader has given the seat to a live server.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use ripplecast_trace::ServerId;
use tokio::time::sleep;

use super::recovery::ask_peers;
use super::{Echo, LogId};
use crate::node::Node;
use crate::startup::Vacancy;

const CHECK_EVERY: Duration = Duration::from_millis(500);
const ECHO_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn watch(node: &Arc<Node>) {
    loop {
        sleep(CHECK_EVERY).await;
        let own = node.log.standing_in_memory();
        let configs = own.membership.membership().get_joint_config();
        let mut vacant = None;
        for &voter in Vec::from_iter(configs.iter().filter(|voters| voters.len() == 2).flatten()) {
            if node.net.call(voter, &Echo, ECHO_TIMEOUT).await.is_err() {
                vacant = ask_peers(node, &own, None).await.vacancy();
                break;
            }
        }
        if std::mem::replace(&mut *node.vacancy.lock(), vacant).is_none()
            && let Some(Vacancy { lost: voter, .. }) = vacant
        {
            tracing::warn!(%voter, "one of two voters has lost its disk, and the other goes on for both");
        }
    }
}

impl Node {
    /// If this voter's seat is vacant: the others whose agreement counts as its own.
    pub(super) fn deputies_of(&self, voter: ServerId) -> Option<BTreeSet<ServerId>> {
        self.vacancy.lock().filter(|it| it.lost == voter)?;
        let membership = self.log.standing_in_memory().membership;
        let configs =
            membership.membership().get_joint_config().iter().filter(|it| it.contains(&voter));
        let others = configs.clone().flatten().filter(|id| ![voter, self.contact.id].contains(id));
        configs.clone().any(|voters| voters.len() == 2).then(|| others.copied().collect())
    }

    /// Resolves once these voters have this leader's log up to `last`. None if it no longer leads.
    pub(super) async fn until_held_by(
        &self,
        voters: &BTreeSet<ServerId>,
        last: Option<LogId>,
    ) -> Option<()> {
        let mut metrics = self.raft()?.metrics();
        for voter in voters {
            while metrics.borrow_watched().replication.as_ref()?.get(voter).copied().flatten()
                < last
            {
                metrics.changed().await.ok()?;
            }
        }
        Some(())
    }
}
