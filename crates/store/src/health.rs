//! How many copies are still to be made, counted afresh by every server when someone asks.
//!
//! The count also ends a server's *doubt*. A server that has restarted, or found damage, may lack
//! records that it once acknowledged. It stays in doubt until the damaged records are back, or a
//! count that every member took part in has found everything on its holders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::layout::Layout;
use crate::pack::Log;
use crate::record::{Group, Id, Key, mix};
use crate::repair::{Difference, Held};
use crate::spread::Spread;
use crate::store::ASK_TIMEOUT;
use crate::{BlobRef, COPIES, Owner, Standing, Store};

const COMPARE_TIMEOUT: Duration = Duration::from_millis(1500);
const MATCH_TIMEOUT: Duration = Duration::from_millis(500);
const SURVEY_TIMEOUT: Duration = Duration::from_millis(2500);
/// While many servers join, no count may find them all at one epoch.
const RECOUNT_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Copies of chunks and blobs that are still to be made. While a server that counts as up
    /// does not answer, or those that are down may hide data, it is at least 1.
    pub under_replicated: u64,
    /// The servers that do not answer.
    pub silent: Vec<ServerId>,
    /// The membership that was counted under.
    pub epoch: u64,
    /// Every live server answered, and all that they have is on all of its holders.
    pub complete: bool,
    /// Whatever was written before this epoch is on three machines. Uploads under way do not matter.
    pub is_threefold: bool,
    /// The live servers that may have lost something.
    pub in_doubt: Vec<ServerId>,
    /// The live servers whose unreadable packs may have the only copy of something.
    pub with_lost_packs: BTreeSet<ServerId>,
    /// How many chunks of each owner can be reached, if the servers that are down may hide others.
    pub reachable_chunks: Option<BTreeMap<Owner, u64>>,
    /// What the cluster has, if every server that may have something could tell.
    pub stock: Option<Stock>,
    pub lags: Lags,
}

/// For each holder that is behind another in a group: how many records it has, and how many it should.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lags(BTreeMap<(Group, ServerId), Range<u64>>);

impl Lags {
    fn add(&mut self, other: Self) {
        for (copy, lag) in other.0 {
            let known = self.0.entry(copy).or_insert(0..0);
            if lag.end - lag.start > known.end - known.start {
                *known = lag;
            }
        }
    }
}

impl Health {
    /// Whether copies are missing, but only such as writes that are under way would explain.
    pub fn may_be_in_flight(&self) -> bool {
        let behind: u64 = self.lags.0.values().map(|lag| lag.end - lag.start).sum();
        self.is_threefold && behind > 0 && behind == self.under_replicated
    }

    /// Whether they do explain them: every holder has since caught up with an `earlier` count.
    pub fn is_in_flight(&self, earlier: &Self) -> bool {
        let has_come = |(copy, then): (_, &Range<u64>)| {
            self.lags.0.get(copy).is_none_or(|now| now.start >= then.end)
        };
        self.epoch == earlier.epoch
            && self.may_be_in_flight()
            && earlier.lags.0.iter().all(has_come)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    pub epoch: u64,
    pub chunks: BTreeMap<Owner, u64>,
    /// The owners whose holders differ, or whose manifests are still to be read.
    pub uneven: BTreeSet<Owner>,
    /// The owners whose seal's root its first holder lacks. Only the root leads to their chunks.
    pub rootless: BTreeSet<Owner>,
}

impl Stock {
    /// How many chunks of `owner` there are at least, unless repair or an upload is under way.
    /// Servers look at different moments, so a chunk that moves between them can be missed.
    pub fn chunks(&self, owner: Owner) -> Option<u64> {
        let found = self.chunks.get(&owner).filter(|_| !self.rootless.contains(&owner));
        (!self.uneven.contains(&owner)).then(|| found.copied().unwrap_or(0))
    }

    /// The same with none missed, if `earlier` ended before this count began. Where that found the
    /// holders even, the first of them had everything by its end, and keeps it for the epoch.
    pub fn all_chunks(&self, earlier: &Stock, owner: Owner) -> Option<u64> {
        earlier.chunks(owner).filter(|_| earlier.epoch == self.epoch).and(self.chunks(owner))
    }
}

pub(crate) struct Doubt {
    since_start: Option<Instant>,
    damaged: Vec<(Owner, Id, Instant)>,
}

impl Doubt {
    pub fn new() -> Self {
        Self { since_start: Some(Instant::now()), damaged: Vec::new() }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Survey;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Findings {
    epoch: u64,
    doubt_age: Option<Duration>,
    /// The owners of which it cannot read a pack, each with whether it was thin at its start.
    blind_to: Vec<(Owner, bool)>,
    /// The records that a holder lacks. No holder stands for the copies that have no machine.
    missing: Vec<((Group, Option<ServerId>), u64)>,
    lags: Lags,
    /// All that it had as this epoch began is on all its holders.
    is_backed: bool,
    /// Empty unless a server is down.
    chunks: Vec<(Group, u64)>,
    /// The chunks of the groups whose first holder it is, and the epoch after they were counted.
    stock: Stock,
}

impl Spread for Survey {
    const PROXIED: &'static str = "store.survey.proxied";
}

impl Request for Survey {
    const NAME: &'static str = "store.survey";
    const CANCELLABLE: bool = true;
    type Reply = Findings;
}

/// Ends a doubt of at least this age. One that began since is younger, if the message is prompt.
/// A proxy may pass it on to a server that has restarted, which then has another epoch.
#[derive(Clone, Serialize, Deserialize)]
struct Settle {
    epoch: u64,
    age: Duration,
}

impl Spread for Settle {
    const PROXIED: &'static str = "store.settle.proxied";
}

impl Request for Settle {
    const NAME: &'static str = "store.settle";
    type Reply = ();
}

impl Store {
    /// For how long this server has been in doubt.
    pub(crate) fn doubt(&self) -> Option<Duration> {
        let has_restarted = self.layout().may_be_old(self.id());
        let (Doubt { since_start, damaged }, packs) = (&mut *self.0.doubt.lock(), &self.0.packs);
        damaged.extend(packs.take_damaged().into_iter().map(|it| (it.0, it.1, Instant::now())));
        damaged.retain(|&(owner, id, _)| packs.is_unsound(owner, id) && !self.is_deleted(owner));
        damaged
            .last()
            .map(|latest| latest.2)
            .or(since_start.filter(|_| has_restarted))
            .map(|since| since.elapsed())
    }

    /// Whether a pack of `owner` cannot be read, and no count has shown that others have it all.
    pub(crate) fn is_blind_to(&self, owner: Owner) -> bool {
        self.0.packs.log(owner).is_some_and(|log| log.is_blind())
            && self.0.doubt.lock().since_start.is_some()
            && !self.is_deleted(owner)
            && !self.is_foreign(owner)
    }

    /// For how long it has been waiting for a complete count.
    fn unsettled(&self) -> Option<Duration> {
        self.doubt().or_else(|| {
            let since = self.0.doubt.lock().since_start?;
            self.is_blind().then(|| since.elapsed())
        })
    }

    fn has_damage(&self) -> bool {
        self.doubt().is_some() && !self.0.doubt.lock().damaged.is_empty()
    }

    /// Whether it can offer all that it has.
    pub(crate) fn is_sound(&self) -> bool {
        let is_pending = |(owner, log): (Owner, Arc<Log>)| {
            !self.is_deleted(owner) && log.index.read().pending_records() > 0
        };
        !self.is_blind() && !self.has_damage() && !self.0.packs.logs().into_iter().any(is_pending)
    }

    fn is_blind(&self) -> bool {
        !self.blind_to().is_empty()
    }

    fn blind_to(&self) -> Vec<Owner> {
        self.0.packs.logs().into_iter().map(|it| it.0).filter(|it| self.is_blind_to(*it)).collect()
    }

    pub(crate) fn serve_health(&self) {
        self.serve_proxy::<Survey>();
        self.serve_proxy::<Settle>();
        self.handle(|store, Survey| async move { store.0.surveys.run(store.survey()).await });
        self.handle(|store, Settle { epoch, age }| async move {
            if store.layout().epoch == epoch && store.unsettled().is_some_and(|own| own >= age) {
                store.0.doubt.lock().damaged.clear();
                for (owner, log) in store.0.packs.logs().into_iter().filter(|it| it.1.is_blind()) {
                    if let Err(error) = store.offload(move || log.write_off()).await {
                        tracing::warn!(%owner, %error, "a lost pack stays on the roll");
                    }
                }
                store.0.doubt.lock().since_start = None;
            }
        });
    }

    async fn survey(&self) -> Findings {
        let layout = self.layout();
        let blind_to = self.blind_to().into_iter().map(|it| (it, self.was_thin_at_start(it)));
        let (blind_to, was_sound) = (blind_to.collect(), self.is_sound());
        let (mut held, mut missing) = (self.held(&layout), Vec::new());
        held.retain(Held::has_any);
        // Before the comparisons, so that they show whatever only this holder lacks.
        let own = || held.iter().filter(|it| it.holders.first() == Some(&self.id()));
        let roots = self.roots();
        let sealed = BTreeSet::from_iter(roots.iter().map(|it| it.owner));
        let is_unlisted = |it: &Group| sealed.contains(&it.owner) && self.lacks_manifest(*it);
        let unlisted = BTreeSet::from_iter(own().map(|it| it.group).filter(is_unlisted));
        let rootless = roots.iter().filter(|it| self.lacks_root(&layout, it)).map(|it| it.owner);
        let mut stock = Stock { rootless: rootless.collect(), ..Stock::default() };
        for held in &held {
            let homeless = layout.wanted_copies.saturating_sub(held.holders.len()) as u64;
            missing.push(((held.group, None), homeless * held.digest.records));
            missing.push(((held.group, Some(self.id())), held.pending_records));
        }
        let comparisons: Vec<_> = self
            .peers(held.iter())
            .into_iter()
            .map(|(peer, shared)| async move {
                let nothing =
                    |_| shared.iter().map(|held| Difference { held, their_records: 0 }).collect();
                (peer, self.compare(peer, &shared, COMPARE_TIMEOUT).await.unwrap_or_else(nothing))
            })
            .collect();
        let mut comparisons = stream::iter(comparisons).buffer_unordered(256);
        let (mut is_even, mut lags) = (was_sound, Lags::default());
        while let Some((peer, differences)) = comparisons.next().await {
            is_even &= differences.is_empty();
            for Difference { held, their_records } in differences {
                stock.uneven.insert(held.group.owner);
                // A holder with more records than this one reports the difference itself.
                if their_records <= held.digest.records || !held.holders.contains(&self.id()) {
                    let records = held.digest.records.saturating_sub(their_records).max(1);
                    missing.push(((held.group, Some(peer)), records));
                    lags.0.insert((held.group, peer), their_records..their_records + records);
                }
            }
        }
        missing.retain(|(_, records)| *records > 0);
        if missing.iter().any(|((_, holder), _)| holder.is_some()) {
            self.0.repair_wanted.notify_one();
        }
        let counted = if layout.down().is_empty() { &[] } else { &held[..] };
        self.match_manifests(counted.iter().chain(own()).map(|it| it.group)).await;
        let chunks = counted.iter().map(|it| (it.group, self.0.packs.chunks(it.group).0)).collect();
        for held in own().filter(|it| !unlisted.contains(&it.group)) {
            let (count, is_matched) = self.0.packs.chunks(held.group);
            *stock.chunks.entry(held.group.owner).or_default() += count;
            stock.uneven.extend((!is_matched).then_some(held.group.owner));
        }
        stock.epoch = self.layout().epoch;
        let (epoch, doubt_age) = (layout.epoch, self.unsettled());
        let is_backed = is_even || self.0.repaired_epoch.load(Relaxed) == epoch;
        Findings { epoch, doubt_age, blind_to, missing, lags, is_backed, chunks, stock }
    }

    /// Whether it is the first holder of a seal's root, and cannot read it.
    fn lacks_root(&self, layout: &Layout, root: &BlobRef) -> bool {
        let id = Id { key: Key::Blob, hash: root.hash };
        let group = Group { owner: root.owner, number: id.group() };
        self.0.packs.entries(group, Some(id.key)).iter().all(|it| it.id != id)
            && layout.holders(group).first() == Some(&self.id())
    }

    fn lacks_manifest(&self, group: Group) -> bool {
        self.0.packs.entries(group, Some(Key::Manifest { group: group.number })).is_empty()
    }

    /// Holds those groups that have changed against their manifests, unless the disk is slow.
    async fn match_manifests(&self, groups: impl Iterator<Item = Group>) {
        let changed = groups.filter(|it| !self.0.packs.chunks(*it).1);
        let changed =
            Vec::from_iter(changed.filter_map(|it| Some((self.0.packs.log(it.owner)?, it.number))));
        if !changed.is_empty() {
            let work =
                move || changed.iter().for_each(|(log, number)| log.match_manifests(*number));
            tokio::time::timeout(MATCH_TIMEOUT, self.offload(work)).await.ok();
        }
    }

    /// Has every server compare its groups with their holders, and adds up what is missing.
    pub async fn health(&self) -> Health {
        self.0.counts.run(self.count_at_one_epoch()).await
    }

    async fn count_at_one_epoch(&self) -> Health {
        // A change of membership takes a moment to reach every server.
        let begun = Instant::now();
        for pause_ms in [20, 100, 400] {
            match self.count().await {
                (health, agreed) if agreed || begun.elapsed() > RECOUNT_WITHIN => return health,
                _ => sleep(Duration::from_millis(pause_ms)).await,
            }
        }
        self.count().await.0
    }

    /// Also says whether all servers that answered had the same layout.
    async fn count(&self) -> (Health, bool) {
        let (layout, begun) = (self.layout(), Instant::now());
        let replies = self.ask_all(layout.live(), &Survey, SURVEY_TIMEOUT).await;
        let took = begun.elapsed();
        let (mut missing, mut silent, mut doubters) = (BTreeMap::new(), Vec::new(), Vec::new());
        let (mut agreed, mut chunks) = (layout.epoch > 0, BTreeMap::new());
        let (mut blind, mut are_backed) = (BTreeMap::<Owner, Vec<_>>::new(), true);
        let (mut stock, mut is_steady) = (Stock { epoch: layout.epoch, ..Stock::default() }, true);
        let mut lags = Lags::default();
        for (server, reply) in replies {
            let Ok(findings) = reply else {
                silent.push(server);
                continue;
            };
            for &(owner, was_thin) in &findings.blind_to {
                blind.entry(owner).or_default().push((server, was_thin));
            }
            agreed &= findings.epoch == layout.epoch;
            are_backed &= findings.is_backed;
            lags.add(findings.lags);
            doubters.extend(findings.doubt_age.map(|age| (server, age)));
            for (group, count) in findings.chunks {
                let most = chunks.entry(group).or_insert(0);
                *most = count.max(*most);
            }
            is_steady &= findings.stock.epoch == layout.epoch;
            stock.uneven.extend(findings.stock.uneven);
            stock.rootless.extend(findings.stock.rootless);
            for (owner, count) in findings.stock.chunks {
                *stock.chunks.entry(owner).or_default() += count;
            }
            for (copy @ (group, holder), records) in findings.missing {
                stock.uneven.extend(holder.map(|_| group.owner));
                let most = missing.entry(copy).or_insert(0);
                *most = records.max(*most);
            }
        }
        silent.sort_unstable();
        let dark = blind.iter().filter(|&(&owner, servers)| {
            // As for an inventory. What a seal lists can never be taken for absent.
            let counts = |id: &ServerId| self.is_importing(owner) && layout.has_changed(*id, owner);
            let doubters = Vec::from_iter(doubters.iter().map(|it| it.0).filter(counts));
            self.may_hide_data(&layout, Some(owner), &layout.down(), servers, &doubters)
        });
        let with_lost_packs = BTreeSet::from_iter(dark.flat_map(|it| it.1).map(|it| it.0));
        let unknown = !agreed || !silent.is_empty() || !with_lost_packs.is_empty();
        let machines = layout.machines(layout.with(|it| it == Standing::Up));
        let complete = !unknown
            && missing.keys().all(|(_, holder)| holder.is_none())
            && machines >= self.quorum();
        let mut in_doubt: Vec<_> = doubters.iter().map(|(server, _)| *server).collect();
        in_doubt.sort_unstable();
        let hidden = self.may_hide_data(&layout, None, &layout.down(), &[], &in_doubt);
        // Nothing says which blobs have all their copies on servers that are down.
        let is_unsure = unknown || hidden || !blind.is_empty();
        let under_replicated = missing.values().sum::<u64>().max(is_unsure.into());
        let reachable_chunks = hidden.then(|| {
            let mut owners = BTreeMap::new();
            chunks
                .into_iter()
                .for_each(|(group, count)| *owners.entry(group.owner).or_default() += count);
            owners
        });
        if complete && layout.down().is_empty() {
            let settled = doubters.into_iter().filter(|(_, age)| *age > took);
            let (store, requests) = (
                self.clone(),
                settled.map(|(id, age)| (id, Settle { epoch: layout.epoch, age })).collect(),
            );
            // If one is lost, that server stays in doubt and counts for itself.
            tokio::spawn(async move { store.ask_each(requests, ASK_TIMEOUT).await });
        }
        let epoch = layout.epoch;
        let is_all_told = !is_unsure && layout.down().is_empty();
        let is_threefold = is_all_told && are_backed && machines >= COPIES;
        let health = Health {
            under_replicated,
            silent,
            epoch,
            complete,
            is_threefold,
            in_doubt,
            with_lost_packs,
            reachable_chunks,
            stock: (is_all_told && is_steady && machines > 0).then_some(stock),
            lags,
        };
        (health, agreed)
    }

    /// Whether this server is draining and has handed over all that it had.
    pub fn is_drained(&self) -> bool {
        let layout = self.layout();
        // In this order: a write that ends after the look at the layout confirms nothing.
        layout.epoch > 0
            && !layout.is_up(self.id())
            && !self.0.packs.is_writing()
            && !self.is_blind()
            && !self.has_damage()
            && !self.held(&layout).iter().any(Held::has_any)
    }

    pub(crate) async fn settle_forever(self) {
        for turn in 0.. {
            // One server's count settles all, so in a large cluster each asks only rarely.
            let servers = self.layout().live().len() as u64;
            let spread_ms = 1000 + servers * servers * 5;
            let pause_ms = 500 + mix(mix(self.id().0).wrapping_add(turn)) % spread_ms;
            sleep(Duration::from_millis(pause_ms)).await;
            let layout = self.layout();
            let grown = layout.live().len() as u64 > servers;
            if self.unsettled().is_some() && layout.down().is_empty() && !grown {
                self.health().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_are_in_flight_only_if_their_holder_keeps_up() {
        let behind = |lag: Range<u64>| Health {
            under_replicated: lag.end - lag.start,
            is_threefold: true,
            lags: Lags([((Group { owner: Owner::Trace(1), number: 0 }, ServerId(2)), lag)].into()),
            ..Health::default()
        };
        let earlier = behind(10..14);
        assert!(behind(14..20).is_in_flight(&earlier));
        for later in [
            behind(13..20),
            Health { under_replicated: 7, ..behind(14..20) },
            Health { is_threefold: false, ..behind(14..20) },
            Health { epoch: 1, ..behind(14..20) },
        ] {
            assert!(!later.is_in_flight(&earlier), "{later:?}");
        }
    }
}
