//! Listing, reading and writing an owner's records as they are, for a backup and its restore.
//!
//! An owner is listed in *pages* of 64 groups, and its blobs all fall into the first. An open trace's
//! listing is an [inventory](crate::inventory), which has all that was acknowledged before it or fails.
//! Any other is held against what the catalogue refers to, and so waits for no server that is away.
//! Votes are left out, since their terms mean nothing in another cluster; so are the bytes that lost one.

mod small;

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use ripplecast_common::ApiError;
use ripplecast_net::Payload;
use ripplecast_trace::{ChunkHash, RankId};
use serde::{Deserialize, Serialize};

pub use self::small::{SMALL_OWNER_BYTES, SMALL_OWNERS};
pub use crate::blob::pieces;
use crate::inventory::{Selection, Sightings, Sources, changing};
use crate::read::Wanted;
use crate::record::{BLOB_GROUPS, Entry, GROUP_RANKS, Group, Id, Key, Record, batches};
use crate::vote::{RESTORED, vote};
use crate::{BlobRef, Owner, SealedTrace, Store, StoreError, manifest};

const PAGE_GROUPS: u32 = BLOB_GROUPS as u32;
const GROUPS_AT_ONCE: usize = 16;

/// Names one record. Backups store it, so its encoding never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    id: Id,
    bytes: u32,
}

/// Records with their bytes, one after another. Backups store this too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    pub items: Vec<Item>,
    pub bytes: Bytes,
}

/// A blob that a trace or run cannot do without.
#[derive(Clone, Copy)]
pub struct Need {
    pub blob: BlobRef,
    pub refers_to: Option<References>,
}

/// Finds in a blob's bytes the further blobs that are needed with it.
pub type References = fn(&[u8]) -> Result<Vec<BlobRef>, ApiError>;

impl From<BlobRef> for Need {
    fn from(blob: BlobRef) -> Self {
        Self { blob, refers_to: None }
    }
}

/// What a listing must show, because the catalogue refers to it.
#[derive(Default)]
pub struct Expected {
    /// It is an open trace, whose chunks nothing refers to.
    pub is_open: bool,
    /// Those that have their chunks or their manifests under it.
    pub sealed: Vec<SealedTrace>,
    pub blobs: Vec<BlobRef>,
}

/// How many pages an owner has, whose chunks are of so many ranks.
pub fn pages(ranks: u32) -> u32 {
    ranks.div_ceil(GROUP_RANKS * PAGE_GROUPS).max(1)
}

fn groups_of(page: u32) -> Range<u32> {
    page.saturating_mul(PAGE_GROUPS)..page.saturating_add(1).saturating_mul(PAGE_GROUPS)
}

impl Owner {
    pub fn name_in_backups(self) -> String {
        format!("{}-{}", self.kind(), self.id())
    }
}

impl Item {
    pub fn blob_hash(&self) -> Option<ChunkHash> {
        (self.id.key == Key::Blob).then_some(self.id.hash)
    }

    pub fn is_chunk(&self) -> bool {
        matches!(self.id.key, Key::Chunk { .. })
    }

    /// For a chunk or a declaration, what it shares with any other bytes that may take its place.
    pub fn place(&self) -> Option<impl Ord + use<>> {
        self.id.key.conflict().map(|_| self.id.key)
    }

    pub fn size_bytes(items: &[Self]) -> u64 {
        items.iter().map(|item| u64::from(item.bytes)).sum()
    }

    /// Cuts `items` into runs that each suit one transfer.
    pub fn batches(items: &[Self]) -> Vec<&[Self]> {
        batches(items, |&Self { id, bytes }| Entry { id, bytes, voteless: false }.weight_bytes())
    }
}

impl Bundle {
    /// Whether the bytes are exactly those that the items name. It hashes them all.
    pub fn is_whole(&self) -> bool {
        self.records().is_some()
    }

    /// Only these of its records. It must be whole.
    #[must_use]
    pub fn only(mut self, is_wanted: impl Fn(&Item) -> bool) -> Self {
        let all = self.items.iter().map(|item| (*item, self.bytes.split_to(item.bytes as usize)));
        let (items, bytes): (_, Vec<_>) = all.filter(|(item, _)| is_wanted(item)).unzip();
        Self { items, bytes: bytes.concat().into() }
    }

    fn records(&self) -> Option<Vec<Record>> {
        let mut rest = self.bytes.clone();
        if rest.len() as u64 != Item::size_bytes(&self.items) {
            return None;
        }
        let record = |&Item { id, bytes }: &Item| {
            let bytes = rest.split_to(bytes as usize);
            id.names(&bytes).then_some(Record { id, voteless: false, payload: Payload(bytes) })
        };
        self.items.iter().map(record).collect()
    }
}

fn items(seen: Sightings) -> Vec<Item> {
    let kept = seen.0.into_iter().filter(|(id, _)| !matches!(id.key, Key::Vote { .. }));
    kept.map(|(id, sighting)| Item { id, bytes: sighting.bytes }).collect()
}

impl Store {
    /// All of a page that was acknowledged before this call, group by group.
    pub async fn list_page(
        &self,
        owner: Owner,
        page: u32,
        expected: &Expected,
    ) -> Result<Vec<Item>, StoreError> {
        let blobs = if page == 0 { self.blob_ids(owner, expected).await? } else { BTreeSet::new() };
        let (sources, proof) = self.reachable_sources(owner, groups_of(page).collect()).await?;
        if expected.is_open {
            proof?;
        }
        let blobs = &blobs;
        let list = |(sources, numbers): (Sources, Vec<u32>)| async move {
            let mut seen = self.list_all(Selection::whole(owner, &numbers), &sources).await?;
            let mut ids =
                Vec::from_iter(blobs.iter().copied().filter(|id| numbers.contains(&id.group())));
            for number in numbers {
                ids.extend(expected.sealed_ids(Group { owner, number }).await?);
            }
            let expected = ids;
            // A seal outranks any vote, and an adopted server may bring another history's.
            let named = expected.iter().filter_map(|id| Some((*id, seen.0.get(id)?.clone())));
            let named = Vec::from_iter(named);
            self.drop_losers(owner, &mut seen).await?;
            seen.0.extend(named);
            let Some(missing) = expected.into_iter().find(|id| !seen.0.contains_key(id)) else {
                return Ok(items(seen));
            };
            // A search tells whether it is away, on the move or lost.
            self.find(Wanted { owner, ids: &[missing], size_bytes: 0 }).await.and(Err(changing()))
        };
        let batches = stream::iter(self.batch_groups(owner, sources));
        let mut items: Vec<Item> = batches.map(list).buffered(GROUPS_AT_ONCE).try_concat().await?;
        items.sort_by_key(|item| item.id.group());
        Ok(items)
    }

    async fn blob_ids(
        &self,
        owner: Owner,
        expected: &Expected,
    ) -> Result<BTreeSet<Id>, StoreError> {
        let roots = expected.sealed.iter().map(|sealed| &sealed.seal().root);
        let mut ids = BTreeSet::new();
        for blob in roots.chain(&expected.blobs).filter(|it| it.owner == owner) {
            ids.extend(self.records_of(blob).await?);
        }
        Ok(ids)
    }

    /// The bytes of listed records. One that was never acknowledged may be gone, and a new listing
    /// then leaves it out.
    pub async fn read_bundle(&self, owner: Owner, items: &[Item]) -> Result<Bytes, StoreError> {
        let read = |items: &[Item]| {
            let ids = Vec::from_iter(items.iter().map(|item| item.id));
            let size_bytes = Item::size_bytes(items) as usize;
            async move { self.find(Wanted { owner, ids: &ids, size_bytes }).await }
        };
        let reads = Vec::from_iter(items.chunk_by(|a, b| a.id.group() == b.id.group()).map(read));
        let found: Vec<Bytes> = stream::iter(reads).buffered(GROUPS_AT_ONCE).try_concat().await?;
        Ok(found.concat().into())
    }

    async fn find(&self, wanted: Wanted<'_>) -> Result<Vec<Bytes>, StoreError> {
        let found = self.search(wanted).await.map_err(|error| self.word_read_error(error))?;
        found.ok_or(StoreError::Lost(wanted.owner))
    }

    /// What of a page is on enough of its holders to count as saved.
    pub async fn saved_of_page(&self, owner: Owner, page: u32) -> Result<Vec<Item>, StoreError> {
        let layout = &self.layout();
        let list = |(_, numbers): (Vec<_>, Vec<u32>)| self.saved(Selection::whole(owner, &numbers));
        let with_holders = |number| (number, layout.sorted_holders(Group { owner, number }));
        let batches = self.batch_groups(owner, groups_of(page).map(with_holders));
        stream::iter(batches).map(list).buffered(GROUPS_AT_ONCE).try_concat().await
    }

    async fn saved(&self, selection: Selection) -> Result<Vec<Item>, StoreError> {
        let (mut seen, layout) = (self.list_holders(selection).await?, self.layout());
        seen.0.retain(|_, it| layout.machines(it.servers.iter().copied()) >= self.quorum());
        Ok(items(seen))
    }

    /// Saves records from a backup. No upload to their owner may be possible yet.
    pub async fn restore_bundle(&self, owner: Owner, bundle: Bundle) -> Result<(), StoreError> {
        let admission = self.admit(bundle.bytes.len() as u64).await?;
        let mut records = self.offload(move || bundle.records()).await.ok_or_else(|| {
            StoreError::Invalid("the bytes sent do not have the hashes that name them".into())
        })?;
        // They must outrank what failed uploads left on the original's servers, which may be adopted.
        let ids = records.iter().map(|it| it.id).filter(|id| id.key.conflict().is_some());
        let ids = Vec::from_iter(ids);
        let groups = ids.chunk_by(|one, other| one.group() == other.group());
        records.extend(groups.map(|ids| vote(ids[0].group(), RESTORED, ids)));
        self.replicate(owner, records, Some(admission)).await
    }
}

impl Expected {
    /// The manifests and the chunks that the seals have in a group.
    async fn sealed_ids(&self, Group { owner, number }: Group) -> Result<BTreeSet<Id>, StoreError> {
        let listed = self.sealed.iter().filter(|sealed| sealed.seal().root.owner == owner);
        let mut ids = BTreeSet::from_iter(listed.filter_map(|sealed| sealed.manifest_id(number)));
        for sealed in self.sealed.iter().filter(|sealed| sealed.owner() == owner) {
            let ranks = number.saturating_mul(GROUP_RANKS)..sealed.seal().ranks;
            for rank in ranks.take(GROUP_RANKS as usize) {
                ids.extend(manifest::ids(&*sealed.rank(RankId(rank)).await?));
            }
        }
        Ok(ids)
    }
}
