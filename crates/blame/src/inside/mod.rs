//! Answers from what the recorder saw [inside the ranks](ripplecast_trace::inside), which only chunks hold.

mod profile;
mod sampled;
mod shared_cores;
mod start_up;
mod stretch;

use std::ops::RangeInclusive;

use rayon::prelude::*;
use ripplecast_tile::Phase;
use ripplecast_trace::inside::{ProcessStart, ThreadTotals};
use ripplecast_trace::{Nanos, RankId};

pub use self::start_up::StartUp;
use crate::path::{Leg, Piece};
use crate::tasks::MOST_AT_ONCE;
use crate::{Result, Run};

/// The windows that all parts of a path keep together.
const CACHE_BYTES: u64 = 256 << 20;

/// The chunks of the trace that a run was made from. Calls may block.
pub trait Recording: Sync {
    /// Whether Ripplecast's own recorder made it.
    fn is_recorded(&self) -> bool;
    /// What the ranks have added to a counter of the health report.
    fn counted(&self, counter: &str) -> u64;
    /// By rank.
    fn starts(&self) -> Result<Vec<Option<ProcessStart>>>;
    /// By rank, the latest.
    fn threads(&self) -> Result<Vec<Option<ThreadTotals>>>;
    /// By rank, the last before its time in `over_ms`, and the first from then on.
    fn threads_around(&self, over_ms: &[u32]) -> Result<Vec<[Option<ThreadTotals>; 2]>>;
    /// Gives `take` a rank's chunks in order.
    fn each_chunk(&self, rank: RankId, take: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;
}

fn of_ms(ms: impl Into<i64>) -> Nanos {
    Nanos(ms.into() * 1_000_000)
}

/// "1.250 s (31.2%)".
fn with_share(part: Nanos, whole: Nanos) -> String {
    let percent = 100. * part.0 as f64 / whole.0.max(1) as f64;
    format!("{} ({percent:.1}%)", ripplecast_trace::words::time(part))
}

impl Run {
    /// Follows some phases' critical path in a few parts, and gives each part's sum in order of time.
    /// `add` takes a part's pieces from the last, each with its time in those phases.
    fn fold_path<T: Default + Send>(
        &self,
        phases: &RangeInclusive<Phase>,
        add: impl Fn(&mut T, Piece, i64) + Sync,
    ) -> Result<Vec<T>> {
        let (legs, at_once) =
            (Leg::of_phases(&self.summary, phases), MOST_AT_ONCE.min(self.paths_at_once()));
        let follow = |legs: &[Leg]| {
            let mut sum = T::default();
            let take =
                |leg: &Leg, piece: Piece| add(&mut sum, piece, piece.within_ns(&leg.span_ns));
            self.apart(CACHE_BYTES / at_once as u64).follow(legs, take).map(|()| sum)
        };
        legs.par_chunks(legs.len().div_ceil(at_once).max(1)).map(follow).collect()
    }

    /// The phase before the first step of the summary's group.
    fn start_up_phases(&self) -> RangeInclusive<Phase> {
        self.summary.group().start_up..=self.summary.group().start_up
    }
}
