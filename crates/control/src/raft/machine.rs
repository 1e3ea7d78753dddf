//! Applies committed entries to the catalogue, each proposal once, and hands them to the replica.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftLogReader, RaftSnapshotBuilder, RaftStateMachine};
use openraft::vote::RaftLeaderId;
use ripplecast_common::ApiError;
use ripplecast_trace::ServerId;
use tokio::task::yield_now;
use tokio::time::Instant;

use super::lineage::Lineage;
use super::log::Edit;
use super::{Entry, Log, LogId, Membership, Proposal, Snapshot, SnapshotMeta, Types, Vote};
use crate::replica::{Delta, Replica};
use crate::transfer::{LARGE_BYTES, aside};
use crate::{Catalogue, Change, Command, Outcome, records};

/// Several times what a cluster commits in the seconds for which a proposal is retried.
const REMEMBERED_PROPOSALS: usize = 16_384;
/// A large snapshot is renewed once the log has grown by this part of it, or the catalogue has shrunk as much.
const RENEWAL_PART: u64 = 4;
/// What an entry takes in the log beside its change.
const ENTRY_BYTES: u64 = 128;
/// Heartbeats share the thread, and wait no longer than this for a backlog of entries.
const LONGEST_STRETCH: Duration = Duration::from_millis(20);

#[derive(Clone, Default)]
struct State {
    catalogue: Arc<Catalogue>,
    outcomes: VecDeque<(u64, Result<Outcome, ApiError>)>,
    /// The proposals in `outcomes`.
    remembered: BTreeSet<u64>,
    lineage: Lineage,
}

impl State {
    async fn decode(snapshot: Bytes) -> io::Result<Self> {
        let lineage = Catalogue::heading_of(&snapshot).unwrap_or_default();
        let (catalogue, outcomes): (_, VecDeque<(u64, _)>) =
            aside(snapshot.len() as u64, move || Catalogue::from_snapshot(&snapshot)).await?;
        let remembered = outcomes.iter().map(|(id, _)| *id).collect();
        Ok(Self { catalogue: Arc::new(catalogue), outcomes, remembered, lineage })
    }
}

#[derive(Clone)]
pub(crate) struct Machine {
    state: State,
    meta: SnapshotMeta,
    log: Log,
    /// None if the entries are only tried out, and nothing may come of it.
    replica: Option<Arc<Replica>>,
    /// Of the entries that were applied since the last snapshot.
    logged_bytes: u64,
    /// What the catalogue took then.
    former_memory_bytes: u64,
}

impl Machine {
    pub(super) async fn new(log: Log, replica: Option<Arc<Replica>>) -> io::Result<Self> {
        let mut machine = Self {
            state: State::default(),
            meta: SnapshotMeta::default(),
            log,
            replica,
            logged_bytes: 0,
            former_memory_bytes: 0,
        };
        if let Some((meta, state)) = machine.log.snapshot() {
            machine.adopt(meta, State::decode(state).await?);
        }
        Ok(machine)
    }

    /// Publishes a snapshot, which must be durable.
    fn adopt(&mut self, meta: SnapshotMeta, state: State) {
        (self.state, self.meta) = (state, meta);
        (self.logged_bytes, self.former_memory_bytes) = (0, self.state.catalogue.memory_bytes());
        self.publish(Delta::Whole(self.state.catalogue.clone()));
    }

    fn publish(&self, delta: Delta) {
        if let Some(replica) = &self.replica {
            replica.absorb_applied(delta, Some(&self.state.catalogue));
        }
    }

    fn change(&mut self, encoded: Bytes) -> io::Result<Result<Outcome, ApiError>> {
        self.logged_bytes += ENTRY_BYTES + encoded.len() as u64;
        let after = self.state.catalogue.version;
        let outcome = Arc::make_mut(&mut self.state.catalogue).replay(&encoded)?;
        // An earlier release's take-over skips versions.
        self.publish(match self.state.catalogue.version == after + 1 {
            true => Delta::Changes { after, changes: vec![encoded] },
            false => Delta::Whole(self.state.catalogue.clone()),
        });
        Ok(outcome)
    }

    fn apply_entry(&mut self, entry: Entry) -> io::Result<Result<Outcome, ApiError>> {
        self.meta.last_log_id = Some(entry.log_id);
        self.state.lineage.extend(&entry);
        if let Some(stretch) = self.state.lineage.last().filter(|_| self.replica.is_some()) {
            self.log.note_committed(stretch);
        }
        match entry.payload {
            EntryPayload::Blank => Ok(Ok(Outcome::Done)),
            EntryPayload::Normal(Proposal { id, change }) => {
                if self.state.remembered.contains(&id)
                    && let Some((_, outcome)) = self.state.outcomes.iter().find(|seen| seen.0 == id)
                {
                    return Ok(outcome.clone());
                }
                let outcome = self.change(change)?;
                if self.state.outcomes.len() == REMEMBERED_PROPOSALS
                    && let Some((oldest, _)) = self.state.outcomes.pop_front()
                {
                    self.state.remembered.remove(&oldest);
                }
                self.state.remembered.insert(id);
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

/// What the catalogue would be if all of the log were committed.
pub(crate) async fn logged_catalogue(log: &Log) -> io::Result<Arc<Catalogue>> {
    let mut machine = Machine::new(log.clone(), None).await?;
    let first = machine.meta.last_log_id.map_or(0, |id| id.index + 1);
    let entries = log.clone().try_get_log_entries(first..).await?;
    // The entries take up to a part of the snapshot's size.
    aside(log.snapshot_bytes(), move || {
        entries.into_iter().try_for_each(|entry| machine.apply_entry(entry).map(drop))?;
        Ok(machine.state.catalogue)
    })
    .await
}

/// What every voter of a new cluster begins with, as if from a leader that has since gone.
pub(super) fn first_snapshot(catalogue: &Catalogue) -> (Vote, Snapshot) {
    let vote = Vote::new_committed(1, ServerId::default());
    let last_log_id = Some(LogId::new(vote.leader_id.to_committed(), 0));
    let voters = catalogue.voters.iter().map(|id| (*id, catalogue.members[id].contact()));
    let last_membership = Membership::new(last_log_id, BTreeMap::from_iter(voters).into());
    let State { lineage, outcomes, .. } = State::default();
    let snapshot = catalogue.snapshot(&lineage, &outcomes).into();
    (vote, Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot })
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let State { catalogue, outcomes, lineage, .. } = std::mem::take(&mut self.state);
        // Even a small one is the longest piece of work that heartbeats could wait behind.
        let encode = self.log.offload(move || catalogue.snapshot(&lineage, &outcomes));
        let snapshot = Bytes::from(encode.await);
        self.log.write_ahead(&self.meta, &snapshot).await;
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
        let mut begun = Instant::now();
        while let Some((entry, responder)) = entries.try_next().await? {
            if begun.elapsed() > LONGEST_STRETCH {
                yield_now().await;
                begun = Instant::now();
            }
            let outcome = self.apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    /// The work on snapshots is then the same for each entry, however large the catalogue is.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Self> {
        let size_bytes = self.log.snapshot_bytes();
        let freed_bytes =
            self.former_memory_bytes.saturating_sub(self.state.catalogue.memory_bytes());
        let is_due = size_bytes <= LARGE_BYTES
            || self.logged_bytes >= size_bytes / RENEWAL_PART
            || freed_bytes >= self.former_memory_bytes / RENEWAL_PART;
        match self.log.take_damage() || force || is_due {
            true => Some(self.get_snapshot_builder().await),
            false => None,
        }
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        (self.logged_bytes, self.former_memory_bytes) = (0, self.state.catalogue.memory_bytes());
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        // First, so that one which cannot be read never replaces the log.
        let state = State::decode(snapshot.clone()).await?;
        let own = self.log.history().and_then(|history| history.lineage.last());
        if own.is_some_and(|own| state.lineage.lacks(&own)) {
            self.log.note_overruled();
        }
        self.log.write_ahead(meta, &snapshot).await;
        self.log.commit(Edit::Snapshot(meta.clone(), snapshot)).await?;
        self.adopt(meta.clone(), state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.log.snapshot().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}
