//! Gives what both runs do equally often the same weight in their mean steps: that of the longer run.
//!
//! A slow first step or a last restart file would otherwise weigh more in the shorter run.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use crate::factors::factor;
use crate::stats::median;
use crate::summary::{RankTime, Series, StepTime, TraceSummary};
use crate::thresholds::{LISTED_PART_SHARE, RANK_ERRORS};
use crate::{NEW, OLD, SIDES};

/// Two lengths are alike if neither is so many times the other.
const ALIKE: i64 = 2;
/// What lasts for more than one step in so many is no single event.
const STEP_PARTS: usize = 4;
const GROWTH_SHARE: f64 = 0.1;

/// The numbers of the steps of each group that has some region in all its steps, with the main one first.
fn numberings(run: &TraceSummary) -> Vec<Vec<u32>> {
    let counts = [&run.steps_ns].into_iter().chain(&run.groups.steps_ns).map(Vec::len).unique();
    let dense = counts.filter_map(|count| run.series.iter().find(|it| it.steps.len() == count));
    dense.map(|series| series.steps.iter().map(|it| it.step).collect()).collect()
}

/// The place of a step among its group's, and how many those are.
type Position = (usize, usize);

fn position(numberings: &[Vec<u32>], steps: &[StepTime], step: u32) -> Option<Position> {
    let own = numberings.iter().find(|it| it.len() == steps.len()).or(numberings.first())?;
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

/// The share of something long that comes once in each run. In a last step it may also grow with the
/// run, as a history does. If its lengths are more like that, only their fixed part counts.
fn fixed_shares(ns: [i64; 2], positions: [Position; 2]) -> [f64; 2] {
    let (ns, steps) = (ns.map(|it| it as f64), positions.map(|it| it.1 as f64));
    let (growth, all) = (factor(ns) * factor(steps).signum(), factor(steps).abs());
    if !positions.into_iter().all(is_last) || growth < all / 2. || growth > all + GROWTH_SHARE {
        return [1.; 2];
    }
    let fixed_ns = (ns[OLD] * steps[NEW] - ns[NEW] * steps[OLD]) / (steps[NEW] - steps[OLD]);
    ns.map(|own_ns| (fixed_ns / own_ns).max(0.))
}

/// A step in which a series' median rank has far more than usual.
#[derive(Clone, Copy, PartialEq)]
struct Peak {
    position: Position,
    ns: i64,
    pieces: u64,
}

fn peaks(numberings: &[Vec<u32>], steps: &[StepTime], least_ns: i64) -> Vec<Peak> {
    let is_usual = numberings.iter().any(|it| it.len() == steps.len())
        || numberings.first().is_some_and(|all| 2 * steps.len() > all.len());
    let usual = steps.iter().filter(|_| is_usual);
    let usual_ns = median(usual.clone().map(|it| it.ns as f64));
    let scatter_ns = median(usual.clone().map(|it| (it.ns as f64 - usual_ns).abs()));
    let usual_pieces = median(usual.map(|it| it.pieces as f64)) as u64;
    let least_ns = least_ns.max((2. * RANK_ERRORS * scatter_ns) as i64);
    let all = steps.iter().filter_map(|step| {
        let ns = Some(step.ns - usual_ns as i64).filter(|&ns| ns > least_ns)?;
        let position = position(numberings, steps, step.step)?;
        Some(Peak { position, ns, pieces: step.pieces.saturating_sub(usual_pieces) })
    });
    all.collect()
}

/// The peaks that both runs have in the same step.
fn twins(all: &[Vec<Peak>; 2]) -> Vec<[Peak; 2]> {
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
    if pairs.len() > (steps / STEP_PARTS).max(1) { Vec::new() } else { pairs }
}

/// Those of them that neither run has more of.
fn single(all: &[Vec<Peak>; 2]) -> Vec<[Peak; 2]> {
    let pairs = twins(all);
    let recurs = |pair: &[Peak; 2]| {
        SIDES.into_iter().any(|side| {
            let mut alike = all[side].iter().filter(|it| are_alike([it.ns, pair[side].ns]));
            alike.any(|it| pairs.iter().all(|pair| pair[side] != *it))
        })
    };
    pairs.iter().copied().filter(|pair| !recurs(pair)).collect()
}

fn by_run(pairs: impl IntoIterator<Item = [Peak; 2]>) -> [Vec<Peak>; 2] {
    pairs.into_iter().map(<(_, _)>::from).unzip().into()
}

/// So many equal delays would have the same sum and variance.
fn delay_count(time: &RankTime) -> f64 {
    (time.delay_ns as f64 / time.delay_error_ns as f64).powi(2)
}

/// Takes a share of some peaks out of each rank's sums. Gives the most that a rank loses of each.
fn take_out(series: &mut Series, peaks: &[Peak], share: f64) -> Vec<i64> {
    let all_ns = series.steps.iter().map(|it| it.ns).sum::<i64>() as f64;
    let all_pieces = series.steps.iter().map(|it| it.pieces).sum::<u64>();
    let kept = 1. - share * peaks.iter().map(|it| it.ns).sum::<i64>() as f64 / all_ns;
    series.once.steady = 1. - kept * (1. - series.once.steady);
    series.once.pieces =
        share * peaks.iter().map(|it| it.pieces).sum::<u64>() as f64 / all_pieces.max(1) as f64;
    let most_ns = series.ranks.iter().map(|time| time.steady_ns).max().unwrap_or(0);
    for time in &mut series.ranks {
        time.steady_ns = part(time.steady_ns, kept);
    }
    peaks.iter().map(|peak| part(most_ns, share * peak.ns as f64 / all_ns)).collect()
}

fn part(ns: i64, share: f64) -> i64 {
    (ns as f64 * share) as i64
}

/// The steps that hold a rank's delays in a series: that of its only one, or else the run's `long` ones.
fn steps_of_delays(largest: Position, time: &RankTime, long: &[Peak]) -> Option<Vec<Position>> {
    let fit = |steps: usize| delay_count(time) < steps as f64 + 0.2;
    if fit(1) {
        return Some(vec![largest]);
    }
    let steps = long.iter().map(|peak| peak.position).collect_vec();
    (fit(steps.len()) && steps.contains(&largest)).then_some(steps)
}

/// By the steps that it may lie in.
type Taken = BTreeMap<Vec<Position>, i64>;

/// Shortens the steps by what was taken out of them. Series may have run side by side, so no step loses
/// more than the `share` of what it has over the median step.
fn shorten(run: &mut TraceSummary, taken_ns: &Taken, share: f64) -> i64 {
    let all = run.steps_ns.len();
    let usual_ns = median(run.steps_ns.iter().map(|&ns| ns as f64)) as i64;
    let mut rooms_ns =
        run.steps_ns.iter().map(|ns| part(ns - usual_ns, share).max(0)).collect_vec();
    for (positions, &(mut left_ns)) in taken_ns.iter().sorted_by_key(|it| it.0.len()) {
        let steps = positions.iter().flat_map(|&(at, count)| {
            // Another model's step may hold up the one that follows it.
            let end = ((at + 1) * all).div_ceil(count) + usize::from(count != all);
            at * all / count..end.min(all)
        });
        for at in steps {
            let ns = left_ns.min(rooms_ns[at]);
            for own_ns in [&mut run.steps_ns[at], &mut rooms_ns[at], &mut left_ns] {
                *own_ns -= ns;
            }
            run.set_aside_ns += ns;
        }
    }
    run.set_aside_ns
}

/// The steps that are far longer than usual.
fn long_steps(run: &TraceSummary, least_ns: i64) -> Vec<Peak> {
    let steps = (0..).zip(&run.steps_ns).map(|(step, &ns)| StepTime {
        step,
        ns,
        pieces: 1,
        longest_ns: ns,
    });
    peaks(&[(0..run.steps_ns.len() as u32).collect()], &steps.collect_vec(), least_ns)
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
    let long = by_run(twins(&runs.each_ref().map(|run| long_steps(run, least_ns))));
    let mut grown = BTreeMap::new();
    let mut fixed = |region: &str, ns: [i64; 2], positions| {
        let shares = fixed_shares(ns, positions);
        grown.extend(
            (shares != [1.; 2] && (ns[NEW] - ns[OLD]).abs() > least_ns)
                .then(|| (region.to_owned(), ns)),
        );
        shares
    };
    let mut taken_ns = [Taken::new(), Taken::new()];
    let [old, new] = runs.each_mut().map(|run| run.series.iter_mut());
    let both = old.merge_join_by(new, |a, b| (&a.region, a.kind).cmp(&(&b.region, b.kind)));
    for both in both.filter_map(|it| it.both()).map(<[_; 2]>::from) {
        let mut delays_ns = [Taken::new(), Taken::new()];
        let all_delays_ns =
            SIDES.map(|it| both[it].ranks.iter().map(|it| it.delay_ns).sum::<i64>());
        for at in 0..both[OLD].ranks.len() {
            let rank = both[OLD].ranks[at].rank;
            let Ok(other) = both[NEW].ranks.binary_search_by_key(&rank, |it| it.rank) else {
                continue;
            };
            let times = [both[OLD].ranks[at], both[NEW].ranks[other]];
            let steps = SIDES.map(|it| {
                let largest = position(&numberings[it], &both[it].steps, times[it].delay_step?)?;
                steps_of_delays(largest, &times[it], &long[it])
            });
            let lengths_ns = times.map(|time| time.delay_ns);
            if let [Some(old), Some(new)] = steps
                && old.len() == new.len()
                && is_same_step([old[0], new[0]])
                && lengths_ns[OLD] > least_ns
                && are_alike(lengths_ns)
                && (delay_count(&times[OLD]) - delay_count(&times[NEW])).abs() < 0.5
            {
                let fixed = fixed(&both[NEW].region, lengths_ns, [old[0], new[0]]);
                let shares = SIDES.map(|side| shares[side] * fixed[side]);
                for (side, at, steps) in [(OLD, at, old), (NEW, other, new)] {
                    let Series { ranks, once, .. } = &mut *both[side];
                    let RankTime { delay_ns, delay_error_ns, stretch_ns, steady_ns, .. } =
                        &mut ranks[at];
                    let out_ns = part(*delay_ns, shares[side]);
                    let most_ns = delays_ns[side].entry(steps).or_default();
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
        let single = single(&SIDES.map(|it| peaks(&numberings[it], &both[it].steps, least_ns)));
        let single = by_run(single.into_iter().map(|pair| {
            let fixed = fixed(&both[NEW].region, pair.map(|it| it.ns), pair.map(|it| it.position));
            SIDES.map(|side| Peak { ns: part(pair[side].ns, fixed[side]), ..pair[side] })
        }));
        for (side, delays_ns) in SIDES.into_iter().zip(delays_ns) {
            let peaks_ns = match &single[side][..] {
                [] => Vec::new(),
                peaks => take_out(both[side], peaks, shares[side]),
            };
            let peaks = single[side].iter().map(|peak| vec![peak.position]).zip(peaks_ns);
            for (steps, ns) in peaks.chain(delays_ns) {
                *taken_ns[side].entry(steps).or_default() += ns;
            }
        }
    }
    let out_ns =
        SIDES.map(|it| shorten(&mut runs[it], &taken_ns[it], shares[it])).into_iter().sum();
    for (region, ns) in grown {
        let [old, new] = ns.map(|it| time(Nanos(it)));
        runs[NEW].notes.push(format!(
            "In the last step, {region} took {new} against {old}. Either it grows with the number of steps, \
             as it is taken to here, or its pace has changed."
        ));
    }
    if out_ns > 0 {
        runs[NEW].notes.push(format!(
            "What both runs do equally often, such as a long first or last step, is spread over as many \
             steps in both. So the mean step of the run with fewer steps leaves out {} of that run.",
            time(Nanos(out_ns))
        ));
    }
}
