//! Gives a run's models what their `--balance` and `--mend` clauses must know before they are simulated.
//!
//! A balance is measured by each task, in its own windows. A mend needs a table of the whole trace, which the
//! run's leader has the cluster make once.

use std::ops::Range;
use std::sync::Arc;

use futures::future::OptionFuture;
use ripplecast_api::ApiError;
use ripplecast_memo::Memo;
use ripplecast_sim::{Model, ReadTiles, SimError, Unmended};
use ripplecast_store::Owner;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::{Keepers, failure, source_failure, stopping};
use crate::Server;
use crate::build::Graph;

/// Reads block, so they stay off the threads that other work needs.
async fn reading<T: Send + 'static>(
    (server, graph): (&Arc<Server>, &Arc<Graph>),
    work: impl FnOnce(ReadTiles<'_>) -> Result<T, SimError> + Send + 'static,
) -> Result<T, ApiError> {
    let (server, graph, runtime) = (server.clone(), graph.clone(), Handle::current());
    let _memory = OptionFuture::from(graph.derived.as_ref().map(|it| it.reserve(&server)));
    let _memory = _memory.await.transpose()?;
    let measure = move |over: CancellationToken| {
        let _memory = _memory;
        let threads = server.config.threads.min(graph.plan.shards.len());
        let fetch =
            |read: &_| stopping::wait(&runtime, graph.fetch(&server, read)).map_err(source_failure);
        let read = |read: &_| graph.local(&server, read).map_or_else(|| fetch(read), Ok);
        let work = || work(&read).map_err(failure);
        stopping::on_own_threads(("measure", threads), move || over.is_cancelled(), work)
    };
    stopping::apart("measure", measure).await
}

/// Measures the mends of the run that `owner` stands for. It reads the trace only for tables that nobody keeps.
pub(super) async fn mends(
    (server, graph): (&Arc<Server>, &Arc<Graph>),
    owner: Owner,
    passes: &[Arc<Model>],
) -> Result<(), ApiError> {
    if passes.iter().all(|model| model.are_mends_measured()) {
        return Ok(());
    }
    let (own, passes, runtime) =
        ((server.clone(), graph.clone()), passes.to_vec(), Handle::current());
    let measure = move |read: ReadTiles<'_>| {
        // A sweep's values mostly share one table.
        let latest = Memo::new(1);
        let table_of = |work: &Unmended| {
            latest.get(&work.key(0), || {
                let keepers = Keepers::of_work(&own.0, &own.1, owner, work);
                Ok::<_, SimError>((
                    stopping::wait(&runtime, keepers.load_for_mends()).map(Arc::new),
                    1,
                ))
            })
        };
        passes.iter().try_for_each(|model| {
            model.take_tables(table_of)?;
            model.measure_mends(read)
        })
    };
    reading((server, graph), measure).await
}

/// A model that can simulate some windows.
pub(super) async fn in_windows(
    place: (&Arc<Server>, &Arc<Graph>),
    model: &Arc<Model>,
    windows: Range<u32>,
) -> Result<Arc<Model>, ApiError> {
    let model = model.clone();
    match model.is_balanced_in(&windows) {
        true => Ok(model),
        false => reading(place, move |read| model.balanced_in(&windows, read)).await,
    }
}
