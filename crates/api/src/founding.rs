//! Founding a cluster, and going on after it has lost its majority.

use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ApiError;

/// What one server is, whether or not it is in a cluster that works.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerState {
    pub server: ServerId,
    pub name: String,
    /// Null while its folder is empty.
    pub cluster: Option<String>,
    /// Changes when it restarts, and when its cluster does.
    pub start: String,
    /// Whether its folder is a copy that has not caught up.
    pub copy: bool,
    /// Whether it waits for `cluster recover` because folders were copied or moved, or because it was
    /// the only voter.
    pub needs_recovery: bool,
    /// Half of its voters or more have lost their folders, so it waits for those or for a recovery.
    #[serde(default)]
    pub has_lost_voters: bool,
    /// Why it answers no other calls. Null once it does.
    pub waiting: Option<ApiError>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FoundingRequest {
    /// From `GET /v1/server` on the server that is called, so that a late call founds nothing.
    pub start: String,
    /// `HOST:PORT` of the other servers.
    #[serde(default)]
    pub servers: Vec<String>,
    /// Lets the earlier cluster's tokens work in the recovered one. Only for one that cannot return.
    #[serde(default)]
    pub keep_tokens: bool,
    /// For `recover`: nobody has said that `servers` are all that survive, so one that is only silent is not left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub others_may_survive: bool,
    /// For `init --from` alone: the backup whose restore has begun from the cluster's first moment.
    pub restore: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Founded {
    /// The new cluster's id.
    pub cluster: String,
    /// The addresses of its servers.
    pub servers: Vec<String>,
    /// Those of the earlier cluster's servers that are not in it.
    pub left_out: Vec<String>,
    /// That of the server whose catalogue it began with.
    pub source: Option<String>,
    /// Whether expiry has been turned off, since a pin may be among the changes that are lost.
    #[serde(default)]
    pub expiry_ended: bool,
    /// The admin's first token. Null for servers without a secret.
    pub token: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Adoption {
    /// `HOST:PORT` of the servers.
    pub servers: Vec<String>,
    /// Takes them even from a cluster that works.
    #[serde(default)]
    pub force: bool,
}
