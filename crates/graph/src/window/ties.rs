//! Keeps edges of no length from closing a cycle.
//!
//! Under a coarse timer a call often ends in the tick in which its cause starts. Such a *tie* is a
//! real dependency, and is kept. Only where ties form a cycle, which no run can have had, are the
//! least firm of them dropped. All of a cycle lies in one instant, and so in one window,
//! unless it runs through a collective that ends the window. Such ties are ruled out beforehand.

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};
use rayon::prelude::*;
use ripplecast_tile::Action;
use rustc_hash::FxHashMap;

use super::draft::{Draft, Drafter};
use super::emit::{Layout, Slot};
use super::wait::{Source, Wait};
use super::{Carry, Matched};
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;

/// How sure it is that a call waited for an edge's cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Firmness {
    /// A suspect.
    Guessed,
    /// It rests on the eager limit.
    Likely,
    /// A collective that MPI may let a member leave early.
    Usual,
    /// A cycle of these is refused before any edge is made.
    Certain,
}

/// The call at `index` ends at the instant that `cause` holds, and so does `next`, its successor.
#[derive(Clone, Copy, Debug)]
pub(super) struct Tie {
    pub rank: u32,
    pub index: usize,
    pub next: Slot,
    pub cause: Slot,
    pub firmness: Firmness,
}

/// By rank and call, the firmest ties that it must do without.
#[derive(Default)]
pub(super) struct Bans(FxHashMap<(u32, usize), Firmness>);

impl Bans {
    #[inline]
    pub fn of(&self, rank: u32, index: usize) -> Option<Firmness> {
        if self.0.is_empty() { None } else { self.0.get(&(rank, index)).copied() }
    }
}

impl Wait<'_> {
    /// Whether `source`, in the instant that the call ends, follows a collective which the call's
    /// own rank has yet to enter.
    #[cold]
    pub(super) fn is_beyond_a_collective(&self, source: Source) -> bool {
        let Matched { tracks, collectives, .. } = *self.window;
        let (peer, call) = match source {
            Source::Call(rank, call) => (rank, call as u32),
            Source::Half(rank, half) if half >= tracks[rank as usize].carried as usize => {
                (rank, tracks[rank as usize].halves[half].call)
            }
            _ => return false,
        };
        let halves = &self.track.halves[self.track.carried as usize..];
        let next = halves[halves.partition_point(|half| half.call as usize <= self.index)..].iter();
        next.take_while(|half| half.start_ns == self.call.end_ns).any(|half| {
            let (Role::Collective(kind), Some(number)) = (half.role, half.partner()) else {
                return false;
            };
            let instance = &collectives.all[number];
            let holds = synchronises(kind)
                && instance.is_whole()
                && instance.last.start_ns == self.call.end_ns;
            let Some(theirs) = holds.then(|| collectives.member(instance, peer)).flatten() else {
                return false;
            };
            let theirs = theirs.half(tracks);
            theirs.peer != SPARSE
                && (1..=call).contains(&theirs.closed_by)
                && tracks[peer as usize].calls[theirs.closed_by as usize - 1].end_ns
                    == self.call.end_ns
        })
    }
}

/// Drafts shards again until their ties have no cycle.
pub(super) fn break_cycles(window: &Matched, layout: &Layout, carry: &Carry, drafts: &mut [Draft]) {
    let mut bans = Bans::default();
    loop {
        let weakest = weakest_on_cycles(window, layout, drafts);
        if weakest.is_empty() {
            return count_chains(window, layout, drafts);
        }
        let mut is_stale = vec![false; drafts.len()];
        for (shard, tie) in weakest {
            is_stale[shard] = true;
            let banned = bans.0.entry((tie.rank, tie.index)).or_insert(tie.firmness);
            *banned = tie.firmness.max(*banned);
        }
        let shards = drafts.par_iter_mut().zip(&window.recipe.plan.shards).zip(is_stale);
        shards.filter(|&(_, is_stale)| is_stale).for_each(|((draft, shard), _)| {
            *draft = Drafter::draft_again(window, layout, &bans, (shard, carry));
        });
    }
}

/// Tells each send that leaves its node how many ties lead up to it. Sends of one instant take a NIC
/// in that order, which follows their dependencies and is the same wherever windows end.
fn count_chains(window: &Matched, layout: &Layout, drafts: &mut [Draft]) {
    let mut causes = FxHashMap::<Slot, Vec<(Slot, u32)>>::default();
    for tie in drafts.iter().flat_map(|draft| &draft.ties) {
        let is_edge = tie.cause != layout.call(tie.rank, tie.index);
        causes.entry(tie.next).or_default().push((tie.cause, is_edge.into()));
    }
    let mut lengths = FxHashMap::<Slot, u32>::default();
    for draft in drafts {
        for &Tie { rank, index, next, .. } in &draft.ties {
            let entry = layout.entry(next);
            let action = draft.actions.items[draft.tile.action[entry] as usize];
            let mut open = Vec::from_iter(action.takes_nic().then_some(next));
            while let Some(&slot) = open.last() {
                let mut own = causes.get(&slot).cloned().unwrap_or_default();
                own.extend(layout.inputs(window, slot).into_iter().map(|input| (input, 0)));
                let known = open.len();
                open.extend(own.iter().map(|it| it.0).filter(|it| !lengths.contains_key(it)));
                if open.len() == known {
                    let longest = own.iter().map(|(cause, more)| lengths[cause] + more).max();
                    lengths.insert(slot, longest.unwrap_or(0));
                    open.pop();
                }
            }
            if action.takes_nic() {
                let kind = window.tracks[rank as usize].kind(index + 1);
                let action = Action { ties: lengths[&next], ..action };
                draft.tile.action[entry] = draft.actions.number(action, kind);
            }
        }
    }
}

/// The least firm ties of each knot of cycles, with their shards.
fn weakest_on_cycles(window: &Matched, layout: &Layout, drafts: &[Draft]) -> Vec<(usize, Tie)> {
    let ties =
        || drafts.iter().enumerate().flat_map(|(id, d)| d.ties.iter().map(move |&tie| (id, tie)));
    let doubtful = || ties().filter(|(_, tie)| tie.firmness < Firmness::Certain);
    if doubtful().next().is_none() {
        return Vec::new();
    }
    let (mut graph, mut nodes) =
        (DiGraph::<(), ()>::new(), FxHashMap::<Slot, NodeIndex>::default());
    let mut edges: Vec<_> = ties().map(|(_, tie)| (tie.next, tie.cause)).collect();
    while let Some((later, earlier)) = edges.pop() {
        let [from, to] = [later, earlier].map(|slot| {
            *nodes.entry(slot).or_insert_with(|| {
                edges.extend(layout.inputs(window, slot).into_iter().map(|input| (slot, input)));
                graph.add_node(())
            })
        });
        graph.add_edge(from, to, ());
    }
    let mut knots = vec![0; nodes.len()];
    for (knot, members) in kosaraju_scc(&graph).into_iter().enumerate() {
        members.into_iter().for_each(|node| knots[node.index()] = knot);
    }
    let knot = |slot: Slot| knots[nodes[&slot].index()];
    let mut cyclic: Vec<_> =
        doubtful().filter(|(_, tie)| knot(tie.next) == knot(tie.cause)).collect();
    let mut least = vec![Firmness::Certain; nodes.len()];
    for (_, tie) in &cyclic {
        least[knot(tie.next)] = least[knot(tie.next)].min(tie.firmness);
    }
    cyclic.retain(|(_, tie)| tie.firmness == least[knot(tie.next)]);
    cyclic
}
