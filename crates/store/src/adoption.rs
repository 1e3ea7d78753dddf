//! Taking in packs that were written in another history of the cluster.
//!
//! Terms are versions of a catalogue, so those of two histories say nothing of each other. Before a
//! server takes part, it saves [imports](crate::ballots) that list what it brings. It first asks what
//! the cluster has of its own, since two histories have many records in common.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;

use futures::stream::{self, StreamExt, TryStreamExt};
use ripplecast_net::{Lane, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::ballots::{Arrival, Ballots, import, is_import, term};
use crate::inventory::{Holdings, changing};
use crate::read::Wanted;
use crate::record::{Group, Id, Record};
use crate::store::{ASK_TIMEOUT, BULK_TIMEOUT};
use crate::{Owner, Store, StoreError};

const IDS_PER_IMPORT: usize = 1 << 16;
const AT_ONCE: usize = 16;

/// Asks which records of a group the cluster has of its own, once no write of an earlier epoch can succeed.
#[derive(Serialize, Deserialize)]
struct ListOwn {
    group: Group,
    epoch: u64,
}

impl Request for ListOwn {
    const NAME: &'static str = "store.list_own";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Vec<Id>, StoreError>;
}

/// Whether the cluster has had a term.
pub type SharedPast<'a> = &'a (dyn Fn(u64) -> bool + Sync);

/// Which records of a group come from another history.
enum Brought<'a> {
    /// All that this server has, unless they are from a past that it shares.
    All(Option<SharedPast<'a>>),
    /// These, unless it also has them as the cluster's own.
    Aside(BTreeSet<Id>),
}

impl Store {
    pub(crate) fn serve_adoptions(&self) {
        self.handle(|store, ListOwn { group, epoch }| async move {
            if store.is_withheld() {
                return Ok(Vec::new());
            }
            timeout(ASK_TIMEOUT, store.reach(epoch)).await.map_err(|_| changing())?;
            let (mut ids, ballots) = store.ballots_here(group, is_import).await?;
            let view = ballots.view();
            ids.retain(|&id| view.is_own(id));
            Ok(ids)
        });
    }

    /// Says that the packs are another history's. None is listed until there is a membership.
    pub fn withhold(&self) {
        self.0.is_adopted.store(true, SeqCst);
    }

    pub(crate) fn is_withheld(&self) -> bool {
        self.0.is_adopted.load(SeqCst) && self.layout().epoch == 0
    }

    /// Whether this server has anything of `owner`.
    pub async fn has_any_of(&self, owner: Owner) -> bool {
        self.load(owner).await;
        !self.0.packs.tallies(owner).is_empty()
    }

    /// Keeps what it has of `owner` where it counts for nothing, for when it cannot be imported yet.
    pub async fn set_aside(&self, owner: Owner) -> std::io::Result<()> {
        assert_eq!(self.layout().epoch, 0, "no other server has seen these records");
        let store = self.clone();
        self.offload(move || store.0.packs.set_aside(owner)).await
    }

    /// Whether any pack is set aside. It blocks.
    pub fn has_packs_aside(&self) -> std::io::Result<bool> {
        Ok(!self.0.packs.aside()?.is_empty())
    }

    /// Ends [`Self::set_aside`], after saving imports of what the `open` owners have aside.
    ///
    /// The imports come first and list nothing else, so the records that this server has taken since
    /// stay the cluster's own, even if it has their only copy or stops half-way.
    pub async fn take_packs_back(
        &self,
        open: &[Owner],
        arrival: Arrival,
        members: &[ServerId],
    ) -> Result<(), StoreError> {
        for &owner in open {
            let store = self.clone();
            let groups = self.offload(move || store.0.packs.records_aside(owner)).await?;
            let brought = groups.into_iter().map(|(number, ids)| (number, Brought::Aside(ids)));
            self.import_groups(owner, brought.collect(), arrival, members).await?;
        }
        let store = self.clone();
        Ok(self.offload(move || store.0.packs.take_back()).await?)
    }

    /// Saves imports of what it has of `owner`, and none of `members` has as the cluster's own.
    ///
    /// A server that the cluster has been waiting for has a `shared` past, whose records are own too.
    pub async fn import(
        &self,
        owner: Owner,
        arrival: Arrival,
        members: &[ServerId],
        shared: Option<SharedPast<'_>>,
    ) -> Result<(), StoreError> {
        self.load(owner).await;
        let tallies = self.0.packs.tallies(owner);
        let brought = tallies.iter().map(|tally| (tally.number, Brought::All(shared)));
        self.import_groups(owner, brought.collect(), arrival, members).await
    }

    async fn import_groups(
        &self,
        owner: Owner,
        groups: BTreeMap<u32, Brought<'_>>,
        arrival: Arrival,
        members: &[ServerId],
    ) -> Result<(), StoreError> {
        assert_eq!(self.layout().epoch, 0, "no other server has seen these records");
        let numbers = Vec::from_iter(groups.keys().copied());
        if numbers.is_empty() {
            return Ok(());
        }
        let ask = |server| async move {
            let held = self.call(server, &Holdings(owner), ASK_TIMEOUT).await?;
            Ok::<_, StoreError>((server, BTreeSet::from_iter(held.groups)))
        };
        let asks = Vec::from_iter(members.iter().copied().filter(|&it| it != self.id()).map(ask));
        let holdings: Vec<_> = stream::iter(asks).buffered(AT_ONCE).try_collect().await?;
        for numbers in numbers.chunks(AT_ONCE) {
            let imports = numbers.iter().map(|&number| {
                let havers = holdings.iter().filter(|it| it.1.contains(&number)).map(|it| it.0);
                self.imports_of(
                    Group { owner, number },
                    arrival,
                    havers.collect(),
                    &groups[&number],
                )
            });
            let imports = futures::future::try_join_all(imports).await?.concat();
            if !imports.is_empty() {
                self.0.packs.write(owner, imports, None).await?;
            }
        }
        Ok(())
    }

    async fn imports_of(
        &self,
        group: Group,
        arrival: Arrival,
        havers: Vec<ServerId>,
        brought: &Brought<'_>,
    ) -> Result<Vec<Record>, StoreError> {
        let (mut ids, ballots) = self.ballots_here(group, |id| term(id).is_some()).await?;
        let view = ballots.view();
        if view.has_arrival(arrival) {
            return Ok(Vec::new());
        }
        match brought {
            Brought::All(None) => {}
            Brought::All(Some(has_had)) => {
                let is_shared =
                    |id| view.is_own(id) && !is_import(id) && term(id).is_none_or(has_had);
                ids.retain(|&id| !(is_shared(id) && ballots.votes_for(id).all(is_shared)));
            }
            Brought::Aside(aside) => {
                let own = BTreeSet::from_iter(ids.into_iter().filter(|&id| view.is_own(id)));
                ids = aside.difference(&own).copied().collect();
            }
        }
        for server in havers {
            if !ids.is_empty() {
                let request = ListOwn { group, epoch: arrival.epoch };
                let own = BTreeSet::from_iter(self.call(server, &request, BULK_TIMEOUT).await??);
                ids.retain(|id| !own.contains(id));
            }
        }
        Ok(ids.chunks(IDS_PER_IMPORT).map(|ids| import(group.number, arrival, ids)).collect())
    }

    /// All of a group's records on this server, and the ballots among them that are `wanted` and whole.
    async fn ballots_here(
        &self,
        group: Group,
        wanted: fn(Id) -> bool,
    ) -> Result<(Vec<Id>, Ballots), StoreError> {
        let all = self.consult(group.owner, move |it| it.0.packs.list(group, &None.into())).await;
        let all = Vec::from_iter(all.iter().map(|it| it.0.id));
        let ids = &Vec::from_iter(all.iter().copied().filter(|&id| wanted(id)));
        let found = self.read_from(self.id(), Wanted { owner: group.owner, ids, size_bytes: 0 });
        let mut ballots = Ballots::default();
        for (&id, bytes) in ids.iter().zip(found.await?) {
            bytes.map_or(Ok(()), |bytes| ballots.add(id, &bytes, |_| true))?;
        }
        Ok((all, ballots))
    }
}
