//! `--merge`: several exchanges in a row are one, made where the last was.
//!
//! The calls of the others are *postponed*. Their messages set out with the first call of the last exchange.
//! The receiver adds their bytes to its message from the same peer, or else waits for them as that exchange ends.

use ripplecast_tile::remap::Cost;
use ripplecast_tile::{Action, Edit, End, Link, LinkKind, RegionId};
use ripplecast_trace::Op;

use super::counts::{Counter, Progress, Standing};
use super::editor::{Calls, Findings, Nodes, Place};
use super::entry::{Actions, Edge, Entry, Node, Origin, Post, Vertex};
use super::handshake::{Open, may_outgrow, shake};
use super::polls::FailedPoll;
use super::prices::Priced;
use crate::scenario::reshaping::CallChange;

/// What a rank has postponed under one clause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Postponed {
    /// The node at which the messages that it owes will set out.
    pub sets_out: Option<u32>,
    /// One edge for each peer, kind and side of the eager limit, with the bytes of all its messages.
    pub edges: Vec<Edge>,
    /// That of the exchange that is being made.
    region: RegionId,
    pub open: Open,
    poll: FailedPoll,
}

/// Marks the calls of one clause's exchanges, and follows each that is made with an empty wait.
/// `has_last` says whether the rank's last exchange begins here.
pub(super) fn mark(
    (calls, clause, place): (&Calls, usize, &Place),
    (counter, own, has_last): (&mut Counter, &mut Postponed, bool),
    (entries, actions): (&mut Vec<Entry>, &mut Actions),
    (vertices, findings): (&mut Vec<Vertex>, &mut Findings),
) {
    let CallChange::Merge { every } = calls.change else { return };
    let take = |progress: &mut Progress, entry: &Entry, action: &Action| {
        if entry.edit == Edit::Added {
            return Standing::NoCall;
        }
        let is_selected =
            action.op != Op::Compute && calls.selects(place.rank, action, place.phase(entry.phase));
        progress.take(calls, (action, entry.phase), is_selected)
    };
    let mut ahead = counter.progress;
    let begins = entries.iter().filter(|it| take(&mut ahead, it, &actions[it]) == Standing::Begins);
    let mut left = if has_last { begins.count() } else { usize::MAX };
    let mut waits = Vec::new();
    for (at, entry) in entries.iter_mut().enumerate() {
        let (action, is_making) =
            (&actions[entry], counter.progress != Progress::Outside && counter.postponed == 0);
        let standing = take(&mut counter.progress, entry, action);
        let goes_on = matches!(standing, Standing::Continues | Standing::NoCall);
        if is_making && !(goes_on && counter.progress != Progress::Outside) {
            waits.push((at, std::mem::take(&mut own.region), entry.phase));
        }
        if standing == Standing::Begins {
            left -= 1;
            counter.postponed = if left == 0 { 0 } else { (counter.postponed + 1) % every };
            entry.posts.set(Post::Postponed, own.sets_out.take_if(|_| counter.postponed == 0));
        }
        let is_open = !matches!(counter.progress, Progress::Outside | Progress::Waited);
        own.poll.take((entry, action), is_open && counter.postponed > 0, findings);
        if standing.is_selected() {
            findings.selected |= 1 << clause;
            findings.has_ends = [true; 2];
            entry.clause = clause as u8;
            entry.edit = if counter.postponed == 0 { Edit::Merged } else { Edit::Postponed };
            let post = entry.posts.get(Post::Own).map(|id| id as usize);
            if entry.edit == Edit::Merged {
                own.region = action.region;
                post.inspect(|&post| vertices[post].mark.may_outgrow = may_outgrow(action));
            } else if let Some(post) = post {
                let region = vertices[post].region;
                let sets_out = *own.sets_out.get_or_insert_with(|| {
                    vertices.push(Vertex::new(Origin::Post, place.rank, region));
                    vertices.len() as u32 - 1
                });
                vertices[post].mark.sets_out = Some(sets_out);
            }
        }
    }
    waits.extend(place.last_phase.map(|phase| (entries.len(), own.region, phase)));
    if !waits.is_empty() {
        let room = Vec::with_capacity(entries.len() + waits.len());
        let (mut old, mut copied) = (std::mem::replace(entries, room).into_iter(), 0);
        for (at, region, phase) in waits {
            entries.extend(old.by_ref().take(at - std::mem::replace(&mut copied, at)));
            entries.push(Entry { clause: clause as u8, ..actions.added(Op::Wait, region, phase) });
        }
        entries.extend(old);
    }
}

fn moves_data(edge: &Edge) -> bool {
    use LinkKind::*;
    matches!(edge.link.kind, Message | Rendezvous | Synchronous | Pull)
}

fn is_same_way(edge: &Edge, other: &Edge) -> bool {
    (edge.peer, edge.link.kind, edge.is_sent) == (other.peer, other.link.kind, other.is_sent)
}

/// Moves the edges of postponed calls to the exchanges that are made. `all` is by clause.
pub(super) fn edit(
    (place, priced): (&Place, &mut Priced),
    all: &mut [Postponed],
    (entries, actions): (&mut Vec<Entry>, &Actions),
    (nodes, findings): (&mut Nodes, &mut Findings),
) {
    entries.retain_mut(|entry| {
        if !entry.edges.is_empty() {
            entry.edges.list().retain_mut(|edge| {
                let Some(id) = nodes.source(edge).mark.sets_out else { return true };
                edge.from = Node { id, ..edge.from };
                // A call that is not made moves nothing along.
                moves_data(edge) || edge.link.kind == LinkKind::Probe
            });
        }
        let Postponed { edges: postponed, open, .. } = &mut all[usize::from(entry.clause)];
        match entry.edit {
            Edit::Postponed => {
                let mut edges = entry.edges.take();
                for edge in edges.extract_if(.., |it| !it.link.is_collective()).filter(moves_data) {
                    let sums_large = priced.prices.is_large(&edge.link);
                    let earlier = postponed.extract_if(.., |other| {
                        is_same_way(&edge, other) && other.sums_large == sums_large
                    });
                    let link =
                        Link { bytes: bytes_with(&edge, earlier), queued_bytes: 0, ..edge.link };
                    postponed.push(Edge { link, cost: Cost::ZERO, sums_large, ..edge });
                }
                // The calls' own time may be for their bytes, which must still be copied.
                (entry.edges, entry.residual) = (edges.into(), entry.residual.only_at(End::High));
            }
            Edit::Merged => {
                let (action, mut edges) = (&actions[entry], Vec::new());
                open.begin((entry, action), place.rank, nodes);
                let mut pulls = Vec::new();
                let recorded = entry.edges.take();
                for (at, &(mut edge)) in recorded.iter().enumerate() {
                    let is_same = |other: &Edge| moves_data(other) && is_same_way(&edge, other);
                    // A sender has edges for its large messages alone, so their bytes join a large one at both ends.
                    let is_large = priced.prices.is_large(&edge.link);
                    let joined =
                        postponed.extract_if(.., |it| is_same(it) && (is_large || !it.sums_large));
                    let bytes = if !edge.is_sent {
                        bytes_with(&edge, joined.chain(edges.extract_if(.., |it| is_same(it))))
                    } else if recorded[..at].iter().any(is_same) {
                        bytes_with(&edge, joined)
                    } else {
                        // The bytes move from the peer's first receive on, which may be long before its last.
                        let later = recorded[at + 1..].iter().copied().filter(is_same);
                        bytes_with(&edge, joined.chain(later))
                    };
                    edge.cost.add(priced.growth_ns(&edge.link, bytes));
                    let old_bytes = std::mem::replace(&mut edge.link.bytes, bytes);
                    let grown = (&edge, old_bytes, open.receive());
                    pulls.extend(shake(grown, (place, priced), (nodes, findings)));
                    edges.push(edge);
                }
                edges.append(&mut pulls);
                entry.edges = edges.into();
                open.end((entry, action), nodes.shard);
            }
            Edit::Added => {
                let mut edges = std::mem::take(postponed);
                for at in 0..edges.len() {
                    edges[at].cost.more_ns = priced.cost_ns(&edges[at].link);
                    let pull =
                        shake((&edges[at], 0, open.began()), (place, priced), (nodes, findings));
                    edges.extend(pull);
                }
                edges.extend(open.close(nodes.shard));
                entry.edges = edges.into();
                return !entry.edges.is_empty();
            }
            _ => {}
        }
        true
    });
}

fn bytes_with(edge: &Edge, others: impl Iterator<Item = Edge>) -> u64 {
    others.fold(edge.link.bytes, |sum, it| sum.saturating_add(it.link.bytes))
}
