//! Brings traces that an earlier release built up to date, by building them again from their chunks.
//!
//! A rebuild is an ordinary job, and removes nothing that is durable, so a kill costs only time.
//! A cluster works through its traces one at a time. Whatever needs a trace starts on it at once,
//! and that is all that an embedded server does, since it lives no longer than a command.
//!
//! No new rule can strand a trace. The build only warns of what it would refuse in a new one. If it
//! fails all the same, the trace's name stands for its last as-recorded run, and every later
//! release tries again.

pub(crate) mod layouts;
pub(crate) mod scenario;
#[cfg(all(test, debug_assertions))]
mod shapes;
mod steps;
mod successor;

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, ErrorKind, RunId, RunState, TraceState};
use ripplecast_control::{Caller, Catalogue, Command, JobId, Trace};
use ripplecast_graph::{Accepted, Input};
use ripplecast_schedule::Backoff;
use ripplecast_trace::DecodeError;

pub(crate) use self::steps::check_same_steps;
pub(crate) use self::successor::{answering_run, make_successor, try_for_successor};
use crate::{Server, build, collect, run};

/// Shorter than a client's timeout for a silent connection.
const LONGEST_WAIT: Duration = Duration::from_secs(240);
/// The graphs of release 0.5, which was the first to build long traces forward.
const FORWARD_VERSION: u8 = 5;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// So that looking through a large catalogue takes a small part of one core.
const PAUSE_PER_TRACE: Duration = Duration::from_micros(50);
const ROOM_RETRIES: Backoff = Backoff::from_millis(5_000, 600_000);
const REFUSED_HERE: &str =
    concat!("release ", env!("CARGO_PKG_VERSION"), " cannot build what an earlier one accepted");

pub(crate) fn register(server: &Arc<Server>) {
    let own = server.clone();
    server.spawn(async move {
        own.at_work().await;
        let catalogue = own.control.catalogue();
        for trace in catalogue.traces.values().filter(|trace| build::is_outdated(trace)) {
            build::forget_tiles(&own, trace.id).await;
        }
        if !own.config.embedded {
            // An empty cluster may yet be given an earlier release's backup.
            own.control
                .until(|all| (!all.is_restoring() && !all.traces.is_empty()).then_some(()))
                .await;
            rebuild_all(&own).await;
        }
    });
}

/// Tells a build what earlier releases made of the trace's events.
pub(crate) fn as_built_before(catalogue: &Catalogue, trace: &Trace, input: Input) -> Input {
    let is_old = |it: &Trace| {
        let mut graphs = it.former.iter().map(|former| &former.graph).chain([&it.graph]);
        graphs.any(|graph| graph.first().is_some_and(|&version| version < FORWARD_VERSION))
    };
    let is_of_old_release = catalogue.traces.family(trace.chunks_of).any(|it| is_old(it));
    Input { accepted: accepted(catalogue, trace), is_of_old_release, ..input }
}

fn accepted(catalogue: &Catalogue, trace: &Trace) -> Accepted {
    let is_earlier = |it: &Trace| it.generation() > 0 || build::is_outdated(it);
    if trace.generation() > 0 {
        Accepted::Whole
    } else if catalogue.traces.family(trace.chunks_of).any(|it| is_earlier(it)) {
        Accepted::Events
    } else {
        Accepted::Nothing
    }
}

/// Signs the refusal of a rebuild, so that this release does not try again and later ones do.
pub(crate) fn word_failure(error: ApiError, accepted: Accepted) -> ApiError {
    if error.kind != ErrorKind::Invalid || accepted != Accepted::Whole {
        return error;
    }
    ApiError::invalid(format!("{REFUSED_HERE}: {}", error.cause))
        .cure("its events and its runs' summaries are kept; please report this as a bug")
}

/// Why its build failed. Unless it lacked room, nothing but `rebuild` repeats one that an upgrade began.
pub(crate) fn failure(trace: &Trace) -> Option<ApiError> {
    let error = trace.error.clone()?;
    if trace.generation() == 0 || error.kind == ErrorKind::Invalid {
        return Some(error);
    }
    let first = error.cure.as_deref().unwrap_or("mend that");
    let cure = format!("{first}; then `ripplecast rebuild {}` builds it again", trace.name);
    Some(error.cure(cure))
}

/// Whether an earlier release could not read its chunks, or refused it though another had built it.
pub(crate) fn is_stranded(trace: &Trace) -> bool {
    let is_earlier = |error: &ApiError| {
        error.kind == ErrorKind::Invalid && !error.cause.starts_with(REFUSED_HERE)
    };
    trace.error.as_ref().is_some_and(|error| {
        trace.generation() > 0 && is_earlier(error) || DecodeError::is_outgrown(&error.cause)
    })
}

/// The run that a trace's name stands for. If a rebuild has failed, that is the last one before it.
pub(crate) fn recorded_run(catalogue: &Catalogue, trace: &Trace) -> Option<RunId> {
    if trace.state != TraceState::Failed {
        return trace.recorded_run;
    }
    trace
        .former
        .iter()
        .filter_map(|former| former.recorded_run)
        .rfind(|&id| catalogue.runs.is_published(id))
}

/// Whether its graph, its as-recorded run or its refusal is of an earlier release.
pub(crate) fn is_outdated(catalogue: &Catalogue, trace: &Trace) -> bool {
    let recorded = trace.recorded_run.and_then(|run| catalogue.runs.head(run));
    trace.has_events() && build::is_outdated(trace)
        || is_stranded(trace)
        || recorded
            .is_some_and(|it| it.state == RunState::Published && run::is_outdated(&it.result_start))
}

/// The job that an upgrade of the trace is waiting for.
fn pending(catalogue: &Catalogue, trace: &Trace) -> Option<JobId> {
    catalogue.pending_job(trace).filter(|_| trace.generation() > 0)
}

/// Rebuilds one trace at a time, and repeats those that found the disks full.
async fn rebuild_all(server: &Server) {
    let mut backoff = ROOM_RETRIES;
    loop {
        let idle = server.control.until(|catalogue| {
            let mut busy = catalogue.jobs.values().map(|job| &catalogue.traces[&job.trace]);
            busy.all(|trace| pending(catalogue, trace).is_none()).then(|| catalogue.clone())
        });
        let catalogue = idle.await;
        let is_left = |it: &&Arc<Trace>| is_outdated(&catalogue, it) || found_no_room(it);
        if catalogue.traces.values().rfind(is_left).is_none() {
            return;
        }
        // The others would only propose the same.
        let next = server.has_upkeep().then(|| own_room(server)).and_then(|(free, reserve)| {
            // Nobody waits for these, so they leave the room that repairs need.
            let may_fit = |it: &&Arc<Trace>| !is_hopeless(&catalogue, it, (free, 2 * reserve));
            let left = || catalogue.traces.values().filter(is_left).filter(may_fit);
            let untried = left().rfind(|it| !found_no_room(it));
            untried.or_else(|| left().min_by_key(|it| it.build_attempts)).cloned()
        });
        let pause = RETRY_PAUSE + PAUSE_PER_TRACE * catalogue.traces.len() as u32;
        drop(catalogue);
        let Some(trace) = next else {
            tokio::time::sleep(pause).await;
            continue;
        };
        if start(server, &trace).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        } else if found_no_room(&trace) {
            let ended = server.control.until(|all| match all.traces.get(&trace.id) {
                Some(trace) => pending(all, trace).is_none().then(|| found_no_room(trace)),
                None => Some(false),
            });
            match ended.await {
                true => tokio::time::sleep(backoff.next_pause()).await,
                false => backoff = ROOM_RETRIES,
            }
        }
    }
}

fn own_room(server: &Server) -> (u64, u64) {
    (server.store.usage().free_bytes, server.store.reserve_bytes())
}

fn found_no_room(trace: &Trace) -> bool {
    trace.state == TraceState::Failed
        && trace.generation() > 0
        && trace.error.as_ref().is_some_and(ApiError::waits_for_room)
}

/// Whether the disks plainly have no room for its tiles, given this server's figures.
fn is_hopeless(
    catalogue: &Catalogue,
    trace: &Trace,
    (free_bytes, reserve_bytes): (u64, u64),
) -> bool {
    // Tiles take about as much as the chunks, and have two copies.
    let workers = catalogue.workers().count().max(1) as u64;
    let least_bytes = reserve_bytes + trace.stored_bytes * workers.min(2) / workers;
    // The others' figures may be some seconds old.
    free_bytes <= least_bytes
        && catalogue.workers().filter(|it| it.free_disk_bytes > least_bytes).count() < 2
}

/// Queues the trace's rebuild if it needs one, or if the last one found the disk full.
pub(crate) async fn start(server: &Server, trace: &Trace) -> Result<(), ApiError> {
    let is_due = found_no_room(trace) || is_outdated(&server.control.catalogue(), trace);
    if is_due && !server.stands_by() {
        let (needs, build_attempts) =
            (collect::build_needs(server, &collect::seal_of(trace)?), trace.build_attempts);
        server.control.propose(Command::Rebuild { trace: trace.id, build_attempts, needs }).await?;
    }
    Ok(())
}

/// A catalogue at least as new as this call, in which any trace of this name is up to date.
pub(crate) async fn catalogue_for(
    server: &Server,
    by: &Caller,
    name: &str,
) -> Result<Arc<Catalogue>, ApiError> {
    let catalogue = server.control.read().await?;
    let Ok(trace) = catalogue.find_trace(by, name) else { return Ok(catalogue) };
    if !(found_no_room(trace) && is_hopeless(&catalogue, trace, own_room(server))) {
        start(server, trace).await?;
    }
    // Its first build, too, may be one that the upgrade begins.
    let was_stranded = is_stranded(trace);
    let settled = server.settled(|now| {
        let trace = now.traces.get(&trace.id)?;
        if was_stranded { now.pending_job(trace) } else { pending(now, trace) }
    });
    tokio::time::timeout(LONGEST_WAIT, settled).await.map_err(|_| being_rebuilt(name))??;
    Ok(server.control.catalogue())
}

pub(crate) fn being_rebuilt(name: &str) -> ApiError {
    ApiError::unavailable(format!("the trace {name:?} is being built again for this release"))
        .cure(format!("`ripplecast wait {name}` waits for it"))
}

#[cfg(test)]
mod tests {
    use ripplecast_api::TraceId;
    use ripplecast_control::{Change, Finished, Profile, Submission};
    use ripplecast_trace::ServerId;

    use super::*;

    #[test]
    fn a_rebuild_is_hopeless_until_this_server_or_two_others_have_room() {
        for (own, others, expected) in
            [(5, [5, 5], true), (5, [50, 5], true), (5, [50, 50], false), (50, [5, 5], false)]
        {
            let (by, header) = (Caller::admin(), Default::default());
            let mut commands = vec![Command::CreateTrace { by, name: "t".into(), header }];
            for (id, free_disk_bytes) in (1..).zip(others) {
                let (address, machine) = (id.to_string(), id.to_string());
                let profile = Profile { id: ServerId(id), address, machine, ..Profile::default() };
                commands.push(Command::Join { profile, free_disk_bytes });
            }
            let mut catalogue = Catalogue::default();
            for command in commands {
                catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
            }
            assert_eq!(
                is_hopeless(&catalogue, &catalogue.traces[&TraceId(1)], (own, 10)),
                expected
            );
        }
    }

    #[test]
    fn a_refused_rebuild_keeps_the_last_run_and_is_tried_once_by_each_release() {
        let (mut catalogue, by, trace) = (Catalogue::default(), Caller::admin(), TraceId(1));
        let apply = |catalogue: &mut Catalogue, command| {
            catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
        };
        let end = |catalogue: &mut Catalogue, ending| {
            let fence = catalogue.jobs.values().next().unwrap().fence();
            apply(catalogue, Command::End { fence, ending });
        };
        let (needs, header, seal) = (Default::default(), Default::default(), "s".into());
        for command in [
            Command::Join { profile: Profile::default(), free_disk_bytes: 0 },
            Command::CreateTrace { by: by.clone(), name: "t".into(), header },
            Command::SealTrace { by, trace, seal, stored_bytes: 1, needs },
        ] {
            apply(&mut catalogue, command);
        }
        for then in [Some(Submission::default()), None] {
            end(&mut catalogue, Ok(Finished { result: "result".into(), then }));
        }

        let earlier = ApiError::invalid("the trace is incomplete");
        let own = word_failure(earlier.clone(), Accepted::Whole);
        let passing = ApiError::internal("a pack is out of reach");
        for (version, is_tried_again) in [(5, true), (6, false), (1, false)] {
            let error = Some(ApiError::invalid(DecodeError::Version(version).to_string()));
            let never_built = Trace { error, ..Trace::clone(&catalogue.traces[&trace]) };
            assert_eq!(is_stranded(&never_built), is_tried_again);
        }
        for (error, is_tried_again) in [(earlier, true), (own, false), (passing.clone(), false)] {
            let build_attempts = catalogue.traces[&trace].build_attempts;
            apply(&mut catalogue, Command::Rebuild { trace, build_attempts, needs });
            end(&mut catalogue, Err(error));
            let trace = &catalogue.traces[&trace];
            assert_eq!(accepted(&catalogue, trace), Accepted::Whole);
            assert_eq!(is_outdated(&catalogue, trace), is_tried_again);
            assert_eq!(recorded_run(&catalogue, trace), Some(RunId(1)));
            let cure = failure(trace).unwrap().cure.unwrap_or_default();
            let may_pass = trace.error.as_ref() == Some(&passing);
            assert_eq!(cure.contains("`ripplecast rebuild t`"), may_pass, "{cure}");
        }
    }
}
