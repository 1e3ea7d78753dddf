//! What a stored tile holds beyond its program: single events.
//!
//! Nothing is stored twice. The program has the wiring and each piece's length, so this has the
//! actions and how a piece divides among its events.

use std::sync::Arc;

use ripplecast_trace::with_newer_instructions;
use serde::{Deserialize, Serialize};

use crate::codec::{compress, decompress, frame};
use crate::column::{narrow, widen};
use crate::edges::Edges;
use crate::packed::{PADDING, push_all, take_all};
use crate::program::Code;
use crate::times::{Order, Pieces, Values};
use crate::tracks::{self, FLAG_BITS, Start, each_lane};
use crate::{
    Action, Completion, Durations, Inlet, Phase, Program, Seen, ShardId, Span, Tile, TileError,
    Track, Wiring,
};

/// No length in a tile is longer, so that sums of them cannot overflow.
const MAX_NS: i64 = 1 << 62;
pub(crate) const DAMAGED: TileError = TileError::Damaged("its detail does not fit its program");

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

#[derive(Serialize, Deserialize)]
pub(crate) struct Tables {
    pub actions: Vec<Action>,
    seen: Vec<Vec<Seen>>,
    completions: Vec<Vec<Completion>>,
}

impl Tables {
    pub fn read(stream: &mut &[u8]) -> Result<Self, TileError> {
        Ok(postcard::take_from_bytes(&decompress(stream)?).or(Err(DAMAGED))?.0)
    }
}

/// What a [`Template`] has compressed.
pub(crate) struct Columns {
    pub tables: Tables,
    /// By track, by span, and by entry.
    seen: Vec<u32>,
    entries: Vec<u32>,
    pub flagged: Vec<u32>,
}

impl Columns {
    #[inline(always)]
    pub fn read(stream: &mut &[u8]) -> Result<Self, TileError> {
        let plain = decompress(stream)?;
        let (tables, mut columns) = postcard::take_from_bytes::<Tables>(&plain).or(Err(DAMAGED))?;
        let columns = &mut columns;
        Ok(Self {
            tables,
            seen: widen(columns)?,
            entries: widen(columns)?,
            flagged: widen(columns)?,
        })
    }
}

/// The length of an event that was stored as its difference from the mean of its piece.
#[inline(always)]
pub(crate) fn unfolded(folded: i64, mean_ns: i64) -> i64 {
    mean_ns.wrapping_add((folded >> 1) ^ -(folded & 1))
}

/// A whole stored tile.
#[derive(Debug)]
pub struct Detail {
    pub program: Program,
    pub tile: Tile,
    pub(crate) places: Arc<Places>,
    /// As the order reads them.
    values: Vec<i64>,
}

/// Where a tile's posts and times lie in its program.
#[derive(Debug)]
pub(crate) struct Places {
    /// For each of the tile's post slots, the program's.
    posts: Vec<u32>,
    pub pieces: Pieces,
    pub order: Order,
    pub lists: Vec<u32>,
}

/// A detail without its times, phases and peers. Decoding it takes most of the time, and the windows of a loop have
/// the same, as do shards that play the same part.
#[derive(Clone, Debug)]
pub struct Structure {
    tile: Tile,
    places: Arc<Places>,
}

/// Where each action's list begins, and the last ends. Alike pieces share a list of how they divide,
/// so that it packs tightly.
pub(crate) fn lists_of(pieces: &Pieces, actions: usize) -> Vec<u32> {
    let mut bounds = vec![0; actions + 1];
    for &[piece, action] in &pieces.divided {
        bounds[action as usize + 1] += pieces.parts_of(piece).len() as u32 - 1;
    }
    (0..actions).for_each(|action| bounds[action + 1] += bounds[action]);
    bounds
}

/// A detail without its times.
#[derive(Debug)]
pub(crate) struct Template {
    compressed: Vec<u8>,
    lists: Vec<u32>,
}

impl Template {
    pub fn new(tile: &Tile, flags: &[u8], pieces: &Pieces) -> Self {
        let tables = Tables {
            actions: tile.actions.clone(),
            seen: tile.seen.clone(),
            completions: tile.completions.clone(),
        };
        let mut plain = postcard::to_stdvec(&tables).expect("tables serialise");
        let flagged = |(action, &flags): (&u32, &u8)| action << FLAG_BITS | u32::from(flags);
        let columns: [Vec<u32>; 3] = [
            tile.tracks.iter().map(|track| track.seen).collect(),
            tile.spans.iter().map(|span| span.entries).collect(),
            tile.action.iter().zip(flags).map(flagged).collect(),
        ];
        columns.iter().for_each(|column| narrow(column, &mut plain));
        let mut compressed = Vec::new();
        compress(&plain, &mut compressed);
        Self { compressed, lists: lists_of(pieces, tile.actions.len()) }
    }

    pub fn encode(&self, pieces: &Pieces, sums_ns: &[i64], out: &mut Vec<u8>) {
        out.extend_from_slice(&self.compressed);
        let mut next = self.lists.clone();
        let mut folded = vec![0; next[next.len() - 1] as usize];
        for &[piece, action] in &pieces.divided {
            let (parts, next) = (pieces.parts_of(piece), &mut next[action as usize]);
            let own = &sums_ns[parts.start..=parts.end];
            let mean_ns = own[parts.len()].wrapping_sub(own[0]) / parts.len() as i64;
            let folded = &mut folded[*next as usize..][..parts.len() - 1];
            for ((folded, &start_ns), &end_ns) in folded.iter_mut().zip(&own[1..]).zip(&own[2..]) {
                let over_ns = end_ns.wrapping_sub(start_ns) - mean_ns;
                *folded = (over_ns << 1) ^ (over_ns >> 63);
            }
            *next += parts.len() as u32 - 1;
        }
        for list in self.lists.windows(2) {
            push_all(&folded[list[0] as usize..list[1] as usize], out);
        }
        out.extend(PADDING);
    }

    pub fn bytes(&self) -> usize {
        self.compressed.len() + 4 * self.lists.len()
    }
}

impl Structure {
    pub(crate) fn read(wiring: &Wiring, stream: &[u8]) -> Result<Self, TileError> {
        with_newer_instructions(
            #[inline(always)]
            || Self::parse(wiring, stream),
        )
    }

    #[inline(always)]
    fn parse(wiring: &Wiring, mut stream: &[u8]) -> Result<Self, TileError> {
        let Columns { tables, seen, entries, flagged } = Columns::read(&mut stream)?;
        let edges = wiring.edges()?;
        let starts = tracks::starts_of(&wiring.instructions, wiring.tracks as usize);
        let order = Order::of(&wiring.instructions, &starts);

        let spans = starts
            .windows(2)
            .map(|pair| pair[1][Code::Enter as usize] - pair[0][Code::Enter as usize]);
        let tracks = spans.zip(seen).map(|(spans, seen)| Track { first_event: 0, spans, seen });
        let inlet = |&values: &u32| Inlet { from: ShardId(0), values };
        let mut tile = Tile {
            actions: tables.actions,
            links: wiring.links.decode()?,
            seen: tables.seen,
            completions: tables.completions,
            tracks: tracks.collect(),
            spans: entries.into_iter().map(|entries| Span { phase: Phase(0), entries }).collect(),
            action: flagged.iter().map(|word| word >> FLAG_BITS).collect(),
            inlets: wiring.inlets.iter().map(inlet).collect(),
            ..Tile::default()
        };
        let posts = rewire(&mut tile, (wiring, edges), &starts);
        tile.check()?;
        if tile.tracks.len() != wiring.tracks as usize {
            return Err(DAMAGED);
        }
        let flags: Vec<u8> = flagged.iter().map(|&word| word as u8).collect();
        let pieces = Pieces::of(&tile, &flags);
        let lists = lists_of(&pieces, tile.actions.len());
        Ok(Self { tile, places: Arc::new(Places { posts, pieces, order, lists }) })
    }

    /// Takes the program and the detail of a tile that has this structure.
    pub(crate) fn timed(self, program: Program, stream: &[u8]) -> Result<Detail, TileError> {
        with_newer_instructions(
            #[inline(always)]
            || self.with_times(program, stream),
        )
    }

    /// The detail of a tile with this structure, but for its lengths, which are left empty.
    #[inline(always)]
    pub fn without_lengths(self, program: Program) -> Result<Detail, TileError> {
        let (Self { mut tile, places }, preamble) = (self, program.preamble());
        let (order, values) = (&places.order, places.order.read(&program).ok_or(DAMAGED)?);
        let first_events = take_all(&mut { preamble.rest }, tile.tracks.len());
        tile.tracks
            .iter_mut()
            .zip(first_events)
            .for_each(|(it, first)| it.first_event = first as u64);
        let phases = order.list(&values, Code::Enter);
        tile.spans.iter_mut().zip(phases).for_each(|(it, &phase)| it.phase = Phase(phase as u32));
        (tile.inlets, tile.outlets) = (program.inlets.clone(), program.outlets.clone());
        Ok(Detail { program, tile, places, values })
    }

    #[inline(always)]
    fn with_times(self, program: Program, stream: &[u8]) -> Result<Detail, TileError> {
        let Detail { program, tile, places, values } = self.without_lengths(program)?;
        let (order, preamble) = (&places.order, program.preamble());
        let mut lengths =
            places.pieces.lengths(places.parts_ns(order.list(&values, Code::Work), stream)?);
        lengths.cost_ns = (tile.edge_link.iter().zip(order.list(&values, Code::Edge)))
            .map(|(&link, &less_ns)| preamble.link_cost_ns[link as usize].wrapping_sub(less_ns))
            .collect();
        let all = [&lengths.gap_ns, &lengths.residual_ns, &lengths.cost_ns];
        let [Some(gap), Some(residual), Some(edge_cost)] =
            all.map(|ns| Durations::from_ns(ns, MAX_NS))
        else {
            return Err(DAMAGED);
        };
        let tile = Tile { gap, residual, edge_cost, ..tile };
        Ok(Detail { program, tile, places, values })
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let (tile, Places { posts, pieces, order, .. }) = (&self.tile, &*self.places);
        4 * (tile.entries() + 2 * tile.edge_slot.len() + posts.len() + tile.carry.len())
            + size_of_val(&*tile.actions)
            + size_of_val(&*tile.links)
            + pieces.bytes()
            + order.bytes()
    }
}

impl Detail {
    /// The program's number for one of the tile's slots.
    #[inline]
    pub fn program_slot(&self, slot: u32) -> u32 {
        let post = slot
            .checked_sub(self.tile.carried)
            .and_then(|post| self.places.posts.get(post as usize));
        post.copied().unwrap_or(slot)
    }

    /// For each of the tile's posts, the region of the work that it comes of.
    pub fn post_regions(&self) -> Vec<crate::RegionId> {
        let wiring = &self.program.wiring;
        let posts = wiring.instructions.iter().filter(|it| it.code == Code::Post);
        let each =
            posts.flat_map(|it| std::iter::repeat_n(it.operand, it.mask.count_ones() as usize));
        let regions = Vec::from_iter(each.map(crate::RegionId));
        self.places.posts.iter().map(|post| regions[(post - wiring.carried) as usize]).collect()
    }

    /// The same program with other lengths. A gap that is not in a piece of work must stay empty.
    pub fn retimed(&self, lengths: &Lengths) -> Program {
        let (wiring, tile) = (&self.program.wiring, &self.tile);
        let Places { pieces, order, .. } = &*self.places;
        let list = |code| order.list(&self.values, code);
        let values = Values {
            first_events: &Vec::from_iter(tile.tracks.iter().map(|it| it.first_event as i64)),
            phases: list(Code::Enter),
            pieces: (pieces, &pieces.sums_ns(&lengths.gap_ns, &lengths.residual_ns)),
            waits: list(Code::Wait),
            edges: (tile.links.len(), &tile.edge_link, &lengths.cost_ns),
        };
        let mut times = Vec::with_capacity(wiring.instructions.len() * 16 + 256);
        order.write(values, &mut times);
        Program { times: times.into(), ..self.program.clone() }
    }
}

/// Gives a tile its program's wiring, with posts and edges back in the order of its entries.
#[inline(always)]
fn rewire(tile: &mut Tile, (wiring, all): (&Wiring, &Edges), starts: &[Start]) -> Vec<u32> {
    let edges = starts[starts.len() - 1][Code::Edge as usize] as usize;
    let mut posts = vec![0; wiring.posts as usize];
    let mut slot_of: Vec<u32> = (0..wiring.slots()).collect();
    (tile.edge_slot, tile.edge_link) = (vec![0; edges], vec![0; edges]);
    let (mut post, mut edge) = (wiring.carried, 0);
    each_lane(
        &wiring.instructions,
        starts,
        #[inline(always)]
        |instruction, lanes| match instruction.code {
            Code::Post => {
                for index in lanes.iter() {
                    posts[index as usize] = post;
                    slot_of[post as usize] = wiring.carried + index;
                    post += 1;
                }
            }
            Code::Edge => {
                for index in lanes.iter() {
                    tile.edge_slot[index as usize] = all.slots[edge];
                    tile.edge_link[index as usize] = all.links[edge];
                    edge += 1;
                }
            }
            Code::Cut => edge += 1,
            _ => {}
        },
    );
    let renumber = |slots: &[u32]| slots.iter().map(|&slot| slot_of[slot as usize]).collect();
    let joins = wiring.instructions.iter().filter(|instruction| instruction.code == Code::Join);
    tile.edge_slot = renumber(&tile.edge_slot);
    tile.outlet_slot = renumber(&wiring.outlet_slot);
    tile.join_slot = renumber(&wiring.join_slot);
    tile.carry = renumber(&wiring.carry);
    tile.join_inputs = joins.map(|join| join.operand).collect();
    (tile.carried, tile.posts) = (wiring.carried, wiring.posts);
    posts
}

impl Places {
    /// The length of each part, from those of the pieces and a tile's detail.
    #[inline(always)]
    pub fn parts_ns(&self, piece_ns: &[i64], mut stream: &[u8]) -> Result<Vec<i64>, TileError> {
        frame(&mut stream)?;
        divide(self, piece_ns, &mut stream)
            .and_then(|all| (stream == PADDING).then_some(all).ok_or(DAMAGED))
    }
}

/// Divides each piece of work among its entries' gaps and residuals.
#[inline(always)]
fn divide(
    Places { pieces, lists, .. }: &Places,
    piece_ns: &[i64],
    stream: &mut &[u8],
) -> Result<Vec<i64>, TileError> {
    if pieces.bounds.len() != piece_ns.len() + 1 {
        return Err(DAMAGED);
    }
    let list = |bounds: &[u32]| take_all(stream, (bounds[1] - bounds[0]) as usize).into_iter();
    let mut lists: Vec<_> = lists.windows(2).map(list).collect();
    let (mut parts_ns, mut actions) =
        (Vec::with_capacity(pieces.bounds[piece_ns.len()] as usize + 1), pieces.divided.iter());
    for (bounds, &whole_ns) in pieces.bounds.windows(2).zip(piece_ns) {
        let (first, size) = (parts_ns.len(), bounds[1] - bounds[0]);
        parts_ns.push(whole_ns);
        if size > 1 {
            let (mean_ns, [_, action]) =
                (whole_ns / i64::from(size), actions.next().ok_or(DAMAGED)?);
            let own = lists[*action as usize].by_ref().take(size as usize - 1);
            parts_ns.extend(own.map(|folded| unfolded(folded, mean_ns)));
            parts_ns[first] =
                parts_ns[first + 1..].iter().fold(whole_ns, |a, &b| a.wrapping_sub(b));
        }
    }
    Ok(parts_ns)
}
