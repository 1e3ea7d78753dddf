//! The changes to a scenario that take lost time out of a run.
//!
//! A gain is measured with exactly the changes that `--remove-stall` then makes. They go by
//! recorded times; [`Scenario::then`] puts them on top of a prediction.

use ripplecast_sim::{Clause, Scenario, Shorten};
use ripplecast_trace::{Nanos, RankId, Step};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Removal {
    /// Takes time out of one event, or out of the gap before it.
    Event { rank: RankId, event: u64, gap: bool, by: Nanos },
    /// Takes so many millionths off a rank's compute in a step: in one region, or in all.
    Compute { rank: RankId, step: Step, region: Option<String>, millionths: u32 },
}

impl Removal {
    pub fn add_to(&self, scenario: &mut Scenario) {
        match self {
            &Self::Event { rank, event, gap, by } => {
                scenario.add_shorten(Shorten { rank, event, gap, by });
            }
            Self::Compute { rank, step, region, millionths } => {
                let by = format!("{}%", f64::from(*millionths) / 1e4);
                let settings =
                    [("rank", rank.0.to_string()), ("step", step.0.to_string()), ("by", by)];
                let settings =
                    settings.into_iter().chain(region.clone().map(|path| ("region", path)));
                let clause = Clause(settings.map(|(key, value)| (key.to_owned(), value)).collect());
                scenario.shorten.push(clause);
            }
        }
    }

    /// The same for any two removals of the same work, whatever their amounts.
    pub fn place(&self) -> (RankId, Result<(u64, bool), Step>) {
        match *self {
            Self::Event { rank, event, gap, .. } => (rank, Ok((event, gap))),
            Self::Compute { rank, step, .. } => (rank, Err(step)),
        }
    }
}
