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
}

impl Execution {
    pub fn total_ns(&self) -> i64 {
        let ends = self.table.ranks.iter().filter_map(|rank| Some(rank.rows.last()?.end_ns));
        ends.max().unwrap_or(0)
    }

    /// For each step of these ranks, the time from when the last left the step before until the
    /// last left this one. Empty if they mark no steps.
    pub fn step_lengths(&self, ranks: &[u32]) -> Vec<i64> {
        let mut edges = vec![0];
        for row in ranks.iter().flat_map(|&rank| &self.table.ranks[rank as usize].rows) {
            match row.step.map(|step| step as usize + 1) {
                Some(edge) => {
                    edges.resize(edges.len().max(edge + 1), 0);
                    edges[edge] = edges[edge].max(row.end_ns);
                }
                None if row.end_ns <= edges.get(1).copied().unwrap_or(i64::MAX) => {
                    edges[0] = edges[0].max(row.end_ns);
                }
                None => {}
            }
        }
        edges.windows(2).map(|pair| pair[1] - pair[0]).collect()
    }
}

/// # Panics
/// If the program deadlocks, which no generated one does.
pub fn execute(program: &Program, machine: &Machine, fault: Option<&Fault>) -> Execution {
    let mut network = Network::new(program, machine, fault);
    let mut processes: Vec<_> =
        (0..program.ranks()).map(|rank| Process::new(rank, program, machine, fault)).collect();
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
    assert!(processes.iter().all(Process::has_ended), "the program deadlocks");
    let stalls = processes.iter().flat_map(|process| process.stalls.clone()).collect();
    let rows =
        |(rank, process): (u32, Process)| RankRows { node: machine.node(rank), rows: process.rows };
    Execution { table: Table { ranks: (0..).zip(processes).map(rows).collect() }, stalls }
}

#[cfg(test)]
mod tests;
