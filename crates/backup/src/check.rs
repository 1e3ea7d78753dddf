//! Finding a backup, and reading its objects. Nothing is given out unless it has its hash.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_api::ApiError;
use ripplecast_store::backup::{Bundle, Item};
use ripplecast_trace::ChunkHash;

use crate::format::{Archive, Index, Manifest, Name, Page, Summary};
use crate::register::Register;
use crate::repository::{Flaw, Read};
use crate::shelf::Shelf;
use crate::{Progress, Repository, with_transfers};

pub(crate) fn refusal(
    repository: &Repository,
    number: u64,
    (name, flaw): (Name, Flaw),
    part: &str,
) -> ApiError {
    let (state, how) = match flaw {
        Flaw::Missing => ("incomplete", "is missing"),
        Flaw::Damaged => ("damaged", "does not have its hash"),
        Flaw::Unreadable => ("damaged", "gives an I/O error"),
    };
    ApiError::invalid(format!(
        "backup {number} at {repository} is {state}: {name}, which holds {part}, {how}"
    ))
    .cure(format!(
        "if the cluster still runs, `ripplecast backup {repository} --verify` copies it again; \
         otherwise bring that object back, or choose an earlier backup with `--backup NUMBER`"
    ))
}

/// A backup that was finished.
pub struct Backup<'a> {
    shelf: Arc<Shelf<'a>>,
    /// The hash of its manifest.
    pub id: ChunkHash,
    pub(crate) manifest: Manifest,
    /// If this is the latest that was finished, a later one that was cut short or is still going.
    pub unfinished: Option<u64>,
}

impl<'a> Backup<'a> {
    /// The backup with this number or hash, or else the latest that was finished.
    pub fn find(repository: &'a Repository, wanted: Option<&str>) -> Result<Self, ApiError> {
        let backups = Register::read(repository)?;
        let is_wanted = |number: u64| wanted.is_none_or(|it| it.parse() == Ok(number));
        let last_begun = backups.numbers().filter(|it| is_wanted(*it)).max();
        let found = backups
            .finished()
            .find(|(number, id)| is_wanted(*number) || wanted == Some(&id.to_string()));
        let Some((number, id)) = found else {
            let others = Vec::from_iter(backups.finished().take(10).map(|it| it.0.to_string()));
            let cause = match (last_begun, wanted) {
                (Some(number), _) => format!(
                    "backup {number} at {repository} has no manifest: it was cut short, or is still going"
                ),
                (None, Some(wanted)) => format!("there is no backup {wanted} at {repository}"),
                (None, None) => format!("there is no backup at {repository}"),
            };
            return Err(ApiError::not_found(cause).cure(match others.is_empty() {
                true => {
                    format!("check the URL; `ripplecast backup {repository}` makes or resumes one")
                }
                false => format!("the latest that were finished are {}", others.join(", ")),
            }));
        };
        let unfinished = last_begun.filter(|it| *it > number);
        let manifest = backups.manifest(number, id)?.map_err(|flaw| {
            refusal(repository, number, (Name::Manifest(number, id), flaw), "its manifest")
        })?;
        let shelf = Arc::new(Shelf::list(repository, Default::default())?);
        Ok(Self { unfinished, ..Self::on(shelf, id, manifest) })
    }

    pub(crate) fn on(shelf: Arc<Shelf<'a>>, id: ChunkHash, manifest: Manifest) -> Self {
        Self { shelf, id, manifest, unfinished: None }
    }

    pub(crate) fn repository(&self) -> &Repository {
        self.shelf.repository
    }

    pub fn summary(&self) -> &Summary {
        &self.manifest.summary
    }

    fn sound<T>(&self, read: Read<T>, name: Name, part: &str) -> Result<T, ApiError> {
        read?.map_err(|flaw| refusal(self.repository(), self.summary().backup, (name, flaw), part))
    }

    /// The owners in its catalogue that were deleted while it was taken.
    pub fn deleted(&self) -> &[String] {
        &self.manifest.deleted
    }

    pub fn catalogue(&self) -> Result<Bytes, ApiError> {
        let (hash, name) = (self.manifest.catalogue.0, Name::Index(self.manifest.catalogue.0));
        self.sound(self.shelf.read_hashed(name, hash), name, "its catalogue")
    }

    pub(crate) fn index(&self, page: &Page) -> Result<Index, ApiError> {
        let part = format!("an index of {}", page.name);
        self.sound(self.shelf.read_index(page.index.0), Name::Index(page.index.0), &part)
    }

    pub(crate) fn bundle(&self, page: &Page, items: &[Item]) -> Result<Bundle, ApiError> {
        let part = format!("data of {}", page.name);
        self.sound(self.shelf.read_bundle(items), Name::of_bundle(items), &part)
    }

    pub(crate) fn archive(&self, archive: &Archive) -> Result<Bytes, ApiError> {
        let part = format!("{} and {} others", archive.name, archive.owners().count() - 1);
        self.sound(self.shelf.read_archive(archive), archive.object(), &part)
    }

    /// Reads all of it, and checks every hash.
    pub fn check(&self, progress: Progress<'_>) -> Result<(), ApiError> {
        self.catalogue()?;
        let done_bytes = AtomicU64::new(0);
        let note_done = |bytes| {
            let done_bytes = done_bytes.fetch_add(bytes, Relaxed) + bytes;
            progress("checking the backup", done_bytes, self.summary().bytes);
        };
        let check_page = |page| {
            let check = |items: &Vec<_>| {
                self.bundle(page, items).map(|it| note_done(it.bytes.len() as u64))
            };
            self.index(page)?.par_iter().try_for_each(check)
        };
        let check_archive = |archive| self.archive(archive).map(|_| note_done(archive.bytes));
        with_transfers(|| {
            self.manifest.archives.par_iter().try_for_each(check_archive)?;
            self.manifest.pages.par_iter().try_for_each(check_page)
        })
    }
}
