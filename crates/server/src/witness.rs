//! Finds a place in the machine's memory for the witness of a folder's log.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ripplecast_control::WitnessFile;
use ripplecast_store::disk::RealDisk;
use ripplecast_trace::ServerId;

/// Beside each witness is a link to its folder, so that it can go once that has.
const LINK: &str = "folder";

/// None where a witness would prove nothing, or cannot be kept.
///
/// A server has one, whichever folder it starts on, so that a start on a copy ends that of the original.
pub(crate) fn of_server(server: ServerId, control: &Path) -> Option<WitnessFile> {
    let (boot_id, user) = (crate::config::kernel()?.boot_id, rustix::process::geteuid().as_raw());
    let control = control.canonicalize().ok().filter(|it| is_local(it))?;
    let memory = PathBuf::from(format!("/dev/shm/ripplecast.witnesses.{user}"));
    DirBuilder::new().mode(0o700).create(&memory).ok();
    let found = fs::symlink_metadata(&memory).ok()?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
        return None;
    }
    let (name, folder) = (server.0.to_string(), fs::metadata(&control).ok()?);
    let link = memory.join(&name).with_extension(LINK);
    fs::remove_file(&link).ok();
    symlink(&control, link).ok()?;
    let place = format!("{boot_id} {} {}", folder.dev(), folder.ino()).into_bytes();
    let file = WitnessFile { memory: Arc::new(RealDisk::open(&memory).ok()?), name, place };
    // Another folder's disk may hang.
    std::thread::Builder::new().spawn(move || remove_orphans(&memory)).ok();
    Some(file)
}

/// A folder that other hosts mount may have been changed from there.
fn is_local(folder: &Path) -> bool {
    const EXT: u32 = 0xef53;
    const XFS: u32 = 0x5846_5342;
    const BTRFS: u32 = 0x9123_683e;
    const ZFS: u32 = 0x2fc1_2fc1;
    const TMPFS: u32 = 0x0102_1994;
    const OVERLAY: u32 = 0x794c_7630;
    let kind = rustix::fs::statfs(folder).map(|it| it.f_type as u32);
    matches!(kind, Ok(EXT | XFS | BTRFS | ZFS | TMPFS | OVERLAY))
}

/// Removes the witnesses of folders that are gone. One that is only out of sight, as in another
/// container, keeps its witness while that is written.
fn remove_orphans(memory: &Path) {
    const UNUSED: std::time::Duration = std::time::Duration::from_secs(3600);
    let is_unused = |path: &Path| {
        let age = fs::symlink_metadata(path).and_then(|it| it.modified()).map(|it| it.elapsed());
        age.is_err() || age.is_ok_and(|age| age.is_ok_and(|age| age > UNUSED))
    };
    for link in fs::read_dir(memory).into_iter().flatten().flatten().map(|it| it.path()) {
        let witness = link.with_extension("");
        if link.extension().is_some_and(|it| it == LINK)
            && is_unused(&link)
            && is_unused(&witness)
            && link.try_exists().is_ok_and(|exists| !exists)
        {
            fs::remove_file(witness).ok();
            fs::remove_file(link).ok();
        }
    }
}
