//! Taking in packs that were written in another history of the cluster.
//!
//! Terms are versions of a catalogue, so those of two histories say nothing of each other. A server
//! retracts such votes before it takes part. Their bytes then count only for keys that have no others.

use crate::record::{Group, Key};
use crate::vote::{RETRACTION, vote};
use crate::{Owner, Store, StoreError};

const VOTES_PER_RETRACTION: usize = 4096;

impl Store {
    /// Retracts the votes here whose term is not `is_own`. It must have been given no membership yet.
    pub async fn retract_votes(
        &self,
        owner: Owner,
        is_own: impl Fn(u64) -> bool,
    ) -> Result<(), StoreError> {
        assert_eq!(self.layout().epoch, 0, "no other server has seen these votes");
        self.load(owner).await;
        let mut retractions = Vec::new();
        for number in self.0.packs.tallies(owner).into_iter().map(|tally| tally.number) {
            let ids = self
                .0
                .packs
                .list(Group { owner, number }, &None.into())
                .into_iter()
                .map(|it| it.0.id);
            let foreign = Vec::from_iter(ids.filter(|id| {
                matches!(id.key, Key::Vote { term, .. } if term != RETRACTION && !is_own(term))
            }));
            let retract = |votes| vote(number, RETRACTION, votes);
            retractions.extend(foreign.chunks(VOTES_PER_RETRACTION).map(retract));
        }
        if retractions.is_empty() { Ok(()) } else { self.0.packs.write(owner, retractions).await }
    }
}
