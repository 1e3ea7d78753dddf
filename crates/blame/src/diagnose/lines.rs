//! Turns the table's entries into lines: what one rank, or one group of peers, lost in steps of one sort.
//!
//! Lines only decide how losses are presented. Whatever is in no line is still lost time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use itertools::Itertools;

use super::thresholds::{ALIKE, DENSE_SHARE, FEWEST, OTHER_KIND, SPELL_STEPS, WIDEST_LINE};
use crate::ranges::joined;

/// So much was lost in each of some phases in a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Span {
    pub phases: RangeInclusive<u32>,
    pub step_ns: i64,
}

impl Span {
    pub fn steps(&self) -> u32 {
        self.phases.end() - self.phases.start() + 1
    }
}

/// Adds up spans that may overlap into ascending ones that do not.
pub(super) fn sum(spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut changes = BTreeMap::<u32, i64>::new();
    for Span { phases, step_ns } in spans {
        *changes.entry(*phases.start()).or_default() += step_ns;
        *changes.entry(phases.end() + 1).or_default() -= step_ns;
    }
    let mut step_ns = 0;
    let spans = changes.into_iter().tuple_windows().map(|((first, change), (end, _))| {
        step_ns += change;
        Span { phases: first..=end - 1, step_ns }
    });
    spans.filter(|span| span.step_ns > 0).collect()
}

/// Takes ascending spans.
pub(super) fn lost_in(spans: &[Span], phase: u32) -> i64 {
    let next = spans.get(spans.partition_point(|it| *it.phases.end() < phase));
    next.filter(|it| it.phases.contains(&phase)).map_or(0, |it| it.step_ns)
}

/// Some ascending spans, of which there is at least one.
#[derive(Clone, Debug)]
pub(super) struct Line {
    pub spans: Vec<Span>,
    pub steps: u32,
    pub lost_ns: i64,
}

impl Line {
    pub fn new(mut spans: Vec<Span>) -> Self {
        assert!(!spans.is_empty(), "a line has a span");
        spans.sort_by_key(|span| *span.phases.start());
        let steps = spans.iter().map(Span::steps).sum();
        let lost_ns = spans.iter().map(|span| span.step_ns * i64::from(span.steps())).sum();
        Self { spans, steps, lost_ns }
    }

    pub fn step_ns(&self) -> i64 {
        self.lost_ns / i64::from(self.steps)
    }

    /// From its first phase to its last.
    pub fn extent(&self) -> RangeInclusive<u32> {
        *self.spans[0].phases.start()..=*self.spans[self.spans.len() - 1].phases.end()
    }

    /// The least and the most that it lost in a phase.
    pub fn sizes_ns(&self) -> RangeInclusive<i64> {
        let sizes = self.spans.iter().map(|span| span.step_ns).minmax().into_option();
        sizes.map_or(0..=0, |(least, most)| least..=most)
    }

    pub fn phases(&self) -> Vec<RangeInclusive<u32>> {
        joined(self.spans.iter().map(|span| span.phases.clone()))
    }

    pub fn has(&self, phase: u32) -> bool {
        let next = self.spans.partition_point(|span| *span.phases.end() < phase);
        self.spans.get(next).is_some_and(|span| span.phases.contains(&phase))
    }

    /// How many phases both have.
    pub fn shared_steps(&self, other: &Self) -> u32 {
        let (mut left, mut right) = (self.spans.iter().peekable(), other.spans.iter().peekable());
        let mut shared = 0;
        while let (Some(&one), Some(&two)) = (left.peek(), right.peek()) {
            let (one, two) = (&one.phases, &two.phases);
            shared += (one.end().min(two.end()) + 1).saturating_sub(*one.start().max(two.start()));
            _ = if one.end() < two.end() { left.next() } else { right.next() };
        }
        shared
    }

    /// Whether the two have nearly the same phases.
    pub fn has_steps_of(&self, other: &Self) -> bool {
        let shared = self.shared_steps(other);
        f64::from(shared) >= DENSE_SHARE * f64::from(self.steps + other.steps - shared)
    }

    /// In each phase, the most that any of some lines lost.
    pub fn worst<'a>(lines: impl Iterator<Item = &'a Self>) -> Self {
        let mut worst = BTreeMap::<u32, i64>::new();
        for span in lines.flat_map(|line| &line.spans) {
            for phase in span.phases.clone() {
                let ns = worst.entry(phase).or_default();
                *ns = span.step_ns.max(*ns);
            }
        }
        Self::new(
            worst.into_iter().map(|(at, step_ns)| Span { phases: at..=at, step_ns }).collect(),
        )
    }
}

/// Splits spans that ascend by size at clear gaps, and at the widest gap while they are too unlike.
fn by_size(spans: &[Span], found: &mut Vec<Line>) {
    let ratio = |low: &Span, high: &Span| high.step_ns as f64 / low.step_ns as f64;
    let gaps = (1..spans.len()).map(|at| (at, ratio(&spans[at - 1], &spans[at])));
    let is_wide = ratio(&spans[0], &spans[spans.len() - 1]) > WIDEST_LINE;
    match gaps.max_by(|left, right| left.1.total_cmp(&right.1)) {
        Some((at, gap)) if gap >= ALIKE || is_wide => {
            // Where sizes thin out evenly, the gaps between the smallest are the widest by chance.
            let middle =
                spans.partition_point(|span| ratio(span, &spans[spans.len() - 1]) > WIDEST_LINE);
            let at = if gap >= ALIKE { at } else { middle };
            by_size(&spans[at..], found);
            by_size(&spans[..at], found);
        }
        _ => found.push(Line::new(spans.to_vec())),
    }
}

/// Parts a stretch from the scattered steps around it that happen to have lost as much.
fn by_time(line: Line, all_steps: u32, found: &mut Vec<Line>) {
    let (mut best, mut open) = ((0, 0..0), (0i64, 0));
    for (at, span) in line.spans.iter().enumerate() {
        let gap =
            at.checked_sub(1).map_or(0, |it| span.phases.start() - line.spans[it].phases.end() - 1);
        open.0 -= 2 * i64::from(gap);
        open = if open.0 <= 0 { (0, at) } else { open };
        open.0 += i64::from(span.steps());
        best = if open.0 > best.0 { (open.0, open.1..at + 1) } else { best };
    }
    let stretch = Line::new(line.spans[best.1.clone()].to_vec());
    let (length, rest) = (stretch.extent().count() as u32, line.steps - stretch.steps);
    let is_apart = stretch.steps > FEWEST as u32
        && f64::from(stretch.steps) >= DENSE_SHARE * f64::from(length)
        && rest > 0
        && rest < stretch.steps
        && 4 * rest < all_steps.saturating_sub(length);
    if is_apart {
        found.push(stretch);
        found.push(Line::new([&line.spans[..best.1.start], &line.spans[best.1.end..]].concat()));
    } else {
        found.push(line);
    }
}

/// Whether two lines fill one stretch between them, as a rank's that is slow in long and short steps.
fn fill_a_stretch(larger: &Line, smaller: &Line) -> bool {
    let (outer, inner) = (larger.extent(), smaller.extent());
    let (length, slack) = (outer.clone().count() as u32, 2 + larger.steps / 8);
    // Another rank's delays move the median of a few peers, and with it what this rank loses.
    let is_alike = larger.step_ns() < 2 * smaller.step_ns();
    larger.steps >= FEWEST as u32
        && (is_alike || f64::from(length) <= OTHER_KIND * f64::from(larger.steps))
        && inner.start() + slack >= *outer.start()
        && *inner.end() <= outer.end() + slack
        && smaller.steps * 8 + larger.steps * 8 >= 7 * length
}

/// The spells among ascending spans that each lost at least some time.
pub(super) fn spells(spans: &[Span], least_ns: i64) -> Vec<Line> {
    let is_near = |one: &Span, next: &Span| next.phases.start() - one.phases.end() <= SPELL_STEPS;
    let is_spell = |it: &Line| {
        it.steps >= SPELL_STEPS
            && 2 * it.steps as usize > it.extent().count()
            && it.lost_ns >= least_ns
    };
    let (spells, rest): (Vec<_>, Vec<_>) =
        spans.chunk_by(is_near).map(|it| Line::new(it.to_vec())).partition(is_spell);
    // Among far more scattered steps, some lie close by chance.
    let steps = |all: &[Line]| all.iter().map(|it| it.steps).sum::<u32>();
    if 2 * steps(&spells) < steps(&rest) { Vec::new() } else { spells }
}

/// Divides what was lost in the steps of a group that has so many, largest losses first.
pub(super) fn divide(mut spans: Vec<Span>, all_steps: u32) -> Vec<Line> {
    spans.sort_by_key(|span| span.step_ns);
    let (mut sized, mut lines) = (Vec::new(), Vec::<Line>::new());
    if !spans.is_empty() {
        by_size(&spans, &mut sized);
    }
    let joined =
        sized.into_iter().coalesce(|larger, smaller| match fill_a_stretch(&larger, &smaller) {
            true => Ok(Line::new([larger.spans, smaller.spans].concat())),
            false => Err((larger, smaller)),
        });
    joined.for_each(|line| by_time(line, all_steps, &mut lines));
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divided(lost_ms: impl Fn(u32) -> i64) -> Vec<(RangeInclusive<u32>, u32)> {
        let spans = (0..200).map(|at| Span { phases: at..=at, step_ns: lost_ms(at) * 1_000_000 });
        divide(sum(spans), 200).iter().map(|line| (line.extent(), line.steps)).collect()
    }

    #[test]
    fn a_stall_and_a_stretch_are_parted_from_hiccups() {
        let lost_ms = |step| match step {
            120 => 300,
            100..150 | 7 | 180 => 4,
            _ => 0,
        };
        assert_eq!(divided(lost_ms), [(120..=120, 1), (100..=149, 49), (7..=180, 2)]);
    }

    #[test]
    fn a_stretch_of_long_and_short_steps_is_one_line() {
        let lost_ms = |step: u32| i64::from((50..90).contains(&step)) * [20, 40][step as usize % 2];
        assert_eq!(divided(lost_ms), [(50..=89, 40)]);
    }
}
