//! `--drop`: the selected collectives are not made.

use ripplecast_tile::remap::Share;
use ripplecast_tile::{Edit, LinkKind};
use ripplecast_trace::Op;

use super::counts::Counter;
use super::editor::{Deadlock, Editor, Findings, Nodes, Place};
use super::entry::{Actions, Dropped, Entry, Post, Vertex};
use crate::scenario::reshaping::CallChange;

/// Marks the calls that are dropped, and their posts. `is_dropping` says whether the rank's divided call is.
pub(super) fn mark(
    (editor, place): (&Editor, &Place),
    (counters, is_dropping): (&mut [Counter], &mut bool),
    (entries, actions): (&mut [Entry], &Actions),
    (vertices, findings): (&mut [Vertex], &mut Findings),
) {
    let was_dropping = *is_dropping;
    for (at, (calls, counter)) in editor.calls.iter().zip(counters).enumerate() {
        let CallChange::Drop { keep } = calls.change else { continue };
        for entry in entries.iter_mut() {
            let (action, phase) = (&actions[entry], entry.phase);
            counter.enter(phase);
            if !calls.selects(place.rank, action, place.phase(phase)) {
                continue;
            }
            findings.selected |= 1 << at;
            let is_dropped = match keep {
                None => true,
                Some(_) if action.resumes => was_dropping,
                Some(keep) => !counter.turn((action.comm, phase), 1, keep),
            };
            if is_dropped {
                (entry.edit, entry.residual) = (Edit::Dropped, Share::NONE);
                if let Some(post) = entry.posts.get(Post::Own) {
                    let mark = &mut vertices[post as usize].mark;
                    mark.dropped = Dropped::Wholly;
                    mark.did_not_block = matches!(action.op, Op::Icollective(_));
                }
            }
        }
        // Without a count, the closing piece tells for itself.
        if let Some(last) = entries.last().filter(|_| keep.is_some()) {
            *is_dropping = last.edit == Edit::Dropped && actions[last].events == 0;
        }
    }
}

/// Takes out the edges into dropped calls, and those from them.
pub(super) fn edit(
    place: &Place,
    (entries, actions): (&mut [Entry], &Actions),
    nodes: &Nodes,
    findings: &mut Findings,
) {
    for entry in entries.iter_mut().filter(|entry| !entry.edges.is_empty()) {
        let (op, is_dropped) = (actions[entry].op, entry.edit == Edit::Dropped);
        let mut of_requests = Vec::new();
        for edge in entry.edges.iter().filter(|it| matches!(it.link.kind, LinkKind::Collective(_)))
        {
            let mark = nodes.source(edge).mark;
            let is_torn = match op {
                Op::Collective(_) if is_dropped => mark.dropped != Dropped::Wholly,
                Op::Collective(_) => mark.dropped != Dropped::No,
                _ => mark.dropped == Dropped::Partly && mark.did_not_block,
            };
            if is_torn {
                let (rank, phase) = (place.rank, entry.phase);
                findings.deadlock.get_or_insert(Deadlock::PartlyDropped { rank, op, phase });
            }
            of_requests.extend(
                (mark.did_not_block && mark.dropped == Dropped::Wholly).then_some(edge.link),
            );
        }
        // A request that is dropped needs nobody to move it either.
        entry.edges.list().retain(|edge| {
            !is_dropped
                && nodes.source(edge).mark.dropped != Dropped::Wholly
                && !of_requests.contains(&edge.link)
        });
        if entry.edges.is_empty() && !of_requests.is_empty() {
            entry.residual = Share::NONE;
        }
    }
}
