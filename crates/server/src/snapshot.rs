//! Takes snapshots of open traces, and removes the temporary ones.
//!
//! A snapshot is sealed like any closed trace, but from its source's chunks. Its build then leaves
//! out the steps that some rank has not finished.

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::upload::SealRequest;
use ripplecast_api::{ApiError, ErrorKind, SnapshotRequest, TraceId, TraceState};
use ripplecast_control::{Caller, Catalogue, Command, Maker, SnapshotOrder, Trace};
use ripplecast_schedule::Backoff;

use crate::{Server, collect};

const EXPIRY_PERIOD: Duration = Duration::from_secs(5);
/// A temporary snapshot is given out again only if it will stay for so long.
const LEAST_STAY_MS: u64 = 60_000;
/// One that its maker has not filled by then would have steps from long after it was taken.
const FILLED_WITHIN_MS: u64 = 60_000;

/// A temporary snapshot spends much of its time on round trips, so one for every two cores may be under way, within these limits.
const AT_ONCE: [u64; 2] = [8, 24];
/// Beside a user's build or run, this part of them may.
const YIELDING_PART: u64 = 4;
const ADMISSION_RETRIES: Backoff = Backoff::from_millis(250, 2_000);

pub(crate) fn register(server: &Arc<Server>) {
    server.spawn(keep_expiring(server.clone()));
}

/// Seals a snapshot of `source` and queues its build.
///
/// Those who ask for a temporary one share it: while one is being built, or if no chunk has come since.
pub async fn take(
    server: &Arc<Server>,
    by: Caller,
    source: &Trace,
    SnapshotRequest { name, temporary, key }: SnapshotRequest,
) -> Result<TraceId, ApiError> {
    by.may_read()?;
    name.as_deref().map_or(Ok(()), ripplecast_api::check_trace_name)?;
    if temporary && name.is_some() {
        return Err(ApiError::invalid("a temporary snapshot takes no name").cure("leave one out"));
    }
    let key = key.as_deref().map(Maker::of);
    let order = SnapshotOrder { source: source.id, name, temporary, key };
    let catalogue = server.control.catalogue();
    if temporary {
        // Whoever began one that is not filled yet may have ended since.
        let is_filled = |id: &TraceId| !catalogue.traces[id].is_unfilled();
        if let Some(pending) = catalogue.snapshot_for(&by, &order).filter(is_filled) {
            return Ok(pending);
        }
        if let Some(latest) = catalogue.snapshots_of(source.id).rfind(|it| it.is_temporary())
            && (!catalogue.answers(latest) || will_stay(server, &catalogue, latest.id))
            && let Ok(prefix) = server.open_trace(latest).await
            && !server.store.has_outgrown(&prefix).await?
        {
            return Ok(latest.id);
        }
    }
    let id = server.control.propose(Command::BeginSnapshot { by, order }).await?.trace();
    let snapshot = server.control.catalogue().trace(id)?.clone();
    if snapshot.state == TraceState::Uploading {
        fill(server, &snapshot).await?;
    }
    Ok(id)
}

/// Waits until the cluster has room for one more temporary snapshot.
///
/// The queue would hold one back only after its seal, which costs a commit and a call to every server.
/// Servers decide by their own catalogues, at random times, so a few more may start than there is room for.
pub(crate) async fn admission(server: &Server) {
    let mut retries = ADMISSION_RETRIES;
    while !has_room(&server.control.catalogue(), server.control.time().earliest.unix_ms()) {
        tokio::time::sleep(retries.next_pause().mul_f64(0.5 + fastrand::f64())).await;
    }
}

fn has_room(catalogue: &Catalogue, unix_ms: u64) -> bool {
    let (temporary, asked_for): (Vec<_>, Vec<_>) = (catalogue.jobs.values())
        .filter(|job| !job.is_parked())
        .partition(|job| catalogue.traces[&job.trace].is_temporary());
    let is_being_filled =
        |it: &&Arc<Trace>| it.is_unfilled() && unix_ms < it.created_unix_ms + FILLED_WITHIN_MS;
    let under_way =
        temporary.len() + catalogue.temporary_snapshots().filter(is_being_filled).count();
    let cores: u64 = catalogue.workers().map(|member| u64::from(member.cores)).sum();
    let is_yielding = asked_for.iter().any(|job| job.admitted);
    let room =
        (cores / 2).clamp(AT_ONCE[0], AT_ONCE[1]) / if is_yielding { YIELDING_PART } else { 1 };
    // A large one uses every core, and two would take both of the slots that users' large jobs need.
    (under_way as u64) < room && temporary.iter().all(|job| catalogue.is_small(job))
}

fn will_stay(server: &Server, catalogue: &Catalogue, id: TraceId) -> bool {
    let until_ms = server.control.time().earliest.unix_ms() + LEAST_STAY_MS;
    !catalogue.expired_snapshots(until_ms).contains(&id)
}

/// If that fails, the snapshot is taken back.
async fn fill(server: &Arc<Server>, snapshot: &Trace) -> Result<(), ApiError> {
    let sealed = collect::seal(server, Caller::admin(), snapshot, SealRequest::default()).await;
    let Err(error) = sealed else { return Ok(()) };
    take_back(server, snapshot).await;
    match server.control.catalogue().traces.get(&snapshot.id) {
        Some(snapshot) if !snapshot.is_unfilled() => Ok(()),
        None if error.kind == ErrorKind::NotFound => {
            Err(ApiError::unavailable("another try has just taken the snapshot back"))
        }
        _ => Err(error),
    }
}

/// The catalogue refuses if another server has filled it meanwhile.
async fn take_back(server: &Server, snapshot: &Trace) -> bool {
    let (by, trace, maker) = (Caller::admin(), snapshot.id, Maker::of(&snapshot.name));
    server.control.propose(Command::DiscardTrace { by, trace, maker }).await.is_ok()
}

/// Takes back a snapshot that a call has left unfilled long ago, and says whether it did.
pub(crate) async fn drop_if_abandoned(server: &Server, trace: &Trace) -> bool {
    trace.is_unfilled()
        && trace.created_unix_ms + FILLED_WITHIN_MS < server.control.time().earliest.unix_ms()
        && take_back(server, trace).await
}

/// The newest snapshot of a trace that answers questions.
pub fn latest_ready(catalogue: &Catalogue, source: TraceId) -> Option<&Arc<Trace>> {
    catalogue.snapshots_of(source).rfind(|snapshot| catalogue.answers(snapshot))
}

async fn keep_expiring(server: Arc<Server>) {
    server.ready().await;
    loop {
        let now = server.control.time();
        if server.leads()
            && now.is_witnessed
            && !server.control.catalogue().expired_snapshots(now.earliest.unix_ms()).is_empty()
            && let Err(error) = server.control.propose(Command::ExpireSnapshots).await
        {
            tracing::debug!(%error, "temporary snapshots could not be removed yet");
        }
        tokio::time::sleep(EXPIRY_PERIOD).await;
    }
}

#[test]
fn only_a_few_temporary_snapshots_are_begun_at_once_and_an_abandoned_one_makes_room() {
    use ripplecast_control::Change;

    let mut catalogue = Catalogue::default();
    for job in 0..AT_ONCE[0] {
        assert!(has_room(&catalogue, 0));
        let (by, name, header) = (Caller::admin(), format!("job{job}"), Default::default());
        let command = Command::CreateTrace { by: by.clone(), name, header };
        let source = catalogue.apply(&Change { unix_ms: 0, command }).unwrap().trace();
        let order = SnapshotOrder { source, name: None, temporary: true, key: None };
        catalogue
            .apply(&Change { unix_ms: 0, command: Command::BeginSnapshot { by, order } })
            .unwrap();
    }
    assert!(!has_room(&catalogue, 0) && has_room(&catalogue, FILLED_WITHIN_MS));
}
