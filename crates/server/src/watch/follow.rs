//! Follows a job for as long as somebody asks about it.
//!
//! Two loops run side by side, so that a build which lags never delays the news of a hang. One reads
//! the ranks' reports. The other takes a snapshot, waits for its run, and diagnoses its last steps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use ripplecast_api::watch::{JobState, JobStatus};
use ripplecast_api::{ApiError, SnapshotRequest, TraceId};
use ripplecast_control::{Caller, Trace};
use ripplecast_net::claim;
use ripplecast_schedule::{Backoff, Claim};
use ripplecast_store::Owner;
use ripplecast_trace::{Nanos, RankId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::analysis::{Analysis, Stage};
use super::pulse::{Pulse, Sighting};
use super::reports;
use super::saves::Saves;
use super::status::Known;
use crate::{Server, snapshot, upgrade};

const LISTEN_EVERY: Duration = Duration::from_secs(5);
/// Snapshots are begun eight times as far apart as one takes, within these limits.
const SNAPSHOT_EVERY: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(8)];
/// Or up to this far, so as to follow the ranks' next save.
const MOST_APART: Duration = Duration::from_secs(11);
/// A job that is stuck sends reports, and no new steps.
const STUCK_SNAPSHOT_EVERY: Duration = Duration::from_secs(120);
/// Hundreds of followers must not keep a cluster from recovering.
const RETRIES: Backoff = Backoff::from_millis(2_000, 12_000);
const TICK: Duration = Duration::from_millis(250);
/// A follower ends when it has not been asked for so long.
const IDLE: Duration = Duration::from_secs(70);
/// Every call waits this long for a new follower to read the reports.
const LEAST_WAIT: Duration = Duration::from_secs(3);

/// The jobs that this server follows, each with when it was last asked about.
#[derive(Default)]
pub(crate) struct Followers(Mutex<BTreeMap<TraceId, (watch::Receiver<Known>, Instant)>>);

struct Follower {
    server: Arc<Server>,
    trace: TraceId,
    known: watch::Sender<Known>,
    saves: Mutex<Saves>,
}

pub(super) fn time_of_day() -> Nanos {
    Nanos(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64)
}

/// The job's status, after waiting up to `wait` for one that is prepared.
pub(super) async fn status(
    server: &Arc<Server>,
    id: TraceId,
    wait: Duration,
) -> Result<JobStatus, ApiError> {
    let mut known = join(server, id);
    let status =
        |known: &Known| Ok(known.status(server.control.catalogue().trace(id)?, time_of_day()));
    let is_prepared = |status: JobStatus| !status.is_preparing || status.state == JobState::Stuck;
    let _ = timeout(LEAST_WAIT, known.wait_for(|known| known.pulse.is_some())).await;
    let _ = timeout(wait, known.wait_for(|known| status(known).map_or(true, is_prepared))).await;
    status(&known.borrow())
}

fn join(server: &Arc<Server>, trace: TraceId) -> watch::Receiver<Known> {
    let mut followers = server.followers.0.lock();
    let (known, asked) = followers.entry(trace).or_insert_with(|| {
        let (known, receiver) = watch::channel(Known::default());
        let saves = Mutex::new(Saves::new(0, Instant::now()));
        let follower = Follower { server: server.clone(), trace, known, saves };
        server.spawn(claim::scope(Claim::BACKGROUND, follower.run()));
        (receiver, Instant::now())
    });
    *asked = Instant::now();
    known.clone()
}

impl Follower {
    async fn run(self) {
        tokio::select! {
            () = self.leave_when_idle() => {}
            () = self.listen() => {}
            () = self.analyse() => {}
            () = self.note_saves() => {}
        }
    }

    async fn leave_when_idle(&self) {
        loop {
            sleep(LISTEN_EVERY).await;
            let mut followers = self.server.followers.0.lock();
            if self.job().is_err() || followers[&self.trace].1.elapsed() > IDLE {
                followers.remove(&self.trace);
                return;
            }
        }
    }

    async fn note_saves(&self) {
        loop {
            let records = self.server.store.written_records(Owner::Trace(self.trace.0));
            self.saves.lock().note(records, Instant::now());
            sleep(TICK).await;
        }
    }

    fn job(&self) -> Result<Arc<Trace>, ApiError> {
        self.server.control.catalogue().trace(self.trace).cloned()
    }

    fn is_open(&self) -> bool {
        self.job().is_ok_and(|job| job.is_open())
    }

    fn stage(&self) -> Stage {
        self.known.borrow().stage(self.is_open())
    }

    async fn listen(&self) {
        let mut retries = RETRIES;
        loop {
            let (began, heard) = (time_of_day(), self.sight().await);
            let pause = if heard.is_ok() { LISTEN_EVERY } else { retries.next_pause() };
            retries = if heard.is_ok() { RETRIES } else { retries };
            self.known.send_modify(|known| {
                known.listening_error = heard.as_ref().err().cloned();
                let Ok(sighting) = heard else { return };
                let pulse = known.pulse.get_or_insert_with(|| Pulse::new(began));
                pulse.take(sighting, began..time_of_day());
            });
            sleep(pause).await;
        }
    }

    async fn sight(&self) -> Result<Sighting, ApiError> {
        let (server, job) = (&self.server, self.job()?);
        let mut reports = Vec::new();
        if job.is_open() {
            reports = reports::latest(server, &job).await?;
        }
        // Not on the compute pool, where it would wait behind builds.
        let sighting = tokio::task::spawn_blocking(move || Sighting::of(&reports)).await;
        sighting.map_err(ApiError::internal)
    }

    async fn analyse(&self) {
        // Another server's follower may have left one.
        let left = snapshot::latest_ready(&self.server.control.catalogue(), self.trace).cloned();
        if let Some(snapshot) = left.filter(|_| self.is_open())
            && let Ok(analysis) = Analysis::of(&self.server, snapshot, Stage::Running).await
        {
            self.known.send_modify(|known| known.analysis = Some(analysis));
        }
        let mut retries = RETRIES;
        loop {
            let (began, stage) = (Instant::now(), self.stage());
            let outcome = self.next_analysis(stage).await;
            let may_rest = !outcome.as_ref().is_err_and(ApiError::is_transient);
            let usual = match may_rest {
                true => (8 * began.elapsed()).clamp(SNAPSHOT_EVERY[0], SNAPSHOT_EVERY[1]),
                false => began.elapsed() + retries.next_pause(),
            };
            retries = if may_rest { RETRIES } else { retries };
            self.known.send_modify(|known| known.take(outcome, stage));
            let is_stuck =
                || may_rest && self.known.borrow().pulse.as_ref().is_some_and(Pulse::shows_hang);
            let apart = || match may_rest && self.saves.lock().is_worth_waiting(Instant::now()) {
                _ if is_stuck() => STUCK_SNAPSHOT_EVERY,
                true => MOST_APART,
                false => usual,
            };
            while began.elapsed() < apart() && self.stage() == stage {
                sleep(TICK).await;
            }
        }
    }

    /// A snapshot would find the same, after several commits and a call to every server.
    async fn check_has_begun(&self) -> Result<(), ApiError> {
        let arrived = self.server.store.arrived(Owner::Trace(self.trace.0), RankId(0), 1).await?;
        match arrived.read_from_end(&[RankId(0)], 0).await?.is_empty() {
            true => Err(ApiError::invalid("rank 0 is yet to send a first chunk")),
            false => Ok(()),
        }
    }

    async fn built(&self, id: TraceId) -> Result<TraceId, ApiError> {
        self.server.settled(|catalogue| catalogue.pending_job(catalogue.traces.get(&id)?)).await?;
        Ok(id)
    }

    async fn snapshot(&self, job: &Trace) -> Result<TraceId, ApiError> {
        let request = SnapshotRequest { temporary: true, ..SnapshotRequest::default() };
        self.built(snapshot::take(&self.server, Caller::admin(), job, request).await?).await
    }

    /// None if the latest is still right.
    async fn next_analysis(&self, stage: Stage) -> Result<Option<Analysis>, ApiError> {
        let (server, job) = (&self.server, self.job()?);
        let id = match stage {
            Stage::Running => {
                if self.known.borrow().analysis.is_none() {
                    self.check_has_begun().await?;
                }
                self.snapshot(&job).await?
            }
            Stage::Ended { .. } => {
                // This may be one that somebody else began before the end.
                self.snapshot(&job).await.ok();
                self.snapshot(&job).await?
            }
            Stage::Sealed => {
                upgrade::start(server, &job).await?;
                self.built(job.id).await?
            }
        };
        let trace = server.control.catalogue().trace(id)?.clone();
        let latest = self.known.borrow().analysis.as_ref().map(|latest| (latest.run, latest.stage));
        if latest.is_some() && latest == trace.recorded_run.map(|run| (run, stage)) {
            return Ok(None);
        }
        Analysis::of(server, trace, stage).await.map(Some)
    }
}
