//! Edits one window: reads its tiles into entries, changes those, and hands on what is still open.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::remap::{Places, Remap};
use ripplecast_tile::{
    Arrival, Decoder, Edit, GraphPlan, LinkKind, Phase, RegionId, Seen, ShardId, Tile, TileError,
};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::counts::Runs;
use super::editor::{Editor, Findings, Nodes, Place};
use super::entry::{Dropped, Edge, Entry, Mark, Node, Origin, Vertex, Vertices};
use super::hold::{Reach, take_held};
use super::prices::Priced;
use super::state::{Keeper, ShardState, State, TrackState};
use super::write::{self, Edited};
use super::{drop, merge};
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
}

#[derive(Debug)]
pub(super) struct Step {
    pub after: Arc<State>,
    pub outcome: Outcome,
    pub findings: Findings,
    /// By shard. It is empty if they were not wanted, or the job would deadlock.
    pub tiles: Vec<Remap>,
}

/// A recorded tile.
struct Source {
    tile: Tile,
    places: Places,
    carried: Vec<Arrival>,
    post_regions: Vec<RegionId>,
}

impl Source {
    fn decode(bytes: &Bytes) -> Result<Self, TileError> {
        let (program, mut inputs) = Decoder::default().inputs(ShardId(0), bytes)?;
        let detail = program.with_detail(bytes)?;
        inputs.slots.truncate(detail.tile.carried as usize);
        let (places, post_regions) = (Places::of(&detail), detail.post_regions());
        Ok(Self { tile: detail.tile, places, carried: inputs.slots, post_regions })
    }
}

/// By shard, the node in each slot.
fn slot_nodes(sources: &[Source], before: &State) -> Vec<Vec<Node>> {
    let own = |shard: usize, slot: u32| {
        let ShardState { vertices, replaced, .. } = &before.shards[shard];
        match replaced.binary_search_by_key(&slot, |it| it.0) {
            Ok(at) => replaced[at].1,
            Err(_) => Node { shard: shard as u32, id: vertices.len() as u32 + slot },
        }
    };
    let of_shard = |(shard, Source { tile, .. }): (usize, &Source)| {
        let mut nodes = Vec::from_iter((0..tile.first_inlet_slot()).map(|slot| own(shard, slot)));
        for inlet in &tile.inlets {
            let Tile { outlets, outlet_slot, .. } = &sources[inlet.from.index()].tile;
            let first: u32 =
                outlets.iter().take_while(|it| it.to.index() < shard).map(|it| it.values).sum();
            let slots = &outlet_slot[first as usize..][..inlet.values as usize];
            nodes.extend(slots.iter().map(|&slot| own(inlet.from.index(), slot)));
        }
        nodes.extend((tile.first_join_slot()..tile.slots()).map(|slot| own(shard, slot)));
        nodes
    };
    sources.par_iter().enumerate().map(of_shard).collect()
}

/// A shard's vertices, and its entries by track.
fn read(
    (source, nodes): (&Source, &[Node]),
    (ranks, base): (&[RankId], u32),
    before: &ShardState,
) -> (Vec<Vertex>, Vec<Vec<Entry>>) {
    let Source { tile, places, carried, post_regions } = source;
    let mut vertices = Vec::with_capacity(before.vertices.len() + tile.slots() as usize);
    vertices.extend_from_slice(&before.vertices);
    let gone = Vertex::new(Origin::Gone, RankId::NONE, RegionId(0));
    vertices.extend(carried.iter().map(|it| Vertex::new(Origin::Carried, it.rank, it.region)));
    before
        .replaced
        .iter()
        .for_each(|it| vertices[before.vertices.len() + it.0 as usize] = gone.clone());
    let actions = Vec::from_iter(tile.actions.iter().copied().map(Arc::new));
    let (mut regions, mut edges, mut tracks) = (post_regions.iter(), 0..0, Vec::new());
    for ((spans, entries), &rank) in tile.track_spans().zip(ranks) {
        let phases = spans.iter().flat_map(|it| std::iter::repeat_n(it.phase, it.entries as usize));
        let mut track = Vec::with_capacity(entries.len());
        track.extend(entries.zip(phases).map(|(entry, phase)| {
            let action = actions[tile.action[entry] as usize].clone();
            let post = regions.clone().next().filter(|_| action.posts).map(|&region| {
                regions.next();
                vertices.push(Vertex::new(Origin::Post, rank, region));
                vertices.len() as u32 - 1
            });
            edges = edges.end..edges.end + action.edges as usize;
            let edge = |edge: usize| Edge {
                from: nodes[tile.edge_slot[edge] as usize],
                link: *tile.link_of(edge),
                cost: places.cost(edge),
                peer: RankId::NONE,
                is_sent: false,
            };
            let ([gap, residual], phase) =
                (places.lengths(entry), phase.0.wrapping_sub(base) as i32);
            let (posts, edges) = ([post, None], edges.clone().map(edge).collect());
            Entry { action, edit: Edit::None, clause: 0, phase, gap, residual, posts, edges }
        }));
        tracks.push(track);
    }
    vertices.resize(before.vertices.len() + tile.first_join_slot() as usize, gone.clone());
    let mut inputs = tile.join_slot.iter().map(|&slot| nodes[slot as usize]);
    for &count in &tile.join_inputs {
        let origin = Origin::Join(inputs.by_ref().take(count as usize).collect());
        vertices.push(Vertex { origin, ..gone.clone() });
    }
    (vertices, tracks)
}

/// A pull follows the edge from the other end of its message.
fn find_peers(edges: &mut [Edge], vertices: &Vertices) {
    for at in 0..edges.len() {
        let Edge { link, from, .. } = edges[at];
        let is_other_end = |other: &&Edge| {
            matches!(
                other.link.kind,
                LinkKind::Message | LinkKind::Rendezvous | LinkKind::Synchronous
            ) && (other.link.bytes, other.link.off_node) == (link.bytes, link.off_node)
        };
        (edges[at].peer, edges[at].is_sent) = match link.kind {
            LinkKind::Pull => edges[..at]
                .iter()
                .rev()
                .find(is_other_end)
                .map_or((RankId::NONE, false), |it| (it.peer, it.is_sent)),
            kind => (
                vertices.get(from).rank,
                matches!(kind, LinkKind::Rendezvous | LinkKind::Synchronous),
            ),
        };
    }
}

/// Gives each join the marks of its inputs, and takes out those that are dropped. Lists the joins, each after its inputs.
fn mark_joins(vertices: &mut Vertices) -> Vec<Node> {
    let (mut order, mut is_known, mut path) = (Vec::new(), vertices.table(false), Vec::new());
    for shard in 0..vertices.0.len() as u32 {
        for id in 0..vertices.0[shard as usize].len() as u32 {
            let is_open = |node: Node, vertices: &Vertices| {
                matches!(vertices.get(node).origin, Origin::Join(_))
            };
            path.extend(Some(Node { shard, id }).filter(|&it| is_open(it, vertices)));
            while let Some(&join) = path.last() {
                let (inputs, depth) = (vertices.inputs(join), path.len());
                path.extend(inputs.iter().filter(|&&it| is_open(it, vertices) && !is_known[it]));
                if path.len() > depth {
                    continue;
                }
                path.pop();
                if std::mem::replace(&mut is_known[join], true) {
                    continue;
                }
                let marks =
                    inputs.iter().map(|&it| vertices.get(it).mark).chain([vertices.get(join).mark]);
                let is_kept = |&it: &Node| vertices.get(it).mark.dropped != Dropped::Wholly;
                let kept: Box<[Node]> = inputs.iter().copied().filter(is_kept).collect();
                let mark = Mark {
                    dropped: match marks.clone().all(|it| it.dropped == Dropped::No) {
                        true => Dropped::No,
                        false if kept.is_empty() => Dropped::Wholly,
                        false => Dropped::Partly,
                    },
                    did_not_block: marks.clone().any(|it| it.did_not_block),
                    comm: marks.map(|it| it.comm).find(|&it| it != 0).unwrap_or(0),
                    sets_out: None,
                };
                order.extend((!kept.is_empty()).then_some(join));
                let own = &mut vertices.0[join.shard as usize][join.id as usize];
                (own.mark, own.origin) =
                    (mark, if kept.is_empty() { Origin::Gone } else { Origin::Join(kept) });
            }
        }
    }
    order
}

impl Setting<'_> {
    fn place(&self, shard: usize, track: usize, state: &TrackState) -> Place {
        let is_last = self.window as usize + 1 == self.plan.windows.len();
        let (rank, last_phase) =
            (self.plan.shards[shard].ranks[track], is_last.then_some(state.phase));
        Place { rank, base: self.base, last_phase }
    }

    /// Decides what becomes of each call of a shard. `has_last` is by clause and track.
    fn mark(
        &self,
        (shard, has_last): (usize, &[&[bool]]),
        (vertices, tracks): (&mut Vec<Vertex>, &mut [Vec<Entry>]),
        states: &mut [TrackState],
    ) -> Findings {
        let (editor, mut findings) = (self.editor, Findings::default());
        for (track, (entries, state)) in tracks.iter_mut().zip(states).enumerate() {
            state.phase = entries.last().map_or(state.phase, |last| last.phase);
            let place = &self.place(shard, track, state);
            if let Some(links) = &editor.prices.links {
                for entry in entries
                    .iter()
                    .filter(|it| it.action.comm != 0 && links.must_know(it.action.comm))
                {
                    entry.posts[0]
                        .inspect(|&post| vertices[post as usize].mark.comm = entry.action.comm);
                }
            }
            let own = (&mut state.counters[..], &mut state.is_dropping);
            drop::mark((editor, place), own, entries, (vertices, &mut findings));
            for (clause, calls) in editor.calls.iter().enumerate() {
                let own = (
                    &mut state.counters[clause],
                    &mut state.postponed[clause],
                    has_last[clause][track],
                );
                merge::mark((calls, clause, place), own, entries, (vertices, &mut findings));
            }
        }
        findings
    }

    /// Changes a shard's edges, and gives the vertices that it adds.
    fn edit(
        &self,
        (shard, known): (usize, &Vertices),
        tracks: &mut [Vec<Entry>],
        (states, findings): (&mut [TrackState], &mut Findings),
    ) -> Vec<Vertex> {
        let (editor, mut nodes) =
            (self.editor, Nodes { known, shard: shard as u32, added: Vec::new() });
        let mut priced = Priced::new(&editor.prices);
        for (track, (entries, state)) in tracks.iter_mut().zip(states).enumerate() {
            let place = &self.place(shard, track, state);
            entries.iter_mut().for_each(|entry| find_peers(&mut entry.edges, known));
            drop::edit(place, entries, &nodes, findings);
            priced.place(place.rank, entries, &nodes, findings);
            if editor.merges() {
                merge::edit((editor, &mut priced), &mut state.postponed, entries, &nodes);
            }
            priced.cross(place.rank, entries, &nodes, findings);
            state.started.edit((editor, place), entries, (&mut nodes, findings));
            if !state.held.is_empty() {
                entries.splice(0..0, std::mem::take(&mut state.held));
            }
        }
        nodes.added
    }

    /// Takes the window's whole tiles, and works on rayon's current pool.
    pub fn step(
        &self,
        before: &State,
        tiles: &[Bytes],
        wants_tiles: bool,
    ) -> Result<Step, SimError> {
        let Self { plan, editor, window, base, .. } = *self;
        let sources = tiles.par_iter().map(Source::decode).collect::<Result<Vec<_>, _>>()?;
        let nodes = slot_nodes(&sources, before);
        let is_here =
            |runs: &Runs<Option<u32>>| Vec::from_iter(runs.each().map(|&it| it == Some(window)));
        let has_last = Vec::from_iter(self.last_windows.iter().map(is_here));
        let of_shard = |shard: usize| {
            let (ranks, first): (_, usize) = (
                &plan.shards[shard].ranks,
                plan.shards[..shard].iter().map(|it| it.ranks.len()).sum(),
            );
            let (mut vertices, mut tracks) =
                read((&sources[shard], &nodes[shard]), (ranks, base), &before.shards[shard]);
            let (has_last, mut states) = (
                Vec::from_iter(has_last.iter().map(|all| &all[first..])),
                before.shards[shard].tracks.clone(),
            );
            let findings = self.mark((shard, &has_last), (&mut vertices, &mut tracks), &mut states);
            ((vertices, tracks), (states, findings))
        };
        let ((vertices, mut tracks), (mut states, mut found)): (
            (Vec<_>, Vec<_>),
            (Vec<_>, Vec<_>),
        ) = (0..sources.len()).into_par_iter().map(of_shard).unzip();
        let mut vertices = Vertices(vertices);
        let joins = mark_joins(&mut vertices);
        let each = (&mut tracks, &mut states, &mut found).into_par_iter().enumerate();
        let added: Vec<_> = each
            .map(|(shard, (tracks, states, found))| {
                self.edit((shard, &vertices), tracks, (states, found))
            })
            .collect();
        vertices.0.iter_mut().zip(added).for_each(|(own, added)| own.extend(added));
        let mut findings = Findings::default();
        found.into_iter().for_each(|own| findings.merge(own));

        let seen = |shard: usize, track: usize| -> &[Seen] {
            let (tile, state) = (&sources[shard].tile, &before.shards[shard].tracks[track]);
            if state.held.is_empty() {
                &tile.seen[tile.tracks[track].seen as usize]
            } else {
                &state.seen
            }
        };
        let mut is_ready = if editor.merges() {
            let mut reach = Reach::of(&vertices, &joins, &tracks);
            findings.deadlock =
                findings.deadlock.or_else(|| reach.deadlock(plan, &vertices, &tracks));
            for (shard, (tracks, states)) in tracks.iter_mut().zip(&mut states).enumerate() {
                for (track, (entries, state)) in tracks.iter_mut().zip(states).enumerate() {
                    let unready = |id| reach.is_ready[Node { shard: shard as u32, id }] = false;
                    (state.held, state.seen) =
                        take_held(entries, reach.done[shard][track], seen(shard, track), unready);
                }
            }
            reach.is_ready
        } else {
            vertices.table(true)
        };
        for (shard, states) in (0..).zip(&states) {
            let later = states.iter().flat_map(|it| &it.started.later);
            later.filter_map(|it| it.posts[0]).for_each(|id| is_ready[Node { shard, id }] = false);
        }

        let mut keeper = Keeper::new(&vertices);
        let (mut carries, mut replaced) = (Vec::new(), Vec::new());
        for ((shard, states), (source, nodes)) in
            (0..).zip(&mut states).zip(sources.iter().zip(&nodes))
        {
            states.iter_mut().for_each(|state| keeper.hand_on(shard, state, self.next_base_by));
            let carry = (0..).zip(source.tile.carry.iter().map(|&slot| nodes[slot as usize]));
            let (plain, others): (Vec<_>, Vec<_>) = carry.partition(|&(_, node)| {
                is_ready[node] && vertices.get(node).mark == Mark::default()
            });
            carries.push(Vec::from_iter(plain.into_iter().map(|it| it.1)));
            replaced.push(Vec::from_iter(
                others.into_iter().map(|(slot, node)| (slot, keeper.keep(node))),
            ));
        }
        let mut cut = plan.windows[window as usize].cut
            && replaced.iter().all(Vec::is_empty)
            && states.iter().flatten().all(|it| it.held.is_empty())
            && tracks
                .iter()
                .flatten()
                .all(|own| own.last().is_some_and(|it| it.edit == Edit::None));
        let mut shards = Vec::new();
        let kept = keeper.finish(|node| is_ready[node]);
        for ((((vertices, carried), carry), replaced), tracks) in
            kept.into_iter().zip(&mut carries).zip(replaced).zip(states)
        {
            cut &= carried.is_empty();
            carry.extend(carried);
            shards.push(ShardState { vertices, replaced, tracks });
        }

        let outcome = self.outcome(&tracks, if cut { None } else { Some(&carries) });
        let after = Arc::new(State::new(shards));
        if !wants_tiles || findings.deadlock.is_some() {
            return Ok(Step { after, outcome, findings, tiles: Vec::new() });
        }
        let seen = (0..sources.len()).map(|shard| {
            Vec::from_iter((0..tracks[shard].len()).map(|track| seen(shard, track).to_vec()))
        });
        let seen = Vec::from_iter(seen);
        let each = itertools::izip!(sources, tracks, carries, seen, &before.shards);
        let edited = each.map(|(source, tracks, carry, seen, before)| Edited {
            places: source.places,
            tracks,
            carry,
            seen,
            before,
        });
        let drafts = write::drafts(edited.collect(), (&vertices, &joins), base);
        std::mem::drop(vertices);
        Ok(Step { after, outcome, findings, tiles: Remap::of_window(drafts, cut)? })
    }

    /// With no `carries`, the window ends at a cut.
    fn outcome(&self, tracks: &[Vec<Vec<Entry>>], carries: Option<&Vec<Vec<Node>>>) -> Outcome {
        let mut phases = vec![[i32::MAX, i32::MIN]; self.plan.groups.len()];
        for (first, last) in tracks.iter().flatten().filter_map(|own| own.first().zip(own.last())) {
            let own =
                &mut phases[self.plan.group_at(Phase(self.base.wrapping_add_signed(first.phase)))];
            *own = [own[0].min(first.phase), own[1].max(last.phase)];
        }
        phases.retain(|[first, last]| first <= last);
        let events = |own: &Vec<Vec<Entry>>| {
            own.iter().flatten().map(|it| u64::from(it.action.events)).sum::<u64>()
        };
        let carried = carries.into_iter().flatten().map(|own| own.len() as u64).sum();
        Outcome {
            cut: carries.is_none(),
            phases,
            events: tracks.par_iter().map(events).sum(),
            carried,
        }
    }
}
