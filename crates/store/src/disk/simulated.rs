//! A [`Disk`] in memory that fails as real ones do, under a seed.
//!
//! It keeps exactly what [`Disk`] promises. All else may be lost, cut short or garbled.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use super::{Disk, DiskFile, Space};

#[derive(Clone, Default)]
struct Content {
    bytes: Vec<u8>,
    synced_bytes: usize,
    /// What is in memory alone, as after a failed sync on Linux.
    holes: Vec<Range<usize>>,
}

/// A way in which a disk fails for a while, and loses nothing that was synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    ReadErrors,
    /// No file is listed or can be opened.
    MissingFiles,
    /// Files seem to be half as long as they are.
    ShortFiles,
    /// Reads give zeros.
    Zeros,
    /// Syncs fail, and so does cutting a file.
    SyncErrors,
}

#[derive(Clone)]
struct State {
    random: fastrand::Rng,
    contents: Vec<Content>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    capacity_bytes: u64,
    /// Counts the processes that have used the disk. Only the latest one's calls succeed.
    life: u64,
    changes_left: Option<u32>,
    outage: Option<Outage>,
    /// What each piece of blocking work takes beyond the usual.
    slowness: Duration,
    /// How often its files have been copied one by one.
    copies: u64,
}

impl State {
    fn fail_during(&self, outage: Outage) -> io::Result<()> {
        if self.outage == Some(outage) { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }

    fn visible(&self, file: usize) -> &[u8] {
        let bytes = &self.contents[file].bytes;
        if self.outage == Some(Outage::ShortFiles) { &bytes[..bytes.len() / 2] } else { bytes }
    }

    fn free_bytes(&self) -> u64 {
        let used: usize = self.names.values().map(|&file| self.contents[file].bytes.len()).sum();
        self.capacity_bytes.saturating_sub(used as u64)
    }
}

/// One process's access to a simulated disk. Clones share the disk.
#[derive(Clone)]
pub struct SimDisk {
    state: Arc<Mutex<State>>,
    life: u64,
}

impl SimDisk {
    pub fn new(seed: u64) -> Self {
        let (contents, names, synced_names) = Default::default();
        let state = State {
            random: fastrand::Rng::with_seed(seed),
            contents,
            names,
            synced_names,
            capacity_bytes: 1 << 40,
            life: 0,
            changes_left: None,
            outage: None,
            slowness: Duration::ZERO,
            copies: 0,
        };
        Self { state: Arc::new(Mutex::new(state)), life: 0 }
    }

    /// Kills the process but keeps unsynced writes. Returns the next process's access.
    #[must_use]
    pub fn restart(&self) -> Self {
        let mut state = self.state.lock();
        state.life += 1;
        state.changes_left = None;
        Self { state: self.state.clone(), life: state.life }
    }

    /// As [`Self::restart`], but unsynced bytes and names are lost, torn or kept, at random.
    #[must_use]
    pub fn power_loss(&self) -> Self {
        let mut guard = self.state.lock();
        let State { random, contents, names, synced_names, .. } = &mut *guard;
        if random.u8(..4) == 0 {
            synced_names.clone_from(names);
        }
        names.clone_from(synced_names);
        for Content { bytes, synced_bytes, holes } in contents {
            holes.drain(..).for_each(|hole| bytes[hole].fill(0));
            let point = random.usize(*synced_bytes..=bytes.len());
            match random.u8(..5) {
                0 | 1 => bytes.truncate(*synced_bytes),
                2 => bytes.truncate(point),
                3 => {
                    let end = random.usize(point..=bytes.len());
                    bytes[point..end].fill(0);
                }
                _ => {}
            }
            *synced_bytes = bytes.len();
        }
        drop(guard);
        self.restart()
    }

    /// Fails every call after `changes` more changes, so that a crash can fall between any two.
    pub fn fail_after(&self, changes: u32) {
        self.state.lock().changes_left = Some(changes);
    }

    pub fn set_outage(&self, outage: Option<Outage>) {
        self.state.lock().outage = outage;
    }

    /// Flips one random bit of one random file.
    pub fn flip_bit(&self) {
        let State { random, contents, names, .. } = &mut *self.state.lock();
        let Some(&file) = random.choice(names.values()) else { return };
        if let Some(byte) = random.choice(&mut contents[file].bytes) {
            *byte ^= 1 << random.u8(..8);
        }
    }

    /// Zeroes the middle of every file on the device, while memory still has the right bytes.
    pub fn rot(&self) {
        for Content { synced_bytes, holes, .. } in &mut self.state.lock().contents {
            holes.push(*synced_bytes / 2..*synced_bytes * 3 / 4);
        }
    }

    pub fn set_slowness(&self, slowness: Duration) {
        self.state.lock().slowness = slowness;
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.names.values().map(|&file| state.contents[file].bytes.len() as u64).sum()
    }

    /// A separate disk with the same contents, as a snapshot of the device would give.
    #[must_use]
    pub fn snapshot(&self) -> Self {
        Self { state: Arc::new(Mutex::new(self.state.lock().clone())), life: 0 }.restart()
    }

    /// A separate disk with copies of the files, as `cp` or `tar` would give.
    #[must_use]
    pub fn copy(&self) -> Self {
        let copy = self.snapshot();
        copy.state.lock().copies += 1;
        copy
    }

    fn access(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        if state.life != self.life || state.changes_left == Some(0) {
            return Err(io::Error::other("the simulated disk is gone"));
        }
        Ok(state)
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.access()?;
        state.changes_left = state.changes_left.map(|left| left - 1);
        Ok(state)
    }
}

impl Disk for SimDisk {
    fn birth(&self, _name: &str) -> io::Result<u64> {
        Ok(self.access()?.copies)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let state = self.access()?;
        let names = state.names.keys().filter(|_| state.outage != Some(Outage::MissingFiles));
        Ok(names.cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.change()?;
        if state.names.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let file = state.contents.len();
        state.contents.push(Content::default());
        state.names.insert(name.to_owned(), file);
        Ok(Box::new(SimFile { disk: self.clone(), file }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let state = self.access()?;
        let file = state.names.get(name).filter(|_| state.outage != Some(Outage::MissingFiles));
        let file = *file.ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(SimFile { disk: self.clone(), file }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change()?.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let file = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.change()?;
        state.synced_names = state.names.clone();
        Ok(())
    }

    fn overwrite(&self, name: &str, offset: u64, new: &[u8]) -> io::Result<()> {
        let mut state = self.change()?;
        state.fail_during(Outage::SyncErrors)?;
        let file = *state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        let Content { bytes, synced_bytes, .. } = &mut state.contents[file];
        bytes[offset as usize..][..new.len()].copy_from_slice(new);
        *synced_bytes = bytes.len();
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        let state = self.access()?;
        Ok(Space { free_bytes: state.free_bytes(), total_bytes: state.capacity_bytes })
    }

    fn simulated_delay(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        Some(state.slowness + Duration::from_millis(state.random.u64(..8)))
    }
}

struct SimFile {
    disk: SimDisk,
    file: usize,
}

impl DiskFile for SimFile {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.access()?.visible(self.file).len() as u64)
    }

    fn append(&self, parts: &[&[u8]]) -> io::Result<()> {
        let mut state = self.disk.change()?;
        let added = parts.concat();
        let fitting = added.len().min(state.free_bytes() as usize);
        state.contents[self.file].bytes.extend(&added[..fitting]);
        if fitting < added.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn read_at(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let state = self.disk.access()?;
        state.fail_during(Outage::ReadErrors)?;
        let rest = state.visible(self.file).get(offset as usize..);
        let range = rest.and_then(|rest| rest.get(..bytes)).ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(if state.outage == Some(Outage::Zeros) { vec![0; bytes] } else { range.to_vec() })
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.change()?;
        let outcome = state.fail_during(Outage::SyncErrors);
        let Content { bytes, synced_bytes, holes } = &mut state.contents[self.file];
        holes.extend(outcome.is_err().then_some(*synced_bytes..bytes.len()));
        *synced_bytes = bytes.len();
        outcome
    }

    fn uncache(&self) {
        let Content { bytes, holes, .. } = &mut self.disk.state.lock().contents[self.file];
        holes.drain(..).for_each(|hole| bytes[hole].fill(0));
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        let mut state = self.disk.change()?;
        state.fail_during(Outage::SyncErrors)?;
        let Content { bytes, synced_bytes, holes } = &mut state.contents[self.file];
        bytes.truncate(size_bytes as usize);
        *synced_bytes = bytes.len().min(*synced_bytes);
        holes.retain(|hole| hole.end <= bytes.len());
        Ok(())
    }
}
