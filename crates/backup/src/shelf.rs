//! The indexes and bundles that backups share. Nothing is given out unless it has its hash.
//!
//! A key that a `--keep` has condemned may go at any time, also after it has been written again. So a
//! backup that needs such an object writes it under a further key, and a reader takes any sound copy.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_store::backup::{Bundle, Item};
use ripplecast_trace::ChunkHash;

use crate::format::{Archive, BUNDLES, Hex, INDEXES, Index, Key, Name};
use crate::repository::{Flaw, Listing, Read, Stored};
use crate::{Repository, encode};

pub(crate) struct Shelf<'a> {
    pub repository: &'a Repository,
    /// Without the condemned.
    pub listing: Listing,
    condemned: BTreeSet<Key>,
    written: Mutex<BTreeSet<Key>>,
}

impl<'a> Shelf<'a> {
    pub fn list(repository: &'a Repository, condemned: BTreeSet<Key>) -> Result<Self, ApiError> {
        let mut listing = repository.list(BUNDLES)?;
        listing.append(&mut repository.list(INDEXES)?);
        listing.retain(|key, _| !condemned.contains(key));
        Ok(Self { repository, listing, condemned, written: Mutex::default() })
    }

    /// What is there now. Whatever was not written here keeps the size and time under which it was
    /// trusted, so that the next backup sees any change since.
    pub fn list_again(&self) -> Result<Self, ApiError> {
        let mut now = Self::list(self.repository, self.condemned.clone())?;
        let written = self.written.lock();
        for (key, stored) in now.listing.iter_mut().filter(|it| !written.contains(it.0)) {
            *stored = *self.listing.get(key).unwrap_or(stored);
        }
        Ok(now)
    }

    fn copies(&self, name: Name) -> impl Iterator<Item = (&Key, &Stored)> {
        let all = self.listing.range(Key::from(name)..).take_while(move |it| it.0.name == name);
        all.filter(|it| it.0.draft.is_none())
    }

    pub fn stored(&self, name: Name) -> Option<Stored> {
        self.copies(name).next().map(|it| *it.1)
    }

    /// Of an object that the backup which is being taken relies on.
    pub fn require(&self, name: Name) -> Result<Stored, ApiError> {
        self.stored(name).ok_or_else(|| {
            let place = self.repository;
            ApiError::conflict(format!("{name} has gone from {place} during this backup"))
                .cure("run it again")
        })
    }

    /// Changes with the size or the time of any of these objects.
    pub fn stamp(&self, names: &[Name]) -> Result<Hex, ApiError> {
        let facts = names.iter().map(|name| self.require(*name).map(|it| (it.bytes, it.modified)));
        Ok(Hex(ChunkHash::of(&encode(&facts.collect::<Result<Vec<_>, _>>()?))))
    }

    pub fn put(&self, name: Name, bytes: Bytes) -> Result<(), ApiError> {
        let mut keys = (0..).map(|copy| Key { name, copy, draft: None });
        let key = keys.find(|key| !self.condemned.contains(key)).expect("only some are condemned");
        self.written.lock().insert(key);
        self.repository.put(key, bytes)
    }

    fn read<T>(&self, name: Name, check: impl Fn(Bytes) -> Option<T>) -> Read<T> {
        let mut read = Err(Flaw::Missing);
        let written = self.written.lock().range(Key::from(name)..).next().copied();
        let written = written.filter(|key| key.name == name);
        for key in written.into_iter().chain(self.copies(name).map(|(key, _)| *key)) {
            read = self.repository.get(key)?.and_then(|it| check(it).ok_or(Flaw::Damaged));
            if read.is_ok() {
                break;
            }
        }
        Ok(read)
    }

    pub fn read_hashed(&self, name: Name, hash: ChunkHash) -> Read<Bytes> {
        self.read(name, |bytes| (ChunkHash::of(&bytes) == hash).then_some(bytes))
    }

    pub fn read_index(&self, hash: ChunkHash) -> Read<Index> {
        let bytes = self.read_hashed(Name::Index(hash), hash)?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).map_err(|_| Flaw::Damaged)))
    }

    pub fn read_bundle(&self, items: &[Item]) -> Read<Bundle> {
        let check = |bytes| Some(Bundle { items: items.to_vec(), bytes }).filter(Bundle::is_whole);
        self.read(Name::of_bundle(items), check)
    }

    /// Its members, still encoded.
    pub fn read_archive(&self, archive: &Archive) -> Read<Bytes> {
        self.read_hashed(archive.object(), archive.hash.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_reads_back_what_it_has_written_since_its_listing() {
        let folder = tempfile::tempdir().unwrap();
        let repository =
            Repository::open(folder.path().to_str().unwrap(), &crate::S3::from_env(), true)
                .unwrap();
        let shelf = Shelf::list(&repository, BTreeSet::new()).unwrap();
        let (bytes, hash) = (Bytes::from_static(b"runs"), ChunkHash::of(b"runs"));
        shelf.put(Name::Index(hash), bytes.clone()).unwrap();
        assert_eq!(shelf.read_hashed(Name::Index(hash), hash).unwrap().ok(), Some(bytes));
    }
}
