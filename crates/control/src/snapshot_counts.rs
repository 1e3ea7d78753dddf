//! Corrects a count for the snapshots of uploads that have no seal.
//!
//! It has all chunks of such an upload, so those that came after the snapshot could hide a loss.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt};
use ripplecast_common::TraceId;
use ripplecast_store::{Health, Owner, Seal, Store};

use crate::{Catalogue, Control};

const SNAPSHOTS_AT_ONCE: usize = 64;
/// Servers of an earlier one cannot count a prefix.
const LEAST_PROTOCOL: u8 = 6;

/// While this stays, and the upload has no fewer chunks, its snapshots have lost nothing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Occasion {
    epoch: u64,
    damaged_copies: u64,
    kept: Option<Seal>,
}

/// The uploads whose snapshots were found whole, with how many chunks each had.
pub(crate) type WholeSnapshots = BTreeMap<Owner, (Occasion, u64)>;

impl Catalogue {
    /// The largest kept one and the largest temporary one. Each has the chunks of all smaller ones.
    pub(crate) fn largest_snapshots_of(&self, upload: Owner) -> [Option<Seal>; 2] {
        [false, true].map(|is_temporary| {
            let family = self.traces.family(TraceId(upload.id()));
            let own =
                family.filter(|it| it.snapshot.is_some() && it.is_temporary() == is_temporary);
            own.filter_map(|trace| trace.sealed()).max_by_key(|seal| seal.chunks)
        })
    }
}

impl Control {
    pub(crate) async fn count_with_snapshots(
        &self,
        store: &Store,
        catalogue: &Catalogue,
    ) -> Health {
        let mut health = store.health().await;
        let uploads = || catalogue.traces.sealed_uploads(None).map(|id| Owner::Trace(id.0));
        let (mut unused, are_some_away) =
            (std::collections::BTreeSet::new(), health.stock.is_none());
        let (chunks, uneven) = match (&mut health.stock, &mut health.reachable_chunks) {
            _ if catalogue.protocol < LEAST_PROTOCOL || uploads().next().is_none() => {
                return health;
            }
            (Some(stock), _) => (&mut stock.chunks, &mut stock.uneven),
            (None, Some(reachable)) => (reachable, &mut unused),
            (None, None) => return health,
        };
        let damage = store.count_damage().await;
        let (earlier, mut whole) =
            (self.0.losses.lock().whole_snapshots.clone(), WholeSnapshots::new());
        let mut counts = Vec::new();
        for owner in uploads() {
            let Some(&all) = chunks.get(&owner) else { continue };
            let [kept, temporary] = catalogue.largest_snapshots_of(owner);
            let now = damage.map(|it| Occasion { epoch: health.epoch, damaged_copies: it, kept });
            let is_known = earlier.get(&owner).is_some_and(|it| Some(it.0) == now && it.1 <= all);
            if !is_known && uneven.contains(&owner) {
                continue;
            }
            whole.extend(now.map(|now| (owner, (now, all))));
            // Every watched job has a temporary one, so those are counted only on a suspicion.
            let may_have_lost =
                are_some_away || damage != Some(0) || catalogue.last_removal().concerns(owner);
            let seals = kept.into_iter().chain(temporary.filter(|_| may_have_lost));
            let count = |seal| async move { (owner, seal, store.count_prefix(owner, seal).await) };
            counts.extend(seals.filter(|_| !is_known).map(count));
        }
        let mut counts = stream::iter(counts).buffer_unordered(SNAPSHOTS_AT_ONCE);
        while let Some((owner, seal, (found, is_all_told))) = counts.next().await {
            let missing @ 1.. = seal.chunks.saturating_sub(found) else { continue };
            whole.remove(&owner);
            // The count is held against the largest snapshot, which may be the other one.
            let due = catalogue.traces.sealed_chunks(TraceId(owner.id()));
            let left = due.unwrap_or(0).saturating_sub(missing);
            chunks.entry(owner).and_modify(|all| *all = left.min(*all));
            uneven.extend((!is_all_told).then_some(owner));
        }
        self.0.losses.lock().whole_snapshots = whole;
        health
    }
}
