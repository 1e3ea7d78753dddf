//! What each command does. Every check comes before the first change.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_common::{
    ApiError, ErrorKind, Refusal, RunId, RunState, Timestamp, TraceId, TraceState,
};
use ripplecast_store::Lapse;
use ripplecast_trace::{ChunkHash, TraceHeader};

use super::copysets::Placement;
use super::{
    Caller, Catalogue, Change, Command, Crashes, Deletable, Fence, Finished, Job, JobId,
    MAX_VALUE_BYTES, Needs, Outcome, Run, Submission, Trace,
};

/// Jobs wait for room as long as it takes, but for a build that replaces a graph: the runs of that one
/// answer again once it has failed.
const MAX_BUILDS_WITHOUT_ROOM: u32 = 12;
/// After so many, a job that fails twice alike lets others have its slot.
const ATTEMPTS_IN_ONE_TURN: u32 = 8;
pub(super) const MAX_SPENT_KEYS: usize = 10_000;

pub(super) fn check_size(what: &str, size_bytes: usize) -> Result<(), ApiError> {
    if size_bytes <= MAX_VALUE_BYTES {
        return Ok(());
    }
    let cause = format!("{what} has {size_bytes} bytes, and the limit is {MAX_VALUE_BYTES}");
    Err(ApiError::new(ErrorKind::TooLarge, cause))
}

pub(super) fn check_room(
    resource: &str,
    usage: u64,
    limit: u64,
    request: u64,
) -> Result<(), ApiError> {
    if usage.saturating_add(request) <= limit {
        return Ok(());
    }
    let resource = resource.to_owned();
    Err(ApiError::full(Refusal { resource, usage, limit, request, retry_after_ms: None }))
}

pub(super) fn name_is_taken(name: &str) -> ApiError {
    ApiError::name_is_taken(name)
        .cure(format!("pick another name, or run `ripplecast delete {name}`"))
}

fn key_hash(owner: &str, key: &str) -> [u8; 16] {
    ChunkHash::of(format!("{}:{owner}{key}", owner.len()).as_bytes()).0
}

impl Submission {
    pub(super) fn key_hash(&self, owner: &str) -> Option<[u8; 16]> {
        Some(key_hash(owner, self.key.as_ref()?))
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.spec.len() + self.identity.len() + self.key.as_ref().map_or(0, String::len)
    }
}

impl Trace {
    /// Whether its build failed for lack of disk space. Sealing it again then queues another.
    fn found_no_room(&self) -> bool {
        self.error.as_ref().is_some_and(|error| error.kind == ErrorKind::Full)
    }
}

impl Catalogue {
    /// Applies a change, and then starts whatever jobs can start.
    pub fn apply(&mut self, change: &Change) -> Result<Outcome, ApiError> {
        self.rules = super::Rules::V8;
        self.apply_by_present_rules(change, 0)
    }

    /// The same, as every member would.
    pub(crate) fn apply_as_agreed(&mut self, change: &Change) -> Result<Outcome, ApiError> {
        self.rules = self.agreed_rules();
        self.apply_by_present_rules(change, 0)
    }

    /// What a command would be refused for now. Asking first keeps large input out of the log.
    pub fn try_out(&self, command: Command) -> Result<(), ApiError> {
        self.clone().apply_as_agreed(&Change { unix_ms: 0, command }).map(drop)
    }

    /// The same for a client's command, with its token and its age.
    pub fn try_out_call(&self, command: Command) -> Result<(), ApiError> {
        self.try_out(command.tied_to_call().0)
    }

    /// The true time may be up to `doubt_ms` before the change's.
    pub(super) fn apply_by_present_rules(
        &mut self,
        change: &Change,
        doubt_ms: u64,
    ) -> Result<Outcome, ApiError> {
        self.version += 1;
        let slot = self.slot_of(&change.command);
        let before = self.effects_basis();
        let reached = Timestamp::from_unix_ms(change.unix_ms.saturating_sub(doubt_ms));
        let outcome = self.execute(change.command.clone(), change.unix_ms, reached)?;
        self.note_effects(&before);
        self.note_departures(before.members);
        slot.into_iter().for_each(|slot| self.note(slot));
        self.schedule();
        Ok(outcome)
    }

    /// What is new is dated `unix_ms`, and what is old expires by `now`, which is never later.
    fn execute(
        &mut self,
        command: Command,
        unix_ms: u64,
        now: Timestamp,
    ) -> Result<Outcome, ApiError> {
        match command {
            Command::CreateTrace { by, name, header } => {
                return self
                    .create_trace(by, name, header, Placement::Spread, unix_ms)
                    .map(Outcome::Trace);
            }
            Command::SealTrace { by, trace, seal, stored_bytes, needs } => {
                by.may_upload(self.trace(trace)?)?;
                check_size("the trace's seal", seal.len())?;
                let entry = self.trace(trace)?;
                if entry.state == TraceState::Uploading || entry.found_no_room() {
                    if entry.state == TraceState::Uploading {
                        let mut entry = self.trace_mut(trace);
                        (entry.seal, entry.stored_bytes) = (seal, stored_bytes);
                    }
                    self.queue_build(trace, needs);
                }
            }
            Command::DeleteTrace { by, trace } => {
                let entry = self.trace(trace)?;
                by.may_remove(&entry.owner, &format!("the trace {:?}", entry.name))?;
                self.note_deletion(Deletable::Trace(trace));
                self.remove_trace(trace);
            }
            Command::OpenTrace { by, opening } => {
                return self
                    .open_trace(by, opening, Placement::Spread, unix_ms)
                    .map(Outcome::Trace);
            }
            Command::OpenRunningTrace { by, opening } => {
                return self
                    .open_trace(by, opening, Placement::Running, unix_ms)
                    .map(Outcome::Trace);
            }
            Command::DiscardTrace { by, trace, maker } => {
                self.check_discardable(&by, trace, maker)?;
                self.note_deletion(Deletable::Trace(trace));
                self.remove_trace(trace);
            }
            Command::WithdrawRun { by, run, key } => {
                self.check_unshared(run, &key)?;
                return self.execute(Command::CancelRun { by, run }, unix_ms, now);
            }
            Command::Submit { by, trace, submission } => {
                return self.submit(by, trace, submission, unix_ms).map(Outcome::Run);
            }
            Command::CancelRun { by, run } => {
                self.check_removable(&by, run)?;
                if self.jobs.remove(&JobId::Run(run)).is_some() {
                    self.runs.change(run, |run| run.state = RunState::Cancelled);
                } else if self.run(run)?.state != RunState::Cancelled {
                    return Err(ApiError::conflict(format!("{run} has already ended")));
                }
            }
            Command::DeleteRun { by, run } => {
                self.check_removable(&by, run)?;
                self.note_deletion(Deletable::Run(run));
                self.jobs.remove(&JobId::Run(run));
                self.remove_runs(&[run]);
            }
            Command::Save { fence, saved } => {
                check_size("the job's saved state", saved.len())?;
                let job = self.fenced(fence)?;
                job.saved = saved;
                job.crashes.forgive();
            }
            Command::Restate { fence, spec } => {
                check_size("the scenario", spec.len())?;
                if let JobId::Run(run) = self.fenced(fence)?.id {
                    self.runs.change(run, |run| run.submission.spec = spec);
                }
            }
            Command::End { fence, ending } => self.end(fence, ending, unix_ms)?,
            Command::Join { profile, free_disk_bytes } => {
                self.join(profile, None, Default::default(), free_disk_bytes, unix_ms)
            }
            Command::JoinOn { kernel, profile, free_disk_bytes } => {
                self.join(profile, Some(kernel), Default::default(), free_disk_bytes, unix_ms)
            }
            Command::Enter(entrant) => self.enter(entrant, unix_ms)?,
            Command::SetAlive { server, boot, alive } => {
                self.set_alive(server, boot, alive, unix_ms)?
            }
            Command::SetFreeDisk { server, free_disk_bytes } => {
                self.member_mut(server)?.free_disk_bytes = free_disk_bytes;
            }
            Command::Drain { by, server, draining } => self.drain(&by, server, draining)?,
            Command::Retire { server } => self.retire(server)?,
            Command::Forget { server } => self.forget(server),
            Command::SetVoters(voters) => self.voters = voters,
            Command::AddToken { by, hash, grant } => {
                self.issue_token(&by, hash, grant.into(), now)?
            }
            Command::IssueToken { by, hash, grant } => self.issue_token(&by, hash, grant, now)?,
            Command::RevokeTokens { by, user } => {
                by.may_administer()?;
                self.tokens.retain(|_, grant| grant.user != user);
            }
            Command::Crashed { server, jobs, memory } => {
                self.crashed(server, &jobs, memory, unix_ms)
            }
            Command::WithToken { hash, mut command } => {
                command.set_caller(self.caller(hash, now)?);
                return self.execute(*command, unix_ms, now);
            }
            Command::AsOf { version, command } => {
                self.check_timely(&command, version)?;
                return self.unless_overtaken(version, |it| it.execute(*command, unix_ms, now));
            }
            Command::Undated { version, command } => {
                self.check_is_no_repeat(&command)?;
                return self.execute(Command::AsOf { version, command }, unix_ms, now);
            }
            Command::Restore { by, backup, step } => self.take_restore_step(&by, backup, step)?,
            Command::Rebuild { trace, build_attempts, needs } => {
                self.rebuild(trace, build_attempts, needs)?
            }
            Command::CloseTrace { by, trace } => {
                by.may_upload(self.trace(trace)?)?;
                self.trace_mut(trace).closed = true;
            }
            Command::SetTopology { by, trace, text } => self.set_topology(&by, trace, &text)?,
            Command::WithTopology { text, command } => {
                let mut after = self.clone();
                let Outcome::Trace(trace) = after.execute(*command, unix_ms, now)? else {
                    return Err(ApiError::internal("a topology came with no trace"));
                };
                after.give_topology(trace, &text, !self.traces.contains_key(&trace))?;
                *self = after;
                return Ok(Outcome::Trace(trace));
            }
            Command::LabelTrace { by, trace, provenance } => {
                self.label_trace(&by, trace, &provenance)?
            }
            Command::KeepSummary { trace, generation, summary } => {
                self.keep_summary(trace, generation, summary)?
            }
            Command::SetRetention { by, rules } => self.set_retention(&by, rules)?,
            Command::PinTrace { by, trace, pinned } => self.pin_trace(&by, trace, pinned)?,
            Command::ExpireEvents { trace, summary } => self.expire_events(trace, summary, now),
            Command::ExpireWhatIfs { runs } => self.expire_what_ifs(runs, now),
            Command::ExpireTokens => self.expire_tokens(now),
            Command::EndTerms => self.end_terms(),
            Command::NoteAudit(audit) => self.note_audit(audit),
            Command::NoteColdStart => self.note_cold_start(),
            Command::HoldExpiry => self.hold_expiry(),
            Command::Strike { server } => self.note_lapse(Lapse::Struck, server),
            Command::NoteThin { server } => self.note_lapse(Lapse::Thin, server),
            Command::WithdrawThin { members_version } => self.withdraw_thin(members_version),
            Command::Cover { members_version } => self.cover(members_version),
            Command::TakeOver { reign } => self.skip_lost_history(reign * 1000),
            Command::SkipRuns => self.skip_runs(),
            Command::SkipRunsAtRandom { roll } => self.go_on_as_copy(roll),
            Command::DeclareLost { by, server } => self.declare_lost(&by, server)?,
            Command::BeginSnapshot { by, order } => {
                return self.begin_snapshot(by, order, unix_ms).map(Outcome::Trace);
            }
            Command::ExpireSnapshots => self.expire_snapshots(now.unix_ms()),
            Command::ChooseSteps { by, trace, steps } => self.choose_steps(&by, trace, steps)?,
            Command::DeriveTimedTrace { by, derivation, step_length, keeps_steps } => {
                let trace =
                    self.derive_timed_trace(by, (derivation, keeps_steps), step_length, unix_ms);
                return trace.map(Outcome::Trace);
            }
            Command::DeriveTrace { by, derivation } => {
                return self.derive_trace(by, (derivation, false), unix_ms).map(Outcome::Trace);
            }
        }
        Ok(Outcome::Done)
    }

    pub(super) fn trace_mut(&mut self, id: TraceId) -> super::traces::TraceMut<'_> {
        self.traces.change(id)
    }

    fn fenced(&mut self, fence: Fence) -> Result<&mut Job, ApiError> {
        let job = self.jobs.get_mut(&fence.job);
        let current = job.filter(|job| job.attempt == fence.attempt && job.leader.is_some());
        current.map(Arc::make_mut).ok_or_else(|| {
            ApiError::conflict(format!("attempt {} at {} is over", fence.attempt, fence.job))
        })
    }

    fn check_removable(&self, by: &Caller, id: RunId) -> Result<(), ApiError> {
        let run = self.run(id)?;
        by.may_remove(&run.owner, &id.to_string())?;
        let trace = self.trace(run.trace)?;
        let is_compared = || {
            let others = self.runs.get_all(&self.runs.of_trace(run.trace));
            others.iter().any(|other| other.id != id && trace.graph_of(other).1 == Some(id))
        };
        if trace.recorded_run == Some(id)
            || self.rules >= super::Rules::V3
                && trace.recordings().any(|it| it == id)
                && is_compared()
        {
            let cause = format!("{id} is the recording that other runs are compared with");
            return Err(ApiError::conflict(cause)
                .cure(format!("delete the trace {:?} instead", trace.name)));
        }
        Ok(())
    }

    pub(super) fn create_trace(
        &mut self,
        by: Caller,
        name: String,
        header: TraceHeader,
        placement: Placement,
        unix_ms: u64,
    ) -> Result<TraceId, ApiError> {
        ripplecast_common::check_trace_name(&name)?;
        by.may_follow(&name)?;
        self.check_restored()?;
        if let Some(trace) = self.trace_named(&name) {
            if !by.can_see(trace) {
                return Err(name_is_taken(&name).cure("pick another name"));
            }
            by.may_upload(trace)?;
            trace.check_has_events()?;
            // A recording that was killed is finished by an import that allows a partial trace.
            if trace.header != (TraceHeader { partial: trace.header.partial, ..header.clone() }) {
                return Err(name_is_taken(&name));
            }
            let id = trace.id;
            if trace.state == TraceState::Uploading {
                self.trace_mut(id).header.partial |= header.partial;
            }
            self.trace_mut(id).maker = None;
            return Ok(id);
        }
        check_size("the trace's description", header.source.len())?;
        self.check_catalogue_room(header.source.len())?;
        self.check_queue_takes_trace(&by.user)?;
        if self.rules >= super::Rules::V3 {
            self.renew_copysets();
        }
        let id = self.next_trace_id(placement, header.ranks);
        let trace = Trace {
            id,
            name,
            owner: by.user,
            header,
            created_unix_ms: unix_ms,
            state: TraceState::Uploading,
            closed: false,
            seal: Bytes::new(),
            stored_bytes: 0,
            graph: Bytes::new(),
            recorded_run: None,
            error: None,
            build_attempts: 0,
            former: Vec::new(),
            steps: None,
            chunks_of: id,
            maker: None,
            groups: by.groups,
            provenance: Default::default(),
            summary: None,
            pinned: false,
            snapshot: None,
            snapshot_counts: Default::default(),
        };
        self.traces.insert(Arc::new(trace));
        Ok(id)
    }

    pub(super) fn remove_trace(&mut self, trace: TraceId) {
        self.note_deleted_name(trace);
        self.give_back_number(trace);
        if let Some(removed) = self.traces.remove(trace) {
            self.release_topology(&removed);
        }
        self.remove_jobs_of(trace);
        self.remove_runs(&self.runs.of_trace(trace));
        let temporary = self.snapshots_of(trace).filter(|snapshot| snapshot.is_temporary());
        for snapshot in Vec::from_iter(temporary.map(|snapshot| snapshot.id)) {
            self.remove_trace(snapshot);
        }
    }

    /// Keeps their keys, since a paused server may pass on a submit long after it was retried.
    pub(super) fn remove_runs(&mut self, ascending: &[RunId]) {
        let keys = self.runs.remove(ascending);
        if !keys.is_empty() {
            Arc::make_mut(&mut self.spent_keys).extend(keys);
        }
        self.forget_oldest_keys();
    }

    /// The run that a user's key made, or that stood in for it.
    pub fn run_of_key(&self, owner: &str, key: &str) -> Option<Arc<Run>> {
        let hash = key_hash(owner, key);
        let reused = self.reusing_keys.iter().find(|it| it.0 == hash);
        self.runs.with_key(hash).or_else(|| self.runs.get(&reused?.1))
    }

    fn submit(
        &mut self,
        by: Caller,
        trace: TraceId,
        submission: Submission,
        unix_ms: u64,
    ) -> Result<RunId, ApiError> {
        by.may_read()?;
        check_size("the scenario", submission.size_bytes())?;
        let Trace { name, state, .. } = &**self.trace(trace)?;
        if *state != TraceState::Ready {
            return Err(ApiError::conflict(format!("the trace {name:?} is not ready to be run"))
                .cure("`ripplecast traces` shows its state"));
        }
        let identical =
            |run: &Run| run.trace == trace && run.submission.identity == submission.identity;
        let key = submission.key_hash(&by.user);
        let reused = self.reusing_keys.iter().find(|it| Some(it.0) == key).map(|it| it.1);
        if let Some(run) = submission.key.as_ref().and_then(|key| self.run_of_key(&by.user, key)) {
            let clash = || {
                ApiError::conflict(format!("this key was used for {}, which differs", run.id))
                    .cure("give each new request a new key")
            };
            return identical(&run).then_some(run.id).ok_or_else(clash);
        }
        if reused.is_some() || key.is_some_and(|hash| self.spent_keys.contains(&hash)) {
            return Err(ApiError::conflict("the run that this key made has been deleted")
                .cure("give each new request a new key"));
        }
        // Another user's unfinished run is not shared, since they could cancel it.
        let reusable = |run: &Arc<Run>| {
            run.state == RunState::Published || !run.state.is_final() && run.owner == by.user
        };
        let stand_in = || self.runs.with_identity(trace, &submission.identity).find(reusable);
        if let Some(run) = (!submission.fresh).then(stand_in).flatten() {
            // An unfinished run is noted as shared even with no key, so that its maker spares it.
            let is_noted = self.rules >= super::Rules::V4 && !run.state.is_final();
            if let Some(key) = key.filter(|_| self.upgraded()).or(is_noted.then_some([0; 16])) {
                Arc::make_mut(&mut self.reusing_keys).push_back((key, run.id));
                self.forget_oldest_keys();
            }
            return Ok(run.id);
        }
        self.check_catalogue_room(submission.size_bytes())?;
        self.check_admissible(&by.user, submission.needs)?;
        Ok(self.add_run(trace, by.user, submission, unix_ms))
    }

    pub(super) fn add_run(
        &mut self,
        trace: TraceId,
        owner: String,
        submission: Submission,
        unix_ms: u64,
    ) -> RunId {
        let id = self.next_run_id();
        self.enqueue(JobId::Run(id), trace, owner.clone(), submission.needs);
        let run = Run {
            id,
            trace,
            owner,
            submission,
            submitted_unix_ms: unix_ms,
            state: RunState::Queued,
            attempt: 0,
            result: Bytes::new(),
            error: None,
            generation: 0,
        };
        self.runs.push(run);
        id
    }

    pub(super) fn enqueue(
        &mut self,
        id: JobId,
        trace: TraceId,
        owner: String,
        needs: Needs,
    ) -> &mut Job {
        let job = Job {
            id,
            trace,
            owner,
            needs,
            ticket: self.version,
            admitted: false,
            attempt: 0,
            leader: None,
            saved: Bytes::new(),
            setback: None,
            crashes: Crashes::default(),
        };
        self.jobs.insert(id, Arc::new(job));
        Arc::make_mut(&mut self.jobs[&id])
    }

    fn end(
        &mut self,
        fence: Fence,
        ending: Result<Finished, ApiError>,
        unix_ms: u64,
    ) -> Result<(), ApiError> {
        let trace = self.fenced(fence)?.trace;
        // From these rules on a rebuild that is repeated gets one more, so that no question waits for all again.
        let earlier =
            if self.rules >= super::Rules::V8 { 0 } else { self.traces[&trace].build_attempts };
        let is_first = self.rules >= super::Rules::V4 && self.traces[&trace].generation() == 0;
        self.note_room(fence.job, ending.as_ref().is_err_and(ApiError::waits_for_room));
        let job = self.fenced(fence)?;
        let ending = ending.and_then(|finished| {
            check_size("the job's result", finished.result.len()).map(|()| finished)
        });
        let may_wait = matches!(fence.job, JobId::Run(_))
            || is_first
            || fence.attempt - earlier < MAX_BUILDS_WITHOUT_ROOM;
        if let Err(error) = &ending
            && (error.is_transient() && error.lacks_data())
        {
            self.park(fence.job, error);
            return Ok(());
        }
        if let Err(error) = &ending
            && (error.is_transient() || error.waits_for_room() && may_wait)
        {
            let is_stuck =
                fence.attempt >= ATTEMPTS_IN_ONE_TURN && job.setback.as_ref() == Some(&error.cause);
            (job.leader, job.setback) = (None, Some(error.cause.clone()));
            let is_in_the_way = is_stuck && self.jobs.values().any(|job| !job.admitted);
            if self.rules >= super::Rules::V4 && (error.waits_for_room() || is_in_the_way) {
                self.send_back(fence.job);
            }
            return Ok(());
        }
        self.end_job(fence, ending, unix_ms);
        Ok(())
    }

    pub(super) fn end_job(
        &mut self,
        fence: Fence,
        ending: Result<Finished, ApiError>,
        unix_ms: u64,
    ) {
        let trace = self.jobs.remove(&fence.job).expect("the job was looked up").trace;
        let generation = self.traces[&trace].generation();
        match (fence.job, ending) {
            (JobId::Build(_), ending) => self.end_build(trace, fence.attempt, ending, unix_ms),
            (JobId::Run(id), Ok(finished)) => self.runs.change(id, |run| {
                (run.state, run.result) = (RunState::Published, finished.result);
                run.generation = generation;
            }),
            (JobId::Run(id), Err(error)) => {
                self.runs.change(id, |run| (run.state, run.error) = (RunState::Failed, Some(error)))
            }
        }
    }
}
