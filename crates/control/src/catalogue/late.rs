//! Refuses a change that was overtaken on its way here.
//!
//! A paused server or a slow link may pass a call on long after its client has repeated it
//! elsewhere and moved on. Ids are never reused, so a late change that names one is harmless. Names
//! and addresses are, so a change says which version of the catalogue it was asked for under, and
//! stands only if nothing that it could undo has happened since. A client that still waits repeats it.
//!
//! [`super::effects`] holds every change to that by what it does. The lists here add what a command asks
//! for even if it changes nothing, or if its effect does not show who wanted it.
//!
//! A call with no version may be of any age. If it would make again what has been deleted, nothing
//! tells a late repeat from a new call, so it is refused until it names a version.

use std::collections::VecDeque;
use std::sync::Arc;

use ripplecast_common::{ApiError, RunId, TraceId};
use ripplecast_trace::{ChunkHash, ServerId};
use serde::Serialize;

use super::apply::MAX_SPENT_KEYS;
use super::{Catalogue, Command, Opening, Rules};
use crate::records;

/// Events share this many slots, so that none is ever forgotten. Sharing one only costs a retry.
const SLOTS: u16 = 4096;

#[derive(Serialize)]
pub(super) enum Event<'a> {
    TraceMade(&'a str),
    TraceDeleted(&'a str),
    StepsChosen(TraceId),
    /// One of the trace's runs was cancelled or deleted.
    RunRemoved(TraceId),
    TokensRevoked(&'a str),
    /// It joined, went down or came back, or its drain began or was called off.
    ServerChanged(ServerId),
    ServerDeclaredLost(ServerId),
    TraceLabelled(TraceId),
    TracePinned(TraceId),
    RetentionSet,
    /// One of the trace's snapshots was deleted by a user.
    SnapshotDeleted(TraceId),
}

impl Event<'_> {
    pub fn slot(&self, rules: Rules) -> u16 {
        let [low, high, ..] = ChunkHash::of(&records::encode(self)).0;
        // A revocation with no version cannot be retried, so no other kind of event shares its slot.
        let is_apart = matches!(self, Self::TokensRevoked(_)) && rules >= Rules::V3;
        u16::from_le_bytes([low, high]) % SLOTS + SLOTS * u16::from(is_apart)
    }
}

impl Catalogue {
    /// Refuses a command that could undo something which happened after `version`.
    pub(super) fn check_timely(&self, command: &Command, version: u64) -> Result<(), ApiError> {
        if self.undone_by(command).iter().flatten().any(|it| self.happened_after(it, version)) {
            return Err(ApiError::overtaken());
        }
        Ok(())
    }

    pub(super) fn happened_after(&self, event: &Event, version: u64) -> bool {
        self.happened.get(&event.slot(self.rules)).is_some_and(|&at| at > version)
    }

    /// Refuses a command of unknown age that could bring back a deleted trace's name or a forgotten
    /// key's run, or change a later trace of that name.
    pub(super) fn check_is_no_repeat(&self, command: &Command) -> Result<(), ApiError> {
        let name = match command {
            Command::OpenTrace { opening, .. } | Command::OpenRunningTrace { opening, .. } => {
                let Opening { name, header, forgets_steps, .. } = opening;
                let only_joins = self.trace_named(name).is_some_and(|trace| {
                    (trace.header.partial || !header.partial)
                        && !(*forgets_steps && trace.steps.is_some())
                });
                (!only_joins).then_some(name)
            }
            Command::DeriveTrace { derivation, .. }
            | Command::DeriveTimedTrace { derivation, .. } => {
                self.trace_named(&derivation.name).is_none().then_some(&derivation.name)
            }
            Command::BeginSnapshot { order, .. } => {
                order.name.as_ref().filter(|name| self.trace_named(name).is_none())
            }
            Command::ChooseSteps { trace, steps, .. } => self
                .traces
                .get(trace)
                .filter(|it| it.steps.as_ref() != Some(steps))
                .map(|it| &it.name),
            Command::LabelTrace { trace, .. } => self.traces.get(trace).map(|it| &it.name),
            Command::WithTopology { command, .. } => {
                self.check_is_no_repeat(command)?;
                let lacks_one = |name: &&String| {
                    self.trace_named(name).is_some_and(|trace| self.topology_of(trace).is_none())
                };
                match &**command {
                    Command::OpenTrace { opening, .. }
                    | Command::OpenRunningTrace { opening, .. } => Some(&opening.name),
                    Command::DeriveTrace { derivation, .. }
                    | Command::DeriveTimedTrace { derivation, .. } => Some(&derivation.name),
                    _ => None,
                }
                .filter(lacks_one)
            }
            Command::PinTrace { .. } | Command::SetRetention { .. } => {
                let undated = |_| ApiError::undated("undo a later change of what is kept", None);
                return self.check_timely(command, 0).map_err(undated);
            }
            Command::Submit { by, submission, .. } => {
                let is_new = |key: &String| self.run_of_key(&by.user, key).is_none();
                let key = submission.key_hash(&by.user);
                if key.is_some_and(|key| self.forgotten_keys.may_contain(&key))
                    && submission.key.as_ref().is_some_and(is_new)
                {
                    return Err(ApiError::undated("make a run again that has been deleted", None));
                }
                None
            }
            _ => None,
        };
        match name.filter(|name| self.deleted_names.may_contain(name.as_bytes())) {
            Some(name) => Err(ApiError::undated(
                &format!("bring back the deleted trace {name:?}"),
                Some("pick another name".into()),
            )),
            None => Ok(()),
        }
    }

    pub(super) fn note_deleted_name(&mut self, trace: TraceId) {
        // No client asks for the name of a temporary snapshot, and there are very many.
        let trace =
            self.traces.get(&trace).filter(|it| !it.is_temporary() && !self.goes_unnoted(it.id));
        if let Some(trace) = trace.filter(|_| self.rules >= Rules::V5) {
            self.deleted_names.insert(trace.name.as_bytes());
            if let Some(snapshot) = &trace.snapshot {
                self.note(Event::SnapshotDeleted(snapshot.source).slot(self.rules));
            }
        }
    }

    /// Leaves of each list of keys only the latest.
    pub(super) fn forget_oldest_keys(&mut self) {
        fn oldest<T: Clone>(keys: &mut Arc<VecDeque<T>>) -> Vec<T> {
            match keys.len().saturating_sub(MAX_SPENT_KEYS) {
                0 => Vec::new(),
                excess => Arc::make_mut(keys).drain(..excess).collect(),
            }
        }
        let reusing = oldest(&mut self.reusing_keys).into_iter().map(|it| it.0);
        let forgotten = oldest(&mut self.spent_keys).into_iter().chain(reusing);
        if self.rules >= Rules::V5 {
            forgotten.for_each(|key| self.forgotten_keys.insert(&key));
        }
    }

    fn undone_by<'a>(&'a self, command: &'a Command) -> [Option<Event<'a>>; 2] {
        let name = |id| self.traces.get(id).map(|trace| trace.name.as_str());
        let deleted = |id| name(id).map(Event::TraceDeleted);
        match command {
            Command::CreateTrace { name, .. } => [Some(Event::TraceDeleted(name)), None],
            Command::OpenTrace { opening, .. } | Command::OpenRunningTrace { opening, .. } => {
                let Opening { name, forgets_steps, .. } = opening;
                let chosen =
                    self.trace_named(name).filter(|it| *forgets_steps && it.steps.is_some());
                [Some(Event::TraceDeleted(name)), chosen.map(|it| Event::StepsChosen(it.id))]
            }
            Command::DeriveTrace { derivation, .. }
            | Command::DeriveTimedTrace { derivation, .. } => {
                [Some(Event::TraceDeleted(&derivation.name)), deleted(&derivation.from)]
            }
            Command::ChooseSteps { trace, steps, .. } => {
                let differs =
                    self.traces.get(trace).is_some_and(|it| it.steps.as_ref() != Some(steps));
                [deleted(trace), differs.then_some(Event::StepsChosen(*trace))]
            }
            Command::LabelTrace { trace, provenance, .. } => {
                let differs =
                    self.traces.get(trace).is_some_and(|it| it.provenance.contradicts(provenance));
                [deleted(trace), differs.then_some(Event::TraceLabelled(*trace))]
            }
            Command::BeginSnapshot { order, .. } => match &order.name {
                Some(name) => [Some(Event::TraceDeleted(name)), deleted(&order.source)],
                None => [Some(Event::SnapshotDeleted(order.source)), deleted(&order.source)],
            },
            Command::PinTrace { trace, .. } => [deleted(trace), Some(Event::TracePinned(*trace))],
            Command::WithTopology { command, .. } => self.undone_by(command),
            Command::SetRetention { .. } => [Some(Event::RetentionSet), None],
            Command::DeleteTrace { trace, .. } => [name(trace).map(Event::TraceMade), None],
            // A key already ties a repeat to its run, until keys begin to be forgotten.
            Command::Submit { trace, submission, .. } => {
                let most_keys = self.spent_keys.len().max(self.reusing_keys.len());
                let forgets = self.rules >= Rules::V4 && most_keys == MAX_SPENT_KEYS;
                let is_tied = submission.key.is_some() && !forgets;
                [deleted(trace), (!is_tied).then_some(Event::RunRemoved(*trace))]
            }
            Command::AddToken { grant: super::Caller { user, .. }, .. }
            | Command::IssueToken { grant: super::Grant { user, .. }, .. }
            | Command::RevokeTokens { user, .. } => [Some(Event::TokensRevoked(user)), None],
            Command::Drain { server, .. } | Command::DeclareLost { server, .. } => {
                [Some(Event::ServerChanged(*server)), None]
            }
            Command::Join { profile, .. }
            | Command::JoinOn { profile, .. }
            | Command::Enter(super::Entrant { profile, .. }) => {
                [Some(Event::ServerDeclaredLost(profile.id)), None]
            }
            // No catch-all, so that a new command must be put on one side. These name an id, an
            // attempt, a start or a version, or are checked against the state that they meet.
            Command::SealTrace { .. }
            | Command::CloseTrace { .. }
            | Command::SetTopology { .. }
            | Command::DiscardTrace { .. }
            | Command::WithdrawRun { .. }
            | Command::CancelRun { .. }
            | Command::DeleteRun { .. }
            | Command::Save { .. }
            | Command::Restate { .. }
            | Command::End { .. }
            | Command::KeepSummary { .. }
            | Command::ExpireEvents { .. }
            | Command::ExpireWhatIfs { .. }
            | Command::ExpireTokens
            | Command::EndTerms
            | Command::NoteAudit(_)
            | Command::NoteColdStart
            | Command::HoldExpiry
            | Command::Rebuild { .. }
            | Command::Crashed { .. }
            | Command::SetAlive { .. }
            | Command::SetFreeDisk { .. }
            | Command::Retire { .. }
            | Command::Forget { .. }
            | Command::Cover { .. }
            | Command::Strike { .. }
            | Command::NoteThin { .. }
            | Command::WithdrawThin { .. }
            | Command::TakeOver { .. }
            | Command::SkipRuns
            | Command::ExpireSnapshots
            | Command::SkipRunsAtRandom { .. }
            | Command::SetVoters(_)
            | Command::WithToken { .. }
            | Command::Restore { .. }
            | Command::Undated { .. }
            | Command::AsOf { .. } => [None, None],
        }
    }

    /// The slot of what a command does if it stands.
    pub(super) fn slot_of(&self, command: &Command) -> Option<u16> {
        let removed = |run: &RunId| Some(Event::RunRemoved(self.runs.get(run)?.trace));
        let made = |name| self.trace_named(name).is_none().then_some(Event::TraceMade(name));
        let event = match command {
            Command::CreateTrace { name, .. } => made(name)?,
            Command::OpenTrace { opening, .. } | Command::OpenRunningTrace { opening, .. } => {
                made(&opening.name)?
            }
            Command::DeriveTrace { derivation, .. }
            | Command::DeriveTimedTrace { derivation, .. } => made(&derivation.name)?,
            Command::DiscardTrace { trace, .. } if self.goes_unnoted(*trace) => return None,
            Command::DeleteTrace { trace, .. } | Command::DiscardTrace { trace, .. } => {
                Event::TraceDeleted(&self.traces.get(trace)?.name)
            }
            Command::ChooseSteps { trace, .. } => Event::StepsChosen(*trace),
            Command::PinTrace { trace, .. } => Event::TracePinned(*trace),
            Command::SetRetention { .. } => Event::RetentionSet,
            Command::LabelTrace { trace, .. } => Event::TraceLabelled(*trace),
            Command::CancelRun { run, .. }
            | Command::DeleteRun { run, .. }
            | Command::WithdrawRun { run, .. } => removed(run)?,
            Command::RevokeTokens { user, .. } => Event::TokensRevoked(user),
            Command::Join { profile, .. }
            | Command::JoinOn { profile, .. }
            | Command::Enter(super::Entrant { profile, .. }) => Event::ServerChanged(profile.id),
            Command::SetAlive { server, .. } => Event::ServerChanged(*server),
            Command::DeclareLost { server, .. } => Event::ServerDeclaredLost(*server),
            Command::WithToken { command, .. }
            | Command::WithTopology { command, .. }
            | Command::AsOf { command, .. }
            | Command::Undated { command, .. } => {
                return self.slot_of(command);
            }
            _ => return None,
        };
        // A snapshot of release 0.1.0 has none, so replaying its changes must note none either.
        self.upgraded().then(|| event.slot(self.rules))
    }

    pub(super) fn note(&mut self, slot: u16) {
        self.happened.insert(slot, self.version);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Caller, Change, Fence, Finished, JobId, Needs, Profile, Submission};

    #[test]
    fn a_late_submit_revives_no_run_once_its_key_is_forgotten() {
        let (by, trace, needs) = (Caller::admin(), TraceId(1), Needs::default());
        let mut catalogue = Catalogue::default();
        let mut apply = |command| catalogue.apply(&Change { unix_ms: 0, command });
        let fence = Fence { job: JobId::Build(trace), attempt: 1 };
        for command in [
            Command::Join { profile: Profile::default(), free_disk_bytes: 0 },
            Command::CreateTrace { by: by.clone(), name: "t".into(), header: Default::default() },
            Command::SealTrace { by: by.clone(), trace, seal: "s".into(), stored_bytes: 1, needs },
            Command::End { fence, ending: Ok(Finished::default()) },
        ] {
            apply(command).unwrap();
        }
        let submit = |key: usize| {
            let submission = Submission { key: Some(key.to_string()), ..Submission::default() };
            Command::Submit { by: by.clone(), trace, submission }
        };
        for key in 0..=MAX_SPENT_KEYS {
            let run = apply(submit(key)).unwrap().run();
            apply(Command::DeleteRun { by: by.clone(), run }).unwrap();
        }
        let late = Command::AsOf { version: 4, command: Box::new(submit(0)) };
        assert_eq!(apply(late), Err(ApiError::overtaken()));
        let undated = |key| Command::Undated { version: u64::MAX, command: Box::new(submit(key)) };
        assert_eq!(apply(undated(0)).unwrap_err().kind, ripplecast_common::ErrorKind::Invalid);
        apply(undated(MAX_SPENT_KEYS + 1)).unwrap();
    }
}
