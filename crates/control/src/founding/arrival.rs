//! An adopted server's own part: it notes where its packs are from, and imports them before it takes part.
//!
//! Servers of 0.5.0 know no imports. While one is listed, such packs are set aside, and the server
//! joins as one with a wiped disk does.

use std::io::{self, ErrorKind};
use std::time::Duration;

use ripplecast_common::ApiError;
use ripplecast_store::disk::{Disk, offload};
use ripplecast_store::{Arrival, SharedPast, Store, StoreError, Tenant};

use super::adoption::IMPORTING_PROTOCOL;
use crate::node::Node;
use crate::{ClusterId, Command, Control};

const PREFIX: &str = "adopted-by-";
const RETRY: Duration = Duration::from_secs(1);
/// Stands for the cluster of packs that name none.
const UNKNOWN: ClusterId = ClusterId(0);

/// Whether a cluster has been waiting for a server, and shares its past up to a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Past {
    Shared,
    Apart,
}

/// An empty file. It says that the packs are those of `from`, if the server has come to be in `by`.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Note {
    by: ClusterId,
    from: ClusterId,
    past: Past,
}

impl Note {
    fn name(self) -> String {
        let apart = if self.past == Past::Apart { "-apart" } else { "" };
        format!("{PREFIX}{}-from-{}{apart}", self.by, self.from)
    }

    fn parse(name: &str) -> Option<Self> {
        let (by, rest) = name.strip_prefix(PREFIX)?.split_once("-from-")?;
        let (from, past) =
            rest.strip_suffix("-apart").map_or((rest, Past::Shared), |from| (from, Past::Apart));
        let id = |hex| u128::from_str_radix(hex, 16).ok().map(ClusterId);
        Some(Self { by: id(by)?, from: id(from)?, past })
    }

    fn find(disk: &dyn Disk, cluster: Option<ClusterId>) -> io::Result<Option<Self>> {
        let notes = disk.list()?.into_iter().filter_map(|name| Self::parse(&name));
        Ok(notes.filter(|it| Some(it.by) == cluster).max_by_key(|it| it.past))
    }

    /// Comes before a server leaves `cluster` for `next`: by an adoption with this `past`, or else as a founder.
    fn leave(
        disk: &dyn Disk,
        cluster: Option<ClusterId>,
        next: ClusterId,
        past: Option<Past>,
    ) -> io::Result<()> {
        // Packs that the present cluster has not imported are still those of the one before.
        let pending = Self::find(disk, cluster)?;
        let Some(past) = past.max(pending.map(|it| it.past)) else { return Ok(()) };
        let from = pending.map(|it| it.from).or(cluster).unwrap_or(UNKNOWN);
        match disk.create(&Self { by: next, from, past }.name()) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => disk.sync_names(),
        }
    }

    fn remove_all(disk: &dyn Disk) -> io::Result<()> {
        let mut notes = Vec::from_iter(disk.list()?.iter().filter_map(|name| Self::parse(name)));
        notes.sort_by_key(|note| note.past);
        notes.iter().try_for_each(|note| disk.remove(&note.name()).and_then(|()| disk.sync_names()))
    }
}

impl Node {
    pub(super) async fn note_move(
        &self,
        next: ClusterId,
        past: Option<Past>,
    ) -> Result<(), ApiError> {
        let cluster = self.cluster();
        let note = self.write(move |disk| Note::leave(disk, cluster, next, past));
        Ok(note.await.map_err(StoreError::from)?)
    }

    /// Comes before a folder with no identity joins. Packs that name no cluster may be any other's.
    pub(crate) async fn note_unsigned_packs(
        &self,
        next: Option<ClusterId>,
    ) -> Result<(), ApiError> {
        match next.filter(|_| self.settings.has_unsigned_packs) {
            Some(next) => self.note_move(next, Some(Past::Apart)).await,
            None => Ok(()),
        }
    }
}

impl Control {
    /// Whether the packs are still to be imported. It blocks.
    pub(crate) fn has_foreign_packs(&self, store: &Store) -> bool {
        self.0.settings.has_unsigned_packs
            || !matches!(self.origin_of_packs(store), Ok(None))
            || !matches!(store.has_packs_aside(), Ok(false))
    }

    /// None if they are this cluster's. A folder that has lost its identity joins with no note.
    fn origin_of_packs(&self, store: &Store) -> io::Result<Option<(ClusterId, Past)>> {
        let cluster = self.0.cluster();
        // A recovery changes only the cluster's id, and a lost log only the server's.
        let is_stranger =
            |it: &Tenant| Some(ClusterId(it.cluster)) != cluster && it.server != self.id();
        Ok(match store.tenant()?.filter(is_stranger) {
            Some(Tenant { cluster, server }) => {
                let (catalogue, from) = (self.catalogue(), ClusterId(cluster));
                let is_left_out = catalogue.members.contains_key(&server)
                    && catalogue.forebears().any(|it| it == from);
                Some((from, if is_left_out { Past::Shared } else { Past::Apart }))
            }
            None => Note::find(&*self.0.disk, cluster)?.map(|note| (note.from, note.past)),
        })
    }

    /// After an adoption, has `store` import what it has from the history that this server has left.
    pub(crate) async fn settle_adoption(&self, store: &Store) {
        // Each import has an epoch of its own, which it keeps when it is tried again.
        let [mut epoch, mut aside_epoch] = [None; 2];
        while let Err(error) = async {
            self.import_packs(store, &mut epoch).await?;
            self.take_packs_back(store, &mut aside_epoch).await
        }
        .await
        {
            tracing::error!(%error, "cannot take in this server's packs yet");
            tokio::time::sleep(RETRY).await;
        }
    }

    async fn import_packs(&self, store: &Store, epoch: &mut Option<u64>) -> Result<(), ApiError> {
        let (control, own) = (self.clone(), store.clone());
        let origin = offload(&self.0.disk, move || control.origin_of_packs(&own)).await;
        let Some((from, past)) = origin.map_err(StoreError::from)? else { return Ok(()) };
        if past == Past::Apart && self.read().await?.protocol < IMPORTING_PROTOCOL {
            self.set_packs_aside(store).await?;
            // After a crash, what it takes from now on must not be set aside too.
            if let Some(cluster) = self.0.cluster() {
                store.set_tenant(cluster.0).await.map_err(StoreError::from)?;
            }
            return self.remove_notes().await;
        }
        if from == UNKNOWN && !self.must_import_unknown(store).await? {
            return self.remove_notes().await;
        }
        // A cluster with an earlier protocol lists left-out servers, and its recovery has ended the terms.
        if epoch.is_none() && self.catalogue().protocol >= IMPORTING_PROTOCOL {
            self.propose(Command::EndTerms).await?;
        }
        let catalogue = self.read().await?;
        let arrival =
            Arrival { epoch: *epoch.get_or_insert(catalogue.members_version), from: from.0 };
        let live = catalogue.members.values().filter(|it| it.alive).map(|it| it.id);
        let (live, has_had) = (Vec::from_iter(live), |term| catalogue.has_had_version(term));
        let shared = (past == Past::Shared).then_some::<SharedPast>(&has_had);
        for owner in catalogue.unfixed_uploads() {
            store.import(owner, arrival, &live, shared).await?;
        }
        self.remove_notes().await
    }

    async fn remove_notes(&self) -> Result<(), ApiError> {
        Ok(self.0.write(Note::remove_all).await.map_err(StoreError::from)?)
    }

    /// Sets aside the packs that could replace a chunk. A sealed trace names each of its own by hash.
    async fn set_packs_aside(&self, store: &Store) -> Result<(), ApiError> {
        for owner in self.read().await?.unfixed_uploads() {
            if store.has_any_of(owner).await {
                tracing::warn!(
                    %owner,
                    "these chunks may be another cluster's, so they are set aside; \
                     a restart takes them in, once no server of 0.5.0 is listed and all are up"
                );
                store.set_aside(owner).await.map_err(StoreError::from)?;
            }
        }
        Ok(())
    }

    /// Imports the packs that were set aside, if that can be done now.
    ///
    /// Only the other copies show which of their records the cluster has too, so every server must be up.
    async fn take_packs_back(
        &self,
        store: &Store,
        epoch: &mut Option<u64>,
    ) -> Result<(), ApiError> {
        let own = store.clone();
        let has_any = offload(&self.0.disk, move || own.has_packs_aside()).await;
        if !has_any.map_err(StoreError::from)? {
            return Ok(());
        }
        let catalogue = self.read().await?;
        let can_import = catalogue.protocol >= IMPORTING_PROTOCOL
            && catalogue.members.values().all(|member| member.alive || member.covered);
        if !can_import {
            return Ok(());
        } else if epoch.is_none() {
            self.propose(Command::EndTerms).await?;
        }
        let catalogue = self.read().await?;
        let arrival =
            Arrival { epoch: *epoch.get_or_insert(catalogue.members_version), from: UNKNOWN.0 };
        let needed = catalogue.members.values().filter(|member| member.alive || !member.covered);
        let members = Vec::from_iter(needed.map(|member| member.id));
        let open = Vec::from_iter(catalogue.unfixed_uploads());
        Ok(store.take_packs_back(&open, arrival, &members).await?)
    }

    /// Whether packs of an unknown cluster could replace a chunk. Fails while they cannot be told from its own.
    async fn must_import_unknown(&self, store: &Store) -> Result<bool, ApiError> {
        let catalogue = self.read().await?;
        for owner in catalogue.unfixed_uploads() {
            if !store.has_any_of(owner).await {
                continue;
            }
            if !catalogue.can_cover(&[]) {
                return Err(ApiError::unavailable(
                    "this folder has chunks of an open trace, which without control/ may be \
                     another cluster's, and their holders are down",
                )
                .cure("start those, or give them up with `ripplecast cluster forget`"));
            }
            return Ok(true);
        }
        Ok(false)
    }
}

#[test]
fn packs_stay_foreign_through_a_recovery_or_a_second_adoption_that_comes_before_their_import() {
    let [first, second, third] = [1, 2, 3].map(ClusterId);
    for past in [None, Some(Past::Shared), Some(Past::Apart)] {
        let disk = &ripplecast_store::disk::SimDisk::new(0);
        Note::leave(disk, Some(first), second, Some(Past::Apart)).unwrap();
        // An adoption that stopped there has changed nothing for the server's own cluster.
        Note::leave(disk, Some(first), third, None).unwrap();
        assert_eq!([first, third].map(|it| Note::find(disk, Some(it)).unwrap()), [None; 2]);
        Note::leave(disk, Some(second), third, past).unwrap();
        let note = Note { by: third, from: first, past: Past::Apart };
        assert_eq!(Note::find(disk, Some(third)).unwrap(), Some(note));
        Note::remove_all(disk).unwrap();
        assert!(disk.list().unwrap().is_empty());
    }
}
