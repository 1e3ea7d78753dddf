//! A [`Disk`] that is a folder of the file system.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::priority::Priority;
use super::{Claim, Disk, DiskFile, Reserve, Space, is_full};

#[derive(Debug)]
pub struct RealDisk {
    folder: PathBuf,
    guards: Guards,
}

#[derive(Clone, Debug, Default)]
struct Guards {
    claim: Option<Arc<Claim>>,
    reserve: Option<Arc<Reserve>>,
    /// Whether it may use the reserve, or must leave it whole.
    draws: bool,
    priority: Arc<Priority>,
    is_urgent: bool,
}

impl Guards {
    fn in_turn<T>(&self, write: impl FnOnce() -> T) -> T {
        if self.is_urgent {
            return self.priority.urgently(write);
        }
        self.priority.give_way();
        write()
    }

    fn check(&self) -> io::Result<()> {
        self.claim.as_deref().map_or(Ok(()), Claim::check)
    }

    fn with_room<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        match &self.reserve {
            Some(reserve) if self.draws => reserve.lend(is_full, write),
            Some(reserve) => reserve.leave_whole(write),
            None => write(),
        }
    }

    /// The reserve, if this disk may use it.
    fn own_reserve(&self) -> Option<&Reserve> {
        self.reserve.as_deref().filter(|_| self.draws)
    }

    /// The same as [`Self::with_room`] for a call that adds no data.
    fn with_own_room<T>(&self, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        if self.draws { self.with_room(call) } else { call() }
    }
}

struct RealFile(File, Guards);

impl RealDisk {
    /// Makes `folder` durably if it is not there.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let missing = folder.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&folder)?;
        for parent in folder.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
        Ok(Self { folder, guards: Guards::default() })
    }

    /// It then changes no name and confirms no write once the claim is lost.
    #[must_use]
    pub fn under(mut self, claim: Arc<Claim>) -> Self {
        self.guards.claim = Some(claim);
        self
    }

    /// Its writes may then use the reserve, which it keeps filled.
    #[must_use]
    pub fn drawing_on(mut self, reserve: Arc<Reserve>) -> Self {
        (self.guards.reserve, self.guards.draws) = (Some(reserve), true);
        self
    }

    /// Its writes then go before those of `others`, which leave its reserve whole.
    #[must_use]
    pub fn ahead_of<'a>(mut self, others: impl IntoIterator<Item = &'a mut Self>) -> Self {
        for Self { guards, .. } in others {
            guards.priority = self.guards.priority.clone();
            guards.reserve.clone_from(&self.guards.reserve);
        }
        self.guards.is_urgent = true;
        self
    }

    fn file(&self, name: &str, new: bool) -> io::Result<Box<dyn DiskFile>> {
        let path = self.folder.join(name);
        let open = || File::options().read(true).append(true).create_new(new).open(&path);
        let file = if new { self.guards.with_room(open)? } else { open()? };
        Ok(Box::new(RealFile(file, self.guards.clone())))
    }
}

impl Disk for RealDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.guards.check()?;
        self.file(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.file(name, false).or_else(|error| match error.kind() {
            io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::PermissionDenied => {
                Ok(Box::new(RealFile(File::open(self.folder.join(name))?, self.guards.clone())))
            }
            _ => Err(error),
        })
    }

    /// Its inode, and its time of birth where the file system keeps one.
    fn birth(&self, name: &str) -> io::Result<u64> {
        let found = fs::metadata(self.folder.join(name))?;
        let born =
            found.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        Ok(found.ino().rotate_left(32) ^ born.unwrap_or_default().as_nanos() as u64)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.folder.join(name);
        match &self.guards.claim {
            Some(claim) => claim.through(&path, false, |path| fs::remove_file(path)),
            None => fs::remove_file(path),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let rename =
            |from: &Path| self.guards.with_own_room(|| fs::rename(from, self.folder.join(to)));
        match &self.guards.claim {
            Some(claim) => claim.through(&self.folder.join(from), true, rename),
            None => rename(&self.folder.join(from)),
        }
    }

    fn sync_names(&self) -> io::Result<()> {
        self.guards.in_turn(|| File::open(&self.folder)?.sync_all())?;
        self.guards.own_reserve().inspect(|reserve| reserve.fill(0));
        self.guards.check()
    }

    fn overwrite(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = File::options().write(true).open(self.folder.join(name))?;
        self.guards.check()?;
        self.guards.in_turn(|| file.write_all_at(bytes, offset).and_then(|()| file.sync_data()))?;
        self.guards.check()
    }

    fn space(&self) -> io::Result<Space> {
        let (held_bytes, is_whole) =
            self.guards.own_reserve().map_or((0, true), Reserve::held_bytes);
        let stat = rustix::fs::statvfs(&self.folder)?;
        // A reserve that cannot be filled shows a quota.
        let shown_bytes = if is_whole { stat.f_bavail.saturating_mul(stat.f_frsize) } else { 0 };
        let total_bytes = stat.f_blocks.saturating_mul(stat.f_frsize);
        Ok(Space { free_bytes: shown_bytes.saturating_add(held_bytes), total_bytes })
    }
}

impl DiskFile for RealFile {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn append(&self, parts: &[&[u8]]) -> io::Result<()> {
        let mut slices: Vec<_> =
            parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
        let (mut file, mut rest) = (&self.0, &mut slices[..]);
        while !rest.is_empty() {
            match self.1.in_turn(|| self.1.with_room(|| file.write_vectored(rest))) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => IoSlice::advance_slices(&mut rest, written),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn read_at(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; bytes];
        self.0.read_exact_at(&mut buffer, offset)?;
        Ok(buffer)
    }

    fn uncache(&self) {
        rustix::fs::fadvise(&self.0, 0, None, rustix::fs::Advice::DontNeed).ok();
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.1.check()?;
        self.0.set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        // Some file systems find out only now that they are full. A failed sync is never repeated,
        // but the caller's next try has the reserve.
        let mut synced = Some(self.1.in_turn(|| self.0.sync_data()));
        self.1.with_own_room(|| synced.take().unwrap_or(Err(io::ErrorKind::StorageFull.into())))?;
        if let Some(reserve) = self.1.own_reserve() {
            reserve.fill(self.size_bytes()?);
        }
        self.1.check()
    }
}
