//! Who may learn that a trace or a run has been deleted.
//!
//! A delete that is repeated must succeed again. But to someone who could never see the thing, it must be
//! the same whether that exists, has existed, or never did. Only its owner and admins can have deleted it,
//! so the latest deletions are kept with their owners. A repeat of an earlier one is told "not found".

use std::collections::VecDeque;
use std::sync::Arc;

use ripplecast_common::{RunId, TraceId};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

use super::{Caller, Catalogue, Role, Rules};
use crate::records;

const MOST_MARKS: usize = 10_000;

#[derive(Clone, Copy, Serialize)]
pub enum Deletable {
    Trace(TraceId),
    Run(RunId),
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deletions(Arc<VecDeque<[u8; 16]>>);

fn mark(what: Deletable, user: &str, role: &Role) -> [u8; 16] {
    ChunkHash::of(&records::encode(&(what, user, role))).0
}

impl Catalogue {
    /// Whether it is gone, and the caller may know that it was there.
    pub fn is_deleted_for(&self, by: &Caller, what: Deletable) -> bool {
        let is_gone = match what {
            Deletable::Trace(id) => self.trace_is_deleted(id),
            Deletable::Run(id) => self.run_is_deleted(id),
        };
        // Nothing is noted while some member is of an earlier release.
        let may_know_all = by.role == Role::Admin || self.agreed_rules() < Rules::V6;
        is_gone
            && (may_know_all
                || self.additions.deletions.0.contains(&mark(what, &by.user, &by.role)))
    }

    /// For something that a client is about to delete.
    pub(super) fn note_deletion(&mut self, what: Deletable) {
        let marks = match what {
            Deletable::Trace(id) => {
                let trace = &self.traces[&id];
                let roles = [Role::User, Role::Upload { trace: trace.name.clone() }];
                roles.map(|role| mark(what, &trace.owner, &role)).to_vec()
            }
            Deletable::Run(id) => {
                Vec::from_iter(self.runs.get(&id).map(|run| mark(what, &run.owner, &Role::User)))
            }
        };
        if let Some(additions) = self.additions_mut() {
            let kept = Arc::make_mut(&mut additions.deletions.0);
            kept.extend(marks);
            kept.drain(..kept.len().saturating_sub(MOST_MARKS));
        }
    }
}
