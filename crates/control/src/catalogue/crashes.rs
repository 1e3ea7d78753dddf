//! Fails a job that keeps killing servers, and spares those that only ran beside it.
//!
//! Machines also die by themselves, and that must never fail a job. So a death weighs little
//! unless the server was over its memory, and nothing unless it is that server's second. Jobs
//! under suspicion run one at a time, so the last deaths have only one job to blame.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use ripplecast_common::{ApiError, RunState};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::{Catalogue, JobId};

const OVER_MEMORY_WEIGHT: u32 = 4;
const SUSPECT_WEIGHT: u32 = 8;
const FATAL_WEIGHT: u32 = 12;
/// Servers that keep dying as they grow past one size have met a limit that they were not told of.
/// Like servers at like work are often of one size, so any death of another kind disproves that.
const LOWEST_CEILING_BYTES: u64 = 192 << 20;

/// A server's memory just before it died.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastMemory {
    pub resident_bytes: u64,
    pub limit_bytes: u64,
    /// Whether it had just passed its earlier peak.
    pub growing: bool,
}

/// The servers that died while a job was going.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crashes {
    /// Servers that die together count once.
    pub count: u32,
    /// Of those since the job last saved progress.
    pub(super) weight: u32,
    /// What they weigh more, for as long as all that follow die at the same ceiling.
    pub(super) ceiling_weight: u32,
    pub(super) servers: BTreeSet<ServerId>,
    /// What the last of them held, if it was growing.
    pub(super) ceiling_bytes: u64,
}

impl Crashes {
    pub(super) fn is_suspect(&self) -> bool {
        self.weight() >= SUSPECT_WEIGHT
    }

    pub(super) fn forgive(&mut self) {
        (self.weight, self.ceiling_weight) = (0, 0);
    }

    fn weight(&self) -> u32 {
        self.weight + self.ceiling_weight
    }
}

impl Catalogue {
    pub(super) fn crashed(
        &mut self,
        server: ServerId,
        jobs: &[(JobId, u32)],
        memory: LastMemory,
        unix_ms: u64,
    ) {
        let LastMemory { resident_bytes, limit_bytes, growing } = memory;
        for (id, count) in jobs {
            let Some(job) = self.jobs.get_mut(id).filter(|job| job.admitted) else { continue };
            let crashes = &mut Arc::make_mut(job).crashes;
            let ceiling_bytes = if growing { resident_bytes } else { 0 };
            let before = std::mem::replace(&mut crashes.ceiling_bytes, ceiling_bytes);
            let is_at_ceiling = ceiling_bytes >= LOWEST_CEILING_BYTES
                && ceiling_bytes.abs_diff(before) <= before / 8;
            if !is_at_ceiling {
                crashes.ceiling_weight = 0;
            }
            let is_over = resident_bytes > limit_bytes;
            let is_second = !crashes.servers.insert(server);
            if crashes.count == *count && (is_over || is_at_ceiling || is_second) {
                crashes.count += 1;
                crashes.weight += if is_over { OVER_MEMORY_WEIGHT } else { 1 };
                if is_at_ceiling && !is_over {
                    crashes.ceiling_weight += OVER_MEMORY_WEIGHT - 1;
                }
            }
        }
        let going = self.jobs.values().filter(|job| job.admitted && job.crashes.is_suspect());
        let mut suspects: Vec<_> = going.cloned().collect();
        suspects.sort_by_key(|job| Reverse((job.crashes.weight(), job.needs.memory_bytes)));
        let Some((worst, others)) = suspects.split_first() else { return };
        for other in others {
            let job = Arc::make_mut(self.jobs.get_mut(&other.id).expect("it was just listed"));
            (job.admitted, job.leader) = (false, None);
            if let JobId::Run(run) = other.id {
                self.run_mut(run).state = RunState::Queued;
            }
        }
        if worst.crashes.weight() >= FATAL_WEIGHT {
            let cause = format!(
                "it keeps killing servers: they died {} times while it ran, and the last, server \
                 {server}, held {} MiB and took its limit to be {} MiB",
                worst.crashes.count,
                resident_bytes >> 20,
                limit_bytes >> 20
            );
            let error = ApiError::short_of_memory(cause, resident_bytes, limit_bytes)
                .cure("give the servers more memory or see their logs, and then try again");
            self.end_job(worst.fence(), Err(error), unix_ms);
        }
    }
}
