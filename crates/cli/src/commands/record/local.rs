//! What `record` and `slurm prolog` keep on a host, so that no job depends on the spools' file system.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use ripplecast_agent::{LIBRARY, library_in_place_of};
use rustix::fs::StatVfsMountFlags;
use serde::{Deserialize, Serialize};

use super::launch;
use super::slurm::is_private;
use crate::files;

/// Beside the shared library, a link whose target is the name of the folder of each host's copy.
const COPY_NAME: &str = "name-of-copies";

/// `record --env` cannot tell when its job ends. So many jobs' copies stay, and any that are this young.
const KEPT_JOBS: (usize, Duration) = (16, Duration::from_secs(24 * 3600));

/// Where tasks load the library from.
#[derive(Serialize, Deserialize)]
pub struct Copies {
    pub folder: OsString,
    /// A file that the linker opens only if the one in `folder` is gone.
    pub spare: Option<OsString>,
}

/// A script's `rm -r *` passes over it.
fn folder_in(all: &str) -> PathBuf {
    Path::new(all).join(format!(".ripplecast-{}", rustix::process::geteuid().as_raw()))
}

fn make_private(folder: PathBuf) -> anyhow::Result<PathBuf> {
    files::create_private_dir(&folder)?;
    ensure!(is_private(&folder)?, "others can write in {}", folder.display());
    Ok(folder)
}

/// Not in `TMPDIR`, which may be shared, and may differ between a job's hosts. Scripts clear `/tmp`,
/// and containers put their scratch there.
fn own_folder() -> anyhow::Result<PathBuf> {
    make_private(folder_in("/var/tmp")).or_else(|_| make_private(folder_in("/tmp")))
}

/// Gives the library's folder, which has that `name` within `own`.
fn provide_in(own: &Path, name: &Path, bytes: &[u8]) -> anyhow::Result<PathBuf> {
    let is_loadable = !rustix::fs::statvfs(own)?.f_flag.contains(StatVfsMountFlags::NOEXEC);
    ensure!(is_loadable, "no library can be loaded from {}", own.display());
    launch::provide_library(&own.join(name), bytes).map(|()| own.join(name))
}

fn remove_old_copies(jobs: &Path) -> std::io::Result<()> {
    let age = |job: fs::DirEntry| {
        Some((job.metadata().ok()?.modified().ok()?.elapsed().ok()?, job.path()))
    };
    let mut earlier = Vec::from_iter(fs::read_dir(jobs)?.flatten().filter_map(age));
    earlier.sort();
    for (_, old) in earlier.iter().skip(KEPT_JOBS.0).filter(|(age, _)| *age > KEPT_JOBS.1) {
        if File::open(old).is_ok_and(|folder| folder.try_lock().is_ok()) {
            let _ = fs::remove_dir_all(old);
        }
    }
    Ok(())
}

/// Makes a copy that stands in for the library in a `spool`, and gives its folder.
///
/// Its name is secret, since a launcher that the library does not know passes it on to other hosts.
pub fn copy_for_job(spool: &Path) -> anyhow::Result<OsString> {
    let shared = spool.join(launch::LIBRARY_FILE);
    ensure!(!shared.as_os_str().as_encoded_bytes().contains(&b' '), "LD_PRELOAD splits at spaces");
    let library = library_in_place_of(&shared).context("the library has no room for a path")?;
    let provide = |own: PathBuf| {
        let jobs = make_private(own.join("jobs"))?;
        remove_old_copies(&jobs)?;
        provide_in(&jobs, ripplecast_api::request_key().as_ref(), &library)
    };
    let in_memory = |_| make_private(folder_in("/dev/shm")).and_then(provide);
    Ok(own_folder().and_then(provide).or_else(in_memory)?.into())
}

/// Keeps a [job's copy](copy_for_job) from later jobs' tidying, and removes it when it is dropped.
pub struct JobsCopy {
    pub folder: Option<OsString>,
    _lock: Option<File>,
}

impl JobsCopy {
    pub fn hold(folder: Option<OsString>) -> Self {
        let opened = folder.as_ref().and_then(|folder| File::open(folder).ok());
        Self { folder, _lock: opened.filter(|file| file.try_lock_shared().is_ok()) }
    }
}

impl Drop for JobsCopy {
    fn drop(&mut self) {
        let _ = self.folder.as_ref().map(fs::remove_dir_all);
    }
}

/// Makes this host's copies of the library in `shared`.
///
/// A launcher passes the path on to other hosts, so it is the same on all. It is secret, so that nobody
/// else can put a library there on a host where the prolog has not run.
pub fn copy_library(shared: &Path) -> anyhow::Result<Copies> {
    let link = shared.join(COPY_NAME);
    match std::os::unix::fs::symlink(ripplecast_api::request_key(), &link) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made?,
    }
    let name = fs::read_link(link)?;
    let provide = |own: PathBuf, bytes: &[u8]| provide_in(&own, &name, bytes);
    // A host's ranks need to share this for MPI, also if each has temporary folders of its own.
    let memory = folder_in("/dev/shm");
    let spare = memory.join(&name).join(launch::LIBRARY_FILE);
    let first = library_in_place_of(&spare).context("the library has no room for a path")?;
    let folder = provide(own_folder()?, &first)?.into();
    let has_spare = make_private(memory).and_then(|own| provide(own, LIBRARY)).is_ok();
    Ok(Copies { folder, spare: has_spare.then(|| spare.into()) })
}

/// A file that is locked for as long as a process of this host is known to be stuck in `root`.
pub fn hang_marker(root: &Path) -> anyhow::Result<File> {
    let name = blake3::hash(root.as_os_str().as_encoded_bytes()).to_hex();
    files::open_lock(&own_folder()?.join(format!("hang-{name:.16}")))
}

#[test]
fn a_running_jobs_copy_stays_however_old_it_is() {
    let jobs = tempfile::tempdir().unwrap();
    let copies = Vec::from_iter((0..KEPT_JOBS.0 + 2).map(|job| jobs.path().join(job.to_string())));
    copies.iter().for_each(|copy| fs::create_dir(copy).unwrap());
    for old in &copies[..2] {
        File::open(old).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let _running = JobsCopy::hold(Some(copies[0].clone().into()));
    remove_old_copies(jobs.path()).unwrap();
    assert_eq!([copies[0].exists(), copies[1].exists()], [true, false]);
}
