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

/// What the seals list beyond what was counted. Nothing is said of an owner without a count.
fn losses(catalogue: &Catalogue, counted: impl Fn(Owner) -> Option<u64>) -> Losses {
    let lost = |Seal { root, chunks, .. }: Seal| {
        let lost = chunks.saturating_sub(counted(root.owner)?);
        (lost > 0).then_some((root.owner, lost))
    };
    catalogue.traces.values().filter_map(|it| seal(it).and_then(lost)).collect()
}

impl Control {
    /// Counts the missing copies, and takes note of what has none.
    pub(crate) async fn count_with_losses(&self, store: &Store) -> Health {
        // First, so that every chunk of its seals was saved before the counts.
        let catalogue = self.catalogue();
        let mut health = store.health().await;
        let mut known = self.0.losses.lock().clone();
        // Twice, for traces whose repair ended during the first count.
        for _ in 0..2 {
            let earlier = health.stock.clone();
            let suspected = losses(&catalogue, |owner| earlier.as_ref()?.chunks(owner));
            // What cannot be counted now may have come back.
            known.retain(|owner, lost| suspected.get(owner) == Some(lost));
            if known == suspected {
                break;
            }
            // One count can miss a chunk that is moving.
            health = store.health().await;
            known = losses(&catalogue, |owner| {
                health.stock.as_ref()?.all_chunks(earlier.as_ref()?, owner)
            });
            // The read brings news of a trace that has just been deleted.
            if !known.is_empty() && self.read().await.is_err() {
                known.clear();
                break;
            }
        }
        *self.0.losses.lock() = known;
        health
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
