//! Works out which of its source's values make each pack of a new program.
//!
//! A new value is a sum of *terms*. Neighbouring lanes mostly take neighbouring values, so one term serves a run of them.
//! The values that lie in no pack of the source are *extras*: phases, lengths of earlier windows, and shares of divided pieces.

use super::lengths::{Readings, Share, Source, Sources, Table};
use super::places::Places;
use crate::packed;
use crate::program::{Code, LANES};
use crate::template::Plan;

pub(super) const NONE: u32 = u32::MAX;
/// Values from this one on are extras. Those below it are a pack's number times [`LANES`], and a lane.
pub(super) const EXTRAS: u32 = 1 << 31;
/// The bit of a value that is what a [`Rounded`] share leaves.
pub(super) const REST: u32 = 1 << 30;

/// It names no rank or slot, so the shards of a grid share it.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Picks {
    /// How many values each of the source's packs has.
    pub source_packs: Vec<u8>,
    pub packs: Vec<Pick>,
    pub terms: Vec<Term>,
    /// The packs of the waits, which are the same in every window.
    pub waits: Vec<u8>,
    /// Each with whether it is taken away.
    pub shares: Vec<(Share, bool)>,
    /// The extras are the spans' phases, these, and the rounded shares.
    pub earlier: Vec<Earlier>,
    pub rounded: Vec<Rounded>,
    /// If any are rounded, how many values each of the source's lists of parts has.
    pub lists: Vec<u32>,
    /// For each lane of the edges' packs, an index into `bases`.
    pub edge_base: Vec<u32>,
    pub bases: Vec<Base>,
}

/// A length of an earlier window: that window's place among the sources, an index, and which of its [`Lengths`](crate::Lengths).
pub(super) type Earlier = (usize, u32, usize);

/// One pack of the new program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pick {
    pub code: Code,
    pub lanes: u8,
    /// How many of the terms are its own, or of the bytes of the waits.
    pub count: u32,
}

/// So many lanes from `to` on each get a share of a value, from `from` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Term {
    pub from: u32,
    pub share: u16,
    pub to: u8,
    pub lanes: u8,
}

/// The sum of so many millionths of some of a piece's parts, each rounded down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Rounded {
    /// The value that the piece is.
    pub piece: u32,
    /// Where its parts from the second on lie among the lists' values, and how many it has with the first.
    pub listed: u32,
    pub parts: u32,
    pub own: [u32; 2],
    pub millionths: u32,
}

/// What an edge of a new link costs before its terms are taken away: the dearest of a source's link or [`NONE`], and more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Base {
    pub link: u32,
    pub source_link: u32,
    pub more_ns: Readings,
}

impl std::hash::Hash for Pick {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(u64::from(self.count) << 8 | u64::from(self.lanes));
    }
}

impl std::hash::Hash for Term {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u32(self.from);
    }
}

/// The terms of some values, one after the other. Each is a value and a share.
struct Sums {
    bounds: Vec<u32>,
    terms: Vec<(u32, u16)>,
}

impl Sums {
    fn with_capacity(values: usize) -> Self {
        let mut bounds = Vec::with_capacity(values + 1);
        bounds.push(0);
        Self { bounds, terms: Vec::with_capacity(values + values / 4) }
    }

    #[inline]
    fn close(&mut self) {
        self.bounds.push(self.terms.len() as u32);
    }
}

/// A share as the terms name it.
#[derive(Clone, Copy)]
struct Taken {
    share: Share,
    /// Its number, and that of all of a value in the same readings.
    own: u16,
    whole: u16,
}

/// Parts that follow each other in one of the source's pieces.
#[derive(Clone, Copy)]
struct Parts {
    piece: u32,
    own: [u32; 2],
    taken: Taken,
}

/// Numbers the values as they are named. Until the packs are in order, a rounded share has its own number and [`Namer::ROUNDED`].
struct Namer<'a> {
    backs: &'a [u32],
    /// For each of the source's entries, the parts that its gap and its residual are, if they are any.
    part_of: Vec<[u32; 2]>,
    piece_of_part: Vec<u32>,
    bounds: &'a [u32],
    /// For each of its pieces: its value, where it is listed, and the last share of it that was rounded.
    values: &'a [u32],
    listed: Vec<u32>,
    last_rounded: Vec<u32>,
    spans: u32,
    shares: Table<(Share, bool)>,
    earlier: Vec<Earlier>,
    rounded: Vec<Rounded>,
}

impl<'a> Namer<'a> {
    const ROUNDED: u32 = 1 << 29;

    fn new(places: &'a Places, values: &'a [u32], (backs, spans): (&'a [u32], u32)) -> Self {
        let (pieces, mut next) = (&places.of_detail.pieces, places.of_detail.lists.clone());
        let mut part_of = vec![[NONE; 2]; pieces.entries()];
        let mut piece_of_part = Vec::with_capacity(pieces.parts());
        pieces.each_part(|piece, entry, side| {
            part_of[entry][side] = piece_of_part.len() as u32;
            piece_of_part.push(piece as u32);
        });
        let mut listed = vec![0; values.len()];
        for &[piece, action] in &pieces.divided {
            listed[piece as usize] = next[action as usize];
            next[action as usize] += pieces.parts_of(piece).len() as u32 - 1;
        }
        let (shares, earlier, rounded) = Default::default();
        let (bounds, last_rounded) = (&pieces.bounds[..], vec![NONE; values.len()]);
        Self {
            backs,
            part_of,
            piece_of_part,
            bounds,
            values,
            listed,
            last_rounded,
            spans,
            shares,
            earlier,
            rounded,
        }
    }

    fn taken(&mut self, share: Share, is_taken_away: bool) -> Taken {
        let [own, whole] =
            [share, share.as_whole()].map(|it| self.shares.number(&(it, is_taken_away)) as u16);
        Taken { share, own, whole }
    }

    fn earlier(&mut self, source: Source, kind: usize) -> u32 {
        self.earlier.push((self.backs.partition_point(|&it| it < source.back), source.index, kind));
        EXTRAS + self.spans + self.earlier.len() as u32 - 1
    }

    /// An entry's gap or its residual.
    #[inline]
    fn part(&self, (entry, side): (u32, usize), taken: Taken) -> Parts {
        let part = self.part_of[entry as usize][side];
        Parts { piece: self.piece_of_part[part as usize], own: [part, part + 1], taken }
    }

    #[inline]
    fn term(&mut self, Parts { piece, own, taken }: Parts) -> (u32, u16) {
        let (at, (millionths, is_rest)) = (piece as usize, taken.share.rounding());
        let (first, end) = (self.bounds[at], self.bounds[at + 1]);
        // All the parts of a piece are that piece, unless each is rounded.
        if end - first == 1 || own == [first, end] && taken.share.is_whole() {
            return (self.values[at], taken.own);
        }
        let (piece, listed, own) = (self.values[at], self.listed[at], own.map(|it| it - first));
        let rounded = Rounded { piece, listed, parts: end - first, own, millionths };
        if self.rounded.get(self.last_rounded[at] as usize) != Some(&rounded) {
            self.last_rounded[at] = self.rounded.len() as u32;
            self.rounded.push(rounded);
        }
        let value = EXTRAS | Self::ROUNDED | self.last_rounded[at];
        (value | if is_rest { REST } else { 0 }, taken.whole)
    }

    /// What each of the new tile's pieces lasts.
    fn work(&mut self, plan: &Plan, sources: &Sources) -> Sums {
        let ways = sources.entry_ways.items.iter();
        let ways = Vec::from_iter(ways.map(|way| (way.0, way.1.map(|it| self.taken(it, false)))));
        let (mut sums, mut open) = (Sums::with_capacity(plan.pieces.bounds.len()), None::<Parts>);
        plan.pieces.each_part(|piece, entry, side| {
            if piece == sums.bounds.len() {
                sums.terms.extend(open.take().map(|it| self.term(it)));
                sums.close();
            }
            let (index, (back, taken)) =
                (sources.entries[0][entry], &ways[sources.entries[1][entry] as usize]);
            if taken[side].share.is_nothing() {
                return;
            } else if *back > 0 {
                let value = self.earlier(Source { index, back: *back }, side);
                return sums.terms.push((value, taken[side].own));
            }
            let next = self.part((index, side), taken[side]);
            match &mut open {
                Some(Parts { piece, own: [_, end], taken })
                    if (*piece, *end, taken.own) == (next.piece, next.own[0], next.taken.own) =>
                {
                    *end += 1
                }
                _ => sums.terms.extend(open.replace(next).map(|it| self.term(it))),
            }
        });
        sums.terms.extend(open.map(|it| self.term(it)));
        sums.close();
        sums
    }

    /// What each of its edges costs less than its base. `values` are those of the source's edges.
    fn edges(&mut self, sources: &Sources, values: &[u32]) -> Sums {
        let ways = Vec::from_iter(
            sources.edge_ways.items.iter().map(|way| (way, self.taken(way.work.1, true))),
        );
        let less = self.taken(Share::WHOLE, false).own;
        let [edges, works, own_ways] = &sources.edges;
        let mut sums = Sums::with_capacity(2 * edges.len());
        for ((&edge, &work), &way) in edges.iter().zip(works).zip(own_ways) {
            let (way, taken) = ways[way as usize];
            match way.edge.back {
                0 => sums.terms.extend(values.get(edge as usize).map(|&value| (value, less))),
                back => {
                    let more = self.taken(Share::WHOLE, true).own;
                    sums.terms.push((self.earlier(Source { index: edge, back }, 2), more));
                }
            }
            match way.work.0.back {
                _ if taken.share.is_nothing() => {}
                0 => sums.terms.push(self.term(self.part((work, 1), taken))),
                back => sums.terms.push((self.earlier(Source { index: work, back }, 1), taken.own)),
            }
            sums.close();
        }
        sums
    }
}

impl Picks {
    /// `plan` is the new tile's.
    pub fn of(plan: &Plan, (sources, backs): (&Sources, &[u32]), places: &Places) -> Self {
        let (order, spans) = (&places.of_detail.order, sources.phases.len() as u32);
        let values = order.places();
        let mut namer = Namer::new(places, order.list(&values, Code::Work), (backs, spans));
        let work = namer.work(plan, sources);
        let edges = namer.edges(sources, order.list(&values, Code::Edge));
        let whole = namer.taken(Share::WHOLE, false).own;
        let Namer { shares, earlier, rounded, .. } = namer;
        let first_rounded = EXTRAS + spans + earlier.len() as u32;

        let (source_packs, shares) = (order.packs().to_vec(), shares.items);
        let mut all = Self { source_packs, shares, earlier, ..Self::default() };
        let (mut numbers, mut bases) = (vec![NONE; rounded.len()], Table::default());
        // For each way of an edge: its last link and source's link, and their base.
        let mut last_bases = vec![[NONE; 3]; sources.edge_ways.items.len()];
        all.edge_base.reserve_exact(plan.edge_link.len());
        for (code, first, indices) in plan.order.each_pack() {
            let (own, before) = (indices.iter().map(|&it| (it - first) as usize), all.terms.len());
            match code {
                Code::Wait => {
                    let (mut values, before) = ([0; LANES], all.waits.len());
                    values.iter_mut().zip(own).for_each(|(value, at)| *value = plan.waits[at]);
                    packed::push(&values[..indices.len()], &mut all.waits);
                    let count = (all.waits.len() - before) as u32;
                    all.packs.push(Pick { code, lanes: indices.len() as u8, count });
                    continue;
                }
                Code::Enter => {
                    for (to, span) in (0..).zip(own.clone()) {
                        all.add_term(before, to, (EXTRAS + span as u32, whole));
                    }
                }
                _ => {
                    let Sums { bounds, terms } = if code == Code::Work { &work } else { &edges };
                    let (mut place, mut has_more) = (0, true);
                    while std::mem::take(&mut has_more) {
                        for (to, at) in (0..).zip(own.clone()) {
                            let (next, end) = (bounds[at] + place, bounds[at + 1]);
                            if next >= end {
                                continue;
                            }
                            let (mut value, share) = terms[next as usize];
                            if value >= EXTRAS && value & Namer::ROUNDED != 0 {
                                let at = (value % Namer::ROUNDED) as usize;
                                if numbers[at] == NONE {
                                    numbers[at] = first_rounded + all.rounded.len() as u32;
                                    all.rounded.push(rounded[at]);
                                }
                                value = numbers[at] | value & REST;
                            }
                            all.add_term(before, to, (value, share));
                            has_more |= next + 1 < end;
                        }
                        place += 1;
                    }
                }
            }
            let count = (all.terms.len() - before) as u32;
            all.packs.push(Pick { code, lanes: indices.len() as u8, count });
            for edge in own.filter(|_| code == Code::Edge) {
                let at = sources.edges[2][edge] as usize;
                let (way, link) = (&sources.edge_ways.items[at], plan.edge_link[edge]);
                let source = places.edge_link.get(sources.edges[0][edge] as usize);
                let source_link = source.filter(|_| way.edge.back == 0).map_or(NONE, |&it| it);
                if last_bases[at][..2] != [link, source_link] {
                    let base = bases.number(&Base { link, source_link, more_ns: way.more_ns });
                    last_bases[at] = [link, source_link, base];
                }
                all.edge_base.push(last_bases[at][2]);
            }
        }
        if !all.rounded.is_empty() {
            all.lists = places.of_detail.lists.windows(2).map(|it| it[1] - it[0]).collect();
        }
        all.packs.shrink_to_fit();
        all.terms.shrink_to_fit();
        all.rounded.shrink_to_fit();
        Self { bases: bases.items, ..all }
    }

    /// Lengthens the last term if it can, unless that is one of the `earlier` packs'.
    #[inline]
    fn add_term(&mut self, earlier: usize, to: u8, (from, share): (u32, u16)) {
        let begins_pack = from < EXTRAS && from.is_multiple_of(LANES as u32);
        match self.terms[earlier..].last_mut() {
            Some(last)
                if (last.from + u32::from(last.lanes), last.to + last.lanes) == (from, to)
                    && last.share == share
                    && !begins_pack =>
            {
                last.lanes += 1
            }
            _ => self.terms.push(Term { from, share, to, lanes: 1 }),
        }
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.source_packs.len()
            + size_of_val(&self.packs[..])
            + size_of_val(&self.terms[..])
            + self.waits.len()
            + size_of_val(&self.earlier[..])
            + size_of_val(&self.rounded[..])
            + size_of_val(&self.edge_base[..])
            + size_of_val(&self.bases[..])
    }
}
