//! Keeps MPI jobs apart, though their ranks tell each other nothing.
//!
//! A job's first agent claims a folder and draws the recording's identity, which every rank's header
//! then has. So no server takes chunks of two recordings for one trace. The spool itself is the first
//! job's folder, and each further job that is started with it gets one inside it.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use ripplecast_trace::{RankId, TraceHeader};

use super::{RankFile, Spool, ranks_in};
use crate::launch;

/// One line: the identity, then what the job's ranks have in common. Its writer keeps it locked.
const CLAIM: &str = "ripplecast-recording";
/// Says that two jobs raced for the folder, and either may have ranks in it.
const MIXED: &str = "ripplecast-mixed";
/// How long a claim may be empty before its writer counts as dead.
const CLAIM_PATIENCE: Duration = Duration::from_secs(30);

fn folder_of(spool: &Path, job: u32) -> PathBuf {
    if job == 1 { spool.into() } else { spool.join(format!("job-{job}")) }
}

/// The folders of `spool` that hold a rank, in the order of their jobs. Each is a spool itself.
pub fn recordings(spool: &Path) -> io::Result<Vec<PathBuf>> {
    let mut jobs = vec![1];
    for entry in fs::read_dir(spool)? {
        let number = |name: &str| name.strip_prefix("job-")?.parse::<u32>().ok();
        let entry = entry?;
        jobs.extend(entry.file_name().to_str().and_then(number).filter(|_| entry.path().is_dir()));
    }
    jobs.sort_unstable();
    jobs.dedup();
    let mut found = Vec::new();
    for folder in jobs.into_iter().map(|job| folder_of(spool, job)) {
        if !ranks_in(&folder)?.is_empty() {
            found.push(folder);
        }
    }
    Ok(found)
}

/// Removes what a job that failed within `MPI_Init` has left in a spool without recordings.
pub fn clear(spool: &Path) {
    let _ = fs::remove_dir_all(spool.join(crate::CLOCKS_FOLDER));
    for name in [CLAIM, MIXED] {
        let _ = fs::remove_file(spool.join(name));
    }
}

pub(super) fn has_later_claims(spool: &Path) -> bool {
    folder_of(spool, 2).exists()
}

pub(crate) fn is_mixed(folder: &Path) -> io::Result<bool> {
    folder.join(MIXED).try_exists()
}

/// What a spool held before the rank entered `MPI_Init`, and so before its job could claim anything.
pub(crate) struct Arrival {
    pub spool: PathBuf,
    /// The first job that had not ended, and the first that had not begun.
    unended: u32,
    unclaimed: u32,
}

/// A rank's place in a spool.
pub(crate) struct Seat {
    pub file: RankFile,
    pub folder: PathBuf,
    /// Whether no earlier job has been recorded in the spool.
    pub is_first: bool,
    _claim: Option<File>,
}

impl Arrival {
    pub fn at(spool: &Path) -> Self {
        let mut arrival = Self { spool: spool.into(), unended: 1, unclaimed: 1 };
        loop {
            let folder = folder_of(spool, arrival.unclaimed);
            let open = || File::open(folder.join(CLAIM));
            let has_ended = match open() {
                // An empty one is about to be locked.
                Ok(claim) => {
                    claim.metadata().is_ok_and(|it| it.len() > 0) && claim.try_lock_shared().is_ok()
                }
                // Releases before 0.4 claimed nothing.
                Err(_) if Spool::is_at(&folder) => open().is_err(),
                Err(_) => return arrival,
            };
            arrival.unclaimed += 1;
            if has_ended {
                arrival.unended = arrival.unclaimed;
            }
        }
    }

    /// The job's folder, unless another job is running.
    pub fn folder(&self) -> PathBuf {
        folder_of(&self.spool, self.unended)
    }

    /// `launch` has the launchers' own [names](launch::names) for the job.
    pub fn seat(&self, rank: RankId, ranks: u32, mpi: &str, launch: &str) -> io::Result<Seat> {
        let (size, launch) = (format!("{ranks} {mpi:?} "), format!("{launch:?}"));
        let kind = format!("{size}{launch}");
        let may_be_own = |claimed: &str| {
            let names = claimed.strip_prefix(&size);
            names.is_some_and(|it| !launch::differ(it.trim_matches('"'), launch.trim_matches('"')))
        };
        let (mut job, mut raced) = (self.unended, false);
        loop {
            let folder = folder_of(&self.spool, job);
            let failed = |error: io::Error| {
                io::Error::other(format!("cannot write in {}: {error}", folder.display()))
            };
            let (line, claim) = claim(&folder, &kind).map_err(failed)?;
            if let Some((identity, _)) = line.split_once(' ').filter(|line| may_be_own(line.1)) {
                let source =
                    format!("recorded under {mpi}{}{identity}", TraceHeader::BEFORE_IDENTITY);
                let header = TraceHeader { ranks, source, ..TraceHeader::default() };
                let file = match RankFile::create(&folder, rank, &header) {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => None,
                    file => Some(file.map_err(failed)?),
                };
                // A job that began with this one has the file, and others of its ranks may lose too.
                raced |= file.is_none() && job >= self.unclaimed && ranks > 1;
                if raced {
                    fs::write(folder.join(MIXED), []).map_err(failed)?;
                }
                if let Some(file) = file {
                    let is_first = !(1..job).any(|it| Spool::is_at(&folder_of(&self.spool, it)));
                    return Ok(Seat { file, folder, is_first, _claim: claim });
                }
            }
            job += 1;
        }
    }
}

/// The line of the folder's claim, with its file if this call made it.
fn claim(folder: &Path, kind: &str) -> io::Result<(String, Option<File>)> {
    let path = folder.join(CLAIM);
    fs::create_dir_all(folder)?;
    match File::create_new(&path) {
        Ok(mut file) => {
            // Some cluster file systems have no locks. Then no job is seen to have ended.
            let _ = file.try_lock();
            let identity = RandomState::new().hash_one(SystemTime::now());
            let line = format!("{identity:016x} {kind}");
            file.write_all(format!("{line}\n").as_bytes())?;
            file.sync_data()?;
            return Ok((line, Some(file)));
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    let began = Instant::now();
    loop {
        let text = fs::read_to_string(&path);
        if let Some(line) = text.as_ref().ok().and_then(|text| text.strip_suffix('\n')) {
            return Ok((line.to_owned(), None));
        }
        if began.elapsed() > CLAIM_PATIENCE {
            return text.map(|_| (String::new(), None));
        }
        std::thread::sleep((began.elapsed() / 8).max(Duration::from_millis(1)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spool::SpoolError;

    fn seat(arrival: &Arrival, rank: u32, ranks: u32, launch: &str) -> Seat {
        arrival.seat(RankId(rank), ranks, "MPI", launch).unwrap()
    }

    #[test]
    fn a_later_job_fills_no_gap_in_an_earlier_one() {
        let spool = tempfile::tempdir().unwrap();
        let first = seat(&Arrival::at(spool.path()), 0, 2, "").file.header;
        let arrival = Arrival::at(spool.path());
        let seats = [1, 0].map(|rank| seat(&arrival, rank, 2, ""));
        assert!(seats.iter().all(|it| it.folder == spool.path().join("job-2") && !it.is_first));
        assert_eq!(seats[0].file.header, seats[1].file.header);
        assert_ne!(seats[0].file.header, first);
        assert_eq!(recordings(spool.path()).unwrap(), [spool.path(), &seats[0].folder]);
    }

    #[test]
    fn a_rank_that_cannot_name_its_job_stays_with_the_others() {
        for launches in [["by=a", "", "by=a"], ["", "by=a", ""]] {
            let spool = tempfile::tempdir().unwrap();
            let arrival = Arrival::at(spool.path());
            let seats = [0, 1, 2].map(|rank| seat(&arrival, rank, 3, launches[rank as usize]));
            assert!(seats.iter().all(|it| it.folder == spool.path()));
        }
    }

    #[test]
    fn jobs_that_start_together_are_told_apart_or_refused() {
        for (launches, apart) in [(["by=a", "by=b"], true), (["", ""], false)] {
            let spool = tempfile::tempdir().unwrap();
            let arrival = Arrival::at(spool.path());
            let seats = [(0, 0), (1, 1), (0, 1), (1, 0)]
                .map(|(job, rank)| seat(&arrival, rank, 2, launches[job]));
            assert_eq!(seats[0].folder == seats[2].folder, apart);
            for folder in recordings(spool.path()).unwrap() {
                assert_eq!(matches!(Spool::open(&folder), Err(SpoolError::Mixed(_))), !apart);
            }
        }
    }
}
