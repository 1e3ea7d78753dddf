//! Heat maps of waiting: nodes by steps from a run's totals, and ranks by time.
//!
//! A map has a bounded number of cells, however large the run is.

mod ranks;

use std::ops::{Range, RangeInclusive};

use parking_lot::Mutex;
use ripplecast_sim::Totals;
use ripplecast_tile::Phase;
use ripplecast_trace::Nanos;

use crate::answer::{HeatMap, HeatMapQuery, HeatRow, Interval};
use crate::{BlameError, Result, Stored, Summary};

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

    /// Where an item's row begins among the sums.
    fn row(&self, item: usize) -> usize {
        item * self.rows / self.items * self.columns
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

/// Hands over the totals of every stretch that has one of these windows.
fn totals_around(
    stored: &dyn Stored,
    windows: Range<u32>,
    take: &(dyn Fn(Totals) + Sync),
) -> Result<()> {
    let overlaps =
        |(_, own): &(usize, Range<u32>)| own.start < windows.end && windows.start < own.end;
    let stretches = stored.stretches().into_iter().enumerate().filter(overlaps);
    stored.totals(&Vec::from_iter(stretches.map(|(index, _)| index)), true, take)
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
        let grid = Grid::new(query, nodes.len(), steps)?;
        let (columns, rows) =
            (grid.columns, Vec::from_iter((0..nodes.len()).map(|at| grid.row(at))));
        let grid = Mutex::new(grid);
        totals_around(stored, self.windows_of(&phases), &|totals| {
            let sums_ns = &mut grid.lock().sums_ns;
            for (phase, waits) in totals.heat.range(phases.clone()) {
                let column = (self.step_index(*phase) - first) * columns / steps;
                for &(node, wait) in waits {
                    if let Some(row) = rows.get((node as usize).wrapping_sub(nodes.start)) {
                        sums_ns[row + column] += wait.0;
                    }
                }
            }
        })?;
        let grid = grid.into_inner();
        let mut ranks = vec![0; self.plan.nodes.len()];
        for rank in self.plan.group_ranks(self.group_index) {
            ranks[self.plan.rank_node[rank.index()] as usize] += 1;
        }
        let step = |column: usize| first + (column * steps).div_ceil(columns);
        Ok(HeatMap {
            by_rank: false,
            notes: Vec::new(),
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
