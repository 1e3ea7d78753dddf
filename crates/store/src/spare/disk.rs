//! The packs' folder, with further packs that lie inside the file `spare`.
//!
//! That file is written over in place, so such a pack takes no free block and no inode. It begins with a
//! chain of entries, each with one frame of one pack. An entry's checksum goes on from that of the one
//! before, so the chain ends at a torn or stale one. These packs are moved out once there is room.
//!
//! A removal is saved only when the last pack goes. One that returns before then holds nothing but
//! votes that were cast, and is removed again.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Buf;
use parking_lot::{Mutex, RwLock};

use crate::cache::reserve_bytes;
use crate::disk::{Disk, DiskFile, Space, is_full};

const FILE: &str = "spare";
/// An entry's length and checksum.
const HEAD_BYTES: u64 = 8;
const BLOCK_BYTES: u64 = 128 << 10;

pub(crate) struct SpareDisk {
    folder: Arc<dyn Disk>,
    /// Where the file is.
    pub home: Arc<dyn Disk>,
    packs: RwLock<BTreeMap<String, SparePack>>,
    /// That of the last entry. It is locked while the file changes.
    checksum: Mutex<u32>,
    used_bytes: AtomicU64,
    size_bytes: AtomicU64,
}

#[derive(Clone, Default)]
struct SparePack(Arc<RwLock<Vec<u8>>>);

fn open(disk: &dyn Disk) -> io::Result<Option<Box<dyn DiskFile>>> {
    match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}

impl SpareDisk {
    pub fn open(folder: Arc<dyn Disk>, home: Arc<dyn Disk>) -> Self {
        let (packs, checksum, used_bytes, size_bytes) = Default::default();
        let disk = Self { folder, home, packs, checksum, used_bytes, size_bytes };
        if let Err(error) = disk.read_entries() {
            // As with any disk that has gone back, the server is in doubt until its peers have made that good.
            tracing::warn!(file = FILE, %error, "a file cannot be read");
        }
        disk
    }

    fn read_entries(&self) -> io::Result<()> {
        let Some(file) = open(&*self.home)? else { return Ok(()) };
        self.size_bytes.store(file.size_bytes()?, Relaxed);
        let mut checksum = self.checksum.lock();
        while let Some(room_bytes) = self.room_bytes().checked_sub(HEAD_BYTES) {
            let start = self.used_bytes.load(Relaxed);
            let mut head = &file.read_at(start, HEAD_BYTES as usize)?[..];
            let (bytes, expected) = (u64::from(head.get_u32_le()), head.get_u32_le());
            if !(1..=room_bytes).contains(&bytes) {
                break;
            }
            let body = file.read_at(start + HEAD_BYTES, bytes as usize)?;
            if crc32c::crc32c_append(*checksum, &body) != expected {
                break;
            }
            self.take_in(&mut checksum, &body)?;
        }
        drop(checksum);
        // Release 0.5.0 does not see these, so after going back to it a file may have one's name.
        let names = Vec::from_iter(self.packs.read().keys().cloned());
        names
            .iter()
            .filter(|it| self.folder.open(it).is_ok())
            .try_for_each(|it| self.remove(it))?;
        match self.used_bytes.load(Relaxed) {
            0 => Ok(()),
            // The last may be in memory alone, if its writer was killed.
            bytes => self.home.overwrite(FILE, 0, &file.read_at(0, bytes as usize)?),
        }
    }

    fn take_in(&self, checksum: &mut u32, body: &[u8]) -> io::Result<()> {
        let (name, frame) = postcard::take_from_bytes(body).map_err(io::Error::other)?;
        self.packs.write().entry(name).or_default().0.write().extend(frame);
        *checksum = crc32c::crc32c_append(*checksum, body);
        self.used_bytes.fetch_add(HEAD_BYTES + body.len() as u64, Relaxed);
        Ok(())
    }

    pub fn room_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed).saturating_sub(self.used_bytes.load(Relaxed))
    }

    pub fn is_in_use(&self) -> bool {
        self.used_bytes.load(Relaxed) > 0
    }

    pub fn holds(&self, pack: &str) -> bool {
        self.packs.read().contains_key(pack)
    }

    /// Durably adds all of `frame` to a pack in the file, or none of it.
    pub fn append(&self, pack: &str, frame: &[u8]) -> io::Result<()> {
        let mut checksum = self.checksum.lock();
        let body = [&postcard::to_stdvec(pack).expect("a name serialises"), frame].concat();
        let head = [body.len() as u32, crc32c::crc32c_append(*checksum, &body)];
        let entry = [head.map(u32::to_le_bytes).as_flattened(), &body].concat();
        loop {
            let left_bytes = self.room_bytes().checked_sub(entry.len() as u64);
            let left_bytes = left_bytes.ok_or(io::ErrorKind::StorageFull)?;
            match self.home.overwrite(FILE, self.used_bytes.load(Relaxed), &entry) {
                // A file system that copies on write gets the room from the file's end.
                Err(error) if is_full(&error) && left_bytes > 0 => {
                    self.cut(self.size_bytes.load(Relaxed) - left_bytes.min(BLOCK_BYTES / 4))?;
                }
                written => return written.and_then(|()| self.take_in(&mut checksum, &body)),
            }
        }
    }

    fn cut(&self, size_bytes: u64) -> io::Result<()> {
        match (open(&*self.home)?, size_bytes) {
            (None, _) => {}
            (Some(_), 0) => self.home.remove(FILE)?,
            (Some(file), _) => file.truncate(size_bytes)?,
        }
        self.size_bytes.store(size_bytes, Relaxed);
        Ok(())
    }

    /// Leaves this much room in the file, or as much as the disk gives. Uploads stop before it does.
    pub fn resize(&self, room_bytes: u64) -> io::Result<()> {
        let _turn = self.checksum.lock();
        let wanted_bytes = self.used_bytes.load(Relaxed) + room_bytes;
        if wanted_bytes <= self.size_bytes.load(Relaxed) {
            return self.cut(wanted_bytes);
        }
        let space = self.home.space()?;
        let free_bytes @ 1.. = space.free_bytes.saturating_sub(reserve_bytes(space) / 2) else {
            return Ok(());
        };
        let file = open(&*self.home)?.map_or_else(|| self.home.create(FILE), Ok)?;
        let held_bytes = file.size_bytes()?;
        let size_bytes = wanted_bytes.min(held_bytes + free_bytes);
        let grown = (held_bytes..size_bytes).step_by(BLOCK_BYTES as usize).try_for_each(|start| {
            // Zeros would take no space on a file system that compresses.
            let mut block = vec![0; BLOCK_BYTES.min(size_bytes - start) as usize];
            fastrand::Rng::with_seed(start).fill(&mut block);
            file.append(&[&block])
        });
        grown.and(self.cut(file.size_bytes()?))
    }
}

impl Disk for SpareDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.folder.list()?;
        names.extend(self.packs.read().keys().cloned());
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.folder.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let pack = self.packs.read().get(name).cloned();
        pack.map_or_else(|| self.folder.open(name), |pack| Ok(Box::new(pack) as _))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if !self.holds(name) {
            return self.folder.remove(name);
        }
        let mut checksum = self.checksum.lock();
        self.packs.write().remove(name);
        if self.packs.read().is_empty() {
            *checksum = 0;
            self.used_bytes.store(0, Relaxed);
            self.home.overwrite(FILE, 0, &[0; HEAD_BYTES as usize])?;
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.folder.rename(from, to)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_names()
    }

    fn space(&self) -> io::Result<Space> {
        self.folder.space()
    }

    fn simulated_delay(&self) -> Option<Duration> {
        self.folder.simulated_delay()
    }
}

impl DiskFile for SparePack {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.read().len() as u64)
    }

    fn append(&self, _: &[&[u8]]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read_at(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let all = self.0.read();
        let part = all.get(offset as usize..).and_then(|rest| rest.get(..bytes));
        Ok(part.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{RealDisk, SimDisk};

    fn contents(disk: &SpareDisk) -> Vec<(String, String)> {
        let read = |name: String| {
            let file = Disk::open(disk, &name).unwrap();
            let bytes = file.read_at(0, file.size_bytes().unwrap() as usize).unwrap();
            (name, String::from_utf8(bytes).unwrap())
        };
        disk.list().unwrap().into_iter().map(read).collect()
    }

    #[test]
    fn a_file_that_has_got_the_name_of_such_a_pack_takes_its_place() {
        let (folder, home) = (Arc::new(SimDisk::new(0)), Arc::new(SimDisk::new(0)));
        let disk = SpareDisk::open(folder.clone(), home.clone());
        disk.resize(45).and_then(|()| disk.append("a", b"vote")).unwrap();
        folder.create("a").unwrap().append(&[b"chunk"]).unwrap();
        let disk = SpareDisk::open(folder, home);
        assert_eq!(contents(&disk), [("a".into(), "chunk".into())]);
        disk.remove("a").unwrap();
        assert_eq!(contents(&disk), []);
    }

    #[test]
    fn packs_in_the_file_outlast_a_restart_up_to_a_torn_entry_and_take_no_more_room() {
        let folder = tempfile::tempdir().unwrap();
        let home = Arc::new(RealDisk::open(folder.path()).unwrap());
        let start = || SpareDisk::open(Arc::new(SimDisk::new(0)), home.clone());
        let (disk, pair) = (start(), |name: &str, text: &str| (name.to_owned(), text.to_owned()));
        disk.resize(45).unwrap();
        for (pack, frame) in [("a", "one"), ("b", "two"), ("a", "six")] {
            disk.append(pack, frame.as_bytes()).unwrap();
        }
        assert!(is_full(&disk.append("a", b"ten").unwrap_err()));
        assert_eq!(contents(&start()), [pair("a", "onesix"), pair("b", "two")]);
        assert_eq!(home.open(FILE).unwrap().size_bytes().unwrap(), 45);

        home.overwrite(FILE, 38, b"?").unwrap();
        let disk = start();
        assert_eq!(contents(&disk), [pair("a", "one"), pair("b", "two")]);
        disk.remove("a").and_then(|()| disk.remove("b")).unwrap();
        assert_eq!(contents(&start()), []);
        disk.append("c", b"new").unwrap();
        assert_eq!(contents(&start()), [pair("c", "new")]);
    }
}
