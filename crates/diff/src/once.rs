//! Gives what both runs do equally often the same weight in their mean steps: that of the longer run.
//!
//! A slow first step or a last restart file would otherwise weigh more in the shorter run.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use crate::stats::median;
use crate::summary::{RankTime, Series, TraceSummary};
use crate::thresholds::{LISTED_PART_SHARE, RANK_ERRORS};
use crate::{NEW, OLD, SIDES};

/// Two lengths are alike if neither is so many times the other.
const ALIKE: i64 = 2;
/// What lasts for more than one step in so many is no single event.
const STEP_PARTS: usize = 4;

/// The numbers of the steps of each group that has some region in all its steps, with the main one first.
fn numberings(run: &TraceSummary) -> Vec<Vec<u32>> {
    let counts = [&run.steps_ns].into_iter().chain(&run.groups.steps_ns).map(Vec::len).unique();
    let dense = counts.filter_map(|count| run.series.iter().find(|it| it.steps.len() == count));
    dense.map(|series| series.steps.iter().map(|it| it.step).collect()).collect()
}

/// The place of a step among its group's, and how many those are.
type Position = (usize, usize);

fn position(numberings: &[Vec<u32>], series: &Series, step: u32) -> Option<Position> {
    let own = numberings.iter().find(|it| it.len() == series.steps.len()).or(numberings.first())?;
    Some((own.binary_search(&step).ok()?, own.len()))
}

fn is_last((at, count): Position) -> bool {
    at + 1 == count
}

fn is_same_step([old, new]: [Position; 2]) -> bool {
    old.0 == new.0 || is_last(old) && is_last(new)
}

fn are_alike([old_ns, new_ns]: [i64; 2]) -> bool {
    old_ns.max(new_ns) < ALIKE * old_ns.min(new_ns)
}

/// A step in which a series' median rank has far more than usual.
#[derive(Clone, Copy, PartialEq)]
struct Peak {
    position: Position,
    ns: i64,
    pieces: u64,
}

fn peaks(numberings: &[Vec<u32>], series: &Series, least_ns: i64) -> Vec<Peak> {
    let is_usual = numberings.iter().any(|it| it.len() == series.steps.len())
        || numberings.first().is_some_and(|all| 2 * series.steps.len() > all.len());
    let usual = series.steps.iter().filter(|_| is_usual);
    let usual_ns = median(usual.clone().map(|it| it.ns as f64));
    let scatter_ns = median(usual.clone().map(|it| (it.ns as f64 - usual_ns).abs()));
    let usual_pieces = median(usual.map(|it| it.pieces as f64)) as u64;
    let least_ns = least_ns.max((2. * RANK_ERRORS * scatter_ns) as i64);
    let all = series.steps.iter().filter_map(|step| {
        let ns = Some(step.ns - usual_ns as i64).filter(|&ns| ns > least_ns)?;
        let position = position(numberings, series, step.step)?;
        Some(Peak { position, ns, pieces: step.pieces.saturating_sub(usual_pieces) })
    });
    all.collect()
}

/// The peaks that both runs have in the same step, and that neither has more of.
fn single(all: &[Vec<Peak>; 2]) -> [Vec<Peak>; 2] {
    let twin = |own: &Peak| {
        let last = all[NEW].last().filter(|it| is_last(it.position) && is_last(own.position));
        let same = all[NEW].binary_search_by_key(&own.position.0, |it| it.position.0).ok();
        let is_at_an_end = own.position.0 == 0 || last.is_some();
        let twin = last.or(same.map(|at| &all[NEW][at]))?;
        (is_at_an_end || are_alike([own.ns, twin.ns])).then_some([*own, *twin])
    };
    let pairs =
        all[OLD].iter().rev().filter_map(twin).unique_by(|pair| pair[NEW].position).collect_vec();
    let steps = pairs.iter().flatten().map(|it| it.position.1).min().unwrap_or(0);
    if pairs.len() > (steps / STEP_PARTS).max(1) {
        return Default::default();
    }
    let recurs = |pair: &[Peak; 2]| {
        SIDES.into_iter().any(|side| {
            let mut alike = all[side].iter().filter(|it| are_alike([it.ns, pair[side].ns]));
            alike.any(|it| pairs.iter().all(|pair| pair[side] != *it))
        })
    };
    pairs.iter().copied().filter(|pair| !recurs(pair)).map(<(_, _)>::from).unzip().into()
}

/// Takes a share of some peaks out of each rank's sums.
fn take_out(series: &mut Series, peaks: &[Peak], share: f64) {
    let all_ns = series.steps.iter().map(|it| it.ns).sum::<i64>();
    let all_pieces = series.steps.iter().map(|it| it.pieces).sum::<u64>();
    let kept = 1. - share * peaks.iter().map(|it| it.ns).sum::<i64>() as f64 / all_ns as f64;
    series.once.steady = 1. - kept * (1. - series.once.steady);
    series.once.pieces =
        share * peaks.iter().map(|it| it.pieces).sum::<u64>() as f64 / all_pieces.max(1) as f64;
    for time in &mut series.ranks {
        time.steady_ns = part(time.steady_ns, kept);
    }
}

fn part(ns: i64, share: f64) -> i64 {
    (ns as f64 * share) as i64
}

/// Where a rank's only delay in a series lies.
fn single_delay(numberings: &[Vec<u32>], series: &Series, time: &RankTime) -> Option<Position> {
    let is_single = 10 * time.delay_ns < 11 * time.delay_error_ns;
    position(numberings, series, time.delay_step.filter(|_| is_single)?)
}

/// Shortens the steps by what was taken out of them, but none below the median step. Gives the sum.
fn shorten(run: &mut TraceSummary, taken_ns: &BTreeMap<Position, i64>) -> i64 {
    let (all, before_ns) = (run.steps_ns.len(), run.steps_ns.iter().sum::<i64>());
    let usual_ns = median(run.steps_ns.iter().map(|&ns| ns as f64)) as i64;
    for (&(at, count), &(mut left_ns)) in taken_ns {
        // Another model's step may hold up the one that follows it.
        let end = ((at + 1) * all).div_ceil(count) + usize::from(count != all);
        for step_ns in &mut run.steps_ns[at * all / count..end.min(all)] {
            let ns = left_ns.min(*step_ns - usual_ns).max(0);
            (*step_ns, left_ns) = (*step_ns - ns, left_ns - ns);
        }
    }
    before_ns - run.steps_ns.iter().sum::<i64>()
}

pub fn set_aside(runs: &mut [TraceSummary; 2]) {
    if runs[OLD].steps_ns.len() == runs[NEW].steps_ns.len() {
        return;
    }
    let shorter_ns = runs.iter().map(|run| run.steps_ns.iter().sum::<i64>()).min().unwrap_or(0);
    let least_ns = (LISTED_PART_SHARE * shorter_ns as f64) as i64;
    let most_steps = runs[OLD].step_count().max(runs[NEW].step_count());
    let shares = runs.each_ref().map(|run| 1. - run.step_count() / most_steps);
    let numberings = runs.each_ref().map(numberings);
    let mut taken_ns = [BTreeMap::<Position, i64>::new(), BTreeMap::new()];
    let [old, new] = runs.each_mut().map(|run| run.series.iter_mut());
    let both = old.merge_join_by(new, |a, b| (&a.region, a.kind).cmp(&(&b.region, b.kind)));
    for both in both.filter_map(|it| it.both()).map(<[_; 2]>::from) {
        let mut delays_ns = [BTreeMap::<Position, i64>::new(), BTreeMap::new()];
        let all_delays_ns =
            SIDES.map(|it| both[it].ranks.iter().map(|it| it.delay_ns).sum::<i64>());
        for at in 0..both[OLD].ranks.len() {
            let rank = both[OLD].ranks[at].rank;
            let Ok(other) = both[NEW].ranks.binary_search_by_key(&rank, |it| it.rank) else {
                continue;
            };
            let times = [both[OLD].ranks[at], both[NEW].ranks[other]];
            if let [Some(old), Some(new)] =
                SIDES.map(|it| single_delay(&numberings[it], both[it], &times[it]))
                && is_same_step([old, new])
                && times[OLD].delay_ns > least_ns
                && are_alike(times.map(|time| time.delay_ns))
            {
                for (side, at, position) in [(OLD, at, old), (NEW, other, new)] {
                    let Series { ranks, once, .. } = &mut *both[side];
                    let RankTime { delay_ns, delay_error_ns, stretch_ns, steady_ns, .. } =
                        &mut ranks[at];
                    let out_ns = part(*delay_ns, shares[side]);
                    let most_ns = delays_ns[side].entry(position).or_default();
                    *most_ns = out_ns.max(*most_ns);
                    once.steady =
                        once.steady.max(*delay_ns as f64 / (*delay_ns + *steady_ns) as f64);
                    once.delays += out_ns as f64 / all_delays_ns[side] as f64;
                    for ns in [delay_ns, delay_error_ns, stretch_ns] {
                        *ns -= part(*ns, shares[side]);
                    }
                }
            }
        }
        let single = single(&SIDES.map(|side| peaks(&numberings[side], both[side], least_ns)));
        for side in SIDES {
            let peaks =
                single[side].iter().map(|peak| (peak.position, part(peak.ns, shares[side])));
            for (position, ns) in peaks.chain(std::mem::take(&mut delays_ns[side])) {
                *taken_ns[side].entry(position).or_default() += ns;
            }
            if !single[side].is_empty() {
                take_out(both[side], &single[side], shares[side]);
            }
        }
    }
    let out_ns = SIDES.map(|side| shorten(&mut runs[side], &taken_ns[side])).into_iter().sum();
    if out_ns > 0 {
        runs[NEW].notes.push(format!(
            "What both runs do equally often, such as a long first or last step, is spread over as many \
             steps in both. So the mean step of the run with fewer steps leaves out {} of that run.",
            time(Nanos(out_ns))
        ));
    }
}
