//! The folder `backups`: the manifests, and the marks by which writers know of each other.
//!
//! Object stores have no locks. So each writer puts its mark first and then reads the register, and
//! of any two that overlap, at least one sees the other.

use std::collections::BTreeSet;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use ripplecast_api::ApiError;
use ripplecast_trace::ChunkHash;
use serde::Deserialize;

use crate::Repository;
use crate::format::{BACKUPS, Key, Manifest, Name, VERSION};
use crate::repository::{Flaw, Listing, Read};

pub(crate) struct Register<'a> {
    pub repository: &'a Repository,
    pub listing: Listing,
}

impl<'a> Register<'a> {
    /// One listing may miss both a mark and the manifest that replaces it, so two must agree.
    pub fn read(repository: &'a Repository) -> Result<Self, ApiError> {
        let list = || repository.list(BACKUPS).map(|listing| Self { repository, listing });
        let mut earlier = list()?;
        loop {
            let later = list()?;
            if later.names().eq(earlier.names()) {
                return Ok(later);
            }
            earlier = later;
        }
    }

    pub fn names(&self) -> impl DoubleEndedIterator<Item = Name> {
        self.listing.keys().filter(|key| key.draft.is_none()).map(|key| key.name)
    }

    pub fn has(&self, name: Name) -> bool {
        self.listing.contains_key(&name.into())
    }

    /// Of a name that it has.
    pub fn written_at(&self, name: Name) -> DateTime<Utc> {
        self.listing[&name.into()].modified
    }

    /// Of all backups that have begun.
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.names().filter_map(Name::number)
    }

    /// The finished backups, the latest first.
    pub fn finished(&self) -> impl Iterator<Item = (u64, ChunkHash)> {
        self.names().rev().filter_map(|name| match name {
            Name::Manifest(number, hash) => Some((number, hash)),
            _ => None,
        })
    }

    fn read_hashed(&self, name: Name, hash: ChunkHash) -> Read<Bytes> {
        let check = |it: Bytes| (ChunkHash::of(&it) == hash).then_some(it).ok_or(Flaw::Damaged);
        Ok(self.repository.get(name)?.and_then(check))
    }

    pub fn manifest(&self, number: u64, hash: ChunkHash) -> Read<Manifest> {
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
            let cause = format!("release {release} made backup {number} at {}", self.repository);
            return Err(ApiError::invalid(cause).cure("use that release, or a later one"));
        }
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).map_err(|_| Flaw::Damaged)))
    }

    /// Announces that the `--keep` of backup `number` may remove these keys, and gives the mark.
    pub fn condemn(&self, number: u64, keys: &[Key]) -> Result<Name, ApiError> {
        let text = String::from_iter(keys.iter().map(|key| format!("{key}\n")));
        let mark = Name::Freeing(number, ChunkHash::of(text.as_bytes()));
        self.repository.put(mark, text.into()).map(|()| mark)
    }

    /// The keys that may be removed at any moment.
    pub fn condemned(&self) -> Result<BTreeSet<Key>, ApiError> {
        let mut keys = BTreeSet::new();
        for name in self.names() {
            let Name::Freeing(_, hash) = name else { continue };
            match self.read_hashed(name, hash)? {
                Ok(text) => {
                    keys.extend(String::from_utf8_lossy(&text).lines().filter_map(Key::parse))
                }
                // Its removals are over.
                Err(_) if !Self::read(self.repository)?.has(name) => {}
                Err(_) => {
                    let cause = format!("{name} at {} is damaged", self.repository);
                    return Err(ApiError::invalid(cause)
                        .cure("remove it once no `ripplecast backup --keep` is running"));
                }
            }
        }
        Ok(keys)
    }
}
