//! A server's side of a build: it runs the leader's tasks, or passes them on within its team.
//!
//! What all tasks of a stage share is fetched once, from whoever sent the first. Surveys stay where
//! they were made until they are collected, and are merged on their way back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Fence;
use ripplecast_graph::{BuildError, Partners, Recipe, Survey, SurveySpec};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_schedule::Limits;
use ripplecast_tile::{LinkCosts, compress_lightly, decompress_lightly};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::gather::{self, Sliced};
use super::peers::{self, PATIENT};
use super::ranks::{self, abandoned};
use super::recall::{self, Kind, StageKey};
use super::slices::{self, Basis};
use super::stretches::{self, Matched, Parked, Windows};
use super::usage::Meter;
use super::{blocking, build_error, decode, encode, remember, teams};
use crate::Server;

/// Surveys that take longer than this to collect may be made again elsewhere.
const LEAST_COLLECTION: Duration = Duration::from_secs(1);
const REPLY_HEAD_START: Duration = Duration::from_millis(300);

/// Stages count up within an attempt, and a server keeps only the latest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct StageId {
    pub fence: Fence,
    pub number: u32,
    pub key: StageKey,
}

/// What all tasks of a stage share.
#[derive(Serialize, Deserialize)]
pub(super) enum Inputs {
    Survey { trace: TraceId, spec: Arc<SurveySpec> },
    Slice { basis: Basis, recipe: Arc<Recipe> },
    Match { sliced: Sliced, network: Arc<LinkCosts> },
}

impl Inputs {
    /// What a server does once, before its first task of the stage.
    fn prepare(&self, server: &Arc<Server>) -> Meter {
        let doing = match self {
            Self::Survey { .. } => "a survey",
            Self::Slice { recipe, .. } => {
                if gather::goes_direct(server, recipe) {
                    server.spawn(gather::connect_ahead(server.clone(), None));
                }
                "slicing"
            }
            Self::Match { .. } => "matching",
        };
        Meter::start(&server.net, doing)
    }
}

#[derive(Default)]
struct Stage {
    meter: OnceLock<Meter>,
    inputs: OnceCell<Arc<Inputs>>,
    encoded: OnceCell<Payload>,
    /// By task.
    surveys: Mutex<BTreeMap<u32, Survey>>,
    surveyed_events: AtomicU64,
    freed_bins: Mutex<BTreeSet<u32>>,
    parked: Arc<Parked>,
}

#[derive(Default)]
struct Stages(Mutex<BTreeMap<Fence, (u32, Arc<Stage>)>>);

fn stage(
    server: &Arc<Server>,
    StageId { fence, number, .. }: StageId,
) -> Result<Arc<Stage>, BuildError> {
    let stages = server.state::<Stages>();
    let mut all = stages.0.lock();
    let latest = all.entry(fence).or_insert_with(|| {
        let (control, stages) = (server.control.clone(), stages.clone());
        server.spawn(async move {
            control.superseded(fence).await;
            stages.0.lock().remove(&fence);
        });
        (number, Arc::default())
    });
    if latest.0 < number {
        *latest = (number, Arc::default());
    }
    (latest.0 == number).then(|| latest.1.clone()).ok_or_else(abandoned)
}

/// Begins a stage on its leader.
pub(super) fn begin(server: &Arc<Server>, id: StageId, inputs: Inputs) -> Result<(), BuildError> {
    stage(server, id)?.inputs.set(Arc::new(inputs)).map_err(|_| abandoned())
}

#[derive(Serialize, Deserialize)]
pub(super) struct GetInputs(StageId);

impl Request for GetInputs {
    const NAME: &'static str = "build.inputs";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Payload, BuildError>;
}

pub(super) async fn share(
    server: Arc<Server>,
    GetInputs(id): GetInputs,
) -> Result<Payload, BuildError> {
    let stage = stage(&server, id)?;
    let inputs = stage.inputs.get().ok_or_else(abandoned)?.clone();
    // They have lists by rank, and the leader sends them to every team.
    let compressed = move || {
        let mut frame = Vec::new();
        compress_lightly(&encode(&inputs), &mut frame);
        Payload(frame.into())
    };
    Ok(stage.encoded.get_or_init(|| blocking(compressed)).await.clone())
}

async fn fetch(
    server: &Server,
    from: ServerId,
    id: StageId,
    stage: &Stage,
) -> Result<Arc<Inputs>, BuildError> {
    let _meter = Meter::start(&server.net, "fetching a stage's inputs");
    let encoded = peers::call(server, from, &GetInputs(id), PATIENT).await?;
    stage.encoded.set(encoded.clone()).ok();
    let read = move || decode(&decompress_lightly(&mut &*encoded.0).map_err(ApiError::internal)?);
    let inputs: Arc<Inputs> = blocking(read).await.map_err(build_error)?;
    if let Inputs::Slice { basis, recipe } = &*inputs {
        remember(server, basis.recipe, recipe.clone());
    }
    Ok(inputs)
}

#[derive(Serialize, Deserialize)]
pub(super) enum Work {
    Groups(Vec<u32>),
    Windows(Windows),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Done {
    Surveyed,
    Sliced(Partners),
    Matched(Matched),
}

#[derive(Serialize, Deserialize)]
pub(super) struct RunTask {
    pub stage: StageId,
    pub number: u32,
    pub worker: ServerId,
    /// Of the [`Limits`] on the worker's silence.
    pub leniency: u32,
    pub work: Work,
}

impl Request for RunTask {
    const NAME: &'static str = "build.task";
    const CANCELLABLE: bool = true;
    type Reply = Result<Done, BuildError>;

    fn phase(&self) -> &'static str {
        match self.work {
            Work::Groups(_) => "build.ranks",
            Work::Windows(_) => "build.windows",
        }
    }
}

pub(super) async fn run(
    server: Arc<Server>,
    from: ServerId,
    task: RunTask,
) -> Result<Done, BuildError> {
    let (id, stage) = (task.stage, stage(&server, task.stage)?);
    let work = async {
        let inputs = stage.inputs.get_or_try_init(|| fetch(&server, from, id, &stage)).await?;
        if task.worker != server.id {
            return peers::call(&server, task.worker, &task, Limits { leniency: task.leniency })
                .await;
        }
        stage.meter.get_or_init(|| inputs.prepare(&server));
        let began = Instant::now();
        let done = match (&**inputs, task.work) {
            (Inputs::Survey { trace, spec }, Work::Groups(groups)) => {
                let survey = ranks::survey(&server, *trace, spec, groups).await?;
                let (own, key) = (server.clone(), (id.key, Kind::Survey, task.number));
                let survey =
                    blocking(move || (recall::keep(&own, id.fence, key, &survey), survey).1).await;
                stage.surveyed_events.fetch_add(survey.events(), Relaxed);
                stage.surveys.lock().insert(task.number, survey);
                Ok(Done::Surveyed)
            }
            (Inputs::Slice { basis, .. }, Work::Groups(groups)) => {
                slices::make(&server, *basis, groups).await.map(Done::Sliced)
            }
            (Inputs::Match { sliced, network }, Work::Windows(mut windows)) => {
                windows.spent_bins.retain(|&bin| stage.freed_bins.lock().insert(bin));
                slices::free(&server, sliced.basis, std::mem::take(&mut windows.spent_bins));
                let inputs = (sliced, LinkCosts::clone(network));
                stretches::run(&server, &stage.parked, inputs, windows).await.map(Done::Matched)
            }
            _ => Err(BuildError::Failed("a task of the build does not suit its stage".into())),
        };
        let took_ms = began.elapsed().as_millis() as u64;
        tracing::debug!(stage = id.number, task = task.number, took_ms, "a task has ended");
        done.inspect(|done| {
            recall::keep(&server, id.fence, (id.key, Kind::Reply, task.number), done)
        })
    };
    tokio::select! {
        done = work => done,
        () = server.control.superseded(id.fence) => Err(abandoned()),
    }
}

/// The tasks that each server has done.
pub(super) type Shares = BTreeMap<ServerId, Vec<u32>>;

/// The merged surveys of some tasks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Collected {
    pub tasks: Vec<u32>,
    pub survey: Survey,
}

impl Collected {
    pub fn merge(&mut self, other: Self) {
        self.tasks.extend(other.tasks);
        self.survey.merge(other.survey);
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Collect {
    pub stage: StageId,
    pub shares: Shares,
    /// Whether all the stage's tasks are done.
    pub is_last: bool,
}

impl Request for Collect {
    const NAME: &'static str = "build.collect";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Collected, BuildError>;
}

/// Takes the surveys from their servers. Those of a server that fails or is late are left out.
pub(super) async fn collect(
    server: Arc<Server>,
    Collect { stage, shares, is_last }: Collect,
) -> Result<Collected, BuildError> {
    let _meter = Meter::start(&server.net, "collecting surveys");
    let (servers, mut all) = (Vec::from_iter(shares.keys().copied()), Collected::default());
    let here = || take_surveys(&server, stage, shares[&server.id].clone(), is_last);
    let onward = |team: &[ServerId]| {
        let shares = team.iter().map(|id| (*id, shares[id].clone())).collect();
        Collect { stage, shares, is_last }
    };
    teams::ask_all(&server, (&servers, LEAST_COLLECTION), (here, onward), |it| all.merge(it)).await;
    Ok(all)
}

async fn take_surveys(
    server: &Arc<Server>,
    id: StageId,
    tasks: Vec<u32>,
    is_last: bool,
) -> Result<Collected, BuildError> {
    let (stage, own) = (stage(server, id)?, server.clone());
    let inputs = stage.inputs.get().map(Arc::as_ref);
    let is_whole = matches!(inputs, Some(Inputs::Survey { spec, .. }) if spec.resumes().is_none());
    let events = stage.surveyed_events.load(Relaxed);
    let merged = move || {
        let mut all = Collected::default();
        for task in tasks {
            let earlier = || recall::kept(&own, id.fence.job, (id.key, Kind::Survey, task));
            let here = stage.surveys.lock().remove(&task);
            if let Some(survey) = here.or_else(earlier) {
                all.merge(Collected { tasks: vec![task], survey });
            }
        }
        all
    };
    let all = blocking(merged).await;
    // The server is idle from now until the leader has made its plan.
    if is_last && is_whole && gather::is_worth_connecting(server, events) {
        let connect = gather::connect_ahead(server.clone(), Some(id.fence.job));
        server.spawn(tokio::time::sleep(REPLY_HEAD_START).then(|()| connect));
    }
    Ok(all)
}
