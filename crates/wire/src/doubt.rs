//! What an answer says in place of "no fault" or "healthy".

use ripplecast_trace::{Nanos, Step};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DoubtKind {
    /// Compute or file calls took longer than like ones did at their quickest. Those had less to do, or the others
    /// ran slowly.
    #[default]
    Work,
    /// The same for calls and their transfers.
    Calls,
    /// Messages took longer than like ones did at other times or on other links, even in the usual step. The
    /// network was slower for them, or their links are slower by design.
    Network,
    /// Most ranks compute longer than a few others. They are slower, or those have less work.
    Majority,
    /// A step group has longer steps than another with the same work. It is slower, or it is another model.
    Member,
    /// Ranks that this step's deal with took longer than usual in a step of their own, which spans several of these.
    /// It may have been during this one.
    OtherGroup,
    /// Steps are longer than usual, even in a replay without any delay.
    LongSteps,
    /// A step group lost time in its own steps, beside another that it never meets and that may outlast it.
    Apart,
    /// With under three steps none is usual, so nothing was compared with it. All times are zero.
    FewSteps,
    /// A rank took longer than its peers, partly before a listening thread had a message. It worked, or it waited.
    Listening,
    /// One of a few ranks computes longer than the others, though not by far more than they differ. It is slower, or
    /// it has more work.
    Rank,
}

/// Time that may have been lost, and that no finding or origin holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Doubt {
    pub kind: DoubtKind,
    /// What was measured, with both of its readings.
    pub text: String,
    /// Whose time it is, as the first and last of each run of ranks.
    pub ranks: Vec<[u32; 2]>,
    /// Null unless one region has most of it.
    pub region_path: Option<String>,
    /// What a typical one of them spent there, and how much of that lies above the reference. It is no replay's
    /// gain, so slack may hide some of it.
    pub spent_ns: Nanos,
    pub excess_ns: Nanos,
    /// The step in which the reference was measured, if it was in one.
    pub quickest_step: Option<Step>,
}
