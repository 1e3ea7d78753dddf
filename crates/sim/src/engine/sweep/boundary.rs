//! A slab's two ends, a shard at a time: what it takes from a state, and the state that it hands on.
//!
//! Each shard's carried values begin a row of their own, so that none waits for another shard's.

use std::ops::Range;

use ripplecast_tile::Arrival;
use ripplecast_tile::program::LANES;
use ripplecast_trace::Nanos;

use super::rounding;
use super::unpack::Course;
use crate::effects::HALF;
use crate::engine::SimError;
use crate::engine::state::{STALE, ShardState};

/// For so many of something in each shard, the rows that they take.
pub(super) fn rows(counts: impl Iterator<Item = usize>) -> Vec<Range<usize>> {
    let own = |end: &mut usize, count: usize| {
        let first = std::mem::replace(end, *end + count.div_ceil(LANES));
        Some(first..*end)
    };
    counts.scan(0, own).collect()
}

/// The lanes of some rows.
pub(super) fn lanes(rows: &Range<usize>) -> Range<usize> {
    rows.start * LANES..rows.end * LANES
}

#[derive(Debug, Default)]
pub(super) struct Boundary {
    /// By shard: its bundles, and the rows of the values that it begins and ends with.
    pub bundles: Vec<Range<usize>>,
    pub entering: Vec<Range<usize>>,
    pub leaving: Vec<Range<usize>>,
    /// By shard, its state at the start, once that has come.
    pub starts: Vec<ShardState>,
    /// The values of those, in their rows.
    pub entered: Vec<Arrival>,
}

impl Boundary {
    /// The ends' clocks and values count only by their number.
    pub fn new(entering: &[usize], ends: &[ShardState]) -> Self {
        let entering = rows(entering.iter().copied());
        Self {
            bundles: rows(ends.iter().map(|own| own.clocks.len())),
            leaving: rows(ends.iter().map(|own| own.carried.len())),
            starts: vec![ShardState::default(); ends.len()],
            entered: vec![Arrival::default(); entering.last().map_or(0, |own| lanes(own).end)],
            entering,
        }
    }
}

impl Course {
    pub fn take_start(&mut self, shard: usize, start: ShardState) -> Result<(), SimError> {
        let wanted = (self.states[shard].clocks.len(), self.entering[shard]);
        if (start.clocks.len(), start.carried.len()) != wanted {
            return Err(STALE);
        }
        let Boundary { bundles, entering, starts, entered, .. } = &mut self.boundary;
        let values = start.carried.iter().chain(start.carried.last().into_iter().cycle());
        entered[lanes(&entering[shard])].iter_mut().zip(values).for_each(|(to, own)| *to = *own);
        // That of an earlier sweep is undone.
        for (start, sign) in [(&starts[shard], -1), (&start, 1)] {
            let began = (bundles[shard].start, &start.fractions[..]);
            rounding::correct(&self.pieces[shard], &mut self.windows, began, sign);
        }
        starts[shard] = start;
        Ok(())
    }

    /// A shard's state at the end, given its clocks and its values.
    pub fn take_end(
        &self,
        shard: usize,
        clocks: impl Iterator<Item = Nanos>,
        values: &[Arrival],
    ) -> ShardState {
        let mut end = self.states[shard].clone();
        end.clocks.iter_mut().zip(clocks).for_each(|(own, clock)| *own = clock);
        end.carried.iter_mut().zip(values).for_each(|(own, value)| *own = *value);
        let unrounded = &self.unrounded[self.boundary.bundles[shard].clone()];
        if unrounded.iter().any(|&lanes| lanes != 0) {
            let began = &self.boundary.starts[shard].fractions;
            end.fractions.resize(end.clocks.len(), HALF);
            for (track, fraction) in end.fractions.iter_mut().enumerate() {
                if unrounded[track / LANES] >> (track % LANES) & 1 == 1 {
                    *fraction = rounding::fraction(*fraction, *began.get(track).unwrap_or(&HALF));
                }
            }
            if end.fractions.iter().all(|&fraction| fraction == HALF) {
                end.fractions.clear();
            }
        }
        end
    }
}
