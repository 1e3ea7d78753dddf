//! `why` and `stalls`: where lost time began, and which waits carried it.

use std::fmt;

use ripplecast_trace::words::{count, counted, time};
use ripplecast_trace::{CallSite, Nanos, NodeId, OffCpu, RankId, Step, Work};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Doubt, Evidence, Interval};
use crate::Removal;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WhyQuery {
    pub step: Step,
    /// Asks about this rank's longest wait in the step, instead of the step.
    pub rank: Option<RankId>,
    /// With `rank`, asks about its wait in the step that is nearest to this time of the run instead.
    pub at_ns: Option<Nanos>,
    /// The step group to ask about, in a job that has several. Left out, that of `rank`, or the main one.
    pub group: Option<u32>,
    /// How many entries of the chain to skip.
    pub offset: Option<u32>,
    /// The most entries of the chain to give. Left out, all of them.
    pub limit: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It is within `bound_ns` of the usual length, no delay costs it `least_gain_ns`, and there is no `doubt`.
    #[default]
    Healthy,
    /// One rank's work explains the lost time. See the origin.
    Origin,
    /// Time was lost, but no one piece explains it. See the causes.
    NoSingleOrigin,
    /// The step or wait is as long as usual, because the same ranks hold it up every time.
    AlwaysSlow,
    /// It is as long as usual, but one rank has much more to do in it than its peers, or most ranks take longer
    /// than a few. See the causes, or the doubt.
    Imbalance,
    /// Time was lost inside calls, and the trace cannot tell by whom: see the candidates. Or it cannot
    /// tell whether the usual length is itself too long: see the doubt.
    Undecided,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum OriginKind {
    Compute,
    /// Time inside an MPI call that no late partner explains.
    Transfer,
    /// The tracer writing out its buffer.
    Tracer,
    /// A detour of the scenario's noise.
    Noise,
    /// The rank was not running, inside an MPI call. See the cause.
    OffCpu,
    /// Time inside a file call.
    Io,
}

/// What a gain is measured on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GainTo {
    Step,
    Wait,
    /// The stall lies in or beside the step, but another step or step group pays for it.
    Run,
}

/// Why a replay may give back less than the job lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GainDoubt {
    /// A replay keeps the pauses between polls, which may have followed from the wait.
    Polling,
    /// It keeps which worker of a task farm did which task.
    TaskFarm,
    /// The nodes' clocks were estimated, and so was each rank's slack.
    Clocks,
    /// It keeps the lengths of calls that are not modelled.
    Unmodelled,
    /// The steps were found from the calls, and need not be the program's own.
    FoundSteps,
}

/// Why a rank was not running, or that it was.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum OffCpuCause {
    Preempted,
    Stopped,
    Sleeping,
    PageFaults,
    Io,
    /// It kept running while another of its threads waited for I/O. It may have worked, or spun for that.
    ThreadIo,
    /// The recorder's agent had the rank's core.
    Tracer,
    /// It was on its processor, so it had more work or a slower core.
    Running,
    /// The time ended as its listening thread received a message. It may have worked, or waited for that.
    Listening,
    /// It took turns on a core with the job's own threads or ranks.
    #[serde(rename = "shared-core")]
    SharedCore,
}

impl From<OffCpu> for OffCpuCause {
    fn from(reason: OffCpu) -> Self {
        match reason {
            OffCpu::Preempted => Self::Preempted,
            OffCpu::Stopped => Self::Stopped,
            OffCpu::Sleeping => Self::Sleeping,
            OffCpu::PageFaults => Self::PageFaults,
            OffCpu::Io => Self::Io,
            OffCpu::Tracer => Self::Tracer,
        }
    }
}

/// All the steps in which the same work of the same rank overran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recurrence {
    /// How many they are: at least three.
    pub steps: u32,
    pub first_step: Step,
    pub last_step: Step,
    /// Null unless they are all exactly this many steps apart.
    pub period: Option<u32>,
    /// The overruns, summed.
    pub excess_ns: Nanos,
    /// Always false, since every step is looked at.
    pub estimated: bool,
}

/// Time that calls lost together, where the trace cannot tell which rank began it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unexplained {
    pub op: String,
    pub region: String,
    pub region_path: String,
    pub excess_ns: Nanos,
    /// What shortening all those calls gives back. Null if they are too many to shorten.
    pub gain_ns: Option<Nanos>,
    /// How many ranks made them, and how many ranks may have begun it.
    pub ranks: u32,
    pub candidates: u32,
    pub start_ns: Nanos,
    pub end_ns: Nanos,
}

/// Work of one rank that ran long: one piece, or several in one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Origin {
    pub rank: RankId,
    pub node: NodeId,
    pub host: String,
    pub step: Option<Step>,
    /// The innermost region. Empty outside every region.
    pub region: String,
    /// All the regions around it, such as `step/dynamics/halo`.
    pub region_path: String,
    pub kind: OriginKind,
    /// Null unless the trace has a record of whether the rank was running.
    pub cause: Option<OffCpuCause>,
    /// How much longer it took than its reference.
    pub excess_ns: Nanos,
    /// What was measured, and against what. Empty for noise.
    pub evidence: Vec<Evidence>,
    /// How much its removal gives back, by re-simulation. For noise it is an estimate.
    pub gain_ns: Nanos,
    pub gain_to: GainTo,
    /// Null unless the gain is under half of the excess, and the trace cannot show that slack took the rest.
    pub gain_doubt: Option<GainDoubt>,
    /// A rank whose listening thread waited for it. If that rank worked meanwhile, the gain is less, or none.
    #[serde(default)]
    pub unless_worked: Option<RankId>,
    /// The arguments that make `ripplecast run` remove it.
    pub scenario: Vec<String>,
    /// Other ranks that stalled in the same way at the same time. `gain_ns` is for removing all.
    pub companions: u32,
    /// Up to 128 of them.
    pub companion_ranks: Vec<RankId>,
    /// The nodes of those.
    pub companion_nodes: Vec<NodeId>,
    /// How many pieces the excess is spread over. The fields below describe the longest.
    pub pieces: u32,
    /// Null if it happened only once or twice, and in a runner-up.
    pub recurrence: Option<Recurrence>,
    pub start_ns: Nanos,
    pub end_ns: Nanos,
    /// The event's number within its rank, from 0.
    pub event: u64,
    /// The event's `op`, as in an event table.
    pub op: String,
    /// Whether the time lies in the gap before the event, and not in the event itself.
    pub before_event: bool,
    /// The stack of the call, or of the call that ends the block, innermost first. Empty if the trace has none.
    pub call_path: Vec<CallSite>,
    /// For a compute block, that of the call after which it begins. Often only its innermost frame is known.
    pub previous_call_path: Vec<CallSite>,
    /// For a block of over 0.15 s, the frames that most samples of its stack had. Empty if there are none.
    pub sampled_call_path: Vec<CallSite>,
    /// What a file call asked to read or write, or a long block moved to and from disks.
    pub file_bytes: Option<u64>,
    /// Over the piece and up to 70 ms around it. Null unless the job's machine let its user count them.
    pub work: Option<Work>,
}

/// How one rank came to wait for another.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum WaitKind {
    LateSender,
    /// A rendezvous or synchronous send waited for its receive.
    LateReceiver,
    /// An eager send was held until its receiver entered MPI.
    FullBuffers,
    /// A transfer moved only when its peer entered MPI.
    NoProgress,
    Collective,
    /// A rooted collective waited for an inner rank of its tree.
    CollectiveRelay,
    /// The trace shows no dependency, but the call overran with the origin and ended with it.
    Unlinked,
    /// The partner had begun before the call did, and the call waited for the transfer.
    Transfer,
}

/// One rank that the delay passed through.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainEntry {
    pub rank: RankId,
    pub node: NodeId,
    pub step: Option<Step>,
    /// The call that waited, or in the last entry the work that it all waited for.
    pub op: String,
    pub region: String,
    pub event: u64,
    pub start_ns: Nanos,
    pub end_ns: Nanos,
    /// How long the call waited for the next entry's rank. Zero in the last entry.
    pub waited_ns: Nanos,
    /// Null in the last entry.
    pub wait: Option<WaitKind>,
    /// When this rank started the call that the previous entry waited for. Null in the first entry.
    pub released_ns: Option<Nanos>,
    /// True in the last entry, if the answer has an origin.
    pub is_origin: bool,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum CauseKind {
    /// The region ran more often than usual, as with more solver iterations.
    MoreWork,
    /// Many pieces of the region each took a little longer.
    ManySmallDelays,
    /// A few pieces took much longer, but none explains the whole.
    SeveralDelays,
    /// The rank takes longer than its peers throughout the run.
    AlwaysSlow,
    /// The rank has more to do than its peers in this step.
    Imbalance,
    /// The work of a few ranks with another role, such as an output server or a slower model. That is their
    /// load, or they run slowly.
    Bottleneck,
    /// The same work took longer on most ranks alike.
    AllRanks,
    /// Calls took longer though their partners were there, as on a slower network.
    SlowTransfers,
    /// Calls of which the trace has only the time, such as one-sided ones or a stretch with tracing off.
    UnmodelledCalls,
    /// Ranks did their usual work in turn rather than side by side, as while a pipeline fills.
    OneAfterAnother,
    /// File calls took longer.
    Io,
    /// Detours of the scenario's noise.
    Noise,
    /// Polling went on after the awaited message was sent: in pauses, which may be sleep or work, or
    /// while a transfer was slow.
    Polling,
    /// A rank without peers takes longer over the same pieces at a fixed period, or one without steps has
    /// only one or two. The trace cannot tell whether it has more work then, or stalls.
    WorkOrStall,
    /// Calls took longer, but no message is seen to have been slower than its like. Less work hid the transfers, the
    /// path crossed more of them, or a poll ended late.
    UsualTransfers,
}

/// A part of the lost time, when no one piece explains it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cause {
    pub kind: CauseKind,
    pub region: String,
    pub region_path: String,
    /// The rank with the largest share.
    pub rank: RankId,
    pub node: NodeId,
    /// How many ranks have a share.
    pub ranks: u32,
    /// The critical path spent `spent_ns` there. `reference_ns` is what that of the usual step did, or
    /// in a step that is not long, what it would with `evidence` at its reference.
    pub excess_ns: Nanos,
    pub spent_ns: Nanos,
    pub reference_ns: Nanos,
    /// What the rank, or most ranks, spent there in all, and against what. Empty if no sum stands out.
    pub evidence: Vec<Evidence>,
    /// How many events of the region lie on the critical path, and how many usually do.
    pub events: u64,
    pub usual_events: u64,
    /// For a slow rank that kept its peers' pace for a spell, the first and last of its other steps. In `why`, they
    /// are those of the stretch around the step.
    pub slow_steps: Option<[Step; 2]>,
}

/// How far an origin's delay spread, by comparing the run with and without it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reach {
    /// Other ranks that it delayed by a tenth of its length or more.
    pub ranks_hit: u32,
    pub nodes_hit: u32,
    /// The longest delay of each of those ranks, summed.
    pub time_lost_ns: Nanos,
    /// The most ranks that it passed on its way to any one.
    pub hops: u32,
    /// From the origin's end until the last of those ranks was released.
    pub spread_ns: Nanos,
    /// Null unless it spread further after its first hop.
    pub hops_per_second: Option<f64>,
    pub ranks_per_second: Option<f64>,
    /// The step in which it reached the last of those ranks.
    pub last_hit_step: Option<Step>,
    /// The step by whose end slack had absorbed it. Null if it outlived `followed_to_step`.
    pub died_in_step: Option<Step>,
    pub followed_to_step: Option<Step>,
    /// Whether it could still spread after that step. The counts and the sum are then lower bounds.
    #[serde(default)]
    pub is_partial: bool,
    /// The same in a sentence.
    pub text: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Why {
    pub step: Step,
    /// The rank asked about, if any.
    pub rank: Option<RankId>,
    /// The answer in one sentence.
    pub answer: String,
    /// The step group that the step belongs to.
    pub group: u32,
    pub verdict: Verdict,
    /// The length of the step or wait, its usual length, and how much longer it was. Where steps
    /// vary too much to show an origin, or for a wait, usual is the length without the origin.
    pub duration_ns: Nanos,
    pub usual_ns: Nanos,
    pub excess_ns: Nanos,
    /// The step that took `usual_ns`. Null if that is the length without the origin.
    pub usual_step: Option<Step>,
    /// From this excess on a step is long.
    pub bound_ns: Nanos,
    /// The least gain that makes an origin.
    pub least_gain_ns: Nanos,
    /// A rank's compute may lie this share above its reference without being a delay.
    pub scatter_share: f64,
    pub origin: Option<Origin>,
    /// If the verdict is `undecided`: the ranks that may have begun it, and the calls. Of over
    /// 128 candidates only some are listed.
    pub candidates: Vec<RankId>,
    pub unexplained: Option<Unexplained>,
    /// What takes the origin and its companions out of a run. Empty if nothing can.
    #[serde(skip)]
    pub removal: Vec<Removal>,
    /// Other pieces that ran long but whose removal gives less back, best first.
    pub runners_up: Vec<Origin>,
    /// Without an origin: the largest delay in the step whose removal gives the run little back.
    pub absorbed: Option<Origin>,
    /// Without an origin: time that may have been lost though it is usual. A step that has one is never `healthy`.
    #[serde(default)]
    pub doubt: Option<Doubt>,
    /// Where the time went that no origin explains, largest first.
    pub causes: Vec<Cause>,
    /// The victim first and the origin last, from `chain_offset` on.
    pub chain: Vec<ChainEntry>,
    pub chain_offset: u32,
    /// Entries in the whole chain.
    pub chain_length: u32,
    /// The whole chain in a sentence. Empty if there is none.
    pub chain_summary: String,
    pub reach: Option<Reach>,
    /// Sentences on what the answer rests on that the trace does not hold.
    pub notes: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StallsQuery {
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    /// The step group to ask about, in a job that has several. Left out, the main one.
    pub group: Option<u32>,
    /// How many of the worst to skip.
    pub offset: Option<u32>,
    /// The most stalls to explain: 10 unless given, and at most 100.
    pub limit: Option<u32>,
}

/// What took too long in a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StallKind {
    Step,
    /// One rank's wait, in a step of usual length.
    Wait,
    /// One piece of work, on a rank with too few steps to compare.
    Work,
}

/// An unusual step, wait or piece of work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stall {
    pub step: Step,
    pub kind: StallKind,
    /// The rank that waited. Null unless it is a wait.
    pub rank: Option<RankId>,
    pub duration_ns: Nanos,
    pub usual_ns: Nanos,
    pub excess_ns: Nanos,
    pub verdict: Verdict,
    pub origin: Option<Origin>,
    pub candidates: Vec<RankId>,
    /// What `why` says of it, in one sentence.
    pub answer: String,
    /// Null unless it stands for several steps.
    pub alike: Option<AlikeSteps>,
    /// The step group and the step to ask `why` about, if it lies in another group's steps.
    pub why_group: Option<u32>,
    pub why_step: Option<Step>,
}

impl Stall {
    /// The question that explains it, if it was listed for this step group.
    pub fn why(&self, group: Option<u32>) -> WhyQuery {
        let (step, group) = (self.why_step.unwrap_or(self.step), self.why_group.or(group));
        WhyQuery { step, group, rank: self.rank, ..WhyQuery::default() }
    }
}

/// Neighbouring steps that lost time alike: to no one rank, or for eight steps or more to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AlikeSteps {
    pub steps: u32,
    pub first_step: Step,
    pub last_step: Step,
    /// Of them all.
    pub excess_ns: Nanos,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stalls {
    /// Worst first.
    pub stalls: Vec<Stall>,
    /// How many there are, with those that `offset` and `limit` leave out.
    pub found: u32,
    pub median_step_ns: Nanos,
    /// The ranks that are always slow, slowest first.
    pub slow_ranks: Vec<Cause>,
    /// Time that may have been lost though no step stands out for it. Its sentence is among the notes.
    #[serde(default)]
    pub doubt: Option<Doubt>,
    /// Sentences on those, and on long steps that are listed as one or not at all.
    pub notes: Vec<String>,
}

impl Why {
    /// Keeps one page of the chain.
    #[must_use]
    pub fn page(mut self, offset: Option<u32>, limit: Option<u32>) -> Self {
        self.chain_offset = offset.unwrap_or(0).min(self.chain_length);
        self.chain.drain(..self.chain_offset as usize);
        self.chain.truncate(limit.map_or(usize::MAX, |limit| limit as usize));
        self
    }
}

/// "in 6 steps from step 5 to 55, one in every 10, for 180 ms in all".
impl fmt::Display for Recurrence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &Self { steps, first_step, last_step, period, excess_ns, .. } = self;
        let all = if steps == last_step.0 - first_step.0 + 1 { "all " } else { "" };
        write!(f, "in {all}{} from step {first_step} to {last_step}", counted(steps, "step"))?;
        if let Some(period) = period {
            write!(f, ", one in every {},", count(period))?;
        }
        write!(f, " for {} in all", time(excess_ns))
    }
}
