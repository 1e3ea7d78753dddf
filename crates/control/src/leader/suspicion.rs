//! How far the leader distrusts its own probes.
//!
//! Machines fail one or two at a time. When many fall silent together, the likelier cause is the
//! leader's own core or link, or a busy network, and marking them down would only add to the load.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::Member;

const TRUSTED_MACHINES: usize = 2;
const DELAY_PER_MACHINE: Duration = Duration::from_secs(1);
/// Jobs wait for a verdict, so one comes in the end, however many machines are silent.
const MAX_DELAY: Duration = Duration::from_secs(30);

/// When each machine last missed a probe, by its domain.
#[derive(Default)]
pub(super) struct Suspicion(BTreeMap<String, BTreeMap<String, Instant>>);

impl Suspicion {
    pub fn note_miss(&mut self, member: &Member, now: Instant) {
        self.0.entry(member.domain.clone()).or_default().insert(member.machine.clone(), now);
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

    /// The machines that have lately been silent. Those of one zone may count as one.
    fn failures(&mut self, now: Instant) -> usize {
        self.0.retain(|_, machines| {
            machines.retain(|_, missed| now - *missed < MAX_DELAY);
            !machines.is_empty()
        });
        let counts = self.0.values().map(BTreeMap::len);
        counts.clone().sum::<usize>() - counts.max().map_or(0, |most| most - 1)
    }
}
