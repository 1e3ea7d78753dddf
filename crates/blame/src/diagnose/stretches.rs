//! Finds the stretches of steps in which a rank lost more than it does otherwise.
//!
//! On a rank that is slow on and off anyway, the sizes of a fault's losses mingle with the rank's own, so
//! only time tells them apart. A stretch is *distinct* if nearly all its steps reach some size, it begins
//! and ends sharply, and the rank reaches that size for half as long in at most one other place.

use std::ops::{Range, RangeInclusive};

use itertools::Itertools;

use super::lines::{Line, Span};
use super::thresholds::{ALIKE, DENSE_SHARE, FEWEST, OTHER_KIND, SPELL_STEPS, WIDEST_LINE};

/// A step reaches a size if it has this share of it, so that scatter divides no stretch.
const ABOUT: f64 = 0.85;
/// So many sizes are tried, and so many stretches looked for.
const TRIED_SIZES: u32 = 12;
const MOST_STRETCHES: usize = 3;

/// Gives the loss in a single phase.
type LostIn<'a> = &'a dyn Fn(u32) -> f64;

/// Some steps in a row that lost alike, or nothing.
#[derive(Clone, Debug)]
struct Run {
    span: Span,
    size: f64,
}

fn steps<'a>(runs: impl IntoIterator<Item = &'a Run>) -> u32 {
    runs.into_iter().map(|run| run.span.steps()).sum()
}

fn phases(runs: &[Run]) -> impl DoubleEndedIterator<Item = u32> {
    runs.iter().flat_map(|run| run.span.phases.clone())
}

/// The size of the middle step.
fn middle<'a>(runs: impl Iterator<Item = &'a Run> + Clone) -> Option<f64> {
    let (all, mut seen) = (steps(runs.clone()), 0);
    let reaches = |run: &&Run| {
        seen += run.span.steps();
        2 * seen > all
    };
    runs.sorted_by(|left, right| left.size.total_cmp(&right.size)).find(reaches).map(|run| run.size)
}

/// The runs among which the steps that reach a size most outnumber four times the others, and by how many.
fn densest(runs: &[Run], size: f64) -> (i64, Range<usize>) {
    let (mut best, mut open) = ((0, 0..0), (0, 0));
    for (at, run) in runs.iter().enumerate() {
        open = if open.0 <= 0 { (0, at) } else { open };
        open.0 += i64::from(run.span.steps()) * if run.size >= size { 1 } else { -4 };
        best = if open.0 > best.0 { (open.0, open.1..at + 1) } else { best };
    }
    best
}

fn second_densest(both: [&[Run]; 2], size: f64) -> i64 {
    let scores = both.into_iter().flat_map(|runs| {
        let (score, places) = densest(runs, size);
        [score, densest(&runs[..places.start], size).0, densest(&runs[places.end..], size).0]
    });
    scores.sorted().nth_back(1).unwrap_or(0)
}

/// The log-likelihood of so many hits in so many steps, at their own rate.
fn likelihood(hits: u32, steps: u32) -> f64 {
    let counts = [hits, steps - hits].into_iter().filter(|&count| count > 0).map(f64::from);
    counts.map(|count| count * libm::log(count / f64::from(steps))).sum()
}

/// The distinct stretch at a size, with how well it parts the steps that reach that from the others.
fn distinct_at(
    runs: &[Run],
    size: f64,
    least_share: f64,
    lost_in: LostIn,
) -> Option<(f64, Range<usize>)> {
    let (score, places) = densest(runs, size);
    let (before, inside, after) =
        (&runs[..places.start], &runs[places.clone()], &runs[places.end..]);
    let hits = |runs: &[Run]| steps(runs.iter().filter(|run| run.size >= size));
    let ([length, all], [own_hits, all_hits]) =
        ([inside, runs].map(steps), [inside, runs].map(hits));
    if length < SPELL_STEPS
        || all - length < SPELL_STEPS
        || f64::from(own_hits) < DENSE_SHARE * f64::from(length)
        || f64::from(own_hits) < least_share * f64::from(all_hits)
        || 2 * second_densest([before, after], size) > score
    {
        return None;
    }
    let near = (length / 16).max(FEWEST as u32);
    let lost = |phases: &mut dyn Iterator<Item = u32>| {
        let all = phases.take(near as usize).map(lost_in).sorted_by(f64::total_cmp).collect_vec();
        all.get(all.len() / 2).copied()
    };
    let edges = [
        (lost(&mut phases(inside)), lost(&mut phases(before).rev())),
        (lost(&mut phases(inside).rev()), lost(&mut phases(after))),
    ];
    let is_sharp = edges.iter().all(|&(within, beside)| within >= beside.map(|size| ALIKE * size));
    // One of the rank's own spells may touch it, and blur that end.
    let has_spells = || second_densest([before, after], size / ALIKE) >= SPELL_STEPS.into();
    let parted = likelihood(own_hits, length) + likelihood(all_hits - own_hits, all - length);
    (is_sharp || has_spells()).then(|| (parted - likelihood(all_hits, all), places))
}

/// It has at least a share of all the steps that reach its size.
fn most_distinct(runs: &[Run], least_share: f64, lost_in: LostIn) -> Option<Range<usize>> {
    let lost = runs.iter().filter(|run| run.size > 0.);
    let largest_first =
        lost.sorted_by(|left, right| right.size.total_cmp(&left.size)).collect_vec();
    let (all, mut seen, mut next) = (steps(largest_first.iter().copied()), 0, SPELL_STEPS);
    // Sizes that twice as many steps reach as the last, and then a fixed part of all more, and those at a gap.
    let sizes = largest_first.iter().enumerate().filter(|&(at, run)| {
        seen += run.span.steps();
        let is_at_gap =
            largest_first.get(at + 1).is_none_or(|lower| ALIKE * lower.size <= run.size);
        let is_tried = seen >= next || is_at_gap && seen >= SPELL_STEPS;
        next = if is_tried { seen + seen.min(all / TRIED_SIZES) } else { next };
        is_tried
    });
    let found =
        sizes.filter_map(|(_, run)| distinct_at(runs, ABOUT * run.size, least_share, lost_in));
    let found = found.sorted_by(|left, right| right.0.total_cmp(&left.0));
    // The best may be one of the rank's own spells, on top of a fault that is far longer.
    found.map(|(_, places)| places).reduce(|best, other| {
        let holds_it = other.start <= best.start && best.end <= other.end;
        let is_longer = steps(&runs[other.clone()]) >= 2 * steps(&runs[best.clone()]);
        let outside = [&runs[..other.start], &runs[other.end..]].concat();
        let is_a_spell =
            || take_slower(&mut runs[other.clone()].to_vec(), &outside, lost_in).is_none();
        if holds_it && is_longer && least_share == 0. && is_a_spell() { other } else { best }
    })
}

/// Takes out of a stretch the few steps that lie clear of the others and come singly, or lie far above.
fn take_stalls(runs: &mut Vec<Run>, stalls: &mut Vec<Run>) {
    let (all, mut below) = (steps(&*runs), 0);
    let widest = WIDEST_LINE.sqrt() * middle(runs.iter()).unwrap_or(0.);
    let sorted = runs.iter().sorted_by(|left, right| left.size.total_cmp(&right.size));
    let first = sorted.tuple_windows().find(|(lower, run)| {
        below += lower.span.steps();
        let are_few = OTHER_KIND * f64::from(all - below) < f64::from(all);
        are_few && (run.size >= ALIKE * lower.size || run.size > widest)
    });
    let Some(least) = first.map(|(_, run)| run.size) else { return };
    for row in std::mem::take(runs).chunk_by(|left, right| left.size.min(right.size) >= least) {
        let is_brief = (steps(row) as usize) < FEWEST;
        for run in row {
            let is_stall = run.size >= least && (is_brief || run.size > widest);
            if is_stall { &mut *stalls } else { &mut *runs }.push(run.clone());
        }
    }
}

/// Takes out of a stretch a far slower one within it, unless the rank has such spells `outside` too.
fn take_slower(runs: &mut Vec<Run>, outside: &[Run], lost_in: LostIn) -> Option<Vec<Run>> {
    let places = most_distinct(runs, DENSE_SHARE, lost_in)?;
    let others = runs[..places.start].iter().chain(&runs[places.end..]);
    let (own, others) = (middle(runs[places.clone()].iter())?, middle(others)?);
    let by_chance = densest(outside, (own - others) / 2.).0;
    (own >= 2. * others && i64::from(steps(&runs[places.clone()])) >= 2 * by_chance)
        .then(|| runs.drain(places).collect())
}

fn lost(runs: Vec<Run>) -> Vec<Span> {
    runs.into_iter().map(|run| run.span).filter(|span| span.step_ns > 0).collect()
}

/// Parts ascending spans within some phases into distinct stretches, and the rest. `size` gives what a
/// span lost in a step, in a measure in which a fault's steps are alike.
pub(super) fn part(
    spans: Vec<Span>,
    phases: &RangeInclusive<u32>,
    size: impl Fn(&Span) -> f64,
    lost_in: LostIn,
) -> (Vec<Line>, Vec<Span>) {
    let (mut runs, mut next) = (Vec::new(), *phases.start());
    let clean = |phases: Range<u32>| {
        let span = || Span { phases: phases.start..=phases.end - 1, step_ns: 0 };
        (!phases.is_empty()).then(|| Run { span: span(), size: 0. })
    };
    for span in spans {
        let (first, last) = span.phases.clone().into_inner();
        runs.extend(clean(next..first));
        runs.push(Run { size: size(&span), span });
        next = last + 1;
    }
    runs.extend(clean(next..phases.end() + 1));
    let (mut found, mut stalls) = (Vec::new(), Vec::new());
    // One of many spells is the longest by chance, so a further stretch must be about alone at its size.
    while found.len() < MOST_STRETCHES
        && let Some(places) =
            most_distinct(&runs, if found.is_empty() { 0. } else { DENSE_SHARE }, lost_in)
    {
        let mut inside = runs.drain(places).collect_vec();
        for mut stretch in take_slower(&mut inside, &runs, lost_in).into_iter().chain([inside]) {
            take_stalls(&mut stretch, &mut stalls);
            found.extend(Some(lost(stretch)).filter(|spans| !spans.is_empty()).map(Line::new));
        }
    }
    runs.extend(stalls);
    (found, lost(runs))
}

#[cfg(test)]
mod tests {
    use super::super::lines::sum;
    use super::*;

    fn stretches(lost_us: impl Fn(u32) -> u32) -> Vec<RangeInclusive<u32>> {
        let span = |at| Span { phases: at..=at, step_ns: i64::from(lost_us(at)) * 1_000 };
        part(sum((0..400).map(span)), &(0..=399), |span| span.step_ns as f64, &|at| {
            lost_us(at).into()
        })
        .0
        .iter()
        .map(Line::extent)
        .collect()
    }

    #[test]
    fn a_stretch_is_parted_from_shorter_ones_of_its_size() {
        let on_and_off = |step| 300 * u32::from(step % 40 < 15);
        assert_eq!(stretches(on_and_off), []);
        let fault = |step| 300 * u32::from((190..310).contains(&step));
        assert_eq!(stretches(|step| on_and_off(step) + fault(step)), [190..=309]);
    }

    #[test]
    fn a_stretch_within_another_is_one_of_its_own_but_a_ramp_is_divided_only_at_its_foot() {
        let lost_us =
            |step| 100 * u32::from(step >= 100) + 120 * u32::from((200..240).contains(&step));
        assert_eq!(stretches(lost_us), [200..=239, 100..=399]);
        let ramp = stretches(|step| step.saturating_sub(99));
        assert!(ramp[0].contains(&140) && ramp[0].contains(&399), "{ramp:?}");
    }
}
