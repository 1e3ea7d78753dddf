//! Clients, what they were told, and the checks of that against the promises.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use ripplecast_store::{BlobRef, Owner, Seal, Sealing, StoreError, Upload};
use ripplecast_trace::{Chunk, ChunkHash, RankDeclaration, RankHasher, RankId};

use crate::world::{World, pause_ms};

pub const RANKS: u32 = 36;

/// Every variant of every chunk has bytes of its own, so a disk can be searched for it.
pub fn chunk(owner: Owner, rank: u32, number: u32, variant: u32) -> Chunk {
    let bytes = format!("<{owner} {rank} {number} {variant}>").repeat(1 + rank as usize % 3).into();
    Chunk { rank: RankId(rank), number, bytes }
}

pub fn chunks_of(owner: Owner, rank: u32) -> Vec<Chunk> {
    (0..rank % 4).map(|number| chunk(owner, rank, number, 0)).collect()
}

pub fn whole(owner: Owner, ranks: impl Iterator<Item = u32>) -> Upload {
    let mut upload = Upload::default();
    for rank in ranks {
        let (chunks, mut hasher) = (chunks_of(owner, rank), RankHasher::default());
        chunks.iter().for_each(|chunk| hasher.push(ChunkHash::of(&chunk.bytes)));
        let (rank, count, hash) = (RankId(rank), chunks.len() as u32, hasher.hash());
        upload.declarations.push(RankDeclaration { rank, chunks: count, events: 1, hash });
        upload.chunks.extend(chunks);
    }
    upload
}

pub fn single(chunk: Chunk) -> Upload {
    Upload { chunks: vec![chunk], ..Upload::default() }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Told {
    pub chunks: Vec<(Owner, Chunk)>,
    pub blobs: Vec<(BlobRef, Bytes)>,
    pub seals: BTreeMap<Owner, Seal>,
    pub retries: u64,
    pub checked_reads: u64,
}

#[derive(Clone)]
pub struct Clients {
    pub world: Arc<World>,
    pub told: Arc<Mutex<Told>>,
}

fn passes(error: &StoreError) -> bool {
    error.is_transient() || matches!(error, StoreError::Full { .. })
}

impl Clients {
    async fn retry<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        loop {
            pause_ms(self.world.dice.below(1000)).await;
            match attempt().await {
                Err(error) if passes(&error) => self.told.lock().retries += 1,
                outcome => return outcome,
            }
        }
    }

    async fn send(&self, owner: Owner, upload: Upload) -> Result<(), StoreError> {
        self.retry(|| self.world.upload(owner, RANKS, upload.clone())).await?;
        let chunks = &mut self.told.lock().chunks;
        for chunk in upload.chunks {
            let is_rival = |(of, other): &(Owner, Chunk)| {
                (*of, other.rank, other.number) == (owner, chunk.rank, chunk.number)
                    && *other != chunk
            };
            assert!(!chunks.iter().any(is_rival), "a key has one acknowledged value");
            chunks.push((owner, chunk));
        }
        Ok(())
    }

    async fn seal(&self, owner: Owner, cut: bool) -> Sealing {
        let seal = || self.world.call(|store| async move { store.seal(owner, RANKS, cut).await });
        self.retry(seal).await.unwrap()
    }

    async fn read_sealed(&self, seal: Seal) -> Vec<Chunk> {
        let read = || {
            self.world.call(|store| async move {
                store.open_trace(&seal).await?.stream(0..RANKS).try_collect().await
            })
        };
        self.retry(read).await.expect("a sealed trace can be read")
    }

    /// Uploads a trace in three parts, with repeats, and seals it.
    pub async fn import(self, owner: Owner) {
        let clients = &self;
        let part = |part: u32| async move {
            for first in [part * 12, part * 12 + 4, part * 12, part * 12 + 8] {
                // Scattered ranks, so that a batch spans groups.
                let ranks = (first..first + 4).map(|index| index * 7 % RANKS);
                clients.send(owner, whole(owner, ranks)).await.expect("a good upload is taken");
            }
            clients.seal(owner, false).await
        };
        let mut outcomes = futures::future::join_all((0..3).map(part)).await;
        let seal = loop {
            match outcomes.pop() {
                Some(Sealing::Sealed(seal)) => break seal,
                Some(Sealing::Waiting(_)) => {}
                None => outcomes.push(self.seal(owner, false).await),
            }
        };
        self.told.lock().seals.insert(owner, seal);
        self.check_whole(owner, seal).await;
    }

    pub async fn check_whole(&self, owner: Owner, seal: Seal) {
        let expected: Vec<_> = (0..RANKS).flat_map(|rank| chunks_of(owner, rank)).collect();
        assert_eq!((seal.missing_ranks, seal.chunks), (0, expected.len() as u64));
        assert_eq!(self.read_sealed(seal).await, expected);
    }

    /// Uploads some chunks of a job that is then killed, and seals what there is.
    pub async fn killed_job(self, owner: Owner) {
        for (rank, number) in [(1, 0), (20, 0), (20, 1), (20, 3), (35, 0), (35, 1)] {
            self.send(owner, single(chunk(owner, rank, number, 0))).await.unwrap();
        }
        assert!(matches!(self.seal(owner, false).await, Sealing::Waiting(_)));
        let Sealing::Sealed(seal) = self.seal(owner, true).await else { panic!("a cut seals") };
        let kept = [(1, 0), (20, 0), (20, 1), (35, 0), (35, 1)].map(|(r, n)| chunk(owner, r, n, 0));
        assert_eq!(self.read_sealed(seal).await, kept, "a cut keeps all that was acknowledged");
    }

    /// Sends two variants of the same keys at once. Whichever is acknowledged must be kept, and
    /// taken again whatever else is sent.
    pub async fn race(self, owner: Owner) {
        for rank in [0, 17, 33] {
            let send = |variant| self.send(owner, single(chunk(owner, rank, 0, variant)));
            for outcome in futures::future::join_all([send(0), send(1)]).await {
                assert!(
                    matches!(outcome, Ok(()) | Err(StoreError::Conflict { .. })),
                    "{outcome:?}"
                );
            }
        }
        for _ in 0..8 {
            let mut own = self.told.lock().chunks.clone();
            own.retain(|it| it.0 == owner);
            let Some((_, saved)) = self.world.pick(&own) else { return };
            let rival = chunk(owner, saved.rank.0, 0, self.world.dice.below(3) as u32);
            self.send(owner, single(rival)).await.ok();
            assert_eq!(self.send(owner, single(saved)).await, Ok(()), "a resend is always taken");
        }
    }

    pub async fn save_blobs(self, owner: Owner) {
        for number in 0..4 {
            let bytes = &Bytes::from(format!("[{owner} blob {number}]"));
            let put = || {
                let bytes = bytes.clone();
                self.world.call(|store| async move { store.put(owner, bytes).await })
            };
            let blob = self.retry(put).await.unwrap();
            self.told.lock().blobs.push((blob, bytes.clone()));
        }
    }

    /// Reads back a chunk. It may fail for now, but may never be absent or different.
    pub async fn check_chunk(&self, (owner, chunk): (Owner, Chunk)) -> bool {
        let Chunk { rank, number, bytes } = chunk;
        let read = |store: ripplecast_store::Store| async move {
            store.read_back(owner, rank, number, None).await
        };
        self.judge(self.world.call(read).await, Some(bytes))
    }

    pub async fn check_blob(&self, (blob, bytes): (BlobRef, Bytes)) -> bool {
        self.judge(self.world.call(|store| async move { store.get(&blob).await }).await, bytes)
    }

    fn judge<T: PartialEq + std::fmt::Debug>(&self, read: Result<T, StoreError>, saved: T) -> bool {
        if read.as_ref().is_err_and(StoreError::is_transient) {
            return false;
        }
        assert_eq!(read, Ok(saved), "acknowledged data reads back");
        self.told.lock().checked_reads += 1;
        true
    }

    pub async fn read_forever(self) {
        loop {
            pause_ms(self.world.dice.below(800)).await;
            let chunk = self.world.pick(&self.told.lock().chunks);
            let blob = self.world.pick(&self.told.lock().blobs);
            match (chunk, blob) {
                (_, Some(blob)) if self.world.dice.below(4) == 0 => self.check_blob(blob).await,
                (Some(chunk), _) => self.check_chunk(chunk).await,
                _ => false,
            };
        }
    }

    /// Checks on the disks themselves that all that was acknowledged is on enough machines.
    pub fn assert_durable(&self, machines: usize) {
        let (survivors, told) = (self.world.survivors(), self.told.lock());
        let chunks = told.chunks.iter().map(|(_, chunk)| &chunk.bytes);
        for bytes in chunks.chain(told.blobs.iter().map(|(_, bytes)| bytes)) {
            let found = survivors.machines_with(bytes);
            assert!(found >= machines, "{bytes:?} is durable on {found} machines, not {machines}");
        }
    }
}
