//! A few ranks' timelines over a span of time, with no more bars than a picture can show.

use std::ops::Range;

use ripplecast_tile::{Phase, RegionId, StepGroup, WindowId};
use ripplecast_trace::{Nanos, Op, RankId};

use crate::answer::{Bar, BarKind, RankTimeline, Timelines, TimelinesQuery};
use crate::view::Call;
use crate::{BlameError, Result, Run, Summary};

const MAX_RANKS: usize = 64;
const DEFAULT_COLUMNS: u32 = 1_000;
const MAX_COLUMNS: u32 = 4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Label {
    kind: BarKind,
    op: Op,
    region: RegionId,
    phase: Phase,
}

/// One rank's bars so far. Short ones gather until they fill a column.
#[derive(Debug, Default)]
struct Lane {
    /// Each with its number of pieces, and the length of the one that it is labelled by.
    bars: Vec<(Range<i64>, Label, u32, i64)>,
    gathered_ns: Range<i64>,
    pieces: u32,
    /// For each kind: its time in the gathered bars, and its longest bar.
    shares: Vec<(i64, i64, Label)>,
    longest_wait: Option<(Range<i64>, Label, u32, i64)>,
}

impl Lane {
    fn add_call(&mut self, call: &Call, span_ns: &Range<i64>, column_ns: i64) {
        let (op, released_ns) = (call.action.op, call.start_ns + call.waited_ns());
        let body = match op {
            Op::Compute => BarKind::Compute,
            Op::Flush => BarKind::Tracer,
            _ => BarKind::Transfer,
        };
        for (kind, op, from_ns, to_ns) in [
            (BarKind::Compute, Op::Compute, call.before_ns, call.start_ns),
            (BarKind::Waiting, op, call.start_ns, released_ns),
            (body, op, released_ns, call.end_ns),
        ] {
            let own_ns = from_ns.max(span_ns.start)..to_ns.min(span_ns.end);
            if !own_ns.is_empty() {
                self.add(
                    own_ns,
                    Label { kind, op, region: call.action.region, phase: call.phase },
                    column_ns,
                );
            }
        }
    }

    fn add(&mut self, span_ns: Range<i64>, label: Label, column_ns: i64) {
        let length_ns = span_ns.end - span_ns.start;
        if label.kind == BarKind::Waiting
            && self.longest_wait.as_ref().is_none_or(|wait| wait.3 < length_ns)
        {
            self.longest_wait = Some((span_ns.clone(), label, 1, length_ns));
        }
        if length_ns >= column_ns {
            self.close();
        }
        let start_ns = if self.shares.is_empty() { span_ns.start } else { self.gathered_ns.start };
        self.gathered_ns = start_ns..span_ns.end;
        self.pieces = self.pieces.saturating_add(1);
        match self.shares.iter_mut().find(|(_, _, known)| known.kind == label.kind) {
            Some(share) if length_ns > share.1 => *share = (share.0 + length_ns, length_ns, label),
            Some(share) => share.0 += length_ns,
            None => self.shares.push((length_ns, length_ns, label)),
        }
        if span_ns.end - start_ns >= column_ns {
            self.close();
        }
    }

    fn close(&mut self) {
        if let Some((_, longest_ns, label)) = self.shares.drain(..).max_by_key(|share| share.0) {
            let pieces = std::mem::take(&mut self.pieces);
            self.bars.push((self.gathered_ns.clone(), label, pieces, longest_ns));
        }
    }
}

impl Summary {
    /// About how many bars the answer has, if its span of time is long.
    pub fn likely_bars(&self, query: &TimelinesQuery) -> u64 {
        let ranks = query.ranks.split(',').take(MAX_RANKS).count() as u64;
        let columns = query.columns.unwrap_or(DEFAULT_COLUMNS).min(MAX_COLUMNS);
        (ranks * u64::from(columns)).min(2 * self.plan.events())
    }

    /// The windows that may hold what happened during a span of time. Up to the next cut, a rank may
    /// be any number of steps ahead of the last.
    pub(crate) fn windows_during(&self, span_ns: &Range<i64>) -> Range<u32> {
        let windows = &self.outline.windows;
        let first = windows.partition_point(|window| window.end.0 <= span_ns.start) as u32;
        let closes = |&at: &u32| self.ends_at_cut(at) && self.window_end_ns(at) >= span_ns.end;
        first
            ..(first..windows.len() as u32).find(closes).map_or(windows.len() as u32, |cut| cut + 1)
    }

    /// Those of them that hold the last ranks' part of it, which is usually all.
    ///
    /// An entry lies in the window where it ends, so these go on to the end of the step after it.
    pub fn windows_near(&self, span_ns: &Range<i64>) -> Range<u32> {
        let end_of = |group: &StepGroup| {
            let ended =
                self.outline.phases_of(group).partition_point(|own| own.end.0 < span_ns.end);
            self.windows_of(&(group.start_up..=group.phase_at(ended.min(group.steps.len())))).end
        };
        let end = self.plan.groups.iter().map(end_of).max().unwrap_or(0);
        let all = self.windows_during(span_ns);
        all.start..all.end.min(end)
    }
}

impl Run {
    pub fn timelines(&self, query: &TimelinesQuery) -> Result<Timelines> {
        let summary = &*self.summary;
        let refuse = |cause: String| Err(BlameError::Invalid(cause));
        let mut ranks = Vec::new();
        for text in query.ranks.split(',').take(MAX_RANKS + 1) {
            match text.trim().parse() {
                Ok(rank) => ranks.push(summary.rank(RankId(rank))?),
                Err(_) => return refuse(format!("{text:?} is no rank; list them as in 3,4,7")),
            }
        }
        let columns = query.columns.unwrap_or(DEFAULT_COLUMNS);
        if ranks.len() > MAX_RANKS || !(1..=MAX_COLUMNS).contains(&columns) {
            return refuse(format!(
                "timelines take up to {MAX_RANKS} ranks and 1 to {MAX_COLUMNS} columns"
            ));
        }
        let span_ns = query.from_ns.0.max(0)..query.to_ns.min(summary.outline.total()).0;
        if span_ns.is_empty() {
            let total = summary.outline.total();
            return refuse(format!(
                "the span of time holds nothing of the run, which lasts {total} ns"
            ));
        }
        let column_ns = (span_ns.end - span_ns.start) / i64::from(columns) + 1;
        let mut lanes: Vec<_> = ranks.iter().map(|_| Lane::default()).collect();
        for window in summary.windows_during(&span_ns) {
            let view = self.view(WindowId(window))?;
            let mut is_over = true;
            for (lane, &rank) in lanes.iter_mut().zip(&ranks) {
                view.calls(rank)?.for_each(|call| lane.add_call(&call, &span_ns, column_ns));
                is_over &= view.clock_ns(rank)? >= span_ns.end;
            }
            if is_over {
                break;
            }
        }
        let bar = |(span_ns, label, pieces, longest_ns): (Range<i64>, Label, u32, i64)| Bar {
            start_ns: Nanos(span_ns.start),
            end_ns: Nanos(span_ns.end),
            kind: label.kind,
            op: label.op.word().to_owned(),
            region: summary.region_name(label.region).to_owned(),
            step: summary.plan.step_of(label.phase),
            pieces,
            longest_ns: Nanos(longest_ns),
        };
        let timeline = |(rank, mut lane): (RankId, Lane)| {
            lane.close();
            let bars = lane.bars.into_iter().map(bar).collect();
            let longest_wait = lane.longest_wait.map(bar);
            RankTimeline { rank, node: summary.plan.node_of(rank).id, bars, longest_wait }
        };
        let ranks = ranks.into_iter().zip(lanes).map(timeline).collect();
        Ok(Timelines { from_ns: Nanos(span_ns.start), to_ns: Nanos(span_ns.end), ranks })
    }
}
