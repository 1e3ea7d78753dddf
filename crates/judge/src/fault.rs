//! What can be planted in a program's run.

use std::fmt;
use std::ops::Range;

/// The region of the compute block that every rank with work visits once a step, or once a task.
pub(crate) const WORK: &str = "work";

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// These visits of these ranks to a region's compute block take longer. They count from 0.
    Stall { ranks: Vec<u32>, region: &'static str, visits: Vec<u32>, extra_ns: i64 },
    /// All compute of these ranks takes longer.
    Slow { ranks: Vec<u32>, percent: u32 },
    /// The network between nodes is slower in these steps, or throughout.
    Network { extra_latency_ns: i64, bandwidth_percent: u32, steps: Option<Range<u32>> },
}

impl Fault {
    /// The ranks that are to blame.
    pub fn culprits(&self) -> &[u32] {
        match self {
            Self::Stall { ranks, .. } | Self::Slow { ranks, .. } => ranks,
            Self::Network { .. } => &[],
        }
    }

    /// The words that make `ripplecast run` predict it, on a trace whose steps are the visits.
    pub fn scenario(&self) -> Vec<String> {
        let (flag, value) = match self {
            Self::Stall { ranks, region, visits, extra_ns } => {
                let (rank, steps) = (list(ranks), list(visits));
                ("--delay", format!("rank={rank},step={steps},region={region},for={extra_ns}ns"))
            }
            Self::Slow { ranks, percent } => {
                ("--slow-compute", format!("rank={},by={percent}%", list(ranks)))
            }
            Self::Network { extra_latency_ns, bandwidth_percent, .. } => (
                "--network",
                format!("latency=+{extra_latency_ns}ns,bandwidth={bandwidth_percent}%"),
            ),
        };
        vec![flag.to_owned(), value]
    }

    /// How much longer a rank's visit to a compute block takes.
    pub(crate) fn extra_ns(&self, on: u32, block: (&str, u32), length_ns: i64) -> i64 {
        match self {
            Self::Stall { ranks, region, visits, extra_ns }
                if ranks.contains(&on) && *region == block.0 && visits.contains(&block.1) =>
            {
                *extra_ns
            }
            Self::Slow { ranks, percent } if ranks.contains(&on) => {
                length_ns * i64::from(*percent) / 100
            }
            _ => 0,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.scenario().join(" "))?;
        match self {
            Self::Network { steps: Some(steps), .. } => {
                write!(f, " in steps {}..{}", steps.start, steps.end - 1)
            }
            _ => Ok(()),
        }
    }
}

fn list(numbers: &[u32]) -> String {
    numbers.iter().map(u32::to_string).collect::<Vec<_>>().join(",")
}
