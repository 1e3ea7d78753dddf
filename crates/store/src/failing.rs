//! Noticing that this server's disk has failed, turned read-only or gives nothing back, while its process lives on.

use std::io;
use std::time::Duration;

use tokio::time::Instant;

use crate::disk::{Disk, is_full};
use crate::{Store, StoreError};

/// A disk is given this long to get over an error.
const PATIENCE: Duration = Duration::from_secs(3);
/// One that failed writes gets none. If no probe fails as they did, it is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_secs(30);
const PROBE_FILE: &str = "probe";

/// Errors with no success between them.
struct Streak {
    first: Instant,
    last: Instant,
    cause: String,
}

#[derive(Default)]
pub(crate) struct Failures {
    writes: Option<Streak>,
    probes: Option<Streak>,
}

fn note(streak: &mut Option<Streak>, cause: Option<String>) {
    let (earlier, now) = (streak.take(), Instant::now());
    let first = earlier.filter(|it| it.last.elapsed() < 2 * RETRY_AFTER).map_or(now, |it| it.first);
    *streak = cause.map(|cause| Streak { first, last: now, cause });
}

/// A disk that cannot be changed says that first, even if there is no such file.
fn probe(disk: &dyn Disk, writes: bool) -> io::Result<()> {
    let remove = || match disk.remove(PROBE_FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    };
    remove()?;
    if writes {
        let file = disk.create(PROBE_FILE)?;
        let read = |()| {
            file.uncache();
            file.read_at(0, 1).map(drop)
        };
        let written = file.append(&[&[0]]).and_then(|()| file.sync()).and_then(read);
        drop(file);
        written.and(remove())?;
    }
    Ok(())
}

impl Store {
    /// Whether a probe is worth a write.
    fn is_suspect(&self) -> bool {
        let has_streak = {
            let Failures { writes, probes } = &*self.0.failures.lock();
            writes.is_some() || probes.is_some()
        };
        has_streak || self.0.packs.take_read_failure()
    }

    pub(crate) fn note_write(&self, outcome: &Result<(), StoreError>) {
        let cause = outcome.as_ref().err().filter(|error| matches!(error, StoreError::Disk(_)));
        note(&mut self.0.failures.lock().writes, cause.map(ToString::to_string));
    }

    /// Probes the disk, and gives the cause if it has kept failing. A full one has not failed.
    pub async fn disk_failure(&self) -> Option<String> {
        let (disk, has_failed) = (self.0.disk.clone(), self.0.failures.lock().writes.is_some());
        let is_suspect = self.is_suspect();
        let outcome = self.offload(move || probe(&*disk, is_suspect)).await;
        let Failures { writes, probes } = &mut *self.0.failures.lock();
        // The probes met the same fault as the writes, so they can tell that it is over.
        if has_failed && probes.is_some() && outcome.is_ok() {
            *writes = None;
        }
        let error = outcome.err().filter(|error| !is_full(error));
        note(probes, error.map(|error| error.to_string()));
        let lasts = |it: &&Streak| it.last - it.first > PATIENCE && it.last.elapsed() < RETRY_AFTER;
        writes.iter().chain(&*probes).find(lasts).map(|streak| streak.cause.clone())
    }
}
