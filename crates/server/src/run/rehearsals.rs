//! Finds the starts of a pass's tasks ahead of them, where it has few cuts and no noise.
//!
//! Without noise, a start that is later for all ranks alike gives an end that is as much later. And
//! collectives soon make a job forget how its ranks stood towards each other. So the last windows of each *slab* are rehearsed
//! from their recorded start, side by side, and then all of it from the end of the slab before it, until each has
//! begun as that one ends but for such an offset. Adding the offsets up then gives every true start.
//!
//! Nothing but its end is taken from a rehearsal. Such a start counts as a baton: the engine must
//! [reach it](super::relay::check_batons), or the run fails. What does not settle is left to a relay.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use ripplecast_api::ApiError;
use ripplecast_sim::{Checkpoint, Model};
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use super::leader::Leader;
use super::planner::Shape;
use super::record::{Stretch, Sums};
use super::state::State;
use super::work::{Goal, Work, gaps};
use super::{pass, relay};

/// Rehearsals take about as much CPU time as a relay, whose sweeps hold up more cores than this for each segment.
const LEAST_CORES: usize = 24;
/// A job needs some time to forget its start.
const RANK_EVENTS: u64 = 500;
const SLAB_EVENTS: u64 = 250_000;
/// After the second, each round must leave at most this share of the last one's slabs to the next.
const LEFT_SHARE: f64 = 0.75;
const MOST_ROUNDS: usize = 8;
const SAMPLED_TILES: u32 = 8;

/// Those to rehearse, or none if that does not pay. Nothing starts from the end of a segment's last.
pub(super) fn slabs(
    leader: &Leader<'_>,
    model: &Model,
    work: &Work,
) -> Result<Vec<Range<u32>>, ApiError> {
    let shape = Shape::of(model, leader.spec, work, false);
    let (cores, partitions) = leader.cores(model, &shape)?;
    if model.has_noise()
        || !shape.may_be_relayed()
        || cores < LEAST_CORES * shape.parallel_segments.max(1)
    {
        return Ok(Vec::new());
    }
    let most = (model.plan().events() / (cores / partitions).max(1) as u64)
        .max(SLAB_EVENTS)
        .max(RANK_EVENTS * u64::from(model.plan().ranks()));
    let (mut slabs, mut first) = (Vec::new(), 0);
    for row in &leader.placement.rows {
        let (own, count) =
            (&row.windows, ((leader.events(row.windows.clone()) + most / 2) / most).max(1));
        for end in (1..=count).map(|at| own.start + (own.len() as u64 * at / count) as u32) {
            let segment = model.segment_of(WindowId(end.max(1) - 1));
            let done = work.done.iter().map(|own| &own.windows).filter(|own| own.start < end);
            first = done.map(|own| own.end).fold(first.max(segment.start), u32::max);
            if leader.events(first..end) >= most / 2 && end < segment.end {
                slabs.push(std::mem::replace(&mut first, end)..end);
            }
        }
    }
    let has_gain = slabs.len() * partitions >= cores / 3 && cores >= 4 * partitions;
    Ok(if has_gain { slabs } else { Vec::new() })
}

/// Whether a few tiles of the middle slab show a collective. A grid that has none remembers its start for long.
pub(super) async fn may_settle(leader: &Leader<'_>, slabs: &[Range<u32>]) -> bool {
    let shards = leader.graph.plan.shards.len() as u32;
    let windows = slabs.get(slabs.len() / 2).cloned().unwrap_or_default().cycle();
    let tile = |(at, window)| relay::wiring(leader, WindowId(window), at * shards / SAMPLED_TILES);
    join_all((0..SAMPLED_TILES).zip(windows).map(tile))
        .await
        .iter()
        .any(|own| own.as_ref().is_none_or(|it| it.joins > 0))
}

/// As many of a slab's last windows as the job needs to forget its start.
fn tail(leader: &Leader<'_>, slab: &Range<u32>) -> Range<u32> {
    let (plan, mut events) = (&leader.graph.plan, 0);
    let is_enough = |&at: &u32| {
        events += plan.windows[at as usize].events;
        events >= (RANK_EVENTS * u64::from(plan.ranks())).max(SLAB_EVENTS)
    };
    slab.clone().rfind(is_enough).unwrap_or(slab.start)..slab.end
}

/// A slab's last rehearsal.
struct Rehearsal {
    first: u32,
    /// None at a segment's start.
    start: Option<State>,
    end: State,
}

/// Adds them to the work. Gives how many slabs each round had.
pub(super) async fn find_starts(
    leader: &Leader<'_>,
    model: &Model,
    work: &mut Work,
    slabs: &[Range<u32>],
) -> Result<Vec<usize>, ApiError> {
    let (owner, mut rounds) = (leader.terms.owner, Vec::new());
    // The starts of the first round are then the true ones.
    let is_recorded = !model.touches(work.windows.clone());
    let known = work.ends();
    // By the window after the slab.
    let mut rehearsed = BTreeMap::<u32, Rehearsal>::new();
    let as_recorded = Checkpoint::recorded(Nanos::ZERO, model.variants());
    let as_recorded = State::save(leader.server, owner, as_recorded).await?;
    loop {
        let mut round = Work {
            pass: work.pass,
            windows: work.windows.clone(),
            goal: Goal::Ends,
            ..Work::default()
        };
        let mut due = Vec::new();
        for slab in slabs {
            let is_guessed = !(is_recorded
                || work.can_begin(model, slab.start)
                || known.contains_key(&slab.start));
            let slab =
                &if is_guessed && rounds.is_empty() { tail(leader, slab) } else { slab.clone() };
            let (first, last) = (WindowId(slab.start), rehearsed.get(&slab.end));
            let before = known.get(&slab.start).or(rehearsed.get(&slab.start).map(|own| &own.end));
            let recorded = || {
                let times = vec![Nanos::ZERO - model.recorded_start(first); model.variants()];
                (!work.can_begin(model, slab.start)).then(|| State { times, ..as_recorded.clone() })
            };
            let (start, rest) = (before.cloned().or_else(recorded), |own: &Option<State>| {
                own.as_ref().map(|it| it.rest)
            });
            if last.is_none_or(|own| (own.first, rest(&own.start)) != (slab.start, rest(&start))) {
                round.starts.extend(start.map(|own| (slab.start, own)));
                due.push(slab.clone());
            }
        }
        let is_slow = matches!(rounds[..], [_, .., last] if due.len() as f64 > (LEFT_SHARE * last as f64).ceil());
        if due.is_empty()
            || is_recorded && !rounds.is_empty()
            || is_slow
            || rounds.len() == MOST_ROUNDS
        {
            break;
        }
        rounds.push(due.len());
        round.done = gaps(due.into_iter(), &work.windows)
            .map(|own| Stretch::unsimulated(own, owner, Sums::Simulated))
            .collect();
        for Stretch { windows, baton, end, .. } in pass::rehearse(leader, model, &round).await? {
            assert_eq!(
                baton.as_ref(),
                round.starts.get(&windows.start),
                "a rehearsal begins as it is told"
            );
            rehearsed.extend(
                end.map(|end| (windows.end, Rehearsal { first: windows.start, start: baton, end })),
            );
        }
    }
    for slab in slabs {
        let Rehearsal { first, start, mut end } =
            rehearsed.remove(&slab.end).expect("the first round has all");
        match (start, known.get(&slab.start).or(work.starts.get(&slab.start))) {
            _ if first != slab.start => continue,
            (None, _) => {}
            _ if is_recorded => {}
            (Some(tried), Some(start)) if tried.rest == start.rest => {
                let offsets = start.times.iter().zip(tried.times).map(|(&own, tried)| own - tried);
                end.times.iter_mut().zip(offsets).for_each(|(time, offset)| *time += offset);
            }
            _ => continue,
        }
        work.starts.insert(slab.end, end);
    }
    Ok(rounds)
}
