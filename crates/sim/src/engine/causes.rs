//! The only place that works out when a wait ends:
//!
//! ```text
//! ready = max(start, cause + cost for each edge)
//! ```

use ripplecast_tile::edges::{Runs, Sources};
use ripplecast_tile::packed::Short;
use ripplecast_tile::program::{Code, Instruction, LANES, Mask};

use super::extras::WaitExtras;
use super::memory::{Bundle, ByKind};
use super::prices::Prices;
use super::tape::Tape;
use crate::vector::{Lanes, Vector, Word};

/// What the edges of a wait come to. Outside its mask, both times are its start.
pub(super) struct Causes<V: Vector> {
    pub ready: V,
    /// The latest start of a cause, or else of the wait itself.
    pub latest: V,
    /// The latest cause's, in the lanes that are late.
    pub slot: V::Narrow,
    /// A bit for each kind of wait among the edges.
    pub kinds: u8,
}

#[inline(always)]
fn row_of<W>(table: &[W], first: u32) -> &[W; LANES] {
    let first = (first as usize).min(table.len() - LANES);
    table[first..].first_chunk().expect("a table has a row more than its entries")
}

/// The entries of a table at the values of a pack.
#[inline(always)]
pub(crate) fn entries<V: Vector>(table: &[V::Word], pack: Short<'_>, mask: Mask) -> V {
    if pack.width == 0 {
        return V::splat(row_of(table, pack.base)[0].into());
    }
    V::look_up_near(table, (pack, V::Narrow::unpack(pack, mask)), mask)
}

#[inline(always)]
pub(super) fn in_runs<V: Vector>(table: &[V::Word], Runs { starts, turn }: Runs, mask: Mask) -> V {
    let (first, second) = (Lanes(*row_of(table, starts[0])), Lanes(*row_of(table, starts[1])));
    let lanes = V::load(&Lanes::of(|lane| lane as i64), mask);
    V::load(&second, mask).with_where_less(V::load(&first, mask), lanes, V::splat(turn.into()))
}

/// The entries of a table of slots.
#[inline(always)]
pub(crate) fn at_sources<V: Vector>(table: &[V::Word], sources: Sources<'_>, mask: Mask) -> V {
    match sources {
        Sources::One(slot) => V::splat(row_of(table, slot)[0].into()),
        Sources::Runs(runs) => in_runs(table, runs, mask),
        Sources::Any(pack) => entries(table, pack, mask),
    }
}

#[inline(always)]
fn slots_of<N: Vector>(Runs { starts, turn }: Runs, mask: Mask) -> N {
    let lanes = N::load(&Lanes::of(|lane| lane as i64), mask);
    let (first, second) = (N::splat(starts[0].into()), N::splat(starts[1].into()));
    lanes + second.with_where_less(first, lanes, N::splat(turn.into()))
}

/// When a wait ends, given one more of its edges.
#[inline(always)]
pub(super) fn after_edge<V: Vector>(ready: V, cause: V, cost_ns: V) -> V {
    ready.max(cause + cost_ns)
}

/// Reads what an edge of a wait costs, given the dearest cost of each lane's link.
#[inline(always)]
pub(super) fn cost_ns<V: Vector, const PART: bool, const PLAIN: bool>(
    tape: &mut Tape<'_, PART>,
    prices: &Prices,
    (bundle, wait, edge): (&Bundle<V::Word>, Instruction, Instruction),
    link_ns: V,
) -> V {
    let cost_ns = (link_ns - tape.even_times(edge.mask)).max(V::splat(0));
    if !PLAIN && prices.scales {
        return prices.scaled_edge(bundle, (wait.operand, edge), cost_ns);
    }
    cost_ns
}

/// Reads the edges of a wait, given the times of slots, the costs of links and the origins of slots. If they
/// are of several
/// kinds, `by_kind` gets the latest of each. It may be `PLAIN` unless the prices [change edges](Prices::changes_edges).
#[inline(always)]
pub(super) fn causes<V: Vector, const PART: bool, const PLAIN: bool>(
    outer: &mut Tape<'_, PART>,
    tables @ ([times, link_ns, _], prices): ([&[V::Word]; 3], &Prices),
    (bundle, wait): (&Bundle<V::Word>, Instruction),
    start: V,
    by_kind: &mut ByKind<V::Word>,
) -> Causes<V> {
    let (mut tape, never) = (*outer, V::splat(V::Word::MIN));
    assert!(times.len().min(link_ns.len()) >= LANES, "tables have a row more than their entries");
    let (mut ready, mut latest, mut slot, mut kinds) = (start, never, V::Narrow::splat(0), 0u8);
    if wait.code == Code::Cut {
        let slot = outer.edges(wait.mask).0.of_lane(1, 0);
        let ready = start.with(start.max(V::splat(row_of(times, slot)[0].into())), wait.mask);
        let slot = V::Narrow::splat(slot.into());
        return Causes { ready, latest: ready, slot, kinds: 1 << wait.kind as u8 };
    }
    let extras =
        if PLAIN { None } else { WaitExtras::of::<V, PART>(tape, tables, (bundle, wait.mask)) };
    while tape.code() == Code::Edge {
        let edge = tape.take();
        let (mut mask, (sources, links)) = (edge.mask, tape.edges(edge.mask));
        let (mut time, own_slot) = match sources {
            Sources::One(slot) => {
                (V::splat(row_of(times, slot)[0].into()), V::Narrow::splat(slot.into()))
            }
            Sources::Runs(runs) => (in_runs(times, runs, mask), slots_of(runs, mask)),
            Sources::Any(pack) => {
                let slots = V::Narrow::unpack(pack, mask);
                (V::look_up_near(times, (pack, slots), mask), slots)
            }
        };
        let link_ns = entries::<V>(link_ns, links, mask);
        let mut cost_ns =
            cost_ns::<V, PART, PLAIN>(&mut tape, prices, (bundle, wait, edge), link_ns);
        if let Some(extras) = &extras {
            cost_ns = extras.add(cost_ns, (sources, links), (bundle, wait, edge));
        }
        if !PLAIN && prices.leaves_edges_out {
            mask &= !link_ns.less(V::splat(0), mask);
        }
        if mask != Mask::MAX {
            time = never.with(time, mask);
        }
        ready = after_edge(ready, time, cost_ns);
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
    Causes { ready, latest: latest.max(start), slot, kinds }
}

/// The slot that sets the end of each lane of a wait: of several, the last. The tape stands at the wait's edges.
#[inline(always)]
pub(super) fn bindings<V: Vector, const PART: bool>(
    mut tape: Tape<'_, PART>,
    tables @ ([times, link_ns, _], prices): ([&[V::Word]; 3], &Prices),
    (bundle, wait): (&Bundle<V::Word>, Instruction),
    start: V,
) -> V::Narrow {
    let (mut ready, mut binding) = (start, V::Narrow::splat(0));
    if wait.code == Code::Cut {
        let slot = tape.edges(wait.mask).0.of_lane(1, 0);
        ready = ready.max(V::splat(row_of(times, slot)[0].into()));
        binding = V::Narrow::splat(slot.into());
    }
    let extras = WaitExtras::of::<V, PART>(tape, tables, (bundle, wait.mask));
    while tape.code() == Code::Edge {
        let edge = tape.take();
        let (sources, links) = tape.edges(edge.mask);
        let link_ns = entries::<V>(link_ns, links, edge.mask);
        let mut costs = cost_ns::<V, PART, false>(&mut tape, prices, (bundle, wait, edge), link_ns);
        if let Some(extras) = &extras {
            costs = extras.add(costs, (sources, links), (bundle, wait, edge));
        }
        let left_out =
            if prices.leaves_edges_out { link_ns.less(V::splat(0), edge.mask) } else { 0 };
        let slots = match sources {
            Sources::One(slot) => V::Narrow::splat(slot.into()),
            Sources::Runs(runs) => slots_of(runs, edge.mask),
            Sources::Any(pack) => V::Narrow::unpack(pack, edge.mask),
        };
        let own = at_sources::<V>(times, sources, edge.mask) + costs;
        let binds = edge.mask & !left_out & !own.less(ready, edge.mask);
        (ready, binding) = (ready.with(own, binds), binding.with(slots, binds));
    }
    binding
}
