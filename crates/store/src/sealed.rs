//! Reading a sealed trace. Every chunk is reached from the seal through hashes, so all readers
//! get the same bytes, whatever else has been uploaded and wherever the copies are.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use ripplecast_trace::{Chunk, ChunkHash, RankId, ServerId};
use tokio::sync::OnceCell;

use crate::inventory::{Selection, Sightings};
use crate::listing::{Listing, Tail};
use crate::pieces::Piece;
use crate::prefix::{Anchor, RankPrefix};
use crate::read::Wanted;
use crate::record::{GROUP_RANKS, Group, Id, Key, batches};
use crate::{Owner, RankManifest, Seal, Standing, Store, StoreError, manifest};

const CACHED_MANIFESTS: usize = 256;
const RANKS_AHEAD: usize = 8;

type Manifest = Arc<OnceCell<Arc<Listing>>>;

/// Cheap to clone. Clones share a cache of manifests.
#[derive(Clone)]
pub struct SealedTrace {
    store: Store,
    seal: Seal,
    /// Of the chunks. That of the manifests is the root's.
    owner: Owner,
    /// Their manifests.
    groups: Arc<[ChunkHash]>,
    cached: Arc<Mutex<VecDeque<(u32, Manifest)>>>,
}

impl Store {
    pub async fn open_trace(&self, seal: &Seal) -> Result<SealedTrace, StoreError> {
        self.open_trace_from(seal, &self.get(&seal.root).await?)
    }

    /// The same for a caller that has read the seal's root.
    pub fn open_trace_from(&self, seal: &Seal, root: &[u8]) -> Result<SealedTrace, StoreError> {
        let groups = manifest::decode(root)?.into();
        let owner = manifest::chunks_of(root).unwrap_or(seal.root.owner);
        Ok(SealedTrace { store: self.clone(), seal: *seal, owner, groups, cached: Arc::default() })
    }
}

impl SealedTrace {
    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    /// With a cache of its own, for a pass that would fill the shared one.
    pub(crate) fn apart(&self) -> Self {
        Self { cached: Arc::default(), ..self.clone() }
    }

    /// What its chunks are stored under.
    pub fn owner(&self) -> Owner {
        self.owner
    }

    /// The servers where a rank can be read without the network, once any repair is done.
    pub fn holders(&self, rank: RankId) -> Vec<ServerId> {
        self.store.holders(self.owner, rank)
    }

    /// The same as it would be if these servers were up, so that it does not change when one is lost.
    pub fn holders_if_up<I: Iterator<Item = ServerId>>(
        &self,
        servers: I,
    ) -> impl Fn(RankId) -> Vec<ServerId> + use<I> {
        let (layout, owner) = (self.store.layout(), self.owner);
        let away = layout.with(|standing| standing != Standing::Up);
        let layout = layout.with_return_of(&Vec::from_iter(servers.filter(|it| away.contains(it))));
        move |rank| layout.holders(Group { owner, number: rank.0 / GROUP_RANKS })
    }

    pub async fn rank(&self, rank: RankId) -> Result<Arc<RankManifest>, StoreError> {
        Ok(self.tail(rank, 0).await?.manifest)
    }

    /// How many chunks a rank has, and whether it has declared them.
    pub async fn count(&self, rank: RankId) -> Result<(u32, bool), StoreError> {
        self.tail(rank, u32::MAX).await.map(|tail| (tail.chunks(), tail.manifest.declared))
    }

    /// After `most` of a rank's chunks, or after all.
    pub async fn anchor(&self, rank: RankId, most: u32) -> Result<Anchor, StoreError> {
        Ok(self.tail(rank, most).await?.anchor(most))
    }

    /// The same, if this server can tell. It blocks on the disk.
    pub fn anchor_here(&self, rank: RankId, most: u32) -> Option<Anchor> {
        Some(self.tail_here(rank, most)?.anchor(most))
    }

    pub(crate) async fn prefixes(&self, group: u32) -> Result<Vec<RankPrefix>, StoreError> {
        Ok(self.listing(group).await?.prefixes.clone())
    }

    async fn listing(&self, group: u32) -> Result<Arc<Listing>, StoreError> {
        let load = || async {
            let id = self.manifest_id(group).ok_or(StoreError::Lost(self.seal.root.owner))?;
            Listing::decode(&self.store.read_one(self.seal.root.owner, id, 0).await?).map(Arc::new)
        };
        self.cell(group).get_or_try_init(load).await.cloned()
    }

    async fn tail(&self, rank: RankId, from: u32) -> Result<Tail, StoreError> {
        let (ranks, number) = (self.seal.ranks, rank.0 / GROUP_RANKS);
        if rank.0 >= ranks {
            return Err(StoreError::Invalid(format!("there is no rank {rank} among {ranks}")));
        }
        let (listing, group) = (self.listing(number).await?, Group { owner: self.owner, number });
        if let Some(tail) = listing.tail(rank, from) {
            return Ok(tail);
        }
        let (trace, own) = (self.clone(), listing.clone());
        let here = self.store.consult(self.owner, move |_| trace.list_here(&own, rank, from));
        if let Some(tail) = here.await {
            return Ok(tail);
        }
        // Its neighbours are likely to be read next.
        let pieces = Piece::all(self.owner, ranks, &[(number, listing.chunks_to_learn(from))]);
        let piece = pieces.iter().find(|it| it.has(rank)).expect("each rank is in a piece");
        let wanted = Selection::of(group, listing.wants(from, |it| piece.has(it)));
        listing.learn(from, &self.store.list_holders(wanted.clone()).await.unwrap_or_default());
        if let Some(tail) = listing.tail(rank, from) {
            return Ok(tail);
        }
        let (sources, proof) = self.store.reachable_sources(self.owner, vec![number]).await?;
        let sources = &mut sources[&number].clone();
        let seen = self.store.list_all(wanted, sources).await?;
        listing.learn(from, &seen);
        // After an adoption there may be too many variants to try.
        if listing.tail(rank, from).is_none() && !seen.contested().is_empty() {
            let mut seen =
                self.store.list_piece(&Piece::of_rank(self.owner, rank), sources).await?;
            self.store.drop_losers(self.owner, &mut seen).await?;
            listing.learn(from, &seen);
        }
        listing.tail(rank, from).ok_or_else(|| match proof {
            _ if self.store.is_deleted(self.owner) => StoreError::Deleted(self.owner),
            Ok(()) => StoreError::Lost(self.owner),
            Err(error) => error,
        })
    }

    fn list_here(&self, listing: &Listing, rank: RankId, from: u32) -> Option<Tail> {
        let (group, mut seen) =
            (Group { owner: self.owner, number: rank.0 / GROUP_RANKS }, Sightings::default());
        seen.add(
            self.store.id(),
            self.store.0.packs.list(group, &listing.wants(from, |it| it == rank)),
        );
        listing.learn(from, &seen);
        listing.tail(rank, from)
    }

    fn tail_here(&self, rank: RankId, from: u32) -> Option<Tail> {
        let (group, cell) = (rank.0 / GROUP_RANKS, self.cell(rank.0 / GROUP_RANKS));
        if !cell.initialized() {
            let (id, log) =
                (self.manifest_id(group)?, self.store.0.packs.log(self.seal.root.owner)?);
            _ = cell.set(Arc::new(Listing::decode(&log.read(&[id]).ok()?.pop()??).ok()?));
        }
        cell.get()?.tail(rank, from).or_else(|| self.list_here(cell.get()?, rank, from))
    }

    /// None if the trace has no such group.
    pub(crate) fn manifest_id(&self, group: u32) -> Option<Id> {
        Some(Id { key: Key::Manifest { group }, hash: *self.groups.get(group as usize)? })
    }

    fn cell(&self, group: u32) -> Manifest {
        let mut cached = self.cached.lock();
        if !cached.iter().any(|(number, _)| *number == group) {
            cached.truncate(CACHED_MANIFESTS - 1);
            cached.push_front((group, Manifest::default()));
        }
        cached.iter().find(|(number, _)| *number == group).expect("it was just added").1.clone()
    }

    /// Those of a rank's chunks whose numbers are in `numbers`, in order.
    pub async fn read(&self, rank: RankId, numbers: Range<u32>) -> Result<Vec<Chunk>, StoreError> {
        self.read_ranks(&[rank], numbers).await
    }

    /// The same for several ranks, in their order. They must be of one group, so that one request serves many.
    pub async fn read_ranks(
        &self,
        ranks: &[RankId],
        numbers: Range<u32>,
    ) -> Result<Vec<Chunk>, StoreError> {
        self.store.read_chunks(self.owner, &self.plan(ranks, numbers).await?).await
    }

    /// The same for the last chunk of each that has any.
    pub async fn read_last(&self, ranks: &[RankId]) -> Result<Vec<Chunk>, StoreError> {
        let mut wanted = Vec::new();
        for &rank in ranks {
            let (chunks, _) = self.count(rank).await?;
            wanted.extend(self.plan(&[rank], chunks.saturating_sub(1)..chunks).await?);
        }
        self.store.read_chunks(self.owner, &wanted).await
    }

    /// As [`Self::read_ranks`], if this server has them all whole. It blocks on the disk, and so
    /// leaves the bytes in the cache of the thread that wants them.
    pub fn read_here(&self, ranks: &[RankId], numbers: Range<u32>) -> Option<Vec<Chunk>> {
        let (log, mut wanted) = (self.store.0.packs.log(self.owner)?, Vec::new());
        for &rank in ranks {
            let tail = self.tail_here(rank, numbers.start)?;
            wanted.extend(tail.ids(numbers.clone()).map(|(number, id, _)| (rank, number, id)));
        }
        let found = log.read(&Vec::from_iter(wanted.iter().map(|&(.., id)| id))).ok()?;
        let chunk = |((rank, number, _), bytes): (_, Option<_>)| {
            Some(Chunk { rank, number, bytes: bytes? })
        };
        wanted.into_iter().zip(found).map(chunk).collect()
    }

    /// All chunks of `ranks` in order of rank and number, reading a few megabytes ahead.
    pub fn stream(&self, ranks: Range<u32>) -> BoxStream<'static, Result<Chunk, StoreError>> {
        let (planner, reader) = (self.clone(), self.clone());
        let plan = move |rank| {
            let trace = planner.clone();
            async move {
                trace.plan(&[RankId(rank)], 0..u32::MAX).await.map(|all| items(Batch::all(&all)))
            }
        };
        let read = move |batch: Batch| {
            let trace = reader.clone();
            async move { batch.read(&trace.store, trace.owner).await.map(items) }
        };
        let batches = stream::iter(ranks).then(plan).try_flatten();
        batches.map_ok(read).try_buffered(RANKS_AHEAD).try_flatten().boxed()
    }

    /// Of what [`Self::read`] gives.
    pub async fn size_bytes(&self, rank: RankId, numbers: Range<u32>) -> Result<u64, StoreError> {
        Ok(self.plan(&[rank], numbers).await?.iter().map(|&(.., bytes)| bytes as u64).sum())
    }

    async fn plan(&self, ranks: &[RankId], numbers: Range<u32>) -> Result<Vec<Listed>, StoreError> {
        let mut wanted = Vec::new();
        for &rank in ranks {
            let tail = self.tail(rank, numbers.start).await?;
            wanted.extend(
                tail.ids(numbers.clone()).map(|(number, id, bytes)| ((rank, number), id, bytes)),
            );
        }
        Ok(wanted)
    }

    /// Fails unless each of these chunks and declarations, of one group, had arrived before the seal.
    /// Gives those that lie beyond a rank's declared count, whose bytes the seal has not fixed.
    pub(crate) async fn check_known(&self, ids: Vec<Id>) -> Result<Vec<Id>, StoreError> {
        let (owner, mut unlisted, mut beyond) = (self.owner, Vec::new(), Vec::new());
        let mut leftovers = None::<BTreeSet<Id>>;
        for id in ids {
            let Some(StoreError::Conflict { rank, number }) = id.key.conflict() else { continue };
            let manifest = self.rank(rank).await?;
            let kept = match number {
                Some(number) => manifest.chunks.get(number as usize).map(|chunk| chunk.hash),
                None => {
                    manifest::ids(&manifest).last().filter(|it| it.key == id.key).map(|it| it.hash)
                }
            };
            match kept {
                Some(hash) if hash == id.hash => continue,
                Some(_) => return Err(StoreError::Conflict { rank, number }),
                // Its group's manifest may have been made long before the trace was sealed.
                None if manifest.declared => {
                    beyond.push(id);
                    continue;
                }
                None => {}
            }
            if leftovers.is_none() {
                let (key, hash) =
                    (Key::Manifest { group: id.group() }, self.groups[id.group() as usize]);
                let bytes = self.store.read_one(owner, Id { key, hash }, 0).await?;
                leftovers = Some(manifest::leftovers(&bytes).into_iter().collect());
            }
            // Earlier releases listed none. The gap itself had certainly not been acknowledged.
            let is_gap = number == Some(manifest.chunks.len() as u32);
            match leftovers.as_ref().filter(|it| is_gap || owner.is_tagged() || !it.is_empty()) {
                Some(leftovers) => check_among(id, leftovers)?,
                None => unlisted.push(id),
            }
        }
        unlisted.extend(&beyond);
        let keys = unlisted.iter().map(|id| id.key).collect();
        let seen = self.store.ask_witnesses(&self.store.layout(), owner, keys, &unlisted).await?;
        let stored = seen.0.into_keys().collect();
        unlisted.into_iter().try_for_each(|id| check_among(id, &stored)).map(|()| beyond)
    }
}

fn check_among(id: Id, arrived: &BTreeSet<Id>) -> Result<(), StoreError> {
    match id.key.conflict() {
        _ if arrived.contains(&id) => Ok(()),
        Some(StoreError::Conflict { rank, number })
            if arrived.range(Id::variants(id.key)).next().is_none() =>
        {
            Err(StoreError::Sealed { rank, number })
        }
        conflict => conflict.map_or(Ok(()), Err),
    }
}

/// Chunks of one group that are read together.
struct Batch {
    /// Each chunk's rank and number.
    places: Vec<(RankId, u32)>,
    ids: Vec<Id>,
    size_bytes: usize,
}

/// A chunk's rank and number, its record and its size.
type Listed = ((RankId, u32), Id, usize);

impl Batch {
    fn all(wanted: &[Listed]) -> Vec<Self> {
        let runs = batches(wanted, |&(.., bytes)| bytes).into_iter().map(|run| Self {
            places: run.iter().map(|&(place, ..)| place).collect(),
            ids: run.iter().map(|&(_, id, _)| id).collect(),
            size_bytes: run.iter().map(|&(.., bytes)| bytes).sum(),
        });
        runs.collect()
    }

    async fn read(self, store: &Store, owner: Owner) -> Result<Vec<Chunk>, StoreError> {
        let Self { places, ids, size_bytes } = self;
        let found =
            places.into_iter().zip(store.read(Wanted { owner, ids: &ids, size_bytes }).await?);
        Ok(found.map(|((rank, number), bytes)| Chunk { rank, number, bytes }).collect())
    }
}

impl Store {
    /// They must be of one group.
    pub(crate) async fn read_chunks(
        &self,
        owner: Owner,
        wanted: &[Listed],
    ) -> Result<Vec<Chunk>, StoreError> {
        let mut chunks = Vec::new();
        for batch in Batch::all(wanted) {
            chunks.extend(batch.read(self, owner).await?);
        }
        Ok(chunks)
    }
}

fn items<T: Send + 'static>(items: Vec<T>) -> BoxStream<'static, Result<T, StoreError>> {
    stream::iter(items.into_iter().map(Ok)).boxed()
}
