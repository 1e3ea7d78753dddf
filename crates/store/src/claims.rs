//! Claims on keys: within a term, a holder grants each key to one variant. See [`crate::vote`].
//!
//! An upload that will write nothing gives its claims back. Any other keeps them for the term,
//! since even a write that failed may have left its bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::inventory::changing;
use crate::layout::Layout;
use crate::record::{Group, Id, Key, mix};
use crate::store::{ASK_TIMEOUT, persist};
use crate::vote::{conflict, groups};
use crate::{Owner, Store, StoreError, Warrant};

const REMEMBERED_RELEASES: usize = 256;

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
            store.load(claim.owner).await;
            store.grant(claim)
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
        let mut claims = self.0.claims.lock();
        let layout = self.layout();
        for number in groups(ids.iter().copied()) {
            let group = Group { owner, number };
            let term = layout.term(group);
            if term > epoch || claims.released.contains(&ticket) {
                return Err(changing());
            }
            if term == 0 && has_forgotten {
                let cause = format!("server {} cannot read what it has granted", self.id());
                return Err(StoreError::Unavailable(cause));
            }
            self.begin_term(group, claims.groups.entry(group).or_default(), term);
        }
        let grant = |id: Id| {
            let group = Group { owner, number: id.group() };
            let Granted { term, tickets, .. } =
                claims.groups.get_mut(&group).expect("it was added");
            if *term == 0
                && let Some((stored, _)) = self.0.packs.list(group, &Some(id.key).into()).first()
            {
                return stored.id == id;
            }
            let is_free = tickets.range(Id::variants(id.key)).all(|(other, _)| *other == id);
            if is_free {
                let tickets = tickets.entry(id).or_default();
                tickets.reserve_exact(1);
                tickets.push(ticket);
            }
            is_free
        };
        Ok(ids.into_iter().map(grant).collect())
    }

    fn begin_term(&self, group: Group, granted: &mut Granted, term: u64) {
        if std::mem::replace(&mut granted.term, term) != term {
            granted.earlier.extend(std::mem::take(&mut granted.tickets).into_keys());
            let log = self.0.packs.loaded(group.owner);
            granted
                .earlier
                .retain(|&id| log.as_ref().is_none_or(|it| it.index.read().get(id).is_none()));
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
    pub(crate) fn sweep_claims(&self) {
        let Claims { groups, swept_epoch, .. } = &mut *self.0.claims.lock();
        let layout = self.layout();
        let is_new = std::mem::replace(swept_epoch, layout.epoch) != layout.epoch;
        groups.retain(|group, granted| {
            if is_new {
                self.begin_term(*group, granted, layout.term(*group));
            }
            granted.tickets.len() + granted.earlier.len() > 0 && !self.is_deleted(group.owner)
        });
    }
}
