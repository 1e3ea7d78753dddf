//! The catalogue as release 0.4.0 wrote it into snapshots.
//!
//! It uses today's types for the parts that have not changed since. Before one of those changes,
//! its shape is copied here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ripplecast_common::{RunId, TraceId};
use ripplecast_store::Era;
use ripplecast_trace::ServerId;
use serde::Deserialize;

use super::custody::Custody;
use super::ids::Tags;
use super::{Caller, Job, JobId, Member, Rules, Run, TokenHash, Trace};

#[derive(Deserialize)]
pub(super) struct Catalogue {
    version: u64,
    members: BTreeMap<ServerId, Arc<Member>>,
    eras: Arc<[Era]>,
    members_version: u64,
    voters: BTreeSet<ServerId>,
    traces: BTreeMap<TraceId, Arc<Trace>>,
    runs: BTreeMap<RunId, Arc<Run>>,
    jobs: BTreeMap<JobId, Arc<Job>>,
    tokens: BTreeMap<TokenHash, Arc<Caller>>,
    retired: BTreeMap<ServerId, u64>,
    last_trace: TraceId,
    last_run: RunId,
    trace_tags: Tags,
    run_tags: Tags,
    tag: u32,
    turns: BTreeMap<String, u64>,
    spent_keys: Arc<VecDeque<[u8; 16]>>,
    reusing_keys: Arc<VecDeque<([u8; 16], RunId)>>,
    happened: Arc<BTreeMap<u16, u64>>,
    custody: Arc<Custody>,
    rules: Rules,
}

impl From<Catalogue> for super::Catalogue {
    #[allow(clippy::needless_update, reason = "fields that came later start empty")]
    fn from(old: Catalogue) -> Self {
        Self {
            version: old.version,
            members: old.members,
            eras: old.eras,
            members_version: old.members_version,
            voters: old.voters,
            traces: old.traces,
            runs: old.runs,
            jobs: old.jobs,
            tokens: old.tokens,
            retired: old.retired,
            last_trace: old.last_trace,
            last_run: old.last_run,
            trace_tags: old.trace_tags,
            run_tags: old.run_tags,
            tag: old.tag,
            turns: old.turns,
            spent_keys: old.spent_keys,
            reusing_keys: old.reusing_keys,
            happened: old.happened,
            custody: old.custody,
            rules: old.rules,
            ..Self::default()
        }
    }
}
