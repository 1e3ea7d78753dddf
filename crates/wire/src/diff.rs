//! `diff`: why one recording's steps are slower than another's.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{Nanos, NodeId, RankId, Step, TimedPath};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{FindingKind, StartUpDiff};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiffQuery {
    /// The name of the trace to compare with.
    pub old: Option<String>,
    /// Instead of `old`, a label as `KEY=VALUE`: all other recordings that have it are compared with.
    pub baseline: Option<String>,
    /// The name of the trace whose extra time is explained.
    pub new: String,
    /// How much slower the mean step may be. It sets `verdict` and `over_limit`.
    pub max_slowdown_percent: Option<f64>,
}

/// What differs between the two runs.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum DiffCause {
    /// Most ranks that compute in the region took longer there, or less long.
    Compute,
    /// The region has more calls or iterations in a step, or fewer. The price includes the waiting that they add.
    Iterations,
    /// The compute of particular ranks, steadily or in some steps.
    Nodes,
    /// The region's compute is spread differently over the ranks, and none stands out.
    Imbalance,
    /// Delays that are scattered over ranks and steps.
    Noise,
    /// Compute varies more from step to step, or less, around the same mean.
    Scatter,
    /// MPI calls and their transfers, without waiting for late ranks.
    Transfers,
    /// The same, on particular nodes and the ranks that exchange messages with them.
    Links,
    /// MPI's file calls.
    Files,
    /// The tracer's own time.
    Tracer,
    /// Transfers of which work hides less than before, or more.
    Overlap,
}

/// One of the two recordings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiffSide {
    pub trace: String,
    /// Null if its events have expired, so that only its summary was read.
    pub run: Option<String>,
    pub ranks: u32,
    pub nodes: u32,
    /// The step group that is compared.
    #[serde(default)]
    pub group: u32,
    /// Of that group. A trace without steps counts as one.
    pub steps: u32,
    /// Over the steps that both runs have, each kind of which weighs as in the longer run.
    pub mean_step_ns: Nanos,
    pub median_step_ns: Nanos,
    /// At that mean step. Null unless the trace has a step length.
    #[serde(default)]
    pub simulated_years_per_day: Option<f64>,
    /// Start-up and shut-down, which no finding is about.
    pub outside_steps_ns: Nanos,
    pub total_ns: Nanos,
}

/// One cause in one region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiffFinding {
    pub cause: DiffCause,
    /// What `diagnose` calls a loss of this shape.
    pub kind: FindingKind,
    /// The finding in words, without its price.
    pub text: String,
    /// Ascending. They are NEW's, or OLD's if the finding got faster. Transfers, overlap, scatter and the tracer have
    /// none if they are the whole job's.
    pub ranks: Vec<RankId>,
    /// The nodes of those ranks in that run, ascending, and their names.
    pub nodes: Vec<NodeId>,
    pub hosts: Vec<String>,
    /// If the trace has a topology, the switch that the slower messages have in common.
    #[serde(default)]
    pub switch: Option<String>,
    /// If only one of its links is slow, the host or switch at the other end.
    #[serde(default)]
    pub link_to: Option<String>,
    /// The innermost region, and all the regions around it. Null unless the change lies in one.
    pub region: Option<String>,
    pub region_path: Option<String>,
    /// If compute was slower only in some steps: where that began, in the slower run.
    pub first_step: Option<Step>,
    /// Its part of NEW's extra time, over all of NEW's steps. Below 0 for what got faster.
    pub gain_ns: Nanos,
    /// The same for one step.
    pub step_ns: Nanos,
    /// What was measured: the time that the mean of its ranks spent on it in a step. For scatter, it is
    /// the standard deviation of that time. For links, the ranks are those at both ends. For overlap, it is what
    /// the transfers add to a step.
    pub old_spent_ns: Nanos,
    pub new_spent_ns: Nanos,
    /// This cause's part of the change between those two, which has the sign of its price. Other causes in
    /// the same region have the rest.
    pub spent_change_ns: Nanos,
    /// False if no replay of its own could price it. A note then says what did.
    pub replayed: bool,
    /// The arguments that make `ripplecast run NEW` take back what got slower.
    pub scenario: Vec<String>,
    /// Those that make `ripplecast run OLD` take out what got faster.
    pub old_scenario: Vec<String>,
}

/// The steps that only the longer run has, against like earlier steps of that run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiffRest {
    pub trace: String,
    pub first_step: Option<Step>,
    pub steps: u32,
    /// What they took beyond those steps, in all. It is in no mean step and in no finding.
    pub extra_ns: Nanos,
    /// The answer's sentences on that. Null if it is slight, or within chance.
    pub text: Option<String>,
    /// Where most of it lies, if that is in one region.
    pub ranks: Vec<RankId>,
    pub region_path: Option<String>,
}

/// What a gate makes of a slowdown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GateVerdict {
    /// By more than the limit, and more than chance explains.
    Slower,
    Ok,
    /// It may be over the limit, or chance.
    Inconclusive,
}

/// NEW against all recordings that have a label.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Baseline {
    pub label: String,
    /// One for each job.
    pub recordings: Vec<BaselineRun>,
    /// Of NEW's mean step, against the geometric mean of theirs.
    pub change_percent: f64,
    /// Their standard deviation. This and the interval are null with only one recording.
    pub scatter_percent: Option<f64>,
    /// The 95% interval of that change.
    pub interval_percent: Option<[f64; 2]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BaselineRun {
    pub trace: String,
    /// Of NEW's mean step against this one's.
    pub change_percent: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Diff {
    /// The verdict in a sentence or two.
    pub answer: String,
    pub old: DiffSide,
    pub new: DiffSide,
    /// NEW's.
    #[serde(default)]
    pub simulated_years_per_day: Option<f64>,
    /// NEW's mean step less OLD's.
    pub mean_step_change_ns: Nanos,
    /// Of OLD's mean step. Null if that is 0.
    pub change_percent: Option<f64>,
    /// That change over all of NEW's steps. The findings' `gain_ns` and `unexplained_ns` add up to it.
    pub extra_ns: Nanos,
    /// Largest first, whether it got slower or faster.
    pub findings: Vec<DiffFinding>,
    pub unexplained_ns: Nanos,
    /// Null if the runs have equally many steps.
    #[serde(default)]
    pub rest: Option<DiffRest>,
    /// Null unless both have steps, and their events.
    #[serde(default)]
    pub start_up: Option<StartUpDiff>,
    /// Null without a `max_slowdown_percent`.
    #[serde(default)]
    pub verdict: Option<GateVerdict>,
    /// Whether the verdict is `slower`.
    pub over_limit: Option<bool>,
    /// If one was asked for. `old` is then its most typical recording.
    #[serde(default)]
    pub baseline: Option<Baseline>,
    /// Sentences on how the two runs differ otherwise, and on what was left out.
    pub notes: Vec<String>,
}

/// What a run shows of its network. Servers exchange these for a `diff`. Nodes go by their places in the trace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    pub routes: Vec<Route>,
    pub flights: Vec<FlightBounds>,
    /// By region: the time lost to flights that were slower than at other times of the run.
    pub spells_ns: BTreeMap<String, Nanos>,
    /// The regions in which ranks poll.
    pub polled: BTreeSet<String>,
    /// The most by which estimated clocks can be off.
    pub clock_slack_ns: Nanos,
}

/// Like flights that end on one node and come from one other, around the middle of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlightBounds {
    pub region_path: String,
    pub class: FlightClass,
    pub node: u32,
    /// None in a collective.
    pub peer_node: Option<u32>,
    /// Those of the quickest pair of ranks took no longer.
    pub at_most_ns: Nanos,
    /// Those of the slowest pair took so long in the mean, where they blocked a call.
    pub at_least_ns: Nanos,
}

impl FlightBounds {
    /// If they are messages between nodes, whose clocks may be off by so much. It has no usual time yet.
    pub fn timed_path(&self, slack_ns: i64) -> Option<TimedPath> {
        let is_wanted = self.class.kind == RouteKind::Message && !self.class.is_local;
        Some(TimedPath {
            ends: [
                self.node,
                self.peer_node.filter(|_| is_wanted && self.at_most_ns.0 < i64::MAX / 4)?,
            ],
            bytes: self.class.bytes,
            at_least_ns: self.at_least_ns.0 - slack_ns,
            at_most_ns: self.at_most_ns.0,
            usual_ns: 0,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlightClass {
    pub kind: RouteKind,
    /// Rounded down to four bits.
    pub bytes: u64,
    pub is_local: bool,
}

/// Like transfers between some nodes in one region, as a run's middle step shows them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub region_path: String,
    pub class: RouteClass,
    /// Ascending: the two ends, or those of a collective's members. Empty if it may involve any node.
    pub nodes: Vec<u32>,
    /// Ascending: those whose calls wait for it.
    pub waiting_nodes: Vec<u32>,
    /// The shortest time from a transfer's start to the end of a call that needed it: on another node, unless it is local.
    pub fastest_ns: Option<Nanos>,
}

/// Transfers of one class take about as long as each other on like links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouteClass {
    pub kind: RouteKind,
    pub log_bytes: Option<u32>,
    /// Whether they stay within a node.
    pub is_local: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RouteKind {
    Message,
    /// What a probe waits for.
    Envelope,
    /// What a rendezvous or a synchronous send waits for.
    Reply,
    Collective {
        operation: u8,
        rounds: u32,
    },
}
