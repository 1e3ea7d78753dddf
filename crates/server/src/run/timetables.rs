//! Finds the starts of a pass's tasks ahead of them, where its noise repeats and so keeps one clock.
//!
//! The servers first work out a [`Timetable`] for each interval between cuts, side by side. The leader
//! looks those up in turn, and the pass is then simulated like one of many segments. An interval whose
//! timetable lacks its start is simulated at once, and what follows too many of those is left to trials.
//!
//! The engine must [reach](super::results::check_starts) each such start, or the run fails.

use std::ops::Range;
use std::time::Instant;

use ripplecast_api::ApiError;
use ripplecast_sim::{Model, Timetable};
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use super::leader::Leader;
use super::planner::Shape;
use super::state::State;
use super::teams;
use super::work::{Goal, Work};

/// With fewer, any plan takes only milliseconds.
const LEAST_EVENTS: u64 = 2_000_000;
/// Timetables about double a run's CPU time, so they must put this many times more cores to work.
const LEAST_GAIN: usize = 3;
/// One core simulates this part of a run in about the time that sweeps take for all of it.
const SERIAL_PART: f64 = 16.;
/// With many cores sweeps are pruned, and that part shrinks to one for so many of them, down to the least.
const CORES_A_PART: f64 = 3.;
const LEAST_SERIAL_PART: f64 = 128.;
/// A task that all others wait for takes as long as so many events, however few it has.
const TASK_EVENTS: u64 = 2_000_000;
/// The timetables of all runs take at most this part of a server's memory.
const MEMORY_PART: f64 = 8.;

/// What the timetables of some windows may lack, and take.
pub(super) struct Allowance {
    serial_events: f64,
    bytes: f64,
}

impl Allowance {
    pub fn new(leader: &Leader<'_>, windows: &Range<u32>) -> Self {
        let (events, all) = (leader.events(windows.clone()) as f64, leader.graph.plan.events());
        let bytes = leader.server.config.memory_bytes as f64 / MEMORY_PART;
        let catalogue = leader.server.control.catalogue();
        let servers = catalogue.workers().count().max(1) as u64;
        let cores: f64 = catalogue.workers().map(|member| f64::from(member.cores)).sum();
        let sharing = leader.runs().div_ceil(servers) * leader.passes_at_once as u64;
        Self {
            serial_events: events / (cores / CORES_A_PART).clamp(SERIAL_PART, LEAST_SERIAL_PART),
            bytes: bytes * events / all.max(1) as f64 / sharing as f64,
        }
    }

    pub fn take(&mut self, leader: &Leader<'_>, timetable: &Timetable) {
        self.serial_events -= f64::from(timetable.unknown) * serial_events(leader, timetable);
        self.bytes -= timetable.bytes() as f64;
    }

    pub fn is_spent(&self) -> bool {
        self.serial_events < 0. || self.bytes < 0.
    }
}

fn serial_events(leader: &Leader<'_>, timetable: &Timetable) -> f64 {
    leader.events(timetable.windows.clone()).max(TASK_EVENTS) as f64
}

/// Those that begin in some windows.
pub(super) fn intervals(model: &Model, windows: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let from =
        move |start| (start < windows.end).then(|| start..model.fresh_end(WindowId(start)).0);
    std::iter::successors(from(windows.start), move |last| from(last.end))
}

/// Those of a pass, in order, if they pay.
pub(super) async fn make(
    leader: &Leader<'_>,
    model: &Model,
    work: &Work,
) -> Result<Option<Vec<Timetable>>, ApiError> {
    let (run, pass, began) = (leader.terms.run, work.pass, Instant::now());
    // Nothing starts from the end of the last interval.
    let windows = 0..model.fresh_start(WindowId(work.windows.end - 1)).0;
    let ahead = Work { pass, windows, goal: Goal::Timetables, ..Work::default() };
    if !Timetable::suits(model) || !pay(leader, model, (work, &ahead))? {
        return Ok(None);
    }
    teams::simulate(leader, model, ahead).await?;
    let results = &mut leader.shared.lock().results;
    let (timetables, (effort, busiest)) = (results.take_timetables(pass), results.efforts());
    let (count, took) = (timetables.len(), began.elapsed());
    let bytes: usize = timetables.iter().map(Timetable::bytes).sum();
    let unknown: f32 = timetables.iter().map(|own| own.unknown).sum();
    tracing::debug!(%run, pass, count, unknown, bytes, ?took, ?effort, ?busiest, "timetables were made");
    Ok(Some(timetables))
}

fn pay(
    leader: &Leader<'_>,
    model: &Model,
    (work, ahead): (&Work, &Work),
) -> Result<bool, ApiError> {
    let (events, shape) = (model.plan().events(), Shape::of(model, leader.spec, work, false));
    let serial = intervals(model, work.windows.clone()).filter(|own| !Timetable::fits(model, own));
    let serial: u64 = serial.map(|own| leader.events(own)).sum();
    if !shape.may_have_trials()
        || events < LEAST_EVENTS
        || serial as f64 > events as f64 / SERIAL_PART
    {
        return Ok(false);
    }
    // Partitions work well together only on one server, and a difference has one.
    let (cores, partitions) = leader.cores(model, &shape)?;
    let partitions = if work.recorded.is_empty() { partitions } else { 1 };
    let intervals = Shape::of(model, leader.spec, ahead, false).parallel_segments;
    Ok(cores.min(intervals) >= LEAST_GAIN * partitions)
}

/// Adds them to the work. Gives how many intervals it had to simulate for that.
pub(super) async fn find_starts(
    leader: &Leader<'_>,
    model: &Model,
    work: &mut Work,
    timetables: Vec<Timetable>,
) -> Result<u32, ApiError> {
    let mut allowance = Allowance::new(leader, &work.windows);
    // The starts of one run may be unluckier than most.
    let mut serial_left = 2. * allowance.serial_events;
    timetables.iter().for_each(|own| allowance.take(leader, own));
    let (mut times, mut known, mut gaps) =
        (Some(vec![Nanos::ZERO; model.variants()]), work.ends(), 0);
    for timetable in timetables {
        let (windows, looked_up) = (&timetable.windows, times.and_then(|it| timetable.ends(&it)));
        if looked_up.is_none() && !work.within(windows).is_done() {
            serial_left -= serial_events(leader, &timetable);
            if allowance.is_spent() || serial_left < 0. {
                break;
            }
            teams::simulate(leader, model, work.within(windows)).await?;
            let shared = leader.shared.lock();
            work.done =
                shared.results.stretches().filter(|own| own.pass == work.pass).cloned().collect();
            (known, gaps) = (work.ends(), gaps + 1);
        }
        // Within a stretch that an earlier attempt saved, it needs none.
        times = looked_up.or_else(|| Some(known.get(&windows.end)?.times.clone()));
        work.starts.extend(times.clone().map(|times| (windows.end, State { times, rest: None })));
        tokio::task::coop::consume_budget().await;
    }
    Ok(gaps)
}
