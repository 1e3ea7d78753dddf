//! Moving servers into a cluster that runs, so that their packs replace none of its data.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

use futures::future::join_all;
use ripplecast_common::ApiError;
use ripplecast_net::Release;
use ripplecast_store::{Owner, Store, StoreError};

use super::orders::{Act, Done};
use super::survey::{self, Found};
use crate::node::Node;
use crate::{Catalogue, ClusterId, Control, records};

/// Whether an adopted server's cluster has had versions in common with its new one. A restore has none.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Past {
    Shared,
    Apart,
}

/// An empty file, which says that the packs may have votes that are not yet retracted.
fn note_name(cluster: ClusterId, past: Past) -> String {
    format!("adopted-by-{cluster}{}", if past == Past::Apart { "-apart" } else { "" })
}

/// The first protocol whose servers note their adoption.
const RETRACTING_PROTOCOL: u8 = 6;

fn check_retracts(release: Release) -> Result<(), ApiError> {
    if release.protocol >= RETRACTING_PROTOCOL {
        return Ok(());
    }
    let cause =
        format!("one of these servers runs {release}, whose chunks could replace this cluster's");
    Err(ApiError::conflict(cause).cure("upgrade them, and then adopt them"))
}

impl Control {
    /// Moves servers of another cluster or history into this one, with their packs. They restart.
    ///
    /// Unless it `is_forced`, it refuses those whose own cluster works.
    pub async fn adopt(&self, addresses: &[String], is_forced: bool) -> Result<(), ApiError> {
        let (node, catalogue) = (&self.0, self.read().await?);
        let cluster = node.cluster().expect("it has read the catalogue");
        let voters = catalogue.voters.iter().filter_map(|id| catalogue.members.get(id));
        let voters = Vec::from_iter(voters.map(|voter| voter.contact()));
        let strays = survey::strays(node, addresses, is_forced).await?;
        let (ticket, held) = node.hold(&strays).await?;
        if let Err(error) = held.iter().try_for_each(|it| check_retracts(it.entrant.release)) {
            return Err(node.release(&strays, ticket, error).await);
        }
        if let Err(error) = node.check_are_kin(&catalogue, &strays, ticket).await {
            return Err(node.release(&strays, ticket, error).await);
        }
        if let Err(error) = node.disown_other_pasts(&catalogue, cluster, &strays, ticket).await {
            return Err(node.release(&strays, ticket, error).await);
        }
        let adopt = |stray: &Found| {
            let card = &stray.report.card;
            // One that has been in this cluster may have voted, so it must not return without its log.
            let is_expected = |it: &Arc<crate::Member>| {
                !it.alive && !catalogue.is_named(it) && !catalogue.voters.contains(&it.id)
            };
            let keeps_id = card.cluster != Some(cluster)
                && catalogue.members.get(&card.contact.id).is_some_and(is_expected);
            Act::Move { cluster, voters: voters.clone(), keeps_id }
        };
        let moves = strays.iter().map(|stray| node.order(stray, ticket, adopt(stray)));
        join_all(moves).await.into_iter().try_for_each(|done| done.map(drop))
    }

    /// After an adoption, has `store` retract the votes of the history that this server has left.
    pub(crate) async fn settle_adoption(&self, store: &Store) -> Result<(), StoreError> {
        let (node, catalogue) = (&self.0, self.catalogue());
        let Some(cluster) = node.cluster() else { return Ok(()) };
        let disk = node.disk.clone();
        let names = ripplecast_store::disk::offload(&node.disk, move || disk.list()).await?;
        let [shared, apart] = [Past::Shared, Past::Apart].map(|past| note_name(cluster, past));
        if !names.contains(&shared) {
            return Ok(());
        }
        let is_apart = names.contains(&apart);
        for trace in catalogue.traces.uploading() {
            let is_own = |term| !is_apart && catalogue.has_had_version(term);
            store.retract_votes(Owner::Trace(trace.id.0), is_own).await?;
        }
        let mut notes = [shared].into_iter().chain(is_apart.then_some(apart));
        Ok(node
            .write(move |disk| notes.try_for_each(|it| disk.remove(&it)).and(disk.sync_names()))
            .await?)
    }
}

impl Node {
    pub(super) async fn note_adoption(
        &self,
        cluster: ClusterId,
        past: Past,
    ) -> Result<(), ApiError> {
        let note = self.write(move |disk| match disk.create(&note_name(cluster, past)) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => disk.sync_names(),
        });
        Ok(note.await.map_err(StoreError::from)?)
    }

    async fn catalogue_of(&self, stray: &Found, ticket: u64) -> Result<Catalogue, ApiError> {
        let Done::Read(bytes) = self.order(stray, ticket, Act::Read).await? else {
            unreachable!("a read is answered as one")
        };
        records::decode(&bytes.0).map_err(ApiError::internal)
    }

    /// This cluster, and those with a server that it lists or whose catalogue `is_related`.
    async fn kin(
        &self,
        catalogue: &Catalogue,
        (strays, ticket): (&[Found], u64),
        is_related: fn(&Catalogue, &Catalogue) -> bool,
    ) -> Result<BTreeSet<ClusterId>, ApiError> {
        let mut kin = BTreeSet::from_iter(self.cluster());
        for stray in strays {
            let card = &stray.report.card;
            let Some(cluster) = card.cluster.filter(|it| !kin.contains(it)) else { continue };
            if catalogue.members.contains_key(&card.contact.id)
                || is_related(catalogue, &self.catalogue_of(stray, ticket).await?)
            {
                kin.insert(cluster);
            }
        }
        Ok(kin)
    }

    async fn disown_other_pasts(
        &self,
        catalogue: &Catalogue,
        cluster: ClusterId,
        strays: &[Found],
        ticket: u64,
    ) -> Result<(), ApiError> {
        let kin = self.kin(catalogue, (strays, ticket), Catalogue::may_share_versions_with).await?;
        for stray in
            strays.iter().filter(|it| it.report.card.cluster.is_some_and(|it| !kin.contains(&it)))
        {
            self.order(stray, ticket, Act::Disown { cluster }).await?;
        }
        Ok(())
    }

    /// Ids without a tag stand for other traces in a cluster that has no past in common with this one.
    async fn check_are_kin(
        &self,
        catalogue: &Catalogue,
        strays: &[Found],
        ticket: u64,
    ) -> Result<(), ApiError> {
        if !catalogue.has_issued(Owner::Trace(1)) {
            return Ok(());
        }
        let kin = self.kin(catalogue, (strays, ticket), Catalogue::shares_a_past_with).await?;
        let is_stranger = |Found { report, .. }: &&Found| {
            !report.is_blank && report.card.cluster.is_none_or(|it| !kin.contains(&it))
        };
        let Some(Found { address, .. }) = strays.iter().find(is_stranger) else { return Ok(()) };
        Err(ApiError::conflict(format!(
            "nothing shows that the server at {address} was ever in this cluster, so its data could \
             be taken for that of traces from before release 0.4.0"
        ))
        .cure("export what you need from it, and then start it on an empty folder with --join"))
    }
}

#[test]
fn a_server_that_would_keep_its_votes_is_not_adopted() {
    assert!(check_retracts(Release::this()).is_ok());
    assert!(
        check_retracts(Release { number: [0, 5, 0], oldest_protocol: 5, protocol: 5 }).is_err()
    );
}
