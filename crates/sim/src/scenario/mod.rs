//! What a [`Scenario`]'s text means: the one parser of its settings, and their limits.

pub(crate) mod changes;
mod detours;
pub(crate) mod edits;
mod kinds;
pub(crate) mod limits;
mod reader;
pub(crate) mod reshaping;
pub(crate) mod select;
mod units;
mod variants;

pub use kinds::ClauseKind;
pub(crate) use ripplecast_scenario::refuse;
pub use ripplecast_scenario::{
    Clause, Costs, NoiseClock, Origins, Scenario, ScenarioError, Shorten, Sweep,
};
pub use units::{duration_ns, percent};
pub use variants::{MAX_CLAUSES, Variants};
