//! `diagnose`: what made a whole run slow, and what mending each would gain.

use ripplecast_trace::{Nanos, NodeId, RankId, Step};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Hang, OffCpuCause};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiagnosisQuery {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// Work of some ranks ran long once.
    Stall,
    /// The same work of the same ranks ran long again and again.
    Recurring,
    /// Ranks computed longer than their peers, throughout or for a stretch of steps.
    Slow,
    /// Most ranks wait for the ordinary work of a few, such as an output server or a serial section.
    Bottleneck,
    /// A region's work is spread unevenly over the ranks.
    Imbalance,
    /// Calls and transfers, apart from waiting for late ranks.
    Communication,
    /// The tracer writing out its buffers.
    Tracer,
    /// The job stopped making progress. It comes first, and its ranks are those that others wait for.
    Hang,
}

impl FindingKind {
    /// Whether a healthy job has none.
    pub fn is_fault(self) -> bool {
        matches!(self, Self::Stall | Self::Recurring | Self::Slow | Self::Hang)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub kind: FindingKind,
    /// The finding in words, without its gain.
    pub text: String,
    /// Ascending. Empty only for communication and the tracer.
    pub ranks: Vec<RankId>,
    /// The nodes of those ranks, ascending.
    pub nodes: Vec<NodeId>,
    /// The innermost region, and all the regions around it. Null unless the time lies in one.
    pub region: Option<String>,
    pub region_path: Option<String>,
    /// Null unless the trace shows that the ranks were not running.
    pub cause: Option<OffCpuCause>,
    /// The step group that its steps belong to.
    pub group: u32,
    pub first_step: Option<Step>,
    pub last_step: Option<Step>,
    /// In steps. Null unless it is regular.
    pub period: Option<u32>,
    /// What mending it gives back to the whole run, by simulation: alone, or after those that it is behind.
    pub gain_ns: Nanos,
    /// Null unless another finding hides it. Then it is that one's index in `findings`.
    pub behind: Option<u32>,
    /// The arguments that make `ripplecast run TRACE` mend it, and those that it is behind.
    /// Null for a hang, which lies after the run's last step and has no gain.
    #[serde(with = "null_if_empty")]
    #[schema(value_type = Option<Vec<String>>)]
    pub scenario: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Diagnosis {
    /// The verdict in a sentence or two.
    pub answer: String,
    pub total_ns: Nanos,
    /// The run less a replay with all work as expected and no waiting for a bottleneck. Ordinary
    /// communication is not lost time.
    pub lost_ns: Nanos,
    /// `lost_ns` less `gain_ns`, and at least 0.
    pub unexplained_ns: Nanos,
    /// Largest gain first.
    pub findings: Vec<Finding>,
    /// What mending all faults and bottlenecks together gives back, with the tracer's time and any
    /// stretch of slow calls, and the arguments for that.
    pub gain_ns: Nanos,
    pub scenario: Vec<String>,
    /// The hosts of the nodes on which most ranks are slow, for Slurm's `--exclude`.
    pub exclude: Vec<String>,
    /// Sentences on what was left out.
    pub notes: Vec<String>,
    /// The details of the first finding, if that is a hang.
    pub hang: Option<Hang>,
}

mod null_if_empty {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(words: &[String], to: S) -> Result<S::Ok, S::Error> {
        Some(words).filter(|words| !words.is_empty()).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<String>, D::Error> {
        Option::deserialize(from).map(Option::unwrap_or_default)
    }
}
