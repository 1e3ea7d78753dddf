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

use crate::{Command, Control, Fence, Finished, Job};

const RETRIES: Backoff = Backoff::from_millis(25, 1000);
const NO_ROOM_PAUSE: Duration = Duration::from_secs(3);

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

    async fn run(self, work: impl Future<Output = Result<Finished, ApiError>>) {
        let hold = self.job.crashes.hold();
        if !hold.is_zero() {
            let (seconds, count) = (hold.as_secs(), self.job.crashes.count);
            let doing =
                format!("held back for {seconds} s, since servers died {count} times while it ran");
            self.report(Progress { doing, done: 0, total: 0 });
            tokio::time::sleep(hold).await;
        }
        let Self { fence, control, .. } = self;
        tracing::info!(job = %fence.job, attempt = fence.attempt, "leading");
        let panicked =
            |_| Err(ApiError::internal("the job hit a bug").cure("see the server's log"));
        let ending = AssertUnwindSafe(work).catch_unwind().await.unwrap_or_else(panicked);
        if let Err(error) = &ending {
            tracing::warn!(job = %fence.job, attempt = fence.attempt, %error, "the attempt failed");
            if error.is_transient() {
                // Gives the cluster time to notice what went wrong.
                tokio::time::sleep(RETRIES.after(fence.attempt)).await;
            } else if error.waits_for_room() {
                tokio::time::sleep(NO_ROOM_PAUSE).await;
            }
        }
        let end = Command::End { fence, ending };
        while control.propose(end.clone()).await.is_err_and(|error| error.is_transient()) {}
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
                let own = catalogue.jobs.values().filter(|job| joined && job.leader == Some(me));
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
