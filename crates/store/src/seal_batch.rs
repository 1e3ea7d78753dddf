//! A holder's part of [sealing](crate::seal): it checks a *batch* of groups that have the same holders.
//!
//! The groups share their messages and fsyncs. Batches take fair turns, and one that another holder
//! has finished meanwhile leaves the queue, so asking a second holder beside a busy one costs little.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ripplecast_net::{FairQueue, Payload, Permit, Request};
use ripplecast_trace::RankDeclaration;
use serde::{Deserialize, Serialize};

use crate::inventory::{Selection, Sightings, Sources};
use crate::lapse::Thin;
use crate::layout::Layout;
use crate::manifest::{self, GroupSeal, Verdict};
use crate::pieces::{self, Piece, Reserved};
use crate::read::Wanted;
use crate::record::{Group, Id, Key, Record, batches};
use crate::write::Fence;
use crate::{COPIES, Owner, RankManifest, Sealing, Store, StoreError};

/// A batch takes a few milliseconds between two waits, unless one group alone is larger.
const BATCH_RECORDS: u32 = 2048;
const BATCH_GROUPS: u32 = 64;
/// What the smallest batch counts for in the queue.
const LEAST_RECORDS: u32 = 128;
/// So many full batches overlap their round trips on each thread.
pub(crate) const BATCHES_PER_THREAD: usize = 4;
/// A chunk in its manifest, before and after that is encoded, and in another holder's copy of it.
const MANIFEST_BYTES: u64 = 64;
/// What a third copy that is on its way is given to arrive.
const IN_FLIGHT: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SealBatch {
    pub owner: Owner,
    pub numbers: Vec<u32>,
    pub ranks: u32,
    pub extent: Extent,
}

/// How much of each rank is sealed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Extent {
    /// All that it has declared.
    Whole,
    /// One that is not whole is cut to the prefix that these servers have.
    Cut(Sources),
    /// The same, and the trace stays open.
    Prefix(Sources, crate::prefix::Manifests),
}

impl Request for SealBatch {
    const NAME: &'static str = "store.seal.batch";
    const CANCELLABLE: bool = true;
    /// One for each of its groups.
    type Reply = Result<Sealing<Vec<GroupSeal>>, StoreError>;
}

impl SealBatch {
    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.numbers.iter().map(|&number| Group { owner: self.owner, number })
    }

    pub fn first_group(&self) -> Group {
        Group { owner: self.owner, number: self.numbers[0] }
    }

    /// For each rank, its first chunk that was not seen, and its declaration if that was not.
    fn first_gaps(&self, piece: &Piece, seen: &Sightings) -> Vec<Key> {
        let keys =
            piece.groups().flat_map(|group| piece.ranks(group, self.ranks)).flat_map(|rank| {
                let number = manifest::variants(rank, 0, seen).len() as u32;
                [Key::Chunk { rank, number }, Key::Declaration { rank }]
            });
        keys.filter(|&key| seen.variants(key).is_empty()).collect()
    }
}

/// A batch's place among those that run here, and its memory.
pub(crate) struct Turn {
    _permit: Permit,
    _memory: Option<Reserved>,
}

/// What is kept of a group's pieces for its manifest.
#[derive(Default)]
struct Draft {
    ranks: Vec<RankManifest>,
    leftovers: Vec<Id>,
}

/// It counts records.
pub(crate) fn queue(threads: usize) -> FairQueue {
    FairQueue::new((threads * BATCHES_PER_THREAD) as u64 * u64::from(BATCH_RECORDS))
}

impl Store {
    /// The records of the largest of an owner's groups that this server holds.
    pub(crate) fn group_records(&self, owner: Owner) -> Option<u32> {
        self.0.packs.tallies(owner).iter().map(|it| it.records).max().filter(|&most| most > 0)
    }

    /// Joins groups that have the same key into batches that each suit one listing.
    pub(crate) fn batch_groups<K: Ord + Clone>(
        &self,
        owner: Owner,
        groups: impl IntoIterator<Item = (u32, K)>,
    ) -> Vec<(K, Vec<u32>)> {
        let size =
            (BATCH_RECORDS / self.group_records(owner).unwrap_or(u32::MAX)).clamp(1, BATCH_GROUPS);
        let mut alike = BTreeMap::<K, Vec<u32>>::new();
        groups.into_iter().for_each(|(number, key)| alike.entry(key).or_default().push(number));
        let mut batches = Vec::new();
        for (key, numbers) in alike {
            batches.extend(numbers.chunks(size as usize).map(|it| (key.clone(), it.to_vec())));
        }
        // Those that are under way together then have different holders.
        batches.sort_by_key(|(_, numbers)| numbers[0]);
        batches
    }

    async fn take_turn(&self, batch: &SealBatch, memory: Option<Reserved>) -> Turn {
        let records = batch.groups().map(|group| self.0.packs.tally(group).records);
        let records = records.fold(0, u32::saturating_add).clamp(LEAST_RECORDS, BATCH_RECORDS);
        Turn { _permit: self.0.seal_queue.acquire(records.into()).await, _memory: memory }
    }

    /// A turn with so much memory. A batch that waits for that lets others go meanwhile.
    pub(crate) async fn with_memory(&self, turn: Turn, batch: &SealBatch, bytes: u64) -> Turn {
        if !pieces::needs_admission(bytes) {
            return turn;
        }
        drop(turn);
        self.take_turn(batch, self.reserve(bytes).await).await
    }

    pub(crate) async fn seal_batch(&self, batch: SealBatch) -> <SealBatch as Request>::Reply {
        let (turn, owner) = (self.take_turn(&batch, None).await, batch.owner);
        self.load(owner).await;
        let mut sources = match &batch.extent {
            Extent::Prefix(sources, manifests) => {
                let sealed = self.seal_prefix_batch(&batch, turn, sources.clone(), manifests);
                return sealed.await.map(Sealing::Sealed);
            }
            Extent::Cut(sources) => Some(sources.clone()),
            Extent::Whole => match self.find_undeclared(&batch).await? {
                Some(reason) => return Ok(Sealing::Waiting(reason)),
                None => None,
            },
        };
        let pieces = Piece::all(owner, batch.ranks, &self.group_sizes(owner, &batch.numbers).await);
        let memory_bytes = pieces::memory_bytes(&pieces, MANIFEST_BYTES);
        let _turn = self.with_memory(turn, &batch, memory_bytes).await;
        let (mut drafts, mut votes) = (BTreeMap::<u32, Draft>::new(), Vec::new());
        let mut first_layout = None;
        for piece in &pieces {
            let (sealing, seen) = self.check_piece(&batch, piece, sources.as_mut()).await?;
            let manifests = match sealing {
                Sealing::Sealed(manifests) => manifests,
                Sealing::Waiting(reason) => return Ok(Sealing::Waiting(reason)),
            };
            // One layout fences all the writes, so no term ends between the first piece and the manifests.
            let layout = first_layout.get_or_insert_with(|| self.layout());
            // The last piece's share an fsync with the manifests.
            if !votes.is_empty() {
                self.save_chosen(layout, owner, votes, Fence::Terms, None).await?;
            }
            let ids = Vec::from_iter(manifests.iter().flatten().flat_map(manifest::ids));
            votes = match self.secure(layout, &batch, piece, &ids, &seen).await {
                Err(error @ StoreError::Conflict { .. }) => {
                    return Ok(Sealing::Waiting(error.to_string()));
                }
                votes => votes?,
            };
            let kept: BTreeSet<_> = ids.iter().map(|id| id.key).collect();
            let is_left = |id: &Id| id.key.conflict().is_some() && !kept.contains(&id.key);
            for id in seen.0.into_keys().filter(is_left) {
                drafts.entry(id.group()).or_default().leftovers.push(id);
            }
            for (&number, ranks) in piece.numbers.iter().zip(manifests) {
                drafts.entry(number).or_default().ranks.extend(ranks);
            }
        }
        let layout = first_layout.expect("a batch has a piece");
        self.save_manifests(&layout, &batch, drafts, votes).await.map(Sealing::Sealed)
    }

    /// Lists a piece from `sources`, or else from its holders, and gives its groups' ranks.
    async fn check_piece(
        &self,
        batch: &SealBatch,
        piece: &Piece,
        sources: Option<&mut Sources>,
    ) -> Result<(Sealing<Vec<Vec<RankManifest>>>, Sightings), StoreError> {
        let mut seen = match sources {
            Some(sources) => self.list_all(piece.selection(), sources).await?,
            None => self.list_holders(piece.selection()).await?,
        };
        self.add_votes(piece, &mut seen).await?;
        let mut sealing = self.manifests(batch, piece, &mut seen).await?;
        if matches!(sealing, Sealing::Waiting(_))
            && self.has_any_elsewhere(batch.owner, batch.first_gaps(piece, &seen)).await?
        {
            let sources = self.inventory(batch.owner, piece.numbers.clone()).await?;
            seen = Sightings::default();
            for (mut sources, numbers) in self.batch_groups(batch.owner, sources) {
                seen.0.extend(self.list_piece(&piece.within(numbers), &mut sources).await?.0);
            }
            sealing = self.manifests(batch, piece, &mut seen).await?;
        }
        Ok((sealing, seen))
    }

    /// While ranks are still uploading, one key's listing is enough to tell.
    async fn find_undeclared(&self, batch: &SealBatch) -> Result<Option<String>, StoreError> {
        let key = |rank| Key::Declaration { rank };
        let undeclared = batch.groups().find_map(|group| {
            let is_undeclared = |&rank: &_| self.0.packs.entries(group, key(rank)).is_empty();
            Some((group, group.ranks(batch.ranks).find(is_undeclared)?))
        });
        if let Some((group, rank)) = undeclared
            && let seen = self.list_holders(Selection::of(group, Some(key(rank)))).await?
            && seen.0.is_empty()
            && let Verdict::Short { reason, .. } = manifest::check_rank(rank, &[], &seen)
            && !self.has_any_elsewhere(batch.owner, vec![key(rank)]).await?
        {
            return Ok(Some(reason));
        }
        Ok(None)
    }

    /// Whether a key that its holders lack may have been acknowledged by earlier ones.
    async fn has_any_elsewhere(
        &self,
        owner: Owner,
        mut keys: Vec<Key>,
    ) -> Result<bool, StoreError> {
        let layout = self.layout();
        let mut moved = BTreeSet::from_iter(keys.iter().filter_map(|key| key.group()));
        moved.retain(|&number| layout.term(Group { owner, number }) > 0);
        keys.retain(|key| key.group().is_some_and(|number| moved.contains(&number)));
        Ok(!self.ask_witnesses(&layout, owner, keys, &[]).await?.0.is_empty())
    }

    /// Holds a piece's ranks against their declarations, and drops the losers from `seen`.
    pub(crate) async fn manifests(
        &self,
        batch: &SealBatch,
        piece: &Piece,
        seen: &mut Sightings,
    ) -> Result<Sealing<Vec<Vec<RankManifest>>>, StoreError> {
        let (owner, may_cut) = (batch.owner, !matches!(batch.extent, Extent::Whole));
        let adopted = self.drop_losers(owner, seen).await?;
        let is_declaration = |id: &Id| matches!(id.key, Key::Declaration { .. });
        let ids = Vec::from_iter(seen.0.keys().copied().filter(is_declaration));
        let mut declarations = BTreeMap::<_, Vec<_>>::new();
        let found = self.read_sighted(Wanted { owner, ids: &ids, size_bytes: 0 }).await?;
        for (id, bytes) in ids.iter().zip(found) {
            let Ok(declaration) = postcard::from_bytes::<RankDeclaration>(&bytes) else { continue };
            // That a rank ended in another history must not cut it short in this one.
            let next = Key::Chunk { rank: declaration.rank, number: declaration.chunks };
            if !adopted.contains(id) || seen.variants(next).is_empty() {
                declarations.entry(declaration.rank).or_default().push(declaration);
            }
        }
        let check = |rank| {
            let own = declarations.get(&rank).map_or(&[][..], Vec::as_slice);
            match manifest::check_rank(rank, own, seen) {
                Verdict::Whole(manifest) => Ok(manifest),
                Verdict::Short { prefix, .. } if may_cut => Ok(prefix),
                Verdict::Short { reason, .. } => Err(reason),
            }
        };
        let all: Result<_, String> = piece
            .groups()
            .map(|group| piece.ranks(group, batch.ranks).map(check).collect())
            .collect();
        Ok(all.map_or_else(Sealing::Waiting, Sealing::Sealed))
    }

    /// Makes a piece's `ids` as safe as an acknowledgement would, but for the votes that it gives to be saved.
    async fn secure(
        &self,
        layout: &Layout,
        batch: &SealBatch,
        piece: &Piece,
        ids: &[Id],
        seen: &Sightings,
    ) -> Result<Vec<Record>, StoreError> {
        let (owner, is_cut) = (batch.owner, matches!(batch.extent, Extent::Cut(_)));
        // What was seen may never have been acknowledged, and other bytes still could be. A trace
        // that is cut takes none any more.
        let unsettled = piece.groups().filter(|&group| !is_cut && layout.term(group) > 0);
        let unsettled = BTreeSet::from_iter(unsettled.map(|group| group.number));
        let unsettled =
            Vec::from_iter(ids.iter().copied().filter(|id| unsettled.contains(&id.group())));
        let (votes, _) = self.choose(layout, owner, &unsettled, None).await?;
        self.copy_scarce(layout, owner, ids, seen).await?;
        if !is_cut && !self.0.settings.single_copy {
            self.back_up(layout, piece, ids, seen).await?;
        }
        Ok(votes)
    }

    async fn save_manifests(
        &self,
        layout: &Layout,
        batch: &SealBatch,
        mut drafts: BTreeMap<u32, Draft>,
        mut records: Vec<Record>,
    ) -> Result<Vec<GroupSeal>, StoreError> {
        let (has_votes, mut sealed) = (!records.is_empty(), Vec::new());
        for &group in &batch.numbers {
            let Draft { ranks, mut leftovers } = drafts.remove(&group).unwrap_or_default();
            leftovers.sort_unstable();
            let record =
                Record::new(Key::Manifest { group }, manifest::encode_group(&ranks, &leftovers));
            sealed.push(GroupSeal::of(record.id.hash, &ranks));
            records.push(record);
        }
        if has_votes {
            self.save_chosen(layout, batch.owner, records, Fence::Terms, None).await?;
        } else {
            let is_cut = matches!(batch.extent, Extent::Cut(_));
            let fence = if is_cut { Fence::None } else { Fence::Terms(layout.epoch) };
            self.replicate_under(layout, batch.owner, records, fence, None).await?;
        }
        Ok(sealed)
    }

    /// A chunk may have been seen on one machine only: in flight, or since a disk was lost.
    pub(crate) async fn copy_scarce(
        &self,
        layout: &Layout,
        owner: Owner,
        ids: &[Id],
        sightings: &Sightings,
    ) -> Result<(), StoreError> {
        let mut scarce: Vec<(Id, usize)> = Vec::new();
        for (id, sighting) in ids.iter().filter_map(|id| Some((*id, sightings.0.get(id)?))) {
            if layout.machines(sighting.servers.iter().copied()) < self.quorum() {
                scarce.push((id, sighting.bytes as usize));
            }
        }
        for batch in batches(&scarce, |(_, bytes)| *bytes) {
            let ids: Vec<_> = batch.iter().map(|(id, _)| *id).collect();
            let size_bytes = batch.iter().map(|(_, bytes)| bytes).sum();
            let found = self.read_sighted(Wanted { owner, ids: &ids, size_bytes }).await?;
            let record = |(id, bytes)| Record { id, voteless: false, payload: Payload(bytes) };
            let records = ids.into_iter().zip(found).map(record).collect();
            self.replicate(owner, records, None).await?;
        }
        Ok(())
    }

    /// A seal fixes `ids` as an acknowledgement would, so it too needs three copies or a note.
    async fn back_up(
        &self,
        layout: &Layout,
        piece: &Piece,
        ids: &[Id],
        seen: &Sightings,
    ) -> Result<(), StoreError> {
        let holders = BTreeMap::from_iter(piece.groups().map(|it| (it.number, layout.holders(it))));
        let thin = |seen: &Sightings| {
            let mut thin = BTreeSet::new();
            for id in ids {
                let keepers = seen.0.get(id).map_or(&[][..], |it| &it.servers);
                match layout.machines(keepers.iter().copied()) {
                    COPIES.. => {}
                    2 => thin.extend(keepers),
                    // Any of them may have just been given the second copy.
                    _ => thin.extend(&holders[&id.group()]),
                }
            }
            thin
        };
        let at_first = Thin { servers: thin(seen), epoch: layout.epoch };
        if at_first.servers.is_empty() {
            return Ok(());
        }
        let may_come = holders.values().any(|holders| holders.len() == COPIES);
        if may_come && !self.are_known_thin(&at_first, piece.owner) {
            tokio::time::sleep(IN_FLIGHT).await;
        }
        let (seen, epoch) = self.list_holders_with_epoch(piece.selection()).await?;
        let thin = Thin { servers: thin(&seen), epoch };
        self.note_thin(thin, layout, piece.owner, &holders.into_keys().collect()).await
    }
}
