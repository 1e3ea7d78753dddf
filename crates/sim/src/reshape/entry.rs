//! A window's graph in a form that can be edited. It has no times, only where they come from.

use std::sync::Arc;

use ripplecast_tile::remap::{Cost, Length};
use ripplecast_tile::{Action, Edit, Link, RegionId};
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
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    /// Its `posts`, `edges` and `edit` do not count.
    pub action: Arc<Action>,
    pub edit: Edit,
    /// For one of a merged exchange, the place of its clause.
    pub clause: u8,
    /// Counted from the window's base.
    pub phase: i32,
    pub gap: Length,
    pub residual: Length,
    /// The nodes of its shard that its start fills: its own, and that of the calls which were postponed to it.
    pub posts: [Option<u32>; 2],
    pub edges: Vec<Edge>,
}

impl Entry {
    /// One of no length that is no event of the trace.
    pub fn added(op: Op, region: RegionId, phase: i32) -> Self {
        let action = Arc::new(Action {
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
            edit: Edit::Added,
        });
        let (gap, residual, edges) = (Length::ZERO, Length::ZERO, Vec::new());
        Self { action, edit: Edit::Added, clause: 0, phase, gap, residual, posts: [None; 2], edges }
    }

    /// Whether the changed program makes a call here. Time off the processor and the tracer's is none.
    pub fn is_call(&self) -> bool {
        is_call(self.action.op) && !matches!(self.edit, Edit::Dropped | Edit::Postponed)
    }
}

pub(super) fn is_call(op: Op) -> bool {
    !matches!(op, Op::Compute | Op::Flush | Op::OffCpu(_) | Op::Resume)
}
