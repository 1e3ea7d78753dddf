//! A what-if's cells as their differences from the recording's, for a server that has those.
//!
//! A slow-down scales a block's cells alike but for rounding, so a difference takes two bits where a cell
//! takes twenty. Any other cell comes back exactly too, and only takes more.

use ripplecast_tile::program::lanes_of;

use super::cells::{Block, Bundle};
use crate::effects::{HALF, ONE, scale};

/// A larger factor is not worth the risk of an overflow.
const MOST_FACTOR: i64 = 1_024 * ONE;

fn unsigned(value: i64) -> i64 {
    value << 1 ^ value >> 63
}

fn signed(value: i64) -> i64 {
    value >> 1 ^ -(value & 1)
}

/// Replaces each cell's time and longest piece. `change` also gets the recording's, times the block's factor.
fn change_cells(
    block: &mut Block,
    recorded: &Block,
    change: impl Fn([i64; 2], [i64; 2]) -> [i64; 2],
) {
    for (row, cells) in (block.first..).zip(&mut block.rows) {
        let Some(old) = recorded.rows.get(row.wrapping_sub(recorded.first) as usize) else {
            continue;
        };
        let scaled = |ns| scale(ns, block.factor, HALF).0;
        for lane in lanes_of(cells.mask()) {
            let expected = [scaled(old.ns[lane]), scaled(old.longest_ns[lane])];
            [cells.ns[lane], cells.longest_ns[lane]] =
                change([cells.ns[lane], cells.longest_ns[lane]], expected);
        }
    }
}

impl Bundle<'_> {
    fn beside<'a>(
        &'a mut self,
        other: &'a Bundle,
    ) -> impl Iterator<Item = (&'a mut Block, &'a Block)> {
        self.blocks.iter_mut().filter_map(|(column, block)| {
            let at = other.blocks.binary_search_by_key(column, |own| own.0).ok()?;
            Some((block, &other.blocks[at].1))
        })
    }

    /// Afterwards it is good only for packing.
    pub fn subtract(&mut self, recorded: &Bundle) {
        for (block, old) in self.beside(recorded) {
            let sum = |block: &Block| {
                block.rows.iter().map(|it| it.ns.iter().sum::<i64>() as f64).sum::<f64>()
            };
            block.factor = ((sum(block) / sum(old) * ONE as f64) as i64).clamp(1, MOST_FACTOR);
            change_cells(block, old, |[ns, longest_ns], expected| {
                let over_ns = ns - expected[0];
                let rest = unsigned(longest_ns - expected[1] - over_ns);
                [unsigned(over_ns), unsigned(over_ns) - rest]
            });
        }
    }

    /// Undoes that.
    pub fn add(&mut self, recorded: &Bundle) {
        for (block, old) in self.beside(recorded).filter(|(block, _)| block.factor > 0) {
            change_cells(block, old, |[over, less_rest], expected| {
                let over_ns = signed(over);
                [expected[0] + over_ns, expected[1] + over_ns + signed(over - less_rest)]
            });
            block.factor = 0;
        }
    }
}
