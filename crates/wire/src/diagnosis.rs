//! `diagnose`: what made a whole run slow, and what mending each would gain.

use std::collections::BTreeMap;

use ripplecast_trace::{CallSite, Nanos, NodeId, RankId, Step};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Doubt, Evidence, Hang, Interval, OffCpuCause, SharedCores};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiagnosisQuery {
    /// Judges only these steps, against the whole run's references. Left out, the whole run.
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    /// Lists instead what the time from the processes' start to the first step went to.
    pub start_up: Option<bool>,
}

/// The shape of a loss. It says nothing about its cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// Work of some ranks ran long once.
    Stall,
    /// The same work of the same ranks ran long again and again.
    Recurring,
    /// Ranks computed longer than their peers, throughout or for a stretch of steps.
    Slow,
    /// Most ranks wait for the work of a few, such as an output server or a serial section. That is their
    /// load, or they run slowly.
    Bottleneck,
    /// Many ranks lie above their peers, steadily or in turn, and none stands out. Without ranks, it is the sum
    /// of small delays.
    Imbalance,
    /// Calls and transfers, apart from waiting for late ranks.
    Communication,
    /// The tracer writing out its buffers.
    Tracer,
    /// The job stopped making progress. It comes first, and its ranks are those that others wait for.
    Hang,
    /// Most ranks of one group of peers took longer than in the job's usual step.
    Slowdown,
    /// Time in file calls.
    Io,
    /// The job's busy threads outnumber the cores on which they may run.
    Binding,
    /// A part of the time before the first step. Only a diagnosis of start-up has these.
    StartUp,
}

impl FindingKind {
    /// Whether a healthy job has none.
    pub fn is_fault(self) -> bool {
        matches!(self, Self::Stall | Self::Recurring | Self::Slow | Self::Slowdown | Self::Hang)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub kind: FindingKind,
    /// The finding in words, without its gain.
    pub text: String,
    /// Ascending. Empty only for communication, the tracer, and the sum of small delays.
    pub ranks: Vec<RankId>,
    /// The nodes of those ranks, ascending.
    pub nodes: Vec<NodeId>,
    /// The names of those nodes.
    pub hosts: Vec<String>,
    /// If the trace has a topology, the switch that the slower messages have in common.
    #[serde(default)]
    pub switch: Option<String>,
    /// If only one of its links is slow, the host or switch at the other end.
    #[serde(default)]
    pub link_to: Option<String>,
    /// The innermost region, and all the regions around it. Null unless the time lies in one.
    pub region: Option<String>,
    pub region_path: Option<String>,
    /// The stack of the call that has its time or ends it, innermost first. Of several stacks, the
    /// frames that they share. Empty where the trace cannot tell.
    pub call_path: Vec<CallSite>,
    /// If its time is most of long blocks, the frames that most samples of their stack had.
    pub sampled_call_path: Vec<CallSite>,
    /// Null unless the trace shows that the ranks were not running.
    pub cause: Option<OffCpuCause>,
    /// For shared cores, up to 64 sets of those.
    #[serde(default)]
    pub binding: Vec<SharedCores>,
    /// The step group that its steps belong to.
    pub group: u32,
    pub first_step: Option<Step>,
    pub last_step: Option<Step>,
    /// The first and last of each run of steps in which any of its ranks lost time.
    pub steps: Vec<[u32; 2]>,
    /// In steps. Null unless it is regular.
    pub period: Option<u32>,
    /// What mending it gives back to the whole run, by simulation: alone, or after those that it is behind.
    pub gain_ns: Nanos,
    /// What it costs with all other findings mended.
    pub alone_ns: Nanos,
    /// What it cost the steps that were asked about. Null unless it is listed for that alone: it lies outside
    /// their own work, or the end of the run does not show it. Its other fields are then of the whole run.
    pub judged_cost_ns: Option<Nanos>,
    /// In a task farm, an estimate of the gain if the tasks were dealt anew. A replay keeps who did which.
    pub farm_gain_ns: Option<Nanos>,
    /// The least and the most that the real job would gain. Null unless it would not go as the replay does:
    /// it pauses between polls, deals out tasks, or its transfers may hide more or less of the loss. Or the loss
    /// may be work, which can only be shared.
    pub gain_range_ns: Option<[Nanos; 2]>,
    /// If its ranks' excess is work, what each peer keeps of that when it is shared. The `gain_ns` of a bottleneck
    /// with `evidence` is less by this already. Otherwise it is null unless it is a tenth of the gain.
    #[serde(default)]
    pub kept_ns: Option<Nanos>,
    /// If its steps fall into several spells, the costliest of those, ascending. They may have different causes.
    #[serde(default)]
    pub spells: Vec<Spell>,
    /// What its text says of the rank that lost most, or of the median rank.
    pub evidence: Vec<Evidence>,
    /// The same sums for the rank that lies least above its reference, if it has several.
    pub least: Option<LeastEvidence>,
    /// Null unless another finding hides it. Then it is that one's index in `findings`.
    pub behind: Option<u32>,
    /// The arguments that make `ripplecast run TRACE` mend it, and those that it is behind.
    /// Null for a hang, which lies after the run's last step and has no gain, and for what came before its first event.
    #[serde(with = "null_if_empty")]
    #[schema(value_type = Option<Vec<String>>)]
    pub scenario: Vec<String>,
}

/// Some steps close together in which a finding lost time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spell {
    pub first_step: Step,
    pub last_step: Step,
    /// Like the finding's, for these steps alone.
    pub gain_ns: Nanos,
    pub scenario: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeastEvidence {
    pub rank: RankId,
    pub spent_ns: Nanos,
    pub reference_ns: Nanos,
}

impl Finding {
    /// One with no text, place or price yet. `node_of` gives a rank's node and its host.
    pub fn of_ranks(
        kind: FindingKind,
        ranks: Vec<RankId>,
        node_of: impl Fn(RankId) -> (NodeId, String),
    ) -> Self {
        let (nodes, hosts) =
            BTreeMap::from_iter(ranks.iter().copied().map(node_of)).into_iter().unzip();
        Self {
            kind,
            text: String::new(),
            ranks,
            nodes,
            hosts,
            switch: None,
            link_to: None,
            region: None,
            region_path: None,
            call_path: Vec::new(),
            sampled_call_path: Vec::new(),
            cause: None,
            binding: Vec::new(),
            group: 0,
            first_step: None,
            last_step: None,
            steps: Vec::new(),
            period: None,
            gain_ns: Nanos::ZERO,
            alone_ns: Nanos::ZERO,
            judged_cost_ns: None,
            farm_gain_ns: None,
            gain_range_ns: None,
            kept_ns: None,
            spells: Vec::new(),
            evidence: Vec::new(),
            least: None,
            behind: None,
            scenario: Vec::new(),
        }
    }

    /// Puts it at a place in a list, whose findings go on naming those that they are behind.
    pub fn insert_into(self, findings: &mut Vec<Self>, place: usize) {
        for Self { behind, text, .. } in findings.iter_mut() {
            let Some(at) = behind.as_mut().filter(|at| **at as usize >= place) else { continue };
            *at += 1;
            *text = text.replace(&format!("finding {at} "), &format!("finding {} ", *at + 1));
        }
        findings.insert(place, self);
    }

    /// The one figure to show for it, beside the time that was judged.
    pub fn shown_gain_ns(&self) -> Nanos {
        self.judged_cost_ns.or(self.farm_gain_ns).unwrap_or(self.gain_ns)
    }

    /// Time outside all regions has an empty path, and no region to name.
    pub fn set_region(&mut self, path: Option<String>) {
        self.region_path = path.filter(|path| !path.is_empty());
        self.region =
            self.region_path.as_ref().and_then(|path| path.rsplit('/').next()).map(Into::into);
    }

    pub fn set_steps(&mut self, steps: Vec<[u32; 2]>) {
        self.first_step = steps.first().map(|&[first, _]| Step(first));
        self.last_step = steps.last().map(|&[_, last]| Step(last));
        self.steps = steps;
    }
}

/// Such as a solver's further iterations. It is not lost time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoreWork {
    /// The median rank's further pieces, at their usual length.
    pub extra_ns: Nanos,
    /// The region that has most of it.
    pub region_path: Option<String>,
}

/// What is not lost time. In the replay of `lost_scenario`, no rank's compute in a region and step lies
/// above its peers' median by more than this share and this time together, unless it has more pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Bound {
    pub share: f64,
    pub least_ns: Nanos,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Diagnosis {
    /// The verdict in a sentence or two.
    pub answer: String,
    pub total_ns: Nanos,
    /// The first and last of the steps that were asked about. Null for the whole run.
    pub steps: Option<[u32; 2]>,
    /// How long those took, or else the run. Shares in the answer are of this.
    pub judged_ns: Nanos,
    /// The run less a replay with all work at its reference and all bottlenecks shared, and the
    /// arguments for that. Ordinary communication and file calls are not lost time. With `steps`, it is
    /// how much shorter those are in that replay.
    pub lost_ns: Nanos,
    pub lost_scenario: Vec<String>,
    pub bound: Bound,
    /// The groups of ranks that are compared with each other, as the first and last of each run of ranks.
    pub peers: Vec<Vec<[u32; 2]>>,
    /// `lost_ns` less `gain_ns` and any `kept_ns` that a gain is less by, and at least 0. With `steps`, it is less what the findings cost those.
    pub unexplained_ns: Nanos,
    /// The ranks that have no steps to compare, or work in a task farm. The bound is not about them.
    pub without_steps: Vec<[u32; 2]>,
    /// Null unless a twentieth of the time went to more pieces of work than the usual step has.
    pub more_work: Option<MoreWork>,
    /// Time that may have been lost beside the findings. Unless it is null, the answer denies no loss.
    #[serde(default)]
    pub doubt: Option<Doubt>,
    /// Largest gain first.
    pub findings: Vec<Finding>,
    /// What mending all findings but ordinary communication and file calls gives back, and the arguments
    /// for that.
    pub gain_ns: Nanos,
    pub scenario: Vec<String>,
    /// The hosts of the nodes on which most ranks are slower in all their work, for Slurm's `--exclude`.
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
