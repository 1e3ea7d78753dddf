//! Heat maps of waiting: nodes by steps from a run's totals, and ranks by time.
//!
//! A map has a bounded number of cells, however large the run is.

mod ranks;
mod sums;

use std::ops::{Range, RangeInclusive};

use ripplecast_sim::SimError;
use ripplecast_tile::Phase;
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

pub(crate) use self::sums::HeatSums;
use self::sums::stretches_around;
use crate::answer::{HeatMap, HeatMapQuery, HeatRow, Interval};
use crate::{BlameError, Result, Run, Stored, Summary};

const DEFAULT_CELLS: u32 = 256;
const MAX_CELLS: u32 = 1_024;

impl crate::Summary {
    pub fn most_heat_cells(&self, query: &HeatMapQuery) -> u64 {
        let count = |asked: Option<u32>| u64::from(asked.unwrap_or(DEFAULT_CELLS).min(MAX_CELLS));
        count(query.rows).min(self.plan.ranks().into()) * count(query.columns)
    }
}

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

    /// `describe` gives an item's number and how many ranks it has. A row with none has no mean, and is left out.
    fn means(&self, describe: impl Fn(usize) -> (u32, i64)) -> Vec<HeatRow> {
        let first = |row: usize| (row * self.items).div_ceil(self.rows);
        let row = |(row, sums_ns): (usize, &[i64])| {
            let ranks: i64 = (first(row)..first(row + 1)).map(|item| describe(item).1).sum();
            (ranks > 0).then(|| HeatRow {
                first: describe(first(row)).0,
                last: describe(first(row + 1) - 1).0,
                waiting_ns: sums_ns.iter().map(|sum_ns| Nanos(sum_ns / ranks)).collect(),
            })
        };
        self.sums_ns.chunks(self.columns).enumerate().filter_map(row).collect()
    }
}

/// A map whose sums can be had in parts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Map {
    group: usize,
    query: HeatMapQuery,
    by_rank: bool,
}

impl Run {
    /// What some stretches add to a map of nodes, or some windows to one of ranks.
    pub(crate) fn heat_part(
        &self,
        map: Map,
        parts: &[Range<u32>],
        stored: Option<&dyn Stored>,
    ) -> Result<HeatSums> {
        match (map.by_rank, stored) {
            (true, _) => self.of_group(map.group).rank_sums(&map.query, parts),
            (_, Some(stored)) => {
                self.summary.of_group(map.group).node_sums(&map.query, parts, stored)
            }
            (_, None) => Err(SimError::Inconsistent("a heat map has no totals").into()),
        }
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

    /// The index of the first of a map's steps, how many it has, and its empty grid.
    fn node_grid(&self, query: &HeatMapQuery) -> Result<(usize, usize, Grid)> {
        if query.ranks.is_some() {
            return Err(BlameError::Invalid("`ranks` needs by_rank=true".to_owned()));
        }
        let (phases, nodes) = (self.heat_phases(query)?, self.nodes(query.nodes)?);
        let steps = phases.end().index() + 1 - phases.start().index();
        Ok((self.step_index(*phases.start()), steps, Grid::new(query, nodes.len(), steps)?))
    }

    fn node_sums(
        &self,
        query: &HeatMapQuery,
        stretches: &[Range<u32>],
        stored: &dyn Stored,
    ) -> Result<HeatSums> {
        let (phases, (first, steps, grid)) = (self.heat_phases(query)?, self.node_grid(query)?);
        let column = |phase| (self.step_index(phase) - first) * grid.columns / steps;
        self.heat_sums((stored, stretches), |phase| phases.contains(&phase).then(|| column(phase)))
    }

    /// With a `run`, the totals are added up where they lie.
    pub fn node_heat(
        &self,
        query: &HeatMapQuery,
        stored: &dyn Stored,
        run: Option<&Run>,
    ) -> Result<HeatMap> {
        let (nodes, (first, steps, mut grid)) = (self.nodes(query.nodes)?, self.node_grid(query)?);
        let stretches = stretches_around(stored, self.windows_of(&self.heat_phases(query)?));
        let map = Map { group: self.group_index, query: *query, by_rank: false };
        let sums = match run {
            Some(run) => run.heat_of(map, stretches, Some(stored))?,
            None => self.node_sums(query, &stretches, stored)?,
        };
        let columns = grid.columns;
        for (column, nodes_ns) in sums.columns() {
            for (item, ns) in nodes_ns[nodes.clone()].iter().enumerate() {
                let row = grid.row(item);
                grid.sums_ns[row + column] += ns;
            }
        }
        let mut ranks = vec![0; self.plan.nodes.len()];
        for rank in self.plan.group_ranks(self.group_index) {
            ranks[self.plan.rank_node[rank.index()] as usize] += 1;
        }
        if ranks[nodes.clone()].iter().all(|&count| count == 0) {
            let cause = format!("those nodes have no rank of step group {}", self.group_index);
            return Err(BlameError::Invalid(cause));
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
