//! A file that takes another's place only once it is whole and on disk.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

pub struct Draft {
    pub file: NamedTempFile,
    target: PathBuf,
}

impl Draft {
    /// A draft of the file that `path` leads to. `None` for a pipe, a device or a process's open
    /// file, such as `/dev/stdout`, which have to be written through.
    pub fn of(path: &Path) -> io::Result<Option<Self>> {
        let mut target = std::path::absolute(path)?;
        for _ in 0..MAX_LINKS {
            let folder = folder_of(&target).canonicalize().map_err(|error| {
                let cause = format!("there is no folder {}", folder_of(&target).display());
                if error.kind() == io::ErrorKind::NotFound {
                    io::Error::other(cause)
                } else {
                    error
                }
            })?;
            let earlier = match target.symlink_metadata() {
                _ if folder.starts_with("/proc") => return Ok(None),
                Ok(found) if found.is_symlink() => {
                    target = folder.join(target.read_link()?);
                    continue;
                }
                Ok(found) if !found.is_file() => return Ok(None),
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                found => found.ok(),
            };
            let mode = Permissions::from_mode(if earlier.is_some() { 0o600 } else { 0o666 });
            let file = tempfile::Builder::new().permissions(mode).tempfile_in(folder);
            let file = file.map_err(|error| io::Error::from(error.kind()))?;
            if let Some(earlier) = earlier {
                // Another group must not get what was meant for the file's own.
                let has_group = std::os::unix::fs::fchown(&file, None, Some(earlier.gid())).is_ok();
                let mode = earlier.mode() & if has_group { 0o777 } else { 0o707 };
                file.as_file().set_permissions(Permissions::from_mode(mode))?;
            }
            return Ok(Some(Self { file, target }));
        }
        Err(rustix::io::Errno::LOOP.into())
    }

    pub fn publish(self) -> io::Result<()> {
        self.file.as_file().sync_all()?;
        self.file.persist(&self.target)?;
        // A folder that only takes files in cannot be opened.
        File::open(folder_of(&self.target)).map_or(Ok(()), |folder| folder.sync_all())
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
