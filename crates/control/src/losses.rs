//! Chunks of sealed traces that no server has any more, as after `forget` or damage to every copy.
//!
//! No repair can make them, so no count of missing copies shows them. Their seal does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ripplecast_common::TraceId;
use ripplecast_store::{BlobRef, Bucket, BucketSums, Health, Owner, Seal, Seals, Stock, Store};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::snapshot_counts::WholeSnapshots;
use crate::{Catalogue, Control};

/// One to suspect a loss, one to confirm it, and one for traces whose repair ended meanwhile.
const USUAL_COUNTS: usize = 3;
/// Repairs end one after another, and whoever is told that the last has ended wants the whole loss.
const MOST_COUNTS: usize = 10;
const RECOUNT_PERIOD: Duration = Duration::from_secs(1);
const RECOUNT_PER_MEMBER: Duration = Duration::from_millis(500);

/// A number of chunks for each owner.
type Chunks = BTreeMap<Owner, u64>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Losses {
    /// As of the last count that could tell.
    lost: Chunks,
    /// Those of which the latest count could not tell.
    unchecked: BTreeSet<Owner>,
    /// Whether it could tell of no trace at all.
    is_unchecked: bool,
    begun: Option<Instant>,
    pub whole_snapshots: WholeSnapshots,
}

/// What a server knows of lost chunks.
#[derive(Default)]
pub struct LossReport {
    /// What the latest count found.
    pub confirmed: LostChunks,
    /// What an earlier one found, in traces that cannot be checked now.
    pub earlier: LostChunks,
    pub unchecked_traces: u64,
}

#[derive(Default)]
pub struct LostChunks {
    pub chunks: u64,
    pub traces: Vec<TraceId>,
}

impl LossReport {
    pub fn chunks(&self) -> u64 {
        self.confirmed.chunks + self.earlier.chunks
    }
}

pub(crate) struct LatestSeals(pub watch::Receiver<Arc<Catalogue>>);

impl Seals for LatestSeals {
    fn root(&self, owner: Owner) -> Option<BlobRef> {
        self.0.borrow().traces.root(TraceId(owner.id()))
    }

    fn sums(&self) -> BucketSums {
        self.0.borrow().traces.bucket_sums().clone()
    }
}

impl Catalogue {
    /// How many chunks each owner must have: those of its seal, or else of its largest snapshot.
    pub fn sealed_chunks(&self) -> BTreeMap<Owner, u64> {
        self.sealed_chunks_in(0..=Bucket::MAX)
    }

    /// With those that have no seal of their own, and so are in no bucket's sum.
    fn sealed_chunks_in(&self, buckets: impl Iterator<Item = Bucket>) -> Chunks {
        self.sealed_chunks_of(
            buckets.map(Some).chain([None]).flat_map(|it| self.traces.sealed_uploads(it)),
        )
    }

    fn sealed_chunks_of(&self, uploads: impl Iterator<Item = TraceId>) -> Chunks {
        uploads
            .filter_map(|id| Some((Owner::Trace(id.0), self.traces.sealed_chunks(id)?)))
            .collect()
    }

    /// What decides how servers count an upload.
    fn sealing_of(&self, owner: Owner) -> (bool, Option<BlobRef>, [Option<Seal>; 2]) {
        let id = TraceId(owner.id());
        (
            self.traces.get(&id).is_some_and(|trace| trace.is_open()),
            self.traces.root(id),
            self.largest_snapshots_of(owner),
        )
    }

    /// The seals that a count has not shown to be whole. If it could not tell, those known to have lost chunks.
    fn unproven(&self, stock: Option<&Stock>, lost: &Chunks) -> Chunks {
        match stock {
            Some(stock) => self.sealed_chunks_in(stock.listed.iter().copied()),
            None => self.sealed_chunks_of(lost.keys().map(|owner| TraceId(owner.id()))),
        }
    }
}

impl Losses {
    /// Holds a count against the seals. Says whether it suspects a loss that it cannot confirm.
    fn note(&mut self, sealed: &Chunks, stock: Option<&Stock>, earlier: Option<&Stock>) -> bool {
        let mut suspects = false;
        self.lost.retain(|owner, _| sealed.contains_key(owner));
        self.unchecked.clear();
        self.is_unchecked = stock.is_none();
        for (&owner, chunks) in sealed {
            // One count can miss a chunk that is moving.
            let is_exact =
                stock.zip(earlier).is_some_and(|it| it.0.all_chunks(it.1, owner).is_some());
            match stock.and_then(|it| it.chunks(owner)).map(|found| chunks.saturating_sub(found)) {
                Some(0) => _ = self.lost.remove(&owner),
                Some(lost) if is_exact || self.lost.get(&owner) == Some(&lost) => {
                    self.lost.insert(owner, lost);
                }
                lost => {
                    suspects |= lost.is_some();
                    self.unchecked.insert(owner);
                }
            }
        }
        suspects
    }

    /// Gives the last of the counts that it took.
    async fn recount<F: Future<Output = Health>>(
        &mut self,
        unproven: impl Fn(Option<&Stock>, &Chunks) -> Chunks,
        mut count: impl FnMut() -> F,
    ) -> Health {
        let mut health = Health::default();
        for counts in 1..=MOST_COUNTS {
            let earlier = std::mem::replace(&mut health, count().await).stock;
            let sealed = unproven(health.stock.as_ref(), &self.lost);
            let suspects = self.note(&sealed, health.stock.as_ref(), earlier.as_ref());
            // With no copy missing, what stood in the way has probably passed.
            let is_checked = self.unchecked.is_empty() && !self.is_unchecked;
            let is_done = !suspects && (is_checked || health.under_replicated > 0);
            let is_repaired = health.under_replicated == 0 && health.stock.is_some();
            if is_done || counts >= USUAL_COUNTS && !is_repaired {
                break;
            }
        }
        health
    }
}

impl Control {
    /// Counts the missing copies, and takes note of what has none.
    pub(crate) async fn count_with_losses(&self, store: &Store) -> Health {
        let (mut losses, mut health, mut changed) = self.hold_count_against_seals(store).await;
        if !changed.is_empty() {
            (losses, health, changed) = self.hold_count_against_seals(store).await;
        }
        losses.lost.retain(|owner, _| !changed.contains(owner));
        losses.unchecked.append(&mut changed);
        let mut latest = self.0.losses.lock();
        if losses.begun >= latest.begun {
            *latest =
                Losses { whole_snapshots: std::mem::take(&mut latest.whole_snapshots), ..losses };
        }
        health
    }

    /// Also gives the owners that seem to have lost chunks, and whose seals have changed meanwhile.
    /// Servers count a trace in another way once it is sealed, so that says nothing of those.
    async fn hold_count_against_seals(&self, store: &Store) -> (Losses, Health, BTreeSet<Owner>) {
        // First, so that every chunk of its seals was saved before the counts.
        let catalogue = self.catalogue();
        let known = self.0.losses.lock().lost.clone();
        let mut losses =
            Losses { lost: known.clone(), begun: Some(Instant::now()), ..Losses::default() };
        let health = losses
            .recount(
                |stock, lost| catalogue.unproven(stock, lost),
                || self.count_with_snapshots(store, &catalogue),
            )
            .await;
        let new = losses.lost.iter().filter(|(owner, lost)| known.get(owner) != Some(lost));
        let mut new = BTreeSet::from_iter(new.map(|(owner, _)| *owner));
        if new.is_empty() {
            return (losses, health, new);
        }
        // The read brings news of each seal and deletion that any server has gone by.
        match self.read().await {
            Ok(now) => new.retain(|&owner| now.sealing_of(owner) != catalogue.sealing_of(owner)),
            Err(_) => {
                losses.unchecked.extend(losses.lost.keys());
                losses.lost.retain(|owner, _| known.contains_key(owner));
                new.clear();
            }
        }
        (losses, health, new)
    }

    /// A server that knows of a loss keeps counting, so that it repeats none that ended long ago.
    pub(crate) async fn watch_losses(self, store: Store) {
        loop {
            sleep(RECOUNT_PERIOD + RECOUNT_PER_MEMBER * self.catalogue().members.len() as u32)
                .await;
            if !self.0.losses.lock().lost.is_empty() {
                self.count_with_losses(&store).await;
            }
        }
    }

    /// What this server's counts have found to be lost.
    pub fn lost_chunks(&self, catalogue: &Catalogue) -> LossReport {
        let (known, mut report) = (self.0.losses.lock(), LossReport::default());
        let sealed = |owner: &Owner| {
            catalogue.traces.family(TraceId(owner.id())).filter(|trace| trace.sealed().is_some())
        };
        report.unchecked_traces = match known.is_unchecked {
            true => catalogue.traces.sealed_traces(),
            false => known.unchecked.iter().flat_map(sealed).count() as u64,
        };
        for (owner, lost) in known.lost.iter().filter(|it| sealed(it.0).next().is_some()) {
            let is_unchecked = known.unchecked.contains(owner);
            let part = if is_unchecked { &mut report.earlier } else { &mut report.confirmed };
            part.chunks += lost;
            part.traces.extend(sealed(owner).map(|trace| trace.id));
        }
        report
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    const OWNER: Owner = Owner::Trace(1);

    fn even(epoch: u64, chunks: u64) -> Health {
        let stock = Stock { epoch, chunks: [(OWNER, chunks)].into(), ..Stock::default() };
        Health { stock: Some(stock), ..Health::default() }
    }

    fn uneven(epoch: u64, under_replicated: u64) -> Health {
        let stock = Stock { epoch, uneven: [OWNER].into(), ..Stock::default() };
        Health { stock: Some(stock), under_replicated, ..Health::default() }
    }

    fn one_down() -> Health {
        Health { under_replicated: 1, ..Health::default() }
    }

    /// Of a seal of 10 chunks, how many are lost and whether that was checked. It takes all `counts`.
    fn after(losses: &mut Losses, counts: &[Health]) -> (u64, bool) {
        let mut counts = counts.iter().cloned();
        let count = || std::future::ready(counts.next().expect("it counts no more often"));
        block_on(losses.recount(|_, _| [(OWNER, 10)].into(), count));
        assert_eq!(counts.next(), None);
        (losses.lost.values().sum(), losses.unchecked.is_empty())
    }

    #[test]
    fn a_loss_takes_two_even_counts_in_a_row_at_one_epoch() {
        let fresh = |counts: &[Health]| after(&mut Losses::default(), counts);
        assert_eq!(fresh(&[even(1, 10)]), (0, true));
        assert_eq!(fresh(&[even(1, 7), even(1, 10)]), (0, true));
        assert_eq!(fresh(&[even(1, 7), even(1, 8)]), (2, true));
        assert_eq!(fresh(&[uneven(1, 0), even(1, 7), even(1, 10)]), (0, true));
        assert_eq!(fresh(&[even(1, 7), even(2, 7), even(2, 7)]), (3, true));
        let all = |count: fn(u64) -> Health| Vec::from_iter((1..=MOST_COUNTS as u64).map(count));
        assert_eq!(fresh(&all(|at| even(at, 7))), (0, false));
        assert_eq!(
            fresh(&all(|at| if at % 2 == 0 { even(1, 7) } else { uneven(1, 0) })),
            (0, false)
        );
        assert_eq!(fresh(&[one_down()]), (0, false));
    }

    #[test]
    fn a_repair_that_ends_in_the_third_count_has_its_loss_confirmed() {
        let counts = [uneven(1, 0), uneven(1, 0), even(1, 7), even(1, 7)];
        assert_eq!(after(&mut Losses::default(), &counts), (3, true));
    }

    #[test]
    fn a_loss_stands_until_a_count_finds_the_chunks() {
        let losses = &mut Losses::default();
        assert_eq!(after(losses, &[even(1, 7), even(1, 7)]), (3, true));
        assert_eq!(after(losses, &[one_down()]), (3, false));
        assert_eq!(after(losses, &[uneven(2, 5)]), (3, false));
        assert_eq!(after(losses, &[even(2, 7)]), (3, true));
        assert_eq!(after(losses, &[even(3, 10)]), (0, true));
    }
}
