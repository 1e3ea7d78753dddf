//! Who may read a trace and its runs. [`Caller::can_see`] is the only rule.
//!
//! Whatever serves a client finds traces and runs here. One that the caller cannot see gives the
//! same reply as one that does not exist.

use std::collections::BTreeSet;
use std::sync::Arc;

use ripplecast_common::{ApiError, RunId, TraceId};
use serde::{Deserialize, Serialize};

use super::{Caller, Catalogue, JobId, Role, Run, RunHead, Trace, no_such_run};

/// How many other traces the error for an unknown name lists.
const NAMES_LISTED: usize = 8;

/// The groups of a token, or of a trace that it made. All those with none are in one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups(Arc<[String]>);

impl FromIterator<String> for Groups {
    fn from_iter<T: IntoIterator<Item = String>>(names: T) -> Self {
        Self(BTreeSet::from_iter(names).into_iter().collect())
    }
}

impl Groups {
    pub fn names(&self) -> &[String] {
        &self.0
    }

    /// Each group, where `None` is the one that has no name.
    fn each(&self) -> impl Iterator<Item = Option<&String>> {
        self.0.iter().map(Some).chain(self.0.is_empty().then_some(None))
    }

    fn has(&self, group: Option<&String>) -> bool {
        self.each().any(|own| own == group)
    }

    pub(super) fn is_within(&self, other: &Self) -> bool {
        self.each().all(|group| other.has(group))
    }
}

impl Caller {
    pub fn can_see(&self, trace: &Trace) -> bool {
        let is_owner = self.user == trace.owner;
        match &self.role {
            Role::Admin => true,
            Role::User => is_owner || self.groups.each().any(|group| trace.groups.has(group)),
            Role::Upload { trace: name } => is_owner && *name == trace.name,
        }
    }
}

impl Catalogue {
    /// Oldest first.
    pub fn traces_for(&self, by: &Caller) -> impl DoubleEndedIterator<Item = &Arc<Trace>> {
        self.traces_before(by, TraceId(u64::MAX))
    }

    pub fn traces_before(
        &self,
        by: &Caller,
        end: TraceId,
    ) -> impl DoubleEndedIterator<Item = &Arc<Trace>> {
        self.traces.range(..end).map(|(_, trace)| trace).filter(|trace| by.can_see(trace))
    }

    pub fn uploads_for(&self, by: &Caller) -> impl Iterator<Item = &Arc<Trace>> {
        self.traces.uploading().filter(|trace| by.can_see(trace))
    }

    /// Oldest first.
    pub fn runs_before(
        &self,
        by: &Caller,
        end: RunId,
    ) -> impl DoubleEndedIterator<Item = &RunHead> {
        self.runs.heads_before(end).filter(|run| by.can_see(&self.traces[&run.trace]))
    }

    /// Those that are queued or running.
    pub fn unfinished_runs_for(&self, by: &Caller) -> Vec<Arc<Run>> {
        let run = |job: &JobId| match *job {
            JobId::Run(id) => self.run_for(by, id).ok(),
            JobId::Build(_) => None,
        };
        self.jobs.keys().filter_map(run).collect()
    }

    pub fn find_trace(&self, by: &Caller, name: &str) -> Result<&Arc<Trace>, ApiError> {
        self.trace_named(name).filter(|trace| by.can_see(trace)).ok_or_else(|| {
            let error = ApiError::not_found(format!("there is no trace {name:?}"));
            let listed =
                self.traces_for(by).filter(|trace| !trace.is_temporary()).take(NAMES_LISTED + 1);
            let names = Vec::from_iter(listed.map(|trace| trace.name.as_str()));
            match names.len() {
                0 => error.cure("add one with `ripplecast import`, `record` or `generate`"),
                1..=NAMES_LISTED => error.cure(format!("the traces are: {}", names.join(", "))),
                _ => error.cure("`ripplecast traces` lists them"),
            }
        })
    }

    pub fn trace_for(&self, by: &Caller, id: TraceId) -> Result<&Arc<Trace>, ApiError> {
        self.traces.get(&id).filter(|trace| by.can_see(trace)).ok_or_else(|| {
            ApiError::not_found(format!("no trace has the id {id}; it may have been deleted"))
        })
    }

    pub fn run_for(&self, by: &Caller, id: RunId) -> Result<Arc<Run>, ApiError> {
        let run = self.run(id)?;
        by.can_see(&self.traces[&run.trace]).then_some(run).ok_or_else(|| no_such_run(id))
    }
}
