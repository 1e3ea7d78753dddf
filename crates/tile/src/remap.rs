//! Tiles that take their times from other tiles, as those of a changed program do from the recording's.
//!
//! A [`Remap`] follows from structure alone, so it serves every window of one [shape](write_shape). Where it
//! takes only whole pieces of work, it makes a program from a program and reads no single events.

use std::hash::Hash;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_trace::{Nanos, with_newer_instructions};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::codec::{CUT_SHORT, HEAD_BYTES};
use crate::packed::{PADDING, Pack, Short, take_all};
use crate::program::{Code, LANES};
use crate::schedule::schedule;
use crate::times::{Pieces, Values};
use crate::{
    Arrival, Detail, End, Lengths, Part, Phase, Program, Recorded, Tile, TileError, TileTemplate,
    TileTimes, Wiring, compress_lightly, decompress_lightly,
};

const NONE: u32 = u32::MAX;
const MISFIT: TileError = TileError::Damaged("it has another shape than was surveyed");

/// A share of one length in a shard's source tiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Length {
    /// Twice an entry's number for its gap, and one more for its residual. Edges' costs follow those.
    index: u32,
    /// How many windows earlier it lies.
    back: u32,
    /// In millionths, rounded down. A negative one is what that share leaves.
    share: i32,
}

impl Length {
    pub const ZERO: Self = Self { index: NONE, back: 0, share: 0 };
    /// The whole, as a share.
    pub const WHOLE: u32 = 1_000_000;

    fn at(index: usize) -> Self {
        Self { index: index as u32, back: 0, share: Self::WHOLE as i32 }
    }

    /// Whether it is a part of a piece of work, even if a share of nothing.
    pub fn is_part(self) -> bool {
        self.index != NONE
    }

    /// Whether it is empty in every window.
    pub fn is_nothing(self) -> bool {
        self.share == 0
    }

    /// A share of it, and the rest. One that has been divided already is all rest.
    pub fn split(self, share: u32) -> [Self; 2] {
        let with = |share| Self { share, ..self };
        match share {
            _ if share == 0 || self.share != Self::WHOLE as i32 => [with(0), self],
            Self::WHOLE => [self, with(0)],
            _ => [with(share as i32), with(-(share as i32))],
        }
    }

    /// As the next window names it.
    #[must_use]
    pub fn aged(self) -> Self {
        Self { back: self.back + u32::from(!self.is_nothing()), ..self }
    }

    /// `sources` are in the order of `backs`.
    fn ns(self, backs: &[u32], sources: &[Lengths]) -> i64 {
        if self.is_nothing() {
            return 0;
        }
        let at = if self.back == 0 { 0 } else { backs.partition_point(|&it| it < self.back) };
        let (Lengths { gap_ns, residual_ns, cost_ns }, index) = (&sources[at], self.index as usize);
        let ns = match index.checked_sub(2 * gap_ns.len()) {
            Some(edge) => cost_ns[edge],
            None => [gap_ns, residual_ns][index % 2][index / 2],
        };
        if self.share == Self::WHOLE as i32 {
            return ns;
        }
        let part = i128::from(ns) * i128::from(self.share.abs()) / i128::from(Self::WHOLE);
        if self.share < 0 { ns - part as i64 } else { part as i64 }
    }
}

/// An edge's cost: the sum of these, or else nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cost {
    /// That of an edge.
    pub edge: Length,
    /// A residual.
    pub work: Length,
    pub more_ns: i64,
    /// By [`End`], what comes on top of that if one remap serves all of a range.
    pub at_ends_ns: [i64; 2],
}

impl Cost {
    pub const ZERO: Self =
        Self { edge: Length::ZERO, work: Length::ZERO, more_ns: 0, at_ends_ns: [0; 2] };
}

/// Where a source tile's lengths lie in its program.
#[derive(Debug)]
pub struct Places {
    wiring: Arc<Wiring>,
    packs: Vec<u8>,
    /// For each gap and residual its piece, or [`NONE`].
    piece_of: Vec<u32>,
    /// For each piece, its place and how many parts it has. For each edge, its place and its link.
    pieces: Vec<[u32; 2]>,
    edges: Vec<[u32; 2]>,
}

impl Places {
    pub fn of(detail: &Detail) -> Self {
        let (mut piece_of, mut parts) =
            (vec![NONE; 2 * detail.tile.entries()], detail.places.pieces.parts());
        let mut piece = |(number, place)| {
            let count = detail.places.pieces.parts_of(number).len();
            parts.by_ref().take(count).for_each(|part| piece_of[part as usize] = number);
            [place, count as u32]
        };
        let pieces = (0..).zip(detail.places.order.places(Code::Work)).map(&mut piece).collect();
        let edges = detail.places.order.places(Code::Edge).into_iter().zip(&detail.tile.edge_link);
        let edges = edges.map(|(place, &link)| [place, link]).collect();
        let (wiring, packs) = (detail.program.wiring.clone(), detail.places.order.packs().to_vec());
        Self { wiring, packs, piece_of, pieces, edges }
    }

    /// An entry's gap and its residual.
    pub fn lengths(&self, entry: usize) -> [Length; 2] {
        let of = |at: usize| if self.piece_of[at] == NONE { Length::ZERO } else { Length::at(at) };
        [of(2 * entry), of(2 * entry + 1)]
    }

    pub fn cost(&self, edge: usize) -> Cost {
        Cost { edge: Length::at(self.piece_of.len() + edge), ..Cost::ZERO }
    }

    /// Adds the places of the pieces that some lengths make up, if they are whole ones.
    fn add_pieces(&self, lengths: impl Iterator<Item = Length>, to: &mut Vec<u32>) -> Option<()> {
        let (mut piece, mut lacking) = (NONE, 0);
        for length in lengths.filter(|it| !it.is_nothing()) {
            (length == Length::at(length.index as usize)).then_some(())?;
            let own = *self.piece_of.get(length.index as usize)?;
            if lacking == 0 {
                let [place, parts] = self.pieces[own as usize];
                (piece, lacking) = (own, parts);
                to.push(place);
            }
            (own == piece).then_some(())?;
            lacking -= 1;
        }
        (lacking == 0).then_some(())
    }
}

/// Where a tile's times come from.
#[derive(Debug, Default)]
pub struct Sources {
    /// For each entry, its gap and its residual.
    pub lengths: Vec<[Length; 2]>,
    pub costs: Vec<Cost>,
    /// For each span, counted from its window's base.
    pub phases: Vec<i32>,
    /// For each track, how many of its events an earlier source tile has.
    pub earlier_events: Vec<u64>,
}

/// The same as it is kept. Only whole tiles need the lengths, which count up in patterns that repeat.
#[derive(Debug, PartialEq, Eq, Hash)]
struct PackedSources {
    /// Those of the entries, of the costs' edges, and of their work.
    lengths: [Vec<u8>; 3],
    /// For each edge, its index into `more_ns`.
    edge_more: Vec<u32>,
    /// By [`End`], and then with none.
    more_ns: Vec<[i64; 3]>,
    phases: Vec<i32>,
    earlier_events: Vec<u64>,
}

impl PackedSources {
    /// In place of the distance from the index before.
    const NO_PART: u32 = 1 << 31;

    fn of(Sources { lengths, costs, phases, earlier_events }: Sources) -> Self {
        let (mut more_ns, mut known) = (Vec::new(), FxHashMap::default());
        let edge_more = Vec::from_iter(costs.iter().map(|cost| {
            let own = [cost.at_ends_ns[0], cost.at_ends_ns[1], 0].map(|ns| ns + cost.more_ns);
            *known.entry(own).or_insert_with(|| {
                more_ns.push(own);
                more_ns.len() as u32 - 1
            })
        }));
        let lengths = [
            Self::pack(lengths.as_flattened().iter().copied()),
            Self::pack(costs.iter().map(|it| it.edge)),
            Self::pack(costs.iter().map(|it| it.work)),
        ];
        Self { lengths, edge_more, more_ns, phases, earlier_events }
    }

    fn pack(lengths: impl Iterator<Item = Length>) -> Vec<u8> {
        let (mut last, mut bytes) = (0, Vec::new());
        let plain = Vec::from_iter(lengths.map(|Length { index, back, share }| {
            let distance = match index {
                NONE => Self::NO_PART,
                _ => index.wrapping_sub(std::mem::replace(&mut last, index)),
            };
            [distance, back, share as u32].map(u32::to_le_bytes)
        }));
        compress_lightly(plain.as_flattened().as_flattened(), &mut bytes);
        bytes.shrink_to_fit();
        bytes
    }

    /// What one of the three kinds of lengths come to.
    fn each_ns(&self, kind: usize, ns: impl Fn(Length) -> i64) -> Result<Vec<i64>, TileError> {
        let (plain, mut last) = (decompress_lightly(&mut &self.lengths[kind][..])?, 0u32);
        let each = plain.as_chunks::<4>().0.as_chunks::<3>().0.iter().map(|words| {
            let [distance, back, share] = words.map(u32::from_le_bytes);
            let is_part = distance != Self::NO_PART;
            last = last.wrapping_add(if is_part { distance } else { 0 });
            ns(Length { index: if is_part { last } else { NONE }, back, share: share as i32 })
        });
        Ok(each.collect())
    }

    /// For each edge, what it costs more.
    fn more_ns(&self, end: Option<End>) -> impl Iterator<Item = i64> {
        let reading = end.map_or(2, |end| end as usize);
        self.edge_more.iter().map(move |&at| self.more_ns[at as usize][reading])
    }

    fn bytes(&self) -> usize {
        let lengths: usize = self.lengths.iter().map(Vec::len).sum();
        lengths + size_of_val(&self.edge_more[..]) + size_of_val(&self.more_ns[..])
    }
}

/// The same by places in the source's program.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ByPieces {
    packs: Vec<u8>,
    /// How `work` divides among the tile's pieces.
    pieces: Pieces,
    work: Vec<u32>,
    /// For each edge: the place and the link of the source's, and the place of some work. Each may be [`NONE`].
    edges: Vec<[u32; 3]>,
}

impl ByPieces {
    fn of(pieces: &Pieces, sources: &Sources, places: Places) -> Option<Self> {
        let (mut work, mut bounds, mut parts) = (Vec::new(), vec![0], pieces.parts());
        for piece in 0..pieces.bounds.len() as u32 - 1 {
            let own = parts.by_ref().take(pieces.parts_of(piece).len());
            let lengths = own.map(|part| sources.lengths.as_flattened()[part as usize]);
            places.add_pieces(lengths, &mut work)?;
            bounds.push(work.len() as u32);
        }
        let mut found = Vec::new();
        let of_edge = |&Cost { edge, work, .. }: &Cost| {
            places.add_pieces([work].into_iter(), &mut found)?;
            let [place, link] = match edge {
                Length::ZERO => [NONE; 2],
                Length { back: 0, index, .. } => {
                    places.edges[index as usize - places.piece_of.len()]
                }
                _ => return None,
            };
            Some([place, link, found.pop().unwrap_or(NONE)])
        };
        let edges = sources.costs.iter().map(of_edge).collect::<Option<_>>()?;
        Some(Self { packs: places.packs, pieces: Pieces::with_bounds(bounds), work, edges })
    }
}

/// Makes one shard's tile from its source tiles.
#[derive(Debug)]
pub struct Remap {
    template: TileTemplate,
    slots: usize,
    sources: Arc<PackedSources>,
    backs: Vec<u32>,
    by_pieces: Option<(Arc<Wiring>, Arc<ByPieces>)>,
}

/// A tile of a new window. Its lengths are left out, but a gap that is a part must not be empty.
#[derive(Debug)]
pub struct Draft {
    pub tile: Tile,
    /// Only the ranks and regions count.
    pub slots: Vec<Arrival>,
    pub sources: Sources,
    pub places: Places,
}

fn shared<T: Eq + Hash>(value: T, known: &Mutex<FxHashSet<Arc<T>>>) -> Arc<T> {
    let mut known = known.lock().unwrap_or_else(PoisonError::into_inner);
    known.get(&value).cloned().unwrap_or_else(|| {
        let value = Arc::new(value);
        known.insert(value.clone());
        value
    })
}

impl Remap {
    /// Schedules a window, given by shard, on rayon's current pool.
    pub fn of_window(drafts: Vec<Draft>, ends_at_cut: bool) -> Result<Vec<Self>, TileError> {
        let apart = |Draft { tile, slots, sources, places }| {
            (
                (tile, Recorded::default()),
                (Recorded { began: Vec::new(), slots }, (sources, places)),
            )
        };
        let (tiles, (recorded, rest)): (Vec<_>, (Vec<_>, Vec<_>)) =
            drafts.into_iter().map(apart).unzip();
        let (schedules, slots) = schedule(&tiles, ends_at_cut)?;
        let (filled, plans) = (slots.fill(&recorded), Mutex::default());
        let (known_sources, known_pieces) = (Mutex::default(), Mutex::default());
        let each = tiles.into_par_iter().zip(schedules).zip(rest).enumerate();
        let remaps = each.map(|(shard, (((tile, _), schedule), (sources, places)))| {
            let own = (&filled.slots(shard)[..], slots.brings_join(shard));
            let template = TileTemplate::new(&tile, own, &schedule, ends_at_cut).kept(&plans);
            let costs = sources.costs.iter().flat_map(|cost| [&cost.edge, &cost.work]);
            let earlier = sources.lengths.iter().flatten().chain(costs).filter(|it| it.back > 0);
            let mut backs = Vec::from_iter(earlier.map(|it| it.back).chain([0]));
            backs.sort_unstable();
            backs.dedup();
            let wiring = places.wiring.clone();
            let by_pieces = ByPieces::of(&template.plan.pieces, &sources, places)
                .map(|own| (wiring, shared(own, &known_pieces)));
            let sources = shared(PackedSources::of(sources), &known_sources);
            Self { template, slots: tile.slots() as usize, sources, backs, by_pieces }
        });
        Ok(remaps.collect())
    }

    /// How many windows back its source tiles lie, ascending from 0.
    pub fn backs(&self) -> &[u32] {
        &self.backs
    }

    pub fn needs_only_programs(&self) -> bool {
        self.by_pieces.is_some()
    }

    fn phases(&self, base: Phase) -> Vec<i64> {
        self.sources.phases.iter().map(|&phase| i64::from(base.0) + i64::from(phase)).collect()
    }

    fn first_events(&self, of_source: impl Iterator<Item = i64>) -> Vec<i64> {
        let both = of_source.zip(&self.sources.earlier_events);
        both.map(|(first, &earlier)| first - earlier as i64).collect()
    }

    /// The tile as far as its program, from the source's. It [must need no more](Self::needs_only_programs).
    pub fn program(
        &self,
        source: &Bytes,
        (base, end): (Phase, Option<End>),
    ) -> Result<Bytes, TileError> {
        let (wiring, by_pieces) = self.by_pieces.as_ref().expect("it needs only programs");
        let program = Program::rewired(source, wiring)?;
        let (preamble, plan) = (program.preamble(), &*self.template.plan);
        let mut stream = preamble.rest;
        let first_events = take_all(&mut stream, wiring.tracks as usize);
        let values = with_newer_instructions(
            #[inline(always)]
            || unpack(&by_pieces.packs, &mut stream),
        );
        if stream != PADDING {
            return Err(MISFIT);
        }
        let at = |all: &[i64], place: u32| all.get(place as usize).copied().unwrap_or(0);
        let (mut sums_ns, mut sum_ns) = (Vec::with_capacity(by_pieces.work.len() + 1), 0i64);
        sums_ns.push(0);
        sums_ns.extend(by_pieces.work.iter().map(|&place| {
            sum_ns = sum_ns.wrapping_add(at(&values, place));
            sum_ns
        }));
        let edges = by_pieces.edges.iter().zip(self.sources.more_ns(end));
        let cost_ns = Vec::from_iter(edges.map(|(&[place, link, work], more_ns)| {
            let own_ns = at(&preamble.link_cost_ns, link) - at(&values, place);
            (own_ns + at(&values, work) + more_ns).max(0)
        }));
        let mut bytes = Vec::with_capacity(self.template.head.len() + program.times.len() + 256);
        bytes.extend_from_slice(&self.template.head);
        let values = Values {
            first_events: &self.first_events(first_events.into_iter()),
            phases: &self.phases(base),
            pieces: (&by_pieces.pieces, &sums_ns),
            waits: &plan.waits,
            edges: (plan.links, &plan.edge_link, &cost_ns),
        };
        plan.order.write(values, &mut bytes);
        Part::Program.close(&mut bytes);
        Ok(bytes.into())
    }

    /// The whole tile, from a whole one for each of its [`backs`](Self::backs). All its inputs get the time `start`.
    pub fn tile(
        &self,
        sources: &[Bytes],
        (base, end): (Phase, Option<End>),
        start: Nanos,
    ) -> Result<Bytes, TileError> {
        let tiles = sources.iter().map(Tile::decode).collect::<Result<Vec<_>, _>>()?;
        let lengths = Vec::from_iter(tiles.iter().map(Lengths::of));
        let ns = |length: Length| length.ns(&self.backs, &lengths);
        let [entries_ns, edges_ns, work_ns] = [0, 1, 2].map(|it| self.sources.each_ns(it, ns));
        let (gap_ns, residual_ns): (Vec<_>, Vec<_>) =
            entries_ns?.as_chunks().0.iter().map(|&[gap, residual]| (gap, residual)).unzip();
        let costs = edges_ns?.into_iter().zip(work_ns?).zip(self.sources.more_ns(end));
        let cost_ns = Vec::from_iter(costs.map(|((edge, work), more)| (edge + work + more).max(0)));
        let tracks = &tiles[0].tracks;
        Ok(self.template.encode(TileTimes {
            lengths_ns: [&gap_ns, &residual_ns, &cost_ns],
            phases: &self.phases(base),
            first_events: &self.first_events(tracks.iter().map(|it| it.first_event as i64)),
            began: &vec![start; tracks.len()],
            slots: &vec![Arrival { time: start, ..Arrival::default() }; self.slots],
        }))
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let sources = self.sources.bytes();
        let by_pieces = self.by_pieces.as_ref().map_or(0, |(wiring, own)| {
            let wired = 8 * wiring.instructions.len() + 8 * own.edges.len();
            (8 * own.work.len() + 12 * own.edges.len()) / Arc::strong_count(own) + wired
        });
        self.template.bytes() + sources / Arc::strong_count(&self.sources) + by_pieces
    }
}

/// The values of some packs, one after the other.
#[inline(always)]
fn unpack(packs: &[u8], stream: &mut &[u8]) -> Vec<i64> {
    let mut values = Vec::with_capacity(LANES * packs.len());
    for &count in packs {
        let count = u32::from(count);
        match Short::take(stream, ((1u32 << count) - 1) as u16) {
            Some(Short { base, width: 0, .. }) => {
                values.extend((0..count).map(|_| i64::from(base)))
            }
            Some(pack) => values
                .extend((0..count).map(|at| i64::from(pack.base) + i64::from(pack.offset(at)))),
            None => {
                let pack = Pack::take(stream, count);
                values.extend((0..count).map(|at| pack.get(at)));
            }
        }
    }
    values
}

/// Writes all of a whole tile but its times, with its phases counted from `base`.
pub fn write_shape(
    (tile, program): (&Bytes, &Program),
    base: Phase,
    out: &mut Vec<u8>,
) -> Result<(), TileError> {
    out.extend_from_slice(&tile[HEAD_BYTES..Part::Program.end(tile)? - program.times.len()]);
    for part in [Part::Inputs.own(tile)?, Part::Detail.own(tile)?] {
        let size = part.get(4..).and_then(<[u8]>::first_chunk).map(|it| u32::from_le_bytes(*it));
        out.extend_from_slice(size.and_then(|it| part.get(..8 + it as usize)).ok_or(CUT_SHORT)?);
    }
    let mut stream = program.preamble().rest;
    take_all(&mut stream, program.wiring.tracks as usize);
    for instruction in program.wiring.instructions.iter().filter(|it| it.code.has_pack()) {
        let count = instruction.mask.count_ones();
        let pack = Pack::take(&mut stream, count);
        if instruction.code == Code::Enter {
            let phases = (0..if pack.width == 0 { 1 } else { count }).map(|at| pack.get(at) as u32);
            out.push((pack.width == 0).into());
            out.extend(phases.flat_map(|phase| phase.wrapping_sub(base.0).to_le_bytes()));
        }
    }
    Ok(())
}
