//! Disk space that is set aside while there is room, for the votes of [repeats](crate::repeat).
//!
//! A file holds it. It has a share for each record of an open trace, and is cut when a repeat finds no room.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ripplecast_net::Lane;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::cache::reserve_bytes;
use crate::disk::{Disk, DiskFile};
use crate::{Owner, Store};

const FILE: &str = "spare";
/// Two votes for one id, each in a frame of its own.
const RECORD_BYTES: u64 = 256;
/// The file grows by this much, and has one such step beyond its shares.
const STEP_BYTES: u64 = 128 << 10;
const PERIOD: Duration = Duration::from_millis(500);
/// A quota does not show as free space, so the file would at once take back what it gave up.
const REST_AFTER_CUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Spare {
    disk: OnceLock<Arc<dyn Disk>>,
    /// Locked while the file changes.
    last_cut: Mutex<Option<Instant>>,
}

fn open(disk: &dyn Disk) -> io::Result<Option<Box<dyn DiskFile>>> {
    match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}

/// Uploads stop before it does, so it has room for their shares. Gives the size that it has reached.
fn resize(disk: &dyn Disk, wanted_bytes: u64) -> io::Result<u64> {
    let file = match (open(disk)?, wanted_bytes) {
        (None, 0) => return Ok(0),
        (Some(_), 0) => return disk.remove(FILE).map(|()| 0),
        (None, _) => disk.create(FILE)?,
        (Some(file), _) => file,
    };
    let (held_bytes, space) = (file.size_bytes()?, disk.space()?);
    let room_bytes = space.free_bytes.saturating_sub(reserve_bytes(space) / 2);
    let size_bytes = wanted_bytes.min(held_bytes + room_bytes);
    if size_bytes < held_bytes {
        return file.truncate(size_bytes).map(|()| size_bytes);
    }
    for start in (held_bytes..size_bytes).step_by(STEP_BYTES as usize) {
        // Zeros would take no space on a file system that compresses.
        let mut block = vec![0; STEP_BYTES.min(size_bytes - start) as usize];
        fastrand::Rng::with_seed(start).fill(&mut block);
        file.append(&[&block])?;
    }
    Ok(size_bytes)
}

impl Store {
    /// Says, once, where to set space aside, which is on the packs' file system, and which traces are open.
    pub fn keep_spare_room(
        &self,
        disk: Arc<dyn Disk>,
        open_traces: impl Fn() -> Vec<Owner> + Send + 'static,
    ) {
        let (store, disk) = (self.clone(), self.0.spare.disk.get_or_init(|| disk).clone());
        self.0.net.spawn(Lane::Bulk, async move {
            let (packs, mut held_bytes) = (&store.0.packs, None);
            loop {
                sleep(PERIOD).await;
                let records: u64 =
                    open_traces().into_iter().map(|it| packs.written_records(it)).sum();
                // A trace that was cut also votes, for what it has beyond a gap.
                let wanted_bytes = match packs.first_owners(Owner::FIRST.., 1)[..] {
                    [Owner::Trace(_)] => {
                        (records * RECORD_BYTES).next_multiple_of(STEP_BYTES) + STEP_BYTES
                    }
                    _ => 0,
                };
                let mut last_cut = store.0.spare.last_cut.lock().await;
                let has_rested = last_cut.take_if(|it| it.elapsed() > REST_AFTER_CUT).is_some();
                if has_rested || last_cut.is_none() && held_bytes != Some(wanted_bytes) {
                    let disk = disk.clone();
                    held_bytes = store.offload(move || resize(&*disk, wanted_bytes)).await.ok();
                }
            }
        });
    }

    /// Gives up to `bytes` back to the file system, and says whether there were any.
    pub(crate) async fn cut_spare_room(&self, bytes: u64) -> io::Result<bool> {
        let Some(disk) = self.0.spare.disk.get().cloned() else { return Ok(false) };
        let mut last_cut = self.0.spare.last_cut.lock().await;
        *last_cut = Some(Instant::now());
        let cut = move || {
            let Some(file) = open(&*disk)? else { return Ok(false) };
            let held_bytes = file.size_bytes()?;
            file.truncate(held_bytes.saturating_sub(bytes)).map(|()| held_bytes > 0)
        };
        self.offload(cut).await
    }
}
