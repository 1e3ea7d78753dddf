//! Places the failed tests and probes, for which Extrae writes no call.
//!
//! It marks the first failure. At the next success it gives their number, and the time in or between them.

use ripplecast_trace::Op;
use serde::{Deserialize, Serialize};

/// Pairs of a count and a time, for `MPI_Iprobe`, `MPI_Request_get_status`, the tests and `MPI_Improbe`.
pub(super) const TYPES: std::ops::RangeInclusive<u64> = 50_000_300..=50_000_307;
const OPS: [Op; 4] = [Op::Probe, Op::Test, Op::Test, Op::Probe];
const SUMMED: &str = "loops of failed polls, which the tracer wrote as one sum";
pub(super) const UNPLACED: &str =
    "not modelled: loops of polls whose pauses the trace does not show, taken for work";
/// A loop with longer pauses on average does something in them.
const TIGHT_PAUSE_NS: i64 = 10_000;
const NEGLIGIBLE_NS: i64 = 100_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Figure {
    Count(u64),
    Inside(i64),
    /// What older releases of Extrae give instead.
    Outside(i64),
}

#[derive(Clone, Copy, Default)]
struct Loop {
    since_ns: Option<i64>,
    count: u64,
    time: Option<Figure>,
}

/// One rank's loops of each kind.
#[derive(Default)]
pub(super) struct Polls([Loop; 4]);

/// The polling that leads up to a call.
pub(super) struct Polling {
    pub op: Op,
    pub start_ns: i64,
    pub counter: &'static str,
}

impl Polls {
    pub fn note(&mut self, kind: u64, figure: Figure, time_ns: i64) {
        let own = &mut self.0[(kind - TYPES.start()) as usize / 2];
        match figure {
            Figure::Count(0) => own.since_ns = Some(time_ns),
            Figure::Count(count) => own.count = count,
            time => own.time = Some(time),
        }
    }

    /// Whether polls have failed that no success has summed up.
    pub fn are_open(&self) -> bool {
        self.0.iter().any(|own| own.since_ns.is_some())
    }

    /// Takes the loop that a call at `end_ns` has ended. The rank has had no row since `free_ns`.
    pub fn end(&mut self, free_ns: i64, end_ns: i64) -> Option<Polling> {
        let (own, op) = self.0.iter_mut().zip(OPS).find(|(own, _)| own.count > 0)?;
        let Loop { since_ns, count, time } = std::mem::take(own);
        let span_ns = (end_ns - since_ns.unwrap_or(free_ns)).max(1);
        let inside_ns = match time {
            Some(Figure::Inside(ns)) => ns.min(span_ns),
            Some(Figure::Outside(ns)) => (span_ns - ns).max(0),
            _ => 0,
        };
        let (paused_ns, room_ns) = (span_ns - inside_ns, span_ns.min(end_ns - free_ns).max(0));
        let is_tight = paused_ns <= inside_ns && paused_ns as u64 / count < TIGHT_PAUSE_NS as u64;
        let share_ns = i128::from(inside_ns) * i128::from(room_ns) / i128::from(span_ns);
        let placed_ns = if is_tight { room_ns } else { share_ns as i64 };
        // One or two polls are no loop, so only their own time can be missed.
        let doubtful_ns = if count > 2 { span_ns } else { inside_ns } - placed_ns;
        let counter = if doubtful_ns > NEGLIGIBLE_NS { UNPLACED } else { SUMMED };
        Some(Polling { op, start_ns: end_ns - placed_ns, counter })
    }
}
