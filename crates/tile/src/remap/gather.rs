//! Takes a new program's times from the packs of its source, without going through single entries.
//!
//! It lays the source's *values* in a row: those of its packs, then the parts of its pieces if any piece is divided
//! anew, and last the few lengths that are needed of earlier windows. Each new time is a sum of shares of those.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ripplecast_trace::with_newer_instructions;
use rustc_hash::FxHashSet;

use super::lengths::{Share, Source, Sources, Table};
use super::{MISFIT, shared};
use crate::packed::{PADDING, Pack, Short, take_all};
use crate::program::{Code, LANES};
use crate::times::Pieces;
use crate::{Detail, Lengths, Part, Program, Tile, TileError, Wiring, detail};

const NONE: u32 = u32::MAX;

/// Where a source tile's lengths lie in its program.
#[derive(Debug)]
pub struct Places {
    pub(super) wiring: Arc<Wiring>,
    of_detail: Arc<detail::Places>,
    /// For each entry, the part that its gap is and that of its residual, or [`NONE`].
    part_of: Vec<[u32; 2]>,
    /// For each piece, its place. For each edge, its place and its link.
    pieces: Vec<u32>,
    pub(super) edges: Vec<[u32; 2]>,
}

impl Places {
    /// It has only those of the edges, unless it is `for_entries` too.
    pub fn of(detail: &Detail, for_entries: bool) -> Self {
        let (of_detail, order) = (detail.places.clone(), &detail.places.order);
        let (places, mut part_of, mut pieces) = (order.places(), Vec::new(), Vec::new());
        if for_entries {
            let mut parts = 0..;
            part_of = vec![[NONE; 2]; detail.tile.entries()];
            of_detail
                .pieces
                .each_part(|_, entry, side| part_of[entry][side] = parts.next().unwrap_or(NONE));
            pieces = order.list(&places, Code::Work).to_vec();
        }
        let edges = order.list(&places, Code::Edge).iter().zip(&detail.tile.edge_link);
        let edges = edges.map(|(&place, &link)| [place, link]).collect();
        Self { wiring: detail.program.wiring.clone(), of_detail, part_of, pieces, edges }
    }

    /// All of an entry's gap and of its residual.
    #[inline]
    pub fn shares(&self, entry: usize) -> [Share; 2] {
        self.part_of[entry].map(|part| if part == NONE { Share::NONE } else { Share::WHOLE })
    }

    /// How many values each pack has.
    pub(super) fn packs(&self) -> &[u8] {
        self.of_detail.order.packs()
    }
}

/// A length of an earlier window: that window's place among the sources, an index, and which of its [`Lengths`].
type Earlier = (usize, u32, usize);

/// Which values make each new time. It names no rank or slot, so the shards of a grid share it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Picks {
    packs: Vec<u8>,
    /// If any are divided anew, the place of each of the source's pieces.
    divided: Option<Vec<u32>>,
    earlier: Vec<Earlier>,
    shares: Vec<Share>,
    /// How `work` divides among the tile's pieces.
    pieces: Pieces,
    /// A value for each, and an index into `shares`.
    work: (Vec<u32>, Vec<u16>),
    /// For each edge: the value that its source costs less than its link, and that link. Either may be [`NONE`].
    edges: Vec<[u32; 2]>,
    /// The edges that have some work too, each with its value and its share.
    edge_work: Vec<(u32, u32, u16)>,
}

#[derive(Debug)]
pub(super) struct Gather {
    wiring: Arc<Wiring>,
    /// If its picks have parts.
    of_detail: Option<Arc<detail::Places>>,
    picks: Arc<Picks>,
}

pub(super) struct Gathered {
    pub first_events: Vec<i64>,
    /// Of the work.
    pub sums_ns: Vec<i64>,
    pub cost_ns: Vec<i64>,
}

/// Numbers the values as they are named.
struct Namer<'a> {
    places: &'a Places,
    backs: &'a [u32],
    piece_of_part: Vec<u32>,
    first_part: u32,
    first_earlier: u32,
    earlier: Vec<Earlier>,
}

impl Namer<'_> {
    fn earlier(&mut self, source: Source, kind: usize) -> u32 {
        self.earlier.push((self.backs.partition_point(|&it| it < source.back), source.index, kind));
        self.first_earlier + self.earlier.len() as u32 - 1
    }

    /// The value of an entry's gap or residual. If it is one of several parts, also its piece's place and their number.
    #[inline]
    fn length(&mut self, source: Source, side: usize) -> (u32, Option<[u32; 2]>) {
        if source.back > 0 {
            return (self.earlier(source, side), None);
        }
        let part = self.places.part_of[source.index as usize][side];
        let piece = self.piece_of_part[part as usize];
        let place = self.places.pieces[piece as usize];
        match self.places.of_detail.pieces.parts_of(piece).len() as u32 {
            1 => (place, None),
            parts => (self.first_part + part, Some([place, parts])),
        }
    }
}

impl Gather {
    /// `pieces` are the new tile's.
    pub fn of(
        pieces: &Pieces,
        (sources, backs): (&Sources, &[u32]),
        places: Places,
        known: &Mutex<FxHashSet<Arc<Picks>>>,
    ) -> Self {
        let bounds = &places.of_detail.pieces.bounds;
        let mut piece_of_part = vec![0; bounds[bounds.len() - 1] as usize + 1];
        bounds[1..].iter().for_each(|&first| piece_of_part[first as usize] = 1);
        (1..piece_of_part.len()).for_each(|part| piece_of_part[part] += piece_of_part[part - 1]);
        let first_part: u32 = places.packs().iter().copied().map(u32::from).sum();
        let first_earlier = first_part + bounds[bounds.len() - 1];
        let mut namer = Namer {
            places: &places,
            backs,
            piece_of_part,
            first_part,
            first_earlier,
            earlier: Vec::new(),
        };

        let mut shares = Table::default();
        let ways = Vec::from_iter(
            sources.entry_ways.items.iter().map(|way| way.1.map(|it| shares.number(&it) as u16)),
        );
        let (mut values, mut value_shares) =
            (Vec::with_capacity(places.pieces.len()), Vec::with_capacity(places.pieces.len()));
        let (mut ends, mut open, mut count) = (vec![0; pieces.bounds.len()], None, 0);
        pieces.each_part(|piece, entry, side| {
            let way = sources.entries[1][entry] as usize;
            let (back, own) = sources.entry_ways.items[way];
            if !own[side].is_nothing() {
                let (mut value, within) =
                    namer.length(Source { index: sources.entries[0][entry], back }, side);
                // All the parts of a piece are that piece, unless each is rounded.
                let within =
                    within.filter(|_| own[side].is_whole()).map(|it| (it, piece, own[side]));
                count = if within == std::mem::replace(&mut open, within) { count + 1 } else { 1 };
                if let Some(([place, _], ..)) = within.filter(|it| it.0[1] == count) {
                    values.truncate(values.len() + 1 - count as usize);
                    value_shares.truncate(values.len());
                    value = place;
                }
                values.push(value);
                value_shares.push(ways[way][side]);
            }
            ends[piece + 1] = values.len() as u32;
        });

        let (mut edges, mut edge_work) = (Vec::with_capacity(sources.edges[0].len()), Vec::new());
        for ((&edge, &work), &way) in
            sources.edges[0].iter().zip(&sources.edges[1]).zip(&sources.edges[2])
        {
            let way = &sources.edge_ways.items[way as usize];
            if !way.work.1.is_nothing() {
                let (value, _) = namer.length(Source { index: work, ..way.work.0 }, 1);
                edge_work.push((edges.len() as u32, value, shares.number(&way.work.1) as u16));
            }
            edges.push(match way.edge.back {
                0 => places.edges.get(edge as usize).copied().unwrap_or([NONE; 2]),
                back => [namer.earlier(Source { index: edge, back }, 2), NONE],
            });
        }
        let mut named = values.iter().chain(edge_work.iter().map(|it| &it.1));
        let has_parts = named.any(|value| (first_part..first_earlier).contains(value));
        let (earlier, packs) = (namer.earlier, places.packs().to_vec());
        let Places { wiring, of_detail, pieces, .. } = places;
        let (divided, work) = (has_parts.then_some(pieces), (values, value_shares));
        let (shares, pieces) = (shares.items, Pieces::with_bounds(ends));
        let picks = shared(
            Picks { packs, divided, earlier, shares, pieces, work, edges, edge_work },
            known,
        );
        Self {
            wiring,
            of_detail: (has_parts || !picks.earlier.is_empty()).then_some(of_detail),
            picks,
        }
    }

    /// How much of its own window's source it reads.
    pub fn part(&self) -> Part {
        if self.picks.divided.is_some() { Part::Detail } else { Part::Program }
    }

    pub fn pieces(&self) -> &Pieces {
        &self.picks.pieces
    }

    /// `more_ns` is for each edge.
    pub fn read(
        &self,
        sources: &[Bytes],
        reading: usize,
        more_ns: impl Iterator<Item = i64>,
    ) -> Result<Gathered, TileError> {
        let program = Program::rewired(&sources[0], &self.wiring)?;
        with_newer_instructions(
            #[inline(always)]
            || {
                let (picks, preamble) = (&*self.picks, program.preamble());
                let mut stream = preamble.rest;
                let first_events = take_all(&mut stream, self.wiring.tracks as usize);
                let values = self.values(stream, sources)?;
                let shares = Vec::from_iter(picks.shares.iter().map(|it| it.in_reading(reading)));
                let mut sums_ns = vec![0i64; picks.work.0.len() + 1];
                let mut sum_ns = 0i64;
                for ((own_ns, &value), &share) in
                    sums_ns[1..].iter_mut().zip(&picks.work.0).zip(&picks.work.1)
                {
                    sum_ns = sum_ns
                        .wrapping_add(shares[usize::from(share)].of_ns(values[value as usize]));
                    *own_ns = sum_ns;
                }
                let at = |all: &[i64], place: u32| all.get(place as usize).copied().unwrap_or(0);
                let mut cost_ns = vec![0; picks.edges.len()];
                for ((cost_ns, &[value, link]), more_ns) in
                    cost_ns.iter_mut().zip(&picks.edges).zip(more_ns)
                {
                    *cost_ns = at(&preamble.link_cost_ns, link) - at(&values, value) + more_ns;
                }
                for &(edge, value, share) in &picks.edge_work {
                    cost_ns[edge as usize] +=
                        shares[usize::from(share)].of_ns(values[value as usize]);
                }
                cost_ns.iter_mut().for_each(|ns| *ns = (*ns).max(0));
                Ok(Gathered { first_events, sums_ns, cost_ns })
            },
        )
    }

    #[inline(always)]
    fn values(&self, mut stream: &[u8], sources: &[Bytes]) -> Result<Vec<i64>, TileError> {
        let mut values = unpack(&self.picks.packs, &mut stream);
        if stream != PADDING {
            return Err(MISFIT);
        }
        let Some(of_detail) = &self.of_detail else { return Ok(values) };
        let end = values.len() + of_detail.pieces.bounds.last().map_or(0, |&parts| parts as usize);
        if let Some(places) = &self.picks.divided {
            let piece_ns = Vec::from_iter(places.iter().map(|&place| values[place as usize]));
            values.extend(of_detail.parts_ns(&piece_ns, Part::Detail.own(&sources[0])?)?);
        }
        values.resize(end, 0);
        let earlier = sources[1..].iter().map(|tile| Tile::decode(tile).map(|it| Lengths::of(&it)));
        let earlier = earlier.collect::<Result<Vec<_>, _>>()?;
        for &(source, index, kind) in &self.picks.earlier {
            let Lengths { gap_ns, residual_ns, cost_ns } = &earlier[source - 1];
            let ns = *[gap_ns, residual_ns, cost_ns][kind].get(index as usize).ok_or(MISFIT)?;
            // An edge's value is what it costs less than nothing.
            values.push(if kind == 2 { -ns } else { ns });
        }
        Ok(values)
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let Picks { packs, divided, earlier, pieces, work, edges, edge_work, .. } = &*self.picks;
        let lists =
            size_of_val(&edges[..]) + size_of_val(&edge_work[..]) + size_of_val(&earlier[..]);
        let picks = packs.len()
            + 4 * divided.as_ref().map_or(0, Vec::len)
            + pieces.bytes()
            + 6 * work.0.len()
            + lists;
        let of_detail =
            self.of_detail.as_ref().map_or(0, |it| it.pieces.bytes() + it.order.bytes());
        picks / Arc::strong_count(&self.picks)
            + of_detail
            + 8 * self.wiring.instructions.len()
            + 8 * edges.len()
    }
}

/// The values of some packs, one after the other.
#[inline(always)]
fn unpack(packs: &[u8], stream: &mut &[u8]) -> Vec<i64> {
    let all: usize = packs.iter().copied().map(usize::from).sum();
    let (mut values, mut next) = (vec![0; all + LANES], 0);
    for &count in packs {
        // Writing all lanes is quicker than counting them.
        let lanes: &mut [i64; LANES] = values[next..].first_chunk_mut().expect("there is room");
        match Short::take(stream, ((1u32 << count) - 1) as u16) {
            Some(Short { base, width: 0, .. }) => lanes.fill(base.into()),
            Some(pack) if count <= 4 => {
                (0..4).for_each(|at| {
                    lanes[at as usize] = i64::from(pack.base) + i64::from(pack.offset(at))
                });
            }
            Some(pack) => {
                (0..)
                    .zip(lanes)
                    .for_each(|(at, own)| *own = i64::from(pack.base) + i64::from(pack.offset(at)));
            }
            None => {
                let pack = Pack::take(stream, count.into());
                (0..count.into()).zip(lanes).for_each(|(at, own)| *own = pack.get(at));
            }
        }
        next += usize::from(count);
    }
    values.truncate(all);
    values
}
