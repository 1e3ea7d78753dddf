//! Has a majority store word of a commit, before a cluster that has started confirms anything.
//!
//! Voters otherwise store it up to a second later. If all stop before that, their entries look like
//! those of a leader that never had a majority, and the log of a tried backup could replace them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::vote::RaftLeaderId;
use ripplecast_net::{Lane, Request};
use serde::{Deserialize, Serialize};

use super::lineage::Stretch;
use crate::control::Node;

/// Long enough for a slow disk.
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Note(Stretch);

impl Request for Note {
    const NAME: &'static str = "raft.note";
    const LANE: Lane = Lane::Control;
    /// Whether it is on the disk.
    type Reply = bool;
}

pub(super) fn register(node: &Arc<Node>) {
    node.handle(|node, Note(stretch)| async move {
        // A damaged file must stay as it is until recovery is over.
        node.raft().is_some() && node.log.store_committed(stretch).await
    });
}

impl Node {
    /// Whether most voters have stored word of this leader's last commit.
    pub async fn spread_commit_note(&self) -> bool {
        let voters = self.log.standing_in_memory().membership;
        if voters.voter_ids().eq([self.contact.id]) {
            return true;
        }
        let leader = self.log.vote().map(|vote| vote.leader_id.to_committed());
        let committed = self.history().and_then(|it| it.committed);
        let Some(stretch) = committed.filter(|it| Some(it.last.leader_id) == leader) else {
            return false;
        };
        let tell = async |id| self.net.call(id, &Note(stretch), TIMEOUT).await.ok()?.then_some(id);
        let mut calls: FuturesUnordered<_> = voters.voter_ids().map(tell).collect();
        let (configs, mut stored) = (voters.membership().get_joint_config(), BTreeSet::new());
        while let Some(id) = calls.next().await {
            stored.extend(id);
            if configs.iter().all(|it| 2 * it.intersection(&stored).count() > it.len()) {
                return true;
            }
        }
        false
    }
}
