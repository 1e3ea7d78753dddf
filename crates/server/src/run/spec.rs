//! What a run was asked to do, as the catalogue keeps it, and how it gets there.

use std::sync::Arc;

use ripplecast_api::{ApiError, RunId, RunRequest, RunState};
use ripplecast_control::{Caller, Command, Needs, Run, Submission, Trace};
use ripplecast_sim::{Calibration, Costs, MODEL_VERSION, Model, Protocol, Scenario};
use ripplecast_tile::GraphPlan;
use serde::{Deserialize, Serialize};

use super::calibration::calibrate;
use super::failure;
use super::planner::{PACE_STEP, check_room, pass_variants, window_bytes};
use crate::{Server, build};

pub(super) const MAX_PARTITIONS: u32 = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spec {
    pub scenario: Scenario,
    pub partitions: Option<u32>,
    pub protocol: Option<ripplecast_api::Protocol>,
    /// Under model costs, with the version of the model that it was made for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) calibration: Option<(u32, Calibration)>,
    /// Whether the ends of each variant's range are simulated too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_range: bool,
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

    /// One model for each pass over the graph.
    pub(super) fn passes(&self, plan: &Arc<GraphPlan>) -> Result<Vec<Arc<Model>>, ApiError> {
        let variants = self.protocol().variants().min(pass_variants(plan));
        let passes = if self.has_range { Model::ranged_passes } else { Model::passes };
        let passes = passes(&self.plan(plan), &self.scenario, variants).map_err(failure)?;
        passes.iter().try_for_each(Model::check_noise).map_err(failure)?;
        Ok(passes.into_iter().map(Arc::new).collect())
    }

    /// `variants` has those of each pass.
    fn submission(&self, plan: &GraphPlan, variants: &[usize]) -> Result<Submission, ApiError> {
        let scenario = self.scenario.identity().map_err(failure)?;
        let how = (self.partitions, self.protocol(), self.has_range);
        let identity = format!("{MODEL_VERSION} {how:?} {scenario}");
        let events = plan.events().saturating_mul(variants.iter().sum::<usize>() as u64);
        let open_windows = variants.iter().max().map_or(1, |&most| most as u64);
        Ok(Submission {
            spec: serde_json::to_string(self).map_err(ApiError::internal)?,
            identity: blake3::hash(identity.as_bytes()).to_string(),
            key: None,
            fresh: false,
            // Summaries and checkpoints take far less than a byte for each eight events.
            needs: Needs {
                events,
                memory_bytes: open_windows * window_bytes(plan, self.goes_by_timestamp()),
                disk_bytes: plan.events() / 8,
            },
        })
    }
}

/// The run that gives a trace back as it was recorded.
pub fn as_recorded(plan: &GraphPlan) -> Submission {
    Spec::default().submission(plan, &[1]).expect("the empty scenario is valid")
}

/// What a run gives of a prediction that rests on fitted costs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gives {
    Figures,
    /// Its range too, which takes two more variants.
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
    scenario.check().map_err(failure)?;
    let graph = build::graph(server, trace.id).await?;
    let plan = graph.plan.clone();
    let has_range = gives == Gives::Range && Model::has_range(&plan, &scenario);
    let mut spec = Spec { scenario, partitions, protocol, calibration: None, has_range };
    let asked = spec.clone();
    if Calibration::matters(&plan, &spec.scenario) {
        spec.calibration = Some((MODEL_VERSION, calibrate(server, trace, &graph).await?));
    }
    let check = move || {
        let passes = spec.passes(&plan)?;
        let variants = Vec::from_iter(passes.iter().map(|pass| pass.variants()));
        let mut submission = spec.submission(&plan, &variants)?;
        // One that may follow a difference must not queue behind those that simulate every rank.
        let is_planned = spec.partitions.is_none() && spec.protocol.is_none();
        if is_planned && passes.iter().all(|pass| pass.is_local() && pass.is_worth_a_baseline()) {
            let selected = passes.iter().map(|pass| pass.selected_shards().count()).max();
            let each = submission.needs.events / plan.shards.len() as u64 / PACE_STEP;
            submission.needs.events = each * selected.unwrap_or(1) as u64;
        }
        Ok::<_, ApiError>(submission)
    };
    let submission = tokio::task::spawn_blocking(check).await.map_err(ApiError::internal)??;
    let submission = Submission { key, fresh, ..submission };
    let catalogue = server.control.catalogue();
    // The catalogue knows a repeat by its identity, which changes with the model's version.
    let is_repeated = |run: &&Arc<Run>| {
        let words = |spec: &Spec| (spec.scenario.clone(), spec.partitions, spec.protocol);
        submission.key.is_some()
            && (&run.submission.key, &run.owner, run.trace) == (&submission.key, &by.user, trace.id)
            && Spec::of(run).is_ok_and(|spec| words(&spec) == words(&asked))
    };
    if let Some(run) = catalogue.runs.values().find(is_repeated) {
        return Ok(run.id);
    }
    let stands_in = |run: &Arc<Run>| {
        let same = run.trace == trace.id && run.submission.identity == submission.identity;
        same && run.state == RunState::Published
    };
    if fresh || !catalogue.runs.values().any(stands_in) {
        server.check_has_peer(&catalogue)?;
        check_room(&catalogue, submission.needs.memory_bytes)?;
    }
    Ok(server.control.propose(Command::Submit { by, trace: trace.id, submission }).await?.run())
}
