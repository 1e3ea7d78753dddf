//! Sending a backup to an unused cluster. Run again, it sends only what has not been saved.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;
use ripplecast_api::backup::{FinishRestore, Holding, RestoreState};
use ripplecast_api::{ApiError, Client};
use ripplecast_control::Catalogue;
use ripplecast_store::backup::Item;
use ripplecast_trace::ChunkHash;
use serde::Serialize;

use crate::format::{Archive, Page, Summary};
use crate::plan::plan;
use crate::{Backup, Progress, decode, encode, list_in_parts, with_transfers};

/// The most that one entry of the cluster's log may hold.
const PIECE_BYTES: usize = 1 << 20;
/// One pass sends the data and one finds it all there. More are needed only if servers were lost.
const MOST_PASSES: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Restored {
    #[serde(flatten)]
    pub summary: Summary,
    /// What this command sent. It is less than all if an earlier one had begun.
    pub sent_bytes: u64,
}

pub(crate) fn path_of(backup: ChunkHash) -> String {
    format!("/v1/restores/{backup}")
}

impl Backup<'_> {
    fn path(&self) -> String {
        path_of(self.id)
    }

    /// How far a cluster has got with this backup. It fails if the cluster cannot take it.
    pub fn state_on(&self, client: &Client) -> Result<RestoreState, ApiError> {
        client.get(&self.path(), &())
    }

    /// Refuses a cluster with a server that could not read it, which would say so only at the end.
    pub fn check_is_read_on(&self, client: &Client) -> Result<(), ApiError> {
        let (catalogue, servers) = (self.catalogue()?, client.status()?.servers);
        servers.iter().try_for_each(|it| Catalogue::check_is_read_by(&catalogue, &it.release))
    }

    /// Refuses a cluster that once restored it, and has since lost any of these `holdings` of it.
    pub fn check_is_still_on(&self, client: &Client, holdings: &[Holding]) -> Result<(), ApiError> {
        let now = plan(client, "", [])?.holdings;
        let left = BTreeSet::from_iter(now.iter().filter(|it| it.is_listed).map(|it| &it.owner));
        let Some(gone) = holdings.iter().find(|it| it.is_listed && !left.contains(&it.owner))
        else {
            return Ok(());
        };
        Err(ApiError::conflict(format!(
            "backup {} was restored here before, and {} has since been deleted or has expired",
            self.summary().backup,
            gone.name
        ))
        .cure("restore on empty servers, or with RIPPLECAST_HOME set to a new folder"))
    }
}

/// A cluster that has begun can take no other backup, so [check](Backup::check) this one first.
pub fn restore(
    client: &Client,
    backup: &Backup<'_>,
    progress: Progress<'_>,
) -> Result<Restored, ApiError> {
    let (path, summary, mut sent_bytes) = (backup.path(), backup.summary().clone(), 0);
    if client.post::<RestoreState>(&path, &())? == RestoreState::Complete {
        return Ok(Restored { summary, sent_bytes });
    }
    for passes in 1.. {
        let doing = if passes == 1 { "restoring" } else { "checking that all is restored" };
        let pass = Pass { client, backup, progress, doing, done_bytes: 0.into(), sent: 0.into() };
        let pages = backup.manifest.pages.par_iter().map(|page| pass.send(page));
        let archives = backup.manifest.archives.par_iter().map(|it| pass.send_archive(it));
        sent_bytes += with_transfers(|| pages.chain(archives).sum::<Result<u64, _>>())?;
        if pass.sent.into_inner() == 0 {
            break;
        }
        if passes == MOST_PASSES {
            return Err(ApiError::unavailable(
                "the servers keep losing the data that they are sent",
            )
            .cure("mend what `ripplecast cluster status` names, and run this command again"));
        }
    }
    let catalogue = backup.catalogue()?;
    for (number, piece) in catalogue.chunks(PIECE_BYTES).enumerate() {
        client.post_bytes(&format!("{path}/catalogue/{number}"), catalogue.slice_ref(piece))?;
    }
    let manifest = &backup.manifest;
    let finish =
        FinishRestore { catalogue: manifest.catalogue.into(), deleted: manifest.deleted.clone() };
    let state: RestoreState = client.post(&format!("{path}/finish"), &finish)?;
    assert_eq!(state, RestoreState::Complete, "a finish that is not refused completes the restore");
    Ok(Restored { summary, sent_bytes })
}

struct Pass<'a> {
    client: &'a Client,
    backup: &'a Backup<'a>,
    progress: Progress<'a>,
    doing: &'a str,
    done_bytes: AtomicU64,
    /// How many bundles it has had to send.
    sent: AtomicU64,
}

impl Pass<'_> {
    /// Gives the size of those of its members that the cluster lacked any of.
    fn send_archive(&self, archive: &Archive) -> Result<u64, ApiError> {
        let path = format!("{}/archive", self.backup.path());
        let lacked: Vec<u64> =
            decode(&self.client.post_bytes(&path, self.backup.archive(archive)?)?)?;
        self.sent.fetch_add(lacked.len() as u64, Relaxed);
        self.note_done(archive.bytes);
        Ok(lacked.iter().sum())
    }

    fn note_done(&self, bytes: u64) {
        let done_bytes = self.done_bytes.fetch_add(bytes, Relaxed) + bytes;
        (self.progress)(self.doing, done_bytes, self.backup.summary().bytes);
    }

    /// Sends the bundles of a page that the cluster lacks any of, and gives their size.
    fn send(&self, page: &Page) -> Result<u64, ApiError> {
        let path = format!("{}/owners/{}", self.backup.path(), page.owner);
        let saved = list_in_parts(self.client, &format!("{path}/pages/{}", page.number))?;
        let saved = BTreeSet::from_iter(saved);
        let send = |items: &Vec<Item>| {
            let (bytes, is_saved) =
                (Item::size_bytes(items), items.iter().all(|it| saved.contains(it)));
            if !is_saved {
                self.client.post_bytes(&path, encode(&self.backup.bundle(page, items)?))?;
                self.sent.fetch_add(1, Relaxed);
            }
            self.note_done(bytes);
            Ok(if is_saved { 0 } else { bytes })
        };
        self.backup.index(page)?.par_iter().map(send).sum()
    }
}
