//! Turns a window's edited entries into tiles again: numbers their slots, and opens channels between shards.

use std::hash::Hash;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::remap::{Draft, Places, Sources};
use ripplecast_tile::{
    Action, Arrival, Edit, Inlet, Outlet, Phase, Seen, ShardId, Span, Tile, Track,
};
use ripplecast_trace::Nanos;
use rustc_hash::FxHashMap;

use super::entry::{ByNode, Entry, Node, Origin, Vertices};
use super::state::ShardState;

/// One shard of a window.
pub(super) struct Edited<'a> {
    pub places: Places,
    pub tracks: Vec<Vec<Entry>>,
    pub carry: Vec<Node>,
    /// By track.
    pub seen: Vec<Vec<Seen>>,
    pub before: &'a ShardState,
}

/// Numbers values in the order in which they first come.
struct Table<T> {
    items: Vec<T>,
    numbers: FxHashMap<T, u32>,
}

impl<T: Clone + Eq + Hash> Table<T> {
    fn new() -> Self {
        Self { items: Vec::new(), numbers: FxHashMap::default() }
    }

    fn number(&mut self, item: &T) -> u32 {
        self.numbers.get(item).copied().unwrap_or_else(|| {
            self.items.push(item.clone());
            *self.numbers.entry(item.clone()).or_insert(self.items.len() as u32 - 1)
        })
    }
}

/// What one shard has of the window's nodes.
#[derive(Clone, Default)]
struct Share {
    /// Each after its inputs.
    joins: Vec<Node>,
    /// Other shards' nodes that it names, ascending.
    imports: Vec<Node>,
    /// Its own that others name, by shard.
    exports: Vec<(ShardId, Vec<Node>)>,
}

/// `joins` are each after their inputs. Posts and joins that nothing waits for are left out.
pub(super) fn drafts(
    shards: Vec<Edited>,
    (vertices, joins): (&Vertices, &[Node]),
    base: u32,
) -> Vec<Draft> {
    let (mut is_used, mut shares) = (vertices.table(false), vec![Share::default(); shards.len()]);
    let mut name = |by: u32, node: Node, is_used: &mut ByNode<bool>| {
        is_used[node] = true;
        shares[by as usize].imports.extend((node.shard != by).then_some(node));
    };
    for (shard, own) in (0..).zip(&shards) {
        let edges = own.tracks.iter().flatten().flat_map(|entry| &entry.edges);
        edges
            .map(|it| it.from)
            .chain(own.carry.iter().copied())
            .for_each(|it| name(shard, it, &mut is_used));
    }
    for &join in joins.iter().rev() {
        if is_used[join] {
            vertices.inputs(join).iter().for_each(|&input| name(join.shard, input, &mut is_used));
        }
    }
    joins
        .iter()
        .filter(|&&it| is_used[it])
        .for_each(|&it| shares[it.shard as usize].joins.push(it));
    for to in 0..shares.len() {
        let mut imports = std::mem::take(&mut shares[to].imports);
        imports.sort_unstable();
        imports.dedup();
        for same in imports.chunk_by(|a, b| a.shard == b.shard) {
            shares[same[0].shard as usize].exports.push((ShardId(to as u32), same.to_vec()));
        }
        shares[to].imports = imports;
    }
    let each = shards.into_par_iter().zip(shares).enumerate();
    each.map(|(shard, (own, share))| {
        draft((shard, base), own, &share, (vertices, &is_used.0[shard]))
    })
    .collect()
}

fn draft(
    (shard, base): (usize, u32),
    Edited { places, tracks, carry, seen, before }: Edited,
    Share { joins, imports, exports }: &Share,
    (vertices, is_used): (&Vertices, &[bool]),
) -> Draft {
    let (own, mut tile, mut sources) = (&vertices.0[shard], Tile::default(), Sources::default());
    let (mut slot_of, mut slots) = (vec![u32::MAX; own.len()], Vec::new());
    let arrival =
        |id: usize| Arrival { time: Nanos::ZERO, rank: own[id].rank, region: own[id].region };
    // What is carried as recorded comes first.
    let ids = (before.vertices.len()..own.len()).chain(0..before.vertices.len());
    for id in ids.filter(|&id| own[id].origin == Origin::Carried) {
        slot_of[id] = slots.len() as u32;
        slots.push(arrival(id));
    }
    tile.carried = slots.len() as u32;

    let (mut actions, mut links, mut seens) = (Table::new(), Table::new(), Table::new());
    let (mut by_address, mut edge_nodes) = (FxHashMap::default(), Vec::new());
    let entries = tracks.iter().map(Vec::len).sum();
    sources.lengths.reserve_exact(entries);
    tile.action.reserve_exact(entries);
    for ((entries, seen), state) in tracks.iter().zip(&seen).zip(&before.tracks) {
        let first_span = tile.spans.len();
        for same in entries.chunk_by(|a, b| a.phase == b.phase) {
            tile.spans.push(Span {
                phase: Phase(base.wrapping_add_signed(same[0].phase)),
                entries: same.len() as u32,
            });
            sources.phases.push(same[0].phase);
        }
        let spans = (tile.spans.len() - first_span) as u32;
        tile.tracks.push(Track { first_event: 0, spans, seen: seens.number(seen) });
        sources.earlier_events.push(state.held.iter().map(|it| u64::from(it.action.events)).sum());
        for entry in entries {
            let mut filled =
                entry.posts.iter().flatten().map(|&id| id as usize).filter(|&id| is_used[id]);
            let posts = filled.clone().next().is_some();
            filled.clone().for_each(|id| slot_of[id] = slots.len() as u32);
            slots.extend(filled.next().map(arrival));
            let (edit, edges) = (entry.edit, entry.edges.len() as u32);
            let number = || {
                let mut action = Action { posts, edges, edit, ..*entry.action };
                if matches!(edit, Edit::Dropped | Edit::Postponed) {
                    (action.sends, action.off_node_sends, action.off_node_bytes) = (0, 0, 0);
                    action.unlinked = false;
                }
                actions.number(&action)
            };
            let key =
                (Arc::as_ptr(&entry.action), edges << 4 | (edit as u32) << 1 | u32::from(posts));
            tile.action.push(*by_address.entry(key).or_insert_with(number));
            tile.gap.push(Nanos(entry.gap.is_part().into()));
            sources.lengths.push([entry.gap, entry.residual]);
            for edge in &entry.edges {
                edge_nodes.push(edge.from);
                tile.edge_link.push(links.number(&edge.link));
                sources.costs.push(edge.cost);
            }
        }
    }
    (tile.actions, tile.links, tile.seen) = (actions.items, links.items, seens.items);
    tile.posts = slots.len() as u32 - tile.carried;

    let first_inlet = tile.first_inlet_slot();
    for (slot, join) in (first_inlet + imports.len() as u32..).zip(joins) {
        slot_of[join.id as usize] = slot;
    }
    let slot = |node: &Node| match node.shard as usize == shard {
        true => slot_of[node.id as usize],
        false => first_inlet + imports.partition_point(|other| other < node) as u32,
    };
    tile.edge_slot = edge_nodes.iter().map(slot).collect();
    tile.carry = carry.iter().map(slot).collect();
    tile.join_inputs = joins.iter().map(|&join| vertices.inputs(join).len() as u32).collect();
    tile.join_slot = joins.iter().flat_map(|&join| vertices.inputs(join)).map(slot).collect();
    let inlet = |same: &[Node]| Inlet { from: ShardId(same[0].shard), values: same.len() as u32 };
    tile.inlets = imports.chunk_by(|a, b| a.shard == b.shard).map(inlet).collect();
    tile.outlets =
        exports.iter().map(|(to, all)| Outlet { to: *to, values: all.len() as u32 }).collect();
    tile.outlet_slot = exports.iter().flat_map(|own| &own.1).map(slot).collect();
    Draft { tile, slots, sources, places }
}
