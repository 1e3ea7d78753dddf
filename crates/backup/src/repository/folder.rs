//! Objects as files in a folder. The folders of `object_store` leave out a file whose `stat` fails.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use ripplecast_api::ApiError;
use rustix::io::Errno;

use super::{Fault, Flaw, Listing, Place, Stored, unknown_url};
use crate::format::{BACKUPS, Key};

/// A file counts as missing or unreadable once so many reads have said so.
const READS: usize = 3;
/// How file systems report a bad sector or a wrong checksum.
const DECAY: [Errno; 3] = [Errno::IO, Errno::BADMSG, Errno::UCLEAN];

pub(super) struct Folder {
    root: PathBuf,
    /// The folders whose own names are known to be durable.
    made: Mutex<BTreeSet<PathBuf>>,
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().expect("it is under the root")
}

fn names(folder: &Path) -> io::Result<BTreeSet<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}

/// An earlier command may have made any of the folders above, and ended before it synced them.
fn make_root(path: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let is_foreign = [InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported];
    path.canonicalize()?.ancestors().skip(1).try_for_each(|folder| match sync(folder) {
        Err(error) if is_foreign.contains(&error.kind()) => Ok(()),
        synced => synced,
    })
}

impl Folder {
    pub fn open(path: &str, may_create: bool) -> Result<Self, ApiError> {
        // `s3:/bucket` or `host:path` is not meant to make a folder of that name here.
        if path.is_empty() || path.split('/').next().is_some_and(|first| first.contains(':')) {
            return Err(unknown_url(path));
        }
        let unusable = |error: io::Error| {
            ApiError::invalid(format!("the folder {path} cannot be used: {error}"))
                .cure("check its path, and that its disk is mounted")
        };
        if may_create {
            make_root(path.as_ref()).map_err(unusable)?;
        }
        let root = fs::read_dir(path).and_then(|_| fs::canonicalize(path)).map_err(unusable)?;
        Ok(Self { made: Mutex::new([root.clone()].into()), root })
    }

    fn make(&self, folder: &Path) -> io::Result<()> {
        if self.made.lock().contains(folder) {
            return Ok(());
        }
        self.make(parent(folder))?;
        match fs::create_dir(folder) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => sync(parent(folder))?,
        }
        self.made.lock().insert(folder.to_owned());
        Ok(())
    }

    fn list_files(&self, folder: &str, listing: &mut Listing) -> io::Result<()> {
        let (path, mut vanished) = (self.root.join(folder), Vec::new());
        let stored = |file: fs::Metadata| {
            io::Result::Ok(Stored { bytes: file.len(), modified: file.modified()?.into() })
        };
        for name in names(&path)? {
            let Some(key) = Key::parse(&format!("{folder}/{name}")) else { continue };
            match fs::metadata(path.join(&name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => vanished.push((name, key)),
                file => _ = listing.insert(key, stored(file?)?),
            }
        }
        // Another command may have removed them, and then the folder no longer has their names.
        let left = if vanished.is_empty() { BTreeSet::new() } else { names(&path)? };
        for (name, key) in vanished.into_iter().filter(|it| left.contains(&it.0)) {
            listing.insert(key, stored(fs::symlink_metadata(path.join(name))?)?);
        }
        Ok(())
    }

    fn path(&self, key: Key) -> PathBuf {
        self.root.join(key.to_string())
    }
}

impl Place for Folder {
    fn list(&self, folder: &str) -> Result<Listing, Fault> {
        let mut listing = Listing::new();
        if !names(&self.root)?.contains(folder) {
            return Ok(listing);
        }
        if folder == BACKUPS {
            self.list_files(folder, &mut listing)?;
            return Ok(listing);
        }
        let is_own =
            |name: &String| name.len() == 2 && name.bytes().all(|it| it.is_ascii_hexdigit());
        for part in names(&self.root.join(folder))?.into_iter().filter(is_own) {
            self.list_files(&format!("{folder}/{part}"), &mut listing)?;
        }
        Ok(listing)
    }

    fn get(&self, key: Key) -> Result<Result<Bytes, Flaw>, Fault> {
        let read = || fs::read(self.path(key));
        match (1..READS).fold(read(), |outcome, _| outcome.or_else(|_| read())) {
            Ok(bytes) => Ok(Ok(bytes.into())),
            Err(error) => match Errno::from_io_error(&error) {
                Some(Errno::NOENT) => Ok(Err(Flaw::Missing)),
                Some(number) if DECAY.contains(&number) => Ok(Err(Flaw::Unreadable)),
                _ => Err(error.into()),
            },
        }
    }

    fn put(&self, key: Key, bytes: Bytes) -> Result<(), Fault> {
        let (path, draft) =
            (self.path(key), self.path(Key { draft: Some(fastrand::u64(..)), ..key }));
        self.make(parent(&path))?;
        let mut file = File::create_new(&draft)?;
        let written = file.write_all(&bytes).and_then(|()| file.sync_all());
        drop(file);
        // A draft that stays is freed by the next `--keep`.
        written
            .and_then(|()| fs::rename(&draft, &path))
            .inspect_err(|_| _ = fs::remove_file(&draft))?;
        Ok(sync(parent(&path))?)
    }

    fn remove(&self, keys: &[Key]) -> Result<(), Fault> {
        let paths = Vec::from_iter(keys.iter().map(|key| self.path(*key)));
        let remove = |path| match fs::remove_file(path) {
            Ok(()) => None,
            Err(error) => Some((path, error)),
        };
        let failed: Vec<(&PathBuf, _)> = paths.par_iter().filter_map(remove).collect();
        BTreeSet::from_iter(paths.iter().map(|path| parent(path)))
            .into_iter()
            .try_for_each(sync)?;
        // Another command may have removed a file first.
        for (path, error) in failed {
            if error.kind() != ErrorKind::NotFound || path.try_exists()? {
                return Err(error.into());
            }
        }
        Ok(())
    }

    fn may_remove_late(&self) -> bool {
        false
    }

    fn cure(&self) -> &'static str {
        "check the folder's disk, permissions and free space, and run the command again"
    }
}
