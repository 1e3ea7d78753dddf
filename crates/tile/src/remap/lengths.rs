//! Says where a new tile's lengths come from. One description serves the likeliest replay and both ends of its range.

use std::hash::Hash;

use rustc_hash::FxHashMap;

use crate::column::{from_deltas, narrow, to_deltas, widen};
use crate::{End, Lengths, TileError, compress_lightly, decompress_lightly};

/// A value at the low end, at the high end, and in the likeliest replay.
pub type Readings = [i64; 3];

/// The index into [`Readings`].
pub fn reading(end: Option<End>) -> usize {
    end.map_or(2, |end| end as usize)
}

/// An entry or an edge of one of a shard's source tiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    pub(super) index: u32,
    /// How many windows earlier it lies.
    pub(super) back: u32,
}

impl Source {
    pub const NONE: Self = Self::at(u32::MAX as usize);

    pub const fn at(index: usize) -> Self {
        Self { index: index as u32, back: 0 }
    }

    /// Leaves only how far back it lies, which many have in common.
    #[inline]
    pub fn take_index(&mut self) -> u32 {
        std::mem::take(&mut self.index)
    }

    #[inline]
    #[must_use]
    pub fn with_index(self, index: u32) -> Self {
        Self { index, ..self }
    }

    /// As the next window names it.
    #[must_use]
    pub fn aged(self) -> Self {
        Self { back: self.back + u32::from(self != Self::NONE), ..self }
    }
}

/// How much is taken of a source's gap or residual.
///
/// From the lowest bit: whether it is a part of a piece of work, a bit for each reading that leaves it out, and
/// the millionths, rounded down. Negative ones stand for what that share leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Share(i32);

impl Share {
    pub const MILLION: u32 = 1_000_000;
    pub const NONE: Self = Self(0);
    pub const WHOLE: Self = Self((Self::MILLION as i32) << 4 | 1);

    fn millionths(self) -> i32 {
        self.0 >> 4
    }

    /// Whether the readings that have it have all of it.
    pub(super) fn is_whole(self) -> bool {
        self.millionths() == Self::MILLION as i32
    }

    /// Whether it is a part of a piece of work, even if a share of nothing.
    pub fn is_part(self) -> bool {
        self.0 & 1 == 1
    }

    /// Whether it is empty in every window.
    pub fn is_nothing(self) -> bool {
        self.millionths() == 0
    }

    /// So many millionths of it, and the rest. One that has been divided already is all rest.
    pub fn split(self, millionths: u32) -> [Self; 2] {
        let with = |millionths: i32| Self(millionths << 4 | self.0 & 15);
        match millionths {
            _ if millionths == 0 || !self.is_whole() => [with(0), self],
            Self::MILLION => [self, with(0)],
            _ => [with(millionths as i32), with(-(millionths as i32))],
        }
    }

    /// Takes what a [split](Self::split) has left. Gives what lies between that split and one at so many millionths, and the rest.
    pub fn split_rest(self, millionths: u32) -> [Self; 2] {
        let with = |millionths: i32| Self(millionths << 4 | self.0 & 15);
        match (-self.millionths(), millionths as i32) {
            _ if self.is_whole() => self.split(millionths),
            (taken, until) if taken <= 0 || until <= taken => [with(0), self],
            _ if millionths == Self::MILLION => [self, with(0)],
            (taken, until) => [with(until - taken), with(-until)],
        }
    }

    #[must_use]
    pub fn only_at(self, end: End) -> Self {
        Self(self.0 | 14 & !(2 << end as i32))
    }

    #[must_use]
    pub fn except_at(self, end: End) -> Self {
        Self(self.0 | 2 << end as i32)
    }

    /// All, in the readings that have it.
    pub(super) fn as_whole(self) -> Self {
        if self.is_nothing() { self } else { Self(Self::WHOLE.0 | self.0 & 15) }
    }

    /// The millionths that are rounded down, and whether it is what those leave.
    #[inline]
    pub(super) fn rounding(self) -> (u32, bool) {
        let millionths = self.millionths();
        (millionths.unsigned_abs() % Self::MILLION, millionths < 0 || self.is_whole())
    }

    pub(super) fn in_reading(self, reading: usize) -> Fraction {
        let (millionths, is_rest) = self.rounding();
        match self.0 >> (1 + reading) & 1 {
            0 => Fraction { millionths: millionths.into(), is_rest },
            _ => Fraction::NOTHING,
        }
    }
}

/// A share in one reading: so many millionths, or what those leave.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Fraction {
    millionths: u64,
    is_rest: bool,
}

impl Fraction {
    pub const NOTHING: Self = Self::of(0);
    pub const ALL: Self = Self { millionths: 0, is_rest: true };

    pub const fn of(millionths: u32) -> Self {
        Self { millionths: millionths as u64, is_rest: false }
    }

    #[inline(always)]
    pub fn of_ns(self, ns: i64) -> i64 {
        const MILLION: u64 = Share::MILLION as u64;
        let part_ns = match (ns as u64).checked_mul(self.millionths) {
            Some(product) => (product / MILLION) as i64,
            None => (i128::from(ns) * i128::from(self.millionths) / i128::from(MILLION)) as i64,
        };
        if self.is_rest { ns - part_ns } else { part_ns }
    }
}

/// An edge's cost: the sum of these, or else nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cost {
    pub edge: Source,
    /// An entry's residual.
    pub work: (Source, Share),
    pub more_ns: Readings,
}

impl Cost {
    pub const ZERO: Self =
        Self { edge: Source::NONE, work: (Source::NONE, Share::NONE), more_ns: [0; 3] };

    /// Those of its two sources.
    #[inline]
    pub fn take_indices(&mut self) -> [u32; 2] {
        [self.edge.take_index(), self.work.0.take_index()]
    }

    #[inline]
    pub fn set_indices(&mut self, [edge, work]: [u32; 2]) {
        (self.edge.index, self.work.0.index) = (edge, work);
    }

    pub fn add(&mut self, more_ns: Readings) {
        self.more_ns = std::array::from_fn(|at| self.more_ns[at] + more_ns[at]);
    }
}

/// Numbers values in the order in which they first come. It is quickest where they come in a loop.
#[derive(Clone, Debug)]
pub struct Table<T> {
    pub items: Vec<T>,
    numbers: FxHashMap<T, u32>,
    /// For each, the last two others that have followed it.
    next: Vec<[u32; 2]>,
    last: u32,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self::after(Vec::new())
    }
}

impl<T> Table<T> {
    /// These keep their numbers, and may get others too.
    pub fn after(items: Vec<T>) -> Self {
        let next = vec![[u32::MAX; 2]; items.len()];
        Self { items, numbers: FxHashMap::default(), next, last: u32::MAX }
    }
}

impl<T: Clone + Eq + Hash> Table<T> {
    #[inline(always)]
    pub fn number(&mut self, item: &T) -> u32 {
        let is_it = |number: u32| self.items.get(number as usize) == Some(item);
        match self.next.get(self.last as usize) {
            Some(_) if is_it(self.last) => {}
            Some(&[next, _]) if is_it(next) => self.last = next,
            Some(&[_, next]) if is_it(next) => self.last = next,
            _ => self.look_up(item),
        }
        self.last
    }

    #[inline(never)]
    fn look_up(&mut self, item: &T) {
        let number = *self.numbers.entry(item.clone()).or_insert_with(|| {
            self.items.push(item.clone());
            self.next.push([u32::MAX; 2]);
            self.items.len() as u32 - 1
        });
        if let Some(next) = self.next.get_mut(std::mem::replace(&mut self.last, number) as usize) {
            *next = [number, next[0]];
        }
    }
}

/// What many entries have in common: how many windows back their source lies, and the shares of its two lengths.
pub(super) type EntryWay = (u32, [Share; 2]);

/// Where a tile's times come from.
#[derive(Debug, Default)]
pub struct Sources {
    /// For each entry, its source's index and its way.
    pub(super) entries: [Vec<u32>; 2],
    pub(super) entry_ways: Table<EntryWay>,
    /// For each edge: the index of its source, that of its work, and its way.
    pub(super) edges: [Vec<u32>; 3],
    /// Costs without those indices.
    pub(super) edge_ways: Table<Cost>,
    /// For each span, counted from its window's base.
    pub phases: Vec<i32>,
    /// For each track, how many of its events an earlier source tile has.
    pub earlier_events: Vec<u64>,
}

impl Sources {
    pub fn with_capacity(entries: usize, edges: usize) -> Self {
        let mut all = Self::default();
        all.entries.iter_mut().for_each(|column| column.reserve_exact(entries));
        all.edges.iter_mut().for_each(|column| column.reserve_exact(edges));
        all
    }

    /// Numbers the way of entries whose sources lie as far back, with these shares of the gap and of the residual.
    pub fn entry_way(&mut self, source: Source, shares: [Share; 2]) -> u32 {
        self.entry_ways.number(&(source.back, shares))
    }

    #[inline]
    pub fn push_entry(&mut self, index: u32, way: u32) {
        self.entries[0].push(index);
        self.entries[1].push(way);
    }

    /// The same for edges, whose cost has had its [indices](Cost::take_indices) taken.
    pub fn edge_way(&mut self, cost: &Cost) -> u32 {
        self.edge_ways.number(cost)
    }

    #[inline]
    pub fn push_edge(&mut self, [edge, work]: [u32; 2], way: u32) {
        self.edges[0].push(edge);
        self.edges[1].push(work);
        self.edges[2].push(way);
    }

    /// How many windows back they lie, ascending from 0.
    pub(super) fn backs(&self) -> Vec<u32> {
        let of_edges = self.edge_ways.items.iter().flat_map(|it| [it.edge.back, it.work.0.back]);
        let of_entries = self.entry_ways.items.iter().map(|it| it.0);
        let mut backs = Vec::from_iter(of_entries.chain(of_edges).chain([0]));
        backs.sort_unstable();
        backs.dedup();
        backs
    }
}

/// The same as it is kept. Only whole tiles need the indices, which count up in patterns that repeat.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct PackedSources {
    columns: Vec<u8>,
    entry_ways: Vec<EntryWay>,
    edge_ways: Vec<Cost>,
    pub phases: Vec<i32>,
    pub earlier_events: Vec<u64>,
}

impl PackedSources {
    pub fn of(sources: Sources) -> Self {
        let Sources { entries: [entry, way], edges: [edge, work, edge_way], .. } = sources;
        let (mut plain, mut columns) = (Vec::new(), Vec::new());
        [entry, edge, work].iter().for_each(|column| narrow(&to_deltas(column), &mut plain));
        [way, edge_way].iter().for_each(|column| narrow(column, &mut plain));
        compress_lightly(&plain, &mut columns);
        columns.shrink_to_fit();
        let (entry_ways, edge_ways) = (sources.entry_ways.items, sources.edge_ways.items);
        let (phases, earlier_events) = (sources.phases, sources.earlier_events);
        Self { columns, entry_ways, edge_ways, phases, earlier_events }
    }

    /// `of_sources` are in the order of `backs`.
    pub fn lengths(
        &self,
        (backs, of_sources): (&[u32], &[Lengths]),
        reading: usize,
    ) -> Result<Lengths, TileError> {
        let plain = decompress_lightly(&mut &self.columns[..])?;
        let mut rest = &plain[..];
        let mut next = || widen(&mut rest);
        let [entry, edge, work] = [next()?, next()?, next()?].map(from_deltas);
        let (way, edge_way) = (next()?, next()?);
        let source = |back: u32| &of_sources[backs.partition_point(|&it| it < back)];
        let ns = |all: &[i64], index: u32, share: Share| {
            share.in_reading(reading).of_ns(all.get(index as usize).copied().unwrap_or(0))
        };
        let of_entry = |(index, way): (u32, u32)| {
            let (back, [gap, residual]) = self.entry_ways[way as usize];
            (ns(&source(back).gap_ns, index, gap), ns(&source(back).residual_ns, index, residual))
        };
        let (gap_ns, residual_ns) = entry.into_iter().zip(way).map(of_entry).unzip();
        let of_edge = |((edge, work), &way): ((u32, u32), &u32)| {
            let way = &self.edge_ways[way as usize];
            let own_ns = ns(&source(way.edge.back).cost_ns, edge, Share::WHOLE);
            (own_ns
                + ns(&source(way.work.0.back).residual_ns, work, way.work.1)
                + way.more_ns[reading])
                .max(0)
        };
        let cost_ns = edge.into_iter().zip(work).zip(&edge_way).map(of_edge).collect();
        Ok(Lengths { gap_ns, residual_ns, cost_ns })
    }

    pub fn bytes(&self) -> usize {
        let ways = size_of_val(&self.entry_ways[..]) + size_of_val(&self.edge_ways[..]);
        self.columns.len() + ways
    }
}
