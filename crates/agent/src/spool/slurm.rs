//! Spools and names for jobs that a Slurm prolog has set up, with no `record` beside them.
//!
//! Each launch has a spool of its own in the user's root, so it can be removed whatever else the job
//! runs. Its ranks find it from their environment alone.

use std::path::{Path, PathBuf};
use std::{fs, io};

use ripplecast_trace::TraceHeader;

use super::{file, job, provenance};
use crate::launch;

pub const PREFIX: &str = "slurm-";
/// Says that another trace had the step's name first.
const RENAMED: &str = "ripplecast-renamed";

/// `slurm-JOB.STEP` under `srun`, with `rN` after the job once it has been requeued.
pub(crate) fn folder_name(
    proxy: Option<&[String]>,
    variable: impl Fn(&str) -> Option<String>,
) -> String {
    let number = |name| variable(name)?.parse::<u32>().ok();
    let job = number("SLURM_JOB_ID").unwrap_or(0);
    let restart = number("SLURM_RESTART_COUNT").filter(|&count| count > 0);
    let restart = restart.map_or(String::new(), |count| format!("r{count}"));
    let launch = match (launch::other_than_srun(proxy, &variable), number("SLURM_STEP_ID")) {
        (Some(name), _) => format!("launch-{:.12}", blake3::hash(name.as_bytes()).to_hex()),
        (None, Some(step)) => step.to_string(),
        (None, None) => "batch".into(),
    };
    format!("{PREFIX}{job}{restart}.{launch}")
}

/// The name for the recording in `folder`, which is `spool` or one within it. A launch that is no
/// step of its own, or whose name was taken, has the start of its identity in place of the step.
pub fn trace_name(spool: &Path, folder: &Path, header: &TraceHeader) -> String {
    let name = spool.file_name().unwrap_or_default().to_string_lossy();
    let (job, launch) = name.split_once('.').unwrap_or((&name, ""));
    if launch.parse::<u32>().is_ok() && folder == spool && !folder.join(RENAMED).exists() {
        return name.into_owned();
    }
    let identity = header.source.rsplit(TraceHeader::BEFORE_IDENTITY).next().unwrap_or_default();
    format!("{job}.{identity:.8}")
}

/// Makes [`trace_name`] give the other name from now on.
pub fn give_up_name(folder: &Path) -> io::Result<()> {
    fs::write(folder.join(RENAMED), [])
}

/// The launches' spools in a user's root.
pub fn spools(root: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        found.extend(entry.file_name().to_string_lossy().starts_with(PREFIX).then(|| entry.path()));
    }
    found.sort();
    Ok(found)
}

pub(crate) fn has_ranks(folder: &Path) -> bool {
    let is_rank =
        |entry: fs::DirEntry| entry.file_name().to_str().and_then(file::rank_of).is_some();
    fs::read_dir(folder).is_ok_and(|entries| entries.flatten().any(is_rank))
}

/// Removes one recording, and the spool if it holds no other.
pub fn remove(spool: &Path, folder: &Path) {
    for rank in super::ranks_in(folder).unwrap_or_default() {
        let _ = fs::remove_file(file::path_of(folder, rank));
    }
    // Later recordings are numbered by the claims before theirs, so those stay until all can go.
    if folder == spool && !job::has_later_claims(spool) {
        job::clear(spool);
        for name in [RENAMED, provenance::FILE] {
            let _ = fs::remove_file(spool.join(name));
        }
        let _ = fs::remove_dir(spool);
    }
}

#[test]
fn each_launch_of_each_attempt_has_its_own_spool_and_name() {
    let folder = |settings: &str| {
        let value = |name: &str| {
            settings
                .split(' ')
                .find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.into()))
        };
        PathBuf::from(folder_name(None, value))
    };
    let source = format!("recorded under MPI{}0123456789abcdef", TraceHeader::BEFORE_IDENTITY);
    let header = TraceHeader { source, ..TraceHeader::default() };
    for (settings, name) in [
        ("SLURM_JOB_ID=7 SLURM_STEP_ID=3 PMIX_NAMESPACE=slurm.pmix.7.3", "slurm-7.3"),
        ("SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_RESTART_COUNT=2", "slurm-7r2.0"),
        ("SLURM_JOB_ID=7 SLURM_STEP_ID=3 PMIX_NAMESPACE=99", "slurm-7.01234567"),
    ] {
        assert_eq!(trace_name(&folder(settings), &folder(settings), &header), name);
    }
    // Under mpirun, only the ranks on other hosts are within a step.
    let first_host = folder("SLURM_JOB_ID=7 PMIX_NAMESPACE=99");
    assert_eq!(first_host, folder("SLURM_JOB_ID=7 SLURM_STEP_ID=3 PMIX_NAMESPACE=99"));
    assert_ne!(first_host, folder("SLURM_JOB_ID=7 PMIX_NAMESPACE=98"));
}
