//! Runs a program on a machine, as a sequential discrete-event simulation.
//!
//! A rank's scatter is drawn by its place in the program, so two runs differ only by their faults.

mod network;
mod process;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use self::network::Network;
use self::process::Process;
use crate::table::{RankRows, Table};
use crate::{Fault, Machine, Program};

/// What really happened.
#[derive(Clone, Debug)]
pub struct Execution {
    pub table: Table,
    /// When a planted stall went on.
    pub stalls: Vec<Range<i64>>,
    /// By rank, the rows that are the program's compute blocks, and no pauses between polls.
    pub(crate) work_rows: Vec<Vec<usize>>,
}

impl Execution {
    pub fn total_ns(&self) -> i64 {
        let ends = self.table.ranks.iter().filter_map(|rank| Some(rank.rows.last()?.end_ns));
        ends.max().unwrap_or(0)
    }

    /// For each step of these ranks, the time from when the last left the step before until the
    /// last left this one. Empty if they mark no steps.
    pub fn steps(&self, ranks: &[u32]) -> Vec<Range<i64>> {
        let mut edges = vec![0];
        for rows in ranks.iter().map(|&rank| &self.table.ranks[rank as usize].rows) {
            let first = rows.iter().position(|row| row.step.is_some()).unwrap_or(0);
            for row in rows[..first].iter().chain(rows.iter().filter(|row| row.step.is_some())) {
                let edge = row.step.map_or(0, |step| step as usize + 1);
                edges.resize(edges.len().max(edge + 1), 0);
                edges[edge] = edges[edge].max(row.end_ns);
            }
        }
        edges.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Where most of a step went: the longest stay in one region of the rank that left it last.
    pub(crate) fn longest_stay(&self, ranks: &[u32], step: &Range<i64>) -> Range<i64> {
        self.grown_stay(self, ranks, step)
    }

    /// Where a step lost its time: the stay in one region, on the rank that left it last, that is
    /// longest beyond the same stay in `before`. If it lost none, that is its longest stay.
    pub(crate) fn grown_stay(&self, before: &Self, ranks: &[u32], step: &Range<i64>) -> Range<i64> {
        let stays = |run: &Self, rank: u32| -> Vec<Range<i64>> {
            let rows = run.table.ranks[rank as usize].rows.chunk_by(|a, b| a.region == b.region);
            rows.map(|rows| rows[0].start_ns..rows[rows.len() - 1].end_ns).collect()
        };
        let is_last = |&&rank: &&u32| {
            self.table.ranks[rank as usize].rows.iter().any(|row| row.end_ns == step.end)
        };
        let last = ranks.iter().filter(is_last);
        let pairs = last.flat_map(|&rank| stays(self, rank).into_iter().zip(stays(before, rank)));
        let clipped = pairs.map(|(now, was)| {
            let within = now.start.max(step.start)..now.end.min(step.end);
            let (grown_ns, within_ns) =
                (now.end - now.start - (was.end - was.start), within.end - within.start);
            ((grown_ns.min(within_ns), within_ns), within)
        });
        clipped
            .filter(|(_, stay)| !stay.is_empty())
            .max_by_key(|own| own.0)
            .map_or(step.clone(), |own| own.1)
    }
}

/// # Panics
/// If the program deadlocks, which no generated one does.
pub fn execute<'a>(
    program: &Program,
    machine: &Machine,
    faults: impl IntoIterator<Item = &'a Fault>,
) -> Execution {
    execute_changed(program, machine, &Vec::from_iter(faults.into_iter().cloned()), &[])
}

/// Also adds `changes_ns[rank][n]` to the length of each rank's `n`th compute block.
pub(crate) fn execute_changed(
    program: &Program,
    machine: &Machine,
    faults: &[Fault],
    changes_ns: &[Vec<i64>],
) -> Execution {
    run(program, machine, faults, changes_ns).expect("the program deadlocks")
}

/// `None` if the program deadlocks.
pub(crate) fn try_execute(program: &Program, machine: &Machine) -> Option<Execution> {
    run(program, machine, &[], &[])
}

fn run(
    program: &Program,
    machine: &Machine,
    faults: &[Fault],
    changes_ns: &[Vec<i64>],
) -> Option<Execution> {
    let mut network = Network::new(program, machine, faults);
    let mut processes: Vec<_> =
        (0..program.ranks()).map(|rank| Process::new(rank, program, machine, faults)).collect();
    for (process, changes_ns) in processes.iter_mut().zip(changes_ns) {
        process.changes_ns = changes_ns;
    }
    let mut ready: BinaryHeap<_> = (0..program.ranks()).map(|rank| Reverse((0, rank))).collect();
    while let Some(Reverse((_, rank))) = ready.pop() {
        if processes[rank as usize].begin_call(&mut network) {
            network.woken.push(rank);
        }
        for rank in std::mem::take(&mut network.woken) {
            if let Some(time_ns) = processes[rank as usize].end_call(&network) {
                ready.push(Reverse((time_ns, rank)));
            }
        }
    }
    processes.iter().all(Process::has_ended).then_some(())?;
    let stalls = processes.iter().flat_map(|process| process.stalls.clone()).collect();
    let work_rows = processes.iter().map(|process| process.work_rows.clone()).collect();
    let rows =
        |(rank, process): (u32, Process)| RankRows { node: machine.node(rank), rows: process.rows };
    let table = Table { ranks: (0..).zip(processes).map(rows).collect(), ..Table::default() };
    Some(Execution { table, stalls, work_rows })
}

#[cfg(test)]
mod tests;
