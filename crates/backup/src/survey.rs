//! Choosing the backups that `--keep` removes, and finding the objects that the others need.
//!
//! A backup counts among those to keep only if it is sound. Its manifest and indexes are read, and so
//! is each bundle, unless all that would be removed have it too: then its decay spoils them as well.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_api::{ApiError, ErrorKind};
use ripplecast_store::backup::Item;
use ripplecast_trace::ChunkHash;

use crate::Backup;
use crate::check::refusal;
use crate::format::{Manifest, Name, Page};
use crate::register::Register;
use crate::repository::Flaw;
use crate::shelf::Shelf;

#[derive(Default)]
pub(crate) struct Verdict {
    pub old_manifests: Vec<Name>,
    pub needed: BTreeSet<Name>,
    /// Why a backup that stays may need more than that.
    pub doubt: Option<ApiError>,
    /// Those that stay, and do not count.
    pub damaged: Vec<u64>,
}

pub(crate) struct Survey<'a> {
    register: &'a Register<'a>,
    shelf: Arc<Shelf<'a>>,
    /// The bundles of each index that has been read.
    indexes: Mutex<BTreeMap<ChunkHash, Vec<Name>>>,
    /// The objects that need not be read.
    settled: Mutex<BTreeSet<Name>>,
}

/// The inner error is a flaw of a backup, and the outer one a call that failed.
fn flawed<T>(read: Result<T, ApiError>) -> Result<Result<T, ApiError>, ApiError> {
    match read {
        Err(error) if error.kind != ErrorKind::Invalid => Err(error),
        read => Ok(read),
    }
}

impl<'a> Survey<'a> {
    /// The shelf must have been listed after the register.
    pub fn new(register: &'a Register<'a>, shelf: Arc<Shelf<'a>>) -> Self {
        Self { register, shelf, indexes: Mutex::default(), settled: Mutex::default() }
    }

    /// Keeps `keep` sound backups up to the `own` one. Later ones stay too, and so do those of any
    /// cluster from which this one has not taken the URL over.
    pub fn judge(&self, own: &Manifest, keep: NonZeroUsize) -> Result<Verdict, ApiError> {
        let earlier = self.register.finished().filter(|it| it.0 <= own.summary.backup);
        let shared = self.shared_by(earlier.skip(keep.get()))?;
        let may_remove = shared.is_some();
        *self.settled.lock() = shared.unwrap_or_default();
        let (mut verdict, mut sound) = (Verdict::default(), BTreeSet::new());
        for (number, id) in self.register.finished() {
            // Release 0.5.0 could give two backups one number.
            let is_old = sound.len() == keep.get() && !sound.contains(&number);
            let name = Name::Manifest(number, id);
            let backup = match self.register.manifest(number, id)? {
                Ok(manifest) => Backup::on(self.shelf.clone(), id, manifest),
                Err(Flaw::Damaged) if is_old => {
                    verdict.old_manifests.push(name);
                    continue;
                }
                Err(flaw) => {
                    let error =
                        refusal(self.shelf.repository, number, (name, flaw), "its manifest");
                    verdict.doubt = Some(match flaw {
                        Flaw::Damaged => until_removed(error),
                        _ => error.cure("no space is freed until it can be read, or you remove it"),
                    });
                    continue;
                }
            };
            let is_ours = own.lineage.iter().any(|it| it == backup.manifest.cluster());
            if is_old && is_ours {
                verdict.old_manifests.push(name);
                continue;
            }
            match flawed(self.objects(&backup))? {
                Ok(mut objects) => verdict.needed.append(&mut objects),
                Err(error) => {
                    verdict.doubt = Some(until_removed(error));
                    continue;
                }
            }
            if may_remove && is_ours && number <= own.summary.backup {
                match flawed(self.read_back(&backup))? {
                    Ok(()) => _ = sound.insert(number),
                    Err(error) if number == own.summary.backup => return Err(error),
                    Err(_) => verdict.damaged.push(number),
                }
            }
        }
        Ok(verdict)
    }

    /// The objects that each of these backups is known to have. None if there are no backups.
    fn shared_by(
        &self,
        backups: impl Iterator<Item = (u64, ChunkHash)>,
    ) -> Result<Option<BTreeSet<Name>>, ApiError> {
        let mut shared = None::<BTreeSet<Name>>;
        for (number, id) in backups {
            let mut objects = BTreeSet::new();
            if let Ok(manifest) = self.register.manifest(number, id)? {
                let backup = Backup::on(self.shelf.clone(), id, manifest);
                objects.extend(flawed(self.objects(&backup))?.into_iter().flatten());
            }
            objects.retain(|name| shared.as_ref().is_none_or(|it| it.contains(name)));
            shared = Some(objects);
        }
        Ok(shared)
    }

    fn bundles(&self, backup: &Backup<'_>, page: &Page) -> Result<Vec<Name>, ApiError> {
        if let Some(names) = self.indexes.lock().get(&page.index.0) {
            return Ok(names.clone());
        }
        let names = crate::format::bundles_of(&backup.index(page)?);
        self.indexes.lock().insert(page.index.0, names.clone());
        Ok(names)
    }

    fn objects(&self, backup: &Backup<'_>) -> Result<BTreeSet<Name>, ApiError> {
        let Manifest { catalogue, pages, archives, .. } = &backup.manifest;
        let bundles = pages.par_iter().map(|page| self.bundles(backup, page));
        let bundles = bundles.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        let indexes = pages.iter().map(|page| &page.index).chain([catalogue]);
        let indexes = indexes.map(|hash| Name::Index(hash.0));
        Ok(bundles.chain(indexes).chain(archives.iter().map(|it| it.object())).collect())
    }

    fn read_back(&self, backup: &Backup<'_>) -> Result<(), ApiError> {
        backup.catalogue()?;
        let is_settled = |name: &Name| self.settled.lock().contains(name);
        let settle = |name, read: &dyn Fn() -> Result<(), ApiError>| match is_settled(&name) {
            true => Ok(()),
            false => read().map(|()| _ = self.settled.lock().insert(name)),
        };
        let archives = backup.manifest.archives.par_iter();
        archives.try_for_each(|it| settle(it.object(), &|| backup.archive(it).map(drop)))?;
        backup.manifest.pages.par_iter().try_for_each(|page| {
            if self.bundles(backup, page)?.iter().all(is_settled) {
                return Ok(());
            }
            backup.index(page)?.par_iter().try_for_each(|items: &Vec<Item>| {
                settle(Name::of_bundle(items), &|| backup.bundle(page, items).map(drop))
            })
        })
    }
}

/// What a damaged backup needs is not known, and no later one mends its manifest.
fn until_removed(error: ApiError) -> ApiError {
    error.cure("no space is freed until --keep has removed that backup")
}
