//! Reduces one rank's marks to the ways of cutting it into steps, one for each number of steps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{Nanos, Op};
use serde::{Deserialize, Serialize};

use super::level::START_UP_PERIODS;
use super::marks::{LONGEST_RUN, is_collective, may_wait};
use super::recurrences::{Place, Recurrences, is_broken};
use crate::table::mix;

/// A rank keeps so many periods by each of three measures.
const KEPT: usize = 16;
/// So many sampled marks tell how many there are in all.
const LEAST_SAMPLE: usize = 8;
/// Work of which one place has this share is one part.
const ONE_PART: f64 = 0.9;
/// More count as this, so that a few such numbers can be added up.
const MOST_MARKS: usize = 8_000;

/// What a period is like, on one rank or by the medians over several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Shape {
    /// How many steps it makes.
    pub count: u32,
    /// The call that ends a step.
    pub op: Op,
    pub length: Nanos,
    pub longest: Nanos,
    /// Its length in hundredths of a call. The count does not tell, as long marks miss early steps.
    pub calls: u64,
    /// The calls in all its steps but one.
    pub span: u64,
    /// In thousandths: see [`Recurrences::evenness`]; and how much of the rank's recurring work
    /// follows calls that come about this often, and not just in some longer period.
    pub evenness: u16,
    pub explained: u16,
    /// Likewise [`Recurrences::steadiness`] and [`Recurrences::likeness`].
    pub steadiness: u16,
    pub likeness: u16,
    /// How many of the rank's marks recur this often, and whether any is a single call, or a single
    /// call that communicates.
    pub marks: u16,
    pub has_call: bool,
    pub has_message: bool,
    /// How many of the first steps they may lack, for having too few calls before them.
    pub missed: u8,
    /// Whether most periods have a collective.
    pub has_collective: bool,
    /// Whether it is mostly global sums, as an iteration of a Krylov solver is.
    pub is_sums: bool,
    /// Whether it makes one of those sums again and again, as a solve does.
    pub has_solve: bool,
    /// Whether its work lies in several places, and not all after one call.
    pub has_parts: bool,
    /// The fewest and the most calls that it has. The first period may be a set-up, and is left out.
    pub gaps: (u32, u32),
}

impl Shape {
    /// Whether many rounds of `other` pass within one of its own, so that they are different loops.
    pub fn sits_out(&self, other: &Self) -> bool {
        let is_broken = |it: &Self| is_broken(it.count, it.gaps.1, it.span);
        is_broken(self) && !is_broken(other) && self.longest.0 / 2 > other.longest.0
    }

    /// Whether it makes the same calls as `other`, however often.
    pub fn is_same_loop(&self, other: &Self) -> bool {
        self.op == other.op && 8 * self.calls.abs_diff(other.calls) <= other.calls
    }
}

/// A way to cut one rank into steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Period {
    pub shape: Shape,
    pub cut: Cut,
    /// If the last step ends without the mark, the cut that leaves that step out.
    whole: Option<Cut>,
    /// The cut at the last of the collectives that come once in each step.
    pub at_collective: Option<Cut>,
    /// The loop's last event, if it goes on after the last mark, as with output in every few steps.
    pub loop_end: Option<u64>,
}

/// Where one rank's steps begin, and the mark that ends each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cut {
    pub mark: u64,
    pub start_event: u64,
    /// The first recurrence that was counted.
    pub first_event: u64,
    /// The last event of the last step, which need not end with the mark.
    pub last_event: u64,
}

impl Cut {
    fn at(mark: &Recurrences) -> Self {
        let (first_event, last_event) = (mark.first.event, mark.last.event);
        let events = (last_event - first_event) / u64::from(mark.count - 1);
        let start_event = match (first_event + 1).saturating_sub(events) {
            start if start < mark.earliest_event + events / 2 => mark.earliest_event,
            start => start,
        };
        Self { mark: mark.mark, start_event, first_event, last_event }
    }
}

/// What a [`super::finder::Finder`] learnt about one rank.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RankPattern {
    pub periods: Vec<Period>,
    /// A hash of the regions that its main loop calls from. Ranks of one model mostly agree in it.
    pub program: u64,
    /// If most of its calls are one round with a collective, and then just the same again.
    pub twice: Option<Period>,
    /// The same for all ranks that may be of one component. Only a survey with steps tells them apart.
    #[serde(skip)]
    pub component: u32,
}

impl RankPattern {
    /// For a loop that has not ended. What follows its last mark is part of the next step.
    pub fn end_at_marks(&mut self) {
        self.periods.iter_mut().for_each(|period| period.loop_end = None);
    }

    /// Drops the marks that only come a few times in each round of a regular loop, at unlike distances.
    /// Their count may be that of another model's steps by chance.
    pub fn drop_uneven_pieces(&mut self) {
        let shapes = self.periods.iter().map(|period| period.shape);
        let rounds = Vec::from_iter(shapes.filter(Shape::is_regular).map(|shape| shape.count));
        self.periods.retain(|Period { shape, .. }| {
            !(shape.is_irregular() && rounds.iter().any(|&count| shape.count % count == 0))
        });
    }

    /// For a rank that may be cut off, where only its mark shows that a step is whole.
    pub fn keep_whole_steps(&mut self) {
        self.end_at_marks();
        for period in &mut self.periods {
            if let Some(cut) = period.whole.take() {
                (period.cut, period.shape.count) = (cut, period.shape.count - 1);
                period.shape.span -= period.shape.calls / 100;
            }
        }
        // No other rank's count shows that a block of compute also comes in start-up, as the loop's calls do not.
        let loops = Vec::from_iter(self.periods.iter().copied().filter(|it| it.shape.has_message));
        self.periods.retain(|Period { shape, cut, .. }| {
            let precedes = |it: &Period| match shape.count.saturating_sub(it.shape.count) {
                _ if cut.first_event >= it.cut.start_event => false,
                // The first step may just lack the call.
                1 => shape.evenness < it.shape.evenness,
                2..=START_UP_PERIODS => shape.evenness <= it.shape.evenness,
                _ => false,
            };
            shape.has_message || !loops.iter().any(precedes)
        });
    }
}

/// `seen` are the marks that recur, ascending, on a rank that gets as far as `end`. Of those with long
/// periods, it may have only the sample that so many `halvings` leave. `new_calls` are the events at
/// which it makes some call for the first time.
pub(super) fn pattern(
    seen: &[&Recurrences],
    new_calls: &BTreeSet<u64>,
    end: Place,
    wanted: Option<u32>,
    halvings: u32,
) -> RankPattern {
    // A mark of the main loop recurs through most of the rank's work, or through most of its calls
    // and some of its work. Short of both, it must not be a brief phase before others.
    let is_main = |it: &&Recurrences| {
        let with_first = f64::from(it.count) / f64::from(it.count - 1);
        let calls = with_first * (it.last.call - it.first.call) as f64 / end.call as f64;
        let work = with_first * (it.work_ns() + 1.0) / (end.work_ns + 1.0);
        let active_ns = with_first * (it.last.active_ns - it.first.active_ns);
        let is_phase = end.active_ns - it.last.active_ns > 3.0 * active_ns && work.min(calls) < 0.5;
        (it.count > 2 && !is_phase || wanted.is_some())
            && (work >= 0.5 || (calls >= 0.5 && work >= 0.001))
    };
    let mut by_count = BTreeMap::<u32, Vec<&Recurrences>>::new();
    // A mark that spans several periods only repeats a shorter one, and misses more steps.
    for mark in seen.iter().copied().filter(is_main).filter(|it| u32::from(it.run) / 3 <= it.gaps.0)
    {
        by_count.entry(mark.count).or_default().push(mark);
    }
    let calls: Vec<_> = seen.iter().copied().filter(|it| it.is_call).collect();
    let found = by_count
        .into_values()
        .filter_map(|marks| period(marks, &calls, wanted.is_some(), halvings));
    let mut periods: Vec<Period> = found.collect();
    // A seam and a mark within the step make the same steps, and the second shows where they end.
    periods.reverse();
    periods.dedup_by(|Period { shape: seam, .. }, Period { shape: own, .. }| {
        let is_same = seam.count == own.count;
        if is_same {
            own.marks = own.marks.saturating_add(seam.marks);
            (own.missed, own.evenness) = (0, own.evenness.max(seam.evenness));
        }
        is_same
    });
    periods.sort_by_key(|Period { shape, .. }| {
        let merit = u32::from(shape.evenness) * u32::from(shape.marks.min(4));
        Reverse((Some(shape.count) == wanted, merit))
    });
    // A rank that is throttled has no even period, and must still keep the one that the others take.
    if let Some(rest) = periods.get_mut(KEPT..) {
        rest.sort_by_key(|it| Reverse(u64::from(it.shape.marks) * u64::from(it.shape.count)));
    }
    if let Some(rest) = periods.get_mut(2 * KEPT..) {
        rest.sort_by_key(|it| Reverse(u64::from(it.shape.marks) * u64::from(it.shape.steadiness)));
    }
    periods.truncate(3 * KEPT);
    let first_end = periods.iter().map(|period| period.cut.last_event).min().unwrap_or(u64::MAX);
    let late = seen.iter().filter(|it| it.count > 2 && it.last.event > first_end);
    let mut late = Vec::from_iter(late.map(|&it| (it.last.event, it)));
    late.sort_unstable_by_key(|&(event, _)| event);
    for period in &mut periods {
        period.loop_end = loop_end(period.cut, (seen, &late), new_calls);
        let start_event = start_up_end(period.cut, &calls, new_calls);
        for cut in
            [&mut period.cut].into_iter().chain(&mut period.whole).chain(&mut period.at_collective)
        {
            cut.start_event = cut.start_event.max(start_event.min(cut.first_event));
        }
    }
    let regions: BTreeSet<_> = calls.iter().copied().filter(is_main).map(|it| it.region).collect();
    let program = regions.into_iter().fold(0, |hash, region| mix(hash, region.0));
    RankPattern { periods, program, twice: twice(&calls, end), component: 0 }
}

/// The event after the last call that comes before all of the loop's own. However few such calls are, and so
/// however well they would fit into the first step, they are start-up.
fn start_up_end(cut: Cut, calls: &[&Recurrences], new_calls: &BTreeSet<u64>) -> u64 {
    let is_around = |call: &Recurrences| call.count == 2 && call.last.event > cut.last_event;
    let in_loop = calls.iter().filter(|call| call.last.event > cut.first_event && !is_around(call));
    let first = in_loop.map(|call| call.first.event).min().unwrap_or(0);
    let last_ones = calls.iter().map(|call| call.last.event).filter(|&event| event < first);
    last_ones
        .chain(new_calls.range(..first).next_back().copied())
        .max()
        .map_or(0, |event| event + 1)
}

/// The last event up to which a rank goes on after its last step as it did after earlier ones.
/// `late` has the marks that came over twice, in the order of their last events.
fn loop_end(
    cut: Cut,
    (seen, late): (&[&Recurrences], &[(u64, &Recurrences)]),
    new_calls: &BTreeSet<u64>,
) -> Option<u64> {
    let mark = seen[seen.binary_search_by_key(&cut.mark, |it| it.mark).ok()?];
    let shut_down = new_calls.range(cut.last_event + 1..).next().copied().unwrap_or(u64::MAX);
    let calls_later = |it: &Recurrences| it.last.call.saturating_sub(mark.last.call);
    let goes_on = |it: &Recurrences| {
        let run = u64::from(it.run);
        it.first.event <= cut.last_event
            && (calls_later(it) < run && it.count < mark.count || run == LONGEST_RUN)
    };
    let later = &late[late.partition_point(|it| it.0 <= cut.last_event)..];
    let near =
        later.partition_point(|it| it.0 < shut_down && calls_later(it.1) < mark.gaps.1.into());
    later[..near].iter().rfind(|it| goes_on(it.1)).map(|it| it.0)
}

/// Much comes twice by chance, so two rounds count only if every call in them comes as often in both.
fn twice(calls: &[&Recurrences], end: Place) -> Option<Period> {
    let reach = |it: &Recurrences| it.last.call - it.first.call;
    let meetings = calls.iter().filter(|it| it.count == 2 && is_collective(it.op));
    let length = meetings.map(|it| reach(it)).filter(|&it| 3 * it >= end.call).min()?;
    let in_both = Vec::from_iter(calls.iter().copied().filter(|it| reach(it) >= length));
    let first = in_both.iter().map(|it| it.first.call).min()?;
    let last = in_both.iter().map(|it| it.last.call).max()?;
    let is_paired = |it: &&Recurrences| it.count.is_multiple_of(2);
    let is_exact = in_both.iter().all(is_paired)
        && in_both.iter().map(|it| u64::from(it.count)).sum::<u64>() == 2 * length
        && last - first + 1 == 2 * length;
    let once_each = in_both.iter().copied().filter(|it| it.count == 2 && reach(it) == length);
    period(once_each.collect(), calls, true, 0).filter(|_| is_exact)
}

/// The period of some marks that recur equally often. Unless `any` will do, it must be one in which
/// the rank turns to its partners: a loop that only posts messages is a piece of the one that waits.
fn period(
    mut marks: Vec<&Recurrences>,
    calls: &[&Recurrences],
    any: bool,
    halvings: u32,
) -> Option<Period> {
    // Evenness forgives the longest period, and two bursts have as many marks only by chance.
    let is_unbroken =
        |it: &&Recurrences| !is_broken(it.count, it.gaps.1, it.last.call - it.first.call);
    if marks.iter().any(is_unbroken) {
        marks.retain(is_unbroken);
    }
    let evenness = marks.iter().map(|it| it.evenness()).fold(0.0, f64::max);
    marks.retain(|it| it.evenness() >= 0.95 * evenness);
    // A loop stops at the end of a step, so the mark that comes last is nearest to it.
    let latest = *marks.iter().max_by_key(|it| it.last.event)?;
    let count = latest.count;
    // Start-up has loops of its own, so calls that end before the mark's loop do not count.
    let mut calls = calls.to_vec();
    calls.retain(|call| call.last.event >= latest.first.event);
    let waits = || calls.iter().filter(|call| may_wait(call.op));
    let turns: f64 = waits().map(|call| call.bursts()).sum();
    let as_often = waits().map(|call| u64::from(call.count)).sum::<u64>() >= u64::from(count);
    let has_work = marks.iter().any(|it| it.work_ns() > it.longest_ns);
    if !any && as_often && has_work && 2.0 * turns < f64::from(count) {
        return None;
    }

    calls.retain(|call| call.first.event <= latest.last.event);
    let usual: Vec<_> = calls.iter().filter(|call| call.count >= count / 3 * 2).copied().collect();
    let carried_ns = |calls: &[&Recurrences]| calls.iter().map(|it| it.carried_ns).sum::<f64>();
    let times = |is: fn(Op) -> bool| -> u64 {
        calls
            .iter()
            .filter(|call| is(call.op) && call.count >= count / 3)
            .map(|call| u64::from(call.count))
            .sum()
    };
    let sums = times(is_collective);
    let has_call = marks.iter().any(|it| it.is_call);
    let earliest = *marks.iter().min_by_key(|it| it.last.event)?;
    let beyond = if has_call { None } else { end_beyond_seam(earliest, &usual) };
    let mark = if beyond.is_some() { earliest } else { latest };
    let gaps = u64::from(count - 1);
    let length_calls = 100 * (mark.last.call - mark.first.call) / gaps;
    let missed =
        marks.iter().map(|it| (100 * u64::from(it.run - 1)).div_ceil(length_calls)).min()?;
    let sampled = marks.iter().filter(|it| it.mark.leading_zeros() >= halvings).count();
    let all_marks = marks.len().max(if sampled < LEAST_SAMPLE { 0 } else { sampled << halvings });
    let shape = Shape {
        count: count.saturating_add(beyond.is_some().into()),
        op: mark.op,
        length: Nanos((mark.last.end - mark.first.end).0 / gaps as i64),
        longest: Nanos(mark.slowest_ns as i64),
        calls: length_calls,
        span: mark.last.call - mark.first.call + beyond.map_or(0, |_| length_calls / 100),
        evenness: (evenness * 1000.0) as u16,
        explained: (1000.0 * (carried_ns(&usual) + 1.0) / (carried_ns(&calls) + 1.0)) as u16,
        steadiness: (1000.0 * marks.iter().map(|it| it.steadiness()).fold(0.0, f64::max)) as u16,
        likeness: (1000.0 * marks.iter().map(|it| it.likeness()).fold(0.0, f64::max)) as u16,
        marks: all_marks.min(MOST_MARKS) as u16,
        has_call,
        has_message: marks.iter().any(|it| it.is_call && it.op != Op::Compute),
        missed: if beyond.is_some() { 0 } else { missed as u8 },
        has_collective: usual.iter().any(|call| is_collective(call.op)),
        is_sums: 2 * sums >= 3 * u64::from(count) && 3 * sums >= times(may_wait),
        has_solve: usual.iter().any(|call| is_collective(call.op) && call.count / 3 >= count),
        has_parts: usual.iter().all(|call| call.carried_ns < ONE_PART * carried_ns(&usual)),
        gaps: mark.gaps,
    };
    let collectives = marks.iter().filter(|it| it.is_call && is_collective(it.op));
    let at_collective = collectives.max_by_key(|it| it.first.event).map(|it| Cut::at(it));
    let (cut, whole) = (Cut::at(mark), beyond.map(|_| Cut::at(latest)));
    Some(Period {
        shape,
        cut: Cut { last_event: beyond.unwrap_or(cut.last_event), ..cut },
        whole,
        at_collective,
        loop_end: None,
    })
}

/// A step that has no call of its own shows only where it joins the next, so its mark comes once
/// less than it does. Then a whole step's calls lie on either side, and this gives their last event.
fn end_beyond_seam(mark: &Recurrences, usual: &[&Recurrences]) -> Option<u64> {
    let each_step = || usual.iter().filter(|call| call.count > mark.count);
    let (first, last) = (mark.first.call, mark.last.call);
    if each_step()
        .any(|call| call.first.call > first || call.last.call + u64::from(mark.run) <= last)
    {
        return None;
    }
    let head = first - each_step().map(|call| call.first.call).min()?;
    let end = each_step().map(|call| call.last).max_by_key(|place| place.call)?;
    let (tail, (fewest, most)) = (end.call.saturating_sub(last), mark.gaps);
    let (fewest, most) = (u64::from(fewest), u64::from(most));
    // Around a seam's marks lie two steps, and around others one and the set-up.
    let mean = (last - first) / u64::from(mark.count - 1);
    let is_seam = 2 * head.min(tail) >= fewest && 2 * (head + tail) >= 3 * mean;
    (is_seam && tail <= 2 * most && u64::from(mark.run) <= fewest).then_some(end.event)
}
