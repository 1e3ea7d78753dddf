//! The changes to a scenario that take lost time out of a run.
//!
//! A gain is measured with exactly the changes that `--remove-stall` then makes. They go by
//! recorded times; [`Scenario::then`] puts them on top of a prediction.

use std::collections::BTreeMap;

use ripplecast_scenario::{Clause, Scenario, Shorten};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Removal {
    /// Takes time out of one event, or out of the gap before it.
    Event { rank: RankId, event: u64, gap: bool, by: Nanos },
    /// A flag and its settings, for a loss that many events share.
    Clause { flag: String, settings: BTreeMap<String, String> },
}

impl Removal {
    pub fn of_clauses(mend: &Scenario) -> Vec<Self> {
        let clause = |(flag, own): (&str, &Clause)| Self::Clause {
            flag: flag.to_owned(),
            settings: own.0.clone(),
        };
        mend.clauses().map(clause).collect()
    }

    pub fn scenario(all: &[Self]) -> Scenario {
        let mut mends = Scenario::default();
        all.iter().for_each(|removal| removal.add_to(&mut mends));
        mends
    }

    pub fn add_to(&self, scenario: &mut Scenario) {
        match self {
            &Self::Event { rank, event, gap, by } => {
                scenario.add_shorten(Shorten { rank, event, gap, by });
            }
            Self::Clause { flag, settings } => {
                scenario
                    .add_clause(flag, Clause(settings.clone()))
                    .expect("a scenario had that flag");
            }
        }
    }

    /// The same for any two removals of the same work, whatever their amounts.
    #[must_use]
    pub fn place(&self) -> Self {
        match *self {
            Self::Event { rank, event, gap, .. } => {
                Self::Event { rank, event, gap, by: Nanos::ZERO }
            }
            Self::Clause { .. } => self.clone(),
        }
    }
}
