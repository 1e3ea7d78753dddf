//! Listing, reading and writing an owner's records as they are, for a backup and its restore.
//!
//! An owner is listed in *pages* of 64 groups, and its blobs all fall into the first. An open trace's
//! listing is an [inventory](crate::inventory), which has all that was acknowledged before it or fails.
//! Any other is held against what the catalogue refers to, and so waits for no server that is away.
//! Votes are left out, since their terms mean nothing in another cluster; so are the bytes that lost one.

mod small;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use ripplecast_common::ApiError;
use ripplecast_net::Payload;
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

pub use self::small::{SMALL_OWNER_BYTES, SMALL_OWNERS};
pub use crate::blob::pieces;
use crate::inventory::{Selection, Sightings, Sources, changing};
use crate::pieces::{self, PIECE_RECORDS, Piece};
use crate::read::Wanted;
use crate::record::{BLOB_GROUPS, Entry, GROUP_RANKS, Group, Id, Key, Record, batches};
use crate::vote::{RESTORED, vote};
use crate::{BlobRef, Owner, Reserved, SealedTrace, Store, StoreError, manifest};

const PAGE_GROUPS: u32 = BLOB_GROUPS as u32;
const GROUPS_AT_ONCE: usize = 16;
/// A listed record as an item, in the reply, and in its manifest before and after that is decoded.
const ITEM_BYTES: u64 = 128;
/// What a record takes beside its bytes while it is sent to its holders. A running job's are mostly this.
const SAVING_BYTES: u64 = 768;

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

/// Which of a page's groups a listing is of.
#[derive(Clone, Copy)]
pub enum Groups {
    All,
    /// From this one on, counted from the page's first, as many as suit one reply.
    From(u32),
}

/// The listing of some of a page's groups.
pub struct Part {
    pub items: Vec<Item>,
    /// Where the page goes on, if it does.
    pub next: Option<u32>,
    /// For the items and their encoding.
    pub memory: Option<Reserved>,
}

/// How many pages an owner has, whose chunks are of so many ranks.
pub fn pages(ranks: u32) -> u32 {
    ranks.div_ceil(GROUP_RANKS * PAGE_GROUPS).max(1)
}

fn groups_of(page: u32) -> Range<u32> {
    let first = page.min(u32::MAX / GROUP_RANKS / PAGE_GROUPS) * PAGE_GROUPS;
    first..first + PAGE_GROUPS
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
    /// The groups of a part, each with its number of records, and the part with its memory and no items yet.
    async fn begin_part(
        &self,
        owner: Owner,
        page: u32,
        groups: Groups,
    ) -> (BTreeMap<u32, u64>, Part) {
        let (first, most) = match groups {
            Groups::All => (0, u64::MAX),
            Groups::From(first) => (first, PIECE_RECORDS),
        };
        let numbers = Vec::from_iter(groups_of(page).skip(first as usize));
        let (mut sizes, mut total) = (self.group_sizes(owner, &numbers).await, 0);
        let end = sizes.iter().position(|&(_, records)| {
            let before = total;
            total += records;
            before > 0 && records > 0 && total > most
        });
        sizes.truncate(end.unwrap_or(usize::MAX));
        let memory_bytes = pieces::memory_bytes(&Piece::all(owner, u32::MAX, &sizes), ITEM_BYTES);
        let (next, memory) = (end.map(|end| first + end as u32), self.reserve(memory_bytes).await);
        (sizes.into_iter().collect(), Part { items: Vec::new(), next, memory })
    }

    /// All of these groups of a page that was acknowledged before this call, group by group.
    pub async fn list_page(
        &self,
        owner: Owner,
        (page, groups): (u32, Groups),
        expected: &Expected,
    ) -> Result<Part, StoreError> {
        let blobs = if page == 0 { self.blob_ids(owner, expected).await? } else { BTreeSet::new() };
        let (sizes, part) = self.begin_part(owner, page, groups).await;
        let numbers = sizes.keys().copied().collect();
        let (sources, proof) = self.reachable_sources(owner, numbers).await?;
        if expected.is_open {
            proof?;
        }
        let (blobs, sizes) = (&blobs, &sizes);
        let list = |(mut sources, numbers): (Sources, Vec<u32>)| async move {
            let mut items = Vec::new();
            // A server's own cache would keep the manifests of all groups.
            let sealed = Vec::from_iter(expected.sealed.iter().map(SealedTrace::apart));
            for piece in pieces_of(owner, &numbers, sizes) {
                let seen = self.list_piece(&piece, &mut sources).await?;
                let is_in = |id: &Id| piece.is_last() && piece.numbers.contains(&id.group());
                let mut ids = Vec::from_iter(blobs.iter().copied().filter(is_in));
                ids.extend(sealed_ids(&sealed, &piece).await?);
                items.extend(self.hold_against_ids(owner, seen, ids).await?);
            }
            Ok::<_, StoreError>(items)
        };
        let batches = stream::iter(self.batch_groups(owner, sources));
        let mut items: Vec<Item> = batches.map(list).buffered(at_once(sizes)).try_concat().await?;
        items.sort_unstable_by_key(|item| (item.id.group(), item.id));
        Ok(Part { items, ..part })
    }

    /// What was seen but for the losers. It fails if that lacks any that are `expected`.
    async fn hold_against_ids(
        &self,
        owner: Owner,
        mut seen: Sightings,
        expected: Vec<Id>,
    ) -> Result<Vec<Item>, StoreError> {
        // A seal outranks any vote, and an adopted server may bring another history's.
        let rivals = BTreeSet::from_iter(seen.contested());
        let named = expected.iter().filter(|id| rivals.contains(id));
        let named = Vec::from_iter(named.map(|id| (*id, seen.0[id].clone())));
        self.drop_losers(owner, &mut seen).await?;
        seen.0.extend(named);
        let Some(missing) = expected.into_iter().find(|id| !seen.0.contains_key(id)) else {
            return Ok(items(seen));
        };
        // A search tells whether it is away, on the move or lost.
        self.find(Wanted { owner, ids: &[missing], size_bytes: 0 }).await.and(Err(changing()))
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

    /// What of these groups of a page is on enough of its holders to count as saved.
    pub async fn saved_of_page(
        &self,
        owner: Owner,
        (page, groups): (u32, Groups),
    ) -> Result<Part, StoreError> {
        let ((sizes, part), layout) = (self.begin_part(owner, page, groups).await, self.layout());
        let with_holders = |&number| (number, layout.sorted_holders(Group { owner, number }));
        let batches = self.batch_groups(owner, sizes.keys().map(with_holders));
        let pieces = batches.iter().flat_map(|(_, numbers)| pieces_of(owner, numbers, &sizes));
        let lists = Vec::from_iter(pieces.map(|piece| self.saved(piece.selection())));
        Ok(Part {
            items: stream::iter(lists).buffered(at_once(&sizes)).try_concat().await?,
            ..part
        })
    }

    async fn saved(&self, selection: Selection) -> Result<Vec<Item>, StoreError> {
        let (mut seen, layout) = (self.list_holders(selection).await?, self.layout());
        seen.0.retain(|_, it| layout.machines(it.servers.iter().copied()) >= self.quorum());
        Ok(items(seen))
    }

    /// Saves records from a backup. No upload to their owner may be possible yet.
    pub async fn restore_bundle(&self, owner: Owner, bundle: Bundle) -> Result<(), StoreError> {
        let memory_bytes = bundle.bytes.len() as u64 + bundle.items.len() as u64 * SAVING_BYTES;
        let admission = self.admit(memory_bytes.min(self.0.settings.admitted_bytes.into())).await?;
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

fn pieces_of(owner: Owner, numbers: &[u32], sizes: &BTreeMap<u32, u64>) -> Vec<Piece> {
    Piece::all(owner, u32::MAX, &Vec::from_iter(numbers.iter().map(|it| (*it, sizes[it]))))
}

/// How many listings may overlap within the memory of one piece.
fn at_once(sizes: &BTreeMap<u32, u64>) -> usize {
    if sizes.values().sum::<u64>() <= PIECE_RECORDS { GROUPS_AT_ONCE } else { 1 }
}

/// The manifests and the chunks that seals have in a piece.
async fn sealed_ids(all: &[SealedTrace], piece: &Piece) -> Result<BTreeSet<Id>, StoreError> {
    let mut ids = BTreeSet::new();
    for sealed in all {
        if piece.is_last() && sealed.seal().root.owner == piece.owner {
            ids.extend(piece.numbers.iter().filter_map(|&number| sealed.manifest_id(number)));
        }
        if sealed.owner() == piece.owner {
            let ranks = piece.groups().flat_map(|group| piece.ranks(group, sealed.seal().ranks));
            for rank in Vec::from_iter(ranks) {
                ids.extend(manifest::ids(&*sealed.rank(rank).await?));
            }
        }
    }
    Ok(ids)
}
