//! Hands each attempt that this server leads to the driver for its kind, and tells its progress.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, Progress};
use ripplecast_control::{Attempt, Catalogue, Fence, Finished, JobId, JobKind, Reason, Waiting};
use ripplecast_net::{Request, claim};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Server;
use crate::calls::NO_TIMEOUT;

/// Progress is only for show, so a slow leader must not hold up a reply.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(300);
const FREE_DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// So many attempts may find no room while some disks look roomier, which may be just as full for their size.
const MOST_WITHOUT_ROOM: u32 = 20;

type Runner = Arc<
    dyn Fn(Arc<Server>, Attempt) -> BoxFuture<'static, Result<Finished, ApiError>> + Send + Sync,
>;

#[derive(Default)]
struct Jobs {
    runners: Mutex<BTreeMap<JobKind, Runner>>,
    attempts: Mutex<BTreeMap<Fence, Attempt>>,
    /// On an embedded server, the latest attempt that found the disk full or failing.
    stuck: watch::Sender<Option<(JobId, ApiError)>>,
    /// The attempts that have found no room on the disks, until they are over.
    without_room: watch::Sender<BTreeMap<Fence, ApiError>>,
    /// The queue of the catalogue that was last asked about, with its version.
    queue: Mutex<(u64, BTreeMap<JobId, Waiting>)>,
}

#[derive(Serialize, Deserialize)]
struct HowFar(Fence);

impl Request for HowFar {
    const NAME: &'static str = "job.progress";
    type Reply = Option<Progress>;
}

/// It is answered once the attempt has found no room on the disks.
#[derive(Serialize, Deserialize)]
struct LackOfRoom(Fence);

impl Request for LackOfRoom {
    const NAME: &'static str = "job.lack-of-room";
    const CANCELLABLE: bool = true;
    type Reply = Option<ApiError>;
}

#[derive(Serialize, Deserialize)]
struct FreeDisk;

impl Request for FreeDisk {
    const NAME: &'static str = "job.free-disk";
    type Reply = u64;
}

/// Lists an attempt for as long as it runs.
struct Listed(Arc<Jobs>, Fence);

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.attempts.lock().remove(&self.1);
    }
}

pub(crate) fn register(server: &Arc<Server>) {
    server.handle(|server, _, HowFar(fence)| async move {
        server.state::<Jobs>().attempts.lock().get(&fence).and_then(Attempt::progress)
    });
    server.handle(|server, _, LackOfRoom(fence)| async move {
        let mut all = server.state::<Jobs>().without_room.subscribe();
        all.wait_for(|all| all.contains_key(&fence)).await.ok()?.get(&fence).cloned()
    });
    server.handle(|server, _, FreeDisk| async move {
        tokio::task::spawn_blocking(move || server.store.usage().free_bytes).await.unwrap_or(0)
    });
    let leader = server.clone();
    server.control.lead_jobs(move |attempt| lead(leader.clone(), attempt));
}

async fn lead(server: Arc<Server>, attempt: Attempt) -> Result<Finished, ApiError> {
    let (jobs, fence) = (server.state::<Jobs>(), attempt.fence);
    let runner = jobs.runners.lock().get(&fence.job.kind()).cloned();
    let runner =
        runner.ok_or_else(|| ApiError::internal(format!("nothing can lead {}", fence.job)))?;
    jobs.attempts.lock().insert(fence, attempt.clone());
    jobs.stuck.send_if_modified(|stuck| stuck.take_if(|(job, _)| *job == fence.job).is_some());
    let _listed = Listed(jobs.clone(), fence);
    let claim = server.control.catalogue().claim(&attempt.job);
    let outcome = claim::scope(claim, runner(server.clone(), attempt)).await;
    if let Err(error) = &outcome
        && server.config.embedded
        && let Some(error) = trouble_of_disk(&server, error).await
    {
        jobs.stuck.send_replace(Some((fence.job, error)));
    }
    if let Some(error) =
        outcome.as_ref().err().filter(|it| it.waits_for_room() && !it.is_transient())
    {
        jobs.without_room.send_modify(|all| _ = all.insert(fence, error.clone()));
        let control = server.control.clone();
        server.spawn(async move {
            control.superseded(fence).await;
            jobs.without_room.send_modify(|all| _ = all.remove(&fence));
        });
    }
    outcome
}

/// Why further attempts will fail too until a user acts, since no other server could make them.
async fn trouble_of_disk(server: &Server, error: &ApiError) -> Option<ApiError> {
    if !error.is_transient() {
        return error.waits_for_room().then(|| error.clone());
    }
    let cause = server.store.disk_failure().await?;
    Some(ApiError::internal(cause).cure("mend the disk; the work then goes on by itself"))
}

impl Server {
    /// Sets the driver for a kind of job.
    ///
    /// Its future is dropped when the attempt is over. A transient error or a full disk leads to
    /// a new attempt, and any other fails the job.
    pub fn lead<F>(
        &self,
        kind: JobKind,
        runner: impl Fn(Arc<Self>, Attempt) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Finished, ApiError>> + Send + 'static,
    {
        let runner: Runner = Arc::new(move |server, attempt| Box::pin(runner(server, attempt)));
        self.state::<Jobs>().runners.lock().insert(kind, runner);
    }

    /// Waits until `pending` finds no job in the catalogue.
    ///
    /// On a cluster a job waits for disk space, and so does this. An embedded server's user is the
    /// one who must make room, so there it fails, and the job goes on in a later command.
    pub async fn settled(
        &self,
        pending: impl Fn(&Catalogue) -> Option<JobId>,
    ) -> Result<(), ApiError> {
        let mut stuck = self.state::<Jobs>().stuck.subscribe();
        let is_ours = |stuck: &Option<(JobId, ApiError)>| {
            stuck.as_ref().is_some_and(|(job, _)| pending(&self.control.catalogue()) == Some(*job))
        };
        let stuck = async { stuck.wait_for(is_ours).await.ok()?.clone() };
        tokio::select! {
            () = self.control.until(|catalogue| pending(catalogue).is_none().then_some(())) => Ok(()),
            Some((_, error)) = stuck => Err(error),
        }
    }

    /// Resolves once an attempt at a job has found no room, and other disks have no more. The job itself goes on waiting.
    pub(crate) async fn lack_of_room(&self, id: JobId) -> ApiError {
        let mut attempts = 0;
        loop {
            let led = |all: &Arc<Catalogue>| {
                all.jobs.get(&id).and_then(|it| Some((it.leader?, it.fence())))
            };
            let (leader, fence) = self.control.until(led).await;
            let request = LackOfRoom(fence);
            let error = tokio::select! {
                Ok(Some(error)) = self.net.call(leader, &request, NO_TIMEOUT) => error,
                _ = self.control.superseded(fence) => continue,
            };
            attempts += 1;
            if attempts == MOST_WITHOUT_ROOM || !self.has_roomier_disks().await {
                return error;
            }
            self.control.superseded(fence).await;
        }
    }

    /// Whether two, as a result needs, have clearly more free than the fullest. The catalogue's figures may be old.
    async fn has_roomier_disks(&self) -> bool {
        let catalogue = self.control.catalogue();
        let others = catalogue.members.values().filter(|member| member.alive);
        let asked = others.map(|member| self.net.call(member.id, &FreeDisk, FREE_DISK_TIMEOUT));
        let mut free_bytes = Vec::from_iter(join_all(asked).await.into_iter().flatten());
        free_bytes.sort_unstable();
        matches!(free_bytes[..], [least, .., second, _] if second > least + least / 4)
    }

    /// A job's place in the queue. That is put in order once for each version, however many clients wait.
    pub(crate) fn waiting(&self, catalogue: &Catalogue, id: JobId) -> Option<Waiting> {
        catalogue.jobs.get(&id).filter(|job| !job.admitted)?;
        let jobs = self.state::<Jobs>();
        let (version, queue) = &mut *jobs.queue.lock();
        if std::mem::replace(version, catalogue.version) != catalogue.version {
            *queue = catalogue.queue().into_iter().map(|it| (it.job.id, it)).collect();
        }
        queue.get(&id).cloned()
    }

    /// What a job is doing or waiting for. None once it has ended.
    pub async fn progress(&self, id: JobId) -> Option<Progress> {
        let catalogue = self.control.catalogue();
        let job = catalogue.jobs.get(&id)?;
        let doing = match job.leader {
            Some(_) if job.is_parked() => {
                format!("waiting for data: {}", job.setback.as_deref().unwrap_or_default())
            }
            Some(leader) => {
                match self.net.call(leader, &HowFar(job.fence()), PROGRESS_TIMEOUT).await {
                    Ok(Some(progress)) => return Some(progress),
                    Ok(None) => job
                        .setback
                        .as_ref()
                        .map_or("starting".into(), |why| format!("starting again: {why}")),
                    Err(_) => format!("waiting for its leader, server {leader}"),
                }
            }
            None => match self.waiting(&catalogue, id) {
                Some(waiting) => catalogue.explain_wait(&waiting),
                None => Reason::NoServer.to_string(),
            },
        };
        Some(Progress { doing, done: 0, total: 0 })
    }
}
