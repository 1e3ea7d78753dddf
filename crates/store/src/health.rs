//! How many copies are still to be made, by every server's [census](crate::census) when someone asks.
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
use parking_lot::MutexGuard;
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::census::Divergence;
use crate::layout::Layout;
use crate::pack::Log;
use crate::record::{Group, Id, mix};
use crate::repair::{Difference, Held};
use crate::spread::Spread;
use crate::stock::Report;
use crate::store::ASK_TIMEOUT;
use crate::{COPIES, Owner, Standing, Stock, Store};

const COMPARE_TIMEOUT: Duration = Duration::from_millis(1500);
/// For each peer, a count looks into so many spans and groups that differ. It takes any others as a whole.
const MOST_SPANS: usize = 1024;
const MOST_GROUPS: usize = 32_768;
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
    /// The same for all that they had as this epoch began. Uploads under way do not matter.
    pub is_caught_up: bool,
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

pub(crate) struct Doubt {
    since_start: Option<Instant>,
    damaged: Vec<(Owner, Id, Instant)>,
    /// How often an owner's packs have been given up.
    pub write_offs: u64,
}

impl Doubt {
    pub fn new() -> Self {
        Self { since_start: Some(Instant::now()), damaged: Vec::new(), write_offs: 0 }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Survey;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    epoch: u64,
    doubt_age: Option<Duration>,
    /// The owners of which it cannot read a pack, each with whether it was thin at its start.
    blind_to: Vec<(Owner, bool)>,
    /// The records that a holder lacks.
    missing: Vec<((Group, ServerId), u64)>,
    /// The groups of which a peer had more by the time that it was asked, with both counts of records.
    overtaken: Vec<(Group, ServerId, Range<u64>)>,
    /// Those that peers lack in groups which were not looked into, if there are any such groups.
    unlisted_records: Option<u64>,
    /// The copies that have no machine.
    homeless_records: u64,
    lags: Lags,
    /// All that it had as this epoch began is on all its holders.
    is_backed: bool,
    uneven: BTreeSet<Owner>,
    stock: Report,
}

impl Findings {
    fn note(&mut self, me: ServerId, peer: ServerId, differences: Vec<Difference>) {
        for Difference { held, their_records } in differences {
            self.uneven.insert(held.group.owner);
            // A holder with more records than this one reports the difference itself.
            if their_records <= held.digest.records || !held.holders.contains(&me) {
                let records = held.digest.records.saturating_sub(their_records).max(1);
                self.missing.push(((held.group, peer), records));
                self.lags.0.insert((held.group, peer), their_records..their_records + records);
            } else {
                self.overtaken.push((held.group, peer, held.digest.records..their_records));
            }
        }
    }

    fn leave_out(&mut self, records: u64) {
        *self.unlisted_records.get_or_insert(0) += records;
    }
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
    /// Packs that fail to give an index back count as they would at a start.
    fn doubt_state(&self) -> MutexGuard<'_, Doubt> {
        let mut doubt = self.0.doubt.lock();
        if self.0.packs.take_blindness() {
            doubt.since_start = Some(Instant::now());
        }
        doubt
    }

    /// For how long this server has been in doubt.
    pub(crate) fn doubt(&self) -> Option<Duration> {
        let has_restarted = self.layout().may_be_old(self.id());
        let (Doubt { since_start, damaged, .. }, packs) = (&mut *self.doubt_state(), &self.0.packs);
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
        self.0.packs.loaded(owner).is_some_and(|log| log.is_blind())
            && self.doubt_state().since_start.is_some()
            && !self.is_deleted(owner)
            && !self.is_foreign(owner)
    }

    /// For how long it has been waiting for a complete count, since the latest cause of that.
    fn unsettled(&self) -> Option<Duration> {
        let (doubt, since_start) = (self.doubt(), self.doubt_state().since_start);
        let start = since_start.filter(|_| doubt.is_some() || self.is_blind());
        doubt.into_iter().chain(start.map(|since| since.elapsed())).min()
    }

    fn has_damage(&self) -> bool {
        self.doubt().is_some() && !self.doubt_state().damaged.is_empty()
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
        let blind = self.0.packs.logs().into_iter().filter(|it| it.1.is_blind());
        blind.map(|it| it.0).filter(|it| self.is_blind_to(*it)).collect()
    }

    pub(crate) fn serve_health(&self) {
        self.serve_proxy::<Survey>();
        self.serve_proxy::<Settle>();
        self.handle(|store, Survey| async move { store.0.surveys.run(store.survey()).await });
        self.handle(|store, Settle { epoch, age }| async move {
            // First, so that a pack which fails from now on is neither written off nor settled.
            let blind =
                Vec::from_iter(store.0.packs.logs().into_iter().filter(|it| it.1.is_blind()));
            let since = store.doubt_state().since_start;
            let is_as_old =
                |own: Duration| own >= age && since.is_none_or(|it| it.elapsed() >= age);
            if store.layout().epoch == epoch && store.unsettled().is_some_and(is_as_old) {
                store.doubt_state().damaged.clear();
                store.doubt_state().write_offs += blind.len() as u64;
                for (owner, log) in blind {
                    if let Err(error) = store.offload(move || log.write_off()).await {
                        tracing::warn!(%owner, %error, "a lost pack stays on the roll");
                    }
                }
                store.doubt_state().since_start.take_if(|it| Some(*it) == since);
            }
        });
    }

    async fn survey(&self) -> Findings {
        let was_sound = self.is_sound();
        let census = self.census().await;
        let (layout, peers, me) = (&census.layout.clone(), census.peers(), self.id());
        let machines = layout.machines(layout.with(|it| it == Standing::Up));
        let homeless = layout.wanted_copies.saturating_sub(machines) as u64;
        let mut found =
            Findings { homeless_records: homeless * census.first_records, ..Findings::default() };
        for held in census.with_pending.iter().flat_map(|&owner| self.held(layout, owner)) {
            if held.pending_records > 0 {
                found.missing.push(((held.group, me), held.pending_records));
            }
        }
        let mut owners = census.with_strays.iter().copied();
        let is_stray = |it: &Held| it.has_any() && !it.holders.contains(&me);
        let strays = self.next_held(layout, &mut owners, MOST_GROUPS, is_stray).unwrap_or_default();
        if owners.next().is_some() {
            found.leave_out(0);
        }
        drop(census);
        if machines == 0 {
            found.homeless_records =
                homeless * strays.iter().map(|it| it.digest.records).sum::<u64>();
        }
        let mut shares = BTreeMap::<ServerId, (u64, Vec<&Held>)>::new();
        shares.extend(peers.into_iter().map(|(peer, records)| (peer, (records, Vec::new()))));
        for (peer, strays) in self.peers(strays.iter()) {
            shares.entry(peer).or_default().1 = strays;
        }
        let found = parking_lot::Mutex::new(found);
        let comparisons = shares.into_iter().map(|(peer, (shared_records, strays))| {
            self.survey_peer(peer, layout, shared_records, strays, &found)
        });
        let comparisons =
            stream::iter(Vec::from_iter(comparisons)).buffer_unordered(256).collect::<()>();
        let (stock, ()) = tokio::join!(biased; self.report_stock(), comparisons);
        let found = found.into_inner();
        if !found.missing.is_empty() || found.unlisted_records.is_some() {
            self.0.repair_wanted.notify_one();
        }
        let blind_to = self.blind_to().into_iter().map(|it| (it, self.was_thin_at_start(it)));
        let (blind_to, epoch, doubt_age) = (blind_to.collect(), layout.epoch, self.unsettled());
        let is_even = was_sound && found.uneven.is_empty() && found.unlisted_records.is_none();
        let is_backed = is_even || self.0.repaired_epoch.load(Relaxed) == epoch;
        Findings { epoch, doubt_age, blind_to, is_backed, stock, ..found }
    }

    /// Compares the groups that both servers hold, and the `strays` that only the peer should.
    async fn survey_peer(
        &self,
        peer: ServerId,
        layout: &Layout,
        shared_records: u64,
        strays: Vec<&Held>,
        found: &parking_lot::Mutex<Findings>,
    ) {
        let (me, deadline) = (self.id(), Instant::now() + COMPARE_TIMEOUT);
        let search = self.divergence(peer, layout, MOST_SPANS, COMPARE_TIMEOUT);
        let Divergence { owners, unlisted_records } = match timeout_at(deadline, search).await {
            Ok(Ok(divergence)) => divergence,
            _ => Divergence { owners: Vec::new(), unlisted_records: Some(shared_records) },
        };
        let (mut owners, is_shared) =
            (owners.into_iter(), |it: &Held| it.has_any() && it.is_shared_by([me, peer]));
        let shared =
            self.next_held(layout, &mut owners.by_ref().map(|it| it.0), MOST_GROUPS, is_shared);
        owners.map(|it| it.1).chain(unlisted_records).for_each(|it| found.lock().leave_out(it));
        let all = Vec::from_iter(shared.iter().flatten().chain(strays));
        let nothing = |_| all.iter().map(|held| Difference { held, their_records: 0 }).collect();
        let time_limit = deadline.saturating_duration_since(Instant::now());
        let differences = self.compare(peer, &all, time_limit).await.unwrap_or_else(nothing);
        found.lock().note(me, peer, differences);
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
        let (mut agreed, mut unlisted, mut homeless) = (layout.epoch > 0, None::<u64>, 0);
        let (mut blind, mut are_backed) = (BTreeMap::<Owner, Vec<_>>::new(), true);
        let (mut reports, mut uneven) = (Vec::new(), BTreeSet::new());
        let (mut lags, mut overtaken) = (Lags::default(), BTreeMap::new());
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
            homeless += findings.homeless_records;
            findings.unlisted_records.into_iter().for_each(|it| *unlisted.get_or_insert(0) += it);
            overtaken.extend(findings.overtaken.into_iter().map(|it| ((it.0, server, it.1), it.2)));
            reports.push(findings.stock);
            uneven.extend(findings.uneven);
            for (copy @ (group, _), records) in findings.missing {
                uneven.insert(group.owner);
                let most = missing.entry(copy).or_insert(0);
                *most = records.max(*most);
            }
        }
        // While a group grows, each of two holders can find the other ahead. Neither then vouches for the other.
        for (&(group, server, peer), lag) in &overtaken {
            if overtaken.contains_key(&(group, peer, server))
                && !missing.contains_key(&(group, server))
            {
                missing.insert((group, server), lag.end - lag.start);
                lags.0.insert((group, server), lag.clone());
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
        let complete =
            !unknown && missing.is_empty() && unlisted.is_none() && machines >= self.quorum();
        let is_caught_up =
            complete || !unknown && are_backed && blind.is_empty() && machines >= self.quorum();
        let mut in_doubt: Vec<_> = doubters.iter().map(|(server, _)| *server).collect();
        in_doubt.sort_unstable();
        let hidden = self.may_hide_data(&layout, None, &layout.down(), &[], &in_doubt);
        // Nothing says which blobs have all their copies on servers that are down.
        let is_unsure = unknown || hidden || !blind.is_empty();
        // Each of a group's other holders has reported what one of them lacks.
        let unlisted_copies =
            unlisted.map_or(0, |it| it.div_ceil(machines.clamp(2, COPIES) as u64 - 1).max(1));
        let under_replicated =
            (missing.values().sum::<u64>() + unlisted_copies + homeless).max(is_unsure.into());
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
        let mut answering = layout.live();
        answering.retain(|server| !silent.contains(server));
        let reachable_chunks = match hidden {
            true => Some(self.reachable_chunks(answering, SURVEY_TIMEOUT).await),
            false => None,
        };
        let stock = match is_all_told && unlisted.is_none() && machines > 0 {
            true => self.add_up_stock(&layout, reports, uneven, SURVEY_TIMEOUT).await,
            false => None,
        };
        let health = Health {
            under_replicated,
            silent,
            epoch,
            complete,
            is_caught_up,
            is_threefold,
            in_doubt,
            with_lost_packs,
            reachable_chunks,
            stock,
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
            && self
                .0
                .packs
                .owners()
                .into_iter()
                .all(|it| !self.held(&layout, it).iter().any(Held::has_any))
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
