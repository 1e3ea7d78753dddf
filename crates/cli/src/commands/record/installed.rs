//! The copy of the library beside the program, which a job can neither remove nor do without.
//!
//! A rank starts that program as its agent. So a job that cannot see its folder is not recorded in any case.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ripplecast_agent::LIBRARY;

use super::launch::{self, LIBRARY_FILE};
use super::slurm::library_name;

/// Jobs that began before an upgrade keep their own library.
fn folder_beside(program: &Path) -> PathBuf {
    program.with_file_name(format!("ripplecast-{}", library_name()))
}

/// Whether only root and the program's owner can have written `path`. A link never passes.
fn is_as_safe_as(program: &Path, path: &Path) -> std::io::Result<bool> {
    let status = path.symlink_metadata()?;
    Ok([0, program.metadata()?.uid()].contains(&status.uid()) && status.mode() & 0o022 == 0)
}

/// Gives the library's path.
pub fn install() -> anyhow::Result<PathBuf> {
    ensure!(!LIBRARY.is_empty(), "the recorder runs only on Linux with glibc, on x86-64");
    let program = std::env::current_exe()?;
    let folder = folder_beside(&program);
    let (library, cure) =
        (folder.join(LIBRARY_FILE), "run this as root, or as the program's owner");
    launch::provide_library(&folder, LIBRARY).context(cure)?;
    for (path, mode) in [(&folder, 0o755), (&library, 0o644)] {
        ensure!(is_as_safe_as(&program, path)?, "others can write {}; {cure}", path.display());
        fs::set_permissions(path, Permissions::from_mode(mode)).context(cure)?;
    }
    fs::File::open(&library)?.sync_all()?;
    Ok(library)
}

/// The folder of this release's copy, if there is a sound one.
pub fn folder() -> Option<PathBuf> {
    let program = std::env::current_exe().ok()?;
    let folder = folder_beside(&program);
    let library = folder.join(LIBRARY_FILE);
    let is_safe = |path: &Path| is_as_safe_as(&program, path).unwrap_or(false);
    (is_safe(&folder) && is_safe(&library) && fs::read(library).ok()? == LIBRARY).then_some(folder)
}
