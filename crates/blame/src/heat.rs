//! Heat maps of waiting: nodes by steps from a run's totals, and ranks by time from its detail.
//!
//! A map has a bounded number of cells, however large the run is.

use std::ops::{Range, RangeInclusive};

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{Nanos, RankId};

use crate::answer::{HeatMap, HeatMapQuery, HeatRow, Interval};
use crate::{BlameError, Result, Run, Stored, Summary};

const DEFAULT_CELLS: u32 = 256;
const MAX_CELLS: u32 = 1_024;

/// Sums of waiting, in rows that each stand for some consecutive items: nodes or ranks.
struct Grid {
    items: usize,
    rows: usize,
    columns: usize,
    sums_ns: Vec<i64>,
}

impl Grid {
    fn new(query: &HeatMapQuery, items: usize, most_columns: usize) -> Result<Self> {
        let count = |asked: Option<u32>, most: usize| match asked.unwrap_or(DEFAULT_CELLS) {
            count @ 1..=MAX_CELLS => Ok((count as usize).min(most).max(1)),
            _ => {
                Err(BlameError::Invalid(format!("rows and columns must be from 1 to {MAX_CELLS}")))
            }
        };
        let (rows, columns) = (count(query.rows, items)?, count(query.columns, most_columns)?);
        Ok(Self { items, rows, columns, sums_ns: vec![0; rows * columns] })
    }

    fn row(&mut self, item: usize) -> &mut [i64] {
        &mut self.sums_ns[item * self.rows / self.items * self.columns..][..self.columns]
    }

    /// `describe` gives an item's number and how many ranks it has.
    fn means(&self, describe: impl Fn(usize) -> (u32, i64)) -> Vec<HeatRow> {
        let first = |row: usize| (row * self.items).div_ceil(self.rows);
        let row = |(row, sums_ns): (usize, &[i64])| {
            let ranks: i64 = (first(row)..first(row + 1)).map(|item| describe(item).1).sum();
            HeatRow {
                first: describe(first(row)).0,
                last: describe(first(row + 1) - 1).0,
                waiting_ns: sums_ns.iter().map(|sum_ns| Nanos(sum_ns / ranks.max(1))).collect(),
            }
        };
        self.sums_ns.chunks(self.columns).enumerate().map(row).collect()
    }
}

impl Summary {
    /// The selected nodes, as indices into the plan's.
    fn nodes(&self, nodes: Option<Interval>) -> Result<Range<usize>> {
        let (wanted, all) = (nodes.unwrap_or(Interval::ALL), &self.plan.nodes);
        let first = all.partition_point(|node| node.id.0 < wanted.first);
        let nodes = first..all.partition_point(|node| node.id.0 <= wanted.last);
        if nodes.is_empty() {
            let (first, last) = (all[0].id, all[all.len() - 1].id);
            let cause = format!("the trace has no node {wanted}; its nodes are {first}..{last}");
            return Err(BlameError::Invalid(cause));
        }
        Ok(nodes)
    }

    /// The selected steps' phases, without start-up and shut-down.
    fn heat_phases(&self, query: &HeatMapQuery) -> Result<RangeInclusive<Phase>> {
        self.phases(query.steps.or(Some(Interval::ALL)))
    }

    pub fn node_heat(&self, query: &HeatMapQuery, stored: &dyn Stored) -> Result<HeatMap> {
        let (phases, nodes) = (self.heat_phases(query)?, self.nodes(query.nodes)?);
        let (first, steps) =
            (self.step_index(*phases.start()), phases.end().index() + 1 - phases.start().index());
        let mut grid = Grid::new(query, nodes.len(), steps)?;
        let (columns, held) = (grid.columns, self.windows_of(&phases));
        let overlaps =
            |(_, own): &(usize, Range<u32>)| own.start < held.end && held.start < own.end;
        let stretches = stored.stretches().into_iter().enumerate().filter(overlaps);
        stored.totals(&stretches.map(|(index, _)| index).collect::<Vec<_>>(), &mut |totals| {
            for (phase, waits) in totals.heat.range(phases.clone()) {
                let column = (self.step_index(*phase) - first) * columns / steps;
                for &(node, wait) in
                    waits.iter().filter(|(node, _)| nodes.contains(&(*node as usize)))
                {
                    grid.row(node as usize - nodes.start)[column] += wait.0;
                }
            }
        })?;
        let mut ranks = vec![0; self.plan.nodes.len()];
        for rank in self.plan.group_ranks(self.group_index) {
            ranks[self.plan.rank_node[rank.index()] as usize] += 1;
        }
        let step = |column: usize| first + (column * steps).div_ceil(columns);
        Ok(HeatMap {
            by_rank: false,
            edges_ns: (0..=columns)
                .map(|at| self.phase_start(self.group().phase_at(step(at))))
                .collect(),
            column_steps: (0..columns).map(|at| self.group().steps[step(at)]).collect(),
            column_last_steps: (1..=columns).map(|at| self.group().steps[step(at) - 1]).collect(),
            rows: grid.means(|item| {
                (self.plan.nodes[nodes.start + item].id.0, ranks[nodes.start + item])
            }),
        })
    }
}

impl Run {
    pub fn rank_heat(&self, query: &HeatMapQuery) -> Result<HeatMap> {
        let summary = &*self.summary;
        let (phases, nodes) = (summary.heat_phases(query)?, summary.nodes(query.nodes)?);
        let selected =
            |rank: &RankId| nodes.contains(&(summary.plan.rank_node[rank.index()] as usize));
        let ranks: Vec<_> = (0..summary.plan.ranks()).map(RankId).filter(selected).collect();
        let whole_ns = summary.span_ns(&phases);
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
        let length_ns = span_ns.end - span_ns.start;
        let mut grid = Grid::new(query, ranks.len(), length_ns as usize)?;
        let edge_ns =
            |at: usize| (i128::from(length_ns) * at as i128 / grid.columns as i128) as i64;
        let edges_ns: Vec<_> = (0..=grid.columns).map(|at| span_ns.start + edge_ns(at)).collect();
        for window in summary.windows_during(&span_ns) {
            let view = self.view(WindowId(window))?;
            for (item, &rank) in ranks.iter().enumerate() {
                let row = grid.row(item);
                for call in view.calls(rank).filter(|call| call.waited_ns() > 0) {
                    let (from_ns, to_ns) = (call.start_ns, call.start_ns + call.waited_ns());
                    let first = edges_ns.partition_point(|&ns| ns <= from_ns).saturating_sub(1);
                    let cells = row.iter_mut().zip(edges_ns.windows(2)).skip(first);
                    for (sum_ns, edges) in cells.take_while(|(_, edges)| edges[0] < to_ns) {
                        *sum_ns += to_ns.min(edges[1]) - from_ns.max(edges[0]);
                    }
                }
            }
        }
        let step_at = |&ns: &i64| {
            let unfinished = &summary.outline.phases[phases.start().index()..phases.end().index()];
            let ended = unfinished.partition_point(|phase| phase.end.0 <= ns);
            summary.group().steps[summary.step_index(*phases.start()) + ended]
        };
        Ok(HeatMap {
            by_rank: true,
            column_steps: edges_ns[..grid.columns].iter().map(step_at).collect(),
            column_last_steps: edges_ns[1..].iter().map(|ns| step_at(&(ns - 1))).collect(),
            edges_ns: edges_ns.into_iter().map(Nanos).collect(),
            rows: grid.means(|item| (ranks[item].0, 1)),
        })
    }
}
