//! Taking a backup. It fails rather than omits.
//!
//! The catalogue is read first, and each page is listed afterwards, so all that the catalogue refers to
//! is there unless it has been deleted. A second reading at the end says what has, and that is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_api::backup::Holding;
use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_control::Catalogue;
use ripplecast_schedule::Backoff;
use ripplecast_store::backup::{Bundle, Item};
use ripplecast_trace::ChunkHash;
use serde::Serialize;

use crate::archive::Archiver;
use crate::format::{Hex, Index, Manifest, Name, Page, Summary, VERSION, bundles_of};
use crate::plan::plan;
use crate::shelf::Shelf;
use crate::turn::Turn;
use crate::{Progress, Repository, encode, list_page, with_transfers};

/// How long a page is tried again while the cluster is unavailable, and nothing of it gets copied.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
/// A record that is moving can seem lost, so that is believed only after so many listings.
const TRIES_FOR_LOST: u32 = 4;

/// Which objects of earlier backups are read back and checked before they are relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verify {
    /// Those whose size or time shows a change.
    Changed,
    All,
}

#[derive(Clone, Debug, Serialize)]
pub struct Taken {
    #[serde(flatten)]
    pub summary: Summary,
    /// The part of `bytes` that earlier backups did not have.
    pub copied_bytes: u64,
    /// Objects of earlier backups that were missing or damaged, and have been copied again.
    pub mended_objects: u64,
    /// Whether the server that listed it may have left the topologies out.
    #[serde(skip)]
    pub lacks_topologies: bool,
    /// The hash of its manifest.
    #[serde(skip)]
    pub(crate) id: ChunkHash,
}

/// Adds a backup of the cluster to `repository`.
pub fn take(
    client: &Client,
    repository: &Repository,
    verify: Verify,
    progress: Progress<'_>,
) -> Result<Taken, ApiError> {
    loop {
        let turn = Turn::begin(client, repository)?;
        let taken = try_to_take(client, &turn, verify, progress).inspect_err(|_| turn.fail())?;
        turn.end()?;
        if let Some(taken) = taken {
            return Ok(taken);
        }
    }
}

/// None if a trace has lost its events or an as-recorded run meanwhile, so the catalogue must be read again.
fn try_to_take(
    client: &Client,
    turn: &Turn<'_>,
    verify: Verify,
    progress: Progress<'_>,
) -> Result<Option<Taken>, ApiError> {
    let (first, shelf) = (&turn.plan, &turn.shelf()?);
    let previous = turn.previous.as_ref().map(|it| &it.manifest);
    let previous_end = turn.previous.as_ref().map(|it| it.ended_at);
    let earlier = previous.iter().flat_map(|manifest| &manifest.pages);
    let copier = Copier {
        client: client.with_patience(Duration::ZERO),
        shelf,
        earlier: earlier.map(|page| ((page.owner.as_str(), page.number), page)).collect(),
        trusted_before: previous_end.filter(|_| verify == Verify::Changed),
        sound: Mutex::default(),
        progress,
        pages: first.holdings.iter().map(|it| it.pages.len() as u64).sum(),
        done_pages: 0.into(),
        copied_bytes: 0.into(),
        copied_by_owner: Mutex::default(),
        mended_objects: 0.into(),
    };
    let archiver = Archiver::new(&copier, &first.holdings);
    let earlier = previous.as_ref().map_or(&[][..], |it| &it.archives);
    let (archives, paged) = with_transfers(|| archiver.copy(earlier))?;
    let copies: Vec<_> = with_transfers(|| paged.par_iter().map(|it| copier.copy(it)).collect())?;

    let last = plan(client, &first.history, [])?;
    let left = BTreeMap::from_iter(last.holdings.iter().map(|it| (&*it.owner, it.is_listed)));
    let is_listed = |owner: &String| left.get(&**owner) == Some(&true);
    let deleted = first.holdings.iter().filter(|it| it.is_listed && !is_listed(&it.owner));
    let is_torn = deleted.clone().any(|it| it.part_of.as_ref().is_some_and(is_listed));
    if is_torn || last.cluster != first.cluster {
        return Ok(None);
    }
    let mut summary = Summary {
        backup: turn.number,
        begun_at: turn.begun_at,
        traces: first.traces,
        published_runs: first.published_runs,
        chunks: 0,
        bytes: 0,
    };
    for holding in deleted.clone() {
        if holding.owner.starts_with("trace") {
            summary.traces -= 1;
        } else if holding.owner.starts_with("run") {
            summary.published_runs -= holding.pages.len() as u64;
        }
    }
    let retain = |archive| archiver.retain(archive, |owner| left.contains_key(owner)).transpose();
    let mut archives = archives.into_iter().filter_map(retain).collect::<Result<Vec<_>, _>>()?;
    let catalogue = put_index(shelf, first.catalogue.clone())?;
    let (filled, mut pages) = (shelf.list_again()?, Vec::new());
    for (_, copy) in paged.iter().zip(copies).filter(|it| left.contains_key(&*it.0.owner)) {
        for Copied { page, bundles, chunks, bytes } in copy? {
            pages.push(Page { stamp: Some(filled.stamp(&bundles)?), ..page });
            (summary.chunks, summary.bytes) = (summary.chunks + chunks, summary.bytes + bytes);
        }
    }
    for archive in &mut archives {
        archive.stamp = Some(filled.stamp(&[archive.object()])?);
    }
    for Hex(index) in pages.iter().map(|page| page.index).chain([catalogue]) {
        filled.require(Name::Index(index))?;
    }
    summary.chunks += archives.iter().map(|it| it.chunks).sum::<u64>();
    summary.bytes += archives.iter().map(|it| it.bytes).sum::<u64>();
    let manifest = Manifest {
        version: VERSION,
        release: env!("CARGO_PKG_VERSION").into(),
        summary: summary.clone(),
        history: first.history.clone(),
        lineage: turn.lineage(),
        restored_from: first.restored_from.map(Hex),
        catalogue,
        deleted: deleted.map(|it| it.owner.clone()).collect(),
        pages,
        archives,
    };
    let copied = copier.copied_by_owner.lock();
    Ok(Some(Taken {
        id: turn.publish(client, &manifest)?,
        summary,
        lacks_topologies: Catalogue::backup_lacks_topologies(&first.catalogue),
        copied_bytes: copied.iter().filter(|it| left.contains_key(&**it.0)).map(|it| it.1).sum(),
        mended_objects: copier.mended_objects.load(Relaxed),
    }))
}

fn put_index(shelf: &Shelf<'_>, bytes: Bytes) -> Result<Hex, ApiError> {
    let hash = ChunkHash::of(&bytes);
    shelf.put(Name::Index(hash), bytes).map(|()| Hex(hash))
}

pub(crate) fn not_copied(holding: &Holding, error: ApiError) -> ApiError {
    ApiError { cause: format!("{} cannot be backed up: {}", holding.name, error.cause), ..error }
}

struct Copied {
    page: Page,
    bundles: Vec<Name>,
    chunks: u64,
    bytes: u64,
}

enum Failure {
    Cluster(ApiError),
    Repository(ApiError),
}

pub(crate) struct Copier<'a> {
    /// It tries each server once, since a page must be listed again after a failure.
    pub client: Client,
    pub shelf: &'a Shelf<'a>,
    /// The pages of the previous backup.
    pub earlier: BTreeMap<(&'a str, u32), &'a Page>,
    /// When the previous backup ended. Times are coarse, so a later one may hide a change.
    trusted_before: Option<DateTime<Utc>>,
    /// The bundles that this backup has read back, written, or found untouched.
    sound: Mutex<BTreeSet<Name>>,
    progress: Progress<'a>,
    pages: u64,
    done_pages: AtomicU64,
    copied_bytes: AtomicU64,
    /// Some of them may be deleted before the backup ends.
    copied_by_owner: Mutex<BTreeMap<String, u64>>,
    pub mended_objects: AtomicU64,
}

impl Copier<'_> {
    /// Whether bundles of the previous backup are as it left them, and so need not be read again.
    pub fn is_untouched(&self, bundles: &[Name], stamp: Option<Hex>) -> bool {
        let is_old = |name: &Name| {
            let times = self.shelf.stored(*name).zip(self.trusted_before);
            times.is_some_and(|(it, end)| it.modified < end)
        };
        bundles.iter().all(is_old) && self.shelf.stamp(bundles).is_ok_and(|it| Some(it) == stamp)
    }

    /// The inner error stands only if the owner turns out not to have been deleted.
    fn copy(&self, holding: &Holding) -> Result<Result<Vec<Copied>, ApiError>, ApiError> {
        let pages = holding.pages.par_iter().enumerate();
        let copy = |(number, mark): (usize, &Option<_>)| {
            self.copy_page(holding, number as u32, mark.map(|it| Hex(ChunkHash(it))))
        };
        match pages.map(copy).collect() {
            Ok(pages) => Ok(Ok(pages)),
            Err(Failure::Repository(error)) => Err(error),
            Err(Failure::Cluster(error)) => {
                let error = not_copied(holding, error);
                if error.is_transient() { Err(error) } else { Ok(Err(error)) }
            }
        }
    }

    fn copy_page(
        &self,
        holding: &Holding,
        number: u32,
        mark: Option<Hex>,
    ) -> Result<Copied, Failure> {
        let earlier = self.earlier.get(&(holding.owner.as_str(), number));
        let read = earlier.map(|page| self.shelf.read_index(page.index.0));
        let read = read.transpose().map_err(Failure::Repository)?;
        self.mended_objects.fetch_add(matches!(read, Some(Err(_))).into(), Relaxed);
        let earlier = earlier.zip(read.and_then(Result::ok));
        let mut index = earlier.as_ref().map_or(Index::new(), |it| it.1.clone());
        let mut is_settled = mark.is_some() && earlier.as_ref().is_some_and(|it| it.0.mark == mark);

        let (mut backoff, mut since, mut losses) =
            (Backoff::from_millis(50, 1000), Instant::now(), 0);
        let bundles = bundles_of(&index);
        if earlier.as_ref().is_some_and(|it| self.is_untouched(&bundles, it.0.stamp)) {
            self.sound.lock().extend(&bundles);
        }
        let earlier_bundles = BTreeSet::from_iter(bundles);
        let lost_bundles = loop {
            let is_sound = |items: &&Vec<Item>| self.sound.lock().contains(&Name::of_bundle(items));
            let before = index.iter().filter(is_sound).count();
            let listed = match is_settled {
                true => Ok(0),
                false => self.relist(holding, number, mark.is_none(), &mut index),
            };
            let store = |items: &Vec<Item>| self.store(holding, items, &earlier_bundles);
            let error =
                match listed.and_then(|lost| index.par_iter().try_for_each(store).map(|()| lost)) {
                    Ok(lost) => break lost,
                    Err(Failure::Cluster(error)) => error,
                    Err(failure) => return Err(failure),
                };
            if index.iter().filter(is_sound).count() > before {
                since = Instant::now();
            }
            is_settled = false;
            losses += u32::from(error.kind == ErrorKind::Internal);
            let may_pass = error.is_transient() && since.elapsed() < PATIENCE
                || error.kind == ErrorKind::Internal && losses < TRIES_FOR_LOST;
            if !may_pass {
                return Err(Failure::Cluster(error));
            }
            std::thread::sleep(backoff.next_pause());
        };

        let hash = match earlier.filter(|it| it.1 == index) {
            Some((page, _)) => page.index,
            None => put_index(self.shelf, encode(&index)).map_err(Failure::Repository)?,
        };
        self.note_done(1);
        let (owner, name) = (holding.owner.clone(), holding.name.clone());
        Ok(Copied {
            page: Page { owner, name, number, mark, index: hash, stamp: None, lost_bundles },
            bundles: bundles_of(&index),
            chunks: index.iter().flatten().filter(|item| item.is_chunk()).count() as u64,
            bytes: index.iter().map(|items| Item::size_bytes(items)).sum(),
        })
    }

    /// Makes `index` name what the page holds now, with as few new bundles as it can.
    ///
    /// What an open trace has lost stays in it, since the backups may have the last copy. Those
    /// bundles come first, and it says how many they are.
    fn relist(
        &self,
        holding: &Holding,
        number: u32,
        is_open: bool,
        index: &mut Index,
    ) -> Result<usize, Failure> {
        let mut items =
            list_page(&self.client, &holding.owner, number).map_err(Failure::Cluster)?;
        let listed = BTreeSet::from_iter(&items);
        let places = BTreeSet::from_iter(items.iter().filter_map(Item::place));
        let is_lost = |item: &Item| is_open && item.place().is_some_and(|it| !places.contains(&it));
        let mut lost_bundles = 0;
        let outdated = index.extract_if(.., |bundle| !bundle.iter().all(|it| listed.contains(it)));
        for old in Vec::from_iter(outdated).iter().filter(|old| old.iter().any(is_lost)) {
            let Ok(bundle) = self.shelf.read_bundle(old).map_err(Failure::Repository)? else {
                continue;
            };
            let Bundle { items: lost, bytes } = bundle.only(is_lost);
            if lost != *old {
                self.shelf.put(Name::of_bundle(&lost), bytes).map_err(Failure::Repository)?;
            }
            index.insert(lost_bundles, lost);
            lost_bundles += 1;
        }
        let bundled = BTreeSet::from_iter(index.iter().flatten().copied());
        items.retain(|item| !bundled.contains(item));
        index.extend(Item::batches(&items).into_iter().map(<[_]>::to_vec));
        Ok(lost_bundles)
    }

    /// Returns once the repository has this bundle.
    fn store(
        &self,
        holding: &Holding,
        items: &[Item],
        earlier: &BTreeSet<Name>,
    ) -> Result<(), Failure> {
        let (name, bytes) = (Name::of_bundle(items), Item::size_bytes(items));
        if self.sound.lock().contains(&name) {
            return Ok(());
        }
        if self.shelf.read_bundle(items).map_err(Failure::Repository)?.is_err() {
            let bundle = self.fetch(holding, items).map_err(Failure::Cluster)?;
            self.shelf.put(name, bundle.bytes).map_err(Failure::Repository)?;
            self.note_copied(&holding.owner, bytes);
            let was_there = earlier.contains(&name) || self.shelf.stored(name).is_some();
            self.mended_objects.fetch_add(was_there.into(), Relaxed);
        }
        self.sound.lock().insert(name);
        self.report();
        Ok(())
    }

    fn fetch(&self, holding: &Holding, items: &[Item]) -> Result<Bundle, ApiError> {
        let bytes =
            self.client.post_bytes(&format!("/v1/backup/{}/read", holding.owner), encode(items))?;
        let bundle = Some(Bundle { items: items.to_vec(), bytes: bytes.into() });
        let damaged = || ApiError::unavailable("its data was damaged on the way from the server");
        bundle.filter(Bundle::is_whole).ok_or_else(damaged)
    }

    pub fn note_copied(&self, owner: &str, bytes: u64) {
        self.copied_bytes.fetch_add(bytes, Relaxed);
        *self.copied_by_owner.lock().entry(owner.to_owned()).or_default() += bytes;
    }

    pub fn note_done(&self, pages: u64) {
        self.done_pages.fetch_add(pages, Relaxed);
        self.report();
    }

    fn report(&self) {
        let doing = format!("backing up, {} MiB copied", self.copied_bytes.load(Relaxed) >> 20);
        (self.progress)(&doing, self.done_pages.load(Relaxed), self.pages);
    }
}
