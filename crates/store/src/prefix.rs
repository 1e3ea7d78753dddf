//! A *prefix* of an open trace: each rank's chunks up to the first that has not arrived.
//!
//! Sealing one leaves the trace open, and adds nothing to what is stored under it. The manifests go
//! under an owner of their own, and so are freed with that.
//!
//! A watched job has a new prefix every few seconds, so its manifests list no chunks. They have the
//! chained hash of all a rank's chunks, and a few *anchors*: the same hash of fewer. A reader lists the
//! chunks after an anchor, and takes them only if they lead to the last hash.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use ripplecast_trace::{ChunkHash, RankHasher};
use serde::{Deserialize, Serialize};

use crate::inventory::{Selection, Sightings, Sources};
use crate::manifest::{self, GroupSeal};
use crate::pieces::{self, Piece};
use crate::record::{GROUP_RANKS, Id, Key, Only, Record};
use crate::seal_batch::{Extent, SealBatch, Turn};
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

impl Manifests {
    pub fn has_earlier(&self) -> bool {
        self.earlier.is_some()
    }
}

/// Each group's ranks.
type Prefixes = BTreeMap<u32, Vec<RankPrefix>>;

fn beyond<'a>(ranks: impl IntoIterator<Item = &'a RankPrefix>) -> Only {
    Only::From(ranks.into_iter().map(|own| (own.outline.rank, own.end().chunks)).collect())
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
        mut turn: Turn,
        mut sources: Sources,
        manifests: &Manifests,
    ) -> Result<Vec<GroupSeal>, StoreError> {
        let (owner, ranks) = (batch.owner, batch.ranks);
        let (sizes, earlier) = tokio::join!(
            biased;
            self.group_sizes(owner, &batch.numbers),
            self.read_earlier(batch, manifests)
        );
        let mut extended = None;
        if let Some(earlier) = earlier {
            let known = |number| earlier[&number].iter().map(|it| u64::from(it.end().chunks)).sum();
            let news =
                sizes.iter().map(|&(number, all)| (number, all.saturating_sub(known(number))));
            let pieces = Piece::all(owner, ranks, &Vec::from_iter(news));
            turn = self.with_memory(turn, batch, pieces::memory_bytes(&pieces, 0)).await;
            extended = self.extend_prefix(earlier, &pieces, &mut sources).await?;
        }
        let mut groups = match extended {
            Some(groups) => groups,
            None => {
                let pieces = Piece::all(owner, ranks, &sizes);
                turn = self.with_memory(turn, batch, pieces::memory_bytes(&pieces, 0)).await;
                self.new_prefix(batch, &pieces, &mut sources).await?
            }
        };
        let (_turn, layout) = (turn, self.layout());
        let (mut records, mut sealed) = (Vec::new(), Vec::new());
        for &group in &batch.numbers {
            let prefixes = groups.remove(&group).expect("each group is in a piece");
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

    async fn new_prefix(
        &self,
        batch: &SealBatch,
        pieces: &[Piece],
        sources: &mut Sources,
    ) -> Result<Prefixes, StoreError> {
        let mut prefixes = Prefixes::new();
        for piece in pieces {
            let mut seen = self.list_piece(piece, sources).await?;
            let Sealing::Sealed(groups) = self.manifests(batch, piece, &mut seen).await? else {
                unreachable!("a group that may be cut waits for nothing")
            };
            let ids = Vec::from_iter(groups.iter().flatten().flat_map(manifest::ids));
            self.copy_scarce(&self.layout(), batch.owner, &ids, &seen).await?;
            for (&number, ranks) in piece.numbers.iter().zip(groups) {
                prefixes.entry(number).or_default().extend(ranks.into_iter().map(RankPrefix::of));
            }
        }
        Ok(prefixes)
    }

    /// None if a group's is gone, or if a second variant may overrule it.
    async fn read_earlier(&self, batch: &SealBatch, manifests: &Manifests) -> Option<Prefixes> {
        let (owner, earlier) = manifests.earlier.as_ref()?;
        let read = |id: Id| async move {
            let read =
                tokio::time::timeout(crate::store::ASK_TIMEOUT, self.read_one(*owner, id, 0));
            Some((id.group(), manifest::decode_prefix(&read.await.ok()?.ok()?)?))
        };
        let groups = join_all(Vec::from_iter(earlier.iter().copied().map(read))).await;
        let has_rivals = batch.groups().any(|group| self.0.packs.has_rivals(group));
        Option::from_iter(groups).filter(|_| !has_rivals)
    }

    /// Adds the chunks that have come since. None if a declaration or a second variant may overrule it.
    async fn extend_prefix(
        &self,
        mut groups: Prefixes,
        pieces: &[Piece],
        sources: &mut Sources,
    ) -> Result<Option<Prefixes>, StoreError> {
        for piece in pieces {
            let is_in = |own: &RankPrefix| piece.has(own.outline.rank);
            let news =
                |&number: &u32| (number, beyond(groups[&number].iter().filter(|it| is_in(it))));
            let news =
                Selection { owner: piece.owner, groups: piece.numbers.iter().map(news).collect() };
            let (seen, mut ids) = (self.list_all(news, sources).await?, Vec::new());
            let has_ended = seen.0.keys().any(|id| matches!(id.key, Key::Declaration { .. }));
            if has_ended || !seen.contested().is_empty() {
                return Ok(None);
            }
            let listed = groups.iter_mut().filter(|it| piece.numbers.contains(it.0));
            for own in listed.flat_map(|it| it.1).filter(|it| is_in(it)) {
                let (rank, first) = (own.outline.rank, own.end().chunks);
                let chunks = manifest::variants(rank, first, &seen).concat();
                let id = |(number, chunk): (u32, &ChunkInfo)| Id {
                    key: Key::Chunk { rank, number },
                    hash: chunk.hash,
                };
                ids.extend((first..).zip(&chunks).map(id));
                own.extend(&chunks);
            }
            self.copy_scarce(&self.layout(), piece.owner, &ids, &seen).await?;
        }
        Ok(Some(groups))
    }

    /// Whether a prefix would have more chunks if it were sealed now.
    pub async fn has_outgrown(&self, prefix: &SealedTrace) -> Result<bool, StoreError> {
        let has_more = |number| async move {
            let ranks = prefix.prefixes(number).await?;
            let next =
                |own: &RankPrefix| Key::Chunk { rank: own.outline.rank, number: own.end().chunks };
            let groups = ranks.iter().map(|own| (number, Some(next(own)).into())).collect();
            let seen = self.list_holders(Selection { owner: prefix.owner(), groups }).await?;
            Ok(!seen.0.is_empty())
        };
        let groups = stream::iter(0..prefix.seal().ranks.div_ceil(GROUP_RANKS));
        groups.map(has_more).buffer_unordered(GROUPS_AT_ONCE).try_any(std::future::ready).await
    }
}
