//! The chunks that a group of an open trace has so far, also those beyond a gap.

use ripplecast_trace::{Chunk, RankId};

use crate::inventory::Selection;
use crate::record::{GROUP_RANKS, Group, Id, Key, Only};
use crate::{Owner, Store, StoreError};

pub struct Arrived {
    store: Store,
    owner: Owner,
    /// By rank and number, with their sizes.
    chunks: Vec<(RankId, u32, Id, usize)>,
}

impl Store {
    /// Of the group that `rank` is in, so many `last` ones of each rank.
    pub async fn arrived(
        &self,
        owner: Owner,
        rank: RankId,
        last: u32,
    ) -> Result<Arrived, StoreError> {
        let seen = self
            .list_holders(Selection::of(
                Group { owner, number: rank.0 / GROUP_RANKS },
                Only::Last(last),
            ))
            .await?;
        let mut chunks = Vec::from_iter(seen.0.iter().filter_map(|(&id, sighting)| {
            let Key::Chunk { rank, number } = id.key else { return None };
            Some((rank, number, id, sighting.bytes as usize))
        }));
        chunks.sort_unstable();
        Ok(Arrived { store: self.clone(), owner, chunks })
    }
}

impl Arrived {
    /// For each of some ranks that has so many, the chunk that has `later` of its others after it.
    pub async fn read_from_end(
        &self,
        ranks: &[RankId],
        later: usize,
    ) -> Result<Vec<Chunk>, StoreError> {
        let of_rank = |&rank: &RankId| {
            let at = self.chunks.partition_point(|it| it.0 <= rank).checked_sub(later + 1)?;
            let (own, number, id, bytes) = self.chunks[at];
            (own == rank).then_some(((rank, number), id, bytes))
        };
        self.store.read_chunks(self.owner, &Vec::from_iter(ranks.iter().filter_map(of_rank))).await
    }
}
