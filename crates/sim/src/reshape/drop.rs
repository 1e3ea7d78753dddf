//! `--drop`: the selected collectives are not made.

use std::collections::BTreeMap;

use ripplecast_tile::remap::Share;
use ripplecast_tile::{Edit, End, Link, LinkKind, Tile};
use ripplecast_trace::Op;
use serde::{Deserialize, Serialize};

use super::counts::{Counter, Sums};
use super::editor::{Deadlock, Editor, Findings, Nodes, Place};
use super::entry::{Actions, Dropped, Edge, Entry, Post, Vertex};
use crate::scenario::reshaping::CallChange;

/// Gives each collective the step that it has on its first member. Ranks may end their steps at different calls.
///
/// By communicator: the number of the first collective in each phase that has any, and that phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SharedSteps(BTreeMap<u32, Vec<(u64, u32)>>);

impl SharedSteps {
    /// Takes each window's base and sums.
    pub fn of<'a>(clause: usize, windows: impl Iterator<Item = (u32, &'a Sums)> + Clone) -> Self {
        // By communicator, its first member and that one's count.
        let (mut firsts, mut all) = (BTreeMap::<u32, (u32, u64)>::new(), Self::default());
        for (member, comm, ..) in windows.clone().flat_map(|it| it.1.calls(clause)) {
            let (first, _) = firsts.entry(comm).or_insert((member, 0));
            *first = member.min(*first);
        }
        for (base, sums) in windows {
            for (member, comm, phase, count) in sums.calls(clause) {
                let Some((_, number)) = firsts.get_mut(&comm).filter(|it| it.0 == member) else {
                    continue;
                };
                let (starts, phase) =
                    (all.0.entry(comm).or_default(), base.wrapping_add_signed(phase));
                if starts.last().is_none_or(|last| last.1 != phase) {
                    starts.push((*number, phase));
                }
                *number += u64::from(count);
            }
        }
        all
    }

    /// The phase of a communicator's collective, and how many that has had with it.
    fn place(&self, comm: u32, number: u64) -> Option<(u32, u64)> {
        let starts = self.0.get(&comm)?;
        let (first, phase) = starts[starts.partition_point(|it| it.0 <= number) - 1];
        Some((phase, number - first + 1))
    }
}

/// What a rank has dropped, and has yet to end.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Dropping {
    /// Whether its divided call is dropped.
    has_call: bool,
    /// The numbers of the transfers of its dropped requests, ascending. The next window's first is 0.
    requests: Vec<i64>,
}

impl Dropping {
    /// Drops the waits that complete only dropped requests.
    fn drop_waits(
        &mut self,
        (entries, actions, tile): (&mut [Entry], &Actions, &Tile),
        vertices: &mut [Vertex],
    ) {
        let mut next = 0;
        for entry in entries {
            let action = &actions[entry];
            if entry.edit == Edit::Dropped
                && matches!(action.op, Op::Icollective(_))
                && action.detached == 0
            {
                self.requests.extend(next..next + i64::from(action.opens));
            }
            next += i64::from(action.opens);
            let completed = tile.completed_by(action);
            let mut dropped = 0;
            for own in completed {
                let Ok(at) = self.requests.binary_search(&(next - 1 - i64::from(own.back))) else {
                    continue;
                };
                dropped += 1;
                if action.has_residual() {
                    self.requests.remove(at);
                }
            }
            if dropped > 0 && dropped == completed.len() {
                drop_call(entry, false, vertices);
            }
        }
        self.requests.iter_mut().for_each(|number| *number -= next);
    }
}

fn drop_call(entry: &mut Entry, did_not_block: bool, vertices: &mut [Vertex]) {
    (entry.edit, entry.residual) = (Edit::Dropped, Share::NONE);
    if let Some(post) = entry.posts.get(Post::Own) {
        let mark = &mut vertices[post as usize].mark;
        (mark.dropped, mark.did_not_block) = (Dropped::Wholly, did_not_block);
    }
}

/// Marks the calls that are dropped, and their posts. `tile` is the recorded one.
pub(super) fn mark(
    (editor, place): (&Editor, &Place),
    (counters, dropping): (&mut [Counter], &mut Dropping),
    (entries, actions, tile): (&mut [Entry], &Actions, &Tile),
    (vertices, findings): (&mut [Vertex], &mut Findings),
) {
    let was_dropping = dropping.has_call;
    for (at, (calls, counter)) in editor.calls.iter().zip(counters).enumerate() {
        let CallChange::Drop { keep } = calls.change else { continue };
        for entry in entries.iter_mut() {
            let (action, phase) = (&actions[entry], entry.phase);
            counter.enter(phase);
            if !calls.selects_in_any_step(place.rank, action) {
                continue;
            }
            let is_dropped = if action.resumes && calls.counts() {
                was_dropping
            } else {
                let shared = calls
                    .shared_steps
                    .as_ref()
                    .and_then(|it| it.place(action.comm, counter.number(action.comm, 1)));
                if !calls.selects(place.rank, action, shared.map_or(place.phase(phase), |it| it.0))
                {
                    continue;
                }
                findings.selected |= 1 << at;
                keep.is_none_or(|keep| match shared {
                    Some((_, count)) => count % u64::from(keep) != 0,
                    None => !counter.turn((action.comm, phase), 1, keep),
                })
            };
            if is_dropped {
                drop_call(entry, matches!(action.op, Op::Icollective(_)), vertices);
            }
        }
        // Without a count, the closing piece tells for itself.
        if let Some(last) = entries.last().filter(|_| calls.counts()) {
            dropping.has_call = last.edit == Edit::Dropped && actions[last].events == 0;
        }
    }
    if editor.drops() {
        dropping.drop_waits((entries, actions, tile), vertices);
    }
}

/// Takes out the edges into dropped calls, and those from them. One that needed only some call of that rank
/// stays, but for the low `end`, and will need its [next](super::progress).
pub(super) fn edit(
    (place, end): (&Place, Option<End>),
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
        let mut stays = |edge: &Edge| {
            let mark = nodes.source(edge).mark;
            match edge.link.kind {
                LinkKind::Progress | LinkKind::Buffers => {
                    mark.dropped == Dropped::No || findings.choose(end, |end| end != Some(End::Low))
                }
                LinkKind::Relay(group) => {
                    let link = Link { kind: LinkKind::Collective(group), ..edge.link };
                    !(of_requests.contains(&link)
                        || mark.dropped == Dropped::Wholly && mark.did_not_block)
                }
                _ => mark.dropped != Dropped::Wholly && !of_requests.contains(&edge.link),
            }
        };
        entry.edges.list().retain(|edge| !is_dropped && stays(edge));
        if entry.edges.is_empty() && !of_requests.is_empty() {
            entry.residual = Share::NONE;
        }
    }
}
