//! Runs the tasks that read a group of ranks from the store.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use ripplecast_api::TraceId;
use ripplecast_graph::{BuildError, CheckpointId, Chunks, Groups, Survey, SurveySpec};
use ripplecast_store::{Anchor, SealedTrace, StoreError};
use ripplecast_trace::{Chunk, ChunkHash, RankId, outline_bytes};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore, oneshot};

use super::checkpoints::{Checkpoints, Place};
use super::{build_error, find_trace};
use crate::Server;
use crate::memory::room_bytes;
use crate::pools::Pools;

const CHUNKS_AT_ONCE: u32 = 8;
/// Only a call with very many requests or peers makes a chunk's outline this large.
const WIDE_OUTLINE_BYTES: usize = 512 << 10;
/// What reading a rank takes for each byte of such an outline.
const BYTES_PER_OUTLINE_BYTE: u64 = 40;

pub(super) async fn survey(
    server: &Server,
    trace: TraceId,
    spec: &Arc<SurveySpec>,
    groups: Vec<u32>,
) -> Result<Survey, BuildError> {
    let (sealed, mut all) = (open(server, trace).await?, Survey::default());
    for group in groups {
        let (ranks, spec) = (Groups::of(sealed.seal().ranks).ranks(group), spec.clone());
        all = read(server, &sealed, (ranks.clone(), spec.resumes()), move |chunks| {
            all.merge(ripplecast_graph::survey(&spec, ranks, chunks)?);
            Ok(all)
        })
        .await?;
    }
    Ok(all)
}

pub(super) async fn open(server: &Server, trace: TraceId) -> Result<SealedTrace, BuildError> {
    let trace =
        find_trace(server, trace, |trace| !trace.seal.is_empty()).await.map_err(build_error)?;
    server.open_trace(&trace).await.map_err(build_error)
}

pub(super) fn abandoned() -> BuildError {
    BuildError::Unavailable("the task was abandoned".into())
}

/// Twice the threads, so that one group's chunks are read while another is worked on.
fn groups_at_once(server: &Server) -> usize {
    2 * server.config.threads
}

/// The threads that read ranks. They may wait for a chunk, so they cannot be the compute pool's,
/// and they are few and lasting, since the allocator keeps memory for each thread that has worked.
#[derive(Default)]
struct Readers(OnceCell<(Pools, WideRoom)>);

/// One permit for each MiB that readers of wide calls may take together. They wait only for each other,
/// since whoever else holds memory may be waiting for what they read.
#[derive(Clone)]
struct WideRoom {
    permits: Arc<Semaphore>,
    all_mib: u32,
}

impl WideRoom {
    fn new(memory_bytes: u64) -> Self {
        let all_mib = (room_bytes(memory_bytes) >> 20).clamp(1, u32::MAX.into()) as u32;
        Self { permits: Arc::new(Semaphore::new(all_mib as usize)), all_mib }
    }

    /// Blocks until `held` is enough for an outline of this size.
    fn take(&self, held: &mut Option<OwnedSemaphorePermit>, outline_bytes: usize) {
        let mib = (outline_bytes as u64 * BYTES_PER_OUTLINE_BYTE) >> 20;
        let mib = self.all_mib.min(mib as u32);
        let held_mib = held.as_ref().map_or(0, |it| it.num_permits() as u32);
        if outline_bytes >= WIDE_OUTLINE_BYTES && mib > held_mib {
            *held = None;
            *held = futures::executor::block_on(self.permits.clone().acquire_many_owned(mib)).ok();
        }
    }
}

/// Runs `task` over the chunks of the `ranks` of a group, when a core is free. It stops early if this is dropped.
pub(super) async fn read<T: Send + 'static>(
    server: &Server,
    sealed: &SealedTrace,
    (ranks, resume): (Range<u32>, Option<CheckpointId>),
    task: impl FnOnce(&dyn Chunks) -> Result<T, BuildError> + Send + 'static,
) -> Result<T, BuildError> {
    let readers = server.state::<Readers>();
    let start = || async {
        let pools = Pools::new("reader", server.config.threads, groups_at_once(server));
        let pools = pools
            .map_err(|error| BuildError::Unavailable(format!("cannot start a thread: {error}")))?;
        Ok((pools, WideRoom::new(server.config.memory_bytes)))
    };
    let (pools, wide_room) = readers.0.get_or_try_init(start).await?;
    let place = pools.place().await;
    let (first_rank, from_start) = (RankId(ranks.start), resume.is_none());
    let loaded =
        OptionFuture::from(resume.map(|id| Place { id, first_rank }.load(server, sealed))).await;
    let ranks: Vec<_> = ranks.map(RankId).collect();
    let is_here = ranks.first().is_none_or(|&rank| sealed.holders(rank).contains(&server.id));
    let fetched = match is_here || !from_start {
        true => None,
        false => Some(sealed.read_ranks(&ranks, 0..CHUNKS_AT_ONCE).await.map_err(build_error)?),
    };
    let (sender, result) = oneshot::channel();
    let (runtime, wanted) = (Handle::current(), Arc::new(()));
    let (ahead, wide) = (Mutex::default(), (wide_room.clone(), Mutex::default()));
    let chunks = StoredChunks {
        resumed: resume.zip(loaded.flatten()),
        saved: Mutex::default(),
        sealed: sealed.clone(),
        runtime,
        wanted: Arc::downgrade(&wanted),
        ahead,
        wide,
    };
    let work = move || {
        let ranks = if from_start { ranks } else { Vec::new() };
        let mut ahead: FxHashMap<_, _> = ranks.iter().map(|&rank| (rank, Run::default())).collect();
        for chunk in fetched.map_or_else(|| chunks.read(&ranks, 0), Ok)? {
            ahead.entry(chunk.rank).or_default().chunks.push(chunk);
        }
        *chunks.ahead.lock() = ahead;
        task(&chunks).map(|done| (done, chunks.saved.into_inner()))
    };
    pools.spawn_in(place, move || _ = sender.send(work()));
    let (done, saved) = result.await.map_err(|_| {
        BuildError::Failed("reading the ranks hit a bug; see the server's log".into())
    })??;
    if let Some((id, checkpoints)) = saved {
        Place { id, first_rank }.save(server, sealed, &checkpoints).await;
    }
    Ok(done)
}

/// Consecutive chunks of a rank. Fewer than were asked for means that the rank has no more.
#[derive(Default)]
struct Run {
    first: u32,
    chunks: Vec<Chunk>,
}

struct StoredChunks {
    resumed: Option<(CheckpointId, Checkpoints)>,
    saved: Mutex<Option<(CheckpointId, Checkpoints)>>,
    sealed: SealedTrace,
    runtime: Handle,
    wanted: Weak<()>,
    /// Each rank's latest read.
    ahead: Mutex<FxHashMap<RankId, Run>>,
    wide: (WideRoom, Mutex<Option<OwnedSemaphorePermit>>),
}

impl StoredChunks {
    /// The next few chunks of each rank. It waits for the disk, or for another server.
    fn read(&self, ranks: &[RankId], first: u32) -> Result<Vec<Chunk>, BuildError> {
        let numbers = first..first + CHUNKS_AT_ONCE;
        if let Some(chunks) = self.sealed.read_here(ranks, numbers.clone()) {
            return Ok(chunks);
        }
        let (sealed, ranks) = (self.sealed.clone(), ranks.to_vec());
        self.wait_for(async move { sealed.read_ranks(&ranks, numbers).await })
    }

    /// As a task of its own, a read ends with the runtime if the server stops.
    fn wait_for<T: Send + 'static>(
        &self,
        read: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, BuildError> {
        let read = self.runtime.spawn(read);
        futures::executor::block_on(read).map_err(|_| abandoned())?.map_err(build_error)
    }
}

impl Chunks for StoredChunks {
    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>, BuildError> {
        if self.wanted.strong_count() == 0 {
            return Err(abandoned());
        }
        let mut ahead = self.ahead.lock();
        if ahead
            .get(&rank)
            .is_none_or(|run| !(run.first..run.first + CHUNKS_AT_ONCE).contains(&number))
        {
            ahead.insert(rank, Run { first: number, chunks: self.read(&[rank], number)? });
        }
        let run = &ahead[&rank];
        let bytes = run.chunks.get((number - run.first) as usize).map(|chunk| chunk.bytes.clone());
        let (room, held) = &self.wide;
        room.take(&mut held.lock(), bytes.as_deref().map_or(0, outline_bytes));
        Ok(bytes)
    }

    fn prefix(&self, rank: RankId, most: u32) -> Result<(u32, ChunkHash), BuildError> {
        let sealed = self.sealed.clone();
        let Anchor { chunks, hash } = match self.sealed.anchor_here(rank, most) {
            Some(anchor) => anchor,
            None => self.wait_for(async move { sealed.anchor(rank, most).await })?,
        };
        Ok((chunks, hash))
    }

    fn checkpoint(&self, id: CheckpointId, rank: RankId) -> Option<Bytes> {
        self.resumed.as_ref().filter(|it| it.0 == id)?.1.get(&rank).cloned()
    }

    fn keep_checkpoint(&self, id: CheckpointId, rank: RankId, bytes: &[u8]) {
        self.saved
            .lock()
            .get_or_insert((id, Checkpoints::new()))
            .1
            .insert(rank, Bytes::copy_from_slice(bytes));
    }
}

#[test]
fn readers_of_wide_calls_share_the_room_and_one_that_needs_more_takes_all() {
    let (room, [mut plain, mut wide]) = (WideRoom::new(256 << 20), [None, None]);
    room.take(&mut wide, 2 << 20);
    room.take(&mut wide, 1 << 20);
    assert_eq!(room.permits.available_permits(), 128 - 80);
    room.take(&mut wide, 4 << 20);
    room.take(&mut plain, 400 << 10);
    assert_eq!(room.permits.available_permits(), 0);
    drop(wide);
    assert_eq!(room.permits.available_permits(), 128);
}
