//! Runs the attempts that the catalogue gives to this server, and reports how each ended.
//!
//! An attempt is dropped as soon as this server learns that it is over. Until then it may go on
//! working, but its fence keeps it from changing the catalogue.

use std::collections::BTreeSet;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use ripplecast_common::{ApiError, Progress};
use ripplecast_net::Lane;
use ripplecast_schedule::Backoff;
use tokio::sync::watch;

use crate::{Catalogue, Command, Control, Fence, Finished, Job};

const RETRIES: Backoff = Backoff::from_millis(25, 1000);
const NO_ROOM_PAUSE: Duration = Duration::from_secs(3);
/// How long a parked job waits if no member changes: tiles are made again once their holders have
/// been away for a while, and a server may answer before it counts as up.
const PARKED_PAUSES: Backoff = Backoff::from_millis(250, 15_000);

/// One attempt at a job, as its leader holds it.
#[derive(Clone)]
pub struct Attempt {
    /// The job as it stood when the attempt began.
    pub job: Arc<Job>,
    pub fence: Fence,
    control: Control,
    progress: watch::Sender<Option<Progress>>,
}

impl Attempt {
    /// Durably notes how far the job has come, for the next attempt to go on from.
    pub async fn save(&self, saved: Bytes) -> Result<(), ApiError> {
        self.control.propose(Command::Save { fence: self.fence, saved }).await.map(drop)
    }

    /// Says how far the job has come, for people. It costs nothing and is not kept.
    pub fn report(&self, progress: Progress) {
        self.progress.send_replace(Some(progress));
    }

    pub fn progress(&self) -> Option<Progress> {
        self.progress.borrow().clone()
    }

    /// Waits until a parked job is worth another try, and has it queued for that.
    async fn watch_for_data(self) {
        let standings = |catalogue: &Catalogue| {
            Vec::from_iter(catalogue.members.values().map(|it| (it.id, it.alive, it.starts)))
        };
        let before = standings(&self.control.catalogue());
        let changed = self.control.until(|now| (standings(now) != before).then_some(()));
        tokio::time::timeout(PARKED_PAUSES.after(self.fence.attempt / 2), changed).await.ok();
        let cause = self.job.setback.as_deref().unwrap_or_default();
        self.end(Err(ApiError::unavailable(cause))).await;
    }

    async fn end(&self, ending: Result<Finished, ApiError>) {
        let end = Command::End { fence: self.fence, ending };
        while self.control.propose(end.clone()).await.is_err_and(|error| error.is_transient()) {}
    }

    async fn run(self, work: impl Future<Output = Result<Finished, ApiError>>) {
        if self.job.is_parked() {
            return self.watch_for_data().await;
        }
        let hold = self.job.crashes.hold();
        if !hold.is_zero() {
            let (seconds, count) = (hold.as_secs(), self.job.crashes.count);
            let doing =
                format!("held back for {seconds} s, since servers died {count} times while it ran");
            self.report(Progress { doing, done: 0, total: 0 });
            tokio::time::sleep(hold).await;
        }
        let fence = self.fence;
        tracing::info!(job = %fence.job, attempt = fence.attempt, "leading");
        let panicked =
            |_| Err(ApiError::internal("the job hit a bug").cure("see the server's log"));
        let ending = AssertUnwindSafe(work).catch_unwind().await.unwrap_or_else(panicked);
        if let Err(error) = &ending {
            tracing::warn!(job = %fence.job, attempt = fence.attempt, %error, "the attempt failed");
            if error.may_pass_elsewhere() {
                // Gives the cluster time to notice what went wrong.
                tokio::time::sleep(RETRIES.after(fence.attempt)).await;
            } else if error.waits_for_room() {
                tokio::time::sleep(NO_ROOM_PAUSE).await;
            }
        }
        self.end(ending).await;
    }
}

impl Control {
    /// Runs `lead` for each attempt that this server is given, until it stops.
    pub fn lead_jobs<F>(&self, lead: impl Fn(Attempt) -> F + Send + 'static)
    where
        F: Future<Output = Result<Finished, ApiError>> + Send + 'static,
    {
        let control = self.clone();
        self.0.net.spawn_vital(Lane::Fast, async move {
            control.ready().await;
            let (me, boot) = (control.id(), control.0.settings.profile.boot);
            let mut started: BTreeSet<Fence> = BTreeSet::new();
            let mut changes = control.watch();
            loop {
                let catalogue = changes.borrow_and_update().clone();
                started.retain(|&fence| !catalogue.is_superseded(fence));
                let joined = catalogue.members.get(&me).is_some_and(|member| member.boot == boot);
                let own = catalogue.jobs_going().filter(|job| joined && job.leader == Some(me));
                for job in own.filter(|job| started.insert(job.fence())) {
                    let (fence, progress) = (job.fence(), watch::Sender::default());
                    let attempt = Attempt { job: job.clone(), fence, control: control.clone(), progress };
                    let (work, watcher) = (lead(attempt.clone()), control.clone());
                    control.0.net.spawn(Lane::Fast, async move {
                        tokio::select! { biased; () = watcher.superseded(fence) => {}, () = attempt.run(work) => {} }
                    });
                }
                drop(catalogue);
                if changes.changed().await.is_err() {
                    return;
                }
            }
        });
    }
}
