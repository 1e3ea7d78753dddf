//! A *prefix* of an open trace: each rank's chunks up to the first that has not arrived.
//!
//! Sealing one leaves the trace open, and adds nothing to what is stored under it. The manifests go
//! under an owner of their own, and so are freed with that.
//!
//! A watched job has a new prefix every few seconds, so its manifests list no chunks. They have the
//! chained hash of all a rank's chunks, and a few *anchors*: the same hash of fewer. A reader lists the
//! chunks after an anchor, and takes them only if they lead to the last hash.

use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ripplecast_trace::{ChunkHash, RankHasher};
use serde::{Deserialize, Serialize};

use crate::inventory::{Selection, Sightings, Sources};
use crate::manifest::{self, GroupSeal};
use crate::record::{GROUP_RANKS, Group, Id, Key, Only, Record};
use crate::seal_batch::{Extent, SealBatch};
use crate::write::Fence;
use crate::{ChunkInfo, Owner, RankManifest, Seal, SealedTrace, Sealing, Store, StoreError};

const GROUPS_AT_ONCE: usize = 16;

/// So many first chunks of a rank, and their chained hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub chunks: u32,
    pub hash: ChunkHash,
}

impl Default for Anchor {
    fn default() -> Self {
        Self { chunks: 0, hash: RankHasher::default().hash() }
    }
}

impl Anchor {
    pub(crate) fn after(self, chunks: &[ChunkInfo]) -> Self {
        let mut hasher = RankHasher::after(self.hash);
        chunks.iter().for_each(|chunk| hasher.push(chunk.hash));
        Self { chunks: self.chunks + chunks.len() as u32, hash: hasher.hash() }
    }
}

/// What a prefix's manifest has of one rank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RankPrefix {
    /// Without its chunks.
    pub outline: RankManifest,
    bytes: u64,
    /// Ascending, and ever closer together. None is needed before the first chunk.
    anchors: Vec<Anchor>,
}

impl RankPrefix {
    fn of(mut outline: RankManifest) -> Self {
        let chunks = std::mem::take(&mut outline.chunks);
        let mut prefix = Self { outline, bytes: 0, anchors: Vec::new() };
        prefix.extend(&chunks);
        prefix
    }

    fn extend(&mut self, chunks: &[ChunkInfo]) {
        for &chunk in chunks {
            let end = self.end().after(&[chunk]);
            // Two for each power of four, so that a reader lists at most a few times what it wants.
            self.anchors.retain(|it| {
                u64::from(end.chunks - it.chunks) < 2 << (it.chunks.trailing_zeros() & !1)
            });
            self.anchors.push(end);
            self.bytes += u64::from(chunk.bytes);
        }
    }

    pub fn end(&self) -> Anchor {
        self.anchor_before(u32::MAX)
    }

    pub fn anchor_before(&self, number: u32) -> Anchor {
        self.anchors.iter().rfind(|it| it.chunks <= number).copied().unwrap_or_default()
    }

    /// Its chunks after one of its anchors, if all have been seen.
    pub fn find(&self, first: Anchor, seen: &Sightings) -> Option<Vec<ChunkInfo>> {
        let (end, variants) =
            (self.end(), manifest::variants(self.outline.rank, first.chunks, seen));
        manifest::choose(
            variants.get(..end.chunks.checked_sub(first.chunks)? as usize)?,
            first.hash,
            end.hash,
        )
    }
}

/// Where the manifests of a batch of a prefix go, and those of an earlier prefix to go on from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifests {
    listed_under: Owner,
    earlier: Option<(Owner, Vec<Id>)>,
}

fn beyond(ranks: &[RankPrefix]) -> Only {
    Only::From(ranks.iter().map(|own| (own.outline.rank, own.end().chunks)).collect())
}

impl Store {
    /// Fixes a prefix of `owner` that has all which was acknowledged before this call, but for what
    /// follows a gap. Its manifests are stored under `listed_under`. An `earlier` prefix saves work.
    pub async fn seal_prefix(
        &self,
        (owner, ranks): (Owner, u32),
        listed_under: Owner,
        earlier: Option<&SealedTrace>,
    ) -> Result<Seal, StoreError> {
        assert_ne!(owner, listed_under, "a trace's own manifests are those of its seal");
        assert!(earlier.is_none_or(|it| it.owner() == owner), "both are prefixes of one trace");
        let sources = self.inventory(owner, (0..ranks.div_ceil(GROUP_RANKS)).collect()).await?;
        let batch = |(sources, numbers): (Sources, Vec<u32>)| {
            let earlier = earlier.and_then(|prefix| {
                let ids = numbers.iter().map(|&number| prefix.manifest_id(number));
                Some((prefix.seal().root.owner, ids.collect::<Option<_>>()?))
            });
            let extent = Extent::Prefix(sources, Manifests { listed_under, earlier });
            SealBatch { owner, numbers, ranks, extent }
        };
        let batches = self.batch_groups(owner, sources).into_iter().map(batch).collect();
        let mut groups = Default::default();
        let waiting = self.check(batches, &mut groups).await?;
        assert_eq!(waiting, None, "a group that may be cut waits for nothing");
        self.seal_groups((owner, listed_under), ranks, &groups).await
    }

    pub(crate) async fn seal_prefix_batch(
        &self,
        batch: &SealBatch,
        sources: &Sources,
        manifests: &Manifests,
    ) -> Result<Vec<GroupSeal>, StoreError> {
        let (groups, ids, seen) = match self.extend_prefix(batch, sources, manifests).await? {
            Some(extended) => extended,
            None => {
                let mut seen = self.list_all(batch.selection(), sources).await?;
                let Sealing::Sealed(groups) = self.manifests(batch, &mut seen).await? else {
                    unreachable!("a group that may be cut waits for nothing")
                };
                let ids = groups.iter().flatten().flat_map(manifest::ids).collect();
                let prefixes = |ranks: Vec<_>| ranks.into_iter().map(RankPrefix::of).collect();
                (groups.into_iter().map(prefixes).collect(), ids, seen)
            }
        };
        let layout = self.layout();
        self.copy_scarce(&layout, batch.owner, &ids, &seen).await?;
        let (mut records, mut sealed) = (Vec::new(), Vec::new());
        for (&group, prefixes) in batch.numbers.iter().zip(groups) {
            let record = Record::new(Key::Manifest { group }, manifest::encode_prefix(&prefixes));
            let sum =
                |of: fn(&RankPrefix) -> u64| prefixes.iter().map(of).fold(0, u64::saturating_add);
            sealed.push(GroupSeal {
                manifest: record.id.hash,
                missing_ranks: sum(|own| (!own.outline.declared).into()),
                chunks: sum(|own| own.end().chunks.into()),
                events: sum(|own| own.outline.events),
                bytes: sum(|own| own.bytes),
            });
            records.push(record);
        }
        self.replicate_under(&layout, manifests.listed_under, records, Fence::None, None).await?;
        Ok(sealed)
    }

    /// An earlier prefix of each group with the chunks that have come since, which it also names. None
    /// if one is gone, or if a declaration or a second variant may overrule it.
    async fn extend_prefix(
        &self,
        batch: &SealBatch,
        sources: &Sources,
        manifests: &Manifests,
    ) -> Result<Option<(Vec<Vec<RankPrefix>>, Vec<Id>, Sightings)>, StoreError> {
        let Some((owner, earlier)) = &manifests.earlier else { return Ok(None) };
        let read = |id| async move {
            let read =
                tokio::time::timeout(crate::store::ASK_TIMEOUT, self.read_one(*owner, id, 0));
            manifest::decode_prefix(&read.await.ok()?.ok()?)
        };
        let groups = join_all(Vec::from_iter(earlier.iter().copied().map(read))).await;
        let Some(mut groups) = Option::<Vec<Vec<RankPrefix>>>::from_iter(groups) else {
            return Ok(None);
        };
        let news =
            batch.numbers.iter().zip(&groups).map(|(&number, ranks)| (number, beyond(ranks)));
        let news = Selection { owner: batch.owner, groups: news.collect() };
        let (seen, mut ids) = (self.list_all(news, sources).await?, Vec::new());
        let has_ended = seen.0.keys().any(|id| matches!(id.key, Key::Declaration { .. }));
        let has_rivals = || batch.groups().any(|group| self.0.packs.has_rivals(group));
        if has_ended || !seen.contested().is_empty() || has_rivals() {
            return Ok(None);
        }
        for own in groups.iter_mut().flatten() {
            let (rank, first) = (own.outline.rank, own.end().chunks);
            let chunks = manifest::variants(rank, first, &seen).concat();
            let id = |(number, chunk): (u32, &ChunkInfo)| Id {
                key: Key::Chunk { rank, number },
                hash: chunk.hash,
            };
            ids.extend((first..).zip(&chunks).map(id));
            own.extend(&chunks);
        }
        Ok(Some((groups, ids, seen)))
    }

    /// Whether a prefix would have more chunks if it were sealed now.
    pub async fn has_outgrown(&self, prefix: &SealedTrace) -> Result<bool, StoreError> {
        let has_more = |number| async move {
            let ranks = prefix.prefixes(number).await?;
            let group = Group { owner: prefix.owner(), number };
            let seen = self.list_holders(Selection::of(group, beyond(&ranks))).await?;
            let next =
                |own: &RankPrefix| Key::Chunk { rank: own.outline.rank, number: own.end().chunks };
            Ok(ranks.iter().any(|own| !seen.variants(next(own)).is_empty()))
        };
        let groups = stream::iter(0..prefix.seal().ranks.div_ceil(GROUP_RANKS));
        groups.map(has_more).buffer_unordered(GROUPS_AT_ONCE).try_any(std::future::ready).await
    }
}
