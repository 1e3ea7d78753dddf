//! Edits one window: reads its tiles into entries, changes those, and hands on what is still open.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::remap::{Relink, Remap, Table};
use ripplecast_tile::{Edit, End, GraphPlan, Phase, Seen, TileError};
use serde::{Deserialize, Serialize};

use super::counts::Runs;
use super::editor::{Editor, Findings, Nodes, Place};
use super::entry::{Actions, ByNode, Dropped, Entry, Mark, Move, Node, Post, Vertex, Vertices};
use super::handshake::{self, Reply};
use super::hold::{Reach, take_held};
use super::lines::Lines;
use super::links::Links;
use super::prices::Priced;
use super::read::{Recorded, find_peers, mark_joins, prune_joins, slot_nodes};
use super::state::{Keeper, ShardState, State, TrackState};
use super::write::{self, Edited};
use super::{drop, merge, progress};
use crate::SimError;

/// All that the editing of a window depends on, but for its tiles and the state before.
pub(super) struct Setting<'a> {
    pub plan: &'a GraphPlan,
    pub editor: &'a Editor,
    pub window: u32,
    /// The phase from which the tiles' are counted, and how much later that of the next window is.
    pub base: u32,
    pub next_base_by: i32,
    /// By clause, the window in which each rank's last exchange begins.
    pub last_windows: &'a [Runs<Option<u32>>],
}

/// A changed window, as its plan describes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outcome {
    pub cut: bool,
    /// Counted from its base.
    pub phases: Vec<[i32; 2]>,
    pub events: u64,
    pub carried: u64,
    pub has_joins: bool,
}

#[derive(Debug)]
pub(super) struct Step {
    pub after: Arc<State>,
    pub outcome: Outcome,
    pub findings: Findings,
    pub tiles: Tiles,
}

/// What makes each shard's tile.
#[derive(Debug)]
pub(super) enum Tiles {
    /// They were not wanted, or the job would deadlock.
    None,
    Remaps(Vec<Remap>),
    Relinks(Vec<Relink>),
}

impl Step {
    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.after.bytes()
            + match &self.tiles {
                Tiles::None => 0,
                Tiles::Remaps(all) => all.iter().map(Remap::bytes).sum(),
                Tiles::Relinks(all) => all.iter().map(Relink::bytes).sum(),
            }
    }
}

/// The vertices that a shard adds, and the moves of its posts.
type Added = (Vec<Vertex>, Vec<(u32, Move)>);

/// One shard while its window is being edited.
struct Shard<'a> {
    recorded: &'a Recorded,
    /// The node in each of its slots.
    nodes: &'a [Node],
    before: &'a ShardState,
    /// It becomes the state after.
    state: ShardState,
    findings: Findings,
}

impl Shard<'_> {
    /// What the recorded tile hands on.
    fn carry(&self) -> impl Iterator<Item = Node> {
        self.recorded.tile.carry.iter().map(|&slot| self.nodes[slot as usize])
    }

    /// What a rank began before its first entry.
    fn seen(&self, track: usize) -> &[Seen] {
        let (tile, state) = (&self.recorded.tile, &self.before.tracks[track]);
        if state.held.is_empty() {
            &tile.seen[tile.tracks[track].seen as usize]
        } else {
            &state.seen
        }
    }

    /// Tells the posts of collectives their communicators.
    fn mark_comms(&self, links: &Links, vertices: &mut [Vertex]) {
        let tile = &self.recorded.tile;
        let comms = Vec::from_iter(
            tile.actions.iter().map(|it| it.comm * u32::from(links.must_know(it.comm))),
        );
        if comms.iter().any(|&comm| comm != 0) {
            let posting = tile.action.iter().filter(|&&at| tile.actions[at as usize].posts);
            let posts = &mut vertices[self.before.vertices.len() + tile.carried as usize..];
            posts
                .iter_mut()
                .zip(posting)
                .for_each(|(post, &at)| post.mark.comm = comms[at as usize]);
        }
    }
}

impl Setting<'_> {
    fn is_last(&self) -> bool {
        self.window as usize + 1 == self.plan.windows.len()
    }

    fn place(&self, shard: usize, track: usize, state: &TrackState) -> Place {
        let rank = self.plan.shards[shard].ranks[track];
        Place { rank, base: self.base, last_phase: self.is_last().then_some(state.phase) }
    }

    /// Reads a shard's entries, and decides what becomes of each call. `has_last` is by clause and rank.
    fn mark(
        &self,
        (at, has_last): (usize, &[Vec<bool>]),
        shard: &mut Shard,
        vertices: &mut Vec<Vertex>,
    ) -> Lines {
        let (editor, Shard { recorded, nodes, before, state, findings }) = (self.editor, shard);
        let first: usize = self.plan.shards[..at].iter().map(|it| it.ranks.len()).sum();
        let mut lines = Lines::new(recorded.actions(before), state.tracks.len());
        recorded.each_track((nodes, self.base), before, |track, entries| {
            let (state, actions) = (&mut state.tracks[track], &mut lines.actions);
            state.phase = entries.last().map_or(state.phase, |last| last.phase);
            let place = &self.place(at, track, state);
            let own = (&mut state.counters[..], &mut state.dropping);
            drop::mark(
                (editor, place),
                own,
                (entries, actions, &recorded.tile),
                (vertices, findings),
            );
            for (clause, calls) in editor.calls.iter().enumerate() {
                let own = (
                    &mut state.counters[clause],
                    &mut state.postponed[clause],
                    has_last[clause][first + track],
                );
                merge::mark(
                    (calls, clause, place),
                    own,
                    (entries, actions, &recorded.tile),
                    (vertices, findings),
                );
            }
            lines.pack(track, entries);
        });
        lines
    }

    /// Changes a shard's edges, and reads its entries unless they have been `marked`. Gives what it adds to the window.
    fn edit(
        &self,
        (at, known): (usize, &Vertices),
        shard: &mut Shard,
        marked: Option<Lines>,
    ) -> (Lines, (Added, Vec<Reply>)) {
        let (editor, Shard { recorded, nodes: slots, before, state, findings }) =
            (self.editor, shard);
        let mut nodes = Nodes::new(known, at);
        let (mut priced, has_links) = (Priced::new(&editor.prices), editor.prices.links.is_some());
        let (tracks, is_marked) = (state.tracks.len(), marked.is_some());
        let mut edit = |track: usize, entries: &mut Vec<Entry>, actions: &mut Actions| {
            let state = &mut state.tracks[track];
            state.phase = entries.last().filter(|_| !is_marked).map_or(state.phase, |it| it.phase);
            let place = &self.place(at, track, state);
            if editor.drops() {
                drop::edit((place, editor.end), (entries, actions), &nodes, findings);
            }
            if has_links || editor.merges() {
                for entry in entries.iter_mut().filter(|it| !it.edges.is_empty()) {
                    find_peers(&mut entry.edges, known);
                    let call = (place.rank, actions[entry].comm);
                    if priced.place(call, &mut entry.edges, &nodes, findings) {
                        entry.residual = entry.residual.only_at(End::High);
                    }
                }
            }
            if editor.merges() {
                merge::edit(
                    (place, &mut priced),
                    (&mut state.postponed, &mut state.requests),
                    (entries, actions, &recorded.tile),
                    (&mut nodes, findings),
                );
            }
            if has_links {
                for entry in entries.iter_mut() {
                    priced.cross(
                        (place.rank, actions[entry].comm),
                        &mut entry.edges,
                        &nodes,
                        findings,
                    );
                }
            }
            let own = (&mut *entries, &mut *actions, &recorded.tile);
            state.started.edit((editor, place), own, (&mut nodes, findings));
            let own = (place.rank, place.last_phase);
            progress::mark(own, &mut state.next_move, (entries, actions), &mut nodes);
            if !state.held.is_empty() {
                entries.splice(0..0, std::mem::take(&mut state.held));
            }
        };
        let mut lines = marked.unwrap_or_else(|| Lines::new(recorded.actions(before), tracks));
        if is_marked {
            let mut entries = Vec::new();
            for track in 0..tracks {
                lines.change((track, &mut entries), |own, actions| edit(track, own, actions));
            }
        } else {
            recorded.each_track((slots, self.base), before, |track, entries| {
                edit(track, entries, &mut lines.actions);
                lines.pack(track, entries);
            });
        }
        (lines, ((nodes.added, nodes.moves), nodes.replies))
    }

    /// Where only links change: prices a shard's edges, and leaves all else as it is.
    fn relink(
        &self,
        (at, known): (usize, &Vertices),
        shard: &mut Shard,
    ) -> Result<Relink, TileError> {
        let Shard { recorded, nodes: slots, findings, .. } = shard;
        let nodes = Nodes::new(known, at);
        let (tile, mut priced) = (&recorded.tile, Priced::new(&self.editor.prices));
        let (mut all, mut edges) = (Vec::with_capacity(tile.edge_slot.len()), Vec::new());
        let mut links = Table::default();
        for ((_, entries), &rank) in tile.track_spans().zip(&self.plan.shards[at].ranks) {
            for action in entries.map(|entry| tile.action_of(entry)).filter(|it| it.edges > 0) {
                edges.extend(
                    (all.len()..all.len() + action.edges as usize)
                        .map(|it| recorded.edge(slots, it)),
                );
                find_peers(&mut edges, known);
                priced.place((rank, action.comm), &mut edges, &nodes, findings);
                priced.cross((rank, action.comm), &mut edges, &nodes, findings);
                all.extend(edges.drain(..).map(|it| links.number(&(it.link, it.cost.more_ns))));
            }
        }
        Relink::new((tile, &recorded.places), (&links.items, &all))
    }

    /// Gives each merged send its replies. Those to sends that have yet to end stay in their shards' states.
    fn reply(
        &self,
        vertices: &Vertices,
        (shards, lines): (&mut [Shard], &mut [Lines]),
        replies: Vec<Vec<Reply>>,
    ) {
        for reply in replies.into_iter().flatten() {
            shards[reply.send.shard as usize].state.replies.push(reply);
        }
        let mut is_open = vertices.table(false);
        for shard in shards.iter().filter(|_| !self.is_last()) {
            let postponed = shard
                .state
                .tracks
                .iter()
                .flat_map(|it| &it.postponed)
                .flat_map(|it| it.edges.values());
            for node in shard.carry().chain(postponed.map(|it| it.from)) {
                is_open[Node { id: vertices.get(node).mark.sets_out.unwrap_or(node.id), ..node }] =
                    true;
            }
        }
        let prices = &self.editor.prices;
        shards.par_iter_mut().zip(lines).for_each(|(Shard { state, findings, .. }, lines)| {
            state.replies.sort_by_key(|it| it.send);
            let holds = prices.can_outgrow(prices.end());
            let resolve = |entries: &mut Vec<Entry>, _: &mut Actions| {
                handshake::resolve(entries, &state.replies, (&is_open, holds))
            };
            let mut entries = Vec::new();
            for track in 0..lines.tracks.len() {
                if lines.tracks[track].edges.iter().any(|it| lines.is_stand_in(it))
                    && lines.change((track, &mut entries), resolve)
                {
                    findings.choose(None, |end| prices.can_outgrow(end));
                }
            }
            let mut open = Vec::from_iter(state.tracks.iter().flat_map(TrackState::open_sends));
            open.sort_unstable();
            state.replies.retain(|it| open.binary_search(&it.send.id).is_ok());
        });
    }

    /// Takes off the tracks what must wait for a later window, and says which nodes this one fills.
    fn hold(
        &self,
        (vertices, joins): (&Vertices, &[Node]),
        (shards, lines): (&mut [Shard], &mut [Lines]),
    ) -> ByNode<bool> {
        let mut reach = Reach::of(vertices, joins, lines);
        if let Some(deadlock) = reach.deadlock(self.plan, vertices, lines) {
            shards[shards.len() - 1].findings.deadlock.get_or_insert(deadlock);
        }
        let mut entries = Vec::new();
        for (at, (shard, lines)) in shards.iter_mut().zip(lines).enumerate() {
            for (track, &done) in reach.done[at].iter().enumerate() {
                let unready = |id| reach.is_ready[Node { shard: at as u32, id }] = false;
                let held = match done == lines.tracks[track].entries.len() {
                    true => Default::default(),
                    false => lines.change((track, &mut entries), |entries, actions| {
                        take_held((entries, actions), done, shard.seen(track), unready)
                    }),
                };
                let state = &mut shard.state.tracks[track];
                (state.held, state.seen) = held;
            }
        }
        reach.is_ready
    }

    /// Completes the states after the window, and gives what each shard carries into the next.
    fn hand_on(
        &self,
        vertices: &Vertices,
        (shards, lines): (&mut [Shard], &[Lines]),
        is_ready: &ByNode<bool>,
    ) -> Vec<Vec<Node>> {
        let (mut keeper, mut carries) = (Keeper::new(vertices), Vec::new());
        for (at, shard) in shards.iter_mut().enumerate() {
            if let Some(own) = lines.get(at) {
                keeper.hand_on((at as u32, &own.actions), &mut shard.state, self.next_base_by);
            }
            let is_plain = |&(_, node): &(u32, Node)| {
                is_ready[node] && vertices.get(node).mark == Mark::default()
            };
            let (plain, others): (Vec<_>, Vec<_>) = (0..).zip(shard.carry()).partition(is_plain);
            carries.push(Vec::from_iter(plain.into_iter().map(|it| it.1)));
            shard.state.replaced =
                others.into_iter().map(|(slot, node)| (slot, keeper.keep(node))).collect();
        }
        let kept = keeper.finish(|node| is_ready[node]);
        for (((vertices, carried), carry), shard) in kept.into_iter().zip(&mut carries).zip(shards)
        {
            carry.extend(carried);
            shard.state.vertices = vertices;
        }
        carries
    }

    /// Takes the window's whole tiles, and works on rayon's current pool.
    pub fn step(
        &self,
        before: &State,
        tiles: &[Bytes],
        wants_tiles: bool,
    ) -> Result<Step, SimError> {
        let Self { plan, editor, window, base, .. } = *self;
        let recorded = tiles.par_iter().map(Recorded::decode).collect::<Result<Vec<_>, _>>()?;
        let nodes = slot_nodes(&recorded, before);
        let open = |at: usize| {
            let (recorded, nodes, before) = (&recorded[at], &nodes[at][..], &before.shards[at]);
            let shard = Shard {
                recorded,
                nodes,
                before,
                state: before.clone(),
                findings: Findings::default(),
            };
            let mut vertices = recorded.vertices((nodes, &plan.shards[at].ranks), before);
            editor.prices.links.as_ref().inspect(|links| shard.mark_comms(links, &mut vertices));
            (shard, vertices)
        };
        let (mut shards, vertices): (Vec<_>, _) =
            (0..recorded.len()).into_par_iter().map(open).unzip();
        let mut vertices = Vertices(vertices);
        let findings_of = |shards: &mut [Shard]| {
            let mut all = Findings::default();
            shards.iter_mut().for_each(|it| all.merge(std::mem::take(&mut it.findings)));
            all
        };
        let after = |shards: Vec<Shard>| {
            // A copy's lists have no spare room, which the state's size would not count.
            Arc::new(State::new(shards.into_iter().map(|it| it.state.clone()).collect()))
        };

        if editor.only_relinks() {
            let has_joins = !mark_joins(&mut vertices).is_empty();
            let each = shards
                .par_iter_mut()
                .enumerate()
                .map(|(at, own)| self.relink((at, &vertices), own));
            let tiles = Tiles::Relinks(each.collect::<Result<_, _>>()?);
            self.hand_on(&vertices, (&mut shards, &[]), &vertices.table(true));
            let own = &plan.windows[window as usize];
            let counted = |phase: &Phase| phase.0.wrapping_sub(base) as i32;
            let phases =
                own.phases.iter().map(|it| [counted(it.start()), counted(it.end())]).collect();
            let outcome = Outcome {
                cut: own.cut,
                phases,
                events: own.events,
                carried: own.carried,
                has_joins,
            };
            return Ok(Step {
                findings: findings_of(&mut shards),
                after: after(shards),
                outcome,
                tiles,
            });
        }

        let is_here =
            |runs: &Runs<Option<u32>>| Vec::from_iter(runs.each().map(|&it| it == Some(window)));
        let has_last = Vec::from_iter(self.last_windows.iter().map(is_here));
        let each = shards.par_iter_mut().zip(&mut vertices.0).enumerate();
        let marks = editor.drops() || editor.merges();
        let marked: Vec<_> = each
            .map(|(at, (own, vertices))| marks.then(|| self.mark((at, &has_last), own, vertices)))
            .collect();
        let mut joins = mark_joins(&mut vertices);
        let each = shards.par_iter_mut().zip(marked).enumerate();
        let (mut lines, (added, replies)): (Vec<_>, (Vec<_>, _)) =
            each.map(|(at, (own, marked))| self.edit((at, &vertices), own, marked)).unzip();
        for (own, (added, moves)) in vertices.0.iter_mut().zip(added) {
            own.extend(added);
            moves.into_iter().for_each(|(post, moved)| own[post as usize].mark.moved = Some(moved));
        }
        if editor.merges() {
            self.reply(&vertices, (&mut shards, &mut lines), replies);
        }
        let mut has_joins =
            joins.iter().any(|&it| vertices.get(it).mark.dropped != Dropped::Wholly);
        let mut is_ready = if editor.calls.is_empty() {
            vertices.table(true)
        } else {
            progress::join_moves(&mut vertices, &mut joins);
            prune_joins(&mut vertices, &mut joins);
            let each = shards.par_iter_mut().zip(&mut lines);
            let each = each.map(|(own, lines)| {
                progress::await_moves(editor, &vertices, lines, &mut own.findings)
            });
            has_joins |= each.reduce(|| false, |a, b| a | b);
            self.hold((&vertices, &joins), (&mut shards, &mut lines))
        };
        for (shard, own) in (0..).zip(&shards) {
            let later = own.state.tracks.iter().flat_map(|it| &it.started.later);
            later
                .filter_map(|it| it.entry.posts.get(Post::Own))
                .for_each(|id| is_ready[Node { shard, id }] = false);
        }

        let events = |(own, lines): (&Shard, &Lines)| {
            let held = |state: &ShardState| {
                state.tracks.iter().map(|it| lines.actions.events(&it.held)).sum::<u64>()
            };
            let tile = &own.recorded.tile;
            let recorded: u64 =
                tile.action.iter().map(|&at| u64::from(tile.actions[at as usize].events)).sum();
            recorded + held(own.before) - held(&own.state)
        };
        let events = shards.iter().zip(&lines).map(events).sum();
        let carries = self.hand_on(&vertices, (&mut shards, &lines), &is_ready);
        let is_closed = |(own, carry): (&Shard, &Vec<Node>)| {
            own.state.replaced.is_empty()
                && own.state.tracks.iter().all(|it| it.held.is_empty())
                && carry.len() == own.recorded.tile.carry.len()
        };
        let ends_as_recorded = |own: &Lines| {
            let mut lasts = own.tracks.iter().map(|it| it.entries.last());
            lasts.all(|last| last.is_some_and(|&it| own.way(it).edit == Edit::None))
        };
        let cut = plan.windows[window as usize].cut
            && shards.iter().zip(&carries).all(is_closed)
            && lines.iter().all(ends_as_recorded);
        let carried = if cut { 0 } else { carries.iter().map(|own| own.len() as u64).sum() };
        let mut phases = vec![[i32::MAX, i32::MIN]; plan.groups.len()];
        let spans = lines.iter().flat_map(|it| &it.tracks).map(|it| &it.spans);
        for (&(first, _), &(last, _)) in spans.filter_map(|own| own.first().zip(own.last())) {
            let own = &mut phases[plan.group_at(Phase(base.wrapping_add_signed(first)))];
            *own = [own[0].min(first), own[1].max(last)];
        }
        phases.retain(|[first, last]| first <= last);
        let (outcome, findings) =
            (Outcome { cut, phases, events, carried, has_joins }, findings_of(&mut shards));
        if !wants_tiles || findings.deadlock.is_some() {
            return Ok(Step { after: after(shards), outcome, findings, tiles: Tiles::None });
        }

        let seen = |own: &Shard| {
            Vec::from_iter((0..own.before.tracks.len()).map(|it| own.seen(it).to_vec()))
        };
        let (seen, after) = (Vec::from_iter(shards.iter().map(seen)), after(shards));
        let each = itertools::izip!(recorded, lines, carries, seen, &before.shards);
        let edited = each.map(|(recorded, lines, carry, seen, before)| Edited {
            places: recorded.places,
            lines,
            carry,
            seen,
            before,
        });
        let drafts = write::drafts(edited.collect(), (&vertices, &joins), base);
        std::mem::drop(vertices);
        Ok(Step { after, outcome, findings, tiles: Tiles::Remaps(Remap::of_window(drafts, cut)?) })
    }
}
