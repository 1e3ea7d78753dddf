//! Drives a [`Scheduler`] on tokio, for builds, runs and questions alike.
//!
//! Its user makes a call for each task that starts. The call of a task that is cancelled is dropped.

use std::collections::BTreeMap;

use futures::future::{AbortHandle, Abortable, BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ripplecast_schedule::{Action, Scheduler, Task};
use tokio::time::{Instant, sleep_until};

/// `N` is what its user notes of a task, and `T` is a call's outcome.
pub(crate) struct Dispatcher<'a, N, T> {
    pub scheduler: Scheduler,
    running: BTreeMap<u32, (N, AbortHandle)>,
    calls: FuturesUnordered<Abortable<BoxFuture<'a, (u32, T)>>>,
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}

impl<'a, N, T> Dispatcher<'a, N, T> {
    pub fn new(scheduler: Scheduler) -> Self {
        Self { scheduler, running: BTreeMap::new(), calls: FuturesUnordered::new() }
    }

    /// The next task that needs [`Self::send`]. Call it until it gives none, after every event.
    pub fn poll_start(&mut self, mut cancelled: impl FnMut(N)) -> Option<Task> {
        loop {
            match self.scheduler.poll_action(now())? {
                Action::Start(task) => return Some(task),
                Action::Cancel(id) => self.remove(id).into_iter().for_each(&mut cancelled),
            }
        }
    }

    pub fn send(&mut self, id: u32, note: N, call: impl Future<Output = T> + Send + 'a) {
        let abort = self.listen(id, call);
        self.running.insert(id, (note, abort));
    }

    /// Also awaits a call that outlives its task, since its reply may still be of use.
    pub fn listen(&mut self, id: u32, call: impl Future<Output = T> + Send + 'a) -> AbortHandle {
        let (abort, registration) = AbortHandle::new_pair();
        self.calls.push(Abortable::new(call.map(move |reply| (id, reply)).boxed(), registration));
        abort
    }

    /// A task and its call's outcome, or none once the scheduler wants to be polled.
    pub async fn next(&mut self) -> Option<(u32, T)> {
        let due = self.scheduler.poll_timeout().map(|due| sleep_until(due.into()));
        tokio::select! {
            biased;
            reply = self.next_reply() => Some(reply),
            Some(()) = OptionFuture::from(due) => None,
        }
    }

    pub async fn next_reply(&mut self) -> (u32, T) {
        loop {
            match self.calls.next().await {
                Some(Ok(reply)) => return reply,
                Some(Err(_cancelled)) => {}
                None => std::future::pending().await,
            }
        }
    }

    /// None if the task has ended or was cancelled.
    pub fn note(&self, id: u32) -> Option<&N> {
        self.running.get(&id).map(|(note, _)| note)
    }

    pub fn notes(&self) -> impl Iterator<Item = &N> {
        self.running.values().map(|(note, _)| note)
    }

    /// Gives the task's note if its result counts. Its backup may have won a moment ago.
    pub fn succeed(&mut self, id: u32) -> Option<N> {
        self.scheduler.handle_success(now(), id).then(|| self.remove(id))?
    }

    /// The task is then cancelled, and its windows go to another.
    pub fn fail(&mut self, id: u32) {
        self.scheduler.handle_failure(now(), id);
    }

    fn remove(&mut self, id: u32) -> Option<N> {
        let (note, abort) = self.running.remove(&id)?;
        abort.abort();
        Some(note)
    }
}
