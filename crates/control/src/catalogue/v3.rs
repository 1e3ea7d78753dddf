//! The catalogue as release 0.3.0 wrote it into snapshots. These structs never change.
//!
//! Earlier snapshots are converted to it first, so a new field gets its value for all of them here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_common::{ApiError, RunId, RunState, TraceId, TraceState};
use ripplecast_store::Era;
use ripplecast_trace::{ServerId, StepChoice, TraceHeader};
use serde::{Deserialize, Serialize};

use super::{Caller, JobId, Kernel, Needs, Profile, Rules, Submission, TokenHash};

#[derive(Default, Deserialize)]
pub(super) struct Catalogue {
    pub version: u64,
    pub members: BTreeMap<ServerId, Member>,
    pub eras: Arc<[Era]>,
    pub members_version: u64,
    pub voters: BTreeSet<ServerId>,
    pub traces: BTreeMap<TraceId, Trace>,
    pub runs: BTreeMap<RunId, Run>,
    pub jobs: BTreeMap<JobId, Job>,
    pub tokens: BTreeMap<TokenHash, Caller>,
    pub retired: BTreeMap<ServerId, u64>,
    pub last_trace: TraceId,
    pub last_run: RunId,
    pub turns: BTreeMap<String, u64>,
    pub spent_keys: Arc<VecDeque<[u8; 16]>>,
    pub reusing_keys: Arc<VecDeque<([u8; 16], RunId)>>,
    #[serde(deserialize_with = "super::stored::read_map")]
    pub happened: imbl::OrdMap<u16, u64>,
    pub rules: Rules,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Member {
    pub profile: Profile,
    pub starts: u64,
    pub alive: bool,
    pub draining: bool,
    pub since_unix_ms: u64,
    pub free_disk_bytes: u64,
    pub covered: bool,
    pub replaced: bool,
    pub kernel: Option<Kernel>,
    pub machine: String,
}

#[derive(Deserialize)]
pub(super) struct Trace {
    pub id: TraceId,
    pub name: String,
    pub owner: String,
    #[serde(with = "super::v1::Header")]
    pub header: TraceHeader,
    pub created_unix_ms: u64,
    pub state: TraceState,
    pub closed: bool,
    pub seal: Bytes,
    pub stored_bytes: u64,
    pub graph: Bytes,
    pub recorded_run: Option<RunId>,
    pub error: Option<ApiError>,
    pub build_attempts: u32,
    pub former: Vec<FormerGraph>,
    pub steps: Option<StepChoice>,
    pub chunks_of: TraceId,
}

#[derive(Deserialize)]
pub(super) struct FormerGraph {
    pub graph: Bytes,
    pub recorded_run: Option<RunId>,
}

#[derive(Deserialize)]
pub(super) struct Run {
    pub id: RunId,
    pub trace: TraceId,
    pub owner: String,
    pub submission: Submission,
    pub submitted_unix_ms: u64,
    pub state: RunState,
    pub attempt: u32,
    pub result: Bytes,
    pub error: Option<ApiError>,
    pub generation: u32,
}

#[derive(Deserialize)]
pub(super) struct Job {
    pub id: JobId,
    pub trace: TraceId,
    pub owner: String,
    pub needs: Needs,
    pub ticket: u64,
    pub admitted: bool,
    pub attempt: u32,
    pub leader: Option<ServerId>,
    pub saved: Bytes,
    pub setback: Option<String>,
    pub crashes: Crashes,
}

#[derive(Default, Deserialize)]
pub(super) struct Crashes {
    pub count: u32,
    pub weight: u32,
    pub ceiling_weight: u32,
    pub servers: BTreeSet<ServerId>,
    pub ceiling_bytes: u64,
}

pub(super) fn convert<K: Ord, Old: Into<New>, New>(old: BTreeMap<K, Old>) -> BTreeMap<K, New> {
    old.into_iter().map(|(key, value)| (key, value.into())).collect()
}

pub(super) fn share<K: Ord, Old: Into<New>, New>(old: BTreeMap<K, Old>) -> BTreeMap<K, Arc<New>> {
    convert(convert::<K, Old, New>(old))
}

impl From<Catalogue> for super::Catalogue {
    fn from(old: Catalogue) -> Self {
        Self {
            version: old.version,
            members: share(old.members),
            eras: old.eras,
            members_version: old.members_version,
            voters: old.voters,
            traces: old.traces.into_values().map(super::Trace::from).collect(),
            runs: old.runs.into_values().map(super::Run::from).collect(),
            jobs: share::<_, _, super::Job>(old.jobs).into(),
            tokens: share(old.tokens),
            retired: old.retired,
            last_trace: old.last_trace,
            last_run: old.last_run,
            turns: old.turns,
            spent_keys: old.spent_keys,
            reusing_keys: old.reusing_keys,
            happened: old.happened,
            rules: old.rules,
            ..Self::default()
        }
    }
}

impl From<Member> for super::Member {
    fn from(old: Member) -> Self {
        Self {
            profile: old.profile,
            starts: old.starts,
            alive: old.alive,
            draining: old.draining,
            since_unix_ms: old.since_unix_ms,
            free_disk_bytes: old.free_disk_bytes,
            covered: old.covered,
            replaced: old.replaced,
            kernel: old.kernel,
            zone: None,
            release: Default::default(),
            domain: old.machine.clone(),
            machine: old.machine,
        }
    }
}

impl From<Trace> for super::Trace {
    fn from(old: Trace) -> Self {
        Self {
            id: old.id,
            name: old.name,
            owner: old.owner,
            header: old.header,
            created_unix_ms: old.created_unix_ms,
            state: old.state,
            closed: old.closed,
            seal: old.seal,
            stored_bytes: old.stored_bytes,
            graph: old.graph,
            recorded_run: old.recorded_run,
            error: old.error,
            build_attempts: old.build_attempts,
            former: old.former.into_iter().map(Into::into).collect(),
            steps: old.steps,
            chunks_of: old.chunks_of,
            maker: None,
            groups: Default::default(),
            provenance: Default::default(),
            summary: None,
            pinned: false,
            snapshot: None,
            snapshot_counts: Default::default(),
        }
    }
}

impl From<FormerGraph> for super::FormerGraph {
    fn from(old: FormerGraph) -> Self {
        Self { graph: old.graph, recorded_run: old.recorded_run }
    }
}

impl From<Run> for super::Run {
    fn from(old: Run) -> Self {
        Self {
            id: old.id,
            trace: old.trace,
            owner: old.owner,
            submission: old.submission,
            submitted_unix_ms: old.submitted_unix_ms,
            state: old.state,
            attempt: old.attempt,
            result: old.result,
            error: old.error,
            generation: old.generation,
        }
    }
}

impl From<Job> for super::Job {
    fn from(old: Job) -> Self {
        Self {
            id: old.id,
            trace: old.trace,
            owner: old.owner,
            needs: old.needs,
            ticket: old.ticket,
            admitted: old.admitted,
            attempt: old.attempt,
            leader: old.leader,
            saved: old.saved,
            setback: old.setback,
            crashes: old.crashes.into(),
        }
    }
}

impl From<Crashes> for super::Crashes {
    fn from(old: Crashes) -> Self {
        Self {
            count: old.count,
            weight: old.weight,
            doubtful_weight: old.ceiling_weight,
            servers: old.servers,
            ceiling_bytes: old.ceiling_bytes,
        }
    }
}
