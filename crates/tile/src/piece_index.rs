//! Which events a program's pieces of work are, for a reader who wants a few of them and no whole detail.

use bytes::Bytes;

use crate::codec::frame;
use crate::detail::{Columns, DAMAGED, lists_of, unfolded};
use crate::packed::take_all;
use crate::program::Code;
use crate::times::Pieces;
use crate::tracks::{FLAG_BITS, starts_of};
use crate::{Action, Part, Tile, TileError, Wiring};

/// It follows from a tile's [structure](crate::Structure::stored). Pieces are numbered track after track.
#[derive(Debug)]
pub struct PieceIndex {
    pub actions: Vec<Action>,
    /// For each track, its first piece.
    pub firsts: Vec<u32>,
    /// For each piece of one event, its action. For any other, the complement of its place in `divided`.
    pub heads: Vec<i32>,
    divided: Vec<Divided>,
    /// The actions of their events but the first, in the order in which the tile stores those lengths.
    later: Vec<u32>,
    /// Where each of the tile's lists of those begins, and the last ends.
    lists: Vec<u32>,
}

#[derive(Clone, Copy, Debug)]
struct Divided {
    first_action: u32,
    /// Its part of `later`.
    start: u32,
    count: u32,
}

/// How the pieces of one tile divide among their events.
pub struct Divisions(Vec<i64>);

impl PieceIndex {
    /// Takes a whole tile and its wiring.
    pub fn read(wiring: &Wiring, tile: &Bytes) -> Result<Self, TileError> {
        let Columns { tables, flagged, .. } = Columns::read(&mut Part::Detail.own(tile)?)?;
        let action = Vec::from_iter(flagged.iter().map(|word| word >> FLAG_BITS));
        let tile = Tile { actions: tables.actions, action, ..Tile::default() };
        if tile.action.iter().fold(0, |most, &it| most.max(it as usize + 1)) > tile.actions.len() {
            return Err(DAMAGED);
        }
        let pieces = Pieces::of(&tile, &Vec::from_iter(flagged.iter().map(|&word| word as u8)));
        let starts = starts_of(&wiring.instructions, wiring.tracks as usize);
        let mut firsts = Vec::from_iter(starts.iter().map(|start| start[Code::Work as usize]));
        if firsts.pop().map(|count| count as usize + 1) != Some(pieces.bounds.len()) {
            return Err(DAMAGED);
        }
        let (of_parts, lists) =
            (pieces.of_parts(&tile.action), lists_of(&pieces, tile.actions.len()));
        let begins = &pieces.bounds[..pieces.bounds.len() - 1];
        let mut heads = Vec::from_iter(begins.iter().map(|&part| of_parts[part as usize] as i32));
        let (mut nexts, mut later) = (lists.clone(), vec![0; lists[lists.len() - 1] as usize]);
        let divided = (0i32..).zip(&pieces.divided).map(|(place, &[piece, first_action])| {
            let own = &of_parts[pieces.parts_of(piece)][1..];
            let (next, count) = (&mut nexts[first_action as usize], own.len() as u32);
            let start = std::mem::replace(next, *next + count);
            later[start as usize..][..own.len()].copy_from_slice(own);
            heads[piece as usize] = !place;
            Divided { first_action, start, count }
        });
        let divided = divided.collect();
        Ok(Self { actions: tile.actions, firsts, heads, divided, later, lists })
    }

    /// Takes any whole tile that has this index.
    pub fn divisions(&self, tile: &Bytes) -> Result<Divisions, TileError> {
        let mut stream = Part::Detail.own(tile)?;
        frame(&mut stream)?;
        let lists =
            self.lists.windows(2).map(|own| take_all(&mut stream, (own[1] - own[0]) as usize));
        let all = Vec::from_iter(lists).concat();
        (all.len() == self.later.len()).then_some(Divisions(all)).ok_or(DAMAGED)
    }

    /// The action and the length of each event in a piece of several, given its head and its length.
    #[inline]
    pub fn events(
        &self,
        (head, whole_ns): (i32, i64),
        divisions: &Divisions,
    ) -> impl Iterator<Item = (u32, i64)> {
        let Divided { first_action, start, count } = self.divided[!head as usize];
        let (own, mean_ns) =
            (start as usize..(start + count) as usize, whole_ns / i64::from(count + 1));
        let later_ns =
            divisions.0[own.clone()].iter().map(move |&folded| unfolded(folded, mean_ns));
        let first_ns = later_ns.clone().fold(whole_ns, i64::wrapping_sub);
        [(first_action, first_ns)].into_iter().chain(self.later[own].iter().copied().zip(later_ns))
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        4 * (self.firsts.len() + self.heads.len() + self.later.len() + self.lists.len())
            + size_of_val(&*self.divided)
            + size_of_val(&*self.actions)
    }
}
