//! Keeps a folder to one host where the file system's locks do not, as on NFS and Lustre.
//!
//! A host holds the folder by a file that it keeps touching, and removes any such file that has
//! gone quiet before it reads the folder. A holder confirms a write only if its file is still
//! there afterwards. So one that was suspended and replaced can confirm nothing that is then lost.
//!
//! A file is removed or renamed by way of the holder's *lobby*, a folder that the next holder removes
//! too. So a call that was suspended after any check finds its way gone, and changes nothing.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW};

use super::is_full;

const PREFIX: &str = "in-use-";
const LOBBY_PREFIX: &str = "held-by-";
/// Comes before each part of the path that a file in a lobby had.
const PART_MARK: char = '~';
const TOUCH_EVERY: Duration = Duration::from_millis(500);
const QUIET_FOR: Duration = Duration::from_secs(10);

/// Dropping or releasing it gives the folder up.
#[derive(Debug)]
pub struct Claim {
    path: PathBuf,
    lobby: PathBuf,
    has_lobby: bool,
    visits: AtomicU64,
}

/// Undoes the renames that an earlier holder has left half done.
fn put_back(folder: &Path, lobby: &Path) -> io::Result<()> {
    let put_back = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let origin =
            PathBuf::from_iter(entry.file_name().to_string_lossy().split(PART_MARK).skip(1));
        match folder.join(&origin).try_exists()? {
            true => Ok(()),
            false => fs::rename(entry.path(), folder.join(origin)),
        }
    };
    let unless_gone = |error: io::Error| if is_gone(&error) { Ok(()) } else { Err(error) };
    fs::read_dir(lobby)
        .and_then(|mut entries| entries.try_for_each(|entry| put_back(entry).or_else(unless_gone)))
        .or_else(unless_gone)
}

impl Claim {
    fn new(folder: &Path, name: &str, has_lobby: bool) -> Self {
        let [path, lobby] =
            [PREFIX, LOBBY_PREFIX].map(|prefix| folder.join(format!("{prefix}{name}")));
        Self { path, lobby, has_lobby, visits: AtomicU64::new(0) }
    }

    /// Waits until no other host uses `folder`, and fails with `ResourceBusy` if one goes on.
    ///
    /// The caller holds a lock that keeps out the other processes of `host`.
    pub fn take(folder: &Path, host: &str) -> io::Result<Arc<Self>> {
        Self::take_with(folder, host, true)
    }

    /// The same for a disk that has no block for a new folder.
    pub fn take_without_lobby(folder: &Path, host: &str) -> io::Result<Arc<Self>> {
        Self::take_with(folder, host, false)
    }

    fn take_with(folder: &Path, host: &str, has_lobby: bool) -> io::Result<Arc<Self>> {
        let folder = &std::path::absolute(folder)?;
        let (host, mut watched) = (host.replace('/', "_"), Vec::new());
        loop {
            let own = Self::new(folder, &format!("{:016x}-{host}", fastrand::u64(..)), has_lobby);
            // By the file server's clock, like the others' times.
            let now = File::create_new(&own.path)?.metadata()?.modified()?;
            let rivals = own.rivals(folder, &host, now)?;
            if rivals.is_empty() {
                own.replace_lobbies(folder)?;
                return own.keep();
            }
            // Two that came together both step back.
            drop(own);
            let is_alive = |rival: &&Rival| {
                watched
                    .iter()
                    .any(|it: &Rival| it.path == rival.path && it.touched != rival.touched)
            };
            if let Some(Rival { host, .. }) = rivals.iter().find(is_alive) {
                return Err(io::Error::new(
                    io::ErrorKind::ResourceBusy,
                    format!("in use on {host}"),
                ));
            }
            let first_seen = |rival: Rival| match watched.iter().find(|it| it.path == rival.path) {
                Some(earlier) => earlier.clone(),
                None => rival,
            };
            watched = rivals.into_iter().map(first_seen).collect();
            for rival in watched.iter().filter(|rival| rival.seen.elapsed() > QUIET_FOR) {
                remove(&rival.path)?;
            }
            std::thread::sleep(Duration::from_millis(fastrand::u64(50..150)));
        }
    }

    /// The claims of other hosts that may be alive. It removes all the rest.
    fn rivals(&self, folder: &Path, own_host: &str, now: SystemTime) -> io::Result<Vec<Rival>> {
        let mut rivals = Vec::new();
        for entry in fs::read_dir(folder)? {
            let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            let claim = name.to_str().and_then(|name| name.strip_prefix(PREFIX)?.split_once('-'));
            let Some((_, host)) = claim.filter(|_| path != self.path) else { continue };
            // Opening it makes NFS ask its server.
            let touched = match File::open(&path).and_then(|file| file.metadata()?.modified()) {
                Err(error) if is_gone(&error) => continue,
                touched => touched?,
            };
            if host == own_host || touched + QUIET_FOR < now {
                remove(&path)?;
            } else {
                rivals.push(Rival { host: host.to_owned(), path, touched, seen: Instant::now() });
            }
        }
        Ok(rivals)
    }

    fn replace_lobbies(&self, folder: &Path) -> io::Result<()> {
        let entries: Vec<_> = fs::read_dir(folder)?.collect::<Result<_, _>>()?;
        // A later holder's lobby is listed only once this claim is gone.
        self.check()?;
        for entry in entries {
            if entry.file_name().to_string_lossy().starts_with(LOBBY_PREFIX) {
                put_back(folder, &entry.path())?;
                // Its name must go, even if NFS keeps a file in it that is still open.
                let closed = folder.join(format!("{LOBBY_PREFIX}{:016x}", fastrand::u64(..)));
                match fs::remove_dir_all(entry.path()) {
                    Err(error) if !is_gone(&error) => fs::rename(entry.path(), closed)?,
                    _ => {}
                }
            }
        }
        if self.has_lobby {
            // Traces pass through it.
            fs::DirBuilder::new().mode(0o700).create(&self.lobby)?;
        }
        Ok(())
    }

    /// Moves a file into the lobby, and has `change` remove or rename it there. If that is cut short,
    /// the next holder puts back one that `is_kept`.
    pub(super) fn through(
        &self,
        file: &Path,
        is_kept: bool,
        change: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        self.check()?;
        if !self.has_lobby {
            return change(file);
        }
        let mut name = self.visits.fetch_add(1, Relaxed).to_string();
        let origin = self.lobby.parent().and_then(|folder| file.strip_prefix(folder).ok());
        for part in origin.filter(|_| is_kept).into_iter().flatten() {
            name = format!("{name}{PART_MARK}{}", part.display());
        }
        let inside = self.lobby.join(name);
        match fs::rename(file, &inside) {
            // It may be the only copy, as a log is that was to be set aside.
            Ok(()) => change(&inside).inspect_err(|_| _ = fs::rename(&inside, file)),
            // Deleting must work on a full disk, and where a part of the folder is a mount of its own.
            Err(error) if is_full(&error) || error.kind() == io::ErrorKind::CrossesDevices => {
                change(file)
            }
            Err(error) if is_gone(&error) && !self.lobby.try_exists()? => Err(lost()),
            Err(error) => Err(error),
        }
    }

    fn keep(self) -> io::Result<Arc<Self>> {
        let (file, claim) = (File::options().write(true).open(&self.path)?, Arc::new(self));
        let held = Arc::downgrade(&claim);
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        std::thread::Builder::new().name("claim".into()).spawn(move || {
            // Even while the file seems gone, as when its mount is away for a moment.
            while held.strong_count() > 0 {
                std::thread::sleep(TOUCH_EVERY);
                // At worst another host takes the folder, which is safe.
                rustix::fs::futimens(
                    &file,
                    &Timestamps { last_access: now, last_modification: now },
                )
                .ok();
            }
        })?;
        Ok(claim)
    }

    pub fn is_lost(&self) -> bool {
        File::open(&self.path).is_err_and(|error| is_gone(&error))
    }

    pub(super) fn check(&self) -> io::Result<()> {
        File::open(&self.path).map(drop).map_err(|error| match is_gone(&error) {
            true => lost(),
            false => error,
        })
    }

    pub fn release(&self) {
        // One that stays behind only makes another host wait.
        remove(&self.path).ok();
        fs::remove_dir_all(&self.lobby).ok();
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.release();
    }
}

#[derive(Clone)]
struct Rival {
    host: String,
    path: PathBuf,
    touched: SystemTime,
    /// When it was first seen, in case its time lies in the future.
    seen: Instant,
}

fn lost() -> io::Error {
    io::Error::other("this server no longer holds its data folder")
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, RealDisk};

    #[test]
    fn a_live_host_keeps_its_folder_and_one_that_was_replaced_confirms_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let first = Claim::take(folder.path(), "a").unwrap();
        let disk = RealDisk::open(folder.path().join("files")).unwrap().under(first.clone());
        let file = disk.create("log").unwrap();
        assert_eq!(Claim::take(folder.path(), "b").unwrap_err().to_string(), "in use on a");
        file.sync().unwrap();

        // What a host leaves that has been suspended for a minute.
        let quiet = Claim::new(folder.path(), "0-c", true);
        let then = SystemTime::now() - Duration::from_secs(60);
        File::create(&quiet.path).unwrap().set_modified(then).unwrap();
        let _next = Claim::take(folder.path(), "a").unwrap();
        assert!(quiet.is_lost() && first.is_lost());
        assert!(
            file.sync().is_err() && disk.rename("log", "x").is_err() && disk.remove("log").is_err()
        );
    }

    #[test]
    fn a_holder_that_is_replaced_just_after_its_check_removes_and_renames_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let first = Claim::take(folder.path(), "a").unwrap();
        let disk = RealDisk::open(folder.path().join("files")).unwrap().under(first.clone());
        ["log", "draft"].into_iter().for_each(|name| _ = disk.create(name).unwrap());
        let _next = Claim::take(folder.path(), "a").unwrap();
        // The check sees what it would have seen before.
        File::create(&first.path).unwrap();
        assert!(disk.rename("draft", "log").is_err() && disk.remove("log").is_err());
        assert_eq!(disk.list().unwrap(), ["draft", "log"]);
    }

    #[test]
    fn a_file_whose_renaming_is_cut_short_by_a_crash_is_put_back() {
        let folder = tempfile::tempdir().unwrap();
        let claim = Claim::take(folder.path(), "a").unwrap();
        let disk = RealDisk::open(folder.path().join("files")).unwrap();
        for (name, is_kept) in [("log", true), ("old", false)] {
            disk.create(name).unwrap();
            claim.through(&folder.path().join("files").join(name), is_kept, |_| Ok(())).unwrap();
        }
        assert!(disk.list().unwrap().is_empty());
        let _next = Claim::take(folder.path(), "a").unwrap();
        assert_eq!(disk.list().unwrap(), ["log"]);
    }

    #[test]
    fn a_file_whose_renaming_fails_stays() {
        let folder = tempfile::tempdir().unwrap();
        let claim = Claim::take(folder.path(), "a").unwrap();
        let disk = RealDisk::open(folder.path().join("files")).unwrap().under(claim);
        disk.create("log").unwrap();
        disk.rename("log", "no/such/folder").unwrap_err();
        assert_eq!(disk.list().unwrap(), ["log"]);
    }

    #[test]
    fn a_claim_is_still_touched_after_it_was_out_of_sight() {
        let folder = tempfile::tempdir().unwrap();
        let (claim, away) = (Claim::take(folder.path(), "a").unwrap(), folder.path().join("away"));
        let await_touch = |path: &Path| {
            let touched = || path.metadata().unwrap().modified().unwrap();
            let (before, begun) = (touched(), Instant::now());
            while touched() == before {
                assert!(begun.elapsed() < 200 * TOUCH_EVERY, "nothing touches it");
                std::thread::sleep(TOUCH_EVERY / 10);
            }
        };
        fs::rename(&claim.path, &away).unwrap();
        (0..2).for_each(|_| await_touch(&away));
        fs::rename(&away, &claim.path).unwrap();
        await_touch(&claim.path);
    }
}
