//! The catalogue as release 0.4.0 wrote it into snapshots.
//!
//! Members, runs and jobs are those of release 0.3.0. Eras, tags and custody are today's types, so
//! before one of those changes, its shape is copied here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ripplecast_common::{RunId, TraceId};
use ripplecast_store::Era;
use ripplecast_trace::ServerId;
use serde::Deserialize;

use super::custody::Custody;
use super::ids::Tags;
use super::v3::{self, Job, Member, Run, share};
use super::{Caller, JobId, Maker, Rules, TokenHash};

#[derive(Deserialize)]
pub(super) struct Catalogue {
    version: u64,
    members: BTreeMap<ServerId, Member>,
    eras: Arc<[Era]>,
    members_version: u64,
    voters: BTreeSet<ServerId>,
    traces: BTreeMap<TraceId, Trace>,
    runs: BTreeMap<RunId, Run>,
    jobs: BTreeMap<JobId, Job>,
    tokens: BTreeMap<TokenHash, Caller>,
    retired: BTreeMap<ServerId, u64>,
    last_trace: TraceId,
    last_run: RunId,
    trace_tags: Tags,
    run_tags: Tags,
    tag: u32,
    turns: BTreeMap<String, u64>,
    spent_keys: Arc<VecDeque<[u8; 16]>>,
    reusing_keys: Arc<VecDeque<([u8; 16], RunId)>>,
    #[serde(deserialize_with = "super::stored::read_map")]
    happened: imbl::OrdMap<u16, u64>,
    custody: Arc<Custody>,
    rules: Rules,
}

#[derive(Deserialize)]
struct Trace {
    start: v3::Trace,
    maker: Option<Maker>,
}

impl From<Trace> for super::Trace {
    fn from(old: Trace) -> Self {
        Self { maker: old.maker, ..old.start.into() }
    }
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
