//! Builds a window from its times alone, if an earlier one had the same patterns between two cuts.
//!
//! Times bear on a graph's structure only where a cause comes no earlier than its call's end, or a
//! call is far over its cost. A template is made only from a window without either, and gives up on
//! any other. So its tiles are those that matching would have given, byte for byte.

use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{Arrival, Filled, Lengths, Link, Phase, Recorded, RegionId, Shard, Tile};
use ripplecast_tile::{TileTemplate, TileTimes, Window, WindowTemplate};
use ripplecast_trace::{Nanos, RankId};
use rustc_hash::FxHashMap;

use super::collectives::Entry;
use super::cut::{Cut, CutCalls};
use super::ties::Firmness;
use super::wait::{Edges, FAR_OVER_NS, Source, Wait};
use super::{Matched, emit};
use crate::slice::{self, Head, Order, Pattern, Slice, Times, damaged};
use crate::table::{Keyed, Table, mix};
use crate::{BuildError, Groups, Recipe};

pub(super) struct Template {
    pub key: u64,
    pub tiles: WindowTemplate,
    pub shards: Vec<ShardTemplate>,
    /// By group.
    pub orders: Vec<Arc<Order>>,
    /// Those of the cut that the window ends at.
    pub calls: Arc<CutCalls>,
    pub events: u64,
}

pub(super) struct ShardTemplate {
    rules: Vec<Rules>,
    /// For each track, an index into `rules`.
    tracks: Vec<u32>,
    edge_slot: Vec<u32>,
    /// For each link, its cost in the model.
    link_ns: Vec<i64>,
    /// The slot with the last entry into the cut.
    last_entry: u32,
}

/// What tracks have in common. A track's first entry is the call that it resumes, and its last
/// enters the cut.
#[derive(Default, PartialEq, Eq, Hash)]
struct Rules {
    /// The entries whose starts fill slots, each with its origin.
    posts: Vec<(u32, RegionId)>,
    /// Any other entry is only work, however long it takes. The last entry comes last.
    checks: Vec<Check>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Check {
    entry: u32,
    edges: u32,
    /// Whether it must take time, lest it be part of a tie.
    closes: bool,
    /// The longest residual that needs no other edge or mark.
    usual_ns: i64,
}

impl Keyed for Rules {
    fn key(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one(self)
    }
}

/// The order of each group's lengths. Groups with one pattern share it.
pub(super) fn orders(slices: &[Slice], patterns: &[Pattern]) -> Vec<Arc<Order>> {
    let hashes = slices.iter().map(|slice| slice.hash);
    let distinct: FxHashMap<_, _> = hashes.clone().zip(patterns).collect();
    let of = |(hash, pattern): (u64, &Pattern)| {
        (hash, Arc::new(Order::of(&pattern.kinds, &pattern.kind)))
    };
    let orders: FxHashMap<_, _> = distinct.into_par_iter().map(of).collect();
    hashes.map(|hash| orders[&hash].clone()).collect()
}

/// Names the structure of the window that begins at `cut`.
pub(super) fn key(cut: &Cut, slices: &[Slice]) -> u64 {
    slices.iter().fold(cut.calls.hash, |key, slice| mix(slice.hash, key))
}

/// Counts a call's edges, and keeps the cost of the last.
struct Count<'a>(&'a Matched<'a>, u32, i64);

impl Edges for Count<'_> {
    fn add(&mut self, _: Source, _: Entry, link: Link, _: Firmness) -> i64 {
        (self.1, self.2) = (self.1 + 1, self.0.network.anchored_ns(&link));
        self.2
    }
}

impl ShardTemplate {
    /// `None` if the tile's structure rests on its times. `patterns` are by group.
    pub fn of(window: &Matched, shard: &Shard, tile: &Tile, patterns: &[Pattern]) -> Option<Self> {
        tile.links.iter().all(|link| link.queued_bytes == 0).then_some(())?;
        let (mut rules, mut tracks) = (Table::default(), Vec::with_capacity(shard.ranks.len()));
        for (&RankId(rank), (spans, entries)) in shard.ranks.iter().zip(tile.track_spans()) {
            let (group, place) = window.recipe.groups().place(rank);
            let (pattern, track) = (&patterns[group], &window.tracks[rank as usize]);
            let (kinds, mut close, mut own) = (pattern.kinds_of(place), 0, Rules::default());
            let changes = pattern.parts[place].phase_changes as usize;
            (spans.len() == changes + 1 && entries.len() == kinds.len() + 1).then_some(())?;
            for ((index, call), entry) in track.calls.iter().enumerate().zip(entries) {
                let (action, kind) =
                    (tile.action_of(entry), index.checked_sub(1).map(|at| kinds[at]));
                let has_gap = kind.is_some_and(|kind| pattern.kinds[kind as usize].has_gap);
                (call.off_cpu_us == 0
                    && (index > 0 || call.events == 1)
                    && has_gap == (tile.gap.get_ns(entry) > 0))
                    .then_some(())?;
                let mut usual_ns = call.usual_ns();
                if call.closes > 0 {
                    let (mut wait, mut edges) =
                        (Wait::new(window, rank, index, close, None), Count(window, 0, 0));
                    wait.add_edges(&mut edges);
                    let enters_cut = index == track.done as usize;
                    let is_alike = edges.1 == action.edges && action.unlinked == wait.lacks_partner;
                    ((is_alike || enters_cut) && !wait.refused && !wait.is_far_over())
                        .then_some(())?;
                    usual_ns = FAR_OVER_NS + if enters_cut { edges.2 } else { wait.hop_ns };
                } else if call.end_ns - call.start_ns > usual_ns {
                    return None;
                }
                let (entry, closes) = (index as u32, call.closes > 0);
                own.posts.extend(action.posts.then_some((entry, call.origin)));
                if usual_ns < i64::MAX {
                    own.checks.push(Check { entry, edges: action.edges, closes, usual_ns });
                }
                close += call.closes as usize;
            }
            tracks.push(rules.number(own));
        }
        let network = window.network;
        let link_ns = tile.links.iter().map(|link| network.anchored_ns(link)).collect();
        let (rules, last_entry) = (rules.items, tile.carry[0]);
        Some(Self { rules, tracks, edge_slot: tile.edge_slot.clone(), link_ns, last_entry })
    }

    fn recorded(&self, shard: &Shard, reader: &mut Reader, cut_ns: i64) -> Option<Recorded> {
        let posts = self.tracks.iter().map(|&rules| self.rules[rules as usize].posts.len());
        let mut slots = Vec::with_capacity(1 + posts.sum::<usize>());
        slots.push(Arrival { time: Nanos(cut_ns), rank: RankId::NONE, region: RegionId(0) });
        for (&rank, &rules) in shard.ranks.iter().zip(&self.tracks) {
            let starts_ns = reader.read(rank)?.starts_ns;
            slots.extend(self.rules[rules as usize].posts.iter().map(move |&(entry, region)| {
                Arrival { time: Nanos(starts_ns[entry as usize]), rank, region }
            }));
        }
        Some(Recorded { began: vec![Nanos(cut_ns); shard.ranks.len()], slots })
    }
}

/// Reads ranks' times. It keeps those of the latest group.
struct Reader<'a> {
    groups: Groups,
    /// By group.
    times: &'a [Times<'a>],
    orders: &'a [Arc<Order>],
    /// Empty unless the groups are scattered over the shards, and would each be read many times.
    all: &'a [slice::Lengths],
    group: usize,
    lengths: slice::Lengths,
    starts_ns: Vec<i64>,
}

/// One rank's times.
struct Read<'a> {
    head: &'a Head,
    phases: &'a [Phase],
    /// For each call.
    gap_ns: &'a [i64],
    took_ns: &'a [i64],
    /// For each entry but the first, whose place is left to the caller.
    starts_ns: &'a mut [i64],
}

impl Reader<'_> {
    /// `None` if the slice is damaged.
    fn read(&mut self, rank: RankId) -> Option<Read<'_>> {
        let (group, place) = self.groups.place(rank.0);
        let times = &self.times[group];
        if self.all.is_empty() && std::mem::replace(&mut self.group, usize::MAX) != group {
            times.read_lengths(&self.orders[group], &mut self.lengths)?;
        }
        self.group = group;
        let lengths = self.all.get(group).unwrap_or(&self.lengths);
        let (head, calls) = (times.head(place), times.calls(place));
        let (gap_ns, took_ns) = (&lengths.gap_ns[calls.clone()], &lengths.took_ns[calls]);
        self.starts_ns.resize(took_ns.len() + 1, 0);
        let mut end_ns = head.previous_end_ns;
        for ((start_ns, gap_ns), took_ns) in self.starts_ns[1..].iter_mut().zip(gap_ns).zip(took_ns)
        {
            *start_ns = end_ns + gap_ns;
            end_ns += gap_ns + took_ns;
        }
        Some(Read {
            head,
            phases: times.phases(place),
            gap_ns,
            took_ns,
            starts_ns: &mut self.starts_ns,
        })
    }
}

/// One shard's share of a window.
struct Made {
    tile: Bytes,
    phases: Vec<Phase>,
    last_entry_ns: i64,
    times_ns: Vec<(i64, i64)>,
}

/// A window being built from a template.
struct Filling<'a> {
    recipe: &'a Recipe,
    cut: &'a Cut,
    recorded: &'a [Recorded],
    filled: Filled<'a>,
}

impl Template {
    /// The tiles of the window that begins at `cut`, and the cut that ends it. `None` if its times
    /// call for another structure.
    pub fn build(
        &self,
        recipe: &Recipe,
        cut: &Cut,
        slices: &[Slice],
    ) -> Result<Option<(Vec<Bytes>, Window, Cut)>, BuildError> {
        let groups = recipe.groups();
        let times = slices.par_iter().enumerate().with_min_len(64);
        let times = times.map(|(group, slice)| slice.times(groups.ranks(group as u32).len()));
        let times = &times.collect::<Result<Vec<_>, _>>()?;
        let read = |(times, order): (&Times, &Arc<Order>)| {
            let mut lengths = slice::Lengths::default();
            times.read_lengths(order, &mut lengths).map(|()| lengths)
        };
        let all = times.par_iter().zip(&self.orders).take(if recipe.has_scattered_groups() {
            times.len()
        } else {
            0
        });
        let all = &all.map(read).collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
        let reader = || {
            let (orders, (lengths, starts_ns)) = (&self.orders, Default::default());
            Reader { groups, times, orders, all, group: usize::MAX, lengths, starts_ns }
        };
        let own = self.shards.par_iter().zip(&recipe.plan.shards);
        let recorded = own.map_init(reader, |reader, (own, shard)| {
            own.recorded(shard, reader, cut.last_entry_ns)
        });
        let recorded = &recorded.collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
        let window = Filling { recipe, cut, recorded, filled: self.tiles.fill(recorded) };
        let shards = self.shards.par_iter().zip(&self.tiles.tiles).enumerate();
        let made = shards.map_init(
            || (reader(), Lengths::default()),
            |(reader, lengths), (id, own)| window.make(id, own, reader, lengths),
        );
        let Some(made) = made.collect::<Option<Vec<_>>>() else { return Ok(None) };

        let last_entry_ns = made[0].last_entry_ns;
        let phases = made.iter().flat_map(|made| made.phases.iter().copied());
        let about = Window {
            end: Nanos(last_entry_ns),
            cut: true,
            fixed: false,
            phases: emit::phase_ranges(&recipe.plan, phases),
            events: self.events,
        };
        let (tiles, times_ns) = made.into_iter().map(|made| (made.tile, made.times_ns)).unzip();
        Ok(Some((tiles, about, Cut { last_entry_ns, times_ns, calls: self.calls.clone() })))
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let of_rules =
            |rules: &Rules| size_of_val(&rules.posts[..]) + size_of_val(&rules.checks[..]);
        let of_shard = |own: &ShardTemplate| {
            4 * (own.tracks.len() + own.edge_slot.len())
                + own.rules.iter().map(of_rules).sum::<usize>()
        };
        let orders = self.orders.iter().map(|order| order.bytes() / Arc::strong_count(order));
        self.tiles.bytes() + self.shards.iter().map(of_shard).chain(orders).sum::<usize>()
    }
}

impl Filling<'_> {
    fn make(
        &self,
        id: usize,
        (own, tile): (&ShardTemplate, &TileTemplate),
        reader: &mut Reader,
        lengths: &mut Lengths,
    ) -> Option<Made> {
        let (shard, slots) = (&self.recipe.plan.shards[id], &self.filled.slots(id));
        let last_entry_ns = slots[own.last_entry as usize].time.0;
        lengths.gap_ns.clear();
        lengths.residual_ns.clear();
        lengths.cost_ns.resize(own.edge_slot.len(), 0);
        let mut edges = own.edge_slot.iter().zip(&tile.edge_link).zip(&mut lengths.cost_ns);
        let (mut phases, mut first_events, mut times_ns) = (Vec::new(), Vec::new(), Vec::new());
        let tracks = shard.ranks.iter().zip(&own.tracks).zip(&self.cut.times_ns[id]);
        for ((&rank, &rules), &resumed_ns) in tracks {
            let (Read { head, phases: begun, gap_ns, took_ns, starts_ns }, first_phase) =
                (reader.read(rank)?, phases.len());
            phases.push(head.phase);
            phases.extend_from_slice(begun);
            first_events.push(head.first_event as i64 - 1);
            let mut is_usual = resumed_ns.1 == head.previous_end_ns
                && phases[first_phase..].windows(2).all(|pair| pair[0] != pair[1]);
            let first = lengths.gap_ns.len();
            starts_ns[0] = resumed_ns.0;
            lengths.gap_ns.push(0);
            lengths.gap_ns.extend_from_slice(gap_ns);
            lengths.residual_ns.push(resumed_ns.1 - resumed_ns.0);
            lengths.residual_ns.extend_from_slice(took_ns);

            let residuals_ns = &mut lengths.residual_ns[first..][..starts_ns.len()];
            let (last, checks) = own.rules[rules as usize].checks.split_last()?;
            for check in checks {
                let (mut ready_ns, residual_ns) =
                    (starts_ns[check.entry as usize], &mut residuals_ns[check.entry as usize]);
                if check.closes {
                    let end_ns = ready_ns + *residual_ns;
                    is_usual &= ready_ns < end_ns;
                    for ((&slot, &link), cost_ns) in edges.by_ref().take(check.edges as usize) {
                        let cause_ns = slots[slot as usize].time.0;
                        is_usual &= cause_ns < end_ns;
                        *cost_ns = own.link_ns[link as usize].min(end_ns - cause_ns);
                        ready_ns = ready_ns.max(cause_ns + *cost_ns);
                    }
                    *residual_ns = end_ns - ready_ns;
                }
                is_usual &= *residual_ns <= check.usual_ns;
            }
            let start_ns = starts_ns[last.entry as usize];
            let end_ns = start_ns + std::mem::take(&mut residuals_ns[last.entry as usize]);
            (is_usual && (1..=last.usual_ns).contains(&(end_ns - last_entry_ns))).then_some(())?;
            times_ns.push((start_ns, end_ns));
        }
        let (first_events, began) = (&first_events, &self.recorded[id].began);
        let numbers = phases.iter().map(|phase| phase.0.into()).collect();
        let tile = tile.encode(TileTimes { lengths, phases: numbers, first_events, began, slots });
        phases.sort_unstable();
        phases.dedup();
        Some(Made { tile, phases, last_entry_ns, times_ns })
    }
}
