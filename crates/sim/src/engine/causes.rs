//! The only place that works out when a wait ends:
//!
//! ```text
//! ready = max(start, cause + cost for each edge)
//! ```

use ripplecast_tile::packed::Short;
use ripplecast_tile::program::{Code, Instruction, LANES, Mask};

use super::memory::{Bundle, ByKind};
use super::prices::Prices;
use super::tape::Tape;
use crate::vector::{Lanes, Vector, Word};

/// What the edges of a wait come to. Outside its mask, both times are its start.
pub(super) struct Causes<V: Vector> {
    pub ready: V,
    /// The latest start of a cause, or else of the wait itself, and the latest cause's slot.
    pub latest: V,
    pub slot: V::Narrow,
    /// If all that it waits for is one slot or one row of them: the first, and whether it is a row.
    pub pack: Option<(u32, bool)>,
    /// A bit for each kind of wait among the edges.
    pub kinds: u8,
}

/// One entry of a table in all lanes, or a row of entries from that one on.
#[inline(always)]
pub(super) fn adjacent<V: Vector>(table: &[V::Word], first: u32, in_a_row: bool, mask: Mask) -> V {
    let first = (first as usize).min(table.len() - LANES);
    let row = table[first..].first_chunk().expect("a table has a row more than its entries");
    if in_a_row { V::load(&Lanes(*row), mask) } else { V::splat(row[0].into()) }
}

/// The entries of a table at the values of a pack, and those values.
#[inline(always)]
fn entries<V: Vector>(
    table: &[V::Word],
    pack: Short<'_>,
    in_a_row: bool,
    mask: Mask,
) -> (V, V::Narrow) {
    if pack.width > 0 {
        let indices = V::Narrow::unpack(pack, mask);
        return (V::look_up_near(table, (pack, indices), mask), indices);
    }
    let (first, lanes) = (V::Narrow::splat(pack.base.into()), Lanes::of(|lane| lane as i64));
    let indices = if in_a_row { first + V::Narrow::load(&lanes, mask) } else { first };
    (adjacent(table, pack.base, in_a_row, mask), indices)
}

/// Reads the edges of a wait, given the times of slots and the costs of links. If they are of several kinds, `by_kind` gets the latest of each. It
/// may be `PLAIN` unless the prices [change edges](Prices::changes_edges).
#[inline(always)]
pub(super) fn causes<V: Vector, const PART: bool, const PLAIN: bool>(
    outer: &mut Tape<'_, PART>,
    ([times, link_ns], prices): ([&[V::Word]; 2], &Prices),
    (bundle, wait): (&Bundle<V::Word>, Instruction),
    start: V,
    by_kind: &mut ByKind<V::Word>,
) -> Causes<V> {
    let (mut tape, never) = (*outer, V::splat(V::Word::MIN));
    assert!(times.len().min(link_ns.len()) >= LANES, "tables have a row more than their entries");
    let (mut ready, mut latest, mut slot, mut kinds) = (start, never, V::Narrow::splat(0), 0u8);
    if wait.code == Code::Cut {
        let first = outer.edges(wait.mask).slots.base;
        let ready = start.with(start.max(adjacent(times, first, false, wait.mask)), wait.mask);
        let (pack, kinds) = (Some((first, false)), 1 << wait.kind as u8);
        return Causes { ready, latest: ready, slot, pack, kinds };
    }
    let mut pack = None;
    while tape.code() == Code::Edge {
        let edge = tape.take();
        let (mut mask, packs) = (edge.mask, tape.edges(edge.mask));
        pack = (kinds == 0 && packs.slots.width == 0).then_some((packs.slots.base, packs.in_a_row));
        let (mut time, own_slot) = entries::<V>(times, packs.slots, packs.in_a_row, mask);
        let (link_ns, _) = entries::<V>(link_ns, packs.links, false, mask);
        let mut cost_ns = (link_ns - tape.even_times(mask)).max(V::splat(0));
        if !PLAIN && prices.scales {
            cost_ns = prices.scaled_edge(bundle, (wait.operand, edge), cost_ns);
        }
        if !PLAIN && prices.leaves_edges_out {
            mask &= !link_ns.less(V::splat(0), mask);
        }
        if mask != Mask::MAX {
            time = never.with(time, mask);
        }
        ready = ready.max(time + cost_ns);
        let kind = 1 << edge.kind as u8;
        if kinds & !kind != 0 {
            if kinds.is_power_of_two() {
                latest.store_all(&mut by_kind[kinds.ilog2() as usize], wait.mask);
            }
            let own = &mut by_kind[edge.kind as usize];
            let before = if kinds & kind == 0 { never } else { V::load(own, wait.mask) };
            before.max(time).store_all(own, wait.mask);
        }
        slot = latest.choose_where_less(time, [slot, own_slot]);
        (latest, kinds) = (latest.max(time), kinds | kind);
    }
    *outer = tape;
    Causes { ready, latest: latest.max(start), slot, pack, kinds }
}
