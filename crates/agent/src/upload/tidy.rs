//! Removes a spool that its job made for itself, once the job's trace is sealed and has not failed.
//!
//! An agent that has declared ranks, for itself or as its host's leader, asks for the seal when it ends.
//! So the last of them finds the trace whole. Each removes the files that it declared, which spreads
//! the work over the hosts, and the first also takes those of agents that have left by then.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use ripplecast_api::upload::Uploader;
use ripplecast_trace::{RankId, TraceHeader};

use super::Tail;
use crate::spool::{Flag, Spool, ranks_in, remove_remains};

/// So many files of other agents go before the folder is listed again.
const SWEEP_RANKS: usize = 1024;

/// The ranks that this process has declared. None once it has turned to removing them.
#[derive(Clone)]
pub struct Declared(Arc<Mutex<Option<Vec<RankId>>>>);

impl Declared {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Vec::new()))))
    }

    /// Returns false if that comes too late.
    pub fn take_from(&self, tail: &mut Tail) -> bool {
        let mut ranks = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        ranks.as_mut().map(|ranks| ranks.append(&mut tail.declared)).is_some()
    }

    pub fn finish(&self) -> Vec<RankId> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take().unwrap_or_default()
    }
}

/// After a failure, the rest is left for `slurm collect`.
pub fn remove_when_sealed(
    (spool, folder): (&Path, &Path),
    header: &TraceHeader,
    declared: Vec<RankId>,
    uploader: &Uploader,
) -> Result<(), Box<dyn std::error::Error>> {
    let remove =
        |ranks: Vec<RankId>| Spool::of_ended(folder, header, ranks)?.remove_saved(uploader);
    if !uploader.is_soon_sealed() {
        return Ok(());
    } else if uploader.soon_fails()? {
        let kept = format!("{} is kept for `ripplecast slurm collect`", folder.display());
        Flag::UNBUILT.warn_once(folder, &format!("the job's trace could not be built, so {kept}"));
        return Ok(());
    } else if !remove(declared)? {
        return Ok(());
    }
    let mut next = RankId(0);
    loop {
        let left = Vec::from_iter(ranks_in(folder)?.range(next..).take(SWEEP_RANKS).copied());
        let Some(last) = left.last() else { return Ok(remove_remains(spool, folder)?) };
        next = RankId(last.0 + 1);
        remove(left)?;
    }
}
