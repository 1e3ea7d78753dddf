//! Applies committed entries to the catalogue, each proposal once, and hands them to the replica.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftLogReader, RaftSnapshotBuilder, RaftStateMachine};
use ripplecast_common::ApiError;

use super::lineage::Lineage;
use super::log::Edit;
use super::{Entry, Log, LogId, Membership, Proposal, Snapshot, SnapshotMeta, Types};
use crate::replica::{Delta, Replica};
use crate::{Catalogue, Change, Command, Outcome, records};

/// Several times what a cluster commits in the seconds for which a proposal is retried.
const REMEMBERED_PROPOSALS: usize = 16_384;

#[derive(Clone, Default)]
struct State {
    catalogue: Arc<Catalogue>,
    outcomes: VecDeque<(u64, Result<Outcome, ApiError>)>,
    lineage: Lineage,
}

impl State {
    fn decode(snapshot: &[u8]) -> io::Result<Self> {
        let (catalogue, outcomes) = Catalogue::from_snapshot(snapshot)?;
        let lineage = Catalogue::heading_of(snapshot).unwrap_or_default();
        Ok(Self { catalogue: Arc::new(catalogue), outcomes, lineage })
    }
}

#[derive(Clone)]
pub(crate) struct Machine {
    state: State,
    meta: SnapshotMeta,
    log: Log,
    replica: Arc<Replica>,
}

impl Machine {
    pub(super) fn new(log: Log, replica: Arc<Replica>) -> io::Result<Self> {
        let mut machine =
            Self { state: State::default(), meta: SnapshotMeta::default(), log, replica };
        if let Some((meta, state)) = machine.log.snapshot() {
            machine.adopt(meta, State::decode(&state)?);
        }
        Ok(machine)
    }

    /// Publishes a snapshot, which must be durable.
    fn adopt(&mut self, meta: SnapshotMeta, state: State) {
        (self.state, self.meta) = (state, meta);
        self.replica.absorb(Delta::Whole(self.state.catalogue.clone()));
    }

    fn change(&mut self, encoded: Bytes) -> io::Result<Result<Outcome, ApiError>> {
        let after = self.state.catalogue.version;
        let outcome = Arc::make_mut(&mut self.state.catalogue).replay(&encoded)?;
        // A take-over skips versions, and the replica may have followed the history that it ends.
        self.replica.absorb(match self.state.catalogue.version == after + 1 {
            true => Delta::Changes { after, changes: vec![encoded] },
            false => Delta::Whole(self.state.catalogue.clone()),
        });
        Ok(outcome)
    }

    fn apply_entry(&mut self, entry: Entry) -> io::Result<Result<Outcome, ApiError>> {
        self.meta.last_log_id = Some(entry.log_id);
        self.state.lineage.extend(&entry);
        self.state.lineage.last().into_iter().for_each(|it| self.log.note_committed(it));
        match entry.payload {
            EntryPayload::Blank => Ok(Ok(Outcome::Done)),
            EntryPayload::Normal(Proposal { id, change }) => {
                if let Some((_, outcome)) = self.state.outcomes.iter().find(|seen| seen.0 == id) {
                    return Ok(outcome.clone());
                }
                let outcome = self.change(change)?;
                if self.state.outcomes.len() == REMEMBERED_PROPOSALS {
                    self.state.outcomes.pop_front();
                }
                self.state.outcomes.push_back((id, outcome.clone()));
                Ok(outcome)
            }
            EntryPayload::Membership(membership) => {
                let voters: BTreeSet<_> = membership.voter_ids().collect();
                let settled = membership.get_joint_config().len() == 1;
                self.meta.last_membership = Membership::new(Some(entry.log_id), membership);
                if !settled || voters == self.state.catalogue.voters {
                    return Ok(Ok(Outcome::Done));
                }
                let change = Change { unix_ms: 0, command: Command::SetVoters(voters) };
                // The entry may be of any release, so the change names no version of the rules.
                self.change(records::encode(&change).into())
            }
        }
    }
}

/// Roughly what the catalogue would be if all of the log were committed. It is only for looking at.
pub(crate) async fn logged_catalogue(log: &Log) -> Catalogue {
    let (meta, snapshot) = log.snapshot().unwrap_or_default();
    let (mut catalogue, ()) = Catalogue::from_snapshot(&snapshot).unwrap_or_default();
    let first = meta.last_log_id.map_or(0, |id| id.index + 1);
    for entry in log.clone().try_get_log_entries(first..).await.unwrap_or_default() {
        match entry.payload {
            EntryPayload::Normal(proposal) => drop(catalogue.replay(&proposal.change)),
            EntryPayload::Membership(membership) => {
                catalogue.voters = membership.voter_ids().collect()
            }
            EntryPayload::Blank => {}
        }
    }
    catalogue
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let State { catalogue, outcomes, lineage } = &self.state;
        let snapshot = Bytes::from(catalogue.snapshot(lineage, outcomes));
        self.log.commit(Edit::Snapshot(self.meta.clone(), snapshot.clone())).await?;
        Ok(Snapshot { meta: self.meta.clone(), snapshot })
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let outcome = self.apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        // First, so that one which cannot be read never replaces the log.
        let state = State::decode(&snapshot)?;
        self.log.commit(Edit::Snapshot(meta.clone(), snapshot)).await?;
        self.adopt(meta.clone(), state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.log.snapshot().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}
