//! Keeps a shard's entries between the stages of an edit, in a fifth of the memory that they take while one is changed.
//!
//! Only one track at a time is unpacked, so a stage works within the processor's cache.

use ripplecast_tile::remap::{Cost, Share, Source, Table};
use ripplecast_tile::{Edit, Link};
use ripplecast_trace::RankId;

use super::entry::{Actions, Edge, Edges, Entry, Node, Posts};

/// What many entries have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Way {
    pub action: u32,
    pub source: Source,
    pub shares: [Share; 2],
    pub edges: u32,
    pub edit: Edit,
    pub clause: u8,
    pub begins: bool,
    /// As [`Posts::kinds`] gives them.
    posts: u8,
}

impl Way {
    #[inline]
    pub fn posts(&self) -> usize {
        self.posts.count_ones() as usize
    }
}

/// And many edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct EdgeWay {
    pub link: Link,
    pub cost: Cost,
    pub is_stand_in: bool,
    is_sent: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PackedEdge {
    pub from: Node,
    pub way: u32,
    /// Those of its cost.
    pub indices: [u32; 2],
    peer: RankId,
}

/// One track.
#[derive(Clone, Debug, Default)]
pub(super) struct Line {
    /// Each phase, and how many entries in a row have it.
    pub spans: Vec<(i32, u32)>,
    /// For each entry, its way and its source's index.
    pub entries: Vec<[u32; 2]>,
    pub posts: Vec<u32>,
    pub edges: Vec<PackedEdge>,
}

/// One shard's entries in a window.
#[derive(Default)]
pub(super) struct Lines {
    pub actions: Actions,
    pub ways: Table<Way>,
    pub edge_ways: Table<EdgeWay>,
    pub tracks: Vec<Line>,
    /// It lends its room to the track that is being packed.
    spare: Line,
}

impl Lines {
    /// With so many empty tracks.
    pub fn new(actions: Actions, tracks: usize) -> Self {
        Self { actions, tracks: vec![Line::default(); tracks], ..Self::default() }
    }

    /// Replaces a track, and leaves `entries` empty.
    pub fn pack(&mut self, track: usize, entries: &mut Vec<Entry>) {
        let Self { ways, edge_ways, spare: line, .. } = self;
        let spans = entries.chunk_by(|a, b| a.phase == b.phase);
        let spans = spans.map(|same| (same[0].phase, same.len() as u32)).collect();
        let mut packed = Vec::with_capacity(entries.len());
        for entry in entries.iter() {
            let Entry { action, edit, clause, begins, mut source, gap, residual, .. } = *entry;
            let (index, posts, edges) =
                (source.take_index(), entry.posts.kinds(), entry.edges.len() as u32);
            let way =
                Way { action, source, shares: [gap, residual], edges, edit, clause, begins, posts };
            packed.push([ways.number(&way), index]);
            if posts != 0 {
                line.posts.extend(entry.posts.ids());
            }
            for &Edge { from, link, mut cost, peer, is_sent, is_stand_in } in entry.edges.iter() {
                let indices = cost.take_indices();
                let way = edge_ways.number(&EdgeWay { link, cost, is_stand_in, is_sent });
                line.edges.push(PackedEdge { from, way, indices, peer });
            }
        }
        let (posts, edges) = (line.posts.clone(), line.edges.clone());
        self.tracks[track] = Line { spans, entries: packed, posts, edges };
        line.posts.clear();
        line.edges.clear();
        entries.clear();
    }

    /// Appends a track's entries.
    pub fn unpack(&self, track: usize, entries: &mut Vec<Entry>) {
        let line = &self.tracks[track];
        let (mut packed, mut ids, mut edges) =
            (line.entries.iter(), line.posts.iter().copied(), line.edges.iter());
        let edge = |&PackedEdge { from, way, indices, peer }: &PackedEdge| {
            let EdgeWay { link, mut cost, is_stand_in, is_sent } =
                self.edge_ways.items[way as usize];
            cost.set_indices(indices);
            Edge { from, link, cost, peer, is_sent, is_stand_in }
        };
        for &(phase, count) in &line.spans {
            entries.extend(packed.by_ref().take(count as usize).map(|&[way, index]| {
                let way = &self.ways.items[way as usize];
                let Way { action, edit, clause, begins, shares: [gap, residual], .. } = *way;
                let edges = match way.edges {
                    0 => Edges::default(),
                    count => Vec::from_iter(edges.by_ref().take(count as usize).map(edge)).into(),
                };
                let (source, posts) =
                    (way.source.with_index(index), Posts::of(way.posts, &mut ids));
                let start = None;
                Entry {
                    action,
                    edit,
                    clause,
                    begins,
                    start,
                    phase,
                    source,
                    gap,
                    residual,
                    posts,
                    edges,
                }
            }));
        }
    }

    /// Changes a track. `entries` is empty before and after.
    pub fn change<T>(
        &mut self,
        (track, entries): (usize, &mut Vec<Entry>),
        change: impl FnOnce(&mut Vec<Entry>, &mut Actions) -> T,
    ) -> T {
        self.unpack(track, entries);
        let outcome = change(entries, &mut self.actions);
        self.pack(track, entries);
        outcome
    }

    #[inline]
    pub fn way(&self, [way, _]: [u32; 2]) -> &Way {
        &self.ways.items[way as usize]
    }

    #[inline]
    pub fn is_stand_in(&self, edge: &PackedEdge) -> bool {
        self.edge_ways.items[edge.way as usize].is_stand_in
    }
}
