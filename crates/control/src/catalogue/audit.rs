//! What the last search for lost graphs, results and summaries found.

use std::sync::Arc;

use ripplecast_store::{COPIES, Owner};
use serde::{Deserialize, Serialize};

use super::Catalogue;

/// The signs that something may have been lost. While they stay the same, nothing more has been.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mishaps {
    last_removal: u64,
    /// With the latest start, since each server counts from its own.
    damage: Option<(u64, u64)>,
    /// The latest start, once all holders of something may have restarted. No start misses a run's pack.
    restarts: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub after: Mishaps,
    /// The traces, runs and summaries that lack a blob.
    pub lost: Arc<Vec<Owner>>,
}

impl Catalogue {
    /// None while some member could not keep one.
    pub fn audit(&self) -> Option<&Audit> {
        self.has_additions().then_some(&self.additions.audit)
    }

    /// Takes how much `damage` the servers have found.
    pub fn mishaps(&self, damage: u64) -> Mishaps {
        let (removal, starts) = (self.last_removal(), self.members.values().map(|it| it.starts));
        let audited = self.additions.audit.after.restarts;
        let restarted = starts.clone().filter(|&start| start > audited).count();
        let latest = starts.max().unwrap_or(0);
        Mishaps {
            restarts: if restarted >= self.domains_up().min(COPIES) { latest } else { audited },
            last_removal: if removal.last_trace > 0 { removal.epoch } else { 0 },
            damage: (damage > 0).then_some((damage, latest)),
        }
    }

    pub(super) fn note_audit(&mut self, audit: Audit) {
        if let Some(additions) = self.additions_mut() {
            additions.audit = audit;
        }
    }
}
