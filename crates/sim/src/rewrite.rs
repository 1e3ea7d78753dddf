//! Shortens pieces of work and transfers in a program's times, just before it runs.
//!
//! Only the packs that a change may touch are read, and the others are copied as they are.

use ripplecast_tile::edges::EdgeReader;
use ripplecast_tile::packed::{self, Pack, SHORT_BITS};
use ripplecast_tile::program::{Code, LANES, Mask, Preamble, lanes_of};
use ripplecast_tile::{Phase, Program, RegionId, WorkKind};
use ripplecast_trace::{RankId, with_newer_instructions};

use crate::loss::TimeKind;
use crate::scenario::select::Selection;

/// Regions share so many marks, by their numbers.
const REGION_MARKS: usize = 128;
/// Edges count as one more kind of work, with this number.
const EDGES: usize = 15;

/// Some kinds of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Kinds(u16);

impl Kinds {
    /// The calls that communicate.
    pub const TRANSFERS: Self = Self::of(WorkKind::PointToPoint)
        .and(Self::of(WorkKind::Collective))
        .and(Self::of(WorkKind::OtherCall))
        .and(Self::of(WorkKind::Poll));
    /// The calls whose own time `--slow-comm kind=residual` scales.
    pub const CALLS_BUT_FILES: Self = Self::TRANSFERS.and(Self::of(WorkKind::LocalCall));
    pub const CALLS: Self = Self::CALLS_BUT_FILES.and(Self::of(WorkKind::File));

    pub const fn of(kind: WorkKind) -> Self {
        Self(1 << kind as u16)
    }

    /// Those that some time of the loss table lies in.
    pub const fn of_time(kind: TimeKind) -> Self {
        match kind {
            TimeKind::Compute | TimeKind::Polling => Self::of(WorkKind::Compute),
            TimeKind::Calls => Self::CALLS_BUT_FILES,
            TimeKind::Transfers => Self(1 << EDGES),
            TimeKind::Files => Self::of(WorkKind::File),
            TimeKind::OffCpu => Self::of(WorkKind::OffCpu),
            TimeKind::Tracer => Self::of(WorkKind::Tracer),
        }
    }

    pub const fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn has(self, kind: WorkKind) -> bool {
        self.0 & Self::of(kind).0 != 0
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Regions<'a> {
    All,
    One(RegionId),
    Selected(&'a Selection),
}

/// One change to the work of a rank in a phase. It leaves alone what is not over `over_ns`, or is
/// over `under_ns`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edit<'a> {
    pub kinds: Kinds,
    pub regions: Regions<'a>,
    pub over_ns: i64,
    pub under_ns: i64,
    /// What is left: a share, and at most so much.
    pub kept: f64,
    pub most_ns: i64,
}

impl<'a> Edit<'a> {
    pub fn keeping(kinds: Kinds, regions: Regions<'a>, kept: f64) -> Self {
        Self { kinds, regions, over_ns: 0, under_ns: i64::MAX, kept, most_ns: i64::MAX }
    }

    #[inline(always)]
    pub fn left_ns(&self, ns: i64) -> i64 {
        let is_covered = (ns > self.over_ns) & (ns <= self.under_ns);
        if is_covered { ((ns as f64 * self.kept) as i64).min(self.most_ns) } else { ns }
    }

    #[inline(always)]
    fn covers(&self, (region, kind): Place) -> bool {
        self.kinds.0 >> kind & 1 == 1
            && match self.regions {
                Regions::All => true,
                Regions::One(own) => own == region,
                Regions::Selected(own) => own.has_region(region),
            }
    }
}

/// A region, and the number of a kind.
type Place = (RegionId, usize);

/// The edits of a bundle's lanes in the phases that they are in.
struct Active<'a> {
    edits: [Vec<Edit<'a>>; LANES],
    /// By lane: no edit changes a piece that is not longer.
    over_ns: [i64; LANES],
    /// By kind: the lanes with an edit of it in one region, and those with one in several.
    kinds: [[Mask; 16]; 2],
    /// The lanes with an edit in just that region.
    regions: [Mask; REGION_MARKS],
}

impl Active<'_> {
    #[inline(always)]
    fn forget(&mut self, lanes: Mask) {
        self.kinds.as_flattened_mut().iter_mut().for_each(|own| *own &= !lanes);
        self.regions.iter_mut().for_each(|own| *own &= !lanes);
    }

    #[inline(always)]
    fn mark(&mut self, lane: usize) {
        let (mut kinds, mut over_ns) = ([0; 2], i64::MAX);
        for edit in &self.edits[lane] {
            over_ns = over_ns.min(edit.over_ns);
            if let Regions::One(region) = edit.regions {
                self.regions[region.index() % REGION_MARKS] |= 1 << lane;
                kinds[0] |= edit.kinds.0;
            } else {
                kinds[1] |= edit.kinds.0;
            }
        }
        self.over_ns[lane] = over_ns;
        for (marks, kinds) in self.kinds.iter_mut().zip(kinds) {
            lanes_of(kinds).for_each(|kind| marks[kind] |= 1 << lane);
        }
    }

    /// At least the lanes that have an edit for a class.
    #[inline(always)]
    fn lanes(&self, (region, kind): Place) -> Mask {
        self.kinds[1][kind] | self.kinds[0][kind] & self.regions[region.index() % REGION_MARKS]
    }

    #[inline(always)]
    fn left_ns(&self, lane: usize, place: Place, ns: i64) -> i64 {
        if ns <= self.over_ns[lane] {
            return ns;
        }
        let edits = self.edits[lane].iter().filter(|edit| edit.covers(place));
        edits.fold(ns, |ns, edit| edit.left_ns(ns)).min(ns)
    }
}

/// Gives each piece of work the length that is left of it. `edits_of` adds those of a rank and phase
/// to a list, in the order in which they apply.
pub(crate) fn rewrite<'a>(
    (ranks, program): (&[RankId], Program),
    edits_of: impl FnMut(RankId, Phase, &mut Vec<Edit<'a>>),
) -> Program {
    let times = with_newer_instructions(
        #[inline(always)]
        || edited_times((ranks, &program), edits_of),
    );
    if times.is_empty() { program } else { Program { times: times.into(), ..program } }
}

/// Empty if nothing changes.
#[inline(always)]
fn edited_times<'a>(
    (ranks, program): (&[RankId], &Program),
    mut edits_of: impl FnMut(RankId, Phase, &mut Vec<Edit<'a>>),
) -> Vec<u8> {
    let (wiring, Preamble { mut rest, link_cost_ns, .. }) = (&*program.wiring, program.preamble());
    let mut bundles = Vec::from_iter(ranks.chunks(LANES).map(|bundle| {
        Pack::take(&mut rest, bundle.len() as u32);
        let (edits, over_ns, kinds) = Default::default();
        Active { edits, over_ns, kinds, regions: [0; REGION_MARKS] }
    }));
    let place = |rest: &[u8]| program.times.len() - rest.len();
    let (mut times, mut copied, mut bundle) = (Vec::new(), 0, 0);
    let (mut edges, mut wait) = (EdgeReader { stream: &wiring.edge_stream, lowest: 0 }, 0);
    for instruction in &wiring.instructions {
        let (code, mask) = (instruction.code, instruction.mask);
        if !code.has_pack() {
            bundle = if code == Code::Row { instruction.operand as usize } else { bundle };
            continue;
        }
        let (first, pack) = (place(rest), Pack::take(&mut rest, mask.count_ones()));
        let active = &mut bundles[bundle];
        if code == Code::Enter {
            active.forget(mask);
            for (lane, at) in lanes_of(mask).zip(0..) {
                let Some(&rank) = ranks.get(bundle * LANES + lane) else { continue };
                active.edits[lane].clear();
                edits_of(rank, Phase(pack.get(at) as u32), &mut active.edits[lane]);
                active.mark(lane);
            }
        }
        let links = matches!(code, Code::Edge | Code::Cut).then(|| edges.take(mask).1);
        let (mut values, mut changed) = ([0; LANES], 0 as Mask);
        let place_of = |lane: usize| (mask & !(Mask::MAX << lane)).count_ones();
        match (code, links) {
            (Code::Wait, _) => wait = instruction.operand as usize,
            (Code::Work, _) => {
                let class = wiring.classes[instruction.operand as usize];
                let place = (class.region, class.kind as usize);
                for lane in lanes_of(active.lanes(place) & mask) {
                    let (at, ns) = (place_of(lane), pack.get(place_of(lane)));
                    let left_ns = active.left_ns(lane, place, ns);
                    values[at as usize % LANES] = left_ns;
                    changed |= Mask::from(left_ns != ns) << at;
                }
            }
            // An edge's value is what it costs less than the dearest of its link.
            (Code::Edge, Some(links)) => {
                let place = (wiring.classes[wait].region, EDGES);
                for lane in lanes_of(active.lanes(place) & mask) {
                    let (at, below_ns) = (place_of(lane), pack.get(place_of(lane)));
                    let link_ns = link_cost_ns.get(links.of_lane(mask, lane as u32) as usize);
                    let ns = link_ns.map_or(0, |link_ns| link_ns - below_ns);
                    let cut_ns = ns - active.left_ns(lane, place, ns);
                    values[at as usize % LANES] = below_ns + cut_ns;
                    changed |= Mask::from(cut_ns != 0) << at;
                }
            }
            _ => {}
        }
        if changed != 0 {
            let count = mask.count_ones() as usize;
            let others = !changed & Mask::MAX >> (LANES - count);
            lanes_of(others).for_each(|at| values[at] = pack.get(at as u32));
            times.reserve(if copied == 0 { 2 * program.times.len() } else { 0 });
            times.extend_from_slice(&program.times[copied..first]);
            push_loosely(&values, count, &mut times);
            copied = place(rest);
        }
    }
    times.extend_from_slice(if copied == 0 { &[] } else { &program.times[copied..] });
    times
}

/// The first `count` values as a pack with no base, which is quick to write but takes more room.
#[inline(always)]
fn push_loosely(values: &[i64; LANES], count: usize, out: &mut Vec<u8>) {
    if values.iter().fold(0, |all, value| all | value) >> SHORT_BITS != 0 {
        return packed::push(&values[..count], out);
    }
    out.push((SHORT_BITS << 2) as u8);
    out.extend_from_slice(values.map(|value| (value as u32).to_le_bytes()).as_flattened());
    out.truncate(out.len() - 4 * (LANES - count));
}
