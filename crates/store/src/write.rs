//! Writing: send each record to its three holders, and count it as saved once two have fsynced.
//!
//! Memory is bounded three times: by the uploads that a server admits, by the copies that it
//! accepts, and by what it has on its way to any one server, so a stuck one cannot take it all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use ripplecast_net::{FairQueue, Lane, Permit, Request, claim};
use ripplecast_schedule::Capacity;
use ripplecast_trace::{Chunk, MAX_CHUNK_BYTES, RankDeclaration, RankId, ServerId};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::inventory::changing;
use crate::keep::Purpose;
use crate::layout::Layout;
use crate::record::{Key, Record};
use crate::repeat::lacks_room;
use crate::store::BULK_TIMEOUT;
use crate::vote::groups;
use crate::warrant::{TokenHash, Warrant};
use crate::{Owner, SealedTrace, Store, StoreError};

/// Messages up to this size go by the fast lane.
pub(crate) const SMALL_BYTES: usize = 256 << 10;
/// So many uploads to one server may. More would fill that lane if its disk hung.
const EXPRESS_UPLOADS: usize = 4;
/// Of the large uploads that are admitted, this much is hashed and copied at once for each thread: one
/// full batch. More is quicker for them and slower for all else, as journal/fair-shares.md shows.
pub(crate) const SAVING_BYTES: u64 = 9 << 19;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long, after the acknowledgement, a third copy waits its turn before it is left to repair.
const THIRD_COPY_TIMEOUT: Duration = Duration::from_secs(1);
/// The pauses before an upload that met a change of membership starts over.
const RESTART_PAUSES_MS: [u64; 4] = [0, 20, 100, 400];

/// What a holder checks besides its own standing.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fence {
    None,
    /// That the terms in which the records were chosen, at this epoch, outlast the write.
    Terms(u64),
    /// The same, for a [repeat](crate::repeat) that has found no room.
    Repeat(u64),
}

/// Asks a holder to store records.
#[derive(Serialize, Deserialize)]
struct Write<const SMALL: bool> {
    owner: Owner,
    /// Each with its checksum.
    records: Vec<(Record, u32)>,
    fence: Fence,
}

impl<const SMALL: bool> Write<SMALL> {
    fn small(self) -> Write<true> {
        Write { owner: self.owner, records: self.records, fence: self.fence }
    }

    async fn carry_out(
        self,
        store: Store,
        from: ServerId,
        token: Option<TokenHash>,
    ) -> Result<u64, StoreError> {
        let bytes: usize = self.records.iter().map(|it| it.0.weight_bytes()).sum();
        // The records are already in memory, so waiting for room would bound nothing.
        let (budget, limit_bytes) = (&store.0.arrivals, store.0.settings.admitted_bytes);
        let memory = (!SMALL).then(|| budget.try_acquire_many(limit_bytes.min(bytes as u32)));
        let _memory = memory.transpose().map_err(|_| {
            store.busy(u64::from(limit_bytes) - budget.available_permits() as u64, bytes as u64)
        })?;
        self.keep(&store, from, token).await.map(|()| store.layout().epoch)
    }

    async fn keep(
        self,
        store: &Store,
        from: ServerId,
        token: Option<TokenHash>,
    ) -> Result<(), StoreError> {
        let is_whole = |(record, checksum): &(Record, u32)| record.checksum() == *checksum;
        if from != store.id() && !self.records.iter().all(is_whole) {
            return Err(StoreError::Unavailable("data was damaged between two servers".into()));
        }
        let records: Vec<_> = self.records.into_iter().map(|(record, _)| record).collect();
        let (Fence::Terms(epoch) | Fence::Repeat(epoch)) = self.fence else {
            return store.keep(self.owner, records, Purpose::Write, token).await;
        };
        let ids: Vec<_> = records.iter().map(|record| record.id).collect();
        let numbers = groups(ids.iter().copied());
        store.check_terms(self.owner, &numbers, epoch).await?;
        store.check_token(token).await?;
        match matches!(self.fence, Fence::Repeat(_)) || store.layout().has_unmarked_repeats {
            true => store.keep_repeat(self.owner, records, token).await?,
            false => store.keep(self.owner, records, Purpose::Write, token).await?,
        }
        store.fulfil_claims(self.owner, &ids);
        store.check_terms(self.owner, &numbers, epoch).await
    }
}

impl<const SMALL: bool> Request for Write<SMALL> {
    const NAME: &'static str = if SMALL { "store.write.small" } else { "store.write" };
    const LANE: Lane = if SMALL { Lane::Fast } else { Lane::Bulk };
    /// The holder's epoch once it had them.
    type Reply = Result<u64, StoreError>;
}

/// A write that is made only while a token works.
#[derive(Serialize, Deserialize)]
struct Warranted<const SMALL: bool>(TokenHash, Write<SMALL>);

impl<const SMALL: bool> Request for Warranted<SMALL> {
    const NAME: &'static str = if SMALL { "store.warranted.small" } else { "store.warranted" };
    const LANE: Lane = Write::<SMALL>::LANE;
    type Reply = Result<u64, StoreError>;
}

/// Memory set aside for one upload, until all its copies have been sent.
#[derive(Clone, Debug)]
pub struct Admission {
    _memory: Arc<Permit>,
    /// None if the upload's token cannot end.
    pub warrant: Option<Warrant>,
}

/// Part of a trace, as a client sends it.
#[derive(Clone, Debug, Default)]
pub struct Upload {
    pub chunks: Vec<Chunk>,
    pub declarations: Vec<RankDeclaration>,
}

/// What is on its way to one server.
pub(crate) struct Gate {
    bytes: FairQueue,
    /// For small uploads on the fast lane, where they wait behind no large ones.
    express: Semaphore,
    /// When a write to it last ended.
    heard: Mutex<Instant>,
}

/// A holder, the positions of its records, and by which epoch it had stored them.
type Reply = (ServerId, Vec<usize>, Result<u64, StoreError>);

/// Records that a quorum of their holders has stored.
pub(crate) struct Copies {
    pub keepers: BTreeSet<ServerId>,
    /// No keeper had left it before it had them.
    pub epoch: u64,
    pub pending: FuturesUnordered<JoinHandle<Reply>>,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    stored: usize,
    awaited: usize,
    /// How many holders it lacks, since their machines are down.
    absent: usize,
}

/// One full disk is no final refusal, if the holder that could make up for it is only down.
pub(crate) fn short_of_holders() -> StoreError {
    let cause = "a server's disk is full, and another machine is down or has to hand its data over; \
        start any that is down, or make room";
    StoreError::Unavailable(cause.into())
}

/// It is memory, so it stretches only by a little.
pub(crate) fn fair_budget(bytes: u32) -> FairQueue {
    let usual = u64::from(bytes);
    FairQueue::with(Capacity { usual, stretched: usual + usual / 16 })
}

pub(crate) fn declaration_record(declaration: &RankDeclaration) -> Record {
    let bytes = postcard::to_stdvec(declaration).expect("a declaration serialises");
    Record::new(Key::Declaration { rank: declaration.rank }, Bytes::from(bytes))
}

impl Upload {
    fn into_records(self, ranks: u32) -> Result<Vec<Record>, StoreError> {
        let all_ranks = self.chunks.iter().map(|chunk| chunk.rank);
        let mut all_ranks = all_ranks.chain(self.declarations.iter().map(|last| last.rank));
        if let Some(RankId(rank)) = all_ranks.find(|rank| rank.0 >= ranks) {
            let cause = format!("the upload names rank {rank}, but the trace has {ranks} ranks");
            return Err(StoreError::Invalid(cause));
        }
        if let Some(chunk) = self.chunks.iter().find(|chunk| chunk.bytes.len() > MAX_CHUNK_BYTES) {
            let size = chunk.bytes.len();
            let cause = format!("a chunk has {size} bytes, and the limit is {MAX_CHUNK_BYTES}");
            return Err(StoreError::Invalid(cause));
        }
        let chunks = self.chunks.into_iter();
        let chunks = chunks
            .map(|Chunk { rank, number, bytes }| Record::new(Key::Chunk { rank, number }, bytes));
        Ok(chunks.chain(self.declarations.iter().map(declaration_record)).collect())
    }
}

impl Store {
    /// Sets aside memory for an upload before its body is read, or soon refuses.
    pub async fn admit(&self, bytes: u64) -> Result<Admission, StoreError> {
        let permit = tokio::time::timeout(ADMISSION_TIMEOUT, self.0.uploads.acquire(bytes)).await;
        let permit = permit.map_err(|_| self.busy(self.0.uploads.held(), bytes))?;
        Ok(Admission { _memory: permit.into(), warrant: None })
    }

    fn busy(&self, used_bytes: u64, request_bytes: u64) -> StoreError {
        let limit_bytes = u64::from(self.0.settings.admitted_bytes);
        StoreError::Busy { used_bytes, limit_bytes, request_bytes }
    }

    /// Saves part of an open trace of `ranks` ranks. Gives servers among which it is now
    /// on two machines. This server must have heard of the membership that the trace was made under.
    ///
    /// The trace must have been open at some time since the upload arrived, since what is written
    /// here may be taken again after the seal.
    pub async fn upload(
        &self,
        owner: Owner,
        ranks: u32,
        upload: Upload,
        admission: Admission,
    ) -> Result<BTreeSet<ServerId>, StoreError> {
        let _turn = self.turn_to_save(&upload).await;
        let records = self.offload(move || upload.into_records(ranks)).await?;
        self.take(owner, records, admission).await
    }

    /// Large uploads take turns, or their threads and copies would leave a quick request a sliver of a core.
    async fn turn_to_save(&self, upload: &Upload) -> Option<Permit> {
        let size_bytes: usize = upload.chunks.iter().map(|chunk| chunk.bytes.len()).sum();
        OptionFuture::from(
            (size_bytes > SMALL_BYTES).then(|| self.0.saves.acquire(size_bytes as u64)),
        )
        .await
    }

    pub(crate) async fn choose_and_save(
        &self,
        owner: Owner,
        records: &[Record],
        fence: fn(u64) -> Fence,
        admission: &Admission,
    ) -> Result<BTreeSet<ServerId>, StoreError> {
        let (ids, mut pauses_ms) =
            (Vec::from_iter(records.iter().map(|it| it.id)), RESTART_PAUSES_MS.iter());
        loop {
            let layout = self.layout();
            let saved = async {
                let (votes, grants) = self.choose(&layout, owner, &ids, admission.warrant).await?;
                let all = [records, &votes].concat();
                let keepers =
                    self.save_chosen(&layout, owner, all, fence, Some(admission.clone())).await?;
                self.tell_authorities(&layout, owner, &groups(ids.iter().copied()), grants).await?;
                Ok(keepers)
            };
            let saved = saved.await;
            let has_changed = |error: &StoreError| {
                *error == changing() || error.is_transient() && self.layout().epoch != layout.epoch
            };
            match pauses_ms.next().filter(|_| saved.as_ref().is_err_and(has_changed)) {
                Some(&pause_ms) => tokio::time::sleep(Duration::from_millis(pause_ms)).await,
                None => return saved,
            }
        }
    }

    /// Accepts only what a sealed trace already has, and replaces any copy of it that is damaged.
    pub async fn upload_again(
        &self,
        trace: &SealedTrace,
        upload: Upload,
        admission: Admission,
    ) -> Result<(), StoreError> {
        let (owner, ranks) = (trace.seal().root.owner, trace.seal().ranks);
        let _turn = self.turn_to_save(&upload).await;
        let mut records = self.offload(move || upload.into_records(ranks)).await?;
        records.sort_by_key(|record| record.id.group());
        let mut beyond = BTreeSet::new();
        for same_group in records.chunk_by(|one, other| one.id.group() == other.id.group()) {
            beyond.extend(trace.check_known(same_group.iter().map(|it| it.id).collect()).await?);
        }
        if !beyond.is_empty() {
            // They may be what a failed upload left, and must outrank any rival from now on.
            let beyond = records.iter().filter(|it| beyond.contains(&it.id)).cloned().collect();
            self.take(owner, beyond, admission.clone()).await?;
        }
        let saved = self.replicate(owner, records, Some(admission)).await;
        // The seal shows that they were taken, so those that lack room stand in for others.
        if lacks_room(&saved) && !self.0.settings.single_copy {
            Err(short_of_holders())
        } else {
            saved
        }
    }

    /// Makes one attempt to get every record onto a quorum of its holders.
    pub(crate) async fn replicate(
        &self,
        owner: Owner,
        records: Vec<Record>,
        admission: Option<Admission>,
    ) -> Result<(), StoreError> {
        self.replicate_under(&self.layout(), owner, records, Fence::None, admission).await.map(drop)
    }

    pub(crate) async fn replicate_under(
        &self,
        layout: &Layout,
        owner: Owner,
        records: Vec<Record>,
        fence: Fence,
        admission: Option<Admission>,
    ) -> Result<Copies, StoreError> {
        let quorum = self.quorum();
        let shares = self.shares(layout, owner, records.iter().map(|record| record.id))?;
        let mut tallies = vec![Tally::default(); records.len()];
        shares.values().flatten().for_each(|&position| tallies[position].awaited += 1);
        // A job that cannot save a blob waits for room by itself.
        for (tally, _) in tallies.iter_mut().zip(&records).filter(|it| it.1.id.key != Key::Blob) {
            tally.absent = layout.wanted_copies.saturating_sub(tally.awaited);
        }

        // Any share keeps the whole request's buffer alive, so each is charged for all of it.
        let charge_bytes = records.iter().map(Record::weight_bytes).sum();
        let checksums: Vec<_> = records.iter().map(Record::checksum).collect();
        let warrant = admission.as_ref().and_then(|admission| admission.warrant);
        let token = warrant.filter(|it| it.goes_to_holders).map(|it| it.token);
        let decided = CancellationToken::new();
        let _decide = decided.clone().drop_guard();
        let mut replies = FuturesUnordered::new();
        for (holder, positions) in shares {
            let records =
                positions.iter().map(|&at| (records[at].clone(), checksums[at])).collect();
            let (store, admission, decided) = (self.clone(), admission.clone(), decided.clone());
            let write = Write { owner, records, fence };
            // A task of its own, since the third copy outlives this call.
            replies.push(tokio::spawn(claim::inherit(async move {
                let reply = store.send(holder, (write, token), charge_bytes, decided).await;
                drop(admission);
                if reply.is_err() {
                    store.0.repair_wanted.notify_one();
                }
                (holder, positions, reply)
            })));
        }

        let (mut unsaved, mut failure) = (records.len(), None::<StoreError>);
        let (mut keepers, mut epoch, mut is_doomed) = (BTreeSet::new(), 0, false);
        while unsaved > 0
            && !is_doomed
            && let Some(reply) = replies.next().await
        {
            let (holder, positions, reply) =
                reply.map_err(|_| StoreError::Unavailable("the server is stopping".into()))?;
            match &reply {
                Ok(theirs) => {
                    keepers.insert(holder);
                    epoch = epoch.max(*theirs);
                }
                // One full disk does not doom a retry if the other failure was of a passing kind.
                Err(error) => {
                    failure = failure.filter(StoreError::is_transient).or(Some(error.clone()))
                }
            }
            for position in positions {
                let tally = &mut tallies[position];
                tally.awaited -= 1;
                tally.stored += usize::from(reply.is_ok());
                unsaved -= usize::from(reply.is_ok() && tally.stored == quorum);
                let absent = if reply.is_ok() || lacks_room(&reply) { tally.absent } else { 0 };
                is_doomed |= tally.stored + tally.awaited + absent < quorum;
            }
        }
        if is_doomed {
            return Err(failure.expect("a holder failed"));
        } else if unsaved > 0 {
            return Err(short_of_holders());
        }
        Ok(Copies { keepers, epoch, pending: replies })
    }

    async fn ask_to_write<const SMALL: bool>(
        &self,
        holder: ServerId,
        write: Write<SMALL>,
        token: Option<TokenHash>,
    ) -> Result<Result<u64, StoreError>, StoreError> {
        let time_limit = if SMALL { BULK_TIMEOUT } else { 20 * BULK_TIMEOUT };
        match token {
            Some(token) => self.call(holder, &Warranted(token, write), time_limit).await,
            None => self.call(holder, &write, time_limit).await,
        }
    }

    async fn send(
        &self,
        holder: ServerId,
        (write, token): (Write<false>, Option<TokenHash>),
        charge_bytes: usize,
        decided: CancellationToken,
    ) -> Result<u64, StoreError> {
        let has_upload = write.records.iter().any(|(record, _)| record.id.key.conflict().is_some());
        if charge_bytes <= SMALL_BYTES && (write.fence == Fence::None || !has_upload) {
            return self.ask_to_write(holder, write.small(), token).await?;
        }
        let limit_bytes = self.0.settings.admitted_bytes / 3;
        let new_gate = || {
            Arc::new(Gate {
                bytes: fair_budget(limit_bytes),
                express: Semaphore::new(EXPRESS_UPLOADS),
                heard: Instant::now().into(),
            })
        };
        let gate = self.0.gates.lock().entry(holder).or_insert_with(new_gate).clone();
        let too_late = async {
            tokio::time::timeout(BULK_TIMEOUT, decided.cancelled()).await.ok();
            tokio::time::sleep(THIRD_COPY_TIMEOUT).await;
        };
        let _turn = tokio::select! {
            biased;
            turn = gate.bytes.acquire(charge_bytes as u64) => turn,
            () = too_late => {
                return Err(StoreError::Unavailable(format!("server {holder} is not keeping up")));
            }
        };
        let call = async {
            let Some(Ok(_place)) =
                (charge_bytes <= SMALL_BYTES).then(|| gate.express.try_acquire())
            else {
                return self.ask_to_write(holder, write, token).await;
            };
            self.ask_to_write(holder, write.small(), token).await
        };
        // On a slow link a write may queue for long, so only silence counts against the holder.
        let silence = async {
            let mut since = Instant::now();
            while since.elapsed() < BULK_TIMEOUT {
                tokio::time::sleep_until(since + BULK_TIMEOUT).await;
                since = *gate.heard.lock();
            }
        };
        tokio::select! {
            biased;
            reply = call => {
                *gate.heard.lock() = Instant::now();
                reply?
            }
            () = silence => {
                // Otherwise the connection would keep, and pile up, what it could not send.
                self.0.net.disconnect(holder, &[Lane::Bulk]);
                Err(StoreError::Unavailable(format!("server {holder} does not answer")))
            }
        }
    }

    pub(crate) fn serve_writes(&self) {
        self.serve_writes_of::<true>();
        self.serve_writes_of::<false>();
    }

    fn serve_writes_of<const SMALL: bool>(&self) {
        let store = self.clone();
        self.0
            .net
            .handle(move |from, write: Write<SMALL>| write.carry_out(store.clone(), from, None));
        let store = self.clone();
        self.0.net.handle(move |from, Warranted::<SMALL>(token, write)| {
            write.carry_out(store.clone(), from, Some(token))
        });
    }
}
