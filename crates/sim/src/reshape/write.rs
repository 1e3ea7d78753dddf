//! Turns a window's edited entries into tiles again: numbers their slots, and opens channels between shards.

use rayon::prelude::*;
use ripplecast_tile::remap::{Draft, Places, Sources, Table};
use ripplecast_tile::{
    Action, Arrival, Edit, Inlet, Label, Outlet, Phase, Seen, ShardId, Span, Tile, Track,
};
use ripplecast_trace::Nanos;

use super::entry::{ByNode, Entry, Node, Origin, Vertices};
use super::lines::Lines;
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
        let edges = own.lines.tracks.iter().flat_map(|line| &line.edges);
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
    Edited { places, lines, carry, seen, before }: Edited,
    Share { joins, imports, exports }: &Share,
    (vertices, is_used): (&Vertices, &[bool]),
) -> Draft {
    let Lines { actions: known, ways, edge_ways, tracks, .. } = lines;
    let entries = tracks.iter().map(|it| it.entries.len()).sum();
    let edges = tracks.iter().map(|it| it.edges.len()).sum();
    let (own, mut tile, mut sources) =
        (&vertices.0[shard], Tile::default(), Sources::with_capacity(entries, edges));
    let (mut slot_of, mut slots) = (vec![u32::MAX; own.len()], Vec::with_capacity(own.len()));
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
    // By way: its action's number without a post and with one, and its number among the sources'. Then the same for edges.
    let mut numbers = vec![[None; 2]; ways.items.len()];
    let mut edge_numbers = vec![None; edge_ways.items.len()];
    let (mut edge_nodes, mut gaps_ns) = (Vec::with_capacity(edges), Vec::with_capacity(entries));
    tile.action.reserve_exact(entries);
    tile.edge_link.reserve_exact(edges);
    for ((line, seen), state) in tracks.into_iter().zip(&seen).zip(&before.tracks) {
        let first_span = tile.spans.len();
        for &(phase, entries) in &line.spans {
            tile.spans.push(Span { phase: Phase(base.wrapping_add_signed(phase)), entries });
            sources.phases.push(phase);
        }
        let spans = (tile.spans.len() - first_span) as u32;
        tile.tracks.push(Track { first_event: 0, spans, seen: seens.number(seen) });
        let events = |entry: &Entry| u64::from(before.actions[entry.action as usize].events);
        sources.earlier_events.push(state.held.iter().map(events).sum());
        let mut ids = line.posts.iter().map(|&id| id as usize);
        for &[at, index] in &line.entries {
            let (way, mut posts) = (&ways.items[at as usize], false);
            let slot = slots.len() as u32;
            for id in ids.by_ref().take(way.posts()).filter(|&id| is_used[id]) {
                slot_of[id] = slot;
                if !std::mem::replace(&mut posts, true) {
                    slots.push(arrival(id));
                }
            }
            let [action, of_sources] = *numbers[at as usize][usize::from(posts)]
                .get_or_insert_with(|| {
                    let (edit, edges) = (way.edit, way.edges);
                    let known = known.0.items[way.action as usize];
                    let label = Label { clause: way.clause, begins: way.begins, ..known.label };
                    let (opens, detached, completes) = Default::default();
                    let mut action =
                        Action { posts, edges, edit, opens, detached, completes, label, ..known };
                    if matches!(edit, Edit::Dropped | Edit::Postponed) {
                        (action.sends, action.off_node_sends, action.off_node_bytes) = (0, 0, 0);
                        action.unlinked = false;
                    }
                    [actions.number(&action), sources.entry_way(way.source, way.shares)]
                });
            tile.action.push(action);
            gaps_ns.push(way.shares[0].is_part().into());
            sources.push_entry(index, of_sources);
        }
        for edge in &line.edges {
            let [link, of_sources] = *edge_numbers[edge.way as usize].get_or_insert_with(|| {
                let way = &edge_ways.items[edge.way as usize];
                [links.number(&way.link), sources.edge_way(&way.cost)]
            });
            edge_nodes.push(edge.from);
            tile.edge_link.push(link);
            sources.push_edge(edge.indices, of_sources);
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
