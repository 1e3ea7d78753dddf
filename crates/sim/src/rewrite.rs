//! Shortens pieces of work and transfers in a program's times, just before it runs.
//!
//! Only the packs that a change may touch are read, and the others are copied as they are.

use std::hint::select_unpredictable;

use ripplecast_tile::edges::EdgeReader;
use ripplecast_tile::packed::{self, Pack, SHORT_BITS};
use ripplecast_tile::program::{Class, Code, LANES, Mask, Preamble, lanes_of};
use ripplecast_tile::{Phase, Program, RegionId, WorkKind};
use rustc_hash::FxHashMap;

use crate::loss::TimeKind;
use crate::scenario::select::Selection;
use crate::vector::{InstructionSet, Lanes, Vector, Vectorised, unpack};

/// A float holds whole numbers of so many bits exactly.
const EXACT_BITS: u32 = f64::MANTISSA_DIGITS - 1;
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
            && (0. ..=1.).contains(&self.kept)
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

    /// Of some lanes, those with an edit in these scopes, and those that do more there than keep one share.
    #[inline(always)]
    fn lanes_in(&self, scopes: &[usize], mask: Mask) -> [Mask; 2] {
        let (mut any, mut intricate) = (0, 0);
        for &[edited, own] in scopes.iter().filter_map(|&scope| self.lanes.get(scope)) {
            (any, intricate) = (any | edited, intricate | own | any & edited);
        }
        [any & mask, intricate & mask]
    }

    /// What is left of each lane's length. `all` is the tile's list of edits.
    #[inline(always)]
    fn left_ns(
        &self,
        all: &[Edit],
        (place, scopes): (Place, &[usize]),
        [edited, mut intricate]: [Mask; 2],
        lengths_ns: &[i64; LANES],
    ) -> [i64; LANES] {
        let (mut kept, mut left_ns) = ([1.; LANES], [0; LANES]);
        for &scope in scopes.iter().filter(|&&scope| scope < self.lanes.len()) {
            let (own, lanes) = (&self.kept[scope], self.lanes[scope][0]);
            for lane in 0..LANES {
                kept[lane] = select_unpredictable(lanes >> lane & 1 == 1, own[lane], kept[lane]);
            }
        }
        // Vectors lack `as`, but the low bits of a whole number's sum with this one are that number.
        let offset = (1u64 << EXACT_BITS) as f64;
        for lane in 0..LANES {
            let ns = f64::from_bits(offset.to_bits() | lengths_ns[lane] as u64) - offset;
            let left = ((ns * kept[lane]).trunc() + offset).to_bits() ^ offset.to_bits();
            left_ns[lane] = left as i64;
        }
        if lengths_ns.iter().fold(0, |any, ns| any | ns) >> EXACT_BITS != 0 {
            (left_ns, intricate) = (*lengths_ns, edited);
        }
        for lane in lanes_of(intricate) {
            let ([first, end], ns) = (self.edits[lane], lengths_ns[lane]);
            let edits = all[first as usize..end as usize].iter().filter(|edit| edit.covers(place));
            left_ns[lane] = edits.fold(ns, |ns, edit| edit.left_ns(ns)).min(ns);
        }
        left_ns
    }
}

/// Gives each piece of work the length that is left of it. `edits_of` adds those of a track and phase
/// to a list, in the order in which they apply.
pub(crate) fn rewrite<'a>(
    program: Program,
    edits_of: impl FnMut(usize, Phase, &mut Vec<Edit<'a>>),
) -> Program {
    let times = InstructionSet::default().run(Rewrite(&program, edits_of));
    if times.is_empty() { program } else { Program { times: times.into(), ..program } }
}

struct Rewrite<'p, F>(&'p Program, F);

impl<'a, F: FnMut(usize, Phase, &mut Vec<Edit<'a>>)> Vectorised for Rewrite<'_, F> {
    type Output = Vec<u8>;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Vec<u8> {
        edited_times::<V>(self.0, self.1)
    }
}

/// Empty if nothing changes.
#[inline(always)]
fn edited_times<'a, V: Vector<Word = i64>>(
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
        wait = if code == Code::Wait { instruction.operand as usize } else { wait };
        let at = match code {
            Code::Work => 2 * instruction.operand as usize,
            Code::Edge => 2 * wait + 1,
            _ => continue,
        };
        let (work, lanes) = (
            (scopes.places[at], &scopes.covering[at][..]),
            active.lanes_in(&scopes.covering[at], mask),
        );
        if lanes[0] == 0 {
            continue;
        }
        let old = unpack::<V>(&mut &program.times[first..], mask).only(mask);
        let mut new = old.lanes();
        if let Some(links) = links {
            // An edge's value is what it costs less than the dearest of its link.
            let mut costs_ns = [0; LANES];
            for lane in lanes_of(lanes[0]) {
                let link_ns = link_cost_ns.get(links.of_lane(mask, lane as u32) as usize);
                costs_ns[lane] = link_ns.map_or(0, |link_ns| link_ns - new.0[lane]);
            }
            let left_ns = active.left_ns(&edits, work, lanes, &costs_ns);
            (0..LANES).for_each(|lane| new.0[lane] += costs_ns[lane] - left_ns[lane]);
        } else {
            new = Lanes(active.left_ns(&edits, work, lanes, &new.0));
        }
        let new = V::load(&new, mask);
        if new.equal(old, mask) != mask {
            let (mut values, count) = ([0; LANES], mask.count_ones() as usize);
            new.compress(&mut values, mask);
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
    let mut bytes = [[0; 4]; LANES];
    (0..LANES).for_each(|lane| bytes[lane] = (values[lane] as u32).to_le_bytes());
    out.extend_from_slice(bytes.as_flattened());
    out.truncate(out.len() - 4 * (LANES - count));
}
