//! Claims on keys: within a term, a holder grants each key to one variant. See [`crate::vote`].
//!
//! An upload that will write nothing gives its claims back. Any other keeps them for the term,
//! since even a write that failed may have left its bytes.
//!
//! A job that runs on through a later term would pile those up. So the claims of a large group are *folded* into
//! ranges of chunks, where the one variant that is stored stands for its claim.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_net::{Lane, Request};
use ripplecast_trace::{RankId, ServerId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::inventory::changing;
use crate::layout::Layout;
use crate::pack::Log;
use crate::record::{Group, Id, Key, mix};
use crate::store::{ASK_TIMEOUT, persist};
use crate::vote::{conflict, groups};
use crate::{Owner, Store, StoreError, Warrant};

const REMEMBERED_RELEASES: usize = 256;
/// A group with more is folded. Each takes about so many bytes.
const MOST_TICKETS: usize = 256;
const TICKET_BYTES: u64 = 100;

#[derive(Default)]
pub(crate) struct Claims {
    groups: BTreeMap<Group, Granted>,
    /// The latest tickets that were given back, since that may overtake the claim.
    released: VecDeque<u64>,
    /// How many claims this server has asked for.
    asked: u64,
    swept_epoch: u64,
}

#[derive(Default)]
struct Granted {
    term: u64,
    /// The tickets that each was granted to.
    tickets: BTreeMap<Id, Vec<u64>>,
    /// What was granted in earlier terms, and has not been stored here.
    earlier: BTreeSet<Id>,
    /// Each rank's chunks that are granted for the term to the variant that was then stored, and was alone.
    folded: BTreeMap<RankId, Vec<RangeInclusive<u32>>>,
}

impl Granted {
    fn is_folded(&self, key: Key) -> bool {
        let Key::Chunk { rank, number } = key else { return false };
        self.folded.get(&rank).is_some_and(|ranges| ranges.iter().any(|it| it.contains(&number)))
    }

    /// `stored` gives an id's variants on this server.
    fn fold(&mut self, stored: impl Fn(Id) -> Vec<Id>) {
        self.tickets.retain(|&id, _| {
            let Key::Chunk { rank, number } = id.key else { return true };
            let stays = stored(id) != [id];
            if !stays {
                let ranges = self.folded.entry(rank).or_default();
                match ranges.iter_mut().find(|it| it.end().checked_add(1) == Some(number)) {
                    Some(range) => *range = *range.start()..=number,
                    None => ranges.push(number..=number),
                }
            }
            stays
        });
    }

    fn grant(&mut self, id: Id, ticket: u64, stored: impl Fn(Id) -> Vec<Id>) -> bool {
        if self.term == 0
            && let Some(&first) = stored(id).first()
        {
            return first == id;
        }
        // If repair has since brought a rival, it is not known which was granted, so neither is.
        if self.is_folded(id.key) {
            return stored(id) == [id];
        }
        let is_free = self.tickets.range(Id::variants(id.key)).all(|(other, _)| *other == id);
        if is_free {
            let tickets = self.tickets.entry(id).or_default();
            tickets.reserve_exact(1);
            tickets.push(ticket);
        }
        is_free
    }
}

/// Gives an id's variants here. Those of `ids` that are spilled are read now, so that no disk holds the claims' lock.
fn stored<'a>(log: Option<&'a Log>, ids: &[Id]) -> impl Fn(Id) -> Vec<Id> + use<'a> {
    let spilled = log.map(|log| log.spilled_variants(ids)).unwrap_or_default();
    move |id| {
        let known = Vec::from_iter(spilled.range(Id::variants(id.key)).copied());
        log.filter(|_| known.is_empty()).map_or(known, |log| log.variants(id))
    }
}

/// Whether each holder has granted all of its part.
pub(crate) type Grants = Vec<(ServerId, oneshot::Receiver<bool>)>;

#[derive(Serialize, Deserialize)]
struct Claim {
    owner: Owner,
    epoch: u64,
    ticket: u64,
    ids: Vec<Id>,
}

impl Request for Claim {
    const NAME: &'static str = "store.claim";
    /// Whether each was granted.
    type Reply = Result<Vec<bool>, StoreError>;
}

#[derive(Serialize, Deserialize)]
struct Release(Claim);

impl Request for Release {
    const NAME: &'static str = "store.release";
    type Reply = ();
}

impl Store {
    /// Returns once a quorum of holders has granted each id.
    pub(crate) async fn claim(
        &self,
        layout: &Layout,
        owner: Owner,
        ids: &[Id],
        warrant: Option<Warrant>,
    ) -> Result<Grants, StoreError> {
        let shares = self.shares(layout, owner, ids.iter().copied())?;
        // How many holders have granted each id, and how many have not refused it.
        let mut tallies = vec![(0, 0); ids.len()];
        shares.values().flatten().for_each(|&position| tallies[position].1 += 1);
        let (ended, is_kept) = (CancellationToken::new(), CancellationToken::new());
        let (_end, ticket) = (ended.clone().drop_guard(), self.new_ticket(layout));
        let (mut replies, mut grants) = (FuturesUnordered::new(), Vec::new());
        for (holder, positions) in shares {
            let ids = positions.iter().map(|&position| ids[position]).collect();
            let claim = Claim { owner, epoch: layout.epoch, ticket, ids };
            let (store, ended, is_kept) = (self.clone(), ended.clone(), is_kept.clone());
            let ((answer, reply), (tell, grant)) = (oneshot::channel(), oneshot::channel());
            grants.push((holder, grant));
            replies
                .push(async move { (positions, reply.await.unwrap_or_else(|_| Err(changing()))) });
            // A task of its own, since the caller may be dropped.
            self.0.net.spawn(Lane::Fast, async move {
                let reply = store.call(holder, &claim, ASK_TIMEOUT).await.flatten();
                tell.send(reply.as_ref().is_ok_and(|granted| !granted.contains(&false))).ok();
                answer.send(reply).ok();
                ended.cancelled().await;
                if !is_kept.is_cancelled() {
                    store.release(holder, Release(claim)).await;
                }
            });
        }
        let (mut unclaimed, mut failure) = (ids.len(), None);
        while unclaimed > 0 {
            let Some((positions, reply)) = replies.next().await else {
                let raced =
                    || StoreError::Unavailable("uploads of different bytes are racing".into());
                return Err(failure.unwrap_or_else(raced));
            };
            for (position, is_granted) in positions.into_iter().zip(reply.iter().flatten()) {
                let (grants, willing) = &mut tallies[position];
                if *is_granted {
                    *grants += 1;
                    unclaimed -= usize::from(*grants == self.quorum());
                } else if *willing == self.quorum() {
                    return Err(conflict(ids[position]));
                } else {
                    *willing -= 1;
                }
            }
            failure = reply.err().or(failure);
        }
        self.check_token(warrant.map(|it| it.token)).await?;
        is_kept.cancel();
        Ok(grants)
    }

    /// A server that restarts has another epoch.
    fn new_ticket(&self, layout: &Layout) -> u64 {
        let asked = &mut self.0.claims.lock().asked;
        *asked += 1;
        mix(mix(self.id().0) ^ layout.epoch).wrapping_add(*asked)
    }

    async fn release(&self, holder: ServerId, release: Release) {
        // A claim that stays only shuts out other bytes.
        persist(|| self.call(holder, &release, ASK_TIMEOUT)).await.ok();
    }

    pub(crate) fn serve_claims(&self) {
        self.handle(|store, claim: Claim| async move {
            store.check_terms(claim.owner, &groups(claim.ids.iter().copied()), claim.epoch).await?;
            store.consult(claim.owner, |store| store.grant(claim)).await
        });
        self.handle(|store, Release(Claim { owner, ticket, ids, .. })| async move {
            let Claims { groups, released, .. } = &mut *store.0.claims.lock();
            released.truncate(REMEMBERED_RELEASES - 1);
            released.push_front(ticket);
            for id in ids {
                if let Some(granted) = groups.get_mut(&Group { owner, number: id.group() })
                    && let Some(tickets) = granted.tickets.get_mut(&id)
                {
                    tickets.retain(|other| *other != ticket);
                    if tickets.is_empty() {
                        granted.tickets.remove(&id);
                    }
                }
            }
        });
    }

    fn grant(&self, Claim { owner, epoch, ticket, ids }: Claim) -> Result<Vec<bool>, StoreError> {
        // It stays loaded until the end of this call.
        let log = self.0.packs.log(owner);
        let has_forgotten = log.as_ref().is_some_and(|log| log.has_forgotten());
        let stored = stored(log.as_deref(), &ids);
        let mut claims = self.0.claims.lock();
        let layout = self.layout();
        for number in groups(ids.iter().copied()) {
            let group = Group { owner, number };
            let term = layout.term(group);
            if term > epoch || claims.released.contains(&ticket) {
                return Err(changing());
            }
            let granted = claims.groups.entry(group).or_default();
            self.begin_term(group, granted, term);
            if has_forgotten && (term == 0 || !granted.folded.is_empty()) {
                let cause = format!("server {} cannot read what it has granted", self.id());
                return Err(StoreError::Unavailable(cause));
            }
        }
        let grant = |id: Id| {
            let group = Group { owner, number: id.group() };
            claims.groups.get_mut(&group).expect("it was added").grant(id, ticket, &stored)
        };
        Ok(ids.into_iter().map(grant).collect())
    }

    fn begin_term(&self, group: Group, granted: &mut Granted, term: u64) {
        if std::mem::replace(&mut granted.term, term) != term {
            granted.folded.clear();
            granted.earlier.extend(std::mem::take(&mut granted.tickets).into_keys());
            let log = self.0.packs.loaded(group.owner);
            let index = log.as_ref().map(|log| log.index.read());
            granted.earlier.retain(|&id| index.as_ref().is_none_or(|it| it.get(id).is_none()));
        }
    }

    /// The variants of these keys that have been granted here. Some that are stored may be missing.
    pub(crate) fn granted(&self, owner: Owner, keys: &[Key]) -> Vec<Id> {
        let (claims, mut ids) = (self.0.claims.lock(), Vec::new());
        for &key in keys {
            let granted =
                key.group().and_then(|number| claims.groups.get(&Group { owner, number }));
            if let Some(Granted { tickets, earlier, .. }) = granted {
                let tickets = tickets.range(Id::variants(key)).map(|(id, _)| id);
                ids.extend(tickets.chain(earlier.range(Id::variants(key))));
            }
        }
        ids
    }

    /// Takes note that these records are stored. In term 0 they then stand for their claims.
    pub(crate) fn fulfil_claims(&self, owner: Owner, ids: &[Id]) {
        let groups = &mut self.0.claims.lock().groups;
        for id in ids {
            match groups.get_mut(&Group { owner, number: id.group() }) {
                Some(Granted { term: 0, tickets, .. }) => _ = tickets.remove(id),
                // One ticket that nobody gives back is enough.
                Some(Granted { tickets, .. }) => {
                    _ = tickets.entry(*id).and_modify(|it| *it = vec![0])
                }
                None => {}
            }
        }
    }

    /// Forgets the claims of terms that have ended, and of owners that are gone.
    pub(crate) async fn sweep_claims(&self) {
        let crowded = self.end_terms();
        if !crowded.is_empty() {
            let store = self.clone();
            self.offload(move || crowded.into_iter().for_each(|group| _ = store.fold(group))).await;
        }
    }

    /// Gives the groups that should be folded.
    fn end_terms(&self) -> Vec<Group> {
        let Claims { groups, swept_epoch, .. } = &mut *self.0.claims.lock();
        let layout = self.layout();
        let is_new = std::mem::replace(swept_epoch, layout.epoch) != layout.epoch;
        groups.retain(|group, granted| {
            if is_new {
                self.begin_term(*group, granted, layout.term(*group));
            }
            granted.tickets.len() + granted.earlier.len() + granted.folded.len() > 0
                && !self.is_deleted(group.owner)
        });
        let crowded =
            groups.iter().filter(|(_, it)| it.term > 0 && it.tickets.len() > MOST_TICKETS);
        crowded.map(|it| *it.0).collect()
    }

    /// It blocks.
    fn fold(&self, group: Group) -> Option<()> {
        let log = self.0.packs.loaded(group.owner)?;
        let ids = Vec::from_iter(self.0.claims.lock().groups.get(&group)?.tickets.keys().copied());
        let stored = stored(Some(&log), &ids);
        self.0.claims.lock().groups.get_mut(&group).map(|granted| granted.fold(stored))
    }

    pub fn claims_memory_bytes(&self) -> u64 {
        let groups = &self.0.claims.lock().groups;
        groups.values().map(|granted| granted.tickets.len() as u64 * TICKET_BYTES).sum()
    }
}

#[test]
fn a_folded_claim_still_shuts_out_other_bytes() {
    let id = |number, variant| Id {
        key: Key::Chunk { rank: RankId(0), number },
        hash: ripplecast_trace::ChunkHash([variant; 16]),
    };
    let on_disk = |ids: Vec<Id>| {
        move |id: Id| Vec::from_iter(ids.iter().copied().filter(|it| it.key == id.key))
    };
    // Chunk 2 is on its way, and chunk 3 has a rival from an earlier term.
    let stored = on_disk(vec![id(0, 1), id(1, 1), id(3, 0), id(3, 1), id(4, 1)]);
    let mut granted = Granted { term: 5, ..Granted::default() };
    assert!((0..5).all(|number| granted.grant(id(number, 1), 7, &stored)));
    granted.fold(&stored);
    assert_eq!((granted.tickets.len(), &granted.folded[&RankId(0)][..]), (2, &[0..=1, 4..=4][..]));
    for number in 0..5 {
        let [rival, own] = [0, 1].map(|variant| granted.grant(id(number, variant), 8, &stored));
        assert!(own && !rival, "chunk {number}");
    }
    assert!(!granted.grant(id(0, 0), 9, on_disk(vec![id(0, 0), id(0, 1)])));
}
