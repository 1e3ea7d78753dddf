//! Puts the waits and joins of one window in an order that satisfies every edge, and finds its cuts.
//!
//! A wait's level is above those of its rank's previous wait and of all that it waits for. A post
//! has the level of the wait before it. Levels follow from the tiles alone, on any number of threads.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;

use crate::program::Cut;
use crate::slots::Slots;
use crate::{Recorded, Tile, TileError};

/// Levels go up by this much, which leaves room between them for the stages of a cut.
const STEP: u32 = 4;
/// How far the wait for a cut's last entry comes before the wait that leaves it.
pub(crate) const CUT_LEAD: u32 = STEP - 1;
const NONE: u32 = u32::MAX;
const SWEPT_RANKS: usize = 64;

/// One tile's part of the order.
#[derive(Debug, Default)]
pub(crate) struct Schedule {
    /// For each wait, track after track. A track that ends at a cut ends with one more.
    pub wait_level: Vec<u32>,
    /// For each slot, the level at which it is filled, in whichever shard that is.
    pub slot_level: Vec<u32>,
    pub cuts: Vec<Cut>,
}

/// A tile's waits and then its joins, as vertices.
#[derive(Debug, Default)]
struct Vertices {
    /// The number, within the window, of the first.
    first: u32,
    waits: u32,
    /// For each vertex, where its causes end.
    ends: Vec<u32>,
    /// Slots, until [`Window::new`] turns them into the vertices that fill them.
    causes: Vec<u32>,
    /// For each wait, whether it follows the one before in its track.
    follows: Vec<bool>,
    /// For each slot, the vertex that fills it, if it has to wait for one.
    slot_vertex: Vec<u32>,
    /// For each post of a call with one edge, that edge's slot.
    leaves_after: Vec<u32>,
    /// For each inlet slot, its shard and its slot there.
    sources: Vec<(u32, u32)>,
}

impl Vertices {
    fn of(tile: &Tile, ends_at_cut: bool) -> Self {
        let mut all = Self {
            slot_vertex: vec![NONE; tile.first_inlet_slot() as usize + 1],
            ..Self::default()
        };
        all.leaves_after.clone_from(&all.slot_vertex);
        let most = tile.edge_slot.len() + tile.tracks.len() + 1;
        (all.ends, all.follows) = (vec![0; most], vec![true; most]);
        all.causes.reserve(most + tile.join_slot.len());
        let actions: Vec<_> =
            tile.actions.iter().map(|action| [action.edges, action.posts.into()]).collect();
        let (mut edges, mut next) = (tile.edge_slot.as_slice(), [0, tile.carried as usize]);
        for (_, entries) in tile.track_spans() {
            let (mut own, [first, _]) = (&tile.action[entries], next);
            let entering = if ends_at_cut { own.split_off_last() } else { None };
            let count;
            (next, count) = all.add_track((own, &actions), edges, next);
            all.causes
                .extend_from_slice(edges.split_off(..count).expect("every wait has its edges"));
            if let Some(&action) = entering {
                let [wait, slot] = next;
                if actions[action as usize][1] > 0 {
                    all.slot_vertex[slot] = if wait > first { wait as u32 - 1 } else { NONE };
                    all.leaves_after[slot] = tile.carry[0];
                }
                all.causes.push(tile.carry[0]);
                all.ends[wait] = all.causes.len() as u32;
                next = [wait + 1, slot + actions[action as usize][1] as usize];
            }
            all.follows[first] &= next[0] == first;
        }
        all.waits = next[0] as u32;
        all.ends.truncate(next[0]);
        all.follows.truncate(next[0]);
        all.slot_vertex.truncate(next[1]);
        all.leaves_after.truncate(next[1]);
        all.slot_vertex.resize(tile.first_join_slot() as usize, NONE);
        all.slot_vertex.extend((all.waits..).take(tile.join_inputs.len()));
        let mut end = all.causes.len() as u32;
        all.causes.extend(&tile.join_slot);
        for inputs in &tile.join_inputs {
            end += inputs;
            all.ends.push(end);
        }
        all
    }

    /// Takes the next wait and the next post slot, and gives those after the track with its number of edges.
    #[inline(never)]
    fn add_track(
        &mut self,
        (own, actions): (&[u32], &[[u32; 2]]),
        edges: &[u32],
        [mut wait, mut slot]: [usize; 2],
    ) -> ([usize; 2], usize) {
        let (first, mut edge, mut previous) = (self.causes.len() as u32, 0, NONE);
        let (ends, vertices) = (self.ends.as_mut_slice(), self.slot_vertex.as_mut_slice());
        for &action in own {
            let [count, posts] = actions[action as usize];
            vertices[slot] = previous;
            if count > 0 {
                if count == 1 && posts > 0 {
                    self.leaves_after[slot] = edges[edge as usize];
                }
                (edge, previous) = (edge + count, wait as u32);
                (ends[wait], wait) = (first + edge, wait + 1);
            }
            slot += posts as usize;
        }
        ([wait, slot], edge as usize)
    }

    #[inline(always)]
    fn causes_of(&self, vertex: usize) -> &[u32] {
        let first = vertex.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.causes[first as usize..self.ends[vertex] as usize]
    }
}

struct Window<'a> {
    tiles: &'a [(Tile, Recorded)],
    vertices: Vec<Vertices>,
    /// By vertex. It is 0 until it is known.
    levels: Vec<AtomicU32>,
}

pub(crate) fn schedule(
    tiles: &[(Tile, Recorded)],
    ends_at_cut: bool,
) -> Result<(Vec<Schedule>, Slots), TileError> {
    let window = Window::new(tiles, ends_at_cut);
    window.sweep();
    window.find_levels()?;
    let mut schedules: Vec<_> =
        (0..tiles.len()).into_par_iter().map(|shard| window.schedule_of(shard)).collect();
    let joins = window.joins(&schedules);
    window.mark_cuts(&mut schedules, &joins, ends_at_cut);
    let sources = window.vertices.into_iter().map(|own| own.sources).collect();
    let joins = joins.into_iter().map(|(_, shard, slot)| (shard as u32, slot));
    Ok((schedules, Slots::new(tiles, sources, joins)))
}

impl<'a> Window<'a> {
    fn new(tiles: &'a [(Tile, Recorded)], ends_at_cut: bool) -> Self {
        let mut vertices: Vec<_> =
            tiles.par_iter().map(|(tile, _)| Vertices::of(tile, ends_at_cut)).collect();
        let mut count = 0;
        for own in &mut vertices {
            own.first = count;
            count += own.ends.len() as u32;
        }
        let mut sources = vec![Vec::new(); tiles.len()];
        for (from, (tile, _)) in (0..).zip(tiles) {
            let mut slots = tile.outlet_slot.iter().map(|&slot| (from, slot));
            for outlet in &tile.outlets {
                sources[outlet.to.index()].extend(slots.by_ref().take(outlet.values as usize));
            }
        }
        let number =
            |own: &Vertices, slot: u32| own.slot_vertex[slot as usize].saturating_add(own.first);
        let numbered = |shard: usize| {
            let (own, (tile, _)) = (&vertices[shard], &tiles[shard]);
            let mut all: Vec<_> = (0..tile.slots()).map(|slot| number(own, slot)).collect();
            let inlets = all[tile.first_inlet_slot() as usize..].iter_mut().zip(&sources[shard]);
            inlets.for_each(|(vertex, &(from, slot))| {
                *vertex = number(&vertices[from as usize], slot)
            });
            all
        };
        let numbered: Vec<Vec<u32>> = (0..tiles.len()).into_par_iter().map(numbered).collect();
        vertices.par_iter_mut().zip(numbered).zip(sources).for_each(
            |((own, numbered), sources)| {
                own.causes.iter_mut().for_each(|cause| *cause = numbered[*cause as usize]);
                (own.slot_vertex, own.sources) = (numbered, sources);
            },
        );
        Self { tiles, vertices, levels: (0..count).map(|_| AtomicU32::new(0)).collect() }
    }

    #[inline(always)]
    fn level(&self, vertex: u32) -> u32 {
        self.levels.get(vertex as usize).map_or(0, |level| level.load(Relaxed))
    }

    /// Sets a wait's level if all that it needs is known, and says whether that was so.
    #[inline(always)]
    fn settle(&self, own: &Vertices, vertex: u32) -> bool {
        let index = (vertex - own.first) as usize;
        let Some(&follows) = own.follows.get(index) else { return false };
        let mut highest = 0;
        let mut is_known = |cause: u32| {
            let level = self.level(cause);
            highest = level.max(highest);
            level > 0 || cause == NONE
        };
        let is_ready = (!follows || is_known(vertex - 1))
            && own.causes_of(index).iter().all(|&it| is_known(it));
        if is_ready {
            self.levels[vertex as usize].store(highest + STEP, Relaxed);
        }
        is_ready
    }

    /// With few ranks, nearly every wait depends on another's last. Then it is quicker to let each
    /// rank, and each shard's joins, go as far as they can in turn. The search does what is left.
    fn sweep(&self) {
        if self.tiles.iter().map(|(tile, _)| tile.tracks.len()).sum::<usize>() > SWEPT_RANKS {
            return;
        }
        let mut chains = Vec::new();
        for own in &self.vertices {
            let mut first = 0;
            for track in own.follows.chunk_by(|_, &follows| follows) {
                chains.push((own, first..first + track.len(), 0));
                first += track.len();
            }
            chains.push((own, first..own.ends.len(), 0));
        }
        let mut progress = usize::MAX;
        while progress > chains.len() / 8 {
            progress = 0;
            for (own, rest, before) in &mut chains {
                'chain: while rest.start < rest.end {
                    let mut highest = *before;
                    for &cause in own.causes_of(rest.start).iter().filter(|&&cause| cause != NONE) {
                        match self.level(cause) {
                            0 => break 'chain,
                            level => highest = highest.max(level),
                        }
                    }
                    self.levels[own.first as usize + rest.start].store(highest + STEP, Relaxed);
                    *before = if rest.start < own.waits as usize { highest + STEP } else { 0 };
                    (rest.start, progress) = (rest.start + 1, progress + 1);
                }
            }
        }
    }

    /// Each thread searches backwards from its own shards' vertices. Two may find the same level
    /// twice, which costs only time.
    fn find_levels(&self) -> Result<(), TileError> {
        let firsts: Vec<_> = self.vertices.iter().map(|own| own.first).collect();
        (0..firsts.len()).into_par_iter().try_for_each(|home| {
            // A vertex with its shard, how many of its causes are known, and their highest level.
            let mut path: Vec<(u32, usize, usize, u32)> = Vec::new();
            for root in (firsts[home]..).take(self.vertices[home].ends.len()) {
                if self.level(root) == 0 && !self.settle(&self.vertices[home], root) {
                    path.push((root, home, 0, 0));
                }
                'vertices: while let Some((vertex, shard, mut known, mut highest)) = path.pop() {
                    let own = &self.vertices[shard];
                    let index = (vertex - own.first) as usize;
                    let causes = own.causes_of(index);
                    // Threads begin a wide join at different inputs, and so share its work.
                    let turn = if index < own.waits as usize {
                        0
                    } else {
                        causes.len() * home / firsts.len()
                    };
                    while known <= causes.len() {
                        let cause = match known.checked_sub(1).map(|at| at + turn) {
                            None if own.follows.get(index) == Some(&true) => vertex - 1,
                            None => NONE,
                            Some(at) => causes[at.checked_sub(causes.len()).unwrap_or(at)],
                        };
                        let level = self.level(cause);
                        if level == 0 && cause != NONE {
                            if path.len() > self.levels.len() {
                                return Err(TileError::Cycle);
                            }
                            let is_near = (cause.wrapping_sub(own.first) as usize) < own.ends.len();
                            let far = || firsts.partition_point(|&first| first <= cause) - 1;
                            let other = if is_near { shard } else { far() };
                            if self.settle(&self.vertices[other], cause) {
                                continue;
                            }
                            path.push((vertex, shard, known, highest));
                            path.push((cause, other, 0, 0));
                            continue 'vertices;
                        }
                        (known, highest) = (known + 1, highest.max(level));
                    }
                    self.levels[vertex as usize].store(highest + STEP, Relaxed);
                }
            }
            Ok(())
        })
    }

    fn schedule_of(&self, shard: usize) -> Schedule {
        let own = &self.vertices[shard];
        Schedule {
            wait_level: (own.first..own.first + own.waits).map(|at| self.level(at)).collect(),
            slot_level: own.slot_vertex.iter().map(|&vertex| self.level(vertex)).collect(),
            cuts: Vec::new(),
        }
    }

    /// The shard that fills a slot, and its number there.
    fn source(&self, (shard, slot): (usize, u32)) -> (usize, u32) {
        let inlet = slot.checked_sub(self.tiles[shard].0.first_inlet_slot());
        let far = inlet.and_then(|inlet| self.vertices[shard].sources.get(inlet as usize));
        far.map_or((shard, slot), |&(from, slot)| (from as usize, slot))
    }

    /// The slots of a shard that one of its slots is the latest of, if it is a join.
    fn inputs(&self, (shard, slot): (usize, u32)) -> &[u32] {
        let (own, tile) = (&self.vertices[shard], &self.tiles[shard].0);
        let first_join = tile.first_inlet_slot() + own.sources.len() as u32;
        let Some(join) = slot.checked_sub(first_join) else { return &[] };
        let after = own.causes.len() - own.ends[(own.waits + join) as usize] as usize;
        let end = tile.join_slot.len() - after;
        &tile.join_slot[end - tile.join_inputs[join as usize] as usize..end]
    }

    /// Each as its level, its shard and its slot, lowest first.
    fn joins(&self, schedules: &[Schedule]) -> Vec<(u32, usize, u32)> {
        let mut joins = Vec::new();
        for (shard, ((tile, _), schedule)) in self.tiles.iter().zip(schedules).enumerate() {
            let slots = tile.first_join_slot()..tile.slots();
            joins.extend(slots.map(|slot| (schedule.slot_level[slot as usize], shard, slot)));
        }
        joins.sort_unstable();
        joins
    }

    /// Copies each join's level to the inlets that bring it.
    fn share_levels(&self, schedules: &mut [Schedule]) {
        let of_shard = |shard: usize| {
            let first = self.tiles[shard].0.first_inlet_slot() as usize;
            let inlets = (first..).zip(&self.vertices[shard].sources);
            let joins = inlets.filter(|(_, (from, slot))| {
                *slot >= self.tiles[*from as usize].0.first_inlet_slot()
            });
            let level =
                |&(from, slot): &(u32, u32)| schedules[from as usize].slot_level[slot as usize];
            joins.map(|(inlet, source)| (inlet, level(source))).collect()
        };
        let levels: Vec<Vec<_>> = (0..self.tiles.len()).into_par_iter().map(of_shard).collect();
        for (schedule, levels) in schedules.iter_mut().zip(levels) {
            levels.into_iter().for_each(|(inlet, level)| schedule.slot_level[inlet] = level);
        }
    }

    /// If all ranks wait for a join and nothing else, and it is the latest of their entries into
    /// that call: for each shard, the slot with its own last entry and the slot with the join.
    fn meeting(&self, root: (usize, u32)) -> Option<Vec<[u32; 2]>> {
        let parts: Vec<_> = match self.tiles.len() {
            1 => vec![root],
            shards if shards != self.inputs(root).len() => return None,
            _ => self.inputs(root).iter().map(|&input| self.source((root.0, input))).collect(),
        };
        let of_part = |(index, &(shard, slot)): (usize, &(usize, u32))| {
            let only = [slot];
            let entries = Some(self.inputs((shard, slot))).filter(|all| !all.is_empty());
            let entries = entries.unwrap_or(&only);
            let leaves_after = |&entry: &u32| self.vertices[shard].leaves_after.get(entry as usize);
            let last = *leaves_after(&entries[0]).filter(|&&last| last != NONE)?;
            (index == shard
                && entries.len() == self.tiles[shard].0.tracks.len()
                && entries.iter().all(|entry| leaves_after(entry) == Some(&last))
                && self.source((shard, last)) == root)
                .then_some([slot, last])
        };
        parts.iter().enumerate().map(of_part).collect()
    }

    fn mark_cuts(
        &self,
        schedules: &mut [Schedule],
        joins: &[(u32, usize, u32)],
        ends_at_cut: bool,
    ) {
        let meeting = |&(level, shard, slot)| Some((level, self.meeting((shard, slot))?));
        let meetings: Vec<_> = joins.iter().filter_map(meeting).collect();
        if meetings.is_empty() {
            return;
        }
        let levels: Vec<_> = meetings.iter().map(|&(level, _)| level).collect();
        let root =
            |(_, slots): &(u32, Vec<[u32; 2]>)| self.vertices[0].slot_vertex[slots[0][1] as usize];
        let roots: Vec<_> = meetings.iter().map(root).collect();
        let mut below = Vec::new();
        for (count, &level) in (0..).zip(&levels) {
            below.resize(level as usize + 1, count);
        }
        let meetings_at = (&levels[..], &below[..], &roots[..]);
        let crossed = (0..self.tiles.len())
            .into_par_iter()
            .map(|shard| self.crossed(shard, &schedules[shard], meetings_at, ends_at_cut))
            .reduce_with(|a, b| a.iter().zip(b).map(|(a, b)| a | b).collect());
        let cuts = meetings.iter().zip(crossed.unwrap_or_default()).filter(|(_, crossed)| !crossed);
        for ((level, slots), _) in cuts {
            for ((schedule, (tile, _)), &[own_last, last]) in
                schedules.iter_mut().zip(self.tiles).zip(slots)
            {
                let (gather_level, wait_level) = (level - 1, level + STEP - CUT_LEAD);
                if own_last >= tile.first_inlet_slot() {
                    schedule.slot_level[own_last as usize] = gather_level;
                }
                schedule.cuts.push(Cut { gather_level, wait_level, own_last, last });
            }
        }
        self.share_levels(schedules);
    }

    /// For each of the meetings at `levels`, whether the shard uses a value from before it after it.
    /// `below` has how many lie below each level, and `roots` are their vertices. Another join at the
    /// same level comes of values from before.
    fn crossed(
        &self,
        shard: usize,
        own: &Schedule,
        (levels, below, roots): (&[u32], &[u32], &[u32]),
        ends_at_cut: bool,
    ) -> Vec<bool> {
        let (vertices, tile) = (&self.vertices[shard], &self.tiles[shard].0);
        // How many more values are open at each meeting than at the one before.
        let mut opened = vec![0i64; levels.len() + 1];
        let below = |level: u32| below.get(level as usize).map_or(levels.len(), |&it| it as usize);
        let mut cross = |filled: u32, used: u32| {
            let (first, after) = (below(filled + 1), below(used));
            if first < after {
                opened[first] += 1;
                opened[after] -= 1;
            }
        };
        for index in 0..vertices.ends.len() {
            let causes = vertices.causes_of(index).iter();
            let mut filled = causes.clone().map(|&cause| self.level(cause)).min().unwrap_or(0);
            let at = below(filled);
            if levels.get(at) == Some(&filled) {
                let is_other = |&cause: &u32| cause != roots[at] && self.level(cause) == filled;
                filled -= u32::from({ causes }.any(is_other));
            }
            cross(filled, self.level(vertices.first + index as u32));
        }
        for &slot in tile.carry.iter().filter(|_| !ends_at_cut) {
            cross(own.slot_level[slot as usize].saturating_sub(1), u32::MAX);
        }
        let open = opened.iter().take(levels.len()).scan(0, |open, more| {
            *open += more;
            Some(*open > 0)
        });
        open.collect()
    }
}
