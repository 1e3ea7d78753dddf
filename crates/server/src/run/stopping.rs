//! Threads that serve one task, and end their work when it is no longer wanted.

use std::convert::Infallible;
use std::time::Duration;

use ripplecast_api::ApiError;
use ripplecast_net::claim;
use ripplecast_sim::stop;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::priority::Threads;

/// How often a thread that waits looks at whether it should stop.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub(crate) fn given_up() -> ApiError {
    ApiError::unavailable("the task was given up")
}

/// Runs `work` that [waits](wait) for the runtime, until nobody waits for it. It gets a thread of its own, since
/// what it waits for may need one of the runtime's blocking threads.
pub(crate) async fn apart<T: Send + 'static>(
    name: &str,
    work: impl FnOnce(CancellationToken) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let ((sender, outcome), over, runtime) =
        (oneshot::channel(), CancellationToken::new(), Handle::current());
    let _until_dropped = over.clone().drop_guard();
    let work = claim::inherit_blocking(move || {
        let (_runtime, watched) = (runtime.enter(), over.clone());
        stop::watch(move || watched.is_cancelled());
        sender.send(stop::catch(|| work(over)).unwrap_or_else(|| Err(given_up()))).ok();
    });
    // A new thread has the priority of the one that starts it, which may have stepped back.
    let thread = std::thread::Builder::new().name(name.into());
    let started = tokio::spawn(async { thread.spawn(work) }).await.map_err(|_| given_up())?;
    started.map_err(|error| ApiError::unavailable(format!("cannot start a thread: {error}")))?;
    outcome
        .await
        .map_err(|_| ApiError::internal("the work hit a bug; the server's log has more"))?
}

/// Runs `work` on a pool of its own, until `is_asked` to stop. It blocks.
pub(crate) fn on_own_threads<T: Send>(
    (name, threads): (&'static str, usize),
    is_asked: impl Fn() -> bool + Clone + Send + Sync + 'static,
    work: impl FnOnce() -> Result<T, ApiError> + Send,
) -> Result<T, ApiError> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).spawn_handler(|worker| {
        let thread = std::thread::Builder::new().name(name.into());
        thread.spawn(claim::inherit_blocking(|| worker.run())).map(drop)
    });
    let members = Threads::new(claim::current().urgency(), threads);
    let _going = members.begin(claim::current());
    let start = move |_| {
        members.join();
        stop::watch(is_asked.clone());
    };
    let pool = pool.start_handler(start).build();
    let pool = pool.map_err(ApiError::unavailable)?;
    stop::catch(|| pool.install(work)).unwrap_or_else(|| Err(given_up()))
}

/// Blocks on `future`, and drops it if this thread is asked to stop.
pub(crate) fn wait<T>(runtime: &Handle, future: impl Future<Output = T>) -> T {
    stop::check();
    let look = async {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            stop::check();
        }
    };
    runtime.block_on(async {
        tokio::select! {
            biased;
            outcome = future => outcome,
            never = look => match never as Infallible {},
        }
    })
}
