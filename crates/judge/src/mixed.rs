//! Jobs with up to three faults at once, and the scoring of what `diagnose` says of them.
//!
//! A fault's cost is found by executing the program without it, and with the others still there.

use std::fmt;

use fastrand::Rng;
use serde_json::Value;

use crate::{Case, Execution, Fault, Shape, execute};

/// A fault must be found if it costs one part in so many of the run.
const COSTLY_PARTS: i64 = 50;
const FAULT_KINDS: [&str; 3] = ["stall", "recurring", "slow"];

pub struct Mixed {
    case: Case,
    pub faults: Vec<Fault>,
    pub execution: Execution,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// A costly fault has a finding whose gain is within a tenth of its true cost.
    Priced,
    /// A job without faults has none reported.
    Clean,
    /// A costly fault has a finding, with another gain.
    Mispriced,
    Missed,
    /// A reported fault names none of the planted ranks.
    Invented,
}

/// One mark, for the planted fault or the finding in `about`.
#[derive(Debug)]
pub struct Marked {
    pub mark: Mark,
    /// `compute`, `network`, or `farm` for any fault in a task farm.
    pub class: &'static str,
    pub about: String,
}

impl Mixed {
    /// Every sixth seed has no fault, and the others one to three.
    pub fn draw(seed: u64) -> Self {
        let (case, rng) = (Case::undisturbed(seed), &mut Rng::with_seed(seed ^ 0x6d69_7865));
        let count = if seed.is_multiple_of(6) { 0 } else { rng.u32(1..=3) };
        let faults: Vec<_> = (0..count).map(|_| case.draw_any_fault(rng)).collect();
        Self { execution: execute(&case.program, &case.machine, &faults), case, faults }
    }

    /// What really removing the faults with these bits gives back.
    fn cost_ns(&self, removed: u32) -> i64 {
        let kept = (0..).zip(&self.faults).filter(|(bit, _)| removed >> bit & 1 == 0);
        let without = execute(&self.case.program, &self.case.machine, kept.map(|own| own.1));
        self.execution.total_ns() - without.total_ns()
    }

    /// Takes the reply of `diagnose`.
    pub fn score(&self, diagnosis: &Value) -> Vec<Marked> {
        let findings = diagnosis["findings"].as_array().map_or(&[][..], Vec::as_slice);
        let is_fault = |finding: &Value| FAULT_KINDS.iter().any(|kind| finding["kind"] == *kind);
        let names = |finding: &Value, rank: &u32| {
            finding["ranks"].as_array().is_some_and(|ranks| ranks.iter().any(|own| own == rank))
        };
        let covers = |finding: &Value, fault: &Fault| match fault {
            Fault::Network { .. } => {
                finding["kind"] == "communication" && !finding["first_step"].is_null()
            }
            _ => is_fault(finding) && fault.culprits().iter().all(|rank| names(finding, rank)),
        };
        let class = |is_network: bool| match self.case.program.shape {
            Shape::Farm => "farm",
            _ if is_network => "network",
            _ => "compute",
        };
        let mut marks = Vec::new();
        for (bit, fault) in (0..).zip(&self.faults) {
            let cost_ns = self.cost_ns(1 << bit);
            if cost_ns <= self.execution.total_ns() / COSTLY_PARTS {
                continue;
            }
            // Faults that hide each other may be one finding, which is then priced as all of them.
            let mark = |finding: &Value| {
                let covered = (0..).zip(&self.faults).filter(|(_, own)| covers(finding, own));
                let covered: u32 = covered.map(|(bit, _)| 1 << bit).sum();
                let mut sets =
                    (0..=covered).filter(|set| set & !covered == 0 && set >> bit & 1 == 1);
                let gain_ns = finding["gain_ns"].as_i64().unwrap_or(0);
                let is_near = |cost_ns: i64| 10 * (gain_ns - cost_ns).abs() <= cost_ns;
                if sets.any(|set| is_near(self.cost_ns(set))) {
                    Mark::Priced
                } else {
                    Mark::Mispriced
                }
            };
            let mark = findings.iter().filter(|own| covers(own, fault)).map(mark).min();
            marks.push(Marked {
                mark: mark.unwrap_or(Mark::Missed),
                class: class(matches!(fault, Fault::Network { .. })),
                about: format!("{fault}, which costs {cost_ns} ns"),
            });
        }
        let culprits: Vec<_> = self.faults.iter().flat_map(Fault::culprits).collect();
        let is_invented =
            |own: &&Value| is_fault(own) && !culprits.iter().any(|rank| names(own, rank));
        let marked = |mark, about| Marked { mark, class: class(false), about };
        marks.extend(
            findings
                .iter()
                .filter(is_invented)
                .map(|own| marked(Mark::Invented, own["text"].to_string())),
        );
        if self.faults.is_empty() && marks.is_empty() {
            marks.push(marked(Mark::Clean, String::new()));
        }
        marks
    }
}

impl fmt::Display for Mixed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let program = &self.case.program;
        write!(
            f,
            "{:?} on {} ranks [{}]",
            program.shape,
            program.ranks(),
            program.features.join(" ")
        )?;
        self.faults.iter().try_for_each(|fault| write!(f, "; {fault}"))
    }
}
