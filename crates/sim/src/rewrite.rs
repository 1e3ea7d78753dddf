//! Shortens pieces of work and transfers in a program's times, just before it runs.
//!
//! Only the packs that a change may touch are read, and the others are copied as they are.

use ripplecast_tile::edges::EdgeReader;
use ripplecast_tile::packed::{self, Pack, SHORT_BITS};
use ripplecast_tile::program::{Class, Code, LANES, Mask, Preamble, lanes_of};
use ripplecast_tile::{Phase, Program, RegionId, WorkKind};
use ripplecast_trace::with_newer_instructions;
use rustc_hash::FxHashMap;

use crate::loss::TimeKind;
use crate::scenario::select::Selection;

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
    fn only_scales(&self) -> bool {
        (self.over_ns, self.under_ns, self.most_ns) == (0, i64::MAX, i64::MAX)
    }

    /// Equal for edits that cover the same work.
    #[inline(always)]
    fn scope(&self) -> (usize, u32) {
        let (tag, regions) = match self.regions {
            Regions::All => (0, 0),
            Regions::One(region) => (1, region.index()),
            Regions::Selected(selection) => (2, std::ptr::from_ref(selection).addr()),
        };
        (regions, tag << 16 | u32::from(self.kinds.0))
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

/// Numbers the scopes of a tile's edits as they come.
struct Scopes {
    /// For each class: its work, and the edges of its waits.
    places: Vec<Place>,
    /// The indices of those, by region.
    by_region: Vec<(RegionId, usize)>,
    numbers: FxHashMap<(usize, u32), usize>,
    /// By place, the scopes that cover it.
    covering: Vec<Vec<usize>>,
}

impl Scopes {
    fn new(classes: &[Class]) -> Self {
        let both = |class: &Class| [class.kind as usize, EDGES].map(|kind| (class.region, kind));
        let places = Vec::from_iter(classes.iter().flat_map(both));
        let mut by_region = Vec::from_iter(places.iter().map(|place| place.0).zip(0..));
        by_region.sort_unstable();
        Self {
            covering: vec![Vec::new(); places.len()],
            places,
            by_region,
            numbers: FxHashMap::default(),
        }
    }

    #[inline(always)]
    fn number(&mut self, edit: &Edit) -> usize {
        match self.numbers.get(&edit.scope()) {
            Some(&number) => number,
            None => self.add(edit),
        }
    }

    #[inline(never)]
    fn add(&mut self, edit: &Edit) -> usize {
        let (number, mut near) = (self.numbers.len(), &self.by_region[..]);
        if let Regions::One(region) = edit.regions {
            near = &near[near.partition_point(|it| it.0 < region)
                ..near.partition_point(|it| it.0 <= region)];
        }
        for &(_, at) in near.iter().filter(|it| edit.covers(self.places[it.1])) {
            self.covering[at].push(number);
        }
        self.numbers.insert(edit.scope(), number);
        number
    }
}

/// The edits of a bundle's lanes in the phases that they are in.
#[derive(Default)]
struct Active {
    /// By lane, its part of the tile's list of edits.
    edits: [[u32; 2]; LANES],
    /// By scope: the lanes with an edit of it, and those that do more there than keep one share.
    lanes: Vec<[Mask; 2]>,
    /// By scope and lane, that share.
    kept: Vec<[f64; LANES]>,
}

impl Active {
    #[inline(always)]
    fn forget(&mut self, lanes: Mask) {
        self.lanes.as_flattened_mut().iter_mut().for_each(|own| *own &= !lanes);
    }

    #[inline(always)]
    fn mark(&mut self, lane: usize, (scope, scopes): (usize, usize), edit: &Edit) {
        if self.lanes.len() < scopes {
            self.lanes.resize(scopes, [0; 2]);
            self.kept.resize(scopes, [1.; LANES]);
        }
        let [edited, intricate] = &mut self.lanes[scope];
        *intricate |= if edit.only_scales() { *edited & 1 << lane } else { 1 << lane };
        *edited |= 1 << lane;
        self.kept[scope][lane] = edit.kept;
    }

    /// Gives `take` each of some lanes that has an edit in these scopes, with the share that it keeps if
    /// that is all.
    #[inline(always)]
    fn for_each(&self, scopes: &[usize], mask: Mask, mut take: impl FnMut(usize, Option<f64>)) {
        let (mut any, mut intricate) = (0, 0);
        for &[edited, own] in scopes.iter().filter_map(|&scope| self.lanes.get(scope)) {
            (any, intricate) = (any | edited, intricate | own | any & edited);
        }
        for &scope in scopes.iter().filter(|&&scope| scope < self.lanes.len()) {
            let kept = &self.kept[scope];
            for lane in lanes_of(self.lanes[scope][0] & mask & !intricate) {
                take(lane, Some(kept[lane]));
            }
        }
        for lane in lanes_of(intricate & mask) {
            take(lane, None);
        }
    }

    #[inline(always)]
    fn left_ns(
        &self,
        all: &[Edit],
        (lane, kept): (usize, Option<f64>),
        place: Place,
        ns: i64,
    ) -> i64 {
        if let Some(kept) = kept {
            return if ns > 0 { ((ns as f64 * kept) as i64).min(ns) } else { ns };
        }
        let [first, end] = self.edits[lane];
        let edits = all[first as usize..end as usize].iter().filter(|edit| edit.covers(place));
        edits.fold(ns, |ns, edit| edit.left_ns(ns)).min(ns)
    }
}

/// Gives each piece of work the length that is left of it. `edits_of` adds those of a track and phase
/// to a list, in the order in which they apply.
pub(crate) fn rewrite<'a>(
    program: Program,
    edits_of: impl FnMut(usize, Phase, &mut Vec<Edit<'a>>),
) -> Program {
    let times = with_newer_instructions(
        #[inline(always)]
        || edited_times(&program, edits_of),
    );
    if times.is_empty() { program } else { Program { times: times.into(), ..program } }
}

/// Empty if nothing changes.
#[inline(always)]
fn edited_times<'a>(
    program: &Program,
    mut edits_of: impl FnMut(usize, Phase, &mut Vec<Edit<'a>>),
) -> Vec<u8> {
    let (wiring, Preamble { mut rest, link_cost_ns, .. }) = (&*program.wiring, program.preamble());
    let tracks = wiring.tracks as usize;
    let mut bundles = Vec::from_iter((0..tracks).step_by(LANES).map(|first| {
        Pack::take(&mut rest, LANES.min(tracks - first) as u32);
        Active::default()
    }));
    let (mut scopes, mut edits) = (Scopes::new(&wiring.classes), Vec::new());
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
            for (lane, at) in lanes_of(mask).zip(0..).filter(|it| bundle * LANES + it.0 < tracks) {
                let known = edits.len();
                edits_of(bundle * LANES + lane, Phase(pack.get(at) as u32), &mut edits);
                active.edits[lane] = [known as u32, edits.len() as u32];
                for edit in &edits[known..] {
                    active.mark(lane, (scopes.number(edit), scopes.numbers.len()), edit);
                }
            }
        }
        let links = matches!(code, Code::Edge | Code::Cut).then(|| edges.take(mask).1);
        let (mut values, mut changed) = ([0; LANES], 0 as Mask);
        let place_of = |lane: usize| (mask & !(Mask::MAX << lane)).count_ones();
        match (code, links) {
            (Code::Wait, _) => wait = instruction.operand as usize,
            (Code::Work, _) => {
                let class = 2 * instruction.operand as usize;
                active.for_each(
                    &scopes.covering[class],
                    mask,
                    #[inline(always)]
                    |lane, kept| {
                        let (at, ns) = (place_of(lane), pack.get(place_of(lane)));
                        let left_ns =
                            active.left_ns(&edits, (lane, kept), scopes.places[class], ns);
                        values[at as usize % LANES] = left_ns;
                        changed |= Mask::from(left_ns != ns) << at;
                    },
                );
            }
            // An edge's value is what it costs less than the dearest of its link.
            (Code::Edge, Some(links)) => {
                let class = 2 * wait + 1;
                active.for_each(
                    &scopes.covering[class],
                    mask,
                    #[inline(always)]
                    |lane, kept| {
                        let (at, below_ns) = (place_of(lane), pack.get(place_of(lane)));
                        let link_ns = link_cost_ns.get(links.of_lane(mask, lane as u32) as usize);
                        let ns = link_ns.map_or(0, |link_ns| link_ns - below_ns);
                        let cut_ns =
                            ns - active.left_ns(&edits, (lane, kept), scopes.places[class], ns);
                        values[at as usize % LANES] = below_ns + cut_ns;
                        changed |= Mask::from(cut_ns != 0) << at;
                    },
                );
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
