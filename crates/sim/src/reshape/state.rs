//! What editing takes from one window into the next. It names no time, and counts phases and windows from
//! its own, so the windows of a loop begin with equal states.

use std::hash::{Hash, Hasher};

use ripplecast_tile::remap::Table;
use ripplecast_tile::{Action, GraphPlan, Seen};

use super::counts::{Counter, Counters, Runs};
use super::drop::Dropping;
use super::entry::{Actions, ByNode, Dropped, Edge, Entry, Node, Origin, Vertex, Vertices};
use super::handshake::Reply;
use super::merge::Postponed;
use super::overlap::Started;
use super::requests::Requests;

const NONE: u32 = u32::MAX;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct TrackState {
    /// Both by clause.
    pub counters: Vec<Counter>,
    pub postponed: Vec<Postponed>,
    pub requests: Requests,
    pub dropping: Dropping,
    pub started: Started,
    /// The [move](super::progress) that it has yet to make.
    pub next_move: Option<u32>,
    /// Edited entries that wait for something in a later window.
    pub held: Vec<Entry>,
    /// What the rank began before those, in the phase of the first.
    pub seen: Vec<Seen>,
    /// That of its last entry, if it has yet to wait for anything.
    pub phase: i32,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ShardState {
    /// The first vertices of the next window.
    pub vertices: Vec<Vertex>,
    /// The recorded tile's carried slots that stand for one of those, ascending. The others are carried as recorded.
    pub replaced: Vec<(u32, Node)>,
    pub tracks: Vec<TrackState>,
    /// Those of the tracks' entries.
    pub actions: Vec<Action>,
    /// To its sends whose ends are yet to be edited.
    pub replies: Vec<Reply>,
}

#[derive(Debug)]
pub(super) struct State {
    pub shards: Vec<ShardState>,
    pub hash: u64,
}

/// A hash on which a result may rest.
#[derive(Default)]
struct Strong {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
}

impl Hasher for Strong {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= 1 << 16 {
            self.hasher.update(&self.buffer);
            self.buffer.clear();
        }
    }

    fn finish(&self) -> u64 {
        let hash = self.hasher.clone().update(&self.buffer).finalize();
        u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
    }
}

impl TrackState {
    /// The sends whose stand-ins are yet to be put among its entries.
    pub fn open_sends(&self) -> impl Iterator<Item = u32> {
        let of_merges =
            self.postponed.iter().flat_map(|own| own.set_out.into_iter().chain(own.sets_out));
        let later = self.started.later.iter().flat_map(|it| it.entry.edges.iter());
        of_merges
            .chain(self.requests.sends())
            .chain(later.filter(|it| it.is_stand_in).map(|it| it.from.id))
    }
}

pub(super) fn hash(value: &impl Hash) -> u64 {
    let mut hasher = Strong::default();
    value.hash(&mut hasher);
    hasher.finish()
}

impl State {
    pub fn new(shards: Vec<ShardState>) -> Self {
        Self { hash: hash(&shards), shards }
    }

    /// With the counts that a window begins with, and nothing open. `last_windows` are by clause.
    pub fn cold(
        (plan, window): (&GraphPlan, u32),
        counters: &Counters,
        last_windows: &[Runs<Option<u32>>],
    ) -> Self {
        let each = counters.iter().zip(last_windows).map(|(own, last)| own.each().zip(last.each()));
        let mut each = Vec::from_iter(each);
        let mut track = || {
            let counters = each.iter_mut().filter_map(Iterator::next).map(|(own, last)| {
                let mut own = own.clone();
                // A rank's last exchange is always made.
                own.postponed *= u32::from(last.is_some_and(|last| last >= window));
                own
            });
            let counters = Vec::from_iter(counters);
            let postponed = vec![Postponed::default(); counters.len()];
            TrackState { counters, postponed, ..TrackState::default() }
        };
        let shard = |own: &ripplecast_tile::Shard| ShardState {
            tracks: own.ranks.iter().map(|_| track()).collect(),
            ..ShardState::default()
        };
        Self::new(plan.shards.iter().map(shard).collect())
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let entry = |it: &Entry| size_of::<Entry>() + size_of_val(&it.edges[..]);
        let track = |it: &TrackState| {
            size_of::<TrackState>()
                + size_of_val(&it.counters[..])
                + size_of_val(&it.seen[..])
                + it.postponed.iter().map(Postponed::bytes).sum::<usize>()
                + it.held
                    .iter()
                    .chain(it.started.later.iter().map(|it| &it.entry))
                    .map(entry)
                    .sum::<usize>()
        };
        let shard = |it: &ShardState| {
            size_of_val(&it.vertices[..])
                + size_of_val(&it.replies[..])
                + it.tracks.iter().map(track).sum::<usize>()
        };
        self.shards.iter().map(shard).sum()
    }
}

/// Numbers the vertices that the next window needs, as they are first named.
pub(super) struct Keeper<'a> {
    vertices: &'a Vertices,
    ids: ByNode<u32>,
    /// By shard, their ids in this window.
    kept: Vec<Vec<u32>>,
    /// Those that have yet to be looked into.
    new: Vec<Node>,
}

impl<'a> Keeper<'a> {
    pub fn new(vertices: &'a Vertices) -> Self {
        let (ids, kept) = (vertices.table(NONE), vec![Vec::new(); vertices.0.len()]);
        Self { vertices, ids, kept, new: Vec::new() }
    }

    pub fn keep(&mut self, node: Node) -> Node {
        if self.ids[node] == NONE {
            let kept = &mut self.kept[node.shard as usize];
            self.ids[node] = kept.len() as u32;
            kept.push(node.id);
            self.new.push(node);
        }
        Node { id: self.ids[node], ..node }
    }

    fn keep_edges<'e>(&mut self, edges: impl Iterator<Item = &'e mut Edge>) {
        for edge in edges {
            edge.from = self.keep(edge.from);
            (edge.cost.edge, edge.cost.work.0) = (edge.cost.edge.aged(), edge.cost.work.0.aged());
        }
    }

    /// Makes a shard's state that of the next window, whose base is later `by` so much.
    pub fn hand_on(&mut self, (shard, actions): (u32, &Actions), state: &mut ShardState, by: i32) {
        let mut kept = Table::default();
        for TrackState { counters, postponed, requests, started, next_move, held, phase, .. } in
            &mut state.tracks
        {
            let is_open = !started.later.is_empty()
                || next_move.is_some()
                || postponed.iter().any(|it| it.owes_wait.is_some())
                || counters.iter().any(|it| !it.progress.is_over());
            *phase = if is_open { *phase - by } else { 0 };
            counters.iter_mut().for_each(|own| own.rebase(by));
            started.progress.rebase(by);
            started.phase -= if started.later.is_empty() { 0 } else { by };
            held.iter_mut().for_each(|entry| entry.phase -= by);
            for entry in held.iter_mut().chain(started.later.iter_mut().map(|it| &mut it.entry)) {
                (entry.action, entry.source) = (kept.number(&actions[entry]), entry.source.aged());
                entry.posts.ids_mut().for_each(|id| *id = self.keep(Node { shard, id: *id }).id);
                self.keep_edges(entry.edges.iter_mut());
            }
            requests.rebase(by);
            requests
                .ids()
                .chain(next_move)
                .for_each(|id| *id = self.keep(Node { shard, id: *id }).id);
            for own in postponed {
                let ids =
                    [&mut own.sets_out, &mut own.set_out, &mut own.began].into_iter().flatten();
                ids.for_each(|id| *id = self.keep(Node { shard, id: *id }).id);
                self.keep_edges(own.edges.values_mut());
            }
        }
        for reply in &mut state.replies {
            (reply.send, reply.edge.from) = (self.keep(reply.send), self.keep(reply.edge.from));
        }
        state.actions = kept.items;
    }

    /// By shard: the next window's first vertices, and the nodes of this one that must be carried for them.
    pub fn finish(mut self, is_ready: impl Fn(Node) -> bool) -> Vec<(Vec<Vertex>, Vec<Node>)> {
        let vertices = self.vertices;
        while let Some(node) = self.new.pop() {
            let mark = vertices.get(node).mark;
            for id in mark.sets_out.into_iter().chain(mark.moved.map(|it| it.id)) {
                self.keep(Node { id, ..node });
            }
            for &input in vertices.inputs(node).iter().filter(|_| !is_ready(node)) {
                self.keep(input);
            }
        }
        let of_shard = |(shard, kept): (u32, &Vec<u32>)| {
            let mut carried = Vec::new();
            let vertex = |&id: &u32| {
                let node = Node { shard, id };
                let (mut own, new) =
                    (vertices.get(node).clone(), |it: Node| Node { id: self.ids[it], ..it });
                own.mark.sets_out = own.mark.sets_out.map(|id| new(Node { shard, id }).id);
                own.mark.moved.iter_mut().for_each(|it| it.id = new(Node { shard, id: it.id }).id);
                match &mut own.origin {
                    origin if own.mark.dropped == Dropped::Wholly => *origin = Origin::Gone,
                    origin if is_ready(node) => {
                        *origin = Origin::Carried;
                        carried.push(node);
                    }
                    Origin::Join(inputs) => inputs.iter_mut().for_each(|it| *it = new(*it)),
                    _ => {}
                }
                own
            };
            (kept.iter().map(vertex).collect(), carried)
        };
        (0..).zip(&self.kept).map(of_shard).collect()
    }
}
