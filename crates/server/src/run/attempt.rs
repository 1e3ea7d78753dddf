//! One attempt at a run: starts its passes, saves what is finished, and joins it all into one result.

use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, RunState};
use ripplecast_control::{Attempt, Finished, JobId, Run};
use ripplecast_sim::{Keeps, MODEL_VERSION};
use ripplecast_store::Owner;

use super::leader::{Leader, Role, Shared};
use super::messages::Terms;
use super::planner::{Shape, check_room};
use super::results::Results;
use super::work::Work;
use super::{Spec, earlier, resume, starts};
use crate::Server;
use crate::memory::{self, Reservation, User, room_bytes};

/// A spec up to this size goes with every task.
const BRIEF_BYTES: usize = 2048;

/// The queue starts no run before the as-recorded one has ended, but that may have failed.
fn check_published(recorded: &Run) -> Result<(), ApiError> {
    if recorded.state == RunState::Published {
        return Ok(());
    }
    let cause = recorded.error.as_ref().map_or("it has not ended", |error| &error.cause);
    let cause = format!("there is no as-recorded run to compare with: {cause}");
    Err(ApiError::conflict(cause).cure("import the trace again"))
}

/// A leader without the room leaves the run to the next.
async fn reserve(server: &Arc<Server>, bytes: u64) -> Result<Reservation, ApiError> {
    if bytes > room_bytes(server.config.memory_bytes) {
        check_room(&server.control.catalogue(), bytes)?;
        return Err(ApiError::unavailable("waiting for a server that has enough memory"));
    }
    Ok(memory::reserve(server, User::Leader, bytes).await)
}

pub(super) async fn lead(server: Arc<Server>, attempt: Attempt) -> Result<Finished, ApiError> {
    if server.control.catalogue().domains_up() < 2 {
        resume::until_saving_works(&server, &attempt).await;
    }
    let since = Instant::now();
    let catalogue = server.control.catalogue();
    let JobId::Run(run) = attempt.job.id else { unreachable!("only runs are led here") };
    let run = &*catalogue.run(run)?;
    let spec = Spec::of(run)?;
    let graphs = spec.graphs(&server, run.trace).await?;
    let graph = graphs.recorded.clone();
    let _held = reserve(&server, spec.leader_bytes(&graph.plan)).await?;
    let (plans, own) = (graphs.plans(), spec.clone());
    let passes = tokio::task::spawn_blocking(move || own.passes(&plans));
    let passes = passes.await.map_err(ApiError::internal)??;
    // Later runs build on the as-recorded one, so its results last as long as the trace.
    let recorded = catalogue.trace(run.trace)?.recorded_run;
    if let Some(base) = recorded.filter(|&base| base != run.id) {
        check_published(&*catalogue.run(base)?)?;
    }
    let owner = if recorded == Some(run.id) {
        Owner::Trace(run.trace.0)
    } else {
        catalogue.run_owner(run.id)
    };
    let base = recorded.and_then(|id| super::record::summary(&*catalogue.runs.get(&id)?));
    let is_recorded = recorded == Some(run.id);
    if let Some(recorded) = recorded {
        crate::query::make_tables_for_mends(&server, recorded, owner, &passes).await;
    }
    let recorded = resume::recorded(&server, recorded, &spec, &passes).await;
    let mut done = resume::saved(&server, &attempt).await?;
    if let Some(recorded) = recorded.as_ref().filter(|_| done.is_empty()) {
        done = resume::untouched(&server, recorded, &passes).await?;
    }
    if is_recorded && done.is_empty() {
        done = earlier::stretches(&server, &graph, &passes[0]).await.unwrap_or_default();
    }
    done.extend(resume::skipped(&passes, owner));
    let is_worth_a_baseline = is_recorded && passes[0].is_worth_a_baseline();
    let (text, generation) = (&run.submission.spec, catalogue.trace(run.trace)?.generation());
    // Servers that joined since the build have no detail.
    let wider = match passes.iter().any(|model| model.reads_much_detail()) {
        true => None,
        false => graph.wider_placement(&server).await,
    };
    let mut leader = Leader {
        server: &server,
        role: Role::Run(&attempt, graph.plan.events() * passes.len() as u64),
        terms: Terms {
            run: run.id,
            attempt: attempt.fence.attempt,
            version: catalogue.version,
            brief: (text.len() <= BRIEF_BYTES)
                .then(|| (run.trace, generation, text.as_str().into())),
            model_version: MODEL_VERSION,
            owner,
            keeps: if is_worth_a_baseline { Keeps::Baseline } else { Keeps::Summaries },
            is_small: catalogue.is_small(&attempt.job),
        },
        spec: &spec,
        graph: &graph,
        placement: wider.as_ref().unwrap_or(&graph.placement),
        passes_at_once: 1,
        shared: Mutex::default(),
    };
    let events = done.iter().map(|(stretch, _)| leader.events(stretch.windows.clone())).sum();
    let results = Results::known(done, events);
    let mut shared = Shared { results, ..Shared::default() };
    for trial in resume::saved_trials(&server, &attempt).await {
        shared.chains.entry(trial.stretch.pass).or_default().handle_trial(trial);
    }
    leader.shared = Mutex::new(shared);
    if is_recorded {
        earlier::simulate_shared(&mut leader, &attempt, &passes[0]).await?;
    }
    let done = Vec::from_iter(leader.shared.lock().results.stretches().cloned());
    let all = Work { windows: 0..graph.plan.windows.len() as u32, ..Work::default() };
    if passes.len() > 1 {
        let shape = Shape::of(&passes[0], &spec, &all, false);
        let at_once = |planner: &super::planner::Planner<'_>| planner.passes_at_once();
        let at_once = leader.planning(&passes[0], &shape, &leader.workers(&shape)?, at_once)?;
        leader.passes_at_once = at_once.min(passes.len());
    }
    let recorded = recorded.as_ref().map_or(&[][..], |recorded| &recorded.stretches);
    let has_baselines = recorded.iter().all(|own| own.baseline.is_some());
    let simulate = |pass: u32| {
        let model = &passes[pass as usize];
        let done = done.iter().filter(|stretch| stretch.pass == pass).cloned().collect();
        let recorded =
            if has_baselines && model.is_local() { recorded.to_vec() } else { Vec::new() };
        starts::simulate(&leader, model, Work { pass, done, recorded, ..all.clone() })
    };
    leader.report("simulating".into());
    let simulating =
        stream::iter(0..passes.len() as u32).map(simulate).buffer_unordered(leader.passes_at_once);
    tokio::select! {
        outcome = simulating.try_collect::<()>() => outcome?,
        error = resume::keep_saving(&leader, (&attempt, owner), done.len()) => return Err(error),
    }
    let results = leader.shared.into_inner().results;
    let result = results.publish(&server, (owner, since), (&spec, base.as_ref()), &passes).await?;
    Ok(Finished { result, then: None })
}
