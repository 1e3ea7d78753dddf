//! Finds the [deadlines](super::deadlines) for a section's start, by going back from its end along
//! the few paths that can be the longest.
//!
//! A *way* leads back from a point whose deadlines are known to one of its causes. Its *potential* is
//! the most that a path along it can take: the cause's [ceiling](super::ceilings), and the longest that
//! the rest does. Each round follows the ways with the highest potential. An end is settled once a
//! path that has been followed to the start is as long there as any potential that is left.
//!
//! The order only decides how soon that is. What is not settled when the search stops is left out.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use super::ceilings::{Ceilings, Section, Terms};
use super::deadlines::{Earliest, Piece, before_work, near, push, within};
use super::dials::Dials;
use super::legs::{Leg, Source, Value, Work};
use super::marks::Mark;
use crate::engine::SimError;
use crate::engine::slots::STRAY;
use crate::stop;
use crate::vector::{in_lanes, prefetch};

/// How many ways the first round follows side by side. Each later one follows half as many more.
const FIRST_WIDTH: usize = 64;
/// How many legs wait for memory together.
const VISITS: usize = 12;
/// What it takes to read a leg and to take a piece through its work, counted in pieces that are merged.
const LEG_EFFORT: u64 = 60;
const WORK_EFFORT: u64 = 4;
/// An end that is left out costs a run as much as this many sections, if it is the one that the run needs.
const OPEN_SECTIONS: f64 = 256.;

/// What a search may take.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    pub effort: u64,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug)]
struct Way {
    potential_ns: i64,
    /// At a join, inputs with a higher ceiling have been followed.
    value: Value,
    /// Its deadlines are so much earlier than some of the pieces.
    cost_ns: i64,
    pieces: [u32; 2],
}

/// Memory that one section leaves to the next.
#[derive(Debug, Default)]
pub(super) struct Memory {
    pieces: Vec<Piece>,
    /// The ways of this round, and for each the step and lane that it leads to, with its index.
    taken: Vec<Way>,
    queue: BinaryHeap<(u64, u32)>,
    /// Those that wait for a later round.
    left: Vec<Way>,
    unrated: Vec<Way>,
    /// The ends that are not settled.
    open: Vec<Range<i64>>,
    /// The deadlines of the paths that have reached the start, and those at one step.
    at_start: Earliest,
    at_step: Earliest,
    lists: [Vec<Piece>; 2],
    visits: Vec<Visit>,
}

/// A leg or a join, with the ways that lead to it.
#[derive(Debug, Default)]
struct Visit {
    step: u32,
    ways: Vec<Way>,
    leg: Leg,
}

struct Search<'a> {
    terms: Terms<'a>,
    section: &'a Section,
    dials: Dials,
    memory: &'a mut Memory,
    /// This round's ways have at least this potential.
    bar_ns: i64,
    /// Some path is known to take so long at every open end.
    floor_ns: i64,
    width: usize,
    effort: u64,
}

/// Gives those for the ends that it has settled, and takes its effort off the budget.
pub(super) fn deadlines(
    terms: Terms<'_>,
    (ceilings, section): (&mut Ceilings, &Section),
    memory: &mut Memory,
    budget: &mut Budget,
) -> Result<Vec<Piece>, SimError> {
    let period = 0..terms.cycle.period_ns;
    memory.pieces.clear();
    memory.pieces.push(Piece::before(period.clone(), 0));
    memory.open = vec![period.clone()];
    memory.at_start.clear();
    memory.at_start.add(&mut vec![Piece::before(period.clone(), section.least_ns)]);
    (memory.at_start.effort, memory.at_step.effort) = (0, 0);
    memory.queue.clear();
    memory.unrated.clear();
    memory.left.clear();
    memory.left.extend(section.ends.iter().map(|&(tile, slot)| {
        let value = ceilings.slot(section, tile, slot);
        Way { potential_ns: value.ceiling_ns, value, cost_ns: 0, pieces: [0, 1] }
    }));
    let mut search = Search {
        terms,
        section,
        dials: Dials::of(terms.cycle),
        memory,
        bar_ns: 0,
        floor_ns: 0,
        width: FIRST_WIDTH,
        effort: 0,
    };
    while search.settle(*budget) {
        search.round(ceilings, *budget)?;
        search.width += search.width / 2;
    }
    budget.effort = budget.effort.saturating_sub(search.effort());
    let starts = [0].into_iter().chain(memory.open.iter().map(|own| own.end));
    let ends = memory.open.iter().map(|own| own.start).chain([period.end]);
    let (settled, mut all) = (Vec::from_iter(starts.zip(ends).map(|(a, b)| a..b)), Vec::new());
    within(memory.at_start.all(), &settled, |piece| push(&mut all, piece));
    Ok(all)
}

/// Gives the time from a piece's deadlines to its ends, counted as the ceilings are: for each range of ends
/// in which that is even, or rises or falls as they do, the first and the last.
#[inline(always)]
fn lengths(terms: &Terms<'_>, piece: &Piece, mut each: impl FnMut(Range<i64>, [i64; 2])) {
    let mut between = |from: &Piece, to: Piece| {
        each(to.from_ns..to.to_ns, [to.from_ns, to.to_ns - 1].map(|ns| to.at(ns) - from.at(ns)))
    };
    let ends = |own: &Piece| Piece::before(own.from_ns..own.to_ns, 0);
    let Some(phase) = terms.shared_phase else { return between(piece, ends(piece)) };
    let free = |ns| terms.cycle.free_until(phase, ns);
    piece.map(free, |from| ends(&from).map(free, |to| between(&from, to)));
}

#[inline(always)]
fn longest_ns(terms: &Terms<'_>, piece: &Piece) -> i64 {
    let mut most_ns = 0;
    lengths(terms, piece, |_, [first_ns, last_ns]| most_ns = most_ns.max(first_ns).max(last_ns));
    most_ns
}

impl Way {
    fn pieces(&self) -> Range<usize> {
        self.pieces[0] as usize..self.pieces[1] as usize
    }
}

impl Search<'_> {
    fn effort(&self) -> u64 {
        self.effort + self.memory.at_start.effort + self.memory.at_step.effort
    }

    /// The share of the budget that it has used.
    fn used(&self, budget: Budget) -> f64 {
        let Memory { pieces, taken, left, .. } = &*self.memory;
        match size_of_val(&**pieces) + size_of_val(&**left) + size_of_val(&**taken) > budget.bytes {
            true => 1.,
            false => (self.effort() + 1) as f64 / budget.effort as f64,
        }
    }

    /// Closes the ends that no way can change. Gives whether the others are worth another round.
    fn settle(&mut self, budget: Budget) -> bool {
        let Memory { left, open, at_start, .. } = &mut *self.memory;
        let most_ns = left.iter().map(|way| way.potential_ns).max().unwrap_or(0);
        let mut still = Vec::<Range<i64>>::new();
        self.floor_ns = most_ns;
        within(at_start.all(), open, |piece| {
            lengths(&self.terms, &piece, |ends, [first_ns, last_ns]| {
                let [before_ns, after_ns] = [first_ns, last_ns].map(|ns| (ns + 1 - most_ns).max(0));
                self.floor_ns = self.floor_ns.min(first_ns).min(last_ns);
                match still.last_mut() {
                    _ if before_ns.min(after_ns) > 0 => {}
                    Some(last) if last.end == ends.start + before_ns => {
                        last.end = ends.end - after_ns
                    }
                    _ => still.push(ends.start + before_ns..ends.end - after_ns),
                }
            })
        });
        let open_ns: i64 = still.iter().map(|own| own.end - own.start).sum();
        *open = still;
        self.used(budget)
            < (OPEN_SECTIONS * open_ns as f64 / self.terms.cycle.period_ns as f64).min(1.)
    }

    fn round(&mut self, ceilings: &mut Ceilings, budget: Budget) -> Result<(), SimError> {
        let (left, floor_ns) = (&mut self.memory.left, self.floor_ns);
        left.retain(|way| way.potential_ns > floor_ns);
        let first = left.len().saturating_sub(self.width);
        self.bar_ns = match first {
            0 => floor_ns,
            _ => left.select_nth_unstable_by_key(first, |way| way.potential_ns).1.potential_ns,
        };
        self.memory.taken.clear();
        // The ends at which they had their potential may have been settled since.
        self.memory.unrated.extend(left.drain(first..));
        self.offer_unrated(ceilings)?;
        let mut visits = std::mem::take(&mut self.memory.visits);
        visits.resize_with(VISITS, Visit::default);
        while !self.memory.queue.is_empty() {
            if self.used(budget) >= 1. {
                self.narrow(0);
            } else {
                self.visit_some(ceilings, &mut visits)?;
            }
        }
        self.memory.visits = visits;
        stop::check();
        Ok(())
    }

    /// With its potential for the ends that are open, and by its cause's dial.
    fn rated(&self, ceilings: &Ceilings, way: Way) -> Way {
        let (Value { ceiling_ns, mark, .. }, mut most_ns) = (way.value, self.floor_ns);
        in_lanes(
            #[inline(always)]
            || {
                within(
                    &self.memory.pieces[way.pieces()],
                    &self.memory.open,
                    #[inline(always)]
                    |piece| {
                        let piece = piece.earlier(way.cost_ns);
                        let mut own_ns = longest_ns(&self.terms, &piece) + ceiling_ns;
                        if let (Mark::Dial(mark), true) = (mark, own_ns > most_ns) {
                            let starts_ns =
                                [piece.first_ns - ceiling_ns, piece.last_ns() - ceiling_ns];
                            own_ns -=
                                self.dials.slack_ns(ceilings.log.dials.get(mark.into()), starts_ns);
                        }
                        most_ns = most_ns.max(own_ns);
                    },
                )
            },
        );
        Way { potential_ns: way.potential_ns.min(most_ns), ..way }
    }

    /// Offers a way, but first has it wait for its dial if it would be taken.
    #[inline(always)]
    fn offer_new(&mut self, ceilings: &Ceilings, way: Way) -> Result<(), SimError> {
        match way.value.mark {
            Mark::Dial(_) if way.potential_ns >= self.bar_ns => self.memory.unrated.push(way),
            _ => self.offer(ceilings, way)?,
        }
        Ok(())
    }

    fn offer_unrated(&mut self, ceilings: &Ceilings) -> Result<(), SimError> {
        let mut all = std::mem::take(&mut self.memory.unrated);
        for ways in all.chunks(2 * VISITS) {
            for way in ways {
                prefetch(&self.memory.pieces, way.pieces().start, 128);
                if let Mark::Dial(mark) = way.value.mark {
                    ceilings.log.dials.prefetch(mark, 1);
                }
                self.effort += way.pieces().len() as u64;
            }
            ways.iter().try_for_each(|&way| self.offer(ceilings, self.rated(ceilings, way)))?;
        }
        all.clear();
        self.memory.unrated = all;
        Ok(())
    }

    /// Takes a way in this round, or leaves it for a later one, or drops it.
    #[inline(always)]
    fn offer(&mut self, ceilings: &Ceilings, way: Way) -> Result<(), SimError> {
        if way.potential_ns <= self.floor_ns {
        } else if way.potential_ns < self.bar_ns {
            self.memory.left.push(way);
        } else {
            self.take(ceilings, way)?;
        }
        Ok(())
    }

    fn take(&mut self, ceilings: &Ceilings, way: Way) -> Result<(), SimError> {
        let (step, lane) = match way.value.source {
            Source::Slot { tile, slot } => {
                let source = ceilings.trace(tile as usize, slot).ok_or(STRAY)?;
                return self.take(ceilings, Way { value: Value { source, ..way.value }, ..way });
            }
            Source::Start => {
                self.list(&Way {
                    cost_ns: way.cost_ns + way.value.ceiling_ns,
                    value: Value::START,
                    ..way
                });
                self.memory.at_start.add(&mut self.memory.lists[0]);
                return Ok(());
            }
            Source::Leg { step, lane, .. } => (step, lane),
            Source::Join { step } => (step, 0),
        };
        let Memory { taken, queue, .. } = &mut *self.memory;
        queue.push((u64::from(step) << 8 | u64::from(lane), taken.len() as u32));
        taken.push(way);
        if queue.len() > 3 * self.width {
            self.narrow(2 * self.width);
        }
        Ok(())
    }

    /// Leaves all but so many of this round's ways for later.
    fn narrow(&mut self, count: usize) {
        let Memory { taken, queue, left, .. } = &mut *self.memory;
        let (mut all, way) =
            (std::mem::take(queue).into_vec(), |own: &(u64, u32)| taken[own.1 as usize]);
        let first = all.select_nth_unstable_by_key(count, |own| Reverse(way(own).potential_ns)).1;
        self.bar_ns = way(first).potential_ns;
        left.extend(all.drain(count..).map(|own| way(&own)));
        *queue = all.into();
    }

    /// Puts those of a way's deadlines that can still matter in the first list. Gives the most time
    /// from one of them to its end.
    #[inline(always)]
    fn list(&mut self, way: &Way) -> i64 {
        let Memory { pieces, open, lists: [list, _], .. } = &mut *self.memory;
        let mut most_ns = 0;
        list.clear();
        near(&pieces[way.pieces()], open, |piece| {
            let piece = piece.earlier(way.cost_ns);
            let rest_ns = longest_ns(&self.terms, &piece);
            if rest_ns + way.value.ceiling_ns > self.floor_ns {
                list.push(piece);
                most_ns = most_ns.max(rest_ns);
            }
        });
        most_ns
    }

    /// Visits the latest few legs or joins that ways lead to. All that they need has long left the cache,
    /// so it asks for each part of that for all of them at once.
    fn visit_some(
        &mut self,
        ceilings: &mut Ceilings,
        visits: &mut [Visit],
    ) -> Result<(), SimError> {
        let (Memory { queue, taken, pieces, .. }, mut count) = (&mut *self.memory, 0);
        // Of a few ways, one may well lead to the next one's leg, which would then be visited twice.
        for visit in visits.iter_mut().take(1 + queue.len() / 8) {
            let Some(&(place, _)) = queue.peek() else { break };
            (visit.step, count) = ((place >> 8) as u32, count + 1);
            ceilings.prefetch_step(visit.step);
            visit.ways.clear();
            while let Some(next) = queue.peek_mut().filter(|own| own.0 == place) {
                visit.ways.push(taken[PeekMut::pop(next).1 as usize]);
            }
        }
        for Visit { step, ways, .. } in &visits[..count] {
            ceilings.prefetch_row(*step);
            prefetch(pieces, ways[0].pieces().start, 128);
        }
        for Visit { ways, leg, .. } in &mut visits[..count] {
            if let Source::Leg { step, lane, .. } = ways[0].value.source {
                ceilings.read((self.terms.rules(), self.section), (step, lane), leg);
            }
        }
        self.effort += LEG_EFFORT * count as u64;
        visits[..count].iter().try_for_each(|visit| self.visit(ceilings, visit))?;
        self.offer_unrated(ceilings)
    }

    /// Merges the deadlines of all the ways that lead to a leg or join, and goes on to its causes.
    fn visit(
        &mut self,
        ceilings: &Ceilings,
        Visit { step, ways, leg }: &Visit,
    ) -> Result<(), SimError> {
        // The most that the rest takes if this leg meets no detour, and the most of the leg's work in it.
        let (mut quiet_ns, mut work_ns) = (0, 0);
        self.memory.at_step.clear();
        for way in ways {
            let (rest_ns, mut own_ns) = (self.list(way), 0);
            let Memory { lists: [list, other], at_step, .. } = &mut *self.memory;
            if let Source::Leg { slot, .. } = way.value.source {
                for Work { ns, is_noisy } in leg.works_before(slot) {
                    own_ns += ns;
                    if is_noisy {
                        before_work(list, (self.terms.cycle, leg.phase), ns, other);
                        std::mem::swap(list, other);
                        self.effort += WORK_EFFORT * list.len() as u64;
                    } else if ns != 0 {
                        list.iter_mut().for_each(|piece| *piece = piece.earlier(ns));
                    }
                }
            }
            at_step.add(list);
            (quiet_ns, work_ns) = (quiet_ns.max(rest_ns + own_ns), work_ns.max(own_ns));
        }
        let Memory { at_step, pieces, .. } = &mut *self.memory;
        let own = at_step.all();
        let Some(rest_ns) = own.iter().map(|piece| longest_ns(&self.terms, piece)).max() else {
            return Ok(());
        };
        pieces.extend_from_slice(own);
        let pieces = [pieces.len() - own.len(), pieces.len()].map(|at| at as u32);
        let most_ns = ways.iter().map(|way| way.potential_ns).fold(0, i64::max);
        let way = |value: Value, cost_ns: i64, rest_ns: i64| {
            let potential_ns = most_ns.min(value.ceiling_ns + cost_ns + rest_ns);
            Way { potential_ns, value, cost_ns, pieces }
        };
        // Of the causes that no detour can move, only the latest counts.
        let mut fixed_ns = None;
        if let Source::Leg { .. } = ways[0].value.source {
            for cause in &leg.causes {
                match ceilings.value(self.section, cause) {
                    Value { source: Source::Start, ceiling_ns, .. } => {
                        fixed_ns = fixed_ns.max(Some(ceiling_ns + cause.cost_ns))
                    }
                    value => {
                        let paired_ns =
                            leg.paired_ns((self.section, work_ns), (value.mark, cause.cost_ns));
                        let rest_ns = paired_ns.map_or(rest_ns, |ns| rest_ns.min(quiet_ns + ns));
                        self.offer_new(ceilings, way(value, cause.cost_ns, rest_ns))?;
                    }
                }
            }
        } else {
            // Most inputs of a join are far too early. One way stands for all of those.
            let highest_ns = ways.iter().map(|way| way.value.ceiling_ns).fold(0, i64::max);
            let ((tile, inputs), mut next_ns) = (ceilings.inputs(*step), -1);
            self.effort += inputs.len() as u64 / WORK_EFFORT;
            let mut inputs = inputs.iter();
            while let Some(slot) = ceilings.find(
                (self.section, tile),
                &mut inputs,
                self.bar_ns - rest_ns..=highest_ns,
                &mut next_ns,
            ) {
                match ceilings.slot(self.section, tile, slot) {
                    Value { source: Source::Start, ceiling_ns, .. } => {
                        fixed_ns = fixed_ns.max(Some(ceiling_ns))
                    }
                    value => self.offer_new(ceilings, way(value, 0, rest_ns))?,
                }
            }
            if next_ns >= 0 {
                self.offer(
                    ceilings,
                    way(Value { ceiling_ns: next_ns, ..ways[0].value }, 0, rest_ns),
                )?;
            }
        }
        fixed_ns.into_iter().try_for_each(|ns| self.offer(ceilings, way(Value::START, ns, rest_ns)))
    }
}
