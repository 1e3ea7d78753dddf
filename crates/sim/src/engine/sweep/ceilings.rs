//! Runs a section with the worst detours that any start could bring, which gives a *ceiling* for each
//! of its times. It also notes the way back from each, for [pruning](super::prune).
//!
//! A path enters a rank's work only at a wait. So detours are charged for all the work since then,
//! and not for each piece of it.

use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::kernel::Ring;
use super::lengths::{Layout, by_width};
use super::pairs::{Pairs, UNMARKED};
use super::route::{Column, Edge, Mark, Work, first_post};
use super::unpack::Window;
use crate::engine::causes::after_edge;
use crate::noise::Charges;
use crate::span::{EDGE_NS, WORK_NS, latest_ns};
use crate::vector::{Lanes, Vector, Word};

/// Work that is charged more often than this is divided instead, lane by lane.
const STEPPED_CHARGES: usize = 4;

/// What a time follows from. The numbers are places in the lists of [`Ceilings`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    #[default]
    Cut,
    Work(u32),
    Wait(u32),
    Join(u32),
}

/// Where some lanes of a bundle begin a leg: noisy work, between work that no detour interrupts.
pub(super) struct Wait {
    pub before: Source,
    pub mask: Mask,
    pub last_edge: Option<u32>,
}

#[derive(Clone, Copy, Default)]
struct Track {
    last: Source,
    /// The lanes whose leg has had noisy work, other work after that, and its first charge.
    noisy: Mask,
    quiet: Mask,
    charged: Mask,
}

#[derive(Clone, Copy)]
struct Clock<W> {
    ns: Lanes<W>,
    /// The work that is left until the next charge. In [`Pairs`] it is the leg's mark.
    free_ns: Lanes<W>,
}

/// Times count from the cut before the section.
#[derive(Default)]
pub(super) struct Ceilings<W> {
    /// By place. Only [`Pairs`] have marks.
    pub values: Vec<W>,
    pub marks: Vec<W>,
    /// By row of places.
    pub posters: Vec<Source>,
    /// For each of the section's works, what its bundle did before it, and its lengths.
    pub works: Vec<(Source, Layout)>,
    /// For each of its edges, the one before it in its wait, and its costs.
    pub edges: Vec<(Option<u32>, Layout)>,
    pub waits: Vec<Wait>,
    /// When each of those began.
    pub starts: Vec<Lanes<W>>,
    /// The edges of each.
    pub joins: Vec<Range<u32>>,
    tracks: Vec<Track>,
    clocks: Vec<Clock<W>>,
}

/// The part of a window that ends with one of its cuts, and begins after another.
#[derive(Clone, Copy)]
pub(super) struct Section<'a> {
    pub window: &'a Window,
    pub cut: usize,
    /// By bundle, the lanes that have detours.
    pub noisy: &'a [Mask],
    /// `None` leaves all detours out.
    pub charges: Option<Charges>,
    pub pairs: Option<Pairs<'a>>,
}

impl Section<'_> {
    pub fn noisy_lanes(&self, work: &Work) -> Mask {
        if work.noise & 1 == 1 { work.mask & self.noisy[work.bundle as usize] } else { 0 }
    }

    /// That of the last entry into its cut.
    pub fn end_place(&self) -> u32 {
        self.window.route.cuts[self.cut].places[0]
    }

    /// Where it begins in the route and in the lengths.
    pub fn start(&self) -> (Mark, usize) {
        let Window { route, cuts, .. } = self.window;
        self.cut.checked_sub(1).map(|at| (route.cuts[at].mark, cuts[at])).unwrap_or_default()
    }
}

impl<W: Word> Ceilings<W> {
    fn begin(&mut self, section: &Section<'_>) {
        let (route, bundles) = (&section.window.route, section.noisy.len());
        let size = Ring::<W>::rows(route.values) * LANES;
        if self.values.len() < size {
            self.values = vec![W::default(); size];
        }
        if section.pairs.is_some() && self.marks.len() < size {
            self.marks = vec![W::default(); size];
        }
        self.posters.resize(route.values as usize / LANES, Source::Cut);
        let known = match section.cut.checked_sub(1) {
            Some(before) => route.cuts[before].places.clone(),
            None => Vec::from_iter((0..first_post(route.entering)).step_by(LANES)),
        };
        for row in known.into_iter().map(|place| place as usize / LANES) {
            self.values[row * LANES..][..LANES].fill(W::default());
            self.posters[row] = Source::Cut;
            if section.pairs.is_some() {
                self.marks[row * LANES..][..LANES].fill(W::cut(UNMARKED));
            }
        }
        self.works.clear();
        self.edges.clear();
        self.waits.clear();
        self.starts.clear();
        self.joins.clear();
        self.tracks.clear();
        self.tracks.resize(bundles, Track::default());
        self.clocks.clear();
        self.clocks.resize(bundles, Clock { ns: Lanes::splat(0), free_ns: Lanes::splat(UNMARKED) });
    }

    /// Gives that of the section's end, or `None` if a time outgrows the lanes.
    #[inline(always)]
    pub fn find<V: Vector<Word = W>>(&mut self, section: &Section<'_>) -> Option<i64> {
        self.begin(section);
        let (Window { route, lengths, .. }, (mark, mut next)) = (section.window, section.start());
        let [mut values, mut all_marks] = [&mut self.values, &mut self.marks].map(std::mem::take);
        let mut marks = Ring::new(route.values, &mut all_marks);
        let (mut ring, limit) = (Ring::new(route.values, &mut values), V::splat(latest_ns::<W>()));
        // No one operation adds enough to wrap a time that is within the limit.
        let mut latest = V::splat(0);
        for &column in &route.columns[mark.columns..route.cuts[section.cut].mark.columns] {
            let edges = &route.edges[mark.edges + self.edges.len()..];
            match column {
                Column::Edges(count) => {
                    let layout = lengths.column(&mut next, count);
                    let costs = lengths.at(layout);
                    for (at, edge) in edges[..count as usize].iter().enumerate() {
                        let own = self.edges.len() as u32;
                        let (wait, new) = self.wait(edge.bundle, edge.mask);
                        let before = wait.last_edge.replace(own);
                        self.edges.push((before, layout.from(at)));
                        let mut cost = by_width!(costs.width, WIDTH => costs.get::<V, WIDTH>(at));
                        if let Some(pairs) = &section.pairs {
                            cost = cost
                                + self.pair(pairs, edge, new, marks.causes(edge, &route.places));
                        }
                        let clock = &mut self.clocks[edge.bundle as usize].ns;
                        let start = V::load(clock, Mask::MAX);
                        let ready = after_edge(start, ring.causes(edge, &route.places), cost);
                        let end = start.with(ready, edge.mask);
                        (*clock, latest) = (end.lanes(), latest.max(end));
                    }
                }
                Column::Waits(_) => unreachable!("noise that is drawn from waits is swept in full"),
                Column::Join(count) => {
                    let (first, mut last) = (self.edges.len() as u32, V::splat(0));
                    for edge in &edges[..count as usize] {
                        last = last.with(last.max(ring.causes(edge, &route.places)), edge.mask);
                        self.edges.push((None, Layout::default()));
                    }
                    ring.post(edges[0].bundle, Lanes::splat(last.greatest(Mask::MAX)));
                    if section.pairs.is_some() {
                        marks.post(edges[0].bundle, Lanes::splat(UNMARKED));
                    }
                    self.posters[edges[0].bundle as usize / LANES] =
                        Source::Join(self.joins.len() as u32);
                    self.joins.push(first..first + count);
                }
                Column::Works(count) => {
                    let layout = lengths.column(&mut next, count);
                    let (own, first) = (lengths.at(layout), mark.works + self.works.len());
                    for (at, work) in route.works[first..][..count as usize].iter().enumerate() {
                        let ns = by_width!(own.width, WIDTH => own.get::<V, WIDTH>(at));
                        let end = self.work(section, (work, layout.from(at)), ns)?;
                        latest = latest.max(end);
                        if work.place != 0 {
                            ring.post(work.place, end.lanes());
                            if section.pairs.is_some() {
                                marks.post(work.place, self.clocks[work.bundle as usize].free_ns);
                            }
                        }
                    }
                }
            }
        }
        (self.values, self.marks) = (values, all_marks);
        (!limit.is_ever_less(latest)).then(|| self.values[section.end_place() as usize].into())
    }

    /// Charges the ways into a leg: from its own rank in the lanes that are `new` to the wait, and along
    /// an edge whose causes have these `marks`. Gives the second.
    #[inline(always)]
    fn pair<V: Vector<Word = W>>(
        &mut self,
        pairs: &Pairs<'_>,
        edge: &Edge,
        new: Mask,
        marks: V,
    ) -> V {
        let (bundle, offsets) = (edge.bundle as usize, pairs.offsets::<V>(edge.bundle));
        let (track, clock) = (&mut self.tracks[bundle], &mut self.clocks[bundle]);
        let (mut own, unmarked) = (V::load(&clock.free_ns, Mask::MAX), V::splat(UNMARKED));
        if let (1.., Source::Wait(wait)) = (new, track.last) {
            let charge = pairs.charge_ns(own, offsets).only(new);
            clock.ns.add(charge, Mask::MAX);
            self.starts[wait as usize].add(charge, Mask::MAX);
            own = own.with(offsets.with_where_less(unmarked, unmarked, own), new);
        }
        track.charged |= edge.mask;
        clock.free_ns = own.with(unmarked, unmarked.less(marks, edge.mask)).lanes();
        pairs.charge_ns(marks, offsets)
    }

    /// Begins a leg in some lanes. Edges with no work between them are one wait, so it also
    /// gives the lanes that are new to it.
    #[inline(always)]
    fn wait(&mut self, bundle: u32, mask: Mask) -> (&mut Wait, Mask) {
        let track = &mut self.tracks[bundle as usize];
        let at = if let Source::Wait(at) = track.last {
            at
        } else {
            self.starts.push(self.clocks[bundle as usize].ns);
            self.waits.push(Wait { before: track.last, mask: 0, last_edge: None });
            self.waits.len() as u32 - 1
        };
        let (noisy, quiet) = (track.noisy & !mask, track.quiet & !mask);
        *track = Track { last: Source::Wait(at), noisy, quiet, charged: track.charged & !mask };
        let wait = &mut self.waits[at as usize];
        let new = mask & !wait.mask;
        wait.mask |= mask;
        (wait, new)
    }

    #[inline(always)]
    fn work<V: Vector<Word = W>>(
        &mut self,
        section: &Section<'_>,
        (work, layout): (&Work, Layout),
        ns: V,
    ) -> Option<V> {
        let (bundle, noisy) = (work.bundle as usize, section.noisy_lanes(work));
        if let again @ 1.. = noisy & self.tracks[bundle].quiet {
            self.wait(work.bundle, again);
            // A rank meets only one detour in a section that has pairs.
            self.tracks[bundle].charged |= if section.pairs.is_some() { again } else { 0 };
        }
        let (track, clock) = (&mut self.tracks[bundle], &mut self.clocks[bundle]);
        let (own, first) = (Source::Work(self.works.len() as u32), noisy & !track.charged);
        self.works.push((track.last, layout));
        let quiet = track.quiet | work.mask & !noisy & track.noisy;
        *track =
            Track { last: own, noisy: track.noisy | noisy, quiet, charged: track.charged | noisy };
        if work.place != 0 {
            self.posters[work.place as usize / LANES] = own;
        }
        let mut end = V::load(&clock.ns, Mask::MAX) + ns.only(work.mask);
        if let Some(pairs) = &section.pairs {
            end = end + V::splat(pairs.detour_ns).only(first);
            if first != 0 {
                pairs.offsets::<V>(work.bundle).store(&mut clock.free_ns, first);
            }
        } else if let Some(Charges { first_ns, each_ns, every_ns }) = section.charges
            && noisy != 0
        {
            let free = V::load(&clock.free_ns, Mask::MAX).with(V::splat(every_ns), first);
            let mut free = free - ns.only(noisy);
            let (mut due, mut steps) = (free.less(V::splat(1), noisy), 0);
            end = end + V::splat(first_ns).only(first);
            while due != 0 && steps < STEPPED_CHARGES {
                end = end + V::splat(each_ns).only(due);
                free = free + V::splat(every_ns).only(due);
                (due, steps) = (free.less(V::splat(1), due), steps + 1);
            }
            clock.free_ns = free.lanes();
            if due != 0 {
                let mut ends = end.lanes();
                for lane in lanes_of(due) {
                    let count = 1 - clock.free_ns.get(lane) / every_ns;
                    let end_ns = ends.get(lane) + count * each_ns;
                    ends.0[lane] = (end_ns <= latest_ns::<W>()).then(|| W::cut(end_ns))?;
                    clock.free_ns.0[lane] = W::cut(clock.free_ns.get(lane) + count * every_ns);
                }
                end = V::load(&ends, Mask::MAX);
            }
        }
        clock.ns = end.lanes();
        Some(end)
    }
}

/// Whether a piece of work and its stepped charges cannot wrap lanes of 32 bits.
pub(super) fn is_narrow(Charges { first_ns, each_ns, every_ns }: Charges) -> bool {
    first_ns + STEPPED_CHARGES as i64 * each_ns < EDGE_NS && every_ns < WORK_NS
}
