//! Disk space that is set aside, so that the catalogue can still change when the disk is full.
//!
//! Deleting is a change, and the only way to make room. The space is held by a file, which is
//! cut by as much as a write needs. Nothing else is written until it is whole again, since a quota
//! does not show as free space.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};

const LEAST_BYTES: u64 = 1 << 20;
const SPARE_FILES: u32 = 6;
const BLOCK_BYTES: usize = 64 << 10;
/// One block of most file systems, since another writer may take what is given up and not used.
const FIRST_CUT_BYTES: u64 = 4 << 10;

#[derive(Debug)]
pub struct Reserve {
    /// Locked while the file is filled or lent.
    path: Mutex<PathBuf>,
    /// Shared by the writes that must leave it alone, and taken from them while it is lent.
    turns: RwLock<()>,
    wanted_bytes: AtomicU64,
    /// Zero unless all of it was there when it was last filled.
    filled_bytes: AtomicU64,
}

/// Whether a write failed for lack of space or of quota.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Empty files that hold inodes, which quotas count too.
fn spares(path: &Path) -> impl Iterator<Item = PathBuf> {
    (0..SPARE_FILES).map(|number| path.with_extension(number.to_string()))
}

impl Reserve {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path: Mutex::new(path),
            turns: RwLock::default(),
            wanted_bytes: LEAST_BYTES.into(),
            filled_bytes: 0.into(),
        }
    }

    /// Runs `write` again, with more and more of the reserve given up, while `is_full` says that it
    /// found no room. Other servers may share the quota, and would take what it does not use.
    pub fn lend<T, E>(
        &self,
        is_full: impl Fn(&E) -> bool,
        mut write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        match write() {
            Err(error) if is_full(&error) => {}
            outcome => return outcome,
        }
        let (_alone, path) = (self.turns.write(), self.path.lock());
        self.filled_bytes.store(0, Relaxed);
        let mut cut_bytes = FIRST_CUT_BYTES;
        while let Ok(file) = File::options().write(true).open(&*path)
            && let Some(left_bytes) = size_bytes(&path).checked_sub(cut_bytes)
            && file.set_len(left_bytes).is_ok()
        {
            match write() {
                Err(error) if is_full(&error) => cut_bytes *= 2,
                outcome => return outcome,
            }
        }
        for file in spares(&path).chain([path.clone()]) {
            std::fs::remove_file(file).ok();
        }
        write()
    }

    /// Runs a write that must not take the reserve's place, unless there is no room for both.
    pub(super) fn leave_whole<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _turn = self.turns.read();
        match self.try_fill() {
            Err(error) if is_full(&error) => Err(error),
            _ => write(),
        }
    }

    /// How much it holds, and whether that is all that it should.
    pub(super) fn held_bytes(&self) -> (u64, bool) {
        match self.try_fill() {
            Err(error) if is_full(&error) => (size_bytes(&self.path.lock()), false),
            _ => (self.filled_bytes.load(Relaxed), true),
        }
    }

    /// Takes as much as the disk gives, up to enough to write a file of this size anew.
    pub fn fill(&self, file_bytes: u64) {
        let wanted_bytes = LEAST_BYTES + file_bytes.next_multiple_of(LEAST_BYTES / 4);
        self.wanted_bytes.fetch_max(wanted_bytes, Relaxed);
        self.try_fill().ok();
    }

    fn try_fill(&self) -> io::Result<()> {
        let wanted_bytes = self.wanted_bytes.load(Relaxed);
        if self.filled_bytes.load(Relaxed) >= wanted_bytes {
            return Ok(());
        }
        let path = self.path.lock();
        let mut file = File::options().append(true).create(true).open(&*path)?;
        let spared = spares(&path).try_for_each(|spare| File::create(spare).map(drop));
        let (held_bytes, mut has_grown) = (file.metadata()?.len(), false);
        while let lacking_bytes @ 1.. = wanted_bytes.saturating_sub(file.metadata()?.len()) {
            // Zeros would take no space on a file system that compresses.
            let mut block = vec![0; BLOCK_BYTES.min(lacking_bytes as usize)];
            fastrand::fill(&mut block);
            file.write_all(&block)?;
            has_grown = true;
        }
        // Some file systems find out only now that they have no room for it.
        if has_grown && let Err(error) = file.sync_data() {
            file.set_len(held_bytes)?;
            return Err(error);
        }
        spared.map(|()| self.filled_bytes.store(wanted_bytes, Relaxed))
    }
}

fn size_bytes(path: &Path) -> u64 {
    path.metadata().map_or(0, |it| it.len())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::disk::{Disk, RealDisk};

    #[test]
    fn a_write_gets_no_more_than_it_needs_and_packs_wait_until_that_is_back() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("reserve");
        let reserve = Arc::new(Reserve::new(path.clone()));
        let disk = |name| RealDisk::open(folder.path().join(name)).unwrap();
        let mut packs = disk("packs");
        let _control = disk("control").drawing_on(reserve.clone()).ahead_of([&mut packs]);
        let pack = packs.create("pack").unwrap();
        reserve.fill(0);
        let write = || match size_bytes(&path) < LEAST_BYTES {
            true => Ok(()),
            false => Err(io::Error::from(io::ErrorKind::QuotaExceeded)),
        };
        reserve.lend(is_full, write).unwrap();
        assert_eq!(size_bytes(&path), LEAST_BYTES - 4096);

        // It cannot grow, though the file system shows room.
        std::fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/dev/full", &path).unwrap();
        assert!(is_full(&pack.append(&[b"chunk"]).unwrap_err()));
        std::fs::remove_file(&path).unwrap();
        pack.append(&[b"chunk"]).unwrap();
        assert_eq!(size_bytes(&path), LEAST_BYTES);
    }
}
