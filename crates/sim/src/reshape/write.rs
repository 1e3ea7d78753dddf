//! Turns a window's edited entries into tiles again: numbers their slots, and opens channels between shards.

use rayon::prelude::*;
use ripplecast_tile::remap::{Draft, Places, Sources, Table};
use ripplecast_tile::{
    Action, Arrival, Edit, Inlet, Outlet, Phase, Seen, ShardId, Span, Tile, Track,
};
use ripplecast_trace::Nanos;

use super::entry::{ByNode, Entry, Lines, Node, Origin, Posts, Vertices};
use super::state::ShardState;

/// One shard of a window.
pub(super) struct Edited<'a> {
    pub places: Places,
    pub lines: Lines,
    pub carry: Vec<Node>,
    /// By track.
    pub seen: Vec<Vec<Seen>>,
    pub before: &'a ShardState,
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
        let edges = own.lines.tracks.iter().flatten().flat_map(|entry| entry.edges.iter());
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
    Edited { places, lines: Lines { actions: known, tracks }, carry, seen, before }: Edited,
    Share { joins, imports, exports }: &Share,
    (vertices, is_used): (&Vertices, &[bool]),
) -> Draft {
    let entries = tracks.iter().map(Vec::len).sum();
    let (own, mut tile, mut sources) =
        (&vertices.0[shard], Tile::default(), Sources::with_capacity(entries));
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

    let (mut actions, mut links, mut seens) =
        (Table::default(), Table::default(), Table::default());
    // For each known action and edit, the last edges and post that it came with, and its number then.
    let mut last = vec![[(u32::MAX, 0); Edit::Added as usize + 1]; known.0.items.len()];
    let (mut edge_nodes, mut gaps_ns) = (Vec::new(), Vec::with_capacity(entries));
    tile.action.reserve_exact(entries);
    for ((entries, seen), state) in tracks.into_iter().zip(&seen).zip(&before.tracks) {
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
        let events = |entry: &Entry| u64::from(before.actions[entry.action as usize].events);
        sources.earlier_events.push(state.held.iter().map(events).sum());
        for entry in &entries {
            let mut filled = entry.posts.ids().map(|id| id as usize).filter(|&id| is_used[id]);
            let posts = entry.posts != Posts::NONE && filled.clone().next().is_some();
            if posts {
                filled.clone().for_each(|id| slot_of[id] = slots.len() as u32);
                slots.extend(filled.next().map(arrival));
            }
            let (edit, edges) = (entry.edit, entry.edges.len() as u32);
            let (key, last) =
                (edges << 1 | u32::from(posts), &mut last[entry.action as usize][edit as usize]);
            if last.0 != key {
                let mut action = Action { posts, edges, edit, ..known[entry] };
                if matches!(edit, Edit::Dropped | Edit::Postponed) {
                    (action.sends, action.off_node_sends, action.off_node_bytes) = (0, 0, 0);
                    action.unlinked = false;
                }
                *last = (key, actions.number(&action));
            }
            tile.action.push(last.1);
            gaps_ns.push(entry.gap.is_part().into());
            sources.push_entry(entry.source, [entry.gap, entry.residual]);
            for edge in entry.edges.iter() {
                edge_nodes.push(edge.from);
                tile.edge_link.push(links.number(&edge.link));
                sources.push_edge(edge.cost);
            }
        }
    }
    tile.gap.extend_ns(&gaps_ns);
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
