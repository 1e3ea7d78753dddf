//! Taking a backup. It fails rather than omits.
//!
//! The catalogue is read first, and each page is listed afterwards, so all that the catalogue refers to
//! is there unless it has been deleted. A second reading at the end says what has, and that is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chrono::{DateTime, SubsecRound, Utc};
use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_api::backup::{BackupPlan, Holding};
use ripplecast_api::{ApiError, Client, ErrorKind, request_key};
use ripplecast_schedule::Backoff;
use ripplecast_store::backup::{Bundle, Item};
use ripplecast_trace::ChunkHash;
use serde::Serialize;

use crate::archive::Archiver;
use crate::check::finished;
use crate::format::{BACKUPS, BUNDLES, Hex, Index, Manifest, Name, Page, Summary, VERSION};
use crate::repository::Listing;
use crate::{Progress, Repository, decode, encode, with_transfers};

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
}

/// Adds a backup of the cluster to `repository`.
pub fn take(
    client: &Client,
    repository: &Repository,
    verify: Verify,
    progress: Progress<'_>,
) -> Result<Taken, ApiError> {
    loop {
        if let Some(taken) = try_to_take(client, repository, verify, progress)? {
            return Ok(taken);
        }
    }
}

fn plan(client: &Client, after: &str) -> Result<BackupPlan, ApiError> {
    decode(&client.get_bytes("/v1/backup", &[("after", after)])?)
}

/// The latest backup whose manifest is sound, and when that was written.
fn previous(
    repository: &Repository,
    backups: &Listing,
) -> Result<Option<(Manifest, DateTime<Utc>)>, ApiError> {
    for (number, hash) in finished(backups) {
        if let Ok(manifest) = repository.read_manifest(number, hash)? {
            return Ok(Some((manifest, backups[&Name::Manifest(number, hash)].modified)));
        }
    }
    Ok(None)
}

/// None if a trace has lost its events or an as-recorded run meanwhile, so the catalogue must be read again.
fn try_to_take(
    client: &Client,
    repository: &Repository,
    verify: Verify,
    progress: Progress<'_>,
) -> Result<Option<Taken>, ApiError> {
    let backups = repository.list(BACKUPS)?;
    let (previous, previous_end) = previous(repository, &backups)?.unzip();
    let begun_at = Utc::now().trunc_subsecs(0);
    let first = plan(client, previous.as_ref().map_or("", |it| &it.history))?;
    let number = 1 + backups.keys().filter_map(|name| name.number()).max().unwrap_or(0);
    let mark = Name::Begun(number, ChunkHash::of(request_key().as_bytes()));
    repository.put(mark, Bytes::new())?;

    let earlier = previous.iter().flat_map(|manifest| &manifest.pages);
    let copier = Copier {
        client: client.with_patience(Duration::ZERO),
        repository,
        earlier: earlier.map(|page| ((page.owner.as_str(), page.number), page)).collect(),
        stored: repository.list(BUNDLES)?,
        trusted_before: previous_end.filter(|_| verify == Verify::Changed),
        sound: Mutex::default(),
        progress,
        pages: first.holdings.iter().map(|it| it.pages.len() as u64).sum(),
        done_pages: 0.into(),
        copied_bytes: 0.into(),
        mended_objects: 0.into(),
    };
    let archiver = Archiver::new(&copier, &first.holdings);
    let earlier = previous.as_ref().map_or(&[][..], |it| &it.archives);
    let (archives, paged) = with_transfers(|| archiver.copy(earlier))?;
    let copies: Vec<_> = with_transfers(|| paged.par_iter().map(|it| copier.copy(it)).collect())?;

    let last = plan(client, &first.history)?;
    let left = BTreeMap::from_iter(last.holdings.iter().map(|it| (&*it.owner, it.is_listed)));
    let is_listed = |owner: &String| left.get(&**owner) == Some(&true);
    let deleted = first.holdings.iter().filter(|it| it.is_listed && !is_listed(&it.owner));
    if deleted.clone().any(|it| it.part_of.as_ref().is_some_and(is_listed)) {
        return repository.remove(mark).map(|()| None);
    }
    let mut summary = Summary {
        backup: number,
        begun_at,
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
    let mut pages = Vec::new();
    for (_, copy) in paged.iter().zip(copies).filter(|it| left.contains_key(&*it.0.owner)) {
        for Copied { page, chunks, bytes } in copy? {
            pages.push(page);
            (summary.chunks, summary.bytes) = (summary.chunks + chunks, summary.bytes + bytes);
        }
    }
    let retain = |archive| archiver.retain(archive, |owner| left.contains_key(owner)).transpose();
    let archives = archives.into_iter().filter_map(retain).collect::<Result<Vec<_>, _>>()?;
    summary.chunks += archives.iter().map(|it| it.chunks).sum::<u64>();
    summary.bytes += archives.iter().map(|it| it.bytes).sum::<u64>();
    let manifest = Manifest {
        version: VERSION,
        release: env!("CARGO_PKG_VERSION").into(),
        summary: summary.clone(),
        history: first.history.clone(),
        catalogue: put_index(repository, first.catalogue.clone())?,
        deleted: deleted.map(|it| it.owner.clone()).collect(),
        pages,
        archives,
    };
    publish(repository, &manifest, mark)?;
    Ok(Some(Taken {
        summary,
        copied_bytes: copier.copied_bytes.into_inner(),
        mended_objects: copier.mended_objects.into_inner(),
    }))
}

fn publish(repository: &Repository, manifest: &Manifest, mark: Name) -> Result<(), ApiError> {
    let bytes = serde_json::to_vec_pretty(manifest).expect("a manifest serialises");
    let name = Name::Manifest(manifest.summary.backup, ChunkHash::of(&bytes));
    repository.put(name, bytes.into())?;
    if repository.get(mark)?.is_some() {
        return repository.remove(mark);
    }
    repository.remove(name)?;
    let cause =
        format!("{mark} was removed while this backup was going, and its data may have been too");
    Err(ApiError::conflict(cause)
        .cure("run it again; another backup's --keep does that after a day"))
}

fn put_index(repository: &Repository, bytes: Bytes) -> Result<Hex, ApiError> {
    let hash = ChunkHash::of(&bytes);
    repository.put(Name::Index(hash), bytes).map(|()| Hex(hash))
}

pub(crate) fn not_copied(holding: &Holding, error: ApiError) -> ApiError {
    ApiError { cause: format!("{} cannot be backed up: {}", holding.name, error.cause), ..error }
}

struct Copied {
    page: Page,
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
    pub repository: &'a Repository,
    /// The pages of the previous backup.
    pub earlier: BTreeMap<(&'a str, u32), &'a Page>,
    pub stored: Listing,
    /// A bundle of the previous backup is not read again, unless it was changed after this time.
    pub trusted_before: Option<DateTime<Utc>>,
    /// The bundles that this backup has read back or written.
    sound: Mutex<BTreeSet<Name>>,
    progress: Progress<'a>,
    pages: u64,
    done_pages: AtomicU64,
    pub copied_bytes: AtomicU64,
    pub mended_objects: AtomicU64,
}

impl Copier<'_> {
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
        let read = earlier.map(|page| self.repository.read_index(page.index.0));
        let read = read.transpose().map_err(Failure::Repository)?;
        self.mended_objects.fetch_add(matches!(read, Some(Err(_))).into(), Relaxed);
        let earlier = earlier.zip(read.and_then(Result::ok));
        let mut index = earlier.as_ref().map_or(Index::new(), |it| it.1.clone());
        let mut is_settled = mark.is_some() && earlier.as_ref().is_some_and(|it| it.0.mark == mark);

        let (mut backoff, mut since, mut losses) =
            (Backoff::from_millis(50, 1000), Instant::now(), 0);
        let earlier_bundles = BTreeSet::from_iter(index.iter().map(|items| Name::of_bundle(items)));
        loop {
            let is_sound = |items: &&Vec<Item>| self.sound.lock().contains(&Name::of_bundle(items));
            let before = index.iter().filter(is_sound).count();
            let listed = if is_settled { Ok(()) } else { self.relist(holding, number, &mut index) };
            let store = |items: &Vec<Item>| self.store(holding, items, &earlier_bundles);
            let error = match listed.and_then(|()| index.par_iter().try_for_each(store)) {
                Ok(()) => break,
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
        }

        let hash = match earlier.filter(|it| it.1 == index) {
            Some((page, _)) => page.index,
            None => put_index(self.repository, encode(&index)).map_err(Failure::Repository)?,
        };
        self.note_done(1);
        let (owner, name) = (holding.owner.clone(), holding.name.clone());
        Ok(Copied {
            page: Page { owner, name, number, mark, index: hash },
            chunks: index.iter().flatten().filter(|item| item.is_chunk()).count() as u64,
            bytes: index.iter().map(|items| Item::size_bytes(items)).sum(),
        })
    }

    /// Makes `index` name what the page holds now, with as few new bundles as it can.
    fn relist(&self, holding: &Holding, number: u32, index: &mut Index) -> Result<(), Failure> {
        let listed =
            self.client.get_bytes(&format!("/v1/backup/{}/pages/{number}", holding.owner), &());
        let mut items: Vec<Item> = listed.and_then(|it| decode(&it)).map_err(Failure::Cluster)?;
        let listed = BTreeSet::from_iter(&items);
        index.retain(|bundle| bundle.iter().all(|item| listed.contains(item)));
        let bundled = BTreeSet::from_iter(index.iter().flatten().copied());
        items.retain(|item| !bundled.contains(item));
        index.extend(Item::batches(&items).into_iter().map(<[_]>::to_vec));
        Ok(())
    }

    /// Returns once the repository has this bundle.
    fn store(
        &self,
        holding: &Holding,
        items: &[Item],
        earlier: &BTreeSet<Name>,
    ) -> Result<(), Failure> {
        let (name, bytes) = (Name::of_bundle(items), Item::size_bytes(items));
        let stored = self.stored.get(&name).filter(|stored| stored.bytes == bytes);
        let is_untouched =
            stored.zip(self.trusted_before).is_some_and(|(it, end)| it.modified < end);
        if is_untouched && earlier.contains(&name) || self.sound.lock().contains(&name) {
            return Ok(());
        }
        let read = stored.map(|_| self.repository.read_bundle(items));
        if !matches!(read.transpose().map_err(Failure::Repository)?, Some(Ok(_))) {
            let bundle = self.fetch(holding, items).map_err(Failure::Cluster)?;
            self.repository.put(name, bundle.bytes).map_err(Failure::Repository)?;
            self.copied_bytes.fetch_add(bytes, Relaxed);
            let was_there = earlier.contains(&name) || self.stored.contains_key(&name);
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

    pub fn note_done(&self, pages: u64) {
        self.done_pages.fetch_add(pages, Relaxed);
        self.report();
    }

    fn report(&self) {
        let doing = format!("backing up, {} MiB copied", self.copied_bytes.load(Relaxed) >> 20);
        (self.progress)(&doing, self.done_pages.load(Relaxed), self.pages);
    }
}
