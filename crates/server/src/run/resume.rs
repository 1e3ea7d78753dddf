//! Work that a run need not do: what its earlier attempts saved, and what the recording shows.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ripplecast_api::{ApiError, Progress, RunId};
use ripplecast_control::{Attempt, Catalogue};
use ripplecast_sim::{MODEL_VERSION, Model, Scenario, Tally};
use ripplecast_store::{BlobRef, Owner};
use ripplecast_tile::{Phase, WindowId};

use super::leader::Leader;
use super::record::{self, Finished, Saved, Stretch, Sums};
use super::rounds::{Chain, Trial};
use super::tallies::Packed;
use super::{PublishedRun, Spec};
use crate::Server;

/// Each save is a commit that every server hears of, and most runs end before the first.
const FIRST_SAVE: Duration = Duration::from_millis(750);
const SAVE_EVERY: Duration = Duration::from_millis(250);
/// With so many lists of trials, one that has only those which still stand takes their place.
const MOST_TRIAL_LISTS: usize = 16;

/// A gap in a pass costs a task more, so none is made for less than this part of its events.
const LEAST_SKIPPED_PART: u64 = 32;

fn saved_before(attempt: &Attempt) -> Saved {
    let saved = record::decode::<Saved>(&attempt.job.saved).ok();
    let usable = saved.filter(|saved| saved.model_version == MODEL_VERSION);
    usable.unwrap_or(Saved { model_version: MODEL_VERSION, ..Saved::default() })
}

/// The stretches that earlier attempts saved.
pub(super) async fn saved(server: &Server, attempt: &Attempt) -> Result<Vec<Finished>, ApiError> {
    let blobs = saved_before(attempt).stretches;
    let lists = blobs.iter().map(|blob| record::load::<Vec<Finished>>(server, blob));
    Ok(try_join_all(lists).await?.concat())
}

/// The trials that they saved, in order. Any that cannot be had are only made again.
pub(super) async fn saved_trials(server: &Server, attempt: &Attempt) -> Vec<Trial> {
    let blobs = saved_before(attempt).trials;
    let lists = join_all(blobs.iter().map(|blob| record::load::<Vec<Trial>>(server, blob))).await;
    lists.into_iter().flatten().flatten().collect()
}

/// Waits until a majority answers and two machines are up, since work that cannot be saved is wasted.
pub(super) async fn until_saving_works(server: &Server, attempt: &Attempt) {
    let has_two = |catalogue: &Arc<Catalogue>| catalogue.domains_up() >= 2;
    while !server.config.embedded && !server.control.read().await.is_ok_and(|it| has_two(&it)) {
        let doing = "waiting for servers on 2 machines, which saving its results needs".into();
        attempt.report(Progress { doing, done: 0, total: 0 });
        server.control.until(|catalogue| has_two(catalogue).then_some(())).await;
    }
}

/// Records finished stretches in the catalogue, off the run's path. Ends only if that fails.
///
/// The first `known` are no news. A new list takes in those before it that are not twice as long,
/// so the catalogue names at most log2 of the stretches' number.
pub(super) async fn keep_saving(
    leader: &Leader<'_>,
    (attempt, owner): (&Attempt, Owner),
    mut known: usize,
) -> ApiError {
    // Each with the index of its first stretch.
    let (mut lists, mut listed) = (Vec::<(usize, BlobRef)>::new(), 0);
    let Saved { mut stretches, mut trials, .. } = saved_before(attempt);
    tokio::time::sleep(FIRST_SAVE - SAVE_EVERY).await;
    loop {
        tokio::time::sleep(SAVE_EVERY).await;
        let (list, new_trials) = {
            let shared = &mut *leader.shared.lock();
            let finished = &shared.results.finished;
            let list = (finished.len() != known).then(|| {
                known = finished.len();
                let mut first = std::mem::replace(&mut listed, known);
                while let Some((start, _)) = lists.pop_if(|it| first - it.0 < 2 * (known - first)) {
                    first = start;
                }
                (first, record::encode(&&finished[first..]))
            });
            let mut new = std::mem::take(&mut shared.results.trials);
            if !new.is_empty() && trials.len() >= MOST_TRIAL_LISTS {
                trials.clear();
                new = shared.chains.values().flat_map(Chain::trials).cloned().collect();
            }
            (list, (!new.is_empty()).then(|| record::encode(&new)))
        };
        if list.is_none() && new_trials.is_none() {
            continue;
        }
        if let Some((first, list)) = list {
            match leader.server.store.put(owner, list).await {
                Ok(blob) => lists.push((first, blob)),
                Err(error) => return error.into(),
            }
            stretches = lists.iter().map(|&(_, blob)| blob).collect();
        }
        if let Some(new) = new_trials {
            trials.extend(leader.server.store.put(owner, new).await);
        }
        let (stretches, trials) = (stretches.clone(), trials.clone());
        let saved = record::encode(&Saved { model_version: MODEL_VERSION, stretches, trials });
        if let Err(error) = attempt.save(saved).await {
            return error;
        }
    }
}

/// The as-recorded run, if this run may build on them.
/// Whoever chooses partitions or a protocol wants to see them work, so that run may not.
pub(super) async fn recorded(
    server: &Arc<Server>,
    id: Option<RunId>,
    spec: &Spec,
    passes: &[Arc<Model>],
) -> Option<Arc<PublishedRun>> {
    let is_partial = |model: &Arc<Model>| {
        let windows = model.plan().windows.len() as u32;
        model.is_local()
            || model.touches(0..windows) && (0..windows).any(|at| !model.touches(at..at + 1))
    };
    let (Some(id), None, None, true) =
        (id, spec.partitions, spec.protocol, passes.iter().any(is_partial))
    else {
        return None;
    };
    super::open(server, id).await.ok().filter(|base| !base.is_former)
}

/// The parts of the as-recorded run that a scenario cannot have changed, with their tallies.
pub(super) async fn untouched(
    server: &Server,
    recorded: &PublishedRun,
    passes: &[Arc<Model>],
) -> Result<Vec<Finished>, ApiError> {
    with_tallies(server, recorded, untouched_parts(&recorded.stretches, passes)).await
}

/// Gives parts of an as-recorded run their tallies. There are none if it has kept no tally.
pub(super) async fn with_tallies(
    server: &Server,
    recorded: &PublishedRun,
    parts: Vec<Stretch>,
) -> Result<Vec<Finished>, ApiError> {
    let Some(blob) = recorded.tally.filter(|_| !parts.is_empty()) else { return Ok(Vec::new()) };
    let whole: Tally = record::load(server, &blob).await?;
    let with_tally = |part: Stretch| {
        let [start, end] = [part.windows.start, part.windows.end].map(WindowId);
        let windows = whole.windows.range(start..end).map(|(&key, &own)| (key, own)).collect();
        let phases = whole.phases.range((start, Phase(0))..(end, Phase(0)));
        let phases = phases.map(|(&key, &own)| (key, own)).collect();
        (part, vec![Packed::Whole(Tally { windows, phases, ..Tally::default() })])
    };
    Ok(parts.into_iter().map(with_tally).collect())
}

/// The windows that a pass takes from its variants' likeliest replays, if it is an end of their range.
pub(super) fn as_likeliest(model: &Model) -> Vec<Range<u32>> {
    let plan = model.plan();
    let events =
        |own: &Range<u32>| own.clone().map(|at| plan.windows[at as usize].events).sum::<u64>();
    let (mut all, least_events) = (model.as_likeliest(), plan.events() / LEAST_SKIPPED_PART);
    all.retain(|own| events(own) >= least_events);
    all
}

/// Those of all passes, as stretches that have no tallies of their own.
pub(super) fn skipped(passes: &[Arc<Model>], owner: Owner) -> Vec<Finished> {
    let of_pass = |(pass, model): (u32, &Arc<Model>)| {
        let stretch = move |windows| Stretch {
            pass,
            ..Stretch::unsimulated(windows, owner, Sums::AsRecorded)
        };
        as_likeliest(model).into_iter().map(move |windows| (stretch(windows), Vec::new()))
    };
    (0..).zip(passes).flat_map(of_pass).collect()
}

fn untouched_parts(recorded: &[Stretch], passes: &[Arc<Model>]) -> Vec<Stretch> {
    let model = &passes[0];
    let same_segments = Model::new(model.plan().clone(), &Scenario::default())
        .is_ok_and(|recording| recording.segments().eq(model.segments()));
    if model.variants() > 1 || !same_segments {
        return Vec::new();
    }
    let mut kept = Vec::new();
    for stretch in recorded {
        let mut first = stretch.windows.start;
        while first < stretch.windows.end {
            let mut end = first;
            while end < stretch.windows.end {
                let segment = model.segment_of(WindowId(end));
                let next = segment.end.min(stretch.windows.end);
                if model.touches(segment.start..next) {
                    break;
                }
                end = next;
            }
            if first < end {
                kept.push(stretch.part(first..end));
            }
            first = model.segment_of(WindowId(end)).end;
        }
    }
    kept
}
