//! Finds the entries that must go into a later window, since a message that they need now sets out there.
//!
//! It also finds a deadlock: ranks that are held, but for nothing in a later window.

use std::sync::Arc;

use ripplecast_tile::remap::Length;
use ripplecast_tile::{Action, Edit, GraphPlan, Seen};
use ripplecast_trace::Op;
use rustc_hash::FxHashMap;

use super::editor::Deadlock;
use super::entry::{ByNode, Entry, Node, Origin, Vertices};

/// A shard, and a track in it.
type TrackAt = (usize, usize);

#[derive(Clone, Copy)]
enum Waiter {
    Track(TrackAt),
    /// With how many of its inputs are ready.
    Join(Node, usize),
}

/// How far a window's tracks get.
pub(super) struct Reach {
    pub is_ready: ByNode<bool>,
    /// By shard and track, how many entries end.
    pub done: Vec<Vec<usize>>,
}

impl Reach {
    /// `tracks` are by shard.
    pub fn of(vertices: &Vertices, joins: &[Node], tracks: &[Vec<Vec<Entry>>]) -> Self {
        let carried = |own: &Vec<super::entry::Vertex>| {
            own.iter().map(|it| it.origin == Origin::Carried).collect()
        };
        let mut is_ready = ByNode(vertices.0.iter().map(carried).collect());
        let mut done = Vec::from_iter(tracks.iter().map(|own| vec![0; own.len()]));
        let mut going = Vec::from_iter(joins.iter().map(|&join| Waiter::Join(join, 0)));
        for (shard, own) in tracks.iter().enumerate() {
            going.extend((0..own.len()).map(|track| Waiter::Track((shard, track))));
        }
        let (mut waiting, mut next) = (FxHashMap::<Node, Vec<Waiter>>::default(), Vec::new());
        let mut is_awaited = vertices.table(false);
        while !going.is_empty() {
            for mut waiter in going.drain(..) {
                let mut fill = |node: Node, is_ready: &mut ByNode<bool>| {
                    if !std::mem::replace(&mut is_ready[node], true) && is_awaited[node] {
                        next.extend(waiting.remove(&node).unwrap_or_default());
                    }
                };
                let lacking = match &mut waiter {
                    Waiter::Join(join, count) => {
                        let inputs = vertices.inputs(*join);
                        *count += inputs[*count..].iter().take_while(|&&it| is_ready[it]).count();
                        inputs.get(*count).copied().or_else(|| {
                            fill(*join, &mut is_ready);
                            None
                        })
                    }
                    &mut Waiter::Track((shard, track)) => {
                        let done = &mut done[shard][track];
                        tracks[shard][track][*done..].iter().find_map(|entry| {
                            for &id in entry.posts.iter().flatten() {
                                fill(Node { shard: shard as u32, id }, &mut is_ready);
                            }
                            let lacking =
                                entry.edges.iter().map(|it| it.from).find(|&it| !is_ready[it]);
                            *done += usize::from(lacking.is_none());
                            lacking
                        })
                    }
                };
                if let Some(node) = lacking {
                    is_awaited[node] = true;
                    waiting.entry(node).or_default().push(waiter);
                }
            }
            std::mem::swap(&mut going, &mut next);
        }
        Self { is_ready, done }
    }

    /// Follows each held rank to the one that it waits for.
    pub fn deadlock(
        &self,
        plan: &GraphPlan,
        vertices: &Vertices,
        tracks: &[Vec<Vec<Entry>>],
    ) -> Option<Deadlock> {
        let places = plan.rank_places();
        let held = |rank: usize| {
            let (shard, track) = places.get(rank).map(|it| (it.0.index(), it.1 as usize))?;
            tracks[shard][track].get(self.done[shard][track])
        };
        let awaited = |entry: &Entry| {
            let first = entry.edges.iter().map(|it| it.from).find(|&it| !self.is_ready[it]);
            let input =
                |&node: &Node| vertices.inputs(node).iter().copied().find(|&it| !self.is_ready[it]);
            let post = std::iter::successors(first, input).last().expect("it lacks something");
            vertices.get(post).rank.index()
        };
        let mut reached_from = vec![usize::MAX; places.len()];
        for first in 0..places.len() {
            let (mut rank, mut path) = (first, Vec::new());
            while let Some(entry) = held(rank).filter(|_| reached_from[rank] == usize::MAX) {
                reached_from[rank] = first;
                path.push((
                    ripplecast_trace::RankId(rank as u32),
                    entry.action.op,
                    entry.action.region,
                    entry.phase,
                ));
                rank = awaited(entry);
            }
            if let Some(at) = path.iter().position(|own| own.0.index() == rank) {
                return Some(Deadlock::Cycle(path.split_off(at)));
            }
        }
        None
    }
}

/// Takes the entries from `done` on off a track. The first is divided if others may wait for its start.
/// `seen` is what the rank began before the track, and becomes what it began before those.
pub(super) fn take_held(
    entries: &mut Vec<Entry>,
    done: usize,
    seen: &[Seen],
    mut unready: impl FnMut(u32),
) -> (Vec<Entry>, Vec<Seen>) {
    let first_phase = entries.first().map(|entry| entry.phase);
    let mut held = entries.split_off(done);
    let Some(first) = held.first_mut() else { return Default::default() };
    if first.edit == Edit::Added {
        // Only its own edges start there.
        first.posts.iter().flatten().for_each(|&id| unready(id));
    } else if !first.action.resumes {
        let action = Arc::new(Action { events: 0, ..*first.action });
        entries.push(Entry { action, residual: Length::ZERO, edges: Vec::new(), ..*first });
        first.action = Arc::new(Action { resumes: true, ..*first.action });
        (first.gap, first.posts) = (Length::ZERO, [None; 2]);
    }
    let begun = entries.iter().filter(|it| it.phase == first.phase && it.edit != Edit::Added);
    let begun =
        begun.map(|it| Seen { region: it.action.region, compute: it.action.op == Op::Compute });
    let before = seen.iter().copied().filter(|_| first_phase == Some(first.phase));
    let mut seen = Vec::from_iter(before.chain(begun));
    seen.sort_unstable();
    seen.dedup();
    (held, seen)
}
