//! What a build does differently while many others share its servers, as when a centre's jobs end together.

use std::time::Duration;

use crate::Server;

/// A server then has a few seconds of a build's work. More would leave the last builds slow on an idle cluster.
const MOST_RIVALS: u32 = 32;

/// How many builds and runs the cluster has, as a power of two, so that a new attempt usually finds the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Crowd(u32);

impl Crowd {
    pub fn on(server: &Server) -> Self {
        Self::of(server.control.catalogue().jobs.len())
    }

    /// A few jobs are no crowd: one usually waits for another, or has just ended.
    fn of(jobs: usize) -> Self {
        Self(if jobs < 4 { 1 } else { MOST_RIVALS.min(1 << jobs.ilog2()) })
    }

    pub fn is_none(self) -> bool {
        self.0 == 1
    }

    /// The events that are worth another server. A build's calls grow by the square of its servers,
    /// and spreading gains nothing where all are busy.
    pub fn server_events(self, alone: u64) -> u64 {
        alone.saturating_mul(self.0.into())
    }

    /// When a call is late. It shares its server with the others' calls, and repeating work would delay them all.
    pub fn time_limit(self, alone: Duration) -> Duration {
        alone * self.0
    }
}

#[test]
fn a_crowd_narrows_a_build_and_makes_it_patient_within_bounds() {
    assert_eq!([1, 3, 4, 15, 200].map(|jobs| Crowd::of(jobs).server_events(1)), [1, 1, 4, 8, 32]);
    assert_eq!(Crowd::of(9).time_limit(Duration::from_secs(1)), Duration::from_secs(8));
}
