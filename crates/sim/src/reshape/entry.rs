//! A window's graph in a form that can be edited. It has no times, only where they come from.

use ripplecast_tile::remap::{Cost, Share, Source, Table};
use ripplecast_tile::{Action, Edit, Label, Link, RegionId};
use ripplecast_trace::{Op, RankId};

/// A time that edges can start from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Node {
    pub shard: u32,
    /// An index into the shard's vertices.
    pub id: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Origin {
    /// An earlier window.
    Carried,
    /// The start of an entry.
    Post,
    /// The latest of some others.
    Join(Box<[Node]>),
    /// Nothing may start from it.
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Dropped {
    #[default]
    No,
    /// Only some of the calls that it joins are.
    Partly,
    Wholly,
}

/// What the edges from a node must know of the calls that it comes of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Mark {
    pub dropped: Dropped,
    /// Whether those that are dropped did not block.
    pub did_not_block: bool,
    /// If links are priced anew, the communicator of a collective of some ranks.
    pub comm: u32,
    /// If the call is postponed: the node of its shard at which its messages now set out.
    pub sets_out: Option<u32>,
    /// Whether it is a merged send, which its receiver may [reply](super::handshake) to.
    pub may_outgrow: bool,
    pub moved: Option<Move>,
}

/// Where a rank, or the last of a join's, next [drives its library](super::progress).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Move {
    /// A node of the same shard.
    pub id: u32,
    /// Whether the flag says that the library moves nothing by itself.
    pub is_told: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Vertex {
    pub origin: Origin,
    pub rank: RankId,
    pub region: RegionId,
    pub mark: Mark,
}

impl Vertex {
    pub fn new(origin: Origin, rank: RankId, region: RegionId) -> Self {
        Self { origin, rank, region, mark: Mark::default() }
    }
}

/// A window's vertices, by shard.
#[derive(Clone, Debug, Default)]
pub(super) struct Vertices(pub Vec<Vec<Vertex>>);

impl Vertices {
    #[inline]
    pub fn get(&self, node: Node) -> &Vertex {
        &self.0[node.shard as usize][node.id as usize]
    }

    /// Empty unless it is a join.
    pub fn inputs(&self, node: Node) -> &[Node] {
        if let Origin::Join(inputs) = &self.get(node).origin { inputs } else { &[] }
    }

    /// The same value for each.
    pub fn table<T: Clone>(&self, value: T) -> ByNode<T> {
        ByNode(self.0.iter().map(|own| vec![value.clone(); own.len()]).collect())
    }
}

pub(super) struct ByNode<T>(pub Vec<Vec<T>>);

impl<T> std::ops::Index<Node> for ByNode<T> {
    type Output = T;

    #[inline]
    fn index(&self, node: Node) -> &T {
        &self.0[node.shard as usize][node.id as usize]
    }
}

impl<T> std::ops::IndexMut<Node> for ByNode<T> {
    #[inline]
    fn index_mut(&mut self, node: Node) -> &mut T {
        &mut self.0[node.shard as usize][node.id as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Edge {
    pub from: Node,
    pub link: Link,
    pub cost: Cost,
    /// The other end of its message, which for a pull is not where the edge starts. It may be unknown.
    pub peer: RankId,
    /// Whether that message is one that its own rank sends.
    pub is_sent: bool,
    /// Whether it only stands in for the [replies](super::handshake) to a send.
    pub is_stand_in: bool,
}

/// An entry's edges. Most entries have none, and a window has millions.
#[derive(Clone, Debug, Default)]
#[expect(clippy::box_collection, reason = "it takes one word")]
pub(super) struct Edges(Option<Box<Vec<Edge>>>);

impl Edges {
    pub fn list(&mut self) -> &mut Vec<Edge> {
        self.0.get_or_insert_default()
    }

    pub fn take(&mut self) -> Vec<Edge> {
        self.0.take().map_or_else(Vec::new, |own| *own)
    }
}

impl From<Vec<Edge>> for Edges {
    fn from(edges: Vec<Edge>) -> Self {
        Self((!edges.is_empty()).then(|| Box::new(edges)))
    }
}

impl std::ops::Deref for Edges {
    type Target = [Edge];

    #[inline]
    fn deref(&self) -> &[Edge] {
        self.0.as_ref().map_or(&[], |own| own)
    }
}

impl std::ops::DerefMut for Edges {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Edge] {
        self.0.as_mut().map_or(&mut [], |own| own)
    }
}

impl std::hash::Hash for Edges {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self[..].hash(state);
    }
}

/// Why an entry's start fills a node.
#[derive(Clone, Copy)]
pub(super) enum Post {
    /// As it did in the recording.
    Own,
    /// The messages of postponed calls set out there.
    Postponed,
    /// A merged message's sender may wait for it.
    Receive,
    /// It is a [`Move`].
    Move,
}

/// By [`Post`], a node of the entry's shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Posts([u32; 4]);

impl Posts {
    pub const NONE: Self = Self([u32::MAX; 4]);

    #[inline]
    pub fn get(self, post: Post) -> Option<u32> {
        Some(self.0[post as usize]).filter(|&id| id != u32::MAX)
    }

    #[inline]
    pub fn set(&mut self, post: Post, id: Option<u32>) {
        self.0[post as usize] = id.unwrap_or(u32::MAX);
    }

    #[inline]
    pub fn ids(&self) -> impl Iterator<Item = u32> + Clone {
        self.0.iter().copied().filter(|&id| id != u32::MAX)
    }

    /// A bit for each [`Post`] that it has.
    #[inline]
    pub fn kinds(self) -> u8 {
        (0..4).fold(0, |kinds, at| kinds | u8::from(self.0[at] != u32::MAX) << at)
    }

    /// Takes the next of some ids for each of its kinds.
    #[inline]
    pub fn of(kinds: u8, ids: &mut impl Iterator<Item = u32>) -> Self {
        Self(
            [1, 2, 4, 8]
                .map(|bit| if kinds & bit == 0 { None } else { ids.next() }.unwrap_or(u32::MAX)),
        )
    }

    pub fn ids_mut(&mut self) -> impl Iterator<Item = &mut u32> {
        self.0.iter_mut().filter(|id| **id != u32::MAX)
    }
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Entry {
    /// Its number among its shard's [`Actions`], whose `posts`, `edges` and `edit` do not count.
    pub action: u32,
    pub edit: Edit,
    /// For one of a merged exchange, the place of its clause.
    pub clause: u8,
    /// Whether it is the first call of such an exchange.
    pub begins: bool,
    /// If an overlap has just started it: whether the flag says that the library moves it meanwhile. It is not packed.
    pub start: Option<Option<bool>>,
    /// Counted from the window's base.
    pub phase: i32,
    /// The recorded entry of whose lengths it has those shares.
    pub source: Source,
    pub gap: Share,
    pub residual: Share,
    pub posts: Posts,
    pub edges: Edges,
}

/// Those of one shard's entries.
#[derive(Debug, Default)]
pub(super) struct Actions(pub Table<Action>);

impl std::ops::Index<&Entry> for Actions {
    type Output = Action;

    #[inline]
    fn index(&self, entry: &Entry) -> &Action {
        &self.0.items[entry.action as usize]
    }
}

impl Actions {
    /// An entry of no length that is no event of the trace.
    pub fn added(&mut self, op: Op, region: RegionId, phase: i32) -> Entry {
        let action = self.0.number(&Action {
            op,
            region,
            events: 0,
            last_pause_us: 0,
            resumes: false,
            posts: false,
            unlinked: false,
            edges: 0,
            sends: 0,
            off_node_sends: 0,
            off_node_bytes: 0,
            ties: 0,
            comm: 0,
            opens: 0,
            detached: 0,
            completes: 0,
            is_within_exchange: false,
            is_work: false,
            is_instant: false,
            edit: Edit::Added,
            label: Label::default(),
        });
        let (source, gap, residual) = (Source::NONE, Share::NONE, Share::NONE);
        let (posts, edges) = (Posts::NONE, Edges::default());
        Entry {
            action,
            edit: Edit::Added,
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
    }

    /// Whether the changed program makes a call there. Time off the processor and the tracer's is none.
    pub fn is_call(&self, entry: &Entry) -> bool {
        is_call(self[entry].op) && !matches!(entry.edit, Edit::Dropped | Edit::Postponed)
    }

    pub fn events(&self, entries: &[Entry]) -> u64 {
        entries.iter().map(|it| u64::from(self[it].events)).sum()
    }
}

#[inline]
pub(super) fn is_call(op: Op) -> bool {
    !matches!(op, Op::Compute | Op::Flush | Op::OffCpu(_) | Op::Resume)
}
