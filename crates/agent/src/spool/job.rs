//! Keeps MPI jobs apart, though their ranks tell each other nothing.
//!
//! A job's first agent claims a folder and draws the recording's identity, which every rank's header
//! then has. So no server takes chunks of two recordings for one trace. The spool itself is the first
//! job's folder, and each further job that is started with it gets one inside it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use ripplecast_trace::{RankId, TraceHeader};

use super::claim::Claim;
use super::{Flag, RankFile, if_present, ranks_in};
use crate::launch;

fn folder_of(spool: &Path, job: u32) -> PathBuf {
    if job == 1 { spool.into() } else { spool.join(format!("job-{job}")) }
}

/// The folders of `spool` for its jobs, in their order.
pub fn folders(spool: &Path) -> io::Result<Vec<PathBuf>> {
    let mut jobs = vec![1];
    for entry in if_present(fs::read_dir(spool))?.into_iter().flatten() {
        let number = |name: &str| name.strip_prefix("job-")?.parse::<u32>().ok();
        let entry = entry?;
        if let Some(job) = entry.file_name().to_str().and_then(number)
            && if_present(entry.path().metadata())?.is_some_and(|found| found.is_dir())
        {
            jobs.push(job);
        }
    }
    jobs.sort_unstable();
    jobs.dedup();
    Ok(jobs.into_iter().map(|job| folder_of(spool, job)).collect())
}

/// Those that hold a rank. Each is a spool itself.
pub fn recordings(spool: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for folder in folders(spool)? {
        if !ranks_in(&folder)?.is_empty() {
            found.push(folder);
        }
    }
    Ok(found)
}

/// What a spool held before the rank entered `MPI_Init`, and so before its job could claim anything.
/// Folders are freed and used again, so it knows the jobs by their identities.
pub(crate) struct Arrival {
    pub spool: PathBuf,
    /// The job's folder, unless another job is running.
    pub folder: PathBuf,
    /// The jobs that had begun, and how many of them there are up to the last that had ended.
    begun: Vec<String>,
    ended: usize,
}

/// A rank's place in a spool.
pub(crate) struct Seat {
    pub file: RankFile,
    pub folder: PathBuf,
    /// Whether no earlier job has been recorded in the spool.
    pub is_first: bool,
    /// Only the agent that claimed the folder has it.
    pub claim: Option<File>,
}

fn unwritable(folder: &Path, error: io::Error) -> io::Error {
    io::Error::other(format!("cannot write in {}: {error}", folder.display()))
}

impl Arrival {
    pub fn at(spool: &Path) -> io::Result<Self> {
        let (mut begun, mut ended) = (Vec::new(), 0);
        loop {
            let folder = folder_of(spool, begun.len() as u32 + 1);
            let failed = |error| unwritable(&folder, error);
            let Some(claim) = Claim::read(&folder).map_err(failed)? else { break };
            begun.push(claim.identity);
            if claim.is_closed || Claim::is_held(&folder).map_err(failed)? == Some(false) {
                ended = begun.len();
            }
        }
        Ok(Self { spool: spool.into(), folder: folder_of(spool, ended as u32 + 1), begun, ended })
    }

    /// `launch` has the launchers' own [names](launch::names) for the job.
    pub fn seat(&self, rank: RankId, ranks: u32, mpi: &str, launch: &str) -> io::Result<Seat> {
        let (size, launch) = (format!("{ranks} {mpi:?} "), format!("{launch:?}"));
        let kind = format!("{size}{launch}");
        let may_be_own = |claim: &Claim| {
            let is_over = claim.is_closed || self.begun[..self.ended].contains(&claim.identity);
            let agrees = |it: &str| !launch::differ(it.trim_matches('"'), launch.trim_matches('"'));
            ranks > 1 && !is_over && claim.kind.strip_prefix(&size).is_some_and(agrees)
        };
        let (mut raced, mut is_first) = (false, true);
        let mut try_folder = |folder: &Path| loop {
            let found = Claim::make_or_read(folder, &kind)?;
            let Some((claim, made)) =
                found.filter(|(claim, made)| made.is_some() || may_be_own(claim))
            else {
                is_first = is_first && ranks_in(folder)?.is_empty();
                return Ok(None);
            };
            let identity = &claim.identity;
            let source = format!("recorded under {mpi}{}{identity}", TraceHeader::BEFORE_IDENTITY);
            let header = TraceHeader { ranks, source, ..TraceHeader::default() };
            let file = match RankFile::create(folder, rank, &header) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => None,
                file => Some(file?),
            };
            // The claim's job has ended meanwhile, and the place was free only because that is saved.
            if Claim::read(folder)?.as_ref() != Some(&claim) {
                file.map_or(Ok(()), |unused| fs::remove_file(unused.path))?;
                continue;
            }
            // A job that began with this one has the file, and others of its ranks may lose too.
            raced |= file.is_none() && made.is_none() && !self.begun.contains(identity);
            if raced {
                Flag::MIXED.set(folder)?;
            }
            if file.as_ref().is_some_and(|file| !file.is_locked) {
                Flag::UNLOCKED.set(folder)?;
            }
            is_first &= file.is_some();
            return Ok(file.map(|file| Seat {
                file,
                folder: folder.into(),
                is_first,
                claim: made,
            }));
        };
        let mut job = 1;
        loop {
            let folder = folder_of(&self.spool, job);
            if let Some(seat) = try_folder(&folder).map_err(|error| unwritable(&folder, error))? {
                return Ok(seat);
            }
            job += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spool::{Spool, SpoolError};

    fn seat(arrival: &Arrival, rank: u32, ranks: u32, launch: &str) -> Seat {
        arrival.seat(RankId(rank), ranks, "MPI", launch).unwrap()
    }

    #[test]
    fn a_later_job_fills_no_gap_in_an_earlier_one() {
        let spool = tempfile::tempdir().unwrap();
        let first = seat(&Arrival::at(spool.path()).unwrap(), 0, 2, "").file.header;
        let arrival = Arrival::at(spool.path()).unwrap();
        let seats = [1, 0].map(|rank| seat(&arrival, rank, 2, ""));
        assert!(seats.iter().all(|it| it.folder == spool.path().join("job-2") && !it.is_first));
        assert_eq!(seats[0].file.header, seats[1].file.header);
        assert_ne!(seats[0].file.header, first);
        assert_eq!(recordings(spool.path()).unwrap(), [spool.path(), &seats[0].folder]);
    }

    #[test]
    fn a_job_that_starts_as_another_is_saved_has_its_own_identity() {
        for (ranks, is_freed) in [(1, false), (1, true), (2, false), (2, true)] {
            let spool = tempfile::tempdir().unwrap();
            let first = seat(&Arrival::at(spool.path()).unwrap(), 0, ranks, "");
            let arrival = Arrival::at(spool.path()).unwrap();
            let identity = Claim::read(spool.path()).unwrap().unwrap().identity;
            assert!(Claim::close(spool.path(), &identity).unwrap());
            assert!(!Claim::close(spool.path(), &identity).unwrap());
            fs::remove_file(&first.file.path).unwrap();
            let late_arrival = Arrival::at(spool.path()).unwrap();
            assert!(!is_freed || crate::spool::clear(spool.path()).unwrap());
            let second = seat(&arrival, 0, ranks, "");
            assert_ne!(second.file.header, first.file.header);
            if ranks > 1 {
                assert_eq!(seat(&late_arrival, 1, ranks, "").file.header, second.file.header);
            }
        }
    }

    #[test]
    fn a_folder_that_cannot_be_examined_is_an_error() {
        let spool = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("job-2", spool.path().join("job-2")).unwrap();
        assert!(recordings(spool.path()).is_err());
    }

    #[test]
    fn a_rank_that_cannot_name_its_job_stays_with_the_others() {
        for launches in [["by=a", "", "by=a"], ["", "by=a", ""]] {
            let spool = tempfile::tempdir().unwrap();
            let arrival = Arrival::at(spool.path()).unwrap();
            let seats = [0, 1, 2].map(|rank| seat(&arrival, rank, 3, launches[rank as usize]));
            assert!(seats.iter().all(|it| it.folder == spool.path()));
        }
    }

    #[test]
    fn jobs_that_start_together_are_told_apart_or_refused() {
        for (launches, apart) in [(["by=a", "by=b"], true), (["", ""], false)] {
            let spool = tempfile::tempdir().unwrap();
            let arrival = Arrival::at(spool.path()).unwrap();
            let seats = [(0, 0), (1, 1), (0, 1), (1, 0)]
                .map(|(job, rank)| seat(&arrival, rank, 2, launches[job]));
            assert_eq!(seats[0].folder == seats[2].folder, apart);
            for folder in recordings(spool.path()).unwrap() {
                assert_eq!(matches!(Spool::open(&folder), Err(SpoolError::Mixed(_))), !apart);
            }
        }
    }
}
