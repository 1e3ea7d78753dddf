//! Records, when an admin asks, what this server spends its time on.
//!
//! The records of all servers show where a job's time goes: see `benches/activity.py`.

mod counters;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use parking_lot::Mutex;
use ripplecast_api::{Activity, ActivityRequest, ActivitySample, ApiError, CallActivity};
use ripplecast_net::{CallCounts, Net};
use utoipa_axum::routes;

use self::counters::{Counters, probe_ns};
use crate::Server;
use crate::auth::Auth;
use crate::http::{Answer, Routes};

/// A record that is forgotten ends here, with some tens of megabytes at most.
const MAX_SAMPLES: usize = 20_000;

/// Dropping it ends the sampling.
struct Record {
    began: Instant,
    stop: Sender<()>,
    sampler: JoinHandle<Vec<ActivitySample>>,
}

#[derive(Default)]
struct Current(Mutex<Option<Record>>);

pub(crate) fn routes() -> Routes {
    Routes::new().routes(routes!(begin, end))
}

/// Begins a record of this server's CPU time, bytes and calls, in place of any earlier one.
///
/// It holds 20,000 samples at most. The names of calls may change between releases.
#[utoipa::path(
    post, path = "/v1/server/activity", tag = "cluster",
    request_body = ActivityRequest,
    responses((status = OK, description = "The record, with no samples", body = Activity))
)]
async fn begin(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Json(ActivityRequest { every_ms }): Json<ActivityRequest>,
) -> Answer<Activity> {
    caller.may_administer()?;
    if !(1..=10_000).contains(&every_ms) {
        return Err(ApiError::invalid("every_ms must be from 1 to 10,000").into());
    }
    let (began, net, (stop, stopped)) = (Instant::now(), server.net.clone(), mpsc::channel());
    // On a thread of its own, since a busy server's tasks run late.
    let sampler = std::thread::Builder::new()
        .name("activity".into())
        .spawn(move || sample(&net, began, Duration::from_millis(every_ms), &stopped))
        .map_err(ApiError::unavailable)?;
    *server.state::<Current>().0.lock() = Some(Record { began, stop, sampler });
    Ok(Json(Activity { age_ns: began.elapsed().as_nanos() as u64, ..Activity::default() }))
}

/// Ends this server's record, and gives it once.
#[utoipa::path(
    delete, path = "/v1/server/activity", tag = "cluster",
    responses((status = OK, description = "The record", body = Activity))
)]
async fn end(State(server): State<Arc<Server>>, Auth(caller): Auth) -> Answer<Activity> {
    caller.may_administer()?;
    let record = server.state::<Current>().0.lock().take();
    let Some(Record { began, stop, sampler }) = record else {
        let error = ApiError::not_found("this server keeps no record of its activity");
        return Err(error.cure("begin one with POST /v1/server/activity").into());
    };
    drop(stop);
    let finish = move || {
        let samples = sampler.join().expect("sampling cannot fail");
        Activity { probe_ns: probe_ns(), age_ns: began.elapsed().as_nanos() as u64, samples }
    };
    Ok(Json(tokio::task::spawn_blocking(finish).await.map_err(ApiError::internal)?))
}

/// Takes a sample at once, one every `period`, and a last one when `stopped`.
fn sample(
    net: &Net,
    began: Instant,
    period: Duration,
    stopped: &Receiver<()>,
) -> Vec<ActivitySample> {
    let (counters, mut known) = (Counters::new(), BTreeMap::new());
    let mut take = || {
        let is_new =
            |&(name, counts): &(&'static str, _)| known.insert(name, counts) != Some(counts);
        let describe = |(name, CallCounts { answering, answered, asking, bytes }): (&str, _)| {
            (name.to_owned(), CallActivity { answering, answered, asking, bytes })
        };
        ActivitySample {
            at_ns: began.elapsed().as_nanos() as u64,
            sent_bytes: net.traffic().sent_bytes.load(Relaxed),
            calls: net.traffic().calls().into_iter().filter(is_new).map(describe).collect(),
            ..counters.read()
        }
    };
    let mut samples = vec![take()];
    while samples.len() < MAX_SAMPLES {
        let goes_on = stopped.recv_timeout(period) == Err(RecvTimeoutError::Timeout);
        samples.push(take());
        if !goes_on {
            break;
        }
    }
    samples
}
