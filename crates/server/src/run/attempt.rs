//! One attempt at a run: starts its passes, saves what is finished, and joins it all into one result.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, RunState};
use ripplecast_control::{Attempt, Finished, JobId, Run};
use ripplecast_sim::Keeps;
use ripplecast_store::Owner;

use super::leader::{Leader, Shared};
use super::pass::Pass;
use super::planner::Shape;
use super::record::Stretch;
use super::results::Results;
use super::{Spec, resume};
use crate::{Server, build};

/// The queue starts no run before the as-recorded one has ended, but that may have failed.
fn check_published(recorded: &Run) -> Result<(), ApiError> {
    if recorded.state == RunState::Published {
        return Ok(());
    }
    let cause = recorded.error.as_ref().map_or("it has not ended", |error| &error.cause);
    let cause = format!("there is no as-recorded run to compare with: {cause}");
    Err(ApiError::conflict(cause).cure("import the trace again"))
}

pub(super) async fn lead(server: Arc<Server>, attempt: Attempt) -> Result<Finished, ApiError> {
    if server.control.catalogue().machines_up() < 2 {
        resume::until_saving_works(&server, &attempt).await;
    }
    let mut results = Results::new();
    let catalogue = server.control.catalogue();
    let JobId::Run(run) = attempt.job.id else { unreachable!("only runs are led here") };
    let run = catalogue.run(run)?;
    let (spec, graph) = (Spec::of(run)?, build::graph(&server, run.trace).await?);
    let passes = spec.passes(&graph.plan)?;
    // Later runs build on the as-recorded one, so its results last as long as the trace.
    let recorded = catalogue.trace(run.trace)?.recorded_run;
    if let Some(base) = recorded.filter(|&base| base != run.id) {
        check_published(catalogue.run(base)?)?;
    }
    let owner =
        if recorded == Some(run.id) { Owner::Trace(run.trace.0) } else { Owner::Run(run.id.0) };
    let base = recorded.and_then(|id| super::record::summary(catalogue.runs.get(&id)?));
    let is_recorded = recorded == Some(run.id);
    let recorded = resume::recorded(&server, recorded, &spec, &passes).await;
    let mut done = resume::saved(&server, &attempt).await?;
    if attempt.job.saved.is_empty() {
        done.extend(resume::untouched(&recorded, &passes));
    }
    results.load(&server, &done).await?;

    let events = |stretch: &Stretch| -> u64 {
        stretch.windows.clone().map(|at| graph.plan.windows[at as usize].events).sum()
    };
    let mut leader = Leader {
        server: &server,
        attempt: &attempt,
        run: run.id,
        spec: &spec,
        graph: &graph,
        owner,
        keeps: if is_recorded && passes[0].is_worth_a_baseline() {
            Keeps::Baseline
        } else {
            Keeps::Summaries
        },
        is_small: catalogue.is_small(&attempt.job),
        all_events: graph.plan.events() * passes.len() as u64,
        passes_at_once: 1,
        shared: Mutex::new(Shared {
            results,
            finished: done.clone(),
            tasks: 0,
            done_events: done.iter().map(events).sum(),
            speeds: Default::default(),
        }),
    };
    let shape = Shape::of(&passes[0], &spec, false);
    leader.passes_at_once = leader
        .planning(&passes[0], &shape, &leader.workers(&shape)?, |planner| planner.passes_at_once())?
        .min(passes.len());
    let has_baselines = !recorded.is_empty() && recorded.iter().all(|own| own.baseline.is_some());
    let simulate = |pass: u32| {
        let (leader, model, recorded) = (&leader, &passes[pass as usize], &recorded);
        let mut own = Vec::from_iter(done.iter().filter(|stretch| stretch.pass == pass).cloned());
        async move {
            if has_baselines && model.is_local() {
                own = Pass::new(leader, pass, (model, recorded), own)?.run().await?;
            }
            Pass::new(leader, pass, (model, &[]), own)?.run().await.map(drop)
        }
    };
    let simulating =
        stream::iter(0..passes.len() as u32).map(simulate).buffer_unordered(leader.passes_at_once);
    tokio::select! {
        outcome = simulating.try_collect::<()>() => outcome?,
        error = resume::keep_saving(&leader, done.len()) => return Err(error),
    }
    let results = leader.shared.into_inner().results;
    let result =
        results.publish(&server, owner, (&spec, base.as_ref()), (passes, &recorded)).await?;
    Ok(Finished { result, then: None })
}
