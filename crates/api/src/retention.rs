//! When events and what-ifs expire, and how much each user may store.

use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetentionRequest {
    /// How long after its upload a trace loses its events and runs: such as `90d`, or `never`.
    pub events: Option<String>,
    /// How long after it was first asked for a what-if is deleted: such as `14d`, or `never`.
    pub what_ifs: Option<String>,
    /// The size of events from which a user's new traces are refused: such as `2TB`, or `none`.
    pub quota: Option<String>,
    /// Sets the quota for this user alone. With `none`, they have everyone's again.
    pub user: Option<String>,
}

/// Null stands for no limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetentionInfo {
    pub events_ns: Option<Nanos>,
    pub what_ifs_ns: Option<Nanos>,
    /// For each user who has none of their own.
    pub quota_bytes: Option<u64>,
    /// The caller, and for an admin all who have a trace or a quota.
    pub users: Vec<UserUsage>,
    /// Why traces are kept beyond their lifetime, and the cure. Null if none is.
    #[serde(default)]
    pub held: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UserUsage {
    pub user: String,
    /// One copy of the events of their sealed traces.
    pub used_bytes: u64,
    pub quota_bytes: Option<u64>,
}
