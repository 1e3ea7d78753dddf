//! What a stored tile holds beyond its program: single events, and how the recording entered it.
//!
//! Nothing is stored twice. The program has the wiring and each piece's length, so this has the
//! actions and how a piece divides among its events.

use std::sync::Arc;

use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::codec::{compress, decompress};
use crate::column::{from_deltas, narrow, to_deltas, widen};
use crate::contract::by_track;
use crate::packed::{PADDING, push_all, take_all};
use crate::program::Code;
use crate::tracks::{self, FLAG_BITS, Part, Start, Tracks, Values, each_lane};
use crate::{
    Action, Arrival, Durations, Phase, Program, RegionId, Seen, Span, Tile, TileError, Track,
};

/// No length in a tile is longer, so that sums of them cannot overflow.
const MAX_NS: i64 = 1 << 62;
const DAMAGED: TileError = TileError::Damaged("its detail does not fit its program");

/// The lengths of a tile's entries and edges, as recorded or under a scenario.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lengths {
    pub gap_ns: Vec<i64>,
    pub residual_ns: Vec<i64>,
    pub cost_ns: Vec<i64>,
}

impl Lengths {
    pub fn of(tile: &Tile) -> Self {
        let [gap_ns, residual_ns, cost_ns] =
            [&tile.gap, &tile.residual, &tile.edge_cost].map(Durations::to_ns);
        Self { gap_ns, residual_ns, cost_ns }
    }
}

/// How the recording entered a tile. With it, the tile can be replayed by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inputs {
    /// For each track, the end of its previous entry.
    pub began: Vec<Nanos>,
    /// The carried slots, and then those of the inlets.
    pub slots: Vec<Arrival>,
}

#[derive(Serialize, Deserialize)]
struct Tables {
    actions: Vec<Action>,
    seen: Vec<Vec<Seen>>,
    /// The times of the inputs count from here.
    origin: Nanos,
}

/// A whole stored tile.
#[derive(Debug)]
pub struct Detail {
    pub program: Program,
    pub tile: Tile,
    /// For each of the tile's post slots, the program's slot and the region of its origin.
    posts: Vec<(u32, u32)>,
    parts: Vec<Part>,
    starts: Vec<Start>,
    values: Values,
}

/// Which list the division of a piece goes into. Alike pieces share one, so that it packs tightly.
fn list_of(tile: &Tile, piece: &[Part]) -> usize {
    tile.action[piece[0].entry as usize] as usize
}

pub(crate) fn encode(
    (tile, flags): (&Tile, &[u8]),
    (parts, lengths): (&[Part], &Lengths),
    inputs: &Inputs,
    out: &mut Vec<u8>,
) {
    let times = inputs.began.iter().chain(inputs.slots.iter().map(|slot| &slot.time));
    let origin = times.clone().copied().min().unwrap_or_default();
    let tables = Tables { actions: tile.actions.clone(), seen: tile.seen.clone(), origin };
    let mut plain = postcard::to_stdvec(&tables).expect("tables serialise");
    let flagged = |(action, &flags): (&u32, &u8)| action << FLAG_BITS | u32::from(flags);
    let columns: [Vec<u32>; 5] = [
        to_deltas(&Vec::from_iter(inputs.slots.iter().map(|slot| slot.rank.0))),
        inputs.slots.iter().map(|slot| slot.region.0).collect(),
        tile.tracks.iter().map(|track| track.seen).collect(),
        tile.spans.iter().map(|span| span.entries).collect(),
        tile.action.iter().zip(flags).map(flagged).collect(),
    ];
    columns.iter().for_each(|column| narrow(column, &mut plain));
    compress(&plain, out);
    push_all(&Vec::from_iter(times.map(|&time| (time - origin).0)), out);

    let mut lists = vec![Vec::new(); tile.actions.len()];
    for piece in Part::pieces(parts).filter(|piece| piece.len() > 1) {
        let own = piece.iter().map(|part| part.length_ns(lengths));
        let mean_ns = own.clone().sum::<i64>() / piece.len() as i64;
        let fold = |ns: i64| ((ns - mean_ns) << 1) ^ ((ns - mean_ns) >> 63);
        lists[list_of(tile, piece)].extend(own.skip(1).map(fold));
    }
    lists.iter().for_each(|list| push_all(list, out));
    out.extend(PADDING);
}

/// The detail's bytes, read as far as the end of the inputs.
struct Reader<'a> {
    tables: Tables,
    /// The columns that follow those of the inputs.
    columns: Vec<u8>,
    stream: &'a [u8],
    inputs: Inputs,
}

impl<'a> Reader<'a> {
    fn new(program: &Program, mut stream: &'a [u8]) -> Result<Self, TileError> {
        let (wiring, plain) = (&program.wiring, decompress(&mut stream)?);
        let (tables, mut columns) = postcard::take_from_bytes::<Tables>(&plain).or(Err(DAMAGED))?;
        let (ranks, regions) = (from_deltas(widen(&mut columns)?), widen(&mut columns)?);
        let count = (wiring.first_join_slot() - wiring.posts) as usize;
        let times = take_all(&mut stream, wiring.tracks as usize + count);
        if [ranks.len(), regions.len(), times.len()]
            != [count, count, wiring.tracks as usize + count]
        {
            return Err(DAMAGED);
        }
        let mut times = times.into_iter().map(|ns| Nanos(ns.wrapping_add(tables.origin.0)));
        let began = times.by_ref().take(wiring.tracks as usize).collect();
        let slots = (times.zip(ranks).zip(regions))
            .map(|((time, rank), region)| Arrival {
                time,
                rank: RankId(rank),
                region: RegionId(region),
            })
            .collect();
        Ok(Self { tables, columns: columns.to_vec(), stream, inputs: Inputs { began, slots } })
    }
}

impl Inputs {
    pub(crate) fn read(program: &Program, bytes: &[u8]) -> Result<Self, TileError> {
        Ok(Reader::new(program, bytes)?.inputs)
    }
}

impl Detail {
    pub(crate) fn read(program: Program, bytes: &[u8]) -> Result<Self, TileError> {
        let Reader { tables, columns, mut stream, .. } = Reader::new(&program, bytes)?;
        let (wiring, columns) = (&*program.wiring, &mut columns.as_slice());
        let (seen, entries, flagged) = (widen(columns)?, widen(columns)?, widen(columns)?);
        let starts = tracks::starts_of(&wiring.instructions, wiring.tracks as usize);
        let values = tracks::read_times(&program, &starts).ok_or(DAMAGED)?;
        let preamble = program.preamble();

        let spans = starts
            .windows(2)
            .map(|pair| pair[1][Code::Enter as usize] - pair[0][Code::Enter as usize]);
        let tracks = (preamble.first_event.iter().zip(spans).zip(seen))
            .map(|((&first, spans), seen)| Track { first_event: first as u64, spans, seen });
        let spans = (values[Code::Enter as usize].iter().zip(entries))
            .map(|(&phase, entries)| Span { phase: Phase(phase as u32), entries });
        let mut tile = Tile {
            actions: tables.actions,
            seen: tables.seen,
            tracks: tracks.collect(),
            spans: spans.collect(),
            action: flagged.iter().map(|word| word >> FLAG_BITS).collect(),
            ..Tile::default()
        };
        let posts = rewire(&mut tile, &program, &starts);
        tile.check()?;
        let flags: Vec<u8> = flagged.iter().map(|&word| word as u8).collect();
        let parts = Part::all(&tile, &flags);
        let mut lengths = divide(&tile, &parts, &values[Code::Work as usize], &mut stream)?;
        lengths.cost_ns = (tile.edge_link.iter().zip(&values[Code::Edge as usize]))
            .map(|(&link, &less_ns)| preamble.link_cost_ns[link as usize].wrapping_sub(less_ns))
            .collect();
        let all = [&lengths.gap_ns, &lengths.residual_ns, &lengths.cost_ns];
        let [Some(gap), Some(residual), Some(edge_cost)] =
            all.map(|ns| Durations::from_ns(ns, MAX_NS))
        else {
            return Err(DAMAGED);
        };
        if stream != PADDING || tile.tracks.len() != wiring.tracks as usize {
            return Err(DAMAGED);
        }
        let tile = Tile { gap, residual, edge_cost, ..tile };
        Ok(Self { program, tile, posts, parts, starts, values })
    }

    /// The program's number for one of the tile's slots.
    pub fn program_slot(&self, slot: u32) -> u32 {
        let post =
            slot.checked_sub(self.tile.carried).and_then(|post| self.posts.get(post as usize));
        post.map_or(slot, |&(slot, _)| slot)
    }

    /// The same program with other lengths. A gap that is not in a piece of work must stay empty.
    pub fn retimed(&self, lengths: &Lengths) -> Program {
        let mut values = self.values.clone();
        self.with_times(self.program.wiring.clone(), &self.starts, &mut values, lengths)
    }

    /// As [`Self::retimed`], but each row has one track, a track's rows stand together, and slots
    /// are the tile's. It has no stages and no joins, so whoever runs it must see to both.
    pub fn by_track(&self, lengths: &Lengths, ends_at_cut: bool) -> Program {
        let origins = self.posts.iter().map(|&(_, region)| region);
        let mut tracks = Tracks::of(&self.tile, origins, (&[], ends_at_cut));
        let wiring = Arc::new(by_track(&self.tile, &tracks));
        self.with_times(wiring, &tracks.starts, &mut tracks.values, lengths)
    }

    fn with_times(
        &self,
        wiring: Arc<crate::Wiring>,
        starts: &[Start],
        values: &mut Values,
        lengths: &Lengths,
    ) -> Program {
        let link_cost_ns = tracks::set_lengths(values, &self.tile, &self.parts, lengths);
        let times =
            tracks::write_times(&wiring.instructions, starts, (&self.tile, &link_cost_ns), values);
        Program { wiring, times: times.into() }
    }
}

/// Gives a tile its program's wiring, with posts and edges back in the order of its entries.
fn rewire(tile: &mut Tile, program: &Program, starts: &[Start]) -> Vec<(u32, u32)> {
    let wiring = &*program.wiring;
    let edges = starts[starts.len() - 1][Code::Edge as usize] as usize;
    let mut posts = vec![(0, 0); wiring.posts as usize];
    let mut slot_of: Vec<u32> = (0..wiring.slots()).collect();
    (tile.edge_slot, tile.edge_link) = (vec![0; edges], vec![0; edges]);
    let (mut post, mut edge) = (wiring.carried, 0);
    each_lane(&wiring.instructions, &mut starts.to_vec(), |instruction, indices| match instruction
        .code
    {
        Code::Post => {
            for &index in indices {
                posts[index as usize] = (post, instruction.operand);
                slot_of[post as usize] = wiring.carried + index;
                post += 1;
            }
        }
        Code::Edge => {
            for &index in indices {
                tile.edge_slot[index as usize] = wiring.edge_slot[edge];
                tile.edge_link[index as usize] = wiring.edge_link[edge];
                edge += 1;
            }
        }
        Code::Cut => edge += 1,
        _ => {}
    });
    let renumber = |slots: &[u32]| slots.iter().map(|&slot| slot_of[slot as usize]).collect();
    let joins = wiring.instructions.iter().filter(|instruction| instruction.code == Code::Join);
    tile.edge_slot = renumber(&tile.edge_slot);
    tile.outlet_slot = renumber(&wiring.outlet_slot);
    tile.join_slot = renumber(&wiring.join_slot);
    tile.carry = renumber(&wiring.carry);
    tile.join_inputs = joins.map(|join| join.operand).collect();
    (tile.carried, tile.posts) = (wiring.carried, wiring.posts);
    (tile.inlets, tile.outlets) = (wiring.inlets.clone(), wiring.outlets.clone());
    tile.links.clone_from(&wiring.links);
    posts
}

/// Divides each piece of work among its entries' gaps and residuals.
fn divide(
    tile: &Tile,
    parts: &[Part],
    piece_ns: &[i64],
    stream: &mut &[u8],
) -> Result<Lengths, TileError> {
    let (mut counts, mut pieces) = (vec![0; tile.actions.len()], 0);
    for piece in Part::pieces(parts) {
        counts[list_of(tile, piece)] += piece.len() - 1;
        pieces += 1;
    }
    if pieces != piece_ns.len() {
        return Err(DAMAGED);
    }
    let mut lists: Vec<_> =
        counts.iter().map(|&count| take_all(stream, count).into_iter()).collect();
    let zeros = vec![0; tile.entries()];
    let mut lengths = Lengths { gap_ns: zeros.clone(), residual_ns: zeros, cost_ns: Vec::new() };
    let mut set = |part: &Part, ns| {
        let column = if part.is_gap { &mut lengths.gap_ns } else { &mut lengths.residual_ns };
        column[part.entry as usize] = ns;
    };
    for (piece, &whole_ns) in Part::pieces(parts).zip(piece_ns) {
        let mut left_ns = whole_ns;
        if piece.len() > 1 {
            let mean_ns = whole_ns / piece.len() as i64;
            for (part, folded) in piece[1..].iter().zip(&mut lists[list_of(tile, piece)]) {
                let ns = mean_ns.wrapping_add((folded >> 1) ^ -(folded & 1));
                left_ns = left_ns.wrapping_sub(ns);
                set(part, ns);
            }
        }
        set(&piece[0], left_ns);
    }
    Ok(lengths)
}
