//! `nodes`: hosts by the harm that they did across jobs.

use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NodesQuery {
    /// Counts only the jobs that were recorded within this time. Left out, all.
    #[param(example = "30d")]
    pub since: Option<String>,
}

/// A job that lost time on a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HurtJob {
    pub trace: String,
    pub lost_ns: Nanos,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostHarm {
    /// Without its domain, unless that tells it from another. A node's number, if the traces name no hosts.
    pub host: String,
    pub jobs_seen: u32,
    /// Those in which `diagnose` names it for a stall, a recurring stall, slow ranks or a hang.
    pub jobs_hurt: u32,
    /// What those findings cost the jobs. Hosts that share a finding share its cost.
    pub lost_ns: Nanos,
    /// Whether it is in `exclude`.
    pub excluded: bool,
    /// Why it is, or why it is not although it hurt a job. Otherwise null.
    pub reason: Option<String>,
    /// The five jobs that it cost most.
    pub worst_jobs: Vec<HurtJob>,
}

/// A switch, or one of its links, that `diagnose` names in some jobs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SwitchHarm {
    pub switch: String,
    /// For a link, the host or switch at its other end.
    pub link_to: Option<String>,
    pub jobs_hurt: u32,
    pub lost_ns: Nanos,
    /// The five jobs that it cost most.
    pub worst_jobs: Vec<HurtJob>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Nodes {
    /// The verdict in a sentence.
    pub answer: String,
    /// How many were counted. A job counts once, however many traces hold it.
    pub jobs: u32,
    /// Every host of those jobs, by `lost_ns`, worst first. Nodes that have only numbers come last.
    pub nodes: Vec<HostHarm>,
    /// Worst first. Only traces that have a topology can name any.
    #[serde(default)]
    pub switches: Vec<SwitchHarm>,
    /// The hosts to avoid, for Slurm's `--exclude`. Each hurt several jobs.
    pub exclude: Vec<String>,
    /// Sentences on what was left out.
    pub notes: Vec<String>,
}
