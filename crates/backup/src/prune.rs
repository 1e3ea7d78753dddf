//! Removing old backups, and then the objects that no other needs.
//!
//! The keys that are to go are first *condemned* in a mark, and are removed only if the register then
//! shows no backup that is going or new. A backup that begins later reads the mark, and avoids them.
//! Only its writer takes that mark away, since nobody else can know that its removals are over.
//!
//! The mark of a backup is removed after a day. If that one was still going, it finds that out and
//! fails, so a wrong clock loses nothing.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;

use chrono::TimeDelta;
use ripplecast_api::ApiError;
use serde::Serialize;

use crate::check::refusal;
use crate::format::{Key, Name};
use crate::register::Register;
use crate::shelf::Shelf;
use crate::survey::{Survey, Verdict};
use crate::{Repository, Taken, with_transfers};

/// A backup that began this long before the latest ended is taken to have been cut short.
const ABANDONED_AFTER: TimeDelta = TimeDelta::days(1);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Pruned {
    pub removed_backups: u64,
    pub freed_bytes: u64,
    /// A backup that may still be going. While there is one, no space is freed.
    pub waits_for_backup: Option<u64>,
    /// They stay for now, and do not count among those that are kept.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub damaged_backups: Vec<u64>,
}

/// Keeps the backup that was just `taken`, any later one, and earlier ones until `keep` are sound.
pub fn prune(
    repository: &Repository,
    taken: &Taken,
    keep: NonZeroUsize,
) -> Result<Pruned, ApiError> {
    let (number, own) = (taken.summary.backup, Name::Manifest(taken.summary.backup, taken.id));
    let flawed = |flaw| refusal(repository, number, (own, flaw), "its manifest");
    with_transfers(|| {
        loop {
            let register = Register::read(repository)?;
            if !register.has(own) {
                // The `--keep` of a later one has done the work.
                let is_superseded = register.finished().any(|it| it.0 > number);
                let missing = || flawed(crate::repository::Flaw::Missing);
                return is_superseded.then(Pruned::default).ok_or_else(missing);
            }
            let shelf = Arc::new(Shelf::list(repository, BTreeSet::new())?);
            let manifest = register.manifest(number, taken.id)?.map_err(flawed);
            let verdict =
                manifest.and_then(|it| Survey::new(&register, shelf.clone()).judge(&it, keep));
            // Otherwise another `--keep` may have removed what seemed to be missing.
            let now = Register::read(repository)?;
            if register.finished().all(|(number, id)| now.has(Name::Manifest(number, id))) {
                return carry_out(&register, &shelf, taken, verdict?);
            }
        }
    })
}

fn carry_out(
    register: &Register<'_>,
    shelf: &Shelf<'_>,
    taken: &Taken,
    Verdict { old_manifests, needed, doubt, damaged }: Verdict,
) -> Result<Pruned, ApiError> {
    let (repository, number) = (register.repository, taken.summary.backup);
    let old = old_manifests.iter().map(|name| Key::from(*name));
    repository.remove_all(&Vec::from_iter(old.chain(remains(register, taken))))?;
    doubt.map_or(Ok(()), Err)?;
    let mut pruned = Pruned {
        removed_backups: old_manifests.len() as u64,
        damaged_backups: damaged,
        ..Pruned::default()
    };
    let unknown_backup = |now: &Register<'_>| {
        now.names().find_map(|name| match name {
            Name::Manifest(..) if register.has(name) && !old_manifests.contains(&name) => None,
            Name::Begun(number, _) | Name::Manifest(number, _) => Some(number),
            _ => None,
        })
    };
    let unused = Vec::from_iter(
        shelf.listing.keys().copied().filter(|it| it.draft.is_some() || !needed.contains(&it.name)),
    );
    pruned.waits_for_backup = unknown_backup(&Register::read(repository)?);
    if unused.is_empty() || pruned.waits_for_backup.is_some() {
        return Ok(pruned);
    }
    let mark = register.condemn(number, &unused)?;
    let now = Register::read(repository).inspect_err(|_| _ = repository.remove(mark))?;
    if !now.has(mark) {
        return Err(ApiError::internal(format!(
            "{repository} does not list {mark}, which was just written"
        ))
        .cure("run the command again"));
    }
    pruned.waits_for_backup = unknown_backup(&now);
    if pruned.waits_for_backup.is_some() {
        return repository.remove(mark).map(|()| pruned);
    }
    let freed = repository.remove_all(&unused);
    if !repository.may_remove_late() {
        repository.remove(mark)?;
    }
    pruned.freed_bytes = unused.iter().map(|key| shelf.listing[key].bytes).sum();
    freed.map(|()| pruned)
}

/// What failed and killed commands have left in the register.
fn remains(register: &Register<'_>, taken: &Taken) -> Vec<Key> {
    let own = taken.summary.backup;
    let now = register.written_at(Name::Manifest(own, taken.id));
    let left = register.listing.iter().filter(|(key, stored)| match (key.name, key.draft) {
        (Name::Begun(..), _) | (_, Some(_)) => (now - stored.modified).abs() >= ABANDONED_AFTER,
        (Name::Failed(number, _), _) => number < own,
        _ => false,
    });
    left.map(|it| *it.0).collect()
}
