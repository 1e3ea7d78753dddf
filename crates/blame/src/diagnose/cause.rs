//! Why ranks were not running during their delays, where the trace has a record of that.

use itertools::Itertools;
use ripplecast_sim::loss::{Delay, TimeKind};
use ripplecast_trace::Op;

use super::candidate::most;
use crate::answer::OffCpuCause;
use crate::view::track_rows;
use crate::{Result, Run};

/// So many of a finding's delays are looked up, evenly spaced by their size.
const MOST_DELAYS: usize = 5;
/// A finding has a cause only if that holds over this share of those delays.
const ONE_CAUSE: f64 = 0.75;

impl Run {
    fn cause_of(&self, delay: &Delay) -> Result<Option<OffCpuCause>> {
        let (shard, track) = self.summary.place_of(delay.rank);
        let sheet = self.sheet(delay.window, shard)?;
        let rows = track_rows(&sheet.tile, track);
        let rows =
            rows.filter(|row| (row.phase, row.action.region) == (delay.phase, delay.column.region));
        let rows = rows.map(|row| (row.action.op, row.event, sheet.priced.body_ns[row.entry]));
        let is_its = |&(op, ..): &(Op, u64, i64)| match delay.column.kind {
            TimeKind::OffCpu => matches!(op, Op::OffCpu(_)),
            _ => op == Op::Compute,
        };
        match rows.filter(is_its).min_by_key(|&(.., ns)| ns.abs_diff(delay.longest_ns)) {
            Some((Op::OffCpu(reason), ..)) => Ok(Some(reason.into())),
            Some((_, event, ns)) => {
                self.absence_in((delay.rank, event), [ns, delay.step_ns().min(ns)])
            }
            None => Ok(None),
        }
    }

    /// The cause that nearly all of some delays have, by their excess.
    pub(super) fn cause_among(&self, mut all: Vec<&Delay>) -> Result<Option<OffCpuCause>> {
        all.retain(|delay| delay.column.kind == TimeKind::OffCpu || self.chunks.is_some());
        all.sort_by_key(|delay| -delay.excess_ns);
        let some = all.iter().step_by(all.len().div_ceil(MOST_DELAYS).max(1));
        let causes: Vec<_> =
            some.map(|delay| self.cause_of(delay).map(|it| (it, delay.excess_ns))).try_collect()?;
        Ok(most(causes.into_iter(), ONE_CAUSE).flatten())
    }
}
