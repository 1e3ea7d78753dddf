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

use futures::FutureExt;
use futures::stream::{self, StreamExt};
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

use crate::ballots::is_import;
use crate::layout::Layout;
use crate::pack::{GroupTally, PAGE_CHUNKS, Stretch};
use crate::pull::Pull;
use crate::record::{Digest, Entry, Group, Id, Key, batches, mix};
use crate::store::{ASK_TIMEOUT, BULK_TIMEOUT};
use crate::vote::IMPORT;
use crate::{Owner, Store, StoreError};

const GROUPS_PER_PEER: usize = 8;
const TRANSFERS: usize = 8;
/// An offer goes through all of a group's records, and a running job's groups have so many after twenty minutes.
const LARGE_GROUP: u64 = 4096;
/// So many of those are offered at once, each with one piece in memory.
const LARGE_OFFERS: usize = 8;
const SAVE_ARRIVES: Duration = Duration::from_millis(300);
/// Owners are taken in batches of about so many groups.
const GROUPS_PER_BATCH: usize = 1024;
/// While a server is awaited, its stand-ins lack all that it had. Then only the newest owners are looked at.
const SPANS_DURING_GRACE: usize = 256;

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

/// What the offers of one round share.
struct Turns {
    transfers: Semaphore,
    large_offers: Semaphore,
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

    pub fn is_shared_by(&self, servers: [ServerId; 2]) -> bool {
        servers.iter().all(|server| self.holders.contains(server))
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
            let own = digests
                .iter()
                .map(|(group, theirs)| (store.0.packs.tally(*group).digest(), theirs));
            let differing = (0..).zip(own).filter(|(_, (own, theirs))| own != *theirs);
            differing.map(|(position, (own, _))| (position, own.records)).collect()
        });
        self.handle(|store, Lacks(owner, entries)| async move {
            store.load(owner).await;
            // In this order: at the epoch given, the server had not yet let go of the rest.
            let epoch = store.layout().epoch;
            (epoch, store.consult(owner, move |it| it.0.packs.lacking(owner, entries)).await)
        });
    }

    /// How many records a server has of those groups that it has any of, by position.
    pub(crate) async fn count_records(
        &self,
        server: ServerId,
        groups: &[Group],
        time_limit: Duration,
    ) -> Result<Vec<(u32, u64)>, StoreError> {
        let request = Compare(groups.iter().map(|&group| (group, Digest::default())).collect());
        self.call(server, &request, time_limit).await
    }

    pub(crate) fn held(&self, layout: &Layout, owner: Owner) -> Vec<Held> {
        if self.is_deleted(owner) {
            return Vec::new();
        }
        let held = |tally: GroupTally| {
            let group = Group { owner, number: tally.number };
            let log = tally.is_pending.then(|| self.0.packs.loaded(owner)).flatten();
            let pending_records = log.map_or(0, |log| log.index.read().pending_in(group.number));
            Held { group, digest: tally.digest(), pending_records, holders: layout.holders(group) }
        };
        self.0.packs.tallies(owner).into_iter().map(held).collect()
    }

    /// The `wanted` groups of the next owners, until they are `enough`.
    pub(crate) fn next_held(
        &self,
        layout: &Layout,
        owners: &mut impl Iterator<Item = Owner>,
        enough: usize,
        wanted: impl Fn(&Held) -> bool,
    ) -> Option<Vec<Held>> {
        let (mut batch, mut seen) = (None::<Vec<Held>>, 0);
        while seen < enough
            && let Some(owner) = owners.next()
        {
            let held = self.held(layout, owner);
            seen += held.len().max(1);
            batch.get_or_insert_default().extend(held.into_iter().filter(&wanted));
        }
        batch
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
        if shared.is_empty() {
            return Ok(Vec::new());
        }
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

    /// One round over all groups that differ between holders. Says whether nothing is left to do.
    async fn repair(&self, layout: &Layout) -> bool {
        let (peers, with_strays) = {
            let census = self.census().await;
            if census.layout.placement != layout.placement {
                return false;
            }
            (census.peers(), census.with_strays.clone())
        };
        let [transfers, large_offers] = [TRANSFERS, LARGE_OFFERS].map(Semaphore::new);
        let (awaited, turns, me) =
            (layout.awaited(), &Turns { transfers, large_offers }, self.id());
        let before = (!awaited.is_empty()).then(|| layout.with_return_of(&awaited));
        let most_spans = if before.is_some() { SPANS_DURING_GRACE } else { usize::MAX };
        let without_stand_ins = &|mut batch: Vec<Held>| {
            for (held, before) in batch.iter_mut().filter_map(|it| Some((it, before.as_ref()?))) {
                let lasting = before.holders(held.group);
                held.holders.retain(|holder| lasting.contains(holder));
            }
            batch
        };
        let mend_all = async |peer| {
            let Ok(found) = self.divergence(peer, layout, most_spans, ASK_TIMEOUT).await else {
                return false;
            };
            let mut owners = Vec::from_iter(found.owners.iter().map(|it| it.0)).into_iter();
            let (is_shared, mut is_mended) = (|it: &Held| it.is_shared_by([me, peer]), true);
            while let Some(batch) = self.next_held(layout, &mut owners, GROUPS_PER_BATCH, is_shared)
            {
                let mut batch = without_stand_ins(batch);
                batch.retain(is_shared);
                match self.mend(peer, Vec::from_iter(&batch), turns).await {
                    Ok(is_done) => is_mended &= is_done,
                    Err(_) => return false,
                }
            }
            is_mended
        };
        let hand_all_over = async {
            let (mut owners, mut is_done) = (with_strays.into_iter().rev().take(most_spans), true);
            let is_stray = |it: &Held| !it.holders.contains(&me);
            while let Some(batch) = self.next_held(layout, &mut owners, GROUPS_PER_BATCH, is_stray)
            {
                let batch = without_stand_ins(batch);
                let each = Vec::from_iter(batch.iter().map(|it| self.hand_over(it, layout, turns)));
                is_done &= all(each, GROUPS_PER_PEER).await;
            }
            is_done
        };
        let mends = Vec::from_iter(peers.iter().map(|&(peer, _)| mend_all(peer)));
        let (mended, handed_over) = tokio::join!(biased; all(mends, 64), hand_all_over);
        mended && handed_over && awaited.is_empty()
    }

    /// An error if the peer does not answer.
    async fn mend(
        &self,
        peer: ServerId,
        shared: Vec<&Held>,
        turns: &Turns,
    ) -> Result<bool, StoreError> {
        let differences = self.compare(peer, &shared, ASK_TIMEOUT).await?;
        let differences = self.lasting(peer, differences.into_iter().map(|it| it.held)).await?;
        let offer_all = async |group| {
            let _turn = self.offer_turn(group, turns).await;
            let mut from = Some(*Id::ALL.start());
            while let Some(first) = from {
                let stretch = self.stretch(group, first).await;
                from = stretch.next;
                self.offer(peer, group, stretch.readable, turns).await?;
            }
            Ok::<_, StoreError>(())
        };
        let offers = differences.iter().map(|&group| offer_all(group).map(|it| it.is_ok()));
        Ok(all(Vec::from_iter(offers), GROUPS_PER_PEER).await)
    }

    async fn offer_turn<'a>(&self, group: Group, turns: &'a Turns) -> Option<SemaphorePermit<'a>> {
        match u64::from(self.0.packs.tally(group).records) > LARGE_GROUP {
            true => turns.large_offers.acquire().await.ok(),
            false => None,
        }
    }

    /// A piece of a group's records. Each has all the imports.
    async fn stretch(&self, group: Group, from: Id) -> Stretch {
        let list = move |Store(store): &Store| {
            let mut stretch = store.packs.stretch(group, from);
            let imports = Key::Vote { group: group.number, term: IMPORT };
            stretch.readable.retain(|entry| entry.id.key != imports);
            stretch.readable.extend(store.packs.entries(group, imports));
            stretch
        };
        self.consult(group.owner, list).await
    }

    /// Leaves out the large groups that differed only by a save which was on its way.
    async fn lasting(
        &self,
        peer: ServerId,
        differing: impl Iterator<Item = &Held>,
    ) -> Result<Vec<Group>, StoreError> {
        let (large, small): (Vec<_>, Vec<_>) =
            differing.partition(|it| it.digest.records > LARGE_GROUP);
        let mut groups = Vec::from_iter(small.iter().map(|held| held.group));
        if !large.is_empty() {
            sleep(SAVE_ARRIVES).await;
            let digest = |held: &&Held| (held.group, self.0.packs.tally(held.group).digest());
            let request = Compare(large.iter().map(digest).collect());
            let still = self.call(peer, &request, ASK_TIMEOUT).await?.into_iter();
            groups.extend(still.filter_map(|(at, _)| Some(large.get(at as usize)?.group)));
        }
        Ok(groups)
    }

    /// Gets `entries` onto `peer`. Returns the epoch that it had before they were known to be there.
    async fn offer(
        &self,
        peer: ServerId,
        group: Group,
        entries: Vec<Entry>,
        turns: &Turns,
    ) -> Result<u64, StoreError> {
        let (epoch, lacking) = self.call(peer, &Lacks(group.owner, entries), BULK_TIMEOUT).await?;
        // No holder may have another history's records without the imports that list them.
        let (imports, others): (Vec<_>, Vec<_>) =
            lacking.into_iter().partition(|entry| is_import(entry.id));
        let first = (!imports.is_empty()).then_some(&imports[..]);
        for batch in first.into_iter().chain(batches(&others, Entry::weight_bytes)) {
            let _turn = turns.transfers.acquire().await;
            let pull = Pull { from: self.id(), group, entries: batch.to_vec() };
            self.call(peer, &pull, BULK_TIMEOUT).await??;
        }
        Ok(epoch)
    }

    async fn hand_over(&self, held: &Held, layout: &Layout, turns: &Turns) -> bool {
        let (group, mut holders) = (held.group, held.holders.clone());
        let _turn = self.offer_turn(group, turns).await;
        let mut confirmed = holders.len() >= layout.wanted_copies.max(self.quorum());
        let mut from = Some(*Id::ALL.start());
        self.load(group.owner).await;
        // Loading it again would bring back what has been forgotten.
        let Some(log) = self.0.packs.log(group.owner) else { return true };
        while let Some(first) = from.filter(|_| !holders.is_empty()) {
            let Stretch { readable, mut unreadable, next } = self.stretch(group, first).await;
            for holder in holders.clone() {
                let offered = self.offer(holder, group, readable.clone(), turns).await;
                holders.retain(|&it| it != holder || offered.is_ok());
                confirmed &= offered == Ok(layout.epoch);
                if !unreadable.is_empty() {
                    let request = Lacks(group.owner, unreadable.clone());
                    match self.call(holder, &request, BULK_TIMEOUT).await {
                        Ok((epoch, lacking)) if epoch == layout.epoch => unreadable
                            .retain(|it| lacking.binary_search_by_key(&it.id, |it| it.id).is_err()),
                        _ => confirmed = false,
                    }
                }
            }
            from = next;
            // The imports stay for as long as anything that they list.
            let ids = readable.into_iter().chain(unreadable).map(|entry| entry.id);
            let ids = Vec::from_iter(ids.filter(|&id| next.is_none() || !is_import(id)));
            let (log, epoch) = (log.clone(), layout.epoch);
            let forget = move |store: &Store| {
                ids.chunks(PAGE_CHUNKS as usize).all(|ids| {
                    // The layout cannot change while it is borrowed.
                    let current = store.0.layout.borrow();
                    if current.epoch == epoch {
                        let mut index = log.index.write();
                        ids.iter().for_each(|&id| index.remove(id));
                    }
                    current.epoch == epoch
                })
            };
            confirmed = confirmed && self.consult(group.owner, forget).await;
        }
        confirmed
    }
}

/// Runs every task, `at_once` at a time, and says whether all succeeded.
async fn all(tasks: Vec<impl Future<Output = bool>>, at_once: usize) -> bool {
    let outcomes: Vec<_> = stream::iter(tasks).buffer_unordered(at_once).collect().await;
    outcomes.into_iter().all(|succeeded| succeeded)
}
