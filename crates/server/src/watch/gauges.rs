//! The gauges of running jobs in `/metrics`. Each job's owner has its figures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::future::join_all;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use ripplecast_api::TraceId;
use ripplecast_api::watch::JobState;
use ripplecast_control::Caller;
use ripplecast_net::Request;
use serde::{Deserialize, Serialize};

use super::{crew, follow};
use crate::Server;

/// An owner waits so long for the first reports of a job that it has not followed yet.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const STATES: [(JobState, &str); 4] = [
    (JobState::Running, "running"),
    (JobState::Stuck, "stuck"),
    (JobState::Silent, "silent"),
    (JobState::Ended, "ended"),
];

/// `own` are those that this server follows, for a Prometheus that scrapes every server.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Jobs {
    #[default]
    All,
    Own,
    None,
}

#[derive(Serialize, Deserialize)]
struct Read(Vec<TraceId>);

#[derive(Serialize, Deserialize)]
struct Figures {
    trace: TraceId,
    state: JobState,
    /// The mean of the latest steps in seconds, the part of the judged ones that was lost, and the slowdown.
    steps: Option<[f64; 3]>,
}

impl Request for Read {
    const NAME: &'static str = "watch.gauges";
    type Reply = Vec<Figures>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, request: Read| async move { request.answer(&server).await });
}

impl Read {
    async fn answer(self, server: &Arc<Server>) -> Vec<Figures> {
        let read = async |trace| {
            let status = follow::glimpse(server, trace, FIRST_WAIT).await?;
            let lost = status.lost_ns.0 as f64 / status.judged_ns.0.max(1) as f64;
            let slowdown = status.pace.map_or(1., |pace| pace.slowdown);
            let steps = status.latest_steps().map(|it| it.0.mean_step_ns.0 as f64 / 1e9);
            let steps = steps.map(|seconds| [seconds, lost, slowdown]);
            Some(Figures { trace, state: status.state, steps })
        };
        join_all(self.0.into_iter().map(read)).await.into_iter().flatten().collect()
    }
}

pub(crate) async fn add(server: &Arc<Server>, by: &Caller, jobs: Jobs, registry: &mut Registry) {
    let (catalogue, mut owned) = (server.control.catalogue(), BTreeMap::<_, Vec<_>>::new());
    if jobs == Jobs::None || !server.control.is_ready() || server.stands_by() {
        return;
    }
    for job in catalogue.uploads_for(by).filter(|trace| trace.is_open()) {
        owned.entry(crew::owners(server, job)[0]).or_default().push(job.id);
    }
    owned.retain(|&owner, _| jobs == Jobs::All || owner == server.id);
    let read = async |(owner, traces)| match owner == server.id {
        true => Read(traces).answer(server).await,
        false => server.net.call(owner, &Read(traces), ANSWER_WITHIN).await.unwrap_or_default(),
    };
    let [states, step, lost, slowdown] =
        <[Family<Vec<(&str, String)>, Gauge<f64, AtomicU64>>; 4]>::default();
    for figures in join_all(owned.into_iter().map(read)).await.into_iter().flatten() {
        let trace = vec![("trace", catalogue.traces[&figures.trace].name.clone())];
        for (state, word) in STATES {
            let labels = [&trace[..], &[("state", word.into())]].concat();
            states.get_or_create(&labels).set(f64::from(state == figures.state));
        }
        for (gauge, value) in
            [&step, &lost, &slowdown].into_iter().zip(figures.steps.into_iter().flatten())
        {
            gauge.get_or_create(&trace).set(value);
        }
    }
    registry.register("job_state", "1 for the state that a running job is in", states);
    registry.register("job_step_seconds", "The mean length of its latest steps", step);
    registry.register("job_lost_ratio", "The part of its judged steps that was lost", lost);
    registry.register("job_slowdown_ratio", "Its latest pace over its quickest", slowdown);
}
