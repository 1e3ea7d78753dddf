//! Tells work that no user waits for when it would be in nobody's way.

use std::time::Duration;

use ripplecast_net::claim;
use ripplecast_schedule::Claim;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Server;

/// Longer than the gaps between the passes of one question, or between a script's commands.
const LULL: Duration = Duration::from_secs(2);
/// On a cluster that is busy for so long, such work goes on behind all other.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// How many pieces of work this server does for runs that are no jobs yet.
#[derive(Default)]
struct Preparations(watch::Sender<usize>);

/// Counts as a job on this server, until it is dropped.
pub(crate) struct Preparing(watch::Sender<usize>);

impl Preparing {
    pub fn begin(server: &Server) -> Self {
        let count = server.state::<Preparations>().0.clone();
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for Preparing {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

async fn until_preparing(server: &Server, is_wanted: bool) {
    let mut count = server.state::<Preparations>().0.subscribe();
    count.wait_for(|&count| (count > 0) == is_wanted).await.ok();
}

/// Ends once the cluster has a build or a run.
async fn job(server: &Server) {
    tokio::select! {
        biased;
        () = server.control.until(|all| (!all.jobs.is_empty()).then_some(())) => {}
        () = until_preparing(server, true) => {}
    }
}

/// Whether the cluster has no job, and this server has had no part in a question for a while.
pub(crate) fn is_quiet(server: &Server) -> bool {
    server.control.catalogue().jobs.is_empty()
        && *server.state::<Preparations>().0.borrow() == 0
        && !crate::query::was_asked_within(server, LULL)
}

/// Ends once it is quiet, and there has been no job for a while either.
pub(crate) async fn lull(server: &Server) {
    loop {
        server.control.until(|all| all.jobs.is_empty().then_some(())).await;
        until_preparing(server, false).await;
        if timeout(LULL, job(server)).await.is_err() && is_quiet(server) {
            return;
        }
    }
}

/// Asks questions in a lull, and breaks off whenever a job comes. Servers keep the shares that they have done,
/// so little is lost. Shares that are still going step behind users' work.
pub(crate) async fn in_lulls<F: Future>(server: &Server, ask: impl Fn() -> F) -> F::Output {
    let ask = || claim::scope(Claim::BACKGROUND, Box::pin(ask()));
    let yielding = async {
        loop {
            lull(server).await;
            tokio::select! {
                outcome = ask() => return outcome,
                () = job(server) => {}
            }
        }
    };
    if let Ok(outcome) = timeout(LONGEST_WAIT, yielding).await {
        return outcome;
    }
    ask().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_that_is_being_prepared_ends_a_lull() {
    use futures::FutureExt;

    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(crate::Config::embedded(folder.path().join("data"))).await.unwrap();
    let has_job = || job(&server).now_or_never().is_some();
    assert!(is_quiet(&server) && !has_job());
    let [first, second] = [(); 2].map(|()| Preparing::begin(&server));
    drop(first);
    assert!(!is_quiet(&server) && has_job());
    drop(second);
    assert!(is_quiet(&server) && !has_job());
    server.stop().await;
}
