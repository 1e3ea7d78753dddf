//! What can be planted in a program's run.

use std::fmt;
use std::ops::Range;

/// The region of the compute block that every rank with work visits once a step, or once a task.
pub(crate) const WORK: &str = "work";
/// The regions whose compute block a rank visits once a step.
pub(crate) const ONCE_A_STEP: [&str; 4] = [WORK, "advect", "mix", "transform"];

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// These visits of these ranks to a region's compute block take longer. They count from 0.
    Stall { ranks: Vec<u32>, region: &'static str, visits: Vec<u32>, extra_ns: i64 },
    /// All compute of these ranks takes longer.
    Slow { ranks: Vec<u32>, percent: u32 },
    /// The network between nodes is slower in these steps, or throughout.
    Network { extra_latency_ns: i64, bandwidth_percent: u32, steps: Option<Range<u32>> },
    /// In these steps, these ranks' compute takes longer, in one region or in all. If `rising`, the
    /// share grows evenly from nothing to `percent`.
    Pace {
        ranks: Vec<u32>,
        region: Option<&'static str>,
        steps: Range<u32>,
        percent: u32,
        rising: bool,
    },
    /// Collective writes take longer in these steps.
    FileSystem { extra_ns: i64, steps: Range<u32> },
}

/// One visit of a rank to a compute block.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    pub rank: u32,
    pub step: Option<u32>,
    pub region: &'static str,
    /// How many blocks of this region the rank has run before.
    pub visit: u32,
    pub length_ns: i64,
}

impl Fault {
    /// The ranks that are to blame.
    pub fn culprits(&self) -> &[u32] {
        match self {
            Self::Stall { ranks, .. } | Self::Slow { ranks, .. } | Self::Pace { ranks, .. } => {
                ranks
            }
            Self::Network { .. } | Self::FileSystem { .. } => &[],
        }
    }

    /// The words that make `ripplecast run` predict it, on a trace whose steps are the visits.
    /// Empty if one flag cannot say it.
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
            Self::Pace { rising: true, .. } | Self::FileSystem { .. } => return Vec::new(),
            Self::Pace { ranks, region, steps, percent, .. } => {
                let only = region.map(|region| format!("only={region},")).unwrap_or_default();
                let (rank, steps) = (list(ranks), span(steps));
                ("--slow-compute", format!("rank={rank},step={steps},{only}by={percent}%"))
            }
        };
        vec![flag.to_owned(), value]
    }

    /// How much longer a compute block takes.
    pub(crate) fn extra_ns(&self, block: Block) -> i64 {
        if !self.culprits().contains(&block.rank) {
            return 0;
        }
        match self {
            Self::Stall { region, visits, extra_ns, .. }
                if *region == block.region && visits.contains(&block.visit) =>
            {
                *extra_ns
            }
            Self::Slow { percent, .. } => block.length_ns * i64::from(*percent) / 100,
            Self::Pace { region, steps, percent, rising, .. }
                if region.is_none_or(|region| region == block.region) =>
            {
                let Some(step) = block.step.filter(|step| steps.contains(step)) else { return 0 };
                let reached = if *rising { step + 1 } else { steps.end } - steps.start;
                block.length_ns * i64::from(percent * reached) / (100 * steps.len() as i64)
            }
            _ => 0,
        }
    }

    /// How much longer a collective write takes in a step.
    pub(crate) fn extra_write_ns(&self, step: Option<u32>) -> i64 {
        match self {
            Self::FileSystem { extra_ns, steps } if step.is_some_and(|s| steps.contains(&s)) => {
                *extra_ns
            }
            _ => 0,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.scenario().join(" "))?;
        match self {
            Self::Network { steps: Some(steps), .. } => write!(f, " in steps {}", span(steps)),
            Self::Pace { ranks, steps, percent, rising: true, .. } => {
                write!(f, "ranks {} drift to +{percent}% in steps {}", list(ranks), span(steps))
            }
            Self::FileSystem { extra_ns, steps } => {
                write!(f, "writes take {extra_ns} ns more in steps {}", span(steps))
            }
            _ => Ok(()),
        }
    }
}

fn span(steps: &Range<u32>) -> String {
    format!("{}..{}", steps.start, steps.end - 1)
}

/// Ascending numbers, with runs of three or more as ranges.
fn list(numbers: &[u32]) -> String {
    let runs = numbers.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, _, .., last] => format!("{first}..{last}"),
        _ => run.iter().map(u32::to_string).collect::<Vec<_>>().join(","),
    });
    runs.collect::<Vec<_>>().join(",")
}
