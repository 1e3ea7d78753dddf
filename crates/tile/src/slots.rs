//! Fills a window's inlets and joins as they were recorded, from each shard's own slots.

use rayon::prelude::*;

use crate::{Arrival, Recorded, Tile};

/// Where the inlets and joins of a window get their values.
#[derive(Debug)]
pub(crate) struct Slots {
    shards: Vec<Shard>,
    /// The joins that need inlets or other joins, as shard and number, each after its inputs.
    far: Vec<(u32, usize)>,
}

#[derive(Debug)]
struct Shard {
    first_inlet: u32,
    /// For each inlet slot, its shard and its slot there.
    sources: Vec<(u32, u32)>,
    /// For each join, where its `inputs` begin. One more follows the last.
    bounds: Vec<u32>,
    inputs: Vec<u32>,
}

/// A window's slots as recorded.
#[derive(Debug)]
pub struct Filled<'a> {
    shards: &'a [Shard],
    own: &'a [Recorded],
    /// By shard.
    joins: Vec<Vec<Arrival>>,
}

impl Shard {
    fn first_join(&self) -> u32 {
        self.first_inlet + self.sources.len() as u32
    }

    fn inputs(&self, join: usize) -> &[u32] {
        &self.inputs[self.bounds[join] as usize..self.bounds[join + 1] as usize]
    }
}

impl Slots {
    /// `joins` has each as its shard and its slot, after its inputs.
    pub fn new(
        tiles: &[(Tile, Recorded)],
        sources: Vec<Vec<(u32, u32)>>,
        joins: impl Iterator<Item = (u32, u32)>,
    ) -> Self {
        let shard = |((tile, _), sources): (&(Tile, _), _)| {
            let ends = tile.join_inputs.iter().scan(0, |end, inputs| {
                *end += inputs;
                Some(*end)
            });
            let (bounds, inputs) = ([0].into_iter().chain(ends).collect(), tile.join_slot.clone());
            Shard { first_inlet: tile.first_inlet_slot(), sources, bounds, inputs }
        };
        let shards: Vec<_> = tiles.iter().zip(sources).map(shard).collect();
        let far = joins.filter_map(|(id, slot)| {
            let shard = &shards[id as usize];
            let join = (slot - shard.first_join()) as usize;
            let last = shard.inputs(join).iter().fold(0, |last, &input| input.max(last));
            (last >= shard.first_inlet).then_some((id, join))
        });
        Self { far: far.collect(), shards }
    }

    pub fn fill<'a>(&'a self, own: &'a [Recorded]) -> Filled<'a> {
        let near = |(shard, own): (&Shard, &Recorded)| {
            let latest = |join| {
                let inputs = shard.inputs(join).iter().filter_map(|&at| own.slots.get(at as usize));
                inputs.max().copied().unwrap_or_default()
            };
            (0..shard.bounds.len() - 1).map(latest).collect()
        };
        let joins = self.shards.par_iter().zip(own).with_min_len(16).map(near).collect();
        let mut filled = Filled { shards: &self.shards, own, joins };
        for &(shard, join) in &self.far {
            let inputs = self.shards[shard as usize].inputs(join).iter();
            let latest = inputs.map(|&input| filled.get(shard as usize, input)).max();
            filled.joins[shard as usize][join] = latest.unwrap_or_default();
        }
        filled
    }

    /// For each of a shard's inlet slots, whether it brings a join.
    pub fn brings_join(&self, shard: usize) -> impl Iterator<Item = bool> {
        let sources = self.shards[shard].sources.iter();
        sources.map(|&(from, slot)| slot >= self.shards[from as usize].first_inlet)
    }

    pub fn bytes(&self) -> usize {
        self.shards.iter().map(|shard| 8 * shard.sources.len() + 4 * shard.inputs.len()).sum()
    }
}

impl Filled<'_> {
    #[inline]
    fn get(&self, shard: usize, slot: u32) -> Arrival {
        let own = &self.shards[shard];
        let inlet = own.sources.get(slot.wrapping_sub(own.first_inlet) as usize);
        let (shard, slot) = inlet.map_or((shard, slot), |&(from, slot)| (from as usize, slot));
        let join = || self.joins[shard][(slot - self.shards[shard].first_join()) as usize];
        self.own[shard].slots.get(slot as usize).copied().unwrap_or_else(join)
    }

    /// All of one tile's slots.
    pub fn slots(&self, shard: usize) -> Vec<Arrival> {
        let (own, joins) = (&self.shards[shard], &self.joins[shard]);
        let mut slots = Vec::with_capacity(own.first_join() as usize + joins.len());
        slots.extend_from_slice(&self.own[shard].slots);
        slots.extend((own.first_inlet..own.first_join()).map(|slot| self.get(shard, slot)));
        slots.extend_from_slice(joins);
        slots
    }
}
