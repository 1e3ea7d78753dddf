//! Why ranks were not running during their losses, where the trace has a record of that.

use itertools::Itertools;
use ripplecast_sim::loss::{Delay, Selected, TimeKind};
use ripplecast_tile::Phase;
use ripplecast_trace::{Op, RankId};

use super::candidate::most;
use super::case::Case;
use crate::Result;
use crate::answer::OffCpuCause;
use crate::incident::Entry;
use crate::view::track_rows;

/// So many of a finding's cells are looked up, evenly spaced by their size.
const MOST_CELLS: usize = 5;
/// A finding has a cause only if that holds over this share of those. A slowdown is of most ranks alone.
const ONE_CAUSE: f64 = 0.75;
const OF_MOST_RANKS: f64 = 0.5;

fn some_of<T>(all: &[T]) -> impl Iterator<Item = &T> + Clone {
    all.iter().step_by(all.len().div_ceil(MOST_CELLS).max(1))
}

impl Case<'_> {
    /// Of time off the processor inside a call.
    fn marked_cause(&self, delay: &Delay) -> Result<Option<OffCpuCause>> {
        let (shard, track) = self.run.summary.place_of(delay.rank);
        let sheet = self.run.sheet(delay.window, shard)?;
        let rows = track_rows(&sheet.tile, track)
            .filter(|row| (row.phase, row.action.region) == (delay.phase, delay.column.region));
        let marks = rows.filter_map(|row| match row.action.op {
            Op::OffCpu(reason) => Some((reason, sheet.priced.body_ns[row.entry])),
            _ => None,
        });
        Ok(marks
            .min_by_key(|(_, ns)| ns.abs_diff(delay.longest_ns))
            .map(|(reason, _)| reason.into()))
    }

    fn cause_of(
        &self,
        (place, entry): ((RankId, Phase), Entry),
    ) -> Result<(Option<OffCpuCause>, i64)> {
        let cause = match entry {
            Entry::Delay(delay) if delay.column.kind == TimeKind::OffCpu => {
                self.marked_cause(delay)?
            }
            _ => self.run.absence_in(self.table, place, &[entry])?,
        };
        Ok((cause, entry.excess_ns()))
    }

    /// Whether the largest of some losses in calls lies in calls that are not modelled.
    pub fn is_unmodelled(&self, selected: &Selected) -> Result<bool> {
        let delays = selected.delays.iter().map(|(it, _)| ((it.rank, it.phase), Entry::Delay(it)));
        let slowdowns = selected.slowdowns.iter().flat_map(|(ranks, all)| {
            all.iter().map(|it| ((ranks[0], it.phase), Entry::Slowdown(it, None)))
        });
        let cells = delays.chain(slowdowns).filter(|it| it.1.column().kind == TimeKind::Calls);
        match cells.max_by_key(|it| it.1.excess_ns()) {
            Some((place, entry)) => {
                Ok(matches!(self.run.op_of(self.table, place, entry)?, Some(Op::Unmodelled(_))))
            }
            None => Ok(false),
        }
    }

    /// The cause that nearly all of some delays or slowdowns have in one kind of time, by their excess.
    pub fn cause_among(&self, selected: &Selected, kind: TimeKind) -> Result<Option<OffCpuCause>> {
        let delays = selected.delays.iter().map(|it| it.0).filter(|it| it.column.kind == kind);
        let delays = delays.sorted_by_key(|delay| -delay.excess_ns).collect_vec();
        let mut cells =
            some_of(&delays).map(|it| ((it.rank, it.phase), Entry::Delay(it))).collect_vec();
        if let Some((ranks, all)) = selected.slowdowns.iter().max_by_key(|set| set.0.len()) {
            let all = all
                .iter()
                .filter(|it| it.column.kind == kind)
                .sorted_by_key(|it| -it.excess_ns)
                .collect_vec();
            let count = some_of(ranks).count().max(some_of(&all).count());
            let pairs = some_of(ranks).cycle().zip(some_of(&all).cycle()).take(count);
            cells.extend(pairs.map(|(&rank, it)| ((rank, it.phase), Entry::Slowdown(it, None))));
        }
        let causes: Vec<_> = cells.into_iter().map(|cell| self.cause_of(cell)).try_collect()?;
        // No other cause would be true of all.
        if causes.iter().any(|&(cause, _)| cause == Some(OffCpuCause::Listening)) {
            return Ok(Some(OffCpuCause::Listening));
        }
        Ok(most(causes.into_iter(), if delays.is_empty() { OF_MOST_RANKS } else { ONE_CAUSE })
            .flatten())
    }
}
