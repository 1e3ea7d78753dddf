//! Turns a window's recorded tiles into vertices and entries.

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::remap::{Cost, Places, Source, Table};
use ripplecast_tile::{Arrival, Decoder, Edit, Link, LinkKind, RegionId, ShardId, Tile, TileError};
use ripplecast_trace::RankId;

use super::entry::{
    Actions, Dropped, Edge, Edges, Entry, Mark, Node, Origin, Post, Posts, Vertex, Vertices,
};
use super::state::{ShardState, State};

/// A recorded tile, without its lengths.
pub(super) struct Recorded {
    pub tile: Tile,
    pub places: Places,
    carried: Vec<Arrival>,
    post_regions: Vec<RegionId>,
}

impl Recorded {
    pub fn decode(bytes: &Bytes) -> Result<Self, TileError> {
        let (program, mut inputs) = Decoder::default().inputs(ShardId(0), bytes)?;
        let detail = program.structure(bytes)?.without_lengths(program)?;
        inputs.slots.truncate(detail.tile.carried as usize);
        let (places, post_regions) = (Places::of(&detail), detail.post_regions());
        Ok(Self { tile: detail.tile, places, carried: inputs.slots, post_regions })
    }

    /// The shard's vertices, in the order of its slots after those of the state.
    pub fn vertices(
        &self,
        (nodes, ranks): (&[Node], &[RankId]),
        before: &ShardState,
    ) -> Vec<Vertex> {
        let Self { tile, carried, post_regions, .. } = self;
        let mut vertices =
            Vec::with_capacity(before.vertices.len() + tile.slots() as usize + 4 * ranks.len());
        vertices.extend_from_slice(&before.vertices);
        let gone = Vertex::new(Origin::Gone, RankId::NONE, RegionId(0));
        vertices.extend(carried.iter().map(|it| Vertex::new(Origin::Carried, it.rank, it.region)));
        for &(slot, _) in &before.replaced {
            vertices[before.vertices.len() + slot as usize] = gone.clone();
        }
        let (posts, mut regions) = (
            Vec::from_iter(tile.actions.iter().map(|it| usize::from(it.posts))),
            post_regions.iter(),
        );
        for ((_, entries), &rank) in tile.track_spans().zip(ranks) {
            let count = tile.action[entries].iter().map(|&at| posts[at as usize]).sum();
            vertices.extend(
                regions.by_ref().take(count).map(|&it| Vertex::new(Origin::Post, rank, it)),
            );
        }
        vertices.resize(before.vertices.len() + tile.first_join_slot() as usize, gone.clone());
        let mut inputs = tile.join_slot.iter().map(|&slot| nodes[slot as usize]);
        for &count in &tile.join_inputs {
            let origin = Origin::Join(inputs.by_ref().take(count as usize).collect());
            vertices.push(Vertex { origin, ..gone.clone() });
        }
        vertices
    }

    pub fn actions(&self, before: &ShardState) -> Actions {
        Actions(Table::after([&before.actions[..], &self.tile.actions].concat()))
    }

    #[inline]
    pub fn edge(&self, nodes: &[Node], edge: usize) -> Edge {
        Edge {
            from: nodes[self.tile.edge_slot[edge] as usize],
            link: *self.tile.link_of(edge),
            cost: Cost { edge: Source::at(edge), ..Cost::ZERO },
            peer: RankId::NONE,
            is_sent: false,
            is_stand_in: false,
        }
    }

    /// Gives each track's entries, which must be taken.
    pub fn each_track(
        &self,
        (nodes, base): (&[Node], u32),
        before: &ShardState,
        mut take: impl FnMut(usize, &mut Vec<Entry>),
    ) {
        let (Self { tile, places, .. }, first_action) = (self, before.actions.len() as u32);
        let (mut post, mut edge) = (before.vertices.len() as u32 + tile.carried, 0);
        let mut all = Vec::new();
        for (track, (spans, mut entries)) in tile.track_spans().enumerate() {
            for span in spans {
                let (phase, first) = (span.phase.0.wrapping_sub(base) as i32, entries.start);
                entries.start += span.entries as usize;
                all.extend((first..entries.start).map(|entry| {
                    let (own, mut posts, mut edges) =
                        (tile.action_of(entry), Posts::NONE, Edges::default());
                    posts.set(Post::Own, own.posts.then_some(post));
                    post += u32::from(own.posts);
                    if own.edges > 0 {
                        edges = Vec::from_iter(
                            (edge..edge + own.edges as usize).map(|at| self.edge(nodes, at)),
                        )
                        .into();
                        edge += own.edges as usize;
                    }
                    let (action, source) = (first_action + tile.action[entry], Source::at(entry));
                    let [gap, residual] = places.shares(entry);
                    Entry {
                        action,
                        edit: Edit::None,
                        clause: 0,
                        begins: false,
                        start: None,
                        phase,
                        source,
                        gap,
                        residual,
                        posts,
                        edges,
                    }
                }));
            }
            take(track, &mut all);
        }
    }
}

/// By shard, the node in each slot.
pub(super) fn slot_nodes(sources: &[Recorded], before: &State) -> Vec<Vec<Node>> {
    let own = |shard: usize, slot: u32| {
        let ShardState { vertices, replaced, .. } = &before.shards[shard];
        match replaced.binary_search_by_key(&slot, |it| it.0) {
            Ok(at) => replaced[at].1,
            Err(_) => Node { shard: shard as u32, id: vertices.len() as u32 + slot },
        }
    };
    let of_shard = |(shard, Recorded { tile, .. }): (usize, &Recorded)| {
        let mut nodes = Vec::from_iter((0..tile.first_inlet_slot()).map(|slot| own(shard, slot)));
        for inlet in &tile.inlets {
            let Tile { outlets, outlet_slot, .. } = &sources[inlet.from.index()].tile;
            let first: u32 =
                outlets.iter().take_while(|it| it.to.index() < shard).map(|it| it.values).sum();
            let slots = &outlet_slot[first as usize..][..inlet.values as usize];
            nodes.extend(slots.iter().map(|&slot| own(inlet.from.index(), slot)));
        }
        nodes.extend((tile.first_join_slot()..tile.slots()).map(|slot| own(shard, slot)));
        nodes
    };
    sources.par_iter().enumerate().map(of_shard).collect()
}

/// Whether an edge may be from the other end of a pull's message.
pub(super) fn is_other_end(other: &Link, pull: &Link) -> bool {
    matches!(other.kind, LinkKind::Message | LinkKind::Rendezvous | LinkKind::Synchronous)
        && (other.bytes, other.off_node) == (pull.bytes, pull.off_node)
}

/// A pull follows the edge from the other end of its message.
pub(super) fn find_peers(edges: &mut [Edge], vertices: &Vertices) {
    for at in 0..edges.len() {
        let Edge { link, from, .. } = edges[at];
        (edges[at].peer, edges[at].is_sent) = match link.kind {
            LinkKind::Pull => edges[..at]
                .iter()
                .rev()
                .find(|other| is_other_end(&other.link, &link))
                .map_or((RankId::NONE, false), |it| (it.peer, it.is_sent)),
            kind => (
                vertices.get(from).rank,
                matches!(kind, LinkKind::Rendezvous | LinkKind::Synchronous),
            ),
        };
    }
}

/// Gives each join the marks of its inputs. Lists the joins, each after its inputs.
pub(super) fn mark_joins(vertices: &mut Vertices) -> Vec<Node> {
    let (mut order, mut is_known, mut path) = (Vec::new(), vertices.table(false), Vec::new());
    for shard in 0..vertices.0.len() as u32 {
        for id in 0..vertices.0[shard as usize].len() as u32 {
            let is_open = |node: Node, vertices: &Vertices| {
                matches!(vertices.get(node).origin, Origin::Join(_))
            };
            path.extend(Some(Node { shard, id }).filter(|&it| is_open(it, vertices)));
            while let Some(&join) = path.last() {
                let (inputs, depth) = (vertices.inputs(join), path.len());
                path.extend(inputs.iter().filter(|&&it| is_open(it, vertices) && !is_known[it]));
                if path.len() > depth {
                    continue;
                }
                path.pop();
                if std::mem::replace(&mut is_known[join], true) {
                    continue;
                }
                let marks =
                    inputs.iter().map(|&it| vertices.get(it).mark).chain([vertices.get(join).mark]);
                let is_dropped = |&it: &Node| vertices.get(it).mark.dropped == Dropped::Wholly;
                let mark = Mark {
                    dropped: match marks.clone().all(|it| it.dropped == Dropped::No) {
                        true => Dropped::No,
                        false if inputs.iter().all(is_dropped) => Dropped::Wholly,
                        false => Dropped::Partly,
                    },
                    did_not_block: marks.clone().any(|it| it.did_not_block),
                    comm: marks.map(|it| it.comm).find(|&it| it != 0).unwrap_or(0),
                    moved: vertices.get(join).mark.moved,
                    ..Mark::default()
                };
                order.push(join);
                vertices.0[join.shard as usize][join.id as usize].mark = mark;
            }
        }
    }
    order
}

/// Takes the dropped inputs out of some joins, and the joins that have no others out of the list.
pub(super) fn prune_joins(vertices: &mut Vertices, joins: &mut Vec<Node>) {
    joins.retain(|&join| {
        let dropped = vertices.get(join).mark.dropped;
        if dropped != Dropped::No {
            let is_kept = |&it: &Node| vertices.get(it).mark.dropped != Dropped::Wholly;
            let kept: Box<[Node]> = vertices.inputs(join).iter().copied().filter(is_kept).collect();
            vertices.0[join.shard as usize][join.id as usize].origin =
                if kept.is_empty() { Origin::Gone } else { Origin::Join(kept) };
        }
        dropped != Dropped::Wholly
    });
}
