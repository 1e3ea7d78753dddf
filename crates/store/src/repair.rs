//! Repair: whoever has a record offers it to the holders that lack it.
//!
//! The one rule covers a lost machine, an old or empty disk, a damaged copy, a join and a drain.
//! A server that is no holder forgets a record only after every holder, at its own epoch, has
//! said that it has it. Epochs only grow, so two servers never each rely on the other.
//!
//! Nothing is copied in place of a server that is down until its grace period is over. A change of
//! membership drops the round, and with it the transfers that it had asked for.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::layout::Layout;
use crate::pull::Pull;
use crate::record::{Digest, Entry, Group, batches, mix};
use crate::store::{ASK_TIMEOUT, BULK_TIMEOUT};
use crate::{Owner, Store, StoreError};

const GROUPS_PER_PEER: usize = 8;
const TRANSFERS: usize = 8;

/// Asks which of these digests differ from the server's own, by position and with its count.
#[derive(Serialize, Deserialize)]
struct Compare(Vec<(Group, Digest)>);

impl Request for Compare {
    const NAME: &'static str = "store.compare";
    type Reply = Vec<(u32, u64)>;
}

/// Asks which of these records the server lacks, and at what epoch.
#[derive(Serialize, Deserialize)]
struct Lacks(Owner, Vec<Entry>);

impl Request for Lacks {
    const NAME: &'static str = "store.lacks";
    const LANE: Lane = Lane::Bulk;
    type Reply = (u64, Vec<Entry>);
}

/// A group that this server has records of.
pub(crate) struct Held {
    pub group: Group,
    pub digest: Digest,
    /// Records outside the digest, which wait to be read or written again.
    pub pending_records: u64,
    pub holders: Vec<ServerId>,
}

impl Held {
    /// False if all that is left of it here is garbled.
    pub fn has_any(&self) -> bool {
        self.digest.records + self.pending_records > 0
    }
}

/// A holder whose copy of a group is not the same as this server's.
pub(crate) struct Difference<'a> {
    pub held: &'a Held,
    pub their_records: u64,
}

impl Store {
    pub(crate) fn serve_repair(&self) {
        self.handle(|store, Compare(digests)| async move {
            let own = digests.iter().map(|(group, theirs)| (store.0.packs.digest(*group), theirs));
            let differing = (0..).zip(own).filter(|(_, (own, theirs))| own != *theirs);
            differing.map(|(position, (own, _))| (position, own.records)).collect()
        });
        self.handle(|store, Lacks(owner, entries)| async move {
            // In this order: at the epoch given, the server had not yet let go of the rest.
            let epoch = store.layout().epoch;
            (epoch, store.0.packs.lacking(owner, entries))
        });
    }

    pub(crate) fn held(&self, layout: &Layout) -> Vec<Held> {
        let mut all = Vec::new();
        for (owner, log) in self.0.packs.logs() {
            if self.is_deleted(owner) {
                continue;
            }
            let numbers = log.index.read().groups();
            all.extend(numbers.into_iter().map(|number| {
                let (group, index) = (Group { owner, number }, log.index.read());
                let (digest, pending_records) = (index.digest(number), index.pending_in(number));
                Held { group, digest, pending_records, holders: layout.holders(group) }
            }));
        }
        all
    }

    /// The other servers that should hold some of `groups`, each with its share.
    pub(crate) fn peers<'a>(
        &self,
        groups: impl Iterator<Item = &'a Held>,
    ) -> Vec<(ServerId, Vec<&'a Held>)> {
        let mut peers = BTreeMap::<ServerId, Vec<&Held>>::new();
        for held in groups {
            held.holders.iter().for_each(|holder| peers.entry(*holder).or_default().push(held));
        }
        peers.remove(&self.id());
        peers.into_iter().collect()
    }

    pub(crate) async fn compare<'a>(
        &self,
        peer: ServerId,
        shared: &[&'a Held],
        time_limit: Duration,
    ) -> Result<Vec<Difference<'a>>, StoreError> {
        let request = Compare(shared.iter().map(|held| (held.group, held.digest)).collect());
        let differing = self.call(peer, &request, time_limit).await?.into_iter();
        let difference = |(position, their_records): (u32, u64)| {
            Some(Difference { held: shared.get(position as usize)?, their_records })
        };
        Ok(differing.filter_map(difference).collect())
    }

    pub(crate) async fn repair_forever(self) {
        let mut layouts = self.0.layout.subscribe();
        loop {
            let layout = layouts.borrow_and_update().clone();
            let round = async {
                // A round calls most peers, so in a large cluster rounds are rare and spread out.
                let servers = layout.live().len() as u64;
                let spread_ms = mix(mix(self.id().0) ^ layout.epoch) % (1 + 10 * servers);
                sleep(Duration::from_millis(spread_ms)).await;
                let was_sound = self.is_sound();
                let finished = self.repair(&layout).await;
                if finished && was_sound && self.is_sound() {
                    self.0.repaired_epoch.store(layout.epoch, Relaxed);
                }
                sleep(Duration::from_millis(1000 + 10 * servers)).await;
                if finished {
                    let period = Duration::from_millis(5000 + 25 * servers);
                    timeout(period, self.0.repair_wanted.notified()).await.ok();
                }
            };
            // A new layout ends the round, which may be waiting for the server that has gone.
            tokio::select! {
                biased;
                _ = layouts.changed() => sleep(Duration::from_millis(100)).await,
                () = round => {}
            }
        }
    }

    /// One round over all groups. Says whether nothing is left to do.
    async fn repair(&self, layout: &Layout) -> bool {
        let (held, transfers) = (self.held(layout), Semaphore::new(TRANSFERS));
        let (mut own, mut strays): (Vec<_>, Vec<_>) =
            held.into_iter().partition(|held| held.holders.contains(&self.id()));
        let awaited = layout.awaited();
        if !awaited.is_empty() {
            let before = layout.with_return_of(&awaited);
            for held in own.iter_mut().chain(&mut strays) {
                let lasting = before.holders(held.group);
                held.holders.retain(|holder| lasting.contains(holder));
            }
        }
        let mends: Vec<_> = self
            .peers(own.iter())
            .into_iter()
            .map(|(peer, shared)| self.mend(peer, shared, &transfers))
            .collect();
        let hand_overs: Vec<_> =
            strays.iter().map(|held| self.hand_over(held, layout, &transfers)).collect();
        let (mended, handed_over) = tokio::join!(
            biased;
            all(mends, 64),
            all(hand_overs, GROUPS_PER_PEER),
        );
        mended && handed_over && awaited.is_empty()
    }

    async fn mend(&self, peer: ServerId, shared: Vec<&Held>, transfers: &Semaphore) -> bool {
        let Ok(differences) = self.compare(peer, &shared, ASK_TIMEOUT).await else { return false };
        let offers: Vec<_> = differences
            .iter()
            .map(|Difference { held, .. }| async move {
                let entries = self.0.packs.entries(held.group, None);
                self.offer(peer, held.group, entries, transfers).await.is_ok()
            })
            .collect();
        all(offers, GROUPS_PER_PEER).await
    }

    /// Gets `entries` onto `peer`. Returns the epoch that it had before they were known to be there.
    async fn offer(
        &self,
        peer: ServerId,
        group: Group,
        entries: Vec<Entry>,
        transfers: &Semaphore,
    ) -> Result<u64, StoreError> {
        let (epoch, lacking) = self.call(peer, &Lacks(group.owner, entries), BULK_TIMEOUT).await?;
        for batch in batches(&lacking, Entry::weight_bytes) {
            let _turn = transfers.acquire().await;
            let pull = Pull { from: self.id(), group, entries: batch.to_vec() };
            self.call(peer, &pull, BULK_TIMEOUT).await??;
        }
        Ok(epoch)
    }

    async fn hand_over(&self, held: &Held, layout: &Layout, transfers: &Semaphore) -> bool {
        let group = held.group;
        let Some(log) = self.0.packs.log(group.owner) else { return true };
        let [entries, mut unreadable] =
            [true, false].map(|readable| log.index.read().entries(group.number, None, readable));
        let mut confirmed = held.holders.len() >= layout.wanted_copies.max(self.quorum());
        for &holder in &held.holders {
            confirmed &=
                self.offer(holder, group, entries.clone(), transfers).await == Ok(layout.epoch);
            if !unreadable.is_empty() {
                let request = Lacks(group.owner, unreadable.clone());
                match self.call(holder, &request, BULK_TIMEOUT).await {
                    Ok((epoch, lacking)) if epoch == layout.epoch => unreadable
                        .retain(|it| lacking.binary_search_by_key(&it.id, |it| it.id).is_err()),
                    _ => confirmed = false,
                }
            }
        }
        // The layout cannot change while it is borrowed.
        let current = self.0.layout.borrow();
        if !confirmed || current.epoch != layout.epoch {
            return false;
        }
        let mut index = log.index.write();
        entries.iter().chain(&unreadable).for_each(|entry| index.remove(entry.id));
        true
    }
}

/// Runs every task, `at_once` at a time, and says whether all succeeded.
async fn all(tasks: Vec<impl Future<Output = bool>>, at_once: usize) -> bool {
    let outcomes: Vec<_> = stream::iter(tasks).buffer_unordered(at_once).collect().await;
    outcomes.into_iter().all(|succeeded| succeeded)
}
