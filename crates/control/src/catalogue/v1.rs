//! The catalogue as release 0.1.0 wrote it into snapshots. These types never change.
//!
//! Those that are borrowed from the present catalogue are also part of commands, and so cannot
//! change either.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_common::{ApiError, RunId, RunState, TraceId, TraceState};
use ripplecast_trace::{ServerId, TraceHeader};
use serde::{Deserialize, Serialize};

use super::v3::{self, convert};
use super::{Caller, JobId, Needs, Profile, Submission, TokenHash};

#[derive(Deserialize)]
pub(super) struct Catalogue {
    version: u64,
    members: BTreeMap<ServerId, Member>,
    members_version: u64,
    voters: BTreeSet<ServerId>,
    traces: BTreeMap<TraceId, Trace>,
    runs: BTreeMap<RunId, Run>,
    jobs: BTreeMap<JobId, Job>,
    tokens: BTreeMap<TokenHash, Caller>,
    retired: BTreeMap<ServerId, u64>,
    last_trace: TraceId,
    last_run: RunId,
    turns: BTreeMap<String, u64>,
    spent_keys: Arc<VecDeque<[u8; 16]>>,
}

#[derive(Deserialize)]
pub(super) struct Member {
    profile: Profile,
    starts: u64,
    alive: bool,
    draining: bool,
    since_unix_ms: u64,
    free_disk_bytes: u64,
}

/// A header in the log, and in snapshots up to release 0.4.0. A later field is skipped here, and
/// needs a new command to reach the catalogue.
#[derive(Serialize, Deserialize)]
#[serde(remote = "TraceHeader")]
pub(super) struct Header {
    ranks: u32,
    source: String,
    partial: bool,
    first_step: Option<u32>,
}

#[derive(Deserialize)]
struct Trace {
    id: TraceId,
    name: String,
    owner: String,
    #[serde(with = "Header")]
    header: TraceHeader,
    created_unix_ms: u64,
    state: TraceState,
    seal: Bytes,
    stored_bytes: u64,
    graph: Bytes,
    recorded_run: Option<RunId>,
    error: Option<ApiError>,
}

#[derive(Deserialize)]
struct Run {
    id: RunId,
    trace: TraceId,
    owner: String,
    submission: Submission,
    submitted_unix_ms: u64,
    state: RunState,
    attempt: u32,
    result: Bytes,
    error: Option<ApiError>,
}

#[derive(Deserialize)]
struct Job {
    id: JobId,
    trace: TraceId,
    owner: String,
    needs: Needs,
    ticket: u64,
    attempt: u32,
    leader: Option<ServerId>,
    saved: Bytes,
    setback: Option<String>,
}

impl From<Catalogue> for v3::Catalogue {
    fn from(old: Catalogue) -> Self {
        Self {
            version: old.version,
            members: convert(old.members),
            members_version: old.members_version,
            voters: old.voters,
            traces: convert(old.traces),
            runs: convert(old.runs),
            jobs: convert(old.jobs),
            tokens: old.tokens,
            retired: old.retired,
            last_trace: old.last_trace,
            last_run: old.last_run,
            turns: old.turns,
            spent_keys: old.spent_keys,
            ..Self::default()
        }
    }
}

impl From<Member> for v3::Member {
    fn from(old: Member) -> Self {
        Self {
            kernel: None,
            machine: old.profile.machine.clone(),
            profile: old.profile,
            starts: old.starts,
            alive: old.alive,
            draining: old.draining,
            since_unix_ms: old.since_unix_ms,
            free_disk_bytes: old.free_disk_bytes,
            covered: false,
            replaced: false,
        }
    }
}

impl From<Trace> for v3::Trace {
    fn from(old: Trace) -> Self {
        Self {
            id: old.id,
            name: old.name,
            owner: old.owner,
            header: old.header,
            created_unix_ms: old.created_unix_ms,
            state: old.state,
            closed: false,
            seal: old.seal,
            stored_bytes: old.stored_bytes,
            graph: old.graph,
            recorded_run: old.recorded_run,
            error: old.error,
            build_attempts: 0,
            former: Vec::new(),
            steps: None,
            chunks_of: old.id,
        }
    }
}

impl From<Run> for v3::Run {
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
            generation: 0,
        }
    }
}

impl From<Job> for v3::Job {
    fn from(old: Job) -> Self {
        Self {
            id: old.id,
            trace: old.trace,
            owner: old.owner,
            needs: old.needs,
            ticket: old.ticket,
            admitted: old.attempt > 0,
            attempt: old.attempt,
            leader: old.leader,
            saved: old.saved,
            setback: old.setback,
            crashes: Default::default(),
        }
    }
}
