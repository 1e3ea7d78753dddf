//! Requests and replies of the HTTP interface, and a blocking client for it.
//!
//! Every call is idempotent, so a client may repeat it on any server until one answers. Times are
//! integer nanoseconds, in fields that end in `_ns`.

mod activity;
mod advice;
pub mod backup;
mod client;
mod cluster;
mod compare;
mod founding;
pub mod queries;
mod retention;
mod runs;
mod tokens;
mod traces;
pub mod upload;
pub mod watch;

pub use activity::{Activity, ActivityRequest, ActivitySample, CallActivity};
pub use advice::{Advice, AdviceRequest, GainRange, TriedChange};
pub use client::{Client, ClientConfig, request_key, segment};
pub use cluster::{ClusterStatus, ServerInfo};
pub use compare::{
    Change, CompareQuery, Compared, Comparison, LatencyPoint, Scatter, Spread, StepChange,
    Tolerance, ToleranceRequest,
};
pub use founding::{Adoption, Founded, FoundingRequest, ServerState};
pub use retention::{RetentionInfo, RetentionRequest, UserUsage};
pub use ripplecast_common::{
    ApiError, ErrorKind, Label, Labels, Progress, Provenance, Refusal, RunId, RunName, RunState,
    Timestamp, TraceId, TraceState, check_trace_name, parse_lifetime,
};
pub use ripplecast_scenario::Scenario;
pub use runs::{
    Effort, Page, PredictionRange, Protocol, RunInfo, RunList, RunRequest, RunSummary, StallAt,
    StepTimes, VariantSummary, Wait,
};
pub use tokens::{OwnerProof, Revoked, Token, TokenRequest, hash_token};
pub use traces::{
    Deleted, Finding, Health, RestepRequest, SnapshotInfo, SnapshotRequest, TraceInfo, TraceList,
    TraceSummary,
};

/// In a reply, the version that the server's catalogue has reached. In a call that changes
/// something, one from an earlier reply: the change then undoes nothing that happened later.
pub const VERSION_HEADER: &str = "ripplecast-version";
/// In a call, a random mark. A reply that repeats the header ends with that mark, which is no part
/// of its content and shows that it is whole.
pub const END_HEADER: &str = "ripplecast-end";
/// In a reply, the cluster that a server with a secret answers for. In a call, the one that is meant.
pub const CLUSTER_HEADER: &str = "ripplecast-cluster";
/// In a call that cannot name its cluster yet, the addresses that the client was given for it.
pub const SERVERS_HEADER: &str = "ripplecast-servers";

/// The refusal of a call that may be meant for another cluster with the same secret.
pub fn maybe_elsewhere() -> ApiError {
    ApiError::unavailable("this call names another cluster, or addresses that are not of this one")
        .cure("check that those addresses lead to one cluster, and name it in Ripplecast-Cluster")
}

/// In a cluster with copysets, a larger upload stays with a holder that only seems cut off. Such uploads jam
/// their holders, and would otherwise move on to the idle voters and jam those too.
pub const BULK_BYTES: u64 = 64 << 10;
