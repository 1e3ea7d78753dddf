//! Chunks of sealed traces that no server has any more, as after `forget` or damage to every copy.
//!
//! No repair can make them, so no count of missing copies shows them. Their seal does.

use std::collections::BTreeMap;

use ripplecast_store::{Health, Owner, Seal, Store};

use crate::{Catalogue, Control, Trace};

/// How many chunks each owner has lost.
pub(crate) type Losses = BTreeMap<Owner, u64>;

fn seal(trace: &Trace) -> Option<Seal> {
    postcard::from_bytes(&trace.seal).ok()
}

impl Control {
    /// Counts the missing copies, and takes note of what has none.
    pub(crate) async fn count_with_losses(&self, store: &Store) -> Health {
        let (health, losses) = self.count_losses(store).await;
        if losses == *self.0.losses.lock() {
            return health;
        }
        // One count can miss a chunk that is moving, or that of a trace which has just been deleted.
        let (health, losses) = self.count_losses(store).await;
        if losses.is_empty() || self.read().await.is_ok() {
            *self.0.losses.lock() = losses;
        }
        health
    }

    async fn count_losses(&self, store: &Store) -> (Health, Losses) {
        // First, so that every chunk of its seals was saved before the count.
        let catalogue = self.catalogue();
        let health = store.health().await;
        let known = self.0.losses.lock().clone();
        let lost = |Seal { root, chunks, .. }: Seal| {
            let counted = health.stock.as_ref().and_then(|stock| stock.chunks(root.owner));
            let lost = counted.map(|counted| chunks.saturating_sub(counted));
            lost.or(known.get(&root.owner).copied()).filter(|it| *it > 0).map(|it| (root.owner, it))
        };
        let losses = catalogue.traces.values().filter_map(|it| seal(it).and_then(lost)).collect();
        (health, losses)
    }

    /// How many chunks this server last found to be lost, and the traces that lack them.
    pub fn lost_chunks(&self, catalogue: &Catalogue) -> (u64, Vec<String>) {
        let (known, mut listed, mut names) = (self.0.losses.lock(), Losses::new(), Vec::new());
        for trace in catalogue.traces.values() {
            if let Some((&owner, &lost)) =
                seal(trace).and_then(|seal| known.get_key_value(&seal.root.owner))
            {
                listed.insert(owner, lost);
                names.push(trace.name.clone());
            }
        }
        (listed.values().sum(), names)
    }
}
