//! Checking that a backup has all that its catalogue leads to. Hashes show only that it has what it lists.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_api::ApiError;
use ripplecast_api::backup::Holding;
use ripplecast_store::backup::{Bundle, Item, Need};
use ripplecast_trace::ChunkHash;

use crate::format::{Archive, Members, Page};
use crate::{Backup, decode, with_transfers};

/// Each with what users know its trace or run by.
type Needs<'a> = Vec<(&'a str, Need)>;

impl Backup<'_> {
    /// Fails unless it has each page of these holdings, each of these blobs, and all that they lead to.
    pub fn check_has(
        &self,
        holdings: &[Holding],
        needs: &[(String, Need)],
    ) -> Result<(), ApiError> {
        let mut pages = BTreeMap::<&str, usize>::new();
        let archived = self.manifest.archives.iter().flat_map(Archive::owners);
        for owner in self.manifest.pages.iter().map(|page| &*page.owner).chain(archived) {
            *pages.entry(owner).or_default() += 1;
        }
        let is_short = |it: &&Holding| pages.get(&*it.owner).unwrap_or(&0) < &it.pages.len();
        if let Some(holding) = holdings.iter().find(is_short) {
            return Err(self.lacks(&holding.name));
        }
        let mut needs = Needs::from_iter(needs.iter().map(|(name, need)| (&**name, *need)));
        while !needs.is_empty() {
            needs = with_transfers(|| self.follow(needs))?;
        }
        Ok(())
    }

    fn lacks(&self, name: &str) -> ApiError {
        let (number, repository) = (self.summary().backup, self.repository());
        ApiError::invalid(format!(
            "backup {number} at {repository} is incomplete: it lacks data of {name}"
        ))
        .cure("if the cluster still runs, back it up to another URL")
    }

    /// Finds each, and gives those that they refer to.
    fn follow<'a>(&self, needs: Needs<'a>) -> Result<Needs<'a>, ApiError> {
        let mut by_owner = BTreeMap::<String, Needs<'a>>::new();
        for need in needs {
            by_owner.entry(need.1.blob.owner.name_in_backups()).or_default().push(need);
        }
        let (unfound, further) = (Mutex::new(by_owner), Mutex::new(Needs::new()));
        let is_wanted = |owner: &str| unfound.lock().contains_key(owner);
        let search = |owner: &str, records: Records<'_>| {
            let needs = unfound.lock().remove(owner);
            for (name, need) in needs.into_iter().flatten() {
                let next = records.follow(need)?.ok_or_else(|| self.lacks(name))?;
                further.lock().extend(next.into_iter().map(|need| (name, need)));
            }
            Ok::<_, ApiError>(())
        };
        let search_page = |page: &Page| {
            let index = self.index(page)?;
            search(&page.owner, Records::new(&index, &|items| self.bundle(page, items)))
        };
        let search_archive = |archive| {
            decode::<Members>(&self.archive(archive)?)?.iter().try_for_each(|(owner, bundle)| {
                let index = std::slice::from_ref(&bundle.items);
                search(owner, Records::new(index, &|_| Ok(bundle.clone())))
            })
        };
        let (pages, archives) = (self.manifest.pages.par_iter(), self.manifest.archives.par_iter());
        pages
            .filter(|page| page.number == 0 && is_wanted(&page.owner))
            .try_for_each(search_page)?;
        archives.filter(|it| it.owners().any(is_wanted)).try_for_each(search_archive)?;
        match unfound.into_inner().into_values().flatten().next() {
            Some((name, _)) => Err(self.lacks(name)),
            None => Ok(further.into_inner()),
        }
    }
}

type ReadBundle<'a> = &'a dyn Fn(&[Item]) -> Result<Bundle, ApiError>;

/// The records of one owner's blobs.
struct Records<'a> {
    /// Each with the list of its bundle, and its place in that.
    places: BTreeMap<ChunkHash, (&'a [Item], usize)>,
    read: ReadBundle<'a>,
}

impl<'a> Records<'a> {
    fn new(index: &'a [Vec<Item>], read: ReadBundle<'a>) -> Self {
        let places = index.iter().flat_map(|items| {
            let place = |(at, item): (usize, &Item)| Some((item.blob_hash()?, (&items[..], at)));
            items.iter().enumerate().filter_map(place)
        });
        Self { places: places.collect(), read }
    }

    fn get(&self, hash: &ChunkHash) -> Result<Bytes, ApiError> {
        let (items, at) = self.places[hash];
        let [start, end] = [at, at + 1].map(|end| Item::size_bytes(&items[..end]) as usize);
        Ok((self.read)(items)?.bytes.slice(start..end))
    }

    /// None if any of the blob is missing.
    fn follow(&self, Need { blob, refers_to }: Need) -> Result<Option<Vec<Need>>, ApiError> {
        let has = |hash: &ChunkHash| self.places.contains_key(hash);
        let pieces = match has(&blob.hash) && blob.has_pieces() {
            true => ripplecast_store::backup::pieces(&self.get(&blob.hash)?).collect(),
            false => vec![blob.hash],
        };
        if !pieces.iter().all(has) {
            return Ok(None);
        }
        let Some(refers_to) = refers_to else { return Ok(Some(Vec::new())) };
        let pieces = pieces.iter().map(|hash| self.get(hash)).collect::<Result<Vec<_>, _>>()?;
        Ok(Some(refers_to(&pieces.concat())?.into_iter().map(Need::from).collect()))
    }
}
