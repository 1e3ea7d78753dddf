//! Copies small traces and runs by the hundred, so that a million of them take ten thousand objects.
//!
//! An archive is kept for as long as all its owners are unchanged. Otherwise those that are left go
//! into a new one, so nothing that was deleted stays in later backups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use rayon::prelude::*;
use ripplecast_api::ApiError;
use ripplecast_api::backup::Holding;
use ripplecast_store::backup::SMALL_OWNERS;
use ripplecast_trace::ChunkHash;

use crate::format::{Archive, Hex, Members};
use crate::take::{Copier, PATIENCE};
use crate::{decode, encode};

/// Fewer are copied page by page.
const LEAST_OWNERS: usize = 32;

/// None unless it has one page, which no longer changes.
fn only_mark(holding: &Holding) -> Option<[u8; 16]> {
    <[_; 1]>::try_from(&holding.pages[..]).ok()?[0]
}

pub(crate) struct Archiver<'a> {
    copier: &'a Copier<'a>,
    holdings: &'a [Holding],
    by_owner: BTreeMap<&'a str, &'a Holding>,
}

impl<'a> Archiver<'a> {
    pub fn new(copier: &'a Copier<'a>, holdings: &'a [Holding]) -> Self {
        Self { copier, holdings, by_owner: holdings.iter().map(|it| (&*it.owner, it)).collect() }
    }

    /// Gives the archives, and the holdings that are in none.
    pub fn copy(&self, earlier: &[Archive]) -> Result<(Vec<Archive>, Vec<&'a Holding>), ApiError> {
        let kept = earlier.par_iter().filter_map(|archive| self.keep(archive).transpose());
        let mut archives = kept.collect::<Result<Vec<_>, _>>()?;
        let mut new = self.outside(&archives);
        new.retain(|it| {
            only_mark(it).is_some() && !self.copier.earlier.contains_key(&(&*it.owner, 0))
        });
        let batches = new.par_chunks(SMALL_OWNERS).filter(|batch| batch.len() >= LEAST_OWNERS);
        let made = batches.filter_map(|batch| self.fetch(batch).transpose());
        archives.extend(made.collect::<Result<Vec<_>, _>>()?);
        let rest = self.outside(&archives);
        Ok((archives, rest))
    }

    fn outside(&self, archives: &[Archive]) -> Vec<&'a Holding> {
        let inside = BTreeSet::from_iter(archives.iter().flat_map(Archive::owners));
        self.holdings.iter().filter(|it| !inside.contains(&*it.owner)).collect()
    }

    fn mark<'o>(&self, owners: impl Iterator<Item = &'o str>) -> Option<Hex> {
        let marks = owners.map(|owner| only_mark(self.by_owner.get(owner)?));
        Some(Hex(ChunkHash::of(marks.collect::<Option<Vec<_>>>()?.as_flattened())))
    }

    /// An archive of the previous backup, if it is still right and sound.
    fn keep(&self, archive: &Archive) -> Result<Option<Archive>, ApiError> {
        let Copier { shelf, mended_objects, .. } = self.copier;
        if self.mark(archive.owners()) != Some(archive.mark) {
            return Ok(None);
        }
        let is_untouched = self.copier.is_untouched(&[archive.object()], archive.stamp);
        if !is_untouched && shelf.read_archive(archive)?.is_err() {
            mended_objects.fetch_add(1, Relaxed);
            return Ok(None);
        }
        self.copier.note_done(archive.owners().count() as u64);
        Ok(Some(archive.clone()))
    }

    /// Archives those of a batch that turn out to be small.
    fn fetch(&self, batch: &[&Holding]) -> Result<Option<Archive>, ApiError> {
        let owners = encode(&Vec::from_iter(batch.iter().map(|it| &it.owner)));
        let reply =
            self.copier.client.with_patience(PATIENCE).post_bytes("/v1/backup/archive", owners);
        let mut members: Members =
            decode(&reply.map_err(|error| crate::take::not_copied(batch[0], error))?)?;
        members.retain(|(owner, bundle)| {
            batch.iter().any(|it| it.owner == *owner) && bundle.is_whole()
        });
        let archive = self.store(&members)?;
        for (owner, bundle) in &members {
            self.copier.note_copied(owner, bundle.bytes.len() as u64);
        }
        self.copier.note_done(members.len() as u64);
        Ok(archive)
    }

    fn store(&self, members: &Members) -> Result<Option<Archive>, ApiError> {
        let Some((first, _)) = members.first() else { return Ok(None) };
        let (bytes, owners) = (encode(members), Vec::from_iter(members.iter().map(|it| &*it.0)));
        let items = members.iter().flat_map(|(_, bundle)| &bundle.items);
        let archive = Archive {
            owners: owners.join(","),
            name: self.by_owner[&**first].name.clone(),
            mark: self.mark(owners.into_iter()).expect("only owners with one mark are archived"),
            hash: Hex(ChunkHash::of(&bytes)),
            object_bytes: bytes.len() as u64,
            chunks: items.filter(|item| item.is_chunk()).count() as u64,
            bytes: members.iter().map(|(_, bundle)| bundle.bytes.len() as u64).sum(),
            stamp: None,
        };
        self.copier.shelf.put(archive.object(), bytes).map(|()| Some(archive))
    }

    /// The same archive without the owners that have been deleted since it was made.
    pub fn retain(
        &self,
        archive: Archive,
        is_left: impl Fn(&str) -> bool,
    ) -> Result<Option<Archive>, ApiError> {
        if archive.owners().all(&is_left) {
            return Ok(Some(archive));
        }
        let mut members: Members =
            decode(&self.copier.shelf.read_archive(&archive)?.map_err(|_| {
                ApiError::invalid(format!("{} is missing or damaged", archive.object()))
                    .cure("run the backup again with --verify")
            })?)?;
        members.retain(|(owner, _)| is_left(owner));
        self.store(&members)
    }
}
