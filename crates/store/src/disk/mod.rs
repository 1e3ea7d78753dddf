//! A folder of append-only files, real or simulated.
//!
//! Only what was synced is promised to outlast a power loss: a file's bytes by [`DiskFile::sync`],
//! and the creation, renaming or removal of a name by [`Disk::sync_names`].

mod claim;
mod priority;
mod real;
mod reserve;
mod simulated;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use claim::Claim;
pub use real::RealDisk;
pub use reserve::{Reserve, is_full};
pub use simulated::{Outage, SimDisk};

/// The size of the file system that holds a [`Disk`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// One flat folder. Every call may block.
pub trait Disk: Send + Sync + 'static {
    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes an empty file, and fails if the name is taken.
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Replaces `to` in one step.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn sync_names(&self) -> io::Result<()>;
    /// Durably replaces bytes that a file has. That takes no room, unless its file system copies on write.
    fn overwrite(&self, _name: &str, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// A reserve counts as free for the disk that may use it.
    fn space(&self) -> io::Result<Space>;
    /// Tells a file from copies of it, and stays when it is renamed. A clone of the whole device
    /// has the same.
    fn birth(&self, _name: &str) -> io::Result<u64> {
        Ok(0)
    }
    /// How long the next piece of work is to take in virtual time. A real disk takes its own.
    fn simulated_delay(&self) -> Option<Duration> {
        None
    }
}

/// An open file.
pub trait DiskFile: Send + Sync {
    fn size_bytes(&self) -> io::Result<u64>;
    /// Adds `parts` at the end. After an error, any prefix of them may have been added.
    fn append(&self, parts: &[&[u8]]) -> io::Result<()>;
    /// Reads exactly `bytes` bytes.
    fn read_at(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>>;
    /// After an error, a later call may succeed without having written what this one failed to.
    fn sync(&self) -> io::Result<()>;
    /// Has the next reads come from the device, and not from memory.
    fn uncache(&self) {}
    /// Cuts off what comes after `size_bytes`.
    fn truncate(&self, size_bytes: u64) -> io::Result<()>;
}

/// Runs blocking `work` without holding up other tasks.
///
/// On a simulated disk it runs in place, because a second thread would make a seed unrepeatable.
pub async fn offload<T: Send + 'static>(
    disk: &Arc<dyn Disk>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if let Some(delay) = disk.simulated_delay() {
        tokio::time::sleep(delay).await;
        return work();
    }
    unblock(work).await
}

/// Runs `work` on a thread that may block.
pub async fn unblock<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    // A new thread has the priority of its starter, which outside a task may be far lower than the runtime's.
    let ended = match tokio::task::try_id() {
        Some(_) => tokio::task::spawn_blocking(work).await,
        None => tokio::spawn(async { tokio::task::spawn_blocking(work).await }).await.flatten(),
    };
    match ended.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
