//! The kinds of change that `advise` tries.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AdviceKind {
    /// Wait for an exchange or a collective after the compute that follows it.
    Overlap,
    /// Make fewer barriers or reductions.
    Drop,
    /// Make fewer, larger exchanges.
    Merge,
    /// Launch the ranks in another order.
    Place,
    /// Share work evenly.
    Balance,
    /// Avoid slow nodes.
    Exclude,
    /// Remove the cause of a finding of `diagnose`.
    Mend,
}
