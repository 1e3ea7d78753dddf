//! Which cluster may add to the backups at a URL, and so remove the earlier ones.
//!
//! It must have given out the ids of the latest backup, which its servers check. But uploads, pins and
//! labels take no id. So it must also be that backup's cluster, or have been restored from that
//! backup, or have been recovered or copied from that cluster with all of those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chrono::{DateTime, Utc};
use ripplecast_api::backup::{BackupPlan, another_cluster};
use ripplecast_api::{ApiError, Client};
use ripplecast_control::{Catalogue, SKIPPED, Trace};
use ripplecast_store::Owner;
use ripplecast_trace::ChunkHash;

use crate::check::refusal;
use crate::format::{Hex, Manifest, Name};
use crate::register::Register;
use crate::repository::Flaw;
use crate::shelf::Shelf;
use crate::{Backup, Repository, list_page};

/// The latest backup whose manifest is sound.
pub(crate) struct Previous {
    pub manifest: Manifest,
    pub ended_at: DateTime<Utc>,
    id: ChunkHash,
}

impl Previous {
    pub fn of(register: &Register<'_>) -> Result<Option<Self>, ApiError> {
        let repository = register.repository;
        for (number, id) in register.finished() {
            let name = Name::Manifest(number, id);
            match register.manifest(number, id)? {
                Ok(manifest) => {
                    return Ok(Some(Self { manifest, ended_at: register.written_at(name), id }));
                }
                Err(Flaw::Missing) if Register::read(repository)?.has(name) => {
                    return Err(refusal(repository, number, (name, Flaw::Missing), "its manifest"));
                }
                Err(_) => {}
            }
        }
        Ok(None)
    }

    pub fn check_heir(
        &self,
        client: &Client,
        repository: &Repository,
        plan: &BackupPlan,
    ) -> Result<(), ApiError> {
        let (cluster, source) = (self.manifest.cluster(), plan.restored_from);
        let has_same_source = self.manifest.restored_from == source.map(Hex);
        if is_of_same(&self.manifest, plan) || source == Some(self.id) {
            return Ok(());
        }
        if !has_same_source && !cluster.is_empty() {
            return Err(another_cluster());
        }
        let shelf = Arc::new(Shelf::list(repository, BTreeSet::new())?);
        let backup = Backup::on(shelf, self.id, self.manifest.clone());
        if !self.chunks_are_in(client, &backup, plan)? {
            return Err(another_cluster());
        }
        let then = Catalogue::of_backup(&backup.catalogue()?, &[])?;
        let now = Catalogue::of_backup(&plan.catalogue, &[])?;
        let mut kept = then.traces.values().filter_map(|it| Some((it, now.traces.get(&it.id)?)));
        kept.try_for_each(|(then, now)| check_keeps(then, now))
    }

    /// The backups from which the cluster that continues this one may have been restored.
    pub fn sources(&self) -> impl Iterator<Item = ChunkHash> {
        [self.id].into_iter().chain(self.manifest.restored_from.map(|Hex(hash)| hash))
    }

    /// Whether the cluster has each of its chunks, unless it has deleted their trace or had lost them by then.
    fn chunks_are_in(
        &self,
        client: &Client,
        backup: &Backup<'_>,
        plan: &BackupPlan,
    ) -> Result<bool, ApiError> {
        let held = BTreeMap::from_iter(plan.holdings.iter().map(|it| (&*it.owner, it)));
        // Only sealed traces are archived.
        let is_open = |owner| held.get(owner).is_some_and(|it| it.pages.contains(&None));
        if self.manifest.archives.iter().flat_map(|it| it.owners()).any(is_open) {
            return Ok(false);
        }
        for page in self.manifest.pages.iter().filter(|page| page.owner.starts_with("trace")) {
            let Some(holding) = held.get(&*page.owner) else { continue };
            let mark = holding.pages.get(page.number as usize).copied().flatten();
            if mark.is_some() && mark == page.mark.map(|Hex(hash)| hash.0) {
                continue;
            }
            let listed = list_page(client, &page.owner, page.number);
            let listed = listed.map_err(|error| crate::take::not_copied(holding, error))?;
            let (listed, index) = (BTreeSet::from_iter(listed), backup.index(page)?);
            let mut held = index.iter().skip(page.lost_bundles).flatten();
            if held.any(|item| item.is_chunk() && !listed.contains(item)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Manifests of release 0.5.0 name no cluster. But every recovery, restore and copy skips runs.
pub(crate) fn is_of_same(manifest: &Manifest, plan: &BackupPlan) -> bool {
    let then = last_run(&manifest.history);
    let has_only_restarted = || {
        Catalogue::of_backup(&plan.catalogue, &[])
            .is_ok_and(|now| !now.has_skipped_runs_since(then))
    };
    [&*plan.cluster, ""].contains(&manifest.cluster())
        && (last_run(&plan.history) < then + SKIPPED || has_only_restarted())
}

fn last_run(history: &str) -> u64 {
    let id = history.split(',').find_map(|owner| owner.strip_prefix("run-")?.parse().ok());
    id.map_or(0, |id| Owner::Run(id).number())
}

/// A trace that was unpinned since looks like one from before its pin, so the cure serves both.
fn check_keeps(then: &Trace, now: &Trace) -> Result<(), ApiError> {
    let (what, cure) = if then.pinned && !now.pinned {
        ("the pin", "pin it until one backup is made, or back up to another URL")
    } else if now.provenance.merged(&then.provenance) != now.provenance {
        ("labels", "back up to another URL")
    } else {
        return Ok(());
    };
    Err(ApiError::conflict(format!(
        "the backups there may be of a later state than this one, which lacks {what} of the trace {:?}",
        now.name
    ))
    .cure(cure))
}
