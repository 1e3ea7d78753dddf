//! What a backup keeps of the catalogue, and how an unused cluster takes that in.
//!
//! The stored data comes first, while the catalogue still has no traces. The backup's catalogue comes
//! in pieces that fit the log, and one change then adds all its traces and runs. They keep their ids,
//! since seals, graphs and results refer to their data by those. Servers and tokens are not kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_common::{ApiError, RunId, RunState, TraceId};
use ripplecast_store::Owner;
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

use super::apply::check_room;
use super::{
    Additions, AdditionsV7, AdditionsV8, Caller, Catalogue, JobId, MAX_CATALOGUE_BYTES,
    MAX_VALUE_BYTES, Rules,
};

/// A backup is named by the hash of its manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restore {
    #[default]
    None,
    Begun {
        backup: ChunkHash,
        /// Of its catalogue, by number.
        pieces: BTreeMap<u32, Bytes>,
    },
    Complete {
        backup: ChunkHash,
    },
}

/// Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    Begin,
    AddPiece { number: u32, bytes: Bytes },
    Finish { catalogue: ChunkHash, deleted: Vec<Owner>, roll: u64 },
}

impl Catalogue {
    /// What a backup keeps, in the format of a snapshot, so that every later release reads it.
    pub fn for_backup(&self) -> Vec<u8> {
        let mut kept = Self { jobs: self.jobs.clone(), ..Self::default() };
        kept.adopt_history(self);
        // Release 0.7.0 must refuse one with topologies, since it would restore it without them.
        let has_topologies = !kept.additions.v7.topologies.is_empty();
        kept.rules = if has_topologies { Rules::V8 } else { self.rules.max(self.agreed_rules()) };
        kept.snapshot(&(), &())
    }

    /// The traces and runs that the restore of a backup gives.
    pub fn of_backup(bytes: &[u8], deleted: &[Owner]) -> Result<Self, ApiError> {
        let mut saved = decode(bytes)?;
        for owner in deleted {
            match *owner {
                // Its chunks are still in the backup if another trace shares them.
                Owner::Trace(id) | Owner::Summary(id) => saved.remove_trace(TraceId(id)),
                Owner::Run(_) => saved.remove_runs(&[RunId(owner.number())]),
            }
        }
        Ok(saved)
    }

    pub fn restored_from(&self) -> Option<ChunkHash> {
        match self.restore {
            Restore::Complete { backup } => Some(backup),
            Restore::None | Restore::Begun { .. } => None,
        }
    }

    /// Takes all that a backup keeps but the jobs, which a restore queues anew.
    ///
    /// No pattern here has a `..`, so that a new field does not compile until it is put on one side.
    fn adopt_history(&mut self, other: &Self) {
        let Self {
            traces,
            runs,
            last_trace,
            last_run,
            trace_tags,
            run_tags,
            deleted_names,
            forgotten_keys,
            spent_keys,
            reusing_keys,
            additions,
            // Of the servers, and of where and when they do what.
            protocol: _,
            working_release: _,
            members: _,
            eras: _,
            members_version: _,
            voters: _,
            retired: _,
            custody: _,
            relabelled: _,
            jobs: _,
            lines: _,
            turns: _,
            // Of one log, whose versions mean nothing in another.
            version: _,
            tag: _,
            happened: _,
            restore: _,
            rules: _,
            origin: _,
            // A restore must bring back no revoked token, and nothing may expire before it has been looked at.
            tokens: _,
            retention: _,
        } = other;
        let Additions {
            // A restore places the data anew, its jobs start over, and it lets nothing expire.
            v7: AdditionsV7 { topologies, blocks_after: _ },
            v8: AdditionsV8 { jobs_without_room: _, held: _, last_trace_at_loss },
            // Of that log, its servers and its tokens.
            skipped_versions: _,
            deletions: _,
            forebears: _,
            audit: _,
            expired_tokens: _,
            has_started_cold: _,
        } = &**additions;
        let own = Arc::make_mut(&mut self.additions);
        (own.v7.topologies, own.v8.last_trace_at_loss) = (topologies.clone(), *last_trace_at_loss);
        (self.traces, self.runs) = (traces.clone(), runs.clone());
        (self.last_trace, self.last_run) = (*last_trace, *last_run);
        (self.trace_tags, self.run_tags) = (trace_tags.clone(), run_tags.clone());
        (self.deleted_names, self.forgotten_keys) = (deleted_names.clone(), forgotten_keys.clone());
        (self.spent_keys, self.reusing_keys) = (spent_keys.clone(), reusing_keys.clone());
    }

    /// The latest ids that were given out. Only a catalogue that continues this one has issued them.
    pub fn latest_ids(&self) -> impl Iterator<Item = Owner> {
        [Owner::Trace(self.last_trace.0), self.run_owner(self.last_run)]
            .into_iter()
            .filter(|owner| owner.id() > 0)
    }

    pub fn is_restoring(&self) -> bool {
        matches!(self.restore, Restore::Begun { .. })
    }

    /// Refuses all work on traces and runs until the restore is complete.
    pub fn check_restored(&self) -> Result<(), ApiError> {
        if !self.is_restoring() {
            return Ok(());
        }
        Err(ApiError::unavailable("a restore from a backup has begun here, and is not complete")
            .cure("wait for it; if it has stopped, the same `ripplecast cluster init --from URL` resumes it"))
    }

    /// The state of the restore of `backup`, if that is what this cluster has or can take.
    pub fn restore_of(&self, backup: ChunkHash) -> Result<&Restore, ApiError> {
        match &self.restore {
            Restore::Begun { backup: own, .. } | Restore::Complete { backup: own }
                if *own == backup =>
            {
                Ok(&self.restore)
            }
            Restore::Begun { backup: own, .. } => Err(ApiError::conflict(
                "the restore of another backup has begun here",
            )
            .cure(format!("resume that one with `--backup {own}`, or restore on empty servers"))),
            Restore::None if self.last_trace.0 == 0 => Ok(&self.restore),
            Restore::None | Restore::Complete { .. } => {
                Err(ApiError::conflict("this cluster or home has already had traces of its own")
                    .cure("restore on empty servers, or with RIPPLECAST_HOME set to a new folder"))
            }
        }
    }

    pub(crate) fn begin_restore(&mut self, backup: ChunkHash) {
        assert_eq!(self.last_trace.0, 0, "only an unused cluster takes a backup");
        self.restore = Restore::Begun { backup, pieces: BTreeMap::new() };
        // No id has been given out yet, so the backup's all fall into this era.
        self.renew_copysets();
    }

    pub(super) fn take_restore_step(
        &mut self,
        by: &Caller,
        backup: ChunkHash,
        step: RestoreStep,
    ) -> Result<(), ApiError> {
        by.may_administer()?;
        self.restore_of(backup)?;
        match (&mut self.restore, step) {
            (Restore::None, RestoreStep::Begin) => self.begin_restore(backup),
            (Restore::None, _) => return Err(ApiError::conflict("no restore has begun")),
            (Restore::Complete { .. }, _) | (_, RestoreStep::Begin) => {}
            (Restore::Begun { pieces, .. }, RestoreStep::AddPiece { number, bytes }) => {
                let most_pieces = 2 * MAX_CATALOGUE_BYTES / MAX_VALUE_BYTES as u64;
                check_room("pieces of a catalogue", number.into(), most_pieces, 1)?;
                check_room("bytes of a piece", 0, MAX_VALUE_BYTES as u64, bytes.len() as u64)?;
                pieces.insert(number, bytes);
            }
            (Restore::Begun { pieces, .. }, RestoreStep::Finish { catalogue, deleted, roll }) => {
                let bytes = Vec::from_iter(pieces.values().cloned()).concat();
                if ChunkHash::of(&bytes) != catalogue {
                    return Err(ApiError::conflict("the backup's catalogue has not arrived whole"));
                }
                self.check_all_read(&bytes)?;
                self.finish_restore(&Self::of_backup(&bytes, &deleted)?, roll);
                self.restore = Restore::Complete { backup };
            }
        }
        Ok(())
    }

    fn finish_restore(&mut self, saved: &Self, roll: u64) {
        assert!(self.traces.is_empty() && self.jobs.is_empty(), "a restore adds to nothing");
        self.adopt_history(saved);
        // The cluster that was backed up may have gone on to give out more.
        self.skip_runs_at_random(roll);
        self.note_restored_data();
        // What their attempts saved is not in the backup, so they start over.
        for job in saved.jobs.values() {
            if let JobId::Run(id) = job.id {
                if self.runs.head(id).is_none() {
                    continue;
                }
                self.runs.change(id, |run| run.state = RunState::Queued);
            }
            self.enqueue(job.id, job.trace, job.owner.clone(), job.needs).attempt = job.attempt;
        }
    }
}

fn decode(bytes: &[u8]) -> Result<Catalogue, ApiError> {
    let (catalogue, ()) = Catalogue::from_snapshot(bytes).map_err(|error| {
        ApiError::invalid(format!("the backup's catalogue cannot be read: {error}"))
            .cure("restore it with the release that made it, or a later one")
    })?;
    let traces = catalogue.runs.heads().map(|run| run.trace);
    if traces
        .chain(catalogue.jobs.values().map(|job| job.trace))
        .any(|id| !catalogue.traces.contains_key(&id))
    {
        return Err(ApiError::invalid("the backup's catalogue has work on a trace that it lacks"));
    }
    Ok(catalogue)
}

#[test]
fn a_backup_of_this_release_is_refused_under_the_rules_of_the_last_as_that_one_did() {
    use super::{Change, Command};
    let bytes = Bytes::from(Catalogue { rules: Rules::V6, ..Catalogue::default() }.for_backup());
    let backup = ChunkHash::of(&bytes);
    for protocol in [5, 6] {
        let mut catalogue = Catalogue { protocol, ..Catalogue::default() };
        for step in [
            RestoreStep::Begin,
            RestoreStep::AddPiece { number: 0, bytes: bytes.clone() },
            RestoreStep::Finish { catalogue: backup, deleted: Vec::new(), roll: 0 },
        ] {
            let command = Command::Restore { by: Caller::admin(), backup, step };
            catalogue.apply_as_agreed(&Change { unix_ms: 0, command }).ok();
        }
        assert_eq!(catalogue.restored_from().is_some(), protocol == 6);
    }
}

#[test]
fn a_client_can_tell_beforehand_which_servers_read_a_backup() {
    let reads = |rules, release| {
        let backup = Catalogue { rules, ..Catalogue::default() }.for_backup();
        Catalogue::check_is_read_by(&backup, release).is_ok()
    };
    assert_eq!(["0.6.0", "0.7.1", "0.8.0"].map(|it| reads(Rules::V7, it)), [false, true, true]);
    assert_eq!(["0.6.0", "0.7.1", "0.8.0"].map(|it| reads(Rules::V8, it)), [false, false, true]);
}
