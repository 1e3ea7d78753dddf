//! What `slurm prolog` keeps on each host, so that no job depends on the spools' file system.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use rustix::fs::StatVfsMountFlags;

use super::launch;
use super::slurm::is_private;
use crate::files;

/// Beside the shared library, a link whose target is the name of the folder of each host's copy.
const COPY_NAME: &str = "name-of-copies";

/// Not in `TMPDIR`, which may be shared, and may differ between a job's hosts. Scripts clear `/tmp`,
/// and containers put their scratch there.
fn own_folder() -> anyhow::Result<PathBuf> {
    let within = |all: &str| {
        let folder =
            Path::new(all).join(format!("ripplecast-{}", rustix::process::geteuid().as_raw()));
        files::create_private_dir(&folder)?;
        ensure!(is_private(&folder)?, "others can write in {}", folder.display());
        Ok(folder)
    };
    within("/var/tmp").or_else(|_| within("/tmp"))
}

/// Gives the folder of this host's copy of the library in `shared`.
///
/// A launcher passes the path on to other hosts, so it is the same on all. It is secret, so that nobody
/// else can put a library there on a host where the prolog has not run.
pub fn copy_library(shared: &Path) -> anyhow::Result<PathBuf> {
    let link = shared.join(COPY_NAME);
    match std::os::unix::fs::symlink(ripplecast_api::request_key(), &link) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made?,
    }
    let folder = own_folder()?.join(fs::read_link(link)?);
    launch::provide_library(&folder)?;
    let is_loadable = !rustix::fs::statvfs(&folder)?.f_flag.contains(StatVfsMountFlags::NOEXEC);
    ensure!(is_loadable, "no library can be loaded from {}", folder.display());
    Ok(folder)
}

/// A file that is locked for as long as a process of this host is known to be stuck in `root`.
pub fn hang_marker(root: &Path) -> anyhow::Result<File> {
    let name = blake3::hash(root.as_os_str().as_encoded_bytes()).to_hex();
    files::open_lock(&own_folder()?.join(format!("hang-{name:.16}")))
}
