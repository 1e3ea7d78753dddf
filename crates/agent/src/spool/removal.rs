//! The only code that removes a recorded rank's file, and what proves each removal safe.
//!
//! A sealed trace acknowledges only what it had before its seal, and compares hashes to tell. So a
//! file goes once a sealed trace has acknowledged its content again. A cursor, a name or an id proves
//! nothing, since the cluster may have been restored, or the trace replaced, in the meantime.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use ripplecast_api::upload::Uploader;
use ripplecast_trace::{Chunk, ChunkSink, RankDeclaration, SinkError, TraceHeader};

use super::claim::{self, Claim};
use super::{
    Flag, Frame, Frames, Spool, SpoolError, if_present, job, path_of, provenance, ranks_in, slurm,
};

/// Passes one rank on, and counts the chunks that it must have.
struct Counter<'a>(&'a Uploader, AtomicU32);

impl ChunkSink for Counter<'_> {
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError> {
        self.0.begin(header)
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.1.fetch_max(chunk.number.saturating_add(1), Relaxed);
        self.0.chunk(chunk)
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        self.1.fetch_max(declaration.chunks, Relaxed);
        self.0.declare(declaration)
    }
}

fn fingerprint(file: Metadata) -> (u64, u64) {
    (file.ino(), file.len())
}

impl Spool {
    /// Removes its ranks' files if the trace that `uploader` has begun is sealed, and holds all that
    /// they do. Returns whether these were the first of the recording to go.
    pub fn remove_saved(&self, uploader: &Uploader) -> Result<bool, SpoolError> {
        let refused = |error: ripplecast_api::ApiError| SpoolError::Unconfirmed(error.cause);
        let seal = uploader.seal(false).map_err(refused)?;
        if !seal.sealed {
            return Err(SpoolError::Unconfirmed(seal.waiting.unwrap_or_default()));
        }
        let is_whole = seal.unfinished_ranks == Some(0);
        let (mut files, mut chunks) = (Vec::new(), 0);
        for &rank in &self.ranks {
            let path = path_of(&self.folder, rank);
            let unreadable = |error| SpoolError::Read(path.clone(), error);
            let Some(mut frames) = if_present(Frames::open(&path)).map_err(unreadable)? else {
                continue;
            };
            let before = frames.file.metadata().map(fingerprint).map_err(unreadable)?;
            let counter = Counter(uploader, AtomicU32::new(0));
            match frames.ending().map_err(unreadable)? {
                // Its hash covers every chunk, and the seal has checked them against it.
                Some(Frame::Declaration(end)) if is_whole => counter.declare(end)?,
                _ => _ = self.send_frames(rank, frames, true, &counter)?,
            }
            chunks += u64::from(counter.1.into_inner());
            files.push((path, before));
        }
        // Still the same seal, so it was not an open trace of a restored cluster that acknowledged.
        if uploader.seal(false).map_err(refused)? != seal {
            return Err(SpoolError::Unconfirmed("the trace has changed meanwhile".into()));
        }
        let unreadable = |error| SpoolError::Read(self.folder.clone(), error);
        // A trace that was cut at a gap also acknowledges the chunks after it, which it left out.
        let has_no_gap = is_whole
            || match seal.chunks {
                Some(kept) => {
                    kept >= chunks && ranks_in(&self.folder).map_err(unreadable)? == self.ranks
                }
                None => !self.has_dropped()?,
            };
        if !has_no_gap {
            return Err(SpoolError::Unconfirmed("the trace was cut before its end".into()));
        }
        if Flag::MIXED.is_set(&self.folder).map_err(unreadable)? {
            return Err(SpoolError::Mixed(self.folder.clone()));
        }
        let unremovable = |error| SpoolError::Remove(self.folder.clone(), error);
        // No later job may take a removed rank's place. On a full disk none can.
        let full = [ErrorKind::StorageFull, ErrorKind::QuotaExceeded];
        let is_first = match Claim::close(&self.folder, self.identity().unwrap_or_default()) {
            Err(error) if full.contains(&error.kind()) => false,
            closed => closed.map_err(unremovable)?,
        };
        for (path, before) in files {
            let Some(now) = if_present(path.metadata()).map_err(unremovable)? else { continue };
            if fingerprint(now) != before {
                let cause = format!("{} has changed meanwhile", path.display());
                return Err(SpoolError::Unconfirmed(cause));
            }
            // The second is what an agent leaves that is killed while it drops chunks.
            for path in [&path, &path.with_extension("new")] {
                if_present(fs::remove_file(path)).map_err(unremovable)?;
            }
        }
        Ok(is_first)
    }
}

/// Removes all that agents keep beside the ranks' files and the claim.
fn remove_notes(folder: &Path) {
    let _ = fs::remove_dir_all(folder.join(crate::CLOCKS_FOLDER));
    let notes = [provenance::FILE, provenance::DRAFT, slurm::DESTINATION_FILE];
    for name in Flag::ALL.map(|flag| flag.0).into_iter().chain(notes) {
        let _ = fs::remove_file(folder.join(name));
    }
}

/// Frees a folder for another job, unless it holds a rank. Says whether it did.
pub fn clear(folder: &Path) -> io::Result<bool> {
    if !ranks_in(folder)?.is_empty() {
        return Ok(false);
    }
    remove_notes(folder);
    // Last, since the next job may take the folder at once.
    if_present(fs::remove_file(folder.join(claim::FILE)))?;
    Ok(true)
}

/// Removes a spool to which no more jobs will come, unless it holds a rank or another's file.
pub fn remove_empty(spool: &Path) -> io::Result<()> {
    // From the last, since a job takes the first folder that is free.
    for folder in job::folders(spool)?.iter().rev() {
        if !clear(folder)? {
            break;
        }
        if_present(fs::remove_dir(folder))?;
    }
    Ok(())
}

/// Removes what is left of a recording whose ranks have gone, while other jobs may use its spool.
pub(crate) fn remove_remains(spool: &Path, folder: &Path) -> io::Result<()> {
    // Later recordings are numbered by the claims before theirs, so those stay until all can go.
    if job::folders(spool)? == [folder] {
        return clear(folder).and_then(|_| fs::remove_dir(folder));
    }
    if ranks_in(folder)?.is_empty() {
        remove_notes(folder);
    }
    Ok(())
}
