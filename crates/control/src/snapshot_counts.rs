//! Corrects a count for the kept snapshots of uploads that have no seal.
//!
//! It has all chunks of such an upload, so those that came after the snapshot could hide a loss.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt};
use ripplecast_common::TraceId;
use ripplecast_store::{BlobRef, Health, Owner, Seal, Store};

use crate::{Catalogue, Control};

const SNAPSHOTS_AT_ONCE: usize = 64;
/// Servers of an earlier one cannot count a prefix.
const LEAST_PROTOCOL: u8 = 6;

/// The snapshots that were found whole, by root: at which epoch, and how many chunks their upload had.
/// None is counted again until the epoch changes, or the upload has fewer.
pub(crate) type WholeSnapshots = BTreeMap<BlobRef, (u64, u64)>;

impl Catalogue {
    /// The largest, which has the chunks of all the others.
    pub(crate) fn kept_snapshot_of(&self, upload: Owner) -> Option<Seal> {
        let family = self.traces.family(TraceId(upload.id()));
        let kept = family.filter(|trace| trace.snapshot.is_some() && !trace.is_temporary());
        kept.filter_map(|trace| trace.sealed()).max_by_key(|seal| seal.chunks)
    }
}

impl Control {
    pub(crate) async fn count_with_snapshots(
        &self,
        store: &Store,
        catalogue: &Catalogue,
    ) -> Health {
        let mut health = store.health().await;
        let mut unused = Default::default();
        let (chunks, uneven) = match (&mut health.stock, &mut health.reachable_chunks) {
            _ if catalogue.protocol < LEAST_PROTOCOL => return health,
            (Some(stock), _) => (&mut stock.chunks, &mut stock.uneven),
            (None, Some(reachable)) => (reachable, &mut unused),
            (None, None) => return health,
        };
        let (earlier, mut whole) =
            (self.0.losses.lock().whole_snapshots.clone(), WholeSnapshots::new());
        let mut counts = Vec::new();
        for owner in catalogue.traces.sealed_uploads(None).map(|id| Owner::Trace(id.0)) {
            let Some((seal, &all)) = catalogue.kept_snapshot_of(owner).zip(chunks.get(&owner))
            else {
                continue;
            };
            if earlier
                .get(&seal.root)
                .is_some_and(|&(epoch, then)| epoch == health.epoch && then <= all)
            {
                whole.insert(seal.root, (health.epoch, all));
            } else if !uneven.contains(&owner) {
                counts
                    .push(async move { (owner, seal, all, store.count_prefix(owner, seal).await) });
            }
        }
        let mut counts = stream::iter(counts).buffer_unordered(SNAPSHOTS_AT_ONCE);
        while let Some((owner, seal, all, (found, is_all_told))) = counts.next().await {
            let missing = seal.chunks.saturating_sub(found);
            if missing == 0 {
                whole.insert(seal.root, (health.epoch, all));
                continue;
            }
            // The count is held against the largest snapshot, which may be a temporary one.
            let due = catalogue.traces.sealed_chunks(TraceId(owner.id()));
            chunks.insert(owner, all.min(due.unwrap_or(0).saturating_sub(missing)));
            uneven.extend((!is_all_told).then_some(owner));
        }
        self.0.losses.lock().whole_snapshots = whole;
        health
    }
}
