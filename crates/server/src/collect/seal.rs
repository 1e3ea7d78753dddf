//! Sealing a trace in the catalogue, which queues its build.
//!
//! Clients ask for it, to be quick. Each trace's steward also keeps trying, so a trace whose last
//! client died after its last chunk is sealed all the same. A trace with ranks missing is closed
//! first, so that nothing is acknowledged which its seal has not seen.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::upload::{SealReply, SealRequest};
use ripplecast_api::{ApiError, TraceId, TraceState};
use ripplecast_control::{Caller, Command, Needs, Trace};
use ripplecast_store::{Owner, Seal, SealedTrace, Sealing};
use tokio::time::{Instant, timeout};

use crate::{Server, build, snapshot};

const WATCH_PERIOD: Duration = Duration::from_secs(2);
const UNLIKELY_PAUSE: Duration = Duration::from_secs(600);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

pub(crate) async fn seal(
    server: &Arc<Server>,
    by: Caller,
    trace: &Trace,
    SealRequest { cut, keep_failure }: SealRequest,
) -> Result<SealReply, ApiError> {
    let recorded = trace.recorded_run.and_then(|run| server.control.catalogue().runs.get(&run));
    let has_failed =
        trace.state == TraceState::Failed || recorded.is_some_and(|run| run.error.is_some());
    let mut kept = trace.sealed();
    if has_failed && !keep_failure {
        let (needs, build_attempts) =
            (build_needs(server, &super::seal_of(trace)?), trace.build_attempts);
        let rebuild = Command::Rebuild { trace: trace.id, build_attempts, needs };
        server.control.propose(rebuild.asked_by(&by)).await?;
    } else if trace.state == TraceState::Uploading {
        // Earlier releases opened a trace of any size.
        trace.header.check().map_err(|cause| {
            ApiError::invalid(cause).cure(format!("run `ripplecast delete {}`", trace.name))
        })?;
        let owner = Owner::Trace(trace.id.0);
        if cut && !trace.closed {
            // A closed trace takes no uploads, so it stays open if the seal would have to wait.
            server.store.check_reachable(owner, trace.header.ranks).await?;
            server.control.propose(Command::CloseTrace { by: by.clone(), trace: trace.id }).await?;
        }
        let (store, ranks) = (&server.store, trace.header.ranks);
        let sealing = if trace.snapshot.is_some() {
            store.reach(server.control.catalogue().members_version).await;
            let (job, earlier) =
                (Owner::Trace(trace.chunks_of.0), earlier_prefix(server, trace).await);
            Sealing::Sealed(store.seal_prefix((job, ranks), owner, earlier.as_ref()).await?)
        } else {
            store.seal(owner, ranks, cut || trace.closed).await?
        };
        let seal = match sealing {
            Sealing::Sealed(seal) => seal,
            Sealing::Waiting(reason) => {
                return Ok(SealReply { waiting: Some(reason), ..SealReply::default() });
            }
        };
        let needs = needs_beyond(server, &seal, built_bytes(server, trace).await.unwrap_or(0));
        let command = Command::SealTrace {
            by,
            trace: trace.id,
            seal: postcard::to_stdvec(&seal).expect("a seal serialises").into(),
            stored_bytes: seal.bytes,
            needs,
        };
        // Another call's seal may come first.
        let committed = || server.control.catalogue().trace(trace.id).ok()?.sealed();
        let _turn = super::turns::take(server, &trace.name).await;
        if committed().is_none() {
            server.control.propose(command).await?;
        }
        kept = committed();
    }
    let (chunks, unfinished_ranks) = kept.map(|seal| (seal.chunks, seal.missing_ranks)).unzip();
    Ok(SealReply { sealed: true, waiting: None, chunks, unfinished_ranks })
}

async fn earlier_prefix(server: &Server, snapshot: &Trace) -> Option<SealedTrace> {
    let catalogue = server.control.catalogue();
    let earlier =
        catalogue.snapshots_of(snapshot.chunks_of).rfind(|it| !it.seal.is_empty())?.clone();
    timeout(WATCH_PERIOD, server.open_trace(&earlier)).await.ok()?.ok()
}

/// About how much of its chunks a trace's build will take over from its job's latest snapshot.
async fn built_bytes(server: &Arc<Server>, trace: &Trace) -> Option<u64> {
    let catalogue = server.control.catalogue();
    let earlier = catalogue.snapshots_of(trace.chunks_of).rfind(|it| !it.graph.is_empty())?.clone();
    let graph = timeout(WATCH_PERIOD, build::graph(server, earlier.id)).await.ok()?.ok()?;
    // A sealed trace finds its own steps.
    let goes_on = trace.snapshot.is_some() || !graph.plan.steps_are_found;
    let (_, windows) = graph.shared_windows().filter(|_| goes_on)?;
    let events: u64 = graph.plan.windows[..windows as usize].iter().map(|it| it.events).sum();
    Some(scaled(earlier.sealed()?.bytes, events, graph.plan.events()))
}

fn scaled(amount: u64, part: u64, whole: u64) -> u64 {
    (u128::from(amount) * u128::from(part.min(whole)) / u128::from(whole.max(1))) as u64
}

/// Tiles take about as much disk as one copy of the chunks.
pub(crate) fn build_needs(server: &Server, seal: &Seal) -> Needs {
    needs_beyond(server, seal, 0)
}

fn needs_beyond(server: &Server, seal: &Seal, built_bytes: u64) -> Needs {
    // Ranks that were cut off declared no events, and an event takes about 4 bytes.
    let all = seal.events.max(seal.bytes / 4);
    let events = all - scaled(all, built_bytes, seal.bytes);
    // Slices take about 6 bytes an event, and one copy of the tiles about 4.
    Needs {
        events,
        memory_bytes: build::reserved_bytes(&server.control.catalogue(), seal.ranks, events),
        disk_bytes: events.saturating_mul(10),
    }
}

/// When a steward looks at an open trace again.
#[derive(Clone, Copy)]
struct NextLook {
    at: Instant,
    pause: Duration,
    /// What the steward had of it at the last, if it could be sealed then.
    records: Option<u64>,
}

impl NextLook {
    fn after(pause: Duration, records: Option<u64>) -> Self {
        Self { at: Instant::now() + pause, pause, records }
    }
}

/// A trace of which nothing comes any more is looked at ever more rarely, so that its index can be unloaded.
pub(super) async fn seal_whole_traces(server: Arc<Server>) {
    let mut looks = BTreeMap::<TraceId, NextLook>::new();
    loop {
        tokio::time::sleep(WATCH_PERIOD).await;
        let mut open: Vec<_> = server.control.catalogue().traces.uploading().cloned().collect();
        let mut earlier = std::mem::take(&mut looks);
        looks.extend(open.iter().filter_map(|trace| earlier.remove_entry(&trace.id)));
        open.retain(|trace| server.store.is_steward(Owner::Trace(trace.id.0)));
        for trace in open {
            let owner = Owner::Trace(trace.id.0);
            let may_seal = trace.closed || server.store.may_be_whole(owner);
            let records =
                may_seal.then(|| server.store.written_records(owner) + u64::from(trace.closed));
            // A steward's own copy may lag, so it also asks about the others now and then.
            let first =
                NextLook::after(if may_seal { Duration::ZERO } else { UNLIKELY_PAUSE }, records);
            let look = looks.entry(trace.id).or_insert(first);
            if look.records != records {
                *look = first;
            }
            if Instant::now() < look.at || snapshot::drop_if_abandoned(&server, &trace).await {
                continue;
            }
            match seal(&server, Caller::admin(), &trace, SealRequest::default()).await {
                Ok(_) => {
                    *look = NextLook::after(
                        (2 * look.pause).clamp(WATCH_PERIOD, LONGEST_PAUSE),
                        records,
                    )
                }
                Err(error) => {
                    tracing::debug!(trace = trace.name, %error, "a trace could not be checked")
                }
            }
        }
    }
}
