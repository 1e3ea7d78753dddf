//! The file by which a job's first agent takes a folder, and gives the recording its identity.
//!
//! Its first line has the identity, then what the job's ranks have in common. Its writer keeps it
//! locked. Any further line closes the claim: the job is over, and its files are being removed.

use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Seek, Write};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use super::{if_present, ranks_in};

pub(super) const FILE: &str = "ripplecast-recording";
/// How long a claim may be empty before its writer counts as dead.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Claim {
    pub identity: String,
    pub kind: String,
    pub is_closed: bool,
}

fn random_word() -> String {
    format!("{:016x}", RandomState::new().hash_one(SystemTime::now()))
}

impl Claim {
    /// None if there is none, or it is still being written.
    pub fn read(folder: &Path) -> io::Result<Option<Self>> {
        Ok(if_present(fs::read_to_string(folder.join(FILE)))?.and_then(|text| Self::parse(&text)))
    }

    fn parse(text: &str) -> Option<Self> {
        let (line, rest) = text.split_once('\n')?;
        let (identity, kind) = line.split_once(' ')?;
        Some(Self { identity: identity.into(), kind: kind.into(), is_closed: !rest.is_empty() })
    }

    /// The folder's claim, with its file if this call made it. None if the folder is in use and has
    /// no claim that can be joined.
    pub fn make_or_read(folder: &Path, kind: &str) -> io::Result<Option<(Self, Option<File>)>> {
        let (path, began) = (folder.join(FILE), Instant::now());
        loop {
            if let Some(claim) = Self::read(folder)? {
                return Ok(Some((claim, None)));
            }
            // Releases before 0.4 claimed nothing.
            if !ranks_in(folder)?.is_empty() && !path.try_exists()? {
                return Ok(None);
            }
            let error = match fs::create_dir_all(folder).and_then(|()| File::create_new(&path)) {
                Ok(mut file) => {
                    // Some cluster file systems have no locks. Then no job is seen to have ended.
                    let _ = file.try_lock();
                    let claim =
                        Self { identity: random_word(), kind: kind.into(), is_closed: false };
                    let written = file.write_all(format!("{} {kind}\n", claim.identity).as_bytes());
                    // The job's other agents would wait for an empty one.
                    written.inspect_err(|_| drop(fs::remove_file(&path)))?;
                    file.sync_data()?;
                    return Ok(Some((claim, Some(file))));
                }
                Err(error) => error,
            };
            // Another job is writing the claim, or has just removed the folder.
            match (error.kind(), began.elapsed() > PATIENCE) {
                (ErrorKind::AlreadyExists | ErrorKind::NotFound, false) => {}
                (ErrorKind::AlreadyExists, true) => return Ok(None),
                _ => return Err(error),
            }
            std::thread::sleep((began.elapsed() / 8).max(Duration::from_millis(1)));
        }
    }

    /// Whether the claim's writer still runs. None if there is no claim, or no lock to tell by.
    pub fn is_held(folder: &Path) -> io::Result<Option<bool>> {
        let file = if_present(File::open(folder.join(FILE)))?;
        Ok(file.and_then(|file| match file.try_lock_shared() {
            Ok(()) => Some(false),
            Err(TryLockError::WouldBlock) => Some(true),
            Err(TryLockError::Error(_)) => None,
        }))
    }

    /// Closes the claim if it has this identity. Of all callers, only the first is given true.
    pub fn close(folder: &Path, identity: &str) -> io::Result<bool> {
        let file = File::options().read(true).append(true).open(folder.join(FILE));
        let Some(mut file) = if_present(file)? else { return Ok(false) };
        let claim = Self::parse(&io::read_to_string(&file)?);
        if claim.is_none_or(|claim| claim.identity != identity || claim.is_closed) {
            return Ok(false);
        }
        let line = format!("saved {}\n", random_word());
        file.write_all(line.as_bytes())?;
        file.sync_data()?;
        file.rewind()?;
        Ok(io::read_to_string(&file)?.split_inclusive('\n').nth(1) == Some(&line))
    }
}
