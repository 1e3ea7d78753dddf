//! The chunks that an open trace has so far, also those beyond a gap.

use bytes::Bytes;
use ripplecast_trace::{Chunk, RankId};

use crate::inventory::Selection;
use crate::read::Wanted;
use crate::record::{GROUP_RANKS, Group, Id, Key, Only};
use crate::{Owner, Store, StoreError};

pub struct Arrived {
    store: Store,
    owner: Owner,
    /// By rank and number, with their sizes.
    chunks: Vec<(RankId, u32, Id, usize)>,
}

impl Store {
    /// Of the groups that ascending `ranks` are in, so many `last` ones of each rank.
    pub async fn arrived(
        &self,
        owner: Owner,
        ranks: &[RankId],
        last: u32,
    ) -> Result<Arrived, StoreError> {
        let groups = ranks.chunk_by(|one, next| one.0 / GROUP_RANKS == next.0 / GROUP_RANKS);
        let groups = groups.map(|ranks| (ranks[0].0 / GROUP_RANKS, Only::Last(last))).collect();
        let seen = self.list_holders(Selection { owner, groups }).await?;
        let mut chunks = Vec::from_iter(seen.0.iter().filter_map(|(&id, sighting)| {
            let Key::Chunk { rank, number } = id.key else { return None };
            Some((rank, number, id, sighting.bytes as usize))
        }));
        chunks.sort_unstable();
        Ok(Arrived { store: self.clone(), owner, chunks })
    }

    /// A chunk of an open trace, if this server has it in one variant. It blocks on the disk.
    pub fn arrived_here(&self, owner: Owner, rank: RankId, number: u32) -> Option<Bytes> {
        let group = Group { owner, number: rank.0 / GROUP_RANKS };
        let listed = self.0.packs.list(group, &Some(Key::Chunk { rank, number }).into());
        let [(entry, true)] = &listed[..] else { return None };
        self.0.packs.log(owner)?.read(&[entry.id]).ok()?.pop()?
    }

    /// The same from any of its holders. That none has it proves nothing.
    pub async fn arrived_chunk(
        &self,
        owner: Owner,
        rank: RankId,
        number: u32,
    ) -> Result<Option<Bytes>, StoreError> {
        let (key, group) =
            (Key::Chunk { rank, number }, Group { owner, number: rank.0 / GROUP_RANKS });
        let seen = self.list_holders(Selection::of(group, Some(key))).await?;
        let Some(&(id, sighting)) = seen.variants(key).first() else { return Ok(None) };
        let size_bytes = sighting.bytes as usize;
        Ok(self.read_sighted(Wanted { owner, ids: &[id], size_bytes }).await?.pop())
    }
}

impl Arrived {
    /// One more than the number of the rank's last chunk.
    pub fn count(&self, rank: RankId) -> u32 {
        let last = self.chunks[..self.chunks.partition_point(|it| it.0 <= rank)].last();
        last.filter(|it| it.0 == rank).map_or(0, |it| it.1.saturating_add(1))
    }

    /// For each of some ranks of one group that has so many, the chunk that has `later` of its others after it.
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
