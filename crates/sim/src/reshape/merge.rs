//! `--merge`: several exchanges in a row are one, made where the last was.
//!
//! The calls of the others are *postponed*. Their messages set out with the first call of the last exchange.
//! The receiver adds their bytes to its message from the same peer, or else waits for them as that exchange ends.

use ripplecast_tile::remap::{Cost, Length};
use ripplecast_tile::{Edit, End, LinkKind, RegionId};
use ripplecast_trace::Op;

use super::counts::{Counter, Progress, Standing};
use super::editor::{Calls, Editor, Findings, Nodes, Place};
use super::entry::{Edge, Entry, Node, Origin, Vertex};
use super::prices::Priced;
use crate::scenario::reshaping::CallChange;

/// What a rank has postponed under one clause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Postponed {
    /// The node at which the messages that it owes will set out.
    pub sets_out: Option<u32>,
    /// One edge for each peer and kind, with the bytes of all its messages.
    pub edges: Vec<Edge>,
    /// That of the exchange that is being made.
    region: RegionId,
}

/// Marks the calls of one clause's exchanges, and follows each that is made with an empty wait.
/// `has_last` says whether the rank's last exchange begins here.
pub(super) fn mark(
    (calls, clause, place): (&Calls, usize, &Place),
    (counter, own, has_last): (&mut Counter, &mut Postponed, bool),
    entries: &mut Vec<Entry>,
    (vertices, findings): (&mut Vec<Vertex>, &mut Findings),
) {
    let CallChange::Merge { every } = calls.change else { return };
    let take = |progress: &mut Progress, entry: &Entry| {
        if entry.edit == Edit::Added {
            return Standing::NoCall;
        }
        let is_selected = calls.selects(place.rank, &entry.action, place.phase(entry.phase));
        progress.take(calls, (&entry.action, entry.phase), is_selected)
    };
    let mut ahead = counter.progress;
    let begins = entries.iter().filter(|it| has_last && take(&mut ahead, it) == Standing::Begins);
    let mut left = if has_last { begins.count() } else { usize::MAX };
    let wait =
        |region, phase| Entry { clause: clause as u8, ..Entry::added(Op::Wait, region, phase) };
    for mut entry in std::mem::replace(entries, Vec::with_capacity(entries.len() + 8)) {
        let is_making = counter.progress != Progress::Outside && counter.postponed == 0;
        let standing = take(&mut counter.progress, &entry);
        let goes_on = matches!(standing, Standing::Continues | Standing::NoCall);
        if is_making && !(goes_on && counter.progress != Progress::Outside) {
            entries.push(wait(std::mem::take(&mut own.region), entry.phase));
        }
        if standing == Standing::Begins {
            left -= 1;
            counter.postponed = if left == 0 { 0 } else { (counter.postponed + 1) % every };
            entry.posts[1] = own.sets_out.take_if(|_| counter.postponed == 0);
        }
        if standing.is_selected() {
            findings.selected |= 1 << clause;
            findings.has_ends = [true; 2];
            entry.clause = clause as u8;
            entry.edit = if counter.postponed == 0 { Edit::Merged } else { Edit::Postponed };
            if entry.edit == Edit::Merged {
                own.region = entry.action.region;
            } else if let Some(post) = entry.posts[0] {
                let region = vertices[post as usize].region;
                let sets_out = *own.sets_out.get_or_insert_with(|| {
                    vertices.push(Vertex::new(Origin::Post, place.rank, region));
                    vertices.len() as u32 - 1
                });
                vertices[post as usize].mark.sets_out = Some(sets_out);
            }
        }
        entries.push(entry);
    }
    entries.extend(place.last_phase.map(|phase| wait(own.region, phase)));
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
    (editor, priced): (&Editor, &mut Priced),
    all: &mut [Postponed],
    entries: &mut Vec<Entry>,
    nodes: &Nodes,
) {
    entries.retain_mut(|entry| {
        entry.edges.retain_mut(|edge| {
            let Some(id) = nodes.source(edge).mark.sets_out else { return true };
            edge.from = Node { id, ..edge.from };
            // A call that is not made moves nothing along.
            moves_data(edge) || edge.link.kind == LinkKind::Probe
        });
        let postponed = &mut all[usize::from(entry.clause)].edges;
        match entry.edit {
            Edit::Postponed => {
                for edge in
                    entry.edges.extract_if(.., |it| !it.link.is_collective()).filter(moves_data)
                {
                    let earlier = postponed.extract_if(.., |other| is_same_way(&edge, other));
                    let bytes =
                        earlier.fold(edge.link.bytes, |sum, it| sum.saturating_add(it.link.bytes));
                    let link = ripplecast_tile::Link { bytes, queued_bytes: 0, ..edge.link };
                    postponed.push(Edge { link, cost: Cost::ZERO, ..edge });
                }
                // The calls' own time may be for their bytes, which must still be copied.
                if editor.end != Some(End::High) {
                    entry.residual = Length::ZERO;
                }
            }
            Edit::Merged => {
                for mut edge in std::mem::take(&mut entry.edges) {
                    let is_same = |other: &mut Edge| moves_data(other) && is_same_way(&edge, other);
                    let others = postponed
                        .extract_if(.., is_same)
                        .chain(entry.edges.extract_if(.., is_same));
                    let bytes =
                        others.fold(edge.link.bytes, |sum, it| sum.saturating_add(it.link.bytes));
                    edge.cost.more_ns += priced.growth_ns(&edge.link, bytes);
                    edge.link.bytes = bytes;
                    entry.edges.push(edge);
                }
            }
            Edit::Added => {
                entry.edges = std::mem::take(postponed);
                entry.edges.iter_mut().for_each(|it| it.cost.more_ns = priced.cost_ns(&it.link));
                return !entry.edges.is_empty();
            }
            _ => {}
        }
        true
    });
}
