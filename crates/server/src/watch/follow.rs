//! Follows a job for as long as somebody asks about it.
//!
//! Two loops run side by side, so that an analysis which lags never delays the news of a hang. One reads
//! the ranks' reports. The other has examiners [look](super::looks) at its latest steps. For a job that does not
//! suit that, and for one that has ended, it takes a snapshot, waits for its run, and diagnoses that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use ripplecast_api::watch::{JobState, JobStatus};
use ripplecast_api::{ApiError, SnapshotRequest, TraceId};
use ripplecast_control::{Caller, Trace};
use ripplecast_excerpt::Unjudged;
use ripplecast_net::claim;
use ripplecast_schedule::{Backoff, Claim};
use ripplecast_store::Owner;
use ripplecast_trace::{Nanos, RankId, Step};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::analysis::{Analysis, Source, Stage, created};
use super::looks::Looks;
use super::pulse::{Pulse, Sighting};
use super::reports;
use super::saves::Saves;
use super::status::Known;
use crate::{Server, snapshot, upgrade};

/// Reports are read so far apart, or up to the second time, so as to follow the ranks' next save.
const LISTEN_EVERY: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(6)];
/// The owner sees only its own ranks' saves come in. It reads again so soon and so often if others' had not.
const AMID_SAVE: (Duration, u32) = (Duration::from_secs(1), 2);
/// If it has long been silent, and only gauges are asked for. A job that was killed stays open for ever.
const UNWANTED_LISTEN_EVERY: Duration = Duration::from_secs(60);
/// A whole job's trace is sealed by then, unless its last client has died.
const SEALED_WITHIN: Duration = Duration::from_secs(10);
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

/// The jobs that this server follows.
#[derive(Default)]
pub(crate) struct Followers(Mutex<BTreeMap<TraceId, Interest>>);

struct Interest {
    known: watch::Receiver<Known>,
    /// When it was last asked about at all, and by `watch`.
    asked: Instant,
    watched: Option<Instant>,
    /// The earliest step up to which a watcher has said that it had findings.
    shown: Option<Step>,
}

pub(super) struct Follower {
    pub server: Arc<Server>,
    pub trace: TraceId,
    pub known: watch::Sender<Known>,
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
    shown: Option<Step>,
) -> Result<JobStatus, ApiError> {
    let mut known = join(server, id, true, shown);
    let status = |known: &Known| {
        Ok(known.status(server.control.catalogue().trace(id)?, shown, time_of_day()))
    };
    let is_prepared = |status: JobStatus| !status.is_preparing || status.state == JobState::Stuck;
    let _ = timeout(LEAST_WAIT, known.wait_for(|known| known.has_heard(time_of_day()))).await;
    if server.control.catalogue().trace(id)?.is_open() {
        known.borrow().check_hearing(time_of_day())?;
    }
    let _ = timeout(wait, known.wait_for(|known| status(known).map_or(true, is_prepared))).await;
    status(&known.borrow())
}

/// The status as far as it is known, after waiting up to `wait` for reports. None if they cannot be read, and for an import.
pub(super) async fn glimpse(
    server: &Arc<Server>,
    id: TraceId,
    wait: Duration,
) -> Option<JobStatus> {
    let mut known = join(server, id, false, None);
    let _ = timeout(wait, known.wait_for(|known| known.has_heard(time_of_day()))).await;
    let (known, now) = (known.borrow(), time_of_day());
    let sighting = &known.pulse.as_ref().filter(|_| known.has_heard(now))?.sighting;
    let mut status = known.status(server.control.catalogue().trace(id).ok()?, None, now);
    // A gauge can carry no note.
    if known.has_left_its_loop(&status) {
        (status.trend, status.pace) = (None, None);
    }
    (sighting.newest.is_some() || status.state == JobState::Silent).then_some(status)
}

fn join(
    server: &Arc<Server>,
    trace: TraceId,
    is_watched: bool,
    shown: Option<Step>,
) -> watch::Receiver<Known> {
    let mut followers = server.followers.0.lock();
    let interest = followers.entry(trace).or_insert_with(|| {
        let (known, receiver) = watch::channel(Known::default());
        let saves = Mutex::new(Saves::new(0, Instant::now()));
        let follower = Follower { server: server.clone(), trace, known, saves };
        server.spawn(claim::scope(Claim::WATCHING, follower.run()));
        Interest { known: receiver, asked: Instant::now(), watched: None, shown }
    });
    interest.asked = Instant::now();
    interest.watched = is_watched.then(Instant::now).or(interest.watched);
    interest.shown = interest.shown.into_iter().chain(shown).min();
    interest.known.clone()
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
            sleep(LISTEN_EVERY[0]).await;
            let mut followers = self.server.followers.0.lock();
            if self.job().is_err() || followers[&self.trace].asked.elapsed() > IDLE {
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

    pub fn job(&self) -> Result<Arc<Trace>, ApiError> {
        self.server.control.catalogue().trace(self.trace).cloned()
    }

    pub fn shown(&self) -> Option<Step> {
        self.server.followers.0.lock().get(&self.trace)?.shown
    }

    /// A snapshot has all steps, so it also judges those that a watcher has missed.
    fn unjudged(&self) -> Unjudged {
        let shown = self.shown();
        let known = self.known.borrow();
        let time = known.analysis.as_ref().and_then(Analysis::ended);
        Unjudged { step: shown.map(|shown| known.account.first_unjudged(shown)), time }
    }

    fn is_open(&self) -> bool {
        self.job().is_ok_and(|job| job.is_open())
    }

    fn stage(&self) -> Stage {
        self.known.borrow().stage(self.is_open())
    }

    async fn listen(&self) {
        let (mut retries, mut early_reads) = (RETRIES, 0);
        loop {
            let (began, heard) = (time_of_day(), self.sight().await);
            let is_early =
                early_reads < AMID_SAVE.1 && heard.as_ref().is_ok_and(Sighting::is_amid_save);
            early_reads = if is_early { early_reads + 1 } else { 0 };
            let retry =
                heard.is_err().then(|| retries.next_pause()).or(is_early.then_some(AMID_SAVE.0));
            retries = if heard.is_ok() { RETRIES } else { retries };
            self.known.send_modify(|known| {
                known.listening_error = heard.as_ref().err().cloned();
                let Ok(sighting) = heard else { return };
                let pulse = known.pulse.get_or_insert_with(|| Pulse::new(began));
                pulse.take(sighting, began..time_of_day());
            });
            let ended = Instant::now();
            let is_under_way = || self.saves.lock().is_worth_waiting(Instant::now());
            let apart = || match retry {
                Some(pause) => pause,
                None if !self.is_wanted() && self.has_long_been_silent() => UNWANTED_LISTEN_EVERY,
                None => LISTEN_EVERY[usize::from(is_under_way())],
            };
            self.until(|| ended.elapsed() >= apart()).await;
        }
    }

    fn has_long_been_silent(&self) -> bool {
        let silence = self.known.borrow().pulse.as_ref().map(|pulse| pulse.silence(time_of_day()));
        silence.is_some_and(|silence| silence.0 > IDLE.as_nanos() as i64)
    }

    async fn sight(&self) -> Result<Sighting, ApiError> {
        let (server, job) = (&self.server, self.job()?);
        let mut reports = Vec::new();
        if job.is_open() {
            reports = reports::latest(server, &job).await?;
        }
        // Not on the compute pool, where it would wait behind builds.
        let sighting = tokio::task::spawn_blocking(move || Sighting::of(&reports)).await;
        let mut sighting = sighting.map_err(ApiError::internal)?;
        if sighting.newest.is_none() && job.is_open() {
            let owner = Owner::Trace(job.chunks_of.0);
            let is_empty = server.store.written_records(owner) == 0
                && server.store.arrived(owner, &[RankId(0)], 1).await?.count(RankId(0)) == 0;
            sighting.empty_since = is_empty.then(|| created(&job));
        }
        Ok(sighting)
    }

    async fn analyse(&self) {
        let (mut looks, mut retries) = (Looks::new(self), RETRIES);
        loop {
            self.until(|| self.is_wanted()).await;
            let stage = self.stage();
            let work = async {
                if stage == Stage::Running {
                    looks.keep_looking().await;
                }
                self.take_turn(stage, &mut retries).await;
            };
            tokio::select! {
                () = work => {}
                () = self.until(|| self.stage() != stage || !self.is_wanted()) => {}
            }
        }
    }

    /// Gauges alone start no analysis of an import, or of a job that has died.
    fn is_wanted(&self) -> bool {
        let is_watched = |it: &Interest| it.watched.is_some_and(|at| at.elapsed() < IDLE);
        let is_alive = |pulse: &Pulse| {
            pulse.sighting.newest.is_some()
                && matches!(pulse.state(time_of_day()), JobState::Running | JobState::Stuck)
        };
        let is_watched = self.server.followers.0.lock().get(&self.trace).is_some_and(is_watched);
        is_watched || self.is_open() && self.known.borrow().pulse.as_ref().is_some_and(is_alive)
    }

    async fn until(&self, holds: impl Fn() -> bool) {
        while !holds() {
            sleep(TICK).await;
        }
    }

    /// Says in the status for how long `room` is waited for.
    pub async fn held_up<T>(&self, room: impl Future<Output = T>) -> T {
        self.known.send_modify(|known| known.held_up = Some(time_of_day()));
        let room = room.await;
        self.known.send_modify(|known| known.held_up = None);
        room
    }

    /// Analyses a snapshot or the sealed trace, and waits until the next one is due.
    async fn take_turn(&self, stage: Stage, retries: &mut Backoff) {
        // Another server's follower may have left one.
        let left = snapshot::latest_ready(&self.server.control.catalogue(), self.trace).cloned();
        let has_none = self.known.borrow().analysis.is_none();
        if let Some(snapshot) = left.filter(|_| has_none && stage == Stage::Running)
            && let Ok(analysis) =
                Analysis::of_run(&self.server, &snapshot, stage, self.unjudged()).await
        {
            self.known.send_modify(|known| known.take_analysis(analysis));
        }
        let began = Instant::now();
        let outcome = self.next_analysis(stage).await;
        let may_rest = !outcome.as_ref().is_err_and(ApiError::is_transient);
        let usual = match may_rest {
            true => (8 * began.elapsed()).clamp(SNAPSHOT_EVERY[0], SNAPSHOT_EVERY[1]),
            false => began.elapsed() + retries.next_pause(),
        };
        *retries = if may_rest { RETRIES } else { *retries };
        self.known.send_modify(|known| known.take(outcome, stage));
        let is_stuck =
            || may_rest && self.known.borrow().pulse.as_ref().is_some_and(Pulse::shows_hang);
        let apart = || match may_rest && self.saves.lock().is_worth_waiting(Instant::now()) {
            _ if is_stuck() => STUCK_SNAPSHOT_EVERY,
            true => MOST_APART,
            false => usual,
        };
        self.until(|| began.elapsed() >= apart()).await;
    }

    async fn built(&self, id: TraceId) -> Result<TraceId, ApiError> {
        self.server.settled(|catalogue| catalogue.pending_job(catalogue.traces.get(&id)?)).await?;
        Ok(id)
    }

    async fn snapshot(&self, job: &Trace) -> Result<TraceId, ApiError> {
        self.held_up(snapshot::admission(&self.server)).await;
        let request = SnapshotRequest { temporary: true, ..SnapshotRequest::default() };
        self.built(snapshot::take(&self.server, Caller::admin(), job, request).await?).await
    }

    /// None if the latest is still right.
    async fn next_analysis(&self, stage: Stage) -> Result<Option<Analysis>, ApiError> {
        let (server, job) = (&self.server, self.job()?);
        let id = match stage {
            Stage::Running => self.snapshot(&job).await?,
            Stage::Ended { is_whole } => {
                // The seal makes a snapshot needless. A home's comes only when the job's script ends.
                if is_whole && !server.config.embedded {
                    sleep(SEALED_WITHIN).await;
                }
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
        let is_of_it = |latest: &Analysis| {
            matches!(latest.source, Source::Run { run, .. } if Some(run) == trace.recorded_run)
                && latest.stage == stage
        };
        if self.known.borrow().analysis.as_ref().is_some_and(is_of_it) {
            return Ok(None);
        }
        Analysis::of_run(server, &trace, stage, self.unjudged()).await.map(Some)
    }
}
