//! Finding a backup, and reading its objects. Nothing is given out unless it has its hash.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_api::ApiError;
use ripplecast_store::backup::{Bundle, Item};
use ripplecast_trace::ChunkHash;
use serde::Deserialize;

use crate::format::{Archive, BACKUPS, Index, Manifest, Name, Page, Summary, VERSION};
use crate::repository::Listing;
use crate::{Progress, Repository, with_transfers};

/// What is wrong with an object.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Flaw {
    Missing,
    Damaged,
}

/// The outer error says that the object could not be asked for.
pub(crate) type Read<T> = Result<Result<T, Flaw>, ApiError>;

impl Repository {
    fn read<T>(&self, name: Name, check: impl FnOnce(Bytes) -> Option<T>) -> Read<T> {
        Ok(self.get(name)?.ok_or(Flaw::Missing).and_then(|it| check(it).ok_or(Flaw::Damaged)))
    }

    pub(crate) fn read_hashed(&self, name: Name, hash: ChunkHash) -> Read<Bytes> {
        self.read(name, |bytes| (ChunkHash::of(&bytes) == hash).then_some(bytes))
    }

    pub(crate) fn read_index(&self, hash: ChunkHash) -> Read<Index> {
        let bytes = self.read_hashed(Name::Index(hash), hash)?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).map_err(|_| Flaw::Damaged)))
    }

    pub(crate) fn read_bundle(&self, items: &[Item]) -> Read<Bundle> {
        let check = |bytes| Some(Bundle { items: items.to_vec(), bytes }).filter(Bundle::is_whole);
        self.read(Name::of_bundle(items), check)
    }

    /// Its members, still encoded.
    pub(crate) fn read_archive(&self, archive: &Archive) -> Read<Bytes> {
        self.read_hashed(archive.object(), archive.hash.0)
    }

    pub(crate) fn read_manifest(&self, number: u64, hash: ChunkHash) -> Read<Manifest> {
        #[derive(Deserialize)]
        struct Heading {
            version: u32,
            release: String,
        }
        let bytes = self.read_hashed(Name::Manifest(number, hash), hash)?;
        if let Ok(bytes) = &bytes
            && let Ok(Heading { version, release }) = serde_json::from_slice(bytes)
            && version > VERSION
        {
            return Err(ApiError::invalid(format!(
                "release {release} made backup {number} at {self}"
            ))
            .cure("use that release, or a later one"));
        }
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).map_err(|_| Flaw::Damaged)))
    }
}

/// The finished backups, the latest first.
pub(crate) fn finished(backups: &Listing) -> impl Iterator<Item = (u64, ChunkHash)> {
    backups.keys().rev().filter_map(|name| match *name {
        Name::Manifest(number, hash) => Some((number, hash)),
        _ => None,
    })
}

fn refusal(
    repository: &Repository,
    number: u64,
    (name, flaw): (Name, Flaw),
    part: &str,
) -> ApiError {
    let (state, how) = match flaw {
        Flaw::Missing => ("incomplete", "is missing"),
        Flaw::Damaged => ("damaged", "does not have its hash"),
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
    repository: &'a Repository,
    /// The hash of its manifest.
    pub id: ChunkHash,
    pub(crate) manifest: Manifest,
    /// If this is the latest that was finished, a later one that was cut short or is still going.
    pub unfinished: Option<u64>,
}

impl<'a> Backup<'a> {
    /// The backup with this number or hash, or else the latest that was finished.
    pub fn find(repository: &'a Repository, wanted: Option<&str>) -> Result<Self, ApiError> {
        let backups = repository.list(BACKUPS)?;
        let is_wanted = |number: u64| wanted.is_none_or(|it| it.parse() == Ok(number));
        let last_begun =
            backups.keys().filter_map(|it| it.number()).filter(|it| is_wanted(*it)).max();
        let found = finished(&backups)
            .find(|(number, id)| is_wanted(*number) || wanted == Some(&id.to_string()));
        let Some((number, id)) = found else {
            let others = Vec::from_iter(finished(&backups).take(10).map(|it| it.0.to_string()));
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
        Ok(Self { unfinished, ..Self::open(repository, number, id)? })
    }

    pub(crate) fn open(
        repository: &'a Repository,
        number: u64,
        id: ChunkHash,
    ) -> Result<Self, ApiError> {
        let manifest = repository.read_manifest(number, id)?.map_err(|flaw| {
            refusal(repository, number, (Name::Manifest(number, id), flaw), "its manifest")
        })?;
        Ok(Self { repository, id, manifest, unfinished: None })
    }

    pub fn summary(&self) -> &Summary {
        &self.manifest.summary
    }

    fn sound<T>(&self, read: Read<T>, name: Name, part: &str) -> Result<T, ApiError> {
        read?.map_err(|flaw| refusal(self.repository, self.summary().backup, (name, flaw), part))
    }

    pub(crate) fn catalogue(&self) -> Result<Bytes, ApiError> {
        let (hash, name) = (self.manifest.catalogue.0, Name::Index(self.manifest.catalogue.0));
        self.sound(self.repository.read_hashed(name, hash), name, "its catalogue")
    }

    pub(crate) fn index(&self, page: &Page) -> Result<Index, ApiError> {
        let part = format!("an index of {}", page.name);
        self.sound(self.repository.read_index(page.index.0), Name::Index(page.index.0), &part)
    }

    pub(crate) fn bundle(&self, page: &Page, items: &[Item]) -> Result<Bundle, ApiError> {
        let part = format!("data of {}", page.name);
        self.sound(self.repository.read_bundle(items), Name::of_bundle(items), &part)
    }

    pub(crate) fn archive(&self, archive: &Archive) -> Result<Bytes, ApiError> {
        let part = format!("{} and {} others", archive.name, archive.owners().count() - 1);
        self.sound(self.repository.read_archive(archive), archive.object(), &part)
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
