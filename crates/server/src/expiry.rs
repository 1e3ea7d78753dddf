//! The Raft leader expires what is due. Events go only once their summary has all its copies.
//!
//! A leader that stands by can make no summary, so a worker then expires too. One of 0.7.0 does so only if it leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::{Command, Time};
use ripplecast_schedule::Backoff;
use tokio::time::{Instant, sleep};

use crate::{Server, across, upgrade};

const PERIOD: Duration = Duration::from_secs(1);
/// So that looking through a large catalogue takes a small part of one core.
const PERIOD_PER_ENTRY: Duration = Duration::from_micros(50);
/// So many take each server a few milliseconds to remove.
const RUNS_AT_ONCE: usize = 512;
const RETRIES: Backoff = Backoff::from_millis(1_000, 3_600_000);

pub(crate) fn register(server: &Arc<Server>) {
    server.spawn(keep_expiring(server.clone()));
}

async fn keep_expiring(server: Arc<Server>) {
    server.ready().await;
    // How often each trace has failed since the members last changed, and when it is tried next.
    let (mut failures, mut members_version) = (BTreeMap::<TraceId, (u32, Instant)>::new(), 0);
    loop {
        let entries = server.control.catalogue().runs.len() as u32;
        sleep(PERIOD + PERIOD_PER_ENTRY * entries).await;
        let (catalogue, Time { earliest: now, is_witnessed, .. }) =
            (server.control.catalogue(), server.control.time());
        if !(server.leads() || server.has_upkeep()) || !is_witnessed {
            continue;
        }
        // One machine has nothing to check its clock by, so its tokens work again once that is set right.
        if catalogue.tokens_are_due(now) && !catalogue.is_on_one_machine() {
            // If it fails, the next turn tries again.
            server.control.propose(Command::ExpireTokens).await.ok();
        }
        if !catalogue.retention.has_lifetime() {
            continue;
        }
        let all = catalogue.clone();
        let find = server.compute(move || {
            let runs =
                all.runs.heads().filter(|run| all.what_if_is_due(run, now)).map(|run| run.id);
            let traces = all.traces.values().filter(|trace| all.events_are_due(trace, now));
            (Vec::from_iter(runs), Vec::from_iter(traces.cloned()))
        });
        let (runs, traces) = find.await;
        if runs.is_empty() && traces.is_empty() || !server.control.is_sure_of_pins().await {
            continue;
        }
        for runs in runs.chunks(RUNS_AT_ONCE) {
            if let Err(error) =
                server.control.propose(Command::ExpireWhatIfs { runs: runs.to_vec() }).await
            {
                tracing::debug!(%error, "what-ifs could not be expired yet");
                break;
            }
        }
        if std::mem::replace(&mut members_version, catalogue.members_version) != members_version {
            failures.clear();
        }
        for trace in traces {
            if failures.get(&trace.id).is_some_and(|&(_, next)| Instant::now() < next) {
                continue;
            }
            let count = failures.remove(&trace.id).map_or(0, |(count, _)| count);
            if let Err(error) = expire_events(&server, trace.id).await {
                tracing::warn!(trace = trace.name, %error, "events that are due are kept for now");
                failures.insert(trace.id, (count + 1, Instant::now() + RETRIES.after(count)));
            }
        }
    }
}

async fn expire_events(server: &Arc<Server>, trace: TraceId) -> Result<(), ApiError> {
    let entry = server.control.catalogue().trace(trace)?.clone();
    let summary = match (&entry.summary, server.stands_by()) {
        (Some(summary), true) => summary.blob,
        (None, true) => {
            server.control.step_down_for_a_worker().await;
            return Err(ApiError::unavailable("only the working release can make its summary"));
        }
        (summary, false) => {
            if summary.is_none() {
                // Only this release's graph gives one, and a server that is alone rebuilds nothing unasked.
                upgrade::start(server, &entry).await?;
            }
            across::summary::ensure(server, trace).await?.blob
        }
    };
    if !server.store.has_all_copies(&summary).await? {
        return Err(ApiError::unavailable("the trace's summary lacks a copy"));
    }
    // That may have taken long.
    if !server.control.is_sure_of_pins().await {
        return Err(ApiError::unavailable("too few voters can tell that no pin has been lost"));
    }
    server.control.propose(Command::ExpireEvents { trace, summary }).await.map(drop)
}
