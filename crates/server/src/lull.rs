//! Tells work that no user waits for when it would be in nobody's way.

use std::time::Duration;

use tokio::time::timeout;

use crate::Server;

/// Longer than the gaps between the passes of one question, or between a script's commands.
const LULL: Duration = Duration::from_secs(2);

/// Ends once the cluster has a build or a run.
pub(crate) async fn job(server: &Server) {
    server.control.until(|all| (!all.jobs.is_empty()).then_some(())).await;
}

/// Whether the cluster has no job, and this server has had no part in a question for a while.
pub(crate) fn is_quiet(server: &Server) -> bool {
    server.control.catalogue().jobs.is_empty() && !crate::query::was_asked_within(server, LULL)
}

/// Ends once it is quiet, and there has been no job for a while either.
pub(crate) async fn lull(server: &Server) {
    loop {
        server.control.until(|all| all.jobs.is_empty().then_some(())).await;
        if timeout(LULL, job(server)).await.is_err() && is_quiet(server) {
            return;
        }
    }
}
