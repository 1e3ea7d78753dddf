//! Moving servers into a cluster that runs, so that their packs replace none of its data.

use std::collections::BTreeSet;

use futures::future::join_all;
use ripplecast_common::ApiError;
use ripplecast_net::Release;
use ripplecast_store::Owner;

use super::orders::{Act, Done, Held};
use super::survey::{self, Found};
use crate::node::Node;
use crate::{Catalogue, ClusterId, Control, FolderOrigin, Member, Trace, records};

/// The first protocol whose servers note their adoption, and rank adopted chunks below their own.
pub(super) const IMPORTING_PROTOCOL: u8 = 6;

fn check_imports(release: Release, which: &str) -> Result<(), ApiError> {
    if release.protocol >= IMPORTING_PROTOCOL {
        return Ok(());
    }
    let cause = format!(
        "one of {which} servers runs {release}, so adopted chunks could replace this cluster's"
    );
    Err(ApiError::conflict(cause).cure("upgrade them first"))
}

/// The member whose folder a stray runs on. A trial's copy has its id too, but another name.
fn member_of<'a>(catalogue: &'a Catalogue, stray: &Found, held: &Held) -> Option<&'a Member> {
    let (card, name) = (&stray.report.card, &held.entrant.profile.home);
    let member = catalogue.members.get(&card.contact.id)?;
    (member.home == *name || card.folder_origin == FolderOrigin::Renamed).then_some(member)
}

/// Strays ask the live members which records are the cluster's own, so these must have them all.
fn check_can_tell_own(catalogue: &Catalogue, known: &[Option<&Member>]) -> Result<(), ApiError> {
    let stays_away = |member: &Member| known.iter().flatten().all(|it| it.id != member.id);
    let away = Vec::from_iter(catalogue.needed().filter(|it| stays_away(it)));
    if known.iter().all(Option::is_some)
        || away.iter().all(|it| it.domain == away[0].domain)
        || catalogue.unfixed_uploads().is_empty()
    {
        return Ok(());
    }
    let away = Vec::from_iter(away.iter().map(|it| it.address.as_str())).join(", ");
    Err(ApiError::conflict(format!(
        "the servers at {away} are down, and may alone have chunks that adopted ones must not replace"
    ))
    .cure("start or adopt those first, or give them up with `ripplecast cluster forget`"))
}

impl Control {
    /// Moves servers of another cluster or history into this one, with their packs. They restart.
    ///
    /// Unless it `is_forced`, it refuses those whose own cluster works, or has traces that no recovery has given up.
    pub async fn adopt(&self, addresses: &[String], is_forced: bool) -> Result<(), ApiError> {
        let (node, catalogue) = (&self.0, self.read().await?);
        let cluster = node.cluster().expect("it has read the catalogue");
        let voters = catalogue.voters.iter().filter_map(|id| catalogue.members.get(id));
        let voters = Vec::from_iter(voters.map(|voter| voter.contact()));
        let strays = survey::strays(node, addresses, is_forced).await?;
        if strays.is_empty() {
            return Ok(());
        }
        let (ticket, held) = node.hold(&strays).await?;
        let prepare = async {
            if !is_forced {
                node.check_lose_no_trace(&catalogue, &strays, ticket).await?;
            }
            node.prepare_moves(&catalogue, &strays, &held, ticket).await
        };
        let keep_ids = match prepare.await {
            Ok(keep_ids) => keep_ids,
            Err(error) => return Err(node.release(&strays, ticket, error).await),
        };
        let moves = strays.iter().zip(keep_ids).map(|(stray, keeps_id)| {
            node.order(stray, ticket, Act::Move { cluster, voters: voters.clone(), keeps_id })
        });
        join_all(moves).await.into_iter().try_for_each(|done| done.map(drop))
    }
}

impl Node {
    /// Says of each stray whether it keeps its id, as one does that a recovery has left out.
    async fn prepare_moves(
        &self,
        catalogue: &Catalogue,
        strays: &[Found],
        held: &[Held],
        ticket: u64,
    ) -> Result<Vec<bool>, ApiError> {
        let cluster = self.cluster().expect("it has read the catalogue");
        let is_left_out = |it: &Member| {
            !it.alive && !catalogue.is_named(it) && !catalogue.voters.contains(&it.id)
        };
        held.iter().try_for_each(|it| check_imports(it.entrant.release, "these"))?;
        let mut members = catalogue.members.values().filter(|it| !is_left_out(it));
        members.try_for_each(|it| check_imports(it.release, "this cluster's"))?;
        let known = strays.iter().zip(held).map(|(stray, held)| member_of(catalogue, stray, held));
        let known = Vec::from_iter(known);
        check_can_tell_own(catalogue, &known)?;
        self.check_are_kin(catalogue, strays, ticket).await?;
        let mut keep_ids = Vec::new();
        for (stray @ Found { report, .. }, member) in strays.iter().zip(known) {
            // One that has been in this cluster may have voted, so it must not return without its log.
            let keeps_id = report.card.cluster != Some(cluster) && member.is_some_and(is_left_out);
            let log = report.card.cluster.zip(report.history.as_ref());
            if keeps_id && log.is_some_and(|(of, log)| catalogue.has_parted_from(of, log)) {
                self.order(stray, ticket, Act::Disown { cluster }).await?;
            }
            keep_ids.push(keeps_id);
        }
        Ok(keep_ids)
    }

    async fn catalogue_of(&self, stray: &Found, ticket: u64) -> Result<Catalogue, ApiError> {
        let Done::Read(bytes) = self.order(stray, ticket, Act::Read).await? else {
            unreachable!("a read is answered as one")
        };
        records::decode(&bytes.0).map_err(ApiError::internal)
    }

    /// A recovery has given up what only the cluster before it had by then. Nothing says so of any other trace.
    async fn check_lose_no_trace(
        &self,
        catalogue: &Catalogue,
        strays: &[Found],
        ticket: u64,
    ) -> Result<(), ApiError> {
        let cards = strays.iter().map(|it| &it.report.card);
        let listed = cards.filter(|card| catalogue.members.contains_key(&card.contact.id));
        let listed = BTreeSet::from_iter(listed.filter_map(|card| card.cluster));
        for stray @ Found { address, report } in strays {
            let other = report.card.cluster.filter(|&it| Some(it) != self.cluster());
            let Some(cluster) = other.filter(|_| !report.is_blank) else { continue };
            let theirs = self.catalogue_of(stray, ticket).await?;
            let is_forebear = catalogue.forebears().any(|it| it == cluster);
            let is_kin = is_forebear || listed.contains(&cluster);
            let is_given_up = |trace: &Trace| {
                catalogue.left_unix_ms(cluster).is_some_and(|left| trace.created_unix_ms < left)
                    || is_kin && catalogue.trace_is_deleted(trace.id)
            };
            let is_lost = |it: &Trace| !catalogue.traces.contains_key(&it.id) && !is_given_up(it);
            let may_lose = match theirs.version {
                // A restarted server without a vote has no catalogue.
                0 => !is_kin,
                _ => theirs.traces.values().any(|it| is_lost(it)),
            };
            if may_lose {
                return Err(ApiError::conflict(format!(
                    "the server at {address} is of another cluster, whose own traces would be lost"
                ))
                .cure(
                    "export them first, for which a lone server needs --alone; then give --force",
                ));
            }
        }
        Ok(())
    }

    /// This cluster, and those with a server that it lists or whose catalogue has a past in common with its.
    async fn kin(
        &self,
        catalogue: &Catalogue,
        strays: &[Found],
        ticket: u64,
    ) -> Result<BTreeSet<ClusterId>, ApiError> {
        let mut kin = BTreeSet::from_iter(self.cluster());
        for stray in strays {
            let card = &stray.report.card;
            let Some(cluster) = card.cluster.filter(|it| !kin.contains(it)) else { continue };
            if catalogue.members.contains_key(&card.contact.id)
                || catalogue.shares_a_past_with(&self.catalogue_of(stray, ticket).await?)
            {
                kin.insert(cluster);
            }
        }
        Ok(kin)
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
        let kin = self.kin(catalogue, strays, ticket).await?;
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
    assert!(check_imports(Release::this(), "these").is_ok());
    let earlier = Release { number: [0, 5, 0], oldest_protocol: 5, protocol: 5 };
    assert!(check_imports(earlier, "these").is_err());
}
