//! Who sends to whom: the domains that the patterns are decomposed over.
//!
//! Every domain is connected, and no rank sends to itself or twice to the same peer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::f64::consts::TAU;
use std::ops::Range;

use crate::draw::{below, draw, unit};

/// A sender and a receiver.
pub type Edge = (u32, u32);

/// One end of a message, with what it takes to know when the other end is posted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    pub peer: u32,
    pub is_on_node: bool,
    /// The message's place among the peer's sends, or among its receives.
    pub peer_place: u16,
    pub peer_receives: u16,
}

#[derive(Debug)]
struct Lists {
    starts: Vec<u32>,
    links: Vec<Link>,
}

impl Lists {
    fn sized(ranks: u32, owners: impl Iterator<Item = u32>) -> Self {
        let mut starts = vec![0; ranks as usize + 1];
        owners.for_each(|owner| starts[owner as usize + 1] += 1);
        (1..starts.len()).for_each(|rank| starts[rank] += starts[rank - 1]);
        Self { links: vec![Link::default(); starts[ranks as usize] as usize], starts }
    }

    #[inline]
    fn span(&self, rank: u32) -> Range<usize> {
        self.starts[rank as usize] as usize..self.starts[rank as usize + 1] as usize
    }
}

/// The messages of one exchange, by rank, in the order in which they are posted.
#[derive(Debug)]
pub struct Links {
    sends: Lists,
    receives: Lists,
    /// The most messages that one rank sends and receives.
    pub most_calls: usize,
}

impl Links {
    pub fn new(ranks: u32, ranks_per_node: u32, mut edges: Vec<Edge>) -> Self {
        edges.retain(|(from, to)| from != to);
        edges.sort_unstable();
        edges.dedup();
        let mut sends = Lists::sized(ranks, edges.iter().map(|edge| edge.0));
        let mut receives = Lists::sized(ranks, edges.iter().map(|edge| edge.1));
        let mut received = vec![0u16; ranks as usize];
        let mut most_calls = 0;
        for (index, &(from, to)) in edges.iter().enumerate() {
            let link = |peer: u32, peer_place: u16| Link {
                peer,
                is_on_node: from / ranks_per_node == to / ranks_per_node,
                peer_place,
                peer_receives: receives.span(peer).len() as u16,
            };
            let place = received[to as usize];
            received[to as usize] += 1;
            sends.links[index] = link(to, place);
            let back = link(from, (index - sends.span(from).start) as u16);
            let slot = receives.span(to).start + usize::from(place);
            receives.links[slot] = back;
            for rank in [from, to] {
                most_calls = most_calls.max(sends.span(rank).len() + receives.span(rank).len());
            }
        }
        Self { sends, receives, most_calls }
    }

    #[inline]
    pub fn sends(&self, rank: u32) -> &[Link] {
        &self.sends.links[self.sends.span(rank)]
    }

    #[inline]
    pub fn receives(&self, rank: u32) -> &[Link] {
        &self.receives.links[self.receives.span(rank)]
    }
}

pub fn both_ways(edges: impl IntoIterator<Item = Edge>) -> Vec<Edge> {
    edges.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect()
}

fn grid_width(cells: u32) -> u32 {
    cells.saturating_sub(1).isqrt() + 1
}

/// The rows of a nearly square grid of `ranks`, each closed into a ring. The last may be short.
pub fn east_west(ranks: Range<u32>) -> Vec<Edge> {
    let (first, count) = (ranks.start, ranks.len() as u32);
    let width = grid_width(count);
    both_ways((0..count).map(|cell| {
        let is_last = cell + 1 == count || (cell + 1) % width == 0;
        (first + cell, first + if is_last { cell / width * width } else { cell + 1 })
    }))
}

/// The columns of the same grid, open at both ends.
pub fn north_south(ranks: Range<u32>) -> Vec<Edge> {
    let width = grid_width(ranks.len() as u32);
    both_ways(ranks.clone().map(|rank| (rank, rank + width)).filter(|edge| edge.1 < ranks.end))
}

pub fn grid(ranks: Range<u32>) -> Vec<Edge> {
    [east_west(ranks.clone()), north_south(ranks)].concat()
}

/// For each of six directions, every rank's message to its neighbour in a nearly cubic periodic box.
pub fn box_shifts(ranks: u32) -> [Vec<Edge>; 6] {
    let width = (1..).find(|width| width * width * width >= ranks).unwrap_or(1);
    let strides = [1, width, width * width].map(|stride| (stride % ranks).max(1));
    std::array::from_fn(|way| {
        let by = if way % 2 == 0 { strides[way / 2] } else { ranks - strides[way / 2] };
        (0..ranks).map(|rank| (rank, (rank + by) % ranks)).collect()
    })
}

/// A globe of which about 70% is sea, with a rank for each cell of sea, numbered row by row. It
/// wraps from east to west, and its northern edge is folded onto itself.
pub fn globe(ranks: u32) -> Vec<Edge> {
    let width = grid_width(ranks * 10 / 7);
    let height = (ranks * 10 / 7).div_ceil(width);
    let neighbours = |cell: u32| {
        let (x, row) = (cell % width, cell / width * width);
        let north = if cell / width + 1 == height { row + width - 1 - x } else { cell + width };
        let south = cell.checked_sub(width).unwrap_or(cell);
        [row + (x + 1) % width, row + (x + width - 1) % width, north, south]
    };
    // Continents from a few waves and rough coasts from noise. They are the same for every seed,
    // so that the number of events is too.
    let elevation = |cell: u32| {
        let x = f64::from(cell % width) / f64::from(width) * TAU;
        let y = f64::from(cell / width) / f64::from(height) * TAU;
        let waves = libm::sin(2.0 * x + libm::sin(y)) * libm::sin(0.5 * y)
            + 0.5 * libm::sin(3.0 * x + 2.0 * y)
            + 0.25 * libm::sin(7.0 * x - 5.0 * y);
        ((waves + 0.5 * unit(draw(0, cell.into()))) * 1e6) as i64
    };
    // The sea rises from the northern edge, so it is in one piece and reaches the fold.
    let cells = width * height;
    let mut is_sea = vec![false; cells as usize];
    let mut shore = BinaryHeap::from([Reverse((0, cells - 1 - width / 2))]);
    let mut flooded = 0;
    while flooded < ranks {
        let Reverse((_, cell)) = shore.pop().expect("the globe has more cells than ranks");
        if !std::mem::replace(&mut is_sea[cell as usize], true) {
            flooded += 1;
            let dry = neighbours(cell).into_iter().filter(|&next| !is_sea[next as usize]);
            shore.extend(dry.map(|next| Reverse((elevation(next), next))));
        }
    }
    let sea: Vec<u32> = (0..cells).filter(|&cell| is_sea[cell as usize]).collect();
    let rank_of = |cell: u32| sea.binary_search(&cell).ok().map(|rank| rank as u32);
    let peers = |(rank, &cell): (u32, &u32)| {
        neighbours(cell).into_iter().filter_map(rank_of).map(move |peer| (rank, peer))
    };
    (0..).zip(&sea).flat_map(peers).collect()
}

/// A triangulated sheet whose cells have four to eight neighbours and shuffled rank numbers.
#[derive(Debug)]
pub struct Irregular {
    pub edges: Vec<Edge>,
    /// Every rank once, in an order whose stretches are compact patches of the sheet.
    pub tour: Vec<u32>,
}

impl Irregular {
    pub fn new(ranks: u32, key: u64) -> Self {
        let width = grid_width(ranks);
        let mut rank_of: Vec<u32> = (0..ranks).collect();
        for cell in (1..ranks as usize).rev() {
            rank_of.swap(cell, below(draw(draw(key, 0), cell as u64), cell as u64 + 1) as usize);
        }
        let mut edges = grid(0..ranks);
        let squares =
            (0..ranks).filter(|cell| cell % width + 1 < width && cell + width + 1 < ranks);
        edges.extend(both_ways(squares.map(|cell| match draw(draw(key, 1), cell.into()) & 1 {
            0 => (cell, cell + width + 1),
            _ => (cell + 1, cell + width),
        })));
        let rank = |cell: u32| rank_of[cell as usize];
        // Bands are crossed column by column, forth and back.
        let band_rows = grid_width(ranks / 20);
        let mut cells: Vec<u32> = (0..ranks).collect();
        cells.sort_by_key(|cell| {
            let (x, band) = (cell % width, cell / width / band_rows);
            (band, if band % 2 == 0 { x } else { width - x })
        });
        Self {
            edges: edges.into_iter().map(|(from, to)| (rank(from), rank(to))).collect(),
            tour: cells.into_iter().map(rank).collect(),
        }
    }
}
