//! What the cluster says about itself.

use std::collections::BTreeMap;

use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::RunInfo;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerInfo {
    pub id: ServerId,
    /// Its `--name`.
    #[serde(default)]
    pub name: String,
    pub address: String,
    pub machine: String,
    /// Its `--zone`.
    pub zone: Option<String>,
    pub cores: u32,
    pub memory_bytes: u64,
    /// False once it is declared down. With no majority to declare that, false if it is `silent`.
    pub alive: bool,
    /// Whether it has not been declared down, but did not answer for this report.
    #[serde(default)]
    pub silent: bool,
    /// Whether it is down and may hold the only copy of some data.
    #[serde(default)]
    pub needed: bool,
    pub draining: bool,
    /// Whether it votes on the catalogue.
    pub voter: bool,
    /// The release of Ripplecast that it last started with.
    #[serde(default)]
    pub release: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The cluster's id. Empty from a server that has none.
    #[serde(default)]
    pub cluster: String,
    /// The release whose servers do the builds, runs and questions.
    #[serde(default)]
    pub release: String,
    /// Whether there are no problems.
    pub healthy: bool,
    /// One sentence for each thing that is wrong.
    pub problems: Vec<String>,
    /// One sentence for each thing that needs an admin, though the cluster works.
    #[serde(default)]
    pub notices: Vec<String>,
    /// The catalogue's leader.
    pub leader: Option<ServerId>,
    /// How many copies of each chunk are kept.
    pub copies: u32,
    /// How many zones they are spread over. Zero while there are fewer than three.
    #[serde(default)]
    pub zones: u32,
    /// Copies still to be made, of chunks or of the Raft log, those that cannot be reached included.
    pub under_replicated: u64,
    /// Chunks of sealed traces that are only on servers that are down.
    #[serde(default)]
    pub unreachable_chunks: u64,
    /// Chunks of sealed traces that no server has any more. No copy of them can be made.
    /// While a trace cannot be checked, as `problems` then says, this server's last count stands.
    #[serde(default)]
    pub lost_chunks: u64,
    pub servers: Vec<ServerInfo>,
    /// The runs that are going, and then those that are queued.
    pub queue: Vec<RunInfo>,
    /// How many chunks each open trace has at least, by its name. Empty while a server is down or silent.
    #[serde(default)]
    pub uploads: BTreeMap<String, u64>,
}
