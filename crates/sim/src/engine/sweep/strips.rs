//! Divides the shards into *strips*, in an order along which a delay spreads slowly.
//!
//! It goes by how far each bundle is from an edge of the job, counted in waits. So it needs no grid, and
//! any order that it gives is safe: a poor one only makes a [wavefront](super::wavefront) of no use.

use std::collections::VecDeque;
use std::ops::Range;

use ripplecast_tile::program::LANES;

use super::route::{Column, Route};

const MOST_STRIPS: usize = 16;
/// With the empty ones that follow.
pub(super) const MOST_PHASES: usize = MOST_STRIPS * 3 / 2;
const NONE: u32 = u32::MAX;

/// Takes each shard's bundles, and gives each strip's shards. Half as many empty strips follow.
pub(super) fn strips(route: &Route, bundles: &[Range<usize>]) -> Vec<Vec<usize>> {
    let neighbours = neighbours(route, bundles.last().map_or(0, |own| own.end));
    let far = distances(&neighbours, 0).into_iter().zip(0..).max().map_or(0, |own| own.1);
    let distances = distances(&neighbours, far);
    let mean = |own: &Range<usize>| {
        distances[own.clone()].iter().map(|&it| 16 * it as usize).sum::<usize>() / own.len().max(1)
    };
    let mut shards = Vec::from_iter(0..bundles.len());
    shards.sort_by_key(|&shard| mean(&bundles[shard]));
    let mut all =
        Vec::from_iter(shards.chunks(shards.len().div_ceil(MOST_STRIPS)).map(<[_]>::to_vec));
    all.resize(all.len() * 3 / 2, Vec::new());
    all
}

/// For each bundle, those that it waits for or holds up with no collective in between.
fn neighbours(route: &Route, bundles: usize) -> Vec<Vec<u32>> {
    let mut posters = vec![NONE; route.values as usize / LANES];
    for work in route.works.iter().filter(|work| work.place != 0) {
        posters[work.place as usize / LANES] = work.bundle;
    }
    let (mut all, mut edges) = (vec![Vec::new(); bundles], route.edges.iter());
    for column in &route.columns {
        let (&Column::Edges(count) | &Column::Join(count)) = column else { continue };
        for edge in edges.by_ref().take(count as usize) {
            edge.each_row(&route.places, |row| {
                let from = posters.get(row).copied().unwrap_or(NONE);
                if from != NONE && matches!(column, Column::Edges(_)) {
                    for [a, b] in [[from, edge.bundle], [edge.bundle, from]] {
                        let own = &mut all[a as usize];
                        // A bundle mostly has a few, and a repeat does no harm.
                        own.extend((!own.iter().rev().take(8).any(|&it| it == b)).then_some(b));
                    }
                }
            });
        }
    }
    all
}

/// Those that cannot be reached come after those that can.
fn distances(neighbours: &[Vec<u32>], first: usize) -> Vec<u32> {
    let (mut all, mut next, mut distance) = (vec![NONE; neighbours.len()], VecDeque::new(), 0);
    for start in (first..all.len()).chain(0..first) {
        if all[start] == NONE {
            all[start] = distance;
            next.push_back(start);
        }
        while let Some(at) = next.pop_front() {
            distance = all[at] + 1;
            for &other in &neighbours[at] {
                if all[other as usize] == NONE {
                    all[other as usize] = distance;
                    next.push_back(other as usize);
                }
            }
        }
    }
    all
}
