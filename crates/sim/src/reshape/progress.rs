//! A library may move a transfer only while its ranks are in MPI, and a change takes them out of it.
//!
//! A call that is dropped or only started moves nothing. So its posts are marked with the rank's *move*: the start of
//! its next call that drives the library. An edge that needs the rank then sets out from there, and one from a join
//! from the join of its inputs' moves. No call blocks between a post and its move, so this closes no circle.

use ripplecast_tile::{Action, Attendance, Edit, End, Link, LinkKind};
use ripplecast_trace::{Op, RankId};

use super::editor::{Editor, Findings, Nodes};
use super::entry::{Actions, Dropped, Entry, Mark, Move, Node, Origin, Post, Vertex, Vertices};
use super::lines::Lines;

impl Editor {
    /// Whether a link's data move only in the calls of the rank that waits for it. `is_told` if the flag says that
    /// the library moves nothing by itself.
    pub fn needs_calls(&self, link: &Link, is_told: bool, end: Option<End>) -> bool {
        let Attendance { message_bytes, collectives } = &self.attendance;
        let at = (end != Some(End::Low)).then_some(usize::from(end.is_none()));
        let least_bytes = at.and_then(|at| message_bytes[usize::from(link.off_node)][at]);
        let of_messages = is_told || least_bytes.is_some_and(|least| link.bytes >= least);
        match link.kind {
            LinkKind::Message => self.prices.is_large(link) && of_messages,
            LinkKind::Rendezvous | LinkKind::Synchronous => of_messages,
            LinkKind::Collective(_) if !self.prices.is_large(link) && end != Some(End::High) => {
                is_told
            }
            LinkKind::Collective(_) | LinkKind::Relay(_) => {
                is_told || at.is_some_and(|at| collectives[at])
            }
            _ => false,
        }
    }

    /// Whether an edge needs the rank or ranks that it comes from to be in MPI after their posts.
    fn needs_partner(&self, link: &Link, (mark, is_told): (Mark, bool), end: Option<End>) -> bool {
        let is_likely = match link.kind {
            LinkKind::Progress | LinkKind::Buffers | LinkKind::Relay(_)
                if mark.dropped != Dropped::No =>
            {
                return true;
            }
            LinkKind::Progress | LinkKind::Buffers => return is_told || end != Some(End::Low),
            // A receiver mostly fetches its data by itself.
            LinkKind::Message => false,
            // The member that posts a small collective last does its rounds there and then.
            LinkKind::Collective(_) => self.prices.is_large(link),
            _ => true,
        };
        (is_likely || end == Some(End::High)) && self.needs_calls(link, is_told, end)
    }
}

/// Whether a library moves open requests along in such a call. One that only posts does not.
fn drives_library(&Action { op, opens, .. }: &Action) -> bool {
    use Op::*;
    matches!(op, Send | Ssend | Recv | Sendrecv | Wait | Test | Probe | Collective(_))
        || matches!(op, BufferDetach | Unmodelled(_))
        || matches!(op, Named(_)) && opens > 0
}

/// Gives the posts of a track's dropped and started calls their move. `next` is that which the rank has yet to make.
pub(super) fn mark(
    (rank, last_phase): (RankId, Option<i32>),
    next: &mut Option<u32>,
    (entries, actions): (&mut Vec<Entry>, &mut Actions),
    nodes: &mut Nodes,
) {
    for entry in entries.iter_mut() {
        let action = &actions[entry];
        if entry.start.is_some() || entry.edit == Edit::Dropped {
            let is_told = match entry.start.flatten() {
                Some(true) => continue,
                told => told.is_some(),
            };
            for post in entry.posts.ids() {
                let add = || nodes.add(Vertex::new(Origin::Post, rank, action.region)).id;
                let id = *next.get_or_insert_with(add);
                nodes.moves.push((post, Move { id, is_told }));
            }
        } else if (drives_library(action) || !entry.edges.is_empty())
            && !action.resumes
            && entry.edit != Edit::Postponed
        {
            entry.posts.set(Post::Move, next.take());
        }
    }
    if let (Some(phase), Some(id)) = (last_phase, *next) {
        let region = entries.last().map(|it| actions[it].region).unwrap_or_default();
        entries.push_mut(actions.added(Op::Compute, region, phase)).posts.set(Post::Move, Some(id));
    }
}

/// Gives each join whose inputs have moves the join of those. `joins` has each after its inputs, and gains the new ones.
pub(super) fn join_moves(vertices: &mut Vertices, joins: &mut Vec<Node>) {
    for at in 0..joins.len() {
        let join = joins[at];
        let moves = vertices.inputs(join).iter().map(|&it| (it, vertices.get(it).mark.moved));
        let is_told = moves.clone().filter_map(|it| it.1).map(|it| it.is_told).max();
        let Some(is_told) = is_told.filter(|_| vertices.get(join).mark.moved.is_none()) else {
            continue;
        };
        let inputs = moves.map(|(it, moved)| Node { id: moved.map_or(it.id, |it| it.id), ..it });
        let (origin, own) = (Origin::Join(inputs.collect()), &mut vertices.0[join.shard as usize]);
        let (id, &Vertex { rank, region, .. }) = (own.len() as u32, &own[join.id as usize]);
        own[join.id as usize].mark.moved = Some(Move { id, is_told });
        own.push(Vertex::new(origin, rank, region));
        joins.push(Node { id, ..join });
    }
}

/// Makes those of a shard's edges that need their partners set out from the moves. Says whether any is a join's.
pub(super) fn await_moves(
    editor: &Editor,
    vertices: &Vertices,
    lines: &mut Lines,
    findings: &mut Findings,
) -> bool {
    let mut has_joins = false;
    for edge in lines.tracks.iter_mut().flat_map(|line| &mut line.edges) {
        let (way, mark) = (&lines.edge_ways.items[edge.way as usize], vertices.get(edge.from).mark);
        if let Some(Move { id, is_told }) = mark.moved.filter(|_| !way.is_stand_in)
            && findings
                .choose(editor.end, |end| editor.needs_partner(&way.link, (mark, is_told), end))
        {
            edge.from.id = id;
            has_joins |= !vertices.inputs(edge.from).is_empty();
        }
    }
    has_joins
}
