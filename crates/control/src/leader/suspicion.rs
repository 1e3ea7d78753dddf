//! How far the leader distrusts its own probes.
//!
//! Machines fail one or two at a time. When many fall silent together, the likelier cause is the
//! leader's own core or link, or a busy network, and marking them down would only add to the load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use crate::Member;

const TRUSTED_MACHINES: usize = 2;
const DELAY_PER_MACHINE: Duration = Duration::from_secs(1);
/// Jobs wait for a verdict, so one comes in the end, however many machines are silent.
const MAX_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Suspicion {
    /// When each machine last missed a probe, by its domain.
    misses: BTreeMap<String, BTreeMap<String, Instant>>,
    /// When so many were last silent at once.
    peaks: BTreeMap<usize, Instant>,
}

impl Suspicion {
    /// Only the machines that missed a probe while this one was out count as silent with it. Those of one
    /// zone may count as one.
    pub fn note_miss(&mut self, member: &Member, probe: Range<Instant>) {
        self.misses.retain(|_, machines| {
            machines.retain(|_, missed| probe.end - *missed < MAX_DELAY);
            !machines.is_empty()
        });
        let machines = self.misses.entry(member.domain.clone()).or_default();
        machines.insert(member.machine.clone(), probe.end);
        let overlaps = |missed: &&Instant| **missed >= probe.start;
        let counts = self.misses.values().map(|it| it.values().filter(overlaps).count());
        let count = counts.clone().sum::<usize>() - counts.max().map_or(0, |most| most - 1);
        self.peaks.insert(count, probe.end);
    }

    /// Whether so few of `machines` are silent that the leader's own core and link must be well.
    pub fn is_minor(&mut self, now: Instant, machines: usize) -> bool {
        self.failures(now) <= TRUSTED_MACHINES.max(machines / 4)
    }

    /// How much longer than usual a server must stay silent to be marked down.
    pub fn delay(&mut self, now: Instant) -> Duration {
        MAX_DELAY
            .min(DELAY_PER_MACHINE * self.failures(now).saturating_sub(TRUSTED_MACHINES) as u32)
    }

    /// The most machines that have lately been silent at once.
    fn failures(&mut self, now: Instant) -> usize {
        self.peaks.retain(|_, at| now - *at < MAX_DELAY);
        self.peaks.last_key_value().map_or(0, |(count, _)| *count)
    }
}
