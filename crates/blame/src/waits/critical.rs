//! The critical path over a range of steps, and the efficiencies that follow from it.
//!
//! A range too large to re-simulate at once is sampled at evenly spaced steps, and says so.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ripplecast_tile::{Phase, RegionId, WindowId};
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, RankId};

use crate::answer::{CriticalPath, Efficiency, PathRank, PathRegion, Waits};
use crate::path::{Leg, Path, Piece};
use crate::{Result, Run, Summary};

/// A range of up to this many events is followed whole.
const WHOLE_EVENTS: u64 = 8_000_000;
/// What a sample takes, and in how many places. Each may have to be reached from a checkpoint.
const SAMPLE_EVENTS: u64 = 2_000_000;
const MOST_PLACES: u64 = 6;

#[derive(Default)]
struct Tally {
    compute_ns: i64,
    transfer_ns: i64,
    hops: u64,
    ranks_ns: BTreeMap<RankId, i64>,
    regions_ns: BTreeMap<RegionId, i64>,
}

impl Tally {
    fn add(&mut self, leg: &Leg, piece: Piece) {
        let time_ns = piece.within_ns(&leg.span_ns);
        *if piece.is_compute() { &mut self.compute_ns } else { &mut self.transfer_ns } += time_ns;
        self.hops += u64::from(piece.hop.is_some());
        *self.ranks_ns.entry(piece.rank()).or_default() += time_ns;
        *self.regions_ns.entry(piece.region).or_default() += time_ns;
    }

    /// Follows a leg until it ends or has taken more than `most_events`.
    fn sample(&mut self, run: &Run, leg: &Leg, most_events: u64) -> Result<()> {
        let mut path = Path::new(run, leg.anchor)?;
        let most_events = most_events.max(path.events);
        while path.events <= most_events
            && let Some(piece) = path.back_to(leg.span_ns.start)?
        {
            self.add(leg, piece);
        }
        Ok(())
    }
}

/// A critical path, with how long its span would take with free communication.
pub(super) struct Followed {
    tally: Tally,
    free_ns: f64,
}

pub(super) fn follow(
    run: &Run,
    phases: &RangeInclusive<Phase>,
    whole_path: bool,
    notes: &mut Vec<String>,
) -> Result<Followed> {
    let span_ns = run.summary.span_ns(phases);
    let summary = &*run.summary;
    let (events, elapsed_ns) =
        (summary.events_in(summary.windows_of(phases)), span_ns.end - span_ns.start);
    let (legs, mut tally) = (Leg::of_phases(summary, phases), Tally::default());
    let free_ns = if whole_path || events <= WHOLE_EVENTS {
        let whole = || run.follow(&legs, |leg, piece| tally.add(leg, piece));
        let (followed, free_ns) = rayon::join(whole, || free_elapsed_ns(run, phases));
        followed.and(free_ns)? as f64
    } else {
        sample(&mut tally, run, phases, events)?;
        let followed_ns = tally.compute_ns + tally.transfer_ns;
        notes.push(format!(
            "The critical path is a sample of {} out of {}, and serialisation and transfer \
             efficiency are estimated from it. Ask for the whole path, or for fewer steps, to get \
             them exactly.",
            time(Nanos(followed_ns)),
            time(Nanos(elapsed_ns))
        ));
        // Transfers take about as long in every step, also in one that stalled.
        let usual_ns = (phases.start().0..=phases.end().0)
            .filter_map(|phase| summary.group().step_index(Phase(phase)))
            .map(|step| summary.lengths.usual_ns.min(summary.lengths.value_ns(step)));
        let share = tally.transfer_ns as f64 / followed_ns.max(1) as f64;
        elapsed_ns as f64 - share * usual_ns.sum::<i64>() as f64
    };
    Ok(Followed { tally, free_ns })
}

impl Followed {
    pub fn add_to(
        self,
        waits: &mut Waits,
        (summary, phases): (&Summary, &RangeInclusive<Phase>),
        busiest: Nanos,
    ) {
        let (Self { tally, free_ns }, elapsed_ns) = (self, waits.elapsed_ns.0);
        if elapsed_ns > 0 && busiest.0 > 0 {
            // A rank that runs behind the others can be busy for longer than the steps last.
            let elapsed_ns = (elapsed_ns as f64).max(busiest.0 as f64);
            let free_ns = free_ns.clamp(busiest.0 as f64, elapsed_ns);
            let groups =
                summary.plan.group_at(*phases.start())..=summary.plan.group_at(*phases.end());
            let ranks: usize = groups.map(|group| summary.plan.group_ranks(group).count()).sum();
            let mean_ns = waits.compute_ns.0 as f64 / ranks as f64;
            waits.efficiency = Some(Efficiency {
                parallel: mean_ns / elapsed_ns,
                load_balance: mean_ns / busiest.0 as f64,
                serialisation: busiest.0 as f64 / free_ns,
                transfer: free_ns / elapsed_ns,
            });
        }
        let rank =
            |(rank, ns)| PathRank { rank, node: summary.plan.node_of(rank).id, time_ns: Nanos(ns) };
        let region = |(region, ns)| PathRegion {
            region: summary.region_path(region).to_owned(),
            time_ns: Nanos(ns),
        };
        waits.critical_path = Some(CriticalPath {
            length_ns: Nanos(tally.compute_ns + tally.transfer_ns),
            compute_ns: Nanos(tally.compute_ns),
            transfer_ns: Nanos(tally.transfer_ns),
            hops: tally.hops,
            ranks: longest_first(tally.ranks_ns).map(rank).collect(),
            regions: longest_first(tally.regions_ns).map(region).collect(),
        });
    }
}

fn longest_first<K>(times_ns: BTreeMap<K, i64>) -> impl Iterator<Item = (K, i64)> {
    let mut times_ns: Vec<_> = times_ns.into_iter().filter(|&(_, ns)| ns > 0).collect();
    times_ns.sort_by_key(|&(_, ns)| Reverse(ns));
    times_ns.into_iter()
}

/// Follows the longest legs of evenly spaced runs of steps, leaving out unusual ones if it can.
///
/// A window costs as much for one of its steps as for all, so a run is at least a window long.
fn sample(tally: &mut Tally, run: &Run, phases: &RangeInclusive<Phase>, events: u64) -> Result<()> {
    let summary = &*run.summary;
    let all = || (phases.start().0..=phases.end().0).map(Phase);
    let usual = |phase: &Phase| {
        summary.group().step_index(*phase).is_some_and(|step| !summary.lengths.is_long(step))
    };
    let mut steps: Vec<_> = all().filter(usual).collect();
    if steps.is_empty() {
        steps.extend(all());
    }
    let budget = SAMPLE_EVENTS;
    let window_events = events / summary.windows_of(phases).len().max(1) as u64;
    let step_events = (events / all().count() as u64).max(1);
    let count =
        (budget / window_events.max(step_events)).clamp(1, MOST_PLACES.min(steps.len() as u64));
    let run_steps = (budget / count / step_events).max(1) as usize;
    let mut chosen = Vec::new();
    for part in 0..count {
        let first = ((2 * part + 1) * steps.len() as u64 / (2 * count)) as usize;
        let own = (steps[first..].iter().zip(steps[first].0..))
            .take(run_steps.min(steps.len() / count as usize));
        let last = own
            .take_while(|&(phase, number)| phase.0 == number)
            .last()
            .map_or(steps[first], |own| *own.0);
        let (mut legs, mut spent) = (Leg::of_phases(summary, &(steps[first]..=last)), 0);
        legs.sort_by_key(|leg| Reverse(leg.length_ns()));
        for leg in legs {
            spent += leg.events;
            chosen.push(leg);
            if spent >= budget / count {
                break;
            }
        }
    }
    let most_events = 2 * budget / count;
    let ahead = |leg: &Leg| {
        summary.last_windows(0..summary.window_at(leg.span_ns.end) + 1, leg.events.min(most_events))
    };
    let mut windows = Vec::from_iter(chosen.iter().flat_map(ahead));
    windows.sort_unstable();
    windows.dedup();
    if windows.iter().map(|&at| summary.events_in(at..at + 1)).sum::<u64>() <= run.prefetch_events()
    {
        run.prefetch(&super::runs(&windows))?;
    }
    chosen.iter().try_for_each(|leg| tally.sample(run, leg, most_events))
}

/// How long the phases would take if every call and transfer took no time.
fn free_elapsed_ns(run: &Run, phases: &RangeInclusive<Phase>) -> Result<i64> {
    let summary = &*run.summary;
    let mut scenario = run.replayer.scenario().clone();
    scenario.add_flag("slow-comm", "by=-100%").map_err(ripplecast_sim::SimError::from)?;
    let windows = summary.windows_of(phases);
    let mut walk = run.walk(WindowId(windows.start))?.under(&scenario)?;
    let start_up = summary.plan.groups[summary.plan.group_at(*phases.start())].start_up;
    let (mut start_ns, mut end_ns) = (None, 0);
    for _ in windows {
        for (phase, part) in run.step(&mut walk, false)?.phases {
            if (start_up..*phases.start()).contains(&phase) {
                start_ns = start_ns.max(Some(part.end.0));
            } else if (start_up..=*phases.end()).contains(&phase) {
                end_ns = part.end.0.max(end_ns);
            }
        }
    }
    Ok(end_ns - start_ns.unwrap_or(summary.span_ns(phases).start))
}
