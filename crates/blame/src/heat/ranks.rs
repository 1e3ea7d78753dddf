//! The heat map of ranks by time, from every wait.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use ripplecast_sim::{Probe, Rerun};
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, RankId};

use super::sums::HeatSums;
use super::{Grid, Map};
use crate::answer::{HeatMap, HeatMapQuery, Interval};
use crate::view::DETAIL_COST;
use crate::{BlameError, PART_EVENTS, Result, Run, Summary};

/// What a query selects.
struct Frame {
    phases: RangeInclusive<Phase>,
    span_ns: Range<i64>,
    windows: Range<u32>,
}

/// The columns that a span of time meets, given their edges.
fn columns_of(edges_ns: &[i64], span_ns: &Range<i64>) -> Range<usize> {
    let first = edges_ns[1..].partition_point(|&ns| ns <= span_ns.start);
    let starts_ns = &edges_ns[first..edges_ns.len() - 1];
    match starts_ns.get(1) {
        Some(&ns) if span_ns.end <= ns && starts_ns[0] < span_ns.end => first..first + 1,
        _ => first..first + starts_ns.partition_point(|&ns| ns < span_ns.end),
    }
}

fn overlap_ns(edges_ns: &[i64], column: usize, span_ns: &Range<i64>) -> i64 {
    span_ns.end.min(edges_ns[column + 1]) - span_ns.start.max(edges_ns[column])
}

/// A grid to which many threads add waits, each at the same cost however many columns it covers.
struct Waited {
    edges_ns: Vec<i64>,
    columns_per_ns: f64,
    /// By rank, where its row begins.
    rows: Vec<Option<u32>>,
    /// The waiting that begins or ends in a cell, and how many more waits cover it whole than the
    /// cell before.
    cells: Vec<[AtomicI64; 2]>,
}

impl Waited {
    fn add(&self, rank: RankId, span_ns: &Range<i64>) {
        let Some(row) = self.rows[rank.index()] else { return };
        let cells = &self.cells[row as usize..];
        // Columns are even, and nearly every wait lies within one.
        let guess = ((span_ns.start - self.edges_ns[0]) as f64 * self.columns_per_ns) as usize;
        if let Some(&[from_ns, to_ns, ..]) = self.edges_ns.get(guess..)
            && from_ns <= span_ns.start
            && span_ns.end <= to_ns
        {
            cells[guess][0].fetch_add(span_ns.end - span_ns.start, Relaxed);
            return;
        }
        let columns = columns_of(&self.edges_ns, span_ns);
        let add =
            |at: usize| cells[at][0].fetch_add(overlap_ns(&self.edges_ns, at, span_ns), Relaxed);
        if !columns.is_empty() {
            add(columns.start);
        }
        if columns.len() > 1 {
            add(columns.end - 1);
            cells[columns.start + 1][1].fetch_add(1, Relaxed);
            cells[columns.end - 1][1].fetch_sub(1, Relaxed);
        }
    }

    fn sums_ns(&self) -> Vec<i64> {
        let lengths_ns = self.edges_ns.windows(2).map(|edges| edges[1] - edges[0]).cycle();
        let mut covering = 0;
        let sum_ns = |([part_ns, more], length_ns): (&[AtomicI64; 2], i64)| {
            covering += more.load(Relaxed);
            part_ns.load(Relaxed) + covering * length_ns
        };
        self.cells.iter().zip(lengths_ns).map(sum_ns).collect()
    }
}

impl Summary {
    fn frame(&self, query: &HeatMapQuery) -> Result<Frame> {
        let phases = self.heat_phases(query)?;
        // Ranks that are ahead may wait in a step before the slowest has begun any.
        let is_own =
            query.own_steps == Some(true) && query.from_ns.is_some() && query.to_ns.is_some();
        let (whole_ns, phases) = match is_own {
            true => (0..self.outline.total().0, self.phases(Some(Interval::ALL))?),
            false => (self.span_ns(&phases), phases),
        };
        let within = |asked: Option<Nanos>, or_ns| {
            asked.map_or(or_ns, |ns| ns.0.clamp(whole_ns.start, whole_ns.end))
        };
        let span_ns = within(query.from_ns, whole_ns.start)..within(query.to_ns, whole_ns.end);
        if span_ns.is_empty() && !whole_ns.is_empty() {
            let Range { start, end } = whole_ns;
            let cause =
                format!("the span of time holds nothing of the steps, from {start} to {end} ns");
            return Err(BlameError::Invalid(cause));
        }
        let windows = self.windows_during(&span_ns);
        Ok(Frame { phases, span_ns, windows })
    }

    /// The index of the step, among some phases, that a time lies in.
    fn step_at(&self, phases: &RangeInclusive<Phase>, ns: i64) -> usize {
        let unfinished = &self.outline.phases[phases.start().index()..phases.end().index()];
        self.step_index(*phases.start()) + unfinished.partition_point(|phase| phase.end.0 <= ns)
    }

    /// The work of a map of ranks, as events to simulate again in detail.
    pub fn rank_heat_events(&self, query: &HeatMapQuery) -> Result<u64> {
        let windows = self.frame(query)?.windows;
        // Waits of the ranks' own steps may have begun as early as the cut before them.
        let since_cut = self.windows_during(&(self.cut_before_ns(windows.start)..0)).start;
        let first = if query.own_steps == Some(true) {
            since_cut.min(windows.start)
        } else {
            windows.start
        };
        Ok(self.events_in(first..windows.end) / DETAIL_COST)
    }

    /// The selected ranks, their empty grid, and the edges of its columns.
    fn rank_grid(
        &self,
        query: &HeatMapQuery,
        span_ns: &Range<i64>,
    ) -> Result<(Vec<RankId>, Grid, Vec<i64>)> {
        let nodes = self.nodes(query.nodes)?;
        let selected =
            |rank: &RankId| nodes.contains(&(self.plan.rank_node[rank.index()] as usize));
        let ranks: Vec<_> = self.ranks(query.ranks)?.map(RankId).filter(selected).collect();
        if ranks.is_empty() {
            return Err(BlameError::Invalid("none of those ranks is on those nodes".to_owned()));
        }
        let length_ns = span_ns.end - span_ns.start;
        let grid = Grid::new(query, ranks.len(), length_ns as usize)?;
        let edge_ns =
            |at: usize| (i128::from(length_ns) * at as i128 / grid.columns as i128) as i64;
        let edges_ns = (0..=grid.columns).map(|at| span_ns.start + edge_ns(at)).collect();
        Ok((ranks, grid, edges_ns))
    }
}

impl Run {
    pub(super) fn rank_sums(&self, query: &HeatMapQuery, parts: &[Range<u32>]) -> Result<HeatSums> {
        let (summary, frame) = (&*self.summary, self.summary.frame(query)?);
        let (ranks, grid, edges_ns) = summary.rank_grid(query, &frame.span_ns)?;
        let mut rows = vec![None; summary.plan.rank_node.len()];
        (0..).zip(&ranks).for_each(|(item, rank)| rows[rank.index()] = Some(grid.row(item) as u32));
        let cells = grid.sums_ns.iter().map(|_| Default::default()).collect();
        let columns_per_ns = grid.columns as f64 / (frame.span_ns.end - frame.span_ns.start) as f64;
        let waited = Arc::new(Waited { edges_ns, columns_per_ns, rows, cells });
        let own = waited.clone();
        let probe = Probe::of_waits(&self.replayer, move |wait| {
            own.add(wait.rank, &(wait.start_ns..wait.until_ns))
        });
        let windows = parts.first().map_or(0..0, |first| first.start..parts[parts.len() - 1].end);
        self.rerun(&[Rerun::probed(windows, probe)], drop)?;
        Ok(HeatSums::of_cells(waited.sums_ns()))
    }

    /// Gives a query for `own_steps` the span of its ranks' waits in those steps, unless it has a span.
    fn fitted(&self, query: &HeatMapQuery) -> Result<HeatMapQuery> {
        if query.own_steps != Some(true) || query.from_ns.or(query.to_ns).is_some() {
            return Ok(*query);
        }
        let phases = self.summary.heat_phases(query)?;
        let (ranks, ..) = self.summary.rank_grid(query, &(0..1))?;
        let windows = self.summary.windows_of(&phases);
        let ends_ns = Arc::new([i64::MAX, i64::MIN].map(AtomicI64::new));
        let found_ns = ends_ns.clone();
        let probe = Probe::of_waits(&self.replayer, move |wait| {
            if phases.contains(&wait.phase) && ranks.binary_search(&wait.rank).is_ok() {
                found_ns[0].fetch_min(wait.start_ns, Relaxed);
                found_ns[1].fetch_max(wait.until_ns, Relaxed);
            }
        });
        self.rerun(&[Rerun::probed(windows, probe)], drop)?;
        Ok(match ends_ns.each_ref().map(|ns| Nanos(ns.load(Relaxed))) {
            [from, to] if from < to => {
                HeatMapQuery { from_ns: Some(from), to_ns: Some(to), ..*query }
            }
            _ => *query,
        })
    }

    pub fn rank_heat(&self, query: &HeatMapQuery) -> Result<HeatMap> {
        let (summary, query) = (&*self.summary, &self.fitted(query)?);
        let Frame { phases, span_ns, windows } = summary.frame(query)?;
        let (ranks, mut grid, edges_ns) = summary.rank_grid(query, &span_ns)?;
        let map = Map { group: summary.group_index, query: *query, by_rank: true };
        let pieces = self.replayer.pieces(windows, PART_EVENTS.start);
        grid.sums_ns = self.heat_of(map, pieces, None)?.waits_ns;
        let step_at = |&ns: &i64| summary.group().steps[summary.step_at(&phases, ns)];
        Ok(HeatMap {
            by_rank: true,
            column_steps: edges_ns[..grid.columns].iter().map(step_at).collect(),
            column_last_steps: edges_ns[1..].iter().map(|ns| step_at(&(ns - 1))).collect(),
            edges_ns: edges_ns.into_iter().map(Nanos).collect(),
            rows: grid.means(|item| (ranks[item].0, 1)),
            notes: Vec::new(),
        })
    }
}
