//! A machine's disk: the store's simulated one, with calls that block for virtual time as real ones do.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ripplecast_store::disk::{Disk, DiskFile, SimDisk, Space};

use crate::kernel::{self, instantly};

const ACCESS: Duration = Duration::from_micros(20);
const SLOW_ACCESS: Duration = Duration::from_millis(50);
const SLOW_SYNC: Duration = Duration::from_millis(450);

#[derive(Clone)]
pub struct Disks {
    pub control: SimDisk,
    pub packs: SimDisk,
    pub cache: SimDisk,
    pub roll: Option<SimDisk>,
}

impl Disks {
    pub fn empty() -> Self {
        let [control, packs, cache] = [(); 3].map(|()| SimDisk::new(fastrand::u64(..)));
        Self { control, packs, cache, roll: None }
    }

    pub fn map(&self, change: impl Fn(&SimDisk) -> SimDisk) -> Self {
        let [control, packs, cache] = [&self.control, &self.packs, &self.cache].map(&change);
        Self { control, packs, cache, roll: self.roll.as_ref().map(change) }
    }

    /// The catalogue has space set aside.
    pub fn set_full(&self, is_full: bool) {
        for disk in [&self.packs, &self.cache] {
            disk.set_capacity(if is_full { disk.used_bytes() } else { 1 << 40 });
        }
    }

    /// As a server's folder takes them.
    pub fn timed(&self, pace: &Pace) -> [Arc<dyn Disk>; 3] {
        [&self.control, &self.packs, &self.cache].map(|disk| timed(disk, pace))
    }
}

pub fn timed(disk: &SimDisk, pace: &Pace) -> Arc<dyn Disk> {
    Arc::new(Timed(disk.clone(), pace.clone()))
}

#[derive(Clone, Default)]
pub struct Pace {
    pub is_slow: Arc<AtomicBool>,
    pub is_frozen: Arc<AtomicBool>,
}

impl Pace {
    fn access<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.is_slow.load(Relaxed) {
            std::thread::sleep(SLOW_ACCESS)
        } else {
            kernel::spend(ACCESS)
        }
        instantly(work)
    }

    fn write<T>(&self, work: impl FnOnce() -> T) -> T {
        while self.is_frozen.load(Relaxed) {
            std::thread::sleep(SLOW_ACCESS);
        }
        self.access(work)
    }

    fn sync<T>(&self, work: impl FnOnce() -> T) -> T {
        let usual = Duration::from_micros(fastrand::u64(200..3000));
        std::thread::sleep(if self.is_slow.load(Relaxed) { SLOW_SYNC } else { usual });
        instantly(work)
    }
}

struct Timed<T>(T, Pace);

impl Timed<SimDisk> {
    fn file(&self, file: Box<dyn DiskFile>) -> Box<dyn DiskFile> {
        Box::new(Timed(file, self.1.clone()))
    }
}

impl Disk for Timed<SimDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        instantly(|| self.0.list())
    }

    fn birth(&self, name: &str) -> io::Result<u64> {
        instantly(|| self.0.birth(name))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        instantly(|| self.0.create(name)).map(|file| self.file(file))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        instantly(|| self.0.open(name)).map(|file| self.file(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        instantly(|| self.0.remove(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        instantly(|| self.0.rename(from, to))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.1.sync(|| self.0.sync_names())
    }

    fn space(&self) -> io::Result<Space> {
        instantly(|| self.0.space())
    }
}

impl DiskFile for Timed<Box<dyn DiskFile>> {
    fn size_bytes(&self) -> io::Result<u64> {
        instantly(|| self.0.size_bytes())
    }

    fn append(&self, parts: &[&[u8]]) -> io::Result<()> {
        self.1.write(|| self.0.append(parts))
    }

    fn read_at(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        self.1.access(|| self.0.read_at(offset, bytes))
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.1.access(|| self.0.truncate(size_bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.1.sync(|| self.0.sync())
    }
}
