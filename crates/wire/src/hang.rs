//! A job that has stopped making progress: the ranks that the others wait for, and where they are.

use ripplecast_trace::{CallSite, Nanos, RankId, Step};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::OffCpuCause;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RankState {
    OutsideMpi,
    InCall,
    /// In a run of tests or probes that find nothing.
    Polling,
    /// In `MPI_Finalize`, or past it.
    Finalized,
    /// Its process ended before the rest of the job.
    Died,
    /// Its recording stops before the others': its host or its agent has died.
    Silent,
}

/// Where a rank was last seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankPlace {
    pub rank: RankId,
    /// The place in words.
    pub text: String,
    pub state: RankState,
    /// How long it has been in that state.
    pub for_ns: Nanos,
    /// The longest that it had been at this place before. Null if it had not been here.
    pub longest_before_ns: Option<Nanos>,
    /// The MPI function that it is in, or else the last that it left, and the function that called that.
    pub call: Option<String>,
    pub caller: Option<String>,
    /// Where in the source it is, innermost first. Empty if that is not known.
    pub call_path: Vec<CallSite>,
    /// Null outside the program's own regions and marked steps.
    pub region_path: Option<String>,
    pub step: Option<Step>,
    /// Null if it was running.
    pub cause: Option<OffCpuCause>,
}

/// One rank's wait for another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HangLink {
    /// The wait in words.
    pub text: String,
    pub place: RankPlace,
    pub waits_for: RankId,
    /// False if another rank could end the wait too, or MPI may not need this one.
    pub is_certain: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hang {
    /// The hang in words.
    pub text: String,
    /// Whether some of `ranks` wait for each other.
    pub is_deadlock: bool,
    /// How long the first of `places` has held the job up.
    pub for_ns: Nanos,
    /// The ranks that the others wait for, ascending. Empty if the reports do not show them.
    pub ranks: Vec<RankId>,
    /// How many other ranks wait for them, directly or not.
    pub waiting: u32,
    /// Where up to 16 of `ranks` are, or without those, of the ranks that stand still.
    pub places: Vec<RankPlace>,
    /// The cycle of a deadlock, or else the waits from the farthest rank to the first of `places`.
    /// Of over 32 links, it has the first and the last 16.
    pub chain: Vec<HangLink>,
    /// How many links there are.
    pub links: u32,
}
