//! What a run was asked to do, as the catalogue keeps it, and how it gets there.

use std::sync::Arc;

use ripplecast_api::{ApiError, ErrorKind, RunId, RunRequest, RunState, TraceId};
use ripplecast_control::{Caller, Command, MAX_VALUE_BYTES, Needs, Run, Submission, Trace};
use ripplecast_sim::reshape::{Handling, Plans};
use ripplecast_sim::{Calibration, Costs, MODEL_VERSION, Model, Protocol, Scenario, Variants};
use ripplecast_tile::{End, GraphPlan};
use serde::{Deserialize, Serialize};

use super::calibration::calibrate;
use super::planner::{PACE_STEP, check_room, pass_variants, window_bytes};
use super::{failure, known, tallies};
use crate::memory::{self, User};
use crate::reshaped::Graphs;
use crate::{Server, build};

pub(super) const MAX_PARTITIONS: u32 = 1024;
/// An event of a changed graph takes about as long as so many others, so its run queues with larger ones.
const CHANGED_WEIGHT: u64 = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spec {
    pub scenario: Scenario,
    pub partitions: Option<u32>,
    pub protocol: Option<ripplecast_api::Protocol>,
    /// Under model costs, with the version of the model that it was made for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) calibration: Option<(u32, Calibration)>,
    /// Whether it was asked for its [figures](Gives::Figures) alone, and its range would take more replays.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) omits_range: bool,
    /// The ends of each variant's range that are simulated too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) ends: Vec<End>,
    /// What the models of all its passes hold.
    #[serde(default)]
    pub(super) passes_bytes: u64,
    /// If it changes the graph, what an edit takes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) editing_bytes: Option<u64>,
}

impl Spec {
    pub fn of(run: &Run) -> Result<Self, ApiError> {
        Self::read(run.id, &run.submission.spec)
    }

    pub(super) fn read(run: RunId, text: &str) -> Result<Self, ApiError> {
        serde_json::from_str(text)
            .map_err(|error| ApiError::internal(format!("{run}'s scenario: {error}")))
    }

    pub(super) fn protocol(&self) -> Protocol {
        match self.protocol {
            Some(ripplecast_api::Protocol::Ordered) => Protocol::Ordered,
            Some(ripplecast_api::Protocol::Ahead) | None => Protocol::Ahead,
        }
    }

    fn goes_by_timestamp(&self) -> bool {
        self.protocol() == Protocol::Ordered || self.scenario.costs == Some(Costs::Model)
    }

    /// The graph's plan, with the costs that the run starts from.
    pub(super) fn plan(&self, plan: &Arc<GraphPlan>) -> Arc<GraphPlan> {
        self.calibration.map_or_else(|| plan.clone(), |(_, own)| own.applied_to(plan))
    }

    /// Those that its passes replay.
    pub(super) async fn graphs(
        &self,
        server: &Arc<Server>,
        trace: TraceId,
    ) -> Result<Graphs, ApiError> {
        Graphs::new(server, build::graph(server, trace).await?, &self.scenario, &self.ends).await
    }

    /// One model for each pass over the graph, as it is asked for.
    fn each_pass(
        &self,
        plans: &Plans,
    ) -> Result<impl Iterator<Item = Result<Model, ApiError>>, ApiError> {
        let variants = self.protocol().variants().min(pass_variants(&plans.recorded));
        let plans = Plans { recorded: self.plan(&plans.recorded), ..plans.clone() };
        let passes = Model::each_pass(plans, &self.scenario, variants, &self.ends);
        let checked = |pass: Model| pass.check_noise().map(|()| pass);
        Ok(passes.map_err(failure)?.map(move |pass| pass.and_then(checked).map_err(failure)))
    }

    /// All of them, which take [`Self::passes_bytes`].
    pub(super) fn passes(&self, plans: &Plans) -> Result<Vec<Arc<Model>>, ApiError> {
        self.each_pass(plans)?.map(|pass| pass.map(Arc::new)).collect()
    }

    /// What the run's leader holds beside its tasks.
    pub(super) fn leader_bytes(&self, plan: &GraphPlan) -> u64 {
        let variants = self.scenario.variant_count() * (1 + self.ends.len());
        self.passes_bytes + tallies::leader_bytes(plan, variants)
    }

    /// What a server needs to simulate a pass of so many variants by itself.
    pub(super) fn worker_bytes(&self, plan: &GraphPlan, variants: usize) -> u64 {
        self.passes_bytes
            + self.editing_bytes.unwrap_or(0)
            + variants as u64 * window_bytes(plan, self.goes_by_timestamp())
    }

    /// Refuses one that the catalogue would not take, before it is read.
    fn text_bytes(&self) -> Result<usize, ApiError> {
        let bytes = serde_json::to_vec(self).map_err(ApiError::internal)?.len();
        let cause =
            || format!("the scenario has {bytes} bytes, and the limit is {MAX_VALUE_BYTES}");
        let refusal =
            || ApiError::new(ErrorKind::TooLarge, cause()).cure("use ranges, or fewer detours");
        (bytes <= MAX_VALUE_BYTES).then_some(bytes).ok_or_else(refusal)
    }

    /// Whether it asks for the same timelines and rows as a `stored` one, in the same way.
    fn says_the_same(mut self, stored: &Self) -> bool {
        // Each release finds the origins of removed stalls for itself. Release 0.5 kept only those, among the changes.
        let origins =
            std::mem::replace(&mut self.scenario.origins, stored.scenario.origins.clone());
        if let Some(origins) = origins.filter(|_| stored.scenario.origins.is_none()) {
            self.scenario.remove_stall.clear();
            self.scenario = self.scenario.and(&origins.scenario());
        }
        let is_alike =
            || self.scenario.identity().is_ok_and(|it| stored.scenario.identity() == Ok(it));
        (self.partitions, self.protocol()) == (stored.partitions, stored.protocol())
            && (self.scenario == stored.scenario || is_alike())
    }

    /// What tells its run from all others of a trace, given the scenario's own.
    pub(super) fn identity(&self, identity: &str) -> Result<String, ApiError> {
        let is_ordered = self.protocol() == Protocol::Ordered;
        let all = (MODEL_VERSION, self.partitions, is_ordered, &self.ends, identity);
        Ok(blake3::hash(&postcard::to_stdvec(&all).map_err(ApiError::internal)?).to_string())
    }

    /// `identity` is the scenario's, and `variants` has those of each pass.
    fn submission(
        &self,
        plan: &GraphPlan,
        identity: &str,
        variants: &[usize],
    ) -> Result<Submission, ApiError> {
        let weight = if self.editing_bytes.is_some() { CHANGED_WEIGHT } else { 1 };
        let events = plan.events().saturating_mul(weight * variants.iter().sum::<usize>() as u64);
        let widest = variants.iter().copied().fold(1, usize::max);
        Ok(Submission {
            spec: serde_json::to_string(self).map_err(ApiError::internal)?,
            identity: self.identity(identity)?,
            key: None,
            fresh: false,
            // Summaries and checkpoints take far less than a byte for each eight events.
            needs: Needs {
                events,
                memory_bytes: self.leader_bytes(plan) + self.worker_bytes(plan, widest),
                disk_bytes: plan.events() / 8,
            },
        })
    }

    /// Applies it to a graph, one pass at a time, and says what it needs.
    fn measured(mut self, plans: &Plans, identity: &str) -> Result<Submission, ApiError> {
        let plan = &plans.recorded;
        let ends = Model::ends(plans.clone(), &self.scenario).map_err(failure)?;
        // Only its ends tell it from the run that has a range, for which it would otherwise stand in.
        self.omits_range &= !ends.is_empty();
        self.ends = if self.omits_range { Vec::new() } else { ends };
        // One that may follow a difference must not queue behind those that simulate every rank.
        let mut is_difference = self.partitions.is_none() && self.protocol.is_none();
        let (mut variants, mut bytes, mut selected) = (Vec::new(), 0, 1);
        for pass in self.each_pass(plans)? {
            let pass = pass?;
            variants.push(pass.variants());
            bytes += pass.size_bytes();
            is_difference = is_difference && pass.is_local() && pass.is_worth_a_baseline();
            selected = pass.selected_shards().count().max(selected);
        }
        self.passes_bytes = bytes;
        self.editing_bytes = (!plans.reshaped.is_empty()).then(|| Handling::Edit.most_bytes(plan));
        let mut submission = self.submission(plan, identity, &variants)?;
        if is_difference {
            let each = submission.needs.events / plan.shards.len() as u64 / PACE_STEP;
            submission.needs.events = each * selected as u64;
        }
        Ok(submission)
    }
}

/// The run that gives a trace back as it was recorded.
pub fn as_recorded(plan: &GraphPlan) -> Submission {
    let identity = Scenario::default().identity().expect("the empty scenario is valid");
    Spec::default().submission(plan, &identity, &[1]).expect("it has a text")
}

/// What a run gives of a prediction that rests on fitted costs or on open edges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gives {
    Figures,
    /// Its range too, which takes up to two more replays.
    Range,
}

/// Checks a request against its trace and queues it, unless an identical run can stand in.
pub async fn submit(
    server: &Arc<Server>,
    by: Caller,
    trace: &Trace,
    request: RunRequest,
) -> Result<RunId, ApiError> {
    submit_for(server, by, trace, request, Gives::Range).await
}

pub async fn submit_for(
    server: &Arc<Server>,
    by: Caller,
    trace: &Trace,
    request: RunRequest,
    gives: Gives,
) -> Result<RunId, ApiError> {
    by.may_read()?;
    let RunRequest { scenario, partitions, protocol, fresh, key, .. } = request;
    if partitions.is_some_and(|count| !(1..=MAX_PARTITIONS).contains(&count)) {
        return Err(ApiError::invalid(format!("a run has 1 to {MAX_PARTITIONS} partitions"))
            .cure("leave the number out to let the planner choose"));
    }
    let scenario = crate::topology::noted(&server.control.catalogue(), trace.id, scenario);
    let spec = Spec { scenario, partitions, protocol, ..Spec::default() };
    // The catalogue knows a repeat by its identity, which changes with the model's version.
    let keyed = key.as_ref().and_then(|key| server.control.catalogue().run_of_key(&by.user, key));
    if let Some(run) = keyed.filter(|run| run.trace == trace.id) {
        let (asked, earlier) = (spec.clone(), Spec::of(&run)?);
        let bytes = Scenario::reading_bytes(spec.text_bytes()?.max(run.submission.spec.len()));
        if within(server, bytes, move || asked.says_the_same(&earlier)).await? {
            return Ok(run.id);
        }
    }
    let identity = identity_of(server, trace.id, &spec).await?;
    let known = known::published(&server.control.catalogue(), trace.id, (&spec, &identity), gives)?;
    let submission = match known.filter(|_| !fresh) {
        Some(run) => run.submission.clone(),
        None => submission_for(server, trace, (spec, identity), gives).await?,
    };
    let submission = Submission { key, fresh, ..submission };
    let catalogue = server.control.catalogue();
    let stands_in = |run: Arc<Run>| run.state == RunState::Published;
    if fresh || !catalogue.runs.with_identity(trace.id, &submission.identity).any(stands_in) {
        server.check_may_store_more()?;
        server.check_has_peer(&catalogue)?;
        check_room(&catalogue, submission.needs.memory_bytes)?;
    }
    Ok(server.control.propose(Command::Submit { by, trace: trace.id, submission }).await?.run())
}

/// The run that [`submit`] would give for a scenario alone, if that is published.
pub(crate) async fn published(
    server: &Arc<Server>,
    trace: TraceId,
    scenario: &Scenario,
) -> Result<Option<RunId>, ApiError> {
    let scenario = crate::topology::noted(&server.control.catalogue(), trace, scenario.clone());
    let spec = Spec { scenario, ..Spec::default() };
    let identity = identity_of(server, trace, &spec).await?;
    let run =
        known::published(&server.control.catalogue(), trace, (&spec, &identity), Gives::Range)?;
    Ok(run.map(|run| run.id))
}

/// That of a spec's scenario.
pub(super) async fn identity_of(
    server: &Arc<Server>,
    trace: TraceId,
    spec: &Spec,
) -> Result<String, ApiError> {
    let (bytes, scenario) = (Scenario::reading_bytes(spec.text_bytes()?), spec.scenario.clone());
    let identity = within(server, bytes, move || scenario.identity()).await?.map_err(failure)?;
    Ok(crate::topology::add_to_identity(
        &server.control.catalogue(),
        trace,
        &spec.scenario,
        identity,
    ))
}

/// Checks a spec against its trace, and completes it as this release would run it.
pub(super) async fn submission_for(
    server: &Arc<Server>,
    trace: &Trace,
    (mut spec, identity): (Spec, String),
    gives: Gives,
) -> Result<Submission, ApiError> {
    let reading_bytes = Scenario::reading_bytes(spec.text_bytes()?);
    let graph = build::graph(server, trace.id).await?;
    let (scenario, plan) = (spec.scenario.clone(), graph.plan.clone());
    spec.omits_range = gives == Gives::Figures;
    spec.calibration = None;
    if scenario.costs == Some(Costs::Model)
        && within(server, reading_bytes, move || Calibration::matters(&plan, &scenario)).await?
    {
        let calibration = calibrate(server, trace, &graph).await?;
        if let Some(misfit) = calibration.misfit().filter(|_| spec.scenario.loggp.is_empty()) {
            return Err(ApiError::invalid(format!("model costs do not fit this trace: {misfit}")).cure(
                "leave out --costs model and change the network with --network, or give costs of \
                 your own, such as --loggp L=2us,o=500ns,G=0.1ns",
            ));
        }
        spec.calibration = Some((MODEL_VERSION, calibration));
    }
    let bytes = reading_bytes + Model::selecting_bytes(&graph.plan, &spec.scenario);
    let ends = if spec.omits_range { &[][..] } else { &End::ALL };
    let plans = Graphs::new(server, graph, &spec.scenario, ends).await?.plans();
    within(server, bytes, move || spec.measured(&plans, &identity)).await?
}

/// Does work on a scenario once it has the memory for that, off the threads that move bytes.
async fn within<T: Send + 'static>(
    server: &Arc<Server>,
    bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    let held = memory::reserve(server, User::Other, bytes).await;
    let done = tokio::task::spawn_blocking(move || (work(), held).0);
    done.await.map_err(ApiError::internal)
}
