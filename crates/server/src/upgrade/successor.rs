//! Gives an earlier release's run its detail back, where this release arrives at the same timeline.
//!
//! Detail is always simulated again, and only the present model and graph can be. So the first
//! question that needs it has the scenario run once more. That run is the earlier one's *successor*,
//! and answers for it if their digests show that their timelines are equal.

use std::sync::Arc;

use ripplecast_api::{ApiError, Finding, RunId, RunRequest, RunState, Scenario};
use ripplecast_control::{Caller, Catalogue, JobId, Run};
use ripplecast_sim::{Digest, NoiseClock, Variants};

use super::{LONGEST_WAIT, scenario};
use crate::run::{self, Gives, Spec};
use crate::{Server, build};

const SHORT_WAIT: std::time::Duration = std::time::Duration::from_secs(10);

/// Of the first variant, which is the one that has detail.
fn timeline(scenario: &Scenario) -> Option<Scenario> {
    scenario.first_variant().ok()
}

/// What a successor may have to simulate, in the order to try. Nothing if the run needs none.
///
/// Up to 0.6.0, most random noise lay on one clock without being asked to.
fn wanted(catalogue: &Catalogue, run: &Run) -> Vec<Scenario> {
    let is_former = run.state == RunState::Published && run::is_former(catalogue, run);
    let own = is_former.then(|| timeline(&scenario::of_published(run).ok()?)).flatten();
    let on_one_clock = (own.clone())
        .filter(|it| !it.jitter.is_empty() && it.noise_clock != Some(NoiseClock::Exact))
        .map(|it| Scenario { noise_clock: Some(NoiseClock::Exact), ..it });
    own.into_iter().chain(on_one_clock).collect()
}

fn successor(catalogue: &Catalogue, run: &Run, wanted: &Scenario) -> Option<Arc<Run>> {
    catalogue.runs.get_all(&catalogue.runs.of_trace(run.trace)).into_iter().find(|it| {
        it.state == RunState::Published
            && !run::is_former(catalogue, it)
            && Spec::of(it).is_ok_and(|spec| timeline(&spec.scenario).as_ref() == Some(wanted))
    })
}

/// How the build of a run's graph moved the recorded times.
fn repairs(catalogue: &Catalogue, run: &Run) -> Option<Vec<Finding>> {
    let summary = build::summary_of(catalogue.trace(run.trace).ok()?.graph_of(run).0)?;
    let moves = |it: &Finding| ["clock_repaired", "calls_shifted"].contains(&it.name.as_str());
    Some(summary.health.findings.into_iter().filter(moves).collect())
}

/// What a run and its recording have in common with those of the same times on any other graph.
/// That says nothing of the recorded times themselves, so there is none if any were repaired.
fn times(catalogue: &Catalogue, run: &Run) -> Option<impl PartialEq + use<>> {
    repairs(catalogue, run).filter(Vec::is_empty)?;
    let recorded = &*catalogue.runs.get(&catalogue.trace(run.trace).ok()?.graph_of(run).1?)?;
    let base = Digest::from_hex(&run::summary(recorded)?.digest)?;
    let of = |run: &Run| {
        let first = run::summary(run)?.variants.into_iter().next()?;
        Some((Digest::from_hex(&first.digest)?.beyond(base), first.total_ns, first.step_times))
    };
    Some([of(run)?, of(recorded)?])
}

/// A successor with the run's timeline.
///
/// A graph with more edges counts more of the same calls as waiting, and gives another digest. It never
/// stands in for totals that were stored.
fn stand_in(catalogue: &Catalogue, run: &Run) -> Option<Arc<Run>> {
    let digest = |run: &Run| run::summary(run).map(|summary| summary.digest);
    let stands_in = |it: &Arc<Run>| {
        digest(it) == digest(run) && repairs(catalogue, it) == repairs(catalogue, run)
            || !run::has_stored_totals(run)
                && times(catalogue, run).is_some_and(|own| Some(own) == times(catalogue, it))
    };
    wanted(catalogue, run).iter().filter_map(|it| successor(catalogue, run, it)).find(stands_in)
}

/// The run that answers questions about this one: a successor with its timeline, or else itself.
pub(crate) async fn answering_run(
    server: &Arc<Server>,
    catalogue: &Catalogue,
    id: RunId,
) -> Result<RunId, ApiError> {
    let Some(successor) = stand_in(catalogue, &*catalogue.run(id)?) else { return Ok(id) };
    // A digest has only lengths, and so can miss a rank that was moved as a whole.
    let (then, now) = tokio::try_join!(run::open(server, id), run::open(server, successor.id))?;
    let [then, now] = [&then, &now].map(|it| (it.graph.plan.origin, &it.graph.plan.rank_start));
    Ok(if then == now { successor.id } else { id })
}

/// Has a successor made if the run lacks one, and waits for it. If this release refuses the
/// scenario, or fails at it, the run is left with its summaries.
pub(crate) async fn make_successor(
    server: &Arc<Server>,
    by: &Caller,
    id: RunId,
) -> Result<(), ApiError> {
    let catalogue = server.control.catalogue();
    let run = &*catalogue.run(id)?;
    if !run::has_comparable_digest(run) {
        return Ok(());
    }
    let made = async {
        for mut scenario in wanted(&catalogue, run) {
            let now = server.control.catalogue();
            if stand_in(&now, run).is_some() || successor(&now, run, &scenario).is_some() {
                continue;
            }
            scenario.seed.take_if(|seed| *seed == 0);
            super::catalogue_for(server, by, &now.trace(run.trace)?.name).await?;
            let trace = server.control.catalogue().trace(run.trace)?.clone();
            let request = RunRequest { scenario, ..RunRequest::default() };
            let made = run::submit_for(server, by.clone(), &trace, request, Gives::Figures);
            let job = JobId::Run(made.await?);
            server.settled(|now| now.jobs.contains_key(&job).then_some(job)).await?;
        }
        Ok::<_, ApiError>(())
    };
    match tokio::time::timeout(LONGEST_WAIT, made).await {
        Ok(Err(error)) if error.is_transient() => Err(error),
        Ok(_) => Ok(()),
        Err(_) => Err(ApiError::unavailable(format!("{id} is being run again for this release"))
            .cure("`ripplecast runs` shows how far that is")),
    }
}

/// The same for a question that can do without, and so waits neither for long nor for a job that is set back.
pub(crate) async fn try_for_successor(server: &Arc<Server>, by: &Caller, id: RunId) {
    let catalogue = server.control.catalogue();
    let Some(run) = catalogue.run(id).ok().filter(|run| run::is_former(&catalogue, run)) else {
        return;
    };
    let is_set_back = server.control.until(|now| {
        now.jobs.values().any(|job| job.trace == run.trace && job.setback.is_some()).then_some(())
    });
    tokio::select! {
        biased;
        () = is_set_back => {}
        _ = tokio::time::timeout(SHORT_WAIT, make_successor(server, by, id)) => {}
    }
}
