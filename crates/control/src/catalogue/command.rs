//! Every way to change the catalogue. A command that is refused changes nothing but the version.
//!
//! Commands are stored in the log, so neither they nor their parts ever change shape or order.

use std::collections::BTreeSet;

use bytes::Bytes;
use ripplecast_common::{ApiError, Provenance, RunId, TraceId};
use ripplecast_store::BlobRef;
use ripplecast_trace::{ChunkHash, ServerId, StepChoice, TraceHeader};
use serde::{Deserialize, Serialize};

use super::{
    Caller, Derivation, Entrant, Fence, Grant, JobId, KeptSummary, Kernel, LastMemory, Maker,
    Needs, Opening, Profile, RestoreStep, RetentionRule, SnapshotOrder, TokenHash,
};

/// A run as it was asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The scenario and options, as JSON.
    pub spec: String,
    /// Equal for runs of a trace that may stand in for each other.
    pub identity: String,
    /// One user's submissions with the same key make one run.
    pub key: Option<String>,
    /// Makes a run even if one with this identity exists.
    pub fresh: bool,
    pub needs: Needs,
}

/// What a job leaves behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    /// Becomes the trace's `graph` or the run's `result`.
    pub result: Bytes,
    /// For a build: the as-recorded run, which is queued in the same step.
    pub then: Option<Submission>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Gives the trace of this name, which is made unless it exists with the same header.
    CreateTrace {
        by: Caller,
        name: String,
        #[serde(with = "super::v1::Header")]
        header: TraceHeader,
    },
    /// Queues the build. The first seal stands.
    SealTrace {
        by: Caller,
        trace: TraceId,
        seal: Bytes,
        stored_bytes: u64,
        needs: Needs,
    },
    /// Deletes its runs too.
    DeleteTrace {
        by: Caller,
        trace: TraceId,
    },
    Submit {
        by: Caller,
        trace: TraceId,
        submission: Submission,
    },
    CancelRun {
        by: Caller,
        run: RunId,
    },
    DeleteRun {
        by: Caller,
        run: RunId,
    },

    Save {
        fence: Fence,
        saved: Bytes,
    },
    /// Ends an attempt. A transient error starts the next one, and any other fails the job.
    End {
        fence: Fence,
        ending: Result<Finished, ApiError>,
    },

    Join {
        profile: Profile,
        free_disk_bytes: u64,
    },
    /// Ignored if the server has restarted since `boot` was seen.
    SetAlive {
        server: ServerId,
        boot: u64,
        alive: bool,
    },
    SetFreeDisk {
        server: ServerId,
        free_disk_bytes: u64,
    },
    /// A server that is down leaves once it is covered, and any other when it is retired.
    Drain {
        by: Caller,
        server: ServerId,
        draining: bool,
    },
    /// Removes a draining server whose data is safe elsewhere, which makes it stop. Refused as
    /// unavailable while it still votes or leads a job.
    Retire {
        server: ServerId,
    },
    /// Removes a server if it is covered. It joins again if it returns.
    Forget {
        server: ServerId,
    },
    /// Mirrors Raft's own record of its voters.
    SetVoters(BTreeSet<ServerId>),

    /// An `IssueToken` with no groups and no expiry.
    AddToken {
        by: Caller,
        hash: TokenHash,
        grant: Caller,
    },
    RevokeTokens {
        by: Caller,
        user: String,
    },

    /// Builds a trace again, to replace a graph that is outdated or to retry a build that failed.
    /// Ignored if the trace is being built, or its `build_attempts` has moved on.
    Rebuild {
        trace: TraceId,
        build_attempts: u32,
        needs: Needs,
    },
    /// A server's report, after its restart, that it died while these jobs were going. Each comes
    /// with its count of crashes at the time.
    Crashed {
        server: ServerId,
        jobs: Vec<(JobId, u32)>,
        memory: LastMemory,
    },
    /// A command that stands only if this token has not been revoked by the time that it commits.
    WithToken {
        hash: TokenHash,
        command: Box<Command>,
    },

    /// Stops acknowledging uploads, so that a seal with ranks missing can list all that were.
    CloseTrace {
        by: Caller,
        trace: TraceId,
    },
    /// Notes that what the servers that are down held is safe elsewhere. Ignored if the members
    /// have changed since that was counted.
    Cover {
        members_version: u64,
    },
    /// Removes a server that is down, and gives up whatever only it held.
    DeclareLost {
        by: Caller,
        server: ServerId,
    },

    /// Says what an uploading trace's steps are. A sealed trace only takes the choice that it has.
    ChooseSteps {
        by: Caller,
        trace: TraceId,
        steps: StepChoice,
    },
    /// Gives the trace of this name, which is made and queued for its build unless it exists.
    DeriveTrace {
        by: Caller,
        derivation: Derivation,
    },
    /// A command that stands only if it undoes nothing that happened after this version.
    AsOf {
        version: u64,
        command: Box<Command>,
    },
    /// A `Join` by a server whose machine is to follow from its kernel.
    JoinOn {
        kernel: Kernel,
        profile: Profile,
        free_disk_bytes: u64,
    },

    /// A `CreateTrace` that notes which client made the trace.
    OpenTrace {
        by: Caller,
        opening: Opening,
    },
    /// Deletes a trace if only this client has used it, and nothing has come of it.
    DiscardTrace {
        by: Caller,
        trace: TraceId,
        maker: Maker,
    },
    /// Cancels a run if only the submit with this key was given it.
    WithdrawRun {
        by: Caller,
        run: RunId,
        key: String,
    },
    /// An upload goes on without this server's grant, so its word no longer decides alone.
    Strike {
        server: ServerId,
    },
    /// The first change after a take-over of an earlier release. It skips the versions and the runs' numbers that the lost
    /// voters may have used.
    TakeOver {
        reign: u64,
    },
    /// Replaces a run's spec with one that asks the same of a later release.
    Restate {
        fence: Fence,
        spec: String,
    },
    /// An upload goes on with only this server's copy and one more.
    NoteThin {
        server: ServerId,
    },
    /// Notes that everything has three copies. Ignored if the members have changed since that was counted.
    WithdrawThin {
        members_version: u64,
    },
    /// Skips to the next million of the runs' numbers. Only old logs have it.
    SkipRuns,
    /// Skips the runs' numbers that a lost history may have used, and most likely those that any
    /// other restore or take-over of this one has skipped to.
    SkipRunsAtRandom {
        roll: u64,
    },

    /// An `AsOf` for a call that gave no version, so that `version` is only that of its arrival. It
    /// stands only if it could not be a late repeat of one whose work has been deleted.
    Undated {
        version: u64,
        command: Box<Command>,
    },
    Restore {
        by: Caller,
        backup: ChunkHash,
        step: RestoreStep,
    },
    /// A server's start joins, unless its volume is missing. Earlier releases had `Join` and `JoinOn`.
    Enter(Entrant),
    /// Adds to an uploading trace's labels, and says when its job ran.
    LabelTrace {
        by: Caller,
        trace: TraceId,
        provenance: Provenance,
    },
    /// Replaces a trace's summary. Ignored if the graph that it was made from has been replaced.
    KeepSummary {
        trace: TraceId,
        generation: u32,
        summary: KeptSummary,
    },
    /// Adds a snapshot, which a `SealTrace` then fills.
    BeginSnapshot {
        by: Caller,
        order: SnapshotOrder,
    },
    /// Removes the temporary snapshots that are due.
    ExpireSnapshots,
    IssueToken {
        by: Caller,
        hash: TokenHash,
        grant: Grant,
    },
    SetRetention {
        by: Caller,
        rules: Vec<RetentionRule>,
    },
    PinTrace {
        by: Caller,
        trace: TraceId,
        pinned: bool,
    },
    /// Drops a trace's events and runs, now that `summary` has all its copies. Ignored unless they are due.
    ExpireEvents {
        trace: TraceId,
        summary: BlobRef,
    },
    /// Deletes the what-ifs that are due.
    ExpireWhatIfs {
        runs: Vec<RunId>,
    },
    /// Notes the tokens that have expired, so that no clock brings them back.
    ExpireTokens,
    /// Begins a new term for every trace, since an adopted server may bring other bytes for its keys.
    EndTerms,
    NoteAudit(super::Audit),
    /// All voters have started anew, perhaps on disks that were rolled back. The next run skips numbers.
    NoteColdStart,
    /// An `OpenTrace` for a job that uploads as it runs, whose chunks get a small crew. From protocol 7 on.
    OpenRunningTrace {
        by: Caller,
        opening: Opening,
    },
    /// Gives a trace the text of a `topology.conf`, in protocol 7.
    SetTopology {
        by: Caller,
        trace: TraceId,
        text: String,
    },
    /// A `DeriveTrace` that also sets or clears the step length. From protocol 7 on.
    DeriveTimedTrace {
        by: Caller,
        derivation: Derivation,
        step_length: Option<String>,
        /// Whether it has its source's steps, and not those of the derivation.
        keeps_steps: bool,
    },
    /// A command that makes or joins a trace, and gives that the text of a `topology.conf`. Either both are done,
    /// or neither. From protocol 8 on.
    WithTopology {
        text: String,
        command: Box<Command>,
    },
    /// A pin may have been lost, so the stored traces stay until their lifetime is set again. From protocol 8 on.
    HoldExpiry,
}

impl Command {
    /// Ties the command to the token that its caller gave, and to the time of the call.
    /// Also says whether it is a client's.
    pub(crate) fn tied_to_call(mut self) -> (Self, bool) {
        let is_tied = self.wrapped().is_some();
        match self.caller().cloned() {
            Some(by) => (self.asked_by(&by), true),
            None => (self, is_tied),
        }
    }

    /// Replaces the caller as the log has it with all that the token grants.
    pub(super) fn set_caller(&mut self, holder: Caller) {
        if let Some(command) = self.wrapped() {
            command.set_caller(holder);
        } else if let Some(by) = self.caller() {
            *by = holder;
        }
    }

    fn wrapped(&mut self) -> Option<&mut Self> {
        match self {
            Self::WithToken { command, .. }
            | Self::AsOf { command, .. }
            | Self::Undated { command, .. } => Some(command),
            _ => None,
        }
    }

    fn caller(&mut self) -> Option<&mut Caller> {
        match self {
            Self::CreateTrace { by, .. }
            | Self::OpenTrace { by, .. }
            | Self::OpenRunningTrace { by, .. }
            | Self::DiscardTrace { by, .. }
            | Self::WithdrawRun { by, .. }
            | Self::SealTrace { by, .. }
            | Self::DeleteTrace { by, .. }
            | Self::Submit { by, .. }
            | Self::CancelRun { by, .. }
            | Self::DeleteRun { by, .. }
            | Self::Drain { by, .. }
            | Self::CloseTrace { by, .. }
            | Self::DeclareLost { by, .. }
            | Self::LabelTrace { by, .. }
            | Self::SetTopology { by, .. }
            | Self::ChooseSteps { by, .. }
            | Self::DeriveTrace { by, .. }
            | Self::DeriveTimedTrace { by, .. }
            | Self::BeginSnapshot { by, .. }
            | Self::IssueToken { by, .. }
            | Self::SetRetention { by, .. }
            | Self::PinTrace { by, .. }
            | Self::AddToken { by, .. }
            | Self::Restore { by, .. }
            | Self::RevokeTokens { by, .. } => Some(by),
            Self::WithTopology { command, .. } => command.caller(),
            // No catch-all, so that a new command must be put on one side.
            Self::Save { .. }
            | Self::Restate { .. }
            | Self::End { .. }
            | Self::Join { .. }
            | Self::JoinOn { .. }
            | Self::Enter(_)
            | Self::SetAlive { .. }
            | Self::SetFreeDisk { .. }
            | Self::Retire { .. }
            | Self::Forget { .. }
            | Self::SetVoters(_)
            | Self::KeepSummary { .. }
            | Self::ExpireEvents { .. }
            | Self::ExpireWhatIfs { .. }
            | Self::ExpireTokens
            | Self::EndTerms
            | Self::NoteAudit(_)
            | Self::NoteColdStart
            | Self::HoldExpiry
            | Self::Rebuild { .. }
            | Self::Crashed { .. }
            | Self::Cover { .. }
            | Self::Strike { .. }
            | Self::NoteThin { .. }
            | Self::WithdrawThin { .. }
            | Self::TakeOver { .. }
            | Self::SkipRuns
            | Self::ExpireSnapshots
            | Self::SkipRunsAtRandom { .. }
            | Self::WithToken { .. }
            | Self::Undated { .. }
            | Self::AsOf { .. } => None,
        }
    }

    /// The same for a command that does not name its caller.
    #[must_use]
    pub fn asked_by(self, by: &Caller) -> Self {
        let command = match by.as_of {
            Some(version) if by.is_undated => Self::Undated { version, command: Box::new(self) },
            Some(version) => Self::AsOf { version, command: Box::new(self) },
            None => self,
        };
        match by.token {
            Some(hash) => Self::WithToken { hash, command: Box::new(command) },
            None => command,
        }
    }
}

/// A command with the time that the leader gave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub unix_ms: u64,
    pub command: Command,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Trace(TraceId),
    Run(RunId),
}

impl Outcome {
    /// The outcome of `CreateTrace` or `DeriveTrace`.
    pub fn trace(self) -> TraceId {
        let Self::Trace(trace) = self else { panic!("{self:?} names no trace") };
        trace
    }

    /// The outcome of `Submit`.
    pub fn run(self) -> RunId {
        let Self::Run(run) = self else { panic!("{self:?} names no run") };
        run
    }
}
