//! Reads the control plane's files back now and then, and writes a damaged one again from memory.
//!
//! They are otherwise read only at a start, by when every voter's might have a flaw of its own.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_store::disk::offload;
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::{Identity, raft, records};

const PERIOD: Duration = Duration::from_secs(10);
/// It rests at least this many times as long as it reads.
const REST: u32 = 100;

pub(crate) async fn run(node: Arc<Node>) {
    let mut pause = PERIOD;
    loop {
        sleep(pause).await;
        let (disk, begun) = (node.disk.clone(), Instant::now());
        let check =
            move || [raft::LOG_FILE, Identity::FILE].map(|it| records::is_sound(&*disk, it));
        let [log, identity] = offload(&node.disk, check).await;
        pause = PERIOD.max(REST * begun.elapsed().min(PERIOD));
        if !log && let Some(raft) = node.raft().filter(|_| node.replica.is_current()) {
            tracing::warn!("the Raft log's file is damaged, and is written again");
            // A snapshot replaces the whole file.
            node.log.note_damage();
            raft.trigger().snapshot().await.ok();
        }
        if !identity && node.replica.is_current() {
            tracing::warn!("the identity's file is damaged, and is written again");
            // If this fails, the next pass tries again.
            node.update_identity(|_| ()).await.ok();
        }
    }
}
