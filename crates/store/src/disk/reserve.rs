//! Disk space that is set aside, so that the catalogue can still change when the disk is full.
//!
//! Deleting is a change, and the only way to make room. The space is held by a file, which is
//! emptied when a write needs it and takes back what that write left.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

const LEAST_BYTES: u64 = 1 << 20;
const SPARE_FILES: u32 = 5;
const BLOCK_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub struct Reserve {
    /// Locked while the file is filled or lent.
    path: Mutex<PathBuf>,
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
        Self { path: Mutex::new(path), wanted_bytes: LEAST_BYTES.into(), filled_bytes: 0.into() }
    }

    /// Runs `write` once more, with the reserve given up, if `is_full` says that it found no room.
    pub fn lend<T, E>(
        &self,
        is_full: impl Fn(&E) -> bool,
        mut write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        match write() {
            Err(error) if is_full(&error) => {
                let path = self.path.lock();
                self.filled_bytes.store(0, Relaxed);
                for file in spares(&path).chain([path.clone()]) {
                    std::fs::remove_file(file).ok();
                }
                write()
            }
            outcome => outcome,
        }
    }

    /// Takes as much as the disk gives, up to enough to write a file of this size anew.
    pub fn fill(&self, file_bytes: u64) {
        let wanted_bytes = LEAST_BYTES + file_bytes.next_multiple_of(LEAST_BYTES / 4);
        let wanted_bytes = self.wanted_bytes.fetch_max(wanted_bytes, Relaxed).max(wanted_bytes);
        let path = self.path.lock();
        let fill = || -> io::Result<()> {
            let mut file = File::options().append(true).create(true).open(&*path)?;
            let spared = spares(&path).try_for_each(|spare| File::create(spare).map(drop));
            while file.metadata()?.len() < wanted_bytes {
                // Zeros would take no space on a file system that compresses.
                let mut block = vec![0; BLOCK_BYTES];
                fastrand::fill(&mut block);
                file.write_all(&block)?;
            }
            spared
        };
        if self.filled_bytes.load(Relaxed) < wanted_bytes && fill().is_ok() {
            self.filled_bytes.store(wanted_bytes, Relaxed);
        }
    }
}
