//! Removing old backups, and then the objects that no other needs.
//!
//! A backup that is still going relies on objects that no manifest names yet, and object stores have no
//! locks. So no object is removed while another backup's mark is recent. An older mark is removed
//! first, and a backup that finds its own gone takes its manifest back.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use chrono::TimeDelta;
use rayon::prelude::*;
use ripplecast_api::{ApiError, ErrorKind};
use ripplecast_trace::ChunkHash;
use serde::Serialize;

use crate::check::finished;
use crate::format::{Archive, BACKUPS, BUNDLES, INDEXES, Index, Name};
use crate::{Backup, Repository, encode, with_transfers};

/// A backup that began this long before the latest ended is taken to have been cut short.
const ABANDONED_AFTER: TimeDelta = TimeDelta::days(1);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Pruned {
    pub removed_backups: u64,
    pub freed_bytes: u64,
    /// A backup that may still be going. While there is one, no space is freed.
    pub waits_for_backup: Option<u64>,
}

/// Keeps the latest `keep` backups.
pub fn prune(repository: &Repository, keep: NonZeroUsize) -> Result<Pruned, ApiError> {
    // Before the marks, so that whoever wrote one of these has a mark or a manifest by then.
    let mut objects = repository.list(BUNDLES)?;
    objects.append(&mut repository.list(INDEXES)?);
    let (backups, mut pruned) = (repository.list(BACKUPS)?, Pruned::default());
    for (number, hash) in finished(&backups).skip(keep.get()) {
        repository.remove(Name::Manifest(number, hash))?;
        pruned.removed_backups += 1;
    }
    let latest = backups.values().map(|it| it.modified).max().unwrap_or_default();
    for (&name, mark) in backups.iter().filter(|it| matches!(it.0, Name::Begun(..))) {
        if latest - mark.modified < ABANDONED_AFTER {
            return Ok(Pruned { waits_for_backup: name.number(), ..pruned });
        }
        repository.remove(name)?;
    }
    with_transfers(|| {
        // What a damaged backup needs is not known, and no later one mends its manifest.
        let needed = needed(repository).map_err(|error| match error.kind {
            ErrorKind::Invalid => {
                error.cure("no space is freed until --keep has removed that backup")
            }
            _ => error,
        })?;
        objects.retain(|name, _| !needed.contains(name));
        objects.par_iter().try_for_each(|(name, _)| repository.remove(*name))
    })?;
    Ok(Pruned { freed_bytes: objects.values().map(|it| it.bytes).sum(), ..pruned })
}

fn needed(repository: &Repository) -> Result<BTreeSet<Name>, ApiError> {
    // A backup that begins now may write this one again, for any page that is empty.
    let mut needed = BTreeSet::from([Name::Index(ChunkHash::of(&encode(&Index::new())))]);
    for (number, hash) in finished(&repository.list(BACKUPS)?) {
        let backup = Backup::open(repository, number, hash)?;
        needed.insert(Name::Index(backup.manifest.catalogue.0));
        needed.extend(backup.manifest.archives.iter().map(Archive::object));
        let mut pages = Vec::from_iter(&backup.manifest.pages);
        pages.retain(|page| needed.insert(Name::Index(page.index.0)));
        let bundles = pages.into_par_iter().map(|page| {
            Ok(Vec::from_iter(backup.index(page)?.iter().map(|items| Name::of_bundle(items))))
        });
        needed.extend(bundles.collect::<Result<Vec<_>, ApiError>>()?.into_iter().flatten());
    }
    Ok(needed)
}
