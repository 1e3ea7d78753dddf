//! Tells whether two runs of a trace have the same steps. Those that were found may change in a rebuild.

use std::sync::Arc;

use ripplecast_api::{ApiError, RunId};
use ripplecast_control::Catalogue;

use crate::Server;
use crate::run::{self, PublishedRun};

/// Refuses two published runs of one trace whose steps cannot be paired.
pub(crate) async fn check_same_steps(
    server: &Arc<Server>,
    catalogue: &Catalogue,
    ids: [RunId; 2],
) -> Result<(), ApiError> {
    let mut runs = [&*catalogue.run(ids[0])?, &*catalogue.run(ids[1])?];
    if runs[0].generation == runs[1].generation {
        return Ok(());
    }
    runs.sort_by_key(|run| run.generation);
    let trace = catalogue.trace(runs[0].trace)?;
    let [earlier, later] =
        runs.map(|run| run::open(server, trace.graph_of(run).1.unwrap_or(run.id)));
    let (earlier, later) = tokio::try_join!(earlier, later)?;
    let [then, now] = [&earlier, &later].map(|run| &run.graph.plan);
    let ends = |run: &PublishedRun| {
        Vec::from_iter(run.graph.plan.all_phases().map(|at| run.outline.phases[at.index()].end))
    };
    // Marked steps stay what they were, even if their clocks are repaired otherwise.
    let are_marked = !then.steps_are_found && !now.steps_are_found;
    if then.groups.iter().map(|it| &it.steps).eq(now.groups.iter().map(|it| &it.steps))
        && then.rank_group == now.rank_group
        && (are_marked || ends(&earlier) == ends(&later))
    {
        return Ok(());
    }
    let [earlier, later] = runs.map(|run| run.id);
    let again =
        [vec![trace.name.clone()], super::scenario::of_published(runs[0])?.words()].concat();
    Err(ApiError::conflict(format!(
        "the steps of {earlier} and {later} differ, since {} was built again between them",
        trace.name
    ))
    .cure(format!(
        "`ripplecast run {}` runs {earlier}'s scenario with the present steps",
        again.join(" ")
    )))
}
