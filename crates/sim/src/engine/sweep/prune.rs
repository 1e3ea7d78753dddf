//! Prunes each section of a slab to its [`Skeleton`], before its start is known.
//!
//! From the cut that ends a section it goes back along the edges, always along the one on the path with
//! the highest [ceiling](super::ceilings). So what is left when it stops has no higher ceiling than the
//! next would have had, which is the bar. It stops early at a length that some kept path always reaches.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::ceilings::{Ceilings, Section, Source, is_narrow};
use super::pairs::Pairs;
use super::skeleton::{Hop, NONE, Skeleton};
use super::unpack::Course;
use crate::model::Rules;
use crate::noise::{Cycle, Detours, Pattern};
use crate::vector::{Lanes, Single, Vector, Vectorised, Word};
use crate::{Model, stop};

/// A smaller section is swept in about the time that its skeleton takes to find.
const LEAST_OPERATIONS: usize = 1_000;
/// A slab is left as it is if its first so many skeletons fail for a made-up start.
const TRIALS: usize = 2;
/// Legs are charged in pairs only if a period holds so many sections.
const SHORT: i64 = 4;

/// For the root of its operations. With these, 79 of 80 steps of `ocean` need no sweep.
const HOPS_A_ROOT: usize = 40;
/// A hop costs as much to find as 80 operations do to sweep, and pruning may take 40% of what it saves.
const OPERATIONS_A_HOP: usize = 200;

/// A node takes about the time and the memory of an operation, and may add a quarter to the latter.
const OPERATIONS_A_NODE: usize = 4;

/// How much of each section is kept. It never changes a result.
#[derive(Clone, Copy, Debug)]
pub enum Pruning {
    /// What pays if so many cores prune for each that sweeps.
    Cores(u32),
    Hops(u32),
}

impl Pruning {
    /// For a [delay graph](super::delays) of so many operations.
    pub(super) fn most_nodes(self, operations: usize) -> usize {
        match self {
            Self::Hops(hops) => operations.saturating_mul(hops as usize) / HOPS_A_ROOT,
            Self::Cores(_) => operations / OPERATIONS_A_NODE,
        }
    }

    fn most_hops(self, operations: usize) -> usize {
        match self {
            Self::Hops(hops) => hops as usize,
            Self::Cores(_) if operations < LEAST_OPERATIONS => 0,
            Self::Cores(cores) => (HOPS_A_ROOT * operations.isqrt())
                .min(operations * cores as usize / OPERATIONS_A_HOP),
        }
    }
}

/// Memory that one section leaves to the next.
#[derive(Default)]
pub(super) struct Pruner {
    narrow: Ceilings<i32>,
    wide: Ceilings<i64>,
    search: Search,
}

impl Pruner {
    pub fn prune(
        &mut self,
        (model, rules): (&Model, &Rules),
        course: &mut Course,
        pruning: Pruning,
    ) {
        let Some(cycle) = Pattern::only_cycle(&rules.patterns) else { return };
        // Sections that meet no detour are passed over for less.
        let detours = rules.detours_a_ns(model.plan()) * course.recorded_ns as f64;
        if 2. * detours < course.cuts() as f64 {
            return;
        }
        let Course { windows, detours, lanes, .. } = &*course;
        let noisy = Vec::from_iter(detours.iter().zip(lanes).map(|(own, all)| own.noisy() & all));
        let shares = |(own, &all): (&Detours, &Mask)| {
            lanes_of(all).all(|lane| own.phase(lane) == detours[0].phase(0))
        };
        let is_shared = noisy == *lanes && detours.iter().zip(lanes).all(shares);
        let charges = (!is_shared).then(|| cycle.charges());
        let is_short = course.recorded_ns / course.cuts().max(1) as i64 <= cycle.period_ns / SHORT;
        let has_pairs = is_short && !is_shared && noisy == *lanes && cycle.lengths_ns.len() == 1;
        let offsets = |own: &Detours| Lanes::of(|lane| cycle.offset_ns(own.phase(lane)));
        let offsets_ns = has_pairs.then(|| Vec::from_iter(detours.iter().map(offsets)));
        let (mut skeletons, mut failures, mut has_worked) = (Vec::new(), 0, false);
        for window in windows {
            stop::check();
            for cut in 0..window.cuts.len() {
                let section = Section { window, cut, noisy: &noisy, charges, pairs: None };
                let (first, end) = (section.start().0, window.route.cuts[cut].mark);
                let most_hops =
                    pruning.most_hops(end.edges + end.works - first.edges - first.works);
                let is_whole = cut > 0 || window.follows_cut;
                skeletons.push((is_whole && most_hops > 0 && failures < TRIALS).then(|| {
                    let is_narrow = course.is_narrow && charges.is_none_or(is_narrow);
                    let goal = Goal { section, cycle, detours, most_hops };
                    let offsets_ns = offsets_ns.as_deref();
                    let own =
                        model.instructions.run(Prune { pruner: self, goal, offsets_ns, is_narrow });
                    has_worked = has_worked || own.clone().end_ns(cycle, 0).is_some();
                    failures += usize::from(!has_worked);
                    own
                }));
            }
        }
        if failures < TRIALS {
            course.skeletons = skeletons;
        }
    }
}

#[derive(Clone, Copy)]
struct Goal<'a> {
    section: Section<'a>,
    cycle: &'a Cycle,
    /// By bundle.
    detours: &'a [Detours],
    most_hops: usize,
}

struct Prune<'a> {
    pruner: &'a mut Pruner,
    goal: Goal<'a>,
    /// If legs may be charged in [`Pairs`].
    offsets_ns: Option<&'a [Lanes]>,
    is_narrow: bool,
}

impl Vectorised for Prune<'_> {
    type Output = Skeleton;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Skeleton {
        let Self { pruner: Pruner { narrow, wide, search }, goal, offsets_ns, is_narrow } = self;
        if is_narrow && let Some(goal) = goal.with_ceilings::<V::Narrow>(narrow, offsets_ns) {
            return search.skeleton(goal, narrow);
        }
        let goal = goal.with_ceilings::<V>(wide, offsets_ns).expect("any time fits 64 bits");
        search.skeleton(goal, wide)
    }
}

impl<'a> Goal<'a> {
    /// Finds them, and says how it has charged. `None` if a time outgrows the lanes.
    #[inline(always)]
    fn with_ceilings<V: Vector>(
        mut self,
        ceilings: &mut Ceilings<V::Word>,
        offsets_ns: Option<&'a [Lanes]>,
    ) -> Option<Self> {
        if let Some(offsets_ns) = offsets_ns {
            let quiet_ns = ceilings.find::<V>(&Section { charges: None, ..self.section })?;
            let (period_ns, detour_ns) = (self.cycle.period_ns, self.cycle.lengths_ns[0]);
            let pairs = Pairs { offsets_ns, period_ns, detour_ns, quiet_ns };
            self.section.pairs = (quiet_ns + detour_ns < period_ns).then_some(pairs);
        }
        ceilings.find::<V>(&self.section).and(Some(self))
    }
}

/// A way into a wait that is kept. Of equal ones the newest comes first, so that a path is soon whole.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// That of the longest path through it.
    ceiling_ns: i64,
    to: u32,
    source: Source,
    lane: u8,
    cost_ns: i64,
}

/// A wait that is kept, a join, or one of the two cuts.
#[derive(Clone, Copy)]
struct Kept {
    /// That of its end.
    ceiling_ns: i64,
    /// The section goes on for at least so long after it.
    floor_ns: i64,
    /// How many hops leave it.
    hops: u32,
}

const FIRST_CUT: u32 = 0;
const LAST_CUT: u32 = 1;

#[derive(Default)]
struct Search {
    open: BinaryHeap<Candidate>,
    kept: Vec<Kept>,
    /// For each lane of each wait, and then for each join: its place among those, or [`NONE`].
    places: Vec<u32>,
    /// Each with the place that it leaves. They lead to places too.
    hops: Vec<(u32, Hop)>,
    ways: Vec<Candidate>,
}

impl Search {
    fn skeleton<W: Word>(&mut self, goal: Goal<'_>, ceilings: &Ceilings<W>) -> Skeleton {
        let Self { open, kept, places, hops, ways } = self;
        let (section, waits) = (&goal.section, ceilings.waits.len() * LANES);
        *kept = vec![Kept { ceiling_ns: 0, floor_ns: 0, hops: 0 }; 2];
        places.clear();
        places.resize(waits + ceilings.joins.len(), NONE);
        hops.clear();
        open.clear();
        open.push(ceilings.way(section.end_place(), 0, LAST_CUT));
        let (mut floor_ns, mut dropped_ns) = (-1, -1);
        while hops.len() < goal.most_hops
            && let Some(way) = open.pop().filter(|way| way.ceiling_ns > floor_ns)
        {
            let (source, hop) = ceilings.leg(&goal, &way);
            let place = match source {
                Source::Wait(at) => &mut places[at as usize * LANES + usize::from(way.lane)],
                Source::Join(at) => &mut places[waits + at as usize],
                Source::Cut | Source::Work(_) => &mut { FIRST_CUT },
            };
            if *place == NONE {
                ceilings.ways_into(section, (source, way.lane), kept.len() as u32, ways);
                if ways.iter().all(|own| (own.source, own.cost_ns) == (Source::Cut, 0)) {
                    *place = FIRST_CUT;
                    ways.clear();
                }
            }
            if *place == NONE {
                *place = kept.len() as u32;
                let ceiling_ns = ways.iter().map(|own| own.ceiling_ns).max().unwrap_or(0);
                // In pairs a leg is charged on the way in, but a search that is there has yet to pay.
                let pairs = section.pairs.filter(|_| matches!(source, Source::Wait(_)));
                let unpaid_ns = pairs.map_or(0, |pairs| pairs.detour_ns);
                kept.push(Kept { ceiling_ns: ceiling_ns - unpaid_ns, floor_ns: 0, hops: 0 });
                ways.iter_mut().for_each(|own| own.ceiling_ns += way.ceiling_ns - ceiling_ns);
                let least_ns = dropped_ns.max(floor_ns + 1);
                ways.drain(..)
                    .filter(|own| own.ceiling_ns >= least_ns)
                    .for_each(|own| open.push(own));
            }
            let to = kept[way.to as usize];
            let from = &mut kept[*place as usize];
            let least_ns = match section.charges {
                Some(_) => goal.cycle.least_ns(hop.work_ns) + hop.fixed_ns[0] + hop.fixed_ns[1],
                None => hop.work_ns,
            };
            from.floor_ns = from.floor_ns.max(least_ns + to.floor_ns);
            from.hops += 1;
            hops.push((*place, Hop { ceiling_ns: way.ceiling_ns - from.ceiling_ns, ..hop }));
            if *place == FIRST_CUT {
                floor_ns = from.floor_ns;
            }
            let room = goal.most_hops - hops.len();
            if open.len() > room + goal.most_hops / 2 {
                let mut all = std::mem::take(open).into_vec();
                let (_, first_dropped, _) =
                    all.select_nth_unstable_by_key(room, |own| Reverse((own.ceiling_ns, own.to)));
                dropped_ns = dropped_ns.max(first_dropped.ceiling_ns);
                all.truncate(room);
                *open = all.into();
            }
        }
        Skeleton {
            hops: in_lists(kept, hops),
            first: if kept[FIRST_CUT as usize].hops == 0 { NONE } else { 0 },
            bar_ns: open.peek().map_or(0, |next| next.ceiling_ns).max(floor_ns).max(dropped_ns),
            shared_phase: section.charges.is_none().then(|| goal.detours[0].phase(0)),
        }
    }
}

/// Puts those that leave one place side by side, in the order that they have.
fn in_lists(kept: &[Kept], hops: &[(u32, Hop)]) -> Vec<Hop> {
    let first = |end: &mut u32, own: &Kept| {
        *end += own.hops;
        Some(if own.hops == 0 { NONE } else { *end - own.hops })
    };
    let firsts = Vec::from_iter(kept.iter().scan(0, first));
    let (mut all, mut next) = (Vec::from_iter(hops.iter().map(|own| own.1)), firsts.clone());
    for (from, hop) in hops.iter().map(|&(from, hop)| (from as usize, hop)) {
        let ends_list = next[from] + 1 == firsts[from] + kept[from].hops;
        all[next[from] as usize] = Hop { to: firsts[hop.to as usize], ends_list, ..hop };
        next[from] += 1;
    }
    all
}

impl<W: Word> Ceilings<W> {
    /// From the value at a place. Its ceiling is only that of its arrival.
    fn way(&self, place: u32, cost_ns: i64, to: u32) -> Candidate {
        let (place, lane) = (place as usize, (place as usize % LANES) as u8);
        let ceiling_ns = self.values[place].into() + cost_ns;
        Candidate { ceiling_ns, to, source: self.posters[place / LANES], lane, cost_ns }
    }

    fn ways_into(
        &self,
        section: &Section<'_>,
        (source, lane): (Source, u8),
        to: u32,
        ways: &mut Vec<Candidate>,
    ) {
        let (window, at) = (section.window, usize::from(lane));
        let (edges, places) =
            (&window.route.edges[section.start().0.edges..], &window.route.places);
        if let Source::Join(join) = source {
            for edge in self.joins[join as usize].clone().map(|own| &edges[own as usize]) {
                ways.extend(lanes_of(edge.mask).map(|at| self.way(edge.place(places, at), 0, to)));
            }
        } else if let Source::Wait(wait) = source {
            let (wait, ceiling_ns) =
                (&self.waits[wait as usize], self.starts[wait as usize].get(at));
            ways.push(Candidate { ceiling_ns, to, source: wait.before, lane, cost_ns: 0 });
            for own in std::iter::successors(wait.last_edge, |&own| self.edges[own as usize].0) {
                let (edge, (_, costs)) = (&edges[own as usize], self.edges[own as usize]);
                if edge.mask >> lane & 1 == 1 {
                    let cost_ns = window.lengths.at(costs).first_of(at);
                    let place = edge.place(places, at);
                    let mut way = self.way(place, cost_ns, to);
                    if let Some(pairs) = &section.pairs {
                        let mark: Single<i64> = Single(self.marks[place as usize].into());
                        let offset = Single(pairs.offsets_ns[edge.bundle as usize].get(at));
                        way.ceiling_ns += pairs.charge_ns(mark, offset).0;
                    }
                    ways.push(way);
                }
            }
        }
    }

    /// Follows a way back through its rank's work, to where that began.
    fn leg(&self, goal: &Goal<'_>, way: &Candidate) -> (Source, Hop) {
        let (section, lane) = (&goal.section, usize::from(way.lane));
        let works = &section.window.route.works[section.start().0.works..];
        let (mut source, mut work_ns, mut fixed_ns, mut phase) =
            (way.source, 0, [0, way.cost_ns], None);
        let has = |mask: Mask| mask >> lane & 1 == 1;
        loop {
            source = match source {
                Source::Work(at) => {
                    let (work, (before, lengths)) = (&works[at as usize], self.works[at as usize]);
                    let ns = section.window.lengths.at(lengths).first_of(lane);
                    if has(section.noisy_lanes(work)) && (ns > 0 || has(work.waited)) {
                        work_ns += ns;
                        phase = Some(goal.detours[work.bundle as usize].phase(lane));
                    } else if has(work.mask) {
                        fixed_ns[usize::from(phase.is_none())] += ns;
                    }
                    before
                }
                Source::Wait(at) if !has(self.waits[at as usize].mask) => {
                    self.waits[at as usize].before
                }
                _ => break,
            };
        }
        let (to, ends_list) = (way.to, false);
        (
            source,
            Hop { ceiling_ns: 0, work_ns, phase, fixed_ns, to, ends_list, reached_ns: i64::MIN },
        )
    }
}
