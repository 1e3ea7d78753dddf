//! Taking the copies that repair offers, within budgets.
//!
//! However many servers offer at once, repair gets a third of the time of a few transfers, a bounded
//! rate, and none of the disk's last reserve. So it cannot crowd out the work that it protects.

use std::time::Duration;

use ripplecast_net::{Lane, Payload, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::keep::Purpose;
use crate::read::Wanted;
use crate::record::{BATCH_BYTES, Entry, Group, Record};
use crate::{Store, StoreError};

/// Two full batches, or sixteen small ones.
pub(crate) const IN_FLIGHT_BYTES: usize = 2 * BATCH_BYTES;
const LEAST_CHARGE_BYTES: usize = IN_FLIGHT_BYTES / 16;
/// All that is in flight takes at least this long, which makes 64 MiB/s.
const LEAST_TURN: Duration = Duration::from_millis(125);
/// A transfer rests this many times as long as it took, so a slow disk, link or core slows it more.
const REST: u32 = 2;

/// Tells a holder to fetch these records, unless it has had them from another server meanwhile.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pull {
    pub from: ServerId,
    pub group: Group,
    pub entries: Vec<Entry>,
}

impl Request for Pull {
    const NAME: &'static str = "store.pull";
    const CANCELLABLE: bool = true;
    type Reply = Result<(), StoreError>;
}

impl Store {
    pub(crate) fn serve_pulls(&self) {
        self.handle(|store, request: Pull| async move { store.pull(request).await });
    }

    async fn pull(&self, Pull { from, group, entries }: Pull) -> Result<(), StoreError> {
        let _alone =
            self.0.pull_locks[group.seed() as usize % self.0.pull_locks.len()].lock().await;
        let entries =
            self.consult(group.owner, move |it| it.0.packs.lacking(group.owner, entries)).await;
        if entries.is_empty() {
            return Ok(());
        }
        let weight_bytes: usize = entries.iter().map(Entry::weight_bytes).sum();
        let charge_bytes = weight_bytes.clamp(LEAST_CHARGE_BYTES, IN_FLIGHT_BYTES);
        let turn = self.0.repairs.clone().acquire_many_owned(charge_bytes as u32).await;
        let begun = Instant::now();
        let copied = self.copy(from, group, entries).await;
        let least = LEAST_TURN.mul_f64(weight_bytes as f64 / charge_bytes as f64);
        let rest = (begun.elapsed() * REST).max(least.saturating_sub(begun.elapsed()));
        self.0.net.spawn(Lane::Bulk, async move {
            // A transfer that timed out says little about this server.
            sleep(rest.min(Duration::from_secs(10))).await;
            drop(turn);
        });
        copied
    }

    async fn copy(&self, from: ServerId, group: Group, all: Vec<Entry>) -> Result<(), StoreError> {
        // A full disk is offered the same records again and again, and should not fetch them.
        let (store, wanted) = (self.clone(), all.clone());
        self.offload(move || store.find_room(group.owner, &wanted, Purpose::Repair).map(drop))
            .await?;
        let ids: Vec<_> = all.iter().map(|entry| entry.id).collect();
        let size_bytes = all.iter().map(|entry| entry.bytes as usize).sum();
        let found =
            self.read_from(from, Wanted { owner: group.owner, ids: &ids, size_bytes }).await?;
        let records = ids.iter().zip(found).filter_map(|(&id, bytes)| {
            Some(Record { id, voteless: true, payload: Payload(bytes?) })
        });
        let records: Vec<_> = records.collect();
        let count = records.len();
        self.keep(group.owner, records, Purpose::Write, None).await?;
        if count < ids.len() {
            return Err(StoreError::Unavailable(format!("server {from} no longer has a copy")));
        }
        Ok(())
    }
}
