//! Sealing: checking every rank against its declaration, and fixing the result in manifests.
//!
//! One server, the trace's steward, asks a holder of each [batch](crate::seal_batch) of groups to check
//! it, through a few others if the cluster is large. Only lists of hashes travel.
//! A seal exists only once all that it names is durable on two machines.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, Stream, StreamExt, TryStreamExt};
use ripplecast_net::{Request, claim, hedge};
use ripplecast_schedule::Cost;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::manifest::{self, GroupSeal};
use crate::pieces::PIECE_RECORDS;
use crate::record::{GROUP_RANKS, Group};
use crate::seal_batch::{BATCHES_PER_THREAD, Extent, SealBatch};
use crate::spread::MAX_DIRECT;
use crate::store::BULK_TIMEOUT;
use crate::{Owner, Seal, Store, StoreError};

/// One seal has as many batches under way as the cluster takes at once, up to this.
const MOST_BATCHES: usize = 128;
/// In a large cluster, the steward hands the batches out in this many shares.
const SHARES: usize = 32;

/// About what a holder takes to check one record of a long group.
const RECORD_TIME: Duration = Duration::from_micros(5);
/// Long work is given so many times what it should take, since it may wait for memory.
const LONG_PATIENCE: u32 = 10;

/// The outcome of an attempt to seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sealing<T = Seal> {
    Sealed(T),
    /// Names a rank that is not whole yet, and why.
    Waiting(String),
}

#[derive(Serialize, Deserialize)]
struct SealTrace {
    owner: Owner,
    ranks: u32,
    cut: bool,
}

impl Request for SealTrace {
    const NAME: &'static str = "store.seal";
    type Reply = Result<Sealing, StoreError>;
}

/// Asks a server to have these batches checked by their holders.
#[derive(Serialize, Deserialize)]
struct SealShare(Vec<SealBatch>);

#[derive(Default, Serialize, Deserialize)]
struct Checked {
    whole: BTreeMap<u32, GroupSeal>,
    /// Why one of the others is not.
    waiting: Option<String>,
}

impl Request for SealShare {
    const NAME: &'static str = "store.seal.share";
    const CANCELLABLE: bool = true;
    type Reply = Result<Checked, StoreError>;
}

/// What a steward remembers, so that thousands of clients that ask to seal cost little.
#[derive(Default)]
pub(crate) struct Progress {
    attempts: AtomicU64,
    state: tokio::sync::Mutex<State>,
}

#[derive(Default)]
struct State {
    whole: BTreeMap<u32, GroupSeal>,
    /// The number and outcome of the latest attempt.
    latest: Option<(u64, Result<Sealing, StoreError>)>,
}

impl Store {
    /// Seals a trace of `ranks` ranks if all are whole. With `cut`, it seals in any case, and
    /// each rank that is not whole keeps its chunks up to the first that is missing.
    pub async fn seal(&self, owner: Owner, ranks: u32, cut: bool) -> Result<Sealing, StoreError> {
        let stewards = self.layout().holders(Group { owner, number: 0 });
        // A second steward does all the work again, so one that answers pings gets long.
        let delay = Duration::from_millis(8000 + u64::from(ranks) / 16);
        let long_work = self.long_work(owner).saturating_mul(ranks.div_ceil(GROUP_RANKS));
        self.ask_any(stewards, delay, long_work, &SealTrace { owner, ranks, cut }).await
    }

    /// What one group takes to check, if this server knows the groups to be long.
    fn long_work(&self, owner: Owner) -> Duration {
        let records = self.group_records(owner).filter(|&it| u64::from(it) > PIECE_RECORDS);
        RECORD_TIME * records.unwrap_or(0)
    }

    /// The same for one of these batches.
    fn long_work_of(&self, batches: &[SealBatch]) -> Duration {
        let lists_all = |batch: &&SealBatch| match &batch.extent {
            Extent::Prefix(_, manifests) => !manifests.has_earlier(),
            Extent::Whole | Extent::Cut(_) => true,
        };
        batches.first().filter(lists_all).map_or(Duration::ZERO, |it| self.long_work(it.owner))
    }

    /// Whether this is the one server that should watch for `owner` becoming whole.
    pub fn is_steward(&self, owner: Owner) -> bool {
        self.layout().holders(Group { owner, number: 0 }).first() == Some(&self.id())
    }

    /// Whether a steward has seen any of the first ranks end. It loads nothing.
    pub fn may_be_whole(&self, owner: Owner) -> bool {
        self.0.packs.tally(Group { owner, number: 0 }).has_declaration
    }

    /// The next server is asked too once one has fallen silent, or has taken `delay` beyond its `long_work`.
    async fn ask_any<T, R: Request<Reply = Result<T, StoreError>>>(
        &self,
        servers: Vec<ServerId>,
        delay: Duration,
        long_work: Duration,
        request: &R,
    ) -> Result<T, StoreError> {
        let mut outcome = Err(StoreError::Unavailable("no server takes data now".into()));
        let ask = |server| self.call(server, request, BULK_TIMEOUT + LONG_PATIENCE * long_work);
        let is_late = |server| async move {
            timeout(delay + long_work, self.silence(server)).await.ok();
        };
        let take = |_, reply: Result<R::Reply, StoreError>| {
            outcome = reply.flatten();
            (!outcome.as_ref().is_err_and(StoreError::is_transient)).then_some(())
        };
        hedge(servers, ask, is_late, take).await;
        outcome
    }

    pub(crate) fn serve_seals(&self) {
        self.handle(|store, batch: SealBatch| async move { store.seal_batch(batch).await });
        self.handle(|store, SealShare(batches)| async move {
            let (mut all, mut checks) = (Checked::default(), store.check_each(batches));
            while let Some(checked) = checks.try_next().await? {
                all.whole.extend(checked.whole);
                all.waiting = all.waiting.or(checked.waiting);
            }
            Ok(all)
        });
        self.handle(|store, request: SealTrace| async move {
            let progress = store.0.seals.lock().entry(request.owner).or_default().clone();
            let begun_before = progress.attempts.load(SeqCst);
            let mut state = progress.state.lock().await;
            // An attempt that began after this request arrived has seen all that its sender did.
            match &state.latest {
                Some((_, Ok(Sealing::Sealed(seal)))) if seal.missing_ranks == 0 => {
                    return Ok(Sealing::Sealed(*seal));
                }
                Some((attempt, outcome)) if *attempt > begun_before && !request.cut => {
                    return outcome.clone();
                }
                _ => {}
            }
            let attempt = progress.attempts.fetch_add(1, SeqCst) + 1;
            let outcome = store.seal_trace(request, &mut state.whole).await;
            if matches!(outcome, Ok(Sealing::Sealed(_))) {
                state.whole.clear();
            }
            state.latest = Some((attempt, outcome.clone()));
            outcome
        });
    }

    async fn seal_trace(
        &self,
        SealTrace { owner, ranks, cut }: SealTrace,
        whole: &mut BTreeMap<u32, GroupSeal>,
    ) -> Result<Sealing, StoreError> {
        let remaining = |done: &BTreeMap<u32, GroupSeal>| -> Vec<u32> {
            (0..ranks.div_ceil(GROUP_RANKS)).filter(|number| !done.contains_key(number)).collect()
        };

        let layout = self.layout();
        let with_holders = |number| (number, layout.sorted_holders(Group { owner, number }));
        let batches = self.batch_groups(owner, remaining(whole).into_iter().map(with_holders));
        let batch = |(_, numbers)| SealBatch { owner, numbers, ranks, extent: Extent::Whole };
        // The first batch goes alone: while parts are outstanding, it usually settles the matter.
        let mut first = Vec::from_iter(batches.into_iter().map(batch));
        let rest = first.split_off(first.len().min(1));
        let mut waiting = None;
        for wave in [first, rest] {
            if waiting.is_none() {
                waiting = self.check(wave, whole).await?;
            }
        }
        let mut groups = match waiting {
            Some(reason) if !cut => return Ok(Sealing::Waiting(reason)),
            _ => whole.clone(),
        };
        if waiting.is_some() {
            let sources = self.inventory(owner, remaining(whole)).await?;
            let batch = |(sources, numbers)| SealBatch {
                owner,
                numbers,
                ranks,
                extent: Extent::Cut(sources),
            };
            let batches = self.batch_groups(owner, sources).into_iter().map(batch).collect();
            if let Some(reason) = self.check(batches, &mut groups).await? {
                return Ok(Sealing::Waiting(reason));
            }
        }
        self.seal_groups((owner, owner), ranks, &groups).await.map(Sealing::Sealed)
    }

    /// Stores the root of all the groups' manifests.
    pub(crate) async fn seal_groups(
        &self,
        (owner, listed_under): (Owner, Owner),
        ranks: u32,
        groups: &BTreeMap<u32, GroupSeal>,
    ) -> Result<Seal, StoreError> {
        let manifests: Vec<_> = groups.values().map(|group| group.manifest).collect();
        let root = manifest::encode_root(&manifests, (owner != listed_under).then_some(owner));
        let root = self.put(listed_under, root).await?;
        let sum =
            |field: fn(&GroupSeal) -> u64| groups.values().map(field).fold(0, u64::saturating_add);
        Ok(Seal {
            root,
            ranks,
            missing_ranks: sum(|group| group.missing_ranks) as u32,
            chunks: sum(|group| group.chunks),
            events: sum(|group| group.events),
            bytes: sum(|group| group.bytes),
        })
    }

    /// Adds batches to `whole`, and if one is not whole gives the reason.
    pub(crate) async fn check(
        &self,
        batches: Vec<SealBatch>,
        whole: &mut BTreeMap<u32, GroupSeal>,
    ) -> Result<Option<String>, StoreError> {
        let Some(&SealBatch { owner, ranks, .. }) = batches.first() else { return Ok(None) };
        let group_records = u64::from(self.group_records(owner).unwrap_or(GROUP_RANKS));
        let records = group_records * u64::from(ranks.div_ceil(GROUP_RANKS));
        claim::scope(claim::current().sized(Cost::Seal, records), self.hand_out(batches, whole))
            .await
    }

    async fn hand_out(
        &self,
        mut batches: Vec<SealBatch>,
        whole: &mut BTreeMap<u32, GroupSeal>,
    ) -> Result<Option<String>, StoreError> {
        let layout = self.layout();
        if batches.len() <= MAX_DIRECT || layout.live().len() <= MAX_DIRECT {
            let mut checks = self.check_each(batches);
            while let Some(checked) = checks.try_next().await? {
                whole.extend(checked.whole);
                if checked.waiting.is_some() {
                    return Ok(checked.waiting);
                }
            }
            return Ok(None);
        }
        // Batches with the same holders go into the same share.
        batches.sort_by_cached_key(|batch| layout.holders(batch.first_group()).into_iter().min());
        let (delay, long_work) = (Duration::from_millis(1500), self.long_work_of(&batches));
        let ask = |share: &[SealBatch]| {
            let long_work = long_work * share.len() as u32;
            let (holders, request) =
                (layout.holders(share[0].first_group()), SealShare(share.to_vec()));
            async move { self.ask_any(holders, delay, long_work, &request).await }
        };
        let mut checks: FuturesUnordered<_> =
            batches.chunks(batches.len().div_ceil(SHARES)).map(ask).collect();
        let mut waiting = None;
        while let Some(checked) = checks.try_next().await? {
            whole.extend(checked.whole);
            waiting = waiting.or(checked.waiting);
        }
        Ok(waiting)
    }

    fn check_each(
        &self,
        batches: Vec<SealBatch>,
    ) -> impl Stream<Item = Result<Checked, StoreError>> {
        let long_work = self.long_work_of(&batches);
        let checks = stream::iter(batches).map(move |batch| async move {
            let (holders, mut checked) =
                (self.layout().holders(batch.first_group()), Checked::default());
            match self.ask_any(holders, Duration::from_secs(1), long_work, &batch).await? {
                Sealing::Sealed(groups) => {
                    checked.whole.extend(batch.numbers.into_iter().zip(groups))
                }
                Sealing::Waiting(reason) => checked.waiting = Some(reason),
            }
            Ok(checked)
        });
        let threads = self.layout().live().len().max(1) * self.0.settings.threads;
        // Long ones keep a thread busy, and would only wait for each other.
        let per_thread = if long_work.is_zero() { BATCHES_PER_THREAD } else { 1 };
        checks.buffer_unordered((threads * per_thread).min(MOST_BATCHES))
    }
}
