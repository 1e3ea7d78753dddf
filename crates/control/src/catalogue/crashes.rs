//! Fails a job that keeps killing servers, and spares those that only ran beside it.
//!
//! Machines also die by themselves, and that must never fail a job. So only deaths over a server's
//! memory can. Others weigh little, and nothing unless it is that server's second, and many of them
//! only hold the job back between its attempts. Jobs under suspicion run one at a time, so the last
//! deaths have only one job to blame.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_common::{ApiError, RunState};
use ripplecast_schedule::Backoff;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::{Catalogue, Job, JobId, Rules};

const OVER_MEMORY_WEIGHT: u32 = 4;
const SUSPECT_WEIGHT: u32 = 8;
const FATAL_WEIGHT: u32 = 12;
const HOLDS: Backoff = Backoff::from_millis(1_000, 300_000);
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
    /// Of those since the job last saved progress, if they can fail it.
    pub(super) weight: u32,
    /// Of the others. Before the fourth rules, that was only for as long as all died at one ceiling.
    pub(super) doubtful_weight: u32,
    pub(super) servers: BTreeSet<ServerId>,
    /// What the last of them held, if it was growing.
    pub(super) ceiling_bytes: u64,
}

impl Crashes {
    pub(super) fn is_suspect(&self) -> bool {
        self.weight() >= SUSPECT_WEIGHT
    }

    /// How long each attempt waits before it begins. Deaths in that time are not the job's.
    pub fn hold(&self) -> Duration {
        self.weight().checked_sub(FATAL_WEIGHT).map_or(Duration::ZERO, |more| HOLDS.after(more))
    }

    pub(super) fn forgive(&mut self) {
        (self.weight, self.doubtful_weight) = (0, 0);
    }

    fn weight(&self) -> u32 {
        self.weight + self.doubtful_weight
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
        let spares = self.rules >= Rules::V4;
        for (id, count) in jobs {
            let Some(job) = self.jobs.get_mut(id).filter(|job| job.admitted) else { continue };
            let Job { crashes, leader, .. } = Arc::make_mut(job);
            let ceiling_bytes = if growing { resident_bytes } else { 0 };
            let before = std::mem::replace(&mut crashes.ceiling_bytes, ceiling_bytes);
            let is_at_ceiling = ceiling_bytes >= LOWEST_CEILING_BYTES
                && ceiling_bytes.abs_diff(before) <= before / 8;
            if !is_at_ceiling && !spares {
                crashes.doubtful_weight = 0;
            }
            let is_over = resident_bytes > limit_bytes;
            let is_second = !crashes.servers.insert(server);
            if crashes.count == *count && (is_over || is_at_ceiling || is_second) {
                crashes.count += 1;
                match is_over {
                    true => crashes.weight += OVER_MEMORY_WEIGHT,
                    false if spares => crashes.doubtful_weight += 1,
                    false => crashes.weight += 1,
                }
                if is_at_ceiling && !is_over {
                    crashes.doubtful_weight += OVER_MEMORY_WEIGHT - 1;
                }
                leader.take_if(|_| spares && !crashes.hold().is_zero());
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
                self.runs.change(run, |run| run.state = RunState::Queued);
            }
        }
        let weight = if spares { worst.crashes.weight } else { worst.crashes.weight() };
        if weight >= FATAL_WEIGHT {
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
        } else if spares && worst.leader.is_none() && !worst.crashes.hold().is_zero() {
            self.make_way(worst.id);
        }
    }

    /// A job that is held back may never end, so the suspects that wait for it go first.
    fn make_way(&mut self, id: JobId) {
        if self.jobs.values().any(|job| job.id != id && job.crashes.is_suspect()) {
            let job = Arc::make_mut(self.jobs.get_mut(&id).expect("it was just listed"));
            job.setback = Some("servers kept dying while it ran".into());
            self.send_back(id);
        }
    }
}
