//! What the cluster has agreed on: members, traces, runs, jobs and tokens.
//!
//! The catalogue is a pure function of the commands applied to it, so two copies with the same
//! version are equal. It holds no chunk, event or result, only small references to them.

mod additions;
mod apply;
mod audit;
mod builds;
mod caller;
mod command;
mod copysets;
mod crashes;
mod custody;
mod deletions;
mod departed;
mod effects;
mod ids;
mod late;
mod lines;
mod machines;
mod members;
mod origin;
mod own;
mod packing;
mod queue;
mod releases;
mod restore;
mod retention;
mod runs;
mod size;
mod snapshots;
mod steps;
mod stored;
mod summaries;
mod tokens;
mod tombstones;
mod topologies;
mod traces;
mod v1;
mod v2;
mod v3;
mod v4;
mod visibility;
mod zones;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_common::{ApiError, Provenance, RunId, RunState, Timestamp, TraceId, TraceState};
use ripplecast_net::Release;
use ripplecast_store::{Era, Owner, Relabelling};
use ripplecast_trace::{ServerId, StepChoice, TraceHeader};
use serde::{Deserialize, Serialize};

pub(crate) use additions::{Additions, AdditionsV7, AdditionsV8};
pub use audit::{Audit, Mishaps};
pub use caller::{Caller, Role};
pub use command::{Change, Command, Finished, Outcome, Submission};
pub use crashes::{Crashes, LastMemory};
pub use deletions::Deletable;
pub use ids::SKIPPED;
pub use machines::Kernel;
pub use origin::Entrant;
pub(crate) use origin::Founding;
pub use own::{Maker, Opening};
pub(crate) use queue::JOB_LEADERS;
pub use queue::{
    LEADER_BYTES_PER_RANK, MAX_QUEUED_RUNS, MAX_QUEUED_RUNS_PER_USER, MAX_QUEUED_TRACES,
    MAX_QUEUED_TRACES_PER_USER, Reason, Waiting,
};
pub use restore::{Restore, RestoreStep};
pub use retention::{Retention, RetentionRule};
pub use runs::{RunHead, Runs};
pub use size::MAX_CATALOGUE_BYTES;
pub use snapshots::{Snapshot, SnapshotCounts, SnapshotOrder};
pub use steps::Derivation;
pub use summaries::KeptSummary;
pub use tokens::{Grant, TokenHash};
pub use traces::Traces;
pub use visibility::Groups;
pub(crate) use zones::spread_voters;

/// The most that one opaque value (a seal, a scenario, a result) may hold.
pub const MAX_VALUE_BYTES: usize = 1 << 20;

/// The Raft log is kept on this many machines, or on all if there are fewer.
pub const MAX_VOTERS: usize = 5;

/// What a server says about itself when it starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub id: ServerId,
    /// Random for each start of the process.
    pub boot: u64,
    pub address: String,
    /// Its host name, unless it was given another. [`Member::domain`] decides what fails with it.
    pub machine: String,
    /// Its name: its host and its data folder there, unless it was given another.
    pub home: String,
    pub cores: u32,
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    /// Goes up whenever it restarts, after which its memory is gone and its disk may be old.
    pub starts: u64,
    pub alive: bool,
    /// It is to be given no new work or data, and its data is to be copied elsewhere.
    pub draining: bool,
    /// When `alive` last changed, by the clock of the catalogue's leader.
    pub since_unix_ms: u64,
    /// Roughly: it is updated when it has changed by a quarter.
    pub free_disk_bytes: u64,
    /// It is down, and all that it held has been counted on other machines since.
    pub covered: bool,
    /// A new server has taken its folder or its address, so its disk is probably gone.
    pub replaced: bool,
    pub kernel: Option<Kernel>,
    /// Its profile's, unless it is in a container.
    pub machine: String,
    pub zone: Option<String>,
    /// Its zone or its machine. Members with the same name here are taken to fail together.
    pub domain: String,
    pub release: Release,
}

impl std::ops::Deref for Member {
    type Target = Profile;
    fn deref(&self) -> &Profile {
        &self.profile
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    pub id: TraceId,
    pub name: String,
    pub owner: String,
    pub header: TraceHeader,
    pub created_unix_ms: u64,
    pub state: TraceState,
    /// It is being sealed with ranks missing, so no more uploads are acknowledged.
    pub closed: bool,
    /// What sealing fixed, in the store's terms. Empty before.
    pub seal: Bytes,
    pub stored_bytes: u64,
    /// The build's result. Empty until the trace is ready.
    pub graph: Bytes,
    pub recorded_run: Option<RunId>,
    pub error: Option<ApiError>,
    /// The last attempt of any build of it that has ended.
    pub build_attempts: u32,
    /// The graphs that it had before upgrades, oldest first.
    pub former: Vec<FormerGraph>,
    /// What its steps are, unless its events' marks or their pattern decide.
    pub steps: Option<StepChoice>,
    /// The trace under which its chunks were uploaded: itself, unless it is derived.
    pub chunks_of: TraceId,
    /// The client that made it, until another joins its upload.
    pub maker: Option<Maker>,
    /// Who may read it beside its owner: those of the token that made it, or of its source.
    pub groups: Groups,
    pub provenance: Provenance,
    pub summary: Option<KeptSummary>,
    /// Neither its events nor its what-ifs expire.
    pub pinned: bool,
    pub snapshot: Option<Snapshot>,
    pub snapshot_counts: SnapshotCounts,
}

/// What is left of a graph that was replaced. The runs that were made on it still refer to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerGraph {
    pub graph: Bytes,
    pub recorded_run: Option<RunId>,
}

impl Trace {
    /// When its job began, or if nobody has said, when its upload did.
    pub fn recorded_at(&self) -> Timestamp {
        self.provenance.recorded_at.unwrap_or(Timestamp::from_unix_ms(self.created_unix_ms))
    }

    /// How often its graph has been replaced.
    pub fn generation(&self) -> u32 {
        self.former.len() as u32
    }

    /// The graph that a run was or will be made on, and the as-recorded run to compare it with.
    pub fn graph_of(&self, run: &Run) -> (&Bytes, Option<RunId>) {
        match self.former.get(run.generation as usize).filter(|_| !run.result.is_empty()) {
            Some(former) => (&former.graph, former.recorded_run),
            None => (&self.graph, self.recorded_run),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub trace: TraceId,
    pub owner: String,
    pub submission: Submission,
    pub submitted_unix_ms: u64,
    pub state: RunState,
    /// The latest attempt, or 0 before the first.
    pub attempt: u32,
    /// The manifest. Empty until the run is published, and never changed after.
    pub result: Bytes,
    pub error: Option<ApiError>,
    /// Its trace's generation when it was published.
    pub generation: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum JobId {
    Build(TraceId),
    Run(RunId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobKind {
    Build,
    Run,
}

impl JobId {
    pub fn kind(self) -> JobKind {
        match self {
            Self::Build(_) => JobKind::Build,
            Self::Run(_) => JobKind::Run,
        }
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Build(trace) => write!(f, "build-{trace}"),
            Self::Run(run) => run.fmt(f),
        }
    }
}

/// Names one attempt at a job. Only the job's latest attempt can change the catalogue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fence {
    pub job: JobId,
    pub attempt: u32,
}

/// What a job takes, summed over the servers that it runs on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// Its work, which decides whether it counts as small.
    pub events: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// A build or a run that has not ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub trace: TraceId,
    pub owner: String,
    pub needs: Needs,
    /// The catalogue's version when it was queued.
    pub ticket: u64,
    /// Whether it has left the queue, and so holds its reservation.
    pub admitted: bool,
    /// The latest attempt.
    pub attempt: u32,
    /// None while it is queued, or while no server can take it.
    pub leader: Option<ServerId>,
    /// What earlier attempts saved.
    pub saved: Bytes,
    /// Why the attempt before this one ended.
    pub setback: Option<String>,
    pub crashes: Crashes,
}

impl Job {
    pub fn fence(&self) -> Fence {
        Fence { job: self.id, attempt: self.attempt }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Catalogue {
    /// The latest that every member speaks. It never goes down. It comes first, so that a later release
    /// can choose by it how the rest is encoded.
    pub protocol: u8,
    /// Its servers do the builds, runs and questions.
    pub working_release: Release,
    /// How many commands have been applied.
    pub version: u64,
    pub members: BTreeMap<ServerId, Arc<Member>>,
    /// Where the traces and runs are stored, oldest first.
    pub eras: Arc<[Era]>,
    /// The version at which the eras last changed, or the members in anything but their free disk.
    pub members_version: u64,
    /// The servers that hold the Raft log.
    pub voters: BTreeSet<ServerId>,
    pub traces: Traces,
    pub runs: Runs,
    #[serde(deserialize_with = "stored::read_map")]
    pub jobs: imbl::OrdMap<JobId, Arc<Job>>,
    #[serde(skip)]
    lines: lines::Lines,
    pub tokens: BTreeMap<TokenHash, Arc<Grant>>,
    pub retention: Arc<Retention>,
    /// Drained servers, each with the start of it that is to stop.
    pub retired: BTreeMap<ServerId, u64>,
    last_trace: TraceId,
    last_run: RunId,
    trace_tags: ids::Tags,
    run_tags: ids::Tags,
    /// That of the leader which made the latest change.
    tag: u32,
    /// The version at which each user last had a job started.
    turns: BTreeMap<String, u64>,
    /// Hashes of the latest deleted runs' owners and keys, oldest first.
    spent_keys: Arc<VecDeque<[u8; 16]>>,
    /// The same for the latest submissions that were given an existing run, each with that run.
    reusing_keys: Arc<VecDeque<([u8; 16], RunId)>>,
    /// The version at which each kind of event last happened that a late change could undo.
    #[serde(deserialize_with = "stored::read_map")]
    happened: imbl::OrdMap<u16, u64>,
    /// The names of all deleted traces, and all keys that have dropped out of the two lists above.
    deleted_names: tombstones::Tombstones,
    forgotten_keys: tombstones::Tombstones,
    custody: Arc<custody::Custody>,
    /// The members whose machine has changed its name.
    relabelled: Arc<BTreeMap<ServerId, Relabelling>>,
    restore: Restore,
    /// Those of the latest change. One that is replayed must keep the effect that it had.
    rules: Rules,
    origin: Arc<origin::Origin>,
    #[serde(skip)]
    additions: Arc<Additions>,
}

/// The releases whose changes to the catalogue had different effects. Each is stored under its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Rules {
    #[default]
    V1 = 1,
    V2,
    V3,
    V4,
    V5,
    V6,
    V7,
    V8,
}

fn no_such_run(id: RunId) -> ApiError {
    ApiError::not_found(format!("there is no {id}")).cure("`ripplecast runs` lists them")
}

impl Catalogue {
    fn upgraded(&self) -> bool {
        self.rules >= Rules::V2
    }

    /// How many machines take new work and data.
    pub fn machines_up(&self) -> usize {
        self.keepers().map(|member| &member.machine).collect::<BTreeSet<_>>().len()
    }

    /// The members that are down, and may hold the only copy of something.
    pub fn needed(&self) -> impl Iterator<Item = &Arc<Member>> + Clone {
        self.members.values().filter(|member| !member.alive && !member.covered)
    }

    pub fn is_alive(&self, server: ServerId) -> bool {
        self.members.get(&server).is_some_and(|member| member.alive)
    }

    pub fn trace(&self, id: TraceId) -> Result<&Arc<Trace>, ApiError> {
        self.traces.get(&id).ok_or_else(|| ApiError::not_found("the trace has been deleted"))
    }

    /// For a client, use [`Self::find_trace`].
    pub fn trace_named(&self, name: &str) -> Option<&Arc<Trace>> {
        self.traces.named(name)
    }

    pub fn run(&self, id: RunId) -> Result<Arc<Run>, ApiError> {
        self.runs.get(&id).ok_or_else(|| no_such_run(id))
    }

    /// The job that stands between a trace and its first answer.
    pub fn pending_job(&self, trace: &Trace) -> Option<JobId> {
        let job = trace.recorded_run.map_or(JobId::Build(trace.id), JobId::Run);
        self.jobs.contains_key(&job).then_some(job)
    }

    /// True only for a trace that existed and is gone for good, however far this copy lags.
    pub fn trace_is_deleted(&self, id: TraceId) -> bool {
        self.has_issued(Owner::Trace(id.0)) && !self.traces.contains_key(&id)
    }

    /// True only for a run that existed and is gone for good, however far this copy lags.
    pub fn run_is_deleted(&self, id: RunId) -> bool {
        id <= self.last_run && self.runs.head(id).is_none()
    }

    /// True only once the attempt is over for good, however far this copy lags.
    pub fn is_superseded(&self, fence: Fence) -> bool {
        match (self.jobs.get(&fence.job), fence.job) {
            (Some(job), _) => {
                job.attempt > fence.attempt || (job.fence() == fence && job.leader.is_none())
            }
            (None, JobId::Run(run)) => run <= self.last_run,
            (None, JobId::Build(id)) => {
                let built = |trace: &Arc<Trace>| trace.build_attempts >= fence.attempt;
                self.traces.get(&id).map_or(id <= self.last_trace, built)
            }
        }
    }
}
