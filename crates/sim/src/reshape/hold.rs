//! Finds the entries that must go into a later window, since a message that they need now sets out there.
//!
//! It also finds a deadlock: ranks that are held, but for nothing in a later window.

use ripplecast_tile::remap::Share;
use ripplecast_tile::{Action, Edit, GraphPlan, Seen};
use ripplecast_trace::Op;
use rustc_hash::FxHashMap;

use super::editor::Deadlock;
use super::entry::{Actions, ByNode, Edges, Entry, Node, Origin, Post, Posts, Vertices};
use super::lines::Lines;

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
    pub fn of(vertices: &Vertices, joins: &[Node], shards: &[Lines]) -> Self {
        let carried = |own: &Vec<super::entry::Vertex>| {
            own.iter().map(|it| it.origin == Origin::Carried).collect()
        };
        let mut is_ready = ByNode(vertices.0.iter().map(carried).collect());
        let mut done = Vec::from_iter(shards.iter().map(|own| vec![0; own.tracks.len()]));
        // For each track, how many posts and edges those entries have.
        let mut passed = Vec::from_iter(shards.iter().map(|own| vec![[0; 2]; own.tracks.len()]));
        let mut going = Vec::from_iter(joins.iter().map(|&join| Waiter::Join(join, 0)));
        for (shard, own) in shards.iter().enumerate() {
            going.extend((0..own.tracks.len()).map(|track| Waiter::Track((shard, track))));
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
                        let (lines, done) = (&shards[shard], &mut done[shard][track]);
                        let (line, [posts, edges]) =
                            (&lines.tracks[track], &mut passed[shard][track]);
                        let stop = line.entries[*done..].iter().find_map(|&entry| {
                            let way = lines.way(entry);
                            for &id in &line.posts[*posts..][..way.posts()] {
                                fill(Node { shard: shard as u32, id }, &mut is_ready);
                            }
                            let mut own = line.edges[*edges..][..way.edges as usize].iter();
                            let lacking =
                                own.find(|it| lines.is_stand_in(it) || !is_ready[it.from]);
                            if lacking.is_none() {
                                (*done, *posts) = (*done + 1, *posts + way.posts());
                                *edges += way.edges as usize;
                            }
                            lacking
                        });
                        stop.filter(|edge| !lines.is_stand_in(edge)).map(|edge| edge.from)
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
        shards: &[Lines],
    ) -> Option<Deadlock> {
        let places = plan.rank_places();
        let held = |rank: usize| {
            let (shard, track) = places.get(rank).map(|it| (it.0.index(), it.1 as usize))?;
            let (lines, done, mut entries) = (&shards[shard], self.done[shard][track], Vec::new());
            lines.tracks[track].entries.get(done)?;
            lines.unpack(track, &mut entries);
            let entry = entries.swap_remove(done);
            Some((lines.actions[&entry], entry))
        };
        let awaited = |entry: &Entry| {
            let first = entry.edges.iter().map(|it| it.from).find(|&it| !self.is_ready[it]);
            let input =
                |&node: &Node| vertices.inputs(node).iter().copied().find(|&it| !self.is_ready[it]);
            // One that lacks only a reply waits for a later window.
            let post = std::iter::successors(first, input).last();
            post.map_or(usize::MAX, |post| vertices.get(post).rank.index())
        };
        let mut reached_from = vec![usize::MAX; places.len()];
        for first in 0..places.len() {
            let (mut rank, mut path) = (first, Vec::new());
            while reached_from.get(rank) == Some(&usize::MAX)
                && let Some((action, entry)) = held(rank)
            {
                reached_from[rank] = first;
                path.push((
                    ripplecast_trace::RankId(rank as u32),
                    action.op,
                    action.region,
                    entry.phase,
                ));
                rank = awaited(&entry);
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
    (entries, actions): (&mut Vec<Entry>, &mut Actions),
    done: usize,
    seen: &[Seen],
    unready: impl FnMut(u32),
) -> (Vec<Entry>, Vec<Seen>) {
    let first_phase = entries.first().map(|entry| entry.phase);
    let mut held = entries.split_off(done);
    let Some(first) = held.first_mut() else { return Default::default() };
    let whole = actions[first];
    if first.edit == Edit::Added {
        if let moved @ Some(_) = first.posts.get(Post::Move) {
            let start = actions.added(Op::Compute, whole.region, first.phase);
            entries.push_mut(start).posts.set(Post::Move, moved);
            first.posts.set(Post::Move, None);
        }
        // Only its own edges start at the others.
        first.posts.ids().for_each(unready);
    } else if !whole.resumes {
        let action = actions.0.number(&Action { events: 0, ..whole });
        entries.push(Entry { action, residual: Share::NONE, edges: Edges::default(), ..*first });
        first.action = actions.0.number(&Action { resumes: true, ..whole });
        (first.gap, first.posts) = (Share::NONE, Posts::NONE);
    }
    let begun = entries.iter().filter(|it| it.phase == first.phase && it.edit != Edit::Added);
    let begun =
        begun.map(|it| Seen { region: actions[it].region, compute: actions[it].op == Op::Compute });
    let before = seen.iter().copied().filter(|_| first_phase == Some(first.phase));
    let mut seen = Vec::from_iter(before.chain(begun));
    seen.sort_unstable();
    seen.dedup();
    (held, seen)
}
