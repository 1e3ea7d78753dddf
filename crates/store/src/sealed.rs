//! Reading a sealed trace. Every chunk is reached from the seal through hashes, so all readers
//! get the same bytes, whatever else has been uploaded and wherever the copies are.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use ripplecast_trace::{Chunk, ChunkHash, RankId, ServerId};
use tokio::sync::OnceCell;

use crate::read::Wanted;
use crate::record::{GROUP_RANKS, Group, Id, Key, batches};
use crate::{BlobRef, Owner, RankManifest, Seal, Standing, Store, StoreError, manifest};

const CACHED_MANIFESTS: usize = 256;
const RANKS_AHEAD: usize = 8;

type Manifest = Arc<OnceCell<Vec<Arc<RankManifest>>>>;

/// Cheap to clone. Clones share a cache of manifests.
#[derive(Clone)]
pub struct SealedTrace {
    store: Store,
    seal: Seal,
    /// Of the chunks. That of the manifests is the root's.
    owner: Owner,
    /// Their manifests. An open trace has none.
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

    /// Reads an open trace as far as its holders have it when each group is first asked for. It stores
    /// nothing, and its seal tells only the ranks.
    pub fn open_prefix(&self, owner: Owner, ranks: u32) -> SealedTrace {
        let root = BlobRef { owner, hash: ChunkHash::of(&[]), bytes: 0 };
        let seal = Seal { root, ranks, missing_ranks: ranks, chunks: 0, events: 0, bytes: 0 };
        let (groups, cached) = Default::default();
        SealedTrace { store: self.clone(), seal, owner, groups, cached }
    }
}

impl SealedTrace {
    pub fn seal(&self) -> &Seal {
        &self.seal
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
        let ranks = self.seal.ranks;
        let unknown = || StoreError::Invalid(format!("there is no rank {rank} among {ranks}"));
        let group = rank.0 / GROUP_RANKS;
        if rank.0 >= ranks {
            return Err(unknown());
        }
        let cell = self.cell(group);
        let load = || async {
            match self.manifest_id(group) {
                Some(id) => {
                    manifest::decode(&self.store.read_one(self.seal.root.owner, id, 0).await?)
                }
                None => {
                    self.store.list_prefix(Group { owner: self.owner, number: group }, ranks).await
                }
            }
        };
        let members = cell.get_or_try_init(load).await?;
        members.get((rank.0 % GROUP_RANKS) as usize).cloned().ok_or_else(unknown)
    }

    /// How many chunks a rank has, up to `most`, and their chained hash.
    pub async fn prefix(&self, rank: RankId, most: u32) -> Result<(u32, ChunkHash), StoreError> {
        let manifest = self.rank(rank).await?;
        let chunks = manifest.chunks.iter().take(most as usize);
        Ok((chunks.len() as u32, manifest::fold(chunks)))
    }

    pub fn prefix_here(&self, _: RankId, _: u32) -> Option<(u32, ChunkHash)> {
        None
    }

    /// How many chunks all its ranks have.
    pub async fn count_chunks(&self) -> Result<u64, StoreError> {
        let ranks = stream::iter(0..self.seal.ranks).map(|rank| self.rank(RankId(rank)));
        let add = |sum, rank: Arc<RankManifest>| async move { Ok(sum + rank.chunks.len() as u64) };
        ranks.buffered(CACHED_MANIFESTS / 2 * GROUP_RANKS as usize).try_fold(0, add).await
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
        let mut chunks = Vec::new();
        for batch in self.plan(ranks, numbers).await? {
            chunks.extend(self.read_batch(batch).await?);
        }
        Ok(chunks)
    }

    /// As [`Self::read_ranks`], if this server has them all whole. It blocks on the disk, and so
    /// leaves the bytes in the cache of the thread that wants them.
    pub fn read_here(&self, ranks: &[RankId], numbers: Range<u32>) -> Option<Vec<Chunk>> {
        let Some(first) = ranks.first() else { return Some(Vec::new()) };
        let (group, log) = (first.0 / GROUP_RANKS, self.store.0.packs.log(self.owner)?);
        let cell = self.cell(group);
        if !cell.initialized() {
            let id = self.manifest_id(group)?;
            _ = cell.set(manifest::decode(&log.read(&[id]).ok()?.pop()??).ok()?);
        }
        let (members, mut wanted) = (cell.get()?, Vec::new());
        for &rank in ranks {
            let manifest = members.get(rank.0.checked_sub(group * GROUP_RANKS)? as usize)?;
            let ids =
                numbers.clone().zip(manifest::chunk_ids(manifest).skip(numbers.start as usize));
            wanted.extend(ids.map(|(number, id)| (rank, number, id)));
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
            async move { trace.plan(&[RankId(rank)], 0..u32::MAX).await.map(items) }
        };
        let read = move |batch| {
            let trace = reader.clone();
            async move { trace.read_batch(batch).await.map(items) }
        };
        let batches = stream::iter(ranks).then(plan).try_flatten();
        batches.map_ok(read).try_buffered(RANKS_AHEAD).try_flatten().boxed()
    }

    async fn plan(&self, ranks: &[RankId], numbers: Range<u32>) -> Result<Vec<Batch>, StoreError> {
        let mut wanted = Vec::new();
        for &rank in ranks {
            let manifest = self.rank(rank).await?;
            let all = manifest::chunk_ids(&manifest).zip(&manifest.chunks);
            let own = numbers.clone().zip(all.skip(numbers.start as usize));
            wanted.extend(
                own.map(|(number, (id, chunk))| ((rank, number), id, chunk.bytes as usize)),
            );
        }
        let runs = batches(&wanted, |&(.., bytes)| bytes).into_iter().map(|run| Batch {
            places: run.iter().map(|&(place, ..)| place).collect(),
            ids: run.iter().map(|&(_, id, _)| id).collect(),
            size_bytes: run.iter().map(|&(.., bytes)| bytes).sum(),
        });
        Ok(runs.collect())
    }

    async fn read_batch(&self, batch: Batch) -> Result<Vec<Chunk>, StoreError> {
        let Batch { places, ids, size_bytes } = batch;
        let wanted = Wanted { owner: self.owner, ids: &ids, size_bytes };
        let found = places.into_iter().zip(self.store.read(wanted).await?);
        Ok(found.map(|((rank, number), bytes)| Chunk { rank, number, bytes }).collect())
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

fn items<T: Send + 'static>(items: Vec<T>) -> BoxStream<'static, Result<T, StoreError>> {
    stream::iter(items.into_iter().map(Ok)).boxed()
}
