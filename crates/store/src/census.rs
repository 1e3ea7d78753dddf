//! What this server shares with each peer, as a tree of sums that is kept up to date.
//!
//! A group's digest counts for each of its other holders, under its owner and under ever wider *spans* of
//! owners. Two holders that have the same records have the same sums, so they compare a few numbers, and go
//! down only where those differ. The work of a count or a round of repair so follows what has changed or is
//! missing, and not what is stored. Only a change of placement has all groups counted again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use crate::inventory::changing;
use crate::layout::Layout;
use crate::record::{Digest, Group, mix};
use crate::stock::Shelves;
use crate::{Owner, Store, StoreError};

/// How many low bits of an id the spans of each level leave open. The narrowest is one owner.
const SPAN_BITS: [u32; 6] = {
    let tag = Owner::TAG_BITS;
    [0, tag + 6, tag + 12, tag + 18, tag + 24, u64::BITS]
};
const WIDEST: u8 = SPAN_BITS.len() as u8 - 1;
/// Spans with no more parts than this are passed over for those, which saves a round trip.
const FEW_PARTS: usize = 16;
const SPANS_PER_CALL: usize = 16_384;
/// Counting yields to other tasks after so many groups.
const GROUPS_PER_TURN: usize = 4096;
/// How long a peer is given to hear of the asker's membership.
const CATCH_UP: Duration = Duration::from_millis(100);

/// Owners of one kind with neighbouring ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Span {
    level: u8,
    first: Owner,
}

impl Span {
    fn mask(level: u8) -> u64 {
        u64::MAX.checked_shr(u64::BITS - SPAN_BITS[usize::from(level)]).unwrap_or(0)
    }

    fn around(owner: Owner, level: u8) -> Self {
        Self { level, first: owner.with_id(owner.id() & !Self::mask(level)) }
    }

    fn owners(self) -> RangeInclusive<Owner> {
        self.first..=self.first.with_id(self.first.id() | Self::mask(self.level))
    }
}

/// What one owner adds to the census.
struct Share {
    with_peers: Box<[(ServerId, Digest)]>,
    first_records: u64,
}

#[derive(Default)]
pub(crate) struct Census {
    pub layout: Arc<Layout>,
    /// The owners that have changed, and have not been counted again yet.
    uncounted: Vec<Owner>,
    shares: BTreeMap<Owner, Share>,
    /// Of all levels but the narrowest.
    spans: BTreeMap<ServerId, BTreeMap<Span, Digest>>,
    /// The records of the groups whose first holder this server is.
    pub first_records: u64,
    /// The owners of which it has groups that it should not hold.
    pub with_strays: BTreeSet<Owner>,
    /// Those with records that wait to be read or written again.
    pub with_pending: BTreeSet<Owner>,
    pub shelves: Shelves,
}

impl Census {
    /// Each other holder of something that is here, with how many records that is.
    pub fn peers(&self) -> Vec<(ServerId, u64)> {
        let records = |peer| self.widest(peer).iter().map(|(_, digest)| digest.records).sum();
        self.spans.keys().map(|&peer| (peer, records(peer))).collect()
    }

    fn widest(&self, peer: ServerId) -> Vec<(Span, Digest)> {
        let spans = self.spans.get(&peer).into_iter().flatten().rev();
        spans.take_while(|it| it.0.level == WIDEST).map(|(span, digest)| (*span, *digest)).collect()
    }

    fn parts(&self, peer: ServerId, span: Span, most: usize) -> Vec<(Span, Digest)> {
        let (level, owners) = (span.level - 1, span.owners());
        if level == 0 {
            let owners = self.shares.range(owners).map(|(&owner, _)| Span::around(owner, 0));
            return owners
                .filter_map(|span| Some((span, self.digest(peer, span)?)))
                .take(most)
                .collect();
        }
        let range = Span::around(*owners.start(), level)..=Span::around(*owners.end(), level);
        let parts = self.spans.get(&peer).map(|spans| spans.range(range));
        parts.into_iter().flatten().map(|(span, digest)| (*span, *digest)).take(most).collect()
    }

    fn digest(&self, peer: ServerId, span: Span) -> Option<Digest> {
        if span.level > 0 {
            return self.spans.get(&peer)?.get(&span).copied();
        }
        Some(self.shares.get(&span.first)?.with_peers.iter().find(|it| it.0 == peer)?.1)
    }

    fn add(&mut self, owner: Owner, share: &Share, sign: i64) {
        let add =
            |sum: &mut u64, term: u64| *sum = sum.wrapping_add(term.wrapping_mul(sign as u64));
        add(&mut self.first_records, share.first_records);
        for (peer, digest) in &share.with_peers {
            let spans = self.spans.entry(*peer).or_default();
            for span in (1..=WIDEST).map(|level| Span::around(owner, level)) {
                let total = spans.entry(span).or_default();
                add(&mut total.records, digest.records);
                add(&mut total.sum, digest.sum);
                if total.records == 0 {
                    assert_eq!(total.sum, 0, "all that was added to a span has been taken off");
                    spans.remove(&span);
                }
            }
            if spans.is_empty() {
                self.spans.remove(peer);
            }
        }
    }

    /// Counts one owner afresh, and says how many groups it has.
    pub fn count(&mut self, store: &Store, owner: Owner) -> usize {
        if let Some(old) = self.shares.remove(&owner) {
            self.add(owner, &old, -1);
        }
        self.with_strays.remove(&owner);
        self.with_pending.remove(&owner);
        let mut tallies = store.0.packs.take_tallies(owner);
        if !tallies.is_empty() && store.is_deleted(owner) {
            store.0.leases.lock().candidates.insert(owner);
            tallies.clear();
        }
        let (me, mut with_peers, mut firsts) =
            (store.id(), BTreeMap::<_, Digest>::new(), Vec::new());
        for tally in &tallies {
            let group = Group { owner, number: tally.number };
            let holders = self.layout.holders(group);
            self.with_pending.extend(tally.is_pending.then_some(owner));
            if !holders.contains(&me) {
                self.with_strays.insert(owner);
                continue;
            }
            firsts.extend(
                (holders[0] == me && (tally.records > 0 || tally.is_pending)).then_some(*tally),
            );
            let term = mix(mix(group.seed() ^ tally.sum) ^ u64::from(tally.records));
            for peer in holders.into_iter().filter(|&peer| peer != me && tally.records > 0) {
                let Digest { records, sum } = with_peers.entry(peer).or_default();
                (*records, *sum) = (*records + u64::from(tally.records), sum.wrapping_add(term));
            }
        }
        self.shelves.count(store, &self.layout, owner, &firsts);
        let first_records = firsts.iter().map(|tally| u64::from(tally.records)).sum();
        let share = Share { with_peers: with_peers.into_iter().collect(), first_records };
        if !tallies.is_empty() {
            self.add(owner, &share, 1);
            self.shares.insert(owner, share);
        }
        tallies.len()
    }
}

/// Asks which of these sums differ from the server's own, by position and with its count of records.
#[derive(Serialize, Deserialize)]
struct CompareSpans {
    asker: ServerId,
    epoch: u64,
    placement: u64,
    spans: Vec<(Span, Digest)>,
}

impl Request for CompareSpans {
    const NAME: &'static str = "store.compare.spans";
    const CANCELLABLE: bool = true;
    /// None if it places groups otherwise.
    type Reply = Option<Vec<(u32, u64)>>;
}

/// Where a peer's records are not this server's, among the groups that both should hold.
#[derive(Default)]
pub(crate) struct Divergence {
    /// Newest first within each kind, with how many fewer records the peer has.
    pub owners: Vec<(Owner, u64)>,
    /// If there were too many to list: how many fewer it has of the rest.
    pub unlisted_records: Option<u64>,
}

impl Divergence {
    pub fn leave_out(&mut self, lacking_records: impl IntoIterator<Item = u64>) {
        lacking_records.into_iter().for_each(|it| *self.unlisted_records.get_or_insert(0) += it);
    }
}

impl Store {
    pub(crate) fn serve_census(&self) {
        self.handle(|store, CompareSpans { asker, epoch, placement, spans }| async move {
            if store.layout().placement != placement {
                timeout(CATCH_UP, store.reach(epoch)).await.ok();
            }
            let census = store.census().await;
            let own = |span| census.digest(asker, span).unwrap_or_default();
            let differing = (0..).zip(spans).filter(|(_, (span, theirs))| own(*span) != *theirs);
            let differing = differing.map(|(position, (span, _))| (position, own(span).records));
            (census.layout.placement == placement).then(|| differing.collect())
        });
    }

    /// The census, with every change that was made before this call.
    pub(crate) async fn census(&self) -> MutexGuard<'_, Census> {
        let mut census = self.0.census.lock().await;
        let (layout, changed) = (self.layout(), self.0.packs.take_changed());
        if census.layout.placement == layout.placement {
            census.uncounted.extend(changed);
            census.layout = layout;
        } else {
            *census = Census { layout, uncounted: self.0.packs.owners(), ..Census::default() };
        }
        let mut groups = 0;
        while let Some(owner) = census.uncounted.pop() {
            // An owner costs as much as several of its groups.
            groups += 8 + census.count(self, owner);
            if groups > GROUPS_PER_TURN {
                groups = 0;
                tokio::task::yield_now().await;
            }
        }
        census
    }

    /// Finds the owners of which `peer` has other records. It follows `most_spans` on each level.
    pub(crate) async fn divergence(
        &self,
        peer: ServerId,
        layout: &Layout,
        most_spans: usize,
        time_limit: Duration,
    ) -> Result<Divergence, StoreError> {
        let (mut found, mut differing) = (Divergence::default(), None::<Vec<(Span, u64)>>);
        loop {
            let census = self.census().await;
            if census.layout.placement != layout.placement {
                return Err(changing());
            }
            let mut spans = match differing {
                Some(wider) => {
                    wider.iter().flat_map(|it| census.parts(peer, it.0, usize::MAX)).collect()
                }
                None => census.widest(peer),
            };
            while spans.len() <= FEW_PARTS && spans.first().is_some_and(|it| it.0.level > 0) {
                let parts = Vec::from_iter(
                    spans.iter().flat_map(|it| census.parts(peer, it.0, FEW_PARTS + 1)),
                );
                if parts.len() > FEW_PARTS {
                    break;
                }
                spans = parts;
            }
            drop(census);
            let mut unequal = Vec::new();
            for spans in spans.chunks(SPANS_PER_CALL) {
                let (asker, epoch, placement) = (self.id(), layout.epoch, layout.placement);
                let request = CompareSpans { asker, epoch, placement, spans: spans.to_vec() };
                let reply = self.call(peer, &request, time_limit).await?.ok_or_else(changing)?;
                unequal.extend(reply.into_iter().filter_map(|(position, their_records)| {
                    let (span, own) = spans.get(position as usize)?;
                    Some((*span, own.records.saturating_sub(their_records)))
                }));
            }
            // What cannot be made again comes first.
            unequal
                .sort_by_key(|(span, _)| (matches!(span.first, Owner::Run(_)), !span.first.id()));
            found.leave_out(unequal.drain(most_spans.min(unequal.len())..).map(|it| it.1));
            if unequal.first().is_none_or(|it| it.0.level == 0) {
                found.owners.extend(unequal.into_iter().map(|(span, lag)| (span.first, lag)));
                return Ok(found);
            }
            differing = Some(unequal);
        }
    }
}
